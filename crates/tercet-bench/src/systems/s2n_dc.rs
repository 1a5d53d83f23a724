//! s2n-quic-dc as a bare transport: a QUIC handshake yields a path secret, and each peer keeps one stream over TCP.
//!
//! The library's client has two threads of its own. So that a generator can hold thousands of peers, each peer here
//! has a QUIC endpoint on the generator's runtime, and the peers share the map of path secrets.

use std::{
    cell::Cell,
    net::{Ipv4Addr, SocketAddr},
    num::NonZero,
    rc::Rc,
};

use anyhow::{Context, Error, Result, anyhow};
use s2n_quic::{
    client::Connect,
    provider::{
        dc::{ConfirmComplete, MtuConfirmComplete},
        event, io,
        tls::default::{self as tls, callbacks::VerifyHostNameCallback},
    },
};
use s2n_quic_dc::{
    clock::tokio::Clock,
    event::disabled::Subscriber,
    path::secret::{Map, map::Peer, stateless_reset::Signer},
    psk,
    stream::{
        Protocol, client::tokio::connect_tcp_with, environment::tokio::Environment, send::application::Writer,
        server::tokio::Server,
    },
};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_local;

use super::{
    Client, LISTEN_BACKLOG, Network, Operation, System, Ticket, connect_tcp,
    records::{Connection, Pipeline, Sink},
    tls::{Credentials, SERVER_NAME, TlsTarget, generate_credentials},
};

const MAX_SECRET_COUNT: usize = 1 << 16;
/// The values of the library's own handshake client.
const HANDSHAKE_MTU: u16 = psk::io::DEFAULT_BASE_MTU;
const HANDSHAKE_BUFFER_BYTES: usize = 16 * 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct DcTarget {
    handshake: TlsTarget,
    stream_address: SocketAddr,
}

pub struct DcClient(Pipeline);

pub struct DcTicket {
    shared: Rc<SharedState>,
    /// `None` for a returning peer, which makes no handshake.
    endpoint: Option<s2n_quic::Client>,
    /// The path secret that the peer's first contact leaves for its next one.
    secret: Rc<Cell<Option<Peer>>>,
}

struct SharedState {
    target: DcTarget,
    secrets: Map,
    environment: Environment<Subscriber>,
}

/// s2n-tls asks the application whether to accept the name in a client's certificate.
struct NameVerifier;

impl VerifyHostNameCallback for NameVerifier {
    fn verify_host_name(&self, name: &str) -> bool {
        name == SERVER_NAME
    }
}

pub async fn start_host(network: Network) -> Result<DcTarget> {
    // The library needs s2n-tls, which has no Ed25519.
    let (identity, credentials) = generate_credentials(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let tls_server = tls::Server::builder()
        .with_empty_trust_store()?
        .with_trusted_certificate(&credentials.authority)?
        .with_certificate(&identity.certificate, &identity.key)?
        .with_client_authentication()?
        .with_verify_host_name_callback(NameVerifier)?
        .build()?;
    let bind_address = (network.bind_ip, 0).into();
    let handshakes =
        psk::server::Provider::builder().start(bind_address, tls_server, event::disabled::Subscriber, create_map());
    let backlog = NonZero::new(LISTEN_BACKLOG.try_into()?).context("LISTEN_BACKLOG is 0")?;
    let server = Server::<psk::server::Provider, Subscriber>::builder()
        .with_address(bind_address)
        .with_protocol(Protocol::Tcp)
        .with_backlog(backlog)
        .with_socket_backlog(backlog)
        .build(handshakes.await.map_err(Error::from_boxed)?, Subscriber::default())?;
    let handshake = TlsTarget { address: network.translate_address(server.handshake_addr()?), credentials };
    let stream_address = network.translate_address(server.acceptor_addr()?);
    tokio::spawn(async move {
        loop {
            let (source, sink) = server.accept().await.expect("accepting a stream failed").0.into_split();
            tokio::spawn(Connection::new(source, sink).serve_requests());
        }
    });
    Ok(DcTarget { handshake, stream_address })
}

impl DcTarget {
    /// Binds the handshake sockets of `count` peers.
    pub fn create_tickets(&self, count: usize) -> Result<Vec<DcTicket>> {
        // An endpoint reserves 3 MB and uses little of it. Huge pages would make all of it resident in the generator.
        nix::sys::prctl::set_thp_disable(true)?;
        let environment = Environment::builder().with_threads(1).build()?;
        let shared = Rc::new(SharedState { target: self.clone(), secrets: create_map(), environment });
        let Credentials { authority, client_identity } = &self.handshake.credentials;
        let mut tls_client = tls::Client::builder()
            .with_empty_trust_store()?
            .with_certificate(authority)?
            .with_client_identity(&client_identity.certificate, &client_identity.key)?;
        let tls_config = std::mem::take(tls_client.config_mut()).build()?;
        let create_ticket = |_| {
            let socket = io::default::Builder::default()
                .with_receive_address((Ipv4Addr::LOCALHOST, 0).into())?
                .with_base_mtu(HANDSHAKE_MTU)?
                .with_initial_mtu(HANDSHAKE_MTU)?
                .with_max_mtu(HANDSHAKE_MTU)?
                .with_internal_recv_buffer_size(HANDSHAKE_BUFFER_BYTES)?
                .with_internal_send_buffer_size(HANDSHAKE_BUFFER_BYTES)?
                .build()?;
            let endpoint = s2n_quic::Client::builder()
                .with_io(socket)?
                .with_dc(shared.secrets.clone())?
                .with_event((ConfirmComplete, MtuConfirmComplete))?
                .with_tls(tls::Client::from_loader(tls_config.clone()))?
                .start()?;
            Ok(DcTicket { shared: shared.clone(), endpoint: Some(endpoint), secret: Rc::default() })
        };
        (0..count).map(create_ticket).collect()
    }
}

impl DcTicket {
    /// Returns the peer's path secret, after a handshake if the peer is new.
    async fn obtain_secret(&self) -> Result<Peer> {
        let Some(endpoint) = self.endpoint.clone() else {
            return self.secret.take().context("the earlier contact left no path secret");
        };
        let address = self.shared.target.handshake.address;
        let mut connection = endpoint.connect(Connect::new(address).with_server_name(SERVER_NAME)).await?;
        ConfirmComplete::wait_ready(&mut connection).await?;
        spawn_local(async move {
            MtuConfirmComplete::wait_ready(&mut connection).await;
            drop((connection, endpoint));
        });
        // The map returns the newest secret, which is another peer's if two handshakes completed together.
        self.secret.set(self.shared.secrets.get_untracked(address));
        self.shared.secrets.get_untracked(address).ok_or_else(|| anyhow!("no path secret for {address}"))
    }
}

impl Ticket for DcTicket {
    async fn renew(&self) -> Result<Self> {
        Ok(Self { shared: self.shared.clone(), endpoint: None, secret: self.secret.clone() })
    }
}

impl Client for DcClient {
    type Ticket = DcTicket;

    async fn connect(ticket: DcTicket) -> Result<Self> {
        let secret = ticket.obtain_secret().await?;
        let socket = connect_tcp(ticket.shared.target.stream_address).await?;
        let (source, sink) = connect_tcp_with(secret, socket, &ticket.shared.environment).await?.into_split();
        Ok(Self(Pipeline::spawn(System::S2nDc, Connection::new(source, sink))))
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        self.0.execute(operation, call_id).await
    }
}

impl Sink for Writer<Subscriber> {}

fn create_map() -> Map {
    Map::new(Signer::random(), MAX_SECRET_COUNT, false, Clock::default(), Subscriber::default())
}

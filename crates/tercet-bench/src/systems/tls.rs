//! Mutual TLS in its cheapest form: TLS 1.3, X25519, AES-128-GCM, Ed25519 certificates directly under one CA, and
//! session tickets only if peers return.

use std::{net::SocketAddr, sync::Arc};

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::PrivateKeyDer,
    server::{ServerSessionMemoryCache, WebPkiClientVerifier},
    version::TLS13,
};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use super::{Network, connect_tcp, serve_tcp};

pub const SERVER_NAME: &str = "localhost";

#[derive(Clone, Serialize, Deserialize)]
pub struct TlsTarget {
    pub address: SocketAddr,
    pub credentials: Credentials,
}

/// What a client needs to authenticate itself and the host.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    authority: Vec<u8>,
    client_identity: Identity,
}

#[derive(Clone)]
pub struct Dialer {
    address: SocketAddr,
    connector: TlsConnector,
    must_resume: bool,
}

/// A certificate and its private key, in DER.
#[derive(Clone, Serialize, Deserialize)]
struct Identity {
    certificate: Vec<u8>,
    key: Vec<u8>,
}

/// Creates a CA, listens on a free port and runs `serve` for each authenticated connection.
pub fn serve_tls<F>(
    network: Network,
    serve: impl Fn(server::TlsStream<TcpStream>) -> F + Clone + 'static,
) -> Result<TlsTarget>
where
    F: Future<Output = Result<()>> + 'static,
{
    let (config, credentials) = create_server_config(network)?;
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let address = serve_tcp(network, move |stream| {
        let (handshake, serve) = (acceptor.accept(stream), serve.clone());
        async move { serve(handshake.await?).await }
    })?;
    Ok(TlsTarget { address, credentials })
}

/// Creates a CA, and returns a server's configuration and the credentials of its clients.
pub fn create_server_config(network: Network) -> Result<(ServerConfig, Credentials)> {
    let (authority, issuer) = generate_authority()?;
    let Identity { certificate, key } = generate_identity(&issuer)?;
    let verifier = WebPkiClientVerifier::builder_with_provider(build_roots(&authority)?, build_provider()).build()?;
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![certificate.into()], PrivateKeyDer::Pkcs8(key.into()))?;
    config.send_tls13_tickets = network.has_tls_tickets.into();
    config.session_storage = ServerSessionMemoryCache::new(if network.has_tls_tickets { 1 << 16 } else { 1 });
    Ok((config, Credentials { authority, client_identity: generate_identity(&issuer)? }))
}

impl TlsTarget {
    pub fn create_dialer(&self) -> Result<Dialer> {
        let connector = Arc::new(self.credentials.create_client_config()?).into();
        Ok(Dialer { address: self.address, connector, must_resume: false })
    }
}

impl Credentials {
    pub fn create_client_config(&self) -> Result<ClientConfig> {
        let Identity { certificate, key } = self.client_identity.clone();
        let mut config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(build_roots(&self.authority)?)
            .with_client_auth_cert(vec![certificate.into()], PrivateKeyDer::Pkcs8(key.into()))?;
        config.resumption = Resumption::in_memory_sessions(16);
        Ok(config)
    }
}

impl Dialer {
    pub async fn connect(&self) -> Result<client::TlsStream<TcpStream>> {
        let stream = self.connector.connect(SERVER_NAME.try_into()?, connect_tcp(self.address).await?).await?;
        let is_resumed = stream.get_ref().1.handshake_kind() == Some(rustls::HandshakeKind::Resumed);
        anyhow::ensure!(is_resumed || !self.must_resume, "the TLS session was not resumed");
        Ok(stream)
    }
}

impl super::Ticket for Dialer {
    async fn renew(&self) -> Result<Self> {
        Ok(Self { must_resume: true, ..self.clone() })
    }
}

fn generate_authority() -> Result<(Vec<u8>, Issuer<'static, KeyPair>)> {
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "authority");
    Ok((parameters.self_signed(&key)?.der().to_vec(), Issuer::new(parameters, key)))
}

fn generate_identity(issuer: &Issuer<KeyPair>) -> Result<Identity> {
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let certificate = CertificateParams::new([SERVER_NAME.into()])?.signed_by(&key, issuer)?;
    Ok(Identity { certificate: certificate.der().to_vec(), key: key.serialize_der() })
}

fn build_roots(authority: &[u8]) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.into())?;
    Ok(roots.into())
}

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

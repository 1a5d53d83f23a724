//! Mutual TLS in its cheapest form: TLS 1.3, X25519, AES-128-GCM, Ed25519 certificates directly under one CA, and
//! session tickets only if peers return.

use std::{net::SocketAddr, sync::Arc};

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519, SignatureAlgorithm};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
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
    /// The CA's certificate, in PEM.
    pub authority: String,
    pub client_identity: Identity,
}

#[derive(Clone)]
pub struct Dialer {
    address: SocketAddr,
    connector: TlsConnector,
    must_resume: bool,
}

/// A certificate and its private key, in PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    pub certificate: String,
    pub key: String,
}

impl Identity {
    fn decode_pem(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes())?;
        Ok((vec![certificate], PrivateKeyDer::from_pem_slice(self.key.as_bytes())?))
    }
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
    let (identity, credentials) = generate_credentials(&PKCS_ED25519)?;
    let ((chain, key), roots) = (identity.decode_pem()?, build_roots(&credentials.authority)?);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, build_provider()).build()?;
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    config.send_tls13_tickets = network.has_tls_tickets.into();
    config.session_storage = ServerSessionMemoryCache::new(if network.has_tls_tickets { 1 << 16 } else { 1 });
    Ok((config, credentials))
}

impl TlsTarget {
    pub fn create_dialer(&self) -> Result<Dialer> {
        let connector = Arc::new(self.credentials.create_client_config()?).into();
        Ok(Dialer { address: self.address, connector, must_resume: false })
    }
}

impl Credentials {
    pub fn create_client_config(&self) -> Result<ClientConfig> {
        let (chain, key) = self.client_identity.decode_pem()?;
        let mut config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(build_roots(&self.authority)?)
            .with_client_auth_cert(chain, key)?;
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

/// Creates a CA, and returns a server's identity and the credentials of its clients.
pub fn generate_credentials(algorithm: &'static SignatureAlgorithm) -> Result<(Identity, Credentials)> {
    let key = KeyPair::generate_for(algorithm)?;
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "authority");
    let (authority, issuer) = (parameters.self_signed(&key)?.pem(), Issuer::new(parameters, key));
    Ok((generate_identity(&issuer)?, Credentials { authority, client_identity: generate_identity(&issuer)? }))
}

fn generate_identity(issuer: &Issuer<KeyPair>) -> Result<Identity> {
    let key = KeyPair::generate_for(issuer.key().algorithm())?;
    let certificate = CertificateParams::new([SERVER_NAME.into()])?.signed_by(&key, issuer)?;
    Ok(Identity { certificate: certificate.pem(), key: key.serialize_pem() })
}

fn build_roots(authority: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    Ok(roots.into())
}

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

//! Mutual TLS in its cheapest form: TLS 1.3, X25519, AES-128-GCM, Ed25519 certificates under one CA, and resumption.

use std::sync::Arc;

use anyhow::{Context, Result};
use rand::Rng;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::PrivateKeyDer,
    server::{ServerSessionMemoryCache, WebPkiClientVerifier},
    version::TLS13,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::plan::{NodeIndex, Plan, Role};

/// A certificate's DNS name is this and the index of its node.
const NAME_PREFIX: &str = "node-";
/// What precedes the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// `rustls` reserves eight for each server, so this covers 1,024 shards.
const MAX_CLIENT_TICKETS: usize = 8192;

pub struct Tls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Tls {
    /// Issues the certificate of `node`. Every process derives the CA from the run's seed.
    pub fn new(plan: &Plan, node: NodeIndex) -> Result<Self> {
        let seed: [u8; 32] = plan.create_rng("certificate authority", 0).random();
        let authority_key = KeyPair::try_from([PKCS8_PREFIX, &seed].concat())?;
        let mut authority = CertificateParams::default();
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.distinguished_name.push(DnType::CommonName, "grid");
        let mut roots = RootCertStore::empty();
        roots.add(authority.self_signed(&authority_key)?.into())?;
        let roots = Arc::new(roots);

        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let parameters = CertificateParams::new([format!("{NAME_PREFIX}{node}")])?;
        let chain = vec![parameters.signed_by(&key, &Issuer::new(authority, authority_key))?.into()];
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        provider.kx_groups = vec![aws_lc_rs::kx_group::X25519];
        let provider = Arc::<CryptoProvider>::new(provider);

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?,
            )
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.send_tls13_tickets = 1;
        if plan.get_role(node) == Role::Shard {
            server.session_storage = ServerSessionMemoryCache::new(4 * plan.get_node_count() as usize);
        }
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        client.resumption = Resumption::in_memory_sessions(MAX_CLIENT_TICKETS);
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub async fn connect(&self, peer: NodeIndex, stream: TcpStream) -> Result<client::TlsStream<TcpStream>> {
        Ok(self.connector.connect(format!("{NAME_PREFIX}{peer}").try_into()?, stream).await?)
    }

    /// Also returns the node that the client's certificate names.
    pub async fn accept(&self, stream: TcpStream) -> Result<(server::TlsStream<TcpStream>, NodeIndex)> {
        let stream = self.acceptor.accept(stream).await?;
        let certificate =
            stream.get_ref().1.peer_certificates().and_then(<[_]>::first).context("no client certificate")?;
        let certificate = webpki::EndEntityCert::try_from(certificate)?;
        let caller = certificate.valid_dns_names().find_map(|name| name.strip_prefix(NAME_PREFIX)?.parse().ok());
        Ok((stream, caller.context("the client's certificate names no node")?))
    }
}

#[cfg(test)]
mod tests {
    use rustls::HandshakeKind;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::{plan::tests::create_manifest, workload::tests::load_smoke};

    #[tokio::test]
    async fn returning_client_resumes_and_keeps_its_identity() -> Result<()> {
        let plan = Plan::new(create_manifest(load_smoke(&[])))?;
        let (client, server) = (Tls::new(&plan, 1)?, Tls::new(&plan, 2)?);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        for expected in [HandshakeKind::Full, HandshakeKind::Resumed, HandshakeKind::Resumed] {
            let (dialled, accepted) = (TcpStream::connect(listener.local_addr()?).await?, listener.accept().await?.0);
            let (mut dialled, (mut accepted, caller)) =
                tokio::try_join!(client.connect(2, dialled), server.accept(accepted))?;
            accepted.write_u8(0).await?;
            // The ticket precedes this byte.
            dialled.read_u8().await?;
            assert_eq!((caller, dialled.get_ref().1.handshake_kind()), (1, Some(expected)));
        }
        Ok(())
    }
}

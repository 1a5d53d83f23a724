//! Handshakes that are damaged or abandoned. The public API cannot make them, so they use a protocol endpoint.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, rngs::SmallRng};
use tercet::{Config, NodeKey, Paths};
use tercet_proto::{Endpoint, ReferenceId, Time};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UdpSocket,
};

use super::GiftCertificate;
use crate::{harness::driver::Driver, node::link::create_service_uri, plan::NodeIndex};

/// The longest time for which an abandoned connection stays open.
const ABANDONED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers the type and the session ID of a packet.
const HEADER_BYTES: usize = 16;

/// Sends the first message of a valid redemption, and never reads the answer.
pub async fn abandon_redemption(driver: &Driver, unused: GiftCertificate) -> Result<()> {
    FirstMessage::redeem(driver, unused)?.send(driver).await
}

/// Sends the first message of a valid URI lookup under an invented identity, and never reads the answer.
pub async fn abandon_lookup(driver: &Driver, host: NodeIndex, mut rng: SmallRng) -> Result<()> {
    let (key, uri) = (NodeKey::from_bytes(rng.random()), create_service_uri(driver, host));
    FirstMessage::create(key, |endpoint| endpoint.connect(&uri))?.send(driver).await
}

/// Opens a connection, sends one byte of a record, and stays silent.
pub async fn abandon_connection(driver: &Driver, host: NodeIndex) -> Result<()> {
    let mut stream = driver.connect_tcp(driver.get_address(host)).await?;
    stream.write_u8(0).await?;
    // The host may close it first.
    let _ = tokio::time::timeout(ABANDONED_CONNECTION_TIMEOUT, stream.read_u8()).await;
    Ok(())
}

/// Sends the first message of a redemption, truncated or with an invented header.
pub async fn send_damaged_redemption(driver: &Driver, used: GiftCertificate, mut rng: SmallRng) -> Result<()> {
    let mut message = FirstMessage::redeem(driver, used)?;
    match rng.random() {
        true => message.datagram.truncate(rng.random_range(1..message.datagram.len())),
        false => rng.fill(&mut message.datagram[..HEADER_BYTES]),
    }
    message.send(driver).await
}

struct FirstMessage {
    datagram: Vec<u8>,
    destination: SocketAddr,
}

impl FirstMessage {
    fn redeem(driver: &Driver, gift: GiftCertificate) -> Result<Self> {
        Self::create(driver.plan().get_key(driver.index()), |endpoint| endpoint.redeem(gift.certificate))
    }

    fn create(key: NodeKey, start_handshake: impl FnOnce(&mut Endpoint) -> ReferenceId) -> Result<Self> {
        let config = Config { paths: Paths::Auto, ..Config::default() };
        let (mut endpoint, mut datagram) =
            (Endpoint::new(key, Vec::new(), config, rand::random(), Time::ZERO)?, Vec::new());
        start_handshake(&mut endpoint);
        while endpoint.poll_event().is_some() {}
        endpoint.run_handshakes();
        let transmit = endpoint.poll_datagram(&mut datagram, 1).context("the endpoint sends no datagram")?;
        Ok(Self { datagram, destination: transmit.destination })
    }

    async fn send(self, driver: &Driver) -> Result<()> {
        UdpSocket::bind(driver.ephemeral_address()).await?.send_to(&self.datagram, self.destination).await?;
        Ok(())
    }
}

//! Presentations of certificates that a host must refuse: repeated, altered, or by another node.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{FutureExt, future::join_all};
use rand::{Rng, rngs::SmallRng};
use tercet::{Certificate, Node, NodeId, NodeKey, Remote};
use tercet_check::{Event, GiftId, NodeName, Recorder};
use tercet_proto::fuzzing::{can_join_group, redeem_group};

use super::{GiftCertificate, ignored_replies::WriteOnlyPeer};
use crate::{
    harness::driver::Driver,
    layout::HISTORY_DIRECTORY,
    node::{instance::get_node, interface::ObjectRef, link::create_service_uri},
};

/// The longest that a job waits for the refusal of an earlier presentation. A host need not answer one.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);
const GROUP_SIZE: usize = 4;

/// Presents `used` on this worker's own node.
pub fn present_again(driver: &'static Driver, used: &GiftCertificate) -> impl Future<Output = ()> + use<> {
    present(get_node(), used.gift, used.certificate.clone()).map(|event| driver.record(event))
}

/// Presents `used` from a new incarnation of this worker's node.
pub async fn present_in_new_session(driver: &'static Driver, used: GiftCertificate) -> Result<()> {
    let node = start_extra_node(driver, driver.plan().get_key(driver.index())).await?;
    driver.record(present(&node, used.gift, used.certificate).await);
    node.shutdown().await;
    Ok(())
}

/// Presents a copy of `original` with altered claims or an altered MAC.
pub fn present_altered(
    driver: &'static Driver,
    original: &GiftCertificate,
    rng: &mut SmallRng,
) -> impl Future<Output = ()> + use<> {
    present_again(driver, &GiftCertificate { certificate: alter_certificate(&original.certificate, rng), ..*original })
}

/// Presents altered copies of `original` as the members of one group. A lookup starts the session, since none of them can.
pub async fn present_altered_group(
    driver: &'static Driver,
    original: GiftCertificate,
    mut rng: SmallRng,
) -> Result<()> {
    let GiftCertificate { gift, host, certificate } = original;
    let copies = std::iter::repeat_with(|| alter_certificate(&certificate, &mut rng));
    let mut members = Vec::from_iter(copies.filter(|copy| can_join_group(&certificate, copy)).take(GROUP_SIZE));
    let mut peer = WriteOnlyPeer::new(driver)?;
    let present_group = async {
        let service = peer.endpoint.connect(&create_service_uri(driver, host));
        ensure!(peer.wait_for_confirmation(service).await == Some(Ok(())), "the lookup at node {host} failed");
        for reference in redeem_group(&mut peer.endpoint, members.remove(0), members) {
            let accepted = peer.wait_for_confirmation(reference).await == Some(Ok(()));
            driver.record(Event::Present { gift, accepted });
        }
        // Open sessions would count against this worker's own, which has the same key.
        peer.endpoint.close();
        peer.transmit().await;
        Ok(())
    };
    tokio::time::timeout(get_node().config().handoff_timeout, present_group).await?
}

/// Presents an altered copy of each of `certificates`, and waits briefly for the refusals.
pub async fn present_altered_first(driver: &'static Driver, certificates: &[GiftCertificate], rng: &mut SmallRng) {
    let presentations = join_all(certificates.iter().map(|unused| driver.spawn(present_altered(driver, unused, rng))));
    let _ = tokio::time::timeout(REFUSAL_TIMEOUT, presentations).await;
}

/// A node with another key and its own history, to which a `wrong_recipient` worker leaks its certificates.
pub struct Accomplice {
    driver: &'static Driver,
    node: Node,
    recorder: Recorder,
}

impl Accomplice {
    pub async fn start(driver: &'static Driver) -> Result<Self> {
        let name = NodeName { identity: driver.plan().get_node_count() + driver.index(), ..driver.name() };
        let node = start_extra_node(driver, driver.plan().get_key(name.identity)).await?;
        Ok(Self { driver, node, recorder: Recorder::create(&driver.process.directory.join(HISTORY_DIRECTORY), name)? })
    }

    /// Presents `unused` as it is, and with this node's ID in place of the recipient's. Waits briefly for the refusals.
    pub async fn present(&'static self, unused: &GiftCertificate) {
        let certificates = [unused.certificate.clone(), replace_recipient(&unused.certificate, self.node.id())];
        let presentations = certificates.map(|certificate| {
            self.driver.spawn(present(&self.node, unused.gift, certificate).map(|event| self.recorder.record(event)))
        });
        let _ = tokio::time::timeout(REFUSAL_TIMEOUT, join_all(presentations)).await;
    }
}

fn present(node: &Node, gift: GiftId, certificate: Certificate) -> impl Future<Output = Event> + use<> {
    let reference: ObjectRef = node.redeem(certificate);
    async move { Event::Present { gift, accepted: reference.ready().await.is_ok() } }
}

async fn start_extra_node(driver: &Driver, key: NodeKey) -> Result<Node> {
    Ok(Node::builder().key(key).listen(driver.ephemeral_address()).config(get_node().config().clone()).start().await?)
}

fn replace_recipient(certificate: &Certificate, recipient: NodeId) -> Certificate {
    let (mut bytes, original) = (certificate.to_bytes(), *certificate.recipient().as_bytes());
    let offset = bytes.windows(original.len()).position(|window| window == original);
    bytes[offset.expect("a certificate names its recipient")..][..original.len()].copy_from_slice(recipient.as_bytes());
    Certificate::from_bytes(&bytes).expect("any bytes are a node ID")
}

/// Flips a bit or invents an ID in the claims or the MAC. The addresses stay, so only the true host is contacted.
fn alter_certificate(original: &Certificate, rng: &mut SmallRng) -> Certificate {
    let bytes = original.to_bytes();
    let apply_mask = |offset: usize, mask: &[u8]| {
        let mut bytes = bytes.clone();
        bytes[offset..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        Certificate::from_bytes(&bytes).ok()
    };
    let has_same_addresses = |altered: &Certificate| altered.addresses() == original.addresses();
    // The addresses follow the MAC. They and the wormhole are hints, which a valid certificate may change.
    let is_authenticated = |&offset: &usize| apply_mask(offset, &[1]).as_ref().is_none_or(has_same_addresses);
    let authenticated_length = (0..bytes.len()).take_while(is_authenticated).count();
    loop {
        let mask = if rng.random() { vec![1 << rng.random_range(0..8)] } else { rng.random::<[u8; 8]>().to_vec() };
        let altered = apply_mask(rng.random_range(0..=authenticated_length - mask.len()), &mask);
        if let Some(altered) = altered.filter(|altered| altered != original && has_same_addresses(altered)) {
            return altered;
        }
    }
}

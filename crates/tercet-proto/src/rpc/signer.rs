//! Computes the certificates of one issuing session. Any partition can use it.

use std::sync::Mutex;
use std::time::Duration;

use super::certificate::{Claims, HostAddresses};
use super::classes::TaggedReference;
use super::frame::{IssueHistory, IssuedCertificates};
use super::gift::FencedGift;
use super::ids::{ReferenceNumber, Serial};
use super::lock::lock;
use crate::crypto::Secret;
use crate::handshake::SessionInfo;
use crate::identity::Incarnation;
use crate::traffic_class::ClassTag;
use crate::{Certificate, Config, Features, NodeId, ObjectId, SessionId, Time};

/// What one recipient adds to the estimate of the host's delay: a handshake, if a hundred givers do the same.
const DELAY_PER_GIFT: Duration = Duration::from_millis(20);
const MAX_EXPECTED_DELAY: Duration = Duration::from_secs(4);
/// No certificate is dated by an older estimate of the host's clock, which its link may have corrected since.
pub(super) const MAX_ESTIMATE_AGE: Duration = Duration::from_millis(500);

pub(super) struct Signer {
    host: NodeId,
    incarnation: Incarnation,
    /// The host's ID of the session.
    issuer: SessionId,
    key: Secret,
    addresses: HostAddresses,
    ttl: Duration,
    gift_lifetime: Duration,
    has_group_support: bool,
    records: Mutex<Records>,
}

#[derive(Default)]
struct Records {
    /// A reading of this node's clock, and the estimate of the host's at that time.
    clock: Option<(Time, Time)>,
    /// Their count is the next serial.
    issued: IssuedCertificates,
    /// Earlier values of `issued`, oldest first, from which a draining host learns which serials have expired.
    checkpoints: Vec<IssuedCertificates>,
    /// The first certificate with this expiry or a later one is preceded by a checkpoint.
    next_checkpoint_expiry: Time,
    /// When the host should have served the recipients of this node's certificates.
    host_idle_at: Time,
    /// The prefix of the latest recipient's ID, the time of its certificate, and that one's expected delay.
    latest_delay: (u64, Time, Duration),
}

/// The giver's reference that a certificate names.
#[derive(Clone, Copy)]
pub(super) struct Subject {
    pub object_number: u64,
    pub reference: ReferenceNumber,
}

/// A certificate at its giver.
#[derive(Clone)]
pub(super) struct NewCertificate {
    pub certificate: Certificate,
    /// Its host reads the siblings of a `Redeem` frame.
    pub has_group_support: bool,
}

impl Signer {
    pub fn new(host: NodeId, info: &SessionInfo, features: Features, config: &Config) -> Self {
        Self {
            host,
            incarnation: info.incarnation,
            issuer: info.remote_session,
            key: info.issuing_key,
            addresses: info.addresses.as_slice().into(),
            ttl: config.certificate_ttl.min(info.limits.certificate_ttl),
            gift_lifetime: config.gift_lifetime,
            has_group_support: features.contains(Features::CERTIFICATE_GROUPS),
            records: Mutex::default(),
        }
    }

    /// `host_time` is `None` while the link's estimate is unverified.
    pub fn set_clock(&self, now: Time, host_time: Option<Time>) {
        lock(&self.records).clock = host_time.map(|host_time| (now, host_time));
    }

    /// Returns when the host's clock was last estimated.
    pub fn get_estimate_time(&self) -> Option<Time> {
        Some(lock(&self.records).clock?.0)
    }

    /// Returns a certificate without a wormhole, or `None` without a recent estimate of the host's clock.
    pub fn sign(&self, fenced: &FencedGift, subject: Subject, recipient: NodeId, now: Time) -> Option<NewCertificate> {
        let (FencedGift { gift, fence, made_at }, mut records) = (fenced, lock(&self.records));
        let (estimated_at, host_time) = records.clock.filter(|clock| now < clock.0 + MAX_ESTIMATE_AGE)?;
        // The caller can have been paused since it read `now`, while another partition has renewed the estimate.
        let now = now.max(estimated_at);
        let issued_at = host_time + (now - estimated_at);
        let expected_delay = records.estimate_delay(recipient, now, gift.is_lazy);
        let serial = records.allocate_serial(issued_at + self.ttl, self.ttl);
        drop(records);
        let lifetime = gift.grant.max_lifetime().unwrap_or(self.gift_lifetime);
        let claims = Claims {
            object: ObjectId { host: self.host, incarnation: self.incarnation, number: subject.object_number },
            issuer: self.issuer,
            reference: TaggedReference::new(
                subject.reference,
                gift.classes.as_ref().map_or(ClassTag::NONE, |own| own.get_tag()),
            ),
            recipient,
            serial,
            fence: *fence,
            issued_at,
            ttl: self.ttl,
            grant: gift.grant.clone().lifetime(lifetime.saturating_sub(now - *made_at)),
            revokers: gift.revokers.clone(),
            expected_delay,
        };
        let (mac, addresses) = (claims.compute_mac(&self.key), self.addresses.clone());
        let certificate = Certificate { claims, mac, addresses, wormhole: Vec::new() };
        Some(NewCertificate { certificate, has_group_support: self.has_group_support })
    }

    /// Returns the checkpoints of the certificates. The last covers all.
    pub fn list_checkpoints(&self) -> Vec<IssuedCertificates> {
        let records = lock(&self.records);
        records.checkpoints.iter().copied().chain([records.issued]).collect()
    }
}

impl Records {
    /// Returns how long the host may stay silent. The gifts of one message need one handshake, so they get one estimate.
    fn estimate_delay(&mut self, recipient: NodeId, now: Time, is_lazy: bool) -> Duration {
        let delay = match self.latest_delay {
            (prefix, issued_at, delay) if (prefix, issued_at) == (recipient.prefix(), now) => delay,
            _ => (self.host_idle_at - now).min(MAX_EXPECTED_DELAY),
        };
        self.latest_delay = (recipient.prefix(), now, delay);
        if !is_lazy {
            self.host_idle_at = now + delay + DELAY_PER_GIFT;
        }
        delay
    }

    fn allocate_serial(&mut self, expiry: Time, ttl: Duration) -> Serial {
        if self.next_checkpoint_expiry <= expiry {
            self.next_checkpoint_expiry = expiry + ttl / IssueHistory::INTERVALS_PER_TTL;
            // Checkpoints are cumulative, so the next one covers the certificates of a removed one.
            if self.checkpoints.len() + 2 == IssueHistory::MAX_CHECKPOINTS {
                self.checkpoints.remove(0);
            }
            if self.issued.count > 0 {
                self.checkpoints.push(self.issued);
            }
        }
        let serial = Serial(self.issued.count);
        self.issued.record(expiry);
        serial
    }
}

//! The certificates of one giver that a draining host waits for.

use super::Context;
use super::ledger::Ledger;
use crate::rpc::frame::{IssueHistory, IssuedCertificates};
use crate::rpc::ids::Serial;
use crate::{Config, Time};

#[derive(Default)]
pub(in crate::rpc) struct AwaitedCertificates {
    /// The giver's last report. Empty once each of its certificates is redeemed or expired.
    checkpoints: Vec<IssuedCertificates>,
    /// Every lower serial is redeemed or expired.
    first_serial: u64,
    lacks_report: bool,
}

impl AwaitedCertificates {
    /// Until the giver reports, any number of its certificates may be unredeemed.
    pub fn await_report(context: &Context) -> Self {
        let last_issue = compute_last_issue(context.config(), context.link.last_arrival()).max(context.now());
        let unreported =
            IssuedCertificates { count: u64::MAX, last_expiry: last_issue + context.config().certificate_ttl };
        Self { checkpoints: vec![unreported], first_serial: 0, lacks_report: true }
    }

    pub fn is_empty(&self) -> bool {
        self.checkpoints.is_empty()
    }

    pub fn lacks_report(&self) -> bool {
        self.lacks_report && !self.is_empty()
    }

    pub fn record_report(&mut self, IssueHistory(mut checkpoints): IssueHistory, max_expiry: Time) {
        checkpoints.iter_mut().for_each(|checkpoint| checkpoint.last_expiry = checkpoint.last_expiry.min(max_expiry));
        (self.checkpoints, self.lacks_report) = (checkpoints, false);
    }

    /// Skips the serials that are redeemed or expired. Returns when to call it again.
    pub fn advance(&mut self, ledger: &Ledger, context: &Context) -> Option<Time> {
        let (now, mut serial) = (context.now(), self.first_serial);
        // A process that has ended issues no further certificate.
        if self.lacks_report() && context.link.is_peer_port_closed() {
            let last_expiry = &mut self.checkpoints[0].last_expiry;
            *last_expiry = (now + context.config().certificate_ttl).min(*last_expiry);
        }
        for checkpoint in self.checkpoints.iter() {
            if checkpoint.last_expiry <= now {
                serial = serial.max(checkpoint.count);
                continue;
            }
            // Only an unexpired checkpoint updates `first_serial`: the timeout of `await_report` proves nothing.
            serial = ledger.find_unused_serial(Serial(serial)).0;
            self.first_serial = serial;
            if serial < checkpoint.count {
                return Some(checkpoint.last_expiry);
            }
        }
        self.checkpoints.clear();
        None
    }
}

/// Returns when a giver has issued its last certificate at the latest. A reachable one is never silent for half of the lease.
pub(in crate::rpc) fn compute_last_issue(config: &Config, last_arrival: Time) -> Time {
    last_arrival + config.lease_duration / 2
}

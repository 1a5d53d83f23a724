//! A busy host's answer to a first message.

use std::time::Duration;

use super::attempt::Attempt;
use super::packet::{Header, Retry};
use super::{Authorization, Context};
use crate::crypto::Secret;
use crate::packet::Source;
use crate::wire::Wire;
use crate::{SessionId, Time};

/// What a `Retry` needs of a first message with a valid credential.
#[derive(Clone, Copy)]
pub(super) struct Receipt {
    pub source: Source,
    pub session: SessionId,
    credential_key: Secret,
}

impl Receipt {
    pub fn new(attempt: &Attempt, authorization: &Authorization) -> Self {
        Self { source: attempt.source, session: attempt.message.session, credential_key: authorization.key }
    }

    /// Asks the initiator to be silent for `delay`.
    pub fn send_deferral(&self, context: &mut Context, delay: Duration) {
        context.counters.handshakes_deferred += 1;
        self.send_retry(context, context.now, delay);
    }

    /// Asks the initiator to repeat its message now. One whose deferral has closed its connection returns by itself.
    pub fn send_invitation(&self, context: &mut Context) {
        if self.source.connection.is_none() {
            // The initiator ignores a `Retry` whose time, in microseconds, is that of the previous one.
            self.send_retry(context, context.now + Duration::from_micros(1), Duration::ZERO);
        }
    }

    fn send_retry(&self, context: &mut Context, sent_at: Time, delay: Duration) {
        let retry = Retry::new(&self.credential_key, self.session, sent_at, delay);
        context.send_final_packet(self.source, Header::Retry(retry).encode_to_vec());
    }
}

//! Releases exports in steps, so that one peer's burst does not delay the others.

use bytes::{Buf, BytesMut};

use super::{Context, Exports};
use crate::Time;
use crate::rpc::frame::{ExportFrame, Frame, IssuedCertificates};
use crate::rpc::ids::{Position, ReferenceNumber};

/// More than the length of a `Release` frame.
const MAX_RELEASE_BYTES: usize = 40;

/// The work that has exceeded a step's budget.
#[derive(Default)]
pub(super) struct Teardown {
    /// Encoded frames, since decoding a burst of them already takes too long.
    releases: BytesMut,
    /// Present once the session has ended. An export is then abandoned before its next change.
    pub last_expiry: Option<Time>,
    /// Listed only after the releases, which usually leave few.
    unabandoned: Option<Vec<ReferenceNumber>>,
}

impl Exports {
    pub(super) fn release_export(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        issued: IssuedCertificates,
    ) {
        // The gift of a discarded promise continues to the real host only if this session refuses its certificate.
        if issued.count > 0 && self.get(number).is_none_or(|export| export.is_promise()) {
            self.ledger.retain_until(issued.last_expiry.min(context.now() + context.config().certificate_ttl));
        }
        self.update(context, number, |export, context| export.release(context, issued));
    }

    pub fn queue_releases(&mut self, context: &mut Context, frames: &[u8]) {
        if !frames.is_empty() {
            self.teardown.get_or_insert_default().releases.extend_from_slice(frames);
        }
        while self.teardown.as_ref().is_some_and(|teardown| teardown.releases.len() > MAX_RELEASE_BYTES * self.len()) {
            self.run_teardown_unit(context);
        }
    }

    /// The peer's certificates remain valid until `last_expiry`.
    pub fn abandon_all(&mut self, context: &mut Context, last_expiry: Time) {
        let teardown = self.teardown.get_or_insert_default();
        (teardown.last_expiry, teardown.unabandoned) = (Some(last_expiry), None);
        self.continue_teardown(context);
    }

    /// Returns the calls of export `number` on whose promises calls are queued, in order, unless it is abandoned already.
    #[cold]
    pub(super) fn list_pipelined_calls(&self, number: ReferenceNumber) -> Vec<Position> {
        let Some(export) = self.get(number).filter(|export| !export.is_abandoned) else { return Vec::new() };
        let has_calls = |promise| self.get(promise).is_some_and(|promise| !promise.queue.queued.is_empty());
        export.queue.iter_calls().filter(|call| call.promise.is_some_and(has_calls)).map(|call| call.position).collect()
    }

    /// Returns whether work remains.
    pub fn continue_teardown(&mut self, context: &mut Context) -> bool {
        while self.teardown.is_some() && context.tables.take_teardown_unit() {
            self.run_teardown_unit(context);
        }
        self.teardown.is_some()
    }

    pub(super) fn run_teardown_unit(&mut self, context: &mut Context) {
        let Some(teardown) = &mut self.teardown else { return };
        let list_numbers = || self.entries.iter().map(|(&number, _)| number).collect();
        if !teardown.releases.is_empty() {
            // The release preceded the end of the session.
            let mut paused = std::mem::take(&mut **teardown);
            let mut rest = &paused.releases[..];
            if let Ok(Some(Frame::Export(ExportFrame::Release { reference, certificates }))) =
                Frame::decode_with_prefix(&mut rest)
            {
                self.release_export(context, reference, certificates);
            }
            paused.releases.advance(paused.releases.len() - rest.len());
            **self.teardown.get_or_insert_default() = paused;
        } else if teardown.last_expiry.is_some()
            && let Some(number) = teardown.unabandoned.get_or_insert_with(list_numbers).pop()
        {
            self.update(context, number, |_, _| {});
        } else {
            self.teardown = None;
        }
    }
}

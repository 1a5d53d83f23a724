//! What a session's imports and exports borrow for one operation. It reaches no other session.

use std::time::Duration;

use super::Peer;
use super::import_table::Imports;
use crate::io::SessionKey;
use crate::link::LinkHandle;
use crate::rpc::call_queue::{IncomingCall, QueuedCall};
use crate::rpc::call_terms::{CallTerms, compute_retention};
use crate::rpc::fork::Fork;
use crate::rpc::frame::{ImportFrame, encode_with_prefix};
use crate::rpc::ids::{CallName, ExportAddress, ReferenceNumber, SessionAddress};
use crate::rpc::tables::Tables;
use crate::stream::{ChannelKind, StreamContext, StreamTerms, Streams};
use crate::wire::Wire;
use crate::{CallId, Config, Features, IncomingMessage, RequestId, StreamError, StreamId, Time};

pub(in crate::rpc) struct Context<'a> {
    pub link: LinkHandle<'a>,
    pub tables: &'a mut Tables,
    pub peer: &'a mut Peer,
    pub imports: &'a mut Imports,
    pub streams: &'a mut Streams<StreamOwner>,
}

/// What a channel belongs to.
pub(in crate::rpc) enum StreamOwner {
    /// At the caller: a stream of a call, or its large arguments.
    Call(CallId),
    /// At the caller: the large payload of this result.
    Result(CallId, Box<IncomingMessage>),
    /// At the host: a stream, which ends with the rights of the called reference.
    Export(ReferenceNumber),
    /// At the host: the large arguments of a call.
    Arguments(CallName),
    /// At the host: a large result.
    Reply,
}

impl Context<'_> {
    pub fn now(&self) -> Time {
        self.tables.now
    }

    pub fn config(&self) -> &Config {
        &self.tables.config
    }

    pub fn is_loopback(&self) -> bool {
        self.link.key() == SessionKey::LOOPBACK
    }

    pub fn address(&self) -> SessionAddress {
        self.tables.outbox.create_address(self.link.key())
    }

    pub fn create_export_address(&self, number: ReferenceNumber) -> ExportAddress {
        ExportAddress { session: self.address(), number }
    }

    pub fn create_request_id(&self, call: CallName) -> RequestId {
        RequestId { session: self.link.key(), call }
    }

    /// Returns the end offset of the frame in the message channel.
    #[inline]
    pub fn send<'f>(&mut self, frame: &impl Wire<'f>) -> u64 {
        self.link.write_message(|output| {
            if !self.peer.deferred_frames.is_empty() {
                output.append(&mut std::mem::take(&mut self.peer.deferred_frames));
            }
            encode_with_prefix(frame, output)
        })
    }

    /// Like [`Self::send`], for a frame with a token or an outcome, for whose acknowledgement a restart waits.
    pub fn send_answer(&mut self, frame: &ImportFrame) {
        self.send(frame);
        if self.tables.restart.is_started() {
            self.peer.require_delivery(&self.link);
        }
    }

    pub fn send_deferred_frames(&mut self) {
        let frames = std::mem::take(&mut self.peer.deferred_frames);
        if !frames.is_empty() {
            self.link.write_message(|output| output.extend_from_slice(&frames));
        }
    }

    /// Like [`Self::send`], for a frame that is no control frame, because another limit bounds its memory.
    #[inline]
    pub fn send_data<'f>(&mut self, frame: &impl Wire<'f>) {
        self.link.write_message(|output| {
            let start = output.len();
            encode_with_prefix(frame, output);
            self.peer.data_bytes += output.len() - start;
        });
    }

    pub fn with_streams<T>(&mut self, change: impl FnOnce(&mut Streams<StreamOwner>, &mut StreamContext) -> T) -> T {
        let mut context = StreamContext {
            link: &mut self.link,
            partition: self.tables.outbox.partition,
            account: &mut self.peer.account,
            table: &mut self.tables.streams,
            encode_frame: |frame, output| encode_with_prefix(&frame, output),
        };
        change(self.streams, &mut context)
    }

    /// Must precede the frame of the message that has `streams`.
    #[inline]
    pub fn announce_lengths(&mut self, streams: &[StreamId]) {
        if !streams.is_empty() {
            self.with_streams(|channels, context| channels.announce_lengths(context, streams));
        }
    }

    pub fn open_channel(&mut self, kind: ChannelKind, terms: StreamTerms, owner: StreamOwner) -> StreamId {
        self.with_streams(|streams, context| streams.open(context, kind, terms, owner))
    }

    pub fn fail_stream(&mut self, id: StreamId, error: StreamError) {
        self.with_streams(|streams, context| streams.fail(context, id, error));
    }

    pub fn create_fork(&self, number: ReferenceNumber) -> Fork {
        Fork { address: self.create_export_address(number), holder: self.peer.node_id }
    }

    /// Suspends the timeouts of the streams of `call` while it is queued, if its terms say so.
    #[inline]
    pub fn suspend_stream_timeouts(&mut self, call: &IncomingCall, is_queued: bool) {
        let is_suspended = is_queued && call.terms.suspends_timeouts();
        for &id in call.attachments.iter().flat_map(|attachments| &attachments.streams) {
            self.with_streams(|streams, context| streams.set_parked(context, id, is_suspended));
        }
    }

    /// Lets the channels of a detached call outlast its wait.
    #[inline]
    pub fn update_channels(&mut self, queued: &QueuedCall) {
        self.suspend_stream_timeouts(&queued.call, true);
        if let Some((id, _)) = queued.missing_payload {
            self.with_streams(|streams, context| streams.set_retained(context, id, queued.call.terms.is_detached()));
        }
    }

    /// Whether the peer takes this node's restart for a drain, because it would skip `Restarting`.
    #[inline]
    pub fn is_draining_for_restart(&self) -> bool {
        self.tables.restart.is_started() && !self.is_loopback() && !self.obeys_restart()
    }

    pub fn obeys_restart(&self) -> bool {
        !self.is_loopback() && self.link.get_features().contains(Features::PLANNED_RESTARTS)
    }
}

/// A detached call's arguments outlast its timeout, as the call does.
pub(super) fn create_argument_terms(config: &Config, terms: StreamTerms, call: &CallTerms) -> StreamTerms {
    let retention = call.is_detached().then(|| compute_retention(config, terms.timeout));
    StreamTerms { timeout: retention.unwrap_or(terms.timeout), ..terms }
}

pub(super) fn create_stream_terms(number: ReferenceNumber, is_at_host: bool, timeout: Duration) -> StreamTerms {
    StreamTerms { timeout, queue: number.0 << 1 | u64::from(is_at_host), class: Default::default() }
}

//! The open channels of a session: passes each operation and frame to its kind of channel, and ends each one once.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;

use super::context::ChannelKey::{self, Recv, Send};
use super::context::HeldBytes;
use super::queue_status::QueueStatus;
use super::recv::RecvStreams;
use super::recv_payload::RecvPayloads;
use super::send::SendStreams;
use super::send_payload::SendPayloads;
use super::table::create_abort_error;
use super::timeout::ProgressTimeouts;
use super::{DataError, PayloadKind, StreamContext, StreamEvent, StreamFrame, StreamId, StreamTerms, compare_counts};
use crate::memory::Category;
use crate::transfer::Direction::{Incoming, Outgoing};
use crate::transport::ChannelId;
use crate::{ReferenceError, StreamError, Time};

pub(super) struct Channels<T> {
    owners: BTreeMap<ChannelKey, (StreamId, T)>,
    send: SendStreams,
    recv: RecvStreams,
    send_payloads: SendPayloads,
    recv_payloads: RecvPayloads,
    timeouts: ProgressTimeouts,
    queue_status: QueueStatus,
    events: VecDeque<StreamEvent<T>>,
}

impl<T> Channels<T> {
    pub fn new() -> Self {
        let (owners, send, recv, send_payloads, recv_payloads, timeouts, queue_status, events) = Default::default();
        Self { owners, send, recv, send_payloads, recv_payloads, timeouts, queue_status, events }
    }

    pub fn len(&self) -> usize {
        self.owners.len()
    }

    pub fn send_count(&self) -> usize {
        self.send.len()
    }

    pub fn payload_bytes(&self) -> usize {
        self.send_payloads.byte_count()
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &T)> {
        self.owners.values().map(|(id, owner)| (*id, owner))
    }

    pub fn poll_event(&mut self) -> Option<StreamEvent<T>> {
        self.events.pop_front()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let Self { recv, recv_payloads, timeouts, .. } = self;
        [
            recv.next_deadline(),
            recv_payloads.next_deadline(),
            timeouts.next_deadline(),
            self.queue_status.next_deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn open_send(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        id: StreamId,
        terms: StreamTerms,
        owner: T,
    ) {
        match context.table.open(id, context.link.key(), Send(channel)) {
            Ok(is_finished) => {
                self.open(context, Send(channel), id, terms, owner);
                self.send.insert(channel, id);
                if is_finished {
                    self.finish(context, channel);
                }
            }
            Err(error) => {
                context.send_frame(StreamFrame::Abort { channel, error: error.clone() });
                self.events.push_back(StreamEvent::Closed { id, owner, progress_at: context.link.now(), error });
            }
        }
    }

    pub fn open_recv(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        terms: StreamTerms,
        owner: T,
    ) -> StreamId {
        let id = context.table.insert_open(context.link.key(), Recv(channel));
        self.open(context, Recv(channel), id, terms, owner);
        self.recv.insert(channel, id);
        id
    }

    /// `send_payload` or `receive_payload` must follow.
    pub fn open_payload(
        &mut self,
        context: &mut StreamContext,
        key: ChannelKey,
        terms: StreamTerms,
        owner: T,
    ) -> StreamId {
        let id = context.table.insert_open(context.link.key(), key);
        context.table.close(id);
        self.open(context, key, id, terms, owner);
        id
    }

    pub fn send_payload(&mut self, context: &mut StreamContext, channel: ChannelId, payload: Bytes, kind: PayloadKind) {
        context.account.add(Category::SendStreams, payload.len());
        self.send_payloads.insert(context, channel, payload, kind);
    }

    pub fn receive_payload(&mut self, context: &mut StreamContext, channel: ChannelId, length: usize) {
        self.recv_payloads.insert(channel, length, context.link.now());
        // Waiting would not help a payload that exceeds the node's memory.
        if length > context.account.capacity()
            && let Err(error) = context.account.check(length)
        {
            self.fail(context, Recv(channel), StreamError::Broken(error.into()));
        }
    }

    pub fn read(&mut self, context: &mut StreamContext, channel: ChannelId) -> Poll<Option<Bytes>> {
        self.timeouts.record_start(Recv(channel));
        let chunk = ready!(self.recv.read(context, channel));
        self.timeouts.record_progress(Recv(channel), context.link.now());
        if chunk.is_none() {
            self.fail(context, Recv(channel), StreamError::Stopped);
        }
        Poll::Ready(chunk)
    }

    pub fn record_progress(&mut self, context: &mut StreamContext, channel: ChannelId) {
        self.timeouts.record_progress(Recv(channel), context.link.now());
        self.recv.record_progress(context, channel);
    }

    pub fn poll_capacity(&mut self, context: &mut StreamContext, channel: ChannelId) -> Poll<usize> {
        self.send.poll_capacity(context, channel, self.send_payloads.count_stream_bytes(context.link))
    }

    pub fn reserve(&mut self, channel: ChannelId, byte_count: usize) {
        self.send.reserve(channel, byte_count);
    }

    pub fn write(&mut self, context: &mut StreamContext, channel: ChannelId, chunk: &mut Bytes) -> Poll<()> {
        while let length @ 1.. = chunk.len() {
            ready!(self.send.write(context, channel, chunk, self.send_payloads.count_stream_bytes(context.link)));
            self.timeouts.record_progress(Send(channel), context.link.now());
            // Thousands of other streams may check the node's free memory before the next batch.
            context.account.add(Category::SendStreams, length - chunk.len());
        }
        Poll::Ready(())
    }

    pub fn finish(&mut self, context: &mut StreamContext, channel: ChannelId) {
        self.send.finish(context, channel);
    }

    /// Ends a channel whose handle was closed, unless it is outgoing and finished.
    pub fn abandon(&mut self, context: &mut StreamContext, key: ChannelKey) {
        match key {
            Recv(_) => self.fail(context, key, StreamError::Stopped),
            Send(channel) if self.send.is_unfinished(channel) => {
                self.fail(context, key, create_abort_error("its source was dropped"));
            }
            Send(_) => {}
        }
    }

    pub fn fail_all(&mut self, context: &mut StreamContext, error: &StreamError) {
        while let Some((&key, _)) = self.owners.first_key_value() {
            self.fail(context, key, error.clone());
        }
        (self.send_payloads, self.recv_payloads) = Default::default();
    }

    pub fn audit(&self, context: &StreamContext) -> Result<(), String> {
        self.send.audit().and(self.recv.audit()).and(self.send_payloads.audit()).and(self.recv_payloads.audit())?;
        compare_counts("SendStreams", context.account.get(Category::SendStreams), self.count_send_bytes(context))?;
        compare_counts("RecvStreams", context.account.get(Category::RecvStreams), self.count_recv_bytes())
    }

    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), &'static str> {
        match self.store_data(context, channel, bytes) {
            Err(DataError::Violation(cause)) => return Err(cause),
            Err(DataError::Limit(error)) => self.fail(context, Recv(channel), StreamError::Broken(error.into())),
            Ok(()) => {}
        }
        Ok(())
    }

    pub fn fail(&mut self, context: &mut StreamContext, key: ChannelKey, error: StreamError) {
        context.send_frame(match key {
            Send(channel) => StreamFrame::Abort { channel, error: error.clone() },
            Recv(channel) => StreamFrame::Stop { channel, error: error.clone() },
        });
        self.end(context, key, error);
    }

    pub fn handle_frame(&mut self, context: &mut StreamContext, frame: StreamFrame) -> Result<(), &'static str> {
        match frame {
            StreamFrame::End { channel, length } => self.recv.handle_end(context, channel, length)?,
            StreamFrame::Abort { channel, error } => self.end(context, Recv(channel), error),
            StreamFrame::Blocked { channel, offset, expected_length } => {
                self.recv.handle_blocked(context, channel, offset, expected_length);
                self.recv_payloads.handle_blocked(channel);
            }
            StreamFrame::Credit { channel, limit, is_progress } => {
                if is_progress {
                    self.record_consumption(context, Send(channel));
                }
                self.send.handle_credit(channel, limit);
                self.send_payloads.handle_credit(channel, limit);
            }
            StreamFrame::Stop { channel, error } => {
                if error == StreamError::Stopped {
                    self.record_consumption(context, Send(channel));
                }
                self.end(context, Send(channel), error);
            }
            StreamFrame::Refuse { first_channel, count, error } => {
                let keys = Send(first_channel)..Send(ChannelId(first_channel.0.saturating_add(count)));
                while let Some((&key, _)) = self.owners.range(keys.clone()).next() {
                    self.end(context, key, error.clone());
                }
            }
            StreamFrame::PayloadWindow(byte_count) => self.send_payloads.handle_window(byte_count),
            StreamFrame::PayloadsQueued(limit) => self.send_payloads.handle_queued(limit),
            StreamFrame::TransfersQueued(is_queued) => self.queue_status.handle_report(is_queued),
            StreamFrame::SetTimeout { channel, is_upload, timeout } => {
                let key = if is_upload { Recv(channel) } else { Send(channel) };
                if self.is_at_host(key) {
                    self.set_timeout(context, key, timeout);
                }
            }
        }
        Ok(())
    }

    pub fn handle_timeout(&mut self, context: &mut StreamContext) {
        self.recv.handle_timeout(context);
        self.recv_payloads.handle_timeout(context);
        self.grant_payloads(context);
        self.observe_waits(context);
        while let Some((key, error)) = self.timeouts.pop_expired(context.link, |key| match key {
            Send(channel) => self.send_payloads.find_queue_limit(channel),
            Recv(channel) => self.recv_payloads.find_queue_limit(channel),
        }) {
            self.fail(context, key, error);
        }
    }

    pub fn advance(&mut self, context: &mut StreamContext, path_window: &mut usize) {
        context.account.set(Category::SendStreams, self.count_send_bytes(context));
        context.account.set(Category::RecvStreams, self.count_recv_bytes());
        if context.link.is_suspect() {
            self.recv_payloads.release_unfilled_bytes(context);
            self.abort_excess_results(context);
        }
        self.grant_payloads(context);
        self.recv.send_credit(context, path_window);
        context.account.set_promised_bytes(self.recv.promised_bytes() + self.recv_payloads.promised_bytes());
        self.send_payloads.write_admitted(context);
        if self.send.len() > 0 {
            self.send.advance(context, self.send_payloads.count_stream_bytes(context.link));
        }
        context.report_usage(Outgoing, self.send.count_expected_bytes(), context.link.count_stream_bytes());
        let credited_bytes = self.recv.in_flight_bytes() + self.recv_payloads.in_flight_bytes();
        context.report_usage(Incoming, credited_bytes, HeldBytes::default());
        let (now, key) = (context.link.now(), context.link.key());
        if self.owners.is_empty()
            && let Some(transfers) = context.link.transfers()
        {
            transfers.remove_session(now, key);
        }
        self.observe_waits(context);
    }

    pub fn set_timeout(&mut self, context: &mut StreamContext, key: ChannelKey, timeout: Duration) {
        self.timeouts.set_timeout(key, timeout);
        self.record_timeout(timeout);
        if !self.is_at_host(key) {
            let (Send(channel) | Recv(channel)) = key;
            context.send_frame(StreamFrame::SetTimeout { channel, is_upload: key == Send(channel), timeout });
        }
    }

    pub fn is_unused(&self) -> bool {
        let has_payload_window = self.send_payloads.has_extra_window() || self.recv_payloads.next_deadline().is_some();
        self.owners.is_empty() && self.events.is_empty() && !has_payload_window
    }

    fn open(&mut self, context: &mut StreamContext, key: ChannelKey, id: StreamId, terms: StreamTerms, owner: T) {
        context.link.open_channel(key);
        self.timeouts.insert(key, terms, context.link.now());
        self.record_timeout(terms.timeout);
        self.owners.insert(key, (id, owner));
    }

    fn observe_waits(&mut self, context: &mut StreamContext) {
        self.queue_status.observe_schedulers(context);
        self.timeouts.observe_link(context.link, self.queue_status.is_queued());
    }

    fn record_timeout(&mut self, timeout: Duration) {
        self.queue_status.record_timeout(timeout);
        self.recv.record_timeout(timeout);
        self.recv_payloads.record_timeout(timeout);
    }

    fn end(&mut self, context: &mut StreamContext, key: ChannelKey, error: StreamError) {
        let Some(((id, owner), progress_at)) = self.owners.remove(&key).zip(self.timeouts.remove(key)) else { return };
        context.link.close_channel(key);
        let (mut unread, mut payload) = (None, None);
        match key {
            Send(channel) => {
                self.send.remove(channel);
                self.send_payloads.remove(channel);
            }
            Recv(channel) => (unread, payload) = (self.recv.remove(channel), self.recv_payloads.remove(channel)),
        }
        // Bytes that have all arrived stay readable, unless the right to read them has ended.
        let is_withdrawn = matches!(error, StreamError::Broken(ReferenceError::Revoked | ReferenceError::GiftExpired));
        context.table.end(id, unread.filter(|_| !is_withdrawn).ok_or_else(|| error.clone()));
        self.events.push_back(match payload {
            Some(payload) => StreamEvent::Payload { id, owner, payload },
            None => StreamEvent::Closed { id, owner, progress_at, error },
        });
    }

    fn store_data(&mut self, context: &mut StreamContext, channel: ChannelId, bytes: Bytes) -> Result<(), DataError> {
        let key = Recv(channel);
        if !self.recv_payloads.contains(channel) {
            self.timeouts.record_progress(key, context.link.now());
            return self.recv.handle_data(context, channel, bytes);
        }
        self.record_consumption(context, key);
        if self.recv_payloads.handle_data(context, channel, &bytes)? {
            self.fail(context, key, StreamError::Stopped);
            context.account.set(Category::RecvStreams, self.count_recv_bytes());
        }
        Ok(())
    }

    /// A peer that has stopped acknowledging loses the results beyond its budget. Their outcomes are unknown.
    fn abort_excess_results(&mut self, context: &mut StreamContext) {
        while let Some((channel, error)) = self.send_payloads.find_excess_result(context) {
            let byte_count = self.send_payloads.byte_count();
            self.fail(context, Send(channel), StreamError::Broken(error.into()));
            context.account.subtract(Category::SendStreams, byte_count - self.send_payloads.byte_count());
        }
    }

    /// The calls behind a payload can hold the memory for which it waits, so a wait ends once the node serves none.
    fn grant_payloads(&mut self, context: &mut StreamContext) {
        loop {
            while let Some(channel) = self.recv_payloads.grant_next(context) {
                self.record_consumption(context, Recv(channel));
            }
            let Some((channel, limit, stalled_since)) = self.recv_payloads.find_stalled() else { return };
            let timeout = self.timeouts.terms(Recv(channel)).map_or(Duration::MAX, |terms| terms.timeout);
            if context.link.now() < stalled_since + timeout.min(context.link.config().call_timeout) {
                return;
            }
            self.fail(context, Recv(channel), StreamError::Broken(limit.into()));
        }
    }

    /// Records progress that the channel's receiver has caused.
    fn record_consumption(&mut self, context: &StreamContext, key: ChannelKey) {
        self.timeouts.record_start(key);
        self.timeouts.record_progress(key, context.link.now());
    }

    fn is_at_host(&self, key: ChannelKey) -> bool {
        self.timeouts.terms(key).is_some_and(StreamTerms::is_at_host)
    }

    fn count_send_bytes(&self, context: &StreamContext) -> usize {
        let link_bytes = match self.send.len() {
            0 => 0,
            _ => self.send_payloads.count_stream_bytes(context.link).unacknowledged,
        };
        link_bytes + self.send.count_bytes() + self.send_payloads.byte_count()
    }

    fn count_recv_bytes(&self) -> usize {
        self.recv.count_bytes() + self.recv_payloads.allocated_bytes()
    }
}

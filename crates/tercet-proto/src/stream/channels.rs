//! The open channels of a session: passes each frame to its kind of channel, and ends each one once.

use std::collections::VecDeque;

use bytes::Bytes;

use super::ChannelKey::{self, Recv, Send};
use super::progress::ProgressTracker;
use super::recv::RecvStreams;
use super::recv_payload::RecvPayloads;
use super::send::SendStreams;
use super::send_payload::SendPayloads;
use super::{DataError, StreamContext, StreamEvent, StreamFrame, StreamId, StreamTerms, compare_counts};
use crate::link::Backlog;
use crate::memory::Category;
use crate::packet::ChannelId;
use crate::small_map::SmallMap;
use crate::transfer::Direction::{Incoming, Outgoing};
use crate::{ReferenceError, StreamError, Time};

#[derive(smart_default::SmartDefault)]
pub(super) struct Channels<T> {
    pub owners: SmallMap<ChannelKey, (StreamId, T)>,
    pub send: SendStreams,
    pub recv: RecvStreams,
    pub send_payloads: SendPayloads,
    pub recv_payloads: RecvPayloads,
    pub progress: ProgressTracker,
    pub events: VecDeque<StreamEvent<T>>,
}

impl<T: 'static> Channels<T> {
    pub fn open(&mut self, context: &mut StreamContext, key: ChannelKey, id: StreamId, terms: StreamTerms, owner: T) {
        context.link.open_channel(key);
        self.progress.insert(key, terms, context.link.now());
        self.owners.insert(key, (id, owner));
    }

    /// Returns an ID that the application does not hold.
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

    pub fn fail(&mut self, context: &mut StreamContext, key: ChannelKey, error: StreamError) {
        context.send_frame(match key {
            Send(channel) => StreamFrame::Abort { channel, error: error.clone() },
            Recv(channel) => StreamFrame::Stop { channel, error: error.clone() },
        });
        self.end(context, key, error);
    }

    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), &'static str> {
        let is_complete = if self.recv_payloads.contains(channel) {
            self.progress.record_consumption(Recv(channel), context.link.now());
            self.recv_payloads.handle_data(context, channel, &bytes)
        } else {
            self.progress.record_progress(Recv(channel), context.link.now());
            self.recv.handle_data(context, channel, bytes).map(|()| false)
        };
        match is_complete {
            Ok(false) => {}
            Ok(true) => self.fail(context, Recv(channel), StreamError::Stopped),
            Err(DataError::Limit(error)) => self.fail(context, Recv(channel), StreamError::Broken(error.into())),
            Err(DataError::Violation(cause)) => return Err(cause),
        }
        Ok(())
    }

    pub fn handle_frame(&mut self, context: &mut StreamContext, frame: StreamFrame) -> Result<(), &'static str> {
        let now = context.link.now();
        match frame {
            StreamFrame::End { channel, length } => self.recv.handle_end(context, channel, length)?,
            StreamFrame::Abort { channel, error } => self.end(context, Recv(channel), error),
            StreamFrame::Blocked { channel, offset, expected_length } => {
                self.recv.handle_blocked(channel, offset, expected_length);
                self.recv_payloads.handle_blocked(channel);
            }
            StreamFrame::Credit { channel, limit } => {
                self.send.handle_credit(channel, limit);
                if self.send_payloads.handle_credit(channel, limit) {
                    self.progress.record_consumption(Send(channel), now);
                }
            }
            StreamFrame::Progress(channel) => self.progress.record_consumption(Send(channel), now),
            StreamFrame::Stop { channel, error } => {
                if error == StreamError::Stopped {
                    self.progress.record_consumption(Send(channel), now);
                }
                self.end(context, Send(channel), error);
            }
            StreamFrame::Refuse { first_channel, count, error } => {
                let keys = Send(first_channel)..Send(ChannelId(first_channel.0.saturating_add(count)));
                while let Some(key) = self.owners.find_key(keys.clone()) {
                    self.end(context, key, error.clone());
                }
            }
            StreamFrame::PayloadWindow(byte_count) => self.send_payloads.extra_window = byte_count,
            StreamFrame::PayloadsQueued(limit) => self.send_payloads.queue_limit = Some(limit),
            StreamFrame::TransfersQueued(is_queued) => self.progress.is_queued_at_peer = is_queued,
            StreamFrame::SetTimeout { channel, is_upload, timeout } => {
                let key = if is_upload { Recv(channel) } else { Send(channel) };
                if self.progress.is_at_host(key) {
                    self.progress.set_timeout(key, timeout);
                }
            }
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let deadlines = [self.recv.next_deadline(), self.recv_payloads.next_deadline(), self.progress.next_deadline()];
        deadlines.into_iter().flatten().min().filter(|&deadline| deadline < Time::MAX)
    }

    pub fn handle_timeout(&mut self, context: &mut StreamContext) {
        self.grant_payloads(context);
        self.progress.advance(context);
        while let Some((key, error)) = self.progress.pop_expired(context.link, |key| match key {
            Send(channel) => self.send_payloads.find_queue_limit(channel),
            Recv(channel) => self.recv_payloads.find_queue_limit(channel),
        }) {
            self.fail(context, key, error);
        }
    }

    /// Payloads take the session's allowance first.
    pub fn advance(&mut self, context: &mut StreamContext, path_window: &mut usize) {
        context.account.set(Category::SendStreams, self.count_send_bytes(context));
        context.account.set(Category::RecvStreams, self.count_recv_bytes());
        // A peer that has stopped acknowledging loses the results beyond its budget. Their outcomes are unknown.
        while let Some((channel, error)) = self.send_payloads.find_excess_result(context) {
            self.fail(context, Send(channel), StreamError::Broken(error.into()));
        }
        self.recv_payloads.release_unused_memory(context);
        self.grant_payloads(context);
        self.recv.advance(context, path_window);
        context.account.set_promised_bytes(self.recv.promised_bytes() + self.recv_payloads.promised_bytes());
        self.send_payloads.write_admitted(context);
        let mut backlog = context.get_backlog();
        if self.send.len() > 0 {
            let held = self.send_payloads.count_stream_bytes(context);
            self.send.advance(context, held);
            // A payload overtakes the unsent bytes of streams, so those must not lower its priority.
            backlog.unsent -= if self.send_payloads.is_waiting() { held.unsent } else { 0 };
        }
        context.report_usage(Outgoing, self.send.count_expected_bytes(), backlog);
        let credited_bytes = self.recv.in_flight_bytes() + self.recv_payloads.in_flight_bytes();
        context.report_usage(Incoming, credited_bytes, Backlog::default());
        let (now, key) = (context.link.now(), context.link.key());
        if self.owners.is_empty()
            && let Some(transfers) = context.link.transfers()
        {
            transfers.remove_session(now, key);
        }
        self.progress.advance(context);
    }

    pub fn is_unused(&self) -> bool {
        let has_payload_window = self.send_payloads.extra_window > 0 || self.recv_payloads.next_deadline().is_some();
        self.owners.is_empty() && self.events.is_empty() && !has_payload_window
    }

    pub fn audit(&self, context: &StreamContext) -> Result<(), String> {
        self.send.audit().and(self.recv.audit()).and(self.send_payloads.audit()).and(self.recv_payloads.audit())?;
        compare_counts("SendStreams", context.account.get(Category::SendStreams), self.count_send_bytes(context))?;
        compare_counts("RecvStreams", context.account.get(Category::RecvStreams), self.count_recv_bytes())
    }

    fn end(&mut self, context: &mut StreamContext, key: ChannelKey, error: StreamError) {
        let Some(((id, owner), progress_at)) = self.owners.remove(&key).zip(self.progress.remove(key)) else { return };
        context.link.close_channel(key);
        let (mut unread, mut payload) = (None, None);
        match key {
            Send(channel) => {
                self.send.remove(channel);
                self.send_payloads.remove(context, channel);
            }
            Recv(channel) => {
                (unread, payload) = (self.recv.remove(channel), self.recv_payloads.remove(context, channel))
            }
        }
        // Bytes that have all arrived stay readable, unless the right to read them has ended.
        let is_withdrawn = matches!(error, StreamError::Broken(ReferenceError::Revoked | ReferenceError::GiftExpired));
        context.table.end(id, unread.filter(|_| !is_withdrawn).ok_or_else(|| error.clone()));
        self.events.push_back(match payload {
            Some(payload) => StreamEvent::Payload { id, owner, payload },
            None => StreamEvent::Closed { id, owner, progress_at, error },
        });
    }

    /// The calls behind a payload can hold the memory for which it waits, so a wait ends once the node serves none.
    fn grant_payloads(&mut self, context: &mut StreamContext) {
        let (now, call_timeout) = (context.link.now(), context.link.config().call_timeout);
        loop {
            while let Some(channel) = self.recv_payloads.grant_next(context) {
                self.progress.record_consumption(Recv(channel), now);
            }
            let Some((channel, limit, stalled_since)) = self.recv_payloads.find_stalled() else { return };
            if self
                .progress
                .terms(Recv(channel))
                .is_none_or(|terms| now - stalled_since < terms.timeout.min(call_timeout))
            {
                return;
            }
            self.fail(context, Recv(channel), StreamError::Broken(limit.into()));
        }
    }

    fn count_send_bytes(&self, context: &StreamContext) -> usize {
        let link_bytes = (self.send.len() > 0).then(|| self.send_payloads.count_stream_bytes(context).unacknowledged);
        link_bytes.unwrap_or(0) + self.send.count_bytes() + self.send_payloads.byte_count()
    }

    fn count_recv_bytes(&self) -> usize {
        self.recv.count_bytes() + self.recv_payloads.allocated_bytes()
    }
}

//! The open channels of a session: passes each frame to its kind of channel, and ends each one once.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use super::ChannelKey::{self, Recv, Send};
use super::progress::{MAX_QUEUED_RUN_LENGTH, ProgressTracker};
use super::recv::Receivers;
use super::send::Senders;
use super::session::allocate_channels;
use super::{StreamContext, StreamEvent, StreamFrame, StreamId, Streams};
use crate::memory::Category;
use crate::packet::ChannelId;
use crate::small_map::SmallMap;
use crate::timings::StreamClocks;
use crate::transfer::Direction::Outgoing;
use crate::wire::Violation;
use crate::{Features, ReferenceError, StreamError, Time};

#[derive(smart_default::SmartDefault)]
pub(super) struct Channels<T> {
    pub owners: SmallMap<ChannelKey, (StreamId, T)>,
    pub send: Senders,
    pub recv: Receivers,
    pub progress: ProgressTracker,
    pub clocks: StreamClocks,
    /// The incoming streams that wait for their reader to start.
    pub parked: BTreeSet<ChannelId>,
    pub events: VecDeque<StreamEvent<T>>,
}

/// The session's inputs. Those for an unknown channel are ignored, since they may have crossed its end.
impl<T: 'static> Streams<T> {
    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        link_channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), Violation> {
        let Some(channels) = &mut self.channels else { return Ok(()) };
        let (id, now) = (channels.recv.resolve_channel(link_channel), context.link.now());
        let end = if channels.recv.is_payload(id) {
            channels.progress.record_consumption(Recv(id), now);
            channels.recv.extend_payload(context, (id, link_channel), &bytes)?
        } else {
            channels.progress.record_progress(Recv(id), now);
            channels.clocks.record_wait(Recv(id), false, now);
            channels.recv.handle_data(context, id, bytes)?
        };
        if let Some(error) = end {
            channels.fail(context, Recv(id), error);
        }
        Ok(())
    }

    pub fn handle_frame(&mut self, context: &mut StreamContext, frame: StreamFrame) -> Result<(), Violation> {
        let (channels, now) = (self.channels.get_or_insert_default(), context.link.now());
        match frame {
            StreamFrame::End { channel, length } => channels.recv.handle_end(context, channel, length)?,
            StreamFrame::Abort { channel, error } => channels.end(context, Recv(channel), error),
            StreamFrame::Blocked { channel, offset, expected_length } => {
                channels.recv.handle_blocked(channel, offset, expected_length)
            }
            StreamFrame::Credit { channel, limit } => channels.handle_credit(now, channel, limit, None),
            StreamFrame::PacedCredit { channel, limit, rate } => {
                channels.handle_credit(now, channel, limit, Some(rate))
            }
            StreamFrame::Progress { channel, time } => {
                let age = context.link.estimate_peer_time() - time;
                channels.progress.record_consumption(Send(channel), now.saturating_sub(age));
            }
            StreamFrame::Stop { first_channel, count, error } => {
                let keys = Send(first_channel)..Send(ChannelId(first_channel.0.saturating_add(count)));
                while let Some(key) = channels.owners.find_key(keys.clone()) {
                    channels.end(context, key, error.clone());
                }
            }
            StreamFrame::Lengths(lengths) => self.declared_lengths = Some(lengths),
            StreamFrame::Parked(channel) => channels.progress.record_progress(Send(channel), now),
            StreamFrame::Timings { channel, is_sender, report } => {
                channels.clocks.record_report(if is_sender { Recv(channel) } else { Send(channel) }, report)
            }
            StreamFrame::ExtraCredit(byte_count) => channels.send.extra_credit = byte_count,
            StreamFrame::Preempt(channel) => {
                if channels.send.is_payload(channel) {
                    channels.send.reopen_payload(context, channel, allocate_channels(&mut self.send_channel_count, 1));
                }
            }
            StreamFrame::Reopen(channel) => {
                channels.recv.reopen_payload(context, channel, allocate_channels(&mut self.recv_channel_count, 1))?
            }
            StreamFrame::PayloadsQueued(limit) => channels.send.queue_limit = Some(limit),
            StreamFrame::Queued { first_channel: ChannelId(first), count, is_sender, duration } => {
                let create_key = |number| if is_sender { Recv(ChannelId(number)) } else { Send(ChannelId(number)) };
                for number in first..first.saturating_add(count.min(MAX_QUEUED_RUN_LENGTH as u64)) {
                    channels.progress.record_wait(create_key(number), now, duration);
                }
            }
            StreamFrame::SetTimeout { channel, is_upload, timeout } => {
                let key = if is_upload { Recv(channel) } else { Send(channel) };
                if channels.progress.is_at_host(key) {
                    channels.progress.set_timeout(key, timeout);
                }
            }
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let channels = self.channels.as_ref()?;
        let deadlines = [channels.recv.next_deadline(), channels.progress.next_deadline()];
        deadlines.into_iter().flatten().min().filter(|&deadline| deadline < Time::MAX)
    }

    pub fn handle_timeout(&mut self, context: &mut StreamContext) {
        let Some(channels) = self.channels.as_deref_mut() else { return };
        channels.grant_payloads(context);
        channels.advance_progress(context);
        // A suspect peer gets no reports, which otherwise restart these.
        for &channel in channels.parked.iter().take_while(|_| context.link.is_suspect()) {
            channels.progress.record_progress(Recv(channel), context.link.now());
        }
        while let Some((key, error)) = channels.progress.pop_expired(context.link, |key| match key {
            Send(channel) => channels.send.find_queue_limit(channel),
            Recv(channel) => channels.recv.find_queue_limit(channel),
        }) {
            channels.fail(context, key, error);
        }
    }

    /// Sends credit, wakes writers and updates the account, once for a whole batch of changes.
    pub fn advance(&mut self, context: &mut StreamContext) {
        let Some(channels) = self.channels.as_deref_mut() else { return };
        context.account.set(Category::SendStreams, channels.send.count_bytes(context));
        channels.recv.update_account(context);
        // A peer that has stopped acknowledging loses the results beyond its budget. Their outcomes are unknown.
        while let Some((channel, error)) = channels.send.find_excess_result(context) {
            channels.fail(context, Send(channel), StreamError::Broken(error.into()));
        }
        channels.recv.release_unused_memory(context);
        channels.grant_payloads(context);
        channels.recv.advance(context);
        channels.send.advance(context);
        let (now, key) = (context.link.now(), context.link.key());
        let is_queued = context.link.transfers().is_some_and(|transfers| transfers[Outgoing].is_queued(key));
        channels.clocks.record_admission(is_queued, channels.recv.has_waiters(), now);
        for channel in std::mem::take(&mut channels.send.written_payloads) {
            channels.report_timings(context, Send(channel));
        }
        if channels.owners.is_empty()
            && let Some(transfers) = context.link.transfers()
        {
            transfers.remove_session(now, key);
        }
        channels.advance_progress(context);
        let has_extra_credit = channels.send.extra_credit > 0 || channels.recv.next_deadline().is_some();
        if channels.owners.is_empty() && channels.events.is_empty() && !has_extra_credit {
            self.channels = None;
        }
    }

    /// Compares the counters and the account with the buffers. Valid after [`Self::advance`].
    pub fn audit(&self, context: &StreamContext) -> Result<(), String> {
        let empty = Channels::default();
        let channels = self.channels.as_deref().unwrap_or(&empty);
        let (account, usage) = (&context.account, channels.recv.usage());
        let counted = [account.get(Category::SendStreams), account.get(Category::RecvStreams), usage.buffered];
        let actual = [channels.send.count_bytes(context), usage.count_bytes(), channels.recv.measure_buffers()];
        (counted == actual).then_some(()).ok_or_else(|| {
            format!("SendStreams, RecvStreams and unread bytes: counted {counted:?}, but found {actual:?}")
        })
    }
}

impl<T: 'static> Channels<T> {
    pub fn fail(&mut self, context: &mut StreamContext, key: ChannelKey, error: StreamError) {
        self.report_timings(context, key);
        if let (Recv(channel), StreamError::Stopped) = (key, &error) {
            context.send_frame(StreamFrame::Progress { channel, time: context.link.now() });
        }
        context.send_frame(match key {
            Send(channel) => StreamFrame::Abort { channel, error: error.clone() },
            Recv(first_channel) => StreamFrame::Stop { first_channel, count: 1, error: error.clone() },
        });
        self.end(context, key, error);
    }

    pub fn report_timings(&self, context: &mut StreamContext, key @ (Send(channel) | Recv(channel)): ChannelKey) {
        if context.link.get_features().contains(Features::TIMINGS)
            && let Some(report) = self.clocks.create_report(key, context.link.now())
        {
            context.send_frame(StreamFrame::Timings { channel, is_sender: key == Send(channel), report });
        }
    }

    fn handle_credit(&mut self, now: Time, channel: ChannelId, limit: u64, pacing_rate: Option<u64>) {
        if self.send.handle_credit(channel, limit, pacing_rate) {
            self.progress.record_consumption(Send(channel), now);
        }
    }

    fn end(&mut self, context: &mut StreamContext, key: ChannelKey, error: StreamError) {
        let Some(((id, owner), progress_at)) = self.owners.remove(&key).zip(self.progress.remove(key)) else { return };
        if let (Send(channel), StreamError::Stopped) = (key, &error) {
            context.link.record_completion(self.send.find_link_channel(channel));
        }
        context.link.close_channel(key);
        let (mut unread, mut payload) = (None, None);
        match key {
            Send(channel) => self.send.remove(context, channel),
            Recv(channel) => {
                self.parked.remove(&channel);
                (unread, payload) = self.recv.remove(context, channel);
            }
        }
        // Bytes that have all arrived stay readable, unless the right to read them has ended.
        let is_withdrawn = matches!(error, StreamError::Broken(ReferenceError::Revoked | ReferenceError::GiftExpired));
        let (timings, is_payload) = self.clocks.remove(key, context.link.now()).unwrap_or_default();
        context.table.record_timings(id, timings);
        context.table.end(id, unread.filter(|_| !is_withdrawn).ok_or_else(|| error.clone()));
        self.events.push_back(StreamEvent { id, owner, payload, progress_at, is_payload, timings, error });
    }

    fn advance_progress(&mut self, context: &mut StreamContext) {
        if self.progress.poll_wait_report(context.link) {
            let (senders, receivers) = (self.send.list_waiters(context), self.recv.list_waiters());
            for &channel in &self.parked {
                self.progress.record_progress(Recv(channel), context.link.now());
                context.send_frame(StreamFrame::Parked(channel));
            }
            self.progress.report_waits(context, senders.into_iter().map(Send).chain(receivers.map(Recv)).collect());
        }
        let has_waiters = self.send.has_waiters(context) || self.recv.has_waiters() || !self.parked.is_empty();
        self.progress.advance(context, has_waiters);
    }

    fn grant_payloads(&mut self, context: &mut StreamContext) {
        self.recv.grant_deficit_credit(context);
        while self.recv.has_blocked_payloads()
            && let Some((channel, limit)) = self.recv.grant_payloads(context, &mut self.progress)
        {
            self.fail(context, Recv(channel), StreamError::Broken(limit.into()));
        }
    }
}

//! A session together with its link and its partition's tables: routes inputs to its parts, and runs its life cycle.

use std::time::Duration;

use bytes::Bytes;

use super::exports::compute_last_issue;
use super::load::Load;
use super::throttle::RETRY_INTERVAL;
use super::{Context, Exports, SessionState, StreamOwner, imports};
use crate::Operation;
use crate::handshake::SessionInfo;
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::link::{Link, LinkEvent};
use crate::memory::Category;
use crate::packet::ChannelId;
use crate::rpc::audit::compare_counts;
use crate::rpc::frame::{Frame, split_releases};
use crate::rpc::holder::Reference;
use crate::rpc::holder::operations::{calls, capacity, delivery, restorations};
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::tables::{HolderMessage, Tables, Task, TimerKey};
use crate::stream::StreamEvent;
use crate::time::Timer;
use crate::timers::{INITIAL_TIMEOUT, MIN_ACKNOWLEDGEMENT_WAIT, PROBE_INTERVAL};
use crate::wire::Violation;
use crate::*;

/// A session that holds less in frames is never closed to free memory.
const MIN_CLOSABLE_BYTES: usize = 256 * crate::config::KIB;

pub(in crate::rpc) struct ActiveSession<'a> {
    pub exports: &'a mut Exports,
    pub dispatcher: &'a mut super::dispatcher::Dispatcher,
    pub context: Context<'a>,
}

impl ActiveSession<'_> {
    #[inline(never)]
    pub fn handle_link_events(&mut self) {
        while let Some(event) = self.context.link.poll_event() {
            #[cfg(test)]
            let Some(event) = self.context.tables.link_recorder.intercept_event(self.context.link.key(), event) else {
                continue;
            };
            match event {
                LinkEvent::Established(info) => self.handle_established(info),
                LinkEvent::Confirmed => self.context.tables.outbox.push(Task::ConfirmSession(self.context.link.key())),
                LinkEvent::Data(channel, bytes) => self.handle_data(channel, bytes),
                LinkEvent::Segment(segment) => self.context.link.receive_segment(segment),
                LinkEvent::BacklogReduced | LinkEvent::StatusChanged => {}
                LinkEvent::PortClosed(peer) => imports::handle_closed_port(&mut self.context, &peer),
                LinkEvent::Refused(incarnation, host_time) => {
                    let Some(dial) = &self.context.peer.dial else { continue };
                    let error = dial.explain_refusal(incarnation, host_time);
                    imports::refuse_waiters(&mut self.context, incarnation, host_time);
                    if let Some(generation) = imports::find_dialed_generation(&self.context) {
                        restorations::refuse_restoration(
                            self.context.tables,
                            generation,
                            self.context.link.key(),
                            incarnation,
                        );
                    }
                    self.end_link(&error);
                }
                LinkEvent::DialBackNeeded { partition, key } => {
                    let message = HolderMessage::RequestDialBack(key, self.context.link.id());
                    self.context.tables.outbox.post_to_holder(partition, message);
                }
                LinkEvent::NameNeeded => {
                    let address = self.context.peer.info().and_then(|info| info.addresses.first());
                    address.inspect(|address| self.context.link.verify_name(address));
                }
                LinkEvent::Closed(error) => self.end_link(&ReferenceError::Session(error)),
            }
        }
        self.schedule_advance();
    }

    pub fn handle_established(&mut self, info: Box<SessionInfo>) {
        crate::log_line!(DEBUG, peer = ?self.context.peer.node_id, "session established");
        self.context.peer.info = Some(info);
        self.exports.announce_restart(&mut self.context);
        imports::handle_established(&mut self.context);
        self.exports.update_all(&mut self.context, |export, context| export.send_confirmation(context, Duration::ZERO));
    }

    /// Handles the next bytes of a channel.
    #[inline]
    pub fn handle_data(&mut self, channel: ChannelId, bytes: Bytes) {
        let context = &mut self.context;
        let result = match channel {
            _ if context.peer.is_ended() => Ok(()),
            ChannelId::MESSAGES => self.handle_frames(&bytes),
            _ => context.with_streams(|streams, context| streams.handle_data(context, channel, bytes)),
        };
        self.handle_stream_events();
        if let Err(cause) = result {
            log_limited!(WARN, peer = %self.context.peer.node_id, cause, "protocol violation");
            self.close(SessionError::ProtocolViolation(cause.to_owned()));
        }
    }

    pub fn handle_timeout(&mut self) {
        self.context.peer.timer = Timer::default();
        if self.context.peer.advance_at <= self.context.now() {
            self.context.peer.advance_at = Time::MAX;
            self.context.with_streams(|streams, context| streams.handle_timeout(context));
            if self.context.imports.next_backoff_deadline().is_none() {
                self.context.send_deferred_frames();
            }
            self.handle_stream_events();
            self.schedule_advance();
        }
        self.arm_timer(self.context.peer.advance_at);
        self.context.link.handle_timeout();
    }

    /// Returns the link's next datagrams. After the last ones, sets the timer.
    pub fn poll_datagrams(&mut self, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        let transmit = self.context.link.poll_datagrams(buffer, max_segments);
        if transmit.is_none() || !self.context.link.continue_poll() {
            self.finish_poll();
        }
        transmit
    }

    /// Whether the bookkeeping for received stream bytes can wait for the session's timer, which precedes their acknowledgement.
    pub fn can_defer_poll(&mut self) -> bool {
        let latest = self.context.link.now() + crate::timers::MAX_ACK_DELAY;
        self.context.peer.timer.deadline().is_some_and(|armed| armed <= latest)
            && self.context.with_streams(|streams, context| streams.can_defer_poll(context))
    }

    fn finish_poll(&mut self) {
        let deadline = self.context.link.finish_poll().min(self.context.peer.advance_at);
        // Replacing a timer that is far too early saves an idle node a wake-up. The next record would need it again.
        if self.context.peer.timer.deadline().is_some_and(|armed| deadline > armed + INITIAL_TIMEOUT)
            && !self.context.link.get().is_some_and(|link| link.is_receiving_bulk())
        {
            self.disarm_timer();
        }
        self.arm_timer(deadline);
    }

    pub fn handle_export_timeout(&mut self, number: ReferenceNumber) {
        self.exports.update(&mut self.context, number, |export, _| export.timer = Timer::default());
        self.handle_stream_events();
        self.schedule_advance();
    }

    pub fn start_drain(&mut self) {
        self.exports.announce_drain(&mut self.context);
        self.schedule_advance();
    }

    /// Breaks the references to this node's objects and ends the streams, because the node shuts down.
    pub fn stop_serving(&mut self) {
        let reason = if self.context.is_loopback() { SessionError::LocalShutdown } else { SessionError::Shutdown };
        let error = ReferenceError::Session(reason);
        self.exports.update_all(&mut self.context, |export, context| export.fail(context, error.clone()));
        if self.context.is_loopback() {
            self.fail_streams(&error);
        }
    }

    /// Ends the session and tells the peer why.
    pub fn close(&mut self, reason: SessionError) {
        if !self.context.is_loopback() && !self.context.peer.is_ended() {
            self.context.link.close(reason.clone());
            let reason = if reason == SessionError::Shutdown { SessionError::LocalShutdown } else { reason };
            self.end(&ReferenceError::Session(reason), self.context.now());
        }
    }

    /// Like [`Self::close`], but waits for no acknowledgement, since the node reads no further packet.
    pub fn close_for_restart(&mut self) {
        self.context.link.close(SessionError::Restarted);
        self.context.link.skip_flush();
        self.end(&ReferenceError::Session(SessionError::LocalShutdown), self.context.now());
    }

    fn end_link(&mut self, error: &ReferenceError) {
        // A giver that is cut off issues certificates until its session ends. But the lease bounds what a dead one pins.
        let last_issue = match error {
            ReferenceError::Session(SessionError::LeaseExpired { .. }) => {
                compute_last_issue(self.context.config(), self.context.link.last_arrival())
            }
            // A restarted peer may answer only a final ping, which is sent after the lease.
            _ => self.context.link.last_arrival() + self.context.config().lease_duration,
        };
        imports::record_mapping(&mut self.context);
        self.context.link.release();
        self.end(error, last_issue);
    }

    /// Breaks what this node holds through the session. Calls that it has received still run.
    fn end(&mut self, error: &ReferenceError, last_issue: Time) {
        if self.context.peer.is_ended() {
            return;
        }
        self.context.peer.state = SessionState::Ended { at: self.context.now() };
        crate::log_line!(DEBUG, peer = ?self.context.peer.node_id, %error, "session ended");
        let mut last_expiry = self.context.now().min(last_issue) + self.context.config().certificate_ttl;
        if *error == ReferenceError::Session(SessionError::Evicted) {
            self.context.tables.node.issuers.remove(self.context.link.id());
            last_expiry = Time::ZERO;
        }
        imports::fail_all(&mut self.context, error);
        self.exports.end(&mut self.context, last_expiry);
        self.fail_streams(error);
        self.schedule_advance();
        self.context.peer.partial_frame = LazyBox::default();
    }

    /// Does the bookkeeping once for a whole batch of changes.
    pub fn advance(&mut self) {
        self.handle_stream_events();
        self.context.with_streams(|streams, context| streams.advance(context));
        let clock_check_at = imports::advance(&mut self.context);
        let deadline = self.exports.advance(&mut self.context);
        let deadline =
            self.dispatcher.advance(&mut self.context, self.exports).min(deadline).min(self.update_idleness());
        if self.handle_stream_events() {
            self.schedule_advance();
        }
        self.update_account();

        let awaits_delivery = self.awaits_delivery();
        let Context { link, tables, peer, imports, streams } = &mut self.context;
        if awaits_delivery {
            link.request_deferred_ack();
        }
        link.set_awaiting(
            imports.is_awaiting_peer()
                || peer.is_restarting()
                || streams.len() > 0
                || self.exports.is_awaiting_peer()
                // A caller that is paused in the pool's queue must be suspect before its turn.
                || self.dispatcher.throttle.has_reservation_requests()
                || awaits_delivery,
        );
        link.set_may_give(imports.len() > 0);
        let wake_at = capacity::wake_peer_waiters(tables, link.key()).then(|| tables.now + RETRY_INTERVAL);
        let entry_count = imports.len() + self.exports.len() + self.exports.ledger.len();
        if peer.is_ended() && entry_count == 0 && !self.exports.has_dormant_exports() {
            tables.node.issuers.remove(link.id());
            if tables.budgets.count_restoring_references(link.key()) == 0 {
                if link.is_absent() {
                    peer.state = SessionState::Finished;
                    self.disarm_timer();
                }
                return;
            }
            // It remains as the account of their calls, and must not keep this node from dialling the successor.
            peer.release_permit();
        }
        let flush_at = (!peer.deferred_frames.is_empty()).then(|| tables.now + PROBE_INTERVAL);
        let deadlines =
            [imports.next_backoff_deadline().or(flush_at), streams.next_deadline(), wake_at, clock_check_at];
        let deadline = deadlines.into_iter().flatten().fold(deadline, Time::min);
        if deadline < self.context.peer.advance_at {
            self.context.peer.advance_at = deadline;
            self.arm_timer(deadline);
        }
    }

    #[inline(never)]
    pub fn compute_load(&self) -> Load {
        let usage = self.exports.usage();
        let gift_count = if self.context.is_loopback() { 0 } else { usage.gift_count };
        let is_stopping = self.context.tables.phase >= Phase::ShuttingDown;
        let awaits_delivery = is_stopping && self.awaits_delivery() && !self.context.link.is_peer_port_closed();
        Load {
            queued_call_count: usage.queued_count,
            gift_count: gift_count + u32::from(self.exports.awaits_certificates(&self.context)),
            busy_count: (self.exports.is_busy() || self.context.streams.len() > 0 || awaits_delivery).into(),
            congested_count: self.dispatcher.throttle.is_congested.into(),
        }
    }

    /// Compares the counters and the account with what the session holds. Valid after [`Self::advance`].
    pub fn audit(&mut self) -> Result<(), String> {
        imports::audit(&self.context).and(self.exports.audit())?;
        for (category, byte_count) in self.count_held_bytes() {
            compare_counts(&format!("Category::{category:?}"), self.context.peer.account.get(category), byte_count)?;
        }
        self.context.with_streams(|streams, context| streams.audit(context))
    }

    #[inline]
    fn awaits_delivery(&self) -> bool {
        let Context { tables, peer, link, .. } = &self.context;
        (tables.phase != Phase::Running || tables.restart.is_started()) && peer.lacks_delivery(link)
    }

    fn schedule_advance(&mut self) {
        self.context.tables.outbox.schedule_session(self.context.link.key());
    }

    fn arm_timer(&mut self, deadline: Time) {
        let Context { link, tables, peer, .. } = &mut self.context;
        tables.timers.arm(&mut peer.timer, TimerKey::Session(link.key()), deadline);
    }

    fn disarm_timer(&mut self) {
        self.context.tables.timers.disarm(&mut self.context.peer.timer, TimerKey::Session(self.context.link.key()));
    }

    #[inline]
    fn handle_frames(&mut self, bytes: &[u8]) -> Result<(), Violation> {
        let mut buffer = std::mem::take(&mut self.context.peer.partial_frame);
        let mut input = bytes;
        if !buffer.is_empty() {
            buffer.extend_from_slice(bytes);
            input = &buffer;
        }
        loop {
            if self.context.tables.teardown_budget == 0 {
                self.exports.queue_releases(&mut self.context, split_releases(&mut input));
            }
            let frame = Frame::decode_with_prefix(&mut input).or(Err("malformed or oversized frame"))?;
            let Some(frame) = frame else { break };
            match frame {
                Frame::Export(frame) => self.exports.handle_frame(&mut self.context, frame)?,
                Frame::Import(frame) => _ = imports::handle_frame(&mut self.context, frame),
                Frame::Stream(frame) => {
                    self.context.with_streams(|streams, context| streams.handle_frame(context, frame))?;
                    self.handle_stream_events();
                }
                Frame::Unknown => {}
            }
        }
        if !buffer.is_empty() && input.len() == buffer.len() {
            self.context.peer.partial_frame = buffer;
        } else if !input.is_empty() {
            self.context.peer.partial_frame.extend_from_slice(input);
        }
        Ok(())
    }

    /// Returns whether there were any.
    fn handle_stream_events(&mut self) -> bool {
        let mut has_events = false;
        while let Some(event) = self.context.streams.poll_event() {
            self.handle_stream_event(event);
            has_events = true;
        }
        has_events
    }

    #[inline(never)]
    fn handle_stream_event(&mut self, event: StreamEvent<StreamOwner>) {
        let context = &mut self.context;
        record_channel_timings(context.tables, context.link.key(), &event);
        let StreamEvent { id, owner, payload, progress_at, error, .. } = event;
        match owner {
            StreamOwner::Call(call) => delivery::remove_channel(context.tables, call, id, progress_at, &error),
            StreamOwner::Result(call, message) => {
                delivery::remove_channel(context.tables, call, id, progress_at, &error);
                let result = match payload {
                    Some(payload) => Ok(IncomingMessage { payload, ..*message }),
                    None => {
                        calls::release_message(context.tables, *message);
                        Err(CallError::OutcomeUnknown(explain_lost_result(context, call, error)))
                    }
                };
                calls::end_call(context.tables, call, result);
            }
            StreamOwner::Export(number) => {
                self.exports.update(context, number, |export, _| {
                    export.streams.take_element(&id);
                    export.queue.record_stream_progress(progress_at);
                });
            }
            StreamOwner::Arguments(call) => {
                self.exports.update(context, call.reference, |export, context| match payload {
                    Some(payload) => export.complete_payload(context, call.position, payload),
                    None => export.fail_payload(context, call.position, &error),
                });
            }
            StreamOwner::Reply => {}
        }
    }

    fn fail_streams(&mut self, error: &ReferenceError) {
        self.context.with_streams(|streams, context| streams.fail_all(context, &StreamError::Broken(error.clone())));
        self.handle_stream_events();
    }

    fn count_held_bytes(&self) -> [(Category, usize); 3] {
        let (Context { link, tables, peer, .. }, usage) = (&self.context, self.exports.usage());
        let message_bytes = if peer.is_ended() { 0 } else { link.count_message_bytes() };
        let frame_bytes = message_bytes
            + self.context.peer.partial_frame.capacity()
            + self.exports.ledger.byte_count()
            + self.exports.count_drop_bytes();
        [
            (
                Category::OutgoingCalls,
                tables.budgets.usage(link.key()).unsent_bytes + self.dispatcher.throttle.reserved_bytes(),
            ),
            (Category::IncomingCalls, usage.charged_bytes - usage.missing_bytes),
            (Category::Frames, frame_bytes),
        ]
    }

    /// Frames cannot be refused. So a session is closed if its control frames exceed its limit. While the node exceeds its
    /// limit, it is also closed if what no other limit stops grows beyond its guarantee, or if it acknowledges nothing
    /// and holds more than its share.
    fn update_account(&mut self) {
        let (held_bytes, drop_bytes) = (self.count_held_bytes(), self.exports.count_drop_bytes());
        let Context { link, tables, peer, imports, .. } = &mut self.context;
        let (message_bytes, previous_bytes) = (link.count_message_bytes(), peer.account.get(Category::Frames));
        peer.data_bytes = peer.data_bytes.min(message_bytes);
        held_bytes.into_iter().for_each(|(category, byte_count)| peer.account.set(category, byte_count));
        if peer.account.get(Category::Frames) <= MIN_CLOSABLE_BYTES {
            return;
        }
        let control_bytes = (message_bytes - peer.data_bytes).saturating_sub(imports.credit.used_bytes());
        let unlimited_bytes = control_bytes + peer.partial_frame.capacity() + drop_bytes;
        let mut result = Ok(());
        if peer.account.get(Category::Frames) > previous_bytes && unlimited_bytes > MIN_CLOSABLE_BYTES {
            let maximum = tables.config.max_buffered_bytes_per_peer.max(MIN_CLOSABLE_BYTES);
            result =
                Limit::BufferedBytesPerPeer.check(control_bytes, maximum).and(peer.account.check_guarantee_or_limit());
        }
        let unacknowledged_since = link.get().and_then(Link::unacknowledged_since);
        if unacknowledged_since.is_some_and(|since| since + MIN_ACKNOWLEDGEMENT_WAIT <= tables.now) {
            result = result.and(peer.account.check_share(message_bytes));
        }
        if let Err(error) = result {
            log_limited!(WARN, peer = %peer.node_id, %error, "closed a session that does not acknowledge its frames");
            self.close(SessionError::Limit(error));
        }
    }

    /// Closes a session that has been idle for long enough. Returns when to check again.
    fn update_idleness(&mut self) -> Time {
        let context = &mut self.context;
        let is_idle = context.imports.is_idle() && self.exports.is_idle() && context.streams.len() == 0;
        context.link.set_unused(is_idle);
        if context.is_loopback() || context.peer.is_ended() {
            return Time::MAX;
        }
        let linger = match (context.peer.info(), &context.peer.dial) {
            _ if !is_idle => None,
            (None, _) if imports::find_dialed_generation(context).is_some() => None,
            // A call in the first message may run, and its placeholders then need their `Resolve` frames.
            (None, _) => (!self.exports.has_sent_placeholder).then_some(Duration::ZERO),
            _ if context.link.count_message_bytes() > 0 => None,
            (Some(_), Some(_)) => Some(context.config().session_linger.min(context.link.lease_duration() / 2)),
            // Only the initiator closes promptly, since a responder's close could cross a redemption.
            (Some(_), None) => Some(2 * context.link.lease_duration()),
        };
        let Some(linger) = linger else {
            context.peer.state = SessionState::Active;
            return Time::MAX;
        };
        let since = if let SessionState::Idle { since } = context.peer.state { since } else { context.now() };
        context.peer.state = SessionState::Idle { since };
        let close_at = (since + linger).max(context.imports.get_promise_deadline());
        if context.now() < close_at {
            return close_at;
        }
        self.close(SessionError::Idle);
        Time::MAX
    }
}

fn explain_lost_result(context: &Context, id: CallId, error: StreamError) -> UnknownReason {
    // A large result can outlast its reference.
    let reference = context.tables.references.get(context.tables.calls[id].reference);
    let is_restorable = reference.map_or(context.peer.get_credential().is_some(), Reference::is_restorable);
    match error {
        StreamError::Timeout { timeout } => UnknownReason::Timeout { timeout },
        StreamError::Queued(cause) => UnknownReason::Queued(cause),
        StreamError::Broken(ReferenceError::Session(SessionError::PortClosed(peer))) => UnknownReason::PortClosed(peer),
        StreamError::Broken(ReferenceError::Session(cause)) if is_restorable && cause.allows_restoration() => {
            UnknownReason::SessionEnded(cause)
        }
        StreamError::Broken(error @ ReferenceError::Session(_)) => UnknownReason::BrokenReference(error),
        error => UnknownReason::InvalidResult(error.to_string()),
    }
}

/// Adds the timings of a channel that has ended to its call, if it is a payload, and otherwise to `session`.
fn record_channel_timings(tables: &mut Tables, session: SessionKey, event: &StreamEvent<StreamOwner>) {
    match event.owner {
        _ if !event.is_payload => tables.timings.record(session, Operation::Stream, &event.timings),
        StreamOwner::Call(id) | StreamOwner::Result(id, _) => tables.calls.record_payload_end(id, &event.timings),
        _ => {}
    }
}

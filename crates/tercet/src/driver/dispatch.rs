//! Delivers the endpoint's events to handlers and waiting tasks.

use std::sync::Arc;
use std::time::Duration;

use tercet_proto::{Event, Request};

use super::action::{Action, convert_event};
use super::request::{Reply, start_request};
use crate::Node;
use crate::node::WeakNode;
use crate::payload::Attachments;
use crate::shared::{Shared, State};

/// How long handlers may run before the driver sends their replies and reads the socket again.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// Sending to a peer takes about this long. When many references have a backlog, the slice grows in proportion, so that
/// each packet still carries several replies (`journal/fault-workloads.md`).
const TIME_SLICE_PER_REPLY: Duration = Duration::from_micros(25);
const MAX_TIME_SLICE: Duration = Duration::from_millis(25);

pub(super) struct Dispatcher {
    shared: Arc<Shared>,
    node: WeakNode,
    is_multi_threaded: bool,
    actions: Vec<Action>,
    /// Replies of inline handlers. They are submitted with the next acquisition of the lock.
    replies: Vec<Reply>,
    /// The references and streams of submitted replies, which must be dropped without the lock.
    submitted: Vec<Attachments>,
    /// How often to let other tasks run before sending.
    yield_count: usize,
}

impl Dispatcher {
    pub(super) fn new(node: &Node) -> Self {
        Self {
            shared: node.shared().clone(),
            node: node.downgrade(),
            is_multi_threaded: node.shared().thread_count > 1,
            actions: Vec::new(),
            replies: Vec::new(),
            submitted: Vec::new(),
            yield_count: 0,
        }
    }

    /// Handles pending events, and lets the tasks that they woke run, so that their calls share the next packets.
    pub(super) async fn dispatch_events(&mut self) {
        self.run_time_slice();
        if self.yield_count > 0 {
            for _ in 0..self.yield_count {
                super::reschedule_task(&self.shared).await;
            }
            self.run_time_slice();
            self.yield_count = 0;
        }
    }

    fn run_time_slice(&mut self) {
        let mut node = None;
        let mut slice_start = None;
        let mut is_finished = false;
        while !is_finished {
            let (mut state, now) = self.shared.lock_and_set_time();
            let time_slice = (TIME_SLICE_PER_REPLY * self.replies.len() as u32).clamp(TIME_SLICE, MAX_TIME_SLICE);
            for reply in self.replies.drain(..) {
                if let Some(attachments) = reply.submit(&mut state) {
                    self.submitted.push(*attachments);
                }
            }
            state.driver_waker = None;
            let is_first_round = slice_start.is_none();
            state.is_dirty = now > *slice_start.get_or_insert(now) + time_slice;
            if !state.is_dirty {
                collect_actions(&mut state, &mut self.actions, &mut self.yield_count, is_first_round);
            }
            drop(state);

            is_finished = self.actions.is_empty();
            self.submitted.drain(..).for_each(|attachments| attachments.start_streams(&self.shared));
            if !is_finished {
                let node = node.get_or_insert_with(|| self.node.upgrade());
                self.run_actions(node);
            }
        }
    }

    fn run_actions(&mut self, node: &Node) {
        for action in self.actions.drain(..) {
            match action {
                Action::Start(request, object) => {
                    if let Some(reply) = start_request(node, request, object, self.is_multi_threaded) {
                        self.replies.push(reply);
                    }
                }
                Action::Notify(notification) => notification.deliver(&self.shared, &self.node),
            }
        }
    }
}

fn collect_actions(state: &mut State, actions: &mut Vec<Action>, yield_count: &mut usize, is_first_round: bool) {
    loop {
        // No handler may start after a revocation is confirmed, and a connection's task can send that at any time.
        let has_unstarted_handlers = !actions.is_empty() || state.offloaded_request_count > 0;
        if has_unstarted_handlers && state.endpoint.is_confirming_revocation() {
            return;
        }
        // A round with actions is followed by another, so only the first and last do the bookkeeping of sessions.
        let event = if is_first_round || actions.is_empty() {
            state.endpoint.poll_event()
        } else {
            state.endpoint.poll_ready_event()
        };
        let Some(event) = event else { return };
        *yield_count = count_yields(&event).max(*yield_count);
        if let Some(action) = convert_event(state, event) {
            actions.push(action);
        }
    }
}

/// Calls on a new reference save a round trip if they are made before its handshake is sent. A handler typically
/// spawns a job that spawns a task for each reference, which takes two passes over the run queue.
fn count_yields(event: &Event) -> usize {
    match event {
        Event::Request(Request { message, .. }) | Event::CallEnded { result: Ok(message), .. }
            if !message.references.is_empty() =>
        {
            2
        }
        Event::CallEnded { .. } | Event::ReferenceChanged(_) | Event::StreamReady(_) => 1,
        _ => 0,
    }
}

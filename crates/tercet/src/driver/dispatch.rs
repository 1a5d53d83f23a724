//! Delivers the endpoint's events, and runs handlers and destructors (`journal/blocked-handlers.md`).
//!
//! A dispatcher takes one piece of work at a time and holds nothing else while user code runs. If that code blocks,
//! another dispatcher can therefore do everything else.

use std::sync::Arc;
use std::time::Duration;

use tercet_proto::{Endpoint, Event, MethodName, Request, RequestId, Time};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::event::{Notification, convert_event};
use super::overload::WaitingCall;
use super::request::{self, BLOCKING_THRESHOLD, Continuation, Invocation, Outcome};
use super::watchdog::Heartbeat;
use crate::Node;
use crate::node::WeakNode;
use crate::object::HostedObject;
use crate::shared::{Shared, State, StateGuard};

/// How long handlers may run before the driver sends their replies and reads the socket again, unless reading took longer.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// Destructors come after calls, except for this part of each slice, so that they keep up with a busy node.
const DESTRUCTOR_TIME: Duration = Duration::from_micros(125);
/// On a multi-threaded runtime, handlers that compute for longer on average are shared with other threads.
const PARALLEL_HANDLER_DURATION: Duration = Duration::from_micros(25);
/// Calls on a new reference save a round trip if they are made before its handshake is sent. A handler typically
/// spawns a job that spawns a task for each reference, which takes two passes over the run queue.
const REFERENCE_YIELD_COUNT: usize = 2;

pub(super) struct Dispatcher {
    node: WeakNode,
    role: Role,
    notifications: Vec<Notification>,
    /// How many passes over the run queue the tasks need that the latest time slice has woken.
    yield_count: usize,
    /// How long the driver last read while work waited. Calls get as long, or a flood would leave them no time.
    pub read_duration: Duration,
    /// The moving average of the time that a handler runs before it first waits.
    mean_handler_duration: Duration,
}

enum Role {
    /// Has a permit for each helper that it may start.
    Driver(Arc<Semaphore>),
    /// Runs handlers in parallel with the driver while they are slow.
    Helper,
    /// Does one piece of work on a thread outside the runtime.
    External,
}

/// What to do with a request.
enum Admission {
    Start(Arc<HostedObject>),
    Refuse(Duration),
}

impl Dispatcher {
    pub fn new(node: WeakNode) -> Self {
        let helper_count = node.shared().runtime.thread_count() - 1;
        Self::with_role(node, Role::Driver(Arc::new(Semaphore::new(helper_count))), Duration::ZERO)
    }

    fn with_role(node: WeakNode, role: Role, mean_handler_duration: Duration) -> Self {
        Self {
            node,
            role,
            notifications: Vec::new(),
            yield_count: 0,
            read_duration: Duration::ZERO,
            mean_handler_duration,
        }
    }

    pub fn node(&self) -> &WeakNode {
        &self.node
    }

    pub fn yield_count(&self) -> usize {
        self.yield_count
    }

    /// Returns whether calls or destructors remain. Takes the lock from `guard`, and returns it there if nothing ran.
    pub fn run_time_slice<'a>(
        &mut self,
        shared: &'a Shared,
        guard: &mut Option<StateGuard<'a>>,
        heartbeat: &Heartbeat,
    ) -> bool {
        self.yield_count = 0;
        let (mut node, mut slice_start) = (None, None);
        let mut outcome: Option<Outcome> = None;
        let mut running: Option<(Invocation, Time)> = None;
        loop {
            let (mut state, now) = shared.relock(guard.take());
            let continuation = outcome.take().and_then(|outcome| outcome.submit(&mut state, &mut self.notifications));
            let is_current = heartbeat.record_progress();
            if is_current && matches!(self.role, Role::Driver(_)) && shared.mailbox.take_notification() {
                shared.mailbox.receive_messages(&mut state.endpoint);
                // Resets the arrival time of a forwarded datagram.
                state.endpoint.set_time(now);
            }
            self.collect_events(&mut state, Endpoint::poll_ready_event);
            let slice_start = *slice_start.get_or_insert(now);
            let has_reached_limit = matches!(self.role, Role::External) && node.is_some();
            let has_time = is_current && !has_reached_limit && now < slice_start + TIME_SLICE.max(self.read_duration);
            let takes_request =
                has_time && (state.handlers.released_objects.is_empty() || now >= slice_start + DESTRUCTOR_TIME);
            let mut request = if takes_request { state.endpoint.poll_request() } else { None };
            let mut released_object = None;
            if request.is_none() {
                // Only the end of a batch does the bookkeeping of sessions.
                self.collect_events(&mut state, Endpoint::poll_event);
                request = if takes_request { state.endpoint.poll_request() } else { None };
                released_object = state.handlers.released_objects.pop_front_if(|_| has_time && request.is_none());
            }
            let admission = request.as_ref().and_then(|request| admit_request(&mut state, request, now));
            if takes_request && request.is_none() {
                state.handlers.overload.record_idle();
            }
            let has_more_work = state.endpoint.has_ready_request() || !state.handlers.released_objects.is_empty();
            shared.reply_pressure.update(&state.endpoint);
            if self.notifications.is_empty() && node.is_none() && admission.is_none() && released_object.is_none() {
                *guard = Some(state);
                return has_more_work;
            }
            drop(state);

            let has_woken_tasks = !self.notifications.is_empty() || continuation.is_some();
            self.notifications.drain(..).for_each(|notification| notification.deliver(&self.node));
            if let (Some((invocation, start)), Some(node)) = (running.take(), &node) {
                self.finish_first_poll(node, invocation, now - start, continuation);
            }
            if admission.is_none() && released_object.is_none() {
                return has_more_work;
            }
            if (has_more_work && self.try_start_helper()) || has_woken_tasks {
                shared.runtime.share_woken_task();
            }
            let node = node.get_or_insert_with(|| self.node.upgrade());
            match (request, admission) {
                (Some(request), Some(Admission::Start(object))) => {
                    if !request.message.references.is_empty() {
                        self.yield_count = REFERENCE_YIELD_COUNT;
                    }
                    let (invocation, _) = running
                        .insert((Invocation { object, method: request.method.clone(), caller: request.caller }, now));
                    outcome = Some(request::start_request(node, request, &invocation.object));
                }
                (Some(request), Some(Admission::Refuse(delay))) => {
                    outcome = Some(request::refuse_request(node, request, delay))
                }
                _ => released_object.into_iter().for_each(|object| run_destructor(node, object, now)),
            }
        }
    }

    #[inline]
    fn collect_events(&mut self, state: &mut State, poll_event: impl Fn(&mut Endpoint) -> Option<Event>) {
        while let Some(event) = poll_event(&mut state.endpoint) {
            self.yield_count = count_yields(&event).max(self.yield_count);
            self.notifications.extend(convert_event(state, event));
        }
    }

    #[inline]
    fn finish_first_poll(
        &mut self,
        node: &Node,
        invocation: Invocation,
        duration: Duration,
        next: Option<Continuation>,
    ) {
        invocation.check_duration(node, duration);
        if node.shared().runtime.thread_count() > 1 {
            // The limit keeps one preemption from starting helpers.
            let sample = duration.min(4 * PARALLEL_HANDLER_DURATION);
            self.mean_handler_duration = (7 * self.mean_handler_duration + sample) / 8;
        }
        match next {
            Some(Continuation::StartStreams(attachments)) => attachments.start_streams(node.shared()),
            Some(Continuation::SpawnHandler(id, future)) => request::spawn_handler(node, id, future, invocation),
            None => {}
        }
    }

    #[inline]
    fn has_slow_handlers(&self) -> bool {
        self.mean_handler_duration >= PARALLEL_HANDLER_DURATION
    }

    #[inline]
    fn try_start_helper(&self) -> bool {
        let (true, Role::Driver(permits)) = (self.has_slow_handlers(), &self.role) else { return false };
        let Ok(permit) = permits.clone().try_acquire_owned() else { return false };
        let mut helper = Self::with_role(self.node.clone(), Role::Helper, self.mean_handler_duration);
        let shared = self.node.shared().clone();
        self.node.shared().spawn(async move {
            let _permit = permit;
            loop {
                let has_work = helper.run_time_slice(&shared, &mut None, &Heartbeat::default());
                shared.update(|_| {});
                if !has_work || !helper.has_slow_handlers() {
                    return;
                }
                tokio::task::yield_now().await;
            }
        });
        true
    }
}

/// Lets the calls behind the request `id` start. A thread outside the runtime dispatches the next ready call itself,
/// which saves a round trip to the driver (`journal/python-start-check.md`).
pub(crate) fn unblock_queue(node: &Node, id: RequestId) {
    let shared = node.shared();
    let has_ready_request = {
        let (mut state, _) = shared.lock_and_set_time();
        state.endpoint.request(id).unblock_queue();
        state.endpoint.has_ready_request()
    };
    // Handlers run inside the runtime, so this cannot recurse.
    if has_ready_request && Handle::try_current().is_err() {
        let _runtime_guard = shared.runtime.handle().enter();
        let mut dispatcher = Dispatcher::with_role(node.downgrade(), Role::External, Duration::ZERO);
        dispatcher.run_time_slice(shared, &mut None, &Heartbeat::default());
    }
    shared.update(|_| {});
}

#[inline]
fn admit_request(state: &mut State, request: &Request, now: Time) -> Option<Admission> {
    let State { endpoint, handlers, objects, .. } = state;
    if let Request { is_refusable: true, later_call_count: 1.., deadline, arrived_at, .. } = *request
        && request.message.streams.is_empty()
        && let Err(delay) =
            handlers.overload.admit_call(WaitingCall { arrived_at, deadline }, endpoint.queued_call_count(), now)
    {
        return Some(Admission::Refuse(delay));
    }
    // Only a stopped node lacks the object.
    let object = objects.find(request.object)?;
    handlers.start(request);
    Some(Admission::Start(object))
}

#[inline(never)]
fn run_destructor(node: &Node, object: Arc<HostedObject>, start: Time) {
    let interface = MethodName::from(object.interface_name());
    request::drop_object(object);
    let duration = node.shared().now() - start;
    if duration >= BLOCKING_THRESHOLD {
        request::log_blocking(node, &interface, "Drop::drop", duration);
    }
}

fn count_yields(event: &Event) -> usize {
    match event {
        Event::CallEnded { result: Ok(message), .. } if !message.references.is_empty() => REFERENCE_YIELD_COUNT,
        Event::ObjectReleased(_) => 0,
        _ => 1,
    }
}

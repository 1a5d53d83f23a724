//! Delivers the endpoint's events, and runs handlers and destructors
//! (`journal/decisions/scheduling/blocked-handlers.md`).
//!
//! A dispatcher takes one piece of work at a time and holds nothing else while user code runs. If that code blocks,
//! another dispatcher can therefore do everything else.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_proto::{ClassId, Endpoint, Event, Request, RequestId, Time, log_limited};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::classes::Slice;
use super::event::{Notification, convert_event};
use super::lone_caller::Callers;
use super::request::{run_destructor, start_request};
use super::watchdog::{Activity, Heartbeat};
use crate::node::WeakNode;
use crate::object::HostedObject;
use crate::shared::{Shared, State, StateGuard};
use crate::{Node, RequestError};

/// How long handlers may run before the driver sends their replies and reads the socket again, unless reading took longer.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// Destructors come after calls, except for this part of each slice, so that they keep up with a busy node.
const DESTRUCTOR_TIME: Duration = Duration::from_micros(125);
/// On a multi-threaded runtime, handlers that compute for longer on average are shared with other threads.
pub(super) const PARALLEL_HANDLER_DURATION: Duration = Duration::from_micros(25);
/// Calls on a new reference save a round trip if they are made before its handshake is sent. A handler typically
/// spawns a job that spawns a task for each reference, which takes two passes over the run queue.
const REFERENCE_YIELD_COUNT: usize = 2;
/// Each blocked driver keeps a thread. While a partition has this many, user code waits, so that its current driver still
/// delivers the replies and timeouts that the blocked ones may await.
const MAX_BLOCKED_DRIVERS: usize = 33;
/// The same for all partitions together. `block_in_place` takes its threads from tokio's pool of 512.
const MAX_BLOCKED_DRIVERS_PER_NODE: usize = 448;

pub(super) struct Dispatcher {
    pub node: WeakNode,
    role: Role,
    notifications: Vec<Notification>,
    /// How many passes over the run queue the tasks need that the latest time slice has woken.
    pub yield_count: usize,
    /// How long the iteration has spent on a backlog of datagrams and on handshakes.
    /// Calls get as long, or a flood would leave them no time.
    pub input_duration: Duration,
    /// The next time slice starts with this reading of the clock, since only a short read has followed it.
    pub recent_time: Option<Time>,
    /// Set in a driver's first iteration if a handler or destructor has blocked its predecessor, and may block this one too.
    /// That iteration starts none.
    pub is_catching_up: bool,
    /// The driver has woken a task that may be in this thread's LIFO slot.
    pub has_woken_task: bool,
    /// The moving average of the time that a handler runs before it first waits.
    mean_handler_duration: Duration,
    /// The current time slice of a node with traffic classes.
    slice: Slice,
}

pub(super) enum Role {
    /// Has a permit for each helper that it may start.
    Driver(Arc<Semaphore>),
    /// Runs handlers in parallel with the driver while they are slow.
    Helper,
    /// Does one piece of work on a thread outside the runtime.
    External,
}

impl Dispatcher {
    pub fn new(node: WeakNode, role: Role) -> Self {
        let (notifications, yield_count, input_duration, is_catching_up, has_woken_task, mean_handler_duration) =
            Default::default();
        let is_driver = matches!(role, Role::Driver(_));
        let may_wait = is_driver && !node.shared().runtime.is_simulated;
        Self {
            slice: Slice::new(is_driver, may_wait),
            node,
            role,
            notifications,
            yield_count,
            input_duration,
            recent_time: None,
            is_catching_up,
            has_woken_task,
            mean_handler_duration,
        }
    }

    /// Returns whether calls or destructors remain. Takes the lock from `guard`, and returns it there unless the slice ends
    /// with a notification. Stores the handle that user code has needed in `node`.
    pub fn run_time_slice<'a>(
        &mut self,
        shared: &'a Shared,
        guard: &mut Option<StateGuard<'a>>,
        node: &OnceCell<Node>,
        heartbeat: &Heartbeat,
    ) -> bool {
        self.yield_count = 0;
        let mut state = guard.take().unwrap_or_else(|| shared.lock());
        let mut slice_start = self.recent_time.take().unwrap_or_else(|| shared.runtime.now());
        state.endpoint.set_time(slice_start);
        let mut now = slice_start;
        self.slice.restart(now);
        let blocked_count = shared.blocked_driver_count.load(Relaxed);
        let has_thread = blocked_count < MAX_BLOCKED_DRIVERS
            && blocked_count * shared.mailbox.inboxes.len() < MAX_BLOCKED_DRIVERS_PER_NODE;
        let (starts_work, mut callers) = (has_thread && !self.is_catching_up, Callers::default());
        loop {
            let is_current = heartbeat.record_progress();
            if is_current
                && matches!(self.role, Role::Driver(_))
                && shared.mailbox.receive_messages(&mut state.endpoint)
            {
                let start = std::mem::replace(&mut now, shared.runtime.now());
                state.endpoint.set_time(now);
                // The first messages, which may finish a batch of handshakes, do not use up the time of their calls.
                slice_start = if start == slice_start { now } else { slice_start };
            }
            self.collect_events(&mut state, Endpoint::poll_ready_event);
            let has_reached_limit = matches!(self.role, Role::External) && node.get().is_some();
            let min_duration =
                if callers.are_replies_due(now) && !self.slice.is_mixed { Duration::ZERO } else { TIME_SLICE };
            let has_time = is_current
                && starts_work
                && !has_reached_limit
                && now < slice_start + min_duration.max(self.input_duration);
            let takes_request =
                has_time && (state.handlers.released_objects.is_empty() || now >= slice_start + DESTRUCTOR_TIME);
            let mut request = if takes_request { self.poll_request(&mut state, slice_start, now) } else { None };
            let mut released_object = None;
            if request.is_none() {
                // Only the end of a batch does the bookkeeping of sessions.
                self.collect_events(&mut state, Endpoint::poll_event);
                request = if takes_request { self.poll_request(&mut state, slice_start, now) } else { None };
                let is_free = has_time && request.is_none() && self.slice.foreign_call.is_none();
                let object = state.handlers.released_objects.pop_front_if(|_| is_free);
                released_object = object.map(|object| (object, shared.running_destructors.subscribe()));
            }
            let target = request.as_mut().and_then(|request| self.admit_request(&mut state, request, now));
            let foreign_call = self.slice.foreign_call.take();
            if takes_request && request.is_none() && !state.endpoint.has_ready_request() {
                state.handlers.overload.record_idle();
            }
            let classes = state.handlers.classes.as_deref().filter(|_| self.slice.is_mixed && self.slice.is_driver);
            let spare_threads = classes.map(|classes| classes.node_load.spare_threads.clone());
            let has_more_work = has_thread
                && (state.endpoint.has_ready_request()
                    || !state.handlers.released_objects.is_empty()
                    || classes.is_some_and(|classes| classes.has_foreign_calls()));
            shared.has_reply_backlog.store(state.endpoint.has_reply_backlog(), Relaxed);
            let (is_finished, wakes_tasks) = (
                request.is_none() && released_object.is_none() && foreign_call.is_none(),
                !self.notifications.is_empty(),
            );
            if is_finished && !wakes_tasks {
                *guard = Some(state);
                return has_more_work;
            }
            drop(state);

            if wakes_tasks {
                heartbeat.record_activity(Activity::Notifying);
                self.notifications.drain(..).for_each(|notification| notification.deliver(&self.node));
                // A late driver can start its next handler without a yield.
                self.has_woken_task = true;
                heartbeat.record_activity(Activity::Serving);
            }
            if is_finished {
                return has_more_work;
            }
            if (has_more_work && self.try_start_helper(spare_threads)) | std::mem::take(&mut self.has_woken_task) {
                shared.runtime.share_woken_task();
            }
            heartbeat.record_activity(Activity::Handling);
            let (node, start) = (node.get_or_init(|| self.node.upgrade()), now);
            if let (Some(request), Some(target)) = (request, target) {
                let Request { caller, class, .. } = request;
                callers.record_start(caller, start);
                (state, now) = start_request(shared, node, request, target, start, &mut self.notifications);
                state.handlers.overload.record_start(class, caller, now - start);
                state
                    .handlers
                    .classes
                    .iter_mut()
                    .for_each(|own| own.record_handler(class, &mut self.slice, start, now));
                self.record_handler_duration(now - start);
            } else if let Some((class, partition_index)) = foreign_call {
                self.start_foreign_call(class, partition_index);
                (state, now) = shared.lock_and_set_time();
                state.handlers.classes.iter_mut().for_each(|own| own.charge_time(class, now - start));
            } else {
                released_object.into_iter().for_each(|(object, _guard)| run_destructor(node, object, start));
                (state, now) = shared.lock_and_set_time();
            }
        }
    }

    #[inline]
    fn poll_request(&mut self, state: &mut State, slice_start: Time, now: Time) -> Option<Request> {
        let Some(classes) = &mut state.handlers.classes else { return state.endpoint.poll_request() };
        (self.slice.start, self.slice.input_duration) = (slice_start, self.input_duration);
        let has_decided = self.slice.is_paused || self.slice.foreign_call.is_some();
        if has_decided { None } else { classes.poll_request(&mut state.endpoint, &mut self.slice, now) }
    }

    /// Starts one call of `class` in another partition, whose driver then sends the reply.
    #[inline(never)]
    fn start_foreign_call(&self, class: ClassId, partition_index: usize) {
        let node = self.node.clone().with_partition(partition_index);
        let (shared, mut dispatcher) = (node.shared().clone(), Self::new(node, Role::External));
        dispatcher.slice.only_class = Some(class);
        dispatcher.run_slice_for_driver(&shared);
        shared.runtime.share_woken_task();
    }

    /// Runs a time slice outside the driver, which then sends its output.
    fn run_slice_for_driver(&mut self, shared: &Arc<Shared>) -> bool {
        let node = OnceCell::new();
        let has_more_work = self.run_time_slice(shared, &mut None, &node, &Heartbeat::default());
        shared.update(|_| has_more_work)
    }

    /// Returns the target of `request`, or refuses it.
    #[inline]
    fn admit_request(&mut self, state: &mut State, request: &mut Request, now: Time) -> Option<Arc<HostedObject>> {
        let State { endpoint, handlers, objects, .. } = state;
        if handlers.overload.refuses_request(request, endpoint, now) {
            let delay = now - request.arrived_at;
            log_limited!(INFO, peer = %request.caller, ?delay, "overloaded; refusing the calls of a peer");
            endpoint.request(request.id).finish(Err(RequestError::Overloaded { delay }));
            handlers.classes.iter_mut().for_each(|classes| classes.record_refusal(request.class));
            if !request.message.references.is_empty() {
                self.notifications.push(Notification::DropMessage(std::mem::take(&mut request.message)));
            }
            return None;
        }
        if !request.message.references.is_empty() {
            self.yield_count = REFERENCE_YIELD_COUNT;
        }
        // Only a stopped node lacks the object.
        objects.find(request.object).inspect(|_| handlers.start(request))
    }

    #[inline]
    fn collect_events(&mut self, state: &mut StateGuard<'_>, poll_event: impl Fn(&mut Endpoint) -> Option<Event>) {
        self.node.shared().run_queued_steps(state);
        while let Some(event) = poll_event(&mut state.endpoint) {
            self.yield_count = match &event {
                Event::CallEnded { result: Ok(message), .. } if !message.references.is_empty() => REFERENCE_YIELD_COUNT,
                Event::ObjectReleased(_) => self.yield_count,
                _ => self.yield_count.max(1),
            };
            self.notifications.extend(convert_event(state, event));
            self.node.shared().yield_lock(state);
            self.node.shared().run_queued_steps(state);
        }
    }

    #[inline]
    fn record_handler_duration(&mut self, duration: Duration) {
        if self.node.shared().runtime.thread_count > 1 {
            // The limit keeps one preemption from starting helpers.
            let sample = duration.min(4 * PARALLEL_HANDLER_DURATION);
            self.mean_handler_duration = (7 * self.mean_handler_duration + sample) / 8;
        }
    }

    #[inline]
    fn has_slow_handlers(&self) -> bool {
        self.mean_handler_duration >= PARALLEL_HANDLER_DURATION
    }

    /// While several traffic classes are active, idle drivers help, and helpers get only the `spare_threads`.
    #[inline]
    fn try_start_helper(&self, spare_threads: Option<Arc<Semaphore>>) -> bool {
        let (true, Role::Driver(permits)) = (self.has_slow_handlers(), &self.role) else { return false };
        let is_mixed = spare_threads.is_some();
        let Ok(permit) = spare_threads.unwrap_or_else(|| permits.clone()).try_acquire_owned() else {
            let mut inboxes = self.node.shared().mailbox.inboxes.iter().take_while(|_| is_mixed);
            return inboxes.find(|inbox| inbox.is_idle()).inspect(|inbox| inbox.notify()).is_some();
        };
        let mut helper = Self::new(self.node.clone(), Role::Helper);
        helper.mean_handler_duration = self.mean_handler_duration;
        let shared = self.node.shared().clone();
        self.node.shared().runtime.spawn(async move {
            let _permit = permit;
            while helper.run_slice_for_driver(&shared)
                && helper.has_slow_handlers()
                && helper.slice.is_mixed == is_mixed
            {
                tokio::task::yield_now().await;
            }
        });
        true
    }
}

/// Lets the calls behind the request `id` start. A thread outside the runtime dispatches the next ready call itself,
/// which saves a round trip to the driver (`journal/decisions/applications/python-start-check.md`).
pub(crate) fn unblock_queue(node: &Node, id: RequestId) {
    let shared = node.shared();
    let has_ready_request = {
        let (mut state, _) = shared.lock_and_set_time();
        state.endpoint.request(id).unblock_queue();
        state.endpoint.has_ready_request()
    };
    // Handlers run inside the runtime, so this cannot recurse.
    if has_ready_request && Handle::try_current().is_err() {
        let _runtime_guard = shared.runtime.handle.enter();
        Dispatcher::new(node.downgrade(), Role::External).run_slice_for_driver(shared);
    } else {
        shared.update(|_| {});
    }
}

/// Delivers the endpoint's events outside the driver, and starts no user code.
pub(super) fn deliver_events(node: &Node) {
    Dispatcher { is_catching_up: true, ..Dispatcher::new(node.downgrade(), Role::External) }
        .run_slice_for_driver(node.shared());
}

//! The operations that all reference types have.

use std::task::Poll;
use std::time::Duration;

use crate::summary::InterfaceSummary;
use crate::{
    Certificate, Context, Grant, NodeId, ObjectId, Reference, ReferenceError, ReferenceState, Revoker, Timings,
};

/// The operations of [`Reference`] and of every reference type that [`interface`](macro@crate::interface) generates.
///
/// If an interface has a method with one of these names, method syntax selects the interface's method, and
/// `Remote::ready(&reference)` selects this one.
pub trait Remote: Clone + Send + Sync + 'static {
    /// The name of the interface and the names of its methods, one on each line.
    #[doc(hidden)]
    const __SUMMARY: &'static str = "";

    /// Wraps an untyped reference without checking the object's interface.
    fn from_reference(reference: Reference) -> Self;

    /// Returns the untyped reference.
    fn as_reference(&self) -> &Reference;

    /// Waits until the host has confirmed the reference. From then on it does not depend on its giver.
    ///
    /// Calls need not wait for this. It takes at most [`Config::handoff_timeout`](crate::Config::handoff_timeout),
    /// which for a pipelined reference starts when its call returns. It also fails for a reference that was confirmed
    /// and has broken since; [`state`](Self::state) tells the two apart.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// counter.ready().await?;
    /// assert!(counter.object_id().is_some());
    /// # Ok(()) });
    /// ```
    fn ready(&self) -> impl Future<Output = Result<(), ReferenceError>> + Send {
        let reference = self.as_reference();
        // Starts the handoff of a lazy gift.
        if reference.inspect(|handle| handle.poll_ready()).is_pending() {
            reference.node().shared().update(|state| state.endpoint.reference(reference.id()).activate());
        }
        async move {
            let result = reference.wait_until(|handle| handle.poll_ready()).await;
            if let (Err(error), Some(failure)) = (&result, &reference.options().pipeline_failure) {
                failure.record_error(error);
            }
            result
        }
    }

    /// Waits until the reference breaks, and returns the cause. A broken reference never recovers.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// tokio::spawn(async move { eprintln!("lost the counter: {}", counter.closed().await) });
    /// # Ok(()) });
    /// ```
    fn closed(&self) -> impl Future<Output = ReferenceError> + Send {
        self.as_reference().wait_until(|handle| match handle.poll_ready() {
            Poll::Ready(Err(error)) => Poll::Ready(error),
            _ => Poll::Pending,
        })
    }

    /// Returns what this node knows about the reference and its host. It sends nothing.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// counter.ready().await?;
    /// assert_eq!(counter.state(), ReferenceState::Healthy);
    /// # Ok(()) });
    /// ```
    fn state(&self) -> ReferenceState {
        self.as_reference().inspect(|mut handle| handle.watch_state())
    }

    /// Returns where the time of the handoff went, or has gone so far. It sends nothing.
    ///
    /// It counts from the reference's arrival, or from the first use of a [lazy](Self::lazy) one, until the giver's
    /// earlier calls have run or the handoff has failed. That can be later than [`ready`](Self::ready).
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// counter.ready().await?;
    /// println!("the handshake took {:?}", counter.handoff_timings().get(TimingPhase::Handshake));
    /// # Ok(()) });
    /// ```
    fn handoff_timings(&self) -> Timings {
        let reference = self.as_reference();
        reference.node().shared().lock_and_set_time().0.endpoint.reference(reference.id()).compute_timings()
    }

    /// Returns whether the handoff has ended without a confirmation, and its host starts no more of its calls.
    ///
    /// If calls were under way, that relies on the host's clock, so the [`state`](Self::state) is `Broken`, not `Failed`.
    fn has_failed_handoff(&self) -> bool {
        self.as_reference().inspect(|handle| handle.has_failed_handoff())
    }

    /// Waits until `condition` holds for the [`state`](Self::state), or the reference has failed or is broken, and
    /// returns that state. It can miss a state that lasts only briefly.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// tokio::select! {
    ///     result = counter.add(1) => assert_eq!(result?, 1),
    ///     state = counter.wait_for_state(|state| *state == ReferenceState::Suspect) => panic!("{state:?}"),
    /// }
    /// # Ok(()) });
    /// ```
    fn wait_for_state(
        &self,
        mut condition: impl FnMut(&ReferenceState) -> bool + Send,
    ) -> impl Future<Output = ReferenceState> + Send {
        async move {
            let mut state = Remote::state(self);
            // `condition` is user code, which must not run under the node's lock.
            while !matches!(state, ReferenceState::Failed(_) | ReferenceState::Broken(_)) && !condition(&state) {
                let changed = self.as_reference().wait_until(|mut handle| match handle.watch_state() {
                    current if current == state => Poll::Pending,
                    current => Poll::Ready(current),
                });
                state = changed.await;
            }
            state
        }
    }

    /// Returns a clone whose calls have `timeout` instead of [`Config::call_timeout`](crate::Config::call_timeout).
    /// [`Duration::MAX`] means no timeout, also for the calls' streams.
    ///
    /// Like every clone, it shares this reference's order. Its gifts are not affected.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// counter.with_timeout(std::time::Duration::from_secs(600)).add(1).await?;
    /// # Ok(()) });
    /// ```
    #[must_use = "only calls on the returned reference have the timeout"]
    fn with_timeout(&self, timeout: Duration) -> Self {
        self.as_reference().with_options(|options| options.timeout = Some(timeout))
    }

    /// Returns a clone for the calls that a handler makes on behalf of its caller.
    ///
    /// They have the handler's [`deadline`](Context::deadline), unless they are given a shorter timeout. The time
    /// until then is also the timeout of their streams, so do not use it for a stream that outlives the handler. When the
    /// handler's call is cancelled, so are those that were not [detached](crate::Call::detach), and the streams in their
    /// results fail. Calls that are made after that cancellation or the deadline are not executed.
    ///
    /// Dropping such a call cancels it, and later calls and gifts proceed if it is not executed. A call that was
    /// [pipelined](crate::Call::pipeline) continues after its drop. If that one is not executed, neither are the later
    /// calls and gifts with the same context on the same reference, until the handler has awaited
    /// [`ReferenceError::PipelineFailed`] from the pipelined reference. Those of other handlers proceed. See
    /// [`NestedCallError`](crate::NestedCallError) for an example.
    #[must_use = "only calls on the returned reference have the context"]
    fn with_context(&self, context: &Context) -> Self {
        self.as_reference().with_options(|options| options.parent = Some(context.lifetime.clone()))
    }

    /// Returns a clone whose calls have `key` in their [`Metadata`](crate::Metadata).
    #[must_use = "only calls on the returned reference have the metadata"]
    fn with_metadata(&self, key: impl Into<String>, value: impl Into<String>) -> Self {
        self.as_reference().with_options(|options| _ = options.metadata.insert(key, value))
    }

    /// Returns what [`with_metadata`](Self::with_metadata) has set.
    fn call_metadata(&self) -> &crate::Metadata {
        &self.as_reference().options().metadata
    }

    /// Waits until the reference's queue has capacity for another call. Waiting tasks proceed in order.
    ///
    /// It also waits while the host is overloaded by this node's detached calls. Without it, such calls are refused.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// for _ in 0..1000 {
    ///     counter.writable().await;
    ///     counter.add(1).detach()?;
    /// }
    /// assert_eq!(counter.get().await?, 1000);
    /// # Ok(()) });
    /// ```
    fn writable(&self) -> impl Future<Output = ()> + Send {
        self.as_reference().wait_for_capacity()
    }

    /// Returns the identity of the object, which is equal for all references to it on all nodes.
    ///
    /// It can be `None` until [`ready`](Self::ready) succeeds.
    fn object_id(&self) -> Option<ObjectId> {
        self.as_reference().inspect(|handle| handle.object_id())
    }

    /// Creates a certificate that `recipient` can [`redeem`](crate::Node::redeem) once, within
    /// [`Config::certificate_ttl`](crate::Config::certificate_ttl). The host is not contacted, unless this node has read
    /// its clock late, as after a pause. It then waits for one round trip, and for at most 2 s.
    ///
    /// Use it to pass a reference through a queue or a database. The recipient's calls run after those that were made
    /// on this reference before the returned future completed.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// let worker = Node::builder().start().await?;
    /// let text = counter.issue_certificate(worker.id()).await?.to_string();
    ///
    /// let gift: CounterRef = worker.redeem(text.parse()?);
    /// assert_eq!(gift.add(1).await?, 1);
    /// # Ok(()) });
    /// ```
    fn issue_certificate(&self, recipient: NodeId) -> impl Future<Output = Result<Certificate, ReferenceError>> + Send {
        let (reference, shared) = (self.as_reference(), self.as_reference().node().shared());
        async move {
            reference.check_grant()?;
            reference.ready().await?;
            loop {
                match shared.update(|state| state.endpoint.issue_certificate(&reference.to_gift(), recipient)) {
                    Poll::Ready(result) => return result,
                    Poll::Pending => reference.wait_until(|mut handle| handle.poll_host_clock()).await,
                }
            }
        }
    }

    /// Returns a clone whose gifts have only the rights in `grant`. The host enforces them, also on onward gifts.
    ///
    /// The clone shares this reference's order, and direct calls on it are not restricted.
    ///
    /// If `grant` names a method that the interface lacks, passing or publishing the clone fails. An untyped
    /// [`Reference`] accepts any name, such as that of a method which only newer hosts have.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// # let worker = Node::builder().start().await?;
    /// let read_only = counter.restrict(Grant::new().methods(["get"]).no_onward_gifts());
    /// let gift: CounterRef = worker.redeem(read_only.issue_certificate(worker.id()).await?);
    /// assert_eq!(gift.get().await?, 0);
    /// assert!(matches!(gift.add(1).await, Err(CallError::NotExecuted(_))));
    /// # Ok(()) });
    /// ```
    #[must_use = "only gifts of the returned reference are restricted"]
    fn restrict(&self, grant: Grant) -> Self {
        let error = InterfaceSummary(Self::__SUMMARY.into()).check_grant(&grant).err().map(Box::new);
        self.as_reference().with_options(|options| {
            options.grant = options.grant.intersect(&grant);
            options.grant_error = options.grant_error.take().or(error);
        })
    }

    /// Returns a clone whose gifts the recipient redeems on first use: a call, [`ready`](Self::ready) or an onward
    /// gift.
    ///
    /// A gift that is dropped before that costs no handshake. One that is still unused after half of
    /// [`Config::certificate_ttl`](crate::Config::certificate_ttl) is redeemed then, so that it does not expire.
    #[must_use = "only gifts of the returned reference are lazy"]
    fn lazy(&self) -> Self {
        self.as_reference().with_options(|options| options.is_lazy = true)
    }

    /// Returns a clone whose gifts have the traffic class `name`, one of the host's
    /// [`Config::traffic_classes`](crate::Config::traffic_classes). Onward gifts and returned references inherit it. It sends
    /// nothing, and direct calls on the clone keep this reference's class.
    ///
    /// Only the host can select a class, and the holders of a publication that [allows](Self::allow_classes) it. Otherwise
    /// passing or publishing the clone fails with [`ReferenceError::ClassNotSelectable`] or
    /// [`ReferenceError::ClassesUnsupported`]. If this node cannot know that yet, the recipient's reference has the error.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// let config = Config::from_toml("traffic_classes = { interactive = 8 }")?;
    /// let host = Node::builder().config(config).listen("127.0.0.1:0".parse()?).start().await?;
    /// let object = CounterRef::new(&host, AtomicU64::new(0));
    /// let uri = host.publish("counter", &object.allow_classes(["interactive"]))?;
    ///
    /// let (scheduler, worker) = (Node::builder().start().await?, Node::builder().start().await?);
    /// let counter: CounterRef = scheduler.connect(&uri).await?;
    /// let certificate = counter.select_class("interactive").issue_certificate(worker.id()).await?;
    /// worker.redeem::<CounterRef>(certificate).add(1).await?;
    /// assert_eq!(host.statistics().classes["interactive"].calls_handled, 1);
    /// # Ok(()) });
    /// ```
    #[must_use = "only gifts of the returned reference have the class"]
    fn select_class(&self, name: &str) -> Self {
        self.as_reference().with_classes(|classes| classes.select_class(name))
    }

    /// Returns a clone of a local object's reference whose holders may [select](Self::select_class) these traffic classes for
    /// their gifts. So they may for the references that it returns to them. The recipients of their gifts may select none.
    ///
    /// Publish the clone, or pass it in a message. A certificate cannot carry the list.
    #[must_use = "only holders of the returned reference may select the classes"]
    fn allow_classes(&self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.as_reference().with_classes(|classes| classes.allow_classes(names.into_iter().map(Into::into).collect()))
    }

    /// Returns a clone, and a handle that revokes every gift made through that clone.
    ///
    /// See [`Revoker`] for an example.
    #[must_use = "only gifts of the returned reference are revocable"]
    fn revocable(&self) -> (Self, Revoker) {
        let revoker = Revoker::new(self.as_reference().node());
        (self.as_reference().with_options(|options| options.revokers.push(revoker.clone())), revoker)
    }
}

/// A result type that supports [`Call::pipeline`](crate::Call::pipeline): a reference, or a `Result` or `Option` of
/// such a type.
#[expect(private_bounds, reason = "the trait is sealed")]
pub trait Pipeline: Sealed {
    /// The type of the reference.
    type Target: Remote;

    /// Returns whether the value contains the reference, as opposed to `Err` or `None`.
    fn has_target(&self) -> bool;
}

impl<R: Remote> Pipeline for R {
    type Target = R;

    fn has_target(&self) -> bool {
        true
    }
}

impl<T: Pipeline, E> Pipeline for Result<T, E> {
    type Target = T::Target;

    fn has_target(&self) -> bool {
        self.as_ref().is_ok_and(T::has_target)
    }
}

impl<T: Pipeline> Pipeline for Option<T> {
    type Target = T::Target;

    fn has_target(&self) -> bool {
        self.as_ref().is_some_and(T::has_target)
    }
}

trait Sealed {}

impl<R: Remote> Sealed for R {}
impl<T: Sealed, E> Sealed for Result<T, E> {}
impl<T: Sealed> Sealed for Option<T> {}

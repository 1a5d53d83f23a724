//! The operations that all reference types have.

use std::task::Poll;

use tercet_proto::Endpoint;

use crate::{Certificate, Grant, NodeId, ObjectId, Reference, ReferenceError, Revoker};

/// The operations of [`Reference`] and of every reference type that [`interface`](macro@crate::interface) generates.
///
/// If an interface has a method with one of these names, method syntax selects the interface's method, and
/// `Remote::ready(&reference)` selects this one.
pub trait Remote: Clone + Send + Sync + 'static {
    /// Wraps an untyped reference without checking the object's interface.
    fn from_reference(reference: Reference) -> Self;

    /// Returns the untyped reference.
    fn as_reference(&self) -> &Reference;

    /// Waits until the host has confirmed the reference. From then on it does not depend on its giver.
    ///
    /// Calls need not wait for this. It takes at most [`Config::handoff_timeout`](crate::Config::handoff_timeout),
    /// which for a pipelined reference starts when its call returns.
    ///
    /// ```
    /// # tercet::__doctest!(|node, counter| {
    /// counter.ready().await?;
    /// assert!(counter.object_id().is_some());
    /// # });
    /// ```
    fn ready(&self) -> impl Future<Output = Result<(), ReferenceError>> + Send {
        self.as_reference().wait_until(|endpoint, id| endpoint.poll_reference(id))
    }

    /// Waits until the reference breaks, and returns the cause. A broken reference never recovers.
    ///
    /// ```
    /// # tercet::__doctest!(|node, counter| {
    /// tokio::spawn(async move { eprintln!("lost the counter: {}", counter.closed().await) });
    /// # });
    /// ```
    fn closed(&self) -> impl Future<Output = ReferenceError> + Send {
        self.as_reference().wait_until(|endpoint, id| match endpoint.poll_reference(id) {
            Poll::Ready(Err(error)) => Poll::Ready(error),
            _ => Poll::Pending,
        })
    }

    /// Waits until the reference's queue has capacity for another call. Calls that end free their share.
    ///
    /// ```
    /// # tercet::__doctest!(|node, counter| {
    /// for _ in 0..1000 {
    ///     counter.writable().await;
    ///     counter.add(1).detach()?;
    /// }
    /// assert_eq!(counter.get().await?, 1000);
    /// # });
    /// ```
    fn writable(&self) -> impl Future<Output = ()> + Send {
        self.as_reference().wait_until(Endpoint::poll_capacity)
    }

    /// Returns the identity of the object, which is equal for all references to it on all nodes.
    ///
    /// It can be `None` until [`ready`](Self::ready) succeeds.
    fn object_id(&self) -> Option<ObjectId> {
        let reference = self.as_reference();
        reference.node().shared().lock().endpoint.object_id(reference.id())
    }

    /// Creates a certificate that `recipient` can [`redeem`](crate::Node::redeem) once, within
    /// [`Config::certificate_ttl`](crate::Config::certificate_ttl). The host is not contacted.
    ///
    /// Use it to pass a reference through a queue or a database. The recipient's calls run after those that were made
    /// on this reference before the returned future completed.
    ///
    /// ```
    /// # tercet::__doctest!(|node, counter| {
    /// let worker = Node::builder().start().await?;
    /// let text = counter.issue_certificate(worker.id()).await?.to_string();
    ///
    /// let gift: CounterRef = worker.redeem(text.parse()?);
    /// assert_eq!(gift.add(1).await?, 1);
    /// # });
    /// ```
    fn issue_certificate(&self, recipient: NodeId) -> impl Future<Output = Result<Certificate, ReferenceError>> + Send {
        let reference = self.as_reference();
        let gift = reference.to_gift();
        reference.wait_until(move |endpoint, _| endpoint.issue_certificate(&gift, recipient))
    }

    /// Returns a clone whose gifts have only the rights in `grant`. The host enforces them, also on onward gifts.
    ///
    /// The clone shares this reference's order, and direct calls on it are not restricted.
    ///
    /// ```
    /// # tercet::__doctest!(|node, counter| {
    /// # let worker = Node::builder().start().await?;
    /// let read_only = counter.restrict(Grant::new().methods(["get"]).no_onward_gifts());
    /// let gift: CounterRef = worker.redeem(read_only.issue_certificate(worker.id()).await?);
    /// assert_eq!(gift.get().await?, 0);
    /// assert!(matches!(gift.add(1).await, Err(CallError::NotExecuted(_))));
    /// # });
    /// ```
    #[must_use = "only gifts of the returned reference are restricted"]
    fn restrict(&self, grant: Grant) -> Self {
        Self::from_reference(
            self.as_reference().with_restrictions(|limits| limits.grant = limits.grant.intersect(&grant)),
        )
    }

    /// Returns a clone, and a handle that revokes every gift made through that clone.
    ///
    /// See [`Revoker`] for an example.
    #[must_use = "only gifts of the returned reference are revocable"]
    fn revocable(&self) -> (Self, Revoker) {
        let revoker = Revoker::new(self.as_reference().node());
        let reference = self.as_reference().with_restrictions(|limits| limits.revokers.push(revoker.handle.clone()));
        (Self::from_reference(reference), revoker)
    }
}

/// A result type that supports [`Call::pipeline`](crate::Call::pipeline): a reference, or a `Result` or `Option` of
/// such a type.
pub trait Pipeline: sealed::Sealed {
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

mod sealed {
    pub trait Sealed {}

    impl<R: super::Remote> Sealed for R {}
    impl<T: Sealed, E> Sealed for Result<T, E> {}
    impl<T: Sealed> Sealed for Option<T> {}
}

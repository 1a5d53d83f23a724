//! Gifts that are made without their reference's partition. `CALLER` gives `HOST`'s object to `CALLEE`.

use std::sync::Arc;

use super::*;
use crate::rpc::holder::operations::truncation;

const OTHER_PARTITION: usize = 1;

struct Fixture {
    network: Network,
    reference: ReferenceId,
    recipient: ReferenceId,
    source: Arc<GiftSource>,
}

impl Fixture {
    /// The source is published.
    fn new() -> Self {
        let mut network = Network::new(&Config::default());
        let [reference, recipient] = [HOST, CALLEE].map(|host| network.obtain_reference(CALLER, host));
        let source = network.endpoints[CALLER].reference(reference).open_gift_source().unwrap();
        let mut fixture = Self { network, reference, recipient, source };
        assert!(fixture.lend_gift().is_none());
        fixture.give_with_partition();
        fixture
    }

    fn lend_gift(&self) -> Option<ForeignGift> {
        self.source.lend_gift(self.reference.into(), 0, self.network.now)
    }

    fn give_with_partition(&mut self) {
        self.network.start_call(self.recipient, create_gift_call(self.reference.into()));
        let id = self.receive_gift();
        self.network.endpoints[CALLEE].reference(id).release();
    }

    /// Returns the recipient's reference.
    fn send_gift(&mut self, gift: ForeignGift) -> ReferenceId {
        let message = OutgoingMessage { lent_gifts: vec![(0, gift)], ..OutgoingMessage::default() };
        self.network.start_call(self.recipient, OutgoingCall { message, ..OutgoingCall::default() });
        self.receive_gift()
    }

    fn receive_gift(&mut self) -> ReferenceId {
        self.network.answer_requests(CALLEE)[0].message.references[0]
    }

    fn poll_received(&mut self, id: ReferenceId) -> Poll<Result<(), ReferenceError>> {
        self.network.endpoints[CALLEE].reference(id).poll_ready()
    }
}

#[test]
fn withdraw_the_fence_until_a_call_is_answered() {
    let mut fixture = Fixture::new();
    let earlier_gift = fixture.lend_gift().unwrap();
    fixture.network.start_call(fixture.reference, OutgoingCall::default());
    assert!(fixture.lend_gift().is_none());
    fixture.give_with_partition();
    assert!(fixture.lend_gift().is_none());

    // The call is later than this gift, and does not delay it.
    let id = fixture.send_gift(earlier_gift);
    fixture.network.endpoints[CALLEE].reference(id).start_call(OutgoingCall::default()).unwrap();
    fixture.network.take_events(HOST);
    assert_eq!(fixture.network.requests[HOST].len(), 2);
    fixture.network.answer_requests(HOST);
    fixture.give_with_partition();
    assert_eq!(fixture.lend_gift().unwrap().gift.fence.end, Position(1));
}

#[test]
fn withdraw_the_fence_for_a_refusal_and_for_a_truncation() {
    let mut fixture = Fixture::new();
    let refusal = fixture.network.endpoints[CALLER].reference(fixture.reference).start_refusal();
    assert!(fixture.lend_gift().is_none());
    fixture.network.endpoints[CALLER].reference(fixture.reference).end_refusal(refusal, true);
    fixture.give_with_partition();
    let earlier_gift = fixture.lend_gift().unwrap();
    let tables = &mut fixture.network.endpoints[CALLER].0.tables;
    truncation::truncate_reference(tables, fixture.reference, Position(0), ReferenceError::CallDropped);
    assert!(fixture.lend_gift().is_none());
    fixture.network.take_events(CALLER);
    let id = fixture.send_gift(earlier_gift);
    assert_eq!(fixture.poll_received(id), Poll::Ready(Ok(())));
}

#[test]
fn keep_a_released_reference_until_its_shared_gifts_are_redeemed() {
    let mut fixture = Fixture::new();
    let lend_lazy_gift = |fixture: &Fixture| {
        fixture.source.lend_gift(Gift { is_lazy: true, ..fixture.reference.into() }, 0, fixture.network.now).unwrap()
    };
    let [sent, unsent] = [(); 2].map(|()| lend_lazy_gift(&fixture));
    let first = fixture.send_gift(sent);
    fixture.network.endpoints[CALLER].reference(fixture.reference).release();
    fixture.network.take_events(CALLER);
    let second = fixture.send_gift(unsent);
    assert!(!fixture.network.endpoints[CALLER].0.tables.references.contains_key(fixture.reference));
    for id in [first, second] {
        fixture.network.endpoints[CALLEE].reference(id).activate();
        fixture.network.take_events(CALLEE);
        assert_eq!(fixture.poll_received(id), Poll::Ready(Ok(())));
    }
}

#[test]
fn let_a_draining_host_wait_for_a_shared_gift() {
    let mut fixture = Fixture::new();
    let gift = fixture.lend_gift().unwrap();
    fixture.network.endpoints[HOST].start_drain();
    fixture.network.take_events(HOST);
    assert_eq!(fixture.network.endpoints[HOST].remote_reference_count(), 1);
    let id = fixture.send_gift(gift);
    assert!(fixture.lend_gift().is_none());
    assert_eq!(fixture.poll_received(id), Poll::Ready(Ok(())));
    fixture.network.endpoints[CALLEE].reference(id).release();
    fixture.network.take_events(HOST);
    assert_eq!(fixture.network.endpoints[HOST].remote_reference_count(), 0);
}

#[test]
fn send_the_error_of_a_reference_that_broke_after_the_gift() {
    let mut fixture = Fixture::new();
    let gift = fixture.lend_gift().unwrap();
    fixture.network.endpoints[CALLER].evict(NodeKey::from_bytes([HOST as u8; 32]).id());
    assert!(fixture.lend_gift().is_none());
    let id = fixture.send_gift(gift);
    assert_eq!(fixture.poll_received(id), Poll::Ready(Err(ReferenceError::Session(SessionError::Evicted))));
}

#[test]
fn lend_to_another_partition_only_with_a_recent_estimate_of_the_hosts_clock() {
    let Fixture { mut network, reference, source, .. } = Fixture::new();
    network.issue_certificate(reference);
    assert!(source.lend_gift(reference.into(), OTHER_PARTITION, network.now).is_some());
    assert!(source.lend_gift(reference.into(), OTHER_PARTITION, network.now + Duration::from_secs(1)).is_none());
}

#[test]
fn leave_a_revocable_gift_to_the_partition() {
    let Fixture { mut network, reference, source, .. } = Fixture::new();
    let revokers = vec![network.endpoints[CALLER].create_revoker()];
    assert!(source.lend_gift(Gift { revokers, ..reference.into() }, 0, network.now).is_none());
}

#[test]
fn return_the_lent_gifts_of_a_refused_call() {
    let mut fixture = Fixture::new();
    let message = OutgoingMessage { lent_gifts: vec![(0, fixture.lend_gift().unwrap())], ..Default::default() };
    let call = OutgoingCall { method: "m".repeat(300).into(), message, ..OutgoingCall::default() };
    assert!(fixture.network.endpoints[CALLER].reference(fixture.recipient).start_call(call).is_err());
    fixture.network.endpoints[CALLER].reference(fixture.reference).release();
    fixture.network.take_events(CALLER);
    assert!(!fixture.network.endpoints[CALLER].0.tables.references.contains_key(fixture.reference));
}

#[test]
fn keep_the_end_of_a_gift_whose_sender_has_read_its_clock_before_a_pause() {
    let Fixture { mut network, reference, source, .. } = Fixture::new();
    let (made_at, grant) = (network.now, Grant::new().lifetime(Duration::from_secs(20)));
    let lend_gift = || source.lend_gift(Gift { grant: grant.clone(), ..reference.into() }, 0, made_at).unwrap();
    let [control, delayed] = [(); 2].map(|()| lend_gift());
    let recipient = network.endpoints[CALLEE].0.tables.node.id;
    let compute_end = |lent: ForeignGift| {
        let claims = lent.ticket.unwrap().sign(&lent.gift, recipient, made_at).unwrap().0.certificate.claims;
        claims.issued_at + claims.grant.max_lifetime().unwrap()
    };
    let expected = compute_end(control);
    // The reference's partition runs first after the pause, and renews the estimate of the host's clock.
    network.run_for(Duration::from_secs(10));
    network.issue_certificate(reference);
    let end = compute_end(delayed);
    assert!(end <= expected && expected - end < Duration::from_millis(1), "end={end:?}, expected={expected:?}");
}

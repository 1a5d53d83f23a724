//! The certificates of one message for one host. `CALLER` gives `HOST`'s objects to `CALLEE`.

use super::*;
use crate::rpc::certificate_group::{CertificateGroup, MAX_SIBLINGS, Member, Siblings};
use crate::rpc::frame::{Frame, RedeemFrame, encode_with_prefix};
use crate::rpc::message::{Descriptor, GroupDescriptor};

const LONE_CERTIFICATE_BYTES: usize = 120;

impl Network {
    /// Returns references of `CALLER` to new objects of `HOST`.
    fn obtain_references<const N: usize>(&mut self) -> [ReferenceId; N] {
        [(); N].map(|()| self.obtain_reference(CALLER, HOST))
    }

    /// Returns the references that `CALLEE` receives, and the size of the message's frame.
    fn give_references(&mut self, gifts: Vec<Gift>) -> (Vec<ReferenceId>, usize) {
        let recipient = self.obtain_reference(CALLER, CALLEE);
        let message = OutgoingMessage { references: gifts, ..OutgoingMessage::default() };
        self.start_call(recipient, OutgoingCall { message, ..OutgoingCall::default() });
        self.endpoints[CALLER].poll_event();
        let session = self.find_route(recipient).session;
        let byte_count = self.endpoints[CALLER].0.update_link(session, |link| link.count_message_bytes()).unwrap();
        (self.take_request(CALLEE).unwrap().message.references, byte_count)
    }

    fn poll_received(&mut self, id: ReferenceId) -> Poll<Result<(), ReferenceError>> {
        self.endpoints[CALLEE].reference(id).poll_ready()
    }

    /// Calls each of `ids` at `CALLEE`, and returns the objects whose handlers start.
    fn call_received(&mut self, ids: &[ReferenceId], method: &'static str) -> Vec<u64> {
        for &id in ids {
            _ = self.endpoints[CALLEE]
                .reference(id)
                .start_call(OutgoingCall { method: method.into(), ..Default::default() });
        }
        self.answer_requests(HOST).iter().map(|request| request.object.0).collect()
    }

    fn get_object_numbers(&mut self, ids: &[ReferenceId]) -> Vec<u64> {
        ids.iter().map(|&id| self.endpoints[CALLER].reference(id).object_id().unwrap().number).collect()
    }

    fn issue_group<const N: usize>(&mut self) -> CertificateGroup {
        let mut certificates = self.obtain_references::<N>().map(|id| self.issue_certificate(id)).into_iter();
        let first = certificates.next().unwrap();
        let siblings = certificates.map(|other| {
            assert!(CertificateGroup::can_join(&first, &other));
            Member::new(other.claims, other.mac)
        });
        CertificateGroup { siblings: siblings.collect(), first }
    }

    /// Returns the references that `CALLEE` makes of `descriptors`.
    fn send_descriptors(&mut self, descriptors: Vec<Descriptor>) -> Option<Vec<ReferenceId>> {
        let recipient = self.obtain_reference(CALLER, CALLEE);
        let route = self.find_route(recipient);
        let ExportFrame::Call(mut frame) = create_call_frame(route.number, 0) else { unreachable!() };
        frame.message.references = descriptors;
        self.send_frame(CALLER, route.session, &ExportFrame::Call(frame));
        Some(self.take_request(CALLEE)?.message.references)
    }
}

fn describe_group(group: CertificateGroup, offsets: &[usize]) -> Descriptor {
    Descriptor::Group(Box::new(GroupDescriptor { group, lazy_since: None, offsets: offsets.into() }))
}

#[test]
fn group_certificates_only_if_all_three_nodes_have_the_feature() {
    for masked_node in [None, Some(CALLER), Some(CALLEE), Some(HOST)] {
        let mut configs = [(); 3].map(|()| Config::default());
        masked_node.into_iter().for_each(|index| configs[index].masked_features = Features::CERTIFICATE_GROUPS);
        let mut network = Network::with_configs(configs);
        let objects = network.obtain_references::<3>();
        let sources = Vec::from_iter(objects.into_iter().cycle().take(3 * MAX_SIBLINGS));
        let (ids, byte_count) = network.give_references(sources.iter().map(|&id| id.into()).collect());
        assert_eq!(byte_count < ids.len() * LONE_CERTIFICATE_BYTES / 2, masked_node.is_none(), "{byte_count} bytes");
        assert_eq!(network.call_received(&ids, "read"), network.get_object_numbers(&sources));
    }
}

#[test]
fn present_a_group_in_one_frame() {
    let mut network = Network::new(&Config::default());
    let sources = network.obtain_references::<20>();
    network.cut = Some([CALLEE, HOST]);
    let (ids, _) = network.give_references(sources.map(Gift::from).into());
    let session = network.endpoints[CALLEE].0.tables.references[ids[0]].route.unwrap().session;
    let byte_count = network.endpoints[CALLEE].0.update_link(session, |link| link.count_message_bytes()).unwrap();
    assert!(byte_count < ids.len() * LONE_CERTIFICATE_BYTES / 2, "{byte_count} bytes");
}

#[test]
fn keep_the_grant_revoker_and_fence_of_each_member() {
    let mut network = Network::new(&Config::default());
    let [plain, restricted, revocable, busy] = network.obtain_references();
    network.start_call(busy, OutgoingCall::default());
    let earlier_request = network.take_request(HOST).unwrap();
    let revoker = network.endpoints[CALLER].create_revoker();
    let (ids, byte_count) = network.give_references(vec![
        plain.into(),
        Gift { grant: Grant::new().methods(["read"]), ..restricted.into() },
        Gift { revokers: vec![revoker], ..revocable.into() },
        busy.into(),
    ]);
    assert!(byte_count < 3 * LONE_CERTIFICATE_BYTES, "{byte_count} bytes");
    assert_eq!(network.call_received(&ids, "write"), network.get_object_numbers(&[plain, revocable]));

    network.endpoints[HOST].request(earlier_request.id).finish(Ok(OutgoingMessage::default()));
    assert_eq!(network.call_received(&[], "read"), network.get_object_numbers(&[busy]));
    network.endpoints[CALLER].revoke(revoker);
    network.take_events(CALLER);
    assert_eq!(network.call_received(&ids, "read"), network.get_object_numbers(&[plain, restricted, busy]));
    assert_eq!(network.poll_received(ids[2]), Poll::Ready(Err(ReferenceError::Revoked)));
}

#[test]
fn present_a_lazy_member_only_when_it_is_used() {
    let mut network = Network::new(&Config::default());
    let sources = network.obtain_references::<5>();
    let create_gift = |index: usize| Gift { is_lazy: index != 2, ..sources[index].into() };
    let (ids, _) = network.give_references((0..5).map(create_gift).collect());
    let count_accepted = |network: &Network| network.endpoints[HOST].statistics().counters.certificates_accepted;
    assert_eq!(count_accepted(&network), 1);
    network.endpoints[CALLEE].reference(ids[0]).release();
    assert_eq!(network.call_received(&ids[3..], "read"), network.get_object_numbers(&sources[3..]));
    assert_eq!((count_accepted(&network), network.poll_received(ids[1])), (3, Poll::Pending));
}

#[test]
fn start_a_session_with_the_certificate_of_a_sibling() {
    let mut network = Network::new(&Config::default());
    let sources = network.obtain_references::<2>();
    let (ids, _) = network.give_references(sources.map(|id| Gift { is_lazy: true, ..id.into() }).into());
    assert_eq!(network.call_received(&ids[1..], "read"), network.get_object_numbers(&sources[1..]));
}

#[test]
fn refuse_only_the_member_that_is_altered_or_repeated() {
    type Alteration = fn(&mut [Member]);
    let alterations: [(Alteration, _); 6] = [
        (|siblings| siblings[0].object_number = siblings[1].object_number, ReferenceError::InvalidCertificate),
        (|siblings| siblings[0].reference = siblings[1].reference, ReferenceError::InvalidCertificate),
        (|siblings| siblings[0].serial.0 += 100, ReferenceError::InvalidCertificate),
        (|siblings| siblings[0].grant = Grant::new(), ReferenceError::InvalidCertificate),
        (|siblings| siblings[0].mac = siblings[1].mac, ReferenceError::InvalidCertificate),
        (|_| {}, ReferenceError::AlreadyRedeemed),
    ];
    for (alter, error) in alterations {
        let mut network = Network::new(&Config::default());
        let mut group = network.issue_group::<3>();
        alter(&mut group.siblings);
        if error == ReferenceError::AlreadyRedeemed {
            group.siblings[0] = group.clone_member(0);
        }
        let descriptors = vec![describe_group(group, &[1, 2]), Descriptor::Sibling, Descriptor::Sibling];
        let ids = network.send_descriptors(descriptors).unwrap();
        let results = Vec::from_iter(ids.iter().map(|&id| network.poll_received(id)));
        assert_eq!(results, [Ok(()), Err(error), Ok(())].map(Poll::Ready));
    }
}

#[test]
fn refuse_every_member_that_another_node_presents() {
    let mut network = Network::new(&Config::default());
    let CertificateGroup { first: Certificate { claims, mac, .. }, siblings } = network.issue_group::<3>();
    let [own] = network.obtain_references();
    let (reference, start_window) = (ReferenceNumber(100), Duration::from_secs(1));
    let frame = RedeemFrame { reference, claims: Box::new(claims), mac, start_window, siblings: Siblings(siblings) };
    network.send_frame(CALLER, network.find_route(own).session, &ExportFrame::Redeem(frame));
    network.take_events(HOST);
    let counters = network.endpoints[HOST].statistics().counters;
    assert_eq!((counters.certificates_accepted, counters.certificates_refused), (0, 3));
}

#[test]
fn end_a_session_whose_siblings_exceed_the_reference_numbers() {
    let mut network = Network::new(&Config::default());
    let CertificateGroup { first: Certificate { claims, mac, .. }, siblings } = network.issue_group::<2>();
    let [own] = network.obtain_references();
    let (reference, start_window) = (ReferenceNumber(u64::MAX - 1), Duration::ZERO);
    let frame = RedeemFrame { reference, claims: Box::new(claims), mac, start_window, siblings: Siblings(siblings) };
    network.send_frame(CALLER, network.find_route(own).session, &ExportFrame::Redeem(frame));
    network.take_events(CALLER);
    let result = network.endpoints[CALLER].reference(own).poll_ready();
    assert!(matches!(result, Poll::Ready(Err(ReferenceError::Session(SessionError::ProtocolViolation(_))))));
}

#[test]
fn fail_the_members_of_a_group_with_a_false_offset() {
    // The offsets name the group itself, another kind of descriptor, the sibling of an earlier group, and nothing.
    for offset in [0, 1, 2, 4, usize::MAX] {
        let mut network = Network::new(&Config::default());
        let [valid, invalid] = [(); 2].map(|()| network.issue_group::<2>());
        let (broken, siblings) = (Descriptor::Broken(ReferenceError::Revoked), [(); 2].map(|()| Descriptor::Sibling));
        let descriptors = [describe_group(valid, &[3]), describe_group(invalid, &[offset]), broken];
        let ids = network.send_descriptors(descriptors.into_iter().chain(siblings).collect()).unwrap();
        let results = ids.iter().map(|&id| network.poll_received(id).map(|result| result.is_ok()));
        assert_eq!(Vec::from_iter(results), [true, false, false, true, false].map(Poll::Ready), "offset={offset}");
    }
}

#[test]
fn reject_a_message_whose_siblings_lack_descriptors_or_offsets() {
    let group = Network::new(&Config::default()).issue_group::<3>();
    for (offsets, sibling_count, is_valid) in
        [(&[1, 2][..], 2, true), (&[1, 2], 1, false), (&[1, 2], 3, false), (&[1], 1, false), (&[1, 1], 2, false)]
    {
        let ExportFrame::Call(mut frame) = create_call_frame(ReferenceNumber(2), 0) else { unreachable!() };
        frame.message.references.push(describe_group(group.clone(), offsets));
        frame.message.references.extend((0..sibling_count).map(|_| Descriptor::Sibling));
        let mut bytes = Vec::new();
        encode_with_prefix(&ExportFrame::Call(frame), &mut bytes);
        assert_eq!(Frame::decode_with_prefix(&mut &bytes[..]).is_ok(), is_valid, "{offsets:?} {sibling_count}");
    }
}

#[test]
fn resolve_a_promise_with_the_first_of_several_references_to_one_host() {
    let mut network = Network::new(&Config::default());
    let sources = [(); 3].map(|()| network.obtain_reference(CALLEE, HOST));
    let (promise, request) = network.create_promise();
    let message = OutgoingMessage { references: sources.map(Gift::from).into(), ..OutgoingMessage::default() };
    network.endpoints[CALLEE].request(request.id).finish(Ok(message));
    let find_result = |event| if let Event::CallEnded { result, .. } = event { result.ok() } else { None };
    let ids = network.take_events(CALLER).into_iter().find_map(find_result).unwrap().references;
    assert_eq!(ids[0], promise);
    for (id, source) in ids.into_iter().zip(sources) {
        assert_eq!(network.endpoints[CALLER].reference(id).poll_ready(), Poll::Ready(Ok(())));
        let expected = network.endpoints[CALLEE].reference(source).object_id();
        assert_eq!(network.endpoints[CALLER].reference(id).object_id(), expected);
    }
}

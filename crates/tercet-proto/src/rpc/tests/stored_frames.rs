//! The bytes of every frame, as release 0.3.0 encodes them. A later release may only append to them.

use super::*;
use crate::identity::Incarnation;
use crate::packet::{self, Ack, ConnectionSignal, SegmentHeader};
use crate::rpc::certificate::Claims;
use crate::rpc::certificate_group::{CertificateGroup, Member, Siblings};
use crate::rpc::frame::{
    CallUpdate, CredentialFrame, CredentialIdentifier, Frame, IssueHistory, NumberBlock, RedeemFrame, RevokedSerials,
    encode_with_prefix,
};
use crate::rpc::ids::{DependencyRelease, Fence, PlaceholderNumber, RevokerId, Serial};
use crate::rpc::message::{Descriptor, GroupDescriptor};

/// One line of hexadecimal bytes for each frame of [`encode_rpc_frames`] and then of [`encode_packet_frames`].
const STORED_FRAMES: &str = include_str!("frames-0.3.0.txt");

const REFERENCE: ReferenceNumber = ReferenceNumber(300);
const CALL: CallName = CallName { reference: REFERENCE, position: Position(2) };
const TIMEOUT: Duration = Duration::from_secs(3);
const LIMIT: LimitError = LimitError { limit: Limit::BufferedBytes, requested: 5, maximum: 4 };

fn create_time(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

fn create_certificate() -> Box<Certificate> {
    let claims = Claims {
        object: ObjectId { host: NodeId::from_bytes([1; 32]), incarnation: Incarnation([2; 8]), number: 3 },
        issuer: SessionId(4),
        reference: REFERENCE.into(),
        recipient: NodeId::from_bytes([5; 32]),
        serial: Serial(6),
        fence: Fence { end: Position(7), is_conditional: true },
        issued_at: create_time(8),
        ttl: TIMEOUT,
        grant: Grant::new().methods(["read"]).lifetime(2 * TIMEOUT),
        revokers: vec![RevokerId(9)],
        expected_delay: Duration::from_millis(10),
    };
    let addresses = ["192.0.2.1:7400", "[2001:db8::1]:7400", "shard.example:7400"].map(|text| text.parse().unwrap());
    Box::new(Certificate { claims, mac: [11; 32], addresses: addresses.to_vec().into(), wormhole: vec![12, 13] })
}

fn create_descriptors() -> Vec<Descriptor> {
    vec![
        Descriptor::Certificate { certificate: create_certificate(), lazy_since: Some(create_time(1)) },
        Descriptor::Hosted { reference: REFERENCE, object_number: 2 },
        Descriptor::Placeholder { number: PlaceholderNumber(3), certificate: Some(create_certificate()) },
        Descriptor::Broken(ReferenceError::Revoked),
        Descriptor::Promise,
    ]
}

fn list_export_frames() -> Vec<ExportFrame<'static>> {
    let (certificates, dependency_release) =
        (IssuedCertificates { count: 1, last_expiry: create_time(2) }, DependencyRelease::NONE);
    let ExportFrame::Call(mut call) = create_call_frame(REFERENCE, 1) else { unreachable!() };
    (call.method, call.made_at, call.metadata) = ("read", create_time(4), b"metadata");
    (call.flags, call.promise) = (CallFlags::from_bits_retain(0b10_1001), Some(ReferenceNumber(6)));
    (call.message.references, call.message.payload) = (create_descriptors(), Payload::Inline(b"payload"));
    let serials = RevokedSerials(vec![NumberBlock { index: 1, bitmap: 2 }]);
    let claims = Box::new(create_certificate().claims);
    let mut frames = vec![
        ExportFrame::Lookup { reference: REFERENCE, publication: [1; 16], proof: [2; 32] },
        ExportFrame::Redeem(RedeemFrame {
            reference: REFERENCE,
            claims,
            mac: [1; 32],
            start_window: TIMEOUT,
            siblings: Default::default(),
        }),
        ExportFrame::Call(call),
        ExportFrame::Skip(CALL),
        ExportFrame::Release { reference: REFERENCE, certificates },
        ExportFrame::Accept(REFERENCE),
        ExportFrame::Revoke { revoker: RevokerId(1), last_expiry: create_time(2), serials },
        ExportFrame::KeepOpen(true),
        ExportFrame::HostFailed(NodeId::from_bytes([1; 32])),
        ExportFrame::Issued(IssueHistory(vec![certificates])),
        ExportFrame::RequestResolve(PlaceholderNumber(1)),
        ExportFrame::Wormhole { reference: REFERENCE, serial: Serial(1), bytes: b"sealed" },
        ExportFrame::Decide { call: CALL, is_skipped: true, dependency_release, last_expiry: create_time(1) },
        ExportFrame::Truncate(CALL),
    ];
    let updates = [
        CallUpdate::Cancel,
        CallUpdate::Expire,
        CallUpdate::Detach,
        CallUpdate::SetTimeout(TIMEOUT),
        CallUpdate::RetractSkip,
        CallUpdate::Await,
        CallUpdate::ReleaseDependents(dependency_release),
        CallUpdate::CheckRetention(TIMEOUT),
    ];
    frames.extend(updates.map(|update| ExportFrame::UpdateCall { call: CALL, update }));
    frames
}

fn list_import_frames() -> Vec<ImportFrame<'static>> {
    let (placeholder, host) = (PlaceholderNumber(1), NodeId::from_bytes([2; 32]));
    let message = Message { references: Vec::new(), stream_count: 1, payload: Payload::Channel { length: 100_000 } };
    let interface = "Shard".to_owned();
    let reason = RejectReason::Expired { timeout: TIMEOUT, blocked_by: Some("read".into()) };
    vec![
        ImportFrame::Confirm {
            reference: REFERENCE,
            object_number: 2,
            is_open: true,
            interface,
            has_imports: false,
            wait: None,
        },
        ImportFrame::Break { reference: REFERENCE, error: LIMIT.into(), first_unstarted: Some(Position(1)) },
        ImportFrame::RequestAccept(REFERENCE),
        ImportFrame::Reply { call: CALL, resolves_promise: true, message, report: None },
        ImportFrame::Failure {
            report: None,
            call: CALL,
            error: CallError::OutcomeUnknown(UnknownReason::HandlerPanicked("cause".into())),
        },
        ImportFrame::Dropped { call: CALL, reason, stops_queue: true },
        ImportFrame::Blocked { call: CALL, method: "read".into() },
        ImportFrame::Revoked(RevokerId(1)),
        ImportFrame::Resolve { placeholder, descriptor: Descriptor::Promise },
        ImportFrame::Draining,
        ImportFrame::Name("shard".into()),
        ImportFrame::Overdue { call: CALL, timeout: TIMEOUT, is_for_gift: true },
        ImportFrame::SilentHost { placeholder, host },
        ImportFrame::DialBack(SessionId(1)),
    ]
}

fn list_stream_frames() -> Vec<StreamFrame> {
    let channel = ChannelId(1);
    vec![
        StreamFrame::End { channel, length: 2 },
        StreamFrame::Abort { channel, error: StreamError::Aborted("cause".into()) },
        StreamFrame::Blocked { channel, offset: 2, expected_length: Some(3) },
        StreamFrame::Credit { channel, limit: 2 },
        StreamFrame::Stop { first_channel: channel, count: 2, error: StreamError::Timeout { timeout: TIMEOUT } },
        StreamFrame::ExtraCredit(1),
        StreamFrame::PayloadsQueued(LIMIT),
        StreamFrame::SetTimeout { channel, is_upload: false, timeout: TIMEOUT },
        StreamFrame::Queued { first_channel: channel, count: 2, is_sender: false, duration: TIMEOUT },
        StreamFrame::Progress { channel, time: create_time(2) },
        StreamFrame::Parked(channel),
    ]
}

fn encode_rpc_frames() -> Vec<Vec<u8>> {
    let export_frames = list_export_frames().into_iter().map(|frame| frame.encode_to_vec());
    let import_frames = list_import_frames().into_iter().map(|frame| frame.encode_to_vec());
    export_frames.chain(import_frames).chain(list_stream_frames().iter().map(Wire::encode_to_vec)).collect()
}

fn encode_packet_frames() -> Vec<Vec<u8>> {
    use ConnectionSignal::*;
    use packet::Frame::*;
    let frames = [
        Padding,
        Data(SegmentHeader { channel: ChannelId(1), offset: 2, length: 3 }),
        Ack(self::Ack { channel: ChannelId(1), offset: 2, gap: 3 }),
        Ping(1),
        Pong(1),
        KeepAlive,
        Close(SessionError::Evicted),
        DeferAck,
        ImmediateAck,
        SizeProbe(1),
        Progress,
        LinkCount(1),
        Congested,
    ];
    let signals = [SlotRequest, SlotRefusal, SlotGrant, DialRequest, DialFailed].map(Connection);
    frames.iter().chain(&signals).map(Wire::encode_to_vec).collect()
}

/// Returns the stored RPC frames and the stored packet frames.
fn load_stored_frames() -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    let decode_line = |line: &str| data_encoding::HEXLOWER.decode(line.as_bytes()).unwrap();
    let mut rpc_frames: Vec<_> = STORED_FRAMES.lines().map(decode_line).collect();
    let packet_frames = rpc_frames.split_off(encode_rpc_frames().len());
    (rpc_frames, packet_frames)
}

#[test]
fn encode_frames_that_start_with_the_stored_bytes() {
    let (rpc_frames, packet_frames) = load_stored_frames();
    for (bytes, stored) in encode_rpc_frames().iter().zip(rpc_frames) {
        assert!(bytes.starts_with(&stored), "{bytes:02x?} does not start with {stored:02x?}");
    }
    // These have no length, so nothing can be appended.
    assert_eq!(encode_packet_frames(), packet_frames);
}

#[test]
fn encode_the_frames_of_preemption_as_stored() {
    let frames = [StreamFrame::Preempt(ChannelId(7)), StreamFrame::Reopen(ChannelId(7))];
    assert_eq!(frames.map(|frame| frame.encode_to_vec()), [[45, 7], [46, 7]]);
}

#[test]
fn encode_the_frames_of_pacing_as_stored() {
    assert_eq!(StreamFrame::PacedCredit { channel: ChannelId(7), limit: 2, rate: 3 }.encode_to_vec(), [47, 7, 2, 3]);
    assert_eq!(packet::Frame::Retransmitted(2).encode_to_vec(), [17, 1, 2]);
}

#[test]
fn decode_the_stored_frames() {
    let (rpc_frames, packet_frames) = load_stored_frames();
    for (stored, expected) in rpc_frames.iter().zip(encode_rpc_frames()) {
        let prefixed = [&(stored.len() as u32).to_be_bytes()[1..], stored].concat();
        let mut bytes = Vec::new();
        match Frame::decode_with_prefix(&mut &prefixed[..]) {
            Ok(Some(Frame::Export(frame))) => encode_with_prefix(&frame, &mut bytes),
            Ok(Some(Frame::Import(frame))) => encode_with_prefix(&frame, &mut bytes),
            Ok(Some(Frame::Stream(frame))) => encode_with_prefix(&frame, &mut bytes),
            _ => panic!("{stored:02x?} is not decoded"),
        }
        assert_eq!(bytes[3..], expected);
    }
    for stored in packet_frames {
        assert_eq!(packet::Frame::decode_exact(&stored).map(|frame| frame.encode_to_vec()), Ok(stored));
    }
}

#[test]
fn encode_the_stored_bytes_of_a_report_of_progress() {
    assert_eq!(ImportFrame::Progress(CALL).encode_to_vec(), [110, 0xac, 2, 2]);
}

#[test]
fn keep_the_bytes_of_certificate_groups() {
    let Certificate { claims, mac, .. } = *create_certificate();
    let siblings = vec![Member::new(claims.clone(), mac)];
    let group = CertificateGroup { first: *create_certificate(), siblings: siblings.clone() };
    let group = Box::new(GroupDescriptor { group, lazy_since: Some(create_time(1)), offsets: vec![1] });
    let message = Message { references: vec![Descriptor::Group(group), Descriptor::Sibling], ..create_message(0) };
    let (claims, siblings) = (Box::new(claims), Siblings(siblings));
    let redeem = RedeemFrame { reference: REFERENCE, claims, mac, start_window: TIMEOUT, siblings };
    let lines = [message.encode_to_vec(), redeem.encode_to_vec()].map(|bytes| data_encoding::HEXLOWER.encode(&bytes));
    for (line, stored) in lines.iter().zip(include_str!("certificate-groups.txt").split('\n')) {
        assert!(line.starts_with(stored) && !stored.is_empty(), "{line} does not start with {stored}");
    }
}

#[test]
fn keep_the_bytes_of_traffic_classes() {
    use crate::rpc::classes::{ClassNames, StoredClasses, TaggedReference};
    let tag = crate::traffic_class::ClassTag::new("interactive");
    assert_eq!(ImportFrame::SelectableClasses(ClassNames(vec!["a".into()])).encode_to_vec(), [112, 1, 1, b'a']);
    assert_eq!(ImportFrame::Class { reference: REFERENCE, index: 3 }.encode_to_vec(), [113, 172, 2, 3]);
    assert_eq!(TaggedReference::new(REFERENCE, tag).encode_to_vec(), [172, 130, 128, 128, 128, 128, 128, 172, 251, 1]);
    assert_eq!(StoredClasses { class: tag, selectable: vec![tag] }.encode_to_vec(), [216, 246, 3, 1, 216, 246, 3]);
}

#[test]
fn keep_the_bytes_of_restoration() {
    let credential =
        CredentialFrame { identifier: vec![1], key: [2; 32], fingerprint: [3; 8], generation: 4, lifetime: TIMEOUT };
    let expected = [&[97, 1, 1][..], &[2; 32], &[3; 8], &[4, 0xc0, 0x8d, 0xb7, 1]].concat();
    assert_eq!(ImportFrame::RestoreCredential(Box::new(credential)).encode_to_vec(), expected);
    assert_eq!(ImportFrame::RestoreToken { reference: REFERENCE, token: &[5] }.encode_to_vec(), [98, 0xac, 2, 1, 5]);
    assert_eq!(ExportFrame::Restore { reference: REFERENCE, token: &[5] }.encode_to_vec(), [64, 0xac, 2, 1, 5]);
    assert_eq!(ExportFrame::Expedite { reference: REFERENCE, token: &[5] }.encode_to_vec(), [66, 0xac, 2, 1, 5]);
    assert_eq!(CredentialIdentifier::Restoration(vec![1]).encode_to_vec(), [2, 1, 1]);
}

#[test]
fn keep_the_bytes_of_planned_restarts() {
    assert_eq!(ImportFrame::Restarting { attempt: 2, has_record: true }.encode_to_vec(), [99, 2, 1]);
    assert_eq!(ImportFrame::RestartCancelled.encode_to_vec(), [100]);
    assert_eq!(ExportFrame::Suspended { attempt: 2, may_give: false }.encode_to_vec(), [65, 2, 0]);
    assert_eq!(SessionError::Restarted.encode_to_vec(), [16, 0]);
}

//! Signatures of the endpoint, until `tercet-proto` exports it.
#![allow(unused, missing_docs, clippy::all)]
pub use ::tercet_proto::*;
use bytes::{Bytes, BytesMut};
use std::{net::SocketAddr, task::Poll, time::Duration};
pub struct Endpoint;
pub struct HandshakeJob;
pub struct HandshakeOutput;
pub struct Record;
#[derive(Default)]
pub struct RecordReader(BytesMut);
impl HandshakeJob {
    pub fn run(self) -> HandshakeOutput {
        unimplemented!()
    }
}
impl Record {
    pub fn seal(self, _: &mut Vec<u8>) -> &[u8] {
        unimplemented!()
    }
}
impl RecordReader {
    pub fn prepare_buffer(&mut self) -> &mut BytesMut {
        unimplemented!()
    }
    pub fn decrypt(&mut self) {}
    pub fn shrink(&mut self) {}
}
impl Endpoint {
    pub fn new(_: NodeKey, _: Vec<Address>, _: Config, _: [u8; 32], _: Time) -> Result<Self, ConfigError> {
        unimplemented!("the endpoint is not integrated yet")
    }
    pub fn set_time(&mut self, now: Time) {
        unimplemented!()
    }
    pub fn poll_timeout(&mut self) -> Option<Time> {
        unimplemented!()
    }
    pub fn handle_timeout(&mut self) {
        unimplemented!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        unimplemented!()
    }
    pub fn create_object(&mut self) -> (ObjectKey, ReferenceId) {
        unimplemented!()
    }
    pub fn publish(&mut self, name: &str, gift: Gift) -> Result<Uri, ReferenceError> {
        unimplemented!()
    }
    pub fn unpublish(&mut self, name: &str) -> bool {
        unimplemented!()
    }
    pub fn connect(&mut self, uri: &Uri) -> ReferenceId {
        unimplemented!()
    }
    pub fn redeem(&mut self, certificate: Certificate) -> ReferenceId {
        unimplemented!()
    }
    pub fn issue_certificate(&mut self, gift: &Gift, recipient: NodeId) -> Poll<Result<Certificate, ReferenceError>> {
        unimplemented!()
    }
    pub fn poll_reference(&self, _: ReferenceId) -> Poll<Result<(), ReferenceError>> {
        unimplemented!()
    }
    pub fn object_id(&self, _: ReferenceId) -> Option<ObjectId> {
        unimplemented!()
    }
    pub fn poll_capacity(&mut self, _: ReferenceId) -> Poll<()> {
        unimplemented!()
    }
    pub fn release_reference(&mut self, _: ReferenceId) {
        unimplemented!()
    }
    pub fn create_revoker(&mut self) -> RevokerId {
        unimplemented!()
    }
    pub fn revoke(&mut self, _: RevokerId) {
        unimplemented!()
    }
    pub fn release_revoker(&mut self, _: RevokerId) {
        unimplemented!()
    }
    pub fn start_call(
        &mut self,
        target: ReferenceId,
        call: OutgoingCall,
    ) -> Result<(CallId, Option<ReferenceId>), RejectReason> {
        unimplemented!()
    }
    pub fn create_broken_reference(&mut self, error: ReferenceError) -> ReferenceId {
        unimplemented!()
    }
    pub fn set_call_timeout(&mut self, _: CallId, _: Duration) {
        unimplemented!()
    }
    pub fn cancel_call(&mut self, _: CallId) {
        unimplemented!()
    }
    pub fn unblock_queue(&mut self, _: RequestId) {
        unimplemented!()
    }
    pub fn finish_request(&mut self, _: RequestId, _: Result<OutgoingMessage, RequestError>) {
        unimplemented!()
    }
    pub fn create_stream(&mut self) -> StreamId {
        unimplemented!()
    }
    pub fn poll_stream_capacity(&mut self, _: StreamId) -> Poll<Result<usize, StreamError>> {
        unimplemented!()
    }
    pub fn write_stream(&mut self, _: StreamId, chunk: &mut Bytes) -> Poll<Result<(), StreamError>> {
        unimplemented!()
    }
    pub fn finish_stream(&mut self, _: StreamId, _: Result<(), String>) {
        unimplemented!()
    }
    pub fn read_stream(&mut self, _: StreamId) -> Poll<Result<Option<Bytes>, StreamError>> {
        unimplemented!()
    }
    pub fn close_stream(&mut self, _: StreamId) {
        unimplemented!()
    }
    pub fn statistics(&self) -> Statistics {
        unimplemented!()
    }
    pub fn list_peers(&self) -> Vec<PeerStatistics> {
        unimplemented!()
    }
    pub fn evict(&mut self, _: NodeId) -> usize {
        unimplemented!()
    }
    pub fn start_shutdown(&mut self) {
        unimplemented!()
    }
    pub fn is_drained(&self) -> bool {
        unimplemented!()
    }
    pub fn close(&mut self) {
        unimplemented!()
    }
    pub fn is_closed(&self) -> bool {
        unimplemented!()
    }
    pub fn handle_datagram(&mut self, source: SocketAddr, datagram: &mut [u8]) {
        unimplemented!()
    }
    pub fn poll_datagram(&mut self, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        unimplemented!()
    }
    pub fn poll_handshake(&mut self) -> Option<HandshakeJob> {
        unimplemented!()
    }
    pub fn finish_handshake(&mut self, _: HandshakeOutput) {
        unimplemented!()
    }
    pub fn poll_io_event(&mut self) -> Option<IoEvent> {
        unimplemented!()
    }
    pub fn accept_connection(&mut self, source: SocketAddr) -> Option<ConnectionId> {
        unimplemented!()
    }
    pub fn handle_connected(&mut self, _: ConnectionId) {
        unimplemented!()
    }
    pub fn handle_disconnected(&mut self, _: ConnectionId) {
        unimplemented!()
    }
    pub fn handle_records(&mut self, _: ConnectionId, reader: &mut RecordReader) {
        unimplemented!()
    }
    pub fn poll_record(&mut self, _: ConnectionId) -> Option<Record> {
        unimplemented!()
    }
    pub fn handle_resolved(&mut self, _: SessionId, _: Vec<SocketAddr>) {
        unimplemented!()
    }
}

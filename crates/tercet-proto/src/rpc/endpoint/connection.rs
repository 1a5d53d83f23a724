//! The driver's operations on a connection.

use crate::rpc::partition::Partition;
use crate::*;

/// The operations on one TCP connection.
pub struct ConnectionHandle<'a> {
    pub(super) partition: &'a mut Partition,
    pub(super) id: ConnectionId,
}

impl ConnectionHandle<'_> {
    /// Reports that [`IoEvent::Connect`] succeeded.
    pub fn handle_connected(&mut self) {
        self.partition.transport.handle_connected(self.id);
    }

    /// Reports a failed dial, an I/O error or the end of a connection.
    pub fn handle_disconnected(&mut self) {
        self.partition.transport.handle_disconnected(self.id);
    }

    /// Reports that the peer's machine refused the dial of [`IoEvent::Connect`].
    pub fn handle_dial_refused(&mut self) {
        self.partition.transport.handle_dial_refused(self.id);
    }

    /// Handles the complete packets in a connection's reader.
    pub fn handle_records(&mut self, reader: &mut RecordReader) {
        while self.partition.transport.handle_record(self.id, reader) {
            self.partition.run_tasks();
        }
    }

    /// Returns the next packets of a connection. Call it only once the previous ones are written.
    pub fn poll_record(&mut self) -> Option<Record> {
        self.partition.transport.poll_record(self.id)
    }
}

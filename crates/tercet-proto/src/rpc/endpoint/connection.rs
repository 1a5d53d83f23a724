//! The driver's operations on a connection.

use crate::link::LinkHandle;
use crate::packet::Source;
use crate::record::{ReceivedPacket, RecordPacket};
use crate::rpc::partition::Partition;
use crate::wire::Malformed;
use crate::*;

/// The operations on one TCP connection.
pub struct ConnectionHandle<'a> {
    pub(super) partition: &'a mut Partition,
    pub(super) id: ConnectionId,
}

impl ConnectionHandle<'_> {
    /// Reports that [`IoEvent::Connect`] succeeded.
    pub fn handle_connected(&mut self) {
        let transport = &mut self.partition.transport;
        transport.pool.mark_connected(transport.now, self.id);
        self.update_link(|link, id| link.handle_connected(id));
    }

    /// Reports a failed dial, an I/O error or the end of a connection. `is_refused`: the peer's machine refused the dial.
    pub fn handle_disconnected(&mut self, is_refused: bool) {
        self.partition.run_tasks();
        if let Some(key) = self.partition.transport.pool.remove(self.id) {
            self.partition.update_link(key, |link| link.detach_connection(self.id, is_refused));
        }
    }

    /// Handles the complete packets in a connection's reader. Returns false if they have only extended a stream, so that
    /// [`Endpoint::poll_ready_stream`] is the only poll that cannot wait for the timeout of an earlier one.
    pub fn handle_records(&mut self, reader: &mut RecordReader) -> bool {
        self.partition.run_tasks();
        let channel = reader.find_bulk_channel();
        while self.handle_record(reader) {
            self.partition.run_tasks();
        }
        let Some((channel, key)) = channel.zip(self.partition.transport.pool.find_session(self.id)) else {
            return true;
        };
        let can_defer_poll = self.partition.with_session(key, |session| {
            session.context.streams.is_incoming_stream(channel) && session.can_defer_poll()
        });
        can_defer_poll != Some(true)
    }

    /// Returns the next packets of a connection. Call it only once the previous ones are written.
    pub fn poll_record(&mut self) -> Option<Record> {
        let packet = self.partition.transport.pool.pop_packet(self.id);
        let record = packet.map(|packet| RecordPacket::Encoded(packet).into());
        let record = record.or_else(|| self.update_link(|link, id| link.poll_record(id))?);
        let transport = &mut self.partition.transport;
        match &record {
            Some(record) => {
                transport.counters.bytes_sent += record.len() as u64;
                transport.pool.record_traffic(transport.now, self.id);
            }
            None => transport.pool.clear_writable(self.id),
        }
        record
    }

    /// Reports that the kernel has retransmitted `byte_count` further bytes. See [`Record::is_scheduled`].
    pub fn record_retransmissions(&mut self, byte_count: u64) {
        self.update_link(|link, _| link.record_retransmissions(byte_count));
    }

    /// Handles the next packet in `reader`, and returns whether there may be another.
    fn handle_record(&mut self, reader: &mut RecordReader) -> bool {
        self.update_link(|link, _| link.get()?.receive_key().map(|key| reader.set_key(key)));
        let transport = &mut self.partition.transport;
        let Some(packet) = reader.pop_packet().transpose() else {
            transport.pool.mark_answered(transport.now, self.id);
            if let length @ 1.. = reader.count_partial_bytes() {
                self.update_link(|link, id| link.record_partial_packet(id, length));
            }
            return false;
        };
        let length = packet.as_ref().map_or(0, ReceivedPacket::len);
        let Some(address) = transport.pool.record_traffic(transport.now, self.id) else { return false };
        let source = Source::connection(address, self.id);
        transport.counters.bytes_received += length as u64;
        let result = packet.and_then(|packet| match packet {
            ReceivedPacket::Encoded(mut packet) => {
                self.partition.handle_packet(source, &mut packet, &mut Default::default())
            }
            ReceivedPacket::Plaintext(header, bytes) => self
                .partition
                .update_link_by_id(header.session, |link| link.handle_plaintext(source, header, &bytes, Some(&bytes)))
                .ok_or(Malformed)?,
        });
        if result.is_err() {
            self.partition.transport.counters.packets_dropped += 1;
            match self.partition.transport.pool.is_rejected(self.id) {
                // The peer does not know yet that its large packets lack a session. An abort would discard the `Reset`.
                true => reader.discard_input(),
                false => self.partition.transport.pool.abort(self.id),
            }
        }
        result.is_ok()
    }

    /// Applies `change` to the link of the connection's session, if it has one.
    fn update_link<T>(&mut self, change: impl FnOnce(&mut LinkHandle, ConnectionId) -> T) -> Option<T> {
        let key = self.partition.transport.pool.find_session(self.id)?;
        self.partition.update_link(key, |link| change(link, self.id))
    }
}

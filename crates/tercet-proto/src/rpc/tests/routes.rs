//! The IP addresses, names and connections of a [`Network`]. Every IP address reaches the endpoint of its port.

use super::*;

#[derive(Default)]
pub(super) struct Routes {
    /// The last byte of each endpoint's source address, unless that is 127.0.0.1.
    pub source_ips: [Option<u8>; 3],
    /// The last bytes of the addresses that drop packets, and of those that reject them.
    pub silent_ips: Vec<u8>,
    pub rejected_ips: Vec<u8>,
    /// Drops the packets for one port only.
    pub silent_address: Option<SocketAddr>,
    pub refuses_dials: bool,
    /// The last bytes of the addresses of every name.
    pub named_ips: Vec<u8>,
    pub resolution_count: usize,
    /// What `Network::unreachable` has not received, with its source.
    pub lost_datagrams: Vec<(SocketAddr, Vec<u8>)>,
    /// Otherwise no dial succeeds.
    pub has_tcp: bool,
    connections: Vec<[Socket; 2]>,
}

struct Socket {
    index: usize,
    id: ConnectionId,
    reader: RecordReader,
}

pub(super) fn create_ip_address(ip: u8, index: usize) -> SocketAddr {
    ([127, 0, 0, ip], create_address(index).port()).into()
}

fn has_ip(ips: &[u8], address: SocketAddr) -> bool {
    ips.iter().any(|&ip| create_ip_address(ip, 0).ip() == address.ip())
}

impl Routes {
    pub fn get_source(&self, index: usize) -> SocketAddr {
        create_ip_address(self.source_ips[index].unwrap_or(1), index)
    }

    pub fn is_rejected(&self, address: SocketAddr) -> bool {
        has_ip(&self.rejected_ips, address)
    }

    pub fn is_dead(&self, address: SocketAddr) -> bool {
        self.is_rejected(address) || has_ip(&self.silent_ips, address) || self.silent_address == Some(address)
    }
}

impl Network {
    pub(super) fn route_event(&mut self, index: usize, event: &IoEvent) {
        match *event {
            IoEvent::Resolve { session, port, .. } if !self.routes.named_ips.is_empty() => {
                self.routes.resolution_count += 1;
                let addresses = self.routes.named_ips.iter().map(|&ip| create_ip_address(ip, usize::from(port - 1)));
                self.endpoints[index].handle_resolved(session, addresses.collect());
            }
            IoEvent::Connect { connection, address }
                if self.routes.refuses_dials || self.routes.is_rejected(address) =>
            {
                self.endpoints[index].connection(connection).handle_disconnected(true)
            }
            IoEvent::Connect { connection, address } if self.routes.has_tcp && !self.routes.is_dead(address) => {
                self.open_connection(index, connection, usize::from(address.port() - 1))
            }
            IoEvent::Writable(id) => self.write_records(index, id),
            IoEvent::Shutdown(id) => {
                self.write_records(index, id);
                self.close_connections(|socket| (socket.index, socket.id) == (index, id));
            }
            IoEvent::Abort(id) => self.close_connections(|socket| (socket.index, socket.id) == (index, id)),
            _ => {}
        }
    }

    /// Closes the port and the connections of an endpoint, as the end of its process does.
    pub(super) fn close_port(&mut self, index: usize) {
        self.rejected = Some(index);
        self.close_connections(|socket| socket.index == index);
    }

    fn open_connection(&mut self, index: usize, id: ConnectionId, peer: usize) {
        if ![self.rejected, self.isolated].contains(&Some(peer)) && self.rejected != Some(index) {
            let peer_id = self.endpoints[peer].accept_connection(self.routes.get_source(index)).unwrap();
            let create_socket = |(index, id)| Socket { index, id, reader: RecordReader::default() };
            self.routes.connections.push([(index, id), (peer, peer_id)].map(create_socket));
            self.endpoints[index].connection(id).handle_connected();
        }
    }

    fn write_records(&mut self, index: usize, id: ConnectionId) {
        let is_own = |socket: &Socket| (socket.index, socket.id) == (index, id);
        let Some(sockets) = self.routes.connections.iter_mut().find(|sockets| sockets.iter().any(is_own)) else {
            return;
        };
        let peer = sockets.iter_mut().find(|socket| !is_own(socket)).unwrap();
        while let Some(record) = self.endpoints[index].connection(id).poll_record() {
            if ![Some(index), Some(peer.index)].contains(&self.isolated) {
                peer.reader.prepare_buffer().extend_from_slice(record.seal(&mut Vec::new()));
                self.endpoints[peer.index].connection(peer.id).handle_records(&mut peer.reader);
                self.endpoints[peer.index].run_handshakes();
            }
        }
    }

    fn close_connections(&mut self, is_closed: impl Fn(&Socket) -> bool) {
        for socket in self.routes.connections.extract_if(.., |sockets| sockets.iter().any(&is_closed)).flatten() {
            self.endpoints[socket.index].connection(socket.id).handle_disconnected(false);
        }
    }
}

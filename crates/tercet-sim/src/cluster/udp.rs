//! A simulated UDP socket.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tercet::platform::{Datagram, DatagramSocket};
use tercet_proto::{DatagramError, Transmit};

use super::network::{Network, Port};

const BATCH_SIZE: usize = 32;

pub struct UdpSocket {
    pub network: Arc<Mutex<Network>>,
    pub port: Arc<Mutex<Port>>,
    pub node: usize,
    pub partition: usize,
}

impl DatagramSocket for UdpSocket {
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        self.port.lock().datagrams[self.partition].poll_arrival(context)
    }

    fn receive(&self, _: bool, deliver: &mut dyn FnMut(Datagram<'_>)) -> bool {
        let arrivals = std::iter::from_fn(|| self.port.lock().datagrams[self.partition].pop());
        let mut arrivals: Vec<_> = arrivals.take(BATCH_SIZE).collect();
        let batch = arrivals.iter_mut().map(|(time, (source, contents))| Datagram {
            source: *source,
            local_ip: None,
            age: time.elapsed(),
            segment_size: contents.len(),
            contents,
        });
        batch.map(deliver).count() == BATCH_SIZE
    }

    fn send(&self, transmits: &[Transmit], mut contents: &[u8]) -> usize {
        for transmit in transmits {
            let bytes = contents.split_off(..transmit.length).expect("`contents` covers all transmits");
            for datagram in bytes.chunks(transmit.segment_size) {
                if let Some((time, error)) =
                    self.network.lock().send_datagram(self.node, transmit.destination, datagram)
                {
                    self.port.lock().errors[self.partition].insert(time, (transmit.destination, error));
                }
            }
        }
        transmits.len()
    }

    fn max_segments(&self) -> usize {
        BATCH_SIZE
    }

    fn wait_for_error(&self) -> Pin<Box<dyn Future<Output = (SocketAddr, DatagramError)> + Send + '_>> {
        Box::pin(poll_fn(|context| self.port.lock().errors[self.partition].poll_pop(context)))
    }
}

//! Measures the most bytes that one core of this machine can move, for the limit of a transfer that has no link.

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    thread,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::sampler::read_thread_cpu_time;
use crate::harness::artifact::{Artifact, CHUNK_BYTES, Verifier};

/// The CPU time for which the sender runs.
const SEND_TIME: Duration = Duration::from_millis(50);
/// Longer than any sender gets in `SEND_TIME`.
const ARTIFACT: Artifact = Artifact { seed: 0, byte_count: 1 << 40 };

/// The bytes of an artifact that plain TCP moves over loopback in one second of CPU time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CoreRate {
    /// Includes generating and hashing.
    pub send_bytes_per_s: f64,
    /// Includes hashing.
    pub receive_bytes_per_s: f64,
}

pub(super) fn measure_core_rate() -> io::Result<CoreRate> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let sender = TcpStream::connect(listener.local_addr()?)?;
    let (receiver, _) = listener.accept()?;
    let receiver_thread = thread::spawn(|| receive_chunks(receiver));
    let send_bytes_per_s = send_chunks(sender)?;
    let receive_bytes_per_s = receiver_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    Ok(CoreRate { send_bytes_per_s, receive_bytes_per_s })
}

fn send_chunks(mut stream: TcpStream) -> io::Result<f64> {
    let (start, mut byte_count) = (read_thread_cpu_time(), 0);
    for chunk in ARTIFACT.generate_chunks().take_while(|_| read_thread_cpu_time() < start + SEND_TIME) {
        stream.write_all(&chunk)?;
        byte_count += chunk.len();
    }
    Ok(byte_count as f64 / (read_thread_cpu_time() - start).as_secs_f64())
}

fn receive_chunks(mut stream: TcpStream) -> io::Result<f64> {
    let (mut verifier, mut buffer) = (Verifier::new(ARTIFACT), vec![0; CHUNK_BYTES]);
    let (start, mut byte_count) = (read_thread_cpu_time(), 0);
    while let length @ 1.. = stream.read(&mut buffer)? {
        verifier.add_chunk(&buffer[..length]);
        byte_count += length;
    }
    Ok(byte_count as f64 / (read_thread_cpu_time() - start).as_secs_f64())
}

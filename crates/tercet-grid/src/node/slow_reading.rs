//! The behaviors `slow_reader` and `stop_reading`.

use std::{io, time::Duration};

use futures_util::TryStreamExt;
use rand::{SeedableRng, rngs::SmallRng};
use tercet::ByteStream;

use crate::{
    harness::{artifact::Artifact, driver::Driver},
    workload::Behavior,
};

/// Returns `stream`, the download of `artifact`, with the delays of this worker's behavior.
pub fn throttle_download(driver: &'static Driver, artifact: Artifact, stream: ByteStream) -> ByteStream {
    let Some(spec) = driver.plan().get_behavior(driver.index()) else { return stream };
    let rng = &mut SmallRng::seed_from_u64(artifact.seed);
    match (spec.behavior, &spec.bytes_per_s) {
        (Behavior::SlowReader, Some(bytes_per_s)) => {
            let bytes_per_s = bytes_per_s.sample(rng);
            delay_chunks(driver, stream, move |length| Some(Duration::from_secs_f64(length as f64 / bytes_per_s)))
        }
        (Behavior::StopReading, _) => {
            let (mut delay, mut offset) = (Some(spec.draw_delay(rng)), 0);
            delay_chunks(driver, stream, move |length| {
                offset += length as u64;
                delay.take_if(|_| offset >= artifact.byte_count / 2)
            })
        }
        _ => stream,
    }
}

/// Waits after each chunk for the time that `compute_delay` returns for its length. Fails when the load ends.
fn delay_chunks(
    driver: &'static Driver,
    stream: ByteStream,
    mut compute_delay: impl FnMut(usize) -> Option<Duration> + Send + 'static,
) -> ByteStream {
    ByteStream::from_stream(stream.and_then(move |chunk| {
        let delay = compute_delay(chunk.len());
        async move {
            if let Some(delay) = delay {
                driver.sleep_within_load(delay).await.ok_or_else(|| io::Error::other("the load has ended"))?;
            }
            Ok(chunk)
        }
    }))
}

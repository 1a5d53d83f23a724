//! The payloads, gifts, streams and certificates in arguments and results.

use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use futures::StreamExt;
use serde_json::json;
use tercet::*;
use tokio::time::sleep;

use crate::blobs;
use crate::object::{Attachments, Poison};
use crate::process::*;
use crate::references::{Held, adopt_reference, create_gift};

/// Records how far the source of a stream was read when it is dropped.
pub struct SourceOffset(u64, usize);

impl Drop for SourceOffset {
    fn drop(&mut self) {
        record!("source_drop", self.0, self.1);
    }
}

pub fn create_source(id: u64, carrier: u64, is_result: bool) -> impl futures::Stream<Item = std::io::Result<Bytes>> {
    let length = draw_between(1.0, get_setting("stream_bytes")) as usize - 1;
    let (fails, is_slow) = (draw("source_error"), draw("slow_stream"));
    record!("source", id);
    let chunk_bytes = (length / draw_between(1.0, 40.0) as usize).clamp(1, 1 << 20);
    record!("stream", id, carrier, is_result, length, fails, read_clock());
    futures::stream::unfold(Some(SourceOffset(id, 0)), move |state| async move {
        let mut state: SourceOffset = state?;
        let offset = state.1;
        if is_slow {
            sleep_between(1e3, 1e5).await;
        }
        if offset == length {
            record!("source_end", id, read_clock());
            return fails.then(|| (Err(std::io::Error::other("planned")), None));
        }
        let count = chunk_bytes.min(length - offset);
        state.1 += count;
        Some((Ok(get_pattern(id, offset, count)), Some(state)))
    })
}

pub fn create_attachments(id: u64, node: &Node, is_result: bool, depth: u32) -> (Attachments, serde_json::Value) {
    let mut attachments = Attachments::default();
    let length = match draw("large") {
        true => draw_between(4e3, get_setting("large_bytes")),
        false => draw_between(1.0, 900.0),
    };
    attachments.payload = get_pattern(id, 0, length as usize);
    let is_running = !get_globals().is_stopping.load(SeqCst);
    while is_running && depth < 3 && attachments.gifts.len() < 4 && draw(if is_result { "result_gift" } else { "gift" })
    {
        let gift_id = allocate_id();
        attachments.gifts.push((gift_id, create_gift(gift_id, id, node, is_result.then_some(u64::MAX), depth)));
    }
    for _ in 0..if is_running && depth < 2 && draw("wide") { draw_between(5.0, get_setting("wide_count")) } else { 0 } {
        let gift_id = allocate_id();
        attachments.gifts.push((gift_id, create_gift(gift_id, id, node, is_result.then_some(u64::MAX), 3)));
    }
    let stream_count = if draw("many_streams") { draw_between(2.0, 100.0) } else { u64::from(draw("stream")) };
    for _ in 0..stream_count {
        let stream_id = allocate_id();
        let stream = if fastrand::u8(..4) == 0 {
            let length = draw_between(1.0, get_setting("stream_bytes").min(1e7)) as usize - 1;
            record!("stream", stream_id, id, is_result, length, false, read_clock());
            get_pattern(stream_id, 0, length).into()
        } else {
            ByteStream::from_stream(create_source(stream_id, id, is_result))
        };
        attachments.streams.push((stream_id, stream));
    }
    if draw("messages") {
        let stream_id = allocate_id();
        let source = create_source(stream_id, id, is_result).enumerate();
        let source = source.map(|(index, item)| item.map(|chunk| (index as u64, chunk)).map_err(|e| e.to_string()));
        attachments.messages = Some((stream_id, MessageStream::from_stream(source)));
    }
    // A blob in a result would inherit the grant of the called reference.
    if is_running && !is_result && draw("blob") {
        attachments.blobs.extend(blobs::create_blob_gift());
    }
    if draw("refuse") && fastrand::u8(..3) == 0 {
        attachments.poison = Poison(fastrand::u8(1..=2));
    }
    let has_streams = !attachments.streams.is_empty() || attachments.messages.is_some();
    let details = json!({"bytes": length, "streams": has_streams, "poison": attachments.poison.0});
    (attachments, details)
}

pub async fn read_stream(id: u64, chunks: impl futures::Stream<Item = Result<Bytes, String>>) {
    let mut chunks = std::pin::pin!(chunks);
    let limit = if draw("drop_stream") { draw_between(1.0, 1e6) as usize - 1 } else { usize::MAX };
    let (mut offset, is_slow) = (0, draw("slow_stream"));
    record!("read_start", id, read_clock());
    let end = loop {
        if offset >= limit {
            break "dropped".to_owned();
        }
        if is_slow && fastrand::u8(..4) == 0 {
            sleep_between(1e3, 5e4).await;
        }
        match chunks.next().await {
            None => break "end".to_owned(),
            Some(Err(error)) => break error,
            Some(Ok(chunk)) if chunk != get_pattern(id, offset, chunk.len()) => {
                break "corrupt".to_owned();
            }
            Some(Ok(chunk)) => offset += chunk.len(),
        }
    };
    record!("read", id, read_clock(), offset, end);
}

/// `node` is present in a handler.
pub async fn receive_attachments(id: u64, attachments: Attachments, node: Option<&Node>) -> Vec<Held> {
    let Attachments { payload, gifts, mut streams, messages, certificate, blobs, .. } = attachments;
    blobs.into_iter().for_each(|(id, blob)| blobs::receive_blob(id, blob));
    let is_equal = payload == get_pattern(id, 0, payload.len());
    record!("payload", id, node.is_none(), payload.len(), is_equal);
    let gifts: Vec<Held> = gifts.into_iter().map(|(id, target)| Held::new(id, target)).collect();
    for held in &gifts {
        record!("receive", held.id, read_clock());
        adopt_reference(held.clone(), 1);
    }
    if let Some((certificate_id, text)) = certificate {
        let node = node.unwrap().clone();
        spawn_task(async move {
            if draw("late_certificate") {
                sleep(node.config().certificate_ttl.mul_f64(0.9 + 0.2 * fastrand::f64())).await;
            }
            for _ in 0..if draw("second_redemption") { 2 } else { 1 } {
                sleep_between(1.0, 1e5).await;
                if draw("delayed_certificate") {
                    sleep_between(3e5, 3e6).await;
                }
                let id = allocate_id();
                record!("redeem", id, read_clock(), certificate_id);
                let node = if fastrand::bool() { &node } else { NODE.get().unwrap() };
                adopt_reference(Held::new(id, node.redeem(text.parse().unwrap())), 1);
            }
        });
    }
    let reading = async move {
        let bytes = async {
            fastrand::shuffle(&mut streams);
            let read = |(id, stream): (u64, ByteStream)| {
                read_stream(id, stream.map(|item| item.map_err(|error| format_error(&error))))
            };
            let concurrency = [1, 4, 100][fastrand::usize(..3)];
            futures::stream::iter(streams).for_each_concurrent(concurrency, read).await;
        };
        let messages = async {
            let Some((id, stream)) = messages else { return };
            let chunks = stream.enumerate().map(|(expected, item)| match item {
                Ok((index, chunk)) if index == expected as u64 => Ok(chunk),
                Ok(_) => Err("corrupt".to_owned()),
                Err(error) => Err(format_error(&error)),
            });
            read_stream(id, chunks).await;
        };
        futures::join!(bytes, messages);
    };
    let mut reading = Box::pin(reading);
    if node.is_some() && fastrand::u8(..4) > 0 {
        reading.await;
    } else if futures::poll!(&mut reading).is_pending() {
        spawn_task(reading);
    }
    gifts
}

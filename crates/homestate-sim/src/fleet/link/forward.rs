//! Forwards the bytes of one emulated connection.

use std::{collections::VecDeque, io, sync::Arc, time::Instant};

use bytes::{Bytes, BytesMut};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    sync::watch,
};

use super::{Direction, Link, LinkState, PACKET_BYTES, STREAM_BUFFER_BYTES, ServerPath, records::RecordTracker};
use crate::fleet::timer::sleep_until;

/// Packets that take less than this to serialize are delivered together, to bound the timer load.
pub const SEGMENT_DURATION_S: f64 = 0.001;
/// The bottleneck's queue, in addition to one round trip of bytes.
const QUEUE_DURATION_S: f64 = 0.01;
const MAX_QUEUE_BYTES: usize = 4 << 20;
const IDLE_READ_BYTES: usize = 2048;

/// Runs until both ends have closed, either has failed, or `state` changes.
pub async fn run_connection(
    link: Arc<Link>,
    mut state: watch::Receiver<LinkState>,
    path: ServerPath,
    near_end: DuplexStream,
    far_end: impl AsyncRead + AsyncWrite,
) {
    let (mut near_reader, mut near_writer) = tokio::io::split(near_end);
    let (mut far_reader, mut far_writer) = tokio::io::split(far_end);
    let upload = forward_bytes(&link, &path, Direction::Upload, &mut near_reader, &mut far_writer);
    let download = forward_bytes(&link, &path, Direction::Download, &mut far_reader, &mut near_writer);
    tokio::select! {
        biased;
        _ = state.changed() => {}
        _ = futures::future::try_join(upload, download) => return,
    }
    if *state.borrow() == LinkState::Silent {
        let (mut near_sink, mut far_sink) = (tokio::io::sink(), tokio::io::sink());
        let _ = tokio::join!(
            tokio::io::copy(&mut near_reader, &mut near_sink),
            tokio::io::copy(&mut far_reader, &mut far_sink)
        );
    }
}

async fn forward_bytes(
    link: &Link,
    path: &ServerPath,
    direction: Direction,
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let mut segments = VecDeque::<(Instant, Bytes)>::new();
    let (mut buffer, mut records) = (BytesMut::new(), RecordTracker::default());
    let (mut queued_bytes, mut read_bytes, mut is_open) = (0, IDLE_READ_BYTES, true);
    while is_open || !segments.is_empty() {
        let profile = link.channel.lock().profile;
        let queue_s = profile.get_round_trip_s() + QUEUE_DURATION_S;
        let capacity_bytes = profile.count_bytes_in(direction, queue_s, [4 * PACKET_BYTES, MAX_QUEUE_BYTES]);
        let next_arrival = segments.front().map(|(arrival, _)| *arrival);
        if buffer.capacity() < read_bytes / 2 {
            buffer = BytesMut::with_capacity(read_bytes);
        }
        tokio::select! {
        biased;
        () = sleep_until(next_arrival.unwrap_or_else(Instant::now)), if next_arrival.is_some() => {
            let (_, segment) = segments.pop_front().expect("next_arrival is the first segment's");
            queued_bytes -= segment.len();
            if direction == Direction::Download {
                link.count_bytes(direction, segment.len());
            }
            if let Err(error) = writer.write_all(&segment).await {
                // What exceeds the bottleneck's queue was still in the sender's socket, which the reset discards.
                link.cancel_bytes(direction, queued_bytes.saturating_sub(capacity_bytes));
                return Err(error);
            }
        }
        result = reader.read_buf(&mut buffer), if is_open && queued_bytes < capacity_bytes => {
            // A reset travels behind the bytes that were sent before it.
            is_open = result.is_ok_and(|byte_count| byte_count > 0);
            if direction == Direction::Upload {
                link.count_bytes(direction, buffer.len());
            }
            queued_bytes += buffer.len();
            read_bytes = if buffer.len() == buffer.capacity() { STREAM_BUFFER_BYTES } else { IDLE_READ_BYTES };
            let segment_bytes = profile.count_bytes_in(direction, SEGMENT_DURATION_S, [PACKET_BYTES, STREAM_BUFFER_BYTES]);
            let now = Instant::now();
            let mut length = 0;
            while !buffer.is_empty() {
                let part = &buffer[length..buffer.len().min(length + segment_bytes)];
                let arrival = link.schedule_segment(direction, part.len(), now);
                let arrival = path.delay_arrival(direction, part.len(), arrival, &mut link.channel.lock().rng);
                length += part.len();
                // A device would only buffer the middle of a record. A server is to pay for every segment.
                if direction == Direction::Upload || records.advance(part) || length == buffer.len() {
                    segments.push_back((arrival, buffer.split_to(std::mem::take(&mut length)).freeze()));
                }
            }
        }
        }
    }
    writer.shutdown().await
}

//! Sends a replica's writes that have no position, within a window of unacknowledged bytes.
//!
//! A backlog of several actors may be relayed history that other devices are uploading too. It goes
//! out in small batches under an adaptive [`Window`], so that acknowledgements of their uploads let
//! this one skip ahead. The window collapses when another device is ahead, because the bytes queued
//! on this link are then wasted. A backlog of one actor goes out in few large batches.

use std::collections::VecDeque;

use super::{
    SessionKind,
    elision::{Run, can_start_run},
    window::{Window, WindowOptions},
};
use crate::{
    Result, Version,
    batch::Batch,
    knowledge::VersionVector,
    log::Replica,
    wire::{Hello, Message, Writes},
};

const MAX_BATCH_RAW_BYTES: usize = 384 << 10;
const EXCLUSIVE_WINDOW_BYTES: usize = 1 << 20;

#[derive(Debug)]
enum Pacing {
    Fixed { window_bytes: usize },
    Adaptive(Window),
}

#[derive(Debug)]
struct SentBatch {
    last_versions: VersionVector,
    byte_count: usize,
    sent_at_ms: u64,
}

#[derive(Debug)]
pub(super) struct Uploader {
    pacing: Pacing,
    elides_values: bool,
    /// Writes that the receiver has or has been sent.
    delivered: VersionVector,
    acknowledged: VersionVector,
    in_flight: VecDeque<SentBatch>,
}

pub(super) enum Upload {
    Message(Box<Message>),
    WindowFull,
    Exhausted,
}

/// A link with a short round trip is taken to have a high bandwidth: the window starts at 32 KiB for
/// 125 ms, and at 160 KiB for 25 ms.
fn create_window(round_trip_ms: u32) -> Window {
    let initial_bytes = ((4000 << 10) / round_trip_ms.max(1) as usize).clamp(32 << 10, 256 << 10);
    Window::new(round_trip_ms.into(), WindowOptions { initial_bytes, min_bytes: 8 << 10, processing_ms: 40 })
}

impl Uploader {
    pub fn new(kind: SessionKind, hello: &Hello) -> Self {
        let (backlog, is_recovery) = (&hello.knowledge.unpositioned, hello.recovery.is_some());
        // The upload of a rewound device takes effect as a whole, so no other can overtake it gradually.
        let pacing = if !is_recovery && backlog.iter().count() > 1 {
            Pacing::Adaptive(create_window(hello.round_trip_ms))
        } else {
            Pacing::Fixed { window_bytes: EXCLUSIVE_WINDOW_BYTES }
        };
        Self {
            pacing,
            // A peer relays what it gets, perhaps only a part of a run. A recovery has only live writes.
            elides_values: kind == SessionKind::Cloud && !is_recovery,
            delivered: VersionVector::default(),
            acknowledged: VersionVector::default(),
            in_flight: VecDeque::new(),
        }
    }

    pub fn get_delivered(&self) -> &VersionVector {
        &self.delivered
    }

    pub fn has_unacknowledged(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn acknowledge(&mut self, versions: impl IntoIterator<Item = Version>, now_ms: u64) {
        let mut is_overtaken = false;
        for version in versions {
            is_overtaken |= !self.in_flight.is_empty() && !self.delivered.contains(version);
            self.delivered.insert(version);
            self.acknowledged.insert(version);
        }
        self.in_flight.retain(|batch| {
            let is_acknowledged = self.acknowledged.contains_all(&batch.last_versions);
            if let (Pacing::Adaptive(window), true) = (&mut self.pacing, is_acknowledged) {
                let latency_ms = now_ms.saturating_sub(batch.sent_at_ms);
                if window.is_premature(latency_ms) {
                    window.collapse();
                } else {
                    window.record_acknowledgement(batch.byte_count, latency_ms);
                }
            }
            !is_acknowledged
        });
        if let (Pacing::Adaptive(window), true) = (&mut self.pacing, is_overtaken) {
            window.collapse();
        }
    }

    /// Only a batch of the full size grows into a longer run, since a smaller one reflects the window.
    fn read_batch(&self, replica: &mut (impl Replica + ?Sized), max_raw_bytes: usize) -> Result<Option<Batch>> {
        let batch = match replica.read_unpositioned(&self.delivered, max_raw_bytes)? {
            Some(batch) if self.elides_values && can_start_run(&batch) => batch,
            other => return Ok(other),
        };
        let mut excluded = self.delivered.clone();
        excluded.extend(batch.versions.iter_last_versions());
        let mut run = Run::new(batch);
        while max_raw_bytes == MAX_BATCH_RAW_BYTES
            && run.is_extensible()
            && let Some(batch) = replica.read_unpositioned(&excluded, max_raw_bytes)?
            && run.accepts_batch(&batch)
        {
            excluded.extend(batch.versions.iter_last_versions());
            run.push_batch(batch);
        }
        run.finish().map(Some)
    }

    pub fn poll_upload(&mut self, replica: &mut (impl Replica + ?Sized), now_ms: u64) -> Result<Upload> {
        let window_bytes = match &self.pacing {
            Pacing::Fixed { window_bytes } => *window_bytes,
            Pacing::Adaptive(window) => window.get_bytes(),
        };
        if self.in_flight.iter().map(|batch| batch.byte_count).sum::<usize>() >= window_bytes {
            return Ok(Upload::WindowFull);
        }
        // Values compress to about half, so a window holds about three batches.
        let batch_raw_bytes = (window_bytes / 3 * 2).min(MAX_BATCH_RAW_BYTES);
        let Some(batch) = self.read_batch(replica, batch_raw_bytes)? else {
            return Ok(Upload::Exhausted);
        };
        let last_versions: VersionVector = batch.versions.iter_last_versions().collect();
        self.delivered.extend(last_versions.iter());
        self.in_flight.push_back(SentBatch {
            last_versions,
            byte_count: batch.get_encoded_bytes(),
            sent_at_ms: now_ms,
        });
        Ok(Upload::Message(Box::new(Message::Writes(Writes { cursor: replica.get_head()?, batch }))))
    }
}

//! Sends a replica's writes that have no position, within a window of unacknowledged bytes.
//!
//! A backlog of several actors may be relayed history that other devices are uploading too. It goes
//! out in small batches under an adaptive [`Window`], so that acknowledgements of their uploads let
//! this one skip ahead. The window collapses when another device is ahead, because the bytes queued
//! on this link are then wasted. A backlog of one actor goes out in few large batches, and the cloud
//! is unlikely to have it, so the first batch does not wait for `Welcome`.

use std::collections::VecDeque;

use super::{
    SessionKind,
    elision::{Run, can_start_run},
    window::{Window, WindowOptions},
};
use crate::{
    Cursor, Result, Version,
    batch::Batch,
    knowledge::VersionVector,
    log::Replica,
    wire::{
        Hello, Message, Writes,
        resumption::{Extent, PartialMessage},
    },
};

/// One such batch fills a collapsed window.
const MIN_BATCH_RAW_BYTES: usize = 20 << 10;
pub(super) const MAX_BATCH_RAW_BYTES: usize = 384 << 10;
/// The last transaction of every upload starts before this many raw bytes, even in the longest [`Run`].
const MAX_REBUILT_RAW_BYTES: usize = 16 * MAX_BATCH_RAW_BYTES;
const EXCLUSIVE_WINDOW_BYTES: usize = 1 << 20;
/// About what a socket takes at once.
pub(super) const MAX_BUFFERED_BYTES: usize = 128 << 10;
/// For this time and two round trips after its sending, an acknowledged batch counts as a measure of the link's throughput.
const THROUGHPUT_INTERVAL_MS: u64 = 3000;

#[derive(Debug)]
enum Pacing {
    Fixed { window_bytes: usize },
    Adaptive(Window),
}

#[derive(Clone, Debug)]
struct SentBatch {
    last_versions: VersionVector,
    byte_count: usize,
    sent_at_ms: u64,
}

impl SentBatch {
    fn is_recent(&self, now_ms: u64, round_trip_ms: u64) -> bool {
        now_ms.saturating_sub(self.sent_at_ms) <= THROUGHPUT_INTERVAL_MS + 2 * round_trip_ms
    }
}

#[derive(Debug)]
pub(super) struct Uploader {
    pacing: Pacing,
    round_trip_ms: u64,
    max_batch_raw_bytes: usize,
    elides_values: bool,
    is_welcomed: bool,
    /// The raw size of the batch that may precede `Welcome`, until it is sent.
    early_batch_raw_bytes: Option<usize>,
    /// Writes that the receiver has or has been sent.
    delivered: VersionVector,
    acknowledged: VersionVector,
    in_flight: VecDeque<SentBatch>,
    recently_acknowledged: VecDeque<SentBatch>,
}

pub(super) enum Upload {
    Message(Box<Message>),
    WindowFull,
    Exhausted,
}

/// A link with a short round trip is taken to have a high bandwidth: the window starts at 32 KiB for
/// 125 ms, and at 160 KiB for 25 ms.
fn estimate_window_bytes(round_trip_ms: u32) -> usize {
    ((4000 << 10) / round_trip_ms.max(1) as usize).clamp(32 << 10, 256 << 10)
}

impl Uploader {
    pub fn new(kind: SessionKind, hello: &Hello, max_batch_raw_bytes: usize) -> Self {
        let (backlog, is_reupload) = (&hello.knowledge.unpositioned, hello.reupload.is_some());
        let (actor_count, initial_bytes) = (backlog.iter().count(), estimate_window_bytes(hello.round_trip_ms));
        // The upload of a rewound device takes effect as a whole, so no other can overtake it gradually.
        let pacing = if !is_reupload && actor_count > 1 {
            let options = WindowOptions { initial_bytes, min_bytes: 4 << 10, processing_ms: 40 };
            Pacing::Adaptive(Window::new(hello.round_trip_ms.into(), options))
        } else {
            Pacing::Fixed { window_bytes: EXCLUSIVE_WINDOW_BYTES }
        };
        let is_ordinary_upload = kind == SessionKind::Cloud && !is_reupload;
        Self {
            pacing,
            round_trip_ms: hello.round_trip_ms.into(),
            // A peer relays what it gets, perhaps only a part of a run. A reupload has only live writes.
            elides_values: is_ordinary_upload,
            max_batch_raw_bytes,
            is_welcomed: false,
            // About one window once compressed, which bounds what a resumed upload sends twice.
            early_batch_raw_bytes: (is_ordinary_upload && actor_count <= 1).then_some(2 * initial_bytes),
            delivered: VersionVector::default(),
            acknowledged: VersionVector::default(),
            in_flight: VecDeque::new(),
            recently_acknowledged: VecDeque::new(),
        }
    }

    pub fn get_delivered(&self) -> &VersionVector {
        &self.delivered
    }

    pub fn has_unacknowledged(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn count_unacknowledged_bytes(&self) -> usize {
        self.in_flight.iter().map(|batch| batch.byte_count).sum()
    }

    /// Reports whether the unacknowledged bytes exceed a socket's buffer plus what the link has delivered within
    /// [`THROUGHPUT_INTERVAL_MS`].
    pub fn is_congested(&self, now_ms: u64) -> bool {
        let excess_bytes = self.count_unacknowledged_bytes().saturating_sub(MAX_BUFFERED_BYTES);
        let recent_batches =
            self.recently_acknowledged.iter().filter(|batch| batch.is_recent(now_ms, self.round_trip_ms));
        excess_bytes > 0 && excess_bytes > recent_batches.map(|batch| batch.byte_count).sum::<usize>()
    }

    pub fn is_welcomed(&self) -> bool {
        self.is_welcomed
    }

    pub fn record_welcome(&mut self) {
        self.is_welcomed = true;
    }

    pub fn acknowledge(&mut self, versions: impl IntoIterator<Item = Version>, now_ms: u64) {
        let (mut is_overtaken, mut is_own_delivery) = (false, true);
        for version in versions {
            // Another device's batches end elsewhere, and their acknowledgements say nothing about this link.
            let ends_at_version =
                |batch: &SentBatch| batch.last_versions.get_sequence(version.actor) == version.sequence;
            is_own_delivery &= self.in_flight.iter().any(ends_at_version);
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
                } else if is_own_delivery {
                    // A busy node is late too, and smaller batches would only add to its load.
                    window.record_acknowledgement(batch.byte_count, if window.is_reduced() { 0 } else { latency_ms });
                }
            }
            self.recently_acknowledged.extend(is_acknowledged.then(|| batch.clone()));
            !is_acknowledged
        });
        while self.recently_acknowledged.front().is_some_and(|batch| !batch.is_recent(now_ms, self.round_trip_ms)) {
            self.recently_acknowledged.pop_front();
        }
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
        while max_raw_bytes == self.max_batch_raw_bytes
            && run.is_extensible()
            && let Some(batch) = replica.read_unpositioned(&excluded, max_raw_bytes)?
            && run.accepts_batch(&batch)
        {
            excluded.extend(batch.versions.iter_last_versions());
            run.push_batch(batch);
        }
        run.finish().map(Some)
    }

    /// Builds the batch that `partial` is a prefix of, if it is the next one.
    fn rebuild_batch(&self, replica: &mut (impl Replica + ?Sized), partial: &PartialMessage) -> Result<Option<Batch>> {
        let Extent::Writes { write_count: write_count @ 1.. } = partial.extent else { return Ok(None) };
        let (write_count, mut max_raw_bytes) = (write_count as usize, MAX_BATCH_RAW_BYTES);
        let batch = loop {
            match replica.read_unpositioned(&self.delivered, max_raw_bytes)? {
                Some(batch) if batch.get_write_count() >= write_count => break batch,
                Some(_) if max_raw_bytes < MAX_REBUILT_RAW_BYTES => max_raw_bytes *= 4,
                _ => return Ok(None),
            }
        };
        if !batch.iter_entries().nth(write_count - 1).is_some_and(|entry| entry.header.ends_transaction) {
            return Ok(None);
        }
        let batch = batch.filter(|entry| entry.index < write_count)?;
        let Some(batch) = batch.filter(|batch| batch.values.validate_length().is_ok()) else { return Ok(None) };
        let is_resumed = |batch: &Batch| {
            let message = Message::Writes(Writes { batch: batch.clone(), cursor: Cursor::default() });
            partial.build_remainder(&message).is_ok_and(|remainder| remainder.is_some())
        };
        if is_resumed(&batch) {
            return Ok(Some(batch));
        }
        let elided = (self.elides_values && can_start_run(&batch)).then(|| Run::new(batch).elide_values());
        Ok(elided.transpose()?.filter(is_resumed))
    }

    /// Returns the raw size of the next batch, or `None` if the window is full.
    fn reserve_batch(&mut self) -> Option<usize> {
        if !self.is_welcomed {
            return self.early_batch_raw_bytes.take();
        }
        let window_bytes = match &self.pacing {
            Pacing::Fixed { window_bytes } => *window_bytes,
            Pacing::Adaptive(window) => window.get_bytes(),
        };
        let in_flight_bytes = self.count_unacknowledged_bytes();
        // Values compress to about half, so a window holds about three batches.
        (in_flight_bytes < window_bytes).then_some((window_bytes / 3 * 2).max(MIN_BATCH_RAW_BYTES))
    }

    pub fn poll_upload(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        partial: Option<&PartialMessage>,
        now_ms: u64,
    ) -> Result<Upload> {
        let Some(batch_raw_bytes) = self.reserve_batch() else { return Ok(Upload::WindowFull) };
        let batch = match partial.map(|partial| self.rebuild_batch(replica, partial)).transpose()?.flatten() {
            None => self.read_batch(replica, batch_raw_bytes.min(self.max_batch_raw_bytes))?,
            resumed => resumed,
        };
        let Some(batch) = batch else { return Ok(Upload::Exhausted) };
        self.record_sent(&batch, now_ms);
        Ok(Upload::Message(Box::new(Message::Writes(Writes { cursor: replica.get_head()?, batch }))))
    }

    /// Records writes that the receiver gets with a catch-up, and that need no acknowledgement of their own.
    pub fn add_delivered(&mut self, versions: &VersionVector) {
        self.delivered.extend(versions.iter());
    }

    pub fn record_sent(&mut self, batch: &Batch, now_ms: u64) {
        let last_versions: VersionVector = batch.versions.iter_last_versions().collect();
        self.delivered.extend(last_versions.iter());
        self.in_flight.push_back(SentBatch {
            last_versions,
            byte_count: batch.get_encoded_bytes(),
            sent_at_ms: now_ms,
        });
    }
}

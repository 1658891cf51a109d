//! Sends a replica's writes that have no position, within a window of unacknowledged bytes.
//!
//! A backlog of one actor goes out in few large batches, and the cloud is unlikely to have it, so the first batch does not
//! wait for `Welcome`. One of several actors may be relayed history that other devices are uploading too. Unless it is
//! small, it waits for `Welcome`, and goes out in small batches as a [`SharedBacklog`]. After the backlog, the window stays
//! near the link's bandwidth-delay product, so that an action which overtakes an import waits behind few of its bytes.

use std::collections::VecDeque;

use super::{
    SessionKind,
    elision::{Run, can_start_run, has_own_overwrite},
    shared_backlog::SharedBacklog,
    window::LiveWindow,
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

/// One such batch fills the smallest window.
const MIN_BATCH_RAW_BYTES: usize = 20 << 10;
/// The encoded size of a write, until a batch has measured it.
const ASSUMED_WRITE_BYTES: usize = 128;
/// Sending the rest of a backlog of this size costs less than the round trips of a pause.
const MAX_UNPAUSED_BYTES: usize = 4 << 10;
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
    Exclusive,
    Shared(SharedBacklog),
    /// A cloud session after its backlog.
    Live(LiveWindow),
}

#[derive(Clone, Debug)]
struct SentBatch {
    last_versions: VersionVector,
    /// That of the batch's last write.
    end_version: Option<Version>,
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
    kind: SessionKind,
    pacing: Pacing,
    round_trip_ms: u64,
    max_batch_raw_bytes: usize,
    elides_values: bool,
    is_welcomed: bool,
    /// The raw size of the batch that may precede `Welcome`, until it is sent.
    early_batch_raw_bytes: Option<usize>,
    /// The writes that the replica held at `Hello`.
    backlog: VersionVector,
    /// When the end of the backlog left.
    backlog_end_ms: u64,
    /// The mean encoded size of a write in the last batch.
    write_bytes: usize,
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
fn estimate_window_bytes(round_trip_ms: u64) -> usize {
    ((4000 << 10) / round_trip_ms.max(1) as usize).clamp(32 << 10, 256 << 10)
}

impl Uploader {
    pub fn new(kind: SessionKind, hello: &Hello, max_batch_raw_bytes: usize) -> Self {
        let (backlog, is_reupload) = (&hello.knowledge.unpositioned, hello.reupload.is_some());
        let round_trip_ms = hello.round_trip_ms.into();
        let initial_bytes = estimate_window_bytes(round_trip_ms);
        // The upload of a rewound device takes effect as a whole, so no other can overtake it gradually.
        let (pacing, early_batch_raw_bytes) = if !is_reupload && backlog.iter().count() > 1 {
            (Pacing::Shared(SharedBacklog::new(round_trip_ms, initial_bytes)), initial_bytes / 8)
        } else {
            // About one window once compressed, which bounds what a resumed upload sends twice.
            (Pacing::Exclusive, 2 * initial_bytes)
        };
        let is_ordinary_upload = kind == SessionKind::Cloud && !is_reupload;
        Self {
            kind,
            pacing,
            round_trip_ms,
            // A peer relays what it gets, perhaps only a part of a run. A reupload has only live writes.
            elides_values: is_ordinary_upload,
            max_batch_raw_bytes,
            is_welcomed: false,
            early_batch_raw_bytes: is_ordinary_upload.then_some(early_batch_raw_bytes),
            backlog: backlog.clone(),
            backlog_end_ms: 0,
            write_bytes: ASSUMED_WRITE_BYTES,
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

    pub fn record_welcome(&mut self, is_backlog_shared: bool) {
        self.is_welcomed = true;
        self.get_shared_backlog().filter(|_| is_backlog_shared).into_iter().for_each(SharedBacklog::pause_upload);
    }

    /// Call it when the end of the backlog leaves.
    pub fn finish_backlog(&mut self, now_ms: u64) {
        (self.backlog, self.backlog_end_ms) = (VersionVector::default(), now_ms);
        if self.kind == SessionKind::Cloud {
            // A quarter of the initial window, and a sixth of a full batch, are 17 ms at 30 Mbit/s.
            let min_bytes = (estimate_window_bytes(self.round_trip_ms) / 4).min(self.max_batch_raw_bytes.div_ceil(6));
            self.pacing = Pacing::Live(LiveWindow::new(self.round_trip_ms, min_bytes));
        }
    }

    pub fn record_backlog_confirmation(&mut self, now_ms: u64) {
        if let Pacing::Live(window) = &mut self.pacing {
            window.record_latency(now_ms.saturating_sub(self.backlog_end_ms));
        }
    }

    /// Reports whether the window would grow if a request had to follow the unsent writes.
    pub fn can_widen_window(&self) -> bool {
        matches!(self.pacing, Pacing::Live(_)) && self.count_unacknowledged_bytes() < EXCLUSIVE_WINDOW_BYTES
    }

    /// Returns `None` unless other devices may be uploading the backlog too.
    pub fn get_shared_backlog(&mut self) -> Option<&mut SharedBacklog> {
        if let Pacing::Shared(shared) = &mut self.pacing { Some(shared) } else { None }
    }

    /// Estimates the size of the writes through `versions` that `known` lacks.
    fn estimate_bytes_after(&self, known: &VersionVector, versions: impl Iterator<Item = Version>) -> usize {
        let write_counts = versions.map(|version| version.sequence.saturating_sub(known.get_sequence(version.actor)));
        (write_counts.fold(0, u64::saturating_add) as usize).saturating_mul(self.write_bytes)
    }

    pub fn acknowledge(&mut self, versions: impl Iterator<Item = Version> + Clone, now_ms: u64) {
        let progress_bytes = self.estimate_bytes_after(&self.acknowledged, versions.clone());
        self.delivered.extend(versions.clone());
        self.acknowledged.extend(versions);
        let (batches, in_flight): (VecDeque<_>, _) = std::mem::take(&mut self.in_flight)
            .into_iter()
            .partition(|batch| self.acknowledged.contains_all(&batch.last_versions));
        self.in_flight = in_flight;
        // Another device's batches end elsewhere, and their acknowledgements say nothing about this link.
        let is_own_delivery = batches.back().map(|batch| {
            batch.end_version.is_some_and(|end| self.acknowledged.get_sequence(end.actor) == end.sequence)
        });
        let samples = batches.iter().map(|batch| (batch.byte_count, now_ms.saturating_sub(batch.sent_at_ms)));
        match (&mut self.pacing, is_own_delivery) {
            (Pacing::Live(window), Some(true)) => {
                samples.for_each(|(byte_count, latency_ms)| window.record_acknowledgement(byte_count, latency_ms));
            }
            (Pacing::Shared(shared), Some(true)) => shared.record_own_delivery(samples),
            // A peer answers a ping only after its own writes.
            (Pacing::Shared(shared), Some(false)) if self.kind == SessionKind::Peer => shared.window.collapse(),
            (Pacing::Shared(shared), Some(false)) => shared.pause_upload(),
            _ => {}
        }
        if let (Pacing::Shared(shared), true) = (&mut self.pacing, self.is_welcomed) {
            shared.record_progress(progress_bytes);
        }
        self.recently_acknowledged.extend(batches);
        while self.recently_acknowledged.front().is_some_and(|batch| !batch.is_recent(now_ms, self.round_trip_ms)) {
            self.recently_acknowledged.pop_front();
        }
    }

    /// Only a batch of the full size grows into a longer run, since a smaller one reflects the window. Live writes that
    /// overwrite each other get the full size, because elision saves them more than a small window would.
    fn read_batch(&self, replica: &mut (impl Replica + ?Sized), max_raw_bytes: usize) -> Result<Option<Batch>> {
        let batch = match replica.read_unpositioned(&self.delivered, max_raw_bytes)? {
            Some(batch) if self.elides_values && can_start_run(&batch) => batch,
            other => return Ok(other),
        };
        let is_live = matches!(self.pacing, Pacing::Live(_));
        if is_live && max_raw_bytes < self.max_batch_raw_bytes && has_own_overwrite(&batch) {
            return self.read_batch(replica, self.max_batch_raw_bytes);
        }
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
    fn reserve_batch(&mut self, is_request_waiting: bool) -> Option<usize> {
        if !self.is_welcomed {
            return self.early_batch_raw_bytes.take();
        }
        let in_flight_bytes = self.count_unacknowledged_bytes();
        let window_bytes = match &mut self.pacing {
            Pacing::Live(window) if !is_request_waiting => {
                window.is_limiting |= in_flight_bytes >= window.get_bytes();
                window.get_bytes()
            }
            Pacing::Shared(shared) => shared.window.get_bytes(),
            Pacing::Exclusive | Pacing::Live(_) => EXCLUSIVE_WINDOW_BYTES,
        };
        // Values compress to about half, so a window holds about three batches.
        (in_flight_bytes < window_bytes).then_some((window_bytes / 3 * 2).max(MIN_BATCH_RAW_BYTES))
    }

    /// `is_request_waiting` means that a request must follow the writes, so that a small window would only delay it.
    pub fn poll_upload(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        partial: Option<&PartialMessage>,
        is_request_waiting: bool,
        now_ms: u64,
    ) -> Result<Upload> {
        if self.is_welcomed
            && self.estimate_bytes_after(&self.delivered, self.backlog.iter())
                > MAX_UNPAUSED_BYTES.min(self.max_batch_raw_bytes)
            && let Some(shared) = self.get_shared_backlog().filter(|shared| shared.is_paused())
        {
            return Ok(shared.poll_ping().map_or(Upload::WindowFull, |ping| Upload::Message(Box::new(ping))));
        }
        let Some(batch_raw_bytes) = self.reserve_batch(is_request_waiting) else { return Ok(Upload::WindowFull) };
        let batch = match partial.map(|partial| self.rebuild_batch(replica, partial)).transpose()?.flatten() {
            None => self.read_batch(replica, batch_raw_bytes.min(self.max_batch_raw_bytes))?,
            resumed => resumed,
        };
        let Some(batch) = batch else {
            if let Pacing::Live(window) = &mut self.pacing {
                window.is_limiting = false;
            }
            return Ok(Upload::Exhausted);
        };
        // Other devices have probably delivered the start of a longer backlog.
        if !self.is_welcomed
            && matches!(self.pacing, Pacing::Shared(_))
            && !self.is_whole_backlog(&batch, batch_raw_bytes)
        {
            return Ok(Upload::WindowFull);
        }
        self.record_sent(&batch, now_ms);
        Ok(Upload::Message(Box::new(Message::Writes(Writes { cursor: replica.get_head()?, batch }))))
    }

    fn is_whole_backlog(&self, batch: &Batch, max_bytes: usize) -> bool {
        batch.get_encoded_bytes() <= max_bytes
            && batch.versions.iter_last_versions().collect::<VersionVector>().contains_all(&self.backlog)
    }

    /// Records writes that the receiver gets with a catch-up, and that need no acknowledgement of their own.
    pub fn add_delivered(&mut self, versions: &VersionVector) {
        self.delivered.extend(versions.iter());
    }

    pub fn record_sent(&mut self, batch: &Batch, now_ms: u64) {
        let last_versions: VersionVector = batch.versions.iter_last_versions().collect();
        self.delivered.extend(last_versions.iter());
        self.write_bytes = batch.get_encoded_bytes().div_ceil(batch.get_write_count().max(1));
        self.in_flight.push_back(SentBatch {
            last_versions,
            end_version: batch.versions.iter().last().map(|(version, _)| version),
            byte_count: batch.get_encoded_bytes(),
            sent_at_ms: now_ms,
        });
    }
}

//! The storage interfaces of sync: what a device store and a server store provide.

mod catch_up_ends;
mod takeovers;

use std::ops::ControlFlow;

use bytes::Bytes;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

pub use self::{catch_up_ends::CatchUpEndCache, takeovers::Takeovers};
use crate::{
    ActorId, Cursor, DeviceId, Error, Knowledge, Position, Result, Version,
    batch::{Batch, Entry, Operation},
    knowledge::{EpochHistory, VersionVector},
    leaf::{LeafMode, LeafRequest},
    record::Record,
    restore::{LeafReportPart, RESTORE_KEY},
    retention::list_retained_writes,
    token::{SelectorSet, is_under_prefix},
    view::ItemView,
    wire::{CatchUpEnd, LogChunk, OutOfBandLedger, ReuploadActor, StagedCatchUp},
};

const SCAN_STEP_BYTES: usize = 256 << 10;
/// Bounds the time for which one scan holds a household.
const MAX_SCAN_STEP_COUNT: usize = 16;

/// An actor's highest sequence among the writes that have a position. It is never compacted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ActorEntry {
    pub actor: ActorId,
    pub device: DeviceId,
    pub sequence: u64,
    /// At least the position of that write, and at most the head.
    pub position: Position,
}

/// The part of a replica's log that has positions.
///
/// A write is dropped only if a write with a position supersedes it, or one of [`Self::get_required_writes`].
pub trait LogSource: ItemView {
    /// Returns the end of the log.
    fn get_head(&mut self) -> Result<Cursor>;

    /// Returns the epochs that start at or before the head.
    fn get_epochs(&mut self) -> Result<EpochHistory>;

    /// Returns a position at or above every dropped write. After it the log has no gaps.
    fn get_compaction_horizon(&mut self) -> Result<Position>;

    /// Returns the next records that have a position greater than `after`, in order, stopping at
    /// the first transaction boundary after `max_bytes`, or anywhere below the compaction horizon. The first record may
    /// start at or before `after`. The result is empty only if no held write follows `after`.
    fn read_records(&mut self, after: Position, max_bytes: usize) -> Result<Vec<Record>>;

    /// As [`Self::read_records`], for a scan that may end after a few writes. A large record may come in parts, which end anywhere.
    fn read_record_parts(&mut self, after: Position, max_bytes: usize) -> Result<Vec<Record>> {
        self.read_records(after, max_bytes)
    }

    /// Calls `visit`, in causal order, with the key of each put or delete under `prefix` that `seen` does not cover.
    /// Superseded writes may be omitted. If `visit` breaks, which it may from its call number `min_count + 1` on, returns
    /// the knowledge that resumes at that write. The cost follows the writes up to there. A long scan may also stop
    /// by itself.
    fn scan_unseen_keys(
        &mut self,
        seen: &Knowledge,
        prefix: &str,
        min_count: usize,
        visit: &mut dyn FnMut(&str) -> ControlFlow<()>,
    ) -> Result<Option<Knowledge>> {
        let (mut after, head) = (seen.cursor.position, self.get_head()?.position);
        // This reads no values.
        if head.saturating_sub(after) <= min_count as u64 {
            let selectors = SelectorSet { prefixes: vec![prefix], ..SelectorSet::default() };
            self.scan_changes(after, &selectors, &mut |key, version, _| {
                _ = (!seen.unpositioned.contains(version)).then(|| visit(key));
            })?;
            return Ok(None);
        }
        let mut step_count = 0;
        while step_count < MAX_SCAN_STEP_COUNT {
            let records = self.read_record_parts(after, SCAN_STEP_BYTES)?;
            let Some(last_record) = records.last() else { return Ok(None) };
            for (position, Entry { header, .. }) in records.iter().flat_map(Record::iter_entries) {
                if position > after
                    && header.operation != Operation::Retire
                    && is_under_prefix(header.key.as_bytes(), prefix)
                    && !seen.unpositioned.contains(header.version)
                    && visit(header.key).is_break()
                {
                    return Ok(Some(Knowledge { cursor: self.get_epochs()?.get_cursor(position - 1), ..seen.clone() }));
                }
            }
            after = last_record.positions.get_last();
            // A read returns at least one record, which may be a whole import.
            let byte_count: usize = records.iter().map(|record| record.batch.get_encoded_bytes()).sum();
            step_count += (byte_count / SCAN_STEP_BYTES).max(1);
        }
        Ok((after < head).then_some(Knowledge { cursor: self.get_epochs()?.get_cursor(after), ..seen.clone() }))
    }

    /// Returns exactly the positions of the puts and deletes that no write with a position
    /// supersedes.
    fn get_live_positions(&mut self) -> Result<RoaringTreemap>;

    /// Returns the actor table entries whose position is greater than `after`.
    fn get_actor_changes(&mut self, after: Position) -> Result<Vec<ActorEntry>>;

    /// Returns the writes without a position that supersede values which this replica never received. While there
    /// are any, each change of the head raises the compaction horizon to it.
    fn get_required_writes(&mut self) -> Result<VersionVector> {
        Ok(VersionVector::default())
    }

    /// Returns what a new replica that has the writes `held` must not receive, because writes without a position
    /// supersede it.
    fn plan_withholding(&mut self, _held: &VersionVector) -> Result<Withholding> {
        Ok(Withholding::default())
    }

    /// Fails with [`Withholding::build_refusal`] if the writes without a position would give a receiver that has the writes
    /// `held` a value that was deleted before its `enrollment`. That is `None` if this log lacks it.
    fn check_deleted_values(&mut self, _held: &VersionVector, _enrollment: Option<Enrollment>) -> Result<()> {
        Ok(())
    }

    /// Returns those of the writes `required`, and of their dependencies, that have no position and are not in `held`.
    /// They form one transaction, in which a superseded put is an [`crate::batch::Operation::Retire`]. Adds the dependencies
    /// to `required`.
    fn read_required(
        &mut self,
        _required: &mut VersionVector,
        _held: &VersionVector,
        _max_raw_bytes: usize,
    ) -> Result<RequiredBatch> {
        Ok(RequiredBatch::Whole(None))
    }

    /// As [`Replica::read_unpositioned`], after [`RequiredBatch::Oversized`].
    fn read_required_part(&mut self, _excluded: &VersionVector, _max_raw_bytes: usize) -> Result<Option<Batch>> {
        Ok(None)
    }
}

/// The result of [`LogSource::read_required`].
#[derive(Debug)]
pub enum RequiredBatch {
    Whole(Option<Batch>),
    /// The writes exceed `max_raw_bytes`.
    Oversized,
}

/// Where the log has a device's record, and when the cloud enrolled that device.
#[derive(Clone, Copy, Debug)]
pub struct Enrollment {
    pub position: Position,
    pub time_ms: i64,
}

/// The positions that a catch-up omits, and the writes without a position that must therefore end it.
#[derive(Debug, Default)]
pub struct Withholding {
    pub positions: RoaringTreemap,
    pub required_writes: VersionVector,
}

impl Withholding {
    /// Returns the error of a sender that can neither withhold a deleted value nor send it.
    pub fn build_refusal() -> Error {
        let cause = "a new device would receive a deleted value that the cloud has yet to get; sync the device that has it with the cloud first";
        Error::Protocol(cause.to_owned())
    }
}

/// A live write without its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveWrite {
    pub key: String,
    pub version: Version,
    pub position: Position,
}

/// One household's committed log on a server.
pub trait HouseholdLog: LogSource {
    /// Returns up to `limit` tombstones of absent items, oldest first, that are too old or too
    /// many to keep. The counts may date from the last compaction, but each
    /// tombstone is live and its item absent now. Must be cheap when the result is empty.
    fn find_purgeable_tombstones(&mut self, limit: usize) -> Result<Vec<LiveWrite>>;

    /// Reports whether so much of the log after `after` is superseded that a receiver is better
    /// served by a staged catch-up of the live writes alone. An estimate; must be cheap.
    fn is_mostly_superseded(&mut self, after: Position) -> Result<bool>;

    /// Returns the uncompressed size of the live writes. A result of at most `threshold_bytes` may also include
    /// recently superseded ones, and must be cheap.
    fn count_live_bytes(&mut self, threshold_bytes: u64) -> Result<u64>;

    /// Returns the value of the live put `version` of `key`, which [`ItemView::get_versions`] may omit.
    fn read_value(&mut self, key: &str, version: Version, position: Position) -> Result<Option<Bytes>>;
}

/// A device's store, as [`crate::sync::Session`] drives it.
///
/// Each mutating method is atomic. The driver makes it durable before it sends the session's next
/// message or reports progress, and may combine several calls in one disk sync. The session has
/// checked the preconditions stated here. Several sessions may deliver the same write: a write
/// whose sequence is at most the actor's highest is a duplicate, which gives the held write its
/// position if it has none and changes nothing else.
pub trait Replica: LogSource {
    /// Returns the next writes without a position that `excluded` does not cover, in the order of
    /// their arrival here, superseded ones included, stopping at the first transaction boundary
    /// after `max_raw_bytes`. A reupload may stop within a transaction.
    fn read_unpositioned(&mut self, excluded: &VersionVector, max_raw_bytes: usize) -> Result<Option<Batch>>;

    /// Applies writes that have no position. This replica has their dependencies, unless an actor's sequences do not
    /// continue its own, which is an error.
    fn apply_unpositioned(&mut self, batch: &Batch) -> Result<()>;

    /// Applies the writes and assignments of `chunk` that follow the head, and moves the head to
    /// `chunk.through`. `chunk.after <= head < chunk.through`. Staged writes at or below the new
    /// head are discarded, and the whole staged catch-up if the head reaches its end.
    fn apply_chunk(&mut self, chunk: &LogChunk) -> Result<()>;

    /// Keeps `ledgers` for [`ItemView::find_out_of_band_ledger`], in place of earlier ones with their keys.
    fn add_out_of_band_ledgers(&mut self, ledgers: Vec<OutOfBandLedger>);

    fn get_staged(&mut self) -> Result<Option<StagedCatchUp>>;

    /// Returns the [`LogChunk::required_writes`] of all staged chunks.
    fn get_staged_required_writes(&mut self) -> Result<VersionVector>;

    /// Stores `chunk` (writes, assignments and epochs) invisibly, and records `staged` as the new
    /// state. The chunk may overlap what is staged or visible.
    fn stage_chunk(&mut self, chunk: &LogChunk, staged: StagedCatchUp) -> Result<()>;

    /// Stores `batch` invisibly, until the staged catch-up ends or is discarded.
    fn stage_required_part(&mut self, batch: &Batch) -> Result<()>;

    /// Returns the writes that [`Self::stage_required_part`] has stored for the staged catch-up.
    fn get_staged_part_writes(&mut self) -> Result<VersionVector>;

    fn discard_staged(&mut self) -> Result<()>;

    /// Returns what [`Self::write_catch_up_ends`] last stored. It is only a cache.
    fn read_catch_up_ends(&mut self) -> Result<CatchUpEndCache>;

    fn write_catch_up_ends(&mut self, pinned: &CatchUpEndCache) -> Result<()>;

    /// Returns what [`Self::write_takeovers`] last stored.
    fn read_takeovers(&mut self) -> Result<Takeovers>;

    fn write_takeovers(&mut self, takeovers: &Takeovers) -> Result<()>;

    /// Makes the staged catch-up visible and moves the head and the compaction horizon to
    /// `end.head`, which is above the head and equal to the end of what is staged.
    ///
    /// Staged writes are applied unless the actor table, as it was before this call, covers them.
    /// Afterwards a write with a position is superseded unless `live_positions` has it, and a
    /// write that `end.actors` covers and that still has no position is dropped. Then it applies the stored parts if it
    /// `has_parts`, and `end.writes`. It fails if a required write of a staged chunk is still missing.
    fn finish_catch_up(&mut self, end: &CatchUpEnd, live_positions: &RoaringTreemap, has_parts: bool) -> Result<()>;

    /// Records that the `required` writes of a catch-up depend on no other write without a position.
    fn record_required_closure(&mut self, _required: &VersionVector) -> Result<()> {
        Ok(())
    }

    /// Handles a restored cloud whose log agrees with this one only through `fork`.
    ///
    /// Discards what is staged and moves the head back to `fork`. Every live write after it loses
    /// its position, and precedes the writes that had none, in its old order. The others are dropped,
    /// which leaves gaps in the sequences. The actor table keeps each highest sequence.
    fn rewind(&mut self, fork: Position) -> Result<()>;

    /// Returns the whole actor table with the live sequences if [`Self::rewind`] was called, even
    /// before a restart, and [`Self::finish_catch_up`] has not been since. Cheap otherwise.
    fn get_reupload_actors(&mut self) -> Result<Option<Vec<ReuploadActor>>>;

    /// Returns `None` unless the replica is a leaf. In a leaf, [`Self::rewind`] only begins [`LeafMode::Diverged`]. In any
    /// mode but [`LeafMode::Following`], what is staged starts at position 0, and its end replaces the log.
    fn get_leaf_request(&mut self) -> Result<Option<LeafRequest>> {
        Ok(None)
    }

    /// Returns the report of a leaf in [`LeafMode::Diverged`], with batches of about `max_batch_raw_bytes`.
    fn build_leaf_report(&mut self, _max_batch_raw_bytes: usize) -> Result<Vec<LeafReportPart>> {
        Ok(Vec::new())
    }

    /// Returns the cursor that the next download continues.
    fn get_download_start(&mut self) -> Result<Cursor> {
        match self.get_leaf_request()? {
            Some(request) if request.mode != LeafMode::Following => Ok(Cursor::default()),
            _ => self.get_head(),
        }
    }

    /// Returns the position before which a leaf may lack changes to the actor table.
    fn find_actor_horizon(&mut self) -> Result<Position> {
        Ok(crate::leaf::find_actor_horizon(self.get_actor_changes(0)?.iter().map(|entry| entry.position)))
    }

    /// Returns how many of the first writes of `batch`, in whole transactions, a leaf has room for.
    fn count_relayable_writes(&mut self, batch: &Batch) -> Result<usize> {
        Ok(batch.get_write_count())
    }

    /// Returns the last cursor of this log that is known to be archived.
    fn read_archived_cursor(&mut self) -> Result<Option<Cursor>> {
        Ok(None)
    }

    /// `cursor` is in this log.
    fn write_archived_cursor(&mut self, _cursor: Cursor) -> Result<()> {
        Ok(())
    }
}

/// Returns the live positions and, during a hold, those of [`list_retained_writes`].
pub fn list_retained_positions(log: &mut dyn LogSource) -> Result<RoaringTreemap> {
    let (mut positions, item) = (log.get_live_positions()?, log.get_item(RESTORE_KEY)?);
    let retained = list_retained_writes(&item, &positions, |after, max_bytes| log.read_records(after, max_bytes))?;
    positions.extend(retained.iter().map(|write| write.position));
    Ok(positions)
}

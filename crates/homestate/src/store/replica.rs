//! The store as the core's [`LogSource`] and [`Replica`], which a sync session drives.

use std::{ops::ControlFlow, sync::atomic::Ordering};

use homestate_core as core;
use homestate_core::{
    Cursor, Position, Version,
    batch::{Batch, BatchBuilder, Entry, Operation},
    contract::ActionId,
    knowledge::{EpochHistory, VersionVector},
    leaf::LeafRequest,
    limits::MAX_TRANSACTION_BYTES,
    log::{ActorEntry, CatchUpEndCache, LogSource, Replica, RequiredBatch, Takeovers, Withholding},
    record::Record,
    scope::ScopeRecord,
    sync::check_sequences,
    system,
    view::ItemView,
    wire::{CatchUpEnd, LogChunk, StagedCatchUp},
};
use roaring::RoaringTreemap;

use super::{
    StoreTransaction,
    catch_up_start::record_catch_up_start,
    chunk::ChunkWriter,
    forbidden_writes::WriterCheck,
    history,
    index::{self, IndexRow, KeyRange, Location, Placement, RowFilter, RowWriter},
    kept_writes::keep_late_writes,
    leaf::{LeafState, relay, reload, resave},
    pending::{self, Deletion},
    records::{self, RecordBuilder},
    required_parts::{delete_required_parts, read_part_writes, store_required_part},
    rewind::{list_reupload_actors, unposition_writes},
    withholding::{
        ElidedPuts, add_catch_up_writes, add_relayed_required_writes, check_deleted_values, extend_required_closure,
        read_log_required_writes, read_pending_required_writes, read_required_batch, read_required_writes,
        select_withheld, update_required_writes,
    },
};
use crate::{
    Result,
    store::integrity::skipped_writes::{add_copies, read_dropped_writes},
};

const CATCH_UP_ENDS_DOCUMENT: &str = "pinned-ends";
const ARCHIVED_CURSOR_DOCUMENT: &str = "log/archived";
const TAKEOVERS_DOCUMENT: &str = "takeovers";

impl LogSource for StoreTransaction<'_> {
    fn get_head(&mut self) -> core::Result<Cursor> {
        Ok(self.state.head)
    }

    fn get_epochs(&mut self) -> core::Result<EpochHistory> {
        Ok(history::read_epochs(self.connection, self.state.head.position)?)
    }

    fn get_compaction_horizon(&mut self) -> core::Result<Position> {
        Ok(self.state.compaction_horizon.min(self.state.head.position))
    }

    fn read_records(&mut self, after: Position, max_bytes: usize) -> core::Result<Vec<Record>> {
        let (head, horizon) = (self.state.head.position, self.get_compaction_horizon()?);
        Ok(records::read_transactions(self.connection, after, head, horizon, max_bytes)?)
    }

    fn scan_unseen_keys(
        &mut self,
        seen: &core::Knowledge,
        prefix: &str,
        _min_count: usize,
        visit: &mut dyn FnMut(&str) -> ControlFlow<()>,
    ) -> core::Result<Option<core::Knowledge>> {
        Ok(self.scan_unseen_writes(seen, |header, _| match super::changes::is_change(header, prefix) {
            true => visit(header.key),
            false => ControlFlow::Continue(()),
        })?)
    }

    fn get_live_positions(&mut self) -> core::Result<RoaringTreemap> {
        self.flush_index()?;
        let mut positions = RoaringTreemap::new();
        index::scan_rows(self.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
            positions.extend(row.entries.iter().filter_map(|entry| entry.get_position()));
            ControlFlow::Continue(())
        })?;
        positions.remove_range(self.state.head.position + 1..);
        Ok(positions)
    }

    fn get_actor_changes(&mut self, after: Position) -> core::Result<Vec<ActorEntry>> {
        Ok(self.state.actors.read_entries(self.connection, after)?)
    }

    fn get_required_writes(&mut self) -> core::Result<VersionVector> {
        Ok(read_log_required_writes(self)?)
    }

    fn plan_withholding(&mut self, held: &VersionVector) -> core::Result<Withholding> {
        Ok(select_withheld(self, held)?)
    }

    fn check_deleted_values(
        &mut self,
        held: &VersionVector,
        enrollment: Option<core::log::Enrollment>,
    ) -> core::Result<()> {
        Ok(check_deleted_values(self, held, enrollment)?)
    }

    fn read_required(
        &mut self,
        required: &mut VersionVector,
        held: &VersionVector,
        max_raw_bytes: usize,
    ) -> core::Result<RequiredBatch> {
        Ok(read_required_batch(self, required, held, max_raw_bytes)?)
    }

    fn read_required_part(&mut self, excluded: &VersionVector, max_raw_bytes: usize) -> core::Result<Option<Batch>> {
        self.read_unpositioned(excluded, max_raw_bytes)
    }
}

impl Replica for StoreTransaction<'_> {
    fn read_unpositioned(&mut self, excluded: &VersionVector, max_raw_bytes: usize) -> core::Result<Option<Batch>> {
        self.end_local_transaction()?;
        let (mut builder, mut previous_key) = (BatchBuilder::default(), String::new());
        // The offset of the current transaction in the batch, unless it has a write without its value.
        let mut divisible_offset = Some(0);
        pending::scan_writes(self.connection, &self.state.unpositioned, excluded, |header, value| {
            // An earlier release saved a step over any number of actions as one transaction, which may exceed a message.
            if divisible_offset.is_some_and(|offset| builder.get_raw_bytes() - offset >= MAX_TRANSACTION_BYTES)
                && ActionId::is_action_boundary(&previous_key, header.key)
            {
                return Ok(ControlFlow::Break(()));
            }
            builder.push(&header, value);
            header.key.clone_into(&mut previous_key);
            divisible_offset = match header.ends_transaction {
                true => Some(builder.get_raw_bytes()),
                false => divisible_offset.filter(|_| header.operation != Operation::Retire),
            };
            // A reupload takes effect as a whole, and holds transactions of the log, which have no size limit.
            let can_end = header.ends_transaction
                || (self.state.is_reuploading && builder.get_raw_bytes() >= MAX_TRANSACTION_BYTES);
            let is_full = can_end && builder.get_raw_bytes() >= max_raw_bytes;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok((!builder.is_empty()).then(|| builder.finish_for_transfer()))
    }

    fn apply_unpositioned(&mut self, batch: &Batch) -> core::Result<()> {
        if self.store.is_leaf {
            self.run_mutation(|this| relay::add_omitted_actors(this, batch))?;
        }
        check_sequences(self, batch)?;
        Ok(self.run_mutation(|this| {
            this.end_local_transaction()?;
            let mut seen = VersionVector::default();
            for range in batch.versions.get_actors() {
                seen.insert(Version { actor: range.actor, sequence: this.get_highest_sequence(range.actor)? });
            }
            let (mut unterminated_id, mut elided_puts) = (None, ElidedPuts::new());
            let mut writers = WriterCheck::default();
            batch.visit_writes(|Entry { header, .. }, value| {
                if !seen.contains(header.version) {
                    let id = writers.add_relayed_write(this, &header, value)?;
                    unterminated_id = (!header.ends_transaction).then_some(id);
                    if header.operation == Operation::Retire {
                        elided_puts.entry(header.version.actor).or_insert(header.version.sequence);
                    }
                } else if let Some(id) = unterminated_id.take_if(|_| header.ends_transaction) {
                    pending::end_transaction(this.connection, id)?;
                }
                Ok::<_, crate::Error>(())
            })?;
            if elided_puts.is_empty() {
                return Ok(());
            }
            add_relayed_required_writes(this, &batch.versions.iter_last_versions().collect(), elided_puts)
        })?)
    }

    fn apply_chunk(&mut self, chunk: &LogChunk) -> core::Result<()> {
        Ok(self.run_mutation(|this| {
            this.end_local_transaction()?;
            match this.state.staged {
                // What is staged may belong to the lost log of a restored cloud.
                Some(staged)
                    if staged.through.position > chunk.through.position
                        && history::find_epoch(this.connection, chunk.through.position)? == chunk.through.epoch =>
                {
                    unstage_records(this, chunk.through.position)?
                }
                Some(_) => this.discard_staged()?,
                None => {}
            }
            let lacks_values = !this.state.unpositioned.is_empty() && !read_pending_required_writes(this)?.is_empty();
            let start = std::mem::replace(&mut this.state.head, chunk.through).position;
            let summary = ChunkWriter::store_chunk(this, chunk, start)?;
            let actors = summary.actors.values().chain(&chunk.actors);
            let has_dropped_writes = record_positioned_actors(this, actors, summary.deletion)?;
            if !chunk.actors.is_empty() {
                relay::trim_actors(this)?;
            }
            if lacks_values {
                this.state.compaction_horizon = chunk.through.position;
                update_required_writes(this, |_| {})?;
            }
            if has_dropped_writes {
                rebuild_overlay(this, None)?;
            } else if summary.has_purge_horizon {
                reapply_pending_writes(this)?;
            }
            LeafState::resolve_scopes(this)
        })?)
    }

    fn add_out_of_band_ledgers(&mut self, ledgers: Vec<core::wire::OutOfBandLedger>) {
        self.state.out_of_band_ledgers.retain(|known| ledgers.iter().all(|ledger| ledger.key != known.key));
        self.state.out_of_band_ledgers.extend(ledgers);
    }

    fn get_staged(&mut self) -> core::Result<Option<StagedCatchUp>> {
        if reload::is_reloading(self)? {
            return Ok(reload::read_progress(self)?.map(|progress| progress.staged));
        }
        Ok(self.state.staged)
    }

    fn get_staged_required_writes(&mut self) -> core::Result<VersionVector> {
        if reload::is_reloading(self)? {
            return Ok(reload::read_progress(self)?.map(|progress| progress.required_writes).unwrap_or_default());
        }
        Ok(if self.state.staged.is_some() { read_required_writes(self)?.staged } else { VersionVector::default() })
    }

    fn stage_chunk(&mut self, chunk: &LogChunk, staged: StagedCatchUp) -> core::Result<()> {
        Ok(self.run_mutation(|this| {
            this.end_local_transaction()?;
            if reload::is_reloading(this)? {
                return reload::stage_chunk(this, chunk, staged);
            }
            let start = this.state.staged.map_or(this.state.head, |staged| staged.through).position;
            if chunk.through.position > start {
                ChunkWriter::store_chunk(this, chunk, start)?;
            }
            // A repair keeps the document, but not the catch-up that it describes.
            if this.state.staged.is_none() {
                delete_required_parts(this)?;
            }
            let mut required_writes = this.get_staged_required_writes()?;
            required_writes.extend(chunk.required_writes.iter());
            this.state.staged = Some(staged);
            update_required_writes(this, |required| required.staged = required_writes)
        })?)
    }

    fn stage_required_part(&mut self, batch: &Batch) -> core::Result<()> {
        if self.store.is_leaf {
            return Err(relay::build_required_writes_error());
        }
        Ok(self.run_mutation(|this| store_required_part(this, batch))?)
    }

    fn get_staged_part_writes(&mut self) -> core::Result<VersionVector> {
        Ok(if self.state.staged.is_some() { read_part_writes(self)? } else { VersionVector::default() })
    }

    fn discard_staged(&mut self) -> core::Result<()> {
        Ok(self.run_mutation(|this| {
            if this.store.is_leaf {
                reload::discard_chunks(this)?;
            }
            if this.state.staged.take().is_some() {
                unstage_records(this, Position::MAX)?;
                delete_required_parts(this)?;
                history::delete_epochs_after(this.connection, this.state.head.position)?;
                update_required_writes(this, |_| {})?;
            }
            Ok(())
        })?)
    }

    fn read_catch_up_ends(&mut self) -> core::Result<CatchUpEndCache> {
        Ok(self.read_document(CATCH_UP_ENDS_DOCUMENT)?.unwrap_or_default())
    }

    fn write_catch_up_ends(&mut self, pinned: &CatchUpEndCache) -> core::Result<()> {
        Ok(self.write_document(CATCH_UP_ENDS_DOCUMENT, pinned)?)
    }

    fn read_takeovers(&mut self) -> core::Result<Takeovers> {
        Ok(self.read_document(TAKEOVERS_DOCUMENT)?.unwrap_or_default())
    }

    fn write_takeovers(&mut self, takeovers: &Takeovers) -> core::Result<()> {
        Ok(self.write_document(TAKEOVERS_DOCUMENT, takeovers)?)
    }

    fn finish_catch_up(
        &mut self,
        end: &CatchUpEnd,
        live_positions: &RoaringTreemap,
        has_parts: bool,
    ) -> core::Result<()> {
        if let Some(writes) = end.writes.as_ref().filter(|_| self.store.is_leaf) {
            relay::check_required_writes(self, writes)?;
        }
        Ok(self.run_mutation(|this| {
            // Its readers report a malformed record. It must not stop the download.
            let former_scopes = core::scope::list_scopes(this).unwrap_or_default();
            match reload::is_reloading(this)? {
                true => reload::finish_reload(this, end, live_positions, &former_scopes)?,
                false => reveal_catch_up(this, end, live_positions, has_parts, &former_scopes)?,
            }
            LeafState::resolve_scopes(this)
        })?)
    }

    fn record_required_closure(&mut self, required: &VersionVector) -> core::Result<()> {
        Ok(extend_required_closure(self, required)?)
    }

    fn rewind(&mut self, fork: Position) -> core::Result<()> {
        if let Some(state) = LeafState::load(self)? {
            return Ok(self.run_mutation(|this| state.record_divergence(this, fork))?);
        }
        self.discard_staged()?;
        self.state.is_reuploading = true;
        Ok(self.run_mutation(|this| unposition_writes(this, fork))?)
    }

    fn get_reupload_actors(&mut self) -> core::Result<Option<Vec<core::wire::ReuploadActor>>> {
        Ok(self.state.is_reuploading.then(|| list_reupload_actors(self)).transpose()?)
    }

    fn get_leaf_request(&mut self) -> core::Result<Option<LeafRequest>> {
        Ok(LeafState::load(self)?.map(|state| state.build_request(self)))
    }

    fn build_leaf_report(&mut self, max_batch_raw_bytes: usize) -> core::Result<Vec<core::restore::LeafReportPart>> {
        Ok(resave::build_report(self, max_batch_raw_bytes)?)
    }

    fn count_relayable_writes(&mut self, batch: &Batch) -> core::Result<usize> {
        Ok(relay::count_relayable_writes(self, batch)?)
    }

    fn read_archived_cursor(&mut self) -> core::Result<Option<Cursor>> {
        // A rewind or a repair may have removed it from the log.
        let Some(cursor) = self.read_document(ARCHIVED_CURSOR_DOCUMENT)? else { return Ok(None) };
        Ok(self.contains_cursor(cursor)?.then_some(cursor))
    }

    fn write_archived_cursor(&mut self, cursor: Cursor) -> core::Result<()> {
        Ok(self.write_document(ARCHIVED_CURSOR_DOCUMENT, &cursor)?)
    }
}

/// See [`Replica::finish_catch_up`].
pub(super) fn reveal_catch_up(
    transaction: &mut StoreTransaction<'_>,
    end: &CatchUpEnd,
    live_positions: &RoaringTreemap,
    has_parts: bool,
    former_scopes: &[ScopeRecord],
) -> Result<()> {
    transaction.flush_index()?;
    let mut required = transaction.get_staged_required_writes()?;
    required.extend(end.required_writes.iter());
    record_catch_up_start(transaction, &end.actors)?;
    if transaction.store.is_leaf && transaction.state.head.position == 0 {
        transaction.state.request_erasure();
    }
    (transaction.state.head, transaction.state.compaction_horizon, transaction.state.staged) =
        (end.head, end.head.position, None);
    transaction.state.is_reuploading = false;
    keep_late_writes(transaction, former_scopes, &end.actors)?;
    let dropped_writes = read_dropped_writes(transaction, &end.actors)?;
    record_positioned_actors(transaction, &end.actors, Deletion::default())?;
    rebuild_overlay(transaction, Some(live_positions))?;
    add_catch_up_writes(transaction, has_parts, end.writes.as_ref(), &required)?;
    add_copies(transaction, &dropped_writes)
}

/// Updates the actor table and finishes `deletion`. Returns whether that dropped pending writes, which happens if the log
/// has a later write of the same actor, but not them.
fn record_positioned_actors<'e>(
    transaction: &mut StoreTransaction<'_>,
    entries: impl IntoIterator<Item = &'e ActorEntry>,
    mut deletion: Deletion,
) -> Result<bool> {
    let (mut positioned, mut dropped_count) = (VersionVector::default(), 0);
    for entry in entries {
        transaction.state.actors.raise_entry(transaction.connection, entry)?;
        if transaction.state.unpositioned.get_sequence(entry.actor) > 0 {
            let version = Version { actor: entry.actor, sequence: entry.sequence };
            dropped_count += deletion.delete_writes_through(transaction.connection, version)?;
            positioned.insert(version);
        }
    }
    deletion.finish(transaction.connection)?;
    transaction.state.unpositioned.retain(|version| !positioned.contains(version));
    transaction.state.acknowledged.retain(|version| transaction.state.unpositioned.get_sequence(version.actor) > 0);
    Ok(dropped_count > 0)
}

/// Deletes the staged writes through `through`.
fn unstage_records(transaction: &mut StoreTransaction<'_>, through: Position) -> Result<()> {
    while let Some(stored) = records::read_next_record(transaction.connection, transaction.state.head.position)?
        && stored.record.positions.get_first() <= through
    {
        records::delete_record(transaction.connection, stored.record.positions.get_last())?;
        let mut remainder = RecordBuilder::default();
        stored.visit_writes(|position, header, value| {
            if position > through {
                return remainder.store_write(transaction.connection, position, header, value);
            }
            transaction.update_index(header, value.len(), Placement::Unstaged { position })
        })?;
        remainder.flush(transaction.connection)?;
    }
    transaction.flush_index()
}

/// Removes the index entries of dropped pending writes and of positions outside
/// `live_positions`, and recomputes what the remaining pending writes supersede.
fn rebuild_overlay(transaction: &mut StoreTransaction<'_>, live_positions: Option<&RoaringTreemap>) -> Result<()> {
    let mut positioned = VersionVector::default();
    for Version { actor, .. } in transaction.state.unpositioned.iter() {
        positioned.insert(Version {
            actor,
            sequence: transaction.state.actors.read_sequence(transaction.connection, actor)?,
        });
    }
    let unpositioned = transaction.state.unpositioned.clone();
    rewrite_index(transaction, |row| {
        row.entries.retain(|entry| match &mut entry.location {
            Location::Pending { .. } => unpositioned.contains(entry.version) && !positioned.contains(entry.version),
            Location::Log { position, is_shadowed } => {
                *is_shadowed = false;
                live_positions.is_none_or(|live| live.contains(*position))
            }
        });
    })?;
    reapply_pending_writes(transaction)
}

/// Scans the index, and stores the rows that `change` modifies or whose conflict flag is out of date.
pub(super) fn rewrite_index(transaction: &mut StoreTransaction<'_>, change: impl Fn(&mut IndexRow)) -> Result<()> {
    rewrite_keyed_index(transaction, |_, row| change(row))
}

/// As [`rewrite_index`], for a `change` that depends on the row's key.
pub(super) fn rewrite_keyed_index(
    transaction: &mut StoreTransaction<'_>,
    change: impl Fn(&str, &mut IndexRow),
) -> Result<()> {
    transaction.flush_index()?;
    transaction.item_cache.clear();
    transaction.store.index_rewrite_count.fetch_add(1, Ordering::SeqCst);
    let mut changed_keys = Vec::new();
    index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |key, row, is_conflict| {
        let mut changed_row = IndexRow { entries: smallvec::SmallVec::from_slice(&row.entries) };
        change(key, &mut changed_row);
        if changed_row != row || changed_row.is_conflict(&transaction.state) != is_conflict {
            changed_keys.push(Box::<str>::from(key));
        }
        ControlFlow::Continue(())
    })?;
    let mut writer = RowWriter::new(transaction.connection, changed_keys.len())?;
    changed_keys.iter().try_for_each(|key| writer.update_row(key, &mut transaction.state, |row| change(key, row)))?;
    writer.finish(&mut transaction.state)
}

/// Reloads the purge horizon and the erasures, and updates the row of each pending write.
pub(super) fn reapply_pending_writes(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    transaction.state.purge_horizon = system::get_purge_horizon(transaction)?;
    transaction.erasures = None;
    let (unpositioned, mut writers) = (transaction.state.unpositioned.clone(), WriterCheck::default());
    pending::scan_writes(transaction.connection, &unpositioned, &VersionVector::default(), |mut header, _| {
        if writers.is_forbidden(transaction, &header)? {
            header.supersedes.clear();
        }
        transaction.update_index(&header, 0, Placement::Reapplied).map(ControlFlow::Continue)
    })
}

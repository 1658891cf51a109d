//! Restores the households of one shard through its Raft log, on the shard's leader.

use std::sync::Arc;

use homestate_core::{
    EpochId, HouseholdId, authority::prepare_restore_hold, membership::directory::is_directory, record::Record,
    wire::decode_positions,
};
use homestate_storage::{HouseholdHandle, RestoreEntry, RestoreStep, Storage};
use serde::{Deserialize, Serialize};

use crate::{
    BackupError, BackupId, Repository, Result,
    backup::run_blocking,
    repository::{HouseholdBackup, HouseholdState},
};

/// An entry takes no further record once it holds this much.
const ENTRY_BYTES: usize = 256 << 10;

/// The shard that a restore writes to.
pub trait RestoreTarget: Sync {
    fn get_storage(&self) -> &Storage;

    /// Returns the shard's clock, or `None` if this node no longer leads it.
    fn get_time_ms(&self) -> Option<i64>;

    /// Commits `entry` and resolves once [`Storage::apply_restore`] has had it on this node.
    fn commit_entry(
        &self,
        household: HouseholdId,
        entry: RestoreEntry,
    ) -> impl Future<Output = Result<(), String>> + Send;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreReport {
    pub restored_count: u64,
    /// The households that the cluster already had. They were left as they are.
    pub existing_count: u64,
}

impl Repository {
    /// Restores the households of `shard` that `target` lacks, or only `selected`, each with its
    /// gate and escrow grants held. After a failure it may be repeated, and continues.
    pub async fn restore_shard(
        &self,
        target: &impl RestoreTarget,
        shard: u32,
        id: BackupId,
        selected: Option<HouseholdId>,
    ) -> Result<RestoreReport> {
        let mut report = RestoreReport::default();
        for backup in self.read_shard(id, shard).await? {
            if selected.is_some_and(|selected| selected != backup.id) {
                continue;
            }
            let count = u64::from(!is_directory(backup.id));
            if target.get_storage().get_household(backup.id).is_some() {
                report.existing_count += count;
            } else {
                self.restore_household(target, backup).await?;
                report.restored_count += count;
            }
        }
        Ok(report)
    }

    async fn restore_household(&self, target: &impl RestoreTarget, backup: HouseholdBackup) -> Result<()> {
        let (id, head, attempt, storage) = (backup.id, backup.head.position, rand::random(), target.get_storage());
        let commit_step = |step| async move {
            let result = target.commit_entry(id, RestoreEntry { attempt, step }).await;
            result.map_err(|cause| BackupError::build_interrupted(id.shard, cause))
        };
        let HouseholdState { epochs, actors, live_positions } = self.read_object(&backup.state_object).await?;
        let live_positions = Arc::new(decode_positions(&live_positions)?);
        commit_step(RestoreStep::Begin).await?;

        let (mut after, mut write_count) = (0, 0);
        for chunk in backup.chunks {
            let records: Vec<Record> = self.read_object(&chunk.object).await?;
            let entries = run_blocking(&live_positions, move |live_positions| {
                group_live_records(records, chunk.after, |position| live_positions.contains(position))
            });
            for records in entries.await? {
                let last_position = records.last().map_or(after, |record| record.positions.get_last());
                write_count += records.iter().map(|record| record.batch.get_write_count() as u64).sum::<u64>();
                commit_step(RestoreStep::Records { after, records }).await?;
                after = last_position;
            }
        }
        if write_count != live_positions.len() {
            let cause = format!("the backup has {write_count} of its {} live writes", live_positions.len());
            return Err(BackupError::build_restore(id, cause));
        }
        commit_step(RestoreStep::End { after, head, epochs, actors }).await?;

        let build_conflict =
            || BackupError::build_interrupted(id.shard, "another restore or a change of leader interfered");
        let household =
            storage.get_restoring_household(id, attempt).filter(|household| household.get_head() == backup.head);
        let (household, now_ms) =
            (household.ok_or_else(build_conflict)?, target.get_time_ms().ok_or_else(build_conflict)?);
        let epoch = EpochId(rand::random::<u64>().max(1));
        let prepare_hold =
            move |household: &HouseholdHandle| Ok(prepare_restore_hold(&mut household.lock()?, epoch, now_ms)?);
        let append = if is_directory(id) { None } else { run_blocking(&household, prepare_hold).await? };
        commit_step(RestoreStep::Publish { after: head, append }).await?;
        storage.get_household(id).map(drop).ok_or_else(build_conflict)
    }
}

/// Returns the live writes of `records` that follow `after`, as the record lists of Raft entries.
fn group_live_records(records: Vec<Record>, mut after: u64, is_live: impl Fn(u64) -> bool) -> Result<Vec<Vec<Record>>> {
    let (mut entries, mut entry_bytes) = (Vec::<Vec<Record>>::new(), ENTRY_BYTES);
    for record in records {
        // A compaction between two reads can make a record overlap the previous one.
        let first_position = std::mem::replace(&mut after, record.positions.get_last()) + 1;
        let is_retained = |position| position >= first_position && is_live(position);
        let is_whole = record.positions.iter().all(is_retained);
        let record = if is_whole { Some(record) } else { record.filter(|position, _| is_retained(position))? };
        let Some(record) = record else { continue };
        if entry_bytes >= ENTRY_BYTES {
            entries.push(Vec::new());
            entry_bytes = 0;
        }
        entry_bytes += record.batch.get_encoded_bytes();
        entries.last_mut().expect("an entry was pushed above").push(record);
    }
    Ok(entries)
}

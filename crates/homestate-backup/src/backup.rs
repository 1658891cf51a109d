//! Backs up one shard from this node's replica while it keeps serving.

use std::collections::HashMap;

use homestate_core::{Cursor, Position, log::LogSource, record::Record, view::ItemView, wire::encode_positions};
use homestate_storage::{HouseholdHandle, Storage, StorageError};
use serde::{Deserialize, Serialize};

use crate::{
    BackupError, BackupId, Repository, Result,
    repository::{Chunk, HouseholdBackup, HouseholdState, build_shard_name},
};

const CHUNK_BYTES: usize = 4 << 20;
/// The household's other readers wait for at most one read of this size.
const READ_BYTES: usize = 256 << 10;
/// A household is backed up in full again once its chunks are this many times its stored size,
/// which bounds the time of a restore and the age of deleted values in new backups.
const MAX_CHAIN_AMPLIFICATION: u64 = 2;
const MAX_INCREMENT_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupReport {
    pub uploaded_bytes: u64,
}

impl Repository {
    /// Uploads what `shard` has gained since the newest complete backup. It may be repeated.
    ///
    /// Each household is a consistent prefix of its log, as of some time during the call.
    pub async fn back_up_shard(&self, storage: &Storage, shard: u32, id: BackupId) -> Result<BackupReport> {
        let previous_households = match self.read_summary(None).await {
            Ok(summary) if shard < summary.shard_count => self.read_shard(summary.id, shard).await?,
            Ok(_) | Err(BackupError::NotFound(_)) => Vec::new(),
            Err(error) => return Err(error),
        };
        let mut previous: HashMap<_, _> = previous_households.into_iter().map(|backup| (backup.id, backup)).collect();
        let (mut report, mut households) = (BackupReport::default(), Vec::new());
        for household_id in storage.list_households(shard) {
            let Some(household) = storage.get_household(household_id) else { continue };
            match self.back_up_household(&household, previous.remove(&household_id), id, &mut report).await {
                Ok(backup) => households.push(backup),
                Err(_) if storage.get_household(household_id).is_none() => {}
                Err(BackupError::Storage(error @ StorageError::HouseholdRemoved(_))) => {
                    return Err(BackupError::build_interrupted(shard, error));
                }
                Err(error) => return Err(error),
            }
        }
        // Otherwise the households of a replica that moved away would pass for deleted.
        if !storage.list_shards().contains(&shard) {
            return Err(BackupError::build_interrupted(shard, "the replica has left this node"));
        }
        // A prune that follows a completed backup may have deleted what this call uploaded or reused.
        self.check_newest(id, |newest_id| newest_id < id).await?;
        report.uploaded_bytes += self.write_object(&build_shard_name(id, shard), &households).await?;
        Ok(report)
    }

    async fn back_up_household(
        &self,
        household: &HouseholdHandle,
        previous: Option<HouseholdBackup>,
        id: BackupId,
        report: &mut BackupReport,
    ) -> Result<HouseholdBackup> {
        let (mut after, mut chunks) = (0, Vec::new());
        if let Some(previous) = previous {
            let previous_head = previous.head;
            if previous_head == household.get_head() {
                return Ok(previous);
            }
            if is_extensible(&previous, household.get_stored_bytes())
                && run_blocking(household, move |household| Ok(household.lock()?.contains_cursor(previous_head)?))
                    .await?
            {
                (after, chunks) = (previous_head.position, previous.chunks);
            }
        }
        let build_name = || format!("data/{id}/{}/{:016x}", household.get_id(), rand::random::<u64>());
        loop {
            let (records, end) = run_blocking(household, move |household| read_chunk(household, after)).await?;
            if let Some(last_record) = records.last() {
                let object = build_name();
                let byte_count = self.write_object(&object, &records).await?;
                report.uploaded_bytes += byte_count;
                chunks.push(Chunk { after, object, byte_count });
                after = last_record.positions.get_last();
            }
            if let Some((head, state)) = end {
                let state_object = build_name();
                report.uploaded_bytes += self.write_object(&state_object, &state).await?;
                return Ok(HouseholdBackup { id: household.get_id(), head, chunks, state_object });
            }
        }
    }
}

fn is_extensible(previous: &HouseholdBackup, stored_bytes: u64) -> bool {
    let chain_bytes: u64 = previous.chunks.iter().map(|chunk| chunk.byte_count).sum();
    previous.chunks.len() < MAX_INCREMENT_COUNT + chain_bytes as usize / CHUNK_BYTES
        && chain_bytes <= MAX_CHAIN_AMPLIFICATION * stored_bytes.max(READ_BYTES as u64)
}

type LogEnd = (Cursor, HouseholdState);

/// Returns the next records and, if they reach the head, the household's state at that same head.
fn read_chunk(household: &HouseholdHandle, mut after: Position) -> Result<(Vec<Record>, Option<LogEnd>)> {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    while byte_count < CHUNK_BYTES {
        let mut log = household.lock()?;
        let (head, records) = (log.get_head()?, log.read_records(after, READ_BYTES)?);
        after = records.last().map_or(head.position, |record| record.positions.get_last());
        byte_count += records.iter().map(|record| record.batch.get_encoded_bytes()).sum::<usize>();
        chunk.extend(records);
        if after == head.position {
            let live_positions = encode_positions(&log.get_live_positions()?);
            let state = HouseholdState { epochs: log.get_epochs()?, actors: log.get_actor_changes(0)?, live_positions };
            return Ok((chunk, Some((head, state))));
        }
    }
    Ok((chunk, None))
}

pub(crate) async fn run_blocking<A: Clone + Send + 'static, T: Send + 'static>(
    argument: &A,
    operation: impl FnOnce(&A) -> Result<T> + Send + 'static,
) -> Result<T> {
    let argument = argument.clone();
    let result = tokio::task::spawn_blocking(move || operation(&argument)).await;
    result.map_err(|error| homestate_core::Error::Storage(error.to_string()))?
}

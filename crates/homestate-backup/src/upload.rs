//! Reads the households of a shard from its leader's replica into packs.

use std::{collections::HashMap, time::Instant};

use bytes::Bytes;
use futures::lock::Mutex;
use homestate_core::{
    Cursor, HouseholdId, Position,
    encoding::{decode_positions, encode_positions},
    erasure,
    log::{LogSource, list_retained_positions},
    view::ItemView,
};
use homestate_storage::{ArchiveSession, HouseholdHandle, RestoreStep, Storage};
use roaring::RoaringTreemap;

use crate::{
    BackupError, LedShard, ReplayOptions, Repository, Result,
    image::filter_records,
    manifest::{Chunk, HouseholdBackup},
    packs::PackWriter,
    replay::replay_household,
    repository::{encode_object, run_blocking},
    segment::{IncrementEnd, IncrementReader, READ_BYTES, count_bytes},
};

const CHUNK_BYTES: usize = 4 << 20;
/// A household is backed up in full again once its chunks are this many times its stored size,
/// which bounds the time of a restore.
const MAX_CHAIN_AMPLIFICATION: u64 = 2;
const MAX_INCREMENT_COUNT: usize = 256;

pub(crate) struct Uploader<'a, T> {
    pub repository: &'a Repository,
    pub target: &'a T,
    /// That of the new manifest.
    pub session: Option<ArchiveSession>,
    pub writer: PackWriter,
    /// The Unix time at which each household had its uploaded head.
    pub read_times: HashMap<HouseholdId, u64>,
    /// Their earlier documents may have erased writes.
    pub erased_households: Vec<HouseholdId>,
}

/// Selects the writes that a compaction at `head` would keep.
struct WriteFilter {
    head: Position,
    retained_positions: RoaringTreemap,
}

impl WriteFilter {
    fn load(household: &HouseholdHandle) -> Result<Self> {
        let mut log = household.lock_for_query()?;
        Ok(Self { head: log.get_head()?.position, retained_positions: list_retained_positions(&mut log)? })
    }

    fn is_selected(&self, position: Position) -> bool {
        position > self.head || self.retained_positions.contains(position)
    }
}

/// The result of one [`read_chunk`].
struct ChunkRead {
    reader: IncrementReader,
    filter: Option<WriteFilter>,
    /// The start and the document of the records, unless there are none.
    records: Option<(Position, Bytes)>,
    /// If they reach the head: that, the document of the household's state there, and the time of the read.
    end: Option<(Cursor, Bytes, Instant)>,
}

impl<T: LedShard> Uploader<'_, T> {
    /// Returns every household of the shard. Those that continue a backup in `reusable` upload only what follows it.
    pub async fn upload_households(&mut self, reusable: Vec<HouseholdBackup>) -> Result<Vec<HouseholdBackup>> {
        let (target, storage, mut households) = (self.target, self.target.get_storage(), Vec::new());
        let mut reusable: HashMap<_, _> = reusable.into_iter().map(|backup| (backup.id, backup)).collect();
        for id in storage.list_households(target.get_shard()) {
            let Some(household) = storage.get_household(id) else { continue };
            let mut result = self.upload_household(&household, reusable.remove(&id)).await;
            if matches!(result, Err(BackupError::Storage(_) | BackupError::Core(_)))
                && storage.list_damaged_households().contains(&id)
                && is_archived(storage, self.session, id)
            {
                match self.copy_archived_household(&household).await {
                    Ok(copy) => result = Ok(copy),
                    Err(error @ (BackupError::ObjectStore(_) | BackupError::Spool(_))) => return Err(error),
                    Err(error) => {
                        tracing::warn!(household = %id, %error, "the archive cannot replace a damaged household")
                    }
                }
            }
            match result {
                Ok((backup, read_at)) => {
                    households.push(backup);
                    let age_ms = read_at.elapsed().as_millis() as u64;
                    self.read_times.insert(id, (target.get_time_ms()? as u64).saturating_sub(age_ms));
                }
                Err(_) if storage.is_deleted(id) => {}
                Err(BackupError::Storage(_) | BackupError::Core(_))
                    if storage.list_damaged_households().contains(&id) && !target.wait_for_repair(id).await? =>
                {
                    tracing::error!(household = %id, "the backup lacks a damaged household");
                    households.push(HouseholdBackup::build_placeholder(id));
                }
                // This replica is damaged, or was repaired or replaced. The other shards are backed up without it.
                Err(error @ (BackupError::Storage(_) | BackupError::Core(_))) => {
                    return Err(target.build_interruption(error));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(households)
    }

    /// Also returns the time at which the household had the uploaded head.
    async fn upload_household(
        &mut self,
        household: &HouseholdHandle,
        previous: Option<HouseholdBackup>,
    ) -> Result<(HouseholdBackup, Instant)> {
        let (id, mut chunks, mut previous_head) = (household.get_id(), Vec::new(), None);
        let mut may_extend = false;
        match previous {
            Some(previous) if previous.head == household.get_head() => return Ok((previous, Instant::now())),
            Some(previous) => {
                may_extend = is_extensible(&previous, household.get_stored_bytes());
                (chunks, previous_head) = (previous.chunks, Some(previous.head));
            }
            None => {}
        }
        let handle = household.clone();
        let (horizon, has_erased, mut read) = run_blocking(move || {
            let horizon = read_horizon(&handle)?;
            let has_erased = has_erased_since(&handle, horizon, previous_head)?;
            let reader = start_reader(&handle, previous_head.filter(|_| may_extend && !has_erased))?;
            // The replica may lack the space to compact the erased writes.
            let filter = (horizon > 0 && reader.start == 0).then(|| WriteFilter::load(&handle)).transpose()?;
            Ok((horizon, has_erased, read_chunk(&handle, reader, filter)?))
        })
        .await?;
        self.erased_households.extend(has_erased.then_some(id));
        if read.reader.start == 0 {
            chunks.clear();
        }
        loop {
            if let Some((after, document)) = read.records {
                chunks.push(Chunk { after, records: self.writer.add_blob(id, document).await? });
            }
            if let Some((head, document, read_at)) = read.end {
                let (state, handle) = (self.writer.add_blob(id, document).await?, household.clone());
                if run_blocking(move || read_horizon(&handle)).await? != horizon {
                    // The earlier chunks may have writes that `head` has erased, so no later backup may reuse them.
                    self.writer.packs[state.pack].read_at_ms = 0;
                }
                return Ok((HouseholdBackup { id, head, chunks, state: Some(state) }, read_at));
            }
            let (handle, reader) = (household.clone(), read.reader);
            read = run_blocking(move || read_chunk(&handle, reader, read.filter)).await?;
        }
    }

    /// As [`Self::upload_household`], from the previous backup and the archive. Fails unless they reach its head.
    async fn copy_archived_household(&mut self, household: &HouseholdHandle) -> Result<(HouseholdBackup, Instant)> {
        let (id, read_at, head, repository) =
            (household.get_id(), Instant::now(), household.get_head(), self.repository);
        let spool_directory = self.target.get_spool_directory();
        let image = replay_household(repository, id, ReplayOptions::default(), None, spool_directory).await?.image;
        let image = image.compact_log(repository, id, self.target).await?;
        if image.head != head {
            return Err(self.target.build_interruption(format!("household {id} has unarchived writes")));
        }
        let output = Mutex::new((&mut self.writer, Vec::new()));
        let upload_step = |step| async {
            // Each record is in a step of this kind, because the image has no tail.
            if let RestoreStep::Records { after, records } = { step } {
                let (writer, chunks) = &mut *output.lock().await;
                chunks.push(Chunk { after, records: writer.add_blob(id, encode_object(&records)).await? });
            }
            Ok(())
        };
        image.emit_steps(repository, id, upload_step).await?;
        let state = image.state.expect("a compacted image has a state").1.load_state(repository).await?;
        let (writer, chunks) = output.into_inner();
        let state = Some(writer.add_blob(id, encode_object(&state)).await?);
        Ok((HouseholdBackup { id, head, chunks, state }, read_at))
    }
}

/// Reports whether `session` has a part of `household`, which an earlier manifest can still restore.
fn is_archived(storage: &Storage, session: Option<ArchiveSession>, household: HouseholdId) -> bool {
    session.is_some()
        && session == storage.get_shard_status(household.shard).session
        && storage.get_archive_progress(household).get_position() > 0
}

fn is_extensible(previous: &HouseholdBackup, stored_bytes: u64) -> bool {
    let chain_bytes: u64 = previous.chunks.iter().map(|chunk| chunk.records.byte_count).sum();
    previous.chunks.len() < MAX_INCREMENT_COUNT + chain_bytes as usize / CHUNK_BYTES
        && chain_bytes <= MAX_CHAIN_AMPLIFICATION * stored_bytes.max(READ_BYTES as u64)
}

fn read_horizon(household: &HouseholdHandle) -> Result<Position> {
    Ok(erasure::get_horizon(&mut household.lock_for_query()?)?)
}

/// Reports whether a backup through `previous_head` lacks the erasure at `horizon`.
fn has_erased_since(household: &HouseholdHandle, horizon: Position, previous_head: Option<Cursor>) -> Result<bool> {
    let head = previous_head.unwrap_or_default();
    Ok(horizon > head.position || horizon > 0 && !household.lock_for_query()?.contains_cursor(head)?)
}

/// Returns a reader after `previous_head`, or from the start. A held household is uploaded in full, with the superseded
/// writes that a report may bring back.
fn start_reader(household: &HouseholdHandle, previous_head: Option<Cursor>) -> Result<IncrementReader> {
    let Some(head) = previous_head else { return Ok(IncrementReader::new(0, true)) };
    let mut log = household.lock_for_query()?;
    let is_continued = log.contains_cursor(head)? && homestate_core::restore::get_awaited_devices(&mut log)?.is_none();
    Ok(IncrementReader::new(if is_continued { head.position } else { 0 }, true))
}

fn read_chunk(
    household: &HouseholdHandle,
    mut reader: IncrementReader,
    filter: Option<WriteFilter>,
) -> Result<ChunkRead> {
    let (after, mut chunk, mut byte_count, mut end) = (reader.position, Vec::new(), 0, None);
    while byte_count < CHUNK_BYTES && end.is_none() {
        let (mut log, read_at) = (household.lock_for_query()?, Instant::now());
        let (mut records, mut increment_end) = reader.read_records(&mut log)?;
        drop(log);
        if let Some(filter) = &filter {
            records = filter_records(records, after, |position| filter.is_selected(position))?;
            // A later write in a restore hold can make the log retain one that was omitted.
            if let Some(IncrementEnd::Compacted(state)) = &mut increment_end {
                let mut positions = decode_positions(&state.live_positions)?;
                positions = positions.into_iter().filter(|position| filter.is_selected(*position)).collect();
                state.live_positions = encode_positions(&positions);
            }
        }
        byte_count += count_bytes(&records);
        chunk.extend(records);
        if let Some(IncrementEnd::Compacted(state)) = increment_end {
            end = Some((state.epochs.get_cursor(reader.position), encode_object(&state), read_at));
        }
    }
    Ok(ChunkRead { reader, filter, records: (!chunk.is_empty()).then(|| (after, encode_object(&chunk))), end })
}

//! Recreates households from their images through the shard's Raft log, many to an entry.

use futures::lock::Mutex;
use homestate_authority::begin_generation;
use homestate_core::{
    EpochId, HouseholdId,
    membership::directory::is_directory,
    record::Append,
    restore::{Generation, RestoreSource, get_restore_id},
};
use homestate_storage::{HouseholdHandle, RestoreEntry, RestoreStep, ShardChange};

use crate::{
    LedShard, Repository, RestoreGrowth, Result, ShardEntry, batches::Batch, image::ENTRY_BYTES,
    repository::run_blocking, segment::count_bytes,
};

/// Stands for a step without its records.
const STEP_OVERHEAD_BYTES: usize = 64;

/// Collects the steps of one attempt into Raft entries.
struct EntryBuffer<'a, T> {
    target: &'a T,
    attempt: u64,
    entries: Vec<(HouseholdId, RestoreEntry)>,
    byte_count: usize,
}

impl<T: LedShard> EntryBuffer<'_, T> {
    async fn add_step(&mut self, household: HouseholdId, step: RestoreStep) -> Result<()> {
        self.byte_count += STEP_OVERHEAD_BYTES
            + match &step {
                RestoreStep::Records { records, .. } | RestoreStep::Tail { records, .. } => count_bytes(records),
                RestoreStep::End { actors, .. } => size_of_val(&actors[..]),
                RestoreStep::Publish { append, .. } => append.as_ref().map_or(0, Append::get_encoded_bytes),
                RestoreStep::Begin | RestoreStep::Replace => 0,
            };
        self.entries.push((household, RestoreEntry { attempt: self.attempt, step }));
        if self.byte_count < ENTRY_BYTES { Ok(()) } else { self.commit_steps().await }
    }

    async fn commit_steps(&mut self) -> Result<()> {
        let (byte_count, entries) = (std::mem::take(&mut self.byte_count) as u64, std::mem::take(&mut self.entries));
        let Some(&(household, _)) = entries.first() else { return Ok(()) };
        let is_new = |(id, entry): &&(_, RestoreEntry)| {
            matches!(entry.step, RestoreStep::Begin | RestoreStep::Replace)
                && self.target.get_storage().get_household(*id).is_none()
        };
        let new_household_count = entries.iter().filter(is_new).count() as u64;
        self.target.claim_disk_space(RestoreGrowth { household, byte_count, new_household_count }).await?;
        self.target.commit_entry(ShardEntry::Restore(entries)).await
    }
}

/// Loads each household of `batch` hidden, from `first_step` on, and then publishes it with the beginning of `generation`.
pub(crate) async fn rebuild_households(
    repository: &Repository,
    target: &impl LedShard,
    batch: Batch,
    first_step: RestoreStep,
    (generation, source): (Generation, RestoreSource),
) -> Result<()> {
    let (attempt, storage) = (rand::random(), target.get_storage());
    let (buffer, mut heads) =
        (Mutex::new(EntryBuffer { target, attempt, entries: Vec::new(), byte_count: 0 }), Vec::new());
    for (id, image) in batch {
        let image = image.compact_tail(repository, id, target).await?.unwrap_or(image);
        let add_step = |step| {
            let buffer = &buffer;
            async move { buffer.lock().await.add_step(id, step).await }
        };
        add_step(first_step.clone()).await?;
        image.emit_steps(repository, id, add_step).await?;
        heads.push((id, image.head));
    }
    let mut buffer = buffer.into_inner();
    buffer.commit_steps().await?;

    let build_conflict = || target.build_interruption("another restore or a change of leader interfered");
    let hidden = heads.iter().map(|&(id, head)| {
        storage.get_restoring_household(id, attempt).filter(|other| other.get_head() == head).ok_or_else(build_conflict)
    });
    let (hidden, now_ms) = (hidden.collect::<Result<Vec<_>>>()?, target.get_time_ms()?);
    let prepare = move |household: HouseholdHandle| {
        // The claim of a household that was once restored alone may be at another location.
        let generation = generation.max(Generation(read_generation(&household)?.0 + 1));
        Ok((generation, prepare_beginning(&household, generation, source, now_ms)?))
    };
    let (generations, beginnings): (Vec<_>, Vec<_>) =
        run_blocking(move || hidden.into_iter().map(prepare).collect()).await?;
    if let Some(highest) = generations.into_iter().max()
        && highest > storage.get_shard_status(target.get_shard()).highest_generation
    {
        target.commit_entry(ShardEntry::Change(ShardChange::ReserveGeneration(highest))).await?;
    }
    for (&(id, head), append) in heads.iter().zip(beginnings) {
        buffer.add_step(id, RestoreStep::Publish { after: head.position, append }).await?;
    }
    buffer.commit_steps().await?;
    heads.iter().try_for_each(|(id, _)| storage.get_household(*id).map(drop).ok_or_else(build_conflict))
}

/// It may read from disk.
pub(crate) fn read_generation(household: &HouseholdHandle) -> Result<Generation> {
    Ok(get_restore_id(&mut household.lock_for_query()?)?.generation)
}

/// Returns the append that begins `generation`, unless the household needs none. It may read from disk.
pub(crate) fn prepare_beginning(
    household: &HouseholdHandle,
    generation: Generation,
    source: RestoreSource,
    now_ms: i64,
) -> Result<Option<Append>> {
    if is_directory(household.get_id()) {
        // The read reveals damage.
        return read_generation(household).map(|_| None);
    }
    let epoch = EpochId(rand::random_range(1..=u64::MAX));
    Ok(begin_generation(&mut household.lock_for_query()?, generation, source, epoch, now_ms)?)
}

//! The entry point: opens a node's directory and applies committed Raft entries to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use arc_swap::ArcSwap;
use homestate_core::{HouseholdId, record::Append};
use homestate_fs::{File, Location, OpenMode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{
    HouseholdHandle, Result, StorageError, StorageOptions,
    background::{Signals, Threads},
    blocking::call_blocking,
    cache::CacheBudget,
    checkpoint::Writer,
    error::PathContext,
    event_log::OpenEvents,
    format::catalog::LogState,
    household::{Household, HouseholdState},
    lost_catalog::{AbandonedDirectories, open_catalog},
    maintenance::Job,
    outbox_index::OutboxIndex,
    shard_record::ShardRecord,
};

const LOCK_ATTEMPT_COUNT: usize = 100;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The household logs of one node. Clones share it.
///
/// Dropping the last clone stops the background threads without a checkpoint, as a crash would.
/// The directory stays locked until every handle is dropped too.
#[derive(Clone)]
pub struct Storage {
    pub(crate) node: Arc<Node>,
    threads: Arc<Threads>,
}

/// Lock order: a household's `maintenance`, its `caches`, `writer`, a shard, a household's `state`.
pub(crate) struct Node {
    pub directory: Location,
    pub households_directory: Location,
    pub options: StorageOptions,
    /// Every core reads it several times for each commit, so a read writes no shared memory.
    pub shards: ArcSwap<BTreeMap<u32, Arc<Shard>>>,
    pub writer: Mutex<Writer>,
    pub removed_households: Mutex<Vec<Arc<Household>>>,
    /// See [`Storage::take_erased_shards`]. No other lock is taken while it is held.
    pub erased_shards: Mutex<BTreeSet<u32>>,
    /// Raised after each change that a checkpoint must record.
    pub change_count: AtomicU64,
    pub committed_change_count: AtomicU64,
    pub has_failed_sync: AtomicBool,
    /// `Some` while a damaged catalog is kept. No other lock is taken while it is held.
    pub abandoned_directories: Mutex<Option<AbandonedDirectories>>,
    /// What the running imports have yet to write.
    pub incoming_bytes: AtomicU64,
    /// The inodes that the running imports have claimed.
    pub incoming_inode_count: AtomicU64,
    /// Held from the check of the free space until `incoming_bytes` has been raised. It precedes every other lock.
    pub claim_lock: Mutex<()>,
    pub signals: Signals,
    pub cache_budget: CacheBudget,
    /// Each with whether only read errors have shown the damage, which may end.
    damaged_households: Mutex<BTreeMap<HouseholdId, bool>>,
    _lock_file: File,
}

#[derive(Default)]
pub(crate) struct Shard {
    pub state: Mutex<ShardState>,
    pub durable_index: AtomicU64,
    /// The size of the households' files at the last checkpoint.
    pub stored_bytes: AtomicU64,
    /// The households that had an index then.
    pub indexed_count: AtomicU64,
}

#[derive(Default)]
pub(crate) struct ShardState {
    pub applied_index: u64,
    pub households: FxHashMap<HouseholdId, Arc<Household>>,
    pub record: ShardRecord,
    /// The households that gained frames, joined the shard or left it since the last flush.
    pub changed_households: BTreeSet<HouseholdId>,
    /// The households whose frames a flush has [left in memory](crate::small_tails) since the last checkpoint.
    pub retained_households: BTreeSet<HouseholdId>,
    /// The last events, which are not in their segment yet.
    pub open_events: Option<OpenEvents>,
    /// The catalog has an older `record`.
    pub is_record_changed: bool,
    pub outbox_index: OutboxIndex,
    /// The catalog has an older `outbox_index`.
    pub is_outbox_index_changed: bool,
    /// While the shard has an archive, it includes every household whose head is above its archived position.
    pub unarchived_candidates: BTreeSet<HouseholdId>,
}

impl Shard {
    /// Sets `stored_bytes` and `indexed_count`.
    pub fn measure_households(&self) {
        let (mut stored_bytes, mut indexed_count) = (0, 0);
        for household in self.state.lock().households.values() {
            let written = &household.state.lock().written;
            stored_bytes += written.get_stored_bytes();
            indexed_count += u64::from(written.manifest.is_some_and(|manifest| manifest.length > 0));
        }
        self.stored_bytes.store(stored_bytes, Ordering::Relaxed);
        self.indexed_count.store(indexed_count, Ordering::Relaxed);
    }
}

impl ShardState {
    pub fn count_stored_bytes(&self) -> u64 {
        self.households.values().map(|household| household.state.lock().written.get_stored_bytes()).sum()
    }

    /// Returns the household that it replaces, which the caller retires.
    pub fn insert_household(&mut self, household: Arc<Household>) -> Option<Arc<Household>> {
        self.changed_households.insert(household.id);
        self.households.insert(household.id, household)
    }

    /// Leaves a tombstone. The caller retires the household.
    pub fn delete_household(&mut self, id: HouseholdId, index: u64) -> Option<Arc<Household>> {
        self.record.add_tombstone(id, index);
        self.record.remove_archived_position(id);
        self.is_record_changed = true;
        self.changed_households.insert(id);
        self.households.remove(&id)
    }
}

impl Shard {
    pub fn new(
        applied_index: u64,
        durable_index: u64,
        households: impl Iterator<Item = Arc<Household>>,
        record: ShardRecord,
        outbox_index: OutboxIndex,
    ) -> Arc<Self> {
        let households: FxHashMap<_, _> = households.map(|household| (household.id, household)).collect();
        let unarchived_candidates = households.keys().copied().filter(|_| record.has_archive()).collect();
        let state = ShardState {
            applied_index,
            households,
            record,
            outbox_index,
            unarchived_candidates,
            ..ShardState::default()
        };
        let shard = Self { state: Mutex::new(state), durable_index: durable_index.into(), ..Self::default() };
        shard.measure_households();
        Arc::new(shard)
    }
}

impl Storage {
    /// Opens or creates `directory` in the state of its last checkpoint.
    pub fn open(directory: impl AsRef<Path>, options: StorageOptions) -> Result<Self> {
        let directory = &Location::new(options.file_system.clone(), directory.as_ref());
        let households_directory = directory.join("households");
        households_directory.create_directories().with_path(&households_directory)?;
        let lock_file = lock_directory(directory)?;
        let catalog = open_catalog(directory, &households_directory, &options)?;
        let shards = catalog.into_iter().map(|(number, entry)| {
            let households = entry.households.into_values().map(Household::new);
            (number, Shard::new(entry.applied_index, entry.applied_index, households, entry.record, entry.outbox_index))
        });
        let node = Arc::new(Node {
            directory: directory.to_owned(),
            households_directory,
            shards: ArcSwap::from_pointee(shards.collect()),
            writer: Mutex::default(),
            removed_households: Mutex::default(),
            erased_shards: Mutex::default(),
            change_count: AtomicU64::new(0),
            committed_change_count: AtomicU64::new(0),
            has_failed_sync: AtomicBool::new(false),
            abandoned_directories: Mutex::default(),
            incoming_bytes: AtomicU64::new(0),
            incoming_inode_count: AtomicU64::new(0),
            claim_lock: Mutex::default(),
            signals: Signals::default(),
            cache_budget: CacheBudget::new(&options),
            damaged_households: Mutex::default(),
            options,
            _lock_file: lock_file,
        });
        let mut unnamed_directories = node.reconcile_directories()?;
        node.keep_abandoned_directories(&mut unnamed_directories)?;
        node.list_shards().iter().for_each(|(_, shard)| node.discard_archived_logs(shard));
        node.queue_due_jobs();
        Ok(Self { threads: Arc::new(Threads::start(&node, unnamed_directories)?), node })
    }

    /// Applies the Raft entry at `index` of `shard`, and makes it visible to readers.
    ///
    /// Returns `false`, changing no household, if the entry was already applied or if `append` does
    /// not start at the household's head. It does no I/O, and waits only if the disk is behind by
    /// more than [`StorageOptions::max_buffered_bytes`].
    pub fn apply(&self, shard: u32, index: u64, household: HouseholdId, append: Append) -> Result<bool> {
        self.node.apply_to_household(shard, index, household, |state| state.push_append(append))
    }

    /// Records that the Raft entry at `index` of `shard` changes no household.
    pub fn advance(&self, shard: u32, index: u64) {
        self.node.apply_entry(shard, index, |_| ());
    }

    /// Applies a Raft entry that deletes `household`, and returns whether it existed. It leaves a
    /// tombstone. Its files are deleted at the first checkpoint after the archive, if any, has its log.
    pub fn delete_household(&self, index: u64, household: HouseholdId) -> bool {
        self.node.apply_entry(household.shard, index, |shard| self.node.apply_deletion(shard, household, index))
            == Some(true)
    }

    /// Durably deletes this node's replica of `shard`. No `apply` to it may run concurrently.
    pub fn remove_shard(&self, shard: u32) -> Result<()> {
        self.node.delete_abandoned_directories(|other| other == shard);
        self.node.replace_shard(shard, None)
    }

    /// Makes every entry applied so far durable. It blocks on disk syncs.
    pub fn checkpoint(&self) -> Result<()> {
        self.node.checkpoint()
    }

    /// Does one step of the background writer on the calling thread: a checkpoint, or else a write without a sync.
    pub fn run_write_step(&self, is_checkpoint: bool) {
        self.node.run_write_step(is_checkpoint);
    }

    /// Returns the index of the last entry applied to `shard`, or 0. Replay starts after it.
    pub fn get_applied_index(&self, shard: u32) -> u64 {
        self.node.find_shard(shard).map_or(0, |shard| shard.state.lock().applied_index)
    }

    /// Returns the applied index of `shard` at the last checkpoint. The Raft log must keep every
    /// entry after it.
    pub fn get_durable_index(&self, shard: u32) -> u64 {
        self.node.find_shard(shard).map_or(0, |shard| shard.durable_index.load(Ordering::Acquire))
    }

    pub fn list_shards(&self) -> Vec<u32> {
        self.node.shards.load().keys().copied().collect()
    }

    /// Returns the households in which damage was found, in order. Each needs [`Self::start_repair`].
    pub fn list_damaged_households(&self) -> Vec<HouseholdId> {
        self.node.damaged_households.lock().keys().copied().collect()
    }

    /// Returns the damaged households that have only had read errors.
    pub fn list_unreadable_households(&self) -> Vec<HouseholdId> {
        let households = self.node.damaged_households.lock();
        households.iter().filter_map(|(id, has_only_read_errors)| has_only_read_errors.then_some(*id)).collect()
    }

    /// Returns `None` if the household does not exist on this node. It does no I/O.
    pub fn get_household(&self, id: HouseholdId) -> Option<HouseholdHandle> {
        self.find_household(id, None)
    }

    pub(crate) fn find_household(&self, id: HouseholdId, restore_attempt: Option<u64>) -> Option<HouseholdHandle> {
        let household = self.node.shards.load().get(&id.shard)?.state.lock().households.get(&id)?.clone();
        let is_match = household.state.lock().restore_attempt == restore_attempt;
        is_match.then(|| HouseholdHandle { node: self.node.clone(), household })
    }

    /// Returns the households of `shard`, in order.
    pub fn list_households(&self, shard: u32) -> Vec<HouseholdId> {
        let Some(shard) = self.node.find_shard(shard) else { return Vec::new() };
        let state = shard.state.lock();
        let households = state.households.values().filter(|household| household.state.lock().restore_attempt.is_none());
        let ids = households.map(|household| household.id).filter(|id| !crate::is_event_segment(*id));
        ids.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Returns the size of all households' current files.
    pub fn get_stored_bytes(&self) -> u64 {
        self.node.get_stored_bytes()
    }

    /// Returns the size of each shard's files at the last checkpoint. Its cost follows the shards.
    pub fn list_shard_bytes(&self) -> BTreeMap<u32, u64> {
        let shards = self.node.shards.load();
        shards.iter().map(|(number, shard)| (*number, shard.stored_bytes.load(Ordering::Relaxed))).collect()
    }

    /// Returns the memory of the applied records that are not yet in a file, without [`Self::get_retained_bytes`].
    pub fn get_buffered_bytes(&self) -> usize {
        self.node.signals.get_buffered_bytes()
    }

    /// Returns the memory of the records that wait for the next checkpoint because their households have few.
    pub fn get_retained_bytes(&self) -> usize {
        self.node.signals.get_retained_bytes()
    }

    /// Reports whether the last background write failed, for example on a full disk. It is retried.
    pub fn is_write_failing(&self) -> bool {
        self.node.signals.has_write_failure()
    }

    /// Reports whether a sync of household files has failed, after which no checkpoint succeeds until a restart.
    pub fn has_failed_sync(&self) -> bool {
        self.node.has_failed_sync.load(Ordering::Relaxed)
    }

    pub fn get_cache_bytes(&self) -> usize {
        self.node.cache_budget.get_used_bytes()
    }

    pub fn get_open_file_count(&self) -> usize {
        self.node.cache_budget.get_used_descriptors()
    }

    /// Reports whether everything is durable and no indexing, compaction or deletion remains.
    pub fn is_idle(&self) -> bool {
        let committed_count = self.node.committed_change_count.load(Ordering::SeqCst);
        !self.node.signals.has_jobs() && self.node.change_count.load(Ordering::SeqCst) == committed_count
    }

    /// Reports whether a background thread has panicked, after which only a restart resumes its work.
    pub fn has_panicked(&self) -> bool {
        self.threads.has_panicked()
    }

    /// Does the background work that is due on the calling thread, between two checkpoints.
    pub fn run_maintenance(&self) -> Result<()> {
        self.checkpoint()?;
        self.node.queue_due_jobs();
        while self.node.run_next_job(std::time::Duration::ZERO)? {}
        self.checkpoint()
    }

    /// Removes every superseded value of `household` from the files now.
    pub fn compact_household(&self, household: &HouseholdHandle) -> Result<()> {
        self.node.flush()?;
        self.node.maintain_household(&household.household, Job::Erase)?;
        self.checkpoint()
    }
}

impl Node {
    pub fn get_household_directory(&self, household: &Household) -> Location {
        household.get_directory(&self.households_directory)
    }

    pub fn find_shard(&self, shard: u32) -> Option<Arc<Shard>> {
        self.shards.load().get(&shard).cloned()
    }

    pub fn list_shards(&self) -> Vec<(u32, Arc<Shard>)> {
        self.shards.load().iter().map(|(number, shard)| (*number, shard.clone())).collect()
    }

    pub fn list_all_households(&self) -> Vec<Arc<Household>> {
        let mut households = Vec::new();
        self.list_shards()
            .iter()
            .for_each(|(_, shard)| households.extend(shard.state.lock().households.values().cloned()));
        households
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.list_shards().iter().map(|(_, shard)| shard.state.lock().count_stored_bytes()).sum()
    }

    pub fn is_damaged(&self, household: HouseholdId) -> bool {
        self.damaged_households.lock().contains_key(&household)
    }

    pub fn may_have_intact_copy(&self, id: HouseholdId) -> bool {
        let has_copy = self.find_shard(id.shard).is_some_and(|shard| shard.state.lock().households.contains_key(&id));
        has_copy && self.damaged_households.lock().get(&id).is_none_or(|has_only_read_errors| *has_only_read_errors)
    }

    pub fn mark_dirty(&self) {
        self.change_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Records the household as damaged if `error` is about its bytes, and returns `error`. The caller holds no lock of
    /// a shard or of a household's state.
    pub fn report_error(&self, household: HouseholdId, error: StorageError) -> StorageError {
        let is_read_error = !error.is_damage();
        let error = call_blocking(self.options.run_blocking, || error.confirm_damage(self.directory.get_file_system()));
        if let (true, Some(shard)) = (error.is_damage(), self.find_shard(household.shard)) {
            let shard = shard.state.lock();
            let mut damaged_households = self.damaged_households.lock();
            if let Some(has_only_read_errors) = damaged_households.get_mut(&household) {
                *has_only_read_errors &= is_read_error;
            } else if shard.households.contains_key(&household) {
                damaged_households.insert(household, is_read_error);
                tracing::error!(%household, %error, "the household is damaged, and will be copied from another replica");
            }
        }
        error
    }

    /// Verifies each household whose files were unreadable, and ends its damage if they are intact now.
    pub fn recheck_unreadable_households(&self) {
        let is_unreadable = |id| self.damaged_households.lock().get(&id) == Some(&true);
        if self.damaged_households.lock().is_empty() {
            return;
        }
        for household in self.list_all_households().into_iter().filter(|household| is_unreadable(household.id)) {
            if self.verify_uncached(&household).is_ok() && !household.state.lock().is_removed {
                let mut damaged_households = self.damaged_households.lock();
                if damaged_households.get(&household.id) == Some(&true) {
                    damaged_households.remove(&household.id);
                    tracing::info!(household = %household.id, "the household's files are readable and intact again");
                }
            }
        }
    }

    /// Calls `change` on a copy of the shards, possibly more than once. Returns the shards before the change.
    fn change_shards(&self, change: impl Fn(&mut BTreeMap<u32, Arc<Shard>>)) -> Arc<BTreeMap<u32, Arc<Shard>>> {
        self.shards.rcu(|shards| {
            let mut shards = BTreeMap::clone(shards);
            change(&mut shards);
            shards
        })
    }

    /// Returns the shard, which is empty unless it existed.
    fn add_shard(&self, number: u32) -> Arc<Shard> {
        let shard = Arc::<Shard>::default();
        let previous_shards = self.change_shards(|shards| _ = shards.entry(number).or_insert_with(|| shard.clone()));
        previous_shards.get(&number).cloned().unwrap_or(shard)
    }

    /// Calls `change` unless the entry at `index` was already applied.
    pub fn apply_entry<T>(&self, shard: u32, index: u64, change: impl FnOnce(&mut ShardState) -> T) -> Option<T> {
        let shard = self.find_shard(shard).unwrap_or_else(|| self.add_shard(shard));
        let mut state = shard.state.lock();
        (index > state.applied_index).then(|| {
            state.applied_index = index;
            self.mark_dirty();
            change(&mut state)
        })
    }

    /// Applies an entry through `push`, which returns the bytes that it buffered or refuses it.
    pub fn apply_to_household(
        &self,
        shard: u32,
        index: u64,
        id: HouseholdId,
        push: impl FnOnce(&mut HouseholdState) -> Option<usize>,
    ) -> Result<bool> {
        self.signals.wait_for_buffer(&self.options);
        let push_entry = |state: &mut ShardState| id.shard == shard && self.push_to_household(state, index, id, push);
        Ok(self.apply_entry(shard, index, push_entry) == Some(true))
    }

    /// As [`Self::apply_to_household`], for one part of the entry at `index`. `state` is the shard of `id`.
    pub fn push_to_household(
        &self,
        state: &mut ShardState,
        index: u64,
        id: HouseholdId,
        push: impl FnOnce(&mut HouseholdState) -> Option<usize>,
    ) -> bool {
        let result = match state.households.get(&id) {
            Some(household) => household.state.lock().apply_entry(index, push),
            None => {
                let household = Household::generate(&self.directory, id, LogState::default());
                let result = household.state.lock().apply_entry(index, push);
                state.households.extend(result.map(|_| (id, household)));
                result
            }
        };
        let Some((byte_count, may_write_outbox)) = result else { return false };
        if may_write_outbox {
            state.record_outbox_write(id, index);
        }
        state.changed_households.insert(id);
        self.signals.charge_buffer(byte_count, &self.options);
        state.unarchived_candidates.extend(state.record.has_archive().then_some(id));
        true
    }

    /// Ends a household that has left its shard.
    pub fn retire_household(&self, household: Arc<Household>) {
        household.state.lock().is_removed = true;
        self.damaged_households.lock().remove(&household.id);
        self.removed_households.lock().push(household);
        self.mark_dirty();
    }

    /// Frees the buffered records of the removed households, and returns the households. The
    /// caller holds the writer lock, so none of those records is being written.
    pub fn take_removed_households(&self) -> Vec<Arc<Household>> {
        let households = std::mem::take(&mut *self.removed_households.lock());
        for household in &households {
            let (byte_count, retained_bytes) = household.state.lock().discard_unwritten();
            self.signals.release_buffer(byte_count, retained_bytes);
        }
        households
    }

    /// Replaces or removes a shard, durably.
    pub fn replace_shard(&self, number: u32, shard: Option<Arc<Shard>>) -> Result<()> {
        let old_shard = self
            .change_shards(|shards| match &shard {
                Some(shard) => _ = shards.insert(number, shard.clone()),
                None => _ = shards.remove(&number),
            })
            .get(&number)
            .cloned();
        self.find_shard(number).inspect(|shard| self.discard_archived_logs(shard));
        self.record_erasure(number);
        let old_households = old_shard.map(|shard| shard.state.lock().households.clone()).unwrap_or_default();
        old_households.into_values().for_each(|household| self.retire_household(household));
        self.mark_dirty();
        self.checkpoint()
    }

    /// Reports the directories that are missing, and returns those that the catalog does not name.
    fn reconcile_directories(&self) -> Result<BTreeSet<Location>> {
        let root = &self.households_directory;
        let mut unnamed_paths: BTreeSet<_> = root.list_directory().with_path(root)?.into_iter().collect();
        for household in self.list_all_households() {
            let directory = self.get_household_directory(&household);
            if !unnamed_paths.remove(&directory) {
                self.report_error(household.id, StorageError::build_corrupt(&directory, "the directory is missing"));
            }
        }
        Ok(unnamed_paths)
    }
}

/// A killed process keeps its lock until the kernel has freed its memory, which may outlast the start of its successor.
fn lock_directory(directory: &Location) -> Result<File> {
    let path = directory.join("lock");
    let file = path.open_file(OpenMode::Create).with_path(&path)?;
    for _ in 0..LOCK_ATTEMPT_COUNT {
        match file.try_lock() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(LOCK_RETRY_INTERVAL),
            result => return result.map(|()| file).with_path(&path),
        }
    }
    Err(StorageError::Locked { path: directory.to_path_buf() })
}

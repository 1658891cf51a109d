//! The background threads, and the state through which other threads wake and wait for them.

use std::{
    collections::{BTreeSet, VecDeque},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime},
};

use homestate_core::Position;
use homestate_fs::{AlignedBuffer, Location};
use parking_lot::{Condvar, Mutex};

use crate::{
    Result, StorageError, StorageOptions,
    error::PathContext,
    format::catalog::LogState,
    household::Household,
    maintenance::{Job, is_indexing_due, is_indexing_postponable},
    storage::Node,
};

/// How often idle caches are evicted and households are checked for overdue work.
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);
/// After a failed write the checkpoint thread ignores a full buffer for this long.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A checkpoint syncs one file for each changed household, however little that has gained. So it waits one interval
/// for each this many of them, up to `MAX_CHECKPOINT_INTERVAL_COUNT`, which bounds the replay after a crash.
const HOUSEHOLDS_PER_CHECKPOINT_INTERVAL: usize = 1000;
const MAX_CHECKPOINT_INTERVAL_COUNT: usize = 48;
/// For each interval that erasures and compactions take, a shortage of disk space starts no others for this many.
const RECLAIM_PAUSE_FACTOR: usize = 3;
/// A write that is further in the future has the time of a wrong clock, so its age is unknown.
const MAX_CLOCK_STEP_S: u64 = 3600;

#[derive(Default)]
pub struct Signals {
    buffered_bytes: AtomicUsize,
    retained_bytes: AtomicUsize,
    state: Mutex<SignalState>,
    flush_requested: Condvar,
    buffer_released: Condvar,
    job_queued: Condvar,
    stop_requested: Condvar,
}

#[derive(Default)]
struct SignalState {
    /// Each household is in at most one of the two queues.
    index_queue: VecDeque<IndexRequest>,
    erase_queue: VecDeque<(Arc<Household>, Job)>,
    running_job_count: usize,
    /// The running job is from `erase_queue`.
    is_erasing: bool,
    has_write_failure: bool,
    is_stopping: bool,
}

struct IndexRequest {
    household: Arc<Household>,
    queue_time: Instant,
    /// The household's head at `queue_time`.
    position: Position,
}

impl Signals {
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes.load(Relaxed)
    }

    pub fn charge_buffer(&self, byte_count: usize, options: &StorageOptions) {
        let previous_bytes = self.buffered_bytes.fetch_add(byte_count, Relaxed);
        if (previous_bytes..previous_bytes + byte_count).contains(&options.write_buffer_bytes) {
            let _state = self.state.lock();
            self.flush_requested.notify_one();
        }
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.retained_bytes.load(Relaxed)
    }

    /// Counts buffered bytes as retained instead.
    pub fn retain_buffer(&self, byte_count: usize) {
        self.retained_bytes.fetch_add(byte_count, Relaxed);
        self.buffered_bytes.fetch_sub(byte_count, Relaxed);
    }

    /// `byte_count` includes `retained_bytes`.
    pub fn release_buffer(&self, byte_count: usize, retained_bytes: usize) {
        self.retained_bytes.fetch_sub(retained_bytes, Relaxed);
        self.buffered_bytes.fetch_sub(byte_count - retained_bytes, Relaxed);
        let _state = self.state.lock();
        self.buffer_released.notify_all();
    }

    /// Waits while the disk is further behind than `max_buffered_bytes`, unless writes are failing. The node then
    /// accepts no new entries, so the committed ones are all that is added.
    pub fn wait_for_buffer(&self, options: &StorageOptions) {
        let max_bytes = options.max_buffered_bytes.max(options.write_buffer_bytes);
        if self.get_buffered_bytes() > max_bytes && options.checkpoint_interval.is_some() {
            self.buffer_released.wait_while(&mut self.state.lock(), |state| {
                self.get_buffered_bytes() > max_bytes && !state.has_write_failure
            });
        }
    }

    /// Returns whether the storage is stopping, or `false` at `deadline`.
    pub fn wait_until_stopping(&self, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        self.stop_requested.wait_while_until(&mut state, |state| !state.is_stopping, deadline);
        state.is_stopping
    }

    pub fn queue_job(&self, household: &Arc<Household>, job: Job) {
        let mut household_state = household.state.lock();
        if std::mem::replace(&mut household_state.is_maintenance_queued, true) {
            return;
        }
        let (household, position) = (household.clone(), household_state.head.position);
        drop(household_state);
        let mut state = self.state.lock();
        match job {
            Job::Index => state.index_queue.push_back(IndexRequest { household, queue_time: Instant::now(), position }),
            Job::Erase | Job::Reclaim => state.erase_queue.push_back((household, job)),
        }
        self.job_queued.notify_one();
    }

    pub fn has_write_failure(&self) -> bool {
        self.state.lock().has_write_failure
    }

    fn has_queued_erasures(&self) -> bool {
        let state = self.state.lock();
        state.is_erasing || !state.erase_queue.is_empty()
    }

    pub fn has_jobs(&self) -> bool {
        let state = self.state.lock();
        state.running_job_count + state.index_queue.len() + state.erase_queue.len() > 0
    }
}

impl Node {
    /// Queues the households that are due for indexing or for erasing superseded values.
    pub(crate) fn queue_due_jobs(&self) {
        for household in self.list_all_households() {
            let log = household.state.lock().written.clone();
            if self.is_erase_due(&log) {
                self.signals.queue_job(&household, Job::Erase);
            } else if is_indexing_due(&log, &self.options) {
                self.signals.queue_job(&household, Job::Index);
            }
        }
        self.queue_reclaims();
    }

    fn is_erase_due(&self, log: &LogState) -> bool {
        let now_s = get_unix_time_s(&self.directory);
        let cutoff_s = now_s.saturating_sub(self.options.erase_interval.as_secs());
        log.modified_since_s.is_some_and(|time_s| time_s <= cutoff_s || time_s > now_s + MAX_CLOCK_STEP_S)
    }

    /// Runs or postpones one job, considering only the index requests queued at least `delay` ago.
    /// Returns `false` if there is none.
    pub(crate) fn run_next_job(&self, delay: Duration) -> Result<bool> {
        let mut state = self.signals.state.lock();
        let request = state.index_queue.pop_front_if(|request| request.queue_time.elapsed() >= delay);
        let queued_position = request.as_ref().map(|request| request.position);
        let request = request.map(|request| (request.household, Job::Index));
        let Some((household, job)) = request.or_else(|| state.erase_queue.pop_front()) else {
            return Ok(false);
        };
        state.running_job_count += 1;
        state.is_erasing = job != Job::Index;
        drop(state);
        let is_postponed = queued_position.is_some_and(|position| {
            let state = household.state.lock();
            is_indexing_postponable(&state.written, &self.options, state.head.position - position)
        });
        // An erase also indexes, and cannot be queued while this request is.
        let job = if self.is_erase_due(&household.state.lock().written) { Job::Erase } else { job };
        let is_damaged = self.is_damaged(household.id);
        let erasure_count = household.state.lock().erasure_count;
        let result = if is_postponed || is_damaged { Ok(()) } else { self.run_queued_job(&household, job) };
        let mut household_state = household.state.lock();
        household_state.is_maintenance_queued = false;
        let is_due_again = result.is_ok() && !is_damaged && is_indexing_due(&household_state.written, &self.options);
        // A failure waits for the next sweep, unless another job caused it or an erasure has arrived since.
        let may_retry = matches!(result, Ok(()) | Err(StorageError::HouseholdRemoved(_)))
            || household_state.erasure_count != erasure_count;
        let is_erase_due_again = may_retry
            && !(is_damaged || household_state.is_removed || (is_postponed && is_due_again))
            && household_state.is_erase_requested();
        drop(household_state);
        if is_erase_due_again {
            self.signals.queue_job(&household, Job::Erase);
        } else if is_due_again {
            self.signals.queue_job(&household, Job::Index);
        }
        let mut state = self.signals.state.lock();
        (state.running_job_count, state.is_erasing) = (state.running_job_count - 1, false);
        drop(state);
        match result {
            // The node reports the shortage, and the next sweep queues the job again.
            Ok(()) | Err(StorageError::HouseholdRemoved(_) | StorageError::NoInodes { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// A job changes nothing before its last step, so a panic fails only its household.
    fn run_queued_job(&self, household: &Arc<Household>, job: Job) -> Result<()> {
        let run_job = || match job {
            Job::Reclaim => self.reclaim_household(household),
            Job::Index | Job::Erase => {
                self.check_inodes(household).and_then(|()| self.maintain_household(household, job))
            }
        };
        catch_unwind(AssertUnwindSafe(run_job)).unwrap_or(Err(StorageError::Panic(household.id)))
    }

    fn run_maintenance_thread(&self, delay: Duration) {
        lower_thread_priority();
        loop {
            let mut state = self.signals.state.lock();
            while state.erase_queue.is_empty() && !state.is_stopping {
                match state.index_queue.front().map(|request| delay.saturating_sub(request.queue_time.elapsed())) {
                    Some(Duration::ZERO) => break,
                    Some(timeout) => _ = self.signals.job_queued.wait_for(&mut state, timeout),
                    None => self.signals.job_queued.wait(&mut state),
                }
            }
            if state.is_stopping {
                return;
            }
            drop(state);
            if let Err(error) = self.run_next_job(delay) {
                tracing::error!(%error, "indexing or compaction failed");
            }
        }
    }

    fn run_checkpoint_thread(&self, interval: Duration) {
        self.writer.lock().buffer = AlignedBuffer::with_huge_pages();
        let signals = &self.signals;
        let (mut checkpoint_time, mut sweep_time) = (Instant::now() + interval, Instant::now() + SWEEP_INTERVAL);
        let (mut state, mut interval_count) = (signals.state.lock(), 0);
        let (mut seen_change_count, mut trimmed_change_count, mut reclaim_wait_count) = (0, 0, 0);
        loop {
            let is_flush_due = || signals.get_buffered_bytes() > self.options.write_buffer_bytes;
            if state.has_write_failure && !state.is_stopping {
                signals.flush_requested.wait_for(&mut state, RETRY_INTERVAL);
            }
            signals.flush_requested.wait_while_until(
                &mut state,
                |state| !state.is_stopping && !is_flush_due(),
                checkpoint_time,
            );
            if state.is_stopping {
                return;
            }
            drop(state);
            let has_interval_ended = Instant::now() >= checkpoint_time;
            interval_count += usize::from(has_interval_ended);
            if has_interval_ended
                && (self.is_retention_full() || is_checkpoint_due(interval_count, self.count_changed_households()))
            {
                self.run_write_step(true);
                interval_count = 0;
            } else if is_flush_due() {
                self.run_write_step(false);
            }
            if has_interval_ended {
                let change_count = self.change_count.load(Relaxed);
                let is_idle = change_count == std::mem::replace(&mut seen_change_count, change_count)
                    && change_count == self.committed_change_count.load(Relaxed);
                if is_idle && std::mem::replace(&mut trimmed_change_count, change_count) != change_count {
                    release_free_memory();
                }
                checkpoint_time = Instant::now() + interval;
            }
            if has_interval_ended && signals.has_queued_erasures() {
                reclaim_wait_count = (reclaim_wait_count + RECLAIM_PAUSE_FACTOR).min(MAX_CHECKPOINT_INTERVAL_COUNT);
            } else if has_interval_ended {
                reclaim_wait_count = reclaim_wait_count.saturating_sub(1);
                if reclaim_wait_count == 0 {
                    self.queue_reclaims();
                }
            }
            if Instant::now() >= sweep_time {
                sweep_time = Instant::now() + SWEEP_INTERVAL;
                self.cache_budget.evict_idle();
                self.queue_due_jobs();
            }
            state = signals.state.lock();
        }
    }

    pub(crate) fn run_write_step(&self, is_checkpoint: bool) {
        let result = if is_checkpoint { self.checkpoint() } else { self.flush_large_tails() };
        if let Err(error) = &result {
            tracing::error!(%error, "cannot write household logs");
        }
        self.signals.state.lock().has_write_failure = result.is_err();
        self.signals.buffer_released.notify_all();
    }
}

fn is_checkpoint_due(interval_count: usize, changed_household_count: usize) -> bool {
    interval_count
        >= MAX_CHECKPOINT_INTERVAL_COUNT.min(changed_household_count.div_ceil(HOUSEHOLDS_PER_CHECKPOINT_INTERVAL))
}

/// Stops and joins the threads when it is dropped.
pub struct Threads {
    node: Arc<Node>,
    handles: Vec<JoinHandle<()>>,
}

impl Threads {
    /// It also deletes `unnamed_directories`, of which a crash during a snapshot can leave thousands.
    pub fn start(node: &Arc<Node>, unnamed_directories: BTreeSet<Location>) -> Result<Self> {
        let mut threads = Self { node: node.clone(), handles: Vec::new() };
        let manifests = node.list_manifests();
        let delete_leftover_files = move |node: &Node| {
            let is_running = || !node.signals.state.lock().is_stopping;
            for directory in unnamed_directories.iter().take_while(|_| is_running()) {
                if let Err(error) = directory.remove_directory().with_path(directory) {
                    tracing::warn!(%error, "cannot delete a directory that the last process left");
                }
            }
            let manifests = manifests.into_iter().take_while(|_| is_running());
            manifests.for_each(|(household, manifest)| node.delete_leftover_files(&household, manifest));
        };
        if let Some(interval) = node.options.checkpoint_interval {
            threads.spawn("storage-write", move |node| node.run_checkpoint_thread(interval))?;
            threads.spawn("storage-compact", move |node| {
                delete_leftover_files(node);
                node.run_maintenance_thread(interval / 2);
            })?;
            threads.spawn("storage-scrub", |node| {
                lower_thread_priority();
                node.run_scrub_thread();
            })?;
        } else {
            delete_leftover_files(node);
        }
        Ok(threads)
    }

    /// A thread ends only by a panic, until this is dropped.
    pub fn has_panicked(&self) -> bool {
        self.handles.iter().any(JoinHandle::is_finished)
    }

    fn spawn(&mut self, name: &str, run: impl FnOnce(&Node) + Send + 'static) -> Result<()> {
        let node = self.node.clone();
        let handle = thread::Builder::new().name(name.to_owned()).spawn(move || run(&node));
        self.handles.push(handle.with_path(&self.node.directory)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        let signals = &self.node.signals;
        signals.state.lock().is_stopping = true;
        signals.flush_requested.notify_all();
        signals.job_queued.notify_all();
        signals.stop_requested.notify_all();
        for handle in self.handles.drain(..) {
            if handle.join().is_err() {
                tracing::error!("a storage thread panicked");
            }
        }
    }
}

/// On Linux the nice value belongs to the calling thread alone.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    // SAFETY: the call takes no pointers. If it fails, the thread keeps its priority.
    unsafe {
        libc::setpriority(libc::PRIO_PROCESS, 0, 10);
    }
}

/// Returns the free pages of the heap to the system. The buffered records of a burst or a replay leave hundreds of
/// megabytes between longer-lived blocks, which glibc keeps. It locks each arena meanwhile, so call it only when idle.
fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: the call takes no pointers, and changes no allocated block.
    unsafe {
        libc::malloc_trim(0);
    }
}

pub fn get_unix_time_s(directory: &Location) -> u64 {
    directory.get_file_system().get_time().duration_since(SystemTime::UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_secs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_of_many_households_are_less_frequent_up_to_a_bound() {
        let count_intervals = |household_count| (1..).find(|count| is_checkpoint_due(*count, household_count));
        assert_eq!([0, 1000, 1001, 4500, 1_000_000].map(count_intervals), [1, 1, 2, 5, 48].map(Some));
    }
}

//! Keeps disk space in reserve for elections, deletes and compaction.
//!
//! Once a replica's free space is below its reserve, each household of its shards may add only an *allowance* until
//! the shortage ends. The household that was filling the disk uses that up at once, and the others keep writing. The
//! allowance shrinks with the free space, and is 0 at half of the reserve. Deletes and the gate get a little more.
//!
//! The reserve of inodes counts as that of bytes does. Before it is reached, the node takes no further household.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::Duration,
};

use homestate_authority::SYSTEM_ALLOWANCE_BYTES;
use homestate_backup::RestoreGrowth;
use homestate_consensus::ShardId;
use homestate_core::{HouseholdId, record::Append, system::SystemKey};
use homestate_storage::{FreeInodes, FreeSpace};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{sync::Notify, time::Instant};

use crate::Node;

/// One household may take this fraction of the reserve's upper half.
const ALLOWANCE_DIVISOR: u64 = 8;
/// The free space is read again before writes at this rate could reach the reserve.
const MAX_FILL_BYTES_PER_MS: u64 = 2 << 20;
/// The same for inodes.
const MAX_FILL_INODES_PER_MS: u64 = 64;
const MIN_POLL_INTERVAL_MS: u64 = 10;
const MAX_POLL_INTERVAL_MS: u64 = 1000;
/// A restore waits this long for checkpoints to free the Raft log's copy of its entries.
const RESTORE_SPACE_TIMEOUT: Duration = Duration::from_secs(10);
const RESTORE_SPACE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub struct DiskReserve {
    /// False while `state` is empty, so that a round takes no lock.
    is_short: AtomicBool,
    /// Indexing every household could reach the reserve of inodes, so the shards that this node leads take no further one.
    lacks_inodes: AtomicBool,
    state: Mutex<State>,
    erasure_step_applied: Notify,
}

#[derive(Debug, Default)]
struct State {
    own_allowance_bytes: Option<u64>,
    /// See [`FreeSpace::usable_bytes`]. `None` until it is read.
    usable_bytes: Option<u64>,
    /// Of the led shards, from all their voters. They are up to two ticks old.
    shard_allowances: BTreeMap<ShardId, u64>,
    /// What each household has added during this shortage.
    added_bytes: FxHashMap<HouseholdId, u64>,
    /// The households with an erasure step whose space has yet to be freed.
    erasing_households: BTreeSet<HouseholdId>,
    /// As last read, less the later claims of restores.
    inodes: Option<FreeInodes>,
    /// No restore has got space since then. The steps share it, so that each of many shards does not wait again.
    restore_blocked_at: Option<Instant>,
}

impl State {
    /// Returns the resource that is short, if any.
    fn claim_for_restore(&mut self, growth: RestoreGrowth, is_shard_serving: bool) -> Result<(), &'static str> {
        let RestoreGrowth { household, byte_count, new_household_count } = growth;
        // This node's own allowance counts even at 0, because a leader refuses none of its entries.
        let allowance_bytes =
            self.get_shard_allowance(household.shard).into_iter().chain(self.own_allowance_bytes).min();
        let added_bytes = self.added_bytes.get(&household).copied().unwrap_or(0) + byte_count;
        if allowance_bytes.is_some_and(|bytes| bytes < if is_shard_serving { added_bytes } else { byte_count }) {
            return Err("disk space");
        }
        if let Some(inodes) = self.inodes.as_mut().filter(|_| new_household_count > 0) {
            let min_count = if is_shard_serving { inodes.reserve_count } else { inodes.reserve_count / 2 };
            let remaining_count =
                inodes.uncommitted_count.checked_sub(new_household_count * FreeInodes::HOUSEHOLD_COUNT);
            inodes.uncommitted_count = remaining_count.filter(|count| *count >= min_count).ok_or("inodes")?;
        }
        if is_shard_serving && allowance_bytes.is_some() {
            self.added_bytes.insert(household, added_bytes);
        }
        self.restore_blocked_at = None;
        Ok(())
    }

    fn get_shard_allowance(&self, shard: ShardId) -> Option<u64> {
        // Whether this node's full disk stops the shard depends on the other voters.
        let own_bytes = self.own_allowance_bytes.filter(|bytes| *bytes > 0);
        self.shard_allowances.get(&shard).copied().into_iter().chain(own_bytes).min()
    }
}

impl DiskReserve {
    /// Returns how much more `household` may add, or `None` if disk space does not limit it.
    pub(crate) fn get_household_allowance(&self, household: HouseholdId) -> Option<u64> {
        let state = self.is_short.load(Relaxed).then(|| self.state.lock())?;
        let added_bytes = state.added_bytes.get(&household).copied().unwrap_or(0);
        Some((state.get_shard_allowance(household.shard)? + SYSTEM_ALLOWANCE_BYTES).saturating_sub(added_bytes))
    }

    pub(crate) fn record_growth(&self, household: HouseholdId, count_bytes: impl FnOnce() -> usize) {
        if let Some(mut state) = self.is_short.load(Relaxed).then(|| self.state.lock())
            && state.get_shard_allowance(household.shard).is_some()
        {
            *state.added_bytes.entry(household).or_default() += count_bytes() as u64;
        }
    }

    /// Waits until `growth` fits, or fails with the name of the resource that is short.
    ///
    /// A household that returns to a serving shard has the limits of a new one. A shard serves nothing until its own
    /// restore ends, so that continues down to half of each reserve.
    pub(crate) async fn claim_for_restore(
        &self,
        growth: RestoreGrowth,
        is_shard_serving: bool,
    ) -> Result<(), &'static str> {
        let started_at = Instant::now();
        loop {
            {
                let mut state = self.state.lock();
                let Err(resource) = state.claim_for_restore(growth, is_shard_serving) else { return Ok(()) };
                if state.restore_blocked_at.get_or_insert(started_at).elapsed() >= RESTORE_SPACE_TIMEOUT {
                    return Err(resource);
                }
            }
            tokio::time::sleep(RESTORE_SPACE_INTERVAL).await;
        }
    }

    /// Returns the size of the next step of an erasure, or `None` if disk space does not limit it.
    ///
    /// Its household serves nothing until it ends, so it continues below half of the reserve, as far as a catch-up would.
    pub(crate) fn get_erasure_allowance(&self, household: HouseholdId) -> Option<u64> {
        let state = self.is_short.load(Relaxed).then(|| self.state.lock())?;
        let usable_bytes = state.usable_bytes.unwrap_or(u64::MAX) / ALLOWANCE_DIVISOR;
        Some(state.get_shard_allowance(household.shard)?.max(SYSTEM_ALLOWANCE_BYTES.min(usable_bytes)))
    }

    pub(crate) fn is_paced_erasure_step(&self, append: &Append) -> bool {
        let jobs_key = SystemKey::ErasureJobs.get_key();
        self.is_short.load(Relaxed) && append.records.iter().any(|record| record.batch.keys.may_contain(jobs_key))
    }

    pub(crate) fn record_erasure_step(&self, household: Option<HouseholdId>) {
        if let Some(household) = household {
            self.state.lock().erasing_households.insert(household);
            self.erasure_step_applied.notify_one();
        }
    }

    /// Returns the households of the steps that were recorded since the last call.
    pub(crate) async fn wait_for_erasure_steps(&self) -> BTreeSet<HouseholdId> {
        self.erasure_step_applied.notified().await;
        std::mem::take(&mut self.state.lock().erasing_households)
    }

    pub(crate) fn lacks_inodes(&self) -> bool {
        self.lacks_inodes.load(Relaxed)
    }

    pub(crate) fn get_own_allowance(&self) -> Option<u64> {
        self.state.lock().own_allowance_bytes
    }

    pub(crate) fn get_usable_bytes(&self) -> u64 {
        self.state.lock().usable_bytes.unwrap_or(u64::MAX)
    }

    pub(crate) fn set_shard_allowances(&self, allowances: BTreeMap<ShardId, u64>) {
        self.update_state(|state| state.shard_allowances = allowances);
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        update(&mut state);
        let is_short = state.own_allowance_bytes.is_some() || !state.shard_allowances.is_empty();
        if self.is_short.swap(is_short, Relaxed) && !is_short {
            state.added_bytes = FxHashMap::default();
        }
    }
}

fn compute_allowance(free_bytes: u64, reserve_bytes: u64) -> Option<u64> {
    (free_bytes < reserve_bytes).then(|| free_bytes.saturating_sub(reserve_bytes / 2) / ALLOWANCE_DIVISOR)
}

/// Returns the node's allowance, and [`FreeSpace::usable_bytes`].
fn compute_limits(space: FreeSpace, inodes: Option<FreeInodes>) -> (Option<u64>, u64) {
    let FreeSpace { mut free_bytes, reserve_bytes, mut usable_bytes } = space;
    if let Some(FreeInodes { free_count, reserve_count, .. }) = inodes
        && free_count < reserve_count
    {
        free_bytes = free_bytes.min(reserve_bytes / reserve_count * free_count);
        usable_bytes = usable_bytes.min(free_bytes.saturating_sub(reserve_bytes / 4));
    }
    (compute_allowance(free_bytes, reserve_bytes), usable_bytes)
}

/// Follows the free space of the data directory on a thread of its own, because a file system may answer slowly.
pub(crate) fn start_disk_monitor(node: &Arc<Node>) -> io::Result<JoinHandle<()>> {
    let node = node.clone();
    let monitor = move || loop {
        if let Err(error) = node.spool.free_disk_space() {
            tracing::debug!(%error, "the spool keeps its unused blocks");
        }
        let margin_ms = update_own_allowance(&node).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the free disk space");
            u64::MAX
        });
        let interval_ms = margin_ms.clamp(MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS);
        std::thread::sleep(Duration::from_millis(interval_ms));
    };
    std::thread::Builder::new().name("disk-space".to_owned()).spawn(monitor)
}

/// Returns the time in which writes cannot reach a reserve.
fn update_own_allowance(node: &Node) -> homestate_storage::Result<u64> {
    let (space, inodes) = (node.storage.read_free_space()?, node.storage.read_free_inodes()?);
    let (FreeSpace { free_bytes, reserve_bytes, .. }, (allowance_bytes, usable_bytes)) =
        (space, compute_limits(space, inodes));
    let lacks_inodes = inodes.is_some_and(|inodes| inodes.uncommitted_count < inodes.reserve_count);
    if !node.disk_reserve.lacks_inodes.swap(lacks_inodes, Relaxed) && lacks_inodes {
        tracing::warn!(?inodes, "inodes are short; new households are refused");
    }
    match (node.disk_reserve.get_own_allowance(), allowance_bytes) {
        (None, Some(_)) => {
            tracing::warn!(free_bytes, reserve_bytes, ?inodes, "disk space is short; households' growth is limited")
        }
        (Some(_), None) => tracing::info!(free_bytes, reserve_bytes, "disk space is above the reserve again"),
        _ => {}
    }
    node.disk_reserve.update_state(|state| {
        (state.own_allowance_bytes, state.usable_bytes, state.inodes) = (allowance_bytes, Some(usable_bytes), inodes)
    });
    node.spool.set_spare_disk_bytes(free_bytes.saturating_sub(reserve_bytes));
    let spare_inode_count =
        inodes.map_or(u64::MAX, |inodes| inodes.uncommitted_count.saturating_sub(inodes.reserve_count));
    Ok((free_bytes.saturating_sub(reserve_bytes) / MAX_FILL_BYTES_PER_MS)
        .min(spare_inode_count / MAX_FILL_INODES_PER_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortage_of_inodes_counts_as_one_of_bytes_only_below_their_reserve() {
        let space = FreeSpace { free_bytes: 1000, reserve_bytes: 160, usable_bytes: 960 };
        let compute_inode_limits = |(free_count, uncommitted_count)| {
            compute_limits(space, Some(FreeInodes { free_count, uncommitted_count, reserve_count: 16 }))
        };
        assert_eq!(
            [(40, 16), (40, 15), (12, 0), (8, 0), (4, 0)].map(compute_inode_limits),
            [(None, 960), (None, 960), (Some(5), 80), (Some(0), 40), (Some(0), 0)]
        );
    }

    #[test]
    fn each_household_has_its_own_allowance_until_the_shortage_ends() {
        assert_eq!(
            [160, 159, 120, 80, 0].map(|free| compute_allowance(free, 160)),
            [None, Some(9), Some(5), Some(0), Some(0)]
        );
        let households = [(1, 1), (1, 2), (2, 3)].map(|(shard, suffix)| HouseholdId { shard, suffix });
        let reserve = DiskReserve::default();
        let get_put_allowance =
            |household| Some(reserve.get_household_allowance(household)?.saturating_sub(SYSTEM_ALLOWANCE_BYTES));
        let list_allowances = || households.map(get_put_allowance);
        reserve.set_shard_allowances([(1, 100)].into());
        reserve.record_growth(households[0], || 130);
        assert_eq!(list_allowances(), [Some(0), Some(100), None]);
        reserve.record_growth(households[0], || SYSTEM_ALLOWANCE_BYTES as usize - 40);
        assert_eq!(reserve.get_household_allowance(households[0]), Some(10));
        reserve.set_shard_allowances(BTreeMap::new());
        assert_eq!(list_allowances(), [None; 3]);
        reserve.set_shard_allowances([(1, 100)].into());
        assert_eq!(list_allowances(), [Some(100), Some(100), None]);
    }

    #[test]
    fn restore_of_a_shard_takes_more_of_the_reserves_than_that_of_a_household() {
        let count_claims = |byte_count, new_household_count, is_shard_serving| {
            let inodes = Some(FreeInodes { free_count: 60, uncommitted_count: 60, reserve_count: 40 });
            let mut state = State { inodes, shard_allowances: [(1, 100)].into(), ..State::default() };
            let growth =
                RestoreGrowth { household: HouseholdId { shard: 1, suffix: 1 }, byte_count, new_household_count };
            (0..20).take_while(|_| state.claim_for_restore(growth, is_shard_serving).is_ok()).count()
        };
        assert_eq!([count_claims(30, 0, true), count_claims(30, 0, false), count_claims(101, 0, false)], [3, 20, 0]);
        assert_eq!([count_claims(0, 1, true), count_claims(0, 1, false)], [4, 8]);
    }

    #[test]
    fn erasure_continues_below_half_of_the_reserve_while_the_disk_has_usable_space() {
        let (reserve, household) = (DiskReserve::default(), HouseholdId { shard: 1, suffix: 1 });
        assert_eq!(reserve.get_erasure_allowance(household), None);
        reserve.set_shard_allowances([(1, 0)].into());
        reserve.record_growth(household, || 100 << 20);
        let get_allowance = |usable_bytes| {
            reserve.update_state(|state| state.usable_bytes = Some(usable_bytes));
            reserve.get_erasure_allowance(household)
        };
        assert_eq!([100 << 20, 8000, 0].map(get_allowance), [SYSTEM_ALLOWANCE_BYTES, 1000, 0].map(Some));
    }
}

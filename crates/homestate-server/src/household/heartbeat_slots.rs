//! Gives each active household the time within the heartbeat interval at which its sessions get their heartbeats.
//!
//! A wakeup costs several times as much as a heartbeat. So households share a phase, in groups that are small enough
//! not to delay a commit. See `journal/reconnect-accounting.md`.

use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc};

use homestate_core::wire::HEARTBEAT_INTERVAL_MS;
use parking_lot::Mutex;
use tokio::time::Instant;

const HOUSEHOLDS_PER_PHASE: u64 = 16;
/// Coprime to the interval and near its golden section, so that any number of groups is spread evenly.
const PHASE_STEP_MS: u64 = 1_237;

#[derive(Default)]
struct Indexes {
    /// The lowest is reused first, which keeps the groups full.
    free: BinaryHeap<Reverse<u64>>,
    next: u64,
}

pub(super) struct HeartbeatSlots {
    /// The origin of every host's monotonic time, so that equal phases are equal instants.
    pub start_time: Instant,
    indexes: Arc<Mutex<Indexes>>,
}

/// Dropping it frees the slot.
pub(super) struct HeartbeatSlot {
    index: u64,
    indexes: Arc<Mutex<Indexes>>,
}

impl Default for HeartbeatSlots {
    fn default() -> Self {
        Self { start_time: Instant::now(), indexes: Arc::default() }
    }
}

impl HeartbeatSlots {
    pub fn allocate_slot(&self) -> HeartbeatSlot {
        let mut indexes = self.indexes.lock();
        let index = indexes.free.pop().map_or(indexes.next, |Reverse(index)| index);
        indexes.next = indexes.next.max(index + 1);
        HeartbeatSlot { index, indexes: self.indexes.clone() }
    }
}

impl HeartbeatSlot {
    pub fn get_phase_ms(&self) -> u64 {
        self.index / HOUSEHOLDS_PER_PHASE * PHASE_STEP_MS % HEARTBEAT_INTERVAL_MS
    }
}

impl Drop for HeartbeatSlot {
    fn drop(&mut self) {
        self.indexes.lock().free.push(Reverse(self.index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_by_phase(slots: &[HeartbeatSlot]) -> Vec<u64> {
        let mut counts = vec![0; HEARTBEAT_INTERVAL_MS as usize];
        slots.iter().for_each(|slot| counts[slot.get_phase_ms() as usize] += 1);
        counts.into_iter().filter(|count| *count > 0).collect()
    }

    #[test]
    fn groups_are_full_and_equal_also_after_households_leave() {
        let table = HeartbeatSlots::default();
        let allocate_slots = |slot_count| Vec::from_iter((0..slot_count).map(|_| table.allocate_slot()));
        let slots = allocate_slots(HOUSEHOLDS_PER_PHASE * HEARTBEAT_INTERVAL_MS);
        assert_eq!(count_by_phase(&slots), [HOUSEHOLDS_PER_PHASE; HEARTBEAT_INTERVAL_MS as usize]);
        drop(slots);
        assert_eq!(count_by_phase(&allocate_slots(2 * HOUSEHOLDS_PER_PHASE)), [HOUSEHOLDS_PER_PHASE; 2]);
    }
}

//! Bounds how often a repair ends its store's sessions.
//!
//! For one restore it may do so once to start a reupload, and once to download again after it. Another store may deliver a
//! destroyed write meanwhile, which shows that a version of its item can be retired. That allows one further reupload.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use homestate::{Store, Version};
use homestate_core::{
    Position,
    encoding::decode_positions,
    log::{LogSource as _, Replica as _},
    memory_log::MemoryLog,
    view::ItemView as _,
    wire::ReuploadActor,
};

const MAX_RESTART_COUNT: usize = 2;

/// What a store has at the start of a reupload.
#[derive(Default)]
struct Plan {
    fork: Position,
    pending_versions: BTreeSet<Version>,
    actors: Vec<ReuploadActor>,
}

impl Plan {
    fn read(store: &Store) -> Result<Option<Self>> {
        Ok(store.read(|replica| {
            let Some(actors) = replica.get_reupload_actors()? else { return Ok(None) };
            let batch = replica.read_unpositioned(&Default::default(), usize::MAX)?;
            let pending_versions = batch.iter().flat_map(|batch| batch.versions.iter()).map(|write| write.0).collect();
            Ok(Some(Self { fork: replica.get_knowledge()?.cursor.position, pending_versions, actors }))
        })?)
    }

    fn is_superseded(&self, version: Version) -> bool {
        let mut seen =
            self.actors.iter().filter(|entry| entry.actor == version.actor && version.sequence <= entry.sequence);
        seen.any(|entry| decode_positions(&entry.live_sequences).is_ok_and(|live| !live.contains(version.sequence)))
    }
}

struct Restart {
    /// A download counts for the generation of its reupload.
    generation: u64,
    time_ms: u64,
    /// `None` for a download.
    plan: Option<Plan>,
    follows_delivery: bool,
}

#[derive(Default)]
pub struct RepairRestarts {
    restarts: Vec<Restart>,
    checked_count: usize,
}

impl RepairRestarts {
    pub fn record_restart(&mut self, store: &Store, generation: u64, time_ms: u64) -> Result<()> {
        Plan::read(store).map(|plan| self.add_restart(plan, generation, time_ms))
    }

    fn add_restart(&mut self, plan: Option<Plan>, generation: u64, time_ms: u64) {
        let reupload = self.restarts.last().filter(|last| plan.is_none() && last.plan.is_some());
        let generation = reupload.map_or(generation, |reupload| reupload.generation);
        self.restarts.push(Restart { generation, time_ms, plan, follows_delivery: false });
    }

    pub fn has_restart_since(&self, time_ms: u64) -> bool {
        self.restarts.iter().any(|restart| restart.time_ms >= time_ms)
    }

    /// Checks a restart of the current step against the cloud's `log`.
    pub fn check_limit(&mut self, log: &mut MemoryLog, may_be_destroyed: impl Fn(Version) -> bool) -> Result<()> {
        if std::mem::replace(&mut self.checked_count, self.restarts.len()) == self.restarts.len() {
            return Ok(());
        }
        let (live_positions, records) = (log.get_live_positions()?, log.read_records(0, usize::MAX)?);
        let entries = records.iter().flat_map(|record| record.iter_entries());
        let writes = entries.map(|(position, entry)| (position, entry.header.key, entry.header.version));
        self.check_last_restart(&Vec::from_iter(writes), |position| live_positions.contains(position), may_be_destroyed)
    }

    fn check_last_restart(
        &mut self,
        writes: &[(Position, &str, Version)],
        is_live: impl Fn(Position) -> bool,
        may_be_destroyed: impl Fn(Version) -> bool,
    ) -> Result<()> {
        let Some((last, earlier)) = self.restarts.split_last_mut() else { return Ok(()) };
        let generation = last.generation;
        let is_current = |restart: &&Restart| restart.generation == generation;
        let previous = earlier.iter().rev().filter(is_current).find_map(|restart| restart.plan.as_ref());
        last.follows_delivery = last.plan.as_ref().zip(previous).is_some_and(|(plan, previous)| {
            let delivered = writes.iter().filter(|&&(position, _, version)| {
                position > previous.fork
                    && may_be_destroyed(version)
                    && !previous.pending_versions.contains(&version)
                    && !previous.is_superseded(version)
            });
            let delivered_keys = BTreeSet::from_iter(delivered.map(|(_, key, _)| *key));
            writes.iter().any(|&(position, key, version)| {
                is_live(position) && delivered_keys.contains(key) && plan.is_superseded(version)
            })
        });
        let mut current = self.restarts.iter().filter(is_current);
        let count = current.clone().count();
        let limit = MAX_RESTART_COUNT + usize::from(current.any(|restart| restart.follows_delivery));
        ensure!(count <= limit, "restarted {count} times in generation {generation}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{ActorId, DeviceId, encoding::encode_positions};

    use super::*;

    const VERSION: Version = Version { actor: ActorId(1), sequence: 1 };

    fn build_retiring_plan() -> Plan {
        let (Version { actor, sequence }, live_sequences) = (VERSION, encode_positions(&Default::default()));
        let actors =
            vec![ReuploadActor { actor, device: DeviceId(1), sequence, positioned_sequence: 1, live_sequences }];
        Plan { actors, ..Plan::default() }
    }

    /// The log has [`VERSION`] live at position 5.
    fn is_accepted(steps: Vec<(u64, Option<Plan>)>) -> bool {
        is_accepted_after_damage(steps, true)
    }

    fn is_accepted_after_damage(steps: Vec<(u64, Option<Plan>)>, is_destroyed: bool) -> bool {
        let mut restarts = RepairRestarts::default();
        steps.into_iter().all(|(generation, plan)| {
            restarts.add_restart(plan, generation, 0);
            restarts.check_last_restart(&[(5, "note", VERSION)], |_| true, |_| is_destroyed).is_ok()
        })
    }

    #[test]
    fn third_restart_needs_a_write_that_the_first_reupload_lacked() {
        let build_steps = |first, second| vec![(1, Some(first)), (1, None), (1, Some(second))];
        assert!(is_accepted(build_steps(Plan::default(), build_retiring_plan())));
        assert!(!is_accepted(build_steps(Plan::default(), Plan::default())));
        assert!(!is_accepted_after_damage(build_steps(Plan::default(), build_retiring_plan()), false));
        let with_pending_write = Plan { pending_versions: [VERSION].into(), ..Plan::default() };
        for first in [Plan { fork: 5, ..Plan::default() }, with_pending_write, build_retiring_plan()] {
            assert!(!is_accepted(build_steps(first, build_retiring_plan())));
        }
        let mut steps = build_steps(Plan::default(), build_retiring_plan());
        steps.push((1, None));
        assert!(!is_accepted(steps));
    }

    #[test]
    fn only_the_first_download_counts_for_the_generation_of_its_reupload() {
        let build_reupload = |generation| (generation, Some(Plan::default()));
        assert!(is_accepted(vec![build_reupload(1), (2, None), build_reupload(2), (2, None)]));
        assert!(!is_accepted(vec![build_reupload(1), (1, None), (2, None), build_reupload(2), (2, None)]));
    }
}

//! Random schedules of spends, retries, effects, broken connections, restarts and restores, on real stores.
//!
//! `HOMESTATE_SEED_COUNT` raises the number of schedules.

use std::collections::{BTreeMap, BTreeSet};

use homestate::{
    DeviceId, Store,
    action::{Action, ActionState, ActionStatus, Executor, Outcome, Reason},
};
use homestate_core::{contract::Request, memory_log::MemoryLog};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::world::*;

const DEFAULT_SEED_COUNT: u64 = 150;
const STEP_COUNT: usize = 120;
const LIMIT: u64 = 1000;

/// A schedule has one kind, since a device restore can destroy the only copy of what the cloud lost.
#[derive(Clone, Copy, PartialEq)]
enum Restores {
    None,
    Devices,
    Cloud,
}

struct Schedule {
    world: World,
    random: StdRng,
    restores: Restores,
    device_backups: Vec<Store>,
    cloud_backup: Option<MemoryLog>,
    /// With the index of the store that took each.
    submissions: Vec<(usize, Action)>,
    /// What each effect's handler returned, with the amount.
    executions: BTreeMap<(DeviceId, String), (Option<Outcome>, u64)>,
}

impl Schedule {
    fn new(seed: u64) -> Self {
        let world = World::create_with_shares([150, 150, 150]);
        let restores = [Restores::None, Restores::Devices, Restores::Cloud][seed as usize % 3];
        let device_backups = (0..3).map(|index| world.take_backup(index)).collect();
        let cloud_backup = Some(world.log.clone());
        Self {
            world,
            random: StdRng::seed_from_u64(seed),
            restores,
            device_backups,
            cloud_backup,
            submissions: Vec::new(),
            executions: BTreeMap::new(),
        }
    }

    fn run_step(&mut self, step_index: usize) {
        let Self { world, random, .. } = self;
        let (index, other) = (random.random_range(0..world.devices.len()), random.random_range(0..3));
        world.effect_outcome =
            *[Some(Outcome::Succeeded), Some(Outcome::Failed), Some(Outcome::Unknown), None].choose(random).unwrap();
        match random.random_range(0..24) {
            0..6 => {
                let action = [build_purchase, build_purchase, build_booking].choose(random).unwrap()(
                    &step_index.to_string(),
                    random.random_range(1..120),
                );
                let idempotency_key = random.random_bool(0.1).then(|| "key".to_owned());
                let fresh_from = random.random_bool(0.1).then(|| get_device_id(other)).into_iter().collect();
                let action = Action { executor: Executor::Device, idempotency_key, fresh_from, ..action };
                world.get_store(index).submit_action(action.clone()).unwrap();
                self.submissions.push((index, action));
            }
            6..9 => world.open_link(index),
            9..13 => (0..random.random_range(1..4)).for_each(|_| _ = world.run_round_trip()),
            13 | 14 => {
                let mut messages = world.take_cloud_messages(index);
                messages.truncate(random.random_range(0..=messages.len()));
                world.step_device(index, messages);
                if random.random_bool(0.8) { world.disconnect(index) } else { world.disconnect_silently(index) }
            }
            15 => world.restart_device(index),
            16 if index != other && self.cloud_backup.is_some() => world.sync_peers(index, other),
            17 => {
                drop(world.get_store(index).transfer_share(BUDGET, get_device_id(other), random.random_range(1..100)))
            }
            18 => {
                let targets =
                    (0..random.random_range(0..=3)).map(|index| (get_device_id(index), random.random_range(0..=200)));
                drop(world.send_request(Request::SplitBudget { name: BUDGET.into(), targets: targets.collect() }));
            }
            19 => world.advance_time(6_000),
            20 => drop(
                world.get_store(index).cancel_action(&step_index.saturating_sub(random.random_range(0..6)).to_string()),
            ),
            21 if self.restores == Restores::Devices && index < 3 => {
                self.device_backups[index] = world.take_backup(index)
            }
            22 if self.restores == Restores::Devices && index < 3 => {
                world.reopen_device(index, Some(&self.device_backups[index]))
            }
            23 if self.restores == Restores::Devices && world.devices.len() < 5 => drop(world.copy_device(index)),
            21 if self.cloud_backup.is_some() => self.cloud_backup = Some(world.log.clone()),
            22 if self.restores == Restores::Cloud && self.cloud_backup.is_some() && step_index > STEP_COUNT / 3 => {
                world.restore_snapshot(self.cloud_backup.take().unwrap());
            }
            _ => {
                if let Some((index, action)) = self.submissions.get(step_index % self.submissions.len().max(1)) {
                    world.get_store(*index).submit_action(action.clone()).unwrap();
                }
            }
        }
        self.record_effects();
    }

    fn record_effects(&mut self) {
        (0..self.world.devices.len()).for_each(|index| _ = self.world.run_effects(index));
        for effect in std::mem::take(&mut self.world.effects) {
            let execution = (self.world.effect_outcome, effect.spend.unwrap().amount);
            let repeated = self.executions.insert((effect.device, effect.request_id.clone()), execution);
            assert_eq!(repeated, None, "effect {} ran twice", effect.request_id);
        }
        assert!(self.get_real_spend() <= LIMIT, "effects cost {}", self.get_real_spend());
    }

    fn get_real_spend(&self) -> u64 {
        self.executions
            .values()
            .filter(|(outcome, _)| *outcome != Some(Outcome::Failed))
            .map(|(_, amount)| amount)
            .sum()
    }

    /// Ends the faults, and returns the statuses on which all replicas agree.
    fn drain_actions(&mut self) -> Vec<ActionStatus> {
        self.world.effect_outcome = Some(Outcome::Succeeded);
        (0..self.world.devices.len()).for_each(|index| self.world.restart_device(index));
        (0..self.world.devices.len()).for_each(|index| self.world.open_link(index));
        for _ in 0..3 {
            self.world.deliver_messages();
            self.world.advance_time(6_000);
        }
        // A restored store ends a forgotten effect at the first ping after its record arrives. A new
        // session here would hide an action that is stuck in the open one.
        if self.restores == Restores::Devices {
            // A copy never sends what it has inherited, and a restore may have removed that from its original.
            for TestDevice { store, .. } in &self.world.devices[3..] {
                let statuses = store.list_actions().unwrap().into_iter();
                let inherited = statuses.filter(|status| status.reason == Some(Reason::StoreRestored));
                inherited.for_each(|status| _ = store.cancel_action(&status.request_id).unwrap());
            }
            // A commit whose entry a restore removed waits for its resubmission, which claims the permit.
            for (index, action) in &self.submissions {
                let store = self.world.get_store(*index);
                let status = store.get_action_status(&action.request_id);
                if status.is_ok_and(|status| status.state == ActionState::Committed && status.outcome.is_none()) {
                    store.submit_action(action.clone()).unwrap();
                }
            }
            self.world.deliver_messages();
            let mut expected = self.list_agreed_statuses();
            for status in expected.iter_mut().filter(|status| status.state == ActionState::Committed) {
                status.outcome.get_or_insert(Outcome::Unknown);
            }
            self.world.ping_cloud();
            assert_eq!(self.list_agreed_statuses(), expected, "the ping did more than end forgotten effects");
        }
        self.record_effects();
        self.list_agreed_statuses()
    }

    fn list_agreed_statuses(&self) -> Vec<ActionStatus> {
        let statuses = self.world.get_store(0).list_actions().unwrap();
        self.world.devices.iter().for_each(|device| assert_eq!(device.store.list_actions().unwrap(), statuses));
        statuses
    }
}

#[test]
fn random_schedules_run_each_effect_at_most_once_within_the_limit() {
    let seed_count = std::env::var("HOMESTATE_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let mut seen_endings = BTreeSet::new();
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut schedule = Schedule::new(seed);
        (0..STEP_COUNT).for_each(|step_index| schedule.run_step(step_index));
        let statuses = schedule.drain_actions();
        for status in &statuses {
            let execution = schedule.executions.get(&(status.device, status.request_id.clone()));
            let is_consistent = match (status.state, status.outcome) {
                (ActionState::Refused, _) | (ActionState::Committed, Some(Outcome::NotRun)) => execution.is_none(),
                (ActionState::Committed, Some(Outcome::Unknown)) => true,
                (ActionState::Committed, outcome @ Some(_)) => execution.is_some_and(|(result, _)| *result == outcome),
                (ActionState::Committed, None) | (ActionState::Held, _) => false,
            };
            assert!(is_consistent, "{status:?} after {execution:?}");
            seen_endings.insert((status.reason, status.outcome));
        }
        let (budget, recorded) =
            (schedule.world.get_budget(), statuses.iter().filter_map(|status| status.charged).sum::<u64>());
        assert!(
            budget.spent >= schedule.get_real_spend() && budget.exposure == 0 && budget.overdraft == 0,
            "{budget:?}"
        );
        // A restored store may have lost the record of a spend that its guard still counts.
        assert!(budget.spent == recorded || schedule.restores == Restores::Devices, "{budget:?}, recorded {recorded}");
    }
    assert!(seen_endings.len() >= 8, "{seen_endings:?}");
}

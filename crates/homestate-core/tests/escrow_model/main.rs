//! A `stateright` model of the real gate and escrow code, under lost, delayed and replayed messages,
//! a restore of a device or of the cloud, a rollover and device clocks that prove little or nothing.
//!
//! `HOMESTATE_MODEL_DEPTH` raises the length of the traces that are checked exhaustively.

mod history;
mod merges;
mod migration;
mod replica;
mod world;

use std::sync::{Mutex, OnceLock};

use homestate_core::{Error, contract::Outcome};
use stateright::{Checker, HasDiscoveries, Model, Property, UniformChooser};

use self::world::{LIMIT, World};

const DEFAULT_DEPTH: usize = 4;
const WITHIN_LIMIT: &str = "real spending stays within the limit";

/// `None` names the cloud, and `Some(index)` a device.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Spend { device: usize, amount: u64, clock_lead_days: Option<i64>, outcome: Outcome },
    Transfer(usize),
    SubmitGated { device: usize, is_reply_lost: bool },
    WriteRule,
    Sync { device: usize, is_reply_lost: bool },
    ReceiveFromPeer(usize),
    DelayMessage(Option<usize>),
    ReplayMessage(Option<usize>),
    Split([u64; 2]),
    StartNextDay,
    TakeBackups,
    Restore(Option<usize>),
    ReclaimByTimeout(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum SeededBug {
    ReclaimByTimeout,
    NoRollbackGuard,
    NoRestoreHold,
}

#[derive(Default)]
struct EscrowModel {
    depth: usize,
    bug: Option<SeededBug>,
    /// The steps to the last state of a model with a `bug`. Only a simulation on one thread may check such a model.
    trace: Mutex<Vec<Step>>,
    /// A simulation of `stateright` 0.31 records ignored steps too, so it may panic when it replays a discovery.
    overspending_trace: OnceLock<Vec<Step>>,
}

/// Replays `trace` in a new world with `bug`, without the steps that are impossible there, and returns the highest spend.
fn replay_trace(trace: &[Step], bug: Option<SeededBug>) -> u64 {
    let model = EscrowModel { depth: trace.len(), bug, ..Default::default() };
    let mut state = model.init_states().remove(0);
    for &step in trace {
        let mut possible_steps = Vec::new();
        model.actions(&state, &mut possible_steps);
        if possible_steps.contains(&step) {
            state = model.next_state(&state, step).unwrap_or(state);
        }
    }
    state.0.real_spend.into_iter().fold(0, u64::max)
}

impl Model for EscrowModel {
    /// With the number of steps taken.
    type State = (World, usize);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![(World::create().unwrap(), 0)]
    }

    fn actions(&self, (world, step_count): &Self::State, steps: &mut Vec<Step>) {
        if *step_count == self.depth {
            return;
        }
        for device in 0..2 {
            let spends =
                [(1, None, Outcome::Succeeded), (2, Some(0), Outcome::Succeeded), (1, Some(1), Outcome::Failed)];
            steps.extend(spends.map(|(amount, clock_lead_days, outcome)| Step::Spend {
                device,
                amount,
                clock_lead_days,
                outcome,
            }));
            steps.extend([Step::Transfer(device), Step::ReceiveFromPeer(device)]);
            for is_reply_lost in [false, true] {
                steps.extend([Step::Sync { device, is_reply_lost }, Step::SubmitGated { device, is_reply_lost }]);
            }
            steps.extend((self.bug == Some(SeededBug::ReclaimByTimeout)).then_some(Step::ReclaimByTimeout(device)));
        }
        for node in [None, Some(0), Some(1)] {
            steps.extend([Step::DelayMessage(node), Step::ReplayMessage(node)]);
            steps.extend((!world.has_restored).then_some(Step::Restore(node)));
        }
        steps.extend([Step::WriteRule, Step::Split([0, 3]), Step::Split([0, 0]), Step::TakeBackups]);
        steps.extend((world.day == 0).then_some(Step::StartNextDay));
    }

    fn next_state(&self, (previous, step_count): &Self::State, step: Step) -> Option<Self::State> {
        let mut world = previous.clone();
        let result = match step {
            Step::Spend { device, amount, clock_lead_days, outcome } => {
                world.spend_offline(device, amount, clock_lead_days, outcome)
            }
            Step::Transfer(device) => world.transfer_share(device),
            Step::SubmitGated { device, is_reply_lost } => world.submit_gated(device, is_reply_lost),
            Step::WriteRule => world.write_rule(),
            Step::Sync { device, is_reply_lost: true } => world.settle(device),
            Step::Sync { device, is_reply_lost: false } => world.settle(device).and_then(|()| world.download(device)),
            Step::ReceiveFromPeer(device) => world.receive_from_peer(device),
            Step::DelayMessage(sender) => {
                world.delay_message(sender);
                Ok(())
            }
            Step::ReplayMessage(receiver) => world.replay_message(receiver),
            Step::Split(targets) => world.split_budget(targets),
            Step::StartNextDay => world.start_next_day(),
            Step::TakeBackups => {
                world.take_backups();
                Ok(())
            }
            Step::Restore(Some(device)) => world.restore_device(device, self.bug != Some(SeededBug::NoRollbackGuard)),
            Step::Restore(None) => world.restore_cloud(self.bug != Some(SeededBug::NoRestoreHold)),
            Step::ReclaimByTimeout(device) => world.reclaim_by_timeout(device),
        };
        match result {
            // A split during a restore hold.
            Err(Error::PermissionDenied(_)) => None,
            Err(error) => panic!("{step:?} failed: {error}"),
            Ok(()) if world == *previous => None,
            Ok(()) => {
                if self.bug.is_some() {
                    self.trace.lock().unwrap().splice(*step_count.., [step]);
                }
                Some((world, step_count + 1))
            }
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WITHIN_LIMIT, |model, (world, _)| {
                let is_within_limit = world.real_spend.iter().all(|&spend| spend <= LIMIT);
                if !is_within_limit {
                    model.overspending_trace.get_or_init(|| model.trace.lock().unwrap().clone());
                }
                is_within_limit
            }),
            Property::<Self>::always("charges and shares fit in the limit", |model, (world, _)| {
                // A restored cloud that merges two ledgers may count more than exists, which is safe.
                let ledger = world.get_ledger();
                model.bug.is_some() || world.has_restored || ledger.get_spent() + ledger.get_outstanding() <= LIMIT
            }),
            Property::<Self>::always("a gated effect runs at most once", |_, (world, _)| {
                world.gated_effect_counts.iter().all(|&count| count <= 1)
            }),
            Property::<Self>::always("no stale read commits", |_, (world, _)| !world.has_committed_stale_read),
            Property::<Self>::sometimes("a recall lets a gated spend commit", |_, (world, _)| {
                world.gated_effect_counts[0] == 1
            }),
            Property::<Self>::sometimes("the whole limit is spent", |_, (world, _)| world.real_spend[0] == LIMIT),
        ]
    }
}

fn get_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

#[test]
fn every_short_trace_is_safe() {
    let depth = std::env::var("HOMESTATE_MODEL_DEPTH").map_or(DEFAULT_DEPTH, |text| text.parse().unwrap());
    let checker = EscrowModel { depth, ..Default::default() }.checker().threads(get_thread_count()).spawn_dfs().join();
    println!("depth {depth}: {} unique states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn random_long_traces_are_safe() {
    let model = EscrowModel { depth: 40, ..Default::default() };
    let builder = model.checker().target_state_count(100_000).finish_when(HasDiscoveries::AnyFailures);
    builder.spawn_simulation(0, UniformChooser).join().assert_properties();
}

#[test]
fn each_seeded_bug_overspends() {
    for bug in [SeededBug::ReclaimByTimeout, SeededBug::NoRollbackGuard, SeededBug::NoRestoreHold] {
        let builder =
            EscrowModel { depth: 20, bug: Some(bug), ..Default::default() }.checker().target_state_count(2_000_000);
        let checker = builder
            .finish_when(HasDiscoveries::AnyOf([WITHIN_LIMIT].into()))
            .spawn_simulation(0, UniformChooser)
            .join();
        let trace = checker.model().overspending_trace.get();
        let trace = trace.unwrap_or_else(|| panic!("{bug:?} did not overspend in {} states", checker.state_count()));
        println!("{bug:?}: {trace:?}");
        assert!(replay_trace(trace, Some(bug)) > LIMIT, "the trace does not overspend with {bug:?}");
        assert!(replay_trace(trace, None) <= LIMIT, "the trace also overspends without {bug:?}");
    }
}

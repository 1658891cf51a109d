//! `spent` is a function of the facts in all logs, in whatever order and how often they arrive.

use homestate_core::escrow::PeriodLength;
use proptest::{prelude::*, test_runner::RngSeed};

use crate::{history::History, replica::Replica};

#[derive(Clone, Debug)]
pub enum Step {
    SpendAtGate { amount: u64 },
    SpendOffline { device: usize, amount: u64, has_proof: bool },
    Transfer { device: usize, amount: u64 },
    Refund { purchase: usize, refund_id: u8 },
    ReportCharge { purchase: usize },
    Sync { device: usize },
    Split([u64; 2]),
    WriteOff { device: usize },
    AdvanceDays(i64),
    SetPeriod(PeriodLength),
    RestoreCloud { step_count: usize },
    RollBackStore { device: usize, step_count: usize },
    MergeLostLog { number: usize },
}

pub fn generate_step() -> impl Strategy<Value = Step> {
    let (device, number) = (0..2usize, 0..20usize);
    prop_oneof![
        3 => (1..12u64).prop_map(|amount| Step::SpendAtGate { amount }),
        5 => (device.clone(), 1..6u64, any::<bool>())
            .prop_map(|(device, amount, has_proof)| Step::SpendOffline { device, amount, has_proof }),
        1 => (device.clone(), 1..6u64).prop_map(|(device, amount)| Step::Transfer { device, amount }),
        3 => (number.clone(), 0..3u8).prop_map(|(purchase, refund_id)| Step::Refund { purchase, refund_id }),
        2 => number.clone().prop_map(|purchase| Step::ReportCharge { purchase }),
        4 => device.clone().prop_map(|device| Step::Sync { device }),
        1 => [0..=10u64, 0..=10].prop_map(Step::Split),
        2 => device.clone().prop_map(|device| Step::WriteOff { device }),
        3 => prop::sample::select(&[1, 1, 1, 1, 2, 3][..]).prop_map(Step::AdvanceDays),
        1 => prop::sample::select(&PeriodLength::ALL[..]).prop_map(Step::SetPeriod),
        3 => number.clone().prop_map(|step_count| Step::RestoreCloud { step_count }),
        1 => (device, number.clone()).prop_map(|(device, step_count)| Step::RollBackStore { device, step_count }),
        1 => number.prop_map(|number| Step::MergeLostLog { number }),
    ]
}

/// Returns the history, and the cloud's log after each step.
pub fn run_steps(steps: &[Step]) -> (History, Vec<Replica>) {
    let mut history = History::create();
    let (mut logs, mut stores) = (vec![history.cloud.clone()], vec![history.stores.clone()]);
    for step in steps {
        match *step {
            Step::SpendAtGate { amount } => history.spend_at_gate(amount),
            Step::SpendOffline { device, amount, has_proof } => {
                // Two histories share the units of a counter, so the proof of one says nothing about the other.
                let is_rollback =
                    |step: &Step| matches!(step, Step::RollBackStore { device: own, .. } if *own == device);
                history.spend_offline(device, amount, has_proof && !steps.iter().any(is_rollback));
            }
            Step::Transfer { device, amount } => history.transfer_share(device, amount),
            Step::Refund { purchase, refund_id } => history.refund_purchase(purchase, refund_id),
            Step::ReportCharge { purchase } => history.report_charge(purchase),
            Step::Sync { device } => history.sync_device(device),
            Step::Split(targets) => history.split_budget(targets),
            Step::WriteOff { device } => history.write_off_share(device),
            Step::AdvanceDays(day_count) => history.advance_days(day_count),
            Step::SetPeriod(period) => assert!(history.set_period(period, false)),
            Step::RestoreCloud { step_count } if history.lost_logs.len() < 3 => {
                history.restore_cloud(logs[(logs.len() - 1).saturating_sub(step_count)].clone());
            }
            Step::RollBackStore { device, step_count } => {
                history.roll_back_store(device, stores[(stores.len() - 1).saturating_sub(step_count)][device].clone());
            }
            Step::MergeLostLog { number } if !history.lost_logs.is_empty() => {
                history.merge_log(&history.lost_logs[number % history.lost_logs.len()].clone());
            }
            Step::RestoreCloud { .. } | Step::MergeLostLog { .. } => {}
        }
        logs.push(history.cloud.clone());
        stores.push(history.stores.clone());
    }
    (history, logs)
}

fn list_permutations(count: usize) -> Vec<Vec<usize>> {
    let Some(last) = count.checked_sub(1) else { return vec![Vec::new()] };
    let insert_last =
        |order: Vec<usize>| (0..count).map(move |index| [&order[..index], &[last], &order[index..]].concat());
    list_permutations(last).into_iter().flat_map(insert_last).collect()
}

/// Makes each log the cloud's in turn, and merges the others in every order, each followed by `stale_log`.
/// Returns `spent` for the day, the week and the month.
#[track_caller]
fn merge_in_every_order(history: &History, stale_log: &Replica) -> [u64; 3] {
    let logs = [&history.lost_logs[..], std::slice::from_ref(&history.cloud)].concat();
    let results = list_permutations(logs.len()).into_iter().map(|order| {
        let mut merged = history.clone();
        merged.restore_cloud(logs[order[0]].clone());
        order.iter().flat_map(|index| [&logs[*index], stale_log]).for_each(|log| merged.merge_log(log));
        assert_eq!(merged.list_spent(), merged.compute_expected_spent(), "order {order:?}");
        merged.list_spent()
    });
    results
        .reduce(|first, other| {
            assert_eq!(first, other, "the order of the merges matters");
            first
        })
        .unwrap()
}

/// `PROPTEST_CASES` raises the number of histories.
pub fn build_config() -> ProptestConfig {
    ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() }
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn spent_follows_from_the_raw_events_in_every_order_of_the_merges(
        steps in prop::collection::vec(generate_step(), 0..40),
        stale_index in any::<prop::sample::Index>(),
    ) {
        let (history, logs) = run_steps(&steps);
        merge_in_every_order(&history, stale_index.get(&logs));
    }
}

#[track_caller]
fn assert_spent(steps: &[Step], expected: [u64; 3]) {
    let (history, logs) = run_steps(steps);
    assert_eq!(merge_in_every_order(&history, &logs[0]), expected);
}

pub fn spend_offline(device: usize, amount: u64) -> Step {
    Step::SpendOffline { device, amount, has_proof: false }
}

#[test]
fn write_off_that_two_logs_have_made_is_charged_once_on_its_first_day() {
    let lost = [Step::WriteOff { device: 0 }, Step::RestoreCloud { step_count: 1 }];
    // Device 1 forgets the lost log too, so that only the final merge has it.
    let repeated =
        [Step::RollBackStore { device: 1, step_count: 2 }, Step::AdvanceDays(1), Step::WriteOff { device: 0 }];
    assert_spent(&[&lost[..], &repeated].concat(), [0, 10, 10]);
}

#[test]
fn lost_report_replaces_a_write_off_that_the_restored_log_still_has() {
    let steps = [spend_offline(0, 4), Step::WriteOff { device: 0 }, Step::Sync { device: 0 }];
    assert_spent(&[&steps[..], &[Step::RestoreCloud { step_count: 1 }, Step::AdvanceDays(1)]].concat(), [0, 4, 4]);
}

#[test]
fn spend_that_two_logs_have_absorbed_belongs_to_the_earlier_day() {
    let lost = [spend_offline(0, 4), Step::Sync { device: 0 }, Step::RestoreCloud { step_count: 1 }];
    let repeated = [Step::RollBackStore { device: 0, step_count: 2 }, Step::AdvanceDays(1), Step::Sync { device: 0 }];
    assert_spent(&[lost, repeated].concat(), [0, 4, 4]);
}

#[test]
fn charge_keeps_its_day_in_a_longer_period() {
    let [first, second] = [3, 4].map(|amount| Step::SpendAtGate { amount });
    // Monday, Saturday, and Sunday the 1st.
    let steps = [Step::SetPeriod(PeriodLength::Week), first, Step::AdvanceDays(5), spend_offline(0, 2)];
    assert_spent(&[&steps[..], &[Step::Sync { device: 0 }, Step::AdvanceDays(1), second]].concat(), [4, 9, 4]);
}

#[test]
fn charges_of_two_logs_add_up() {
    let [first, second] = [3, 4].map(|amount| Step::SpendAtGate { amount });
    assert_spent(&[first, Step::RestoreCloud { step_count: 1 }, second], [7; 3]);
}

#[test]
fn refund_that_two_logs_have_made_counts_once() {
    let [first, second] = [0, 1].map(|refund_id| Step::Refund { purchase: 0, refund_id });
    assert_spent(
        &[Step::SpendAtGate { amount: 5 }, first.clone(), Step::RestoreCloud { step_count: 1 }, first, second],
        [3; 3],
    );
}

#[test]
fn expired_marks_keep_old_spends_out_of_the_current_period() {
    let spend = |amount| [spend_offline(0, amount), Step::Sync { device: 0 }];
    let steps = [&spend(4)[..], &[Step::AdvanceDays(45)], &spend(2), &[Step::RestoreCloud { step_count: 4 }]];
    assert_spent(&steps.concat(), [2; 3]);
}

#[test]
fn overdrafts_of_two_logs_add_up() {
    let overdraw = |device, amount| {
        let spend = [spend_offline(device, amount), Step::Sync { device }];
        [&spend[..], &[Step::RollBackStore { device, step_count: 2 }], &spend].concat()
    };
    assert_spent(&[overdraw(0, 3), vec![Step::RestoreCloud { step_count: 5 }], overdraw(1, 4)].concat(), [14; 3]);
}

#[test]
fn action_that_two_logs_have_committed_is_charged_on_its_later_day() {
    let spend = Step::SpendAtGate { amount: 5 };
    assert_spent(&[spend.clone(), Step::RestoreCloud { step_count: 1 }, Step::AdvanceDays(1), spend], [5; 3]);
}

#[test]
fn monotonic_clock_dates_a_spend_that_is_reported_later() {
    let proven = Step::SpendOffline { device: 0, amount: 3, has_proof: true };
    assert_spent(&[proven, spend_offline(0, 2), Step::AdvanceDays(1), Step::Sync { device: 0 }], [2, 5, 5]);
}

//! A daily budget in the layouts of 0.1.0, 0.2.0 and 0.3.0 keeps `spent` and its shares, and loses no charge.

use homestate_core::{
    escrow::{self, Ledger, PeriodLength},
    item::{CausalContext, PreparedWrite},
    view::{ItemView, Transaction},
};
use proptest::prelude::*;

use crate::{
    history::{FIRST_DAY, History},
    merges::{Step, build_config, generate_step, run_steps, spend_offline},
    world::{BUDGET, DAY_MS, get_holder},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    V0_1,
    V0_2,
    V0_3,
}

const RELEASES: [Release; 3] = [Release::V0_1, Release::V0_2, Release::V0_3];

fn replace_item(history: &mut History, key: String, value: Option<Vec<u8>>) {
    let supersedes = history.cloud.get_item(&key).unwrap().get_version_ids();
    let basis = CausalContext { supersedes, read_position: 0 };
    history.cloud.write(PreparedWrite { key, value: value.map(Into::into), basis }).unwrap();
}

/// Replaces the facts and the ledger by what `release` would have stored for `ledger`, according to the raw events.
fn downgrade_ledger(history: &mut History, ledger: &Ledger, release: Release) {
    downgrade_ledger_since(history, ledger, release, FIRST_DAY);
}

/// As [`downgrade_ledger`], for a household that ran 0.1.0 before `first_day`.
fn downgrade_ledger_since(history: &mut History, ledger: &Ledger, release: Release, first_day: i64) {
    let (today, mut adjustment, mut ranges) = (history.day, 0, Vec::new());
    let (mut accounts_v1, mut accounts_v2, mut adjustments) = (Vec::new(), Vec::new(), Vec::new());
    let build_period = |day: i64| (day * DAY_MS, (day + 1) * DAY_MS);
    for (index, holder) in (0..2).map(|index| (index, get_holder(index))) {
        let (account, spends) = (ledger.get_account(holder).unwrap(), &history.spends[index]);
        let charged_write_off = history.write_offs[index].count_units(account.explained_write_off, today);
        adjustment += i128::from(charged_write_off);
        let written_off = (account.get_written_off(), account.get_written_off() - charged_write_off);
        let spent = (account.spent, account.spent - spends.count_units(0, today));
        let (start, share) = ((holder, account.device, account.granted), (account.share, account.recall_to));
        let demand = (account.offline_demand, account.recent_demand);
        accounts_v1.push((start, written_off.0, share, spent, 0u8, demand));
        accounts_v2.push((start, [0u8; 2], written_off, share, spent, [0u8; 2], demand, false));
        let count_write_offs = |day| history.write_offs[index].count_units(account.explained_write_off, day);
        let list_day = |day| (Some(holder), build_period(day), count_write_offs(day) - count_write_offs(day + 1));
        adjustments.extend((first_day..today).map(list_day).filter(|(_, _, amount)| *amount > 0));
        let ended = spends.0.iter().filter(|(_, day)| (first_day..today).contains(*day));
        ranges.extend(ended.map(|(unit, day)| (holder, unit - 1, *unit, day * DAY_MS)));
    }
    // A weekly budget was daily until today.
    let day_count = if ledger.definition.period == PeriodLength::Week { 7 } else { 1 };
    let counted_day = today - (today - FIRST_DAY) % day_count;
    let period = (today * DAY_MS, (counted_day + day_count) * DAY_MS);
    let settings = (BUDGET, &ledger.definition, "UTC", ledger.configured_at_ms, &ledger.targets, 0u8, period);
    let sum_day = |day| (build_period(day), history.sum_events_since(day) - history.sum_events_since(day + 1));
    let past_charges = Vec::from_iter((first_day..today).map(sum_day).filter(|(_, charged)| *charged > 0));
    let charges = (history.sum_events_since(counted_day), adjustment);
    let value = match release {
        Release::V0_1 => postcard::to_stdvec(&(1u8, settings, charges, accounts_v1, [0u8; 2])),
        _ => postcard::to_stdvec(&(2u8, settings, counted_day * DAY_MS, past_charges, charges, accounts_v2, [0u8; 2])),
    };
    history.cloud.actor = history.draw_actor();
    for item in history.cloud.list_items("\0facts/", None, usize::MAX).unwrap() {
        replace_item(history, item.key, None);
    }
    replace_item(history, format!("{}{BUDGET}", escrow::BUDGET_PREFIX), Some(value.unwrap()));
    if release == Release::V0_3 {
        replace_item(
            history,
            format!("\0past-adjustments/{BUDGET}"),
            Some(postcard::to_stdvec(&(1u8, adjustments)).unwrap()),
        );
        replace_item(history, format!("\0past-spends/{BUDGET}"), Some(postcard::to_stdvec(&(1u8, ranges)).unwrap()));
    }
}

fn run_under_release(steps: &[Step], release: Release) -> History {
    let (mut history, _) = run_steps(steps);
    let ledger = history.get_ledger();
    downgrade_ledger(&mut history, &ledger, release);
    history
}

fn generate_daily_steps() -> impl Strategy<Value = Vec<Step>> {
    let is_linear =
        |step: &Step| !matches!(step, Step::SetPeriod(_) | Step::RestoreCloud { .. } | Step::RollBackStore { .. });
    prop::collection::vec(generate_step().prop_filter("one log with a daily period", is_linear), 0..40)
}

fn list_shares(history: &mut History) -> [[Option<u64>; 2]; 2] {
    let ledger = history.get_ledger();
    [0, 1].map(get_holder).map(|holder| {
        [
            ledger.get_account(holder).map(|own| own.share),
            escrow::get_share(&mut history.cloud, BUDGET, holder).unwrap(),
        ]
    })
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn upgrade_keeps_spent_and_the_shares(mut steps in generate_daily_steps(), release in prop::sample::select(&RELEASES[..])) {
        // The timer brings the recalls up to date, as the upgrade does.
        steps.push(Step::AdvanceDays(0));
        let (mut history, expected_shares) = (run_under_release(&steps, release), list_shares(&mut run_steps(&steps).0));
        let expected = history.compute_expected_spent();
        for _ in 0..2 {
            prop_assert_eq!((history.get_ledger().get_spent(), list_shares(&mut history)), (expected[0], expected_shares));
            history.advance_days(0);
        }
        for (index, (period, spent)) in PeriodLength::ALL.into_iter().zip(history.list_spent()).enumerate() {
            let is_accepted = history.clone().set_period(period, false);
            prop_assert!(is_accepted || release != Release::V0_3, "0.3.0 has dated every amount");
            prop_assert!(spent == expected[index] || (spent > expected[index] && !is_accepted), "{period}: {spent} of {expected:?}");
        }
    }

    #[test]
    fn upgrade_from_0_1_0_through_another_release_omits_no_charge(
        steps in generate_daily_steps(),
        upgrade_index in any::<prop::sample::Index>(),
        release in prop::sample::select(&RELEASES[1..]),
    ) {
        let (mut history, _) = run_steps(&steps);
        let (ledger, expected) = (history.get_ledger(), history.compute_expected_spent());
        let first_day = FIRST_DAY + upgrade_index.index((history.day - FIRST_DAY) as usize + 1) as i64;
        downgrade_ledger_since(&mut history, &ledger, release, first_day);
        for (index, (period, spent)) in PeriodLength::ALL.into_iter().zip(history.list_spent()).enumerate() {
            let is_refused = !history.clone().set_period(period, false);
            prop_assert!(spent == expected[index] || (spent > expected[index] && is_refused), "{period}: {spent} of {expected:?}");
        }
    }

    #[test]
    fn ledger_of_an_earlier_release_that_arrives_in_a_report_loses_no_charge(
        mut steps in generate_daily_steps(),
        fork_index in any::<prop::sample::Index>(),
        release in prop::sample::select(&RELEASES[..]),
    ) {
        // 0.2.0 stored no day for an escrow spend of an ended period, so a later overcharge has none either.
        steps.retain(|step| release != Release::V0_2 || !matches!(step, Step::ReportCharge { .. }));
        let history = run_under_release(&steps, release);
        // The restored log has actors that the lost one has not used.
        let (mut restored, _) = run_steps(&steps[..fork_index.index(steps.len() + 1)]);
        let ledger = restored.get_ledger();
        (0..10_000).for_each(|_| _ = restored.draw_actor());
        downgrade_ledger(&mut restored, &ledger, release);
        for logs in [[&history.cloud, &restored.cloud], [&restored.cloud, &history.cloud]] {
            let mut merged = history.clone();
            merged.restore_cloud(logs[0].clone());
            merged.merge_log(logs[1]);
            let (spent, expected) = (merged.list_spent(), merged.compute_expected_spent());
            for (index, period) in PeriodLength::ALL.into_iter().enumerate() {
                let is_undated = !merged.clone().set_period(period, false) || release == Release::V0_2;
                // A late version does not show which transfers its write-off took, so they count today.
                let has_transfer = steps.iter().any(|step| matches!(step, Step::Transfer { .. }));
                // 0.1.0 does not show whose write-off it has charged to its period.
                let write_off_count = steps.iter().filter(|step| matches!(step, Step::WriteOff { .. })).count();
                let is_ambiguous = has_transfer || (release == Release::V0_1 && write_off_count > 1);
                let is_upper_bound = ((index > 0 && is_undated) || is_ambiguous) && spent[index] > expected[index];
                prop_assert!(spent[index] == expected[index] || is_upper_bound, "{period}: {spent:?} of {expected:?}");
            }
        }
    }
}

#[test]
fn longer_period_over_undated_spends_needs_a_waiver_until_the_next_such_period() {
    let spend = |amount| [spend_offline(0, amount), Step::Sync { device: 0 }];
    // On Saturday, Monday and Tuesday.
    let steps = [
        &[Step::AdvanceDays(5)],
        &spend(1)[..],
        &[Step::AdvanceDays(2)],
        &spend(2),
        &[Step::AdvanceDays(1)],
        &spend(4),
    ];
    let mut history = run_under_release(&steps.concat(), Release::V0_1);
    assert!(!history.set_period(PeriodLength::Week, false));
    let ledger = history.get_ledger();
    assert_eq!((ledger.definition.period, ledger.get_spent()), (PeriodLength::Day, 4));
    assert_eq!(history.list_spent(), [4, 7, 7]);
    history.advance_days(6);
    assert_eq!(
        [PeriodLength::Week, PeriodLength::Month].map(|period| history.set_period(period, false)),
        [true, false]
    );
}

#[test]
fn holder_that_got_a_share_after_its_write_off_spends_only_that_share() {
    for release in RELEASES {
        let (mut history, _) = run_steps(&[Step::Split([5, 10]), Step::WriteOff { device: 0 }, Step::AdvanceDays(1)]);
        let mut ledger = history.get_ledger();
        (ledger.accounts[0].granted, ledger.accounts[0].share, ledger.accounts[0].recall_to) = (15, 5, None);
        downgrade_ledger(&mut history, &ledger, release);
        history.stores[0].merge(&history.cloud);
        history.spend_offline(0, 2, false);
        history.advance_days(0);
        history.stores[0].merge(&history.cloud);
        assert_eq!(escrow::get_share(&mut history.stores[0], BUDGET, get_holder(0)).unwrap(), Some(3), "{release:?}");
    }
}

#[test]
fn credits_of_a_spend_in_a_period_that_0_2_0_ended_move_its_money() {
    let steps = [spend_offline(0, 4), Step::Sync { device: 0 }, Step::AdvanceDays(2)];
    let mut history = run_under_release(&steps, Release::V0_2);
    // It reports 6.
    history.report_charge(0);
    assert_eq!(history.list_spent(), [0, 6, 6]);
    history.refund_purchase(0, 0);
    assert!(history.set_period(PeriodLength::Week, false));
    assert_eq!(history.list_spent(), [0, 5, 5]);
}

#[test]
fn period_that_0_2_0_lengthened_keeps_spent_and_gets_the_overcharge_of_an_undated_spend() {
    let spend = |amount| [spend_offline(0, amount), Step::Sync { device: 0 }];
    // On two Mondays.
    let steps = [&spend(1)[..], &[Step::AdvanceDays(7)], &spend(4), &[Step::AdvanceDays(1)]].concat();
    let mut history = run_under_release(&[steps, vec![Step::SetPeriod(PeriodLength::Week)]].concat(), Release::V0_2);
    history.advance_days(0);
    assert_eq!(history.get_ledger().get_spent(), 4);
    history.report_charge(1);
    assert_eq!(history.get_ledger().get_spent(), 6);
    assert!(!history.set_period(PeriodLength::Month, false));
}

#[test]
fn refund_after_the_waiver_returns_an_undated_spend_to_each_period_that_counts_it() {
    let steps = [spend_offline(0, 4), Step::Sync { device: 0 }, Step::AdvanceDays(2)];
    let mut history = run_under_release(&steps, Release::V0_1);
    assert!(history.set_period(PeriodLength::Month, true));
    history.refund_purchase(0, 0);
    assert_eq!(history.list_spent(), [0, 3, 3]);
}

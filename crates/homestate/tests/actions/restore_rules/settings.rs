//! The last change of a budget, the policy or the quota applies, whatever the clocks and the order of the reports.

use homestate_core::{
    escrow::{self, BudgetDefinition, Period, PeriodLength},
    quota::get_quota_bytes,
};

use super::*;

const DAY_MS: i64 = 24 * 3600 * 1000;

fn create_world() -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    world.set_budget(500, 0);
    world.advance_archive();
    world.advance_time(60_000);
    world
}

/// Only the phone has the lost log, and the restored cluster's clock is behind that log's.
fn restore_with_slow_clock(world: &mut ArchivedWorld) {
    world.sync(PHONE);
    world.now_ms -= 30_000;
    overrides::restore_and_override(world);
}

fn set_period(world: &mut ArchivedWorld, period: PeriodLength) {
    set_period_and_escrow(world, period, 0);
}

fn set_period_and_escrow(world: &mut ArchivedWorld, period: PeriodLength, escrow: u64) {
    world.advance_time(1);
    let definition = BudgetDefinition { limit: 1000, currency: "EUR".into(), period, escrow };
    world.send_request(contract::Request::SetBudget { name: BUDGET.into(), definition }).unwrap();
}

fn advance_to_next_month(world: &mut ArchivedWorld) {
    let duration_ms = Period::find_containing(world.now_ms, PeriodLength::Month, "UTC").unwrap().end_ms - world.now_ms;
    world.advance_time(duration_ms + DAY_MS / 2);
}

/// The restore loses a change from `old_period` to `new_period`, and a spend of 400, on the first day of a month.
fn lose_period_change(old_period: PeriodLength, new_period: PeriodLength) -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    advance_to_next_month(&mut world);
    set_period(&mut world, old_period);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.activate(index));
    set_period(&mut world, new_period);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 400)));
    overrides::restore_and_override(&mut world);
    world
}

#[test]
fn limit_that_follows_an_override_outlasts_a_lost_one_with_a_later_time() {
    let mut world = create_world();
    world.set_budget(1000, 0);
    restore_with_slow_clock(&mut world);
    world.set_budget(100, 0);
    world.activate(PHONE);
    assert_refused(&world.submit_and_sync(LAPTOP, build_booking("trip", 300)), Reason::OverBudget);
}

#[test]
fn revocation_that_follows_an_override_outlasts_a_lost_split_with_a_later_time() {
    let (mut world, device) = (create_world(), get_device_id(LAPTOP));
    world.split_budget([0, 0]);
    restore_with_slow_clock(&mut world);
    world.send_request(contract::Request::RevokeShare { name: BUDGET.into(), device }).unwrap();
    world.activate(PHONE);
    assert!(escrow::list_ledgers(&mut world.log).unwrap()[0].revoked.contains(&device));
}

#[test]
fn last_settings_apply_after_a_second_restore() {
    let policies = [r#"{"kinds": {"*": {}}}"#, r#"{"kinds": {"book": {}}}"#];
    let [lost_policy, last_policy] = policies.map(|json| serde_json::from_str::<contract::Policy>(json).unwrap());
    let set_settings = |world: &mut ArchivedWorld, policy: &contract::Policy, quota_bytes, limit| {
        world.send_request(contract::Request::SetPolicy(policy.clone())).unwrap();
        world.send_as_operator(Request::SetQuota { quota_bytes }).unwrap();
        world.set_budget(limit, 0);
    };
    for (is_archived, order) in [(true, [LAPTOP, PHONE]), (false, [LAPTOP, PHONE]), (false, [PHONE, LAPTOP])] {
        let mut world = create_world();
        set_settings(&mut world, &lost_policy, 8 << 20, 1000);
        restore_with_slow_clock(&mut world);
        set_settings(&mut world, &last_policy, 4 << 20, 100);
        world.sync(LAPTOP);
        if is_archived {
            world.advance_archive();
        }
        world.restore();
        order.into_iter().for_each(|index| world.activate(index));
        let log = &mut world.log;
        let limit = escrow::list_ledgers(log).unwrap()[0].definition.limit;
        assert_eq!(
            (contract::get_policy(log).unwrap() == last_policy, get_quota_bytes(log).unwrap(), limit),
            (true, 4 << 20, 100),
            "archived {is_archived}, order {order:?}"
        );
    }
}

#[test]
fn lost_change_of_a_restored_log_replaces_its_archived_one() {
    let mut world = create_world();
    restore_with_slow_clock(&mut world);
    world.set_budget(1000, 0);
    world.activate(PHONE);
    world.advance_time(1);
    world.set_budget(100, 0);
    restore_with_slow_clock(&mut world);
    world.activate(PHONE);
    assert_refused(&world.submit_and_sync(LAPTOP, build_booking("trip", 300)), Reason::OverBudget);
}

#[test]
fn longer_period_that_is_reported_in_the_next_period_counts_all_its_spends() {
    let mut world = lose_period_change(PeriodLength::Day, PeriodLength::Month);
    world.advance_time(DAY_MS);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("second", 500)));
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 900);
    world.advance_time(DAY_MS);
    assert_refused(&world.submit_and_sync(LAPTOP, build_booking("third", 200)), Reason::OverBudget);
}

#[test]
fn shorter_period_that_is_reported_in_the_next_period_ends_on_time() {
    let mut world = lose_period_change(PeriodLength::Month, PeriodLength::Day);
    advance_to_next_month(&mut world);
    world.advance_time(2 * DAY_MS);
    world.activate(LAPTOP);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("second", 900)));
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 900);
    world.advance_time(DAY_MS);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("third", 900)));
}

#[test]
fn budget_that_is_created_again_with_a_shorter_period_counts_the_reported_spends_of_that_period() {
    let mut world = ArchivedWorld::create();
    advance_to_next_month(&mut world);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.activate(index));
    set_period(&mut world, PeriodLength::Month);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("previous-day", 50)));
    world.advance_time(DAY_MS);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 900)));
    overrides::restore_and_override(&mut world);
    set_period(&mut world, PeriodLength::Day);
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 900);
    assert_refused(&world.submit_and_sync(LAPTOP, build_booking("second", 900)), Reason::OverBudget);
    set_period(&mut world, PeriodLength::Month);
    assert_eq!(world.get_budget().spent, 950);
}

#[test]
fn period_that_is_lengthened_after_an_override_counts_a_reported_spend_of_an_earlier_day() {
    let mut world = lose_period_change(PeriodLength::Day, PeriodLength::Day);
    world.advance_time(DAY_MS);
    set_period(&mut world, PeriodLength::Month);
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 400);
}

/// On the first day of a month, the laptop has a share of 300 and the archive has everything.
fn create_world_with_share(period: PeriodLength) -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    advance_to_next_month(&mut world);
    set_period_and_escrow(&mut world, period, 300);
    let targets = vec![(get_device_id(LAPTOP), 300)];
    world.send_request(contract::Request::SplitBudget { name: BUDGET.into(), targets }).unwrap();
    [LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.activate(index));
    assert_eq!(world.get_share(LAPTOP), 300);
    world
}

#[test]
fn shorter_period_that_is_reported_after_its_end_counts_each_later_spend_once() {
    for action in [build_purchase("later", 300), build_booking("later", 300)] {
        let mut world = create_world_with_share(PeriodLength::Month);
        set_period_and_escrow(&mut world, PeriodLength::Day, 300);
        assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 50)));
        overrides::restore_and_override(&mut world);
        world.advance_time(DAY_MS);
        world.activate(LAPTOP);
        assert_committed(&world.submit_and_sync(LAPTOP, action));
        world.activate(PHONE);
        assert_eq!(world.get_budget().spent, 300);
        set_period(&mut world, PeriodLength::Month);
        assert_eq!(world.get_budget().spent, 350);
    }
}

#[test]
fn reported_spend_of_an_earlier_day_adds_to_that_of_the_restored_log() {
    let mut world = create_world_with_share(PeriodLength::Day);
    assert_committed(&world.submit(LAPTOP, build_purchase("offline", 300)));
    assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 400)));
    world.advance_time(DAY_MS);
    world.sync(PHONE);
    overrides::restore_and_override(&mut world);
    world.activate(LAPTOP);
    set_period(&mut world, PeriodLength::Month);
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 700);
}

#[test]
fn reported_refund_of_an_earlier_day_lowers_the_longer_period() {
    assert_lost_refund_applies(create_world_with_share(PeriodLength::Day));
}

fn assert_lost_refund_applies(mut world: ArchivedWorld) {
    assert_committed(&world.submit_and_sync(PHONE, build_booking("first", 600)));
    world.advance_time(DAY_MS);
    set_period(&mut world, PeriodLength::Month);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.activate(index));
    refund_spend(&mut world, "first", 500);
    world.sync(PHONE);
    overrides::restore_and_override(&mut world);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("second", 10)));
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 110);
}

#[test]
fn write_off_of_an_earlier_day_stays_charged_after_a_report() {
    let mut world = create_world_with_share(PeriodLength::Day);
    write_off_share(&mut world);
    world.advance_time(DAY_MS);
    set_period(&mut world, PeriodLength::Month);
    world.activate(PHONE);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 400)));
    world.restore();
    world.start_call(OVERRIDE);
    world.advance_archive();
    world.send_request(contract::Request::SubmitAction(build_booking("second", 10))).unwrap();
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 710);
    // The laptop returns, and releases all that was written off.
    (0..2).for_each(|_| world.activate(LAPTOP));
    assert_eq!(world.get_budget().spent, 410);
}

#[test]
fn reported_month_does_not_add_the_previous_week_to_the_current_one() {
    for monday_amount in [0, 20] {
        let mut world = create_world_with_share(PeriodLength::Day);
        let week = Period::find_containing(world.now_ms + 7 * DAY_MS, PeriodLength::Week, "UTC").unwrap();
        let duration_ms = week.end_ms - DAY_MS / 2 - world.now_ms;
        world.advance_time(duration_ms);
        [LAPTOP, PHONE].into_iter().for_each(|index| world.activate(index));
        assert_committed(&world.submit_and_sync(PHONE, build_booking("sunday", 600)));
        world.advance_archive();
        set_period(&mut world, PeriodLength::Month);
        if monday_amount > 0 {
            world.advance_time(DAY_MS);
            assert_committed(&world.submit_and_sync(PHONE, build_booking("monday", monday_amount)));
        }
        world.sync(PHONE);
        overrides::restore_and_override(&mut world);
        world.advance_time(2 * DAY_MS);
        set_period(&mut world, PeriodLength::Week);
        world.activate(PHONE);
        assert_eq!(world.get_budget().spent, monday_amount);
    }
}

fn write_off_share(world: &mut ArchivedWorld) {
    let request =
        contract::Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(LAPTOP), is_forced: false };
    world.send_request(request).unwrap();
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 300);
}

fn refund_spend(world: &mut ArchivedWorld, request_id: &str, amount: u64) {
    let request = contract::Request::Refund { request_id: request_id.into(), refund_id: "refund".into(), amount };
    world.send_request(request).unwrap();
}

#[test]
fn write_off_adds_to_the_spends_that_both_logs_have_made_on_its_day() {
    let mut world = create_world_with_share(PeriodLength::Day);
    write_off_share(&mut world);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 300)));
    world.restore();
    world.start_call(OVERRIDE);
    world.advance_archive();
    world.send_request(contract::Request::SubmitAction(build_booking("second", 300))).unwrap();
    world.advance_time(DAY_MS);
    set_period(&mut world, PeriodLength::Month);
    assert_eq!(world.get_budget().spent, 600);
    world.activate(PHONE);
    assert_eq!(world.get_budget().spent, 900);
}

#[test]
fn write_off_that_is_repeated_after_the_lost_log_has_closed_its_account_is_charged_once() {
    let mut world = create_world_with_share(PeriodLength::Day);
    let device = get_device_id(LAPTOP);
    world.start_call(Request::Membership(membership::Request::RemoveDevice { device }));
    world.advance_archive();
    let request = contract::Request::WriteOffShare { name: BUDGET.into(), device, is_forced: false };
    world.send_request(request.clone()).unwrap();
    (0..2).for_each(|_| world.sync(PHONE));
    assert_eq!(world.get_budget().spent, 300);
    world.advance_time(DAY_MS);
    world.sync(PHONE);
    assert!(world.get_budget().shares.iter().all(|share| share.device != device));

    world.restore();
    world.start_call(OVERRIDE);
    world.advance_archive();
    world.send_request(request).unwrap();
    set_period(&mut world, PeriodLength::Month);
    (0..2).for_each(|_| world.activate(PHONE));
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (300, 0));
}

#[test]
fn write_off_of_an_earlier_month_does_not_cancel_a_reported_refund() {
    let mut world = create_world_with_share(PeriodLength::Day);
    write_off_share(&mut world);
    advance_to_next_month(&mut world);
    world.activate(PHONE);
    assert_lost_refund_applies(world);
}

#[test]
fn refund_finds_the_day_to_which_a_merge_has_moved_its_spend() {
    let mut world = create_world_with_share(PeriodLength::Day);
    set_period(&mut world, PeriodLength::Month);
    world.advance_time(DAY_MS);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("first", 600)));
    overrides::restore_and_override(&mut world);
    set_period(&mut world, PeriodLength::Day);
    world.activate(PHONE);
    world.advance_time(DAY_MS);
    set_period(&mut world, PeriodLength::Month);
    assert_eq!(world.get_budget().spent, 600);
    refund_spend(&mut world, "first", 600);
    assert_eq!(world.get_budget().spent, 0);
}

#[test]
fn refund_finds_a_late_charge_of_a_week_that_began_in_the_previous_month() {
    let mut world = ArchivedWorld::create();
    advance_to_next_month(&mut world);
    let find_start_ms = |time_ms, length| Period::find_containing(time_ms, length, "UTC").unwrap().start_ms;
    while find_start_ms(world.now_ms, PeriodLength::Week) >= find_start_ms(world.now_ms, PeriodLength::Month) {
        advance_to_next_month(&mut world);
    }
    set_period(&mut world, PeriodLength::Week);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.activate(index));
    assert_committed(&world.submit_and_sync(PHONE, build_booking("first", 0)));
    world.advance_time(7 * DAY_MS);
    let report = contract::Report { charged: Some(600), ..Outcome::Succeeded.into() };
    world
        .send_request(contract::Request::Report { request_id: "first".into(), report, on_unread: Default::default() })
        .unwrap();
    set_period(&mut world, PeriodLength::Month);
    assert_eq!(world.get_budget().spent, 600);
    refund_spend(&mut world, "first", 600);
    assert_eq!(world.get_budget().spent, 0);
}

//! Shares: grants, offline spends, recalls, periods, transfers, lost devices and staleness.

use homestate::action::{Consistency, PeriodLength, Reason};
use homestate_core::{
    contract::Request,
    escrow::{Directive, Period},
    membership,
};

use crate::world::*;

const STALENESS_POLICY: &str = r#"{"kinds": {"buy": {"consistency": "escrow", "max_staleness_s": 3600}}}"#;

fn get_totals(world: &mut World) -> (u64, u64, u64) {
    let budget = world.get_budget();
    (budget.spent, budget.escrowed, budget.available)
}

#[test]
fn offline_spend_is_limited_to_the_share_and_the_rest_goes_to_the_gate() {
    let mut world = World::create_with_shares([0, 0, 100]);
    assert_eq!(world.submit(WATCH, build_purchase("first", 70)).consistency, Some(Consistency::Escrow));
    assert_held(&world.submit(WATCH, build_purchase("second", 31)), Reason::InsufficientShare);
    assert_committed(&world.submit(WATCH, build_purchase("third", 30)));
    let budget = world.get_store(WATCH).get_budget(BUDGET).unwrap();
    assert_eq!((budget.spent, budget.escrowed, budget.local_share), (100, 0, 0));

    world.sync(WATCH);
    assert_eq!(world.get_status(WATCH, "second").consistency, Some(Consistency::Gated));
    assert_eq!((get_totals(&mut world), world.get_share(WATCH)), ((131, 100, 769), 100));
}

#[test]
fn held_action_never_falls_back_to_a_share() {
    let mut world = World::create_with_shares([0, 200, 10]);
    world.submit(WATCH, build_purchase("milk", 50));
    world.sync(PHONE);
    world.get_store(PHONE).transfer_share(BUDGET, get_device_id(WATCH), 100).unwrap();
    world.sync_peers(PHONE, WATCH);
    world.advance_time(DAY_MS);
    assert_held(&world.submit(WATCH, build_purchase("milk", 50)), Reason::InsufficientShare);
    assert_eq!(world.get_share(WATCH), 110);
}

#[test]
fn revoked_share_returns_only_with_the_release() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.send_request(Request::RevokeShare { name: BUDGET.into(), device: get_device_id(WATCH) }).unwrap();
    world.advance_time(400 * DAY_MS);
    assert_refused(&world.submit_and_sync(LAPTOP, build_booking("large", 601)), Reason::OverBudget);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("rest", 600)));
    assert_committed(&world.submit(WATCH, build_purchase("unaware", 150)));
    world.sync(WATCH);
    assert_eq!((get_totals(&mut world), world.get_share(WATCH)), ((750, 0, 250), 0));
}

#[test]
fn recall_and_release_travel_through_a_peer() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.split_budget([400, 0, 0]);
    world.sync(PHONE);
    world.sync_peers(PHONE, WATCH);
    assert_eq!(world.get_share(WATCH), 0);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!((world.get_share(LAPTOP), world.get_budget().escrowed), (400, 400));
}

#[test]
fn new_split_never_exceeds_the_cap_while_the_old_holder_is_unreachable() {
    let mut world = World::create_with_shares([0, 0, 500]);
    world.split_budget([600, 0, 0]);
    world.connect(LAPTOP);
    assert_eq!(world.get_share(LAPTOP), 100);
    world.sync(WATCH);
    assert_eq!(world.get_share(LAPTOP), 600);
    let targets = vec![(get_device_id(WATCH), 601)];
    assert!(world.send_request(Request::SplitBudget { name: BUDGET.into(), targets }).is_err());
}

/// Leaves 300 of the limit unspent, and lets the laptop and the phone split twice that while the watch is unreachable.
fn split_late_without_the_watch() -> World {
    let mut world = World::create_with_shares([0, 0, 20]);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("trip", 700)));
    [LAPTOP, PHONE].into_iter().for_each(|index| world.connect(index));
    world.split_budget([200, 200, 200]);
    world.deliver_messages();
    world
}

#[test]
fn late_split_lends_the_part_of_an_unreachable_device_until_it_returns() {
    let mut world = split_late_without_the_watch();
    assert_eq!([LAPTOP, PHONE, WATCH].map(|index| world.get_share(index)), [140, 140, 20]);
    world.connect(WATCH);
    assert_eq!([LAPTOP, PHONE, WATCH].map(|index| world.get_share(index)), [100; 3]);
}

#[test]
fn idle_reconnects_after_a_late_split_write_nothing() {
    let mut world = split_late_without_the_watch();
    [LAPTOP, PHONE].into_iter().for_each(|index| world.disconnect(index));
    let head = world.get_head();
    [LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!((world.get_head(), world.get_share(LAPTOP), world.get_share(PHONE)), (head, 140, 140));

    // The watch has returned, so its part stays set aside between its syncs.
    [WATCH, LAPTOP, PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    let head = world.get_head();
    world.sync_all();
    assert_eq!((world.get_head(), [LAPTOP, PHONE, WATCH].map(|index| world.get_share(index))), (head, [100; 3]));
}

#[test]
fn gated_spend_recalls_from_connected_holders_only() {
    let mut world = World::create_with_shares([200, 200, 200]);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.connect(index));
    assert_refused(&world.submit(LAPTOP, build_booking("too large", 801)), Reason::OverBudget);
    assert_committed(&world.submit(LAPTOP, build_booking("trip", 750)));
    let (spent, escrowed, _) = get_totals(&mut world);
    assert_eq!((spent, escrowed), (750, 250));
    assert_eq!(world.get_share(LAPTOP) + world.get_share(PHONE), 50);
}

#[test]
fn submitter_releases_its_own_share_within_one_sync() {
    let mut world = World::create_with_shares([600, 0, 0]);
    assert_committed(&world.submit_and_sync(LAPTOP, build_purchase("everything", 1000)));
    assert_eq!(get_totals(&mut world), (1000, 0, 0));
}

#[test]
fn recall_from_a_silent_holder_ends_in_a_refusal_and_keeps_the_share_reserved() {
    let mut world = World::create_with_shares([0, 400, 0]);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.connect(index));
    world.disconnect_silently(PHONE);
    assert_held(&world.submit(LAPTOP, build_booking("trip", 700)), Reason::NeedsGate);
    world.advance_time(1_000);
    world.deliver_messages();
    assert_held(&world.get_status(LAPTOP, "trip"), Reason::EscrowRecall);
    world.advance_time(4_000);
    world.deliver_messages();
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::OverBudget);
    assert_eq!(get_totals(&mut world), (0, 400, 600));
}

#[test]
fn lowered_limit_applies_at_once_and_shows_the_exposure() {
    let mut world = World::create_with_shares([200, 0, 400]);
    world.connect(LAPTOP);
    world.set_budget(300, 300);
    world.deliver_messages();
    assert_eq!((world.get_budget().exposure, world.get_share(LAPTOP)), (100, 0));
    assert_refused(&world.submit(LAPTOP, build_booking("trip", 1)), Reason::OverBudget);
    world.sync(WATCH);
    assert_eq!((world.get_budget().exposure, world.get_share(LAPTOP), world.get_share(WATCH)), (0, 100, 200));
}

#[test]
fn spend_is_charged_to_an_earlier_period_only_with_a_monotonic_proof() {
    for is_rebooted in [false, true] {
        let mut world = World::create_with_shares([0, 0, 400]);
        world.submit_and_sync(LAPTOP, build_booking("old trip", 600));
        if is_rebooted {
            world.reboot_device(WATCH);
        }
        world.devices[WATCH].clock.0.lock().0 -= 365 * DAY_MS;
        world.submit(WATCH, build_purchase("old milk", 100));
        world.advance_time(7 * DAY_MS);
        world.submit(WATCH, build_purchase("new milk", 30));
        assert_eq!(get_totals(&mut world), (0, 400, 600));
        (0..2).for_each(|_| world.sync(WATCH));
        assert_eq!(world.get_budget().spent, if is_rebooted { 130 } else { 30 });
    }
}

#[test]
fn periods_follow_the_time_zone_through_daylight_saving() {
    const HOUR_MS: i64 = 3_600_000;
    // 2027-03-28 12:00 UTC: Berlin's clocks went forward that Sunday morning.
    let noon_ms = 1_806_235_200_000;
    let find_period = |time_ms, length| Period::find_containing(time_ms, length, "Europe/Berlin").unwrap();
    let next_midnight_ms = noon_ms + 10 * HOUR_MS;
    assert_eq!(
        find_period(noon_ms, PeriodLength::Day),
        Period { start_ms: noon_ms - 13 * HOUR_MS, end_ms: next_midnight_ms }
    );
    assert_eq!(
        find_period(noon_ms, PeriodLength::Week),
        Period { start_ms: next_midnight_ms - 167 * HOUR_MS, end_ms: next_midnight_ms }
    );
    assert_eq!(find_period(next_midnight_ms, PeriodLength::Week).start_ms, next_midnight_ms);
    let month = find_period(noon_ms, PeriodLength::Month);
    assert_eq!(month.end_ms - month.start_ms, 31 * DAY_MS - HOUR_MS);
}

#[test]
fn rollover_refills_connected_holders() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.connect(WATCH);
    assert_committed(&world.submit(WATCH, build_booking("everything", 1000)));
    world.advance_time(7 * DAY_MS);
    world.deliver_messages();
    assert_eq!(world.get_share(WATCH), 400);
}

#[test]
fn transfer_debits_the_donor_first_and_is_reserved_once() {
    let mut world = World::create_with_shares([0, 200, 0]);
    world.sync(PHONE);
    let phone = world.get_store(PHONE);
    assert!(phone.transfer_share(BUDGET, get_device_id(WATCH), 201).is_err());
    assert_eq!(phone.transfer_share(BUDGET, get_device_id(WATCH), 150).unwrap().local_share, 50);
    assert_eq!(world.get_share(WATCH), 0);
    (0..2).for_each(|_| world.sync_peers(PHONE, WATCH));
    assert_committed(&world.submit(WATCH, build_purchase("milk", 150)));
    assert_held(&world.submit(PHONE, build_purchase("bread", 51)), Reason::InsufficientShare);
    world.sync(WATCH);
    assert_eq!(get_totals(&mut world), (150, 50, 800));
}

#[test]
fn lost_share_stays_reserved_until_a_write_off_and_a_sync_of_every_other_device() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.get_store(WATCH).transfer_share(BUDGET, get_device_id(PHONE), 150).unwrap();
    world.sync_peers(WATCH, PHONE);
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(WATCH) });
    world.advance_time(21 * DAY_MS);
    world
        .send_request(Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH), is_forced: false })
        .unwrap();
    world.sync(LAPTOP);
    assert_eq!(get_totals(&mut world), (0, 400, 600));

    assert_committed(&world.submit(PHONE, build_purchase("milk", 150)));
    world.sync(PHONE);
    assert_eq!(get_totals(&mut world), (400, 0, 600));
    world.advance_time(7 * DAY_MS);
    assert_eq!(get_totals(&mut world), (0, 0, 1000));
}

#[test]
fn written_off_holder_that_returns_is_not_charged_twice() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.submit(WATCH, build_purchase("milk", 100));
    world
        .send_request(Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH), is_forced: false })
        .unwrap();
    world.sync_all();
    assert_eq!((get_totals(&mut world), world.get_share(WATCH)), ((100, 400, 500), 400));
}

#[test]
fn automatic_split_follows_offline_demand_and_leaves_a_reserve() {
    let mut world = World::create();
    world.set_budget(1200, 1200);
    world.sync_all();
    assert_eq!([LAPTOP, PHONE, WATCH].map(|index| world.get_share(index)), [300; 3]);
    (0..4).for_each(|index| drop(world.submit(WATCH, build_purchase(&index.to_string(), 100))));
    (0..3).for_each(|_| world.sync_all());
    assert!(world.get_share(WATCH) > 3 * world.get_share(PHONE) / 2, "{:?}", world.get_budget());
    assert!(world.get_share(PHONE) > 0 && world.get_budget().available >= 150, "{:?}", world.get_budget());
}

#[test]
fn fleet_wide_revocation_recalls_every_share_until_it_is_lifted() {
    let mut world = World::create_with_shares([100, 100, 100]);
    world.connect(LAPTOP);
    for (generation, is_escrow_revoked, expected) in [(2, true, (0, 200)), (1, false, (0, 200)), (3, false, (100, 300))]
    {
        world.send_request(Request::ApplyDirective(Directive { generation, is_escrow_revoked })).unwrap();
        world.deliver_messages();
        assert_eq!((world.get_share(LAPTOP), world.get_budget().escrowed), expected);
    }
}

#[test]
fn only_the_cloud_resets_staleness_and_a_reboot_makes_it_unknown() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.set_policy(STALENESS_POLICY);
    let explain = |world: &World| world.get_store(WATCH).explain_action(&build_purchase("milk", 1)).unwrap();
    world.advance_time(3_600_000);
    world.restart_device(WATCH);
    assert_committed(&explain(&world));
    world.advance_time(1);
    world.sync(PHONE);
    world.sync_peers(PHONE, WATCH);
    assert_held(&explain(&world), Reason::StaleCopy);

    // A deposed leader accepts the connection and confirms nothing.
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    assert_held(&explain(&world), Reason::StaleCopy);
    world.sync(WATCH);
    assert_committed(&explain(&world));
    world.reboot_device(WATCH);
    assert_held(&explain(&world), Reason::StaleCopy);
}

#[test]
fn busy_connection_keeps_the_copy_fresh() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.set_policy(STALENESS_POLICY);
    world.connect(WATCH);
    for minute in 0..120 {
        world.advance_time(60_000);
        world.put_from_cloud(&format!("memory/{minute}"), "x");
        world.deliver_messages();
    }
    world.restart_device(WATCH);
    assert_committed(&world.submit(WATCH, build_purchase("milk", 1)));
}

#[test]
fn transfer_id_outlives_a_restore_and_a_copy_of_the_store() {
    for (is_synchronized, is_copied) in [(false, false), (true, false), (true, true)] {
        let mut world = World::create_with_shares([0, 500, 0]);
        world.sync(PHONE);
        let transfer = |world: &World, index| {
            world.get_store(index).transfer_share_once(Some("allowance"), BUDGET, get_device_id(WATCH), 100).unwrap()
        };
        let (backup, index) = (world.take_backup(PHONE), if is_copied { world.copy_device(PHONE) } else { PHONE });
        transfer(&world, PHONE);
        if is_synchronized {
            world.sync(PHONE);
        }
        world.reopen_device(PHONE, Some(&backup));
        world.sync(index);
        transfer(&world, index);
        world.sync(index);
        let shares = world.get_budget().shares;
        assert_eq!(shares.iter().find(|share| share.device == get_device_id(WATCH)).unwrap().share, 100);
    }
}

#[test]
fn returning_holder_is_charged_only_its_spends_in_the_period_of_its_write_off() {
    let mut world = World::create_with_shares([0, 0, 500]);
    assert_committed(&world.submit(WATCH, build_purchase("milk", 100)));
    let (name, device) = (BUDGET.into(), get_device_id(WATCH));
    world.send_request(homestate_core::contract::Request::WriteOffShare { name, device, is_forced: false }).unwrap();
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_budget().spent, 500);
    world.sync(WATCH);
    let budget = world.get_budget();
    assert_eq!((budget.spent, budget.escrowed, world.get_share(WATCH)), (100, 500, 500));
}

#[test]
fn write_off_is_reverted_only_within_the_escrow_cap() {
    for phone_share in [600, 450] {
        let mut world = World::create_with_shares([0, 0, 600]);
        world.set_budget(10_000, 600);
        world
            .send_request(Request::WriteOffShare {
                name: BUDGET.into(),
                device: get_device_id(WATCH),
                is_forced: false,
            })
            .unwrap();
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        world.split_budget([0, phone_share, 0]);
        world.sync(PHONE);
        assert_eq!(world.get_share(PHONE), phone_share);

        world.split_budget([0, 0, 600]);
        (0..2).for_each(|_| world.sync(WATCH));
        let budget = world.get_budget();
        assert_eq!((budget.spent, budget.escrowed, world.get_share(WATCH)), (0, 600, 600 - phone_share));

        // The phone's release makes room for the rest of the watch's target.
        [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        let budget = world.get_budget();
        assert_eq!((budget.spent, budget.escrowed, world.get_share(WATCH)), (0, 600, 600));
    }
}

//! Write-offs, former holders, changes of a budget, lost guards and rollbacks of a whole machine.

mod allowances;
mod late_settlements;
mod missing_transfers;

use std::sync::Arc;

use homestate::action::{Action, BudgetChange, BudgetDefinition, MemoryGuard, PeriodLength, Reason, RollbackGuard};
use homestate_core::{
    contract::Request,
    escrow::{self, HOLDER_PREFIX, Period},
    membership,
    view::ItemView,
};

use crate::world::*;

fn write_off_share(world: &mut World, index: usize) {
    world
        .send_request(Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(index), is_forced: false })
        .unwrap();
    (0..2).for_each(|_| [LAPTOP, PHONE].into_iter().for_each(|other| world.sync(other)));
}

fn count_accounts(world: &mut World) -> usize {
    escrow::list_ledgers(&mut world.log).unwrap()[0].accounts.len()
}

fn lose_guard(world: &mut World, index: usize) {
    world.devices[index].guard = Arc::default();
    world.restart_device(index);
}

fn set_period(world: &mut World, period: PeriodLength) {
    let definition = BudgetDefinition { limit: 1000, currency: "EUR".into(), period, escrow: 600 };
    world.send_request(Request::SetBudget { name: BUDGET.into(), definition }).unwrap();
}

#[test]
fn written_off_share_that_is_transferred_and_spent_is_charged_once() {
    let mut world = World::create_with_shares([0, 0, 600]);
    write_off_share(&mut world, WATCH);
    assert_eq!(world.get_budget().spent, 600);
    world.get_store(WATCH).transfer_share(BUDGET, get_device_id(PHONE), 600).unwrap();
    world.sync_peers(WATCH, PHONE);
    assert_committed(&world.submit_and_sync(PHONE, build_purchase("trip", 600)));
    world.sync_all();
    assert_eq!((world.get_budget().spent, world.get_budget().exposure), (600, 0));
}

#[test]
fn share_that_was_written_off_in_an_earlier_period_cannot_overspend_through_a_transfer() {
    let mut world = World::create_with_shares([0, 0, 600]);
    world.get_store(WATCH).transfer_share(BUDGET, get_device_id(PHONE), 600).unwrap();
    let backup = world.take_backup(WATCH);
    write_off_share(&mut world, WATCH);
    world.advance_time(7 * DAY_MS);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("everything", 1000)));
    world.reopen_device(WATCH, Some(&backup));
    world.sync_peers(WATCH, PHONE);
    assert_held(&world.submit(PHONE, build_purchase("trip", 600)), Reason::InsufficientShare);
    world.sync_all();
    assert_refused(&world.get_status(PHONE, "trip"), Reason::OverBudget);
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (1000, 0));
}

#[test]
fn spend_of_a_written_off_share_is_charged_to_the_period_in_which_it_fell() {
    let mut world = World::create_with_shares([0, 0, 600]);
    assert_committed(&world.submit(WATCH, build_purchase("before", 100)));
    write_off_share(&mut world, WATCH);
    world.split_budget([0; 3]);
    world.advance_time(7 * DAY_MS);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("trip", 700)));
    assert_committed(&world.submit(WATCH, build_purchase("after", 450)));
    (0..2).for_each(|_| world.sync_all());
    assert_eq!((world.get_budget().spent, world.get_budget().exposure), (1150, 150));
    assert_refused(&world.submit_and_sync(LAPTOP, build_booking("more", 1)), Reason::OverBudget);
}

#[test]
fn removed_devices_leave_the_ledger() {
    let mut world = World::create_with_shares([0; 3]);
    for _ in 0..260 {
        let index = world.enroll_device();
        for share in [100, 0] {
            let targets = vec![(get_device_id(index), share)];
            world.send_request(Request::SplitBudget { name: BUDGET.into(), targets }).unwrap();
            (0..2).for_each(|_| world.sync(index));
            assert_eq!(world.get_share(index), share);
        }
        world.change_membership(membership::Request::RemoveDevice { device: get_device_id(index) });
    }
    world.sync(LAPTOP);
    assert_eq!(count_accounts(&mut world), 3);
}

#[test]
fn transfer_to_a_holder_that_left_the_ledger_stays_reserved() {
    for watch_share in [0, 100] {
        let mut world = World::create_with_shares([0, 400, watch_share]);
        world.split_budget([0, 400, 0]);
        world.sync_all();
        world.change_membership(membership::Request::RemoveDevice { device: get_device_id(WATCH) });
        world.sync(LAPTOP);
        assert_eq!(count_accounts(&mut world), 2);
        world.get_store(PHONE).transfer_share(BUDGET, get_device_id(WATCH), 150).unwrap();
        world.sync(PHONE);
        let stranded: Vec<u64> =
            world.get_budget().shares.iter().filter(|share| share.is_stranded).map(|share| share.share).collect();
        assert_eq!((stranded, world.get_budget().spent), (vec![150], 0));
    }
}

#[test]
fn change_of_the_period_length_never_resets_spent() {
    let mut world = World::create_with_shares([0, 0, 400]);
    // The first Monday of a month.
    let month = Period::find_containing(world.now_ms, PeriodLength::Month, "Europe/Berlin").unwrap();
    let week = Period::find_containing(month.end_ms, PeriodLength::Week, "Europe/Berlin").unwrap();
    world.advance_time(week.end_ms - world.now_ms + 3_600_000);
    world.sync_all();
    world.submit_and_sync(LAPTOP, build_booking("monday", 300));
    set_period(&mut world, PeriodLength::Day);
    world.submit(WATCH, build_purchase("reported late", 50));
    world.advance_time(DAY_MS);
    world.sync(WATCH);
    world.submit_and_sync(LAPTOP, build_booking("tuesday", 100));
    world.advance_time(DAY_MS);
    for (period, spent) in [(PeriodLength::Week, 450), (PeriodLength::Day, 0), (PeriodLength::Week, 450)] {
        set_period(&mut world, period);
        assert_eq!(world.get_budget().spent, spent, "{period}");
    }
    assert_eq!(world.get_budget().period_start_ms, week.end_ms);
    world.send_request(Request::Refund { request_id: "monday".into(), refund_id: "part".into(), amount: 30 }).unwrap();
    assert_eq!(world.get_budget().spent, 420);
    world.advance_time(7 * DAY_MS);
    assert_eq!(world.get_budget().spent, 0);
    set_period(&mut world, PeriodLength::Month);
    assert_eq!(world.get_budget().spent, 420);
}

#[test]
fn new_limit_keeps_the_escrow_cap_as_far_as_it_fits() {
    let mut world = World::create_with_shares([0, 0, 400]);
    for (limit, escrow_cap) in [(2000, 600), (500, 500)] {
        let (currency, period) = ("EUR".into(), PeriodLength::Week);
        let change = BudgetChange { limit, currency, period, escrow: None, count_undated: false };
        world.send_request(Request::ChangeBudget { name: BUDGET.into(), change }).unwrap();
        world.sync(WATCH);
        assert_eq!((world.get_budget().escrow_cap, world.get_share(WATCH)), (escrow_cap, 400));
    }
}

#[test]
fn guard_that_is_lost_at_every_start_strands_one_share() {
    let mut world = World::create_with_shares([0, 0, 200]);
    for index in 0..20 {
        lose_guard(&mut world, WATCH);
        assert!(world.get_store(WATCH).get_guard_status().unwrap().problem.unwrap().contains("guard is missing"));
        world.sync(WATCH);
        assert_held(&world.submit(WATCH, build_purchase(&index.to_string(), 1)), Reason::InsufficientShare);
    }
    assert_eq!((world.get_budget().escrowed, count_accounts(&mut world)), (200, 4));
    assert!(world.log.list_items(HOLDER_PREFIX, None, usize::MAX).unwrap().len() <= 2);
    let status = world.get_store(WATCH).get_guard_status().unwrap();
    assert_eq!((status.problem, status.stranded_shares[0].amount), (None, 200));

    for _ in 0..2 {
        write_off_share(&mut world, WATCH);
        world.sync(WATCH);
        // A store in memory that loses its guard is a copy, so it sends only its own last purchase.
        assert_eq!((world.get_budget().spent, world.get_share(WATCH)), (201, 200));
    }
    (0..19).for_each(|index| assert_held(&world.get_status(WATCH, &index.to_string()), Reason::StoreRestored));
    assert_eq!(world.get_store(WATCH).get_guard_status().unwrap().stranded_shares, []);
}

#[test]
fn guard_that_was_out_of_reach_returns_with_its_share() {
    let mut world = World::create_with_shares([0, 0, 200]);
    let guard = world.devices[WATCH].guard.clone();
    (0..2).for_each(|_| lose_guard(&mut world, WATCH));
    assert_eq!(world.get_share(WATCH), 0);
    world.devices[WATCH].guard = guard;
    world.restart_device(WATCH);
    assert_committed(&world.submit(WATCH, build_purchase("milk", 200)));
}

#[test]
fn two_histories_of_one_holder_add_up() {
    for case in 0..16 {
        let [is_relayed, is_same_id, is_peer_first, has_later_spends] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut world = World::create_with_shares([0, 0, 300]);
        let (backup, old_guard) = (world.take_backup(WATCH), MemoryGuard::clone(&world.devices[WATCH].guard));
        world.submit(WATCH, build_purchase("first", 200));
        let later_count = if has_later_spends { 40 } else { 0 };
        for index in 0..later_count {
            if !is_relayed {
                world.sync(WATCH);
            }
            world.restart_device(WATCH);
            assert_committed(&world.submit(WATCH, build_purchase(&index.to_string(), 1)));
        }
        if !is_relayed {
            world.sync(WATCH);
        }
        world.sync_peers(WATCH, PHONE);
        world.devices[WATCH].guard = Arc::new(old_guard);
        world.reopen_device(WATCH, Some(&backup));
        assert_committed(&world.submit(WATCH, build_purchase(if is_same_id { "first" } else { "second" }, 200)));
        if is_peer_first {
            // This write replaces both versions of the counters before the cloud sees them.
            world.sync_peers(WATCH, PHONE);
            assert_committed(&world.submit(WATCH, build_purchase("third", 5)));
        }
        [WATCH, PHONE, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
        let expected = (400 + later_count + if is_peer_first { 5 } else { 0 }, 200);
        for budget in [world.get_budget(), world.get_store(LAPTOP).get_budget(BUDGET).unwrap()] {
            assert_eq!((budget.spent, budget.overdraft), expected, "case {case}");
        }
    }
}

#[test]
fn history_that_spends_what_another_released_is_an_overdraft_and_blocks_no_grant() {
    let mut world = World::create_with_shares([0, 0, 300]);
    let (backup, old_guard) = (world.take_backup(WATCH), MemoryGuard::clone(&world.devices[WATCH].guard));
    world.split_budget([0; 3]);
    world.sync(WATCH);
    world.devices[WATCH].guard = Arc::new(old_guard);
    world.reopen_device(WATCH, Some(&backup));
    assert_committed(&world.submit_and_sync(WATCH, build_purchase("milk", 250)));
    world.split_budget([0, 0, 100]);
    world.sync(WATCH);
    assert_eq!((world.get_budget().spent, world.get_budget().overdraft, world.get_share(WATCH)), (250, 250, 100));
}

#[test]
fn expiry_does_not_depend_on_a_boot_id() {
    for (delay_ms, expected) in [(1000, None), (3_601_000, Some(Reason::Expired))] {
        let mut world = World::create_with_shares([0; 3]);
        world.advance_time(3 * DAY_MS);
        world.submit(LAPTOP, Action { expires_in_s: Some(3600), ..build_booking("trip", 10) });
        world.advance_time(delay_ms);
        // Where the kernel gives none, each process has its own.
        world.devices[LAPTOP].clock.0.lock().1.boot_id += 1;
        world.restart_device(LAPTOP);
        world.sync(LAPTOP);
        assert_eq!(world.get_status(LAPTOP, "trip").reason, expected);
    }
}

#[test]
fn share_of_a_connected_device_cannot_be_written_off() {
    let mut world = World::create_with_shares([0, 0, 200]);
    world.connect(WATCH);
    let request = Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH), is_forced: false };
    assert!(world.send_request(request).unwrap_err().to_string().contains("is connected"));
}

#[test]
fn guard_that_returns_to_a_backup_does_not_hide_what_its_successor_ran() {
    let mut world = World::create_with_shares([0, 0, 200]);
    let original_guard = world.devices[WATCH].guard.clone();
    let holder =
        escrow::list_ledgers(&mut world.log).unwrap()[0].get_active_account(get_device_id(WATCH)).unwrap().holder;
    lose_guard(&mut world, WATCH);
    let backup = world.take_backup(WATCH);
    world.sync(WATCH);
    assert_committed(&world.submit(WATCH, Action::new("first", "timer")));
    let state = original_guard.load_state(holder, None).unwrap().unwrap();
    world.devices[WATCH].guard.store_state(holder, None, &state).unwrap();
    world.reopen_device(WATCH, Some(&backup));
    assert_held(&world.submit(WATCH, Action::new("second", "timer")), Reason::StoreRestored);
}

#[test]
fn request_id_of_two_devices_is_refunded_by_its_qualified_name() {
    let mut world = World::create();
    world.set_budget(1000, 0);
    for index in [LAPTOP, PHONE] {
        assert_committed(&world.submit_and_sync(index, build_booking("payment", 400)));
    }
    let build_refund =
        |request_id: &str| Request::Refund { request_id: request_id.into(), refund_id: "refund".into(), amount: 100 };
    let name = format!("{}:payment", get_device_id(PHONE));
    assert!(world.send_request(build_refund("payment")).unwrap_err().to_string().contains(&name));
    (0..2).for_each(|_| drop(world.send_request(build_refund(&name)).unwrap()));
    world.sync_all();
    assert_eq!([LAPTOP, PHONE].map(|index| world.get_status(index, "payment").charged), [Some(400), Some(300)]);
    assert_eq!(world.get_status(LAPTOP, &name).device, get_device_id(PHONE));
}

#[test]
fn request_id_of_the_maximum_length_has_a_qualified_name() {
    let (mut world, request_id) = (World::create(), "r".repeat(256));
    for index in [LAPTOP, PHONE] {
        assert_committed(&world.submit_and_sync(index, Action::new(&request_id, "note")));
    }
    world.sync_all();
    let name = format!("{}:{request_id}", get_device_id(PHONE));
    assert_eq!(world.get_status(WATCH, &name).device, get_device_id(PHONE));
    world.send_request(Request::GetStatus { request_id: name }).unwrap();
}

#[test]
fn rollbacks_of_store_and_guard_add_up_for_forks_of_any_length() {
    for (common_count, first_count, second_count) in
        [(0, 31, 31), (5, 32, 33), (33, 40, 5), (31, 1, 40), (0, 100, 33), (40, 0, 33), (40, 33, 0)]
    {
        let mut world = World::create_with_shares([0, 0, 300]);
        let spend_in_processes = |world: &mut World, prefix: &str, count: u64, is_online: bool| {
            for index in 0..count {
                world.restart_device(WATCH);
                assert_committed(&world.submit(WATCH, build_purchase(&format!("{prefix} {index}"), 1)));
                if is_online {
                    world.sync(WATCH);
                }
            }
        };
        spend_in_processes(&mut world, "common", common_count, true);
        let (backup, old_guard) = (world.take_backup(WATCH), MemoryGuard::clone(&world.devices[WATCH].guard));
        spend_in_processes(&mut world, "first", first_count, true);
        world.devices[WATCH].guard = Arc::new(old_guard);
        world.reopen_device(WATCH, Some(&backup));
        spend_in_processes(&mut world, "second", second_count, false);
        (0..2).for_each(|_| world.sync(WATCH));
        let expected = (common_count + first_count + second_count, first_count.min(second_count));
        assert_eq!((world.get_budget().spent, world.get_budget().overdraft), expected, "{common_count} {first_count}");
    }
}

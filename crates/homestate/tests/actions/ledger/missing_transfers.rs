//! A write-off beside a transfer that its recipient has spent and forgotten, and that its donor has not reported.

use homestate::action::RollbackGuard;
use homestate_core::{Error, contract::Request, escrow};

use crate::world::*;

/// The phone spends 300, of which the watch has transferred 100. Its guard names no donor, like one of 0.2.0.
fn lose_spent_transfer() -> World {
    lose_spent_transfer_in(World::create_with_shares([0, 200, 200]))
}

fn lose_spent_transfer_in(mut world: World) -> World {
    let ledger = escrow::list_ledgers(&mut world.log).unwrap().remove(0);
    let holder = ledger.get_active_account(get_device_id(PHONE)).unwrap().holder;
    let backup = world.take_backup(PHONE);
    world.get_store(WATCH).transfer_share(BUDGET, get_device_id(PHONE), 100).unwrap();
    world.sync_peers(WATCH, PHONE);
    assert_committed(&world.submit(PHONE, build_purchase("milk", 300)));
    let guard = &world.devices[PHONE].guard;
    let mut state = guard.load_state(holder, None).unwrap().unwrap();
    state.counters.0.retain(|name, _| name == BUDGET);
    state.sequence += 1;
    guard.store_state(holder, None, &state).unwrap();
    world.reopen_device(PHONE, Some(&backup));
    world
}

fn write_off_watch(world: &mut World, is_forced: bool) -> Result<(), Error> {
    let request = Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH), is_forced };
    let result = world.send_request(request).map(drop);
    (0..2).for_each(|_| [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index)));
    result
}

#[test]
fn write_off_is_refused_unless_it_is_forced() {
    let mut world = lose_spent_transfer();
    (0..2).for_each(|_| world.sync(PHONE));
    let before = world.get_budget();
    let error = write_off_watch(&mut world, false).unwrap_err().to_string();
    assert!(error.contains("has used 100") && error.contains("--force"), "{error}");
    assert_eq!(world.get_budget(), before);
    write_off_watch(&mut world, true).unwrap();
    assert_eq!(world.get_budget().spent, 500);
    world.sync(WATCH);
    assert_eq!(world.get_budget().spent, 300);
}

#[test]
fn report_of_the_donor_ends_the_refusal() {
    let mut world = lose_spent_transfer();
    (0..2).for_each(|_| world.sync(PHONE));
    world.sync(WATCH);
    let share = world.get_share(WATCH);
    write_off_watch(&mut world, false).unwrap();
    assert_eq!(world.get_budget().spent, 300 + share);
}

#[test]
fn share_stays_reserved_if_the_transfer_appears_while_the_write_off_waits() {
    let mut world = lose_spent_transfer();
    write_off_watch(&mut world, false).unwrap();
    let budget = world.get_budget();
    let share = budget.shares.iter().find(|share| share.device == get_device_id(WATCH)).unwrap().share;
    assert_eq!((budget.spent, share), (300, 200));
    assert!(write_off_watch(&mut world, false).is_err());
}

#[test]
fn waiting_write_off_completes_when_the_donor_reports() {
    let mut world = World::create_with_shares([50, 200, 200]);
    let request = Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(LAPTOP), is_forced: false };
    world.send_request(request).unwrap();
    (0..2).for_each(|_| world.sync(WATCH));
    let mut world = lose_spent_transfer_in(world);
    (0..2).for_each(|_| world.sync(PHONE));
    assert_eq!(world.get_budget().spent, 300);
    world.sync(WATCH);
    assert_eq!(world.get_budget().spent, 350);
}

//! Refunds, write-offs and transfers that are settled after the ledger has moved on.

use homestate::{
    action::{Action, BudgetDefinition, PeriodLength},
    core::contract::Request,
};

use crate::world::*;

#[test]
fn refund_of_an_escrow_spend_reaches_the_past_period_that_it_was_charged_to() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let set_period = |world: &mut World, period| {
        let definition = BudgetDefinition { limit: 1000, currency: "EUR".into(), period, escrow: 600 };
        world.send_request(Request::SetBudget { name: BUDGET.into(), definition }).unwrap();
    };
    let refund = |world: &mut World, request_id: &str, amount| {
        world.send_request(Request::Refund { request_id: request_id.into(), refund_id: "all".into(), amount }).unwrap();
        world.get_budget().spent
    };
    world.submit_and_sync(WATCH, build_purchase("last week", 7));
    world.advance_time(7 * DAY_MS);
    set_period(&mut world, PeriodLength::Day);
    world.sync(WATCH);
    world.submit_and_sync(WATCH, build_purchase("monday", 100));
    world.submit_and_sync(WATCH, build_purchase("refunded early", 30));
    world.submit(WATCH, build_purchase("reported late", 50));
    world.advance_time(DAY_MS);
    world.sync(WATCH);
    assert_eq!(refund(&mut world, "refunded early", 30), 0);
    set_period(&mut world, PeriodLength::Week);
    assert_eq!(refund(&mut world, "last week", 7), 150);
    assert_eq!(refund(&mut world, "monday", 100), 50);
    assert_eq!(refund(&mut world, "reported late", 50), 0);
}

#[test]
fn write_off_ends_when_its_holder_returns_although_the_escrow_cap_has_no_room() {
    let mut world = World::create_with_shares([0, 0, 600]);
    assert_committed(&world.submit(WATCH, build_purchase("milk", 100)));
    world.send_request(Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH) }).unwrap();
    world.set_budget(2000, 600);
    world.split_budget([0, 550, 0]);
    (0..2).for_each(|_| [LAPTOP, PHONE].into_iter().for_each(|other| world.sync(other)));
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (600, 550));
    world.sync(WATCH);
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed, world.get_share(WATCH)), (100, 550, 0));
}

#[test]
fn transfer_that_arrives_through_the_cloud_can_be_spent() {
    for is_split_automatic in [false, true] {
        let mut world = World::create_with_shares([200; 3]);
        if is_split_automatic {
            world.split_budget([]);
        }
        world.sync(PHONE);
        world.get_store(PHONE).transfer_share(BUDGET, get_device_id(WATCH), 150).unwrap();
        [PHONE, WATCH, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        assert_eq!((world.get_share(WATCH), world.get_budget().escrowed), (350, 600));
        assert_committed(&world.submit(WATCH, build_purchase("lunch", 350)));
        [WATCH, PHONE, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_share(PHONE) > 50 && world.get_share(WATCH) <= 350);
    }
}

#[test]
fn release_for_a_spend_that_awaits_fresh_from_is_not_granted_again() {
    for is_cancelled in [false, true] {
        let mut world = World::create_with_shares([500, 100, 0]);
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..build_booking("trip", 700) };
        world.submit_and_sync(LAPTOP, action);
        world.sync(LAPTOP);
        if is_cancelled {
            world.get_store(LAPTOP).cancel_action("trip").unwrap();
            (0..2).for_each(|_| world.sync(LAPTOP));
            assert_eq!(world.get_share(LAPTOP), 500);
        } else {
            [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
            assert_committed(&world.get_status(LAPTOP, "trip"));
        }
    }
}

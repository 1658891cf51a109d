//! What reaches the authority while its time lacks a stop of all nodes takes effect, in the period of the true time.

use homestate::action::{Action, EffectResult, Executor, Outcome, Reason};
use homestate_core::contract::Request;

use crate::world::*;

/// Exceeds the budget's period.
const DOWNTIME_MS: i64 = 8 * DAY_MS;

fn begin_downtime(world: &mut World) {
    world.advance_time(DOWNTIME_MS);
    world.now_ms -= DOWNTIME_MS;
    world.change_leader();
    world.authority.set_clock_unconfirmed(true);
}

fn correct_time(world: &mut World, has_new_leader: bool) {
    world.now_ms += DOWNTIME_MS;
    if has_new_leader {
        world.change_leader();
    }
    world.authority.set_clock_unconfirmed(false);
}

#[test]
fn reported_charge_of_an_offline_spend_counts_before_the_next_decision() {
    let overcharge = EffectResult { charged: Some(900), ..Outcome::Succeeded.into() };
    for (result, expected_spent) in [(overcharge, 900), (Outcome::Failed.into(), 0)] {
        for has_new_leader in [false, true] {
            let mut world = World::create_with_shares([0, 100, 0]);
            begin_downtime(&mut world);
            world.effect_outcome = None;
            assert_committed(
                &world.submit(PHONE, Action { executor: Executor::Device, ..build_purchase("taxi", 100) }),
            );
            world.get_store(PHONE).finish_effect("taxi", result.clone()).unwrap();
            world.sync(PHONE);

            correct_time(&mut world, has_new_leader);
            world.send_request(Request::SubmitAction(build_booking("hotel", 101))).unwrap();
            let is_refused = expected_spent + 101 > 1000;
            assert_eq!(world.get_budget().spent, expected_spent + if is_refused { 0 } else { 101 });
        }
    }
}

#[test]
fn write_off_is_charged_to_the_period_of_the_true_time() {
    for has_new_leader in [false, true] {
        let mut world = World::create_with_shares([0, 0, 600]);
        begin_downtime(&mut world);
        world
            .send_request(Request::WriteOffShare {
                name: BUDGET.into(),
                device: get_device_id(WATCH),
                is_forced: false,
            })
            .unwrap();
        (0..2).for_each(|_| [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index)));

        correct_time(&mut world, has_new_leader);
        assert_refused(&world.submit_and_sync(LAPTOP, build_booking("trip", 401)), Reason::OverBudget);
        assert_eq!(world.get_budget().spent, 600);
    }
}

#[test]
fn cancellation_of_a_held_action_applies_although_its_answer_waits() {
    let mut world = World::create_with_shares([0; 3]);
    let action =
        Action { fresh_from: vec![get_device_id(PHONE)], expires_in_s: Some(30 * 86_400), ..build_booking("trip", 10) };
    assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
    begin_downtime(&mut world);
    world.get_store(LAPTOP).cancel_action("trip").unwrap();
    world.sync(LAPTOP);
    world.sync(PHONE);

    correct_time(&mut world, false);
    world.sync(PHONE);
    assert_eq!(world.get_budget().spent, 0);
    assert_refused(&world.get_status(PHONE, "trip"), Reason::Cancelled);
}

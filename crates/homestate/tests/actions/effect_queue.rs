//! Effects whose permits arrive together.

use homestate::action::{Action, Executor, Outcome, PERMIT_LIFETIME_MS};

use crate::world::*;

/// Holds `count` actions on the laptop, and exchanges messages without taking any effect.
fn receive_permits(count: usize) -> World {
    let mut world = World::create_with_shares([0; 3]);
    for index in 0..count {
        let action = Action { executor: Executor::Device, ..build_booking(&index.to_string(), 1) };
        world.get_store(LAPTOP).submit_action(action).unwrap();
    }
    world.open_link(LAPTOP);
    for _ in 0..10 {
        let messages = world.take_cloud_messages(LAPTOP);
        world.step_device(LAPTOP, messages);
    }
    world
}

fn count_outcomes(world: &World, outcome: Outcome) -> usize {
    world.get_store(LAPTOP).list_actions().unwrap().iter().filter(|status| status.outcome == Some(outcome)).count()
}

#[test]
fn crash_during_a_backlog_charges_only_the_effects_that_were_handed_over() {
    let mut world = receive_permits(600);
    (0..3).for_each(|_| assert!(world.get_store(LAPTOP).take_next_effect().is_some()));
    world.restart_device(LAPTOP);
    world.connect(LAPTOP);
    let counts = [Outcome::Unknown, Outcome::NotRun, Outcome::Succeeded].map(|outcome| count_outcomes(&world, outcome));
    assert_eq!(counts, [3, 253, 344]);
    assert_eq!((world.effects.len(), world.get_budget().spent), (344, 347));
}

#[test]
fn queued_effect_that_is_cancelled_does_not_run() {
    let mut world = receive_permits(3);
    world.get_store(LAPTOP).cancel_action("1").unwrap();
    world.deliver_messages();
    assert_eq!(Vec::from_iter(world.effects.iter().map(|effect| effect.request_id.as_str())), ["0", "2"]);
    assert_eq!(world.get_status(LAPTOP, "1").outcome, Some(Outcome::NotRun));
}

#[test]
fn permit_that_expires_in_the_queue_is_renewed() {
    let mut world = receive_permits(3);
    let first = world.get_store(LAPTOP).take_next_effect().unwrap();
    world.get_store(LAPTOP).finish_effect(&first.effect.request_id, Outcome::Succeeded.into()).unwrap();
    world.advance_time(PERMIT_LIFETIME_MS as i64);
    assert!(world.get_store(LAPTOP).take_next_effect().is_none());
    world.deliver_messages();
    assert_eq!((count_outcomes(&world, Outcome::Succeeded), world.effects.len()), (3, 2));
}

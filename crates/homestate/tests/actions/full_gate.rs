//! An action for which the gate had no room is decided when its cause ends, although the gate stays full.

use homestate::action::{Action, Executor, Outcome, Reason};
use homestate_core::contract::{MAX_HELD_ACTIONS, Request, count_free_hold_slots, count_free_outbox_slots};

use crate::world::*;

/// The laptop's actions wait for the watch, which is offline.
fn fill_gate(world: &mut World) {
    for index in 0..MAX_HELD_ACTIONS {
        let action = Action { fresh_from: vec![get_device_id(WATCH)], ..Action::new(format!("held-{index}"), "book") };
        world.get_store(LAPTOP).submit_action(action).unwrap();
    }
    world.connect(LAPTOP);
}

#[test]
fn webhook_action_commits_when_the_outbox_has_room() {
    let mut world = World::create();
    let build_action = |request_id: String| Action { executor: Executor::Cloud, ..Action::new(request_id, "book") };
    for index in 0..count_free_outbox_slots(&mut world.log).unwrap() {
        world.get_store(LAPTOP).submit_action(build_action(format!("webhook-{index}"))).unwrap();
    }
    fill_gate(&mut world);
    world.connect(PHONE);
    assert_held(&world.submit(PHONE, build_action("trip".into())), Reason::QueueFull);
    world.get_store(LAPTOP).cancel_action("webhook-0").unwrap();
    world.deliver_messages();
    assert_committed(&world.get_status(PHONE, "trip"));
}

#[test]
fn spend_commits_after_a_slow_recall() {
    let mut world = World::create_with_shares([400, 0, 0]);
    fill_gate(&mut world);
    let link = world.devices[LAPTOP].link.take();
    world.connect(PHONE);
    world.submit(PHONE, build_booking("flight", 900));
    world.advance_time(1500);
    world.deliver_messages();
    assert_held(&world.get_status(PHONE, "flight"), Reason::EscrowRecall);
    world.devices[LAPTOP].link = link;
    for _ in 0..3 {
        world.deliver_messages();
        world.advance_time(1000);
    }
    assert_committed(&world.get_status(PHONE, "flight"));
}

#[test]
fn report_on_an_unclaimed_commit_frees_its_slot() {
    for is_from_service in [false, true] {
        let mut world = World::create();
        let fresh_from = vec![get_device_id(PHONE)];
        world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, fresh_from, ..Action::new("trip", "book") });
        world.sync(PHONE);
        assert_eq!(count_free_hold_slots(&mut world.log).unwrap(), MAX_HELD_ACTIONS - 1);
        let report = Outcome::Succeeded.into();
        if is_from_service {
            world
                .send_request(Request::Report { request_id: "trip".into(), report, on_unread: Default::default() })
                .unwrap();
        } else {
            world.get_store(PHONE).report_outcome("trip", report).unwrap();
            world.sync(PHONE);
        }
        assert_eq!(count_free_hold_slots(&mut world.log).unwrap(), MAX_HELD_ACTIONS);
    }
}

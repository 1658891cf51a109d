//! A cancellation that has not prevented the commit says so.

use homestate::action::{Action, Executor, Outcome, Reason};
use homestate_core::contract::Request;

use crate::world::*;

#[test]
fn cancellation_that_loses_to_the_commit_is_reported_on_every_device() {
    let mut world = World::create_with_shares([100, 0, 0]);
    world.submit(LAPTOP, build_purchase("escrow", 10));
    world.submit_and_sync(LAPTOP, build_booking("decided", 10));
    world.submit_and_sync(LAPTOP, Action { fresh_from: vec![get_device_id(PHONE)], ..build_booking("held", 10) });
    world.send_request(Request::SubmitAction(build_booking("service", 10))).unwrap();
    world.send_request(Request::Cancel { request_id: "service".into() }).unwrap();
    world.effect_outcome = None;
    world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, ..build_booking("running", 10) });
    world.sync(PHONE);

    let store = world.get_store(LAPTOP);
    assert_held(&store.cancel_action("held").unwrap(), Reason::Cancelling);
    for request_id in ["escrow", "decided", "running"] {
        assert_eq!(store.cancel_action(request_id).unwrap().reason, Some(Reason::NotCancelled), "{request_id}");
    }
    store.finish_effect("running", Outcome::Succeeded.into()).unwrap();
    world.sync_all();
    for index in [LAPTOP, PHONE] {
        for request_id in ["escrow", "decided", "held", "service", "running"] {
            let status = world.get_status(index, request_id);
            assert_committed(&status);
            assert_eq!((status.reason, status.charged), (Some(Reason::NotCancelled), Some(10)), "{request_id}");
        }
    }
    assert_eq!(world.get_budget().spent, 50);
}

#[test]
fn cancellation_of_the_action_of_another_device_is_an_error() {
    let mut world = World::create();
    world.submit_and_sync(LAPTOP, Action { fresh_from: vec![get_device_id(WATCH)], ..Action::new("trip", "book") });
    world.sync(PHONE);
    let error = world.get_store(PHONE).cancel_action("trip").unwrap_err().to_string();
    assert!(error.contains("which submitted"), "{error}");
}

#[test]
fn request_id_of_a_cancellation_that_a_restore_has_lost_takes_no_other_content() {
    for has_synchronized in [false, true] {
        let mut world = World::create();
        let (backup, action) = (world.take_backup(LAPTOP), Action::new("order", "book"));
        world.submit(LAPTOP, action.clone());
        assert_refused(&world.get_store(LAPTOP).cancel_action("order").unwrap(), Reason::Cancelled);
        world.reopen_device(LAPTOP, Some(&backup));
        if has_synchronized {
            world.sync(LAPTOP);
        }
        assert!(world.get_store(LAPTOP).submit_action(Action::new("order", "ride")).is_err());
        assert_refused(&world.submit_and_sync(LAPTOP, action), Reason::Cancelled);
    }
}

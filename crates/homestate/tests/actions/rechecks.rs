//! The recheck before each attempt of an effect.

use homestate::action::{Action, ActionId, ActionWrite, Executor, Outcome, Reason};
use homestate_core::{
    contract::{self, EffectState, Request},
    membership,
    request::Response,
};

use crate::world::*;

fn commit_webhook(world: &mut World, action: Action) {
    assert_committed(&world.submit_and_sync(PHONE, Action { executor: Executor::Cloud, ..action }));
}

fn start_attempt(world: &mut World, dispatcher: u64) -> EffectState {
    let id = ActionId::new("trip", get_device_id(PHONE));
    match world.send_request(Request::StartAttempt { id, dispatcher, retry_window_ms: Some(60_000) }).unwrap() {
        Response::Contract(contract::Response::Effect(state)) => state,
        other => panic!("{other:?}"),
    }
}

#[test]
fn webhook_of_a_kind_that_left_the_policy_is_not_sent() {
    let mut world = World::create();
    commit_webhook(&mut world, Action::new("trip", "book"));
    world.set_policy(r#"{"kinds": {"timer": {}}}"#);
    assert_eq!(start_attempt(&mut world, 1), EffectState::Ended(Some(Outcome::NotRun)));
    world.sync(PHONE);
    assert_eq!(world.get_status(PHONE, "trip").reason, Some(Reason::Policy));
}

#[test]
fn permit_of_a_kind_that_left_the_policy_is_not_renewed() {
    let mut world = World::create();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(Action { executor: Executor::Device, ..Action::new("trip", "book") }).unwrap();
    world.step_device(PHONE, Vec::new());
    world.take_cloud_messages(PHONE);
    world.disconnect(PHONE);
    world.set_policy(r#"{"kinds": {"timer": {}}}"#);
    assert_eq!((world.get_status(PHONE, "trip").outcome, world.effects.len()), (Some(Outcome::NotRun), 0));
}

#[test]
fn removal_of_the_submitter_stops_the_retries_of_its_webhook() {
    let mut world = World::create();
    commit_webhook(&mut world, Action::new("trip", "book"));
    assert!(matches!(start_attempt(&mut world, 1), EffectState::Started(_)));
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
    assert_eq!(start_attempt(&mut world, 2), EffectState::Ended(Some(Outcome::Unknown)));
}

#[test]
fn own_write_beside_an_unseen_tombstone_does_not_make_an_absent_read_stale() {
    let mut world = World::create();
    let reads = vec![world.get_store(PHONE).get("trip/17").unwrap().token];
    world.get_store(LAPTOP).put("trip/17", "draft").unwrap();
    world.get_store(LAPTOP).delete("trip/17").unwrap();
    world.sync(LAPTOP);
    let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
    commit_webhook(&mut world, Action { reads, writes, ..Action::new("trip", "book") });
    assert!(matches!(start_attempt(&mut world, 1), EffectState::Started(_)));
    world.put_from_cloud("trip/17", "concurrent");
    assert_eq!(start_attempt(&mut world, 2), EffectState::Ended(Some(Outcome::Unknown)));
}

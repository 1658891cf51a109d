//! The recheck before each attempt of an effect.

use homestate::action::{Action, ActionId, ActionWrite, Executor, Outcome, Reason, Timestamp};
use homestate_core::{
    contract::{self, EffectState, Request},
    membership,
    request::Response,
};

use crate::{approvals::get_logged_status, sequences::build_writes, world::*};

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

/// Each forbids the phone's `trip`, which spends 100, reads nothing and writes `trip` on its success.
const TIGHTENED_POLICIES: [(&str, Reason); 6] = [
    (r#"{"kinds": {"book": {"roles": ["member"]}}}"#, Reason::Policy),
    (r#"{"kinds": {"book": {"max_amount": 99}}}"#, Reason::Policy),
    (r#"{"kinds": {"book": {"executor": "none"}}}"#, Reason::Policy),
    (r#"{"kinds": {"book": {"budget": "travel"}}}"#, Reason::Policy),
    (r#"{"kinds": {"book": {"required_reads": ["rule/"]}}}"#, Reason::MissingRead),
    (r#"{"kinds": {"book": {}}, "writers": {"trip": {"members": ["kim"]}}}"#, Reason::Policy),
];

/// Commits an effect that has not started, and then sets `policy`.
fn change_policy_after_commit(executor: Executor, policy: &str) -> World {
    let mut world = World::create_with_shares([0; 3]);
    let (not_before, writes_on_success) = (Some(Timestamp(world.now_ms + 1000)), build_writes("trip", "booked"));
    let action = Action { executor, not_before, writes_on_success, ..build_booking("trip", 100) };
    world.submit_and_sync(PHONE, action);
    world.advance_time(1000);
    assert_committed(&get_logged_status(&mut world, "trip"));
    world.set_policy(policy);
    world
}

#[test]
fn claim_and_webhook_attempt_apply_the_current_policy() {
    for (policy, reason) in TIGHTENED_POLICIES {
        for executor in [Executor::Device, Executor::Cloud] {
            let mut world = change_policy_after_commit(executor, policy);
            if executor == Executor::Cloud {
                assert_eq!(start_attempt(&mut world, 1), EffectState::Ended(Some(Outcome::NotRun)), "{policy}");
            }
            let status = get_logged_status(&mut world, "trip");
            assert_eq!((status.outcome, status.reason), (Some(Outcome::NotRun), Some(reason)), "{policy}");
            assert_eq!((world.effects.len(), world.get_budget().spent), (0, 0), "{policy}");
        }
    }
}

#[test]
fn tightened_policy_makes_a_started_webhook_unknown() {
    let mut world = change_policy_after_commit(Executor::Cloud, r#"{"kinds": {"book": {}}}"#);
    assert!(matches!(start_attempt(&mut world, 1), EffectState::Started(_)));
    world.set_policy(TIGHTENED_POLICIES[0].0);
    assert_eq!(start_attempt(&mut world, 2), EffectState::Ended(Some(Outcome::Unknown)));
}

#[test]
fn recheck_neither_debits_nor_asks_for_an_approval() {
    let mut world = change_policy_after_commit(Executor::Device, r#"{"kinds": {"book": {"approval": {}}}}"#);
    assert_eq!((world.get_status(PHONE, "trip").outcome, world.get_budget().spent), (Some(Outcome::Succeeded), 100));
}

#[test]
fn effect_does_not_start_after_its_dependency_was_reported_as_failed() {
    let mut world = World::create();
    assert_committed(&world.submit_and_sync(PHONE, Action::new("flight", "book")));
    commit_webhook(&mut world, Action { depends_on: vec!["flight".into()], ..Action::new("trip", "book") });
    world.get_store(PHONE).report_outcome("flight", Outcome::Failed.into()).unwrap();
    world.sync(PHONE);
    assert_eq!(start_attempt(&mut world, 1), EffectState::Ended(Some(Outcome::NotRun)));
}

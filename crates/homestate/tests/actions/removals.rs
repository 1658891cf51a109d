//! A removed device satisfies no `fresh_from`, reports nothing through a peer, and stops spending once it knows.

mod bounded_rounds;

use homestate::{
    Exchange,
    action::{Action, EffectResult, Executor, Outcome, Reason, Report},
};
use homestate_core::{membership, request::Request, restore};

use crate::world::*;

fn remove_device(world: &mut World, index: usize) {
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(index) });
}

#[test]
fn removal_does_not_satisfy_fresh_from() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"kim": {"fresh_from": ["kim"]}, "gisela": {"fresh_from": ["gisela"]}, "*": {}}}"#);
    assert_held(&world.submit_and_sync(LAPTOP, Action::new("held", "kim")), Reason::FreshFrom);
    [WATCH, PHONE].into_iter().for_each(|index| remove_device(&mut world, index));
    world.sync(LAPTOP);
    assert_refused(&world.get_status(LAPTOP, "held"), Reason::Policy);
    assert_refused(&world.submit_and_sync(LAPTOP, Action::new("member", "kim")), Reason::Policy);
    let action = Action { fresh_from: vec![get_device_id(WATCH)], ..Action::new("device", "book") };
    assert_refused(&world.submit_and_sync(LAPTOP, action), Reason::Policy);
    assert_committed(&world.submit_and_sync(LAPTOP, Action::new("member with another device", "gisela")));
}

#[test]
fn relayed_report_of_a_removed_device_is_not_applied() {
    let result = Some(serde_json::from_str("1").unwrap());
    let reports =
        [Report { result, ..Outcome::Failed.into() }, Report { charged: Some(1), ..Outcome::Succeeded.into() }];
    for (report, submitter) in reports.iter().flat_map(|report| [(report, PHONE), (report, LAPTOP)]) {
        let mut world = World::create_with_shares([0; 3]);
        world.effect_outcome = Some(Outcome::Unknown);
        world.submit_and_sync(submitter, Action { executor: Executor::Device, ..build_booking("trip", 800) });
        (0..2).for_each(|_| world.sync_all());
        remove_device(&mut world, LAPTOP);
        world.get_store(LAPTOP).report_outcome("trip", report.clone()).unwrap();
        world.sync_peers(LAPTOP, WATCH);
        for index in [WATCH, PHONE] {
            world.sync(index);
            let status = world.get_status(index, "trip");
            assert_eq!((status.outcome, status.reason), (Some(Outcome::Unknown), Some(Reason::Conflict)));
        }
        assert_eq!(world.get_budget().spent, 800);
        let status = world.get_store(PHONE).report_outcome("trip", report.clone()).unwrap();
        assert_eq!(status.outcome, Some(report.outcome));
    }
}

#[test]
fn reverted_report_keeps_the_writes_that_contested_the_commit() {
    let mut world = World::create();
    world.effect_outcome = Some(Outcome::Unknown);
    world.get_store(WATCH).put("rule/1", "no timers").unwrap();
    let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
    world.submit_and_sync(LAPTOP, Action { reads, executor: Executor::Device, ..Action::new("tea", "timer") });
    world.sync(LAPTOP);
    remove_device(&mut world, LAPTOP);
    world.get_store(LAPTOP).report_outcome("tea", Outcome::Failed.into()).unwrap();
    (0..2).for_each(|_| world.sync_peers(LAPTOP, WATCH));
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    let status = world.get_status(PHONE, "tea");
    assert_eq!(
        (status.outcome, status.reason, status.contested),
        (Some(Outcome::Unknown), Some(Reason::Conflict), true)
    );
    let changes = Vec::from_iter(status.changes.iter().map(|change| change.key.as_str()));
    assert_eq!(changes, ["rule/1"]);
}

#[test]
fn device_that_a_peer_has_refused_spends_nothing_unless_the_cloud_accepts_it_again() {
    let mut world = World::create_with_shares([0, 0, 100]);
    let backup = world.log.clone();
    remove_device(&mut world, WATCH);
    world.sync(LAPTOP);
    let refusal = Exchange::for_peer(get_device_id(WATCH)).run_step(world.get_store(LAPTOP), Vec::new(), usize::MAX);
    let step = Exchange::for_peer(get_device_id(LAPTOP)).run_step(world.get_store(WATCH), refusal.messages, usize::MAX);
    assert!(step.error.is_some());
    world.restart_device(WATCH);
    assert_refused(&world.submit(WATCH, build_purchase("milk", 10)), Reason::Cancelled);

    world.restore_cloud(backup);
    world.sync(WATCH);
    assert_committed(&world.submit(WATCH, build_purchase("bread", 10)));
}

#[test]
fn lost_commit_of_a_removed_device_is_charged_when_a_peer_delivers_it() {
    let mut world = World::create_with_shares([0; 3]);
    let backup = world.log.clone();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(build_booking("trip", 300)).unwrap();
    world.step_device(PHONE, Vec::new());
    let mut replies = world.take_cloud_messages(PHONE);
    replies.retain(|message| !message.is_download());
    world.step_device(PHONE, replies);
    assert_committed(&world.get_status(PHONE, "trip"));

    world.restore_snapshot(backup);
    [LAPTOP, WATCH, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    (0..2).for_each(|_| world.sync_peers(WATCH, PHONE));
    remove_device(&mut world, PHONE);
    world.send_as_operator(Request::Restore(restore::Request::OverrideHold)).unwrap();
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!((world.get_status(LAPTOP, "trip").charged, world.get_budget().spent), (Some(300), 300));
}

/// The watch runs an effect and gets the laptop's report of it from a peer. The effect then ends with `result`.
fn finish_reported_effect(result: EffectResult, is_reporter_removed: bool) -> World {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = None;
    world.submit_and_sync(WATCH, Action { executor: Executor::Device, ..build_booking("trip", 800) });
    world.sync_all();
    if is_reporter_removed {
        remove_device(&mut world, LAPTOP);
    }
    world.get_store(LAPTOP).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
    world.sync_peers(LAPTOP, WATCH);
    world.get_store(WATCH).finish_effect("trip", result).unwrap();
    world
}

#[test]
fn outcome_of_the_executor_outlives_the_report_of_a_removed_owner() {
    for (result, is_reporter_removed, expected) in [
        (Outcome::Succeeded.into(), true, (Outcome::Succeeded, 800)),
        (EffectResult { charged: Some(900), ..Outcome::Succeeded.into() }, true, (Outcome::Succeeded, 900)),
        (EffectResult { charged: Some(900), ..Outcome::Succeeded.into() }, false, (Outcome::Succeeded, 900)),
        (Outcome::Failed.into(), true, (Outcome::Failed, 0)),
        (Outcome::Failed.into(), false, (Outcome::Succeeded, 800)),
    ] {
        let mut world = finish_reported_effect(result, is_reporter_removed);
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(PHONE, "trip").outcome.zip(Some(world.get_budget().spent)), Some(expected));
    }
}

#[test]
fn effect_ends_although_a_rewrite_has_merged_its_outcome_with_the_report_of_a_removed_owner() {
    let mut world = finish_reported_effect(Outcome::Succeeded.into(), true);
    world.get_store(WATCH).cancel_action("trip").unwrap();
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Succeeded));
}

#[test]
fn effect_that_a_reverted_report_has_stopped_gets_an_outcome_without_a_restart() {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = None;
    world.submit_and_sync(WATCH, Action { executor: Executor::Device, ..build_booking("trip", 800) });
    world.sync(LAPTOP);
    world.get_store(WATCH).postpone_effect("trip").unwrap();
    remove_device(&mut world, LAPTOP);
    world.get_store(LAPTOP).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
    world.sync_peers(LAPTOP, WATCH);
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Unknown));
}

//! Actions that the gate holds, and decides without their submitter.

use homestate::{
    DeviceId,
    action::{Action, ActionState, ActionStatus, Executor, Outcome, Reason, Report},
};
use homestate_core::{
    contract::{self, MAX_HELD_ACTIONS, Request},
    request::Response,
    view::ItemView,
};

use crate::world::*;

fn build_waiting(request_id: &str) -> Action {
    Action { fresh_from: vec![get_device_id(WATCH)], ..build_booking(request_id, 100) }
}

fn send_as_service(world: &mut World, request: Request) -> ActionStatus {
    match world.send_request(request).unwrap() {
        Response::Contract(contract::Response::Status(status)) => *status,
        other => panic!("{other:?}"),
    }
}

/// Reads the log, so that no request can cause the decision.
fn get_logged_status(world: &mut World, device: DeviceId, request_id: &str) -> ActionStatus {
    world.deliver_messages();
    contract::get_action_status(&mut world.log, request_id, device).unwrap()
}

fn count_held_contents(world: &mut World) -> usize {
    world.log.list_items("\0held/", None, usize::MAX).unwrap().len()
}

#[test]
fn service_action_keeps_its_expiry_and_its_cancellation_through_a_restore_hold() {
    let mut world = World::create_with_shares([0; 3]);
    world.restore_snapshot(world.log.clone());
    let brief = Action { expires_in_s: Some(1), ..build_booking("brief", 1) };
    for action in [brief.clone(), build_booking("cancelled", 10), build_booking("kept", 100)] {
        assert_held(&send_as_service(&mut world, Request::SubmitAction(action)), Reason::CloudRestored);
    }
    let cancel = Request::Cancel { request_id: "cancelled".into() };
    assert_held(&send_as_service(&mut world, cancel), Reason::CloudRestored);
    world.advance_time(6_000);
    assert_held(&send_as_service(&mut world, Request::SubmitAction(brief)), Reason::CloudRestored);
    world.sync_all();
    assert_refused(&get_logged_status(&mut world, DeviceId::CLOUD, "brief"), Reason::Expired);
    assert_refused(&get_logged_status(&mut world, DeviceId::CLOUD, "cancelled"), Reason::Cancelled);
    assert_committed(&get_logged_status(&mut world, DeviceId::CLOUD, "kept"));
    assert_eq!((world.get_budget().spent, count_held_contents(&mut world)), (100, 0));
}

#[test]
fn held_action_replicates_survives_a_new_leader_and_expires_by_itself() {
    let mut world = World::create_with_shares([0; 3]);
    let action = Action { expires_in_s: Some(60), ..build_waiting("trip") };
    assert_held(&send_as_service(&mut world, Request::SubmitAction(action)), Reason::FreshFrom);
    world.restore_cloud(world.log.clone());
    world.sync(PHONE);
    assert_held(&world.get_status(PHONE, "trip"), Reason::FreshFrom);
    world.advance_time(60_000);
    assert_refused(&get_logged_status(&mut world, DeviceId::CLOUD, "trip"), Reason::Expired);
}

#[test]
fn held_action_commits_without_its_submitter_whose_next_process_claims_the_permit() {
    for (change, outcome, effect_count) in [
        ("none", Outcome::Succeeded, 1),
        ("rule", Outcome::NotRun, 0),
        ("time", Outcome::NotRun, 0),
        ("cancel", Outcome::NotRun, 0),
    ] {
        let mut world = World::create_with_shares([0; 3]);
        let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
        let action = Action { executor: Executor::Device, reads, expires_in_s: Some(60), ..build_waiting("trip") };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        world.restart_device(LAPTOP);
        world.sync(WATCH);
        let status = get_logged_status(&mut world, get_device_id(LAPTOP), "trip");
        assert_eq!((status.state, status.outcome, world.get_budget().spent), (ActionState::Committed, None, 100));
        match change {
            "rule" => world.put_from_cloud("rule", "no trips"),
            "time" => world.advance_time(60_000),
            "cancel" => drop(world.get_store(LAPTOP).cancel_action("trip").unwrap()),
            _ => {}
        }
        world.sync(LAPTOP);
        assert_eq!(
            (world.get_status(LAPTOP, "trip").outcome, world.effects.len()),
            (Some(outcome), effect_count),
            "{change}"
        );
        assert_eq!(world.get_budget().spent, 100 * effect_count as u64, "{change}");
        assert_eq!(contract::count_free_hold_slots(&mut world.log).unwrap(), MAX_HELD_ACTIONS);
    }
}

#[test]
fn recall_is_logged_only_after_a_second_or_a_disconnect() {
    for ending in ["release", "second", "disconnect"] {
        let mut world = World::create_with_shares([0, 400, 0]);
        [LAPTOP, PHONE].into_iter().for_each(|index| world.connect(index));
        if ending != "release" {
            world.disconnect_silently(PHONE);
        }
        let status = world.submit(LAPTOP, build_booking("trip", 700));
        assert!(world.log.get_item("\0holds").unwrap().versions.is_empty(), "{ending}");
        match ending {
            "release" => assert_committed(&status),
            "second" => world.advance_time(1_000),
            _ => world.disconnect(LAPTOP),
        }
        if ending != "release" {
            assert_held(&get_logged_status(&mut world, get_device_id(LAPTOP), "trip"), Reason::EscrowRecall);
            world.sync(PHONE);
            assert_committed(&get_logged_status(&mut world, get_device_id(LAPTOP), "trip"));
        }
    }
}

#[test]
fn actions_beyond_the_gates_limit_wait_on_their_device_and_follow_in_the_same_session() {
    let mut world = World::create();
    let build_action = |index: usize| Action { spend: None, ..build_waiting(&index.to_string()) };
    (0..MAX_HELD_ACTIONS + 10)
        .for_each(|index| drop(world.get_store(LAPTOP).submit_action(build_action(index)).unwrap()));
    world.connect(LAPTOP);
    assert_held(&world.get_status(LAPTOP, &MAX_HELD_ACTIONS.to_string()), Reason::QueueFull);
    assert!(world.send_request(Request::SubmitAction(build_action(0))).is_err());
    assert_committed(&world.submit(LAPTOP, Action::new("live", "book")));
    world.connect(WATCH);
    world.get_store(LAPTOP).list_actions().unwrap().iter().for_each(assert_committed);
}

#[test]
fn one_sync_decides_ten_thousand_held_actions_and_a_live_one_overtakes_them() {
    let mut world = World::create();
    for index in [LAPTOP, PHONE] {
        let count = if index == LAPTOP { 10_000 } else { 2_000 };
        (0..count)
            .for_each(|id| drop(world.get_store(index).submit_action(Action::new(id.to_string(), "book")).unwrap()));
    }
    let count_held = |world: &World, index| world.get_store(index).get_status().unwrap().held_actions;
    world.open_link(PHONE);
    (0..2).for_each(|_| _ = world.run_round_trip());
    world.get_store(PHONE).submit_action(Action::new("live", "book")).unwrap();
    (0..2).for_each(|_| _ = world.run_round_trip());
    assert_committed(&world.get_status(PHONE, "live"));
    assert!(count_held(&world, PHONE) > 1_000);
    world.disconnect(PHONE);
    world.sync(LAPTOP);
    assert_eq!(count_held(&world, LAPTOP), 0);
}

#[test]
fn pending_effect_cannot_be_reported_as_void() {
    for executor in [Executor::Cloud, Executor::Device] {
        let mut world = World::create_with_shares([0; 3]);
        world.effect_outcome = None;
        let action = Action { executor, idempotency_key: Some("trip".into()), ..build_booking("trip", 600) };
        assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
        for outcome in [Outcome::Failed, Outcome::NotRun, Outcome::Unknown] {
            assert!(world.get_store(LAPTOP).report_outcome("trip", outcome.into()).is_err());
            assert!(
                world
                    .send_request(Request::Report {
                        request_id: "trip".into(),
                        report: outcome.into(),
                        on_unread: Default::default()
                    })
                    .is_err()
            );
        }
        assert_refused(&world.submit_and_sync(PHONE, action), Reason::Duplicate);
        assert_eq!(world.get_budget().spent, 600);
    }
}

#[test]
fn cancellation_or_full_refund_stops_an_unsent_webhook() {
    for (refund, outcome, spent) in
        [(None, Some(Outcome::NotRun), 0), (Some(100), Some(Outcome::NotRun), 0), (Some(40), None, 60)]
    {
        let mut world = World::create_with_shares([0; 3]);
        world.submit_and_sync(LAPTOP, Action { executor: Executor::Cloud, ..build_booking("trip", 100) });
        match refund {
            None => drop(world.get_store(LAPTOP).cancel_action("trip").unwrap()),
            Some(amount) => {
                send_as_service(
                    &mut world,
                    Request::Refund { request_id: "trip".into(), refund_id: "r".into(), amount },
                );
            }
        }
        world.sync(LAPTOP);
        assert_eq!((world.get_status(LAPTOP, "trip").outcome, world.get_budget().spent), (outcome, spent));
        assert_eq!(contract::get_outbox(&mut world.log).unwrap().is_empty(), outcome.is_some());
    }
}

#[test]
fn charge_above_the_declared_amount_is_recorded_flagged_and_refundable() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit_and_sync(LAPTOP, build_booking("trip", 500));
    world.get_store(LAPTOP).report_outcome("trip", Report { charged: Some(900), ..Outcome::Succeeded.into() }).unwrap();
    world.sync_all();
    let status = world.get_status(PHONE, "trip");
    assert_eq!((status.charged, status.overcharged, world.get_budget().spent), (Some(900), true, 900));
    send_as_service(&mut world, Request::Refund { request_id: "trip".into(), refund_id: "r".into(), amount: 800 });
    assert_eq!(world.get_budget().spent, 100);
}

#[test]
fn write_of_a_held_action_conflicts_everywhere_with_one_that_its_submitter_lost() {
    let mut world = World::create_with_shares([0; 3]);
    let outdated_phone = world.take_backup(PHONE);
    world.get_store(LAPTOP).put("seat", "max=1000").unwrap();
    world.sync_peers(LAPTOP, PHONE);
    let write = contract::ActionWrite { key: "seat".into(), value: Some("aisle".into()) };
    world.submit(LAPTOP, Action { writes: vec![write], ..build_booking("booking", 1) });
    world.damage_device(LAPTOP, |bytes| {
        let offset = bytes.windows(8).position(|window| window == b"max=1000").unwrap();
        bytes[offset..offset + 8].fill(0);
    });
    // A copy of the phone's store that lacks the write ends the repair's wait.
    let phone = world.take_backup(PHONE);
    world.reopen_device(PHONE, Some(&outdated_phone));
    [LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.reopen_device(PHONE, Some(&phone));
    assert_committed(&world.get_status(LAPTOP, "booking"));
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    let expected = world.log.get_item("seat").unwrap().get_version_ids();
    assert_eq!(expected.len(), 2);
    assert_eq!(
        [LAPTOP, PHONE].map(|index| world.get_store(index).get("seat").unwrap().item.get_version_ids()),
        [expected.clone(), expected]
    );
}

#[test]
fn expired_unclaimed_commit_frees_its_money_before_the_next_spend_of_an_idle_household() {
    let mut world = World::create_with_shares([0; 3]);
    let (executor, fresh_from) = (Executor::Device, vec![get_device_id(PHONE)]);
    world.submit_and_sync(
        LAPTOP,
        Action { executor, fresh_from, expires_in_s: Some(10), ..build_booking("first", 800) },
    );
    world.sync(PHONE);
    assert_eq!(world.get_budget().spent, 800);
    world.advance_time(11_000);
    world.authority = homestate_authority::Authority::new(homestate_core::EpochId(1000));
    world.send_request(homestate_core::contract::Request::SubmitAction(build_booking("second", 700))).unwrap();
    assert_eq!(world.get_budget().spent, 700);
}

#[test]
fn held_action_also_waits_for_a_member_that_the_policy_gains() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book": {"fresh_from": ["gisela"]}}}"#);
    assert_held(&world.submit_and_sync(LAPTOP, Action::new("trip", "book")), Reason::FreshFrom);
    let policy = serde_json::from_str(r#"{"kinds": {"book": {"fresh_from": ["gisela", "kim"]}}}"#).unwrap();
    world.send_request(homestate_core::contract::Request::SetPolicy(policy)).unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_held(&world.get_status(LAPTOP, "trip"), Reason::FreshFrom);
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_committed(&world.get_status(LAPTOP, "trip"));
}

#[test]
fn held_action_stops_waiting_for_a_member_that_the_policy_drops_unless_it_names_the_device() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book": {"fresh_from": ["kim"]}}}"#);
    for (request_id, fresh_from) in [("policy", vec![]), ("named", vec![get_device_id(WATCH)])] {
        let action = Action { fresh_from, ..Action::new(request_id, "book") };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
    }
    let policy = serde_json::from_str(r#"{"kinds": {"book": {}}}"#).unwrap();
    world.send_request(homestate_core::contract::Request::SetPolicy(policy)).unwrap();
    world.sync(PHONE);
    assert_committed(&world.get_status(PHONE, "policy"));
    assert_held(&world.get_status(PHONE, "named"), Reason::FreshFrom);
}

#[test]
fn held_action_is_refused_when_the_policy_gains_a_member_without_a_device() {
    for members in [vec!["lee"], vec!["kim", "lee"]] {
        let mut world = World::create();
        world.set_policy(r#"{"kinds": {"book": {"fresh_from": ["kim"]}}}"#);
        assert_held(&world.submit_and_sync(LAPTOP, Action::new("trip", "book")), Reason::FreshFrom);
        let policy = serde_json::from_value(serde_json::json!({"kinds": {"book": {"fresh_from": members}}})).unwrap();
        world.send_request(homestate_core::contract::Request::SetPolicy(policy)).unwrap();
        world.sync(LAPTOP);
        assert_refused(&world.get_status(LAPTOP, "trip"), Reason::Policy);
    }
}

#[test]
fn held_action_is_refused_when_the_policy_gains_a_member_with_only_removed_devices() {
    let mut world = World::create();
    world.change_membership(homestate_core::membership::Request::RemoveDevice { device: get_device_id(WATCH) });
    for member in ["gisela", "kim"] {
        let policy = serde_json::from_value(serde_json::json!({"kinds": {"book": {"fresh_from": [member]}}})).unwrap();
        world.send_request(homestate_core::contract::Request::SetPolicy(policy)).unwrap();
        world.sync(LAPTOP);
        if member == "gisela" {
            assert_held(&world.submit_and_sync(LAPTOP, Action::new("trip", "book")), Reason::FreshFrom);
        }
    }
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::Policy);
}

#[test]
fn held_action_is_decided_once_its_submitters_upload_has_ended_or_stalled() {
    for is_closed in [true, false] {
        let mut world = World::create_with_shares([0; 3]);
        assert_held(&world.submit_and_sync(PHONE, build_waiting("trip")), Reason::FreshFrom);
        world.open_link(PHONE);
        let device = &mut world.devices[PHONE];
        let mut link = device.link.take().unwrap();
        let hello = link.exchange.run_step(&device.store, Vec::new(), usize::MAX).messages.remove(0);
        world.authority.receive(link.session, hello);
        world.sync(WATCH);
        world.run_rounds();
        assert_eq!(world.get_budget().spent, 0);

        match is_closed {
            true => world.authority.close_session(link.session),
            false => world.advance_time(60_000),
        }
        world.run_rounds();
        assert_eq!(world.get_budget().spent, 100, "is_closed {is_closed}");
    }
}

/// Prints the time of submitting held actions offline, and of the sync that decides them and runs their effects.
#[test]
#[ignore = "a measurement"]
fn measure_held_actions() {
    let counts = std::env::var("HELD_COUNTS").unwrap_or("1000,10000,30000".into());
    for count in counts.split(',').map(|count| count.parse::<usize>().unwrap()) {
        let mut world = World::create_with_shares([0; 3]);
        world.set_budget(1 << 40, 0);
        (0..100).for_each(|index| _ = world.get_store(LAPTOP).put(&format!("rule/{index}"), "value").unwrap());
        world.sync(LAPTOP);
        let start = std::time::Instant::now();
        for index in 0..count {
            let store = world.get_store(LAPTOP);
            let reads = vec![store.get(&format!("rule/{}", index % 100)).unwrap().token];
            store
                .submit_action(Action { reads, executor: Executor::Device, ..build_booking(&index.to_string(), 1) })
                .unwrap();
        }
        let submission_time = start.elapsed();
        world.open_link(LAPTOP);
        let mut sync_time = std::time::Duration::ZERO;
        while world.effects.len() < count {
            assert!(sync_time.as_secs() < 30);
            let messages = world.take_cloud_messages(LAPTOP);
            let start = std::time::Instant::now();
            world.step_device(LAPTOP, messages);
            // Each effect ends alone, as with a handler that runs one at a time.
            world.run_effects(LAPTOP);
            sync_time += start.elapsed();
        }
        let [submission_us, sync_us] = [submission_time, sync_time].map(|time| time.as_micros() / count as u128);
        println!(
            "{count} actions: {submission_us} µs each to submit, {sync_us} µs each on the device to decide and run"
        );
    }
}

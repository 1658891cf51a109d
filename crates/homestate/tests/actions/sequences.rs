//! `depends_on` and `writes_on_success`.

use homestate::action::{Action, ActionWrite, Consistency, Executor, Outcome, Reason};
use homestate_core::{contract::Request, restore, view::ItemView as _};

use crate::{
    approvals::get_logged_status,
    groups::{assert_gate_is_empty, assert_gate_keeps_only},
    world::*,
};

pub fn build_writes(key: &str, value: &str) -> Vec<ActionWrite> {
    vec![ActionWrite { key: key.into(), value: Some(value.to_owned().into()) }]
}

pub fn get_values(world: &World, index: usize, key: &str) -> Vec<String> {
    let versions = world.get_store(index).get(key).unwrap().item.versions.into_iter();
    versions.filter_map(|live| Some(String::from_utf8(live.value?.to_vec()).unwrap())).collect()
}

/// Reads `trip`, and writes it with the commit and again with the success.
fn plan_step(world: &World, kind: &str, request_id: &str, depends_on: &[&str]) -> Action {
    Action {
        kind: kind.into(),
        executor: Executor::Device,
        reads: vec![world.get_store(LAPTOP).get("trip").unwrap().token],
        depends_on: depends_on.iter().map(|request_id| request_id.to_string()).collect(),
        writes: build_writes("trip", &format!("{request_id} pending")),
        writes_on_success: build_writes("trip", &format!("{request_id} booked")),
        ..build_booking(request_id, 100)
    }
}

#[test]
fn success_writes_apply_only_with_that_outcome() {
    for (kind, outcome) in
        ["book", "buy"].into_iter().flat_map(|kind| [(kind, Outcome::Succeeded), (kind, Outcome::Failed)])
    {
        let mut world = World::create_with_shares([300, 0, 0]);
        world.effect_outcome = Some(outcome);
        let expected = [if outcome == Outcome::Succeeded { "flight booked" } else { "flight pending" }];
        world.submit(LAPTOP, plan_step(&world, kind, "flight", &[]));
        if kind == "buy" {
            assert_eq!(get_values(&world, LAPTOP, "trip"), expected, "an escrow action needs no connection");
        }
        (0..2).for_each(|_| world.sync_all());
        assert_eq!([LAPTOP, PHONE].map(|index| get_values(&world, index, "trip")), [expected; 2], "{kind}");
        assert_gate_is_empty(&mut world);
    }
}

#[test]
fn success_ahead_of_the_download_replaces_the_commits_write() {
    let mut world = World::create_with_shares([0; 3]);
    world.connect(LAPTOP);
    world.get_store(LAPTOP).submit_action(plan_step(&world, "book", "flight", &[])).unwrap();
    world.step_device(LAPTOP, Vec::new());
    let mut messages = world.take_cloud_messages(LAPTOP);
    messages.retain(|message| matches!(message, homestate_core::wire::Message::Response { .. }));
    world.step_device(LAPTOP, messages);
    assert!(world.run_effects(LAPTOP));
    assert_eq!(get_values(&world, LAPTOP, "trip"), ["flight booked"]);
    (0..2).for_each(|_| world.sync_all());
    assert_eq!([LAPTOP, PHONE].map(|index| get_values(&world, index, "trip")), [["flight booked"]; 2]);
}

#[test]
fn any_report_of_success_applies_the_writes_once_and_keeps_a_concurrent_value() {
    for (reporter, has_restore) in [(LAPTOP, false), (PHONE, false), (LAPTOP, true), (PHONE, true)] {
        let mut world = World::create_with_shares([0; 3]);
        world.effect_outcome = Some(Outcome::Unknown);
        world.submit_and_sync(LAPTOP, plan_step(&world, "book", "flight", &[]));
        world.get_store(WATCH).put("trip", "postponed").unwrap();
        (0..2).for_each(|_| world.sync_all());
        let backup = world.log.clone();
        world.get_store(reporter).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
        if has_restore {
            world.restore_snapshot(backup);
        }
        (0..3).for_each(|_| world.sync_all());
        world.get_store(LAPTOP).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
        world.sync_all();
        let mut values = get_values(&world, WATCH, "trip");
        values.sort();
        assert_eq!(values, ["flight booked", "postponed"], "{reporter} {has_restore}");
        assert_gate_is_empty(&mut world);
    }
}

#[test]
fn success_writes_obey_the_policys_writers() {
    let mut world = World::create();
    let action = Action { writes_on_success: build_writes("grant/travel", "yes"), ..Action::new("grant", "timer") };
    assert_refused(&world.submit(WATCH, action), Reason::Policy);
}

#[test]
fn dependent_action_follows_the_outcome_and_ignores_its_writes() {
    for outcome in [Outcome::Succeeded, Outcome::Failed] {
        let mut world = World::create_with_shares([0; 3]);
        let steps = [("flight", &[][..]), ("hotel", &["flight"]), ("taxi", &["flight", "hotel"])];
        for action in steps.map(|(request_id, depends_on)| plan_step(&world, "book", request_id, depends_on)) {
            world.submit(LAPTOP, action);
        }
        assert_held(&world.get_status(LAPTOP, "hotel"), Reason::Dependency);
        world.effect_outcome = Some(Outcome::Unknown);
        (0..2).for_each(|_| world.sync(LAPTOP));
        assert_held(&get_logged_status(&mut world, "hotel"), Reason::Dependency);
        world.change_leader();
        world.effect_outcome = Some(Outcome::Succeeded);
        world.get_store(LAPTOP).report_outcome("flight", outcome.into()).unwrap();
        world.connect(LAPTOP);
        if outcome == Outcome::Succeeded {
            assert_eq!((get_values(&world, LAPTOP, "trip"), world.effects.len()), (vec!["taxi booked".to_owned()], 3));
        } else {
            assert_refused(&world.get_status(LAPTOP, "hotel"), Reason::DependencyFailed);
            assert_refused(&world.get_status(LAPTOP, "taxi"), Reason::DependencyFailed);
        }
        // A concurrent report of `succeeded` may still overturn the reported failure.
        assert_gate_keeps_only(&mut world, if outcome == Outcome::Failed { &["flight"] } else { &[] });
    }
}

#[test]
fn another_write_still_makes_a_dependent_action_stale() {
    let mut world = World::create_with_shares([0; 3]);
    let hotel = plan_step(&world, "book", "hotel", &["flight"]);
    world.submit_and_sync(LAPTOP, plan_step(&world, "book", "flight", &[]));
    world.put_from_cloud("trip", "cancelled");
    assert_refused(&world.submit_and_sync(LAPTOP, hotel), Reason::StaleRead);
}

#[test]
fn settled_dependency_needs_no_gate() {
    let mut world = World::create_with_shares([300, 0, 0]);
    let second = plan_step(&world, "buy", "second", &["first"]);
    world.submit(LAPTOP, plan_step(&world, "buy", "first", &[]));
    assert_eq!(world.submit(LAPTOP, second).consistency, Some(Consistency::Escrow));
    assert_eq!(get_values(&world, LAPTOP, "trip"), ["second booked"]);
    world.effect_outcome = Some(Outcome::Failed);
    world.submit(LAPTOP, plan_step(&world, "buy", "third", &[]));
    assert_refused(&world.submit(LAPTOP, plan_step(&world, "buy", "fourth", &["third"])), Reason::DependencyFailed);
}

#[test]
fn dependency_must_be_an_earlier_action_of_the_submitter() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit_and_sync(PHONE, build_booking("foreign", 1));
    world.sync(LAPTOP);
    for request_id in ["foreign", "absent", "hotel"] {
        let action = Action { depends_on: vec![request_id.into()], ..build_booking("hotel", 1) };
        assert!(world.get_store(LAPTOP).submit_action(action.clone()).is_err(), "{request_id}");
        assert!(world.send_request(Request::SubmitAction(action)).is_err(), "{request_id}");
    }
}

#[test]
fn another_devices_report_applies_the_success_writes_of_a_commit_that_only_its_reply_shows() {
    for round_trip_count in 0..6 {
        let mut world = World::create_with_shares([0; 3]);
        world.effect_outcome = Some(Outcome::Unknown);
        world.connect(LAPTOP);
        let backup = world.log.clone();
        world.get_store(LAPTOP).submit_action(plan_step(&world, "book", "flight", &[])).unwrap();
        world.step_device(LAPTOP, Vec::new());
        for _ in 0..round_trip_count {
            let mut messages = world.take_cloud_messages(LAPTOP);
            messages.retain(|message| !matches!(message, homestate_core::wire::Message::Log(_)));
            world.step_device(LAPTOP, messages);
        }
        world.restore_snapshot(backup);
        (0..3).for_each(|_| world.sync_all());
        world.get_store(PHONE).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
        world.sync(PHONE);
        assert_eq!(get_values(&world, PHONE, "trip"), ["flight booked"], "{round_trip_count}");
        assert_gate_is_empty(&mut world);
    }
}

/// The laptop knows the commit of `flight` only from the reply, crashes during its effect, and a restore loses the commit.
fn lose_commit_after_its_reply() -> World {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = None;
    world.connect(LAPTOP);
    let backup = world.log.clone();
    let mut flight = plan_step(&world, "book", "flight", &[]);
    flight.writes_on_success.extend(build_writes("ticket", "issued"));
    world.get_store(LAPTOP).submit_action(flight).unwrap();
    world.step_device(LAPTOP, Vec::new());
    let mut messages = world.take_cloud_messages(LAPTOP);
    messages.retain(|message| matches!(message, homestate_core::wire::Message::Response { .. }));
    world.step_device(LAPTOP, messages);
    assert!(world.run_effects(LAPTOP));
    world.restart_device(LAPTOP);
    world.restore_snapshot(backup);
    assert_eq!(world.get_status(LAPTOP, "flight").outcome, Some(Outcome::Unknown));
    world
}

#[test]
fn submitter_applies_the_success_writes_that_a_restore_lost_before_another_devices_report() {
    let mut world = lose_commit_after_its_reply();
    world.sync_peers(LAPTOP, PHONE);
    world.get_store(PHONE).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    world.sync(PHONE);
    world.sync_peers(LAPTOP, PHONE);
    (0..3).for_each(|_| world.sync_all());
    assert_eq!([LAPTOP, WATCH].map(|index| get_values(&world, index, "ticket")), [["issued"]; 2]);
    assert_eq!(get_values(&world, WATCH, "trip"), ["flight booked"]);
    assert_gate_is_empty(&mut world);
}

#[test]
fn offline_success_replaces_the_write_that_the_gate_has_applied_again() {
    let mut world = lose_commit_after_its_reply();
    [LAPTOP, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.log.get_item("trip").unwrap().iter_values().count(), 1);
    world.get_store(LAPTOP).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(get_values(&world, WATCH, "trip"), ["flight booked"]);
    assert_gate_is_empty(&mut world);
}

#[test]
fn dependency_whose_record_a_restore_has_lost_waits_for_its_report() {
    for outcome in [Outcome::Succeeded, Outcome::Failed] {
        let mut world = World::create_with_shares([300, 0, 0]);
        let backup = world.take_backup(LAPTOP);
        world.submit(LAPTOP, Action { executor: Executor::Device, ..build_purchase("flight", 100) });
        world.reopen_device(LAPTOP, Some(&backup));
        let hotel = Action { depends_on: vec!["flight".into()], ..build_booking("hotel", 1) };
        assert_held(&world.submit_and_sync(LAPTOP, hotel), Reason::Dependency);
        world.get_store(LAPTOP).report_outcome("flight", outcome.into()).unwrap();
        world.sync(LAPTOP);
        let expected = (outcome == Outcome::Failed).then_some(Reason::DependencyFailed);
        assert_eq!(world.get_status(LAPTOP, "hotel").reason, expected);
        assert_gate_is_empty(&mut world);
    }
}

#[test]
fn dependent_action_ignores_the_original_writes_that_return_after_an_override() {
    let mut world = World::create_with_shares([0; 3]);
    let plan_write = |request_id, depends_on| Action {
        executor: Executor::None,
        writes_on_success: Vec::new(),
        ..plan_step(&world, "book", request_id, depends_on)
    };
    let (flight, hotel) = (plan_write("flight", &[]), plan_write("hotel", &["flight"]));
    world.connect(LAPTOP);
    let backup = world.log.clone();
    world.get_store(LAPTOP).submit_action(flight).unwrap();
    world.step_device(LAPTOP, Vec::new());
    for _ in 0..3 {
        let mut messages = world.take_cloud_messages(LAPTOP);
        messages.retain(|message| !matches!(message, homestate_core::wire::Message::Log(_)));
        world.step_device(LAPTOP, messages);
    }
    world.disconnect(LAPTOP);
    world.sync(PHONE);
    world.restore_snapshot(backup);
    world.sync(LAPTOP);
    world.send_as_operator(homestate_core::request::Request::Restore(restore::Request::OverrideHold)).unwrap();
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(get_values(&world, LAPTOP, "trip"), ["flight pending"; 2]);
    // An outcome replaces both versions of the record.
    world.get_store(LAPTOP).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    assert_eq!(world.submit_and_sync(LAPTOP, hotel).reason, None);
    assert_eq!(get_values(&world, LAPTOP, "trip"), ["hotel pending"]);
}

#[test]
fn success_that_overturns_a_reported_failure_applies_the_writes() {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = Some(Outcome::Unknown);
    world.submit_and_sync(LAPTOP, plan_step(&world, "book", "flight", &[]));
    (0..2).for_each(|_| world.sync_all());
    world.get_store(PHONE).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    world
        .send_request(Request::Report {
            request_id: "flight".into(),
            report: Outcome::Failed.into(),
            on_unread: Default::default(),
        })
        .unwrap();
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(get_values(&world, WATCH, "trip"), ["flight booked"]);
    assert_gate_is_empty(&mut world);
}

#[test]
fn local_dependent_waits_for_the_success_writes_of_a_relayed_report() {
    let mut world = World::create_with_shares([300, 0, 0]);
    world.effect_outcome = Some(Outcome::Unknown);
    world.submit_and_sync(LAPTOP, plan_step(&world, "buy", "flight", &[]));
    (0..2).for_each(|_| world.sync_all());
    world.get_store(PHONE).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    world.sync_peers(PHONE, LAPTOP);
    let (depends_on, writes) = (vec!["flight".into()], build_writes("trip", "paid"));
    world.submit(LAPTOP, Action { depends_on, writes, ..Action::new("pay", "timer") });
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(get_values(&world, WATCH, "trip"), ["paid"]);
}

#[test]
fn dependent_waits_for_success_writes_that_a_full_round_has_postponed() {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = Some(Outcome::Unknown);
    world.submit_and_sync(LAPTOP, plan_step(&world, "book", "flight", &[]));
    let (depends_on, writes) = (vec!["flight".into()], build_writes("trip", "paid"));
    world.submit_and_sync(LAPTOP, Action { depends_on, writes, ..Action::new("pay", "book") });
    world.sync_all();
    world.authority.set_max_round_bytes(1);
    world.get_store(PHONE).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    world.sync(PHONE);
    world.sync(WATCH);
    assert_eq!(get_values(&world, WATCH, "trip"), ["paid"]);
}

#[test]
fn forbidden_success_write_that_the_cloud_applies_is_a_conflict() {
    for previous_value in [None, Some("denied")] {
        let mut world = World::create();
        previous_value.iter().for_each(|value| _ = world.get_store(WATCH).put("rule/wire", value).unwrap());
        world.sync_all();
        let policy = r#"{"kinds": {"wire": {"grant": "rule/wire"}}, "writers": {"rule/": {"roles": ["owner"]}}}"#;
        world.send_request(Request::SetPolicy(serde_json::from_str(policy).unwrap())).unwrap();
        world.effect_outcome = Some(Outcome::Unknown);
        let writes_on_success = build_writes("rule/wire", "allowed");
        world.submit_and_sync(
            WATCH,
            Action { executor: Executor::Device, writes_on_success, ..Action::new("ask", "timer") },
        );
        world
            .send_request(Request::Report {
                request_id: "ask".into(),
                report: Outcome::Succeeded.into(),
                on_unread: Default::default(),
            })
            .unwrap();
        world.sync_all();
        assert!(world.get_store(LAPTOP).get("rule/wire").unwrap().item.is_conflict());
        assert_eq!(get_values(&world, LAPTOP, "rule/wire").len(), 1 + usize::from(previous_value.is_some()));
        assert_refused(&world.submit_and_sync(WATCH, Action::new("wire", "wire")), Reason::NoGrant);
    }
}

#[test]
fn success_write_of_a_removed_device_is_a_conflict_only_if_it_arrived_after_the_removal() {
    for is_relayed in [false, true] {
        let mut world = World::create();
        world.effect_outcome = Some(Outcome::Unknown);
        let writes_on_success = build_writes("trip", "booked");
        world.submit(PHONE, Action { executor: Executor::Device, writes_on_success, ..Action::new("flight", "timer") });
        if is_relayed {
            world.sync_peers(PHONE, LAPTOP)
        } else {
            world.sync(PHONE)
        }
        world.change_membership(homestate_core::membership::Request::RemoveDevice { device: get_device_id(PHONE) });
        world.sync(LAPTOP);
        world.get_store(LAPTOP).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
        world.sync(LAPTOP);
        assert_eq!(get_values(&world, LAPTOP, "trip"), ["booked"]);
        assert_eq!(world.get_store(LAPTOP).get("trip").unwrap().item.is_conflict(), is_relayed);
    }
}

#[test]
fn claim_does_not_bring_back_an_erased_success_write() {
    use homestate_core::{erasure, request};
    let mut world = World::create();
    let not_before = Some(homestate::action::Timestamp(world.now_ms + 1000));
    let writes_on_success = [build_writes("health/visit", "booked"), build_writes("calendar", "busy")].concat();
    let action = Action { executor: Executor::Device, not_before, writes_on_success, ..Action::new("visit", "book") };
    world.submit_and_sync(LAPTOP, action);
    world.advance_time(1000);
    assert_committed(&get_logged_status(&mut world, "visit"));
    let erasure = request::Request::Erasure(erasure::Request::Erase { id: 1, prefix: "health/".into() });
    while world.send_as_operator(erasure.clone()).unwrap() != request::Response::Erasure(erasure::Response::Erased) {}
    world.get_store(LAPTOP).replace_effect_handler(None);
    world.sync(LAPTOP);
    world.restart_device(LAPTOP);
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(["health/visit", "calendar"].map(|key| get_values(&world, PHONE, key).len()), [0, 1]);
}

#[test]
fn success_ahead_of_the_download_replaces_the_commits_writes_of_many_keys() {
    let mut world = World::create_with_shares([0; 3]);
    world.connect(LAPTOP);
    let build_all = |value| (0..600).flat_map(|index| build_writes(&format!("guest/{index}"), value)).collect();
    let (writes, writes_on_success) = (build_all("sending"), build_all("sent"));
    let action = Action { writes, writes_on_success, ..plan_step(&world, "book", "invite", &[]) };
    world.get_store(LAPTOP).submit_action(action).unwrap();
    let has_run = (0..10).any(|_| {
        let mut messages = world.take_cloud_messages(LAPTOP);
        messages.retain(|message| !message.is_download());
        world.step_device(LAPTOP, messages);
        world.run_effects(LAPTOP)
    });
    assert!(has_run, "{:?}", world.get_status(LAPTOP, "invite"));
    world.disconnect(LAPTOP);
    (0..2).for_each(|_| world.sync_all());
    (0..600).for_each(|index| assert_eq!(get_values(&world, PHONE, &format!("guest/{index}")), ["sent"], "{index}"));
    assert_eq!(world.log.list_items(homestate_core::contract::OVERWRITES_PREFIX, None, 1).unwrap(), []);
}

#[test]
fn the_gate_deletes_the_predecessors_of_the_services_refused_actions() {
    let mut world = World::create();
    let (reads, fresh_from) =
        (vec![world.get_store(LAPTOP).get("rule").unwrap().token], vec![world.get_store(WATCH).get_principal().device]);
    for index in 0..=40 {
        let reads = if index % 40 == 0 { Vec::new() } else { reads.clone() };
        let (writes, fresh_from) = (build_writes("seat", &index.to_string()), fresh_from.clone());
        let action = Action { reads, writes, fresh_from, ..Action::new(index.to_string(), "book") };
        world.send_request(Request::SubmitAction(action)).unwrap();
    }
    world.put_from_cloud("rule", "changed");
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(get_values(&world, PHONE, "seat"), ["40"]);
    assert_eq!(world.log.list_items("\0predecessors/", None, 1).unwrap(), []);
}

#[test]
fn dependent_waits_for_the_report_of_a_dependency_with_success_writes_and_no_executor() {
    for (kind, outcome) in
        ["book", "timer"].into_iter().flat_map(|kind| [(kind, Outcome::Succeeded), (kind, Outcome::Failed)])
    {
        let mut world = World::create();
        let dependency = Action { writes_on_success: build_writes("trip", "booked"), ..Action::new("book", kind) };
        assert_committed(&world.submit_and_sync(LAPTOP, dependency));
        let (depends_on, writes) = (vec!["book".into()], build_writes("trip", "announced"));
        let dependent = Action { depends_on, writes, ..Action::new("announce", kind) };
        assert_held(&world.submit_and_sync(LAPTOP, dependent), Reason::Dependency);
        let report = homestate::action::Report { outcome, charged: None, result: None, writes: Vec::new() };
        world.get_store(LAPTOP).report_outcome("book", report).unwrap();
        (0..2).for_each(|_| world.sync_all());
        if outcome == Outcome::Succeeded {
            assert_eq!(get_values(&world, PHONE, "trip"), ["announced"], "{kind}");
        } else {
            assert_refused(&world.get_status(LAPTOP, "announce"), Reason::DependencyFailed);
        }
    }
}

#[test]
fn successive_success_writes_do_not_conflict_beside_many_failed_or_unreported_actions() {
    for (is_service, is_reported, is_same_key) in
        [true, false].into_iter().flat_map(|flag| [(flag, true, false), (flag, true, true), (flag, false, false)])
    {
        let mut world = World::create();
        let submit = |world: &mut World, request_id: &str, key: &str| {
            let action = Action { writes_on_success: build_writes(key, request_id), ..Action::new(request_id, "book") };
            match is_service {
                true => drop(world.send_request(Request::SubmitAction(action)).unwrap()),
                false => assert_committed(&world.submit_and_sync(LAPTOP, action)),
            }
        };
        let report = |world: &mut World, request_id: &str, outcome: Outcome| {
            let (request_id, report) = (request_id.to_owned(), outcome.into());
            world.send_request(Request::Report { request_id, report, on_unread: Default::default() }).unwrap();
        };
        submit(&mut world, "seat-1", "seat");
        for request_id in (0..70).map(|index| format!("book-{index}")) {
            submit(&mut world, &request_id, if is_same_key { "seat" } else { &request_id });
            if is_reported {
                report(&mut world, &request_id, Outcome::Failed);
            }
        }
        world.sync(LAPTOP);
        submit(&mut world, "seat-2", "seat");
        ["seat-1", "seat-2"].into_iter().for_each(|request_id| report(&mut world, request_id, Outcome::Succeeded));
        world.sync(PHONE);
        assert_eq!(get_values(&world, PHONE, "seat"), ["seat-2"], "{is_service} {is_reported} {is_same_key}");
        let index_items = world.log.list_items("\0success-index/", None, usize::MAX).unwrap();
        assert_eq!(index_items.len(), if is_reported { 0 } else { 70 });
    }
}

#[test]
fn successive_success_writes_do_not_conflict_after_many_outcomes_of_an_offline_device() {
    for outcome in [Outcome::Failed, Outcome::Succeeded] {
        let mut world = World::create();
        let submit = |world: &mut World, request_id: &str| {
            let writes_on_success = build_writes("lamp", request_id);
            assert_committed(&world.submit(LAPTOP, Action { writes_on_success, ..Action::new(request_id, "timer") }));
        };
        for request_id in (0..70).map(|index| format!("lamp-{index:03}")) {
            submit(&mut world, &request_id);
            world.get_store(LAPTOP).report_outcome(&request_id, outcome.into()).unwrap();
        }
        ["lamp-100", "lamp-101"].into_iter().for_each(|request_id| submit(&mut world, request_id));
        for request_id in ["lamp-100", "lamp-101"] {
            world.get_store(LAPTOP).report_outcome(request_id, Outcome::Succeeded.into()).unwrap();
        }
        world.sync_all();
        assert_eq!(get_values(&world, PHONE, "lamp"), ["lamp-101"], "{outcome:?}");
        assert_eq!(world.log.list_items("\0success-index/", None, 1).unwrap(), []);
    }
}

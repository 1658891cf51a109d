//! A single writer does not conflict with itself, and the cloud service supersedes only its own versions.

use homestate_core::{
    contract::{ActionGroup, Request, Timestamp},
    request, restore,
};

use super::*;

fn build_success_action(value: &'static str) -> Action {
    Action { writes_on_success: build_write_action(value).writes, ..Action::new(value, "gated") }
}

fn build_planner() -> Option<Arc<Caller>> {
    Some(Caller::with_name(b"planner", 16).into())
}

#[test]
fn put_supersedes_the_success_write_of_its_callers_action_and_of_no_other() {
    for (submitter, expected) in [(&b"planner"[..], &["checked in"][..]), (b"editor", &["booked", "checked in"])] {
        let mut world = World::create();
        let submitter = Some(Caller::with_name(submitter, 16).into());
        world.get_store(LAPTOP).submit_action_as(submitter, build_success_action("booked")).unwrap();
        world.sync(LAPTOP);
        world.get_store(LAPTOP).report_outcome_as(build_planner(), "booked", Outcome::Succeeded.into()).unwrap();
        world
            .get_store(LAPTOP)
            .import_as(build_planner(), &br#"{"key": "timer/oven", "value": "checked in"}"#[..])
            .unwrap();
        assert_eq!(get_sorted_values(&mut world), expected);
    }
}

#[test]
fn success_write_supersedes_the_writes_of_its_callers_earlier_actions() {
    for (first, is_first_decided) in [
        (build_write_action("reserved"), false),
        (build_success_action("reserved"), false),
        (build_success_action("reserved"), true),
    ] {
        for (reporter, kind) in [(LAPTOP, "gated"), (PHONE, "gated"), (LAPTOP, "timer")] {
            let mut world = World::create();
            world.get_store(LAPTOP).submit_action_as(build_planner(), first.clone()).unwrap();
            is_first_decided.then(|| world.sync(LAPTOP));
            let second = Action { kind: kind.into(), ..build_success_action("booked") };
            world.get_store(LAPTOP).submit_action_as(build_planner(), second).unwrap();
            world.put_from_cloud(KEY, "unseen");
            for request_id in ["reserved", "booked"] {
                (0..2).for_each(|_| world.sync_all());
                world.get_store(reporter).report_outcome(request_id, Outcome::Succeeded.into()).unwrap();
            }
            assert_eq!(get_sorted_values(&mut world), ["booked", "unseen"], "{first:?}, {kind}, {reporter}");
            assert_eq!(world.log.list_items("\0predecessors/", None, 1).unwrap(), []);
        }
    }
}

#[test]
fn two_reports_of_success_leave_one_version() {
    for later_value in [None, Some("checked in")] {
        let mut world = World::create();
        world.submit_and_sync(LAPTOP, build_success_action("booked"));
        world.sync_all();
        for reporter in [LAPTOP, PHONE] {
            world.get_store(reporter).report_outcome("booked", Outcome::Succeeded.into()).unwrap();
        }
        later_value.into_iter().for_each(|value| _ = world.get_store(LAPTOP).put(KEY, value).unwrap());
        world.sync(PHONE);
        assert_eq!(get_sorted_values(&mut world), [later_value.unwrap_or("booked")]);
        world.get_store(LAPTOP).put(KEY, "finished").unwrap();
        assert_eq!(count_versions(&mut world), [1; 3]);
    }
}

#[test]
fn service_supersedes_the_writes_of_its_earlier_actions_and_no_write_of_a_device() {
    let mut world = World::create();
    world.get_store(LAPTOP).put(KEY, "laptop").unwrap();
    world.sync(LAPTOP);
    for value in ["reserved", "booked"] {
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..build_write_action(value) };
        world.send_request(Request::SubmitAction(action)).unwrap();
    }
    assert_eq!(get_sorted_values(&mut world), ["booked", "laptop"]);
    for value in ["paid", "checked in"] {
        world.send_request(Request::SubmitAction(build_success_action(value))).unwrap();
    }
    for request_id in ["paid", "checked in"] {
        world.sync(LAPTOP);
        world.get_store(LAPTOP).report_outcome(request_id, Outcome::Succeeded.into()).unwrap();
    }
    assert_eq!(get_sorted_values(&mut world), ["checked in", "laptop"]);
    assert_eq!(world.log.list_items("\0predecessors/", None, 1).unwrap(), []);
}

#[test]
fn put_supersedes_the_write_of_an_action_that_an_earlier_handle_has_submitted() {
    let mut world = World::create();
    world.submit(LAPTOP, build_write_action("booked"));
    world.restart_device(LAPTOP);
    world.get_store(LAPTOP).get(KEY).unwrap();
    world.sync(LAPTOP);
    world.get_store(LAPTOP).put(KEY, "paid").unwrap();
    assert_eq!(get_sorted_values(&mut world), ["paid"]);
}

#[test]
fn put_supersedes_the_write_of_its_callers_action_after_any_number_of_refused_ones() {
    let mut world = World::create();
    let reads = vec![world.get_store(LAPTOP).get(KEY).unwrap().token];
    for index in 0..40 {
        let action = Action { request_id: index.to_string(), reads: reads.clone(), ..build_write_action("booked") };
        world.get_store(LAPTOP).submit_action_as(build_planner(), action).unwrap();
        world.sync(LAPTOP);
    }
    assert_refused(&world.get_status(LAPTOP, "1"), Reason::StaleRead);
    world.get_store(LAPTOP).import_as(build_planner(), &br#"{"key": "timer/oven", "value": "paid"}"#[..]).unwrap();
    assert_eq!(get_sorted_values(&mut world), ["paid"]);
}

#[test]
fn put_on_a_leaf_supersedes_only_its_callers_success_write_that_the_cloud_has_applied() {
    for (submitter, expected) in [(&b"planner"[..], &["checked in"][..]), (b"editor", &["booked", "checked in"])] {
        let mut world = World::create();
        let leaf = world.enroll_store(Some(homestate::LeafSubscription::for_prefixes(["timer/"])));
        world.sync(leaf);
        let submitter = Some(Caller::with_name(submitter, 16).into());
        world.get_store(leaf).submit_action_as(submitter, build_success_action("booked")).unwrap();
        [leaf, PHONE].into_iter().for_each(|index| world.sync(index));
        world.get_store(PHONE).report_outcome("booked", Outcome::Succeeded.into()).unwrap();
        [PHONE, leaf].into_iter().for_each(|index| world.sync(index));
        let line = br#"{"key": "timer/oven", "value": "checked in"}"#;
        world.get_store(leaf).import_as(build_planner(), &line[..]).unwrap();
        assert_eq!(get_sorted_values(&mut world), expected);
    }
}

fn build_seat_report() -> Report {
    Report { writes: build_write_action("seat 12").writes, ..Outcome::Succeeded.into() }
}

#[test]
fn write_of_a_report_supersedes_the_success_write_of_its_action() {
    for (kind, executor) in [("gated", Executor::None), ("timer", Executor::None), ("gated", Executor::Cloud)] {
        for has_concurrent_report in [false, true] {
            let mut world = World::create();
            world.get_store(LAPTOP).put(KEY, "planned").unwrap();
            world.submit_and_sync(LAPTOP, Action { kind: kind.into(), executor, ..build_success_action("booked") });
            if has_concurrent_report {
                world.sync(PHONE);
                world.get_store(PHONE).report_outcome("booked", Outcome::Succeeded.into()).unwrap();
                world.sync(PHONE);
            }
            (0..2).for_each(|_| _ = world.get_store(LAPTOP).report_outcome("booked", build_seat_report()).unwrap());
            assert!(!world.get_store(LAPTOP).get(KEY).unwrap().item.is_conflict());
            assert_eq!(get_sorted_values(&mut world), ["seat 12"], "{kind}, {executor:?}, {has_concurrent_report}");
            assert_eq!(world.log.list_items("\0success-writes/", None, 1).unwrap(), []);
        }
    }
}

#[test]
fn write_of_a_report_keeps_the_success_write_of_another_callers_action() {
    let build_editor = || Caller::with_name(b"editor", 16);
    for (reporter, caller, expected) in [
        (LAPTOP, build_planner(), &["seat 12"][..]),
        (LAPTOP, Some(build_editor().with_overwrite().into()), &["seat 12"]),
        (LAPTOP, Some(build_editor().into()), &["booked", "seat 12"]),
        (PHONE, build_planner(), &["booked", "seat 12"]),
    ] {
        let mut world = World::create();
        world.get_store(LAPTOP).submit_action_as(build_planner(), build_success_action("booked")).unwrap();
        (0..2).for_each(|_| world.sync_all());
        world.get_store(reporter).report_outcome_as(caller, "booked", build_seat_report()).unwrap();
        assert_eq!(get_sorted_values(&mut world), expected);
    }
}

#[test]
fn write_of_a_report_of_the_service_supersedes_only_the_success_write_of_its_own_action() {
    for (is_own, expected) in [(true, &["seat 12"][..]), (false, &["booked", "seat 12"])] {
        let mut world = World::create();
        match is_own {
            true => drop(world.send_request(Request::SubmitAction(build_success_action("booked"))).unwrap()),
            false => drop(world.submit_and_sync(LAPTOP, build_success_action("booked"))),
        }
        for _ in 0..2 {
            let (request_id, report) = ("booked".into(), build_seat_report());
            world.send_request(Request::Report { request_id, report, on_unread: Default::default() }).unwrap();
        }
        assert_eq!(get_sorted_values(&mut world), expected);
    }
}

#[test]
fn write_ahead_of_the_download_replaces_its_callers_action_write_during_a_restore_hold() {
    // The restore keeps the commit, or the laptop returns its write, or only the phone knows of it.
    for (is_lost, is_downloaded) in [(false, false), (true, true), (true, false)] {
        for (write, expected) in [(Write::put(KEY, "booked"), &["booked"][..]), (Write::delete(KEY), &[])] {
            let mut world = World::create();
            world.sync_all();
            let backup = world.log.clone();
            commit_ahead_of_download(&mut world);
            is_downloaded.then(|| world.sync(LAPTOP));
            world.get_store(PHONE).save_write(write).unwrap();
            world.restore_snapshot(if is_lost { backup } else { world.log.clone() });
            (0..2).for_each(|_| world.sync(PHONE));
            assert!(restore::get_awaited_devices(&mut world.log).unwrap().is_some());
            world.change_leader();
            assert_eq!(get_sorted_values(&mut world), expected, "{is_lost}, {is_downloaded}");
            assert_eq!(world.log.list_items("\0deferred-overwrites/", None, 1).unwrap(), []);
        }
    }
}

#[test]
fn write_ahead_of_the_download_replaces_its_callers_lost_action_write_after_an_override() {
    for round_trip_count in 0..5 {
        let mut world = World::create();
        world.sync_all();
        let backup = world.log.clone();
        commit_ahead_of_download(&mut world);
        world.restore_snapshot(backup);
        world.send_as_operator(request::Request::Restore(restore::Request::OverrideHold)).unwrap();
        // The cloud may apply the lost write again before it gets the put.
        world.open_link(PHONE);
        (0..round_trip_count).for_each(|_| _ = world.run_round_trip());
        world.take_cloud_messages(PHONE);
        world.disconnect(PHONE);
        world.get_store(PHONE).put(KEY, "booked").unwrap();
        assert_eq!(get_sorted_values(&mut world), ["booked"], "{round_trip_count} round trips");
        assert_eq!(world.log.list_items("\0deferred-overwrites/", None, 1).unwrap(), []);
    }
}

#[test]
fn write_during_a_restore_hold_replaces_only_its_callers_lost_action_write() {
    for (caller, expected) in [(None, &["booked"][..]), (build_planner(), &["booked", "booking"])] {
        let mut world = World::create();
        world.sync_all();
        let backup = world.log.clone();
        commit_ahead_of_download(&mut world);
        world.restore_snapshot(backup);
        (0..2).for_each(|_| world.sync(PHONE));
        world.restart_device(PHONE);
        world.get_store(PHONE).import_as(caller, &br#"{"key": "timer/oven", "value": "booked"}"#[..]).unwrap();
        world.sync(PHONE);
        assert_eq!(get_sorted_values(&mut world), expected);
    }
}

#[test]
fn write_ahead_of_the_download_keeps_its_callers_action_write_if_a_reported_policy_forbids_it() {
    for write in [Write::put(KEY, "forbidden"), Write::delete(KEY)] {
        let mut world = World::create();
        world.sync_all();
        commit_ahead_of_download(&mut world);
        world.get_store(PHONE).save_write(write).unwrap();
        let (backup, policy) = (world.log.clone(), r#"{"writers": {"timer/": {"members": ["nobody"]}}}"#);
        world.send_request(Request::SetPolicy(serde_json::from_str(policy).unwrap())).unwrap();
        world.sync(LAPTOP);
        world.restore_snapshot(backup);
        (0..2).for_each(|_| world.sync(PHONE));
        assert!(get_sorted_values(&mut world).contains(&"booking".to_owned()));
    }
}

#[test]
fn repeated_request_does_not_overtake_the_earlier_actions_that_are_due() {
    for is_group in [false, true] {
        let mut world = World::create();
        let not_before = Some(Timestamp(world.now_ms + 1000));
        let build_request = |value: &'static str| {
            let action = Action { not_before, ..build_write_action(value) };
            let actions = vec![action.clone(), Action::new(format!("{value} notice"), "gated")];
            match is_group {
                true => Request::SubmitGroup(ActionGroup { group_id: value.into(), actions }),
                false => Request::SubmitAction(action),
            }
        };
        ["reserved", "booked"].into_iter().for_each(|value| _ = world.send_request(build_request(value)).unwrap());
        // A round evaluates its requests ahead of the held actions.
        world.advance_time(1000);
        world.send_request(build_request("booked")).unwrap();
        assert_eq!(get_sorted_values(&mut world), ["booked"], "{is_group}");
    }
}

#[test]
fn held_action_that_commits_after_its_callers_next_one_is_flagged_until_the_next_write() {
    let mut world = World::create();
    let message = Action { fresh_from: vec![get_device_id(PHONE)], ..build_write_action("sent") };
    assert_held(&world.submit_and_sync(LAPTOP, message), Reason::FreshFrom);
    assert_committed(&world.submit_and_sync(LAPTOP, build_write_action("waiting for the phone")));
    assert_eq!(get_sorted_values(&mut world), ["sent", "waiting for the phone"]);
    world.get_store(LAPTOP).put(KEY, "answered").unwrap();
    assert_eq!(get_sorted_values(&mut world), ["answered"]);
}

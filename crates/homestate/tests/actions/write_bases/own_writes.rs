//! A single writer does not conflict with itself, and the cloud service supersedes only its own versions.

use homestate_core::contract::Request;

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

/// Known issue, rank 2: A report's `writes` conflict with its action's `writes_on_success` of the same key.
#[test]
#[should_panic(expected = "the report's write is in conflict")]
fn write_of_a_report_supersedes_the_success_write_of_its_action() {
    let mut world = World::create();
    world.submit_and_sync(LAPTOP, build_success_action("booked"));
    let report = Report { writes: build_write_action("seat 12").writes, ..Outcome::Succeeded.into() };
    world.get_store(LAPTOP).report_outcome("booked", report).unwrap();
    assert_eq!(get_sorted_values(&mut world), ["seat 12"], "the report's write is in conflict");
}

/// Known issue, rank 2: A caller writes a key ahead of the download of its action's write of that key. If the cloud gets that
/// during a restore hold, both versions stay as a conflict.
#[test]
#[should_panic(expected = "the later write is in conflict")]
fn write_ahead_of_the_download_replaces_its_callers_action_write_during_a_restore_hold() {
    let mut world = World::create();
    world.sync_all();
    commit_ahead_of_download(&mut world);
    world.get_store(PHONE).put(KEY, "booked").unwrap();
    world.restore_snapshot(world.log.clone());
    (0..2).for_each(|_| world.sync(PHONE));
    assert_eq!(get_sorted_values(&mut world), ["booked"], "the later write is in conflict");
}

//! Classes, policy, reads, holding, cancellation, expiry, `fresh_from` and `contested`.

use homestate::{
    Write,
    action::{Action, ActionState, ActionWrite, Consistency, Executor, OnUnavailable, Reason},
};
use homestate_core::{
    contract::{MAX_WATCHED_ACTIONS, Request},
    membership,
    wire::Message,
};

use crate::world::*;

const RULES: &str = "rule/travel/";
const RED_EYE: &str = "rule/travel/red-eye";

fn plan_trip(world: &World, index: usize, request_id: &str) -> Action {
    let mut plan = world.get_store(index).begin_plan();
    plan.list(RULES).unwrap();
    plan.declare_reads(Action::new(request_id, "book"))
}

fn build_write(key: &str, value: &'static str) -> Vec<ActionWrite> {
    vec![ActionWrite { key: key.into(), value: Some(value.into()) }]
}

#[test]
fn new_rule_under_a_read_prefix_refuses_the_held_action() {
    let mut world = World::create();
    assert_held(&world.submit(LAPTOP, plan_trip(&world, LAPTOP, "night")), Reason::NeedsGate);
    world.get_store(PHONE).put(RED_EYE, "never").unwrap();
    world.sync(PHONE);
    world.sync(LAPTOP);
    let status = world.get_status(LAPTOP, "night");
    assert_refused(&status, Reason::StaleRead);
    assert_eq!(status.changed_keys, [RED_EYE]);

    assert_committed(&world.submit_and_sync(LAPTOP, plan_trip(&world, LAPTOP, "day")));
    world.sync(PHONE);
    assert_refused(&world.get_status(PHONE, "night"), Reason::StaleRead);
    assert_eq!(world.get_store(PHONE).list_actions().unwrap().len(), 2);
}

#[test]
fn actions_held_together_are_each_judged_by_their_own_reads() {
    let mut world = World::create();
    let plans = [("a", "a"), ("b", "b"), ("c", "c/"), ("d", "d/")];
    for (request_id, name) in plans {
        let mut plan = world.get_store(LAPTOP).begin_plan();
        if name.ends_with('/') { plan.list(name).map(drop) } else { plan.get(name).map(drop) }.unwrap();
        let action = plan.declare_reads(Action::new(request_id, "book"));
        assert_held(&world.submit(LAPTOP, action), Reason::NeedsGate);
    }
    for key in ["b", "d/new"] {
        world.get_store(PHONE).put(key, "changed").unwrap();
    }
    world.sync(PHONE);
    world.sync(LAPTOP);
    let statuses = plans.map(|(request_id, _)| world.get_status(LAPTOP, request_id));
    let outcomes: Vec<_> = statuses.iter().map(|status| (status.state, status.changed_keys.concat())).collect();
    let (committed, refused) = (ActionState::Committed, ActionState::Refused);
    let expected = [(committed, ""), (refused, "b"), (committed, ""), (refused, "d/new")];
    assert_eq!(outcomes, expected.map(|(state, keys)| (state, keys.to_owned())));
}

#[test]
fn own_write_before_the_read_neither_refuses_nor_hides_a_foreign_one() {
    for has_foreign_rule in [false, true] {
        let mut world = World::create();
        if has_foreign_rule {
            world.get_store(PHONE).put(RED_EYE, "never").unwrap();
            world.sync(PHONE);
        }
        world.get_store(LAPTOP).put("rule/travel/seat", "aisle").unwrap();
        let status = world.submit_and_sync(LAPTOP, plan_trip(&world, LAPTOP, "trip"));
        assert_eq!(status.state, if has_foreign_rule { ActionState::Refused } else { ActionState::Committed });
    }
}

#[test]
fn held_action_is_decided_after_the_whole_backlog() {
    let mut world = World::create();
    world.submit(LAPTOP, plan_trip(&world, LAPTOP, "trip"));
    for index in 0..40 {
        let value: Vec<u8> = (0..50_000_u32).map(|offset| (offset * offset / (index + 1)) as u8).collect();
        world.get_store(LAPTOP).put(&format!("memory/{index}"), value).unwrap();
    }
    world.get_store(LAPTOP).put(RED_EYE, "never").unwrap();
    world.sync(LAPTOP);
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::StaleRead);
}

#[test]
fn decision_precedes_the_download() {
    let mut world = World::create();
    world.get_store(PHONE).put("memory/1", "x").unwrap();
    world.sync(PHONE);
    world.submit(LAPTOP, Action::new("trip", "book"));
    world.open_link(LAPTOP);
    world.step_device(LAPTOP, Vec::new());
    let mut messages = world.take_cloud_messages(LAPTOP);
    messages.truncate(messages.iter().position(|message| matches!(message, Message::Log(_))).unwrap());
    world.step_device(LAPTOP, messages);
    assert_committed(&world.get_status(LAPTOP, "trip"));
}

#[test]
fn request_id_deduplicates_and_rejects_other_content() {
    let mut world = World::create_with_shares([0, 0, 100]);
    for (index, action) in [(LAPTOP, build_booking("a", 10)), (WATCH, build_purchase("a", 10))] {
        for _ in 0..2 {
            assert_committed(&world.submit_and_sync(index, action.clone()));
            world.restart_device(index);
        }
        let error = world.get_store(index).submit_action(Action { expires_in_s: Some(5), ..action }).unwrap_err();
        assert!(error.to_string().contains("other content"), "{error}");
    }
    assert_eq!(world.get_budget().spent, 20);
}

#[test]
fn action_writes_apply_with_the_commit_and_overwrite_nothing_concurrent() {
    let mut world = World::create();
    world.submit(LAPTOP, Action { writes: build_write("trip/17", "booked"), ..Action::new("trip", "book") });
    assert!(world.get_store(LAPTOP).get("trip/17").unwrap().item.is_absent());
    world.get_store(PHONE).put("trip/17", "postponed").unwrap();
    world.sync(PHONE);
    world.sync(LAPTOP);
    let item = world.get_store(LAPTOP).get("trip/17").unwrap().item;
    assert_eq!(item.versions.len(), 2);
    assert!(item.get_version_ids().contains(&world.get_status(LAPTOP, "trip").write_versions[0]));
}

#[test]
fn flagged_read_refuses_unless_the_caller_accepts_it() {
    let mut world = World::create();
    for index in [LAPTOP, PHONE] {
        world.get_store(index).put(RED_EYE, index.to_string()).unwrap();
    }
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.submit_and_sync(LAPTOP, plan_trip(&world, LAPTOP, "blind")), Reason::Conflict);
    let accepting = Action { accept_conflicts: true, ..plan_trip(&world, LAPTOP, "aware") };
    assert_committed(&world.submit_and_sync(LAPTOP, accepting));
}

#[test]
fn policy_is_enforced_on_the_device_and_at_the_gate() {
    let policy = r#"{"kinds": {"book": {"budget": "weekly", "max_amount": 50, "roles": ["owner"],
        "required_reads": ["rule/travel/"]}, "timer": {"consistency": "local"}}, "writers": {"diary/": {"members": ["kim"]}}}"#;
    for is_connected in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        world.set_policy(policy);
        let valid =
            |request_id: &str| Action { spend: build_booking("", 50).spend, ..plan_trip(&world, LAPTOP, request_id) };
        let key_read = world.get_store(LAPTOP).get(RULES).unwrap().token;
        let cases = [
            (LAPTOP, Action { consistency: Some(Consistency::Escrow), ..valid("weaker") }, Reason::Policy),
            (
                LAPTOP,
                Action { consistency: Some(Consistency::Local), ..Action::new("unlisted", "other") },
                Reason::Policy,
            ),
            (LAPTOP, Action { spend: build_booking("", 51).spend, ..valid("large") }, Reason::Policy),
            (LAPTOP, Action { kind: "timer".into(), ..valid("local spend") }, Reason::Policy),
            (LAPTOP, Action { writes: build_write("diary/1", "x"), ..valid("writer") }, Reason::Policy),
            (WATCH, valid("role"), Reason::Policy),
            (LAPTOP, Action { reads: vec![key_read], ..valid("key for prefix") }, Reason::MissingRead),
        ];
        let accepted = valid("valid");
        [LAPTOP, WATCH].into_iter().filter(|_| is_connected).for_each(|index| world.connect(index));
        for (index, action, reason) in cases {
            let status = world.submit(index, action);
            assert_refused(&status, reason);
            assert_eq!(status.decided_at_ms.is_some(), is_connected);
        }
        assert_committed(&world.submit_and_sync(LAPTOP, accepted));
        assert!(world.get_store(LAPTOP).put("diary/1", "x").is_err());
        world.get_store(WATCH).put("diary/1", "x").unwrap();
    }
}

#[test]
fn kind_with_a_budget_or_a_largest_amount_must_declare_its_spend() {
    for (class, is_connected) in [("gated", false), ("gated", true), ("escrow", false), ("local", false)] {
        for term in [r#""budget": "weekly""#, r#""max_amount": 50"#] {
            let mut world = World::create_with_shares([0; 3]);
            world.set_policy(&format!(r#"{{"kinds": {{"book": {{"consistency": "{class}", {term}}}}}}}"#));
            if is_connected {
                world.connect(LAPTOP);
            }
            let status = world.submit(LAPTOP, Action::new("undeclared", "book"));
            assert_refused(&status, Reason::MissingSpend);
            assert_eq!(status.decided_at_ms.is_some(), is_connected);
            let free = world.submit_and_sync(LAPTOP, build_booking("free", 0));
            assert_eq!(free.consistency.map(|class| class.to_string()).as_deref(), Some(class));
        }
    }
}

#[test]
fn gate_applies_its_own_policy() {
    let mut world = World::create();
    world.submit(LAPTOP, Action::new("trip", "book"));
    let policy = serde_json::from_str(r#"{"kinds": {"book": {"required_reads": ["rule/"]}}}"#).unwrap();
    world.send_request(Request::SetPolicy(policy)).unwrap();
    world.sync(LAPTOP);
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::MissingRead);
}

#[test]
fn absent_or_flagged_grant_is_no_grant() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book": {"grant": "grant/travel"}}}"#);
    assert_refused(&world.submit_and_sync(WATCH, Action::new("absent", "book")), Reason::NoGrant);
    assert!(world.get_store(WATCH).put("grant/travel", "yes").is_err());
    world.get_store(PHONE).put("grant/travel", "yes").unwrap();
    world.sync(PHONE);
    assert_committed(&world.submit_and_sync(WATCH, Action::new("granted", "book")));

    world.get_store(WATCH).delete("grant/travel").unwrap();
    world.get_store(PHONE).put("grant/travel", "still").unwrap();
    world.sync(PHONE);
    assert_refused(&world.submit_and_sync(WATCH, Action::new("flagged", "book")), Reason::NoGrant);
}

#[test]
fn local_action_checks_this_replica_and_explain_changes_nothing() {
    let mut world = World::create();
    let timer = |world: &World, request_id| Action { kind: "timer".into(), ..plan_trip(world, WATCH, request_id) };
    let (first, second) = (timer(&world, "first"), timer(&world, "second"));
    assert_committed(&world.get_store(WATCH).explain_action(&second).unwrap());
    assert!(world.get_store(WATCH).list_actions().unwrap().is_empty());
    assert_committed(&world.submit(WATCH, Action { writes: build_write(RED_EYE, "x"), ..first }));
    assert_refused(&world.submit(WATCH, second), Reason::StaleRead);
    let stricter = Action { consistency: Some(Consistency::Gated), ..timer(&world, "stricter") };
    assert_held(&world.submit(WATCH, stricter), Reason::NeedsGate);
}

#[test]
fn idempotency_key_forces_the_gate_and_commits_once() {
    let mut world = World::create_with_shares([100, 100, 0]);
    let action = Action { idempotency_key: Some("milk".into()), ..build_purchase("milk", 10) };
    for index in [LAPTOP, PHONE] {
        assert_held(&world.submit(index, action.clone()), Reason::NeedsGate);
    }
    world.sync_all();
    assert_committed(&world.get_status(LAPTOP, "milk"));
    assert_refused(&world.get_status(PHONE, "milk"), Reason::Duplicate);
}

#[test]
fn on_unavailable_refuse_never_holds_an_unsent_action() {
    let mut world = World::create();
    let build_action = |request_id| Action { on_unavailable: OnUnavailable::Refuse, ..Action::new(request_id, "book") };
    assert_refused(&world.submit(LAPTOP, build_action("offline")), Reason::Unavailable);
    world.connect(LAPTOP);
    assert_refused(&world.submit(LAPTOP, build_action("offline")), Reason::Unavailable);
    assert_committed(&world.submit(LAPTOP, build_action("online")));
}

#[test]
fn cancellation_is_local_only_if_the_action_was_never_sent() {
    let mut world = World::create();
    world.submit(LAPTOP, Action::new("unsent", "book"));
    assert_refused(&world.get_store(LAPTOP).cancel_action("unsent").unwrap(), Reason::Cancelled);

    for (request_id, is_delivered) in [("lost request", false), ("lost reply", true)] {
        world.connect(LAPTOP);
        world.get_store(LAPTOP).submit_action(Action::new(request_id, "book")).unwrap();
        if is_delivered {
            world.step_device(LAPTOP, Vec::new());
            world.take_cloud_messages(LAPTOP);
        }
        world.restart_device(LAPTOP);
        assert_held(&world.get_store(LAPTOP).cancel_action(request_id).unwrap(), Reason::Cancelling);
        world.sync(LAPTOP);
    }
    assert_refused(&world.get_status(LAPTOP, "lost request"), Reason::Cancelled);
    assert_committed(&world.get_status(LAPTOP, "lost reply"));
}

#[test]
fn expiry_ignores_the_device_wall_clock_and_survives_a_reboot() {
    let mut world = World::create_with_shares([0; 3]);
    let build_action = |request_id, expires_in_s| Action { expires_in_s, ..Action::new(request_id, "book") };
    for index in [LAPTOP, PHONE, WATCH] {
        world.submit(index, build_action("hour", Some(3600)));
        world.submit(index, build_action("default", None));
    }
    world.advance_time(DAY_MS);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.devices[index].clock.0.lock().0 += 365 * DAY_MS);
    [PHONE, WATCH].into_iter().for_each(|index| world.reboot_device(index));
    world.sync_all();
    for index in [LAPTOP, PHONE, WATCH] {
        assert_refused(&world.get_status(index, "hour"), Reason::Expired);
        assert_committed(&world.get_status(index, "default"));
    }
}

#[test]
fn fresh_from_waits_for_a_sync_that_follows_the_submission() {
    let mut world = World::create();
    let action = Action { fresh_from: vec![get_device_id(PHONE)], ..plan_trip(&world, LAPTOP, "trip") };
    world.get_store(PHONE).put(RED_EYE, "never").unwrap();
    assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_held(&world.get_status(LAPTOP, "trip"), Reason::FreshFrom);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::StaleRead);
}

#[test]
fn fresh_from_member_is_answered_by_a_connected_device_or_expires() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book": {"fresh_from": ["kim"], "expires_in_s": 60}}}"#);
    [LAPTOP, WATCH].into_iter().for_each(|index| world.connect(index));
    assert_committed(&world.submit(LAPTOP, Action::new("online", "book")));
    world.disconnect_silently(WATCH);
    assert_held(&world.submit(LAPTOP, Action::new("silent", "book")), Reason::FreshFrom);
    world.advance_time(61_000);
    world.deliver_messages();
    assert_refused(&world.get_status(LAPTOP, "silent"), Reason::Expired);
}

#[test]
fn only_a_concurrent_write_contests_a_commit() {
    for kind in ["book", "timer"] {
        for is_concurrent in [true, false] {
            let mut world = World::create();
            world.get_store(PHONE).put(RED_EYE, "fine").unwrap();
            [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
            assert_committed(
                &world.submit_and_sync(LAPTOP, Action { kind: kind.into(), ..plan_trip(&world, LAPTOP, "trip") }),
            );
            world.get_store(LAPTOP).put("rule/travel/own", "later").unwrap();
            world.restart_device(LAPTOP);
            if !is_concurrent {
                world.sync(PHONE);
            }
            let write = if kind == "book" { Write::put(RED_EYE, "never") } else { Write::delete(RED_EYE) };
            world.get_store(PHONE).save_write(write).unwrap();
            [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
            assert_eq!(world.get_status(WATCH, "trip").contested, is_concurrent, "{kind}");
        }
    }
}

#[test]
fn only_a_concurrent_write_contests_a_commit_of_the_cloud_service() {
    let mut world = World::create();
    let submit_from_cloud = |world: &mut World, request_id: &str, reads| {
        let writes = build_write(&format!("{request_id}/own"), "written by the action");
        world.send_request(Request::SubmitAction(Action { reads, writes, ..Action::new(request_id, "book") })).unwrap();
    };
    // The first of these leaves the ring of watches.
    let fillers: Vec<String> = (0..MAX_WATCHED_ACTIONS).map(|index| format!("filler{index}")).collect();
    for request_id in fillers.iter().map(String::as_str).chain(["concurrent", "later"]) {
        let reads = vec![world.get_store(LAPTOP).list(&format!("{request_id}/")).unwrap().token];
        submit_from_cloud(&mut world, request_id, reads);
        world.sync(LAPTOP);
    }
    let keys = (0..200).map(|index| format!("large/{index:0100}"));
    let reads = keys.clone().map(|key| world.get_store(LAPTOP).get(&key).unwrap().token).collect();
    submit_from_cloud(&mut world, "large", reads);
    for key in ["filler0/rule".to_owned(), "concurrent/rule".to_owned()].into_iter().chain(keys.take(1)) {
        world.get_store(PHONE).put(&key, "never").unwrap();
    }
    world.get_store(LAPTOP).put("later/rule", "never").unwrap();
    world.sync(LAPTOP);
    // A new leader has only the log.
    world.restore_cloud(world.log.clone());
    world.sync_all();
    let statuses = world.get_store(WATCH).list_actions().unwrap();
    let mut contested: Vec<_> =
        statuses.iter().filter(|status| status.contested).map(|status| &status.request_id).collect();
    contested.sort();
    assert_eq!(contested, ["concurrent", "filler0", "large"]);
}

#[test]
fn removed_device_commits_nothing_and_its_held_actions_are_cancelled() {
    let mut world = World::create_with_shares([0, 0, 100]);
    let waiting = Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new("waiting", "book") };
    world.submit_and_sync(WATCH, waiting);
    world.submit(WATCH, Action { executor: Executor::Device, ..Action::new("unsent", "book") });
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(WATCH) });
    world.sync_all();
    assert_refused(&world.get_status(WATCH, "unsent"), Reason::Cancelled);
    assert_refused(&world.get_status(LAPTOP, "waiting"), Reason::Cancelled);
    world.restart_device(WATCH);
    assert_refused(&world.submit(WATCH, build_purchase("later", 1)), Reason::Cancelled);
    assert!(world.effects.is_empty());
}

#[test]
fn reconnect_with_nothing_to_do_writes_nothing() {
    let mut world = World::create();
    world.set_budget(1000, 600);
    world.sync_all();
    world.submit(WATCH, build_purchase("milk", 70));
    (0..3).for_each(|_| world.sync_all());
    let head = world.get_head();
    world.advance_time(2 * DAY_MS);
    world.sync_all();
    assert_eq!(world.get_head(), head);
}

#[test]
fn held_write_from_below_the_purge_horizon_is_flagged_unless_it_supersedes_a_live_put() {
    let mut world = World::create();
    for key in ["deleted", "retained"] {
        world.get_store(PHONE).put(key, "old").unwrap();
    }
    world.sync(PHONE);
    world.sync(LAPTOP);
    let writes = [build_write("retained", "new"), build_write("deleted", "new")].concat();
    assert_held(&world.submit(LAPTOP, Action { writes, ..Action::new("night", "book") }), Reason::NeedsGate);
    world.get_store(PHONE).delete("deleted").unwrap();
    world.log.retained_tombstone_count = Some(0);
    world.sync(PHONE);
    world.sync(PHONE);
    assert_eq!(world.get_store(PHONE).get("deleted").unwrap().item.versions, [], "the tombstone was not purged");

    world.sync_all();
    assert_committed(&world.get_status(LAPTOP, "night"));
    // The marker is not the laptop's own version, so a write that names no read does not supersede it.
    world.get_store(LAPTOP).put("deleted", "newer").unwrap();
    world.sync_all();
    for index in [LAPTOP, PHONE] {
        let is_conflict = |key| world.get_store(index).get(key).unwrap().item.is_conflict();
        assert_eq!((is_conflict("deleted"), is_conflict("retained")), (true, false));
    }
}

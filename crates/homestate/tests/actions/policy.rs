//! The policy has no way around it.

use homestate::action::{Action, Executor, Outcome, Policy, Reason};
use homestate_core as core;
use homestate_core::{
    batch::{BatchBuilder, Operation, WriteHeader},
    contract::Request,
    delegation::Delegation,
    knowledge::VersionVector,
    limits::MAX_VALUE_BYTES,
    log::Replica,
    membership,
    view::Transaction,
};

use crate::world::*;

#[test]
fn unlisted_kind_follows_the_wildcard_or_is_refused() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book_flight": {"required_reads": ["rule/"]}}}"#);
    assert_refused(&world.submit(LAPTOP, Action::new("offline", "book-flight")), Reason::Policy);
    world.connect(LAPTOP);
    let status = world.submit(LAPTOP, Action::new("online", "book-flight"));
    assert_refused(&status, Reason::Policy);
    assert!(status.detail.unwrap().contains("book_flight"));

    world.set_policy(r#"{"kinds": {"timer": {}, "*": {"roles": ["owner"]}}}"#);
    assert_committed(&world.submit_and_sync(LAPTOP, Action::new("owner", "other")));
    assert_refused(&world.submit_and_sync(WATCH, Action::new("member", "other")), Reason::Policy);
    assert_committed(&world.submit_and_sync(WATCH, Action::new("listed", "timer")));
}

#[test]
fn entry_that_is_listed_twice_is_an_error() {
    for text in
        [r#"{"kinds": {"a": {"max_amount": 1}, "a": {}}}"#, r#"{"writers": {"a": {}, "a": {"roles": ["member"]}}}"#]
    {
        let error = serde_json::from_str::<Policy>(text).unwrap_err().to_string();
        assert!(error.contains(r#""a" is listed twice"#), "{error}");
    }
}

#[test]
fn executor_of_a_kind_is_its_default_and_its_only_one() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book": {"executor": "device"}}}"#);
    let omitted = serde_json::from_str(r#"{"request_id": "omitted", "kind": "book"}"#).unwrap();
    assert_eq!(world.submit_and_sync(LAPTOP, omitted).outcome, Some(Outcome::Succeeded));
    world.connect(LAPTOP);
    for executor in [Executor::None, Executor::Cloud] {
        let action = Action { executor, ..Action::new(executor.to_string(), "book") };
        assert_refused(&world.submit(LAPTOP, action), Reason::Policy);
    }
    assert_eq!(world.effects.len(), 1);
}

#[test]
fn write_under_an_outdated_policy_is_kept_and_flagged_and_is_no_grant() {
    for is_relayed in [false, true] {
        let mut world = World::create();
        for key in ["rule/replaced", "rule/deleted"] {
            world.get_store(LAPTOP).put(key, "owner").unwrap();
        }
        if is_relayed {
            world.sync_peers(LAPTOP, WATCH)
        } else {
            world.sync_all()
        }
        let policy = r#"{"kinds": {"book": {"grant": "rule/new"}}, "writers": {"rule/": {"roles": ["owner"]}}}"#;
        let request = Request::SetPolicy(serde_json::from_str(policy).unwrap());
        world.send_request(request).unwrap();
        let store = world.get_store(WATCH);
        ["rule/replaced", "rule/new", "note"].into_iter().for_each(|key| _ = store.put(key, "member").unwrap());
        store.delete("rule/deleted").unwrap();
        [WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        for (key, expected_values, is_flagged) in [
            ("rule/replaced", &["member", "owner"][..], true),
            ("rule/deleted", &["owner"], true),
            ("rule/new", &["member"], true),
            ("note", &["member"], false),
        ] {
            let item = world.get_store(PHONE).get(key).unwrap().item;
            let mut values: Vec<_> = item.iter_values().map(|value| str::from_utf8(value).unwrap()).collect();
            values.sort_unstable();
            assert_eq!((&values[..], item.is_conflict()), (expected_values, is_flagged), "{key}");
        }
        assert_refused(&world.submit_and_sync(LAPTOP, Action::new("trip", "book")), Reason::NoGrant);
    }
}

fn get_sorted_values(world: &World, index: usize, key: &str) -> Vec<String> {
    let item = world.get_store(index).get(key).unwrap().item;
    let mut values: Vec<_> = item.iter_values().map(|value| String::from_utf8(value.to_vec()).unwrap()).collect();
    values.sort_unstable();
    values
}

#[test]
fn unauthorized_write_keeps_every_version_that_it_supersedes() {
    for case in 0..8 {
        let [is_relayed, is_removed, has_earlier_write] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut world = World::create();
        for (index, value) in [(LAPTOP, "aisle"), (PHONE, "window")] {
            world.get_store(index).put("rule/seat", value).unwrap();
        }
        if is_relayed {
            [LAPTOP, PHONE].into_iter().for_each(|index| world.sync_peers(index, WATCH));
        } else {
            world.sync_all();
        }
        let store = world.get_store(WATCH);
        if has_earlier_write {
            store.put("rule/seat", "first").unwrap();
        }
        let token = store.get("rule/seat").unwrap().token;
        store.save_write(homestate::Write::put("rule/seat", "member").with_replaces(token)).unwrap();
        if is_removed {
            world.sync_peers(WATCH, PHONE);
            world.change_membership(membership::Request::RemoveDevice { device: get_device_id(WATCH) });
        } else {
            let policy = serde_json::from_str(r#"{"writers": {"rule/": {"roles": ["owner"]}}}"#).unwrap();
            world.send_request(Request::SetPolicy(policy)).unwrap();
            world.sync(WATCH);
        }
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_eq!(get_sorted_values(&world, LAPTOP, "rule/seat"), ["aisle", "member", "window"], "case {case}");
    }
}

#[test]
fn default_executor_follows_a_policy_that_the_submitter_lacked() {
    for (executor, is_restarted) in [(Executor::Default, false), (Executor::Default, true), (Executor::None, true)] {
        let mut world = World::create();
        let policy = serde_json::from_str(r#"{"kinds": {"book": {"executor": "device"}}}"#).unwrap();
        world.send_request(Request::SetPolicy(policy)).unwrap();
        world.submit(LAPTOP, Action { executor, ..Action::new("trip", "book") });
        if is_restarted {
            world.restart_device(LAPTOP);
        }
        world.sync(LAPTOP);
        let status = world.get_status(LAPTOP, "trip");
        match executor {
            Executor::Default => assert_eq!(status.outcome, Some(Outcome::Succeeded), "{status:?}"),
            _ => assert_refused(&status, Reason::Policy),
        }
    }
}

#[test]
fn default_executor_follows_each_change_of_the_policy_across_restarts() {
    let mut world = World::create();
    let set_executor = |world: &mut World, executor: &str| {
        let policy = format!(r#"{{"kinds": {{"book": {{"executor": "{executor}"}}}}}}"#);
        world.send_request(Request::SetPolicy(serde_json::from_str(&policy).unwrap())).unwrap();
    };
    for (old_executor, has_handler) in [("cloud", true), ("device", true), ("device", false)] {
        set_executor(&mut world, old_executor);
        world.sync(LAPTOP);
        set_executor(&mut world, "none");
        let request_id = format!("{old_executor}-{has_handler}");
        let explicit = Action { executor: Executor::Cloud, ..Action::new(format!("explicit-{request_id}"), "book") };
        world.submit(LAPTOP, Action::new(&request_id, "book"));
        world.submit(LAPTOP, explicit.clone());
        world.restart_device(LAPTOP);
        if !has_handler {
            world.get_store(LAPTOP).replace_effect_handler(None);
        }
        world.sync(LAPTOP);
        assert_committed(&world.get_status(LAPTOP, &request_id));
        assert_refused(&world.get_status(LAPTOP, &explicit.request_id), Reason::Policy);
    }
    assert!(world.effects.is_empty());
}

/// A catch-up from release 0.2.0 is one transaction, without the values that their own device supersedes. Release 0.3.0
/// stored a copy of such a value.
#[test]
fn value_that_a_forbidden_write_replaced_survives_a_relay_that_withholds_it() {
    for (is_restarted, is_forbidden) in [(false, true), (true, true), (false, false)] {
        let mut world = World::create();
        if is_forbidden {
            let policy = serde_json::from_str(r#"{"writers": {"rule": {"roles": ["owner"]}}}"#).unwrap();
            world.send_request(Request::SetPolicy(policy)).unwrap();
        }
        let rule = "r".repeat(MAX_VALUE_BYTES);
        let withheld_version = world.get_store(LAPTOP).put("rule", rule.clone()).unwrap();
        if is_restarted {
            world.restart_device(LAPTOP);
        }
        let pending = world.get_store(LAPTOP).write(|transaction| {
            let (key, value) = (format!("\0replaced/{withheld_version}"), Some(rule.clone().into()));
            transaction.write(core::item::PreparedWrite { key: key.clone(), value, basis: Default::default() })?;
            core::system::delete_value(transaction, &key)?;
            Delegation::default().declare_for_writes(transaction, [("rule", None)].into_iter())?;
            transaction.add_writes(&[homestate::Write::delete("rule")])?;
            Ok(transaction.read_unpositioned(&VersionVector::default(), usize::MAX)?)
        });
        let mut builder = BatchBuilder::default();
        let visited = pending.unwrap().unwrap().visit_writes(|entry, value| {
            let is_withheld = entry.header.version == withheld_version;
            let (operation, value) =
                if is_withheld { (Operation::Retire, &[][..]) } else { (entry.header.operation, value) };
            builder.push(&WriteHeader { operation, ends_transaction: false, ..entry.header }, value);
            Ok::<_, core::Error>(())
        });
        visited.unwrap();
        world.get_store(PHONE).write(|transaction| Ok(transaction.apply_unpositioned(&builder.finish())?)).unwrap();
        for index in [PHONE, WATCH, LAPTOP] {
            world.sync(index);
            let item = world.get_store(index).get("rule").unwrap().item;
            let has_expected_values = item.iter_values().eq(is_forbidden.then_some(rule.as_bytes()));
            assert_eq!((has_expected_values, item.is_conflict()), (true, is_forbidden), "device {index}");
        }
    }
}

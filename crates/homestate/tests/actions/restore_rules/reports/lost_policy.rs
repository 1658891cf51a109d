//! A policy or a removal that the restore lost has the same effect whichever store reports first.

mod later_rules;
mod repaired_reports;

use super::*;

const OWNERS_ONLY: &str = r#"{"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}}"#;
const UNRESTRICTED: &str = r#"{"kinds": {"*": {}}}"#;

/// Sets a policy that no store receives yet.
fn send_policy(world: &mut ArchivedWorld, json: &str) {
    world.advance_time(1);
    world.send_request(contract::Request::SetPolicy(serde_json::from_str(json).unwrap())).unwrap();
}

/// Every store and the archive have the laptop's `value` of each of `keys`.
fn create_world(keys: &[&str], value: &str) -> ArchivedWorld {
    let mut world = ArchivedWorld::new(World::create());
    keys.iter().for_each(|key| _ = world.get_store(LAPTOP).put(key, value).unwrap());
    world.sync_all();
    world.advance_archive();
    world
}

fn replace_from_service(world: &mut ArchivedWorld, key: &str) {
    let basis = CausalContext { supersedes: world.log.get_item(key).unwrap().get_version_ids(), read_position: 0 };
    let write = PreparedWrite { key: key.into(), value: Some("service".into()), basis };
    world.send_as_operator(Request::Write(vec![write])).unwrap();
}

/// Returns the sorted values of the live versions of `key`, which must be the same on every replica.
fn list_values(world: &mut ArchivedWorld, key: &str) -> Vec<String> {
    (0..2).for_each(|_| world.sync_all());
    let item = world.log.get_item(key).unwrap();
    for index in [LAPTOP, PHONE] {
        let replica_item = world.get_store(index).read(|view| Ok(view.get_item(key)?)).unwrap();
        assert_eq!(replica_item.get_version_ids(), item.get_version_ids());
    }
    let decode = |value: Option<&[u8]>| String::from_utf8_lossy(value.unwrap_or(b"<deleted>")).into_owned();
    let mut values: Vec<_> = item.versions.iter().map(|live| decode(live.value.as_deref())).collect();
    values.sort();
    values
}

#[test]
fn forbidden_writes_are_flagged_in_any_order_of_the_reports() {
    for order in [[WATCH, LAPTOP, PHONE], [LAPTOP, WATCH, PHONE], [WATCH, PHONE, LAPTOP]] {
        let mut world = create_world(&["rule/edited", "rule/deleted", "note"], "owner");
        send_policy(&mut world, OWNERS_ONLY);
        world.sync(LAPTOP);
        let store = world.get_store(WATCH);
        for (key, value) in [("rule/edited", "draft"), ("rule/edited", "kim"), ("rule/new", "kim"), ("note", "kim")] {
            store.put(key, value).unwrap();
        }
        store.delete("rule/deleted").unwrap();
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        assert_eq!(list_values(&mut world, "rule/edited"), ["kim", "owner"], "{order:?}");
        assert_eq!(list_values(&mut world, "rule/deleted"), ["<deleted>", "owner"], "{order:?}");
        assert_eq!(list_values(&mut world, "rule/new"), ["<deleted>", "kim"], "{order:?}");
        assert_eq!(list_values(&mut world, "note"), ["kim"], "{order:?}");
    }
}

#[test]
fn forbidden_write_of_the_cloud_service_is_flagged() {
    let mut world = create_world(&["rule/seat"], "owner");
    send_policy(&mut world, OWNERS_ONLY);
    world.sync(LAPTOP);
    world.restore();
    replace_from_service(&mut world, "rule/seat");
    assert_eq!(list_values(&mut world, "rule/seat"), ["owner", "service"]);
}

#[test]
fn values_of_forbidden_deletes_return_although_they_exceed_a_round() {
    let (keys, value) = (Vec::from_iter((0..24).map(|index| format!("rule/{index}"))), "x".repeat(250_000));
    let mut world = create_world(&Vec::from_iter(keys.iter().map(String::as_str)), &value);
    send_policy(&mut world, OWNERS_ONLY);
    world.sync(LAPTOP);
    keys.iter().for_each(|key| _ = world.get_store(WATCH).delete(key).unwrap());
    world.restore();
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    for key in keys {
        assert!(world.log.get_item(&key).unwrap().iter_values().eq([&value]), "{key}");
    }
}

#[test]
fn flag_brings_back_no_value_that_an_owner_has_replaced() {
    let keys = ["rule/archived", "rule/lost", "rule/held"];
    let mut world = create_world(&keys, "old");
    world.get_store(LAPTOP).put("rule/archived", "new").unwrap();
    world.sync(LAPTOP);
    world.advance_archive();
    ["draft", "new"].into_iter().for_each(|value| _ = world.get_store(LAPTOP).put("rule/lost", value).unwrap());
    send_policy(&mut world, OWNERS_ONLY);
    world.sync(LAPTOP);
    world.get_store(PHONE).put("rule/held", "new").unwrap();
    keys.into_iter().for_each(|key| _ = world.get_store(WATCH).put(key, "kim").unwrap());
    world.restore();
    [PHONE, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    keys.into_iter().for_each(|key| assert_eq!(list_values(&mut world, key), ["kim", "new"], "{key}"));
}

#[test]
fn writes_that_the_lost_log_accepted_stay_unflagged() {
    for order in [[WATCH, LAPTOP], [LAPTOP, WATCH]] {
        let mut world = create_world(&["rule/edited", "rule/deleted"], "owner");
        send_policy(&mut world, OWNERS_ONLY);
        world.advance_archive();
        send_policy(&mut world, UNRESTRICTED);
        world.sync(WATCH);
        world.get_store(WATCH).put("rule/edited", "kim").unwrap();
        world.get_store(WATCH).delete("rule/deleted").unwrap();
        world.sync(WATCH);
        send_policy(&mut world, OWNERS_ONLY);
        world.sync(LAPTOP);
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        assert_eq!(list_values(&mut world, "rule/edited"), ["kim"], "{order:?}");
        assert_eq!(list_values(&mut world, "rule/deleted"), ["<deleted>"], "{order:?}");
    }
}

#[test]
fn reported_policy_applies_only_until_the_operator_set_another() {
    let mut world = create_world(&["rule/before", "rule/after"], "owner");
    send_policy(&mut world, OWNERS_ONLY);
    world.sync(LAPTOP);
    world.restore();
    replace_from_service(&mut world, "rule/before");
    send_policy(&mut world, UNRESTRICTED);
    replace_from_service(&mut world, "rule/after");
    assert_eq!(list_values(&mut world, "rule/before"), ["owner", "service"]);
    assert_eq!(list_values(&mut world, "rule/after"), ["service"]);
}

#[test]
fn forbidden_write_is_flagged_after_a_second_restore_has_lost_its_position() {
    for order in [[WATCH, LAPTOP], [LAPTOP, WATCH]] {
        let mut world = create_world(&["rule/seat"], "owner");
        send_policy(&mut world, OWNERS_ONLY);
        world.sync(LAPTOP);
        world.get_store(WATCH).put("rule/seat", "kim").unwrap();
        world.restore();
        world.sync(WATCH);
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        assert_eq!(list_values(&mut world, "rule/seat"), ["kim", "owner"], "{order:?}");
    }
}

#[test]
fn reported_removal_brings_back_what_the_removed_device_replaced() {
    let mut world = create_world(&["edited", "deleted"], "owner");
    world.start_call(build_removal(WATCH));
    world.sync(LAPTOP);
    world.restore();
    world.get_store(WATCH).put("edited", "kim").unwrap();
    world.get_store(WATCH).delete("deleted").unwrap();
    world.sync(WATCH);
    assert_eq!(list_values(&mut world, "edited"), ["kim", "owner"]);
    assert_eq!(list_values(&mut world, "deleted"), ["<deleted>", "owner"]);
}

#[test]
fn removal_during_the_hold_flags_no_write_that_the_lost_log_accepted() {
    let mut world = create_world(&[], "");
    world.get_store(WATCH).put("note", "kim").unwrap();
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.restore();
    world.start_call(build_removal(WATCH));
    assert_eq!(list_values(&mut world, "note"), ["kim"]);
}

#[test]
fn joining_device_gets_the_latest_of_concurrent_policies() {
    let mut world = create_world(&[], "");
    // The lost policy's version sorts after the operator's.
    world.authority = homestate_authority::Authority::new(core::EpochId(1 << 50));
    send_policy(&mut world, UNRESTRICTED);
    world.sync(LAPTOP);
    world.restore();
    send_policy(&mut world, OWNERS_ONLY);
    let request = Request::Membership(membership::Request::GetPolicy);
    let expected = world.send_as_operator(request.clone()).unwrap();
    world.sync_all();
    assert!(world.log.get_item(contract::POLICY_KEY).unwrap().is_conflict());
    assert_eq!(world.send_as_operator(request).unwrap(), expected);
}

#[test]
fn replaced_value_returns_although_a_second_restore_has_lost_the_write_that_names_it() {
    for order in [[LAPTOP, WATCH], [WATCH, LAPTOP]] {
        let mut world = create_world(&["rule/seat"], "owner");
        send_policy(&mut world, OWNERS_ONLY);
        world.sync(LAPTOP);
        world.restore();
        for value in ["draft", "kim"] {
            world.get_store(WATCH).put("rule/seat", value).unwrap();
            world.sync(WATCH);
        }
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        let mut values = list_values(&mut world, "rule/seat");
        // The upload flags the put with a delete before the value is found.
        values.retain(|value| value != "<deleted>");
        assert_eq!(values, ["kim", "owner"], "{order:?}");
    }
}

#[test]
fn write_that_only_a_model_may_not_make_is_flagged() {
    let mut world = create_world(&["rule/model", "rule/owner"], "old");
    send_policy(&mut world, OWNERS_ONLY);
    world.sync(LAPTOP);
    let store = world.get_store(PHONE);
    let saved = store.write(|transaction| {
        homestate_core::delegation::Delegation::default()
            .declare_for_writes(transaction, [("rule/model", Some(&b"new"[..]))].into_iter())?;
        transaction.save_transaction(&[homestate::Write::put("rule/model", "new")])
    });
    saved.and_then(|_| store.put("rule/owner", "new")).unwrap();
    world.restore();
    [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    assert_eq!(list_values(&mut world, "rule/model"), ["new", "old"]);
    assert_eq!(list_values(&mut world, "rule/owner"), ["new"]);
}

#[test]
fn replaced_value_that_the_log_lacks_returns_from_the_report() {
    let mut world = create_world(&[], "");
    // The rules are not in the first batch of the laptop's upload.
    (0..24).for_each(|index| _ = world.get_store(LAPTOP).put(&format!("note/{index}"), [0; 250_000]).unwrap());
    ["rule/edited", "rule/deleted"].into_iter().for_each(|key| _ = world.get_store(LAPTOP).put(key, "owner").unwrap());
    world.sync_all();
    send_policy(&mut world, OWNERS_ONLY);
    world.sync(LAPTOP);
    world.get_store(WATCH).put("rule/edited", "kim").unwrap();
    world.get_store(WATCH).delete("rule/deleted").unwrap();
    world.restore();
    world.sync(WATCH);
    world.log.compact().unwrap();
    assert_eq!(list_values(&mut world, "rule/edited"), ["kim", "owner"]);
    assert_eq!(list_values(&mut world, "rule/deleted"), ["<deleted>", "owner"]);
}

#[test]
fn forbidden_write_of_an_earlier_hold_is_flagged_although_the_operator_has_replaced_the_reported_policy() {
    for order in [[WATCH, LAPTOP], [LAPTOP, WATCH]] {
        let mut world = create_world(&["rule/seat"], "owner");
        send_policy(&mut world, OWNERS_ONLY);
        world.sync(LAPTOP);
        world.get_store(WATCH).put("rule/seat", "kim").unwrap();
        world.restore();
        world.sync(WATCH);
        world.restore();
        world.sync(order[0]);
        send_policy(&mut world, OWNERS_ONLY);
        world.sync(order[1]);
        assert_eq!(list_values(&mut world, "rule/seat"), ["kim", "owner"], "{order:?}");
    }
}

#[test]
fn settings_of_the_hold_outlast_lost_ones_that_have_a_later_time() {
    let mut world = create_world(&["note"], "owner");
    let set_settings = |world: &mut ArchivedWorld, json: &str, quota_bytes| {
        let policy = serde_json::from_str(json).unwrap();
        world.send_as_operator(Request::Contract(contract::Request::SetPolicy(policy))).unwrap();
        world.send_as_operator(Request::SetQuota { quota_bytes }).unwrap();
    };
    world.advance_time(60_000);
    set_settings(&mut world, UNRESTRICTED, 8 << 20);
    world.sync_all();
    // The clock of the restored cluster is behind that of the lost log.
    world.now_ms -= 30_000;
    world.restore();
    set_settings(&mut world, OWNERS_ONLY, 4 << 20);
    for index in [LAPTOP, PHONE, WATCH] {
        world.sync(index);
        assert_eq!(contract::get_policy(&mut world.log).unwrap(), serde_json::from_str(OWNERS_ONLY).unwrap());
        assert_eq!(homestate_core::quota::get_quota_bytes(&mut world.log).unwrap(), 4 << 20);
    }
    world.sync_all();
    assert!(world.list_awaited().is_empty());
    world.get_store(WATCH).put("rule/seat", "kim").unwrap_err();
}

const REPORT_ORDERS: [[usize; 3]; 6] = [
    [WATCH, LAPTOP, PHONE],
    [WATCH, PHONE, LAPTOP],
    [LAPTOP, WATCH, PHONE],
    [LAPTOP, PHONE, WATCH],
    [PHONE, WATCH, LAPTOP],
    [PHONE, LAPTOP, WATCH],
];

#[test]
fn last_lost_policy_decides_the_flags_in_any_order_of_the_reports() {
    const RELAXED: &str = r#"{"kinds": {"*": {}}, "writers": {"rule/door": {"roles": ["owner"]}}}"#;
    for (order, case) in REPORT_ORDERS.into_iter().flat_map(|order| (0..4).map(move |case| (order, case))) {
        let [is_archived, is_relaxed] = [1, 2].map(|bit| case & bit != 0);
        let mut world = create_world(&["rule/edited", "rule/deleted", "rule/door"], "owner");
        if is_archived {
            send_policy(&mut world, OWNERS_ONLY);
            world.advance_archive();
        }
        let policies = if is_relaxed { [OWNERS_ONLY, RELAXED] } else { [RELAXED, OWNERS_ONLY] };
        for (index, policy) in [LAPTOP, PHONE].into_iter().zip(policies) {
            send_policy(&mut world, policy);
            world.sync(index);
        }
        let store = world.get_store(WATCH);
        ["rule/edited", "rule/new", "rule/door"].into_iter().for_each(|key| _ = store.put(key, "kim").unwrap());
        store.delete("rule/deleted").unwrap();
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        let expected_values: [&[&str]; 3] = match is_relaxed {
            true => [&["kim"], &["kim"], &["<deleted>"]],
            false => [&["kim", "owner"], &["<deleted>", "kim"], &["<deleted>", "owner"]],
        };
        let values = ["rule/edited", "rule/new", "rule/deleted"].map(|key| list_values(&mut world, key));
        assert_eq!(values, expected_values, "{order:?}, case {case}");
        assert_eq!(list_values(&mut world, "rule/door"), ["kim", "owner"], "{order:?}, case {case}");
    }
}

#[test]
fn lost_relaxation_keeps_the_flag_of_a_write_that_preceded_it() {
    for order in REPORT_ORDERS {
        let mut world = create_world(&["rule/seat"], "owner");
        send_policy(&mut world, OWNERS_ONLY);
        world.advance_archive();
        world.get_store(WATCH).put("rule/seat", "kim").unwrap();
        world.sync_peers(WATCH, PHONE);
        world.sync(PHONE);
        send_policy(&mut world, UNRESTRICTED);
        world.sync(PHONE);
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        assert_eq!(list_values(&mut world, "rule/seat"), ["kim", "owner"], "{order:?}");
    }
}

#[test]
fn lost_relaxation_keeps_the_flag_of_a_removed_devices_write() {
    for reporters in [[LAPTOP, PHONE], [PHONE, LAPTOP]] {
        let mut world = create_world(&["rule/seat"], "owner");
        send_policy(&mut world, OWNERS_ONLY);
        world.advance_archive();
        world.start_call(build_removal(WATCH));
        world.sync(LAPTOP);
        send_policy(&mut world, UNRESTRICTED);
        world.sync(PHONE);
        world.get_store(WATCH).put("rule/seat", "kim").unwrap();
        world.restore();
        [WATCH].into_iter().chain(reporters).for_each(|index| world.sync(index));
        assert_eq!(list_values(&mut world, "rule/seat"), ["kim", "owner"], "{reporters:?}");
    }
}

/// The restore has lost [`OWNERS_ONLY`] and then `relaxed`. Only the laptop has the latter, and it has yet to report.
fn flag_write_by_replaced_policy(relaxed: &str) -> ArchivedWorld {
    let mut world = create_world(&["rule/seat", "rule/door"], "owner");
    archive_photo(&mut world);
    for (index, policy) in [(PHONE, OWNERS_ONLY), (LAPTOP, relaxed)] {
        send_policy(&mut world, policy);
        world.sync(index);
    }
    ["rule/seat", "rule/door"].into_iter().for_each(|key| _ = world.get_store(WATCH).put(key, "kim").unwrap());
    world.restore();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert!(world.log.get_item("rule/seat").unwrap().is_conflict());
    world
}

const DOOR_ONLY: &str = r#"{"kinds": {"*": {}}, "writers": {"rule/door": {"roles": ["owner"]}}}"#;

#[test]
fn late_or_repaired_report_of_a_relaxation_removes_its_flags() {
    for case in 0..8 {
        let [is_overridden, is_repaired, is_compacted] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut world = flag_write_by_replaced_policy(DOOR_ONLY);
        if is_overridden {
            world.send_as_operator(OVERRIDE).unwrap();
        }
        if is_overridden && is_compacted {
            world.log.compact().unwrap();
        }
        send_report(&mut world, LAPTOP, is_repaired);
        assert_eq!(list_values(&mut world, "rule/seat"), ["kim"], "case {case}");
        assert_eq!(list_values(&mut world, "rule/door"), ["kim", "owner"], "case {case}");
    }
}

#[test]
fn late_relaxation_keeps_the_marker_of_a_forbidden_write_that_compaction_has_removed() {
    let mut world = flag_write_by_replaced_policy(DOOR_ONLY);
    world.send_as_operator(OVERRIDE).unwrap();
    let versions = world.log.get_item("rule/door").unwrap().versions;
    let supersedes = versions.iter().filter(|live| live.device == get_device_id(WATCH)).map(|live| live.version);
    let basis = CausalContext { supersedes: supersedes.collect(), read_position: world.get_head() };
    let write = PreparedWrite { key: "rule/door".into(), value: Some("operator".into()), basis };
    world.send_as_operator(Request::Write(vec![write])).unwrap();
    world.log.compact().unwrap();
    world.sync(LAPTOP);
    assert_eq!(list_values(&mut world, "rule/door"), ["operator", "owner"]);
}

#[test]
fn value_that_both_logs_have_returned_is_listed_once() {
    let mut failures = Vec::new();
    for order in REPORT_ORDERS {
        let mut world = create_world(&["rule/seat"], "owner");
        world.get_store(WATCH).put("rule/seat", "kim").unwrap();
        world.sync_peers(WATCH, LAPTOP);
        let token = world.get_store(WATCH).get("rule/seat").unwrap().token;
        world.sync_peers(WATCH, PHONE);
        world.get_store(WATCH).save_write(homestate::Write::put("rule/seat", "later").with_replaces(token)).unwrap();
        send_policy(&mut world, OWNERS_ONLY);
        world.advance_archive();
        world.sync(PHONE);
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        let values = list_values(&mut world, "rule/seat");
        failures.extend((values.iter().filter(|value| *value == "owner").count() != 1).then_some((order, values)));
    }
    assert_eq!(failures, []);
}

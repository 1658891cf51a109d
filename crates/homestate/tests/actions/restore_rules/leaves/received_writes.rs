//! What a restore has lost, and only a leaf has received.

use std::collections::BTreeSet;

use super::{super::damaged_stores::try_sync, *};

const FOURTH: usize = 3;

/// The watch subscribes to `rule/`, and the archive is never behind.
fn create_unheld_world() -> ArchivedWorld {
    let mut world = create_archived_world();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world
}

fn restore_backup(world: &mut ArchivedWorld, backup: core::memory_log::MemoryLog) {
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
}

/// A leaf's session may end with a wait for another device.
fn run_sessions(world: &mut ArchivedWorld, indexes: &[usize]) {
    for &index in indexes {
        if let Err(error) = try_sync(world, index) {
            assert!(error.to_string().contains("cannot sync until these devices have"), "{error}");
        }
    }
}

/// The cloud service replaces the live versions of `key`.
fn replace_from_cloud(world: &mut World, key: &str, value: Option<&'static str>) {
    let supersedes = world.log.get_item(key).unwrap().get_version_ids().into_iter().collect();
    let basis = CausalContext { supersedes, read_position: world.get_head() };
    let write = PreparedWrite { key: key.into(), value: value.map(Into::into), basis };
    world.send_as_operator(Request::Write(vec![write])).unwrap();
}

fn erase_from_cloud(world: &mut World, prefix: &str) {
    let erasure = Request::Erasure(core::erasure::Request::Erase { id: 1, prefix: prefix.into() });
    let erased = core::request::Response::Erasure(core::erasure::Response::Erased);
    while world.send_as_operator(erasure.clone()).unwrap() != erased {}
}

#[test]
fn leaf_returns_the_lost_puts_and_deletes_of_the_cloud_service() {
    let mut world = create_unheld_world();
    ["rule/seat", "rule/meal"].into_iter().for_each(|key| world.put_from_cloud(key, "archived"));
    world.sync_all();
    let backup = world.log.clone();
    put(&world, WATCH, "rule/seat", "watch");
    world.sync(WATCH);
    world.put_from_cloud("note/a", "no store has it");
    ["window", "aisle"].into_iter().for_each(|value| replace_from_cloud(&mut world, "rule/seat", Some(value)));
    replace_from_cloud(&mut world, "rule/meal", None);
    world.put_from_cloud("rule/new", "service");
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[WATCH, LAPTOP, PHONE, WATCH, LAPTOP, PHONE]);
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
    assert_everywhere(&world, "rule/seat", &["aisle"]);
    assert_everywhere(&world, "rule/meal", &[]);
    assert_everywhere(&world, "rule/new", &["service"]);
}

#[test]
fn leaf_does_not_return_a_value_of_the_cloud_service_that_another_store_has_seen_replaced() {
    // The other store is a leaf or a full replica, and reports during the hold or after an override.
    for (other, is_overridden) in [(FOURTH, false), (FOURTH, true), (PHONE, false), (PHONE, true)] {
        for overwrite_count in usize::from(other == FOURTH)..=2 {
            let mut world = create_unheld_world();
            world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
            world.sync_all();
            let backup = world.log.clone();
            world.put_from_cloud("note/a", "outside the subscription");
            world.put_from_cloud("rule/seat", "window");
            world.sync(WATCH);
            let values = &["window", "middle", "aisle"][..=overwrite_count];
            values[1..].iter().for_each(|value| replace_from_cloud(&mut world, "rule/seat", Some(value)));
            world.sync(other);
            restore_backup(&mut world, backup);
            if is_overridden {
                world.send_as_operator(OVERRIDE).unwrap();
            }
            run_sessions(&mut world, &[WATCH, FOURTH, LAPTOP, PHONE].repeat(3));
            for index in [LAPTOP, PHONE, WATCH, FOURTH] {
                let context = format!("device {index}, other {other}, is_overridden {is_overridden}");
                let actual = read_values(&world, index, "rule/seat");
                assert_eq!(actual, values[overwrite_count..], "{context}");
            }
        }
    }
}

#[test]
fn outdated_leaf_does_not_return_a_value_of_the_cloud_service_that_another_leaf_has_seen_erased() {
    let mut world = create_unheld_world();
    world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
    world.sync_all();
    let backup = world.log.clone();
    world.put_from_cloud("rule/seat", "private");
    [WATCH, FOURTH].into_iter().for_each(|index| world.sync(index));
    erase_from_cloud(&mut world, "rule/");
    world.sync(FOURTH);
    assert_eq!(read_values(&world, FOURTH, "rule/seat"), [""; 0]);
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[WATCH, FOURTH, LAPTOP, PHONE].repeat(3));
    assert_everywhere(&world, "rule/seat", &[]);
}

/// Each of three stores has another prefix of the lost log.
#[test]
fn late_reports_give_the_last_state_in_any_order() {
    let orders = [[WATCH, FOURTH, PHONE], [FOURTH, PHONE, WATCH], [PHONE, WATCH, FOURTH]];
    let orders = [orders, orders.map(|[first, second, third]| [first, third, second])].concat();
    for (receivers, reporters) in orders.iter().flat_map(|left| orders.iter().map(move |right| (left, right))) {
        for last_step in ["put", "delete", "erasure"] {
            let mut world = create_unheld_world();
            world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
            world.put_from_cloud("rule/seat", "archived");
            world.sync_all();
            let backup = world.log.clone();
            world.put_from_cloud("note/a", "outside the subscription");
            for (receiver, value) in receivers.iter().zip(["first", "second"]) {
                replace_from_cloud(&mut world, "rule/seat", Some(value));
                world.sync(*receiver);
                replace_from_cloud(&mut world, "rule/seat", Some("no store has it"));
            }
            match last_step {
                "erasure" => erase_from_cloud(&mut world, "rule/"),
                _ => replace_from_cloud(&mut world, "rule/seat", (last_step == "put").then_some("last")),
            }
            world.sync(receivers[2]);
            restore_backup(&mut world, backup);
            world.send_as_operator(OVERRIDE).unwrap();
            run_sessions(&mut world, &[&reporters[..], &[LAPTOP]].concat().repeat(3));
            for index in [LAPTOP, PHONE, WATCH, FOURTH] {
                let context = format!("device {index}, {last_step}, receivers {receivers:?}, reporters {reporters:?}");
                let expected = Vec::from_iter((last_step == "put").then_some("last"));
                assert_eq!(read_values(&world, index, "rule/seat"), expected, "{context}");
                let item = world.get_store(index).get("rule/seat").unwrap().item;
                assert!(expected.is_empty() || item.versions.len() == 1, "{context}: {item:?}");
            }
        }
    }
}

/// The watch returns a value as a copy, and the phone then reports the original.
#[test]
fn late_original_shares_the_state_of_its_copy() {
    for change in ["none", "overwrite", "erasure", "offline overwrite"] {
        let mut world = create_unheld_world();
        let backup = world.log.clone();
        world.put_from_cloud("note/a", "outside the subscription");
        world.put_from_cloud("rule/seat", "window");
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        restore_backup(&mut world, backup);
        world.send_as_operator(OVERRIDE).unwrap();
        run_sessions(&mut world, &[WATCH, LAPTOP]);
        assert_eq!(read_values(&world, LAPTOP, "rule/seat"), ["window"]);
        match change {
            "overwrite" => replace_from_cloud(&mut world, "rule/seat", Some("aisle")),
            "erasure" => erase_from_cloud(&mut world, "rule/"),
            "offline overwrite" => _ = put(&world, LAPTOP, "rule/seat", "aisle"),
            _ => {}
        }
        run_sessions(&mut world, &[PHONE, LAPTOP, WATCH, PHONE]);
        let expected: &[&str] = match change {
            "none" => &["window"],
            "erasure" => &[],
            _ => &["aisle"],
        };
        assert_everywhere(&world, "rule/seat", expected);
        assert_eq!(read_values(&world, LAPTOP, "note/a"), ["outside the subscription"]);
    }
}

#[test]
fn returned_value_survives_a_second_restore_once() {
    for keeps_copy in [false, true] {
        let mut world = create_unheld_world();
        let backup = world.log.clone();
        world.put_from_cloud("note/a", "outside the subscription");
        world.put_from_cloud("rule/seat", "window");
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        restore_backup(&mut world, backup.clone());
        world.send_as_operator(OVERRIDE).unwrap();
        run_sessions(&mut world, &[WATCH]);
        let backup = if keeps_copy { world.log.clone() } else { backup };
        world.put_from_cloud("rule/meal", "fish");
        run_sessions(&mut world, &[WATCH]);
        restore_backup(&mut world, backup);
        world.send_as_operator(OVERRIDE).unwrap();
        run_sessions(&mut world, &[WATCH, PHONE, LAPTOP].repeat(2));
        assert_everywhere(&world, "rule/seat", &["window"]);
        assert_everywhere(&world, "rule/meal", &["fish"]);
    }
}

#[test]
fn erasure_that_only_a_leaf_has_seen_stays_in_effect_outside_its_subscription() {
    let mut world = create_unheld_world();
    ["note/a", "other"].into_iter().for_each(|key| world.put_from_cloud(key, "archived"));
    world.sync_all();
    let backup = world.log.clone();
    erase_from_cloud(&mut world, "note/");
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[LAPTOP, PHONE, WATCH, LAPTOP, PHONE]);
    for index in [LAPTOP, PHONE] {
        assert_eq!(world.get_store(index).get("note/a").unwrap().item.versions, []);
        assert_eq!(read_values(&world, index, "other"), ["archived"]);
    }
}

#[test]
fn later_write_of_a_leaf_does_not_hide_one_that_it_has_dropped_with_its_subscription() {
    // The holder is another leaf, or a full replica that reports after an override.
    for (holder, is_unsent) in [(FOURTH, false), (PHONE, false), (PHONE, true)] {
        let mut world = create_unheld_world();
        world.enroll_store(Some(LeafSubscription::for_prefixes(["note/"])));
        world.get_store(WATCH).subscribe_prefix("note/").unwrap();
        world.sync_all();
        let backup = world.log.clone();
        put(&world, WATCH, "note/a", "dropped");
        if !is_unsent {
            world.sync(WATCH);
        }
        world.get_store(WATCH).unsubscribe_prefix("note/").unwrap();
        put(&world, WATCH, "rule/seat", "aisle");
        [WATCH, holder].into_iter().for_each(|index| world.sync(index));
        restore_backup(&mut world, backup);
        if holder == PHONE {
            world.send_as_operator(OVERRIDE).unwrap();
        }
        run_sessions(&mut world, &[WATCH, FOURTH, LAPTOP, PHONE].repeat(3));
        for index in [LAPTOP, PHONE, FOURTH] {
            assert_eq!(
                read_values(&world, index, "note/a"),
                ["dropped"],
                "device {index}, holder {holder}, {is_unsent}"
            );
        }
    }
}

#[test]
fn leaf_returns_the_value_beside_a_forbidden_write_once() {
    let mut world = create_unheld_world();
    world.put_from_cloud("rule/seat", "window");
    world.sync_all();
    let backup = world.log.clone();
    put(&world, PHONE, "rule/seat", "aisle");
    world.sync_peers(PHONE, WATCH);
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
    (0..2).for_each(|_| world.sync(WATCH));
    let read_sorted = |world: &World, index| BTreeSet::from_iter(read_values(world, index, "rule/seat"));
    let expected = read_sorted(&world, WATCH);
    assert_eq!(expected.len(), 2);
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[LAPTOP, WATCH, WATCH, LAPTOP]);
    for index in [LAPTOP, WATCH] {
        assert_eq!(read_sorted(&world, index), expected);
        assert_eq!(world.get_store(index).get("rule/seat").unwrap().item.versions.len(), 2);
    }
}

/// The restore has lost the enrollment and the payment of a fourth device. The watch knows of it if `informs_watch`.
fn lose_enrollment(subscription: Option<LeafSubscription>, informs_watch: bool) -> ArchivedWorld {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    assert_eq!(world.enroll_store(subscription), FOURTH);
    world.sync(FOURTH);
    pay(&mut world, FOURTH);
    if informs_watch {
        world.sync(WATCH);
    }
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[LAPTOP, PHONE, WATCH, WATCH]);
    world
}

#[test]
fn hold_awaits_a_device_that_only_a_leaf_knows_of() {
    for subscription in [None, Some(LeafSubscription::for_prefixes(["rule/"]))] {
        let mut world = lose_enrollment(subscription, true);
        assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
        run_sessions(&mut world, &[FOURTH, WATCH, FOURTH]);
        assert_repeat_is_duplicate(&mut world);
        assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
    }
}

/// Known issue, rank 1: A restore without a complete archive loses an enrollment that no other store knows of. That
/// device's idempotency keys are free until it syncs.
#[test]
#[should_panic(expected = "CloudRestored")]
fn known_issue_hold_does_not_await_a_device_that_no_other_store_knows_of() {
    let mut world = lose_enrollment(Some(LeafSubscription::for_prefixes(["rule/"])), false);
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
}

/// Known issue, rank 1: After a restore without a complete archive and an override, a write that a leaf returns is
/// visible without an earlier write that only an absent store has.
#[test]
#[should_panic(expected = "rule/seat is visible without note/a")]
fn known_issue_write_that_a_leaf_returns_after_an_override_lacks_its_dependency() {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    put(&world, PHONE, "note/a", "dependency");
    put(&world, PHONE, "rule/seat", "aisle");
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[WATCH, LAPTOP]);
    let [has_dependency, has_dependent] =
        ["note/a", "rule/seat"].map(|key| !read_values(&world, LAPTOP, key).is_empty());
    assert!(has_dependency || !has_dependent, "rule/seat is visible without note/a");
}

#[test]
fn removal_that_only_a_leaf_knows_of_stays_in_effect() {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    world.submit(PHONE, build_payment("after-removal"));
    run_sessions(&mut world, &[PHONE, LAPTOP, WATCH, WATCH]);
    assert!(membership::get_device(&mut world.log, get_device_id(PHONE)).unwrap().unwrap().is_removed());
    assert!(try_sync(&mut world, PHONE).is_err());
    assert_eq!((restore::get_awaited_devices(&mut world.log).unwrap(), world.effects.len()), (None, 0));
}

#[test]
fn leaf_returns_the_write_of_a_lost_device() {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    put(&world, PHONE, "rule/seat", "aisle");
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[LAPTOP, WATCH, LAPTOP]);
    assert_everywhere(&world, "rule/seat", &["aisle"]);
}

#[test]
fn leaf_returns_its_delete_whose_tombstone_was_purged() {
    let mut world = create_unheld_world();
    put(&world, WATCH, "rule/seat", "aisle");
    world.sync_all();
    let backup = world.log.clone();
    world.get_store(WATCH).delete("rule/seat").unwrap();
    world.log.retained_tombstone_count = Some(0);
    world.sync(WATCH);
    (0..2).for_each(|_| world.sync(WATCH));
    assert_eq!(world.get_store(WATCH).get("rule/seat").unwrap().item.versions, [], "the tombstone was not purged");
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[LAPTOP, PHONE, WATCH, LAPTOP, PHONE]);
    assert_everywhere(&world, "rule/seat", &[]);
}

#[test]
fn leaf_returns_the_name_of_its_lost_enrollment() {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    assert_eq!(world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"]))), FOURTH);
    world.sync(FOURTH);
    let record = membership::get_device(&mut world.log, get_device_id(FOURTH)).unwrap().unwrap();
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[LAPTOP, PHONE, WATCH, FOURTH, FOURTH]);
    assert_eq!(membership::get_device(&mut world.log, get_device_id(FOURTH)).unwrap(), Some(record));
}

#[test]
fn leaf_keeps_its_values_of_a_scope_that_a_restore_has_lost() {
    for members in [&[][..], &["kim".to_owned()]] {
        let mut world = create_unheld_world();
        let backup = world.log.clone();
        // A change of the subscribed scope's id ends a session.
        let sync_leaf = |world: &mut ArchivedWorld| (0..3).for_each(|_| _ = try_sync(world, WATCH));
        world.authority.set_key_seed([7; 32]);
        let record = core::scope::ScopeRecord::new(2, "gifts", members).unwrap();
        world.send_as_operator(Request::Scope(core::scope::Request::Create(record))).unwrap();
        sync_leaf(&mut world);
        world.get_store(WATCH).subscribe_scope("gifts").unwrap();
        sync_leaf(&mut world);
        let put_gift =
            |world: &World, key, value| world.get_store(WATCH).open_scope(Some("gifts")).unwrap().put(key, value);
        put_gift(&world, "sent", "scarf").unwrap();
        sync_leaf(&mut world);
        ["draft", "book"].into_iter().for_each(|value| _ = put_gift(&world, "unsent", value).unwrap());
        restore_backup(&mut world, backup);
        run_sessions(&mut world, &[LAPTOP, PHONE]);
        sync_leaf(&mut world);
        assert_eq!(world.get_store(WATCH).list_scopes().unwrap(), []);
        let mut lines = Vec::new();
        world.get_store(WATCH).export_scope(Some("gifts"), &mut lines, |_| Ok(())).unwrap();
        let lines = serde_json::Deserializer::from_slice(&lines).into_iter::<serde_json::Value>().map(Result::unwrap);
        let pairs = BTreeSet::from_iter(lines.map(|line| format!("{}={}", line["key"], line["value"])));
        assert_eq!(Vec::from_iter(pairs), [r#""sent"="scarf""#, r#""unsent"="book""#]);
    }
}

#[test]
fn leaf_drops_its_copies_of_a_lost_scope_that_returns() {
    for is_deleted in [false, true] {
        let mut world = create_unheld_world();
        let backup = world.log.clone();
        let sync_leaf = |world: &mut ArchivedWorld| (0..3).for_each(|_| _ = try_sync(world, WATCH));
        world.authority.set_key_seed([7; 32]);
        let record = core::scope::ScopeRecord::new(2, "gifts", &["kim", "cloud"].map(str::to_owned)).unwrap();
        let id = record.id;
        world.send_as_operator(Request::Scope(core::scope::Request::Create(record))).unwrap();
        sync_leaf(&mut world);
        world.get_store(WATCH).subscribe_scope("gifts").unwrap();
        sync_leaf(&mut world);
        world.get_store(WATCH).open_scope(Some("gifts")).unwrap().put("sent", "scarf").unwrap();
        sync_leaf(&mut world);
        world.sync(LAPTOP);
        restore_backup(&mut world, backup);
        world.send_as_operator(OVERRIDE).unwrap();
        sync_leaf(&mut world);
        assert_eq!(world.get_store(WATCH).list_kept_writes().unwrap().len(), 1);
        run_sessions(&mut world, &[LAPTOP, LAPTOP]);
        if is_deleted {
            let request = core::erasure::Request::DeleteScope(id);
            let erased = core::request::Response::Erasure(core::erasure::Response::Erased);
            while world.send_as_operator(Request::Erasure(request.clone())).unwrap() != erased {}
        }
        sync_leaf(&mut world);
        assert_eq!(world.get_store(WATCH).list_kept_writes().unwrap(), []);
        let read_gift = world.get_store(WATCH).open_scope(Some("gifts")).map(|scope| scope.get("sent").unwrap());
        assert_eq!(read_gift.is_ok_and(|read| !read.item.is_absent()), !is_deleted);
    }
}

/// The store's restore has removed the action's entry, so the leaf knows the action only from the lost log.
#[test]
fn leaf_returns_a_held_action_that_it_cannot_send_again() {
    for (is_overridden, is_abandoned) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = create_unheld_world();
        let (backup, store_backup) = (world.log.clone(), world.take_backup(WATCH));
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        assert_held(&world.submit_and_sync(WATCH, action.clone()), Reason::FreshFrom);
        world.reopen_device(WATCH, Some(&store_backup));
        world.sync(WATCH);
        assert_held(&world.get_status(WATCH, "trip"), Reason::FreshFrom);
        restore_backup(&mut world, backup);
        if is_overridden {
            world.send_as_operator(OVERRIDE).unwrap();
        }
        run_sessions(&mut world, &[LAPTOP, PHONE, WATCH, WATCH]);
        assert_eq!(world.get_status(WATCH, "trip").state, homestate::action::ActionState::Held);
        if is_abandoned {
            world.advance_time(8 * 86_400_000);
            world.sync(WATCH);
            assert_refused(&world.get_status(WATCH, "trip"), Reason::Expired);
            continue;
        }
        world.submit_and_sync(WATCH, action);
        run_sessions(&mut world, &[PHONE, WATCH]);
        assert_committed(&world.get_status(WATCH, "trip"));
    }
}

#[test]
fn leaf_returns_the_value_that_a_forbidden_unsent_write_hides() {
    for (origin, case) in ["service", "overwrite", "laptop", "unsent"]
        .into_iter()
        .flat_map(|origin| (0..8).map(move |case| (origin, case)))
    {
        let [is_relayed, lacks_predecessor, is_overwritten] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut world = create_unheld_world();
        if origin == "overwrite" {
            world.put_from_cloud("rule/seat", "archived");
        }
        world.sync_all();
        let backup = world.log.clone();
        if lacks_predecessor {
            world.put_from_cloud("note/a", "outside the subscription");
            [LAPTOP, PHONE].into_iter().for_each(|index| _ = put(&world, index, "note/b", "outside the subscription"));
            world.sync_all();
        }
        match origin {
            "laptop" | "unsent" => _ = put(&world, LAPTOP, "rule/seat", "confirmed"),
            _ => replace_from_cloud(&mut world, "rule/seat", Some("confirmed")),
        }
        match origin {
            "unsent" => [PHONE, WATCH].into_iter().for_each(|index| world.sync_peers(LAPTOP, index)),
            _ => world.sync_all(),
        }
        let values = &["draft", "forbidden"][usize::from(!is_overwritten)..];
        values.iter().for_each(|value| _ = put(&world, if is_relayed { PHONE } else { WATCH }, "rule/seat", value));
        if is_relayed {
            world.sync_peers(PHONE, WATCH);
        }
        assert_eq!(read_values(&world, WATCH, "rule/seat"), ["forbidden"]);
        restore_backup(&mut world, backup);
        world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
        if !is_relayed {
            let policy = serde_json::from_str(r#"{"writers": {"rule/": {"roles": ["owner"]}}}"#).unwrap();
            world.send_request(core::contract::Request::SetPolicy(policy)).unwrap();
        }
        world.send_as_operator(OVERRIDE).unwrap();
        for indexes in [[WATCH, WATCH], [LAPTOP, WATCH]] {
            run_sessions(&mut world, &indexes);
            let item = world.get_store(WATCH).get("rule/seat").unwrap().item;
            let context = format!("{origin}, case {case}, after {indexes:?}: {item:?}");
            assert_eq!(read_values(&world, WATCH, "rule/seat"), ["confirmed", "forbidden"], "{context}");
            assert_eq!(item.versions.len(), 2, "{context}");
        }
    }
}

#[test]
fn leaf_retires_an_overwritten_value_whose_actor_its_table_has_dropped() {
    let mut world = create_unheld_world();
    put(&world, PHONE, "rule/seat", "archived");
    world.sync_all();
    let backup = world.log.clone();
    for value in ["window", "aisle"] {
        put(&world, WATCH, "rule/seat", value);
        world.sync(WATCH);
    }
    for _ in 0..2 * core::leaf::MAX_ACTOR_CHANGES + 8 {
        world.restart_device(LAPTOP);
        put(&world, LAPTOP, "note/a", "another actor");
        [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    }
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[WATCH, WATCH]);
    assert_eq!(read_values(&world, WATCH, "rule/seat"), ["aisle"]);
}

#[test]
fn action_whose_summary_only_a_leaf_has_does_not_run_again() {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    let action = Action { executor: Executor::Device, ..Action::new("trip", "book") };
    assert_committed(&world.submit_and_sync(WATCH, action.clone()));
    // These take the commit's entry in the guard.
    world.connect(WATCH);
    (0..600).for_each(|index| assert_committed(&world.submit(WATCH, Action::new(index.to_string(), "timer"))));
    world.disconnect(WATCH);
    world.sync_all();
    crate::summaries::summarize_records(&mut world);
    (0..2).for_each(|_| world.sync(WATCH));
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[WATCH, WATCH]);
    assert_committed(&world.submit_and_sync(WATCH, action));
    assert_eq!(world.effects.len(), 1);
}

/// Known issue, rank 2: After a restore without a complete archive and an override, an overwritten value that a leaf wrote and
/// then unsubscribed from can return as a conflict.
#[test]
#[should_panic(expected = "the overwritten value has returned")]
fn known_issue_copy_of_a_dropped_write_outlasts_the_report_of_its_overwrite() {
    let mut world = create_unheld_world();
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    world.sync_all();
    let backup = world.log.clone();
    put(&world, WATCH, "note/a", "dropped");
    [WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    world.get_store(WATCH).unsubscribe_prefix("note/").unwrap();
    put(&world, WATCH, "rule/seat", "aisle");
    world.sync(WATCH);
    for value in ["second", "third"] {
        put(&world, PHONE, "note/a", value);
        world.sync(PHONE);
    }
    world.get_store(PHONE).compact().unwrap();
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[WATCH, WATCH, LAPTOP, PHONE, LAPTOP]);
    assert_eq!(read_values(&world, LAPTOP, "note/a"), ["third"], "the overwritten value has returned");
}

#[test]
fn unsent_overwrite_of_a_copy_replaces_the_original_that_a_second_restore_returns() {
    for is_forbidden in [false, true] {
        let mut world = create_unheld_world();
        let backup = world.log.clone();
        world.put_from_cloud("note/a", "outside the subscription");
        world.put_from_cloud("rule/seat", "window");
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        restore_backup(&mut world, backup.clone());
        world.send_as_operator(OVERRIDE).unwrap();
        run_sessions(&mut world, &[WATCH, WATCH]);
        put(&world, WATCH, "rule/seat", "aisle");
        restore_backup(&mut world, backup);
        if is_forbidden {
            let policy = serde_json::from_str(r#"{"writers": {"rule/": {"roles": ["owner"]}}}"#).unwrap();
            world.send_request(core::contract::Request::SetPolicy(policy)).unwrap();
        }
        run_sessions(&mut world, &[PHONE, LAPTOP, WATCH].repeat(3));
        assert_everywhere(&world, "rule/seat", &["aisle", "window"][..=usize::from(is_forbidden)]);
    }
}

/// The laptop saves a put offline, and only the watch sees the erasure of its key before a restore loses that.
fn is_put_flagged_beside_a_leafs_erasure(is_uploaded_first: bool) -> bool {
    let mut world = create_unheld_world();
    world.sync_all();
    let backup = world.log.clone();
    put(&world, LAPTOP, "rule/seat", "concurrent");
    erase_from_cloud(&mut world, "rule/");
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &if is_uploaded_first { [LAPTOP, WATCH] } else { [WATCH, LAPTOP] }.repeat(3));
    world.sync(PHONE);
    assert_eq!(read_values(&world, PHONE, "rule/seat"), ["concurrent"]);
    world.get_store(PHONE).get("rule/seat").unwrap().item.is_conflict()
}

#[test]
fn put_that_follows_a_leafs_report_of_an_erasure_is_flagged() {
    assert!(is_put_flagged_beside_a_leafs_erasure(false));
}

/// Known issue, rank 2: A restore loses an erasure that only a leaf has seen. A concurrent put that reaches the cloud before
/// that leaf's report stays without a conflict.
#[test]
#[should_panic(expected = "the put is not flagged")]
fn put_that_precedes_a_leafs_report_of_an_erasure_is_flagged() {
    assert!(is_put_flagged_beside_a_leafs_erasure(true), "the put is not flagged");
}

//! A leaf's actions and its share.

use homestate_core::{contract::ActionWrite, system::SystemKey};

use super::*;

fn create_funded_world() -> World {
    let mut world = create_world();
    world.set_budget(1000, 600);
    world.split_budget([100, 200, 300]);
    world.sync_all();
    world
}

fn declare_rules(world: &World, action: Action) -> Action {
    Action { reads: vec![world.get_store(WATCH).list("rule/").unwrap().token], ..action }
}

#[test]
fn a_leaf_spends_its_share_offline_commits_at_the_gate_and_lists_only_its_own_actions() {
    let mut world = create_funded_world();
    assert_committed(&world.submit(WATCH, declare_rules(&world, build_purchase("milk", 250))));
    assert_held(&world.submit(WATCH, build_purchase("cheese", 100)), Reason::InsufficientShare);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("hotel", 10)));
    assert_committed(&world.submit_and_sync(WATCH, declare_rules(&world, build_booking("train", 20))));
    let mut request_ids =
        Vec::from_iter(world.get_store(WATCH).list_actions().unwrap().into_iter().map(|status| status.request_id));
    request_ids.sort();
    assert_eq!(request_ids, ["cheese", "milk", "train"]);
    assert_eq!((world.get_budget().spent, world.get_store(WATCH).get_budget(BUDGET).unwrap().spent), (380, 380));
}

#[test]
fn the_gate_refuses_a_leafs_stale_read_and_a_concurrent_write_contests_its_commit() {
    let mut world = create_funded_world();
    let stale = declare_rules(&world, build_booking("stale", 1));
    world.put_from_cloud("rule/a", "service");
    assert_refused(&world.submit_and_sync(WATCH, stale), Reason::StaleRead);
    assert_committed(&world.submit_and_sync(WATCH, declare_rules(&world, build_booking("train", 1))));
    for (key, is_contested) in [("note/b", false), ("rule/b", true)] {
        let index = if is_contested { PHONE } else { LAPTOP };
        put(&world, index, key, "concurrent");
        [index, WATCH].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(WATCH, "train").contested, is_contested);
    }
}

#[test]
fn an_action_whose_grant_a_leaf_lacks_goes_to_the_gate() {
    let mut world = create_world();
    world.put_from_cloud("grant/timers", "yes");
    world.set_policy(r#"{"kinds": {"timer": {"consistency": "local", "grant": "grant/timers"}}}"#);
    assert_held(&world.submit(WATCH, Action::new("tea", "timer")), Reason::NeedsGate);
    world.sync(WATCH);
    assert_committed(&world.get_status(WATCH, "tea"));
}

#[test]
fn an_action_that_writes_outside_the_subscription_is_an_error() {
    let world = create_world();
    let writes = vec![ActionWrite { key: "note/a".into(), value: Some("1".into()) }];
    assert!(world.get_store(WATCH).submit_action(Action { writes, ..Action::new("tea", "timer") }).is_err());
    assert!(world.get_store(WATCH).list_actions().unwrap().is_empty());
}

#[test]
fn a_report_that_writes_outside_the_subscription_is_an_error() {
    let world = create_world();
    assert_committed(&world.get_store(WATCH).submit_action(Action::new("tea", "timer")).unwrap());
    let report_write = |key: &str| {
        let writes = vec![ActionWrite { key: key.into(), value: Some("1".into()) }];
        world.get_store(WATCH).report_outcome("tea", contract::Report { writes, ..Outcome::Succeeded.into() })
    };
    assert!(report_write("note/a").unwrap_err().to_string().contains("not wholly within"));
    report_write("rule/a").unwrap();
}

#[test]
fn unsubscribing_sends_an_earlier_read_to_the_gate_and_makes_a_watched_commit_unverifiable() {
    let mut world = create_world();
    assert_committed(&world.submit(WATCH, declare_rules(&world, Action::new("tea", "timer"))));
    let later = declare_rules(&world, Action::new("egg", "timer"));
    world.get_store(WATCH).unsubscribe_prefix("rule/").unwrap();
    world.put_from_cloud("rule/a", "service");
    assert_refused(&world.submit_and_sync(WATCH, later), Reason::StaleRead);
    assert_eq!(world.get_status(WATCH, "tea").contested_cause, Some(contract::ContestedCause::Unverifiable));
}

#[test]
fn a_restored_leaf_cannot_verify_a_commit_whose_reads_its_backup_does_not_subscribe_to() {
    let mut world = create_world();
    let backup = world.take_backup(WATCH);
    world.get_store(WATCH).subscribe_prefix("trip/").unwrap();
    world.sync(WATCH);
    let reads = vec![world.get_store(WATCH).list("trip/").unwrap().token];
    assert_committed(&world.submit_and_sync(WATCH, Action { reads, ..Action::new("tea", "timer") }));
    world.reopen_device(WATCH, Some(&backup));
    (0..2).for_each(|_| world.sync(WATCH));
    assert_eq!(world.get_status(WATCH, "tea").contested_cause, Some(contract::ContestedCause::Unverifiable));
}

#[test]
fn a_failure_ends_the_later_effects_of_a_group_that_a_leaf_reports_after_an_override() {
    let mut world = create_world();
    world.effect_outcome = None;
    let backup = world.log.clone();
    let actions = ["flight", "hotel"].map(|name| Action { executor: Executor::Device, ..Action::new(name, "book") });
    let group = homestate::action::ActionGroup { group_id: "trip".into(), actions: actions.into() };
    world.get_store(WATCH).submit_group(group).unwrap();
    world.sync(WATCH);
    world.restart_device(WATCH);
    world.restore_snapshot(backup);
    world.send_as_operator(Request::Restore(restore::Request::OverrideHold)).unwrap();
    (0..2).for_each(|_| world.sync(WATCH));
    world.get_store(WATCH).report_outcome("flight", Outcome::Failed.into()).unwrap();
    (0..2).for_each(|_| world.sync(WATCH));
    assert_eq!((world.get_status(WATCH, "hotel").outcome, world.effects.len()), (Some(Outcome::NotRun), 1));
}

#[test]
fn a_leafs_old_records_become_summaries_and_it_receives_only_its_own() {
    for is_connected in [true, false] {
        let mut world = create_world();
        let build_action = |request_id: &str| Action {
            executor: Executor::Device,
            idempotency_key: Some(request_id.into()),
            ..Action::new(request_id, "book")
        };
        assert_committed(&world.submit_and_sync(PHONE, build_action("hotel")));
        assert_committed(&world.submit_and_sync(WATCH, build_action("train")));
        let write_once = |world: &World| {
            let id = contract::WriteId::new("seat-1".into(), &()).unwrap();
            let save = |view: &mut homestate::StoreTransaction<'_>| {
                view.save_transaction(&[homestate::Write::put("rule/seat", "aisle")])
            };
            world.get_store(WATCH).write(|transaction| id.save_once(transaction, get_device_id(WATCH), save)).unwrap()
        };
        let versions = write_once(&world);
        world.sync(WATCH);
        for _ in 0..4 {
            world.advance_time(50 * DAY_MS);
            world.put_from_cloud("note/time", "later");
            world.sync(if is_connected { WATCH } else { PHONE });
        }
        world.sync_all();
        for kind in [SystemKey::Action, SystemKey::IdempotencyKey, SystemKey::Receipt] {
            let list_items = |view: &mut dyn ItemView| view.list_items(kind.get_prefix(), None, usize::MAX).unwrap();
            assert_eq!(list_items(&mut world.log), [], "{kind:?} in the cloud");
            assert_eq!(world.get_store(WATCH).read(|view| Ok(list_items(view))).unwrap(), [], "{kind:?} on the watch");
        }
        assert!(world.get_store(WATCH).get_action_status("hotel").is_err());
        assert_eq!(write_once(&world), versions);
        assert_eq!(world.submit(WATCH, build_action("train")).outcome, Some(Outcome::Succeeded));
        assert!(world.get_store(WATCH).submit_action(Action::new("train", "buy")).is_err());
        assert_refused(&world.submit_and_sync(PHONE, build_action("train")), Reason::Duplicate);
        assert_eq!((world.effects.len(), world.get_store(WATCH).get_status().unwrap().held_actions), (2, 0));
    }
}

#[test]
fn a_leafs_put_counts_the_items_outside_its_subscription_against_the_quota() {
    let mut world = create_world();
    world.send_as_operator(Request::SetQuota { quota_bytes: 1 << 20 }).unwrap();
    let put_bytes = |world: &World, index, key, byte_count| world.get_store(index).put(key, vec![0; byte_count]);
    put_bytes(&world, PHONE, "photo", 500_000).unwrap();
    put_bytes(&world, PHONE, "rule/map", 300_000).unwrap();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    assert!(put_bytes(&world, WATCH, "rule/seat", 300_000).unwrap_err().to_string().contains("storage quota"));
    put_bytes(&world, WATCH, "rule/seat", 200_000).unwrap();
    world.get_store(PHONE).delete("photo").unwrap();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    put_bytes(&world, WATCH, "rule/meal", 500_000).unwrap();
}

#[test]
fn a_leaf_counts_the_items_that_it_has_unsubscribed_from_against_the_quota() {
    let mut world = create_world();
    world.send_as_operator(Request::SetQuota { quota_bytes: 1 << 20 }).unwrap();
    world.get_store(PHONE).put("photo", vec![0; 700_000]).unwrap();
    world.get_store(WATCH).subscribe_prefix("photo").unwrap();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    let store = world.get_store(WATCH);
    let used_bytes = store.get_status().unwrap().used_bytes;
    store.unsubscribe_prefix("photo").unwrap();
    assert!(store.put("rule/map", vec![0; 500_000]).unwrap_err().to_string().contains("storage quota"));
    assert_eq!(store.get_status().unwrap().used_bytes, used_bytes);
}

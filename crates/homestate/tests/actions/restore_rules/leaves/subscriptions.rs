//! What a leaf holds, and how that changes.

use homestate::Write;

use super::*;

#[track_caller]
fn assert_unreadable(world: &World, key: &str, expected: &str) {
    let error = world.get_store(WATCH).get(key).unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn a_read_or_a_write_that_is_not_wholly_within_the_subscription_is_an_error() {
    let world = create_world();
    let store = world.get_store(WATCH);
    assert_unreadable(&world, "note/a", "not wholly within");
    assert!(store.list("").is_err() && store.list("rule").is_err() && store.get_change_token("").is_err());
    assert!(store.save_transaction(&[Write::put("rule/a", "1"), Write::put("note/a", "1")]).is_err());
    assert!(store.delete("note/a").is_err() && store.import(&br#"{"key": "note/a", "value": "1"}"#[..]).is_err());
    assert!(store.list("rule/").unwrap().items.is_empty());
    assert!(world.get_store(PHONE).subscribe_prefix("rule/").is_err());
}

#[test]
fn a_leaf_gets_its_part_of_a_transaction_and_stores_no_other() {
    let mut world = create_world();
    let writes = [Write::put("note/a", "x".repeat(100_000)), Write::put("rule/a", "phone"), Write::put("note/b", "")];
    world.get_store(PHONE).save_transaction(&writes).unwrap();
    world.sync_all();
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["phone"]);
    assert!(world.get_store(WATCH).get_status().unwrap().live_bytes < 10_000);
}

#[test]
fn a_connected_leaf_gets_no_message_for_a_write_outside_its_subscription() {
    let mut world = create_world();
    world.connect(WATCH);
    world.put_from_cloud("note/a", "service");
    assert_eq!(world.take_cloud_messages(WATCH), []);
    world.put_from_cloud("rule/a", "service");
    world.deliver_messages();
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["service"]);
    assert_eq!(world.get_store(WATCH).get_status().unwrap().position, world.get_head());
}

#[test]
fn a_catch_up_drops_a_version_whose_successor_was_compacted() {
    let mut world = create_world();
    put(&world, PHONE, "rule/a", "first");
    world.sync_all();
    put(&world, PHONE, "rule/a", "second");
    put(&world, PHONE, "rule/a", "third");
    world.sync(PHONE);
    world.log.compact().unwrap();
    world.sync(WATCH);
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["third"]);
}

#[test]
fn a_new_prefix_is_readable_only_with_its_earlier_writes() {
    let mut world = create_world();
    put(&world, PHONE, "note/a", "phone");
    world.sync_all();
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    assert_unreadable(&world, "note/a", "after its next sync");
    put(&world, WATCH, "rule/a", "watch");
    world.restart_device(WATCH);
    world.sync(WATCH);
    assert_eq!([read_values(&world, WATCH, "note/a"), read_values(&world, WATCH, "rule/a")], [["phone"], ["watch"]]);
    assert_eq!(count_pending_writes(&world, WATCH), 0);
}

#[test]
fn a_reload_keeps_the_confirmed_writes_of_an_actor_that_has_pending_ones() {
    let mut world = create_world();
    put(&world, WATCH, "rule/confirmed", "watch");
    world.sync(WATCH);
    put(&world, WATCH, "rule/pending", "watch");
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    world.sync(WATCH);
    assert_eq!(world.get_store(WATCH).list("rule/").unwrap().items.len(), 2);
}

#[test]
fn a_peer_that_is_behind_a_leaf_does_not_serve_its_new_prefix() {
    let mut world = create_world();
    put(&world, WATCH, "rule/a", "watch");
    world.sync(WATCH);
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    sync_watch_with(&world, PHONE);
    assert_unreadable(&world, "note/a", "after its next sync");
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["watch"]);
    put(&world, PHONE, "note/a", "phone");
    world.sync(PHONE);
    sync_watch_with(&world, PHONE);
    assert_eq!([read_values(&world, WATCH, "note/a"), read_values(&world, WATCH, "rule/a")], [["phone"], ["watch"]]);
}

#[test]
fn an_interrupted_reload_resumes_after_its_stored_chunks() {
    let mut world = create_world();
    for index in 0..40 {
        put(&world, PHONE, &format!("note/{index}"), &"x".repeat(50_000));
        world.sync(PHONE);
    }
    world.sync(WATCH);
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    let mut chunk_counts = Vec::new();
    while world.get_store(WATCH).get("note/0").is_err() {
        world.restart_device(WATCH);
        world.open_link(WATCH);
        world.step_device(WATCH, Vec::new());
        let mut messages = world.take_cloud_messages(WATCH);
        messages.retain(|message| message.is_download() || matches!(message, Message::Welcome(_)));
        chunk_counts.push(messages.len());
        messages.truncate(2);
        world.step_device(WATCH, messages);
    }
    assert!(chunk_counts.len() > 1 && chunk_counts.is_sorted_by(|earlier, later| earlier > later), "{chunk_counts:?}");
    assert_eq!(world.get_store(WATCH).list("note/").unwrap().items.len(), 40);
}

#[test]
fn a_change_of_the_subscription_ends_the_session_whose_download_it_outdates() {
    let mut world = create_world();
    world.connect(WATCH);
    world.put_from_cloud("rule/a", "service");
    let download = world.take_cloud_messages(WATCH);
    world.get_store(WATCH).unsubscribe_prefix("rule/").unwrap();
    let TestDevice { store, link: Some(link), .. } = &mut world.devices[WATCH] else { unreachable!() };
    let error = link.exchange.run_step(store, download, usize::MAX).error.unwrap();
    assert!(error.is_transient() && error.to_string().contains("subscription has changed"), "{error}");
}

#[test]
fn unsubscribing_drops_the_items_at_once_and_keeps_the_unsent_writes() {
    let mut world = create_world();
    world.put_from_cloud("rule/old", "service");
    world.sync(WATCH);
    put(&world, WATCH, "rule/a", "watch");
    let (store, mut export) = (world.get_store(WATCH), Vec::new());
    assert!(store.unsubscribe_prefix("rule/travel/").is_err());
    store.unsubscribe_prefix("rule/").unwrap();
    assert_unreadable(&world, "rule/old", "not wholly within");
    store.export(&mut export).unwrap();
    assert_eq!(String::from_utf8(export).unwrap(), "{\"key\":\"rule/a\",\"value\":\"watch\"}\n");
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!((read_values(&world, PHONE, "rule/a"), count_pending_writes(&world, WATCH)), (vec!["watch".into()], 0));
    put(&world, PHONE, "rule/a", "phone");
    world.get_store(WATCH).subscribe_prefix("rule/").unwrap();
    world.sync_all();
    world.sync(LAPTOP);
    assert_everywhere(&world, "rule/a", &["phone"]);
}

#[test]
fn the_export_of_an_unsubscribed_scope_fails_after_the_unsent_writes() {
    let mut world = create_world();
    let record = homestate_core::scope::ScopeRecord::new(2, "trips", &[]).unwrap();
    world.send_as_operator(Request::Scope(homestate_core::scope::Request::Create(record))).unwrap();
    world.sync_all();
    let export_scope = |world: &World| {
        let mut lines = Vec::new();
        let result = world.get_store(WATCH).open_scope("trips").unwrap().export(&mut lines);
        (result.is_ok(), String::from_utf8(lines).unwrap().lines().count())
    };
    assert_eq!(export_scope(&world), (false, 0));
    world.get_store(WATCH).subscribe_scope("trips").unwrap();
    world.sync(WATCH);
    world.get_store(WATCH).open_scope("trips").unwrap().put("hotel", "unsent").unwrap();
    assert_eq!(export_scope(&world), (true, 1));
    world.get_store(WATCH).unsubscribe_scope("trips").unwrap();
    assert_eq!(export_scope(&world), (false, 1));
}

/// Returns a watch that is in the compaction pass which follows its unsubscription from `photo/`. It still has `rule/`.
fn start_compaction_pass() -> World {
    let mut world = enroll_watch(&["rule/", "photo/"]);
    for index in 0..200 {
        put(&world, PHONE, &format!("photo/{index}"), &"x".repeat(100_000));
        put(&world, PHONE, &format!("note/{index}"), "phone");
    }
    put(&world, PHONE, "rule/a", "phone");
    put(&world, PHONE, "rule/b", "phone");
    world.sync_all();
    world.sync(WATCH);
    world.get_store(WATCH).unsubscribe_prefix("photo/").unwrap();
    assert!(world.get_store(WATCH).run_maintenance_step(), "the pass is complete");
    world
}

#[test]
fn a_reload_during_a_compaction_pass_keeps_the_new_prefix() {
    let mut world = start_compaction_pass();
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    world.sync(WATCH);
    world.get_store(WATCH).finish_maintenance();
    assert!(world.get_store(WATCH).verify().unwrap().is_intact());
    (0..200).for_each(|index| assert_eq!(read_values(&world, WATCH, &format!("note/{index}")), ["phone"]));
}

#[test]
fn an_unsubscription_during_a_compaction_pass_removes_its_writes() {
    let world = start_compaction_pass();
    let store = world.get_store(WATCH);
    store.unsubscribe_prefix("rule/").unwrap();
    store.finish_maintenance();
    let records = store.read(|view| Ok(homestate_core::log::LogSource::read_records(view, 0, usize::MAX)?)).unwrap();
    let mut entries = records.iter().flat_map(|record| record.batch.iter_entries());
    assert!(entries.all(|entry| !entry.header.key.starts_with("rule/")));
}

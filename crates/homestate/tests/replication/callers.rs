//! A write without a token supersedes only what its caller last read.

use std::sync::Arc;

use homestate::{
    Caller, Options, PageRequest, Store, Write,
    action::{Action, ActionWrite},
};

use crate::{
    network::Network,
    scenarios::{LAPTOP, PHONE, assert_values_everywhere},
};

/// Runs `read` on the laptop, delivers a write of the phone to it, and runs `write` there.
fn run_race(network: &mut Network, key: &str, read: impl FnOnce(&Store), write: impl FnOnce(&Store)) {
    read(&network.stores[LAPTOP]);
    network.stores[PHONE].put(key, "phone").unwrap();
    network.sync_all();
    write(&network.stores[LAPTOP]);
    network.sync_all();
}

fn create_network() -> Network {
    let mut network = Network::new(2);
    for key in ["seat/a", "seat/b"] {
        network.stores[PHONE].put(key, "old").unwrap();
    }
    network.sync_all();
    reopen_laptop(&mut network, Options::default().max_remembered_reads);
    network
}

fn reopen_laptop(network: &mut Network, max_remembered_reads: usize) {
    let options = Options { max_remembered_reads, ..network.build_options() };
    network.replace_store(LAPTOP, network.stores[LAPTOP].copy_to_memory(&options).unwrap());
}

#[test]
fn a_write_that_arrives_after_any_kind_of_read_is_kept() {
    let reads: [fn(&Store, &str); 4] = [
        |store, key| drop(store.get(key).unwrap()),
        |store, _| drop(store.list("seat/").unwrap()),
        |store, key| drop(store.begin_plan().get(key).unwrap()),
        |store, key| drop(store.write(|transaction| transaction.get(key)).unwrap()),
    ];
    // The second key is absent when it is read.
    for (read, key) in reads.into_iter().flat_map(|read| [(read, "seat/a"), (read, "seat/new")]) {
        let mut network = create_network();
        let put_twice = |store: &Store| ["first", "laptop"].iter().for_each(|value| _ = store.put(key, value).unwrap());
        run_race(&mut network, key, |store| read(store, key), put_twice);
        assert_values_everywhere(&network, key, &["laptop", "phone"]);
        // The check above has read both versions.
        network.stores[LAPTOP].put(key, "resolved").unwrap();
        network.sync_all();
        assert_values_everywhere(&network, key, &["resolved"]);
    }
}

#[test]
fn a_delete_and_the_write_of_an_action_keep_it_too() {
    let mut network = create_network();
    run_race(&mut network, "seat/a", |store| drop(store.get("seat/a")), |store| _ = store.delete("seat/a").unwrap());
    assert_values_everywhere(&network, "seat/a", &["deleted", "phone"]);
    let writes = vec![ActionWrite { key: "seat/b".into(), value: Some("laptop".into()) }];
    let submit = |store: &Store| drop(store.submit_action(Action { writes, ..Action::new("trip", "book") }).unwrap());
    run_race(&mut network, "seat/b", |store| drop(store.get("seat/b")), submit);
    assert_values_everywhere(&network, "seat/b", &["laptop", "phone"]);
}

#[test]
fn a_key_that_was_not_read_is_overwritten() {
    let mut network = create_network();
    let read_first_page =
        |store: &Store| drop(store.list_page("seat/", &PageRequest { after_key: None, limit: Some(1) }));
    run_race(&mut network, "seat/b", read_first_page, |store| _ = store.put("seat/b", "laptop").unwrap());
    assert_values_everywhere(&network, "seat/b", &["laptop"]);
}

#[test]
fn a_write_that_arrives_after_a_forgotten_read_is_kept() {
    let reads: [fn(&Store, &str); 2] = [|store, key| drop(store.get(key)), |store, prefix| drop(store.list(prefix))];
    for (read, evict) in reads.into_iter().flat_map(|read| reads.map(|evict| (read, evict))) {
        let mut network = create_network();
        reopen_laptop(&mut network, 8);
        let read_many = |store: &Store| {
            ["seat/a", "seat/b"].iter().for_each(|key| read(store, key));
            (0..300).for_each(|index| evict(store, &format!("other/{index}")));
        };
        let put_both =
            |store: &Store| ["seat/a", "seat/b"].iter().for_each(|key| _ = store.put(key, "laptop").unwrap());
        run_race(&mut network, "seat/a", read_many, put_both);
        assert_values_everywhere(&network, "seat/a", &["laptop", "phone"]);
        assert_values_everywhere(&network, "seat/b", &["laptop"]);
    }
}

#[test]
fn writes_under_a_listing_do_not_evict_it() {
    let mut network = create_network();
    let keys = Vec::from_iter((0..20).map(|index| format!("note/{index}")));
    keys.iter().for_each(|key| _ = network.stores[PHONE].put(key, "old").unwrap());
    network.sync_all();
    let caller = Arc::new(Caller::with_name(b"migration", 8));
    let lines = String::from_iter(keys.iter().map(|key| format!("{{\"key\": \"{key}\", \"value\": \"new\"}}\n")));
    let list_notes = |store: &Store| caller.record_read(&store.list("note/").unwrap().token);
    let import_twice =
        |store: &Store| (0..2).for_each(|_| _ = store.import_as(Some(caller.clone()), lines.as_bytes()).unwrap());
    run_race(&mut network, "note/19", list_notes, import_twice);
    keys[..19].iter().for_each(|key| assert_values_everywhere(&network, key, &["new"]));
    assert_values_everywhere(&network, "note/19", &["new", "phone"]);
}

#[test]
fn a_write_that_arrives_after_any_kind_of_own_write_is_kept() {
    let writes: [fn(&Store); 4] = [
        |store| _ = store.put("seat/a", "first").unwrap(),
        |store| _ = store.delete("seat/a").unwrap(),
        |store| _ = store.import(&br#"{"key": "seat/a", "value": "first"}"#[..]).unwrap(),
        |store| {
            let writes = vec![ActionWrite { key: "seat/a".into(), value: Some("first".into()) }];
            store.submit_action(Action { writes, ..Action::new("trip", "book") }).unwrap();
        },
    ];
    for write in writes {
        let mut network = create_network();
        write(&network.stores[LAPTOP]);
        network.sync_all();
        network.stores[PHONE].get("seat/a").unwrap();
        run_race(&mut network, "seat/a", |_| {}, |store| _ = store.put("seat/a", "laptop").unwrap());
        assert_values_everywhere(&network, "seat/a", &["laptop", "phone"]);
    }
}

#[test]
fn a_caller_supersedes_its_own_writes_but_not_a_reused_version() {
    let network = create_network();
    let (store, caller) = (&network.stores[LAPTOP], Arc::new(Caller::new(16)));
    let put_all = |keys: &[&str]| {
        store.write(|transaction| {
            transaction.set_caller(caller.clone());
            keys.iter().try_for_each(|key| transaction.save_transaction(&[Write::put(*key, "caller")]).map(drop))
        })
    };
    let count_versions = || store.get("seat/a").unwrap().item.versions.len();
    caller.record_read(&store.get("seat/a").unwrap().token);
    put_all(&["seat/a", "seat/a"]).unwrap();
    put_all(&["seat/a"]).unwrap();
    assert_eq!(count_versions(), 1);
    // The empty key rolls the transaction back, and the handle's write takes its version.
    put_all(&["seat/a", ""]).unwrap_err();
    store.put("seat/a", "handle").unwrap();
    put_all(&["seat/a"]).unwrap();
    assert_eq!(count_versions(), 2);
}

#[test]
fn a_caller_that_read_nothing_keeps_the_conflict_of_other_callers() {
    let network = create_network();
    let (store, callers) = (&network.stores[LAPTOP], [(); 3].map(|()| Arc::new(Caller::new(16))));
    callers[..2].iter().for_each(|caller| caller.record_read(&store.get("seat/a").unwrap().token));
    for caller in callers.iter().chain(callers.last()) {
        let put = store.write(|transaction| {
            transaction.set_caller(caller.clone());
            transaction.save_transaction(&[Write::put("seat/a", "caller")])
        });
        put.unwrap();
    }
    assert_eq!(store.get("seat/a").unwrap().item.versions.len(), 3);
}

#[test]
fn a_named_caller_supersedes_all_puts_of_its_predecessor() {
    let network = create_network();
    let store = &network.stores[LAPTOP];
    let lines: String = (0..40_000).map(|key| format!("{{\"key\": \"{key}\", \"value\": \"\"}}\n")).collect();
    for _ in 0..2 {
        store.import_as(Some(Arc::new(Caller::with_name(b"planner", 16))), lines.as_bytes()).unwrap();
    }
    assert_eq!(store.get_status().unwrap().conflict_count, 0);
}

#[test]
fn authorship_does_not_grow_with_the_puts_that_another_writer_supersedes() {
    let network = create_network();
    let store = &network.stores[LAPTOP];
    for index in 0..20 {
        let caller = Arc::new(Caller::with_name(&[index % 2], 16));
        caller.record_read(&store.get("seat/a").unwrap().token);
        store.import_as(Some(caller), &br#"{"key": "seat/a", "value": "caller"}"#[..]).unwrap();
        store.put("seat/a", "handle").unwrap();
    }
    // A bucket's encoding starts with its length.
    let buckets = store.read(|transaction| transaction.list_documents::<usize>("authorship/")).unwrap();
    assert_eq!(buckets.iter().map(|(_, length)| length).sum::<usize>(), 1);
}

#[test]
fn authorship_does_not_grow_with_the_keys_that_another_writer_deletes() {
    let network = create_network();
    let store = &network.stores[LAPTOP];
    let put_as_caller = |key: &str| {
        let line = serde_json::json!({ "key": key, "value": "open" }).to_string();
        store.import_as(Some(Arc::new(Caller::with_name(b"planner", 16))), line.as_bytes()).unwrap();
    };
    // These keys share one of the 16,384 buckets.
    let keys = (0..).map(|index| format!("task/{index}"));
    let mut keys = keys.filter(|key| xxhash_rust::xxh3::xxh3_64(key.as_bytes()).is_multiple_of(16_384));
    let live_keys = Vec::from_iter(keys.by_ref().take(3));
    live_keys.iter().for_each(|key| put_as_caller(key));
    for key in keys.take(40) {
        put_as_caller(&key);
        store.delete(&key).unwrap();
    }
    let buckets = store.read(|transaction| transaction.list_documents::<usize>("authorship/")).unwrap();
    assert!(buckets.iter().map(|(_, length)| length).sum::<usize>() <= 8, "{buckets:?}");
    for key in live_keys {
        put_as_caller(&key);
        assert!(!store.get(&key).unwrap().item.is_conflict());
    }
}

#[test]
fn a_write_of_a_copy_of_the_store_is_kept() {
    let mut network = create_network();
    let copy = network.copy_store(LAPTOP);
    network.replace_store(PHONE, copy);
    let write =
        |store: &Store| ["draft", "laptop"].into_iter().for_each(|value| _ = store.put("seat/a", value).unwrap());
    run_race(&mut network, "seat/a", |store| drop(store.get("seat/a").unwrap()), write);
    assert_values_everywhere(&network, "seat/a", &["laptop", "phone"]);
}

#[test]
fn the_versions_of_an_imported_conflict_replicate_together() {
    use homestate_core::{knowledge::VersionVector, log::Replica};

    let build_lines = |key: &str, value_bytes: usize, line_count: usize| {
        let line = serde_json::json!({ "key": key, "value": "x".repeat(value_bytes), "conflict": line_count > 1 });
        format!("{line}\n").repeat(line_count)
    };
    let items = [build_lines("a", 1, 2), build_lines("b", 1, 3), build_lines("c", 1, 1), build_lines("d", 1 << 20, 9)];
    let store = &Network::new(1).stores[0];
    store.import(items.concat().as_bytes()).unwrap();
    let (mut sent, mut write_counts) = (VersionVector::default(), Vec::new());
    while let Some(batch) = store.read(|transaction| Ok(transaction.read_unpositioned(&sent, 1)?)).unwrap() {
        sent.extend(batch.versions.iter_last_versions());
        write_counts.push(batch.get_write_count());
    }
    // The versions of `d` exceed one transaction.
    assert_eq!(write_counts, [2 + 3 + 1 + 7, 2]);
}

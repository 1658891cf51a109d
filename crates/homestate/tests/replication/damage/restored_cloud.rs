//! A repair gives a restored cloud the intact writes that it has lost.

use homestate_core::view::ItemView;

use super::*;
use crate::{restores::purge_tombstones, scenarios::assert_values_everywhere};

const DAMAGED_VALUE: &str = "damaged value";

/// Changes the first byte of each `DAMAGED_VALUE` in `bytes`.
fn damage_values(bytes: &mut [u8]) {
    while let Some(offset) = bytes.windows(DAMAGED_VALUE.len()).position(|text| text == DAMAGED_VALUE.as_bytes()) {
        bytes[offset] ^= 0xff;
    }
}

/// One session ends to start the reupload, and one after a reupload that passed a damaged write.
pub fn repair_laptop(network: &mut Network) {
    assert!(matches!(network.try_sync(LAPTOP, None), Ok(()) | Err(Error::Damaged(_))));
    sync_with_retry(network);
}

fn read_versions(store: &Store) -> BTreeMap<String, BTreeSet<Version>> {
    let items = store.list("").unwrap().items.into_iter();
    items.map(|item| (item.key, item.versions.iter().map(|live| live.version).collect())).collect()
}

/// Returns a network in which only the laptop has seen the last overwrites, deletes and puts, and a backup without them.
fn build_lost_writes(seed: u64) -> (Network, MemoryLog) {
    let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(seed));
    let mut backup = None;
    for round in 0..6 {
        for _ in 0..40 {
            let (store, key) = (&network.stores[round % 2], format!("item/{}", random.random_range(0..100)));
            let write = match random.random_bool(0.2) {
                true => Write::delete(&key),
                false => Write::put(&key, generate_value(&mut random, 300)),
            };
            store.save_write(write.with_replaces(store.get(&key).unwrap().token)).unwrap();
        }
        network.sync_all();
        if round == 1 {
            backup = Some(network.log.clone());
        }
    }
    if seed % 2 == 1 {
        network.stores[LAPTOP].compact().unwrap();
    }
    network.stores[LAPTOP].put("unsent", "saved").unwrap();
    (network, backup.unwrap())
}

#[test]
fn a_repair_keeps_what_a_restored_cloud_lacks_whichever_page_is_damaged() {
    for seed in 0..4 {
        let (mut network, backup) = build_lost_writes(seed);
        if seed >= 2 {
            network.restart_cloud(Some(backup.clone()));
            let connection = network.connect(LAPTOP, None);
            while network.coverage.rewind_count == 0 {
                run_exchange(&mut network, connection);
            }
        }
        let [laptop, phone] = [LAPTOP, PHONE].map(|index| network.copy_store(index));
        let (expected, mut page_count, mut lossless_count) = (read_versions(&laptop), 0, 0);
        laptop.salvage_to_memory(&network.build_options(), |bytes| page_count = bytes.len() / 4096).unwrap();
        for page_index in 0..page_count {
            println!("seed {seed}, page {page_index}");
            network.restart_cloud(Some(backup.clone()));
            // It destroys no row that has its own checksum.
            let damage = |bytes: &mut Vec<u8>| bytes[page_index * 4096 + 4] ^= 0xff;
            let store = laptop.salvage_to_memory(&network.build_options(), damage).unwrap();
            network.replace_store(LAPTOP, store);
            repair_laptop(&mut network);
            if !network.stores[LAPTOP].is_repairing() && network.stores[LAPTOP].get_losses().unwrap().is_empty() {
                assert_eq!(read_versions(&network.stores[LAPTOP]), expected);
                assert_eq!(network.stores[LAPTOP].get_status().unwrap().unsynced_writes, 0);
                lossless_count += 1;
            }
            let store = phone.copy_to_memory(&network.build_options()).unwrap();
            network.replace_store(PHONE, store);
            network.sync_cloud(PHONE);
            repair_laptop(&mut network);
            network.sync_all();
            let (actual, lost) = (read_versions(&network.stores[PHONE]), network.stores[LAPTOP].get_losses().unwrap());
            assert_eq!(read_versions(&network.stores[LAPTOP]), actual);
            assert!(actual.contains_key("unsent"));
            for (key, versions) in expected.iter().filter(|(key, _)| *key != "unsent") {
                let is_reported = lost.writes.iter().any(|write| versions.contains(&write.version));
                assert!(is_reported || actual.get(key).is_some_and(|actual| actual.is_superset(versions)), "{key}");
            }
        }
        assert!(2 * lossless_count > page_count, "{lossless_count} of {page_count}");
    }
}

#[test]
fn a_reupload_keeps_its_damaged_write_if_another_store_delivers_it_meanwhile() {
    let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
    network.stores[LAPTOP].put("limit", "old").unwrap();
    network.sync_all();
    let backup = network.log.clone();
    // These values do not compress, so each record has a page of its own.
    let values = ["limit", "seat"].map(|key| {
        let value = Vec::from_iter((0..3000).map(|_| random.random::<u8>()));
        network.stores[LAPTOP].put(key, &value).unwrap();
        network.sync_all();
        value
    });
    let expected = read_items(&network.stores[PHONE]).unwrap();
    network.restart_cloud(Some(backup));
    let damage = |bytes: &mut Vec<u8>| {
        let offset = bytes.windows(32).position(|window| *window == values[0][..32]).unwrap();
        bytes[offset] ^= 0xff;
    };
    let options = network.build_options();
    network.replace_store(LAPTOP, network.stores[LAPTOP].salvage_to_memory(&options, damage).unwrap());
    assert!(matches!(network.try_sync(LAPTOP, None), Err(Error::Damaged(_))));
    network.sync_cloud(PHONE);
    repair_laptop(&mut network);
    network.sync_all();
    assert!(network.stores.iter().all(|store| read_items(store).unwrap() == expected));
}

#[test]
fn a_salvaged_put_from_the_lost_log_is_flagged_for_a_delete_that_the_restored_log_purged() {
    // After a lost write, the puts take new versions.
    for has_lost_write in [false, true] {
        let mut network = Network::new(2);
        network.stores[LAPTOP].save_transaction(&[Write::put("grant", "old"), Write::put("limit", "old")]).unwrap();
        network.sync_all();
        let backup = network.log.clone();
        // The read position of the puts exceeds the position that the delete gets in the restored log.
        (0..50).for_each(|index| _ = network.stores[LAPTOP].put(&format!("filler/{index}"), "1").unwrap());
        network.sync_cloud(LAPTOP);
        for (key, value) in [("first", DAMAGED_VALUE), ("grant", "edited"), ("limit", "edited")] {
            network.stores[LAPTOP].put(key, value).unwrap();
        }
        network.restart_cloud(Some(backup));
        network.stores[PHONE].delete("grant").unwrap();
        network.sync_cloud(PHONE);
        purge_tombstones(&mut network, PHONE);
        let damage = |bytes: &mut Vec<u8>| {
            if has_lost_write {
                damage_values(bytes);
            }
        };
        let options = network.build_options();
        network.replace_store(LAPTOP, network.stores[LAPTOP].salvage_to_memory(&options, damage).unwrap());
        repair_laptop(&mut network);
        network.sync_all();
        assert_eq!(network.stores[LAPTOP].get_losses().unwrap().write_count > 0, has_lost_write);
        assert_values_everywhere(&network, "grant", &["deleted", "edited"]);
        assert_values_everywhere(&network, "limit", &["edited"]);
    }
}

/// Repairs a rewound store whose two unsent overwrites of `confirmed_value` are lost.
fn repair_lost_overwrites(confirmed_value: &str) -> Network {
    let mut network = Network::new(1);
    network.sync_all();
    let backup = network.log.clone();
    network.stores[LAPTOP].put("limit", confirmed_value).unwrap();
    network.sync_cloud(LAPTOP);
    network.restart_cloud(Some(backup));
    let connection = network.connect(LAPTOP, None);
    while network.coverage.rewind_count == 0 {
        run_exchange(&mut network, connection);
    }
    network.disconnect(connection);
    let store = &network.stores[LAPTOP];
    store.put("limit", DAMAGED_VALUE).unwrap();
    store.save_transaction(&[Write::put("limit", "intact"), Write::put("other", DAMAGED_VALUE)]).unwrap();
    store.compact().unwrap();
    let options = network.build_options();
    network.replace_store(
        LAPTOP,
        network.stores[LAPTOP].salvage_to_memory(&options, |bytes| damage_values(bytes)).unwrap(),
    );
    repair_laptop(&mut network);
    network
}

#[test]
fn a_reupload_keeps_a_value_whose_last_overwrite_is_lost_with_its_transaction() {
    let network = repair_lost_overwrites("confirmed");
    assert_eq!(network.stores[LAPTOP].get_losses().unwrap().write_count, 3);
    assert_values_everywhere(&network, "limit", &["confirmed"]);
}

#[test]
fn a_report_is_incomplete_if_a_confirmed_value_is_lost_with_its_overwrites() {
    let network = repair_lost_overwrites(DAMAGED_VALUE);
    assert_values_everywhere(&network, "limit", &[]);
    assert!(network.stores[LAPTOP].get_losses().unwrap().is_incomplete);
}

#[test]
fn a_salvaged_put_is_flagged_for_a_delete_that_is_purged_between_the_repair_and_its_upload() {
    let mut network = Network::new(2);
    network.stores[LAPTOP].put("grant", "old").unwrap();
    network.sync_all();
    let backup = network.log.clone();
    // The lost log is longer than the restored one becomes, because a reupload omits superseded writes.
    (0..50).for_each(|index| _ = network.stores[LAPTOP].put("filler", index.to_string()).unwrap());
    network.sync_cloud(LAPTOP);
    network.stores[LAPTOP].put("grant", "edited").unwrap();
    network.restart_cloud(Some(backup));
    let options = network.build_options();
    network.replace_store(LAPTOP, network.stores[LAPTOP].salvage_to_memory(&options, |_| {}).unwrap());
    assert!(matches!(network.try_sync(LAPTOP, None), Err(Error::Damaged(_))));
    let connection = network.connect(LAPTOP, None);
    while network.stores[LAPTOP].is_repairing() {
        network.run_step(connection, 1, usize::MAX).unwrap();
        network.run_step(connection, 0, usize::MAX).unwrap();
    }
    network.disconnect(connection);
    network.stores[PHONE].delete("grant").unwrap();
    network.sync_cloud(PHONE);
    purge_tombstones(&mut network, PHONE);
    network.sync_all();
    assert_values_everywhere(&network, "grant", &["deleted", "edited"]);
}

#[test]
fn a_reupload_has_the_unsent_overwrite_of_a_destroyed_write() {
    let mut network = Network::new(1);
    network.sync_all();
    let backup = network.log.clone();
    network.stores[LAPTOP].put("document", DAMAGED_VALUE).unwrap();
    network.stores[LAPTOP].put("reference", "document").unwrap();
    network.sync_cloud(LAPTOP);
    network.restart_cloud(Some(backup));
    let connection = network.connect(LAPTOP, None);
    while network.coverage.rewind_count == 0 {
        run_exchange(&mut network, connection);
    }
    network.disconnect(connection);
    network.stores[LAPTOP].put("document", "intact").unwrap();
    network.stores[LAPTOP].compact().unwrap();
    let options = network.build_options();
    let store = network.stores[LAPTOP].salvage_to_memory(&options, |bytes| damage_values(bytes)).unwrap();
    network.replace_store(LAPTOP, store);
    assert!(matches!(network.try_sync(LAPTOP, None), Err(Error::Damaged(_))));
    let connection = network.connect(LAPTOP, None);
    while network.log.get_item("reference").unwrap().is_absent() {
        network.run_step(connection, 1, usize::MAX).unwrap();
        network.run_step(connection, 0, usize::MAX).unwrap();
    }
    assert!(network.log.get_item("document").unwrap().iter_values().eq(["intact"]));
}

#[test]
fn a_put_is_flagged_for_a_lost_purged_delete_whichever_page_is_damaged() {
    let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
    network.stores[LAPTOP].put("grant", "old").unwrap();
    network.sync_all();
    let backup = network.log.clone();
    // These values do not compress, so they separate the pages of the other records.
    let mut save_filler = |network: &mut Network, key: &str| {
        network.stores[LAPTOP].put(key, Vec::from_iter((0..3900).map(|_| random.random::<u8>()))).unwrap();
        network.sync_cloud(LAPTOP);
    };
    network.stores[LAPTOP].delete("grant").unwrap();
    save_filler(&mut network, "first");
    purge_tombstones(&mut network, LAPTOP);
    ["second", "third"].into_iter().for_each(|key| save_filler(&mut network, key));
    network.stores[PHONE].put("grant", "edited").unwrap();
    let ([laptop, phone], mut page_count) = ([LAPTOP, PHONE].map(|index| network.copy_store(index)), 0);
    laptop.salvage_to_memory(&network.build_options(), |bytes| page_count = bytes.len() / 4096).unwrap();
    for page_index in 0..page_count {
        network.restart_cloud(Some(backup.clone()));
        let damage = |bytes: &mut Vec<u8>| bytes[page_index * 4096 + 4] ^= 0xff;
        let store = laptop.salvage_to_memory(&network.build_options(), damage).unwrap();
        network.replace_store(LAPTOP, store);
        let store = phone.copy_to_memory(&network.build_options()).unwrap();
        network.replace_store(PHONE, store);
        network.sync_cloud(PHONE);
        repair_laptop(&mut network);
        network.sync_all();
        assert!(network.stores[PHONE].get("grant").unwrap().item.is_conflict(), "page {page_index}");
    }
}

#[test]
fn a_confirmed_put_is_flagged_for_a_purged_delete_that_a_second_restore_loses_during_the_repair() {
    let mut network = Network::new(2);
    network.stores[LAPTOP].put("grant", "old").unwrap();
    network.sync_all();
    let backup = network.log.clone();
    network.stores[LAPTOP].put("grant", "edited").unwrap();
    network.sync_cloud(LAPTOP);
    network.restart_cloud(Some(backup.clone()));
    network.stores[PHONE].delete("grant").unwrap();
    network.sync_cloud(PHONE);
    purge_tombstones(&mut network, PHONE);
    let options = network.build_options();
    network.replace_store(LAPTOP, network.stores[LAPTOP].salvage_to_memory(&options, |_| {}).unwrap());
    assert!(matches!(network.try_sync(LAPTOP, None), Err(Error::Damaged(_))));
    network.restart_cloud(Some(backup));
    repair_laptop(&mut network);
    network.sync_all();
    assert_values_everywhere(&network, "grant", &["deleted", "edited"]);
}

#[test]
fn one_reupload_retires_the_tombstone_that_a_lost_log_purged_before_an_unsent_put() {
    for is_compacted in [false, true] {
        let mut network = Network::new(1);
        network.stores[LAPTOP].put("note", "first").unwrap();
        network.sync_all();
        network.stores[LAPTOP].delete("note").unwrap();
        network.sync_all();
        let backup = network.log.clone();
        purge_tombstones(&mut network, LAPTOP);
        if is_compacted {
            network.stores[LAPTOP].compact().unwrap();
        }
        network.stores[LAPTOP].put("note", "second").unwrap();
        network.restart_cloud(Some(backup));
        let options = network.build_options();
        network.replace_store(LAPTOP, network.stores[LAPTOP].salvage_to_memory(&options, |_| {}).unwrap());
        assert!(matches!(network.try_sync(LAPTOP, None), Err(Error::Damaged(_))));
        network.try_sync(LAPTOP, None).unwrap();
        assert_eq!(network.stores[LAPTOP].get_losses().unwrap(), Losses::default(), "is_compacted is {is_compacted}");
        assert_values_everywhere(&network, "note", &["second"]);
    }
}

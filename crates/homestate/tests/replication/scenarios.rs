//! Failures that users of similar systems have reported, and the rules that are easy to miss.

use std::{fs, sync::Arc};

use homestate::{BootTime, Clock, DeviceId, Exchange, Options, Store, Write, exchange::Event};
use rand::{RngCore, SeedableRng, rngs::StdRng};

use crate::network::{Network, build_principal};

pub const LAPTOP: usize = 0;
pub const PHONE: usize = 1;
pub const HUB: usize = 2;

/// Returns the values of the live versions, sorted, with "deleted" for a delete.
pub fn read_values(store: &Store, key: &str) -> Vec<String> {
    let versions = store.get(key).unwrap().item.versions;
    let mut values: Vec<String> = versions
        .iter()
        .map(|live| live.value.as_ref().map_or("deleted".into(), |value| String::from_utf8_lossy(value).into()))
        .collect();
    values.sort();
    values
}

pub fn assert_values_everywhere(network: &Network, key: &str, expected: &[&str]) {
    for (index, store) in network.stores.iter().enumerate() {
        assert_eq!(read_values(store, key), expected, "{key} on replica {index}");
    }
}

pub fn generate_value(random: &mut StdRng, byte_count: usize) -> Vec<u8> {
    let mut value = vec![0; byte_count];
    random.fill_bytes(&mut value);
    value
}

fn move_store_to_disk(network: &mut Network, index: usize) -> tempfile::TempDir {
    let (directory, options) =
        (tempfile::tempdir().unwrap(), Options { sync_to_disk: false, ..network.build_options() });
    network.replace_store(index, Store::create(directory.path(), build_principal(index), &options).unwrap());
    directory
}

#[test]
fn a_purged_delete_stays_deleted_for_a_stale_and_a_new_device() {
    let mut network = Network::new(3);
    network.log.retained_tombstone_count = Some(0);
    network.stores[LAPTOP].put("note", "old").unwrap();
    network.try_sync(LAPTOP, Some(PHONE)).unwrap();
    network.sync_cloud(PHONE);
    network.stores[PHONE].delete("note").unwrap();
    network.sync_cloud(PHONE);
    network.sync_cloud(PHONE);
    network.log.compact().unwrap();
    assert!(network.log.iter_items().all(|item| item.key != "note"));

    // The laptop still holds the put without a position, and relays it to the new device.
    network.try_sync(LAPTOP, Some(HUB)).unwrap();
    network.sync_all();
    assert_values_everywhere(&network, "note", &[]);
}

#[test]
fn a_put_from_below_the_purge_horizon_is_flagged_before_and_after_it_has_a_position() {
    let mut network = Network::new(2);
    network.log.retained_tombstone_count = Some(0);
    network.stores[LAPTOP].put("grant", "old").unwrap();
    network.sync_all();
    network.stores[LAPTOP].put("grant", "edited").unwrap();
    network.stores[PHONE].delete("grant").unwrap();
    network.sync_cloud(PHONE);
    network.sync_cloud(PHONE);
    network.stores[PHONE].compact().unwrap();

    network.try_sync(LAPTOP, Some(PHONE)).unwrap();
    assert_values_everywhere(&network, "grant", &["deleted", "edited"]);
    network.stores[LAPTOP].put("grant", "again").unwrap();
    assert_eq!(read_values(&network.stores[LAPTOP], "grant"), ["again", "deleted"]);
    network.sync_all();
    assert_values_everywhere(&network, "grant", &["again", "deleted"]);
}

#[test]
fn a_catch_up_from_behind_the_horizon_is_atomic_at_every_interruption_and_keeps_unsent_writes() {
    for step_count in 0.. {
        let mut network = Network::new(2);
        network.log.max_read_bytes = Some(1);
        network.sync_all();
        for round in 0..8 {
            let writes = [Write::put(format!("item/{round}"), "1"), Write::put("count", round.to_string())];
            network.stores[PHONE].save_transaction(&writes).unwrap();
            network.sync_cloud(PHONE);
        }
        network.log.compact().unwrap();
        network.stores[LAPTOP].put("unsent", "kept").unwrap();

        let connection = network.connect(LAPTOP, None);
        (0..step_count).for_each(|step| _ = network.run_step(connection, step % 2, 1).unwrap());
        let is_synchronized = network.connections[connection].is_synchronized;
        let restarted = network.copy_store(LAPTOP);
        assert!([0, 8].contains(&restarted.list("item/").unwrap().items.len()));
        let staged_position = restarted.get_status().unwrap().staged_position;
        restarted.put("during", "catch-up").unwrap();
        network.replace_store(LAPTOP, restarted);

        let initial_chunk_count = network.coverage.staged_chunk_count;
        network.sync_cloud(LAPTOP);
        assert!(staged_position < Some(10) || network.coverage.staged_chunk_count - initial_chunk_count < 8);
        network.sync_all();
        assert_values_everywhere(&network, "count", &["7"]);
        assert_values_everywhere(&network, "unsent", &["kept"]);
        assert_values_everywhere(&network, "during", &["catch-up"]);
        if is_synchronized {
            return assert!(step_count > 16);
        }
    }
}

/// A step is one store transaction, for which a local write waits and a read does not.
#[test]
fn a_large_catch_up_is_applied_in_small_steps_with_local_writes_between_them() {
    for is_staged in [false, true] {
        let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
        // The catch-up of a new replica is staged in either case.
        network.sync_cloud(PHONE);
        for index in 0..100 {
            network.stores[LAPTOP].put(&format!("item/{}", index % 90), generate_value(&mut random, 100_000)).unwrap();
            network.sync_cloud(LAPTOP);
        }
        if is_staged {
            network.log.compact().unwrap();
        }
        let (connection, mut step_count) = (network.connect(PHONE, None), 0);
        network.coverage = Default::default();
        while !network.connections[connection].is_synchronized {
            network.coverage.delivered_bytes = 0;
            (0..2).for_each(|side| _ = network.run_step(connection, side, 1).unwrap());
            assert!(network.coverage.delivered_bytes < 1_500_000, "{:?}", network.coverage);
            step_count += 1;
            // The cloud sends one message in each step, and an acknowledgement takes precedence.
            if step_count % 4 == 0 {
                network.stores[PHONE].put("local", step_count.to_string()).unwrap();
                assert_eq!(read_values(&network.stores[PHONE], "local"), [step_count.to_string()]);
            }
        }
        assert_eq!(network.coverage.staged_chunk_count > 0, is_staged);
        assert_eq!(network.stores[PHONE].list("").unwrap().items.len(), 91);
    }
}

#[test]
fn a_failover_during_a_download_sends_only_what_is_missing() {
    let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
    for index in 0..40 {
        network.stores[PHONE].put(&format!("item/{index}"), generate_value(&mut random, 100_000)).unwrap();
    }
    network.sync_cloud(PHONE);
    let connection = network.connect(LAPTOP, None);
    while network.stores[LAPTOP].list("").unwrap().items.len() < 30 {
        (0..2).for_each(|side| _ = network.run_step(connection, side, 1).unwrap());
    }
    network.restart_cloud(None);
    network.coverage.delivered_bytes = 0;
    network.sync_cloud(LAPTOP);
    assert_eq!(network.stores[LAPTOP].list("").unwrap().items.len(), 40);
    assert!(network.coverage.delivered_bytes < 1_100_000);
}

#[test]
fn a_fragmented_push_is_atomic_at_every_interruption() {
    for step_count in 0.. {
        let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
        let connection = network.connect(LAPTOP, None);
        (0..10).for_each(|step| _ = network.run_step(connection, step % 2, 1).unwrap());
        let writes = ["part/1", "part/2"].map(|key| Write::put(key, generate_value(&mut random, 50_000)));
        network.stores[PHONE].save_transaction(&writes).unwrap();
        network.sync_cloud(PHONE);
        (0..step_count).for_each(|step| _ = network.run_step(connection, step % 2, 1).unwrap());
        let visible_count = network.stores[LAPTOP].list("part/").unwrap().items.len();
        network.sync_cloud(LAPTOP);
        assert_eq!(network.stores[LAPTOP].list("").unwrap().items, network.stores[PHONE].list("").unwrap().items);
        if visible_count > 0 {
            return assert!(visible_count == 2 && network.coverage.fragment_count > 3, "{:?}", network.coverage);
        }
    }
}

#[test]
fn overwritten_values_are_not_uploaded_and_no_replica_sees_them_missing() {
    let (mut network, mut random) = (Network::new(4), StdRng::seed_from_u64(1));
    network.log.retained_tombstone_count = Some(0);
    network.stores[LAPTOP].put("status", "old").unwrap();
    network.sync_all();
    // The laptop's edits of `status` are from below the purge horizon, and must still not be flagged.
    network.stores[PHONE].delete("other").unwrap();
    (0..2).for_each(|_| network.sync_cloud(PHONE));
    for index in 0..200 {
        let writes =
            [Write::put("status", generate_value(&mut random, 10_000)), Write::put(format!("log/{index}"), "")];
        network.stores[LAPTOP].save_transaction(&writes).unwrap();
        if index == 50 {
            network.try_sync(HUB, Some(LAPTOP)).unwrap();
        }
    }
    network.coverage.delivered_bytes = 0;
    network.sync_cloud(LAPTOP);
    assert!(network.coverage.delivered_bytes < 30_000, "{:?}", network.coverage);

    network.sync_cloud(HUB);
    let connection = network.connect(3, Some(HUB));
    while !network.connections[connection].is_synchronized {
        (0..2).for_each(|side| _ = network.run_step(connection, side, 1).unwrap());
        assert_eq!(network.stores[3].get("status").unwrap().item.iter_values().count(), 1);
    }
    network.sync_all();
    let expected = network.stores[LAPTOP].list("").unwrap().items;
    assert!(expected.len() == 201 && !network.stores[LAPTOP].get("status").unwrap().item.is_conflict());
    assert!(network.stores.iter().all(|store| store.list("").unwrap().items == expected));
}

#[test]
fn alternating_between_hub_and_cloud_skips_no_write() {
    let mut network = Network::new(3);
    for round in 0..12 {
        (0..3).for_each(|index| _ = network.stores[index].put(&format!("{index}/{round}"), "1").unwrap());
        network.sync_cloud(PHONE);
        if round % 3 == 0 {
            network.sync_cloud(HUB);
        }
        network.try_sync(LAPTOP, (round % 2 == 0).then_some(HUB)).unwrap();
    }
    assert_eq!(network.stores[LAPTOP].list("1/").unwrap().items.len(), 12);
    network.sync_all();
    assert!(network.stores.iter().all(|store| store.list("").unwrap().items.len() == 36));
}

#[test]
fn both_copies_of_a_store_replicate_every_write() {
    let mut network = Network::new(2);
    network.stores[LAPTOP].put("shared", "before").unwrap();
    let copy = network.copy_store(LAPTOP);
    network.stores[LAPTOP].put("shared", "original").unwrap();
    copy.put("shared", "copy").unwrap();
    network.stores.push(copy);
    network.sync_all();
    assert_values_everywhere(&network, "shared", &["copy", "original"]);
}

#[test]
fn a_clock_that_is_wrong_by_a_year_changes_nothing() {
    #[derive(Debug)]
    struct FutureClock;
    impl Clock for FutureClock {
        fn get_wall_time_ms(&self) -> i64 {
            homestate::SystemClock.get_wall_time_ms() + 365 * 86_400_000
        }
        fn get_boot_time(&self) -> BootTime {
            BootTime::default()
        }
    }
    let mut network = Network::new(2);
    let options = Options { clock: Arc::new(FutureClock), ..network.build_options() };
    network.replace_store(PHONE, Store::create_in_memory(build_principal(PHONE), &options).unwrap());
    network.stores[PHONE].put("a", "future").unwrap();
    network.sync_all();
    network.stores[LAPTOP].put("a", "present").unwrap();
    network.sync_all();
    assert_values_everywhere(&network, "a", &["present"]);
}

#[test]
fn five_writers_retrying_on_one_key_leave_at_most_five_versions() {
    let mut network = Network::new(5);
    for round in 0..10 {
        for index in 0..5 {
            let restarted = network.copy_store(index);
            restarted.put("key", round.to_string()).unwrap();
            network.replace_store(index, restarted);
        }
        network.sync_all();
        assert_values_everywhere(&network, "key", &[round.to_string().as_str(); 5]);
    }
    let read = network.stores[LAPTOP].get("key").unwrap();
    network.stores[LAPTOP].save_write(Write::put("key", "resolved").with_replaces(read.token)).unwrap();
    network.sync_all();
    assert_values_everywhere(&network, "key", &["resolved"]);
}

#[test]
fn a_large_transaction_stays_atomic_through_a_relay() {
    let (mut network, mut random) = (Network::new(3), StdRng::seed_from_u64(1));
    let writes: Vec<Write> =
        (0..60).map(|index| Write::put(format!("part/{index}"), generate_value(&mut random, 100_000))).collect();
    network.stores[PHONE].save_transaction(&writes).unwrap();
    network.sync_cloud(PHONE);
    for (receiver, sender) in [(HUB, PHONE), (LAPTOP, HUB)] {
        let connection = network.connect(receiver, Some(sender));
        while !network.connections[connection].is_synchronized {
            (0..2).for_each(|side| _ = network.run_step(connection, side, 1).unwrap());
            assert!([0, 60].contains(&network.stores[receiver].list("").unwrap().items.len()));
        }
        assert_eq!(network.stores[receiver].get("part/7").unwrap().item.versions[0].device, DeviceId(2));
    }
}

/// `HOMESTATE_CYCLE_COUNT=1000000` runs the reported case in full.
#[test]
fn disk_use_follows_live_data_over_many_create_and_delete_cycles() {
    let cycle_count: usize = std::env::var("HOMESTATE_CYCLE_COUNT").map_or(40_000, |text| text.parse().unwrap());
    let (mut network, mut random) = (Network::new(1), StdRng::seed_from_u64(1));
    network.log.retained_tombstone_count = Some(1000);
    let _directory = move_store_to_disk(&mut network, LAPTOP);
    let mut peak_bytes = 0;
    for batch_index in 0..cycle_count / 1000 {
        let keys = (0..1000).map(|index| format!("temporary/{batch_index}/{index}"));
        let writes = keys.flat_map(|key| [Write::put(&key, generate_value(&mut random, 200)), Write::delete(key)]);
        network.stores[LAPTOP].save_transaction(&writes.collect::<Vec<_>>()).unwrap();
        network.sync_cloud(LAPTOP);
        network.log.compact().unwrap();
        while network.stores[LAPTOP].run_maintenance_step() {}
        peak_bytes = peak_bytes.max(network.stores[LAPTOP].get_stored_bytes());
    }
    assert!(peak_bytes < 1_500_000, "{peak_bytes} bytes after {} bytes of values", cycle_count * 200);
}

#[test]
fn deleted_and_overwritten_values_leave_the_files() {
    let (mut network, mut random) = (Network::new(1), StdRng::seed_from_u64(1));
    let directory = move_store_to_disk(&mut network, LAPTOP);
    let values = [40, 40, 20_000, 40].map(|byte_count| generate_value(&mut random, byte_count));
    for (key, value) in ["deleted", "overwritten", "large", "kept"].into_iter().zip(&values) {
        network.stores[LAPTOP].put(key, value).unwrap();
        network.sync_cloud(LAPTOP);
    }
    let writes = [Write::delete("deleted"), Write::put("overwritten", "new"), Write::delete("large")];
    network.stores[LAPTOP].save_transaction(&writes).unwrap();
    network.sync_cloud(LAPTOP);
    network.stores[LAPTOP].compact().unwrap();

    let bytes: Vec<u8> =
        fs::read_dir(&directory).unwrap().flat_map(|entry| fs::read(entry.unwrap().path()).unwrap()).collect();
    let is_stored = values.map(|value| bytes.windows(32).any(|window| window == &value[value.len() - 32..]));
    assert_eq!(is_stored, [false, false, false, true]);
}

#[test]
fn a_sync_on_an_open_peer_session_completes_after_the_peers_unpositioned_writes() {
    let network = Network::new(2);
    let stores = &network.stores;
    let mut exchanges = [PHONE, LAPTOP].map(|peer| Exchange::for_peer(build_principal(peer).device));
    let mut inboxes = [Vec::new(), Vec::new()];
    // One message moves per step. Returns the laptop's item count at the moment its sync completes.
    let mut run_sync = || {
        exchanges[LAPTOP].request_sync();
        for index in [LAPTOP, PHONE].into_iter().cycle().take(100) {
            let step = exchanges[index].run_step(&stores[index], std::mem::take(&mut inboxes[index]), 1);
            assert!(step.error.is_none(), "{:?}", step.error);
            inboxes[1 - index].extend(step.messages);
            if step.events.contains(&Event::SyncCompleted) {
                return stores[LAPTOP].list("").unwrap().items.len();
            }
        }
        panic!("the sync did not complete");
    };
    assert_eq!(run_sync(), 0);
    stores[PHONE].put("rule", "no red-eye").unwrap();
    assert_eq!(run_sync(), 1);
}

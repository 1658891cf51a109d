//! A superseded value reaches no new replica, and leaves the others' files within a week.

use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
};

use homestate::{BootTime, Clock, Options, Store, SystemClock, Write};
use homestate_core::{
    batch::Operation,
    log::{LogSource, Replica},
    view::ItemView,
};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    network::{Network, build_principal},
    scenarios::{HUB, LAPTOP, PHONE, generate_value},
};

const DAY_MS: i64 = 24 * 3_600_000;
const ITEM_COUNT: usize = 600;

#[derive(Debug)]
struct ManualClock(AtomicI64);

impl Clock for ManualClock {
    fn get_wall_time_ms(&self) -> i64 {
        self.0.load(Ordering::Relaxed)
    }

    fn get_boot_time(&self) -> BootTime {
        SystemClock.get_boot_time()
    }
}

fn create_store(network: &mut Network, index: usize, clock: &Arc<ManualClock>) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let options = Options { sync_to_disk: false, clock: clock.clone(), ..network.build_options() };
    network.replace_store(index, Store::create(directory.path(), build_principal(index), &options).unwrap());
    directory
}

/// Writes values that do not compress, syncs, supersedes one in twenty, syncs, and returns those values.
fn supersede_values(network: &mut Network) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(1);
    let values: Vec<_> = (0..ITEM_COUNT).map(|index| generate_value(&mut random, 100 + index % 7 * 150)).collect();
    for (index, value) in values.iter().enumerate() {
        network.stores[LAPTOP].put(&format!("note/{index}"), value).unwrap();
    }
    network.sync_cloud(LAPTOP);
    network.sync_cloud(PHONE);
    for index in (0..ITEM_COUNT).step_by(20) {
        let key = format!("note/{index}");
        let write = if index % 40 == 0 { Write::delete(key) } else { Write::put(key, "new") };
        network.stores[LAPTOP].save_write(write).unwrap();
    }
    network.sync_cloud(LAPTOP);
    network.sync_cloud(PHONE);
    values.into_iter().step_by(20).collect()
}

/// Counts the `values` of which a file in `directory` has the first or the last 16 bytes.
fn count_stored(directory: &Path, values: &[Vec<u8>]) -> usize {
    let bytes: Vec<u8> =
        fs::read_dir(directory).unwrap().flat_map(|entry| fs::read(entry.unwrap().path()).unwrap()).collect();
    let windows: std::collections::HashSet<&[u8]> = bytes.windows(16).collect();
    values.iter().filter(|value| windows.contains(&value[..16]) || windows.contains(&value[value.len() - 16..])).count()
}

#[test]
fn a_new_replica_receives_no_superseded_value_from_the_cloud_or_a_peer() {
    let (mut network, clock) = (Network::new(3), Arc::new(ManualClock(AtomicI64::new(0))));
    let superseded = supersede_values(&mut network);
    for peer in [None, Some(LAPTOP), Some(PHONE)] {
        let directory = create_store(&mut network, HUB, &clock);
        network.try_sync(HUB, peer).unwrap();
        assert_eq!(network.stores[HUB].list("").unwrap().items, network.stores[LAPTOP].list("").unwrap().items);
        assert_eq!(count_stored(directory.path(), &superseded), 0, "from {peer:?}");
    }
}

#[test]
fn a_new_replica_that_began_with_a_lagging_peer_receives_no_value_that_was_superseded_before_it_enrolled() {
    let (mut network, clock) = (Network::new(4), Arc::new(ManualClock(AtomicI64::new(0))));
    let lagging_peer = 3;
    network.stores[lagging_peer].put("first", "1").unwrap();
    network.sync_cloud(lagging_peer);
    let superseded = supersede_values(&mut network);
    network.enroll_devices();
    network.sync_cloud(LAPTOP);
    for peer in [None, Some(LAPTOP)] {
        let directory = create_store(&mut network, HUB, &clock);
        network.try_sync(HUB, Some(lagging_peer)).unwrap();
        network.try_sync(HUB, peer).unwrap();
        assert_eq!(network.stores[HUB].list("").unwrap().items, network.stores[LAPTOP].list("").unwrap().items);
        assert_eq!(count_stored(directory.path(), &superseded), 0, "from {peer:?}");
    }
}

/// Counts the `values` that the store's log or pending writes hold once they are decompressed.
fn count_decompressed(store: &Store, values: &[Vec<u8>]) -> usize {
    let batches = store.write(|transaction| {
        let records = transaction.read_records(0, usize::MAX)?.into_iter().map(|record| record.batch);
        Ok(records.chain(transaction.read_unpositioned(&Default::default(), usize::MAX)?).collect::<Vec<_>>())
    });
    let bytes: Vec<u8> = batches.unwrap().iter().flat_map(|batch| batch.values.decompress().unwrap()).collect();
    values.iter().filter(|value| bytes.windows(value.len()).any(|window| window == *value)).count()
}

/// Puts 40 values that compress, syncs the first `synced_count`, supersedes every fourth offline, and returns those.
fn supersede_offline(network: &mut Network, synced_count: usize) -> Vec<Vec<u8>> {
    let values: Vec<_> = (0..40).map(|index| format!("secret number {index}. ").repeat(20).into_bytes()).collect();
    for (index, value) in values.iter().enumerate() {
        network.stores[LAPTOP].put(&format!("note/{index}"), value).unwrap();
        if index + 1 == synced_count {
            network.sync_cloud(LAPTOP);
        }
    }
    for index in (0..values.len()).step_by(4) {
        let key = format!("note/{index}");
        let write = if index % 8 == 0 { Write::delete(key) } else { Write::put(key, "new") };
        network.stores[LAPTOP].save_write(write).unwrap();
    }
    values.into_iter().step_by(4).collect()
}

fn list_values(store: &Store) -> Vec<(String, Vec<bytes::Bytes>)> {
    store.list("").unwrap().items.iter().map(|item| (item.key.clone(), item.iter_values().cloned().collect())).collect()
}

#[test]
fn a_new_replica_receives_no_value_that_an_unsent_write_supersedes_and_can_relay_and_upload_the_rest() {
    for synced_count in [0, 20, 40] {
        let (mut network, clock) = (Network::new(3), Arc::new(ManualClock(AtomicI64::new(0))));
        let directories = [PHONE, HUB].map(|index| create_store(&mut network, index, &clock));
        let superseded = supersede_offline(&mut network, synced_count);
        let expected = list_values(&network.stores[LAPTOP]);
        assert_eq!(count_decompressed(&network.stores[LAPTOP], &superseded), superseded.len());
        for (directory, (index, peer)) in directories.iter().zip([(PHONE, LAPTOP), (HUB, PHONE)]) {
            network.try_sync(index, Some(peer)).unwrap();
            assert_eq!(list_values(&network.stores[index]), expected);
            assert_eq!(count_decompressed(&network.stores[index], &superseded), 0, "{synced_count} synced");
            assert_eq!(count_stored(directory.path(), &superseded), 0, "{synced_count} synced");
        }
        network.sync_cloud(HUB);
        create_store(&mut network, LAPTOP, &clock);
        network.sync_all();
        assert!(network.stores.iter().all(|store| list_values(store) == expected));
    }
}

/// Gives replica `index` the first chunk of `peer`, and disconnects them.
pub fn stage_peer_chunk(network: &mut Network, index: usize, peer: usize) {
    let connection_index = network.connect(index, Some(peer));
    let initial_count = network.coverage.staged_chunk_count;
    while network.coverage.staged_chunk_count == initial_count {
        (0..2).for_each(|side| _ = network.run_step(connection_index, side, usize::MAX).unwrap());
    }
    network.run_step(connection_index, 0, usize::MAX).unwrap();
    network.disconnect(connection_index);
    assert!(network.stores[index].write(|transaction| Ok(transaction.get_staged()?)).unwrap().is_some());
}

#[test]
fn a_cloud_session_that_a_withholding_peer_overtakes_shows_nothing_and_the_next_one_completes() {
    let mut network = Network::new(2);
    network.stores[LAPTOP].put("note/0", "superseded in the cloud too").unwrap();
    supersede_offline(&mut network, 40);
    let connection_index = network.connect(PHONE, None);
    network.run_step(connection_index, 0, usize::MAX).unwrap();
    stage_peer_chunk(&mut network, PHONE, LAPTOP);
    let error = (0..100).find_map(|step| network.run_step(connection_index, step % 2, usize::MAX).err()).unwrap();
    assert!(error.to_string().contains("another sender took over"), "{error}");
    assert_eq!(list_values(&network.stores[PHONE]), []);
    network.sync_cloud(PHONE);
    assert_eq!(list_values(&network.stores[PHONE]).len(), 40);
}

#[test]
fn a_repair_forgets_the_required_writes_of_the_catch_up_that_it_drops() {
    let mut network = Network::new(2);
    network.stores[LAPTOP].put("note/0", "superseded in the cloud too").unwrap();
    supersede_offline(&mut network, 40);
    stage_peer_chunk(&mut network, PHONE, LAPTOP);
    let options = network.build_options();
    let salvaged = network.stores[PHONE].salvage_to_memory(&options, |_| {}).unwrap();
    network.replace_store(PHONE, salvaged);
    network.sync_cloud(PHONE);
    assert_eq!(list_values(&network.stores[PHONE]).len(), 40);
}

#[test]
fn the_cloud_restarts_a_catch_up_from_which_a_peer_withheld_live_values() {
    let mut network = Network::new(2);
    supersede_offline(&mut network, 40);
    stage_peer_chunk(&mut network, PHONE, LAPTOP);
    network.sync_cloud(PHONE);
    assert_eq!(list_values(&network.stores[PHONE]).len(), 40);
}

#[test]
fn a_superseded_value_leaves_the_files_within_a_week_also_if_the_clock_is_set_back() {
    for clock_change_ms in [7 * DAY_MS - 1, -365 * DAY_MS] {
        let (mut network, clock) = (Network::new(2), Arc::new(ManualClock(AtomicI64::new(20_000 * DAY_MS))));
        let directories = [LAPTOP, PHONE].map(|index| create_store(&mut network, index, &clock));
        let superseded = supersede_values(&mut network);
        let mut count_after_idle_session = |index: usize| {
            network.sync_cloud(index);
            while network.stores[index].run_maintenance_step() {}
            count_stored(directories[index].path(), &superseded)
        };
        assert!([LAPTOP, PHONE].map(&mut count_after_idle_session) > [0, 0]);
        clock.0.fetch_add(clock_change_ms, Ordering::Relaxed);
        assert_eq!([LAPTOP, PHONE].map(&mut count_after_idle_session), [0, 0]);
        assert!(!network.stores[LAPTOP].is_maintenance_due());
    }
}

#[test]
fn compaction_erases_the_stored_prefix_of_an_interrupted_download() {
    let (mut network, clock) = (Network::new(2), Arc::new(ManualClock(AtomicI64::new(0))));
    let (directory, value) = (create_store(&mut network, PHONE, &clock), crate::resumption::generate_value(1, 500_000));
    network.stores[LAPTOP].put("secret", &value).unwrap();
    network.sync_cloud(LAPTOP);
    let connection = network.connect(PHONE, Some(LAPTOP));
    network.connections[connection].remaining_bytes[1] = 200_000;
    while network.run_step(connection, 0, usize::MAX).unwrap() | network.run_step(connection, 1, usize::MAX).unwrap() {}
    network.disconnect(connection);
    let samples: Vec<_> = value.chunks(32).step_by(1_000).map(<[u8]>::to_vec).collect();
    assert!(count_stored(directory.path(), &samples) > 0);

    network.sync_cloud(PHONE);
    network.stores[PHONE].delete("secret").unwrap();
    network.sync_cloud(PHONE);
    network.stores[PHONE].compact().unwrap();
    assert_eq!(count_stored(directory.path(), &samples), 0);
}

#[test]
fn hub_with_a_large_backlog_serves_a_catch_up_after_it_received_a_write_without_its_value() {
    let (mut network, [watch, tablet]) = (Network::new(5), [3, 4]);
    for value in ["first", "second"] {
        network.stores[HUB].put("rule", value).unwrap();
        network.sync_cloud(HUB);
    }
    (0..14).for_each(|index| _ = network.stores[HUB].put(&format!("memory/{index}"), vec![1; 1_000_000]).unwrap());
    let superseded = supersede_offline(&mut network, 0);
    for (index, peer) in [(watch, LAPTOP), (watch, HUB), (tablet, HUB)] {
        network.try_sync(index, Some(peer)).unwrap();
    }
    assert_eq!(list_values(&network.stores[tablet]), list_values(&network.stores[HUB]));
    assert_eq!(count_decompressed(&network.stores[tablet], &superseded[..1]), 0);
}

#[test]
fn hub_with_a_large_backlog_and_an_incomplete_log_serves_a_catch_up_after_a_relay_without_a_value() {
    check_catch_up_from_hub_with_relay(false);
}

#[test]
fn hub_with_a_large_backlog_serves_a_catch_up_if_a_relay_without_a_value_preceded_its_own() {
    check_catch_up_from_hub_with_relay(true);
}

/// The hub's log has `dependent`, and `seat` without its value. The overwrite of `seat` follows 14 MB of pending writes.
fn build_hub_with_positioned_relay() -> Network {
    let (mut network, watch) = (Network::new(6), 3);
    network.stores[HUB].put("first", "value").unwrap();
    network.sync_cloud(HUB);
    (0..14).for_each(|index| _ = network.stores[HUB].put(&format!("memory/{index}"), vec![1; 1_000_000]).unwrap());
    network.stores[LAPTOP].put("seat", "superseded value").unwrap();
    network.try_sync(PHONE, Some(LAPTOP)).unwrap();
    network.stores[PHONE].put("dependent", "value").unwrap();
    network.sync_cloud(PHONE);
    network.stores[LAPTOP].put("seat", "new").unwrap();
    [LAPTOP, HUB].into_iter().for_each(|peer| network.try_sync(watch, Some(peer)).map(drop).unwrap());
    network.try_sync(PHONE, Some(HUB)).unwrap();
    network
}

fn count_required_parts(network: &Network, device: usize) -> u64 {
    network.stores[device].write(|transaction| transaction.count_documents("required-part/")).unwrap()
}

/// Runs `connection` until `device` has stored `max_part_count` parts, and checks causal order after each step.
fn run_catch_up_in_parts(
    network: &mut Network,
    connection: usize,
    device: usize,
    max_part_count: u64,
) -> homestate::Result<()> {
    while count_required_parts(network, device) < max_part_count
        && network.run_step(connection, 0, 1)? | network.run_step(connection, 1, 1)?
    {
        let [has_seat, has_dependent, has_first, has_last] = ["seat", "dependent", "memory/0", "memory/13"]
            .map(|key| !network.stores[device].get(key).unwrap().item.is_absent());
        assert!((has_seat || !has_dependent) && (has_first || !has_last), "a write is visible without its dependency");
    }
    Ok(())
}

#[test]
fn hub_with_a_large_backlog_serves_a_resumable_catch_up_after_a_relayed_put_has_a_position() {
    let (mut network, [tablet, speaker]) = (build_hub_with_positioned_relay(), [4, 5]);
    for (device, peer) in [(tablet, HUB), (speaker, tablet)] {
        for (max_part_count, expected_count) in [(1, 1), (2, 2), (u64::MAX, 0)] {
            let connection = network.connect(device, Some(peer));
            run_catch_up_in_parts(&mut network, connection, device, max_part_count).unwrap();
            network.disconnect(connection);
            assert_eq!(count_required_parts(&network, device), expected_count);
        }
        assert!(list_values(&network.stores[device]) == list_values(&network.stores[HUB]));
        assert_eq!(count_decompressed(&network.stores[device], &[b"superseded value".to_vec()]), 0);
    }
    [speaker, LAPTOP].into_iter().for_each(|device| network.sync_cloud(device));
    assert!(list_values(&network.stores[LAPTOP]) == list_values(&network.stores[speaker]));
}

#[test]
fn catch_up_in_parts_fails_once_another_sender_has_discarded_its_parts() {
    let (mut network, tablet) = (build_hub_with_positioned_relay(), 4);
    let connection = network.connect(tablet, Some(HUB));
    run_catch_up_in_parts(&mut network, connection, tablet, 2).unwrap();
    network.sync_cloud(tablet);
    assert_eq!(count_required_parts(&network, tablet), 0);
    let error = run_catch_up_in_parts(&mut network, connection, tablet, u64::MAX).unwrap_err();
    assert!(error.to_string().contains("another sender took over"), "{error}");
    network.try_sync(tablet, Some(HUB)).unwrap();
    assert!(list_values(&network.stores[tablet]) == list_values(&network.stores[HUB]));
}

fn check_catch_up_from_hub_with_relay(is_relay_first: bool) {
    let (mut network, [watch, tablet, speaker]) = (Network::new(6), [3, 4, 5]);
    if is_relay_first {
        // A hub without a log would get the watch's writes as a catch-up.
        network.stores[HUB].put("first", "value").unwrap();
        network.sync_cloud(HUB);
    }
    (0..14).for_each(|index| _ = network.stores[HUB].put(&format!("memory/{index}"), vec![1; 1_000_000]).unwrap());
    network.stores[PHONE].put("rule", "superseded value").unwrap();
    network.stores[PHONE].put("dependent", "value").unwrap();
    network.sync_cloud(PHONE);
    network.stores[PHONE].put("rule", "new").unwrap();
    if !is_relay_first {
        network.try_sync(HUB, Some(PHONE)).unwrap();
        network.sync_cloud(LAPTOP);
    }
    ["superseded value", "new"].into_iter().for_each(|value| _ = network.stores[LAPTOP].put("seat", value).unwrap());
    [LAPTOP, HUB].into_iter().for_each(|peer| network.try_sync(watch, Some(peer)).map(drop).unwrap());
    if is_relay_first {
        network.try_sync(speaker, Some(PHONE)).unwrap();
        network.try_sync(HUB, Some(speaker)).unwrap();
    }

    let connection = network.connect(tablet, Some(HUB));
    while network.run_step(connection, 0, 1).unwrap() | network.run_step(connection, 1, 1).unwrap() {
        let [has_rule, has_dependent] =
            ["rule", "dependent"].map(|key| !network.stores[tablet].get(key).unwrap().item.is_absent());
        assert!(has_rule || !has_dependent, "a write is visible without the rule on which it depends");
    }
    assert!(list_values(&network.stores[tablet]) == list_values(&network.stores[HUB]));
    assert_eq!(count_decompressed(&network.stores[tablet], &[b"superseded value".to_vec()]), 0);
}

#[test]
fn peer_whose_large_backlog_precedes_its_first_catch_up_serves_a_catch_up_with_the_dependencies_of_its_required_writes()
{
    let (mut network, tablet) = (Network::new(4), 3);
    network.stores[HUB].put("dependency", "saved by the hub").unwrap();
    let batch = network.stores[HUB].write(|transaction| Ok(transaction.read_unpositioned(&Default::default(), 1)?));
    (0..14).for_each(|index| _ = network.stores[HUB].put(&format!("memory/{index}"), vec![1; 1_000_000]).unwrap());
    network.stores[LAPTOP].put("rule", "superseded value").unwrap();
    network.sync_cloud(LAPTOP);
    network.stores[LAPTOP].write(|transaction| Ok(transaction.apply_unpositioned(&batch.unwrap().unwrap())?)).unwrap();
    network.stores[LAPTOP].put("rule", "new").unwrap();
    network.try_sync(HUB, Some(LAPTOP)).unwrap();

    let connection = network.connect(tablet, Some(HUB));
    while network.run_step(connection, 0, 1).unwrap() | network.run_step(connection, 1, 1).unwrap() {
        let [has_rule, has_dependency] =
            ["rule", "dependency"].map(|key| !network.stores[tablet].get(key).unwrap().item.is_absent());
        assert!(has_dependency || !has_rule, "the rule is visible without its dependency");
    }
    network.try_sync(PHONE, Some(tablet)).unwrap();
    for index in [tablet, PHONE] {
        assert!(list_values(&network.stores[index]) == list_values(&network.stores[HUB]), "replica {index}");
        assert_eq!(count_decompressed(&network.stores[index], &[b"superseded value".to_vec()]), 0);
    }
}

/// The phone's value is pending on the hub, which has deleted it.
fn delete_relayed_value(network: &mut Network, is_overwritten_first: bool) {
    network.stores[PHONE].put("door-code", "1234").unwrap();
    network.try_sync(PHONE, Some(HUB)).unwrap();
    if is_overwritten_first {
        network.stores[HUB].get("door-code").unwrap();
        network.stores[HUB].put("door-code", "5678").unwrap();
    }
    network.stores[HUB].delete("door-code").unwrap();
}

#[test]
fn peer_refuses_a_new_device_until_the_cloud_has_a_value_that_another_device_deleted() {
    for is_overwritten_first in [false, true] {
        let (mut network, tablet) = (Network::new(4), 3);
        network.enroll_devices();
        [PHONE, HUB].into_iter().for_each(|index| network.sync_cloud(index));
        delete_relayed_value(&mut network, is_overwritten_first);
        let get_knowledge = |store: &Store| store.read(|transaction| Ok(transaction.get_knowledge()?)).unwrap();
        let expected = get_knowledge(&network.stores[tablet]);
        let error = network.try_sync(tablet, Some(HUB)).unwrap_err();
        assert!(error.to_string().contains("sync the device that has it with the cloud first"), "{error}");
        assert_eq!(get_knowledge(&network.stores[tablet]), expected);

        network.sync_cloud(HUB);
        network.try_sync(tablet, Some(HUB)).unwrap();
        assert!(network.stores[tablet].get("door-code").unwrap().item.is_absent());
        let records = network.stores[tablet].read(|transaction| Ok(transaction.read_records(0, usize::MAX)?)).unwrap();
        let mut headers = records.iter().flat_map(|record| record.batch.iter_entries()).map(|entry| entry.header);
        assert!(!headers.any(|header| header.key == "door-code" && header.operation == Operation::Put));
    }
}

#[test]
fn value_that_a_removed_device_deleted_survives_if_only_a_relay_uploads_both_writes() {
    let (mut network, tablet) = (Network::new(4), 3);
    network.enroll_devices();
    [PHONE, HUB].into_iter().for_each(|index| network.sync_cloud(index));
    network.stores[HUB].put("seat", "aisle").unwrap();
    network.try_sync(tablet, Some(HUB)).unwrap();
    delete_relayed_value(&mut network, false);
    network.try_sync(tablet, Some(HUB)).unwrap();
    network.remove_device(HUB);
    [tablet, LAPTOP].into_iter().for_each(|index| network.sync_cloud(index));
    let item = network.stores[LAPTOP].get("door-code").unwrap().item;
    assert!(item.is_conflict() && item.iter_values().eq(["1234"]), "{item:?}");
}

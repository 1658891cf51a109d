//! What devices give back to a cloud that was restored from a backup.

use homestate::{Store, Write};
use homestate_core::system::is_reupload_running;
use homestate_core::{memory_log::MemoryLog, view::ItemView};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    network::Network,
    scenarios::{HUB, LAPTOP, PHONE, assert_values_everywhere, generate_value},
};

const LARGE_ITEM_COUNT: usize = 70;
const LARGE_VALUE_BYTES: usize = 200_000;

/// Restores a cloud that loses 14 MB which only the laptop holds. Each large item depends on a
/// version of `count`, of which only the last is left, at the end of the laptop's log.
fn build_large_loss() -> Network {
    let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
    network.sync_all();
    let backup = network.log.clone();
    for index in 1..=LARGE_ITEM_COUNT {
        let item = Write::put(format!("large/{index}"), generate_value(&mut random, LARGE_VALUE_BYTES));
        network.stores[LAPTOP].save_transaction(&[item, Write::put("count", index.to_string())]).unwrap();
    }
    network.sync_cloud(LAPTOP);
    network.stores[LAPTOP].compact().unwrap();
    network.restart_cloud(Some(backup));
    network.coverage = Default::default();
    network
}

fn is_loss_visible(store: &Store) -> bool {
    let is_present = |key| !store.get(key).unwrap().item.is_absent();
    assert_eq!(is_present("large/1"), is_present("count"), "a write is visible without its dependency");
    is_present("count")
}

pub fn run_exchange(network: &mut Network, connection: usize) {
    (0..2).for_each(|side| _ = network.run_step(connection, side, 1).unwrap());
}

/// Uploads from the laptop until `byte_count` bytes were sent, and disconnects it.
fn upload_partially(network: &mut Network, byte_count: u64) {
    let connection = network.connect(LAPTOP, None);
    while network.coverage.delivered_bytes < byte_count {
        run_exchange(network, connection);
    }
    network.disconnect(connection);
}

fn count_upload_items(log: &mut MemoryLog) -> usize {
    log.list_items("\0upload/", None, usize::MAX).unwrap().len()
}

/// Makes the cloud purge its tombstones, and `index` drop them.
pub fn purge_tombstones(network: &mut Network, index: usize) {
    network.log.retained_tombstone_count = Some(0);
    (0..2).for_each(|_| network.sync_cloud(index));
    network.log.retained_tombstone_count = None;
    network.stores[index].compact().unwrap();
}

#[test]
fn a_restored_cloud_gets_back_writes_and_deletes_that_devices_have_compacted() {
    let mut network = Network::new(3);
    network.stores[LAPTOP].save_transaction(&[Write::put("a", "1"), Write::put("b", "1")]).unwrap();
    network.sync_all();
    let backup = network.log.clone();
    for value in ["2", "3"] {
        network.stores[LAPTOP].save_transaction(&[Write::put("a", value), Write::put("b", value)]).unwrap();
    }
    network.stores[LAPTOP].delete("b").unwrap();
    network.sync_cloud(LAPTOP);
    network.stores[LAPTOP].compact().unwrap();
    network.restart_cloud(Some(backup));
    network.sync_all();
    assert_values_everywhere(&network, "a", &["3"]);
    assert_values_everywhere(&network, "b", &[]);
}

#[test]
fn a_catch_up_that_omitted_a_write_for_a_lost_successor_is_not_resumed() {
    let mut network = Network::new(2);
    network.log.max_read_bytes = Some(1);
    network.sync_all();
    let put_from_laptop = |network: &mut Network, key: &str, value: &str| {
        network.stores[LAPTOP].put(key, value).unwrap();
        network.sync_cloud(LAPTOP);
    };
    ["overwritten", "a", "b", "c"].into_iter().for_each(|key| put_from_laptop(&mut network, key, "old"));
    let (cloud_backup, laptop_backup) = (network.log.clone(), network.copy_store(LAPTOP));
    put_from_laptop(&mut network, "overwritten", "lost");
    network.log.compact().unwrap();
    let connection = network.connect(PHONE, None);
    while network.stores[PHONE].get_status().unwrap().staged_position.is_none() {
        run_exchange(&mut network, connection);
    }
    network.restart_cloud(Some(cloud_backup));
    network.replace_store(LAPTOP, laptop_backup);
    ["d", "e"].into_iter().for_each(|key| put_from_laptop(&mut network, key, "new"));
    network.sync_all();
    assert_values_everywhere(&network, "overwritten", &["old"]);
}

#[test]
fn a_large_reupload_becomes_visible_at_once_and_is_appended_in_small_entries() {
    let mut network = build_large_loss();
    let connections = [PHONE, LAPTOP].map(|index| network.connect(index, None));
    while !is_loss_visible(&network.stores[PHONE]) {
        connections.into_iter().for_each(|connection| run_exchange(&mut network, connection));
        let log = &mut network.log;
        let [has_first, has_last] = ["large/1", "count"].map(|key| !log.get_item(key).unwrap().is_absent());
        assert!(has_first == has_last || is_reupload_running(log).unwrap());
    }
    assert_eq!(network.stores[PHONE].list("large/").unwrap().items.len(), LARGE_ITEM_COUNT);
    assert!(network.coverage.max_append_bytes < 2 << 20, "{:?}", network.coverage);
    assert!(network.coverage.keepalive_count >= 14, "the sessions were silent: {:?}", network.coverage);
    // Once up and once down: the phone does not receive the private copy.
    assert!(network.coverage.delivered_bytes < 29_000_000, "{:?}", network.coverage);
    assert_eq!(count_upload_items(&mut network.log), 0);
}

#[test]
fn an_interrupted_reupload_blocks_nothing_and_resumes() {
    let mut network = build_large_loss();
    upload_partially(&mut network, 13_500_000);
    network.restart_cloud(None);
    network.stores[PHONE].put("meanwhile", "1").unwrap();
    network.sync_cloud(PHONE);
    assert!(!is_loss_visible(&network.stores[PHONE]));

    network.coverage.delivered_bytes = 0;
    network.sync_cloud(LAPTOP);
    assert!(network.coverage.delivered_bytes < 2_000_000, "{:?}", network.coverage);
    network.sync_all();
    assert_values_everywhere(&network, "meanwhile", &["1"]);
    assert_eq!(network.stores[PHONE].list("large/").unwrap().items.len(), LARGE_ITEM_COUNT);
}

#[test]
fn a_new_leader_finishes_a_reupload_without_the_device() {
    let mut network = build_large_loss();
    let connection = network.connect(LAPTOP, None);
    while network.log.get_item("large/1").unwrap().is_absent() {
        run_exchange(&mut network, connection);
    }
    assert!(network.log.get_item("count").unwrap().is_absent());
    network.log.compact().unwrap();
    network.restart_cloud(None);
    network.sync_cloud(PHONE);
    assert!(is_loss_visible(&network.stores[PHONE]));
}

#[test]
fn a_copy_that_has_seen_less_does_not_complete_the_upload_of_the_original() {
    let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
    network.sync_all();
    let backup = network.log.clone();
    network.stores[LAPTOP].put("shared", "1").unwrap();
    network.sync_cloud(LAPTOP);
    let copy = network.copy_store(LAPTOP);
    for index in 1..=10 {
        let item = Write::put(format!("large/{index}"), generate_value(&mut random, LARGE_VALUE_BYTES));
        network.stores[LAPTOP].save_transaction(&[item, Write::put("count", index.to_string())]).unwrap();
    }
    network.sync_cloud(LAPTOP);
    network.restart_cloud(Some(backup));
    network.coverage.delivered_bytes = 0;
    upload_partially(&mut network, 1_000_000);
    assert!(count_upload_items(&mut network.log) > 0);

    network.stores.push(copy);
    network.sync_cloud(2);
    network.sync_cloud(PHONE);
    assert!(!is_loss_visible(&network.stores[PHONE]));
    assert_eq!(count_upload_items(&mut network.log), 0);
    network.sync_all();
    assert_values_everywhere(&network, "count", &["10"]);
}

#[test]
fn a_delete_that_only_the_lost_log_purged_flags_the_puts_that_reached_the_restored_cloud_first() {
    for (is_delete_in_backup, is_cloud_compacted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut network = Network::new(2);
        network.stores[LAPTOP].save_transaction(&[Write::put("deleted", "old"), Write::put("edited", "old")]).unwrap();
        network.sync_all();
        let mut backup = network.log.clone();
        network.stores[LAPTOP].put("short-lived", "old").unwrap();
        network.stores[LAPTOP].save_transaction(&[Write::delete("deleted"), Write::delete("short-lived")]).unwrap();
        network.sync_cloud(LAPTOP);
        if is_delete_in_backup {
            backup = network.log.clone();
        }
        purge_tombstones(&mut network, LAPTOP);
        network.restart_cloud(Some(backup));
        for value in ["newer", "new"] {
            let writes = ["deleted", "edited", "short-lived", "inserted"].map(|key| Write::put(key, value));
            network.stores[PHONE].save_transaction(&writes).unwrap();
        }
        network.sync_cloud(PHONE);
        if is_cloud_compacted {
            network.log.compact().unwrap();
        }
        network.sync_all();

        let get_expected = |is_flagged| if is_flagged { &["deleted", "new"][..] } else { &["new"] };
        assert_values_everywhere(&network, "deleted", get_expected(true));
        assert_values_everywhere(&network, "short-lived", get_expected(true));
        // These are flagged only if nothing tells them from the other two.
        assert_values_everywhere(&network, "inserted", get_expected(!is_delete_in_backup));
        assert_values_everywhere(&network, "edited", get_expected(!is_delete_in_backup && is_cloud_compacted));
    }
}

#[test]
fn a_delete_that_only_the_lost_log_purged_flags_an_edit_that_the_rewound_device_holds() {
    for is_edit_uploaded_first in [false, true] {
        let mut network = Network::new(3);
        network.stores[LAPTOP].put("grant", "old").unwrap();
        network.sync_all();
        let backup = network.log.clone();
        network.stores[PHONE].put("grant", "edited").unwrap();
        network.try_sync(HUB, Some(PHONE)).unwrap();
        network.stores[LAPTOP].save_transaction(&[Write::delete("grant"), Write::put("other", "kept")]).unwrap();
        network.sync_cloud(LAPTOP);
        purge_tombstones(&mut network, LAPTOP);
        network.try_sync(LAPTOP, Some(HUB)).unwrap();
        network.restart_cloud(Some(backup));
        if is_edit_uploaded_first {
            network.sync_cloud(PHONE);
        }
        network.sync_all();
        assert_values_everywhere(&network, "grant", &["deleted", "edited"]);
        assert_values_everywhere(&network, "other", &["kept"]);
    }
}

#[test]
fn a_put_that_two_restores_lose_stays_flagged_if_its_concurrent_delete_is_purged() {
    for reporter in [PHONE, HUB] {
        let mut network = Network::new(3);
        network.stores[LAPTOP].put("grant", "old").unwrap();
        network.sync_all();
        let first_backup = network.log.clone();
        // The edit's read position exceeds the position that the delete gets in the second log.
        (0..50).for_each(|index| _ = network.stores[PHONE].put(&format!("filler/{index}"), "1").unwrap());
        network.sync_cloud(PHONE);
        network.stores[PHONE].put("grant", "edited").unwrap();
        network.restart_cloud(Some(first_backup));
        network.stores[LAPTOP].delete("grant").unwrap();
        network.sync_cloud(LAPTOP);
        let second_backup = network.log.clone();
        [PHONE, HUB].into_iter().for_each(|index| network.sync_cloud(index));
        network.restart_cloud(Some(second_backup));
        purge_tombstones(&mut network, LAPTOP);
        network.sync_cloud(reporter);
        network.sync_all();
        assert_values_everywhere(&network, "grant", &["deleted", "edited"]);
    }
}

#[test]
fn the_end_of_a_reupload_keeps_the_partial_message_of_another_device() {
    let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(1));
    network.sync_all();
    let backup = network.log.clone();
    network.stores[LAPTOP].put("lost", "1").unwrap();
    network.sync_cloud(LAPTOP);
    network.restart_cloud(Some(backup));
    network.stores[PHONE].put("large", generate_value(&mut random, LARGE_VALUE_BYTES)).unwrap();
    // The session stays open, so the authority has these bytes only in memory.
    let connection = network.connect(PHONE, None);
    network.connections[connection].remaining_bytes[0] = LARGE_VALUE_BYTES / 2;
    while (0..2).fold(false, |has_moved, side| has_moved | network.run_step(connection, side, usize::MAX).unwrap()) {}

    network.sync_cloud(LAPTOP);
    network.sync_cloud(PHONE);
    assert_eq!(network.coverage.remainder_count, 1);
}

#[test]
fn device_finds_the_fork_in_sessions_that_are_shorter_than_the_list_of_epochs() {
    let write_in_new_epochs = |network: &mut Network, epoch_count: usize| {
        for index in 0..epoch_count {
            network.restart_cloud(None);
            network.stores[LAPTOP].put("counter", index.to_string()).unwrap();
            network.sync_cloud(LAPTOP);
        }
    };
    let mut network = Network::new(2);
    write_in_new_epochs(&mut network, 600);
    let backup = network.log.clone();
    (0..200).for_each(|index| _ = network.stores[PHONE].put("rule", index.to_string()).unwrap());
    network.sync_cloud(PHONE);
    network.restart_cloud(Some(backup));
    // The device shares none of the epochs in the first answer.
    write_in_new_epochs(&mut network, 100);
    crate::resumption::run_limited_sessions(&mut network, PHONE, None, 2_000, |_, _| {});
    assert_eq!(network.coverage.rewind_count, 2);
    assert!(network.log.get_item("rule").unwrap().iter_values().eq(["199"]));
    assert!(network.stores[PHONE].get("counter").unwrap().item.iter_values().eq(["99"]));
}

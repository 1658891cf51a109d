//! Sessions that end after a few kilobytes still deliver everything, and send little twice.

use homestate::{RandomSource, SeededRandom, Store, Write};
use homestate_core::view::ItemView;

use crate::network::Network;

const SESSION_BYTES: usize = 20_000;

pub fn generate_value(seed: u64, byte_count: usize) -> Vec<u8> {
    let random = SeededRandom::new(seed);
    std::iter::repeat_with(|| random.generate_u64().to_le_bytes()).flatten().take(byte_count).collect()
}

/// Each saves about 1 MiB that does not compress, in one indivisible message or several.
const BACKLOGS: [fn(&Store); 4] = [
    |store| _ = store.put("value", generate_value(1, 1 << 20)).unwrap(),
    |store| {
        let writes = (0..4000).map(|index| Write::put(format!("transaction/{index}"), generate_value(index, 256)));
        store.save_transaction(&writes.collect::<Vec<_>>()).unwrap();
    },
    |store| (0..2000).for_each(|index| _ = store.put(&format!("small/{index}"), generate_value(index, 512)).unwrap()),
    |store| {
        (0..1500).for_each(|index| _ = store.put(&format!("hot/{}", index % 500), generate_value(index, 2048)).unwrap())
    },
];

pub fn list_values(store: &Store) -> Vec<(String, Vec<bytes::Bytes>)> {
    let items = store.list("").unwrap().items.into_iter().filter(|item| !item.key.starts_with("noise"));
    items.map(|item| (item.key.clone(), item.iter_values().cloned().collect())).collect()
}

/// Returns the bytes that one unlimited session delivers.
fn measure_session(network: &mut Network, index: usize, peer: Option<usize>) -> usize {
    let initial_bytes = network.coverage.frame_bytes;
    network.try_sync(index, peer).unwrap();
    network.coverage.frame_bytes - initial_bytes
}

/// Runs short sessions until one synchronizes, and returns the bytes that they delivered.
fn run_short_sessions(
    network: &mut Network,
    index: usize,
    peer: Option<usize>,
    between_sessions: impl FnMut(&mut Network, u64),
) -> usize {
    run_limited_sessions(network, index, peer, SESSION_BYTES, between_sessions)
}

/// As [`run_short_sessions`], with `session_bytes` in each direction.
pub fn run_limited_sessions(
    network: &mut Network,
    index: usize,
    peer: Option<usize>,
    session_bytes: usize,
    mut between_sessions: impl FnMut(&mut Network, u64),
) -> usize {
    let mut delivered_bytes = 0;
    for session_index in 0..500 {
        let (initial_bytes, connection) = (network.coverage.frame_bytes, network.connect(index, peer));
        network.connections[connection].remaining_bytes = [session_bytes; 2];
        while network.run_step(connection, 0, usize::MAX).unwrap()
            | network.run_step(connection, 1, usize::MAX).unwrap()
        {}
        let is_synchronized = network.connections[connection].is_synchronized;
        network.disconnect(connection);
        network.run_rounds();
        delivered_bytes += network.coverage.frame_bytes - initial_bytes;
        if is_synchronized {
            return delivered_bytes;
        }
        between_sessions(network, session_index);
    }
    panic!("500 sessions of {session_bytes} bytes did not synchronize replica {index} with {peer:?}");
}

#[track_caller]
fn assert_no_repetition(delivered_bytes: usize, expected_bytes: usize) {
    assert!(delivered_bytes * 10 < expected_bytes * 11, "delivered {delivered_bytes} bytes for {expected_bytes}");
}

#[test]
fn upload_resumes_on_each_new_leader_while_the_device_keeps_writing() {
    // Replica 1 has a short round trip, so that its messages are not packed.
    for (save_backlog, index) in BACKLOGS.into_iter().flat_map(|backlog| [(backlog, 0), (backlog, 1)]) {
        let [mut reference, mut network] = [0; 2].map(|_| Network::new(3));
        [&reference, &network].iter().for_each(|network| save_backlog(&network.stores[index]));
        let delivered_bytes = run_short_sessions(&mut network, index, None, |network, session_index| {
            network.stores[index].put("noise", session_index.to_string()).unwrap();
            network.restart_cloud(None);
        });
        assert_no_repetition(delivered_bytes, measure_session(&mut reference, index, None));
        network.sync_all();
        assert_eq!(list_values(&network.stores[2]), list_values(&reference.stores[index]));
        assert_eq!(network.log.list_items("\0partial", None, 1).unwrap(), []);
    }
}

#[test]
fn download_resumes_while_the_household_keeps_writing() {
    for (save_backlog, index) in BACKLOGS.into_iter().flat_map(|backlog| [(backlog, 0), (backlog, 1)]) {
        let mut network = Network::new(4);
        save_backlog(&network.stores[2]);
        network.sync_cloud(2);
        let expected_bytes = measure_session(&mut network, 3, None);
        let delivered_bytes = run_short_sessions(&mut network, index, None, |network, session_index| {
            network.stores[2].put("noise", session_index.to_string()).unwrap();
            network.sync_cloud(2);
        });
        assert_no_repetition(delivered_bytes, expected_bytes);
        assert_eq!(list_values(&network.stores[index]), list_values(&network.stores[2]));
        assert_eq!(network.stores[index].read(|transaction| transaction.count_documents("partial/")).unwrap(), 0);
    }
}

#[test]
fn peers_resume_pending_writes_and_the_log_in_both_directions() {
    for (save_backlog, has_positions) in BACKLOGS.into_iter().flat_map(|backlog| [(backlog, false), (backlog, true)]) {
        let mut network = Network::new(4);
        save_backlog(&network.stores[0]);
        if has_positions {
            network.sync_cloud(0);
        }
        let expected_bytes = measure_session(&mut network, 3, Some(0));
        for (index, peer) in [(1, 0), (0, 2)] {
            let delivered_bytes = run_short_sessions(&mut network, index, Some(peer), |_, _| {});
            assert_no_repetition(delivered_bytes, expected_bytes);
            assert_eq!(list_values(&network.stores[index]), list_values(&network.stores[peer]));
        }
    }
}

#[test]
fn catch_up_of_live_writes_ends_while_they_are_being_superseded() {
    let mut network = Network::new(2);
    network.log.omits_superseded = true;
    let build_write = |index, seed| Write::put(format!("note/{index}"), generate_value(seed + index, 300));
    for seed in [0, 10_000, 20_000, 30_000] {
        network.stores[1]
            .save_transaction(&(0..2000).map(|index| build_write(index, seed)).collect::<Vec<_>>())
            .unwrap();
        network.sync_cloud(1);
    }
    let delivered_bytes = run_short_sessions(&mut network, 0, None, |network, session_index| {
        network.stores[1].save_write(build_write(session_index * 331 % 2000, 40_000)).unwrap();
        network.sync_cloud(1);
    });
    assert!(network.coverage.staged_chunk_count > 0);
    assert!(delivered_bytes < 2000 * 300 * 3 / 2, "{delivered_bytes}");
    network.sync_cloud(0);
    assert_eq!(list_values(&network.stores[0]), list_values(&network.stores[1]));
}

#[test]
fn prefix_of_another_message_is_discarded() {
    let mut network = Network::new(2);
    let original = network.copy_store(0);
    network.stores[0].put("lost", generate_value(1, 100_000)).unwrap();
    let connection = network.connect(0, None);
    network.connections[connection].remaining_bytes = [SESSION_BYTES; 2];
    while network.run_step(connection, 0, usize::MAX).unwrap() | network.run_step(connection, 1, usize::MAX).unwrap() {}
    network.replace_store(0, original);
    network.run_rounds();
    assert_ne!(network.log.list_items("\0partial", None, 1).unwrap(), []);

    network.stores[0].put("kept", generate_value(2, 100_000)).unwrap();
    network.sync_all();
    assert_eq!(list_values(&network.stores[1]), [("kept".to_owned(), vec![generate_value(2, 100_000).into()])]);
    assert_eq!(network.log.list_items("\0partial", None, 1).unwrap(), []);
}

#[test]
fn last_bytes_of_a_silently_ended_session_do_not_undo_later_progress() {
    for peer in [None, Some(1)] {
        let mut network = Network::new(2);
        BACKLOGS[0](&network.stores[0]);
        let connection = network.connect(0, peer);
        network.connections[connection].remaining_bytes = [SESSION_BYTES; 2];
        network.withholds_last_preview = true;
        while network.run_step(connection, 0, usize::MAX).unwrap()
            | network.run_step(connection, 1, usize::MAX).unwrap()
        {}
        let mut abandoned = Some(network.connections.remove(connection));
        let last_preview = network.withheld_preview.take().unwrap();
        network.withholds_last_preview = false;
        let delivered_bytes = run_short_sessions(&mut network, 0, peer, |network, session_index| {
            if let Some(connection) = abandoned.take_if(|_| session_index == 30) {
                network.time_out(connection, last_preview.clone());
            }
        });
        assert!(abandoned.is_none());
        assert_no_repetition(delivered_bytes, 1 << 20);
    }
}

#[test]
fn catch_up_end_that_exceeds_a_session_resumes_while_the_log_changes() {
    const KEY_COUNT: u64 = 20_000;
    let build_write = |index: u64, value: u64| Write::put(format!("note/{index:05}"), value.to_string());
    for (peer, compaction_interval) in [(None, u64::MAX), (None, 3), (Some(1), u64::MAX), (Some(1), 3)] {
        let mut network = Network::new(2);
        // Every other write is superseded, so the bitmap has one bit per position.
        for (value, step) in [(0, 1), (1, 2)] {
            let writes: Vec<Write> = (0..KEY_COUNT).step_by(step).map(|index| build_write(index, value)).collect();
            network.stores[1].save_transaction(&writes).unwrap();
            network.sync_cloud(1);
        }
        let is_staged = |network: &Network| network.stores[0].get_status().unwrap().staged_position.is_some();
        let mut session_count = 0;
        while session_count == 0 || is_staged(&network) {
            session_count += 1;
            assert!(session_count < 200, "the catch-up from {peer:?} does not end");
            let (connection, initial_count) = (network.connect(0, peer), network.coverage.catch_up_end_count);
            let is_near_end = network.stores[0].get_status().unwrap().staged_position >= Some(KEY_COUNT * 3 / 2);
            network.connections[connection].remaining_bytes = [if is_near_end { 1500 } else { usize::MAX }; 2];
            while network.run_step(connection, 0, usize::MAX).unwrap()
                | network.run_step(connection, 1, usize::MAX).unwrap()
                && (is_near_end || network.coverage.catch_up_end_count == initial_count)
            {}
            network.restart_cloud(None);
            network.disconnect_matching(|_| true);
            network.stores[1].save_write(build_write(session_count * 2 + 1, 2)).unwrap();
            network.sync_cloud(1);
            if session_count % compaction_interval == 0 {
                network.log.compact().unwrap();
                network.stores[1].compact().unwrap();
            }
        }
        assert!(session_count > 5, "{session_count}");
        let values = list_values(&network.stores[0]);
        assert!(values.len() as u64 == KEY_COUNT && values.iter().all(|(_, values)| values.len() == 1));
        network.try_sync(0, peer).unwrap();
        assert!(list_values(&network.stores[0]) == list_values(&network.stores[1]));
    }
}

#[test]
fn paced_download_resumes_within_a_message() {
    for save_backlog in BACKLOGS {
        let mut network = Network::new(3);
        save_backlog(&network.stores[0]);
        network.sync_cloud(0);
        let expected_bytes = measure_session(&mut network, 2, None);
        network.paces_downloads = true;
        assert_no_repetition(run_short_sessions(&mut network, 1, None, |_, _| {}), expected_bytes * 103 / 100);
        assert_eq!(list_values(&network.stores[1]), list_values(&network.stores[0]));
    }
}

#[test]
fn download_resumes_after_storage_has_merged_its_records() {
    for value_bytes in [500, 1_000, 3_000] {
        let mut network = Network::new(3);
        network.stores[0].put("large", generate_value(0, 5_000)).unwrap();
        network.sync_all();
        network.stores[0].put("other", generate_value(1, 5_000)).unwrap();
        for index in 2..60_000 / value_bytes as u64 {
            network.sync_cloud(0);
            network.stores[0].put(&format!("small/{index}"), generate_value(index, value_bytes)).unwrap();
        }
        network.sync_cloud(0);
        let expected_bytes = measure_session(&mut network, 2, None);
        let delivered_bytes = run_short_sessions(&mut network, 1, None, |network, session_index| {
            network.stores[0].put("noise", session_index.to_string()).unwrap();
            network.sync_cloud(0);
            network.log.merge_records(7).unwrap();
        });
        assert_no_repetition(delivered_bytes, expected_bytes);
        assert_eq!(list_values(&network.stores[1]), list_values(&network.stores[0]));
    }
}

#[test]
fn download_behind_a_slow_upload_resumes_after_a_small_record_was_compacted() {
    let mut network = Network::new(2);
    network.stores[0].put("first", "1").unwrap();
    network.sync_all();
    for (key, byte_count) in [("large/0", 8_000), ("small", 10), ("large/1", 30_000), ("small", 20)] {
        network.stores[0].put(key, generate_value(byte_count as u64, byte_count)).unwrap();
        network.sync_cloud(0);
    }
    network.stores[1].put("upload", generate_value(1, 21_000)).unwrap();
    let delivered_bytes = run_short_sessions(&mut network, 1, None, |network, session_index| {
        if session_index == 1 {
            network.log.compact().unwrap();
        }
    });
    assert_no_repetition(delivered_bytes, 8_000 + 30_000 + 21_000);
    network.sync_all();
    assert_eq!(list_values(&network.stores[1]), list_values(&network.stores[0]));
}

//! A `Hello` that is larger than a session still gets its device in.

use homestate::Write;
use homestate_core::{log::Replica, view::ItemView};

use crate::{
    erasure::stage_peer_chunk,
    network::Network,
    resumption::{generate_value, list_values, run_limited_sessions},
};

const SESSION_BYTES: usize = 2_500;
/// Their list has 5.5 KB.
const ACTOR_COUNT: u64 = 500;

/// Writes from a new process, and so under a new actor.
fn put_after_restart(network: &mut Network, index: usize, key: &str, seed: u64) {
    let store = network.copy_store(index);
    network.replace_store(index, store);
    network.stores[index].put(key, generate_value(seed, 50)).unwrap();
}

fn count_manifests(network: &Network, index: usize) -> u64 {
    network.stores[index].read(|transaction| transaction.count_documents("manifest")).unwrap()
}

#[test]
fn backlog_of_many_processes_crosses_in_sessions_that_are_shorter_than_its_hello() {
    for peer in [None, Some(1)] {
        let mut network = Network::new(2);
        network.sync_all();
        (0..ACTOR_COUNT).for_each(|seed| put_after_restart(&mut network, 0, &format!("note/{seed}"), seed));
        let delivered_bytes = run_limited_sessions(&mut network, 0, peer, SESSION_BYTES, |network, session_index| {
            put_after_restart(network, 0, "noise", session_index);
            network.restart_cloud(None);
        });
        assert!(delivered_bytes < ACTOR_COUNT as usize * 250, "{delivered_bytes}");
        if peer.is_none() {
            network.sync_cloud(1);
        }
        assert_eq!(list_values(&network.stores[1]), list_values(&network.stores[0]));

        network.sync_all();
        network.try_sync(0, Some(1)).unwrap();
        assert_eq!([0, 1].map(|index| count_manifests(&network, index)), [0, 0]);
        assert_eq!(network.log.list_items("\0partial", None, 1).unwrap(), []);
    }
}

#[test]
fn reupload_ends_in_sessions_that_are_shorter_than_its_actor_table_and_its_bitmap() {
    const KEY_COUNT: u64 = 30_000;
    let build_write = |index: u64, value: u64| Write::put(format!("note/{index:05}"), value.to_string());
    let mut network = Network::new(2);
    // Every other write is superseded, so each bitmap has one bit per write.
    for (value, step) in [(0, 1), (1, 2)] {
        let writes: Vec<Write> = (0..KEY_COUNT).step_by(step).map(|index| build_write(index, value)).collect();
        network.stores[0].save_transaction(&writes).unwrap();
        network.sync_all();
    }
    let backup = network.log.clone();
    for seed in 0..ACTOR_COUNT {
        put_after_restart(&mut network, 0, &format!("lost/{seed}"), seed);
    }
    network.sync_cloud(0);
    network.sync_cloud(0);
    network.restart_cloud(Some(backup));

    run_limited_sessions(&mut network, 0, None, SESSION_BYTES, |network, session_index| {
        network.stores[0].put("noise", session_index.to_string()).unwrap();
        network.restart_cloud(None);
    });
    assert_eq!(network.coverage.rewind_count, 1);
    network.sync_all();
    assert_eq!(network.stores[1].list("lost/").unwrap().items.len() as u64, ACTOR_COUNT);
    assert!(list_values(&network.stores[1]) == list_values(&network.stores[0]));
    assert_eq!(count_manifests(&network, 0), 0);
}

#[test]
fn staged_catch_up_ends_in_sessions_that_are_shorter_than_its_required_writes() {
    for peer in [None, Some(0)] {
        let mut network = Network::new(2);
        (0..20).for_each(|seed| _ = network.stores[0].put(&format!("old/{seed}"), generate_value(seed, 500)).unwrap());
        network.sync_cloud(0);
        (0..ACTOR_COUNT).for_each(|seed| put_after_restart(&mut network, 0, "old/0", seed));
        stage_peer_chunk(&mut network, 1, 0);
        let required = network.stores[1].write(|transaction| Ok(transaction.get_staged_required_writes()?)).unwrap();
        assert_eq!(required.iter().count() as u64, ACTOR_COUNT);

        run_limited_sessions(&mut network, 1, peer, SESSION_BYTES, |_, _| {});
        assert_eq!(list_values(&network.stores[1]).len(), 20);
        network.sync_all();
        assert_eq!(list_values(&network.stores[1]), list_values(&network.stores[0]));
    }
}

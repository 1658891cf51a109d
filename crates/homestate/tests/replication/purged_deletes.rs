//! A purge hides no delete from a write that names no read.

use homestate::Store;
use homestate_core::view::ItemView;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::network::Network;

const STORE_COUNT: usize = 3;
const GATEWAY: usize = STORE_COUNT - 1;
const STEP_COUNT: usize = 8;
const SEED_COUNT: u64 = 500;

/// Returns whether one item has a put beside a delete, on each store after each step of the trace of `seed`.
fn run_trace(seed: u64, retained_tombstone_count: Option<usize>) -> Vec<bool> {
    let (mut network, mut random) = (Network::new(STORE_COUNT), StdRng::seed_from_u64(seed));
    network.log.retained_tombstone_count = retained_tombstone_count;
    network.stores[0].put("note", "first").unwrap();
    network.sync_all();
    let mut flags = Vec::new();
    for step in 0..STEP_COUNT {
        let index = random.random_range(0..STORE_COUNT);
        // Only the last store reaches the cloud, so the others keep their puts while they learn of a purge.
        match random.random_range(0..10) {
            0..3 => _ = network.stores[index].put("note", step.to_string()).unwrap(),
            3 => _ = network.stores[index].get("note").unwrap(),
            4 => network.stores[index].compact().unwrap(),
            5 => network.try_sync(0, Some(1)).unwrap(),
            6..8 => network.try_sync(index % GATEWAY, Some(GATEWAY)).unwrap(),
            _ => {
                network.stores[GATEWAY].delete("note").unwrap();
                (0..2).for_each(|_| network.sync_cloud(GATEWAY));
                network.stores[GATEWAY].compact().unwrap();
            }
        }
        flags.extend(network.stores.iter().map(has_flagged_put));
    }
    network.sync_all();
    flags.extend(network.stores.iter().map(has_flagged_put));
    flags
}

/// Unlike `Store::get`, it does not count as a read of the store's caller.
fn has_flagged_put(store: &Store) -> bool {
    let item = store.read(|view| Ok(view.get_item("note")?)).unwrap();
    !item.is_absent() && item.versions.iter().any(|live| live.value.is_none())
}

#[test]
fn item_that_conflicts_with_a_delete_does_so_too_if_tombstones_are_purged() {
    let mut conflict_count = 0;
    for seed in 0..SEED_COUNT {
        let [kept, purged] = [None, Some(0)].map(|count| run_trace(seed, count));
        conflict_count += u64::from(kept.contains(&true));
        let missed_index = kept.iter().zip(&purged).position(|(is_expected, is_flagged)| *is_expected && !is_flagged);
        assert_eq!(missed_index, None, "seed {seed} hides a delete");
    }
    assert!(conflict_count >= SEED_COUNT / 10, "only {conflict_count} traces have a conflict");
}

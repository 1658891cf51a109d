//! A staged catch-up ends although two senders offer it and neither can resume the other's.

use crate::{network::Network, resumption::generate_value};

const HUB: usize = 0;
const WATCH: usize = 1;
const SENDERS: [Option<usize>; 2] = [Some(HUB), None];

/// The hub has a pending overwrite and lacks the cloud's last write. A catch-up takes about 12 chunks.
fn build_network() -> Network {
    let mut network = Network::new(3);
    for index in 0..30 {
        network.stores[HUB].put(&format!("memory/{index}"), generate_value(index, 100_000)).unwrap();
        network.sync_cloud(HUB);
    }
    network.stores[HUB].put("memory/0", "first overwrite").unwrap();
    network.sync_cloud(HUB);
    network.stores[HUB].put("memory/1", "second overwrite").unwrap();
    network.stores[2].put("rule", "never").unwrap();
    network.sync_cloud(2);
    network
}

fn is_caught_up(network: &Network) -> bool {
    !network.stores[WATCH].get("memory/29").unwrap().item.is_absent()
}

/// Runs `step_count` steps of the watch's session with `sender`, which starts if there is none and ends at an error.
fn run_steps(network: &mut Network, sender: Option<usize>, step_count: usize) {
    let existing = (0..network.connections.len()).find(|index| network.get_replicas(*index) == [Some(WATCH), sender]);
    let connection = existing.unwrap_or_else(|| network.connect(WATCH, sender));
    _ = (0..2 * step_count).try_for_each(|index| network.run_step(connection, index % 2, usize::MAX).map(drop));
}

#[test]
fn catch_up_ends_while_both_senders_are_connected() {
    let mut network = build_network();
    run_steps(&mut network, Some(HUB), 6);
    for _ in 0..60 {
        SENDERS.into_iter().for_each(|sender| run_steps(&mut network, sender, 1));
    }
    assert!(is_caught_up(&network));
}

#[test]
fn catch_up_ends_over_alternating_short_sessions() {
    let mut network = build_network();
    for sender in SENDERS.into_iter().cycle().take(40) {
        run_steps(&mut network, sender, 6);
        network.disconnect_matching(|_| true);
    }
    assert!(is_caught_up(&network));
}

#[test]
fn peer_takes_over_again_once_the_cloud_stays_away() {
    let mut network = build_network();
    for sender in SENDERS.into_iter().cycle().take(4) {
        run_steps(&mut network, sender, 6);
        network.disconnect_matching(|_| true);
    }
    let error = network.try_sync(WATCH, Some(HUB)).unwrap_err();
    assert!(error.to_string().contains("another sender took over"), "{error}");
    network.try_sync(WATCH, Some(HUB)).unwrap();
    assert!(is_caught_up(&network));
}

//! Leadership leaves a node whose network is slow, lossy or cut, and hints follow a failover.

use homestate_consensus::{
    ClusterChange, NodeId, Options, Priority,
    node::Request,
    simulation::{World, build_node_info},
};

const SHARD_COUNT: u32 = 24;

fn list_leaders(world: &World) -> Vec<(NodeId, u64)> {
    (0..SHARD_COUNT).map(|shard| world.get_leader(shard)).map(|leader| (leader.node, leader.term)).collect()
}

/// Checks that `unhealthy` nodes lead nothing after `handover_ms`, that no leader changes after that, and that the original
/// leaders return from `return_ms` after the fault.
fn check_handover(unhealthy: &[NodeId], [handover_ms, return_ms]: [u64; 2], start_fault: impl FnOnce(&mut World)) {
    let mut world = World::start(1, 6, SHARD_COUNT, Options::default());
    let list_nodes = |world: &World| list_leaders(world).into_iter().map(|(node, _)| node).collect::<Vec<_>>();
    let original = list_nodes(&world);
    start_fault(&mut world);
    world.run_for(handover_ms);
    let leaders = list_leaders(&world);
    assert!(leaders.iter().all(|(node, _)| !unhealthy.contains(node)), "{leaders:?}");
    assert!((0..SHARD_COUNT).all(|shard| world.commit_entry(shard, 8) < 20));
    world.run_for(30_000);
    assert_eq!(list_leaders(&world), leaders);

    world.network = Default::default();
    world.run_for(return_ms);
    world.wait_until_settled();
    assert_eq!(list_nodes(&world), original);
}

#[test]
fn leadership_leaves_a_zone_whose_packets_are_delayed() {
    check_handover(&[1, 4], [3_000, 2_000], |world| world.network.node_delays_ms.extend([(1, 200), (4, 200)]));
}

#[test]
fn leadership_moves_to_the_zone_that_reaches_both_ends_of_a_cut_link() {
    check_handover(&[1, 2, 4, 5], [3_000, 2_000], |world| {
        let links = [1, 4].into_iter().flat_map(|left| [2, 5].map(|right| [(left, right), (right, left)]));
        world.network.blocked.extend(links.flatten());
    });
}

#[test]
fn leadership_leaves_a_node_that_is_cut_in_one_direction() {
    for is_inbound in [false, true] {
        let get_link = |peer| if is_inbound { (peer, 1) } else { (1, peer) };
        check_handover(&[1], [3_000, 2_000], |world| world.network.blocked.extend((2..=6).map(get_link)));
    }
}

#[test]
fn leadership_leaves_a_node_whose_packets_are_lost_or_retransmitted() {
    for (loss_share, retransmission_delay_ms) in [(0.2, None), (0.5, None), (0.2, Some(200))] {
        check_handover(&[1], [10_000, 12_000], |world| {
            world.network.node_loss_shares.insert(1, loss_share);
            world.network.retransmission_delay_ms = retransmission_delay_ms;
        });
    }
}

#[test]
fn node_that_has_become_slow_or_lossy_regains_no_shard() {
    for (seed, delay_ms) in (0..4).flat_map(|seed| [0, 200, 400, 800].map(|delay_ms| (seed, delay_ms))) {
        let mut world = World::start(seed, 6, SHARD_COUNT, Options::default());
        world.run_for(10_000);
        world.network.node_delays_ms.insert(1, delay_ms);
        world.network.node_loss_shares.extend((delay_ms == 0).then_some((1, 0.2)));
        world.network.retransmission_delay_ms = Some(200);
        let terms: Vec<_> = list_leaders(&world).into_iter().map(|(_, term)| term).collect();
        for _ in 0..600 {
            world.run_for(50);
            let mut claims = (0..SHARD_COUNT).filter_map(|shard| Some((shard, world.get_hint(1, shard)?)));
            let regained = claims.find(|(shard, leader)| leader.node == 1 && leader.term > terms[*shard as usize]);
            assert_eq!(regained, None, "seed {seed}, delay_ms {delay_ms}, at {} ms", world.now_ms);
        }
    }
}

#[test]
fn uniformly_lossy_network_moves_no_leader() {
    for loss_share in [0.02, 0.06, 0.15] {
        let mut world = World::start(1, 6, SHARD_COUNT, Options::default());
        let original = list_leaders(&world);
        world.network.node_loss_shares.extend((1..=6).map(|node| (node, loss_share)));
        world.network.retransmission_delay_ms = Some(200);
        world.run_for(120_000);
        assert_eq!(list_leaders(&world), original, "loss_share {loss_share}");
    }
}

#[test]
fn uniformly_slow_network_or_a_dead_node_moves_no_other_leader() {
    let mut world = World::start(1, 6, SHARD_COUNT, Options::default());
    let original = list_leaders(&world);
    world.network.node_delays_ms.extend((1..=6).map(|node| (node, 40)));
    world.cut_power(1);
    world.run_for(20_000);
    assert!(original.into_iter().zip(list_leaders(&world)).all(|(before, after)| before == after || before.0 == 1));
}

#[test]
fn every_node_learns_that_a_paused_leader_was_replaced() {
    let mut world = World::start(1, 60, 60, Options::default());
    let paused = world.get_leader(0).node;
    let others: Vec<_> = (1..=60).filter(|node| *node != paused).collect();
    others.iter().for_each(|node| drop(world.call(*node, Request::FindLeader { shard: 0 }).unwrap()));
    world.set_paused(paused, true);
    world.run_for(800);
    // A peer of the paused node has dropped its hint, and looks the leader up when it needs one.
    let leader = world.get_leader(0);
    assert!(others.iter().all(|node| world.get_hint(*node, 0).is_none_or(|hint| hint == leader)));
}

#[test]
fn large_entry_on_a_slow_link_is_sent_once_and_delays_no_other_shard() {
    const ENTRY_BYTES: usize = 8_000_000;
    let mut world = World::start(1, 3, SHARD_COUNT, Options::default());
    let (expected_leaders, leader) = (list_leaders(&world), world.get_leader(0));
    world.network.lane_bytes_per_ms = Some(5_000);
    let large = world.propose(0, leader, ENTRY_BYTES, Priority::Bulk);
    for shard in (1..SHARD_COUNT).cycle().take(100) {
        world.propose(0, leader, 8, Priority::Interactive);
        assert!(world.commit_entry(shard, 8) < 50);
    }
    world.wait_for_reply(large).unwrap();
    world.run_for(3_000);
    assert_eq!(list_leaders(&world), expected_leaders);
    assert!(world.machines[&leader.node].sent_bytes < 3 * ENTRY_BYTES as u64);
}

#[test]
fn preferred_zone_keeps_the_leaders_until_its_added_node_has_replicas() {
    let mut world = World::start(1, 3, SHARD_COUNT, Options::default());
    world.call(1, Request::ChangeCluster(ClusterChange::SetLeaderZones(vec![build_node_info(1).zone]))).unwrap();
    world.run_for(60_000);
    world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(4)))).unwrap();
    for _ in 0..2 {
        world.run_for(60_000);
        assert!(list_leaders(&world).iter().all(|(node, _)| *node == 1), "{:?}", list_leaders(&world));
        world.kill_node(1);
        world.start_node(1);
    }
    world.start_node(4);
    world.wait_until_settled();
}

#[test]
fn node_whose_client_port_is_closed_leads_nothing_until_that_ends() {
    let mut world = World::start(1, 6, SHARD_COUNT, Options::default());
    for is_closed in [true, false] {
        world.call(2, Request::ReportPort { node: 1, is_closed }).unwrap();
        world.run_for(10_000);
        assert_eq!(list_leaders(&world).iter().all(|(node, _)| *node != 1), is_closed);
    }
}

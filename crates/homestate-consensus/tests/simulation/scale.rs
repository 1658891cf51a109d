//! A node's background traffic levels off as the cluster grows, and an added node moves at most twice its share.

use std::collections::BTreeSet;

use homestate_consensus::simulation::{World, build_node_info};
use homestate_consensus::{
    ClusterChange, NodeId, Options, ShardId,
    node::{Message, Reply, Request},
};

const SHARDS_PER_NODE: u64 = 8;

fn list_replicas(world: &mut World) -> BTreeSet<(NodeId, ShardId)> {
    let reports = world.build_reports();
    reports.iter().flat_map(|report| report.replicas.iter().map(|replica| (report.node, replica.shard))).collect()
}

fn check_cluster(node_count: u64) {
    let mut world = World::start(1, node_count, (SHARDS_PER_NODE * node_count) as u32, Options::default());
    world.run_for(4_000);
    world.machines.values_mut().for_each(|machine| (machine.sent_packet_count, machine.sent_bytes) = (0, 0));
    world.run_for(1_000);
    let packet_counts = || world.machines.values().map(|machine| machine.sent_packet_count);
    let (mean_count, max_count) = (packet_counts().sum::<u64>() / node_count, packet_counts().max().unwrap());
    let mean_bytes = world.machines.values().map(|machine| machine.sent_bytes).sum::<u64>() / node_count;

    let (before, added) = (list_replicas(&mut world), node_count + 1);
    world.start_node(added);
    world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(added)))).unwrap();
    world.wait_until_settled();
    let after = list_replicas(&mut world);
    let moved: Vec<_> = after.difference(&before).collect();
    println!(
        "{node_count} nodes: {mean_count} packets/s (at most {max_count}) and {mean_bytes} bytes/s per idle node; \
         an added node moved {} of {} replicas",
        moved.len(),
        after.len()
    );
    // Each of 4 layers gives a node up to 4 peers, and it has 4 ring neighbors. Each peer gets 10 packets a second.
    assert!(max_count <= 10 * (4 * 4 + 4));
    assert!(moved.len() <= 2 * 3 * SHARDS_PER_NODE as usize);
    let zone_node_count = (1..=added).filter(|node| build_node_info(*node).zone == build_node_info(added).zone).count();
    let share = f64::from(world.map.shard_count) / zone_node_count as f64;
    let received_count = moved.iter().filter(|(node, _)| *node == added).count();
    assert!((received_count as f64 - share).abs() <= share / 10.0, "received {received_count} replicas of {share}");
    assert_eq!(after.len(), before.len());
}

#[test]
fn status_of_a_large_cluster_is_complete_and_needs_no_new_connection() {
    let mut world = World::start(1, 90, 180, Options::default());
    world.run_for(4_000);
    let dead_nodes = [7, 50];
    dead_nodes.iter().for_each(|node| world.cut_power(*node));
    world.run_for(2_000);
    (world.network.loss_share, world.captured) = (0.01, Some(Vec::new()));
    let Ok(Reply::ClusterStatus(status)) = world.call(1, Request::GetClusterStatus) else { panic!("no status") };
    assert!(status.nodes.iter().filter(|node| !node.up).map(|node| node.id).eq(dead_nodes));
    assert!(status.stalled_shards.is_empty());
    let is_direct = |message: &Message| matches!(message, Message::ReportRequest { nodes, .. } if nodes.is_empty());
    assert!(world.captured.unwrap().iter().filter(|(_, _, message)| is_direct(message)).count() < 30);
}

#[test]
fn status_request_is_flooded_once_even_if_its_copies_are_delayed_for_seconds() {
    let mut world = World::start(1, 24, 48, Options::default());
    world.network.node_delays_ms.extend((1..=24).map(|node| (node, 1_500)));
    world.submit_request(1, Request::GetClusterStatus);
    world.run_for(15_000);
    world.captured = Some(Vec::new());
    world.run_for(3_000);
    let is_collection = |message: &Message| matches!(message, Message::ReportRequest { .. } | Message::Report { .. });
    assert_eq!(world.captured.unwrap().iter().filter(|(_, _, message)| is_collection(message)).count(), 0);
}

#[test]
fn lookup_that_gets_no_reply_asks_few_nodes() {
    let mut world = World::start(1, 60, 60, Options::default());
    let shard = (0..60).find(|shard| world.get_replica(1, *shard).is_none()).unwrap();
    world.isolate_node(1);
    world.run_for(2_000);
    world.network.delayed.extend((2..=60).map(|node| ((1, node), Vec::new())));
    world.network.blocked.retain(|(from, _)| *from != 1);
    assert!(world.call(1, Request::FindLeader { shard }).is_err());
    let is_lookup = |message: &Message| matches!(message, Message::Query { shard: other, nonce: 1 } if *other == shard);
    let links = world.network.delayed.values();
    let asked_count = links.filter(|packets| packets.iter().flat_map(|packet| &packet.messages).any(is_lookup)).count();
    assert!((3..=10).contains(&asked_count), "{asked_count}");
}

#[test]
fn clusters_of_6_to_48_nodes() {
    [6, 12, 48].into_iter().for_each(check_cluster);
}

#[test]
#[ignore = "takes minutes; run it with --release"]
fn clusters_of_100_to_1000_nodes() {
    [100, 300, 1_000].into_iter().for_each(check_cluster);
}

/// Each node holds 24 replicas of 256 KiB and sends 64 KiB a second, so one sender would need 96 s.
#[test]
#[ignore = "a measurement"]
fn measure_rebuild() {
    let options = Options { repair_delay_ms: 2_000, snapshot_bytes_per_second: 64 << 10, ..Options::default() };
    let mut world = World::start(1, 96, 768, Options { max_message_bytes: 16 << 10, ..options });
    for shard in 0..world.map.shard_count {
        world.propose(shard, world.get_leader(shard), 256 << 10, homestate_consensus::Priority::Bulk);
    }
    world.run_for(2_000);
    for dead in 1..=3 {
        let (started_ms, started_bytes) = (world.now_ms + 2_000, world.snapshot_bytes);
        world.cut_power(dead);
        world.wait_until("three copies", 500, |world| {
            let mut replicas = world.build_reports().into_iter().flat_map(|report| report.replicas);
            replicas.all(|replica| !replica.voters.contains(&dead))
        });
        let rebuild_ms = world.now_ms - started_ms;
        world.wait_until("the placement", 500, |world| world.get_status().degraded_shards.is_empty());
        println!("rebuilt in {rebuild_ms} ms; {} replicas moved", (world.snapshot_bytes - started_bytes) >> 18);
    }
}

//! Faults during a move, in which the new replica votes before the old one leaves. Node `n` is in zone `n % 3`.

use homestate_consensus::{
    ClusterChange, ClusterMap, NodeId, Options,
    node::Request,
    simulation::{Disk, World, build_node_info},
};

use crate::witnesses::{heal_and_check, start_world, wait_for_group};

fn assert_no_stall(world: &mut World) {
    world.run_for(60_000);
    assert!(!world.get_status().stalled_shards.contains(&0), "the shard has stalled");
}

/// Moves the only shard from `drained` to a new node of its zone, and returns that node once it is a voter.
fn start_move(replication_factor: u8, drained: NodeId) -> (World, NodeId) {
    let nodes = (1..=replication_factor.into()).map(build_node_info).collect();
    let mut world = World::new(1, ClusterMap::new(nodes, 1, replication_factor).unwrap(), Options::default());
    world.wait_until_settled();
    world.commit_entry(0, 8);
    let added = drained + 6;
    world.start_node(added);
    for change in [ClusterChange::AddNode(build_node_info(added)), ClusterChange::DrainNode(drained)] {
        world.call(1, Request::ChangeCluster(change)).unwrap();
    }
    wait_for_group(&mut world, "the promotion", |group| group.voters.len() > replication_factor.into());
    (world, added)
}

#[test]
fn shard_survives_the_loss_of_a_zone_during_its_move() {
    let (mut world, _) = start_world(3, Options::default());
    world.start_node(4);
    world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(4)))).unwrap();
    world.submit_request(2, Request::ChangeCluster(ClusterChange::DrainNode(1)));
    wait_for_group(&mut world, "four voters", |group| group.voters.len() == 4);
    [1, 4].into_iter().for_each(|node| world.cut_power(node));
    assert_no_stall(&mut world);
}

#[test]
fn shard_commits_after_the_loss_of_any_zone_at_any_step_of_its_move() {
    for (replication_factor, drained) in [(3, 1), (3, 2), (3, 3), (5, 1), (5, 2), (5, 3)] {
        for (zone, delay_ms) in (0..3).flat_map(|zone| [0, 2, 25, 52, 75, 102].map(|delay_ms| (zone, delay_ms))) {
            let (mut world, _) = start_move(replication_factor, drained);
            world.run_for(delay_ms);
            world.list_nodes().into_iter().filter(|node| node % 3 == zone).for_each(|node| world.cut_power(node));
            assert!(world.commit_entry(0, 8) < 2_000, "{replication_factor} {drained} {zone} {delay_ms}");
            // The demotions must leave a quorum too.
            world.run_for(10_000);
            assert!(world.commit_entry(0, 8) < 100, "{replication_factor} {drained} {zone} {delay_ms}");
            heal_and_check(&mut world);
        }
    }
}

#[test]
fn two_remaining_voters_commit_after_a_restart_of_all_nodes_during_a_move() {
    let (mut world, added) = start_move(3, 1);
    world.run_for(5);
    let lost_links = [1, added].into_iter().flat_map(|lost| [(lost, 2), (lost, 3), (2, lost), (3, lost)]);
    world.network.message_filter = Some(Box::new(
        |_, _, message| !matches!(message, homestate_consensus::node::Message::Raft(message) if message.shard == 0),
    ));
    world.list_nodes().into_iter().for_each(|node| world.cut_power(node));
    world.list_nodes().into_iter().for_each(|node| world.start_node(node));
    world.run_for(2_000);
    assert_eq!(world.get_replica(2, 0).unwrap().voters.len(), 4);
    world.network.blocked.extend(lost_links);
    world.network.message_filter = None;
    assert!(world.commit_entry(0, 8) < 2_000);
    heal_and_check(&mut world);
}

#[test]
fn entry_of_the_two_remaining_voters_survives_an_old_or_empty_disk_of_either() {
    for (victim, is_empty) in [(2, false), (2, true), (3, false), (3, true)] {
        let (mut world, added) = start_move(3, 1);
        let disk = if is_empty { Disk::default() } else { world.machines[&victim].disk.copy_durable_state() };
        [1, added].into_iter().for_each(|node| world.isolate_node(node));
        world.commit_entry(0, 8);
        world.network.blocked.clear();
        world.isolate_node(5 - victim);
        world.restart_with_disk(victim, &disk);
        world.run_for(10_000);
        assert_eq!(world.list_leaders(0), []);
        heal_and_check(&mut world);
    }
}

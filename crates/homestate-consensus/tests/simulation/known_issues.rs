//! Faults that stall a shard although a quorum's worth of nodes runs.

use homestate_consensus::{
    ClusterChange, Options,
    node::Request,
    simulation::{Disk, World, build_node_info},
};

use crate::witnesses::{start_world, wait_for_group};

fn assert_no_stall(world: &mut World) {
    world.run_for(60_000);
    assert!(!world.get_status().stalled_shards.contains(&0), "the shard has stalled");
}

/// Known issue, rank 2: A shard that is being moved briefly has two of four voters in one zone. If that zone is lost
/// then, the shard stalls until it returns.
#[test]
#[should_panic(expected = "the shard has stalled")]
fn shard_survives_the_loss_of_a_zone_during_its_move() {
    let (mut world, _) = start_world(3, Options::default());
    world.start_node(4);
    world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(4)))).unwrap();
    world.submit_request(2, Request::ChangeCluster(ClusterChange::DrainNode(1)));
    wait_for_group(&mut world, "four voters", |group| group.voters.len() == 4);
    [1, 4].into_iter().for_each(|node| world.cut_power(node));
    assert_no_stall(&mut world);
}

/// Known issue, rank 2: During a zone's outage, a second zone loses the disks of a replica and of its witness. The shard
/// needs `restore --stalled-shards`, even after the first zone has returned.
#[test]
#[should_panic(expected = "the shard has stalled")]
fn shard_survives_two_empty_disks_in_one_zone_during_an_outage() {
    let (mut world, [_, follower, dead]) = start_world(6, Options::default());
    let list_zone_nodes = |member: u64| (1..=6).filter(move |node| node % 3 == member % 3);
    list_zone_nodes(dead).for_each(|node| world.cut_power(node));
    world.run_for(2_000);
    list_zone_nodes(follower).for_each(|node| world.restart_with_disk(node, &Disk::default()));
    list_zone_nodes(dead).for_each(|node| world.start_node(node));
    assert_no_stall(&mut world);
}

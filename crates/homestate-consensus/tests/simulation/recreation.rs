//! Groups that have lost their quorum, and that the operator recreates.

use bytes::Bytes;
use homestate_consensus::{
    ClusterChange, METADATA_SHARD, NodeId, Options,
    node::{Reply, Request},
    simulation::{Disk, World, build_node_info},
};

const FIRST_ENTRY: Bytes = Bytes::from_static(b"recreated");

fn recreate_groups(world: &mut World, node: NodeId) {
    for shard in [METADATA_SHARD, 0] {
        world.call(node, Request::RecreateGroup { shard, first_entry: FIRST_ENTRY }).unwrap();
    }
}

#[test]
fn survivor_keeps_its_log_and_rebuilds_the_empty_disks() {
    for survivor in 1..=3 {
        let mut world = World::start(survivor, 3, 1, Options::default());
        (0..20).for_each(|_| _ = world.commit_entry(0, 1_000));
        world.run_for(500);
        let entry_count = world.checker.logs[&0].len();
        let lost_nodes = [survivor % 3 + 1, (survivor + 1) % 3 + 1];
        lost_nodes.into_iter().for_each(|node| world.cut_power(node));
        lost_nodes.into_iter().for_each(|node| world.restart_with_disk(node, &Disk::default()));
        world.run_for(5_000);
        assert_eq!(world.get_status().stalled_shards, [0, METADATA_SHARD]);

        recreate_groups(&mut world, survivor);
        world.wait_until_settled();
        world.commit_entry(0, 8);
        world.check_convergence();
        assert_eq!(world.checker.logs[&0][entry_count..].iter().find(|data| !data.is_empty()), Some(&FIRST_ENTRY));
    }
}

#[test]
fn group_that_lost_every_disk_stalls_although_its_voters_hear_each_other_first() {
    for shard in [0, 1, 2, METADATA_SHARD] {
        let mut world = World::start(1, 6, 12, Options::default());
        world.run_for(500);
        let leader = world.get_leader(shard).node;
        let voters = world.get_replica(leader, shard).unwrap().voters;
        let others: Vec<_> = world.list_nodes().into_iter().filter(|node| !voters.contains(node)).collect();
        others.iter().for_each(|node| world.set_paused(*node, true));
        voters.iter().for_each(|node| world.cut_power(*node));
        voters.iter().for_each(|node| world.restart_with_disk(*node, &Disk::default()));
        world.run_for(3_000);
        others.iter().for_each(|node| world.set_paused(*node, false));
        world.run_for(5_000);
        assert!(world.get_status().stalled_shards.contains(&shard), "shard {shard}");
    }
}

#[test]
fn former_members_that_return_with_their_disks_rejoin_the_recreated_group() {
    let mut world = World::start(1, 3, 1, Options::default());
    (0..20).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(500);
    [2, 3].into_iter().for_each(|node| world.kill_node(node));
    world.run_for(1_000);
    recreate_groups(&mut world, 1);
    world.run_for(1_000);
    world.cut_power(1);
    world.start_node(1);
    world.call(1, Request::ConfirmDisk).unwrap();
    world.commit_entry(0, 8);

    [2, 3].into_iter().for_each(|node| world.start_node(node));
    world.wait_until_settled();
    world.commit_entry(0, 8);
    world.check_convergence();
}

#[test]
fn empty_initial_nodes_create_no_shard_that_added_nodes_know() {
    for has_metadata_leader in [false, true] {
        let mut world = World::start(1, 3, 12, Options { bootstrap_delay_ms: 4_000, ..Options::default() });
        for node in 4..=6 {
            world.start_node(node);
            world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(node)))).unwrap();
        }
        world.wait_until_settled();
        let layout = world.map.get_layout();
        let loses_quorum = |shard: &u32| layout.get_targets(*shard).iter().filter(|node| **node <= 3).count() >= 2;
        let expected = Vec::from_iter((0..12).chain([METADATA_SHARD]).filter(loses_quorum));
        (1..=3).for_each(|node| world.cut_power(node));
        world.network.blocked.extend((1..=3).flat_map(|empty| (4..=6).map(move |added| (added, empty))));
        world.run_for(1_000);
        (1..=3).for_each(|node| world.restart_with_disk(node, &Disk::default()));
        if has_metadata_leader {
            world.wait_until("an empty node leads", 1, |world| {
                world.list_leaders(METADATA_SHARD).iter().any(|leader| leader.node <= 3)
            });
        } else {
            world.run_for(3_500);
        }
        world.network.blocked.clear();
        world.run_for(10_000);
        assert_eq!(world.get_status().stalled_shards, expected, "{has_metadata_leader}");
    }
}

#[test]
fn old_disk_from_when_it_was_the_only_voter_leads_nothing_alone() {
    for are_others_replaced in [false, true] {
        let mut world = World::start(1, 3, 1, Options::default());
        [2, 3].into_iter().for_each(|node| world.kill_node(node));
        world.run_for(1_000);
        recreate_groups(&mut world, 1);
        world.commit_entry(0, 8);
        world.run_for(1_000);
        let old_disk = world.machines[&1].disk.copy_durable_state();
        for node in [2, 3] {
            if are_others_replaced {
                world.start_node(node + 2);
                for change in [
                    ClusterChange::AddNode(build_node_info(node + 2)),
                    ClusterChange::DrainNode(node),
                    ClusterChange::RemoveNode(node),
                ] {
                    world.call(1, Request::ChangeCluster(change)).unwrap();
                }
            } else {
                world.restart_with_disk(node, &Disk::default());
            }
        }
        world.wait_until("the replication", 100, |world| world.get_status().healthy);
        world.commit_entry(0, 8);
        world.isolate_node(1);
        world.restart_with_disk(1, &old_disk);
        world.run_for(10_000);
        for shard in [0, METADATA_SHARD] {
            assert!(world.list_leaders(shard).iter().all(|leader| leader.node != 1), "shard {shard}");
        }
        world.network.blocked.clear();
        world.wait_until("the catch-up", 100, |world| world.get_status().healthy);
        world.commit_entry(0, 8);
    }
}

#[test]
fn status_lists_no_restore_that_ended_before_its_request() {
    let mut world = World::start(1, 3, 1, Options::default());
    let leader = world.get_leader(0).node;
    let state_machine = world.machines[&leader].disk.state_machine.clone();
    for node in 1..=3 {
        let list_restoring_shards = |world: &mut World| match world.call(node, Request::GetClusterStatus) {
            Ok(Reply::ClusterStatus(status)) if status.healthy => status.restoring_shards,
            other => panic!("expected a healthy status, got {other:?}"),
        };
        state_machine.set_restoring_shards(&[0]);
        world.run_for(1_000);
        assert_eq!(list_restoring_shards(&mut world), [0]);
        state_machine.set_restoring_shards(&[]);
        assert_eq!(list_restoring_shards(&mut world), [0; 0]);
    }
}

#[test]
fn empty_disks_form_a_cluster_only_after_bootstrap_in_the_same_boot() {
    let map = homestate_consensus::ClusterMap::new((1..=3).map(build_node_info).collect(), 4, 3).unwrap();
    let mut world = World::new(1, map, Options { awaits_bootstrap: true, ..Options::default() });
    for _ in 0..2 {
        for node in 1..=3 {
            world.run_for(20_000);
            assert!((0..4).chain([METADATA_SHARD]).all(|shard| world.list_leaders(shard).is_empty()));
            world.call(node, Request::Bootstrap).unwrap();
        }
        world.wait_until_settled();
        world.commit_entry(0, 8);
        (1..=3).for_each(|node| world.cut_power(node));
        world.run_for(1_000);
        world.checker = Default::default();
        (1..=3).for_each(|node| world.restart_with_disk(node, &Disk::default()));
    }
}

//! Two of four voters lose their disks during an outage. Node `n` is in zone `n % 3`.

use homestate_consensus::{
    NodeId, Options,
    node::Request,
    simulation::{Disk, World},
};

use crate::{
    outages::get_group,
    rollbacks::{filter_raft_messages, has_recovered},
    witnesses::{heal_and_check, start_outage, start_world, wait_for_group},
};

fn list_zone_nodes(member: NodeId) -> impl Iterator<Item = NodeId> {
    (1..=6).filter(move |node| node % 3 == member % 3)
}

fn empty_zone(world: &mut World, member: NodeId) {
    list_zone_nodes(member).for_each(|node| world.restart_with_disk(node, &Disk::default()));
}

#[test]
fn shard_survives_two_empty_disks_in_one_zone_during_an_outage() {
    let (mut world, [_, follower, dead]) = start_world(6, Options::default());
    list_zone_nodes(dead).for_each(|node| world.cut_power(node));
    world.run_for(2_000);
    empty_zone(&mut world, follower);
    list_zone_nodes(dead).for_each(|node| world.start_node(node));
    world.run_for(60_000);
    assert!(!world.get_status().stalled_shards.contains(&0), "the shard has stalled");
    heal_and_check(&mut world);
}

#[test]
fn remaining_half_continues_with_an_entry_that_only_one_of_its_voters_holds() {
    for (loses_leader, is_witness_behind) in [(false, false), (true, false), (true, true)] {
        let (mut world, [leader, follower, _], witnesses) = start_outage(Options::default());
        let (emptied, survivor) = if loses_leader { (leader, follower) } else { (follower, leader) };
        let witness = witnesses.into_iter().find(|node| node % 3 == survivor % 3).unwrap();
        let behind = if is_witness_behind || !loses_leader { witness } else { survivor };
        filter_raft_messages(&mut world, move |_, to, _| to != behind);
        world.commit_entry(0, 8);
        empty_zone(&mut world, emptied);
        world.network.message_filter = None;
        assert!(world.commit_entry(0, 8) < 5_000);
        heal_and_check(&mut world);
    }
}

#[test]
fn remaining_half_that_has_restarted_continues_once_its_disks_are_confirmed() {
    // With several shards, each node monitors a dead one that is no demoted voter of the metadata group.
    let (mut world, [dead, emptied, restarted]) = (World::start(1, 6, 6, Options::default()), [1, 2, 3]);
    world.commit_entry(0, 8);
    world.check_convergence();
    list_zone_nodes(dead).for_each(|node| world.cut_power(node));
    world.run_for(7_000);
    world.commit_entry(0, 8);
    list_zone_nodes(emptied).chain(list_zone_nodes(restarted)).for_each(|node| world.cut_power(node));
    world.run_for(3_000);
    list_zone_nodes(restarted).for_each(|node| world.start_node(node));
    empty_zone(&mut world, emptied);
    world.run_for(5_000);
    assert_eq!(world.list_leaders(0), []);

    list_zone_nodes(restarted).for_each(|node| drop(world.call(node, Request::ConfirmDisk).unwrap()));
    assert!(world.commit_entry(0, 8) < 5_000);
    heal_and_check(&mut world);
}

#[test]
fn remaining_half_elects_nobody_without_the_vote_of_each() {
    let (mut world, [leader, follower, _], witnesses) = start_outage(Options::default());
    let witness = witnesses.into_iter().find(|node| node % 3 == follower % 3).unwrap();
    filter_raft_messages(&mut world, move |_, to, _| to != follower);
    world.commit_entry(0, 8);
    filter_raft_messages(&mut world, move |from, to, _| from != witness && to != witness);
    empty_zone(&mut world, leader);
    let term = world.get_replica(follower, 0).unwrap().term;
    world.run_for(20_000);
    assert_eq!(world.get_replica(follower, 0).unwrap().term, term);
    heal_and_check(&mut world);
}

#[test]
fn three_empty_voters_of_four_stall_the_group() {
    let (mut world, [leader, follower, _], witnesses) = start_outage(Options::default());
    filter_raft_messages(&mut world, move |_, to, _| to != follower);
    world.commit_entry(0, 8);
    witnesses.into_iter().chain([leader]).for_each(|node| world.restart_with_disk(node, &Disk::default()));
    world.network.message_filter = None;
    world.list_nodes().into_iter().for_each(|node| world.start_node(node));
    world.run_for(20_000);
    assert_eq!(world.list_leaders(0), []);
}

#[test]
fn old_disk_does_not_lead_an_outdated_voter_beside_two_emptied_former_witnesses() {
    let (mut world, [leader, follower, dead], witnesses) = start_outage(Options::default());
    let old_disk = world.machines[&leader].disk.copy_durable_state();
    world.set_paused(follower, true);
    world.isolate_node(follower);
    list_zone_nodes(dead).for_each(|node| world.start_node(node));
    wait_for_group(&mut world, "the demotion", |group| group.learners.contains(&follower));
    // The repair replaces the follower, and the witnesses then leave.
    world.run_for(400_000);
    assert_eq!(get_group(&mut world, 0).unwrap().witnesses, [0; 0]);
    world.commit_entry(0, 8);
    witnesses.iter().for_each(|node| world.restart_with_disk(*node, &Disk::default()));
    world.run_for(10_000);

    world.network.blocked.clear();
    list_zone_nodes(dead).for_each(|node| world.cut_power(node));
    witnesses.iter().for_each(|node| world.restart_with_disk(*node, &Disk::default()));
    world.restart_with_disk(leader, &old_disk);
    world.set_paused(follower, false);
    world.run_for(20_000);
    assert!(!has_recovered(&mut world, leader) && world.list_leaders(0).is_empty());
}

/// A restart before the demotions leaves the group at any step of its response to the outage.
#[test]
fn zone_of_empty_disks_after_a_restart_at_any_time_of_an_outage_heals() {
    for (delay_ms, loses_leader) in (1_020..1_120).flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)]) {
        let (mut world, [leader, follower, dead]) = start_world(6, Options::default());
        let emptied = if loses_leader { leader } else { follower };
        list_zone_nodes(dead).for_each(|node| world.cut_power(node));
        world.run_for(delay_ms);
        world.kill_node(emptied);
        world.start_node(emptied);
        world.run_for(2_000);
        empty_zone(&mut world, emptied);
        world.run_for(2_000);
        list_zone_nodes(dead).for_each(|node| world.start_node(node));
        world.run_for(20_000);
        assert_eq!(world.get_status().stalled_shards, [0; 0], "after {delay_ms} ms, {loses_leader}");
        heal_and_check(&mut world);
    }
}

//! A cluster of three nodes, in which one is demoted and two voters remain.

use homestate_consensus::{
    NodeId, Options, Priority,
    node::{Message, RaftMessage, Reply, Request},
    simulation::{Disk, World},
};

use crate::{
    outages::get_group,
    rollbacks::has_recovered,
    witnesses::{heal_and_check, start_world, wait_for_group},
};

fn drop_raft_messages(world: &mut World, recipient: NodeId, is_dropped: impl Fn(&RaftMessage) -> bool + 'static) {
    world.network.message_filter = Some(Box::new(
        move |_, to, message| !matches!(message, Message::Raft(message) if message.shard == 0 && to == recipient && is_dropped(message)),
    ));
}

#[test]
fn recovery_covers_a_promotion_that_the_answering_voter_holds_uncommitted() {
    let (mut world, [leader, follower, promoted]) = start_world(3, Options::default());
    let old_disk = world.machines[&promoted].disk.copy_durable_state();
    world.set_paused(promoted, true);
    world.run_for(3_000);
    let promotion_index = get_group(&mut world, 0).unwrap().last_index + 1;
    drop_raft_messages(&mut world, follower, move |message| message.commit.index >= promotion_index);
    world.set_paused(promoted, false);
    wait_for_group(&mut world, "the promotion", |group| group.voters.contains(&promoted));
    world.commit_entry(0, 8);
    let replica = world.get_replica(follower, 0).unwrap();
    assert_eq!((replica.last_index, replica.learners), (promotion_index, vec![promoted]));

    // A learner would need only one of the two voters, but the leader has counted this one's acknowledgement.
    world.cut_power(leader);
    world.restart_with_disk(promoted, &old_disk);
    world.run_for(10_000);
    assert!(!has_recovered(&mut world, promoted));
    heal_and_check(&mut world);
}

#[test]
fn uncommitted_entry_that_only_a_learner_holds_blocks_no_election() {
    let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
    let old_disk = world.machines[&leader].disk.copy_durable_state();
    let demotion_index = get_group(&mut world, 0).unwrap().last_index + 1;
    world.set_paused(demoted, true);
    drop_raft_messages(&mut world, follower, move |message| message.position.index >= demotion_index);
    wait_for_group(&mut world, "the demotion", |group| group.learners == [demoted]);
    world.set_paused(demoted, false);
    world.wait_until("the next entry", 1, |world| {
        let replica = world.get_replica(demoted, 0).unwrap();
        replica.last_index > demotion_index && replica.learners == [demoted]
    });
    assert_eq!(world.get_replica(follower, 0).unwrap().last_index, demotion_index);

    // The learner is a previous voter, so every round of this recovery hears its log.
    world.restart_with_disk(leader, &old_disk);
    heal_and_check(&mut world);
}

#[test]
fn demoted_node_that_returns_replaces_no_lost_voter() {
    for (loses_leader, is_disk_lost) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
        world.set_paused(demoted, true);
        world.run_for(2_000);
        world.commit_entry(0, 8);
        let lost = if loses_leader { leader } else { follower };
        world.cut_power(lost);
        world.set_paused(demoted, false);
        world.run_for(10_000);
        assert!(world.get_status().stalled_shards.contains(&0));

        if is_disk_lost {
            world.restart_with_disk(lost, &Disk::default());
        }
        heal_and_check(&mut world);
    }
}

#[test]
fn demoted_node_counts_again_within_300_ms_of_its_restart() {
    for loses_leader in [false, true] {
        let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
        world.kill_node(demoted);
        world.run_for(2_000);
        world.commit_entry(0, 8);
        world.start_node(demoted);
        world.run_for(300);
        world.cut_power(if loses_leader { leader } else { follower });
        assert!(world.commit_entry(0, 8) < 1_000);
        heal_and_check(&mut world);
    }
}

fn confirm_disks(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| drop(world.call(*node, Request::ConfirmDisk).unwrap()));
}

#[test]
fn confirmed_survivors_replace_the_lost_voter_and_lose_nothing() {
    // The longest outage outlasts the repair delay and the retained log.
    for outage_ms in [2_000, 400_000] {
        for (loses_leader, is_survivor_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
            let options =
                Options { retained_log_bytes: if outage_ms > 2_000 { 0 } else { 1 << 20 }, ..Options::default() };
            let (mut world, [leader, follower, demoted]) = start_world(3, options);
            world.set_paused(demoted, true);
            world.run_for(2_000);
            world.commit_entry(0, 8);
            world.run_for(outage_ms);
            world.commit_entry(0, 8);
            let (lost, survivor) = if loses_leader { (leader, follower) } else { (follower, leader) };
            world.cut_power(lost);
            if is_survivor_restarted {
                world.cut_power(survivor);
                world.start_node(survivor);
            }
            world.set_paused(demoted, false);
            world.run_for(5_000);
            assert!(world.get_status().stalled_shards.contains(&0));

            confirm_disks(&mut world, &[demoted, survivor]);
            assert!(world.commit_entry(0, 8) < 3_000);
            world.wait_until("no stalled group", 100, |world| world.get_status().stalled_shards.is_empty());
            heal_and_check(&mut world);
        }
    }
}

#[test]
fn confirmed_learner_with_the_longest_log_replaces_the_lost_voter() {
    let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
    world.set_paused(demoted, true);
    world.run_for(3_000);
    drop_raft_messages(&mut world, follower, |_| true);
    world.set_paused(demoted, false);
    let last_index = world.get_replica(follower, 0).unwrap().last_index;
    world
        .wait_until("the promotion's entry", 1, |world| world.get_replica(demoted, 0).unwrap().last_index > last_index);
    world.cut_power(leader);
    world.run_for(2_000);
    world.network.message_filter = None;
    confirm_disks(&mut world, &[follower, demoted]);
    assert!(world.commit_entry(0, 8) < 3_000);
    heal_and_check(&mut world);
}

#[test]
fn confirmed_survivors_complete_a_demotion_that_the_lost_voter_has_missed() {
    let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
    let last_index = world.get_replica(leader, 0).unwrap().last_index;
    world.set_paused(demoted, true);
    drop_raft_messages(&mut world, follower, |message| !message.entries.is_empty());
    world.wait_until("the demotion's entry", 1, |world| world.get_replica(leader, 0).unwrap().last_index > last_index);
    world.cut_power(follower);
    world.set_paused(demoted, false);
    world.run_for(5_000);
    confirm_disks(&mut world, &[leader, demoted]);
    assert!(world.commit_entry(0, 8) < 3_000);
    heal_and_check(&mut world);
}

#[test]
fn confirmation_of_both_voters_across_a_partition_loses_nothing() {
    let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
    world.set_paused(demoted, true);
    world.run_for(3_000);
    world.propose(0, world.get_leader(0), 8, Priority::Interactive);
    world.network.blocked.extend([(leader, follower), (follower, leader)]);
    world.run_for(1_000);
    world.set_paused(demoted, false);
    world.run_for(1_000);
    confirm_disks(&mut world, &[follower, leader]);
    assert!(world.commit_entry(0, 8) < 3_000);
    heal_and_check(&mut world);
}

#[test]
fn confirmation_applies_to_no_later_failure() {
    let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
    world.set_paused(demoted, true);
    world.run_for(3_000);
    world.commit_entry(0, 8);
    assert_eq!(world.call(leader, Request::ConfirmDisk), Ok(Reply::Shards(Vec::new())));
    drop_raft_messages(&mut world, demoted, |_| true);
    world.set_paused(follower, true);
    world.set_paused(demoted, false);
    world.run_for(2_000);
    assert!(matches!(world.call(leader, Request::ConfirmDisk), Ok(Reply::Shards(shards)) if shards.contains(&0)));
    world.set_paused(follower, false);
    world.commit_entry(0, 8);
    world.cut_power(follower);
    world.network.message_filter = None;
    world.run_for(10_000);
    assert!(world.get_status().stalled_shards.contains(&0));
    heal_and_check(&mut world);
}

#[test]
fn confirmed_survivor_replaces_the_lost_voter_with_an_emptied_learner() {
    for retained_log_bytes in [0, 1 << 20] {
        for (loses_leader, is_survivor_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
            let (mut world, [leader, follower, demoted]) =
                start_world(3, Options { retained_log_bytes, ..Options::default() });
            world.kill_node(demoted);
            world.run_for(2_000);
            world.commit_entry(0, 8);
            world.run_for(5_000);
            let (lost, survivor) = if loses_leader { (leader, follower) } else { (follower, leader) };
            world.cut_power(lost);
            if is_survivor_restarted {
                world.cut_power(survivor);
                world.start_node(survivor);
            }
            world.restart_with_disk(demoted, &Disk::default());
            world.run_for(5_000);
            assert!(world.get_status().stalled_shards.contains(&0));

            confirm_disks(&mut world, &[survivor, demoted]);
            assert!(world.commit_entry(0, 8) < 3_000);
            world.wait_until("no stalled group", 100, |world| world.get_status().stalled_shards.is_empty());
            heal_and_check(&mut world);
        }
    }
}

#[test]
fn confirmed_survivor_replaces_the_lost_voter_with_a_learner_that_has_lost_its_log_or_its_state() {
    for (loses_log, loses_leader) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [leader, follower, demoted]) =
            start_world(3, Options { retained_log_bytes: 0, ..Options::default() });
        world.commit_entry(0, 8);
        world.run_for(30_000);
        world.kill_node(demoted);
        world.run_for(2_000);
        world.commit_entry(0, 8);
        world.run_for(5_000);
        let (lost, survivor) = if loses_leader { (leader, follower) } else { (follower, leader) };
        world.cut_power(lost);
        let mut disk = world.get_machine(demoted).disk.copy_durable_state();
        assert!(disk.state_machine.get_applied_index(0) > 0);
        match loses_log {
            true => disk.file_system = Default::default(),
            false => disk.state_machine = Default::default(),
        }
        world.restart_with_disk(demoted, &disk);
        world.run_for(5_000);
        assert!(world.get_status().stalled_shards.contains(&0));

        confirm_disks(&mut world, &[survivor, demoted]);
        assert!(world.commit_entry(0, 8) < 3_000);
        heal_and_check(&mut world);
    }
}

#[test]
fn emptied_learner_that_may_have_been_promoted_replaces_no_lost_voter() {
    let (mut world, [leader, follower, promoted]) = start_world(3, Options::default());
    world.set_paused(promoted, true);
    world.run_for(3_000);
    let promotion_index = get_group(&mut world, 0).unwrap().last_index + 1;
    drop_raft_messages(&mut world, follower, move |message| message.commit.index >= promotion_index);
    world.set_paused(promoted, false);
    wait_for_group(&mut world, "the promotion", |group| group.voters.contains(&promoted));
    // Only the leader's disk keeps this entry.
    world.commit_entry(0, 8);
    world.cut_power(leader);
    world.restart_with_disk(promoted, &Disk::default());
    world.network.message_filter = None;
    for _ in 0..5 {
        world.run_for(2_000);
        confirm_disks(&mut world, &[follower, promoted]);
    }
    assert_eq!(world.list_leaders(0), []);
    heal_and_check(&mut world);
}

#[test]
fn confirmation_of_both_voters_beside_an_emptied_learner_loses_nothing() {
    let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
    world.kill_node(demoted);
    world.run_for(3_000);
    world.propose(0, world.get_leader(0), 8, Priority::Interactive);
    world.network.blocked.extend([(leader, follower), (follower, leader)]);
    world.run_for(1_000);
    world.restart_with_disk(demoted, &Disk::default());
    world.run_for(2_000);
    confirm_disks(&mut world, &[follower, leader]);
    assert!(world.commit_entry(0, 8) < 3_000);
    heal_and_check(&mut world);
}

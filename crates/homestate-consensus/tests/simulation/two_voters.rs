//! A cluster of three nodes, in which one is demoted and two voters remain.

use homestate_consensus::{
    NodeId, Options,
    node::{Message, RaftMessage, Request},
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
        world.run_for(5_000);
        world.call(demoted, Request::ConfirmDisk).unwrap();
        world.run_for(5_000);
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

//! The rules for demotions and witnesses, each with the history that would lose an entry or stall without it.

use homestate_consensus::{
    ClusterChange, ClusterMap, Error, NodeId, Options, Priority, ReplicaRole, ReplicaStatus, StateMachine as _,
    node::{Message, RaftMessageKind, Request},
    simulation::{Disk, Network, World, build_node_info},
};

use crate::{
    outages::{Load, get_group},
    rollbacks::{filter_raft_messages, has_recovered},
};

/// Returns one shard's leader and followers.
pub fn start_world(node_count: u64, options: Options) -> (World, [NodeId; 3]) {
    let mut world = World::start(1, node_count, 1, options);
    world.commit_entry(0, 8);
    world.check_convergence();
    let targets = world.map.get_layout().get_targets(0).try_into().unwrap();
    (world, targets)
}

/// Returns the leader, the running follower, the dead one and the witnesses, after the loss of the dead one's zone.
pub fn start_outage(options: Options) -> (World, [NodeId; 3], Vec<NodeId>) {
    let (mut world, nodes @ [.., dead]) = start_world(6, options);
    (1..=6).filter(|node| node % 3 == dead % 3).for_each(|node| world.cut_power(node));
    world.run_for(2_000);
    let group = get_group(&mut world, 0).unwrap();
    assert_eq!((group.ready_voters.len(), group.witnesses.len(), group.learners), (4, 2, vec![dead]));
    (world, nodes, group.witnesses)
}

pub fn wait_for_group(world: &mut World, description: &str, condition: impl Fn(&ReplicaStatus) -> bool) {
    world.wait_until(description, 1, |world| get_group(world, 0).is_some_and(|group| condition(&group)));
}

pub fn heal_and_check(world: &mut World) {
    world.network = Network::default();
    world.list_nodes().into_iter().for_each(|node| world.start_node(node));
    world.commit_entry(0, 8);
    world.wait_until_settled();
    world.check_convergence();
}

/// Drops the entries and acknowledgements of `node`, which stays reachable.
fn stop_replication(world: &mut World, node: NodeId) {
    filter_raft_messages(world, move |from, to, _| from != node && to != node);
}

#[test]
fn witnesses_span_the_surviving_zones_hold_no_state_and_leave_after_the_outage() {
    let (mut world, [leader, follower, _], mut witnesses) = start_outage(Options::default());
    world.commit_entry(0, 8);
    world.run_for(1_000);
    witnesses.sort_by_key(|node| node % 3 != leader % 3);
    assert_eq!([witnesses[0] % 3, witnesses[1] % 3], [leader % 3, follower % 3]);
    let status = world.get_status();
    assert_eq!((status.healthy, status.degraded_shards.contains(&0), status.stalled_shards.len()), (false, true, 0));
    for witness in witnesses {
        let node = &status.nodes[witness as usize - 1];
        assert_eq!((node.witness_count, node.replica_count, node.safe_to_stop), (1, 0, true));
        assert_eq!(world.get_state_machine(witness).unwrap().get_applied_index(0), 0);
        assert_eq!(world.get_replica(witness, 0).unwrap().log_bytes, 0);
        let result = world.call(leader, Request::TransferLeadership { shard: 0, node: witness });
        assert_eq!(result, Err(Error::NotVoter { shard: 0, node: witness }));
    }
    assert!([leader, follower].iter().all(|node| !status.nodes[*node as usize - 1].safe_to_stop));
    heal_and_check(&mut world);
    assert_eq!((world.snapshot_bytes, get_group(&mut world, 0).unwrap().witnesses), (0, vec![]));
}

#[test]
fn single_dead_node_gets_one_witness_in_its_zone() {
    let (mut world, [.., dead]) = start_world(6, Options::default());
    world.kill_node(dead);
    world.run_for(2_000);
    let group = get_group(&mut world, 0).unwrap();
    assert_eq!((group.ready_voters.len(), group.witnesses), (3, vec![(dead + 2) % 6 + 1]));
}

#[test]
fn acknowledgement_of_the_demoted_voter_does_not_commit_a_demotion_to_two_voters() {
    let (mut world, [leader, follower, demoted]) = start_world(3, Options::default());
    let last_index = get_group(&mut world, 0).unwrap().last_index;
    world.set_paused(demoted, true);
    world.run_for(800);
    stop_replication(&mut world, follower);
    wait_for_group(&mut world, "the demotion's entry", |group| group.last_index > last_index);
    world.set_paused(demoted, false);
    world.wait_until("its acknowledgement", 1, |world| world.get_replica(demoted, 0).unwrap().last_index > last_index);
    world.run_for(100);
    assert_eq!(get_group(&mut world, 0).unwrap().voters.len(), 3);
    world.restart_with_disk(leader, &Disk::default());
    heal_and_check(&mut world);
}

#[test]
fn demotion_waits_until_two_remaining_full_voters_hold_every_committed_entry() {
    let map = ClusterMap::new((1..=5).map(build_node_info).collect(), 1, 5).unwrap();
    let mut world = World::new(1, map, Options::default());
    world.wait_until_settled();
    let [_, first, second, third, fourth] = world.map.get_layout().get_targets(0).try_into().unwrap();
    filter_raft_messages(&mut world, move |_, to, _| to != first && to != second);
    world.commit_entry(0, 8);
    let last_index = get_group(&mut world, 0).unwrap().last_index;
    [third, fourth].into_iter().for_each(|node| world.cut_power(node));
    world.run_for(3_000);
    assert_eq!(get_group(&mut world, 0).unwrap().last_index, last_index);
    world.network = Network::default();
    wait_for_group(&mut world, "both demotions", |group| group.voters.len() == 3);

    // Beside witnesses, a quorum is not enough: the second full voter stays a voter however long it is silent.
    let (mut world, [_, follower, _], _) = start_outage(Options::default());
    world.cut_power(follower);
    world.commit_entry(0, 8);
    world.run_for(10_000);
    assert!(get_group(&mut world, 0).unwrap().voters.contains(&follower));
}

#[test]
fn witnesses_keep_what_only_one_full_voter_holds_and_hand_it_over() {
    let (mut world, [leader, follower, _], witnesses) = start_outage(Options::default());
    world.cut_power(follower);
    (0..10).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(5_000);
    world.restart_with_disk(leader, &Disk::default());
    world.start_node(follower);
    // Only a witness can win. No node names it as the leader.
    world.wait_until("a leader", 1, |world| {
        let mut hints = world.list_nodes().into_iter().filter_map(|node| world.get_hint(node, 0));
        assert!(hints.all(|hint| !witnesses.contains(&hint.node)));
        !world.list_leaders(0).is_empty()
    });
    assert_eq!(world.get_leader(0).node, follower);
    heal_and_check(&mut world);
}

#[test]
fn promoted_replica_counts_as_a_copy_only_after_a_later_membership_entry() {
    let (mut world, [leader, follower, returned], _) = start_outage(Options::default());
    world.cut_power(follower);
    world.commit_entry(0, 8);
    let old_disk = world.machines[&returned].disk.copy_durable_state();
    stop_replication(&mut world, returned);
    world.start_node(returned);
    world.run_for(2_000);
    world.network = Network::default();
    wait_for_group(&mut world, "the promotion", |group| group.voters.contains(&returned));
    world.run_for(10);
    // The leader does not learn of this rollback, and still has the acknowledgements that preceded it.
    world.network.blocked.insert((returned, leader));
    world.restart_with_disk(returned, &old_disk);
    world.run_for(5_000);
    assert!(get_group(&mut world, 0).unwrap().voters.contains(&follower));
    heal_and_check(&mut world);
}

#[test]
fn recovering_replica_learns_of_a_demotion_from_a_voter_that_has_answered() {
    let map = ClusterMap::new((1..=5).map(build_node_info).collect(), 1, 5).unwrap();
    let mut world = World::new(1, map, Options::default());
    world.wait_until_settled();
    let [_, restarted, dead, ..] = *world.map.get_layout().get_targets(0) else { unreachable!() };
    world.cut_power(dead);
    world.kill_node(restarted);
    world.start_node(restarted);
    world.run_for(500);
    assert!(!has_recovered(&mut world, restarted));
    world.run_for(2_500);
    assert!(get_group(&mut world, 0).unwrap().ready_voters.contains(&restarted));
}

#[test]
fn old_or_empty_disk_does_not_vote_before_every_witness_has_answered() {
    for is_empty in [false, true] {
        let (mut world, [leader, follower, _], witnesses) = start_outage(Options::default());
        let disk = if is_empty { Disk::default() } else { world.machines[&follower].disk.copy_durable_state() };
        stop_replication(&mut world, witnesses[1]);
        world.commit_entry(0, 8);
        [leader, witnesses[0]].into_iter().for_each(|node| world.cut_power(node));
        world.restart_with_disk(follower, &disk);
        (world.network, world.captured) = (Network::default(), Some(Vec::new()));
        world.run_for(10_000);
        let mut messages = world.captured.take().unwrap().into_iter();
        assert!(!messages.any(|(from, _, message)| from == follower && matches!(message, Message::Raft(_))));
        assert_eq!(world.list_leaders(0), []);
        heal_and_check(&mut world);
    }
}

#[test]
fn proposals_are_refused_while_the_witnesses_retain_too_much() {
    let (mut world, [_, follower, _], witnesses) =
        start_outage(Options { retained_log_bytes: 20_000, ..Options::default() });
    // With two full voters the limit does not apply.
    let mut load = Load::default();
    (0..40).for_each(|_| _ = world.commit_entry(0, 1_000));
    load.run_for(&mut world, 2_000);
    assert!(load.max_wait_ms < 100);

    world.kill_node(follower);
    let mut commit_count = 0;
    let error = loop {
        let request_id = world.propose(0, world.get_leader(0), 1_000, Priority::Interactive);
        match world.wait_for_reply(request_id) {
            Ok(_) => commit_count += 1,
            Err(error) => break error,
        }
        assert!(commit_count < 30);
        world.run_for(100);
    };
    assert_eq!(error, Error::Overloaded { shard: 0 });
    world.run_for(5_000);
    assert!(witnesses.iter().all(|node| world.get_replica(*node, 0).unwrap().log_bytes >= 1_000 * commit_count));
    world.start_node(follower);
    assert!(world.commit_entry(0, 8) < 2_000);
    heal_and_check(&mut world);
}

#[test]
fn second_of_two_voters_is_rebuilt_from_the_first() {
    for (is_corrupt, loses_leader) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [leader, follower, dead]) = start_world(3, Options::default());
        world.kill_node(dead);
        world.run_for(2_000);
        world.commit_entry(0, 8);
        let (victim, survivor) = if loses_leader { (leader, follower) } else { (follower, leader) };
        world.kill_node(survivor);
        match is_corrupt {
            true => world.machines[&victim].disk.state_machine.mark_corrupt(0),
            false => world.restart_with_disk(victim, &Disk::default()),
        }
        world.run_for(3_000);
        assert_eq!(world.list_leaders(0), []);
        world.start_node(survivor);
        assert!(world.commit_entry(0, 8) < 3_000);
        heal_and_check(&mut world);
    }
}

#[test]
fn disk_loss_during_a_change_from_or_to_two_voters_heals() {
    for is_promotion in [false, true] {
        let (mut world, [leader, follower, third]) = start_world(3, Options::default());
        world.set_paused(third, true);
        world.run_for(if is_promotion { 3_000 } else { 800 });
        let last_index = get_group(&mut world, 0).unwrap().last_index;
        stop_replication(&mut world, follower);
        world.set_paused(third, !is_promotion);
        wait_for_group(&mut world, "the change's entry", |group| group.last_index > last_index);
        world.run_for(10);
        world.kill_node(leader);
        world.restart_with_disk(follower, &Disk::default());
        world.set_paused(third, false);
        heal_and_check(&mut world);
    }
}

#[test]
fn leader_that_inherits_its_own_demotion_steps_down() {
    let map = ClusterMap::new((1..=5).map(build_node_info).collect(), 1, 5).unwrap();
    let mut world = World::new(1, map, Options::default());
    world.wait_until_settled();
    let [leader, demoted, ..] = *world.map.get_layout().get_targets(0) else { unreachable!() };
    let last_index = get_group(&mut world, 0).unwrap().last_index;
    world.set_paused(demoted, true);
    world.run_for(800);
    filter_raft_messages(&mut world, move |from, to, kind| {
        kind != RaftMessageKind::Append || from != leader || to == demoted
    });
    wait_for_group(&mut world, "the demotion's entry", |group| group.last_index > last_index);
    world.set_paused(demoted, false);
    world.wait_until("its copy", 1, |world| world.get_replica(demoted, 0).unwrap().last_index > last_index);
    world.call(leader, Request::TransferLeadership { shard: 0, node: demoted }).unwrap();
    world.wait_until("the commit", 1, |world| world.get_replica(demoted, 0).unwrap().learners == [demoted]);
    assert_eq!(world.get_replica(demoted, 0).unwrap().role, ReplicaRole::Learner);
    heal_and_check(&mut world);
}

#[test]
fn repair_replaces_witnesses_with_full_replicas_on_their_nodes() {
    let (mut world, [_, follower, dead]) = start_world(5, Options::default());
    world.kill_node(dead);
    world.run_for(2_000);
    let witnesses = get_group(&mut world, 0).unwrap().witnesses;
    world.call(follower, Request::ChangeCluster(ClusterChange::DrainNode(dead))).unwrap();
    world.call(follower, Request::ChangeCluster(ClusterChange::DrainNode(follower))).unwrap();
    wait_for_group(&mut world, "the repair", |group| !group.is_changing_membership);
    world.commit_entry(0, 8);
    let group = get_group(&mut world, 0).unwrap();
    assert!(!witnesses.is_empty() && witnesses.iter().all(|node| group.voters.contains(node)));
    heal_and_check(&mut world);
}

#[test]
fn group_that_is_recreated_on_a_witness_starts_empty() {
    let (mut world, [leader, follower, _], witnesses) = start_outage(Options::default());
    [leader, follower].into_iter().for_each(|node| world.cut_power(node));
    world.run_for(1_000);
    world.checker.logs.remove(&0);
    world.call(witnesses[0], Request::RecreateGroup { shard: 0, first_entry: "restored".into() }).unwrap();
    world.wait_until("a leader", 10, |world| !world.list_leaders(0).is_empty());
    let state_machine = &world.machines[&witnesses[0]].disk.state_machine;
    state_machine.checkpoint().unwrap();
    assert_eq!(state_machine.get_payloads(0)[0], "restored");
}

#[test]
fn voter_that_another_voter_reaches_is_not_demoted() {
    let (mut world, [leader, follower, _]) = start_world(3, Options::default());
    world.network.blocked.insert((leader, follower));
    world.run_for(10_000);
    world.cut_power(leader);
    assert!(world.commit_entry(0, 8) < 1_000);
}

#[test]
fn old_disk_of_two_voters_does_not_lead_beside_an_emptied_former_member() {
    let (mut world, [leader, former, dead]) = start_world(3, Options::default());
    world.kill_node(dead);
    world.run_for(2_000);
    let old_disk = world.machines[&leader].disk.copy_durable_state();
    [dead, 4].into_iter().for_each(|node| world.start_node(node));
    for change in [ClusterChange::AddNode(build_node_info(4)), ClusterChange::DrainNode(former)] {
        world.call(leader, Request::ChangeCluster(change)).unwrap();
    }
    world.wait_until_settled();
    world.restart_with_disk(former, &Disk::default());
    world.wait_until_settled();
    world.commit_entry(0, 8);

    // The old disk hears only the emptied node, which has no tombstone.
    world.network.blocked.extend([dead, 4].into_iter().flat_map(|node| [(leader, node), (node, leader)]));
    world.restart_with_disk(leader, &old_disk);
    world.run_for(10_000);
    assert!(!has_recovered(&mut world, leader));
    heal_and_check(&mut world);
}

#[test]
fn only_full_voter_keeps_its_log_across_a_restart_so_that_the_other_can_repair_it() {
    let options = Options { checkpoint_bytes: 1, retained_log_bytes: 2_000, ..Options::default() };
    let (mut world, [leader, follower, _], _) = start_outage(options);
    world.cut_power(follower);
    world.commit_entry(0, 5_000);
    world.run_for(5_000);
    // The restarted node is no leader until `follower` answers, and its log exceeds `retained_log_bytes`.
    world.kill_node(leader);
    world.start_node(leader);
    world.run_for(5_000);
    world.machines[&leader].disk.state_machine.mark_part_damaged(0, 1);
    world.start_node(follower);
    world.wait_until("the repair", 100, |world| {
        world.machines[&leader].disk.state_machine.get_health().damaged_parts.is_empty()
    });
    heal_and_check(&mut world);
}

#[test]
fn witnesses_supply_the_entries_that_a_damaged_full_voter_has_truncated() {
    let options =
        Options { checkpoint_bytes: 1, retained_log_bytes: 2_000, max_message_bytes: 200, ..Options::default() };
    let (mut world, [leader, follower, _], _) = start_outage(options);
    world.cut_power(follower);
    for length in [100, 100, 100, 5_000] {
        world.commit_entry(0, length);
    }
    world.run_for(5_000);
    world.machines[&leader].disk.state_machine.set_disk_full(true);
    world.wait_until("the truncation", 100, |world| world.get_replica(leader, 0).unwrap().log_bytes == 0);
    world.machines[&leader].disk.state_machine.set_disk_full(false);
    world.machines[&leader].disk.state_machine.mark_part_damaged(0, 1);
    world.start_node(follower);
    world.wait_until("the repair", 100, |world| {
        world.machines[&leader].disk.state_machine.get_health().damaged_parts.is_empty()
    });
    heal_and_check(&mut world);
}

//! Shards that are added while one of their initial voters fails.

use homestate_consensus::{
    ClusterChange, ClusterMap, METADATA_SHARD, NodeId, Options,
    node::Request,
    simulation::{Disk, World, build_node_info},
};

/// Doubles the shard count beside a node that has just died, and returns that node.
fn add_shards_beside_dead_node(world: &mut World) -> NodeId {
    let (leader, shard_count) = (world.get_leader(METADATA_SHARD).node, 2 * world.map.shard_count);
    let dead = leader % 3 + 1;
    world.cut_power(dead);
    world.call(leader, Request::ChangeCluster(ClusterChange::SetShardCount(shard_count))).unwrap();
    (0..shard_count).for_each(|shard| _ = world.commit_entry(shard, 8));
    world.run_for(5_000);
    dead
}

#[test]
fn added_shards_start_without_a_dead_voter_which_joins_later() {
    for (node_count, shard_count) in [(3, 1), (48, 48)] {
        let mut world = World::start(1, node_count, shard_count, Options::default());
        let dead = add_shards_beside_dead_node(&mut world);
        assert!(world.map.records.contains_key("added_shards"));
        world.start_node(dead);
        world.wait_until_settled();
        world.check_convergence();
        world.wait_until("the record's removal", 100, |world| !world.map.records.contains_key("added_shards"));
    }
}

#[test]
fn dead_voter_of_an_added_shard_is_replaced() {
    let mut world = World::start(1, 4, 4, Options { repair_delay_ms: 10_000, ..Options::default() });
    add_shards_beside_dead_node(&mut world);
    world.wait_until("the repair", 100, |world| world.get_status().degraded_shards.is_empty());
    world.wait_until("the record's removal", 100, |world| !world.map.records.contains_key("added_shards"));
}

#[test]
fn late_voter_and_empty_disk_wait_for_the_only_copy_and_recover_from_it() {
    let mut world = World::start(1, 3, 1, Options::default());
    let late = add_shards_beside_dead_node(&mut world);
    let (erased, intact) = (late % 3 + 1, (late + 1) % 3 + 1);
    world.restart_with_disk(erased, &Disk::default());
    world.run_for(2_000);
    world.isolate_node(intact);
    world.start_node(late);
    world.run_for(10_000);
    assert_eq!(world.list_leaders(1), []);
    world.network.blocked.clear();
    world.wait_until_settled();
    world.commit_entry(1, 8);
    world.check_convergence();
}

#[test]
fn added_shard_that_has_lost_every_copy_is_not_created_again() {
    let mut world = World::start(1, 9, 9, Options::default());
    let late = add_shards_beside_dead_node(&mut world);
    let layout = world.map.get_layout();
    let list_other_voters = |shard| layout.get_targets(shard).iter().copied().filter(|node| *node != late);
    let keeps_metadata_quorum =
        |shard| list_other_voters(shard).any(|node| !layout.get_targets(METADATA_SHARD).contains(&node));
    let shard = (9..18).find(|shard| list_other_voters(*shard).count() == 2 && keeps_metadata_quorum(*shard)).unwrap();
    list_other_voters(shard).for_each(|node| world.restart_with_disk(node, &Disk::default()));
    world.start_node(late);
    world.run_for(20_000);
    assert_eq!(world.list_leaders(shard), []);
}

#[test]
fn empty_disks_form_no_quorum_with_a_voter_that_stopped_during_the_addition() {
    for (has_started, restarts_empty_nodes) in [(true, false), (true, true), (false, false)] {
        let mut world = World::start(1, 3, 1, Options::default());
        let survivor = world.get_leader(METADATA_SHARD).node;
        let others = [survivor % 3 + 1, (survivor + 1) % 3 + 1];
        let change = ClusterChange::InsertRecord { key: "archive".to_owned(), value: Vec::new() };
        world.call(survivor, Request::ChangeCluster(change)).unwrap();
        world.run_for(1_000);
        world.call(survivor, Request::ChangeCluster(ClusterChange::SetShardCount(2))).unwrap();
        match has_started {
            true => _ = world.commit_entry(1, 8),
            false => world.run_for(20),
        }
        world.cut_power(survivor);
        world.run_for(5_000);
        world.commit_entry(1, 8);
        others.into_iter().for_each(|node| world.restart_with_disk(node, &Disk::default()));
        world.start_node(survivor);
        world.run_for(20_000);
        if restarts_empty_nodes {
            others.into_iter().for_each(|node| world.cut_power(node));
            others.into_iter().for_each(|node| world.start_node(node));
            world.run_for(20_000);
        }
        assert_eq!(world.list_leaders(1), [], "has_started={has_started}, restarts={restarts_empty_nodes}");
    }
}

/// Returns the voters of the second shard, those in the metadata group first.
fn list_next_voters(world: &mut World) -> Vec<NodeId> {
    let mut map = ClusterMap::clone(&world.map);
    map.apply_change(&ClusterChange::SetShardCount(2)).unwrap();
    let mut voters = map.new_shards[&1].clone();
    voters.sort_by_key(|node| world.get_replica(*node, METADATA_SHARD).is_none());
    voters
}

/// Returns once the addition is in the metadata leader's log, and before its commit.
fn propose_second_shard(world: &mut World) {
    let leader = world.get_leader(METADATA_SHARD).node;
    let get_last_index = |world: &mut World| world.get_replica(leader, METADATA_SHARD).unwrap().last_index;
    let last_index = get_last_index(world);
    world.submit_request(leader, Request::ChangeCluster(ClusterChange::SetShardCount(2)));
    while get_last_index(world) == last_index {
        world.run_for(1);
    }
}

/// Returns a cluster with one shard, and the voters of the next one. Only the first of them has other replicas.
fn start_world_with_idle_voters() -> (World, [NodeId; 3]) {
    let mut world = World::start(1, 5, 1, Options::default());
    world.run_for(5_000);
    let voters = list_next_voters(&mut world);
    (world, voters.try_into().unwrap())
}

#[test]
fn voter_that_was_safe_to_restart_starts_a_shard_that_is_added_during_its_restart() {
    let (mut world, [dead, restarted, _]) = start_world_with_idle_voters();
    world.cut_power(dead);
    world.run_for(2_000);
    propose_second_shard(&mut world);
    assert!(world.get_status().nodes[restarted as usize - 1].safe_to_stop);
    world.kill_node(restarted);
    world.start_node(restarted);
    world.commit_entry(1, 8);
}

#[test]
fn emptied_voter_that_was_not_heard_at_the_addition_revives_no_outdated_replica() {
    let (mut world, [survivor, late, _]) = start_world_with_idle_voters();
    (1..=5).for_each(|node| world.cut_power(node));
    world.run_for(1_000);
    (1..=5).filter(|node| *node != late).for_each(|node| world.start_node(node));
    world.run_for(5_000);
    let leader = world.get_leader(METADATA_SHARD).node;
    world.call(leader, Request::ChangeCluster(ClusterChange::SetShardCount(2))).unwrap();
    world.commit_entry(1, 8);
    world.run_for(2_000);
    world.network.query_only.extend((1..=5).flat_map(|node| [(node, survivor), (survivor, node)]));
    world.restart_with_disk(survivor, &world.machines[&survivor].disk.clone());
    world.start_node(late);
    world.run_for(5_000);
    world.commit_entry(1, 8);

    let others = Vec::from_iter((1..=5).filter(|node| *node != survivor));
    others.iter().for_each(|node| world.cut_power(*node));
    world.run_for(1_000);
    world.network.query_only.clear();
    others.iter().for_each(|node| world.restart_with_disk(*node, &Disk::default()));
    world.run_for(20_000);
    assert_eq!(world.list_leaders(1), []);

    // The survivor's map has no registration of the late voter, and a recreated metadata group continues from that map.
    world.cut_power(late);
    world.start_node(late);
    let request = Request::RecreateGroup { shard: METADATA_SHARD, first_entry: Default::default() };
    world.call(survivor, request).unwrap();
    world.run_for(20_000);
    assert_eq!(world.get_status().stalled_shards, [0, 1]);
}

#[test]
fn shard_starts_although_a_majority_restarted_or_was_emptied_before_its_addition_committed() {
    let map = ClusterMap::new((1..=9).map(build_node_info).collect(), 1, 5).unwrap();
    let mut world = World::new(1, map, Options::default());
    world.wait_until_settled();
    world.run_for(5_000);
    let voters = list_next_voters(&mut world);
    let [.., restarted, first_emptied, second_emptied] = voters[..] else { unreachable!() };
    propose_second_shard(&mut world);
    world.kill_node(restarted);
    world.start_node(restarted);
    world.restart_with_disk(first_emptied, &Disk::default());
    world.restart_with_disk(second_emptied, &Disk::default());
    world.wait_until("the addition", 10, |world| world.map.shard_count == 2);
    world.wait_until_settled();
    world.commit_entry(1, 8);
}

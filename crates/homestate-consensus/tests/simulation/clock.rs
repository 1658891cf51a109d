//! Cluster time under wrong wall clocks.

use homestate_consensus::{
    ClusterMap, NodeId, Options,
    node::Request,
    simulation::{World, build_node_info},
};

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const YEAR_MS: i64 = 365 * DAY_MS;
const ORIGIN_MS: i64 = 57 * YEAR_MS;

/// Permits downtimes of days, which the assertions can tell apart from the tolerated steps of minutes.
fn build_options() -> Options {
    Options { max_downtime_ms: 35 * DAY_MS as u64, ..Options::default() }
}

/// Returns the leader and the two followers.
fn start_world() -> (World, [NodeId; 3]) {
    start_world_with(build_options())
}

fn start_world_with(options: Options) -> (World, [NodeId; 3]) {
    let map = ClusterMap::new((1..=3).map(build_node_info).collect(), 1, 3).unwrap();
    let mut world = World::new(1, map, options);
    set_clocks(&mut world, &[1, 2, 3], 0);
    world.wait_until_settled();
    let leader = world.get_leader(0).node;
    (world, [leader, leader % 3 + 1, (leader + 1) % 3 + 1])
}

fn set_clocks(world: &mut World, nodes: &[NodeId], error_ms: i64) {
    nodes.iter().for_each(|node| world.get_machine(*node).clock_offset_ms = (ORIGIN_MS + error_ms) as u64);
}

fn read_time_ms(world: &World) -> u64 {
    world.get_cluster_time_ms(world.get_leader(0).node).unwrap()
}

#[track_caller]
fn assert_time(world: &mut World, expected_error_ms: i64, has_clock_error: bool) {
    world.run_for(500);
    let error_ms = read_time_ms(world) as i64 - ORIGIN_MS - world.now_ms as i64;
    assert!(error_ms.abs_diff(expected_error_ms) <= 100, "the time is off by {error_ms} ms");
    assert_eq!(world.get_status().nodes.iter().any(|node| node.clock_error_ms.is_some()), has_clock_error);
}

fn restart_cluster(world: &mut World) {
    world.commit_entry(0, 8);
    (1..=3).for_each(|node| world.cut_power(node));
    (1..=3).for_each(|node| world.start_node(node));
    world.wait_until_settled();
}

#[test]
fn median_clock_ignores_a_leader_that_is_years_ahead() {
    let (mut world, [leader, follower, _]) = start_world();
    set_clocks(&mut world, &[leader], 3 * YEAR_MS);
    set_clocks(&mut world, &[follower], 5_000);
    world.run_for(200);
    assert!(read_time_ms(&world).abs_diff(world.now_ms + ORIGIN_MS as u64 + 5_000) <= 25);
}

#[test]
fn majority_that_is_far_ahead_or_behind_neither_moves_nor_stops_the_time() {
    for (error_ms, wrong_count) in [(YEAR_MS, 2), (YEAR_MS, 3), (3_600_000, 2), (-ORIGIN_MS, 2), (-ORIGIN_MS, 3)] {
        let (mut world, nodes) = start_world();
        set_clocks(&mut world, &nodes[..wrong_count], error_ms);
        world.run_for(20_000);
        assert_time(&mut world, 0, true);
        world.kill_node(nodes[0]);
        world.start_node(nodes[0]);
        world.wait_until_settled();
        assert_time(&mut world, 0, true);
        set_clocks(&mut world, &nodes, 0);
        assert_time(&mut world, 0, false);
    }
}

#[test]
fn confirmed_step_is_followed_by_every_node_and_a_wrong_confirmation_changes_nothing() {
    let (mut world, nodes @ [_, follower, _]) = start_world();
    set_clocks(&mut world, &nodes, YEAR_MS);
    for (confirmed_ms, expected_ms) in [(2 * YEAR_MS, 0), (YEAR_MS, YEAR_MS)] {
        let time_ms = (ORIGIN_MS + confirmed_ms) as u64 + world.now_ms;
        world.call(follower, Request::ConfirmTime { time_ms }).unwrap();
        assert_time(&mut world, expected_ms, expected_ms == 0);
    }
}

#[test]
fn restart_of_all_nodes_accepts_days_of_downtime_but_not_a_year() {
    let (mut world, nodes) = start_world();
    world.commit_entry(0, 8);
    nodes.iter().for_each(|node| world.cut_power(*node));
    world.run_for(10);
    set_clocks(&mut world, &nodes, YEAR_MS);
    nodes.iter().for_each(|node| world.start_node(*node));
    world.wait_until_settled();
    assert_time(&mut world, 0, true);
    set_clocks(&mut world, &nodes, 20 * DAY_MS);
    assert_time(&mut world, 20 * DAY_MS, false);
    set_clocks(&mut world, &nodes, 21 * DAY_MS);
    assert_time(&mut world, 20 * DAY_MS, true);
}

#[test]
fn time_of_a_commit_is_never_undone_and_the_lead_decays() {
    for is_full_restart in [false, true] {
        let (mut world, nodes @ [leader, follower, _]) = start_world();
        set_clocks(&mut world, &[leader, follower], 30_000);
        assert_time(&mut world, 30_000, false);
        let commit_time_ms = read_time_ms(&world);
        set_clocks(&mut world, &nodes, 0);
        if is_full_restart {
            restart_cluster(&mut world);
        } else {
            world.commit_entry(0, 8);
            world.kill_node(leader);
            world.commit_entry(0, 8);
        }
        let mut previous_ms = commit_time_ms;
        for _ in 0..4_000 {
            world.run_for(100);
            let time_ms = read_time_ms(&world);
            assert!(time_ms > previous_ms, "the time went from {previous_ms} to {time_ms}");
            previous_ms = time_ms;
        }
        assert_time(&mut world, 0, false);
    }
}

/// Returns a cluster whose nodes are all stopped, and the voters of shard 0.
fn create_stopped_world(node_count: u64) -> (World, Vec<NodeId>) {
    let map = ClusterMap::new((1..=node_count).map(build_node_info).collect(), 1, 3).unwrap();
    let mut world = World::new(1, map, build_options());
    let nodes = world.list_nodes();
    set_clocks(&mut world, &nodes, 0);
    world.wait_until_settled();
    world.commit_entry(0, 8);
    nodes.iter().for_each(|node| world.cut_power(*node));
    world.run_for(10);
    let voters = world.map.get_layout().get_targets(0).to_vec();
    (world, voters)
}

fn start_nodes(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.start_node(*node));
    world.commit_entry(0, 8);
    world.run_for(2_000);
}

#[test]
fn minority_of_wrong_clocks_that_starts_first_does_not_move_the_time() {
    for (node_count, wrong_count) in [(5, 2), (7, 3)] {
        let (mut world, voters) = create_stopped_world(node_count);
        set_clocks(&mut world, &voters[..wrong_count], 30 * DAY_MS);
        start_nodes(&mut world, &voters);
        assert_time(&mut world, 0, true);
        let nodes = world.list_nodes();
        start_nodes(&mut world, &nodes);
        set_clocks(&mut world, &voters, 0);
        assert_time(&mut world, 0, false);
    }
}

#[test]
fn one_right_clock_prevents_a_step_at_a_restart_and_after_its_node_has_stopped() {
    let (mut world, nodes) = create_stopped_world(3);
    set_clocks(&mut world, &nodes[..2], 20 * DAY_MS);
    start_nodes(&mut world, &nodes);
    assert_time(&mut world, 0, true);
    nodes[1..].iter().for_each(|node| world.kill_node(*node));
    world.start_node(nodes[1]);
    world.call(nodes[1], Request::ConfirmDisk).unwrap();
    start_nodes(&mut world, &[]);
    assert_time(&mut world, 0, true);
}

#[test]
fn downtime_ends_at_a_slow_clock_and_the_rest_follows_once_every_member_agrees() {
    for slow_node in 1..=3 {
        let (mut world, nodes) = create_stopped_world(3);
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        set_clocks(&mut world, &[slow_node], DAY_MS);
        start_nodes(&mut world, &nodes);
        assert_time(&mut world, DAY_MS, true);
        world.kill_node(slow_node);
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        start_nodes(&mut world, &nodes);
        assert_time(&mut world, 3 * DAY_MS, false);
    }
}

#[test]
fn downtime_ends_beside_a_dead_node_and_a_clock_in_1970() {
    // Among 60 nodes, none has a majority as its peers.
    for node_count in [5, 60] {
        let (mut world, voters) = create_stopped_world(node_count);
        let mut nodes = world.list_nodes();
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        set_clocks(&mut world, &voters[..1], -ORIGIN_MS);
        nodes.remove(nodes.iter().position(|node| !voters.contains(node)).unwrap());
        start_nodes(&mut world, &nodes);
        let error_ms = read_time_ms(&world) as i64 - ORIGIN_MS - world.now_ms as i64;
        assert!(error_ms.abs_diff(3 * DAY_MS) <= 100, "the time is off by {error_ms} ms");
    }
}

#[test]
fn minority_of_slow_clocks_that_starts_first_does_not_end_the_downtime() {
    for node_count in [5, 6] {
        let (mut world, voters) = create_stopped_world(node_count);
        let nodes = world.list_nodes();
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        set_clocks(&mut world, &voters[..2], 0);
        start_nodes(&mut world, &voters);
        start_nodes(&mut world, &nodes);
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        world.run_for(2_000);
        assert_time(&mut world, 3 * DAY_MS, false);
    }
}

#[test]
fn step_of_every_clock_after_a_completed_restart_needs_confirmation() {
    // Among 60 nodes, none has half of the members as its peers.
    for node_count in [3, 60] {
        let (mut world, _) = create_stopped_world(node_count);
        let nodes = world.list_nodes();
        start_nodes(&mut world, &nodes);
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        world.run_for(2_000);
        assert_time(&mut world, 0, true);
    }
}

#[track_caller]
fn assert_waiting(world: &mut World, is_expected: bool) {
    world.run_for(500);
    assert_eq!(world.may_cluster_time_be_behind(world.get_leader(0).node), is_expected);
}

#[test]
fn downtime_ends_beside_a_dead_node_once_a_slow_clock_is_corrected() {
    for (node_count, slow_ms) in [(5, 0), (6, 0), (6, DAY_MS), (60, DAY_MS)] {
        let (mut world, voters) = create_stopped_world(node_count);
        let mut nodes = world.list_nodes();
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        set_clocks(&mut world, &voters[..1], slow_ms);
        nodes.remove(nodes.iter().position(|node| !voters.contains(node)).unwrap());
        start_nodes(&mut world, &voters);
        start_nodes(&mut world, &nodes);
        assert_waiting(&mut world, true);
        set_clocks(&mut world, &voters, 3 * DAY_MS);
        world.run_for(2_000);
        assert_time(&mut world, 3 * DAY_MS, false);
        assert_waiting(&mut world, false);
    }
}

#[test]
fn clock_that_is_behind_the_stored_time_does_not_delay_the_end_of_a_downtime() {
    let (mut world, nodes) = create_stopped_world(3);
    set_clocks(&mut world, &nodes, 2 * HOUR_MS);
    set_clocks(&mut world, &nodes[..1], -HOUR_MS);
    start_nodes(&mut world, &nodes);
    assert_time(&mut world, 2 * HOUR_MS, false);
    assert_waiting(&mut world, false);
}

#[test]
fn time_may_be_behind_while_every_clock_precedes_the_stored_time() {
    for error_ms in [-ORIGIN_MS, -HOUR_MS] {
        let (mut world, nodes) = create_stopped_world(3);
        set_clocks(&mut world, &nodes, error_ms);
        start_nodes(&mut world, &nodes);
        assert_waiting(&mut world, true);
        set_clocks(&mut world, &nodes, 3 * DAY_MS);
        assert_time(&mut world, 3 * DAY_MS, false);
        assert_waiting(&mut world, false);
    }
}

#[test]
fn time_may_be_behind_while_only_a_minority_has_started_with_clocks_that_stood_still() {
    let (mut world, voters) = create_stopped_world(7);
    let nodes = world.list_nodes();
    set_clocks(&mut world, &nodes, 3 * DAY_MS);
    set_clocks(&mut world, &voters, 0);
    start_nodes(&mut world, &voters);
    assert_waiting(&mut world, true);
    set_clocks(&mut world, &voters, 3 * DAY_MS);
    start_nodes(&mut world, &nodes);
    assert_time(&mut world, 3 * DAY_MS, false);
    assert_waiting(&mut world, false);
}

#[test]
fn time_may_be_behind_if_every_clock_steps_ahead_soon_after_a_downtime() {
    for (delay_ms, stepped_count, is_waiting) in [(10_000, 3, true), (10_000, 2, false), (700_000, 3, false)] {
        let (mut world, nodes) = create_stopped_world(3);
        start_nodes(&mut world, &nodes);
        world.run_for(delay_ms);
        set_clocks(&mut world, &nodes[..stepped_count], 3 * DAY_MS);
        world.run_for(if is_waiting { 700_000 } else { 0 });
        assert_waiting(&mut world, is_waiting);
        let time_ms = (ORIGIN_MS + 3 * DAY_MS) as u64 + world.now_ms;
        world.call(1, Request::ConfirmTime { time_ms }).unwrap();
        assert_time(&mut world, 3 * DAY_MS, false);
        assert_waiting(&mut world, false);
    }
}

#[test]
fn confirmation_ends_a_downtime_after_which_the_time_is_ahead_of_every_clock() {
    let (mut world, nodes) = create_stopped_world(3);
    set_clocks(&mut world, &nodes, -3 * DAY_MS);
    start_nodes(&mut world, &nodes);
    assert_waiting(&mut world, true);
    let time_ms = (ORIGIN_MS - 3 * DAY_MS) as u64 + world.now_ms;
    nodes.iter().for_each(|node| _ = world.call(*node, Request::ConfirmTime { time_ms }).unwrap());
    assert_waiting(&mut world, false);
}

#[test]
fn downtime_does_not_wait_for_the_clocks_of_nodes_that_a_recreation_gave_up() {
    let (mut world, _) = create_stopped_world(3);
    world.start_node(1);
    world.run_for(1_000);
    let surviving_count = world.get_replica(1, 0).unwrap().last_index as usize;
    world.checker.logs.get_mut(&0).unwrap().truncate(surviving_count);
    world.call(1, Request::RecreateGroup { shard: 0, first_entry: "recreated".into() }).unwrap();
    world.run_for(2_000);
    assert_waiting(&mut world, false);
}

#[test]
fn jump_of_one_monotonic_clock_does_not_move_the_time() {
    for (index, wall_step_ms) in [(0, 0), (0, 20 * DAY_MS), (1, 20 * DAY_MS)] {
        let (mut world, nodes) = start_world();
        world.get_machine(nodes[index]).monotonic_offset_ms = 20 * DAY_MS as u64;
        set_clocks(&mut world, &nodes[index..=index], wall_step_ms);
        assert!(world.may_cluster_time_be_behind(nodes[index]));
        world.run_for(2_000);
        world.commit_entry(0, 8);
        assert_time(&mut world, 0, false);
        assert!(nodes.iter().all(|node| !world.may_cluster_time_be_behind(*node)));
    }
}

#[test]
fn time_follows_a_suspension_of_every_node() {
    let (mut world, nodes) = start_world();
    world.network.max_extra_delay_ms = 150;
    world.run_for(1_000);
    nodes.iter().for_each(|node| world.get_machine(*node).monotonic_offset_ms = 3 * DAY_MS as u64);
    set_clocks(&mut world, &nodes, 3 * DAY_MS);
    world.run_for(1_000);
    world.network.max_extra_delay_ms = 0;
    world.wait_until_settled();
    assert_time(&mut world, 3 * DAY_MS, false);
    assert_waiting(&mut world, false);
}

#[test]
fn minority_that_is_minutes_ahead_does_not_move_the_time_when_it_hears_only_itself() {
    for (node_count, shard_count, wrong_count) in [(5, 1, 2), (5, 8, 2), (9, 1, 4), (30, 30, 14)] {
        let map = ClusterMap::new((1..=node_count).map(build_node_info).collect(), shard_count, 3).unwrap();
        let mut world = World::new(1, map, build_options());
        let mut nodes = world.list_nodes();
        set_clocks(&mut world, &nodes, 0);
        world.wait_until_settled();
        let voters = world.map.get_layout().get_targets(0).to_vec();
        nodes.sort_by_key(|node| !voters.contains(node));
        let (wrong_nodes, right_nodes) = nodes.split_at(wrong_count);
        set_clocks(&mut world, wrong_nodes, 540_000);
        assert_time(&mut world, 0, false);
        for (&wrong, &right) in wrong_nodes.iter().flat_map(|wrong| right_nodes.iter().map(move |right| (wrong, right)))
        {
            world.network.blocked.extend([(wrong, right), (right, wrong)]);
        }
        world.kill_node(wrong_nodes[0]);
        world.start_node(wrong_nodes[0]);
        world.run_for(5_000);
        world.network.blocked.clear();
        world.wait_until_settled();
        assert_time(&mut world, 0, false);

        set_clocks(&mut world, right_nodes, 540_000);
        world.run_for(5_000);
        assert_time(&mut world, 540_000, false);
    }
}

#[test]
fn minority_that_is_minutes_ahead_and_starts_first_does_not_move_the_time() {
    let (mut world, voters) = create_stopped_world(5);
    let nodes = world.list_nodes();
    set_clocks(&mut world, &nodes, 60_000);
    set_clocks(&mut world, &voters[..2], 540_000);
    start_nodes(&mut world, &voters);
    start_nodes(&mut world, &nodes);
    assert_time(&mut world, 60_000, false);
}

#[test]
fn short_downtime_stays_open_while_a_slow_clock_may_hide_it() {
    for slow_count in [1, 2] {
        let (mut world, voters) = create_stopped_world(5);
        let nodes = world.list_nodes();
        set_clocks(&mut world, &nodes, 300_000);
        set_clocks(&mut world, &voters[..slow_count], 0);
        start_nodes(&mut world, &voters);
        assert_waiting(&mut world, true);
        start_nodes(&mut world, &nodes);
        world.run_for(5_000);
        assert_waiting(&mut world, false);
        assert_time(&mut world, 300_000, false);
    }
}

/// Returns a cluster with the default options that was idle for `idle_ms`, and has restarted with clocks that are
/// `step_ms` further.
fn restart_after_clock_step(idle_ms: u64, step_ms: i64) -> World {
    let (mut world, nodes) = start_world_with(Options::default());
    world.run_for(idle_ms);
    nodes.iter().for_each(|node| world.cut_power(*node));
    world.run_for(10);
    set_clocks(&mut world, &nodes, step_ms);
    start_nodes(&mut world, &nodes);
    world
}

#[test]
fn stop_of_over_an_hour_moves_the_time_only_after_confirmation() {
    for step_ms in [2 * HOUR_MS, 20 * DAY_MS] {
        let mut world = restart_after_clock_step(0, step_ms);
        assert_waiting(&mut world, true);
        assert!((read_time_ms(&world) as i64 - ORIGIN_MS) < HOUR_MS);
        let time_ms = (ORIGIN_MS + step_ms) as u64 + world.now_ms;
        (1..=3).for_each(|node| _ = world.call(node, Request::ConfirmTime { time_ms }).unwrap());
        assert_time(&mut world, step_ms, false);
        assert_waiting(&mut world, false);
    }
}

#[test]
fn correction_of_a_common_clock_error_ends_the_wait_and_leaves_the_time_right() {
    let mut world = restart_after_clock_step(0, 20 * DAY_MS);
    set_clocks(&mut world, &[1, 2, 3], 0);
    assert_time(&mut world, 0, false);
    assert_waiting(&mut world, false);
}

#[test]
fn idle_cluster_needs_no_confirmation_after_a_stop_of_under_an_hour() {
    let step_ms = 50 * 60_000;
    let mut world = restart_after_clock_step(step_ms as u64, step_ms);
    assert_time(&mut world, step_ms, false);
    assert_waiting(&mut world, false);
}

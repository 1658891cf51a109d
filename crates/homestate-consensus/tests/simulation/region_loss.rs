//! Under load, the loss and the return of a region change few leaders but that region's.

use std::collections::{BTreeMap, VecDeque};

use homestate_consensus::{
    ClusterMap, Leader, NodeId, NodeInfo, Options, Priority, ShardId,
    node::{Packet, RequestId},
    simulation::{World, build_node_info},
};

use crate::congestion::count_terms;

const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 30, 55], [30, 0, 80], [55, 80, 0]];
const STEP_MS: u64 = 10;
/// Every size is an eighth of that in a storm.
const PROPOSAL_BYTES: usize = 1_500;
const MAX_MESSAGE_BYTES: usize = 32 << 10;
/// About three times what a leader sends during the outage.
const SEND_BYTES_PER_MS: u64 = 500;

/// Each node's packets leave through one queue.
struct RegionalWorld {
    world: World,
    proposal_interval_ms: u64,
    /// By sender: when its queue is empty.
    idle_times_us: BTreeMap<NodeId, u64>,
    /// By link, each packet with the time of its arrival.
    packets: BTreeMap<(NodeId, NodeId), VecDeque<(u64, Packet)>>,
    /// By shard: when the wait for its next commit began, and the proposal that may end it.
    waits: BTreeMap<ShardId, (u64, Option<(Leader, RequestId)>)>,
}

#[derive(Debug)]
struct Outcome {
    term_count: u64,
    max_wait_ms: u64,
}

fn get_region(node: NodeId, node_count: u64) -> usize {
    (3 * (node - 1) / node_count) as usize
}

impl RegionalWorld {
    /// Each region is declared as a zone, so its distance gets no allowance.
    fn start(node_count: u64, shard_count: u32, proposal_interval_ms: u64) -> Self {
        let build_node = |id| NodeInfo { zone: get_region(id, node_count).to_string(), ..build_node_info(id) };
        let map = ClusterMap::new((1..=node_count).map(build_node).collect(), shard_count, 3).unwrap();
        let mut world = World::new(1, map, Options { max_message_bytes: MAX_MESSAGE_BYTES, ..Options::default() });
        world.wait_until_settled();
        let links = (1..=node_count).flat_map(|from| (1..=node_count).map(move |to| ((from, to), Vec::new())));
        world.network.delayed.extend(links);
        Self {
            world,
            proposal_interval_ms,
            idle_times_us: BTreeMap::new(),
            packets: BTreeMap::new(),
            waits: BTreeMap::new(),
        }
    }

    fn move_packets(&mut self) {
        let (now_ms, node_count) = (self.world.now_ms, self.world.machines.len() as u64);
        for (&(from, to), packets) in self.world.network.delayed.iter_mut().filter(|(_, packets)| !packets.is_empty()) {
            let idle_time_us = self.idle_times_us.entry(from).or_default();
            let delay_ms = ROUND_TRIPS_MS[get_region(from, node_count)][get_region(to, node_count)] / 2;
            for packet in packets.drain(..) {
                let send_time_us = 1_000 * packet.get_payload_bytes() as u64 / SEND_BYTES_PER_MS;
                *idle_time_us = (*idle_time_us).max(1_000 * now_ms) + send_time_us;
                let arrival_ms = *idle_time_us / 1_000 + delay_ms.saturating_sub(STEP_MS);
                self.packets.entry((from, to)).or_default().push_back((arrival_ms, packet));
            }
        }
        for (&(from, to), queue) in &mut self.packets {
            while let Some((_, packet)) = queue.pop_front_if(|(arrival_ms, _)| *arrival_ms <= now_ms) {
                self.world.deliver_packets(from, to, vec![packet]);
            }
        }
    }

    /// Returns for how long the shard has waited for a commit.
    fn advance_load(&mut self, shard: ShardId) -> u64 {
        let world = &mut self.world;
        let (since_ms, attempt) = self.waits.entry(shard).or_insert((world.now_ms + u64::from(shard) * 3, None));
        let Some(wait_ms) = world.now_ms.checked_sub(*since_ms) else { return 0 };
        let leader = world.list_leaders(shard).into_iter().max_by_key(|leader| leader.term);
        match attempt.and_then(|(_, request_id)| world.replies.remove(&request_id)) {
            Some(Ok(_)) => (*since_ms, *attempt) = (world.now_ms.max(*since_ms + self.proposal_interval_ms), None),
            None if attempt.map(|(leader, _)| leader) == leader => {}
            _ => {
                *attempt =
                    leader.map(|leader| (leader, world.propose(shard, leader, PROPOSAL_BYTES, Priority::Interactive)))
            }
        }
        wait_ms
    }

    /// Cuts off the region with the two short links.
    fn lose_region(&mut self, duration_ms: u64) -> Outcome {
        (1..=self.world.machines.len() as u64 / 3).for_each(|node| self.world.isolate_node(node));
        self.run_for(duration_ms)
    }

    fn run_for(&mut self, duration_ms: u64) -> Outcome {
        let (initial_term_count, mut max_wait_ms) = (count_terms(&mut self.world), 0);
        for _ in 0..duration_ms / STEP_MS {
            self.world.run_for(STEP_MS);
            self.move_packets();
            max_wait_ms =
                (0..self.world.map.shard_count).map(|shard| self.advance_load(shard)).fold(max_wait_ms, u64::max);
        }
        Outcome { term_count: count_terms(&mut self.world) - initial_term_count, max_wait_ms }
    }
}

#[test]
fn loss_of_a_region_moves_no_leader_between_the_other_regions() {
    // With consecutive ids in one zone, some nodes have most of their peers there, and others few.
    let mut regional = RegionalWorld::start(72, 432, 20_000);
    regional.run_for(2_000);
    let outcome = regional.lose_region(5_000);
    println!("{outcome:?}");
    assert!(outcome.term_count <= 432 / 3 * 11 / 10, "{outcome:?}");
}

#[test]
fn catch_up_of_a_returning_region_causes_no_failover() {
    let mut regional = RegionalWorld::start(9, 81, 500);
    regional.run_for(2_000);
    regional.lose_region(30_000);
    regional.world.network.blocked.clear();
    let (outcome, status) = (regional.run_for(20_000), regional.world.get_status());
    println!("{outcome:?}");
    // The metadata group returns too.
    assert!(outcome.term_count <= 81 / 3 + 1 && outcome.max_wait_ms < 1_000, "{outcome:?}");
    assert!(status.healthy && status.leaders_settled, "{status:?}");
}

#[test]
fn links_that_return_at_different_times_move_no_leader_between_the_other_regions() {
    let mut regional = RegionalWorld::start(9, 81, 5_000);
    regional.run_for(2_000);
    regional.lose_region(15_000);
    let list_leaders = |world: &World| Vec::from_iter((0..81).map(|shard| world.get_leader(shard).node));
    let previous_leaders = list_leaders(&regional.world);
    regional.world.network.blocked.retain(|(from, to)| [from, to].iter().any(|node| get_region(**node, 9) == 1));
    regional.run_for(3_000);
    let leaders = previous_leaders.iter().zip(list_leaders(&regional.world));
    let moves = Vec::from_iter(leaders.filter(|(previous, current)| current != *previous && *current > 3));
    assert_eq!(moves, []);
    // A link that stays cut still moves the leaders to the region that reaches both ends.
    regional.run_for(10_000);
    let leaders = list_leaders(&regional.world);
    assert!(leaders.iter().all(|node| get_region(*node, 9) == 2), "{leaders:?}");
}

#[test]
fn disk_that_is_faster_than_the_way_to_another_region_keeps_its_leaders() {
    let mut regional = RegionalWorld::start(9, 81, 200);
    regional.run_for(10_000);
    regional.world.get_machine(4).sync_delay_ms = 40;
    assert_eq!(regional.run_for(5_000).term_count, 0);
    regional.world.get_machine(4).sync_delay_ms = 300;
    regional.run_for(5_000);
    assert!((0..81).all(|shard| regional.world.get_leader(shard).node != 4));
}

#[test]
fn short_burst_of_slow_syncs_moves_few_shards() {
    let mut world = World::start(1, 3, 36, Options::default());
    world.run_for(15_000);
    let list_led_shards = |world: &World| Vec::from_iter((0..36).filter(|shard| world.get_leader(*shard).node == 1));
    let shards = list_led_shards(&world);
    let run_load = |world: &mut World, duration_ms| {
        let end_ms = world.now_ms + duration_ms;
        while world.now_ms < end_ms {
            shards.iter().for_each(|shard| _ = world.commit_entry(*shard, 8));
        }
    };
    world.get_machine(1).sync_delay_ms = 20;
    run_load(&mut world, 1_000);
    let led_count = list_led_shards(&world).len();
    assert!(led_count + 2 >= shards.len(), "{led_count} of {} shards", shards.len());
    run_load(&mut world, 10_000);
    assert_eq!(list_led_shards(&world).len(), 0);
}

#[test]
fn queued_catch_up_is_sent_at_once_when_the_quorum_needs_its_follower() {
    const SHARD_COUNT: u32 = 96;
    let mut world = World::start(1, 3, SHARD_COUNT, Options::default());
    world.run_for(15_000);
    world.kill_node(3);
    world.run_for(2_000);
    (0..SHARD_COUNT).for_each(|shard| _ = world.commit_entry(shard, 100 << 10));
    world.network.node_delays_ms.insert(3, 100);
    world.start_node(3);
    world.run_for(500);
    let leaders = (0..SHARD_COUNT).map(|shard| (shard, world.get_leader(shard)));
    let leaders: Vec<_> = leaders.filter(|(_, leader)| leader.node == 1).collect();
    world.kill_node(2);
    let request_ids: Vec<_> =
        leaders.iter().map(|&(shard, leader)| world.propose(shard, leader, 100, Priority::Interactive)).collect();
    world.run_for(1_000);
    let commit_count = request_ids.iter().filter(|id| matches!(world.replies.get(id), Some(Ok(_)))).count();
    assert!(leaders.len() >= 32 && commit_count == leaders.len(), "{commit_count} of {} shards", leaders.len());
}

#[test]
fn follower_with_a_full_disk_delays_no_catch_up_of_another_node() {
    const SHARD_COUNT: u32 = 240;
    let options = Options { max_message_bytes: MAX_MESSAGE_BYTES, ..Options::default() };
    let mut world = World::start(1, 5, SHARD_COUNT, options);
    world.run_for(15_000);
    let (mut shards, other_shards): (Vec<_>, Vec<_>) =
        (0..SHARD_COUNT).partition(|shard| world.get_replica(5, *shard).is_some());
    shards.retain(|shard| world.get_replica(4, *shard).is_none());
    assert!(!shards.is_empty());
    world.machines[&4].disk.state_machine.set_disk_full(true);
    world.kill_node(5);
    world.run_for(3_000);
    for shard in [other_shards, shards.repeat(10)].concat() {
        world.commit_entry(shard, 20 << 10);
    }
    world.run_for(3_000);
    let last_indexes = Vec::from_iter(
        shards.iter().map(|&shard| (shard, world.get_replica(world.get_leader(shard).node, shard).unwrap().last_index)),
    );
    let start_ms = world.now_ms;
    world.start_node(5);
    world.wait_until("the catch-up of node 5", 200, |world| {
        last_indexes.iter().all(|&(shard, index)| world.get_replica(5, shard).is_some_and(|it| it.last_index >= index))
    });
    let duration_ms = world.now_ms - start_ms;
    println!("{duration_ms} ms");
    assert!(duration_ms <= 2_000, "{duration_ms} ms");
}

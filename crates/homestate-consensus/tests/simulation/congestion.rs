//! Shards keep their leaders, and commit, on a network whose queues are long or stall.

use std::collections::{BTreeMap, VecDeque};

use homestate_consensus::{NodeId, Options, Priority, node::Packet, simulation::World};
use rand::Rng;

const MAX_NODE_ID: NodeId = 12;
const SHARD_COUNT: u32 = 48;
const STEP_MS: u64 = 10;

/// Each node's packets leave through one queue.
struct QueuedWorld {
    world: World,
    /// By sender, each packet with its time and recipient.
    queues: BTreeMap<NodeId, VecDeque<(u64, NodeId, Packet)>>,
}

#[derive(Debug)]
struct Outcome {
    term_count: u64,
    /// Of the proposals, of which each shard gets one a second.
    committed_share: f64,
}

pub fn count_terms(world: &mut World) -> u64 {
    let mut terms = BTreeMap::<_, u64>::new();
    for replica in world.build_reports().into_iter().flat_map(|report| report.replicas) {
        terms.entry(replica.shard).and_modify(|term| *term = replica.term.max(*term)).or_insert(replica.term);
    }
    terms.values().sum()
}

impl QueuedWorld {
    fn start(seed: u64) -> Self {
        let mut world = World::start(seed, MAX_NODE_ID, SHARD_COUNT, Options::default());
        world.run_for(15_000);
        let links = (1..=MAX_NODE_ID).flat_map(|from| (1..=MAX_NODE_ID).map(move |to| ((from, to), Vec::new())));
        world.network.delayed.extend(links);
        Self { world, queues: BTreeMap::new() }
    }

    /// `get_delay_ms` takes a sender and the time since the call.
    fn run_for(&mut self, duration_ms: u64, mut get_delay_ms: impl FnMut(&mut World, NodeId, u64) -> u64) -> Outcome {
        let (initial_term_count, mut requests) = (count_terms(&mut self.world), Vec::new());
        for elapsed_ms in (0..duration_ms).step_by(STEP_MS as usize) {
            let world = &mut self.world;
            world.run_for(STEP_MS);
            for from in 1..=MAX_NODE_ID {
                let (due_ms, queue) =
                    (world.now_ms + get_delay_ms(world, from, elapsed_ms), self.queues.entry(from).or_default());
                for to in 1..=MAX_NODE_ID {
                    let packets = std::mem::take(world.network.delayed.get_mut(&(from, to)).unwrap());
                    queue.extend(packets.into_iter().map(|packet| (due_ms, to, packet)));
                }
                while let Some((_, to, packet)) = queue.pop_front_if(|(due_ms, ..)| *due_ms <= world.now_ms) {
                    world.deliver_packets(from, to, vec![packet]);
                }
            }
            let shard = (elapsed_ms % 1_000 / STEP_MS) as u32;
            if shard < SHARD_COUNT && elapsed_ms + 10_000 < duration_ms {
                let leader = world.list_leaders(shard).into_iter().max_by_key(|leader| leader.term);
                requests.push(leader.map(|leader| world.propose(shard, leader, 8, Priority::Interactive)));
            }
        }
        let committed = requests.iter().flatten().filter(|id| matches!(self.world.replies.get(id), Some(Ok(_))));
        let committed_share = committed.count() as f64 / requests.len() as f64;
        Outcome { term_count: count_terms(&mut self.world) - initial_term_count, committed_share }
    }
}

/// Each node's delay rises within 5 s, and then varies between a quarter of `max_delay_ms` and all of it.
fn build_queueing(max_delay_ms: u64) -> impl FnMut(&mut World, NodeId, u64) -> u64 {
    move |_, node, elapsed_ms| {
        let wave = 0.625 + 0.375 * (elapsed_ms as f64 / 2_000.0 + node as f64).sin();
        40 + (wave * (max_delay_ms * elapsed_ms.min(5_000) / 5_000) as f64) as u64
    }
}

#[test]
fn node_whose_packets_stall_is_not_failed_over_each_time() {
    // Each node's queue stalls for 400 to 900 ms about every 5 s, or 160 times in all.
    let outcome = QueuedWorld::start(1).run_for(70_000, |world, _, _| {
        if world.random.random_bool(STEP_MS as f64 / 5_000.0) { world.random.random_range(400..900) } else { 40 }
    });
    println!("{outcome:?}");
    assert!(outcome.term_count <= 3 * u64::from(SHARD_COUNT) && outcome.committed_share > 0.95, "{outcome:?}");
}

#[test]
fn zone_that_returns_to_a_congested_network_stops_few_commits() {
    for (delay_ms, min_share) in [(500, 0.97), (4_000, 0.7)] {
        let mut queued = QueuedWorld::start(1);
        let zone = (3..=MAX_NODE_ID).step_by(3);
        zone.clone().for_each(|node| queued.world.set_paused(node, true));
        queued.run_for(20_000, |_, _, _| 40);
        zone.for_each(|node| queued.world.set_paused(node, false));
        let outcome = queued.run_for(70_000, build_queueing(delay_ms));
        println!("{delay_ms} ms: {outcome:?}");
        assert!(outcome.term_count <= 3 * u64::from(SHARD_COUNT) && outcome.committed_share > min_share, "{outcome:?}");
    }
}

#[test]
fn elections_on_a_slow_network_need_few_terms() {
    let mut get_delay_ms = build_queueing(500);
    let outcome = QueuedWorld::start(1).run_for(70_000, |world, node, elapsed_ms| {
        if elapsed_ms == 6_000 && node % 3 == 0 {
            world.cut_power(node);
        }
        get_delay_ms(world, node, elapsed_ms)
    });
    println!("{outcome:?}");
    assert!(outcome.term_count <= u64::from(SHARD_COUNT) && outcome.committed_share > 0.95, "{outcome:?}");
}

/// Pauses `nodes` for longer than the peer timeout, and runs until their shards could have returned.
fn stall_nodes(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.set_paused(*node, true));
    world.run_for(700);
    nodes.iter().for_each(|node| world.set_paused(*node, false));
    world.run_for(9_000);
}

#[test]
fn node_or_zone_that_has_stalled_fails_over_after_one_timeout() {
    for nodes in [&[1][..], &[1, 4]] {
        let mut world = World::start(1, 6, 24, Options::default());
        stall_nodes(&mut world, nodes);
        let shard = (0..24).find(|shard| world.get_leader(*shard).node == 1).expect("its shards have returned");
        nodes.iter().for_each(|node| world.cut_power(*node));
        let wait_ms = world.commit_entry(shard, 8);
        assert!(wait_ms <= 420, "{wait_ms} ms for {nodes:?}");
    }
}

#[test]
fn node_that_keeps_stalling_leads_nothing_until_that_ends() {
    let mut world = World::start(1, 6, 24, Options::default());
    (0..2).for_each(|_| stall_nodes(&mut world, &[1]));
    let term_count = count_terms(&mut world);
    (0..8).for_each(|_| stall_nodes(&mut world, &[1]));
    assert_eq!(count_terms(&mut world), term_count);
    assert!((0..24).all(|shard| world.get_leader(shard).node != 1));
    world.wait_until_settled();
}

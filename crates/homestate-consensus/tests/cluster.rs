//! The driver, with real threads, TLS sockets and WAL files.

mod support;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use homestate_consensus::{
    Clock, ClusterChange, CommittedEntry, Error, FaultInjection, NodeState, Priority, StateMachine, SystemClock,
};
use support::{Cluster, SHARD_COUNT};

#[tokio::test]
async fn entries_survive_a_stopped_leader_and_a_restart_of_all_nodes() {
    let mut cluster = Cluster::start(3);
    cluster.append_to_all_shards(1_000).await;
    cluster.stop_node(1).await;
    cluster.append_to_all_shards(300_000).await;
    cluster.start_node(1);
    cluster.wait_until_converged().await;
    for node in 1..=3 {
        cluster.stop_node(node).await;
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.append_to_all_shards(10).await;
    let status = cluster.wait_until_converged().await;
    assert!(status.nodes.iter().all(|node| node.replica_count == SHARD_COUNT as usize && node.safe_to_stop));
}

#[tokio::test]
async fn empty_disk_is_rebuilt_from_snapshots() {
    let mut cluster = Cluster::start(3);
    cluster.append_to_all_shards(3_000_000).await;
    cluster.wait_until_converged().await;
    cluster.stop_node(2).await;
    cluster.erase_disk(2);
    cluster.start_node(2);
    cluster.append_to_all_shards(10).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn snapshot_that_no_connection_can_carry_whole_is_resumed() {
    let mut cluster = Cluster::start(3);
    cluster.append_to_all_shards(5_000_000).await;
    cluster.wait_until_converged().await;
    cluster.stop_node(2).await;
    cluster.erase_disk(2);
    cluster.limit_connections(2, 4_500_000);
    cluster.start_node(2);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn live_packets_take_the_connection_of_the_node_with_the_lower_id() {
    let mut cluster = Cluster::start(3);
    cluster.append_to_all_shards(10).await;
    cluster.wait_until_converged().await;
    cluster.stop_node(1).await;
    cluster.limit_connections(1, 0);
    cluster.start_node(1);
    cluster.wait_until_converged().await;
    cluster.stop_node(2).await;
    cluster.append_to_all_shards(10).await;
}

#[tokio::test]
async fn added_node_takes_over_from_a_drained_node() {
    let mut cluster = Cluster::start(3);
    cluster.append_to_all_shards(1_000).await;
    let info = cluster.add_node();
    cluster.get_handle(2).change_cluster(ClusterChange::AddNode(info)).await.unwrap();
    cluster.get_handle(3).change_cluster(ClusterChange::DrainNode(1)).await.unwrap();
    let error = cluster.get_handle(1).change_cluster(ClusterChange::DrainNode(2)).await.unwrap_err();
    assert!(matches!(error, Error::InvalidChange(_)), "{error}");
    cluster.append_to_all_shards(1_000).await;
    cluster.wait_for_status(|status| status.healthy && status.nodes[0].replica_count == 0).await;
    assert_ne!(cluster.get_handle(1).find_leader(0).await.unwrap().node, 1);
    cluster.get_handle(1).change_cluster(ClusterChange::RemoveNode(1)).await.unwrap();
    cluster.stop_node(1).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn node_joins_after_every_initial_node_is_gone() {
    let mut cluster = Cluster::start(3);
    cluster.append_to_all_shards(1_000).await;
    for node in 1..=3 {
        let info = cluster.add_node();
        cluster.get_handle(1).change_cluster(ClusterChange::AddNode(info)).await.unwrap();
        cluster.get_handle(1).change_cluster(ClusterChange::DrainNode(node)).await.unwrap();
    }
    cluster
        .wait_for_status(|status| {
            status.healthy && status.nodes.len() == 6 && status.nodes[2].state != NodeState::Active
        })
        .await;
    for node in 1..=3 {
        cluster.get_handle(4).change_cluster(ClusterChange::RemoveNode(node)).await.unwrap();
        cluster.stop_node(node).await;
    }
    let info = cluster.add_node();
    cluster.get_handle(4).change_cluster(ClusterChange::AddNode(info)).await.unwrap();
    cluster.wait_for_status(|status| status.healthy && status.nodes.len() == 4).await;
}

#[tokio::test]
async fn isolated_leader_neither_commits_nor_confirms() {
    let mut cluster = Cluster::start(3);
    cluster.wait_until_converged().await;
    let leader = cluster.get_handle(1).find_leader(0).await.unwrap();
    let handle = cluster.get_handle(leader.node).clone();
    assert!(handle.get_cluster_time_ms().is_some());
    handle.set_faults(FaultInjection { is_isolated: true, ..Default::default() });
    let proposal = handle.propose(0, leader.term, Bytes::from("uncommitted"), Priority::Interactive);
    let (proposal, barrier) = tokio::join!(proposal, handle.read_barrier(0, leader.term));
    assert!(matches!(proposal, Err(Error::OutcomeUnknown { .. } | Error::NotLeader { .. })), "{proposal:?}");
    assert_eq!(barrier, Err(Error::NotLeader { shard: 0 }));
    cluster.append_to_all_shards(10).await;
    handle.set_faults(FaultInjection { send_delay: Duration::from_millis(2), ..Default::default() });
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn entry_that_the_leader_cannot_apply_is_not_confirmed_and_the_replica_is_rebuilt() {
    let mut cluster = Cluster::start(3);
    cluster.append_to_all_shards(10).await;
    cluster.wait_until_converged().await;
    let leader = cluster.get_handle(1).find_leader(0).await.unwrap();
    // The next entry then does not follow the state machine's last one.
    let state_machine = cluster.get_state_machine(leader.node);
    let entry = CommittedEntry { index: state_machine.get_applied_index(0) + 1, data: Bytes::from("foreign") };
    state_machine.apply(0, &[entry]).unwrap();
    // A batch of this size is applied in a task.
    let propose = |_| cluster.get_handle(leader.node).start_proposal(0, leader.term, "x".into(), Priority::Deferrable);
    for reply in Vec::from_iter((0..500).map(propose)) {
        let result = reply.await;
        assert!(matches!(result, Err(Error::OutcomeUnknown { .. } | Error::NotLeader { .. })), "{result:?}");
    }
    cluster.append_to_all_shards(10).await;
    cluster.wait_until_converged().await;
    assert!(!cluster.get_state_machine(leader.node).get_payloads(0).contains(&Bytes::from("foreign")));
}

#[tokio::test]
async fn single_node_serves_and_rejects_invalid_requests() {
    let mut cluster = Cluster::start(1);
    cluster.append_to_all_shards(10).await;
    let handle = cluster.get_handle(1);
    let term = handle.find_leader(0).await.unwrap().term;
    assert_eq!(handle.read_barrier(0, term).await, Ok(()));
    let propose = |shard, term, data| handle.propose(shard, term, Bytes::from_static(data), Priority::Bulk);
    assert_eq!(propose(0, term + 1, b"x").await, Err(Error::NotLeader { shard: 0 }));
    assert_eq!(propose(SHARD_COUNT, term, b"x").await, Err(Error::UnknownShard { shard: SHARD_COUNT }));
    assert!(matches!(propose(0, term, b"").await, Err(Error::InvalidEntryLength { length: 0, .. })));
    handle.shut_down().await;
    assert_eq!(handle.read_barrier(0, term).await, Err(Error::Stopped));
}

/// Blocks its next `pause_count` callers after the reading, as a pause of the process at that instruction does.
#[derive(Default)]
struct PausingClock {
    pause_count: AtomicUsize,
}

impl Clock for PausingClock {
    fn get_wall_time_ms(&self) -> u64 {
        let time_ms = SystemClock.get_wall_time_ms();
        if self.pause_count.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |count| count.checked_sub(1)).is_ok() {
            std::thread::sleep(Duration::from_secs(1));
        }
        time_ms
    }
}

#[tokio::test]
async fn paused_node_does_not_advance_cluster_time() {
    let (mut cluster, clock) = (Cluster::start(3), Arc::new(PausingClock::default()));
    cluster.append_to_all_shards(10).await;
    cluster.stop_node(1).await;
    // The other threads receive packets during the pauses.
    (cluster.clock, cluster.thread_count) = (clock.clone(), 4.try_into().unwrap());
    cluster.start_node(1);
    cluster.wait_until_converged().await;
    clock.pause_count.store(6, Ordering::SeqCst);
    while clock.pause_count.load(Ordering::SeqCst) > 0 {
        cluster.append_to_all_shards(10).await;
    }
    cluster.wait_until_converged().await;
    for node in 1..=3 {
        let time_ms = cluster.get_handle(node).get_cluster_time_ms().unwrap();
        let lead_ms = time_ms.saturating_sub(SystemClock.get_wall_time_ms());
        assert!(lead_ms < 100, "the time of node {node} is {lead_ms} ms ahead of every clock");
    }
}

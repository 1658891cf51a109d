//! Measures the CPU time and latency of a commit on three nodes in one process, with TLS and disk syncs.
//!
//! Usage: `commit_cost DIRECTORY ENTRY_BYTES CLIENT_COUNT SECONDS`. The state machine discards the entries.

use std::{
    error::Error,
    net::TcpListener,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use homestate_consensus::{
    ClusterMap, CommittedEntry, Config, Consensus, NodeInfo, Priority, ShardId, SnapshotSink, SnapshotSource,
    StateMachine, StateMachineError, SystemClock,
};
use homestate_net::CertificateAuthority;

const SHARD_COUNT: u32 = 24;

#[derive(Default)]
struct DiscardingStateMachine([AtomicU64; SHARD_COUNT as usize]);

impl StateMachine for DiscardingStateMachine {
    fn apply(&self, shard: ShardId, entries: &[CommittedEntry]) -> Result<(), StateMachineError> {
        self.0[shard as usize].fetch_add(entries.len() as u64, Ordering::Relaxed);
        Ok(())
    }

    fn get_durable_index(&self, shard: ShardId) -> u64 {
        self.0[shard as usize].load(Ordering::Relaxed)
    }

    fn checkpoint(&self) -> Result<(), StateMachineError> {
        Ok(())
    }

    fn open_snapshot(&self, _: ShardId, _: &[u64]) -> Result<Box<dyn SnapshotSource>, StateMachineError> {
        Err("the benchmark keeps no state".into())
    }

    fn receive_snapshot(&self, _: ShardId) -> Result<Box<dyn SnapshotSink>, StateMachineError> {
        Err("the benchmark keeps no state".into())
    }

    fn remove_shard(&self, _: ShardId) -> Result<(), StateMachineError> {
        Ok(())
    }
}

/// The CPU time of all threads of this process. Linux only.
fn read_cpu_time() -> Result<Duration, Box<dyn Error>> {
    let mut total_ns = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let statistics = std::fs::read_to_string(task?.path().join("schedstat"))?;
        total_ns += statistics.split(' ').next().ok_or("empty schedstat")?.parse::<u64>()?;
    }
    Ok(Duration::from_nanos(total_ns))
}

fn start_nodes(directory: &Path) -> Result<Vec<Consensus>, Box<dyn Error>> {
    let listeners = (0..3).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let mut nodes = Vec::new();
    for (id, listener) in (1..).zip(&listeners) {
        let (peer_address, address) = (listener.local_addr()?.to_string(), String::new());
        nodes.push(NodeInfo {
            id,
            zone: id.to_string(),
            weight: 1,
            peer_address,
            http_address: address.clone(),
            address,
        });
    }
    let (authority, initial_map) = (CertificateAuthority::generate()?, ClusterMap::new(nodes, SHARD_COUNT, 3)?);
    let start_node = |(node, listener): (u64, _)| {
        let config = Config {
            node,
            wal_directory: directory.join(node.to_string()),
            listener,
            peer_address: None,
            credentials: authority.issue_node_credentials(node, &[])?,
            generation: 0,
            initial_map: initial_map.clone(),
            options: Default::default(),
            clock: Arc::new(SystemClock),
            faults: Default::default(),
            executor: homestate_executor::Executor::start(std::num::NonZeroUsize::MIN, || ())?,
        };
        Ok(Consensus::start(config, Arc::new(DiscardingStateMachine::default()))?)
    };
    (1..).zip(listeners).map(start_node).collect()
}

async fn sum_terms(node: &Consensus) -> Result<u64, Box<dyn Error>> {
    Ok(node.get_node_report().await?.replicas.iter().map(|replica| replica.term).sum())
}

async fn run_client(nodes: Vec<Consensus>, shard: ShardId, data: Bytes, end: Instant) -> Vec<Duration> {
    let priority = if data.len() > 16 << 10 { Priority::Bulk } else { Priority::Interactive };
    let mut latencies = Vec::new();
    while Instant::now() < end {
        let started = Instant::now();
        loop {
            let leader = match nodes[0].get_leader(shard) {
                Some(leader) => leader,
                None => nodes[0].find_leader(shard).await.expect("the shard has a leader"),
            };
            match nodes[leader.node as usize - 1].propose(shard, leader.term, data.clone(), priority).await {
                Ok(_) => break,
                Err(_) => tokio::time::sleep(Duration::from_millis(5)).await,
            }
        }
        latencies.push(started.elapsed());
    }
    latencies
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, entry_bytes, client_count, seconds] = &arguments[..] else {
        return Err("usage: commit_cost DIRECTORY ENTRY_BYTES CLIENT_COUNT SECONDS".into());
    };
    let directory = tempfile::tempdir_in(directory)?;
    let nodes = start_nodes(directory.path())?;
    while !nodes[0].get_cluster_status().await.is_ok_and(|status| status.healthy && status.leaders_settled) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let initial_terms = sum_terms(&nodes[0]).await?;
    let data: Bytes = (0..entry_bytes.parse::<usize>()?).map(|_| rand::random::<u8>()).collect();
    let (duration, started_cpu) = (Duration::from_secs(seconds.parse()?), read_cpu_time()?);
    let end = Instant::now() + duration;
    let spawn_client = |client: u32| tokio::spawn(run_client(nodes.clone(), client % SHARD_COUNT, data.clone(), end));
    let mut latencies = Vec::new();
    for client in (0..client_count.parse()?).map(spawn_client).collect::<Vec<_>>() {
        latencies.extend(client.await?);
    }
    tokio::time::sleep_until(end.into()).await;
    let cpu_time = read_cpu_time()? - started_cpu;
    latencies.sort_unstable();
    match latencies.len() {
        0 => println!("idle: {:.1?} CPU per second over three nodes", cpu_time / duration.as_secs() as u32),
        count => println!(
            "{} commits/s, {:.1?} CPU per commit, p50 {:.2?}, p99 {:.2?}",
            count as u64 / duration.as_secs(),
            cpu_time / count as u32,
            latencies[count / 2],
            latencies[count * 99 / 100],
        ),
    }
    println!("{} elections", sum_terms(&nodes[0]).await? - initial_terms);
    for node in nodes {
        node.stop().await;
    }
    Ok(())
}

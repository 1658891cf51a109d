//! A cluster of drivers in one process, on loopback.

use std::{
    collections::BTreeMap,
    net::TcpListener,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use homestate_consensus::{
    Clock, ClusterMap, ClusterStatus, Config, Consensus, NodeId, NodeInfo, Options, Priority, ShardId, SystemClock,
    memory::MemoryStateMachine,
};
use homestate_net::CertificateAuthority;
use tempfile::TempDir;
use tokio::io::AsyncReadExt;

pub const SHARD_COUNT: u32 = 6;
const TIMEOUT: Duration = Duration::from_secs(90);

struct Machine {
    /// Kept open across restarts, so that no other test takes the port.
    listener: TcpListener,
    directory: TempDir,
    state_machine: MemoryStateMachine,
    handle: Option<Consensus>,
}

pub struct Cluster {
    authority: CertificateAuthority,
    initial_map: ClusterMap,
    machines: BTreeMap<NodeId, Machine>,
    /// The payload of each acknowledged entry, by shard and index.
    acknowledged: BTreeMap<(ShardId, u64), Bytes>,
    /// A node gets these when it starts.
    pub clock: Arc<dyn Clock>,
    pub thread_count: NonZeroUsize,
}

fn create_machine(id: NodeId) -> (Machine, NodeInfo) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = listener.local_addr().unwrap().to_string();
    let info = NodeInfo {
        id,
        zone: id.to_string(),
        weight: 1,
        peer_address,
        address: String::new(),
        http_address: String::new(),
    };
    (Machine { listener, directory: TempDir::new().unwrap(), state_machine: Default::default(), handle: None }, info)
}

async fn wait_until<T>(description: &str, mut attempt: impl AsyncFnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(reason) => assert!(started.elapsed() < TIMEOUT, "timed out waiting for {description}: {reason}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Cluster {
    pub fn start(node_count: u64) -> Self {
        let (machines, nodes): (Vec<_>, Vec<_>) = (1..=node_count).map(create_machine).unzip();
        let mut cluster = Self {
            authority: CertificateAuthority::generate().unwrap(),
            initial_map: ClusterMap::new(nodes, SHARD_COUNT, 3).unwrap(),
            machines: (1..).zip(machines).collect(),
            acknowledged: BTreeMap::new(),
            clock: Arc::new(SystemClock),
            thread_count: NonZeroUsize::MIN,
        };
        (1..=node_count).for_each(|node| cluster.start_node(node));
        cluster
    }

    pub fn add_node(&mut self) -> NodeInfo {
        let (machine, info) = create_machine(self.machines.len() as u64 + 1);
        self.machines.insert(info.id, machine);
        self.start_node(info.id);
        info
    }

    pub fn start_node(&mut self, node: NodeId) {
        let machine = self.machines.get_mut(&node).unwrap();
        let config = Config {
            node,
            wal_directory: machine.directory.path().join("wal"),
            listener: machine.listener.try_clone().unwrap(),
            peer_address: None,
            credentials: self.authority.issue_node_credentials(node, &[]).unwrap(),
            generation: 0,
            initial_map: self.initial_map.clone(),
            options: Options::default(),
            clock: self.clock.clone(),
            faults: Default::default(),
            executor: homestate_executor::Executor::start(self.thread_count, || ()).unwrap(),
        };
        machine.handle = Some(Consensus::start(config, Arc::new(machine.state_machine.clone())).unwrap());
    }

    pub async fn stop_node(&mut self, node: NodeId) {
        let machine = self.machines.get_mut(&node).unwrap();
        machine.handle.take().unwrap().stop().await;
        machine.state_machine = machine.state_machine.copy_durable_state();
    }

    pub fn erase_disk(&mut self, node: NodeId) {
        let machine = self.machines.get_mut(&node).unwrap();
        (machine.directory, machine.state_machine) = (TempDir::new().unwrap(), Default::default());
    }

    /// Puts a proxy in front of the stopped `node`, which cuts each connection after `limit_bytes`.
    pub fn limit_connections(&mut self, node: NodeId, limit_bytes: u64) {
        let private = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = private.local_addr().unwrap();
        let public = std::mem::replace(&mut self.machines.get_mut(&node).unwrap().listener, private);
        public.set_nonblocking(true).unwrap();
        let public = tokio::net::TcpListener::from_std(public).unwrap();
        tokio::spawn(async move {
            loop {
                let (mut peer, _) = public.accept().await.unwrap();
                let mut target = tokio::net::TcpStream::connect(address).await.unwrap();
                tokio::spawn(async move {
                    let ((peer_reader, mut peer_writer), (mut reader, mut writer)) = (peer.split(), target.split());
                    let mut limited_reader = peer_reader.take(limit_bytes);
                    tokio::select! {
                        _ = tokio::io::copy(&mut limited_reader, &mut writer) => {}
                        _ = tokio::io::copy(&mut reader, &mut peer_writer) => {}
                    }
                });
            }
        });
    }

    pub fn get_handle(&self, node: NodeId) -> &Consensus {
        self.machines[&node].handle.as_ref().unwrap()
    }

    pub fn get_state_machine(&self, node: NodeId) -> &MemoryStateMachine {
        &self.machines[&node].state_machine
    }

    fn iter_handles(&self) -> impl Iterator<Item = &Consensus> {
        self.machines.values().filter_map(|machine| machine.handle.as_ref())
    }

    pub async fn append_to_all_shards(&mut self, length: usize) {
        for shard in 0..SHARD_COUNT {
            let data = Bytes::from(vec![self.acknowledged.len() as u8; length]);
            let index = wait_until("a commit", async || {
                let get_term = |handle: &Consensus| handle.watch_led_shards().borrow().get(&shard).copied();
                let leaders = self.iter_handles().filter_map(|handle| Some((get_term(handle)?, handle)));
                let (term, handle) = leaders.max_by_key(|(term, _)| *term).ok_or("no leader")?;
                handle.propose(shard, term, data.clone(), Priority::Bulk).await.map_err(|error| error.to_string())
            });
            assert_eq!(self.acknowledged.insert((shard, index.await), data), None);
        }
    }

    pub async fn wait_for_status(&self, predicate: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        wait_until("the cluster status", async || {
            let status = self.iter_handles().last().unwrap().get_cluster_status().await.unwrap();
            if predicate(&status) { Ok(status) } else { Err(format!("{status:?}")) }
        })
        .await
    }

    /// Waits until the cluster is healthy and every running node has every acknowledged entry.
    pub async fn wait_until_converged(&self) -> ClusterStatus {
        for (node, machine) in self.machines.iter().filter(|(_, machine)| machine.handle.is_some()) {
            for (&(shard, index), expected) in &self.acknowledged {
                let payload = wait_until("an applied entry", async || {
                    let payload = machine.state_machine.get_payloads(shard).get(index as usize - 1).cloned();
                    payload.ok_or(format!("node {node} lacks entry {index} of shard {shard}"))
                });
                assert!(payload.await == expected, "node {node} has another entry {index} in shard {shard}");
            }
        }
        self.wait_for_status(|status| status.healthy && status.leaders_settled).await
    }
}

//! What the event loop publishes for handles to read.
//!
//! Every core reads the map and the clock several times for each commit, so those reads write no shared memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use arc_swap::ArcSwap;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use super::{Clock, Config, FaultInjection, wal_erasure::ErasureRequest};
use crate::{
    ClusterMap, Leader, METADATA_SHARD, NodeId, ShardId,
    node::{ClusterClock, PeerIdentity, Time},
    peer_filter::PeerFilter,
};

pub(super) struct Shared {
    pub node: NodeId,
    pub peer_address: Option<String>,
    /// Those of the map, and this node once a peer has refused it as revoked.
    pub revoked_nodes: watch::Sender<BTreeSet<NodeId>>,
    /// The transport's copy, so that a refused process replaces no member's address or connection.
    pub filter: Mutex<PeerFilter>,
    started: Duration,
    clock: Arc<dyn Clock>,
    pub map: watch::Sender<Arc<ClusterMap>>,
    /// The value of `map`.
    pub current_map: ArcSwap<ClusterMap>,
    pub led_shards: watch::Sender<BTreeMap<ShardId, u64>>,
    leaders: RwLock<BTreeMap<ShardId, watch::Sender<Option<Leader>>>>,
    cluster_clock: ArcSwap<ClusterClock>,
    /// One more than the highest time that was read from `cluster_clock`, or 0.
    used_time_end_ms: AtomicU64,
    pub faults: RwLock<FaultInjection>,
    pub is_stopped: watch::Sender<bool>,
    pub erasure_requests: Mutex<Vec<ErasureRequest>>,
}

impl Shared {
    pub fn new(config: &Config, map: Arc<ClusterMap>) -> Self {
        Self {
            node: config.node,
            peer_address: config.peer_address.clone(),
            revoked_nodes: watch::Sender::new(map.list_revoked_nodes()),
            filter: Mutex::new(PeerFilter::new(config.generation, &map)),
            started: read_boot_clock(),
            clock: config.clock.clone(),
            current_map: ArcSwap::new(map.clone()),
            map: watch::Sender::new(map),
            led_shards: watch::Sender::default(),
            leaders: RwLock::default(),
            cluster_clock: ArcSwap::default(),
            used_time_end_ms: AtomicU64::new(0),
            faults: RwLock::new(config.faults.clone()),
            erasure_requests: Mutex::default(),
            is_stopped: watch::Sender::new(false),
        }
    }

    pub fn get_monotonic_ms(&self) -> u64 {
        (read_boot_clock() - self.started).as_millis() as u64
    }

    pub fn get_time(&self) -> Time {
        Time { monotonic_ms: self.get_monotonic_ms(), wall_ms: self.clock.get_wall_time_ms() }
    }

    pub fn is_blocked(&self, peer: NodeId) -> bool {
        let faults = self.faults.read();
        faults.is_isolated || faults.blocked_peers.contains(&peer) || self.is_revoked(peer)
    }

    pub fn is_revoked(&self, node: NodeId) -> bool {
        self.revoked_nodes.borrow().contains(&node)
    }

    pub fn revoke_nodes(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.revoked_nodes.send_if_modified(|revoked| {
            let previous_count = revoked.len();
            revoked.extend(nodes);
            revoked.len() > previous_count
        });
    }

    /// For the frames that the transport sends without the node.
    pub fn build_identity(&self, recipient: NodeId) -> PeerIdentity {
        let knows_leader = self.leaders.read().values().any(|leader| leader.borrow().is_some());
        PeerIdentity { knows_leader, ..self.filter.lock().build_identity(recipient) }
    }

    pub fn get_leader(&self, shard: ShardId) -> Option<Leader> {
        self.leaders.read().get(&shard).and_then(|leader| *leader.borrow())
    }

    pub fn watch_leader(&self, shard: ShardId) -> watch::Receiver<Option<Leader>> {
        self.leaders.write().entry(shard).or_default().subscribe()
    }

    pub fn set_leader(&self, shard: ShardId, leader: Option<Leader>) {
        let term = leader.filter(|leader| leader.node == self.node && shard != METADATA_SHARD).map(|own| own.term);
        if let Some(own) = leader.filter(|leader| leader.node == self.node) {
            tracing::info!(shard, term = own.term, "elected as leader");
        } else if self.get_leader(shard).is_some_and(|previous| previous.node == self.node) {
            tracing::info!(shard, "no longer the leader");
        }
        // The send waits for receivers that hold a borrow, so it must not hold the map's lock.
        let sender = self.leaders.write().entry(shard).or_default().clone();
        // Both change under one lock, so that whoever has seen either change also sees the other.
        self.led_shards.send_if_modified(|led_shards| {
            sender.send_replace(leader);
            match term {
                Some(term) => led_shards.insert(shard, term) != Some(term),
                None => led_shards.remove(&shard).is_some(),
            }
        });
    }

    pub fn set_map(&self, map: Arc<ClusterMap>) {
        // Both change under one lock, so that whoever has seen either change also sees the other.
        self.map.send_modify(|watched_map| {
            self.current_map.store(map.clone());
            *watched_map = map;
        });
    }

    pub fn set_cluster_clock(&self, clock: ClusterClock) {
        self.cluster_clock.store(Arc::new(clock));
    }

    pub fn read_cluster_time_ms(&self) -> Option<u64> {
        let monotonic_ms = self.get_monotonic_ms();
        let time_ms = self.cluster_clock.load().get_time_ms(monotonic_ms);
        if let Some(time_ms) = time_ms.filter(|_| time_ms > self.get_used_time_ms()) {
            self.used_time_end_ms.fetch_max(time_ms.saturating_add(1), SeqCst);
        }
        self.get_used_time_ms()
    }

    pub fn may_cluster_time_be_behind(&self) -> bool {
        self.cluster_clock.load().may_be_behind(self.get_monotonic_ms())
    }

    pub fn get_used_time_ms(&self) -> Option<u64> {
        self.used_time_end_ms.load(SeqCst).checked_sub(1)
    }

    pub fn mark_stopped(&self) {
        let shards: Vec<_> = self.leaders.read().keys().copied().collect();
        shards.into_iter().for_each(|shard| self.set_leader(shard, None));
        self.is_stopped.send_replace(true);
    }
}

/// Unlike `Instant`, it counts the time for which the machine was suspended, which is no step of the wall clock.
fn read_boot_clock() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = rustix::time::ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = rustix::time::ClockId::Monotonic;
    rustix::time::clock_gettime(clock).try_into().expect("a monotonic clock is not negative")
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Wake, Waker};

    use super::*;
    use crate::SystemClock;

    /// Records the leader of shard 0 at the instant of the wakeup, as a task on another thread may see it.
    struct Observer(Arc<Shared>, Mutex<Option<Leader>>);

    impl Wake for Observer {
        fn wake(self: Arc<Self>) {
            *self.1.lock() = self.0.get_leader(0);
        }
    }

    #[test]
    fn leader_is_published_before_a_watcher_of_the_led_shards_wakes() {
        let node = crate::simulation::build_node_info(1);
        let map = Arc::new(ClusterMap::new(vec![node], 1, 1).unwrap());
        let shared = Arc::new(Shared {
            node: 1,
            peer_address: None,
            erasure_requests: Default::default(),
            revoked_nodes: watch::Sender::default(),
            filter: Mutex::default(),
            started: read_boot_clock(),
            clock: Arc::new(SystemClock),
            current_map: ArcSwap::new(map.clone()),
            map: watch::Sender::new(map),
            led_shards: watch::Sender::default(),
            leaders: RwLock::default(),
            cluster_clock: ArcSwap::default(),
            used_time_end_ms: AtomicU64::new(0),
            faults: RwLock::default(),
            is_stopped: watch::Sender::new(false),
        });
        let observer = Arc::new(Observer(shared.clone(), Mutex::default()));
        let mut led_shards = shared.led_shards.subscribe();
        let mut change = std::pin::pin!(led_shards.changed());
        assert!(change.as_mut().poll(&mut Context::from_waker(&Waker::from(observer.clone()))).is_pending());
        let leader = Some(Leader { node: 1, term: 7 });
        shared.set_leader(0, leader);
        assert_eq!(*observer.1.lock(), leader);
    }
}

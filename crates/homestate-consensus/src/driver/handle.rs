//! The public handle. Requests go to the event loop; leaders, the map and the clocks are read without it.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot, watch};

use super::{
    Config, FaultInjection,
    event_loop::{self, Event},
    shared::Shared,
    wal_erasure::ErasureRequest,
};
use crate::{
    ClusterChange, ClusterMap, ClusterStatus, Error, Leader, NodeId, NodeReport, Priority, Result, ShardId,
    StateMachine,
    node::{Reply, Request},
};

/// Sends a request, and unwraps the variant of `Reply` that it always gets.
macro_rules! call {
    ($handle:expr, $request:expr, $variant:path) => {
        match $handle.submit_request($request).await? {
            $variant(value) => Ok(value),
            other => unreachable!("unexpected reply {other:?}"),
        }
    };
}

/// Stops the node when the last handle is dropped.
struct EventSender(mpsc::UnboundedSender<Event>);

impl Drop for EventSender {
    fn drop(&mut self) {
        let _ = self.0.send(Event::Stop);
    }
}

/// Resolves to the node's reply to a submitted request.
pub struct PendingReply(oneshot::Receiver<Result<Reply>>);

impl Future for PendingReply {
    type Output = Result<Reply>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|result| result.unwrap_or(Err(Error::Stopped)))
    }
}

/// A cloneable handle to this node's Raft groups.
#[derive(Clone)]
pub struct Consensus {
    shared: Arc<Shared>,
    events: Arc<EventSender>,
}

impl Consensus {
    /// Opens the WAL, which blocks, and starts the event loop and its workers. It needs no Tokio runtime.
    pub fn start(config: Config, state_machine: Arc<dyn StateMachine>) -> Result<Self> {
        let (shared, events) = event_loop::start(config, state_machine)?;
        Ok(Self { shared, events: Arc::new(EventSender(events)) })
    }

    /// The channel is unbounded because the node bounds the requests that it accepts, and answers the rest at once.
    fn submit_request(&self, request: Request) -> PendingReply {
        let (sender, receiver) = oneshot::channel();
        // A failure drops `sender`.
        let _ = self.events.0.send(Event::Request(request, sender));
        PendingReply(receiver)
    }

    /// As [`Self::propose`], but the entry is submitted by this call.
    pub fn start_proposal(&self, shard: ShardId, term: u64, data: Bytes, priority: Priority) -> PendingReply {
        self.submit_request(Request::Propose { shard, term, data, priority })
    }

    /// As [`Self::read_barrier`], but the barrier is submitted by this call.
    pub fn start_read_barrier(&self, shard: ShardId, term: u64) -> PendingReply {
        self.submit_request(Request::ReadBarrier { shard, term })
    }

    /// As [`Self::start_read_barrier`], but the barrier may wait as a [deferrable](Priority::Deferrable) entry does.
    pub fn start_deferrable_barrier(&self, shard: ShardId, term: u64) -> PendingReply {
        let (sender, receiver) = oneshot::channel();
        let _ = self.events.0.send(Event::DeferrableRequest(Request::ReadBarrier { shard, term }, sender));
        PendingReply(receiver)
    }

    /// Appends `data` if this node leads `shard` in `term`. Resolves to the entry's index once it is committed and
    /// [`StateMachine::apply`] has returned. Dropping the future does not cancel the entry.
    pub async fn propose(&self, shard: ShardId, term: u64, data: Bytes, priority: Priority) -> Result<u64> {
        call!(self, Request::Propose { shard, term, data, priority }, Reply::Index)
    }

    /// Resolves once a quorum has confirmed, after this call, that this node leads `shard` in `term`, and every
    /// entry committed before the call is applied. Concurrent barriers share one round trip.
    pub async fn read_barrier(&self, shard: ShardId, term: u64) -> Result<()> {
        self.start_read_barrier(shard, term).await.map(drop)
    }

    /// The data shards that this node leads, with their terms. A shard appears only after all entries of earlier
    /// terms are applied.
    pub fn watch_led_shards(&self) -> watch::Receiver<BTreeMap<ShardId, u64>> {
        self.shared.led_shards.subscribe()
    }

    /// The known leader of any shard. It names this node under the condition of
    /// [`watch_led_shards`](Self::watch_led_shards), and becomes `None` when the leader is found unreachable.
    /// For a shard with no replica here it is a hint, which [`find_leader`](Self::find_leader) refreshes.
    pub fn watch_leader(&self, shard: ShardId) -> watch::Receiver<Option<Leader>> {
        self.shared.watch_leader(shard)
    }

    /// The current value of [`watch_leader`](Self::watch_leader).
    pub fn get_leader(&self, shard: ShardId) -> Option<Leader> {
        self.shared.get_leader(shard)
    }

    /// Asks the shard's replicas until one answers that it is the leader, for at most 5 seconds.
    /// Call it when there is no hint, or the hinted node failed.
    pub async fn find_leader(&self, shard: ShardId) -> Result<Leader> {
        call!(self, Request::FindLeader { shard }, Reply::Leader)
    }

    /// [Cluster time](crate::node::ClusterClock) in Unix milliseconds. It is never below a value that was read, on any
    /// node, before an entry or a barrier that this node's leaderships follow. It is `None` only on a node that leads
    /// nothing and has neither stored nor heard a time.
    pub fn get_cluster_time_ms(&self) -> Option<u64> {
        self.shared.read_cluster_time_ms()
    }

    /// Whether cluster time may lack the duration of a stop of all nodes. Call it before
    /// [`Self::get_cluster_time_ms`], because the time may step between the two calls.
    pub fn may_cluster_time_be_behind(&self) -> bool {
        self.shared.may_cluster_time_be_behind()
    }

    /// The operator's assertion that it is now `time_ms`. Cluster time then follows a median that is within 10 minutes
    /// of that, however far ahead. It cannot be undone.
    pub async fn confirm_time(&self, time_ms: u64) -> Result<()> {
        self.submit_request(Request::ConfirmTime { time_ms }).await.map(drop)
    }

    /// Reports whether this node cannot connect to the `address` of `node`, which hands over its leaderships meanwhile.
    pub async fn report_port(&self, node: NodeId, is_closed: bool) -> Result<()> {
        self.submit_request(Request::ReportPort { node, is_closed }).await.map(drop)
    }

    /// Reports whether this node reaches the archive, or `None` if it does not know. If not, it hands its leaderships to
    /// a node that does. Returns whether this node or a reachable peer has reported that it does not.
    pub async fn report_archive(&self, is_reachable: Option<bool>) -> Result<bool> {
        call!(self, Request::ReportArchive { is_reachable }, Reply::ArchiveUnreachable)
    }

    pub fn get_cluster_map(&self) -> Arc<ClusterMap> {
        self.shared.current_map.load_full()
    }

    /// As [`Self::get_cluster_map`], without a write to memory that other cores use.
    pub fn with_cluster_map<T>(&self, read: impl FnOnce(&ClusterMap) -> T) -> T {
        read(&self.shared.current_map.load())
    }

    pub fn watch_cluster_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.shared.map.subscribe()
    }

    /// Whether `node` is refused by every other. For this node it is also true once a peer has said so.
    pub fn is_node_revoked(&self, node: NodeId) -> bool {
        self.shared.is_revoked(node)
    }

    pub async fn wait_until_revoked(&self, node: NodeId) {
        let _ = self.shared.revoked_nodes.subscribe().wait_for(|revoked| revoked.contains(&node)).await;
    }

    /// Commits `change` in the metadata group, from any node, and returns a map that includes it. A node that revokes
    /// itself receives no further map, and returns its last one.
    pub async fn change_cluster(&self, change: ClusterChange) -> Result<Arc<ClusterMap>> {
        let node = self.shared.node;
        let is_own_revocation = [ClusterChange::RemoveNode(node), ClusterChange::RevokeNode(node)].contains(&change);
        tokio::select! {
            result = async { call!(self, Request::ChangeCluster(change), Reply::Map) } => result,
            () = self.wait_until_revoked(node) => match is_own_revocation {
                true => Ok(self.get_cluster_map()),
                false => Err(Error::Transport(format!("node {node} is revoked"))),
            },
        }
    }

    /// The state of this node's replicas.
    pub async fn get_node_report(&self) -> Result<NodeReport> {
        call!(self, Request::GetNodeReport, Reply::NodeReport)
    }

    /// Reports whether this node has tried every reachable member for its damaged `part` of `shard`, or has no room
    /// for a copy. Its attempts continue.
    pub async fn has_repair_failed(&self, shard: ShardId, part: u64) -> Result<bool> {
        call!(self, Request::CheckRepairFailed { shard, part }, Reply::RepairFailed)
    }

    /// Removes the entries of `shard` through `index`, and every other freed entry, from this node's WAL files. Returns
    /// `false`, at no cost, while the shard's log is not truncated that far.
    pub async fn erase_log(&self, shard: ShardId, index: u64) -> bool {
        let (reply, receiver) = oneshot::channel();
        self.shared.erasure_requests.lock().push(ErasureRequest { shard, index, reply });
        tokio::select! {
            result = receiver => result.unwrap_or(false),
            () = self.wait_until_stopped() => false,
        }
    }

    /// Collects a report from every node. A node that is silent for a second is down.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        call!(self, Request::GetClusterStatus, Reply::ClusterStatus).map(|status| *status)
    }

    /// Lets this node's empty disk take part in forming a cluster. It has no effect on a member of one.
    pub async fn allow_bootstrap(&self) -> Result<()> {
        self.submit_request(Request::Bootstrap).await.map(drop)
    }

    /// The operator's assertion that this node's disk is neither old nor empty. Its recovering replicas stop
    /// waiting for unreachable voters. Returns their shards. A wrong assertion can lose committed entries.
    pub async fn confirm_disk(&self) -> Result<Vec<ShardId>> {
        call!(self, Request::ConfirmDisk, Reply::Shards)
    }

    /// Makes this node the only voter of a group that has lost its quorum, with its own log or an empty one.
    /// Committed entries can be lost. `first_entry` is applied before any later proposal.
    /// The event loop calls `has_expired` just before, and changes nothing if that returns `true`.
    pub async fn recreate_group(
        &self,
        shard: ShardId,
        first_entry: Bytes,
        has_expired: impl Fn() -> bool + Send + 'static,
    ) -> Result<()> {
        let (request, (sender, receiver)) = (Request::RecreateGroup { shard, first_entry }, oneshot::channel());
        let _ = self.events.0.send(Event::ExpiringRequest(request, Box::new(has_expired), sender));
        PendingReply(receiver).await.map(drop)
    }

    pub fn set_faults(&self, faults: FaultInjection) {
        *self.shared.faults.write() = faults;
    }

    /// Hands over every leadership and awaits the demotion of silent voters, for at most 2 seconds, and then stops.
    pub async fn shut_down(&self) {
        // An error means that the node has already stopped.
        let _ = self.submit_request(Request::Resign).await;
        self.stop().await;
    }

    /// Stops at once, as a crash would. The WAL and the listener are closed when it resolves.
    pub async fn stop(&self) {
        let _ = self.events.0.send(Event::Stop);
        self.wait_until_stopped().await;
    }

    /// Resolves when consensus has stopped, by request or by a fatal error.
    pub async fn wait_until_stopped(&self) {
        let _ = self.shared.is_stopped.subscribe().wait_for(|is_stopped| *is_stopped).await;
    }
}

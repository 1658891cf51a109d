//! The state that a node's tasks share, and the household operations that its handlers use.

use std::sync::Arc;

use homestate_consensus::{Consensus, ShardId};
use homestate_core::{
    Error, HouseholdId, Position, Principal, Role, contract,
    log::HouseholdLog,
    membership::{self, directory::is_directory},
    memory_log::MemoryLog,
    request::{Request, Response},
    system::is_reupload_running,
    wire::CloseReason,
};
use homestate_executor::{Executor, run_blocking};
use homestate_storage::{HouseholdReader, Storage};
use tokio::sync::{oneshot, watch};

use crate::{
    NodeError, NodeId, NodeResult,
    admission::Admission,
    config::Config,
    forward::{self, HttpForwarder, SessionForwarder},
    household::{Command, Households, SendError},
    metrics::Metrics,
    rate_limit::{RateLimiter, RequestSource},
    test_controls::ActiveTestControls,
    trust::Trust,
};

pub struct Node {
    pub(crate) config: Config,
    /// Runs the data path: device connections, households and consensus.
    pub(crate) executor: Executor,
    /// Runs everything else: HTTP, enrollment, webhooks and the archive.
    pub(crate) runtime: tokio::runtime::Handle,
    pub(crate) trust: Arc<Trust>,
    pub(crate) settings: crate::settings::Settings,
    pub(crate) public_addresses: crate::public_addresses::PublicAddresses,
    pub(crate) consensus: Consensus,
    pub(crate) storage: Storage,
    pub(crate) disk_reserve: Arc<crate::disk_reserve::DiskReserve>,
    pub(crate) households: Households,
    pub(crate) connections: Arc<crate::connection_table::ConnectionTable>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) spool: Arc<crate::spool::Spool>,
    pub(crate) rate_limiter: RateLimiter,
    pub(crate) archive: crate::archive::Archive,
    pub(crate) feed: crate::events::FeedState,
    pub(crate) file_checks: crate::erasure::FileChecks,
    pub(crate) backup_tasks: crate::admin::BackupTasks,
    pub(crate) change_tags: crate::admin::ChangeTags,
    pub(crate) nonces: crate::admin::Nonces,
    /// Bounds the replica digests that run at once. Each takes a thread and tens of megabytes.
    pub(crate) digest_permits: tokio::sync::Semaphore,
    pub(crate) health: crate::health::Health,
    pub(crate) metrics: Metrics,
    pub(crate) outbox: Arc<crate::outbox::Outbox>,
    pub(crate) session_forwarder: SessionForwarder,
    pub(crate) http_forwarder: HttpForwarder,
    pub(crate) forwarded_routes: crate::http::ForwardedRoutes,
    pub(crate) test_controls: Option<Arc<ActiveTestControls>>,
    pub(crate) supervisor: crate::supervisor::Supervisor,
}

impl Node {
    pub fn get_id(&self) -> NodeId {
        self.config.node.id
    }

    /// Runs `future` off the data path, until it ends or the result is dropped.
    pub(crate) async fn run_on_runtime(&self, future: impl Future<Output = ()> + Send + 'static) {
        let _ = tokio_util::task::AbortOnDropHandle::new(self.runtime.spawn(future)).await;
    }

    /// Evaluates `request` at the household's leader, from any node. `principal` has no store.
    pub async fn submit_request(
        self: &Arc<Self>,
        household: HouseholdId,
        principal: Principal,
        request: Request,
    ) -> NodeResult<Response> {
        self.confirm_shard(household).await?;
        forward::submit_request(self, (household, principal, request)).await
    }

    /// Calls `read` on a log that has every write committed before this call. Only at the leader.
    pub async fn read_household<T>(
        self: &Arc<Self>,
        household: HouseholdId,
        read: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>,
    ) -> NodeResult<T> {
        self.query_household(household, |reader| read(reader)).await
    }

    /// As [`Self::read_household`], with the storage's own reader.
    pub(crate) async fn query_household<T>(
        self: &Arc<Self>,
        household: HouseholdId,
        read: impl FnOnce(&mut HouseholdReader<'_>) -> homestate_core::Result<T>,
    ) -> NodeResult<T> {
        let term = self.require_led_term(household.shard)?;
        self.consensus.read_barrier(household.shard, term).await?;
        self.check_serving(household.shard)?;
        let mut read = Some(read);
        loop {
            let guard = self.households.query_locks.lock_household(household).await;
            let result = self.query_replica(household, |log| {
                let is_readable = !is_reupload_running(log)?;
                read.take_if(|_| is_readable).map(|read| read(log)).transpose()
            });
            drop(guard);
            // The replica may have moved since the barrier.
            if result.is_err() && self.get_led_term(household.shard) != Some(term) {
                return Err(self.build_not_leader(household.shard));
            }
            if let Some(result) = result? {
                return Ok(result);
            }
            // The authority finishes the reupload before it answers any request.
            let request = Request::Contract(contract::Request::GetOutbox);
            self.submit_at_leader(household, Principal::for_cloud(Role::Owner), request).await?;
        }
    }

    /// Follows the end of the household's log. The value is a lower bound, and the channel closes
    /// when the leader changes. Only at the leader.
    pub async fn watch_household(self: &Arc<Self>, household: HouseholdId) -> NodeResult<watch::Receiver<Position>> {
        self.call_driver(household, |reply| Command::Watch { reply }).await
    }

    /// Reads this node's own copy, which may be behind. `read` may take long.
    pub(crate) fn read_replica<T>(
        &self,
        household: HouseholdId,
        read: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>,
    ) -> NodeResult<T> {
        self.query_replica(household, |reader| read(reader))
    }

    pub(crate) fn query_replica<T>(
        &self,
        household: HouseholdId,
        read: impl FnOnce(&mut HouseholdReader<'_>) -> homestate_core::Result<T>,
    ) -> NodeResult<T> {
        let handle = self.storage.get_household(household).ok_or_else(|| build_not_found(household))?;
        run_blocking(|| Ok(read(&mut handle.lock_for_query()?)?))
    }

    /// Runs a short `operation` on the current thread. Storage hands the thread's other tasks over
    /// before it waits for the disk. A household that does not exist has an empty log.
    pub(crate) fn with_log<T>(
        &self,
        household: HouseholdId,
        operation: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>,
    ) -> NodeResult<T> {
        match self.storage.get_household(household) {
            Some(handle) => Ok(operation(&mut handle.lock()?)?),
            // A creation that was queued before the deletion would succeed on an empty log.
            None if self.storage.is_deleted(household) => {
                Err(NodeError::Unavailable(format!("household {household} was deleted during the request")))
            }
            None => Ok(operation(&mut MemoryLog::default())?),
        }
    }

    pub(crate) async fn submit_membership_request(
        self: &Arc<Self>,
        household: HouseholdId,
        request: membership::Request,
    ) -> NodeResult<membership::Response> {
        match self.submit_request(household, Principal::for_cloud(Role::Owner), Request::Membership(request)).await? {
            Response::Membership(response) => Ok(response),
            other => Err(NodeError::from_unexpected(other)),
        }
    }

    pub(crate) async fn submit_at_leader(
        self: &Arc<Self>,
        household: HouseholdId,
        principal: Principal,
        request: Request,
    ) -> NodeResult<Response> {
        if matches!(request, Request::Membership(membership::Request::CreateHousehold { .. }))
            && self.storage.has_partial_restore(household)
            && !self.storage.is_deleted(household)
        {
            self.check_serving(household.shard)?;
            return Err(NodeError::Conflict(format!(
                "a restore has skipped household {household}, or has not finished it; run `cluster restore --household`, \
                 or give it up by `household delete`"
            )));
        }
        // A new device waits for the archive as long as it keeps its connection.
        let has_archive_timeout = request.requires_archive_acknowledgement()
            && !matches!(request, Request::Membership(membership::Request::Enroll { .. }));
        tokio::select! {
            biased;
            result = self.call_driver(household, |reply| Command::Submit { principal, request, reply }) => result?,
            error = async { Box::pin(self.wait_for_archive_failure(household)).await }, if has_archive_timeout => Err(error),
        }
    }

    async fn call_driver<T>(
        self: &Arc<Self>,
        household: HouseholdId,
        build_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> NodeResult<T> {
        self.check_serving(household.shard)?;
        if self.storage.is_deleted(household) {
            return Err(membership::build_deletion_error(household).into());
        }
        let (reply, receiver) = oneshot::channel();
        match self.households.send_command(self, household, Box::new(build_command(reply))) {
            Ok(()) => receiver.await.map_err(|_| self.build_not_leader(household.shard)),
            Err(SendError::NotLeader(_)) => Err(self.build_not_leader(household.shard)),
            Err(SendError::Overloaded(_)) => Err(NodeError::from_unavailable("the household's queue is full")),
        }
    }

    /// Rejects an id that no household can have.
    pub(crate) fn check_household_id(&self, household: HouseholdId) -> NodeResult<()> {
        let is_reserved = is_directory(household) || homestate_storage::is_event_segment(household);
        if is_reserved { Err(build_not_found(household)) } else { self.check_shard(household) }
    }

    /// As [`Self::check_shard`], but only the metadata group can tell that a shard does not exist.
    pub(crate) async fn confirm_shard(&self, household: HouseholdId) -> NodeResult<()> {
        if self.check_shard(household).is_err() {
            self.settings.read_cluster_map().await?;
        }
        self.check_shard(household)
    }

    fn check_shard(&self, household: HouseholdId) -> NodeResult<()> {
        let exists = household.shard < self.consensus.get_cluster_map().shard_count;
        exists.then_some(()).ok_or_else(|| build_not_found(household))
    }

    /// Returns the term if this node leads `shard` and has applied all earlier terms.
    pub(crate) fn get_led_term(&self, shard: ShardId) -> Option<u64> {
        self.consensus.get_leader(shard).filter(|leader| leader.node == self.get_id()).map(|leader| leader.term)
    }

    pub(crate) fn require_led_term(&self, shard: ShardId) -> NodeResult<u64> {
        self.get_led_term(shard).ok_or_else(|| self.build_not_leader(shard))
    }

    fn build_not_leader(&self, shard: ShardId) -> NodeError {
        NodeError::Unavailable(format!("node {} no longer leads shard {shard}", self.get_id()))
    }

    /// Returns cluster time. A node that leads `shard` always has it.
    pub(crate) fn get_time_ms(&self, shard: ShardId) -> NodeResult<i64> {
        let time_ms = self.consensus.get_cluster_time_ms();
        time_ms.map(|time_ms| time_ms as i64).ok_or_else(|| self.build_not_leader(shard))
    }

    pub(crate) fn get_device_address(&self, node: NodeId) -> Option<String> {
        Some(self.consensus.get_cluster_map().get_node(node)?.address.clone())
    }

    pub(crate) fn get_forward_address(&self, node: NodeId) -> Option<String> {
        self.get_device_address(node).filter(|_| !self.is_peer_blocked(node))
    }

    /// Returns `false` if the request exceeds the household's rate.
    pub(crate) fn admit_request(&self, household: HouseholdId, source: RequestSource) -> bool {
        let is_admitted = self.rate_limiter.admit_request(household, source, std::time::Instant::now());
        if !is_admitted {
            self.metrics.rate_limited_requests.inc();
            tracing::debug!(%household, "refusing a request above the household's rate");
        }
        is_admitted
    }

    pub(crate) fn refuse_for_overload(&self) -> CloseReason {
        self.metrics.overload_refusals.inc();
        CloseReason::Overloaded { retry_after_ms: self.admission.draw_retry_after_ms() }
    }

    pub(crate) fn is_peer_blocked(&self, peer: NodeId) -> bool {
        !self.trust.is_member(peer)
            || self.test_controls.as_ref().is_some_and(|controls| controls.is_peer_blocked(peer))
    }

    pub(crate) fn is_reply_dropped(&self) -> bool {
        self.test_controls.as_ref().is_some_and(|controls| controls.draw_reply_drop())
    }
}

pub(crate) fn build_not_found(household: HouseholdId) -> NodeError {
    Error::NotFound(format!("household {household}")).into()
}

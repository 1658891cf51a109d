//! The driver of the server's household [`Host`]: its I/O, and a step whenever the production driver would run one.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use anyhow::{Result, bail};
use homestate_consensus::{
    NodeId,
    node::{Request as RaftRequest, RequestId},
    simulation::World,
};
use homestate_core::{
    DeviceId, EpochId, Error, HouseholdId, Position, Principal,
    escrow::Directive,
    log::HouseholdLog,
    record::Append,
    request::{Request, Response},
    restore::{ArchiveProgress, DEFAULT_STORE_IDLE_TIMEOUT_MS},
    wire::{CloseReason, Message, resumption::PARTIAL_LIFETIME_MS},
};
use homestate_server::{
    NodeError, NodeResult,
    household::host::{Ending, Host, HostError, HostIo, Input, Limits, Proposal},
};
use homestate_storage::Storage;
use rand::{Rng as _, rngs::SmallRng};

use super::{
    choose,
    socket::{Socket, Waker},
    storage::with_log,
};

/// A host that still has work after this many steps continues in the simulator's next step.
const MAX_STEP_COUNT: usize = 8;

/// Receives the result of a call.
pub type Caller = Rc<RefCell<Option<NodeResult<Response>>>>;

pub struct Charge {
    total_bytes: Rc<Cell<usize>>,
    byte_count: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total_bytes.set(self.total_bytes.get() - self.byte_count);
    }
}

/// What every host of a seed shares.
pub struct HostSettings {
    pub limits: Limits,
    /// Of the devices' sessions.
    pub max_batch_bytes: usize,
    pub max_entry_bytes: usize,
    /// Applies during the faults. A short one makes every round write.
    pub store_idle_timeout_ms: u64,
    pub has_faults: bool,
    pub directive: Option<Directive>,
    /// New bulk sessions are refused, and permits are slow.
    pub is_overloaded: bool,
    /// What each round may add while the disks are below their reserve.
    pub disk_allowance_bytes: Option<u64>,
    /// `disk_allowance_bytes` has been set. Until then a refusal for disk space is a violation.
    pub has_had_disk_shortage: bool,
    pub charged_bytes: Rc<Cell<usize>>,
}

impl HostSettings {
    /// Shrinks some limits, so that a small household reaches them.
    pub fn draw(random: &mut SmallRng, has_summaries: bool) -> Self {
        let production = Limits::PRODUCTION;
        let limits = Limits {
            idle_timeout_ms: choose(random, &[50, production.idle_timeout_ms]),
            max_session_output_bytes: choose(random, &[100, production.max_session_output_bytes]),
            max_live_bytes: choose(random, &[100, 400, production.max_live_bytes]),
            max_live_backlog_bytes: choose(random, &[200, production.max_live_backlog_bytes]),
            max_inbox_bytes: choose(random, &[1, 1_000, production.max_inbox_bytes]),
            max_live_write_count: choose(random, &[4, production.max_live_write_count]),
            summary_age_ms: if has_summaries { choose(random, &[30, 300, 1_500]) } else { production.summary_age_ms },
            ..production
        };
        let store_idle_timeout_ms = choose(random, &[200, 2_000, DEFAULT_STORE_IDLE_TIMEOUT_MS]);
        Self {
            limits,
            max_batch_bytes: usize::MAX,
            max_entry_bytes: usize::MAX,
            store_idle_timeout_ms,
            has_faults: false,
            directive: None,
            is_overloaded: false,
            disk_allowance_bytes: None,
            has_had_disk_shortage: false,
            charged_bytes: Rc::default(),
        }
    }
}

pub struct SimulatedIo<'a> {
    pub settings: &'a HostSettings,
    pub household: HouseholdId,
    /// `None` once the node has stopped.
    pub storage: Option<Storage>,
    pub shard_time_ms: Option<i64>,
    pub archive_progress: ArchiveProgress,
}

impl HostIo for SimulatedIo<'_> {
    type Connection = Socket;
    type Caller = Caller;
    type Charge = Charge;

    fn get_limits(&self) -> &Limits {
        &self.settings.limits
    }

    fn get_shard_time_ms(&self) -> NodeResult<i64> {
        self.shard_time_ms.ok_or_else(|| NodeError::from_unavailable("the shard has no time"))
    }

    fn get_directive(&self) -> Option<Directive> {
        self.settings.directive
    }

    fn get_archive_progress(&self) -> ArchiveProgress {
        self.archive_progress
    }

    fn get_disk_allowance(&self) -> Option<u64> {
        self.settings.disk_allowance_bytes
    }

    /// Where rounds are full after one step, the disks are also short of space for an erasure.
    fn get_erasure_allowance(&self) -> Option<u64> {
        (self.settings.limits.max_round_bytes == 1).then_some(16 << 10)
    }

    fn get_store_idle_timeout_ms(&self) -> u64 {
        if self.settings.has_faults { self.settings.store_idle_timeout_ms } else { DEFAULT_STORE_IDLE_TIMEOUT_MS }
    }

    fn has_log(&self) -> bool {
        self.storage.as_ref().is_some_and(|storage| storage.get_household(self.household).is_some())
    }

    fn with_log<T>(&self, operation: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>) -> NodeResult<T> {
        with_log(self.storage.as_ref(), self.household, operation)
    }

    fn observe_append(&self, _: &Append) {}

    fn receive_message(&self, socket: &mut Socket) -> Result<Option<(Message, usize)>, Ending> {
        socket.receive_message()
    }

    fn queue_message(&self, socket: &mut Socket, message: Message) -> Result<(), Ending> {
        socket.queue_message(message);
        Ok(())
    }

    fn flush_output(&self, socket: &mut Socket) -> Result<(), Ending> {
        socket.flush_output()
    }

    fn end_session(&self, _: DeviceId, socket: Socket, ending: Ending) {
        socket.end_session(ending);
    }

    fn answer_call(&self, caller: Caller, result: NodeResult<Response>) {
        assert!(caller.replace(Some(result)).is_none(), "a call was answered twice");
    }

    fn charge_upload(&self, byte_count: usize) -> Charge {
        let total_bytes = self.settings.charged_bytes.clone();
        total_bytes.set(total_bytes.get() + byte_count);
        Charge { total_bytes, byte_count }
    }

    fn check_overload(&self, _: &Socket, _: usize) -> Option<CloseReason> {
        self.settings.is_overloaded.then_some(CloseReason::Overloaded { retry_after_ms: 0 })
    }

    fn has_permit_waiters(&self) -> bool {
        self.settings.is_overloaded
    }
}

#[derive(PartialEq)]
pub enum HostState {
    Active,
    Idle,
    /// A round has failed, so the host's epoch must not be used again.
    Failed,
    /// As `Failed`, for an error of storage.
    Unreadable(String),
}

pub struct HostDriver {
    household: HouseholdId,
    node: NodeId,
    term: u64,
    host: Host<Socket, Caller, Charge>,
    waker: Waker,
    sockets: Vec<(DeviceId, Socket)>,
    last_shard_time_ms: Option<i64>,
    round: Option<RequestId>,
    /// When the requested permit is granted.
    permit_ms: Option<u64>,
    wake_ms: Option<u64>,
    awaited_archive_position: Option<Position>,
}

impl HostDriver {
    pub fn new(household: HouseholdId, node: NodeId, term: u64, epoch: EpochId) -> Self {
        let key_seed = std::array::from_fn(|index| epoch.0.to_le_bytes()[index % 8]);
        let (host, waker) = (Host::new(household, epoch).with_key_seed(key_seed), Waker::default());
        Self {
            household,
            node,
            term,
            host,
            waker,
            sockets: Vec::new(),
            last_shard_time_ms: None,
            round: None,
            permit_ms: None,
            wake_ms: None,
            awaited_archive_position: None,
        }
    }

    pub fn open_session(
        &mut self,
        io: &SimulatedIo<'_>,
        world: &mut World,
        generation: u64,
        principal: Principal,
    ) -> Socket {
        let socket = Socket::new(self.waker.clone(), generation, choose(&mut world.random, &[1, 4, 64]));
        self.sockets.retain(|(device, other)| *device != principal.device || other.record_overlap(&socket));
        self.sockets.push((principal.device, socket.clone()));
        self.host.open_session(io, world.now_ms, principal, socket.clone());
        self.waker.set(true);
        socket
    }

    pub fn submit_call(&mut self, io: &SimulatedIo<'_>, now_ms: u64, principal: Principal, request: Request) -> Caller {
        let caller = Caller::default();
        self.host.submit_call(io, now_ms, principal, request, caller.clone());
        self.waker.set(true);
        caller
    }

    pub fn request_reevaluation(&mut self) {
        self.host.request_reevaluation();
        self.waker.set(true);
    }

    pub fn stop(self, io: &SimulatedIo<'_>) {
        self.host.stop(io, &NodeError::from_unavailable("the host has stopped").into());
    }

    /// Reports whether it waits for a round or a permit.
    pub fn is_busy(&self) -> bool {
        self.round.is_some() || self.permit_ms.is_some()
    }

    /// Reports whether anything has happened that would wake the production driver.
    pub fn is_due(&self, world: &World, archive_progress: ArchiveProgress) -> bool {
        self.waker.get()
            || self.awaited_archive_position.is_some_and(|position| position <= archive_progress.get_position())
            || self.round.is_some_and(|request_id| world.replies.contains_key(&request_id))
            || [self.permit_ms, self.wake_ms].into_iter().flatten().any(|time_ms| time_ms <= world.now_ms)
    }

    /// Returns after a proposal, which may change the log.
    pub fn run_steps(&mut self, io: &SimulatedIo<'_>, world: &mut World) -> Result<HostState> {
        let (shard, term, now_ms) = (self.household.shard, self.term, world.now_ms);
        // The scenario steps the clocks by whole lifetimes, give or take a leader's lag.
        let times_ms = io.shard_time_ms.zip(self.last_shard_time_ms);
        if times_ms.is_some_and(|(time_ms, last_ms)| time_ms - last_ms > PARTIAL_LIFETIME_MS / 2) {
            self.sockets.iter().for_each(|(_, socket)| socket.record_upload_expiry());
        }
        self.last_shard_time_ms = io.shard_time_ms.or(self.last_shard_time_ms);
        for _ in 0..MAX_STEP_COUNT {
            if !self.is_due(world, io.archive_progress) {
                break;
            }
            let reply = self.round.and_then(|request_id| world.replies.remove(&request_id));
            self.round.take_if(|_| reply.is_some());
            let has_permit = self.permit_ms.take_if(|time_ms| *time_ms <= now_ms).is_some();
            let input = Input { now_ms, round_result: reply.map(|reply| reply.map(drop)), has_permit };
            let step = match self.host.run_step(io, input) {
                Ok(step) if step.is_idle => return Ok(HostState::Idle),
                Ok(step) => step,
                Err(HostError::Node(NodeError::Unavailable(_))) => return Ok(HostState::Failed),
                Err(HostError::Node(NodeError::Core(Error::Storage(cause)))) => {
                    return Ok(HostState::Unreadable(cause));
                }
                Err(error) => bail!("the host of household {} on node {}: {error}", self.household, self.node),
            };
            self.waker.set(step.has_more);
            (self.wake_ms, self.awaited_archive_position) = (step.wake_ms, step.awaited_archive_position);
            if let Some(request) = step.permit_request {
                let max_delay_ms = if io.settings.is_overloaded { 300 } else { choose(&mut world.random, &[0, 0, 20]) };
                self.permit_ms = Some(now_ms + world.random.random_range(0..=max_delay_ms));
                self.wake_ms =
                    self.wake_ms.into_iter().chain(io.has_permit_waiters().then_some(request.keepalive_ms)).min();
            }
            if let Some(proposal) = step.proposal {
                let request = match proposal {
                    Proposal::ReadBarrier { .. } => RaftRequest::ReadBarrier { shard, term },
                    Proposal::Entry { data, .. } if data.len() > io.settings.max_entry_bytes => {
                        bail!("household {} proposed {} bytes, above max_entry_bytes", self.household, data.len())
                    }
                    Proposal::Entry { data, priority } => RaftRequest::Propose { shard, term, data, priority },
                };
                self.round = Some(world.submit_request(self.node, request));
                break;
            }
        }
        Ok(HostState::Active)
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{Role, contract};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn failed_assertion_ends_the_sessions_and_calls_of_its_household_and_does_not_unwind() {
        let (settings, household) =
            (HostSettings::draw(&mut SmallRng::seed_from_u64(0), false), HouseholdId::default());
        let archive_progress = ArchiveProgress::Disabled;
        let io =
            SimulatedIo { settings: &settings, household, storage: None, shard_time_ms: Some(0), archive_progress };
        let (mut host, principal) = (Host::new(household, EpochId(1)), Principal::for_cloud(Role::Owner));
        let (socket, caller) = (Socket::new(Waker::default(), 0, 1), Caller::default());
        host.open_session(&io, 0, principal.clone(), socket.clone());
        host.submit_call(&io, 0, principal, Request::Contract(contract::Request::GetOutbox), caller.clone());
        let error = host.run_step(&io, Input { has_permit: true, ..Input::default() }).unwrap_err();
        assert!(matches!(&error, HostError::AssertionFailed(text) if text.contains("requested no permit")), "{error}");
        host.stop(&io, &error);
        assert_eq!(socket.take_message(), Some(Message::Close(CloseReason::Unavailable)));
        assert!(matches!(caller.take(), Some(Err(NodeError::Unavailable(_)))));
    }
}

//! One connection's logic without I/O: the core's sync session, the store and the held actions.
//!
//! A driver calls [`Exchange::run_step`] with the messages that have arrived, and again after each
//! commit to the store and when [`Store::watch_actions`] fires. A step applies its messages in one
//! store transaction, so any number of them costs one disk sync, and nothing that it returns is
//! visible to the other side before it is durable.

mod comparison;
mod erasure;
mod live_replies;
mod pings;
mod repair;

use std::collections::BTreeSet;

use homestate_core as core;
use homestate_core::{
    DeviceId, Position,
    contract::{self, GateReply, Permit},
    membership,
    request::{Request, Response},
    sync::{self, Session, SessionConfig, SessionKind, Statistics},
    wire::{CloseReason, Message, Welcome},
};
use tokio::sync::watch;

use self::{comparison::Comparison, erasure::ErasureProgress, pings::Pings, repair::RepairSession};
use crate::{
    BootTime, Error, Result, Store, StoreTransaction,
    action::{
        ActionSession, contested::acknowledgements::acknowledge_delivered_commits, download_count::count_download,
    },
    partial_messages,
    scopes::keys::KeyRequests,
    store::{
        integrity::{
            arrivals::{record_peer_copies, record_peer_delivery, record_peer_transfer},
            completion::check_peer_log,
            repair::enter_session,
        },
        revocations::read_revocations,
    },
};

/// In a household with a leaf, a sync waits this long for the archive to have the store's log.
const ARCHIVE_TIMEOUT_MS: u64 = 5_000;
/// A log of at most this size is applied in less time than the commits that a decision ahead of it would add.
const MAX_INLINE_LOG_BYTES: usize = 16 << 10;

/// Counts the messages through the last response, if they must be stored and reported before the rest is applied: because
/// that is large, or because an effect waits for its permit.
fn count_urgent_messages(messages: &[Message]) -> usize {
    let Some(index) = messages.iter().rposition(|message| matches!(message, Message::Response { .. })) else {
        return messages.len();
    };
    let has_permit = |message: &Message| {
        matches!(message, Message::Response { result: Ok(Response::Contract(contract::Response::Gate { reply, .. })), .. }
            if matches!(reply, GateReply::Decided { permit: Permit::Granted, .. }))
    };
    let log_bytes: usize = messages[index..].iter().map(Message::get_bulk_bytes).sum();
    if log_bytes > MAX_INLINE_LOG_BYTES || messages.iter().any(has_permit) { index + 1 } else { messages.len() }
}

/// What a step reports to its driver.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The other side accepted the session. Its log ends at `head`.
    Welcomed {
        /// The end of the other side's log.
        head: Position,
    },
    /// Each side has what the other held at the start.
    Synchronized,
    /// Every earlier [`Exchange::request_sync`] is complete.
    SyncCompleted,
    /// Answers [`Exchange::send_request`].
    Response {
        /// As [`Exchange::send_request`] returned it.
        id: u64,
        /// The authority's answer.
        result: core::Result<Response>,
    },
    /// The cloud was restored, and the writes after `fork` upload again.
    Rewound {
        /// The last position that both logs share.
        fork: Position,
    },
    /// The node that leads the household's shard, for the next connection.
    LeaderHint {
        /// Its host and port.
        address: String,
    },
}

/// The result of one step.
#[derive(Debug, Default)]
pub struct Step {
    /// To send, in order.
    pub messages: Vec<Message>,
    /// In the order of their occurrence.
    pub events: Vec<Event>,
    /// The step stopped at its output limit. Run another once the messages are sent.
    pub has_more: bool,
    /// The value of [`Store::watch_commits`] through which commits need no further step.
    pub handled_commit_count: u64,
    /// If present, it replaces the driver's [`Store::watch_actions`], and omits the step's own changes.
    pub action_changes: Option<watch::Receiver<()>>,
    /// The end of the store's visible or staged log.
    pub position: Position,
    /// Ends the session, after the messages and events.
    pub error: Option<Error>,
}

/// The messages of one transaction, and what their application has caused.
struct Input<'a> {
    incoming: Vec<Message>,
    following_messages: &'a mut dyn Iterator<Item = Message>,
    events: Vec<sync::Event>,
    /// The error of a bad message, which does not fail the transaction.
    result: Result<()>,
}

#[derive(Debug)]
enum Counterpart {
    /// A hedged connection that has not replaced the active one. Only that one carries actions.
    StandbyCloud,
    Cloud(Option<Box<ActionSession>>),
    Peer(DeviceId),
}

impl Counterpart {
    fn get_actions(&self) -> Option<&ActionSession> {
        match self {
            Self::Cloud(actions) => actions.as_deref(),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ConnectionState {
    /// No step has been applied, so the session lacks what an interrupted one left in the store.
    New,
    AwaitingWelcome,
    Welcomed,
    Synchronized,
}

/// The protocol logic of one connection. Its driver moves the messages and calls [`Self::run_step`].
#[derive(Debug)]
pub struct Exchange {
    session: Session,
    /// Passed to `session` at the first step.
    config: SessionConfig,
    counterpart: Counterpart,
    /// It never moves back.
    state: ConnectionState,
    /// From the peer's `Hello`.
    peer_holder: Option<core::escrow::HolderId>,
    /// When `Hello` was built.
    started_at: Option<BootTime>,
    repair: RepairSession,
    comparison: Comparison,
    key_requests: KeyRequests,
    pings: Pings,
    erasure: ErasureProgress,
    caller_request_ids: BTreeSet<u64>,
    /// The store's download count, if this step has raised it.
    download_count: Option<u64>,
    /// The uptime until which a sync that is otherwise complete waits for the archive.
    archive_deadline_ms: Option<u64>,
    /// From the last [`Message::QuotaUsage`], until the download has reached the reply that follows it.
    household_bytes: Option<u64>,
}

impl Exchange {
    /// A store has at most one such exchange at a time.
    pub fn for_cloud() -> Self {
        Self::new(Counterpart::Cloud(None))
    }

    /// A second connection to the cloud. See [`Self::activate`].
    pub fn for_standby_cloud() -> Self {
        Self::new(Counterpart::StandbyCloud)
    }

    /// `peer` is the authenticated device at the other end.
    pub fn for_peer(peer: DeviceId) -> Self {
        Self::new(Counterpart::Peer(peer))
    }

    fn new(counterpart: Counterpart) -> Self {
        let (session, kind) = match counterpart {
            Counterpart::Peer(peer) => (Session::for_peer(peer), SessionKind::Peer),
            Counterpart::Cloud(_) | Counterpart::StandbyCloud => (Session::for_cloud(), SessionKind::Cloud),
        };
        Self {
            session,
            config: SessionConfig::default(),
            counterpart,
            state: ConnectionState::New,
            peer_holder: None,
            started_at: None,
            repair: RepairSession::new(kind),
            comparison: Comparison::default(),
            key_requests: KeyRequests::default(),
            pings: Pings::default(),
            erasure: ErasureProgress::default(),
            caller_request_ids: BTreeSet::new(),
            download_count: None,
            archive_deadline_ms: None,
            household_bytes: None,
        }
    }

    pub(crate) fn is_cloud(&self) -> bool {
        !matches!(self.counterpart, Counterpart::Peer(_))
    }

    /// Makes a standby exchange carry the store's actions. The previous one must have been dropped.
    pub fn activate(&mut self) {
        if matches!(self.counterpart, Counterpart::StandbyCloud) {
            self.counterpart = Counterpart::Cloud(None);
        }
    }

    /// Sets the link's round trip before the first step. It affects only pacing and compression.
    pub fn with_round_trip(mut self, round_trip: std::time::Duration) -> Self {
        self.config.round_trip_ms = round_trip.as_millis() as u64;
        self
    }

    /// Lowers the size of a batch, so that a simulation reaches it. Call it before the first step.
    #[doc(hidden)]
    pub fn limit_batch_raw_bytes(&mut self, byte_count: usize) {
        self.config.max_batch_raw_bytes = byte_count;
    }

    /// Makes the cloud send the whole download under a small window, so that replies wait little behind it. That
    /// costs a fast link round trips. Call it before the first step.
    pub fn pace_download(&mut self) {
        self.config.is_paced = true;
    }

    /// Queues `request` behind every saved write, and returns the id of its [`Event::Response`].
    pub fn send_request(&mut self, request: Request) -> u64 {
        let id = self.session.send_request(request);
        self.caller_request_ids.insert(id);
        id
    }

    /// Asks for [`Event::SyncCompleted`] once each side has what the other holds now, and every held
    /// action has had its answer. It does not wait for running effects.
    pub fn request_sync(&mut self) {
        self.pings.request_sync();
        self.key_requests.request_sync();
        if self.started_at.is_some() || !self.caller_request_ids.is_empty() {
            self.pings.request_sync_ping();
        }
    }

    /// Queues a ping, whose answer shows that the connection works.
    pub fn send_probe(&mut self) {
        self.pings.request_probe();
    }

    /// Reports whether the other side owes an answer, so that silence means a failure.
    pub fn is_awaiting_reply(&self) -> bool {
        self.session.is_awaiting_reply()
    }

    /// If someone waits for the answer to a request, returns the unacknowledged bytes of the upload that precedes it.
    pub fn find_awaited_request(&self) -> Option<usize> {
        self.session.find_awaited_request()
    }

    /// Reports whether the other side has yet to acknowledge a sent write.
    pub fn has_unacknowledged_writes(&self) -> bool {
        self.session.has_unacknowledged_writes()
    }

    /// Returns the session's counts of writes.
    pub fn get_statistics(&self) -> Statistics {
        self.session.get_statistics()
    }

    /// Returns the uptime at which a step is due even without input.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        let action_deadline_ms = self.counterpart.get_actions().and_then(ActionSession::get_deadline_ms);
        action_deadline_ms.into_iter().chain(self.archive_deadline_ms).min()
    }

    /// Applies `incoming` durably, and returns what to send, up to about `max_output_bytes`.
    /// The caller runs [`Store::run_maintenance_step`] when it is idle.
    pub fn run_step(&mut self, store: &Store, incoming: Vec<Message>, max_output_bytes: usize) -> Step {
        self.run_streaming_step(store, incoming, std::iter::empty(), max_output_bytes)
    }

    /// As [`Self::run_step`], and also applies as many `following_messages` as fit one update of the index.
    pub(crate) fn run_streaming_step(
        &mut self,
        store: &Store,
        mut incoming: Vec<Message>,
        mut following_messages: impl Iterator<Item = Message>,
        max_output_bytes: usize,
    ) -> Step {
        // The cursor in the `Hello` of a damaged store does not describe what it holds.
        if self.repair.is_awaiting_handshake() {
            incoming.retain(|message| !matches!(message, Message::EraseStore));
        }
        let (mut step, _deferral) = (Step::default(), store.commits.defer_notifications());
        let now = store.get_clock().get_boot_time();
        let mut incoming = match self.repair_store(store, now, incoming, &mut step) {
            Ok(Some(incoming)) => incoming,
            result => return Step { error: result.err(), handled_commit_count: store.commits.get_count(), ..step },
        };
        if self.started_at.is_none() {
            self.start_session(store, now);
        }
        self.session.set_time_ms(now.uptime_ms);
        self.start_actions(store);
        self.pings.begin_step(|| store.get_action_revision());
        let rest = incoming.split_off(count_urgent_messages(&incoming));
        let mut result = Ok(());
        if !rest.is_empty() {
            result =
                self.apply_messages(store, std::mem::replace(&mut incoming, rest), &mut std::iter::empty(), &mut step);
            store.commits.publish_count();
        }
        let result = result.and_then(|()| self.apply_messages(store, incoming, &mut following_messages, &mut step));
        let guarded = self.download_count.take().map_or(Ok(()), |count| store.guard_download_count(count));
        let result = result.and(guarded);
        step.handled_commit_count = store.commits.get_count();
        if let Counterpart::Cloud(Some(actions)) = &mut self.counterpart {
            step.action_changes = actions.unhandled_changes.take();
        }
        step.error = result
            .and_then(|()| {
                if self.state == ConnectionState::Synchronized && self.counterpart.get_actions().is_some() {
                    self.key_requests.send_request(store, &mut self.session)?;
                    self.comparison.send_page(store, &mut self.session)?;
                }
                self.erasure.apply_erasures(store, step.position)?;
                self.advance_sync(store, now, &mut step);
                self.erasure.finish_step(store, &step.events)?;
                store.read(|transaction| self.collect_messages(transaction, max_output_bytes, &mut step))?;
                self.record_transfer(store, &step.messages);
                partial_messages::store_own_manifest(store, &mut self.session).inspect_err(|_| step.messages.clear())
            })
            .err();
        let recorded = store.record_released_submissions(self.session.take_released_deadlines());
        store.wait_for_guard();
        if let Err(error) = recorded.and_then(|()| store.check_debits_guarded()) {
            step.messages.clear();
            step.error.get_or_insert(error);
        }
        step
    }

    fn start_session(&mut self, store: &Store, now: BootTime) {
        self.repair.rebuild_count = store.get_rebuild_count();
        store.invalidate_unguarded_holder();
        self.session.configure(SessionConfig { holder: store.find_holder_id(), ..self.config });
        self.session.set_time_ms(now.uptime_ms);
        self.started_at = Some(now);
    }

    /// Notes which pending writes a peer may have from now on. A store that cannot write still hands them over.
    fn record_transfer(&self, store: &Store, outgoing: &[Message]) {
        if let Counterpart::Peer(peer) = self.counterpart
            && outgoing.iter().any(|message| message.get_bulk_bytes() > 0)
            && let Err(error) = store
                .write_without_maintenance(|transaction| record_peer_transfer(transaction, (peer, self.peer_holder)))
        {
            tracing::warn!(%error, %peer, "the transfer to a peer was not recorded");
        }
    }

    fn start_actions(&mut self, store: &Store) {
        if let Counterpart::Cloud(actions @ None) = &mut self.counterpart
            && !store.is_repairing()
        {
            *actions = Some(Box::new(ActionSession::new(store, self.state >= ConnectionState::Welcomed)));
        }
    }

    /// Applies `incoming` in one transaction, and then lets the actions react.
    fn apply_messages(
        &mut self,
        store: &Store,
        incoming: Vec<Message>,
        following_messages: &mut dyn Iterator<Item = Message>,
        step: &mut Step,
    ) -> Result<()> {
        let has_input = !incoming.is_empty();
        let mut input = Input { incoming, following_messages, events: Vec::new(), result: Ok(()) };
        let stored = self.store_with_actions(store, &mut input, step).transpose();
        let has_polled = stored.is_some();
        let stored = stored.unwrap_or_else(|| {
            store.write_without_maintenance(|transaction| self.store_input(transaction, &mut input, step))
        });
        let Input { events, result, .. } = input;
        match stored {
            Ok((position, count)) => (step.position, self.download_count) = (position, self.download_count.max(count)),
            Err(error) => return result.and(Err(error)),
        }
        if has_polled && events.is_empty() {
            return result;
        }
        self.download_count.into_iter().for_each(|count| store.raise_download_count(count));
        let is_repair_due = events.iter().any(|event| matches!(event, sync::Event::Synchronized))
            || (self.state == ConnectionState::Synchronized && (store.is_repairing() || self.repair.has_waiting_writes()))
            // The confirmation may complete the peer's sync before this side is synchronized.
            || (store.is_repairing() && result.is_ok() && self.session.is_backlog_confirmation_due());
        if is_repair_due && self.repair.finish_repair(store)? {
            // A requested sync of either side also waits for the salvaged writes.
            self.pings.request_sync_ping();
            self.session.defer_backlog_confirmation();
            // The actions of a repair that had to wait have missed `Synchronized`, so a pong confirms their state.
            if self.state == ConnectionState::Synchronized {
                self.pings.request_probe();
            }
            self.start_actions(store);
        }
        let result = events.into_iter().try_for_each(|event| self.handle_event(store, event, step)).and(result);
        match &mut self.counterpart {
            Counterpart::Cloud(Some(actions)) => {
                let polled = actions.poll(store, result.is_ok().then_some(&mut self.session));
                result.and(polled)
            }
            _ if has_input && !store.is_repairing() => {
                store.advance_actions();
                result
            }
            _ => result,
        }
    }

    /// Returns the end of the received log, and the download count if `input` has raised it.
    fn store_input(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        input: &mut Input<'_>,
        step: &mut Step,
    ) -> Result<(Position, Option<u64>)> {
        let counterpart = if let Counterpart::Peer(peer) = self.counterpart { peer } else { DeviceId::CLOUD };
        let now_ms = transaction.get_store().get_clock().get_wall_time_ms();
        enter_session(transaction, self.repair.rebuild_count)?;
        if self.state == ConnectionState::New {
            self.state = ConnectionState::AwaitingWelcome;
            partial_messages::restore_session(transaction, counterpart, &mut self.session, now_ms)?;
        }
        let (position, acknowledged) =
            (transaction.get_received_position(), transaction.get_acknowledged_versions().clone());
        let previous_versions = (!self.is_cloud()).then(|| transaction.get_unpositioned_versions().clone());
        // The messages before a bad one are kept. The store refuses to commit half of one.
        let incoming = std::mem::take(&mut input.incoming);
        input.result = self.receive_messages(transaction, incoming, input.following_messages, step, &mut input.events);
        if let Some(versions) = previous_versions {
            record_peer_delivery(transaction, (counterpart, self.peer_holder), &versions)?;
            acknowledge_delivered_commits(transaction, versions)?;
        }
        partial_messages::store_progress(transaction, counterpart, &mut self.session, now_ms)?;
        let has_download = self.is_cloud()
            && (position != transaction.get_received_position()
                || !acknowledged.contains_all(transaction.get_acknowledged_versions()));
        Ok((transaction.get_received_position(), if has_download { count_download(transaction)? } else { None }))
    }

    fn receive_messages(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        incoming: Vec<Message>,
        following_messages: &mut dyn Iterator<Item = Message>,
        step: &mut Step,
        events: &mut Vec<sync::Event>,
    ) -> Result<()> {
        self.check_peer(transaction, step)?;
        if !incoming.is_empty() {
            incoming.into_iter().try_for_each(|message| self.receive_message(transaction, message))?;
            while transaction.can_buffer_chunk()
                && let Some(message) = following_messages.next()
            {
                self.receive_message(transaction, message)?;
            }
            self.check_peer(transaction, step)?;
        }
        while let Some(event) = self.session.poll_event(transaction)? {
            if matches!(event, sync::Event::Synchronized | sync::Event::Pong { .. })
                && let Some(used_bytes) = self.household_bytes.take()
            {
                crate::store::quota::record_household_usage(transaction, used_bytes)?;
            }
            events.push(event);
        }
        Ok(())
    }

    fn collect_messages(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        max_output_bytes: usize,
        step: &mut Step,
    ) -> Result<()> {
        enter_session(transaction, self.repair.rebuild_count)?;
        let mut output_bytes = 0;
        while output_bytes < max_output_bytes {
            let Some(message) = self.session.poll_message(transaction)? else { break };
            output_bytes += message.get_bulk_bytes() + size_of::<Message>();
            step.messages.push(message);
        }
        step.has_more |= output_bytes >= max_output_bytes;
        if let Counterpart::Cloud(Some(actions)) = &mut self.counterpart {
            actions.set_upload_waiting(transaction.get_store(), self.session.has_unsent_writes(transaction)?);
        }
        Ok(())
    }

    fn receive_message(&mut self, transaction: &mut StoreTransaction<'_>, message: Message) -> Result<()> {
        let Some(message) = self.session.expand_message(message) else { return Ok(()) };
        if let Message::Welcome(Welcome { generation, .. }) | Message::Diverged { generation, .. } = &message {
            self.key_requests.generation = *generation;
        }
        match (&self.counterpart, &message) {
            (Counterpart::Peer(_), Message::Hello(hello)) => {
                self.peer_holder = hello.holder;
                check_peer_log(transaction, hello.knowledge.cursor.position)?
            }
            (Counterpart::Peer(peer), Message::Seen(seen) | Message::Welcome(Welcome { seen, .. })) => {
                record_peer_copies(transaction, (*peer, self.peer_holder), seen)?
            }
            (Counterpart::Peer(_), _) => {}
            (_, Message::EraseStore) => {
                self.erasure.is_store_erasure_due = !transaction.get_store().is_repairing();
                return Ok(());
            }
            // The session finds the last restore in the log, which a rebuilt store lacks.
            (_, Message::Welcome(Welcome { generation, .. }) | Message::Diverged { generation, .. })
                if transaction.get_store().is_repairing()
                    && *generation < read_revocations(transaction)?.unwrap_or_default().restore_id.generation =>
            {
                return Err(CloseReason::StaleGeneration.into());
            }
            (_, Message::Welcome(_) | Message::Seen(_)) if self.session.is_fenced(transaction, &message)? => {}
            // A restored cloud may have lost what an earlier session reported.
            (_, Message::Welcome(welcome)) => {
                if transaction.get_store().is_repairing() {
                    crate::store::integrity::salvaged_items::clear_refusal(transaction, false)?;
                }
                transaction.start_cloud_session(&welcome.seen)
            }
            (_, Message::Seen(seen)) => transaction.record_acknowledgement(seen),
            (_, Message::QuotaUsage { used_bytes }) => {
                self.household_bytes = Some(*used_bytes);
                return Ok(());
            }
            _ => {}
        }
        Ok(self.session.receive(transaction, message)?)
    }

    fn check_peer(&self, transaction: &mut StoreTransaction<'_>, step: &mut Step) -> Result<()> {
        let Counterpart::Peer(peer) = self.counterpart else { return Ok(()) };
        if read_revocations(transaction)?.is_some_and(|revocations| revocations.removed_devices.contains(&peer))
            || membership::get_device(transaction, peer)?.is_some_and(|record| record.is_removed())
        {
            step.messages.push(Message::Close(CloseReason::DeviceRemoved));
            return Err(core::Error::PermissionDenied(format!("peer {peer} was removed from the household")).into());
        }
        Ok(())
    }

    fn handle_event(&mut self, store: &Store, event: sync::Event, step: &mut Step) -> Result<()> {
        if let (Counterpart::Cloud(Some(actions)), Some(started_at)) = (&mut self.counterpart, self.started_at) {
            actions.handle_event(store, &event);
            if event == sync::Event::Synchronized {
                actions.record_confirmation(started_at);
            }
        }
        match event {
            sync::Event::Welcomed { head } => {
                self.state = self.state.max(ConnectionState::Welcomed);
                step.events.push(Event::Welcomed { head });
            }
            sync::Event::Rewound { fork } => step.events.push(Event::Rewound { fork }),
            sync::Event::LeaderHint { address } => step.events.push(Event::LeaderHint { address }),
            sync::Event::Synchronized => {
                self.state = ConnectionState::Synchronized;
                step.events.push(Event::Synchronized);
            }
            sync::Event::Pong { id } => {
                if let (Some(queued_at), Counterpart::Cloud(Some(actions))) =
                    (self.pings.record_pong(id), &mut self.counterpart)
                {
                    actions.record_confirmation(queued_at);
                }
            }
            sync::Event::Response { id, result } if self.caller_request_ids.remove(&id) => {
                step.events.push(Event::Response { id, result });
            }
            sync::Event::Response { id, result } if self.comparison.get_request_id() == Some(id) => {
                self.comparison.handle_response(store, result)?
            }
            sync::Event::Response { id, result } if self.key_requests.has_request(id) => {
                self.key_requests.handle_response(store, id, result)?
            }
            sync::Event::Response { .. } => {}
            sync::Event::Closed(reason) => {
                store.record_repair_refusal(&reason);
                if reason == CloseReason::DeviceRemoved && !self.is_cloud() {
                    store.record_peer_refusal();
                }
                if reason == CloseReason::DeviceRemoved && self.erasure.is_store_erasure_due {
                    store.erase_received_data()?;
                }
                return Err(reason.into());
            }
        }
        Ok(())
    }

    fn advance_sync(&mut self, store: &Store, now: BootTime, step: &mut Step) {
        let (revision, started_at) = (store.get_action_revision(), self.started_at.unwrap_or(now));
        let actions = self.counterpart.get_actions();
        let is_complete = self.pings.send_due_ping(&mut self.session, actions, store, revision, started_at, now)
            && self.state == ConnectionState::Synchronized
            && self.comparison.get_request_id().is_none()
            && !self.key_requests.is_waiting();
        // A leaf gets this store's log only if that is known to be archived.
        let is_unarchived =
            self.is_cloud() && self.session.get_archived_position().is_some_and(|position| position < step.position);
        let deadline_ms = self.archive_deadline_ms.take().unwrap_or(now.uptime_ms + ARCHIVE_TIMEOUT_MS);
        if is_complete && is_unarchived && now.uptime_ms < deadline_ms {
            self.archive_deadline_ms = Some(deadline_ms);
        } else if is_complete {
            self.pings.finish_sync();
            if self.is_cloud() {
                store.record_synced_revision(revision);
            }
            step.events.push(Event::SyncCompleted);
        }
    }

    /// Repairs the damage that `store` has found. Returns the messages to apply, or `None` while its rebuild waits.
    fn repair_store(
        &mut self,
        store: &Store,
        now: BootTime,
        incoming: Vec<Message>,
        step: &mut Step,
    ) -> Result<Option<Vec<Message>>> {
        if !self.repair.is_awaiting_handshake() && store.has_found_damage() {
            // The check may fail on the damage. It is repeated after the rebuild.
            if let Err(error @ Error::Core(_)) = store.read(|transaction| self.check_peer(transaction, step)) {
                return Err(error);
            }
            if store.correct_pages()? {
                if self.started_at.is_some() {
                    return Err(Error::from_corruption("it needs a rebuild"));
                }
                self.start_session(store, now);
                // The stored parts of an interrupted transfer belong to the log that the rebuild discards.
                self.state = ConnectionState::AwaitingWelcome;
                self.repair.begin_handshake(store, &mut self.session, step)?;
            }
        }
        self.repair.advance_handshake(store, incoming, step)
    }
}

//! The actions' side of one cloud session, without I/O.
//!
//! [`crate::Exchange`] polls it before the session's first message, so that held actions are
//! answered ahead of the download, and then in each step, outside any store transaction.

mod groups;
mod late_permits;
mod repetitions;
mod requests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use homestate_core::{
    self as core, Position,
    contract::{self, Cause, Decision, GateReply, Permit, Reason, Response},
    escrow::HolderId,
    request,
    sync::{Event, SendDeadline, Session},
    view::ItemView,
    wire::CloseReason,
};
use tokio::sync::watch;

use self::{
    late_permits::LatePermits,
    repetitions::FullAnswer,
    requests::{BacklogWindow, is_in_request_of},
};
use super::{
    coordinator::Step,
    entry::Entry,
    holder::ClockReading,
    phase,
    progress::{abandon_forgotten_effects, adopt_decision, advance_actions, set_hold_cause, use_permit},
    report::{GrantWait, Reporter},
};
use crate::{BootTime, Result, Store, StoreTransaction};

/// A permit is valid for this long after the earliest time at which the gate can have granted it.
pub const PERMIT_LIFETIME_MS: u64 = 10_000;
/// How long a sync waits for a bounded hold's decision beyond the gate's own deadline.
const DECISION_MARGIN_MS: u64 = 2000;
/// The stored time of the last confirmation may lag by this much, or by a hundredth of the
/// policy's tightest `max_staleness_s`.
const MAX_CLOCK_LAG_MS: u64 = 15 * 60 * 1000;
/// The delay before a request that the gate answered with a transient error is repeated. It doubles with each error.
const MIN_RETRY_DELAY_MS: u64 = 1000;
const MAX_RETRY_DELAY_MS: u64 = 60_000;

#[derive(Debug)]
struct SentRequest {
    /// `None` for [`contract::Request::Settle`] and for a report.
    request_id: Option<String>,
    is_cancellation: bool,
    /// It is a [`contract::Request::FindSubmission`].
    is_lookup: bool,
    is_settlement: bool,
    is_live: bool,
    /// The process could not run the effect, or the action's group was undecided, so the request asks for no permit.
    lacks_handler: bool,
    /// See [`Session::allow_overtaking`].
    may_overtake: bool,
    /// For a submission that expires soon: the holder whose [`contract::Request::Settle`] reads the authority's clock.
    clock_reader: Option<HolderId>,
    /// For a submission of an earlier boot: an upper bound of its time by that clock.
    time_bound: Option<core::sync::SubmissionBound>,
    /// [`Entry::revision`].
    revision: u64,
    /// It left the session's queue no earlier.
    sent_at: BootTime,
    /// For a lookup that dates a [late permit](late_permits): the authority's time of the grant.
    grant_time_ms: Option<i64>,
    /// [`Entry::encoded_bytes`].
    byte_count: usize,
    /// [`Entry::send_deadline`].
    send_deadline: Option<SendDeadline>,
    /// Keeps [`Entry::permit_request`] alive.
    _permit_request: Option<Arc<()>>,
}

impl SentRequest {
    fn for_store(sent_at: BootTime) -> Self {
        Self {
            request_id: None,
            is_cancellation: false,
            is_lookup: false,
            is_settlement: false,
            is_live: true,
            lacks_handler: false,
            may_overtake: false,
            clock_reader: None,
            time_bound: None,
            revision: u64::MAX,
            sent_at,
            grant_time_ms: None,
            byte_count: 0,
            send_deadline: None,
            _permit_request: None,
        }
    }
}

/// Why an answered request is not repeated in this session.
#[derive(Debug)]
enum Wait {
    /// The gate holds the action, and the log delivers its decision. A sync waits for it until this uptime.
    Decision { deadline_ms: Option<u64> },
    /// The permit is requested again once the replica's cursor has left this position.
    Permit { cursor_position: Position },
    /// The action's record is too large for a reply or one of a group, and the log through this position has it.
    Record { position: Position },
    /// The action's executor contradicts a policy that the log through this position has, or it must not overtake.
    Policy { position: Position },
    /// The answer was a transient error, or the gate had no room for a recall or a schedule. The request is repeated at this uptime,
    /// for which a sync does not wait.
    Retry { deadline_ms: u64 },
    /// The answer was a permanent error, or a cancellation that stands.
    NextSession,
}

#[derive(Debug)]
pub(crate) struct ActionSession {
    /// See [`Entry::first_session`].
    identity: Arc<()>,
    /// Present once the cloud has welcomed the session.
    connection_token: Option<Arc<()>>,
    /// Present while writes wait for the link.
    upload_token: Option<Arc<()>>,
    in_flight: BTreeMap<u64, SentRequest>,
    /// The first [`Entry::get_send_deadline_ms`] at the last poll.
    send_deadline_ms: Option<u64>,
    backlog_window: BacklogWindow,
    late_permits: LatePermits,
    replies: Vec<(SentRequest, core::Result<request::Response>)>,
    /// By request id, with whether the request was a cancellation.
    waiting: BTreeMap<String, (Wait, bool)>,
    /// The last delay of each action whose last answer was a transient error, by request id.
    retry_delays_ms: BTreeMap<String, u64>,
    /// The last answer to each action that the gate had no room for, by request id.
    full_answers: BTreeMap<String, FullAnswer>,
    /// Where the cloud's log ended at the welcome, or 0 before it.
    welcomed_head: Position,
    /// The uptime at which the first action without a slot at the gate is due or expires, as of the last poll.
    repetition_deadline_ms: Option<u64>,
    /// The actions that no earlier session has sent, until the welcome.
    first_sent: BTreeSet<String>,
    /// The large actions that this session has sent or looked up.
    large_action_ids: BTreeSet<String>,
    /// The held actions that this session has sent again, because the gate had lost their content.
    resent_ids: BTreeSet<String>,
    /// The actions whose overtaking submission the gate has returned undecided.
    ordered_ids: BTreeSet<String>,
    confirmed_at: Option<BootTime>,
    is_removed: bool,
    /// The authority has refused the `Hello`, and so has evaluated no request.
    is_refused: bool,
    /// What the cloud has said about the household since the last poll.
    is_household_deleted: Option<bool>,
    reporter: Reporter,
    grant_wait: GrantWait,
    settled_budget_count: usize,
    /// The request for a due reading of the authority's clock was sent.
    has_requested_clock: bool,
    /// With the position from which the replica shows their return. A wait that is still open
    /// there was brought back by a cloud restore.
    answered_waits: BTreeMap<i64, Position>,
    /// Notified of the changes after the last poll.
    pub unhandled_changes: Option<watch::Receiver<()>>,
}

/// The sync session's part of [`ActionSession::poll`].
pub(crate) trait PollInput {
    /// Runs first in the step's transaction, unless the actions are suspended. Returns the download count if it has raised that.
    fn store_messages(
        &mut self,
        _transaction: &mut StoreTransaction<'_>,
        _actions: &mut ActionSession,
    ) -> Result<Option<u64>> {
        Ok(None)
    }

    /// Returns `None` if the session has ended.
    fn get_session(&mut self) -> Option<&mut Session>;
}

impl PollInput for Option<&mut Session> {
    fn get_session(&mut self) -> Option<&mut Session> {
        self.as_deref_mut()
    }
}

impl Store {
    /// Returns a receiver that is notified when a [`crate::Exchange`] must run a step, and when an
    /// effect has started or ended.
    pub fn watch_actions(&self) -> watch::Receiver<()> {
        self.actions.changes.subscribe()
    }

    /// Returns a number that grows whenever an action or a share changes, or a request is queued.
    pub(crate) fn get_action_revision(&self) -> u64 {
        self.actions.lock().revision
    }

    /// Reports whether the store is known to have no unfinished action and no pending write.
    pub(crate) fn has_nothing_unconfirmed(&self) -> bool {
        let is_settled = |step: &mut Step<'_, '_>, entries: &[Entry]| {
            Ok(entries.is_empty() && step.transaction.get_unpositioned_versions().is_empty())
        };
        !self.is_repairing() && self.actions.lock().run_query(self, is_settled).unwrap_or(false)
    }

    /// Stores a removal or a deletion that the cloud has reported outside a session, as a session would.
    pub(crate) fn record_close_reason(&self, reason: CloseReason) -> Result<()> {
        self.record_repair_refusal(&reason);
        let mut session = ActionSession::new(self, false);
        session.handle_event(self, &Event::Closed(reason));
        session.poll(self, None::<&mut Session>)
    }

    /// Stores that a peer has closed a session because this device was removed.
    pub(crate) fn record_peer_refusal(&self) {
        if let Err(error) = self.actions.lock().run_step(self, |step, _| step.set_refused_by_peer(true)) {
            tracing::warn!(%error, "actions are suspended");
        }
    }

    /// Records that a sync has delivered what the actions wrote through `revision`.
    pub(crate) fn record_synced_revision(&self, revision: u64) {
        self.actions.lock().synced_revision = revision;
    }
}

impl ActionSession {
    pub fn new(store: &Store, is_welcomed: bool) -> Self {
        Self {
            connection_token: is_welcomed.then(|| store.actions.connection_token.clone()),
            identity: Arc::default(),
            upload_token: None,
            in_flight: BTreeMap::new(),
            send_deadline_ms: None,
            backlog_window: BacklogWindow::default(),
            late_permits: LatePermits::default(),
            replies: Vec::new(),
            waiting: BTreeMap::new(),
            retry_delays_ms: BTreeMap::new(),
            full_answers: BTreeMap::new(),
            welcomed_head: 0,
            repetition_deadline_ms: None,
            first_sent: BTreeSet::new(),
            large_action_ids: BTreeSet::new(),
            resent_ids: BTreeSet::new(),
            ordered_ids: BTreeSet::new(),
            confirmed_at: None,
            is_removed: false,
            is_refused: false,
            is_household_deleted: is_welcomed.then_some(false),
            reporter: Reporter::default(),
            grant_wait: GrantWait::default(),
            settled_budget_count: 0,
            has_requested_clock: false,
            answered_waits: BTreeMap::new(),
            unhandled_changes: None,
        }
    }

    pub fn has_request(&self, id: u64) -> bool {
        self.in_flight.contains_key(&id)
    }

    /// Takes note of `event` for the next poll.
    pub fn handle_event(&mut self, store: &Store, event: &Event) {
        match event {
            Event::Response { id, result } => {
                self.replies.extend(self.in_flight.remove(id).map(|request| (request, result.clone())));
            }
            Event::Welcomed { head } => {
                self.welcomed_head = *head;
                self.connection_token = Some(store.actions.connection_token.clone());
                self.first_sent.clear();
                self.is_household_deleted = Some(false);
            }
            Event::Closed(CloseReason::HouseholdDeleted) => self.is_household_deleted = Some(true),
            // The restored cloud may have lost the holds.
            Event::Rewound { .. } => (self.waiting, self.full_answers) = Default::default(),
            Event::Closed(CloseReason::DeviceRemoved) => self.is_removed = true,
            // `Unavailable` is no refusal: a leader can lose its term with a `Welcome` and a commit in flight.
            Event::Closed(
                CloseReason::NotEvaluated
                | CloseReason::UnknownHousehold
                | CloseReason::Failed(core::Error::PermissionDenied(_)),
            ) => {
                self.is_refused = self.connection_token.is_none();
            }
            _ => {}
        }
    }

    /// Records that the replica shows the log as a quorum confirmed it after `sent_at`, which resets
    /// the copy's staleness.
    pub fn record_confirmation(&mut self, sent_at: BootTime) {
        self.confirmed_at = Some(sent_at);
    }

    pub fn set_upload_waiting(&mut self, store: &Store, is_waiting: bool) {
        self.upload_token = (is_waiting && self.connection_token.is_some()).then(|| store.actions.upload_token.clone());
    }

    /// Reports whether no action waits for a reply or for a recall that is about to end.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.replies.is_empty() && self.get_sync_deadline_ms().is_none()
    }

    /// Reports whether an action that was submitted by `revision` waits for a reply. There are finitely many.
    pub fn has_backlog(&self, revision: u64) -> bool {
        self.in_flight.values().any(|request| request.revision < revision || !request.is_live)
    }

    /// Returns the uptime at which to poll even if nothing has happened.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        let get_deadline_ms = |(wait, _): &(Wait, bool)| match wait {
            Wait::Retry { deadline_ms } => Some(*deadline_ms),
            _ => None,
        };
        self.waiting
            .values()
            .filter_map(get_deadline_ms)
            .chain(self.get_sync_deadline_ms())
            .chain(self.send_deadline_ms)
            .chain(self.repetition_deadline_ms)
            .min()
    }

    /// Returns the first end of a wait that keeps a sync from completing.
    fn get_sync_deadline_ms(&self) -> Option<u64> {
        let get_deadline_ms = |(wait, _): &(Wait, bool)| match wait {
            Wait::Decision { deadline_ms } => *deadline_ms,
            _ => None,
        };
        self.waiting.values().filter_map(get_deadline_ms).chain(self.grant_wait.get_deadline_ms()).min()
    }

    /// Stores the replies, advances the actions and queues the next requests unless the session has ended.
    pub fn poll(&mut self, store: &Store, mut input: impl PollInput) -> Result<()> {
        let mut coordinator = store.actions.lock();
        (self.send_deadline_ms, self.repetition_deadline_ms) = (None, None);
        // Sync does not depend on the guard. Each operation on an action reports the error.
        if let Err(error) = coordinator.load_state(store) {
            tracing::warn!(%error, "actions are suspended");
            (self.in_flight, self.replies, self.waiting, self.grant_wait) = Default::default();
            return Ok(());
        }
        let requests = coordinator.run_step(store, |step, entries| {
            if let Some(count) = input.store_messages(step.transaction, self)? {
                step.holder.download_count.raise_count(count);
            }
            self.store_replies(step, entries)?;
            advance_actions(step, entries)?;
            let deadlines_ms = entries.iter().filter_map(Entry::get_send_deadline_ms);
            self.send_deadline_ms =
                deadlines_ms.filter(|deadline_ms| *deadline_ms > step.now.boot_time.uptime_ms).min();
            let Some(session) = input.get_session() else { return Ok(Vec::new()) };
            self.update_queued_requests(step, entries, session);
            self.collect_requests(step, entries)
        })?;
        // Under the lock, so that no later change by another thread counts as handled.
        self.unhandled_changes = Some(store.watch_actions());
        let Some(session) = input.get_session() else { return Ok(()) };
        coordinator.revision += requests.len() as u64;
        for (request, sent) in requests {
            let id = if matches!(request, request::Request::Contract(contract::Request::Submit { .. })) {
                let id = session.send_submission(request, sent.sent_at.uptime_ms, sent.clock_reader, sent.time_bound);
                sent.send_deadline.iter().for_each(|deadline| session.set_send_deadline(id, deadline.clone()));
                if sent.may_overtake {
                    session.allow_overtaking(id);
                }
                id
            } else {
                session.send_request(request)
            };
            self.in_flight.insert(id, sent);
        }
        Ok(())
    }

    fn store_replies(&mut self, step: &mut Step<'_, '_>, entries: &mut [Entry]) -> Result<()> {
        let has_clock_update = self.confirmed_at.is_some() || !self.replies.is_empty();
        if let Some(time) = self.confirmed_at.take() {
            step.output.needs_session |= abandon_forgotten_effects(step, entries)? || step.holder.is_restored;
            if step.holder.is_restored {
                super::lost_cancellations::recover_cancellations(step)?;
            }
            step.output.needs_session |= step.holder.record_confirmation(step.transaction, time)?;
        }
        for (request, result) in std::mem::take(&mut self.replies) {
            self.store_reply(step, entries, request, result)?;
        }
        if let Some(is_deleted) = self.is_household_deleted.take() {
            step.set_household_deleted(is_deleted)?;
            if !is_deleted {
                step.set_refused_by_peer(false)?;
            }
        }
        if self.is_refused {
            entries
                .iter_mut()
                .try_for_each(|entry| entry.record_unstored_requests(step.transaction, &self.identity))?;
        }
        if self.is_removed {
            step.holder.document.is_removed = true;
            step.holder.save(step.transaction)?;
            // The authority evaluates no request of a session that it did not welcome.
            for entry in entries.iter_mut().filter(|entry| self.first_sent.contains(&entry.submission.request_id)) {
                entry.apply(step.transaction, phase::Event::Unsend)?;
            }
        }
        if has_clock_update {
            let kinds = contract::get_policy(step.transaction)?.kinds;
            let bounds = kinds.values().filter_map(|kind| kind.max_staleness_s);
            let tolerance_ms = bounds.map(|bound_s| bound_s.saturating_mul(10)).fold(MAX_CLOCK_LAG_MS, u64::min);
            step.holder.save_clocks(step.transaction, tolerance_ms)?;
        }
        Ok(())
    }

    fn schedule_retry(&mut self, request_id: &str, previous_delay_ms: u64, now: BootTime) -> Wait {
        let delay_ms = (2 * previous_delay_ms).clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        self.retry_delays_ms.insert(request_id.to_owned(), delay_ms);
        Wait::Retry { deadline_ms: now.uptime_ms + delay_ms }
    }

    fn store_reply(
        &mut self,
        step: &mut Step<'_, '_>,
        entries: &mut [Entry],
        request: SentRequest,
        result: core::Result<request::Response>,
    ) -> Result<()> {
        let mut cloud_ms = None;
        if let Ok(request::Response::Contract(Response::Done { now_ms, .. } | Response::Gate { now_ms, .. })) = &result
        {
            cloud_ms = Some(*now_ms);
            step.holder.document.clock_reading =
                Some(ClockReading { cloud_ms: *now_ms, requested_at: request.sent_at });
            step.holder.clock_history.add_reading(step.transaction, *now_ms, request.sent_at, step.now)?;
        }
        let Some(request_id) = request.request_id else {
            match result {
                Ok(request::Response::Contract(Response::Done { position, now_ms, .. })) => {
                    self.answered_waits.values_mut().for_each(|shown_at| *shown_at = position.min(*shown_at));
                    // The confirmation may have preceded this reading of the authority's clock.
                    if !step.holder.is_restored {
                        step.output.needs_session |= step.holder.record_store_sync(step.transaction)?;
                        let store = (step.principal.device, step.process.holder);
                        step.output.needs_session |=
                            core::contract::clamp_store_sync_times(step.transaction, store, now_ms)?;
                    }
                }
                // The authority does not know the time, so no reading proves the period of a spend.
                Ok(request::Response::Done) if request.is_settlement => {
                    if step.holder.document.clock_reading.take().is_some() {
                        step.holder.save(step.transaction)?;
                    }
                }
                Ok(request::Response::Done) => {}
                other => tracing::warn!(?other, "the authority did not accept a report or settle the shares"),
            }
            return Ok(());
        };
        let previous_delay_ms = self.retry_delays_ms.remove(&request_id).unwrap_or(0);
        let Some(entry) = entries.iter_mut().find(|entry| entry.submission.request_id == request_id) else {
            return Ok(());
        };
        if let Some(grant_time_ms) = request.grant_time_ms {
            let granted_at = cloud_ms
                .and_then(|cloud_ms| late_permits::compute_grant_time(grant_time_ms, cloud_ms, request.sent_at));
            if let Ok(request::Response::Contract(Response::Gate {
                reply: GateReply::Decided { record, .. }, ..
            })) = result
            {
                entry.apply(step.transaction, phase::Event::Decide(record))?;
            }
            return granted_at.map_or(Ok(()), |granted_at| use_permit(step, entry, Permit::Granted, granted_at));
        }
        let reply = match result {
            Ok(request::Response::Contract(Response::Gate { reply, .. })) => reply,
            Ok(request::Response::Contract(Response::Done { position, .. })) if !request.is_cancellation => {
                let wait = if request.is_lookup { Wait::Record { position } } else { Wait::Policy { position } };
                self.ordered_ids.extend(request.may_overtake.then(|| request_id.clone()));
                self.waiting.insert(request_id, (wait, false));
                return Ok(());
            }
            // The submission follows.
            Err(_) if request.is_lookup => return Ok(()),
            Ok(other) => {
                return Err(core::Error::Protocol(format!("the gate answered an action with {other:?}")).into());
            }
            // An error is not a decision.
            Err(error) => {
                let wait = if matches!(error, core::Error::InvalidInput(_)) {
                    Wait::NextSession
                } else {
                    self.schedule_retry(&request_id, previous_delay_ms, step.now.boot_time)
                };
                self.waiting.insert(request_id, (wait, request.is_cancellation));
                let cause = Cause::new(Reason::NeedsGate, format!("the gate returned an error: {error}"));
                return set_hold_cause(step, entry, cause);
            }
        };
        self.full_answers.remove(&request_id);
        let wait = match reply {
            // Only the log has all the decisions of a group. A store that knew some could report half a commit.
            GateReply::Decided { record, .. }
                if entry.get_held_group_id().is_some()
                    && !(request.is_cancellation && record.get_commit().is_none()) =>
            {
                Wait::Record { position: record.position + 1 }
            }
            GateReply::Decided { record, permit } => {
                adopt_decision(step, entry, &record)?;
                entry.apply(step.transaction, phase::Event::Decide(record))?;
                if request.is_lookup || request.lacks_handler {
                    return Ok(());
                }
                let is_postponed = permit == Permit::Postponed;
                let age_ms = step.now.boot_time.get_elapsed_ms(request.sent_at);
                if let Some(cloud_ms) =
                    cloud_ms.filter(|_| permit == Permit::Granted && age_ms >= Some(PERMIT_LIFETIME_MS))
                {
                    self.late_permits.add_permit(entry, cloud_ms);
                }
                use_permit(step, entry, permit, request.sent_at)?;
                match (is_postponed, request.is_cancellation) {
                    (true, _) => Wait::Permit { cursor_position: step.transaction.get_knowledge()?.cursor.position },
                    (_, true) => Wait::NextSession,
                    _ => return Ok(()),
                }
            }
            GateReply::Held { record, decision_delay_ms } => {
                if let Decision::Held(hold) = record.decision {
                    set_hold_cause(step, entry, hold.get_visible_cause())?;
                }
                let now_ms = step.now.boot_time.uptime_ms;
                let get_deadline_ms = |delay_ms: u64| delay_ms.saturating_add(now_ms + DECISION_MARGIN_MS);
                Wait::Decision { deadline_ms: decision_delay_ms.map(get_deadline_ms) }
            }
            GateReply::Full { cause, position, slot_count } => {
                entry.record_shortage(step.transaction, position, slot_count)?;
                let answer = FullAnswer { position, sent_at_ms: request.sent_at.uptime_ms };
                self.full_answers.insert(request_id.clone(), answer);
                // The replica shows neither the end of a recall nor the gate's time.
                let is_timed = cause.reason == Reason::EscrowRecall || cause == contract::build_full_schedules_cause();
                set_hold_cause(step, entry, cause)?;
                // Otherwise a later session's webhook would count as one that a lost log may have sent.
                if entry.get_held_group_id().is_none() {
                    entry.record_unstored_requests(step.transaction, &self.identity)?;
                } else if !request.is_cancellation {
                    for member in entries.iter_mut().filter(|member| is_in_request_of(member, &request_id)) {
                        member.record_unstored_requests(step.transaction, &self.identity)?;
                    }
                }
                if !is_timed {
                    return Ok(());
                }
                self.schedule_retry(&request_id, previous_delay_ms, step.now.boot_time)
            }
        };
        self.waiting.insert(request_id, (wait, request.is_cancellation));
        Ok(())
    }
}

//! The actions' side of one cloud session, without I/O.
//!
//! [`crate::Exchange`] polls it before the session's first message, so that held actions are
//! answered ahead of the download, and then in each step, outside any store transaction.

use std::{collections::BTreeMap, sync::Arc};

use homestate_core::{
    self as core, Position,
    contract::{self, Attempt, Cause, Executor, Reason, Request, Response, Submission, Verdict},
    escrow, request, restore,
    sync::{Event, Session},
    view::ItemView,
    wire::CloseReason,
};
use tokio::sync::watch;

use super::{
    agent::Step,
    entry::Entry,
    holder::ClockReading,
    operations::find_entry,
    progress::{abandon_forgotten_effects, adopt_decision, advance_actions, awaits_permit, set_hold_cause, use_permit},
    report::Reporter,
};
use crate::{BootTime, Result, Store};

/// A permit is valid for this long after its request was queued.
pub const PERMIT_LIFETIME_MS: u64 = 10_000;
const MAX_REQUESTS_IN_FLIGHT: usize = 256;
/// The stored time of the last confirmation may lag by this much, or by a hundredth of the
/// policy's tightest `max_staleness_s`.
const MAX_CLOCK_LAG_MS: u64 = 15 * 60 * 1000;

#[derive(Debug)]
struct SentRequest {
    /// `None` for [`Request::Settle`] and for a report.
    request_id: Option<String>,
    is_cancellation: bool,
    sent_at: BootTime,
    cursor_position: Position,
}

/// An action that the gate has answered with a hold.
#[derive(Debug)]
struct Waiting {
    /// The request is repeated when an item that the hold depends on changes after this position.
    cursor_position: Position,
    /// Or at this uptime.
    retry_at_ms: Option<u64>,
    is_cancellation: bool,
}

#[derive(Debug)]
pub(crate) struct ActionSession {
    /// Present once the cloud has welcomed the session.
    connection_token: Option<Arc<()>>,
    in_flight: BTreeMap<u64, SentRequest>,
    replies: Vec<(SentRequest, core::Result<request::Response>)>,
    waiting: BTreeMap<String, Waiting>,
    /// The actions that no earlier session has sent, until the welcome.
    first_sent: Vec<String>,
    confirmed_at: Option<BootTime>,
    is_removed: bool,
    reporter: Reporter,
    settled_budget_count: usize,
    /// With the position from which the replica shows their return. A ticket that is still open
    /// there was brought back by a cloud restore.
    returned_tickets: BTreeMap<i64, Position>,
    /// Notified of the changes after the last poll.
    pub unhandled_changes: Option<watch::Receiver<()>>,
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

    /// Reports whether an effect that started after `revision` is still running.
    pub(crate) fn has_running_effect(&self, revision: u64) -> bool {
        self.actions.lock().running.values().any(|&started_after| started_after >= revision)
    }
}

impl ActionSession {
    pub fn new(store: &Store, is_welcomed: bool) -> Self {
        Self {
            connection_token: is_welcomed.then(|| store.actions.connection_token.clone()),
            in_flight: BTreeMap::new(),
            replies: Vec::new(),
            waiting: BTreeMap::new(),
            first_sent: Vec::new(),
            confirmed_at: None,
            is_removed: false,
            reporter: Reporter::default(),
            settled_budget_count: 0,
            returned_tickets: BTreeMap::new(),
            unhandled_changes: None,
        }
    }

    /// Takes note of `event` for the next poll.
    pub fn handle_event(&mut self, store: &Store, event: &Event) {
        match event {
            Event::Response { id, result } => {
                self.replies.extend(self.in_flight.remove(id).map(|request| (request, result.clone())));
            }
            Event::Welcomed { .. } => {
                self.connection_token = Some(store.actions.connection_token.clone());
                self.first_sent.clear();
            }
            // The requests are sent again, and positions after the fork belong to the lost log.
            Event::Rewound { fork } => {
                self.in_flight
                    .values_mut()
                    .for_each(|request| request.cursor_position = request.cursor_position.min(*fork));
            }
            Event::Closed(CloseReason::DeviceRemoved) => self.is_removed = true,
            _ => {}
        }
    }

    /// Records that the replica shows the log as a quorum confirmed it after `sent_at`, which resets
    /// the copy's staleness.
    pub fn record_confirmation(&mut self, sent_at: BootTime) {
        self.confirmed_at = Some(sent_at);
    }

    /// Reports whether no action waits for a reply or for a recall that is about to end.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.replies.is_empty() && self.get_deadline_ms().is_none()
    }

    /// Returns the uptime at which to poll even if nothing has happened.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.waiting.values().filter_map(|waiting| waiting.retry_at_ms).min()
    }

    /// Stores the replies, advances the actions and queues the next requests unless the session has ended.
    pub fn poll(&mut self, store: &Store, session: Option<&mut Session>) -> Result<()> {
        let mut agent = store.actions.lock();
        // Sync does not depend on the guard. Each operation on an action reports the error.
        if let Err(error) = agent.load_state(store) {
            tracing::warn!(%error, "actions are suspended");
            (self.in_flight, self.replies, self.waiting) = Default::default();
            return Ok(());
        }
        let requests = agent.run_step(store, |step, entries| {
            self.store_replies(step, entries)?;
            advance_actions(step, entries)?;
            self.waiting.retain(|request_id, _| find_entry(entries, request_id).is_some());
            if session.is_some() { self.collect_requests(step, entries) } else { Ok(Vec::new()) }
        })?;
        // Under the lock, so that no later change by another thread counts as handled.
        self.unhandled_changes = Some(store.watch_actions());
        let Some(session) = session else { return Ok(()) };
        agent.revision += requests.len() as u64;
        for (request, sent) in requests {
            self.in_flight.insert(session.send_request(request), sent);
        }
        Ok(())
    }

    fn store_replies(&mut self, step: &mut Step<'_, '_>, entries: &mut [Entry]) -> Result<()> {
        let has_clock_update = self.confirmed_at.is_some() || !self.replies.is_empty();
        if let Some(time) = self.confirmed_at.take() {
            step.output.needs_session |= abandon_forgotten_effects(step, entries)? || step.holder.is_restored;
            step.holder.record_confirmation(step.transaction, time)?;
        }
        for (request, result) in std::mem::take(&mut self.replies) {
            self.store_reply(step, entries, request, result)?;
        }
        if self.is_removed {
            step.holder.document.is_removed = true;
            step.holder.save(step.transaction)?;
            // The authority evaluates no request of a session that it did not welcome.
            for entry in entries.iter_mut().filter(|entry| self.first_sent.contains(&entry.submission.request_id)) {
                entry.update(step.transaction, |progress| progress.is_sent = false)?;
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

    fn store_reply(
        &mut self,
        step: &mut Step<'_, '_>,
        entries: &mut [Entry],
        request: SentRequest,
        result: core::Result<request::Response>,
    ) -> Result<()> {
        if let Ok(request::Response::Contract(Response::Done { now_ms, .. } | Response::Verdict { now_ms, .. })) =
            &result
        {
            step.holder.document.clock_reading =
                Some(ClockReading { cloud_ms: *now_ms, requested_at: request.sent_at });
        }
        let Some(request_id) = request.request_id else {
            match result {
                Ok(request::Response::Contract(Response::Done { position, .. })) => {
                    self.returned_tickets.values_mut().for_each(|shown_at| *shown_at = position.min(*shown_at));
                }
                Ok(request::Response::Done) => {}
                other => tracing::warn!(?other, "the authority did not accept a report or settle the shares"),
            }
            return Ok(());
        };
        let Some(entry) = find_entry(entries, &request_id).map(|index| &mut entries[index]) else { return Ok(()) };
        let (cause, cursor_position, retry_after_ms) = match result {
            Ok(request::Response::Contract(Response::Verdict { verdict, .. })) => match verdict {
                Verdict::Decided { record, permit } => {
                    adopt_decision(step, entry, &record)?;
                    let age_ms = step.now.boot_time.get_elapsed_ms(request.sent_at);
                    return use_permit(step, entry, permit, age_ms.is_some_and(|age_ms| age_ms < PERMIT_LIFETIME_MS));
                }
                Verdict::Held { cause, retry_after_ms } => (cause, request.cursor_position, retry_after_ms),
            },
            Ok(other) => {
                return Err(core::Error::Protocol(format!("the gate answered an action with {other:?}")).into());
            }
            // An error is not a decision. The next session asks again.
            Err(error) => {
                (Cause::new(Reason::NeedsGate, format!("the gate returned an error: {error}")), Position::MAX, None)
            }
        };
        let retry_at_ms = retry_after_ms.map(|delay_ms| step.now.boot_time.uptime_ms.saturating_add(delay_ms));
        self.waiting
            .insert(request_id, Waiting { cursor_position, retry_at_ms, is_cancellation: request.is_cancellation });
        set_hold_cause(step, entry, cause)
    }

    fn collect_requests(
        &mut self,
        step: &mut Step<'_, '_>,
        entries: &mut [Entry],
    ) -> Result<Vec<(request::Request, SentRequest)>> {
        let (sent_at, cursor_position) = (step.now.boot_time, step.transaction.get_knowledge()?.cursor.position);
        let mut requests = Vec::new();
        if let Some(report) = self.reporter.take_request(step)? {
            let sent = SentRequest { request_id: None, is_cancellation: false, sent_at, cursor_position };
            requests.push((request::Request::Restore(report), sent));
        }
        // A held household settles nothing, so the request follows the end of the hold.
        let is_held = restore::get_awaited_devices(step.transaction)?.is_some();
        let budget_count = if is_held { 0 } else { escrow::count_budgets(step.transaction)? };
        self.settled_budget_count = self.settled_budget_count.min(budget_count);
        let mut tickets = contract::list_tickets(step.transaction, step.principal.device)?;
        self.returned_tickets.retain(|_, position| *position > cursor_position);
        tickets.retain(|ticket| !self.returned_tickets.contains_key(ticket));
        self.returned_tickets.extend(tickets.iter().map(|&ticket| (ticket, Position::MAX)));
        if budget_count > self.settled_budget_count || !tickets.is_empty() {
            self.settled_budget_count = budget_count;
            let sent = SentRequest { request_id: None, is_cancellation: false, sent_at, cursor_position };
            requests.push((request::Request::Contract(Request::Settle { holder: step.process.holder, tickets }), sent));
        }
        for entry in entries {
            if self.in_flight.len() + requests.len() >= MAX_REQUESTS_IN_FLIGHT {
                break;
            }
            if !self.is_due(step, entry)? {
                continue;
            }
            let request_id = entry.submission.request_id.clone();
            if !entry.progress.is_sent && self.connection_token.is_none() {
                self.first_sent.push(request_id.clone());
            }
            entry.update(step.transaction, |progress| progress.record_sender(step.process.nonce))?;
            step.holder.record_send(step.transaction)?;
            let is_cancellation = entry.progress.is_cancel_requested;
            let sent = SentRequest { request_id: Some(request_id), is_cancellation, sent_at, cursor_position };
            requests.push((request::Request::Contract(build_request(step, entry)), sent));
        }
        Ok(requests)
    }

    /// Reports whether the entry needs a request now, and ends its wait if so.
    fn is_due(&mut self, step: &mut Step<'_, '_>, entry: &Entry) -> Result<bool> {
        let (submission, progress) = (&entry.submission, &entry.progress);
        if self.in_flight.values().any(|request| request.request_id.as_ref() == Some(&submission.request_id)) {
            return Ok(false);
        }
        if let Some(waiting) = self.waiting.get(&submission.request_id) {
            let is_over = waiting.is_cancellation != progress.is_cancel_requested
                || waiting.retry_at_ms.is_some_and(|retry_at_ms| step.now.boot_time.uptime_ms >= retry_at_ms)
                || contract::has_hold_changed(step.transaction, submission, waiting.cursor_position)?;
            if !is_over {
                return Ok(false);
            }
            self.waiting.remove(&submission.request_id);
        }
        if !progress.is_held() {
            return Ok(step.can_execute(submission) && awaits_permit(step, entry)?);
        }
        // Without a handler an action is sent only to be refused.
        let is_expired = step.now.get_minimum_age_ms(progress.submitted_at) > progress.expiry_ms;
        Ok(step.can_execute(submission) || progress.is_cancel_requested || is_expired)
    }
}

fn build_request(step: &Step<'_, '_>, entry: &Entry) -> Request {
    let (submission, progress) = (&entry.submission, &entry.progress);
    if progress.is_cancel_requested {
        let (request_id, kind) = (submission.request_id.clone(), submission.kind.clone());
        return Request::CancelSubmission { request_id, content_hash: submission.content_hash, kind };
    }
    let payload = submission.payload.clone().filter(|_| submission.executor == Executor::Cloud);
    let attempt = Attempt {
        age_ms: step.now.estimate_age_ms(progress.submitted_at),
        not_before_ms: progress.not_before_ms,
        process: (submission.executor == Executor::Device).then_some(step.process),
    };
    Request::Submit { submission: Submission { payload, ..submission.clone() }, attempt }
}

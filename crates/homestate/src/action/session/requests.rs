//! Chooses the next requests of a session: the store's own, then live actions, then the backlog.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use homestate_core::{
    Position,
    contract::{self, Attempt, Executor, Request, Spend, Submission},
    escrow, request, restore,
    sync::Session,
    view::ItemView,
};

use super::{
    ActionSession, SentRequest, Wait,
    groups::SendableGroups,
    repetitions::{Repetition, RepetitionFilter},
};
use crate::{
    Result,
    action::{
        EffectCapacity,
        coordinator::Step,
        entry::{Entry, SendRestriction},
        operations::find_entry,
        phase::{Event, Phase},
        progress::{awaits_permit, set_hold_cause},
    },
};

/// Of the live actions, and of the backlog.
const MAX_REQUESTS_IN_FLIGHT: usize = 256;
const INITIAL_BACKLOG_WINDOW_BYTES: usize = 512 << 10;
/// An action of this size that an earlier session has sent is looked up first. It takes a second at 32 kbit/s.
pub(super) const MIN_LOOKUP_BYTES: usize = 4 << 10;
/// An action that expires within this time could expire on the link, so it is dated by the authority's clock.
const SHORT_EXPIRY_MS: i64 = 24 * 3600 * 1000;

/// Bounds the bytes of the backlog, before compression, behind which a live request waits on the link.
#[derive(Debug, Default)]
pub(super) struct BacklogWindow {
    added_bytes: usize,
    was_full: bool,
}

impl BacklogWindow {
    fn get_bytes(&self) -> usize {
        INITIAL_BACKLOG_WINDOW_BYTES.saturating_add(self.added_bytes)
    }

    /// Doubles a full window that was answered entirely between two steps, because the link was then idle.
    fn begin_step(&mut self, in_flight_bytes: usize) {
        if std::mem::take(&mut self.was_full) && in_flight_bytes == 0 {
            self.added_bytes = self.added_bytes.saturating_add(self.get_bytes());
        }
    }

    fn check_room(&mut self, in_flight_bytes: usize) -> bool {
        self.was_full = in_flight_bytes >= self.get_bytes();
        !self.was_full
    }
}

impl ActionSession {
    /// Dates the requests that still wait behind an upload, and replaces those of cancelled actions by their cancellations.
    pub(super) fn update_queued_requests(&mut self, step: &Step<'_, '_>, entries: &[Entry], session: &mut Session) {
        let Some(first_id) = session.get_first_queued_id() else { return };
        let cancelled = Vec::from_iter(entries.iter().filter(|entry| entry.progress.phase.is_cancelling()));
        for (&id, sent) in self.in_flight.range_mut(first_id..) {
            sent.sent_at = step.now.boot_time;
            let Some(sent_id) = sent.request_id.as_deref().filter(|_| !sent.is_cancellation) else { continue };
            if let Some(entry) = cancelled.iter().find(|entry| is_in_request_of(entry, sent_id)) {
                session.replace_queued_request(id, request::Request::Contract(build_request(step, entry, false)));
                *sent = SentRequest {
                    request_id: Some(entry.submission.request_id.clone()),
                    is_cancellation: true,
                    is_live: entry.is_live,
                    revision: sent.revision,
                    ..SentRequest::for_store(sent.sent_at)
                };
            }
        }
    }

    /// Returns the lookups that date late permits. They precede the step's other requests.
    fn collect_permit_lookups(
        &mut self,
        step: &mut Step<'_, '_>,
        entries: &[Entry],
    ) -> Result<Vec<(request::Request, SentRequest)>> {
        let mut requests = Vec::new();
        self.late_permits.request_ids.retain(|request_id| find_entry(entries, request_id).is_some());
        for (request_id, grant_time_ms) in std::mem::take(&mut self.late_permits.grant_times_ms) {
            if let Some(entry) = find_entry(entries, &request_id).map(|index| &entries[index])
                && awaits_permit(step, entry)?
            {
                let sent = SentRequest {
                    request_id: Some(request_id),
                    is_lookup: true,
                    is_live: entry.is_live,
                    revision: entry.revision,
                    grant_time_ms: Some(grant_time_ms),
                    ..SentRequest::for_store(step.now.boot_time)
                };
                requests.push((request::Request::Contract(build_request(step, entry, true)), sent));
            }
        }
        Ok(requests)
    }

    pub(super) fn collect_requests(
        &mut self,
        step: &mut Step<'_, '_>,
        entries: &mut [Entry],
    ) -> Result<Vec<(request::Request, SentRequest)>> {
        let (sent_at, cursor_position) = (step.now.boot_time, step.transaction.get_knowledge()?.cursor.position);
        let mut requests = self.collect_permit_lookups(step, entries)?;
        let mut sent_ids = self.in_flight.values().flat_map(|sent| &sent.request_id);
        let mut is_renewing =
            !requests.is_empty() || sent_ids.any(|request_id| self.late_permits.request_ids.contains(request_id));
        self.grant_wait.advance(step)?;
        if let Some(report) = self.reporter.take_request(step)? {
            requests.push((request::Request::Restore(report), SentRequest::for_store(sent_at)));
        }
        // A held household settles nothing, so the request follows the end of the hold.
        let is_held = restore::get_awaited_devices(step.transaction)?.is_some();
        let budget_count = if is_held { 0 } else { escrow::count_budgets(step.transaction)? };
        self.settled_budget_count = self.settled_budget_count.min(budget_count);
        let (mut wait_ids, has_recorded_answer) =
            contract::answer_sync_waits(step.transaction, step.principal.device, step.process.holder)?;
        self.answered_waits.retain(|_, position| *position > cursor_position);
        wait_ids.retain(|wait_id| !self.answered_waits.contains_key(wait_id));
        self.answered_waits.extend(wait_ids.iter().map(|&wait_id| (wait_id, Position::MAX)));
        let lacks_reading = step.holder.is_restored && step.holder.document.clock_reading.is_none();
        // After a step of the authority's clock, a copy of this store would delete each record with an older reading as idle.
        let has_dated_record =
            contract::has_pending_store_record(step.transaction, step.principal.device, step.process.holder)?;
        let is_reading_due =
            !is_held && (lacks_reading || has_dated_record || step.holder.clock_history.is_reading_due(sent_at));
        let needs_reading = !std::mem::replace(&mut self.has_requested_clock, is_reading_due) && is_reading_due;
        let (settlement_index, mut has_released) = (requests.len(), false);
        if budget_count > self.settled_budget_count || !wait_ids.is_empty() || has_recorded_answer || needs_reading {
            self.settled_budget_count = budget_count;
            let sent = SentRequest { is_settlement: true, ..SentRequest::for_store(sent_at) };
            requests
                .push((request::Request::Contract(Request::Settle { holder: step.process.holder, wait_ids }), sent));
        }
        let settlement_count = requests.len() - settlement_index;
        self.end_waits(step, entries, cursor_position)?;
        let (mut take_slot, groups) =
            (self.get_unreserved_capacity(step, entries), SendableGroups::collect(step, entries));
        let mut filter = RepetitionFilter::new(cursor_position, self.welcomed_head, self.in_flight.len(), is_held);
        // A session that ends unanswered would void the proof that no gate has such an action. The others keep their order.
        let awaits_welcome = self.connection_token.is_none()
            && entries.iter().any(|entry| entry.progress.is_unstored && entry.is_held());
        for is_live in [true, false] {
            let in_flight = self.in_flight.values().filter(|request| request.is_live == is_live);
            let mut byte_count: usize = in_flight.clone().map(|request| request.byte_count).sum();
            if !is_live {
                self.backlog_window.begin_step(byte_count);
            }
            let busy_ids: BTreeSet<&str> = in_flight.filter_map(|request| request.request_id.as_deref()).collect();
            // A crash ends every effect that has a permit, and a permit would expire in a long queue.
            let queued_count = if is_live { 0 } else { step.count_queued_effects() };
            let mut free_count = MAX_REQUESTS_IN_FLIGHT.saturating_sub(busy_ids.len() + queued_count);
            let (mut indexes, mut deferred_indexes) = ((0..entries.len()).map(|index| (index, false)), VecDeque::new());
            while let Some((index, is_deferred)) = indexes.next().or_else(|| deferred_indexes.pop_front()) {
                let entry = &mut entries[index];
                if entry.is_live != is_live || (awaits_welcome && entry.get_send_deadline_ms().is_none()) {
                    continue;
                }
                if free_count == 0 || (!is_live && !self.backlog_window.check_room(byte_count)) {
                    break;
                }
                // The download shows whether the action has a lost commit, which the gate would refuse to repeat.
                if step.holder.is_restored && entry.progress.follows_restore && entry.is_held() {
                    continue;
                }
                if is_refusable_by_original(step, entry)? {
                    // The download shows whether the original has sent it.
                    if step.holder.is_restored {
                        continue;
                    }
                    entry.apply(step.transaction, Event::Cancel)?;
                }
                let request_id = entry.submission.request_id.as_str();
                let had_late_permit = self.late_permits.request_ids.contains(request_id);
                if busy_ids.contains(request_id) || (had_late_permit && is_renewing) {
                    continue;
                }
                if self.waiting.contains_key(request_id) || !needs_request(step, entry, &groups)? {
                    // This notifies the calls that wait for the action.
                    step.output.needs_session |= entry.awaits_capacity.as_mut().is_some_and(std::mem::take);
                    continue;
                }
                let followers = groups.get_followers(request_id);
                for &member in followers.iter().chain([&index]) {
                    if step.holder.has_related_cancellation(step.transaction, &entries[member].submission)? {
                        entries[member].apply(step.transaction, Event::Cancel)?;
                    }
                }
                // The follower's own request cancels the group.
                if followers.iter().any(|&member| entries[member].progress.phase.is_cancelling())
                    && !entries[index].progress.phase.is_cancelling()
                {
                    step.output.needs_session = true;
                    continue;
                }
                if !is_deferred {
                    let members = followers.iter().chain([&index]).map(|&member| &entries[member]);
                    let answer = self.full_answers.get(&entries[index].submission.request_id).copied();
                    let repetition = filter.classify_request(step, &entries[index], members, answer)?;
                    if repetition != Repetition::Due {
                        deferred_indexes.extend((repetition == Repetition::Deferred).then_some((index, true)));
                        step.output.needs_session |=
                            entries[index].awaits_capacity.as_mut().is_some_and(std::mem::take);
                        continue;
                    }
                }
                let expires_soon = followers.iter().chain([&index]).any(|&member| {
                    let progress = &entries[member].progress;
                    progress.expiry_ms.saturating_sub(step.now.estimate_age_ms(progress.submitted_at))
                        <= SHORT_EXPIRY_MS
                });
                let entry = &mut entries[index];
                let request_id = entry.submission.request_id.as_str();
                let must_send = entry.get_send_deadline_ms().is_some();
                if claims_permit(step, entry) && !take_slot(request_id, &entry.submission.kind) && !must_send {
                    entry.awaits_capacity = Some(true);
                    continue;
                }
                if matches!(entry.progress.phase, Phase::Unsent(_)) && self.connection_token.is_none() {
                    self.first_sent.insert(request_id.to_owned());
                }
                let encoded_bytes = groups.get_request_bytes(request_id).unwrap_or(entry.encoded_bytes);
                let is_lookup = encoded_bytes >= MIN_LOOKUP_BYTES
                    && self.large_action_ids.insert(request_id.to_owned())
                    && matches!(entry.progress.phase, Phase::Sent(_))
                    && !must_send;
                let request_bytes = if is_lookup { 0 } else { encoded_bytes };
                let (request_id, is_cancellation) = (Some(request_id.to_owned()), entry.progress.phase.is_cancelling());
                let lacks_handler =
                    !is_cancellation && (!step.can_submit(entry) || entry.get_held_group_id().is_some());
                let may_commit = is_cancellation || is_submittable(step, entry);
                if matches!(entry.progress.phase, Phase::Unsent(_)) && may_commit && !is_held {
                    // A recall of this share would wait behind the download.
                    has_released |= step.request_release(&entry.submission)?;
                }
                let may_overtake = !self.ordered_ids.remove(&entry.submission.request_id)
                    && may_commit
                    && !is_cancellation
                    && !is_lookup
                    && may_overtake_writes(step, entry)?;
                if entry.is_held() {
                    step.holder.record_related_commit(step.transaction, &entry.submission.request_id)?;
                }
                if entry.record_send(step.transaction, step.process.nonce)? {
                    step.holder.record_send(step.transaction, &entry.submission)?;
                }
                let has_rebooted = entry.progress.submitted_at.boot_time.boot_id != sent_at.boot_id;
                let permit_request = claims_permit(step, entry).then(Arc::default);
                entry.permit_request = permit_request.as_ref().map(Arc::downgrade).unwrap_or_default();
                let sent = SentRequest {
                    request_id,
                    is_cancellation,
                    is_lookup,
                    is_settlement: false,
                    is_live,
                    lacks_handler,
                    may_overtake,
                    clock_reader: (may_commit && (has_rebooted || expires_soon)).then_some(step.process.holder),
                    time_bound: step
                        .holder
                        .clock_history
                        .get_submission_bound(&entry.progress)
                        .filter(|_| has_rebooted),
                    revision: entry.revision,
                    sent_at,
                    grant_time_ms: None,
                    byte_count: request_bytes,
                    send_deadline: entry.send_deadline.clone(),
                    _permit_request: permit_request,
                };
                is_renewing |= had_late_permit;
                let mut request = build_request(step, entry, is_lookup);
                if let Request::Submit { attempt, .. } = &mut request {
                    attempt.is_first_session = entry.record_session(&self.identity);
                }
                requests.push((request::Request::Contract(request), sent));
                (free_count, byte_count) = (free_count - 1, byte_count + request_bytes);
            }
        }
        self.repetition_deadline_ms = filter.deadline_ms;
        for (request, _) in &mut requests {
            has_released |= self.add_followers(step, entries, &groups, request)?;
        }
        if has_released {
            // A settlement ahead of the spend would grant the released money again.
            requests[settlement_index..].rotate_left(settlement_count);
        }
        Ok(requests)
    }

    /// Returns the handler's capacity without a slot for each permit that is in flight.
    fn get_unreserved_capacity(&self, step: &Step<'_, '_>, entries: &[Entry]) -> EffectCapacity {
        let mut take_slot = step.get_capacity();
        let sent_ids: BTreeSet<&String> = self.in_flight.values().flat_map(|request| &request.request_id).collect();
        for entry in entries.iter().filter(|entry| !matches!(entry.progress.phase, Phase::Unsent(_))) {
            if sent_ids.contains(&entry.submission.request_id) && claims_permit(step, entry) {
                take_slot(&entry.submission.request_id, &entry.submission.kind);
            }
        }
        take_slot
    }

    /// Removes the waits that are over, and those of the actions that have ended.
    fn end_waits(&mut self, step: &mut Step<'_, '_>, entries: &mut [Entry], cursor_position: Position) -> Result<()> {
        if self.full_answers.len() > entries.len() {
            let request_ids = BTreeSet::from_iter(entries.iter().map(|entry| &entry.submission.request_id));
            self.full_answers.retain(|request_id, _| request_ids.contains(request_id));
        }
        if self.waiting.is_empty() {
            return Ok(());
        }
        // The gate has asked for the payloads of these actions, and of these groups.
        let (mut owed_ids, mut owed_group_ids) = (BTreeSet::new(), BTreeSet::new());
        for entry in entries.iter_mut().filter(|entry| entry.owes_payload) {
            entry.owes_payload = false;
            owed_ids.insert(entry.id);
            owed_group_ids.extend(entry.get_held_group_id().map(str::to_owned));
        }
        let mut previous = std::mem::take(&mut self.waiting);
        for entry in entries {
            let Some((request_id, (mut wait, is_cancellation))) = previous.remove_entry(&entry.submission.request_id)
            else {
                continue;
            };
            let is_over = match &mut wait {
                _ if owed_ids.contains(&entry.id)
                    || entry.get_held_group_id().is_some_and(|id| owed_group_ids.contains(id)) =>
                {
                    true
                }
                _ if is_cancellation != entry.progress.phase.is_cancelling() => true,
                Wait::Decision { .. } if lacks_content_at_gate(entry) && self.resent_ids.insert(request_id.clone()) => {
                    true
                }
                Wait::Decision { deadline_ms } => {
                    deadline_ms.take_if(|deadline_ms| *deadline_ms <= step.now.boot_time.uptime_ms);
                    // A permit's request that the gate holds has found the commit lost, and waits for its report.
                    !entry.is_held()
                        && (entry.progress.phase.is_replicated()
                            && restore::get_awaited_devices(step.transaction)?.is_none())
                }
                Wait::Permit { cursor_position: position } => *position != cursor_position,
                Wait::Record { position } | Wait::Policy { position } => cursor_position >= *position,
                Wait::Retry { deadline_ms } => *deadline_ms <= step.now.boot_time.uptime_ms,
                Wait::NextSession => false,
            };
            if !is_over {
                self.waiting.insert(request_id, (wait, is_cancellation));
            } else if let Wait::Policy { .. } = wait {
                entry.update_default_executor(step.transaction)?;
                if !step.can_execute(&entry.submission) && !entry.progress.phase.is_cancelling() {
                    set_hold_cause(step, entry, contract::build_no_handler_cause())?;
                }
            }
        }
        Ok(())
    }
}

/// Reports whether the request of the action `sent_id` is that of `entry`, or submits the group of `entry`.
pub(super) fn is_in_request_of(entry: &Entry, sent_id: &str) -> bool {
    entry.submission.request_id == sent_id
        || (entry.is_held() && entry.submission.get_group().is_some_and(|group| group.contains(sent_id)))
}

/// Reports whether the store was copied before the action's release, so that its original may refuse it without the gate.
fn is_refusable_by_original(step: &mut Step<'_, '_>, entry: &Entry) -> Result<bool> {
    Ok(entry.progress.restriction == Some(SendRestriction::Unreleased)
        && entry.progress.senders.is_none()
        && matches!(entry.progress.phase, Phase::Sent(_))
        && contract::get_record_or_hold(step.transaction, &entry.get_action_id(step.principal.device))?.is_none())
}

/// Reports whether the request of `entry` may precede the pending writes outside its contract. The session selects those.
fn may_overtake_writes(step: &mut Step<'_, '_>, entry: &Entry) -> Result<bool> {
    let submission = &entry.submission;
    // A decided action may have a pending record. The outcome of another action may free a key or end a dependency.
    let is_independent = entry.is_held()
        && entry.send_deadline.is_none()
        && submission.iter_writes().next().is_none()
        && submission.idempotency_key.is_none()
        && !homestate_core::scope::RequestTag::is_required(&submission.request_id)
        && submission.extension.relations.is_empty();
    if !is_independent || step.transaction.get_unpositioned_versions().is_empty() {
        return Ok(false);
    }
    // The gate would return a spend that the free pool does not cover. The ledger omits an allowance's ancestors.
    let Some(Spend { budget, amount }) = &submission.spend else { return Ok(true) };
    let ledgers = escrow::list_ledgers(step.transaction)?;
    Ok(ledgers.iter().any(|ledger| ledger.name == *budget && ledger.get_available() >= *amount)
        && escrow::get_budget_status(step.transaction, budget, None)?.available >= *amount)
}

fn lacks_content_at_gate(entry: &Entry) -> bool {
    matches!(&entry.progress.phase, Phase::Sent(cause)
        if cause.reason == contract::Reason::NeedsGate && *cause == contract::build_missing_content_cause())
}

fn claims_permit(step: &Step<'_, '_>, entry: &Entry) -> bool {
    entry.submission.executor == Executor::Device
        && !entry.progress.phase.is_cancelling()
        && step.can_submit(entry)
        && entry.get_held_group_id().is_none()
}

/// Reports whether the request for `entry` may commit it, or claim its permit. [`SendableGroups`] decides that for a group.
fn is_submittable(step: &Step<'_, '_>, entry: &Entry) -> bool {
    entry.get_held_group_id().is_some()
        || (step.can_send(&entry.submission) && !entry.is_inherited_by(step.process.holder))
}

fn needs_request(step: &mut Step<'_, '_>, entry: &Entry, groups: &SendableGroups) -> Result<bool> {
    let (submission, progress) = (&entry.submission, &entry.progress);
    if progress.phase.is_cancelling() {
        return Ok(entry.is_held() || submission.executor != Executor::None);
    }
    if !entry.is_held() {
        return Ok(step.can_submit(entry) && awaits_permit(step, entry)?);
    }
    if submission.get_group().is_some() {
        return Ok(groups.get_request_bytes(&submission.request_id).is_some());
    }
    // Without a handler an action is sent only to be refused. The original of a copy may have refused it for another reason.
    let is_expired = step.now.get_minimum_age_ms(progress.submitted_at) > progress.expiry_ms;
    Ok(is_submittable(step, entry) || (is_expired && !entry.is_inherited_by(step.process.holder)))
}

fn build_request(step: &Step<'_, '_>, entry: &Entry, is_lookup: bool) -> Request {
    let (submission, progress) = (&entry.submission, &entry.progress);
    if progress.phase.is_cancelling() {
        let (request_id, kind) = (submission.request_id.clone(), submission.kind.clone());
        return Request::CancelSubmission { request_id, content_hash: submission.content_hash, kind };
    }
    if is_lookup {
        return Request::FindSubmission {
            request_id: submission.request_id.clone(),
            content_hash: submission.content_hash,
        };
    }
    let attempt = Attempt {
        age_ms: step.now.estimate_age_ms(progress.submitted_at),
        not_before_ms: progress.not_before_ms,
        is_expired: !is_submittable(step, entry),
        process: claims_permit(step, entry).then_some(step.process),
        ..Attempt::default()
    };
    Request::Submit { submission: build_sent_submission(submission).into(), followers: Vec::new(), attempt }
}

/// A payload leaves its device only for the cloud executor, and for an approval.
pub(super) fn build_sent_submission(submission: &Submission) -> Submission {
    let is_needed = submission.executor == Executor::Cloud || submission.extension.expects_approval;
    Submission { payload: submission.payload.clone().filter(|_| is_needed), ..submission.clone() }
}

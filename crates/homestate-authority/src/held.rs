//! Decides the held actions whose cause has ended, at the end of a round.

use std::collections::BTreeMap;

use homestate_core::{
    DeviceId, Error, Principal, Result, Role,
    contract::{self, Answer, DeferredRequest, HoldIndex},
    escrow,
    request::{Context, Response},
    view::ItemView,
    wire::Message,
};

use super::{
    SessionId,
    downtime::TIME_POLL_INTERVAL_MS,
    quota_enforcer::Restriction,
    recovery::HouseholdMode,
    request_ids,
    round::Evaluator,
    session::{Phase, Session},
};

/// Bounds the wait of a live request behind held actions.
const MAX_RESUMED_PER_ROUND: usize = 32;
/// A submitter's upload that has delivered no message for this long no longer postpones its held actions.
const UPLOAD_STALL_TIMEOUT_MS: i64 = 20_000;

/// What an authority remembers of its held actions between rounds.
#[derive(Debug)]
pub(super) struct HeldActions {
    /// With the session and the id of the request that each answers.
    deferred: Vec<(SessionId, u64, DeferredRequest)>,
    /// The answers to deferred requests, until the end of the round.
    replies: Vec<(SessionId, Message)>,
    is_index_empty: bool,
    has_stored_recall: bool,
    /// A recall has begun in this round.
    is_probe_due: bool,
    /// An action may be due although the next round changes nothing.
    needs_evaluation: bool,
    /// The last round was full before it reached the due actions, so the next one evaluates no message.
    pub needs_own_round: bool,
    /// When a round last evaluated a message of each device's backlog, while an action was held.
    upload_times_ms: BTreeMap<DeviceId, i64>,
    deadline_ms: Option<i64>,
}

impl HeldActions {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let is_index_empty = HoldIndex::load(view)?.is_empty();
        let (deferred, replies) = Default::default();
        Ok(Self {
            deferred,
            replies,
            is_index_empty,
            has_stored_recall: false,
            is_probe_due: false,
            needs_evaluation: !is_index_empty,
            needs_own_round: false,
            upload_times_ms: BTreeMap::new(),
            deadline_ms: None,
        })
    }

    /// Takes the unanswered requests of `previous`, which the next round evaluates.
    pub fn adopt_requests(&mut self, previous: Self) {
        self.needs_evaluation |= !previous.deferred.is_empty();
        (self.deferred, self.replies, self.is_probe_due) = (previous.deferred, previous.replies, previous.is_probe_due);
    }

    /// Reports whether an action waits for holders to release.
    pub fn has_recall(&self) -> bool {
        self.has_stored_recall || !self.deferred.is_empty()
    }

    /// Reports whether the end of `session` may end the wait of an action.
    pub fn awaits_session(&self, session: &Session) -> bool {
        self.needs_evaluation || (self.has_recall() && session.is_connected())
    }

    pub fn record_upload_progress(&mut self, session: &Session, now_ms: i64) {
        if !self.is_index_empty && session.phase.is_uploading_backlog() {
            self.upload_times_ms.insert(session.principal.device, now_ms);
        }
    }

    /// Returns when the upload of `session` counts as stalled, if it has one.
    fn get_stall_time_ms(&self, session: &Session, now_ms: i64) -> Option<i64> {
        let progress_time_ms = match self.upload_times_ms.get(&session.principal.device) {
            _ if !session.inbox.is_empty() => now_ms,
            upload_time_ms => upload_time_ms.copied().unwrap_or(session.hello_time_ms),
        };
        (session.phase.is_uploading_backlog()).then_some(progress_time_ms + UPLOAD_STALL_TIMEOUT_MS)
    }

    pub fn get_deadline_ms(&self) -> Option<i64> {
        self.deferred.iter().map(|(_, _, request)| request.get_deadline_ms()).chain(self.deadline_ms).min()
    }

    pub fn handle_disconnect(&mut self, session: SessionId) {
        let requests = self.deferred.iter_mut().filter(|(id, _, _)| *id == session);
        requests.for_each(|(_, _, request)| request.handle_disconnect());
    }
}

impl Evaluator<'_> {
    /// Gives the deferred requests their records if `request` finds an action only by its record. All have one
    /// afterwards, unless the round is full.
    pub fn log_deferred_requests_before(&mut self, request: &contract::Request) -> Result<()> {
        use contract::Request::{Cancel, GetStatus, SubmitAction, SubmitGroup};
        let has_dependencies = matches!(request, SubmitAction(action) if !action.depends_on.is_empty());
        if has_dependencies || matches!(request, Cancel { .. } | GetStatus { .. } | SubmitGroup(_)) {
            self.household.held.deferred.iter_mut().for_each(|(_, _, request)| request.end_deferral());
            self.resume_deferred_requests()?;
        }
        Ok(())
    }

    /// Returns `None` if [`Self::resume_held_actions`] answers the request later.
    pub fn evaluate_contract_request(
        &mut self,
        session: &Session,
        id: u64,
        mut request: contract::Request,
    ) -> Result<Option<Response>> {
        request.remove_overtaken_writes(&mut self.overlay)?;
        if let contract::Request::SetPolicy(_) = request {
            self.household.marker_rules.policy.take();
        }
        let (restriction, previous_count) = (Restriction::for_request(&request), self.overlay.get_write_count());
        let scoped_ids = request_ids::list_scoped_ids(&request, session.principal.device);
        let begin = |context: &mut Context<'_>| contract::begin_request(context, request);
        let answer = self.run_restricted_step(&session.principal, restriction, begin)?;
        scoped_ids.iter().try_for_each(|id| request_ids::record_request_id(&mut self.overlay, id))?;
        match answer {
            Answer::Ready(response) => {
                if response.is_decision() {
                    self.decision_write_count += self.overlay.get_write_count() - previous_count;
                }
                Ok(Some(Response::Contract(response)))
            }
            Answer::Deferred(request) => {
                self.household.held.deferred.push((session.id, id, request));
                self.household.held.is_probe_due = true;
                Ok(None)
            }
        }
    }

    /// Evaluates the deferred requests and the due held actions, if the round may have ended a cause.
    pub fn resume_held_actions(&mut self, sessions: &mut [&mut Session], is_timer_due: bool) -> Result<()> {
        let (held, write_count) = (&self.household.held, self.overlay.get_write_count());
        // A decision alone holds no action, but may make room for one.
        let has_holds = !held.is_index_empty || !held.deferred.is_empty();
        let is_relevant = has_holds || write_count > self.decision_write_count;
        let is_due = is_timer_due || held.needs_evaluation || (is_relevant && self.overlay.has_system_writes());
        if is_due && self.household.recovery.get_mode() != HouseholdMode::Merging {
            let was_full = !self.overlay.has_capacity();
            self.resume_deferred_requests()?;
            self.resume_stored_actions(sessions)?;
            let held = &mut self.household.held;
            if !self.overlay.has_capacity() && (!held.is_index_empty || !held.deferred.is_empty()) {
                (held.deadline_ms, held.needs_own_round) = (Some(self.overlay.now_ms), was_full);
            }
            if std::mem::take(&mut self.household.held.is_probe_due) {
                sessions.iter_mut().for_each(|session| session.start_probe());
            }
        }
        for (id, reply) in self.household.held.replies.drain(..) {
            if let Some(session) =
                sessions.iter_mut().find(|session| session.id == id && session.phase != Phase::Closed)
            {
                session.unconfirmed_replies.push(reply);
            }
        }
        self.household.watches.is_current &= self.overlay.get_write_count() == write_count;
        Ok(())
    }

    fn resume_deferred_requests(&mut self) -> Result<()> {
        for (session, id, request) in std::mem::take(&mut self.household.held.deferred) {
            let principal = request.get_principal().clone();
            if self.household.marker_rules.removed_devices.contains(&principal.device) {
                continue;
            }
            if !self.overlay.has_capacity() {
                self.household.held.deferred.push((session, id, request));
                continue;
            }
            let result =
                match self.run_restricted_step(&principal, Restriction::NewAction, |context| request.resume(context)) {
                    Ok(Answer::Deferred(request)) => {
                        self.household.held.deferred.push((session, id, request));
                        continue;
                    }
                    Ok(Answer::Ready(response)) => Ok(Response::Contract(response)),
                    Err(error @ Error::Storage(_)) => return Err(error),
                    Err(error) => Err(error),
                };
            self.household.held.replies.push((session, Message::Response { id, result }));
        }
        Ok(())
    }

    fn resume_stored_actions(&mut self, sessions: &[&mut Session]) -> Result<()> {
        let mut index = HoldIndex::load(&mut self.overlay)?;
        if self.household.is_clock_unconfirmed && !index.is_empty() {
            let held = &mut self.household.held;
            (held.is_index_empty, held.deadline_ms) = (false, Some(self.overlay.now_ms + TIME_POLL_INTERVAL_MS));
            return Ok(());
        }
        let (mut resumed_count, mut stall_times_ms, now_ms) = (0, Vec::new(), self.overlay.now_ms);
        if !index.is_empty() {
            let operator = Principal::for_cloud(Role::Owner);
            for (id, is_overdue) in self.run_step(&operator, |context| index.list_due_actions(context))? {
                // The rest of the submitter's backlog may change what the action read.
                let own_sessions = sessions.iter().filter(|session| session.principal.device == id.device);
                let stall_time_ms =
                    own_sessions.filter_map(|session| self.household.held.get_stall_time_ms(session, now_ms)).max();
                if !is_overdue && !self.connected_devices.contains(&id.device) && stall_time_ms > Some(now_ms) {
                    stall_times_ms.extend(stall_time_ms);
                } else if resumed_count < MAX_RESUMED_PER_ROUND && self.overlay.has_capacity() {
                    let previous_count = self.overlay.get_write_count();
                    let submitter = Principal { device: id.device, ..operator.clone() };
                    match self.run_step(&submitter, |context| contract::resume_action(context, &id)) {
                        Err(error @ Error::Storage(_)) => return Err(error),
                        // It would repeat in each round, and block the household.
                        Err(_) => self.run_step(&submitter, |context| contract::postpone_action(context, &id))?,
                        Ok(()) => {}
                    }
                    resumed_count += usize::from(self.overlay.get_write_count() > previous_count);
                }
            }
            index = HoldIndex::load(&mut self.overlay)?;
        }
        let held = &mut self.household.held;
        (held.is_index_empty, held.needs_evaluation) = (index.is_empty(), !stall_times_ms.is_empty());
        let has_recall = !index.is_empty() && escrow::has_reservation(&mut self.overlay)?;
        held.is_probe_due |= has_recall && !held.has_stored_recall;
        held.has_stored_recall = has_recall;
        // One action's end may be what another waited for.
        let has_more = resumed_count > 0 && !index.is_empty();
        held.deadline_ms =
            if has_more { Some(now_ms) } else { stall_times_ms.into_iter().chain(index.get_deadline_ms()).min() };
        Ok(())
    }
}

impl super::Authority {
    /// Reports whether a period, a recall or an action has ended by `now_ms` without the log showing it, or a charge is deferred.
    pub fn has_overdue_deadline(view: &mut dyn ItemView, now_ms: i64) -> Result<bool> {
        let mut deadlines_ms =
            contract::get_next_deadline_ms(view)?.into_iter().chain(HoldIndex::load(view)?.get_deadline_ms());
        Ok(deadlines_ms.any(|deadline_ms| deadline_ms <= now_ms) || escrow::get_deferral(view)?.is_some())
    }
}

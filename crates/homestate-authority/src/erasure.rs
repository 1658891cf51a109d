//! Runs erasures and the deletions of scopes.
//!
//! A request only logs a job. The following rounds retire the job's items, clear its actions and log its record. Until then
//! the authority evaluates no message and sends no part of the log, so no write comes between the steps, and a new leader
//! or a restored cloud continues them.

use homestate_core::{
    DeviceId, Error, Position, Principal, Result, Role, Version,
    contract::{self, ACTION_PREFIX, ErasedRange},
    delegation::Delegation,
    erasure::{self, DeletedScope, ErasedWrites, Erasure, ErasureExtent, RECORD_PREFIX, Request, Response},
    membership,
    scope::{self, ScopeId, ScopeRecord, StoredScopeKey},
    scope_id::NAME_MARKER,
    system::{self, SystemKey},
    token::SelectorSet,
    view::ItemView,
    wire::CloseReason,
};
use serde::{Deserialize, Serialize};

use super::{
    Authority, Round,
    overlay::Overlay,
    recovery::{discard_leaf_reports, discard_uploads},
    round::Evaluator,
};

const JOBS_KEY: &str = SystemKey::ErasureJobs.get_key();
/// A batch ends only between transactions.
const RETIREMENTS_PER_TRANSACTION: usize = 256;
/// A round has no room for more retirements than this, whatever their keys.
const MAX_RETIREMENTS_PER_ROUND: usize = 1 << 17;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Job {
    /// `None` if the job removes what has arrived in a scope since its deletion.
    record_key: Option<String>,
    /// In its stored form.
    prefix: String,
    deletes_scope: bool,
    phase: Phase,
    /// A step has removed something.
    has_changes: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Phase {
    Items,
    PendingActions,
    Records { after_key: Option<String> },
}

/// A private item. The first job is running.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Jobs(Vec<Job>);

impl system::SystemValue for Jobs {}

impl Jobs {
    fn load(overlay: &mut Overlay<'_>) -> Result<Self> {
        Ok(system::read_first_value(overlay, JOBS_KEY)?.unwrap_or_default())
    }

    fn store(&self, overlay: &mut Overlay<'_>) -> Result<()> {
        let value = (!self.0.is_empty()).then(|| system::encode_value(self)).transpose()?;
        overlay.replace_authority_only_item(JOBS_KEY, value)
    }
}

/// Returns the key of the private item which shows that this log has run the job of `record_key` to its end.
///
/// The record does not show that: after a restore, a damaged store may report it without the job's retirements.
fn build_completion_key(record_key: &str) -> String {
    format!("{}{}", SystemKey::ErasureJobs.get_prefix(), record_key.trim_start_matches(RECORD_PREFIX))
}

/// What an authority keeps of its household's erasures between rounds.
#[derive(Debug, Default)]
pub(super) struct ErasureState {
    /// See [`erasure::get_horizon`].
    pub horizon: Position,
    pub has_jobs: bool,
    deleted_scopes: Vec<ScopeId>,
    /// The household was held after the last round.
    was_held: bool,
}

impl ErasureState {
    pub fn load(overlay: &mut Overlay<'_>, is_held: bool) -> Result<Self> {
        let horizon = erasure::get_horizon(overlay)?;
        let has_jobs = horizon > 0 && !Jobs::load(overlay)?.0.is_empty();
        let deleted_scopes = erasure::list_deleted_scopes(overlay)?.iter().map(|scope| scope.id).collect();
        Ok(Self { horizon, has_jobs, deleted_scopes, was_held: is_held })
    }

    /// Call it after the last step of a round that has evaluated messages.
    pub fn finish_round(&mut self, overlay: &mut Overlay<'_>, is_held: bool) -> Result<()> {
        if self.horizon == 0 {
            return Ok(());
        }
        // An upload may have repeated an erased write.
        self.horizon = erasure::get_horizon(overlay)?;
        // No node has compacted the writes that a reported erasure retired during the hold.
        if std::mem::replace(&mut self.was_held, is_held) && !is_held {
            self.raise_horizon(overlay, 0)?;
        }
        for id in self.deleted_scopes.clone() {
            let (prefixes, mut has_write) = ([id.build_prefix(), format!("{ACTION_PREFIX}{NAME_MARKER}{id}")], false);
            overlay
                .visit_headers(&SelectorSet::for_prefixes(prefixes.iter().map(String::as_str)), |_| has_write = true);
            if has_write {
                self.add_job(overlay, None, id.build_prefix(), true)?;
            }
        }
        Ok(())
    }

    /// Call it at the end of a report's merge. Its stored batches may have held erased values, and it may have brought the
    /// deletion of a scope that this log has written to.
    pub fn finish_report(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        if self.horizon == 0 {
            // A damaged store may report a record without the horizon.
            let Some(salt) = ErasedWrites::load(overlay, None)?.iter().map(ErasureExtent::get_salt).min() else {
                return Ok(());
            };
            self.raise_horizon(overlay, salt)?;
            *self = Self::load(overlay, self.was_held)?;
        }
        self.deleted_scopes.clone().iter().try_for_each(|id| self.add_job(overlay, None, id.build_prefix(), true))?;
        self.raise_horizon(overlay, 0)
    }

    fn raise_horizon(&mut self, overlay: &mut Overlay<'_>, default_salt: u64) -> Result<()> {
        overlay.run_transaction(DeviceId::CLOUD, |overlay| erasure::raise_horizon(overlay, default_salt))?;
        self.horizon = overlay.get_head_position();
        Ok(())
    }

    fn add_job(
        &mut self,
        overlay: &mut Overlay<'_>,
        record_key: Option<String>,
        prefix: String,
        deletes_scope: bool,
    ) -> Result<()> {
        let mut jobs = Jobs::load(overlay)?;
        if jobs.0.iter().all(|job| (&job.record_key, &job.prefix) != (&record_key, &prefix)) {
            jobs.0.push(Job { record_key, prefix, deletes_scope, phase: Phase::Items, has_changes: false });
            jobs.store(overlay)?;
        }
        self.has_jobs = true;
        Ok(())
    }

    /// Logs the job of a request. A household that has a job has a horizon, which spares the others a lookup.
    fn start_job(&mut self, overlay: &mut Overlay<'_>, name: &str, prefix: String, deletes_scope: bool) -> Result<()> {
        if self.horizon == 0 {
            // The actor's id is random.
            let salt = overlay.get_actor(DeviceId::CLOUD).0;
            self.raise_horizon(overlay, salt)?;
        }
        self.add_job(overlay, Some(format!("{RECORD_PREFIX}{name}")), prefix, deletes_scope)
    }

    pub fn start_scope_deletion(&mut self, overlay: &mut Overlay<'_>, id: ScopeId) -> Result<()> {
        self.start_job(overlay, &format!("scope-{id}"), id.build_prefix(), true)
    }
}

impl Authority {
    pub(super) fn is_erasing(&self) -> bool {
        self.household.as_ref().is_some_and(|household| household.erasure.has_jobs)
    }

    /// Fills an empty round with the next step of the first job.
    pub(super) fn prepare_erasure_round<'a>(&'a mut self, overlay: Overlay<'a>) -> Result<Round> {
        let connected_devices = self.list_connected_devices();
        let household = self.household.as_mut().expect("the round has loaded it");
        let mut evaluator = Evaluator::new(overlay, household, connected_devices, self.archive_progress);
        evaluator.continue_erasure()?;
        self.quota_enforcer.forget_usage();
        // A refusal may be what another action waits for.
        self.is_evaluation_requested = true;
        for session in self.sessions.values_mut() {
            session.copied_versions.clear();
            // The job discards the parts of the report that are staged.
            if session.deferred_hello.is_some() {
                session.close(CloseReason::Unavailable);
            }
            session.queue_keepalive();
        }
        self.expected_head = Some(evaluator.overlay.get_knowledge()?.cursor);
        Ok(evaluator.overlay.finish().map_or(Round::Barrier, Round::Append))
    }
}

impl Evaluator<'_> {
    pub fn evaluate_erasure_request(&mut self, principal: &Principal, request: Request) -> Result<Response> {
        let (overlay, state) = (&mut self.overlay, &mut self.household.erasure);
        let delegation = match &request {
            Request::EraseDelegated { allowed_prefixes, .. } => Some(Delegation::new(allowed_prefixes.clone())),
            _ => None,
        };
        match request {
            Request::Erase { id, prefix } | Request::EraseDelegated { id, prefix, .. } => {
                let name = format!("{id:016x}");
                if !overlay.get_item(&build_completion_key(&format!("{RECORD_PREFIX}{name}")))?.is_absent() {
                    return Ok(Response::Erased);
                }
                contract::check_erasure_permission(overlay, principal, delegation.as_ref(), &prefix)?;
                state.start_job(overlay, &name, prefix, false)?;
            }
            Request::DeleteScope(id) if state.deleted_scopes.contains(&id) => return Ok(Response::Erased),
            Request::DeleteScope(id) => {
                if !scope::is_in_audience(overlay, Some(id), principal)? {
                    let cause = "only a member of its audience may delete a scope";
                    return Err(Error::PermissionDenied(cause.to_owned()));
                }
                state.start_scope_deletion(overlay, id)?;
            }
            Request::RemoveMember { id, member } => return self.remove_member(principal, id, &member),
            Request::CheckFiles => {
                let remainder = Some("no node has been asked".to_owned());
                return Ok(Response::Files { horizon: state.horizon, remainder });
            }
        }
        Ok(Response::Running)
    }

    fn continue_erasure(&mut self) -> Result<()> {
        let mut jobs = Jobs::load(&mut self.overlay)?;
        let Job { record_key, prefix, deletes_scope, phase, has_changes } = &mut jobs.0[0];
        let range = ErasedRange { prefix, deleted_scope: ScopeId::from_key(prefix).filter(|_| *deletes_scope) };
        let operator = Principal::for_cloud(Role::Owner);
        // A read costs more with each write of the round, so a phase that has written ends it.
        let is_finished = loop {
            let result = match phase {
                Phase::Items => retire_items(&mut self.overlay, range, record_key.is_none()),
                Phase::PendingActions => self.run_step(&operator, |context| range.clear_pending_actions(context)),
                Phase::Records { after_key } => {
                    self.run_step(&operator, |context| range.clear_records(context, after_key))
                }
            };
            // Any other failure is of an invalid item. It would repeat in each round, and block the household.
            let is_phase_finished =
                result.or_else(|error| if matches!(error, Error::Storage(_)) { Err(error) } else { Ok(true) })?;
            *phase = match phase {
                _ if !is_phase_finished => break false,
                Phase::Items => Phase::PendingActions,
                Phase::PendingActions => Phase::Records { after_key: None },
                Phase::Records { .. } => break true,
            };
            if self.overlay.get_write_count() > 0 {
                break false;
            }
        };
        if let Some(id) = range.deleted_scope.filter(|_| is_finished) {
            retire_scope(&mut self.overlay, id)?;
        }
        *has_changes |= self.overlay.get_write_count() > 0;
        if !is_finished {
            return jobs.store(&mut self.overlay);
        }
        let job = jobs.0.remove(0);
        jobs.store(&mut self.overlay)?;
        if let Some(record_key) = &job.record_key {
            self.log_record(record_key, &job.prefix)?;
            if !job.deletes_scope {
                let value = system::encode_value(&true)?;
                self.overlay.replace_authority_only_item(&build_completion_key(record_key), Some(value))?;
            }
        }
        if job.has_changes || job.record_key.is_some() {
            self.household.erasure.raise_horizon(&mut self.overlay, 0)?;
        }
        self.household.reload(&mut self.overlay)
    }

    /// Also discards the unfinished uploads, which may repeat erased writes. Their devices send them again.
    fn log_record(&mut self, record_key: &str, prefix: &str) -> Result<()> {
        let overlay = &mut self.overlay;
        let devices = Vec::from_iter(membership::list_devices(overlay)?.iter().map(|record| record.device));
        discard_uploads(overlay, &devices)?;
        // A restore may have lost a leaf's enrollment.
        discard_leaf_reports(overlay, |_| true)?;
        self.household.partial_uploads.discard_messages(overlay)?;
        let erasure = Erasure::new(erasure::read_salt(overlay)?.unwrap_or_default(), prefix);
        let actors = overlay.log.get_actor_changes(0)?.into_iter().filter(|entry| entry.device != DeviceId::PRIVATE);
        let actors = actors.map(|entry| (entry.position, Version { actor: entry.actor, sequence: entry.sequence }));
        let record =
            ErasureExtent::new(erasure, overlay.log.get_head()?.position, overlay.log.get_epochs()?, actors.collect());
        overlay.run_transaction(DeviceId::CLOUD, |overlay| system::write_value(overlay, record_key, &record))
    }
}

/// Retires the live puts and deletes of `range`, and returns whether the empty round had room for all. Those that `are_late`
/// have arrived after the deletion of their scope.
fn retire_items(overlay: &mut Overlay<'_>, range: ErasedRange<'_>, are_late: bool) -> Result<bool> {
    let (live_positions, mut writes) = (overlay.log.get_live_positions()?, Vec::<(String, Version)>::new());
    let (mut free_bytes, mut is_complete) = (overlay.count_free_bytes(), true);
    overlay.log.scan_changes(0, &SelectorSet::for_prefixes([range.prefix]), &mut |key, version, position| {
        if position.is_some_and(|position| live_positions.contains(position)) {
            is_complete &= free_bytes > 0 && writes.len() < MAX_RETIREMENTS_PER_ROUND;
            writes.extend(is_complete.then(|| (key.to_owned(), version)));
            free_bytes = free_bytes.saturating_sub(super::quota_enforcer::count_write_bytes(key, 0));
        }
    })?;
    if writes.is_empty() {
        return Ok(true);
    }
    overlay.run_transaction(DeviceId::CLOUD, |overlay| {
        if let Some(id) = range.deleted_scope.filter(|_| are_late) {
            let mut scope = DeletedScope::load(overlay, id)?.unwrap_or(DeletedScope::new(id));
            writes.iter().for_each(|(_, version)| scope.add_late_write(*version));
            system::write_value(overlay, &DeletedScope::build_key(id), &scope)?;
        }
        overlay.record_retirement()
    })?;
    for part in writes.chunks(RETIREMENTS_PER_TRANSACTION) {
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            part.iter().try_for_each(|(key, version)| overlay.retire(key, *version))
        })?;
    }
    Ok(is_complete)
}

/// Replaces the scope's record and its key by the note of its deletion.
fn retire_scope(overlay: &mut Overlay<'_>, id: ScopeId) -> Result<()> {
    overlay.replace_authority_only_item(&StoredScopeKey::build_key(id), None)?;
    overlay.run_transaction(DeviceId::CLOUD, |overlay| {
        let item = overlay.get_item(&ScopeRecord::build_key(id))?;
        item.versions.iter().try_for_each(|live| overlay.retire(&item.key, live.version))?;
        match DeletedScope::load(overlay, id)? {
            Some(_) => Ok(()),
            None => system::write_value(overlay, &DeletedScope::build_key(id), &DeletedScope::new(id)),
        }
    })
}

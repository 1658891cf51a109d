//! Runs erasures and the deletions of scopes.
//!
//! A request only logs a job. The following rounds retire the job's items, clear its actions and log its record. Until then
//! the authority evaluates no message and sends no part of the log, so no write comes between the steps, and a new leader
//! or a restored cloud continues them. Each round is bounded, and while disk space is short they are [paced](ErasurePacing).

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Error, Position, Principal, Result, Role, Version,
    contract::{self, ACTION_PREFIX, ErasedRange},
    delegation::Delegation,
    erasure::{self, DeletedScope, ErasedWrites, Erasure, ErasureExtent, RECORD_PREFIX, Request, Response},
    knowledge::VersionVector,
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
    request_ids::record_scope_request_ids,
    round::Evaluator,
};

const JOBS_KEY: &str = SystemKey::ErasureJobs.get_key();
/// While disk space is short, an erasure adds one allowance in this time, in which the replicas free the space and report it.
const STEP_INTERVAL_MS: i64 = 1000;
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
    Records {
        after_key: Option<String>,
    },
    /// The only phase of a job without a prefix. It clears the actions of the erasures that stores have reported.
    ReportedRecords {
        after_key: Option<String>,
    },
    /// The last phase of a scope's deletion, which needs the scope's key.
    RequestIds {
        after_key: Option<String>,
    },
}

/// A private item with the last write of each actor under the running job's prefix.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Authors(VersionVector);

impl system::SystemValue for Authors {}

impl Authors {
    fn build_key() -> String {
        format!("{}authors", SystemKey::ErasureJobs.get_prefix())
    }

    fn load(overlay: &mut Overlay<'_>) -> Result<Self> {
        Ok(system::read_first_value(overlay, &Self::build_key())?.unwrap_or_default())
    }

    fn add_versions(overlay: &mut Overlay<'_>, versions: &VersionVector) -> Result<()> {
        let mut authors = Self::load(overlay)?;
        if authors.0.contains_all(versions) {
            return Ok(());
        }
        authors.0.extend(versions.iter());
        overlay.replace_authority_only_item(&Self::build_key(), Some(system::encode_value(&authors)?))
    }
}

/// Limits the rate at which an erasure writes.
#[derive(Debug, Default)]
pub(super) struct ErasurePacing {
    /// See [`Authority::set_erasure_allowance`].
    allowance_bytes: Option<u64>,
    next_step_ms: i64,
}

impl ErasurePacing {
    pub fn is_step_due(&self, now_ms: i64) -> bool {
        // A longer wait means that the clock was set back.
        self.allowance_bytes.is_none() || !(1..=STEP_INTERVAL_MS).contains(&self.next_step_ms.saturating_sub(now_ms))
    }

    fn record_step(&mut self, step_bytes: u64, now_ms: i64) {
        let compute_delay = |allowance_bytes| (step_bytes * STEP_INTERVAL_MS as u64).checked_div(allowance_bytes);
        let delay_ms = self.allowance_bytes.map_or(Some(0), compute_delay);
        self.next_step_ms =
            now_ms + delay_ms.map_or(STEP_INTERVAL_MS, |delay_ms| STEP_INTERVAL_MS.min(delay_ms as i64));
    }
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

/// Returns the key of the private item which shows that the request `id` has started the deletion of a scope.
fn build_deletion_key(id: u64) -> String {
    format!("{}deletion-{id:016x}", SystemKey::ErasureJobs.get_prefix())
}

/// Returns the extents of the erasures of prefixes whose jobs this log has not run.
fn load_reported_erasures(overlay: &mut Overlay<'_>) -> Result<ErasedWrites> {
    let (items, mut keys) = (overlay.list_items(RECORD_PREFIX, None, usize::MAX)?, BTreeSet::new());
    for item in &items {
        if !item.key[RECORD_PREFIX.len()..].starts_with(DeletedScope::RECORD_NAME)
            && overlay.get_item(&build_completion_key(&item.key))?.is_absent()
        {
            keys.insert(item.key.as_str());
        }
    }
    Ok(ErasedWrites::from_items(&items, Some(&overlay.log.get_epochs()?), |key| keys.contains(key)))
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
        if load_reported_erasures(overlay)?.iter().next().is_some() {
            let (prefix, phase) = (String::new(), Phase::ReportedRecords { after_key: None });
            self.push_job(overlay, Job { record_key: None, prefix, deletes_scope: false, phase, has_changes: false })?;
        }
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
        self.push_job(overlay, Job { record_key, prefix, deletes_scope, phase: Phase::Items, has_changes: false })
    }

    fn push_job(&mut self, overlay: &mut Overlay<'_>, job: Job) -> Result<()> {
        let mut jobs = Jobs::load(overlay)?;
        if jobs.0.iter().all(|other| (&other.record_key, &other.prefix) != (&job.record_key, &job.prefix)) {
            jobs.0.push(job);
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
        self.start_job(overlay, &format!("{}{id}", DeletedScope::RECORD_NAME), id.build_prefix(), true)
    }
}

impl Authority {
    /// Sets the size of an erasure's next step while disk space is short. With 0 it waits, and `None` is no limit.
    pub fn set_erasure_allowance(&mut self, allowance_bytes: Option<u64>) {
        self.erasure_pacing.allowance_bytes = allowance_bytes;
    }

    pub(super) fn get_erasure_deadline_ms(&self) -> Option<i64> {
        self.is_erasing().then_some(self.erasure_pacing.next_step_ms)
    }

    pub fn is_erasing(&self) -> bool {
        self.household.as_ref().is_some_and(|household| household.erasure.has_jobs)
    }

    /// Fills an empty round with the next step of the first job.
    pub(super) fn prepare_erasure_round<'a>(&'a mut self, mut overlay: Overlay<'a>) -> Result<Round> {
        overlay.max_round_bytes = overlay.max_round_bytes.min(self.erasure_pacing.allowance_bytes.unwrap_or(u64::MAX));
        let connected_devices = self.list_connected_devices();
        let household = self.household.as_mut().expect("the round has loaded it");
        let mut evaluator = Evaluator::new(overlay, household, connected_devices, self.archive_progress);
        // A round without a step still keeps the sessions alive.
        if evaluator.overlay.has_capacity() {
            evaluator.continue_erasure()?;
        }
        self.erasure_pacing.record_step(evaluator.overlay.count_raw_bytes(), self.now_ms);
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
                // After a restore a report may have returned the record. Its merge has removed the writes of its extent.
                let record = overlay.get_item(&format!("{RECORD_PREFIX}{name}"))?;
                if record.iter_values().any(|value| system::decode_value::<ErasureExtent>(value).is_ok()) {
                    return Ok(Response::Erased);
                }
                contract::check_erasure_permission(overlay, principal, delegation.as_ref(), &prefix)?;
                state.start_job(overlay, &name, prefix, false)?;
            }
            Request::DeleteScope(scope) => return self.delete_scope(principal, scope),
            Request::DeleteNamedScope { id, name, scope } => {
                return self.delete_named_scope(principal, id, &name, scope);
            }
            Request::RemoveMember { id, member } => return self.remove_member(principal, id, &member),
            Request::CheckFiles => {
                let remainder = Some("no node has been asked".to_owned());
                return Ok(Response::Files { horizon: state.horizon, remainder });
            }
        }
        Ok(Response::Running)
    }

    fn delete_scope(&mut self, principal: &Principal, id: ScopeId) -> Result<Response> {
        if self.household.erasure.deleted_scopes.contains(&id) {
            return Ok(Response::Erased);
        }
        if !scope::is_in_audience(&mut self.overlay, Some(id), principal)? {
            return Err(Error::PermissionDenied("only a member of its audience may delete a scope".to_owned()));
        }
        erasure::check_whole_scope_permission(principal, Some(id))?;
        self.household.erasure.start_scope_deletion(&mut self.overlay, id).map(|()| Response::Running)
    }

    fn delete_named_scope(
        &mut self,
        principal: &Principal,
        request_id: u64,
        name: &str,
        scope: Option<ScopeId>,
    ) -> Result<Response> {
        let request_key = build_deletion_key(request_id);
        if !self.overlay.get_item(&request_key)?.is_absent() {
            return Ok(if self.household.erasure.has_jobs { Response::Running } else { Response::Erased });
        }
        let id = scope.ok_or_else(|| Error::NotFound(format!("scope {name:?}")))?;
        if self.household.erasure.deleted_scopes.contains(&id)
            && scope::list_scopes(&mut self.overlay)?.iter().any(|record| record.name == name)
        {
            return Err(Error::InvalidInput(format!(
                "scope {name:?} was deleted and created again since the last sync, so nothing was deleted; synchronize, and \
                 repeat the request to delete the new scope"
            )));
        }
        let response = self.delete_scope(principal, id)?;
        self.overlay.replace_authority_only_item(&request_key, Some(system::encode_value(&true)?)).map(|()| response)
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
                Phase::RequestIds { after_key } => range
                    .deleted_scope
                    .map_or(Ok(true), |id| record_scope_request_ids(&mut self.overlay, id, after_key)),
                Phase::ReportedRecords { after_key } => {
                    let erased = load_reported_erasures(&mut self.overlay)?;
                    self.run_step(&operator, |context| ErasedRange::clear_reported_records(context, &erased, after_key))
                }
            };
            // Any other failure is of an invalid item. It would repeat in each round, and block the household.
            let is_phase_finished =
                result.or_else(|error| if matches!(error, Error::Storage(_)) { Err(error) } else { Ok(true) })?;
            *phase = match phase {
                _ if !is_phase_finished => break false,
                Phase::Items => Phase::PendingActions,
                Phase::PendingActions => Phase::Records { after_key: None },
                Phase::Records { .. } if range.deleted_scope.is_some() && record_key.is_some() => {
                    Phase::RequestIds { after_key: None }
                }
                Phase::Records { .. } | Phase::ReportedRecords { .. } | Phase::RequestIds { .. } => break true,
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
        let (head, epochs) = (overlay.log.get_head()?.position, overlay.log.get_epochs()?);
        let record = ErasureExtent::new(erasure, head, epochs, actors.collect(), &ErasedWrites::load(overlay, None)?)
            .with_authors(&Authors::load(overlay)?.0)
            .with_branches(prefix);
        overlay.replace_authority_only_item(&Authors::build_key(), None)?;
        overlay.run_transaction(DeviceId::CLOUD, |overlay| system::write_value(overlay, record_key, &record))
    }
}

/// Retires the live puts and deletes of `range`, and returns whether the empty round had room for all. Those that `are_late`
/// have arrived after the deletion of their scope.
fn retire_items(overlay: &mut Overlay<'_>, range: ErasedRange<'_>, are_late: bool) -> Result<bool> {
    let (live_positions, mut writes) = (overlay.log.get_live_positions()?, Vec::<(String, Version)>::new());
    let (mut free_bytes, mut is_complete) = (overlay.count_free_bytes(), true);
    let mut authors = VersionVector::default();
    overlay.log.scan_changes(0, &SelectorSet::for_prefixes([range.prefix]), &mut |key, version, position| {
        authors.insert(version);
        if position.is_some_and(|position| live_positions.contains(position)) {
            is_complete &= free_bytes > 0 && writes.len() < MAX_RETIREMENTS_PER_ROUND;
            writes.extend(is_complete.then(|| (key.to_owned(), version)));
            free_bytes = free_bytes.saturating_sub(super::quota_enforcer::count_write_bytes(key, 0));
        }
    })?;
    // A report that brings the deletion of a scope has all of its writes retired.
    if range.deleted_scope.is_none() {
        Authors::add_versions(overlay, &authors)?;
    }
    if writes.is_empty() {
        return Ok(true);
    }
    // The record resets the change feeds of the prefix.
    if let Some(id) = range.deleted_scope.filter(|_| are_late) {
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            let mut scope = DeletedScope::load(overlay, id)?.unwrap_or(DeletedScope::new(id));
            writes.iter().for_each(|(_, version)| scope.add_late_write(*version));
            system::write_value(overlay, &DeletedScope::build_key(id), &scope)
        })?;
    }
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

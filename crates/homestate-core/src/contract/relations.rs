//! What an action owes to its dependencies and its group: when it may commit, when its effect may start, and whose writes
//! it has anticipated.
//!
//! The gate keeps an action's [`Relations`] in a small item while it waits for dependencies, and from its commit until the
//! outcome of its effect is known.

use rustc_hash::FxHashSet;

use super::{
    ActionId, ActionRecord, Cause, Commit, Executor, GroupMembership, Outcome, Reason, Relations, get_record,
    get_record_or_hold,
    hold::{self, Condition, HoldIndex, IndexEntry},
    outbox,
    permit::{is_unstarted, skip_unclaimed_effect},
    success_writes::{has_success_writes, has_unapplied_success_writes, settle_success_writes},
    suspension::find_suspension,
};
use crate::{
    DeviceId, Error, Result, Version,
    item::PreparedWrite,
    model::lost_report::find_reports,
    request::Context,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

pub(super) const RELATIONS_PREFIX: &str = SystemKey::Relations.get_prefix();

impl system::SystemValue for Relations {}

/// The state of the actions that another one follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// One is undecided, its effect is pending or `unknown`, or its `writes_on_success` are not applied yet.
    Waiting,
    Failed(Cause),
}

impl Relations {
    pub(super) fn load(view: &mut dyn ItemView, id: &ActionId) -> Result<Self> {
        if !view.may_have_items(RELATIONS_PREFIX)? {
            return Ok(Self::default());
        }
        Ok(system::read_first_value(view, &id.build_key(RELATIONS_PREFIX))?.unwrap_or_default())
    }

    /// Writes nothing if these are stored already. Empty relations have no item.
    pub(super) fn store(&self, transaction: &mut dyn Transaction, id: &ActionId) -> Result<()> {
        match Self::load(transaction, id)? {
            stored if stored == *self => Ok(()),
            _ if self.is_empty() => system::delete_value(transaction, &id.build_key(RELATIONS_PREFIX)),
            _ => system::write_value(transaction, &id.build_key(RELATIONS_PREFIX), self),
        }
    }

    pub(super) fn delete(transaction: &mut dyn Transaction, id: &ActionId) -> Result<()> {
        Self::default().store(transaction, id)
    }

    /// Fails unless each dependency has a record, or `is_unrecorded_action` accepts its request id.
    pub fn check_dependency_ids(
        &self,
        view: &mut dyn ItemView,
        submitter: DeviceId,
        is_unrecorded_action: impl Fn(&str) -> bool,
    ) -> Result<()> {
        for request_id in self.depends_on.iter().filter(|request_id| !is_unrecorded_action(request_id)) {
            if get_record_or_hold(view, &ActionId::new(request_id, submitter))?.is_none() {
                return Err(Error::InvalidInput(format!(
                    "depends_on names {request_id:?}, but this submitter has no action with that request_id"
                )));
            }
        }
        Ok(())
    }
}

pub(super) fn check_dependencies(
    view: &mut dyn ItemView,
    submitter: DeviceId,
    depends_on: &[String],
) -> Result<Readiness> {
    let mut readiness = Readiness::Ready;
    for request_id in depends_on {
        let id = ActionId::new(request_id, submitter);
        let record = get_record(view, &id)?;
        // Only a report ends the `unknown` of a commit whose record a restore has lost.
        let record = if record.is_some() { record } else { find_reports(view, &id)?.filter(has_known_outcome) };
        let failure = match record.as_ref().map(ActionRecord::get_commit) {
            Some(None) => "was refused".to_owned(),
            Some(Some(Commit { outcome: Some(outcome), .. })) if outcome.is_void() => {
                format!("has the outcome {outcome}")
            }
            // Without an executor, only a report can apply its `writes_on_success`.
            Some(Some(commit)) if has_completed(view, &id, commit)? && !has_unapplied_success_writes(view, &id)? => {
                continue;
            }
            _ => {
                readiness = Readiness::Waiting;
                continue;
            }
        };
        return Ok(Readiness::Failed(Cause::new(Reason::DependencyFailed, format!("action {request_id:?} {failure}"))));
    }
    Ok(readiness)
}

fn has_known_outcome(record: &ActionRecord) -> bool {
    record.get_commit().and_then(|commit| commit.outcome).is_some_and(|outcome| outcome != Outcome::Unknown)
}

/// Reports whether the actions that follow `id` may proceed: it has no effect or has succeeded, and `view` shows its
/// `writes_on_success`.
fn has_completed(view: &mut dyn ItemView, id: &ActionId, commit: &Commit) -> Result<bool> {
    Ok(match commit.outcome {
        Some(Outcome::Succeeded) => !has_unapplied_success_writes(view, id)?,
        _ => commit.executor == Executor::None && !commit.is_void(),
    })
}

/// Checks the effects that precede that of `id` in `group`.
pub fn check_earlier_effects(view: &mut dyn ItemView, id: &ActionId, group: &GroupMembership) -> Result<Readiness> {
    for request_id in group.request_ids.iter().take_while(|request_id| **request_id != id.request_id) {
        let earlier_id = ActionId::new(request_id, id.device);
        match get_record(view, &earlier_id)?.as_ref().map(ActionRecord::get_commit) {
            Some(Some(commit)) if has_completed(view, &earlier_id, commit)? => {}
            Some(commit) if commit.is_none_or(Commit::is_void) => {
                return Ok(Readiness::Failed(build_stop_cause(request_id)));
            }
            _ => return Ok(Readiness::Waiting),
        }
    }
    Ok(Readiness::Ready)
}

/// Returns why the effect of `id` must not start although it had its turn: an action without an executor that it follows may
/// be reported as `failed` at any time.
pub(super) fn find_failed_relation(
    view: &mut dyn ItemView,
    id: &ActionId,
    relations: &Relations,
) -> Result<Option<Cause>> {
    let earlier_effects = relations.group.as_ref().map(|group| check_earlier_effects(view, id, group)).transpose()?;
    Ok(match (check_dependencies(view, id.device, &relations.depends_on)?, earlier_effects) {
        (Readiness::Failed(cause), _) | (_, Some(Readiness::Failed(cause))) => Some(cause),
        _ => None,
    })
}

fn build_stop_cause(request_id: &str) -> Cause {
    Cause::new(Reason::GroupFailed, format!("the earlier effect of action {request_id:?} has failed or was not run"))
}

/// The writes that do not make an action's reads stale, and that its own writes supersede.
#[derive(Default)]
pub(super) struct RelatedWrites {
    /// Those of its commit and its group.
    pub own: Vec<Version>,
    of_dependencies: Vec<Version>,
}

impl RelatedWrites {
    pub fn load(view: &mut dyn ItemView, submitter: DeviceId, relations: &Relations) -> Result<Self> {
        if relations.is_empty() {
            return Ok(Self::default());
        }
        let mut list_versions = |request_ids: &[String]| -> Result<Vec<Version>> {
            let mut versions = Vec::new();
            for request_id in request_ids {
                let id = ActionId::new(request_id, submitter);
                let Some(record) = get_record(view, &id)? else { continue };
                versions.extend(record.list_written_versions(view, &id)?);
            }
            Ok(versions)
        };
        let own = list_versions(relations.group.as_ref().map_or(&[], |group| &group.request_ids))?;
        Ok(Self { own, of_dependencies: list_versions(&relations.depends_on)? })
    }

    pub fn list_versions(&self) -> Vec<Version> {
        [&self.own[..], &self.of_dependencies].concat()
    }

    pub fn extend_bases(&self, view: &mut dyn ItemView, writes: &mut [PreparedWrite]) -> Result<()> {
        let versions = FxHashSet::from_iter(self.list_versions());
        for write in writes.iter_mut().filter(|_| !versions.is_empty()) {
            for live in view.get_versions(&write.key)?.versions {
                if versions.contains(&live.version) && !write.basis.supersedes.contains(&live.version) {
                    write.basis.supersedes.push(live.version);
                }
            }
        }
        Ok(())
    }
}

/// Acts on a known outcome: applies the action's `writes_on_success`, and starts or ends the next effects of its group.
/// What cannot be done in this step gets an entry in the hold index, which brings it back here.
pub(super) fn handle_outcome(context: &mut Context<'_>, id: &ActionId, record: &ActionRecord) -> Result<()> {
    resume_outcome(context, id, record, context.transaction.has_capacity())
}

/// As [`handle_outcome`]. `has_capacity` is from before the removal of the index entry, which may have filled the round.
pub(super) fn resume_outcome(
    context: &mut Context<'_>,
    id: &ActionId,
    record: &ActionRecord,
    has_capacity: bool,
) -> Result<()> {
    if !has_known_outcome(record) {
        return Ok(());
    }
    let mut relations = Relations::load(context.transaction, id)?;
    if record.get_commit().is_some_and(|commit| commit.executor == Executor::None && commit.is_void()) {
        relations.group = find_waiting_group(context.transaction, id)?;
    }
    if relations.is_empty() && !has_success_writes(context.transaction, id)? {
        return Ok(());
    }
    // A device's backlog has thousands of these. They write no item, so no report can change what remains to be done.
    let is_settled_by_device = relations.group.is_none()
        && record.decided_at_ms.is_none()
        && (record.get_commit().is_some_and(Commit::is_void)
            || !has_unapplied_success_writes(context.transaction, id)?);
    let condition = match find_suspension(context, id.device)? {
        // An entry rewrites the whole index, so even a full round settles these.
        _ if is_settled_by_device => None,
        Some(cause) => Some(Condition::for_suspension(&cause)?),
        None => (!has_capacity).then_some(Condition::Submitter),
    };
    let entry = condition.map(|condition| IndexEntry { condition, expires_at_ms: context.now_ms });
    hold::set_index_entry(context, id, entry)?;
    if entry.is_some() {
        return Ok(());
    }
    settle_success_writes(context, id, record)?;
    outbox::discard_waiting_effect(context, id)?;
    Relations::delete(context.transaction, id)?;
    relations.group.map_or(Ok(()), |group| advance_group(context, id.device, &group))
}

/// Returns the group of `id` if one of its effects waits for its start. An action without an executor has no stored relations.
fn find_waiting_group(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<GroupMembership>> {
    for waiting_id in HoldIndex::load(view)?.iter_ids().filter(|waiting_id| waiting_id.device == id.device) {
        if let Some(group) = Relations::load(view, waiting_id)?.group.filter(|group| group.contains(&id.request_id)) {
            return Ok(Some(group));
        }
    }
    Ok(None)
}

/// Lists the next webhook of `group` in the outbox, or ends the effects that follow a void one as `not_run`. A device
/// claims its next effect itself.
pub(super) fn advance_group(context: &mut Context<'_>, submitter: DeviceId, group: &GroupMembership) -> Result<()> {
    let (mut stop_cause, mut is_next) = (None, true);
    for request_id in &group.request_ids {
        let id = ActionId::new(request_id, submitter);
        let Some(record) = get_record(context.transaction, &id)? else { return Ok(()) };
        let Some(commit) = record.get_commit() else { continue };
        if has_completed(context.transaction, &id, commit)? {
            continue;
        } else if commit.is_void() {
            stop_cause.get_or_insert_with(|| build_stop_cause(request_id));
        } else if let Some(cause) = &stop_cause {
            if is_unstarted(context.transaction, &id, commit)? {
                outbox::discard_waiting_effect(context, &id)?;
                // Without its relations, its outcome does not lead here again.
                Relations::delete(context.transaction, &id)?;
                skip_unclaimed_effect(context, &id, record, cause.clone())?;
            }
        } else if std::mem::take(&mut is_next) && commit.is_pending() && outbox::is_waiting(context.transaction, &id)? {
            outbox::list_effect(context, &id, &record.kind)?;
            hold::set_index_entry(context, &id, None)?;
        }
    }
    Ok(())
}

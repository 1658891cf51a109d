//! The actions that wait at the gate.
//!
//! A held action has three parts: its record, an item with its content, and an entry in one small index that says
//! when to evaluate it again. A commit whose permit nobody has claimed keeps only the entry, until it expires.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, Cause, Decision, GateReply, Predecessors, Reason, Relations, Submission, Transition,
    get_lost_commit, get_record_or_hold, outbox,
    relations::{Readiness, check_dependencies},
    suspension::find_suspension,
    sync_wait::SyncWaits,
    write_record,
};
pub(super) use crate::model::hold_index::{Condition, IndexEntry};
pub use crate::model::hold_index::{HoldIndex, MAX_HELD_ACTIONS, MAX_HELD_PER_MEMBER};
use crate::{
    DeviceId, Position, Principal, Result, escrow, membership,
    model::{hold_index::INDEX_KEY, predecessors::MAX_PREDECESSORS, record::select_records},
    request::Context,
    system::{self, SystemKey},
    view::ItemView,
};

const CONTENT_PREFIX: &str = SystemKey::HeldContent.get_prefix();
/// Written when [`HoldIndex::get_next_schedule_ms`] becomes earlier. It starts with [`outbox::OUTBOX_KEY`], so that it adds the
/// household to its shard's index of outboxes, which a new leader reads.
pub const SCHEDULE_MARKER_KEY: &str = "\0outbox/schedule";

/// What the gate needs to decide an action without its submitter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Content {
    pub principal: Principal,
    pub submission: Submission,
}

impl system::SystemValue for Content {}

impl HoldIndex {
    /// Returns the actions whose condition may have ended, each with whether its deadline has passed.
    pub fn list_due_actions(&self, context: &mut Context<'_>) -> Result<Vec<(ActionId, bool)>> {
        let (waits, is_outbox_full) = (SyncWaits::load(context.transaction)?, outbox::is_full(context.transaction)?);
        let (mut suspensions, mut due) = (BTreeMap::new(), Vec::new());
        for (id, entry) in &self.0 {
            let is_overdue = entry.get_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= context.now_ms);
            let has_ended = match entry.condition {
                Condition::Suspension { .. } => {
                    if let Entry::Vacant(slot) = suspensions.entry(id.device) {
                        let cause = find_suspension(context, id.device)?;
                        slot.insert(cause.as_ref().map(Condition::for_suspension).transpose()?);
                    }
                    suspensions[&id.device] != Some(entry.condition)
                }
                Condition::Devices { awaited_count } => waits.count_awaited_devices(id) != awaited_count,
                Condition::Recall { .. } => true,
                Condition::OutboxRoom => !is_outbox_full,
                Condition::Approval { is_due, .. } => is_due,
                Condition::Dependencies => {
                    let depends_on = Relations::load(context.transaction, id)?.depends_on;
                    check_dependencies(context.transaction, id.device, &depends_on)? != Readiness::Waiting
                }
                Condition::Submitter | Condition::Group | Condition::Schedule { .. } => false,
            };
            due.extend((is_overdue || has_ended).then(|| (id.clone(), is_overdue)));
        }
        Ok(due)
    }

    /// Reports whether the gate decides the held action `id` by itself, and `view` shows no reason to do so by `now_ms`.
    /// A further request of the submitter would then change nothing.
    pub fn is_waiting_at_gate(
        &self,
        view: &mut dyn ItemView,
        id: &ActionId,
        now_ms: i64,
        has_unfinished_dependency: bool,
    ) -> Result<bool> {
        let Some(entry) = self.get_entry(id).filter(|entry| entry.get_deadline_ms() > Some(now_ms)) else {
            return Ok(false);
        };
        let is_waiting = match entry.condition {
            Condition::Suspension { .. } | Condition::Recall { .. } | Condition::Submitter => false,
            Condition::Approval { is_due, .. } => !is_due,
            Condition::Dependencies => has_unfinished_dependency,
            Condition::Devices { .. } | Condition::OutboxRoom | Condition::Group | Condition::Schedule { .. } => true,
        };
        Ok(is_waiting && !view.get_versions(&id.build_key(CONTENT_PREFIX))?.is_absent())
    }
}

/// Returns how many more actions the gate can hold, as `view` shows it.
pub fn count_free_hold_slots(view: &mut dyn ItemView) -> Result<usize> {
    HoldIndex::load(view)?.count_free_slots(view, Condition::Submitter)
}

/// As [`count_free_hold_slots`], for the actions of `member` that need an approval.
pub fn count_free_approval_slots(view: &mut dyn ItemView, member: &str) -> Result<usize> {
    HoldIndex::load(view)?.count_free_slots(view, Condition::for_approval(member)?)
}

/// As [`count_free_hold_slots`], for the actions of `member` that wait for their `not_before`.
pub fn count_free_schedule_slots(view: &mut dyn ItemView, member: &str) -> Result<usize> {
    HoldIndex::load(view)?.count_free_slots(view, Condition::for_schedule(member, 0)?)
}

/// Returns the position of the last change of the policy or removal of a device. Either may decide an action without a slot.
pub fn find_last_rule_position(view: &mut dyn ItemView) -> Result<Position> {
    let mut position = view.get_versions(super::POLICY_KEY)?.versions.iter().filter_map(|live| live.position).max();
    for device in membership::list_removed_devices(view)? {
        position = position.max(membership::find_removal_position(view, device)?);
    }
    Ok(position.unwrap_or(0))
}

/// What the actions in `depends_on` mean for a dependent that has no slot at the gate. The state of several is the greatest of theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DependencyState {
    Succeeded,
    /// The gate has each, and one is unfinished.
    Unfinished,
    /// The gate lacks one. The dependent gets no slot, because that action may need it to commit.
    Missing,
    /// One was refused or has failed.
    Failed,
}

pub fn get_dependency_state(
    view: &mut dyn ItemView,
    submitter: DeviceId,
    depends_on: &[String],
) -> Result<DependencyState> {
    match check_dependencies(view, submitter, depends_on)? {
        Readiness::Ready => return Ok(DependencyState::Succeeded),
        Readiness::Failed(_) => return Ok(DependencyState::Failed),
        Readiness::Waiting => {}
    }
    for id in depends_on.iter().map(|request_id| ActionId::new(request_id, submitter)) {
        if get_record_or_hold(view, &id)?.is_none() && get_lost_commit(view, &id)?.is_none() {
            return Ok(DependencyState::Missing);
        }
    }
    Ok(DependencyState::Unfinished)
}

/// As [`build_full_approvals_cause`], for [`DependencyState::Unfinished`].
pub fn build_full_dependents_cause() -> Cause {
    Cause::new(Reason::QueueFull, "the gate holds as many actions as it can, and an action in depends_on is unfinished")
}

/// As [`build_full_approvals_cause`], for [`DependencyState::Missing`].
pub fn build_missing_dependency_cause() -> Cause {
    Cause::new(Reason::Dependency, "the gate does not have every action in depends_on yet")
}

/// A device compares a cause with this one, because a full gate has the same reason.
pub fn build_full_approvals_cause() -> Cause {
    Cause::new(Reason::QueueFull, format!("a member may have {MAX_HELD_PER_MEMBER} actions that wait for an approval"))
}

/// As [`build_full_approvals_cause`].
pub fn build_full_schedules_cause() -> Cause {
    Cause::new(
        Reason::QueueFull,
        format!("a member may have {MAX_HELD_PER_MEMBER} actions that wait for their not_before"),
    )
}

/// An action that the gate is about to hold.
pub(super) struct PlannedHold<'a> {
    pub id: &'a ActionId,
    /// `None` for a cancellation, and for an action that has an index entry.
    pub submission: Option<&'a Submission>,
    pub cause: &'a Cause,
    pub condition: Condition,
}

/// Returns the answer if the gate cannot hold all of `holds`. Its cause names the limit that has no room.
pub(super) fn find_full_reply(view: &mut dyn ItemView, holds: &[PlannedHold<'_>]) -> Result<Option<GateReply>> {
    let Some((cause, slot_count)) = find_full_cause(view, holds)? else { return Ok(None) };
    Ok(Some(GateReply::Full { cause, position: view.get_knowledge()?.cursor.position, slot_count }))
}

/// Also returns the number of slots that are needed.
fn find_full_cause(view: &mut dyn ItemView, holds: &[PlannedHold<'_>]) -> Result<Option<(Cause, usize)>> {
    let index = HoldIndex::load(view)?;
    let holds = Vec::from_iter(holds.iter().filter(|hold| index.get_entry(hold.id).is_none()));
    let has_dependent = holds.iter().any(|hold| hold.condition == Condition::Dependencies);
    // A suspension and a schedule precede the check of the dependencies, and their entries outlast them.
    for hold in &holds {
        if let Some(submission) = hold.submission
            && get_dependency_state(view, hold.id.device, &submission.extension.relations.depends_on)?
                == DependencyState::Missing
        {
            let slot_count = holds.iter().filter(|hold| hold.condition.get_member_limit().is_none()).count();
            return Ok(Some((build_missing_dependency_cause(), slot_count)));
        }
    }
    let Some((condition, slot_count)) = find_full_limit(view, &index, holds.iter().map(|hold| hold.condition))? else {
        return Ok(None);
    };
    // The end of these conditions lets an action commit without a slot.
    let is_temporary = |hold: &&&PlannedHold<'_>| {
        matches!(hold.condition, Condition::Suspension { .. } | Condition::Recall { .. } | Condition::OutboxRoom)
    };
    let cause = match condition {
        Condition::Approval { .. } => build_full_approvals_cause(),
        Condition::Schedule { .. } => build_full_schedules_cause(),
        _ if has_dependent => build_full_dependents_cause(),
        _ => holds.iter().find(is_temporary).map_or_else(super::build_full_gate_cause, |hold| hold.cause.clone()),
    };
    Ok(Some((cause, slot_count)))
}

/// Returns one of `conditions` whose limit has no room for a new entry with each of them, and the number of those.
pub(super) fn find_full_limit(
    view: &mut dyn ItemView,
    index: &HoldIndex,
    conditions: impl Iterator<Item = Condition>,
) -> Result<Option<(Condition, usize)>> {
    let mut needs = BTreeMap::new();
    for condition in conditions {
        needs.entry(condition.get_member_limit()).or_insert((condition, 0)).1 += 1;
    }
    // The members' limits precede the household's.
    for (condition, count) in needs.into_values().rev() {
        if count > index.count_free_slots(view, condition)? {
            return Ok(Some((condition, count)));
        }
    }
    Ok(None)
}

/// Adds, replaces or with `None` removes the index entry of `id`. Writes nothing if nothing changes. The record of
/// `id` must be up to date, because the shares follow its held amount.
pub(super) fn set_index_entry(context: &mut Context<'_>, id: &ActionId, entry: Option<IndexEntry>) -> Result<()> {
    set_index_entries(context, [(id, entry)])
}

/// As [`set_index_entry`] for each of `entries`, in one write.
pub(super) fn set_index_entries<'a>(
    context: &mut Context<'_>,
    entries: impl IntoIterator<Item = (&'a ActionId, Option<IndexEntry>)>,
) -> Result<()> {
    let (mut index, mut has_changed, mut has_changed_amounts) = (HoldIndex::load(context.transaction)?, false, false);
    let previous_schedule_ms = index.get_next_schedule_ms();
    for (id, entry) in entries {
        let [held_before, holds_now] =
            [index.get_entry(id), entry].map(|entry| entry.is_some_and(|entry| entry.condition.holds_amount()));
        match (index.0.iter().position(|(known, _)| known == id), entry) {
            (Some(offset), Some(entry)) if index.0[offset].1 != entry => index.0[offset].1 = entry,
            (Some(offset), None) => drop(index.0.remove(offset)),
            (None, Some(entry)) => index.0.push((id.clone(), entry)),
            _ => continue,
        }
        (has_changed, has_changed_amounts) = (true, has_changed_amounts || held_before != holds_now);
    }
    if has_changed {
        system::write_value(context.transaction, INDEX_KEY, &index)?;
    }
    mark_schedule(context, &index, previous_schedule_ms)?;
    if has_changed_amounts { escrow::reconcile_ledgers(context, None) } else { Ok(()) }
}

/// Tells the server of the next schedule of `index`, unless it activates the household by then, at `known_ms`.
fn mark_schedule(context: &mut Context<'_>, index: &HoldIndex, known_ms: Option<i64>) -> Result<()> {
    let next_ms = index.get_next_schedule_ms().filter(|next_ms| known_ms.is_none_or(|known_ms| *next_ms < known_ms));
    next_ms.map_or(Ok(()), |next_ms| system::write_value(context.transaction, SCHEDULE_MARKER_KEY, &next_ms))
}

/// Makes the gate evaluate the actions that wait for an approval again, because the policy or a verdict may have changed.
pub(super) fn mark_approvals_due(context: &mut Context<'_>) -> Result<()> {
    let (mut index, mut has_changed) = (HoldIndex::load(context.transaction)?, false);
    index.0.iter_mut().for_each(|(_, entry)| has_changed |= entry.condition.mark_approval_due());
    if has_changed { system::write_value(context.transaction, INDEX_KEY, &index) } else { Ok(()) }
}

/// Gives the held `record` this `cause`, and writes it unless it is stored so.
pub(super) fn store_cause(
    context: &mut Context<'_>,
    id: &ActionId,
    record: &mut ActionRecord,
    cause: Cause,
) -> Result<()> {
    record.decision.apply(Transition::Hold(cause))?;
    if get_record_or_hold(context.transaction, id)?.as_ref() != Some(record) {
        write_record(context.transaction, id, record)?;
    }
    Ok(())
}

/// Gives an index entry, which is due at once, to each held record that has none or waits for its submitter. A restore and
/// a damaged store can together lose a decision and keep its change of the entry.
pub(super) fn index_orphaned_holds(context: &mut Context<'_>) -> Result<()> {
    mark_approvals_due(context)?;
    let mut index = HoldIndex::load(context.transaction)?;
    mark_schedule(context, &index, None)?;
    let is_orphan = |id: &ActionId| index.get_entry(id).is_none_or(|entry| entry.condition == Condition::Submitter);
    let orphans = select_records(context.transaction, |id, record| record.is_held() && is_orphan(id))?;
    if orphans.is_empty() {
        return Ok(());
    }
    for (id, record) in orphans {
        if let Decision::Held(hold) = record.decision {
            let condition = Condition::for_suspension(&hold.cause)?;
            index.0.retain(|(known, _)| *known != id);
            index.0.push((id, IndexEntry { condition, expires_at_ms: hold.expires_at_ms }));
        }
    }
    system::write_value(context.transaction, INDEX_KEY, &index)
}

/// The cause of a hold whose content a restore and damage have lost.
pub fn build_missing_content_cause() -> Cause {
    Cause::new(Reason::NeedsGate, "the gate lacks the action's content; submit it again")
}

/// Returns the submission that the gate holds. Its payload is present only for the cloud executor or an approval.
pub fn get_held_submission(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Submission>> {
    Ok(get_content(view, id)?.map(|content| content.submission))
}

pub(super) fn get_content(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Content>> {
    system::read_first_value(view, &id.build_key(CONTENT_PREFIX))
}

/// Stores the `content` of an action that waits for `condition`, unless `id` has it already, with any payload.
pub(super) fn store_content(
    context: &mut Context<'_>,
    id: &ActionId,
    content: &Content,
    condition: Condition,
) -> Result<()> {
    let (key, extension) = (id.build_key(CONTENT_PREFIX), &content.submission.extension);
    let is_missing = match extension.expects_approval {
        true => {
            get_content(context.transaction, id)?.is_none_or(|stored| !stored.submission.extension.expects_approval)
        }
        false => context.transaction.get_item(&key)?.is_absent(),
    };
    if is_missing {
        if !content.principal.has_store() && context.transaction.get_versions(&key)?.is_absent() {
            find_held_predecessors(context.transaction, id, &content.submission)?.store(context.transaction, id)?;
        }
        system::write_value(context.transaction, &key, content)?;
    }
    if condition == Condition::Dependencies { extension.relations.store(context.transaction, id) } else { Ok(()) }
}

/// Returns the other held actions of the submitter of `id` that write a key of `submission`. A device lists those itself.
fn find_held_predecessors(view: &mut dyn ItemView, id: &ActionId, submission: &Submission) -> Result<Predecessors> {
    let mut free_counts = BTreeMap::from_iter(submission.iter_writes().map(|write| (&write.key, MAX_PREDECESSORS)));
    let mut predecessors = Predecessors::default();
    for (held_id, _) in HoldIndex::load(view)?.0.iter().rev().filter(|(held, _)| held.device == id.device && held != id)
    {
        if free_counts.is_empty() {
            break;
        }
        let Some(held) = get_held_submission(view, held_id)? else { continue };
        let mut is_predecessor = false;
        for write in held.iter_writes() {
            if let Some(free_count) = free_counts.get_mut(&write.key) {
                (*free_count, is_predecessor) = (*free_count - 1, true);
                if *free_count == 0 {
                    free_counts.remove(&write.key);
                }
            }
        }
        predecessors.0.extend(is_predecessor.then_some((held.request_id, held.content_hash)));
    }
    Ok(predecessors)
}

pub(super) fn delete_content(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let key = id.build_key(CONTENT_PREFIX);
    if !context.transaction.get_item(&key)?.is_absent() {
        system::delete_value(context.transaction, &key)?;
    }
    Ok(())
}

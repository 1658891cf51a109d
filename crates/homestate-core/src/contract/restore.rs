//! What a cloud restore and a device's removal do to actions. [`crate::restore`] decides when a hold begins and ends.

mod deferred_overwrites;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use self::deferred_overwrites::{apply_deferred_overwrites, has_deferred_overwrites};
use super::{
    ACTION_PREFIX, ActionId, ActionRecord, Cause, Commit, Consistency, Executor, Outcome, Predecessors, Process,
    Reason, Submission, WriteId, get_record,
    hold::index_orphaned_holds,
    outbox,
    outcome::{apply_while_room, credit_actions, note_recorded_spend, record_outcome},
    success_writes::{apply_success_writes, has_success_writes, retire_replaced_writes, store_success_writes},
    sync_wait::{Subject, refuse_waiting_action, update_sync_waits},
    write_record,
};
use crate::{
    Cursor, DeviceId, Position, Result, escrow,
    item::{Item, PreparedWrite},
    model::{
        idempotency::{build_idempotency_key, take_idempotency_key},
        record::{apply_submitted_writes, find_records},
        trail::{ListedVersions, Trail, TrailHeader},
    },
    request::Context,
    restore::{self, RestoreId},
    system::{self, SystemKey},
    token::SelectorSet,
    view::{ItemView, Transaction},
};

pub(super) const REPORTED_WRITES_PREFIX: &str = SystemKey::ReportedWrites.get_prefix();
const SETTLEMENT_KEY: &str = SystemKey::Settlement.get_key();

/// The writes of a commit, from a submitter that received the decision and not the log.
#[derive(Serialize, Deserialize)]
struct ReportedWrites {
    id: ActionId,
    cursor: Cursor,
    writes: Vec<PreparedWrite>,
}

impl system::SystemValue for ReportedWrites {}

/// Exists while the outcomes and credits that follow the restore `id` take further rounds.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Settlement {
    id: RestoreId,
    ends_effects: bool,
}

impl system::SystemValue for Settlement {}

/// Ends the hold. Pending effects become `unknown`, because the lost log may have started them.
pub(super) fn finish_restore(context: &mut Context<'_>) -> Result<()> {
    outbox::abandon_effects(context, None)?;
    merge_reports(context, true)?;
    update_sync_waits(context, |_, _| Ok(()))
}

/// Derives the commits' writes and the ledgers from the union of the restored log and the reports. It is idempotent.
pub(super) fn merge_reports(context: &mut Context<'_>, ends_effects: bool) -> Result<()> {
    let has_due_effects = ends_effects && !end_gated_effects(context)?;
    apply_reported_writes(context)?;
    index_orphaned_holds(context)?;
    for (id, record) in find_records(context.transaction, |_, commit| commit.class == Consistency::Escrow)? {
        note_recorded_spend(context.transaction, &id, &record)?;
    }
    escrow::rebuild_ledgers(context)?;
    if credit_actions(context)? && !has_due_effects {
        return Ok(());
    }
    let settlement = Settlement { id: restore::get_restore_id(context.transaction)?, ends_effects: has_due_effects };
    let stored = system::read_value(context.transaction, SETTLEMENT_KEY, Settlement::max)?;
    system::write_value(context.transaction, SETTLEMENT_KEY, &stored.into_iter().fold(settlement, Settlement::max))
}

pub fn has_due_settlement(view: &mut dyn ItemView) -> Result<bool> {
    Ok(!view.get_item(SETTLEMENT_KEY)?.is_absent())
}

/// Continues the outcomes and credits for which [`merge_reports`] had no room.
pub fn continue_settlement(context: &mut Context<'_>) -> Result<()> {
    let Some(settlement) = system::read_value(context.transaction, SETTLEMENT_KEY, Settlement::max)? else {
        return Ok(());
    };
    // The end of a later restore's hold takes every step again.
    let is_complete = settlement.id != restore::get_restore_id(context.transaction)?
        || ((!settlement.ends_effects || end_gated_effects(context)?) && credit_actions(context)?);
    if is_complete { system::delete_value(context.transaction, SETTLEMENT_KEY) } else { Ok(()) }
}

/// Records `unknown` for the pending effects of gated commits. Returns whether the transaction had room for all.
fn end_gated_effects(context: &mut Context<'_>) -> Result<bool> {
    let pending = find_records(context.transaction, |_, commit| {
        commit.outcome.is_none() && commit.class == Consistency::Gated && commit.executor != Executor::None
    })?;
    apply_while_room(context, pending, |context, (id, record)| {
        record_outcome(context.transaction, &id, record, Outcome::Unknown.into()).map(drop)
    })
}

/// Charges what arrived while the time may have been behind. What the transaction has no room for stays due.
pub fn apply_deferred_charges(context: &mut Context<'_>) -> Result<()> {
    let Some(deferral) = escrow::get_deferral(context.transaction)?.filter(|_| !context.is_clock_unconfirmed) else {
        return Ok(());
    };
    // The end of a restore hold takes the same steps.
    if restore::get_awaited_devices(context.transaction)?.is_none() {
        match deferral {
            escrow::Deferral::Charges => escrow::reconcile_ledgers(context, None)?,
            escrow::Deferral::Rebuild => escrow::rebuild_ledgers(context)?,
        }
        update_sync_waits(context, |_, _| Ok(()))?;
        if !credit_actions(context)? {
            return Ok(());
        }
    }
    escrow::delete_deferral(context)
}

fn has_lost_writes(transaction: &mut dyn Transaction, commit: &Commit) -> Result<bool> {
    commit.writes.map_or(Ok(false), |(last, _)| Ok(transaction.get_highest_sequence(last.actor)? < last.sequence))
}

/// Reports whether the writes of the commit `id` are reported, and wait for the end of a restore hold.
pub fn has_reported_writes(transaction: &mut dyn Transaction, id: &ActionId) -> Result<bool> {
    Ok(transaction.may_have_items(REPORTED_WRITES_PREFIX)?
        && !transaction.get_item(&id.build_key(REPORTED_WRITES_PREFIX))?.is_absent())
}

/// Lists the items of [`ReportedWrites`] in the order of their commits, because one may supersede an earlier one.
fn list_reported_writes(view: &mut dyn ItemView) -> Result<Vec<Item>> {
    let mut items = Vec::new();
    for item in view.list_items(REPORTED_WRITES_PREFIX, None, usize::MAX)? {
        let reported: Option<ReportedWrites> = system::decode_item(&item, |first, _| first)?;
        let record = reported.map_or(Ok(None), |reported| get_record(view, &reported.id))?;
        items.push((record.map(|record| (record.decided_at_ms, record.position)), item));
    }
    items.sort_by_key(|(decided_at, _)| *decided_at);
    Ok(items.into_iter().map(|(_, item)| item).collect())
}

/// Applies the reported writes whose originals no store had. They take new versions, so this waits for the end of the
/// hold, until which the originals may return. Then it applies the [`deferred_overwrites`]. Those that the transaction has no
/// room for stay due.
pub fn apply_reported_writes(context: &mut Context<'_>) -> Result<()> {
    let transaction = &mut *context.transaction;
    if restore::get_awaited_devices(transaction)?.is_some() {
        return Ok(());
    }
    for item in list_reported_writes(transaction)? {
        if !transaction.has_capacity() {
            break;
        }
        if let Some(ReportedWrites { id, cursor, mut writes }) = system::decode_item(&item, |first, _| first)?
            && let Some(mut record) = get_record(transaction, &id)?
            && let Some(commit) = record.get_commit_mut()
            && has_lost_writes(transaction, commit)?
        {
            Predecessors::extend_bases(transaction, &id, &mut writes)?;
            transaction.set_author(id.device);
            let keys = Vec::from_iter(writes.iter().map(|write| write.key.clone()).enumerate());
            let lost_writes =
                std::mem::replace(&mut commit.writes, apply_submitted_writes(transaction, cursor, writes)?);
            commit.rewrite_count += 1;
            transaction.set_author(context.principal.device);
            retire_replaced_writes(transaction, &id, commit, keys)?;
            record.details.earlier_writes.extend(lost_writes);
            write_record(transaction, &id, &record)?;
            Predecessors::delete(transaction, &id)?;
        }
        system::delete_value(transaction, &item.key)?;
    }
    apply_deferred_overwrites(transaction)
}

pub fn has_due_reported_writes(transaction: &mut dyn Transaction) -> Result<bool> {
    Ok((!transaction.list_items(REPORTED_WRITES_PREFIX, None, 1)?.is_empty() || has_deferred_overwrites(transaction)?)
        && restore::get_awaited_devices(transaction)?.is_none())
}

/// Writes the parts of a gate decision that the submitter knows from the reply and that its log lacks, and returns
/// whether there were any. It is harmless if no restore has lost them.
pub fn restore_decision(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    submission: &Submission,
    record: &ActionRecord,
    (member, submitted_at_ms): (&str, i64),
) -> Result<bool> {
    // The gate writes no trail for an action of which it has received only the cancellation.
    let lacks_trail = record.get_commit().is_none() && record.details.trail.is_none();
    let mut has_written = lacks_trail || get_record(transaction, id)?.as_ref() != Some(record);
    if has_written {
        let mut record = record.clone();
        // The reply had no trail, and the policy of that time is unknown.
        if record.details.trail.is_none() {
            let header = TrailHeader::new(submission, member, submitted_at_ms);
            let listed = ListedVersions::collect(transaction, &submission.reads)?;
            record.details.trail = Some(Trail::new(header, submission, None, false, &listed)?);
            super::erasure::clear_refusal(transaction, &submission.reads, &mut record)?;
        }
        write_record(transaction, id, &record)?;
    }
    let Some(commit) = record.get_commit() else { return Ok(has_written) };
    // Another device may report the success, and only the authority applies the writes then.
    if !submission.extension.writes_on_success.is_empty()
        && !commit.is_void()
        && (has_written || commit.outcome != Some(Outcome::Succeeded))
        && !has_success_writes(transaction, id)?
    {
        has_written = true;
        store_success_writes(transaction, id, submission)?;
    } else if commit.outcome == Some(Outcome::Succeeded)
        && commit.executor != Executor::Cloud
        && !submission.extension.writes_on_success.is_empty()
        && !has_success_writes(transaction, id)?
        && WriteId::for_success(&id.request_id).find_versions(transaction, id.device)?.is_none()
    {
        // The authority has received that report without the writes.
        has_written = true;
        apply_success_writes(transaction, id, record, Some(submission))?;
    }
    if has_lost_writes(transaction, commit)? {
        let reported = ReportedWrites { id: id.clone(), cursor: submission.cursor, writes: submission.writes.clone() };
        system::write_value(transaction, &id.build_key(REPORTED_WRITES_PREFIX), &reported)?;
        has_written = true;
    }
    // A failed commit is named too, because a later report may overturn its failure.
    if let Some(key) = build_idempotency_key(submission)? {
        has_written |= take_idempotency_key(transaction, key, id)?;
    }
    Ok(has_written)
}

/// Cancels the pending actions of a removed device. Its shares stay reserved.
pub(super) fn handle_removal(context: &mut Context<'_>, device: DeviceId) -> Result<()> {
    update_sync_waits(context, |context, waits| {
        waits.remove_device(device, |_, _| true);
        let is_own = |subject: &Subject| matches!(subject, Subject::Action(action) if action.id.device == device);
        waits.remove_subjects(is_own).into_iter().try_for_each(|subject| match subject {
            Subject::Action(action) => refuse_waiting_action(context, action, build_removal_cause()),
            _ => Ok(()),
        })
    })?;
    outbox::abandon_effects(context, Some(device))?;
    escrow::reconcile_ledgers(context, None)
}

/// The refusal of every undecided action of a removed device.
pub fn build_removal_cause() -> Cause {
    Cause::new(Reason::Cancelled, "the device was removed from the household")
}

/// Ends the pending effects of the stores that this one has replaced, and those that a restore made it forget:
/// those whose record changed after `position`, and whose request id `is_tracked` rejects.
///
/// The gate may commit a request of a replaced store after the replacement. That store has no record until it
/// synchronizes again, and without one its effect ends once it was decided before `expired_before_ms`.
/// Returns whether any effect has ended, and whether one awaits that time.
pub fn abandon_forgotten_effects(
    transaction: &mut dyn Transaction,
    (device, current): (DeviceId, Process),
    position: Position,
    expired_before_ms: i64,
    is_tracked: impl Fn(&str) -> bool,
) -> Result<(bool, bool)> {
    let (selectors, mut ids) = (SelectorSet { prefixes: vec![ACTION_PREFIX], ..Default::default() }, BTreeSet::new());
    transaction.scan_changes(position, &selectors, &mut |key, _, _| {
        ids.extend(ActionId::parse_key(key).filter(|id| id.device == device && !is_tracked(&id.request_id)));
    })?;
    let replacement_position = super::copies::find_replacement_position(transaction, device, current.holder)?;
    let (mut has_abandoned, mut has_deferred) = (false, false);
    for id in ids {
        let Some(record) = get_record(transaction, &id)? else { continue };
        let pending = record.get_commit().filter(|commit| commit.outcome.is_none());
        let Some(Process { holder, .. }) = pending.and_then(|commit| commit.process) else { continue };
        // Its own holder includes `current`, because the authority may revert the report that ended one of its effects.
        if holder != current.holder && Some(record.position) > replacement_position {
            if super::copies::has_store_record(transaction, device, holder)? {
                continue;
            }
            if record.decided_at_ms >= Some(expired_before_ms) {
                has_deferred = true;
                continue;
            }
        }
        record_outcome(transaction, &id, record, Outcome::Unknown.into())?;
        has_abandoned = true;
    }
    Ok((has_abandoned, has_deferred))
}

pub(super) fn mark_effects_unknown(
    transaction: &mut dyn Transaction,
    filter: impl Fn(&ActionId, &Commit) -> bool,
) -> Result<()> {
    let pending = find_records(transaction, |id, commit| commit.outcome.is_none() && filter(id, commit))?;
    pending
        .into_iter()
        .try_for_each(|(id, record)| record_outcome(transaction, &id, record, Outcome::Unknown.into()).map(drop))
}

impl ActionId {
    /// Reports whether two consecutive writes of a device end one action's writes and start another's.
    pub fn is_action_boundary(previous_key: &str, key: &str) -> bool {
        let last_prefixes =
            [super::ACTION_PREFIX, REPORTED_WRITES_PREFIX, crate::model::idempotency::IDEMPOTENCY_PREFIX];
        key.starts_with(super::ACTION_PREFIX) && last_prefixes.iter().any(|prefix| previous_key.starts_with(prefix))
    }
}

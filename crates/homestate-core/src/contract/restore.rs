//! The hold after a cloud restore, and the end of a removed device's pending work.
//!
//! A restored cloud may have lost decisions, debits and grants that devices still hold. Until every
//! device has uploaded them, the gate decides nothing and no ledger is written.

use std::collections::BTreeSet;

use super::{
    ACTION_PREFIX, ActionId, ActionRecord, Cause, Commit, Consistency, Executor, Outcome, Process, Reason, Submission,
    barrier::{Subject, awaits_uploads, refuse_waiting_action, select_devices, update_barriers},
    gate::build_idempotency_key,
    get_record, outbox,
    outcome::{credit_action, record_outcome},
    record::{apply_submitted_writes, find_records},
    write_record,
};
use crate::{
    DeviceId, Position, Result, escrow,
    item::{Basis, PreparedWrite},
    membership::list_devices,
    request::Context,
    system,
    token::SelectorSet,
    view::Transaction,
};

/// Starts or extends the hold. `witness` is the device whose cursor showed the loss.
pub(super) fn hold_for_restore(context: &mut Context<'_>, witness: Option<DeviceId>) -> Result<()> {
    update_barriers(context, |context, barriers| {
        let awaited = barriers.get_restore_devices();
        let only_device = match witness {
            Some(device) if awaited.as_ref().is_some_and(|awaited| awaited.contains(&device)) => return Ok(()),
            // The other devices have already answered for this restore, or were excused.
            Some(device) if barriers.excused_devices.remove(&device) || awaited.is_some() => Some(device),
            _ => {
                barriers.excused_devices.clear();
                None
            }
        };
        let enrolled = list_devices(context.transaction)?;
        let devices = select_devices(&enrolled, |record| only_device.is_none_or(|device| device == record.device));
        barriers.open_barrier(context.now_ms, Subject::Restore, devices);
        Ok(())
    })?;
    outbox::abandon_effects(context, None)
}

pub(super) fn override_hold(context: &mut Context<'_>) -> Result<()> {
    update_barriers(context, |_, barriers| {
        for device in barriers.get_restore_devices().unwrap_or_default() {
            barriers.remove_device(device, |_, subject| subject.is_restore_hold());
            barriers.excused_devices.insert(device);
        }
        Ok(())
    })
}

/// Rebuilds the ledgers from what the devices uploaded. Pending effects become `unknown`.
pub(super) fn finish_restore(context: &mut Context<'_>) -> Result<()> {
    outbox::abandon_effects(context, None)?;
    mark_effects_unknown(context.transaction, |_, commit| {
        commit.class == Consistency::Gated && commit.executor != Executor::None
    })?;
    escrow::rebuild_ledgers(context)?;
    let reduced = find_records(context.transaction, |_, commit| {
        commit.charge.as_ref().is_some_and(|charge| commit.get_net_charge() != Some(charge.spend.amount))
    })?;
    reduced.iter().try_for_each(|(id, _)| credit_action(context, id))
}

fn has_lost_writes(transaction: &mut dyn Transaction, commit: &Commit) -> Result<bool> {
    commit.writes.map_or(Ok(false), |(last, _)| Ok(transaction.get_highest_sequence(last.actor)? < last.sequence))
}

pub(super) fn list_submitters_of_lost_writes(context: &mut Context<'_>) -> Result<BTreeSet<DeviceId>> {
    let mut submitters = BTreeSet::new();
    for (id, record) in find_records(context.transaction, |_, commit| commit.writes.is_some())? {
        if has_lost_writes(context.transaction, record.get_commit().expect("only commits are found"))? {
            submitters.insert(id.device);
        }
    }
    Ok(select_devices(&list_devices(context.transaction)?, |record| submitters.contains(&record.device)))
}

/// The result of [`restore_decision`].
pub struct Restoration {
    pub has_written: bool,
    /// False while another device may still upload the commit's writes.
    pub is_complete: bool,
}

/// Writes the parts of a gate decision that the submitter's log should show by now and does not,
/// because a restore lost them before the submitter downloaded them.
pub fn restore_decision(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    submission: &Submission,
    record: &ActionRecord,
) -> Result<Restoration> {
    let (mut record, mut is_complete) = (record.clone(), true);
    let mut has_written = get_record(transaction, id)?.is_none();
    if let Some(commit) = record.get_commit_mut() {
        // Writing them again takes new versions, so it must not happen if the originals return.
        if has_lost_writes(transaction, commit)? {
            is_complete = !awaits_uploads(transaction)?;
            if is_complete {
                (commit.writes, has_written) =
                    (apply_submitted_writes(transaction, submission.cursor, submission.writes.clone())?, true);
            }
        }
        if let Some(key) = build_idempotency_key(submission)?.filter(|_| !commit.is_void()) {
            has_written |= restore_idempotency_key(transaction, key, id)?;
        }
    }
    if has_written {
        write_record(transaction, id, &record)?;
    }
    Ok(Restoration { has_written, is_complete })
}

/// Makes `key` name the action `id`, and returns whether that took a write. It may still name an earlier action that
/// failed. No version is superseded, because the gate considers every action that the key names.
fn restore_idempotency_key(transaction: &mut dyn Transaction, key: String, id: &ActionId) -> Result<bool> {
    let value = system::encode_value(id)?;
    let is_missing = transaction.get_item(&key)?.iter_values().all(|known| *known != value);
    if is_missing {
        transaction.write(PreparedWrite { key, value: Some(value), basis: Basis::default() })?;
    }
    Ok(is_missing)
}

/// Cancels the pending actions of a removed device. Its shares stay reserved.
pub(super) fn handle_removal(context: &mut Context<'_>, device: DeviceId) -> Result<()> {
    update_barriers(context, |context, barriers| {
        barriers.remove_device(device, |_, _| true);
        let is_own = |subject: &Subject| matches!(subject, Subject::Action(action) if action.id.device == device);
        barriers.remove_subjects(is_own).into_iter().try_for_each(|subject| match subject {
            Subject::Action(action) => refuse_waiting_action(context, action, build_removal_cause()),
            _ => Ok(()),
        })
    })?;
    outbox::abandon_effects(context, Some(device))?;
    mark_effects_unknown(context.transaction, |id, commit| id.device == device && commit.executor == Executor::Device)?;
    escrow::reconcile_ledgers(context, None)
}

/// The refusal of every undecided action of a removed device.
pub fn build_removal_cause() -> Cause {
    Cause::new(Reason::Cancelled, "the device was removed from the household")
}

/// Ends the pending effects of this holder's earlier processes that a restore made the store forget:
/// those whose record changed after `position`, and whose request id `is_tracked` rejects. Returns
/// whether there was any.
pub fn abandon_forgotten_effects(
    transaction: &mut dyn Transaction,
    (device, current): (DeviceId, Process),
    position: Position,
    is_tracked: impl Fn(&str) -> bool,
) -> Result<bool> {
    let (selectors, mut ids) = (SelectorSet { prefixes: vec![ACTION_PREFIX], ..Default::default() }, BTreeSet::new());
    transaction.scan_changes(position, &selectors, &mut |key, _| {
        ids.extend(ActionId::parse_key(key).filter(|id| id.device == device && !is_tracked(&id.request_id)));
    })?;
    let is_earlier = |process: Process| process.holder == current.holder && process != current;
    let is_pending = |commit: &Commit| commit.outcome.is_none() && commit.process.is_some_and(is_earlier);
    let mut has_abandoned = false;
    for id in ids {
        if let Some(record) = get_record(transaction, &id)?.filter(|record| record.get_commit().is_some_and(is_pending))
        {
            record_outcome(transaction, &id, record, Outcome::Unknown.into())?;
            has_abandoned = true;
        }
    }
    Ok(has_abandoned)
}

fn mark_effects_unknown(transaction: &mut dyn Transaction, filter: impl Fn(&ActionId, &Commit) -> bool) -> Result<()> {
    let pending = find_records(transaction, |id, commit| commit.outcome.is_none() && filter(id, commit))?;
    pending
        .into_iter()
        .try_for_each(|(id, record)| record_outcome(transaction, &id, record, Outcome::Unknown.into()).map(drop))
}

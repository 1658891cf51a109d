//! The operations on actions and budgets that need no network. Each is durable when it returns.

use std::sync::Arc;

use homestate_core::{
    DeviceId,
    contract::{self, ActionId, ActionRecord, ActionStatus, Commit, Policy, Predecessors, PreparedReport, Report},
    escrow::{self, BudgetStatus, HolderId},
    scope::Scopes,
    view::ItemView,
};
use tokio::sync::{broadcast, watch};

use super::{
    EffectHandler, HandlerLock,
    coordinator::Step,
    early_writes::{apply_success_writes, follow_success_writes},
    entry::Entry,
    lost_cancellations::{read_lost_status, save_cancellation},
    progress::{advance_actions, cancel_entry, record_late_cancellation},
    submission::{find_predecessors, track_submission},
};
use crate::{Caller, Error, Result, Store, scopes::DecodingHandler, store::quota::check_report_quota};

impl Store {
    /// Returns the status of this device's action, or else of the household's only action with that id.
    pub fn get_action_status(&self, request_id: &str) -> Result<ActionStatus> {
        let status = self.actions.lock().run_query(self, |step, entries| {
            let request_id = resolve_name(step, entries, request_id)?;
            read_status(step, entries, &request_id)
        });
        self.decode_named_status(status, request_id)
    }

    /// Returns the stored form of the name of an action of any readable scope.
    pub(crate) fn resolve_request_id(&self, name: &str) -> Result<String> {
        self.actions.lock().run_query(self, |step, entries| resolve_name(step, entries, name))
    }

    /// Runs `query` with a function that reports the stored request ids of this store's unfinished actions.
    pub(crate) fn query_request_ids<T>(
        &self,
        query: impl FnOnce(&mut dyn ItemView, &dyn Fn(&str) -> bool) -> Result<T>,
    ) -> Result<T> {
        self.actions
            .lock()
            .run_query(self, |step, entries| query(step.transaction, &|id| find_entry(entries, id).is_some()))
    }

    /// Also returns a receiver of the changes to the action's entry, if the replica does not show its decision yet.
    pub(super) fn watch_action_status(&self, request_id: &str) -> Result<(ActionStatus, Option<watch::Receiver<()>>)> {
        self.actions.lock().run_query(self, |step, entries| {
            let request_id = &resolve_name(step, entries, request_id)?;
            let entry = find_entry(entries, request_id).map(|index| &entries[index]);
            let changes = entry.filter(|entry| !entry.progress.phase.is_replicated()).map(Entry::watch_progress);
            Ok((read_status(step, entries, request_id)?, changes))
        })
    }

    /// Refuses a held action that was never sent. One that was sent stays held until the gate has
    /// cancelled it, unless the gate committed it first; its effect then does not start.
    /// A commit that stands has the reason `not_cancelled`. Only the submitter can cancel an action.
    pub fn cancel_action(&self, request_id: &str) -> Result<ActionStatus> {
        let is_guarded = self.actions.lock().run_step(self, |step, entries| {
            let request_id = &resolve_name(step, entries, request_id)?;
            let id = ActionId::new(request_id, step.principal.device);
            let is_pending = if find_entry(entries, request_id).is_none() && is_lost_commit(step, request_id)? {
                save_cancellation(step, request_id)?;
                step.holder.awaits_record(step.transaction, &id)?
            } else {
                cancel_known_action(step, entries, &id)?
            };
            if is_pending {
                let submission = find_entry(entries, request_id).map(|index| &*entries[index].submission);
                return step.holder.record_cancellation_request(step.transaction, request_id, submission);
            }
            Ok(true)
        });
        if !is_guarded.map_err(|error| self.decode_error(error))? {
            return Err(Error::from_invalid_input(format!(
                "the cancellation of action {request_id:?} is saved, but the rollback guard is full; synchronize to confirm it"
            )));
        }
        let status = self.get_action_status(request_id)?;
        if status.device != self.get_principal().device {
            let message =
                format!("only device {}, which submitted action {request_id:?}, can cancel it", status.device);
            return Err(homestate_core::Error::PermissionDenied(message).into());
        }
        Ok(status)
    }

    /// Records the outcome of a committed action, and applies the report's writes with it. The
    /// authority returns the difference to the budget when the report reaches it.
    pub fn report_outcome(&self, request_id: &str, report: Report) -> Result<ActionStatus> {
        self.report_outcome_as(None, request_id, report)
    }

    /// As [`Self::report_outcome`]. The writes supersede what `caller` last read, or what this handle did if it is `None`.
    pub fn report_outcome_as(
        &self,
        caller: Option<Arc<Caller>>,
        request_id: &str,
        report: Report,
    ) -> Result<ActionStatus> {
        let (stored_name, report) = self.encode_report(request_id, report)?;
        self.decode_named_status(self.save_report(caller, &stored_name, &report, None), request_id)
    }

    /// Fixes what the writes of `report` supersede, for a later [`Self::save_report`]. They also supersede what the returned
    /// predecessors have written by then.
    pub(super) fn prepare_report(
        &self,
        caller: Option<Arc<Caller>>,
        report: &Report,
    ) -> Result<(PreparedReport, Predecessors)> {
        self.actions.lock().run_query(self, |step, entries| {
            caller.into_iter().for_each(|caller| step.transaction.set_caller(caller));
            let options = step.transaction.get_basis_options();
            let mut prepared = report.prepare(step.transaction, step.principal.device, &options)?;
            let (predecessors, _) = find_predecessors(step, entries, prepared.get_writes_mut().iter())?;
            Ok((prepared, predecessors))
        })
    }

    /// `request_id` and `report` are in their stored form.
    pub(super) fn save_report(
        &self,
        caller: Option<Arc<Caller>>,
        request_id: &str,
        report: &Report,
        prepared: Option<(PreparedReport, Predecessors)>,
    ) -> Result<ActionStatus> {
        self.actions.lock().run_step(self, |step, entries| {
            caller.into_iter().for_each(|caller| step.transaction.set_caller(caller));
            let request_id = strip_own_device(step, entries, request_id)?;
            if find_entry(entries, request_id).is_none() {
                step.holder.related_guards.adopt_orphan_commit(step.transaction, request_id)?;
            }
            let is_lost = find_entry(entries, request_id).is_none() && is_lost_commit(step, request_id)?;
            if is_lost
                && step.holder.awaits_record(step.transaction, &ActionId::new(request_id, step.principal.device))?
            {
                return Err(Error::from_invalid_input(format!(
                    "this store lacks the gate's record of action {request_id:?}, whose effect may be pending; \
                     synchronize, then repeat the report"
                )));
            }
            let decided = (!is_lost).then(|| resolve_decided_action(step, entries, request_id)).transpose()?;
            if report.outcome.is_void() && decided.as_ref().is_none_or(|(id, _)| id.device == step.principal.device) {
                self.check_handler_ended(step, decided.as_ref().map_or(request_id, |(id, _)| &id.request_id))?;
            }
            decided.iter().try_for_each(|(_, record)| check_reported_charge(step, record, report))?;
            check_report_quota(step.transaction, report)?;
            let mut prepared = match prepared {
                Some((mut prepared, predecessors)) => {
                    predecessors.supersede_versions(
                        step.transaction,
                        step.principal.device,
                        prepared.get_writes_mut(),
                    )?;
                    prepared
                }
                None => {
                    let options = step.transaction.get_basis_options();
                    report.prepare(step.transaction, step.principal.device, &options)?
                }
            };
            let status = match decided {
                Some((id, record)) => {
                    let is_submitter = id.device == step.principal.device;
                    let entry = find_entry(entries, &id.request_id).map(|index| &entries[index]);
                    if is_submitter {
                        follow_success_writes(step.transaction, &mut prepared, (&id, &record), entry)?;
                    }
                    let record = prepared.apply(step.transaction, step.principal, &id, record)?;
                    if is_submitter {
                        apply_success_writes(step.transaction, &id, &record, entry.map(|entry| &*entry.submission))?;
                    }
                    record.get_status(&id)
                }
                None => {
                    let id = ActionId::new(request_id, step.principal.device);
                    contract::report_lost_commit(step.transaction, step.principal, &id, prepared)?
                }
            };
            super::declare_overwrites(step.transaction, report.writes.iter().map(|write| write.key.as_str()))?;
            step.output.statuses.push(status.clone());
            Ok(status)
        })
    }

    /// Fails while the handler of this device's action `stored_id` runs, even if the process that started it has ended.
    /// A void outcome frees the idempotency key, so the effect could happen twice.
    fn check_handler_ended(&self, step: &mut Step<'_, '_>, stored_id: &str) -> Result<()> {
        match (self.get_directory(), Scopes::load(step.transaction)?.decode_name(stored_id)) {
            (Some(directory), Some(request_id)) if !HandlerLock::revoke(directory, &request_id) => {
                Err(Error::HandlerRunning { request_id })
            }
            _ => Ok(()),
        }
    }

    /// Reports whether only a guard lists the gate's commit of this device's action, until the next sync.
    pub(super) fn awaits_record(&self, request_id: &str) -> Result<bool> {
        self.actions.lock().run_query(self, |step, _| {
            let id = ActionId::new(request_id, step.principal.device);
            Ok(is_lost_commit(step, request_id)? && step.holder.awaits_record(step.transaction, &id)?)
        })
    }

    /// Fails if the gate would take `request_id` for another device's action although this device has one with that id.
    pub(super) fn check_gate_resolution(&self, request_id: &str) -> Result<()> {
        self.actions.lock().run_query(self, |step, entries| find_own_record(step, entries, request_id).map(drop))
    }

    /// Returns a receiver of each change to this device's actions: holds, decisions, outcomes and
    /// `contested`. A receiver that lags gets an error, and reads the statuses instead.
    pub fn subscribe_actions(&self) -> broadcast::Receiver<Arc<ActionStatus>> {
        self.actions.lock().subscribe()
    }

    /// Replaces the effect handler. Call it again when the answers of `can_handle` change.
    pub fn replace_effect_handler(&self, handler: Option<Arc<dyn EffectHandler>>) {
        let decode =
            |inner| Arc::new(DecodingHandler { inner, keyring: self.keyring.clone() }) as Arc<dyn EffectHandler>;
        self.actions.lock().handler = handler.map(decode);
        self.actions.changes.send_replace(());
    }

    /// Reacts to what a peer has delivered: decisions, recalls and writes that contest an action.
    pub(crate) fn advance_actions(&self) {
        let result = self.actions.lock().run_step(self, |step, entries| {
            step.watches.acknowledger.acknowledge_relayed_commits(step.transaction)?;
            advance_actions(step, entries)
        });
        if let Err(error) = result {
            tracing::warn!(%error, "actions are suspended");
        }
    }

    /// Returns when the rollback guard covers every write that was committed before the call. Call it
    /// between reading writes and sending them, so that no restore can undo a release that was sent.
    pub(crate) fn wait_for_guard(&self) {
        drop(self.actions.lock());
    }

    /// Returns the household's policy as this replica knows it.
    pub fn get_policy(&self) -> Result<Policy> {
        self.read(|transaction| Ok(contract::get_policy(transaction)?))
    }

    /// Returns the budget as this replica knows it.
    pub fn get_budget(&self, name: &str) -> Result<BudgetStatus> {
        self.actions.lock().run_query(self, |step, _| {
            let holder = get_spending_holder(step)?;
            Ok(escrow::get_budget_status(step.transaction, name, holder)?)
        })
    }

    /// Returns every budget as this replica knows it.
    pub fn list_budgets(&self) -> Result<Vec<BudgetStatus>> {
        self.actions.lock().run_query(self, |step, _| {
            let holder = get_spending_holder(step)?;
            Ok(escrow::list_budget_statuses(step.transaction, holder)?)
        })
    }

    /// Returns the devices for which the hold after a cloud restore waits, or `None` if there is none.
    pub fn get_restore_hold(&self) -> Result<Option<Vec<DeviceId>>> {
        self.read(|transaction| Ok(homestate_core::restore::get_awaited_devices(transaction)?))
    }
}

/// Cancels the action `id` if it has an entry or a record. Returns whether the gate may still commit it or start its effect.
pub(super) fn cancel_known_action(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>, id: &ActionId) -> Result<bool> {
    if find_entry(entries, &id.request_id).is_none()
        && let Some(submission) = contract::get_held_submission(step.transaction, id)?
    {
        track_submission(step, entries, submission)?;
    }
    if let Some(index) = find_entry(entries, &id.request_id) {
        cancel_entry(step, entries, index)?;
    }
    let entry = find_entry(entries, &id.request_id).map(|index| &entries[index]);
    let record = match entry {
        Some(entry) => entry.get_record(step.transaction)?,
        None => contract::get_record(step.transaction, id)?,
    };
    let Some(record) = record else { return Ok(entry.is_some()) };
    let is_pending = record.get_commit().is_some_and(Commit::is_pending);
    record_late_cancellation(step, id, record).map(|_| is_pending)
}

pub(super) fn get_spending_holder(step: &mut Step<'_, '_>) -> Result<Option<HolderId>> {
    let may_spend = !step.holder.is_restored && !step.is_removed()? && !step.is_household_deleted()?;
    Ok(may_spend.then_some(step.process.holder))
}

pub(super) fn find_entry(entries: &[Entry], request_id: &str) -> Option<usize> {
    let hash = xxhash_rust::xxh3::xxh3_64(request_id.as_bytes());
    entries.iter().rposition(|entry| entry.request_id_hash == hash && entry.submission.request_id == request_id)
}

/// Returns the stored form of `name`, without the device if it names this device's action.
pub(super) fn resolve_name(step: &mut Step<'_, '_>, entries: &[Entry], name: &str) -> Result<String> {
    let (scopes, device) = (Scopes::load(step.transaction)?, step.principal.device);
    let deleted = homestate_core::scope::DeletedForms::load(step.transaction, name, device)?;
    let stored = scopes.resolve_request_id(name, device, &deleted, |form| {
        match strip_own_device(step, entries, form).and_then(|request_id| read_status(step, entries, request_id)) {
            Ok(status) => Ok(Some(status.device)),
            Err(Error::Core(error)) => Ok(Scopes::convert_lookup(Err(error))?),
            Err(error) => Err(error),
        }
    })?;
    strip_own_device(step, entries, &stored).map(str::to_owned)
}

/// Returns the request id if `name` is `DEVICE:REQUEST_ID` of this device's action, and is no request id itself.
fn strip_own_device<'a>(step: &mut Step<'_, '_>, entries: &[Entry], name: &'a str) -> Result<&'a str> {
    let device = step.principal.device;
    let Some(request_id) = name.strip_prefix(&format!("{device}:")) else { return Ok(name) };
    let mut find_status = |request_id| match read_status(step, entries, request_id) {
        Ok(status) => Ok(Some(status).filter(|status| status.request_id == request_id)),
        Err(Error::Core(homestate_core::Error::NotFound(_) | homestate_core::Error::InvalidInput(_))) => Ok(None),
        Err(error) => Err(error),
    };
    let is_own = find_status(name)?.is_none() && find_status(request_id)?.is_some_and(|status| status.device == device);
    Ok(if is_own { request_id } else { name })
}

fn resolve_decided_action(
    step: &mut Step<'_, '_>,
    entries: &[Entry],
    request_id: &str,
) -> Result<(ActionId, ActionRecord)> {
    match find_own_record(step, entries, request_id)? {
        Some(record) => Ok((ActionId::new(request_id, step.principal.device), record)),
        None => Ok(contract::resolve_action(step.transaction, request_id, step.principal.device)?),
    }
}

/// Returns the record of an action that has an entry. Fails if this device has an action `request_id` without a record,
/// because a replica would then take that id for another device's action.
fn find_own_record(step: &mut Step<'_, '_>, entries: &[Entry], request_id: &str) -> Result<Option<ActionRecord>> {
    let build_error = |state| Error::from_invalid_input(format!("action {request_id:?} {state}"));
    match find_entry(entries, request_id) {
        Some(index) => {
            entries[index].get_record(step.transaction)?.map(Some).ok_or_else(|| build_error("is still held"))
        }
        None if is_lost_commit(step, request_id)? => Err(build_error("lost its record when this store was restored")),
        None => Ok(None),
    }
}

fn is_lost_commit(step: &mut Step<'_, '_>, request_id: &str) -> Result<bool> {
    let id = ActionId::new(request_id, step.principal.device);
    let is_recorded = contract::get_record_or_hold(step.transaction, &id)?.is_some();
    Ok(!is_recorded && step.holder.find_lost_commit(step.transaction, &id)?.is_some())
}

pub(super) fn read_status(step: &mut Step<'_, '_>, entries: &[Entry], request_id: &str) -> Result<ActionStatus> {
    if let Some(index) = find_entry(entries, request_id) {
        return entries[index].get_status(step.transaction);
    }
    let id = ActionId::new(request_id, step.principal.device);
    if is_lost_commit(step, request_id)? {
        return read_lost_status(step, &id, "");
    }
    Ok(contract::get_action_status(step.transaction, request_id, id.device)?)
}

/// A lower charge for an effect that has succeeded, or has yet to, is a refund. Only the budget bounds the spends below an
/// approval's threshold. An action without an executor, or with the outcome `unknown`, needs its caller's report.
fn check_reported_charge(step: &mut Step<'_, '_>, record: &contract::ActionRecord, report: &Report) -> Result<()> {
    let is_lowered = |commit: &contract::Commit| {
        commit.executor != contract::Executor::None
            && commit.outcome != Some(contract::Outcome::Unknown)
            && report.charged.zip(commit.get_net_charge()).is_some_and(|(reported, charged)| reported < charged)
    };
    if !step.transaction.get_caller().has_approver_rights
        && record.get_commit().is_some_and(is_lowered)
        && contract::get_policy(step.transaction)?.kinds.values().any(|kind| kind.approval.is_some())
    {
        let purpose = "lower the charge of an executor's effect while the policy has an approval rule";
        return Err(homestate_core::request::build_approver_rights_error(purpose).into());
    }
    Ok(())
}

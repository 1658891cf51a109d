//! The in-memory state of a store's actions, and the steps that change it.
//!
//! A step is one store transaction, then the guard write, then the release of its outputs. If any
//! part fails, the outputs are dropped and the state is loaded from the store again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::{
        Arc, Once,
        atomic::{AtomicBool, Ordering},
    },
};

use homestate_core::{
    Principal,
    contract::{
        Action, ActionStatus, EffectResult, Executor, LocalContext, Outcome, Process, Spend, Submission,
        get_kind_policy,
    },
    escrow, membership,
    view::ItemView,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, broadcast, watch};

use super::{
    EffectCapacity, EffectHandler, RollbackGuard, StartedEffect,
    contested::Watches,
    early_writes::EarlyWrites,
    effect_queue::AcceptedEffect,
    entry::{Entry, LocalTime},
    holder::{Debit, Holder},
    phase::{EffectPhase, Event, Phase},
    progress::advance_entries,
    send_deadlines::SendDeadlines,
    unguarded_debits::delete_obsolete_debit,
    version_2::migrate_unreleased_markers,
};
use crate::{
    Error, Options, Result, Store, StoreTransaction,
    store::{
        integrity::completion::{check_complete, read_losses},
        rewind::is_reuploading,
    },
};

/// Exists while the household is known to be deleted.
const DELETION_DOCUMENT_NAME: &str = "household_deleted";
/// Exists from a peer's report of this device's removal until the cloud welcomes it, which a restore makes possible.
const PEER_REFUSAL_DOCUMENT_NAME: &str = "refused_by_peer";

const STATUS_QUEUE_LENGTH: usize = 1024;

/// The part of a [`Store`] that runs actions. Its lock is taken before the store's.
pub(crate) struct ActionRuntime {
    coordinator: Mutex<Coordinator>,
    pub(super) guard: Arc<dyn RollbackGuard>,
    /// Each session that the cloud has welcomed holds a clone.
    pub(super) connection_token: Arc<()>,
    /// Each such session holds a clone while its writes wait for the link.
    pub(super) upload_token: Arc<()>,
    pub(super) send_deadlines: SendDeadlines,
    /// As of the last step.
    pub(super) early_writes: Mutex<Arc<EarlyWrites>>,
    /// Notified when a session has something to send or an effect has started or ended.
    pub(super) changes: watch::Sender<()>,
    /// Notified when there are new [`Coordinator::started_effects`], or [`Coordinator::results`] that a step failed to store.
    pub(super) effect_starts: Notify,
    /// The results whose calls wait for the coordinator's lock. The first call to get it stores them all.
    pub(super) finished_effects: Mutex<Vec<(String, EffectResult)>>,
    /// Spawns the task that runs started effects.
    pub(super) effect_runner: Once,
    /// Held while an owner's change is retried. It has the time and the id of the last one that applied on a retry.
    pub(super) last_retried_change: tokio::sync::Mutex<Option<(tokio::time::Instant, u64)>>,
    /// Once set, a step sees no handler, and so starts no effect.
    are_effects_stopped: AtomicBool,
    /// How often the store had been rebuilt when it was last compared with its guard.
    compared_rebuild_count: Mutex<Option<u64>>,
}

pub(super) struct Coordinator {
    nonce: u64,
    /// `None` after a failed step.
    state: Option<State>,
    /// How often the store had been rebuilt when `state` was loaded.
    rebuild_count: u64,
    /// How often it had been rebuilt when the guard last received the salvaged debits.
    pub guarded_rebuild_count: Option<u64>,
    pub handler: Option<Arc<dyn EffectHandler>>,
    /// Present from the start of a suspension to its end: the only actions for which `handler` is available.
    pub startable_ids: Option<BTreeSet<String>>,
    /// The effects that have start records, and wait for [`Store::take_next_effect`].
    pub started_effects: VecDeque<StartedEffect>,
    /// Those that have only their permits.
    pub permitted_effects: VecDeque<StartedEffect>,
    /// The effects that the handler has accepted and not ended, by request id, with the `revision` before that.
    pub running: BTreeMap<String, u64>,
    /// By request id. They stay here until a step has stored them.
    pub results: Vec<(String, EffectResult)>,
    /// Counts the steps that changed anything, so that a sync can tell when it is complete.
    pub revision: u64,
    /// The `revision` that stored the last effect's outcome.
    pub outcome_revision: u64,
    /// The `revision` that the last completed sync covers.
    pub synced_revision: u64,
    subscribers: Option<broadcast::Sender<Arc<ActionStatus>>>,
}

struct State {
    holder: Holder,
    entries: Vec<Entry>,
    watches: Watches,
}

pub(super) struct Step<'a, 'b> {
    pub transaction: &'a mut StoreTransaction<'b>,
    pub holder: &'a mut Holder,
    pub watches: &'a mut Watches,
    pub principal: &'a Principal,
    pub process: Process,
    pub now: LocalTime,
    pub is_connected: bool,
    /// [`Coordinator::revision`] before the step.
    pub revision: u64,
    pub results: &'a [(String, EffectResult)],
    handler: Option<&'a dyn EffectHandler>,
    startable_ids: Option<&'a BTreeSet<String>>,
    running: &'a BTreeMap<String, u64>,
    queued_effect_count: usize,
    pub output: Output,
}

#[derive(Default)]
pub(super) struct Output {
    pub statuses: Vec<ActionStatus>,
    pub effects: Vec<AcceptedEffect>,
    /// The step has stored every one of [`Step::results`].
    pub has_stored_results: bool,
    /// The step wrote items or left something for a session to send.
    pub needs_session: bool,
    /// The authority has recalled a part of a share, which is released after the step.
    pub has_recall: bool,
    /// The gated spends for which the free pool lacks money. It is released after the step, ahead of their requests.
    unfunded_spends: Vec<Spend>,
}

impl ActionRuntime {
    pub fn new(options: &Options) -> Self {
        let coordinator = Coordinator {
            nonce: options.random.generate_u64(),
            state: None,
            rebuild_count: 0,
            guarded_rebuild_count: None,
            handler: None,
            startable_ids: None,
            started_effects: VecDeque::new(),
            permitted_effects: VecDeque::new(),
            running: BTreeMap::new(),
            results: Vec::new(),
            // Above that of a loaded entry.
            revision: 1,
            outcome_revision: 0,
            synced_revision: 0,
            subscribers: None,
        };
        let (guard, changes) = (options.guard.clone(), watch::Sender::new(()));
        Self {
            coordinator: Mutex::new(coordinator),
            guard,
            connection_token: Arc::new(()),
            upload_token: Arc::new(()),
            send_deadlines: SendDeadlines::default(),
            early_writes: Mutex::default(),
            changes,
            effect_starts: Notify::new(),
            finished_effects: Mutex::default(),
            effect_runner: Once::new(),
            last_retried_change: Default::default(),
            are_effects_stopped: AtomicBool::new(false),
            compared_rebuild_count: Mutex::new(None),
        }
    }

    /// It does not take the coordinator's lock, so a transaction may call it.
    pub(super) fn is_guard_compared(&self, store: &Store) -> bool {
        *self.compared_rebuild_count.lock() == Some(store.get_rebuild_count())
    }

    /// Only a step that already holds the lock may still start an effect.
    pub(super) fn stop_effects(&self) {
        self.are_effects_stopped.store(true, Ordering::SeqCst);
    }

    pub(super) fn is_locked(&self) -> bool {
        self.coordinator.is_locked()
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Coordinator> {
        self.coordinator.lock()
    }

    pub(super) fn is_connected(&self) -> bool {
        Arc::strong_count(&self.connection_token) > 1
    }

    pub(super) fn is_upload_waiting(&self) -> bool {
        Arc::strong_count(&self.upload_token) > 1
    }
}

impl Coordinator {
    pub fn subscribe(&mut self) -> broadcast::Receiver<Arc<ActionStatus>> {
        self.subscribers.get_or_insert_with(|| broadcast::Sender::new(STATUS_QUEUE_LENGTH)).subscribe()
    }

    fn iterate_entries(&self) -> impl Iterator<Item = &Entry> {
        self.state.iter().flat_map(|state| &state.entries)
    }

    /// Returns the actions whose effects a sync that began at `revision` waits for. An earlier effect may be the caller
    /// of that sync, so none that needed the handler's capacity counts while one runs.
    fn iterate_backlog(&self, revision: u64) -> impl Iterator<Item = &Entry> {
        let has_earlier_effect = self.running.values().any(|&started_after| started_after < revision);
        self.iterate_entries()
            .filter(move |entry| entry.revision < revision && !(has_earlier_effect && entry.awaits_capacity.is_some()))
    }

    /// Reports whether an action that was submitted before `revision` waits for the handler's capacity.
    pub fn has_deferred_backlog(&self, revision: u64) -> bool {
        self.iterate_backlog(revision).any(|entry| self.get_entry_wait(entry) == Some(true))
    }

    /// Returns [`Entry::awaits_capacity`], or `None` if the handler will never have capacity for the action.
    fn get_entry_wait(&self, entry: &Entry) -> Option<bool> {
        let Submission { request_id, kind, .. } = &*entry.submission;
        entry.awaits_capacity.filter(|&is_waiting| {
            let handler = self.handler.as_ref().filter(|_| self.startable_ids.is_none());
            !is_waiting || handler.is_some_and(|handler| handler.can_handle_gated(request_id, kind))
        })
    }

    /// Reports whether the effect of an action that was submitted before `revision` has started since, and still runs.
    pub fn is_backlog_effect_running(&self, revision: u64) -> bool {
        self.iterate_backlog(revision).any(|entry| self.running.get(&entry.submission.request_id) >= Some(&revision))
    }

    /// Counts the actions from before `revision` that follow others, twice each if its effect has not started. So the count
    /// falls with each step of a group or a sequence.
    pub fn count_sequence_steps(&self, revision: u64) -> usize {
        let entries = self.iterate_backlog(revision).filter(|entry| !entry.submission.extension.relations.is_empty());
        let count_steps = |entry: &Entry| match entry.progress.phase.get_effect() {
            Some(EffectPhase::Finished) => 0,
            Some(EffectPhase::Started { .. }) => 1,
            _ if self.running.contains_key(&entry.submission.request_id) => 1,
            _ => 2,
        };
        entries.map(count_steps).sum()
    }

    /// Returns [`Entry::awaits_capacity`], or `None` for an action that has ended.
    pub fn get_capacity_wait(&self, request_id: &str) -> Option<bool> {
        let entry = self.iterate_entries().find(|entry| entry.submission.request_id == request_id);
        entry.and_then(|entry| self.get_entry_wait(entry))
    }

    pub fn iterate_send_deadlines_ms(&self) -> impl Iterator<Item = u64> {
        self.iterate_entries().filter_map(Entry::get_send_deadline_ms)
    }

    /// Runs a step if the send deadline of a loaded entry is due.
    pub fn enforce_send_deadlines(&mut self, store: &Store) {
        let first_deadline_ms = self.iterate_send_deadlines_ms().min();
        if first_deadline_ms.is_some_and(|deadline_ms| deadline_ms <= store.get_clock().get_boot_time().uptime_ms)
            && let Err(error) = self.run_step(store, advance_entries)
        {
            tracing::warn!(%error, "the refusal of an unsent action is not stored yet");
        }
    }

    pub fn list_permit_requests(&self) -> BTreeSet<String> {
        let entries = self.iterate_entries().filter(|entry| entry.permit_request.strong_count() > 0);
        entries.map(|entry| entry.submission.request_id.clone()).collect()
    }

    /// Reports whether one of `startable_ids` still waits for its permit, which a later session may deliver.
    pub fn has_startable_effect(&self) -> bool {
        self.iterate_entries().any(|Entry { submission, progress, .. }| {
            let (request_id, phase) = (&submission.request_id, &progress.phase);
            let is_waiting = match phase {
                Phase::Sent(_) => !phase.is_held_by_gate(),
                _ => phase.get_effect() == Some(EffectPhase::Pending) && !self.running.contains_key(request_id),
            };
            is_waiting && self.startable_ids.as_ref().is_some_and(|ids| ids.contains(request_id))
        })
    }

    /// Compares the store with its guard and refuses overdue actions, unless that was done since the last failure.
    pub fn load_state(&mut self, store: &Store) -> Result<()> {
        let rebuild_count = store.get_rebuild_count();
        if std::mem::replace(&mut self.rebuild_count, rebuild_count) == rebuild_count && self.state.is_some() {
            return Ok(());
        }
        self.reload_state(store)?;
        self.enforce_send_deadlines(store);
        // A store that cannot write still answers queries.
        if self.state.is_none() { self.reload_state(store) } else { Ok(()) }
    }

    pub fn invalidate_state(&mut self) {
        self.state = None;
    }

    fn reload_state(&mut self, store: &Store) -> Result<()> {
        self.state = None;
        let guard = &*store.actions.guard;
        let mut state = store.write_without_maintenance(|transaction| {
            check_complete(transaction)?;
            let mut holder = Holder::load(transaction, guard)?;
            let mut entries = Entry::load_all(transaction)?;
            if holder.is_salvaged && !read_losses(transaction)?.is_empty() {
                entries.iter_mut().try_for_each(|entry| entry.apply(transaction, Event::Unreplicate))?;
            }
            if holder.is_salvaged {
                super::watch_index::rebuild_watch_index(transaction)?;
            }
            let is_restored = holder.is_restored;
            migrate_unreleased_markers(transaction, &mut entries)?;
            store.actions.send_deadlines.restore_deadlines(transaction, &mut entries, is_restored, self.nonce)?;
            for entry in entries.iter_mut().filter(|_| is_restored) {
                let id = entry.get_action_id(store.get_principal().device);
                let has_lost_commit = entry.is_held() && holder.find_lost_commit(transaction, &id)?.is_some();
                entry.record_restore(transaction, holder.original_id, has_lost_commit)?;
                if holder.has_cancelled(transaction, &entry.submission)? {
                    entry.apply(transaction, Event::Cancel)?;
                }
            }
            Ok(State { holder, entries, watches: Watches::load(transaction)? })
        })?;
        *store.actions.compared_rebuild_count.lock() = Some(self.rebuild_count);
        state.holder.write_guard(store, guard)?;
        Debit::complete_interrupted(store, &mut state.holder)?;
        self.state = Some(state);
        Ok(())
    }

    pub fn raise_download_count(&mut self, count: u64) {
        self.state.iter_mut().for_each(|state| state.holder.download_count.raise_count(count));
    }

    /// Mirrors a committed `count` in the guard. Without a state, the next load does.
    pub fn guard_download_count(&mut self, store: &Store, count: u64) -> Result<()> {
        let Some(State { holder, .. }) = &mut self.state else { return Ok(()) };
        holder.download_count.raise_count(count);
        holder.write_guard(store, &*store.actions.guard)
    }

    /// Runs `run` on the unfinished actions, as one step.
    pub fn run_step<T>(
        &mut self,
        store: &Store,
        run: impl FnOnce(&mut Step<'_, '_>, &mut Vec<Entry>) -> Result<T>,
    ) -> Result<T> {
        self.load_state(store)?;
        let mut state = self.state.take().expect("loaded above");
        let (value, mut output) = store.write_without_maintenance(|transaction| {
            let mut step = self.begin_step(store, transaction, &mut state.holder, &mut state.watches);
            step.rewind_audited_position()?;
            let value = run(&mut step, &mut state.entries)?;
            if step.output.has_stored_results && !step.results.is_empty() {
                delete_obsolete_debit(step.transaction)?;
            }
            step.holder.prepare_guard(step.transaction, &*store.actions.guard)?;
            Ok((value, step.output))
        })?;
        let early_writes = EarlyWrites::collect(&state.entries);
        *store.actions.early_writes.lock() = early_writes.into();
        if output.has_stored_results {
            self.results.clear();
        }
        if let Err(error) = state.holder.write_guard_for_step(store, &*store.actions.guard, !output.effects.is_empty())
        {
            let started = output.effects.into_iter().filter(|accepted| accepted.has_start_record);
            self.results.extend(started.map(|accepted| (accepted.effect.request_id, Outcome::NotRun.into())));
            store.actions.effect_starts.notify_one();
            let Error::Io(error) = error else { return Err(error) };
            let message = format!(
                "the store has saved the request, but cannot confirm it; repeat it with the same request id: {error}"
            );
            return Err(io::Error::new(error.kind(), message).into());
        }
        self.state = Some(state);
        let (has_recall, spends) = (output.has_recall, std::mem::take(&mut output.unfunded_spends));
        self.release_output(store, output);
        if (has_recall || !spends.is_empty())
            && let Err(error) = self.run_debit(store, |step| prepare_release(step, &spends))
        {
            tracing::warn!(%error, "the release of an escrow share is not stored yet");
        }
        Ok(value)
    }

    /// Saves the release or transfer that `prepare_debit` returns, if any.
    pub fn run_debit(
        &mut self,
        store: &Store,
        prepare_debit: impl FnOnce(&mut Step<'_, '_>) -> Result<Option<Debit>>,
    ) -> Result<()> {
        let Some(debit) = self.run_query(store, |step, _| prepare_debit(step))? else { return Ok(()) };
        let mut state = self.state.take().expect("the query has loaded it");
        debit.save(store, &mut state.holder)?;
        self.state = Some(state);
        self.release_output(store, Output { needs_session: true, ..Output::default() });
        Ok(())
    }

    /// As [`Self::run_step`], for `read` that changes nothing. It does not wait for a running sync.
    pub fn run_query<T>(
        &mut self,
        store: &Store,
        read: impl FnOnce(&mut Step<'_, '_>, &[Entry]) -> Result<T>,
    ) -> Result<T> {
        self.load_state(store)?;
        let mut state = self.state.take().expect("loaded above");
        let result = store.read(|transaction| {
            read(&mut self.begin_step(store, transaction, &mut state.holder, &mut state.watches), &state.entries)
        });
        self.state = Some(state);
        result
    }

    fn begin_step<'a, 'b>(
        &'a self,
        store: &'a Store,
        transaction: &'a mut StoreTransaction<'b>,
        holder: &'a mut Holder,
        watches: &'a mut Watches,
    ) -> Step<'a, 'b> {
        holder.related_guards.clear_cache();
        Step {
            transaction,
            process: Process { holder: holder.document.id, nonce: self.nonce },
            holder,
            watches,
            principal: store.get_principal(),
            now: LocalTime::read(store.get_clock()),
            is_connected: store.actions.is_connected(),
            revision: self.revision,
            results: &self.results,
            handler: self.handler.as_deref().filter(|_| !store.actions.are_effects_stopped.load(Ordering::SeqCst)),
            startable_ids: self.startable_ids.as_ref(),
            running: &self.running,
            queued_effect_count: self.started_effects.len() + self.permitted_effects.len(),
            output: Output::default(),
        }
    }

    fn release_output(&mut self, store: &Store, output: Output) {
        self.running.extend(output.effects.iter().map(|accepted| (accepted.effect.request_id.clone(), self.revision)));
        if output.needs_session || !output.statuses.is_empty() || !output.effects.is_empty() {
            self.revision += 1;
            store.actions.changes.send_replace(());
        }
        if let Some(handler) = self.handler.as_ref().filter(|_| !output.effects.is_empty()) {
            for AcceptedEffect { effect, permit_expiry, has_start_record } in output.effects {
                handler.accept_effect(&effect, permit_expiry);
                let queue = if has_start_record { &mut self.started_effects } else { &mut self.permitted_effects };
                queue.push_back(StartedEffect { effect, handler: handler.clone(), permit_expiry });
            }
            store.actions.effect_starts.notify_one();
        }
        for status in output.statuses {
            if let Some(subscribers) = &self.subscribers
                && let Ok(status) = store.decode_status(Ok(status))
                && subscribers.send(Arc::new(status)).is_err()
            {
                self.subscribers = None;
            }
        }
    }
}

fn prepare_release(step: &mut Step<'_, '_>, unfunded_spends: &[Spend]) -> Result<Option<Debit>> {
    let holder = step.process.holder;
    let counters = escrow::compute_release(step.transaction, holder, unfunded_spends)?;
    let has_release = counters.has_debit_beyond(&escrow::get_counters(step.transaction, holder)?);
    (has_release && !step.holder.is_restored)
        .then(|| Debit::prepare(step.transaction, holder, counters, None))
        .transpose()
}

impl<'a> Step<'a, '_> {
    /// Has the share released that the gate needs for `submission`, which saves it a recall. Returns whether it needs any.
    pub fn request_release(&mut self, submission: &Submission) -> Result<bool> {
        // A schedule reserves no money before its time.
        let Some(spend) = submission.spend.as_ref().filter(|_| submission.extension.not_before.is_none()) else {
            return Ok(false);
        };
        let is_needed = !self.holder.is_restored
            && escrow::find_release_for_spend(self.transaction, self.process.holder, spend)? > 0;
        self.output.unfunded_spends.extend(is_needed.then(|| spend.clone()));
        Ok(is_needed)
    }

    pub fn get_local_context(&self, submission: &Submission) -> LocalContext<'a> {
        LocalContext {
            principal: self.principal,
            process: self.process,
            is_restored: self.holder.is_restored,
            is_guard_full: self.holder.is_guard_full(),
            is_connected: self.is_connected,
            has_handler: self.can_execute(submission),
            staleness_ms: self.holder.get_staleness_ms(self.now.boot_time),
            latest_cloud_ms: self.holder.get_latest_cloud_ms(self.now.boot_time),
        }
    }

    /// Reports whether the action needs no handler or this process has one for it.
    pub fn can_execute(&self, submission: &Submission) -> bool {
        let Submission { request_id, kind, .. } = submission;
        submission.executor != Executor::Device
            || (self.startable_ids.is_none_or(|ids| ids.contains(request_id))
                && self.handler.is_some_and(|handler| handler.can_handle(request_id, kind)))
    }

    /// As [`Self::can_execute`]. An action that waits for an approval or a time is sent without a handler.
    pub fn can_send(&self, submission: &Submission) -> bool {
        submission.expects_long_hold() || self.can_execute(submission)
    }

    /// Reports whether this process may ask the gate to commit the action of `entry`, or for its permit.
    pub fn can_submit(&self, entry: &Entry) -> bool {
        self.can_execute(&entry.submission) && !entry.is_inherited_by(self.process.holder)
    }

    /// Reports whether a handler waits for the effect of `action`, for which neither it nor the policy names an executor.
    pub fn lacks_executor(&mut self, action: &Action) -> Result<bool> {
        Ok(action.executor == Executor::Default
            && self.handler.is_some_and(|handler| handler.is_dedicated_to(&action.request_id))
            && get_kind_policy(self.transaction, &action.kind)?.is_none_or(|policy| policy.executor.is_none()))
    }

    /// Counts the effects that the handler has accepted and has not been given yet.
    pub fn count_queued_effects(&self) -> usize {
        self.queued_effect_count + self.output.effects.len()
    }

    pub fn is_effect_accepted(&self, request_id: &str) -> bool {
        self.running.contains_key(request_id)
            || self.output.effects.iter().any(|accepted| accepted.effect.request_id == request_id)
    }

    /// Returns the handler's capacity without the slots of the effects that this step has started.
    pub fn get_capacity(&self) -> EffectCapacity {
        let Some(handler) = self.handler else { return Box::new(|_, _| false) };
        let mut take_slot = handler.get_capacity(self.running.len());
        for AcceptedEffect { effect, .. } in &self.output.effects {
            take_slot(&effect.request_id, &effect.kind);
        }
        take_slot
    }

    pub fn is_removed(&mut self) -> Result<bool> {
        let record = membership::get_device(self.transaction, self.principal.device)?;
        Ok(self.holder.document.is_removed
            || record.is_some_and(|record| record.is_removed())
            || self.get_flag(PEER_REFUSAL_DOCUMENT_NAME)?)
    }

    pub fn set_refused_by_peer(&mut self, is_refused: bool) -> Result<()> {
        self.set_flag(PEER_REFUSAL_DOCUMENT_NAME, is_refused)
    }

    /// Reports whether the cloud last said that the household was deleted. A restore can bring it back.
    pub fn is_household_deleted(&self) -> Result<bool> {
        self.get_flag(DELETION_DOCUMENT_NAME)
    }

    pub fn set_household_deleted(&mut self, is_deleted: bool) -> Result<()> {
        self.set_flag(DELETION_DOCUMENT_NAME, is_deleted)
    }

    fn get_flag(&self, document_name: &str) -> Result<bool> {
        Ok(self.transaction.read_document::<()>(document_name)?.is_some())
    }

    fn set_flag(&mut self, document_name: &str, is_set: bool) -> Result<()> {
        match (self.get_flag(document_name)?, is_set) {
            (false, true) => self.transaction.write_document(document_name, &()),
            (true, false) => self.transaction.delete_document(document_name),
            _ => Ok(()),
        }
    }

    /// A position above a rewind's fork belongs to the lost log, so the next audit starts at the fork.
    fn rewind_audited_position(&mut self) -> Result<()> {
        if is_reuploading(self.transaction) {
            let position = Some(self.transaction.get_knowledge()?.cursor.position);
            if self.holder.document.audited_position > position {
                self.holder.document.audited_position = position;
                self.holder.save(self.transaction)?;
            }
        }
        Ok(())
    }

    pub fn publish_status(&mut self, entry: &Entry) -> Result<ActionStatus> {
        let status = entry.get_status(self.transaction)?;
        self.output.statuses.push(status.clone());
        Ok(status)
    }
}

//! The operations on actions and budgets that wait: for the gate, the authority or an effect.

use std::{collections::BTreeSet, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use homestate_core::{
    self as core, DeviceId,
    contract::{self, Action, ActionState, ActionStatus, Executor, OnUnavailable, Outcome, Policy, Reason, Report},
    escrow::{BudgetChange, BudgetDefinition, PeriodLength},
    request::{ChangeId, Request, Response},
};
use tokio::time::{Instant, MissedTickBehavior, timeout, timeout_at};

use super::{
    EffectHandler, StartedEffect,
    coordinator::Coordinator,
    operations::find_entry,
    phase::Phase,
    progress::{advance_entries, awaits_permit},
    submission::{PreparedWrites, SEND_TIMEOUT},
};
use crate::{
    Caller, ConnectionPhase, Device, Error, Result, Store,
    network::{Context, run_blocking},
};

/// How long [`Device::run_action`] tries to reach the gate before it accepts a local refusal.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a waiter leaves the actions' lock to a step that has changed its entry. A step that fails notifies no commit.
const STEP_END_TIMEOUT: Duration = Duration::from_millis(5);
/// With a shorter time limit, an action with [`OnUnavailable::Refuse`] still has this long to leave.
const MIN_SEND_TIMEOUT: Duration = Duration::from_secs(1);
/// How many queued effects share the disk syncs of their start records. A crash can leave as many `unknown` that never ran.
const MAX_STARTS_PER_STEP: usize = 16;
const SEND_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long it waits for `fresh_from` devices, which answer at once if they are connected.
pub(super) const FRESH_FROM_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it waits for the rest of the sync once the gate has answered, so that a long download does not delay it.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_millis(500);
/// A sync usually ends before the first poll, which then costs nothing.
const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Between the attempts to store an outcome, as on a full disk.
const RESULT_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Device {
    /// Runs the effects of this process's actions with `handler`, on the current tokio runtime.
    /// Call it again when the answers of [`EffectHandler::can_handle`] change.
    ///
    /// # Panics
    ///
    /// If the first call is made outside a tokio runtime.
    pub fn set_effect_handler(&self, handler: Arc<dyn EffectHandler>) {
        self.actions
            .effect_runner
            .call_once(|| drop(self.context.tasks.spawn(run_started_effects(RunnerGuard(self.context.clone())))));
        self.replace_effect_handler(Some(handler));
    }

    /// Runs `update`, which changes the answers of the handler, while no effect is starting. It blocks for the current
    /// step, and `update` must not call the device.
    pub fn update_effect_handler<T>(&self, update: impl FnOnce() -> T) -> T {
        self.update_effect_handler_with_permits(|_| update())
    }

    /// As [`Self::update_effect_handler`]. `update` gets the request ids of the actions whose permits may be on their way.
    pub fn update_effect_handler_with_permits<T>(&self, update: impl FnOnce(BTreeSet<String>) -> T) -> T {
        let coordinator = self.actions.lock();
        self.actions.changes.send_replace(());
        update(coordinator.list_permit_requests().iter().filter_map(|id| self.keyring.decode_name(id)).collect())
    }

    /// Returns when no effect is running.
    pub async fn run_effects(&self) {
        self.wait_while(|coordinator| !coordinator.running.is_empty()).await;
        retry_results(&self.context).await;
    }

    /// Starts no further effect, and returns when none is running. Later actions that need a handler are held.
    pub async fn stop_effects(&self) {
        self.actions.stop_effects();
        self.run_effects().await;
    }

    /// Returns the revision at which a sync begins, for [`Self::wait_for_backlog_effects`].
    pub(crate) async fn read_action_revision(&self) -> u64 {
        query_actions(&self.context, Store::get_action_revision).await
    }

    /// Waits for the effects that a sync which began at `revision` starts. Returns as [`Self::wait_while`], and true if
    /// an action had to wait for the handler's capacity.
    pub(crate) async fn wait_for_backlog_effects(&self, revision: u64) -> bool {
        let is_unfinished = move |coordinator: &Coordinator| {
            coordinator.has_deferred_backlog(revision) || coordinator.is_backlog_effect_running(revision)
        };
        self.has_deferred_backlog(revision).await | self.wait_while(is_unfinished).await
    }

    /// See [`Coordinator::count_sequence_steps`].
    pub(crate) async fn count_sequence_steps(&self, revision: u64) -> usize {
        query_actions(&self.context, move |store| store.actions.lock().count_sequence_steps(revision)).await
    }

    pub(crate) async fn has_deferred_backlog(&self, revision: u64) -> bool {
        query_actions(&self.context, move |store| store.actions.lock().has_deferred_backlog(revision)).await
    }

    /// Returns once the gate has answered an action that waits for the handler's capacity, and whether it has waited.
    async fn wait_for_capacity(&self, request_id: &str) -> bool {
        let request_id = request_id.to_owned();
        let get_wait = move |coordinator: &Coordinator| coordinator.get_capacity_wait(&request_id);
        let get_current_wait = get_wait.clone();
        self.wait_while(move |coordinator| get_current_wait(coordinator) == Some(true)).await;
        query_actions(&self.context, move |store| get_wait(&store.actions.lock()).is_some()).await
    }

    /// Saves `action`. Until `deadline` it waits for the capacity of the link and the handler, where a lack would be a refusal.
    async fn save_when_sendable(
        &self,
        caller: Option<Arc<Caller>>,
        action: &Action,
        prepared: Option<PreparedWrites>,
        deadline: Instant,
        get_remaining_time: impl Fn() -> Duration,
    ) -> Result<ActionStatus> {
        let mut changes = self.watch_actions();
        loop {
            let may_wait = action.on_unavailable == OnUnavailable::Refuse && Instant::now() < deadline;
            let (device, caller, action, prepared) = (self.clone(), caller.clone(), action.clone(), prepared.clone());
            let send_timeout = get_remaining_time().clamp(MIN_SEND_TIMEOUT, SEND_TIMEOUT);
            match run_blocking(move || device.save_action(caller, &action, prepared, may_wait, send_timeout)).await? {
                Some(status) => return Ok(status),
                // The end of an upload is no change of the actions.
                None => _ = timeout_at(deadline.min(Instant::now() + ANSWER_POLL_INTERVAL), changes.changed()).await,
            }
        }
    }

    /// Returns once an action with a send deadline has left or is refused, and whether it has waited.
    async fn wait_for_send(&self, request_id: &str) -> Result<bool> {
        let (end_time, mut has_waited) = (Instant::now() + SEND_TIMEOUT + SEND_POLL_INTERVAL, false);
        loop {
            let (request_id, is_last_poll) = (request_id.to_owned(), Instant::now() >= end_time);
            let is_queued = self.context.spawn_blocking(move |context| poll_send_deadline(&context.store, &request_id));
            if !is_queued.await? || is_last_poll {
                return Ok(has_waited);
            }
            has_waited = true;
            tokio::time::sleep(SEND_POLL_INTERVAL).await;
        }
    }

    async fn wait_for_effect(&self, request_id: &str) -> bool {
        let request_id = request_id.to_owned();
        self.wait_while(move |coordinator| coordinator.running.contains_key(&request_id)).await
    }

    /// Returns whether an effect has ended since the last completed sync.
    pub(super) async fn wait_while(&self, is_running: impl Fn(&Coordinator) -> bool + Clone + Send + 'static) -> bool {
        let mut changes = self.watch_actions();
        loop {
            let is_running = is_running.clone();
            let inspect = move |store: &Store| {
                let coordinator = store.actions.lock();
                (is_running(&coordinator), coordinator.outcome_revision > coordinator.synced_revision)
            };
            let (is_running, has_unsynced_outcome) = query_actions(&self.context, inspect).await;
            if !is_running || changes.changed().await.is_err() {
                return has_unsynced_outcome;
            }
        }
    }

    /// Returns once the action is decided and this replica shows its writes. It does not connect.
    /// [`crate::Store::subscribe_actions`] reports the decision without waiting for the download.
    pub async fn wait_for_decision(&self, request_id: &str) -> Result<ActionStatus> {
        self.decode_named_status(self.wait_for_stored_decision(request_id).await, request_id)
    }

    async fn wait_for_stored_decision(&self, request_id: &str) -> Result<ActionStatus> {
        let mut commits = self.watch_commits();
        loop {
            commits.mark_unchanged();
            let request_id = request_id.to_owned();
            let read_status = move |store: &Store| store.watch_action_status(&request_id);
            let (status, entry_changes) = query_actions(&self.context, read_status).await?;
            if status.state != ActionState::Held && (status.write_versions.is_empty() || entry_changes.is_none()) {
                return Ok(status);
            }
            // With hundreds of held actions, a query by each waiter after each commit would starve the session.
            match entry_changes {
                Some(mut changes) => {
                    _ = changes.changed().await;
                    // The step that changed the entry still has the lock, and a query would need another thread to wait.
                    if self.actions.is_locked() {
                        _ = timeout(STEP_END_TIMEOUT, commits.changed()).await;
                    }
                }
                None if commits.changed().await.is_err() => return Ok(status),
                None => {}
            }
        }
    }

    /// Submits `action`, connects if it needs the gate, and waits for its effect. It returns a held
    /// status if the gate holds the action or does not answer within `time_limit`. After the answer it waits
    /// about 1 s at most for the download, unless that has writes of the action and may end in time.
    pub async fn run_action(&self, action: Action, time_limit: Duration) -> Result<ActionStatus> {
        self.run_action_as(None, action, time_limit).await
    }

    /// As [`Self::run_action`], with the `caller` of [`Store::submit_action_as`].
    pub async fn run_action_as(
        &self,
        caller: Option<Arc<Caller>>,
        action: Action,
        time_limit: Duration,
    ) -> Result<ActionStatus> {
        let action = query_actions(&self.context, |store| store.encode_action(action)).await?;
        self.decode_status(self.run_stored_action(caller, action, time_limit).await)
    }

    async fn run_stored_action(
        &self,
        caller: Option<Arc<Caller>>,
        action: Action,
        time_limit: Duration,
    ) -> Result<ActionStatus> {
        let started_at = Instant::now();
        let get_remaining_time = || time_limit.saturating_sub(started_at.elapsed());
        let preview = self.explain_on_blocking_pool(&action).await?;
        // This copy of the policy or the grant may be outdated, so the gate should refuse, not the device.
        let is_refusal_premature = preview.state == ActionState::Refused
            && preview.decided_at_position.is_none()
            && matches!(
                preview.reason,
                Some(
                    Reason::Policy | Reason::MissingRead | Reason::MissingSpend | Reason::NoGrant | Reason::Unavailable
                )
            );
        let may_be_unavailable = preview.state == ActionState::Held && action.on_unavailable == OnUnavailable::Refuse;
        let (mut connection, mut prepared) = (None, None);
        // An action without writes may overtake an import, and its caller must not wait for that either.
        let has_writes = action.iter_writes().next().is_some();
        let deadline = Instant::now() + time_limit.min(CONNECT_TIMEOUT);
        // The cloud's policy may name the executor.
        let checked = action.clone();
        let check_executor =
            move |store: &Store| store.actions.lock().run_query(store, |step, _| step.lacks_executor(&checked));
        let lacks_executor =
            action.executor == Executor::Default && query_actions(&self.context, check_executor).await?;
        if is_refusal_premature || may_be_unavailable || lacks_executor {
            let (device, caller, unprepared) = (self.clone(), caller.clone(), action.clone());
            prepared = Some(run_blocking(move || device.prepare_action_writes(caller, &unprepared)).await?);
            connection = Some(self.hold_connection());
            let mut states = self.watch_sync_state();
            let _ = timeout_at(deadline, states.wait_for(|state| state.is_connected())).await;
        }
        if lacks_executor {
            let _ = self.sync_without_effects(deadline.saturating_duration_since(Instant::now())).await;
        }
        let mut status = self.save_when_sendable(caller, &action, prepared, deadline, get_remaining_time).await?;
        // The stored cause of a resubmission may be that of a process without a handler.
        let request_id = action.request_id.clone();
        let can_send = move |store: &Store| {
            store.actions.lock().run_query(store, |step, entries| {
                Ok(find_entry(entries, &request_id).is_some_and(|index| step.can_send(&entries[index].submission)))
            })
        };
        if status.state == ActionState::Held
            && (status.reason != Some(Reason::NoHandler) || query_actions(&self.context, can_send).await?)
        {
            connection.get_or_insert_with(|| self.hold_connection());
            status = self.sync_action(&action, get_remaining_time(), has_writes).await?;
            if action.on_unavailable == OnUnavailable::Refuse && self.wait_for_send(&action.request_id).await? {
                status = self.sync_action(&action, get_remaining_time(), has_writes).await?;
            }
            if status.outcome.is_none()
                && timeout(get_remaining_time(), self.wait_for_capacity(&action.request_id)).await == Ok(true)
            {
                status = self.sync_action(&action, get_remaining_time(), has_writes).await?;
            }
        }
        if status.state == ActionState::Held && status.reason == Some(Reason::FreshFrom) {
            let deadline = Instant::now() + get_remaining_time().min(FRESH_FROM_TIMEOUT);
            if timeout_at(deadline, self.wait_for_decision(&action.request_id)).await.is_ok() {
                self.sync_action(&action, get_remaining_time(), has_writes).await?;
            }
        }
        while self.wait_for_effect(&action.request_id).await
            && connection.is_some()
            && self.get_sync_state().is_connected()
        {
            let status = self.sync_action(&action, time_limit.min(CONNECT_TIMEOUT), true).await?;
            // That sync may have renewed the permit of a postponed effect.
            let request_id = action.request_id.clone();
            let is_running = move |store: &Store| store.actions.lock().running.contains_key(&request_id);
            if status.outcome.is_some()
                || get_remaining_time().is_zero()
                || !query_actions(&self.context, is_running).await
            {
                break;
            }
        }
        self.explain_on_blocking_pool(&action).await
    }

    /// Submits `action` without connecting or waiting for the gate, and waits for its effect.
    pub async fn run_action_offline(&self, action: Action) -> Result<ActionStatus> {
        self.run_action_offline_as(None, action).await
    }

    /// As [`Self::run_action_offline`], with the `caller` of [`Store::submit_action_as`].
    pub async fn run_action_offline_as(&self, caller: Option<Arc<Caller>>, action: Action) -> Result<ActionStatus> {
        let device = self.clone();
        let submit = move || {
            let action = device.encode_action(action)?;
            device.save_action(caller, &action, None, false, SEND_TIMEOUT).map(|_| action)
        };
        let action = run_blocking(submit).await.map_err(|error| self.decode_error(error))?;
        self.wait_for_effect(&action.request_id).await;
        self.decode_status(self.explain_on_blocking_pool(&action).await)
    }

    /// A failed sync leaves the action held, which its status reports. [`is_action_answered`] describes `requires_upload`.
    async fn sync_action(&self, action: &Action, time_limit: Duration, requires_upload: bool) -> Result<ActionStatus> {
        let deadline = Instant::now().checked_add(time_limit);
        let answer = async {
            self.wait_for_answer(&action.request_id, deadline, requires_upload).await?;
            tokio::time::sleep(DOWNLOAD_TIMEOUT).await;
            // An effect may have started or ended meanwhile.
            self.wait_for_answer(&action.request_id, deadline, requires_upload).await
        };
        let result = tokio::select! {
            biased;
            result = self.sync_without_effects(time_limit) => result.map(drop),
            // The sync reports a store that cannot be read.
            Ok(()) = answer => Ok(()),
        };
        if let Err(error) = result {
            tracing::warn!(%error, request_id = action.request_id, "the sync for an action did not finish");
        }
        self.explain_on_blocking_pool(action).await
    }

    /// The explanation waits for the actions' lock, and checks up to 10,000 reads. A sync may still make room for a refusal.
    async fn explain_on_blocking_pool(&self, action: &Action) -> Result<ActionStatus> {
        let action = action.clone();
        self.context.spawn_blocking(move |context| context.store.preview_action(&action, false)).await
    }

    async fn wait_for_answer(&self, request_id: &str, deadline: Option<Instant>, requires_upload: bool) -> Result<()> {
        let mut poll_interval = tokio::time::interval_at(Instant::now() + ANSWER_POLL_INTERVAL, ANSWER_POLL_INTERVAL);
        poll_interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            poll_interval.tick().await;
            let request_id = request_id.to_owned();
            // The action's writes follow the download, so they cannot arrive in time if that does not.
            let is_download_late =
                self.context.download_end_time.lock().zip(deadline).is_some_and(|(end, deadline)| end > deadline);
            let check_answer = move |context: &Context| {
                is_action_answered(&context.store, &request_id, !is_download_late, requires_upload)
            };
            if self.context.spawn_blocking(check_answer).await? {
                return Ok(());
            }
        }
    }

    /// As [`Store::report_outcome_as`], between two syncs that share `time_limit`: the first delivers an outcome that
    /// the report must not contradict, and the second sends the report. It is saved even if they fail.
    pub async fn sync_and_report_outcome(
        &self,
        caller: Option<Arc<Caller>>,
        request_id: &str,
        report: Report,
        time_limit: Duration,
    ) -> Result<ActionStatus> {
        let name = request_id.to_owned();
        let (saved_id, report) = query_actions(&self.context, move |store| store.encode_report(&name, report)).await?;
        let (started_at, report) = (Instant::now(), Arc::new(report));
        // The caller has not seen what the sync delivers, so the report's writes must not supersede that.
        let (device, reader, unprepared) = (self.clone(), caller.clone(), report.clone());
        let prepared = match report.writes.is_empty() {
            true => None,
            false => Some(run_blocking(move || device.prepare_report(reader, &unprepared)).await?),
        };
        let _connection = self.hold_connection();
        let _ = self.sync_without_effects(time_limit / 2).await;
        let (device, request_id) = (self.clone(), request_id.to_owned());
        let saved = run_blocking(move || device.save_report(caller, &saved_id, &report, prepared)).await;
        saved.map_err(|error| self.decode_error(error))?;
        if let Err(error) = self.sync_without_effects(time_limit.saturating_sub(started_at.elapsed())).await {
            tracing::warn!("the change is saved on this device and has not reached the cloud: {error}");
        }
        query_actions(&self.context, move |store| store.get_action_status(&request_id)).await
    }

    /// Returns `amount` of a committed action's charge to the period that was charged. Repeating a
    /// `refund_id` changes nothing.
    pub async fn refund_action(&self, request_id: &str, refund_id: &str, amount: u64) -> Result<ActionStatus> {
        let name = request_id.to_owned();
        let name = query_actions(&self.context, move |store| store.resolve_request_id(&name)).await?;
        let refund_id = self.load_scopes()?.encode_refund_id(&name, refund_id)?;
        self.decode_named_status(self.send_refund(&name, &refund_id, amount).await, request_id)
    }

    async fn send_refund(&self, request_id: &str, refund_id: &str, amount: u64) -> Result<ActionStatus> {
        let checked_id = request_id.to_owned();
        if query_actions(&self.context, move |store| store.awaits_record(&checked_id)).await? {
            self.sync_without_effects(self.context.options.request_timeout).await?;
        }
        let checked_id = request_id.to_owned();
        query_actions(&self.context, move |store| store.check_gate_resolution(&checked_id)).await?;
        let request =
            contract::Request::Refund { request_id: request_id.to_owned(), refund_id: refund_id.to_owned(), amount };
        match self.send_request(Request::Contract(request)).await? {
            Response::Contract(contract::Response::Status(status)) => Ok(*status),
            other => Err(core::Error::Protocol(format!("the authority answered a refund with {other:?}")).into()),
        }
    }

    /// Replaces the household's policy. Online and for owners only, like the methods that follow.
    pub async fn set_policy(&self, policy: Policy) -> Result<()> {
        policy.validate()?;
        self.send_owner_request(contract::Request::SetPolicy(policy)).await
    }

    /// Creates or changes a budget. A lower limit applies to the free pool at once and recalls shares.
    pub async fn set_budget(&self, name: &str, definition: BudgetDefinition) -> Result<()> {
        definition.validate()?;
        self.send_owner_request(contract::Request::SetBudget { name: name.to_owned(), definition }).await
    }

    /// As [`Self::set_budget`], but it keeps the escrow cap, as far as `limit` allows. A new budget has none.
    pub async fn set_budget_limit(&self, name: &str, limit: u64, currency: &str, period: PeriodLength) -> Result<()> {
        let currency = currency.to_owned();
        self.change_budget(name, BudgetChange { limit, currency, period, escrow: None, count_undated: false }).await
    }

    /// As [`Self::set_budget`], with the options of `change`.
    pub async fn change_budget(&self, name: &str, change: BudgetChange) -> Result<()> {
        change.build_definition(0).validate()?;
        self.send_owner_request(contract::Request::ChangeBudget { name: name.to_owned(), change }).await
    }

    /// As [`Self::change_budget`]. The budget's spends and shares count against `parent` too, and only the devices of `member`
    /// may spend it. `None` keeps either, and an empty name removes it.
    pub async fn change_allowance(
        &self,
        name: &str,
        change: BudgetChange,
        parent: Option<String>,
        member: Option<String>,
    ) -> Result<()> {
        change.build_definition(0).validate()?;
        self.send_owner_request(contract::Request::ChangeAllowance { name: name.to_owned(), change, parent, member })
            .await
    }

    /// Sets the target shares, and 0 for each device not listed. An empty list selects the automatic split.
    pub async fn split_budget(&self, name: &str, targets: Vec<(DeviceId, u64)>) -> Result<()> {
        self.send_owner_request(contract::Request::SplitBudget { name: name.to_owned(), targets }).await
    }

    /// Asks `device` to release its share, and grants it none until the next split.
    pub async fn revoke_share(&self, name: &str, device: DeviceId) -> Result<()> {
        self.send_owner_request(contract::Request::RevokeShare { name: name.to_owned(), device }).await
    }

    /// Charges the share of a lost device to the current period, once every other device has synchronized. It fails while
    /// a holder has used a transfer that no donor has reported, which the write-off could charge again.
    pub async fn write_off_share(&self, name: &str, device: DeviceId) -> Result<()> {
        self.send_owner_request(contract::Request::WriteOffShare { name: name.to_owned(), device, is_forced: false })
            .await
    }

    /// As [`Self::write_off_share`], but it accepts that such a transfer may be charged twice.
    pub async fn force_write_off(&self, name: &str, device: DeviceId) -> Result<()> {
        self.send_owner_request(contract::Request::WriteOffShare { name: name.to_owned(), device, is_forced: true })
            .await
    }

    /// Applies `request` directly after the household's last change, so that a copy which arrives later is void.
    async fn send_owner_request(&self, request: contract::Request) -> Result<()> {
        let (mut started_at, options) = (Instant::now(), &self.context.options);
        let mut change = ChangeId { id: options.random.generate_u64(), previous_id: None };
        // Any other replica may be too many changes behind, and asks first.
        if self.get_sync_state().phase == ConnectionPhase::Synced {
            let read_id = |context: &Context| context.store.read(|view| Ok(ChangeId::read_last_id(view)?));
            change.previous_id = Some(self.context.spawn_blocking(read_id).await?);
        }
        let (mut connection, mut retry_guard) = (None, None::<tokio::sync::MutexGuard<'_, _>>);
        loop {
            // The request starts the connection, which clears the error of an earlier one.
            let hold_connection = async { _ = connection.get_or_insert_with(|| self.hold_connection()) };
            let (response, ()) = tokio::join!(biased; self.send_request(Request::Change(change, request.clone().into())), hold_connection);
            let Response::Outdated { last_id, may_have_applied } = response? else {
                retry_guard.iter_mut().for_each(|guard| **guard = Some((Instant::now(), change.id)));
                return Ok(());
            };
            change.previous_id = Some(last_id);
            // Simultaneous retries would overtake each other. The wait for successful ones is not part of the timeout.
            if retry_guard.is_none() && !may_have_applied {
                let last_change = **retry_guard.insert(self.actions.last_retried_change.lock().await);
                if let Some((applied_at, id)) = last_change.filter(|(applied_at, _)| *applied_at > started_at) {
                    (started_at, change.previous_id) = (applied_at, Some(id));
                }
            }
            if may_have_applied || started_at.elapsed() >= options.request_timeout {
                let cause = "other changes of the policy or the budgets have overtaken it".to_owned();
                return Err(Error::from_timeout("the request", started_at.elapsed(), cause));
            }
        }
    }
}

/// Returns whether the action still waits to leave. It applies a deadline that has passed, for which no session may be open.
fn poll_send_deadline(store: &Store, request_id: &str) -> Result<bool> {
    let mut coordinator = store.actions.lock();
    let is_due = coordinator.run_query(store, |step, entries| {
        let deadline_ms = find_entry(entries, request_id).and_then(|index| entries[index].get_send_deadline_ms());
        Ok(deadline_ms.map(|deadline_ms| deadline_ms <= step.now.boot_time.uptime_ms))
    })?;
    if is_due == Some(true) {
        coordinator.run_step(store, advance_entries)?;
    }
    Ok(is_due == Some(false))
}

/// Reports whether the cloud has this device's writes, and the gate has decided the action or holds it without a short
/// deadline. The process then has any permit, and if `requires_writes`, the replica shows any writes of the action.
/// A refusal at the action's send deadline counts at once. Unless `requires_upload`, a decision needs no further upload.
fn is_action_answered(store: &Store, request_id: &str, requires_writes: bool, requires_upload: bool) -> Result<bool> {
    let status = store.get_action_status(request_id).ok();
    if status.as_ref().is_some_and(|status| status.reason == Some(Reason::Unavailable)) {
        return Ok(true);
    }
    let is_answered = store.actions.lock().run_query(store, |step, entries| {
        let Some(entry) = entries.iter().find(|entry| entry.submission.request_id == request_id) else {
            return Ok(true);
        };
        Ok(match &entry.progress.phase {
            Phase::Sent(_) => entry.progress.phase.is_held_by_gate(),
            Phase::Unsent(_) | Phase::Cancelling(_) => false,
            Phase::Decided { record, is_replicated, .. } => {
                let has_writes = record.get_commit().is_some_and(|commit| commit.writes.is_some());
                (*is_replicated || !has_writes || !requires_writes) && !awaits_permit(step, entry)?
            }
        })
    })?;
    let is_decided = status.is_some_and(|status| status.state != ActionState::Held);
    Ok(is_answered && ((is_decided && !requires_upload) || !store.has_unacknowledged_writes()?))
}

/// Runs `query`, which takes the actions' lock. A step holds that lock across a disk sync, so the
/// wait for it belongs on the blocking pool and not on a thread of the caller's runtime.
pub(super) async fn query_actions<T: Send + 'static>(
    context: &Arc<Context>,
    query: impl FnOnce(&Store) -> T + Send + 'static,
) -> T {
    if context.store.actions.is_locked() {
        context.spawn_blocking(move |context| query(&context.store)).await
    } else {
        query(&context.store)
    }
}

/// Stops effects from starting when the task that runs them is dropped with its runtime.
struct RunnerGuard(Arc<Context>);

impl Drop for RunnerGuard {
    fn drop(&mut self) {
        self.0.store.actions.stop_effects();
    }
}

async fn run_started_effects(guard: RunnerGuard) {
    let context = &guard.0;
    let mut retry_time = None;
    loop {
        let is_closing = context.shutdown.is_cancelled();
        if is_closing {
            context.store.actions.stop_effects();
        }
        while start_next_effects(context).await {}
        if is_closing || retry_time.is_none_or(|time| time <= Instant::now()) {
            retry_time = retry_results(context).await.then(|| Instant::now() + RESULT_RETRY_INTERVAL);
        }
        if is_closing {
            return;
        }
        let notification = context.shutdown.run_until_cancelled(context.store.actions.effect_starts.notified());
        match retry_time {
            Some(time) => _ = timeout_at(time, notification).await,
            None => _ = notification.await,
        }
    }
}

/// Spawns the next effects, and returns whether there were any. Only new start records need the blocking pool.
async fn start_next_effects(context: &Arc<Context>) -> bool {
    let take_started = |store: &Store| {
        let mut coordinator = store.actions.lock();
        (Vec::from(std::mem::take(&mut coordinator.started_effects)), !coordinator.permitted_effects.is_empty())
    };
    let (mut effects, has_permitted) = query_actions(context, take_started).await;
    if effects.is_empty() && has_permitted {
        effects = context.spawn_blocking(|context| context.store.take_next_effects(MAX_STARTS_PER_STEP)).await;
    }
    let has_effects = !effects.is_empty();
    let (start_sender, mut start_receiver) = tokio::sync::mpsc::channel::<()>(1);
    for started in effects {
        let (effect, start_sender) = (run_effect(context.clone(), started), start_sender.clone());
        context.tasks.spawn(async move {
            drop(start_sender);
            effect.await
        });
    }
    // No further start record is written while one of these tasks waits for a thread.
    drop(start_sender);
    start_receiver.recv().await;
    has_effects
}

/// See [`Store::retry_results`].
async fn retry_results(context: &Arc<Context>) -> bool {
    query_actions(context, |store| !store.actions.lock().results.is_empty()).await
        && context.spawn_blocking(|context| context.store.retry_results()).await
}

/// Closing the device waits for this, since an interrupted effect would be `unknown`.
async fn run_effect(context: Arc<Context>, StartedEffect { effect, handler, permit_expiry }: StartedEffect) {
    let request_id = effect.request_id.clone();
    // A stalled disk or a pause of the process may have followed the check of the permit.
    let uptime_ms = context.store.get_clock().get_boot_time().uptime_ms;
    if permit_expiry.is_some_and(|expiry| expiry.uptime_ms <= uptime_ms) {
        // The handler's slot must be free when the session wakes.
        handler.confirm_outcome(&request_id, &Ok(()));
        if let Err(error) = run_blocking(move || context.store.postpone_effect(&request_id)).await {
            tracing::warn!(%error, "the outcome of an effect whose permit has expired is not stored yet");
        }
        return;
    }
    let execution = AssertUnwindSafe(async { timeout(handler.get_timeout(), handler.run_effect(effect)).await });
    let result = execution.catch_unwind().await.ok().and_then(Result::ok).unwrap_or_else(|| Outcome::Unknown.into());
    let store_outcome = move || {
        let stored = context.store.finish_effect(&request_id, result);
        handler.confirm_outcome(&request_id, &stored);
        stored
    };
    if let Err(error) = run_blocking(store_outcome).await {
        tracing::warn!(%error, "the outcome of an effect is not stored yet");
    }
}

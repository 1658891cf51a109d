//! The device object.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use homestate::{ApplicationState, Options, PageRequest};
use homestate_api::{
    Availability, Backend, LocalBackend,
    binding::{self, CallHandle, SharedHandle},
    find_operation, parse_json,
};
use homestate_core::{
    contract::{ActionGroup, ActionId, Outcome, Report, Verdict},
    escrow::BudgetChange,
    token::ReadToken,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    action::{ForeignHandler, parse_json_text},
    error::Result,
    process::Process,
    *,
};

#[derive(uniffi::Object)]
pub struct Device {
    /// The process that opened the store.
    pub(crate) process: Process,
    handle: Arc<SharedHandle>,
    /// Set by `shut_down`. The future completes when the store is released.
    closing: Mutex<Option<Shared<BoxFuture<'static, ()>>>>,
}

impl Drop for Device {
    /// A forked child must not checkpoint or unlock its parent's store.
    fn drop(&mut self) {
        if !self.process.is_current() {
            std::mem::forget((self.handle.clone(), self.closing.get_mut().take()));
        }
    }
}

impl Device {
    fn from_device(process: Process, device: homestate::Device) -> Self {
        Self { process, handle: Arc::new(SharedHandle::new(device)), closing: Mutex::default() }
    }

    pub(crate) fn get_handle(&self) -> Result<CallHandle> {
        self.process.require_current()?;
        Ok(self.handle.begin_call()?)
    }

    fn run_online<T>(&self, call: impl AsyncFnOnce(&homestate::Device) -> homestate::Result<T>) -> Result<T> {
        Ok(self.process.runtime.block_on(call(&*self.get_handle()?))?)
    }

    /// As [`Self::run_online`], and also returns what a repair has lost meanwhile.
    fn run_sync<T>(
        &self,
        sync: impl AsyncFnOnce(&homestate::Device) -> homestate::Result<T>,
    ) -> Result<(T, Option<crate::verification::Losses>)> {
        self.run_online(async |device| {
            let earlier_losses = device.get_losses().unwrap_or_default();
            let result = sync(device).await?;
            let lost = device.get_losses().ok().filter(|losses| !losses.is_empty() && *losses != earlier_losses);
            Ok((result, lost.map(Into::into)))
        })
    }
}

#[uniffi::export]
impl Device {
    /// Redeems `invite` and creates a store. `guard_directory` holds the rollback guard and must be
    /// excluded from backups; by default it is under `XDG_STATE_HOME`. With `scopes` or `prefixes` the device is a leaf,
    /// which stores only those scopes and the default one, or those prefixes of it.
    #[uniffi::constructor(default(guard_directory = None, scopes = None, prefixes = None))]
    pub fn join(
        directory: String,
        name: String,
        invite: String,
        guard_directory: Option<String>,
        scopes: Option<Vec<String>>,
        prefixes: Option<Vec<String>>,
    ) -> Result<Self> {
        let leaf = homestate::LeafSubscription::from_join_options(scopes, prefixes);
        let (directory, options) = binding::resolve_directories(&directory, guard_directory)?;
        let (process, options) = (Process::get_current()?, Options { leaf, ..options });
        let device = process.runtime.block_on(homestate::Device::join(directory, &name, &invite, options))?;
        Ok(Self::from_device(process, device))
    }

    /// Opens a store without connecting. With `accept_loss`, the repair of a damaged store may discard unsent writes that
    /// may be intact, such as those on an unreadable page, and a sync may send an interrupted spend without its guard.
    #[uniffi::constructor(default(guard_directory = None, accept_loss = false))]
    pub fn new(directory: String, guard_directory: Option<String>, accept_loss: bool) -> Result<Self> {
        let process = Process::get_current()?;
        let _context = process.runtime.enter();
        let (directory, options) = binding::resolve_directories(&directory, guard_directory)?;
        let device = homestate::Device::open(directory, Options { accept_loss, ..options })?;
        Ok(Self::from_device(process, device))
    }

    /// Waits for running effects, ends the connections and releases the store. In an effect handler it
    /// returns at once, and the rest follows the handler's return. In a forked child it does nothing.
    pub fn shut_down(&self) {
        self.start_shut_down();
        // Only the library's own threads, on which handlers run, are inside a runtime.
        if self.process.is_current() && Handle::try_current().is_err() {
            let closing = self.closing.lock().clone().expect("started above");
            self.process.runtime.block_on(closing);
        }
    }

    /// As `shut_down`, and returns at once. For a thread for which an effect handler waits.
    pub fn start_shut_down(&self) {
        if self.process.is_current() {
            let handle = self.handle.clone();
            let start_closing =
                || self.process.runtime.spawn(async move { handle.close().await }).map(drop).boxed().shared();
            self.closing.lock().get_or_insert_with(start_closing);
        }
    }

    /// Waits for running effects, ends the connections and releases the store's lock, as iOS requires before it suspends
    /// an application. Other calls then fail as unavailable. An effect handler cannot call it.
    pub fn suspend_device(&self) -> Result<()> {
        if Handle::try_current().is_ok() {
            return Err(HomestateError::InvalidInput("an effect handler cannot suspend the device".to_owned()));
        }
        self.run_online(async |device| device.suspend().await)
    }

    /// Ends a suspension. It fails as locked while another process has the store open, and may be repeated.
    pub fn resume_device(&self) -> Result<()> {
        self.run_online(async |device| device.resume().await)
    }

    /// Saves every line of a JSON Lines file in UTF-8 or UTF-16, or none if one is invalid, and returns their number.
    pub fn import_file(&self, path: String) -> Result<u64> {
        Ok(self.get_handle()?.import(binding::open_lines(&path)?)?)
    }

    /// Executes an operation of the HTTP API, such as `budget/transfer`, and returns its result as JSON.
    /// It has the rights of `http-token`, so it cannot answer an approval or replace a policy that has an approval rule.
    pub fn call(&self, operation: String, parameters_json: String) -> Result<String> {
        let request = (find_operation(Availability::Device, &operation)?.parse_body)(parameters_json.as_bytes())?;
        let device = self.get_handle()?;
        let response = self.process.runtime.block_on(LocalBackend::for_binding(device.clone()).execute(request))?;
        Ok(serde_json::to_string(&response)?)
    }

    /// Checks every stored record. The next sync repairs what is damaged.
    pub fn verify(&self) -> Result<Verification> {
        Ok(self.get_handle()?.verify()?.into())
    }

    pub fn get_item(&self, key: String) -> Result<Item> {
        let read = self.get_handle()?.get(&key)?;
        Ok(Item::new(read.token, read.item))
    }

    pub fn list_items(&self, prefix: String) -> Result<ItemList> {
        Ok(self.get_handle()?.list(&prefix)?.into())
    }

    pub fn list_conflicts(&self) -> Result<ItemList> {
        Ok(self.get_handle()?.list_conflicts("", &PageRequest::default())?.into())
    }

    /// Returns up to `limit` items after `after_key`, and about 4 MiB of values. It is empty after the last item. Only
    /// the first page's token covers the prefix.
    pub fn list_item_page(&self, prefix: String, after_key: Option<String>, limit: u32) -> Result<ItemList> {
        Ok(self.get_handle()?.list_page(&prefix, &PageRequest { after_key, limit: Some(limit as usize) })?.into())
    }

    /// As `list_item_page`, for the items in conflict.
    pub fn list_conflict_page(&self, after_key: Option<String>, limit: u32) -> Result<ItemList> {
        Ok(self.get_handle()?.list_conflicts("", &PageRequest { after_key, limit: Some(limit as usize) })?.into())
    }

    /// Saves a put or a delete durably, and returns its version.
    pub fn save_write(&self, write: Write) -> Result<String> {
        Ok(self.get_handle()?.save_write(write.convert()?)?.to_string())
    }

    /// Saves writes that become visible together on every replica.
    pub fn save_transaction(&self, writes: Vec<Write>) -> Result<Vec<String>> {
        let writes = writes.into_iter().map(Write::convert).collect::<Result<Vec<_>>>()?;
        Ok(self.get_handle()?.save_transaction(&writes)?.iter().map(ToString::to_string).collect())
    }

    /// Returns the token from which `wait_for_changes` reports future changes under `prefix`.
    pub fn get_change_token(&self, prefix: String) -> Result<String> {
        let device = self.get_handle()?;
        // A saved token would be a valid prefix that never changes. Its checksum keeps a real prefix from parsing.
        if let Ok(token) = prefix.parse::<ReadToken>() {
            return crate::scope::check_token_scope(&token, "").map(|()| prefix);
        }
        Ok(device.get_change_token(&prefix)?.to_string())
    }

    /// `token` is from `get_change_token`, `list_items` or the previous page.
    pub fn wait_for_changes(&self, token: String, timeout_ms: u64) -> Result<ChangePage> {
        let device = self.get_handle()?;
        let mut subscription = device.resume_subscription(token.parse()?);
        let changes = self.handle.shutdown.run_until_cancelled(subscription.receive_changes());
        let receive = async { tokio::time::timeout(Duration::from_millis(timeout_ms), changes).await };
        let homestate::ChangePage { changes, token, is_reset, .. } = match self.process.runtime.block_on(receive) {
            Ok(page) => page.ok_or(homestate::Error::DeviceClosed)??,
            // A token that never advanced would fall below the purge horizon.
            Err(_) => match device.read_changes(&token.parse()?, 1) {
                Err(homestate::Error::Suspended) => return Ok(ChangePage { keys: Vec::new(), token, reset: false }),
                page => page?,
            },
        };
        let keys = changes.into_iter().map(|change| change.key).collect();
        Ok(ChangePage { keys, token: token.to_string(), reset: is_reset })
    }

    /// Exchanges history with the cloud, or with the device at `peer`, and gets held actions decided.
    #[uniffi::method(default(peer = None, timeout_ms = 60000))]
    pub fn sync(&self, peer: Option<String>, timeout_ms: u64) -> Result<SyncReport> {
        let timeout = Duration::from_millis(timeout_ms);
        let (report, lost) = self.run_sync(async |device| match peer {
            Some(address) => device.sync_peer_with_timeout(&address, timeout).await,
            None => device.sync_with_timeout(timeout).await,
        })?;
        Ok(SyncReport { lost, ..report.into() })
    }

    /// As `sync`, for an application that the system wakes briefly: reaching `duration_ms` is no error.
    /// Decisions come before the download, and the next sync continues where this one stopped.
    #[uniffi::method(default(peer = None))]
    pub fn sync_for(&self, duration_ms: u64, peer: Option<String>) -> Result<SyncOutcome> {
        let duration = Duration::from_millis(duration_ms);
        let (outcome, lost) = self.run_sync(async |device| match peer {
            Some(address) => device.sync_peer_for(&address, duration).await,
            None => device.sync_for(duration).await,
        })?;
        let mut outcome = SyncOutcome::from(outcome);
        outcome.report.lost = lost;
        Ok(outcome)
    }

    pub fn list_cloud_addresses(&self) -> Result<Vec<String>> {
        Ok(self.get_handle()?.list_cloud_addresses())
    }

    /// Replaces the cloud's addresses, offline too. Each is `host:port`.
    pub fn set_cloud_addresses(&self, addresses: Vec<String>) -> Result<()> {
        Ok(self.get_handle()?.set_cloud_addresses(addresses)?)
    }

    /// While enabled, the device stays connected and reconnects by itself.
    pub fn set_background_sync(&self, enabled: bool) -> Result<()> {
        let (device, _context) = (self.get_handle()?, self.process.runtime.enter());
        if enabled {
            device.start_background_sync()
        } else {
            device.stop_background_sync()
        }
        Ok(())
    }

    /// Call it when the application enters or leaves the background. A device starts in the foreground.
    pub fn set_application_state(&self, state: ApplicationState) -> Result<()> {
        self.get_handle().map(|device| device.set_application_state(state))
    }

    /// Call it when a network link comes up, so that the device does not wait for its backoff.
    pub fn notify_network_available(&self) -> Result<()> {
        self.get_handle().map(|device| device.notify_network_available())
    }

    pub fn get_status(&self) -> Result<Status> {
        let device = self.get_handle()?;
        let homestate::Status {
            unsynced_writes,
            held_actions,
            conflict_count,
            stored_bytes,
            used_bytes,
            quota_bytes,
            ..
        } = device.get_status()?;
        let guard = device.get_guard_status()?;
        Ok(Status {
            household: device.get_household_id().to_string(),
            device: device.get_device_id().to_string(),
            connected: device.get_sync_state().is_connected(),
            unsynced_writes,
            held_actions,
            conflict_count,
            stored_bytes,
            used_bytes,
            quota_bytes,
            guard_directory: guard.directory.map(|directory| directory.display().to_string()),
            guard_problem: guard.problem,
            stranded_shares: guard.stranded_shares.into_iter().map(|share| (share.budget, share.amount)).collect(),
            lost_writes: device.get_losses()?.write_count,
            last_error: device.get_sync_state().get_last_error().map(str::to_owned),
        })
    }

    /// Without a handler, an action whose executor is the device stays held.
    pub fn set_effect_handler(&self, handler: Arc<dyn EffectHandler>) -> Result<()> {
        let _context = self.process.runtime.enter();
        self.get_handle().map(|device| device.set_effect_handler(Arc::new(ForeignHandler::new(handler))))
    }

    /// Connects if the action needs the gate, unless `offline`, and waits for its effect.
    #[uniffi::method(default(offline = false, timeout_ms = 15000))]
    pub fn submit_action(&self, action: Action, offline: bool, timeout_ms: u64) -> Result<ActionStatus> {
        let action = action.convert()?;
        let status = self.run_online(async |device| match offline {
            true => device.run_action_offline(action).await,
            false => device.run_action(action, Duration::from_millis(timeout_ms)).await,
        });
        status.map(Into::into)
    }

    /// As `submit_action`, for up to 100 actions that all commit, or none does. Their effects run in order.
    #[uniffi::method(default(offline = false, timeout_ms = 15000))]
    pub fn submit_group(
        &self,
        group_id: String,
        actions: Vec<Action>,
        offline: bool,
        timeout_ms: u64,
    ) -> Result<GroupStatus> {
        let group = ActionGroup { group_id, actions: actions.into_iter().map(Action::convert).collect::<Result<_>>()? };
        let status = match offline {
            true => self.get_handle()?.submit_group(group)?,
            false => {
                self.run_online(async |device| device.run_group(group, Duration::from_millis(timeout_ms)).await)?
            }
        };
        Ok(status.into())
    }

    /// Online, like the next two. Returns the household's actions that wait for an approver, with their content.
    pub fn list_approvals(&self) -> Result<Vec<PendingApproval>> {
        Ok(self.run_online(async |device| device.list_approvals().await)?.into_iter().map(Into::into).collect())
    }

    /// Call it only on a person's word, never for the model that submits actions.
    #[uniffi::method(default(content_hash = None))]
    pub fn approve_action(&self, request_id: String, content_hash: Option<String>) -> Result<ActionStatus> {
        self.run_online(async |device| device.answer_approval(&request_id, Verdict::Approved, content_hash).await)
            .map(Into::into)
    }

    #[uniffi::method(default(content_hash = None))]
    pub fn deny_action(&self, request_id: String, content_hash: Option<String>) -> Result<ActionStatus> {
        self.run_online(async |device| device.answer_approval(&request_id, Verdict::Denied, content_hash).await)
            .map(Into::into)
    }

    /// Answers as an offline submission would, with no side effect.
    pub fn explain_action(&self, action: Action) -> Result<ActionStatus> {
        Ok(self.get_handle()?.explain_action(&action.convert()?)?.into())
    }

    pub fn get_action_status(&self, request_id: String) -> Result<ActionStatus> {
        Ok(self.get_handle()?.get_action_status(&request_id)?.into())
    }

    pub fn list_actions(&self) -> Result<Vec<ActionStatus>> {
        Ok(self.get_handle()?.list_actions()?.into_iter().map(Into::into).collect())
    }

    /// Returns up to `limit` of the actions that follow `after`, the last one of the previous page.
    pub fn list_action_page(&self, after: Option<ActionStatus>, limit: u32) -> Result<Vec<ActionStatus>> {
        let after = after.map(|status| status.device.parse().map(|device| ActionId::new(&status.request_id, device)));
        let statuses = self.get_handle()?.list_actions_page(after.transpose()?.as_ref(), limit as usize)?;
        Ok(statuses.into_iter().map(Into::into).collect())
    }

    /// An action that was already sent stays held until the next sync.
    pub fn cancel_action(&self, request_id: String) -> Result<ActionStatus> {
        Ok(self.get_handle()?.cancel_action(&request_id)?.into())
    }

    /// Settles a committed action. The budget shows it after the next sync.
    #[uniffi::method(default(charged = None, result_json = None))]
    pub fn report_outcome(
        &self,
        request_id: String,
        outcome: Outcome,
        charged: Option<u64>,
        result_json: Option<String>,
    ) -> Result<ActionStatus> {
        let report = Report { charged, result: parse_json_text(result_json)?, ..outcome.into() };
        Ok(self.get_handle()?.report_outcome(&request_id, report)?.into())
    }

    /// Online. A retry with the same `refund_id` refunds once.
    pub fn refund_action(&self, request_id: String, refund_id: String, amount: u64) -> Result<ActionStatus> {
        self.run_online(async |device| device.refund_action(&request_id, &refund_id, amount).await).map(Into::into)
    }

    pub fn get_budget(&self, name: String) -> Result<Budget> {
        Ok(self.get_handle()?.get_budget(&name)?.into())
    }

    /// Online and owner only, like the methods that follow. `period` is day, week or month.
    /// Without `escrow`, a budget keeps its cap, and a new one has 0.
    /// `count_undated` lets a longer period count the amounts for which a release before 0.4.0 stored no day.
    /// `parent` and `member` make it an allowance. An omitted one keeps its value, and "" removes it.
    #[uniffi::method(default(escrow = None, count_undated = false, parent = None, member = None))]
    #[allow(clippy::too_many_arguments, reason = "the bindings pass them as optional named arguments")]
    pub fn set_budget(
        &self,
        name: String,
        limit: u64,
        currency: String,
        period: String,
        escrow: Option<u64>,
        count_undated: bool,
        parent: Option<String>,
        member: Option<String>,
    ) -> Result<()> {
        let change = BudgetChange { limit, currency, period: period.parse()?, escrow, count_undated };
        self.run_online(async |device| device.change_allowance(&name, change, parent, member).await)
    }

    /// `shares` maps device ids to amounts. An empty map selects the automatic split.
    pub fn split_budget(&self, name: String, shares: std::collections::HashMap<String, u64>) -> Result<()> {
        let targets =
            shares.into_iter().map(|(device, amount)| Ok((device.parse()?, amount))).collect::<Result<_>>()?;
        self.run_online(async |device| device.split_budget(&name, targets).await)
    }

    pub fn set_policy(&self, policy_json: String) -> Result<()> {
        let policy = parse_json(policy_json.as_bytes())?;
        self.run_online(async |device| device.set_policy(policy).await)
    }

    pub fn remove_device(&self, device_id: String) -> Result<()> {
        let removed = device_id.parse()?;
        self.run_online(async |device| device.remove_device(removed).await)
    }
}

#[uniffi::remote(Enum)]
pub enum ApplicationState {
    Foreground,
    Background,
}

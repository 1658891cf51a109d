//! Executes the API's operations on a store that this process has open.

mod callers;
mod effects;

use std::{io::BufRead, path::Path, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream::BoxStream};
use homestate::{Caller, Device, Options, PageRequest, StoreTransaction};
use homestate_api::*;
use homestate_core::{
    delegation::Delegation, escrow::BudgetDefinition, membership::sync_time::record_sync_time, view::ItemView,
};
use tokio::task::block_in_place;
use tokio_stream::wrappers::WatchStream;

use self::{callers::Callers, effects::EffectRouter};
use crate::exec::EffectCommand;

const OPTIONAL_SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const PERMIT_TIMEOUT: Duration = Duration::from_secs(3);
const PERMIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_UNSYNCED_ITEMS: usize = 50;

#[derive(Clone)]
pub struct LocalBackend {
    device: Device,
    effects: Arc<EffectRouter>,
    callers: Arc<Callers>,
    /// The caller of the current request, if it has a name.
    caller: Option<Arc<Caller>>,
    /// Set by `serve --offline`.
    is_cloud_disabled: bool,
}

/// The error of either layer, so that `?` converts both.
struct Failure(Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl From<homestate::Error> for Failure {
    fn from(error: homestate::Error) -> Self {
        Self(convert_error(error))
    }
}

fn convert_error(error: homestate::Error) -> Error {
    use homestate::{CloseReason, Error as DeviceError};
    let code = match error {
        DeviceError::Core(error) => return error.into(),
        DeviceError::Closed(CloseReason::Failed(homestate_core::Error::QuotaExceeded(_))) => ErrorCode::QuotaExceeded,
        DeviceError::Untrusted { .. }
        | DeviceError::Closed(CloseReason::DeviceRemoved | CloseReason::HouseholdDeleted) => {
            ErrorCode::PermissionDenied
        }
        DeviceError::Connection { .. }
        | DeviceError::Closed(_)
        | DeviceError::Timeout { .. }
        | DeviceError::CertificateExpired => ErrorCode::Unavailable,
        _ => ErrorCode::Internal,
    };
    Error::new(code, error)
}

impl LocalBackend {
    pub async fn join(directory: &Path, invite: &str, name: &str, options: Options) -> homestate::Result<Self> {
        Device::join(directory, name, invite, options).await.map(Self::new)
    }

    pub fn open(directory: &Path) -> homestate::Result<Self> {
        // The handle serves many callers, and one's read must not change another's write.
        Device::open(directory, Options { max_remembered_reads: 0, ..Options::default() }).map(Self::new)
    }

    fn new(device: Device) -> Self {
        device.get_directory().into_iter().for_each(crate::daemon::reserve_files);
        Self { device, effects: Arc::default(), callers: Arc::default(), caller: None, is_cloud_disabled: false }
    }

    pub fn with_cloud_disabled(self, is_cloud_disabled: bool) -> Self {
        Self { is_cloud_disabled, ..self }
    }

    /// Returns a backend whose writes without a token supersede what the caller `name` last read.
    pub fn with_caller(self, name: &[u8]) -> Result<Self> {
        Ok(Self { caller: Some(self.callers.get_or_create(name)?), ..self })
    }

    pub fn get_caller(&self) -> Option<Arc<Caller>> {
        self.caller.clone()
    }

    /// An action or a report of the handle would supersede the writes of other clients' held actions.
    fn get_action_caller(&self) -> Arc<Caller> {
        self.get_caller().unwrap_or_else(|| Caller::for_anonymous_clients().into())
    }

    pub fn get_device(&self) -> &Device {
        &self.device
    }

    pub fn set_effect_command(&self, command: EffectCommand, filter: StreamEffects) {
        self.effects.set_command(command, filter);
        self.device.set_effect_handler(self.effects.clone());
    }

    pub fn subscribe_effects(&self, filter: StreamEffects) -> impl Stream<Item = PendingEffect> + use<> {
        // The actions' lock may be held for as long as an import runs.
        block_in_place(|| {
            self.device.set_effect_handler(self.effects.clone());
            self.device.update_effect_handler(|| self.effects.subscribe(filter))
        })
    }

    /// The stream still gets the effects whose permits were requested for it, if they arrive within [`PERMIT_TIMEOUT`].
    fn close_effect_stream(&self, stream_id: String) {
        let (Self { device, effects, .. }, deadline) = (self.clone(), tokio::time::Instant::now() + PERMIT_TIMEOUT);
        let close_stream = move || {
            let update = |request_ids| {
                let awaited_ids = if tokio::time::Instant::now() < deadline { request_ids } else { Default::default() };
                effects.close_stream(&stream_id, awaited_ids)
            };
            block_in_place(|| device.update_effect_handler_with_permits(update))
        };
        if !close_stream() {
            tokio::spawn(async move {
                while !close_stream() {
                    tokio::time::sleep(PERMIT_POLL_INTERVAL).await;
                }
            });
        }
    }

    /// Starts no further effect, and gives the clients of the effect stream `grace_period` to finish theirs.
    /// It returns once those of this process's command have ended too.
    pub async fn stop_effects(&self, grace_period: Duration) {
        self.effects.stop_accepting();
        let _ = tokio::time::timeout(grace_period, self.device.run_effects()).await;
        self.effects.abandon_streamed_effects();
        self.device.run_effects().await;
    }

    pub fn import_lines(&self, input: impl BufRead) -> Result<Imported> {
        let result = block_in_place(|| self.device.import_as(self.caller.clone(), input));
        Ok(Imported { imported_writes: result.map_err(convert_error)? })
    }

    /// Blocks until `output` has taken every line. Returns the token of the read, which it does not record.
    pub fn export_lines(&self, output: impl std::io::Write) -> Result<homestate_core::token::ReadToken> {
        self.device.export_with_token(output).map(|(_, token)| token).map_err(convert_error)
    }

    /// Returns the device for an operation that needs the cloud.
    fn require_cloud(&self) -> Result<&Device> {
        if self.is_cloud_disabled {
            return Err(Error::new(ErrorCode::Unavailable, "this needs the cloud, and the daemon runs with --offline"));
        }
        Ok(&self.device)
    }

    /// Runs the network part of `request`, and returns the read that answers it.
    async fn execute_online(&self, request: Request) -> Result<Response, Failure> {
        let show_budget = |name| Request::ShowBudget(ShowBudget { name });
        let read = match request {
            Request::Synchronize(request) => return Ok(self.synchronize(request).await?.into()),
            Request::SubmitAction(request) => return Ok(self.submit_action(request).await?.into()),
            Request::FinishEffect(request) => {
                return Ok(self.effects.finish_effect(request).await.map(|()| Empty {})?.into());
            }
            Request::CloseEffectStream(request) => {
                self.close_effect_stream(request.stream_id);
                return Ok(Empty {}.into());
            }
            Request::CancelAction(request) => return Ok(self.cancel_action(&request.request_id).await?.into()),
            Request::ReportOutcome(ReportOutcome { request_id, report }) => {
                let (device, caller) = (&self.device, Some(self.get_action_caller()));
                let status = match self.is_cloud_disabled {
                    true => block_in_place(|| device.report_outcome_as(caller, &request_id, report))?,
                    false => device.sync_and_report_outcome(caller, &request_id, report, OPTIONAL_SYNC_TIMEOUT).await?,
                };
                return Ok(status.into());
            }
            Request::RefundAction(RefundAction { request_id, refund_id, amount }) => {
                return Ok(self.require_cloud()?.refund_action(&request_id, &refund_id, amount).await?.into());
            }
            Request::RemoveDevice(RemoveDevice { device }) => {
                self.require_cloud()?.remove_device(device).await?;
                ListDevices {}.into()
            }
            Request::SetPolicy(SetPolicy { policy }) => {
                self.require_cloud()?.set_policy(policy).await?;
                ShowPolicy {}.into()
            }
            Request::SetBudget(SetBudget { name, limit, currency, period, escrow }) => {
                let cloud = self.require_cloud()?;
                match escrow {
                    Some(escrow) => {
                        cloud.set_budget(&name, BudgetDefinition { limit, currency, period, escrow }).await?
                    }
                    None => cloud.set_budget_limit(&name, limit, &currency, period).await?,
                }
                show_budget(name)
            }
            Request::SplitBudget(SplitBudget { name, shares }) => {
                self.require_cloud()?.split_budget(&name, shares.into_iter().collect()).await?;
                show_budget(name)
            }
            Request::RevokeShare(RevokeShare { name, device }) => {
                self.require_cloud()?.revoke_share(&name, device).await?;
                show_budget(name)
            }
            Request::WriteOffShare(WriteOffShare { name, device }) => {
                self.require_cloud()?.write_off_share(&name, device).await?;
                show_budget(name)
            }
            // One index lookup is cheaper than handing the thread's other tasks over.
            request @ Request::Get(_) => return self.execute_on_store(request),
            request => request,
        };
        block_in_place(|| self.execute_on_store(read))
    }

    fn execute_on_store(&self, request: Request) -> Result<Response, Failure> {
        let device = &self.device;
        Ok(match request {
            Request::Put(put) => Written { version: self.save_writes(put.into(), None)?.versions[0] }.into(),
            Request::Delete(delete) => Written { version: self.save_writes(delete.into(), None)?.versions[0] }.into(),
            Request::Write(write) => self.save_writes(write, None)?.into(),
            Request::DelegatedWrite(DelegatedWrite { write, allowed_prefixes }) => {
                let write = Write { writes: vec![write], request_id: None };
                Written {
                    version: self
                        .save_writes(write, Some(Delegation { allowed_prefixes: allowed_prefixes.into() }))?
                        .versions[0],
                }
                .into()
            }
            Request::ListConflicts(request) => {
                let list = |after_key, limit| {
                    let request = PageRequest { after_key, limit: Some(limit) };
                    let page = device.list_conflicts("", &request).map_err(convert_error)?;
                    Ok((page.items, page.token, page.next_after_key))
                };
                request
                    .read_page(
                        |point| Ok(device.read(|view| Ok(point.is_covered_by(view))).map_err(convert_error)??),
                        list,
                    )?
                    .into()
            }
            Request::ListUnsynced(_) => device.read(list_unsynced_items)?.into(),
            Request::GetStatus(_) => self.get_status()?.into(),
            Request::ShowCloud(_) => CloudAddresses { addresses: device.list_cloud_addresses() }.into(),
            Request::SetCloud(request) => {
                device.set_cloud_addresses(request.addresses)?;
                CloudAddresses { addresses: device.list_cloud_addresses() }.into()
            }
            Request::Verify(_) => device.verify()?.into(),
            Request::Compact(_) => device.compact().and_then(|()| self.get_status())?.into(),
            Request::ShowBudget(ShowBudget { name }) => device.get_budget(&name)?.into(),
            Request::ListBudgets(_) => BudgetList { budgets: device.list_budgets()? }.into(),
            Request::TransferShare(TransferShare { name, device: recipient, amount, transfer_id }) => {
                device.transfer_share_once(transfer_id.as_deref(), &name, recipient, amount)?;
                device.get_budget(&name)?.into()
            }
            Request::ExplainAction(ExplainAction { action }) => device.explain_action(&action)?.into(),
            Request::GetActionStatus(request) => device.get_action_status(&request.request_id)?.into(),
            Request::ListActions(request) => {
                request.read_page(|after, limit| device.list_actions_page(after, limit).map_err(convert_error))?.into()
            }
            Request::List(request) => {
                device.read_prefix(&request.prefix, |view| Ok(list_items(view, &request)))??.into()
            }
            Request::Changes(request) => device.read(|view| Ok(list_changes(view, &request)))??.into(),
            request => device.read(|view| Ok(execute_read(view, &request)))??,
        })
    }

    fn save_writes(&self, write: Write, delegation: Option<Delegation>) -> Result<WrittenTransaction, Failure> {
        let convert = |DecodedWrite { key, value, replaces }| homestate::Write { key, value, replaces };
        let (id, writes) = write.decode()?;
        let (device, writes) = (self.device.get_device_id(), writes.into_iter().map(convert).collect::<Vec<_>>());
        let save = |transaction: &mut StoreTransaction<'_>| {
            self.caller.iter().for_each(|caller| transaction.set_caller(caller.clone()));
            if let Some(delegation) = &delegation {
                transaction.begin_delegated_writes(delegation, writes.iter().map(|write| write.key.as_str()))?;
                delegation.declare_for_writes(transaction, writes.len())?;
            }
            // The receipt must replicate, and be lost, together with the writes.
            transaction.add_writes(&writes)
        };
        let versions = self.device.write(|transaction| match id {
            Some(id) => id.save_once(transaction, device, save),
            None => save(transaction),
        })?;
        Ok(WrittenTransaction { versions })
    }

    fn get_status(&self) -> homestate::Result<Status> {
        let homestate::Status {
            unsynced_writes,
            held_actions,
            conflict_count,
            stored_bytes,
            used_bytes,
            quota_bytes,
            ..
        } = self.device.get_status()?;
        let guard = self.device.get_guard_status()?;
        Ok(Status {
            household: self.device.get_household_id(),
            device: self.device.get_device_id(),
            connected: self.device.get_sync_state().is_connected(),
            unsynced_writes,
            held_actions,
            conflict_count,
            stored_bytes,
            used_bytes,
            quota_bytes,
            last_error: self.device.get_sync_state().get_last_error().map(str::to_owned),
            guard_directory: guard.directory.map(|directory| directory.display().to_string()),
            guard_problem: guard.problem,
            stranded_shares: guard.stranded_shares,
            lost_writes: self.device.get_losses()?.write_count,
        })
    }

    async fn synchronize(&self, request: Synchronize) -> Result<SyncReport, Failure> {
        let timeout = convert_timeout(request.timeout_s.unwrap_or(DEFAULT_SYNC_TIMEOUT_S))?;
        let earlier_losses = self.device.get_losses().unwrap_or_default();
        let initial_position = self.device.read(|transaction| Ok(transaction.get_received_position())).unwrap_or(0);
        let (start, mut may_retry) = (std::time::Instant::now(), true);
        let outcome = loop {
            let remaining_time = timeout.saturating_sub(start.elapsed());
            let outcome = match &request.peer {
                Some(address) => self.device.sync_peer_for(address, remaining_time).await,
                None => self.sync_cloud(self.require_cloud()?, remaining_time).await,
            };
            // The reads after the exchange may be the first to find damage, which the next session repairs.
            if !matches!(outcome, Err(homestate::Error::Damaged(_))) || !std::mem::take(&mut may_retry) {
                break outcome;
            }
        };
        let outcome = outcome.map_err(|error| self.describe_sync_failure(error, initial_position))?;
        let homestate::SyncReport { sent_writes, received_writes, sent_bytes, received_bytes } = outcome.report;
        let homestate::RemainingWork { unsynced_writes, held_actions, unreceived_writes } = outcome.remaining;
        let lost = self.device.get_losses().ok().filter(|losses| !losses.is_empty() && *losses != earlier_losses);
        let error = match outcome.require_complete(timeout) {
            Err(error) if !request.allow_incomplete => return Err(error.into()),
            result => result.err().map(|error| error.to_string()),
        };
        let (complete, remaining) =
            (error.is_none(), RemainingWork { unsynced_writes, held_actions, unreceived_writes });
        Ok(SyncReport { sent_writes, received_writes, sent_bytes, received_bytes, complete, error, remaining, lost })
    }

    /// Adds to a full disk's error what the sync has saved since `initial_position`.
    fn describe_sync_failure(&self, error: homestate::Error, initial_position: u64) -> Error {
        let (homestate::Error::DiskFull, Ok(status)) = (&error, self.device.get_status()) else {
            return convert_error(error);
        };
        let saved_count = status.staged_position.unwrap_or(status.position).saturating_sub(initial_position);
        let message = format!(
            "the disk is full; this sync saved {saved_count} entries of the log, and the next one continues after \
             them; {} writes are not confirmed by the cloud",
            status.unsynced_writes
        );
        Error::new(ErrorCode::Internal, message)
    }

    async fn sync_cloud(&self, device: &Device, timeout: Duration) -> homestate::Result<homestate::SyncOutcome> {
        let start = std::time::Instant::now();
        // The sync starts the connection, so that its report counts every write.
        let (outcome, _connection) = tokio::join!(biased; device.sync_for(timeout), async { device.hold_connection() });
        let outcome = outcome?;
        if outcome.is_complete() && self.record_sync_time()? {
            // A later sync sends the record if this one cannot.
            let _ = device.sync_for(timeout.saturating_sub(start.elapsed()).min(OPTIONAL_SYNC_TIMEOUT)).await;
        }
        Ok(outcome)
    }

    async fn submit_action(&self, request: SubmitAction) -> Result<ActionStatus, Failure> {
        let timeout = convert_timeout(request.timeout_s.unwrap_or(DEFAULT_ACTION_TIMEOUT_S))?;
        let session = request.session.as_deref().filter(|_| self.caller.is_none());
        let build_caller = |name| {
            let caller = Caller::for_session(name);
            request.session_reads.iter().for_each(|token| caller.record_read(token));
            caller.into()
        };
        let caller = Some(session.map_or_else(|| self.get_action_caller(), build_caller));
        Ok(if !request.offline && !self.is_cloud_disabled {
            self.device.run_action_as(caller, request.action, timeout).await?
        } else {
            self.device.run_action_offline_as(caller, request.action).await?
        })
    }

    async fn cancel_action(&self, request_id: &str) -> Result<ActionStatus, Failure> {
        let status = block_in_place(|| self.device.cancel_action(request_id))?;
        // The `unknown` of a commit that a restore has lost may hide a pending effect.
        let may_be_pending = status.outcome.is_none_or(|outcome| outcome == homestate::action::Outcome::Unknown);
        if status.state == ActionState::Held || (status.state == ActionState::Committed && may_be_pending) {
            // The action was sent, so the gate decides. If it is unreachable, the cancellation stays held.
            self.try_sync().await;
        }
        Ok(block_in_place(|| self.device.get_action_status(request_id))?)
    }

    /// Sends what was just saved, if the cloud is reachable. Otherwise a later sync does.
    async fn try_sync(&self) {
        if !self.is_cloud_disabled
            && let Err(error) = self.device.sync_without_effects(OPTIONAL_SYNC_TIMEOUT).await
        {
            tracing::warn!("the change is saved on this device and has not reached the cloud: {error}");
        }
    }

    /// Returns whether the time was due and is now written.
    pub fn record_sync_time(&self) -> homestate::Result<bool> {
        let (device, now_ms) = (self.device.get_device_id(), self.device.get_clock().get_wall_time_ms());
        block_in_place(|| self.device.write(|transaction| Ok(record_sync_time(transaction, device, now_ms)?)))
    }
}

fn list_unsynced_items(view: &mut StoreTransaction<'_>) -> homestate::Result<UnsyncedItems> {
    let (point, (keys, item_count)) = (view.get_read_point()?, view.list_unsynced_keys(MAX_UNSYNCED_ITEMS)?);
    let items = keys.iter().map(|key| Ok(Item::new(view.get_item(key)?, point.clone())));
    Ok(UnsyncedItems { items: items.collect::<homestate::Result<_>>()?, item_count })
}

impl Backend for LocalBackend {
    async fn execute(&self, request: Request) -> Result<Response> {
        self.execute_online(request).await.map_err(|Failure(error)| error)
    }

    async fn subscribe(&self) -> Result<BoxStream<'static, ()>> {
        Ok(WatchStream::from_changes(self.device.watch_commits()).map(drop).boxed())
    }
}

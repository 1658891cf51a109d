//! Where a device command executes: in the store's daemon if one runs, otherwise in this process.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use clap::{Args, CommandFactory, error::ErrorKind};
use futures::StreamExt;
use homestate::{Caller, Device, Options};
use homestate_api::{
    ActionStatus, Backend, CloseEffectStream, DEFAULT_SYNC_TIMEOUT_S, ErrorCode, ExplainAction, FinishEffect,
    GetActionStatus, GroupStatus, List, ListDevices, LocalBackend, MAX_PAGE_ITEMS, Operation, StreamEffects,
    SubmitAction, SubmitGroup, SyncReport, Synchronize,
};
use homestate_core::{DeviceId, token::ReadToken};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::{
    contention::{announce_wait, wait_for_contention},
    daemon::{DaemonClient, Endpoint, reserve_files},
    exec::EffectCommand,
    signals::ExitDeferral,
};

/// How long a command waits for another short command to release the store.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
pub const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Args, Clone)]
pub struct DirectoryArgs {
    /// The device's store directory
    #[arg(long = "dir", env = "HOMESTATE_DIR", value_name = "DIRECTORY", global = true)]
    path: Option<PathBuf>,
}

impl DirectoryArgs {
    /// Exits with a usage error if there is none. A global argument cannot be declared as required.
    pub fn get_path(&self) -> &Path {
        self.path.as_deref().unwrap_or_else(|| {
            let message = "no store directory: pass --dir <DIRECTORY> or set HOMESTATE_DIR";
            crate::Cli::command().error(ErrorKind::MissingRequiredArgument, message).exit()
        })
    }
}

/// Selects the effect of one action. A command that does not wait for the gate, `is_offline`, must claim no permit.
pub fn build_action_filter(request_id: &str, is_offline: bool) -> StreamEffects {
    let (request_id, max_running) = (Some(request_id.to_owned()), is_offline.then_some(0));
    StreamEffects { request_id, max_running, ..StreamEffects::default() }
}

pub fn open_backend(directory: &Path, accept_loss: bool) -> homestate::Result<LocalBackend> {
    // The handle serves many callers, and one's read must not change another's write.
    let device = Device::open(directory, Options { max_remembered_reads: 0, accept_loss, ..Options::default() })?;
    reserve_files(directory);
    Caller::reserve_command_files(directory);
    Ok(LocalBackend::new(device))
}

pub enum Target {
    Local(LocalBackend),
    Daemon(Box<DaemonClient>),
}

impl Drop for Target {
    fn drop(&mut self) {
        if let Self::Local(backend) = self {
            backend.get_device().finish_maintenance();
        }
    }
}

impl Target {
    pub fn open(directory: &DirectoryArgs) -> Result<Self> {
        Self::open_path(directory.get_path())
    }

    /// As [`Self::open`], for a client that is no command. Its writes supersede only those of the session `name`.
    pub fn open_as_session(directory: &DirectoryArgs, name: &str) -> Result<Self> {
        let mut target = Self::open(directory)?;
        match &mut target {
            Self::Local(backend) => *backend = backend.clone().with_session(name.as_bytes())?,
            Self::Daemon(client) => client.session = Some(name.to_owned()),
        }
        Ok(target)
    }

    /// As [`Self::open`], for a command that a person has typed. The MCP server never calls it.
    pub fn open_as_approver(directory: &DirectoryArgs) -> Result<Self> {
        let mut target = Self::open(directory)?;
        match &mut target {
            Self::Local(backend) => *backend = backend.clone().with_approver_rights(true),
            Self::Daemon(client) => {
                let Some(endpoint) = Endpoint::find(directory.get_path())? else {
                    bail!("the daemon has just stopped")
                };
                **client = DaemonClient::new(&endpoint.with_approval_token(directory.get_path())?);
            }
        }
        Ok(target)
    }

    pub fn open_path(directory: &Path) -> Result<Self> {
        Self::open_for_repair(directory, false)
    }

    /// The process that has the store locked may be a daemon that has not published its endpoint yet.
    pub fn open_for_repair(directory: &Path, accept_loss: bool) -> Result<Self> {
        let (deadline, mut wait_lock) = (Instant::now() + LOCK_TIMEOUT, None);
        loop {
            if let Some(endpoint) = Endpoint::find(directory)? {
                return Ok(Self::Daemon(DaemonClient::new(&endpoint).into()));
            }
            match open_backend(directory, accept_loss) {
                Err(homestate::Error::Locked { .. }) if Instant::now() < deadline => {
                    wait_lock = wait_lock.or_else(|| announce_wait(directory));
                    std::thread::sleep(LOCK_RETRY_INTERVAL)
                }
                result => return Ok(Self::Local(result?.with_command())),
            }
        }
    }

    pub async fn call<O: Operation>(&self, operation: O) -> homestate_api::Result<O::Response> {
        match self {
            // A session's requests have no user who could end them.
            Self::Local(backend) if !backend.get_caller().is_command() => tokio::select! {
                biased;
                response = backend.call(operation) => response,
                error = wait_for_contention(backend.get_device()) => Err(error),
            },
            Self::Local(backend) => backend.call(operation).await,
            Self::Daemon(client) => client.call(operation).await,
        }
    }

    /// Calls `operation` while `command` is the handler of the effects that match `filter`. The
    /// command runs in this process, with its environment, even if a daemon holds the store.
    /// It returns once every effect that it has taken is finished. A stop signal waits for that too.
    pub async fn call_with_handler<O: Operation>(
        &self,
        operation: O,
        command: Option<EffectCommand>,
        filter: StreamEffects,
    ) -> Result<O::Response> {
        let Some(command) = command else { return Ok(self.call(operation).await?) };
        let deferral = ExitDeferral::begin()?;
        let client = match self {
            Self::Daemon(client) => client,
            Self::Local(backend) => {
                command.register(backend, filter);
                let response = deferral.run_until_stopped(self.call(operation)).await;
                backend.stop_effects(Duration::ZERO).await;
                return Ok(deferral.end(response).await?);
            }
        };
        let filter = command.limit_filter(filter);
        let stream_id = format!("{:032x}", rand::random::<u128>());
        let mut effects =
            client.stream_effects(&StreamEffects { stream_id: Some(stream_id.clone()), ..filter }).await?;
        let stream_end = CancellationToken::new();
        let call = async {
            let response = deferral.run_until_stopped(client.call(operation)).await;
            // An effect may be on its way, so the daemon ends the stream.
            if client.build_handler_client().call(CloseEffectStream { stream_id }).await.is_ok() {
                stream_end.run_until_cancelled(client.wait_for_failed_probe()).await;
            }
            stream_end.cancel();
            response
        };
        let run_effects = async {
            let mut running = JoinSet::new();
            while let Some(Some(Ok(effect))) = stream_end.run_until_cancelled(effects.next()).await {
                let (client, command) = (client.build_handler_client(), command.clone());
                running.spawn(async move {
                    let outcome = command
                        .run_effect(
                            &effect.action,
                            effect.is_local,
                            effect.deadline_uptime_ms,
                            effect.lock_path.is_some(),
                        )
                        .await;
                    let finish = FinishEffect { effect_id: effect.effect_id, outcome, charged: None, result: None };
                    if let Err(error) = client.call(finish).await {
                        tracing::warn!(
                            "the outcome {outcome} of {:?} is not stored: {error}",
                            effect.action.request_id
                        );
                    }
                });
            }
            stream_end.cancel();
            running.join_all().await;
        };
        let (response, ()) = tokio::join!(call, run_effects);
        Ok(deferral.end(response).await?)
    }

    /// Submits an action while `command` is the handler of its effect. A connected daemon sends a held action as soon as
    /// that has a handler, so a retry that will be rejected gets none.
    pub async fn submit_action(&self, request: SubmitAction, command: Option<EffectCommand>) -> Result<ActionStatus> {
        let is_rejected = command.is_some()
            && matches!(self, Self::Daemon(_))
            && self.call(GetActionStatus { request_id: request.action.request_id.clone() }).await.is_ok()
            && self
                .call(ExplainAction { action: request.action.clone() })
                .await
                .is_err_and(|error| error.code == ErrorCode::InvalidInput);
        let filter = build_action_filter(&request.action.request_id, request.offline);
        self.call_with_handler(request, command.filter(|_| !is_rejected), filter).await
    }

    /// As [`Self::submit_action`], for a group.
    pub async fn submit_group(&self, request: SubmitGroup, command: Option<EffectCommand>) -> Result<GroupStatus> {
        // A held group that is sent as soon as it has a handler must be this one.
        let actions = &request.group.actions;
        if let (Some(_), Self::Daemon(_), Some(first)) = (&command, self, actions.first())
            && self.call(GetActionStatus { request_id: first.request_id.clone() }).await.is_ok()
            && let Err(error) = self.call(SubmitGroup { offline: true, ..request.clone() }).await
        {
            return Err(error.into());
        }
        let request_ids = Vec::from_iter(actions.iter().map(|action| action.request_id.as_str())).join("\n");
        let filter = build_action_filter(&request_ids, request.offline);
        self.call_with_handler(request, command, filter).await
    }

    /// A connected daemon may start effects between the opening of the stream and the sync, which then does not wait for the
    /// rest of the backlog. So the sync is repeated while the number of held actions falls.
    pub async fn sync_backlog(&self, mut request: Synchronize, command: Option<EffectCommand>) -> Result<SyncReport> {
        let timeout_s = request.timeout_s.unwrap_or(DEFAULT_SYNC_TIMEOUT_S);
        let (started_at, mut held_count) = (Instant::now(), u64::MAX);
        let uses_stream = command.is_some() && matches!(self, Self::Daemon(_));
        let mut report = self.call_with_handler(request.clone(), command.clone(), StreamEffects::default()).await?;
        while uses_stream && report.complete && (1..held_count).contains(&report.remaining.held_actions) {
            let remaining_s = timeout_s - started_at.elapsed().as_secs_f64();
            if remaining_s <= 0.0 {
                break;
            }
            (held_count, request.timeout_s) = (report.remaining.held_actions, Some(remaining_s));
            let next = self.call_with_handler(request.clone(), command.clone(), StreamEffects::default()).await?;
            report = SyncReport {
                sent_writes: report.sent_writes + next.sent_writes,
                received_writes: report.received_writes + next.received_writes,
                sent_bytes: report.sent_bytes + next.sent_bytes,
                received_bytes: report.received_bytes + next.received_bytes,
                lost: next.lost.or(report.lost),
                ..next
            };
        }
        Ok(report)
    }

    /// Accepts a device id, or a name that exactly one enrolled device has.
    pub async fn resolve_device(&self, text: &str) -> Result<DeviceId> {
        if let Ok(device) = text.parse() {
            return Ok(device);
        }
        let mut devices = self.call(ListDevices {}).await?.devices;
        if !devices.iter().any(|info| info.name == text) {
            bail!("no known device has the id or name {text:?}; run `homestate sync`, then `homestate device list`");
        }
        devices.retain(|info| info.name == text);
        if devices.iter().any(|info| !info.removed) {
            devices.retain(|info| !info.removed);
        }
        match devices.as_slice() {
            [info] => Ok(info.device),
            _ => bail!("{} devices have the name {text:?}; pass an id from `homestate device list`", devices.len()),
        }
    }

    /// Reads every page, and returns the token of the whole prefix.
    pub async fn read_prefix_token(&self, scope: Option<&str>, prefix: &str) -> Result<Option<ReadToken>> {
        let mut page = None;
        loop {
            let response = self
                .call(List {
                    prefix: prefix.to_owned(),
                    limit: Some(MAX_PAGE_ITEMS),
                    page,
                    scope: scope.map(str::to_owned),
                })
                .await?;
            page = response.next_page;
            if page.is_none() {
                return Ok(response.token);
            }
        }
    }
}

//! `join`, `sync`, `status`, `compact`, `cloud ...`, `device ...` and `policy ...`.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use homestate::{
    Device, Options,
    action::{FileGuard, Spend},
};
use homestate_api::{
    Compact, DeviceList, GetStatus, ListDevices, LocalBackend, RemoveDevice, SetCloud, SetPolicy, ShowCloud,
    ShowPolicy, Status, Synchronize, Verify,
};
use serde_json::json;

use crate::{
    daemon::reserve_files,
    exec::ExecArgs,
    input::{parse_seconds, read_json, read_text},
    logging::print_line,
    output::{Output, escape_controls},
    progress::{ProgressLine, UPDATE_INTERVAL},
    target::{DirectoryArgs, Target},
};

#[derive(Args)]
#[command(after_help = "Example:\n  homestate join --dir ~/.homestate --name laptop homestate1_...")]
pub struct JoinArgs {
    /// This device's name in the household
    #[arg(long)]
    name: String,
    /// The string from `homestate household invite`, or - to read it from standard input, which keeps it out of
    /// the process list and the shell's history
    invite: String,
    /// Where to keep the rollback guard: persistent, and outside the store and its backups
    /// [default: under XDG_STATE_HOME]
    #[arg(long, value_name = "DIRECTORY")]
    guard_directory: Option<PathBuf>,
    /// Make the device a leaf, which stores only these scopes and the default one; "" is the default one alone
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    scopes: Option<Vec<String>>,
    /// Make the device a leaf, which stores only these prefixes of the default scope
    #[arg(long, value_name = "PREFIXES", value_delimiter = ',')]
    prefixes: Option<Vec<String>>,
}

#[derive(Args)]
#[command(after_help = "Examples:\n  homestate sync --exec ./handler.sh\n  homestate sync --peer 192.168.1.20:7400")]
pub struct SyncArgs {
    /// Synchronize with the device that listens at this address, and not with the cloud
    #[arg(long, value_name = "ADDRESS")]
    peer: Option<String>,
    /// Stop after this time, and report what remains. The next sync continues there [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    /// Let the repair of a damaged store discard unsent writes that may be intact, such as those on an unreadable page.
    /// Also send an interrupted escrow spend while the rollback guard is missing
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    exec: ExecArgs,
}

#[derive(Subcommand)]
pub enum CloudCommand {
    /// List the addresses at which this device looks for its cloud
    Show,
    /// Replace the cloud's addresses. It works offline. HOMESTATE_PROXY names an HTTP proxy for them
    Set {
        #[arg(required = true, value_name = "HOST:PORT")]
        addresses: Vec<String>,
    },
}

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// List the household's devices, as this device knows them
    List,
    /// Remove a device by id or unique name (online, owner only)
    Remove { device: String },
}

#[derive(Subcommand)]
pub enum PolicyCommand {
    /// Replace the household's policy (online, owner only)
    #[command(after_help = r#"Example file:
  {"kinds": {"book_flight": {"consistency": "gated", "budget": "weekly", "required_reads": ["rule/travel/"]},
             "set_timer": {"consistency": "local"}}}"#)]
    Set {
        /// The policy as JSON, or - for standard input
        file: PathBuf,
    },
    /// Print the policy, as this device knows it
    Show,
}

pub async fn run_join(arguments: JoinArgs, directory: &DirectoryArgs) -> Result<Output> {
    let invite = if arguments.invite == "-" { read_text("-".as_ref())? } else { arguments.invite };
    let options = build_join_options(directory.get_path(), arguments.guard_directory.as_deref())?;
    let options = Options {
        leaf: homestate::LeafSubscription::from_join_options(arguments.scopes, arguments.prefixes),
        ..options
    };
    let backend = LocalBackend::new(Device::join(directory.get_path(), &arguments.name, &invite, options).await?);
    reserve_files(directory.get_path());
    let Status { device, household, .. } = Target::Local(backend).call(GetStatus {}).await?;
    let text = format!("Joined household {household} as device {device}. Run `homestate sync` to get its state.");
    Ok(Output::new(&json!({ "device": device, "household": household }), text))
}

/// Checks `guard_directory` before the invite is used.
fn build_join_options(store_directory: &Path, guard_directory: Option<&Path>) -> Result<Options> {
    let Some(directory) = guard_directory else { return Ok(Options::default()) };
    let is_inside = std::path::absolute(directory)?.starts_with(std::path::absolute(store_directory)?);
    ensure!(
        !is_inside,
        "--guard-directory {} is inside the store, so a restore would roll it back",
        directory.display()
    );
    let created =
        DirBuilder::new().recursive(true).mode(0o700).create(directory).and_then(|()| directory.canonicalize());
    let directory = created.with_context(|| format!("cannot create --guard-directory {}", directory.display()))?;
    Ok(Options { guard: Arc::new(FileGuard::new(directory)), ..Options::default() })
}

pub async fn run_sync(arguments: SyncArgs, directory: &DirectoryArgs) -> Result<Output> {
    let target = &Target::open_for_repair(directory.get_path(), arguments.accept_loss)?;
    let request = Synchronize {
        peer: arguments.peer,
        timeout_s: arguments.timeout.map(|timeout| timeout.as_secs_f64()),
        allow_incomplete: true,
        accept_loss: arguments.accept_loss,
    };
    let report = tokio::select! {
        report = target.sync_backlog(request, arguments.exec.build_command(directory.get_path())) => report?,
        never = show_sync_progress(target) => match never {},
    };
    let text = format!(
        "Sent {} writes ({} bytes) and received {} writes ({} bytes).",
        report.sent_writes, report.sent_bytes, report.received_writes, report.received_bytes
    );
    let mut output = Output::new(&report, text);
    if let Some(lost) = &report.lost {
        let has_lost_writes = lost.may_include_user_data();
        let severity = if has_lost_writes { "error" } else { "warning" };
        print_line(format_args!("{severity}: the store was damaged, and its repair lost {lost}"));
        output.exit_code = has_lost_writes.into();
    }
    if let Some(error) = &report.error {
        print_line(format_args!("error: {error}"));
        output.exit_code = 1;
    }
    Ok(output)
}

pub async fn run_cloud_command(command: CloudCommand, target: &Target) -> Result<Output> {
    let cloud = match command {
        CloudCommand::Show => target.call(ShowCloud {}).await?,
        CloudCommand::Set { addresses } => target.call(SetCloud { addresses }).await?,
    };
    Ok(Output::new(&cloud, cloud.addresses.join("\n")))
}

async fn show_sync_progress(target: &Target) -> std::convert::Infallible {
    let mut progress = ProgressLine::start();
    while progress.is_enabled() {
        tokio::time::sleep(UPDATE_INTERVAL).await;
        if let Ok(Status { unsynced_writes, stored_bytes, .. }) = target.call(GetStatus {}).await {
            progress.update(&format!("Synchronizing: {unsynced_writes} writes to send, {stored_bytes} bytes stored"));
        }
    }
    std::future::pending().await
}

pub async fn run_status(target: &Target) -> Result<Output> {
    let status = target.call(GetStatus {}).await?;
    let mut text = format!(
        "Device {} of household {}, {}\n  unsynced writes  {}\n  held actions     {}\n  conflicts        {}\n  \
         stored bytes     {}\n  quota            {} of {} bytes used",
        status.device,
        status.household,
        if status.connected { "connected" } else { "not connected" },
        status.unsynced_writes,
        status.held_actions,
        status.conflict_count,
        status.stored_bytes,
        status.used_bytes,
        status.quota_bytes
    );
    let error_line = status.last_error.as_ref().map(|error| format!("\n  last error       {}", escape_controls(error)));
    text.extend(error_line);
    if status.lost_writes > 0 {
        text += &format!("\nWarning: damage lost {} unsent writes; `homestate verify` lists them.", status.lost_writes);
    }
    text.extend(status.kept_writes.iter().map(|homestate_api::KeptWrites { scope, write_count }| {
        format!(
            "\nWarning: {write_count} writes did not reach the deleted scope {scope:?}; `homestate export --scope` prints \
             them, and `homestate scope discard` erases them."
        )
    }));
    if status.erased {
        text += "\nThis device was removed, and has erased what it had received. `homestate export` prints its unsynced writes.";
    }
    text.extend(status.guard_problem.iter().map(|problem| format!("\nWarning: {}.", escape_controls(problem))));
    text.extend(status.stranded_shares.iter().map(|Spend { budget, amount }| {
        format!(
            "\nWarning: {amount} of budget {budget} is stranded with a lost rollback guard or a copy of this store. \
             Unless that copy is in use, an owner ends this with `homestate budget write-off {budget} {}`.",
            status.device
        )
    }));
    Ok(Output::new(&status, text))
}

pub async fn run_verify(target: &Target) -> Result<Output> {
    let verification = target.call(Verify {}).await?;
    let mut output = Output::new(&verification, verification.to_string());
    if !verification.is_intact() {
        print_line("error: the store is damaged; run `homestate sync` to repair it");
        output.exit_code = 1;
    }
    Ok(output)
}

pub async fn run_compact(target: &Target) -> Result<Output> {
    let status = target.call(Compact {}).await?;
    Ok(Output::new(&status, format!("Compacted. The store is {} bytes.", status.stored_bytes)))
}

pub async fn run_device_command(command: DeviceCommand, target: &Target) -> Result<Output> {
    let list: DeviceList = match command {
        DeviceCommand::List => target.call(ListDevices {}).await?,
        DeviceCommand::Remove { device } => {
            target.call(RemoveDevice { device: target.resolve_device(&device).await? }).await?
        }
    };
    let lines = list.devices.iter().map(|info| {
        let suffix = if info.removed { ", removed" } else { "" };
        format!("{}  {} ({}, {}{suffix})\n", info.device, info.name, info.member, info.role)
    });
    let text: String = lines.collect();
    Ok(Output::new(&list, if text.is_empty() { "No devices are known. Run `homestate sync`." } else { &text }))
}

pub async fn run_policy_command(command: PolicyCommand, directory: &DirectoryArgs) -> Result<Output> {
    match command {
        PolicyCommand::Set { file } => {
            let policy = read_json(&file, "policy")?;
            let policy = Target::open_as_approver(directory)?.call(SetPolicy { policy }).await?;
            Ok(Output::new(&policy, format!("The policy is set, with {} action kinds.", policy.kinds.len())))
        }
        PolicyCommand::Show => {
            let policy = Target::open(directory)?.call(ShowPolicy {}).await?;
            Ok(Output::new(&policy, serde_json::to_string_pretty(&policy)?))
        }
    }
}

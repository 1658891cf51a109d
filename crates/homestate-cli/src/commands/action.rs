//! `action ...`. A held action exits 3 and a refused one 4.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use homestate_api::{
    Action, ActionState, ActionStatus, CancelAction, ExplainAction, GetActionStatus, ListApprovals, Outcome,
    RefundAction, Report, ReportOutcome, SubmitAction, SubmitGroup, parse_json,
};

use homestate_core::{DeviceId, contract::Verdict};

use super::{
    approval::answer_approval,
    audit::{ListArgs, audit_action, list_actions},
    pages::print_pages,
};
use crate::{
    exec::ExecArgs,
    input::{parse_seconds, read_json},
    output::{Output, escape_controls},
    target::{DirectoryArgs, Target},
};

const SUBMIT_HELP: &str = r#"Example:
  token=$(homestate list rule/travel/ --json | jq -r .token)
  echo '{"request_id": "trip-17", "kind": "book_flight", "reads": ["'$token'"],
         "spend": {"budget": "weekly", "amount": 42000}, "executor": "device"}' |
    homestate action submit - --exec ./book.sh

Exit codes: 0 committed, 3 held, 4 refused. Submitting the same action again returns the same decision."#;

const GROUP_HELP: &str = r#"Example:
  echo '{"group_id": "trip-9", "actions": [
         {"request_id": "flight-9", "kind": "book_flight", "executor": "device"},
         {"request_id": "hotel-9", "kind": "book_hotel", "executor": "device"}]}' |
    homestate action submit-group - --exec ./book.sh

Exit codes: 0 committed, 3 held, 4 refused. After an effect that has failed, the rest are not run."#;

#[derive(Args)]
pub struct SubmitArgs {
    /// A JSON file, or - for standard input
    file: PathBuf,
    /// Do not connect; an action that needs the gate is held
    #[arg(long)]
    offline: bool,
    /// Return it as held if it is not decided in this time [default: 15]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    #[command(flatten)]
    exec: ExecArgs,
}

#[derive(Args)]
pub struct ActionName {
    request_id: String,
    /// The id or name of the submitter, if several devices have an action with this request id
    #[arg(long)]
    device: Option<String>,
}

impl ActionName {
    /// Returns the `request_id` of an operation.
    pub(super) async fn resolve(&self, target: &Target) -> Result<String> {
        Ok(match self.device.as_deref() {
            Some(device) => format!("{}:{}", resolve_submitter(target, device).await?, self.request_id),
            None => self.request_id.clone(),
        })
    }
}

/// `name` is `cloud`, or the id or name of a device.
pub(super) async fn resolve_submitter(target: &Target, name: &str) -> Result<DeviceId> {
    if name == "cloud" { Ok(DeviceId::CLOUD) } else { target.resolve_device(name).await }
}

#[derive(Subcommand)]
pub enum ActionCommand {
    /// Run an action if everything it read is still current
    #[command(after_help = SUBMIT_HELP)]
    Submit(SubmitArgs),
    /// Commit all of several actions or none, and run their effects in order
    #[command(after_help = GROUP_HELP)]
    SubmitGroup(SubmitArgs),
    /// List the actions that wait for an approver, with their content. Online
    Approvals,
    /// Approve a held action, which the gate then checks again. Online, approvers only
    Approve(ActionName),
    /// Refuse an action that needs an approval. Online, approvers only
    Deny(ActionName),
    /// Show what `submit --offline` would answer, with no side effect
    Explain { file: PathBuf },
    /// Show an action's state and outcome
    Status(ActionName),
    /// Cancel a held action, or an effect that has not started
    Cancel(ActionName),
    /// List the household's actions of about 90 days, newest first
    List(ListArgs),
    /// Show what an action read, its payload, the policy, its member, its approver and its times
    Audit(ActionName),
    /// Settle a committed action with its outcome. While its effect is pending, only succeeded is accepted
    Report {
        #[command(flatten)]
        name: ActionName,
        /// succeeded, failed, not_run or unknown
        #[arg(long)]
        outcome: Outcome,
        /// The amount really charged, in minor units
        #[arg(long, value_name = "AMOUNT")]
        charged: Option<u64>,
        #[arg(long, value_name = "JSON")]
        result: Option<String>,
    },
    /// Return money to the period that an action charged
    Refund {
        #[command(flatten)]
        name: ActionName,
        /// A retry with the same id refunds once
        #[arg(long)]
        refund_id: String,
        /// In minor units
        #[arg(long)]
        amount: u64,
    },
}

pub async fn run_command(command: ActionCommand, directory: &DirectoryArgs, is_json: bool) -> Result<Output> {
    // An action may arrive through a pipe from another command on this store, so it is read first.
    let open_target = || Target::open(directory);
    let status = match command {
        ActionCommand::Submit(SubmitArgs { file, offline, timeout, exec }) => {
            let action: Action = read_json(&file, "action")?;
            let (target, command) = (open_target()?, exec.build_command(directory.get_path()));
            let request = SubmitAction {
                action,
                offline,
                overwrite: false,
                session: None,
                session_reads: Vec::new(),
                timeout_s: timeout.map(|timeout| timeout.as_secs_f64()),
            };
            target.submit_action(request, command).await?
        }
        ActionCommand::SubmitGroup(SubmitArgs { file, offline, timeout, exec }) => {
            let (group, timeout_s) = (read_json(&file, "group")?, timeout.map(|timeout| timeout.as_secs_f64()));
            let request =
                SubmitGroup { group, offline, timeout_s, overwrite: false, session: None, session_reads: Vec::new() };
            let status = open_target()?.submit_group(request, exec.build_command(directory.get_path())).await?;
            let lines: String = status.actions.iter().map(format_status).collect();
            let output = Output::new(&status, format!("group {}: {}\n{lines}", status.group_id, status.state));
            return Ok(set_exit_code(output, status.state));
        }
        ActionCommand::Approvals => {
            return print_pages(directory, |page| ListApprovals { page }, is_json, "No action waits for an approval.")
                .await;
        }
        ActionCommand::Approve(name) => return answer_approval(directory, name, Verdict::Approved).await,
        ActionCommand::Deny(name) => return answer_approval(directory, name, Verdict::Denied).await,
        ActionCommand::Explain { file } => {
            let action = read_json(&file, "action")?;
            open_target()?.call(ExplainAction { action }).await?
        }
        ActionCommand::Status(name) => {
            let target = open_target()?;
            target.call(GetActionStatus { request_id: name.resolve(&target).await? }).await?
        }
        ActionCommand::Cancel(name) => {
            let target = open_target()?;
            target.call(CancelAction { request_id: name.resolve(&target).await?, offline: false }).await?
        }
        ActionCommand::Report { name, outcome, charged, result } => {
            let result = result.map(|text| parse_json(text.as_bytes())).transpose().context("--result is not JSON")?;
            let (target, report) =
                (Target::open_as_approver(directory)?, Report { outcome, charged, result, writes: Vec::new() });
            target.call(ReportOutcome { request_id: name.resolve(&target).await?, report, overwrite: false }).await?
        }
        ActionCommand::Refund { name, refund_id, amount } => {
            let target = Target::open_as_approver(directory)?;
            target.call(RefundAction { request_id: name.resolve(&target).await?, refund_id, amount }).await?
        }
        ActionCommand::List(arguments) => return list_actions(directory, arguments, is_json).await,
        ActionCommand::Audit(name) => return audit_action(directory, name).await,
    };
    Ok(set_exit_code(Output::new(&status, format_status(&status)), status.state))
}

pub(super) fn set_exit_code(mut output: Output, state: ActionState) -> Output {
    output.exit_code = match state {
        ActionState::Committed => 0,
        ActionState::Held => 3,
        ActionState::Refused => 4,
    };
    output
}

/// Returns the time in UTC, to the second.
pub(super) fn format_time(time_ms: i64) -> String {
    format!("{:.0}", homestate_core::contract::Timestamp(time_ms))
}

pub(super) fn format_status(status: &ActionStatus) -> String {
    let format_key =
        |(scope, key): (Option<&str>, &str)| scope.map_or(key.to_owned(), |scope| format!("{key} (scope {scope})"));
    let keys = Vec::from_iter(status.iter_changed_keys().map(format_key));
    let parts = [
        Some(format!("{} ({}): {}", status.request_id, status.kind, status.state)),
        status.scope.as_ref().map(|scope| format!(" in scope {scope}")),
        status.reason.map(|reason| format!(", {reason}")),
        status.outcome.map(|outcome| format!(", outcome {outcome}")),
        status.charged.map(|amount| format!(", charged {amount}")),
        status.overcharged.then(|| ", more than declared".to_owned()),
        status.contested.then(|| ", contested".to_owned()),
        status.contested_cause.map(|cause| format!(" ({cause})")),
        status.detail.as_deref().map(|detail| format!("\n  {}", escape_controls(detail))),
        (!keys.is_empty()).then(|| format!("\n  keys: {}", keys.join(", "))),
    ];
    let changes = status.changes.iter().map(|change| {
        let (key, time) = (format_key((change.scope.as_deref(), &change.key)), format_time(change.time_ms));
        let member = change.member.as_deref().unwrap_or("an unknown member");
        format!("\n  {key} was changed by {member} on device {} at {time}", change.device)
    });
    parts.into_iter().flatten().chain(changes).collect::<String>() + "\n"
}

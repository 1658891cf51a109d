//! `action ...`. A held action exits 3 and a refused one 4.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Subcommand;
use homestate_api::{
    Action, ActionList, ActionState, ActionStatus, CancelAction, ExplainAction, GetActionStatus, ListActions, Outcome,
    RefundAction, Report, ReportOutcome, SubmitAction, parse_json,
};

use super::pages::{Page, print_pages};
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

#[derive(Subcommand)]
pub enum ActionCommand {
    /// Run an action if everything it read is still current
    #[command(after_help = SUBMIT_HELP)]
    Submit {
        /// The action as JSON, or - for standard input
        file: PathBuf,
        /// Do not connect; an action that needs the gate is held
        #[arg(long)]
        offline: bool,
        /// Return the action as held if it is not decided in this time [default: 15]
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        timeout: Option<Duration>,
        #[command(flatten)]
        exec: ExecArgs,
    },
    /// Show what `submit --offline` would answer, with no side effect
    Explain { file: PathBuf },
    /// Show an action's state and outcome
    Status { request_id: String },
    /// Cancel a held action, or an effect that has not started
    Cancel { request_id: String },
    /// List the household's actions
    List,
    /// Settle a committed action with its outcome. While its effect is pending, only succeeded is accepted
    Report {
        request_id: String,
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
        request_id: String,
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
        ActionCommand::Submit { file, offline, timeout, exec } => {
            let action: Action = read_json(&file, "action")?;
            let (target, command) = (open_target()?, exec.build_command(directory.get_path()));
            let request = SubmitAction {
                action,
                offline,
                overwrite: true,
                session: None,
                session_reads: Vec::new(),
                timeout_s: timeout.map(|timeout| timeout.as_secs_f64()),
            };
            target.submit_action(request, command).await?
        }
        ActionCommand::Explain { file } => {
            let action = read_json(&file, "action")?;
            open_target()?.call(ExplainAction { action }).await?
        }
        ActionCommand::Status { request_id } => open_target()?.call(GetActionStatus { request_id }).await?,
        ActionCommand::Cancel { request_id } => open_target()?.call(CancelAction { request_id }).await?,
        ActionCommand::Report { request_id, outcome, charged, result } => {
            let result = result.map(|text| parse_json(text.as_bytes())).transpose().context("--result is not JSON")?;
            let report = Report { outcome, charged, result, writes: Vec::new() };
            open_target()?.call(ReportOutcome { request_id, report }).await?
        }
        ActionCommand::Refund { request_id, refund_id, amount } => {
            open_target()?.call(RefundAction { request_id, refund_id, amount }).await?
        }
        ActionCommand::List => {
            return print_pages(directory, |page| ListActions { limit: None, page }, is_json, "No actions.").await;
        }
    };
    let mut output = Output::new(&status, format_status(&status));
    output.exit_code = match status.state {
        ActionState::Committed => 0,
        ActionState::Held => 3,
        ActionState::Refused => 4,
    };
    Ok(output)
}

impl Page for ActionList {
    type Entry = ActionStatus;
    const ENTRIES_FIELD: &str = "actions";

    fn take_entries(&mut self) -> Vec<ActionStatus> {
        std::mem::take(&mut self.actions)
    }

    fn take_next_page(&mut self) -> Option<String> {
        self.next_page.take()
    }

    fn format_entry(entry: &ActionStatus) -> String {
        format_status(entry)
    }
}

fn format_status(status: &ActionStatus) -> String {
    let parts = [
        Some(format!("{} ({}): {}", status.request_id, status.kind, status.state)),
        status.reason.map(|reason| format!(", {reason}")),
        status.outcome.map(|outcome| format!(", outcome {outcome}")),
        status.charged.map(|amount| format!(", charged {amount}")),
        status.overcharged.then(|| ", more than declared".to_owned()),
        status.contested.then(|| ", contested".to_owned()),
        status.contested_cause.map(|cause| format!(" ({cause})")),
        status.detail.as_deref().map(|detail| format!("\n  {}", escape_controls(detail))),
        (!status.changed_keys.is_empty()).then(|| format!("\n  keys: {}", status.changed_keys.join(", "))),
    ];
    parts.into_iter().flatten().collect::<String>() + "\n"
}

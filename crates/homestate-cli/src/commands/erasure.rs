//! `erase`, `scope delete` and `member remove`.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use homestate_api::{DeleteScope, Erase, Erased, RemoveMember};

use super::scope::ScopeArgs;
use crate::{output::Output, target::Target};

#[derive(Args)]
pub struct WaitArgs {
    /// Return only once no node's files have the bytes; without it that takes up to an hour
    #[arg(long)]
    wait: bool,
    /// Fail after waiting this long [default: 60]
    #[arg(long, value_name = "SECONDS", requires = "wait")]
    timeout: Option<f64>,
}

#[derive(Args)]
#[command(after_help = "Examples:\n  homestate erase health/ --wait\n  homestate erase --all --scope gifts")]
pub struct EraseArgs {
    /// Every key that starts with this text is erased: "note/1" also erases "note/10"
    #[arg(required_unless_present = "all")]
    prefix: Option<String>,
    /// Erase every key of the scope
    #[arg(long, conflicts_with = "prefix")]
    all: bool,
    #[command(flatten)]
    scope: ScopeArgs,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(Subcommand)]
pub enum MemberCommand {
    /// Remove a member's devices and invites, and delete the scopes that have no other member; online, owner only
    Remove {
        member: String,
        #[command(flatten)]
        wait: WaitArgs,
    },
}

fn format_result(summary: &str, erased: &Erased) -> Output {
    let cloud_state = if erased.cloud_files_cleared { "are clear" } else { "are cleared within an hour" };
    Output::new(erased, format!("{summary} The cloud's files {cloud_state}, and each device's at its next sync."))
}

pub async fn run_erase(EraseArgs { prefix, all, scope, wait }: EraseArgs, target: &Target) -> Result<Output> {
    let (prefix, WaitArgs { wait, timeout }) = (prefix.unwrap_or_default(), wait);
    // An unset shell variable must not erase everything.
    ensure!(all || !prefix.is_empty(), "the prefix is empty; pass --all to erase every key of the scope");
    Ok(format_result("Erased.", &target.call(Erase { prefix, scope: scope.scope, wait, timeout_s: timeout }).await?))
}

pub async fn delete_scope(name: String, WaitArgs { wait, timeout }: WaitArgs, target: &Target) -> Result<Output> {
    Ok(format_result("Deleted.", &target.call(DeleteScope { name, wait, timeout_s: timeout }).await?))
}

pub async fn run_member_command(command: MemberCommand, target: &Target) -> Result<Output> {
    let MemberCommand::Remove { member, wait: WaitArgs { wait, timeout } } = command;
    Ok(format_result("Removed.", &target.call(RemoveMember { member, wait, timeout_s: timeout }).await?))
}

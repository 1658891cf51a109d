//! `budget ...`. Amounts are in minor units.

use std::{collections::BTreeMap, fmt::Write};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use homestate_api::{
    BudgetStatus, ListBudgets, RevokeShare, SetBudget, ShowBudget, SplitBudget, TransferShare, WriteOffShare,
};
use homestate_core::escrow::PeriodLength;

use crate::{output::Output, target::Target};

#[derive(Subcommand)]
pub enum BudgetCommand {
    /// Create or change a budget (online, owner only)
    #[command(
        after_help = "Example:\n  homestate budget set weekly --limit 100000 --currency EUR --period week --escrow 10000"
    )]
    Set {
        name: String,
        /// Per period, in minor units
        #[arg(long)]
        limit: u64,
        /// Three capital letters, such as EUR
        #[arg(long)]
        currency: String,
        /// day, week or month
        #[arg(long)]
        period: PeriodLength,
        /// The most that devices may hold for offline spending, in minor units [default: unchanged, or 0 for a new budget]
        #[arg(long)]
        escrow: Option<u64>,
        /// Let a longer period count the amounts for which a release before 0.4.0 stored no day
        #[arg(long)]
        count_undated: bool,
        /// Count its spends and shares against this budget too; "" removes the parent [default: unchanged]
        #[arg(long, value_name = "BUDGET")]
        parent: Option<String>,
        /// Let only this member's devices spend it; "" allows every member [default: unchanged]
        #[arg(long)]
        member: Option<String>,
    },
    /// Set target shares in place of the automatic split (online, owner only)
    #[command(after_help = "Example:\n  homestate budget split weekly watch=5000 phone=2000")]
    Split {
        name: String,
        /// DEVICE is an id or a unique name
        #[arg(value_name = "DEVICE=AMOUNT", value_parser = parse_share, required_unless_present = "automatic")]
        shares: Vec<(String, u64)>,
        /// Return to the automatic split
        #[arg(long, conflicts_with = "shares")]
        automatic: bool,
    },
    /// Ask a device to release its share (online, owner only)
    Revoke { name: String, device: String },
    /// Count the share of a lost device or a lost guard as spent, so that later periods do not reserve it (online, owner only)
    WriteOff {
        name: String,
        device: String,
        /// Write it off although another device has used a transfer that no donor has reported, which may then be charged twice
        #[arg(long)]
        force: bool,
    },
    /// Give part of this device's share to another device, offline too
    Transfer {
        name: String,
        device: String,
        amount: u64,
        /// A retry with the same id transfers once
        #[arg(long)]
        transfer_id: Option<String>,
    },
    /// Show a budget as this device knows it
    Show { name: String },
    /// Show every budget
    List,
}

pub async fn run_command(command: BudgetCommand, target: &Target) -> Result<Output> {
    let status = match command {
        BudgetCommand::Set { name, limit, currency, period, escrow, count_undated, parent, member } => {
            target.call(SetBudget { name, limit, currency, period, escrow, count_undated, parent, member }).await?
        }
        BudgetCommand::Split { name, shares: named_shares, automatic: _ } => {
            let mut shares = BTreeMap::new();
            for (device, amount) in named_shares {
                let is_first = shares.insert(target.resolve_device(&device).await?, amount).is_none();
                ensure!(is_first, "device {device} has more than one share");
            }
            target.call(SplitBudget { name, shares }).await?
        }
        BudgetCommand::Revoke { name, device } => {
            target.call(RevokeShare { name, device: target.resolve_device(&device).await? }).await?
        }
        BudgetCommand::WriteOff { name, device, force } => {
            target.call(WriteOffShare { name, device: target.resolve_device(&device).await?, force }).await?
        }
        BudgetCommand::Transfer { name, device, amount, transfer_id } => {
            target
                .call(TransferShare { name, device: target.resolve_device(&device).await?, amount, transfer_id })
                .await?
        }
        BudgetCommand::Show { name } => target.call(ShowBudget { name }).await?,
        BudgetCommand::List => {
            let list = target.call(ListBudgets {}).await?;
            let text: String = list.budgets.iter().map(format_status).collect();
            return Ok(Output::new(&list, if text.is_empty() { "No budgets." } else { &text }));
        }
    };
    Ok(Output::new(&status, format_status(&status)))
}

fn parse_share(text: &str) -> Result<(String, u64)> {
    let (device, amount) = text.rsplit_once('=').context("expected DEVICE=AMOUNT")?;
    Ok((device.to_owned(), amount.parse().context("AMOUNT must be a whole number of minor units")?))
}

fn format_status(status: &BudgetStatus) -> String {
    let mut text =
        format!("{}: {} minor units of {} per {}\n", status.name, status.limit, status.currency, status.period);
    for (label, name) in [("parent", &status.parent), ("member", &status.member)] {
        name.iter().for_each(|name| _ = writeln!(text, "  {label:<12}{name:>12}"));
    }
    let rows = [
        ("spent", status.spent),
        ("escrowed", status.escrowed),
        ("available", status.available),
        ("local share", status.local_share),
    ];
    let stranded = status.shares.iter().filter(|share| share.is_stranded).map(|share| share.share).sum();
    let warnings = [("stranded", stranded), ("over limit", status.exposure), ("overdraft", status.overdraft)];
    for (label, amount) in rows.into_iter().chain(warnings.into_iter().filter(|(_, amount)| *amount > 0)) {
        let _ = writeln!(text, "  {label:<12}{amount:>12}");
    }
    text
}

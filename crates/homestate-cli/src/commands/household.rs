//! `homestate household`: the operator's commands for one household.

use std::{
    hash::{DefaultHasher, Hasher},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use homestate_core::{DeviceId, HouseholdId, Role, contract::Policy};
use homestate_server::admin::{
    AdminError, CreateHousehold, CreateInvite, Done, HouseholdCreated, HouseholdPage, HouseholdReport, ListHouseholds,
    Method, QuotaUsage, SetQuota,
};
use serde::de::DeserializeOwned;

use super::cluster::{ClusterArgs, run_async};
use crate::{input::read_json, output::Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a household
    Create {
        #[command(flatten)]
        cluster: ClusterArgs,
        #[arg(long)]
        name: String,
        /// Your own identifier. A retry with the same value returns the same household
        #[arg(long)]
        external_id: Option<String>,
        /// An IANA name such as Europe/Berlin. Budget periods follow it [default: UTC]
        #[arg(long)]
        time_zone: Option<String>,
        /// A JSON file with the first policy
        #[arg(long)]
        policy: Option<PathBuf>,
        /// A JSON file with a list of {"name", "limit", "currency", "period", "escrow"}
        #[arg(long)]
        budgets: Option<PathBuf>,
        /// Store it only in the regions of this placement, from `cluster add-shards`
        #[arg(long, value_name = "NAME")]
        placement: Option<String>,
    },
    /// Create a single-use invite for one device
    Invite {
        #[command(flatten)]
        target: Target,
        #[arg(long)]
        member: String,
        /// owner or member
        #[arg(long)]
        role: Role,
        /// Seconds until the invite expires [default: 7 days]
        #[arg(long)]
        expires_in: Option<u32>,
    },
    /// List the households, in the order of their ids
    List {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// The most households to list: 1 to 10000 [default: 1000]
        #[arg(long)]
        limit: Option<usize>,
        /// Continue at the `next_page` of the previous list
        #[arg(long)]
        page: Option<String>,
    },
    /// Show or replace a household's policy
    Policy {
        #[command(flatten)]
        target: Target,
        /// The new policy as JSON, or - for standard input
        file: Option<PathBuf>,
    },
    /// Show a household's devices, budgets and size, without its items
    Inspect(Target),
    /// Show or set a household's storage quota
    Quota {
        #[command(flatten)]
        target: Target,
        /// The new quota for live keys and values. A household starts with 1073741824
        #[arg(long, value_name = "BYTES")]
        set: Option<u64>,
    },
    /// Remove a device, for an owner who has no other one
    RemoveDevice {
        #[command(flatten)]
        target: Target,
        device: DeviceId,
    },
    /// Reopen the gate after a restore without waiting for every device
    OverrideRestoreHold(Target),
    /// Print a household's items as of a past time, as JSON Lines that `import` applies as new writes
    Export(super::household_export::ExportArgs),
    /// Delete a household from every node. Its devices keep their copies
    Delete {
        #[command(flatten)]
        target: Target,
        /// Confirm that the deletion cannot be undone
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct Target {
    #[command(flatten)]
    pub(super) cluster: ClusterArgs,
    #[arg(long)]
    pub(super) household: HouseholdId,
}

impl Target {
    pub(super) async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        suffix: &str,
        body: &impl serde::Serialize,
    ) -> Result<T> {
        let path = format!("/v1/admin/households/{}{suffix}", self.household);
        Ok(self.cluster.build_client()?.call(method, &path, body).await?)
    }

    async fn delete(&self, suffix: &str, text: &str) -> Result<Output> {
        Ok(Output::new(&self.call::<Done>(Method::DELETE, suffix, &()).await?, text))
    }
}

pub fn run_command(command: Command) -> Result<Output> {
    run_async(async {
        match command {
            Command::Create { cluster, name, external_id, time_zone, policy, budgets, placement } => {
                let policy = policy.map(|path| read_json(&path, "policy")).transpose()?;
                let budgets = budgets.map(|path| read_json(&path, "list of budgets")).transpose()?.unwrap_or_default();
                let request = CreateHousehold { name, external_id, time_zone, policy, budgets, placement };
                let household = create_household(&cluster, &request).await?;
                Ok(Output::new(&HouseholdCreated { household }, household.to_string()))
            }
            Command::Invite { target, member, role, expires_in } => {
                let request = CreateInvite { member, role, expires_in_s: expires_in };
                let created = target.cluster.build_client()?.request_invite(target.household, &request).await?;
                Ok(Output::new(&created, &created.invite))
            }
            Command::List { cluster, limit, page } => {
                let path =
                    format!("/v1/admin/households?{}", serde_urlencoded::to_string(ListHouseholds { limit, page })?);
                let page: HouseholdPage = cluster.build_client()?.call(Method::GET, &path, &()).await?;
                Ok(Output::new(&page, format_page(&page)))
            }
            Command::Policy { target, file: Some(file) } => {
                let policy: Policy = read_json(&file, "policy")?;
                target.call::<Done>(Method::PUT, "/policy", &policy).await?;
                Ok(Output::new(&policy, format!("The policy is set, with {} action kinds.", policy.kinds.len())))
            }
            Command::Policy { target, file: None } => {
                let policy: Policy = target.call(Method::GET, "/policy", &()).await?;
                Ok(Output::new(&policy, serde_json::to_string_pretty(&policy)?))
            }
            Command::Inspect(target) => {
                let report: HouseholdReport = target.call(Method::GET, "", &()).await?;
                Ok(Output::new(&report, format_report(&report)))
            }
            Command::Quota { target, set } => {
                let usage: QuotaUsage = match set {
                    Some(quota_bytes) => target.call(Method::PUT, "/quota", &SetQuota { quota_bytes }).await?,
                    None => target.call(Method::GET, "/quota", &()).await?,
                };
                Ok(Output::new(&usage, format!("{} of {} bytes are used.", usage.used_bytes, usage.quota_bytes)))
            }
            Command::RemoveDevice { target, device } => {
                target.delete(&format!("/devices/{device}"), "The device is removed.").await
            }
            Command::OverrideRestoreHold(target) => target.delete("/restore-hold", "The gate is open.").await,
            Command::Export(args) => super::household_export::export_household(args).await,
            Command::Delete { target, yes } => {
                ensure!(yes, "deleting household {} cannot be undone; add --yes", target.household);
                target.delete("", "The household is deleted.").await
            }
        }
    })
}

/// Without an external id, the cluster directory remembers the id of an unfinished creation with the same arguments.
/// A directory that is read-only, or in which that creation is running, remembers nothing.
async fn create_household(cluster: &ClusterArgs, request: &CreateHousehold) -> Result<HouseholdId> {
    let (client, mut hasher) = (cluster.build_client()?, DefaultHasher::new());
    hasher.write(&serde_json::to_vec(request)?);
    let (directory, name) = (cluster.open_directory()?, format!("household-create-{:016x}", hasher.finish()));
    let Some(Ok(mut operation)) = request.external_id.is_none().then(|| directory.begin_operation(&name)) else {
        return Ok(client.create_household(request).await?);
    };
    let id = operation.get_or_choose(async || Ok(client.choose_household_id(request.placement.clone()).await?)).await?;
    let result = client.create_household_with_id(id, request).await;
    if !result.as_ref().is_err_and(AdminError::is_transient) {
        operation.finish()?;
    }
    Ok(result?)
}

fn format_page(page: &HouseholdPage) -> String {
    let lines = page.households.iter().map(|listed| {
        let external_id = listed.external_id.as_ref().map(|id| format!(", external id {id:?}")).unwrap_or_default();
        format!("{} {:?}{external_id}", listed.household, listed.name)
    });
    let continuation = page.next_page.iter().map(|page| format!("More households follow: add --page {page}"));
    lines.chain(continuation).collect::<Vec<_>>().join("\n")
}

fn format_report(report: &HouseholdReport) -> String {
    let mut lines = vec![
        format!("household {} {:?}, time zone {}", report.household, report.name, report.time_zone),
        format!("leader: node {}; {} writes in {} bytes", report.leader, report.head, report.stored_bytes),
        format!("open invites: {}; pending effects: {}", report.open_invite_count, report.pending_effect_count),
    ];
    lines.extend(report.external_id.iter().map(|id| format!("external id: {id}")));
    lines.extend(report.placement.iter().map(|name| format!("placement: {name}")));
    lines.extend(report.restore_hold.iter().map(|devices| format!("the gate is held until {devices:?} synchronize")));
    lines.extend(report.incomplete_reports.iter().map(|device| {
        format!("device {device} has synchronized, but its store has lost data; `household override-restore-hold` waives that")
    }));
    lines.extend(report.devices.iter().map(|device| {
        let activity = if report.active_devices.contains(&device.device) { ", active" } else { "" };
        let state = if device.removed { ", removed" } else { activity };
        format!("device {} {:?} of {} ({}{state})", device.device, device.name, device.member, device.role)
    }));
    lines.extend(report.budgets.iter().map(|budget| {
        format!("budget {}: limit {}, spent {}, escrowed {}", budget.name, budget.limit, budget.spent, budget.escrowed)
    }));
    lines.join("\n")
}

//! The commands that bootstrap a cluster, confirm a disk or the clock, and replace secrets.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use homestate_server::{
    admin::{AdminClient, ClusterStatus, ConfirmClock, DiskConfirmed, Done, Method},
    credentials::Api,
};
use serde_json::json;

use super::{ClusterArgs, NodeArgs, archive::archive_directory, status::wait_for_status};
use crate::output::Output;

const CLOCK_TIMEOUT_S: u32 = 5;
pub(super) const AWAITED_RESTORE_ADVICE: &str = "the cluster serves no household until `cluster restore`; to give up \
                                                 its backups instead, run `cluster bootstrap --without-restore`";

#[derive(clap::Args)]
pub struct BootstrapArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Serve as an empty cluster, although the cluster directory knows of a backup or of a predecessor
    #[arg(long)]
    without_restore: bool,
}

#[derive(clap::Args)]
pub struct RotateTokenArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The API whose token changes. The first rotation of `provisioning` creates that token
    #[arg(value_parser = ["admin", "service", "provisioning"])]
    api: String,
    /// Refuse the old token. Run it once every client has the new one
    #[arg(long)]
    finish: bool,
    /// Revoke at once the new tokens of the rotations that other copies of the cluster directory have started
    #[arg(long, conflicts_with = "finish")]
    force: bool,
}

#[derive(clap::Args)]
pub struct ReplaceIssuerArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// After a restore without a continuous archive: accept that a device whose enrollment it lost, and that has not
    /// connected since, needs a new invite
    #[arg(long)]
    lock_out_unknown_devices: bool,
}

pub async fn bootstrap_cluster(BootstrapArgs { cluster, without_restore }: BootstrapArgs) -> Result<Output> {
    let directory = cluster.open_directory()?;
    let is_new = directory.bootstrap_cluster(false).await?;
    if without_restore {
        directory.cancel_awaited_restore().await?;
    } else if directory.build_admin_client()?.get_cluster_status().await?.awaits_restore {
        eprintln!("Note: {AWAITED_RESTORE_ADVICE}.");
    }
    let text = if is_new { "The nodes have formed a cluster." } else { "The nodes already belong to a cluster." };
    Ok(Output::new(&json!({ "created": is_new }), text))
}

/// Returns a client with the addresses that the cluster has for its nodes, which the directory may not know.
async fn locate_nodes(client: &AdminClient) -> Result<(AdminClient, ClusterStatus)> {
    let status = wait_for_status(client, 0, |_| Ok(None)).await?;
    let members = status.nodes.iter().filter(|node| !node.revoked);
    Ok((client.with_nodes(members.map(|node| (node.id, node.http_address.clone())).collect()), status))
}

pub async fn confirm_disk(NodeArgs { cluster, node }: NodeArgs) -> Result<Output> {
    let (client, _) = locate_nodes(&cluster.build_client()?).await?;
    let confirmed: DiskConfirmed = client.call_node(node, Method::POST, "/v1/admin/node/confirm-disk", &()).await?;
    Ok(Output::new(&confirmed, format!("Node {node} may now vote in {} shards.", confirmed.shards.len())))
}

pub async fn confirm_clock(client: &AdminClient) -> Result<Output> {
    let (client, status) = locate_nodes(client).await?;
    let errors_ms: Vec<_> = status.nodes.iter().filter_map(|node| node.clock_error_ms).collect();
    let is_needed = status.waiting_for_clocks || !errors_ms.is_empty();
    ensure!(
        status.waiting_for_clocks || errors_ms.iter().all(|error_ms| *error_ms > 0),
        "the clocks are behind cluster time, which never moves back"
    );
    for node in status.nodes.iter().filter(|node| node.up && is_needed) {
        let body = ConfirmClock { time_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64 };
        client.call_node::<Done>(node.id, Method::POST, "/v1/admin/node/confirm-clock", &body).await?;
    }
    let find_error = |status: &ClusterStatus| {
        let node = status.nodes.iter().find(|node| node.clock_error_ms > Some(0));
        let cause =
            node.map(|node| format!("the clocks around node {} are more than 10 minutes from this machine's", node.id));
        Ok(cause.or(status.waiting_for_clocks.then(|| "this machine's clock is ahead of the nodes' clocks".to_owned())))
    };
    wait_for_status(&client, CLOCK_TIMEOUT_S, find_error).await.context("cluster time has not changed")?;
    let has_stepped = errors_ms.iter().any(|error_ms| *error_ms > 0);
    let text = if has_stepped { "Cluster time follows the nodes' clocks." } else { "Cluster time is not behind." };
    Ok(Output::new(&json!({ "stepped": has_stepped }), text))
}

pub async fn rotate_token(RotateTokenArgs { cluster, api, finish, force }: RotateTokenArgs) -> Result<Output> {
    let (mut directory, api) = (cluster.open_directory()?, serde_json::from_value::<Api>(api.into())?);
    let path = directory.get_path().join(api.get_token_file());
    let (result, text) = if finish {
        (directory.finish_token_rotation(api).await, format!("Only the token in {} is accepted.", path.display()))
    } else {
        let text =
            format!("The new token is in {}. Give it to its clients, then repeat this with --finish.", path.display());
        (directory.start_token_rotation(api, force).await, text)
    };
    archive_directory(&directory, result).await?;
    Ok(Output::new(&json!({ "token_file": path, "old_token_accepted": !finish }), text))
}

pub async fn replace_device_issuer(args: ReplaceIssuerArgs) -> Result<Output> {
    let mut directory = args.cluster.open_directory()?;
    ensure!(
        args.lock_out_unknown_devices
            || !directory.build_admin_client()?.get_configuration().await?.may_lack_enrollments,
        "a restore may have lost the enrollment of devices, and a new issuer locks out those that have not connected \
         since; accept that with --lock-out-unknown-devices"
    );
    let result = directory.replace_device_issuer().await;
    archive_directory(&directory, result).await?;
    let text = "The device issuer is replaced. Each device renews when it next connects. Copy authority.json again.";
    Ok(Output::new(&Done {}, text))
}

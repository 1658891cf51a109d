//! `homestate cluster restore --stalled-shards` and `--shard`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use homestate_server::{
    NodeId,
    admin::{
        AdminClient, AdminError, BackupLocation, BackupPlan, ClusterConfiguration, ClusterStatus, Done, METADATA_SHARD,
        Method, RecoverShard, RecreateGroup, ReplicaRole, ReplicaStatus,
    },
    credentials::Api,
    launcher::ClusterDirectory,
};
use serde_json::json;

use super::{
    archive::{abandon_archive, get_archive_status, try_upload_directory},
    backup::{run_shard_steps, run_step},
    restore::{RestoreArgs, build_output, collect_losses, read_stored_credentials},
};
use crate::output::Output;

/// A shard counts as stalled only if no election ends that within this time.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// Each recreation waits for the status of every node, which concurrent requests share.
const RECREATION_BATCH_SIZE: usize = 32;

pub(super) async fn restore_stalled_shards(directory: &ClusterDirectory, args: &RestoreArgs) -> Result<Output> {
    let client = &directory.build_survivor_client().await?;
    let archive = get_archive_status(client).await?;
    ensure!(!archive.replaced, "a restore has replaced this cluster; use the restored cluster");
    let location = args.location.clone().or(archive.location.clone().filter(|_| !args.new_lineage));
    if let Some(location) = location.as_ref().filter(|_| args.no_archive) {
        bail!("the cluster archives to {location}; omit --no-archive, or add --new-lineage if that is lost");
    }
    let (mut stalled_shards, mut status) = find_stalled_shards(client, &args.shard).await?;
    // No group is recreated on a revoked node. An unreadable location must not prevent the recreation of the metadata
    // group, which the commands that give up the archive need.
    let mut stored = None;
    if let Some(location) = location.as_ref().filter(|_| !stalled_shards.is_empty()) {
        stored = read_stored_credentials(&client.clone().with_retry_timeout(ELECTION_TIMEOUT), location).await.ok();
    }
    let archived_revocations = stored.as_ref().map(|stored| stored.revoked_nodes.clone()).unwrap_or_default();
    let is_revoked = |id| directory.is_node_revoked(id) || archived_revocations.contains(&id);
    status.nodes.iter_mut().for_each(|node| node.revoked |= is_revoked(node.id));
    let select_members = |client: &AdminClient| {
        let revoked_nodes = status.nodes.iter().filter(|node| node.revoked);
        revoked_nodes.fold(client.with_members(&status), |client, node| client.exclude_node(node.id))
    };
    let (client, shard_count) = (&select_members(client), status.shard_count);
    if let Some(shard) = args.shard.iter().find(|shard| **shard >= shard_count && **shard != METADATA_SHARD) {
        bail!("the cluster has no shard {shard}");
    }
    // Every node is asked, because the one that reported the status may itself be cut off from a working quorum.
    let nodes: Vec<_> = status.nodes.iter().filter(|node| !node.revoked).map(|node| (node.id, node.up)).collect();
    let reports = futures::future::join_all(nodes.iter().map(|(node, _)| client.get_node_status(*node))).await;
    let (mut up_nodes, mut replicas) = (Vec::new(), BTreeMap::<u32, Vec<(NodeId, ReplicaStatus)>>::new());
    let mut map_versions = BTreeMap::new();
    for ((node, is_up), report) in nodes.into_iter().zip(reports) {
        let report = match report {
            Err(_) if !is_up || stalled_shards.is_empty() => continue,
            result => result.with_context(|| {
                format!("node {node} is up and may have the most advanced replicas; make it reachable, or stop it")
            })?,
        };
        up_nodes.push(report.id);
        map_versions.insert(report.id, report.map_version);
        let has_state = |replica: &ReplicaStatus| replica.role != ReplicaRole::Damaged && !replica.is_witness;
        for replica in report.replicas.into_iter().filter(has_state) {
            let has_quorum = replica.ready_voters.len() > replica.voters.len() / 2;
            stalled_shards.retain(|shard| *shard != replica.shard || !has_quorum);
            replicas.entry(replica.shard).or_default().push((report.id, replica));
        }
    }
    ensure!(!up_nodes.is_empty(), "no node of the cluster is reachable");
    let lost_shards: Vec<_> =
        stalled_shards.iter().filter(|shard| **shard != METADATA_SHARD && !replicas.contains_key(shard)).collect();
    ensure!(
        lost_shards.is_empty() || location.is_some() || args.allow_gaps,
        "shards {lost_shards:?} have no replica, and the cluster has no archive; name a backup with --location, or \
         give up their households with --allow-gaps"
    );
    // An earlier run, from any copy of the directory, may have recreated it and then failed.
    let is_metadata_recreated = stalled_shards.contains(&METADATA_SHARD)
        || replicas.get(&METADATA_SHARD).is_none_or(|group| group.iter().any(|(_, replica)| replica.is_recreated()));
    let known_archive = directory.read_archive_record()?.filter(|_| !args.new_lineage);
    if let Some(known) =
        known_archive.as_ref().filter(|known| location.is_none() && Some(known.id) > archive.last_archive_id)
    {
        bail!(
            "the surviving nodes do not know of the archive at {}; name it with --location, or continue without it by \
             --new-lineage",
            known.location
        );
    }
    // A survivor that has missed the first backup has the same map as a cluster that never had one.
    let replica_only =
        args.no_archive || args.allow_gaps || !is_metadata_recreated && archive.last_archive_id.is_none();
    ensure!(
        location.is_some() || replica_only || stalled_shards.is_empty(),
        "the surviving nodes know of no running archive; name the cluster's last location with --location, or use the \
         replicas alone with --no-archive"
    );
    // The metadata group goes first, because the others' restores read the cluster map.
    let get_survivors = |shard| replicas.get(&shard).map_or(&[][..], Vec::as_slice);
    if stalled_shards.contains(&METADATA_SHARD) {
        let candidates = select_metadata_nodes(get_survivors(METADATA_SHARD), &map_versions);
        recreate_group(client, METADATA_SHARD, candidates).await?;
    }
    if let Some(location) = location.as_ref().filter(|_| is_metadata_recreated && directory.has_untracked_credential())
    {
        let stored = match stored.clone() {
            Some(stored) => stored,
            None => read_stored_credentials(client, location).await.context(
                "cannot read the location's credentials; if the archive has moved, name it with --location, and if it \
                 is lost, add --new-lineage",
            )?,
        };
        let apis = if args.new_lineage { &[Api::Admin][..] } else { &[Api::Admin, Api::Service] };
        directory.check_untracked_credentials(&stored, apis, args.reset_credentials)?;
        // A reset revokes every token but this directory's.
        if !args.reset_credentials {
            directory.check_finished_rotations(&stored, &client.get_configuration().await?, apis)?;
        }
    }
    directory.repeat_revocations(client, &archived_revocations).await?;
    let data_shards = Vec::from_iter(stalled_shards.iter().copied().filter(|shard| *shard != METADATA_SHARD));
    for batch in data_shards.chunks(RECREATION_BATCH_SIZE) {
        let recreations = batch.iter().map(|&shard| {
            let candidates = select_survivor(get_survivors(shard)).map_or(up_nodes.clone(), |node| vec![node]);
            recreate_group(client, shard, candidates)
        });
        // No request is left in flight after an error, because the repeated command may choose another node.
        futures::future::join_all(recreations).await.into_iter().collect::<Result<()>>()?;
    }
    let client = &if args.reset_credentials {
        directory.reset_credentials(client).await?;
        select_members(&directory.build_admin_client()?)
    } else {
        client.clone()
    };
    let surviving_configuration = directory.prepare_shard_restore(client, is_metadata_recreated).await?;
    if args.new_lineage {
        abandon_archive(directory, client).await?;
    }
    // A shard whose restore was interrupted has a leader again, and its step continues the restore.
    let shards = (0..shard_count).filter(|shard| args.shard.is_empty() || args.shard.contains(shard));
    let request = RecoverShard {
        run_id: rand::random(),
        location: args.location.clone(),
        backup: args.backup,
        allow_gaps: args.allow_gaps,
        replica_only,
        provisioning_token_hash: directory
            .read_unrevoked_provisioning_hash(&stored.unwrap_or_default(), args.reset_credentials)?,
        lineage_id: directory.read_lineage_id(),
        known_archive,
    };
    let run = async |shard| run_step(client, &format!("/v1/admin/shards/{shard}/recover"), &request).await;
    let mut total = run_shard_steps(client, shards, "restore", args.concurrency, run).await?;
    if is_metadata_recreated
        && stalled_shards.iter().all(|shard| *shard == METADATA_SHARD)
        && (location.is_some() || replica_only)
    {
        // Only a node with households recognizes the location of a first backup that it has missed.
        let data_replicas = replicas.range(..METADATA_SHARD).flat_map(|(_, group)| group);
        let survivor = data_replicas.max_by_key(|(_, replica)| replica.applied_index).map(|(node, _)| *node);
        let others = status.nodes.iter().filter(|node| survivor.is_some_and(|id| id != node.id));
        let client = &others.fold(client.clone(), |client, node| client.exclude_node(node.id));
        total.gaps.extend(run_step(client, "/v1/admin/restores/metadata", &request).await?.gaps);
    } else if let Some(location) = args.location.clone().filter(|_| stalled_shards.is_empty()) {
        let client = &client.with_adaptive_timeout();
        run_step(client, "/v1/admin/restores/owner", &BackupLocation { location }).await?;
    }
    // A restored directory may have lost external ids. The restore of the last stalled shard registers them again.
    let status = client.get_cluster_status().await?;
    if args.shard.is_empty() || status.stalled_shards.is_empty() && status.restoring_shards.is_empty() {
        let plan = BackupPlan { run_id: rand::random(), ..BackupPlan::default() };
        let run = async |shard| run_step(client, &format!("/v1/admin/shards/{shard}/external-ids"), &plan).await;
        let registration = run_shard_steps(client, 0..shard_count, "restore", args.concurrency, run).await?;
        total.external_id_conflicts = registration.external_id_conflicts;
    }
    if is_metadata_recreated {
        warn_of_revocations(&surviving_configuration, &client.get_configuration().await?);
    }
    if args.reset_credentials {
        try_upload_directory(directory).await;
    }
    collect_losses(client, None, &mut total).await?;
    Ok(build_output(total, "shards", json!(stalled_shards)))
}

fn warn_of_revocations(surviving: &ClusterConfiguration, recovered: &ClusterConfiguration) {
    let cause = "because the archive has a later setting, or no archive confirms the survivors'";
    if surviving.auth.is_some() && recovered.auth.is_none() {
        eprintln!("warning: every JWT is refused now, {cause}; `cluster set-auth` enables sign-in again");
    }
    if surviving.provisioning_tokens.iter().any(|hash| !recovered.provisioning_tokens.contains(hash)) {
        eprintln!("warning: a provisioning token is refused now, {cause}; give its clients provisioning.token");
    }
}

/// Returns the shards among `selected`, or among all, that stay stalled, and the cluster's last status.
async fn find_stalled_shards(client: &AdminClient, selected: &[u32]) -> Result<(Vec<u32>, ClusterStatus)> {
    let (mut status, deadline) = (client.get_cluster_status().await?, Instant::now() + ELECTION_TIMEOUT);
    let mut shards = status.stalled_shards.clone();
    shards.retain(|shard| selected.is_empty() || selected.contains(shard) || *shard == METADATA_SHARD);
    while !shards.is_empty() && Instant::now() < deadline {
        tokio::time::sleep(STATUS_INTERVAL).await;
        status = client.get_cluster_status().await?;
        shards.retain(|shard| status.stalled_shards.contains(shard));
    }
    Ok((shards, status))
}

/// Compares logs as an election does. A follower may not know that its last entries are committed.
fn select_survivor(survivors: &[(NodeId, ReplicaStatus)]) -> Option<NodeId> {
    let best =
        survivors.iter().max_by_key(|(_, replica)| (replica.last_term, replica.last_index, replica.applied_index));
    best.map(|(node, _)| *node)
}

/// Every node has the metadata group's state, and one without a replica may have a later map than the surviving replicas.
fn select_metadata_nodes(survivors: &[(NodeId, ReplicaStatus)], map_versions: &BTreeMap<NodeId, u64>) -> Vec<NodeId> {
    let is_latest = |node: &NodeId| map_versions.get(node) == map_versions.values().max();
    let latest_replicas = Vec::from_iter(survivors.iter().filter(|(node, _)| is_latest(node)).cloned());
    let list_latest_nodes = || map_versions.keys().copied().filter(is_latest).collect();
    select_survivor(&latest_replicas).map_or_else(list_latest_nodes, |node| vec![node])
}

/// Uses the first of `nodes` that accepts. The start depends on `shard`, which spreads the restores.
async fn recreate_group(client: &AdminClient, shard: u32, mut nodes: Vec<NodeId>) -> Result<()> {
    let start_index = shard as usize % nodes.len();
    nodes.rotate_left(start_index);
    let mut result = Ok(Done {});
    for node in nodes {
        result = client.call_node(node, Method::POST, "/v1/admin/node/recreate-group", &RecreateGroup { shard }).await;
        // After any other error the node may have done it, and a second one must not.
        if !matches!(result, Err(AdminError::Refused { status: 409, .. })) {
            break;
        }
    }
    result.map(drop).with_context(|| format!("cannot recreate shard {shard}; the command may be repeated"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the replicas of nodes 1 and 2. Each of `logs` is a last term, a last index and an applied index.
    fn build_survivors(logs: [(u64, u64, u64); 2]) -> Vec<(NodeId, ReplicaStatus)> {
        let replicas = logs.map(|(last_term, last_index, applied_index)| {
            let status = json!({
                "shard": 0, "role": ReplicaRole::Follower, "term": 3, "last_index": last_index,
                "applied_index": applied_index, "log_bytes": 0, "voters": [], "learners": [], "previous_voters": [],
                "stored_bytes": 0, "request_count": 0,
                "ready_voters": [], "is_changing_membership": false, "damaged_part_count": 0, "is_restoring": false,
                "is_moving_leadership": false, "witnesses": [], "is_witness": false, "target_count": 3,
                "last_term": last_term,
            });
            serde_json::from_value::<ReplicaStatus>(status).unwrap()
        });
        Vec::from_iter((1..).zip(replicas))
    }

    #[test]
    fn survivor_with_the_latest_log_is_selected() {
        assert_eq!(select_survivor(&build_survivors([(2, 11, 9), (2, 10, 10)])), Some(1));
        assert_eq!(select_survivor(&build_survivors([(3, 10, 9), (2, 20, 9)])), Some(1));
    }

    #[test]
    fn metadata_group_continues_on_a_node_with_the_latest_map() {
        let survivors = build_survivors([(2, 11, 9), (2, 10, 10)]);
        let select = |versions: [u64; 4]| select_metadata_nodes(&survivors, &(1..).zip(versions).collect());
        assert_eq!(select([7, 7, 7, 7]), [1]);
        assert_eq!(select([6, 7, 7, 7]), [2]);
        assert_eq!(select([6, 6, 7, 7]), [3, 4]);
    }
}

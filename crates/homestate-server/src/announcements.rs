//! What a node tells the cluster about its own configuration: its addresses, zone and weight, the settings that must
//! agree, and the nodes with which the cluster started.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use homestate_consensus::{ClusterChange, ClusterMap, NodeInfo, SettingsDigest};
use ring::digest::{SHA256, digest};
use tokio::task::block_in_place;

use crate::{
    Node,
    config::{Config, WebhookConfig},
    credentials::read_json,
    files,
    outbox::Outbox,
};

const SECRET_POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// No other node knows where a moved node is until it has reached one of them.
const MOVE_TIMEOUT: Duration = Duration::from_secs(30);
/// In the data directory: the zone and weight that the configuration had when the node last announced or accepted it.
const PLACEMENT_FILE: &str = "placement.json";

/// Covers what decides where an effect goes, whether the target accepts it, and whether it may be sent again.
/// File paths and timeouts may differ between nodes.
pub(crate) fn compute_settings_digest(webhooks: &BTreeMap<String, WebhookConfig>) -> Result<SettingsDigest> {
    let mut targets = Vec::new();
    for (kind, webhook) in webhooks {
        let secret = files::read_text(&webhook.secret_file)?.trim().to_owned();
        targets.push((kind, &webhook.url, webhook.idempotency_window_s, secret));
    }
    let hash = digest(&SHA256, &postcard::to_stdvec(&targets)?);
    let prefix = hash.as_ref().first_chunk().expect("SHA-256 is 32 bytes");
    Ok(if targets.is_empty() { 0 } else { SettingsDigest::from_le_bytes(*prefix) })
}

/// Follows the webhook secrets' files, which change without a restart. An invalid file changes nothing, as for requests.
pub(crate) async fn refresh_settings_digest(node: Arc<Node>) {
    while node.outbox.has_targets() {
        tokio::time::sleep(SECRET_POLL_INTERVAL).await;
        let (webhooks, previous) = (&node.config.webhooks, *node.settings.digest.borrow());
        let is_valid_change = |digest: &SettingsDigest| *digest != previous && Outbox::new(webhooks).is_ok();
        if let Some(digest) = block_in_place(|| compute_settings_digest(webhooks).ok().filter(is_valid_change)) {
            node.settings.digest.send_replace(digest);
        }
    }
}

/// Keeps the map's view of this node's settings current.
pub(crate) async fn report_settings(node: Arc<Node>) {
    let (mut maps, id, mut digests) =
        (node.consensus.watch_cluster_map(), node.get_id(), node.settings.digest.subscribe());
    loop {
        let (map, digest) = (maps.borrow_and_update().clone(), *digests.borrow_and_update());
        if !map.nodes.contains_key(&id) || !map.needs_settings_report(id, digest) {
            let change = tokio::select! { change = maps.changed() => change, change = digests.changed() => change };
            if change.is_err() { return } else { continue }
        }
        match node.consensus.change_cluster(ClusterChange::ReportSettings(id, digest)).await {
            Ok(_) if node.settings.has_different_settings() => {
                tracing::warn!("[webhooks] differs from the cluster's; this node leads no shard and sends no webhook");
            }
            Ok(_) => {}
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

fn write_placement(config: &Config, placement: &(String, u32)) {
    let encoded = serde_json::to_vec(placement).expect("a tuple has no keys");
    let result = files::write_private_file(&config.data_directory.join(PLACEMENT_FILE), encoded);
    result.unwrap_or_else(|error| tracing::warn!(%error, "cannot record the node's zone and weight"));
}

/// Gives an empty disk the node's initial zone and weight, so that an edit is detected. An added node's are unknown.
pub(crate) fn write_initial_placement(config: &Config) {
    let initial = config.cluster.initial_nodes.iter().find(|node| node.id == config.node.id);
    write_placement(config, &initial.map(|node| (node.zone.clone(), node.weight)).unwrap_or_default());
}

/// Puts the configured addresses into the map if they differ, and the zone and weight if they were edited. It does so
/// once in each process, so that two processes with one id cannot alternate.
pub(crate) async fn announce_addresses(node: Arc<Node>) {
    let (mut maps, configured) = (node.consensus.watch_cluster_map(), node.config.node.to_node_info());
    let deadline = Instant::now() + MOVE_TIMEOUT;
    let (path, placement) =
        (node.config.data_directory.join(PLACEMENT_FILE), (configured.zone.clone(), configured.weight));
    let save_placement = || block_in_place(|| write_placement(&node.config, &placement));
    let previous_placement =
        block_in_place(|| read_json::<(String, u32)>(&path)).inspect_err(|_| save_placement()).ok();
    let is_edited = previous_placement.as_ref().is_some_and(|previous| *previous != placement);
    let list_addresses = |info: &NodeInfo| [&info.address, &info.http_address, &info.peer_address].map(String::clone);
    let has_moved = |info: &NodeInfo| list_addresses(info) != list_addresses(&configured);
    let find_outdated =
        |map: &ClusterMap| map.get_node(configured.id).filter(|info| is_edited || has_moved(info)).cloned();
    while let Ok(Some(current)) = maps.wait_for(|map| find_outdated(map).is_some()).await.map(|map| find_outdated(&map))
    {
        if is_edited && current == configured && previous_placement == Some(Default::default()) {
            return save_placement();
        }
        let mut announced = configured.clone();
        // The admin API may have changed the values that were not edited.
        if previous_placement.is_some() && !is_edited {
            (announced.zone, announced.weight) = (current.zone.clone(), current.weight);
        }
        match node.consensus.change_cluster(ClusterChange::MoveNode(announced.clone())).await {
            Ok(_) => {
                if is_edited {
                    save_placement();
                }
                return tracing::info!(?announced, "the cluster has this node's new addresses, zone or weight");
            }
            Err(error) => tracing::warn!(%error, "cannot announce this node's new addresses, zone or weight"),
        }
        let status = node.consensus.get_cluster_status().await;
        let is_alone =
            status.is_ok_and(|status| status.nodes.iter().all(|other| other.id == configured.id || !other.up));
        if is_alone && has_moved(&current) && Instant::now() >= deadline {
            tracing::error!(
                "this node has new addresses and reaches no other node; move one node at a time, and with an empty \
                 disk put the current addresses into cluster.initial_nodes"
            );
            return node.consensus.stop().await;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Release 0.1.0 removed nodes without revoking them. The initial nodes that the map lacks are such nodes.
pub(crate) async fn revoke_removed_nodes(node: Arc<Node>) {
    let find_removed = |map: Arc<ClusterMap>| {
        let (revoked, mut ids) =
            (map.list_revoked_nodes(), node.config.cluster.initial_nodes.iter().map(|node| node.id));
        ids.find(|id| !map.nodes.contains_key(id) && !revoked.contains(id))
    };
    while let Some(id) = find_removed(node.consensus.get_cluster_map()).filter(|_| node.trust.is_member(node.get_id()))
    {
        if node.consensus.change_cluster(ClusterChange::RevokeNode(id)).await.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

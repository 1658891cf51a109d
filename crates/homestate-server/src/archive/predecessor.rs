//! What a restore checks against the cluster that wrote the backup, because the cluster directory may not know it.

use std::collections::{BTreeMap, BTreeSet};

use homestate_consensus::{ClusterChange, ClusterMap};
use homestate_core::system::{self, SystemValue};
use serde::{Deserialize, Serialize};

use super::setting_versions::Records;
use crate::{Node, NodeError, NodeId, NodeResult};

/// Only in a backup's records.
const DEPLOYMENT_RECORD: &str = "deployment";
/// The same. Release 0.4.0 and earlier wrote none.
const GENERATIONS_RECORD: &str = "node_generations";

#[derive(Serialize, Deserialize)]
struct Deployment {
    node_issuer_key: Vec<u8>,
    /// A successor from `cluster init --from` has the same issuer and other initial nodes.
    initial_nodes: BTreeSet<NodeId>,
    successor_id: Option<u64>,
    members: BTreeSet<NodeId>,
    revoked_nodes: BTreeSet<NodeId>,
    has_webhook_targets: bool,
}

impl SystemValue for Deployment {}

impl Deployment {
    /// Reports whether both have the same initial nodes. Only call it for deployments of one authority.
    fn has_same_origin(&self, other: &Self) -> bool {
        self.initial_nodes == other.initial_nodes
            && self.successor_id.zip(other.successor_id).is_none_or(|(own, other)| own == other)
    }
}

/// The highest generation with which each reissued node has run.
#[derive(Serialize, Deserialize)]
struct NodeGenerations(BTreeMap<NodeId, u64>);

impl SystemValue for NodeGenerations {}

fn decode_deployment(records: &Records) -> NodeResult<Option<Deployment>> {
    Ok(records.get(DEPLOYMENT_RECORD).map(|value| system::decode_value(value)).transpose()?)
}

fn describe_deployment(node: &Node, map: &ClusterMap) -> Deployment {
    let revoked_nodes = map.list_revoked_nodes();
    Deployment {
        node_issuer_key: node.trust.get_device_trust().issuer.trust_root().get_node_issuer_key().to_vec(),
        initial_nodes: node.config.cluster.initial_nodes.iter().map(|node| node.id).collect(),
        successor_id: node.trust.get_successor_id(),
        members: map.nodes.keys().copied().filter(|node| !revoked_nodes.contains(node)).collect(),
        revoked_nodes,
        has_webhook_targets: map.get_settings_digest() != 0,
    }
}

pub(super) fn encode_node_records(node: &Node, map: &ClusterMap) -> NodeResult<[(String, Vec<u8>); 2]> {
    Ok([
        (DEPLOYMENT_RECORD.to_owned(), system::encode_value(&describe_deployment(node, map))?.into()),
        (GENERATIONS_RECORD.to_owned(), system::encode_value(&NodeGenerations(map.list_node_generations()))?.into()),
    ])
}

/// Returns none if `records` are those of another deployment, such as a successor, which revokes every node of this one.
pub(super) fn list_revoked_nodes(node: &Node, records: &Records) -> NodeResult<BTreeSet<NodeId>> {
    let own = describe_deployment(node, &node.consensus.get_cluster_map());
    let is_own = |stored: &Deployment| stored.node_issuer_key == own.node_issuer_key && stored.has_same_origin(&own);
    Ok(decode_deployment(records)?.filter(is_own).map(|stored| stored.revoked_nodes).unwrap_or_default())
}

/// Makes the cluster refuse each node credential that a stored state's `records` list as revoked or reissued. Both
/// lists only grow, so they need no version.
pub(super) async fn refuse_replaced_nodes(node: &Node, records: &Records) -> NodeResult<()> {
    let map = node.settings.read_cluster_map().await?;
    let own = describe_deployment(node, &map);
    let Some(stored) = decode_deployment(records)?.filter(|stored| stored.node_issuer_key == own.node_issuer_key)
    else {
        return Ok(());
    };
    let mut changes =
        Vec::from_iter(stored.revoked_nodes.difference(&own.revoked_nodes).map(|id| ClusterChange::RevokeNode(*id)));
    if let Some(value) = records.get(GENERATIONS_RECORD) {
        let (NodeGenerations(generations), known) = (system::decode_value(value)?, map.list_node_generations());
        let later = generations.into_iter().filter(|(id, generation)| known.get(id) < Some(generation));
        changes.extend(later.map(|(id, generation)| ClusterChange::RaiseGeneration(id, generation)));
    }
    futures::future::try_join_all(changes.into_iter().map(|change| node.consensus.change_cluster(change))).await?;
    Ok(())
}

/// Revokes the node ids that the cluster of a backup's `records` has used up. Fails if a member has one of them, or
/// if this cluster would end that cluster's webhooks for lack of targets.
pub(crate) async fn succeed_cluster(node: &Node, records: &Records) -> NodeResult<()> {
    let Some(previous) = decode_deployment(records)? else { return Ok(()) };
    let own = describe_deployment(node, &*node.settings.read_cluster_map().await?);
    if previous.node_issuer_key != own.node_issuer_key {
        return Ok(());
    }
    let is_successor = !previous.has_same_origin(&own);
    let mut used_ids = previous.revoked_nodes;
    used_ids.extend(previous.members.iter().filter(|_| is_successor));
    // Before the refusal, so that the nodes which replace the refused ones get higher ids.
    let unrevoked = used_ids.iter().filter(|id| !own.members.contains(id) && !own.revoked_nodes.contains(id));
    futures::future::try_join_all(unrevoked.map(|id| node.consensus.change_cluster(ClusterChange::RevokeNode(*id))))
        .await?;
    let reused_ids = Vec::from_iter(used_ids.intersection(&own.members));
    if !reused_ids.is_empty() {
        return Err(NodeError::Conflict(format!(
            "the backup's cluster has used the node ids {reused_ids:?}, so devices may refuse these nodes; create \
             the cluster again with `cluster init --from` this cluster's directory, while it runs"
        )));
    }
    let has_targets = own.has_webhook_targets || !node.config.webhooks.is_empty();
    if previous.has_webhook_targets && !has_targets && !node.settings.is_outbox_paused_by_operator() {
        return Err(NodeError::Conflict(
            "the backup's cluster had webhook targets and this one has none, so its webhooks would end as not_run; \
             configure [webhooks] on every node, or run `cluster pause-outbox` first"
                .to_owned(),
        ));
    }
    Ok(())
}

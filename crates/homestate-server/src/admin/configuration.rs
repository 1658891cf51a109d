//! The documents and handlers for what the operator configures in the cluster: its nodes, tokens and device issuer.
//! Each precondition is checked against a map that the metadata group has just confirmed.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use homestate_consensus::{ClusterChange, CommandId};
use homestate_core::Error;
use homestate_net::{DeviceIssuer, TrustRoot};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::types::{Done, LeaderZones, Placement, ShardCount};
use crate::{
    Node, NodeError, NodeId, NodeResult,
    archive::{ArchivePhase, may_lack_enrollments},
    config::{NodeAddresses, WebhookConfig},
    credentials::{Api, TokenHash},
    http::JsonBody,
    launcher::check_addresses,
    sign_in::{AuthSetting, SIGN_IN_RECORD, get_auth_setting},
};

pub(crate) const MAX_TOKEN_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ClusterConfiguration {
    /// A change under `/cluster/` may have the header `Homestate-Command: MAP_VERSION/ID`, with this version and a
    /// random 64-bit id, both decimal and the same in each retry. It then applies at most once, and gets status 409 if
    /// another command has changed the same setting since.
    #[serde(default)]
    pub map_version: Option<u64>,
    /// Without the revoked ones.
    pub nodes: Vec<NodeAddresses>,
    /// Their ids are never used again.
    pub revoked_nodes: Vec<NodeId>,
    /// By node whose credentials were reissued: the highest generation with which it has run.
    #[serde(default)]
    pub node_generations: BTreeMap<NodeId, u64>,
    /// The SHA-256 hashes of the accepted tokens, the oldest first.
    pub admin_tokens: Vec<TokenHash>,
    pub service_tokens: Vec<TokenHash>,
    #[serde(default)]
    pub provisioning_tokens: Vec<TokenHash>,
    /// The accepted JWTs.
    #[serde(default)]
    pub auth: Option<AuthSetting>,
    /// The map version at which a command last changed `auth`.
    #[serde(default)]
    pub auth_version: Option<u64>,
    /// The public keys of the node authority and of the current device issuer.
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub trust_root: TrustRoot,
    /// A restore may have lost the enrollment of a device, which a new device issuer would lock out.
    #[serde(default)]
    pub may_lack_enrollments: bool,
    /// Those of the node that answers. Empty: devices get the nodes' own addresses.
    pub public_addresses: Vec<String>,
}

impl ClusterConfiguration {
    pub fn get_token_hashes(&self, api: Api) -> &[TokenHash] {
        match api {
            Api::Admin => &self.admin_tokens,
            Api::Service => &self.service_tokens,
            Api::Provisioning => &self.provisioning_tokens,
        }
    }

    pub fn get_highest_node_id(&self) -> NodeId {
        // A restored cluster has the generations of reissued nodes that are no longer members.
        let other_ids = self.revoked_nodes.iter().chain(self.node_generations.keys()).copied();
        self.nodes.iter().map(|node| node.id).chain(other_ids).max().unwrap_or(0)
    }
}

/// The `[webhooks]` table that the cluster agrees on. It names the files of the secrets, and holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct WebhookTargets {
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub webhooks: BTreeMap<String, WebhookConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptedTokens {
    /// One SHA-256 hash, or during a rotation the old one and then the new ones; at most 8.
    pub hashes: Vec<TokenHash>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDeviceIssuer {
    /// The content of a `device-issuer.json`.
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub issuer: DeviceIssuer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeNode {
    /// Revokes the node even if a shard loses its quorum, or if the cluster does not know its id.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct NodeRevoked {
    /// The other nodes that have not confirmed the revocation. They may accept the node until they rejoin the rest.
    pub unreached_nodes: Vec<NodeId>,
}

pub(super) async fn change_nodes(node: &Node, command: CommandId, change: ClusterChange) -> NodeResult<Json<Done>> {
    node.settings.change_cluster(ClusterChange::Command(command, change.clone().into())).await?;
    tracing::info!(?change, "changed the cluster");
    Ok(Json(Done {}))
}

pub async fn get_configuration(State(node): State<Arc<Node>>) -> NodeResult<Json<ClusterConfiguration>> {
    let map = node.settings.read_cluster_map().await?;
    let revoked_nodes = map.list_revoked_nodes();
    let members = map.nodes.values().filter(|record| !revoked_nodes.contains(&record.info.id));
    Ok(Json(ClusterConfiguration {
        map_version: Some(map.version),
        nodes: members.map(|record| NodeAddresses::from_node_info(&record.info)).collect(),
        revoked_nodes: revoked_nodes.into_iter().collect(),
        node_generations: map.list_node_generations(),
        admin_tokens: node.trust.list_token_hashes(Api::Admin),
        service_tokens: node.trust.list_token_hashes(Api::Service),
        provisioning_tokens: node.trust.list_token_hashes(Api::Provisioning),
        auth: get_auth_setting(&node),
        auth_version: map.get_command_version(SIGN_IN_RECORD),
        trust_root: node.trust.get_device_trust().issuer.trust_root().clone(),
        may_lack_enrollments: may_lack_enrollments(&node),
        public_addresses: node.config.public_addresses.clone(),
    }))
}

pub async fn get_webhook_targets(State(node): State<Arc<Node>>) -> NodeResult<Json<WebhookTargets>> {
    node.settings.read_cluster_map().await?;
    if node.settings.has_different_settings() {
        return Err(NodeError::Unavailable(format!("node {} does not have the cluster's webhooks", node.get_id())));
    }
    Ok(Json(WebhookTargets { webhooks: node.config.webhooks.clone() }))
}

pub async fn add_node(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(added): JsonBody<NodeAddresses>,
) -> NodeResult<Json<Done>> {
    let members = get_configuration(State(node.clone())).await?.0.nodes;
    check_addresses(&added, &members).map_err(NodeError::from_invalid_input)?;
    change_nodes(&node, command, ClusterChange::AddNode(added.to_node_info())).await
}

pub async fn drain_node(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    Path(id): Path<NodeId>,
) -> NodeResult<Json<Done>> {
    change_nodes(&node, command, ClusterChange::DrainNode(id)).await
}

/// Returns the status of node `id`, or `None` if it has left the map.
async fn find_node_to_revoke(node: &Node, id: NodeId) -> NodeResult<Option<homestate_consensus::NodeStatus>> {
    if id == node.get_id() {
        return Err(NodeError::Unavailable(format!("node {id} does not revoke itself; ask another node")));
    }
    let map = node.settings.read_cluster_map().await?;
    if id == 0 || map.nodes.keys().chain(&map.list_revoked_nodes()).all(|other| *other < id) {
        return Err(Error::NotFound(format!("node {id}")).into());
    }
    Ok(node.consensus.get_cluster_status().await?.nodes.into_iter().find(|status| status.id == id))
}

/// Refuses while a group may still count on the node, because its address is forgotten too.
pub async fn remove_node(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    Path(id): Path<NodeId>,
) -> NodeResult<Json<Done>> {
    let group_count = find_node_to_revoke(&node, id).await?.map_or(0, |status| status.dependent_group_count);
    if group_count > 0 {
        return Err(NodeError::Conflict(format!(
            "{group_count} shards have a replica on node {id} or have no leader; remove it once its replicas have moved"
        )));
    }
    let change = change_nodes(&node, command, ClusterChange::RemoveNode(id));
    node.archive_setting_change(async { change.await.map(drop) }).await.map(|()| Json(Done {}))
}

pub async fn revoke_node(
    State(node): State<Arc<Node>>,
    Path(id): Path<NodeId>,
    JsonBody(RevokeNode { force }): JsonBody<RevokeNode>,
) -> NodeResult<Json<NodeRevoked>> {
    let mut unreached_nodes = Vec::new();
    let revocation = async { commit_revocation(&node, id, force).await.map(|nodes| unreached_nodes = nodes) };
    node.archive_setting_change(revocation).await?;
    unreached_nodes.retain(|other| *other != id && !node.consensus.is_node_revoked(*other));
    Ok(Json(NodeRevoked { unreached_nodes }))
}

/// Returns the nodes that are not known to have the revocation.
async fn commit_revocation(node: &Node, id: NodeId, force: bool) -> NodeResult<Vec<NodeId>> {
    // A revocation is final, so a late copy is harmless. One that another has overtaken is checked again.
    let unreached_nodes = loop {
        let command = CommandId { id: rand::random(), map_version: node.consensus.get_cluster_map().version };
        let is_safe = match find_node_to_revoke(node, id).await {
            Err(NodeError::Core(Error::NotFound(_))) if force && u32::try_from(id).is_ok() => true,
            result => result?.is_none_or(|status| status.safe_to_stop),
        };
        if !is_safe && !force && node.trust.is_member(id) {
            return Err(NodeError::Conflict(format!(
                "a shard would have no quorum without node {id}; `force` accepts that"
            )));
        }
        match node
            .settings
            .propagate_change(ClusterChange::Command(command, ClusterChange::RevokeNode(id).into()), !force)
            .await
        {
            Err(NodeError::Conflict(_)) => {}
            result => break result?,
        }
    };
    tracing::info!(node = id, force, "revoked a node");
    Ok(unreached_nodes)
}

pub async fn set_shard_count(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(ShardCount { shard_count, placement }): JsonBody<ShardCount>,
) -> NodeResult<Json<Done>> {
    let map = node.settings.read_cluster_map().await?;
    let has_node = |region: &str| map.nodes.values().any(|record| record.info.get_region() == Some(region));
    let is_new = |placement: &&Placement| map.get_placements().iter_rules().all(|rule| rule.name != placement.name);
    let mut regions = placement.iter().filter(is_new).flat_map(|placement| &placement.regions);
    if let Some(region) = regions.find(|region| !has_node(region)) {
        return Err(NodeError::Conflict(format!("no node is in region {region:?}; a node's zone is then REGION/ZONE")));
    }
    if shard_count > map.shard_count
        && let Some(down) = node.consensus.get_cluster_status().await?.find_node_blocking_new_shards()
    {
        return Err(NodeError::Conflict(format!(
            "node {down} is down, and new shards on it could not start; bring it back, or drain or replace it"
        )));
    }
    // A new shard waits only for a running archive, and an interrupted first backup leaves that in its start.
    if let Some(setting) = node.get_archive_setting().filter(|setting| setting.phase == ArchivePhase::Starting) {
        node.set_archive_phase(setting, ArchivePhase::Running).await?;
    }
    let Some(placement) = placement else {
        return change_nodes(&node, command, ClusterChange::SetShardCount(shard_count)).await;
    };
    // A restore from an archive that lacks the placement would put these shards on any node.
    let change = change_nodes(&node, command, ClusterChange::AddPlacedShards(shard_count, placement.into()));
    node.archive_setting_change(async { change.await.map(drop) }).await.map(|()| Json(Done {}))
}

pub async fn set_leader_zones(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(LeaderZones { zones }): JsonBody<LeaderZones>,
) -> NodeResult<Json<Done>> {
    let change = change_nodes(&node, command, ClusterChange::SetLeaderZones(zones));
    node.archive_setting_change(async { change.await.map(drop) }).await.map(|()| Json(Done {}))
}

pub async fn set_tokens(
    State(node): State<Arc<Node>>,
    Path(api): Path<Api>,
    Extension(command): Extension<CommandId>,
    JsonBody(AcceptedTokens { hashes }): JsonBody<AcceptedTokens>,
) -> NodeResult<Json<Done>> {
    if !(1..=MAX_TOKEN_COUNT).contains(&hashes.len()) {
        return Err(NodeError::from_invalid_input(format!("`hashes` must have 1 to {MAX_TOKEN_COUNT} elements")));
    }
    node.archive_setting_change(node.trust.set_token_hashes(command, api, hashes)).await.map(|()| Json(Done {}))
}

pub async fn set_device_issuer(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(NewDeviceIssuer { issuer }): JsonBody<NewDeviceIssuer>,
) -> NodeResult<Json<Done>> {
    node.archive_setting_change(node.trust.set_device_issuer(command, issuer)).await.map(|()| Json(Done {}))
}

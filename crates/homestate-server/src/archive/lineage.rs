//! The cluster's lineage, and the waiver that begins a new one.
//!
//! After a waiver, a cluster of the earlier lineage may still run, or be restored later. It must be harmless without
//! knowing of the waiver. So the service gets a token that it refuses, and webhook targets get secrets that it lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use homestate_backup::LineageId;
use homestate_consensus::{ClusterChange, ClusterMap, CommandId, ShardId};
use homestate_core::{
    Principal, Role, contract,
    membership::directory::is_directory,
    request::Request,
    system::{self, SystemValue},
};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::setting::{decode_archive_setting, decode_record, read_map_for_command};
use crate::{
    Node, NodeError, NodeResult,
    admin::NewLineage,
    credentials::Api,
    settings::{OUTBOX_PAUSED_RECORD, build_record_change},
};

/// A cluster without it has its first lineage, and may have an archive without a register.
pub(super) const LINEAGE_RECORD: &str = "archive_lineage";
pub(super) const WEBHOOK_SECRETS_RECORD: &str = "webhook_secret_hashes";
/// Release 0.3.0 stored under it a location, and whether the operator had dismissed the restore from there.
const REPLACEMENT_RECORD_PREFIX: &str = "replacement/";

type SecretHash = Vec<u8>;

fn hash_secret(secret: &str) -> SecretHash {
    digest(&SHA256, secret.as_bytes()).as_ref().to_vec()
}

/// Of every webhook secret that the lineage has had.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SecretHashes(pub BTreeSet<SecretHash>);

impl SystemValue for SecretHashes {}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    pub id: LineageId,
    /// The archives through this id count as stopped, whatever the setting says. So one record makes a waiver atomic.
    pub abandoned_archive_id: u64,
    /// The waiver's command has not ended the pending webhooks of every shard yet.
    has_unswept_effects: bool,
    /// Those of the earlier lineages.
    retired_secrets: SecretHashes,
}

impl SystemValue for Lineage {}

#[derive(Serialize, Deserialize)]
struct UnregisteredReplacement {
    location: String,
    is_dismissed: bool,
}

impl SystemValue for UnregisteredReplacement {}

/// Reports whether release 0.3.0 has found that a restore replaced the cluster, and no waiver has followed.
pub(super) fn has_unregistered_replacement(map: &ClusterMap) -> bool {
    let records = map.records.range(REPLACEMENT_RECORD_PREFIX.to_owned()..);
    let mut keys = records.map(|(key, _)| key).take_while(|key| key.starts_with(REPLACEMENT_RECORD_PREFIX));
    let is_dismissed =
        |key| decode_record(&map.records, key).is_some_and(|record: UnregisteredReplacement| record.is_dismissed);
    keys.any(|key| !is_dismissed(key)) && !map.records.contains_key(LINEAGE_RECORD)
}

fn list_secret_hashes(records: &BTreeMap<String, Vec<u8>>) -> BTreeSet<SecretHash> {
    let mut hashes = decode_record::<SecretHashes>(records, WEBHOOK_SECRETS_RECORD).unwrap_or_default().0;
    hashes.extend(decode_record::<Lineage>(records, LINEAGE_RECORD).unwrap_or_default().retired_secrets.0);
    hashes
}

/// The cluster map has this record from a waiver during which `shard` had no leader, until its webhooks are ended.
fn format_unswept_key(shard: ShardId) -> String {
    format!("unswept_effects/{shard}")
}

impl Node {
    /// Reports whether `shard` may have webhooks of an earlier lineage. It then sends none.
    pub(super) fn has_unswept_effects(&self, shard: ShardId) -> bool {
        self.consensus.with_cluster_map(|map| map.records.contains_key(&format_unswept_key(shard)))
    }

    /// Fails in a drill, and while a target would accept the webhooks of a cluster of an earlier lineage.
    pub(crate) async fn check_outbox_resumable(&self) -> NodeResult<()> {
        if self.is_drill() {
            return Err(homestate_backup::RegisterRefusal::Drill.into());
        }
        let Lineage { has_unswept_effects, retired_secrets: SecretHashes(retired), .. } =
            self.settings.get_setting(LINEAGE_RECORD).unwrap_or_default();
        if has_unswept_effects {
            return Err(NodeError::Conflict("a --new-lineage command was interrupted; run it again".to_owned()));
        }
        if retired.is_empty() {
            return Ok(());
        }
        // The second read shows that the cluster agrees on the secrets that the first one has found.
        let (hashes, webhooks) = (hash_webhook_secrets(self).await?, &self.config.webhooks);
        let digest = tokio::task::block_in_place(|| crate::announcements::compute_settings_digest(webhooks));
        if !hashes.is_disjoint(&retired) {
            return Err(NodeError::Conflict(
                "a webhook secret precedes the last --new-lineage command, so an earlier cluster could repeat a \
                 webhook; replace each secret on every node, remove the old one at its target, and repeat the command"
                    .to_owned(),
            ));
        }
        match digest.ok() == Some(self.consensus.get_cluster_map().get_settings_digest()) {
            true => Ok(()),
            false => Err(NodeError::from_unavailable("the nodes do not agree on their webhook secrets yet")),
        }
    }
}

pub(crate) fn get_first_lineage_id(node: &Node) -> LineageId {
    let hash = digest(&SHA256, node.trust.get_device_trust().issuer.trust_root().get_node_issuer_key());
    LineageId::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 is 32 bytes"))
}

/// `records` are those of a cluster map or of a stored cluster state.
pub(crate) fn decode_lineage_id(node: &Node, records: &BTreeMap<String, Vec<u8>>) -> LineageId {
    decode_record(records, LINEAGE_RECORD).map_or_else(|| get_first_lineage_id(node), |Lineage { id, .. }| id)
}

pub(crate) fn has_lineage_record(node: &Node) -> bool {
    node.consensus.get_cluster_map().records.contains_key(LINEAGE_RECORD)
}

/// Does nothing if the cluster map has a lineage.
pub(crate) async fn insert_lineage_record(node: &Node, id: LineageId) -> NodeResult<()> {
    if !has_lineage_record(node) {
        let value = system::encode_value(&Lineage { id, ..Lineage::default() })?.into();
        node.consensus.change_cluster(ClusterChange::InsertRecord { key: LINEAGE_RECORD.to_owned(), value }).await?;
    }
    Ok(())
}

/// `records` are those that the lineage has stored at its archive.
pub(crate) async fn join_lineage(node: &Node, id: LineageId, records: &BTreeMap<String, Vec<u8>>) -> NodeResult<()> {
    let stored: Lineage = decode_record(records, LINEAGE_RECORD).unwrap_or_default();
    node.settings.set_setting(LINEAGE_RECORD, &Lineage { id, has_unswept_effects: false, ..stored }).await
}

/// See [`homestate_backup::procedures::ArchiveHost::begin_lineage`]. `restored_records` are those of a backup.
pub(super) async fn begin_lineage(
    node: &Node,
    command: Option<CommandId>,
    NewLineage { id, service_token_hash }: &NewLineage,
    restored_records: &BTreeMap<String, Vec<u8>>,
) -> NodeResult<()> {
    let map = read_map_for_command(node, command).await?;
    if decode_lineage_id(node, &map.records) == *id {
        return Ok(());
    }
    let mut retired_secrets = list_secret_hashes(&map.records);
    retired_secrets.extend(list_secret_hashes(restored_records).into_iter().chain(hash_webhook_secrets(node).await?));
    let abandoned_archive_id = decode_archive_setting(&map).map_or(0, |setting| setting.id);
    let lineage = Lineage {
        id: *id,
        abandoned_archive_id,
        has_unswept_effects: true,
        retired_secrets: SecretHashes(retired_secrets),
    };
    for change in [
        build_record_change(OUTBOX_PAUSED_RECORD, &true)?,
        node.trust.build_token_change(Api::Service, vec![service_token_hash.clone()])?,
        build_record_change(LINEAGE_RECORD, &lineage)?,
    ] {
        let condition = CommandId { id: rand::random(), map_version: map.version };
        node.settings.change_cluster(ClusterChange::Command(condition, change.into())).await?;
    }
    tracing::warn!(lineage = format!("{id:016x}"), abandoned_archive_id, "began a new lineage");
    Ok(())
}

/// Makes each of `shards` end its pending webhooks once it has a leader again.
pub(crate) async fn record_unswept_shards(node: &Node, shards: &[ShardId]) -> NodeResult<()> {
    let shard_count = node.consensus.get_cluster_map().shard_count;
    let shards = shards.iter().filter(|shard| **shard < shard_count);
    let records = Vec::from_iter(shards.map(|shard| (format_unswept_key(*shard), Some(Vec::new()))));
    if records.is_empty() { Ok(()) } else { node.settings.change_cluster(ClusterChange::SetRecords(records)).await }
}

/// At the leader of `shard`: ends its pending webhooks if a waiver has missed it. A restore of the shard does the same.
pub(super) async fn sweep_shard(node: &Arc<Node>, shard: ShardId) -> NodeResult<()> {
    if !node.has_unswept_effects(shard) {
        return Ok(());
    }
    // This node's map may precede another leader's sweep.
    node.settings.read_cluster_map().await?;
    abandon_effects(node, shard, || node.has_unswept_effects(shard)).await?;
    node.consensus.change_cluster(ClusterChange::SetRecord { key: format_unswept_key(shard), value: None }).await?;
    Ok(())
}

/// Lets the outbox resume in the current lineage, if that has `id` or `id` is `None`.
pub(crate) async fn complete_lineage(node: &Node, id: Option<LineageId>) -> NodeResult<()> {
    let map = node.settings.read_cluster_map().await?;
    let lineage = decode_record::<Lineage>(&map.records, LINEAGE_RECORD).filter(|own| id.is_none_or(|id| id == own.id));
    let lineage = lineage.ok_or_else(|| NodeError::Conflict("another command has begun a lineage".to_owned()))?;
    node.settings
        .set_setting_unless_changed(map.version, LINEAGE_RECORD, &Lineage { has_unswept_effects: false, ..lineage })
        .await
}

async fn hash_webhook_secrets(node: &Node) -> NodeResult<BTreeSet<SecretHash>> {
    let mut hashes = BTreeSet::new();
    for path in node.config.webhooks.values().map(|webhook| &webhook.secret_file) {
        let text = tokio::fs::read_to_string(path).await;
        let text = text.map_err(|error| NodeError::Unavailable(format!("cannot read {}: {error}", path.display())))?;
        hashes.extend(text.split_whitespace().map(hash_secret));
    }
    Ok(hashes)
}

/// Adds this node's webhook secrets to those that a backup lists.
pub(crate) async fn record_webhook_secrets(node: &Node) -> NodeResult<()> {
    let SecretHashes(known) = node.settings.get_setting(WEBHOOK_SECRETS_RECORD).unwrap_or_default();
    let hashes = &known | &hash_webhook_secrets(node).await?;
    if hashes == known {
        Ok(())
    } else {
        node.settings.set_setting(WEBHOOK_SECRETS_RECORD, &SecretHashes(hashes)).await
    }
}

/// Ends the pending webhooks of `shard` as `unknown`, because a cluster that has replaced this one may have sent them.
/// It stops once `is_due` is false.
pub(crate) async fn abandon_effects(node: &Arc<Node>, shard: ShardId, is_due: impl Fn() -> bool) -> NodeResult<()> {
    node.consensus.read_barrier(shard, node.require_led_term(shard)?).await?;
    for household in node.storage.list_households(shard).into_iter().filter(|id| !is_directory(*id)) {
        let outbox = match node.read_replica(household, |log| contract::get_outbox(log)) {
            Err(_) if node.storage.is_deleted(household) => continue,
            // It serves nothing, and must not keep the others from leaving the archive.
            Err(_) if node.storage.list_damaged_households().contains(&household) => continue,
            result => result?,
        };
        // The restore of a shard ends its effects itself.
        if !is_due() || node.check_serving(shard).is_err() {
            break;
        }
        for id in outbox.into_keys() {
            let request = contract::Request::FinishEffect { id, result: contract::Outcome::Unknown.into() };
            node.submit_at_leader(household, Principal::for_cloud(Role::Owner), Request::Contract(request)).await?;
        }
        tokio::task::yield_now().await;
    }
    Ok(())
}

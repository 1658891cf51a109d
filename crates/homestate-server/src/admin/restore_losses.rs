//! What a restore has skipped. The cluster map keeps it until a client has shown it, so a repeated restore lists it too.
//!
//! Each shard has an equal share of [`MAX_LOSS_BYTES`], and its record is truncated to that. The step itself returns the
//! whole list, and the shard keeps its skipped households.

use std::sync::Arc;

use axum::{Json, extract::State};
use homestate_backup::RestoreReport;
use homestate_consensus::{ClusterChange, ShardId};
use homestate_core::{HouseholdId, system::SystemValue};
use serde::{Deserialize, Serialize};

use super::{Done, backup_types::*};
use crate::{Node, NodeError, NodeResult, archive::record_lost_enrollments, http::JsonBody};

const MAX_LOSS_BYTES: usize = 256 << 10;
/// Of a household id in a record.
const MAX_ID_BYTES: usize = 15;

#[derive(Default, Serialize, Deserialize)]
struct Losses {
    gaps: Vec<String>,
    skipped_households: Vec<HouseholdId>,
}

impl SystemValue for Losses {}

impl Losses {
    /// An empty description stands for what does not fit into `max_bytes`.
    fn truncate(&mut self, max_bytes: usize) {
        let (mut byte_count, entry_count) = (0, self.gaps.len() + self.skipped_households.len());
        let mut has_room = |entry_bytes: usize| {
            byte_count += entry_bytes;
            byte_count <= max_bytes
        };
        self.gaps.retain(|gap| has_room(gap.len() + 2));
        self.skipped_households.retain(|_| has_room(MAX_ID_BYTES));
        if self.gaps.len() + self.skipped_households.len() < entry_count && !self.gaps.contains(&String::new()) {
            self.gaps.push(String::new());
        }
    }
}

/// `household` is `None` for the restores of the cluster and of its shards. A shard follows the result.
fn format_key_prefix(household: Option<HouseholdId>) -> String {
    format!("restore_losses/{}/", household.map(|household| household.to_string()).unwrap_or_default())
}

async fn list_loss_keys(node: &Node, household: Option<HouseholdId>) -> NodeResult<Vec<String>> {
    let (map, prefix) = (node.settings.read_cluster_map().await?, format_key_prefix(household));
    Ok(map.records.keys().filter(|key| key.starts_with(&prefix)).cloned().collect())
}

/// Call it before the households of `report` serve.
pub(super) async fn record_losses(
    node: &Node,
    shard: ShardId,
    household: Option<HouseholdId>,
    report: &RestoreReport,
) -> NodeResult<()> {
    let has_losses = !report.gaps.is_empty() || !report.skipped_households.is_empty();
    // A household that returns without a gap has its whole log.
    if has_losses || household.is_none() && report.snapshot_count > 0 {
        record_lost_enrollments(node).await?;
    }
    if !has_losses {
        return Ok(());
    }
    let key = format!("{}{shard}", format_key_prefix(household));
    let Losses { mut gaps, mut skipped_households } = node.settings.get_setting(&key).unwrap_or_default();
    gaps.retain(|gap| !report.gaps.contains(gap));
    gaps.extend(report.gaps.iter().cloned());
    skipped_households.extend(&report.skipped_households);
    skipped_households.sort_unstable();
    skipped_households.dedup();
    let mut losses = Losses { gaps, skipped_households };
    losses.truncate(MAX_LOSS_BYTES / node.consensus.get_cluster_map().shard_count as usize);
    node.settings.set_setting(&key, &losses).await
}

pub async fn list_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<BackupProgress>> {
    let mut total = BackupProgress { done: true, ..BackupProgress::default() };
    for key in list_loss_keys(&node, household).await? {
        let Some(losses) = node.settings.get_setting::<Losses>(&key) else { continue };
        let shard = key.rsplit('/').next().unwrap_or_default();
        let describe = |gap: String| match gap.is_empty() {
            true => format!("shard {shard} may have further gaps, which the log of its leader lists"),
            false => gap,
        };
        total.gaps.extend(losses.gaps.into_iter().map(describe));
        total.skipped_households.extend(losses.skipped_households);
    }
    Ok(Json(total))
}

pub async fn delete_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<Done>> {
    let deletions = Vec::from_iter(list_loss_keys(&node, household).await?.into_iter().map(|key| (key, None)));
    if !deletions.is_empty() {
        node.consensus.change_cluster(ClusterChange::SetRecords(deletions)).await?;
    }
    Ok(Json(Done {}))
}

/// Fails unless `allows_gaps`, and otherwise returns `gap`.
pub(super) fn tolerate_gap(gap: String, remedy: &str, allows_gaps: bool) -> NodeResult<String> {
    match allows_gaps {
        true => Ok(gap),
        false => Err(NodeError::Conflict(format!("{gap}; {remedy}, or accept the loss with --allow-gaps"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losses_of_8000_shards_fit_into_their_room_and_none_is_silent() {
        for shard_count in [1, 64, 8_000] {
            let skipped_households =
                Vec::from_iter((0..50_000).map(|index| HouseholdId { shard: 7_999, suffix: !index }));
            let mut losses = Losses { gaps: vec!["g".repeat(200); 16], skipped_households };
            losses.truncate(MAX_LOSS_BYTES / shard_count);
            let byte_count = homestate_core::system::encode_value(&losses).unwrap().len();
            assert!(byte_count * shard_count <= MAX_LOSS_BYTES + 8 * shard_count, "{byte_count} bytes");
            assert_eq!(losses.gaps.last(), Some(&String::new()));
        }
    }
}

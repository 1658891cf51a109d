//! Marks the archives that release 0.3.0 stopped or moved while their locations were unreachable.
//!
//! Such a location has no register, so without its mark a restore would take it for a running archive.

use std::{sync::Arc, time::Duration};

use homestate_consensus::ClusterChange;

use super::{ArchiveSetting, get_running_archive, open_repository};
use crate::{Node, NodeResult};

/// Followed by the archive's id. The value is its [`ArchiveSetting`].
const UNMARKED_RECORD_PREFIX: &str = "unmarked_archive/";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Acts while this node leads shard 0.
pub(super) async fn write_pending_stop_marks(node: Arc<Node>) {
    loop {
        if node.get_led_term(0).is_some() {
            let map = node.consensus.get_cluster_map();
            let keys = map.records.keys().filter(|key| key.starts_with(UNMARKED_RECORD_PREFIX));
            // A location that is still unreachable is tried again.
            futures::future::join_all(keys.map(|key| write_stop_mark(&node, key))).await;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn write_stop_mark(node: &Node, key: &str) -> NodeResult<()> {
    let Some(ArchiveSetting { id, location, .. }) = node.settings.get_setting(key) else { return Ok(()) };
    // The record preceded the stop, which may have failed.
    if get_running_archive(node).is_some_and(|running| running.id == id) {
        return Ok(());
    }
    let repository = open_repository(&location).await?;
    repository.check_mounted().await?;
    repository.mark_archive_stopped(id).await?;
    tracing::info!(id, location, "recorded the archive's stop");
    node.consensus.change_cluster(ClusterChange::SetRecord { key: key.to_owned(), value: None }).await?;
    Ok(())
}

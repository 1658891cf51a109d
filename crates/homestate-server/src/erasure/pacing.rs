//! Keeps a running erasure within the [disk reserve](crate::disk_reserve).
//!
//! An erasure logs each key again. While space is short it therefore takes small steps, and each replica frees the space of
//! a step before the next one.

use std::{sync::Arc, time::Duration};

use homestate_storage::StorageError;

use crate::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) async fn reclaim_space(node: Arc<Node>) {
    loop {
        for household in node.disk_reserve.wait_for_erasure_steps().await {
            let storage = node.storage.clone();
            match tokio::task::spawn_blocking(move || storage.reclaim_retired_writes(household)).await {
                Ok(Ok(()) | Err(StorageError::HouseholdRemoved(_))) => {}
                result => tracing::warn!(%household, ?result, "cannot free the disk space of an erasure's step"),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

//! Removes erased writes from this node's event feeds and Raft logs within an hour, and [at once](check) for a caller that
//! waits. Storage compacts the household itself.

mod check;
mod pacing;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use homestate_consensus::ShardId;
use parking_lot::Mutex;

pub(crate) use self::{
    check::{CLEAR_PATH, FileChecks, handle_clear},
    pacing::reclaim_space,
};
use crate::Node;

/// A pass costs one scan of each affected feed and one rewrite of the WAL, however many erasures it covers.
const PASS_INTERVAL: Duration = Duration::from_secs(600);
/// The events that the last process has left are removed this long after a start, so that restarts cannot postpone that.
const FIRST_SCAN_DELAY: Duration = Duration::from_secs(10);
/// After this many passes the entries are no longer kept for an absent member, which then needs a snapshot.
const MAX_RETAINING_PASS_COUNT: u32 = 3;

/// By shard, the index through which its log has erased writes and is overdue for truncation.
pub type ExpiredIndexes = Mutex<BTreeMap<ShardId, u64>>;

struct PendingLog {
    shard: ShardId,
    /// The entries through it may hold erased writes.
    index: u64,
    pass_count: u32,
}

pub(crate) async fn clear_shards(node: Arc<Node>, expired_indexes: Arc<ExpiredIndexes>) {
    // The last process may have left any of them unfinished.
    let (mut shards, mut pending_logs) = (BTreeSet::from_iter(node.storage.list_shards()), Vec::new());
    tokio::spawn(clear_leftover_events(node.clone(), shards.clone()));
    loop {
        let interval = node.test_controls.as_ref().and_then(|controls| controls.get_erasure_pass_interval());
        tokio::time::sleep(interval.unwrap_or(PASS_INTERVAL)).await;
        shards.append(&mut node.storage.take_erased_shards());
        for shard in std::mem::take(&mut shards) {
            pending_logs.push(PendingLog { shard, index: node.storage.get_applied_index(shard), pass_count: 0 });
            if !clear_events(&node, shard).await {
                shards.insert(shard);
            }
        }
        let Ok(report) = node.consensus.get_node_report().await else { return };
        // A witness does not decode its entries, so any of them may be erased.
        let witnesses = report.replicas.iter().filter(|replica| replica.is_witness).map(|replica| (replica.shard, 0));
        let logs = pending_logs.iter().map(|log| (log.shard, log.index)).chain(witnesses);
        let results =
            futures::future::join_all(logs.map(|(shard, index)| node.consensus.erase_log(shard, index))).await;
        let mut results = results.into_iter();
        pending_logs.retain(|_| results.next() == Some(false));
        pending_logs.iter_mut().for_each(|log| log.pass_count += 1);
        // A later log of a shard has a higher index, and replaces the earlier ones.
        let overdue = pending_logs.iter().filter(|log| log.pass_count >= MAX_RETAINING_PASS_COUNT);
        *expired_indexes.lock() = overdue.map(|log| (log.shard, log.index)).collect();
    }
}

async fn clear_leftover_events(node: Arc<Node>, shards: BTreeSet<ShardId>) {
    tokio::time::sleep(FIRST_SCAN_DELAY).await;
    for shard in shards {
        clear_events(&node, shard).await;
    }
}

/// Returns `false` if a later pass must repeat it.
async fn clear_events(node: &Node, shard: ShardId) -> bool {
    let storage = node.storage.clone();
    let Ok(Err(error)) = tokio::task::spawn_blocking(move || storage.clear_events(shard)).await else { return true };
    tracing::warn!(shard, %error, "cannot remove the deleted events; retrying later");
    false
}

//! Tells consensus whether this node reaches the archive, so that a node that alone cannot hands over its shards.
//!
//! The location is probed only while this node or a peer has trouble with it.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::open_repository;
use crate::{Node, NodeId, NodeResult};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A flush that takes this long starts the probes.
const SLOW_FLUSH_DURATION: Duration = Duration::from_secs(3);
/// A result counts once it has lasted this long, so that an outage of all nodes moves no shard as it begins or ends.
const MIN_RESULT_DURATION: Duration = Duration::from_secs(5);

/// It also writes, because one node's mount or credentials may be read-only.
async fn probe_location(location: String, node: NodeId) -> NodeResult<()> {
    let repository = open_repository(&location).await?;
    repository.check_mounted().await?;
    repository.read_register().await?;
    repository.write_mount_probe(node).await?;
    // The archive's flushes need no right to delete.
    let _ = repository.delete_mount_probe(node).await;
    Ok(())
}

pub(crate) async fn report_reachability(node: Arc<Node>) {
    let get_location =
        || node.get_archive_setting().filter(|setting| setting.phase.is_archiving()).map(|setting| setting.location);
    let is_flush_slow =
        || node.archive.flush_started_at.lock().is_some_and(|time| time.elapsed() >= SLOW_FLUSH_DURATION);
    loop {
        sleep(PROBE_INTERVAL).await;
        let Some(location) = get_location() else { continue };
        let Ok(mut has_failing_node) = node.consensus.report_archive(None).await else { return };
        // One probe runs at a time, so a location that hangs blocks a bounded number of threads.
        let start_probe =
            || (AbortOnDropHandle::new(tokio::spawn(probe_location(location.clone(), node.get_id()))), Instant::now());
        let (mut probe, mut last_result, mut reported) = (None, None, None);
        while get_location().as_ref() == Some(&location) && (has_failing_node || is_flush_slow()) {
            let (task, started_at) = probe.get_or_insert_with(start_probe);
            sleep(PROBE_INTERVAL).await;
            let started_at = *started_at;
            let is_success = if task.is_finished() {
                let is_success = matches!(task.await, Ok(Ok(())));
                probe = None;
                is_success
            } else if started_at.elapsed() >= MIN_RESULT_DURATION {
                false
            } else {
                continue;
            };
            last_result.take_if(|(was_success, _)| *was_success != is_success);
            let (_, since) = *last_result.get_or_insert((is_success, started_at));
            let result = (since.elapsed() >= MIN_RESULT_DURATION).then_some(is_success);
            if std::mem::replace(&mut reported, result) != result && result == Some(false) {
                tracing::warn!(location, "cannot reach the archive; a node that can takes over this node's shards");
            }
            let Ok(is_failing) = node.consensus.report_archive(result).await else { return };
            has_failing_node = is_failing;
        }
        if reported.is_some() && node.consensus.report_archive(None).await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn location_that_can_be_read_but_not_written_is_unreachable() {
        let directory = tempfile::tempdir().unwrap();
        let location = directory.path().to_str().unwrap().to_owned();
        open_repository(&location).await.unwrap().acquire_ownership(7).await.unwrap();
        probe_location(location.clone(), 1).await.unwrap();
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
        // Permissions do not stop the superuser, but a directory of the probe's name does.
        std::fs::create_dir_all(directory.path().join("homestate-probe-0000000000000001/file")).unwrap();
        assert!(probe_location(location, 1).await.is_err());
    }
}

//! Delays the answer to the cloud service or the operator until the archive has what it confirms. No device may have a
//! copy of that, so a restore would otherwise lose it.
//!
//! The cluster stays writable in an outage of the archive: after [`ANSWER_TIMEOUT`], answers wait no longer.

use std::time::Duration;

use homestate_consensus::ShardId;
use homestate_core::HouseholdId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::ArchivePhase;
use crate::{Node, NodeError, NodeResult};

/// Below the timeout of a client's attempt.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Bounds a setting's command with its wait, for the same reason.
const SETTING_COMMAND_TIMEOUT: Duration = Duration::from_secs(8);
const SETTING_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// What shows that the archive has an outage.
#[derive(Default)]
pub(super) struct Outage {
    /// The start of the writer's first flush since its last successful one.
    pub flush_started_at: Mutex<Option<Instant>>,
    /// The shards in which a wait has timed out since their last segment, each with the term of that wait.
    pub overdue_shards: Mutex<FxHashMap<ShardId, u64>>,
}

impl Node {
    /// By this node's cluster map.
    pub(crate) fn has_active_archive(&self) -> bool {
        self.get_archive_setting().is_some_and(|setting| setting.phase != ArchivePhase::Stopped)
    }

    /// Runs `change`, which sets a fleet-wide setting, and then resolves once the archive has that, or has an outage.
    pub(crate) async fn archive_setting_change(&self, change: impl Future<Output = NodeResult<()>>) -> NodeResult<()> {
        let command_deadline = Instant::now() + SETTING_COMMAND_TIMEOUT;
        change.await?;
        let deadline = self.archive.outage.flush_started_at.lock().unwrap_or_else(Instant::now) + ANSWER_TIMEOUT;
        let write = async {
            while let Some(setting) =
                self.get_archive_setting().filter(|setting| setting.phase != ArchivePhase::Stopped)
            {
                // After a conflict, the location is another cluster's.
                if matches!(self.write_commanded_settings(&setting).await, Ok(()) | Err(NodeError::Conflict(_))) {
                    break;
                }
                sleep(SETTING_RETRY_INTERVAL).await;
            }
        };
        if timeout_at(deadline.min(command_deadline), write).await.is_err() {
            tracing::warn!("confirming a setting that the archive lacks, until it is written again");
        }
        Ok(())
    }

    /// Resolves once the archive has what `household` had committed before the call, or has an outage. Only at the
    /// leader, and it fails if that changes first.
    pub(crate) async fn wait_for_archived_head(&self, household: HouseholdId) -> NodeResult<()> {
        let (outage, shard) = (&self.archive.outage, household.shard);
        let (mut led_shards, term) = (self.consensus.watch_led_shards(), self.require_led_term(shard)?);
        self.consensus.read_barrier(shard, term).await?;
        let head = self.storage.get_household(household).map_or(0, |handle| handle.get_head().position);
        if self.get_archive_progress(household).get_position() >= head {
            return Ok(());
        }
        if outage.overdue_shards.lock().get(&shard) == Some(&term) {
            return Ok(());
        }
        // A second location that is slow delays the archive, and is no outage of it.
        self.wait_for_polls().await?;
        let deadline = outage.flush_started_at.lock().unwrap_or_else(Instant::now) + ANSWER_TIMEOUT;
        tokio::select! {
            biased;
            () = self.wait_until_archived(household, head) => Ok(()),
            () = sleep_until(deadline) => {
                if self.is_awaiting_poll() {
                    return Err(NodeError::from_unavailable("the archive waits for another backup location"));
                }
                if outage.overdue_shards.lock().insert(shard, term) != Some(term) {
                    tracing::warn!(shard, "confirming changes that the archive lacks, until it is written again");
                }
                Ok(())
            }
            _ = led_shards.wait_for(|led| led.get(&shard) != Some(&term)) => Err(NodeError::from_unavailable(format!("the leader of shard {shard} has changed"))),
        }
    }
}

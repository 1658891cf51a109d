//! Delays the answer to the cloud service or the operator until the archive has what it confirms. No device may have a
//! copy of that, so a restore would otherwise lose it.
//!
//! After [`ANSWER_TIMEOUT`] the answer is status 503, which means that the request may have taken effect.

use std::time::Duration;

use homestate_backup::RegisterRefusal;
use homestate_consensus::ShardId;
use homestate_core::{HouseholdId, restore::ArchiveProgress};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{
    ArchivePhase, encode_cluster_state, is_shard_archived, open_repository,
    setting::{get_archive_phase, get_cluster_id, get_running_archive},
};
use crate::{Node, NodeError, NodeResult};

/// Below the timeout of a client's attempt.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds a setting's command with its wait, for the same reason.
const SETTING_COMMAND_TIMEOUT: Duration = Duration::from_secs(8);
const SETTING_RETRY_INTERVAL: Duration = Duration::from_millis(250);

fn build_unarchived_error() -> NodeError {
    NodeError::from_unavailable(
        "the change is stored, but the archive lacks it, so a restore would lose it; repeat the request when the \
         archive's location is writable",
    )
}

fn build_outage_error() -> NodeError {
    NodeError::from_unavailable("the archive cannot be written, so the request was not run")
}

impl Node {
    /// Reports whether answers wait for an archive, by this node's cluster map.
    pub(crate) fn has_active_archive(&self) -> bool {
        get_archive_phase(self).is_some_and(|phase| phase.is_archiving() || phase == ArchivePhase::Replaced)
    }

    /// Fails if this node's writer has had no success for as long as an answer waits.
    pub(crate) fn check_no_archive_outage(&self) -> NodeResult<()> {
        check_not_replaced(self)?;
        let is_failing = self.archive.flush_started_at.lock().is_some_and(|time| time.elapsed() >= ANSWER_TIMEOUT);
        if is_failing { Err(build_outage_error()) } else { Ok(()) }
    }

    /// Fails if a change to `household` is known not to be confirmable, so that its retry stores no duplicate. It waits
    /// for a move, or for the shard's first upload.
    pub(crate) async fn check_archive_available(&self, household: HouseholdId) -> NodeResult<()> {
        let (shard, mut progress) = (household.shard, self.archive.progress.subscribe());
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        loop {
            self.check_no_archive_outage()?;
            check_not_fenced(self, shard)?;
            if get_archive_phase(self).is_none_or(ArchivePhase::allows_confirmation)
                && (is_shard_archived(self, shard) || self.get_archive_progress(household) == ArchiveProgress::Disabled)
            {
                return Ok(());
            }
            let _ = timeout_at(deadline, progress.changed()).await.map_err(|_| build_outage_error())?;
        }
    }

    /// Resolves once a response that the authority withholds until it is archived has waited for [`ANSWER_TIMEOUT`],
    /// and the archive cannot confirm it. The request itself, such as a large erasure, may take any time.
    pub(crate) async fn wait_for_archive_failure(&self, household: HouseholdId) -> NodeError {
        sleep(ANSWER_TIMEOUT).await;
        while self.check_archive_available(household).await.is_ok() {
            sleep(SETTING_RETRY_INTERVAL).await;
        }
        check_not_replaced(self).err().unwrap_or_else(build_unarchived_error)
    }

    /// Runs `change`, which sets a fleet-wide setting, and fails unless the archive then has that.
    pub(crate) async fn archive_setting_change(&self, change: impl Future<Output = NodeResult<()>>) -> NodeResult<()> {
        let command_deadline = Instant::now() + SETTING_COMMAND_TIMEOUT;
        change.await?;
        let write = async {
            while let Some(setting) = get_running_archive(self) {
                let state = match encode_cluster_state(self).await {
                    // Only the operator can end that.
                    Err(NodeError::Conflict(cause)) => {
                        return Err(NodeError::Conflict(format!(
                            "the change applies, but the archive lacks it: {cause}"
                        )));
                    }
                    state => state,
                };
                let write = async {
                    let ((version, state), repository) = (state?, open_repository(&setting.location).await?);
                    NodeResult::Ok(repository.write_cluster_state(get_cluster_id(self).await?, version, state).await?)
                };
                match write.await {
                    Ok(()) if setting.phase.allows_confirmation() => break,
                    _ => sleep(SETTING_RETRY_INTERVAL).await,
                }
            }
            Ok(())
        };
        let deadline = command_deadline.min(Instant::now() + ANSWER_TIMEOUT);
        timeout_at(deadline, write).await.map_err(|_| build_unarchived_error())??;
        check_not_replaced(self).map_err(|_| RegisterRefusal::Replaced.into())
    }
}

fn check_not_replaced(node: &Node) -> NodeResult<()> {
    match get_archive_phase(node) {
        Some(ArchivePhase::Replaced) => Err(NodeError::from_unavailable(NodeError::from(RegisterRefusal::Replaced))),
        _ => Ok(()),
    }
}

fn check_not_fenced(node: &Node, shard: ShardId) -> NodeResult<()> {
    match node.archive.fenced_shards.lock().contains(&shard) {
        true => Err(NodeError::Unavailable(format!("a restore has replaced shard {shard} of this cluster"))),
        false => Ok(()),
    }
}

/// Resolves once the archive has what `household` had committed before the call. Only at the leader, and it fails if
/// that changes first.
pub(crate) async fn wait_for_archived_head(node: &Node, household: HouseholdId) -> NodeResult<()> {
    check_not_replaced(node)?;
    let shard = household.shard;
    let (mut led_shards, term) = (node.consensus.watch_led_shards(), node.require_led_term(shard)?);
    node.consensus.read_barrier(shard, term).await?;
    let head = node.storage.get_household(household).map_or(0, |handle| handle.get_head().position);
    tokio::select! {
        biased;
        result = timeout(ANSWER_TIMEOUT, node.wait_until_archived(household, head)) => {
            result.map_err(|_| build_unarchived_error())
        }
        _ = led_shards.wait_for(|led| led.get(&shard) != Some(&term)) => {
            Err(NodeError::Unavailable(format!("the leader of shard {shard} has changed")))
        }
    }
}

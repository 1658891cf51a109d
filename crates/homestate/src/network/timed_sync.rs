//! A sync that ends at a deadline, for an application that the system wakes for a few seconds.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use super::{SyncReport, demand, peer};
use crate::{Device, Error, Result};

/// How a sync with a deadline ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncOutcome {
    /// What was transferred, also if the sync is incomplete.
    pub report: SyncReport,
    /// Why the exchange was not complete at the deadline, or `None` if it was.
    pub incomplete_cause: Option<String>,
    /// What a later sync has left to do.
    pub remaining: RemainingWork,
}

/// What a later sync has to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemainingWork {
    /// The writes that the cloud has not confirmed.
    pub unsynced_writes: u64,
    /// This device's actions that have no decision.
    pub held_actions: u64,
    /// At most this many writes of the other side's log are missing. `None` if it did not answer.
    pub unreceived_writes: Option<u64>,
}

impl fmt::Display for RemainingWork {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} unsynced writes, {} held actions", self.unsynced_writes, self.held_actions)?;
        self.unreceived_writes.map_or(Ok(()), |count| write!(formatter, ", up to {count} writes to receive"))
    }
}

impl SyncOutcome {
    /// Reports whether the sync finished within its time limit.
    pub fn is_complete(&self) -> bool {
        self.incomplete_cause.is_none()
    }

    /// Makes an incomplete sync [`Error::Timeout`]. `timeout` is the duration that it was given.
    pub fn require_complete(self, timeout: Duration) -> Result<SyncReport> {
        let Some(cause) = self.incomplete_cause else { return Ok(self.report) };
        Err(Error::from_timeout("sync", timeout, format!("{cause} (remaining: {})", self.remaining)))
    }
}

/// What one call has done, whether or not it finished.
#[derive(Clone, Debug, Default)]
pub(super) struct CallProgress {
    pub report: SyncReport,
    /// The end of the other side's log at its last `Welcome`.
    pub target_position: Option<u64>,
    pub incomplete_cause: Option<String>,
}

/// Runs `sync` with the time that remains of `timeout`, and once more if it finds damage, which the next session repairs.
pub(super) async fn retry_after_damage<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    sync: impl Fn(Duration) -> F,
) -> Result<T> {
    let started_at = tokio::time::Instant::now();
    match sync(timeout).await {
        Err(Error::Damaged(_)) if started_at.elapsed() < timeout => {
            sync(timeout.saturating_sub(started_at.elapsed())).await
        }
        result => result,
    }
}

impl Device {
    /// Syncs with the cloud until the exchange is complete or `duration` has passed, and reports
    /// what remains. The upload and the decisions of held actions come before the download. The
    /// next sync continues at the byte where this one stopped.
    ///
    /// It fails only if a retry would fail too.
    pub async fn sync_for(&self, duration: Duration) -> Result<SyncOutcome> {
        retry_after_damage(duration, |timeout| async move {
            self.build_outcome(self.sync_with_effects(timeout).await?).await
        })
        .await
    }

    /// As [`Self::sync_for`], with the device that listens on `address`. It retries no failed connection.
    pub async fn sync_peer_for(&self, address: &str, duration: Duration) -> Result<SyncOutcome> {
        retry_after_damage(duration, |timeout| async move {
            self.build_outcome(peer::sync_once(&self.context, address, None, timeout).await?).await
        })
        .await
    }

    pub(super) async fn build_outcome(&self, progress: CallProgress) -> Result<SyncOutcome> {
        let CallProgress { report, target_position, incomplete_cause } = progress;
        let status = self.context.spawn_blocking(|context| context.store.get_repaired_status()).await?;
        let position = status.staged_position.unwrap_or(status.position);
        let remaining = RemainingWork {
            unsynced_writes: status.unsynced_writes,
            held_actions: status.held_actions,
            unreceived_writes: match incomplete_cause {
                Some(_) => target_position.map(|target| target.saturating_sub(position)),
                None => Some(0),
            },
        };
        Ok(SyncOutcome { report, incomplete_cause, remaining })
    }

    /// Returns the report of a complete sync without reading the store's status.
    pub(super) async fn require_complete(&self, progress: CallProgress, timeout: Duration) -> Result<SyncReport> {
        match progress.incomplete_cause {
            Some(_) => self.build_outcome(progress).await?.require_complete(timeout),
            None => Ok(progress.report),
        }
    }

    /// As [`Self::sync`]. Progress made before the timeout is kept.
    pub async fn sync_with_timeout(&self, timeout: Duration) -> Result<SyncReport> {
        retry_after_damage(timeout, |remaining| async move {
            self.require_complete(self.sync_with_effects(remaining).await?, timeout).await
        })
        .await
    }

    /// As [`Self::sync_with_timeout`], but it returns while the effects that it has started still run.
    pub async fn sync_without_effects(&self, timeout: Duration) -> Result<SyncReport> {
        self.require_complete(demand::sync_cloud(&self.context, timeout).await?, timeout).await
    }

    /// Syncs, waits for the effects that this starts, and uploads their outcomes. No other call waits with it.
    async fn sync_with_effects(&self, timeout: Duration) -> Result<CallProgress> {
        let (started_at, revision) = (tokio::time::Instant::now(), self.read_action_revision().await);
        let get_remaining_time = || timeout.saturating_sub(started_at.elapsed());
        let mut step_count = self.count_sequence_steps(revision).await;
        // The call starts the connection, so that its report counts every write.
        let (progress, _connection) =
            tokio::join!(biased; demand::sync_cloud(&self.context, timeout), async { self.hold_connection() });
        let mut progress = progress?;
        while progress.incomplete_cause.is_none() {
            match tokio::time::timeout(get_remaining_time(), self.wait_for_backlog_effects(revision)).await {
                Ok(true) => {}
                Err(_) if self.has_deferred_backlog(revision).await => {
                    let incomplete_cause = Some("actions wait for the capacity of the effect handler".to_owned());
                    return Ok(CallProgress { incomplete_cause, ..progress });
                }
                _ => break,
            }
            let upload = demand::sync_cloud(&self.context, get_remaining_time()).await?;
            progress = CallProgress { report: progress.report.combine(upload.report, u64::saturating_add), ..upload };
            // An uploaded outcome may have started the next effect of a group or a sequence.
            if std::mem::replace(&mut step_count, self.count_sequence_steps(revision).await) <= step_count {
                break;
            }
        }
        Ok(progress)
    }
}

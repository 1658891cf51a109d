//! The device's table of unfinished actions. It is local: only decisions replicate.

use homestate_core::{
    DeviceId,
    contract::{ActionId, ActionRecord, ActionState, ActionStatus, Cause, Submission, get_record},
};
use serde::{Deserialize, Serialize};

use crate::{BootTime, Clock, Result, StoreTransaction};

pub(crate) const SCHEMA: &str = "
    CREATE TABLE actions (id INTEGER PRIMARY KEY, is_held INTEGER NOT NULL, progress BLOB NOT NULL, submission BLOB NOT NULL);
    CREATE TABLE watched_actions (id INTEGER PRIMARY KEY, watch BLOB NOT NULL);
";

const MAX_SENDERS: usize = 8;

/// A moment on this device, from which an age can be computed in any later boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LocalTime {
    pub boot_time: BootTime,
    pub wall_ms: i64,
}

impl LocalTime {
    pub fn read(clock: &dyn Clock) -> Self {
        Self { boot_time: clock.get_boot_time(), wall_ms: clock.get_wall_time_ms() }
    }

    /// Returns the time since `earlier` that the monotonic clock proves.
    pub fn get_minimum_age_ms(self, earlier: Self) -> i64 {
        let age_ms = self.boot_time.get_elapsed_ms(earlier.boot_time).unwrap_or(self.boot_time.uptime_ms);
        i64::try_from(age_ms).unwrap_or(i64::MAX)
    }

    /// Across a reboot this uses the difference of two wall clock readings, which a constant error
    /// does not affect.
    pub fn estimate_age_ms(self, earlier: Self) -> i64 {
        let is_same_boot = self.boot_time.boot_id == earlier.boot_time.boot_id;
        let wall_age_ms = if is_same_boot { 0 } else { self.wall_ms.saturating_sub(earlier.wall_ms) };
        self.get_minimum_age_ms(earlier).max(wall_age_ms)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    Held(Cause),
    /// The reply precedes the replicated record, so the entry keeps a copy.
    Decided(ActionRecord),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub stage: Stage,
    pub submitted_at: LocalTime,
    /// The last reading of the authority's clock before the submission.
    pub not_before_ms: Option<i64>,
    pub expiry_ms: i64,
    /// Durable before the first request leaves. From then on only the gate decides.
    pub is_sent: bool,
    /// The nonces of the last processes that sent it, each durable before its request left.
    pub senders: Vec<u64>,
    pub is_cancel_requested: bool,
    /// The start record of the effect: the nonce of the process that started it.
    pub started_by: Option<u64>,
    /// The replica shows the gate's decision and its writes.
    pub is_replicated: bool,
    /// The executor's result is recorded.
    pub is_finished: bool,
    /// The store was restored or copied, so the absence of a start record proves nothing.
    pub may_have_run: bool,
}

pub(super) struct Entry {
    /// The row, in order of submission.
    pub id: i64,
    pub submission: Submission,
    pub progress: Progress,
    pub encoded_bytes: usize,
}

impl Entry {
    pub fn load_all(transaction: &StoreTransaction<'_>) -> Result<Vec<Self>> {
        let mut statement =
            transaction.get_connection().prepare("SELECT id, progress, submission FROM actions ORDER BY id")?;
        let entries = statement.query_and_then([], |row| {
            let (progress, submission): (Vec<u8>, Vec<u8>) = (row.get(1)?, row.get(2)?);
            Ok(Self {
                id: row.get(0)?,
                submission: postcard::from_bytes(&submission)?,
                progress: postcard::from_bytes(&progress)?,
                encoded_bytes: submission.len(),
            })
        })?;
        entries.collect()
    }

    pub fn insert(transaction: &StoreTransaction<'_>, submission: Submission, progress: Progress) -> Result<Self> {
        let (connection, encoded) = (transaction.get_connection(), postcard::to_stdvec(&submission)?);
        let mut statement = connection.prepare_cached("INSERT INTO actions VALUES (NULL, ?, ?, ?)")?;
        let id = statement.insert((progress.is_held(), postcard::to_stdvec(&progress)?, &encoded))?;
        Ok(Self { id, submission, progress, encoded_bytes: encoded.len() })
    }

    /// Applies `change`, and saves the progress if it differs.
    pub fn update(&mut self, transaction: &StoreTransaction<'_>, change: impl FnOnce(&mut Progress)) -> Result<()> {
        let original = self.progress.clone();
        change(&mut self.progress);
        if self.progress != original {
            let mut statement = transaction
                .get_connection()
                .prepare_cached("UPDATE actions SET is_held = ?, progress = ? WHERE id = ?")?;
            statement.execute((self.progress.is_held(), postcard::to_stdvec(&self.progress)?, self.id))?;
        }
        Ok(())
    }

    pub fn delete(&self, transaction: &StoreTransaction<'_>) -> Result<()> {
        transaction.get_connection().prepare_cached("DELETE FROM actions WHERE id = ?")?.execute([self.id])?;
        Ok(())
    }

    pub fn get_action_id(&self, device: DeviceId) -> ActionId {
        ActionId::new(&self.submission.request_id, device)
    }

    /// Returns the replicated record merged with the entry's copy, if the action is decided.
    pub fn get_record(&self, transaction: &mut StoreTransaction<'_>) -> Result<Option<ActionRecord>> {
        let id = self.get_action_id(transaction.get_store().get_principal().device);
        Ok(match (get_record(transaction, &id)?, &self.progress.stage) {
            (Some(replicated), Stage::Decided(copy)) => Some(replicated.merge(copy.clone())),
            (None, Stage::Decided(copy)) => Some(copy.clone()),
            (replicated, Stage::Held(_)) => replicated,
        })
    }

    pub fn get_status(&self, transaction: &mut StoreTransaction<'_>) -> Result<ActionStatus> {
        let device = transaction.get_store().get_principal().device;
        Ok(match (self.get_record(transaction)?, &self.progress.stage) {
            (None, Stage::Held(cause)) => {
                ActionStatus::for_submission(&self.submission, device, ActionState::Held).with_cause(cause.clone())
            }
            (Some(ref record), _) | (None, &Stage::Decided(ref record)) => {
                record.get_status(&self.get_action_id(device))
            }
        })
    }
}

impl Progress {
    pub fn record_sender(&mut self, nonce: u64) {
        self.is_sent = true;
        if !self.senders.contains(&nonce) {
            self.senders.insert(0, nonce);
            self.senders.truncate(MAX_SENDERS);
        }
    }

    pub fn is_held(&self) -> bool {
        matches!(self.stage, Stage::Held(_))
    }
}

pub(crate) fn count_held_actions(transaction: &StoreTransaction<'_>) -> Result<u64> {
    let mut statement = transaction.get_connection().prepare_cached("SELECT count(*) FROM actions WHERE is_held")?;
    Ok(statement.query_row([], |row| row.get(0))?)
}

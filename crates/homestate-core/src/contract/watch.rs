//! The rule for `contested`, and its application to the actions of the cloud service and of signed-in members. A
//! device applies it to its own.
//!
//! A commit is watched for [`WATCH_DURATION_MS`], and until [every device has received it](crate::membership::synced_position).
//! A `read_position` is compared only with positions of the log that its author had read. Where a restore hides which log
//! that was, the cause is [`ContestedCause::Unverifiable`].

mod late_writes;
mod reupload;
mod service;
mod storage;

use std::collections::BTreeMap;

pub(super) use self::storage::{add_watch, clear_watches};
pub use self::{
    late_writes::LateWrites,
    reupload::ReuploadWatches,
    service::ServiceWatches,
    storage::{MAX_WATCHED_ACTIONS, decode_watched_id},
};
use super::{ActionId, ActionRecord, Author, ContestedCause, MAX_NAMED_CHANGES, Transition, get_record, write_record};
use crate::{
    DeviceId, Position, Result,
    batch::{Operation, WriteHeader},
    token::{Read, Selector, is_under_prefix},
    view::Transaction,
};

const DAY_MS: i64 = 24 * 3600 * 1000;
pub const WATCH_DURATION_MS: i64 = 7 * DAY_MS;

/// The contested actions with their causes and writes, each by the position of the write of its watch or its record.
pub type ContestedWatches = BTreeMap<Position, (ActionId, ContestedCause, ContestingWrites)>;

/// The first writes that contest a commit, one for each key, with their devices and times.
#[derive(Clone, Debug, Default)]
pub struct ContestingWrites(Vec<(String, DeviceId, i64)>);

impl ContestingWrites {
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_NAMED_CHANGES
    }

    pub fn add_write(&mut self, key: &str, header: &WriteHeader<'_>) {
        if !self.is_full() && self.0.iter().all(|(known, ..)| known != key) {
            self.0.push((key.to_owned(), header.device, header.timestamp_ms));
        }
    }
}

impl Read {
    /// Reports whether a write that leaves `key` absent or present changes what this read saw.
    fn is_changed_by(&self, key: &str, is_left_absent: bool) -> bool {
        match &self.selector {
            Selector::Key { key: read_key, is_absent, .. } => read_key == key && !(*is_absent && is_left_absent),
            Selector::Prefix(prefix) => is_under_prefix(key.as_bytes(), prefix),
        }
    }
}

impl WriteHeader<'_> {
    /// A device's `Retire` is a put whose value was left out of the upload, and the cloud's is a purge.
    pub fn is_purge(&self) -> bool {
        self.operation == Operation::Retire && self.device == DeviceId::CLOUD
    }

    /// Reports whether its `read_position` is only a lower bound, which proves no contest.
    pub fn has_unknown_read(&self) -> bool {
        self.read_position == crate::item::UNKNOWN_READ_POSITION
    }

    /// Reports whether this write changes one of the `reads` of an action of `submitter`, and its author had not seen
    /// the commit, which is visible from `commit_position` on. The action's reader had not seen the write.
    pub fn contests(&self, submitter: DeviceId, reads: &[Read], commit_position: Position) -> bool {
        self.device != submitter
            && !self.is_purge()
            && self.read_position < commit_position
            && reads.iter().any(|read| read.is_changed_by(self.key, self.operation == Operation::Delete))
            && self.find_carried_version().is_none()
    }
}

/// Marks the watched action `id` as contested, if it has committed.
pub fn contest_action(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    cause: ContestedCause,
    writes: ContestingWrites,
) -> Result<()> {
    if let Some(record) = get_record(transaction, id)?.filter(|record| record.get_commit().is_some()) {
        mark_contested(transaction, id, record, cause, writes)?;
    }
    Ok(())
}

/// Flags the commit `record`, and writes it if that raised its cause.
pub fn mark_contested(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    mut record: ActionRecord,
    cause: ContestedCause,
    writes: ContestingWrites,
) -> Result<ActionRecord> {
    let previous = record.decision.clone();
    record.decision.apply(Transition::MarkContested(cause))?;
    if record.decision != previous {
        let load_author = |(key, device, time_ms)| Ok((key, Author::load(transaction, device, time_ms)?));
        record.details.contesting_writes = writes.0.into_iter().map(load_author).collect::<Result<_>>()?;
        write_record(transaction, id, &record)?;
    }
    Ok(record)
}

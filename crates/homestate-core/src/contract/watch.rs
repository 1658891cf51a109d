//! The rule for `contested`, and its application to the cloud service's actions. A device applies it to its own.
//!
//! A commit is watched for [`WATCH_DURATION_MS`], and until [every device has received it](crate::membership::synced_position).
//! A `read_position` is compared only with positions of the log that its author had read. Where a restore hides which log
//! that was, the cause is [`ContestedCause::Unverifiable`].

mod reupload;
mod service;
mod storage;

use std::collections::BTreeMap;

pub(super) use self::storage::add_watch;
pub use self::{
    reupload::ReuploadWatches,
    service::ServiceWatches,
    storage::{MAX_WATCHED_ACTIONS, decode_watched_id},
};
use super::{ActionId, ContestedCause, Transition, apply_transition, get_record};
use crate::{
    DeviceId, Position, Result,
    batch::{Operation, WriteHeader},
    token::{Read, Selector, is_under_prefix},
    view::Transaction,
};

const DAY_MS: i64 = 24 * 3600 * 1000;
pub const WATCH_DURATION_MS: i64 = 7 * DAY_MS;

/// The request ids of contested actions with their causes, each by the position of its watch's write.
pub type ContestedWatches = BTreeMap<Position, (String, ContestedCause)>;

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
    /// Reports whether this write changes one of the `reads` of an action of `submitter`, and its author had not seen
    /// the commit, which is visible from `commit_position` on. The action's reader had not seen the write.
    pub fn contests(&self, submitter: DeviceId, reads: &[Read], commit_position: Position) -> bool {
        // A device's `Retire` is a put whose value was left out of the upload, and the cloud's is a purge.
        let is_purge = self.operation == Operation::Retire && self.device == DeviceId::CLOUD;
        self.device != submitter
            && !is_purge
            && self.read_position < commit_position
            && reads.iter().any(|read| read.is_changed_by(self.key, self.operation == Operation::Delete))
            && self.find_carried_version().is_none()
    }
}

/// Marks the cloud service's action `request_id` as contested, if it has committed.
pub fn contest_action(transaction: &mut dyn Transaction, request_id: &str, cause: ContestedCause) -> Result<()> {
    let id = ActionId::new(request_id, DeviceId::CLOUD);
    if let Some(record) = get_record(transaction, &id)?.filter(|record| record.get_commit().is_some()) {
        apply_transition(transaction, &id, record, Transition::MarkContested(cause))?;
    }
    Ok(())
}

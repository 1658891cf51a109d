//! Transfers the required writes of a peer's catch-up in parts, if they are too large for its end.
//!
//! 1. After the last chunk, the sender sends a [`RequiredPart`] without a batch. The receiver answers with
//!    [`Message::Staged`], which lists the writes of the parts that it has from any earlier session.
//! 2. The sender sends its other pending writes in the order of their arrival, until they include the required ones.
//!    The receiver stores them invisibly, with its staged catch-up.
//! 3. The end of the catch-up makes the log and all parts visible in one step.
//!
//! Any other end of the staged catch-up discards the parts. A session that relies on them then fails.

use super::{log_receiver::build_takeover_error, uploader::MAX_BATCH_RAW_BYTES};
use crate::{
    Cursor, Result,
    knowledge::VersionVector,
    log::{LogSource, Replica, RequiredBatch},
    wire::{Message, RequiredPart},
};

/// The end of a catch-up holds the writes of at most this many batches, as one transaction.
pub(super) const MAX_END_BATCH_COUNT: usize = 32;
/// The authority takes a transaction of this size.
const MAX_REQUIRED_RAW_BYTES: usize = MAX_END_BATCH_COUNT * MAX_BATCH_RAW_BYTES;
const _: () = assert!(MAX_REQUIRED_RAW_BYTES == crate::limits::MAX_TRANSACTION_BYTES / 2 * 3);

#[derive(Debug, Default, PartialEq)]
enum Phase {
    #[default]
    Unused,
    AwaitingReply,
    /// Until it has sent these writes.
    Sending(VersionVector),
}

#[derive(Debug, Default)]
pub(super) struct PartSender {
    phase: Phase,
    /// The writes of the parts that the receiver has or has been sent.
    pub sent: VersionVector,
    /// The first part, until it is sent. It is one transaction without superseded values.
    pub withholding_writes: VersionVector,
}

impl PartSender {
    pub fn is_awaiting_reply(&self) -> bool {
        self.phase == Phase::AwaitingReply
    }

    /// Makes [`Self::poll_part`] send `required`. The first call only returns the message that asks for the stored parts.
    pub fn start_parts(&mut self, cursor: Cursor, required: VersionVector) -> Option<Message> {
        let is_first = self.phase == Phase::Unused;
        self.phase = if is_first { Phase::AwaitingReply } else { Phase::Sending(required) };
        is_first.then_some(Message::RequiredPart(RequiredPart { cursor, batch: None }))
    }

    pub fn record_reply(&mut self, staged: VersionVector) {
        if self.is_awaiting_reply() {
            (self.phase, self.sent) = (Phase::Sending(VersionVector::default()), staged);
        }
    }

    /// Returns `held` with the writes of the parts.
    pub fn list_delivered(&self, held: &VersionVector) -> VersionVector {
        held.iter().chain(self.sent.iter()).collect()
    }

    /// `cursor` is the head of `log`, through which the receiver has been sent chunks.
    pub fn poll_part(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        cursor: Cursor,
        held: &VersionVector,
        max_raw_bytes: usize,
    ) -> Result<Option<Message>> {
        let Phase::Sending(required) = &self.phase else { return Ok(None) };
        let delivered = self.list_delivered(held);
        if delivered.contains_all(required) {
            return Ok(None);
        }
        let batch = match log.read_required(
            &mut std::mem::take(&mut self.withholding_writes),
            &delivered,
            MAX_REQUIRED_RAW_BYTES,
        )? {
            RequiredBatch::Whole(Some(batch)) => Some(batch),
            _ => log.read_required_part(&delivered, max_raw_bytes)?,
        };
        self.sent.extend(batch.iter().flat_map(|batch| batch.versions.iter_last_versions()));
        Ok(batch.is_some().then_some(Message::RequiredPart(RequiredPart { cursor, batch })))
    }
}

#[derive(Debug, Default)]
pub(super) struct PartReceiver {
    /// The writes that the sender takes to be in stored parts, and on which its further writes may depend.
    expected: VersionVector,
}

impl PartReceiver {
    /// Returns the reply, if there is one.
    pub fn receive_part(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        part: &RequiredPart,
    ) -> Result<Option<Message>> {
        let is_visible = replica.contains_cursor(part.cursor)?;
        if !is_visible && replica.get_staged()?.is_none_or(|staged| staged.through != part.cursor) {
            return Err(build_takeover_error(part.cursor));
        }
        let staged = self.check_expected(replica, part.cursor)?;
        let Some(batch) = &part.batch else {
            self.expected.extend(staged.iter());
            return Ok(Some(Message::Staged(staged)));
        };
        if is_visible { replica.apply_unpositioned(batch) } else { replica.stage_required_part(batch) }?;
        self.expected.extend(batch.versions.iter_last_versions());
        Ok(None)
    }

    /// Returns the writes of the parts on which a catch-up that ends at `head` relies.
    pub fn take_expected(&mut self, replica: &mut (impl Replica + ?Sized), head: Cursor) -> Result<VersionVector> {
        if !self.expected.is_empty() {
            self.check_expected(replica, head)?;
        }
        Ok(std::mem::take(&mut self.expected))
    }

    /// Returns the writes of the stored parts that become visible with `cursor`. Fails if an expected write is missing.
    fn check_expected(&self, replica: &mut (impl Replica + ?Sized), cursor: Cursor) -> Result<VersionVector> {
        let is_staged = cursor.position > replica.get_head()?.position;
        let staged = if is_staged { replica.get_staged_part_writes()? } else { VersionVector::default() };
        let mut available = super::get_seen(replica, &self.expected)?;
        available.extend(staged.iter());
        if available.contains_all(&self.expected) { Ok(staged) } else { Err(build_takeover_error(cursor)) }
    }
}

//! Sends one receiver the part of the log that it lacks.
//!
//! A prefix of a compacted log is not causally closed. From behind the compaction horizon the
//! chunks are therefore marked for staging, and the catch-up ends with the live positions.
//! A device's catch-up also ends with its writes without a position that supersede omitted ones.

use super::{
    chunk_builder::{LiveFilter, Selection, build_content, count_chunk_records, is_small},
    fragments::has_low_bandwidth,
    leaf_sender::LeafSender,
    required_parts::{MAX_END_BATCH_COUNT, PartSender},
    uploader::MAX_BATCH_RAW_BYTES,
};
use crate::{
    Cursor, DeviceId, Position, Result, Version,
    encoding::encode_positions,
    knowledge::VersionVector,
    leaf::LeafMode,
    log::{CatchUpEndCache, LogSource, RequiredBatch, Withholding},
    record::Record,
    wire::{
        CatchUpEnd, Hello, LogChunk, Message, StagedCatchUp,
        resumption::{Extent, PartialMessage},
    },
};

const MAX_CHUNK_BYTES: usize = 256 << 10;
/// Nothing of a chunk is visible before its end. So on a link that may have only 32 kbit/s, a record that is not small
/// is a chunk of its own, and small ones share a chunk only as far as that improves their compression.
const MAX_LOW_BANDWIDTH_CHUNK_BYTES: usize = 64 << 10;
/// A chunk without superseded writes cannot be resumed once another of its writes is superseded.
/// So it is this small for a receiver whose last session was interrupted.
const MAX_VOLATILE_CHUNK_RAW_BYTES: usize = 32 << 10;
/// The size of the parts in which an oversized record is staged, so that its transactions still appear at once.
const MAX_PART_RAW_BYTES: usize = 2 << 20;

#[derive(Debug, Default)]
struct Staging {
    /// The receiver's visible cursor.
    visible_position: Position,
    live_filter: Option<LiveFilter>,
    /// Writes without a position that supersede omitted ones.
    required_writes: VersionVector,
    /// If present, the catch-up ends with this, and not at the head of the log.
    pinned_end: Option<CatchUpEnd>,
    parts: PartSender,
}

#[derive(Debug)]
pub struct LogSender {
    /// The receiver has, or has been sent, the log through this position.
    sent_position: Position,
    /// Writes that the receiver is known to hold, whether or not it has their positions.
    held: VersionVector,
    staging: Option<Box<Staging>>,
    /// The head when the session began. A chunk ends there, so later writes do not delay the catch-up.
    initial_head: Position,
    was_interrupted: bool,
    has_low_bandwidth: bool,
    has_slow_upload: bool,
    pub(super) max_batch_raw_bytes: usize,
    /// Present if the receiver is a leaf.
    leaf: Option<Box<LeafSender>>,
}

impl LogSender {
    /// Starts at the cursor of `hello`, or resumes its staged catch-up if `log` can finish it.
    /// If that cursor `precedes_enrollment`, the receiver is new although another sender has begun its log.
    pub fn new(log: &mut (impl LogSource + ?Sized), hello: &Hello, precedes_enrollment: bool) -> Result<Self> {
        let (sent_position, head) = (hello.get_download_start().position, log.get_head()?.position);
        let mut sender = Self {
            sent_position,
            held: hello.knowledge.unpositioned.clone(),
            staging: None,
            initial_head: head,
            was_interrupted: hello.partial.is_some(),
            has_low_bandwidth: has_low_bandwidth(hello),
            has_slow_upload: false,
            max_batch_raw_bytes: MAX_BATCH_RAW_BYTES,
            leaf: hello.leaf.clone().map(|request| Box::new(LeafSender::new(*request, sent_position, head))),
        };
        if hello.leaf.as_ref().is_some_and(|leaf| leaf.mode != LeafMode::Following) {
            sender.start_staging();
        }
        if let Some(staged) = hello.staged
            && log.contains_cursor(staged.required_head)?
            && log.contains_cursor(staged.through)?
            && super::get_seen(log, &hello.staged_required_writes)?.contains_all(&hello.staged_required_writes)
        {
            sender.get_or_start_staging().required_writes = hello.staged_required_writes.clone();
            sender.sent_position = staged.through.position;
            sender.leaf.iter_mut().for_each(|leaf| leaf.reported_position = staged.through.position);
        }
        // A new replica must not learn what the household has deleted or overwritten.
        if (sent_position == 0 || precedes_enrollment) && hello.reupload.is_none() {
            // A leaf that reloads its log is not new.
            let is_new = hello.knowledge.cursor.position == 0 || precedes_enrollment;
            let withholding = match log.plan_withholding(&sender.held) {
                Err(error) if !is_new && error == Withholding::build_refusal() => Withholding::default(),
                result => result?,
            };
            let (head, positions) = (sender.initial_head, log.get_live_positions()? - withholding.positions);
            if positions.len() < head || !withholding.required_writes.is_empty() {
                let staging = sender.get_or_start_staging();
                staging.live_filter = Some(LiveFilter { head, positions, is_strict: true });
                staging.required_writes.extend(withholding.required_writes.iter());
                staging.parts.withholding_writes = withholding.required_writes;
            }
        }
        Ok(sender)
    }

    /// Reports whether the receiver's last session ended within the `CatchUpEnd` of the catch-up that this resumes.
    pub fn needs_pinned_end(&self, hello: &Hello) -> bool {
        hello.partial.is_some_and(|partial| partial.extent == Extent::Fixed)
            && hello.reupload.is_none()
            && self.leaf.is_none()
            && hello.staged.map_or(self.initial_head == 0, |staged| staged.through.position == self.sent_position)
            && self.staging.is_some()
    }

    /// Makes the catch-up end with the message in `pinned` that the receiver has begun, or else with a new one.
    /// Returns whether `pinned` has changed. Call it before the log changes.
    pub fn pin_end(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        hello: &Hello,
        pinned: &mut CatchUpEndCache,
    ) -> Result<bool> {
        let Some(staging) = &mut self.staging else { return Ok(false) };
        let cursor = hello.knowledge.cursor;
        let staged = hello.staged.unwrap_or(StagedCatchUp { through: cursor, required_head: cursor });
        let is_begun = |end: &&CatchUpEnd| {
            end.head == staged.through
                && staged.required_head.position <= end.head.position
                && end.required_writes.contains_all(&hello.staged_required_writes)
                && (end.head.position > 0 || !self.held.contains_all(&end.required_writes))
        };
        staging.pinned_end = pinned.iter_ends(staging.visible_position).find(is_begun).cloned();
        if staging.pinned_end.is_some() {
            return Ok(false);
        }
        let end = staging.build_end(log, None, &self.held)?;
        pinned.insert_end(staging.visible_position, staging.pinned_end.insert(end).clone());
        Ok(true)
    }

    pub fn get_sent_position(&self) -> Position {
        self.sent_position
    }

    /// Reports whether the receiver has been sent what makes the log at the session's start visible, as far as `limit`.
    pub fn is_caught_up(&self, limit: Position) -> bool {
        self.sent_position >= self.initial_head.min(limit) && self.staging.is_none()
    }

    /// Makes a leaf's cursor reach `position`, even if no subscribed write precedes it.
    pub fn require_position(&mut self, position: Position) {
        self.leaf.iter_mut().for_each(|leaf| leaf.required_position = leaf.required_position.max(position));
    }

    /// Records that a message from the receiver has been slow or interrupted.
    pub fn record_slow_upload(&mut self) {
        self.has_slow_upload = true;
    }

    pub fn add_held(&mut self, versions: impl IntoIterator<Item = Version>) {
        self.held.extend(versions);
    }

    /// Records that the receiver shows the log through `position`.
    pub fn advance(&mut self, position: Position) {
        if position >= self.sent_position.max(1) {
            (self.sent_position, self.staging) = (position, None);
        }
    }

    /// Sends the rest of the log as a staged catch-up that ends at its head.
    pub fn start_staging(&mut self) {
        self.get_or_start_staging().pinned_end = None;
    }

    fn get_or_start_staging(&mut self) -> &mut Staging {
        let visible_position = self.leaf.as_ref().map_or(self.sent_position, |leaf| leaf.reported_position);
        self.staging.get_or_insert_with(|| Box::new(Staging { visible_position, ..Staging::default() }))
    }

    /// Sends the rest of the log as a staged catch-up without the writes that are superseded now.
    pub fn omit_superseded(&mut self, log: &mut (impl LogSource + ?Sized)) -> Result<()> {
        let staging = self.get_or_start_staging();
        if staging.live_filter.is_none() {
            let (head, positions) = (log.get_head()?.position, log.get_live_positions()?);
            staging.live_filter = Some(LiveFilter { head, positions, is_strict: false });
        }
        Ok(())
    }

    /// Sends the rest of the log as a staged catch-up without any write that was erased through `horizon`.
    pub fn omit_erased(&mut self, log: &mut (impl LogSource + ?Sized), horizon: Position) -> Result<()> {
        let staging = self.get_or_start_staging();
        staging.pinned_end.take_if(|end| end.head.position < horizon);
        staging.live_filter.take_if(|filter| filter.head < horizon);
        self.omit_superseded(log)?;
        self.get_or_start_staging().live_filter.iter_mut().for_each(|filter| filter.is_strict = true);
        Ok(())
    }

    /// Returns the next `Log` or `CatchUpEnd`, or `None` if the receiver has been sent everything.
    /// It is the message that `partial` is a prefix of, if that can be built again.
    pub fn poll_message(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        partial: Option<&PartialMessage>,
    ) -> Result<Option<Message>> {
        let head = log.get_head()?;
        let message = self.poll_message_through(log, head, partial)?;
        // Each message to a leaf waits for the archive. By then the head has moved, so its catch-up needs a fixed end.
        if let (Some(staging), Some(leaf)) = (&mut self.staging, &self.leaf)
            && staging.pinned_end.is_none()
            && matches!(message, Some(Message::Log(_)))
            && self.sent_position >= log.get_compaction_horizon()?
        {
            staging.pinned_end = Some(staging.build_end(log, Some(leaf), &self.held)?);
        }
        Ok(message)
    }

    /// As [`Self::poll_message`], for the log through `end`. Returns `None` also if only a catch-up can deliver that part.
    pub(super) fn poll_prefix(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        end: Cursor,
        partial: Option<&PartialMessage>,
    ) -> Result<Option<Message>> {
        if self.staging.is_some() || !(log.get_compaction_horizon()?..end.position).contains(&self.sent_position) {
            return Ok(None);
        }
        let is_within_end = |partial: &&PartialMessage| matches!(partial.extent, Extent::Log { through } if through.position <= end.position);
        self.poll_message_through(log, end, partial.filter(is_within_end))
    }

    fn poll_message_through(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        mut head: Cursor,
        partial: Option<&PartialMessage>,
    ) -> Result<Option<Message>> {
        if let Some(staging) = &mut self.staging
            && let Some(end) = &staging.pinned_end
        {
            // Since the end was built, a compaction may have dropped an unsent write that it lists as live.
            // Its required writes can be read only at the head that they depend on.
            if (self.sent_position < end.head.position && self.sent_position < log.get_compaction_horizon()?)
                || (end.head != head && !end.required_writes.is_empty())
            {
                staging.pinned_end = None;
            } else {
                head = end.head;
            }
        }
        let is_cursor_due = |leaf: &LeafSender| {
            leaf.reported_position < head.position
                && (leaf.reported_position < leaf.required_position || self.staging.is_some())
        };
        if self.sent_position >= head.position && !self.leaf.as_deref().is_some_and(is_cursor_due) {
            return self.poll_end(log, head);
        }
        if self.sent_position < log.get_compaction_horizon()? {
            self.start_staging();
        }
        if let Some(staging) = &mut self.staging {
            staging.required_writes.extend(log.get_required_writes()?.iter());
        }
        if let Some(partial @ &PartialMessage { extent: Extent::Log { through }, .. }) = partial
            && self.can_end_chunk(log, through)?
        {
            // Storage may have merged the records that were small.
            for merges_all in [false, true] {
                let chunk = self.build_chunk(log, head, Some(through.position), merges_all)?;
                // The prefix includes `through`.
                if partial.build_remainder(&Message::Log(chunk.clone()))?.is_some() {
                    self.require_position(through.position);
                    return Ok(self.finish_chunk(chunk));
                }
            }
        }
        let chunk = self.build_chunk(log, head, None, false)?;
        // Only the last chunk may be skipped, because `None` ends the download.
        if chunk.through.position < head.position {
            self.require_position(chunk.through.position);
        }
        Ok(self.finish_chunk(chunk))
    }

    /// Returns the message of `chunk`, unless a leaf does not need it.
    fn finish_chunk(&mut self, chunk: LogChunk) -> Option<Message> {
        self.sent_position = chunk.through.position;
        match &mut self.leaf {
            Some(leaf) => leaf.finish_chunk(chunk).map(Message::Log),
            None => Some(Message::Log(chunk)),
        }
    }

    /// Returns the end of a staged catch-up, or a part of the required writes that precedes it.
    fn poll_end(&mut self, log: &mut (impl LogSource + ?Sized), head: Cursor) -> Result<Option<Message>> {
        let Some(staging) = self.staging.as_mut().filter(|staging| !staging.parts.is_awaiting_reply()) else {
            return Ok(None);
        };
        if let Some(part) = staging.parts.poll_part(log, head, &self.held, self.max_batch_raw_bytes)? {
            return Ok(Some(part));
        }
        let mut end =
            staging.pinned_end.clone().map_or_else(|| staging.build_end(log, self.leaf.as_deref(), &self.held), Ok)?;
        let delivered = staging.parts.list_delivered(&self.held);
        match log.read_required(&mut end.required_writes, &delivered, MAX_END_BATCH_COUNT * self.max_batch_raw_bytes)? {
            RequiredBatch::Whole(writes) => {
                (self.held, self.staging) = (delivered, None);
                Ok(Some(Message::CatchUpEnd(CatchUpEnd { writes, ..end })))
            }
            RequiredBatch::Oversized => match staging.parts.start_parts(head, end.required_writes) {
                None => staging.parts.poll_part(log, head, &self.held, self.max_batch_raw_bytes),
                request => Ok(request),
            },
        }
    }

    /// Returns `None` unless a staged catch-up is unfinished.
    pub(super) fn get_part_sender(&mut self) -> Option<&mut PartSender> {
        Some(&mut self.staging.as_mut()?.parts)
    }

    pub(super) fn get_held(&self) -> &VersionVector {
        &self.held
    }

    /// Only a staged chunk may end within a transaction.
    fn can_end_chunk(&self, log: &mut (impl LogSource + ?Sized), through: Cursor) -> Result<bool> {
        if through.position <= self.sent_position || !log.contains_cursor(through)? {
            return Ok(false);
        }
        let ends_transaction = |record: &Record| {
            record.iter_entries().any(|(position, entry)| position == through.position && entry.header.ends_transaction)
        };
        Ok(self.staging.is_some() || log.read_records(through.position - 1, 1)?.iter().any(ends_transaction))
    }

    /// Builds the chunk after `sent_position`. It ends at `end` if that is within the size limit.
    fn build_chunk(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        head: Cursor,
        end: Option<Position>,
        merges_all: bool,
    ) -> Result<LogChunk> {
        if self.leaf.is_some() {
            return self.build_leaf_chunk(log, head, end);
        }
        let after = self.sent_position;
        let is_chunk_small = self.has_low_bandwidth && self.staging.is_none() && end.is_none();
        let mut stored_records =
            log.read_records(after, if is_chunk_small { MAX_LOW_BANDWIDTH_CHUNK_BYTES } else { MAX_CHUNK_BYTES })?;
        if is_chunk_small && let Some(index) = stored_records.iter().position(|record| !is_small(record)) {
            stored_records.truncate(index.max(1));
        } else if end.is_none() {
            let may_be_interrupted = self.was_interrupted || self.has_low_bandwidth || self.has_slow_upload;
            stored_records.truncate(count_chunk_records(&stored_records, &self.held, may_be_interrupted));
        }
        let has_initial_head = stored_records.iter().any(|record| record.positions.get_last() == self.initial_head);
        let last_position = stored_records.last().map_or(head.position, |record| record.positions.get_last());
        let mut last_position = last_position.min(head.position);
        // Since the interrupted chunk was built, a compaction may have dropped its last writes.
        if let Some(end) = end.filter(|end| (last_position + 1..=head.position).contains(end))
            && log.read_records(last_position, 1)?.first().is_none_or(|next| next.positions.get_first() > end)
        {
            last_position = end;
        }
        let through = end.or(has_initial_head.then_some(self.initial_head)).unwrap_or(last_position).min(last_position);
        let is_oversized = stored_records.iter().any(Record::is_oversized);
        if is_oversized {
            self.get_or_start_staging();
        }
        let live_filter = self.staging.as_ref().and_then(|staging| staging.live_filter.as_ref());
        let mut selection = Selection { after, through, held: &self.held, live_filter, merges_all };
        if self.was_interrupted && live_filter.is_some() && end.is_none() {
            selection.limit_raw_bytes(&stored_records, MAX_VOLATILE_CHUNK_RAW_BYTES);
        } else if is_oversized {
            selection.limit_raw_bytes(&stored_records, MAX_PART_RAW_BYTES);
        }
        let (records, assignments) = build_content(stored_records, &selection)?;
        let epochs = log.get_epochs()?;
        Ok(LogChunk {
            after: epochs.get_cursor(after),
            through: epochs.get_cursor(selection.through),
            required_head: self.staging.is_some().then_some(head),
            required_writes: self.staging.as_ref().map(|staging| staging.required_writes.clone()).unwrap_or_default(),
            epochs: epochs.get_range(after, selection.through).to_vec(),
            records,
            assignments,
            actors: Vec::new(),
        })
    }

    fn build_leaf_chunk(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        head: Cursor,
        end: Option<Position>,
    ) -> Result<LogChunk> {
        let leaf = self.leaf.as_ref().expect("checked by the caller");
        let live_filter = self.staging.as_ref().and_then(|staging| staging.live_filter.as_ref());
        let scan =
            leaf.scan_log(log, (self.sent_position, end.unwrap_or(head.position)), live_filter, end.is_none())?;
        let is_oversized = scan.records.iter().any(Record::is_oversized);
        // `held` also covers the earlier writes of its actors, which a reload drops with the rest of the leaf's log.
        let (is_reload, no_writes) =
            (self.staging.as_ref().is_some_and(|staging| staging.visible_position == 0), VersionVector::default());
        let chunk = leaf.build_chunk(
            log,
            scan,
            if is_reload { &no_writes } else { &self.held },
            is_oversized.then_some(MAX_PART_RAW_BYTES),
        )?;
        if is_oversized {
            self.get_or_start_staging();
        }
        let Some(staging) = &self.staging else { return Ok(chunk) };
        let required_writes = staging.required_writes.clone();
        Ok(LogChunk { required_head: Some(head), required_writes, actors: Vec::new(), ..chunk })
    }
}

impl Staging {
    /// Returns the end of the catch-up without its `writes`, which are never stored with a pinned end.
    fn build_end(
        &mut self,
        log: &mut (impl LogSource + ?Sized),
        leaf: Option<&LeafSender>,
        held: &VersionVector,
    ) -> Result<CatchUpEnd> {
        let mut actors = log.get_actor_changes(self.visible_position)?;
        actors.retain(|entry| entry.device != DeviceId::PRIVATE);
        self.required_writes.extend(log.get_required_writes()?.iter());
        let mut live_positions = log.get_live_positions()?;
        leaf.map_or(Ok(()), |leaf| leaf.filter_end(log, &mut live_positions, &mut actors, held))?;
        Ok(CatchUpEnd {
            live_positions: encode_positions(&live_positions),
            actors,
            required_writes: self.required_writes.clone(),
            writes: None,
            head: log.get_head()?,
        })
    }
}

//! A shard's events, numbered from 0 in the order of its Raft log.
//!
//! They are in two segments. Each is stored as a household with a reserved suffix and one write per event, so
//! checkpoints, snapshots, the scrub and repairs cover it. The first event of a day replaces the older segment, so an
//! event is kept for at least a day. Neither segment is backed up: a restore of the shard empties the log.

use std::sync::Arc;

use homestate_core::{
    ActorId, DeviceId, EpochId, HouseholdId, Position, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    events::Event,
    log::LogSource,
    record::{Append, Positions, Record},
};
use serde::{Deserialize, Serialize};

use crate::{
    HouseholdHandle, Result, ShardStatus, Storage,
    format::catalog::LogState,
    household::Household,
    storage::{Node, ShardState},
};

const SEGMENT_SUFFIXES: [u64; 2] = [0xfeed_feed_feed_0000, 0xfeed_feed_feed_0001];
const DAY_MS: i64 = 86_400_000;
/// A segment with this many events ends early, which bounds the disk space of a shard's events.
const MAX_SEGMENT_EVENT_COUNT: u64 = 1 << 25;
/// About 200 events.
const MAX_OPEN_BYTES: usize = 8 << 10;
const OFFSET_BITS: u32 = 44;
const READ_BYTES_PER_EVENT: usize = 64;

/// Reports whether `id` is reserved for a segment of its shard's events.
pub fn is_event_segment(id: HouseholdId) -> bool {
    SEGMENT_SUFFIXES.contains(&id.suffix)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredEvent {
    pub household: HouseholdId,
    /// The end of the household's log after the commit that caused the event.
    pub position: Position,
    pub event: Event,
}

/// It is stored as the segment's only epoch, which is in memory.
#[derive(Clone, Copy, Debug, Default)]
struct SegmentStart {
    /// Days since the Unix epoch.
    day: u64,
    /// The number of the segment's first event.
    offset: u64,
}

impl SegmentStart {
    fn encode(self) -> EpochId {
        assert!(self.offset >> OFFSET_BITS == 0, "event offset {} exceeds {OFFSET_BITS} bits", self.offset);
        EpochId(self.day << OFFSET_BITS | self.offset)
    }

    fn decode(EpochId(bits): EpochId) -> Self {
        Self { day: bits >> OFFSET_BITS, offset: bits & ((1 << OFFSET_BITS) - 1) }
    }
}

struct Segment {
    household: Arc<Household>,
    start: SegmentStart,
    end_offset: u64,
}

/// A shard's retained events at one Raft index.
pub struct EventLog {
    node: Arc<Node>,
    pub status: ShardStatus,
    /// Oldest first.
    segments: Vec<Segment>,
}

impl EventLog {
    pub fn get_offsets(&self) -> std::ops::Range<u64> {
        let start_offset = self.segments.first().map_or(0, |segment| segment.start.offset);
        start_offset..self.segments.last().map_or(0, |segment| segment.end_offset)
    }

    pub(crate) fn iter_segments(&self) -> impl Iterator<Item = (&Arc<Household>, std::ops::Range<u64>)> {
        self.segments.iter().map(|segment| (&segment.household, segment.start.offset..segment.end_offset))
    }

    /// Returns the events of up to `limit` offsets from the retained `offset` on, each with its own, and the next offset.
    /// That is greater unless the log ends. A deleted event leaves a gap. It may read from disk.
    pub fn read_events(&self, offset: u64, limit: usize) -> homestate_core::Result<(Vec<(u64, StoredEvent)>, u64)> {
        let Some(segment) = self.segments.iter().find(|segment| offset < segment.end_offset) else {
            return Ok((Vec::new(), offset));
        };
        let handle = HouseholdHandle { node: self.node.clone(), household: segment.household.clone() };
        let (after, event_count) = (offset - segment.start.offset, (segment.end_offset - offset).min(limit as u64));
        let records = handle.lock_for_query()?.read_records(after, event_count as usize * READ_BYTES_PER_EVENT)?;
        let (positions, mut events) = (after + 1..=after + event_count, Vec::new());
        for record in records.iter().take_while(|record| record.positions.get_first() <= *positions.end()) {
            record.visit_selected_writes(
                |position, _| positions.contains(&position),
                |position, _, value| {
                    events.push((segment.start.offset + position - 1, postcard::from_bytes(value)?));
                    Ok::<_, homestate_core::Error>(())
                },
            )?;
        }
        let last_position = records.last().map_or(Position::MAX, |record| record.positions.get_last());
        Ok((events, segment.start.offset + last_position.min(*positions.end())))
    }
}

impl Storage {
    /// As [`Storage::apply`]. If `append` applies, `events` are added to the shard's log. `time_ms` is the shard's time.
    pub fn apply_with_events(
        &self,
        index: u64,
        id: HouseholdId,
        append: Append,
        events: Vec<Event>,
        time_ms: i64,
    ) -> Result<bool> {
        self.node.signals.wait_for_buffer(&self.node.options);
        let day = ((time_ms / DAY_MS).max(0) as u64).min(u64::MAX >> OFFSET_BITS);
        let is_applied = self.node.apply_entry(id.shard, index, |shard| {
            let is_applied = self.node.push_to_household(shard, index, id, |state| state.push_append(append));
            if is_applied {
                self.node.push_events(shard, id, events, Some(day));
            }
            is_applied
        });
        Ok(is_applied == Some(true))
    }

    /// It does no I/O.
    pub fn get_event_log(&self, shard: u32) -> EventLog {
        let (status, segments) = self.with_shard(shard, |state| {
            self.node.seal_events(state);
            (state.get_status(), state.list_segments(shard))
        });
        EventLog { node: self.node.clone(), status, segments }
    }
}

impl ShardState {
    fn list_segments(&self, shard: u32) -> Vec<Segment> {
        let households =
            SEGMENT_SUFFIXES.iter().filter_map(|&suffix| self.households.get(&HouseholdId { shard, suffix }));
        let mut segments = Vec::from_iter(households.map(|household| {
            let head = household.state.lock().head;
            let start = SegmentStart::decode(head.epoch);
            Segment { household: household.clone(), start, end_offset: start.offset + head.position }
        }));
        segments.sort_by_key(|segment| segment.start.offset);
        segments
    }

    /// The caller retires the returned segments.
    pub fn remove_event_segments(&mut self, shard: u32) -> Vec<Arc<Household>> {
        self.open_events = None;
        let ids = SEGMENT_SUFFIXES.map(|suffix| HouseholdId { shard, suffix });
        let removed: Vec<_> = ids.iter().filter_map(|id| self.households.remove(id)).collect();
        self.changed_households.extend(removed.iter().map(|segment| segment.id));
        removed
    }
}

impl Node {
    /// Adds the events of the last entry, which has just changed `household`. A later `day` starts a segment.
    pub fn push_events(&self, shard: &mut ShardState, household: HouseholdId, events: Vec<Event>, day: Option<u64>) {
        let day = day.unwrap_or(0);
        if events.is_empty() {
            return;
        }
        if shard.open_events.as_ref().is_some_and(|open| day > open.start.day) {
            self.seal_events(shard);
        }
        let mut open = shard.open_events.take().unwrap_or_else(|| self.open_events(shard, household, day));
        let position = shard.households[&household].state.lock().head.position;
        events.into_iter().for_each(|event| open.push_event(&StoredEvent { household, position, event }));
        let is_due = open.is_due();
        shard.open_events = Some(open);
        if is_due {
            self.seal_events(shard);
        }
    }

    /// Starts a record in the segment for the events of `day`. `household` is any of the shard.
    fn open_events(&self, shard: &mut ShardState, household: HouseholdId, day: u64) -> OpenEvents {
        let mut is_repairing = false;
        let (segment, start, previous_count) = match shard.list_segments(household.shard).pop() {
            None => (HouseholdId { suffix: SEGMENT_SUFFIXES[0], ..household }, SegmentStart { day, offset: 0 }, 0),
            Some(Segment { household: last, start, end_offset }) => {
                if day <= start.day && end_offset - start.offset < MAX_SEGMENT_EVENT_COUNT {
                    is_repairing = last.state.lock().repair_frames.is_some();
                    (last.id, start, end_offset - start.offset)
                } else {
                    let id = HouseholdId { suffix: last.id.suffix ^ 1, ..household };
                    let replaced =
                        shard.insert_household(Household::generate(&self.directory, id, LogState::default()));
                    replaced.into_iter().for_each(|segment| self.retire_household(segment));
                    (id, SegmentStart { day: day.max(start.day), offset: end_offset }, 0)
                }
            }
        };
        OpenEvents {
            segment,
            start,
            previous_count,
            is_repairing,
            builder: BatchBuilder::default(),
            buffer: Vec::new(),
        }
    }

    /// Appends the open events to their segment. It precedes every read of a segment's head or frames.
    pub fn seal_events(&self, shard: &mut ShardState) {
        let Some(OpenEvents { segment, start, previous_count, builder, .. }) = shard.open_events.take() else { return };
        let positions = Positions::new_contiguous(previous_count + 1, builder.get_write_count());
        let append = Append { epoch: start.encode(), records: vec![Record { positions, batch: builder.finish() }] };
        let is_applied = self.push_to_household(shard, shard.applied_index, segment, |state| state.push_append(append));
        assert!(is_applied, "event {previous_count} does not continue segment {segment}");
    }
}

/// The next record of a segment. A record for each Raft entry would cost as much as the entry's own.
///
/// Replicas end their records at different events, and agree on each event's segment and position.
pub struct OpenEvents {
    segment: HouseholdId,
    start: SegmentStart,
    /// The events that the segment has.
    previous_count: u64,
    /// A repair cuts the segment at a Raft index, so each entry then needs its own record.
    is_repairing: bool,
    /// It has at least one event.
    builder: BatchBuilder,
    buffer: Vec<u8>,
}

impl OpenEvents {
    fn get_last_position(&self) -> Position {
        self.previous_count + self.builder.get_write_count() as u64
    }

    fn is_due(&self) -> bool {
        self.is_repairing
            || self.builder.get_raw_bytes() >= MAX_OPEN_BYTES
            || self.get_last_position() >= MAX_SEGMENT_EVENT_COUNT
    }

    /// Each write has a key of its own, its position in hexadecimal, so no compaction removes one.
    fn push_event(&mut self, event: &StoredEvent) {
        let position = self.get_last_position() + 1;
        let key = [24, 20, 16, 12, 8, 4, 0].map(|shift| b"0123456789abcdef"[(position >> shift & 15) as usize]);
        self.buffer.clear();
        crate::format::append_serialized(&mut self.buffer, event);
        let header = WriteHeader {
            version: Version { actor: ActorId(1), sequence: position },
            device: DeviceId::CLOUD,
            operation: Operation::Put,
            key: str::from_utf8(&key).expect("digits are ASCII"),
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        self.builder.push(&header, &self.buffer);
    }
}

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

    /// Returns consecutive events from the retained `offset` on: at most `limit`, and none only at the log's end. It may
    /// read from disk.
    pub fn read_events(&self, offset: u64, limit: usize) -> homestate_core::Result<Vec<StoredEvent>> {
        let Some(segment) = self.segments.iter().find(|segment| offset < segment.end_offset) else {
            return Ok(Vec::new());
        };
        let handle = HouseholdHandle { node: self.node.clone(), household: segment.household.clone() };
        let (after, event_count) = (offset - segment.start.offset, (segment.end_offset - offset).min(limit as u64));
        let records = handle.lock_for_query()?.read_records(after, event_count as usize * READ_BYTES_PER_EVENT)?;
        let (positions, mut events) = (after + 1..=after + event_count, Vec::new());
        for record in records.iter().take_while(|record| record.positions.get_first() <= *positions.end()) {
            record.visit_selected_writes(
                |position, _| positions.contains(&position),
                |_, _, value| {
                    events.push(postcard::from_bytes(value)?);
                    Ok::<_, homestate_core::Error>(())
                },
            )?;
        }
        Ok(events)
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
                self.node.push_events(shard, index, id, events, Some(day));
            }
            is_applied
        });
        Ok(is_applied == Some(true))
    }

    /// It does no I/O.
    pub fn get_event_log(&self, shard: u32) -> EventLog {
        let (status, segments) = self.with_shard(shard, |state| (state.get_status(), state.list_segments(shard)));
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
        let ids = SEGMENT_SUFFIXES.map(|suffix| HouseholdId { shard, suffix });
        let removed: Vec<_> = ids.iter().filter_map(|id| self.households.remove(id)).collect();
        self.changed_households.extend(removed.iter().map(|segment| segment.id));
        removed
    }
}

impl Node {
    /// Adds the events of the entry at `index`, which has just changed `household`. A later `day` starts a segment.
    pub fn push_events(
        &self,
        shard: &mut ShardState,
        index: u64,
        household: HouseholdId,
        events: Vec<Event>,
        day: Option<u64>,
    ) {
        let day = day.unwrap_or(0);
        if events.is_empty() {
            return;
        }
        let (id, start, event_count) = match shard.list_segments(household.shard).pop() {
            None => (HouseholdId { suffix: SEGMENT_SUFFIXES[0], ..household }, SegmentStart { day, offset: 0 }, 0),
            Some(Segment { household: last, start, end_offset }) => {
                if day <= start.day && end_offset - start.offset < MAX_SEGMENT_EVENT_COUNT {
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
        let position = shard.households[&household].state.lock().head.position;
        let events = events.into_iter().map(|event| StoredEvent { household, position, event });
        let append = Append { epoch: start.encode(), records: vec![encode_record(event_count + 1, events)] };
        let is_applied = self.push_to_household(shard, index, id, |state| state.push_append(append));
        assert!(is_applied, "event {event_count} does not continue segment {id}");
    }
}

/// Each write has a key of its own, so no compaction removes one.
fn encode_record(first_position: Position, events: impl Iterator<Item = StoredEvent>) -> Record {
    let (mut builder, mut value) = (BatchBuilder::default(), Vec::with_capacity(READ_BYTES_PER_EVENT));
    for (position, event) in (first_position..).zip(events) {
        value.clear();
        crate::format::append_serialized(&mut value, &event);
        let header = WriteHeader {
            version: Version { actor: ActorId(1), sequence: position },
            device: DeviceId::CLOUD,
            operation: Operation::Put,
            key: &format!("{position:07x}"),
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        builder.push(&header, &value);
    }
    Record { positions: Positions::new_contiguous(first_position, builder.get_write_count()), batch: builder.finish() }
}

//! Reads one shard's events from a replica: what a consumer may see after its cursor, and whether it has missed any.

use homestate_consensus::ShardId;
use homestate_core::{HouseholdId, Position, restore::Generation};
use homestate_storage::{ShardPhase, Storage, StoredEvent};
use serde::{Deserialize, Serialize};

use crate::NodeResult;

/// A consumer's position in one shard. The default precedes the first event of a shard that no restore has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCursor {
    /// A restore of the shard raises it, and numbers the events from 0 again.
    generation: Generation,
    /// The restore of one household raises only this. The events that were omitted since its deletion are a gap.
    highest_generation: Generation,
    /// The number of the next event.
    offset: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardPage {
    pub events: Vec<StoredEvent>,
    pub cursor: ShardCursor,
    /// The next read would advance the cursor.
    pub has_more: bool,
    /// Events that follow the request's cursor may be lost. The page starts with the oldest one that is not.
    pub is_reset: bool,
}

#[derive(Debug)]
pub enum ShardRead {
    Page(ShardPage),
    /// The shard is being restored.
    NotServing,
    /// The cursor is ahead of the replica, which may no longer lead.
    Behind,
}

/// Returns up to `limit` events after `cursor`, or without one the cursor at the log's end. The page ends before the
/// first event that is above `get_archived_position` of its household. `is_current`: the replica has applied whatever
/// was committed before the call, so a cursor that is ahead of it belongs to a lost log.
pub fn read_shard(
    storage: &Storage,
    shard: ShardId,
    cursor: Option<ShardCursor>,
    (limit, is_current): (usize, bool),
    get_archived_position: impl Fn(HouseholdId) -> Position,
) -> NodeResult<ShardRead> {
    let log = storage.get_event_log(shard);
    let (status, offsets) = (log.status, log.get_offsets());
    if status.phase != ShardPhase::Serving {
        return Ok(ShardRead::NotServing);
    }
    let end = ShardCursor {
        generation: status.generation,
        highest_generation: status.highest_generation,
        offset: offsets.end,
    };
    let cursor = cursor.unwrap_or(end);
    let is_same_log = cursor.generation == end.generation;
    if !is_current && (cursor.highest_generation > end.highest_generation || is_same_log && cursor.offset > end.offset)
    {
        return Ok(ShardRead::Behind);
    }
    let is_retained = is_same_log && (offsets.start..=offsets.end).contains(&cursor.offset);
    let mut page = ShardPage {
        cursor: ShardCursor { offset: if is_retained { cursor.offset } else { offsets.start }, ..end },
        is_reset: !is_retained || cursor.highest_generation != end.highest_generation,
        ..ShardPage::default()
    };
    // Omitted events count too, so that they bound the work. One more shows whether any follows.
    let mut remaining_count = limit;
    while page.cursor.offset < end.offset {
        let (events, next_offset) = log.read_events(page.cursor.offset, remaining_count + 1)?;
        for (offset, event) in events {
            let is_archived = event.position <= get_archived_position(event.household);
            // The household was deleted, or has been restored without this commit.
            let head = storage.get_household(event.household).map(|household| household.get_head().position);
            let is_omitted = head < Some(event.position);
            if !is_omitted && !is_archived || remaining_count == 0 {
                return Ok(ShardRead::Page(ShardPage { has_more: is_omitted || is_archived, ..page }));
            }
            page.events.extend((!is_omitted).then_some(event));
            (page.cursor.offset, remaining_count) = (offset + 1, remaining_count - 1);
        }
        page.cursor.offset = next_offset;
    }
    Ok(ShardRead::Page(page))
}

//! The parts of the log that rewound stores have uploaded.
//!
//! A `read_position` does not name its log. That of a lost log enters this one only in a reupload, so the position of a
//! write tells which log its author had read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Cursor, EpochId, Position, Result,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

const REUPLOADS_KEY: &str = SystemKey::Reuploads.get_key();
/// Four for each device of a household. The oldest are dropped.
const MAX_RANGES: usize = 4 * crate::limits::MAX_DEVICES_PER_HOUSEHOLD;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Range {
    /// The uploaded writes follow it.
    start_position: Position,
    end_position: Position,
    end_epoch: u64,
    /// See [`Reuploads::find_earliest_fork`].
    fork: Position,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Reuploads(BTreeSet<Range>);

impl SystemValue for Reuploads {}

impl Reuploads {
    /// The `read_position` of a put that had its position in another log than the one whose purge its reupload brings.
    pub const FOREIGN_READ_POSITION: Position = crate::item::UNKNOWN_READ_POSITION;

    /// Omits the ranges of lost logs, which a later reupload brings back.
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(Self::load_with_lost_ranges(view)?.0)
    }

    fn load_with_lost_ranges(view: &mut dyn ItemView) -> Result<(Self, Vec<Range>)> {
        let (mut ranges, mut lost_ranges) = (BTreeSet::new(), Vec::new());
        // A decoding error would repeat in each round of a reupload, and block the household.
        let item = view.get_item(REUPLOADS_KEY)?;
        for range in
            item.iter_values().filter_map(|value| system::decode_value::<Self>(value).ok()).flat_map(|stored| stored.0)
        {
            match view.contains_cursor(Cursor { epoch: EpochId(range.end_epoch), position: range.end_position })? {
                true => _ = ranges.insert(range),
                false => lost_ranges.push(range),
            }
        }
        Ok((Self(ranges), lost_ranges))
    }

    /// Returns the end of the log that the authors of the last appended upload shared with this one. The uploader's log
    /// agreed with it through `fork`, and may itself have had reuploads.
    pub fn find_earliest_fork(view: &mut dyn ItemView, fork: Position) -> Result<Position> {
        Ok(Self::load_with_lost_ranges(view)?.1.iter().map(|range| range.fork).fold(fork, Position::min))
    }

    /// Records that the writes after `start_position` are from a store whose log agreed with this one through `fork`.
    pub fn record_range(transaction: &mut dyn Transaction, start_position: Position, fork: Position) -> Result<()> {
        let (mut reuploads, end) = (Self::load(transaction)?, transaction.get_knowledge()?.cursor);
        let fork = Self::find_earliest_fork(transaction, fork)?;
        reuploads.0.insert(Range { start_position, end_position: end.position, end_epoch: end.epoch.0, fork });
        while reuploads.0.len() > MAX_RANGES {
            reuploads.0.pop_first();
        }
        system::write_value(transaction, REUPLOADS_KEY, &reuploads)
    }

    /// Returns the fork of the reupload that brought the write at `position`, if one did.
    pub fn find_fork(&self, position: Position) -> Option<Position> {
        let has_write = |range: &&Range| range.start_position < position && position <= range.end_position;
        self.0.iter().find(has_write).map(|range| range.fork)
    }
}

//! Batches with their positions in the household log.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    EpochId, Error, Position, Result, Version,
    batch::{Batch, BatchBuilder, Entry, Operation, VersionColumn, find_entries, varint},
    item::LiveVersion,
    limits::MAX_BATCH_VALUE_BYTES,
    token::SelectorSet,
};

/// The increasing positions of a batch's writes. Compaction leaves gaps between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Positions {
    first: Position,
    last: Position,
    /// The distance from each position to the next. Empty if all are 1.
    steps: Bytes,
}

impl Positions {
    /// Returns `count` consecutive positions from `first`. `count` is at least 1.
    pub fn new_contiguous(first: Position, count: usize) -> Self {
        Self { first, last: first + count as u64 - 1, steps: Bytes::new() }
    }

    /// Encodes increasing positions. Returns `None` if there is none.
    pub fn from_sorted(positions: &[Position]) -> Option<Self> {
        let (&first, &last) = (positions.first()?, positions.last()?);
        let mut steps = Vec::new();
        if last - first + 1 != positions.len() as u64 {
            positions.windows(2).for_each(|pair| varint::write_unsigned(&mut steps, pair[1] - pair[0]));
        }
        Some(Self { first, last, steps: steps.into() })
    }

    pub fn get_first(&self) -> Position {
        self.first
    }

    pub fn get_last(&self) -> Position {
        self.last
    }

    pub fn iter(&self) -> impl Iterator<Item = Position> + '_ {
        let mut steps = &self.steps[..];
        std::iter::successors(Some(self.first), move |position| {
            let step = if self.steps.is_empty() { 1 } else { varint::read_unsigned(&mut steps)? };
            position.checked_add(step).filter(|next| step > 0 && *next <= self.last)
        })
    }

    /// Returns the position of the write at `index`, in constant time if there are no gaps.
    pub fn get_position(&self, index: usize) -> Option<Position> {
        if self.steps.is_empty() { (self.first..=self.last).nth(index) } else { self.iter().nth(index) }
    }

    /// Checks that there are exactly `write_count` positions.
    pub fn validate(&self, write_count: usize) -> Result<()> {
        if self.first == 0 || write_count == 0 || self.get_position(write_count - 1) != Some(self.last) {
            return Err(Error::Malformed(format!(
                "positions {} to {} do not match {write_count} writes",
                self.first, self.last
            )));
        }
        Ok(())
    }
}

/// A non-empty batch in the log. Its methods accept any size, so a receiver first calls
/// [`crate::batch::ValueColumn::validate_length`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub positions: Positions,
    pub batch: Batch,
}

impl Record {
    pub fn iter_entries(&self) -> impl Iterator<Item = (Position, Entry<'_>)> {
        self.positions.iter().zip(self.batch.iter_entries())
    }

    /// Reports whether the record must be sent in parts. A stored transaction has no size limit.
    pub fn is_oversized(&self) -> bool {
        self.batch.keys.get_encoded_bytes() + self.batch.values.get_raw_length() as usize > MAX_BATCH_VALUE_BYTES
    }

    /// As [`Batch::visit_writes`], with each write's position.
    pub fn visit_writes<E: From<Error>>(
        &self,
        visit: impl FnMut(Position, Entry<'_>, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit_selected_writes(|_, _| true, visit)
    }

    /// As [`Self::visit_writes`], for the writes that `is_selected` accepts. Values above the limit of a batch are
    /// decompressed one frame at a time, and only where a write is selected.
    pub fn visit_selected_writes<E: From<Error>>(
        &self,
        mut is_selected: impl FnMut(Position, &Entry<'_>) -> bool,
        mut visit: impl FnMut(Position, Entry<'_>, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.positions.validate(self.batch.get_write_count())?;
        let mut positions = self.positions.iter();
        if self.batch.values.validate_length().is_err() {
            let mut read_value = self.batch.values.build_stored_reader();
            return self.batch.visit_entries(self.batch.values.get_raw_length() as usize, |entry| {
                let position = positions.next().unwrap_or(self.positions.last);
                if !is_selected(position, &entry) {
                    return Ok(());
                }
                let value = read_value(entry.value_range.clone())?;
                visit(position, entry, &value)
            });
        }
        self.batch.visit_writes(|entry, value| {
            let position = positions.next().unwrap_or(self.positions.last);
            if is_selected(position, &entry) { visit(position, entry, value) } else { Ok(()) }
        })
    }

    /// Applies this record's writes to `key` to the live versions of that key. The values are
    /// decompressed only if `known_values` lacks one.
    pub fn apply_to_item(
        &self,
        key: &str,
        versions: &mut Vec<LiveVersion>,
        known_values: &FxHashMap<Version, Bytes>,
    ) -> Result<()> {
        if !self.batch.keys.may_contain(key) {
            return Ok(());
        }
        let mut read_value = None;
        for entry in find_entries(&self.batch.versions, &self.batch.keys, |other| other == key.as_bytes()) {
            entry.header.apply_to(versions, self.positions.get_position(entry.index), || {
                if let Some(value) = known_values.get(&entry.header.version) {
                    return Ok(value.clone());
                }
                read_value.get_or_insert_with(|| self.batch.values.build_stored_reader())(entry.value_range.clone())
            })?;
        }
        Ok(())
    }

    /// Implements [`crate::view::ItemView::scan_changes`] for this record.
    pub fn scan_changes(
        &self,
        after: Position,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<Position>),
    ) {
        let skipped_count = self.positions.iter().take_while(|position| *position <= after).count();
        for entry in find_entries(&self.batch.versions, &self.batch.keys, |key| selectors.matches(key)) {
            if entry.index >= skipped_count && entry.header.operation != Operation::Retire {
                visit(entry.header.key, entry.header.version, self.positions.get_position(entry.index));
            }
        }
    }

    /// Returns a record of the writes that `is_retained` selects, or `None` if there is none.
    pub fn filter(&self, is_retained: impl FnMut(Position, &Entry<'_>) -> bool) -> Result<Option<Self>> {
        let (mut builder, mut positions) = (BatchBuilder::default(), Vec::new());
        self.visit_selected_writes(is_retained, |position, entry, value| {
            builder.push(&entry.header, value);
            positions.push(position);
            Ok::<_, Error>(())
        })?;
        Ok(Positions::from_sorted(&positions).map(|positions| Self { positions, batch: builder.finish() }))
    }
}

/// The positions of writes that the receiver already holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    pub positions: Positions,
    pub versions: VersionColumn,
}

/// The result of one round of the authority, and the only command of the replicated state machine.
///
/// A replica applies it only if its log ends just before the first record, which makes replay
/// idempotent and fences a stale proposal. The first append creates the household.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    /// Starts a new epoch at the first record if it differs from the log's last epoch.
    pub epoch: EpochId,
    /// At least one record, with contiguous positions throughout.
    pub records: Vec<Record>,
}

impl Append {
    /// Returns the position at which the log must end for this append to apply.
    pub fn get_expected_position(&self) -> Position {
        self.records.first().map_or(0, |record| record.positions.get_first().saturating_sub(1))
    }

    pub fn get_encoded_bytes(&self) -> usize {
        self.records.iter().map(|record| record.batch.get_encoded_bytes()).sum()
    }
}

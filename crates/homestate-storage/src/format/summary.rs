//! What a large record's header says about its key column.
//!
//! It is computed once, while the record is in memory for its write. Deferring the record, loading a cold household
//! for the gate, and most lookups of a user key then read only the header.

use homestate_core::{
    batch::{KeyColumn, KeyTotals, VersionColumn},
    record::{Positions, Record},
};
use serde::{Deserialize, Serialize};

use super::key_filter::{KeyFilter, KeyFilterBuilder};

/// A record with fewer writes has no summary: its key column is read with its header.
const MIN_WRITE_COUNT: usize = 32;
/// The system writes are repeated if they are at most this fraction (1/n) of the record.
const SYSTEM_WRITE_DIVISOR: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub totals: KeyTotals,
    pub user_keys: KeyFilter,
    /// `None` if there are none, or too many.
    pub system_writes: Option<Box<(Positions, VersionColumn, KeyColumn)>>,
}

impl Summary {
    pub fn compute(Record { positions, batch }: &Record) -> Option<Self> {
        (batch.get_write_count() >= MIN_WRITE_COUNT).then(|| {
            let (totals, user_keys, system_count) = scan_keys(&batch.keys);
            let is_repeated = (1..=batch.get_write_count() / SYSTEM_WRITE_DIVISOR).contains(&system_count);
            let select_system_writes = || {
                let (indexes, versions, keys) = batch.select_keys(is_system_key);
                let positions: Vec<_> =
                    indexes.into_iter().map(|index| positions.get_position(index)).collect::<Option<_>>()?;
                Some(Box::new((Positions::from_sorted(&positions)?, versions, keys)))
            };
            Self { totals, user_keys, system_writes: is_repeated.then(select_system_writes).flatten() }
        })
    }
}

#[inline]
pub fn is_system_key(key: &[u8]) -> bool {
    key.first() == Some(&0)
}

/// Returns the totals, the filter of the user keys, and the number of system writes.
pub fn scan_keys(keys: &KeyColumn) -> (KeyTotals, KeyFilter, usize) {
    let (mut filter, mut system_count) = (KeyFilterBuilder::new(keys.get_row_count()), 0);
    let totals = keys.compute_totals(|key| if is_system_key(key) { system_count += 1 } else { filter.insert_key(key) });
    (totals, filter.finish(), system_count)
}

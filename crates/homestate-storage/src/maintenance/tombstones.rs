//! Selects the tombstones that a household no longer keeps.
//!
//! A purge raises the purge horizon, below which a returning device's puts are flagged and its prefix
//! reads are stale. So a young tombstone is purged only if the household has very many.

use homestate_core::{Position, Version};

use crate::{
    Result, StorageOptions,
    format::{
        file::FileSet,
        manifest::{Manifest, Run, TableKind},
        table::BlockCaching,
    },
    index::{IndexCursor, versions::is_absent},
};

type Tombstone = (Position, Version, String);

/// A prefix of a household's tombstones in position order.
struct Surplus {
    /// This many of the oldest, whatever their age.
    unconditional_count: u64,
    /// This many of the oldest, if their positions are at most `aged_position`.
    aged_count: u64,
    aged_position: Position,
    /// All through this position.
    expired_position: Position,
}

impl Surplus {
    fn compute(manifest: &Manifest, options: &StorageOptions) -> Self {
        let retained_count =
            options.retained_tombstone_count.max(manifest.item_count * options.retained_tombstones_per_item);
        Self {
            unconditional_count: manifest.tombstone_count.saturating_sub(options.max_tombstone_count),
            aged_count: manifest.tombstone_count.saturating_sub(retained_count),
            aged_position: manifest.tombstone_ages.find_position(options.min_tombstone_age),
            expired_position: manifest.tombstone_ages.find_position(options.max_tombstone_age),
        }
    }

    fn contains(&self, index: usize, position: Position) -> bool {
        (index as u64) < self.unconditional_count
            || ((index as u64) < self.aged_count && position <= self.aged_position)
            || position <= self.expired_position
    }
}

/// Returns the purgeable tombstones of `manifest` with `new_run`, oldest first. It reads the index only if there may be one.
pub(super) fn find_purgeable_tombstones(
    files: &mut FileSet,
    manifest: &mut Manifest,
    new_run: &Run,
    options: &StorageOptions,
) -> Result<Vec<Tombstone>> {
    let surplus = Surplus::compute(manifest, options);
    if manifest.tombstone_count == 0 || !surplus.contains(0, manifest.tombstone_ages.oldest_position.max(1)) {
        return Ok(Vec::new());
    }
    let runs = [&manifest.runs[..], std::slice::from_ref(new_run)].concat();
    let (mut oldest, mut oldest_position) = (std::collections::BinaryHeap::<Tombstone>::new(), new_run.last_position);
    for kind in [TableKind::SystemKeys, TableKind::UserKeys] {
        let mut cursor = IndexCursor::open(files, &runs, kind, BlockCaching::Disabled)?;
        cursor.seek(files, &[])?;
        loop {
            let versions = cursor.read_versions(files)?;
            let Some(key) = cursor.get_key() else { break };
            // A delete in a conflict becomes a tombstone when the put beside it is deleted.
            for stored in versions.iter().filter(|stored| is_absent(std::slice::from_ref(stored))) {
                oldest_position = oldest_position.min(stored.position);
                let is_older = oldest.peek().is_some_and(|newest| stored.position < newest.0);
                if is_absent(&versions) && (is_older || surplus.contains(oldest.len(), stored.position)) {
                    oldest.push((stored.position, stored.version, String::from_utf8_lossy(key).into_owned()));
                }
                while oldest.peek().is_some_and(|newest| !surplus.contains(oldest.len() - 1, newest.0)) {
                    oldest.pop();
                }
            }
            cursor.advance(files)?;
        }
    }
    manifest.tombstone_ages.oldest_position = oldest_position;
    Ok(oldest.into_sorted_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tombstone_is_kept_for_90_to_400_days_whatever_the_wall_clock_does() {
        let (options, mut manifest) = (StorageOptions::default(), Manifest::default());
        for day in 1..=1000 {
            // The log grows by one position a day, and the clock is in 1970 on one day.
            let wall_time_s = if day == 50 { 0 } else { (20_000 + day) * 24 * 3600 };
            manifest.tombstone_ages.record_head(day, wall_time_s, options.max_tombstone_age);
            let mut find_youngest_age = |tombstone_count| {
                manifest.tombstone_count = tombstone_count;
                let surplus = Surplus::compute(&manifest, &options);
                (1..=day).rev().find(|position| surplus.contains(0, *position)).map(|position| day - position)
            };
            let ages = [50_000, 1_000_000, 1_000_001].map(&mut find_youngest_age);
            match day {
                ..=60 => assert_eq!(ages, [None, None, Some(0)]),
                600.. => assert!(matches!(ages, [Some(386..400), Some(90..97), Some(0)]), "day {day}: {ages:?}"),
                _ => {}
            }
        }
    }
}

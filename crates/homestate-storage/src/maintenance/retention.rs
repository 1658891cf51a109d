//! The superseded writes that a compaction keeps during a restore hold, because a report may bring their values back.

use homestate_core::{
    item::Item,
    retention::{RetainedWrite, list_retained_writes},
};
use roaring::RoaringTreemap;

use crate::{
    Result,
    format::manifest::{Manifest, get_write_bytes},
    reader::LogCache,
};

/// How a compaction departs from the index. It is empty outside a hold, except for the deleted events of a feed.
#[derive(Default)]
pub(super) struct Retention {
    writes: Vec<RetainedWrite>,
    dropped_positions: RoaringTreemap,
}

impl Retention {
    pub fn for_dropped(dropped_positions: RoaringTreemap) -> Self {
        Self { dropped_positions, ..Self::default() }
    }

    /// Scans the log of `cache`, whose hold `restore_item` shows.
    pub fn load(cache: &mut LogCache, restore_item: &Item) -> Result<Self> {
        let live_positions = cache.resolve_tail(|_, _, _| {})?;
        let read_records = |after, max_bytes| {
            cache.trim_transient();
            cache.read_records(after, max_bytes)
        };
        Ok(Self { writes: list_retained_writes(restore_item, &live_positions, read_records)?, ..Self::default() })
    }

    pub fn add_positions(&self, positions: &mut RoaringTreemap) {
        positions.extend(self.writes.iter().map(|write| write.position));
        *positions -= &self.dropped_positions;
    }

    /// Returns `manifest` as it would be if the retained writes were live, and the dropped ones were not.
    pub fn count_as_live(&self, manifest: &Manifest) -> Manifest {
        let mut counted = manifest.clone();
        for write in &self.writes {
            if let Some(segment) = counted.segments.get_mut(manifest.find_segment(write.position)) {
                segment.live_bytes += get_write_bytes(write.key_bytes, write.value_bytes);
            }
        }
        for position in &self.dropped_positions {
            if let Some(segment) = counted.segments.get_mut(manifest.find_segment(position)) {
                // After an earlier drop, `live_bytes` still counts what `raw_bytes` does not.
                segment.live_bytes = segment.live_bytes.min(segment.raw_bytes).saturating_sub(1);
            }
        }
        counted
    }
}

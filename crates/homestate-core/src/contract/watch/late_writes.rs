//! Compares a write with the commits whose watches it may have outlasted.
//!
//! A watch ends once each device has recorded a later position. Another store of that device, such as a copy, may then still
//! upload a write from before the commit. The authority compares such a write with the reads in the actions' records.

use std::collections::{BTreeMap, BTreeSet};

use super::{ContestedWatches, ContestingWrites, MAX_NAMED_CHANGES, WATCH_DURATION_MS};
use crate::{
    DeviceId, Position, Result,
    batch::{Operation, WriteHeader},
    contract::{ActionRecord, Consistency, ContestState, ContestedCause, get_record_position, has_had_copies},
    membership::synced_position::get_device_position,
    model::{
        record::visit_records,
        trail::{Trail, TrailContent},
    },
    system::SystemKey,
    view::ItemView,
};

struct LateWrite {
    device: DeviceId,
    read_position: Position,
    timestamp_ms: i64,
}

/// The writes of a round that precede the position which their device has recorded.
#[derive(Default)]
pub struct LateWrites {
    synced_positions: BTreeMap<DeviceId, Position>,
    /// Those of their devices that have had several stores. A single store's write is late only as that of a report or an old
    /// read. It contests none of that store's commits, and no commit whose audit lacks a read of its key.
    copied_devices: BTreeSet<DeviceId>,
    /// Of each device's late writes.
    oldest_reads: BTreeMap<DeviceId, Position>,
    /// Each device's oldest delete and oldest put of each key. The flag is true for a delete.
    writes: BTreeMap<(String, bool, DeviceId), LateWrite>,
}

impl LateWrites {
    /// Returns `false` if no write can be late, because no device has recorded a position.
    pub fn are_possible(view: &mut dyn ItemView) -> Result<bool> {
        view.may_have_items(SystemKey::SyncedPosition.get_prefix())
    }

    /// `oldest_reads` has the lowest read position of each device's writes. Returns `None` if none is late.
    pub fn load(view: &mut dyn ItemView, oldest_reads: &[(DeviceId, Position)]) -> Result<Option<Self>> {
        let mut late = Self::default();
        if !Self::are_possible(view)? {
            return Ok(None);
        }
        for &(device, read_position) in oldest_reads.iter().filter(|(device, _)| *device != DeviceId::CLOUD) {
            let position = get_device_position(view, device)?;
            if read_position < position {
                late.synced_positions.insert(device, position);
                late.copied_devices.extend(has_had_copies(view, device)?.then_some(device));
            }
        }
        Ok((!late.synced_positions.is_empty()).then_some(late))
    }

    pub fn add_write(&mut self, header: &WriteHeader<'_>) {
        let &WriteHeader { device, read_position, timestamp_ms, .. } = header;
        if self.synced_positions.get(&device).is_some_and(|position| read_position < *position)
            && !header.has_unknown_read()
            && header.find_carried_version().is_none()
        {
            let key = (header.key.to_owned(), header.operation == Operation::Delete, device);
            let oldest_read = self.oldest_reads.entry(device).or_insert(read_position);
            *oldest_read = read_position.min(*oldest_read);
            if self.writes.get(&key).is_none_or(|known| read_position < known.read_position) {
                self.writes.insert(key, LateWrite { device, read_position, timestamp_ms });
            }
        }
    }

    /// Returns the commits of more than [`WATCH_DURATION_MS`] ago that the writes contest, by the positions of their records.
    pub fn find_contested(&self, view: &mut dyn ItemView, now_ms: i64) -> Result<ContestedWatches> {
        let mut contested = ContestedWatches::new();
        if self.writes.is_empty() {
            return Ok(contested);
        }
        visit_records(view, |view, (id, record)| {
            let Some(content) = find_unwatched_reads(&record, now_ms) else { return Ok(()) };
            let Some(record_position) = get_record_position(view, &id)? else { return Ok(()) };
            // A device's own commit becomes visible with its record, or earlier through a peer.
            let is_gated = record.get_commit().is_some_and(|commit| commit.class == Consistency::Gated);
            let commit_position = if is_gated { record.position + 1 } else { record_position };
            let is_concurrent = |device: DeviceId, read_position: Position| {
                read_position < commit_position && (device != id.device || self.copied_devices.contains(&device))
            };
            let concurrent = self.oldest_reads.iter().filter(|(device, position)| is_concurrent(**device, **position));
            let devices = Vec::from_iter(concurrent.map(|(device, _)| device));
            if devices.is_empty() {
                return Ok(());
            }
            let writes = self.find_contesting_writes(&content, is_concurrent);
            let is_proven = is_gated && writes.0.iter().any(|(_, device, _)| *device != id.device);
            let is_copy_concurrent = devices.iter().any(|device| self.copied_devices.contains(device));
            if !writes.0.is_empty() || (is_copy_concurrent && content.read_count > content.reads.len()) {
                let cause = if is_proven { ContestedCause::Write } else { ContestedCause::Unverifiable };
                contested.insert(record_position, (id, cause, writes));
            }
            Ok(())
        })?;
        Ok(contested)
    }

    fn find_contesting_writes(
        &self,
        content: &TrailContent,
        is_concurrent: impl Fn(DeviceId, Position) -> bool,
    ) -> ContestingWrites {
        let mut contesting = BTreeMap::new();
        for (read, _) in &content.reads {
            let candidates = self.writes.range((read.get_name().to_owned(), false, DeviceId(0))..);
            let candidates = candidates.take_while(|((key, ..), _)| key.starts_with(read.get_name()));
            let changes = candidates.filter(|((key, is_delete, _), write)| {
                is_concurrent(write.device, write.read_position) && read.is_changed_by(key, *is_delete)
            });
            contesting.extend(changes.map(|((key, ..), write)| (key, write)).take(MAX_NAMED_CHANGES));
        }
        let named = contesting.into_iter().take(MAX_NAMED_CHANGES);
        ContestingWrites(named.map(|(key, write)| (key.clone(), write.device, write.timestamp_ms)).collect())
    }
}

/// Returns the trail of `record` if that is an uncontested commit whose watch may have ended.
fn find_unwatched_reads(record: &ActionRecord, now_ms: i64) -> Option<TrailContent> {
    let trail = record.details.trail.as_ref()?;
    let decided_at_ms = record.decided_at_ms.or_else(|| trail.decode_header()?.decided_at_ms)?;
    let is_candidate = record.get_commit()?.contest == ContestState::Uncontested
        && now_ms.saturating_sub(decided_at_ms) > WATCH_DURATION_MS;
    is_candidate.then_some(trail).and_then(Trail::decode_content)
}

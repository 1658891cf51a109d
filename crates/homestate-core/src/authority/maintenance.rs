//! The authority's own changes to the log: purging tombstones, and repair after a restore.

use rustc_hash::FxHashMap;

use super::overlay::Overlay;
use crate::{
    DeviceId, Position, Result, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    system::{self, PURGE_HORIZON_KEY},
    view::ItemView,
    wire::{RecoveryActor, decode_positions},
};

/// Holds the position of the last repair. A receiver behind it gets a staged catch-up, because it
/// may hold superseded writes that the log counts as seen but never got back.
const REPAIR_HORIZON_KEY: &str = "\0repair";
const MAX_PURGED_PER_ROUND: usize = 2000;
const REPAIR_READ_BYTES: usize = 1 << 20;

/// Retires the oldest surplus tombstones, and returns the purge horizon. Must come first in a
/// round, while their items are still known to be absent.
pub(super) fn purge_tombstones(overlay: &mut Overlay<'_>, purge_horizon: Position) -> Result<Position> {
    let tombstones = overlay.log.find_purgeable_tombstones(MAX_PURGED_PER_ROUND)?;
    if tombstones.is_empty() {
        return Ok(purge_horizon);
    }
    // No read token and no marker concerns a system key, so only user keys move the horizon.
    let user_tombstones = tombstones.iter().filter(|tombstone| !system::is_system_key(&tombstone.key));
    let purge_horizon = user_tombstones.map(|tombstone| tombstone.position).fold(purge_horizon, Position::max);
    overlay.run_transaction(DeviceId::CLOUD, |overlay| {
        tombstones.iter().try_for_each(|tombstone| overlay.retire(&tombstone.key, tombstone.version))?;
        system::write_value(overlay, PURGE_HORIZON_KEY, &purge_horizon)
    })?;
    Ok(purge_horizon)
}

pub(super) fn get_repair_horizon(view: &mut dyn ItemView) -> Result<Position> {
    Ok(system::read_value(view, REPAIR_HORIZON_KEY, Position::max)?.unwrap_or(0))
}

/// Completes the upload of a rewound device, and returns the repair horizon. The round holds no other
/// device's upload. Retires each live write that the device has seen superseded, and counts the writes that
/// the device has dropped as seen, so that no other device brings them back.
pub(super) fn repair_log(overlay: &mut Overlay<'_>, actors: &[RecoveryActor]) -> Result<Position> {
    let mut device_states = FxHashMap::default();
    let mut placeholders = BatchBuilder::default();
    for &RecoveryActor { actor, device, sequence, ref live_sequences } in actors {
        let is_first_entry = device_states.insert(actor, (sequence, decode_positions(live_sequences)?)).is_none();
        if is_first_entry && sequence > overlay.get_highest_sequence(actor)? {
            let header = WriteHeader {
                version: Version { actor, sequence },
                device,
                operation: Operation::Retire,
                key: REPAIR_HORIZON_KEY,
                supersedes: Default::default(),
                read_position: 0,
                timestamp_ms: overlay.now_ms,
                ends_transaction: true,
            };
            placeholders.push(&header, &[]);
        }
    }
    if !placeholders.is_empty() {
        let batch = placeholders.finish();
        batch.validate()?;
        overlay.append_batch(batch);
    }
    let live_positions = overlay.log.get_live_positions()?;
    overlay.run_transaction(DeviceId::CLOUD, |overlay| {
        let mut after = 0;
        loop {
            let records = overlay.log.read_records(after, REPAIR_READ_BYTES)?;
            let Some(last_record) = records.last() else { break };
            for (position, entry) in records.iter().flat_map(|record| record.iter_entries()) {
                let version = entry.header.version;
                let is_superseded = device_states.get(&version.actor).is_some_and(|(sequence, live_sequences)| {
                    version.sequence <= *sequence && !live_sequences.contains(version.sequence)
                });
                if is_superseded && position > after && live_positions.contains(position) {
                    overlay.retire(entry.header.key, version)?;
                }
            }
            after = last_record.positions.get_last();
        }
        let repair_horizon = overlay.get_head_position() + 1;
        system::write_value(overlay, REPAIR_HORIZON_KEY, &repair_horizon)?;
        Ok(repair_horizon)
    })
}

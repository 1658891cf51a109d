//! The authority's own changes to the log: purging tombstones, and repair after a restore.

use std::collections::BTreeMap;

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

/// What the log shows of one key, compared with a rewound device.
#[derive(Default)]
struct KeyEvidence {
    /// The device holds a live version of the key.
    is_live_on_device: bool,
    /// The device has seen a version superseded that is live in the log, or that a write unknown to it supersedes.
    has_lost_successor: bool,
    has_unseen_live_put: bool,
}

/// Flags the puts that reached the restored log before the device, if the device has seen their
/// item's earlier versions superseded and holds no successor. That was a delete, purged in the lost log.
fn flag_resurrected_items(overlay: &mut Overlay<'_>, evidence: BTreeMap<String, KeyEvidence>) -> Result<()> {
    for (key, KeyEvidence { is_live_on_device, has_lost_successor, has_unseen_live_put }) in evidence {
        if has_unseen_live_put
            && has_lost_successor
            && !is_live_on_device
            && overlay.get_item(&key)?.versions.len() == 1
        {
            overlay.add_marker(key, None)?;
        }
    }
    Ok(())
}

/// Completes the upload of a rewound device, and returns the repair horizon. The round holds no other
/// device's upload. Retires each live write that the device has seen superseded, and counts the writes that
/// the device has dropped as seen, so that no other device brings them back.
pub(super) fn repair_log(
    overlay: &mut Overlay<'_>,
    actors: &[RecoveryActor],
    may_have_lost_deletes: bool,
) -> Result<Position> {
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
    // `None` if the device has not seen the version.
    let get_device_liveness = |version: Version| {
        let state = device_states.get(&version.actor).filter(|(sequence, _)| version.sequence <= *sequence);
        state.map(|(_, live_sequences)| live_sequences.contains(version.sequence))
    };
    overlay.run_transaction(DeviceId::CLOUD, |overlay| {
        let (mut after, mut evidence) = (0, BTreeMap::<String, KeyEvidence>::new());
        loop {
            let records = overlay.log.read_records(after, REPAIR_READ_BYTES)?;
            let Some(last_record) = records.last() else { break };
            for (position, entry) in records.iter().flat_map(|record| record.iter_entries()) {
                let WriteHeader { version, key, operation, supersedes, .. } = entry.header;
                let (is_live, device_liveness) = (live_positions.contains(position), get_device_liveness(version));
                let is_retired = is_live && device_liveness == Some(false);
                if is_retired && position > after {
                    overlay.retire(key, version)?;
                }
                if may_have_lost_deletes && !system::is_system_key(key) {
                    let supersedes_any =
                        |is_live| supersedes.iter().any(|&old| get_device_liveness(old) == Some(is_live));
                    let (found, is_unseen) = (evidence.entry(key.to_owned()).or_default(), device_liveness.is_none());
                    found.is_live_on_device |= device_liveness == Some(true) || supersedes_any(true);
                    found.has_lost_successor |= is_retired || (is_unseen && supersedes_any(false));
                    found.has_unseen_live_put |= is_unseen && is_live && operation == Operation::Put;
                }
            }
            after = last_record.positions.get_last();
        }
        flag_resurrected_items(overlay, evidence)?;
        let repair_horizon = overlay.get_head_position() + 1;
        system::write_value(overlay, REPAIR_HORIZON_KEY, &repair_horizon)?;
        Ok(repair_horizon)
    })
}

//! Purges the tombstones that a household no longer keeps.

use homestate_core::{
    DeviceId, Position, Result,
    system::{self, PURGE_HORIZON_KEY},
};

use super::overlay::Overlay;

const MAX_PURGED_PER_ROUND: usize = 2000;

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

//! The writes that a backup of a log needs.

use roaring::RoaringTreemap;

use super::RESTORE_KEY;
use crate::{Result, log::LogSource, retention::list_retained_writes};

/// Returns the live positions and, during a hold, those of [`list_retained_writes`].
pub fn list_retained_positions(log: &mut dyn LogSource) -> Result<RoaringTreemap> {
    let (mut positions, item) = (log.get_live_positions()?, log.get_item(RESTORE_KEY)?);
    let retained = list_retained_writes(&item, &positions, |after, max_bytes| log.read_records(after, max_bytes))?;
    positions.extend(retained.iter().map(|write| write.position));
    Ok(positions)
}

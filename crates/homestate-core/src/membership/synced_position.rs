//! How much of the log every device has received, which ends the watch of a commit.
//!
//! A device records its cursor only after a watcher has asked for that, so a household without watches writes nothing.
//! It does so only while all its writes have positions, so each one with an earlier cursor is in an earlier round.

use super::list_devices;
use crate::{
    Cursor, DeviceId, Knowledge, Position, Result,
    item::LiveVersion,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

/// A watch that has waited this long for a device ends as unverifiable, if more than [`MAX_WAITING_WATCHES`] wait.
pub const MAX_WAIT_MS: i64 = 30 * 24 * 3600 * 1000;
pub const MAX_WAITING_WATCHES: usize = 4096;

/// Only its position and its time matter.
const REQUEST_KEY: &str = SystemKey::SyncedPositionRequest.get_key();

impl system::SystemValue for Cursor {}

fn build_key(device: DeviceId) -> String {
    format!("{}{device}", SystemKey::SyncedPosition.get_prefix())
}

/// Returns 0 if `device` has recorded no cursor of this log.
pub(crate) fn get_device_position(view: &mut dyn ItemView, device: DeviceId) -> Result<Position> {
    let select_earlier = |left: Cursor, right: Cursor| if left.position < right.position { left } else { right };
    match system::read_value(view, &build_key(device), select_earlier)? {
        Some(cursor) if view.contains_cursor(cursor)? => Ok(cursor.position),
        _ => Ok(0),
    }
}

/// Returns the position through which every enrolled device besides `watcher` has received the log.
pub fn get_synced_position(view: &mut dyn ItemView, watcher: DeviceId) -> Result<Position> {
    let mut position = view.get_knowledge()?.cursor.position;
    for record in list_devices(view)?.iter().filter(|record| record.device != watcher && !record.is_removed()) {
        position = position.min(get_device_position(view, record.device)?);
    }
    Ok(position)
}

/// Returns the last request. One without a position is later than any other.
pub fn find_request(view: &mut dyn ItemView) -> Result<Option<LiveVersion>> {
    Ok(view.get_item(REQUEST_KEY)?.versions.into_iter().max_by_key(|live| live.position.unwrap_or(Position::MAX)))
}

/// Asks every device to record its cursor, unless an earlier request follows `position`.
pub fn request_positions(transaction: &mut dyn Transaction, position: Position) -> Result<()> {
    match find_request(transaction)? {
        Some(request) if request.position.is_none_or(|requested| requested > position) => Ok(()),
        _ => system::write_value(transaction, REQUEST_KEY, &true),
    }
}

/// Records the cursor of `device` if a request follows the recorded one. Returns whether it wrote.
pub fn answer_request(transaction: &mut dyn Transaction, device: DeviceId) -> Result<bool> {
    let Some(requested) = find_request(transaction)?.and_then(|request| request.position) else { return Ok(false) };
    if get_device_position(transaction, device)? >= requested {
        return Ok(false);
    }
    let Knowledge { cursor, unpositioned } = transaction.get_knowledge()?;
    let is_due = unpositioned.is_empty();
    if is_due {
        system::write_value(transaction, &build_key(device), &cursor)?;
    }
    Ok(is_due)
}

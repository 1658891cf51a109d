//! When each device last synchronized with the cloud, by its own clock and for display only.
//!
//! A device writes its own item, so the authority does no extra work per reconnect. The repair of a damaged store
//! may also ask a device to show that it has synchronized.

use crate::{
    DeviceId, Result, Version,
    id::HolderId,
    item::{CausalContext, LiveVersion, PreparedWrite},
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

/// The recorded time is at most this much older than the device's last sync.
pub const SYNC_TIME_RESOLUTION_MS: u64 = 15 * 60_000;

fn build_key(device: DeviceId) -> String {
    format!("{}{device}", SystemKey::SyncTime.get_prefix())
}

pub fn get_sync_time_ms(view: &mut (impl ItemView + ?Sized), device: DeviceId) -> Result<Option<i64>> {
    system::read_value(view, &build_key(device), i64::max)
}

pub fn write_sync_time(transaction: &mut dyn Transaction, device: DeviceId, now_ms: i64) -> Result<()> {
    system::write_value(transaction, &build_key(device), &now_ms)
}

/// The store of a device that has this holder, or any of its stores.
pub type SyncTarget = (DeviceId, Option<HolderId>);

/// As the holder of a [`SyncTarget`], selects the store that is no copy and has never lost its guard.
pub const ORIGINAL_STORE: HolderId = HolderId(0);

fn build_request_key(target: SyncTarget) -> String {
    match target {
        (device, None) => format!("{}{device}", SystemKey::SyncRequest.get_prefix()),
        (device, Some(holder)) => format!("{}{device}/{holder}", SystemKey::SyncRequest.get_prefix()),
    }
}

/// Asks `target` for a write, whose arrival shows that it has uploaded everything that it had. The request supersedes no
/// other store's, so only an answer supersedes the returned version.
pub fn request_sync(transaction: &mut dyn Transaction, target: SyncTarget) -> Result<Version> {
    let key = build_request_key(target);
    let answers = transaction.get_item(&key)?.versions.into_iter().filter(|live| live.value.is_none());
    let basis = CausalContext { supersedes: answers.map(|live| live.version).collect(), read_position: 0 };
    transaction.write(PreparedWrite { key, value: Some(system::encode_value(&true)?), basis })
}

/// Returns the request `version` to `target`, unless that has answered it.
pub fn find_sync_request(view: &mut dyn ItemView, target: SyncTarget, version: Version) -> Result<Option<LiveVersion>> {
    Ok(view.get_item(&build_request_key(target))?.versions.into_iter().find(|live| live.version == version))
}

/// Deletes the request to `target`, which is the write that it asks for. Returns whether there was one.
pub fn answer_sync_request(transaction: &mut dyn Transaction, target: SyncTarget) -> Result<bool> {
    let key = build_request_key(target);
    let is_requested = !transaction.get_item(&key)?.is_absent();
    if is_requested {
        system::delete_value(transaction, &key)?;
    }
    Ok(is_requested)
}

/// Records `now_ms` unless the recorded time is within the resolution. Returns whether it wrote.
pub fn record_sync_time(transaction: &mut dyn Transaction, device: DeviceId, now_ms: i64) -> Result<bool> {
    let recorded_ms = get_sync_time_ms(transaction, device)?;
    let is_due = recorded_ms.is_none_or(|recorded_ms| recorded_ms.abs_diff(now_ms) >= SYNC_TIME_RESOLUTION_MS);
    if is_due {
        write_sync_time(transaction, device, now_ms)?;
    }
    Ok(is_due)
}

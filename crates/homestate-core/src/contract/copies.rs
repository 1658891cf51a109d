//! The stores of a device whose store was copied, or has lost its guard.
//!
//! At its first sync a new holder replaces the device's other stores. One that synchronizes afterwards coexists with it.
//! A device that never had a second holder has no such record. An earlier release wrote none, so each of its stores
//! announces itself once.

use serde::{Deserialize, Serialize};

use super::{Process, Submission, restore::mark_effects_unknown, sync_wait::SyncWaits};
use crate::{
    DeviceId, Position, Result,
    escrow::HolderId,
    restore::DEFAULT_STORE_IDLE_TIMEOUT_MS,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const REFRESH_INTERVAL_MS: u64 = 12 * 3600 * 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct StoreRecord {
    /// The store's writes before this one answer every sync wait through this id.
    answered_wait_id: i64,
    /// Precedes the store's last sync by at most [`REFRESH_INTERVAL_MS`].
    synced_at_ms: i64,
    /// The end of the log when this store replaced the others.
    replacement_position: Option<Position>,
}

impl system::SystemValue for StoreRecord {}

impl StoreRecord {
    fn is_active(&self, time_ms: i64) -> bool {
        time_ms < self.synced_at_ms.saturating_add_unsigned(DEFAULT_STORE_IDLE_TIMEOUT_MS + REFRESH_INTERVAL_MS)
    }
}

fn build_prefix(device: DeviceId) -> String {
    format!("{}{device}/", SystemKey::StoreCopy.get_prefix())
}

fn build_announcement_prefix(device: DeviceId) -> String {
    format!("{}{device}/", SystemKey::UpgradedStore.get_prefix())
}

/// Lets the other stores of `device` find `holder`, which an earlier release has created.
pub fn announce_store(transaction: &mut dyn Transaction, device: DeviceId, holder: HolderId) -> Result<()> {
    system::write_value(transaction, &format!("{}{holder}", build_announcement_prefix(device)), &true)
}

/// Returns the record keys of the announced stores of `device`, if it has several.
fn list_announced_keys(view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<String>> {
    let prefix = build_announcement_prefix(device);
    let items = view.list_items(&prefix, None, usize::MAX)?;
    Ok(items.iter().filter(|_| items.len() > 1).map(|item| build_prefix(device) + &item.key[prefix.len()..]).collect())
}

/// The records of one device, as one of its stores reads them.
struct DeviceStores {
    own_key: String,
    own: Option<StoreRecord>,
    /// With their keys.
    others: Vec<(String, StoreRecord)>,
}

impl DeviceStores {
    fn load(view: &mut dyn ItemView, device: DeviceId, holder: HolderId) -> Result<Self> {
        let prefix = build_prefix(device);
        let mut stores = Self { own_key: format!("{prefix}{holder}"), own: None, others: Vec::new() };
        for item in view.list_items(&prefix, None, usize::MAX)? {
            match system::decode_item(&item, StoreRecord::max)? {
                record if item.key == stores.own_key => stores.own = record,
                record => stores.others.extend(record.map(|record| (item.key, record))),
            }
        }
        Ok(stores)
    }
}

/// Records that `holder` has synchronized with the cloud. With `is_replacement` it replaces the other stores of
/// `device`, whose pending effects become `unknown` unless they report an outcome. It also replaces the idle ones,
/// unless `now_ms` is from the device's wall clock.
pub fn record_store_sync(
    transaction: &mut dyn Transaction,
    (device, holder): (DeviceId, HolderId),
    (now_ms, is_cloud_time): (i64, bool),
    is_replacement: bool,
) -> Result<bool> {
    let stores = DeviceStores::load(transaction, device, holder)?;
    // A slow wall clock would make this store look idle. Every recorded sync precedes this one.
    let records = stores.own.iter().chain(stores.others.iter().map(|(_, other)| other));
    let now_ms = records.filter(|_| !is_cloud_time).map(|record| record.synced_at_ms).fold(now_ms, i64::max);
    let mut record = StoreRecord { synced_at_ms: now_ms, ..stores.own.unwrap_or_default() };
    if is_replacement {
        record.replacement_position = Some(transaction.get_knowledge()?.cursor.position);
        mark_effects_unknown(transaction, |id, commit| {
            id.device == device && commit.process.is_some_and(|process| process.holder != holder)
        })?;
    }
    let ended_keys =
        stores.others.iter().filter(|(_, other)| is_replacement || (is_cloud_time && !other.is_active(now_ms)));
    let ended_keys = Vec::from_iter(ended_keys.map(|(key, _)| key.clone()));
    ended_keys.iter().try_for_each(|key| system::delete_value(transaction, key))?;
    if !is_replacement && !ended_keys.is_empty() {
        let is_idle = |process: Process| ended_keys.contains(&format!("{}{}", build_prefix(device), process.holder));
        mark_effects_unknown(transaction, |id, commit| id.device == device && commit.process.is_some_and(is_idle))?;
    }
    let is_due = match stores.own {
        _ if is_replacement || !ended_keys.is_empty() => true,
        Some(own) => own.synced_at_ms.abs_diff(now_ms) > REFRESH_INTERVAL_MS,
        None if !stores.others.is_empty() => true,
        None => {
            // A store that announced itself earlier is in use, and may be offline by now.
            let keys = list_announced_keys(transaction, device)?;
            for key in keys.iter().filter(|key| **key != stores.own_key) {
                system::write_value(transaction, key, &record)?;
            }
            !keys.is_empty()
        }
    };
    if is_due {
        system::write_value(transaction, &stores.own_key, &record)?;
    }
    Ok(is_due)
}

/// Lowers to `cloud_ms` each sync time that another store of `device` took from a fast wall clock, so that this store can
/// become idle. `cloud_ms` must be a new reading of the authority's clock.
pub fn clamp_store_sync_times(
    transaction: &mut dyn Transaction,
    (device, holder): (DeviceId, HolderId),
    cloud_ms: i64,
) -> Result<bool> {
    let mut others = DeviceStores::load(transaction, device, holder)?.others;
    others.retain(|(_, other)| other.synced_at_ms > cloud_ms.saturating_add_unsigned(REFRESH_INTERVAL_MS));
    for (key, other) in &others {
        system::write_value(transaction, key, &StoreRecord { synced_at_ms: cloud_ms, ..*other })?;
    }
    Ok(!others.is_empty())
}

/// Reports whether `holder` has written its record since it last received it from the cloud.
pub fn has_pending_store_record(view: &mut dyn ItemView, device: DeviceId, holder: HolderId) -> Result<bool> {
    let item = view.get_item(&format!("{}{holder}", build_prefix(device)))?;
    Ok(item.versions.iter().any(|live| live.position.is_none()))
}

/// Reports whether a second holder of `device` has ever synchronized.
pub fn has_had_copies(view: &mut dyn ItemView, device: DeviceId) -> Result<bool> {
    Ok(!view.list_items(&build_prefix(device), None, 1)?.is_empty())
}

fn list_store_records(view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<StoreRecord>> {
    let items = view.list_items(&build_prefix(device), None, usize::MAX)?;
    items.iter().filter_map(|item| system::decode_item(item, StoreRecord::max).transpose()).collect()
}

/// Reports whether another store of `device` than `holder` may have an action that was submitted at `submitted_at_ms`.
/// `position` is that of its submission by `holder`, if it made it. A store that `holder` has replaced counts only if it has
/// synchronized since, which its record or a later submission shows.
pub(super) fn may_other_store_have_action(
    view: &mut dyn ItemView,
    (device, holder): (DeviceId, HolderId),
    position: Option<Position>,
    submitted_at_ms: Option<i64>,
) -> Result<bool> {
    let DeviceStores { own, others, .. } = DeviceStores::load(view, device, holder)?;
    let own = own.filter(|own| submitted_at_ms > Some(own.synced_at_ms));
    Ok(own.iter().chain(others.iter().map(|(_, other)| other)).any(|record| record.replacement_position >= position))
}

/// Reports whether `device` has several stores, all of which existed when the log ended at `position`.
pub fn have_stores_coexisted(view: &mut dyn ItemView, device: DeviceId, position: Position) -> Result<bool> {
    let records = list_store_records(view, device)?;
    Ok(records.len() > 1 && records.iter().all(|record| record.replacement_position < Some(position)))
}

/// Reports whether `device` may have an active store besides the sender of `submission`. A replaced store writes its record
/// when it downloads the replacement, so a single record is the sender's only if its cursor and its reads follow that.
pub(super) fn may_have_other_store(
    view: &mut dyn ItemView,
    device: DeviceId,
    submission: Option<&Submission>,
    now_ms: i64,
) -> Result<bool> {
    let mut records = list_store_records(view, device)?;
    if records.is_empty() {
        return Ok(!list_announced_keys(view, device)?.is_empty());
    }
    records.retain(|record| record.is_active(now_ms));
    let groups = submission.into_iter().flat_map(|submission| &submission.reads.groups);
    let read_position = groups.map(|(knowledge, _)| knowledge.cursor.position).min();
    // The reads may be from another device.
    let read_position = read_position.min(submission.map(|submission| submission.cursor.position));
    Ok(match records[..] {
        [] => false,
        [record] => record.replacement_position.is_none_or(|position| read_position <= Some(position)),
        _ => true,
    })
}

/// Reports whether `holder` has synchronized beside another store of `device`, and is neither replaced nor idle since.
pub(super) fn has_store_record(view: &mut dyn ItemView, device: DeviceId, holder: HolderId) -> Result<bool> {
    Ok(DeviceStores::load(view, device, holder)?.own.is_some())
}

/// Returns the end of the log at which `holder` replaced the other stores of `device`.
pub(super) fn find_replacement_position(
    view: &mut dyn ItemView,
    device: DeviceId,
    holder: HolderId,
) -> Result<Option<Position>> {
    Ok(DeviceStores::load(view, device, holder)?.own.and_then(|own| own.replacement_position))
}

/// Returns the ids of the sync waits that `holder` may return for `device`. The wait of an action needs the answer of each
/// coexisting store that is not idle, so each records its own, and the last one returns the id. Also returns whether it has
/// recorded an answer, which the current sync must upload.
pub fn answer_sync_waits(
    transaction: &mut dyn Transaction,
    device: DeviceId,
    holder: HolderId,
) -> Result<(Vec<i64>, bool)> {
    let waits = SyncWaits::load(transaction)?.list_waits_for(device);
    let Some(last_wait_id) = waits.iter().map(|(wait_id, _)| *wait_id).max() else { return Ok(Default::default()) };
    let stores = DeviceStores::load(transaction, device, holder)?;
    let outdated = stores.own.filter(|own| !stores.others.is_empty() && own.answered_wait_id < last_wait_id);
    if let Some(own) = outdated {
        system::write_value(transaction, &stores.own_key, &StoreRecord { answered_wait_id: last_wait_id, ..own })?;
    }
    // The id of a wait is at least the authority's clock at its start.
    let is_awaited = |other: &StoreRecord, wait_id: i64| other.answered_wait_id < wait_id && other.is_active(wait_id);
    let is_answered = |&(wait_id, is_action): &(i64, bool)| {
        !is_action || !stores.others.iter().any(|(_, other)| is_awaited(other, wait_id))
    };
    Ok((waits.into_iter().filter(is_answered).map(|(wait_id, _)| wait_id).collect(), outdated.is_some()))
}

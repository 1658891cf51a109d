//! The stored membership records, and how versions that a cloud restore made concurrent merge.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Position, Principal, Result, Role,
    system::{self, SystemKey},
    view::ItemView,
};

pub(crate) const HOUSEHOLD_KEY: &str = SystemKey::Household.get_key();
const DEVICE_PREFIX: &str = SystemKey::Device.get_prefix();
const INVITE_PREFIX: &str = SystemKey::Invite.get_prefix();

/// A SHA-256 hash.
pub type Digest = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HouseholdRecord {
    pub name: String,
    /// The operator's own identifier of the household.
    pub external_id: Option<String>,
    /// An IANA time zone name. Budget periods follow it.
    pub time_zone: String,
    pub created_at_ms: i64,
}

impl system::SystemValue for HouseholdRecord {}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteRecord {
    pub secret_hash: Digest,
    pub member: String,
    pub role: Role,
    pub expires_at_ms: i64,
    pub redeemed_by: Option<DeviceId>,
}

impl system::SystemValue for InviteRecord {}

/// An enrolled device. The record outlives removal, because the device's certificate does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRecord {
    pub device: DeviceId,
    pub name: String,
    pub member: String,
    pub role: Role,
    /// The hash of the public key with which the device enrolled.
    pub key_hash: Digest,
    pub enrolled_at_ms: i64,
    pub removed_at_ms: Option<i64>,
}

impl system::SystemValue for DeviceRecord {}

impl DeviceRecord {
    pub const KEY_PREFIX: &str = DEVICE_PREFIX;

    pub fn is_removed(&self) -> bool {
        self.removed_at_ms.is_some()
    }

    /// Reports whether the record is of a [signed-in member](super::sign_in).
    pub fn is_sign_in(&self) -> bool {
        self.device.is_sign_in_of(&self.member)
    }

    pub fn get_principal(&self) -> Principal {
        Principal { device: self.device, member: self.member.clone(), role: self.role }
    }
}

pub fn get_household(view: &mut (impl ItemView + ?Sized)) -> Result<Option<HouseholdRecord>> {
    system::read_value(view, HOUSEHOLD_KEY, |left: HouseholdRecord, right| {
        std::cmp::min_by_key(left, right, |record| record.created_at_ms)
    })
}

pub fn get_device(view: &mut (impl ItemView + ?Sized), device: DeviceId) -> Result<Option<DeviceRecord>> {
    system::read_value(view, &build_device_key(device), merge_devices)
}

/// Reports whether `view` has writes after `position` that precede the enrollment of `device`.
pub fn precedes_enrollment(view: &mut (impl ItemView + ?Sized), device: DeviceId, position: Position) -> Result<bool> {
    if position >= view.get_knowledge()?.cursor.position {
        return Ok(false);
    }
    let versions = view.get_item(&build_device_key(device))?.versions;
    if versions.is_empty() {
        return Ok(!view.list_items(DEVICE_PREFIX, None, 1)?.is_empty());
    }
    Ok(versions.iter().all(|live| live.position.is_none_or(|enrollment| enrollment > position)))
}

/// Returns every device that has enrolled, removed ones included, in id order.
pub fn list_devices(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<DeviceRecord>> {
    let mut records = list_devices_and_sign_ins(view)?;
    records.retain(|record| !record.is_sign_in());
    Ok(records)
}

/// Returns every author of writes and actions but the cloud service.
pub fn list_devices_and_sign_ins(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<DeviceRecord>> {
    list_records(view, DEVICE_PREFIX, merge_devices)
}

/// Returns the cloud service and the sign-ins.
pub fn list_storeless_authors(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<DeviceId>> {
    let sign_ins = list_devices_and_sign_ins(view)?.into_iter().filter(DeviceRecord::is_sign_in);
    Ok(sign_ins.map(|record| record.device).chain([DeviceId::CLOUD]).collect())
}

/// Returns the removed devices and sign-ins. Called when an authority starts and after each membership request.
pub fn list_removed_devices(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<DeviceId>> {
    Ok(list_devices_and_sign_ins(view)?
        .into_iter()
        .filter(DeviceRecord::is_removed)
        .map(|record| record.device)
        .collect())
}

/// Returns the removed devices whose record was written after `position`.
pub fn list_devices_removed_after(view: &mut dyn ItemView, position: Position) -> Result<Vec<DeviceId>> {
    let mut devices = Vec::new();
    for device in list_removed_devices(view)? {
        if view.get_item(&build_device_key(device))?.versions.iter().any(|live| live.position > Some(position)) {
            devices.push(device);
        }
    }
    Ok(devices)
}

/// Returns the stored invites. An expired one stays until the next invite is created.
pub fn list_invites(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<InviteRecord>> {
    list_records(view, INVITE_PREFIX, merge_invites)
}

pub(crate) fn get_invite(view: &mut (impl ItemView + ?Sized), secret_hash: &Digest) -> Result<Option<InviteRecord>> {
    system::read_value(view, &build_invite_key(secret_hash), merge_invites)
}

pub(crate) fn build_device_key(device: DeviceId) -> String {
    format!("{DEVICE_PREFIX}{device}")
}

pub(crate) fn build_invite_key(secret_hash: &Digest) -> String {
    secret_hash.iter().fold(INVITE_PREFIX.to_owned(), |mut key, byte| {
        write!(key, "{byte:02x}").expect("writing to a string cannot fail");
        key
    })
}

/// A removal wins, and an enrollment replaces the identity in a placeholder.
pub(crate) fn merge_devices(left: DeviceRecord, right: DeviceRecord) -> DeviceRecord {
    let (winner, other) = if left.is_removed() { (left, right) } else { (right, left) };
    match winner.is_placeholder() && !other.is_placeholder() {
        true => DeviceRecord { removed_at_ms: winner.removed_at_ms, ..other },
        false => winner,
    }
}

/// A redemption wins.
fn merge_invites(left: InviteRecord, right: InviteRecord) -> InviteRecord {
    if left.redeemed_by.is_some() { left } else { right }
}

fn list_records<T: system::SystemValue>(
    view: &mut (impl ItemView + ?Sized),
    prefix: &str,
    merge: fn(T, T) -> T,
) -> Result<Vec<T>> {
    let items = view.list_items(prefix, None, usize::MAX)?;
    items.iter().filter_map(|item| system::decode_item(item, merge).transpose()).collect()
}

/// Returns the position of the removal of `device`, which is the last write of its record.
pub(crate) fn find_removal_position(view: &mut dyn ItemView, device: DeviceId) -> Result<Option<crate::Position>> {
    if !get_device(view, device)?.is_some_and(|record| record.is_removed()) {
        return Ok(None);
    }
    Ok(view.get_versions(&build_device_key(device))?.versions.iter().filter_map(|live| live.position).max())
}

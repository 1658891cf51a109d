//! The household record, invites and the device list, as system items.
//!
//! Only the authority writes them. Every request is idempotent, so a caller that lost a reply
//! sends the same request again.

pub mod directory;
pub(crate) mod records;
pub mod sign_in;
pub mod sync_time;
pub mod synced_position;
mod unlisted;

use serde::{Deserialize, Serialize};

use self::records::build_device_key;
pub(crate) use self::records::find_removal_position;
pub use self::records::{
    DeviceRecord, Digest, HouseholdRecord, InviteRecord, get_device, get_household, list_devices,
    list_devices_and_sign_ins, list_devices_removed_after, list_invites, list_removed_devices, list_storeless_authors,
    precedes_enrollment,
};
use crate::{DeviceId, Error, HouseholdId, Result, Role, item::Item, model, system, view::ItemView};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Operator only. Changes nothing if the household exists. `setup` (the first policy and
    /// budgets) applies atomically with the creation. The caller has validated `time_zone`.
    CreateHousehold { name: String, external_id: Option<String>, time_zone: String, setup: Vec<model::Request> },
    /// Owner only, or a signed-in member for itself.
    CreateInvite { secret_hash: Digest, member: String, role: Role, lifetime_ms: i64 },
    /// Operator only. Redeems an invite. A retry with the same `key_hash` returns the same device, also after
    /// the invite has expired, or with another invite for the same member and role.
    Enroll { secret_hash: Digest, device: DeviceId, name: String, key_hash: Digest },
    /// Owner only.
    RemoveDevice { device: DeviceId },
    /// Operator only. Fails if the device was removed. A restored cloud may not list the device yet.
    CheckRenewal { device: DeviceId },
    /// Operator only. Returns what a joining device must obey before its first sync.
    GetPolicy,
    /// Operator only, on a [`directory`].
    ReserveExternalId { external_id: String, candidate: HouseholdId },
    /// Operator only, on a [`directory`].
    ReleaseExternalId { external_id: String, household: HouseholdId },
    /// Operator only, on a [`directory`]. The response is `Done` if the directory does not have the id.
    FindExternalId { external_id: String },
    /// Operator only, on a [`directory`]. Returns the next ids in order, and none at the end.
    ListExternalIds { after_id: Option<String> },
    /// Operator only. As `CreateInvite`, unless the household has another invite, or has ever had a member.
    CreateFirstInvite { secret_hash: Digest, member: String, role: Role, lifetime_ms: i64 },
    /// Operator only. Changes nothing, and fails if `CreateHousehold` would be refused for lack of disk space.
    CheckCreation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Household {
        record: HouseholdRecord,
        is_new: bool,
    },
    Invite(InviteRecord),
    Device(DeviceRecord),
    /// `record` is `None` for a device that the household does not list. `now_ms` is cluster time.
    Renewal {
        record: Option<DeviceRecord>,
        now_ms: i64,
    },
    /// The value of the policy's system item.
    Policy(Option<Vec<u8>>),
    HouseholdId(HouseholdId),
    Done,
    ExternalIds(Vec<(String, HouseholdId)>),
}

/// Returns the item that holds the record of `device`. It omits a placeholder that is no removal, whose position and
/// version say nothing about a reported one.
pub fn get_device_item(view: &mut (impl ItemView + ?Sized), device: DeviceId) -> Result<Item> {
    let mut item = view.get_item(&build_device_key(device))?;
    let is_omitted = |record: DeviceRecord| record.is_placeholder() && !record.is_removed();
    item.versions
        .retain(|live| !live.value.as_ref().is_some_and(|value| system::decode_value(value).is_ok_and(is_omitted)));
    Ok(item)
}

/// The refusal of a removed device's renewal. Its text is part of the enrollment protocol, whose refusals are text.
pub fn build_removal_error(device: DeviceId) -> Error {
    Error::PermissionDenied(format!("device {device} was removed from the household"))
}

/// As [`build_removal_error`], for any request to a deleted household.
pub fn build_deletion_error(household: HouseholdId) -> Error {
    Error::NotFound(format!("household {household}, which was deleted"))
}

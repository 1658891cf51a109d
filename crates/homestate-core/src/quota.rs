//! A household's storage quota, which bounds the keys and values of its live writes.
//!
//! Devices and the cloud service are refused at the quota. An offline device cannot know the total, so the authority
//! has higher [`Limit`]s.

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Error, Principal, Result, Role,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

pub const DEFAULT_QUOTA_BYTES: u64 = 1 << 30;
pub const MIN_QUOTA_BYTES: u64 = 1 << 20;
pub const QUOTA_KEY: &str = SystemKey::Quota.get_key();

/// The usage at which a kind of write is refused. Each leaves room for the next, which is more important.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    /// Puts that are not saved yet.
    NewPut,
    /// The request ids of writes, which nothing frees.
    RequestId,
    /// The puts of uploads and of the gate, and the actions that a device decides.
    SavedPut,
    /// The system items of a request: records, payloads, results and invites.
    Request,
    /// Everything in an upload, deletes and system items included.
    Upload,
    /// One device's reupload after a restore, which is stored beside the whole restored log.
    Reupload,
}

impl Limit {
    pub fn get_bytes(self, quota_bytes: u64) -> u64 {
        let eighth_count = match self {
            Self::NewPut => 8,
            Self::RequestId => 12,
            Self::SavedPut => 16,
            Self::Request => 17,
            Self::Upload => 18,
            Self::Reupload => 40,
        };
        (u128::from(quota_bytes) * eighth_count / 8).try_into().unwrap_or(u64::MAX)
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredQuota {
    pub set_at_ms: i64,
    quota_bytes: u64,
}

impl SystemValue for StoredQuota {}

pub fn get_quota_bytes(view: &mut (impl ItemView + ?Sized)) -> Result<u64> {
    let select_latest = |left, right| std::cmp::max_by_key(left, right, |stored: &StoredQuota| stored.set_at_ms);
    Ok(system::read_value(view, QUOTA_KEY, select_latest)?.map_or(DEFAULT_QUOTA_BYTES, |stored| stored.quota_bytes))
}

pub fn set_quota(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    now_ms: i64,
    quota_bytes: u64,
) -> Result<()> {
    if (principal.device, principal.role) != (DeviceId::CLOUD, Role::Owner) {
        return Err(Error::PermissionDenied("only the operator may set the quota".to_owned()));
    }
    if quota_bytes < MIN_QUOTA_BYTES {
        return Err(Error::InvalidInput(format!("quota_bytes is {quota_bytes}; the minimum is {MIN_QUOTA_BYTES}")));
    }
    crate::restore::LastChange::record_change(transaction, QUOTA_KEY, now_ms)?;
    system::write_value(transaction, QUOTA_KEY, &StoredQuota { set_at_ms: now_ms, quota_bytes })
}

/// Returns the error of a write that was not saved.
pub fn build_quota_error(used_bytes: u64, quota_bytes: u64) -> Error {
    Error::QuotaExceeded(format!(
        "the household's storage quota of {quota_bytes} bytes has no room for this write ({used_bytes} bytes are in \
         use, including request ids and action records, which no delete frees), so nothing was saved; delete items, or \
         ask the operator to raise the quota"
    ))
}

/// As [`build_quota_error`], for a write that would fit without its request id.
pub fn build_request_id_error(used_bytes: u64, quota_bytes: u64) -> Error {
    Error::QuotaExceeded(format!(
        "the household's storage quota of {quota_bytes} bytes has no room for this write's request_id ({used_bytes} bytes \
         are in use), so nothing was saved; each request_id is stored permanently and no delete frees it, so ask the \
         operator to raise the quota, or write without a request_id"
    ))
}

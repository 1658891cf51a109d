//! A household's storage quota, which bounds the keys and values of its live writes.
//!
//! Devices and the cloud service are refused at the quota. An offline device cannot know the total, so the authority
//! accepts uploads and actions up to [`AUTHORITY_QUOTA_FACTOR`] times it.

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Error, Result, Role,
    request::Context,
    system::{self, SystemValue},
    view::ItemView,
};

pub const DEFAULT_QUOTA_BYTES: u64 = 1 << 30;
pub const MIN_QUOTA_BYTES: u64 = 1 << 20;
pub const AUTHORITY_QUOTA_FACTOR: u64 = 2;
const QUOTA_KEY: &str = "\0quota";

#[derive(Serialize, Deserialize)]
struct StoredQuota {
    set_at_ms: i64,
    quota_bytes: u64,
}

impl SystemValue for StoredQuota {}

pub fn get_quota_bytes(view: &mut (impl ItemView + ?Sized)) -> Result<u64> {
    let select_latest = |left, right| std::cmp::max_by_key(left, right, |stored: &StoredQuota| stored.set_at_ms);
    Ok(system::read_value(view, QUOTA_KEY, select_latest)?.map_or(DEFAULT_QUOTA_BYTES, |stored| stored.quota_bytes))
}

pub(crate) fn set_quota(context: &mut Context<'_>, quota_bytes: u64) -> Result<()> {
    if (context.principal.device, context.principal.role) != (DeviceId::CLOUD, Role::Owner) {
        return Err(Error::PermissionDenied("only the operator may set the quota".to_owned()));
    }
    if quota_bytes < MIN_QUOTA_BYTES {
        return Err(Error::InvalidInput(format!("quota_bytes is {quota_bytes}; the minimum is {MIN_QUOTA_BYTES}")));
    }
    system::write_value(context.transaction, QUOTA_KEY, &StoredQuota { set_at_ms: context.now_ms, quota_bytes })
}

/// Returns the error of a write that was not saved.
pub fn build_quota_error(used_bytes: u64, quota_bytes: u64) -> Error {
    Error::QuotaExceeded(format!(
        "the household's storage quota of {quota_bytes} bytes has no room for this write ({used_bytes} bytes are in \
         use), so nothing was saved; delete items, or ask the operator to raise the quota"
    ))
}

//! Refuses a put that would take this replica's copy of the household past its quota.

use homestate_core::{
    Version,
    contract::{Report, WriteId},
    item::PreparedWrite,
    quota::{self, Limit},
    view::ItemView,
};

use super::StoreTransaction;
use crate::Result;

/// Only a leaf has this document: the bytes of the household's items that it lacked at its last sync with the cloud.
const OMITTED_BYTES_DOCUMENT: &str = "leaf/omitted-bytes";

/// Call it when a leaf has the log in which the household uses `used_bytes`.
pub(crate) fn record_household_usage(transaction: &mut StoreTransaction<'_>, used_bytes: u64) -> Result<()> {
    transaction.flush_index()?;
    let omitted_bytes = used_bytes.saturating_sub(transaction.state.get_used_bytes());
    if omitted_bytes == read_omitted_bytes(transaction)? {
        return Ok(());
    }
    transaction.write_document(OMITTED_BYTES_DOCUMENT, &omitted_bytes)
}

/// Returns the bytes that count against the quota. A leaf adds those of the items that it lacks.
pub(crate) fn count_used_bytes(transaction: &StoreTransaction<'_>) -> Result<u64> {
    Ok(read_omitted_bytes(transaction)? + transaction.state.get_used_bytes())
}

fn read_omitted_bytes(transaction: &StoreTransaction<'_>) -> Result<u64> {
    if !transaction.store.is_leaf {
        return Ok(0);
    }
    Ok(transaction.read_document(OMITTED_BYTES_DOCUMENT)?.unwrap_or(0))
}

/// Fails if `writes` add more than they supersede, and the quota has no room for the difference.
pub(crate) fn check_quota(transaction: &mut StoreTransaction<'_>, writes: &[PreparedWrite]) -> Result<()> {
    let count_put_bytes = |write: &PreparedWrite| Some((write.key.len() + write.value.as_ref()?.len()) as u64);
    let put_bytes: u64 = writes.iter().filter_map(count_put_bytes).sum();
    if put_bytes == 0 {
        return Ok(());
    }
    let quota_bytes = quota::get_quota_bytes(transaction)?;
    let limit_bytes = get_limit_bytes(transaction, Limit::NewPut, quota_bytes);
    let omitted_bytes = read_omitted_bytes(transaction)?;
    if omitted_bytes + transaction.state.get_used_bytes() + transaction.get_buffered_bytes() + put_bytes <= limit_bytes
    {
        return Ok(());
    }
    transaction.flush_index()?;
    let mut freed_bytes = 0;
    for write in writes {
        let row = transaction.read_index_row(&write.key)?;
        let entries = row.iter_visible(transaction.state.head.position);
        let superseded = entries.filter(|entry| write.basis.supersedes.contains(&entry.version));
        freed_bytes += superseded.map(|entry| entry.get_raw_bytes(&write.key)).sum::<u64>();
    }
    let used_bytes = omitted_bytes + transaction.state.get_used_bytes();
    if put_bytes > freed_bytes && used_bytes + put_bytes - freed_bytes > limit_bytes {
        return Err(quota::build_quota_error(used_bytes, quota_bytes).into());
    }
    Ok(())
}

impl StoreTransaction<'_> {
    /// Calls `save` unless this device has saved `id`. `writes` has each stored key that it writes, and whether that is a put.
    /// The request id counts against the quota, unless the writes only delete, and remove a value.
    #[doc(hidden)]
    pub fn save_once<'k>(
        &mut self,
        id: &WriteId,
        writes: impl Iterator<Item = (&'k str, bool)> + Clone,
        save: impl FnOnce(&mut Self) -> Result<Vec<Version>>,
    ) -> Result<Vec<Version>> {
        let (device, quota_bytes) = (self.get_store().get_principal().device, quota::get_quota_bytes(self)?);
        let limit_bytes = get_limit_bytes(self, Limit::RequestId, quota_bytes);
        if count_used_bytes(self)? + self.get_buffered_bytes() <= limit_bytes {
            return id.save_once(self, device, save);
        }
        let mut is_exempt = false;
        if writes.clone().all(|(_, is_put)| !is_put) {
            for (key, _) in writes {
                is_exempt = is_exempt || !self.get_item_versions(key)?.is_absent();
            }
        }
        self.flush_index()?;
        let used_bytes = count_used_bytes(self)?;
        let versions = id.save_once(self, device, save)?;
        self.flush_index()?;
        if !is_exempt && count_used_bytes(self)? > used_bytes.max(limit_bytes) {
            return Err(quota::build_request_id_error(used_bytes, quota_bytes).into());
        }
        Ok(versions)
    }
}

/// Fails if there is no room for the record of an action that this device decides. Its upload would have to wait,
/// and every later delete with it.
pub(crate) fn check_record_quota(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    let used_bytes = count_used_bytes(transaction)?;
    let quota_bytes = quota::get_quota_bytes(transaction)?;
    if used_bytes > get_limit_bytes(transaction, Limit::SavedPut, quota_bytes) {
        return Err(quota::build_quota_error(used_bytes, quota_bytes).into());
    }
    Ok(())
}

pub(crate) fn check_report_quota(transaction: &mut StoreTransaction<'_>, report: &Report) -> Result<()> {
    let (device, mut writes) = (transaction.get_store().get_principal().device, Vec::new());
    for write in &report.writes {
        let basis = transaction.get_item(&write.key)?.get_blind_basis(device, 0);
        writes.push(PreparedWrite { key: write.key.clone(), value: write.value.clone(), basis });
    }
    check_quota(transaction, &writes)?;
    if report.result.is_some() { check_record_quota(transaction) } else { Ok(()) }
}

/// Until a staged catch-up is visible, the index may list each item twice.
fn get_limit_bytes(transaction: &StoreTransaction<'_>, limit: Limit, quota_bytes: u64) -> u64 {
    limit.get_bytes(quota_bytes).saturating_mul(if transaction.state.staged.is_some() { 2 } else { 1 })
}

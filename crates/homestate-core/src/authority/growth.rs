//! Bounds the growth of a household by its [quota](crate::quota) and by the free space on its replicas' disks.
//!
//! Only user puts are refused. Deletes, system items and a restore's uploads always pass.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Authority, round::Evaluator};
use crate::{
    Error, Result, Version,
    batch::{Batch, Operation},
    contract,
    item::PreparedWrite,
    quota::{self, AUTHORITY_QUOTA_FACTOR},
    request::Context,
    sync::get_seen,
    system::is_system_key,
};

/// What the current round may add.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Growth {
    /// See [`Authority::set_disk_allowance`].
    pub disk_allowance_bytes: Option<u64>,
    /// Accepted in this round, so not yet counted by the log.
    accepted_bytes: u64,
}

/// Why puts do not fit.
struct Shortage {
    /// They are accepted if their transaction or batch supersedes this much.
    missing_bytes: u64,
    /// The used bytes and the quota, or `None` if the disks are short.
    usage: Option<(u64, u64)>,
}

const DISK_CAUSE: &str = "the cloud is short of disk space";

impl Shortage {
    fn build_request_error(&self) -> Error {
        match self.usage {
            Some((used_bytes, quota_bytes)) => quota::build_quota_error(used_bytes, quota_bytes),
            None => Error::QuotaExceeded(format!("{DISK_CAUSE}, so nothing was saved")),
        }
    }

    fn build_upload_error(&self) -> Error {
        let cause = self.usage.map_or(DISK_CAUSE.to_owned(), |(used_bytes, quota_bytes)| {
            format!(
                "they would take the household ({used_bytes} bytes) past {AUTHORITY_QUOTA_FACTOR} times its storage \
                 quota of {quota_bytes} bytes; delete items on another device, or ask the operator to raise the quota"
            )
        });
        Error::QuotaExceeded(format!("the unsent writes stay on this device and its actions are held, because {cause}"))
    }
}

impl Authority {
    /// Sets how many bytes of puts the next round may add while disk space is short. `None` is no limit.
    pub fn set_disk_allowance(&mut self, allowance_bytes: Option<u64>) {
        self.growth.disk_allowance_bytes = allowance_bytes;
    }
}

fn count_put_bytes(writes: &[PreparedWrite]) -> u64 {
    writes.iter().filter_map(|write| Some((write.key.len() + write.value.as_ref()?.len()) as u64)).sum()
}

/// Runs `step`, and fails with `refusal` if it writes. So a retry of what is already stored is still answered.
pub(super) fn run_unless_refused<T>(
    context: &mut Context<'_>,
    refusal: Option<Error>,
    step: impl FnOnce(&mut Context<'_>) -> Result<T>,
) -> Result<T> {
    let Some(error) = refusal else { return step(context) };
    let head = context.transaction.get_knowledge()?.cursor;
    let value = step(context)?;
    if context.transaction.get_knowledge()?.cursor == head { Ok(value) } else { Err(error) }
}

impl Evaluator<'_> {
    /// Returns why the writes of `batch` must wait on their device.
    pub fn find_upload_refusal(&mut self, batch: &Batch) -> Result<Option<Error>> {
        // The hold after a restore ends only when every backlog is in.
        if self.household.restore.is_held() {
            return Ok(None);
        }
        let raw_bytes = batch.keys.get_encoded_bytes() as u64 + u64::from(batch.values.get_raw_length());
        if self.reserve_bytes(raw_bytes, AUTHORITY_QUOTA_FACTOR)?.is_none() {
            return Ok(None);
        }
        let seen = get_seen(&mut self.overlay, &batch.versions.iter_last_versions().collect())?;
        let (mut live_puts, mut superseding) = (FxHashMap::default(), Vec::new());
        for entry in batch.iter_entries() {
            let mut header = entry.header;
            if seen.contains(header.version) || is_system_key(header.key) {
                continue;
            }
            header.supersedes.retain(|version| live_puts.remove(version).is_none());
            if header.operation == Operation::Put {
                live_puts.insert(header.version, (header.key.len() + entry.value_range.len()) as u64);
            }
            superseding.push((header.key, header.supersedes));
        }
        let superseding = superseding.iter().map(|(key, versions)| (*key, &versions[..]));
        let shortage = self.find_shortage(live_puts.values().sum(), AUTHORITY_QUOTA_FACTOR, superseding)?;
        Ok(shortage.map(|shortage| shortage.build_upload_error()))
    }

    /// Returns why a transaction of the cloud service must not be saved.
    pub fn find_write_refusal(&mut self, writes: &[PreparedWrite]) -> Result<Option<Error>> {
        let superseding = writes.iter().map(|write| (write.key.as_str(), &write.basis.supersedes[..]));
        Ok(self.find_shortage(count_put_bytes(writes), 1, superseding)?.map(|shortage| shortage.build_request_error()))
    }

    /// Returns why the gate must not decide or hold the action that `request` submits.
    pub fn find_action_refusal(&mut self, request: &contract::Request) -> Result<Option<Error>> {
        let put_bytes = match request {
            contract::Request::Submit { submission, .. } => count_put_bytes(&submission.writes),
            contract::Request::SubmitAction(action) => action
                .writes
                .iter()
                .filter_map(|write| Some((write.key.len() + write.value.as_ref()?.len()) as u64))
                .sum(),
            _ => 0,
        };
        Ok(self.reserve_bytes(put_bytes, AUTHORITY_QUOTA_FACTOR)?.map(|shortage| shortage.build_request_error()))
    }

    /// As [`Self::reserve_bytes`], for puts that come with writes which supersede these versions of these keys.
    fn find_shortage<'k>(
        &mut self,
        put_bytes: u64,
        quota_factor: u64,
        superseding: impl Iterator<Item = (&'k str, &'k [Version])>,
    ) -> Result<Option<Shortage>> {
        let Some(shortage) = self.reserve_bytes(put_bytes, quota_factor)? else { return Ok(None) };
        let (mut freed_versions, mut freed_bytes) = (FxHashSet::default(), 0);
        for (key, versions) in superseding.filter(|(_, versions)| !versions.is_empty()) {
            for (version, value) in self.overlay.find_superseded_values(key, versions)? {
                freed_bytes += if freed_versions.insert(version) { (key.len() + value.len()) as u64 } else { 0 };
            }
            if freed_bytes >= shortage.missing_bytes {
                self.growth.accepted_bytes += put_bytes;
                return Ok(None);
            }
        }
        Ok(Some(shortage))
    }

    /// Counts `put_bytes` as accepted if they fit the disks and `quota_factor` times the quota.
    fn reserve_bytes(&mut self, put_bytes: u64, quota_factor: u64) -> Result<Option<Shortage>> {
        if put_bytes == 0 {
            return Ok(None);
        }
        let round_bytes = self.growth.accepted_bytes + put_bytes;
        if self.growth.disk_allowance_bytes.is_some_and(|allowance_bytes| round_bytes > allowance_bytes) {
            // An overwrite takes space until it is compacted, so only what at least halves its items passes.
            return Ok(Some(Shortage { missing_bytes: 2 * put_bytes, usage: None }));
        }
        let quota_bytes = quota::get_quota_bytes(self.overlay.log)?;
        let limit_bytes = quota_bytes.saturating_mul(quota_factor);
        let used_bytes = self.overlay.log.count_live_bytes(limit_bytes.saturating_sub(round_bytes))?;
        match (used_bytes + round_bytes).saturating_sub(limit_bytes).min(put_bytes) {
            0 => {
                self.growth.accepted_bytes = round_bytes;
                Ok(None)
            }
            missing_bytes => Ok(Some(Shortage { missing_bytes, usage: Some((used_bytes, quota_bytes)) })),
        }
    }
}

//! Bounds the growth of a household by its [quota](homestate_core::quota) and by the free space on its replicas' disks.
//!
//! Writes that supersede as much as they add always pass, so deletes do. Otherwise user puts stop first, and system
//! items at a higher [`Limit`]. Only requests that end something, or replace an item of bounded size, are exempt. So is the
//! request id of a delete that removes a value.

use homestate_core::{
    Error, Position, Result, Version,
    batch::{Batch, Operation, WriteHeader},
    contract::{self, ACTION_PREFIX},
    limits::WRITE_OVERHEAD_BYTES,
    quota::{self, Limit},
    sync::get_seen,
    system::{SystemKey, is_system_key},
};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{Authority, overlay::Overlay, round::Evaluator};

/// The last part of a household's disk allowance, which only deletes and system items may use.
pub const SYSTEM_ALLOWANCE_BYTES: u64 = 1 << 20;
const DISK_CAUSE: &str = "the cloud is short of disk space";

/// What the rounds may add.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct QuotaEnforcer {
    /// See [`Authority::set_disk_allowance`].
    pub disk_allowance_bytes: Option<u64>,
    /// As of the start of the round. It spares a household that has room every lookup.
    usage: Option<Usage>,
}

#[derive(Clone, Copy, Debug)]
struct Usage {
    /// It may include superseded writes.
    used_bytes: u64,
    quota_bytes: u64,
}

/// Which writes of a request must fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Restriction {
    None,
    /// All, and the user puts within this limit.
    Puts(Limit),
    /// As `Puts`, if the request adds an action's record. So a held or committed action can always end.
    NewAction,
    /// The disks must have room for another household's files.
    NewHousehold,
}

impl Restriction {
    pub fn for_request(request: &contract::Request) -> Self {
        use contract::Request::{CancelSubmission, Refund, Report, Submit, SubmitAction, SubmitGroup};
        match request {
            Submit { .. } | SubmitAction(_) | SubmitGroup(_) | CancelSubmission { .. } => Self::NewAction,
            Report { .. } | Refund { .. } => Self::Puts(Limit::SavedPut),
            _ => Self::None,
        }
    }
}

/// Why writes do not fit.
struct Shortage {
    /// They are accepted if they supersede this much.
    missing_bytes: u64,
    /// `None` if the disks are short.
    usage: Option<Usage>,
    limit: Limit,
}

impl Shortage {
    fn build_request_error(&self) -> Error {
        match self.usage {
            Some(Usage { used_bytes, quota_bytes }) if self.limit == Limit::RequestId => {
                quota::build_request_id_error(used_bytes, quota_bytes)
            }
            Some(Usage { used_bytes, quota_bytes }) => quota::build_quota_error(used_bytes, quota_bytes),
            None => Error::QuotaExceeded(format!("{DISK_CAUSE}, so nothing was saved")),
        }
    }

    fn build_upload_error(&self) -> Error {
        let cause = self.usage.map_or(DISK_CAUSE.to_owned(), |Usage { used_bytes, quota_bytes }| {
            format!(
                "they would take the household ({used_bytes} bytes) past 2 times its storage quota of {quota_bytes} \
                 bytes; delete items on another device, or ask the operator to raise the quota"
            )
        });
        Error::QuotaExceeded(format!("the unsent writes stay on this device and its actions are held, because {cause}"))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteKind {
    UserPut,
    Receipt,
    Other,
}

/// The net effect of a batch or of a request's transaction.
#[derive(Default)]
struct Change {
    /// The size of each write that stays live.
    live_writes: FxHashMap<Version, (u64, WriteKind)>,
    /// The earlier versions that the writes supersede.
    superseded: Vec<(String, SmallVec<[Version; 2]>)>,
}

impl Change {
    fn add_write(&mut self, header: &WriteHeader<'_>, value_length: usize) {
        let is_earlier = |version: &Version| self.live_writes.remove(version).is_none();
        let earlier: SmallVec<_> = header.supersedes.iter().copied().filter(is_earlier).collect();
        self.superseded.extend((!earlier.is_empty()).then(|| (header.key.to_owned(), earlier)));
        if header.operation != Operation::Retire {
            let kind = match header.operation {
                Operation::Put if !is_system_key(header.key) => WriteKind::UserPut,
                Operation::Put if header.key.starts_with(SystemKey::Receipt.get_prefix()) => WriteKind::Receipt,
                _ => WriteKind::Other,
            };
            self.live_writes.insert(header.version, ((header.key.len() + value_length) as u64, kind));
        }
    }

    fn iter_write_bytes(&self, kind: WriteKind) -> impl Iterator<Item = u64> {
        self.live_writes.values().filter(move |write| write.1 == kind).map(|write| write.0)
    }

    /// Reports whether the change has no user put, and deletes a value of the committed log for each of its receipts.
    fn has_only_delete_receipts(&self, overlay: &mut Overlay<'_>) -> Result<bool> {
        let (receipt_count, mut deleted_keys) =
            (self.iter_write_bytes(WriteKind::Receipt).count(), FxHashSet::default());
        if receipt_count == 0 || self.iter_write_bytes(WriteKind::UserPut).next().is_some() {
            return Ok(false);
        }
        for (key, versions) in self.superseded.iter().filter(|(key, _)| !is_system_key(key)) {
            let live_versions = overlay.log.get_versions(key)?.versions;
            if live_versions.iter().any(|live| live.value.is_some() && versions.contains(&live.version))
                && deleted_keys.insert(key)
                && deleted_keys.len() == receipt_count
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reports whether the writes supersede `required_bytes` of the committed log.
    fn frees_bytes(&self, overlay: &mut Overlay<'_>, required_bytes: u64) -> Result<bool> {
        let (mut freed_versions, mut freed_bytes) = (FxHashSet::default(), 0);
        for (key, versions) in &self.superseded {
            for live in overlay.log.get_versions(key)?.versions {
                if versions.contains(&live.version) && freed_versions.insert(live.version) {
                    freed_bytes += (key.len() + overlay.load_value(key, &live)?.map_or(0, |value| value.len())) as u64;
                }
            }
            if freed_bytes >= required_bytes {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns at least what any log counts for the write.
pub(super) fn count_write_bytes(key: &str, value_length: usize) -> u64 {
    (key.len() + value_length + WRITE_OVERHEAD_BYTES) as u64
}

/// Returns at least the sum of [`count_write_bytes`].
pub(super) fn count_raw_bytes(batch: &Batch) -> u64 {
    let overhead_bytes = batch.keys.get_encoded_bytes() + batch.get_write_count() * WRITE_OVERHEAD_BYTES;
    overhead_bytes as u64 + u64::from(batch.values.get_raw_length())
}

impl Authority {
    /// Sets how many bytes the next round may add while disk space is short, [`SYSTEM_ALLOWANCE_BYTES`] included. `None`
    /// is no limit.
    pub fn set_disk_allowance(&mut self, allowance_bytes: Option<u64>) {
        self.quota_enforcer.disk_allowance_bytes = allowance_bytes;
    }
}

impl QuotaEnforcer {
    /// Call it when the quota may have changed, or the log has grown without [`Self::record_round`].
    pub fn forget_usage(&mut self) {
        self.usage = None;
    }

    /// Call it after the round's last write.
    pub fn record_round(&mut self, overlay: &Overlay<'_>) {
        self.usage.iter_mut().for_each(|usage| usage.used_bytes += overlay.count_raw_bytes());
    }

    /// Returns the quota if the last check has found that half of it may be in use.
    pub fn find_half_used_quota_bytes(&self) -> Option<u64> {
        self.usage.filter(|usage| usage.used_bytes >= usage.quota_bytes / 2).map(|usage| usage.quota_bytes)
    }

    /// Reports whether `added_bytes` fit `limit` after the round's writes.
    pub fn has_capacity(&mut self, overlay: &mut Overlay<'_>, added_bytes: u64, limit: Limit) -> Result<bool> {
        let round_bytes = overlay.count_raw_bytes() + added_bytes;
        Ok(self.find_shortage(overlay, round_bytes, added_bytes, limit)?.is_none())
    }

    /// Fails if the disks have no room for another household.
    pub fn check_creation(&self) -> Result<()> {
        match self.disk_allowance_bytes {
            Some(..=SYSTEM_ALLOWANCE_BYTES) => {
                Err(Error::QuotaExceeded(format!("{DISK_CAUSE} or inodes, so the household was not created")))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless the writes of a request, which follow `position`, meet `restriction`.
    pub fn check_request(
        &mut self,
        overlay: &mut Overlay<'_>,
        position: Position,
        restriction: Restriction,
    ) -> Result<()> {
        let put_limit = match restriction {
            Restriction::None => return Ok(()),
            _ if overlay.get_head_position() == position => return Ok(()),
            Restriction::Puts(limit) => limit,
            Restriction::NewAction => Limit::SavedPut,
            Restriction::NewHousehold => return self.check_creation(),
        };
        let round_bytes = overlay.count_raw_bytes();
        if self.find_shortage(overlay, round_bytes, round_bytes, put_limit)?.is_none() {
            return Ok(());
        }
        let (mut change, mut own_bytes, mut is_exempt) = (Change::default(), 0, restriction == Restriction::NewAction);
        for (header, value_length) in overlay.iter_writes_after(position) {
            is_exempt &= !(header.key.starts_with(ACTION_PREFIX) && header.supersedes.is_empty());
            own_bytes += count_write_bytes(header.key, value_length);
            change.add_write(&header, value_length);
        }
        if is_exempt {
            return Ok(());
        }
        let shortage =
            self.find_net_shortage(overlay, round_bytes - own_bytes, &change, [put_limit, Limit::Request])?;
        shortage.map_or(Ok(()), |shortage| Err(shortage.build_request_error()))
    }

    /// `limits` are those of the user puts and of all writes of `change`, which follows `earlier_bytes` in the round.
    fn find_net_shortage(
        &mut self,
        overlay: &mut Overlay<'_>,
        earlier_bytes: u64,
        change: &Change,
        [put_limit, total_limit]: [Limit; 2],
    ) -> Result<Option<Shortage>> {
        let [put_bytes, mut receipt_bytes, other_bytes] =
            [WriteKind::UserPut, WriteKind::Receipt, WriteKind::Other].map(|kind| change.iter_write_bytes(kind).sum());
        if change.has_only_delete_receipts(overlay)? {
            receipt_bytes = 0;
        }
        // Any other receipt is that of a saved write or of an action.
        let has_request_id = put_limit == Limit::NewPut && receipt_bytes > 0;
        let total_bytes: u64 = put_bytes + receipt_bytes + other_bytes;
        let additions = [
            (put_bytes, put_limit),
            (if has_request_id { total_bytes } else { 0 }, Limit::RequestId),
            (total_bytes, total_limit),
        ];
        for (added_bytes, limit) in additions {
            if let Some(shortage) = self.find_shortage(overlay, earlier_bytes + added_bytes, added_bytes, limit)?
                && !change.frees_bytes(overlay, shortage.missing_bytes)?
            {
                return Ok(Some(shortage));
            }
        }
        Ok(None)
    }

    /// `round_bytes` includes `added_bytes`.
    fn find_shortage(
        &mut self,
        overlay: &mut Overlay<'_>,
        round_bytes: u64,
        added_bytes: u64,
        limit: Limit,
    ) -> Result<Option<Shortage>> {
        if added_bytes == 0 {
            return Ok(None);
        }
        let is_put = !matches!(limit, Limit::RequestId | Limit::Request | Limit::Upload);
        let reserved_bytes = if is_put { SYSTEM_ALLOWANCE_BYTES } else { 0 };
        if self.disk_allowance_bytes.is_some_and(|allowance_bytes| round_bytes + reserved_bytes > allowance_bytes) {
            // An overwrite takes space until it is compacted, so only a put that at least halves its item passes.
            return Ok(Some(Shortage {
                missing_bytes: if is_put { 2 * added_bytes } else { added_bytes },
                usage: None,
                limit,
            }));
        }
        let count_excess =
            |usage: Usage| (usage.used_bytes + round_bytes).saturating_sub(limit.get_bytes(usage.quota_bytes));
        if self.usage.is_some_and(|usage| count_excess(usage) == 0) {
            return Ok(None);
        }
        let quota_bytes = quota::get_quota_bytes(overlay)?;
        let used_bytes = overlay.log.count_live_bytes(limit.get_bytes(quota_bytes).saturating_sub(round_bytes))?;
        let usage = *self.usage.insert(Usage { used_bytes, quota_bytes });
        let missing_bytes = count_excess(usage).min(added_bytes);
        Ok((missing_bytes > 0).then_some(Shortage { missing_bytes, usage: Some(usage), limit }))
    }
}

impl Evaluator<'_> {
    /// Returns why the writes of `batch` must wait on their device.
    pub fn find_upload_refusal(&mut self, batch: &Batch) -> Result<Option<Error>> {
        let (quota_enforcer, overlay) = (&mut self.quota_enforcer, &mut self.overlay);
        if quota_enforcer.has_capacity(overlay, count_raw_bytes(batch), Limit::SavedPut)? {
            return Ok(None);
        }
        let (seen, mut change) =
            (get_seen(overlay, &batch.versions.iter_last_versions().collect())?, Change::default());
        for entry in batch.iter_entries().filter(|entry| !seen.contains(entry.header.version)) {
            change.add_write(&entry.header, entry.value_range.len());
        }
        let shortage = quota_enforcer.find_net_shortage(
            overlay,
            overlay.count_raw_bytes(),
            &change,
            [Limit::SavedPut, Limit::Upload],
        )?;
        Ok(shortage.map(|shortage| shortage.build_upload_error()))
    }

    /// Returns why a batch of a reupload must wait on its device. Only the largest reupload in progress may pass the
    /// limit of other uploads, so that several cannot fill the room with parts of which none is complete.
    pub fn find_reupload_refusal(
        &mut self,
        batch: &Batch,
        is_largest: impl FnOnce(&mut Overlay<'_>) -> Result<bool>,
    ) -> Result<Option<Error>> {
        let (quota_enforcer, overlay, added_bytes) =
            (&mut self.quota_enforcer, &mut self.overlay, count_raw_bytes(batch));
        let round_bytes = overlay.count_raw_bytes() + added_bytes;
        let mut shortage = quota_enforcer.find_shortage(overlay, round_bytes, added_bytes, Limit::SavedPut)?;
        if shortage.is_some() && is_largest(overlay)? {
            shortage = quota_enforcer.find_shortage(overlay, round_bytes, added_bytes, Limit::Reupload)?;
        }
        Ok(shortage.map(|shortage| shortage.build_upload_error()))
    }
}

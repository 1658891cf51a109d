//! Finds the puts that a policy or a removal after the fork seemed to forbid, and that a report shows as accepted.
//!
//! Ingestion copies no forbidden put that its own batch supersedes. If the lost log had that put from a peer, it was
//! confirmed, and so the [recheck](super::recheck) returns it beside the forbidden write.

use homestate_core::{
    DeviceId, Position, Principal, Result, Role, Version,
    batch::{Entry, Operation, WriteHeader},
    contract::{POLICY_KEY, Policy, StoredPolicy},
    delegation::{Delegation, DelegationScope},
    knowledge::VersionVector,
    membership,
    record::Record,
    system::{self, is_system_key},
    token::SelectorSet,
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{ReportMerge, obsolete_siblings, report_merge::STEP_BYTES};
use crate::overlay::Overlay;

/// Reports whether the log has a policy or a removal after `fork`.
pub(super) fn has_rule_after(overlay: &mut Overlay<'_>, fork: Position) -> Result<bool> {
    Ok(overlay.get_item(POLICY_KEY)?.versions.iter().any(|live| live.position > Some(fork))
        || !membership::list_devices_removed_after(overlay, fork)?.is_empty())
}

/// Reports whether a live policy or a removal after `fork` precedes a write that it may forbid.
pub(super) fn may_have_forbidden_write(overlay: &mut Overlay<'_>, fork: Position) -> Result<bool> {
    // The scans below read only the committed log.
    let (user_keys, mut has_uncommitted_write) = (SelectorSet::for_user_keys(), false);
    let committed_position = overlay.log.get_head()?.position;
    overlay.scan_changes(committed_position, &user_keys, &mut |_, _, _| has_uncommitted_write = true)?;
    if has_uncommitted_write {
        return has_rule_after(overlay, fork);
    }
    for device in membership::list_devices_removed_after(overlay, fork)? {
        let versions = membership::get_device_item(overlay, device)?.versions;
        let position = versions.iter().filter_map(|live| live.position).max().unwrap_or(fork);
        if overlay.log.get_actor_changes(position)?.iter().any(|entry| entry.device == device) {
            return Ok(true);
        }
    }
    let principals = Principals::load(overlay)?;
    for live in overlay.get_item(POLICY_KEY)?.versions {
        let Some(start_position) = live.position.filter(|position| *position > fork) else { continue };
        let Some(Ok(StoredPolicy { policy, .. })) = live.value.map(|value| system::decode_value(&value)) else {
            continue;
        };
        let (mut after, mut scope) = (start_position, DelegationScope::default());
        loop {
            let records = overlay.log.read_records(after, STEP_BYTES)?;
            let Some(last) = records.last() else { break };
            for (position, Entry { header, .. }) in records.iter().flat_map(Record::iter_entries) {
                let delegation = scope.visit_write(&header);
                if position > after
                    && header.operation != Operation::Retire
                    && principals.is_violation(&policy, &header, delegation)
                {
                    return Ok(true);
                }
            }
            after = last.positions.get_last();
        }
    }
    Ok(false)
}

/// The authors of the household's writes. The cloud service is a member.
#[derive(Debug)]
pub(super) struct Principals(FxHashMap<DeviceId, Principal>);

impl Principals {
    pub fn load(overlay: &mut Overlay<'_>) -> Result<Self> {
        let devices = membership::list_devices_and_sign_ins(overlay)?;
        let principals =
            devices.iter().map(|record| record.get_principal()).chain([Principal::for_cloud(Role::Member)]);
        Ok(Self(principals.map(|principal| (principal.device, principal)).collect()))
    }

    /// Reports whether `policy` forbids the write `header`.
    pub fn is_violation(&self, policy: &Policy, header: &WriteHeader<'_>, delegation: Option<Delegation>) -> bool {
        let is_delete = header.operation == Operation::Delete;
        !is_system_key(header.key)
            && self.0.get(&header.device).is_some_and(|principal| {
                policy
                    .find_write_violation(principal, header.key, is_delete)
                    .or_else(|| delegation?.find_violation(policy, principal, header.key, is_delete))
                    .is_some()
            })
    }
}

/// By the version of a returned put's copy, or of a forbidden write that replaces only such puts: those puts.
pub(super) type ReturnedPuts = FxHashMap<Version, Vec<Version>>;

#[derive(Debug, Default)]
pub(super) struct LaterRules {
    /// The writes that had a position according to any report.
    accepted_versions: VersionVector,
    /// The log's head before the upload.
    upload_position: Position,
    /// The accepted writes that ingestion took for forbidden.
    misjudged_versions: FxHashSet<Version>,
    /// Present after the hold, when compaction may have removed any superseded write: the positions of the live policies.
    policy_positions: Option<Vec<Position>>,
    /// The live forbidden writes that replace only those.
    pub overwrites: ReturnedPuts,
    /// Each live copy of one, with its original.
    pub copies: Vec<(Version, Version)>,
}

impl LaterRules {
    pub fn load(overlay: &mut Overlay<'_>, upload_position: Position, is_held: bool) -> Result<Self> {
        let accepted_versions = obsolete_siblings::collect_positioned_versions(overlay)?;
        let policies = overlay.get_item(POLICY_KEY)?.versions;
        let policy_positions = (!is_held).then(|| policies.iter().filter_map(|live| live.position).collect());
        Ok(Self { accepted_versions, upload_position, policy_positions, ..Self::default() })
    }

    /// Reports whether the log shows until which write the policy at `position` applied.
    pub fn is_policy_usable(&self, position: Position) -> bool {
        self.policy_positions.as_ref().is_none_or(|positions| positions.contains(&position))
    }

    /// Reports whether ingestion may have taken `version` for forbidden, although it had a position on the reporting
    /// device. After the hold the log may lack it, so any such write that is live on that device counts.
    pub fn may_be_misjudged(&self, version: Version, report_merge: &ReportMerge) -> bool {
        let may_be_compacted =
            self.policy_positions.is_some() && report_merge.find_liveness_before_download(version) == Some(true);
        report_merge.was_positioned_on_device(version)
            && (may_be_compacted || self.misjudged_versions.contains(&version))
    }

    pub fn into_returned_puts(mut self) -> ReturnedPuts {
        let originals = FxHashSet::from_iter(self.copies.iter().map(|(_, original)| *original));
        self.overwrites.retain(|_, puts| puts.iter().all(|put| originals.contains(put)));
        self.overwrites.extend(self.copies.into_iter().map(|(copy, original)| (copy, vec![original])));
        self.overwrites
    }

    /// Records that a rule forbids the write `version` at `position`, and returns whether no report shows it as accepted.
    pub fn record_violation(&mut self, version: Version, position: Position) -> bool {
        let is_accepted = self.accepted_versions.contains(version);
        if is_accepted && position <= self.upload_position {
            self.misjudged_versions.insert(version);
        }
        !is_accepted
    }
}

//! Finds the markers whose only cause is a policy that the lost log had already replaced.
//!
//! Until a store reports the later policy, the writes since the restore are checked against the replaced one. If the lost log itself
//! flagged such a write, that store also reports its markers, and they stay.

use homestate_core::{
    DeviceId, Position, Result,
    batch::{Entry, Operation},
    contract::{POLICY_KEY, StoredPolicy},
    delegation::DelegationScope,
    item::LiveVersion,
    membership,
    record::Record,
    restore::{RestoreId, RuleMarkers, get_state},
    scope::ScopeId,
    system::{DAMAGED_REPORT_KEY, PURGE_HORIZON_KEY},
    view::ItemView,
};
use rustc_hash::FxHashSet;

use super::{later_rules::Principals, recheck::read_policies, report_merge::read_step_records};
use crate::overlay::Overlay;

#[derive(Debug)]
pub(super) struct RelaxedPolicy {
    restore_id: RestoreId,
    /// The end of the log when the hold began.
    hold_position: Position,
    /// Any of them may apply to a write since the restore.
    policies: Vec<StoredPolicy>,
    /// The policy at `scanned_position`, which applies to a write before the hold.
    scanned_policy: Option<StoredPolicy>,
    removed_devices: Vec<DeviceId>,
    principals: Principals,
    scope: DelegationScope,
    /// A marker without a value may then also stand for a purged delete.
    has_reported_purge: bool,
    /// A compaction after the hold may have removed a forbidden write, and kept its marker.
    is_compacted: bool,
    /// A removed device has written since the restore.
    has_removed_writer: bool,
    /// The keys with a write that a remaining rule may forbid.
    forbidden_keys: FxHashSet<String>,
    scanned_position: Position,
    end_position: Position,
}

fn has_version_after(overlay: &mut Overlay<'_>, key: &str, position: Position) -> Result<bool> {
    Ok(overlay.get_item(key)?.versions.iter().any(|live| live.position > Some(position)))
}

impl RelaxedPolicy {
    /// Call it once the repair has retired the replaced policies. Returns `None` unless the upload that follows
    /// `upload_position` has brought a policy. After a report that may lack the lost log's markers, every marker stays.
    pub fn start(overlay: &mut Overlay<'_>, upload_position: Position) -> Result<Option<Self>> {
        let restore = get_state(overlay)?;
        if !has_version_after(overlay, POLICY_KEY, upload_position)?
            || has_version_after(overlay, DAMAGED_REPORT_KEY, restore.start_position)?
        {
            return Ok(None);
        }
        let removed_devices = membership::list_removed_devices(overlay)?;
        let writers = overlay.log.get_actor_changes(restore.start_position)?;
        Ok(Some(Self {
            restore_id: restore.id,
            hold_position: restore.start_position,
            policies: StoredPolicy::list_versions(overlay, |_| true)?,
            scanned_policy: None,
            is_compacted: false,
            has_removed_writer: writers.iter().any(|entry| removed_devices.contains(&entry.device)),
            removed_devices,
            principals: Principals::load(overlay)?,
            scope: DelegationScope::default(),
            has_reported_purge: has_version_after(overlay, PURGE_HORIZON_KEY, restore.start_position)?,
            forbidden_keys: FxHashSet::default(),
            scanned_position: 0,
            end_position: overlay.get_head_position(),
        }))
    }

    pub fn is_finished(&self) -> bool {
        self.scanned_position >= self.end_position
    }

    /// Scans the next part of the log.
    pub fn run_step(&mut self, overlay: &mut Overlay<'_>, markers: &RuleMarkers) -> Result<()> {
        let after = self.scanned_position;
        let records = read_step_records(overlay, after)?;
        self.is_compacted |= !overlay.has_all_writes_after(self.hold_position)?;
        let mut logged_policies = read_policies(&records)?;
        let entries = records.iter().flat_map(Record::iter_entries);
        for (position, Entry { header, .. }) in entries.filter(|(position, _)| *position > after) {
            if let Some(policy) = logged_policies.remove(&position) {
                self.scanned_policy =
                    self.scanned_policy.take().into_iter().chain([policy]).reduce(StoredPolicy::merge);
            }
            let delegation = self.scope.visit_write(&header);
            if (header.device, header.operation) == (DeviceId::CLOUD, Operation::Retire)
                || markers.find_origin(header.version).is_some()
            {
                continue;
            }
            let policies = if position > self.hold_position { &self.policies } else { self.scanned_policy.as_slice() };
            if self.removed_devices.contains(&header.device)
                || policies
                    .iter()
                    .any(|stored| self.principals.is_violation(&stored.policy, &header, delegation.clone()))
            {
                self.forbidden_keys.insert(header.key.to_owned());
            }
        }
        self.scanned_position = records.last().map_or(self.end_position, |record| record.positions.get_last());
        Ok(())
    }

    /// Reports, after the scan, whether the version `live` of `key` is a marker that no remaining rule causes.
    pub fn is_needless(&self, markers: &RuleMarkers, key: &str, live: &LiveVersion) -> bool {
        let may_have_rule =
            self.has_removed_writer || self.policies.iter().any(|stored| stored.policy.may_forbid_write(key));
        // The audience of a private scope is its only rule, and no policy relaxes that.
        let may_be_forbidden = self.forbidden_keys.contains(key)
            || (self.is_compacted && may_have_rule)
            || ScopeId::from_key(key).is_some_and(|id| id.is_private());
        markers.find_origin(live.version) == Some(self.restore_id)
            && !may_be_forbidden
            && (live.value.is_some() || !self.has_reported_purge)
    }
}

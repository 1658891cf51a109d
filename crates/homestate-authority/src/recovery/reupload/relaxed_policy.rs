//! Finds the markers whose only cause is a policy that the lost log had already replaced.
//!
//! Until a store reports the later policy, the hold's writes are checked against the replaced one. If the lost log itself
//! flagged such a write, that store also reports its markers, and they stay.

use homestate_core::{
    DeviceId, Position, Result,
    batch::{Entry, Operation},
    contract::{POLICY_KEY, StoredPolicy},
    delegation::DelegationScope,
    item::LiveVersion,
    membership,
    record::Record,
    restore::{FormerKnowledge, RestoreId, RuleMarkers, get_state},
    system::PURGE_HORIZON_KEY,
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
    /// Any of them may apply to a write of the hold.
    policies: Vec<StoredPolicy>,
    /// The policy at `scanned_position`, which applies to a write before the hold.
    scanned_policy: Option<StoredPolicy>,
    removed_devices: Vec<DeviceId>,
    principals: Principals,
    scope: DelegationScope,
    /// A marker without a value may then also stand for a purged delete.
    has_reported_purge: bool,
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
    /// `upload_position` has brought a policy during the hold. After a repaired store's report, which may lack the lost
    /// log's markers, every marker stays.
    pub fn start(overlay: &mut Overlay<'_>, upload_position: Position) -> Result<Option<Self>> {
        let restore = get_state(overlay)?;
        if !restore.is_held()
            || !has_version_after(overlay, POLICY_KEY, upload_position)?
            || FormerKnowledge::is_logged_after(overlay, restore.start_position)?
        {
            return Ok(None);
        }
        Ok(Some(Self {
            restore_id: restore.id,
            hold_position: restore.start_position,
            policies: StoredPolicy::list_versions(overlay, |_| true)?,
            scanned_policy: None,
            removed_devices: membership::list_removed_devices(overlay)?,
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
        markers.find_origin(live.version) == Some(self.restore_id)
            && !self.forbidden_keys.contains(key)
            && (live.value.is_some() || !self.has_reported_purge)
    }
}

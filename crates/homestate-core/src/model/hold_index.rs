//! The index of the actions that wait at the gate. It says when to evaluate each again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, Cause, ContentHash, Decision, Policy, action::compute_hash, get_policy, get_record_or_hold,
};
use crate::{
    DeviceId, Principal, Result, Role,
    membership::get_device,
    system::{self, SystemKey},
    view::ItemView,
};

pub(crate) const INDEX_KEY: &str = SystemKey::Holds.get_key();
/// Of each household. A device keeps its further actions until there is room.
pub const MAX_HELD_ACTIONS: usize = 256;
/// Of each member's approvals, and of its schedules, beside the held actions of the household. A full group fits.
pub const MAX_HELD_PER_MEMBER: usize = super::MAX_GROUP_ACTIONS;

/// What a held action waits for. Stored by index: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// A change in the cause of a suspension, so that the record always names the current cause.
    Suspension {
        cause_hash: ContentHash,
    },
    /// A change in the number of `fresh_from` devices that have not synchronized.
    Devices {
        awaited_count: usize,
    },
    /// A release of escrowed money, until the recall ends.
    Recall {
        deadline_ms: i64,
    },
    OutboxRoom,
    /// Only its expiry, unless a request of the submitter comes first.
    Submitter,
    /// An approver's answer, to this action or to another of its group.
    Approval {
        /// Of the submitter's member, whose limit the entry counts against.
        member_hash: ContentHash,
        /// An answer or a new policy has arrived since the last evaluation.
        is_due: bool,
    },
    /// The success of the actions in `depends_on`, or the failure of one.
    Dependencies,
    /// Only its expiry. The entry of another action of its group has the condition.
    Group,
    /// The action's `not_before`.
    Schedule {
        /// As for [`Self::Approval`].
        member_hash: ContentHash,
        not_before_ms: i64,
    },
}

/// The limit of [`MAX_HELD_PER_MEMBER`] against which an entry counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MemberLimit {
    Approvals(ContentHash),
    Schedules(ContentHash),
}

impl Condition {
    pub fn for_suspension(cause: &Cause) -> Result<Self> {
        Ok(Self::Suspension { cause_hash: compute_hash(cause)? })
    }

    pub fn for_approval(member: &str) -> Result<Self> {
        Ok(Self::Approval { member_hash: compute_hash(&member)?, is_due: false })
    }

    pub fn for_schedule(member: &str, not_before_ms: i64) -> Result<Self> {
        Ok(Self::Schedule { member_hash: compute_hash(&member)?, not_before_ms })
    }

    /// Returns whether that changed the condition.
    pub fn mark_approval_due(&mut self) -> bool {
        if let Self::Approval { is_due, .. } = self { !std::mem::replace(is_due, true) } else { false }
    }

    /// Returns the rest of a wait that is bounded by seconds.
    pub fn get_decision_delay_ms(self, now_ms: i64) -> Option<u64> {
        if let Self::Recall { deadline_ms } = self { Some(deadline_ms.abs_diff(now_ms)) } else { None }
    }

    /// Returns `None` for an entry that counts against the household's limit.
    pub fn get_member_limit(self) -> Option<MemberLimit> {
        match self {
            Self::Approval { member_hash, .. } => Some(MemberLimit::Approvals(member_hash)),
            Self::Schedule { member_hash, .. } => Some(MemberLimit::Schedules(member_hash)),
            _ => None,
        }
    }

    /// Reports whether the ledger keeps the action's amount free although it has no reservation.
    pub fn holds_amount(self) -> bool {
        !matches!(self, Self::Suspension { .. } | Self::Recall { .. } | Self::Submitter | Self::Schedule { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexEntry {
    pub condition: Condition,
    pub expires_at_ms: i64,
}

impl IndexEntry {
    pub fn get_deadline_ms(&self) -> Option<i64> {
        match self.condition {
            Condition::Suspension { .. } => None,
            Condition::Recall { deadline_ms } | Condition::Schedule { not_before_ms: deadline_ms, .. } => {
                Some(deadline_ms.min(self.expires_at_ms))
            }
            _ => Some(self.expires_at_ms),
        }
    }
}

/// In order of arrival.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HoldIndex(pub(crate) Vec<(ActionId, IndexEntry)>);

impl system::SystemValue for HoldIndex {}

impl HoldIndex {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(system::read_value(view, INDEX_KEY, Self::merge)?.unwrap_or_default())
    }

    fn merge(mut self, mut other: Self) -> Self {
        other.0.retain(|(id, _)| self.get_entry(id).is_none());
        self.0.append(&mut other.0);
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = &ActionId> {
        self.0.iter().map(|(id, _)| id)
    }

    pub(crate) fn get_entry(&self, id: &ActionId) -> Option<IndexEntry> {
        self.0.iter().find(|(known, _)| known == id).map(|(_, entry)| *entry)
    }

    /// Returns the expired actions that wait for their submitter, which include the unclaimed commits.
    pub(crate) fn list_abandoned_actions(&self, now_ms: i64) -> Vec<ActionId> {
        let is_abandoned =
            |entry: &IndexEntry| entry.condition == Condition::Submitter && now_ms >= entry.expires_at_ms;
        self.0.iter().filter(|(_, entry)| is_abandoned(entry)).map(|(id, _)| id.clone()).collect()
    }

    pub(crate) fn has_room_for(&self, id: &ActionId) -> bool {
        self.count_household_entries(|_| true) < MAX_HELD_ACTIONS || self.get_entry(id).is_some()
    }

    /// Counts the entries of the devices that `is_selected` accepts against the household's limit. An entry that has become
    /// an approval or a schedule beyond its member's limit keeps its slot of the household.
    fn count_household_entries(&self, is_selected: impl Fn(DeviceId) -> bool) -> usize {
        let mut counts = BTreeMap::<Option<MemberLimit>, usize>::new();
        for (_, entry) in self.0.iter().filter(|(id, _)| is_selected(id.device)) {
            *counts.entry(entry.condition.get_member_limit()).or_default() += 1;
        }
        counts.into_iter().map(|(limit, count)| count.saturating_sub(limit.map_or(0, |_| MAX_HELD_PER_MEMBER))).sum()
    }

    /// Returns how many more entries may have `condition`. A due schedule or an approved action that still waits keeps its
    /// entry although the household has no slot for it. That excess counts against the limits of each member who may own it.
    pub(crate) fn count_free_slots(&self, view: &mut dyn ItemView, condition: Condition) -> Result<usize> {
        let household_count = self.count_household_entries(|_| true);
        let Some(limit) = condition.get_member_limit() else {
            return Ok(MAX_HELD_ACTIONS.saturating_sub(household_count));
        };
        let mut used_count =
            self.0.iter().filter(|(_, entry)| entry.condition.get_member_limit() == Some(limit)).count();
        if household_count > MAX_HELD_ACTIONS {
            let (MemberLimit::Approvals(member_hash) | MemberLimit::Schedules(member_hash)) = limit;
            let mut own_devices = Vec::new();
            for device in BTreeSet::from_iter(self.iter_ids().map(|id| id.device)) {
                let member = get_device(view, device)?.map(|record| record.member);
                let member = member.unwrap_or_else(|| Principal::for_cloud(Role::Owner).member);
                own_devices.extend((compute_hash(&member)? == member_hash).then_some(device));
            }
            let own_count = self.count_household_entries(|device| own_devices.contains(&device));
            used_count += own_count.min(household_count - MAX_HELD_ACTIONS);
        }
        Ok(MAX_HELD_PER_MEMBER.saturating_sub(used_count))
    }

    /// Returns the earliest `not_before` or expiry, at which the server must activate the household.
    pub fn get_next_schedule_ms(&self) -> Option<i64> {
        let get_time_ms = |(_, entry): &(ActionId, IndexEntry)| match entry.condition {
            Condition::Schedule { not_before_ms, .. } => Some(not_before_ms),
            Condition::Suspension { .. } => None,
            _ => Some(entry.expires_at_ms),
        };
        self.0.iter().filter_map(get_time_ms).min()
    }

    /// Returns when an entry is next due even if the log does not change.
    pub fn get_deadline_ms(&self) -> Option<i64> {
        self.0.iter().filter_map(|(_, entry)| entry.get_deadline_ms()).min()
    }
}

/// The spend of an action whose condition [`Condition::holds_amount`].
pub(crate) struct HeldSpend {
    pub submitter: DeviceId,
    pub spend: super::Spend,
    /// It waits for an approval, or will once its current condition has ended.
    pub is_unapproved: bool,
}

pub(crate) fn list_held_spends(view: &mut dyn ItemView, now_ms: i64) -> Result<Vec<HeldSpend>> {
    let (mut spends, mut policy) = (Vec::new(), None);
    for (id, entry) in HoldIndex::load(view)?.0.iter().filter(|(_, entry)| now_ms < entry.expires_at_ms) {
        if entry.condition.holds_amount()
            && let Some(ActionRecord { kind, decision: Decision::Held(hold), .. }) = get_record_or_hold(view, id)?
            && let Some(spend) = hold.spend
        {
            let is_unapproved = match (entry.condition, &mut policy) {
                (Condition::Approval { .. }, _) => true,
                (Condition::OutboxRoom, _) => false,
                (_, Some(policy)) => needs_approval(policy, &kind, &spend),
                (_, policy) => needs_approval(policy.insert(get_policy(view)?), &kind, &spend),
            };
            spends.push(HeldSpend { submitter: id.device, spend, is_unapproved });
        }
    }
    Ok(spends)
}

fn needs_approval(policy: &Policy, kind: &str, spend: &super::Spend) -> bool {
    policy.get_kind(kind).is_some_and(|terms| terms.needs_approval(Some(spend)))
}

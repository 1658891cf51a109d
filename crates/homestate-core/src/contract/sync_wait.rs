//! Sync waits: proofs that named devices have synchronized, for `fresh_from` and for a write-off.
//!
//! The authority publishes a wait with an id. A device that finds itself in it returns the id in a request, which the
//! authority evaluates after every write that the device saved before. No clock is compared, and a session that began
//! before the wait cannot satisfy it by accident.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, ActionState, ActionStatus, Cause, ContentHash, Policy, Reason, Submission,
    checks::build_expiry_cause,
    copies::may_have_other_store,
    get_policy, get_record_or_hold,
    hold::{Condition, HoldIndex},
    resume::refuse_action,
};
use crate::{
    DeviceId, Result,
    escrow::{self, HolderId, Ledger},
    membership::{DeviceRecord, list_devices, list_removed_devices},
    request::Context,
    restore,
    system::{self, SystemKey},
    view::ItemView,
};

const SYNC_WAITS_KEY: &str = SystemKey::SyncWaits.get_key();

/// An action that the gate holds for `fresh_from`, with what is needed to refuse it later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WaitingAction {
    pub id: ActionId,
    pub content_hash: ContentHash,
    pub kind: String,
    pub expires_at_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Subject {
    /// Stays, with no devices, until the gate has decided the action.
    Action(WaitingAction),
    WriteOff {
        budget: String,
        holder: HolderId,
    },
    /// The two phases of a restore hold of format version 1. See [`get_version_1_restore_hold`].
    Restore,
    LostWrites,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SyncWait {
    wait_id: i64,
    opened_at_ms: i64,
    subject: Subject,
    /// The devices that have not returned the id.
    devices: BTreeSet<DeviceId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SyncWaits {
    /// At least the authority's clock at the last wait, so that a restore reuses no id.
    last_wait_id: i64,
    open: Vec<SyncWait>,
    /// The devices that were missing when a restore hold of format version 1 was overridden.
    overridden_devices: BTreeSet<DeviceId>,
    /// Loaded only if a wait has devices.
    #[serde(skip)]
    removed_devices: Vec<DeviceId>,
    /// The actions of this evaluation that name only their submitter, whose request has satisfied that.
    #[serde(skip)]
    satisfied_actions: Vec<WaitingAction>,
    /// This evaluation has opened a wait, which is stored only if the gate holds the action.
    #[serde(skip)]
    has_new_wait: bool,
}

impl system::SystemValue for SyncWaits {}

impl SyncWaits {
    /// Omits removed devices, as [`Self::remove_device`] does.
    /// After a restore a store may upload a wait that is older than a removal.
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let mut waits: Self = system::read_value(view, SYNC_WAITS_KEY, Self::merge)?.unwrap_or_default();
        if waits.open.iter().any(|wait| !wait.devices.is_empty()) {
            waits.removed_devices = list_removed_devices(view)?;
            waits.removed_devices.clone().into_iter().for_each(|device| waits.remove_device(device, |_, _| true));
        }
        Ok(waits)
    }

    fn merge(mut self, other: Self) -> Self {
        self.last_wait_id = self.last_wait_id.max(other.last_wait_id);
        self.overridden_devices.extend(other.overridden_devices);
        for wait in other.open {
            if !self.open.iter().any(|known| (known.wait_id, &known.subject) == (wait.wait_id, &wait.subject)) {
                self.open.push(wait);
            }
        }
        self
    }

    pub fn store(&self, context: &mut Context<'_>) -> Result<()> {
        system::write_value(context.transaction, SYNC_WAITS_KEY, self)
    }

    pub fn open_wait(&mut self, now_ms: i64, subject: Subject, devices: BTreeSet<DeviceId>) {
        self.last_wait_id = now_ms.max(self.last_wait_id.saturating_add(1));
        self.open.push(SyncWait { wait_id: self.last_wait_id, opened_at_ms: now_ms, subject, devices });
    }

    pub fn get_deadline_ms(&self) -> Option<i64> {
        self.open.iter().filter_map(SyncWait::get_action).map(|action| action.expires_at_ms).min()
    }

    /// Returns `None` once the named devices and members have synchronized since the first call
    /// for `action`. A device or member that the household does not have is a policy violation, and so is
    /// the removal of an awaited device. With `is_requested` the submitter's request shows that it has synchronized.
    pub fn wait_for_devices(
        &mut self,
        context: &mut Context<'_>,
        action: WaitingAction,
        submission @ Submission { fresh_from: devices, .. }: &Submission,
        members: &[String],
        is_requested: bool,
    ) -> Result<Option<Cause>> {
        let mut enrolled = list_devices(context.transaction)?;
        for wait in &self.open {
            if let Some(known) = wait.get_action().filter(|known| known.id == action.id) {
                action.id.check_content(&known.content_hash, &action.content_hash)?;
                if let Some(device) = self.find_removed_device(wait) {
                    let detail = format!("fresh_from device {device} was removed before it synchronized");
                    return Ok(Some(Cause::new(Reason::Policy, detail)));
                }
                // `enrolled` includes removed devices, which may have synchronized before their removal.
                if let Some(cause) = find_member_without_device(members, &enrolled) {
                    return Ok(Some(cause));
                }
                return Ok((!wait.devices.is_empty()).then(|| describe_wait(Reason::FreshFrom, &wait.devices)));
            }
        }
        enrolled.retain(|record| !record.is_removed());
        if let Some(unknown) = devices.iter().find(|device| !enrolled.iter().any(|record| record.device == **device)) {
            return Ok(Some(Cause::new(
                Reason::Policy,
                format!("fresh_from device {unknown} is not in the household"),
            )));
        }
        if let Some(cause) = find_member_without_device(members, &enrolled) {
            return Ok(Some(cause));
        }
        let mut awaited =
            select_devices(&enrolled, |record| devices.contains(&record.device) || members.contains(&record.member));
        let submitter = action.id.device;
        if is_requested
            && awaited.contains(&submitter)
            && !may_have_other_store(context.transaction, submitter, Some(submission), context.now_ms)?
        {
            awaited.remove(&submitter);
        }
        if awaited.is_empty() {
            self.satisfied_actions.push(action);
            return Ok(None);
        }
        if !HoldIndex::load(context.transaction)?.has_room_for(&action.id) {
            return Ok(Some(build_full_gate_cause()));
        }
        let cause = describe_wait(Reason::FreshFrom, &awaited);
        self.open_wait(context.now_ms, Subject::Action(action), awaited);
        self.has_new_wait = true;
        Ok(Some(cause))
    }

    /// Call it when the evaluated actions are held. It stores their new waits, and the satisfied ones, so that the resumption
    /// of an action that is held for another cause does not await the submitter.
    pub fn store_satisfied_waits(mut self, context: &mut Context<'_>) -> Result<()> {
        if self.satisfied_actions.is_empty() && !self.has_new_wait {
            return Ok(());
        }
        for action in std::mem::take(&mut self.satisfied_actions) {
            self.open_wait(context.now_ms, Subject::Action(action), BTreeSet::new());
        }
        self.store(context)
    }

    /// Returns the id of each wait that `device` has yet to return, and whether it is that of an action.
    pub fn list_waits_for(&self, device: DeviceId) -> Vec<(i64, bool)> {
        let waits = self.open.iter().filter(|wait| wait.devices.contains(&device));
        waits.map(|wait| (wait.wait_id, wait.get_action().is_some())).collect()
    }

    pub fn find_action(&self, id: &ActionId) -> Option<WaitingAction> {
        self.open.iter().filter_map(SyncWait::get_action).find(|action| action.id == *id).cloned()
    }

    fn find_removed_device(&self, wait: &SyncWait) -> Option<DeviceId> {
        self.removed_devices.iter().copied().find(|device| wait.devices.contains(device))
    }

    /// Returns for how many devices the action `id` still waits, or 0 if a removal has ended its wait.
    pub fn count_awaited_devices(&self, id: &ActionId) -> usize {
        let is_match = |wait: &&SyncWait| wait.get_action().is_some_and(|action| action.id == *id);
        self.open
            .iter()
            .find(is_match)
            .filter(|wait| self.find_removed_device(wait).is_none())
            .map_or(0, |wait| wait.devices.len())
    }

    /// Removes the wait of a decided action, if it has one.
    pub fn remove_action(&mut self, context: &mut Context<'_>, id: &ActionId) -> Result<Option<WaitingAction>> {
        let is_match = |wait: &mut SyncWait| wait.get_action().is_some_and(|action| action.id == *id);
        let Some(wait) = self.open.extract_if(.., is_match).last() else { return Ok(None) };
        self.store(context)?;
        Ok(wait.get_action().cloned())
    }

    /// Stops waiting for `device` in the waits that `filter` selects by id and subject. A removed device stays in the
    /// wait of an action, which the gate then refuses.
    pub fn remove_device(&mut self, device: DeviceId, filter: impl Fn(i64, &Subject) -> bool) {
        for wait in self.open.iter_mut().filter(|wait| filter(wait.wait_id, &wait.subject)) {
            if wait.get_action().is_none() || !self.removed_devices.contains(&device) {
                wait.devices.remove(&device);
            }
        }
    }

    pub fn remove_subjects(&mut self, filter: impl Fn(&Subject) -> bool) -> Vec<Subject> {
        self.open.extract_if(.., |wait| filter(&wait.subject)).map(|wait| wait.subject).collect()
    }
}

impl SyncWait {
    fn get_action(&self) -> Option<&WaitingAction> {
        match &self.subject {
            Subject::Action(action) => Some(action),
            _ => None,
        }
    }
}

/// Applies `change`, and then completes what no longer waits for a device or has expired. Writes
/// nothing if nothing changed.
pub(super) fn update_sync_waits(
    context: &mut Context<'_>,
    change: impl FnOnce(&mut Context<'_>, &mut SyncWaits) -> Result<()>,
) -> Result<()> {
    let original = SyncWaits::load(context.transaction)?;
    let mut waits = original.clone();
    change(context, &mut waits)?;
    let is_held = restore::get_awaited_devices(context.transaction)?.is_some();
    let has_write_off = waits.open.iter().any(|wait| matches!(wait.subject, Subject::WriteOff { .. }));
    let is_write_off_deferred = has_write_off && escrow::defer_if_time_lags(context, escrow::Deferral::Charges)?;
    let mut expired_actions = Vec::new();
    for wait in std::mem::take(&mut waits.open) {
        let is_complete = match &wait.subject {
            _ if is_held => false,
            Subject::Action(action) => context.now_ms >= action.expires_at_ms,
            Subject::WriteOff { budget, holder } => {
                wait.devices.is_empty() && !is_write_off_deferred && escrow::write_off_share(context, budget, *holder)?
            }
            Subject::Restore | Subject::LostWrites => true,
        };
        if is_complete { expired_actions.extend(wait.get_action().cloned()) } else { waits.open.push(wait) }
    }
    if waits != original {
        waits.store(context)?;
    }
    expired_actions.into_iter().try_for_each(|action| refuse_waiting_action(context, action, build_expiry_cause()))
}

/// Makes each waiting action also await the `fresh_from` members that `next_policy` adds to its kind, and stop
/// awaiting the devices of those that it drops, unless the action names them itself. The gate refuses the action if an
/// added member has no device.
pub(super) fn extend_waits(context: &mut Context<'_>, next_policy: &Policy) -> Result<()> {
    let (policy, enrolled) = (get_policy(context.transaction)?, list_devices(context.transaction)?);
    update_sync_waits(context, |context, waits| {
        for wait in &mut waits.open {
            let Subject::Action(action) = &wait.subject else { continue };
            let content = super::hold::get_content(context.transaction, &action.id)?;
            for record in &enrolled {
                let is_named = |policy: &Policy| {
                    policy.get_kind(&action.kind).is_some_and(|terms| terms.fresh_from.contains(&record.member))
                };
                let is_explicit =
                    content.as_ref().is_none_or(|content| content.submission.fresh_from.contains(&record.device));
                let has_device = enrolled.iter().any(|other| other.member == record.member && !other.is_removed());
                match (is_named(&policy), is_named(next_policy)) {
                    // A removed device in the wait makes the gate refuse the action.
                    (false, true) if !record.is_removed() || !has_device => _ = wait.devices.insert(record.device),
                    (true, false) if !record.is_removed() && !is_explicit => _ = wait.devices.remove(&record.device),
                    _ => {}
                }
            }
            if let Some(terms) = next_policy.get_kind(&action.kind)
                && find_member_without_device(&terms.fresh_from, &enrolled).is_some()
                && let Some(mut entry) = HoldIndex::load(context.transaction)?.get_entry(&action.id)
                && let Condition::Devices { awaited_count } = &mut entry.condition
            {
                // An `awaited_count` that differs from the wait's makes the action due for evaluation.
                *awaited_count = wait.devices.len() + 1;
                super::hold::set_index_entry(context, &action.id, Some(entry))?;
            }
        }
        Ok(())
    })
}

/// Returns the policy violation for the first of `members` that has no device in `records`.
fn find_member_without_device(members: &[String], records: &[DeviceRecord]) -> Option<Cause> {
    let member = members.iter().find(|member| !records.iter().any(|record| record.member == **member))?;
    Some(Cause::new(Reason::Policy, format!("fresh_from member {member:?} has no device")))
}

/// Refuses an action that version 1 left with only its wait. The hold index ends every other.
pub(super) fn refuse_waiting_action(context: &mut Context<'_>, action: WaitingAction, cause: Cause) -> Result<()> {
    if get_record_or_hold(context.transaction, &action.id)?.is_none() {
        let record = ActionRecord::for_arrival(action.content_hash, &action.kind, None, action.expires_at_ms);
        refuse_action(context, &action.id, record, cause)?;
    }
    Ok(())
}

/// Returns the status of an action that version 1 left with only its wait, unless that has expired and is now refused.
pub(super) fn find_version_1_status(context: &mut Context<'_>, id: &ActionId) -> Result<Option<ActionStatus>> {
    let waits = SyncWaits::load(context.transaction)?;
    let Some(action) = waits.find_action(id) else { return Ok(None) };
    if get_record_or_hold(context.transaction, id)?.is_some() {
        return Ok(None);
    }
    if context.now_ms >= action.expires_at_ms && restore::get_awaited_devices(context.transaction)?.is_none() {
        return update_sync_waits(context, |_, _| Ok(())).map(|()| None);
    }
    let own_waits = waits.open.iter().filter(|wait| wait.get_action() == Some(&action));
    let devices: BTreeSet<_> = own_waits.flat_map(|wait| wait.devices.iter().copied()).collect();
    let cause = match devices.is_empty() {
        true => Cause::new(Reason::NeedsGate, "an earlier release received the action; submit it again"),
        false => describe_wait(Reason::FreshFrom, &devices),
    };
    Ok(Some(ActionStatus::new(&id.request_id, id.device, &action.kind, ActionState::Held).with_cause(cause)))
}

/// A device compares a cause with this one, because a full outbox has the same reason.
pub fn build_full_gate_cause() -> Cause {
    Cause::new(Reason::QueueFull, "the gate holds as many actions as it can")
}

/// Returns the devices that are not removed and that `filter` accepts.
pub(super) fn select_devices(records: &[DeviceRecord], filter: impl Fn(&DeviceRecord) -> bool) -> BTreeSet<DeviceId> {
    records.iter().filter(|record| !record.is_removed() && filter(record)).map(|record| record.device).collect()
}

/// Reports whether a write-off of `holder` waits for devices, or is charged to a ledger's period.
pub fn has_revertible_write_off(view: &mut dyn ItemView, holder: HolderId) -> Result<bool> {
    let is_match = |wait: &SyncWait| matches!(wait.subject, Subject::WriteOff { holder: lost, .. } if lost == holder);
    let is_charged =
        |ledger: &Ledger| ledger.get_account(holder).is_some_and(|account| ledger.get_charged_write_off(account) > 0);
    Ok(SyncWaits::load(view)?.open.iter().any(is_match) || escrow::list_ledgers(view)?.iter().any(is_charged))
}

/// Returns the ids of the waits that `device` has yet to return.
pub fn list_sync_wait_ids(view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<i64>> {
    Ok(SyncWaits::load(view)?.list_waits_for(device).into_iter().map(|(wait_id, _)| wait_id).collect())
}

/// Returns the awaited and the overridden devices of a restore that format version 1 kept among the waits.
pub fn get_version_1_restore_hold(view: &mut dyn ItemView) -> Result<Option<(BTreeSet<DeviceId>, BTreeSet<DeviceId>)>> {
    let SyncWaits { open, overridden_devices, .. } = SyncWaits::load(view)?;
    let holds = open.into_iter().filter(|wait| matches!(wait.subject, Subject::Restore | Subject::LostWrites));
    let awaited: BTreeSet<_> = holds.flat_map(|wait| wait.devices).collect();
    Ok((!awaited.is_empty() || !overridden_devices.is_empty()).then_some((awaited, overridden_devices)))
}

fn describe_wait(reason: Reason, devices: &BTreeSet<DeviceId>) -> Cause {
    let devices: Vec<String> = devices.iter().map(DeviceId::to_string).collect();
    Cause::new(reason, format!("waiting for these devices to synchronize: {}", devices.join(", ")))
}

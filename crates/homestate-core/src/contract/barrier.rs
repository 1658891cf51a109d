//! Barriers: waits until named devices have synchronized.
//!
//! `fresh_from` and a write-off need the same proof. The
//! authority publishes a barrier with a ticket. A device that finds itself in it returns the ticket
//! in a request, which the authority evaluates after every write that the device saved before. No
//! clock is compared, and a session that began before the barrier cannot satisfy it by accident.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, Cause, ContentHash, Reason, checks::build_expiry_cause, get_record_or_hold,
    hold::HoldIndex, resume::refuse_action,
};
use crate::{
    DeviceId, Result,
    escrow::{self, HolderId},
    membership::{DeviceRecord, list_devices},
    request::Context,
    restore, system,
    view::ItemView,
};

pub const BARRIERS_KEY: &str = "\0barriers";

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
struct Barrier {
    ticket: i64,
    opened_at_ms: i64,
    subject: Subject,
    /// The devices that have not returned the ticket.
    devices: BTreeSet<DeviceId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Barriers {
    /// At least the authority's clock at the last barrier, so that a restore reuses no ticket.
    last_ticket: i64,
    open: Vec<Barrier>,
    /// The devices that were missing when a restore hold of format version 1 was overridden.
    overridden_devices: BTreeSet<DeviceId>,
}

impl system::SystemValue for Barriers {}

impl Barriers {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(system::read_value(view, BARRIERS_KEY, Self::merge)?.unwrap_or_default())
    }

    fn merge(mut self, other: Self) -> Self {
        self.last_ticket = self.last_ticket.max(other.last_ticket);
        self.overridden_devices.extend(other.overridden_devices);
        for barrier in other.open {
            if !self.open.iter().any(|known| (known.ticket, &known.subject) == (barrier.ticket, &barrier.subject)) {
                self.open.push(barrier);
            }
        }
        self
    }

    pub fn store(&self, context: &mut Context<'_>) -> Result<()> {
        system::write_value(context.transaction, BARRIERS_KEY, self)
    }

    pub fn open_barrier(&mut self, now_ms: i64, subject: Subject, devices: BTreeSet<DeviceId>) {
        self.last_ticket = now_ms.max(self.last_ticket.saturating_add(1));
        self.open.push(Barrier { ticket: self.last_ticket, opened_at_ms: now_ms, subject, devices });
    }

    pub fn get_deadline_ms(&self) -> Option<i64> {
        self.open.iter().filter_map(Barrier::get_action).map(|action| action.expires_at_ms).min()
    }

    /// Returns `None` once the named devices and members have synchronized since the first call
    /// for `action`. A device or member that the household does not have is a policy violation.
    pub fn wait_for_devices(
        &mut self,
        context: &mut Context<'_>,
        action: WaitingAction,
        devices: &[DeviceId],
        members: &[String],
    ) -> Result<Option<Cause>> {
        for barrier in &self.open {
            if let Some(known) = barrier.get_action().filter(|known| known.id == action.id) {
                action.id.check_content(&known.content_hash, &action.content_hash)?;
                return Ok((!barrier.devices.is_empty()).then(|| describe_wait(Reason::FreshFrom, &barrier.devices)));
            }
        }
        let enrolled = list_devices(context.transaction)?;
        if let Some(unknown) = devices.iter().find(|device| !enrolled.iter().any(|record| record.device == **device)) {
            return Ok(Some(Cause::new(
                Reason::Policy,
                format!("fresh_from device {unknown} is not in the household"),
            )));
        }
        if let Some(unknown) = members.iter().find(|member| !enrolled.iter().any(|record| record.member == **member)) {
            return Ok(Some(Cause::new(Reason::Policy, format!("fresh_from member {unknown:?} has no device"))));
        }
        let awaited = select_devices(&enrolled, |record| {
            record.device != action.id.device && (devices.contains(&record.device) || members.contains(&record.member))
        });
        if awaited.is_empty() {
            return Ok(None);
        }
        if !HoldIndex::load(context.transaction)?.has_room_for(&action.id) {
            return Ok(Some(Cause::new(Reason::QueueFull, "the gate holds as many actions as it can")));
        }
        let cause = describe_wait(Reason::FreshFrom, &awaited);
        self.open_barrier(context.now_ms, Subject::Action(action), awaited);
        self.store(context)?;
        Ok(Some(cause))
    }

    pub fn find_action(&self, id: &ActionId) -> Option<WaitingAction> {
        self.open.iter().filter_map(Barrier::get_action).find(|action| action.id == *id).cloned()
    }

    /// Returns for how many devices the action `id` still waits.
    pub fn count_awaited_devices(&self, id: &ActionId) -> usize {
        let is_match = |barrier: &&Barrier| barrier.get_action().is_some_and(|action| action.id == *id);
        self.open.iter().find(is_match).map_or(0, |barrier| barrier.devices.len())
    }

    /// Removes the barrier of a decided action, if it has one.
    pub fn remove_action(&mut self, context: &mut Context<'_>, id: &ActionId) -> Result<Option<WaitingAction>> {
        let is_match = |barrier: &mut Barrier| barrier.get_action().is_some_and(|action| action.id == *id);
        let Some(barrier) = self.open.extract_if(.., is_match).last() else { return Ok(None) };
        self.store(context)?;
        Ok(barrier.get_action().cloned())
    }

    /// Stops waiting for `device` in the barriers that `filter` selects by ticket and subject.
    pub fn remove_device(&mut self, device: DeviceId, filter: impl Fn(i64, &Subject) -> bool) {
        for barrier in self.open.iter_mut().filter(|barrier| filter(barrier.ticket, &barrier.subject)) {
            barrier.devices.remove(&device);
        }
    }

    pub fn remove_subjects(&mut self, filter: impl Fn(&Subject) -> bool) -> Vec<Subject> {
        self.open.extract_if(.., |barrier| filter(&barrier.subject)).map(|barrier| barrier.subject).collect()
    }
}

impl Barrier {
    fn get_action(&self) -> Option<&WaitingAction> {
        match &self.subject {
            Subject::Action(action) => Some(action),
            _ => None,
        }
    }
}

/// Applies `change`, and then completes what no longer waits for a device or has expired. Writes
/// nothing if nothing changed.
pub(super) fn update_barriers(
    context: &mut Context<'_>,
    change: impl FnOnce(&mut Context<'_>, &mut Barriers) -> Result<()>,
) -> Result<()> {
    let original = Barriers::load(context.transaction)?;
    let mut barriers = original.clone();
    change(context, &mut barriers)?;
    let is_held = restore::get_awaited_devices(context.transaction)?.is_some();
    let is_complete = |barrier: &mut Barrier| match &barrier.subject {
        _ if is_held => false,
        Subject::Action(action) => context.now_ms >= action.expires_at_ms,
        Subject::WriteOff { .. } => barrier.devices.is_empty(),
        Subject::Restore | Subject::LostWrites => true,
    };
    let completed: Vec<Barrier> = barriers.open.extract_if(.., is_complete).collect();
    if barriers != original {
        barriers.store(context)?;
    }
    completed.into_iter().try_for_each(|barrier| match barrier.subject {
        Subject::Action(action) => refuse_waiting_action(context, action, build_expiry_cause()),
        Subject::WriteOff { budget, holder } => escrow::write_off_share(context, &budget, holder),
        Subject::Restore | Subject::LostWrites => Ok(()),
    })
}

/// Refuses an action that version 1 left with only its barrier. The hold index ends every other.
pub(super) fn refuse_waiting_action(context: &mut Context<'_>, action: WaitingAction, cause: Cause) -> Result<()> {
    if get_record_or_hold(context.transaction, &action.id)?.is_none() {
        let record = ActionRecord::for_arrival(action.content_hash, &action.kind, None, action.expires_at_ms);
        refuse_action(context, &action.id, record, cause)?;
    }
    Ok(())
}

/// Returns the devices that are not removed and that `filter` accepts.
pub(super) fn select_devices(records: &[DeviceRecord], filter: impl Fn(&DeviceRecord) -> bool) -> BTreeSet<DeviceId> {
    records.iter().filter(|record| !record.is_removed() && filter(record)).map(|record| record.device).collect()
}

/// Returns the tickets that `device` has yet to return.
pub fn list_tickets(view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<i64>> {
    let barriers = Barriers::load(view)?.open.into_iter();
    Ok(barriers.filter(|barrier| barrier.devices.contains(&device)).map(|barrier| barrier.ticket).collect())
}

/// Returns the awaited and the overridden devices of a restore that format version 1 kept among the barriers.
pub(crate) fn get_version_1_restore_hold(
    view: &mut dyn ItemView,
) -> Result<Option<(BTreeSet<DeviceId>, BTreeSet<DeviceId>)>> {
    let Barriers { open, overridden_devices, .. } = Barriers::load(view)?;
    let holds = open.into_iter().filter(|barrier| matches!(barrier.subject, Subject::Restore | Subject::LostWrites));
    let awaited: BTreeSet<_> = holds.flat_map(|barrier| barrier.devices).collect();
    Ok((!awaited.is_empty() || !overridden_devices.is_empty()).then_some((awaited, overridden_devices)))
}

fn describe_wait(reason: Reason, devices: &BTreeSet<DeviceId>) -> Cause {
    let devices: Vec<String> = devices.iter().map(DeviceId::to_string).collect();
    Cause::new(reason, format!("waiting for these devices to synchronize: {}", devices.join(", ")))
}

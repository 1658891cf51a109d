//! Barriers: waits until named devices have synchronized.
//!
//! `fresh_from`, a write-off and the hold after a cloud restore all need the same proof. The
//! authority publishes a barrier with a ticket. A device that finds itself in it returns the ticket
//! in a request, which the authority evaluates after every write that the device saved before. No
//! clock is compared, and a session that began before the barrier cannot satisfy it by accident.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ActionId, Cause, ContentHash, Reason, gate, get_record, restore};
use crate::{
    DeviceId, Result,
    escrow::{self, HolderId},
    membership::{DeviceRecord, list_devices},
    request::Context,
    system,
    view::ItemView,
};

pub const BARRIERS_KEY: &str = "\0barriers";
const MAX_WAITING_ACTIONS: usize = 256;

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
    /// Stays, with no devices, until the submitter repeats its request.
    Action(WaitingAction),
    WriteOff {
        budget: String,
        holder: HolderId,
    },
    /// The first phase of the restore hold, in which every device uploads what the cloud lost.
    Restore,
    /// Its second phase, for the submitters of commits whose writes no device had downloaded.
    LostWrites,
}

impl Subject {
    pub fn is_restore_hold(&self) -> bool {
        matches!(self, Self::Restore | Self::LostWrites)
    }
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
    /// The devices that were missing when a restore hold was overridden.
    pub excused_devices: BTreeSet<DeviceId>,
}

impl system::SystemValue for Barriers {}

impl Barriers {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(system::read_value(view, BARRIERS_KEY, Self::merge)?.unwrap_or_default())
    }

    fn merge(mut self, other: Self) -> Self {
        self.last_ticket = self.last_ticket.max(other.last_ticket);
        self.excused_devices.extend(other.excused_devices);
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

    /// Returns the time of a decision at `now_ms`. It precedes no earlier barrier even if the clock went backward,
    /// because [`is_restored_after`] would then report the decision as lost, and its submitter would repeat its writes.
    pub fn get_decision_time_ms(&self, now_ms: i64) -> i64 {
        now_ms.max(self.last_ticket)
    }

    /// Returns the devices for which the restore hold waits, or `None` if there is no hold.
    pub fn get_restore_devices(&self) -> Option<BTreeSet<DeviceId>> {
        let holds = self.open.iter().filter(|barrier| barrier.subject.is_restore_hold());
        holds.map(|barrier| barrier.devices.clone()).reduce(|left, right| &left | &right)
    }

    pub fn get_restore_cause(&self) -> Option<Cause> {
        Some(describe_wait(Reason::CloudRestored, &self.get_restore_devices()?))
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
        if self.open.len() >= MAX_WAITING_ACTIONS {
            return Ok(Some(Cause::new(Reason::QueueFull, format!("{MAX_WAITING_ACTIONS} actions wait for devices"))));
        }
        let cause = describe_wait(Reason::FreshFrom, &awaited);
        self.open_barrier(context.now_ms, Subject::Action(action), awaited);
        self.store(context)?;
        Ok(Some(cause))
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
    if barriers.get_restore_devices().is_some_and(|devices| devices.is_empty())
        && !barriers.remove_subjects(|subject| *subject == Subject::Restore).is_empty()
    {
        let submitters = &restore::list_submitters_of_lost_writes(context)? - &barriers.excused_devices;
        barriers.open_barrier(context.now_ms, Subject::LostWrites, submitters);
    }
    let is_held = barriers.get_restore_devices().is_some_and(|devices| !devices.is_empty());
    let is_complete = |barrier: &mut Barrier| match &barrier.subject {
        _ if is_held => false,
        Subject::Action(action) => context.now_ms >= action.expires_at_ms,
        Subject::WriteOff { .. } | Subject::Restore | Subject::LostWrites => barrier.devices.is_empty(),
    };
    let mut completed: Vec<Barrier> = barriers.open.extract_if(.., is_complete).collect();
    if barriers != original {
        barriers.store(context)?;
    }
    completed.sort_by_key(|barrier| !barrier.subject.is_restore_hold());
    completed.into_iter().try_for_each(|barrier| match barrier.subject {
        Subject::Action(action) => refuse_waiting_action(context, action, gate::build_expiry_cause()),
        Subject::WriteOff { budget, holder } => escrow::write_off_share(context, &budget, holder),
        Subject::Restore | Subject::LostWrites => restore::finish_restore(context),
    })
}

pub(super) fn refuse_waiting_action(context: &mut Context<'_>, action: WaitingAction, cause: Cause) -> Result<()> {
    if get_record(context.transaction, &action.id)?.is_none() {
        gate::refuse_action(context, &action.id, action.content_hash, action.kind, cause)?;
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

/// Returns the devices for which the hold after a cloud restore waits, or `None` if there is no hold.
pub fn get_restore_hold(view: &mut dyn ItemView) -> Result<Option<BTreeSet<DeviceId>>> {
    Ok(Barriers::load(view)?.get_restore_devices())
}

/// Reports whether `view` shows a restore hold that began after `time_ms` of the authority's clock.
pub fn is_restored_after(view: &mut dyn ItemView, time_ms: i64) -> Result<bool> {
    let barriers = Barriers::load(view)?.open;
    Ok(barriers.iter().any(|barrier| barrier.subject.is_restore_hold() && barrier.opened_at_ms > time_ms))
}

/// Reports whether a device may still upload writes that a restore has lost.
pub(super) fn awaits_uploads(view: &mut dyn ItemView) -> Result<bool> {
    Ok(Barriers::load(view)?.open.iter().any(|barrier| barrier.subject == Subject::Restore))
}

fn describe_wait(reason: Reason, devices: &BTreeSet<DeviceId>) -> Cause {
    let devices: Vec<String> = devices.iter().map(DeviceId::to_string).collect();
    Cause::new(reason, format!("waiting for these devices to synchronize: {}", devices.join(", ")))
}

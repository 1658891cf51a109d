//! The actions that wait at the gate.
//!
//! A held action has three parts: its record, an item with its content, and an entry in one small index that says
//! when to evaluate it again. A commit whose permit nobody has claimed keeps only the entry, until it expires.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};

use super::{
    ActionId, Cause, ContentHash, Decision, Submission, get_record_or_hold, outbox, suspension::find_suspension,
    sync_wait::SyncWaits,
};
use crate::{
    DeviceId, Principal, Result, escrow,
    model::{action::compute_hash, record::select_records},
    request::Context,
    system,
    view::ItemView,
};

const INDEX_KEY: &str = "\0holds";
const CONTENT_PREFIX: &str = "\0held/";
/// Of each household. A device keeps its further actions until there is room.
pub const MAX_HELD_ACTIONS: usize = 256;

/// What a held action waits for. Stored by index: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Condition {
    /// A change in the result of [`find_suspension`], so that the record always names the current cause.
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
}

impl Condition {
    pub fn for_suspension(cause: &Cause) -> Result<Self> {
        Ok(Self::Suspension { cause_hash: compute_hash(cause)? })
    }

    /// Reports whether the ledger keeps the action's amount free although it has no reservation.
    fn holds_amount(self) -> bool {
        matches!(self, Self::Devices { .. } | Self::OutboxRoom)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexEntry {
    pub condition: Condition,
    pub expires_at_ms: i64,
}

impl IndexEntry {
    fn get_deadline_ms(&self) -> Option<i64> {
        match self.condition {
            Condition::Suspension { .. } => None,
            Condition::Recall { deadline_ms } => Some(deadline_ms.min(self.expires_at_ms)),
            Condition::Devices { .. } | Condition::OutboxRoom | Condition::Submitter => Some(self.expires_at_ms),
        }
    }
}

/// What the gate needs to decide an action without its submitter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Content {
    pub principal: Principal,
    pub submission: Submission,
}

impl system::SystemValue for Content {}

/// In order of arrival.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HoldIndex(Vec<(ActionId, IndexEntry)>);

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

    pub(super) fn get_entry(&self, id: &ActionId) -> Option<IndexEntry> {
        self.0.iter().find(|(known, _)| known == id).map(|(_, entry)| *entry)
    }

    /// Returns the expired actions that wait for their submitter, which include the unclaimed commits.
    pub(super) fn list_abandoned_actions(&self, now_ms: i64) -> Vec<ActionId> {
        let is_abandoned =
            |entry: &IndexEntry| entry.condition == Condition::Submitter && now_ms >= entry.expires_at_ms;
        self.0.iter().filter(|(_, entry)| is_abandoned(entry)).map(|(id, _)| id.clone()).collect()
    }

    /// Returns the amounts that the actions which wait for devices or for the outbox will debit from `budget`, each with
    /// its submitter.
    pub fn list_held_amounts(
        &self,
        view: &mut dyn ItemView,
        budget: &str,
        now_ms: i64,
    ) -> Result<Vec<(DeviceId, u64)>> {
        let mut amounts = Vec::new();
        for (id, entry) in self.0.iter().filter(|(_, entry)| now_ms < entry.expires_at_ms) {
            if entry.condition.holds_amount()
                && let Some(Decision::Held(hold)) = get_record_or_hold(view, id)?.map(|record| record.decision)
            {
                amounts
                    .extend(hold.spend.filter(|spend| spend.budget == budget).map(|spend| (id.device, spend.amount)));
            }
        }
        Ok(amounts)
    }

    pub(super) fn has_room_for(&self, id: &ActionId) -> bool {
        self.0.len() < MAX_HELD_ACTIONS || self.get_entry(id).is_some()
    }

    /// Returns when an entry is next due even if the log does not change.
    pub fn get_deadline_ms(&self) -> Option<i64> {
        self.0.iter().filter_map(|(_, entry)| entry.get_deadline_ms()).min()
    }

    /// Returns the actions whose condition may have ended, each with whether its deadline has passed.
    pub fn list_due_actions(&self, context: &mut Context<'_>) -> Result<Vec<(ActionId, bool)>> {
        let (waits, is_outbox_full) = (SyncWaits::load(context.transaction)?, outbox::is_full(context.transaction)?);
        let (mut suspensions, mut due) = (BTreeMap::new(), Vec::new());
        for (id, entry) in &self.0 {
            let is_overdue = entry.get_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= context.now_ms);
            let has_ended = match entry.condition {
                Condition::Suspension { .. } => {
                    if let Entry::Vacant(slot) = suspensions.entry(id.device) {
                        let cause = find_suspension(context, id.device)?;
                        slot.insert(cause.as_ref().map(Condition::for_suspension).transpose()?);
                    }
                    suspensions[&id.device] != Some(entry.condition)
                }
                Condition::Devices { awaited_count } => waits.count_awaited_devices(id) != awaited_count,
                Condition::Recall { .. } => true,
                Condition::OutboxRoom => !is_outbox_full,
                Condition::Submitter => false,
            };
            due.extend((is_overdue || has_ended).then(|| (id.clone(), is_overdue)));
        }
        Ok(due)
    }
}

/// Returns how many more actions the gate can hold, as `view` shows it.
pub fn count_free_hold_slots(view: &mut dyn ItemView) -> Result<usize> {
    Ok(MAX_HELD_ACTIONS.saturating_sub(HoldIndex::load(view)?.0.len()))
}

/// Adds, replaces or with `None` removes the index entry of `id`. Writes nothing if nothing changes. The record of
/// `id` must be up to date, because the shares follow its held amount.
pub(super) fn set_index_entry(context: &mut Context<'_>, id: &ActionId, entry: Option<IndexEntry>) -> Result<()> {
    let mut index = HoldIndex::load(context.transaction)?;
    let [held_before, holds_now] =
        [index.get_entry(id), entry].map(|entry| entry.is_some_and(|entry| entry.condition.holds_amount()));
    match (index.0.iter().position(|(known, _)| known == id), entry) {
        (Some(offset), Some(entry)) if index.0[offset].1 != entry => index.0[offset].1 = entry,
        (Some(offset), None) => drop(index.0.remove(offset)),
        (None, Some(entry)) => index.0.push((id.clone(), entry)),
        _ => return Ok(()),
    }
    system::write_value(context.transaction, INDEX_KEY, &index)?;
    if held_before == holds_now { Ok(()) } else { escrow::reconcile_ledgers(context, None) }
}

/// Gives an index entry, which is due at once, to each held record that has none or waits for its submitter. A restore and
/// a damaged store can together lose a decision and keep its change of the entry.
pub(super) fn index_orphaned_holds(context: &mut Context<'_>) -> Result<()> {
    let mut index = HoldIndex::load(context.transaction)?;
    let is_orphan = |id: &ActionId| index.get_entry(id).is_none_or(|entry| entry.condition == Condition::Submitter);
    let orphans = select_records(context.transaction, |id, record| record.is_held() && is_orphan(id))?;
    if orphans.is_empty() {
        return Ok(());
    }
    for (id, record) in orphans {
        if let Decision::Held(hold) = record.decision {
            let condition = Condition::for_suspension(&hold.cause)?;
            index.0.retain(|(known, _)| *known != id);
            index.0.push((id, IndexEntry { condition, expires_at_ms: hold.expires_at_ms }));
        }
    }
    system::write_value(context.transaction, INDEX_KEY, &index)
}

/// The cause of a hold whose content a restore and damage have lost.
pub fn build_missing_content_cause() -> Cause {
    Cause::new(super::Reason::NeedsGate, "the gate lacks the action's content; submit it again")
}

/// Returns the submission that the gate holds. Its payload is present only for the cloud executor.
pub fn get_held_submission(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Submission>> {
    Ok(get_content(view, id)?.map(|content| content.submission))
}

pub(super) fn get_content(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Content>> {
    system::read_value(view, &id.build_key(CONTENT_PREFIX), |left, _| left)
}

/// Stores `content` unless `id` has its content already.
pub(super) fn store_content(context: &mut Context<'_>, id: &ActionId, content: &Content) -> Result<()> {
    let key = id.build_key(CONTENT_PREFIX);
    if context.transaction.get_item(&key)?.is_absent() {
        system::write_value(context.transaction, &key, content)?;
    }
    Ok(())
}

pub(super) fn delete_content(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let key = id.build_key(CONTENT_PREFIX);
    if !context.transaction.get_item(&key)?.is_absent() {
        system::delete_value(context.transaction, &key)?;
    }
    Ok(())
}

//! The events that the cloud service and the daemon's clients follow, and their derivation from a household's log.

use std::collections::{BTreeMap, BTreeSet};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Error, Result,
    batch::{Operation, find_entries},
    model::{ACTION_PREFIX, ActionId, ActionState, ActionStatus, Outcome, Reason, record::resolve_item},
    record::{Append, Record},
    scope::{ScopeId, Scopes, get_scope},
    system::RETIREMENT_KEY,
    view::ItemView,
};

/// Stored by index: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub enum EventType {
    /// The household's `changes` has news.
    #[serde(rename = "household.changed")]
    HouseholdChanged,
    /// The gate holds the action, or its reason for that has changed.
    #[serde(rename = "action.held")]
    ActionHeld,
    /// The action has committed or was refused.
    #[serde(rename = "action.decided")]
    ActionDecided,
    /// The action has an outcome, or a later one has replaced `unknown`.
    #[serde(rename = "action.finished")]
    ActionFinished,
    /// A write that was concurrent with the action's reads has arrived.
    #[serde(rename = "action.contested")]
    ActionContested,
}

impl std::fmt::Display for EventType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The status of an action after the commit that caused its event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ActionProgress {
    pub request_id: String,
    /// The submitter.
    pub device: DeviceId,
    pub state: ActionState,
    pub reason: Option<Reason>,
    pub outcome: Option<Outcome>,
    pub contested: bool,
}

impl From<ActionStatus> for ActionProgress {
    fn from(ActionStatus { request_id, device, state, reason, outcome, contested, .. }: ActionStatus) -> Self {
        Self { request_id, device, state, reason, outcome, contested }
    }
}

impl ActionProgress {
    /// Returns the events that lead from `previous` to this status, in the order of an action's life cycle.
    pub fn list_events(&self, previous: Option<&Self>) -> impl Iterator<Item = Event> {
        let is_new = |is_same: fn(&Self, &Self) -> bool| !previous.is_some_and(|previous| is_same(previous, self));
        let is_held = self.state == ActionState::Held;
        [
            (EventType::ActionHeld, is_held && is_new(|old, new| (old.state, old.reason) == (new.state, new.reason))),
            (EventType::ActionDecided, !is_held && is_new(|old, new| old.state == new.state)),
            (EventType::ActionFinished, self.outcome.is_some() && is_new(|old, new| old.outcome == new.outcome)),
            (EventType::ActionContested, self.contested && is_new(|old, _| old.contested)),
        ]
        .into_iter()
        .filter(|(_, has_occurred)| *has_occurred)
        .map(|(event_type, _)| Event { event_type, action: Some(self.clone()) })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub event_type: EventType,
    /// `None` for [`EventType::HouseholdChanged`].
    pub action: Option<ActionProgress>,
}

impl Event {
    pub const HOUSEHOLD_CHANGED: Self = Self { event_type: EventType::HouseholdChanged, action: None };
}

/// Returns what the cloud service learns of `append`, which follows the log of `view`. The change of the items comes
/// first, and then the actions in the order of their first writes.
pub fn derive_events(view: &mut dyn ItemView, append: &Append) -> Result<Vec<Event>> {
    let mut events = Vec::from_iter(has_item_change(view, append)?.then_some(Event::HOUSEHOLD_CHANGED));
    let (mut indexes, mut actions) = (BTreeMap::new(), Vec::new());
    for Record { positions, batch } in append.records.iter().filter(|record| record.batch.keys.has_system_key()) {
        let mut read_value = None;
        for entry in find_entries(&batch.versions, &batch.keys, |key| key.starts_with(ACTION_PREFIX.as_bytes())) {
            let key = entry.header.key;
            // A summary replaces a record without changing the action.
            if entry.header.operation != Operation::Put && !indexes.contains_key(key) {
                continue;
            }
            let index = *indexes.entry(key).or_insert(actions.len());
            if index == actions.len() {
                let item = view.get_item(key)?;
                actions.push((item.clone(), item));
            }
            entry.header.apply_to(&mut actions[index].1.versions, positions.get_position(entry.index), || {
                read_value.get_or_insert_with(|| batch.values.build_stored_reader())(entry.value_range.clone())
            })?;
        }
    }
    for (previous, current) in actions {
        let Some(id) = ActionId::parse_key(&current.key) else { continue };
        let request_id = match ScopeId::from_name(&id.request_id) {
            Some(_) => Scopes::load(view)?.decode_name(&id.request_id),
            None => Some(id.request_id.clone()),
        };
        let Some(request_id) = request_id else { continue };
        let convert = |status: ActionStatus| ActionProgress { request_id: request_id.clone(), ..status.into() };
        let mut read_progress = |item| match resolve_item(view, &id, item) {
            Ok(record) => Ok(record.map(|record| convert(record.get_status(&id)))),
            // An invalid record must not stop its household's rounds.
            Err(Error::Malformed(_)) => Ok(None),
            Err(error) => Err(error),
        };
        if let Some(current) = read_progress(&current)? {
            events.extend(current.list_events(read_progress(&previous)?.as_ref()));
        }
    }
    Ok(events)
}

/// Reports whether `append` changes an item of a scope that the cloud service may read.
fn has_item_change(view: &mut dyn ItemView, append: &Append) -> Result<bool> {
    let is_change = |key: &[u8]| key.first() != Some(&0) || key == RETIREMENT_KEY.as_bytes();
    let entries =
        append.records.iter().flat_map(|Record { batch, .. }| find_entries(&batch.versions, &batch.keys, is_change));
    let mut scope_ids = BTreeSet::new();
    // A purge retires tombstones, which changes no item.
    for entry in entries.filter(|entry| entry.header.operation != Operation::Retire) {
        let Some(id) = ScopeId::from_key(entry.header.key) else { return Ok(true) };
        if scope_ids.insert(id) && get_scope(view, id)?.is_some_and(|record| record.has_cloud) {
            return Ok(true);
        }
    }
    Ok(false)
}

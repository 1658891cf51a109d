//! The events that the cloud service and the daemon's clients follow, and their derivation from a household's log.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Error, Result, Version,
    batch::{Operation, find_entries},
    erasure::RECORD_PREFIX,
    item::Item,
    membership::DeviceRecord,
    model::{
        ACTION_PREFIX, ActionId, ActionRecord, ActionState, ActionStatus, Outcome, Reason, Transition,
        get_record_or_hold,
        record::{end_orphaned_effect, resolve_item},
    },
    record::{Append, Record},
    scope::{ScopeId, Scopes, get_scope},
    system::{self, RETIREMENT_KEY},
    view::ItemView,
};

const PAGE_SIZE: usize = 1024;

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
        .map(|(event_type, _)| Event { event_type, action: Some(self.clone()), scope: None })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub event_type: EventType,
    /// `None` for [`EventType::HouseholdChanged`].
    pub action: Option<ActionProgress>,
    /// That of `action`, whose deletion removes the event.
    pub scope: Option<ScopeId>,
}

impl Event {
    pub const HOUSEHOLD_CHANGED: Self = Self { event_type: EventType::HouseholdChanged, action: None, scope: None };
}

/// Returns what the cloud service learns of `append`, which follows the log of `view`. The change of the items comes
/// first, then the actions in the order of their first writes, and then the effects that a device's removal ends.
/// An action's record is decompressed only if `known_values` lacks it.
pub fn derive_events(
    view: &mut dyn ItemView,
    append: &Append,
    known_values: &FxHashMap<Version, Bytes>,
) -> Result<Vec<Event>> {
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
                if let Some(value) = known_values.get(&entry.header.version) {
                    return Ok(value.clone());
                }
                read_value.get_or_insert_with(|| batch.values.build_stored_reader())(entry.value_range.clone())
            })?;
        }
    }
    let removed_devices = find_removals(append)?;
    let orphaned = list_pending_effects(view, &removed_devices)?.into_iter();
    actions.extend(orphaned.filter(|item| !indexes.contains_key(item.key.as_str())).map(|item| (item.clone(), item)));
    for (previous, current) in actions {
        let Some(id) = ActionId::parse_key(&current.key) else { continue };
        let request_id = match ScopeId::from_name(&id.request_id) {
            Some(_) => Scopes::load(view)?.decode_name(&id.request_id),
            None => Some(id.request_id.clone()),
        };
        let Some(request_id) = request_id else { continue };
        let convert = |status: ActionStatus| ActionProgress { request_id: request_id.clone(), ..status.into() };
        let Some(mut current) = read_record(view, &id, &current)? else { continue };
        if removed_devices.contains(&id.device) && has_pending_device_effect(&current) {
            current.decision.apply(Transition::Finish(Outcome::Unknown.into()))?;
        }
        let previous =
            read_record(view, &id, &previous)?.map(|record| resolve_status(view, &id, record)).transpose()?;
        let (current, previous) = (convert(resolve_status(view, &id, current)?), previous.map(convert));
        let scope = ScopeId::from_name(&id.request_id);
        events.extend(current.list_events(previous.as_ref()).map(|event| Event { scope, ..event }));
    }
    Ok(events)
}

fn has_pending_device_effect(record: &ActionRecord) -> bool {
    record.get_commit().is_some_and(|commit| commit.is_pending() && commit.process.is_some())
}

/// An invalid record counts as absent, because it must not stop its household's rounds.
fn read_record(view: &mut dyn ItemView, id: &ActionId, item: &Item) -> Result<Option<ActionRecord>> {
    match resolve_item(view, id, item) {
        Err(Error::Malformed(_)) => Ok(None),
        result => result,
    }
}

/// Returns the status of `id` as `action/status` shows it.
pub fn get_action_status(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionStatus>> {
    get_record_or_hold(view, id)?.map(|record| resolve_status(view, id, record)).transpose()
}

fn resolve_status(view: &mut dyn ItemView, id: &ActionId, record: ActionRecord) -> Result<ActionStatus> {
    Ok(end_orphaned_effect(view, (id.clone(), record))?.1.get_status(id))
}

/// Returns the devices whose record `append` writes as removed.
fn find_removals(append: &Append) -> Result<Vec<DeviceId>> {
    let (mut devices, prefix) = (Vec::new(), DeviceRecord::KEY_PREFIX.as_bytes());
    for Record { batch, .. } in append.records.iter().filter(|record| record.batch.keys.has_system_key()) {
        let entries = find_entries(&batch.versions, &batch.keys, |key| key.starts_with(prefix));
        for entry in entries.filter(|entry| entry.header.operation == Operation::Put) {
            let value = batch.values.build_stored_reader()(entry.value_range.clone())?;
            let record = system::decode_value(&value).ok().filter(DeviceRecord::is_removed);
            devices.extend(record.map(|record| record.device));
        }
    }
    Ok(devices)
}

/// Returns the action records that await an outcome from one of `devices`. Unless that is empty, it reads every record.
pub fn list_pending_effects(view: &mut dyn ItemView, devices: &[DeviceId]) -> Result<Vec<Item>> {
    let (mut pending, mut after_key, mut has_more) = (Vec::new(), None, !devices.is_empty());
    while has_more {
        let items = view.list_items(ACTION_PREFIX, after_key.as_deref(), PAGE_SIZE)?;
        (after_key, has_more) = (items.last().map(|item| item.key.clone()), items.len() == PAGE_SIZE);
        for item in items {
            let Some(id) = ActionId::parse_key(&item.key).filter(|id| devices.contains(&id.device)) else { continue };
            if read_record(view, &id, &item)?.as_ref().is_some_and(has_pending_device_effect) {
                pending.push(item);
            }
        }
    }
    Ok(pending)
}

/// Reports whether `append` changes an item of a scope that the cloud service may read.
fn has_item_change(view: &mut dyn ItemView, append: &Append) -> Result<bool> {
    let is_change = |key: &[u8]| {
        key.first() != Some(&0) || key == RETIREMENT_KEY.as_bytes() || key.starts_with(RECORD_PREFIX.as_bytes())
    };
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

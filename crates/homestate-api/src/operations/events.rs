//! The cloud's event feed, and the changes of actions from which the daemon's stream builds the same events.

use std::collections::HashSet;

use homestate_core::{
    HouseholdId,
    contract::{ACTION_PREFIX, ActionId},
    events::{ActionProgress, EventType, get_action_status, list_pending_effects},
    membership::list_devices_removed_after,
    scope::Scopes,
    token::{Coverage, ReadToken, SelectorSet, has_seen},
    view::ItemView,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{LocalBackend, Result, local::ExecuteOnDevice};

/// A cloud node serves it at this path, which names no household.
pub const EVENTS_PATH: &str = "/v1/events";

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListEvents {
    /// The `cursor` of an earlier response. By default the feed starts now.
    pub after: Option<String>,
    /// From 0. By default that of `after`.
    pub partition: Option<u32>,
    /// The number of consumers that share the feed. By default that of `after`, or 1.
    #[schemars(range(min = 1))]
    pub partition_count: Option<u32>,
    /// The most events in the page: 1 to 10,000, by default 1,000.
    pub limit: Option<usize>,
    /// How long to wait for the first event. By default 0.
    #[schemars(range(min = 0, max = super::MAX_TIMEOUT_S))]
    pub wait_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FeedEvent {
    #[serde(rename = "type")]
    pub event_type: EventType,
    pub household: HouseholdId,
    #[serde(flatten)]
    pub action: Option<ActionProgress>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct EventPage {
    /// Those of one household are in the order of their commits.
    pub events: Vec<FeedEvent>,
    /// Pass it as `after`.
    pub cursor: String,
    /// More events may be ready.
    pub has_more: bool,
    /// Events since `after` may be lost. Read the partition's households again.
    pub reset: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListActionChanges {
    /// The `cursor` of an earlier response, or of `changes`.
    pub after: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ActionChanges {
    /// The current status of each action that changed.
    pub actions: Vec<ActionProgress>,
    /// Pass it as `after`.
    pub cursor: String,
    /// The changes since `after` are no longer known. List the actions again.
    pub reset: bool,
}

impl ExecuteOnDevice for ListActionChanges {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionChanges> {
        backend.read_store(|view| list_action_changes(view, &self.after))
    }
}

fn list_action_changes(view: &mut dyn ItemView, after: &str) -> Result<ActionChanges> {
    let since: ReadToken = after.split('.').next().unwrap_or_default().parse()?;
    let cursor = ReadToken::for_prefix("", false, view.get_read_point()?).with_coverage(Coverage::NoItems).to_string();
    let seen = since.point.resolve_knowledge(view)?;
    if !has_seen(view, &seen)? {
        return Ok(ActionChanges { actions: Vec::new(), cursor, reset: true });
    }
    let (selectors, mut ids) = (SelectorSet { prefixes: vec![ACTION_PREFIX], ..SelectorSet::default() }, Vec::new());
    view.scan_changes(seen.cursor.position, &selectors, &mut |key, version, _| {
        ids.extend(ActionId::parse_key(key).filter(|_| !seen.unpositioned.contains(version)));
    })?;
    let removed_devices = list_devices_removed_after(view, seen.cursor.position)?;
    ids.extend(list_pending_effects(view, &removed_devices)?.iter().filter_map(|item| ActionId::parse_key(&item.key)));
    let (scopes, mut listed_ids, mut actions) = (Scopes::load(view)?, HashSet::new(), Vec::new());
    for id in ids.iter().filter(|id| listed_ids.insert(*id)) {
        // A summary replaces a record without changing the action.
        if !view.get_versions(&id.build_key(ACTION_PREFIX))?.is_absent() {
            let status = get_action_status(view, id)?;
            actions.extend(status.and_then(|status| scopes.decode_status(status)).map(Into::into));
        }
    }
    Ok(ActionChanges { actions, cursor, reset: false })
}

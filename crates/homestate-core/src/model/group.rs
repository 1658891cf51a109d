//! Actions that commit in one step or not at all, and whose effects run in order.

use std::{collections::BTreeSet, sync::Arc};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Action, ActionState, ActionStatus, Consistency, OnUnavailable, validate_name};
use crate::{Error, Result, limits::validate_count};

pub const MAX_GROUP_ACTIONS: usize = 100;

/// Up to 100 gated actions that all commit, or none does. Their effects run in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ActionGroup {
    /// Identifies the group among those of its principal. A retry passes the same actions.
    pub group_id: String,
    pub actions: Vec<Action>,
}

/// What each action of a group knows of the others. It is part of the action's content.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupMembership {
    pub group_id: String,
    /// Of all its actions, in order.
    pub request_ids: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupStatus {
    pub group_id: String,
    pub state: ActionState,
    /// In the order of the group.
    pub actions: Vec<ActionStatus>,
}

impl ActionGroup {
    /// Validates the group, and returns its actions with their [`Action::group`].
    pub fn into_actions(self) -> Result<Vec<Action>> {
        let Self { group_id, mut actions } = self;
        let request_ids = actions.iter().map(|action| action.request_id.clone()).collect();
        let group = Arc::new(GroupMembership { group_id, request_ids });
        group.validate()?;
        for action in &mut actions {
            let problem = match action.consistency {
                Some(class) if class != Consistency::Gated => format!("asks for consistency {class}, not gated"),
                _ if action.on_unavailable == OnUnavailable::Refuse => "has on_unavailable refuse, not hold".to_owned(),
                _ => {
                    action.group = Some(group.clone());
                    continue;
                }
            };
            return Err(Error::InvalidInput(format!("action {:?} of a group {problem}", action.request_id)));
        }
        Ok(actions)
    }
}

impl GroupMembership {
    pub(crate) fn validate(&self) -> Result<()> {
        validate_name("group_id", &self.group_id)?;
        validate_count("the actions of a group", self.request_ids.len(), MAX_GROUP_ACTIONS)?;
        self.request_ids.iter().try_for_each(|request_id| validate_name("request_id", request_id))?;
        let mut known_ids = BTreeSet::new();
        let problem = match self.request_ids.iter().find(|request_id| !known_ids.insert(*request_id)) {
            Some(request_id) => format!("has the request_id {request_id:?} twice"),
            None if self.request_ids.is_empty() => "has no actions".to_owned(),
            None => return Ok(()),
        };
        Err(Error::InvalidInput(format!("group {:?} {problem}", self.group_id)))
    }

    /// Returns the request ids before and after `request_id`.
    pub fn split_around(&self, request_id: &str) -> (&[String], &[String]) {
        let index = self.request_ids.iter().position(|known| known == request_id);
        index.map_or((&[], &[]), |index| (&self.request_ids[..index], &self.request_ids[index + 1..]))
    }
}

impl GroupStatus {
    /// One refusal decides the group, although the others may still wait for the gate to say so.
    pub fn new(group_id: String, actions: Vec<ActionStatus>) -> Self {
        let has_state = |state: &ActionState| actions.iter().any(|status| status.state == *state);
        let state = [ActionState::Refused, ActionState::Held].into_iter().find(has_state);
        Self { group_id, state: state.unwrap_or(ActionState::Committed), actions }
    }
}

//! Actions that commit in one step or not at all, and whose effects run in order.

use std::{collections::BTreeSet, sync::Arc};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Action, ActionState, ActionStatus, Consistency, OnUnavailable, Submission, WriteId, validate_stored_name};
use crate::{
    DeviceId, Error, Result,
    limits::{self, validate_count, validate_size},
    view::Transaction,
};

pub const MAX_GROUP_ACTIONS: usize = 100;

/// Up to 100 gated actions that all commit, or none does. Their effects run in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ActionGroup {
    /// Identifies the group among those of its principal. A retry passes the same actions.
    pub group_id: String,
    #[serde(deserialize_with = "crate::limits::deserialize_short_list")]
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
    /// Validates the group, and returns its actions with their [`Action::group`] and the latest [`Action::not_before`].
    pub fn into_actions(self) -> Result<Vec<Action>> {
        let Self { group_id, mut actions } = self;
        let request_ids = actions.iter().map(|action| action.request_id.clone()).collect();
        let group = Arc::new(GroupMembership { group_id, request_ids });
        group.validate()?;
        let not_before = actions.iter().filter_map(|action| action.not_before).max();
        for action in &mut actions {
            let problem = match action.consistency {
                Some(class) if class != Consistency::Gated => format!("asks for consistency {class}, not gated"),
                _ if action.on_unavailable == OnUnavailable::Refuse => "has on_unavailable refuse, not hold".to_owned(),
                _ => {
                    (action.group, action.not_before) = (Some(group.clone()), not_before);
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
        validate_stored_name("group_id", &self.group_id)?;
        validate_count("the actions of a group", self.request_ids.len(), MAX_GROUP_ACTIONS)?;
        self.request_ids.iter().try_for_each(|request_id| validate_stored_name("request_id", request_id))?;
        let mut known_ids = BTreeSet::new();
        let problem = match self.request_ids.iter().find(|request_id| !known_ids.insert(*request_id)) {
            Some(request_id) => format!("has the request_id {request_id:?} twice"),
            None if self.request_ids.is_empty() => "has no actions".to_owned(),
            None => return Ok(()),
        };
        Err(Error::InvalidInput(format!("group {:?} {problem}", self.group_id)))
    }

    pub fn contains(&self, request_id: &str) -> bool {
        self.request_ids.iter().any(|known| known == request_id)
    }

    /// Fails if `device` has used the group's id for other actions, and otherwise records that use.
    pub fn record_id(&self, transaction: &mut dyn Transaction, device: DeviceId) -> Result<()> {
        match WriteId::for_group(self)?.save_once(transaction, device, |_| Ok(Vec::new())) {
            Err(Error::InvalidInput(_)) => Err(Error::InvalidInput(format!(
                "group_id {:?} already names a group of other actions; use a new group_id",
                self.group_id
            ))),
            result => result.map(drop),
        }
    }
}

/// Checks that the actions of a group are together within the limits of one action.
pub fn validate_group_size<'a>(submissions: impl Iterator<Item = &'a Submission> + Clone) -> Result<()> {
    let writes = submissions.clone().flat_map(Submission::iter_writes);
    limits::validate_transaction(writes.map(|write| (write.key.as_str(), write.value.as_deref())))?;
    let read_count = submissions.clone().map(|submission| submission.reads.iter().count()).sum();
    validate_count("the reads of a group", read_count, limits::MAX_READS_PER_ACTION)?;
    let payloads = submissions.clone().filter_map(|submission| submission.payload.as_ref());
    let payload_bytes = payloads.map(|payload| payload.as_str().len()).sum();
    validate_size("the payloads of a group", payload_bytes, super::action::MAX_PAYLOAD_BYTES)?;
    // The gate may store each action's relations a second time.
    let stored = Vec::from_iter(submissions.map(|submission| (submission, &submission.extension.relations)));
    let byte_count = postcard::experimental::serialized_size(&stored)?;
    validate_size("the group with its reads, writes and payloads", byte_count, limits::MAX_ACTION_BYTES)
}

impl GroupStatus {
    /// One refusal decides the group, although the others may still wait for the gate to say so.
    pub fn new(group_id: String, actions: Vec<ActionStatus>) -> Self {
        let has_state = |state: &ActionState| actions.iter().any(|status| status.state == *state);
        let state = [ActionState::Refused, ActionState::Held].into_iter().find(has_state);
        Self { group_id, state: state.unwrap_or(ActionState::Committed), actions }
    }
}

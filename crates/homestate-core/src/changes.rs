//! Orders the owners' changes to the policy and the budgets, so that no late or repeated copy of one takes effect.
//!
//! One system item lists the ids of the last changes. A [`crate::request::Request::Change`] applies only directly after the change that it
//! names, so each of its copies is void once it, or any other change, has applied. A sender that still waits learns
//! whether its change was among them, and otherwise names the new last change.

use serde::{Deserialize, Serialize};

use crate::{
    Result,
    request::{ChangeId, Response},
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const CHANGES_KEY: &str = SystemKey::Changes.get_key();

const MAX_RECENT_CHANGES: usize = 64;

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct RecentChanges(Vec<u64>);

impl system::SystemValue for RecentChanges {}

impl RecentChanges {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(system::read_value(view, CHANGES_KEY, Self::merge)?.unwrap_or_default())
    }

    fn get_last_id(&self) -> u64 {
        self.0.last().copied().unwrap_or(0)
    }

    fn merge(mut self, mut other: Self) -> Self {
        other.0.retain(|id| !self.0.contains(id));
        self.0.append(&mut other.0);
        self
    }

    /// Stores `id` as the last change.
    pub fn record_change(mut self, transaction: &mut dyn Transaction, id: u64) -> Result<()> {
        self.0.push(id);
        self.0.drain(..self.0.len().saturating_sub(MAX_RECENT_CHANGES));
        system::write_value(transaction, CHANGES_KEY, &self)
    }

    /// Returns the answer to a change that must not be applied.
    pub fn find_answer(&self, ChangeId { id, previous_id }: ChangeId) -> Option<Response> {
        if self.0.contains(&id) {
            return Some(Response::Done);
        }
        let last_id = self.get_last_id();
        let is_forgotten = |id| self.0.len() >= MAX_RECENT_CHANGES && !self.0.contains(&id);
        let may_have_applied = previous_id.is_some_and(is_forgotten);
        (previous_id != Some(last_id)).then_some(Response::Outdated { last_id, may_have_applied })
    }
}

impl ChangeId {
    /// Returns the id of the last change that `view` shows.
    pub fn read_last_id(view: &mut dyn ItemView) -> Result<u64> {
        Ok(RecentChanges::load(view)?.get_last_id())
    }
}

//! Orders the owners' changes to the policy and the budgets, so that no late or repeated copy of one takes effect.
//!
//! One system item lists the ids of the last changes. A [`Request::Change`] applies only directly after the change that it
//! names, so each of its copies is void once it, or any other change, has applied. A sender that still waits learns
//! whether its change was among them, and otherwise names the new last change.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{round::Evaluator, session::Session};
use crate::{
    Result, contract,
    request::{ChangeId, Request, Response},
    restore, system,
    view::ItemView,
};

const CHANGES_KEY: &str = "\0changes";
const MAX_RECENT_CHANGES: usize = 64;

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
struct RecentChanges(Vec<u64>);

impl system::SystemValue for RecentChanges {}

impl ChangeId {
    /// Returns the id of the last change that `view` shows.
    pub fn read_last_id(view: &mut dyn ItemView) -> Result<u64> {
        Ok(RecentChanges::load(view)?.get_last_id())
    }
}

impl RecentChanges {
    fn load(view: &mut dyn ItemView) -> Result<Self> {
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

    /// Returns the answer to a change that must not be applied.
    fn find_answer(&self, ChangeId { id, previous_id }: ChangeId) -> Option<Response> {
        if self.0.contains(&id) {
            return Some(Response::Done);
        }
        let last_id = self.get_last_id();
        let is_forgotten = |id| self.0.len() >= MAX_RECENT_CHANGES && !self.0.contains(&id);
        let may_have_applied = previous_id.is_some_and(is_forgotten);
        (previous_id != Some(last_id)).then_some(Response::Outdated { last_id, may_have_applied })
    }
}

impl Evaluator<'_> {
    /// Evaluates a request for which [`contract::Request::is_owner_change`] holds. Without `change` it always applies.
    pub(super) fn evaluate_change(
        &mut self,
        session: &Session,
        request_id: u64,
        change: Option<ChangeId>,
        request: contract::Request,
    ) -> Result<Option<Response>> {
        let mut recent = RecentChanges::load(&mut self.overlay)?;
        let id = match change {
            Some(change) => {
                if let Some(answer) = recent.find_answer(change) {
                    return Ok(Some(answer));
                }
                let unwrapped = Request::Contract(request.clone());
                self.run_step(&session.principal, |context| restore::check_request(context, &unwrapped))?;
                change.id
            }
            None => {
                let digest = Sha256::digest(postcard::to_stdvec(&self.overlay.get_knowledge()?.cursor)?);
                u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
            }
        };
        let response = self.evaluate_contract_request(session, request_id, request)?;
        recent.0.push(id);
        recent.0.drain(..recent.0.len().saturating_sub(MAX_RECENT_CHANGES));
        self.run_step(&session.principal, |context| system::write_value(context.transaction, CHANGES_KEY, &recent))?;
        Ok(response)
    }
}

//! Evaluates the owners' changes to the policy and the budgets, in the order of [`homestate_core::changes`].

use homestate_core::{
    Result,
    changes::RecentChanges,
    contract, recovery,
    request::{ChangeId, Request, Response},
    view::ItemView,
};
use sha2::{Digest, Sha256};

use super::{round::Evaluator, session::Session};

impl Evaluator<'_> {
    /// Evaluates a request for which [`contract::Request::is_owner_change`] holds. Without `change` it always applies.
    pub(super) fn evaluate_change(
        &mut self,
        session: &Session,
        request_id: u64,
        change: Option<ChangeId>,
        request: contract::Request,
    ) -> Result<Option<Response>> {
        let recent = RecentChanges::load(&mut self.overlay)?;
        let id = match change {
            Some(change) => {
                if let Some(answer) = recent.find_answer(change) {
                    return Ok(Some(answer));
                }
                let unwrapped = Request::Contract(request.clone());
                self.run_step(&session.principal, |context| recovery::check_request(context, &unwrapped))?;
                change.id
            }
            None => {
                let digest = Sha256::digest(postcard::to_stdvec(&self.overlay.get_knowledge()?.cursor)?);
                u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
            }
        };
        let response = self.evaluate_contract_request(session, request_id, request)?;
        self.run_step(&session.principal, |context| recent.record_change(context.transaction, id))?;
        Ok(response)
    }
}

//! Postpones every decision that depends on the time while it may lack the duration of a stop of all nodes.

use homestate_core::{
    Error, Result, contract, membership,
    request::{Request, Response},
};

use super::{Authority, round::Evaluator, session::Session};

/// The interval at which held actions check whether the time has caught up.
pub(super) const TIME_POLL_INTERVAL_MS: i64 = 1000;

impl Authority {
    /// While `may_be_behind` is set, no action commits, no effect starts, no ledger is charged, no share is granted
    /// and no invite is created or redeemed.
    pub fn set_clock_unconfirmed(&mut self, may_be_behind: bool) {
        if self.is_clock_unconfirmed && !may_be_behind {
            self.is_evaluation_requested = true;
            self.household.iter_mut().for_each(|household| household.has_unfinished_step = true);
        }
        self.is_clock_unconfirmed = may_be_behind;
    }
}

impl Evaluator<'_> {
    /// Fails with an error that every client repeats if `request` depends on a time that may be behind.
    /// A cancellation applies first, so that the action cannot commit before its repetition.
    pub fn check_time_dependency(&mut self, session: &Session, id: u64, request: &Request) -> Result<()> {
        use contract::Request::{
            CancelSubmission, CheckEffect, FindSubmission, StartAttempt, Submit, SubmitAction, SubmitGroup,
        };
        let depends_on_time = matches!(
            request,
            Request::Contract(Submit { .. } | SubmitAction(_) | SubmitGroup(_) | CheckEffect { .. } | StartAttempt { .. })
                // A device takes the answers to these for clock readings.
                | Request::Contract(CancelSubmission { .. } | FindSubmission { .. })
                | Request::Membership(membership::Request::Enroll { .. } | membership::Request::CreateInvite { .. })
        );
        if depends_on_time && self.household.is_clock_unconfirmed {
            if let Request::Contract(cancellation @ CancelSubmission { .. }) = request {
                self.evaluate_contract_request(session, id, cancellation.clone())?;
            }
            return Err(Error::LeaderChanged(
                "after a stop of all nodes, expiry cannot be checked until enough of their clocks agree".to_owned(),
            ));
        }
        Ok(())
    }

    /// Omits a time that may be behind from the `response` to a settlement. A device would take it for proof that its
    /// spends fell in an earlier period.
    pub fn omit_lagging_time(&self, response: Response) -> Response {
        if self.household.is_clock_unconfirmed { Response::Done } else { response }
    }
}

//! Postpones every decision that depends on an expiry while the time may lack the duration of a stop of all nodes.

use super::{Authority, round::Evaluator};
use crate::{Error, Result, contract, membership, request::Request};

/// The interval at which held actions check whether the time has caught up.
pub(super) const TIME_POLL_INTERVAL_MS: i64 = 1000;

impl Authority {
    /// While `may_be_behind` is set, no action commits, no effect starts and no invite is redeemed.
    pub fn set_time_may_be_behind(&mut self, may_be_behind: bool) {
        self.may_time_be_behind = may_be_behind;
    }
}

impl Evaluator<'_> {
    /// Fails with an error that every client repeats if `request` depends on a time that may be behind.
    pub fn check_time_dependency(&self, request: &Request) -> Result<()> {
        use contract::Request::{CheckEffect, StartAttempt, Submit, SubmitAction};
        let depends_on_time = matches!(
            request,
            Request::Contract(Submit { .. } | SubmitAction(_) | CheckEffect { .. } | StartAttempt { .. })
                | Request::Membership(membership::Request::Enroll { .. })
        );
        if depends_on_time && self.household.may_time_be_behind {
            return Err(Error::LeaderChanged(
                "after a stop of all nodes, expiry cannot be checked until enough of their clocks agree".to_owned(),
            ));
        }
        Ok(())
    }
}

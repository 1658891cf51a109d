//! Records that ledger updates are deferred until the cluster clock is confirmed.
//!
//! A ledger's period may then have ended, so no spend, credit or write-off is charged to it.

use serde::{Deserialize, Serialize};

use crate::{
    Result,
    request::Context,
    system::{self, SystemKey},
    view::ItemView,
};

const DEFERRAL_KEY: &str = SystemKey::Deferral.get_key();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Deferral {
    /// Counters, credits or write-offs are due.
    Charges,
    /// The ledgers must also be computed again from the action records.
    Rebuild,
}

impl system::SystemValue for Deferral {}

pub fn get_deferral(view: &mut dyn ItemView) -> Result<Option<Deferral>> {
    system::read_value(view, DEFERRAL_KEY, Deferral::max)
}

/// Returns whether the time may be behind, in which case it records `deferral`.
pub(crate) fn defer_if_time_lags(context: &mut Context<'_>, deferral: Deferral) -> Result<bool> {
    if context.is_clock_unconfirmed && get_deferral(context.transaction)? < Some(deferral) {
        system::write_value(context.transaction, DEFERRAL_KEY, &deferral)?;
    }
    Ok(context.is_clock_unconfirmed)
}

pub(crate) fn delete_deferral(context: &mut Context<'_>) -> Result<()> {
    system::delete_value(context.transaction, DEFERRAL_KEY)
}

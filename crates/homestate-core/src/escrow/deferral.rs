//! Records in the log that the ledgers await the end of a time that may be behind.
//!
//! A ledger's period may then have ended, so no spend, credit or write-off is charged to it.

use serde::{Deserialize, Serialize};

use crate::{Result, request::Context, system, view::ItemView};

const DEFERRAL_KEY: &str = "\0deferral";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Deferral {
    /// Counters, credits or write-offs are due.
    Charges,
    /// The ledgers must also be computed again from the action records.
    Rebuild,
}

impl system::SystemValue for Deferral {}

pub(crate) fn get_deferral(view: &mut dyn ItemView) -> Result<Option<Deferral>> {
    system::read_value(view, DEFERRAL_KEY, Deferral::max)
}

/// Returns whether the time may be behind, in which case it records `deferral`.
pub(crate) fn defer_if_time_lags(context: &mut Context<'_>, deferral: Deferral) -> Result<bool> {
    if context.may_time_be_behind && get_deferral(context.transaction)? < Some(deferral) {
        system::write_value(context.transaction, DEFERRAL_KEY, &deferral)?;
    }
    Ok(context.may_time_be_behind)
}

pub(crate) fn delete_deferral(context: &mut Context<'_>) -> Result<()> {
    system::delete_value(context.transaction, DEFERRAL_KEY)
}

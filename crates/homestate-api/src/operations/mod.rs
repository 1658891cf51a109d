//! Each operation's request, its response, and its execution on a device. [`crate::table`] lists them.
//!
//! A request rejects unknown fields, so that a misspelled one is not silently ignored.

mod actions;
mod approvals;
mod budgets;
mod changes;
mod effects;
mod erasure;
mod events;
mod groups;
mod household;
mod read;
mod scopes;
mod search;
mod store;
mod subscriptions;
mod sync;
mod write;

use std::time::Duration;

pub use self::{
    actions::*, approvals::*, budgets::*, changes::*, effects::*, erasure::*, events::*, groups::*, household::*,
    read::*, scopes::*, search::*, store::*, subscriptions::*, sync::*, write::*,
};
use crate::{Error, Result};

pub(crate) const MAX_TIMEOUT_S: f64 = 7.0 * 86_400.0;

pub fn convert_timeout(timeout_s: f64) -> Result<Duration> {
    if !(0.0..=MAX_TIMEOUT_S).contains(&timeout_s) {
        return Err(Error::invalid_input(format!("timeout is {timeout_s}; it must be 0 to {MAX_TIMEOUT_S} seconds")));
    }
    Ok(Duration::from_secs_f64(timeout_s))
}

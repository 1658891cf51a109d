//! The states of a household in which the gate decides nothing.

use super::Cause;
use crate::{DeviceId, Result, request::Context, restore};

/// Returns why no decision on an action of `_submitter` can be final now, not even its expiry or cancellation.
///
/// The gate holds such actions, and calls this again after each round that writes a system item or has a timer.
pub(super) fn find_suspension(context: &mut Context<'_>, _submitter: DeviceId) -> Result<Option<Cause>> {
    restore::get_hold_cause(context.transaction)
}

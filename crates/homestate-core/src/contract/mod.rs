//! Contracts and the commit gate.

use serde::{Deserialize, Serialize};

use crate::{Principal, Result, item::PreparedWrite, request::Context, view::ItemView};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {}

/// A change in the household that held actions, budgets or effects may be waiting for.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The principal's whole backlog is in. Precedes the session's requests.
    Synchronized,
    /// The principal uploaded writes to these system keys.
    SystemWrites(Vec<String>),
    /// The principal's cursor showed that the cloud has lost part of its log.
    Diverged,
    /// A membership request removed this device.
    DeviceRemoved(crate::DeviceId),
    /// The time that the last call of [`get_next_deadline_ms`] returned has come, or the server
    /// asked for an evaluation.
    Timer,
}

pub fn handle_request(_context: &mut Context<'_>, request: Request) -> Result<Response> {
    match request {}
}

pub fn handle_event(_context: &mut Context<'_>, _event: Event) -> Result<()> {
    Ok(())
}

/// Returns when [`Event::Timer`] is next needed. Called after each round that wrote system items.
pub fn get_next_deadline_ms(_view: &mut dyn ItemView) -> Result<Option<i64>> {
    Ok(None)
}

/// Checks that `principal` may make these user writes. Called before the local save.
pub fn check_write_permission(
    _view: &mut dyn ItemView,
    _principal: &Principal,
    _writes: &[PreparedWrite],
) -> Result<()> {
    Ok(())
}

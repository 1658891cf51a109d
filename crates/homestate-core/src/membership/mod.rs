//! The household record, invites and the device list.

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Result, request::Context, view::ItemView};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {}

/// A request that removes a device also calls `contract::handle_event` with `DeviceRemoved`.
pub fn handle_request(_context: &mut Context<'_>, request: Request) -> Result<Response> {
    match request {}
}

/// Returns the removed devices. Called when an authority starts and after each membership request.
pub fn list_removed_devices(_view: &mut dyn ItemView) -> Result<Vec<DeviceId>> {
    Ok(Vec::new())
}

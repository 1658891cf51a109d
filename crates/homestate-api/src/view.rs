//! The operations that read only replicated state, so that a device and a node answer them alike.

use homestate_core::{contract, membership, view::ItemView};

use crate::{DeviceInfo, DeviceList, Error, ErrorCode, Request, Response, Result, get_item, list_changes, list_items};

/// Executes `get`, `list`, `changes`, `device/list` or `policy/show`.
pub fn execute_read(view: &mut dyn ItemView, request: &Request) -> Result<Response> {
    Ok(match request {
        Request::Get(request) => get_item(view, request)?.into(),
        Request::List(request) => list_items(view, request)?.into(),
        Request::Changes(request) => list_changes(view, request)?.into(),
        Request::ShowPolicy(_) => contract::get_policy(view)?.into(),
        Request::ListDevices(_) => {
            DeviceList { devices: membership::list_devices(view)?.into_iter().map(DeviceInfo::from).collect() }.into()
        }
        _ => return Err(Error::new(ErrorCode::NotFound, "this replica does not serve the operation")),
    })
}

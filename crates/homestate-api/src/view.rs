//! The operations that read only replicated state, so that a device and a node answer them alike.

use homestate_core::{
    contract,
    membership::{self, DeviceRecord, sync_time::get_sync_time_ms},
    view::ItemView,
};

use crate::{DeviceInfo, DeviceList, Error, ErrorCode, Request, Response, Result, get_item, list_items};

/// Executes `get`, `list`, `device/list` or `policy/show`.
pub fn execute_read(view: &mut dyn ItemView, request: &Request) -> Result<Response> {
    Ok(match request {
        Request::Get(request) => get_item(view, request)?.into(),
        Request::List(request) => list_items(view, request)?.into(),
        Request::ShowPolicy(_) => contract::get_policy(view)?.into(),
        Request::ListDevices(_) => list_devices(view)?.into(),
        _ => return Err(Error::new(ErrorCode::NotFound, "this replica does not serve the operation")),
    })
}

fn list_devices(view: &mut dyn ItemView) -> Result<DeviceList> {
    let devices = membership::list_devices(view)?.into_iter().map(|record| {
        let (removed, last_sync_at_ms) = (record.is_removed(), get_sync_time_ms(view, record.device)?);
        let DeviceRecord { device, name, member, role, enrolled_at_ms, .. } = record;
        Ok(DeviceInfo { device, name, member, role, enrolled_at_ms, removed, last_sync_at_ms })
    });
    Ok(DeviceList { devices: devices.collect::<Result<_>>()? })
}

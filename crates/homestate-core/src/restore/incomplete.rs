//! Awaited stores that know that they have lost data. They upload what they have, and never state that it is complete.

use super::{RestoreId, StoreId, get_state};
use crate::{
    DeviceId, Result,
    id::HolderId,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

impl SystemValue for RestoreId {}

fn build_key(StoreId { device, holder }: StoreId) -> String {
    format!(
        "{}{device}/{}",
        SystemKey::IncompleteReport.get_prefix(),
        holder.map(|holder| format!("{:016x}", holder.0)).unwrap_or_default()
    )
}

/// Records that the store `holder` of `device` has lost data, if the hold awaits it or may do so later. Returns whether so.
pub fn record_incomplete_report(transaction: &mut dyn Transaction, device: DeviceId, holder: HolderId) -> Result<bool> {
    let (state, mut is_awaited) = (get_state(transaction)?, false);
    let unlisted = state.may_await_later(device).then_some(StoreId { device, holder: None });
    let stores = state.iter_awaited_stores().chain(unlisted);
    for key in stores.filter(|store| store.is_reported_by(device, holder)).map(build_key) {
        is_awaited = true;
        if system::read_value(transaction, &key, RestoreId::max)? != Some(state.id) {
            system::write_value(transaction, &key, &state.id)?;
        }
    }
    Ok(is_awaited)
}

/// Returns the devices whose awaited stores have all synchronized, and have lost data.
pub fn list_incomplete_reports(view: &mut dyn ItemView) -> Result<Vec<DeviceId>> {
    let state = get_state(view)?;
    let mut devices = state.list_awaited_devices();
    for store in state.iter_awaited_stores() {
        if system::read_value(view, &build_key(store), RestoreId::max)? != Some(state.id) {
            devices.retain(|device| *device != store.device);
        }
    }
    Ok(devices)
}

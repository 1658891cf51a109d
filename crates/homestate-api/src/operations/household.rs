//! The household's devices and its policy.

use homestate_core::{
    DeviceId, Role, contract,
    membership::{self, DeviceRecord, sync_time::get_sync_time_ms},
    view::ItemView,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{LocalBackend, Policy, Result, local::ExecuteOnDevice};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DeviceInfo {
    pub device: DeviceId,
    pub name: String,
    pub member: String,
    pub role: Role,
    pub enrolled_at_ms: i64,
    pub removed: bool,
    /// When the device's daemon or `sync` command last reached the cloud, by its own clock and to
    /// within 15 minutes.
    pub last_sync_at_ms: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DeviceList {
    pub devices: Vec<DeviceInfo>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListDevices {}

impl ExecuteOnDevice for ListDevices {
    async fn execute(self, backend: &LocalBackend) -> Result<DeviceList> {
        backend.read_store(|view| list_devices(view))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InviteDevice {
    /// From 1 to the default of 7 days.
    #[schemars(range(min = 1, max = 604_800))]
    pub expires_in_s: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DeviceInvite {
    pub invite: String,
    pub expires_at_ms: i64,
}

impl ExecuteOnDevice for InviteDevice {
    async fn execute(self, _: &LocalBackend) -> Result<DeviceInvite> {
        Err(crate::Error::new(crate::ErrorCode::NotFound, "only a cloud node serves this operation"))
    }
}

pub fn list_devices(view: &mut dyn ItemView) -> Result<DeviceList> {
    let devices = membership::list_devices(view)?.into_iter().map(|record| {
        let (removed, last_sync_at_ms) = (record.is_removed(), get_sync_time_ms(view, record.device)?);
        let DeviceRecord { device, name, member, role, enrolled_at_ms, .. } = record;
        Ok(DeviceInfo { device, name, member, role, enrolled_at_ms, removed, last_sync_at_ms })
    });
    Ok(DeviceList { devices: devices.collect::<Result<_>>()? })
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoveDevice {
    pub device: DeviceId,
}

impl ExecuteOnDevice for RemoveDevice {
    async fn execute(self, backend: &LocalBackend) -> Result<DeviceList> {
        backend.require_cloud()?.remove_device(self.device).await?;
        ListDevices {}.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowPolicy {}

impl ExecuteOnDevice for ShowPolicy {
    async fn execute(self, backend: &LocalBackend) -> Result<Policy> {
        backend.read_store(|view| Ok(contract::get_policy(view)?))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetPolicy {
    pub policy: Policy,
}

impl ExecuteOnDevice for SetPolicy {
    async fn execute(self, backend: &LocalBackend) -> Result<Policy> {
        backend.require_cloud()?.set_policy(self.policy).await?;
        ShowPolicy {}.execute(backend).await
    }
}

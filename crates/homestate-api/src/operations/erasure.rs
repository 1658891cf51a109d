//! The operations that destroy data. None can be undone.

use std::time::Duration;

use homestate::Device;
use homestate_core::delegation::Delegation;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use super::convert_timeout;
use crate::{Empty, Error, LocalBackend, Result, local::ExecuteOnDevice};

const DEFAULT_TIMEOUT_S: f64 = 60.0;

/// Returns how long an operation with these fields waits for the cloud's files, if it does.
pub fn get_erasure_timeout(wait: bool, timeout_s: Option<f64>) -> Result<Option<Duration>> {
    if !wait && timeout_s.is_some() {
        return Err(Error::invalid_input("timeout_s is set, but wait is not"));
    }
    wait.then(|| convert_timeout(timeout_s.unwrap_or(DEFAULT_TIMEOUT_S))).transpose()
}

async fn finish_erasure(device: &Device, timeout: Option<Duration>) -> Result<Erased> {
    if let Some(timeout) = timeout {
        device.wait_for_erasure(timeout).await?;
    }
    Ok(Erased { cloud_files_cleared: timeout.is_some() })
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Erased {
    /// No node's files have the bytes. Without `wait` that takes up to an hour.
    pub cloud_files_cleared: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Erase {
    /// Every key that starts with this text is erased. The empty prefix is the whole scope.
    pub prefix: String,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
    /// Return only once no node's files have the bytes.
    #[serde(default)]
    pub wait: bool,
    /// The seconds after which `wait` fails, by default 60. The erasure has then still taken effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<f64>,
}

impl Erase {
    async fn execute_with(self, backend: &LocalBackend, delegation: Option<Delegation>) -> Result<Erased> {
        let (device, timeout) = (backend.require_cloud()?, get_erasure_timeout(self.wait, self.timeout_s)?);
        device.erase_as(Some(&backend.get_caller()), delegation, self.scope.as_deref(), &self.prefix).await?;
        finish_erasure(device, timeout).await
    }
}

impl ExecuteOnDevice for Erase {
    async fn execute(self, backend: &LocalBackend) -> Result<Erased> {
        self.execute_with(backend, None).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DelegatedErase {
    /// As in `erase`.
    pub prefix: String,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
    /// Under these prefixes the erasure has the device's rights.
    #[serde(default)]
    pub allowed_prefixes: Vec<String>,
}

impl ExecuteOnDevice for DelegatedErase {
    async fn execute(self, backend: &LocalBackend) -> Result<Erased> {
        let erase = Erase { prefix: self.prefix, scope: self.scope, wait: false, timeout_s: None };
        erase.execute_with(backend, Some(Delegation::new(self.allowed_prefixes))).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteScope {
    pub name: String,
    /// As in `erase`.
    #[serde(default)]
    pub wait: bool,
    /// As in `erase`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<f64>,
}

impl ExecuteOnDevice for DeleteScope {
    async fn execute(self, backend: &LocalBackend) -> Result<Erased> {
        let (device, timeout) = (backend.require_cloud()?, get_erasure_timeout(self.wait, self.timeout_s)?);
        device.delete_scope(&self.name).await?;
        finish_erasure(device, timeout).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoveMember {
    pub member: String,
    /// As in `erase`, for the scopes that had no other member.
    #[serde(default)]
    pub wait: bool,
    /// As in `erase`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<f64>,
}

impl ExecuteOnDevice for RemoveMember {
    async fn execute(self, backend: &LocalBackend) -> Result<Erased> {
        let (device, timeout) = (backend.require_cloud()?, get_erasure_timeout(self.wait, self.timeout_s)?);
        if self.wait && self.member == device.get_principal().member {
            return Err(Error::invalid_input("a device cannot wait for the removal of its own member"));
        }
        device.remove_member(&self.member).await?;
        finish_erasure(device, timeout).await
    }
}

/// This device's unsent writes to a scope that was deleted. `export` with this `scope` prints them.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct KeptWrites {
    pub scope: String,
    pub write_count: u64,
}

impl From<homestate::KeptWrites> for KeptWrites {
    fn from(homestate::KeptWrites { scope, write_count }: homestate::KeptWrites) -> Self {
        Self { scope, write_count }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DiscardKeptWrites {
    /// From `kept_writes` of `status`.
    pub name: String,
}

impl ExecuteOnDevice for DiscardKeptWrites {
    async fn execute(self, backend: &LocalBackend) -> Result<Empty> {
        Ok(block_in_place(|| backend.get_device().discard_kept_writes(&self.name)).map(|()| Empty {})?)
    }
}

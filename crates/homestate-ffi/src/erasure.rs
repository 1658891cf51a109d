//! The calls that destroy data. Each is online, and none can be undone.

use std::time::Duration;

use crate::{Device, error::Result};

#[uniffi::export]
impl Device {
    /// Removes every version of every key that starts with `prefix`, in `scope` or the default scope.
    #[uniffi::method(default(scope = None))]
    pub fn erase_prefix(&self, prefix: String, scope: Option<String>) -> Result<()> {
        let device = self.get_handle()?.clone();
        Ok(self.process.runtime.block_on(device.erase(scope.as_deref(), &prefix))?)
    }

    /// Removes a scope with its items and its key. Only a member of its audience may.
    pub fn delete_scope(&self, name: String) -> Result<()> {
        let device = self.get_handle()?.clone();
        Ok(self.process.runtime.block_on(device.delete_scope(&name))?)
    }

    /// Removes a member's devices, and deletes the scopes that have no other member. Owner only.
    pub fn remove_member(&self, member: String) -> Result<()> {
        let device = self.get_handle()?.clone();
        Ok(self.process.runtime.block_on(device.remove_member(&member))?)
    }

    /// Returns once no node's files have what was erased so far. Without this call that takes up to an hour.
    pub fn wait_for_erasure(&self, timeout_ms: u64) -> Result<()> {
        let device = self.get_handle()?.clone();
        Ok(self.process.runtime.block_on(device.wait_for_erasure(Duration::from_millis(timeout_ms)))?)
    }
}

//! What the model may write: what a member may, plus the prefixes of `--allow-write`, and never a grant.
//!
//! Outside those prefixes it may only add to the keys that the policy requires an action to read. Otherwise it could
//! remove a rule, and then act against it.

use anyhow::{Result, bail, ensure};
use homestate_api::{GetStatus, Item, ListDevices, Policy};
use homestate_core::{
    Principal, Role,
    contract::GRANT_PREFIX,
    delegation::{Delegation, validate_allowed_prefix},
};

use crate::target::Target;

/// The value parser of `--allow-write`.
pub fn parse_allowed_prefix(prefix: &str) -> Result<String> {
    ensure!(!prefix.starts_with(GRANT_PREFIX), "the MCP server never writes a grant");
    validate_allowed_prefix(prefix)?;
    Ok(prefix.to_owned())
}

/// Refuses a write that would supersede a value which the model has not seen.
#[derive(Debug, thiserror::Error)]
#[error("{:?} has a value that you have not recalled, so nothing was changed; {remedy}", item.key)]
pub struct UnreadItem {
    pub item: Item,
    pub remedy: &'static str,
}

pub struct WriteRights {
    allowed_prefixes: Vec<String>,
    /// This device, with the role `member`. It is known once the device has synchronized.
    principal: Option<Principal>,
}

impl WriteRights {
    pub fn new(allowed_prefixes: Vec<String>) -> Self {
        Self { allowed_prefixes, principal: None }
    }

    /// The store checks the device's own rights too, so `--allow-write` never exceeds them.
    pub async fn check_write(&mut self, target: &Target, policy: &Policy, key: &str, is_delete: bool) -> Result<()> {
        let principal = self.get_principal(target).await?;
        if let Some(violation) = self.build_delegation(&[key]).find_violation(policy, &principal, key, is_delete) {
            bail!(violation);
        }
        Ok(())
    }

    /// Reports whether the model may only add `key`.
    pub fn is_protected(&self, policy: &Policy, key: &str) -> bool {
        policy.is_required_read(key) && !self.allowed_prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Returns the rights that the cloud checks for a write of `keys`.
    pub fn build_delegation(&self, keys: &[&str]) -> Delegation {
        let is_used = |prefix: &&String| keys.iter().any(|key| key.starts_with(*prefix));
        Delegation::new(self.allowed_prefixes.iter().filter(is_used).cloned().collect())
    }

    /// Returns the allowed prefixes that share a key with `prefix`.
    pub fn list_overlapping_prefixes(&self, prefix: &str) -> Vec<String> {
        let overlaps = |allowed: &&String| prefix.starts_with(*allowed) || allowed.starts_with(prefix);
        self.allowed_prefixes.iter().filter(overlaps).cloned().collect()
    }

    async fn get_principal(&mut self, target: &Target) -> Result<Principal> {
        if let Some(principal) = &self.principal {
            return Ok(principal.clone());
        }
        let device = target.call(GetStatus {}).await?.device;
        let build_principal = |member| Principal { device, member, role: Role::Member };
        let info = target.call(ListDevices {}).await?.devices.into_iter().find(|info| info.device == device);
        self.principal = info.map(|info| build_principal(info.member));
        Ok(self.principal.clone().unwrap_or_else(|| build_principal(String::new())))
    }
}

/// Fails unless a write of `value` adds the protected `item`, or repeats its only value.
pub fn require_addition(item: &Item, value: Option<&[u8]>) -> Result<()> {
    let is_kept = |version: &homestate_api::ItemVersion| version.value.as_deref().map(str::as_bytes) == value;
    ensure!(
        value.is_some() && !item.conflict && item.versions.iter().all(is_kept),
        "{:?} is under the policy's required_reads, where you may add keys, but not replace or delete them; ask the \
         user to change it, or to start this server with --allow-write",
        item.key
    );
    Ok(())
}

//! What the model may write: what a member may, plus the prefixes of `--allow-write`, and never a grant.

use anyhow::{Result, bail, ensure};
use homestate_api::{GetStatus, ListDevices, Policy};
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

    /// Returns the rights that the cloud checks for a write of `keys`.
    pub fn build_delegation(&self, keys: &[&str]) -> Delegation {
        let is_used = |prefix: &&String| keys.iter().any(|key| key.starts_with(*prefix));
        Delegation {
            allowed_prefixes: self.allowed_prefixes.iter().filter(is_used).cloned().collect::<Vec<_>>().into(),
        }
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

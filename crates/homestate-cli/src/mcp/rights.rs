//! What the model may write: what a member may, plus the prefixes of `--allow-write`, and never a grant.

use anyhow::{Result, bail, ensure};
use homestate_api::{GetStatus, ListDevices, Policy};
use homestate_core::{Principal, Role, contract::GRANT_PREFIX};

use crate::target::Target;

/// The value parser of `--allow-write`.
pub fn parse_allowed_prefix(prefix: &str) -> Result<String> {
    ensure!(!prefix.starts_with(GRANT_PREFIX), "the MCP server never writes a grant");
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
        let is_grant =
            key.starts_with(GRANT_PREFIX) || policy.kinds.values().any(|kind| kind.grant.as_deref() == Some(key));
        ensure!(is_delete || !is_grant, "{key:?} is a grant, which MCP cannot put; ask an owner to put it");
        if self.allowed_prefixes.iter().any(|prefix| key.starts_with(prefix)) || !policy.is_restricted(key) {
            return Ok(());
        }
        if policy.find_write_violation(&self.get_principal(target).await?, key, is_delete).is_some() {
            bail!("the policy's writers do not let a member write {key:?}, and no --allow-write prefix covers it");
        }
        Ok(())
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

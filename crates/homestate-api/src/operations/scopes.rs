//! The household's scopes.

use homestate_core::{
    scope::{self, ScopeRecord},
    view::ItemView,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{LocalBackend, Result, local::ExecuteOnDevice};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ScopeInfo {
    pub name: String,
    /// As the scope was created. Unless it is private, every member is in the audience too.
    pub members: Vec<String>,
    /// The scope is encrypted, and only `members` may read it.
    pub private: bool,
    /// This replica stores the scope.
    pub subscribed: bool,
    /// The caller is in the audience, and can read the scope now.
    pub readable: bool,
}

impl ScopeInfo {
    pub fn read(view: &mut dyn ItemView, record: &ScopeRecord) -> Result<Self> {
        let subscribed = view.check_subscribed(&record.id.build_prefix()).is_ok();
        let has_key = !record.id.is_private() || !view.is_device() || view.read_scope_key(record.id)?.is_some();
        Ok(Self {
            name: record.name.clone(),
            members: record.list_members(),
            private: record.id.is_private(),
            subscribed,
            readable: subscribed && has_key && record.is_open_to(view),
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ScopeList {
    /// By name.
    pub scopes: Vec<ScopeInfo>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListScopes {}

impl ExecuteOnDevice for ListScopes {
    async fn execute(self, backend: &LocalBackend) -> Result<ScopeList> {
        backend.read_store(|view| list_scopes(view))
    }
}

pub fn list_scopes(view: &mut dyn ItemView) -> Result<ScopeList> {
    let records = scope::list_scopes(view)?;
    Ok(ScopeList { scopes: records.iter().map(|record| ScopeInfo::read(view, record)).collect::<Result<_>>()? })
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateScope {
    pub name: String,
    /// Naming members makes the scope private, with a fixed audience. `cloud` admits the cloud service and the webhooks,
    /// and does not make it private.
    #[serde(default)]
    pub members: Vec<String>,
}

impl ExecuteOnDevice for CreateScope {
    async fn execute(self, backend: &LocalBackend) -> Result<ScopeInfo> {
        let record = backend.require_cloud()?.create_scope(&self.name, &self.members).await?;
        backend.read_store(|view| ScopeInfo::read(view, &record))
    }
}

//! Budgets, and the shares that devices may spend offline.

use std::collections::BTreeMap;

use homestate_core::{
    DeviceId,
    escrow::{BudgetChange, PeriodLength},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::{BudgetStatus, LocalBackend, Result, local::ExecuteOnDevice};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowBudget {
    pub name: String,
}

impl ExecuteOnDevice for ShowBudget {
    async fn execute(self, backend: &LocalBackend) -> Result<BudgetStatus> {
        Ok(block_in_place(|| backend.get_device().get_budget(&self.name))?)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct BudgetList {
    pub budgets: Vec<BudgetStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListBudgets {}

impl ExecuteOnDevice for ListBudgets {
    async fn execute(self, backend: &LocalBackend) -> Result<BudgetList> {
        Ok(BudgetList { budgets: block_in_place(|| backend.get_device().list_budgets())? })
    }
}

/// Amounts are in minor units.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetBudget {
    pub name: String,
    pub limit: u64,
    pub currency: String,
    pub period: PeriodLength,
    /// The cap on the sum of the devices' offline shares. Without it, a budget keeps its cap, and a new one has 0.
    #[serde(default)]
    pub escrow: Option<u64>,
    /// Accepts that a longer period counts the amounts for which a release before 0.4.0 stored no day.
    #[serde(default)]
    pub count_undated: bool,
    /// The budget against which this one's spends and shares count too. Without it, a budget keeps its parent. "" removes it.
    #[serde(default)]
    pub parent: Option<String>,
    /// The only member whose devices may spend. Without it, a budget keeps its member. "" allows every member.
    #[serde(default)]
    pub member: Option<String>,
}

impl ExecuteOnDevice for SetBudget {
    async fn execute(self, backend: &LocalBackend) -> Result<BudgetStatus> {
        let Self { name, limit, currency, period, escrow, count_undated, parent, member } = self;
        backend
            .require_cloud()?
            .change_allowance(&name, BudgetChange { limit, currency, period, escrow, count_undated }, parent, member)
            .await?;
        ShowBudget { name }.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SplitBudget {
    pub name: String,
    /// The target share of each device. An empty object returns to the automatic split.
    pub shares: BTreeMap<DeviceId, u64>,
}

impl ExecuteOnDevice for SplitBudget {
    async fn execute(self, backend: &LocalBackend) -> Result<BudgetStatus> {
        backend.require_cloud()?.split_budget(&self.name, self.shares.into_iter().collect()).await?;
        ShowBudget { name: self.name }.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeShare {
    pub name: String,
    pub device: DeviceId,
}

impl ExecuteOnDevice for RevokeShare {
    async fn execute(self, backend: &LocalBackend) -> Result<BudgetStatus> {
        backend.require_cloud()?.revoke_share(&self.name, self.device).await?;
        ShowBudget { name: self.name }.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteOffShare {
    pub name: String,
    pub device: DeviceId,
    /// Accepts that a transfer which no donor has reported may be charged twice.
    #[serde(default)]
    pub force: bool,
}

impl ExecuteOnDevice for WriteOffShare {
    async fn execute(self, backend: &LocalBackend) -> Result<BudgetStatus> {
        match self.force {
            true => backend.require_cloud()?.force_write_off(&self.name, self.device).await?,
            false => backend.require_cloud()?.write_off_share(&self.name, self.device).await?,
        }
        ShowBudget { name: self.name }.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferShare {
    pub name: String,
    pub device: DeviceId,
    pub amount: u64,
    /// A retry with the same id transfers once.
    pub transfer_id: Option<String>,
}

impl ExecuteOnDevice for TransferShare {
    async fn execute(self, backend: &LocalBackend) -> Result<BudgetStatus> {
        let (device, transfer_id) = (backend.get_device(), self.transfer_id.as_deref());
        block_in_place(|| device.transfer_share_once(transfer_id, &self.name, self.device, self.amount))?;
        ShowBudget { name: self.name }.execute(backend).await
    }
}

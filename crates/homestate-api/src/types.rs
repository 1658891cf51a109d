//! The requests and responses for synchronization, devices, budgets, actions and effects.

use std::{collections::BTreeMap, time::Duration};

use homestate_core::{
    DeviceId, HouseholdId, Role,
    contract::{ActionId, Effect, JsonText},
    escrow::PeriodLength,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Action, ActionStatus, BudgetStatus, Error, Item, ItemWrite, Outcome, Policy, Report, Result,
    read::{build_page_error, resolve_limit},
};

pub const DEFAULT_SYNC_TIMEOUT_S: f64 = 60.0;
pub const DEFAULT_ACTION_TIMEOUT_S: f64 = 15.0;
pub(crate) const MAX_TIMEOUT_S: f64 = 7.0 * 86_400.0;

pub fn convert_timeout(timeout_s: f64) -> Result<Duration> {
    if !(0.0..=MAX_TIMEOUT_S).contains(&timeout_s) {
        return Err(Error::invalid_input(format!("timeout is {timeout_s}; it must be 0 to {MAX_TIMEOUT_S} seconds")));
    }
    Ok(Duration::from_secs_f64(timeout_s))
}

/// A request rejects unknown fields, so that a misspelled one is not silently ignored.
macro_rules! define_requests {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields)]
        $item
    )*};
}

define_requests! {
    pub struct ListUnsynced {}
    pub struct GetStatus {}
    pub struct Compact {}
    pub struct Verify {}
    pub struct ListDevices {}
    pub struct ShowPolicy {}
    pub struct ListBudgets {}

    pub struct Synchronize {
        /// The `host:port` of a device of this household. The cloud is then not contacted.
        pub peer: Option<String>,
        /// By default 60.
        pub timeout_s: Option<f64>,
        /// At the timeout, return the report with `complete: false` instead of an error.
        #[serde(default)]
        pub allow_incomplete: bool,
    }

    pub struct ShowCloud {}

    pub struct SetCloud {
        /// Each is `host:port`.
        pub addresses: Vec<String>,
    }

    pub struct RemoveDevice {
        pub device: DeviceId,
    }

    pub struct SetPolicy {
        pub policy: Policy,
    }

    pub struct ShowBudget {
        pub name: String,
    }

    /// Amounts are in minor units.
    pub struct SetBudget {
        pub name: String,
        pub limit: u64,
        pub currency: String,
        pub period: PeriodLength,
        /// The cap on the sum of the devices' offline shares. Without it, a budget keeps its cap, and a new one has 0.
        #[serde(default)]
        pub escrow: Option<u64>,
    }

    pub struct SplitBudget {
        pub name: String,
        /// The target share of each device. An empty object returns to the automatic split.
        pub shares: BTreeMap<DeviceId, u64>,
    }

    pub struct RevokeShare {
        pub name: String,
        pub device: DeviceId,
    }

    pub struct WriteOffShare {
        pub name: String,
        pub device: DeviceId,
    }

    pub struct TransferShare {
        pub name: String,
        pub device: DeviceId,
        pub amount: u64,
        /// A retry with the same id transfers once.
        pub transfer_id: Option<String>,
    }

    pub struct SubmitAction {
        pub action: Action,
        /// Do not connect or wait for the gate. Ignored by a cloud node.
        #[serde(default)]
        pub offline: bool,
        /// How long to wait for a decision before the action is returned as held. By default 15.
        pub timeout_s: Option<f64>,
        /// A unique name of a client without `Homestate-Caller`. The action's writes supersede those of that client's
        /// earlier held actions. Ignored by a cloud node.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub session: Option<String>,
        /// With `session`, the client's reads of keys that the action writes. They select what those writes supersede,
        /// and the gate does not check them.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub session_reads: Vec<homestate_core::token::ReadToken>,
    }

    pub struct ExplainAction {
        pub action: Action,
    }

    pub struct GetActionStatus {
        pub request_id: String,
    }

    pub struct ListActions {
        /// The most actions in the page: 1 to 10,000, by default 1,000.
        pub limit: Option<usize>,
        /// `next_page` of the previous page.
        pub page: Option<String>,
    }

    pub struct CancelAction {
        pub request_id: String,
    }

    pub struct ReportOutcome {
        pub request_id: String,
        pub report: Report,
    }

    pub struct RefundAction {
        pub request_id: String,
        /// A retry with the same id refunds once.
        pub refund_id: String,
        pub amount: u64,
    }

    /// Selects the effects that a client of the effect stream handles. By default all.
    #[derive(Default)]
    pub struct StreamEffects {
        pub request_id: Option<String>,
        pub kind: Option<String>,
        /// A unique name, for `effect/close`.
        pub stream_id: Option<String>,
        /// How many effects the client runs at a time, by default 1. With 0 it gets only those of local commits.
        pub max_running: Option<usize>,
        /// Extends the 10 minutes after which an unfinished effect is `unknown`.
        pub extra_timeout_s: Option<u32>,
    }

    pub struct CloseEffectStream {
        pub stream_id: String,
    }

    pub struct DelegatedWrite {
        pub write: ItemWrite,
        /// Under these prefixes the write has the device's rights.
        #[serde(default)]
        pub allowed_prefixes: Vec<String>,
    }

    pub struct FinishEffect {
        pub effect_id: String,
        /// `failed` states that certainly nothing happened.
        pub outcome: Outcome,
        /// The amount really charged, if it is less than the declared amount.
        pub charged: Option<u64>,
        pub result: Option<JsonText>,
    }
}

/// An event of the effect stream. It is delivered to one client, once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingEffect {
    pub effect_id: String,
    pub action: Effect,
    /// The device has committed the action itself, so the effect has no permit that could expire.
    #[serde(default)]
    pub is_local: bool,
    /// From this uptime of the machine on, the effect must not start.
    #[serde(default)]
    pub deadline_uptime_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Empty {}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct UnsyncedItems {
    /// The first 50 in key order.
    pub items: Vec<Item>,
    pub item_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Imported {
    pub imported_writes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub household: HouseholdId,
    pub device: DeviceId,
    /// A session with the cloud is open.
    pub connected: bool,
    /// The writes on this device that the cloud has not confirmed.
    pub unsynced_writes: u64,
    pub held_actions: u64,
    pub conflict_count: u64,
    pub stored_bytes: u64,
    /// The live keys and values. A put that would take them past `quota_bytes` is refused.
    pub used_bytes: u64,
    pub quota_bytes: u64,
    /// Why the latest connection failed, if it did.
    pub last_error: Option<String>,
    /// Where the rollback guard is.
    pub guard_directory: Option<String>,
    /// Why the rollback guard lets no local or escrow action run now.
    pub guard_problem: Option<String>,
    /// What this device had when it lost its guard, or what a copy of its store has. `budget/write-off` ends it.
    pub stranded_shares: Vec<homestate_core::contract::Spend>,
    /// The unsent writes that the last repair of a damaged store lost. `verify` lists them.
    pub lost_writes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CloudAddresses {
    /// Where the device looks for its cloud.
    pub addresses: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SyncReport {
    pub sent_writes: u64,
    pub received_writes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub complete: bool,
    /// Why the exchange is not complete.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    pub remaining: RemainingWork,
    /// What this sync could not bring back when it repaired a damaged store.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost: Option<crate::Losses>,
}

/// What a later sync has to do.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RemainingWork {
    pub unsynced_writes: u64,
    pub held_actions: u64,
    /// At most this many writes of the other side's log are missing. Null if it did not answer.
    pub unreceived_writes: Option<u64>,
}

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
pub struct BudgetList {
    pub budgets: Vec<BudgetStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ActionList {
    /// By request id.
    pub actions: Vec<ActionStatus>,
    /// On every page but the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_page: Option<String>,
}

impl ListActions {
    /// `list` returns up to a number of the actions that follow an id.
    pub fn read_page(
        &self,
        list: impl FnOnce(Option<&ActionId>, usize) -> Result<Vec<ActionStatus>>,
    ) -> Result<ActionList> {
        let parse_page = |text: &str| {
            let id = text.split_once(':').and_then(|(device, id)| Some(ActionId::new(id, device.parse().ok()?)));
            id.ok_or_else(build_page_error)
        };
        let limit = resolve_limit(self.limit)?;
        let mut actions = list(self.page.as_deref().map(parse_page).transpose()?.as_ref(), limit + 1)?;
        let last = (actions.len() > limit).then(|| &actions[limit - 1]);
        let next_page = last.map(|status| format!("{}:{}", status.device, status.request_id));
        actions.truncate(limit);
        Ok(ActionList { actions, next_page })
    }
}

//! The state and the maintenance of a device's store.

use homestate_core::{
    DeviceId, HouseholdId,
    contract::{ACTION_PREFIX, ActionId},
    events::get_action_status,
    membership::get_household,
    scope::{Scope, Scopes},
    view::ItemView,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::{ActionStatus, Item, LocalBackend, Result, Verification, local::ExecuteOnDevice};

const MAX_UNSYNCED_ITEMS: usize = 50;
const MAX_UNSYNCED_ACTIONS: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub household: HouseholdId,
    /// Null until the first sync.
    pub household_name: Option<String>,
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
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_writes: Vec<crate::KeptWrites>,
    /// This device was removed, and has erased what it had received. `export` prints its unconfirmed writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub erased: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GetStatus {}

impl ExecuteOnDevice for GetStatus {
    async fn execute(self, backend: &LocalBackend) -> Result<Status> {
        block_in_place(|| get_status(backend.get_device()))
    }
}

fn get_status(device: &homestate::Device) -> Result<Status> {
    let (status, guard, sync_state) = (device.get_status()?, device.get_guard_status()?, device.get_sync_state());
    let read_household = |view: &mut homestate::StoreTransaction<'_>| {
        view.begin_item_access()?;
        Ok(get_household(view)?)
    };
    Ok(Status {
        household: device.get_household_id(),
        // A store that is being repaired may lack the record.
        household_name: device.read(read_household).ok().flatten().map(|record| record.name),
        device: device.get_device_id(),
        connected: sync_state.is_connected(),
        unsynced_writes: status.unsynced_writes,
        held_actions: status.held_actions,
        conflict_count: status.conflict_count,
        stored_bytes: status.stored_bytes,
        used_bytes: status.used_bytes,
        quota_bytes: status.quota_bytes,
        last_error: sync_state.get_last_error().map(str::to_owned),
        guard_directory: guard.directory.map(|directory| directory.display().to_string()),
        guard_problem: guard.problem,
        stranded_shares: guard.stranded_shares,
        lost_writes: device.get_losses()?.write_count,
        kept_writes: device.list_kept_writes()?.into_iter().map(Into::into).collect(),
        erased: device.is_erased(),
    })
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Compact {}

impl ExecuteOnDevice for Compact {
    async fn execute(self, backend: &LocalBackend) -> Result<Status> {
        block_in_place(|| backend.get_device().compact())?;
        GetStatus {}.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Verify {}

impl ExecuteOnDevice for Verify {
    async fn execute(self, backend: &LocalBackend) -> Result<Verification> {
        Ok(block_in_place(|| backend.get_device().verify())?)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct UnsyncedItems {
    /// Up to 50, in key order.
    pub items: Vec<Item>,
    pub item_count: usize,
    /// Without a `scope`, up to 1,000 actions of any readable scope whose decision or outcome the cloud lacks.
    pub actions: Vec<ActionStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListUnsynced {
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

impl ExecuteOnDevice for ListUnsynced {
    async fn execute(self, backend: &LocalBackend) -> Result<UnsyncedItems> {
        backend.read_store(|view| {
            let (scope, point) = (Scope::open(view, self.scope.as_deref())?, view.get_read_point()?);
            let (keys, item_count) = view.list_unsynced_keys(&scope.encode_prefix("")?, MAX_UNSYNCED_ITEMS)?;
            let mut items = Vec::new();
            for key in &keys {
                items.extend(Item::decode(scope, view.get_item(key)?, point.clone()));
            }
            items.sort_unstable_by(|left, right| left.key.cmp(&right.key));
            let mut actions = Vec::new();
            if self.scope.is_none() {
                let (scopes, (keys, _)) =
                    (Scopes::load(view)?, view.list_unsynced_keys(ACTION_PREFIX, MAX_UNSYNCED_ACTIONS)?);
                for id in keys.iter().filter_map(|key| ActionId::parse_key(key)) {
                    actions.extend(get_action_status(view, &id)?.and_then(|status| scopes.decode_status(status)));
                }
            }
            Ok(UnsyncedItems { items, item_count, actions })
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Imported {
    pub imported_writes: u64,
    /// More than 1 if the import exceeds 8 MiB. Other replicas may then show a part of it.
    pub transaction_count: u64,
}

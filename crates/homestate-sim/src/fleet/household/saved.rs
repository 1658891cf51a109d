//! Saves a household at the end of its setup, and restores it. Its devices are closed and opened again, as by a restart
//! of their processes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context as _, Result};
use homestate::{Device, DeviceId, HouseholdId, action::MemoryGuard};
use homestate_check::history::ActionId;
use rand::{Rng as _, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{
    Context, Household,
    actions::PlannedAction,
    clock::{DeviceClock, SavedClock},
    device::Equipment,
    keys::{Insertions, LiveKeys},
};
use crate::fleet::{
    measure::{ActionLog, EscrowUpdate, Ledger},
    plan::{DevicePlan, HouseholdPlan},
    random::Rng,
    results::RunResult,
    setup_cache::{SetupEntry, copy_tree},
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
struct SavedDevice {
    id: DeviceId,
    plan: DevicePlan,
    is_retired: bool,
    clock: SavedClock,
    guard: Vec<u8>,
    live_keys: LiveKeys,
    escrow_spends: Vec<BTreeMap<ActionId, u64>>,
    has_synchronized: bool,
    returned_budgets: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct SavedHousehold {
    id: HouseholdId,
    time_s: f64,
    seed: u64,
    devices: Vec<SavedDevice>,
    ledger: Ledger,
    actions: Vec<ActionLog>,
    escrow_updates: Vec<EscrowUpdate>,
    insertions: Insertions,
    held_actions: BTreeMap<usize, PlannedAction>,
    action_count: u64,
    read_count: u64,
    result: RunResult,
}

impl Household {
    /// Ends the household in this process.
    pub async fn save(self: Arc<Self>, entry: SetupEntry) -> Result<()> {
        while self.tasks.len() > self.state.lock().held_actions.len() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        for device in self.list_devices() {
            device.close().await;
        }
        tokio::task::spawn_blocking(move || self.write_entry(&entry)).await?
    }

    fn write_entry(&self, entry: &SetupEntry) -> Result<()> {
        let mut devices = Vec::new();
        for device in self.devices.read().iter() {
            if !device.is_retired() {
                copy_tree(&device.directory, &entry.get_path(&self.format_store_name(device.index)))?;
                std::fs::remove_dir_all(&device.directory)?;
            }
            devices.push(SavedDevice {
                id: device.id,
                plan: device.plan.clone(),
                is_retired: device.is_retired(),
                clock: device.clock.save(),
                guard: device.guard.encode_states()?,
                live_keys: std::mem::take(&mut device.live_keys.lock()),
                escrow_spends: device.escrow_spends.lock().clone(),
                has_synchronized: device.has_synchronized.load(Ordering::SeqCst),
                returned_budgets: device.returned_budgets.lock().clone(),
            });
        }
        let state = &mut *self.state.lock();
        self.history.flush()?;
        copy_tree(&self.get_history_path(), &entry.get_path(&self.get_name()))?;
        let saved = SavedHousehold {
            id: self.id,
            time_s: self.clock.get_time_s(),
            seed: state.rng.random(),
            devices,
            ledger: std::mem::take(&mut state.log.ledger),
            actions: state.log.actions.clone(),
            escrow_updates: state.log.escrow_updates.clone(),
            insertions: std::mem::take(&mut state.insertions),
            held_actions: state.held_actions.clone(),
            action_count: state.action_count,
            read_count: self.read_count.load(Ordering::SeqCst),
            result: state.result.clone(),
        };
        entry.write_state(&self.get_name(), &saved)
    }

    /// Blocks its thread. It must be called within the runtime.
    pub fn restore(context: Arc<Context>, plan: HouseholdPlan, entry: &SetupEntry) -> Result<Arc<Self>> {
        let saved: SavedHousehold = entry.read_state(&super::format_household_name(plan.index))?;
        let household = Self::new(context, plan, saved.id, Rng::seed_from_u64(saved.seed), saved.time_s)?;
        copy_tree(&entry.get_path(&household.get_name()), &household.get_history_path())?;
        household.read_count.store(saved.read_count, Ordering::SeqCst);
        for device in saved.devices {
            household.restore_device(device, entry)?;
        }
        {
            let state = &mut *household.state.lock();
            (state.log.ledger, state.log.actions) = (saved.ledger, saved.actions);
            (state.log.escrow_updates, state.insertions) = (saved.escrow_updates, saved.insertions);
            (state.action_count, state.result) = (saved.action_count, saved.result);
        }
        // As after a power loss, the application submits them again.
        for (log_index, planned) in saved.held_actions {
            let status = household.submit_action(&planned)?;
            household.spawn_task(household.clone().finish_action(planned, log_index, status));
        }
        Ok(household)
    }

    fn restore_device(&self, saved: SavedDevice, entry: &SetupEntry) -> Result<()> {
        let clock = DeviceClock::restore(self.clock.clone(), saved.clock);
        let equipment = self.build_equipment(&saved.plan, clock, MemoryGuard::decode_states(&saved.guard)?);
        let Equipment { index, directory, options, .. } = &equipment;
        let open_store = || {
            copy_tree(&entry.get_path(&self.format_store_name(*index)), directory)?;
            Device::open(directory, options.clone()).with_context(|| format!("cannot open {}", directory.display()))
        };
        let handle = (!saved.is_retired).then(open_store).transpose()?;
        let device = self.add_fleet_device(saved.id, saved.plan, equipment, handle);
        *device.live_keys.lock() = saved.live_keys;
        *device.escrow_spends.lock() = saved.escrow_spends;
        *device.returned_budgets.lock() = saved.returned_budgets;
        device.has_synchronized.store(saved.has_synchronized, Ordering::SeqCst);
        Ok(())
    }
}

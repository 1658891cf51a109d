//! Records each change of a device's state, from its connection before 0 s until verification.

use std::sync::{Arc, atomic::Ordering};

use homestate::{ConnectionPhase, Device};
use homestate_check::history::{Operation, Replica, read_clock_ns};
use homestate_core::knowledge::VersionVector;

use super::{
    Household,
    device::FleetDevice,
    format_budget_name,
    items::{Session, convert_version},
};
use crate::fleet::{
    measure::{BudgetSample, Restoration, Snapshot, StorageObservation},
    os,
    schedule::get_virtual_origin_s,
};

impl Household {
    /// Observes `device` until it is destroyed.
    pub(super) fn start_observer(self: &Arc<Self>, device: Arc<FleetDevice>) {
        let household = self.clone();
        tokio::spawn(async move {
            while !device.is_retired() {
                device.run_while_powered(|handle| household.observe_changes(&device, handle)).await;
            }
        });
    }

    async fn observe_changes(self: &Arc<Self>, device: &Arc<FleetDevice>, handle: Device) {
        let (mut commits, mut sync_states) = (handle.watch_commits(), handle.watch_sync_state());
        loop {
            let permit = self.context.observer_permits.acquire().await;
            commits.mark_unchanged();
            sync_states.mark_unchanged();
            let (device, handle) = (device.clone(), handle.clone());
            let observe = move |household: &Arc<Self>| Session { household, device: &device, handle }.observe_state();
            self.record_outcome(self.run_application(observe).await);
            drop(permit);
            tokio::select! {
                _ = commits.changed() => {}
                _ = sync_states.changed() => {}
            }
        }
    }

    pub(super) fn log_outage_start(&self, device: &FleetDevice, time_s: f64) {
        let outages = &mut self.state.lock().log.devices[device.index].outages;
        if outages.last().is_none_or(|outage| outage[1] != f64::INFINITY) {
            outages.push([time_s, f64::INFINITY]);
        }
    }

    pub(super) fn log_outage_end(&self, device: &FleetDevice, time_s: f64) {
        let outages = &mut self.state.lock().log.devices[device.index].outages;
        outages.last_mut().into_iter().for_each(|outage| outage[1] = outage[1].min(time_s));
    }

    /// Starts a reconnect sample. Call it just before the link comes up.
    pub(super) fn log_restoration(&self, device: &FleetDevice, time_s: f64, is_bootstrap: bool) {
        self.log_outage_end(device, time_s);
        if let Some(snapshot) = self.open_session(device).and_then(|session| session.take_snapshot()) {
            let restoration = Restoration { snapshot: Snapshot { time_s, ..snapshot }, is_bootstrap };
            self.state.lock().log.devices[device.index].restorations.push(restoration);
        }
    }

    pub(super) fn log_storage(&self, time_s: f64) {
        for device in self.list_devices() {
            let stored_bytes = os::measure_directory_bytes(&device.directory);
            self.state.lock().log.storage.push(StorageObservation { device_index: device.index, time_s, stored_bytes });
        }
    }
}

impl Session<'_> {
    fn observe_state(&self) {
        if self.record_snapshot().is_some_and(|snapshot| snapshot.is_connected && !snapshot.is_caught_up) {
            // Reads during a catch-up let the checker see a write shown ahead of its dependencies.
            let latest_items = self.household.state.lock().insertions.list_latest();
            latest_items
                .into_iter()
                .rev()
                .filter(|item_id| self.household.holds_class(self.device, item_id.class_index))
                .take(2)
                .for_each(|item_id| drop(self.read_item(item_id)));
        }
    }

    fn take_snapshot(&self) -> Option<Snapshot> {
        let phase = self.handle.get_sync_state().phase;
        self.device.has_synchronized.fetch_or(phase == ConnectionPhase::Synced, Ordering::SeqCst);
        let summary = self.check_read(read_clock_ns(), self.handle.get_version_summary())?;
        Some(Snapshot {
            time_s: self.household.get_time_s(),
            visible: summary.visible,
            confirmed: summary.confirmed,
            is_connected: matches!(phase, ConnectionPhase::Syncing | ConnectionPhase::Synced),
            is_caught_up: phase == ConnectionPhase::Synced,
            byte_counts: self.device.link.get_byte_counts(),
        })
    }

    fn record_snapshot(&self) -> Option<Snapshot> {
        let (household, start_ns) = (self.household, read_clock_ns());
        let snapshot = self.take_snapshot()?;
        let budgets = self.sample_budgets(snapshot.time_s);
        let log = &mut household.state.lock().log.devices[self.device.index];
        let record_progress = |replica, versions: &VersionVector| {
            household.record(
                start_ns,
                Operation::Progress { replica, versions: versions.iter().map(convert_version).collect() },
            );
        };
        if log.snapshots.last().is_none_or(|last| last.visible != snapshot.visible) {
            record_progress(self.device.get_replica(), &snapshot.visible);
        }
        if log.snapshots.last().is_none_or(|last| last.confirmed != snapshot.confirmed) {
            record_progress(Replica::Cloud, &snapshot.confirmed);
        }
        log.snapshots.push(snapshot.clone());
        log.budgets.extend(budgets);
        Some(snapshot)
    }

    /// Reading budgets costs device CPU time, so it is skipped if no metric needs them.
    fn sample_budgets(&self, time_s: f64) -> Vec<BudgetSample> {
        let workload = self.household.get_workload();
        let Some(budget) = workload.budget.as_ref().filter(|_| workload.measures_escrow()) else { return Vec::new() };
        let escrow_spends = self.device.escrow_spends.lock();
        let sample_budget = |budget_index: usize| {
            // A bootstrapping device does not know the budget yet.
            let status = self.check_read(read_clock_ns(), self.read_budget(&format_budget_name(budget_index)))??;
            let sum_shares = |device: &Arc<FleetDevice>| {
                status.shares.iter().filter(|share| share.device == device.id).map(|share| share.share).sum()
            };
            Some(BudgetSample {
                time_s,
                budget_index,
                local_share: status.local_share,
                cumulative_spend: escrow_spends[budget_index].values().sum(),
                limit: status.limit,
                escrow_cap: status.escrow_cap,
                period_spend: status.spent,
                period_end_s: status.period_end_ms as f64 / 1e3 - get_virtual_origin_s(workload),
                shares: self.household.devices.read().iter().map(sum_shares).collect(),
            })
        };
        (0..budget.budget_count).filter_map(sample_budget).collect()
    }
}

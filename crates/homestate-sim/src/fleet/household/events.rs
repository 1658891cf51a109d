//! The scripted events of a household, in the history and in the measured phase.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context as _, Result};
use homestate_check::history::{Operation, read_clock_ns};
use rand::seq::IndexedRandom;

use super::{Household, device::FleetDevice, format_budget_name};
use crate::fleet::{
    link::LinkState,
    measure::EscrowUpdate,
    plan::DevicePlan,
    random::{Rng, draw_flat_dirichlet, draw_uniform},
    workload::{DeviceKind, Event, EventKind, format_name, is_selected},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Household {
    pub(super) async fn run_event(self: Arc<Self>, event_index: usize, time_s: f64, mut rng: Rng) -> Result<()> {
        let event = &self.get_workload().events[event_index];
        let matching: Vec<_> = self
            .list_devices()
            .into_iter()
            .filter(|device| device.accepts_work() && is_selected(&event.device_kinds, &device.plan.kind))
            .collect();
        let outcome = match (event.kind, matching.choose(&mut rng).cloned()) {
            (EventKind::AddDevice, device) => {
                let listed_kind = event.device_kinds.as_ref().and_then(|kinds| kinds.choose(&mut rng).copied());
                let kind = listed_kind.or(device.map(|device| device.plan.kind)).unwrap_or(DeviceKind::Phone);
                let _lock = self.administration.lock().await;
                self.add_device(DevicePlan::create_online(kind)).await.map(|_| true)
            }
            (_, None) => Ok(false),
            (EventKind::StepClock, Some(device)) => {
                device
                    .clock
                    .step_wall_clock(event.offset_s.map_or(0.0, |offset| draw_uniform(&mut rng, offset.get_range())));
                Ok(true)
            }
            (EventKind::BulkWrite | EventKind::BulkDelete, Some(device)) => {
                let (household, event) = (self.clone(), event.clone());
                Ok(tokio::task::spawn_blocking(move || household.run_bulk_event(&event, &device, &mut rng).is_some())
                    .await?)
            }
            (EventKind::ReplaceDevice, Some(device)) => {
                let reachable = matching.into_iter().find(|device| !device.plan.is_offline_at(time_s));
                self.replace_device(reachable.filter(|_| device.plan.is_offline_at(time_s)).unwrap_or(device), time_s)
                    .await
            }
            (EventKind::ResplitEscrow, Some(_)) => self.update_escrow(time_s, None, &mut rng).await,
            (EventKind::RevokeEscrow, Some(device)) => self.update_escrow(time_s, Some(&device), &mut rng).await,
        };
        let name = format_name(&event.kind);
        let has_run = outcome.with_context(|| format!("event {name}"))?;
        self.add_count(&format!("events.{name}{}", if has_run { "" } else { ".no_reachable_device" }), 1);
        Ok(())
    }

    fn run_bulk_event(&self, event: &Event, device: &FleetDevice, rng: &mut Rng) -> Option<()> {
        let class_index = self.get_workload().find_item_class(event.item_class.as_ref()?)?;
        let session = self.open_session(device)?;
        match event.kind {
            EventKind::BulkDelete => session.delete_items(rng, class_index, event.item_count),
            _ => session.insert_items(rng, class_index, event.item_count),
        }
        Some(())
    }

    fn is_in_setup(&self) -> bool {
        self.context.timeline.get().is_none()
    }

    /// Returns the first of `candidates` that can reach the cloud, with its link up. In the
    /// measured phase it waits for one until the drain.
    async fn find_reachable(&self, candidates: &[Arc<FleetDevice>], time_s: f64) -> Option<Arc<FleetDevice>> {
        if self.is_in_setup() {
            let device = candidates.iter().find(|device| !device.plan.is_offline_at(time_s))?;
            device.set_links(LinkState::Up, false);
            return Some(device.clone());
        }
        while !self.context.drain.is_cancelled() {
            if let Some(device) = candidates.iter().find(|device| device.is_online() && device.accepts_work()) {
                return Some(device.clone());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        None
    }

    async fn add_device(self: &Arc<Self>, plan: DevicePlan) -> Result<Arc<FleetDevice>> {
        let device = self.enroll_device(plan).await?;
        if self.is_in_setup() {
            device.set_links(LinkState::Up, false);
            self.sync_with_cloud(&device).await?;
        } else {
            self.bootstrap_device(&device)?;
        }
        Ok(device)
    }

    /// The new device takes over the outages and the target share of `old`.
    async fn replace_device(self: &Arc<Self>, old: Arc<FleetDevice>, time_s: f64) -> Result<bool> {
        let _lock = self.administration.lock().await;
        if self.find_reachable(std::slice::from_ref(&old), time_s).await.is_none() || !old.accepts_work() {
            return Ok(false);
        }
        old.is_retiring.store(true, Ordering::SeqCst);
        let mut targets = self.get_escrow_targets();
        let target = targets.get_mut(old.index).map(std::mem::take);
        if target.is_some() {
            self.split_escrow(&old, targets.clone(), false).await?;
        }
        // It must release its share and learn its decisions before it is removed.
        loop {
            old.run_while_powered(|_| self.sync_with_cloud(&old)).await.transpose()?;
            let has_held_action = self
                .state
                .lock()
                .log
                .actions
                .iter()
                .any(|action| action.device_index == old.index && action.decided_s == f64::INFINITY);
            let summary = old.get_handle().map(|handle| handle.get_version_summary()).transpose()?;
            if !has_held_action && summary.is_some_and(|summary| summary.visible == summary.confirmed) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.log_outage_start(&old, self.get_time_s());
        old.destroy().await?;
        self.record(read_clock_ns(), Operation::DeviceRetired { device: old.get_history_index() });
        let new = self.add_device(old.plan.clone()).await?;
        let old_id = old.id;
        while new
            .run_while_powered(|handle| async move { handle.remove_device(old_id).await })
            .await
            .transpose()?
            .is_none()
        {}
        if let Some(target) = target {
            targets.resize(new.index + 1, 0);
            targets[new.index] = target;
            self.split_escrow(&new, targets, false).await?;
        }
        Ok(true)
    }

    /// Revokes the share of `revoked`, or draws new shares for all devices.
    async fn update_escrow(&self, time_s: f64, revoked: Option<&FleetDevice>, rng: &mut Rng) -> Result<bool> {
        let _lock = self.administration.lock().await;
        let devices = self.list_devices();
        let (Some(owner), Some(budget)) = (self.find_reachable(&devices, time_s).await, &self.get_workload().budget)
        else {
            return Ok(false);
        };
        let mut targets = self.get_escrow_targets();
        targets.resize(self.devices.read().len(), 0);
        let Some(revoked) = revoked else {
            for (device, share) in devices.iter().zip(draw_flat_dirichlet(rng, devices.len())) {
                targets[device.index] = (share * budget.get_escrow_cents() as f64) as u64;
            }
            return self.split_escrow(&owner, targets, true).await.map(|()| true);
        };
        targets[revoked.index] = 0;
        self.log_escrow_update(self.get_time_s(), targets, true);
        let revoke = |handle: homestate::Device| async move {
            let names: Vec<String> = (0..budget.budget_count).map(format_budget_name).collect();
            futures::future::try_join_all(names.iter().map(|name| handle.revoke_share(name, revoked.id))).await
        };
        while owner.run_while_powered(revoke).await.transpose()?.is_none() {}
        Ok(true)
    }

    /// Sets the target shares of every budget, by device index.
    pub(super) async fn split_escrow(&self, owner: &FleetDevice, targets: Vec<u64>, is_measured: bool) -> Result<()> {
        let shares: Vec<_> = self
            .list_devices()
            .iter()
            .map(|device| (device.id, targets.get(device.index).copied().unwrap_or(0)))
            .collect();
        self.log_escrow_update(self.get_time_s(), targets, is_measured);
        let names: Vec<String> = self
            .get_workload()
            .budget
            .iter()
            .flat_map(|budget| 0..budget.budget_count)
            .map(format_budget_name)
            .collect();
        let (names, shares) = (&names, &shares);
        let split = |handle: homestate::Device| async move {
            futures::future::try_join_all(names.iter().map(|name| handle.split_budget(name, shares.clone()))).await
        };
        while owner.run_while_powered(split).await.transpose().context("split_budget")?.is_none() {}
        Ok(())
    }

    pub(super) fn get_escrow_targets(&self) -> Vec<u64> {
        self.state.lock().log.escrow_updates.last().map(|update| update.targets.clone()).unwrap_or_default()
    }

    pub(super) fn log_escrow_update(&self, time_s: f64, targets: Vec<u64>, is_measured: bool) {
        self.state.lock().log.escrow_updates.push(EscrowUpdate { time_s, targets, is_measured });
    }
}

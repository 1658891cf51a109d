//! Households of light devices: real TLS and the core's sync session, over a model instead of a store.
//!
//! `model` has the generated writes, `replica` uploads them and checks each download as it arrives, and `actions`
//! evaluates every decision again. `verify` compares each replica with the model. A light device holds no escrow and runs
//! no effect, so it sends every action to the gate.

mod actions;
mod connection;
mod model;
mod replica;
mod setup;
#[cfg(test)]
mod tests;
mod verify;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context as _, Result};
use homestate::{ConnectionPhase, connection_policy::Route};
use homestate_core::id::HolderId;
use homestate_net::Credentials;
use parking_lot::Mutex;
use rand::{Rng as _, SeedableRng};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

pub use self::setup::Topology;
use self::{
    actions::ActionPlan,
    connection::Goal,
    model::{Content, Model, Sequences},
    replica::LightReplica,
};
use super::{
    household::{Context, Step, draw_action_class, plan_steps},
    link::{Link, LinkStream},
    measure::{DeviceLog, Restoration, SaveLog, Snapshot},
    plan::HouseholdPlan,
    random::{Rng, draw_uniform, draw_weighted_index},
    schedule::Timeline,
    workload::{Cohort, DeviceKind},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// In the background, a device notices a dead connection only at its next keepalive, which the drain cannot wait for. So
/// those of an unsettled household send pings, as they would on entering the foreground.
const PROBE_INTERVAL_S: f64 = 10.0;

pub struct LightHousehold {
    context: Arc<Context>,
    pub plan: HouseholdPlan,
    devices: Vec<LightDevice>,
    state: Mutex<State>,
    /// Ends the devices' tasks.
    shutdown: CancellationToken,
}

struct LightDevice {
    index: usize,
    credentials: Credentials,
    holder: HolderId,
    /// It asks for heartbeats, and its handshakes have priority.
    is_foreground: bool,
    link: Arc<Link>,
    route: Mutex<Route>,
    /// It has saved a write or an action.
    changed: Notify,
    /// Its next step sends a ping.
    is_probe_due: AtomicBool,
    /// Since its link last returned.
    has_synchronized: AtomicBool,
}

struct State {
    model: Model,
    rng: Rng,
    /// By device index.
    logs: Vec<DeviceLog>,
    /// By device index, the phase and the visible and confirmed writes of the last snapshot.
    progress: Vec<(ConnectionPhase, Sequences, Sequences)>,
    saves: Vec<SaveLog>,
}

impl LightHousehold {
    fn get_cohort(&self) -> &Cohort {
        &self.context.workload.cohorts[self.plan.cohort_index]
    }

    fn get_timeline(&self) -> &Timeline {
        self.context.timeline.get().expect("the timeline is set when setup ends")
    }

    fn get_content(&self) -> Content<'_> {
        let Context { workload, generators, .. } = &*self.context;
        Content { workload, generators, household_index: self.plan.index }
    }

    fn open_replica<'a>(&'a self, model: &'a mut Model, device_index: usize) -> LightReplica<'a> {
        let time_s = self.context.timeline.get().map_or(f64::NEG_INFINITY, Timeline::get_time_s);
        LightReplica { model, content: self.get_content(), device_index, time_s }
    }

    fn add_count(&self, name: &str) {
        self.state.lock().model.result.add_count(name, 1);
    }

    async fn open_stream(&self, link: &Arc<Link>, address: &str) -> io::Result<LinkStream> {
        link.connect_light(address, &self.context).await
    }

    fn draw_device(&self, rng: &mut Rng) -> Option<usize> {
        draw_weighted_index(rng, self.plan.devices.iter().map(|device| self.get_cohort().get_weight(device.kind)))
    }

    fn take_snapshot(&self, model: &Model, device: &LightDevice, phase: ConnectionPhase, time_s: f64) -> Snapshot {
        Snapshot {
            time_s,
            visible: model.convert_sequences(&model.devices[device.index].visible),
            confirmed: model.convert_sequences(&model.devices[device.index].confirmed),
            is_connected: matches!(phase, ConnectionPhase::Syncing | ConnectionPhase::Synced),
            is_caught_up: phase == ConnectionPhase::Synced,
            byte_counts: device.link.get_byte_counts(),
        }
    }

    /// Does nothing during setup, or if the device has made no progress.
    fn record_snapshot(&self, state: &mut State, device: &LightDevice, phase: ConnectionPhase) {
        let (Some(timeline), replica) = (self.context.timeline.get(), &state.model.devices[device.index]) else {
            return;
        };
        let progress = (phase, replica.visible.clone(), replica.confirmed.clone());
        let snapshots = &mut state.logs[device.index].snapshots;
        if snapshots.is_empty() || state.progress[device.index] != progress {
            snapshots.push(self.take_snapshot(&state.model, device, phase, timeline.get_time_s()));
            state.progress[device.index] = progress;
        }
    }

    /// Waits for a scheduled operation, and records how late it begins.
    async fn wait_for_schedule(&self, time_s: f64) {
        self.get_timeline().sleep_until(time_s).await;
        let lag_ms = (self.get_timeline().get_time_s() - time_s) * 1e3;
        self.state.lock().model.result.lags_ms.push(lag_ms as f32);
    }

    /// Runs `task` until the verification. Its error fails the run but does not stop it.
    fn spawn_task(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        let household = self.clone();
        tokio::spawn(async move {
            if let Some(Err(error)) = household.shutdown.run_until_cancelled(task).await {
                let message = format!("light household {}: {error:#}", household.plan.index);
                household.state.lock().model.result.errors.push(message);
            }
        });
    }

    /// Starts the devices, and waits until those that are online have caught up.
    pub async fn connect_online_devices(self: Arc<Self>) -> Result<()> {
        self.state.lock().model.result.counts.clear();
        for (device, plan) in self.devices.iter().zip(&self.plan.devices) {
            device.link.set_profile(self.context.workload.get_cloud_link(plan.kind));
            device.link.take_connection_count();
            let state = &mut *self.state.lock();
            self.record_snapshot(state, device, ConnectionPhase::Offline);
            if plan.is_offline_at(0.0) {
                state.model.result.offline_device_count += 1;
                state.logs[device.index].outages.push([f64::NEG_INFINITY, f64::INFINITY]);
            }
            let (household, index) = (self.clone(), device.index);
            self.spawn_task(
                async move { household.run_device(index).await.with_context(|| format!("device {index}")) },
            );
        }
        let is_connecting = || {
            let state = self.state.lock();
            let mut devices = self.plan.devices.iter().zip(&state.progress);
            state.model.result.errors.is_empty()
                && devices.any(|(plan, progress)| !plan.is_offline_at(0.0) && progress.0 != ConnectionPhase::Synced)
        };
        while is_connecting() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Follows the device's outages, and connects it for the drain.
    async fn run_device(self: &Arc<Self>, index: usize) -> Result<()> {
        let (device, workload) = (&self.devices[index], &self.context.workload);
        let drain_s = workload.run.measured_duration_s;
        for outage in self.plan.devices[index].outages.iter().filter(|outage| outage.end_s > 0.0) {
            if outage.start_s > 0.0 {
                tokio::select! {
                    result = self.run_connections(device, Goal::StayConnected) => result?,
                    () = self.wait_for_schedule(outage.start_s) => {}
                }
                let state = &mut *self.state.lock();
                self.record_snapshot(state, device, ConnectionPhase::Offline);
                state.logs[index].outages.push([outage.start_s, f64::INFINITY]);
            }
            if outage.end_s < drain_s {
                self.wait_for_schedule(outage.end_s).await;
            } else {
                self.get_timeline().sleep_until(drain_s).await;
                device.link.set_profile(workload.get_cloud_link(DeviceKind::Hub));
            }
            let (state, time_s) = (&mut *self.state.lock(), outage.end_s.min(drain_s));
            let snapshot = self.take_snapshot(&state.model, device, ConnectionPhase::Offline, time_s);
            state.logs[index].outages.last_mut().expect("the outage was logged at its start")[1] = time_s;
            state.logs[index].restorations.push(Restoration { snapshot, is_bootstrap: false });
        }
        Ok(self.run_connections(device, Goal::StayConnected).await?)
    }

    /// Runs the measured phase and the drain. Returns what was unfinished if the drain timed out.
    pub async fn run_measured_phase(self: Arc<Self>) -> Result<Option<String>> {
        let (cohort, run) = (self.get_cohort(), &self.context.workload.run);
        let rng = &mut Rng::seed_from_u64(self.state.lock().rng.random());
        let rates_per_s = [cohort.writes_per_minute / 60.0, cohort.actions_per_minute / 60.0];
        for (time_s, step) in plan_steps(&self.plan, rng, [0.0, run.measured_duration_s], rates_per_s) {
            self.wait_for_schedule(time_s).await;
            let Some(device_index) = self.draw_device(rng) else { continue };
            if matches!(step, Step::Write) {
                self.save_write(rng, device_index, time_s);
            } else if let Some(class_index) = draw_action_class(&self.context.workload, cohort, rng) {
                let retry_count = self.context.workload.action_classes[class_index].retry_limit;
                self.spawn_task(self.clone().run_action(device_index, class_index, retry_count, time_s));
            }
        }
        self.context.drain.cancelled().await;
        let mut probe_s = run.measured_duration_s + draw_uniform(rng, [PROBE_INTERVAL_S, 2.0 * PROBE_INTERVAL_S]);
        while let Some(description) = self.find_unsettled_device() {
            if self.get_timeline().get_time_s() > probe_s {
                probe_s += PROBE_INTERVAL_S;
                for device in &self.devices {
                    device.is_probe_due.store(true, Ordering::Relaxed);
                    device.changed.notify_one();
                }
            }
            if self.get_timeline().get_time_s() > run.measured_duration_s + run.drain_timeout_s {
                return Ok(Some(description));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }

    fn save_write(&self, rng: &mut Rng, device_index: usize, time_s: f64) {
        let (state, mix) = (&mut *self.state.lock(), &self.get_cohort().write_mix);
        if let Some(version) = state.model.generate_write(self.get_content(), rng, mix, device_index, time_s) {
            state.saves.push(SaveLog { device_index, time_s, version });
            self.record_snapshot(state, &self.devices[device_index], state.progress[device_index].0);
            self.devices[device_index].changed.notify_one();
        }
    }

    async fn run_action(
        self: Arc<Self>,
        device_index: usize,
        class_index: usize,
        retry_count: u32,
        time_s: f64,
    ) -> Result<()> {
        let workload = &self.context.workload;
        let (planned, submitted_s) = {
            let State { model, rng, .. } = &mut *self.state.lock();
            let planned = self.open_replica(model, device_index).plan_action(rng, class_index, retry_count);
            (planned, time_s + draw_uniform(rng, workload.action_classes[class_index].planning_ms) / 1e3)
        };
        if submitted_s >= workload.run.measured_duration_s {
            return Ok(());
        }
        self.wait_for_schedule(submitted_s).await;
        let model = &mut self.state.lock().model;
        // The drain does not wait for an action that the runner is too late to submit.
        if !self.context.drain.is_cancelled() {
            self.open_replica(model, device_index).submit_action(planned, submitted_s)?;
            self.devices[device_index].changed.notify_one();
        }
        Ok(())
    }

    /// Plans a new action after a stale refusal.
    fn retry_action(self: &Arc<Self>, plan: &ActionPlan) {
        let (time_s, retry_count) = (self.get_timeline().get_time_s(), plan.remaining_retry_count - 1);
        self.spawn_task(self.clone().run_action(plan.device_index, plan.class_index, retry_count, time_s));
    }

    /// Describes a device that lacks a write or a decision. A household with a stopped device cannot settle.
    fn find_unsettled_device(&self) -> Option<String> {
        let State { model, progress, .. } = &*self.state.lock();
        let sequences = model.get_all_sequences();
        let index = (0..self.devices.len()).filter(|_| model.result.errors.is_empty()).find(|&index| {
            let mut actions = model.actions.iter().filter(|action| action.plan.device_index == index);
            progress[index].0 != ConnectionPhase::Synced
                || model.devices[index].positioned != sequences
                || actions.any(|action| action.decided_s.is_none() || action.record_position.is_none())
        })?;
        Some(format!("device {index} of light household {} is in state {:?}", model.household, progress[index]))
    }
}

//! The measured phase and the drain: open-loop load, link changes, peer sync and power losses.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use homestate::ConnectionPhase;
use homestate_check::history::read_clock_ns;
use rand::Rng as _;

use super::{Household, Step, device::FleetDevice, plan_steps};
use crate::fleet::{
    link::LinkState,
    measure::contains_all,
    random::{Rng, draw_uniform},
    schedule::{Timeline, get_history_clock_s, list_gauge_times, list_period_boundaries},
    workload::{DeviceFilter, DeviceKind, Fault, FaultKind, Metric},
};

const PEER_SYNC_INTERVAL_S: f64 = 10.0;
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Added to the servers' clock skew in the interval that the checker gets for a period boundary.
const BOUNDARY_MARGIN_S: f64 = 0.25;

impl Household {
    fn get_timeline(&self) -> &Timeline {
        self.context.timeline.get().expect("the timeline is set when setup ends")
    }

    /// Waits for a scheduled operation, and records how late it begins.
    pub(super) async fn wait_for_schedule(&self, time_s: f64) {
        self.get_timeline().sleep_until(time_s).await;
        self.record_lag(time_s);
    }

    fn has_peers(&self) -> bool {
        self.plan.devices.iter().any(|device| device.peer_kind.is_some())
    }

    pub async fn connect_online_devices(self: Arc<Self>) -> Result<()> {
        self.clock.advance_to(self.get_time_s());
        self.record_period_boundaries();
        let devices = self.list_devices();
        for device in &devices {
            self.start_emulation(device)?;
            let is_online = !device.plan.is_offline_at(0.0);
            device.set_links(if is_online { LinkState::Up } else { LinkState::Down }, self.has_peers());
            // An offline device keeps trying, so its backoff has grown when its link returns.
            device.require_handle()?.start_background_sync();
            if is_online {
                self.log_outage_end(device, f64::NEG_INFINITY);
            } else {
                self.state.lock().result.offline_device_count += 1;
            }
        }
        futures::future::try_join_all(
            devices.iter().filter(|device| device.is_online()).map(|device| self.sync_with_cloud(device)),
        )
        .await?;
        devices.iter().for_each(|device| _ = device.link.take_connection_count());
        devices.into_iter().for_each(|device| self.start_observer(device));
        Ok(())
    }

    /// Tells the checker of the boundaries that the servers' clocks cross from the end of setup on.
    fn record_period_boundaries(&self) {
        let workload = self.get_workload();
        let (now_s, now_ns) = (self.get_time_s(), read_clock_ns());
        let convert_time = |time_s: f64| now_ns.saturating_add_signed(((time_s - now_s) * 1e9) as i64);
        let margin_s = workload.clocks.server_offset_ms / 1e3 + BOUNDARY_MARGIN_S;
        let end_s = workload.run.measured_duration_s + workload.run.drain_timeout_s;
        for time_s in list_period_boundaries(workload, get_history_clock_s(workload, 0.0), end_s) {
            self.record_period_boundary(convert_time(time_s - margin_s), convert_time(time_s.max(now_s) + margin_s));
        }
    }

    /// Runs the measured phase and the drain. Returns what was unfinished if the drain timed out.
    pub async fn run_measured_phase(self: Arc<Self>) -> Result<Option<String>> {
        let (run, timeline) = (&self.get_workload().run, self.get_timeline());
        self.list_devices().iter().for_each(|device| self.start_device_scripts(device));
        tokio::join!(self.generate_load(), self.sample_storage(), self.log_rollovers());
        self.context.drain.cancelled().await;
        self.tasks.close();
        let drained = async {
            self.tasks.wait().await;
            // Polling the observations sends nothing, so the drain adds no work for the servers.
            while self.find_unsettled_device().is_some() {
                tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = drained => Ok(None),
            () = timeline.sleep_until(run.measured_duration_s + run.drain_timeout_s) => {
                let device = self.find_unsettled_device().unwrap_or_default();
                Ok(Some(format!("{} has {} unfinished operations; {device}", self.get_name(), self.tasks.len())))
            }
        }
    }

    /// Describes a device that is not caught up, or whose writes another device or the cloud lacks.
    fn find_unsettled_device(&self) -> Option<String> {
        let (devices, state) = (self.list_devices(), self.state.lock());
        let snapshots = devices.iter().map(|device| state.log.devices[device.index].snapshots.last());
        let (device, _) = devices.iter().zip(snapshots.clone()).find(|(device, snapshot)| {
            snapshot.is_none_or(|own| {
                // A leaf does not hear of the writes outside its subscription.
                if self.is_leaf(device) {
                    return !own.is_caught_up || !contains_all(&own.confirmed, &own.visible);
                }
                !own.is_caught_up
                    || snapshots.clone().flatten().any(|other| !contains_all(&own.confirmed, &other.visible))
            })
        })?;
        Some(format!(
            "device {} is in state {:?}",
            device.index,
            device.get_handle().map(|handle| handle.get_sync_state())
        ))
    }

    async fn generate_load(self: &Arc<Self>) {
        let (cohort, window) = (self.get_cohort(), [0.0, self.get_workload().run.measured_duration_s]);
        let rates_per_s = [cohort.writes_per_minute / 60.0, cohort.actions_per_minute / 60.0];
        for (time_s, step) in plan_steps(&self.plan, &mut self.fork_rng(), window, rates_per_s) {
            let (household, mut rng) = (self.clone(), self.fork_rng());
            self.get_timeline().sleep_until(time_s).await;
            self.spawn_task(async move {
                household.record_lag(time_s);
                match step {
                    // Store calls would delay the links of other devices on a runtime thread.
                    Step::Write => {
                        tokio::task::spawn_blocking(move || household.run_write(&mut rng, Some(time_s))).await?
                    }
                    Step::Action => household.start_action(rng, time_s).await?,
                    Step::Event(index) => household.run_event(index, time_s, rng).await?,
                }
                Ok(())
            });
        }
    }

    async fn sample_storage(self: &Arc<Self>) {
        for time_s in list_gauge_times(self.get_workload(), Metric::StorageAmplification) {
            self.get_timeline().sleep_until(time_s).await;
            self.record_outcome(self.run_application(move |household| household.log_storage(time_s)).await);
        }
    }

    async fn log_rollovers(&self) {
        for time_s in
            list_period_boundaries(self.get_workload(), -f64::EPSILON, self.get_workload().run.measured_duration_s)
        {
            self.get_timeline().sleep_until(time_s).await;
            self.log_escrow_update(time_s, self.get_escrow_targets(), true);
        }
    }

    /// Connects a device that was added in the measured phase.
    pub(super) fn bootstrap_device(self: &Arc<Self>, device: &Arc<FleetDevice>) -> Result<()> {
        self.start_emulation(device)?;
        self.start_observer(device.clone());
        self.log_restoration(device, self.get_time_s(), true);
        device.set_links(LinkState::Up, self.has_peers());
        device.require_handle()?.start_background_sync();
        self.start_device_scripts(device);
        Ok(())
    }

    fn start_device_scripts(self: &Arc<Self>, device: &Arc<FleetDevice>) {
        let (household, device, mut rng) = (self.clone(), device.clone(), self.fork_rng());
        let first_peer_sync_s = self.get_time_s().max(0.0) + draw_uniform(&mut rng, [0.0, PEER_SYNC_INTERVAL_S]);
        self.spawn_task(async move {
            let peer_sync =
                household.context.drain.run_until_cancelled(household.run_peer_sync(&device, first_peer_sync_s));
            let (outcome, _) = tokio::join!(household.run_connectivity(&device, &mut rng), peer_sync);
            outcome
        });
    }

    /// Follows the device's outages and power losses, and connects it for the drain.
    async fn run_connectivity(self: &Arc<Self>, device: &Arc<FleetDevice>, rng: &mut Rng) -> Result<()> {
        let (workload, now_s) = (self.get_workload(), self.get_time_s().max(0.0));
        let end_s = workload.run.measured_duration_s;
        let outage_times = device.plan.outages.iter().flat_map(|outage| [outage.start_s, outage.end_s]);
        let mut times: Vec<f64> = outage_times.filter(|time_s| (now_s..end_s).contains(time_s)).collect();
        let faults = || {
            workload
                .faults
                .iter()
                .filter(|fault| fault.kind == FaultKind::PowerLossDevice && (now_s..end_s).contains(&fault.at_s))
        };
        times.extend(faults().flat_map(|fault| [fault.at_s, workload.get_fault_end_s(fault)]));
        times.push(end_s);
        times.sort_by(f64::total_cmp);
        times.dedup();
        let mut power_returns_s = 0.0;
        for time_s in times {
            if time_s < end_s {
                self.wait_for_schedule(time_s).await;
            } else {
                self.get_timeline().sleep_until(end_s).await;
                device.link.set_profile(workload.get_cloud_link(DeviceKind::Hub));
            }
            if device.is_retired() {
                break;
            }
            if let Some(fault) = faults().find(|fault| {
                fault.at_s == time_s && self.is_hit_by(device, fault) && rng.random_bool(fault.device_share)
            }) {
                power_returns_s = workload.get_fault_end_s(fault);
                self.log_outage_start(device, time_s);
                device.set_links(LinkState::Silent, self.has_peers());
                device.cut_power().await?;
                self.add_count("power_loss.devices", 1);
            }
            if time_s < power_returns_s {
                continue;
            }
            let outage = device
                .plan
                .outages
                .iter()
                .find(|outage| (outage.start_s..outage.end_s).contains(&time_s) && time_s < end_s);
            if !device.is_powered() {
                let restarted = device.clone();
                let discarded_bytes = self.run_application(move |_| restarted.restore_power()).await??;
                self.add_count("power_loss.device_discarded_bytes", discarded_bytes);
                device.set_links(LinkState::Down, self.has_peers());
                device.require_handle()?.start_background_sync();
            }
            if let Some(outage) = outage {
                self.log_outage_start(device, time_s);
                device.set_links(if outage.is_silent { LinkState::Silent } else { LinkState::Down }, self.has_peers());
            } else if device.link.get_state() != LinkState::Up {
                let returning = device.clone();
                self.run_application(move |household| household.log_restoration(&returning, time_s, false)).await?;
                device.set_links(LinkState::Up, self.has_peers());
                device.require_handle()?.notify_network_available();
            }
        }
        Ok(())
    }

    fn is_hit_by(&self, device: &FleetDevice, fault: &Fault) -> bool {
        let Some(handle) = device.get_handle().filter(|_| device.accepts_work()) else { return false };
        let is_catching_up = device.is_online() && handle.get_sync_state().phase != ConnectionPhase::Synced;
        let is_bootstrap =
            self.state.lock().log.devices[device.index].restorations.last().is_some_and(|last| last.is_bootstrap);
        fault.device_filter.is_none_or(|filter| match filter {
            DeviceFilter::Offline => !device.is_online(),
            DeviceFilter::Synchronizing => is_catching_up && !is_bootstrap,
            DeviceFilter::Bootstrapping => is_catching_up && is_bootstrap,
        })
    }

    async fn run_peer_sync(&self, device: &FleetDevice, first_s: f64) {
        let mut time_s = first_s;
        while device.plan.peer_kind.is_some() && device.plan.outages.iter().any(|outage| time_s < outage.end_s) {
            self.get_timeline().sleep_until(time_s).await;
            time_s += PEER_SYNC_INTERVAL_S;
            let Some(peer) = self
                .find_peer(device)
                .filter(|peer| !device.is_online() && device.accepts_work() && peer.accepts_work())
            else {
                continue;
            };
            let peer = &*peer;
            let sync = |handle| {
                peer.run_while_powered(move |peer_handle| async move {
                    self.sync_with_peer(device, &handle, peer, &peer_handle).await
                })
            };
            if let Some(outcome) = device.run_while_powered(sync).await.flatten() {
                self.record_outcome(outcome);
                self.add_count("peer_syncs", 1);
            }
        }
    }
}

//! One device of the fleet: the production library with an emulated link, clock and power supply.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context as _, Result};
use homestate::{
    Device, DeviceId, Options, Role,
    action::{Effect, EffectResult, MemoryGuard},
};
use homestate_check::history::{ActionId, DeviceIndex, HistoryWriter, Operation, Replica, read_clock_ns};
use homestate_core::contract::Outcome;
use homestate_powerloss::TrackedDirectory;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Household, actions::parse_action_id, clock::DeviceClock, keys::LiveKeys};
use crate::fleet::{
    link::{Link, LinkState, dialer::LinkDialer},
    measure::DeviceLog,
    plan::DevicePlan,
    workload::{DeviceKind, FaultKind},
};

/// A loaded machine may take long over setup's requests. The phase timeouts bound the run.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

pub struct FleetDevice {
    pub index: usize,
    pub id: DeviceId,
    pub plan: DevicePlan,
    pub link: Arc<Link>,
    pub peer_link: Arc<Link>,
    pub clock: Arc<DeviceClock>,
    pub guard: Arc<MemoryGuard>,
    pub directory: PathBuf,
    pub live_keys: Mutex<LiveKeys>,
    /// Held while its application plans a refused action again. Hundreds may be refused at once.
    pub retry_lock: tokio::sync::Mutex<()>,
    /// By budget index, the amount of each action that spent from the share.
    pub escrow_spends: Mutex<Vec<BTreeMap<ActionId, u64>>>,
    /// Set when its replacement begins.
    pub is_retiring: AtomicBool,
    /// The runner has seen it finish a sync with the cloud.
    pub has_synchronized: AtomicBool,
    /// The budgets that the runner has seen it return.
    pub returned_budgets: Mutex<BTreeSet<String>>,
    is_retired: AtomicBool,
    /// `None` while the device is powered off, and once it is retired.
    handle: watch::Sender<Option<Device>>,
    options: Options,
    history: Arc<HistoryWriter>,
    tracked_directory: Mutex<Option<TrackedDirectory>>,
}

/// What a device has before its store is created or opened.
pub struct Equipment {
    pub index: usize,
    pub directory: PathBuf,
    pub options: Options,
    link: Arc<Link>,
    clock: Arc<DeviceClock>,
    guard: Arc<MemoryGuard>,
}

impl Household {
    pub(super) fn format_store_name(&self, device_index: usize) -> String {
        format!("{}-{device_index}", self.plan.index)
    }

    /// Returns the equipment of the next device.
    pub(super) fn build_equipment(&self, plan: &DevicePlan, clock: DeviceClock, guard: MemoryGuard) -> Equipment {
        let (index, link) = (self.devices.read().len(), Link::new(self.fork_rng()));
        let (clock, guard) = (Arc::new(clock), Arc::new(guard));
        let options = Options {
            clock: clock.clone(),
            dialer: Arc::new(LinkDialer { link: link.clone(), context: self.context.clone() }),
            guard: guard.clone(),
            request_timeout: REQUEST_TIMEOUT,
            // Each recorded write names its read by its token.
            max_remembered_reads: 0,
            leaf: self.build_subscription(plan.kind),
            // A ticket ends with its process, and only a hub's process is sure to outlast an outage.
            resume_tls_sessions: plan.kind == DeviceKind::Hub,
            ..Options::default()
        };
        let directory = self.context.device_directory.join(self.format_store_name(index));
        Equipment { index, directory, options, link, clock, guard }
    }

    /// Enrolls a device with an empty replica, over a link that is not emulated. Its link is then
    /// down. Calls must not overlap.
    pub(super) async fn enroll_device(&self, plan: DevicePlan) -> Result<Arc<FleetDevice>> {
        let clock = DeviceClock::new(self.get_workload(), self.clock.clone(), &mut self.fork_rng());
        let equipment = self.build_equipment(&plan, clock, MemoryGuard::default());
        let invite = self.context.admin.create_invite(self.id, super::leaves::MEMBER, Role::Owner).await?;
        equipment.link.set_state(LinkState::Up);
        let name = format!("device-{}", equipment.index);
        let handle =
            Device::join(&equipment.directory, &name, &invite, equipment.options.clone()).await.context("join")?;
        Ok(self.add_fleet_device(handle.get_device_id(), plan, equipment, Some(handle)))
    }

    /// A device without a `handle` is retired.
    pub(super) fn add_fleet_device(
        &self,
        id: DeviceId,
        plan: DevicePlan,
        Equipment { index, directory, options, link, clock, guard }: Equipment,
        handle: Option<Device>,
    ) -> Arc<FleetDevice> {
        let (workload, peer_link) = (self.get_workload(), Link::new(self.fork_rng()));
        peer_link.set_state(LinkState::Up);
        let budget_count = workload.budget.as_ref().map_or(0, |budget| budget.budget_count);
        let device = Arc::new(FleetDevice {
            index,
            id,
            plan,
            link,
            peer_link,
            clock,
            guard,
            directory,
            retry_lock: Default::default(),
            live_keys: Mutex::default(),
            escrow_spends: Mutex::new(vec![BTreeMap::new(); budget_count]),
            is_retiring: AtomicBool::new(false),
            has_synchronized: AtomicBool::new(false),
            returned_budgets: Mutex::default(),
            is_retired: AtomicBool::new(handle.is_none()),
            handle: watch::Sender::new(None),
            options,
            history: self.history.clone(),
            tracked_directory: Mutex::default(),
        });
        if let Some(handle) = handle {
            device.install_handle(handle);
            device.set_links(LinkState::Down, false);
        }
        let mut log = DeviceLog::new(device.plan.kind, workload.get_cloud_link(device.plan.kind));
        log.is_leaf = self.is_leaf(&device);
        log.outages.push([f64::NEG_INFINITY, f64::INFINITY]);
        self.state.lock().log.devices.push(log);
        self.devices.write().push(device.clone());
        device
    }

    /// Applies the link profiles, and starts to record unsynced writes if power will be cut.
    pub(super) fn start_emulation(&self, device: &FleetDevice) -> Result<()> {
        let workload = self.get_workload();
        device.link.set_profile(workload.get_cloud_link(device.plan.kind));
        device.peer_link.set_profile(workload.get_peer_link());
        if workload.has_fault(FaultKind::PowerLossDevice) {
            *device.tracked_directory.lock() = Some(TrackedDirectory::start(&device.directory)?);
        }
        Ok(())
    }
}

impl FleetDevice {
    pub fn get_history_index(&self) -> DeviceIndex {
        self.index as DeviceIndex
    }

    pub fn get_replica(&self) -> Replica {
        Replica::Device(self.get_history_index())
    }

    pub fn get_handle(&self) -> Option<Device> {
        self.handle.borrow().clone()
    }

    pub fn require_handle(&self) -> Result<Device> {
        self.get_handle().with_context(|| format!("device {} is powered off", self.index))
    }

    pub fn is_powered(&self) -> bool {
        self.handle.borrow().is_some()
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired.load(Ordering::SeqCst)
    }

    pub fn accepts_work(&self) -> bool {
        self.is_powered() && !self.is_retiring.load(Ordering::SeqCst)
    }

    pub fn is_online(&self) -> bool {
        self.is_powered() && self.link.get_state() == LinkState::Up
    }

    /// Runs `operation` once the device has power. Returns `None` if a power loss or the device's
    /// retirement interrupts it.
    pub async fn run_while_powered<T, Operation: Future<Output = T>>(
        &self,
        operation: impl FnOnce(Device) -> Operation,
    ) -> Option<T> {
        let mut handles = self.handle.subscribe();
        let handle = handles.wait_for(|handle| handle.is_some() || self.is_retired()).await.ok()?.clone()?;
        let output = tokio::select! {
            biased;
            _ = handles.changed() => return None,
            output = operation(handle) => output,
        };
        handles.has_changed().is_ok_and(|has_changed| !has_changed).then_some(output)
    }

    /// Changes the link to the cloud, and tells the checker which links the device can use.
    pub fn set_links(&self, cloud: LinkState, has_peers: bool) {
        let record = || {
            let operation = Operation::Connectivity {
                device: self.get_history_index(),
                cloud: cloud == LinkState::Up,
                peers: has_peers,
            };
            self.history.record(read_clock_ns(), read_clock_ns(), operation);
        };
        if cloud == LinkState::Up {
            record();
            self.link.set_state(cloud);
        } else {
            self.link.set_state(cloud);
            record();
        }
    }

    /// Registers the effect recorder, which does not deduplicate.
    fn install_handle(&self, handle: Device) {
        let history = self.history.clone();
        handle.set_effect_handler(Arc::new(move |effect: Effect| {
            let action = parse_action_id(&effect.request_id);
            history.record(read_clock_ns(), read_clock_ns(), Operation::Effect { action });
            std::future::ready(EffectResult::from(Outcome::Succeeded))
        }));
        self.handle.send_replace(Some(handle));
    }

    /// Makes every further file write fail, and closes the store. The caller has cut the links.
    pub async fn cut_power(&self) -> Result<()> {
        let handle = self.handle.send_replace(None);
        self.tracked_directory.lock().as_ref().context("the device's writes are not tracked")?.cut_power()?;
        self.close_store(handle).await;
        Ok(())
    }

    pub async fn close(&self) {
        self.close_store(self.handle.send_replace(None)).await;
    }

    async fn close_store(&self, handle: Option<Device>) {
        if let Some(handle) = handle {
            handle.close().await;
        }
        // An operation on another thread may still hold the store open.
        while is_store_open(&self.directory) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Discards the unsynced writes, opens the store again, and returns the bytes discarded.
    pub fn restore_power(&self) -> Result<u64> {
        let summary = self
            .tracked_directory
            .lock()
            .as_ref()
            .context("the device's writes are not tracked")?
            .discard_unsynced_writes()?;
        self.clock.reboot();
        self.install_handle(Device::open(&self.directory, self.options.clone()).context("open after a power loss")?);
        Ok(summary.discarded_bytes)
    }

    /// Closes the store for good and deletes it.
    pub async fn destroy(&self) -> Result<()> {
        self.is_retired.store(true, Ordering::SeqCst);
        self.link.set_state(LinkState::Down);
        self.close().await;
        self.tracked_directory.lock().take();
        Ok(std::fs::remove_dir_all(&self.directory)?)
    }
}

/// An open store holds a lock on this file.
fn is_store_open(directory: &std::path::Path) -> bool {
    std::fs::File::open(directory.join("store.lock")).is_ok_and(|file| file.try_lock().is_err())
}

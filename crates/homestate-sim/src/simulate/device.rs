//! A device: the production store in memory, with its clock, its rollback guard and what its application remembers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Result, ensure};
use homestate::{
    BootTime, Clock, DeviceId, LeafSubscription, Options, Principal, ReadToken, SeededRandom, Store,
    action::{Action, ActionState, Effect, EffectResult, Reason, RollbackGuard, UnavailableGuard},
};
use homestate_check::history::{self, ActionId, DeviceIndex, Operation, ReadId, Replica};
use homestate_core::{Position, restore, view::ItemView as _};
use parking_lot::Mutex;

use super::{guard::SimulatedGuard, history::History, repair_restarts::RepairRestarts, surviving_writes::DamageRecord};
use crate::fleet::household::{convert_state, convert_version};

#[derive(Debug, Default)]
pub struct SimulatedClock(pub Mutex<(i64, BootTime)>);

impl Clock for SimulatedClock {
    fn get_wall_time_ms(&self) -> i64 {
        self.0.lock().0
    }

    fn get_boot_time(&self) -> BootTime {
        self.0.lock().1
    }
}

impl SimulatedClock {
    pub fn advance(&self, duration_ms: u64) {
        let (wall_ms, boot_time) = &mut *self.0.lock();
        *wall_ms += duration_ms as i64;
        boot_time.uptime_ms += duration_ms;
    }

    pub fn reboot(&self) {
        let boot_time = &mut self.0.lock().1;
        *boot_time = BootTime { boot_id: boot_time.boot_id + 1, uptime_ms: 0 };
    }
}

#[derive(Clone)]
pub struct RecordedRead {
    /// `None` for a prefix.
    pub key: Option<String>,
    pub token: ReadToken,
    pub id: ReadId,
    /// A repair has since reported that writes are lost.
    pub precedes_loss: bool,
}

struct Backup {
    store: Store,
    guard: Arc<SimulatedGuard>,
    held: BTreeMap<ActionId, String>,
    /// The decided actions, except the `unwatched_actions`.
    watched_actions: BTreeSet<ActionId>,
    has_synchronized: bool,
    time_ns: u64,
}

pub struct SimulatedDevice {
    pub store: Store,
    pub clock: Arc<SimulatedClock>,
    guard: Arc<SimulatedGuard>,
    backup: Option<Backup>,
    /// Changes when the store is restored.
    pub history_index: DeviceIndex,
    pub retired_indexes: Vec<DeviceIndex>,
    /// It has completed a sync with the cloud, so it has the policy and the budget.
    pub has_synchronized: bool,
    pub has_copy: bool,
    /// When the last session began that completed a sync with a cluster that had no restore hold.
    pub unheld_sync_ms: Option<u64>,
    pub has_cloud_link: bool,
    pub has_peer_link: bool,
    pub last_peer_step_ms: u64,
    /// The generation and the position of the last download from a cluster.
    pub last_download: (u64, Position),
    /// The highest generation with which it has had a session.
    pub session_generation: u64,
    /// A cluster has told it that the household is deleted.
    pub has_seen_deletion: bool,
    /// Grows whenever the store may have changed, so that its connections take a step.
    pub revision: u64,
    /// Recent reads, whose tokens later writes and actions name.
    pub reads: Vec<RecordedRead>,
    pub submitted: Vec<(Action, history::Action)>,
    /// The request ids of the actions with no recorded decision.
    pub held: BTreeMap<ActionId, String>,
    /// The actions that the store may have forgotten, by a restore or by damage.
    pub forgotten_actions: Vec<ActionId>,
    /// The actions whose watches a restore or damage may have lost, until the next sync outside a restore hold.
    pub unwatched_actions: BTreeSet<ActionId>,
    /// The time of the damage whose repair has not been checked.
    pub damage_ns: Option<u64>,
    pub damage: DamageRecord,
    /// Of the last repair.
    pub repair_restarts: RepairRestarts,
}

fn build_options(clock: &Arc<SimulatedClock>, guard: Arc<dyn RollbackGuard>, seed: u64) -> Options {
    // Several recorded callers share the handle, and each names its reads by their tokens.
    Options {
        guard,
        clock: clock.clone(),
        random: Arc::new(SeededRandom::new(seed)),
        max_remembered_reads: 0,
        ..Options::default()
    }
}

/// The simulator takes the started effects itself, so the handler only has to exist.
fn register_handler(store: Store) -> Store {
    store.replace_effect_handler(Some(Arc::new(|_: Effect| std::future::pending::<EffectResult>())));
    store
}

impl SimulatedDevice {
    pub fn create(
        principal: Principal,
        history_index: DeviceIndex,
        wall_ms: i64,
        seed: u64,
        leaf: Option<LeafSubscription>,
    ) -> Result<Self> {
        let (clock, guard) =
            (Arc::new(SimulatedClock(Mutex::new((wall_ms, BootTime::default())))), Arc::new(SimulatedGuard::default()));
        let store =
            Store::create_in_memory(principal, &Options { leaf, ..build_options(&clock, guard.clone(), seed) })?;
        Ok(Self::from_store(store, clock, guard, history_index))
    }

    fn from_store(
        store: Store,
        clock: Arc<SimulatedClock>,
        guard: Arc<SimulatedGuard>,
        history_index: DeviceIndex,
    ) -> Self {
        Self {
            store: register_handler(store),
            clock,
            guard,
            has_synchronized: false,
            has_copy: false,
            unheld_sync_ms: None,
            retired_indexes: Vec::new(),
            backup: None,
            history_index,
            has_cloud_link: true,
            has_peer_link: true,
            last_peer_step_ms: 0,
            last_download: (0, 0),
            session_generation: 0,
            has_seen_deletion: false,
            revision: 0,
            reads: Vec::new(),
            submitted: Vec::new(),
            held: BTreeMap::new(),
            forgotten_actions: Vec::new(),
            unwatched_actions: BTreeSet::new(),
            damage_ns: None,
            damage: DamageRecord::default(),
            repair_restarts: RepairRestarts::default(),
        }
    }

    /// Returns a copy of the store on another machine.
    pub fn copy_without_guard(&mut self, history_index: DeviceIndex, seed: u64, history: &mut History) -> Result<Self> {
        let (wall_ms, boot_time) = *self.clock.0.lock();
        let clock = Arc::new(SimulatedClock(Mutex::new((wall_ms, BootTime { boot_id: seed.into(), ..boot_time }))));
        let guard = Arc::new(SimulatedGuard::default());
        let store = self.store.copy_to_memory(&build_options(&clock, guard.clone(), seed))?;
        // The copy carries the original's writes over its own links.
        let links = (self.has_cloud_link, self.has_peer_link);
        self.set_links(links.0, true, history);
        history.record(Operation::DeviceCopied { device: self.history_index, copy: history_index });
        self.set_links(links.0, links.1, history);
        self.has_copy = true;
        Ok(Self {
            has_synchronized: self.has_synchronized,
            has_copy: true,
            has_seen_deletion: self.has_seen_deletion,
            ..Self::from_store(store, clock, guard, history_index)
        })
    }

    pub fn get_id(&self) -> DeviceId {
        self.store.get_principal().device
    }

    pub fn get_position(&self) -> Result<Position> {
        Ok(self.store.read(|view| Ok(view.get_knowledge()?))?.cursor.position)
    }

    /// Returns the generation below which the store rejects a cluster.
    pub fn get_generation(&self) -> Result<u64> {
        Ok(self.store.read(|view| Ok(restore::get_restore_id(view)?))?.generation.0)
    }

    pub fn get_replica(&self) -> Replica {
        Replica::Device(self.history_index)
    }

    /// Opens the store in a new process. Its connections must be closed.
    pub fn restart(&mut self, seed: u64) -> Result<()> {
        self.store =
            register_handler(self.store.copy_to_memory(&build_options(&self.clock, self.guard.clone(), seed))?);
        Ok(())
    }

    /// Opens the store in a new process, after `damage` has changed its database. Its connections must be closed.
    pub fn salvage_store(&mut self, seed: u64, damage: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let options = build_options(&self.clock, self.guard.clone(), seed);
        self.store = register_handler(self.store.salvage_to_memory(&options, damage)?);
        self.repair_restarts = RepairRestarts::default();
        Ok(())
    }

    pub fn take_backup(&mut self, seed: u64, history: &mut History) -> Result<()> {
        let store = self.store.copy_to_memory(&build_options(&self.clock, Arc::new(UnavailableGuard), seed))?;
        let mut watched_actions = history.outcomes.list_actions(self.get_id());
        watched_actions.retain(|id| !self.held.contains_key(id) && !self.unwatched_actions.contains(id));
        self.backup = Some(Backup {
            watched_actions,
            store,
            guard: Arc::new(self.guard.copy_files()),
            held: self.held.clone(),
            has_synchronized: self.has_synchronized,
            time_ns: history.read_clock_ns(),
        });
        Ok(())
    }

    pub fn discard_backup_holding(&mut self, action: ActionId) {
        self.backup.take_if(|backup| backup.held.contains_key(&action));
    }

    pub fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    pub fn has_lost_guard(&self) -> bool {
        self.guard.is_copy()
    }

    /// Replaces the guard with the copy in the backup, ahead of [`Self::restore_backup`].
    pub fn restore_guard(&mut self) {
        self.guard = self.backup.as_ref().expect("checked by the caller").guard.clone();
    }

    /// Replaces the store with its backup, and keeps the guard. Its connections must be closed.
    pub fn restore_backup(&mut self, history_index: DeviceIndex, seed: u64, history: &mut History) -> Result<()> {
        // The restored store carries the retired one's writes and actions over its own links.
        self.set_links(true, true, history);
        history.record(Operation::DeviceRetired { device: self.history_index });
        self.retired_indexes.push(self.history_index);
        let Backup { store, held, watched_actions, has_synchronized, time_ns, .. } =
            self.backup.take().expect("checked by the caller");
        history
            .record_since(time_ns, Operation::DeviceBackup { device: self.history_index, restored_as: history_index });
        if held.keys().any(|action| self.held.contains_key(action)) {
            history.count_event("device.restore_with_undecided_action");
        }
        let submitted = self.submitted.iter().map(|(_, description)| description.id);
        self.forgotten_actions.extend(submitted.chain(self.held.keys().copied()).filter(|id| !held.contains_key(id)));
        self.unwatched_actions = &history.outcomes.list_actions(self.get_id()) - &watched_actions;
        let loss_ns = history.get_time_ns();
        history.outcomes.record_lost_watches(&self.unwatched_actions, loss_ns);
        // Each action that the backup holds needs a decision again, which must equal any earlier one.
        (self.store, self.held, self.history_index) = (store, held, history_index);
        (self.has_synchronized, self.last_download) = (has_synchronized, (0, 0));
        (self.reads, self.submitted, self.damage) = Default::default();
        self.restart(seed)
    }

    /// Connections over a disabled link must be closed.
    pub fn set_links(&mut self, cloud: bool, peers: bool, history: &mut History) {
        (self.has_cloud_link, self.has_peer_link) = (cloud, peers);
        if cloud {
            history.outcomes.record_cloud_link(self.store.get_principal().device);
        }
        history.record(Operation::Connectivity { device: self.history_index, cloud, peers });
    }

    /// Records the decisions that have arrived.
    pub fn record_decisions(&mut self, history: &mut History) -> Result<()> {
        for (action, request_id) in self.held.clone().into_iter().filter(|_| self.damage_ns.is_none()) {
            let status = self.store.get_action_status(&request_id)?;
            // As the status asks: the original store is gone.
            if status.reason == Some(Reason::StoreRestored)
                && status.detail.as_ref().is_some_and(|detail| detail.contains("original store"))
            {
                ensure!(self.guard.is_copy(), "a store with its own guard has inherited {status:?}");
                history.count_event("device.inherited_action");
                history.outcomes.record_inherited_cancellation(action);
                self.store.cancel_action(&request_id)?;
                self.revision += 1;
            }
            if status.state != ActionState::Held {
                self.held.remove(&action);
                history.outcomes.check_decision(&status)?;
                history
                    .count_event(&status.reason.map_or("gate.committed".to_owned(), |reason| format!("gate.{reason}")));
                if !history.outcomes.is_repeated_refusal(action, &status) {
                    history.record(Operation::Reply { action, state: convert_state(&status) });
                }
            }
        }
        Ok(())
    }

    /// Records which writes the store claims to hold, and which it believes the cloud to hold. A restore may have
    /// made that belief wrong.
    pub fn record_progress(&self, was_cloud_restored: bool, history: &mut History) -> Result<()> {
        let summary = self.store.get_version_summary()?;
        let confirmed = (!was_cloud_restored).then_some((Replica::Cloud, summary.confirmed));
        for (replica, versions) in [(self.get_replica(), summary.visible)].into_iter().chain(confirmed) {
            history.record(Operation::Progress { replica, versions: versions.iter().map(convert_version).collect() });
        }
        Ok(())
    }
}

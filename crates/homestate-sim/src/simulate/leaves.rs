//! Leaves in the simulator: their changing subscriptions, and the checks that only they need.

use anyhow::{Context as _, Result, bail, ensure};
use homestate::{DeviceId, Item, LeafSubscription, Store};
use homestate_check::history::Operation;
use homestate_core::{HouseholdId, Version, batch, membership, system, view::ItemView as _};
use rand::{Rng as _, rngs::SmallRng};

use super::{
    archive::Archive, choose, cloud::Cloud, device::SimulatedDevice, household::Household, kinds::Kind,
    lost_logs::index_decisions, policies::PROTECTED_PREFIX, workload::PREFIXES,
};
use crate::fleet::household::{convert_item, convert_version, hash_value};

/// A leaf subscribes to this one of [`PREFIXES`] from time to time, and always to the other.
const OPTIONAL_PREFIX: &str = PREFIXES[1];
const LEAF_OBSTACLES: [&str; 3] = ["a leaf cannot hand", "a leaf holds at most", "the limit of a leaf"];

/// Returns every item that the store holds.
pub fn list_held_items(store: &Store) -> Result<Vec<Item>> {
    let Some(subscription) = store.get_leaf_subscription()? else { return Ok(store.list("")?.items) };
    let prefixes = subscription.prefixes.iter().filter(|prefix| holds_name(store, prefix));
    let pages: Vec<_> = prefixes.map(|prefix| store.list(prefix)).collect::<Result<_, _>>()?;
    Ok(pages.into_iter().flat_map(|page| page.items).collect())
}

/// Reports whether the key or the prefix `name` is readable.
pub fn holds_name(store: &Store, name: &str) -> bool {
    !store.is_leaf() || store.read(|view| Ok(view.check_subscribed(name)?)).is_ok()
}

/// Returns the event that `error` is, if a session with a leaf may end with it.
pub fn classify_leaf_error(error: &homestate::Error) -> Option<&'static str> {
    let text = error.to_string();
    if error.is_transient() && text.contains("the leaf's subscription has changed") {
        return Some("leaf.session_restart");
    }
    if text.contains("a leaf whose log it has lost") {
        return Some("leaf.waits_for_hold");
    }
    LEAF_OBSTACLES.iter().any(|cause| text.contains(cause)).then_some("leaf.peer_obstacle")
}

/// The archive has the cursor of a leaf, or had it before a gap.
pub fn check_leaf_cursor(store: &Store, household: HouseholdId, archive: &mut Archive) -> Result<()> {
    let cursor = store.read(|view| Ok(view.get_knowledge()?))?.cursor;
    for logs in archive.iter_logs() {
        if logs.get_log(household).contains_cursor(cursor)? {
            return Ok(());
        }
    }
    bail!("a leaf has the unarchived cursor {cursor:?}")
}

impl Household {
    /// The first device is a full replica, and so is every second one after it.
    pub(super) fn choose_subscription(&mut self, device: DeviceId) -> Option<LeafSubscription> {
        let draw = |random: &mut SmallRng| {
            let optional = random.random_bool(0.3).then_some(OPTIONAL_PREFIX);
            LeafSubscription::for_prefixes([PREFIXES[0], PROTECTED_PREFIX].into_iter().chain(optional))
        };
        (self.kinds.contains(Kind::Leaves) && device.0.is_multiple_of(2)).then(|| draw(&mut self.random))
    }

    /// Sometimes makes a leaf subscribe or unsubscribe. About half of these changes start a compaction pass first.
    pub(super) fn change_subscription(&mut self) -> Result<()> {
        let index = self.random.random_range(0..self.devices.len());
        let device = &mut self.devices[index];
        if !device.store.is_leaf() || device.store.is_repairing() || self.random.random_bool(0.96) {
            return Ok(());
        }
        device.revision += 1;
        // The parity draws no random number, so each seed keeps its other choices.
        if device.revision.is_multiple_of(2) {
            device.store.begin_compaction()?;
        }
        if choose(&mut self.random, &[true, false]) {
            self.history.count_event("leaf.subscription");
            return Ok(device.store.subscribe_prefix(OPTIONAL_PREFIX)?);
        }
        // A store that has lost an action takes its resubmission for a new one, which must not write outside.
        let may_lose_actions = self.kinds.contains(Kind::DeviceDamage) || self.kinds.contains(Kind::DeviceRestore);
        let mut writes = device.submitted.iter().flat_map(|(action, _)| &action.writes);
        if may_lose_actions && writes.any(|write| write.key.starts_with(OPTIONAL_PREFIX)) {
            return Ok(());
        }
        self.history.count_event("leaf.unsubscription");
        let prefix = OPTIONAL_PREFIX.to_owned();
        self.history.record(Operation::Unsubscribed { device: device.history_index, prefix });
        // The checker would take the hold of a local action with such a read for unjustified.
        device.reads.retain(|read| !read.token.read.get_name().starts_with(OPTIONAL_PREFIX));
        device.damage.record_unsubscription(&device.store, OPTIONAL_PREFIX)?;
        Ok(device.store.unsubscribe_prefix(OPTIONAL_PREFIX)?)
    }

    /// Reports whether the last restore had a gap that lost the enrollment of `device`, so that its hold may not await it.
    pub(super) fn is_hidden_by_gap(&self, cloud: &mut Cloud, device: &SimulatedDevice) -> Result<bool> {
        let logs = cloud.lost_logs.get_mut(&(cloud.cluster.generation - 1)).context("no restore")?;
        Ok(logs.has_gap && membership::get_device(logs.kept.get_log(self.id), device.get_id())?.is_none())
    }

    /// Records the reports that the hold after a gap may lack, and the lost writes.
    pub(super) fn record_gap(&mut self, cloud: &mut Cloud) -> Result<()> {
        // The checker must know who can return each lost write.
        for device in self.devices.iter().filter(|device| !device.store.is_leaf() && !device.store.is_repairing()) {
            device.record_progress(true, &mut self.history)?;
        }
        self.history.record(Operation::ArchiveGap);
        self.history.has_archive_gap = true;
        for index in 0..self.devices.len() {
            let is_hidden = self.is_hidden_by_gap(cloud, &self.devices[index])?;
            if is_hidden || self.devices[index].store.is_leaf() {
                self.record_waiver(cloud, Some(self.devices[index].get_id()), is_hidden)?;
            }
        }
        for device in self.devices.iter().filter(|device| !device.store.is_repairing()) {
            let mut statuses = device.store.list_actions()?;
            statuses.retain(|status| {
                (status.device == device.get_id() || !device.store.is_leaf()) && status.scope.is_none()
            });
            let ids = index_decisions(statuses).into_keys();
            self.holds.received_decisions.extend(ids.map(|id| (cloud.cluster.generation - 1, id)));
        }
        let is_held_by = |device: &SimulatedDevice, version: Version| {
            let get_sequence = || device.store.read(|view| Ok(view.get_highest_sequence(version.actor)?));
            !device.store.is_leaf() && get_sequence().is_ok_and(|sequence| sequence >= version.sequence)
        };
        let generation = cloud.cluster.generation - 1;
        // `LostLogs::replaced` is set only when its cluster stops.
        let running = cloud.iter_clusters().find(|cluster| cluster.generation == generation);
        let running = running.map(|cluster| cluster.reference.households[&self.id].appends.clone());
        let logs = cloud.lost_logs.get_mut(&generation).context("no restore")?;
        let (kept, appends) =
            (logs.kept.get_log(self.id), running.as_ref().unwrap_or(&logs.replaced.households[&self.id].appends));
        for record in appends.iter().flat_map(|append| &append.records) {
            record.visit_writes(|position, entry, value| {
                let (key, version, operation) = (entry.header.key, entry.header.version, entry.header.operation);
                let leaves = self.devices.iter().filter(|device| device.store.is_leaf());
                if operation == batch::Operation::Retire
                    && leaves.clone().any(|leaf| leaf.last_download >= (generation, position))
                {
                    self.holds.leaf_retirements.insert(version);
                }
                if matches!(operation, batch::Operation::Put | batch::Operation::Delete)
                    && kept.get_highest_sequence(version.actor)? < version.sequence
                {
                    let is_held = self.devices.iter().any(|device| is_held_by(device, version));
                    if operation == batch::Operation::Put && !is_held {
                        self.family.lost_keys.insert(key.to_owned());
                    }
                    if system::is_system_key(key) {
                        return Ok(());
                    }
                    // A damaged leaf returns only its own writes. The waiver above excludes later damage.
                    for leaf in leaves.filter(|leaf| leaf.damage_ns.is_none() && holds_name(&leaf.store, key)) {
                        if leaf.store.read(|view| Ok(view.get_item(key)?))?.get_version_ids().contains(&version) {
                            let (device, version) = (leaf.history_index, convert_version(version));
                            self.history.count_event("archive.lost_write_on_leaf");
                            self.history.record(Operation::LeafHoldsWrite { device, version });
                        }
                    }
                    let value = (operation == batch::Operation::Put).then(|| hash_value(&value.to_vec().into()));
                    if is_held {
                        let (key, version) = (key.to_owned(), convert_version(version));
                        self.history.record(Operation::WriteAwaited { key, value, version });
                        return Ok(());
                    }
                    self.holds.lost_versions.insert(version);
                    let (key, version) = (key.to_owned(), convert_version(version));
                    self.history.count_event("archive.lost_write");
                    self.history.record(Operation::WriteLost { key, value, version });
                }
                anyhow::Ok(())
            })?;
        }
        Ok(())
    }

    /// Reports whether the household has a full replica besides `device`.
    pub(super) fn has_other_full_replica(&self, device: DeviceId) -> bool {
        let is_removed = |other: &SimulatedDevice| self.history.outcomes.removed_devices.contains(&other.get_id());
        self.devices.iter().any(|other| !other.store.is_leaf() && other.get_id() != device && !is_removed(other))
    }

    pub(super) fn record_final_states(&mut self) -> Result<()> {
        for device in &self.devices {
            let items = list_held_items(&device.store)?;
            let Some(LeafSubscription { prefixes, .. }) = device.store.get_leaf_subscription()? else {
                self.history.record_final_state(device.get_replica(), &items);
                continue;
            };
            let status = device.store.get_status()?;
            ensure!(status.unsynced_writes == 0, "a leaf still has pending writes: {status:?}");
            self.history.count_event("checked.leaf_count");
            // The history omits these keys from every final state.
            let items = Vec::from_iter(items.into_iter().filter(|item| !item.key.starts_with(PROTECTED_PREFIX)));
            let (device, prefixes) = (device.history_index, Vec::from_iter(prefixes));
            self.history.record(Operation::LeafFinalState {
                device,
                prefixes,
                items: items.iter().map(convert_item).collect(),
            });
        }
        Ok(())
    }
}

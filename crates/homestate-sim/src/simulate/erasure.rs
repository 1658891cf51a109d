//! Erasures, deletions of scopes, and the erasure of a removed device's store.
//!
//! Each erasable key is written once. In the history its name starts with the id of its scope and a `:`, because a restore
//! may give two scopes one name.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, bail, ensure};
use homestate::{
    DeviceId, KeptWrites, Options, Store, Version,
    action::{Action, ActionWrite, Executor, MemoryGuard},
};
use homestate_check::history::Operation;
use homestate_core::{
    Error, HouseholdId,
    erasure::{self, Response},
    request::{self, Request},
    scope::{self, ScopeId, ScopeRecord},
    view::ItemView,
};
use rand::{Rng as _, seq::IndexedRandom};

use super::{
    choose,
    cloud::Cloud,
    device::SimulatedDevice,
    household::Household,
    kinds::Kind,
    leaves::check_leaf_cursor,
    network::StepContext,
    policies::PROTECTED_PREFIX,
    requests::{MEMBER, Purpose},
    scopes::{contains, dump_store},
};

/// Some are prefixes of others, within a segment too.
const DIRECTORIES: [&str; 4] = ["a/", "a/b/", "ab/", "c/"];
const SCOPE_PREFIX: &str = "erasable-";
const KEPT_SUMMARY_PREFIX: &str = "erasure/kept/";
const MAX_SCOPE_COUNT: usize = 4;
/// With these, a saved put may be lost.
const LOSSY_KINDS: [Kind; 5] =
    [Kind::DeviceRestore, Kind::DeviceDamage, Kind::Override, Kind::Deletion, Kind::ArchiveGap];

struct Put {
    name: String,
    /// The value repeats it.
    marker: String,
    device: DeviceId,
    version: Version,
    saved_ns: u64,
    /// When its device first had a connection.
    sent_ns: Option<u64>,
    confirmed_ns: Option<u64>,
}

struct Erasure {
    request: erasure::Request,
    sender: Option<usize>,
    name_prefix: String,
    start_ns: u64,
    end_ns: Option<u64>,
}

#[derive(Default)]
pub struct Erasures {
    puts: Vec<Put>,
    erasures: Vec<Erasure>,
    scopes: Vec<ScopeRecord>,
    /// The key of each record that an intact store had at a gap, with its device.
    reportable_records: Vec<(DeviceId, String)>,
}

impl Erasures {
    pub fn has_request(&self) -> bool {
        !self.erasures.is_empty()
    }
}

fn build_name(scope: Option<ScopeId>, key: &str) -> String {
    format!("{}:{key}", scope.map(|id| id.to_string()).unwrap_or_default())
}

fn build_key(suffix: &str) -> String {
    format!("{PROTECTED_PREFIX}erasable/{suffix}")
}

/// Checks the conditions of a `Message::EraseStore`, and its effect on a copy. The device ignores it, as an earlier release does.
pub fn check_store_erasure(device: &SimulatedDevice, context: &mut StepContext<'_>) -> Result<()> {
    if device.store.is_repairing() || device.damage_ns.is_some() {
        return Ok(());
    }
    if let Some(archive) = &mut context.archive {
        check_leaf_cursor(&device.store, context.household, archive)?;
    }
    let count_pending = |store: &Store| {
        store.read(|view| Ok(view.get_connection().query_row("SELECT count(*) FROM pending", [], |row| row.get(0))?))
    };
    let copy =
        device.store.copy_to_memory(&Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() })?;
    let (pending_count, unsynced_keys): (u64, _) =
        (count_pending(&copy)?, copy.read(|view| view.list_unsynced_keys("", usize::MAX))?.0);
    copy.erase_received_data()?;
    ensure!(count_pending(&copy)? == pending_count, "an erased store has lost a pending write");
    let items = copy.read(|view| Ok(view.list_items("", None, usize::MAX)?))?;
    ensure!(items.iter().flat_map(|item| &item.versions).all(|live| live.position.is_none()), "it has kept {items:?}");
    for key in unsynced_keys {
        ensure!(!copy.read(|view| Ok(view.get_item(&key)?))?.versions.is_empty(), "an erased store has lost {key:?}");
    }
    context.history.count_event("erasure.store");
    Ok(())
}

impl Household {
    /// Lets any device create a scope, write, submit an action, or erase.
    pub fn run_erasure_client(&mut self, cloud: &mut Cloud) -> Result<()> {
        let index = self.random.random_range(0..self.devices.len());
        if self.devices[index].store.is_repairing() || self.random.random_bool(0.6) {
            return Ok(());
        }
        if self.history.erasures.scopes.len() < MAX_SCOPE_COUNT && self.random.random_bool(0.05) {
            let members = Vec::from_iter(self.random.random::<bool>().then(|| MEMBER.to_owned()));
            let name = format!("{SCOPE_PREFIX}{}", self.history.erasures.scopes.len());
            self.history.erasures.scopes.push(ScopeRecord::new(self.random.random(), &name, &members)?);
            self.request_erasable_scope(cloud, self.history.erasures.scopes.len() - 1);
        }
        let record = self.history.erasures.scopes.choose(&mut self.random).filter(|_| self.random.random()).cloned();
        let (name, device) = (record.as_ref().map(|record| record.name.as_str()), &mut self.devices[index]);
        let Ok(scoped) = device.store.open_scope(name) else { return Ok(()) };
        let scope_id = scoped.get_scope().get_id();
        let directory = build_key(choose(&mut self.random, &DIRECTORIES));
        let Ok(listing) = scoped.list(&directory) else { return Ok(()) };
        let (id, start_ns) = (self.workload.generate_id(), self.history.read_clock_ns());
        device.revision += 1;
        match self.random.random_range(0..100) {
            0..7 => {
                let is_partial = !scoped.get_scope().is_private() && self.random.random_bool(0.3);
                let prefix = if is_partial { directory.trim_end_matches('/') } else { &directory };
                let (request, name_prefix) = match scope_id.filter(|_| self.random.random_bool(0.4)) {
                    Some(deleted_id) => (erasure::Request::DeleteScope(deleted_id), build_name(scope_id, "")),
                    None => {
                        let stored_prefix = scoped.get_scope().encode_prefix(prefix)?;
                        (erasure::Request::Erase { id, prefix: stored_prefix }, build_name(scope_id, prefix))
                    }
                };
                let sender = (name.is_some() || self.random.random()).then_some(index);
                self.history.erasures.erasures.push(Erasure { request, sender, name_prefix, start_ns, end_ns: None });
                self.request_erasure(cloud, self.history.erasures.erasures.len() - 1);
            }
            7..25 if name.is_some() && device.has_synchronized => {
                let write = ActionWrite { key: format!("{directory}action"), value: Some("action".into()) };
                device.store.submit_action(Action {
                    executor: Executor::Device,
                    scope: name.map(str::to_owned),
                    reads: vec![listing.token],
                    writes: vec![write],
                    accept_conflicts: true,
                    ..Action::new(format!("erasable-{id}"), choose(&mut self.random, &["timer", "book"]))
                })?;
            }
            _ => {
                let key = format!("{directory}{id}-");
                let (marker, name) = (format!("{}:{key}", name.unwrap_or_default()), build_name(scope_id, &key));
                let version = scoped.put(&key, marker.repeat(choose(&mut self.random, &[1, 50])))?;
                self.history.log(format_args!("device {} puts {name:?} as {version}", device.history_index));
                let (device, saved_ns) = (device.get_id(), start_ns);
                self.history.erasures.puts.push(Put {
                    name,
                    marker,
                    device,
                    version,
                    saved_ns,
                    sent_ns: None,
                    confirmed_ns: None,
                });
            }
        }
        Ok(())
    }

    fn request_erasable_scope(&mut self, cloud: &mut Cloud, index: usize) {
        let request = Request::Scope(scope::Request::Create(self.history.erasures.scopes[index].clone()));
        self.send_request(cloud, Purpose::ErasableScope(index), None, request)
    }

    fn request_erasure(&mut self, cloud: &mut Cloud, index: usize) {
        let Erasure { request, sender, name_prefix, .. } = &self.history.erasures.erasures[index];
        self.history.log(format_args!("erasure {index} is {request:?} of {name_prefix:?}"));
        let (request, sender) = (Request::Erasure(request.clone()), *sender);
        self.send_request(cloud, Purpose::Erasure(index), sender, request)
    }

    pub(super) fn handle_erasable_scope(
        &mut self,
        cloud: &mut Cloud,
        index: usize,
        result: homestate_core::Result<request::Response>,
    ) {
        if let Ok(request::Response::Scope(scope::Response::KeyStored)) = result {
            self.request_erasable_scope(cloud, index);
        }
    }

    pub(super) fn handle_erasure_result(
        &mut self,
        cloud: &mut Cloud,
        index: usize,
        result: homestate_core::Result<request::Response>,
    ) -> Result<()> {
        let is_in_scope = !self.history.erasures.erasures[index].name_prefix.starts_with(':');
        match result {
            Ok(request::Response::Erasure(Response::Running)) => self.request_erasure(cloud, index),
            Ok(request::Response::Erasure(Response::Erased)) => {
                let time_ns = self.history.read_clock_ns();
                let erasure = &mut self.history.erasures.erasures[index];
                erasure.end_ns = Some(time_ns);
                let is_deletion = matches!(erasure.request, erasure::Request::DeleteScope(_));
                self.history.count_event(if is_deletion { "erasure.scope" } else { "erasure.prefix" });
            }
            // A restore holds the household, or the scope is deleted or lost.
            Err(Error::PermissionDenied(_) | Error::NotFound(_)) if cloud.was_restored() || is_in_scope => {
                self.history.count_event("erasure.refused")
            }
            other => bail!("erasure {index} returned {other:?}"),
        }
        Ok(())
    }

    /// Call it at a gap.
    pub(super) fn record_reportable_erasures(&mut self) -> Result<()> {
        for device in self.devices.iter().filter(|device| !device.store.is_repairing()) {
            let items = device.store.read(|view| Ok(view.list_items(erasure::RECORD_PREFIX, None, usize::MAX)?))?;
            self.history.erasures.reportable_records.extend(items.into_iter().map(|item| (device.get_id(), item.key)));
        }
        Ok(())
    }

    /// Call it before each step of the connections.
    pub(super) fn record_put_progress(&mut self, cloud: &mut Cloud) {
        if self.history.erasures.puts.is_empty() {
            return;
        }
        let (time_ns, log) = (self.history.read_clock_ns(), cloud.cluster.reference.get_log(self.id));
        for put in self.history.erasures.puts.iter_mut().filter(|put| put.confirmed_ns.is_none()) {
            let mut stores = self.devices.iter().enumerate().filter(|(_, device)| device.get_id() == put.device);
            if stores.any(|(index, _)| self.connections.iter().any(|connection| connection.involves_device(index))) {
                put.sent_ns.get_or_insert(time_ns);
            }
            if log.get_highest_sequence(put.version.actor).is_ok_and(|sequence| sequence >= put.version.sequence) {
                put.confirmed_ns = Some(time_ns);
            }
        }
    }

    /// Records the history of the erasable keys, and searches each store for the values that it must not have.
    pub(super) fn check_erasures(&mut self, cloud: &mut Cloud) -> Result<()> {
        let Erasures { puts, erasures, reportable_records, .. } = std::mem::take(&mut self.history.erasures);
        let is_lossy = LOSSY_KINDS.iter().any(|kind| self.kinds.contains(*kind));
        // A gap can lose an erasure's record. The values that a store reports as retired then leave the files as deleted ones do.
        let is_lost = |erasure: &Erasure| {
            let key = build_record_key(&erasure.request);
            let mut holders = reportable_records.iter().filter(|(_, held)| *held == key);
            self.history.has_archive_gap
                && !has_record(cloud, self.id, &key)
                && holders.all(|(device, _)| self.may_have_forgotten(*device))
        };
        let are_confirmed =
            Vec::from_iter(erasures.iter().map(|erasure| erasure.end_ns.is_some() && !is_lost(erasure)));
        let confirmed = erasures.iter().zip(&are_confirmed).filter(|(_, is_confirmed)| **is_confirmed);
        let prefixes = Vec::from_iter(confirmed.map(|(erasure, _)| erasure.name_prefix.clone()));
        // A put that a fault has lost may stay in a store that relayed it.
        let is_covered = |put: &Put| prefixes.iter().any(|prefix| put.name.starts_with(prefix));
        for (erasure, is_confirmed) in erasures.into_iter().zip(are_confirmed) {
            let Erasure { request, name_prefix: prefix, start_ns, end_ns, .. } = erasure;
            let deletes_scope = matches!(request, erasure::Request::DeleteScope(_));
            // An old cluster may evaluate a copy of the request at any time.
            let last_ns = end_ns.filter(|_| !cloud.was_restored() || !self.kinds.contains(Kind::OldCluster));
            let operation = Operation::Erase { prefix, is_confirmed, deletes_scope };
            self.history.record_between([start_ns, last_ns.unwrap_or(u64::MAX)], operation);
        }
        for Put { name, device, saved_ns, sent_ns, confirmed_ns, .. } in &puts {
            let is_required = !is_lossy && !self.history.outcomes.removed_devices.contains(device)
                || confirmed_ns.is_some()
                    && name.starts_with(':')
                    && !cloud.was_restored()
                    && !self.kinds.contains(Kind::DeviceDamage);
            let operation = Operation::ErasablePut { key: name.clone(), saved_ns: *saved_ns, is_required };
            self.history.record_between([sent_ns.unwrap_or(*saved_ns), confirmed_ns.unwrap_or(u64::MAX)], operation);
        }
        let is_full_replica = |store: &Store| !store.is_leaf() && store.get_principal().member == MEMBER;
        let lost_keys = self.list_keyless_scopes(cloud)?;
        let states = self
            .devices
            .iter()
            .map(|device| read_final_state(&device.store, &lost_keys))
            .collect::<Result<Vec<_>>>()?;
        let Some(full_index) = self.devices.iter().position(|device| is_full_replica(&device.store)) else {
            return Ok(());
        };
        let full_items = &states[full_index].0;
        for (device, (items, kept_keys)) in self.devices.iter().zip(&states) {
            let (bytes, index) = (dump_store(&device.store)?, device.history_index);
            for Put { name, marker, .. } in puts
                .iter()
                .filter(|put| !kept_keys.contains(&put.name) && put.confirmed_ns.is_some() && is_covered(put))
            {
                let is_found = contains(&bytes, marker);
                ensure!(!is_found || full_items.contains_key(name), "device {index} still has the value of {name:?}");
                ensure!(is_found || !name.starts_with(':') || !items.contains_key(name), "the search misses {name:?}");
            }
            let items = Vec::from_iter(if is_full_replica(&device.store) { items } else { full_items }.clone());
            (0..kept_keys.len()).for_each(|_| self.history.count_event("erasure.kept_write"));
            self.history.record(Operation::ErasableFinalState { device: index, items, kept_keys: kept_keys.clone() });
        }
        Ok(())
    }
}

fn build_record_key(request: &erasure::Request) -> String {
    match request {
        erasure::Request::Erase { id, .. } => format!("{}{id:016x}", erasure::RECORD_PREFIX),
        erasure::Request::DeleteScope(id) => format!("{}scope-{id}", erasure::RECORD_PREFIX),
        other => panic!("the simulator sends no {other:?}"),
    }
}

/// Reports whether the current log of `household` has a write of `key`.
fn has_record(cloud: &Cloud, household: HouseholdId, key: &str) -> bool {
    let mut records = cloud.cluster.reference.households[&household].appends.iter().flat_map(|append| &append.records);
    records.any(|record| record.iter_entries().any(|(_, entry)| entry.header.key == key))
}

/// Returns whether each erasable item of `store` is in conflict, and the names of its kept writes.
fn read_final_state(
    store: &Store,
    lost_keys: &BTreeMap<String, homestate_core::scope::ScopeKey>,
) -> Result<(BTreeMap<String, bool>, Vec<String>)> {
    let (mut items, mut kept_keys) = (BTreeMap::new(), Vec::new());
    let scopes = store.list_own_scopes()?.into_iter().filter(|name| name.starts_with(SCOPE_PREFIX) && !store.is_leaf());
    for scope in scopes.filter(|name| !lost_keys.contains_key(name)).map(Some).chain([None]) {
        let scoped = store.open_scope(scope.as_deref())?;
        for read in scoped.list(&build_key(""))?.items {
            items.insert(build_name(scoped.get_scope().get_id(), &read.item.key), read.item.is_conflict());
        }
    }
    // `list_kept_writes` lists these documents in the same order, without the ids of their scopes.
    let summaries = store.read(|view| view.list_documents::<KeptWrites>(KEPT_SUMMARY_PREFIX))?;
    let all_kept = store.list_kept_writes()?;
    ensure!(summaries.len() == all_kept.len(), "{KEPT_SUMMARY_PREFIX:?} has {summaries:?}, expected {all_kept:?}");
    for ((document, _), kept) in summaries.iter().zip(all_kept) {
        let (scope_id, mut lines) = (&document[KEPT_SUMMARY_PREFIX.len()..], Vec::new());
        store.export_kept_writes(&kept.scope, &mut lines)?;
        for line in serde_json::Deserializer::from_slice(&lines).into_iter::<serde_json::Value>() {
            kept_keys.push(format!("{scope_id}:{}", line?["key"].as_str().unwrap_or_default()));
        }
    }
    Ok((items, kept_keys))
}

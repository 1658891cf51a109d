//! Seeded random histories, compared with the reference model after every step.
//!
//! `HOMESTATE_SEED` runs one seed and prints its operations. `HOMESTATE_SEED_COUNT` runs more seeds.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use homestate::{Caller, CloseReason, DeviceId, Error, Item, PageRequest, ReadToken, Store, Version, Write};
use homestate_core::{self as core, knowledge::VersionVector, memory_log::MemoryLog, system::is_system_key};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};

use crate::{
    network::{Coverage, Network, build_principal},
    reference::{Reference, ReferenceWrite},
};

const STEP_COUNT: usize = 400;
/// Seeds above the default range that once failed.
const REGRESSION_SEEDS: [u64; 8] = [65, 138, 359, 681, 718, 905, 1204, 1246];
const MAX_REPLICA_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Default)]
struct Faults {
    purges: bool,
    restores_stores: bool,
    restores_cloud: bool,
    /// Every reupload follows the end of its hold.
    overrides_holds: bool,
    /// Every value is large enough for fragments and elision.
    has_bulk_values: bool,
    /// Each replica has a caller whose reads are remembered, and whose writes have no token.
    has_callers: bool,
    /// An empty store replaces a replica, and connects to a peer first.
    enrolls: bool,
}

/// What the test remembers about one replica.
struct Observer {
    visible: VersionVector,
    /// Earlier reads, each with the versions that the reference model showed then.
    reads: Vec<(ReadToken, Vec<Version>)>,
    /// The values as a subscriber knows them, which re-reads only the keys that it is told of.
    subscriber_values: BTreeMap<String, Vec<Bytes>>,
    subscriber_token: ReadToken,
    caller: Arc<Caller>,
    /// What the reference model showed at the caller's last read of each key, or else its last write since.
    caller_reads: BTreeMap<String, Vec<Version>>,
}

fn collect_values(items: &[Item]) -> BTreeMap<String, Vec<Bytes>> {
    items.iter().map(|item| (item.key.clone(), item.iter_values().cloned().collect())).collect()
}

impl Observer {
    fn new(store: &Store) -> Self {
        let page = store.list("").unwrap();
        Self {
            visible: Default::default(),
            reads: Vec::new(),
            subscriber_values: collect_values(&page.items),
            subscriber_token: page.token,
            caller: Arc::new(Caller::new(1000)),
            caller_reads: BTreeMap::new(),
        }
    }

    fn follow_changes(&mut self, store: &Store) {
        for _ in 0..1000 {
            let page = store.read_changes(&self.subscriber_token, 2).unwrap();
            self.subscriber_token = page.token;
            if page.is_reset {
                self.subscriber_values = collect_values(&store.list("").unwrap().items);
            }
            for change in page.changes {
                self.subscriber_values.extend(collect_values(&[store.get(&change.key).unwrap().item]));
            }
            self.subscriber_values.retain(|_, values| !values.is_empty());
            if !page.has_more {
                return;
            }
        }
        panic!("the change feed never ends");
    }
}

struct History {
    random: StdRng,
    faults: Faults,
    is_traced: bool,
    key_count: usize,
    has_large_values: bool,
    network: Network,
    reference: Reference,
    observers: Vec<Observer>,
    store_backup: Option<(usize, Store)>,
    cloud_backup: Option<MemoryLog>,
    is_cloud_restored: bool,
    marker_count: u64,
}

impl History {
    fn new(seed: u64, faults: Faults, is_traced: bool) -> Self {
        let (mut random, mut network) = (StdRng::seed_from_u64(seed), Network::new(3));
        network.log.max_read_bytes = random.random_bool(0.7).then(|| random.random_range(1..300));
        network.log.omits_superseded = random.random_bool(0.3);
        network.log.retained_tombstone_count = faults.purges.then(|| random.random_range(0..3));
        Self {
            key_count: random.random_range(2..12),
            has_large_values: random.random_bool(0.1),
            observers: network.stores.iter().map(Observer::new).collect(),
            reference: Reference::default(),
            store_backup: None,
            cloud_backup: None,
            is_cloud_restored: false,
            marker_count: 0,
            random,
            faults,
            is_traced,
            network,
        }
    }

    fn trace(&self, operation: std::fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{operation}");
        }
    }

    fn run_operation(&mut self) {
        let replica_count = self.network.stores.len();
        let index = self.random.random_range(0..replica_count);
        let peer = (index + self.random.random_range(1..replica_count)) % replica_count;
        match self.random.random_range(0..100) {
            0..8 if self.faults.has_callers => self.read_as_caller(index),
            8..16 if self.faults.has_callers => self.write_as_caller(index),
            96..100 if self.faults.enrolls => self.enroll_replica(index, peer),
            0..22 => self.save_transaction(index),
            22..26 => self.read_item(index),
            26..36 => {
                let peer = self.random.random_bool(0.5).then_some(peer);
                self.trace(format_args!("connect {index} to {peer:?}"));
                self.network.connect(index, peer);
            }
            36..43 if !self.network.connections.is_empty() => {
                let connection_index = self.random.random_range(0..self.network.connections.len());
                self.trace(format_args!("disconnect {:?}", self.network.get_replicas(connection_index)));
                self.network.disconnect(connection_index);
            }
            43..47 => {
                self.trace(format_args!("compact {index}"));
                self.network.stores[index].compact().unwrap();
                self.check_replica(index);
            }
            47..50 => {
                self.trace(format_args!("compact the cloud"));
                self.network.log.compact().unwrap();
            }
            50..52 => {
                self.trace(format_args!("restart {index}"));
                let store = self.network.copy_store(index);
                self.network.replace_store(index, store);
            }
            52 => {
                self.trace(format_args!("restart the cloud"));
                self.network.restart_cloud(None);
            }
            53..55 if self.faults.restores_stores => self.back_up_or_restore_store(index),
            55 if self.faults.restores_cloud => match self.cloud_backup.take() {
                Some(backup) => {
                    self.trace(format_args!("restore the cloud"));
                    self.network.restart_cloud(Some(backup));
                    self.is_cloud_restored = true;
                }
                None => {
                    self.trace(format_args!("back up the cloud"));
                    self.cloud_backup = Some(self.network.log.clone());
                }
            },
            _ => self.deliver_messages(),
        }
    }

    fn enroll_replica(&mut self, index: usize, peer: usize) {
        self.trace(format_args!("replace {index} by an empty store, and connect it to {peer}"));
        let store = Store::create_in_memory(build_principal(index), &self.network.build_options()).unwrap();
        self.observers[index] = Observer::new(&store);
        self.network.replace_store(index, store);
        self.network.connect(index, Some(peer));
    }

    fn back_up_or_restore_store(&mut self, index: usize) {
        match self.store_backup.take() {
            None => {
                self.trace(format_args!("back up {index}"));
                self.store_backup = Some((index, self.network.copy_store(index)));
            }
            Some((index, copy)) if self.network.stores.len() < MAX_REPLICA_COUNT && self.random.random_bool(0.5) => {
                self.trace(format_args!("open the backup of {index} as another replica"));
                self.observers.push(Observer::new(&copy));
                self.network.stores.push(copy);
            }
            Some((index, backup)) => {
                self.trace(format_args!("restore {index}"));
                self.observers[index] = Observer::new(&backup);
                self.network.replace_store(index, backup);
            }
        }
    }

    fn deliver_messages(&mut self) {
        if self.network.connections.is_empty() {
            return;
        }
        let connection_index = self.random.random_range(0..self.network.connections.len());
        let replicas = self.network.get_replicas(connection_index);
        for step_index in 0..self.random.random_range(1..14) {
            let side = step_index % 2;
            let result = self.network.run_step(connection_index, side, self.random.random_range(1..4));
            if !matches!(result, Ok(false)) {
                self.trace(format_args!("step {:?} on {replicas:?}: {result:?}", replicas[side]));
                replicas[side].into_iter().for_each(|index| self.check_replica(index));
            }
            match result {
                Ok(_) => {}
                // Two senders staged a catch-up at once, or their logs have diverged. A reconnect resolves both.
                Err(Error::Core(core::Error::Protocol(_)) | Error::Closed(CloseReason::Unavailable)) => return,
                Err(Error::Closed(CloseReason::Failed(core::Error::Protocol(_)))) if self.is_cloud_restored => return,
                Err(error) => panic!("{error}"),
            }
        }
    }

    fn draw_key(&mut self) -> String {
        format!("key/{}", self.random.random_range(0..self.key_count))
    }

    fn get_live_versions(&self, index: usize, key: &str) -> Vec<Version> {
        let visible = self.network.stores[index].get_version_summary().unwrap().visible;
        self.reference.compute_live_versions(&visible).remove(key).unwrap_or_default()
    }

    fn read_item(&mut self, index: usize) {
        let key = self.draw_key();
        self.trace(format_args!("read {key} on {index}"));
        let read = (self.network.stores[index].get(&key).unwrap().token, self.get_live_versions(index, &key));
        self.observers[index].reads.push(read);
    }

    /// Gets a key, or lists the keys that start with it.
    fn read_as_caller(&mut self, index: usize) {
        let (name, is_listing) = (self.draw_key(), self.random.random_bool(0.4));
        self.trace(format_args!("the caller of {index} reads {name}, as a prefix: {is_listing}"));
        let store = &self.network.stores[index];
        let token = if is_listing { store.list(&name).unwrap().token } else { store.get(&name).unwrap().token };
        self.observers[index].caller.record_read(&token);
        let keys = (0..self.key_count).map(|number| format!("key/{number}"));
        for key in keys.filter(|key| *key == name || (is_listing && key.starts_with(&name))) {
            let versions = self.get_live_versions(index, &key);
            self.observers[index].caller_reads.insert(key, versions);
        }
    }

    fn write_as_caller(&mut self, index: usize) {
        let key = self.draw_key();
        let Some(supersedes) = self.observers[index].caller_reads.remove(&key) else { return };
        let value = self.random.random_bool(0.65).then(|| Bytes::from(self.random.next_u64().to_string()));
        let (store, observer) = (&self.network.stores[index], &mut self.observers[index]);
        let writes = [Write { key: key.clone(), value: value.clone(), replaces: None }];
        let saved = store.write(|transaction| {
            transaction.set_caller(observer.caller.clone());
            transaction.save_transaction(&writes)
        });
        let version = saved.unwrap()[0];
        observer.caller_reads.insert(key.clone(), vec![version]);
        let (device, dependencies) = (store.get_principal().device, store.get_version_summary().unwrap().visible);
        self.trace(format_args!("the caller of {index} writes {key} = {version}, supersedes {supersedes:?}"));
        self.reference.writes.insert(version, ReferenceWrite { key, device, value, supersedes, dependencies });
        self.check_replica(index);
    }

    /// Draws a write, and computes from the reference model what it must supersede.
    fn draw_write(&mut self, index: usize) -> (Write, Vec<Version>) {
        let value_bytes = if self.has_large_values && self.random.random_bool(0.3) { 150_000 } else { 8 };
        let mut value = vec![0; if self.faults.has_bulk_values { 9000 } else { value_bytes }];
        self.random.fill_bytes(&mut value);
        let value = self.random.random_bool(0.65).then(|| value.into());
        if let Some((token, versions)) = self.observers[index].reads.pop_if(|_| self.random.random_bool(0.4)) {
            return (Write { key: token.read.get_name().to_owned(), value, replaces: Some(token) }, versions);
        }
        let key = self.draw_key();
        let (store, mut supersedes) = (&self.network.stores[index], self.get_live_versions(index, &key));
        let read = store.get(&key).unwrap();
        let replaces = self.random.random_bool(0.4).then_some(read.token);
        if replaces.is_none() && read.item.is_conflict() {
            // A purged delete is not among the versions that the device sees as its own.
            let is_listed = |version: &Version| read.item.versions.iter().any(|live| live.version == *version);
            supersedes.retain(|version| {
                is_listed(version) && self.reference.writes[version].device == store.get_principal().device
            });
        }
        (Write { key, value, replaces }, supersedes)
    }

    fn save_transaction(&mut self, index: usize) {
        let drafts: BTreeMap<String, (Write, Vec<Version>)> = (0..self.random.random_range(1..4))
            .map(|_| self.draw_write(index))
            .map(|draft| (draft.0.key.clone(), draft))
            .collect();
        let writes: Vec<Write> = drafts.values().map(|(write, _)| write.clone()).collect();
        let store = &self.network.stores[index];
        let versions = store.save_transaction(&writes).unwrap();
        let (device, dependencies) = (store.get_principal().device, store.get_version_summary().unwrap().visible);
        for (version, (Write { key, value, replaces }, supersedes)) in versions.into_iter().zip(drafts.into_values()) {
            let (operation, read) = (
                if value.is_some() { "put" } else { "delete" },
                replaces.map(|token| token.point.knowledge.cursor.position),
            );
            self.trace(format_args!(
                "{operation} {key} on {index} = {version}, read at {read:?}, supersedes {supersedes:?}"
            ));
            self.reference
                .writes
                .insert(version, ReferenceWrite { key, device, value, supersedes, dependencies: dependencies.clone() });
        }
        self.check_replica(index);
    }

    fn check_replica(&mut self, index: usize) {
        let (store, observer) = (&self.network.stores[index], &mut self.observers[index]);
        let (visible, items) = (store.get_version_summary().unwrap().visible, store.list("").unwrap().items);
        let lost = observer
            .visible
            .iter()
            .find(|version| self.reference.writes.contains_key(version) && !visible.contains(*version));
        assert_eq!(lost, None, "replica {index} lost a write");
        self.reference.check_causality(&visible);
        self.reference.check_items(&visible, &items, self.faults.purges);
        observer.visible = visible;

        let conflicts: Vec<Item> = items.iter().filter(|item| item.is_conflict()).cloned().collect();
        assert_eq!(store.list_conflicts("", &PageRequest::default()).unwrap().items, conflicts);
        self.marker_count +=
            conflicts.iter().flat_map(|item| &item.versions).filter(|live| live.device == DeviceId::CLOUD).count()
                as u64;
        observer.follow_changes(store);
        assert_eq!(
            observer.subscriber_values,
            collect_values(&items),
            "a subscriber of replica {index} missed a change"
        );
        if !self.has_large_values && !self.faults.has_bulk_values {
            crate::search::check_search(store, &items);
        }
    }

    fn check_convergence(&mut self) {
        self.trace(format_args!("sync all"));
        self.network.sync_all();
        if self.network.send_due_reports() {
            self.network.sync_all();
        }
        let expected: Vec<Item> =
            self.network.log.iter_items().filter(|item| !is_system_key(&item.key) && !item.is_absent()).collect();
        for index in 0..self.network.stores.len() {
            self.check_replica(index);
            let store = &self.network.stores[index];
            assert!(store.list("").unwrap().items == expected, "replica {index} differs from the cloud");
            assert_eq!(store.get_status().unwrap().unsynced_writes, 0);
        }
    }
}

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("the variable is a number"))
}

/// Runs the seeds, and returns each one's coverage and how often it showed a delete marker.
fn run_seeds(faults: Faults) -> Vec<(Coverage, u64)> {
    let traced_seed = read_variable("HOMESTATE_SEED");
    let default_seeds = (0..read_variable("HOMESTATE_SEED_COUNT").unwrap_or(40)).chain(REGRESSION_SEEDS);
    let seeds = default_seeds.filter(|_| traced_seed.is_none()).chain(traced_seed);
    let run_seed = |seed| {
        let mut history = History::new(seed, faults, traced_seed.is_some());
        history.network.overrides_holds = faults.overrides_holds;
        (0..STEP_COUNT).for_each(|_| history.run_operation());
        history.check_convergence();
        (history.network.coverage, history.marker_count)
    };
    let results: Vec<_> = seeds.map(|seed| std::panic::catch_unwind(|| run_seed(seed)).map_err(|_| seed)).collect();
    let failed_seeds: Vec<u64> = results.iter().filter_map(|result| result.err()).collect();
    assert!(failed_seeds.is_empty(), "{faults:?} fails with HOMESTATE_SEED in {failed_seeds:?}");
    results.into_iter().flatten().collect()
}

#[test]
fn relay_interruption_and_compaction_match_the_reference() {
    let results = run_seeds(Faults::default());
    assert!(results.iter().any(|(coverage, _)| coverage.peer_catch_up_count > 0));
    assert!(results.iter().any(|(coverage, _)| coverage.resumed_catch_up_count > 0));
    assert!(results.iter().any(|(coverage, _)| coverage.assignment_count > 0));
}

#[test]
fn purging_only_flags_conservatively() {
    let results = run_seeds(Faults { purges: true, ..Faults::default() });
    assert!(results.iter().any(|(_, marker_count)| *marker_count > 0));
}

#[test]
fn restored_and_copied_stores_match_the_reference() {
    let results = run_seeds(Faults { restores_stores: true, purges: true, ..Faults::default() });
    assert!(results.iter().any(|(coverage, _)| coverage.staged_chunk_count > 0));
}

#[test]
fn a_restored_cloud_gets_back_what_it_lost() {
    let results = run_seeds(Faults { restores_cloud: true, ..Faults::default() });
    assert!(results.iter().any(|(coverage, _)| coverage.rewind_count > 0));
    assert!(results.iter().any(|(coverage, _)| coverage.interrupted_reupload_count > 0));
}

#[test]
fn reuploads_after_an_override_match_the_reference() {
    let faults = Faults { restores_cloud: true, overrides_holds: true, ..Faults::default() };
    for faults in [faults, Faults { purges: true, restores_stores: true, enrolls: true, ..faults }] {
        assert!(run_seeds(faults).iter().any(|(coverage, _)| coverage.unheld_reupload_count > 0));
    }
}

#[test]
fn all_faults_together_match_the_reference() {
    let results = run_seeds(Faults { purges: true, restores_stores: true, restores_cloud: true, ..Faults::default() });
    assert!(results.iter().any(|(coverage, marker_count)| coverage.rewind_count > 0 && *marker_count > 0));
}

#[test]
fn fragments_and_elided_values_match_the_reference() {
    let faults = Faults { purges: true, restores_stores: true, restores_cloud: true, ..Faults::default() };
    let results = run_seeds(Faults { has_bulk_values: true, ..faults });
    assert!(results.iter().any(|(coverage, _)| coverage.fragment_count > 0));
    assert!(results.iter().any(|(coverage, _)| coverage.elided_value_count > 0));
}

#[test]
fn new_replicas_that_lack_withheld_values_match_the_reference() {
    let faults = Faults { enrolls: true, ..Faults::default() };
    for faults in [faults, Faults { purges: true, restores_stores: true, restores_cloud: true, ..faults }] {
        assert!(run_seeds(faults).iter().any(|(coverage, _)| coverage.required_batch_count > 5));
    }
}

#[test]
fn writes_of_callers_with_remembered_reads_match_the_reference() {
    let results = run_seeds(Faults { has_callers: true, restores_stores: true, ..Faults::default() });
    assert!(results.iter().any(|(coverage, _)| coverage.staged_chunk_count > 0));
}

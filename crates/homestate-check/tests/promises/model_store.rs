//! Random histories of a small in-memory store, with and without a seeded bug. The correct store
//! shows that the checker raises no false alarm on overlapping and partly recorded operations.

use std::collections::{BTreeMap, BTreeSet};

use homestate_check::history::*;
use homestate_check::{Category, Report, check_events};
use rand::prelude::*;

const DEVICE_COUNT: usize = 4;
const CLOUD: usize = DEVICE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    SupersedeUnreadVersions,
    DeliverOutOfOrder,
    IgnoreInsertsUnderPrefix,
    DecideBeforeBacklog,
    RefuseCurrentReads,
}

struct StoredWrite {
    key: String,
    value: Option<ValueHash>,
    supersedes: Vec<usize>,
}

/// Per key: the live writes, tombstones included.
type Snapshot = BTreeMap<String, Vec<usize>>;

#[derive(Clone)]
struct Token {
    id: ReadId,
    selector: Selector,
    snapshot: Snapshot,
}

struct Store {
    random: StdRng,
    bug: Option<Bug>,
    writer: HistoryWriter,
    time_ns: u64,
    writes: Vec<StoredWrite>,
    replicas: [BTreeSet<usize>; DEVICE_COUNT + 1],
    is_online: [bool; DEVICE_COUNT],
    tokens: [Vec<Token>; DEVICE_COUNT],
    held_actions: [Vec<(Action, Token)>; DEVICE_COUNT],
}

fn get_version(write: usize) -> Version {
    Version { actor: write as u64, sequence: 1 }
}

impl Store {
    /// Returns an interval around a new instant. It often overlaps neighboring operations.
    fn create_interval(&mut self) -> (u64, u64) {
        self.time_ns += 100;
        let margin_ns = *[1, 1, 1, 150, 700].choose(&mut self.random).unwrap();
        (self.time_ns, self.time_ns + margin_ns)
    }

    fn record(&mut self, operation: Operation) {
        let (start_ns, end_ns) = self.create_interval();
        self.writer.record(start_ns, end_ns, operation);
    }

    fn take_snapshot(&self, replica: usize, selector: &Selector) -> Snapshot {
        let is_selected = |write: &&usize| match selector {
            Selector::Key(key) => self.writes[**write].key == *key,
            Selector::Prefix(prefix) => self.writes[**write].key.starts_with(prefix),
        };
        let selected: Vec<_> = self.replicas[replica].iter().filter(is_selected).copied().collect();
        let superseded: BTreeSet<_> = selected.iter().flat_map(|&write| &self.writes[write].supersedes).collect();
        let mut snapshot = Snapshot::new();
        for write in selected.into_iter().filter(|write| !superseded.contains(write)) {
            snapshot.entry(self.writes[write].key.clone()).or_default().push(write);
        }
        snapshot
    }

    fn list_items(&self, snapshot: &Snapshot) -> Vec<Item> {
        let items = snapshot.iter().map(|(key, live)| Item {
            key: key.clone(),
            conflict: live.len() > 1,
            versions: live.iter().map(|&write| (get_version(write), self.writes[write].value)).collect(),
        });
        items.filter(|item| item.versions.iter().any(|(_, value)| value.is_some())).collect()
    }

    fn choose_key(&mut self) -> String {
        format!("{}/{}", self.random.random_range(0..3), self.random.random_range(0..4))
    }

    fn read(&mut self, device: usize) {
        let key = self.choose_key();
        let selector =
            if self.random.random_bool(0.2) { Selector::Prefix(key[..2].into()) } else { Selector::Key(key) };
        let snapshot = self.take_snapshot(device, &selector);
        let (start_ns, _) = self.create_interval();
        let items = self.list_items(&snapshot);
        let id =
            self.writer.record_read(start_ns, start_ns + 1, Replica::Device(device as u32), selector.clone(), items);
        self.tokens[device].push(Token { id, selector, snapshot });
    }

    fn choose_token(&mut self, device: usize) -> Option<Token> {
        let tokens = &self.tokens[device];
        tokens[tokens.len().saturating_sub(3)..].choose(&mut self.random).cloned()
    }

    fn append_write(&mut self, replica: usize, key: String, value: Option<ValueHash>, supersedes: Vec<usize>) -> usize {
        self.writes.push(StoredWrite { key, value, supersedes });
        self.replicas[replica].insert(self.writes.len() - 1);
        self.writes.len() - 1
    }

    fn write(&mut self, device: usize, authors: &mut BTreeMap<usize, usize>) {
        let token = self.choose_token(device).filter(|_| self.random.random_bool(0.7));
        let (key, token) = match token {
            Some(Token { selector: Selector::Key(ref key), .. }) => (key.clone(), token),
            _ => (self.choose_key(), None),
        };
        let mut live = self.take_snapshot(device, &Selector::Key(key.clone())).remove(&key).unwrap_or_default();
        let is_conflict = live.len() > 1 && live.iter().any(|&write| self.writes[write].value.is_some());
        match &token {
            _ if self.bug == Some(Bug::SupersedeUnreadVersions) => {}
            Some(token) => live = token.snapshot.get(&key).cloned().unwrap_or_default(),
            None => live.retain(|write| !is_conflict || authors.get(write) == Some(&device)),
        }
        let value = self.random.random_bool(0.75).then_some(self.time_ns);
        let write = self.append_write(device, key.clone(), value, live);
        authors.insert(write, device);
        let writes =
            vec![Write { key, value, version: Some(get_version(write)), replaces: token.map(|token| token.id) }];
        self.record(Operation::Transaction {
            replica: Replica::Device(device as u32),
            writes,
            outcome: WriteOutcome::Saved,
        });
    }

    fn submit(&mut self, device: usize) {
        let Some(token) = self.choose_token(device) else { return };
        let mut action = Action { id: self.time_ns, device: device as u32, reads: vec![token.id], ..Action::default() };
        if let Selector::Key(key) = &token.selector {
            action.writes.push(Write { key: key.clone(), value: Some(self.time_ns), version: None, replaces: None });
        }
        self.record(Operation::Submit(Box::new(action.clone())));
        self.held_actions[device].push((action, token));
    }

    fn decide_actions(&mut self, device: usize) {
        for (action, token) in std::mem::take(&mut self.held_actions[device]) {
            let mut current = self.take_snapshot(CLOUD, &token.selector);
            if self.bug == Some(Bug::IgnoreInsertsUnderPrefix) && matches!(token.selector, Selector::Prefix(_)) {
                current.retain(|key, _| token.snapshot.contains_key(key));
            }
            let read_items = self.list_items(&token.snapshot);
            let state = if read_items.iter().any(|item| item.conflict) {
                ActionState::Refused(RefusalReason::Conflict)
            } else if self.list_items(&current) != read_items || self.bug == Some(Bug::RefuseCurrentReads) {
                ActionState::Refused(RefusalReason::StaleRead)
            } else {
                for write in action.writes {
                    let live = current.remove(&write.key).unwrap_or_default();
                    self.append_write(CLOUD, write.key, write.value, live);
                }
                ActionState::Committed
            };
            self.record(Operation::Reply { action: action.id, state });
        }
    }

    fn sync(&mut self, device: usize) {
        let (start_ns, _) = self.create_interval();
        if self.bug == Some(Bug::DecideBeforeBacklog) {
            self.decide_actions(device);
        }
        let backlog = self.replicas[device].clone();
        self.replicas[CLOUD].extend(backlog);
        self.decide_actions(device);
        let download = self.replicas[CLOUD].clone();
        if self.bug == Some(Bug::DeliverOutOfOrder) && self.random.random_bool(0.3) {
            return self.replicas[device].extend(download.last());
        }
        self.replicas[device].extend(download);
        let (_, end_ns) = self.create_interval();
        if self.random.random_bool(0.7) {
            let sync = Operation::Sync { device: device as u32, peer: Replica::Cloud, direction: SyncDirection::Both };
            self.writer.record(start_ns, end_ns, sync);
        }
    }

    fn set_online(&mut self, device: usize, cloud: bool) {
        self.is_online[device] = cloud;
        let (time_ns, _) = self.create_interval();
        self.writer.record(time_ns, time_ns, Operation::Connectivity { device: device as u32, cloud, peers: false });
    }
}

pub fn generate_history(seed: u64, step_count: usize, bug: Option<Bug>) -> Vec<Event> {
    let mut store = Store {
        random: StdRng::seed_from_u64(seed),
        bug,
        writer: HistoryWriter::create_in_memory(),
        time_ns: 0,
        writes: Vec::new(),
        replicas: Default::default(),
        is_online: [true; DEVICE_COUNT],
        tokens: Default::default(),
        held_actions: Default::default(),
    };
    let mut authors = BTreeMap::new();
    for _ in 0..step_count {
        let device = store.random.random_range(0..DEVICE_COUNT);
        match store.random.random_range(0..20) {
            0..8 => store.read(device),
            8..12 => store.write(device, &mut authors),
            12..15 => store.submit(device),
            15 => store.set_online(device, !store.is_online[device]),
            _ if store.is_online[device] => store.sync(device),
            _ => {}
        }
    }
    store.bug = None;
    for device in (0..DEVICE_COUNT).chain(0..DEVICE_COUNT) {
        store.set_online(device, true);
        store.sync(device);
    }
    for device in 0..DEVICE_COUNT {
        let items = store.list_items(&store.take_snapshot(device, &Selector::Prefix(String::new())));
        store.writer.record_final_state(store.time_ns + 1_000, Replica::Device(device as u32), items);
    }
    store.writer.take_events()
}

fn check_seeds(seed_count: u64, bug: Option<Bug>) -> Report {
    let mut total = Report::default();
    for seed in 0..seed_count {
        total.merge(check_events(&format!("seed {seed}"), &generate_history(seed, 300, bug)));
    }
    total
}

#[test]
fn correct_store_has_no_finding() {
    let report = check_seeds(2_000, None);
    assert!(report.is_clean(), "{report}");
    let coverage = report.coverage;
    assert!(coverage.final_conflict_count > 0 && coverage.refusal_count > 0 && coverage.linearized_commit_count > 0);
}

#[test]
fn each_seeded_bug_is_found() {
    for (bug, category) in [
        (Bug::SupersedeUnreadVersions, Category::P1),
        (Bug::DeliverOutOfOrder, Category::P2),
        (Bug::IgnoreInsertsUnderPrefix, Category::P3),
        (Bug::DecideBeforeBacklog, Category::P3),
        (Bug::RefuseCurrentReads, Category::P6),
    ] {
        assert!(check_seeds(20, Some(bug)).get_count(category) > 0, "{bug:?} caused no {category:?} finding");
    }
}

//! Builds small histories whose operations run one after another.

use homestate_check::history::*;
use homestate_check::{Category, Report, check_events};

pub const LAPTOP: DeviceIndex = 0;
pub const PHONE: DeviceIndex = 1;
pub const WATCH: DeviceIndex = 2;

/// A write as a read returns it.
#[derive(Clone)]
pub struct Stored {
    pub key: String,
    pub version: Version,
    pub value: Option<ValueHash>,
}

pub fn build_items(stored: &[&Stored]) -> Vec<Item> {
    let group_item = |group: &[&Stored]| Item {
        key: group[0].key.clone(),
        conflict: group.len() > 1,
        versions: group.iter().map(|write| (write.version, write.value)).collect(),
    };
    stored.chunk_by(|left, right| left.key == right.key).map(group_item).collect()
}

pub struct Scenario {
    pub writer: HistoryWriter,
    pub time_ns: u64,
}

impl Scenario {
    pub fn new() -> Self {
        Self { writer: HistoryWriter::create_in_memory(), time_ns: 0 }
    }

    pub fn advance_time(&mut self) -> u64 {
        self.time_ns += 10;
        self.time_ns
    }

    pub fn record(&mut self, operation: Operation) {
        let start_ns = self.advance_time();
        self.writer.record(start_ns, start_ns + 1, operation);
    }

    pub fn record_since(&mut self, start_ns: u64, operation: Operation) {
        let end_ns = self.advance_time();
        self.writer.record(start_ns, end_ns, operation);
    }

    pub fn create_version(&mut self, key: &str, is_put: bool) -> Stored {
        let sequence = self.advance_time();
        Stored { key: key.into(), version: Version { actor: 7, sequence }, value: is_put.then_some(sequence) }
    }

    pub fn save(&mut self, device: DeviceIndex, stored: &[&Stored], replaces: Option<ReadId>, outcome: WriteOutcome) {
        let build_write = |write: &&Stored| Write {
            key: write.key.clone(),
            value: write.value,
            version: Some(write.version),
            replaces,
        };
        let writes = stored.iter().map(build_write).collect();
        self.record(Operation::Transaction { replica: Replica::Device(device), writes, outcome });
    }

    pub fn put(&mut self, device: DeviceIndex, key: &str, replaces: Option<ReadId>) -> Stored {
        let stored = self.create_version(key, true);
        self.save(device, &[&stored], replaces, WriteOutcome::Saved);
        stored
    }

    pub fn delete(&mut self, device: DeviceIndex, key: &str, replaces: Option<ReadId>) -> Stored {
        let stored = self.create_version(key, false);
        self.save(device, &[&stored], replaces, WriteOutcome::Saved);
        stored
    }

    pub fn read(&mut self, device: DeviceIndex, selector: Selector, items: Vec<Item>) -> ReadId {
        let start_ns = self.advance_time();
        self.writer.record_read(start_ns, start_ns + 1, Replica::Device(device), selector, items)
    }

    pub fn get(&mut self, device: DeviceIndex, key: &str, result: &[&Stored]) -> ReadId {
        self.read(device, Selector::Key(key.into()), build_items(result))
    }

    pub fn list(&mut self, device: DeviceIndex, prefix: &str, result: &[&Stored]) -> ReadId {
        self.read(device, Selector::Prefix(prefix.into()), build_items(result))
    }

    pub fn sync(&mut self, devices: &[DeviceIndex]) {
        for &device in devices {
            self.record(Operation::Sync { device, peer: Replica::Cloud, direction: SyncDirection::Both });
        }
    }

    /// Returns the time of the restore.
    pub fn restore_cloud(&mut self, backup_ns: u64) -> u64 {
        let restore_ns = self.advance_time();
        self.writer.record(backup_ns, restore_ns, Operation::CloudRestored);
        restore_ns
    }

    pub fn set_online(&mut self, device: DeviceIndex, cloud: bool) {
        self.record(Operation::Connectivity { device, cloud, peers: false });
    }

    pub fn submit(&mut self, action: Action) -> ActionId {
        let id = self.advance_time();
        self.record(Operation::Submit(Box::new(Action { id, ..action })));
        id
    }

    pub fn reply(&mut self, action: ActionId, state: ActionState) {
        self.record(Operation::Reply { action, state });
    }

    pub fn run_action(&mut self, action: Action, state: ActionState) -> ActionId {
        let id = self.submit(action);
        self.reply(id, state);
        id
    }

    /// The offline laptop holds an action that writes `stored` without having read its key.
    pub fn hold_blind_write(&mut self, stored: &Stored) -> ActionId {
        self.set_online(LAPTOP, false);
        let write = Write { key: stored.key.clone(), value: stored.value, version: None, replaces: None };
        self.run_action(Action { writes: vec![write], ..Action::default() }, ActionState::Held)
    }

    pub fn record_final_states(&mut self, devices: &[DeviceIndex], state: &[&Stored]) {
        for &device in devices {
            self.writer.record_final_state(self.time_ns + 5, Replica::Device(device), build_items(state));
        }
    }

    /// Returns the categories with findings.
    pub fn check_complete(self) -> Vec<Category> {
        let report: Report = check_events("test", &self.writer.take_events());
        println!("{report}");
        report.counts_by_category.into_keys().collect()
    }

    /// As `check_complete`, for a scenario that records no final states.
    pub fn check(self) -> Vec<Category> {
        self.check_complete().into_iter().filter(|category| *category != Category::DivergentReplica).collect()
    }
}

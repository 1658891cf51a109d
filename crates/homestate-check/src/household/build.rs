//! Builds a [`Household`] from its events, and reports references that do not resolve.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::losses::Losses;
use super::repetitions::Repetitions;
use super::versions::VersionResolver;
use super::{ActionRecord, Author, GATE, Household, ReadRecord, Status, Transaction, WriteRecord};
use crate::connectivity::{Connectivity, NEVER};
use crate::history::{
    ActionState, Consistency, Event, Item, Operation, ReadId, Replica, Selector, Write, WriteOutcome,
};
use crate::report::{Category, Report};

const DEFAULT_TOMBSTONE_RETENTION: u64 = 50_000;

struct Builder<'a, 'r> {
    household: Household<'a>,
    key_indexes: FxHashMap<&'a str, usize>,
    read_indexes: FxHashMap<ReadId, usize>,
    /// The unresolved items of each read.
    read_items: Vec<&'a [Item]>,
    report: &'r mut Report,
}

impl<'a> Household<'a> {
    pub fn build(events: &'a [Event], report: &mut Report) -> Self {
        let keys = collect_keys(events);
        let mut builder = Builder {
            key_indexes: keys.iter().enumerate().map(|(index, key)| (*key, index)).collect(),
            read_indexes: FxHashMap::default(),
            read_items: Vec::new(),
            report,
            household: Household {
                events,
                copy_events: events
                    .iter()
                    .filter(|event| matches!(event.operation, Operation::DeviceCopied { .. }))
                    .collect(),
                connectivity: Connectivity::build(events),
                keys,
                transactions: Vec::new(),
                writes: Vec::new(),
                reads: Vec::new(),
                actions: Vec::new(),
                devices: events.iter().filter_map(find_device).collect(),
                retirement_times_ns: FxHashMap::default(),
                removals: FxHashMap::default(),
                lost_intervals_ns: Vec::new(),
                old_cloud_intervals_ns: Vec::new(),
                repetitions: Repetitions::default(),
                may_purge: false,
                losses: Losses::default(),
                retired_keys: Default::default(),
                removal_times_ns: Default::default(),
            },
        };
        builder.add_reads();
        builder.add_client_transactions();
        builder.add_actions();
        builder.add_faults();

        let Builder { mut household, key_indexes, read_items, report, .. } = builder;
        household.losses = Losses::build(&household);
        let mut resolver = VersionResolver::new(&household, key_indexes, report);
        for (read, items) in read_items.into_iter().enumerate() {
            household.reads[read].items = resolver.resolve_items(&mut household, read, items, report);
        }
        // A repair may list a write whose version only a read has shown.
        household.losses = Losses::build(&household);
        report.coverage.write_count = household.writes.len() as u64;
        household
    }
}

fn collect_keys(events: &[Event]) -> Vec<&str> {
    let writes = events.iter().flat_map(|event| match &event.operation {
        Operation::Transaction { writes, .. } => &writes[..],
        Operation::Submit(action) => &action.writes[..],
        _ => &[],
    });
    let mut keys: Vec<_> = writes.map(|write| write.key.as_str()).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

fn find_device(event: &Event) -> Option<u32> {
    match &event.operation {
        Operation::Transaction { replica: Replica::Device(device), .. }
        | Operation::Read { replica: Replica::Device(device), .. }
        | Operation::Progress { replica: Replica::Device(device), .. }
        | Operation::Sync { device, .. }
        | Operation::Connectivity { device, .. } => Some(*device),
        Operation::Submit(action) if action.get_client() != Replica::Cloud => Some(action.device),
        _ => None,
    }
}

impl<'a> Builder<'a, '_> {
    fn report_invalid(&mut self, message: String) {
        self.report.add_finding(Category::InvalidHistory, message);
    }

    fn find_keys(&self, selector: &Selector) -> Range<usize> {
        match selector {
            Selector::Key(key) => self.key_indexes.get(key.as_str()).map_or(0..0, |&key| key..key + 1),
            Selector::Prefix(prefix) => {
                let keys = &self.household.keys;
                let start = keys.partition_point(|key| *key < prefix.as_str());
                start..start + keys[start..].partition_point(|key| key.starts_with(prefix.as_str()))
            }
        }
    }

    fn add_read(&mut self, event: &Event, replica: Replica, selector: Option<&'a Selector>, items: &'a [Item]) {
        let keys = selector.map_or(0..self.household.keys.len(), |selector| self.find_keys(selector));
        let (start_ns, end_ns) = (event.start_ns, event.end_ns);
        self.household.reads.push(ReadRecord { replica, start_ns, end_ns, selector, keys, items: Vec::new() });
        self.read_items.push(items);
    }

    fn add_reads(&mut self) {
        for event in self.household.events {
            if event.start_ns > event.end_ns {
                self.report_invalid(format!("start_ns {} exceeds end_ns {}", event.start_ns, event.end_ns));
            }
            match &event.operation {
                Operation::Read { replica, id, selector, items } => {
                    if self.read_indexes.insert(*id, self.household.reads.len()).is_some() {
                        self.report_invalid(format!("read id {id} is recorded twice"));
                    }
                    self.add_read(event, *replica, Some(selector), items);
                }
                Operation::FailedRead { device, error } => {
                    self.report.add_finding(Category::P6, format!("read on device {device} failed: {error}"));
                }
                _ => {}
            }
        }
        for event in self.household.events {
            if let Operation::FinalState { replica, items: Some(items), .. } = &event.operation {
                self.add_read(event, *replica, None, items);
            }
        }
    }

    fn resolve_read(&mut self, id: ReadId, used_ns: u64) -> Option<usize> {
        let read = self.read_indexes.get(&id).copied();
        let read = read.filter(|&read| self.household.reads[read].end_ns <= used_ns);
        if read.is_none() {
            self.report_invalid(format!("read id {id} is used at {used_ns} ns but not completed by then"));
        }
        read
    }

    /// An action's write replaces the first declared read of its key. Otherwise an unflagged prefix
    /// read lists the versions that it supersedes, because a commit implies that the read is current.
    fn find_replaced_read(&self, key: usize, declared_reads: &[usize]) -> Option<usize> {
        let reads = &self.household.reads;
        let mut covering = declared_reads.iter().copied().filter(|&read| reads[read].keys.contains(&key));
        let key_read = covering.clone().find(|&read| matches!(reads[read].selector, Some(Selector::Key(_))));
        key_read.or_else(|| covering.find(|&read| !self.read_items[read].iter().any(|item| item.conflict)))
    }

    /// Adds the writes of the transaction that the caller pushes next.
    fn add_writes(&mut self, writes: &[Write], invoked_ns: u64, declared_reads: &[usize]) -> Range<usize> {
        let start = self.household.writes.len();
        for write in writes {
            let key = self.key_indexes[write.key.as_str()];
            let read = match write.replaces {
                Some(id) => self.resolve_read(id, invoked_ns),
                None => self.find_replaced_read(key, declared_reads),
            };
            if read.is_some_and(|read| !self.household.reads[read].keys.contains(&key)) {
                self.report_invalid(format!("write of {:?} replaces a read of other keys", write.key));
            }
            let transaction = self.household.transactions.len();
            let (value, version) = (write.value, write.version);
            self.household.writes.push(WriteRecord { transaction, key, value, version, read });
        }
        start..self.household.writes.len()
    }

    fn add_client_transactions(&mut self) {
        let mut repeated_writes = Vec::new();
        for event in self.household.events {
            let Operation::Transaction { replica, writes, outcome } = &event.operation else { continue };
            let status = match outcome {
                WriteOutcome::Saved => Status::Saved,
                WriteOutcome::Indeterminate | WriteOutcome::Repeated { .. } => Status::Indeterminate,
                WriteOutcome::Failed(error) => {
                    if let Replica::Device(device) = replica {
                        let message = format!("write on device {device} failed: {error}");
                        self.report.add_finding(Category::P6, message);
                    }
                    Status::Rejected
                }
            };
            // A request to the cloud may still be applied after its client has timed out.
            let is_open = status == Status::Indeterminate && *replica == Replica::Cloud;
            let writes = self.add_writes(writes, event.start_ns, &[]);
            if let WriteOutcome::Repeated { was_reported } = *outcome {
                repeated_writes.extend(writes.clone().map(|write| (write, was_reported)));
            }
            self.household.transactions.push(Transaction {
                client: *replica,
                author: Author::Replica(*replica),
                status,
                start_ns: event.start_ns,
                end_ns: if is_open { NEVER } else { event.end_ns },
                writes,
                action: None,
            });
        }
        self.household.repetitions = Repetitions::group_service_writes(&self.household, &repeated_writes);
    }

    fn add_actions(&mut self) {
        let events = self.household.events;
        let mut submissions: Vec<_> = events
            .iter()
            .filter_map(|event| match &event.operation {
                Operation::Submit(action) => Some((event.start_ns, &**action)),
                _ => None,
            })
            .collect();
        submissions.sort_by_key(|(start_ns, _)| *start_ns);
        let mut indexes = FxHashMap::default();
        let mut actions = Vec::new();
        for (submitted_ns, action) in submissions {
            let index = *indexes.entry(action.id).or_insert_with(|| {
                actions.push(ActionRecord {
                    action,
                    submitted_ns,
                    replies: Vec::new(),
                    effect_times_ns: Vec::new(),
                    refunded_amount: 0,
                    reads: action.reads.iter().filter_map(|&id| self.resolve_read(id, submitted_ns)).collect(),
                    fresh_from: Vec::new(),
                    has_lost_commit: false,
                    is_waived: false,
                    has_reapplied_writes: false,
                    submitter_changes: Vec::new(),
                    transaction: 0,
                });
                actions.len() - 1
            });
            actions[index].submitter_changes.push((submitted_ns, false));
        }
        for event in events {
            let (Operation::Reply { action, .. } | Operation::Effect { action } | Operation::Refund { action, .. }) =
                &event.operation
            else {
                continue;
            };
            let record = indexes.get(action).map(|&index| &mut actions[index]);
            let Some(record) = record.filter(|record| record.submitted_ns <= event.end_ns) else {
                self.report_invalid(format!("{:?} has no earlier submission", event.operation));
                continue;
            };
            match &event.operation {
                Operation::Reply { state, .. } => record.replies.push((event.end_ns, state)),
                Operation::Refund { amount, .. } => {
                    record.refunded_amount = record.refunded_amount.saturating_add(*amount);
                }
                _ => record.effect_times_ns.push(event.end_ns),
            }
        }
        for event in events {
            let (Operation::FreshFrom { action, .. }
            | Operation::CommitLost { action }
            | Operation::DecisionWaived { action }
            | Operation::SubmitterLost { action }
            | Operation::WritesReapplied { action }) = event.operation
            else {
                continue;
            };
            match (indexes.get(&action).map(|&index| &mut actions[index]), &event.operation) {
                (Some(record), Operation::FreshFrom { device, .. }) => record.fresh_from.push(*device),
                (Some(record), Operation::CommitLost { .. }) => record.has_lost_commit = true,
                (Some(record), Operation::WritesReapplied { .. }) => record.has_reapplied_writes = true,
                (Some(record), Operation::SubmitterLost { .. }) => {
                    record.submitter_changes.push((event.start_ns, true))
                }
                (Some(record), _) => record.is_waived = true,
                (None, _) => self.report_invalid(format!("{:?} has no submission", event.operation)),
            }
        }
        for (index, record) in actions.iter_mut().enumerate() {
            record.replies.sort_by_key(|(time_ns, _)| *time_ns);
            record.transaction = self.household.transactions.len();
            self.add_action_transaction(index, record);
        }
        self.household.actions = actions;
    }

    fn add_action_transaction(&mut self, index: usize, record: &ActionRecord) {
        let (end_ns, status) = match record.find_decision() {
            Some((time_ns, ActionState::Committed)) => (time_ns, Status::Saved),
            Some((time_ns, _)) if !record.is_waived => (time_ns, Status::Rejected),
            _ => (NEVER, Status::Indeterminate),
        };
        let client = record.action.get_client();
        let sent_ns = self.household.find_send_time(record);
        let was_offline = sent_ns > end_ns;
        let (author, start_ns) = match record.action.consistency {
            Consistency::Gated if !was_offline => (GATE, sent_ns),
            Consistency::Escrow if !was_offline => (Author::DeviceOrGate, record.submitted_ns),
            // A restored or copied store holds even a local action. If damage then loses it, it is a new one.
            Consistency::Local if !was_offline && record.was_held() => {
                let is_repair = |event: &Event| {
                    matches!(event.operation, Operation::DeviceRepaired { device, .. }
                        if (record.submitted_ns..end_ns).contains(&event.start_ns)
                            && self.household.is_same_device(Replica::Device(device), client))
                };
                match self.household.events.iter().any(is_repair) {
                    true => (Author::DeviceOrGate, record.submitted_ns),
                    false => (GATE, sent_ns),
                }
            }
            _ => (Author::Replica(client), record.submitted_ns),
        };
        let writes = self.add_writes(&record.action.writes, record.submitted_ns, &record.reads);
        let action = Some(index);
        self.household.transactions.push(Transaction { client, author, status, start_ns, end_ns, writes, action });
        if record.is_waived || record.has_reapplied_writes {
            self.add_second_commits(record, start_ns);
        }
    }

    /// Each restored gate may apply the writes of a waived commit again, and once more when it is reported.
    fn add_second_commits(&mut self, record: &ActionRecord, start_ns: u64) {
        let restores = self.household.events.iter().filter(|event| event.operation == Operation::CloudRestored);
        let originals = self.household.transactions[record.transaction].writes.clone();
        let copies: Vec<_> =
            record.action.writes.iter().map(|write| Write { version: None, replaces: None, ..write.clone() }).collect();
        for _ in 0..=restores.count() {
            let writes = self.add_writes(&copies, record.submitted_ns, &[]);
            for (original, copy) in originals.clone().zip(writes.clone()) {
                self.household.repetitions.add_repetition(self.household.writes[original].key, original, copy);
            }
            let (client, status) = (Replica::Cloud, Status::Indeterminate);
            let transaction =
                Transaction { client, author: GATE, status, start_ns, end_ns: NEVER, writes, action: None };
            self.household.transactions.push(transaction);
        }
    }

    /// Adds retirements, removals and restores, and finds the keys that the authority may flag.
    fn add_faults(&mut self) {
        let household = &mut self.household;
        let mut retention = DEFAULT_TOMBSTONE_RETENTION;
        for event in household.events {
            match event.operation {
                Operation::TombstoneRetention { count } => retention = count,
                Operation::DeviceRetired { device } => {
                    household.retirement_times_ns.insert(device, event.start_ns);
                }
                Operation::DeviceRemoved { device } => {
                    household.retirement_times_ns.entry(device).or_insert(NEVER);
                    household.removals.entry(device).or_insert(event);
                }
                Operation::CloudRestored => household.lost_intervals_ns.push([event.start_ns, event.end_ns]),
                Operation::OldCloudRunning => household.old_cloud_intervals_ns.push([event.start_ns, event.end_ns]),
                _ => {}
            }
        }
        household.lost_intervals_ns.sort_unstable();
        let delete_count = household.writes.iter().filter(|write| write.value.is_none()).count();
        household.may_purge = delete_count as u64 > retention;
        for write in &household.writes {
            let Replica::Device(device) = household.transactions[write.transaction].client else { continue };
            household.retired_keys.extend(household.retirement_times_ns.get(&device).map(|_| write.key));
            if let Some(removal) = household.removals.get(&device) {
                let removal_ns = household.removal_times_ns.entry(write.key).or_insert(NEVER);
                *removal_ns = removal.start_ns.min(*removal_ns);
            }
        }
    }
}

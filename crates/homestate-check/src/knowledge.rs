//! Lower bounds on what each replica held, derived by one pass over the history in time order.
//!
//! An operation takes its replica's clock when it starts and extends that clock when it ends.
//! Every clock is causally closed: with a transaction it contains that transaction's past.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::clock::{Clock, Dot};
use crate::connectivity::NEVER;
use crate::history::{ActionId, ActionState, DeviceIndex, Operation, RefusalReason, Replica, SyncDirection, Version};
use crate::household::{ActionRecord, Author, GATE, Household, Status, Transaction};

pub struct Chain {
    pub author: Author,
    length: u32,
}

#[derive(Default)]
pub struct Knowledge {
    pub chains: Vec<Chain>,
    /// Per transaction. `None` if it was rejected or has no writes.
    pub dots: Vec<Option<Dot>>,
    /// Per transaction: what its author must have held when it ran.
    pub pasts: Vec<Clock>,
    /// Per action: what its device must have held at the first submission.
    pub submission_clocks: Vec<Clock>,
    /// Per read: what its replica must have held.
    pub read_clocks: Vec<Clock>,
    /// The transactions that have a dot, each after its past.
    pub causal_order: Vec<usize>,
}

/// At equal times, all starts sort before all ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    StartRead(usize),
    StartSync(usize),
    StartSubmission(usize),
    StartTransaction(usize),
    DeviceBackup(usize),
    DeviceCopy(usize),
    CloudBackup(usize),
    CloudRestore(usize),
    EndRead(usize),
    EndTransaction(usize),
    EndSync(usize),
    Progress(usize),
}

struct Derivation<'a> {
    household: &'a Household<'a>,
    knowledge: Knowledge,
    replicas: FxHashMap<Replica, Clock>,
    is_transaction_started: Vec<bool>,
    is_read_resolved: Vec<bool>,
    /// Per synchronization in progress: the clocks of the device and the peer at its start.
    syncs: FxHashMap<usize, [Clock; 2]>,
    /// Per device: the time and the clock of its restored backup.
    device_backups: FxHashMap<Replica, (u64, Clock)>,
    /// By copy: its clock when it was made.
    copy_clocks: FxHashMap<DeviceIndex, Clock>,
    /// By action: what its `fresh_from` devices held at its submission.
    fresh_clocks: FxHashMap<usize, Clock>,
    /// By lost interval: the cloud's clock at the backup.
    cloud_backups: FxHashMap<usize, Clock>,
    /// What the awaited devices held at the cloud restores so far. The gate waits for all of it.
    recovered: Clock,
    /// Every known version with its transaction, sorted.
    versions: Vec<(Version, usize)>,
    /// The key of every write with its transaction, sorted.
    written_keys: Vec<(usize, usize)>,
    /// The actions of a group, and those with a dependency, an approval or unlisted writes.
    ordered_actions: FxHashSet<ActionId>,
    /// By transaction of an action that may overtake its submitter's writes: the part of its past that the gate must have had.
    overtaking_pasts: FxHashMap<usize, Clock>,
}

impl Knowledge {
    pub fn derive(household: &Household) -> Self {
        let (transaction_count, read_count) = (household.transactions.len(), household.reads.len());
        let mut versions: Vec<_> =
            household.writes.iter().filter_map(|write| Some((write.version?, write.transaction))).collect();
        versions.sort_unstable();
        let mut written_keys = Vec::from_iter(household.writes.iter().map(|write| (write.key, write.transaction)));
        written_keys.sort_unstable();
        let ordered_actions = household.events.iter().flat_map(|event| match &event.operation {
            Operation::Group { actions } => &actions[..],
            Operation::DependsOn { action, .. }
            | Operation::NeedsApproval { action }
            | Operation::UnlistedWrites { action } => std::slice::from_ref(action),
            _ => &[],
        });
        let mut derivation = Derivation {
            household,
            knowledge: Self {
                dots: vec![None; transaction_count],
                pasts: vec![Clock::default(); transaction_count],
                submission_clocks: vec![Clock::default(); household.actions.len()],
                read_clocks: vec![Clock::default(); read_count],
                ..Self::default()
            },
            replicas: FxHashMap::default(),
            is_transaction_started: vec![false; transaction_count],
            is_read_resolved: vec![false; read_count],
            syncs: FxHashMap::default(),
            device_backups: FxHashMap::default(),
            copy_clocks: FxHashMap::default(),
            fresh_clocks: FxHashMap::default(),
            cloud_backups: FxHashMap::default(),
            recovered: Clock::default(),
            versions,
            written_keys,
            ordered_actions: ordered_actions.copied().collect(),
            overtaking_pasts: FxHashMap::default(),
        };
        for (_, step) in list_steps(household) {
            derivation.apply_step(step);
        }
        derivation.resolve_final_states();
        derivation.knowledge
    }

    /// Adds `transaction` and its past to `clock`.
    fn add_transaction(&self, clock: &mut Clock, transaction: usize) {
        if let Some(dot) = self.dots[transaction].filter(|&dot| !clock.contains(dot)) {
            clock.merge(&self.pasts[transaction]);
            clock.insert(dot);
        }
    }
}

/// Reports whether the gate refused `transaction` with `over_budget`. It must have had all of the submitter's earlier writes
/// then, because any of them may be a release or a refund.
fn is_over_budget(household: &Household, transaction: &Transaction) -> bool {
    let decision = transaction.action.and_then(|action| household.actions[action].find_decision());
    (transaction.author, transaction.status) == (GATE, Status::Rejected)
        && matches!(decision, Some((_, ActionState::Refused(RefusalReason::OverBudget))))
}

fn has_waived_report(household: &Household, restore_ns: u64) -> bool {
    household.events.iter().any(|event| {
        matches!(event.operation, Operation::ReportWaived { .. })
            && (event.start_ns..=event.end_ns).contains(&restore_ns)
    })
}

/// Reports whether the cloud service made `read` in a part of the log that a gap has lost, and `transaction` may have
/// followed a hold that ended without a report. The cloud then lacks what only that store had of the read's past.
fn has_lost_read(household: &Household, transaction: &Transaction, read: usize) -> bool {
    transaction.client == Replica::Cloud
        && household.iter_gaps().any(|[backup_ns, restore_ns]| {
            (backup_ns..restore_ns).contains(&household.reads[read].end_ns)
                && restore_ns < transaction.end_ns
                && has_waived_report(household, restore_ns)
        })
}

fn list_steps(household: &Household) -> Vec<(u64, Step)> {
    let mut steps = Vec::new();
    for (index, read) in household.reads.iter().enumerate().filter(|(_, read)| read.selector.is_some()) {
        steps.extend([(read.start_ns, Step::StartRead(index)), (read.end_ns, Step::EndRead(index))]);
    }
    for (index, record) in household.actions.iter().enumerate() {
        steps.push((record.submitted_ns, Step::StartSubmission(index)));
    }
    for (index, transaction) in household.transactions.iter().enumerate() {
        steps.push((transaction.start_ns, Step::StartTransaction(index)));
        if transaction.status == Status::Saved || is_over_budget(household, transaction) {
            steps.push((transaction.end_ns, Step::EndTransaction(index)));
        }
    }
    for (index, event) in household.events.iter().enumerate() {
        match event.operation {
            Operation::Sync { .. } => {
                steps.extend([(event.start_ns, Step::StartSync(index)), (event.end_ns, Step::EndSync(index))]);
            }
            Operation::Progress { .. } => steps.push((event.end_ns, Step::Progress(index))),
            Operation::DeviceBackup { .. } => steps.push((event.start_ns, Step::DeviceBackup(index))),
            Operation::DeviceCopied { .. } => steps.push((event.start_ns, Step::DeviceCopy(index))),
            _ => {}
        }
    }
    for (index, &[backup_ns, restore_ns]) in household.lost_intervals_ns.iter().enumerate() {
        steps.extend([(backup_ns, Step::CloudBackup(index)), (restore_ns, Step::CloudRestore(index))]);
    }
    steps.sort_unstable();
    steps
}

impl Derivation<'_> {
    fn get_clock(&self, replica: Replica) -> Clock {
        self.replicas.get(&replica).cloned().unwrap_or_default()
    }

    fn apply_step(&mut self, step: Step) {
        let household = self.household;
        match step {
            Step::StartRead(read) => self.knowledge.read_clocks[read] = self.get_clock(household.reads[read].replica),
            Step::EndRead(read) => {
                self.resolve_read(read);
                let clock = self.replicas.entry(household.reads[read].replica).or_default();
                clock.merge(&self.knowledge.read_clocks[read]);
            }
            Step::StartSubmission(action) => {
                let record = &household.actions[action];
                self.knowledge.submission_clocks[action] = self.get_clock(record.action.get_client());
                let fresh_replicas = record.fresh_from.iter().flatten().map(|&device| Replica::Device(device));
                for replica in fresh_replicas.filter(|replica| !household.is_retired(*replica)) {
                    let clock = self.get_clock(replica);
                    self.fresh_clocks.entry(action).or_default().merge(&clock);
                }
            }
            Step::StartTransaction(transaction) => self.start_transaction(transaction),
            Step::EndTransaction(transaction) => self.end_transaction(transaction),
            Step::DeviceBackup(event) => {
                let event = &household.events[event];
                if let Operation::DeviceBackup { device, restored_as } = event.operation {
                    let clock = self.get_clock(Replica::Device(device));
                    self.replicas.entry(Replica::Device(restored_as)).or_default().merge(&clock);
                    self.device_backups.insert(Replica::Device(device), (event.start_ns, clock));
                }
            }
            Step::DeviceCopy(event) => {
                if let Operation::DeviceCopied { device, copy } = household.events[event].operation {
                    let clock = self.get_clock(Replica::Device(device));
                    self.copy_clocks.insert(copy, clock.clone());
                    self.replicas.insert(Replica::Device(copy), clock);
                }
            }
            Step::CloudBackup(interval) => drop(self.cloud_backups.insert(interval, self.get_clock(Replica::Cloud))),
            Step::CloudRestore(interval) => {
                let lost = self.replicas.insert(Replica::Cloud, self.cloud_backups[&interval].clone());
                self.add_reports(household.lost_intervals_ns[interval][1], &lost.unwrap_or_default());
            }
            Step::StartSync(event) => {
                if let Operation::Sync { device, peer, .. } = household.events[event].operation {
                    self.syncs.insert(event, [self.get_clock(Replica::Device(device)), self.get_clock(peer)]);
                }
            }
            Step::EndSync(event) => {
                if let Operation::Sync { device, peer, direction } = household.events[event].operation
                    && let Some([device_clock, peer_clock]) = self.syncs.remove(&event)
                {
                    if direction != SyncDirection::Download {
                        self.replicas.entry(peer).or_default().merge(&device_clock);
                    }
                    if direction != SyncDirection::Upload {
                        self.replicas.entry(Replica::Device(device)).or_default().merge(&peer_clock);
                    }
                }
            }
            Step::Progress(event) => {
                if let Operation::Progress { replica, versions } = &household.events[event].operation {
                    self.apply_progress(*replica, versions);
                }
            }
        }
    }

    fn apply_progress(&mut self, replica: Replica, versions: &[Version]) {
        let clock = self.replicas.entry(replica).or_default();
        for highest in versions {
            let count = self.versions.partition_point(|(version, _)| version <= highest);
            if let Some(&(version, transaction)) = self.versions[..count].last()
                && version.actor == highest.actor
            {
                self.knowledge.add_transaction(clock, transaction);
            }
        }
    }

    /// Adds the versions that `read` returned to its clock.
    fn resolve_read(&mut self, read: usize) {
        if std::mem::replace(&mut self.is_read_resolved[read], true) {
            return;
        }
        let household = self.household;
        let mut clock = self.knowledge.read_clocks[read].clone();
        for &write in household.reads[read].items.iter().flat_map(|item| &item.writes) {
            let transaction = household.writes[write].transaction;
            // The transaction is already started unless its start time equals the read's end time.
            self.start_transaction(transaction);
            self.knowledge.add_transaction(&mut clock, transaction);
        }
        self.knowledge.read_clocks[read] = clock;
    }

    fn start_transaction(&mut self, index: usize) {
        if std::mem::replace(&mut self.is_transaction_started[index], true) {
            return;
        }
        let household = self.household;
        let transaction = &household.transactions[index];
        // The gate's decision accounts for the submitter's whole backlog, even if the action overtakes a part of it. A
        // restored backup or a copy that sends the action lacks any part of it that followed.
        let record = transaction.action.map(|action| &household.actions[action]);
        let backup = self.device_backups.get(&transaction.client);
        let backup = backup.filter(|(backup_ns, _)| record.is_some_and(|record| record.submitted_ns <= *backup_ns));
        let copies = record.into_iter().flat_map(|record| household.iter_sending_copies(record));
        let copies = copies
            .filter(|&(copy, copy_ns)| household.connectivity.find_cloud_link(copy, copy_ns) <= transaction.end_ns);
        let forks = copies.filter_map(|(copy, copy_ns)| Some((copy_ns, self.copy_clocks.get(&copy)?)));
        let first_fork =
            forks.chain(backup.map(|(backup_ns, clock)| (*backup_ns, clock))).min_by_key(|(time_ns, _)| *time_ns);
        let mut past = match first_fork {
            Some((_, clock)) => clock.clone(),
            None if transaction.client == Replica::Cloud => Clock::default(),
            None => self.get_clock(transaction.client),
        };
        let mut gate_past = Clock::default();
        if transaction.author == GATE {
            // A commit can outlive the lost writes that preceded it, or be decided again without them.
            let backup =
                household.find_lost_interval(transaction).and_then(|interval| self.cloud_backups.get(&interval));
            gate_past.merge(&backup.cloned().unwrap_or_else(|| self.get_clock(Replica::Cloud)));
            // The gate decides nothing before it has recovered, but it may accept the cloud service's writes.
            if transaction.action.is_some() && !household.may_use_old_cloud(transaction) {
                gate_past.merge(&self.recovered);
            }
        }
        if let Some(clock) = transaction.action.and_then(|action| self.fresh_clocks.get(&action)) {
            gate_past.merge(clock);
        }
        past.merge(&gate_past);
        let replaced_reads = household.writes[transaction.writes.clone()].iter().filter_map(|write| write.read);
        let declared_reads = transaction.action.iter().flat_map(|&action| &household.actions[action].reads);
        for read in replaced_reads.chain(declared_reads.copied()) {
            self.resolve_read(read);
            if has_lost_read(household, transaction, read) {
                let mut reported = self.knowledge.read_clocks[read].clone();
                reported.intersect(&self.recovered);
                past.merge(&reported);
            } else {
                past.merge(&self.knowledge.read_clocks[read]);
            }
        }
        if transaction.status != Status::Rejected && !transaction.writes.is_empty() {
            self.knowledge.dots[index] = Some(self.extend_chain(transaction.author, &past));
            self.knowledge.causal_order.push(index);
        }
        if let Some(record) = record.filter(|record| self.may_overtake(record)) {
            for keys in record.reads.iter().map(|&read| &household.reads[read].keys) {
                let [start, end] =
                    [keys.start, keys.end].map(|end| self.written_keys.partition_point(|(key, _)| *key < end));
                for &(_, writer) in &self.written_keys[start..end] {
                    if self.knowledge.dots[writer].is_some_and(|dot| past.contains(dot)) {
                        self.knowledge.add_transaction(&mut gate_past, writer);
                    }
                }
            }
            self.overtaking_pasts.insert(index, gate_past);
        }
        self.knowledge.pasts[index] = past;
    }

    /// Returns true if `record` may reach the gate ahead of its device's writes that follow the last one under its reads.
    /// An action that was submitted without a link follows the backlog of a later session.
    fn may_overtake(&self, record: &ActionRecord) -> bool {
        let (action, transaction) = (record.action, &self.household.transactions[record.transaction]);
        transaction.author == GATE
            && transaction.client != Replica::Cloud
            && transaction.start_ns == record.submitted_ns
            && transaction.status != Status::Rejected
            && action.writes.is_empty()
            && action.idempotency_key.is_none()
            && !self.ordered_actions.contains(&action.id)
    }

    fn end_transaction(&mut self, index: usize) {
        let transaction = &self.household.transactions[index];
        let Author::Replica(replica) = transaction.author else { return };
        // A peer may deliver a decision that the restored cloud does not have yet.
        let spans_restore =
            |&[_, restore_ns]: &[u64; 2]| (transaction.start_ns..transaction.end_ns).contains(&restore_ns);
        let may_be_elsewhere =
            self.household.lost_intervals_ns.iter().any(spans_restore) || self.household.may_use_old_cloud(transaction);
        if replica != Replica::Cloud || !may_be_elsewhere {
            let clock = self.replicas.entry(replica).or_default();
            clock.merge(self.overtaking_pasts.get(&index).unwrap_or(&self.knowledge.pasts[index]));
            self.knowledge.add_transaction(clock, index);
        }
    }

    /// The restore at `restore_ns` recovers all that the awaited stores hold. Unless a report is waived, it also
    /// recovers what only inactive stores keep of the cloud's `lost` clock, because an active store has uploaded that.
    fn add_reports(&mut self, restore_ns: u64, lost: &Clock) {
        let household = self.household;
        let (mut missing_stores, mut leaves, mut has_waiver) = (Vec::new(), Vec::new(), false);
        for event in household.events.iter().filter(|event| (event.start_ns..=event.end_ns).contains(&restore_ns)) {
            if let Operation::StoreInactive { device } | Operation::ReportWaived { device } = event.operation {
                missing_stores.push(Replica::Device(device));
                has_waiver |= matches!(event.operation, Operation::ReportWaived { .. });
            } else if let Operation::ReportPartial { device } = event.operation {
                leaves.push(Replica::Device(device));
                has_waiver = true;
            }
        }
        let is_reporting = |leaf: &Replica| !missing_stores.contains(leaf) && !household.is_retired(*leaf);
        let reporting_leaves = Vec::from_iter(leaves.iter().copied().filter(is_reporting));
        missing_stores.extend(leaves);
        // A backup has its clock before it replaces its store.
        for index in 0.. {
            let Some(&store) = missing_stores.get(index) else { break };
            missing_stores.extend(household.events.iter().filter_map(|event| match event.operation {
                Operation::DeviceBackup { device, restored_as } if Replica::Device(device) == store => {
                    Some(Replica::Device(restored_as))
                }
                _ => None,
            }));
        }
        self.recovered.merge(&self.find_surviving(restore_ns, &missing_stores));
        if !has_waiver {
            let mut confirmed = self.find_surviving(restore_ns, &[]);
            confirmed.intersect(lost);
            self.recovered.merge(&confirmed);
        }
        self.add_leaf_writes(restore_ns, &reporting_leaves);
    }

    /// Recovers the writes that `leaves` saved before `restore_ns`. A clock is causally closed, so it omits a write whose
    /// past is not recovered.
    fn add_leaf_writes(&mut self, restore_ns: u64, leaves: &[Replica]) {
        let household = self.household;
        for &index in self.knowledge.causal_order.iter().filter(|_| !leaves.is_empty()) {
            let transaction = &household.transactions[index];
            if matches!(transaction.author, Author::Replica(author) if leaves.contains(&author))
                && transaction.status == Status::Saved
                && transaction.end_ns < restore_ns
                && self.recovered.contains_all(&self.knowledge.pasts[index])
                && !transaction.writes.clone().any(|write| household.losses.may_be_absent(write, GATE, NEVER))
            {
                self.knowledge.add_transaction(&mut self.recovered, index);
            }
        }
    }

    /// Returns what any replica that is neither `excluded` nor ever retired holds now, and what its clients saved before
    /// `time_ns`. What the cloud service saved during a gap counts only if a replica holds it, or in the final state
    /// unless a store that had it may have lost it before its report.
    fn find_surviving(&self, time_ns: u64, excluded: &[Replica]) -> Clock {
        let (household, mut surviving) = (self.household, Clock::default());
        let is_included = |replica| !household.is_retired(replica) && !excluded.contains(&replica);
        for (_, clock) in self.replicas.iter().filter(|(replica, _)| is_included(**replica)) {
            surviving.merge(clock);
        }
        let gaps_ns =
            Vec::from_iter(household.iter_gaps().filter(|[_, end_ns]| {
                *end_ns <= time_ns && (time_ns != NEVER || has_waived_report(household, *end_ns))
            }));
        let is_lost_by_gap = |transaction: &Transaction| {
            transaction.client == Replica::Cloud
                && gaps_ns.iter().any(|[start_ns, end_ns]| (start_ns..end_ns).contains(&&transaction.end_ns))
        };
        for (index, transaction) in household.transactions.iter().enumerate() {
            if transaction.status == Status::Saved
                && transaction.end_ns < time_ns
                && is_included(transaction.client)
                && !is_lost_by_gap(transaction)
            {
                self.knowledge.add_transaction(&mut surviving, index);
            }
        }
        surviving
    }

    /// Appends to a chain of `author` that `past` contains entirely, or starts a new one.
    fn extend_chain(&mut self, author: Author, past: &Clock) -> Dot {
        let chains = &mut self.knowledge.chains;
        let existing =
            (0..chains.len()).find(|&chain| chains[chain].author == author && past.get(chain) == chains[chain].length);
        let chain = existing.unwrap_or_else(|| {
            chains.push(Chain { author, length: 0 });
            chains.len() - 1
        });
        chains[chain].length += 1;
        Dot { chain, index: chains[chain].length }
    }

    /// After the drain, every replica must hold what any remaining replica held, and every commit.
    fn resolve_final_states(&mut self) {
        let household = self.household;
        let required = self.find_surviving(NEVER, &[]);
        for read in (0..household.reads.len()).filter(|&read| household.reads[read].selector.is_none()) {
            self.knowledge.read_clocks[read] = required.clone();
            self.resolve_read(read);
        }
    }
}

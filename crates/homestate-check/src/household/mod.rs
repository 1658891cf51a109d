//! A household's events, cross-referenced: each observed version resolved to its write, each read
//! identifier to its read, and each action to its replies.

mod build;
mod losses;
mod repetitions;
mod versions;

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

pub use self::losses::find_next_sync;
use crate::connectivity::{Connectivity, NEVER};
use crate::history::{
    Action, ActionState, DeviceIndex, Event, Operation, Replica, Selector, SyncDirection, ValueHash, Version,
};

/// Who created a transaction's versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Author {
    /// A device, or the cloud for a gate commit.
    Replica(Replica),
    /// An escrow action of a connected device, which either the device or the gate committed.
    DeviceOrGate,
}

pub const GATE: Author = Author::Replica(Replica::Cloud);

/// Whether a transaction's writes exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Saved,
    Indeterminate,
    Rejected,
}

/// A client transaction, or the commit of an action.
pub struct Transaction {
    /// The replica that the client called.
    pub client: Replica,
    pub author: Author,
    pub status: Status,
    /// For a gated action, the earliest time at which it can have been sent.
    pub start_ns: u64,
    pub end_ns: u64,
    pub writes: Range<usize>,
    pub action: Option<usize>,
}

pub struct WriteRecord {
    pub transaction: usize,
    pub key: usize,
    pub value: Option<ValueHash>,
    pub version: Option<Version>,
    /// The read whose versions this write supersedes.
    pub read: Option<usize>,
}

/// An item that a read returned.
pub struct ObservedItem {
    pub key: usize,
    pub conflict: bool,
    pub writes: SmallVec<[usize; 2]>,
    /// The item is flagged by a delete marker, which no client wrote.
    pub has_marker: bool,
}

pub struct ReadRecord<'a> {
    pub replica: Replica,
    pub start_ns: u64,
    pub end_ns: u64,
    /// `None` for a final state.
    pub selector: Option<&'a Selector>,
    /// The written keys that the selector covers.
    pub keys: Range<usize>,
    /// In key order.
    pub items: Vec<ObservedItem>,
}

impl ReadRecord<'_> {
    pub fn find_item(&self, key: usize) -> Option<&ObservedItem> {
        self.items.binary_search_by_key(&key, |item| item.key).ok().map(|index| &self.items[index])
    }

    pub fn is_flagged(&self) -> bool {
        self.items.iter().any(|item| item.conflict)
    }
}

pub struct ActionRecord<'a> {
    pub action: &'a Action,
    /// The start of the first submission.
    pub submitted_ns: u64,
    /// In time order.
    pub replies: Vec<(u64, &'a ActionState)>,
    pub effect_times_ns: Vec<u64>,
    pub refunded_amount: u64,
    pub reads: Vec<usize>,
    /// The devices that must synchronize first. `None` is one that may have several stores.
    pub fresh_from: Vec<Option<DeviceIndex>>,
    /// See [`Operation::CommitLost`].
    pub has_lost_commit: bool,
    /// The gate may have decided it twice, and others without knowing of it. See [`Operation::DecisionWaived`].
    pub is_waived: bool,
    /// See [`Operation::WritesReapplied`].
    pub has_reapplied_writes: bool,
    /// The time of each submission with `false`, and of each [`Operation::SubmitterLost`] with `true`.
    pub submitter_changes: Vec<(u64, bool)>,
    pub transaction: usize,
}

impl<'a> ActionRecord<'a> {
    /// Returns the first final decision and its time.
    pub fn find_decision(&self) -> Option<(u64, &'a ActionState)> {
        self.replies.iter().copied().find(|(_, state)| **state != ActionState::Held)
    }

    /// Returns true if the action was held at its submission, so that only the gate can have committed it.
    pub fn was_held(&self) -> bool {
        matches!(self.replies.first(), Some((_, ActionState::Held)))
    }

    /// Returns true if the action committed, and cannot have been refunded for not running or forgotten by the gate.
    pub fn is_certainly_charged(&self) -> bool {
        !self.is_waived && self.was_charged_before(NEVER)
    }

    fn was_charged_before(&self, time_ns: u64) -> bool {
        matches!(self.find_decision(), Some((decided_ns, ActionState::Committed)) if decided_ns < time_ns)
            && (!self.action.has_executor || self.effect_times_ns.iter().any(|effect_ns| *effect_ns < time_ns))
    }
}

/// A time range in which only one cluster's gate decided actions.
#[derive(Clone, Copy)]
pub struct GatePeriod {
    start_ns: u64,
    end_ns: u64,
}

pub struct Household<'a> {
    pub events: &'a [Event],
    pub connectivity: Connectivity,
    /// Every written key, sorted. Other structures hold indexes into it.
    pub keys: Vec<&'a str>,
    pub transactions: Vec<Transaction>,
    pub writes: Vec<WriteRecord>,
    /// Reads, followed by the distinct final states.
    pub reads: Vec<ReadRecord<'a>>,
    /// In submission order.
    pub actions: Vec<ActionRecord<'a>>,
    pub devices: BTreeSet<DeviceIndex>,
    /// `NEVER` for a removed device, which may keep working.
    pub retirement_times_ns: FxHashMap<DeviceIndex, u64>,
    pub removals: FxHashMap<DeviceIndex, &'a Event>,
    /// For each cloud restore, the times of the backup and of the restore.
    pub lost_intervals_ns: Vec<[u64; 2]>,
    /// The times during which a replaced cluster kept running.
    pub old_cloud_intervals_ns: Vec<[u64; 2]>,
    pub repetitions: repetitions::Repetitions,
    /// There are more deletes than the household must keep tombstones for.
    pub may_purge: bool,
    pub losses: losses::Losses,
    /// Keys that a retired device wrote.
    /// The [`Operation::DeviceCopied`] events, which every action consults.
    copy_events: Vec<&'a Event>,
    retired_keys: FxHashSet<usize>,
    /// By key that a removed device wrote: the start of the first such removal.
    removal_times_ns: FxHashMap<usize, u64>,
}

impl Household<'_> {
    /// Returns true if the authority may flag `key` without a concurrent write.
    pub fn may_have_marker(&self, key: usize) -> bool {
        self.may_purge || self.retired_keys.contains(&key) || self.losses.is_key_affected(key, GATE, NEVER)
    }

    /// Returns true if the authority may keep a value of `key` beside a removed device's write by `time_ns`.
    pub fn may_have_copy(&self, key: usize, time_ns: u64) -> bool {
        self.removal_times_ns.get(&key).is_some_and(|&removal_ns| removal_ns <= time_ns)
    }

    /// Returns true if a whole download of `replica` from the cloud lies between the two times.
    pub fn has_downloaded_between(&self, replica: Replica, start_ns: u64, end_ns: u64) -> bool {
        self.events.iter().filter(|event| start_ns < event.start_ns && event.end_ns < end_ns).any(|event| {
            matches!(event.operation, Operation::Sync { device, peer: Replica::Cloud, direction }
                if Replica::Device(device) == replica && direction != SyncDirection::Upload)
        })
    }

    /// Lists `store` and the stores from which restores and copies lead to it, each with the time until which `store`
    /// has its history.
    fn iter_ancestors(&self, store: Replica) -> impl Iterator<Item = (Replica, u64)> {
        std::iter::successors(Some((store, NEVER)), |&(store, fork_ns)| {
            self.events.iter().find_map(|event| match event.operation {
                Operation::DeviceBackup { device, restored_as: child }
                | Operation::DeviceCopied { device, copy: child }
                    if Replica::Device(child) == store =>
                {
                    Some((Replica::Device(device), event.start_ns.min(fork_ns)))
                }
                _ => None,
            })
        })
    }

    /// Returns true if the two stores are one, or restores and copies lead to both from one store.
    pub fn is_same_device(&self, left: Replica, right: Replica) -> bool {
        let find_root = |store| self.iter_ancestors(store).last().map(|(root, _)| root);
        find_root(left) == find_root(right)
    }

    /// Returns true if `record` was submitted to the device `store`, or to a store before `store` was copied from it.
    pub fn has_submission(&self, store: Replica, record: &ActionRecord) -> bool {
        let is_submitter =
            |(ancestor, fork_ns)| ancestor == record.action.get_client() && record.submitted_ns <= fork_ns;
        store != Replica::Cloud && self.iter_ancestors(store).any(is_submitter)
    }

    /// Counts the copies that were made of a store that had `record`.
    pub fn count_copies_with(&self, record: &ActionRecord) -> usize {
        let has_record = |event: &&Event| matches!(event.operation, Operation::DeviceCopied { copy, .. } if self.has_submission(Replica::Device(copy), record));
        self.events.iter().filter(has_record).count()
    }

    /// Returns true if `store` is a restored, copied or repaired one that has completed no download since, at `time_ns`.
    fn may_count_as_restored(&self, store: DeviceIndex, time_ns: u64) -> bool {
        self.events.iter().any(|event| {
            matches!(event.operation, Operation::DeviceBackup { restored_as: device, .. }
                | Operation::DeviceCopied { copy: device, .. }
                | Operation::DeviceRepaired { device, .. } if device == store)
                && event.start_ns <= time_ns
                && !self.has_downloaded_between(Replica::Device(store), event.end_ns, time_ns)
        })
    }

    /// Lists the copies of the store of `record` that may send it although that store has had no link, each with its
    /// time. An action counts as sent from its submission if its store counts as restored then.
    pub fn iter_sending_copies(&self, record: &ActionRecord) -> impl Iterator<Item = (DeviceIndex, u64)> {
        let (store, submitted_ns) = (record.action.device, record.submitted_ns);
        self.copy_events.iter().filter_map(move |event| match event.operation {
            Operation::DeviceCopied { device, copy } if device == store && submitted_ns <= event.start_ns => {
                self.may_count_as_restored(store, submitted_ns).then_some((copy, event.start_ns))
            }
            _ => None,
        })
    }

    /// Returns the earliest time at which `record` can have been sent to the gate.
    pub fn find_send_time(&self, record: &ActionRecord) -> u64 {
        let senders = self.iter_sending_copies(record).chain([(record.action.device, record.submitted_ns)]);
        senders.map(|(store, from_ns)| self.connectivity.find_cloud_link(store, from_ns)).fold(NEVER, u64::min)
    }

    /// Returns true if an [`Operation::SubmitterLost`] follows the last submission of `record` before `time_ns`.
    pub fn has_lost_submitter(&self, record: &ActionRecord, time_ns: u64) -> bool {
        let changes = record.submitter_changes.iter().filter(|(change_ns, _)| *change_ns < time_ns);
        changes.max().is_some_and(|(_, is_lost)| *is_lost)
    }

    /// Returns true if the store of `record` may have lost it after its submission, by a restore or by damage.
    pub fn may_have_forgotten(&self, record: &ActionRecord) -> bool {
        self.events.iter().any(|event| {
            matches!(event.operation, Operation::DeviceRetired { device } | Operation::DeviceRepaired { device, .. }
                if record.submitted_ns < event.start_ns
                    && self.is_same_device(Replica::Device(device), record.action.get_client()))
        })
    }

    /// Returns true if `store` is a copy or has one.
    pub fn has_copy(&self, store: Replica) -> bool {
        self.copy_events.iter().any(|event| {
            matches!(event.operation, Operation::DeviceCopied { device, .. } if self.is_same_device(Replica::Device(device), store))
        })
    }

    /// Lists the stores of the device of `store` other than itself.
    pub fn iter_other_stores(&self, store: Replica) -> impl Iterator<Item = DeviceIndex> {
        let stores = self.events.iter().filter_map(|event| match event.operation {
            Operation::DeviceBackup { device, restored_as: child }
            | Operation::DeviceCopied { device, copy: child } => Some([device, child]),
            _ => None,
        });
        stores
            .flatten()
            .filter(move |&other| Replica::Device(other) != store && self.is_same_device(Replica::Device(other), store))
    }

    /// Returns true if any store of the device of `store` was removed.
    pub fn is_removed_device(&self, store: Replica) -> bool {
        self.removals.keys().any(|&device| self.is_same_device(Replica::Device(device), store))
    }

    pub fn is_retired(&self, replica: Replica) -> bool {
        matches!(replica, Replica::Device(device) if self.retirement_times_ns.contains_key(&device))
    }

    /// Returns the first lost interval in which the gate may have decided `transaction`. An interval lasts for as long
    /// as the replaced cluster runs.
    pub fn find_lost_interval(&self, transaction: &Transaction) -> Option<usize> {
        let overlaps = |&[backup_ns, restore_ns]: &[u64; 2]| {
            transaction.start_ns <= self.find_cluster_end(restore_ns) && backup_ns <= transaction.end_ns
        };
        self.lost_intervals_ns.iter().position(overlaps).filter(|_| transaction.author == GATE)
    }

    /// Lists the lost intervals that have an [`Operation::ArchiveGap`].
    pub fn iter_gaps(&self) -> impl Iterator<Item = [u64; 2]> {
        let gaps = self.events.iter().filter(|event| event.operation == Operation::ArchiveGap);
        gaps.filter_map(|event| self.find_last_restore(event.start_ns))
    }

    /// Returns the lost interval of the last restore before `time_ns`.
    fn find_last_restore(&self, time_ns: u64) -> Option<[u64; 2]> {
        self.lost_intervals_ns
            .iter()
            .copied()
            .filter(|[_, end_ns]| *end_ns <= time_ns)
            .max_by_key(|[_, end_ns]| *end_ns)
    }

    /// Returns the time until which the cluster that was replaced at `restore_ns` may have run.
    pub fn find_cluster_end(&self, restore_ns: u64) -> u64 {
        // An interval is recorded just after the restore that begins it.
        let next_restore_ns =
            self.lost_intervals_ns.iter().map(|[_, time_ns]| *time_ns).find(|time_ns| *time_ns > restore_ns);
        let running = self.old_cloud_intervals_ns.iter().find(|[start_ns, end_ns]| {
            restore_ns <= *end_ns && next_restore_ns.is_none_or(|next_ns| *start_ns < next_ns)
        });
        running.map_or(restore_ns, |[_, end_ns]| *end_ns)
    }

    /// Returns the period of each replaced cluster, and an empty one after all events.
    pub fn list_gate_periods(&self) -> Vec<GatePeriod> {
        let mut restores_ns = Vec::from_iter(self.lost_intervals_ns.iter().map(|[_, restore_ns]| *restore_ns));
        restores_ns.sort_unstable();
        let (mut periods, mut start_ns) = (Vec::new(), 0);
        for end_ns in restores_ns {
            periods.push(GatePeriod { start_ns, end_ns });
            start_ns = start_ns.max(self.find_cluster_end(end_ns));
        }
        periods.push(GatePeriod { start_ns: NEVER, end_ns: NEVER });
        periods
    }

    /// Returns true if `record` is certainly charged at the end of `period`. A waived commit counts only in the period
    /// that contains it, because the later gates may not have known it.
    pub fn is_charged_in(&self, record: &ActionRecord, period: GatePeriod) -> bool {
        record.was_charged_before(period.end_ns)
            && (!record.is_waived || period.start_ns <= self.transactions[record.transaction].start_ns)
    }

    /// Returns true if a replaced cluster may have decided `transaction`.
    pub fn may_use_old_cloud(&self, transaction: &Transaction) -> bool {
        let overlaps =
            |&[start_ns, end_ns]: &[u64; 2]| transaction.start_ns <= end_ns && start_ns <= transaction.end_ns;
        transaction.client != Replica::Cloud && self.old_cloud_intervals_ns.iter().any(overlaps)
    }

    pub fn get_transaction(&self, write: usize) -> &Transaction {
        &self.transactions[self.writes[write].transaction]
    }

    pub fn describe_write(&self, write: usize) -> String {
        let (record, transaction) = (&self.writes[write], self.get_transaction(write));
        let kind = if record.value.is_some() { "put" } else { "delete" };
        let origin = match (transaction.action, record.version) {
            (Some(action), _) => format!("action {}", self.actions[action].action.id),
            (None, Some(version)) => format!("version {:x}:{}", version.actor, version.sequence),
            (None, None) => "unknown version".to_owned(),
        };
        format!(
            "{kind} of {:?} ({origin}, by {:?} at {} ns)",
            self.keys[record.key], transaction.client, transaction.start_ns
        )
    }

    pub fn describe_read(&self, read: usize) -> String {
        let record = &self.reads[read];
        match record.selector {
            Some(selector) => format!("read of {selector:?} on {:?} at {} ns", record.replica, record.start_ns),
            None => format!("final state of {:?}", record.replica),
        }
    }
}

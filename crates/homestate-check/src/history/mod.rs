//! The history format: what the clients of one household sent and got back.
//!
//! A history is an unordered set of [`Event`]s. Each has an invocation time and a completion
//! time, and the operation took effect between the two. Times are compared only within a
//! household and must come from one monotonic clock ([`read_clock_ns`] or a simulator's clock),
//! never from an injected wall clock. An operation precedes another only if it completed strictly
//! before the other was invoked.
//!
//! Every write, submission, final decision and effect must be recorded. Reads, synchronizations,
//! connectivity and shares are optional: each one that is recorded makes the check stricter.

mod file;

pub use file::{FORMAT_VERSION, HistoryError, HistoryWriter, list_history_files, read_history};

use serde::{Deserialize, Serialize};

/// Identifies a device store within its household. A restored or replaced store takes a new index.
pub type DeviceIndex = u32;
/// The [`Action::device`] of the cloud service, which has no store.
pub const CLOUD_SERVICE: DeviceIndex = DeviceIndex::MAX;
/// Identifies a read within its household. See [`HistoryWriter::record_read`].
pub type ReadId = u64;
/// Identifies an action within its household. A resubmission repeats the identifier.
pub type ActionId = u64;
/// Identifies a budget within its household.
pub type BudgetIndex = u32;
/// The result of [`hash_value`].
pub type ValueHash = u64;

/// Hashes an item value, or any identifier that is wider than 64 bits.
pub fn hash_value(value: &[u8]) -> ValueHash {
    xxhash_rust::xxh3::xxh3_64(value)
}

/// Reads `CLOCK_MONOTONIC`, which all processes of one machine share.
pub fn read_clock_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid timespec, and CLOCK_MONOTONIC exists on every supported platform.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// A write's version. An actor's later writes have higher sequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub actor: u64,
    pub sequence: u64,
}

/// A copy of the household's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Replica {
    Device(DeviceIndex),
    /// The authority, through its linearizable API.
    Cloud,
    /// One server's copy. Valid only in [`Operation::FinalState`].
    Server(u32),
}

/// One operation with its invocation and completion times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub start_ns: u64,
    pub end_ns: u64,
    pub operation: Operation,
}

/// What a client did or observed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// A put, a delete or an atomic group of them, with at most one write per key.
    Transaction { replica: Replica, writes: Vec<Write>, outcome: WriteOutcome },
    /// An atomic read. `items` omits absent keys.
    Read { replica: Replica, id: ReadId, selector: Selector, items: Vec<Item> },
    /// A local read that returned an error.
    FailedRead { device: DeviceIndex, error: String },
    /// A completed synchronization. At `end_ns`, each receiving side holds everything that the
    /// other side held at `start_ns`.
    Sync { device: DeviceIndex, peer: Replica, direction: SyncDirection },
    /// At `end_ns`, `replica` claimed to hold each listed actor's writes up to that sequence.
    Progress { replica: Replica, versions: Vec<Version> },
    /// Which links `device` can use from `end_ns` on. Record an enabled link before enabling it
    /// and a disabled link after disabling it. Before its first record a device has both links.
    Connectivity { device: DeviceIndex, cloud: bool, peers: bool },
    /// The store was destroyed or rolled back. It has no final state, and its writes are
    /// required only if another replica is known to have received them.
    DeviceRetired { device: DeviceIndex },
    /// An action was submitted at `start_ns`. Its state is recorded by [`Operation::Reply`].
    Submit(Box<Action>),
    /// The submitter knew `state` at `end_ns`. Record the result of every submission, `Held`
    /// included, and the final decision when it arrives.
    Reply { action: ActionId, state: ActionState },
    /// The external recorder, which does not deduplicate, received the action's effect.
    Effect { action: ActionId },
    /// `amount` of the action's spend was returned to its budget.
    Refund { action: ActionId, amount: u64 },
    /// A budget was created or changed. Amounts are in minor units.
    SetBudget { budget: BudgetIndex, limit: u64, escrow_cap: u64 },
    /// A new period of every budget began between `start_ns` and `end_ns`, server clock offsets
    /// included. Record every boundary that the servers' clocks cross.
    PeriodBoundary,
    /// The unspent share that `device` reported. Record one before each escrow submission.
    /// `is_usable` is false if a staleness bound or the rollback guard forbids spending it.
    Share { device: DeviceIndex, budget: BudgetIndex, amount: u64, is_usable: bool },
    /// The household keeps at least `count` tombstones. The default is 50,000.
    TombstoneRetention { count: u64 },
    /// All items of a replica after the drain. See [`HistoryWriter::record_final_state`].
    /// `items` is `None` if another replica's record lists the items of the same `digest`.
    FinalState { replica: Replica, digest: u128, items: Option<Vec<Item>> },
    /// The copy of `device` that was made at this time later replaced it, as `restored_as`. Record it
    /// with [`Operation::DeviceRetired`].
    DeviceBackup { device: DeviceIndex, restored_as: DeviceIndex },
    /// The device's removal was requested at `start_ns` and confirmed by `end_ns`. It may keep working,
    /// but has no final state, and its writes are required only if another replica received them.
    DeviceRemoved { device: DeviceIndex },
    /// At `end_ns` the cloud returned to its state at `start_ns`, with the gate held until every device
    /// has synchronized. No synchronization with the cloud may span `end_ns`.
    CloudRestored,
    /// Between the two times a cluster that a restore had replaced kept serving devices. Record no
    /// synchronization with it.
    OldCloudRunning,
    /// `copy` was made from `device` at this time, and both keep working. Record a link of `device` at this time.
    DeviceCopied { device: DeviceIndex, copy: DeviceIndex },
    /// `action` waits until `device` has synchronized. That is `None` if the device may have several stores.
    FreshFrom { action: ActionId, device: Option<DeviceIndex> },
    /// The hold of each restore between the two times may not have awaited `device`, which was new or idle.
    StoreInactive { device: DeviceIndex },
    /// The store was damaged at `start_ns`, and by `end_ns` its repair had reported a loss: of the unsent writes
    /// `lost`, or of local records.
    DeviceRepaired { device: DeviceIndex, lost: Vec<Version> },
    /// The hold of each restore between the two times may have ended without a complete report of `device`: the
    /// operator overrode the hold or removed the device, or the store had lost data.
    ReportWaived { device: DeviceIndex },
    /// The gate committed `action`, and a restore removed that commit from the cloud's log.
    CommitLost { action: ActionId },
    /// A restore removed the gate's decision on `action` from the cloud's log, and a hold ended without it after an
    /// [`Operation::ReportWaived`] or an [`Operation::ArchiveGap`].
    DecisionWaived { action: ActionId },
    /// A hold ended with the commit of `action` and without its writes, because of an [`Operation::ReportWaived`] in that hold
    /// or their [`Operation::WriteLost`]. So the gate applied them under new versions.
    WritesReapplied { action: ActionId },
    /// Damage at `start_ns` destroyed the local record of the unfinished `action`, and the repair reported that. Until a
    /// resubmission, its store cannot tell which caller it was from.
    SubmitterLost { action: ActionId },
    /// Narrows the [`Operation::DeviceRepaired`] with the same `start_ns`: its report did not name these of its lost writes,
    /// and the final log has them. A store may lack one only until it claims that version, and no final state may.
    WritesReturned { versions: Vec<Version> },
    /// The `contested_cause` of the committed `action` after the drain.
    FinalContest { action: ActionId, cause: Option<ContestedCause> },
    /// The policy lets `action` commit only after an approval.
    NeedsApproval { action: ActionId },
    /// An approver sent an answer at `start_ns`, which may have arrived.
    Verdict { action: ActionId, is_approved: bool },
    /// These actions were submitted as a group, in this order. Only the last may write a key that the history reads.
    Group { actions: Vec<ActionId> },
    /// `action` has `dependency` in its `depends_on`. That must not write a key that `action` reads in the history.
    DependsOn { action: ActionId, dependency: ActionId },
    /// Replaces [`Operation::FinalState`] for a leaf: its items under the subscribed `prefixes`.
    LeafFinalState { device: DeviceIndex, prefixes: Vec<String>, items: Vec<Item> },
    /// The leaf has dropped the keys under `prefix`, so it can no longer watch an earlier read of them.
    Unsubscribed { device: DeviceIndex, prefix: String },
    /// A restore without the archive's end has lost this write now, and no full replica holds it. It may be absent if it is
    /// the cloud service's and no leaf returns it, or if its leaf has dropped it.
    WriteLost { key: String, value: Option<ValueHash>, version: Version },
    /// The `not_before` of `action` has not come before `end_ns`.
    NotBefore { action: ActionId },
    /// The last [`Operation::CloudRestored`] lacked the archive's end, so it may have lost what the cloud service had saved.
    ArchiveGap,
    /// The restore at `start_ns` lost the purge of the delete `version`, which only `overwrites` name as superseded. It was an
    /// [`Operation::ArchiveGap`], or a store that had the purge was damaged. The delete then stands in for the marker that
    /// flags a later put.
    PurgeLost { version: Version, overwrites: Vec<Version> },
    /// The store `device` ran one [`Operation::Effect`] of `action`.
    EffectRunner { action: ActionId, device: DeviceIndex },
    /// The cloud ran one [`Operation::Effect`] of `action`.
    WebhookSent { action: ActionId },
    /// The hold of each restore between the two times awaited the leaf `device`, which reports only its own writes.
    ReportPartial { device: DeviceIndex },

    /// The only write of `key`, which no other operation reads. It left its device after `start_ns`, and the cloud had it by
    /// `end_ns`. `is_required` is false if a loss of data may have destroyed it.
    ErasablePut { key: String, saved_ns: u64, is_required: bool },

    /// The keys of [`Operation::ErasablePut`] under `prefix` were erased, or may have been unless `is_confirmed`.
    Erase { prefix: String, is_confirmed: bool, deletes_scope: bool },

    /// Those keys after the drain, each with its conflict flag, and the writes to deleted scopes that `device` keeps.
    ErasableFinalState { device: DeviceIndex, items: Vec<(String, bool)>, kept_keys: Vec<String> },
    /// `action` has `writes_on_success`, or writes that its [`Action`] omits. So it must not overtake its device's writes.
    UnlistedWrites { action: ActionId },
    /// As [`Operation::WriteLost`], but a full replica holds it. After an [`Operation::ReportWaived`] another replica may lack
    /// either kind of write until it has synchronized after a holder, and for good if every holder loses its data before its report.
    WriteAwaited { key: String, value: Option<ValueHash>, version: Version },
    /// The leaf `device` has a write that the last gap has lost as a live version now, and is not damaged later.
    LeafHoldsWrite { device: DeviceIndex, version: Version },
    /// The final record of `action` is a summary.
    ActionSummarized { action: ActionId },
    /// The submitter of `action` lost its watch at `start_ns`, and then found only a summary, so it could not resume it.
    WatchLost { action: ActionId },
}

/// Why a commit is contested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContestedCause {
    Write,
    Unverifiable,
}

/// A put or a delete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    pub key: String,
    /// `None` for a delete.
    pub value: Option<ValueHash>,
    /// `None` if the client was not told. The write is then identified by its key and value, so
    /// that pair must be unique.
    pub version: Option<Version>,
    /// The read whose token the write named.
    pub replaces: Option<ReadId>,
}

/// The result of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteOutcome {
    Saved,
    /// An error that changed nothing.
    Failed(String),
    /// A crash or power loss interrupted the call. The transaction may or may not exist.
    Indeterminate,
    /// A restore made the cloud service repeat its transaction, and the cloud also stored it under these versions.
    /// The transaction that the service was last told is recorded as `Saved`, with the same keys and values.
    /// `was_reported` is true if a store uploaded these versions to a restored cloud.
    Repeated {
        was_reported: bool,
    },
}

/// The keys that a read covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Selector {
    Key(String),
    Prefix(String),
}

/// An item as a read returned it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub key: String,
    pub conflict: bool,
    /// The live versions, each with its value, or `None` for a delete.
    pub versions: Vec<(Version, Option<ValueHash>)>,
}

/// The directions in which a synchronization is known to be complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncDirection {
    Both,
    /// From `device` to `peer`.
    Upload,
    /// From `peer` to `device`.
    Download,
}

/// An action's contract class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    Local,
    Escrow,
    #[default]
    Gated,
}

/// An amount of one budget, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spend {
    pub budget: BudgetIndex,
    pub amount: u64,
}

/// A submitted action. All actions of a store must have one caller, as those of its library handles do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Action {
    pub id: ActionId,
    pub device: DeviceIndex,
    pub consistency: Consistency,
    /// The declared reads.
    pub reads: Vec<ReadId>,
    /// The contract says that the caller saw the conflicts in `reads`.
    pub accepts_conflicts: bool,
    pub spend: Option<Spend>,
    /// Applied if the action commits. `version` and `replaces` are normally `None`.
    pub writes: Vec<Write>,
    /// Hash of the household-wide idempotency key.
    pub idempotency_key: Option<u64>,
    /// The action has an executor that reports to the effect recorder.
    pub has_executor: bool,
    /// The client broke the policy, cancelled the action or let it expire, so a refusal with
    /// [`RefusalReason::Other`] is justified.
    pub expects_refusal: bool,
}

impl Action {
    /// Returns the replica to which the action was submitted.
    pub fn get_client(&self) -> Replica {
        if self.device == CLOUD_SERVICE { Replica::Cloud } else { Replica::Device(self.device) }
    }
}

/// An action's state as its submitter saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ActionState {
    Held,
    Committed,
    Refused(RefusalReason),
}

/// The reason that a refusal gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RefusalReason {
    StaleRead,
    Conflict,
    OverBudget,
    Duplicate,
    Other(String),
    /// Justified like `Other`. It has the detail, which the summary of an old action lacks.
    Policy(Option<String>),
    Denied,
    DependencyFailed,
    GroupFailed,
}

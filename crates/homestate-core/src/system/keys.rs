//! Every kind of system item, with who writes it, who receives it and how its concurrent versions merge.
//!
//! A key is `\0NAME`, or `\0NAME/` followed by what identifies the item. Stored logs contain the names, so they never change.

/// Who may create a version. A device may also upload again what a restored cloud has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    Authority,
    Device,
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Every replica.
    Household,
    /// Its versions have the device [`crate::DeviceId::PRIVATE`], which no download includes.
    Authority,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeRule {
    /// Concurrent versions are equivalent or cannot occur. See [`super::read_first_value`].
    First,
    /// The value's type combines them, in any order. See [`super::read_value`].
    ByValue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declaration {
    pub writer: Writer,
    pub audience: Audience,
    pub merge_rule: MergeRule,
}

macro_rules! declare_system_keys {
    ($($(#[$doc:meta])* $variant:ident = $name:literal, $writer:ident, $audience:ident, $merge_rule:ident;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum SystemKey {
            $($(#[$doc])* $variant,)*
        }

        impl SystemKey {
            /// Returns the key of a kind that has one item.
            pub const fn get_key(self) -> &'static str {
                match self {
                    $(Self::$variant => concat!("\0", $name),)*
                }
            }

            /// Returns the start of the keys of a kind that has several items.
            pub const fn get_prefix(self) -> &'static str {
                match self {
                    $(Self::$variant => concat!("\0", $name, "/"),)*
                }
            }

            pub const fn get_declaration(self) -> Declaration {
                match self {
                    $(Self::$variant => Declaration {
                        writer: Writer::$writer,
                        audience: Audience::$audience,
                        merge_rule: MergeRule::$merge_rule,
                    },)*
                }
            }

            /// Returns the kind of the item at `key`, or `None` for a user's key.
            // A repeated name would be an unreachable pattern, which the compiler reports.
            pub fn find(key: &str) -> Option<Self> {
                match key.strip_prefix(super::PREFIX)?.split('/').next()? {
                    $($name => Some(Self::$variant),)*
                    _ => None,
                }
            }
        }
    };
}

// Kind = name, writer, audience, merge rule.
declare_system_keys! {
    /// The household's name and time zone.
    Household = "household", Authority, Household, ByValue;
    /// A device's enrollment and removal.
    Device = "device", Authority, Household, ByValue;
    /// The last token with the lower role of a signed-in member who was an owner.
    Demotion = "demotion", Authority, Household, ByValue;
    /// The devices of a removed member, by the id of the request.
    RemovedDevices = "removed-devices", Authority, Household, First;
    /// An invite, by the hash of its secret.
    Invite = "invite", Authority, Household, ByValue;
    /// In a shard's directory: the household that has an external id.
    ExternalId = "external", Authority, Household, ByValue;
    /// A scope's name and audience.
    Scope = "scope", Authority, Household, First;
    /// The storage quota.
    Quota = "quota", Authority, Household, ByValue;
    /// The policy.
    Policy = "policy", Authority, Household, ByValue;
    /// A policy that was replaced during a restore hold.
    ReplacedPolicy = "replaced-policy", Authority, Household, ByValue;
    /// The ids of the owners' last changes.
    Changes = "changes", Authority, Household, ByValue;
    /// An action's record.
    Action = "action", Both, Household, ByValue;
    /// The index of the held actions.
    Holds = "holds", Authority, Household, ByValue;
    /// The content of a held action.
    HeldContent = "held", Authority, Household, First;
    /// An approver's answer to an action.
    Verdict = "verdict", Authority, Household, ByValue;
    /// The dependencies and the group of an action that waits for them, or whose effect has not ended.
    Relations = "relations", Authority, Household, First;
    /// The `writes_on_success` of a commit whose outcome is open.
    SuccessWrites = "success-writes", Both, Household, First;
    /// Finds those by key.
    SuccessIndex = "success-index", Both, Household, First;
    /// The actions that a held action follows.
    Predecessors = "predecessors", Both, Household, First;
    /// The action that took an idempotency key.
    IdempotencyKey = "idempotency", Both, Household, First;
    /// The versions of a write that has a request id, or of a report.
    Receipt = "receipt", Both, Household, First;
    /// The expiries of pending effects whose submitters compute later ones.
    PermitExpiries = "permit-expiries", Authority, Household, ByValue;
    /// The waits for devices to synchronize.
    SyncWaits = "barriers", Authority, Household, ByValue;
    /// The cloud's pending effects.
    Outbox = "outbox", Authority, Household, ByValue;
    /// The content of a pending effect.
    Effect = "effect", Authority, Household, First;
    /// The earliest time of an effect's next attempt.
    EffectRetry = "effect-retry", Authority, Household, ByValue;
    /// The reads of the cloud service's recent commits, and their number.
    Watch = "watch", Authority, Household, ByValue;
    /// The bounds of the queue of those reads.
    WatchQueue = "watch-overflow", Authority, Household, ByValue;
    /// What remains of old records, idempotency keys and receipts.
    Summaries = "summaries", Authority, Household, ByValue;
    /// A copy of those that one leaf needs.
    LeafSummaries = "leaf-summaries", Authority, Household, ByValue;
    /// Names the versions of an action that a write replaces before its device has them.
    Overwrites = "overwrites", Both, Household, First;
    /// Such versions, until the end of a restore hold.
    DeferredOverwrites = "deferred-overwrites", Authority, Household, First;
    /// The spends of lost commits whose amounts a guard lacks.
    UnknownSpends = "unknown-spends", Both, Household, First;
    /// Deleted at once: declares the rights of the writes that follow.
    Delegation = "delegation", Device, Household, First;
    /// A budget's ledger.
    Budget = "budget", Authority, Household, ByValue;
    /// The days of a holder's spends, write-offs and overdrafts.
    BudgetFacts = "facts", Authority, Household, ByValue;
    /// A holder's cumulative counters.
    Holder = "holder", Both, Household, ByValue;
    /// The account of a former holder.
    ClosedAccount = "closed", Authority, Household, ByValue;
    /// The transfers that their recipients keep above their targets.
    ReceivedTransfers = "received", Authority, Household, ByValue;
    /// The `spent` counters that only action records show.
    RecordedSpends = "recorded-spends", Authority, Household, ByValue;
    /// The ledger updates that await a confirmed clock.
    Deferral = "deferral", Authority, Household, ByValue;
    /// The operator's last fleet-wide order.
    Directive = "directive", Authority, Household, ByValue;
    /// When a device last synchronized.
    SyncTime = "sync", Both, Household, ByValue;
    /// Asks a device to synchronize.
    SyncRequest = "sync-request", Both, Household, ByValue;
    /// The position through which a device has synchronized.
    SyncedPosition = "synced", Both, Household, ByValue;
    /// Asks every device for that position.
    SyncedPositionRequest = "synced-request", Both, Household, ByValue;
    /// When one store of a copied device last synchronized.
    StoreCopy = "copies", Both, Household, ByValue;
    /// That a store of an earlier release has synchronized under this one.
    UpgradedStore = "upgraded-store", Both, Household, ByValue;
    /// Deleted at once: the commits that a writer had received.
    Acknowledged = "acknowledged", Device, Household, First;
    /// The same, for a copy of the submitter's store.
    AcknowledgedByCopy = "acknowledged-by-copy", Device, Household, First;
    /// The same, for the writes of an action.
    AcknowledgedByAction = "acknowledged-by-action", Device, Household, First;
    /// Deleted at once: the cursor of a newer replica, at which the token of a write was read.
    NewerRead = "newer-read", Device, Household, First;
    /// The highest position of a purged tombstone.
    PurgeHorizon = "purge", Authority, Household, ByValue;
    /// Written with each retirement that may change a user item.
    Retirement = "retirement", Authority, Household, First;
    /// The horizon of erasures, their records, and the deleted scopes.
    Erasure = "erasure", Authority, Household, ByValue;
    /// The last restore and its hold.
    Restore = "restore", Authority, Household, ByValue;
    /// The last restore that may have lost archived commits.
    LogGap = "log-gap", Authority, Household, ByValue;
    /// The position at which the last reupload ended.
    RepairHorizon = "repair", Authority, Household, ByValue;
    /// The positions of the reuploaded writes.
    Reuploads = "reuploads", Authority, Household, ByValue;
    /// That later rounds continue the outcomes and credits which follow a restore.
    Settlement = "settlement", Authority, Household, ByValue;
    /// The restore and the time of a setting's last change.
    LastChange = "last-change", Authority, Household, ByValue;
    /// The restores in which the rules changed.
    RuleOrigins = "rule-origins", Authority, Household, ByValue;
    /// The conflict siblings that those rules caused.
    RuleMarkers = "rule-markers", Authority, Household, ByValue;
    /// A removed device's report that the authority has reverted.
    RevertedReport = "reverted", Authority, Household, ByValue;
    /// Written by a repair whose reupload may lack conflict siblings.
    DamagedReport = "damaged-report", Both, Household, First;
    /// The last restore whose hold awaited a store that had lost data.
    IncompleteReport = "incomplete", Both, Household, ByValue;
    /// What a repaired store had seen before its rebuild.
    FormerKnowledge = "former-knowledge", Both, Household, ByValue;
    /// The leaves whose reports the authority has staged since the last restore.
    StagedLeaves = "staged-leaves", Authority, Household, ByValue;
    /// A damaged store's request for the staged writes of leaves.
    StagedWritesRequest = "staged-request", Both, Household, First;
    /// The writes that a rewound store had downloaded.
    PositionedWrites = "positioned", Both, Household, ByValue;
    /// The positions that a lost log gave to writes.
    LostLog = "lost-log", Both, Household, ByValue;
    /// The writes that a damaged store's report lacks.
    SkippedWrites = "skipped", Both, Household, ByValue;
    /// The versions under which repairs have copied a write.
    CopiedWrite = "copied", Both, Household, ByValue;
    /// That a leaf has returned a write of the gate for another device.
    ReturnedWrite = "returned", Authority, Household, First;
    /// The fingerprint of a commit whose record a restore has lost.
    LostCommit = "lost", Both, Household, First;
    /// The reports on such a commit.
    LostReport = "lost-report", Both, Household, ByValue;
    /// The charge of such a commit.
    LostSpend = "lost-spend", Both, Household, First;
    /// The writes of a commit that a restore may have lost.
    ReportedWrites = "reported", Both, Household, First;
    /// The stored form of a device's request id in a private scope, by a hash that only that device can compute.
    RequestTag = "request-tag", Device, Household, First;
    /// A private scope's key.
    ScopeKey = "scope-key", Authority, Authority, First;
    /// The stored form of a request id of a named scope, for a submitter without a store.
    RequestId = "request-id", Authority, Authority, First;
    /// The stores that may have writes which the archive lacks.
    Activations = "activations", Authority, Authority, First;
    /// The stores that a later one of their device has replaced.
    ReplacedStores = "replaced-stores", Authority, Authority, First;
    /// The erasures that later rounds continue.
    ErasureJobs = "erasing", Authority, Authority, First;
    /// The id of a request that has removed a member. A damaged store could report it without the removals.
    MemberRemoval = "member-removal", Authority, Authority, First;
    /// That a device was removed outside a restore hold.
    FinalRemoval = "final-removal", Authority, Authority, First;
    /// The writes for which the recent markers of forbidden writes stand.
    MarkerOrigins = "marker-origins", Authority, Authority, First;
    /// The devices that are leaves.
    Leaves = "leaves", Authority, Authority, First;
    /// What a leaf has reported after a restore.
    LeafReport = "leaf-report", Authority, Authority, First;
    /// The batches of such a report, until its merge.
    StagedWrites = "staged", Authority, Authority, First;
    /// The lost writes of an actor that leaves had seen superseded.
    OverwrittenWrites = "overwritten", Authority, Authority, First;
    /// The progress of a running reupload.
    Reupload = "recovery", Authority, Authority, First;
    /// The stored batches of a rewound device.
    Upload = "upload", Authority, Authority, First;
    /// The manifest of a device's last finished reupload.
    FinishedUpload = "uploaded", Authority, Authority, First;
    /// The prefixes of interrupted uploads.
    PartialUploads = "partial", Authority, Authority, First;
    /// The last messages of interrupted catch-ups.
    CatchUpEnds = "pinned-ends", Authority, Authority, First;
    /// The contested actions that later rounds mark.
    UnmarkedContested = "contested", Authority, Authority, First;
    /// The log's head at earlier times, which dates its records.
    Ages = "ages", Authority, Authority, First;
    /// Release 0.3.0 wrote it. The authority retires it.
    SeenCommits = "seen-commits", Both, Household, First;
    /// Release 0.3.0 wrote it: the value of a pending put.
    ReplacedValue = "replaced", Device, Household, First;
    /// Release 0.3.0 wrote it: the periods of escrow spends.
    PastSpends = "past-spends", Authority, Household, ByValue;
    /// Release 0.3.0 wrote it: the periods of adjustments.
    PastAdjustments = "past-adjustments", Authority, Household, ByValue;
}

impl SystemKey {
    /// Reports whether `key` is a user's, or its declaration satisfies `is_allowed`.
    pub fn check_declaration(key: &str, is_allowed: impl FnOnce(Declaration) -> bool) -> bool {
        Self::find(key).is_none_or(|kind| is_allowed(kind.get_declaration()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_has_the_kind_of_its_whole_first_segment() {
        let kinds =
            ["\0lost/1/2", "\0lost-report/a\u{1}b", "\0watch", "\0watch/7", "\0losses", "lost/1"].map(SystemKey::find);
        let expected = [SystemKey::LostCommit, SystemKey::LostReport, SystemKey::Watch, SystemKey::Watch].map(Some);
        assert_eq!((&kinds[..4], &kinds[4..]), (&expected[..], &[None, None][..]));
    }
}

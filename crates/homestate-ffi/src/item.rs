//! The records of items and of synchronization.

use homestate::ReadToken;

use crate::error::Result;

#[derive(uniffi::Record)]
pub struct ItemVersion {
    pub version: String,
    pub device: String,
    /// Absent for a delete.
    pub value: Option<Vec<u8>>,
    /// The write has reached the cloud.
    pub synced: bool,
    /// The writer's wall clock, for display only.
    pub timestamp_ms: i64,
    /// A put in a private scope whose value fails authentication. `value` is then empty.
    #[uniffi(default = false)]
    pub unreadable: bool,
}

/// An absent item has no versions, and an item in conflict has several.
#[derive(uniffi::Record)]
pub struct Item {
    pub key: String,
    pub conflict: bool,
    pub versions: Vec<ItemVersion>,
    pub token: String,
}

impl Item {
    pub(crate) fn new(token: ReadToken, item: homestate::Item) -> Self {
        let conflict = item.is_conflict();
        let versions = item.versions.into_iter().map(|live| ItemVersion {
            version: live.version.to_string(),
            device: live.device.to_string(),
            value: live.value.map(Vec::from),
            synced: live.position.is_some(),
            timestamp_ms: live.timestamp_ms,
            unreadable: false,
        });
        Self { key: item.key, conflict, versions: versions.collect(), token: token.to_string() }
    }
}

#[derive(uniffi::Record)]
pub struct ItemList {
    pub items: Vec<Item>,
    /// The read of the whole prefix.
    pub token: String,
}

impl From<homestate::ItemPage> for ItemList {
    fn from(mut page: homestate::ItemPage) -> Self {
        let items = std::mem::take(&mut page.items).into_iter().map(|item| Item::new(page.get_item_token(&item), item));
        Self { items: items.collect(), token: page.token.to_string() }
    }
}

#[derive(uniffi::Record)]
pub struct Write {
    pub key: String,
    /// Absent for a delete.
    pub value: Option<Vec<u8>>,
    /// A read token. The write supersedes exactly what that read saw.
    #[uniffi(default = None)]
    pub replaces: Option<String>,
}

impl Write {
    pub(crate) fn convert(self) -> Result<homestate::Write> {
        let replaces = self.replaces.as_deref().map(str::parse).transpose()?;
        Ok(homestate::Write { key: self.key, value: self.value.map(Into::into), replaces })
    }
}

#[derive(uniffi::Record)]
pub struct ChangePage {
    /// The keys that were written, in causal order. Empty after a timeout.
    pub keys: Vec<String>,
    /// Resumes after these changes.
    pub token: String,
    /// The changes are no longer known. List the prefix again.
    pub reset: bool,
}

#[derive(uniffi::Record)]
pub struct Status {
    pub household: String,
    pub device: String,
    pub connected: bool,
    pub unsynced_writes: u64,
    pub held_actions: u64,
    pub conflict_count: u64,
    pub stored_bytes: u64,
    /// The live keys and values. A put that would take them past `quota_bytes` is refused.
    pub used_bytes: u64,
    pub quota_bytes: u64,
    /// Where the rollback guard is.
    pub guard_directory: Option<String>,
    /// Why the rollback guard lets no local or escrow action run now.
    pub guard_problem: Option<String>,
    /// By budget, what this device had when it lost its guard, or what a copy of its store has.
    pub stranded_shares: std::collections::HashMap<String, u64>,
    /// Why the latest connection failed, if it did.
    pub last_error: Option<String>,
    /// The unsent writes that the last repair lost.
    pub lost_writes: u64,
}

#[derive(uniffi::Record)]
pub struct SyncReport {
    pub sent_writes: u64,
    pub received_writes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// What a repair during this sync has lost.
    pub lost: Option<crate::verification::Losses>,
}

/// How a sync with a deadline ended, and what a later one has to do.
#[derive(uniffi::Record)]
pub struct SyncOutcome {
    pub report: SyncReport,
    pub complete: bool,
    pub incomplete_cause: Option<String>,
    pub unsynced_writes: u64,
    pub held_actions: u64,
    /// At most this many writes of the other side's log are missing. Null if it did not answer.
    pub unreceived_writes: Option<u64>,
}

impl From<homestate::SyncOutcome> for SyncOutcome {
    fn from(homestate::SyncOutcome { report, incomplete_cause, remaining }: homestate::SyncOutcome) -> Self {
        let homestate::RemainingWork { unsynced_writes, held_actions, unreceived_writes } = remaining;
        let complete = incomplete_cause.is_none();
        Self { report: report.into(), complete, incomplete_cause, unsynced_writes, held_actions, unreceived_writes }
    }
}

impl From<homestate::SyncReport> for SyncReport {
    fn from(
        homestate::SyncReport { sent_writes, received_writes, sent_bytes, received_bytes }: homestate::SyncReport,
    ) -> Self {
        Self { sent_writes, received_writes, sent_bytes, received_bytes, lost: None }
    }
}

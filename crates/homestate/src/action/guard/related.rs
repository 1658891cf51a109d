//! The guards of the device's other holders on this machine: those of copies, and of stores that a restore has replaced.
//!
//! Their ids are in the holder index, which is stored as the guard of an id that is derived from the device's. A device
//! that never had a second holder has no index, unless an earlier release created its store.

use std::io::{self, ErrorKind};

use homestate_core::{
    contract::{self, ActionId, Fingerprint, Submission},
    escrow::{GuardState, HolderId},
    membership,
};

use super::{
    GuardLocation, GuardWrite, RollbackGuard,
    unindexed::{Orphan, UnindexedHolders},
};
use crate::{Result, Store, StoreTransaction};

/// Exists in a store that has replaced its holder, or is from an earlier release. No other holder can be missing from the index.
const FIRST_HOLDER_DOCUMENT_NAME: &str = "first_holder";
/// Each open adds the store's holder again, and the first sync of a new holder moves the others' commits to the log.
const MAX_INDEXED_HOLDERS: usize = 32;

pub(in crate::action) struct RelatedGuards {
    holder: HolderId,
    /// The first is that of `holder`.
    locations: Vec<GuardLocation>,
    /// What the other guards list, once the current step has read them.
    commits: Option<Vec<Fingerprint>>,
    orphans: Vec<Orphan>,
    /// What the guards of `orphans` list for the submission of the current step.
    orphan_entries: Vec<Fingerprint>,
    /// It is never called, and only holds the lock of the index.
    index_lock: Option<GuardWrite>,
}

impl StoreTransaction<'_> {
    /// Reports whether `holder` has replaced no other holder of this store.
    pub(crate) fn is_first_holder(&self, holder: HolderId) -> Result<bool> {
        Ok(self.read_document::<HolderId>(FIRST_HOLDER_DOCUMENT_NAME)?.is_none_or(|first| first == holder))
    }
}

impl RelatedGuards {
    /// Records that the store is about to replace `holder` with a new one, or that an earlier release created `holder`.
    pub fn record_first_holder(transaction: &StoreTransaction<'_>, holder: HolderId) -> Result<()> {
        match transaction.read_document::<HolderId>(FIRST_HOLDER_DOCUMENT_NAME)? {
            Some(_) => Ok(()),
            None => transaction.write_document(FIRST_HOLDER_DOCUMENT_NAME, &holder),
        }
    }

    /// Adds `holder` to the index in the first of `locations`, unless it is known to be the device's first holder.
    pub fn load(transaction: &StoreTransaction<'_>, holder: HolderId, locations: Vec<GuardLocation>) -> Result<Self> {
        let mut orphans = Vec::new();
        if let Some(first_holder) = transaction.read_document(FIRST_HOLDER_DOCUMENT_NAME)? {
            let (store, location) = (transaction.get_store(), &locations[0]);
            let unindexed = UnindexedHolders::find(store, holder, &locations);
            let mut index = read_state(store, location, get_index_id(store))?;
            let indexed_count = index.commits.len();
            let copies = unindexed.copies.into_iter().take(MAX_INDEXED_HOLDERS - 2);
            for entry in copies.chain([first_holder, holder]).map(Fingerprint::for_holder) {
                index.commits.extend((!index.commits.contains(&entry)).then_some(entry));
            }
            if index.commits.len() > indexed_count {
                index.commits.drain(..index.commits.len().saturating_sub(MAX_INDEXED_HOLDERS));
                index.sequence += 1;
                let write_index = |guard: &dyn RollbackGuard| guard.store_state(get_index_id(store), None, &index);
                match location.with_guard(&*store.actions.guard, write_index) {
                    // No other store is known, and a later copy adds this holder itself.
                    Err(error) if index.commits.len() == 1 => {
                        tracing::debug!(%error, "the holder index was not created")
                    }
                    result => result?,
                }
            }
            orphans = unindexed.orphans;
            orphans.retain(|orphan| first_holder != holder || orphan.may_be_successor);
        }
        Ok(Self { holder, locations, commits: None, orphans, orphan_entries: Vec::new(), index_lock: None })
    }

    /// Call it before each step, because the other stores may be in use.
    pub fn clear_cache(&mut self) {
        self.commits = None;
        self.orphan_entries.clear();
    }

    pub fn read_commits(&mut self, store: &Store) -> Result<impl Iterator<Item = &Fingerprint> + Clone + use<'_>> {
        if self.commits.is_none() {
            self.commits = Some(self.collect_commits(store, &self.list_holders(store)?)?);
        }
        Ok(self.commits.iter().flatten().chain(&self.orphan_entries))
    }

    /// Adds the orphans' entries with the request id and the content of `submission` to [`Self::read_commits`], unless the
    /// log shows them to be another device's.
    pub fn match_orphans(&mut self, transaction: &mut StoreTransaction<'_>, submission: &Submission) -> Result<()> {
        for orphan in &self.orphans {
            let entries = [Fingerprint::new, Fingerprint::for_cancellation, Fingerprint::for_request];
            for entry in entries.map(|build_entry| build_entry(submission)) {
                if orphan.entries.contains(&entry)
                    && !has_record_of_holder(transaction, &submission.request_id, orphan.holder)?
                {
                    self.orphan_entries.push(entry);
                }
            }
        }
        Ok(())
    }

    /// Writes the duplicate records of what [`Self::match_orphans`] has found, so that a lookup by request id finds it too.
    pub fn record_orphan_entries(&self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        if !self.orphan_entries.is_empty() {
            let device = transaction.get_store().get_principal().device;
            contract::record_lost_commits(transaction, device, &self.orphan_entries)?;
        }
        Ok(())
    }

    /// Keeps the device's other stores from deciding an action until [`Self::unlock_index`].
    pub fn lock_index(&mut self, store: &Store) -> Result<()> {
        let holders = self.list_holders(store)?;
        if !holders.is_empty() {
            let state = GuardState { sequence: u64::MAX, ..GuardState::default() };
            let lock = |guard: &dyn RollbackGuard| guard.prepare_state(get_index_id(store), None, &state);
            self.index_lock = match self.locations[0].with_guard(&*store.actions.guard, lock) {
                // Only another location has an index.
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                result => result?,
            };
        }
        self.commits = Some(self.collect_commits(store, &holders)?);
        Ok(())
    }

    pub fn unlock_index(&mut self) {
        self.index_lock = None;
    }

    fn list_holders(&self, store: &Store) -> Result<Vec<HolderId>> {
        let entries = self.collect_commits(store, &[get_index_id(store)])?;
        Ok(entries.iter().filter_map(Fingerprint::get_holder).filter(|holder| *holder != self.holder).collect())
    }

    fn collect_commits(&self, store: &Store, holders: &[HolderId]) -> Result<Vec<Fingerprint>> {
        let mut commits = Vec::new();
        for (index, location) in self.locations.iter().enumerate() {
            for &holder in holders {
                match read_state(store, location, holder) {
                    Ok(state) => commits.extend(state.commits),
                    // Neither another user's guard nor an unusable directory of the environment suspends the actions.
                    Err(error) if index > 0 || error.kind() == ErrorKind::PermissionDenied => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(commits)
    }
}

/// Reports whether a device has a record of `request_id` that names no other holder than `holder`.
fn has_record_of_holder(transaction: &mut StoreTransaction<'_>, request_id: &str, holder: HolderId) -> Result<bool> {
    for enrolled in membership::list_devices(transaction)? {
        if let Some(record) = contract::get_record(transaction, &ActionId::new(request_id, enrolled.device))?
            && record.get_commit().and_then(|commit| commit.process).is_none_or(|process| process.holder == holder)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn get_index_id(store: &Store) -> HolderId {
    HolderId(store.get_principal().device.0 ^ u64::from_be_bytes(*b"holders\0"))
}

/// Returns what can be read of the guard of `holder`, without taking it over.
fn read_state(store: &Store, location: &GuardLocation, holder: HolderId) -> io::Result<GuardState> {
    let result = location.with_guard(&*store.actions.guard, |guard| match guard.inspect_state(holder)? {
        // A guard that does not check the store's directory need not implement `inspect_state`.
        None if location.0.is_none() => guard.load_state(holder, None),
        state => Ok(state),
    });
    match result {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(GuardState::default()),
        result => result.map(Option::unwrap_or_default),
    }
}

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
use crate::{Error, Result, Store, StoreTransaction};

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
    /// It is never called, and only holds the lock of the index.
    index_lock: Option<GuardWrite>,
}

/// Reports whether `holder` has replaced no other holder of this store.
pub(crate) fn is_first_holder(transaction: &StoreTransaction<'_>, holder: HolderId) -> Result<bool> {
    Ok(transaction.read_document::<HolderId>(FIRST_HOLDER_DOCUMENT_NAME)?.is_none_or(|first| first == holder))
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
        }
        Ok(Self { holder, locations, commits: None, orphans, index_lock: None })
    }

    /// Call it before each step, because the other stores may be in use.
    pub fn clear_cache(&mut self) {
        self.commits = None;
    }

    pub fn read_commits(&mut self, store: &Store) -> Result<impl Iterator<Item = &Fingerprint> + Clone + use<'_>> {
        if self.commits.is_none() {
            self.commits = Some(self.collect_commits(store, &self.list_holders(store)?)?);
        }
        Ok(self.commits.iter().flatten())
    }

    /// Returns the readable entries of the other guards' logs of submissions.
    pub fn load_submissions(&self, store: &Store) -> Vec<Vec<u8>> {
        let (holders, mut entries) = (self.list_holders(store).unwrap_or_default(), Vec::new());
        for (location, &holder) in
            self.locations.iter().flat_map(|location| holders.iter().map(move |holder| (location, holder)))
        {
            entries.extend(
                location
                    .with_guard(&*store.actions.guard, |guard| guard.load_submissions(holder))
                    .into_iter()
                    .flatten(),
            );
        }
        entries
    }

    /// Reports whether an orphan lists `build_entry` of `submission`, and the log does not show that to be another device's.
    pub fn has_orphan_entry(
        &self,
        transaction: &mut StoreTransaction<'_>,
        submission: &Submission,
        build_entry: fn(&Submission) -> Fingerprint,
    ) -> Result<bool> {
        let find_entry = |orphan: &Orphan| orphan.entries.get(&build_entry(submission)).copied();
        Ok(self.find_orphan_entry(transaction, &submission.request_id, find_entry)?.is_some())
    }

    fn find_orphan_entry(
        &self,
        transaction: &mut StoreTransaction<'_>,
        request_id: &str,
        find_entry: impl Fn(&Orphan) -> Option<Fingerprint>,
    ) -> Result<Option<Fingerprint>> {
        for orphan in &self.orphans {
            if let Some(entry) = find_entry(orphan)
                && !has_record_of_holder(transaction, request_id, orphan.holder)?
            {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Fails if an orphan lists the new action `submission`, because nothing shows whether that was this device's.
    pub fn check_orphans(&self, transaction: &mut StoreTransaction<'_>, submission: &Submission) -> Result<()> {
        for build_entry in [Fingerprint::new, Fingerprint::for_cancellation, Fingerprint::for_request] {
            if self.has_orphan_entry(transaction, submission, build_entry)? {
                return Err(Error::from_invalid_input(format!(
                    "a deleted store of an earlier release has submitted action {:?} with this content, and its rollback \
                     guard names no device; if this device has run the action, report its outcome, and otherwise submit \
                     it with a new request id",
                    submission.request_id
                )));
            }
        }
        Ok(())
    }

    /// Takes an orphan's commit of `request_id` for this device's, as a report on it states.
    pub fn adopt_orphan_commit(&self, transaction: &mut StoreTransaction<'_>, request_id: &str) -> Result<()> {
        let find_commit = |orphan: &Orphan| Fingerprint::find(&orphan.entries, request_id);
        let Some(commit) = self.find_orphan_entry(transaction, request_id, find_commit)? else { return Ok(()) };
        let device = transaction.get_store().get_principal().device;
        Ok(contract::record_lost_commits(transaction, device, [&commit])?)
    }

    /// Keeps the device's other stores from deciding an action until [`Self::unlock_index`].
    pub fn lock_index(&mut self, store: &Store) -> Result<()> {
        // Each action of a group calls it within one step, and reading the locked index would wait for this lock.
        if self.index_lock.is_some() {
            return Ok(());
        }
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

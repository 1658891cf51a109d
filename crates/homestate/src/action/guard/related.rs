//! The guards of the device's other holders on this machine: those of copies, and of stores that a restore has replaced.
//!
//! Their ids are in the holder index, which is stored as the guard of an id that is derived from the device's. A device
//! that never had a second holder has no index.

use std::io::{self, ErrorKind};

use homestate_core::{
    contract::Fingerprint,
    escrow::{GuardState, HolderId},
};

use super::{GuardLocation, GuardWrite, RollbackGuard};
use crate::{Result, Store, StoreTransaction};

/// Exists in a store that has replaced its holder. No other holder can be missing from the index.
const FIRST_HOLDER_DOCUMENT_NAME: &str = "first_holder";
/// Each open adds the store's holder again, and the first sync of a new holder moves the others' commits to the log.
const MAX_INDEXED_HOLDERS: usize = 32;

pub(in crate::action) struct RelatedGuards {
    holder: HolderId,
    /// The first is that of `holder`.
    locations: Vec<GuardLocation>,
    /// What the other guards list, once the current step has read them.
    commits: Option<Vec<Fingerprint>>,
    /// It is never called, and only holds the lock of the index.
    index_lock: Option<GuardWrite>,
}

impl RelatedGuards {
    /// Records that the store is about to replace `holder` with a new one.
    pub fn record_replacement(transaction: &StoreTransaction<'_>, holder: HolderId) -> Result<()> {
        match transaction.read_document::<HolderId>(FIRST_HOLDER_DOCUMENT_NAME)? {
            Some(_) => Ok(()),
            None => transaction.write_document(FIRST_HOLDER_DOCUMENT_NAME, &holder),
        }
    }

    /// Adds `holder` to the index in the first of `locations`, unless it is the device's first holder.
    pub fn load(transaction: &StoreTransaction<'_>, holder: HolderId, locations: Vec<GuardLocation>) -> Result<Self> {
        if let Some(first_holder) = transaction.read_document(FIRST_HOLDER_DOCUMENT_NAME)? {
            let (store, location) = (transaction.get_store(), &locations[0]);
            let mut index = read_state(store, location, get_index_id(store))?;
            let indexed_count = index.commits.len();
            for entry in [first_holder, holder].map(Fingerprint::for_holder) {
                index.commits.extend((!index.commits.contains(&entry)).then_some(entry));
            }
            if index.commits.len() > indexed_count {
                index.commits.drain(..index.commits.len().saturating_sub(MAX_INDEXED_HOLDERS));
                index.sequence += 1;
                let write_index = |guard: &dyn RollbackGuard| guard.store_state(get_index_id(store), None, &index);
                location.with_guard(&*store.actions.guard, write_index)?;
            }
        }
        Ok(Self { holder, locations, commits: None, index_lock: None })
    }

    /// Call it before each step, because the other stores may be in use.
    pub fn clear_cache(&mut self) {
        self.commits = None;
    }

    pub fn read_commits(&mut self, store: &Store) -> Result<&[Fingerprint]> {
        if self.commits.is_none() {
            self.commits = Some(self.collect_commits(store, &self.list_holders(store)?)?);
        }
        Ok(self.commits.as_deref().unwrap_or_default())
    }

    /// Keeps the device's other stores from deciding an action until [`Self::unlock_index`].
    pub fn lock_index(&mut self, store: &Store) -> Result<()> {
        let holders = self.list_holders(store)?;
        if !holders.is_empty() {
            let state = GuardState { sequence: u64::MAX, ..GuardState::default() };
            let lock = |guard: &dyn RollbackGuard| guard.prepare_state(get_index_id(store), None, &state);
            self.index_lock = self.locations[0].with_guard(&*store.actions.guard, lock)?;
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

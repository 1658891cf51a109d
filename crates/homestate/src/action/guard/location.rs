//! Where a store's guard is, and what it proves.

use std::{ffi::OsString, io, os::unix::ffi::OsStringExt, path::PathBuf};

use homestate_core::escrow::{GuardState, HolderId};

use super::{FileGuard, RollbackGuard};
use crate::{Result, Store, StoreTransaction};

const DOCUMENT_NAME: &str = "guard_directory";

/// The directory of a holder's guard, or `None` for a configured guard that has no directories.
#[derive(Clone, PartialEq)]
pub(in crate::action) struct GuardLocation(pub Option<PathBuf>);

impl GuardLocation {
    pub fn with_guard<T>(&self, configured: &dyn RollbackGuard, access: impl FnOnce(&dyn RollbackGuard) -> T) -> T {
        match &self.0 {
            Some(directory) => access(&FileGuard::new(directory)),
            None => access(configured),
        }
    }
}

/// The result of a search for a holder's guard.
pub(in crate::action) enum Search {
    Found(GuardLocation, GuardState),
    /// No guard proves that the store is current. It has what can still be read of the holder's guard.
    Lost {
        state: Option<GuardState>,
        is_damaged: bool,
    },
}

/// The guards that a store may use, in order of preference.
pub(in crate::action) struct Candidates<'a> {
    configured: &'a dyn RollbackGuard,
    recorded: GuardLocation,
    locations: Vec<GuardLocation>,
}

impl<'a> Candidates<'a> {
    pub fn load(transaction: &StoreTransaction<'_>, configured: &'a dyn RollbackGuard) -> Result<Self> {
        let bytes: Option<Vec<u8>> = transaction.read_document(DOCUMENT_NAME)?;
        let recorded = GuardLocation(bytes.map(|bytes| OsString::from_vec(bytes).into()));
        let directories = configured.list_directories(recorded.0.as_deref());
        let locations = match directories.is_empty() {
            true => vec![GuardLocation(None)],
            false => directories.into_iter().map(Some).map(GuardLocation).collect(),
        };
        Ok(Self { configured, recorded, locations })
    }

    /// Returns the most advanced guard of `holder`, whose store has counted `sequence` changes.
    pub fn find_guard(&self, store: &Store, holder: HolderId, sequence: u64) -> io::Result<Search> {
        let (mut found, mut remains) = (Vec::new(), Vec::new());
        let (mut is_damaged, mut first_error) = (false, None);
        for (index, location) in self.locations.iter().enumerate() {
            let inspect_state = || location.with_guard(self.configured, |guard| guard.inspect_state(holder));
            match location.with_guard(self.configured, |guard| guard.load_state(holder, store.get_directory())) {
                Ok(Some(state)) => found.push((location, state)),
                Ok(None) => remains.extend(inspect_state()?),
                // At most one update is unreadable. A store that is ahead of the rest has that update.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => match inspect_state()? {
                    Some(state) if state.sequence < sequence => found.push((location, state)),
                    state => {
                        is_damaged = true;
                        remains.extend(state);
                    }
                },
                // An unusable directory of this process's environment does not hide the store's own.
                Err(error) if index > 0 => first_error = first_error.or(Some(error)),
                Err(error) => return Err(error),
            }
        }
        match (found.into_iter().rev().max_by_key(|(_, state)| state.sequence), first_error) {
            (Some((location, state)), _) if !is_damaged => Ok(Search::Found(location.clone(), state)),
            (None, Some(error)) => Err(error),
            _ => Ok(Search::Lost { state: remains.into_iter().max_by_key(|state| state.sequence), is_damaged }),
        }
    }

    /// Stores the first state of a new holder in the first guard that accepts it.
    pub fn create_guard(&self, store: &Store, holder: HolderId, state: &GuardState) -> io::Result<GuardLocation> {
        let create = |location: &GuardLocation| {
            location.with_guard(self.configured, |guard| guard.store_state(holder, store.get_directory(), state))?;
            Ok(location.clone())
        };
        // The directory that a copy has recorded may not be writable on its new machine.
        let fallback = self.locations.get(1).filter(|_| self.locations[0] == self.recorded);
        create(&self.locations[0]).or_else(|error| fallback.map_or(Err(error), create))
    }

    /// Returns `first` and the other locations.
    pub fn list_locations(&self, first: &GuardLocation) -> Vec<GuardLocation> {
        [first].into_iter().chain(self.locations.iter().filter(|location| *location != first)).cloned().collect()
    }

    /// Records `location` in the store, so that later processes find the guard in any environment.
    pub fn record_location(&self, transaction: &StoreTransaction<'_>, location: &GuardLocation) -> Result<()> {
        match location.0.as_deref().filter(|_| *location != self.recorded) {
            Some(directory) => transaction.write_document(DOCUMENT_NAME, &directory.as_os_str().as_encoded_bytes()),
            None => Ok(()),
        }
    }
}

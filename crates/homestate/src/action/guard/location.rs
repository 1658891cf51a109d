//! Where a store's guard is, and what it proves.

use std::{io, path::PathBuf};

use homestate_core::escrow::{GuardState, HolderId};

use super::{FileGuard, RollbackGuard};
use crate::{Result, Store, StoreTransaction, platform::decode_path};

const DOCUMENT_NAME: &str = "guard_directory";
/// The previous value of [`DOCUMENT_NAME`]. The original of a copied store may still use that directory.
const PREVIOUS_DOCUMENT_NAME: &str = "previous_guard_directory";

/// The directory of a holder's guard, or `None` for a configured guard that has no directories.
#[derive(Clone, PartialEq)]
pub(in crate::action) struct GuardLocation(pub Option<PathBuf>);

impl GuardLocation {
    fn read_document(transaction: &StoreTransaction<'_>, name: &str) -> Result<Self> {
        Ok(Self(transaction.read_document(name)?.map(|bytes: Vec<u8>| decode_path(&bytes))))
    }

    fn write_document(&self, transaction: &StoreTransaction<'_>, name: &str) -> Result<()> {
        self.0
            .iter()
            .try_for_each(|directory| transaction.write_document(name, &directory.as_os_str().as_encoded_bytes()))
    }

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
        let recorded = GuardLocation::read_document(transaction, DOCUMENT_NAME)?;
        let directories = configured.list_directories(recorded.0.as_deref());
        let locations = match directories.is_empty() {
            true => vec![GuardLocation(None)],
            false => directories.into_iter().map(Some).map(GuardLocation).collect(),
        };
        Ok(Self { configured, recorded, locations })
    }

    /// Returns the most advanced guard of `holder`, whose store has counted `sequence` changes, and has synchronized at the
    /// wall time `synced_at_ms`.
    pub fn find_guard(
        &self,
        store: &Store,
        holder: HolderId,
        sequence: u64,
        synced_at_ms: Option<i64>,
    ) -> io::Result<Search> {
        let (mut found, mut remains) = (Vec::new(), Vec::new());
        let (mut is_damaged, mut first_error) = (false, None);
        for (index, location) in self.locations.iter().enumerate() {
            let inspect_state = || location.with_guard(self.configured, |guard| guard.inspect_state(holder));
            let result = match &location.0 {
                Some(path) => FileGuard::new(path).load_original_state(holder, store.get_directory(), synced_at_ms),
                None => self.configured.load_state(holder, store.get_directory()),
            };
            match result {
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

    /// Returns `first` and the other locations that may have a guard of the device.
    pub fn list_locations(
        &self,
        transaction: &StoreTransaction<'_>,
        first: &GuardLocation,
    ) -> Result<Vec<GuardLocation>> {
        let previous = GuardLocation::read_document(transaction, PREVIOUS_DOCUMENT_NAME)?;
        let previous = Some(&previous).filter(|previous| previous.0.is_some() && !self.locations.contains(previous));
        let others = self.locations.iter().chain(previous).filter(|location| *location != first);
        Ok([first].into_iter().chain(others).cloned().collect())
    }

    /// Records `location` in the store, so that later processes find the guard in any environment.
    pub fn record_location(&self, transaction: &StoreTransaction<'_>, location: &GuardLocation) -> Result<()> {
        if location.0.is_none() || *location == self.recorded {
            return Ok(());
        }
        self.recorded.write_document(transaction, PREVIOUS_DOCUMENT_NAME)?;
        location.write_document(transaction, DOCUMENT_NAME)
    }
}

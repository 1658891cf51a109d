//! The rollback guard: a mirror of a holder's counters that a restore of the store does not touch.
//!
//! The order of a spend or an effect start is store, guard, effect. So a store that is ahead of its
//! guard had a crash, and a guard that is ahead of its store proves a restore.

mod directory;
mod file;
mod identity;
mod location;
pub(crate) mod related;
mod segments;
mod slots;
mod status;
mod submission_log;
mod unindexed;

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    path::{Path, PathBuf},
};

use homestate_core::escrow::{GuardCapacity, GuardState, HolderId};
use parking_lot::Mutex;

pub use self::{file::FileGuard, status::GuardStatus};
pub(super) use self::{
    identity::FileIdentity,
    location::{Candidates, GuardLocation, Search},
    related::RelatedGuards,
};

/// Durably stores the state that [`RollbackGuard::prepare_state`] has checked.
pub type GuardWrite = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// Storage outside the store directory and outside backups, ideally a hardware counter.
///
/// `directory` is the store's, or `None` for a store in memory. It is also `None` for the index of a device's holders,
/// which is stored as the state of another holder.
pub trait RollbackGuard: Debug + Send + Sync {
    /// Returns `None` if `holder` has no guard here, or if its guard belongs to another store or is itself
    /// a copy. The store then becomes a new holder. An error of kind [`io::ErrorKind::InvalidData`]
    /// means that the guard is damaged, and [`Self::inspect_state`] then returns nothing or a state
    /// that lacks at most the last update. Any other error suspends the store's actions.
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>>;

    /// Returns the guard of `holder` whichever store it belongs to, so that a copy on the same machine
    /// does not repeat the original's actions. Needed only if [`Self::load_state`] checks `directory`.
    fn inspect_state(&self, _holder: HolderId) -> io::Result<Option<GuardState>> {
        Ok(None)
    }

    /// Returns the directories in which a [`FileGuard`] stands in for this guard, in order of preference.
    /// `recorded` is where the store last found its guard.
    fn list_directories(&self, _recorded: Option<&Path>) -> Vec<PathBuf> {
        Vec::new()
    }

    /// Returns how many entries a state may have. Beyond that, the store holds its actions for the gate.
    fn get_capacity(&self) -> GuardCapacity {
        GuardCapacity::FIXED
    }

    /// Stores `state` durably. Fails unless its sequence exceeds the stored one.
    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()>;

    /// Precedes the store's commit, and fails if a copy of the store has advanced the guard to the sequence of `state`.
    /// A guard that can exclude other processes until the write returns that write. Otherwise [`Self::store_state`] follows.
    fn prepare_state(
        &self,
        holder: HolderId,
        directory: Option<&Path>,
        state: &GuardState,
    ) -> io::Result<Option<GuardWrite>> {
        check_sequence(self.load_state(holder, directory).ok().flatten().as_ref(), state).map(|()| None)
    }

    /// As [`Self::prepare_state`], for a write that also stores the download `count` in the same disk sync. After `None` the
    /// two are stored separately.
    fn prepare_state_and_download_count(
        &self,
        _holder: HolderId,
        _directory: Option<&Path>,
        _state: &GuardState,
        _count: u64,
    ) -> io::Result<Option<GuardWrite>> {
        Ok(None)
    }

    /// Returns the last count that [`Self::store_download_count`] has stored, or 0. Errors are as in [`Self::load_state`].
    fn load_download_count(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<u64> {
        Ok(self.load_state(HolderId(!holder.0), directory)?.map_or(0, |state| state.sequence))
    }

    /// Durably stores how often the cloud has delivered or acknowledged writes. By default `count` is the sequence of a
    /// second holder.
    fn store_download_count(&self, holder: HolderId, directory: Option<&Path>, count: u64) -> io::Result<()> {
        self.store_state(HolderId(!holder.0), directory, &GuardState { sequence: count, ..GuardState::default() })
    }

    /// Appends `entry` to a log from which a restored store watches its lost commits again. It need not be durable before the
    /// next state, and the log may drop its oldest entries. By default there is no log.
    fn append_submission(&self, _holder: HolderId, _entry: &[u8]) -> io::Result<()> {
        Ok(())
    }

    /// Returns the intact entries of [`Self::append_submission`], oldest first.
    fn load_submissions(&self, _holder: HolderId) -> io::Result<Vec<Vec<u8>>> {
        Ok(Vec::new())
    }

    /// Durably removes the entries of [`Self::append_submission`] for which `is_kept` is false. They name erased keys.
    fn retain_submissions(&self, _holder: HolderId, _is_kept: &dyn Fn(&[u8]) -> bool) -> io::Result<()> {
        Ok(())
    }
}

fn check_sequence(stored: Option<&GuardState>, state: &GuardState) -> io::Result<()> {
    match stored {
        Some(stored) if stored.sequence >= state.sequence => Err(io::Error::other(format!(
            "the rollback guard is at sequence {}, not below {}: a copy of this store is in use",
            stored.sequence, state.sequence
        ))),
        _ => Ok(()),
    }
}

/// A guard that lasts as long as this value, for tests and simulations.
#[derive(Debug, Default)]
pub struct MemoryGuard {
    states: Mutex<BTreeMap<HolderId, GuardState>>,
    submission_logs: Mutex<BTreeMap<HolderId, Vec<u8>>>,
    is_growing: bool,
}

impl MemoryGuard {
    /// Returns this guard with the capacity of a [`FileGuard`].
    #[doc(hidden)]
    pub fn with_growth(self) -> Self {
        Self { is_growing: true, ..self }
    }

    /// Returns the guard's content, with which a simulation continues in another process.
    #[doc(hidden)]
    pub fn encode_states(&self) -> crate::Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&(&*self.states.lock(), &*self.submission_logs.lock()))?)
    }

    /// Takes a result of [`Self::encode_states`].
    #[doc(hidden)]
    pub fn decode_states(bytes: &[u8]) -> crate::Result<Self> {
        let (states, submission_logs) = postcard::from_bytes(bytes)?;
        Ok(Self { states: Mutex::new(states), submission_logs: Mutex::new(submission_logs), is_growing: false })
    }
}

impl Clone for MemoryGuard {
    fn clone(&self) -> Self {
        let (states, submission_logs) = (self.states.lock().clone().into(), self.submission_logs.lock().clone().into());
        Self { states, submission_logs, is_growing: self.is_growing }
    }
}

impl RollbackGuard for MemoryGuard {
    fn get_capacity(&self) -> GuardCapacity {
        if self.is_growing { GuardCapacity::GROWING } else { GuardCapacity::FIXED }
    }

    fn load_state(&self, holder: HolderId, _directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        Ok(self.states.lock().get(&holder).cloned())
    }

    fn store_state(&self, holder: HolderId, _directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        let mut states = self.states.lock();
        check_sequence(states.get(&holder), state)?;
        states.insert(holder, state.clone());
        Ok(())
    }

    fn append_submission(&self, holder: HolderId, entry: &[u8]) -> io::Result<()> {
        submission_log::extend_log(self.submission_logs.lock().entry(holder).or_default(), entry);
        Ok(())
    }

    fn load_submissions(&self, holder: HolderId) -> io::Result<Vec<Vec<u8>>> {
        Ok(self.submission_logs.lock().get(&holder).map_or(Vec::new(), |log| submission_log::decode_entries(log)))
    }

    fn retain_submissions(&self, holder: HolderId, is_kept: &dyn Fn(&[u8]) -> bool) -> io::Result<()> {
        self.submission_logs.lock().entry(holder).and_modify(|log| *log = submission_log::filter_log(log, is_kept));
        Ok(())
    }
}

/// A guard that fails. A store that is opened with it changes no action, as a backup must not.
#[derive(Debug)]
pub struct UnavailableGuard;

impl RollbackGuard for UnavailableGuard {
    fn load_state(&self, _: HolderId, _: Option<&Path>) -> io::Result<Option<GuardState>> {
        Err(io::Error::other("this store was opened without a rollback guard"))
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, _: &GuardState) -> io::Result<()> {
        self.load_state(holder, directory).map(drop)
    }
}

//! A device's rollback guards, which tell a copy of their files from the original as `FileGuard` does.

use std::{collections::BTreeSet, io, path::Path};

use homestate::action::{GuardState, HolderId, MemoryGuard, RollbackGuard};
use parking_lot::Mutex;

#[derive(Debug, Default)]
pub struct SimulatedGuard {
    files: MemoryGuard,
    /// For a copy, the holders whose files have been written since.
    written_holders: Option<Mutex<BTreeSet<HolderId>>>,
}

impl SimulatedGuard {
    pub fn copy_files(&self) -> Self {
        Self { files: self.files.clone(), written_holders: Some(Mutex::default()) }
    }

    pub fn is_copy(&self) -> bool {
        self.written_holders.is_some()
    }
}

impl RollbackGuard for SimulatedGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        let is_copied = self.written_holders.as_ref().is_some_and(|written| !written.lock().contains(&holder));
        if is_copied { Ok(None) } else { self.files.load_state(holder, directory) }
    }

    fn inspect_state(&self, holder: HolderId) -> io::Result<Option<GuardState>> {
        self.files.load_state(holder, None)
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        self.files.store_state(holder, directory, state)?;
        self.written_holders.iter().for_each(|written| _ = written.lock().insert(holder));
        Ok(())
    }

    fn append_submission(&self, holder: HolderId, entry: &[u8]) -> io::Result<()> {
        self.files.append_submission(holder, entry)
    }

    fn load_submissions(&self, holder: HolderId) -> io::Result<Vec<Vec<u8>>> {
        self.files.load_submissions(holder)
    }

    fn retain_submissions(&self, holder: HolderId, is_kept: &dyn Fn(&[u8]) -> bool) -> io::Result<()> {
        self.files.retain_submissions(holder, is_kept)
    }
}

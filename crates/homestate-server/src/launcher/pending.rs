//! What an unfinished command has chosen, such as a new token or id, so that running it again chooses the same.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};

use super::ClusterDirectory;

/// Holds the lock of its file. Dropping it keeps the file for the next run.
pub struct PendingOperation {
    path: PathBuf,
    file: File,
}

impl ClusterDirectory {
    /// Fails while another process runs the operation `name`.
    pub fn begin_operation(&self, name: &str) -> Result<PendingOperation> {
        let path = self.get_path().join(format!("{name}.pending"));
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        // A file without links belongs to a run that finished between the open and the lock.
        ensure!(file.try_lock().is_ok() && file.metadata()?.nlink() > 0, "another `{name}` is running");
        Ok(PendingOperation { path, file })
    }
}

impl PendingOperation {
    /// Returns the value of an earlier run, or else stores the result of `choose` durably. An incomplete value was
    /// never used, so it is replaced.
    pub async fn get_or_choose<T: Serialize + DeserializeOwned>(
        &mut self,
        choose: impl AsyncFnOnce() -> Result<T>,
    ) -> Result<T> {
        let mut stored = Vec::new();
        self.file.read_to_end(&mut stored)?;
        if let Ok(value) = serde_json::from_slice(&stored) {
            return Ok(value);
        }
        let value = choose().await?;
        self.file.set_len(0)?;
        self.file.write_all_at(&serde_json::to_vec(&value)?, 0)?;
        self.file.sync_all()?;
        File::open(self.path.parent().expect("the file is in the cluster directory"))?.sync_all()?;
        Ok(value)
    }

    pub fn finish(self) -> Result<()> {
        fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

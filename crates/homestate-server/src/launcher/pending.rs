//! What an unfinished command has chosen, such as a new token or id, so that running it again chooses the same.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::ClusterDirectory;
use crate::credentials::TokenHash;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredSecret<T> {
    /// With the hash of the secret that it replaces.
    Successor(TokenHash, T),
    /// As release 0.2.0 stored it.
    Legacy(T),
}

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
        if let Some(value) = self.read_value()? {
            return Ok(value);
        }
        let value = choose().await?;
        self.write_value(&value).map(|()| value)
    }

    /// Returns the secret that an earlier run chose to replace `current`, or else stores the result of `generate`.
    /// A secret that was chosen to replace another one may have been in use since, so it is discarded.
    pub fn get_or_generate_successor<T: Serialize + DeserializeOwned>(
        &mut self,
        current: &T,
        generate: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let compute_hash = |secret: &T| serde_json::to_vec(secret).map(|bytes| TokenHash::compute(&bytes));
        let current_hash = compute_hash(current)?;
        let successor = match self.read_value()? {
            Some(StoredSecret::Successor(predecessor_hash, successor)) if predecessor_hash == current_hash => {
                return Ok(successor);
            }
            Some(StoredSecret::Legacy(successor)) if compute_hash(&successor)? != current_hash => return Ok(successor),
            _ => generate()?,
        };
        self.write_value(&StoredSecret::Successor(current_hash, &successor)).map(|()| successor)
    }

    fn read_value<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let mut stored = Vec::new();
        self.file.read_to_end(&mut stored)?;
        Ok(serde_json::from_slice(&stored).ok())
    }

    fn write_value(&self, value: &impl Serialize) -> Result<()> {
        self.file.set_len(0)?;
        self.file.write_all_at(&serde_json::to_vec(value)?, 0)?;
        self.file.sync_all()?;
        Ok(File::open(self.path.parent().expect("the file is in the cluster directory"))?.sync_all()?)
    }

    pub fn finish(self) -> Result<()> {
        fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

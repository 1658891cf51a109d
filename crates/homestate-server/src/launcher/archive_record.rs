//! The cluster directory's record of the last archive that a command started or used. It outlives the nodes' disks.

use std::path::Path;

use anyhow::Result;

use super::ClusterDirectory;
use crate::{admin::ArchiveRecord, credentials, files};

const ARCHIVE_RECORD_FILE: &str = "archive.json";

impl ClusterDirectory {
    pub fn read_archive_record(&self) -> Result<Option<ArchiveRecord>> {
        let path = self.get_path().join(ARCHIVE_RECORD_FILE);
        if path.try_exists()? { credentials::read_json(&path) } else { Ok(None) }
    }

    pub fn write_archive_record(&self, record: &ArchiveRecord) -> Result<()> {
        if self.read_archive_record().is_ok_and(|stored| stored.as_ref() == Some(record)) {
            return Ok(());
        }
        write_record(self.get_path(), record)
    }

    pub(super) fn remove_archive_record(&self) -> Result<()> {
        let path = self.get_path().join(ARCHIVE_RECORD_FILE);
        if path.try_exists()? {
            std::fs::remove_file(path)?;
        }
        Ok(())
    }

    /// Copies the record, if there is one, to the cluster directory that is about to be created at `path`.
    pub(super) fn copy_archive_record(&self, path: &Path) -> Result<()> {
        self.read_archive_record()?.map_or(Ok(()), |record| write_record(path, &record))
    }
}

pub(super) fn write_record(directory: &Path, record: &ArchiveRecord) -> Result<()> {
    files::write_private_file(&directory.join(ARCHIVE_RECORD_FILE), serde_json::to_vec(record)?)
}

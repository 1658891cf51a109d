//! The lineage of a cluster directory. Its id is the prefix of the service token, so no copy has one without the other.

use std::fs;

use anyhow::{Context, Result};

use super::ClusterDirectory;
use crate::{
    admin::NewLineage,
    credentials::{self, Api, SERVICE_TOKEN_FILE, TokenHash},
    files,
};

/// Followed by the id as 16 hexadecimal digits, and `-`. The token of a first lineage has no prefix.
const LINEAGE_PREFIX: &str = "lineage-";
const DRILL_TOKEN_FILE: &str = "drill.token";

fn parse_lineage_id(token: &str) -> Option<u64> {
    u64::from_str_radix(token.strip_prefix(LINEAGE_PREFIX)?.split_once('-')?.0, 16).ok()
}

pub(super) fn generate_lineage_token(lineage_id: u64) -> String {
    format!("{LINEAGE_PREFIX}{lineage_id:016x}-{}", credentials::generate_token())
}

/// Returns a new token of the same lineage as `current`.
pub(super) fn generate_successor_token(current: &str) -> String {
    parse_lineage_id(current).map_or_else(credentials::generate_token, generate_lineage_token)
}

/// A new lineage whose token is in a temporary file, which is removed unless [`Self::commit`] is called.
pub struct PendingLineage<'a> {
    directory: &'a ClusterDirectory,
    temporary_file: String,
    pub lineage: NewLineage,
}

impl ClusterDirectory {
    /// Returns `None` for the first lineage, and for a directory without a service token.
    pub fn read_lineage_id(&self) -> Option<u64> {
        parse_lineage_id(&self.read_service_token().ok()?)
    }

    /// It fails before the cluster has changed if the directory cannot store the token.
    pub fn draw_lineage(&self) -> Result<PendingLineage<'_>> {
        let id = rand::random();
        let (token, temporary_file) = (generate_lineage_token(id), format!("lineage-{id:016x}.pending"));
        files::write_private_file(&self.get_path().join(&temporary_file), &token)?;
        let lineage = NewLineage { id, service_token_hash: TokenHash::compute(token.as_bytes()) };
        Ok(PendingLineage { directory: self, temporary_file, lineage })
    }
}

impl PendingLineage<'_> {
    /// Call it once the cluster has begun the lineage. Returns the name of the token's file. A drill leaves the
    /// directory's own lineage as it is.
    pub fn commit(&self, is_drill: bool) -> Result<&'static str> {
        let (path, file) = (self.directory.get_path(), if is_drill { DRILL_TOKEN_FILE } else { SERVICE_TOKEN_FILE });
        let write = || {
            files::write_private_file(&path.join(file), files::read_text(&path.join(&self.temporary_file))?)?;
            if is_drill {
                return Ok(());
            }
            let hashes = [self.lineage.service_token_hash.clone()];
            for directory in self.directory.list_credentials_directories() {
                credentials::save_token_hashes(&directory, Api::Service, &hashes)?;
            }
            self.directory.remove_archive_record()
        };
        write()
            .context("the cluster has a new service token that this directory lacks; repeat the command")
            .map(|()| file)
    }
}

impl Drop for PendingLineage<'_> {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.directory.get_path().join(&self.temporary_file));
    }
}

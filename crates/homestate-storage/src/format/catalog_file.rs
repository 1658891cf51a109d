//! The catalog's file: a header, and one frame of [`ShardUpdate`]s for each checkpoint. The first frame has everything.
//!
//! ```text
//! header = magic | version | committed length u64 | crc32 of that length
//! frame  = length u32 | crc32 | postcard
//! ```
//!
//! A checkpoint syncs its frame and then the header, which is within one sector. So a torn frame is beyond the committed
//! length, and any fault before it is damage.

use std::{io::ErrorKind, path::Path};

use homestate_fs::{Location, OpenMode};
use serde::de::DeserializeOwned;

use super::{
    append_serialized,
    catalog::{Catalog, HouseholdEntry, ShardUpdate},
    decode_document, encode_versioned_header, strip_versioned_header,
};
use crate::{Result, StorageError, error::PathContext};

pub const CATALOG_FILE_NAME: &str = "catalog";
const CATALOG_VERSION: u32 = 3;
const HEADER_BYTES: usize = 20;
const FRAME_PREFIX_BYTES: usize = 8;
/// The file is rewritten once it has grown by its first length and this much.
const SLACK_BYTES: u64 = 16 << 10;

/// A file that this process has written.
pub struct CatalogFile {
    length: u64,
    first_length: u64,
}

impl CatalogFile {
    /// Replaces the catalog atomically and durably. `updates` have every shard and household.
    pub fn create(directory: &Location, updates: &[ShardUpdate]) -> Result<Self> {
        let (path, frame) = (directory.join(CATALOG_FILE_NAME), encode_frame(updates));
        let (temporary_path, length) = (directory.join("catalog.new"), (HEADER_BYTES + frame.len()) as u64);
        let replace = || {
            temporary_path.write_file(&[encode_header(CATALOG_VERSION, length), frame].concat())?.sync_data()?;
            temporary_path.rename_file(&path)?;
            directory.sync_directory()
        };
        replace().with_path(&path).map(|()| Self { length, first_length: length })
    }

    /// Also returns true if the file has been removed or truncated.
    pub fn is_rewrite_due(&self, directory: &Location) -> bool {
        let stored_length =
            directory.join(CATALOG_FILE_NAME).open_file(OpenMode::Read).and_then(|file| file.get_length());
        self.length > 2 * self.first_length + SLACK_BYTES || stored_length.ok() != Some(self.length)
    }

    /// Adds `updates` atomically and durably. After an error, only [`Self::create`] may follow.
    pub fn append_updates(self, directory: &Location, updates: &[ShardUpdate]) -> Result<Self> {
        let (path, frame) = (directory.join(CATALOG_FILE_NAME), encode_frame(updates));
        let length = self.length + frame.len() as u64;
        let append = || {
            let file = path.open_file(OpenMode::Write)?;
            file.write_all_at(&frame, self.length)?;
            file.sync_data()?;
            file.write_all_at(&encode_header(CATALOG_VERSION, length), 0)?;
            file.sync_data()
        };
        append().with_path(&path).map(|()| Self { length, ..self })
    }
}

fn encode_header(version: u32, length: u64) -> Vec<u8> {
    let length = length.to_le_bytes();
    [&encode_versioned_header(version)[..], &length, &crc32fast::hash(&length).to_le_bytes()].concat()
}

fn encode_frame(updates: &[ShardUpdate]) -> Vec<u8> {
    let mut bytes = vec![0; FRAME_PREFIX_BYTES];
    append_serialized(&mut bytes, &updates);
    let (prefix, body) = bytes.split_at_mut(FRAME_PREFIX_BYTES);
    prefix.copy_from_slice([body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes).as_flattened());
    bytes
}

/// Returns the verified bodies of the committed frames.
fn split_frames<'a>(version: u32, path: &Path, bytes: &'a [u8]) -> Result<Vec<&'a [u8]>> {
    let after_version = strip_versioned_header(version, path, bytes)?;
    let split = || {
        let length = u64::from_le_bytes(*after_version.first_chunk()?);
        let mut remaining =
            bytes.get(..usize::try_from(length).ok()?)?.strip_prefix(&encode_header(version, length)[..])?;
        let mut bodies = Vec::new();
        while !remaining.is_empty() {
            let prefix = remaining.split_off(..FRAME_PREFIX_BYTES)?.as_chunks().0;
            let body = remaining.split_off(..u32::from_le_bytes(prefix[0]) as usize)?;
            bodies.push((crc32fast::hash(body) == u32::from_le_bytes(prefix[1])).then_some(body)?);
        }
        Some(bodies)
    };
    split().ok_or_else(|| StorageError::build_corrupt(path, "it is truncated, or a checksum does not match"))
}

/// Fails unless the file is intact and has the current version. No checkpoint may run meanwhile.
pub fn verify_catalog(directory: &Location) -> Result<()> {
    let path = directory.join(CATALOG_FILE_NAME);
    split_frames(CATALOG_VERSION, &path, &path.read_file_uncached().with_path(&path)?).map(drop)
}

/// Reads the catalog and makes it durable, because the Raft log is truncated to it.
pub fn recover_catalog(directory: &Location) -> Result<Option<Catalog>> {
    let path = directory.join(CATALOG_FILE_NAME);
    let bytes = match path.read_file() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.with_path(&path)?,
    };
    let mut catalog = Catalog::new();
    let version = match split_frames(CATALOG_VERSION, &path, &bytes) {
        Err(StorageError::UnsupportedVersion { version: 1, .. }) => {
            for (shard, applied_index, households) in
                decode_document::<Vec<(_, _, Vec<HouseholdEntry>)>>(&path, &bytes)?
            {
                ShardUpdate::<()> { shard, applied_index, households, ..ShardUpdate::default() }.apply_to(&mut catalog);
            }
            1
        }
        Err(StorageError::UnsupportedVersion { version: 2, .. }) => {
            for body in split_frames(2, &path, &bytes)? {
                decode_updates::<()>(&path, body)?.into_iter().for_each(|update| _ = update.apply_to(&mut catalog));
            }
            2
        }
        bodies => {
            for body in bodies? {
                for update in decode_updates(&path, body)? {
                    if let (entry, Some(outbox_index)) = update.apply_to(&mut catalog) {
                        entry.outbox_index = outbox_index;
                    }
                }
            }
            CATALOG_VERSION
        }
    };
    if version < 3 {
        catalog
            .values_mut()
            .for_each(|entry| entry.outbox_index = entry.households.keys().map(|id| (*id, 0)).collect());
    }
    if version > 1 {
        // The last process may have ended before the header's sync, or that sync may have dropped the page.
        let file = path.open_file(OpenMode::Write).with_path(&path)?;
        file.write_all_at(&bytes[..HEADER_BYTES], 0).and_then(|()| file.sync_data()).with_path(&path)?;
    }
    directory.sync_directory().with_path(directory).map(|()| Some(catalog))
}

fn decode_updates<Index: DeserializeOwned>(path: &Path, body: &[u8]) -> Result<Vec<ShardUpdate<Index>>> {
    postcard::from_bytes(body).map_err(|error| StorageError::build_corrupt(path, error))
}

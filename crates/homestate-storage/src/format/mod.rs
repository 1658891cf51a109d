//! The bytes on disk. Every file starts with a magic number and the format version, and every
//! byte after that is covered by a CRC-32.

pub mod catalog;
pub mod catalog_file;
pub mod compression;
pub mod file;
pub mod frame;
pub mod frame_reader;
pub mod key_filter;
pub mod lazy_record;
pub mod manifest;
pub mod summary;
pub mod table;
pub mod tombstone_ages;

use std::path::Path;

use serde::{Serialize, de::DeserializeOwned};

use crate::{Result, StorageError};

pub const FORMAT_VERSION: u32 = 1;
pub const FILE_HEADER_BYTES: u64 = 8;
const MAGIC: [u8; 4] = *b"HSST";

pub fn encode_file_header() -> Vec<u8> {
    encode_versioned_header(FORMAT_VERSION)
}

fn encode_versioned_header(version: u32) -> Vec<u8> {
    [MAGIC, version.to_le_bytes()].concat()
}

/// Checks the file header and returns the bytes after it.
pub fn strip_file_header<'a>(path: &Path, bytes: &'a [u8]) -> Result<&'a [u8]> {
    strip_versioned_header(FORMAT_VERSION, path, bytes)
}

fn strip_versioned_header<'a>(expected_version: u32, path: &Path, bytes: &'a [u8]) -> Result<&'a [u8]> {
    let (version, body) = bytes
        .strip_prefix(&MAGIC)
        .and_then(<[u8]>::split_first_chunk)
        .ok_or_else(|| StorageError::build_corrupt(path, "the magic number is missing"))?;
    match u32::from_le_bytes(*version) {
        version if version == expected_version => Ok(body),
        version => Err(StorageError::UnsupportedVersion { path: path.to_owned(), version }),
    }
}

pub fn append_serialized(output: &mut Vec<u8>, value: &impl Serialize) {
    homestate_core::encoding::append_document(output, value).expect("serializing into a vector cannot fail");
}

/// Encodes a whole file that holds one value.
pub fn encode_document(value: &impl Serialize) -> Vec<u8> {
    encode_versioned_document(FORMAT_VERSION, value)
}

/// As [`encode_document`], for a type whose format has a version of its own.
pub fn encode_versioned_document(version: u32, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode_versioned_header(version);
    append_serialized(&mut bytes, value);
    bytes.extend(crc32fast::hash(&bytes[FILE_HEADER_BYTES as usize..]).to_le_bytes());
    bytes
}

/// Decodes the output of [`encode_document`]. `path` only names it in an error.
pub fn decode_document<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T> {
    decode_versioned_document(FORMAT_VERSION, path, bytes)
}

/// Fails with [`StorageError::UnsupportedVersion`] if `bytes` have a version other than `version`.
pub fn decode_versioned_document<T: DeserializeOwned>(version: u32, path: &Path, bytes: &[u8]) -> Result<T> {
    let (body, _) = strip_versioned_header(version, path, bytes)?
        .split_last_chunk()
        .filter(|(body, checksum)| crc32fast::hash(body) == u32::from_le_bytes(**checksum))
        .ok_or_else(|| StorageError::build_corrupt(path, "the checksum does not match"))?;
    postcard::from_bytes(body).map_err(|error| StorageError::build_corrupt(path, error))
}

//! Stores the reads of large watches as compressed chunks, which watches with the same reads share.
//!
//! A chunk ends where the content says so, not at a fixed offset, so a further or changed read changes only the chunk
//! around it. An assistant attaches nearly the same reads to each of its actions.

use homestate_core::{Error, token::ReadSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{Result, StoreTransaction};

/// Followed by the [`ChunkId`], and by `/count` for the number of references.
pub(super) const CHUNK_PREFIX: &str = "action/watch-reads/";
/// The compressed size of all chunks. It is absent if there is none.
const TOTAL_BYTES_DOCUMENT: &str = "action/watch-reads/total-bytes";
const MIN_CHUNK_BYTES: usize = 2 << 10;
const MAX_CHUNK_BYTES: usize = 32 << 10;
/// A chunk ends after a window whose hash is a multiple of this.
const BOUNDARY_MODULUS: u64 = 4 << 10;
const WINDOW_BYTES: usize = 32;
const COMPRESSION_LEVEL: i32 = 1;

/// The hash of the uncompressed content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ChunkId([u8; 16]);

impl ChunkId {
    /// Returns the names of the content and of the reference count.
    fn build_names(self) -> (String, String) {
        let name = format!("{CHUNK_PREFIX}{:032x}", u128::from_le_bytes(self.0));
        (name.clone(), name + "/count")
    }
}

fn find_chunk_length(bytes: &[u8]) -> usize {
    let max_length = bytes.len().min(MAX_CHUNK_BYTES);
    let is_boundary = |end: &usize| xxh3_64(&bytes[end - WINDOW_BYTES..*end]).is_multiple_of(BOUNDARY_MODULUS);
    (MIN_CHUNK_BYTES..max_length).find(is_boundary).unwrap_or(max_length)
}

/// Adds a reference to each chunk of `reads`, and returns the chunks in order.
pub(super) fn store_reads(transaction: &StoreTransaction<'_>, reads: &ReadSet) -> Result<Vec<ChunkId>> {
    let (bytes, mut ids) = (postcard::to_stdvec(reads)?, Vec::new());
    let (mut remainder, mut total_bytes) = (&bytes[..], read_total_bytes(transaction)?);
    while !remainder.is_empty() {
        let chunk;
        (chunk, remainder) = remainder.split_at(find_chunk_length(remainder));
        let id = ChunkId(xxh3_128(chunk).to_le_bytes());
        let (name, count_name) = id.build_names();
        let reference_count = transaction.read_document::<u64>(&count_name)?.unwrap_or(0);
        if reference_count == 0 {
            let frame = zstd::bulk::compress(chunk, COMPRESSION_LEVEL).map_err(convert_error)?;
            total_bytes += frame.len() as u64;
            transaction.write_document(&name, &frame)?;
        }
        transaction.write_document(&count_name, &(reference_count + 1))?;
        ids.push(id);
    }
    write_total_bytes(transaction, total_bytes).map(|()| ids)
}

pub(super) fn read_total_bytes(transaction: &StoreTransaction<'_>) -> Result<u64> {
    Ok(transaction.read_document(TOTAL_BYTES_DOCUMENT)?.unwrap_or(0))
}

fn write_total_bytes(transaction: &StoreTransaction<'_>, total_bytes: u64) -> Result<()> {
    match total_bytes {
        0 => transaction.delete_document(TOTAL_BYTES_DOCUMENT),
        _ => transaction.write_document(TOTAL_BYTES_DOCUMENT, &total_bytes),
    }
}

/// Returns `None` if damage has destroyed a chunk.
pub(super) fn load_reads(transaction: &StoreTransaction<'_>, ids: &[ChunkId]) -> Result<Option<ReadSet>> {
    let (mut bytes, mut decompressor) = (Vec::new(), zstd::bulk::Decompressor::new().map_err(convert_error)?);
    for id in ids {
        let Some(frame) = transaction.read_document::<Vec<u8>>(&id.build_names().0)? else { return Ok(None) };
        bytes.extend(decompressor.decompress(&frame, MAX_CHUNK_BYTES).map_err(convert_error)?);
    }
    Ok(Some(postcard::from_bytes(&bytes)?))
}

/// Removes a reference to each of `ids`, and deletes the chunks that have no other.
pub(super) fn release_reads(transaction: &StoreTransaction<'_>, ids: &[ChunkId]) -> Result<()> {
    let mut total_bytes = read_total_bytes(transaction)?;
    for (name, count_name) in ids.iter().map(|id| id.build_names()) {
        match transaction.read_document::<u64>(&count_name)? {
            Some(reference_count @ 2..) => transaction.write_document(&count_name, &(reference_count - 1))?,
            _ => {
                let frame = transaction.read_document::<Vec<u8>>(&name)?.unwrap_or_default();
                total_bytes = total_bytes.saturating_sub(frame.len() as u64);
                [name, count_name].iter().try_for_each(|name| transaction.delete_document(name))?;
            }
        }
    }
    write_total_bytes(transaction, total_bytes)
}

fn convert_error(error: std::io::Error) -> Error {
    Error::Storage(format!("zstd failed on a chunk of watched reads: {error}"))
}

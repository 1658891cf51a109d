//! Reads and writes the files of one household directory.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use homestate_fs::{AlignedBuffer, File, Location, MIN_DIRECT_BYTES, OpenMode, PAGE_BYTES};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    compression::{Compression, decode_stored},
    encode_file_header,
    table::TableIndex,
};
use crate::{
    Result, StorageError,
    blocking::{RunBlocking, call_blocking, read_exact, run_directly},
    error::PathContext,
};

const MAX_OPEN_FILES_PER_HOUSEHOLD: usize = 16;
const WRITE_BUFFER_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileKind {
    Log,
    Index,
    Manifest,
}

/// Random, so that a file left by a crash never has the name of a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileId {
    kind: FileKind,
    #[serde(with = "postcard::fixint::le")]
    number: u64,
}

impl FileId {
    pub fn generate(directory: &Location, kind: FileKind) -> Self {
        Self { kind, number: directory.get_file_system().generate_id() }
    }

    pub fn get_path(self, directory: &Location) -> Location {
        let extension = match self.kind {
            FileKind::Log => "log",
            FileKind::Index => "index",
            FileKind::Manifest => "manifest",
        };
        directory.join(format!("{:016x}.{extension}", self.number))
    }
}

/// A file and the length of its valid prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileExtent {
    pub id: FileId,
    pub length: u64,
}

/// A checksummed range of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub offset: u64,
    pub length: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

/// Writes a new file from start to end, within half of the free disk space. The caller syncs it.
pub struct FileWriter {
    max_length: u64,
    extent: FileExtent,
    path: Location,
    file: File,
    /// The end of `extent`, not yet written.
    buffer: AlignedBuffer,
}

impl FileWriter {
    pub fn create(directory: &Location, kind: FileKind) -> Result<Self> {
        let id = FileId::generate(directory, kind);
        let path = id.get_path(directory);
        let max_length =
            directory.get_file_system().read_disk_space(directory).with_path(directory)?.available_bytes / 2;
        let file = path.open_file(OpenMode::CreateNew).with_path(&path)?;
        let mut writer =
            Self { max_length, extent: FileExtent { id, length: 0 }, path, file, buffer: AlignedBuffer::default() };
        writer.write_bytes(&encode_file_header())?;
        Ok(writer)
    }

    /// Lets the file exceed half of the free space, up to seven eighths, if it frees at least its own length in `freed_bytes`.
    pub fn extend_limit(&mut self, freed_bytes: u64) {
        self.max_length = freed_bytes.clamp(self.max_length, self.max_length / 4 * 7 + self.max_length % 4);
    }

    pub fn get_extent(&self) -> FileExtent {
        self.extent
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.extent.length += bytes.len() as u64;
        if self.extent.length > self.max_length {
            return Err(StorageError::NoSpace { required_bytes: self.extent.length, usable_bytes: self.max_length });
        }
        self.buffer.append(|buffer| buffer.extend_from_slice(bytes));
        match self.buffer.len() {
            length @ WRITE_BUFFER_BYTES.. => self.write_prefix(length - length % PAGE_BYTES),
            _ => Ok(()),
        }
    }

    pub fn write_block(&mut self, bytes: &[u8], compression: Compression) -> Result<Block> {
        if bytes.is_empty() {
            return Ok(Block::default());
        }
        let mut stored = Vec::with_capacity(bytes.len() + 1);
        compression.encode(&mut stored, |output| output.extend_from_slice(bytes));
        let block =
            Block { offset: self.extent.length, length: stored.len() as u32, checksum: crc32fast::hash(&stored) };
        self.write_bytes(&stored)?;
        Ok(block)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.write_prefix(self.buffer.len())
    }

    fn write_prefix(&mut self, length: usize) -> Result<()> {
        let (bytes, offset) = (&self.buffer[..length], self.extent.length - self.buffer.len() as u64);
        // An index is read in small blocks, through the page cache.
        let result = match self.extent.id.kind {
            FileKind::Log => self.file.write_uncached(bytes, offset),
            FileKind::Index | FileKind::Manifest => self.file.write_all_at(bytes, offset),
        };
        result.with_path(&self.path)?;
        self.buffer.remove_prefix(length);
        Ok(())
    }

    pub fn finish(mut self) -> Result<FileExtent> {
        self.flush()?;
        Ok(self.extent)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageCaching {
    /// Large reads of a log bypass the page cache.
    BySize,
    /// For a scrub: the page cache may still have what the disk has lost.
    Never,
    /// For a transfer, which reads the same bytes twice or has just written them.
    Always,
}

/// The open descriptors and cached index blocks of one household.
pub struct FileSet {
    pub run_blocking: RunBlocking,
    pub page_caching: PageCaching,
    directory: Location,
    descriptors: FxHashMap<FileId, File>,
    blocks: FxHashMap<(FileId, u64), Bytes>,
    tables: FxHashMap<(FileId, u64), Arc<TableIndex>>,
    /// The bytes read since [`Self::clear_cache`]: an upper bound on what any cache holds of them.
    read_bytes: usize,
}

impl FileSet {
    pub fn new(directory: Location) -> Self {
        let (descriptors, blocks, tables) = Default::default();
        Self {
            run_blocking: run_directly,
            page_caching: PageCaching::BySize,
            directory,
            descriptors,
            blocks,
            tables,
            read_bytes: 0,
        }
    }

    pub fn get_directory(&self) -> &Location {
        &self.directory
    }

    pub fn get_descriptor_count(&self) -> usize {
        self.descriptors.len()
    }

    pub fn get_read_bytes(&self) -> usize {
        self.read_bytes
    }

    /// A deleted file keeps its disk space while it is open.
    pub fn close_descriptors(&mut self) {
        self.descriptors.clear();
    }

    pub fn clear_cache(&mut self) {
        (self.blocks, self.tables, self.read_bytes) = Default::default();
    }

    pub fn build_corrupt(&self, file: FileId, cause: impl std::fmt::Display) -> StorageError {
        StorageError::build_corrupt(&file.get_path(&self.directory), cause)
    }

    fn open_descriptor(&mut self, file: FileId) -> Result<&File> {
        if !self.descriptors.contains_key(&file) {
            if self.descriptors.len() >= MAX_OPEN_FILES_PER_HOUSEHOLD {
                self.descriptors.clear();
            }
            let path = file.get_path(&self.directory);
            let descriptor = call_blocking(self.run_blocking, || path.open_file(OpenMode::Read));
            let descriptor = descriptor.with_committed_path(&path)?;
            // The kernel would take a pass over the headers for a pass over the values between them.
            if file.kind == FileKind::Log {
                descriptor.disable_read_ahead();
            }
            self.descriptors.insert(file, descriptor);
        }
        Ok(&self.descriptors[&file])
    }

    /// Starts to read `ranges` at once, except for those that [`Self::read_bytes`] reads without the page cache.
    pub fn prefetch_ranges(&mut self, ranges: &[(FileId, Range<u64>)]) -> Result<()> {
        if ranges.len() < 2 {
            return Ok(());
        }
        call_blocking(self.run_blocking, || {
            let mut cached = ranges.iter().filter(|(_, range)| range.end - range.start < MIN_DIRECT_BYTES as u64);
            cached.try_for_each(|(file, range)| {
                self.open_descriptor(*file).map(|file| file.prefetch_range(range.clone()))
            })
        })
    }

    /// Starts to read `range`, which may have any length, into the page cache.
    pub fn read_ahead(&mut self, file: FileId, range: Range<u64>) -> Result<()> {
        call_blocking(self.run_blocking, || self.open_descriptor(file).map(|file| file.prefetch_range(range)))
    }

    pub fn read_bytes(&mut self, file: FileId, offset: u64, length: usize) -> Result<Bytes> {
        if length == 0 {
            return Ok(Bytes::new());
        }
        self.read_bytes += length;
        let is_uncached = match self.page_caching {
            PageCaching::BySize => file.kind == FileKind::Log && length >= MIN_DIRECT_BYTES,
            page_caching => page_caching == PageCaching::Never,
        };
        let (run_blocking, descriptor) = (self.run_blocking, self.open_descriptor(file)?);
        let result = match is_uncached {
            true => call_blocking(run_blocking, || descriptor.read_uncached(offset, length)),
            false => read_exact(descriptor, offset, length, run_blocking).map(Bytes::from),
        };
        result.or_else(|error| Err(error).with_committed_path(&file.get_path(&self.directory)))
    }

    pub fn verify_block(&self, file: FileId, block: Block, bytes: &[u8]) -> Result<()> {
        if crc32fast::hash(bytes) != block.checksum {
            return Err(self.build_corrupt(file, format_args!("checksum mismatch at offset {}", block.offset)));
        }
        Ok(())
    }

    pub fn read_block(&mut self, file: FileId, block: Block) -> Result<Bytes> {
        let bytes = self.read_bytes(file, block.offset, block.length as usize)?;
        self.decode_block(file, block, &bytes)
    }

    /// Verifies and decompresses the stored bytes of `block`.
    pub fn decode_block(&mut self, file: FileId, block: Block, stored: &Bytes) -> Result<Bytes> {
        self.verify_block(file, block, stored)?;
        let bytes = decode_stored(stored).ok_or_else(|| self.build_corrupt(file, "a block does not decompress"))?;
        self.read_bytes += bytes.len().saturating_sub(stored.len());
        Ok(bytes)
    }

    pub fn read_cached_block(&mut self, file: FileId, block: Block) -> Result<Bytes> {
        if let Some(bytes) = self.blocks.get(&(file, block.offset)) {
            return Ok(bytes.clone());
        }
        let bytes = self.read_block(file, block)?;
        self.blocks.insert((file, block.offset), bytes.clone());
        Ok(bytes)
    }

    pub fn read_table_index(&mut self, file: FileId, root: Block) -> Result<Arc<TableIndex>> {
        if let Some(index) = self.tables.get(&(file, root.offset)) {
            return Ok(index.clone());
        }
        let index = TableIndex::decode(self.read_block(file, root)?);
        let index = Arc::new(index.ok_or_else(|| self.build_corrupt(file, "a table index does not decode"))?);
        self.tables.insert((file, root.offset), index.clone());
        Ok(index)
    }
}

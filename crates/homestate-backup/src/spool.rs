//! Where a replay keeps a shard's part of the archive, which may exceed both the memory and the disk.
//!
//! A temporary file takes what fits a share of the free space. The rest is read from its segment again.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, path::Path, sync::Arc};

use bytes::Bytes;
use homestate_core::record::Record;
use homestate_fs::{FileSystem, SystemFileSystem};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    BackupError, Repository, Result,
    layout::{DataObject, HouseholdState, StreamId, locate_segments},
    repository::{decode_object, encode_object, run_blocking},
    segment::{IncrementEnd, Piece, Segment},
};

/// The file takes at most the free space divided by this, which leaves room for other replays and the restored logs.
const FREE_SPACE_DIVISOR: u64 = 8;

#[derive(Debug)]
pub(crate) struct Spool {
    /// `None` if it could not be created or written.
    file: Option<Arc<File>>,
    length: u64,
    max_length: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PieceAddress {
    pub stream: StreamId,
    pub sequence: u64,
    pub section_index: usize,
    pub piece_index: usize,
}

#[derive(Clone, Debug)]
pub(crate) enum Source {
    /// A range of a pack.
    Blob(Arc<DataObject>, Range<u64>),
    /// The bytes of such a range.
    Document(Arc<DataObject>, Bytes),
    Spool {
        file: Arc<File>,
        offset: u64,
        byte_count: usize,
    },
    Piece(PieceAddress),
    State(Arc<HouseholdState>),
}

impl Spool {
    pub fn create(directory: &Path) -> Self {
        let free_bytes =
            SystemFileSystem::default().read_disk_space(directory).map_or(0, |space| space.available_bytes);
        let file = tempfile::tempfile_in(directory).ok().map(Arc::new);
        Self { file, length: 0, max_length: free_bytes / FREE_SPACE_DIVISOR }
    }

    /// `value` is the records or the state of the piece at `address`.
    pub fn store_value(&mut self, value: &impl Serialize, address: PieceAddress) -> Source {
        let Some(file) = self.file.clone() else { return Source::Piece(address) };
        let (bytes, offset) = (encode_object(value), self.length);
        if offset + bytes.len() as u64 > self.max_length {
            return Source::Piece(address);
        }
        if let Err(error) = file.write_all_at(&bytes, offset) {
            tracing::warn!(%error, "continuing a replay without its temporary file");
            self.file = None;
            return Source::Piece(address);
        }
        self.length += bytes.len() as u64;
        Source::Spool { file, offset, byte_count: bytes.len() }
    }
}

impl Source {
    pub async fn load_records(self, repository: &Repository) -> Result<Vec<Record>> {
        self.load_value(repository, |piece| Some(piece.records)).await
    }

    pub async fn load_state(self, repository: &Repository) -> Result<HouseholdState> {
        if let Self::State(state) = self {
            return Ok(Arc::unwrap_or_clone(state));
        }
        let select_state = |piece: Piece| match piece.end {
            Some(IncrementEnd::Compacted(state)) => Some(state),
            _ => None,
        };
        self.load_value(repository, select_state).await
    }

    async fn load_value<T: DeserializeOwned + Send + 'static>(
        self,
        repository: &Repository,
        select_value: fn(Piece) -> Option<T>,
    ) -> Result<T> {
        match self {
            Self::State(_) => unreachable!("a part's records are never a state"),
            Self::Blob(object, range) => decode_object(&object.name, &repository.read_range(&object, range).await?),
            Self::Document(object, bytes) => decode_object(&object.name, &bytes),
            Self::Spool { file, offset, byte_count } => {
                run_blocking(move || {
                    let mut bytes = vec![0; byte_count];
                    file.read_exact_at(&mut bytes, offset)?;
                    decode_object("the temporary file", &bytes)
                })
                .await
            }
            Self::Piece(PieceAddress { stream, sequence, section_index, piece_index }) => {
                let name = locate_segments(stream).build_name([sequence]);
                let section = match repository.read_object(&name).await? {
                    Segment::Sections(sections) => sections.into_iter().nth(section_index),
                    Segment::Fence => None,
                };
                let value =
                    section.and_then(|section| section.pieces.into_iter().nth(piece_index)).and_then(select_value);
                value.ok_or_else(|| BackupError::build_damaged(&name, "it changed during the replay"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_stays_within_its_limit() {
        let directory = tempfile::tempdir().unwrap();
        let mut spool = Spool { max_length: 2_500, ..Spool::create(directory.path()) };
        let address = PieceAddress { stream: 1, sequence: 2, section_index: 3, piece_index: 4 };
        let is_spooled = [1_000, 1_000, 1_000, 10]
            .map(|length| matches!(spool.store_value(&vec![7_u8; length], address), Source::Spool { .. }));
        assert_eq!(is_spooled, [true, true, false, true]);
        assert!(spool.file.unwrap().metadata().unwrap().len() <= 2_500);
    }
}

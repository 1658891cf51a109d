//! The key index and the actor table: a small log-structured merge tree per household.
//!
//! An entry holds all live versions of its key at the run's last position, so the newest run that
//! has a key answers alone, and no lookup depends on a superseded write still being in a segment.

pub mod actors;
pub mod dictionary;
pub mod versions;

use roaring::RoaringTreemap;
use smallvec::SmallVec;

use self::{
    dictionary::DictionaryReader,
    versions::{Versions, decode_versions},
};
use crate::{
    Result,
    format::{
        file::{FileId, FileSet},
        manifest::{Run, TableKind},
        table::{BlockCaching, TableCursor},
    },
};

struct RunCursor {
    table: TableCursor,
    file: FileId,
    dictionary: DictionaryReader,
}

/// Moves forward through one key table of several runs, showing the newest entry of each key.
pub struct IndexCursor {
    kind: TableKind,
    /// Newest first.
    runs: SmallVec<[RunCursor; 4]>,
    current: Option<usize>,
}

impl IndexCursor {
    pub fn open(files: &mut FileSet, runs: &[Run], kind: TableKind, caching: BlockCaching) -> Result<Self> {
        let mut cursors = SmallVec::new();
        for run in runs.iter().rev() {
            if let Some(root) = run.tables[kind as usize] {
                let (file, dictionary) = (run.file.id, DictionaryReader::for_run(run));
                let table = TableCursor::open(files, file, root, caching)?;
                cursors.push(RunCursor { table, file, dictionary });
            }
        }
        Ok(Self { kind, runs: cursors, current: None })
    }

    pub fn get_key(&self) -> Option<&[u8]> {
        self.runs[self.current?].table.get_key()
    }

    /// Moves to the first key that is at least `key`.
    pub fn seek(&mut self, files: &mut FileSet, key: &[u8]) -> Result<()> {
        self.runs.iter_mut().try_for_each(|run| run.table.seek(files, key))?;
        self.select_lowest_key();
        Ok(())
    }

    /// Moves past the current key. It may follow `seek`, but not `find_key`.
    pub fn advance(&mut self, files: &mut FileSet) -> Result<()> {
        let Some((current, older_runs)) = self.current.and_then(|index| self.runs[index..].split_first_mut()) else {
            return Ok(());
        };
        for run in older_runs.iter_mut().filter(|run| run.table.get_key() == current.table.get_key()) {
            run.table.advance(files)?;
        }
        current.table.advance(files)?;
        self.select_lowest_key();
        Ok(())
    }

    /// Moves to exactly `key`, or to no entry, without reading runs older than the first that has it.
    pub fn find_key(&mut self, files: &mut FileSet, key: &[u8]) -> Result<()> {
        self.current = None;
        for (index, run) in self.runs.iter_mut().enumerate() {
            run.table.seek(files, key)?;
            if run.table.get_key() == Some(key) {
                self.current = Some(index);
                break;
            }
        }
        Ok(())
    }

    /// Returns the versions of the current key, or none if there is no current key.
    pub fn read_versions(&mut self, files: &mut FileSet) -> Result<Versions> {
        let Some(run) = self.current.map(|index| &mut self.runs[index]) else { return Ok(Versions::new()) };
        let mut versions = decode_versions(self.kind, run.table.get_value())
            .ok_or_else(|| files.build_corrupt(run.file, "an index entry does not decode"))?;
        for actor in versions.iter_mut().map(|stored| &mut stored.version.actor) {
            *actor = run.dictionary.read_actor(files, actor.0 as usize)?;
        }
        Ok(versions)
    }

    fn select_lowest_key(&mut self) {
        let keys = self.runs.iter().enumerate().filter_map(|(index, run)| Some((run.table.get_key()?, index)));
        self.current = keys.min().map(|(_, index)| index);
    }
}

/// Returns the positions that are live at the end of the last of `runs`.
pub fn read_live_positions(files: &mut FileSet, runs: &[Run]) -> Result<RoaringTreemap> {
    let Some(run) = runs.last() else { return Ok(RoaringTreemap::new()) };
    let bytes = files.read_block(run.file.id, run.summary)?;
    homestate_core::encoding::decode_positions(&bytes).map_err(|error| files.build_corrupt(run.file.id, error))
}

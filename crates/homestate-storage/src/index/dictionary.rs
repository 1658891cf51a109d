//! The numbers by which a run's key entries name their actors.
//!
//! A dictionary is a list of actors, 8 bytes each. The oldest run has every actor in its actor table already, so if they
//! are many, a number is an index in that table. The dictionary then has only the last actor of each group, and a tag.

use bytes::Bytes;
use homestate_core::{ActorId, log::ActorEntry};
use rustc_hash::FxHashMap;

use super::actors::{ActorTable, GROUP_LENGTH};
use crate::{
    Result,
    format::{
        file::{Block, FileId, FileSet},
        manifest::Run,
    },
};

const SHARED_TAG: u8 = 1;

#[derive(Default)]
pub struct DictionaryWriter {
    numbers: FxHashMap<ActorId, u64>,
    pub bytes: Vec<u8>,
}

impl DictionaryWriter {
    /// `entries` are the run's actor table, which has every actor of the log.
    pub fn for_actor_table(entries: &[ActorEntry]) -> Self {
        let last_actors = entries.chunks(GROUP_LENGTH).map(|group| group[group.len() - 1].actor);
        Self {
            numbers: entries.iter().map(|entry| entry.actor).zip(0..).collect(),
            bytes: last_actors.flat_map(|actor| actor.0.to_le_bytes()).chain([SHARED_TAG]).collect(),
        }
    }

    pub fn assign_number(&mut self, actor: ActorId) -> u64 {
        *self.numbers.entry(actor).or_insert_with(|| {
            assert!(self.bytes.len().is_multiple_of(8), "the actor table lacks actor {actor}");
            self.bytes.extend(actor.0.to_le_bytes());
            self.bytes.len() as u64 / 8 - 1
        })
    }
}

/// Reads what it needs on first use.
pub struct DictionaryReader {
    file: FileId,
    block: Block,
    table: Option<ActorTable>,
    bytes: Option<Bytes>,
    groups: FxHashMap<usize, Vec<ActorId>>,
}

impl DictionaryReader {
    pub fn for_run(run: &Run) -> Self {
        let (file, block, table) = (run.file.id, run.actor_dictionary, ActorTable::for_run(run));
        Self { file, block, table, bytes: None, groups: FxHashMap::default() }
    }

    pub fn read_actor(&mut self, files: &mut FileSet, number: usize) -> Result<ActorId> {
        let bytes = match &mut self.bytes {
            Some(bytes) => bytes,
            empty => empty.insert(files.read_cached_block(self.file, self.block)?),
        };
        let (actors, tag) = bytes.as_chunks();
        let get_actor = |index: usize| actors.get(index).map(|bytes| ActorId(u64::from_le_bytes(*bytes)));
        let (group_index, is_shared) = (number / GROUP_LENGTH, tag == [SHARED_TAG]);
        if is_shared
            && !self.groups.contains_key(&group_index)
            && let Some((table, last_actor)) = self.table.zip(get_actor(group_index))
        {
            self.groups
                .insert(group_index, table.read_group(files, last_actor)?.iter().map(|entry| entry.actor).collect());
        }
        let actor = match is_shared {
            true => self.groups.get(&group_index).and_then(|group| group.get(number % GROUP_LENGTH).copied()),
            false => get_actor(number),
        };
        actor.ok_or_else(|| files.build_corrupt(self.file, "an index entry names no actor of its run"))
    }
}

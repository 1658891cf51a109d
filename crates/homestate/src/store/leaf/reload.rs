//! A leaf's staged catch-up from position 0.
//!
//! Its positions overlap the visible log's, so its chunks are kept as documents. Its end empties the log and stages them
//! as any catch-up's, in one transaction.

use homestate_core::{
    self as core, Cursor, Position,
    knowledge::VersionVector,
    leaf::LeafMode,
    log::{LogSource, Replica},
    scope::ScopeRecord,
    view::ItemView,
    wire::{CatchUpEnd, LogChunk, StagedCatchUp},
};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{LeafState, resave::FormerWrites};
use crate::{
    Result, StoreTransaction,
    store::{
        catch_up_start::record_catch_up_start,
        history,
        integrity::staged_writes::save_former_prefixes,
        replica::{reveal_catch_up, rewrite_index},
    },
};

const PROGRESS_DOCUMENT: &str = "leaf/reload";
const CHUNK_PREFIX: &str = "leaf/chunk/";

#[derive(Serialize, Deserialize)]
pub struct ReloadProgress {
    pub staged: StagedCatchUp,
    pub required_writes: VersionVector,
    chunk_count: u64,
}

pub fn is_reloading(transaction: &StoreTransaction<'_>) -> Result<bool> {
    Ok(LeafState::load(transaction)?.is_some_and(|state| state.get_mode() != LeafMode::Following))
}

/// Returns `None` if nothing is staged, or if damage has destroyed a chunk.
pub fn read_progress(transaction: &StoreTransaction<'_>) -> Result<Option<ReloadProgress>> {
    let (progress, chunk_count) =
        (transaction.read_document::<ReloadProgress>(PROGRESS_DOCUMENT)?, transaction.count_documents(CHUNK_PREFIX)?);
    Ok(progress.filter(|progress| progress.chunk_count == chunk_count))
}

fn build_chunk_name(index: u64) -> String {
    format!("{CHUNK_PREFIX}{index}")
}

pub fn discard_chunks(transaction: &StoreTransaction<'_>) -> Result<()> {
    let mut names = vec![PROGRESS_DOCUMENT.to_owned()];
    transaction.visit_document_names(CHUNK_PREFIX, |name| names.push(name.to_owned()))?;
    names.iter().try_for_each(|name| transaction.delete_document(name))
}

pub fn stage_chunk(transaction: &StoreTransaction<'_>, chunk: &LogChunk, staged: StagedCatchUp) -> Result<()> {
    let (mut required_writes, index) = match read_progress(transaction)? {
        Some(progress) => (progress.required_writes, progress.chunk_count),
        None => discard_chunks(transaction).map(|()| Default::default())?,
    };
    required_writes.extend(chunk.required_writes.iter());
    transaction.write_document(&build_chunk_name(index), chunk)?;
    transaction.write_document(PROGRESS_DOCUMENT, &ReloadProgress { staged, required_writes, chunk_count: index + 1 })
}

/// Replaces the log with the staged chunks, and activates the requested prefixes.
pub fn finish_reload(
    transaction: &mut StoreTransaction<'_>,
    end: &CatchUpEnd,
    live: &RoaringTreemap,
    former_scopes: &[ScopeRecord],
) -> Result<()> {
    let build_error = |cause: &str| core::Error::Protocol(format!("the leaf's catch-up {cause}")).into();
    let mut state = LeafState::load(transaction)?.expect("only a leaf reloads");
    let Some(progress) = read_progress(transaction)? else { return Err(build_error("has no chunks")) };
    transaction.end_local_transaction()?;
    let former_head = transaction.get_head()?;
    let former_writes = state.fork.take().map(|fork| FormerWrites::take(transaction, &state, fork)).transpose()?;
    record_catch_up_start(transaction, &end.actors)?;
    clear_log(transaction)?;
    if transaction.state.is_repairing {
        save_former_prefixes(transaction, &state.active)?;
    }
    state.active = state.requested.clone();
    state.save(transaction)?;
    for index in 0..progress.chunk_count {
        let Some(chunk) = transaction.read_document::<LogChunk>(&build_chunk_name(index))? else {
            return Err(build_error("lacks a chunk"));
        };
        transaction.stage_chunk(&chunk, StagedCatchUp { through: chunk.through, ..progress.staged })?;
    }
    discard_chunks(transaction)?;
    reveal_catch_up(transaction, end, live, false, former_scopes)?;
    match former_writes {
        Some(writes) => {
            writes.keep_lost_scopes(transaction, former_scopes)?;
            writes.save_missing(transaction)?
        }
        None if !transaction.contains_cursor(former_head)? => return Err(build_error("does not contain its cursor")),
        None => {}
    }
    super::relay::trim_actors(transaction)
}

/// Deletes every write that has a position. The actor table stays.
fn clear_log(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    rewrite_index(transaction, |row| row.entries.retain(|entry| entry.get_position().is_none()))?;
    transaction.connection.execute("DELETE FROM records", [])?;
    history::delete_epochs_after(transaction.connection, Position::MIN)?;
    let state = &mut transaction.state;
    (state.head, state.staged, state.compaction_horizon, state.reclaimable_bytes) = (Cursor::default(), None, 0, 0);
    Ok(())
}

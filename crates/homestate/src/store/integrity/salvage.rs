//! Copies what has no other copy from the pages of a damaged store to a new database.
//!
//! It reads each page by itself, so a damaged page hides no other. Rows are recognized by their
//! columns. Those that are copied have checksums of their own, and the others only inform the report.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

use homestate_core::{ActorId, Position, Version, knowledge::VersionVector};
use rusqlite::{
    Connection,
    types::ValueRef::{Blob, Integer, Null, Text},
};
use serde::{Deserialize, Serialize};

use super::{
    Monitor, Witness,
    cells::{self, Row},
    image::{Image, PageSource, open_existing},
    page::{Condition, PAGE_BYTES, Page, RESERVED_BYTES_OFFSET},
    spare,
};
use crate::{
    Error, Result,
    store::{database, documents, files, index, pending::PendingRow, state::State},
};

pub(super) const DOCUMENT_NAME: &str = "repair/salvage";

/// What the damaged store held, as far as that is known.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Salvage {
    pub head: Option<Position>,
    /// The last pending write of each actor.
    pub pending: VersionVector,
    /// Writes that the cloud has.
    pub confirmed: VersionVector,
    /// Of pending writes that were not salvaged.
    pub keys: BTreeMap<Version, String>,
    pub lost_documents: BTreeSet<String>,
    pub is_incomplete: bool,
}

struct Collector<'a> {
    target: &'a Connection,
    salvage: Salvage,
    state: Option<State>,
    document_names: BTreeSet<String>,
}

impl Collector<'_> {
    fn collect_page(&mut self, source: &dyn PageSource, page: &Page, condition: Condition) -> Result<()> {
        cells::visit_rows(source, page, condition, |row| self.collect_row(row))
    }

    fn collect_row(&mut self, Row { id, columns, is_checked }: Row<'_>) -> Result<()> {
        let build_version =
            |actor: i64, sequence: i64| Version { actor: ActorId(actor as u64), sequence: sequence as u64 };
        match (id, columns) {
            (Some(_), &[Text(name), Blob(bytes), Integer(checksum)]) => {
                if let Ok(name) = str::from_utf8(name)
                    && documents::compute_checksum(name, bytes) == checksum
                {
                    documents::write_bytes(self.target, name, bytes)?;
                }
            }
            (Some(_), &[Null, Blob(_), Integer(_)]) => {
                let commit_count = self.state.as_ref().map(|state| state.commit_count);
                let newer = State::from_columns(columns).filter(|state| Some(state.commit_count) > commit_count);
                self.state = newer.or(self.state.take());
            }
            // A row of `actors`.
            (Some(actor), &[Null, Integer(_), Integer(sequence), Integer(_)]) if is_checked => {
                self.salvage.confirmed.insert(build_version(actor, sequence));
            }
            (Some(_), &[Blob(_), Blob(block)]) if is_checked => {
                self.salvage.keys.extend(index::list_pending_keys(block));
            }
            (None, &[Text(name), Integer(_)]) => {
                self.document_names.insert(String::from_utf8_lossy(name).into_owned());
            }
            (Some(id), _) => {
                PendingRow::from_columns(id, columns).map_or(Ok(()), |row| row.insert_salvaged(self.target))?
            }
            _ => {}
        }
        Ok(())
    }

    fn finish(self, witness: Option<Witness>, spare: spare::Documents) -> Result<()> {
        let counts = self.state.as_ref().zip(witness.as_ref());
        let is_behind = counts.is_none_or(|(state, witness)| state.commit_count < witness.commit_count);
        let witness = witness.unwrap_or_default();
        let Self { target, mut salvage, state, document_names } = self;
        for (name, bytes) in spare {
            if documents::read_bytes(target, &name)?.is_none() {
                documents::write_bytes(target, &name, &bytes)?;
            }
        }
        if documents::read_bytes(target, documents::PRINCIPAL)?.is_none() {
            return Err(Error::Damaged(
                "both copies of the device's identity are lost; join again in an empty directory".to_owned(),
            ));
        }
        // A lost commit may have held documents, and so may a lost page of their index.
        let has_all_names = spare::list_documents(target)?.keys().all(|name| document_names.contains(name));
        salvage.is_incomplete = is_behind || !has_all_names;
        for name in document_names {
            if documents::read_bytes(target, &name)?.is_none() {
                salvage.lost_documents.insert(name);
            }
        }
        salvage.head = (witness.commit_count > 0).then_some(witness.head);
        salvage.pending.extend(witness.pending.iter());
        if let Some(state) = state {
            salvage.head = salvage.head.max(Some(state.head.position));
            salvage.pending.extend(state.unpositioned.iter());
            // The previous version of a damaged page may have writes that are no longer pending.
            for version in state.actors.iter_recent_versions() {
                let mut statement = target.prepare_cached("DELETE FROM salvaged WHERE actor = ? AND sequence <= ?")?;
                statement.execute((version.actor.0 as i64, version.sequence))?;
            }
            salvage.confirmed.extend(state.acknowledged.iter().chain(state.actors.iter_recent_versions()));
        }
        if let Some(earlier) = documents::read_document::<Salvage>(target, DOCUMENT_NAME)? {
            salvage.head = earlier.head.and(salvage.head.max(earlier.head));
            salvage.pending.extend(earlier.pending.iter());
            salvage.confirmed.extend(earlier.confirmed.iter());
            salvage.keys.extend(earlier.keys);
            salvage.lost_documents.extend(earlier.lost_documents);
            salvage.is_incomplete |= earlier.is_incomplete;
        }
        let mut statement = target.prepare("SELECT 1 FROM salvaged WHERE actor = ? AND sequence = ?")?;
        salvage.keys.retain(|version, _| {
            salvage.pending.contains(*version)
                && statement.exists((version.actor.0 as i64, version.sequence)) != Ok(true)
        });
        documents::write_document(target, DOCUMENT_NAME, &salvage)?;
        State { is_repairing: true, commit_count: 1, ..State::default() }.save(target)
    }
}

fn create_target(
    target: &Connection,
    witness: Option<Witness>,
    spare: spare::Documents,
    collect: impl FnOnce(&mut Collector<'_>) -> Result<()>,
) -> Result<()> {
    database::create_schema(target, || {
        let mut collector =
            Collector { target, salvage: Salvage::default(), state: None, document_names: BTreeSet::new() };
        collect(&mut collector)?;
        collector.finish(witness, spare)
    })
}

/// Makes the empty database `target` a store that awaits its repair.
pub(super) fn salvage_image(
    image: &Image<'_>,
    directory: &Path,
    witness: Option<Witness>,
    target: &Connection,
) -> Result<()> {
    create_target(target, witness, spare::read_spare(directory)?, |collector| {
        image.visit_pages(|page, condition| collector.collect_page(image, page, condition))
    })
}

/// Replaces the closed, damaged database in `directory` with what can be salvaged from it.
pub fn rebuild_files(directory: &Path, monitor: &Monitor) -> Result<()> {
    let database = open_existing(&directory.join(files::DATABASE_FILE))?;
    let image = Image::load(database.as_ref(), &directory.join(files::WAL_FILE), monitor)?;
    files::replace_database(directory, monitor, |path| {
        let target = super::vfs::open_unchecked(path)?;
        super::vfs::reserve_checksum_bytes(&target);
        database::configure_connection(&target, files::BULK_CACHE_KIB)?;
        salvage_image(&image, directory, monitor.get_witness(), &target)?;
        Ok(target)
    })
}

/// The bytes of a database in memory, whose pages have no checksums.
struct MemoryImage<'a> {
    original: &'a [Page],
    damaged: &'a [Page],
}

impl PageSource for MemoryImage<'_> {
    fn get_usable_bytes(&self) -> usize {
        PAGE_BYTES - usize::from(self.original[0][RESERVED_BYTES_OFFSET])
    }

    fn read_page(&self, page_number: u32) -> io::Result<(Page, Condition)> {
        let index = page_number as usize - 1;
        let page = self.damaged.get(index).copied().unwrap_or([0; PAGE_BYTES]);
        Ok((page, if self.original.get(index) == Some(&page) { Condition::Intact } else { Condition::Damaged }))
    }
}

/// As [`salvage_image`], for the database of `source` after `damage` has changed its bytes.
pub(super) fn salvage_copy(
    source: &mut Connection,
    damage: impl FnOnce(&mut Vec<u8>),
    target: &Connection,
) -> Result<()> {
    let (witness, spare) = (State::load(source)?.build_witness(None), spare::list_documents(source)?);
    let original = source.serialize(rusqlite::MAIN_DB)?;
    let mut damaged = original.to_vec();
    damage(&mut damaged);
    let image = MemoryImage { original: original.as_chunks().0, damaged: damaged.as_chunks().0 };
    create_target(target, Some(witness), spare, |collector| {
        (1..=image.original.len() as u32).try_for_each(|page_number| {
            let (page, condition) = image.read_page(page_number)?;
            collector.collect_page(&image, &page, condition)
        })
    })
}

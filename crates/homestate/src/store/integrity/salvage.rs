//! Copies what may have no other copy from the pages of a damaged store to a new database.
//!
//! It reads each page by itself, so a damaged page hides no other. Rows are recognized by their
//! columns. Documents and pending writes have checksums of their own, and are also found in a damaged page.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::atomic::Ordering::SeqCst,
};

use homestate_core::{ActorId, DeviceId, Position, Version, batch::Operation, knowledge::VersionVector};
use rusqlite::{
    Connection,
    types::ValueRef::{Blob, Integer, Null, Text},
};
use serde::{Deserialize, Serialize};

use super::{
    Monitor, Witness,
    accepted_loss::{self, ConfirmedWrites},
    arrivals::{self, ANY_PEER, Arrivals, PEER_COPIES_DOCUMENT, RELAYED_ACTORS_DOCUMENT},
    cells::{self, Row, Tables},
    former_log::{self, FormerLog},
    image::{Image, PageSource, open_existing},
    page::{Condition, PAGE_BYTES, Page, RESERVED_BYTES_OFFSET},
    read_errors::build_unreadable_error,
    spare,
    split_transactions::{self, PendingEvidence},
};
use crate::{
    Error, Result, StoreTransaction,
    store::{
        database, documents, files, index,
        pending::{self, PendingRow},
        revocations::{self, Revocations},
        state::State,
    },
};

pub(super) const DOCUMENT_NAME: &str = "repair/salvage";
/// Added to the row ids of an earlier salvage, so that they collide with none of the pending writes since.
const EARLIER_ROW_ID_OFFSET: i64 = 1 << 40;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scope {
    /// Only what a prediction of the losses needs.
    Report,
    Rebuild,
}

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

/// Reports whether the damage that is being repaired may have destroyed the document `name`.
pub(crate) fn may_have_lost_document(transaction: &StoreTransaction<'_>, name: &str) -> Result<bool> {
    let salvage = transaction.read_document::<Salvage>(DOCUMENT_NAME)?;
    Ok(salvage.is_some_and(|salvage| salvage.is_incomplete || salvage.lost_documents.contains(name)))
}

/// Calls `visit` with the key and the value of each salvaged put.
pub(crate) fn visit_salvaged_puts(
    transaction: &StoreTransaction<'_>,
    mut visit: impl FnMut(&str, &[u8]) -> Result<()>,
) -> Result<()> {
    pending::scan_salvaged(transaction.connection, |row| match row.decode_header()? {
        header if header.operation == Operation::Put => visit(header.key, &row.value),
        _ => Ok(()),
    })
}

struct Collector<'a> {
    target: &'a Connection,
    salvage: Salvage,
    state: Option<State>,
    document_names: BTreeSet<String>,
    arrivals: Arrivals,
    /// The writes of an earlier salvage. Some may be pending too.
    earlier_versions: BTreeSet<Version>,
    /// What the damaged rows of pending writes give as their authors.
    unchecked_devices: BTreeMap<ActorId, DeviceId>,
}

impl Collector<'_> {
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
                for (key, row) in index::list_block_rows(block) {
                    let pending = row.entries.iter().filter(|entry| entry.get_position().is_none());
                    self.salvage.keys.extend(pending.map(|entry| (entry.version, key.clone())));
                }
            }
            (None, &[Text(name), Integer(_)]) => {
                self.document_names.insert(String::from_utf8_lossy(name).into_owned());
            }
            // An entry of the index of `pending`.
            (None, &[Integer(actor), Integer(sequence), Integer(id)]) => {
                self.arrivals.row_ids.insert(build_version(actor, sequence), id);
            }
            (Some(id), _) => match PendingRow::parse_columns(id, columns) {
                Some((row, true)) => self.collect_write(row, columns[0] != Null)?,
                Some((row, false)) => {
                    self.unchecked_devices.extend(row.decode_header().map(|header| (row.version.actor, header.device)))
                }
                None => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn collect_write(&mut self, mut row: PendingRow<'_>, is_from_earlier_salvage: bool) -> Result<()> {
        if is_from_earlier_salvage {
            row.id += EARLIER_ROW_ID_OFFSET;
            self.earlier_versions.insert(row.version);
        } else if self.earlier_versions.contains(&row.version) {
            return Ok(());
        }
        self.arrivals.devices.insert(row.version.actor, row.decode_header()?.device);
        row.insert_salvaged(self.target)
    }

    /// Takes a `row` of an outdated page if it is a write that is still pending. Only those never change.
    fn collect_outdated_row(&mut self, Row { id, columns, .. }: Row<'_>) -> Result<()> {
        let (Some(state), Some((row, true))) = (&self.state, id.and_then(|id| PendingRow::parse_columns(id, columns)))
        else {
            return Ok(());
        };
        let is_pending = columns[0] == Null
            && state.unpositioned.contains(row.version)
            && !self.salvage.confirmed.contains(row.version);
        if is_pending { self.collect_write(row, false) } else { Ok(()) }
    }

    fn restore_boundaries(&self, source: &dyn PageSource, witness: Option<&Witness>) -> Result<()> {
        let mut damaged_page_count = 0;
        source.visit_pages(&mut |_, condition| {
            damaged_page_count += usize::from(condition == Condition::Damaged);
            Ok(())
        })?;
        let (row_ids, has_current_ids) =
            (&self.arrivals.row_ids, source.is_current() && self.earlier_versions.is_empty());
        if has_current_ids && Tables::find(source, self.target)?.is_intact("pending")? {
            let last_versions = witness.into_iter().flat_map(|witness| witness.pending.iter());
            if split_transactions::restore_all_boundaries(self.target, row_ids.keys().copied().chain(last_versions))? {
                return Ok(());
            }
        }
        let is_one_page_damaged = has_current_ids && damaged_page_count == 1;
        let pending = match &self.state {
            Some(state) => state.unpositioned.clone(),
            None if is_one_page_damaged => {
                row_ids.keys().copied().chain(witness.iter().flat_map(|witness| witness.pending.iter())).collect()
            }
            None => return Ok(()),
        };
        let recent_versions = self.state.iter().flat_map(|state| state.actors.iter_recent_versions());
        let confirmed = self.salvage.confirmed.iter().chain(recent_versions).collect();
        PendingEvidence { pending, confirmed, row_ids, has_current_ids, is_one_page_damaged }
            .restore_boundaries(self.target)
    }

    /// `spare` is `None` if it cannot be read.
    fn finish(
        self,
        source: Option<&dyn PageSource>,
        witness: Option<Witness>,
        spare: Option<spare::Documents>,
    ) -> Result<()> {
        let counts = self.state.as_ref().zip(witness.as_ref());
        let is_behind = counts.is_none_or(|(state, witness)| state.commit_count < witness.commit_count);
        let witness = witness.unwrap_or_default();
        let Self { target, mut salvage, state, mut document_names, mut arrivals, earlier_versions, unchecked_devices } =
            self;
        // The rebuilt store would overwrite the spare, which may have the only copy of a document.
        if spare.is_none() && !has_all_spare_documents(target, &document_names)? {
            return Err(build_unreadable_error(spare::SPARE_FILE).into());
        }
        let spare = spare.unwrap_or_default();
        merge_revocations(target, &spare, !is_behind && source.is_some_and(PageSource::is_current))?;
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
        // The cloud has what it lists.
        document_names.remove(revocations::DOCUMENT_NAME);
        // The loss of either only repeats a check.
        document_names.remove(crate::store::COMPARISON_DOCUMENT);
        document_names.remove(super::index_check::CHECKED_DOCUMENT);
        // Without it, a superseded write that the log lacks counts as omitted.
        document_names.remove(crate::store::catch_up_start::DOCUMENT_NAME);
        for name in document_names {
            if documents::read_bytes(target, &name)?.is_none() {
                salvage.lost_documents.insert(name);
            }
        }
        salvage.head = (witness.commit_count > 0).then_some(witness.head);
        salvage.pending.extend(witness.pending.iter().chain(arrivals.row_ids.keys().copied()));
        if let Some(state) = &state {
            salvage.head = salvage.head.max(Some(state.head.position));
            // The writes of the commits after this state arrived after all that it lists.
            let listed_ids = arrivals.row_ids.iter().filter(|(version, _)| state.unpositioned.contains(**version));
            let last_row_id = listed_ids.map(|(_, id)| *id).max().unwrap_or(1);
            for Version { actor, .. } in witness.pending.iter() {
                let sequence = state.unpositioned.get_sequence(actor) + 1;
                arrivals.row_ids.entry(Version { actor, sequence }).or_insert(last_row_id);
            }
            salvage.pending.extend(state.unpositioned.iter());
            // The previous version of a damaged page may have writes that are no longer pending.
            for version in state.actors.iter_recent_versions() {
                let mut statement = target.prepare_cached("DELETE FROM salvaged WHERE actor = ? AND sequence <= ?")?;
                statement.execute((version.actor.0 as i64, version.sequence))?;
            }
            salvage.confirmed.extend(state.acknowledged.iter().chain(state.actors.iter_recent_versions()));
        }
        let log = match (documents::read_document::<FormerLog>(target, former_log::DOCUMENT_NAME)?, source) {
            // A store that was under repair has shown nothing of the log that it had downloaded.
            (Some(mut log), _) => {
                let lost_parts =
                    salvage.lost_documents.extract_if(.., |name| name.starts_with(former_log::DOCUMENT_NAME));
                if lost_parts.count() > 0 || salvage.is_incomplete {
                    (log.has_all_records, log.has_all_blocks) = (false, false);
                }
                log
            }
            (None, Some(source)) => {
                let state = state.as_ref().filter(|state| state.commit_count >= witness.commit_count);
                FormerLog::salvage(source, state, salvage.head.unwrap_or(Position::MAX), target)?
            }
            (None, None) => FormerLog::default(),
        };
        documents::write_document(target, former_log::DOCUMENT_NAME, &log)?;
        if let Some(earlier) = documents::read_document::<Salvage>(target, DOCUMENT_NAME)? {
            salvage.head = earlier.head.and(salvage.head.max(earlier.head));
            salvage.pending.extend(earlier.pending.iter());
            salvage.confirmed.extend(earlier.confirmed.iter());
            salvage.keys.extend(earlier.keys);
            salvage.lost_documents.extend(earlier.lost_documents);
            salvage.is_incomplete |= earlier.is_incomplete;
        }
        // Only that document listed the losses of an earlier rebuild.
        salvage.is_incomplete |= salvage.lost_documents.contains(DOCUMENT_NAME);
        let mut statement = target.prepare("SELECT 1 FROM salvaged WHERE actor = ? AND sequence = ?")?;
        let mut is_lost = |version: &Version| statement.exists((version.actor.0 as i64, version.sequence)) != Ok(true);
        arrivals.row_ids.retain(|version, _| is_lost(version));
        salvage.keys.retain(|version, _| salvage.pending.contains(*version) && is_lost(version));
        arrivals.peer_copies = documents::read_document(target, PEER_COPIES_DOCUMENT)?.unwrap_or_default();
        let relayed: BTreeMap<_, _> = documents::read_document(target, RELAYED_ACTORS_DOCUMENT)?.unwrap_or_default();
        // An earlier release recorded no transfer, and damage may have destroyed the record.
        let mut untracked = salvage.pending.clone();
        let has_peer_copies = !salvage.lost_documents.contains(PEER_COPIES_DOCUMENT);
        untracked
            .retain(|last| !(has_peer_copies && relayed.contains_key(&last.actor) || log.positioned.contains(last)));
        if let Some(earlier) = documents::read_document::<Arrivals>(target, arrivals::DOCUMENT_NAME)? {
            untracked.retain(|last| !earlier.known.contains(last));
            // The entries of the index of `salvaged` look like those of `pending`.
            arrivals.row_ids.retain(|_, _| earlier_versions.is_empty());
            arrivals.devices.extend(earlier.devices);
            arrivals.unchecked_authors = earlier.unchecked_authors;
            for (peer, copies) in earlier.peer_copies {
                arrivals.peer_copies.entry(peer).or_default().extend(copies.iter());
            }
        }
        arrivals.peer_copies.entry((ANY_PEER, None)).or_default().extend(untracked.iter());
        let known_devices = BTreeMap::from_iter([relayed, log.devices, arrivals.devices].into_iter().flatten());
        let peers = arrivals.peer_copies.keys().map(|(peer, _)| peer);
        let known_ids = BTreeSet::from_iter(known_devices.values().chain(peers));
        arrivals.unchecked_authors.extend(unchecked_devices.values().filter(|author| !known_ids.contains(author)));
        arrivals.devices = unchecked_devices.into_iter().chain(known_devices).collect();
        arrivals.known = salvage.pending.iter().chain(log.positioned.iter()).collect();
        documents::write_document(target, arrivals::DOCUMENT_NAME, &arrivals)?;
        documents::write_document(target, DOCUMENT_NAME, &salvage)?;
        State { is_repairing: true, commit_count: 1, ..State::default() }.save(target)
    }
}

/// Reports whether `indexed_names` shows that `target` has every document that belongs in the spare.
fn has_all_spare_documents(target: &Connection, indexed_names: &BTreeSet<String>) -> Result<bool> {
    let salvaged = spare::list_documents(target)?;
    Ok(salvaged.contains_key(documents::PRINCIPAL)
        && salvaged.keys().eq(indexed_names.iter().filter(|name| !name.contains('/'))))
}

/// Leaves in `target` the revocations of both copies, or none if it has the only copy and that may be outdated.
fn merge_revocations(target: &Connection, spare: &spare::Documents, is_current: bool) -> Result<()> {
    let name = revocations::DOCUMENT_NAME;
    if let Some(bytes) = spare.get(name) {
        let stored: Revocations = documents::read_document(target, name)?.unwrap_or_default();
        documents::write_document(target, name, &stored.merge(postcard::from_bytes(bytes)?))?;
    } else if !is_current {
        target.execute("DELETE FROM documents WHERE name = ?", [name])?;
    }
    Ok(())
}

fn create_target(
    source: &dyn PageSource,
    witness: Option<Witness>,
    spare: Option<spare::Documents>,
    scope: Scope,
    target: &Connection,
) -> Result<()> {
    database::create_schema(target, || {
        let (salvage, state, document_names, arrivals, earlier_versions, unchecked_devices) = Default::default();
        let mut collector =
            Collector { target, salvage, state, document_names, arrivals, earlier_versions, unchecked_devices };
        cells::scan_rows(source, |row| collector.collect_row(row))?;
        source.visit_outdated_pages(&mut |page| {
            cells::visit_rows(source, page, Condition::Intact, |row| collector.collect_outdated_row(row))
        })?;
        collector.restore_boundaries(source, witness.as_ref())?;
        collector.finish((scope == Scope::Rebuild).then_some(source), witness, spare)
    })
}

/// Makes the empty database `target` a store that awaits its repair.
pub(super) fn salvage_image(
    image: &Image<'_>,
    directory: &Path,
    witness: Option<Witness>,
    scope: Scope,
    target: &Connection,
) -> Result<()> {
    let result = create_target(image, witness, spare::read_spare_with_retry(directory)?, scope, target);
    // A failed read counts as zeros, so it may have caused the result's error or losses.
    image.confirm_damage()?;
    result
}

/// Replaces the closed, damaged database in `directory` with what can be salvaged from it.
pub fn rebuild_files(directory: &Path, monitor: &Monitor, confirmed_writes: ConfirmedWrites) -> Result<()> {
    files::replace_database(directory, monitor, |path| {
        // Both files close before the replacement, because Windows may refuse to replace an open file.
        let database = open_existing(&directory.join(files::DATABASE_FILE))?;
        let image = Image::load(database.as_ref(), &directory.join(files::WAL_FILE), monitor)?;
        let target = super::vfs::open_unchecked(path)?;
        super::vfs::reserve_checksum_bytes(&target);
        database::configure_connection(&target, files::BULK_CACHE_KIB)?;
        salvage_image(&image, directory, monitor.get_witness(), Scope::Rebuild, &target)?;
        if image.has_failed_read() && !monitor.accepts_loss.load(SeqCst) {
            accepted_loss::check_unreadable_pages(&target, confirmed_writes)?;
        }
        Ok(target)
    })
}

/// The bytes of a database in memory, whose pages have no checksums.
struct MemoryImage<'a> {
    original: &'a [Page],
    damaged: &'a [Page],
}

impl PageSource for MemoryImage<'_> {
    fn is_current(&self) -> bool {
        true
    }

    fn visit_pages(&self, visit: &mut dyn FnMut(&Page, Condition) -> Result<()>) -> Result<()> {
        (1..=self.original.len() as u32).try_for_each(|page_number| {
            let (page, condition) = self.read_page(page_number)?;
            visit(&page, condition)
        })
    }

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
    create_target(&image, Some(witness), Some(spare), Scope::Rebuild, target)
}

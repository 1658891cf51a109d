//! Verifies an open store, and takes a damaged one through its repair.

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::atomic::Ordering::SeqCst};

use homestate_core::{
    Knowledge, Position, Version,
    damage::{Losses, Repair, Verification},
};
use rusqlite::Connection;

use super::{
    ConfirmedWrites,
    completion::{self, LOSSES_DOCUMENT, RepairProgress, advance_repair, read_losses},
    former_log,
    image::{Image, PageSource, get_page_offset},
    page::{self, Condition},
    replay,
    salvage::{self, Scope},
};
use crate::{
    Error, Options, Result, Store, StoreTransaction,
    platform::FileExt,
    store::{
        database, documents,
        files::{BULK_CACHE_KIB, Files},
        state::State,
        writer::Writer,
    },
};

/// The result of reading every page.
#[derive(Default)]
struct Scan {
    corrected_pages: Vec<u32>,
    damaged_count: u64,
}

fn scan_image(image: &Image<'_>) -> Result<Scan> {
    let mut scan = Scan { damaged_count: image.count_damaged_frames() as u64, ..Scan::default() };
    for page_number in image.iter_page_numbers() {
        match image.read_page(page_number)?.1 {
            Condition::Intact => {}
            Condition::Corrected => scan.corrected_pages.push(page_number),
            Condition::Damaged => scan.damaged_count += 1,
        }
    }
    scan.damaged_count = scan.damaged_count.max(image.is_inconsistent.into());
    Ok(scan)
}

/// Reports whether a page of the closed store is damaged or cannot be read. Fails if a read error is transient.
pub(in crate::store) fn has_damaged_page(files: &Files) -> Result<bool> {
    let database = files.open_database()?;
    let image = Image::load(database.as_ref(), &files.get_wal_path(), &files.monitor)?;
    let is_damaged = scan_image(&image)?.damaged_count > 0 || image.has_failed_read();
    image.confirm_damage()?;
    Ok(is_damaged)
}

/// Moves the WAL's pages to the database file, which checks them. Returns whether one is damaged.
/// SQLite also reports a failed read as damage, which is left to a scan that can confirm it.
fn empty_wal(files: &Files, writer: &Writer) -> bool {
    matches!(writer.get_idle_connection().and_then(database::truncate_wal), Err(Error::Damaged(_)))
        && !files.monitor.has_failed_read()
}

/// See [`Store::correct_pages`]. No other connection may be in use.
fn correct_pages(files: &Files, writer: &Writer) -> Result<bool> {
    if empty_wal(files, writer) {
        return Ok(true);
    }
    let database = files.open_database()?;
    let image = Image::load(database.as_ref(), &files.get_wal_path(), &files.monitor)?;
    let (Scan { corrected_pages, damaged_count: 0 }, Some(database)) = (scan_image(&image)?, &*database) else {
        return Ok(image.confirm_damage().map(|()| true)?);
    };
    for page_number in corrected_pages {
        let mut page = image.read_page(page_number)?.0;
        page::seal_page(&mut page, page_number);
        database.write_all_at(&page, get_page_offset(page_number))?;
    }
    database.sync_all()?;
    files.monitor.set_damaged(false);
    Ok(false)
}

impl Store {
    /// Checks every stored page, and the index against the log. If either is damaged, the next sync repairs the store. Writes wait meanwhile.
    pub fn verify(&self) -> Result<Verification> {
        let mut verification = self.verify_pages()?;
        if verification.repair != Some(Repair::Download) {
            match self.check_index() {
                Err(error) if error.is_corruption() => {
                    verification = Verification { repair: Some(Repair::Download), ..self.verify_pages()? }
                }
                result => result?,
            }
        }
        verification.lost = self.decode_losses(verification.lost);
        if verification.repair != Some(Repair::Download) {
            let guard = self.get_guard_status()?;
            verification.guard_damage = guard.problem.filter(|_| guard.is_damaged);
        }
        Ok(verification)
    }

    fn verify_pages(&self) -> Result<Verification> {
        let _excluded_snapshots = self.snapshot_lock.write();
        let (mut writer, _excluded_reader) = (self.writer.lock(), self.reader.lock());
        writer.reopen_closed_files(self)?;
        let mut verification = Verification::default();
        if let Some(files) = &self.files {
            let has_damaged_frame = empty_wal(files, &writer);
            let database = files.open_database()?;
            let image = Image::load(database.as_ref(), &files.get_wal_path(), &files.monitor)?;
            let Scan { corrected_pages, damaged_count } = scan_image(&image)?;
            let damaged_count = damaged_count.max(has_damaged_frame.into());
            verification.checked_pages = image.page_count.into();
            verification.damaged_pages = damaged_count + corrected_pages.len() as u64;
            verification.repair = (verification.damaged_pages > 0).then_some(Repair::Rewrite);
            files.monitor.set_damaged(verification.repair.is_some());
            if damaged_count > 0 {
                let target = Connection::open_in_memory()?;
                salvage::salvage_image(&image, &files.directory, files.monitor.get_witness(), Scope::Report, &target)?;
                return Ok(Verification {
                    repair: Some(Repair::Download),
                    lost: self.predict_losses(&target)?,
                    ..verification
                });
            }
        }
        let connection = writer.get_idle_connection()?;
        if self.is_repairing() {
            (verification.repair, verification.lost) = (Some(Repair::Download), self.predict_losses(connection)?);
        } else if verification.repair.is_none() {
            verification.lost = documents::read_document(connection, LOSSES_DOCUMENT)?.unwrap_or_default();
        }
        Ok(verification)
    }

    fn predict_losses(&self, salvaged: &Connection) -> Result<Losses> {
        completion::predict_losses(salvaged, self.get_principal().device)
    }

    /// Returns what the last repair could not bring back.
    pub fn get_losses(&self) -> Result<Losses> {
        self.read(|transaction| read_losses(transaction)).map(|losses| self.decode_losses(losses))
    }

    /// Reports whether the store was rebuilt, and shows at most its former items until a sync has fetched its log again.
    pub fn is_repairing(&self) -> bool {
        self.is_repairing.load(SeqCst)
    }

    /// Opens an in-memory copy as a repair would find it, after `damage` has changed the bytes of the
    /// database. For simulations: every changed page counts as damaged beyond correction.
    pub fn salvage_to_memory(&self, options: &Options, damage: impl FnOnce(&mut Vec<u8>)) -> Result<Self> {
        let target = Connection::open_in_memory()?;
        database::configure_connection(&target, BULK_CACHE_KIB)?;
        salvage::salvage_copy(&mut self.copy_database(options)?, damage, &target)?;
        Self::from_connection(target, None, options)
    }

    /// Lists the writes that a rebuild has found intact, until its repair ends. For simulations.
    pub fn list_salvaged_versions(&self) -> Result<BTreeSet<Version>> {
        self.read(|transaction| {
            let mut versions = BTreeSet::new();
            former_log::visit_writes(transaction.connection, |_, header, _| {
                versions.insert(header.version);
                Ok(())
            })?;
            replay::scan_transactions(transaction.connection, |rows, is_intact| {
                versions.extend(rows.iter().filter(|_| is_intact).map(|row| row.version));
                Ok(())
            })?;
            Ok(versions)
        })
    }

    pub(crate) fn get_rebuild_count(&self) -> u64 {
        self.rebuild_count.load(SeqCst)
    }

    /// Returns the end of the log at the last confirmed commit. It reads no page.
    pub(crate) fn get_confirmed_head(&self) -> Position {
        self.files.as_ref().and_then(|files| files.monitor.get_witness()).map_or(0, |witness| witness.head)
    }

    /// Rewrites the pages whose damage can be corrected. Returns whether the store needs a rebuild instead.
    pub(crate) fn correct_pages(&self) -> Result<bool> {
        let Some(files) = &self.files else { return Ok(false) };
        let _excluded_snapshots = self.snapshot_lock.write();
        let (mut writer, _excluded_reader) = (self.writer.lock(), self.reader.lock());
        writer.reopen_closed_files(self)?;
        correct_pages(files, &writer)
    }

    /// Rebuilds the store, which then shows at most its former items until a sync has fetched its log. Returns the new number of rebuilds
    /// since the open. Fails if that is no longer `rebuild_count`, or if the damage has ended.
    pub(crate) fn rebuild_files(&self, rebuild_count: u64, is_cloud_restored: bool) -> Result<u64> {
        let confirmed_writes = if is_cloud_restored { ConfirmedWrites::MayBeLost } else { ConfirmedWrites::Replicated };
        let mut compaction = self.compaction.lock();
        let _excluded_snapshots = self.snapshot_lock.write();
        let (mut writer, mut reader) = (self.writer.lock(), self.reader.lock());
        writer.reopen_closed_files(self)?;
        let files = match &self.files {
            Some(files) if self.get_rebuild_count() == rebuild_count && correct_pages(files, &writer)? => files,
            _ => return Err(Error::Damaged("it was repaired during this session".to_owned())),
        };
        (*compaction, *reader) = (None, None);
        self.rebuild_count.fetch_add(1, SeqCst);
        if let Err(error) = writer.replace_connection(self, files, |files| files.rebuild_database(confirmed_writes)) {
            // The failure has left either the old database or the new one. Each later call repeats a failed open.
            let _ = writer.reopen_closed_files(self);
            return Err(error);
        }
        drop((writer, reader));
        self.commits.record_commit();
        Ok(rebuild_count + 1)
    }

    /// Takes the `error` of a transaction that began at `state`. A store under repair refuses reads with such errors.
    pub(in crate::store) fn record_error(&self, state: &State, error: &Error) {
        if let Some(files) = self.files.as_ref().filter(|_| !state.is_repairing) {
            files.monitor.record_error(error);
        }
    }

    pub(crate) fn has_found_damage(&self) -> bool {
        self.files.as_ref().is_some_and(|files| files.monitor.is_damaged())
    }

    /// Puts back the salvaged writes that can be, once a session is synchronized. `attempted_knowledge` is the store's at
    /// the session's last call. Returns whether the store has new writes or its repair has ended.
    pub(crate) fn finish_repair(
        &self,
        is_cloud_session: bool,
        attempted_knowledge: &mut Option<Knowledge>,
    ) -> Result<bool> {
        let (progress, has_new_writes) = self.write_without_maintenance(|transaction| {
            let knowledge = transaction.state.get_knowledge();
            if attempted_knowledge.as_ref() == Some(&knowledge) && !self.is_loss_accepted.load(SeqCst) {
                return Ok((RepairProgress::Waiting, false));
            }
            transaction.is_in_session = true;
            let progress = advance_repair(transaction, is_cloud_session)?;
            if let RepairProgress::Reuploading = progress {
                // It ends the other sessions.
                self.rebuild_count.fetch_add(1, SeqCst);
            }
            Ok((progress, *attempted_knowledge.insert(transaction.state.get_knowledge()) != knowledge))
        })?;
        match progress {
            RepairProgress::Idle => *attempted_knowledge = None,
            RepairProgress::Waiting => self.clear_erased_writes()?,
            RepairProgress::Reuploading => {
                return Err(Error::from_corruption("it has yet to upload the writes that the restored cloud lacks"));
            }
            RepairProgress::Finished(losses) => {
                self.is_repairing.store(false, SeqCst);
                self.former_index.lock().take();
                if !losses.is_empty() {
                    tracing::error!("the store was damaged, and its repair lost {losses}");
                }
                return Ok(true);
            }
        }
        Ok(has_new_writes)
    }
}

/// Lets a session that began at `rebuild_count` read items during a repair, or ends it if the store was rebuilt since.
pub(crate) fn enter_session(transaction: &mut StoreTransaction<'_>, rebuild_count: u64) -> Result<()> {
    transaction.store.check_not_erased()?;
    transaction.is_in_session = true;
    match transaction.store.get_rebuild_count() == rebuild_count {
        true => Ok(()),
        false => Err(Error::Damaged("it was rebuilt during this session".to_owned())),
    }
}

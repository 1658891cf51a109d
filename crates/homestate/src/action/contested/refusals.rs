//! Keeps the reads of the actions that the gate has refused after a cloud restore. A late report may replace such a
//! refusal by the commit that the restore has lost.

use homestate_core::{
    Cursor, Position,
    contract::{ActionId, ContentHash, Submission, WATCH_DURATION_MS, get_record, is_same_content},
    erasure::Erasures,
    restore::{self, RESTORE_KEY, get_restore_position},
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use crate::{
    Result, StoreTransaction,
    action::{
        entry::LocalTime,
        erasure::has_erased_read,
        watch_index::{Watch, WatchKind},
    },
};

/// Followed by the request id.
const DOCUMENT_PREFIX: &str = "refused-watch/";

#[derive(Serialize, Deserialize)]
struct Refusal {
    /// Has the position and the time of the refusal.
    watch: Watch,
    content_hash: ContentHash,
    submission_cursor: Cursor,
    /// The lowest position that a restore since the submission has kept.
    fork: Option<Position>,
}

impl Refusal {
    fn build_document_name(&self) -> String {
        format!("{DOCUMENT_PREFIX}{}", self.watch.request_id)
    }

    fn update_fork(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        if let Some(fork) = get_restore_position(transaction)?
            && self.fork.is_none_or(|known| fork < known)
            && (self.submission_cursor.position <= fork || !transaction.contains_cursor(self.submission_cursor)?)
        {
            self.fork = Some(fork);
            transaction.write_document(&self.build_document_name(), self)?;
        }
        Ok(())
    }
}

pub(super) struct Refusals {
    refusals: Vec<Refusal>,
    checked_cursor: Option<Cursor>,
}

impl Refusals {
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        let documents = transaction.list_documents::<Refusal>(DOCUMENT_PREFIX)?;
        Ok(Self { refusals: documents.into_iter().map(|(_, refusal)| refusal).collect(), checked_cursor: None })
    }

    /// The gate's reply may precede the download that shows a restore, so this accepts each of its refusals.
    pub fn add_watch(
        &mut self,
        transaction: &StoreTransaction<'_>,
        submission: &Submission,
        watch: Watch,
    ) -> Result<()> {
        if watch.kind == WatchKind::Gated {
            let (content_hash, submission_cursor) = (submission.content_hash, submission.cursor);
            let refusal = Refusal { watch, content_hash, submission_cursor, fork: None };
            transaction.write_document(&refusal.build_document_name(), &refusal)?;
            self.refusals.push(refusal);
            self.checked_cursor = None;
        }
        Ok(())
    }

    pub fn remove_erased(&mut self, transaction: &StoreTransaction<'_>, erasures: &Erasures) -> Result<()> {
        let mut erased = self.refusals.extract_if(.., |refusal| has_erased_read(&refusal.watch.reads, erasures));
        erased.try_for_each(|refusal| transaction.delete_document(&refusal.build_document_name()))
    }

    /// Returns the watch of each refusal that a commit has replaced, at its fork. Drops the refusals that have
    /// expired or that follow no restore.
    pub fn take_committed(&mut self, transaction: &mut StoreTransaction<'_>, now: LocalTime) -> Result<Vec<Watch>> {
        let mut committed = Vec::new();
        if self.refusals.is_empty() {
            return Ok(committed);
        }
        let (device, cursor) = (transaction.get_store().get_principal().device, transaction.get_knowledge()?.cursor);
        if self.checked_cursor.replace(cursor) == Some(cursor) {
            return Ok(committed);
        }
        let has_missing_report = restore::has_missing_report(&transaction.get_item(RESTORE_KEY)?)?;
        for mut refusal in std::mem::take(&mut self.refusals) {
            refusal.update_fork(transaction)?;
            let record = get_record(transaction, &ActionId::new(&refusal.watch.request_id, device))?
                .filter(|record| record.get_commit().is_some());
            let may_be_replaced = refusal.fork.is_some() || cursor.position < refusal.watch.position;
            if record.is_none()
                && may_be_replaced
                && (now.estimate_age_ms(refusal.watch.committed_at) <= WATCH_DURATION_MS || has_missing_report)
            {
                self.refusals.push(refusal);
                continue;
            }
            transaction.delete_document(&refusal.build_document_name())?;
            let Refusal { watch, content_hash, fork, .. } = refusal;
            if let Some((record, fork)) = record.zip(fork)
                && is_same_content(&record.content_hash, &content_hash)
                && record.decided_at_ms.is_some()
                && record.get_commit().is_some_and(|commit| !commit.contest.is_contested())
            {
                committed.push(watch.move_to_fork(transaction, fork)?);
            }
        }
        Ok(committed)
    }
}

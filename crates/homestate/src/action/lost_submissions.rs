//! The submissions that a restore or a repair of the store has lost, from the log that its rollback guard keeps.
//!
//! Their reads restore the watches of their commits. They also show that this holder, and no earlier one, had their payloads.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use homestate_core::{
    Cursor, Position,
    contract::{self, ActionId, ActionRecord, Commit, ContentHash, Executor, Submission, WATCH_DURATION_MS},
    erasure::Erasures,
    token::ReadSet,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{
    RollbackGuard,
    contested::lost_reads::read_unwatched_position,
    coordinator::Step,
    entry::{Entry, LocalTime},
    erasure::has_erased_read,
    watch_index::{Watch, WatchKind, list_watches},
};
use crate::{BootTime, Result, StoreTransaction, store::rewind::is_reuploading};

/// Followed by the request id.
const DOCUMENT_PREFIX: &str = "lost-submission/";

#[derive(Serialize, Deserialize)]
struct LoggedSubmission {
    request_id: String,
    content_hash: ContentHash,
    reads: ReadSet,
    cursor: Cursor,
    submitted_at: LocalTime,
    /// How long after `submitted_at` it can commit.
    expiry_ms: i64,
}

impl LoggedSubmission {
    fn build_document_name(&self) -> String {
        format!("{DOCUMENT_PREFIX}{}", self.request_id)
    }

    fn is_expired(&self, now: LocalTime) -> bool {
        now.estimate_age_ms(self.submitted_at) > self.expiry_ms.saturating_add(WATCH_DURATION_MS)
    }

    /// Returns `None` unless `record` is an uncontested commit of it.
    fn build_watch(&self, step: &mut Step<'_, '_>, record: &ActionRecord) -> Result<Option<Watch>> {
        if self.reads.groups.is_empty() || record.get_commit().is_none_or(|commit| commit.contest.is_contested()) {
            return Ok(None);
        }
        let cloud_times_ms = step.holder.get_latest_cloud_ms(step.now.boot_time).zip(record.decided_at_ms);
        let watch = Watch {
            request_id: self.request_id.clone(),
            reads: self.reads.clone(),
            position: record.position,
            kind: WatchKind::for_record(record),
            committed_at: cloud_times_ms.map_or(self.submitted_at, |(now_ms, decided_at_ms)| {
                subtract_age(step.now, now_ms.saturating_sub(decided_at_ms).try_into().unwrap_or(0))
            }),
            is_approximate: false,
        };
        let has_cursor = step.transaction.contains_cursor(self.cursor)?;
        if !record.precedes_restore(step.transaction)? && (has_cursor || record.decided_at_ms.is_some()) {
            return Ok(Some(watch));
        }
        let fork = if has_cursor { Some(self.cursor.position) } else { read_unwatched_position(step.transaction)? };
        watch.move_to_fork(step.transaction, fork.unwrap_or(0)).map(Some)
    }
}

/// Returns the moment `age_ms` before `now`, which may be in an earlier boot.
fn subtract_age(now: LocalTime, age_ms: u64) -> LocalTime {
    let boot_time = match now.boot_time.uptime_ms.checked_sub(age_ms) {
        Some(uptime_ms) => BootTime { uptime_ms, ..now.boot_time },
        None => BootTime { boot_id: !now.boot_time.boot_id, uptime_ms: 0 },
    };
    LocalTime { boot_time, wall_ms: now.wall_ms.saturating_sub_unsigned(age_ms) }
}

/// Call it when the store commits `submission`, or holds it for up to `expiry_ms`. The action does not depend on the log.
pub(super) fn log_submission(step: &Step<'_, '_>, submission: &Submission, expiry_ms: i64) -> Result<()> {
    let Submission { request_id, content_hash, reads, cursor, executor, .. } = submission;
    if reads.groups.is_empty() && (*executor != Executor::Device || expiry_ms == 0) {
        return Ok(());
    }
    let bytes = postcard::to_stdvec(&LoggedSubmission {
        request_id: request_id.clone(),
        content_hash: *content_hash,
        reads: reads.clone(),
        cursor: *cursor,
        submitted_at: step.now,
        expiry_ms,
    })?;
    let append = |guard: &dyn RollbackGuard| guard.append_submission(step.process.holder, &bytes);
    if let Err(error) = step.holder.with_guard(step.transaction.get_store(), append) {
        tracing::debug!(%error, "the rollback guard has not logged a submission");
    }
    Ok(())
}

/// As [`has_erased_read`], for an `entry` of the guard's log.
pub(super) fn has_erased_entry(entry: &[u8], erasures: &Erasures) -> bool {
    postcard::from_bytes::<LoggedSubmission>(entry).is_ok_and(|logged| has_erased_read(&logged.reads, erasures))
}

/// Those that may still commit, or whose effects are unclaimed.
#[derive(Default)]
pub(super) struct LostSubmissions {
    /// By request id.
    submissions: BTreeMap<String, LoggedSubmission>,
    /// A sync was confirmed since the last call of [`recover_watches`].
    pub is_check_due: bool,
}

impl LostSubmissions {
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        let documents = transaction.list_documents::<LoggedSubmission>(DOCUMENT_PREFIX)?.into_iter();
        let submissions = documents.map(|(_, lost)| (lost.request_id.clone(), lost)).collect();
        Ok(Self { submissions, is_check_due: false })
    }

    /// Adds the `entries` of the guard's log that this store does not watch.
    pub fn add_entries(&mut self, transaction: &StoreTransaction<'_>, entries: &[Vec<u8>]) -> Result<()> {
        let (now, watched_ids) = (LocalTime::read(transaction.get_store().get_clock()), list_watched_ids(transaction)?);
        let submissions = entries.iter().filter_map(|bytes| postcard::from_bytes::<LoggedSubmission>(bytes).ok());
        for lost in submissions.filter(|lost| !lost.is_expired(now) && !watched_ids.contains(&lost.request_id)) {
            transaction.write_document(&lost.build_document_name(), &lost)?;
            self.submissions.insert(lost.request_id.clone(), lost);
        }
        Ok(())
    }

    pub fn remove_erased(&mut self, transaction: &StoreTransaction<'_>, erasures: &Erasures) -> Result<()> {
        let mut erased = self.submissions.extract_if(.., |_, lost| has_erased_read(&lost.reads, erasures));
        erased.try_for_each(|(_, lost)| transaction.delete_document(&lost.build_document_name()))
    }

    /// Returns the cursor's position at the submission of `request_id`.
    pub fn find_position(&self, request_id: &str) -> Option<Position> {
        self.submissions.get(request_id).map(|lost| lost.cursor.position)
    }
}

fn list_watched_ids(transaction: &StoreTransaction<'_>) -> Result<BTreeSet<String>> {
    Ok(list_watches(transaction)?.into_iter().map(|(_, watch)| watch.request_id).collect())
}

/// Watches the lost submissions that have committed, and drops those that have ended. Returns whether it added a watch.
pub(super) fn recover_watches(step: &mut Step<'_, '_>, entries: &[Entry]) -> Result<bool> {
    let state = &mut step.holder.lost_submissions;
    if !std::mem::take(&mut state.is_check_due) || is_reuploading(step.transaction) {
        return Ok(false);
    }
    let tracked_ids = LazyCell::new(|| BTreeSet::from_iter(entries.iter().map(|entry| &*entry.submission.request_id)));
    let mut watches = Vec::new();
    for (request_id, lost) in std::mem::take(&mut state.submissions) {
        let record = contract::get_record(step.transaction, &ActionId::new(&request_id, step.principal.device))?;
        let is_needed = match record {
            _ if tracked_ids.contains(&*request_id) || lost.is_expired(step.now) => false,
            Some(record) if contract::is_same_content(&record.content_hash, &lost.content_hash) => {
                watches.extend(lost.build_watch(step, &record)?);
                record.get_commit().is_some_and(Commit::is_unclaimed)
            }
            record => record.is_none(),
        };
        if is_needed {
            step.holder.lost_submissions.submissions.insert(request_id, lost);
        } else {
            step.transaction.delete_document(&lost.build_document_name())?;
        }
    }
    if !watches.is_empty() {
        let watched_ids = list_watched_ids(step.transaction)?;
        watches.retain(|watch| !watched_ids.contains(&watch.request_id));
    }
    let has_new_watch = !watches.is_empty();
    step.watches.add_lost_watches(step.transaction, watches)?;
    let lost = &step.holder.lost_submissions.submissions;
    let has_reads = |request_id: &str| tracked_ids.contains(request_id) || lost.contains_key(request_id);
    let (related_guards, store) = (&step.holder.related_guards, step.transaction.get_store());
    let related = LazyCell::new(|| {
        let entries = related_guards.load_submissions(store).into_iter();
        let submissions = entries.filter_map(|bytes| postcard::from_bytes::<LoggedSubmission>(&bytes).ok());
        BTreeMap::from_iter(submissions.map(|logged| (logged.request_id.clone(), logged)))
    });
    let find_reads = |request_id: &str, record: &ActionRecord| {
        let logged = related.get(request_id)?;
        contract::is_same_content(&record.content_hash, &logged.content_hash).then(|| logged.reads.clone())
    };
    Ok(step.watches.watch_without_reads(step.transaction, has_reads, find_reads, step.now)? || has_new_watch)
}

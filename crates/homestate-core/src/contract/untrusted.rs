//! What a removed device has stated about an effect, and how the authority takes it out of the action's record.
//!
//! The authority cannot tell whether such a statement preceded the removal.

use serde::{Deserialize, Serialize};

use super::{
    ACTION_PREFIX, ActionId, ActionRecord, Cause, Commit, ContentHash, Executor, Outcome, Reason, Report, WriteId,
    get_record, is_same_content, write_record,
};
use crate::{
    Result, Version,
    model::{action::compute_hash, record::end_orphaned_effect, version_1::hash_report},
    system,
    view::Transaction,
};

/// The part of one version of a record that is from a removed device. One with an outcome is greater than one without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UntrustedResult {
    /// The outcome and the hash of its report. `None` once an allowed report has stated the outcome too.
    outcome: Option<(Outcome, Option<ContentHash>)>,
    charged: Option<u64>,
    result_hash: Option<ContentHash>,
}

fn get_reported_charge(commit: &Commit) -> Option<u64> {
    commit.charge.as_ref()?.reported
}

fn hash_result(commit: &Commit) -> Option<ContentHash> {
    compute_hash(commit.result.as_ref()?).ok()
}

/// Returns whether the last report itself has stated the charge, and the result. Its hash shows that unless it had writes.
fn find_stated_fields(commit: &Commit) -> (bool, bool) {
    let Some((outcome, known_hash)) = commit.outcome.zip(commit.report_hash) else { return (false, false) };
    let is_match = |&(has_charge, has_result): &(bool, bool)| {
        let charged = get_reported_charge(commit).filter(|_| has_charge);
        let report = Report { charged, result: commit.result.clone().filter(|_| has_result), ..outcome.into() };
        hash_report(&report).is_ok_and(|hash| is_same_content(&hash, &known_hash))
    };
    [(true, true), (true, false), (false, true)].into_iter().find(is_match).unwrap_or_default()
}

impl UntrustedResult {
    /// For a version that a removed device wrote: its report, or an outcome of its executor that frees or charges anything.
    pub fn from_commit(commit: &Commit, is_submitter: bool) -> Option<Self> {
        let charged = get_reported_charge(commit);
        let is_from_executor = is_submitter && commit.executor == Executor::Device;
        let outcome = Some((commit.outcome?, commit.report_hash));
        (commit.report_hash.is_some() || (is_from_executor && (commit.is_void() || charged.is_some()))).then(|| Self {
            outcome,
            charged,
            result_hash: hash_result(commit),
        })
    }

    /// Reports whether `commit` has the same report, or the same result of the executor.
    fn is_copied_by(&self, commit: &Commit) -> bool {
        self.outcome.is_some_and(|(outcome, report_hash)| {
            report_hash == commit.report_hash
                && (report_hash.is_some()
                    || (Some(outcome), self.charged) == (commit.outcome, get_reported_charge(commit)))
        })
    }

    /// Returns what remains of this in `later`, which an allowed device wrote over it.
    pub fn find_remainder(&self, later: &Commit) -> Option<Self> {
        if self.is_copied_by(later) {
            return Some(*self);
        }
        let (has_stated_charge, has_stated_result) = find_stated_fields(later);
        let charged = self.charged.filter(|_| !has_stated_charge && self.charged == get_reported_charge(later));
        let result_hash = self.result_hash.filter(|_| !has_stated_result && self.result_hash == hash_result(later));
        (charged.is_some() || result_hash.is_some()).then_some(Self { outcome: None, charged, result_hash })
    }

    /// Returns `record` without this, or `None` if its outcome is untrusted too.
    pub fn remove_from(&self, mut record: ActionRecord) -> Option<ActionRecord> {
        let commit = record.get_commit_mut().filter(|_| self.outcome.is_none())?;
        commit.charge.iter_mut().for_each(|charge| _ = charge.reported.take_if(|_| self.charged.is_some()));
        commit.result.take_if(|_| self.result_hash.is_some());
        Some(record)
    }

    /// Undoes what the versions for which `find_untrusted` returns a result have changed since `previous_record`, and
    /// returns whether they had changed anything.
    pub fn revert_record(
        transaction: &mut dyn Transaction,
        id: &ActionId,
        previous_record: ActionRecord,
        find_untrusted: impl Fn(Version) -> Option<Self>,
    ) -> Result<bool> {
        let Some(previous) = previous_record.get_commit().cloned() else { return Ok(false) };
        let (mut reverted, mut report_hashes) = (previous_record, Vec::new());
        let (mut has_untrusted, mut contest) = (false, previous.contest);
        for live in transaction.get_item(&id.build_key(ACTION_PREFIX))?.versions {
            let Some(record) = live.value.as_deref().map(system::decode_value::<ActionRecord>).transpose()? else {
                continue;
            };
            let Some(untrusted) = find_untrusted(live.version).filter(|result| !result.is_copied_by(&previous)) else {
                reverted = reverted.merge_later(record);
                continue;
            };
            has_untrusted = true;
            contest = record.get_commit().map_or(contest, |commit| commit.contest.max(contest));
            if reverted.details.contesting_writes.is_empty() {
                reverted.details.contesting_writes.clone_from(&record.details.contesting_writes);
            }
            report_hashes.extend(untrusted.outcome.and_then(|(_, report_hash)| report_hash));
            reverted = untrusted.remove_from(record).into_iter().fold(reverted, ActionRecord::merge_later);
        }
        let get_result = |commit: &Commit| (commit.outcome, commit.get_net_charge(), commit.result.clone());
        let uploaded_result = get_record(transaction, id)?.and_then(|record| record.get_commit().map(get_result));
        if !has_untrusted || uploaded_result == reverted.get_commit().map(get_result) {
            return Ok(false);
        }
        let (_, mut reverted) = end_orphaned_effect(transaction, (id.clone(), reverted))?;
        if let Some(commit) = reverted.get_commit_mut() {
            commit.contest = commit.contest.max(contest);
            // The cause would stop a pending effect.
            if !commit.is_pending() {
                commit.stop_cause =
                    Some(Cause::new(Reason::Conflict, "the report of a removed device was not applied"));
            }
        }
        for hash in report_hashes {
            WriteId::for_report(id, hash).delete_receipt(transaction, id.device)?;
        }
        write_record(transaction, id, &reverted).map(|()| true)
    }
}

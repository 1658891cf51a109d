//! Reports on [lost commits](super::lost). They have an item of their own, because a peer may still deliver the record.

use super::{
    ActionId, ActionRecord, ActionStatus, Commit, Decision, Outcome, PreparedReport, get_record, write_record,
};
use crate::{
    DeviceId, Principal, Result, system,
    view::{ItemView, Transaction},
};

const LOST_REPORT_PREFIX: &str = "\0lost-report/";

/// Returns a record that has only what the reports on the lost commit `id` have stated.
fn read_reports(view: &mut dyn ItemView, id: &ActionId) -> Result<ActionRecord> {
    let stored = system::read_value(view, &id.build_key(LOST_REPORT_PREFIX), ActionRecord::merge)?;
    let decision = Decision::Committed(Commit { outcome: Some(Outcome::Unknown), ..Commit::default() }.into());
    let (content_hash, kind) = Default::default();
    Ok(stored.unwrap_or(ActionRecord { content_hash, kind, position: 0, decided_at_ms: None, decision }))
}

pub fn get_lost_commit_status(view: &mut dyn ItemView, id: &ActionId, kind: &str) -> Result<ActionStatus> {
    let ActionStatus { outcome, result, reason, .. } = read_reports(view, id)?.get_status(id);
    Ok(ActionStatus { outcome, result, reason, ..ActionStatus::for_lost_commit(id, kind) })
}

/// As [`PreparedReport::apply`], for a lost commit. It moves no money until the record arrives.
pub fn report_lost_commit(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    id: &ActionId,
    report: PreparedReport,
) -> Result<ActionStatus> {
    report.check_no_charge("the restore of this store lost the action's spend")?;
    let record = read_reports(transaction, id)?;
    report.apply_to_item(transaction, principal, (LOST_REPORT_PREFIX, id), record)?;
    get_lost_commit_status(transaction, id, "")
}

/// Moves the reports on the lost commits of `device` into the records that have arrived. Returns whether any had.
pub fn merge_lost_reports(transaction: &mut dyn Transaction, device: DeviceId) -> Result<bool> {
    let items = transaction.list_items(LOST_REPORT_PREFIX, None, usize::MAX)?;
    let ids = items.iter().filter_map(|item| ActionId::parse_prefixed_key(LOST_REPORT_PREFIX, &item.key));
    let mut has_merged = false;
    for id in ids.filter(|id| id.device == device) {
        let (record, reports) = (get_record(transaction, &id)?, read_reports(transaction, &id)?);
        let Some(record) = record.filter(|record| !record.get_commit().is_some_and(Commit::is_pending)) else {
            continue;
        };
        let mut reported = record.clone();
        if let Some((commit, report)) = reported.get_commit_mut().zip(reports.get_commit()) {
            (commit.outcome, commit.report_hash) = (report.outcome, report.report_hash);
            commit.result = report.result.clone();
            write_record(transaction, &id, &record.merge_later(reported))?;
        }
        system::delete_value(transaction, &id.build_key(LOST_REPORT_PREFIX))?;
        has_merged = true;
    }
    Ok(has_merged)
}

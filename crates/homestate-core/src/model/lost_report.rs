//! Merges the reports on [lost commits](super::lost) into their records.

use super::{ActionId, ActionRecord};
use crate::{
    Result, membership,
    system::{self, SystemKey},
    view::ItemView,
};

pub(crate) const LOST_REPORT_PREFIX: &str = SystemKey::LostReport.get_prefix();

pub(crate) fn find_reports(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionRecord>> {
    if !view.may_have_items(LOST_REPORT_PREFIX)? {
        return Ok(None);
    }
    system::read_value(view, &id.build_key(LOST_REPORT_PREFIX), ActionRecord::merge)
}

pub(crate) fn has_lost_reports(view: &mut dyn ItemView) -> Result<bool> {
    Ok(view.may_have_items(LOST_REPORT_PREFIX)? && !view.list_items(LOST_REPORT_PREFIX, None, 1)?.is_empty())
}

pub(crate) fn list_reported_ids(view: &mut dyn ItemView) -> Result<Vec<ActionId>> {
    let items = view.list_items(LOST_REPORT_PREFIX, None, usize::MAX)?;
    Ok(items.iter().filter_map(|item| ActionId::parse_prefixed_key(LOST_REPORT_PREFIX, &item.key)).collect())
}

pub(crate) fn is_submitter_removed(view: &mut dyn ItemView, id: &ActionId) -> Result<bool> {
    Ok(membership::get_device(view, id.device)?.is_some_and(|device| device.is_removed()))
}

/// Returns `record` with the reports that were made while it was lost, and with what the ledger has credited for them.
pub(crate) fn add_lost_reports(view: &mut dyn ItemView, id: &ActionId, record: ActionRecord) -> Result<ActionRecord> {
    let reports = if record.get_commit().is_some() { find_reports(view, id)? } else { None };
    let Some(report) = reports.as_ref().and_then(ActionRecord::get_commit) else { return Ok(record) };
    let mut reported = record.clone();
    if let Some(commit) = reported.get_commit_mut() {
        let is_applied = !commit.is_pending() && !is_submitter_removed(view, id)?;
        if is_applied {
            (commit.outcome, commit.report_hash) = (report.outcome, report.report_hash);
            commit.result = report.result.clone();
        }
        if let Some((charge, lost)) = commit.charge.as_mut().zip(report.charge.as_ref()) {
            (charge.credited, charge.credit_count) = (lost.credited, lost.credit_count);
            charge.reported = lost.reported.filter(|_| is_applied);
        }
    }
    Ok(record.merge_later(reported))
}

//! Lists actions newest first. Records are stored by request id, so each page reads all that have no summary.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{ACTION_PREFIX, ActionId, ActionList, ActionQuery, ActionRecord, ActionStatus, Spend};
use crate::{
    DeviceId, Error, Position, Result,
    limits::MAX_PAGE_VALUE_BYTES,
    membership,
    model::record::{end_orphaned_effect, visit_records},
    scope::Scopes,
    view::ItemView,
};

/// The fields are in the order of their significance.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SortKey {
    submitted_at_ms: i64,
    /// Of the decision.
    position: Position,
    device: DeviceId,
    request_id: String,
}

impl SortKey {
    fn new(status: &ActionStatus) -> Self {
        Self {
            submitted_at_ms: status.submitted_at_ms.unwrap_or(i64::MIN),
            position: status.decided_at_position.unwrap_or(Position::MAX),
            device: status.device,
            request_id: status.request_id.clone(),
        }
    }

    fn parse(page: &str) -> Option<Self> {
        let mut parts = page.splitn(4, ':');
        Some(Self {
            submitted_at_ms: parts.next()?.parse().ok()?,
            position: parts.next()?.parse().ok()?,
            device: parts.next()?.parse().ok()?,
            request_id: parts.next()?.to_owned(),
        })
    }
}

impl ActionStatus {
    /// Returns the [`ActionQuery::page`] that follows this status of a listing or an audit.
    pub fn format_next_page(&self) -> String {
        let SortKey { submitted_at_ms, position, device, request_id } = SortKey::new(self);
        format!("{submitted_at_ms}:{position}:{device}:{request_id}")
    }
}

/// Adds the member, the time of the submission and the spend of a refusal to the stored `status`, as far as its `record` has them.
pub(super) fn add_origin(view: &mut dyn ItemView, status: &mut ActionStatus, record: &ActionRecord) -> Result<()> {
    let header = record.details.trail.as_ref().and_then(|trail| trail.decode_header());
    status.member = header.map(|header| header.member.to_owned()).or(status.member.take());
    let build_spend = |(budget, amount): (&str, u64)| Spend { budget: budget.to_owned(), amount };
    status.spend = status.spend.take().or_else(|| header?.spend.map(build_spend));
    status.submitted_at_ms =
        header.map(|header| header.submitted_at_ms).or(status.submitted_at_ms).or(record.decided_at_ms);
    if status.submitted_at_ms.is_none() {
        let key = ActionId::new(&status.request_id, status.device).build_key(ACTION_PREFIX);
        status.submitted_at_ms = view.get_versions(&key)?.versions.iter().map(|live| live.timestamp_ms).min();
    }
    Ok(())
}

/// Estimates the size of the parts of `status` that have no small limit.
fn count_value_bytes(status: &ActionStatus) -> usize {
    /// The text of a version, or what a key or a change has beyond the key.
    const ENTRY_BYTES: usize = 32;
    let keys = status.changed_keys.iter().chain(status.changes.iter().map(|change| &change.key));
    status.result.as_ref().map_or(0, |result| result.as_str().len())
        + status.detail.as_ref().map_or(0, String::len)
        + keys.map(|key| key.len() + ENTRY_BYTES).sum::<usize>()
        + status.write_versions.len() * ENTRY_BYTES
}

/// Returns a page of the recorded actions and of `unfinished`, which are the stored statuses of a device's entries.
/// With a `limit` it also ends at [`MAX_PAGE_VALUE_BYTES`].
pub fn query_actions(
    view: &mut dyn ItemView,
    query: &ActionQuery,
    unfinished: Vec<ActionStatus>,
) -> Result<ActionList> {
    query.kind.iter().try_for_each(|kind| crate::model::validate_name("kind", kind))?;
    crate::scope::Scope::open(view, query.scope.as_deref())?;
    let build_error = || Error::InvalidInput("the page cursor is malformed; pass it unchanged".to_owned());
    let after = query.page.as_deref().map(|page| SortKey::parse(page).ok_or_else(build_error)).transpose()?;
    let (scopes, limit) = (Scopes::load(view)?, query.limit.unwrap_or(usize::MAX));
    let members = BTreeMap::from_iter(
        membership::list_devices_and_sign_ins(view)?.into_iter().map(|own| (own.device, own.member)),
    );
    let max_bytes = query.limit.map_or(usize::MAX, |_| MAX_PAGE_VALUE_BYTES);
    // `next_key` is the first key after the page, so far.
    let (mut page, mut page_bytes, mut next_key) = (BTreeMap::new(), 0, None);
    let mut add_status = |mut status: ActionStatus| {
        status.member = members.get(&status.device).cloned().or(status.member);
        let decoded = if status.has_stored_form() { scopes.decode_status(status) } else { Some(status) };
        if let Some(status) = decoded.filter(|status| query.matches(status))
            && let key = SortKey::new(&status)
            && after.as_ref().is_none_or(|after| key < *after)
            && next_key.as_ref().is_none_or(|next_key| key > *next_key)
        {
            page_bytes += count_value_bytes(&status);
            page.insert(Reverse(key), status);
            while (page.len() > limit || (page.len() > 1 && page_bytes > max_bytes))
                && let Some((Reverse(key), status)) = page.pop_last()
            {
                (next_key, page_bytes) = (Some(key), page_bytes - count_value_bytes(&status));
            }
        }
    };
    let identify = |status: ActionStatus| (ActionId::new(&status.request_id, status.device), status);
    let mut unfinished = BTreeMap::from_iter(unfinished.into_iter().map(identify));
    visit_records(view, |view, entry| {
        let (id, record) = end_orphaned_effect(view, entry)?;
        let mut status = unfinished.remove(&id).unwrap_or_else(|| record.get_status(&id));
        add_origin(view, &mut status, &record).map(|()| add_status(status))
    })?;
    unfinished.into_values().for_each(add_status);
    let actions = Vec::from_iter(page.into_values());
    Ok(ActionList {
        next_page: actions.last().filter(|_| next_key.is_some()).map(ActionStatus::format_next_page),
        actions,
    })
}

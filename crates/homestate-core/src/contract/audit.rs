//! Assembles an action's audit from its record's trail, its verdict, and the items that it read.

use super::{
    ActionAudit, ActionId, ActionState, ActionStatus, ActionWrite, Approver, AuditedRead, Submission, Verdict,
    approval::StoredVerdict, get_kind_policy, get_record_or_hold, listing::add_origin,
};
use crate::{
    Error, Knowledge, Result,
    item::{Item, LiveVersion},
    limits::MAX_VALUE_BYTES,
    membership,
    model::trail::{ListedVersions, Trail, TrailContent, TrailHeader},
    scope::Scopes,
    token::{Read, ReadSet, Selector},
    view::ItemView,
};

const MAX_AUDITED_ITEMS: usize = 100;

/// What an audit may still include of the items that were read.
struct ItemLimit {
    item_count: usize,
    byte_count: usize,
}

/// Completes the stored `status`, and returns the caller's form. A submitter passes the `submission` while it has it, and
/// the `payload` that it has kept afterwards.
pub fn audit_action(
    view: &mut dyn ItemView,
    mut status: ActionStatus,
    submission: Option<&Submission>,
    payload: Option<super::JsonText>,
) -> Result<ActionAudit> {
    let id = ActionId::new(&status.request_id, status.device);
    let record = get_record_or_hold(view, &id)?;
    record.iter().try_for_each(|record| add_origin(view, &mut status, record))?;
    status.member = membership::get_device(view, id.device)?.map(|record| record.member).or(status.member);
    let verdict = record.as_ref().map_or(Ok(None), |record| StoredVerdict::load(view, &id, &record.content_hash))?;
    let trail = match (record.and_then(|record| record.details.trail), submission) {
        (None, Some(submission)) => {
            let header = TrailHeader::new(submission, "", 0);
            let listed = ListedVersions::collect(view, &submission.reads)?;
            Some(Trail::new(header, submission, get_kind_policy(view, &submission.kind)?.as_ref(), false, &listed)?)
        }
        (trail, _) => trail,
    };
    let content = trail.as_ref().and_then(Trail::decode_content);
    let has_detail = content.is_some();
    let TrailContent { policy, payload: shared_payload, read_count, reads, listed } = content.unwrap_or_default();
    let mut limit = ItemLimit { item_count: MAX_AUDITED_ITEMS, byte_count: MAX_VALUE_BYTES };
    let reads = reads.into_iter().map(|(read, knowledge)| audit_read(view, read, knowledge, &listed, &mut limit));
    let reads = reads.collect::<Result<Vec<_>>>()?;
    let find_approver = |expected| {
        let approver = &verdict.as_ref().filter(|stored| stored.verdict == expected)?.approver;
        Some(Approver { member: approver.member.clone(), device: approver.device })
    };
    let approved_by = find_approver(Verdict::Approved);
    let approved_amount = status.spend.as_ref().filter(|_| approved_by.is_some()).map(|spend| spend.amount);
    let allowed_amount = policy.as_ref().and_then(|policy| policy.approval.as_ref()?.above.max(approved_amount));
    let audit = ActionAudit {
        request_id: id.request_id,
        device: id.device,
        member: status.member.clone(),
        kind: status.kind.clone(),
        state: status.state,
        has_detail,
        submitted_at_ms: status.submitted_at_ms,
        decided_at_ms: (status.decided_at_ms)
            .or_else(|| trail.as_ref()?.decode_header()?.decided_at_ms.filter(|_| status.state != ActionState::Held)),
        omitted_read_count: read_count.saturating_sub(reads.len()),
        reads,
        payload: shared_payload
            .or_else(|| submission.map_or(payload, |submission| submission.payload.clone()))
            .filter(|_| has_detail),
        policy,
        denied_by: find_approver(Verdict::Denied),
        approved_by,
        answered_at_ms: verdict.map(|stored| stored.time_ms),
        unapproved_amount: status
            .charged
            .zip(allowed_amount)
            .map_or(0, |(charged, allowed)| charged.saturating_sub(allowed)),
        status,
    };
    Scopes::load(view)?.decode_audit(audit)
}

fn audit_read(
    view: &mut dyn ItemView,
    read: Read,
    knowledge: Option<Knowledge>,
    listed: &ListedVersions,
    limit: &mut ItemLimit,
) -> Result<AuditedRead> {
    let (key, is_prefix) = (read.get_name().to_owned(), matches!(read.selector, Selector::Prefix(_)));
    let mut audited =
        AuditedRead { scope: None, key, is_prefix, versions: Vec::new(), items: Vec::new(), has_all_items: false };
    let is_stored = match view.check_subscribed(&audited.key) {
        Err(Error::InvalidInput(_)) => false,
        result => result.map(|()| true)?,
    };
    audited.versions.extend(listed.0.get(&audited.key).into_iter().flatten());
    match (&read.selector, knowledge) {
        (Selector::Key { key, versions, is_absent }, _) => {
            (audited.versions, audited.has_all_items) = (versions.to_vec(), *is_absent);
            if is_stored && !is_absent && limit.item_count > 0 {
                let mut item = view.get_item(key)?;
                item.versions.retain(|live| versions.contains(&live.version));
                audited.has_all_items =
                    limit.add_values(&item, &mut audited.items) && item.versions.len() == versions.len();
            }
        }
        (Selector::Prefix(prefix), Some(knowledge)) if is_stored && limit.item_count > 0 => {
            // A cursor of a lost log says nothing about the positions of this one.
            let position = if view.contains_cursor(knowledge.cursor)? { knowledge.cursor.position } else { 0 };
            let is_seen = |live: &LiveVersion| {
                knowledge.unpositioned.contains(live.version) || live.position.is_some_and(|own| own <= position)
            };
            let (items, mut is_complete) = view.fetch_items(prefix, None, limit.item_count + 1)?;
            for mut item in items {
                item.versions.retain(is_seen);
                is_complete &= limit.add_values(&item, &mut audited.items);
                item.versions.retain(|live| !audited.versions.contains(&live.version));
                audited.versions.extend(item.get_version_ids());
            }
            let reads = ReadSet { groups: vec![(knowledge, vec![read.clone()])] };
            audited.has_all_items = is_complete && reads.find_stale_keys(view)?.is_empty();
        }
        (Selector::Prefix(_), _) => {}
    }
    Ok(audited)
}

impl ItemLimit {
    /// Returns whether `items` had room for every value of `item`.
    fn add_values(&mut self, item: &Item, items: &mut Vec<ActionWrite>) -> bool {
        item.iter_values().all(|value| {
            let has_room = self.item_count > 0 && value.len() <= self.byte_count;
            if has_room {
                (self.item_count, self.byte_count) = (self.item_count - 1, self.byte_count - value.len());
                items.push(ActionWrite { key: item.key.clone(), value: Some(value.clone()) });
            }
            has_room
        })
    }
}

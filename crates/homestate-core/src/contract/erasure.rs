//! Removes an erased prefix from the actions: from refusals, held actions, pending effects and watches. A deleted scope's
//! actions also lose their payloads and results. Their records stay, because they are the duplicate records.

use std::collections::BTreeSet;

use super::{
    ACTION_PREFIX, ActionId, ActionRecord, Cause, Decision, HoldIndex, Reason, Submission, get_policy, get_record,
    get_record_or_hold,
    hold::{get_content, set_index_entries},
    outbox,
    permit::skip_stopped_effect,
    resume::store_group_refusal,
    success_writes, watch, write_record,
};
use crate::{
    Error, Position, Principal, Result,
    delegation::Delegation,
    erasure::{self, DeletedScope, ErasedWrites, Erasures},
    item::Item,
    limits,
    model::lost_report::LOST_REPORT_PREFIX,
    request::Context,
    scope::{self, ScopeId},
    system,
    token::{Read, ReadSet, Selector, is_under_prefix},
    view::ItemView,
};

/// The detail of a refusal whose changed keys an erasure has removed.
pub const ERASED_READ_DETAIL: &str = "a key that the action read was erased";

const PAGE_SIZE: usize = 256;
/// Bounds the time for which one step holds the household.
const MAX_STEP_PAGE_COUNT: usize = 64;

/// What one erasure removes.
#[derive(Clone, Copy, Debug)]
pub struct ErasedRange<'a> {
    /// In its stored form.
    pub prefix: &'a str,
    /// Present if the scope of `prefix` is deleted.
    pub deleted_scope: Option<ScopeId>,
}

impl ErasedRange<'_> {
    pub(super) fn has_name(&self, name: &str) -> bool {
        is_under_prefix(name.as_bytes(), self.prefix) && !name.starts_with(crate::delegation::READ_PREFIX)
    }

    pub(super) fn has_read(&self, reads: &ReadSet) -> bool {
        reads.iter().any(|read| self.has_name(read.get_name()))
    }

    pub(super) fn has_action(&self, id: &ActionId) -> bool {
        self.deleted_scope.is_some() && ScopeId::from_name(&id.request_id) == self.deleted_scope
    }

    /// Returns why an action with `reads` that names an erased key cannot continue.
    pub(super) fn build_cause(&self, reads: &ReadSet) -> Cause {
        match self.has_read(reads) {
            true => Cause::new(Reason::StaleRead, ERASED_READ_DETAIL),
            false => Cause::new(Reason::Cancelled, "a key that the action writes was erased, or its scope was deleted"),
        }
    }

    fn clear_record(&self, id: &ActionId, mut record: ActionRecord) -> ActionRecord {
        if self.has_action(id) {
            record.details.erase(|_| false, true);
            if let Some(commit) = record.get_commit_mut() {
                commit.result = None;
                if commit.is_pending() {
                    commit.stop_cause.get_or_insert_with(|| self.build_cause(&ReadSet::default()));
                }
            }
        }
        // A detail quotes keys with `{:?}`.
        let quoted_prefix = format!("{:?}", self.prefix);
        clear_names(
            record,
            |name| self.has_name(name),
            |detail| detail.contains(&quoted_prefix[..quoted_prefix.len() - 1]),
        )
    }

    /// Ends the held actions and stops the pending effects that name an erased key. Returns `false` if the transaction has no
    /// room for all.
    pub fn clear_pending_actions(&self, context: &mut Context<'_>) -> Result<bool> {
        let mut refused_ids = Vec::new();
        for id in HoldIndex::load(context.transaction)?.iter_ids() {
            if !context.transaction.has_capacity() {
                break;
            }
            let Some(content) = get_content(context.transaction, id)? else { continue };
            let submission = &content.submission;
            let is_erased = self.has_action(id)
                || self.has_read(&submission.reads)
                || submission.iter_writes().any(|write| self.has_name(&write.key));
            if is_erased
                && let Some(record) = get_record_or_hold(context.transaction, id)?.filter(ActionRecord::is_held)
            {
                store_group_refusal(context, id, record, self.build_cause(&submission.reads), &mut refused_ids)?;
            }
        }
        set_index_entries(context, refused_ids.iter().map(|id| (id, None)))?;
        if !context.transaction.has_capacity() {
            return Ok(false);
        }
        for (id, cause) in outbox::clear_effects(context.transaction, self)? {
            if let Some(mut record) = get_record(context.transaction, &id)? {
                record
                    .get_commit_mut()
                    .into_iter()
                    .for_each(|commit| _ = commit.stop_cause.get_or_insert(cause.clone()));
                write_record(context.transaction, &id, &record)?;
                skip_stopped_effect(context, &id, record)?;
            }
        }
        for item in context.transaction.list_items(LOST_REPORT_PREFIX, None, usize::MAX)? {
            if let Some(id) = ActionId::parse_prefixed_key(LOST_REPORT_PREFIX, &item.key)
                && !is_item_clear(&item, |record| self.clear_record(&id, record))
                && let Some(record) = system::decode_item(&item, ActionRecord::merge)?
            {
                if !context.transaction.has_capacity() {
                    return Ok(false);
                }
                system::write_value(context.transaction, &item.key, &self.clear_record(&id, record))?;
            }
        }
        Ok(success_writes::clear_success_writes(context.transaction, self)?
            && watch::clear_watches(context.transaction, self, context.now_ms)?)
    }

    /// Clears the records that follow `after_key`, and advances it. Returns whether none is left.
    pub fn clear_records(&self, context: &mut Context<'_>, after_key: &mut Option<String>) -> Result<bool> {
        rewrite_records(context, after_key, |id, _, record| self.clear_record(id, record))
    }

    /// As [`Self::clear_records`], for erasures of which a store has reported only the record. Later actions keep their keys.
    pub fn clear_reported_records(
        context: &mut Context<'_>,
        erased: &ErasedWrites,
        after_key: &mut Option<String>,
    ) -> Result<bool> {
        rewrite_records(context, after_key, |_, item, record| {
            // A restore rewrites the records of unfinished actions, so that only their time shows what they precede.
            let submitted_at_ms =
                record.details.trail.as_ref().and_then(|trail| Some(trail.decode_header()?.submitted_at_ms));
            let is_erased = |name: &str| {
                item.versions.iter().any(|live| erased.contains(name, live.version, live.position))
                    || submitted_at_ms.is_some_and(|time_ms| erased.has_erasure_after(name, time_ms))
            };
            clear_names(record, is_erased, |detail| {
                detail.match_indices('"').any(|(index, _)| is_erased(&detail[index + 1..]))
            })
        })
    }
}

/// Removes the keys and prefixes that `is_erased` accepts, and the detail of the cause if it `has_erased_name`.
fn clear_names(
    mut record: ActionRecord,
    is_erased: impl Fn(&str) -> bool,
    has_erased_name: impl Fn(&str) -> bool,
) -> ActionRecord {
    let is_erased = |name: &str| !name.starts_with(crate::delegation::READ_PREFIX) && is_erased(name);
    record.details.erase(is_erased, false);
    let cause = match &mut record.decision {
        Decision::Held(hold) => Some(&mut hold.cause),
        Decision::Refused(cause) => Some(cause),
        Decision::Committed(commit) => commit.stop_cause.as_mut(),
    };
    if let Some(cause) = cause {
        cause.erase_keys(is_erased);
        if has_erased_name(&cause.detail) {
            cause.detail.clear();
        }
    }
    record
}

/// An invalid version counts as clear, because its error would repeat in each round.
fn is_item_clear(item: &Item, clear: impl Fn(ActionRecord) -> ActionRecord) -> bool {
    let mut records = item.iter_values().filter_map(|value| system::decode_value::<ActionRecord>(value).ok());
    records.all(|record| clear(record.clone()) == record)
}

/// Applies `clear` to the records that follow `after_key`, and advances it. Returns whether none is left.
fn rewrite_records(
    context: &mut Context<'_>,
    after_key: &mut Option<String>,
    clear: impl Fn(&ActionId, &Item, ActionRecord) -> ActionRecord,
) -> Result<bool> {
    for _ in 0..MAX_STEP_PAGE_COUNT {
        let items = context.transaction.list_items(ACTION_PREFIX, after_key.as_deref(), PAGE_SIZE)?;
        let (is_last_page, mut has_written) = (items.len() < PAGE_SIZE, false);
        for item in items {
            if let Some(id) =
                ActionId::parse_key(&item.key).filter(|id| !is_item_clear(&item, |record| clear(id, &item, record)))
                && let Some(record) = get_record_or_hold(context.transaction, &id)?
            {
                if !context.transaction.has_capacity() {
                    return Ok(false);
                }
                let record = clear(&id, &item, record);
                write_record(context.transaction, &id, &record)?;
                skip_stopped_effect(context, &id, record)?;
                has_written = true;
            }
            *after_key = Some(item.key);
        }
        // Each listing costs more with each write of the round.
        if is_last_page || has_written {
            return Ok(is_last_page);
        }
    }
    Ok(false)
}

pub fn is_in_deleted_scope(view: &mut dyn ItemView, request_id: &str) -> Result<bool> {
    let Some(id) = ScopeId::from_name(request_id) else { return Ok(false) };
    Ok(DeletedScope::load(view, id)?.is_some())
}

/// Returns the cause with which the gate refuses `submission` because of `erasures`.
pub fn find_erasure_cause(
    view: &mut dyn ItemView,
    submission: &Submission,
    erasures: &Erasures,
) -> Result<Option<Cause>> {
    if is_in_deleted_scope(view, &submission.request_id)? {
        return Ok(Some(Cause::new(Reason::Cancelled, "the action's scope was deleted")));
    }
    for (seen, reads) in &submission.reads.groups {
        let is_stale = |read: &Read| {
            !matches!(read.selector, Selector::Key { is_absent: true, .. })
                && !Delegation::is_declaration(read)
                && erasures.covers(read.get_name(), seen.cursor.position)
        };
        // A cursor of a lost log says nothing about the positions of this one.
        if reads.iter().any(is_stale) && view.contains_cursor(seen.cursor)? {
            return Ok(Some(Cause::new(Reason::StaleRead, ERASED_READ_DETAIL)));
        }
    }
    Ok(None)
}

/// As [`find_erasure_cause`], for the erasures of `view`.
pub(super) fn find_logged_erasure_cause(view: &mut dyn ItemView, submission: &Submission) -> Result<Option<Cause>> {
    let position = submission.reads.groups.iter().map(|(seen, _)| seen.cursor.position).min();
    let erasures = Erasures::load_after(view, position.unwrap_or(Position::MAX))?;
    find_erasure_cause(view, submission, &erasures)
}

/// Removes from a new refusal the names of those `reads` that precede their erasure, which the log would otherwise regain.
pub(super) fn clear_refusal(view: &mut dyn ItemView, reads: &ReadSet, record: &mut ActionRecord) -> Result<()> {
    let position = reads.groups.iter().map(|(seen, _)| seen.cursor.position).min();
    let (Decision::Refused(cause), Some(position)) = (&mut record.decision, position) else { return Ok(()) };
    let (erasures, mut names) = (Erasures::load_after(view, position)?, BTreeSet::new());
    for (seen, group) in &reads.groups {
        let declared = group.iter().filter(|read| !Delegation::is_declaration(read)).map(|read| read.get_name());
        names.extend(declared.filter(|name| erasures.covers(name, seen.cursor.position)));
    }
    if !names.is_empty() {
        record.details.erase(|name| names.contains(name), false);
        cause.erase_keys(|name| names.contains(name));
        if cause.reason == Reason::StaleRead && cause.changed_keys.is_empty() {
            ERASED_READ_DETAIL.clone_into(&mut cause.detail);
        }
    }
    Ok(())
}

/// Fails unless `principal`, and its `delegation` if any, may delete every key that can be under the stored `prefix`.
pub fn check_erasure_permission(
    view: &mut dyn ItemView,
    principal: &Principal,
    delegation: Option<&Delegation>,
    prefix: &str,
) -> Result<()> {
    limits::validate_stored_prefix(prefix)?;
    let policy = get_policy(view)?;
    let rule_names = policy.writers.keys().chain(policy.kinds.values().flat_map(|kind| &kind.required_reads));
    let narrower_names = rule_names.filter(|other| is_under_prefix(other.as_bytes(), prefix));
    let violation = narrower_names.map(String::as_str).chain([prefix]).find_map(|name| {
        let find_delegated_violation = || delegation?.find_removal_violation(&policy, principal, name);
        policy.find_write_violation(principal, name, true).or_else(find_delegated_violation)
    });
    let violation = violation.or(scope::find_write_violation(view, principal, prefix)?);
    violation.map_or(Ok(()), |description| Err(Error::PermissionDenied(description)))?;
    let id = ScopeId::from_key(prefix);
    let is_whole_scope = prefix == id.map(|id| id.build_prefix()).unwrap_or_default();
    if is_whole_scope { erasure::check_whole_scope_permission(principal, id) } else { Ok(()) }
}

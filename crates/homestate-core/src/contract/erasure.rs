//! Removes an erased prefix from the actions: from refusals, held actions, pending effects and watches. A deleted scope's
//! actions also lose their payloads and results. Their records stay, because they are the duplicate records.

use std::collections::BTreeSet;

use super::{
    ACTION_PREFIX, ActionId, ActionRecord, Cause, Decision, HoldIndex, Reason, Submission, get_policy, get_record,
    get_record_or_hold, hold::get_content, outbox, permit::skip_stopped_effect, resume::refuse_action, success_writes,
    watch, write_record,
};
use crate::{
    Error, Position, Principal, Result,
    delegation::Delegation,
    erasure::{DeletedScope, Erasures},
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
        record.details.erase(|name| self.has_name(name), self.has_action(id));
        let cause = match &mut record.decision {
            Decision::Held(hold) => Some(&mut hold.cause),
            Decision::Refused(cause) => Some(cause),
            Decision::Committed(commit) => {
                commit.result.take_if(|_| self.has_action(id));
                if self.has_action(id) && commit.is_pending() {
                    commit.stop_cause.get_or_insert_with(|| self.build_cause(&ReadSet::default()));
                }
                commit.stop_cause.as_mut()
            }
        };
        if let Some(cause) = cause {
            cause.erase_keys(|key| self.has_name(key));
            // A detail quotes keys with `{:?}`.
            let quoted_prefix = format!("{:?}", self.prefix);
            if cause.detail.contains(&quoted_prefix[..quoted_prefix.len() - 1]) {
                cause.detail.clear();
            }
        }
        record
    }

    /// An invalid version counts as clear, because its error would repeat in each round.
    fn is_record_clear(&self, id: &ActionId, item: &Item) -> bool {
        let mut records = item.iter_values().filter_map(|value| system::decode_value::<ActionRecord>(value).ok());
        records.all(|record| self.clear_record(id, record.clone()) == record)
    }

    /// Ends the held actions and stops the pending effects that name an erased key. Returns `false` if the transaction has no
    /// room for all.
    pub fn clear_pending_actions(&self, context: &mut Context<'_>) -> Result<bool> {
        for id in HoldIndex::load(context.transaction)?.iter_ids() {
            let Some(content) = get_content(context.transaction, id)? else { continue };
            let submission = &content.submission;
            let is_erased = self.has_action(id)
                || self.has_read(&submission.reads)
                || submission.iter_writes().any(|write| self.has_name(&write.key));
            if is_erased
                && let Some(record) = get_record_or_hold(context.transaction, id)?.filter(ActionRecord::is_held)
            {
                refuse_action(context, id, record, self.build_cause(&submission.reads))?;
            }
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
                && !self.is_record_clear(&id, &item)
                && let Some(record) = system::decode_item(&item, ActionRecord::merge)?
            {
                system::write_value(context.transaction, &item.key, &self.clear_record(&id, record))?;
            }
        }
        Ok(success_writes::clear_success_writes(context.transaction, self)?
            && watch::clear_watches(context.transaction, self, context.now_ms)?)
    }

    /// Clears the records that follow `after_key`, and advances it. Returns whether none is left.
    pub fn clear_records(&self, context: &mut Context<'_>, after_key: &mut Option<String>) -> Result<bool> {
        for _ in 0..MAX_STEP_PAGE_COUNT {
            let items = context.transaction.list_items(ACTION_PREFIX, after_key.as_deref(), PAGE_SIZE)?;
            let (is_last_page, mut has_written) = (items.len() < PAGE_SIZE, false);
            for item in items {
                if let Some(id) = ActionId::parse_key(&item.key).filter(|id| !self.is_record_clear(id, &item))
                    && let Some(record) = get_record_or_hold(context.transaction, &id)?
                {
                    if !context.transaction.has_capacity() {
                        return Ok(false);
                    }
                    let record = self.clear_record(&id, record);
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
    violation.map_or(Ok(()), |description| Err(Error::PermissionDenied(description)))
}

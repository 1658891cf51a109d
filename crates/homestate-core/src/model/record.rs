//! The replicated record of a held or decided action. It is also the duplicate record, so it never expires, but it
//! becomes a [summary](super::summary).
//!
//! The authority writes the record of a gated action and the device that of a local or escrow
//! action. Either may add an outcome later, so concurrent versions merge field by field.

use std::{
    collections::{BTreeSet, HashSet},
    fmt::Write,
};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    ActionRecordV1, ActionState, ActionStatus, Cause, Charge, Commit, ContentHash, Decision, Hold, KeyChange, Outcome,
    Reason, RecordDetails, Spend, Transition, is_same_content,
    lost_report::{add_lost_reports, has_lost_reports},
    summary::{find_summarized_records, has_summaries, hash_request_id, merge_summary},
};
use crate::{
    Cursor, DeviceId, Error, Position, Result, Version,
    id::HolderId,
    item::{CausalContext, Item, PreparedWrite, UNKNOWN_READ_POSITION},
    membership,
    system::{self, SystemKey},
    token::{find_read_position, retain_received_versions},
    view::{ItemView, Transaction},
};

pub const ACTION_PREFIX: &str = SystemKey::Action.get_prefix();
/// Separates the request id from the device in a key. No request id contains it.
const KEY_SEPARATOR: char = '\u{1}';
/// The separator and the device.
const KEY_SUFFIX_BYTES: usize = 17;
const PAGE_SIZE: usize = 1024;

/// The identity of an action.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActionId {
    pub request_id: String,
    pub device: DeviceId,
}

impl system::SystemValue for ActionId {}

impl ActionId {
    pub fn new(request_id: &str, device: DeviceId) -> Self {
        Self { request_id: request_id.to_owned(), device }
    }

    pub fn build_key(&self, prefix: &str) -> String {
        let mut key = String::with_capacity(prefix.len() + self.request_id.len() + KEY_SUFFIX_BYTES);
        key.extend([prefix, &self.request_id]);
        key.push(KEY_SEPARATOR);
        write!(key, "{}", self.device).expect("writing to a string cannot fail");
        key
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        Self::parse_prefixed_key(ACTION_PREFIX, key)
    }

    pub fn parse_prefixed_key(prefix: &str, key: &str) -> Option<Self> {
        let (request_id, device) = key.strip_prefix(prefix)?.split_once(KEY_SEPARATOR)?;
        Some(Self::new(request_id, device.parse().ok()?))
    }

    /// Fails unless a retry has the content of the action that has this id.
    pub fn check_content(&self, known: &ContentHash, submitted: &ContentHash) -> Result<()> {
        if is_same_content(known, submitted) { Ok(()) } else { Err(self.build_content_error()) }
    }

    /// As [`Self::check_content`], with an error that states the decision in `record`.
    pub fn check_record(&self, record: &ActionRecord, submitted: &ContentHash) -> Result<()> {
        match is_same_content(&record.content_hash, submitted) {
            true => Ok(()),
            false => Err(self.build_reuse_error("with other content", Some(record))),
        }
    }

    pub fn build_content_error(&self) -> Error {
        self.build_reuse_error("with other content", None)
    }

    /// It advises a new request id only if `record` proves that the first request has had no effect.
    pub(crate) fn build_reuse_error(&self, difference: &str, record: Option<&ActionRecord>) -> Error {
        let state = match record.map(|record| &record.decision) {
            Some(Decision::Refused(_)) => "was refused; use a new request_id",
            Some(Decision::Committed(_)) => "has committed; another request_id would run it again",
            Some(Decision::Held(_)) => "is held and may yet commit; another request_id could run it twice",
            None => "may have taken effect; a retry must repeat the same content, tokens included",
        };
        Error::InvalidInput(format!(
            "request_id {:?} already names a request {difference}, which {state}",
            self.request_id
        ))
    }
}

/// One open of one store. Only the process whose request committed an action gets its permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Process {
    pub holder: HolderId,
    /// Drawn at random at each open.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ActionRecord {
    pub content_hash: ContentHash,
    pub kind: String,
    /// The end of the log prefix against which the action was decided.
    pub position: Position,
    /// `None` if the device decided, or the action is held.
    pub decided_at_ms: Option<i64>,
    pub decision: Decision,
    /// Only the record's item has them.
    #[serde(skip)]
    pub details: RecordDetails,
}

impl system::SystemValue for ActionRecord {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        Ok(postcard::from_bytes::<ActionRecordV1>(document)?.into())
    }

    fn append_trailer(&self, bytes: &mut Vec<u8>) -> Result<()> {
        if self.details != RecordDetails::default() {
            crate::encoding::append_document(bytes, &self.details)?;
        }
        Ok(())
    }

    fn decode_current(document: &[u8]) -> Result<Self> {
        let (record, trailer) = postcard::take_from_bytes(document)?;
        Ok(if trailer.is_empty() { record } else { Self { details: postcard::from_bytes(trailer)?, ..record } })
    }
}

impl ActionRecord {
    /// The `read_position` of a record that a repair has written again under a new version. No other record has it.
    pub const REWRITE_READ_POSITION: Position = 2;

    /// Returns the initial state of an action that has reached the gate.
    pub(crate) fn for_arrival(content_hash: ContentHash, kind: &str, spend: Option<Spend>, expires_at_ms: i64) -> Self {
        let hold = Hold { cause: Cause::new(Reason::NeedsGate, ""), spend, expires_at_ms, is_cancel_requested: false };
        Self {
            content_hash,
            kind: kind.to_owned(),
            position: 0,
            decided_at_ms: None,
            decision: Decision::Held(hold.into()),
            details: RecordDetails::default(),
        }
    }

    /// Ends the hold with the gate's decision against the log through `position`.
    pub(crate) fn decide(&mut self, transition: Transition, position: Position, now_ms: i64) -> Result<()> {
        self.decision.apply(transition)?;
        (self.position, self.decided_at_ms) = (position, Some(now_ms));
        Ok(())
    }

    /// Reports whether the gate decided the action before the last cloud restore that `view` shows.
    pub fn precedes_restore(&self, view: &mut dyn ItemView) -> Result<bool> {
        let start_time_ms = crate::restore::get_state(view)?.start_time_ms;
        Ok(self.decided_at_ms.is_some_and(|time_ms| time_ms < start_time_ms))
    }

    /// Returns the versions of the action's `writes` and of its applied `writes_on_success`.
    pub fn list_written_versions(&self, view: &mut dyn ItemView, id: &ActionId) -> Result<Vec<Version>> {
        let Some(commit) = self.get_commit() else { return Ok(Vec::new()) };
        let all_writes = commit.writes.iter().chain(&self.details.earlier_writes.0);
        let mut versions = Vec::from_iter(all_writes.flat_map(|(last, count)| last.list_through(*count)));
        if commit.outcome == Some(Outcome::Succeeded) {
            versions.extend(super::WriteId::for_success(&id.request_id).list_all_versions(view, id.device)?);
        }
        Ok(versions)
    }

    pub fn is_held(&self) -> bool {
        matches!(self.decision, Decision::Held(_))
    }

    pub fn get_commit(&self) -> Option<&Commit> {
        match &self.decision {
            Decision::Committed(commit) => Some(commit),
            Decision::Held(_) | Decision::Refused(_) => None,
        }
    }

    pub fn get_commit_mut(&mut self) -> Option<&mut Commit> {
        match &mut self.decision {
            Decision::Committed(commit) => Some(commit),
            Decision::Held(_) | Decision::Refused(_) => None,
        }
    }

    /// A commit wins over a refusal, which only a restore can make concurrent with it, and both win over a hold.
    pub fn merge(mut self, mut other: Self) -> Self {
        let get_rank = |record: &Self| (record.get_commit().is_some(), !record.is_held());
        let (own, others) = (std::mem::take(&mut self.details), std::mem::take(&mut other.details));
        let mut details = if get_rank(&other) > get_rank(&self) { others.merge(own) } else { own.merge(others) };
        let get_writes = |record: &Self| record.get_commit()?.writes;
        let all_writes = [get_writes(&self), get_writes(&other)];
        let merged = self.merge_decisions(other);
        details.earlier_writes.extend(all_writes.into_iter().filter(|writes| *writes != get_writes(&merged)).flatten());
        Self { details, ..merged }
    }

    fn merge_decisions(mut self, other: Self) -> Self {
        match (&mut self.decision, other.decision) {
            (Decision::Committed(commit), Decision::Held(hold)) => {
                commit.is_cancel_requested |= hold.is_cancel_requested
            }
            (Decision::Held(_), decision @ Decision::Committed(_)) => {
                return Self { decision, ..other }.merge_decisions(self);
            }
            (Decision::Committed(commit), Decision::Committed(other_commit)) => {
                commit.is_repeated |= (self.position, self.decided_at_ms) != (other.position, other.decided_at_ms);
                commit.merge(*other_commit)
            }
            (Decision::Held(hold), Decision::Held(other)) => hold.is_cancel_requested |= other.is_cancel_requested,
            (Decision::Held(_), decision) | (_, decision @ Decision::Committed(_)) => {
                return Self { decision, ..other };
            }
            (_, Decision::Held(_) | Decision::Refused(_)) => {}
        }
        self
    }

    /// As [`Self::merge`], with a version that follows this one in the log.
    pub(crate) fn merge_later(self, later: Self) -> Self {
        let later = later.discard_contradicting_report(&self);
        self.merge(later)
    }

    /// Prepares this version for its merge with `earlier`, which precedes it in the log.
    pub(crate) fn discard_contradicting_report(mut self, earlier: &Self) -> Self {
        if (self.position, self.decided_at_ms) == (earlier.position, earlier.decided_at_ms)
            && let (Some(commit), Some(earlier)) = (self.get_commit_mut(), earlier.get_commit())
        {
            commit.discard_contradicting_report(earlier);
        }
        self
    }

    pub fn get_status(&self, id: &ActionId) -> ActionStatus {
        let build_status = |state| ActionStatus {
            decided_at_ms: self.decided_at_ms,
            decided_at_position: Some(self.position),
            ..ActionStatus::new(&id.request_id, id.device, &self.kind, state)
        };
        let commit = match &self.decision {
            Decision::Held(hold) => {
                let status = ActionStatus::new(&id.request_id, id.device, &self.kind, ActionState::Held);
                let status = ActionStatus { spend: hold.spend.clone(), ..status };
                return status.with_cause(hold.get_visible_cause());
            }
            Decision::Refused(cause) => return build_status(ActionState::Refused).with_cause(cause.clone()),
            Decision::Committed(commit) => commit,
        };
        let writes = &self.details.contesting_writes;
        let status = ActionStatus {
            outcome: commit.outcome,
            contested: commit.contest.is_contested(),
            contested_cause: commit.contest.get_cause(),
            consistency: Some(commit.class),
            spend: commit.charge.as_ref().map(|charge| charge.spend.clone()),
            charged: commit.get_net_charge(),
            overcharged: commit.is_overcharged(),
            result: commit.result.clone(),
            write_versions: commit.get_write_versions(),
            changes: writes.iter().map(|(key, author)| KeyChange::new(key.clone(), author.clone())).collect(),
            ..build_status(ActionState::Committed)
        };
        commit.get_visible_cause().into_iter().fold(status, ActionStatus::with_cause)
    }
}

/// Returns the record of `id` if the action is decided.
pub fn get_record(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionRecord>> {
    Ok(get_record_or_hold(view, id)?.filter(|record| !record.is_held()))
}

pub fn get_record_or_hold(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionRecord>> {
    let stored = system::with_item(view, &id.build_key(ACTION_PREFIX), |_, item| decode_record(item))?;
    merge_summary(view, id, stored)?.map(|record| add_lost_reports(view, id, record)).transpose()
}

/// As [`get_record_or_hold`], if the record's item were `item`.
pub(crate) fn resolve_item(view: &mut dyn ItemView, id: &ActionId, item: &Item) -> Result<Option<ActionRecord>> {
    merge_summary(view, id, decode_record(item)?)?.map(|record| add_lost_reports(view, id, record)).transpose()
}

/// Merges the live versions of a record in the order of the log.
fn decode_record(item: &Item) -> Result<Option<ActionRecord>> {
    let mut versions: SmallVec<[_; 2]> = item.versions.iter().collect();
    versions.sort_by_key(|live| live.position.unwrap_or(Position::MAX));
    versions.into_iter().filter_map(|live| live.value.as_ref()).try_fold(None, |merged, value| {
        let record: ActionRecord = system::decode_value(value)?;
        let Some(earlier) = merged else { return Ok(Some(record)) };
        Ok(Some(ActionRecord::merge_later(earlier, record)))
    })
}

/// Stores the merge of versions whose outcomes contradict each other, which an earlier release merges differently.
pub(crate) fn replace_contradicting_versions(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: &ActionRecord,
) -> Result<()> {
    if record.get_commit().is_some_and(Commit::is_contradicted)
        && transaction.get_item(&id.build_key(ACTION_PREFIX))?.is_conflict()
    {
        write_record(transaction, id, record)?;
    }
    Ok(())
}

/// Returns the position of the oldest live version of the record of `id`, if one has a position.
pub fn get_record_position(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Position>> {
    Ok(view.get_item(&id.build_key(ACTION_PREFIX))?.versions.iter().filter_map(|live| live.position).min())
}

/// Replaces every version of the record of `id`.
pub fn write_record(transaction: &mut dyn Transaction, id: &ActionId, record: &ActionRecord) -> Result<()> {
    system::write_value(transaction, &id.build_key(ACTION_PREFIX), record)
}

/// Applies `transition` to `record`, and writes the record if that changed it.
pub fn apply_transition(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: ActionRecord,
    transition: Transition,
) -> Result<ActionRecord> {
    let mut updated = record.clone();
    updated.decision.apply(transition)?;
    if updated != record {
        write_record(transaction, id, &updated)?;
    }
    Ok(updated)
}

/// Writes the record of an action that has none, without a second lookup.
pub(crate) fn insert_record(transaction: &mut dyn Transaction, id: &ActionId, record: &ActionRecord) -> Result<()> {
    let value = Some(system::encode_value(record)?);
    transaction
        .write(PreparedWrite { key: id.build_key(ACTION_PREFIX), value, basis: CausalContext::default() })
        .map(drop)
}

/// Applies an action's user writes, and returns the value of [`Commit::writes`].
pub(crate) fn apply_writes(
    transaction: &mut dyn Transaction,
    writes: impl IntoIterator<Item = PreparedWrite>,
) -> Result<Option<(Version, u32)>> {
    (1..).zip(writes).try_fold(None, |_, (count, write)| Ok(Some((transaction.write(write)?, count))))
}

/// Limits the read positions of `writes`, which were prepared at `cursor`, to what that log shares with the log of `view`.
/// A cloud restore may have lost the rest.
pub fn limit_read_positions<'a>(
    view: &mut dyn ItemView,
    cursor: Cursor,
    writes: impl IntoIterator<Item = &'a mut PreparedWrite>,
) -> Result<()> {
    if !view.contains_cursor(cursor)? {
        let limit = find_read_position(view, cursor)?.unwrap_or(UNKNOWN_READ_POSITION);
        writes.into_iter().for_each(|write| write.basis.read_position = write.basis.read_position.min(limit));
    }
    Ok(())
}

/// As [`apply_writes`], for writes that were prepared at `cursor`.
pub(crate) fn apply_submitted_writes(
    transaction: &mut dyn Transaction,
    cursor: Cursor,
    mut writes: Vec<PreparedWrite>,
) -> Result<Option<(Version, u32)>> {
    if !writes.is_empty() {
        limit_read_positions(transaction, cursor, &mut writes)?;
    }
    // The submitter may have lost a write that it read.
    writes.iter_mut().try_for_each(|write| retain_received_versions(transaction, &mut write.basis.supersedes))?;
    apply_writes(transaction, writes)
}

/// Finds the action that `request_id` names for `device`: its own, or else the only one of the
/// household with that id. If there is none, `DEVICE:REQUEST_ID` names the action of that submitter.
pub fn resolve_action(view: &mut dyn ItemView, request_id: &str, device: DeviceId) -> Result<(ActionId, ActionRecord)> {
    let result = resolve_request_id(view, request_id, device);
    // The prefix may take a valid request id beyond the limit of its length.
    let is_too_long = super::action::validate_stored_name("request_id", request_id).is_err();
    if (is_too_long || matches!(result, Err(Error::NotFound(_))))
        && let Some((prefix, request_id)) = request_id.split_once(':')
        && let Some(submitter) = prefix.parse::<DeviceId>().ok().filter(|submitter| submitter.to_string() == prefix)
    {
        let id = ActionId::new(request_id, submitter);
        if let Some(record) = get_record_or_hold(view, &id)? {
            return end_orphaned_effect(view, (id, record));
        }
        // Only the prefix has made the name invalid, as it does with each name of a scope.
        if is_too_long && super::action::validate_stored_name("request_id", request_id).is_ok() {
            return Err(build_unknown_action_error(&format!("{prefix}:{request_id}")));
        }
    }
    result
}

fn resolve_request_id(view: &mut dyn ItemView, request_id: &str, device: DeviceId) -> Result<(ActionId, ActionRecord)> {
    super::action::validate_stored_name("request_id", request_id)?;
    let own_id = ActionId::new(request_id, device);
    if let Some(record) = get_record_or_hold(view, &own_id)? {
        return end_orphaned_effect(view, (own_id, record));
    }
    let mut devices: BTreeSet<_> = find_summarized_records(view, || hash_request_id(request_id))?.into_keys().collect();
    let items = view.list_items(&format!("{ACTION_PREFIX}{request_id}{KEY_SEPARATOR}"), None, usize::MAX)?;
    devices.extend(items.iter().filter_map(|item| ActionId::parse_key(&item.key)).map(|id| id.device));
    if devices.len() > 1 {
        let names = Vec::from_iter(devices.iter().map(|device| format!("{device}:{request_id}")));
        return Err(Error::InvalidInput(format!(
            "several other devices have an action with request_id {request_id:?}; pass one of {names:?}"
        )));
    }
    let id = ActionId::new(request_id, devices.pop_first().unwrap_or(device));
    let record = get_record_or_hold(view, &id)?.ok_or_else(|| build_unknown_action_error(request_id))?;
    end_orphaned_effect(view, (id, record))
}

pub(crate) fn build_unknown_action_error(request_id: &str) -> Error {
    Error::NotFound(format!("no action has request_id {request_id:?}"))
}

/// Returns up to `limit` recorded actions of the household that follow `after`, by request id. A summary has no
/// request id, and is not listed.
pub fn list_actions(view: &mut dyn ItemView, after: Option<&ActionId>, limit: usize) -> Result<Vec<ActionStatus>> {
    let records = list_records(view, after, limit)?.into_iter();
    records.map(|entry| end_orphaned_effect(view, entry).map(|(id, record)| record.get_status(&id))).collect()
}

/// Gives a removed device's pending effect the outcome `unknown`. Doing so at the removal would read every record.
pub(crate) fn end_orphaned_effect(
    view: &mut dyn ItemView,
    (id, mut record): (ActionId, ActionRecord),
) -> Result<(ActionId, ActionRecord)> {
    if record.get_commit().is_some_and(|commit| commit.is_pending() && commit.process.is_some())
        && membership::get_device(view, id.device)?.is_some_and(|device| device.is_removed())
    {
        record.decision.apply(Transition::Finish(Outcome::Unknown.into()))?;
    }
    Ok((id, record))
}

/// Returns the charges that [`super::charge::list_charges`] omits, because a rolled back store has committed their action again.
pub(crate) fn find_repeated_charges(view: &mut dyn ItemView) -> Result<Vec<Charge>> {
    let (mut charges, mut after_key) = (Vec::new(), None);
    let identify_commit = |record: &ActionRecord| {
        let commit = record.get_commit()?;
        commit.charge.clone().map(|charge| ((record.position, commit.process, charge.funding), charge))
    };
    loop {
        let mut items = view.list_items(ACTION_PREFIX, after_key.as_deref(), PAGE_SIZE)?;
        for item in items.iter().filter(|item| item.versions.len() > 1) {
            let merged = decode_record(item)?.as_ref().and_then(identify_commit);
            let mut identities = HashSet::<_>::from_iter(merged.map(|(identity, _)| identity));
            let mut unchanged_identities = HashSet::new();
            for live in item.versions.iter().filter(|live| !crate::restore::may_be_copy_version(live.version)) {
                let Some(record) = live.value.as_deref().map(system::decode_value).transpose()? else { continue };
                let Some((identity, charge)) = identify_commit(&record) else { continue };
                // Besides a repair, only the commit writes an unchanged record, so two equal ones are two commits.
                let is_repeated = live.read_position != ActionRecord::REWRITE_READ_POSITION
                    && record.get_commit().is_some_and(Commit::is_unchanged)
                    && !unchanged_identities.insert(identity);
                charges.extend((identities.insert(identity) || is_repeated).then_some(charge));
            }
        }
        let Some(last) = items.pop() else { return Ok(charges) };
        after_key = Some(last.key);
    }
}

/// Returns every record that has an item and that `filter` accepts. It reads all of those: only for restores.
pub(crate) fn find_records(
    view: &mut dyn ItemView,
    filter: impl Fn(&ActionId, &Commit) -> bool,
) -> Result<Vec<(ActionId, ActionRecord)>> {
    select_records(view, |id, record| record.get_commit().is_some_and(|commit| filter(id, commit)))
}

/// As [`find_records`], also for refusals and holds.
pub(crate) fn select_records(
    view: &mut dyn ItemView,
    filter: impl Fn(&ActionId, &ActionRecord) -> bool,
) -> Result<Vec<(ActionId, ActionRecord)>> {
    let mut found = Vec::new();
    visit_records(view, |_, (id, record)| {
        found.extend(filter(&id, &record).then_some((id, record)));
        Ok(())
    })?;
    Ok(found)
}

/// Visits every record that has an item, with one page in memory at a time.
pub(crate) fn visit_records(
    view: &mut dyn ItemView,
    mut visit: impl FnMut(&mut dyn ItemView, (ActionId, ActionRecord)) -> Result<()>,
) -> Result<()> {
    let mut after = None;
    loop {
        let page = list_records(view, after.as_ref(), PAGE_SIZE)?;
        let Some((last_id, _)) = page.last() else { return Ok(()) };
        after = Some(last_id.clone());
        page.into_iter().try_for_each(|entry| visit(view, entry))?;
    }
}

fn list_records(
    view: &mut dyn ItemView,
    after: Option<&ActionId>,
    limit: usize,
) -> Result<Vec<(ActionId, ActionRecord)>> {
    let after_key = after.map(|id| id.build_key(ACTION_PREFIX));
    let (items, has_summaries) = (view.list_items(ACTION_PREFIX, after_key.as_deref(), limit)?, has_summaries(view)?);
    let has_lost_reports = has_lost_reports(view)?;
    let read_entry = |item| {
        let (id, stored) = decode_entry(item)?;
        let merged = if has_summaries { merge_summary(view, &id, Some(stored.clone()))? } else { None };
        let record = merged.unwrap_or(stored);
        let record = if has_lost_reports { add_lost_reports(view, &id, record)? } else { record };
        Ok((id, record))
    };
    items.iter().map(read_entry).collect()
}

pub(crate) fn decode_entry(item: &Item) -> Result<(ActionId, ActionRecord)> {
    ActionId::parse_key(&item.key)
        .zip(decode_record(item)?)
        .ok_or_else(|| Error::Malformed(format!("{:?} is not an action record", item.key)))
}

//! The replicated record of a decided action. It is also the duplicate record, and never expires.
//!
//! The authority writes the record of a gated action and the device that of a local or escrow
//! action. Either may add an outcome later, so concurrent versions merge field by field.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{ActionState, ActionStatus, Cause, Consistency, ContentHash, Executor, JsonText, Outcome, Spend};
use crate::{
    Cursor, DeviceId, Error, Position, Result, Version,
    escrow::{Funding, HolderId},
    item::{Basis, Item, PreparedWrite},
    system,
    view::{ItemView, Transaction},
};

pub const ACTION_PREFIX: &str = "\0action/";
/// Separates the request id from the device in a key. No request id contains it.
const KEY_SEPARATOR: char = '\u{1}';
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

    pub(super) fn build_key(&self, prefix: &str) -> String {
        format!("{prefix}{}{KEY_SEPARATOR}{}", self.request_id, self.device)
    }

    pub(super) fn parse_key(key: &str) -> Option<Self> {
        let (request_id, device) = key.strip_prefix(ACTION_PREFIX)?.split_once(KEY_SEPARATOR)?;
        Some(Self::new(request_id, device.parse().ok()?))
    }

    /// Fails unless a retry has the content of the action that has this id.
    pub fn check_content<T: PartialEq>(&self, known: &T, submitted: &T) -> Result<()> {
        if known != submitted {
            return Err(Error::InvalidInput(format!(
                "request_id {:?} already names a request with other content; use a new request_id",
                self.request_id
            )));
        }
        Ok(())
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
    /// `None` if the device decided.
    pub decided_at_ms: Option<i64>,
    pub decision: Decision,
}

impl system::SystemValue for ActionRecord {}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    Refused(Cause),
    Committed(Box<Commit>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub class: Consistency,
    pub executor: Executor,
    /// Present for [`Executor::Device`].
    pub process: Option<Process>,
    /// The last of the action's writes and their count. Their sequences are consecutive.
    pub writes: Option<(Version, u32)>,
    pub charge: Option<Charge>,
    pub outcome: Option<Outcome>,
    /// Why the outcome is `not_run`, if a recheck or a cancellation prevented the start.
    pub not_run_cause: Option<Cause>,
    pub result: Option<JsonText>,
    /// Makes a repeated report, and so its writes, apply once.
    pub report_hash: Option<ContentHash>,
    pub is_contested: bool,
}

/// The money side of a committed action.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Charge {
    pub spend: Spend,
    pub funding: Funding,
    /// What the effect really cost, at most `spend.amount`.
    pub reported: Option<u64>,
    /// By refund id.
    pub refunds: BTreeMap<String, u64>,
    /// The part of `spend.amount` that the authority has returned to the ledger.
    pub credited: u64,
}

impl Charge {
    pub(super) fn new(spend: Spend, funding: Funding) -> Self {
        Self { spend, funding, reported: None, refunds: BTreeMap::new(), credited: 0 }
    }
}

impl Commit {
    pub fn get_write_versions(&self) -> Vec<Version> {
        let Some((last, count)) = self.writes else { return Vec::new() };
        let get_version = |offset: u32| Version { sequence: last.sequence.saturating_sub(offset.into()), ..last };
        (0..count).rev().map(get_version).collect()
    }

    pub fn is_void(&self) -> bool {
        self.outcome.is_some_and(Outcome::is_void)
    }

    /// Returns what the spend costs after its outcome and refunds.
    pub fn get_net_charge(&self) -> Option<u64> {
        let charge = self.charge.as_ref()?;
        let cost = if self.is_void() { 0 } else { charge.reported.unwrap_or(charge.spend.amount) };
        Some(charge.refunds.values().fold(cost.min(charge.spend.amount), |cost, refund| cost.saturating_sub(*refund)))
    }

    fn merge(&mut self, other: Self) {
        self.outcome = self.outcome.max(other.outcome);
        self.not_run_cause = self.not_run_cause.take().or(other.not_run_cause);
        self.result = self.result.take().or(other.result);
        self.report_hash = self.report_hash.or(other.report_hash);
        self.is_contested |= other.is_contested;
        if let (Some(charge), Some(other)) = (&mut self.charge, other.charge) {
            charge.reported = charge.reported.max(other.reported);
            charge.refunds.extend(other.refunds);
            charge.credited = charge.credited.max(other.credited);
        }
    }
}

impl ActionRecord {
    pub fn get_commit(&self) -> Option<&Commit> {
        match &self.decision {
            Decision::Committed(commit) => Some(commit),
            Decision::Refused(_) => None,
        }
    }

    pub fn get_commit_mut(&mut self) -> Option<&mut Commit> {
        match &mut self.decision {
            Decision::Committed(commit) => Some(commit),
            Decision::Refused(_) => None,
        }
    }

    /// A commit wins over a refusal, which only a restore can make concurrent with it.
    pub fn merge(mut self, other: Self) -> Self {
        match (self.get_commit_mut(), other.decision) {
            (Some(commit), Decision::Committed(other)) => commit.merge(*other),
            (None, decision @ Decision::Committed(_)) => return Self { decision, ..other },
            (_, Decision::Refused(_)) => {}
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
            Decision::Refused(cause) => return build_status(ActionState::Refused).with_cause(cause.clone()),
            Decision::Committed(commit) => commit,
        };
        let status = ActionStatus {
            outcome: commit.outcome,
            contested: commit.is_contested,
            consistency: Some(commit.class),
            spend: commit.charge.as_ref().map(|charge| charge.spend.clone()),
            charged: commit.get_net_charge(),
            result: commit.result.clone(),
            write_versions: commit.get_write_versions(),
            ..build_status(ActionState::Committed)
        };
        match &commit.not_run_cause {
            Some(cause) if commit.outcome == Some(Outcome::NotRun) => status.with_cause(cause.clone()),
            _ => status,
        }
    }
}

pub fn get_record(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionRecord>> {
    system::read_value(view, &id.build_key(ACTION_PREFIX), ActionRecord::merge)
}

/// Returns the position of the oldest live version of the record of `id`, if one has a position.
pub fn get_record_position(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Position>> {
    Ok(view.get_item(&id.build_key(ACTION_PREFIX))?.versions.iter().filter_map(|live| live.position).min())
}

/// Replaces every version of the record of `id`.
pub fn write_record(transaction: &mut dyn Transaction, id: &ActionId, record: &ActionRecord) -> Result<()> {
    system::write_value(transaction, &id.build_key(ACTION_PREFIX), record)
}

/// Writes the record of an action that has none, without a second lookup.
pub(super) fn insert_record(transaction: &mut dyn Transaction, id: &ActionId, record: &ActionRecord) -> Result<()> {
    let value = Some(system::encode_value(record)?);
    transaction.write(PreparedWrite { key: id.build_key(ACTION_PREFIX), value, basis: Basis::default() }).map(drop)
}

/// Applies an action's user writes, and returns the value of [`Commit::writes`].
pub(super) fn apply_writes(
    transaction: &mut dyn Transaction,
    writes: impl IntoIterator<Item = PreparedWrite>,
) -> Result<Option<(Version, u32)>> {
    (1..).zip(writes).try_fold(None, |_, (count, write)| Ok(Some((transaction.write(write)?, count))))
}

/// As [`apply_writes`], for writes that were prepared at `cursor`. If a cloud restore has lost that cursor, their read
/// positions say nothing about this log, so they count as below every purge horizon.
pub(super) fn apply_submitted_writes(
    transaction: &mut dyn Transaction,
    cursor: Cursor,
    mut writes: Vec<PreparedWrite>,
) -> Result<Option<(Version, u32)>> {
    if !writes.is_empty() && !transaction.contains_cursor(cursor)? {
        writes.iter_mut().for_each(|write| write.basis.read_position = 0);
    }
    apply_writes(transaction, writes)
}

/// Finds the action that `request_id` names for `device`: its own, or else the only one of the
/// household with that id.
pub fn resolve_action(view: &mut dyn ItemView, request_id: &str, device: DeviceId) -> Result<(ActionId, ActionRecord)> {
    super::action::validate_name("request_id", request_id)?;
    let own_id = ActionId::new(request_id, device);
    if let Some(record) = get_record(view, &own_id)? {
        return Ok((own_id, record));
    }
    match &view.list_items(&format!("{ACTION_PREFIX}{request_id}{KEY_SEPARATOR}"), None, 2)?[..] {
        [] => Err(Error::NotFound(format!("no action has request_id {request_id:?}"))),
        [item] => decode_entry(item),
        _ => Err(Error::InvalidInput(format!("several other devices have an action with request_id {request_id:?}"))),
    }
}

/// Returns up to `limit` decided actions of the household that follow `after`, by request id.
pub fn list_actions(view: &mut dyn ItemView, after: Option<&ActionId>, limit: usize) -> Result<Vec<ActionStatus>> {
    Ok(list_records(view, after, limit)?.iter().map(|(id, record)| record.get_status(id)).collect())
}

/// Returns every record that `filter` accepts. It reads all records: only for restores and removals.
pub(crate) fn find_records(
    view: &mut dyn ItemView,
    filter: impl Fn(&ActionId, &Commit) -> bool,
) -> Result<Vec<(ActionId, ActionRecord)>> {
    let (mut found, mut after) = (Vec::new(), None);
    loop {
        let page = list_records(view, after.as_ref(), PAGE_SIZE)?;
        let Some((last_id, _)) = page.last() else { return Ok(found) };
        after = Some(last_id.clone());
        found.extend(
            page.into_iter().filter(|(id, record)| record.get_commit().is_some_and(|commit| filter(id, commit))),
        );
    }
}

fn list_records(
    view: &mut dyn ItemView,
    after: Option<&ActionId>,
    limit: usize,
) -> Result<Vec<(ActionId, ActionRecord)>> {
    let after_key = after.map(|id| id.build_key(ACTION_PREFIX));
    view.list_items(ACTION_PREFIX, after_key.as_deref(), limit)?.iter().map(decode_entry).collect()
}

fn decode_entry(item: &Item) -> Result<(ActionId, ActionRecord)> {
    ActionId::parse_key(&item.key)
        .zip(system::decode_item(item, ActionRecord::merge)?)
        .ok_or_else(|| Error::Malformed(format!("{:?} is not an action record", item.key)))
}

//! The layouts of format version 1. They never change: stored items and content hashes depend on them.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{
    Action, ActionRecord, ActionWrite, Cause, Charge, Commit, Consistency, ContentHash, Decision, Executor, JsonText,
    KindPolicy, Outcome, Policy, Process, Report, Spend, Writers, action::compute_hash, content_hash::refine_hash,
    is_same_content,
};
use crate::{Position, Result, Role, Version, model::charge::Funding};

/// Hashes the fields that version 1 had, as it encoded them. A later field is appended only if it is set, so that an
/// action that is retried across an upgrade is its own duplicate.
pub(crate) fn hash_action(action: &Action) -> Result<ContentHash> {
    let Action {
        request_id,
        kind,
        consistency,
        reads,
        accept_conflicts,
        spend,
        writes,
        idempotency_key,
        fresh_from,
        expires_in_s,
        on_unavailable,
        executor,
        payload,
        depends_on,
        writes_on_success,
        not_before,
        // The stored request id has it.
        scope: _,
        group,
        basis_options: _,
    } = action;
    let rounded_payload = payload.as_ref().map(JsonText::normalize).transpose()?;
    let mut rounded_hash = compute_hash(&(
        (request_id, kind, consistency, reads, accept_conflicts, spend, writes),
        (idempotency_key, fresh_from, expires_in_s, on_unavailable, executor.resolve(None), rounded_payload),
    ))?;
    if !depends_on.is_empty() || !writes_on_success.is_empty() || group.is_some() {
        rounded_hash = compute_hash(&(rounded_hash, depends_on, writes_on_success, group.as_deref()))?;
    }
    if let Some(not_before) = not_before {
        rounded_hash = compute_hash(&(rounded_hash, not_before))?;
    }
    refine_hash(rounded_hash, payload.as_ref())
}

/// As [`hash_action`].
pub(crate) fn hash_report(Report { outcome, charged, result, writes }: &Report) -> Result<ContentHash> {
    let rounded_result = result.as_ref().map(JsonText::normalize).transpose()?;
    refine_hash(compute_hash(&(outcome, charged, rounded_result, writes))?, result.as_ref())
}

/// Returns `writes` as version 1 parsed them, if that differs: it took a JSON array of bytes for the value itself.
pub(crate) fn parse_byte_arrays(writes: &[ActionWrite]) -> Option<Vec<ActionWrite>> {
    let parse_array = |write: &ActionWrite| {
        serde_json::from_slice::<Vec<u8>>(write.value.as_deref().filter(|value| value.starts_with(b"["))?).ok()
    };
    let convert = |write: &ActionWrite| ActionWrite {
        key: write.key.clone(),
        value: parse_array(write).map(Into::into).or_else(|| write.value.clone()),
    };
    writes.iter().any(|write| parse_array(write).is_some()).then(|| writes.iter().map(convert).collect())
}

impl Action {
    /// Returns each hash that a record of this action may have.
    pub fn list_content_hashes(&self) -> Result<Vec<ContentHash>> {
        let version_1 = parse_byte_arrays(&self.writes).map(|writes| Self { writes, ..self.clone() });
        [self].into_iter().chain(&version_1).map(hash_action).collect()
    }

    /// Returns the hash that version 1 gave this action, if it differs from today's and is the one that `find_known_hash`
    /// returns for the request id.
    pub fn find_version_1_hash(
        &self,
        find_known_hash: impl FnOnce() -> Result<Option<ContentHash>>,
    ) -> Result<Option<ContentHash>> {
        let Some(writes) = parse_byte_arrays(&self.writes) else { return Ok(None) };
        let Some(known_hash) = find_known_hash()? else { return Ok(None) };
        Ok(Some(hash_action(&Self { writes, ..self.clone() })?).filter(|hash| is_same_content(hash, &known_hash)))
    }
}

#[derive(Deserialize)]
pub struct ActionRecordV1 {
    content_hash: ContentHash,
    kind: String,
    position: Position,
    decided_at_ms: Option<i64>,
    decision: DecisionV1,
}

#[derive(Deserialize)]
enum DecisionV1 {
    Refused(Cause),
    Committed(Box<CommitV1>),
}

#[derive(Deserialize)]
struct CommitV1 {
    class: Consistency,
    executor: Executor,
    process: Option<Process>,
    writes: Option<(Version, u32)>,
    charge: Option<ChargeV1>,
    outcome: Option<Outcome>,
    not_run_cause: Option<Cause>,
    result: Option<JsonText>,
    report_hash: Option<ContentHash>,
    contest: super::ContestState,
}

#[derive(Deserialize)]
struct ChargeV1 {
    spend: Spend,
    funding: Funding,
    reported: Option<u64>,
    refunds: BTreeMap<String, u64>,
    credited: u64,
}

impl From<ActionRecordV1> for ActionRecord {
    fn from(ActionRecordV1 { content_hash, kind, position, decided_at_ms, decision }: ActionRecordV1) -> Self {
        let decision = match decision {
            DecisionV1::Refused(cause) => Decision::Refused(cause),
            DecisionV1::Committed(commit) => Decision::Committed(Box::new(Commit {
                is_awaiting_archive: false,
                rewrite_count: 0,
                is_repeated: false,
                is_cancel_requested: false,
                class: commit.class,
                executor: commit.executor,
                process: commit.process,
                writes: commit.writes,
                charge: commit.charge.map(|ChargeV1 { spend, funding, reported, refunds, credited }| Charge {
                    spend,
                    funding,
                    reported,
                    refunds,
                    credited: credited.try_into().unwrap_or(i64::MAX),
                    credit_count: 0,
                }),
                outcome: commit.outcome,
                stop_cause: commit.not_run_cause,
                result: commit.result,
                report_hash: commit.report_hash,
                contest: commit.contest,
            })),
        };
        Self { content_hash, kind, position, decided_at_ms, decision, details: Default::default() }
    }
}

#[derive(Deserialize)]
pub(crate) struct PolicyV1 {
    kinds: BTreeMap<String, KindPolicyV1>,
    writers: BTreeMap<String, Writers>,
}

#[derive(Deserialize)]
pub(super) struct KindPolicyV1 {
    consistency: Consistency,
    required_reads: Vec<String>,
    grant: Option<String>,
    budget: Option<String>,
    max_amount: Option<u64>,
    roles: Option<Vec<Role>>,
    expires_in_s: Option<u64>,
    fresh_from: Vec<String>,
    max_staleness_s: Option<u64>,
}

impl From<KindPolicyV1> for KindPolicy {
    fn from(old: KindPolicyV1) -> Self {
        Self {
            consistency: old.consistency,
            required_reads: old.required_reads,
            grant: old.grant,
            budget: old.budget,
            max_amount: old.max_amount,
            roles: old.roles,
            expires_in_s: old.expires_in_s,
            fresh_from: old.fresh_from,
            max_staleness_s: old.max_staleness_s,
            ..Self::default()
        }
    }
}

impl From<PolicyV1> for Policy {
    fn from(PolicyV1 { kinds, writers }: PolicyV1) -> Self {
        Self { kinds: kinds.into_iter().map(|(kind, old)| (kind, old.into())).collect(), writers }
    }
}

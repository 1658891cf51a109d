//! The outbox: the committed actions whose effect the cloud has yet to run.
//!
//! One small item lists them, and one item per effect holds its payload and reads. A dispatcher
//! asks to start an effect, and sends the webhook only after that step has committed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, Cause, EffectResult, JsonText, Outcome, Spend, Submission,
    checks::recheck_commit,
    get_record, get_restore_hold,
    outcome::{credit_action, record_not_run, record_outcome},
    restore::build_removal_cause,
};
use crate::{DeviceId, Result, request::Context, system, token::ReadSet, view::ItemView};

pub const OUTBOX_KEY: &str = "\0outbox";
const EFFECT_PREFIX: &str = "\0effect/";
const MAX_PENDING_EFFECTS: usize = 256;

/// What an executor is told about a committed action.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Effect {
    pub request_id: String,
    /// The submitter.
    pub device: DeviceId,
    pub kind: String,
    pub spend: Option<Spend>,
    pub idempotency_key: Option<String>,
    pub payload: Option<JsonText>,
}

impl Effect {
    pub fn new(submission: &Submission, device: DeviceId) -> Self {
        Self {
            request_id: submission.request_id.clone(),
            device,
            kind: submission.kind.clone(),
            spend: submission.spend.clone(),
            idempotency_key: submission.idempotency_key.clone(),
            payload: submission.payload.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxEntry {
    pub kind: String,
    /// The dispatcher that first started the effect, and the authority's clock then.
    pub start: Option<(u64, i64)>,
}

#[derive(Serialize, Deserialize)]
struct StoredEffect {
    effect: Effect,
    reads: ReadSet,
    committed_at_ms: i64,
    expires_at_ms: i64,
}

impl system::SystemValue for StoredEffect {}
impl system::SystemValue for BTreeMap<ActionId, OutboxEntry> {}

/// The permission to send one effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispatch {
    pub effect: Effect,
    pub committed_at_ms: i64,
    /// The time since the effect was first started, which counts against the retry window.
    pub elapsed_ms: u64,
}

pub type Outbox = BTreeMap<ActionId, OutboxEntry>;

pub fn get_outbox(view: &mut dyn ItemView) -> Result<Outbox> {
    let merge = |mut left: Outbox, right: Outbox| {
        for (id, entry) in right {
            let start = entry.start;
            let known = left.entry(id).or_insert(entry);
            known.start = known.start.or(start);
        }
        left
    };
    Ok(system::read_value(view, OUTBOX_KEY, merge)?.unwrap_or_default())
}

pub(super) fn is_full(view: &mut dyn ItemView) -> Result<bool> {
    Ok(get_outbox(view)?.len() >= MAX_PENDING_EFFECTS)
}

pub(super) fn enqueue_effect(
    context: &mut Context<'_>,
    id: &ActionId,
    submission: &Submission,
    expires_at_ms: i64,
) -> Result<()> {
    let stored = StoredEffect {
        effect: Effect::new(submission, id.device),
        reads: submission.reads.clone(),
        committed_at_ms: context.now_ms,
        expires_at_ms,
    };
    system::write_value(context.transaction, &id.build_key(EFFECT_PREFIX), &stored)?;
    let mut outbox = get_outbox(context.transaction)?;
    outbox.insert(id.clone(), OutboxEntry { kind: submission.kind.clone(), start: None });
    system::write_value(context.transaction, OUTBOX_KEY, &outbox)
}

/// Writes the start record of an effect, or ends an effect that must not be sent.
///
/// `dispatcher` is a random id that its owner passes only until it has received a [`Dispatch`], so
/// the same id means that nothing was sent. After another dispatcher's start, the effect is sent
/// again only within `retry_window_ms`, which only an idempotent target has.
pub(super) fn start_effect(
    context: &mut Context<'_>,
    id: &ActionId,
    dispatcher: u64,
    retry_window_ms: Option<u64>,
) -> Result<Option<Dispatch>> {
    let mut outbox = get_outbox(context.transaction)?;
    let Some(entry) = outbox.get_mut(id) else { return Ok(None) };
    let stored: Option<StoredEffect> =
        system::read_value(context.transaction, &id.build_key(EFFECT_PREFIX), |left, _| left)?;
    let record = get_record(context.transaction, id)?;
    let commit = record.as_ref().and_then(|record| record.get_commit()).filter(|commit| commit.outcome.is_none());
    let (Some(stored), Some(commit), None) = (stored, commit, get_restore_hold(context.transaction)?) else {
        return finish_effect(context, id, Outcome::Unknown.into()).map(|()| None);
    };
    let cause = recheck_commit(context, &entry.kind, commit, &stored.reads, stored.expires_at_ms)?;
    if let Some((starter, started_at_ms)) = entry.start {
        let elapsed_ms = u64::try_from(context.now_ms.saturating_sub(started_at_ms)).unwrap_or(0);
        match retry_window_ms {
            Some(window_ms) if elapsed_ms < window_ms && cause.is_none() => {
                return Ok(Some(Dispatch {
                    effect: stored.effect,
                    committed_at_ms: stored.committed_at_ms,
                    elapsed_ms,
                }));
            }
            None if starter == dispatcher => {}
            _ => return finish_effect(context, id, Outcome::Unknown.into()).map(|()| None),
        }
    }
    match cause {
        // A repeated request may be a delayed copy of one whose dispatcher has since sent the effect.
        Some(_) if entry.start.is_some() => return finish_effect(context, id, Outcome::Unknown.into()).map(|()| None),
        Some(cause) => return skip_effect(context, id, cause).map(|()| None),
        None => entry.start = Some((dispatcher, context.now_ms)),
    }
    system::write_value(context.transaction, OUTBOX_KEY, &outbox)?;
    Ok(Some(Dispatch { effect: stored.effect, committed_at_ms: stored.committed_at_ms, elapsed_ms: 0 }))
}

pub(super) fn finish_effect(context: &mut Context<'_>, id: &ActionId, result: EffectResult) -> Result<()> {
    if let Some(record) = get_record(context.transaction, id)? {
        record_outcome(context.transaction, id, record, result)?;
    }
    remove_effect(context, id)
}

/// Ends an effect without sending it: as `not_run`, or as `unknown` if it was started before.
pub(super) fn skip_effect(context: &mut Context<'_>, id: &ActionId, cause: Cause) -> Result<()> {
    let is_unstarted = get_outbox(context.transaction)?.get(id).is_some_and(|entry| entry.start.is_none());
    match get_record(context.transaction, id)? {
        Some(record) if is_unstarted => record_not_run(context.transaction, id, record, Some(cause))?,
        _ => return finish_effect(context, id, Outcome::Unknown.into()),
    };
    remove_effect(context, id)
}

fn remove_effect(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let mut outbox = get_outbox(context.transaction)?;
    if outbox.remove(id).is_some() {
        system::write_value(context.transaction, OUTBOX_KEY, &outbox)?;
        system::delete_value(context.transaction, &id.build_key(EFFECT_PREFIX))?;
    }
    credit_action(context, id)
}

/// Cancels the unstarted effects of a removed device. With no device it follows a restore, which
/// may have lost start records, and ends every effect as `unknown`.
pub(super) fn abandon_effects(context: &mut Context<'_>, removed_device: Option<DeviceId>) -> Result<()> {
    get_outbox(context.transaction)?.iter().try_for_each(|(id, entry)| match removed_device {
        None => finish_effect(context, id, Outcome::Unknown.into()),
        Some(device) if id.device == device && entry.start.is_none() => skip_effect(context, id, build_removal_cause()),
        Some(_) => Ok(()),
    })
}

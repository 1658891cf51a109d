//! The outbox: the committed actions whose effect the cloud has yet to run.
//!
//! One small item lists them, and one item per effect holds its payload and reads. A dispatcher
//! asks to start an effect, and sends the webhook only after that step has committed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, Cause, Consistency, Dispatch, Effect, EffectResult, EffectState, Executor, Outbox, OutboxEntry, Outcome,
    Relations, Submission, Transition, apply_transition,
    checks::recheck_commit,
    get_record,
    outcome::{credit_action, record_not_run, record_outcome},
    restore::build_removal_cause,
};
use crate::{
    Cursor, DeviceId, EpochId, Result,
    request::Context,
    restore,
    scope::{self, Scope, ScopeId, Scopes},
    system::{self, SystemKey},
    token::ReadSet,
    view::ItemView,
};

pub const OUTBOX_KEY: &str = SystemKey::Outbox.get_key();
const EFFECT_PREFIX: &str = SystemKey::Effect.get_prefix();
/// Holds the authority's time before which the target wants no further attempt.
const RETRY_TIME_PREFIX: &str = SystemKey::EffectRetry.get_prefix();
/// No attempt has this id, so none can take the start record back.
const SEVERAL_ATTEMPTS: u64 = 0;
/// An effect that has waited this long for the archive says so in its status, which costs a write.
const VISIBLE_ARCHIVE_WAIT_MS: u64 = 5_000;
const MAX_KEY_POLL_INTERVAL_MS: u64 = 5_000;
const MAX_PENDING_EFFECTS: usize = 256;

#[derive(Serialize, Deserialize)]
struct StoredEffect {
    effect: Effect,
    reads: ReadSet,
    committed_at_ms: i64,
    expires_at_ms: i64,
}

impl system::SystemValue for StoredEffect {}

impl system::SystemValue for Outbox {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        let entries: BTreeMap<ActionId, (String, Option<(u64, i64)>)> = postcard::from_bytes(document)?;
        let convert = |(id, (kind, start))| (id, OutboxEntry { kind, start, committed_at_ms: None });
        Ok(entries.into_iter().map(convert).collect())
    }
}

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
    Ok(count_free_outbox_slots(view)? == 0)
}

/// Returns how many more webhooks can be pending, as `view` shows it.
pub fn count_free_outbox_slots(view: &mut dyn ItemView) -> Result<usize> {
    Ok(MAX_PENDING_EFFECTS.saturating_sub(get_outbox(view)?.len()))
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
    if submission.get_group().is_some() { Ok(()) } else { list_effect(context, id, &submission.kind) }
}

/// Hands a stored effect to the dispatcher. That of a group follows the success of the earlier ones.
pub(super) fn list_effect(context: &mut Context<'_>, id: &ActionId, kind: &str) -> Result<()> {
    let mut outbox = get_outbox(context.transaction)?;
    outbox
        .insert(id.clone(), OutboxEntry { kind: kind.to_owned(), start: None, committed_at_ms: Some(context.now_ms) });
    system::write_value(context.transaction, OUTBOX_KEY, &outbox)
}

/// Reports whether the effect of `id` is stored, and waits for [`list_effect`].
pub(super) fn is_waiting(view: &mut dyn ItemView, id: &ActionId) -> Result<bool> {
    Ok(Relations::load(view, id)?.group.is_some()
        && !view.get_versions(&id.build_key(EFFECT_PREFIX))?.is_absent()
        && !get_outbox(view)?.contains_key(id))
}

/// Call it when an effect has ended that may never have been listed.
pub(super) fn discard_waiting_effect(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    if is_waiting(context.transaction, id)? {
        system::delete_value(context.transaction, &id.build_key(EFFECT_PREFIX))?;
    }
    Ok(())
}

/// Rechecks an effect, and ends it if it must not be sent. Otherwise, with `attempt`, writes its start record.
///
/// `attempt` is a random id that its dispatcher passes only until it has received a [`Dispatch`], so
/// the same id means that nothing was sent. After another attempt's start, the effect is sent
/// again only within `retry_window_ms`, which only an idempotent target has.
pub(super) fn advance_effect(
    context: &mut Context<'_>,
    id: &ActionId,
    attempt: Option<u64>,
    retry_window_ms: Option<u64>,
) -> Result<EffectState> {
    let mut outbox = get_outbox(context.transaction)?;
    let Some(entry) = outbox.get_mut(id) else { return Ok(EffectState::Ended(None)) };
    let item = context.transaction.get_item(&id.build_key(EFFECT_PREFIX))?;
    let stored: Option<StoredEffect> = system::decode_item(&item, |left, _| left)?;
    let record = get_record(context.transaction, id)?;
    let commit = record.as_ref().and_then(|record| record.get_commit()).filter(|commit| commit.outcome.is_none());
    let (Some(stored), Some(commit), None) = (stored, commit, restore::get_awaited_devices(context.transaction)?)
    else {
        return abandon_effect(context, id);
    };
    let elapsed_ms = entry.start.map_or(0, |(_, started_at_ms)| get_duration_ms(started_at_ms, context.now_ms));
    let remaining_window_ms = match entry.start {
        Some((starter, _)) if Some(starter) != attempt => retry_window_ms.unwrap_or(0).saturating_sub(elapsed_ms),
        _ => u64::MAX,
    };
    if remaining_window_ms == 0 {
        return abandon_effect(context, id);
    }
    let relations = Relations::load(context.transaction, id)?;
    let cause = recheck_commit(context, id, &entry.kind, commit, (&stored.reads, &relations), stored.expires_at_ms)?;
    // A repeated start may be a delayed copy of one that was sent since, so any start record means `unknown`.
    if let Some(cause) = cause {
        return skip_effect(context, id, cause);
    }
    // A start record shows that an earlier leader knew the commit to be archived.
    let is_archived =
        entry.start.is_some() || item.versions.iter().any(|live| live.position <= Some(context.archived_position));
    let wait_ms = get_duration_ms(stored.committed_at_ms, context.now_ms);
    let transition = Transition::AwaitArchive(!is_archived && wait_ms >= VISIBLE_ARCHIVE_WAIT_MS);
    record.map(|record| apply_transition(context.transaction, id, record, transition)).transpose()?;
    if !is_archived {
        return Ok(EffectState::AwaitingArchive { retry_after_ms: (wait_ms / 4).clamp(100, VISIBLE_ARCHIVE_WAIT_MS) });
    }
    let remaining_ms = get_duration_ms(context.now_ms, stored.expires_at_ms).min(remaining_window_ms);
    // A former leader may store a delay between the check and the start of an attempt.
    if let delay_ms @ 1.. = get_retry_delay_ms(context, id)? {
        // The check after `remaining_ms` ends the effect.
        return Ok(EffectState::Deferred { delay_ms: delay_ms.min(remaining_ms + 1) });
    }
    if is_scope_key_missing(context, id)? {
        let delay_ms = (wait_ms / 4).clamp(100, MAX_KEY_POLL_INTERVAL_MS);
        return Ok(EffectState::Deferred { delay_ms: delay_ms.min(remaining_ms + 1) });
    }
    let Some(attempt) = attempt else { return Ok(EffectState::Pending { remaining_ms }) };
    let StoredEffect { effect, committed_at_ms, .. } = stored;
    let Some(effect) = find_scope(context, id)?.and_then(|scope| scope.decode_effect(effect)) else {
        return skip_effect(context, id, Cause::new(super::Reason::Policy, "the cloud cannot read the action"));
    };
    let start = Some(match entry.start {
        Some((starter, started_at_ms)) => (if starter == attempt { starter } else { SEVERAL_ATTEMPTS }, started_at_ms),
        None => (attempt, context.now_ms),
    });
    let is_from_version_1 = entry.committed_at_ms.is_none();
    if std::mem::replace(&mut entry.start, start) != start {
        system::write_value(context.transaction, OUTBOX_KEY, &outbox)?;
    }
    Ok(EffectState::Started(Box::new(Dispatch { effect, committed_at_ms, elapsed_ms, is_from_version_1 })))
}

/// Removes the reads and the payload of each effect that `range` affects. Returns those effects, with why they must stop.
pub(super) fn clear_effects(
    transaction: &mut dyn crate::view::Transaction,
    range: &super::ErasedRange<'_>,
) -> Result<Vec<(ActionId, Cause)>> {
    let (mut cleared, mut after_key) = (Vec::new(), None);
    while let Some(item) = transaction.list_items(EFFECT_PREFIX, after_key.as_deref(), 1)?.pop() {
        if let Some(id) = ActionId::parse_prefixed_key(EFFECT_PREFIX, &item.key)
            && let Some(mut stored) = system::decode_item::<StoredEffect>(&item, |first, _| first)?
            && (range.has_read(&stored.reads) || (range.has_action(&id) && stored.effect.payload.is_some()))
        {
            cleared.push((id, range.build_cause(&std::mem::take(&mut stored.reads))));
            stored.effect.payload = None;
            system::write_value(transaction, &item.key, &stored)?;
        }
        after_key = Some(item.key);
    }
    Ok(cleared)
}

/// Returns the scope of the action `id`, if the cloud is in its audience.
fn find_scope(context: &mut Context<'_>, id: &ActionId) -> Result<Option<Scope>> {
    Ok(Scopes::load(context.transaction)?.find_scope(ScopeId::from_name(&id.request_id)))
}

/// Reports whether the cloud is in the audience of the action `id`, and a restore has lost the key. A device returns it.
fn is_scope_key_missing(context: &mut Context<'_>, id: &ActionId) -> Result<bool> {
    let Some(scope_id) = ScopeId::from_name(&id.request_id) else { return Ok(false) };
    Ok(scope::get_scope(context.transaction, scope_id)?.is_some_and(|record| record.includes(None))
        && Scope::load(context.transaction, scope_id)?.is_none())
}

fn get_retry_delay_ms(context: &mut Context<'_>, id: &ActionId) -> Result<u64> {
    let retry_at_ms = system::read_value(context.transaction, &id.build_key(RETRY_TIME_PREFIX), i64::max)?;
    Ok(retry_at_ms.map_or(0, |retry_at_ms| get_duration_ms(context.now_ms, retry_at_ms)))
}

fn get_duration_ms(start_ms: i64, end_ms: i64) -> u64 {
    u64::try_from(end_ms.saturating_sub(start_ms)).unwrap_or(0)
}

/// Removes the start record of an `attempt` that sent nothing, unless another attempt has started too.
pub(super) fn release_effect(context: &mut Context<'_>, id: &ActionId, attempt: u64) -> Result<()> {
    let mut outbox = get_outbox(context.transaction)?;
    match outbox.get_mut(id).and_then(|entry| entry.start.take_if(|(starter, _)| *starter == attempt)) {
        Some(_) => system::write_value(context.transaction, OUTBOX_KEY, &outbox),
        None => Ok(()),
    }
}

/// Only for a target that is not idempotent, because a retry window counts from the time in the start record.
pub(super) fn renew_attempt(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let mut outbox = get_outbox(context.transaction)?;
    let Some((_, started_at_ms)) = outbox.get_mut(id).and_then(|entry| entry.start.as_mut()) else { return Ok(()) };
    *started_at_ms = context.now_ms.max(*started_at_ms + 1);
    system::write_value(context.transaction, OUTBOX_KEY, &outbox)
}

pub(super) fn defer_effect(context: &mut Context<'_>, id: &ActionId, delay_ms: u64) -> Result<()> {
    if !get_outbox(context.transaction)?.contains_key(id) {
        return Ok(());
    }
    let delay_ms = delay_ms.max(get_retry_delay_ms(context, id)?);
    let retry_at_ms = context.now_ms.saturating_add_unsigned(delay_ms);
    system::write_value(context.transaction, &id.build_key(RETRY_TIME_PREFIX), &retry_at_ms)
}

/// Ends an effect that may have been sent.
fn abandon_effect(context: &mut Context<'_>, id: &ActionId) -> Result<EffectState> {
    finish_effect(context, id, Outcome::Unknown.into()).map(|()| EffectState::Ended(Some(Outcome::Unknown)))
}

/// Ends the pending effect of an uploaded gate commit that a restore had lost, as the end of the hold would have. It
/// arrives in a reupload, or without its outbox entry from a submitter that knew only the reply.
pub(super) fn abandon_unlisted_effect(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let record = get_record(context.transaction, id)?;
    let Some(commit) = record.as_ref().and_then(|record| record.get_commit()) else { return Ok(()) };
    if commit.class == Consistency::Gated
        && commit.is_pending()
        && (system::is_reupload_running(context.transaction)?
            || commit.executor == Executor::Cloud
                && !get_outbox(context.transaction)?.contains_key(id)
                && !is_waiting(context.transaction, id)?)
    {
        abandon_effect(context, id)?;
    }
    Ok(())
}

pub(super) fn finish_effect(context: &mut Context<'_>, id: &ActionId, result: EffectResult) -> Result<()> {
    if let Some(record) = get_record(context.transaction, id)? {
        let result = match find_scope(context, id)? {
            Some(scope) => scope.encode_result(&id.request_id, result),
            None => EffectResult { result: None, ..result },
        };
        record_outcome(context.transaction, id, record, result)?;
    }
    remove_effect(context, id)
}

/// Ends an effect without sending it: as `not_run`, or as `unknown` if it was started before.
pub(super) fn skip_effect(context: &mut Context<'_>, id: &ActionId, cause: Cause) -> Result<EffectState> {
    let Some(entry) = get_outbox(context.transaction)?.remove(id) else { return Ok(EffectState::Ended(None)) };
    match get_record(context.transaction, id)? {
        Some(record) if entry.start.is_none() => record_not_run(context.transaction, id, record, Some(cause))?,
        _ => return abandon_effect(context, id),
    };
    remove_effect(context, id).map(|()| EffectState::Ended(Some(Outcome::NotRun)))
}

fn remove_effect(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let mut outbox = get_outbox(context.transaction)?;
    if outbox.remove(id).is_some() {
        system::write_value(context.transaction, OUTBOX_KEY, &outbox)?;
        system::delete_value(context.transaction, &id.build_key(EFFECT_PREFIX))?;
        let retry_time_key = id.build_key(RETRY_TIME_PREFIX);
        if !context.transaction.get_item(&retry_time_key)?.is_absent() {
            system::delete_value(context.transaction, &retry_time_key)?;
        }
    }
    credit_action(context, id)
}

/// Ends the effects that an uploaded version of the outbox lists as `unknown`. Those of this log alone stay pending.
pub(super) fn abandon_uploaded_effects(context: &mut Context<'_>) -> Result<()> {
    let mut uploaded = Outbox::new();
    for live in context.transaction.get_item(OUTBOX_KEY)?.versions {
        // The authority's own write has the epoch of its position as its actor.
        let cursor = Cursor { epoch: EpochId(live.version.actor.0), position: live.position.unwrap_or_default() };
        if let Some(value) = &live.value
            && !context.transaction.contains_cursor(cursor)?
        {
            uploaded.extend(system::decode_value::<Outbox>(value)?);
        }
    }
    uploaded.keys().try_for_each(|id| abandon_effect(context, id).map(drop))
}

/// Cancels the unstarted effects of a removed device. With no device it follows a restore, which
/// may have lost start records, and ends every effect as `unknown`.
pub(super) fn abandon_effects(context: &mut Context<'_>, removed_device: Option<DeviceId>) -> Result<()> {
    get_outbox(context.transaction)?.iter().try_for_each(|(id, entry)| match removed_device {
        None => finish_effect(context, id, Outcome::Unknown.into()),
        Some(device) if id.device == device && entry.start.is_none() => {
            skip_effect(context, id, build_removal_cause()).map(drop)
        }
        Some(_) => Ok(()),
    })
}

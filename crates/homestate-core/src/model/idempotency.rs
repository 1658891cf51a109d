//! Idempotency keys. One is taken while an action that it names has not ended without an effect.

use super::{
    ActionId, ActionRecord, Cause, Commit, Reason, Submission,
    action::compute_hash,
    get_record,
    summary::{get_summarized_record, list_idempotency_key_holders},
};
use crate::{
    Result,
    item::{CausalContext, PreparedWrite},
    scope_id::ScopeId,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

pub(crate) const IDEMPOTENCY_PREFIX: &str = SystemKey::IdempotencyKey.get_prefix();

/// Returns the system key that stands for the submission's idempotency key, if it has one.
pub(crate) fn build_idempotency_key(submission: &Submission) -> Result<Option<String>> {
    let Some(key) = &submission.idempotency_key else { return Ok(None) };
    // A private scope's stored form ends with the hash of its plaintext.
    let stated_hash = ScopeId::split_name(key).and_then(|(_, rest)| rest.split_once('/')).map(|(_, hash)| hash);
    let hash = match stated_hash.and_then(|hash| u128::from_str_radix(hash, 16).ok()) {
        Some(hash) => format!("{hash:032x}"),
        None => format_key_hash(key)?,
    };
    Ok(Some(format!("{IDEMPOTENCY_PREFIX}{hash}")))
}

pub(crate) fn format_key_hash(key: &str) -> Result<String> {
    Ok(format!("{:032x}", u128::from_be_bytes(compute_hash(&key)?)))
}

/// Makes `key` name the action `id`, and returns whether that took a write. It keeps naming the earlier actions,
/// because a later report may overturn their failure.
pub(crate) fn take_idempotency_key(transaction: &mut dyn Transaction, key: String, id: &ActionId) -> Result<bool> {
    let value = system::encode_value(id)?;
    let is_missing = transaction.get_item(&key)?.iter_values().all(|known| *known != value);
    if is_missing {
        transaction.write(PreparedWrite { key, value: Some(value), basis: CausalContext::default() })?;
    }
    Ok(is_missing)
}

/// Returns the refusal of `submission` if another action has its idempotency key.
pub(crate) fn find_duplicate(view: &mut dyn ItemView, submission: &Submission) -> Result<Option<Cause>> {
    let Some(key) = build_idempotency_key(submission)? else { return Ok(None) };
    let is_void =
        |record: Option<ActionRecord>| record.as_ref().and_then(ActionRecord::get_commit).is_some_and(Commit::is_void);
    for value in view.get_item(&key)?.iter_values() {
        let id: ActionId = system::decode_value(value)?;
        if !is_void(get_record(view, &id)?) {
            let detail = format!("action {:?} of device {} has the idempotency_key", id.request_id, id.device);
            return Ok(Some(Cause::new(Reason::Duplicate, detail)));
        }
    }
    for action in list_idempotency_key_holders(view, &key)? {
        if !is_void(get_summarized_record(view, action)?) {
            let detail = format!("an old action of device {} has the idempotency_key", action.device);
            return Ok(Some(Cause::new(Reason::Duplicate, detail)));
        }
    }
    Ok(None)
}

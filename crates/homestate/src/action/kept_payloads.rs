//! The payloads of this store's finished actions, for their audit. Most never leave the device, so the log lacks them.

use homestate_core::contract::{ContentHash, JsonText, Submission, is_same_content};

use homestate_core::contract::is_in_deleted_scope;

use super::coordinator::Step;
use crate::{Result, StoreTransaction};

const DOCUMENT_PREFIX: &str = "payload/";
const RETENTION_MS: i64 = 90 * 24 * 3600 * 1000;
/// Beyond it the oldest payloads are deleted early.
const MAX_KEPT_BYTES: u64 = 64 << 20;

/// The parts of a document's name. So the order of the names is that of the writes.
struct Name<'a> {
    /// The bytes of this document and of all earlier ones, deleted or not.
    end_offset: u64,
    wall_ms: i64,
    request_id: &'a str,
}

impl<'a> Name<'a> {
    fn parse(name: &'a str) -> Option<Self> {
        let mut parts = name.strip_prefix(DOCUMENT_PREFIX)?.splitn(3, '/');
        let end_offset = u64::from_str_radix(parts.next()?, 16).ok()?;
        Some(Self { end_offset, wall_ms: parts.next()?.parse().ok()?, request_id: parts.next()? })
    }
}

fn read_end_offset(transaction: &StoreTransaction<'_>) -> Result<u64> {
    let last = transaction.find_last_document::<()>(DOCUMENT_PREFIX, None)?;
    Ok(last.and_then(|(name, ())| Some(Name::parse(&name)?.end_offset)).unwrap_or(0))
}

/// Call it when the store stops keeping `submission`.
pub(super) fn keep_payload(step: &mut Step<'_, '_>, submission: &Submission) -> Result<()> {
    let Submission { payload: Some(payload), request_id, content_hash, .. } = submission else { return Ok(()) };
    if step.transaction.get_store().is_erased() || is_in_deleted_scope(step.transaction, request_id)? {
        return Ok(());
    }
    let end_offset = read_end_offset(step.transaction)? + (request_id.len() + payload.as_str().len()) as u64;
    let name = format!("{DOCUMENT_PREFIX}{end_offset:016x}/{}/{request_id}", step.now.wall_ms);
    step.transaction.write_document(&name, &(content_hash, payload))?;
    delete_payloads_before(step, end_offset.saturating_sub(MAX_KEPT_BYTES))
}

/// Deletes the payloads that have expired, and those that end by `offset`.
pub(super) fn delete_payloads_before(step: &Step<'_, '_>, offset: u64) -> Result<()> {
    let is_kept =
        |name: Name<'_>| name.end_offset > offset && step.now.wall_ms.saturating_sub(name.wall_ms) <= RETENTION_MS;
    while let Some((name, ())) = step.transaction.find_first_document(DOCUMENT_PREFIX)?
        && !Name::parse(&name).is_some_and(is_kept)
    {
        step.transaction.delete_document(&name)?;
    }
    Ok(())
}

/// Deletes the payloads of the stored request ids for which `is_erased` is true.
pub(super) fn delete_payloads(transaction: &StoreTransaction<'_>, is_erased: impl Fn(&str) -> bool) -> Result<()> {
    let mut names = Vec::new();
    transaction.visit_document_names(DOCUMENT_PREFIX, |name| {
        names.extend(Name::parse(name).filter(|parts| is_erased(parts.request_id)).map(|_| name.to_owned()))
    })?;
    names.iter().try_for_each(|name| transaction.delete_document(name))
}

/// A copy of this store may have used the request id for other content than `content_hash`.
pub(super) fn find_payload(
    transaction: &StoreTransaction<'_>,
    request_id: &str,
    content_hash: &ContentHash,
) -> Result<Option<JsonText>> {
    let mut found = None;
    transaction.visit_document_names(DOCUMENT_PREFIX, |name| {
        if Name::parse(name).is_some_and(|parts| parts.request_id == request_id) {
            found = Some(name.to_owned());
        }
    })?;
    let document = found.map_or(Ok(None), |name| transaction.read_document::<(ContentHash, JsonText)>(&name))?;
    Ok(document.filter(|(known, _)| is_same_content(known, content_hash)).map(|(_, payload)| payload))
}

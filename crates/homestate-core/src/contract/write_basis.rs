//! What the writes of an action or a report supersede.
//!
//! A write supersedes what a declared read returned of its key, as [`ReadToken::get_basis`] computes it. A read of
//! versions that the deciding replica lacks is stale, so such a basis never commits there.

use std::collections::BTreeSet;

use super::{ActionWrite, Submission};
use crate::{
    DeviceId, Error, Result,
    item::{Basis, PreparedWrite},
    limits,
    token::{ReadPoint, ReadToken, Selector, translate_lost_cursor},
    view::ItemView,
};

/// Gives each write the basis of the caller's read of its key, or else the implicit basis.
pub(super) fn prepare_writes(
    view: &mut dyn ItemView,
    device: DeviceId,
    writes: &[ActionWrite],
    reads: &[ReadToken],
) -> Result<Vec<PreparedWrite>> {
    if writes.is_empty() {
        return Ok(Vec::new());
    }
    limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
    let mut written_keys = BTreeSet::new();
    let mut prepared = Vec::with_capacity(writes.len());
    for write in writes {
        if !written_keys.insert(&write.key) {
            return Err(Error::InvalidInput(format!("writes names the key {:?} twice", write.key)));
        }
        let basis = match find_read_basis(view, &write.key, reads)? {
            Some(basis) => basis,
            None => {
                let item = view.get_item(&write.key)?;
                view.get_implicit_basis(&item, device)?
            }
        };
        prepared.push(PreparedWrite { key: write.key.clone(), value: write.value.clone(), basis });
    }
    Ok(prepared)
}

/// Returns the writes of a submission whose reads are current at the gate. A listing names no versions, and its submitter
/// may have lacked those that it returned.
pub(super) fn resolve_listed_writes(view: &mut dyn ItemView, submission: &Submission) -> Result<Vec<PreparedWrite>> {
    let mut writes = submission.writes.clone();
    let mut listings = Vec::new();
    for (knowledge, reads) in submission.reads.groups.iter().filter(|_| !writes.is_empty()) {
        let prefix_reads = reads.iter().filter(|read| matches!(read.selector, Selector::Prefix(_))).cloned();
        let translated = translate_lost_cursor(view, knowledge)?;
        let build_point = || ReadPoint::new(view.get_household(), translated.as_ref().unwrap_or(knowledge).clone());
        listings.extend(prefix_reads.map(|read| ReadToken::new(read, build_point())));
    }
    for write in &mut writes {
        if let Some(basis) = find_read_basis(view, &write.key, &listings)? {
            write.basis = basis;
        }
    }
    Ok(writes)
}

/// Returns the basis from the first of `reads` that returned `key` and whose versions `view` can name.
fn find_read_basis(view: &mut dyn ItemView, key: &str, reads: &[ReadToken]) -> Result<Option<Basis>> {
    let mut tokens = reads.iter().filter(|token| token.read.covers_key(key)).peekable();
    if tokens.peek().is_none() {
        return Ok(None);
    }
    let item = view.get_item(key)?;
    for token in tokens {
        if (matches!(token.read.selector, Selector::Key { .. }) || token.is_seen_by(view)?)
            && let Some(basis) = token.find_basis(view, &item)?
        {
            return Ok(Some(basis));
        }
    }
    Ok(None)
}

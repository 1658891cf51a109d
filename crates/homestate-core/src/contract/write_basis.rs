//! What the writes of an action or a report supersede.
//!
//! A write supersedes what a declared read returned of its key, as [`ReadToken::get_basis`] computes it. A read of
//! versions that the deciding replica lacks is stale, so such a basis never commits there.

use std::collections::BTreeSet;

use super::{ActionWrite, Submission};
use crate::{
    DeviceId, Error, Result,
    item::{CausalContext, PreparedWrite},
    limits,
    token::{Coverage, ReadPoint, ReadToken, Selector, SelectorMap, translate_lost_cursor},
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
    let (mut written_keys, reads) = (BTreeSet::new(), index_tokens(reads));
    let mut prepared = Vec::with_capacity(writes.len());
    for write in writes {
        if !written_keys.insert(&write.key) {
            return Err(Error::InvalidInput(format!("writes names the key {:?} twice", write.key)));
        }
        let basis = match find_read_basis(view, &write.key, &reads)? {
            Some(basis) => basis,
            None => {
                let item = view.get_versions(&write.key)?;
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
    // A read position tells `contested` which commits the author had seen, so it must not advance to the gate's head.
    let listed_positions = listings.iter().map(|token| token.point.knowledge.cursor.position);
    let seen_position = listed_positions.fold(submission.cursor.position, u64::max);
    let listings = index_tokens(&listings);
    for write in &mut writes {
        if let Some(basis) = find_read_basis(view, &write.key, &listings)? {
            write.basis = CausalContext { read_position: basis.read_position.min(seen_position), ..basis };
        }
    }
    Ok(writes)
}

/// Each token has its index among the declared reads.
type TokenIndex<'a> = SelectorMap<'a, Vec<(usize, &'a ReadToken)>>;

fn index_tokens(tokens: &[ReadToken]) -> TokenIndex<'_> {
    let returns_items = |token: &ReadToken| {
        token.read.coverage != Coverage::NoItems || matches!(token.read.selector, Selector::Key { .. })
    };
    let tokens = tokens.iter().enumerate().filter(|(_, token)| returns_items(token));
    SelectorMap::new(tokens.map(|(index, token)| (&token.read, (index, token))), Vec::push)
}

/// Returns the basis from the first of `reads` that returned `key` and whose versions `view` can name.
fn find_read_basis(view: &mut dyn ItemView, key: &str, reads: &TokenIndex<'_>) -> Result<Option<CausalContext>> {
    let mut groups = reads.iter_groups(key).peekable();
    if groups.peek().is_none() {
        return Ok(None);
    }
    let (item, mut first_index, mut first_basis) = (view.get_versions(key)?, usize::MAX, None);
    for group in groups {
        for &(index, token) in &group[..group.partition_point(|(index, _)| *index < first_index)] {
            if (matches!(token.read.selector, Selector::Key { .. }) || token.is_seen_by(view)?)
                && let Some(basis) = token.find_basis(view, &item)?
            {
                (first_index, first_basis) = (index, Some(basis));
                break;
            }
        }
    }
    Ok(first_basis)
}

//! What a write supersedes. Every put, delete, import, action and report takes its basis from here, on a device and in the
//! cloud. A version that the basis does not name stays, as a conflict.
//!
//! | The write has | Its basis |
//! |---|---|
//! | A declared read of its key | What that read returned. A read of versions that the deciding replica lacks is stale |
//! | A read in [`BasisOptions::session_reads`] | What that read returned, and its caller's own versions |
//! | [`OnUnread::Overwrite`] | The item's only version |
//! | None of these | What its caller has read or written: [`ItemView::get_caller_basis`] |

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::{ActionWrite, Submission, get_policy};
use crate::{
    DeviceId, Error, Principal, Result, Version,
    item::{CallerBasis, CallerHistory, CausalContext, Item, OnUnread, PreparedWrite, UNKNOWN_READ_POSITION},
    limits,
    token::{
        BasisOptions, Coverage, ReadPoint, ReadToken, Selector, SelectorMap, find_read_position,
        retain_received_versions, translate_lost_cursor,
    },
    view::ItemView,
};

/// A write that [`OnUnread::Refuse`] refuses, unless it is a retry.
#[derive(Clone, Debug)]
pub struct UnreadWrite {
    key: String,
    is_delete: bool,
}

impl UnreadWrite {
    /// Fails, unless the policy forbids the write. That gets its own refusal, because no read would help it.
    pub fn refuse(self, view: &mut dyn ItemView, principal: &Principal) -> Result<()> {
        match get_policy(view)?.find_write_violation(principal, &self.key, self.is_delete) {
            Some(_) => Ok(()),
            None => Err(Error::UnreadVersion { key: self.key }),
        }
    }
}

/// Returns the basis of a put or delete of `item` that has no token of its own.
pub fn prepare_basis(
    view: &mut dyn ItemView,
    principal: &Principal,
    item: &Item,
    is_delete: bool,
    options: &BasisOptions,
) -> Result<CausalContext> {
    let mut bases = WriteBases::new(principal.device, &[], options);
    let basis = bases.compute_basis(view, item, is_delete)?;
    bases.unread.map_or(Ok(()), |unread| unread.refuse(view, principal)).map(|()| basis)
}

/// Computes the bases of the writes of one request.
pub(super) struct WriteBases<'a> {
    device: DeviceId,
    on_unread: OnUnread,
    declared_reads: TokenIndex<'a>,
    session_reads: TokenIndex<'a>,
    /// The writes of an action's dependencies, which its commit supersedes.
    pub related_versions: FxHashSet<Version>,
    /// The first of the writes so far.
    pub unread: Option<UnreadWrite>,
}

impl<'a> WriteBases<'a> {
    pub fn new(device: DeviceId, declared_reads: &'a [ReadToken], options: &'a BasisOptions) -> Self {
        Self {
            device,
            on_unread: options.on_unread,
            declared_reads: index_tokens(declared_reads),
            session_reads: index_tokens(options.session_reads.iter().rev()),
            related_versions: FxHashSet::default(),
            unread: None,
        }
    }

    pub fn prepare_writes(&mut self, view: &mut dyn ItemView, writes: &[ActionWrite]) -> Result<Vec<PreparedWrite>> {
        limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
        let (mut written_keys, mut prepared) = (BTreeSet::new(), Vec::with_capacity(writes.len()));
        for write in writes {
            if !written_keys.insert(&write.key) {
                return Err(Error::InvalidInput(format!("writes names the key {:?} twice", write.key)));
            }
            let item = view.get_versions(&write.key)?;
            let basis = self.compute_basis(view, &item, write.value.is_none())?;
            prepared.push(PreparedWrite { key: write.key.clone(), value: write.value.clone(), basis });
        }
        Ok(prepared)
    }

    fn compute_basis(&mut self, view: &mut dyn ItemView, item: &Item, is_delete: bool) -> Result<CausalContext> {
        if let Some(basis) = find_read_basis(view, item, &self.declared_reads)? {
            return Ok(basis);
        }
        let CallerBasis { basis, history } = view.get_caller_basis(item, self.device)?;
        if let Some(mut read) = find_read_basis(view, item, &self.session_reads)? {
            retain_received_versions(view, &mut read.supersedes)?;
            return Ok(match basis.supersedes.iter().all(|own| read.supersedes.contains(own)) {
                true => read,
                false => item.extend_read_basis(read, &basis.supersedes, view.get_knowledge()?.cursor.position),
            });
        }
        // In a conflict, an overwrite supersedes its writer's versions. For a caller without an identity that is the device.
        let covers_item = !item.is_conflict() || history == CallerHistory::None;
        // A caller whose reads are unknown need not name a delete.
        if (self.on_unread == OnUnread::Overwrite && covers_item)
            || (item.is_absent() && history != CallerHistory::ReadsAndWrites)
        {
            return Ok(item.get_blind_basis(self.device, view.get_knowledge()?.cursor.position));
        }
        let is_known = |version| basis.supersedes.contains(version) || self.related_versions.contains(version);
        if self.on_unread == OnUnread::Refuse
            && covers_item
            && item.versions.iter().any(|live| live.value.is_some() && !is_known(&live.version))
            && !self.has_declared_listing(&item.key)
        {
            self.unread.get_or_insert_with(|| UnreadWrite { key: item.key.clone(), is_delete });
        }
        Ok(basis)
    }

    /// A listing of a newer replica has returned `key`, and only the gate can name those versions.
    fn has_declared_listing(&self, key: &str) -> bool {
        self.declared_reads.iter_groups(key).flatten().any(|(_, token)| token.read.coverage == Coverage::AllItems)
    }
}

/// Returns `writes`, which are of a submission whose reads were current at its commit. A listing names no versions, and its
/// submitter may have lacked those that it returned.
pub(super) fn resolve_listed_writes(
    view: &mut dyn ItemView,
    submission: &Submission,
    writes: &[PreparedWrite],
) -> Result<Vec<PreparedWrite>> {
    let mut writes = writes.to_vec();
    if writes.is_empty() {
        return Ok(writes);
    }
    let mut tokens = Vec::new();
    for (knowledge, reads) in &submission.reads.groups {
        let translated = translate_lost_cursor(view, knowledge)?;
        let build_point = || ReadPoint::new(view.get_household(), translated.as_ref().unwrap_or(knowledge).clone());
        tokens.extend(reads.iter().map(|read| ReadToken::new(read.clone(), build_point())));
    }
    let mut seen_position = find_read_position(view, submission.cursor)?.unwrap_or(UNKNOWN_READ_POSITION);
    for token in tokens.iter().filter(|token| token.point.knowledge.cursor.position > submission.cursor.position) {
        seen_position = seen_position.max(find_read_position(view, token.point.knowledge.cursor)?.unwrap_or(0));
    }
    // The submitter has resolved a read of a key, unless that read is of a newer replica.
    let is_newer = seen_position > submission.cursor.position;
    let reads =
        index_tokens(tokens.iter().filter(|token| is_newer || matches!(token.read.selector, Selector::Prefix(_))));
    for write in writes.iter_mut().filter(|write| reads.iter_groups(&write.key).next().is_some()) {
        let item = view.get_versions(&write.key)?;
        if let Some(basis) = find_read_basis(view, &item, &reads)? {
            // A read position tells `contested` which commits the author had seen, so it must not advance to the gate's head.
            write.basis.read_position = basis.read_position.min(seen_position);
            write.basis.supersedes.retain(|version| !basis.supersedes.contains(version));
            write.basis.supersedes.extend(basis.supersedes);
        }
    }
    Ok(writes)
}

/// Each token has its index among the declared reads.
type TokenIndex<'a> = SelectorMap<'a, Vec<(usize, &'a ReadToken)>>;

fn index_tokens<'a>(tokens: impl IntoIterator<Item = &'a ReadToken>) -> TokenIndex<'a> {
    let returns_items = |token: &ReadToken| {
        token.read.coverage != Coverage::NoItems || matches!(token.read.selector, Selector::Key { .. })
    };
    let tokens = tokens.into_iter().enumerate().filter(|(_, token)| returns_items(token));
    SelectorMap::new(tokens.map(|(index, token)| (&token.read, (index, token))), Vec::push)
}

/// Returns the basis from the first of `reads` that returned `item` and whose versions `view` can name.
fn find_read_basis(view: &mut dyn ItemView, item: &Item, reads: &TokenIndex<'_>) -> Result<Option<CausalContext>> {
    let (mut first_index, mut first_basis) = (usize::MAX, None);
    for group in reads.iter_groups(&item.key) {
        for &(index, token) in &group[..group.partition_point(|(index, _)| *index < first_index)] {
            if (matches!(token.read.selector, Selector::Key { .. }) || token.is_seen_by(view)?)
                && let Some(basis) = token.find_basis(view, item)?
            {
                (first_index, first_basis) = (index, Some(basis));
                break;
            }
        }
    }
    Ok(first_basis)
}

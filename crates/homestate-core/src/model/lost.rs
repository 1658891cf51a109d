//! Commits whose only record a restore of their store, or damage to it, has destroyed.
//!
//! The rollback guard has a [`Fingerprint`] of each commit that the cloud may lack. A restored store
//! moves those that have no record into the log, where they are duplicate records that never expire.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ContentHash, Reason, Submission,
    record::{find_records, select_records},
    summary::{ActionHash, get_summarized_record, hash_request_id},
};
use crate::{
    DeviceId, Result,
    id::HolderId,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const LOST_PREFIX: &str = SystemKey::LostCommit.get_prefix();
/// In the fingerprint of a refusal, the bytes of `request_hash` after these are from the content hash.
const REFUSAL_ID_BYTES: usize = 6;
/// Takes the place of the content hash in the fingerprint of a refusal. The byte after it is the [`Reason`].
const REFUSAL_TAG: [u8; 3] = *b"\xffR\xfe";
/// Takes the place of the content hash in the fingerprint of a holder.
const HOLDER_TAG: [u8; 4] = *b"\xffH\xfe\0";
/// Takes the place of the content hash in an entry of the guard that has data about the preceding one.
const ATTACHMENT_TAG: [u8; 4] = *b"\xffS\xfe\xfd";
/// Takes the place of the content hash in the fingerprint of a [`crate::scope::RequestTag`].
const REQUEST_TAG_MARKER: [u8; 4] = *b"\xffT\xfe\xfc";
/// Takes the place of the content hash in the entry that extends the content hash of a refusal.
const REFUSAL_CONTENT_TAG: [u8; 4] = *b"\xffC\xfe\xfb";
/// In that entry, the bytes of `request_hash` after these are from the content hash.
const REFUSAL_CONTENT_ID_BYTES: usize = 4;
/// These follow the request id in the hash of an entry that is no commit. No request id has a NUL.
const CANCELLATION_SUFFIX: &str = "\0";
const CANCELLATION_REQUEST_SUFFIX: &str = "\0cancel";
const REQUEST_SUFFIX: &str = "\0\0";

/// Identifies an action among those of its device. It is short, because each guard write has them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub(crate) request_hash: [u8; 8],
    content_hash: [u8; 4],
}

impl system::SystemValue for Fingerprint {}

impl Fingerprint {
    pub fn new(submission: &Submission) -> Self {
        Self::from_hash(&submission.request_id, &submission.content_hash)
    }

    pub(crate) fn from_hash(request_id: &str, content_hash: &ContentHash) -> Self {
        Self {
            request_hash: hash_request_id(request_id),
            content_hash: std::array::from_fn(|index| content_hash[index]),
        }
    }

    pub fn to_bytes(self) -> [u8; 12] {
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&self.request_hash);
        bytes[8..].copy_from_slice(&self.content_hash);
        bytes
    }

    pub fn from_bytes([request_hash @ .., first, second, third, fourth]: [u8; 12]) -> Self {
        Self { request_hash, content_hash: [first, second, third, fourth] }
    }

    /// Stands for a commit of the gate. Unlike a device's own, it is usually in the cloud's log, and its effect may be pending.
    pub fn for_gate_commit(submission: &Submission) -> Self {
        let fingerprint = Self::new(submission);
        Self { request_hash: invert_hash(fingerprint.request_hash), ..fingerprint }
    }

    pub fn is_gate_commit(&self, request_id: &str) -> bool {
        self.request_hash == invert_hash(hash_request_id(request_id))
    }

    /// Stands for the cancellation of an action that the gate has or may have.
    pub fn for_cancellation_request(request_id: &str) -> Self {
        Self { request_hash: hash_entry(request_id, CANCELLATION_REQUEST_SUFFIX), content_hash: [0; 4] }
    }

    /// Stands for a holder, in the index of a device's holders.
    pub fn for_holder(holder: HolderId) -> Self {
        Self { request_hash: holder.0.to_be_bytes(), content_hash: HOLDER_TAG }
    }

    pub fn get_holder(&self) -> Option<HolderId> {
        (self.content_hash == HOLDER_TAG).then(|| HolderId(u64::from_be_bytes(self.request_hash)))
    }

    /// Stands for the cancellation of an action that was never sent.
    pub fn for_cancellation(submission: &Submission) -> Self {
        Self { request_hash: hash_entry(&submission.request_id, CANCELLATION_SUFFIX), ..Self::new(submission) }
    }

    /// Stands for a request to the gate, which may decide it after its sender has forgotten it.
    pub fn for_request(submission: &Submission) -> Self {
        Self { request_hash: hash_entry(&submission.request_id, REQUEST_SUFFIX), ..Self::new(submission) }
    }

    /// Accompanies a commit in a named scope, whose stored request id cannot be computed once the scope is gone.
    pub(crate) fn for_request_tag(request_hash: [u8; 8]) -> Self {
        Self { request_hash, content_hash: REQUEST_TAG_MARKER }
    }

    /// Reports whether it only accompanies the next entry, as a request tag or [`Self::for_refusal_content`] does.
    pub(crate) fn is_tag(&self) -> bool {
        self.content_hash == REQUEST_TAG_MARKER || self.is_refusal_content()
    }

    /// Accompanies a refusal, whose fingerprint has room for only two bytes of the content hash. It has the next four.
    pub fn for_refusal_content(submission: &Submission) -> Self {
        let mut request_hash = hash_refusal(&submission.request_id);
        let content = &submission.content_hash[8 - REFUSAL_ID_BYTES..];
        request_hash[REFUSAL_CONTENT_ID_BYTES..].copy_from_slice(&content[..8 - REFUSAL_CONTENT_ID_BYTES]);
        Self { request_hash, content_hash: REFUSAL_CONTENT_TAG }
    }

    pub(crate) fn is_refusal_content(&self) -> bool {
        self.content_hash == REFUSAL_CONTENT_TAG
    }

    /// `data` has up to 8 bytes.
    pub(crate) fn for_attachment(data: &[u8]) -> Self {
        let request_hash = std::array::from_fn(|index| data.get(index).copied().unwrap_or(0));
        Self { request_hash, content_hash: ATTACHMENT_TAG }
    }

    pub(crate) fn get_attachment(&self) -> Option<[u8; 8]> {
        (self.content_hash == ATTACHMENT_TAG).then_some(self.request_hash)
    }

    /// Stands for a refusal by the device.
    pub fn for_refusal(submission: &Submission, reason: Reason) -> Self {
        let [first, second, third] = REFUSAL_TAG;
        let mut request_hash = hash_refusal(&submission.request_id);
        request_hash[REFUSAL_ID_BYTES..].copy_from_slice(&submission.content_hash[..8 - REFUSAL_ID_BYTES]);
        Self { request_hash, content_hash: [first, second, third, reason as u8] }
    }

    /// One in about a billion other fingerprints is taken for a refusal's too.
    pub fn get_refusal_reason(&self) -> Option<Reason> {
        postcard::from_bytes(self.content_hash.strip_prefix(&REFUSAL_TAG)?).ok()
    }

    pub fn find_guarded_refusal<'a>(guarded: impl IntoIterator<Item = &'a Self>, request_id: &str) -> Option<Self> {
        let request_hash = hash_refusal(request_id);
        let is_match = |known: &&Self| {
            known.request_hash[..REFUSAL_ID_BYTES] == request_hash[..REFUSAL_ID_BYTES]
                && known.get_refusal_reason().is_some()
        };
        guarded.into_iter().find(is_match).copied()
    }

    /// Returns why `device` refused the action, if `guarded` lists that or the guard did at a restore of its store.
    /// Fails if it refused or cancelled other content.
    pub fn find_refusal<'a>(
        view: &mut dyn ItemView,
        device: DeviceId,
        submission: &Submission,
        guarded: impl IntoIterator<Item = &'a Self>,
    ) -> Result<Option<Reason>> {
        let request_id = &submission.request_id;
        let (cancellation, content) = (Self::for_cancellation(submission), Self::for_refusal_content(submission));
        let is_other_cancellation =
            |known: &Self| known.request_hash == cancellation.request_hash && *known != cancellation;
        let (mut candidates, mut has_other_cancellation) = (Vec::new(), false);
        for known in guarded {
            has_other_cancellation |= is_other_cancellation(known);
            if known.request_hash[..REFUSAL_CONTENT_ID_BYTES] == content.request_hash[..REFUSAL_CONTENT_ID_BYTES] {
                candidates.push(*known);
            }
        }
        if view.may_have_items(LOST_PREFIX)? {
            let key = build_key(device, content.request_hash);
            for item in view.list_items(&key[..key.len() - 2 * (8 - REFUSAL_CONTENT_ID_BYTES)], None, usize::MAX)? {
                candidates.extend(system::decode_item::<Self>(&item, |left, _| left)?);
            }
        }
        let fingerprint = Self::find_guarded_refusal(&candidates, request_id);
        // A refusal of a release before 0.5.0 has no such entry.
        let has_other_content = candidates.iter().any(Self::is_refusal_content) && !candidates.contains(&content);
        if view.may_have_items(LOST_PREFIX)? {
            let stored = system::read_first_value(view, &build_key(device, cancellation.request_hash))?;
            has_other_cancellation |= stored.as_ref().is_some_and(is_other_cancellation);
        }
        if has_other_cancellation {
            return Err(ActionId::new(request_id, device).build_content_error());
        }
        match fingerprint.and_then(|fingerprint| fingerprint.get_refusal_reason()) {
            Some(reason) if has_other_content || fingerprint != Some(Self::for_refusal(submission, reason)) => {
                Err(ActionId::new(request_id, device).build_content_error())
            }
            reason => Ok(reason),
        }
    }

    /// Returns the one of `fingerprints` that is a commit of `request_id`.
    pub fn find<'a>(fingerprints: impl IntoIterator<Item = &'a Self>, request_id: &str) -> Option<Self> {
        let request_hashes = list_commit_hashes(hash_request_id(request_id));
        fingerprints.into_iter().find(|known| request_hashes.contains(&known.request_hash)).copied()
    }
}

fn invert_hash(request_hash: [u8; 8]) -> [u8; 8] {
    request_hash.map(|byte| !byte)
}

/// Returns the request hashes of a commit by the device and by the gate, given either.
fn list_commit_hashes(request_hash: [u8; 8]) -> [[u8; 8]; 2] {
    [request_hash, invert_hash(request_hash)]
}

fn hash_entry(request_id: &str, suffix: &str) -> [u8; 8] {
    hash_request_id(&[request_id, suffix].concat())
}

fn hash_refusal(request_id: &str) -> [u8; 8] {
    hash_request_id(&format!("{request_id}\0\0\0"))
}

fn build_key(device: DeviceId, request_hash: [u8; 8]) -> String {
    format!("{LOST_PREFIX}{device}/{:016x}", u64::from_be_bytes(request_hash))
}

pub fn get_lost_commit(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Fingerprint>> {
    if !view.may_have_items(LOST_PREFIX)? {
        return Ok(None);
    }
    let mut commits = list_commit_hashes(hash_request_id(&id.request_id))
        .into_iter()
        .map(|request_hash| system::read_first_value(view, &build_key(id.device, request_hash)));
    commits.find_map(Result::transpose).transpose()
}

/// If this is false, [`get_lost_commit`] finds nothing.
pub fn may_have_lost_commits(view: &mut dyn ItemView) -> Result<bool> {
    view.may_have_items(LOST_PREFIX)
}

/// Reports whether the guard of `device` had `expected` at a restore of its store.
pub fn has_lost_fingerprint(view: &mut dyn ItemView, device: DeviceId, expected: Fingerprint) -> Result<bool> {
    Ok(view.may_have_items(LOST_PREFIX)?
        && system::read_first_value(view, &build_key(device, expected.request_hash))? == Some(expected))
}

/// Returns the actions of `device` that the log records as held or committed.
pub fn list_unrefused_actions(view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<ActionId>> {
    let records =
        select_records(view, |id, record| id.device == device && (record.is_held() || record.get_commit().is_some()))?;
    Ok(records.into_iter().map(|(id, _)| id).collect())
}

/// Returns those of `guarded` that have a duplicate record, and may stand for a commit of `device`.
pub(crate) fn list_possible_commits<'a>(
    view: &mut dyn ItemView,
    device: DeviceId,
    guarded: impl IntoIterator<Item = &'a Fingerprint>,
) -> Result<Vec<Fingerprint>> {
    let hash_entries = |(id, _): &(ActionId, _)| {
        [CANCELLATION_SUFFIX, CANCELLATION_REQUEST_SUFFIX, REQUEST_SUFFIX]
            .map(|suffix| hash_entry(&id.request_id, suffix))
    };
    let others = BTreeSet::from_iter(select_records(view, |id, _| id.device == device)?.iter().flat_map(hash_entries));
    let mut commits = Vec::new();
    for &entry in guarded {
        let may_be_commit =
            !others.contains(&entry.request_hash) && entry.get_refusal_reason().is_none() && !entry.is_tag();
        commits.extend((may_be_commit && has_lost_fingerprint(view, device, entry)?).then_some(entry));
    }
    Ok(commits)
}

/// Writes a duplicate record for each of the `guarded` commits of `device` that has none.
pub fn record_lost_commits<'a>(
    transaction: &mut dyn Transaction,
    device: DeviceId,
    guarded: impl IntoIterator<Item = &'a Fingerprint>,
) -> Result<()> {
    let records = find_records(transaction, |id, _| id.device == device)?;
    let recorded: BTreeSet<_> =
        records.iter().flat_map(|(id, _)| list_commit_hashes(hash_request_id(&id.request_id))).collect();
    let guarded = guarded.into_iter().filter(|known| known.get_attachment().is_none());
    for fingerprint in guarded.filter(|known| !recorded.contains(&known.request_hash)) {
        let key = build_key(device, fingerprint.request_hash);
        let mut is_summarized = false;
        for request_hash in list_commit_hashes(fingerprint.request_hash) {
            let summarized = get_summarized_record(transaction, ActionHash { request_hash, device })?;
            is_summarized |= summarized.is_some_and(|record| record.get_commit().is_some());
        }
        if !is_summarized && transaction.get_item(&key)?.is_absent() {
            system::write_value(transaction, &key, fingerprint)?;
        }
    }
    Ok(())
}

//! What an audit needs of an action beyond its decision.
//!
//! It follows the record in the record's item, so it costs the gate no write, and is replicated, restored and retired with
//! the record. Replies and summaries lack it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Author, JsonText, KindPolicy, Submission};
use crate::{
    Knowledge, Result, Version,
    delegation::Delegation,
    encoding::append_document,
    token::{Read, Selector},
};

/// The reads that exceed it are only counted, because every device downloads the record.
const MAX_READS_BYTES: usize = 1 << 10;
/// Of the payload, and of the policy's terms. A larger one is omitted.
const MAX_PART_BYTES: usize = 8 << 10;
/// Holds a few reads without a reallocation.
const TYPICAL_TRAIL_BYTES: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordDetails {
    pub trail: Option<Trail>,
    /// The keys whose writes have contested the commit.
    pub contesting_writes: Box<[(String, Author)]>,
    /// The values that [`super::Commit::writes`] had before a restore. Those writes may return beside the current ones.
    pub earlier_writes: BTreeSet<(Version, u32)>,
}

impl RecordDetails {
    /// Takes from `other` what this lacks.
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.earlier_writes.extend(other.earlier_writes);
        let has_writes = !self.contesting_writes.is_empty();
        let contesting_writes = if has_writes { self.contesting_writes } else { other.contesting_writes };
        Self { trail: self.trail.or(other.trail), contesting_writes, earlier_writes: self.earlier_writes }
    }

    /// Removes the keys and prefixes that `is_erased` accepts, and with `erases_payload` the payload.
    pub fn erase(&mut self, is_erased: impl Fn(&str) -> bool, erases_payload: bool) {
        self.contesting_writes = self.contesting_writes.iter().filter(|(key, _)| !is_erased(key)).cloned().collect();
        self.trail = self.trail.take().and_then(|trail| {
            let TrailContent { policy, payload, read_count, reads } = trail.decode_content()?;
            let reads = reads.iter().filter(|(read, _)| !is_erased(read.get_name()));
            let (payload, reads) =
                (payload.filter(|_| !erases_payload), reads.map(|(read, seen)| (read, seen.as_ref())));
            Trail::encode(trail.decode_header()?, policy.as_ref(), payload.as_ref(), read_count, reads).ok()
        });
    }
}

/// A [`TrailHeader`], the terms, the payload, the number of reads, and the first reads. Only an audit decodes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trail(Box<Bytes>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TrailHeader<'a> {
    pub submitted_at_ms: i64,
    /// By the device's clock, if the device decided.
    pub decided_at_ms: Option<i64>,
    pub member: &'a str,
    /// The budget and the amount, which the record of a refusal lacks.
    pub spend: Option<(&'a str, u64)>,
}

impl<'a> TrailHeader<'a> {
    pub fn new(submission: &'a Submission, member: &'a str, submitted_at_ms: i64) -> Self {
        let spend = submission.spend.as_ref().map(|spend| (spend.budget.as_str(), spend.amount));
        Self { submitted_at_ms, decided_at_ms: None, member, spend }
    }
}

#[derive(Default)]
pub(crate) struct TrailContent {
    pub policy: Option<KindPolicy>,
    pub payload: Option<JsonText>,
    /// Also of those that `reads` omits.
    pub read_count: usize,
    /// A prefix has the writes that its reader had seen.
    pub reads: Vec<(Read, Option<Knowledge>)>,
}

impl Trail {
    /// `is_payload_shared` says that the payload may leave its submitter.
    pub(crate) fn new(
        header: TrailHeader<'_>,
        submission: &Submission,
        policy: Option<&KindPolicy>,
        is_payload_shared: bool,
    ) -> Result<Self> {
        let reads = submission.reads.groups.iter().flat_map(|(knowledge, reads)| {
            let declared = reads.iter().filter(|read| !Delegation::is_declaration(read));
            declared.map(move |read| (read, matches!(read.selector, Selector::Prefix(_)).then_some(knowledge)))
        });
        let payload = submission.payload.as_ref().filter(|_| is_payload_shared);
        Self::encode(header, policy, payload, reads.clone().count(), reads)
    }

    fn encode<'a>(
        header: TrailHeader<'_>,
        policy: Option<&KindPolicy>,
        payload: Option<&JsonText>,
        read_count: usize,
        mut reads: impl Iterator<Item = (&'a Read, Option<&'a Knowledge>)>,
    ) -> Result<Self> {
        let mut bytes = Vec::with_capacity(TYPICAL_TRAIL_BYTES);
        append_document(&mut bytes, &header)?;
        if !append_within(&mut bytes, &policy, MAX_PART_BYTES)? {
            append_document(&mut bytes, &None::<KindPolicy>)?;
        }
        append_document(&mut bytes, &(payload.filter(|text| text.as_str().len() <= MAX_PART_BYTES), read_count))?;
        let max_bytes = bytes.len() + MAX_READS_BYTES;
        while let Some(read) = reads.next()
            && append_within(&mut bytes, &read, max_bytes)?
        {}
        Ok(Self(Box::new(bytes.into())))
    }

    /// Returns `None` for a malformed trail, which any device can upload and which must not fail a listing.
    pub(crate) fn decode_header(&self) -> Option<TrailHeader<'_>> {
        postcard::from_bytes(&self.0).ok()
    }

    /// As [`Self::decode_header`].
    pub(crate) fn decode_content(&self) -> Option<TrailContent> {
        let ((_, policy, payload, read_count), mut rest) =
            postcard::take_from_bytes::<(TrailHeader<'_>, _, _, _)>(&self.0).ok()?;
        let mut reads = Vec::new();
        while !rest.is_empty() {
            let read;
            (read, rest) = postcard::take_from_bytes(rest).ok()?;
            reads.push(read);
        }
        Some(TrailContent { policy, payload, read_count, reads })
    }
}

/// Appends `value` unless `bytes` would then exceed `max_bytes`. Returns whether it has.
fn append_within(bytes: &mut Vec<u8>, value: &impl Serialize, max_bytes: usize) -> Result<bool> {
    let previous_length = bytes.len();
    append_document(bytes, value)?;
    let has_room = bytes.len() <= max_bytes;
    bytes.truncate(if has_room { usize::MAX } else { previous_length });
    Ok(has_room)
}

//! What an audit needs of an action beyond its decision.
//!
//! It follows the record in the record's item, so it costs the gate no write, and is replicated, restored and retired with
//! the record. Replies and summaries lack it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Author, JsonText, KindPolicy, Submission,
    replacements::{Replacements, deserialize_trailer},
};
use crate::{
    ActorId, Knowledge, Result, Version,
    delegation::Delegation,
    encoding::append_document,
    token::{Coverage, Read, ReadSet, Selector},
    view::ItemView,
};

/// The reads that exceed it are only counted, because every device downloads the record.
const MAX_READS_BYTES: usize = 1 << 10;
/// Of all prefix reads together. They do not count against [`MAX_READS_BYTES`].
const MAX_LISTED_VERSIONS: usize = 100;
/// About as many as fit in [`MAX_READS_BYTES`].
const MAX_LISTED_PREFIXES: usize = 32;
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
    pub earlier_writes: WriteRanges,
    /// Of [`super::Commit::writes`].
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_trailer")]
    pub replacements: Option<Box<Replacements>>,
}

/// Each is a last version and a count, in order. A slice takes less of every record and reply than a set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteRanges(pub Box<[(Version, u32)]>);

impl Extend<(Version, u32)> for WriteRanges {
    fn extend<I: IntoIterator<Item = (Version, u32)>>(&mut self, ranges: I) {
        self.0 = BTreeSet::from_iter(self.0.iter().copied().chain(ranges)).into_iter().collect();
    }
}

impl RecordDetails {
    /// Takes from `other` what this lacks.
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.earlier_writes.extend(other.earlier_writes.0);
        let has_writes = !self.contesting_writes.is_empty();
        let contesting_writes = if has_writes { self.contesting_writes } else { other.contesting_writes };
        Self {
            trail: self.trail.or(other.trail),
            contesting_writes,
            earlier_writes: self.earlier_writes,
            replacements: self.replacements.or(other.replacements),
        }
    }

    /// Removes the keys and prefixes that `is_erased` accepts, and with `erases_payload` the payload.
    pub fn erase(&mut self, is_erased: impl Fn(&str) -> bool, erases_payload: bool) {
        self.contesting_writes = self.contesting_writes.iter().filter(|(key, _)| !is_erased(key)).cloned().collect();
        self.trail = self.trail.take().and_then(|trail| {
            let TrailContent { policy, payload, read_count, reads, listed } = trail.decode_content()?;
            let reads = reads.iter().filter(|(read, _)| !is_erased(read.get_name()));
            let (payload, reads) =
                (payload.filter(|_| !erases_payload), reads.map(|(read, seen)| (read, seen.as_ref())));
            Trail::encode(trail.decode_header()?, policy.as_ref(), payload.as_ref(), read_count, reads, &listed).ok()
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
    pub listed: ListedVersions,
}

/// By prefix, the versions that an action's prefix reads have returned. A token has only its reader's knowledge.
#[derive(Debug, Default)]
pub(crate) struct ListedVersions(pub BTreeMap<String, Vec<Version>>);

impl ListedVersions {
    /// Returns those that are live in `view`. Call it before the action's writes are applied.
    pub fn collect(view: &mut dyn ItemView, reads: &ReadSet) -> Result<Self> {
        let (mut listed, mut free_count) = (Self::default(), MAX_LISTED_VERSIONS);
        let reads = reads.groups.iter().flat_map(|(knowledge, reads)| reads.iter().map(move |read| (knowledge, read)));
        let prefix_reads =
            reads.filter(|(_, read)| matches!(read.selector, Selector::Prefix(_)) && !Delegation::is_declaration(read));
        for (knowledge, read) in prefix_reads.take(MAX_LISTED_PREFIXES) {
            let prefix = read.get_name();
            if free_count == 0 || listed.0.contains_key(prefix) {
                continue;
            }
            // A cursor of a lost log says nothing about the positions of this one.
            let position = if view.contains_cursor(knowledge.cursor)? { knowledge.cursor.position } else { 0 };
            let mut versions = view.list_version_ids(prefix, free_count)?;
            versions.retain(|(version, own)| {
                own.is_some_and(|own| own <= position) || knowledge.unpositioned.contains(*version)
            });
            versions.truncate(free_count);
            free_count -= versions.len();
            if !versions.is_empty() {
                listed.0.insert(prefix.to_owned(), versions.into_iter().map(|(version, _)| version).collect());
            }
        }
        Ok(listed)
    }
}

impl Trail {
    /// `is_payload_shared` says that the payload may leave its submitter.
    pub(crate) fn new(
        header: TrailHeader<'_>,
        submission: &Submission,
        policy: Option<&KindPolicy>,
        is_payload_shared: bool,
        listed: &ListedVersions,
    ) -> Result<Self> {
        let reads = submission.reads.groups.iter().flat_map(|(knowledge, reads)| {
            let declared = reads.iter().filter(|read| !Delegation::is_declaration(read));
            declared.map(move |read| (read, matches!(read.selector, Selector::Prefix(_)).then_some(knowledge)))
        });
        let payload = submission.payload.as_ref().filter(|_| is_payload_shared);
        Self::encode(header, policy, payload, reads.clone().count(), reads, listed)
    }

    fn encode<'a>(
        header: TrailHeader<'_>,
        policy: Option<&KindPolicy>,
        payload: Option<&JsonText>,
        read_count: usize,
        reads: impl Iterator<Item = (&'a Read, Option<&'a Knowledge>)>,
        listed: &ListedVersions,
    ) -> Result<Self> {
        let mut bytes = Vec::with_capacity(TYPICAL_TRAIL_BYTES);
        append_document(&mut bytes, &header)?;
        if !append_within(&mut bytes, &policy, MAX_PART_BYTES)? {
            append_document(&mut bytes, &None::<KindPolicy>)?;
        }
        append_document(&mut bytes, &(payload.filter(|text| text.as_str().len() <= MAX_PART_BYTES), read_count))?;
        let (mut previous, mut max_bytes) = (PreviousRead::default(), bytes.len() + MAX_READS_BYTES);
        let mut listed = BTreeMap::from_iter(listed.0.iter().map(|(prefix, versions)| (&**prefix, &versions[..])));
        for (read, knowledge) in reads {
            let versions = knowledge.and_then(|_| listed.remove(read.get_name()));
            let stored = previous.encode_read(read, versions.unwrap_or_default());
            if versions.is_some() {
                max_bytes += postcard::experimental::serialized_size(&stored.versions)?;
            }
            if !append_within(&mut bytes, &(stored, knowledge), max_bytes)? {
                break;
            }
        }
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
        let (mut reads, mut actor) = (Vec::<(Read, _)>::new(), ActorId::default());
        let mut listed = ListedVersions::default();
        while !rest.is_empty() {
            let (stored, knowledge): (StoredRead<'_>, _);
            ((stored, knowledge), rest) = postcard::take_from_bytes(rest).ok()?;
            let name = reads.last().map_or("", |(read, _)| read.get_name());
            reads.push((stored.decode(name, &mut actor, &mut listed)?, knowledge));
        }
        Some(TrailContent { policy, payload, read_count, reads, listed })
    }
}

/// A [`Read`] without what it repeats of its predecessor, which is a third of a typical one.
#[derive(Serialize, Deserialize)]
struct StoredRead<'a> {
    /// The leading bytes of the predecessor's name that `suffix` follows. Its type bounds the size of a decoded trail.
    shared_length: u8,
    suffix: &'a [u8],
    flags: u8,
    /// Each with its actor, unless that is the previous version's.
    versions: SmallVec<[(Option<ActorId>, u64); 1]>,
}

impl StoredRead<'_> {
    const PREFIX: u8 = 1;
    const ABSENT: u8 = 2;
    const FLAGGED: u8 = 4;
    const COVERAGE_SHIFT: u8 = 3;

    fn decode(self, previous_name: &str, actor: &mut ActorId, listed: &mut ListedVersions) -> Option<Read> {
        let name = [previous_name.as_bytes().get(..self.shared_length.into())?, self.suffix].concat();
        let (name, has_flag) = (String::from_utf8(name).ok()?, |flag| self.flags & flag != 0);
        let versions = self.versions.iter().map(|&(new_actor, sequence)| {
            *actor = new_actor.unwrap_or(*actor);
            Version { actor: *actor, sequence }
        });
        let selector = match has_flag(Self::PREFIX) {
            true => {
                listed.0.extend((!self.versions.is_empty()).then(|| (name.clone(), versions.collect())));
                Selector::Prefix(name)
            }
            false => Selector::Key { key: name, versions: versions.collect(), is_absent: has_flag(Self::ABSENT) },
        };
        let coverage = *Coverage::ALL.get(usize::from(self.flags >> Self::COVERAGE_SHIFT))?;
        Some(Read { selector, is_flagged: has_flag(Self::FLAGGED), coverage })
    }
}

#[derive(Default)]
struct PreviousRead<'a> {
    name: &'a [u8],
    actor: ActorId,
}

impl<'a> PreviousRead<'a> {
    /// `listed` has the versions of a prefix read.
    fn encode_read(&mut self, read: &'a Read, listed: &[Version]) -> StoredRead<'a> {
        let (name, previous_name) = (read.get_name().as_bytes(), self.name);
        let pairs = name.iter().zip(previous_name).take(u8::MAX.into());
        let shared_length = pairs.take_while(|(left, right)| left == right).count();
        self.name = name;
        let (kind_flag, versions) = match &read.selector {
            Selector::Key { versions, is_absent, .. } => (u8::from(*is_absent) * StoredRead::ABSENT, &versions[..]),
            Selector::Prefix(_) => (StoredRead::PREFIX, listed),
        };
        let versions = versions.iter().map(|&Version { actor, sequence }| {
            ((std::mem::replace(&mut self.actor, actor) != actor).then_some(actor), sequence)
        });
        let coverage_flags = (read.coverage as u8) << StoredRead::COVERAGE_SHIFT;
        StoredRead {
            shared_length: shared_length as u8,
            suffix: &name[shared_length..],
            flags: kind_flag | (u8::from(read.is_flagged) * StoredRead::FLAGGED) | coverage_flags,
            versions: versions.collect(),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_decode_unchanged_whatever_they_share() {
        let build_read = |key: &str, actors: &[u64]| {
            let versions = actors.iter().map(|&actor| Version { actor: ActorId(actor), sequence: actor + 1 }).collect();
            let selector = Selector::Key { key: key.to_owned(), versions, is_absent: actors.is_empty() };
            (Read { selector, is_flagged: actors.len() > 1, coverage: Coverage::AllItems }, None)
        };
        let prefix = Read { coverage: Coverage::NoItems, ..Read::for_prefix("note/", true) };
        // The first two keys share half of a character, and the last two more than `shared_length` can count.
        let reads = vec![
            build_read("note/é", &[0]),
            build_read("note/è", &[7, 9]),
            (prefix, Some(Knowledge::default())),
            build_read("note/", &[]),
            build_read(&"k".repeat(300), &[9]),
            build_read(&"k".repeat(301), &[9]),
        ];
        let header = TrailHeader { submitted_at_ms: 1, decided_at_ms: None, member: "gisela", spend: None };
        let borrowed = reads.iter().map(|(read, knowledge)| (read, knowledge.as_ref()));
        let trail = Trail::encode(header, None, None, reads.len(), borrowed, &ListedVersions::default()).unwrap();
        assert_eq!(trail.decode_content().unwrap().reads, reads);
    }
}

//! What a leaf uploads to a cloud that has lost a part of its log.
//!
//! A leaf's report has only the live writes of its subscription, so it is not causally closed, and two leaves' writes may depend on each other.
//! The authority therefore *stages* the reports, and appends them in one merge once no awaited store is left to report.
//! Until then each leaf shows its former log.
//!
//! A damaged store may need a staged write before it can report. It gets those that it had seen by a [`StagedWritesRequest`].

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{
    RestoreId, SkippedWrites, copied::COPIED_PREFIX, get_copy_version, get_restore_id, get_state,
    list_incomplete_reports, may_be_copy_version,
};
use crate::{
    ActorId, DeviceId, Position, Result, Version,
    batch::{Batch, BatchBuilder, WriteHeader},
    encoding::{decode_positions, encode_positions},
    erasure,
    knowledge::VersionVector,
    leaf::PrefixSet,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

/// An interrupted report resumes at a part, so a part ends with the transaction that brings it to this size.
const MAX_PART_RAW_BYTES: usize = 8 << 10;

/// Follows the `Staged` that answers a `Hello` with [`crate::leaf::LeafMode::Diverged`]. `Welcome` follows the last part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeafReportPart {
    /// The live writes after the fork, of other devices and then of the leaf, and then its pending writes. The sequences may
    /// have gaps. Of other devices' system items it has only device records, and those of [`is_reported_record`].
    Writes(Batch),
    End {
        superseded: SupersededWrites,
        /// A damaged leaf has `None`, and its report may lack live writes.
        extent: Option<ReportExtent>,
    },
}

/// What an intact leaf knows about the writes in and beside its report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReportExtent {
    /// The writes that had positions.
    pub positioned: VersionVector,
    /// The leaf's own writes that it has dropped with a part of its subscription, and that a reported one follows.
    pub dropped_versions: Vec<Version>,
}

/// Reports whether `key` is that of an erasure's or a copy's record, or of a [`ReturnedWrite`]. Without those the reported values
/// could return wrongly.
pub fn is_reported_record(key: &str) -> bool {
    [erasure::RECORD_PREFIX, COPIED_PREFIX, ReturnedWrite::KEY_PREFIX].iter().any(|prefix| key.starts_with(prefix))
}

/// The original version of a write that the gate made for an action, and that a leaf has returned without the action's record.
#[derive(Serialize, Deserialize)]
pub struct ReturnedWrite(pub Version);

impl SystemValue for ReturnedWrite {}

impl ReturnedWrite {
    const KEY_PREFIX: &str = SystemKey::ReturnedWrite.get_prefix();

    /// A write and its copy have the same key.
    fn build_key(version: Version) -> String {
        let copy = if may_be_copy_version(version) { version } else { get_copy_version(version) };
        format!("{}{:016x}", Self::KEY_PREFIX, copy.actor.0)
    }

    pub fn save(&self, transaction: &mut dyn Transaction) -> Result<()> {
        system::write_value(transaction, &Self::build_key(self.0), self)
    }

    /// If this is false, [`Self::find_original`] finds nothing.
    pub fn may_exist(view: &mut dyn ItemView) -> Result<bool> {
        view.may_have_items(Self::KEY_PREFIX)
    }

    /// Returns `None` unless `version` is such a write or its copy.
    pub fn find_original(view: &mut dyn ItemView, version: Version) -> Result<Option<Version>> {
        Ok(system::read_first_value(view, &Self::build_key(version))?.map(|Self(original)| original))
    }
}

/// The writes that a leaf had seen and no longer showed. The writes that superseded them may be lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SupersededWrites {
    /// The end of the log that the leaf shares with the cloud.
    pub fork: Position,
    /// The leaf showed no write to another user key, so `sequences` says nothing about those.
    pub prefixes: PrefixSet,
    /// From [`encode_positions`].
    sequences: BTreeMap<ActorId, Bytes>,
}

impl SupersededWrites {
    /// Lists the versions that `seen` covers, except `live_versions` and the `skipped` writes, which the leaf never had.
    pub fn new(
        fork: Position,
        prefixes: PrefixSet,
        seen: &VersionVector,
        live_versions: impl IntoIterator<Item = Version>,
        skipped: &SkippedWrites,
    ) -> Self {
        let mut sequences = BTreeMap::<ActorId, RoaringTreemap>::new();
        for Version { actor, sequence } in seen.iter() {
            let listed = sequences.entry(actor).or_default();
            listed.insert_range(1..=sequence);
            skipped.get_sequences(actor).into_iter().for_each(|skipped| *listed -= skipped);
        }
        for Version { actor, sequence } in live_versions {
            sequences.entry(actor).and_modify(|listed| _ = listed.remove(sequence));
        }
        sequences.retain(|_, listed| !listed.is_empty());
        let sequences = sequences.iter().map(|(actor, listed)| (*actor, encode_positions(listed))).collect();
        Self { fork, prefixes, sequences }
    }

    pub fn decode_sequences(&self) -> Result<BTreeMap<ActorId, RoaringTreemap>> {
        self.sequences.iter().map(|(actor, bytes)| Ok((*actor, decode_positions(bytes)?))).collect()
    }
}

/// Divides a leaf's writes into the parts of its report.
pub struct LeafReportBuilder {
    fork: Position,
    max_batch_raw_bytes: usize,
    parts: Vec<LeafReportPart>,
    builder: BatchBuilder,
    last_versions: VersionVector,
}

impl LeafReportBuilder {
    pub fn new(fork: Position, max_batch_raw_bytes: usize) -> Self {
        let (parts, builder, last_versions) = Default::default();
        Self { fork, max_batch_raw_bytes: max_batch_raw_bytes.min(MAX_PART_RAW_BYTES), parts, builder, last_versions }
    }

    /// Ignores a write that does not follow its actor's previous one.
    pub fn add_write(&mut self, header: &WriteHeader<'_>, value: &[u8]) {
        if !self.last_versions.contains(header.version) {
            self.last_versions.insert(header.version);
            // A later position belongs to the lost log.
            let read_position = header.read_position.min(self.fork);
            self.builder.push(&WriteHeader { read_position, ..header.clone() }, value);
        }
        if header.ends_transaction && self.builder.get_raw_bytes() >= self.max_batch_raw_bytes {
            self.finish_batch();
        }
    }

    fn finish_batch(&mut self) {
        let builder = std::mem::take(&mut self.builder);
        self.parts.extend((!builder.is_empty()).then(|| LeafReportPart::Writes(builder.finish_for_transfer())));
    }

    pub fn finish(mut self, superseded: SupersededWrites, extent: Option<ReportExtent>) -> Vec<LeafReportPart> {
        self.finish_batch();
        self.parts.push(LeafReportPart::End { superseded, extent });
        self.parts
    }
}

/// Reports whether `view` or `added` has the previous write of the actor of `header`, and each write that it supersedes.
pub fn has_predecessors(view: &mut dyn ItemView, added: &VersionVector, header: &WriteHeader<'_>) -> Result<bool> {
    let previous = Version { sequence: header.version.sequence.saturating_sub(1), ..header.version };
    for &version in header.supersedes.iter().chain([&previous]) {
        if !added.contains(version) && view.get_highest_sequence(version.actor)? < version.sequence {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The leaves that have sent their whole report. No hold need await them: a damaged leaf may be unable to tell whether the
/// restore has lost its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StagedLeaves {
    restore_id: RestoreId,
    pub devices: BTreeSet<DeviceId>,
}

impl SystemValue for StagedLeaves {}

impl StagedLeaves {
    const KEY: &str = SystemKey::StagedLeaves.get_key();

    /// Returns those of the last restore.
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let (restore_id, stored) = (get_restore_id(view)?, system::read_value(view, Self::KEY, Self::max)?);
        Ok(stored.filter(|stored| stored.restore_id == restore_id).unwrap_or(Self { restore_id, ..Self::default() }))
    }

    pub fn add_device(transaction: &mut dyn Transaction, device: DeviceId) -> Result<()> {
        let mut staged = Self::load(transaction)?;
        if staged.devices.insert(device) { system::write_value(transaction, Self::KEY, &staged) } else { Ok(()) }
    }
}

/// Returns the devices that must report before the staged writes are appended, because those may depend on theirs.
pub fn list_leaf_blockers(view: &mut dyn ItemView) -> Result<Vec<DeviceId>> {
    // These have uploaded all that they still have.
    let (incomplete, staged) = (list_incomplete_reports(view)?, StagedLeaves::load(view)?);
    let mut devices = get_state(view)?.list_awaited_devices();
    devices.retain(|device| !incomplete.contains(device) && !staged.devices.contains(device));
    Ok(devices)
}

/// Asks the authority to append the staged writes that a damaged store had seen. The store sends it with its reupload, or
/// once it needs none, so the log then has all else that those writes depend on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedWritesRequest {
    pub restore_id: RestoreId,
    /// The leaves whose reports were staged at the time.
    pub leaves: BTreeSet<DeviceId>,
    pub seen: VersionVector,
    /// Set by the authority, in the merge that appends the writes.
    pub is_answered: bool,
}

impl SystemValue for StagedWritesRequest {}

impl StagedWritesRequest {
    const KEY_PREFIX: &str = SystemKey::StagedWritesRequest.get_prefix();

    /// Returns the request of `device`. Of the concurrent requests of its stores, each is repeated until it is the only one.
    pub fn load(view: &mut dyn ItemView, device: DeviceId) -> Result<Option<Self>> {
        system::read_first_value(view, &format!("{}{device}", Self::KEY_PREFIX))
    }

    pub fn save(&self, transaction: &mut dyn Transaction, device: DeviceId) -> Result<()> {
        system::write_value(transaction, &format!("{}{device}", Self::KEY_PREFIX), self)
    }

    /// Returns the unanswered requests with their keys.
    pub fn list_unanswered(view: &mut dyn ItemView) -> Result<Vec<(String, Self)>> {
        let items = view.list_items(Self::KEY_PREFIX, None, usize::MAX)?.into_iter();
        // A decoding error would repeat in each round, and block the household.
        let requests = items.filter_map(|item| {
            let request: Self = system::decode_item(&item, |first, _| first).ok()??;
            (!request.is_answered).then_some((item.key, request))
        });
        Ok(requests.collect())
    }

    /// Reports whether this request asks for all that `other` does.
    pub fn includes(&self, other: &Self) -> bool {
        self.restore_id == other.restore_id
            && self.leaves.is_superset(&other.leaves)
            && self.seen.contains_all(&other.seen)
    }
}

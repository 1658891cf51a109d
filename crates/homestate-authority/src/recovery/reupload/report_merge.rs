//! Makes the log agree with what a rewound device has seen superseded.
//!
//! The repair scans the log, and retires each live write that the device has seen and does not hold
//! live. It counts the writes that the device has dropped as seen, so that no other device brings
//! them back.
//!
//! If the lost log had purged tombstones, the puts that it never gave a position may be concurrent
//! with those deletes, and get a marker:
//!
//! - A purged tombstone that this log has is retired, so its item is known.
//! - A tombstone from after the fork has left no trace, so any such put is flagged, unless it
//!   descends from a put that was live in the lost log.
//!
//! So do those under the prefix of an erasure that the upload brings. What that erasure had removed is retired.
//! So do the uploaded puts under the prefix of an erasure that only the store's repair has downloaded.
//!
//! Every step is idempotent, so a new leader starts the scan again.

use std::collections::BTreeSet;

use homestate_core::{
    ActorId, DeviceId, Position, Result, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    contract::{self, Policy, ReuploadWatches},
    encoding::decode_positions,
    erasure::{ErasedWrites, Erasures, LoggedErasure},
    item::{Item, LiveVersion},
    membership,
    record::Record,
    restore::{CopyOriginals, FormerKnowledge, RestoreState, Reuploads, SkippedWrites},
    system::{self, PURGE_HORIZON_KEY, is_system_key},
    view::ItemView,
    wire::ReuploadActor,
};
use roaring::RoaringTreemap;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    REPAIR_HORIZON_KEY, Reupload, erased_markers::find_erased_markers, later_rules::ReturnedPuts,
    obsolete_siblings::ObsoleteSiblingScan, recheck::Recheck, upload,
};
use crate::overlay::Overlay;

/// One step scans this much of the log.
pub(super) const STEP_BYTES: usize = 1 << 20;

/// Returns the records after `position` that one step scans. A read may return less, and each step costs a round.
pub(super) fn read_step_records(overlay: &mut Overlay<'_>, mut position: Position) -> Result<Vec<Record>> {
    let (mut records, mut remaining_bytes) = (Vec::new(), overlay.max_round_bytes.clamp(1, STEP_BYTES as u64) as usize);
    while remaining_bytes > 0 {
        let mut read = overlay.log.read_records(position, remaining_bytes)?;
        let Some(last) = read.last() else { break };
        position = last.positions.get_last();
        remaining_bytes =
            remaining_bytes.saturating_sub(read.iter().map(|record| record.batch.get_encoded_bytes()).sum());
        records.append(&mut read);
    }
    Ok(records)
}

/// One actor's writes on the device.
#[derive(Debug)]
struct DeviceActor {
    sequence: u64,
    positioned_sequence: u64,
    live_sequences: RoaringTreemap,
}

impl DeviceActor {
    /// Reports whether the log whose purge the upload brings has given a position to the put `sequence`.
    fn was_checked_for_purge(&self, sequence: u64, read_position: Position) -> bool {
        sequence <= self.positioned_sequence && read_position != Reuploads::FOREIGN_READ_POSITION
    }
}

#[derive(Debug)]
pub struct ReportMerge {
    actors: FxHashMap<ActorId, DeviceActor>,
    former_knowledge: Option<FormerKnowledge>,
    fork: Position,
    start_position: Position,
    /// In the positions of the lost log. Present if the upload brought a purge that this log lacked.
    lost_purge_horizon: Option<Position>,
    erasures: Erasures,
    erased_writes: ErasedWrites,
    originals: CopyOriginals,
    live_positions: RoaringTreemap,
    /// The scan has passed `scanned_position`, and ends at `end_position`.
    scanned_position: Position,
    end_position: Position,
    /// The sequences of the puts that were live in the lost log, and of their descendants.
    descendant_sequences: FxHashMap<ActorId, RoaringTreemap>,
    /// The device's live writes that an earlier write of this log supersedes. After an override, a leaf uploads a write
    /// whose predecessor only a late report brings.
    overwritten_versions: FxHashSet<Version>,
    /// The value that a forbidden write has replaced must stay beside it.
    policy: Policy,
    removed_devices: Vec<DeviceId>,
    pub(super) watches: ReuploadWatches,
    /// They follow the scan, the last one first.
    rechecks: Vec<Recheck>,
    returned_puts: ReturnedPuts,
    /// It starts when the rechecks have ended.
    obsolete_siblings: Option<ObsoleteSiblingScan>,
}

/// Returns one write that is never live for each of `actors`, with its highest sequence.
pub(super) fn build_placeholders<'a>(actors: impl Iterator<Item = &'a ReuploadActor>, now_ms: i64) -> Option<Batch> {
    let (mut builder, mut listed_actors) = (BatchBuilder::default(), BTreeSet::new());
    for entry in actors.filter(|entry| entry.sequence > 0 && listed_actors.insert(entry.actor)) {
        let header = WriteHeader {
            version: Version { actor: entry.actor, sequence: entry.sequence },
            device: entry.device,
            operation: Operation::Retire,
            key: REPAIR_HORIZON_KEY,
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: now_ms,
            ends_transaction: true,
        };
        builder.push(&header, &[]);
    }
    (!builder.is_empty()).then(|| builder.finish())
}

impl ReportMerge {
    /// The committed log has every uploaded batch, and the round is empty.
    pub(super) fn start(overlay: &mut Overlay<'_>, reupload: &Reupload, restore: &RestoreState) -> Result<Self> {
        let Reupload { fork, start_position, .. } = *reupload;
        let (end_position, live_positions) = (overlay.get_head_position(), overlay.log.get_live_positions()?);
        let mut uploaded_purge = overlay.get_item(PURGE_HORIZON_KEY)?;
        uploaded_purge.versions.retain(|live| live.position > Some(start_position));

        let (mut actors, mut incomplete_actors) = (FxHashMap::default(), Vec::new());
        for entry in upload::read_actors(overlay, reupload.principal.device)? {
            let ReuploadActor { actor, sequence, positioned_sequence, .. } = entry;
            let live_sequences = decode_positions(&entry.live_sequences)?;
            actors.insert(actor, DeviceActor { sequence, positioned_sequence, live_sequences });
            if sequence > overlay.get_highest_sequence(actor)? {
                incomplete_actors.push(entry);
            }
        }
        if let Some(batch) = build_placeholders(incomplete_actors.iter(), overlay.now_ms) {
            overlay.append_batch(batch);
        }
        let former_knowledge = reupload.load_former_knowledge(overlay)?;
        let was_positioned = |version: Version| {
            actors.get(&version.actor).is_some_and(|actor| version.sequence <= actor.positioned_sequence)
                && !former_knowledge.as_ref().is_some_and(|former| former.is_downloaded_later(version))
        };
        let watches = ReuploadWatches::load(overlay, fork, start_position, was_positioned)?;
        let rechecks = [
            Recheck::start_for_missing_values(overlay, reupload, restore)?,
            Recheck::start_for_lost_markers(overlay, reupload, restore)?,
            Recheck::start_for_later_rules(overlay, reupload, restore)?,
            Recheck::start(overlay, reupload, restore)?,
        ];
        let epochs = overlay.log.get_epochs()?;
        Ok(Self {
            actors,
            former_knowledge,
            fork,
            start_position,
            lost_purge_horizon: system::decode_item(&uploaded_purge, Position::max)?,
            erasures: Erasures::load_after(overlay, 0)?,
            erased_writes: ErasedWrites::load(overlay, Some(&epochs))?,
            originals: CopyOriginals::load(overlay)?,
            live_positions,
            scanned_position: 0,
            end_position,
            descendant_sequences: FxHashMap::default(),
            overwritten_versions: FxHashSet::default(),
            policy: contract::get_policy(overlay)?,
            removed_devices: membership::list_removed_devices(overlay)?,
            watches,
            rechecks: rechecks.into_iter().flatten().collect(),
            returned_puts: ReturnedPuts::default(),
            obsolete_siblings: None,
        })
    }

    pub(super) fn get_lost_purge_horizon(&self) -> Option<Position> {
        self.lost_purge_horizon
    }

    /// Fills one round, and returns whether it was the last.
    pub(super) fn run_step(&mut self, overlay: &mut Overlay<'_>) -> Result<bool> {
        if let Some(markers) = self.obsolete_siblings.as_mut().filter(|markers| !markers.is_finished()) {
            markers.run_step(overlay)?;
        } else if self.obsolete_siblings.is_none() && self.scan_and_recheck(overlay)? {
            self.obsolete_siblings = Some(ObsoleteSiblingScan::start(
                overlay,
                self.start_position,
                std::mem::take(&mut self.returned_puts),
            )?);
        }
        Ok(self.obsolete_siblings.as_ref().is_some_and(ObsoleteSiblingScan::is_finished))
    }

    /// Fills one round, and returns whether the scan and the recheck have ended.
    fn scan_and_recheck(&mut self, overlay: &mut Overlay<'_>) -> Result<bool> {
        if self.scanned_position < self.end_position {
            return Ok(self.scan_records(overlay)? && self.rechecks.is_empty());
        }
        if let Some(mut recheck) = self.rechecks.pop() {
            match recheck.run_step(overlay, self)? {
                true => self.returned_puts.extend(recheck.into_returned_puts()),
                false => self.rechecks.push(recheck),
            }
        }
        Ok(self.rechecks.is_empty())
    }

    /// Scans the next part of the log, and returns whether it was the last.
    fn scan_records(&mut self, overlay: &mut Overlay<'_>) -> Result<bool> {
        let records = read_step_records(overlay, self.scanned_position)?;
        let scanned_range = self.scanned_position + 1..=self.end_position;
        let entries = records.iter().flat_map(|record| record.iter_entries());
        let (mut retired_writes, mut suspect_keys, mut erased_keys) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        // Another store may have delivered a write between the planning and the end of the reupload that skips it.
        let (mut skipped, mut delivered_versions) = (SkippedWrites::load(overlay)?, Vec::new());
        for (position, entry) in entries.filter(|(position, _)| scanned_range.contains(position)) {
            let (header, is_live) = (entry.header, self.live_positions.contains(position));
            if (self.fork + 1..=self.start_position).contains(&position) {
                self.record_overwrite(&header);
            }
            let is_erased = is_live && self.is_erased(header.key, header.version, Some(position));
            erased_keys.extend((is_erased && position > self.fork).then_some(header.key));
            let is_retired = is_live
                && (is_erased
                    || self.is_superseded_on_device(header.version)
                    || (position > self.start_position && self.overwritten_versions.contains(&header.version))
                    || header.find_carried_version().is_some()
                    || self.is_copy_of_superseded_write(header.version, &skipped));
            if skipped.lacks_copy(overlay, &header)? {
                delivered_versions.push(header.version);
            }
            if is_retired {
                retired_writes.push((header.key, header.version));
            }
            if position > self.fork && !is_system_key(header.key) {
                let was_positioned = self.was_checked_by_lost_log(header.version);
                self.watches.check_write(position, &header, was_positioned);
            }
            if is_live
                && !is_retired
                && header.operation == Operation::Put
                && self.misses_erasure(header.key, header.version, Some(position))
            {
                suspect_keys.insert(header.key);
            }
            if self.lost_purge_horizon.is_none() || is_system_key(header.key) {
                continue;
            }
            let may_hide_delete = self.lost_purge_horizon > Some(self.fork) && !self.track_descendant(&header);
            let is_suspect = match header.operation {
                Operation::Delete => is_retired,
                Operation::Put => {
                    is_live && may_hide_delete && self.may_have_missed_purge(header.version, header.read_position)
                }
                Operation::Retire => false,
            };
            if is_suspect {
                suspect_keys.insert(header.key);
            }
        }
        // The items are read first, because a read costs more with each write of the round.
        let mut flagged_keys = Vec::new();
        for key in suspect_keys {
            if self.needs_marker(&overlay.log.get_versions(key)?) {
                flagged_keys.push(key);
            }
        }
        for key in erased_keys {
            let item = overlay.log.get_versions(key)?;
            let is_erased = |live: &LiveVersion| self.is_erased(key, live.version, live.position);
            let is_reported = |live: &LiveVersion| {
                self.originals.iter_aliases(live.version).any(|alias| self.was_checked_by_lost_log(alias))
            };
            let markers = find_erased_markers(overlay, &item, is_erased, is_reported)?;
            retired_writes.extend(markers.into_iter().map(|marker| (key, marker)));
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            flagged_keys.into_iter().try_for_each(|key| overlay.add_marker(key.to_owned(), None).map(drop))?;
            skipped.remove(overlay, &delivered_versions)?;
            retired_writes.iter().try_for_each(|(key, version)| overlay.retire(key, *version))?;
            if retired_writes.iter().all(|(key, _)| is_system_key(key)) { Ok(()) } else { overlay.record_retirement() }
        })?;
        self.scanned_position = records.last().map_or(self.end_position, |record| record.positions.get_last());
        Ok(self.scanned_position >= self.end_position)
    }

    fn is_erased(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        self.originals.iter_aliases(version).any(|alias| self.erased_writes.contains(key, alias, position))
    }

    fn record_overwrite(&mut self, header: &WriteHeader<'_>) {
        if header.operation == Operation::Retire
            || is_system_key(header.key)
            || self.removed_devices.contains(&header.device)
            || self.policy.may_forbid_write(header.key)
        {
            return;
        }
        for &version in &header.supersedes {
            if self.is_seen_on_device(version) && !self.is_superseded_on_device(version) {
                self.overwritten_versions.insert(version);
            }
        }
    }

    /// Returns the actor's state if the device has seen `version`.
    fn find_seen(&self, version: Version) -> Option<&DeviceActor> {
        self.actors.get(&version.actor).filter(|actor| version.sequence <= actor.sequence)
    }

    pub(super) fn is_seen_on_device(&self, version: Version) -> bool {
        self.find_seen(version).is_some()
    }

    pub(super) fn was_positioned_on_device(&self, version: Version) -> bool {
        self.find_seen(version).is_some_and(|actor| version.sequence <= actor.positioned_sequence)
    }

    /// Reports whether `version` had a position in the log whose rules the upload brings.
    pub(super) fn was_checked_by_lost_log(&self, version: Version) -> bool {
        self.was_positioned_on_device(version)
            && !self.former_knowledge.as_ref().is_some_and(|former| former.is_downloaded_later(version))
    }

    /// As [`Self::is_seen_on_device`], without the writes that a repair of the store has downloaded.
    pub(super) fn was_seen_before_download(&self, version: Version) -> bool {
        self.is_seen_on_device(version) && !self.former_knowledge.as_ref().is_some_and(|former| former.is_new(version))
    }

    /// Returns whether the put `version` was live on the device before a repair of its store downloaded this log. Returns
    /// `None` if the device had not seen it, or damage hides the answer.
    pub(super) fn find_liveness_before_download(&self, version: Version) -> Option<bool> {
        match &self.former_knowledge {
            _ if !self.was_seen_before_download(version) => None,
            _ if !self.is_superseded_on_device(version) => Some(true),
            Some(former) if former.is_replaced_put(version) => Some(true),
            Some(former) if !former.has_all_replaced_puts && !former.superseded_writes.contains(&version) => None,
            _ => Some(false),
        }
    }

    /// Reports whether the write at `position` was live when the scan began.
    pub(super) fn was_live(&self, position: Position) -> bool {
        self.live_positions.contains(position)
    }

    pub(super) fn is_superseded_on_device(&self, version: Version) -> bool {
        self.find_seen(version).is_some_and(|actor| !actor.live_sequences.contains(version.sequence))
    }

    /// Reports whether the device has seen the original of the copy `version` superseded, and never the copy.
    fn is_copy_of_superseded_write(&self, version: Version, skipped: &SkippedWrites) -> bool {
        self.originals.get_original(version).is_some_and(|original| {
            self.is_superseded_on_device(original) && !skipped.contains(original) && !self.is_seen_on_device(version)
        })
    }

    /// Reports whether a put that stays live may be concurrent with a delete that the lost log purged.
    /// That log has itself flagged the puts to which it gave a position. The read position of a put
    /// that the device has not seen may belong to another log.
    fn may_have_missed_purge(&self, version: Version, read_position: Position) -> bool {
        self.find_seen(version).is_none_or(|actor| {
            actor.live_sequences.contains(version.sequence)
                && !actor.was_checked_for_purge(version.sequence, read_position)
                && Some(read_position) < self.lost_purge_horizon
        })
    }

    /// Reports whether no log has checked the put `version` at `position` against some erasure of `key`.
    fn misses_erasure(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        if self.originals.iter_aliases(version).any(|alias| self.was_checked_by_lost_log(alias)) {
            position > Some(self.start_position) && self.has_downloaded_erasure(key)
        } else {
            self.erasures.covers(key, self.start_position)
        }
    }

    /// Reports whether the store has an erasure of `key` only from its repair's download. The ingestion of the upload precedes
    /// the [`FormerKnowledge`], and so takes that erasure for one of the lost log.
    fn has_downloaded_erasure(&self, key: &str) -> bool {
        let Some(former) = &self.former_knowledge else { return false };
        let is_downloaded = |erasure: LoggedErasure| {
            (self.fork + 1..=self.start_position).contains(&erasure.position)
                && former.is_downloaded_later(erasure.version)
        };
        self.erasures.covers(key, self.fork) && self.erasures.iter_covering(key).any(is_downloaded)
    }

    /// Reports whether an erasure may have removed the put of `header`, which has `position` or is from the upload.
    pub(super) fn may_be_erased(&self, header: &WriteHeader<'_>, position: Option<Position>) -> bool {
        self.erasures.find_last(header.key).is_some_and(|erasure| match position {
            Some(position) => {
                position < erasure.position
                    && (erasure.position <= self.start_position || self.is_seen_on_device(header.version))
            }
            None => !self.is_seen_on_device(erasure.version),
        })
    }

    /// Records and returns whether the write is, or descends from, a put that was live in the lost log.
    fn track_descendant(&mut self, header: &WriteHeader<'_>) -> bool {
        let Version { actor, sequence } = header.version;
        let is_tracked = |version: &Version| {
            self.descendant_sequences.get(&version.actor).is_some_and(|sequences| sequences.contains(version.sequence))
        };
        let was_live = self.find_seen(header.version).is_some_and(|actor| {
            actor.was_checked_for_purge(sequence, header.read_position) && actor.live_sequences.contains(sequence)
        });
        let is_descendant =
            (was_live && header.operation == Operation::Put) || header.supersedes.iter().any(is_tracked);
        if is_descendant {
            self.descendant_sequences.entry(actor).or_default().insert(sequence);
        }
        is_descendant
    }

    /// An older tombstone is no substitute for a marker: a device may have read and superseded it.
    fn needs_marker(&self, item: &Item) -> bool {
        let is_new_marker = |live: &LiveVersion| {
            live.value.is_none()
                && live.position > Some(self.start_position)
                && self.find_seen(live.version).is_none()
                && live.device == DeviceId::CLOUD
        };
        let is_erased = |live: &LiveVersion| self.erased_writes.contains(&item.key, live.version, live.position);
        let mut puts = item.versions.iter().filter(|live| live.value.is_some() && !is_erased(live));
        puts.any(|put| {
            (self.lost_purge_horizon.is_some() && self.may_have_missed_purge(put.version, put.read_position))
                || (!self.is_superseded_on_device(put.version)
                    && self.misses_erasure(&item.key, put.version, put.position))
        }) && !item.versions.iter().any(is_new_marker)
    }
}

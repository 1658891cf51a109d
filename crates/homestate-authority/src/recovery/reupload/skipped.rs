//! Takes back the [skipped writes](SkippedWrites) that a reupload has. Its repair retires the values that they replaced.

use homestate_core::{
    DeviceId, Position, Result, Version,
    batch::{Batch, BatchBuilder, WriteHeader},
    encoding::decode_positions,
    restore::{SkippedWrites, get_copy_version},
    sync::manifest::collect_knowledge,
    view::ItemView,
    wire::ReuploadActor,
};
use rustc_hash::FxHashMap;

use super::{Reupload, report_merge::STEP_BYTES};
use crate::overlay::Overlay;

/// Returns the skipped writes that are live on the device with the actor table `actors`.
pub(super) fn list_live_writes(view: &mut dyn ItemView, actors: &[ReuploadActor]) -> Result<SkippedWrites> {
    let mut skipped = SkippedWrites::load(view)?;
    skipped.retain_live(actors.iter().map(|entry| (entry.actor, &entry.live_sequences[..])))?;
    Ok(skipped)
}

/// Returns the copies that the log lacks of the writes in `batch`, which is a part of the finished upload of `device`.
pub(super) fn build_copies(overlay: &mut Overlay<'_>, device: DeviceId, batch: &Batch) -> Result<Option<Batch>> {
    if SkippedWrites::load(overlay)?.is_empty() {
        return Ok(None);
    }
    let actors = super::upload::read_actors(overlay, device)?;
    let (skipped, mut copies) = (list_live_writes(overlay, &actors)?, BatchBuilder::default());
    batch.visit_writes(|entry, value| {
        let header = entry.header;
        // A third store may have delivered the original before the reupload that lists it.
        if skipped.lacks_copy(overlay, &header)?
            && header.version.sequence <= overlay.get_highest_sequence(header.version.actor)?
            && !overlay.get_versions(header.key)?.get_version_ids().contains(&header.version)
        {
            let version = get_copy_version(header.version);
            copies.push(&WriteHeader { version, ends_transaction: true, ..header }, value);
        }
        Ok::<_, homestate_core::Error>(())
    })?;
    Ok((!copies.is_empty()).then(|| copies.finish()))
}

/// Returns the next copies of the log's live writes that the uploader's lost log has skipped. The round must be empty.
///
/// Each store that followed that log counts such a write as seen, and so never downloads it. The repair retires it.
pub(super) fn copy_passed_writes(overlay: &mut Overlay<'_>, reupload: &Reupload) -> Result<Option<Batch>> {
    if !SkippedWrites::has_changed_after(overlay, reupload.fork)? {
        return Ok(None);
    }
    let actors = super::upload::read_actors(overlay, reupload.principal.device)?;
    let live_sequences = actors.iter().map(|entry| Ok((entry.actor, decode_positions(&entry.live_sequences)?)));
    let (live_sequences, seen) = (live_sequences.collect::<Result<FxHashMap<_, _>>>()?, collect_knowledge(&actors));
    let is_live_on_device =
        |version: Version| live_sequences.get(&version.actor).is_some_and(|live| live.contains(version.sequence));
    // The log's own list omits the writes that it has.
    let mut skipped = SkippedWrites::default();
    visit_writes_after(overlay, reupload.fork, |_, _, header, value| {
        if is_live_on_device(header.version) { skipped.add_listed_writes(&header, value) } else { Ok(()) }
    })?;
    if skipped.is_empty() {
        return Ok(None);
    }
    let (live_positions, mut copies, mut byte_count) = (overlay.log.get_live_positions()?, BatchBuilder::default(), 0);
    visit_writes_after(overlay, reupload.fork, |overlay, position, header, value| {
        if byte_count < STEP_BYTES
            && live_positions.contains(position)
            && seen.contains(header.version)
            && !is_live_on_device(header.version)
            && skipped.lacks_copy(overlay, &header)?
            && let version = get_copy_version(header.version)
            && !seen.contains(version)
        {
            byte_count += header.key.len() + value.len() + homestate_core::limits::WRITE_OVERHEAD_BYTES;
            copies.push(&WriteHeader { version, ends_transaction: true, ..header }, value);
        }
        Ok(())
    })?;
    Ok((!copies.is_empty()).then(|| copies.finish()))
}

/// Calls `visit` with each committed write after `position`.
fn visit_writes_after(
    overlay: &mut Overlay<'_>,
    mut position: Position,
    mut visit: impl FnMut(&mut Overlay<'_>, Position, WriteHeader<'_>, &[u8]) -> Result<()>,
) -> Result<()> {
    loop {
        let records = overlay.log.read_records(position, STEP_BYTES)?;
        for record in &records {
            let mut positions = record.positions.iter();
            record.batch.visit_writes(|entry, value| match positions.next().filter(|own| *own > position) {
                Some(own_position) => visit(overlay, own_position, entry.header, value),
                None => Ok(()),
            })?;
        }
        let Some(last) = records.last() else { return Ok(()) };
        position = last.positions.get_last();
    }
}

//! Takes back the [skipped writes](SkippedWrites) that a reupload has. Its repair retires the values that they replaced.

use crate::{
    DeviceId, Result,
    authority::overlay::Overlay,
    batch::{Batch, BatchBuilder, WriteHeader},
    restore::{SkippedWrites, get_copy_version},
    view::ItemView,
    wire::ReuploadActor,
};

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
            && !overlay.get_item(header.key)?.get_version_ids().contains(&header.version)
        {
            let version = get_copy_version(header.version);
            copies.push(&WriteHeader { version, ends_transaction: true, ..header }, value);
        }
        Ok::<_, crate::Error>(())
    })?;
    Ok((!copies.is_empty()).then(|| copies.finish()))
}

//! The last step of a [leaf merge](super::leaf_merge): retires each live write that an intact leaf has seen superseded or
//! erased. A copy shares the state of its original.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position, Result, Version,
    erasure::ErasedWrites,
    item::LiveVersion,
    restore::{CopyOriginals, OverwrittenWrites, may_be_copy_version},
    system::{self, is_system_key},
    view::ItemView,
};
use roaring::RoaringTreemap;
use rustc_hash::FxHashSet;

use super::{erased_markers::find_erased_markers, leaf_merge::DecodedReport, report_merge::read_step_records};
use crate::overlay::Overlay;

#[derive(Debug)]
pub(super) struct LeafScan {
    originals: CopyOriginals,
    erased_writes: ErasedWrites,
    live_positions: RoaringTreemap,
    /// The scan has passed `scanned_position`, and ends at `end_position`.
    scanned_position: Position,
    end_position: Position,
}

impl LeafScan {
    /// The round must be empty.
    pub fn start(overlay: &mut Overlay<'_>) -> Result<Self> {
        let epochs = overlay.log.get_epochs()?;
        Ok(Self {
            originals: CopyOriginals::load(overlay)?,
            erased_writes: ErasedWrites::load(overlay, Some(&epochs))?,
            live_positions: overlay.log.get_live_positions()?,
            scanned_position: 0,
            end_position: overlay.get_head_position(),
        })
    }

    pub fn is_finished(&self) -> bool {
        self.scanned_position >= self.end_position
    }

    fn is_erased(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        self.originals.iter_aliases(version).any(|alias| self.erased_writes.contains(key, alias, position))
    }

    fn is_superseded(
        &self,
        reports: &[DecodedReport],
        key: &str,
        version: Version,
        position: Option<Position>,
    ) -> bool {
        // A leaf may show a write under its other version.
        let has_alias =
            || may_be_copy_version(version) || self.originals.iter_pairs().any(|(_, original)| original == version);
        self.originals.iter_aliases(version).any(|alias| reports.iter().any(|report| report.has_replaced(key, alias)))
            || (reports.iter().any(|report| report.has_forgotten(key, version, position)) && !has_alias())
    }

    /// Fills an empty round with the retirements for the next part of the log. The `substitute_markers` stand for a report's.
    pub fn run_step(
        &mut self,
        overlay: &mut Overlay<'_>,
        reports: &[DecodedReport],
        substitute_markers: &FxHashSet<Version>,
    ) -> Result<()> {
        let (records, mut keys) = (read_step_records(overlay, self.scanned_position)?, BTreeSet::new());
        for (position, entry) in records.iter().flat_map(|record| record.iter_entries()) {
            let (key, version) = (entry.header.key, entry.header.version);
            if self.live_positions.contains(position)
                && !is_system_key(key)
                && (self.is_superseded(reports, key, version, Some(position))
                    || self.is_erased(key, version, Some(position)))
            {
                keys.insert(key);
            }
        }
        // The items are read first, because a read costs more with each write of the round.
        let (mut retired, mut deleted_keys) = (Vec::new(), Vec::new());
        for key in keys {
            let is_shown_by_leaf = |live: &LiveVersion| {
                let mut aliases = self.originals.iter_aliases(live.version);
                aliases.any(|alias| reports.iter().any(|report| report.has_received(key, alias, live.device)))
            };
            let is_erased = |live: &LiveVersion| self.is_erased(key, live.version, live.position);
            let is_reported = |live: &LiveVersion| is_shown_by_leaf(live) || substitute_markers.contains(&live.version);
            let item = overlay.log.get_versions(key)?;
            let markers = find_erased_markers(overlay, &item, is_erased, is_reported)?;
            let (erased, others): (Vec<_>, Vec<_>) =
                item.versions.into_iter().partition(|live| is_erased(live) || markers.contains(&live.version));
            let (mut superseded, kept): (Vec<_>, Vec<_>) =
                others.into_iter().partition(|live| self.is_superseded(reports, key, live.version, live.position));
            // Without a successor the item was deleted, and its tombstone purged. A concurrent put must conflict with that.
            let was_erased = |live: &LiveVersion| self.erased_writes.has_erasure_after(key, live.timestamp_ms);
            if !kept.iter().any(is_shown_by_leaf) && !superseded.iter().all(was_erased) {
                superseded.retain(|live| live.value.is_some());
                let has_tombstone = overlay
                    .log
                    .get_versions(key)?
                    .versions
                    .iter()
                    .any(|live| live.value.is_none() && !erased.contains(live));
                deleted_keys.extend((!has_tombstone).then_some(key));
            }
            retired.extend(erased.iter().chain(&superseded).map(|live| (key, live.version)));
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            deleted_keys.into_iter().try_for_each(|key| overlay.add_marker(key.to_owned(), None).map(drop))?;
            retired.iter().try_for_each(|(key, version)| overlay.retire(key, *version))?;
            if retired.is_empty() { Ok(()) } else { overlay.record_retirement() }
        })?;
        self.scanned_position = records.last().map_or(self.end_position, |record| record.positions.get_last());
        Ok(())
    }
}

/// Adds the superseded writes of `report` that the log has not seen to its [`OverwrittenWrites`].
pub(super) fn record_overwritten_writes(overlay: &mut Overlay<'_>, report: &DecodedReport) -> Result<()> {
    for (&actor, listed) in &report.superseded_sequences {
        let mut unseen = listed.clone();
        unseen.remove_range(..=overlay.get_highest_sequence(actor)?);
        if !unseen.is_empty() {
            let mut stored = OverwrittenWrites::load(overlay, actor)?;
            stored.add_sequences(&report.staged.superseded.prefixes, &unseen)?;
            let value = system::encode_value(&stored)?;
            overlay.replace_authority_only_item(&OverwrittenWrites::build_key(actor), Some(value))?;
        }
    }
    Ok(())
}

//! Retires the markers that a [rule](homestate_core::restore::RuleOrigins) has caused for writes which an earlier log had accepted.
//!
//! Such a write looks new if a peer without its position delivers it first, or if a further restore separates it from
//! its report. So the log keeps what each report states about positions, and each reupload ends with this step.
//!
//! Such a marker goes only if one report covers the other live versions of its item, a later log than that report's added
//! it, and the reporting store had seen every rule for the item from before its own log. The step also retires
//! the markers of a [policy that the lost log had replaced](super::relaxed_policy), and those that a report has brought too.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position, Result, Version,
    contract::{Policy, StoredPolicy},
    item::Item,
    knowledge::VersionVector,
    membership,
    restore::{RestoreId, RuleMarkers, RuleOrigins},
    system::{self, SystemKey, SystemValue},
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{later_rules::ReturnedPuts, relaxed_policy::RelaxedPolicy, report_merge::read_step_records, upload};
use crate::overlay::Overlay;

const POSITIONED_PREFIX: &str = SystemKey::PositionedWrites.get_prefix();

/// What one store had downloaded when it was rewound.
#[derive(Debug, Serialize, Deserialize)]
struct PositionedWrites {
    /// The last restore that the store had seen.
    restore_id: RestoreId,
    /// Only of the actors that have a write after the fork, or a rule.
    versions: VersionVector,
}

impl SystemValue for PositionedWrites {}

fn list_positioned_writes(overlay: &mut Overlay<'_>) -> Result<Vec<PositionedWrites>> {
    let items = overlay.list_items(POSITIONED_PREFIX, None, usize::MAX)?;
    // A decoding error would repeat in each round, and block the household.
    Ok(items.iter().flat_map(Item::iter_values).filter_map(|value| system::decode_value(value).ok()).collect())
}

/// Returns the writes after a fork that had a position according to any report.
pub(super) fn collect_positioned_versions(overlay: &mut Overlay<'_>) -> Result<VersionVector> {
    let mut versions = VersionVector::default();
    list_positioned_writes(overlay)?.iter().for_each(|positioned| versions.extend(positioned.versions.iter()));
    Ok(versions)
}

/// Returns the earliest log in which, according to a report, all of `versions` had positions.
pub(super) fn find_accepting_log(overlay: &mut Overlay<'_>, versions: &VersionVector) -> Result<Option<RestoreId>> {
    let reports = list_positioned_writes(overlay)?.into_iter();
    Ok(reports.filter(|report| report.versions.contains_all(versions)).map(|report| report.restore_id).min())
}

/// Logs which writes had a position according to the finished upload of `device`, before its batches are appended.
pub(super) fn record_positioned_writes(
    overlay: &mut Overlay<'_>,
    device: DeviceId,
    restore_id: RestoreId,
    fork: Position,
) -> Result<()> {
    let mut actors = BTreeSet::from_iter(overlay.log.get_actor_changes(fork)?.iter().map(|entry| entry.actor));
    list_rules(overlay, |version| {
        actors.insert(version.actor);
        false
    })?;
    let mut last_versions = Vec::new();
    for entry in upload::read_actors(overlay, device)?.iter().filter(|entry| entry.positioned_sequence > 0) {
        if actors.contains(&entry.actor) || entry.positioned_sequence > overlay.log.get_highest_sequence(entry.actor)? {
            last_versions.push(Version { actor: entry.actor, sequence: entry.positioned_sequence });
        }
    }
    let versions = VersionVector::from_iter(last_versions.into_iter().take(upload::MAX_ACTORS_PER_ITEM));
    let is_covered =
        |other: &PositionedWrites| other.restore_id <= restore_id && other.versions.contains_all(&versions);
    if versions.is_empty() || list_positioned_writes(overlay)?.iter().any(is_covered) {
        return Ok(());
    }
    let cursor = overlay.get_knowledge()?.cursor;
    let key = format!("{POSITIONED_PREFIX}{:016x}/{}", cursor.epoch.0, cursor.position);
    let positioned = PositionedWrites { restore_id, versions };
    overlay.run_transaction(DeviceId::CLOUD, |overlay| system::write_value(overlay, &key, &positioned))
}

#[derive(Debug)]
struct Rule {
    time_ms: i64,
    /// `None` for a removal, which may forbid a write of any key.
    policy: Option<Policy>,
}

/// Returns the rules that have a version which `is_selected` accepts.
fn list_rules(overlay: &mut Overlay<'_>, mut is_selected: impl FnMut(Version) -> bool) -> Result<Vec<Rule>> {
    let policies = StoredPolicy::list_versions(overlay, &mut is_selected)?.into_iter();
    let mut rules =
        Vec::from_iter(policies.map(|stored| Rule { time_ms: stored.set_at_ms, policy: Some(stored.policy) }));
    for record in membership::list_devices(overlay)? {
        if let Some(time_ms) = record.removed_at_ms
            && membership::get_device_item(overlay, record.device)?
                .versions
                .iter()
                .any(|live| is_selected(live.version))
        {
            rules.push(Rule { time_ms, policy: None });
        }
    }
    Ok(rules)
}

#[derive(Debug)]
pub(super) struct ObsoleteSiblingScan {
    markers: RuleMarkers,
    /// A report covers these versions if it covers their puts.
    returned_puts: ReturnedPuts,
    /// Each with the earlier rules that its log may have lacked.
    reports: Vec<(PositionedWrites, Vec<Rule>)>,
    /// Its scan comes first.
    relaxed_policy: Option<RelaxedPolicy>,
    scanned_position: Position,
    end_position: Position,
}

impl ObsoleteSiblingScan {
    /// Call it after the reupload's last marker.
    pub fn start(overlay: &mut Overlay<'_>, upload_position: Position, returned_puts: ReturnedPuts) -> Result<Self> {
        let (markers, mut reports) = (RuleMarkers::load(overlay)?, Vec::new());
        let mut relaxed_policy = None;
        if !markers.is_empty() {
            relaxed_policy = RelaxedPolicy::start(overlay, upload_position)?;
            let origins = RuleOrigins::load(overlay)?;
            for positioned in list_positioned_writes(overlay)? {
                let mut rules = list_rules(overlay, |version| !positioned.versions.contains(version))?;
                rules.retain(|rule| origins.find_origin(rule.time_ms) < positioned.restore_id);
                reports.push((positioned, rules));
            }
        }
        let end_position = if reports.is_empty() && relaxed_policy.is_none() { 0 } else { overlay.get_head_position() };
        Ok(Self { markers, returned_puts, reports, relaxed_policy, scanned_position: 0, end_position })
    }

    pub fn is_finished(&self) -> bool {
        self.scanned_position >= self.end_position
    }

    /// Fills an empty round with the retirements for the next part of the log.
    pub fn run_step(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        if let Some(relaxed) = self.relaxed_policy.as_mut().filter(|relaxed| !relaxed.is_finished()) {
            return relaxed.run_step(overlay, &self.markers);
        }
        let records = read_step_records(overlay, self.scanned_position)?;
        let headers = records.iter().flat_map(|record| record.iter_entries()).map(|(_, entry)| entry.header);
        let markers = headers.filter(|header| self.markers.find_origin(header.version).is_some());
        // The items are read first, because a read costs more with each write of the round.
        let mut needless = BTreeSet::new();
        for key in BTreeSet::from_iter(markers.map(|header| header.key)) {
            let item = overlay.log.get_versions(key)?;
            let mut versions = self.select_markers(&item);
            self.add_duplicate_markers(overlay, &item, &mut versions)?;
            needless.extend(versions.into_iter().map(|version| (key, version)));
        }
        if !needless.is_empty() {
            overlay.run_transaction(DeviceId::CLOUD, |overlay| {
                needless.iter().try_for_each(|(key, version)| overlay.retire(key, *version))?;
                overlay.record_retirement()
            })?;
        }
        self.scanned_position = records.last().map_or(self.end_position, |record| record.positions.get_last());
        Ok(())
    }

    /// Adds each marker of `item` that equals one which an earlier log has added, and which is not among `needless`.
    fn add_duplicate_markers(&self, overlay: &mut Overlay<'_>, item: &Item, needless: &mut Vec<Version>) -> Result<()> {
        let mut reported = Vec::new();
        for live in item.versions.iter().filter(|live| live.device == DeviceId::CLOUD) {
            if self.reports.iter().any(|(positioned, _)| positioned.versions.contains(live.version))
                && !overlay.is_requested_write(live.version, live.device, live.position)?
            {
                reported.push(live);
            }
        }
        for marker in item.versions.iter().filter(|_| !reported.is_empty()) {
            let origin @ Some(_) = self.markers.find_origin(marker.version) else { continue };
            let mut earlier = reported.clone();
            earlier.retain(|live| self.markers.find_origin(live.version) < origin && !needless.contains(&live.version));
            let is_duplicate = match overlay.load_value(&item.key, marker)? {
                Some(value) => overlay.find_equal_value(&item.key, earlier, &value)?.is_some(),
                None => earlier.iter().any(|live| live.value.is_none()),
            };
            needless.extend(is_duplicate.then_some(marker.version));
        }
        Ok(())
    }

    fn select_markers(&self, item: &Item) -> Vec<Version> {
        let mut needless = Vec::new();
        if let Some(relaxed) = &self.relaxed_policy {
            let markers = item.versions.iter().filter(|live| relaxed.is_needless(&self.markers, &item.key, live));
            needless.extend(markers.map(|live| live.version));
        }
        for (PositionedWrites { restore_id, versions }, rules) in &self.reports {
            let mut others = item.get_version_ids();
            let is_covered = |version: &Version| versions.contains(*version);
            others.retain(|version| {
                !is_covered(version) && !self.returned_puts.get(version).is_some_and(|puts| puts.iter().all(is_covered))
            });
            if others.len() < item.versions.len()
                && others.iter().all(|version| self.markers.find_origin(*version) > Some(*restore_id))
                && !rules
                    .iter()
                    .any(|rule| rule.policy.as_ref().is_none_or(|policy| policy.may_forbid_write(&item.key)))
            {
                needless.append(&mut others);
            }
        }
        needless
    }
}

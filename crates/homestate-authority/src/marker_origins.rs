//! Remembers for which writes the recent markers of forbidden writes stand.
//!
//! A marker has a version of its own. A device that has not received it supersedes the original instead, as when it resolves the
//! conflict that it has flagged itself. The marker must then go too.

use std::collections::VecDeque;

use homestate_core::{
    Result, Version,
    batch::Batch,
    system::{self, SystemKey, SystemValue},
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::overlay::Overlay;

const ORIGINS_KEY: &str = SystemKey::MarkerOrigins.get_key();
/// An older marker stays until a device that has received it resolves the conflict.
const MAX_MARKER_COUNT: usize = 256;

/// A private item with each marker and its origins, oldest first. The origins of a copy are the values that it stands for,
/// and those of a delete are the forbidden puts that it flags.
#[derive(Default, Serialize, Deserialize)]
struct MarkerOrigins(VecDeque<(Version, Vec<Version>)>);

impl SystemValue for MarkerOrigins {}

impl MarkerOrigins {
    fn load(overlay: &mut Overlay<'_>) -> Result<Self> {
        Ok(system::read_first_value(overlay, ORIGINS_KEY)?.unwrap_or_default())
    }

    fn store(&self, overlay: &mut Overlay<'_>) -> Result<()> {
        let value = (!self.0.is_empty()).then(|| system::encode_value(self)).transpose()?;
        overlay.replace_authority_only_item(ORIGINS_KEY, value)
    }
}

/// Each pair is a marker with its origins. The markers of `reused` are earlier ones that stand for a further write.
pub(super) fn record_origins(
    overlay: &mut Overlay<'_>,
    added: &[(Version, Vec<Version>)],
    reused: &[(Version, Version)],
) -> Result<()> {
    if added.is_empty() && reused.is_empty() {
        return Ok(());
    }
    let mut stored = MarkerOrigins::load(overlay)?;
    if added.is_empty() && stored.0.is_empty() {
        return Ok(());
    }
    for (marker, origins) in &mut stored.0 {
        origins.extend(reused.iter().filter(|(other, _)| other == marker).map(|(_, origin)| *origin));
        origins.sort_unstable();
        origins.dedup();
    }
    let recent = &added[added.len().saturating_sub(MAX_MARKER_COUNT)..];
    stored.0.extend(recent.iter().cloned());
    stored.0.drain(..stored.0.len().saturating_sub(MAX_MARKER_COUNT));
    stored.store(overlay)
}

pub(super) fn has_origins(overlay: &mut Overlay<'_>) -> Result<bool> {
    Ok(!overlay.get_versions(ORIGINS_KEY)?.is_absent())
}

/// Call it after `batch` is appended. Returns the markers whose origins are now all superseded by writes for which
/// `is_resolution` holds, each with its key.
pub(super) fn take_resolved_markers(
    overlay: &mut Overlay<'_>,
    batch: &Batch,
    is_resolution: impl Fn(Version) -> bool,
) -> Result<Vec<(String, Version)>> {
    let (mut stored, mut markers) = (MarkerOrigins::load(overlay)?, Vec::new());
    if stored.0.is_empty() {
        return Ok(markers);
    }
    let recorded: FxHashSet<_> = stored.0.iter().flat_map(|(marker, origins)| origins.iter().chain([marker])).collect();
    let mut keys = FxHashMap::default();
    for header in batch.iter_entries().map(|entry| entry.header).filter(|header| is_resolution(header.version)) {
        let superseded = header.supersedes.iter().filter(|version| recorded.contains(version));
        keys.extend(superseded.map(|version| (*version, header.key)));
    }
    if keys.is_empty() {
        return Ok(markers);
    }
    stored.0.retain_mut(|(marker, origins)| {
        let Some(key) = origins.iter().chain([&*marker]).find_map(|version| keys.get(version)) else { return true };
        origins.retain(|origin| !keys.contains_key(origin));
        markers.extend(origins.is_empty().then(|| ((*key).to_owned(), *marker)));
        !origins.is_empty() && !keys.contains_key(marker)
    });
    stored.store(overlay).map(|()| markers)
}

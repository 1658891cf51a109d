//! Remembers for which writes the recent markers of forbidden writes stand.
//!
//! A marker has a version of its own. A device that has not received it supersedes the original instead, as when it resolves the
//! conflict that it has flagged itself. The marker must then go too.

use std::collections::VecDeque;

use homestate_core::{
    Result, Version,
    batch::WriteHeader,
    system::{self, SystemKey, SystemValue},
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::overlay::Overlay;

const ORIGINS_KEY: &str = SystemKey::MarkerOrigins.get_key();
/// An older marker stays until a device that has received it resolves the conflict.
const MAX_MARKER_COUNT: usize = 256;

/// A private item with each marker and its origins, oldest first. The origins of a copy are the values that it stands for,
/// and that of a delete is the forbidden put.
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

/// Each pair is a marker and an origin. The markers of `reused` are earlier ones that stand for a further write.
pub(super) fn record_origins(
    overlay: &mut Overlay<'_>,
    added: &[(Version, Version)],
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
    stored.0.extend(recent.iter().map(|(marker, origin)| (*marker, vec![*origin])));
    stored.0.drain(..stored.0.len().saturating_sub(MAX_MARKER_COUNT));
    stored.store(overlay)
}

/// What the authorized writes of one batch supersede.
pub(super) struct Resolutions {
    /// The recorded markers and origins, or `None` if the batch may add further ones.
    recorded: Option<FxHashSet<Version>>,
    /// By superseded version.
    keys: FxHashMap<Version, String>,
}

impl Resolutions {
    pub fn load(overlay: &mut Overlay<'_>) -> Result<Self> {
        let versions = MarkerOrigins::load(overlay)?
            .0
            .into_iter()
            .flat_map(|(marker, origins)| origins.into_iter().chain([marker]));
        Ok(Self { recorded: Some(versions.collect()), keys: FxHashMap::default() })
    }

    pub fn add_write(&mut self, header: &WriteHeader<'_>, is_unauthorized: bool) {
        if is_unauthorized {
            self.recorded = None;
            return;
        }
        let is_recorded = |version: &&Version| self.recorded.as_ref().is_none_or(|recorded| recorded.contains(version));
        self.keys.extend(header.supersedes.iter().filter(is_recorded).map(|version| (*version, header.key.to_owned())));
    }

    /// Call it after the batch is appended. Returns the markers whose origins are now all superseded, each with its key.
    pub fn take_markers(self, overlay: &mut Overlay<'_>) -> Result<Vec<(String, Version)>> {
        if self.keys.is_empty() {
            return Ok(Vec::new());
        }
        let (mut stored, mut markers, mut is_changed) = (MarkerOrigins::load(overlay)?, Vec::new(), false);
        stored.0.retain_mut(|(marker, origins)| {
            let Some(key) = origins.iter().chain([&*marker]).find_map(|version| self.keys.get(version)) else {
                return true;
            };
            is_changed = true;
            origins.retain(|origin| !self.keys.contains_key(origin));
            markers.extend(origins.is_empty().then(|| (key.clone(), *marker)));
            !origins.is_empty() && !self.keys.contains_key(marker)
        });
        if is_changed { stored.store(overlay).map(|()| markers) } else { Ok(markers) }
    }
}

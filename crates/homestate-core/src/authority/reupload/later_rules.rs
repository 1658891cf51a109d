//! Finds the puts that a policy or a removal after the fork seemed to forbid, and that a report shows as accepted.
//!
//! Ingestion copies no forbidden put that its own batch supersedes. If the lost log had that put from a peer, it was
//! confirmed, and so the [recheck](super::recheck) returns it beside the forbidden write.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Repair, needless_markers};
use crate::{
    Position, Result, Version, authority::overlay::Overlay, contract::POLICY_KEY, knowledge::VersionVector, membership,
    view::ItemView,
};

/// Reports whether the log has a policy or a removal after `fork`.
pub(super) fn has_rule_after(overlay: &mut Overlay<'_>, fork: Position) -> Result<bool> {
    Ok(overlay.get_item(POLICY_KEY)?.versions.iter().any(|live| live.position > Some(fork))
        || !membership::list_devices_removed_after(overlay, fork)?.is_empty())
}

/// By the version of a returned put's copy, or of a forbidden write that replaces only such puts: those puts.
pub(super) type ReturnedPuts = FxHashMap<Version, Vec<Version>>;

#[derive(Debug, Default)]
pub(super) struct LaterRules {
    /// The writes that had a position according to any report.
    accepted_versions: VersionVector,
    /// The log's head before the upload.
    upload_position: Position,
    /// The accepted writes that ingestion took for forbidden.
    misjudged_versions: FxHashSet<Version>,
    /// Present after the hold, when compaction may have removed any superseded write: the positions of the live policies.
    policy_positions: Option<Vec<Position>>,
    /// The live forbidden writes that replace only those.
    pub overwrites: ReturnedPuts,
    /// Each live copy of one, with its original.
    pub copies: Vec<(Version, Version)>,
}

impl LaterRules {
    pub fn load(overlay: &mut Overlay<'_>, upload_position: Position, is_held: bool) -> Result<Self> {
        let accepted_versions = needless_markers::collect_positioned_versions(overlay)?;
        let policies = overlay.get_item(POLICY_KEY)?.versions;
        let policy_positions = (!is_held).then(|| policies.iter().filter_map(|live| live.position).collect());
        Ok(Self { accepted_versions, upload_position, policy_positions, ..Self::default() })
    }

    /// Reports whether the log shows until which write the policy at `position` applied.
    pub fn is_policy_usable(&self, position: Position) -> bool {
        self.policy_positions.as_ref().is_none_or(|positions| positions.contains(&position))
    }

    /// Reports whether ingestion may have taken `version` for forbidden, although it had a position on the reporting
    /// device. After the hold the log may lack it, so any such write that is live on that device counts.
    pub fn may_be_misjudged(&self, version: Version, repair: &Repair) -> bool {
        let may_be_compacted = self.policy_positions.is_some() && !repair.is_superseded_on_device(version);
        repair.was_positioned_on_device(version) && (may_be_compacted || self.misjudged_versions.contains(&version))
    }

    pub fn into_returned_puts(mut self) -> ReturnedPuts {
        let originals = FxHashSet::from_iter(self.copies.iter().map(|(_, original)| *original));
        self.overwrites.retain(|_, puts| puts.iter().all(|put| originals.contains(put)));
        self.overwrites.extend(self.copies.into_iter().map(|(copy, original)| (copy, vec![original])));
        self.overwrites
    }

    /// Records that a rule forbids the write `version` at `position`, and returns whether no report shows it as accepted.
    pub fn record_violation(&mut self, version: Version, position: Position) -> bool {
        let is_accepted = self.accepted_versions.contains(version);
        if is_accepted && position <= self.upload_position {
            self.misjudged_versions.insert(version);
        }
        !is_accepted
    }
}

//! Items as multi-value registers, and the rules for what a new write supersedes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DeviceId, Position, Version};

/// A put or delete that no write on this replica supersedes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LiveVersion {
    pub version: Version,
    pub device: DeviceId,
    /// `None` for a delete.
    pub value: Option<Bytes>,
    /// `None` until the authority's log has delivered the write.
    pub position: Option<Position>,
    /// The writer's cursor when it read what this put supersedes.
    pub read_position: Position,
    /// The writer's wall clock, for display only.
    pub timestamp_ms: i64,
}

/// All live versions of one key, tombstones included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Item {
    pub key: String,
    /// Sorted by version, so that every replica lists them alike.
    pub versions: Vec<LiveVersion>,
}

impl Item {
    pub fn new(key: impl Into<String>, mut versions: Vec<LiveVersion>) -> Self {
        versions.sort_unstable_by_key(|live| live.version);
        Self { key: key.into(), versions }
    }

    /// Concurrent deletes alone are an absent item.
    pub fn is_absent(&self) -> bool {
        self.iter_values().next().is_none()
    }

    pub fn is_conflict(&self) -> bool {
        self.versions.len() > 1 && !self.is_absent()
    }

    /// Iterates over the values of the live puts.
    pub fn iter_values(&self) -> impl Iterator<Item = &Bytes> {
        self.versions.iter().filter_map(|live| live.value.as_ref())
    }

    pub fn get_version_ids(&self) -> Vec<Version> {
        self.versions.iter().map(|live| live.version).collect()
    }

    /// Returns the basis of an overwrite by `device`: the only version or all tombstones, and in a conflict only the
    /// device's own versions.
    pub fn get_blind_basis(&self, device: DeviceId, cursor_position: Position) -> CausalContext {
        if !self.is_conflict() {
            return CausalContext { supersedes: self.get_version_ids(), read_position: cursor_position };
        }
        let own_versions = self.versions.iter().filter(|live| live.device == device);
        let may_hide_delete = self.may_hide_delete();
        let puts = self.versions.iter().filter(|live| may_hide_delete && live.value.is_some());
        CausalContext {
            supersedes: own_versions.map(|live| live.version).collect(),
            read_position: puts.map(|live| live.read_position).fold(cursor_position, Position::min),
        }
    }

    /// Reports whether a put with this replica's cursor as its `read_position` could hide a concurrent delete that is
    /// purged. A put in the log prevents that: the item becomes absent only after the cursor.
    pub fn may_hide_delete(&self) -> bool {
        let has_logged_put = self.versions.iter().any(|live| live.value.is_some() && live.position.is_some());
        // A device's own delete marker has the sequence 0.
        let is_purgeable = |live: &LiveVersion| live.value.is_none() && (!has_logged_put || live.version.sequence == 0);
        self.is_absent() || self.versions.iter().any(is_purgeable)
    }

    /// Returns the basis of a write whose caller read `versions` at `read_position`.
    pub fn get_read_basis(
        &self,
        versions: &[Version],
        read_position: Position,
        cursor_position: Position,
    ) -> CausalContext {
        let is_current = self.versions.iter().map(|live| &live.version).eq(versions);
        CausalContext {
            supersedes: versions.to_vec(),
            read_position: if is_current { cursor_position } else { read_position },
        }
    }

    /// Returns the basis of a write without a token, whose caller has made the `read` and has written `own_versions`.
    pub fn extend_read_basis(
        &self,
        mut read: CausalContext,
        own_versions: &[Version],
        cursor_position: Position,
    ) -> CausalContext {
        if self.versions.iter().any(|live| !read.supersedes.contains(&live.version)) {
            let mut known = self.get_version_ids();
            known.retain(|version| read.supersedes.contains(version) || own_versions.contains(version));
            read = self.get_read_basis(&known, read.read_position, cursor_position);
        }
        // An older `read_position` would contest the commits that this replica has received since.
        if self.may_hide_delete() { read } else { CausalContext { read_position: cursor_position, ..read } }
    }
}

/// The `read_position` of a read whose position in this log is unknown, as after a restore has lost the reader's log. It
/// precedes every purge and erasure, and proves no contest. It also precedes every enrollment, so no device has read there.
pub const UNKNOWN_READ_POSITION: Position = 1;

/// What a write without a read does about the versions that its caller has not written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OnUnread {
    /// They stay, as a conflict.
    #[default]
    Keep,
    /// As `Keep`, but it fails with [`crate::Error::UnreadVersion`] in place of creating a conflict with a put. For a caller
    /// without an identity it also fails in place of adding to a conflict.
    Refuse,
    /// It supersedes the item's only version.
    Overwrite,
}

/// What a replica knows about a caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallerHistory {
    /// The caller has no identity.
    None,
    Writes,
    ReadsAndWrites,
}

/// The versions of an item that a caller has read or written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallerBasis {
    pub basis: CausalContext,
    pub history: CallerHistory,
}

/// What the caller of a write had read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CausalContext {
    pub supersedes: Vec<Version>,
    pub read_position: Position,
}

impl CausalContext {
    /// Returns the basis of a read that this replica cannot interpret.
    pub fn for_unknown_read() -> Self {
        Self { supersedes: Vec::new(), read_position: UNKNOWN_READ_POSITION }
    }
}

/// A put or delete that has no version yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PreparedWrite {
    pub key: String,
    /// `None` for a delete.
    pub value: Option<Bytes>,
    pub basis: CausalContext,
}

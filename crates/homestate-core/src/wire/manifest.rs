//! The messages of a [manifest exchange](crate::sync::manifest).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    knowledge::VersionVector,
    wire::resumption::{Part, PrefixHash},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ManifestMessage {
    /// Precedes `Hello`, whose pending writes also have the `matches`. A manifest of one part follows it unrequested.
    Reference {
        hash: PrefixHash,
        byte_count: u32,
        matches: Matches,
    },
    /// Asks for the manifest from `offset` on.
    Request {
        offset: u32,
    },
    Part(Part),
    /// The versions of the next `Welcome` or `Staged` also have these.
    Matches(Matches),
}

/// A subset of a manifest's versions, as one bit for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Matches(Bytes);

impl Matches {
    /// Moves the versions that `base` has too out of `versions`.
    pub(crate) fn extract(base: &VersionVector, versions: &mut VersionVector) -> Self {
        let mut bits = Vec::new();
        for (index, version) in base.iter().enumerate() {
            if versions.get_sequence(version.actor) == version.sequence {
                bits.resize(index / 8 + 1, 0);
                bits[index / 8] |= 1 << (index % 8);
            }
        }
        versions.retain(|version| version.sequence != 0 && version.sequence != base.get_sequence(version.actor));
        Self(bits.into())
    }

    pub(crate) fn restore(&self, base: &VersionVector, versions: &mut VersionVector) {
        let is_set = |index: usize| self.0.get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) != 0);
        versions.extend(base.iter().enumerate().filter(|(index, _)| is_set(*index)).map(|(_, version)| version));
    }
}

//! What a repair adds to its reupload. It has downloaded the restored log, so its actor table alone does not tell that
//! log's writes from those of the lost one.
//!
//! An intact store also uploads its lost puts that the restored log has replaced, as duplicates. A repair cannot, and
//! uploads a *value carrier* for each: a put that it reports as not live, and from which the authority only takes the value.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{RestoreId, may_be_copy_version, skipped::get_carrier_version};
use crate::{
    ActorId, Position, Result, Version,
    batch::WriteHeader,
    knowledge::VersionVector,
    limits::MAX_VALUE_BYTES,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

const FORMER_KNOWLEDGE_KEY: &str = SystemKey::FormerKnowledge.get_key();

/// What a store had seen before its repair.
#[derive(Debug, Serialize, Deserialize)]
pub struct FormerKnowledge {
    pub restore_id: RestoreId,
    /// The highest sequence that had a position, of each actor of which the repair has downloaded more.
    pub sequences: BTreeMap<ActorId, u64>,
    /// The writes that the store had without a position.
    pub unpositioned: VersionVector,
    /// The sequences of the puts that were live, and that the download has replaced.
    pub replaced_puts: BTreeMap<ActorId, BTreeSet<u64>>,
    /// Otherwise `replaced_puts` may lack some.
    pub has_all_replaced_puts: bool,
    /// If it may, the writes of the replaced items that an intact write had superseded, and so were not live.
    pub superseded_writes: BTreeSet<Version>,
}

impl SystemValue for FormerKnowledge {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        let (restore_id, sequences, unpositioned, replaced_puts, has_all_replaced_puts) =
            postcard::from_bytes(document)?;
        let superseded_writes = BTreeSet::new();
        Ok(Self { restore_id, sequences, unpositioned, replaced_puts, has_all_replaced_puts, superseded_writes })
    }
}

impl FormerKnowledge {
    /// Omits what exceeds the size of a value, because an error would block the repair.
    pub fn save(mut self, transaction: &mut dyn Transaction) -> Result<()> {
        let is_too_large = |former: &Self| system::encode_value(former).map(|bytes| bytes.len() > MAX_VALUE_BYTES);
        if is_too_large(&self)? {
            (self.replaced_puts, self.has_all_replaced_puts) = (BTreeMap::new(), false);
            self.superseded_writes.clear();
        }
        if is_too_large(&self)? { Ok(()) } else { system::write_value(transaction, FORMER_KNOWLEDGE_KEY, &self) }
    }

    /// Returns the value in the reupload that follows `upload_position`. One that was `positioned` is of an earlier repair.
    pub fn load(
        view: &mut dyn ItemView,
        positioned: &VersionVector,
        upload_position: Position,
    ) -> Result<Option<Self>> {
        let uploaded =
            view.get_item(FORMER_KNOWLEDGE_KEY)?.versions.into_iter().filter(|live| !positioned.contains(live.version));
        let last = uploaded.filter(|live| live.position > Some(upload_position)).max_by_key(|live| live.position);
        // A decoding error would repeat in each round of a reupload, and block the household.
        Ok(last.and_then(|live| system::decode_value(&live.value?).ok()))
    }

    /// Reports whether only the repair's download gave the store the position of `version`.
    pub fn is_downloaded_later(&self, version: Version) -> bool {
        self.sequences.get(&version.actor).is_some_and(|sequence| *sequence < version.sequence)
    }

    /// Reports whether the store had not seen `version` before the download, even without a position.
    pub fn is_new(&self, version: Version) -> bool {
        self.is_downloaded_later(version) && !self.unpositioned.contains(version)
    }

    pub fn is_replaced_put(&self, version: Version) -> bool {
        self.replaced_puts.get(&version.actor).is_some_and(|sequences| sequences.contains(&version.sequence))
    }
}

impl WriteHeader<'_> {
    pub fn build_value_carrier(&self) -> Self {
        let supersedes = [self.version].into_iter().collect();
        Self { version: get_carrier_version(self.version), supersedes, ends_transaction: true, ..*self }
    }

    /// Returns the version of the original if this write is a value carrier.
    pub fn find_carried_version(&self) -> Option<Version> {
        let &[original] = &self.supersedes[..] else { return None };
        (may_be_copy_version(self.version) && self.version == get_carrier_version(original)).then_some(original)
    }
}

//! What a repair adds to its reupload. It has downloaded the restored log, so its actor table alone does not tell that
//! log's writes from those of the lost one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::RestoreId;
use crate::{
    ActorId, Position, Result, Version,
    knowledge::VersionVector,
    system::{self, SystemValue},
    view::{ItemView, Transaction},
};

const FORMER_KNOWLEDGE_KEY: &str = "\0former-knowledge";

/// What a store had seen before its repair.
#[derive(Debug, Serialize, Deserialize)]
pub struct FormerKnowledge {
    pub restore_id: RestoreId,
    /// The highest sequence that had a position, of each actor of which the repair has downloaded more.
    pub sequences: BTreeMap<ActorId, u64>,
}

impl SystemValue for FormerKnowledge {}

impl FormerKnowledge {
    pub fn save(&self, transaction: &mut dyn Transaction) -> Result<()> {
        system::write_value(transaction, FORMER_KNOWLEDGE_KEY, self)
    }

    /// Returns the value in the reupload that follows `upload_position`. One that was `positioned` is of an earlier repair.
    pub(crate) fn load(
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
    pub(crate) fn is_downloaded_later(&self, version: Version) -> bool {
        self.sequences.get(&version.actor).is_some_and(|sequence| *sequence < version.sequence)
    }
}

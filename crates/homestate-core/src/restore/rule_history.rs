//! In which log each rule was set, and which markers the rules have caused. A *rule* is a policy or a device's removal, and
//! a log is named by the last restore before it.
//!
//! These items ignore a value that cannot be decoded, because that error would repeat in each round of a reupload.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{RestoreId, get_restore_id, get_state};
use crate::{
    ActorId, Result, Version,
    encoding::{decode_positions, encode_positions},
    item::Item,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

const ORIGINS_KEY: &str = SystemKey::RuleOrigins.get_key();
const MARKERS_PREFIX: &str = SystemKey::RuleMarkers.get_prefix();
/// The oldest are dropped.
const MAX_ORIGINS: usize = 256;

/// The log and the time of each rule that was set after a restore.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RuleOrigins(BTreeSet<(RestoreId, i64)>);

impl SystemValue for RuleOrigins {}

impl RuleOrigins {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let item = view.get_item(ORIGINS_KEY)?;
        let stored = item.iter_values().filter_map(|value| system::decode_value::<Self>(value).ok());
        Ok(Self(stored.flat_map(|origins| origins.0).collect()))
    }

    /// Records that the current log has set a rule with the time `time_ms`.
    pub fn record_rule(transaction: &mut dyn Transaction, time_ms: i64) -> Result<()> {
        let restore_id = get_restore_id(transaction)?;
        if restore_id == RestoreId::default() {
            return Ok(());
        }
        let mut origins = Self::load(transaction)?;
        origins.0.insert((restore_id, time_ms));
        while origins.0.len() > MAX_ORIGINS {
            origins.0.pop_first();
        }
        system::write_value(transaction, ORIGINS_KEY, &origins)
    }

    /// Returns the earliest log that may have set the rule with the time `time_ms`.
    pub fn find_origin(&self, time_ms: i64) -> RestoreId {
        self.0.iter().find(|(_, other_ms)| *other_ms == time_ms).map(|(restore_id, _)| *restore_id).unwrap_or_default()
    }
}

/// The markers of one actor.
#[derive(Serialize, Deserialize)]
struct StoredMarkers {
    actor: ActorId,
    /// The log of the first one.
    restore_id: RestoreId,
    /// From [`encode_positions`].
    sequences: Bytes,
}

impl SystemValue for StoredMarkers {}

/// The markers whose only cause is a rule, and that a missing report may show to be needless.
#[derive(Debug, Default)]
pub struct RuleMarkers(BTreeMap<ActorId, (RestoreId, RoaringTreemap)>);

impl RuleMarkers {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(Self::from_items(&view.list_items(MARKERS_PREFIX, None, usize::MAX)?))
    }

    fn from_items(items: &[Item]) -> Self {
        let mut markers = Self::default();
        for value in items.iter().flat_map(Item::iter_values) {
            if let Ok(StoredMarkers { actor, restore_id, sequences }) = system::decode_value(value)
                && let Ok(sequences) = decode_positions(&sequences)
            {
                markers.0.entry(actor).or_insert((restore_id, RoaringTreemap::new())).1 |= sequences;
            }
        }
        markers
    }

    /// Adds `versions`, which have one actor, if a report is missing.
    pub fn record_markers(transaction: &mut dyn Transaction, versions: &[Version]) -> Result<()> {
        let Some(&Version { actor, .. }) = versions.first() else { return Ok(()) };
        let (state, key) = (get_state(transaction)?, format!("{MARKERS_PREFIX}{:016x}", actor.0));
        if !state.has_missing_report() {
            return Ok(());
        }
        let stored = Self::from_items(&[transaction.get_item(&key)?]).0.remove(&actor);
        let (restore_id, mut sequences) = stored.unwrap_or((state.id, RoaringTreemap::new()));
        sequences.extend(versions.iter().map(|version| version.sequence));
        system::write_value(
            transaction,
            &key,
            &StoredMarkers { actor, restore_id, sequences: encode_positions(&sequences) },
        )
    }

    /// Makes every marker final. Call it when the log drops a policy, which may be the cause of any of them.
    pub fn delete_records(transaction: &mut dyn Transaction) -> Result<()> {
        let items = transaction.list_items(MARKERS_PREFIX, None, usize::MAX)?;
        items.iter().try_for_each(|item| system::delete_value(transaction, &item.key))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the log that added `version`, if that is one of these markers.
    pub fn find_origin(&self, version: Version) -> Option<RestoreId> {
        let (restore_id, sequences) = self.0.get(&version.actor)?;
        sequences.contains(version.sequence).then_some(*restore_id)
    }
}

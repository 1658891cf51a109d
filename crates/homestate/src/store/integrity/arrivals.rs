//! Where a damaged store's lost pending writes were in the order of arrival, and which devices still have them.
//!
//! That order is the only record of what a pending write depends on. So a write that arrived after a lost one waits
//! while the lost one's author may still deliver it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use homestate_core::{ActorId, DeviceId, Position, Version, batch::WriteHeader, knowledge::VersionVector, membership};
use serde::{Deserialize, Serialize};

use crate::{Result, StoreTransaction};

pub(super) const DOCUMENT_NAME: &str = "repair/arrivals";
/// The other devices' actors that have a pending write. It names the author of a write whose row is destroyed.
pub(super) const RELAYED_ACTORS_DOCUMENT: &str = "repair/relayed-actors";

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Arrivals {
    /// Lower bounds of the row ids of lost writes. Each also bounds the later writes of its actor.
    pub row_ids: BTreeMap<Version, i64>,
    /// An actor that is not listed is this device's.
    pub devices: BTreeMap<ActorId, DeviceId>,
    /// The writes that the damaged store had.
    pub known: VersionVector,
    /// It also had the current log through this position.
    pub shared_position: Position,
    /// The repair has saved its own [sync time](membership::sync_time).
    pub has_sync_time: bool,
}

/// A lost write.
pub(super) struct Gap {
    pub row_id: i64,
    pub author: Option<DeviceId>,
}

impl Arrivals {
    /// Returns the first row id that the lost write `version` can have had. `intact_ids` are sorted, and `previous_id`
    /// is that of its actor's previous write.
    pub fn find_row_id(&self, version: Version, previous_id: Option<i64>, intact_ids: &[RangeInclusive<i64>]) -> i64 {
        let bound = self.row_ids.range(Version { sequence: 0, ..version }..=version).next_back().map(|(_, id)| *id);
        // An empty table starts at 1. Only a rewind uses lower ids.
        let first_id = intact_ids.first().map_or(1, |ids| if *ids.start() > 0 { 1 } else { i64::MIN });
        let mut row_id = bound.max(previous_id).unwrap_or(first_id);
        for ids in &intact_ids[intact_ids.partition_point(|ids| *ids.end() < row_id)..] {
            if !ids.contains(&row_id) {
                break;
            }
            row_id = ids.end() + 1;
        }
        row_id
    }
}

impl StoreTransaction<'_> {
    /// Notes the author of a write that is about to become pending.
    pub(in crate::store) fn record_arrival(&mut self, header: &WriteHeader<'_>) {
        let actor = header.version.actor;
        if header.device != self.store.get_principal().device && self.state.unpositioned.get_sequence(actor) == 0 {
            self.relayed_actors.insert(actor, header.device);
        }
    }

    pub(in crate::store) fn store_relayed_actors(&mut self) -> Result<()> {
        if self.relayed_actors.is_empty() {
            return Ok(());
        }
        let mut actors: BTreeMap<ActorId, DeviceId> = self.read_document(RELAYED_ACTORS_DOCUMENT)?.unwrap_or_default();
        actors.append(&mut self.relayed_actors);
        actors.retain(|actor, _| self.state.unpositioned.get_sequence(*actor) > 0);
        self.write_document(RELAYED_ACTORS_DOCUMENT, &actors)
    }

    /// Returns the devices from which no lost write can be expected: this one, the cloud, the removed ones, and those
    /// of which the log has a write that the damaged store had not seen. That write followed all that its device had.
    pub(super) fn list_drained_devices(&mut self, arrivals: &Arrivals) -> Result<BTreeSet<DeviceId>> {
        let mut devices = BTreeSet::from([self.store.get_principal().device, DeviceId::CLOUD]);
        devices.extend(membership::list_removed_devices(self)?);
        for entry in self.state.actors.read_entries(self.connection, arrivals.shared_position)? {
            if !arrivals.known.contains(Version { actor: entry.actor, sequence: entry.sequence }) {
                devices.insert(entry.device);
            }
        }
        Ok(devices)
    }
}

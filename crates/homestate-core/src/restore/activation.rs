//! The stores that may receive the part of the log that is not archived.
//!
//! Invariant: whenever a store receives an unarchived record, either the archive lists the store here, or the archive
//! contains a later deactivation, and so the record too. The clock decides only when a store is deactivated, and any
//! time is safe.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::StoreId;
use crate::{
    DeviceId, Position, Result,
    system::{self, SystemKey, SystemValue},
    view::ItemView,
};

pub const ACTIVATIONS_KEY: &str = SystemKey::Activations.get_key();
pub const REPLACED_STORES_KEY: &str = SystemKey::ReplacedStores.get_key();
/// Past this many, the stores that were connected least recently are deactivated early.
const MAX_STORES: usize = 256;
/// `seen_at_ms` is rewritten by a round that writes anyway or completes a handshake, once it lags by the idle timeout
/// divided by this.
const REFRESH_DIVISOR: u64 = 8;
/// As [`REFRESH_DIVISOR`], for any other round. It keeps idle sessions from causing writes.
const IDLE_REFRESH_DIVISOR: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activation {
    /// Logged at this position, which may not be archived yet.
    Logged(Position),
    /// It is stored, so that a new leader that cannot reach the archive still serves the store.
    Archived,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    activation: Activation,
    seen_at_ms: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activations(BTreeMap<StoreId, Entry>);

impl SystemValue for Activations {}

/// The last stores that [`Activations::remove_predecessors`] has deactivated, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReplacedStores(Vec<StoreId>);

impl SystemValue for ReplacedStores {}

/// What one round knows when it updates the [`Activations`].
pub struct Observation<'a> {
    pub connected_stores: &'a [StoreId],
    /// The position at which a change would be logged.
    pub position: Position,
    pub archived_position: Position,
    pub now_ms: i64,
    pub idle_timeout_ms: u64,
    /// The round has other writes, or completes a session's handshake.
    pub has_activity: bool,
}

/// No device holds the item, so it never has concurrent versions.
pub fn read_activations(view: &mut (impl ItemView + ?Sized)) -> Result<Activations> {
    Ok(system::read_first_value(view, ACTIVATIONS_KEY)?.unwrap_or_default())
}

pub fn list_active_stores(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<StoreId>> {
    Ok(read_activations(view)?.list_stores())
}

pub fn list_active_devices(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<DeviceId>> {
    let mut devices: Vec<_> = read_activations(view)?.0.keys().map(|store| store.device).collect();
    devices.dedup();
    Ok(devices)
}

/// Returns the earliest time at which a round deactivates a store that has no session, if any store is active.
pub fn find_next_deactivation_ms(view: &mut (impl ItemView + ?Sized), idle_timeout_ms: u64) -> Result<Option<i64>> {
    Ok(read_activations(view)?.0.values().map(|entry| entry.get_deactivation_ms(idle_timeout_ms)).min())
}

impl Entry {
    fn get_deactivation_ms(&self, idle_timeout_ms: u64) -> i64 {
        self.seen_at_ms.saturating_add_unsigned(idle_timeout_ms.saturating_add(idle_timeout_ms / REFRESH_DIVISOR + 1))
    }
}

impl Activations {
    pub fn get_activation(&self, store: StoreId) -> Option<Activation> {
        self.0.get(&store).map(|entry| entry.activation)
    }

    pub fn list_stores(&self) -> Vec<StoreId> {
        self.0.keys().copied().collect()
    }

    /// Deactivates and returns the other stores of the device of `store`. A store that has lost its guard returns as a new
    /// holder, and none can report for its former one. A replaced store that returns coexists with a copy, and replaces none.
    pub fn remove_predecessors(
        &mut self,
        store: StoreId,
        ReplacedStores(replaced): &mut ReplacedStores,
    ) -> Vec<StoreId> {
        if store.holder.is_none() || replaced.contains(&store) {
            return Vec::new();
        }
        let predecessors =
            Vec::from_iter(self.0.keys().copied().filter(|other| other.device == store.device && *other != store));
        self.0.retain(|other, _| !predecessors.contains(other));
        replaced.extend(&predecessors);
        replaced.drain(..replaced.len().saturating_sub(MAX_STORES));
        predecessors
    }

    /// Activates the connected stores, and deactivates each other one that is idle or that `is_abandoned` selects.
    /// Returns whether anything changed, which the round must then log at `observation.position`.
    pub fn update(&mut self, observation: &Observation<'_>, is_abandoned: impl Fn(StoreId) -> bool) -> bool {
        let &Observation { connected_stores, position, archived_position, now_ms, idle_timeout_ms, has_activity } =
            observation;
        let get_age_ms = |entry: &Entry| u64::try_from(now_ms.saturating_sub(entry.seen_at_ms)).unwrap_or(0);
        let max_lag_ms = idle_timeout_ms / if has_activity { REFRESH_DIVISOR } else { IDLE_REFRESH_DIVISOR };
        let mut has_changed = false;
        for &store in connected_stores {
            let known = self.0.get(&store).copied();
            let mut entry = known.unwrap_or(Entry { activation: Activation::Logged(position), seen_at_ms: now_ms });
            if matches!(entry.activation, Activation::Logged(logged) if logged <= archived_position) {
                entry.activation = Activation::Archived;
            }
            has_changed |= self.0.insert(store, entry) != Some(entry) || get_age_ms(&entry) > max_lag_ms;
        }
        let store_count = self.0.len();
        self.0.retain(|store, entry| {
            connected_stores.contains(store)
                || (now_ms < entry.get_deactivation_ms(idle_timeout_ms) && !is_abandoned(*store))
        });
        while self.0.len() > MAX_STORES {
            let disconnected = self.0.iter().filter(|(store, _)| !connected_stores.contains(store));
            let Some((&oldest, _)) = disconnected.min_by_key(|(_, entry)| entry.seen_at_ms) else { break };
            self.0.remove(&oldest);
        }
        has_changed |= self.0.len() < store_count;
        for store in connected_stores.iter().filter(|_| has_changed) {
            self.0.entry(*store).and_modify(|entry| entry.seen_at_ms = entry.seen_at_ms.max(now_ms));
        }
        has_changed
    }
}

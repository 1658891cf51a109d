//! Which node to connect to.

use std::{sync::Arc, time::Duration};

use super::Context;
use crate::{Result, Store};

const DOCUMENT_NAME: &str = "leader_hint";
/// Assumed until a handshake has measured it.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct Routing {
    /// The node that led the household's shard at the last connection.
    pub leader_address: Option<String>,
    saved_address: Option<String>,
    /// The node whose session failed last. It is tried after the others.
    pub failed_address: Option<String>,
    pub round_trip: Duration,
    /// A wrong wall clock must not cause a renewal at every connection.
    pub has_attempted_renewal: bool,
}

impl Routing {
    pub fn load(store: &Store) -> Result<Self> {
        let address: Option<String> = store.read(|transaction| transaction.read_document(DOCUMENT_NAME))?;
        Ok(Self {
            leader_address: address.clone(),
            saved_address: address,
            failed_address: None,
            round_trip: INITIAL_ROUND_TRIP,
            has_attempted_renewal: false,
        })
    }

    /// The device may have moved to a slower network since its last handshake.
    pub fn record_dial(&mut self, dial_time: Duration) {
        self.round_trip = self.round_trip.max(dial_time);
    }
}

impl Context {
    /// Returns the node addresses in the order in which to try them.
    pub(super) fn list_addresses(&self) -> Vec<String> {
        let mut addresses = self.enrollment.lock().addresses.clone();
        let rotation = self.options.random.generate_u64() as usize % addresses.len().max(1);
        addresses.rotate_left(rotation);
        let routing = self.routing.lock();
        if let Some(leader_address) = &routing.leader_address {
            addresses.retain(|address| address != leader_address);
            addresses.insert(0, leader_address.clone());
        }
        addresses.sort_by_key(|address| routing.failed_address.as_ref() == Some(address));
        addresses
    }

    /// Stores the leader's address in the background, if it has changed.
    pub(super) fn save_leader_address(self: &Arc<Self>) {
        let mut routing = self.routing.lock();
        let Some(address) =
            routing.leader_address.clone().filter(|address| routing.saved_address.as_ref() != Some(address))
        else {
            return;
        };
        routing.saved_address = Some(address.clone());
        drop(self.spawn_blocking(move |context| context.write_leader_address(&address)));
    }

    /// Sets and stores the leader's address of a device that has not connected yet. It blocks.
    pub(crate) fn initialize_leader_address(&self, address: String) {
        self.write_leader_address(&address);
        let mut routing = self.routing.lock();
        (routing.leader_address, routing.saved_address) = (Some(address.clone()), Some(address));
    }

    fn write_leader_address(&self, address: &str) {
        if let Err(error) = self.store.write(|transaction| transaction.write_document(DOCUMENT_NAME, &address)) {
            tracing::warn!(%error, "the leader's address was not saved");
        }
    }
}

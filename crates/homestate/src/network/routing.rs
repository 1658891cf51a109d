//! Which node to connect to, and the stored copy of that state.

use std::sync::Arc;

use homestate_core::wire::AddressList;
use tokio::sync::watch;

use super::{
    Context,
    addresses::{AddressBook, MAX_ADDRESS_COUNT},
    route::Route,
};
use crate::{Device, Error, Result, Store};

const DOCUMENT_NAME: &str = "addresses";
/// Written by release 0.1.0, and read until the first change of the address book.
const VERSION_1_LEADER_DOCUMENT_NAME: &str = "leader_hint";

#[derive(Debug)]
pub(super) struct Routing {
    pub route: Route,
    /// The newest list, which every peer session passes on.
    pub shared_list: watch::Sender<AddressList>,
    /// A wrong wall clock must not cause a renewal at every connection.
    pub has_attempted_renewal: bool,
}

impl Routing {
    pub fn load(store: &Store, enrolled_addresses: &[String]) -> Result<Self> {
        let book = store.read(|transaction| match transaction.read_document(DOCUMENT_NAME)? {
            Some(book) => Ok(book),
            None => Ok(AddressBook::new(
                enrolled_addresses.to_vec(),
                transaction.read_document(VERSION_1_LEADER_DOCUMENT_NAME)?,
            )),
        })?;
        Ok(Self {
            shared_list: watch::Sender::new(book.get_newest_list().clone()),
            route: Route::new(book),
            has_attempted_renewal: false,
        })
    }
}

impl Context {
    /// Returns the node addresses in the order in which to try them.
    pub(super) fn list_addresses(&self) -> Vec<String> {
        self.routing.lock().route.list_addresses(self.options.random.generate_u64() as usize)
    }

    /// Applies `update` to the route. A change of its address book is stored in the background, and one that brings a
    /// new address ends the backoff.
    pub(super) fn update_route(self: &Arc<Self>, update: impl FnOnce(&mut Route)) {
        let mut routing = self.routing.lock();
        let previous = routing.route.book.clone();
        update(&mut routing.route);
        if routing.route.book == previous {
            return;
        }
        if routing.route.book.get_newest_list().addresses != previous.get_newest_list().addresses {
            routing.shared_list.send_replace(routing.route.book.get_newest_list().clone());
        }
        self.unsaved_changes.mark_addresses();
        drop(routing);
        drop(self.save_changes());
    }

    pub(super) fn write_address_book(&self) -> Result<()> {
        // Read within the transaction, so that the last one to commit has the latest book.
        self.store
            .write(|transaction| transaction.write_document(DOCUMENT_NAME, &self.routing.lock().route.book.clone()))
    }

    /// Sets and stores the leader's address of a device that has not connected yet. It blocks.
    pub(crate) fn initialize_leader_address(&self, address: String) {
        self.routing.lock().route.book.preferred = Some(address);
        if let Err(error) = self.write_address_book() {
            tracing::warn!(%error, "the leader's address was not saved");
        }
    }
}

impl Device {
    /// Returns the `host:port` addresses at which the device looks for its cloud.
    pub fn list_cloud_addresses(&self) -> Vec<String> {
        self.context.routing.lock().route.book.list_addresses(0)
    }

    /// Replaces the cloud's addresses, without connecting. They come before any that the cloud or a
    /// peer sends later. Each is `host:port`.
    pub fn set_cloud_addresses(&self, addresses: Vec<String>) -> Result<()> {
        if !(1..=MAX_ADDRESS_COUNT).contains(&addresses.len()) {
            let count = addresses.len();
            return Err(Error::from_invalid_input(format!("expected 1 to {MAX_ADDRESS_COUNT} addresses, not {count}")));
        }
        for address in &addresses {
            homestate_net::parse_host(address).map_err(|error| Error::from_invalid_input(error.to_string()))?;
        }
        let previous = self.context.routing.lock().route.book.clone();
        self.context.routing.lock().route.book.set_supplied(addresses);
        self.context.write_address_book().inspect_err(|_| self.context.routing.lock().route.book = previous)?;
        self.notify_network_available();
        Ok(())
    }
}

//! The addresses at which a device looks for its cloud, without I/O.
//!
//! TLS authenticates every node, so a wrong address costs only time.

use homestate_core::wire::AddressList;
use serde::{Deserialize, Serialize};

pub(super) const MAX_ADDRESS_COUNT: usize = 64;
/// An unchanged list takes a newer time only this often, so that a session costs no write.
const TIME_RESOLUTION_MS: u64 = 86_400_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressBook {
    /// From the user. They come first, and stay until the user replaces them.
    supplied: Vec<String>,
    /// What the cloud last told this device.
    issued: AddressList,
    /// The user has replaced `issued`, and the cloud has sent no other list since.
    is_issued_replaced: bool,
    /// What the cloud told a peer, if it has an address that `issued` lacks.
    relayed: Option<AddressList>,
    /// Where the last session was, or the leader that it named.
    pub preferred: Option<String>,
    /// A hint that another address had to replace. It is not preferred until a connection to it works.
    unreachable_hint: Option<String>,
}

fn is_valid(list: &AddressList) -> bool {
    (1..=MAX_ADDRESS_COUNT).contains(&list.addresses.len())
        && list.addresses.iter().all(|address| homestate_net::parse_host(address).is_ok())
}

fn is_subset(list: &AddressList, other: &AddressList) -> bool {
    list.addresses.iter().all(|address| other.addresses.contains(address))
}

impl AddressBook {
    pub fn new(addresses: Vec<String>, preferred: Option<String>) -> Self {
        Self { issued: AddressList { issued_at_ms: 0, addresses }, preferred, ..Self::default() }
    }

    /// Returns the addresses in the order in which to try them. `rotation` spreads devices over the nodes.
    pub fn list_addresses(&self, rotation: usize) -> Vec<String> {
        let issued = if self.is_issued_replaced { &[][..] } else { &self.issued.addresses };
        let relayed = self.relayed.as_ref().map_or(&[][..], |list| &list.addresses);
        let is_relayed_newer = self.relayed.as_ref().is_some_and(|list| list.issued_at_ms > self.issued.issued_at_ms);
        let lists =
            if is_relayed_newer { [&self.supplied, relayed, issued] } else { [&self.supplied, issued, relayed] };
        let mut addresses = Vec::from_iter(self.preferred.clone());
        for list in lists {
            for address in list.iter().cycle().skip(rotation % list.len().max(1)).take(list.len()) {
                if !addresses.contains(address) {
                    addresses.push(address.clone());
                }
            }
        }
        addresses
    }

    /// Returns the list to pass to peers.
    pub fn get_newest_list(&self) -> &AddressList {
        self.relayed.as_ref().filter(|list| list.issued_at_ms > self.issued.issued_at_ms).unwrap_or(&self.issued)
    }

    pub fn set_supplied(&mut self, supplied: Vec<String>) {
        *self = Self { supplied, issued: self.issued.clone(), is_issued_replaced: true, ..Self::default() };
    }

    pub fn accept_from_cloud(&mut self, list: AddressList) {
        if !is_valid(&list) {
            return;
        }
        let is_changed = !is_subset(&list, &self.issued) || !is_subset(&self.issued, &list);
        if is_changed || list.issued_at_ms.abs_diff(self.issued.issued_at_ms) > TIME_RESOLUTION_MS {
            self.issued = list;
        }
        self.is_issued_replaced &= !is_changed;
        self.relayed = None;
    }

    /// An older list is kept too, because a node's clock may have been wrong.
    pub fn accept_from_peer(&mut self, list: AddressList) {
        let is_newest = self.relayed.as_ref().is_none_or(|relayed| list.issued_at_ms > relayed.issued_at_ms);
        if is_valid(&list) && is_newest && !is_subset(&list, &self.issued) {
            self.relayed = Some(list);
        }
    }

    pub(super) fn get_issued_addresses(&self) -> &[String] {
        &self.issued.addresses
    }

    pub(super) fn is_listed(&self, address: &str) -> bool {
        self.supplied.iter().chain(&self.issued.addresses).any(|listed| listed == address)
    }

    /// Reports whether a session may move to `hint`. A user's addresses may be the only permitted route.
    pub fn allows_hint(&self, hint: &str) -> bool {
        self.supplied.is_empty() || self.supplied.iter().any(|address| address == hint)
    }

    /// Records a session at `address`. `hint` is the leader, if `address` is not.
    pub fn record_session(&mut self, address: &str, hint: Option<&str>) {
        self.unreachable_hint.take_if(|unreachable| unreachable == address);
        // An address that is in no list came from a hint too.
        let is_hinted = |preferred: &str| hint == Some(preferred) || !self.is_listed(preferred);
        if self.preferred.as_deref().is_some_and(|preferred| preferred != address && is_hinted(preferred)) {
            self.unreachable_hint = self.preferred.take();
        }
        let hint = hint.filter(|hint| self.allows_hint(hint) && self.unreachable_hint.as_deref() != Some(hint));
        self.preferred = hint.or(Some(address).filter(|address| self.allows_hint(address))).map(str::to_owned);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_list(issued_at_ms: i64, addresses: &[&str]) -> AddressList {
        AddressList { issued_at_ms, addresses: addresses.iter().map(ToString::to_string).collect() }
    }

    #[test]
    fn hint_that_another_address_had_to_replace_is_not_preferred_until_it_works() {
        let mut book = AddressBook::new(vec!["balancer:1".into()], None);
        book.record_session("balancer:1", Some("node:1"));
        assert_eq!(book.list_addresses(0), ["node:1", "balancer:1"]);
        for _ in 0..2 {
            book.record_session("balancer:1", Some("node:1"));
            assert_eq!(book.list_addresses(0), ["balancer:1"]);
        }
        book.record_session("node:1", None);
        assert_eq!(book.list_addresses(0), ["node:1", "balancer:1"]);
    }

    #[test]
    fn peers_add_addresses_and_the_cloud_replaces_them() {
        let mut book = AddressBook::new(vec!["a:1".into()], None);
        [build_list(2, &["c:1"]), build_list(1, &["b:1"]), build_list(3, &["invalid"])]
            .into_iter()
            .for_each(|list| book.accept_from_peer(list));
        assert_eq!(book.list_addresses(0), ["c:1", "a:1"]);
        assert_eq!(book.get_newest_list().addresses, ["c:1"]);
        book.accept_from_cloud(build_list(1, &["d:1", "e:1"]));
        assert_eq!(book.list_addresses(1), ["e:1", "d:1"]);
        let unchanged = book.clone();
        book.accept_from_cloud(build_list(2, &["e:1", "d:1"]));
        assert_eq!(book, unchanged);
    }

    #[test]
    fn supplied_addresses_replace_the_list_until_the_cloud_changes_it() {
        let mut book = AddressBook::new(vec!["a:1".into()], Some("a:1".into()));
        book.set_supplied(vec!["tunnel:1".into()]);
        book.accept_from_cloud(build_list(1, &["a:1"]));
        book.record_session("tunnel:1", Some("a:1"));
        assert_eq!(book.list_addresses(0), ["tunnel:1"]);
        book.accept_from_cloud(build_list(2, &["b:1"]));
        book.record_session("b:1", None);
        assert_eq!(book.list_addresses(0), ["tunnel:1", "b:1"]);
    }
}

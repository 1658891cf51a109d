//! The order and the times in which a device dials its cloud's addresses, without I/O.

use std::{collections::BTreeSet, time::Duration};

use homestate_core::wire::AddressList;
use homestate_net::Priority;

use super::addresses::AddressBook;

/// Assumed until a handshake has measured it.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Added to three round trips, it is how long a handshake may take before the next node is tried.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
const BACKGROUND_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Since the last byte of a node that has started its answer. It is busy, and another node would only relay the session to it.
const BUSY_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// One shed handshake may be a node that has just stopped. This many mean overload.
pub(super) const OVERLOAD_SHED_COUNT: u32 = 2;
/// One in this many handshakes that a busy node sheds is followed by the other nodes, in case that node never serves one.
const BUSY_SHED_INTERVAL: u32 = 6;

/// What a device knows of the way to its cloud.
#[derive(Debug)]
pub struct Route {
    pub book: AddressBook,
    /// The node whose session failed last. It is tried after the others.
    failed_address: Option<String>,
    /// The node that has evicted the last session, unless a dial has connected since.
    evicting_address: Option<String>,
    /// The addresses that lost a dial to one that started later. They are tried last, unless one is preferred.
    unresponsive_addresses: BTreeSet<String>,
    /// The addresses that the cloud's last change removed from its list. One may still be the preferred one.
    retired_addresses: Vec<String>,
    round_trip: Duration,
    /// The handshakes that busy nodes have shed since the last session.
    busy_shed_count: u32,
    /// No plan has started yet, or the last one's first attempt has connected.
    was_last_dial_successful: bool,
}

impl Route {
    pub fn new(book: AddressBook) -> Self {
        Self {
            book,
            failed_address: None,
            evicting_address: None,
            unresponsive_addresses: BTreeSet::new(),
            retired_addresses: Vec::new(),
            round_trip: INITIAL_ROUND_TRIP,
            busy_shed_count: 0,
            was_last_dial_successful: true,
        }
    }

    /// Returns the addresses in the order in which to try them. `rotation` spreads devices over the nodes.
    pub fn list_addresses(&self, rotation: usize) -> Vec<String> {
        // The cloud's list alternates zones, so the address after the preferred one survives the loss of its zone. It starts
        // with the household's replicas in the order of their election, so that address is usually the next leader's.
        let issued = self.book.get_issued_addresses();
        let preferred_index = issued.iter().position(|address| self.book.preferred.as_ref() == Some(address));
        let rotation = preferred_index.map_or(rotation, |index| index + 1);
        let mut addresses = self.book.list_addresses(rotation);
        addresses.sort_by_key(|address| {
            let is_unresponsive =
                self.unresponsive_addresses.contains(address) && self.book.preferred.as_ref() != Some(address);
            (is_unresponsive, self.retired_addresses.contains(address), self.failed_address.as_ref() == Some(address))
        });
        addresses
    }

    /// `addresses` are from [`Self::list_addresses`]. An evicted device looks for a node with room, unless it is urgent:
    /// the others may be at their limit because one of them is silent, and the evicting node is known to run.
    pub fn plan_dial(&self, mut addresses: Vec<String>, priority: Priority) -> DialPlan {
        if priority == Priority::Urgent {
            addresses.sort_by_key(|address| self.evicting_address.as_ref() != Some(address));
        }
        DialPlan::new(addresses, priority)
    }

    pub fn record_eviction(&mut self, address: &str) {
        self.evicting_address = Some(address.to_owned());
    }

    pub fn accept_from_cloud(&mut self, list: AddressList) {
        let mut previous = self.book.get_issued_addresses().to_vec();
        self.book.accept_from_cloud(list);
        if previous != self.book.get_issued_addresses() {
            previous.retain(|address| !self.book.is_listed(address));
            self.retired_addresses = previous;
        }
    }

    /// Returns whether the attempt that `plan` has just started may use TCP Fast Open. Some middleboxes break such a
    /// connection, so an attempt that follows an unsuccessful one does not.
    pub fn begin_dial(&mut self, plan: &DialPlan) -> bool {
        plan.next_index == 1 && std::mem::take(&mut self.was_last_dial_successful)
    }

    /// The device may have moved to a slower network since its last handshake.
    pub fn record_dial(&mut self, dial_time: Duration) {
        self.round_trip = self.round_trip.max(dial_time);
    }

    /// Estimates the round trip from the durations of the TCP and TLS handshakes, which take one each.
    pub fn record_handshake(&mut self, dial_time: Duration, tls_time: Duration) -> Duration {
        self.round_trip = estimate_round_trip(dial_time, tls_time);
        self.round_trip
    }

    /// Records that `address` was the first of `plan` to connect.
    pub fn record_dial_winner(&mut self, plan: &DialPlan, address: &str) {
        self.evicting_address = None;
        self.was_last_dial_successful = plan.addresses.first().is_some_and(|first| first == address);
        self.unresponsive_addresses.extend(plan.addresses.iter().take_while(|earlier| *earlier != address).cloned());
        self.unresponsive_addresses.retain(|known| known != address && plan.addresses.contains(known));
    }

    /// Records that the cloud has accepted a session at `address`. `hint` is the leader, if `address` is not.
    pub fn record_welcome(&mut self, address: &str, hint: Option<&str>) {
        self.busy_shed_count = 0;
        // A leader that was dialed last because of one failed session is not known to be unreachable. A device whose
        // sessions end before they move would never dial it again.
        let failed_address = self.failed_address.take();
        if hint.is_none() || hint != failed_address.as_deref() || failed_address != self.book.preferred {
            self.book.record_session(address, hint);
        }
    }

    /// Records that a node has started its answer and then shed the handshake. It is alive and busy, and another node would
    /// only relay the session to it, so `plan` usually ends.
    pub fn record_busy_shed(&mut self, plan: &mut DialPlan) {
        self.busy_shed_count += 1;
        if !self.busy_shed_count.is_multiple_of(BUSY_SHED_INTERVAL) {
            plan.shed_count = plan.shed_count.max(OVERLOAD_SHED_COUNT);
        }
    }

    pub fn record_failed_session(&mut self, address: &str) {
        self.failed_address = Some(address.to_owned());
    }
}

fn estimate_round_trip(dial_time: Duration, tls_time: Duration) -> Duration {
    // A busy node delays TLS, but its kernel answers TCP at once. An instant dial ended at a local proxy.
    if dial_time < Duration::from_millis(1) { tls_time / 2 } else { dial_time.min(tls_time) }
}

/// One pass over the addresses. The next attempt starts when one fails, or after [`Self::get_hedge_delay`].
#[derive(Debug)]
pub struct DialPlan {
    addresses: Vec<String>,
    next_index: usize,
    priority: Priority,
    running_count: u32,
    shed_count: u32,
}

impl DialPlan {
    pub fn new(addresses: Vec<String>, priority: Priority) -> Self {
        Self { addresses, next_index: 0, priority, running_count: 0, shed_count: 0 }
    }

    /// Returns the address of the next attempt. There is none once nodes have shown that they are overloaded.
    pub fn start_attempt(&mut self) -> Option<String> {
        let address = self.get_next_address()?.clone();
        (self.next_index, self.running_count) = (self.next_index + 1, self.running_count + 1);
        Some(address)
    }

    fn get_next_address(&self) -> Option<&String> {
        self.addresses.get(self.next_index).filter(|_| self.shed_count < OVERLOAD_SHED_COUNT)
    }

    /// `is_shed` means that the node accepted the connection and closed it during the handshake.
    pub fn record_failure(&mut self, is_shed: bool) {
        (self.running_count, self.shed_count) = (self.running_count - 1, self.shed_count + u32::from(is_shed));
    }

    pub fn get_shed_count(&self) -> u32 {
        self.shed_count
    }

    /// Returns the time from the last call of [`Self::start_attempt`] to the next, or `None` if no address is left.
    /// It grows if a dial shows a longer round trip, or if the last attempt's node `has_answered` with a byte, and
    /// then counts from the last byte.
    pub fn get_hedge_delay(&self, route: &Route, has_answered: bool) -> Option<Duration> {
        let base_delay = if self.priority == Priority::Background { BACKGROUND_HEDGE_DELAY } else { HEDGE_DELAY };
        // One silent node is likely a failure, and several are likely an overload.
        let delay = (base_delay + 3 * route.round_trip) * self.running_count.pow(2);
        self.get_next_address().map(|_| if has_answered { delay.max(BUSY_HEDGE_DELAY) } else { delay })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_urgent_dial_returns_to_the_evicting_node_first() {
        let mut route =
            Route::new(AddressBook::new(vec!["leader:1".into(), "other:1".into()], Some("leader:1".into())));
        let plan_dial = |route: &Route, priority| route.plan_dial(route.list_addresses(0), priority);
        route.record_eviction("leader:1");
        route.record_failed_session("leader:1");
        assert_eq!(plan_dial(&route, Priority::Background).addresses, ["other:1", "leader:1"]);
        assert_eq!(plan_dial(&route, Priority::Urgent).addresses, ["leader:1", "other:1"]);
        route.record_dial_winner(&plan_dial(&route, Priority::Urgent), "leader:1");
        route.record_failed_session("leader:1");
        assert_eq!(plan_dial(&route, Priority::Urgent).addresses, ["other:1", "leader:1"]);
    }

    #[test]
    fn leader_is_dialed_first_again_after_a_failed_session_unless_a_dial_finds_it_unreachable() {
        let mut route =
            Route::new(AddressBook::new(vec!["leader:1".into(), "other:1".into()], Some("leader:1".into())));
        route.record_failed_session("leader:1");
        for expected in ["other:1", "leader:1"] {
            assert_eq!(route.list_addresses(0)[0], expected);
            route.record_welcome("other:1", Some("leader:1"));
        }
        assert_eq!(route.list_addresses(0)[0], "other:1");
    }

    #[test]
    fn the_second_address_is_the_one_after_the_preferred_one() {
        let addresses = Vec::from(["a:1", "b:1", "c:1", "a:2", "b:2", "c:2"].map(str::to_owned));
        for (preferred, next) in addresses.iter().zip(addresses.iter().cycle().skip(1)) {
            let route = Route::new(AddressBook::new(addresses.clone(), Some(preferred.clone())));
            let orders = Vec::from_iter((0..addresses.len()).map(|rotation| route.list_addresses(rotation)));
            assert!(orders.iter().all(|order| order[0] == *preferred && order.len() == addresses.len()));
            assert!(orders.iter().all(|order| order[1] == *next && next[..1] != preferred[..1]), "{orders:?}");
        }
    }

    #[test]
    fn fast_open_is_used_only_by_a_first_attempt_that_follows_no_failure() {
        let addresses = Vec::from(["a:1", "b:1"].map(str::to_owned));
        let mut route = Route::new(AddressBook::new(addresses.clone(), None));
        let run_plan = |winner: Option<&str>| {
            let mut plan = DialPlan::new(addresses.clone(), Priority::Foreground);
            let uses_fast_open = [(); 2].map(|()| plan.start_attempt().is_some() && route.begin_dial(&plan));
            winner.into_iter().for_each(|address| route.record_dial_winner(&plan, address));
            assert!(!uses_fast_open[1]);
            uses_fast_open[0]
        };
        let winners = [Some("a:1"), Some("b:1"), Some("a:1"), None, None, Some("a:1"), Some("a:1")];
        assert_eq!(winners.map(run_plan), [true, true, false, true, false, false, true]);
    }

    #[test]
    fn a_busy_node_is_dialed_again_and_only_rarely_left_for_another() {
        let mut route =
            Route::new(AddressBook::new(vec!["leader:1".into(), "other:1".into()], Some("leader:1".into())));
        let shed_handshake = |_| {
            let mut plan = DialPlan::new(route.list_addresses(0), Priority::Foreground);
            assert_eq!(plan.start_attempt().unwrap(), "leader:1");
            plan.record_failure(true);
            route.record_busy_shed(&mut plan);
            plan.start_attempt().is_some()
        };
        assert_eq!([(); 7].map(shed_handshake), [false, false, false, false, false, true, false]);
    }

    #[test]
    fn a_working_address_precedes_a_retired_one_and_an_unresponsive_one_even_after_it_has_failed() {
        let addresses = Vec::from(["silent:1", "old:1"].map(str::to_owned));
        let mut route = Route::new(AddressBook::new(addresses.clone(), None));
        route.record_dial_winner(&DialPlan::new(addresses, Priority::Foreground), "old:1");
        route.record_welcome("old:1", None);
        route.record_failed_session("old:1");
        assert_eq!(route.list_addresses(0), ["old:1", "silent:1"]);
        route.accept_from_cloud(AddressList { issued_at_ms: 1, addresses: vec!["silent:1".into(), "new:1".into()] });
        route.record_welcome("old:1", None);
        assert_eq!(route.list_addresses(0), ["new:1", "old:1", "silent:1"]);
    }
}

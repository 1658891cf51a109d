//! Devices on slow and unreliable links, and how they find their cloud.

mod addresses;
mod leaf_costs;
mod proxy;
mod refusing_proxies;
mod slow_links;

use crate::support::Fixture;

fn list_node_addresses(fixture: &Fixture) -> Vec<String> {
    fixture.cluster.get_directory().get_nodes().iter().map(|node| node.device_address.clone()).collect()
}

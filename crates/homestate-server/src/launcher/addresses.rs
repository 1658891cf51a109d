//! Parses, checks and chooses the addresses of nodes.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener, UdpSocket};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;

use crate::{
    NodeId,
    config::{NodeAddresses, PORTS_PER_NODE},
};

const DEFAULT_BASE_PORT: u16 = 7400;
const LOOPBACK_HOST: &str = "127.0.0.1";
/// Above the ports of common services, and below those that Linux assigns to outgoing connections by default.
const AUTOMATIC_PORTS: std::ops::Range<u16> = 10_000..32_000;

/// Returns the host in a form that is equal for equal hosts, as far as that needs no DNS.
fn normalize_host(host: &str) -> Result<String> {
    if let Some(inner) = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        let address: Ipv6Addr = inner.parse().with_context(|| format!("{inner:?} is not an IPv6 address"))?;
        return Ok(IpAddr::V6(address).to_canonical().to_string());
    }
    ensure!(!host.contains(':'), "an IPv6 address needs brackets, as in [2001:db8::20] or [2001:db8::20]:7400");
    rustls::pki_types::ServerName::try_from(host).with_context(|| format!("{host:?} is no host name or IP address"))?;
    let host = host.trim_end_matches('.').to_lowercase();
    Ok(if host == "localhost" { Ipv4Addr::LOCALHOST.to_string() } else { host })
}

/// Parses `HOST:PORT`.
pub(super) fn parse_address(address: &str) -> Result<(String, u16)> {
    let parse = || {
        let (host, port) = address.rsplit_once(':').filter(|_| !address.ends_with(']')).context("it has no port")?;
        let host = normalize_host(host)?;
        anyhow::Ok((host, port.parse().ok().filter(|port| *port > 0).context("its port must be from 1 to 65535")?))
    };
    parse().with_context(|| format!("address {address:?} is invalid"))
}

/// Parses `HOST[:PORT]`, where PORT is the first of a node's three ports.
pub fn parse_node_addresses(id: NodeId, zone: &str, text: &str) -> Result<NodeAddresses> {
    let has_port = text.contains(':') && !text.ends_with(']');
    let address = if has_port { text.to_owned() } else { format!("{text}:{DEFAULT_BASE_PORT}") };
    let (_, port) = parse_address(&address)?;
    ensure!(port.checked_add(2).is_some(), "{text:?} leaves no room for three ports");
    ensure!(!zone.is_empty(), "the zone of {text:?} is empty");
    check_zone(zone)?;
    Ok(NodeAddresses::from_base_port(id, zone, address.rsplit_once(':').expect("it has a port").0, port))
}

pub(super) fn check_api_host(host: &str) -> Result<()> {
    let name = rustls::pki_types::ServerName::try_from(host);
    name.map(drop)
        .with_context(|| format!("the API host {host:?} must be a host name or an IP address, without a port"))
}

pub(crate) fn check_zone(zone: &str) -> Result<()> {
    ensure!(zone.splitn(2, '/').all(|name| !name.is_empty()), "{zone:?} is neither ZONE nor REGION/ZONE");
    Ok(())
}

/// Fails if an address of `node` is invalid, is repeated, or belongs to a member with another id.
pub fn check_addresses(node: &NodeAddresses, members: &[NodeAddresses]) -> Result<()> {
    node.validate()?;
    let addresses = node.list_addresses().into_iter().map(parse_address).collect::<Result<Vec<_>>>()?;
    for (index, address) in addresses.iter().enumerate() {
        ensure!(!addresses[..index].contains(address), "node {} has port {} twice", node.id, address.1);
    }
    for other in members.iter().filter(|other| other.id != node.id) {
        let is_shared = |address: &&str| parse_address(address).is_ok_and(|address| addresses.contains(&address));
        if let Some(address) = other.list_addresses().into_iter().find(is_shared) {
            bail!("nodes {} and {} both have the address {address}; a node uses three ports", other.id, node.id);
        }
    }
    Ok(())
}

/// Returns free loopback ports that none of `members` has.
pub fn choose_loopback_addresses(id: NodeId, members: &[NodeAddresses]) -> Result<NodeAddresses> {
    Ok(build_loopback_node(id, find_free_base_port(members)?))
}

pub(super) fn build_loopback_node(id: NodeId, base_port: u16) -> NodeAddresses {
    NodeAddresses::from_base_port(id, format!("zone-{}", (id - 1) % 3 + 1), LOOPBACK_HOST, base_port)
}

/// Reserves a block of ports until this process exits, by binding the last one, which no node uses.
/// So concurrent launchers never choose the same block, even while its node is stopped.
pub(super) fn find_free_base_port(nodes: &[NodeAddresses]) -> Result<u16> {
    static RESERVATIONS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    // A stopped node's ports must still be free when it starts again, and a system may assign lower ones than usual.
    let outgoing_range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let outgoing_start = outgoing_range.split_whitespace().next().and_then(|port| port.parse::<u16>().ok());
    let end = outgoing_start
        .filter(|port| *port > AUTOMATIC_PORTS.start + 1_000)
        .map_or(u16::MAX, |port| port - PORTS_PER_NODE);
    for _ in 0..1000 {
        let port =
            rand::random_range(AUTOMATIC_PORTS.start..end.min(AUTOMATIC_PORTS.end)) / PORTS_PER_NODE * PORTS_PER_NODE;
        if let Ok(reservation) = UdpSocket::bind((LOOPBACK_HOST, port + PORTS_PER_NODE - 1))
            && nodes.iter().all(|node| node.device_address != format!("{LOOPBACK_HOST}:{port}"))
            && (0..3).all(|offset| TcpListener::bind((LOOPBACK_HOST, port + offset)).is_ok())
        {
            RESERVATIONS.lock().push(reservation);
            return Ok(port);
        }
    }
    bail!("no free port in {AUTOMATIC_PORTS:?}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_and_port_are_parsed_or_refused() {
        for (text, expected) in [
            ("10.0.1.10", "10.0.1.10:7402"),
            ("node.example.com:9000", "node.example.com:9002"),
            ("[2001:db8::20]", "[2001:db8::20]:7402"),
            ("[2001:db8::20]:65533", "[2001:db8::20]:65535"),
        ] {
            assert_eq!(parse_node_addresses(1, "a", text).unwrap().peer_address, expected);
        }
        for text in ["2001:db8::20", "::1:7400", "", ":7400", "a:0", "a:65534", "a:b", "[a]", "a b", "http://a", "[::1"]
        {
            assert!(parse_node_addresses(1, "a", text).is_err(), "{text}");
        }
    }

    #[test]
    fn overlapping_ports_are_refused_however_the_host_is_written() {
        let check = |first, second| {
            check_addresses(&parse_node_addresses(1, "a", first)?, &[parse_node_addresses(2, "b", second)?])
        };
        for (first, second) in [("a:7400", "A:7402"), ("localhost", "127.0.0.1:7399"), ("[::1]", "[0:0::1]:7401")] {
            assert!(check(first, second).unwrap_err().to_string().contains("both have"), "{first} {second}");
        }
        check("a:7400", "a:7403").and(check("a", "b")).unwrap();
    }
}

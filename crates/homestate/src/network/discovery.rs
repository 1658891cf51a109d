//! Finding the household's other devices on the local network, by mDNS.
//!
//! An announcement is only a hint of an address: mutual TLS decides who the peer is. It carries a
//! hash of the household id, not the id.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, SocketAddrV6},
    sync::Arc,
};

use homestate_core::limits::MAX_DEVICES_PER_HOUSEHOLD;
use mdns_sd::{IfKind, Receiver, ScopedIp, ServiceDaemon, ServiceEvent, ServiceInfo};
use sha2::{Digest, Sha256};

use super::{Context, PeerListener, TaskGuard, peer};
use crate::{Device, Error, Result};

const SERVICE_TYPE: &str = "_homestate._tcp.local.";
const HOUSEHOLD_PROPERTY: &str = "household";

/// How a device announces itself to peers on the local network, and finds them.
#[derive(Clone, Debug)]
pub struct DiscoveryOptions {
    /// Uses only the IPv4 loopback interface. Implied by a listener on a loopback address.
    pub is_loopback_only: bool,
    /// The UDP port of mDNS.
    pub port: u16,
}

impl Default for DiscoveryOptions {
    fn default() -> Self {
        Self { is_loopback_only: false, port: 5353 }
    }
}

/// Withdraws the announcement and ends the mDNS thread when dropped.
struct Responder(ServiceDaemon);

impl Drop for Responder {
    fn drop(&mut self) {
        if let Err(error) = self.0.shutdown() {
            tracing::debug!(%error, "the mDNS responder did not shut down");
        }
    }
}

fn convert_error(error: mdns_sd::Error) -> Error {
    io::Error::other(format!("mDNS failed: {error}")).into()
}

impl Device {
    /// Stays connected to every device of the household that announces itself on the local network,
    /// and announces `listener` if there is one, until the guard is dropped. It runs one thread.
    pub fn discover_peers(&self, listener: Option<&PeerListener>, options: &DiscoveryOptions) -> Result<TaskGuard> {
        let address = listener.map(PeerListener::get_address);
        let responder = Responder(ServiceDaemon::new_with_port(options.port).map_err(convert_error)?);
        if options.is_loopback_only || address.is_some_and(|address| address.ip().is_loopback()) {
            responder.0.disable_interface(IfKind::All).map_err(convert_error)?;
            responder.0.enable_interface(IfKind::LoopbackV4).map_err(convert_error)?;
        }
        let digest = Sha256::digest(format!("homestate discovery {}", self.get_household_id()));
        let household_tag: String = digest[..8].iter().map(|byte| format!("{byte:02x}")).collect();
        let service = address.map(|address| self.build_service(address, &household_tag)).transpose()?;
        let own_name = service.as_ref().map(|service| service.get_fullname().to_owned());
        service.map_or(Ok(()), |service| responder.0.register(service)).map_err(convert_error)?;
        let (context, events) = (self.context.clone(), responder.0.browse(SERVICE_TYPE).map_err(convert_error)?);
        let task = async move {
            follow_services(&context, events, &household_tag, own_name.as_deref()).await;
            drop(responder);
        };
        Ok(self.context.spawn_task(task).into())
    }

    fn build_service(&self, address: SocketAddr, household_tag: &str) -> Result<ServiceInfo> {
        let name = format!("{:016x}", self.get_random().generate_u64());
        let ip = if address.ip().is_unspecified() { String::new() } else { address.ip().to_string() };
        let properties = [(HOUSEHOLD_PROPERTY, household_tag)];
        let service =
            ServiceInfo::new(SERVICE_TYPE, &name, &format!("{name}.local."), ip, address.port(), &properties[..]);
        service
            .map(|service| if address.ip().is_unspecified() { service.enable_addr_auto() } else { service })
            .map_err(convert_error)
    }
}

/// A link-local IPv6 address is reachable only through the interface that received its announcement.
fn build_socket_address(ip: &ScopedIp, port: u16) -> SocketAddr {
    match ip {
        ScopedIp::V6(ip) if ip.addr().is_unicast_link_local() => {
            SocketAddrV6::new(*ip.addr(), port, 0, ip.scope_id().index).into()
        }
        _ => SocketAddr::new(ip.to_ip_addr(), port),
    }
}

async fn follow_services(
    context: &Arc<Context>,
    events: Receiver<ServiceEvent>,
    household_tag: &str,
    own_name: Option<&str>,
) {
    let mut peers: BTreeMap<String, (Vec<String>, TaskGuard)> = BTreeMap::new();
    while let Ok(event) = events.recv_async().await {
        match event {
            ServiceEvent::ServiceResolved(service) => {
                // Of two devices that both listen, the one with the lower name connects.
                let is_followed = service.txt_properties.get_property_val_str(HOUSEHOLD_PROPERTY)
                    == Some(household_tag)
                    && own_name < Some(service.fullname.as_str());
                let mut addresses: Vec<String> =
                    service.addresses.iter().map(|ip| build_socket_address(ip, service.port).to_string()).collect();
                addresses.sort_unstable();
                let is_new = match peers.get(&service.fullname) {
                    Some((known_addresses, _)) => *known_addresses != addresses,
                    None => peers.len() < MAX_DEVICES_PER_HOUSEHOLD,
                };
                if is_followed && is_new {
                    let task = context.spawn_task(peer::stay_connected(context.clone(), addresses.clone()));
                    peers.insert(service.fullname, (addresses, task.into()));
                }
            }
            ServiceEvent::ServiceRemoved(_, name) => drop(peers.remove(&name)),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use if_addrs::{IfAddr, IfOperStatus, Ifv6Addr, Interface};

    use super::*;

    #[test]
    fn a_link_local_address_has_the_scope_id_of_its_interface() {
        for (ip, expected) in [("fe80::1", "[fe80::1%3]:7400"), ("fd00::1", "[fd00::1]:7400")] {
            let (ip, netmask) = (ip.parse().unwrap(), "ffff:ffff:ffff:ffff::".parse().unwrap());
            let interface = Interface {
                #[cfg(windows)]
                adapter_name: String::new(),
                name: "wlan0".to_owned(),
                addr: IfAddr::V6(Ifv6Addr { ip, netmask, prefixlen: 64, broadcast: None }),
                index: Some(3),
                oper_status: IfOperStatus::Up,
                is_p2p: false,
            };
            assert_eq!(build_socket_address(&ScopedIp::from(&interface), 7400).to_string(), expected);
        }
    }
}

//! Finding the household's other devices on the local network, by mDNS.
//!
//! An announcement is only a hint of an address: mutual TLS decides who the peer is. It carries a
//! hash of the household id, not the id.

use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc};

use homestate_core::limits::MAX_DEVICES_PER_HOUSEHOLD;
use mdns_sd::{IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};
use sha2::{Digest, Sha256};

use super::{Context, PeerListener, TaskGuard, peer};
use crate::{Device, Error, Result};

const SERVICE_TYPE: &str = "_homestate._tcp.local.";
const HOUSEHOLD_PROPERTY: &str = "household";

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
                let mut addresses: Vec<String> = service
                    .addresses
                    .iter()
                    .map(|ip| SocketAddr::new(ip.to_ip_addr(), service.port).to_string())
                    .collect();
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

//! Connects a stored device to a node whose address it does not know.

use std::{io, path::Path, sync::Arc, time::SystemTime};

use futures::future::BoxFuture;
use homestate::{
    BootTime, BoxedStream, Clock, Dialer, Options, TcpDialer,
    action::{MemoryGuard, RollbackGuard},
};
use homestate_core::escrow::{GuardState, HolderId};
use homestate_net::{Connector, Credentials, DeviceIdentity, Protocol, connect_tcp};
use homestate_server::credentials::ClusterSecrets;

use crate::support::{Device, Fixture, TIMEOUT};

/// Connects to one address instead of those in the store.
struct FixedDialer(String);

impl Dialer for FixedDialer {
    fn dial<'a>(&'a self, _address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        TcpDialer.dial(&self.0)
    }
}

fn build_options() -> Options {
    Options { guard: Arc::new(MemoryGuard::default()), request_timeout: TIMEOUT, ..Options::default() }
}

/// Precedes every fixture, so that no stored action expires as the fixtures age.
#[derive(Debug)]
struct StoppedClock;

impl Clock for StoppedClock {
    fn get_wall_time_ms(&self) -> i64 {
        0
    }

    fn get_boot_time(&self) -> BootTime {
        BootTime { boot_id: 1, uptime_ms: 0 }
    }
}

/// Stands in for the guard of a fixture that has none, so that the store is not taken for a copy.
#[derive(Debug, Default)]
pub struct OriginalGuard(MemoryGuard);

impl RollbackGuard for OriginalGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        Ok(Some(self.0.load_state(holder, directory)?.unwrap_or_default()))
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        self.0.store_state(holder, directory, state)
    }
}

pub async fn sync_device(directory: &Path, address: String) {
    sync_device_with_guard(directory, address, build_options().guard).await;
}

pub async fn sync_device_with_guard(directory: &Path, address: String, guard: Arc<dyn RollbackGuard>) {
    let options =
        Options { guard, dialer: Arc::new(FixedDialer(address)), clock: Arc::new(StoppedClock), ..build_options() };
    let device = homestate::Device::open(directory, options).unwrap();
    device.sync().await.unwrap();
    device.close().await;
}

fn load_secrets(fixture: &Fixture) -> ClusterSecrets {
    ClusterSecrets::load(fixture.cluster.get_directory().get_path()).unwrap()
}

/// Issues a current certificate with the identity of `device`.
pub fn issue_credentials(fixture: &Fixture, device: &Device) -> Credentials {
    let device = homestate::Device::open(&device.directory, build_options()).unwrap();
    let identity = DeviceIdentity { household: device.get_household_id(), principal: device.get_principal().clone() };
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    load_secrets(fixture).authority.issue_device_credentials(&identity, now_s).unwrap()
}

/// Runs the handshake of a device whose release speaks `version` of the sync protocol.
pub async fn connect_with_version(
    fixture: &Fixture,
    credentials: &Credentials,
    version: u16,
) -> homestate_net::Result<()> {
    let stream = connect_tcp(&fixture.cluster.get_directory().get_nodes()[0].device_address).await?;
    Connector::for_node(credentials, Protocol::Sync)?.with_version(version).connect(stream).await.map(drop)
}

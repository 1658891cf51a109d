//! Records and reads the frames of a sync session, without TLS.

use std::{fs, io, path::Path, sync::Arc, time::SystemTime};

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use homestate::{
    BootTime, BoxedStream, Clock, Dialer, Options, TcpDialer,
    action::{MemoryGuard, RollbackGuard},
};
use homestate_core::{
    escrow::{GuardState, HolderId},
    limits::MAX_MESSAGE_BYTES,
};
use homestate_net::{Acceptor, Connector, Credentials, DeviceIdentity, Framed, Protocol, TlsStream, connect_tcp};
use homestate_server::credentials::ClusterSecrets;
use tokio::net::{TcpListener, TcpStream};

use crate::support::{Device, Fixture, TIMEOUT};

pub const FILE_NAMES: [&str; 2] = ["device-to-cloud.frames", "cloud-to-device.frames"];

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

async fn connect_to_node(
    fixture: &Fixture,
    connector: Connector,
) -> homestate_net::Result<Framed<TlsStream<TcpStream>>> {
    let stream = connect_tcp(&fixture.cluster.get_directory().get_nodes()[0].device_address).await?;
    Ok(Framed::new(connector.connect(stream).await?.stream, MAX_MESSAGE_BYTES))
}

/// Syncs `device` through a proxy, and returns the frames of each direction in the order of [`FILE_NAMES`].
pub async fn record_session(fixture: &Fixture, device: &Device) -> [Vec<u8>; 2] {
    let credentials = issue_credentials(fixture, device);
    let acceptor = Acceptor::for_node(&load_secrets(fixture).authority.issue_node_credentials(1, &[]).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let run_proxy = async {
        let accepted = acceptor.unwrap().accept(listener.accept().await.unwrap().0).await.unwrap();
        let upstream = connect_to_node(fixture, Connector::for_node(&credentials, Protocol::Sync).unwrap()).await;
        let mut ends = [Framed::new(accepted.stream, MAX_MESSAGE_BYTES), upstream.unwrap()];
        let mut recordings = [Vec::new(), Vec::new()];
        loop {
            let [device_end, node_end] = &mut ends;
            let (index, frame) = tokio::select! {
                frame = device_end.receive_frame() => (0, frame),
                frame = node_end.receive_frame() => (1, frame),
            };
            let Ok(frame) = frame else { return recordings };
            recordings[index].extend([&(frame.len() as u32).to_le_bytes(), &frame[..]].concat());
            ends[1 - index].queue_frame(&frame).unwrap();
            let _ = ends[1 - index].flush().await;
        }
    };
    tokio::join!(run_proxy, sync_device(&device.directory, listener.local_addr().unwrap().to_string())).0
}

pub fn read_frames(path: &Path) -> Vec<Bytes> {
    let mut bytes = Bytes::from(fs::read(path).unwrap());
    std::iter::from_fn(|| bytes.try_get_u32_le().ok().map(|length| bytes.split_to(length as usize))).collect()
}

/// Sends `frames` in a session of protocol `version`, and returns the node's first answer.
pub async fn replay_frames(
    fixture: &Fixture,
    credentials: &Credentials,
    version: u16,
    frames: &[Bytes],
) -> homestate_net::Result<Bytes> {
    let connector = Connector::for_node(credentials, Protocol::Sync)?.with_versions(version..=version);
    let mut framed = connect_to_node(fixture, connector).await?;
    frames.iter().try_for_each(|frame| framed.queue_frame(frame))?;
    framed.flush().await?;
    framed.receive_frame().await
}

//! Records and reads the frames of a sync session, without TLS.

use std::{fs, io, path::Path, sync::Arc, time::SystemTime};

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use homestate::{BoxedStream, Dialer, Options, TcpDialer, action::MemoryGuard};
use homestate_core::{limits::MAX_MESSAGE_BYTES, system::is_system_key, wire::Message};
use homestate_net::{
    Acceptor, Connector, Credentials, DeviceIdentity, Framed, Protocol, TlsStream, connect_tcp, decode_frame,
};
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

pub async fn sync_device(directory: &Path, address: String) {
    let options = Options { dialer: Arc::new(FixedDialer(address)), ..build_options() };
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

pub async fn connect_to_node(fixture: &Fixture, credentials: &Credentials) -> Framed<TlsStream<TcpStream>> {
    let stream = connect_tcp(&fixture.cluster.get_directory().get_nodes()[0].device_address).await.unwrap();
    let connected = Connector::for_node(credentials, Protocol::Sync).unwrap().connect(stream).await.unwrap();
    Framed::new(connected.stream, MAX_MESSAGE_BYTES)
}

/// Syncs `device` through a proxy, and returns the frames of each direction in the order of [`FILE_NAMES`].
pub async fn record_session(fixture: &Fixture, device: &Device) -> [Vec<u8>; 2] {
    let credentials = issue_credentials(fixture, device);
    let acceptor = Acceptor::for_node(&load_secrets(fixture).authority.issue_node_credentials(1, &[]).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let run_proxy = async {
        let accepted = acceptor.unwrap().accept(listener.accept().await.unwrap().0).await.unwrap();
        let mut ends = [Framed::new(accepted.stream, MAX_MESSAGE_BYTES), connect_to_node(fixture, &credentials).await];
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

/// Also checks that this release encodes the message to the same bytes, so that an older one can read it.
pub fn decode_message(frame: &Bytes) -> Message {
    let message = decode_frame(frame).unwrap();
    assert_eq!(postcard::to_stdvec(&message).unwrap(), *frame, "{message:?}");
    message
}

pub fn list_user_writes(messages: &[Message]) -> Vec<(String, String)> {
    let batches = messages.iter().flat_map(|message| match message {
        Message::Writes(writes) => vec![&writes.batch],
        Message::Log(chunk) => chunk.records.iter().map(|record| &record.batch).collect(),
        _ => Vec::new(),
    });
    let mut writes = Vec::new();
    for batch in batches {
        let result: homestate_core::Result<()> = batch.visit_writes(|entry, value| {
            if !is_system_key(entry.header.key) {
                writes.push((entry.header.key.to_owned(), String::from_utf8_lossy(value).into_owned()));
            }
            Ok(())
        });
        result.unwrap();
    }
    writes
}

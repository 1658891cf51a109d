//! A stream-level emulator of one device's network link.
//!
//! The device gets one end of an in-memory stream. A task forwards its bytes to and from a real
//! socket, after the link's serialization and propagation delay. All connections of a link share
//! its bandwidth. A lost packet stalls its direction for one round trip.

pub mod dialer;
mod forward;
mod records;
mod server_path;
mod stream;

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rand::Rng as _;
use tokio::{io::DuplexStream, net::TcpStream, sync::watch};

use self::server_path::ServerPath;
pub use self::stream::LinkStream;
use super::{household::Context, os, random::Rng, timer::sleep_until, workload::LinkProfile};

const PACKET_BYTES: usize = 1460;
/// Models the device's socket buffer.
const STREAM_BUFFER_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Upload,
    Download,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Up,
    /// Connections are reset, and new ones fail at once.
    Down,
    /// Connections stay open but never carry a byte again, and new ones wait.
    Silent,
}

pub struct Link {
    state: watch::Sender<LinkState>,
    channel: Mutex<Channel>,
}

/// Arrays are indexed by `Direction`.
struct Channel {
    profile: LinkProfile,
    rng: Rng,
    busy_until: [Instant; 2],
    byte_counts: [u64; 2],
    loss_stalls: Vec<[Instant; 2]>,
    connection_count: u64,
}

impl LinkProfile {
    pub fn get_round_trip_s(&self) -> f64 {
        self.round_trip_ms / 1e3
    }

    pub fn get_transfer_s(&self, direction: Direction, byte_count: f64) -> f64 {
        let mbit_s = if direction == Direction::Upload { self.upload_mbit_s } else { self.download_mbit_s };
        if mbit_s > 0.0 { byte_count * 8.0 / (mbit_s * 1e6) } else { 0.0 }
    }

    /// Returns the bytes that the link serializes in `duration_s`, clamped to `[minimum, maximum]`.
    fn count_bytes_in(&self, direction: Direction, duration_s: f64, [minimum, maximum]: [usize; 2]) -> usize {
        let byte_s = self.get_transfer_s(direction, 1.0);
        if byte_s > 0.0 { ((duration_s / byte_s) as usize).clamp(minimum, maximum) } else { maximum }
    }
}

impl Link {
    /// The link starts in `LinkState::Down`, without emulation.
    pub fn new(rng: Rng) -> Arc<Self> {
        let profile = LinkProfile::default();
        let channel = Channel {
            profile,
            rng,
            busy_until: [Instant::now(); 2],
            byte_counts: [0; 2],
            loss_stalls: Vec::new(),
            connection_count: 0,
        };
        Arc::new(Self { state: watch::Sender::new(LinkState::Down), channel: Mutex::new(channel) })
    }

    pub fn set_profile(&self, profile: LinkProfile) {
        self.channel.lock().profile = profile;
    }

    pub fn get_state(&self) -> LinkState {
        *self.state.borrow()
    }

    pub fn set_state(&self, state: LinkState) {
        self.state.send_if_modified(|current| std::mem::replace(current, state) != state);
    }

    /// Returns the bytes that the device has sent and received, TLS included.
    pub fn get_byte_counts(&self) -> [u64; 2] {
        self.channel.lock().byte_counts
    }

    /// Returns the intervals in which a lost packet stalled the link.
    pub fn get_loss_stalls(&self) -> Vec<[Instant; 2]> {
        self.channel.lock().loss_stalls.clone()
    }

    /// Returns how many connections have reached a server since the last call.
    pub fn take_connection_count(&self) -> u64 {
        std::mem::take(&mut self.channel.lock().connection_count)
    }

    /// Opens a TCP connection to the first of `addresses` that accepts, which takes one round trip.
    async fn connect(
        self: &Arc<Self>,
        addresses: &[String],
        find_path: impl FnOnce(&str) -> ServerPath,
    ) -> io::Result<DuplexStream> {
        let mut state = self.state.subscribe();
        if state.wait_for(|state| *state != LinkState::Silent).await.is_ok_and(|state| *state == LinkState::Down) {
            return Err(io::Error::new(io::ErrorKind::NetworkUnreachable, "the emulated link is down"));
        }
        self.wait_for_round_trip().await;
        let mut socket = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in addresses {
            if socket.is_err() {
                socket = homestate_net::connect_tcp(address).await.map(|socket| (socket, address));
            }
        }
        let (socket, address) = socket?;
        let path = find_path(address);
        self.establish_connection(&socket, &path).await?;
        let (device_end, link_end) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        tokio::spawn(forward::run_connection(self.clone(), state, path, link_end, socket));
        Ok(device_end)
    }

    /// As [`Self::connect`], from one of the worker's source addresses. The link's state has no effect on the stream.
    pub async fn connect_light(self: &Arc<Self>, address: &str, context: &Context) -> io::Result<LinkStream> {
        self.wait_for_round_trip().await;
        let socket = match (context.draw_source_address(), address.parse::<SocketAddr>()) {
            (Some(source), Ok(destination)) => os::connect_from(source, destination).await?,
            _ => homestate_net::connect_tcp(address).await?,
        };
        let path = ServerPath::for_address(context, address);
        self.establish_connection(&socket, &path).await?;
        Ok(LinkStream::new(self.clone(), path, socket))
    }

    async fn wait_for_round_trip(&self) {
        let syn_arrival = self.schedule_segment(Direction::Upload, 1, Instant::now());
        sleep_until(self.schedule_segment(Direction::Download, 1, syn_arrival)).await;
    }

    /// Waits for what the faults of `path` add to the TCP handshake.
    async fn establish_connection(&self, socket: &TcpStream, path: &ServerPath) -> io::Result<()> {
        // Setup opens more connections than there are ephemeral ports; a reset leaves no TIME_WAIT.
        socket.set_zero_linger()?;
        let established =
            [Direction::Upload, Direction::Download].into_iter().fold(Instant::now(), |arrival, direction| {
                path.delay_arrival(direction, 1, arrival, &mut self.channel.lock().rng)
            });
        sleep_until(established).await;
        self.channel.lock().connection_count += 1;
        Ok(())
    }

    /// Returns the two ends of a connection between two devices of this process.
    pub fn connect_pair(self: &Arc<Self>) -> (DuplexStream, DuplexStream) {
        let (near_end, near_link_end) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        let (far_end, far_link_end) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        tokio::spawn(forward::run_connection(
            self.clone(),
            self.state.subscribe(),
            ServerPath::default(),
            near_link_end,
            far_link_end,
        ));
        (near_end, far_end)
    }

    fn count_bytes(&self, direction: Direction, byte_count: usize) {
        self.channel.lock().byte_counts[direction as usize] += byte_count as u64;
    }

    /// Frees the link for `byte_count` bytes that were scheduled and will not be sent.
    fn cancel_bytes(&self, direction: Direction, byte_count: usize) {
        let channel = &mut *self.channel.lock();
        let transfer = Duration::from_secs_f64(channel.profile.get_transfer_s(direction, byte_count as f64));
        let busy_until = &mut channel.busy_until[direction as usize];
        *busy_until = busy_until.checked_sub(transfer).unwrap_or(*busy_until);
    }

    /// Reserves the link for `byte_count` bytes that are ready at `now`, and returns their arrival time.
    fn schedule_segment(&self, direction: Direction, byte_count: usize, now: Instant) -> Instant {
        let channel = &mut *self.channel.lock();
        let profile = channel.profile;
        let round_trip = Duration::from_secs_f64(profile.get_round_trip_s());
        let transfer = Duration::from_secs_f64(profile.get_transfer_s(direction, byte_count as f64));
        let mut sent_at = channel.busy_until[direction as usize].max(now) + transfer;
        for _ in 0..byte_count.div_ceil(PACKET_BYTES) {
            if profile.loss_share > 0.0 && channel.rng.random_bool(profile.loss_share) {
                channel.loss_stalls.push([sent_at, sent_at + round_trip]);
                sent_at += round_trip;
            }
        }
        channel.busy_until[direction as usize] = sent_at;
        sent_at + round_trip / 2
    }
}

#[cfg(test)]
mod tests;

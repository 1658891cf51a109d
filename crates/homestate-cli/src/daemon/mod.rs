//! `homestate serve`: stays connected, accepts peers, and serves the HTTP API on loopback.

mod client;
mod command_reads;
mod connections;
mod console;
mod delivery;
mod endpoint;
mod http;
mod threads;
mod transfer;
mod waiting;

use std::{
    net::{SocketAddr, ToSocketAddrs},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::FutureExt;
use homestate_api::{LocalBackend, record_sync_time};
use homestate_core::membership::sync_time::SYNC_TIME_RESOLUTION_MS;
use serde_json::json;
use tokio::{net::TcpListener, time::Instant};

pub use self::{
    client::DaemonClient,
    command_reads::ShownReads,
    endpoint::{Endpoint, reserve_files},
};
use crate::{
    exec::{ExecArgs, get_max_connections},
    output::Output,
    signals::listen_for_stop_signal,
    target::{LOCK_RETRY_INTERVAL, LOCK_TIMEOUT, Target},
};

/// After SIGTERM, how long a client of the effect stream has to finish its effect.
const EFFECT_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// An error that ends sooner, as in a failover, is not logged.
const ERROR_LOG_DELAY: Duration = Duration::from_secs(1);
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Args)]
#[command(after_help = "Examples:\n  homestate serve --http 127.0.0.1:7401 --exec ./handler.sh\n  \
    homestate serve --listen 0.0.0.0:7400    # a hub\n\n\
    When it is ready, the daemon writes its addresses and its HTTP token to daemon.json in the store directory.")]
pub struct ServeArgs {
    /// Accept the household's devices as peers at this address
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    listen: Option<SocketAddr>,
    /// Serve the HTTP API at this loopback address; port 0 selects a free port
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address, default_value = "127.0.0.1:0")]
    http: SocketAddr,
    /// Find the household's listening devices by mDNS and sync with them; with --listen, also announce this one
    #[arg(long)]
    discover: bool,
    /// Stay connected to the device that listens at this address; may be repeated
    #[arg(long = "peer", value_name = "ADDRESS")]
    peers: Vec<String>,
    /// Do not connect to the cloud
    #[arg(long)]
    offline: bool,
    /// Save the battery: get no heartbeats, and so find a failed node within half an hour instead of 4 s
    #[arg(long)]
    low_power: bool,
    #[command(flatten)]
    exec: ExecArgs,
}

fn parse_address(text: &str) -> Result<SocketAddr> {
    let addresses = text.to_socket_addrs().map_err(|error| anyhow::anyhow!("expected HOST:PORT ({error})"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).context("the host has no address")
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// A killed daemon's handler shares the lock of `daemon.json` from its fork until its exec.
async fn open_backend(directory: &Path) -> Result<LocalBackend> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match &Target::open_path(directory)? {
            Target::Local(backend) => return Ok(LocalBackend::new(backend.get_device().clone())),
            Target::Daemon(_) if Instant::now() < deadline => tokio::time::sleep(LOCK_RETRY_INTERVAL).await,
            Target::Daemon(_) => {
                bail!("a daemon already runs on {}; its process id is in daemon.json there", directory.display())
            }
        }
    }
}

pub async fn run_daemon(arguments: ServeArgs, directory: &Path, is_json: bool) -> Result<Output> {
    ensure!(arguments.http.ip().is_loopback(), "--http {} is not a loopback address", arguments.http);
    let shutdown_signal = listen_for_stop_signal()?;
    let backend = open_backend(directory).await?.with_cloud_disabled(arguments.offline);
    let device = backend.get_device().clone();
    let http_listener = bind_listener(arguments.http).await?;
    let handler_listener = bind_listener((arguments.http.ip(), 0).into()).await?;
    let peer_listener = match arguments.listen {
        Some(address) => Some(device.listen_for_peers(&address.to_string()).await?),
        None => None,
    };
    let start_discovery = || device.discover_peers(peer_listener.as_ref(), &homestate::DiscoveryOptions::default());
    let _discovery = arguments.discover.then(start_discovery).transpose()?;
    let _peers: Vec<_> = arguments.peers.iter().map(|address| device.follow_peer(address)).collect();
    let endpoint = Endpoint {
        pid: std::process::id(),
        http_address: http_listener.local_addr()?,
        handler_address: Some(handler_listener.local_addr()?),
        listen_address: peer_listener.as_ref().map(|listener| listener.get_address()),
        token: endpoint::load_or_create_token(directory, endpoint::TOKEN_FILE)?,
    };
    let approval_token = endpoint::load_or_create_token(directory, endpoint::APPROVAL_TOKEN_FILE)?;
    ensure!(
        approval_token != endpoint.token,
        "approval-token equals http-token in {}; delete one",
        directory.display()
    );
    if let Some(command) = arguments.exec.build_command(directory) {
        command.register(&backend, Default::default());
    }
    if arguments.low_power {
        device.set_application_state(homestate::ApplicationState::Background);
    }
    if !arguments.offline {
        device.start_background_sync();
    }
    let publication = endpoint.publish(directory)?;
    // Standard output may be the log too.
    let description = describe_endpoint(&endpoint, directory);
    std::thread::spawn(move || description.print(is_json));
    // The default limit of 1,024 is too low for a hub, and a lower one still works.
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    let max_connections = get_max_connections(arguments.exec.build_command(directory).is_some());
    let run_until_stopped = async {
        tokio::select! {
            () = record_sync_times(&backend) => {}
            // The API stays up meanwhile, because a client finishes its effect through it.
            () = async { shutdown_signal.await; backend.stop_effects(EFFECT_GRACE_PERIOD).await } => {}
            () = log_connection_errors(&device) => {}
        }
        drop(publication);
    };
    let routes = http::build_router(backend.clone(), endpoint.token, approval_token);
    let stop = run_until_stopped.shared();
    tokio::join!(
        connections::serve_clients(handler_listener, routes.clone(), usize::MAX, stop.clone()),
        connections::serve_clients(http_listener, routes, max_connections, stop),
    );
    device.close().await;
    Ok(Output::default())
}

/// Logs the last error when it changes, at most once in [`ERROR_LOG_INTERVAL`].
async fn log_connection_errors(device: &homestate::Device) {
    let (mut states, mut logged_error) = (device.watch_sync_state(), None);
    while states.wait_for(|state| state.get_last_error() != logged_error.as_deref()).await.is_ok() {
        tokio::time::sleep(ERROR_LOG_DELAY).await;
        let error = states.borrow().get_last_error().map(str::to_owned);
        match &error {
            _ if error == logged_error => continue,
            Some(error) => tracing::warn!("cannot sync: {error}"),
            None => tracing::warn!("syncing again"),
        }
        logged_error = error;
        tokio::time::sleep(ERROR_LOG_INTERVAL).await;
    }
}

async fn record_sync_times(backend: &LocalBackend) {
    let mut states = backend.get_device().watch_sync_state();
    while states.wait_for(|state| state.is_connected()).await.is_ok() {
        if let Err(error) = record_sync_time(backend.get_device()) {
            tracing::warn!("cannot record the time of the sync: {error}");
        }
        tokio::time::sleep(Duration::from_millis(SYNC_TIME_RESOLUTION_MS)).await;
    }
}

/// The link holds the approval token, so it is printed only on request and never into the daemon's log.
pub fn describe_console(directory: &Path) -> Result<Output> {
    let endpoint = Endpoint::find(directory)?.context("no daemon runs on this store; start `homestate serve`")?;
    let endpoint = endpoint.with_approval_token(directory)?;
    let url = format!("http://{}/#token={}", endpoint.http_address, endpoint.token);
    Ok(Output::new(&json!({ "url": url }), &url))
}

fn describe_endpoint(Endpoint { http_address, listen_address, .. }: &Endpoint, directory: &Path) -> Output {
    let token_file = endpoint::get_token_path(directory);
    let mut text = format!("HTTP API: http://{http_address}/v1 (bearer token in {})", token_file.display());
    text += "\nConsole:  open the link that `homestate console` prints";
    if let Some(address) = listen_address {
        text += &format!("\nPeers:    {address}");
    }
    let token_file = token_file.to_string_lossy();
    Output::new(
        &json!({ "http_address": http_address, "listen_address": listen_address, "token_file": token_file }),
        text,
    )
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn daemon_opens_the_store_once_a_killed_daemons_lock_is_released() {
        let directory = tempfile::tempdir().unwrap();
        let expected_error = crate::target::open_backend(directory.path(), false).err().unwrap().to_string();
        let endpoint = Endpoint {
            pid: 1,
            http_address: ([127, 0, 0, 1], 1).into(),
            handler_address: None,
            listen_address: None,
            token: "token".into(),
        };
        let publication = endpoint.publish(directory.path()).unwrap();

        let error = open_backend(directory.path()).await.err().unwrap();
        assert!(error.to_string().starts_with("a daemon already runs"), "{error}");

        let mut opening = pin!(open_backend(directory.path()));
        assert!(opening.as_mut().now_or_never().is_none());
        drop(publication);
        assert_eq!(opening.await.err().unwrap().to_string(), expected_error);
    }
}

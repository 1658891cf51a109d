//! Starts a node, runs it until a signal or a fatal error, and shuts it down.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use homestate_consensus::{Clock, ClusterMap, Consensus, SystemClock, set_time_slice};
use homestate_executor::{Executor, run_blocking};
use homestate_net::{Connector, Protocol};
use homestate_storage::{Storage, StorageOptions};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
    task::JoinSet,
};

use crate::{
    Node,
    admission::Admission,
    announcements,
    config::{Config, NodeAddresses, get_host, parse_port},
    connection_table::ConnectionTable,
    credentials::NodeSecrets,
    descriptors::fit_descriptor_limit,
    disk_reserve::{DiskReserve, start_disk_monitor},
    forward::{HttpForwarder, SessionForwarder},
    health, http, listener,
    metrics::Metrics,
    outbox,
    proxy_protocol::{ClientListener, PROXY_PORT_OFFSET},
    public_addresses::PublicAddresses,
    restart, settings,
    state_machine::StorageStateMachine,
    test_controls::ActiveTestControls,
    trust::{self, Trust},
};

/// Longer than the WAL thread's slice, and shorter than the default that the other threads have.
const EXECUTOR_TIME_SLICE: Duration = Duration::from_micros(500);
/// Lets the sessions of the shards that were handed over send their last replies.
const SESSION_CLOSE_DELAY: Duration = Duration::from_millis(100);
/// Set by a launcher that knows that the node has never run, and so has lost no disk.
pub(crate) const FIRST_START_VARIABLE: &str = "HOMESTATE_FIRST_START";

/// Runs a node until SIGINT or SIGTERM. Call it outside any runtime.
pub fn run_server(mut config: Config, secrets: NodeSecrets) -> Result<()> {
    if let Err(error) = crate::raise_descriptor_limit() {
        tracing::warn!(%error, "cannot raise the descriptor limit");
    }
    let (descriptor_limit, configured_count) =
        (rlimit::Resource::NOFILE.get_soft()?, config.admission.max_connection_count);
    fit_descriptor_limit(&mut config, usize::try_from(descriptor_limit).unwrap_or(usize::MAX));
    let max_connection_count = config.admission.max_connection_count;
    if max_connection_count < configured_count {
        tracing::warn!(descriptor_limit, max_connection_count, "the descriptor limit lowers the connection limits");
    }
    let worker_count =
        config.worker_thread_count.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("worker")
        .enable_all()
        .build()?;
    let result = runtime.block_on(run_node(config, secrets, worker_count));
    runtime.shutdown_background();
    if result? { Err(restart::restart_process()) } else { Ok(()) }
}

/// Returns whether the node must start again.
async fn run_node(config: Config, secrets: NodeSecrets, worker_count: usize) -> Result<bool> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // With a handler, a write past the file size limit fails as on a full disk, and does not kill the process.
    let _file_size_signal = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
    let (node, listeners) = start_node(config, secrets, worker_count)?;
    tracing::info!(node = node.get_id(), address = node.config.node.device_address, "the node has started");
    let mut is_restarting = false;
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        () = restart::wait_for_failed_sync(&node.storage) => {
            tracing::error!("restarting the node after a failed disk sync");
            is_restarting = true;
        }
        () = node.consensus.wait_until_stopped() => bail!("consensus stopped after a fatal error; see the log"),
        () = node.supervisor.wait_for_panic() => bail!("a task of the node panicked; see the log"),
    }
    tracing::info!("waiting for the load balancer and for running webhooks; a second signal skips that");
    tokio::select! {
        _ = interrupt.recv() => is_restarting = false,
        _ = terminate.recv() => is_restarting = false,
        _ = futures::future::join(node.health.leave_load_balancer(), node.outbox.drain_attempts()) => {}
    }
    tracing::info!("handing over leadership");
    node.consensus.shut_down().await;
    drop(listeners);
    tokio::time::sleep(SESSION_CLOSE_DELAY).await;
    is_restarting &= interrupt.recv().now_or_never().or(terminate.recv().now_or_never()).is_none();
    if !is_restarting {
        node.storage.checkpoint()?;
    }
    tracing::info!("the node has stopped");
    Ok(is_restarting)
}

/// Applies the checks of a node's start to the values in `config`, and to the files of its webhooks.
pub fn check_config(config: &Config) -> Result<()> {
    config.consensus.validate()?;
    outbox::Outbox::new(&config.webhooks)?;
    build_initial_map(config).map(drop)
}

fn build_initial_map(config: &Config) -> Result<ClusterMap> {
    let nodes = config.cluster.initial_nodes.iter().map(NodeAddresses::to_node_info).collect();
    let mut map = ClusterMap::new(nodes, config.cluster.initial_shard_count, config.cluster.replication_factor)?;
    map.revoke_nodes(config.cluster.revoked_nodes.iter().copied());
    Ok(map)
}

fn resolve_host(host: &str) -> Vec<IpAddr> {
    (host, 0).to_socket_addrs().into_iter().flatten().map(|address| address.ip()).collect()
}

/// 0.0.0.0 stands for every interface, and accepts no IPv6 connection, whereas `::` accepts both. A name may get its
/// addresses only once the node is ready.
fn select_listen_ip(configured_ip: IpAddr, list_host_ips: impl FnOnce() -> Vec<IpAddr>) -> IpAddr {
    let needs_ipv6 = configured_ip.is_unspecified()
        && !list_host_ips().iter().any(IpAddr::is_ipv4)
        && UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
    if needs_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { configured_ip }
}

/// Dropping the returned tasks closes the listeners.
fn start_node(config: Config, secrets: NodeSecrets, worker_count: usize) -> Result<(Arc<Node>, JoinSet<()>)> {
    let outbox = outbox::Outbox::new(&config.webhooks)?;
    outbox.set_connection_limit(config.admission.max_webhook_connection_count);
    let settings_digest = announcements::compute_settings_digest(&config.webhooks)?;
    let credentials = secrets.credentials.clone();
    let (id, host) = (config.node.id, get_host(&config.node.http_address));
    ensure!(
        !config.http_tls || credentials.is_valid_for_host(host),
        "the node's certificate is not valid for {host}; run `homestate cluster reissue-node --node {id} --host HOST`"
    );
    let test_controls = config.test_controls_file.as_deref().map(ActiveTestControls::load).transpose()?.map(Arc::new);
    if test_controls.is_some() {
        tracing::warn!("test controls are enabled; this configuration is not for production");
    }
    let storage_options = StorageOptions {
        cache_bytes: config.storage.cache_bytes,
        max_open_files: config.storage.max_open_files,
        reserve_bytes: config.storage.reserve_bytes,
        is_replicated: config.cluster.replication_factor > 1 && config.cluster.initial_nodes.len() > 1,
        run_blocking: |operation| run_blocking(operation),
        ..StorageOptions::default()
    };
    let backlog_bytes = storage_options.max_buffered_bytes / 2;
    let storage = Storage::open(config.data_directory.join("storage"), storage_options)?;
    let wal_directory = config.data_directory.join("wal");
    if !wal_directory.exists() {
        announcements::write_initial_placement(&config);
    }

    let hosts = BTreeSet::from_iter(config.node.list_addresses().into_iter().map(get_host));
    let listen_ips: BTreeMap<_, _> =
        hosts.into_iter().map(|host| (host, select_listen_ip(config.listen_ip, || resolve_host(host)))).collect();
    let bind = |address: &str, port_offset: u16| {
        let listen_ip = listen_ips[get_host(address)];
        let port = parse_port(address)?.checked_add(port_offset);
        let local_address = SocketAddr::new(listen_ip, port.context("the PROXY protocol's port is above 65535")?);
        listener::bind_listener(local_address).with_context(|| format!("cannot listen on {local_address}"))
    };
    let bind_clients = |address: &str| {
        let proxied = (!config.trusted_proxies.is_empty()).then(|| bind(address, PROXY_PORT_OFFSET)).transpose()?;
        anyhow::Ok(ClientListener {
            direct: TcpListener::from_std(bind(address, 0)?)?,
            proxied: proxied.map(TcpListener::from_std).transpose()?,
            trusted_proxies: config.trusted_proxies.clone(),
        })
    };
    let executor = Executor::start(worker_count.try_into()?, || set_time_slice(EXECUTOR_TIME_SLICE))?;
    let device_listener = {
        let _reactor = executor.enter();
        bind_clients(&config.node.device_address)?
    };
    let http_listener = bind_clients(&config.node.http_address)?;
    let is_first_start = std::env::var_os(FIRST_START_VARIABLE).is_some();
    let bootstrap_delay_ms = if is_first_start { 0 } else { config.consensus.get_max_reconnect_delay_ms() };
    let awaits_bootstrap = !crate::bootstrap::get_marker_path(&config.data_directory).exists();
    let consensus_config = homestate_consensus::Config {
        node: config.node.id,
        wal_directory,
        listener: bind(&config.node.peer_address, 0)?,
        peer_address: Some(config.node.peer_address.clone()),
        credentials: credentials.clone(),
        generation: secrets.generation,
        initial_map: build_initial_map(&config)?,
        options: homestate_consensus::Options { bootstrap_delay_ms, awaits_bootstrap, ..config.consensus.clone() },
        clock: test_controls.clone().map_or(Arc::new(SystemClock), |controls| controls as Arc<dyn Clock>),
        faults: test_controls.as_ref().map(|controls| controls.get_faults()).unwrap_or_default(),
        executor: executor.clone(),
    };
    let (disk_reserve, is_stopping) = (Arc::<DiskReserve>::default(), Arc::<AtomicBool>::default());
    let state_machine = Arc::new(StorageStateMachine {
        storage: storage.clone(),
        backlog_bytes,
        disk_reserve: disk_reserve.clone(),
        is_stopping: is_stopping.clone(),
        expired_indexes: Arc::default(),
    });

    let expired_indexes = state_machine.expired_indexes.clone();
    let proxy_connector = Connector::for_node(&credentials, Protocol::Proxy)?;
    let clock = consensus_config.clock.clone();
    let consensus = Consensus::start(consensus_config, state_machine)?;
    let settings = settings::Settings::new(consensus.clone(), clock, settings_digest);
    let trust = Arc::new(Trust::new(secrets, consensus.clone(), settings.clone())?);
    let node = Arc::new(Node {
        executor: executor.clone(),
        runtime: tokio::runtime::Handle::current(),
        health: health::Health::new(&config, consensus.clone(), trust.clone(), is_stopping),
        public_addresses: PublicAddresses::new(config.public_addresses.clone(), consensus.clone()),
        trust,
        settings,
        consensus,
        // Two permits for each worker keep it busy while some steps wait for the disk.
        admission: Admission::new(config.admission.clone(), 2 * worker_count),
        spool: crate::spool::Spool::new(config.data_directory.clone(), config.admission.max_spool_bytes),
        rate_limiter: crate::rate_limit::RateLimiter::new(config.admission.max_household_requests_per_second),
        connections: ConnectionTable::new(config.admission.max_connection_count),
        http_forwarder: HttpForwarder::new(proxy_connector.clone()),
        households: Default::default(),
        archive: Default::default(),
        feed: Default::default(),
        file_checks: Default::default(),
        backup_tasks: Default::default(),
        change_tags: Default::default(),
        nonces: Default::default(),
        digest_permits: tokio::sync::Semaphore::new(worker_count),
        forwarded_routes: Default::default(),
        metrics: Metrics::new(),
        outbox,
        config,
        disk_reserve,
        storage,
        session_forwarder: SessionForwarder::new(executor.clone(), proxy_connector, worker_count),
        test_controls,
        supervisor: Default::default(),
    });
    let (disk_monitor, storage) = (start_disk_monitor(&node)?, node.storage.clone());
    node.supervisor.supervise_threads(move || disk_monitor.is_finished() || storage.has_panicked());
    node.supervisor.spawn_task(crate::bootstrap::consume_marker(node.clone()));
    node.supervisor.spawn_task(release_lost_shards(node.clone()));
    node.supervisor.spawn_task(outbox::sweep_shards(node.clone()));
    node.supervisor.spawn_task(crate::archive::supervise_archive(node.clone()));
    node.supervisor.spawn_task(crate::archive::report_reachability(node.clone()));
    node.supervisor.spawn_task(crate::events::follow_progress(node.clone()));
    node.supervisor.spawn_task(crate::erasure::clear_shards(node.clone(), expired_indexes));
    node.supervisor.spawn_task(crate::erasure::reclaim_space(node.clone()));
    node.supervisor.spawn_task(crate::admin::replicate_external_ids(node.clone()));
    node.supervisor.spawn_task(crate::admin::run_backup_schedule(node.clone()));
    node.supervisor.spawn_task(settings::push_directives(node.clone()));
    node.supervisor.spawn_task(announcements::refresh_settings_digest(node.clone()));
    node.supervisor.spawn_task(announcements::report_settings(node.clone()));
    node.supervisor.spawn_task(announcements::announce_addresses(node.clone()));
    node.supervisor.spawn_task(crate::public_addresses::push_address_lists(node.clone()));
    node.supervisor.spawn_task(announcements::revoke_removed_nodes(node.clone()));
    node.supervisor.spawn_task(health::log_stalled_shards(node.clone()));
    node.supervisor.spawn_task(trust::end_outdated_sessions(node.clone()));
    let mut listeners = JoinSet::new();
    listeners.spawn(
        node.executor.spawn(node.supervisor.supervise_task(listener::serve_devices(node.clone(), device_listener))),
    );
    let tls = node.config.http_tls.then(|| homestate_net::build_https_config(&credentials)).transpose()?;
    listeners.spawn(node.supervisor.supervise_task(http::serve_clients(
        node.clone(),
        http_listener,
        tls.map(Into::into),
    )));
    Ok((node, listeners))
}

/// Restarts a shard's sessions as soon as the node stops leading it.
async fn release_lost_shards(node: Arc<Node>) {
    let mut led_shards = node.consensus.watch_led_shards();
    while led_shards.changed().await.is_ok() {
        node.households.retain_shards(&led_shards);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_listens_on_ipv6_unless_its_host_has_an_ipv4_address() {
        let has_ipv6 = UdpSocket::bind("[::]:0").is_ok();
        let selects_ipv6 = |configured_ip: &str, host_ips: &[&str]| {
            let list_host_ips = || host_ips.iter().flat_map(|host| resolve_host(host)).collect();
            select_listen_ip(configured_ip.parse().unwrap(), list_host_ips).is_ipv6()
        };
        assert_eq!([selects_ipv6("0.0.0.0", &["fd00::1"]), selects_ipv6("0.0.0.0", &[])], [has_ipv6; 2]);
        assert!(!selects_ipv6("0.0.0.0", &["fd00::1", "10.0.0.1"]) && !selects_ipv6("127.0.0.1", &["fd00::1"]));
    }
}

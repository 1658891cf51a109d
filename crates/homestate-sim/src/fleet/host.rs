//! The commands that spread a run over several machines. They share only a start time and files.

use anyhow::{Context, Result, bail};
use homestate_server::{
    config::{Config, NodeAddresses, PORTS_PER_NODE},
    launcher::{ClusterDirectory, ClusterOptions},
};
use tokio::signal::unix::{SignalKind, signal};

use super::{
    arguments::{HostArguments, ProvisionArguments},
    os,
    schedule::{COLD_START_LEAD_S, Timeline},
    servers::{ServerOptions, Servers},
};

/// Creates a cluster directory, with test controls, for servers on the given hosts.
pub fn provision_cluster(arguments: &ProvisionArguments) -> Result<()> {
    let build_node = |(index, entry): (usize, &String)| {
        let default_zone = format!("zone-{}", index % 3 + 1);
        let (host, zone) = entry.split_once('=').unwrap_or((entry, &default_zone));
        let end_port = usize::from(arguments.base_port) + (index + 1) * usize::from(PORTS_PER_NODE);
        let end_port = u16::try_from(end_port).with_context(|| format!("server {index} needs ports above 65535"))?;
        Ok(NodeAddresses::from_base_port((index + 1).try_into()?, zone.to_owned(), host, end_port - PORTS_PER_NODE))
    };
    let nodes = arguments.hosts.iter().enumerate().map(build_node).collect::<Result<_>>()?;
    let options = ClusterOptions {
        enable_test_controls: true,
        replication_factor: arguments.replication_factor,
        ..ClusterOptions::for_hosts(nodes)
    };
    ClusterDirectory::create(&arguments.cluster, options).map(drop)
}

/// Runs one server through every phase, by the clock, and saves its measurements. SIGTERM ends the
/// wait for the workers' verification.
pub async fn run_host(arguments: &HostArguments) -> Result<()> {
    let workload = arguments.common.load_workload()?;
    let timeline = Timeline::start_at(arguments.start_at);
    let (cluster, sizes) = (ClusterDirectory::open(&arguments.cluster)?, &workload.servers);
    let node = cluster.get_nodes().get(arguments.server_index);
    let config_path = cluster
        .get_config_path(node.with_context(|| format!("the cluster has no server {}", arguments.server_index))?.id);
    let (admission, worker_thread_count) = (sizes.admission.clone(), Some(sizes.cores_each));
    Config { admission, worker_thread_count, ..Config::load(&config_path)? }.save(&config_path)?;
    let core_count = sizes.shared_core_count.unwrap_or(sizes.cores_each);
    let options = ServerOptions {
        program: &arguments.servers.find_program()?,
        output_directory: &arguments.common.output_directory,
        machine: &arguments.common.machine,
        placements: vec![(arguments.server_index, os::list_allowed_cores()?.into_iter().take(core_count).collect())],
        cgroup_parent: arguments.servers.cgroup_parent.as_deref(),
        environment: Vec::new(),
    };
    let servers = Servers::start(&workload, cluster, options, timeline.get_time_s())?;
    let run = &workload.run;
    let drain_end_s = run.measured_duration_s + run.drain_timeout_s;
    let mut terminate = signal(SignalKind::terminate())?;
    let measurement = async {
        timeline.sleep_until(-COLD_START_LEAD_S).await;
        servers.prepare_measurement().await?;
        let restart_s = timeline.get_time_s() + COLD_START_LEAD_S;
        servers.result.lock().phase_durations_s.push(("2_cold_start".to_owned(), restart_s));
        let drained = async {
            timeline.sleep_until(drain_end_s).await;
            Ok(())
        };
        servers.measure(timeline, drained).await
    };
    let phases = async {
        tokio::select! {
            outcome = measurement => outcome?,
            _ = terminate.recv() => bail!("interrupted by SIGTERM"),
        }
        tokio::select! {
            () = timeline.sleep_until(drain_end_s + run.verify_timeout_s) => {}
            _ = terminate.recv() => {}
        }
        servers.record_final_storage().await
    };
    let outcome = tokio::select! {
        outcome = phases => outcome,
        outcome = servers.supervise() => outcome,
    };
    let mut result = servers.kill().await?;
    result.errors.extend(outcome.err().map(|error| format!("server {}: {error:#}", arguments.server_index)));
    result.save(&arguments.common.output_directory, &format!("server-{}", arguments.server_index))
}

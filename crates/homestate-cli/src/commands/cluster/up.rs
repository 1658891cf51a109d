//! `homestate cluster up`: one process per node on loopback.

use std::{
    fs::{self, File},
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use homestate_server::{
    admin::AdminClient,
    launcher::{ClusterDirectory, ClusterOptions, LocalCluster},
};
use tokio::signal::unix::{SignalKind, signal};

use crate::{logging::print_line, output::Output, signals::listen_for_stop_signal};

const DEFAULT_NODE_COUNT: u16 = 3;
const SUSPENSION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MIN_SUSPENSION: Duration = Duration::from_secs(600);
const MAX_DOWNTIME_MS: i64 = 35 * 86_400_000;

#[derive(clap::Args)]
pub struct Args {
    /// Holds the configuration, credentials, data and logs. An existing cluster is resumed
    #[arg(long)]
    dir: PathBuf,
    /// The node count of a new cluster [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: Option<u16>,
    /// The first port of a new cluster. Each node takes 10 [default: free ports]
    #[arg(long)]
    base_port: Option<u16>,
    /// The shard count of a new cluster [default: 8 per node]
    #[arg(long)]
    shards: Option<u32>,
    /// The replicas of each shard of a new cluster [default: 3, or the node count if that is lower]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=7))]
    replication_factor: Option<u8>,
    /// Allow fault injection through the admin API of a new cluster
    #[arg(long)]
    test_controls: bool,
}

pub async fn run_cluster(args: Args) -> Result<Output> {
    let stop_signal = listen_for_stop_signal()?;
    let mut child_exit = signal(SignalKind::child())?;
    let _lock = lock_directory(&args)?;
    let process_list_path = args.dir.join("cluster.json");
    let _ = fs::remove_file(&process_list_path);

    let mut cluster = LocalCluster::spawn(open_or_create_directory(&args)?, &std::env::current_exe()?)?;
    let supervise = async {
        cluster.wait_until_healthy().await?;
        let client = cluster.build_admin_client()?;
        confirm_downtime(&client).await;
        let processes = cluster.list_processes();
        processes.save(&process_list_path)?;
        for node in &processes.nodes {
            print_line(format_args!(
                "node {}: devices {}, HTTP {}, pid {}",
                node.id, node.address, node.http_address, node.pid
            ));
        }
        print_line(format_args!("The cluster in {} is ready. Stop it with Ctrl-C.", args.dir.display()));
        loop {
            let wait_start = SystemTime::now();
            let _ = tokio::time::timeout(SUSPENSION_CHECK_INTERVAL, child_exit.recv()).await;
            cluster
                .reap_exited()?
                .iter()
                .for_each(|(node, status)| print_line(format_args!("node {node} exited ({status})")));
            if wait_start.elapsed().is_ok_and(|elapsed| elapsed > MIN_SUSPENSION) {
                // The nodes first elect their leaders again.
                tokio::time::sleep(SUSPENSION_CHECK_INTERVAL).await;
                confirm_downtime(&client).await;
            }
        }
    };
    let result: Result<()> = tokio::select! {
        result = supervise => result,
        _ = stop_signal => Ok(()),
    };
    let _ = fs::remove_file(&process_list_path);
    cluster.shut_down().await?;
    result.map(|()| Output::new(&serde_json::json!({ "stopped": true }), ""))
}

/// The nodes share the operator's clock, so a stop or a suspension of this machine needs no `cluster confirm-clock`.
async fn confirm_downtime(client: &AdminClient) {
    let Ok(status) = client.get_cluster_status().await else { return };
    let step_ms = status.nodes.iter().filter_map(|node| node.clock_error_ms).max();
    if step_ms.is_some_and(|step_ms| (1..=MAX_DOWNTIME_MS).contains(&step_ms))
        && let Err(error) = super::maintenance::confirm_clock(client).await
    {
        print_line(format_args!("cannot confirm the clock: {error:#}"));
    }
}

fn lock_directory(args: &Args) -> Result<File> {
    let directory = args.dir.display();
    let lock = fs::create_dir_all(&args.dir).and_then(|()| File::create(args.dir.join("cluster.lock")));
    let lock = lock.with_context(|| format!("cannot write to {directory}"))?;
    ensure!(lock.try_lock().is_ok(), "another `cluster up` is running in {directory}");
    Ok(lock)
}

fn open_or_create_directory(args: &Args) -> Result<ClusterDirectory> {
    if ClusterDirectory::exists(&args.dir) {
        let directory = ClusterDirectory::open(&args.dir)?;
        let factor = directory.get_replication_factor();
        ensure!(
            args.replication_factor.is_none_or(|expected| expected == factor),
            "the existing cluster has the replication factor {factor}, which cannot be changed"
        );
        if args.nodes.is_some_and(|count| usize::from(count) != directory.get_nodes().len()) {
            print_line(format_args!(
                "resuming the existing {} nodes; `cluster add-node` adds one",
                directory.get_nodes().len()
            ));
        }
        return Ok(directory);
    }
    let options = ClusterOptions::for_loopback(args.nodes.unwrap_or(DEFAULT_NODE_COUNT).into(), args.base_port)?;
    let options = ClusterOptions {
        shard_count: args.shards,
        replication_factor: args.replication_factor,
        enable_test_controls: args.test_controls,
        ..options
    };
    ClusterDirectory::create(&args.dir, options)
}

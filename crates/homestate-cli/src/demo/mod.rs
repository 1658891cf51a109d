//! `homestate demo`: Gisela's story and a small reconnect storm, on a real three-node cluster.
//!
//! Every line that it prints is derived from a command's result, and it fails if a result is not
//! the one that the promises require.

mod runner;
mod storm;
mod story;

use std::env;

use anyhow::{Context, Result, bail};
use homestate_server::launcher::{ClusterDirectory, ClusterOptions, LocalCluster};
use serde_json::json;

use self::runner::Runner;
use crate::{output::Output, signals::listen_for_stop_signal};

pub async fn run_demo(is_json: bool) -> Result<Output> {
    let shutdown_signal = listen_for_stop_signal()?;
    let directory = tempfile::Builder::new().prefix("homestate-demo-").tempdir()?;
    let runner = Runner { program: env::current_exe()?, directory: directory.path().to_owned(), is_quiet: is_json };
    tokio::select! {
        result = run_scenarios(&runner) => result,
        _ = shutdown_signal => bail!("the demo was interrupted"),
    }
}

async fn run_scenarios(runner: &Runner) -> Result<Output> {
    runner.print_heading("Starting a cluster");
    let directory =
        ClusterDirectory::create(&runner.directory.join("cluster"), ClusterOptions::for_loopback(3, None)?)?;
    let mut cluster = LocalCluster::start(directory, &runner.program).await?;
    for node in cluster.list_processes().nodes {
        runner.print_step("cloud", &format!("node {} is process {} on {}", node.id, node.pid, node.address));
    }
    let story = story::run_story(runner, &mut cluster).await.context("Gisela's story failed")?;
    let storm = storm::run_storm(runner, &cluster).await.context("the storm failed")?;
    cluster.shut_down().await?;
    Ok(Output::new(&json!({ "story": story, "storm": storm }), "\nDone. The cluster and its files are removed."))
}

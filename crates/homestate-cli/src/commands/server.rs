//! `homestate server`: one cloud node.

use std::path::PathBuf;

use anyhow::{Context, Result};
use homestate_server::{
    JoinOptions,
    config::{Config, TrustedProxy},
    credentials::NodeSecrets,
    load_join_secret,
};

use crate::output::Output;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true).args(["config", "join_secret_file"]))]
pub struct Args {
    /// The node's configuration file, which `cluster init` writes
    #[arg(long, env = "HOMESTATE_CONFIG", conflicts_with_all = ["data_dir", "zone", "settings"])]
    config: Option<PathBuf>,
    /// In place of --config: a file with the output of `cluster show-join-secret`
    #[arg(long, env = "HOMESTATE_JOIN_SECRET_FILE", value_name = "FILE", requires = "data_dir")]
    join_secret_file: Option<PathBuf>,
    /// With a join secret: the node's data directory
    #[arg(long, env = "HOMESTATE_DATA_DIR", value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// With a join secret: the zone in which the node runs. Empty or absent: the one in the secret
    #[arg(long, env = "HOMESTATE_ZONE", value_name = "[REGION/]ZONE")]
    zone: Option<String>,
    /// With a join secret: a TOML file with fields of node.toml, which replace those in the secret
    #[arg(long, env = "HOMESTATE_SETTINGS", value_name = "FILE")]
    settings: Option<PathBuf>,
    /// A load balancer's IP address or network, from which the node accepts the PROXY protocol, 3 above its device
    /// port and its HTTP port. Repeat it for several
    #[arg(long = "trusted-proxy", value_name = "NETWORK")]
    trusted_proxies: Vec<TrustedProxy>,
    /// Validate the configuration and print it with every default, without starting the node
    #[arg(long)]
    check: bool,
}

pub fn run_command(args: Args) -> Result<Output> {
    let (mut config, secrets) = match args.join_secret_file.zip(args.data_dir) {
        Some((secret_file, data_directory)) => {
            let (zone, settings_file) = (args.zone.filter(|zone| !zone.is_empty()), args.settings);
            let (config, secrets) =
                load_join_secret(&JoinOptions { secret_file, data_directory, zone, settings_file })?;
            (config, Some(secrets))
        }
        None => (Config::load(&args.config.context("--config is required")?)?, None),
    };
    config.trusted_proxies.extend(args.trusted_proxies);
    if args.check {
        homestate_server::check_config(&config)?;
        return Ok(Output::new(&config, config.to_toml()?));
    }
    let secrets = secrets.map_or_else(|| NodeSecrets::load_configured(&config), Ok)?;
    // The Raft log, the household files and a backup directory hold every household's data unencrypted.
    // SAFETY: `umask` has no memory effects.
    unsafe { libc::umask(0o077) };
    // Log rotation sends SIGHUP, and a node has no file to open again.
    // SAFETY: `signal` has no memory effects.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
    homestate_server::COUNT_DROPPED_LOG_LINES.get_or_init(|| crate::logging::count_dropped_lines);
    homestate_server::run_server(config, secrets)?;
    Ok(Output::default())
}

//! `homestate server`: one cloud node.

use std::path::PathBuf;

use anyhow::Result;
use homestate_server::config::Config;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file, which `cluster init` writes
    #[arg(long, env = "HOMESTATE_CONFIG")]
    config: PathBuf,
    /// Validate the file and print it with every default, without starting the node
    #[arg(long)]
    check: bool,
}

pub fn run_command(args: Args) -> Result<Output> {
    let config = Config::load(&args.config)?;
    if args.check {
        homestate_server::check_config(&config)?;
        return Ok(Output::new(&config, config.to_toml()?));
    }
    // The Raft log, the household files and a backup directory hold every household's data unencrypted.
    // SAFETY: `umask` has no memory effects.
    unsafe { libc::umask(0o077) };
    // Log rotation sends SIGHUP, and a node has no file to open again.
    // SAFETY: `signal` has no memory effects.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
    homestate_server::COUNT_DROPPED_LOG_LINES.get_or_init(|| crate::logging::count_dropped_lines);
    homestate_server::run_server(config)?;
    Ok(Output::default())
}

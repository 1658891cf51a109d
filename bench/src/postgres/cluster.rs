//! A PostgreSQL primary with two streaming standbys, on loopback, in a temporary directory.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::chown;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use homestate_sim::fleet::os;
use tokio::process::{Child, Command};
use tokio_postgres::{Client, NoTls};

use crate::gate::Servers;
use crate::{Environment, SERVER_COUNT};

/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY: u32 = 65_534;
const STATE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Cluster<'a> {
    environment: &'a Environment,
    binary_directory: PathBuf,
    password: String,
    /// The port and the postmaster of each running server. The first is the primary.
    servers: Vec<(u16, Child)>,
    /// One connection to each server, once the standbys run.
    monitors: Vec<Client>,
    directory: tempfile::TempDir,
}

fn is_root() -> bool {
    // SAFETY: geteuid has no preconditions.
    unsafe { libc::geteuid() == 0 }
}

fn create_command(program: &Path, directory: &Path) -> Command {
    let mut command = Command::new(program);
    command.current_dir(directory).stdin(Stdio::null());
    if is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    command
}

async fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().await.with_context(|| format!("cannot start {:?}", command.as_std()))?;
    ensure!(output.status.success(), "{:?} failed: {}", command.as_std(), String::from_utf8_lossy(&output.stderr));
    Ok(())
}

impl<'a> Cluster<'a> {
    /// Starts the primary alone, with the schema.
    pub async fn start_primary(environment: &'a Environment) -> Result<Self> {
        let binary_directory = environment.arguments.postgres_bin.as_ref().context(
            "PostgreSQL was not found: install micromamba or Debian's postgresql package, or pass --postgres-bin",
        )?;
        let mut cluster = Self {
            environment,
            binary_directory: std::path::absolute(binary_directory)?,
            password: format!("{:032x}", rand::random::<u128>()),
            servers: Vec::new(),
            monitors: Vec::new(),
            directory: environment.create_data_directory()?,
        };
        let root = cluster.directory.path();
        fs::set_permissions(root, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        if is_root() {
            chown(root, Some(NOBODY), Some(NOBODY))?;
        }
        fs::write(root.join("password"), &cluster.password)?;
        let options = ["--pgdata=0", "--username=bench", "--pwfile=password", "--auth=scram-sha-256", "--no-locale"];
        run_command(create_command(&cluster.binary_directory.join("initdb"), root).args(options)).await?;
        cluster.append_configuration(0, include_str!("postgresql.conf"))?;
        cluster.start_server(&environment.cores.all).await?;
        cluster.connect(0).await?.batch_execute(include_str!("schema.sql")).await?;
        Ok(cluster)
    }

    /// Stops the primary, copies it to two standbys, and starts all three with a cold cache.
    pub async fn restart_with_standbys(&mut self) -> Result<()> {
        self.connect(0).await?.batch_execute("VACUUM (FREEZE, ANALYZE)").await?;
        let (_, mut primary) = self.servers.remove(0);
        os::send_signal(primary.id().context("the primary has exited")?, libc::SIGINT)?;
        ensure!(primary.wait().await?.success(), "the primary did not shut down cleanly");
        let root = self.directory.path().to_owned();
        for standby in 1..SERVER_COUNT {
            run_command(create_command(Path::new("cp"), &root).args(["-a", "0", &standby.to_string()])).await?;
            File::create(root.join(format!("{standby}/standby.signal")))?;
        }
        os::evict_directory(&root)?;
        self.append_configuration(0, "synchronous_standby_names = 'ANY 1 (*)'\n")?;
        for (server, cores) in self.environment.cores.servers.iter().enumerate() {
            if server > 0 {
                self.append_configuration(server, &format!("primary_conninfo = '{}'\n", self.format_connection(0)))?;
            }
            self.start_server(cores).await?;
            self.monitors.push(self.connect(server).await?);
        }
        self.wait_for_replay().await
    }

    fn append_configuration(&self, server: usize, settings: &str) -> Result<()> {
        let path = self.directory.path().join(format!("{server}/postgresql.conf"));
        Ok(OpenOptions::new().append(true).open(path)?.write_all(settings.as_bytes())?)
    }

    async fn start_server(&mut self, cores: &[usize]) -> Result<()> {
        let server = self.servers.len();
        let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let log_path = self.directory.path().join(format!("{server}.log"));
        let mut command = create_command(&self.binary_directory.join("postgres"), self.directory.path());
        let connection_limit = self.environment.arguments.client_count + 64;
        command.args(["-D", &server.to_string(), "-p", &port.to_string(), "-N", &connection_limit.to_string()]);
        command.stdout(Stdio::null()).stderr(File::create(&log_path)?);
        os::confine_child(&mut command, cores, None)?;
        self.servers.push((port, command.spawn()?));
        let start = Instant::now();
        while let Err(error) = self.connect(server).await {
            let is_running = self.servers[server].1.try_wait()?.is_none();
            ensure!(is_running && start.elapsed() < STATE_TIMEOUT, "{error:#}\n{}", fs::read_to_string(&log_path)?);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn format_connection(&self, server: usize) -> String {
        format!("host=127.0.0.1 port={} user=bench password={} dbname=postgres", self.servers[server].0, self.password)
    }

    pub async fn connect(&self, server: usize) -> Result<Client> {
        let (client, connection) = tokio_postgres::connect(&self.format_connection(server), NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// Returns a connection to each server.
    pub fn get_monitors(&self) -> &[Client] {
        &self.monitors
    }

    async fn wait_for_replay(&self) -> Result<()> {
        let position: String = self.monitors[0].query_one("SELECT pg_current_wal_flush_lsn()::text", &[]).await?.get(0);
        let query =
            "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn >= $1::text::pg_lsn";
        let start = Instant::now();
        while self.monitors[0].query_one(query, &[&position]).await?.get::<_, i64>(0) < SERVER_COUNT as i64 - 1 {
            ensure!(
                start.elapsed() < STATE_TIMEOUT,
                "the standbys did not replay up to {position} within {STATE_TIMEOUT:?}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Sums the CPU time of the postmasters, their children and their exited children.
    fn read_cpu_s(&self) -> Result<f64> {
        let postmasters: Vec<_> = self.servers.iter().filter_map(|(_, child)| child.id()).collect();
        // SAFETY: sysconf has no preconditions.
        let ticks_per_s = unsafe { libc::sysconf(libc::_SC_CLK_TCK) } as f64;
        let mut cpu_s = 0.0;
        for entry in fs::read_dir("/proc")?.flatten() {
            let Ok(pid) = entry.file_name().to_string_lossy().parse::<u32>() else { continue };
            let Ok(status) = fs::read_to_string(entry.path().join("stat")) else { continue };
            // After the command name, field 1 is the parent, and 13 and 14 are the exited children's times.
            let fields: Vec<_> = status.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
            if postmasters.contains(&pid) || postmasters.contains(&fields[1].parse()?) {
                cpu_s += os::read_cpu_time_s(pid).unwrap_or(0.0);
                cpu_s += (fields[13].parse::<f64>()? + fields[14].parse::<f64>()?) / ticks_per_s;
            }
        }
        Ok(cpu_s)
    }

    /// Returns the CPU time once the standbys have applied everything, before any checkpoint.
    pub async fn read_replayed_cpu_s(&self) -> Result<f64> {
        self.wait_for_replay().await?;
        self.read_cpu_s()
    }
}

impl Servers for Cluster<'_> {
    async fn read_settled_cpu_s(&self) -> Result<f64> {
        for monitor in &self.monitors {
            monitor.batch_execute("CHECKPOINT").await?;
            self.wait_for_replay().await?;
        }
        self.read_cpu_s()
    }
}

impl Drop for Cluster<'_> {
    /// SIGQUIT makes a postmaster stop its children and release its shared memory.
    fn drop(&mut self) {
        for (_, child) in &mut self.servers {
            if child.id().is_some_and(|pid| os::send_signal(pid, libc::SIGQUIT).is_ok()) {
                while let Ok(None) = child.try_wait() {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        }
    }
}

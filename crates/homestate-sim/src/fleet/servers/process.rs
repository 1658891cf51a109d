//! One server process: its confinement, its restarts and its CPU time across them.

use std::{
    fs,
    path::PathBuf,
    process::{ExitStatus, Stdio},
};

use anyhow::{Context, Result, ensure};
use homestate_powerloss::{build_preload_list, is_library_loaded};
use parking_lot::Mutex;
use tokio::process::{Child, Command};

use crate::fleet::os::{self, MemoryCgroup};

pub struct ProcessOptions {
    pub arguments: Vec<String>,
    pub log_path: PathBuf,
    pub cores: Vec<usize>,
    pub cgroup: Option<MemoryCgroup>,
    /// The `LD_PRELOAD` library that lets a power loss discard unsynced writes.
    pub preload_library: Option<PathBuf>,
    /// Replaces the runner's own `AWS_*` variables.
    pub environment: Vec<(&'static str, String)>,
}

pub struct ServerProcess {
    state: Mutex<State>,
    options: ProcessOptions,
}

#[derive(Default)]
struct State {
    child: Option<Child>,
    /// Of the processes that have ended.
    earlier_cpu_s: f64,
    /// Of `child`, when it was last read.
    current_cpu_s: f64,
    peak_resident_bytes: u64,
}

impl State {
    fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().and_then(Child::id)
    }

    fn update_usage(&mut self) {
        let Some(pid) = self.get_pid() else { return };
        self.current_cpu_s = os::read_cpu_time_s(pid).unwrap_or(self.current_cpu_s);
        self.peak_resident_bytes = self.peak_resident_bytes.max(os::read_peak_resident_bytes(pid).unwrap_or(0));
    }

    fn take_child(&mut self) -> Option<Child> {
        self.earlier_cpu_s += std::mem::take(&mut self.current_cpu_s);
        self.child.take()
    }
}

impl ServerProcess {
    pub fn new(options: ProcessOptions) -> Self {
        Self { state: Mutex::default(), options }
    }

    /// Does nothing if the process is running. Call it on the main thread: the process receives
    /// SIGKILL when the thread that started it ends.
    pub fn start(&self) -> Result<()> {
        let (mut state, options) = (self.state.lock(), &self.options);
        if state.child.is_some() {
            return Ok(());
        }
        let log = fs::OpenOptions::new().create(true).append(true).open(&options.log_path)?;
        let mut command = Command::new(&options.arguments[0]);
        command.args(&options.arguments[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.envs(options.preload_library.iter().map(|path| ("LD_PRELOAD", build_preload_list(path))));
        let inherited_names = std::env::vars_os().map(|(name, _)| name);
        inherited_names
            .filter(|name| name.as_encoded_bytes().starts_with(b"AWS_"))
            .for_each(|name| _ = command.env_remove(name));
        command.envs(options.environment.iter().cloned());
        os::confine_child(&mut command, &options.cores, options.cgroup.as_ref())?;
        state.child = Some(command.spawn().with_context(|| format!("cannot start {}", options.arguments[0]))?);
        Ok(())
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.state.lock().get_pid()
    }

    pub fn has_memory_limit(&self) -> bool {
        self.options.cgroup.is_some()
    }

    /// Call it once the process answers requests.
    pub fn check_preload_library(&self) -> Result<()> {
        let Some((pid, path)) = self.state.lock().get_pid().zip(self.options.preload_library.as_ref()) else {
            return Ok(());
        };
        ensure!(
            is_library_loaded(pid)?,
            "a server cannot preload {}, so a power loss would discard nothing",
            path.display()
        );
        Ok(())
    }

    /// Sends `signal` and waits until the process has exited.
    pub async fn stop(&self, signal: libc::c_int) -> Result<()> {
        self.state.lock().update_usage();
        self.send_signal(signal)?;
        let child = self.state.lock().take_child();
        if let Some(mut child) = child {
            child.wait().await?;
        }
        Ok(())
    }

    pub fn send_signal(&self, signal: libc::c_int) -> Result<()> {
        Ok(self.state.lock().get_pid().map_or(Ok(()), |pid| os::send_signal(pid, signal))?)
    }

    /// Returns the status of an exit that `stop` did not cause.
    pub fn poll_unscheduled_exit(&self) -> Option<ExitStatus> {
        let mut state = self.state.lock();
        state.update_usage();
        let status = state.child.as_mut()?.try_wait().ok()??;
        state.take_child();
        Some(status)
    }

    pub fn read_cpu_time_s(&self) -> f64 {
        let mut state = self.state.lock();
        state.update_usage();
        state.earlier_cpu_s + state.current_cpu_s
    }

    /// Returns the peak since the previous call.
    pub fn take_peak_resident_bytes(&self) -> u64 {
        std::mem::take(&mut self.state.lock().peak_resident_bytes)
    }

    pub fn read_last_log_lines(&self) -> String {
        let log = fs::read_to_string(&self.options.log_path).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join(" | ")
    }
}

//! A three-node cluster, one household, and devices that run real commands.

use std::{
    fs,
    io::Write,
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use homestate_server::launcher::{ClusterDirectory, ClusterOptions, LocalCluster};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_homestate");
/// Only ends a test that would otherwise hang.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// Appends each action that it gets to `effects.jsonl` in the test directory.
pub const RECORDING_HANDLER: &str = "cat >> effects.jsonl";

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[derive(Debug)]
pub struct CommandResult {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl CommandResult {
    #[track_caller]
    pub fn expect_json(&self, exit_code: i32) -> Value {
        assert_eq!(self.exit_code, Some(exit_code), "{self:?}");
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:?}"))
    }

    #[track_caller]
    pub fn expect_error(&self, cause: &str) {
        assert!(self.exit_code == Some(1) && self.stderr.contains(cause), "expected error {cause:?}: {self:?}");
    }
}

pub fn run_process(mut command: Command, input: &[u8]) -> CommandResult {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // A command that fails early does not read its input.
    let _ = child.stdin.take().unwrap().write_all(input);
    let output = child.wait_with_output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    CommandResult { exit_code: output.status.code(), stdout, stderr }
}

/// Kills its process when dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns the path of a script that runs [`PROGRAM`] as the argument of `command`.
pub fn write_node_wrapper(directory: &ClusterDirectory, command: &str) -> PathBuf {
    let (script, path) =
        (format!("#!/bin/sh\nexec {command} {PROGRAM} \"$@\"\n"), directory.get_path().join("run-node"));
    // A subprocess writes it. Another test's fork would inherit a descriptor of this process, and cause `ETXTBSY`.
    let arguments = ["-ec", r#"printf %s "$0" > "$1"; chmod 700 "$1""#, &script];
    assert!(Command::new("sh").args(arguments).arg(&path).status().unwrap().success());
    path
}

pub struct Fixture {
    pub cluster: LocalCluster,
    pub household: String,
    pub runtime: Runtime,
    directory: TempDir,
}

impl Fixture {
    pub fn start() -> Self {
        let mut fixture = Self::start_with(ClusterOptions::for_loopback(3, None).unwrap(), |_| {});
        fixture.household = fixture.create_household();
        fixture
    }

    /// Starts a cluster without creating a household. `prepare` may change its files first.
    pub fn start_with(options: ClusterOptions, prepare: impl FnOnce(&ClusterDirectory)) -> Self {
        Self::start_program(options, |directory| {
            prepare(directory);
            PROGRAM.into()
        })
    }

    /// As [`Self::start_with`]. `prepare` returns the program that runs a node.
    pub fn start_program(mut options: ClusterOptions, prepare: impl FnOnce(&ClusterDirectory) -> PathBuf) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        options.worker_thread_count = Some(2);
        let cluster_directory = ClusterDirectory::create(&directory.path().join("cluster"), options).unwrap();
        let program = prepare(&cluster_directory);
        let cluster = runtime.block_on(LocalCluster::start(cluster_directory, &program)).unwrap();
        Self { cluster, household: String::new(), runtime, directory }
    }

    /// As [`Self::start_with`]. Each node first runs the shell commands from `build_mounts` in a mount namespace of its own.
    /// Returns `None` if user namespaces are unavailable.
    pub fn start_with_mounts(
        options: ClusterOptions,
        build_mounts: impl FnOnce(&ClusterDirectory) -> String,
    ) -> Option<Self> {
        let probe = Command::new("unshare").args(["-rm", "mount", "-t", "tmpfs", "none", "/tmp"]).output();
        if !probe.is_ok_and(|output| output.status.success()) {
            eprintln!("skipped: `unshare -rm` cannot mount a tmpfs");
            return None;
        }
        Some(Self::start_program(options, |directory| {
            write_node_wrapper(directory, &format!(r#"unshare -rm sh -ec '{}exec "$0" "$@"'"#, build_mounts(directory)))
        }))
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn create_household(&self) -> String {
        self.run_admin_command(&["household", "create", "--name", "test"])["household"].as_str().unwrap().to_owned()
    }

    pub fn create_invite(&self, household: &str, role: &str) -> String {
        let member = if role == "owner" { "gisela" } else { "jonas" };
        let arguments = ["household", "invite", "--household", household, "--member", member, "--role", role];
        self.run_admin_command(&arguments)["invite"].as_str().unwrap().to_owned()
    }

    pub fn run_admin_command(&self, arguments: &[&str]) -> Value {
        self.get_device("operator").call(&[arguments, &["--cluster", "cluster"]].concat())
    }

    /// Returns a handle to a store directory, which need not exist.
    pub fn get_device(&self, name: &str) -> Device {
        Device { root: self.directory.path().to_owned(), directory: self.get_path(name), id: String::new() }
    }

    pub fn join_household(&self, household: &str, name: &str, role: &str) -> Device {
        let device = self.get_device(name);
        let joined = device.call(&["join", "--name", name, &self.create_invite(household, role)]);
        Device { id: joined["device"].as_str().unwrap().to_owned(), ..device }
    }

    pub fn join_owners<const N: usize>(&self, names: [&str; N]) -> [Device; N] {
        let devices = names.map(|name| self.join_household(&self.household, name, "owner"));
        sync_devices(&devices.each_ref());
        devices
    }

    pub fn wait_until_healthy(&mut self) {
        self.runtime.block_on(self.cluster.wait_until_healthy()).unwrap();
    }

    /// Returns the request ids that [`RECORDING_HANDLER`] has received.
    pub fn read_effects(&self) -> Vec<String> {
        let text = fs::read_to_string(self.get_path("effects.jsonl")).unwrap_or_default();
        let parse_id = |line| serde_json::from_str::<Value>(line).unwrap()["request_id"].as_str().unwrap().to_owned();
        text.lines().map(parse_id).collect()
    }
}

/// Copies the files under `source`, except lock files.
pub fn copy_directory(source: &std::path::Path, destination: &std::path::Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let copy = destination.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &copy);
        } else if !entry.file_name().to_string_lossy().ends_with("lock") {
            fs::copy(entry.path(), copy).unwrap();
        }
    }
}

pub fn sync_devices(devices: &[&Device]) {
    for device in devices {
        device.call(&["sync"]);
    }
}

pub struct Device {
    root: PathBuf,
    pub directory: PathBuf,
    pub id: String,
}

impl Device {
    pub fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command
            .current_dir(&self.root)
            .env("HOMESTATE_DIR", &self.directory)
            .env("XDG_STATE_HOME", self.root.join("state"));
        command
    }

    pub fn run_with_input(&self, arguments: &[&str], input: impl AsRef<[u8]>) -> CommandResult {
        let mut command = self.build_command(PROGRAM);
        command.args(arguments).arg("--json");
        run_process(command, input.as_ref())
    }

    pub fn run(&self, arguments: &[&str]) -> CommandResult {
        self.run_with_input(arguments, "")
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn call(&self, arguments: &[&str]) -> Value {
        self.run(arguments).expect_json(0)
    }

    pub fn submit_action(&self, action: &Value, options: &[&str]) -> CommandResult {
        self.run_with_input(&[&["action", "submit", "-"], options].concat(), action.to_string())
    }

    /// Returns the sorted live values of `key`.
    pub fn get_values(&self, key: &str) -> Vec<String> {
        let item = self.call(&["get", key]);
        let versions = item["versions"].as_array().unwrap().iter();
        let mut values: Vec<String> =
            versions.map(|live| live["value"].as_str().unwrap_or("(deleted)").into()).collect();
        values.sort();
        values
    }

    /// `command` is `get` or `list`.
    pub fn read_token(&self, command: &str, name: &str) -> String {
        self.call(&[command, name])["token"].as_str().unwrap().to_owned()
    }

    /// Sets a weekly budget of 100,000 with no shares, and a policy with one kind of each class.
    pub fn set_up_contracts(&self) {
        let policy = json!({ "kinds": {
            "book_flight": { "consistency": "gated", "budget": "weekly", "required_reads": ["rule/"] },
            "buy_groceries": { "consistency": "escrow", "budget": "weekly" },
            "set_timer": { "consistency": "local" },
        }});
        self.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
        self.call(&["budget", "set", "weekly", "--limit=100000", "--currency=EUR", "--period=week", "--escrow=10000"]);
        self.call(&["budget", "split", "weekly", &format!("{}=0", self.id)]);
    }

    /// Builds a gated action with a device effect, on a current read of `rule/`.
    pub fn plan_booking(&self, request_id: &str) -> Value {
        let mut action = build_booking(request_id);
        action["reads"] = json!([self.read_token("list", "rule/")]);
        action
    }

    pub fn start_daemon(&self, options: &[&str]) -> Daemon {
        self.spawn_daemon(self.build_command(PROGRAM).arg("serve").args(options))
    }

    /// The process of `command` must become the daemon.
    pub fn spawn_daemon(&self, command: &mut Command) -> Daemon {
        let process = Process(command.stdout(Stdio::null()).spawn().unwrap());
        let mut endpoint = Value::Null;
        wait_until("the daemon is ready", || {
            let bytes = fs::read(self.directory.join("daemon.json")).unwrap_or_default();
            endpoint = serde_json::from_slice(&bytes).unwrap_or_default();
            endpoint["pid"] == process.0.id()
        });
        Daemon { process, endpoint }
    }
}

pub fn build_booking(request_id: &str) -> Value {
    json!({
        "request_id": request_id, "kind": "book_flight", "spend": { "budget": "weekly", "amount": 10_000 },
        "writes": [{ "key": format!("trip/{request_id}"), "value": "booked" }], "executor": "device",
    })
}

/// Is killed with SIGKILL when dropped.
pub struct Daemon {
    process: Process,
    endpoint: Value,
}

impl Daemon {
    pub fn get_pid(&self) -> u32 {
        self.process.0.id()
    }

    pub fn get_field(&self, name: &str) -> &str {
        self.endpoint[name].as_str().unwrap()
    }
}

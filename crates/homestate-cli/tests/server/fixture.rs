//! A cluster in a temporary directory, and a client that speaks the wire protocol directly.

use std::{
    path::Path,
    time::{Duration, Instant, SystemTime},
};

use homestate_core::{
    DeviceId, HouseholdId, Principal, Role,
    contract::{self, ActionStatus},
    item::PreparedWrite,
    limits::MAX_MESSAGE_BYTES,
    request::{Request, Response},
    wire::{CloseReason, Hello, Message},
};
use homestate_net::{Connector, Credentials, DeviceIdentity, Framed, Protocol, TlsStream, connect_tcp};
use homestate_server::{
    NodeId,
    admin::{AdminClient, CreateHousehold, HouseholdReport, Method},
    config::NodeAddresses,
    credentials::ClusterSecrets,
    launcher::{ClusterDirectory, ClusterOptions, LocalCluster},
};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_homestate");
/// Only ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Cluster {
    pub processes: LocalCluster,
    pub admin: AdminClient,
    _root: TempDir,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut options = ClusterOptions::for_loopback(3, None).unwrap();
        (options.shard_count, options.worker_thread_count, options.enable_test_controls) = (Some(6), Some(2), true);
        configure(&mut options);
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::create(&root.path().join("cluster"), options).unwrap();
        Self::start_in(directory, root).await
    }

    /// Starts an empty cluster with the nodes 4 to 6, as `cluster init --from` creates it.
    pub async fn start_successor(&self) -> Self {
        Self::start_successor_of(self.processes.get_directory()).await
    }

    pub async fn start_successor_of(predecessor: &ClusterDirectory) -> Self {
        let (root, nodes) = (tempfile::tempdir().unwrap(), ClusterOptions::for_loopback(3, None).unwrap().nodes);
        let options = ClusterOptions { nodes, ..predecessor.get_options().clone() };
        Self::start_in(predecessor.create_successor(&root.path().join("cluster"), options).unwrap(), root).await
    }

    async fn start_in(directory: ClusterDirectory, root: TempDir) -> Self {
        let processes = LocalCluster::start(directory, Path::new(PROGRAM)).await.unwrap();
        Self { admin: processes.build_admin_client().unwrap(), processes, _root: root }
    }

    pub fn get_path(&self) -> &Path {
        self.processes.get_directory().get_path()
    }

    pub fn get_node(&self, id: NodeId) -> &NodeAddresses {
        self.processes.get_directory().get_nodes().iter().find(|node| node.id == id).unwrap()
    }

    pub fn get_pid(&self, id: NodeId) -> u32 {
        self.processes.list_processes().nodes.iter().find(|process| process.id == id).unwrap().pid
    }

    pub fn read_peak_mib(&self, id: NodeId) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.get_pid(id))).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
        peak.trim().parse::<u64>().unwrap() >> 10
    }

    pub async fn create_household(&self) -> HouseholdId {
        self.admin.create_household(&CreateHousehold { name: "test".to_owned(), ..Default::default() }).await.unwrap()
    }

    pub async fn inspect_household(&self, household: HouseholdId) -> HouseholdReport {
        self.admin.call(Method::GET, &format!("/v1/admin/households/{household}"), &()).await.unwrap()
    }

    /// Returns the household's leader and another node.
    pub async fn find_leader_and_follower(&self, household: HouseholdId) -> (NodeId, NodeId) {
        let leader = self.inspect_household(household).await.leader;
        (leader, leader % 3 + 1)
    }

    /// Issues an owner's certificate that is `age_days` old.
    pub fn issue_credentials(&self, household: HouseholdId, device: DeviceId, age_days: i64) -> Credentials {
        let principal = Principal { device, member: "gisela".to_owned(), role: Role::Owner };
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        let authority = ClusterSecrets::load(self.get_path()).unwrap().authority;
        authority.issue_device_credentials(&DeviceIdentity { household, principal }, now_s - age_days * 86_400).unwrap()
    }

    pub async fn connect(&self, node: NodeId, household: HouseholdId, device: u64) -> Client {
        Client::connect(&self.get_node(node).device_address, &self.issue_credentials(household, DeviceId(device), 0))
            .await
    }

    /// Returns the keys in the node's own copy, or `None` if it has none.
    pub async fn list_keys(&self, node: NodeId, household: HouseholdId) -> Option<Vec<String>> {
        let digest = self.processes.build_admin_client().unwrap().get_replica_digest(node, household).await.unwrap()?;
        Some(digest.items.into_iter().map(|item| item.key).collect())
    }

    /// Runs `homestate ARGUMENTS --cluster ... --json`.
    pub async fn run_command(&self, arguments: &str) -> (i32, Value) {
        run_command(arguments, self.get_path()).await
    }

    /// Returns the sample `homestate_NAME` of the node's metrics.
    pub async fn read_metric(&self, node: NodeId, name: &str) -> u64 {
        let (_, text) = self.send_http_get(node, "/metrics", None).await;
        let prefix = format!("homestate_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    /// Returns the status code and the whole text of the response.
    pub async fn send_http_get(&self, node: NodeId, path: &str, token: Option<&str>) -> (u16, String) {
        let authorization = token.map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
        let mut stream = TcpStream::connect(&self.get_node(node).http_address).await.unwrap();
        let request = format!("GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n{authorization}\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        (response[9..12].parse().unwrap(), response)
    }
}

pub async fn run_command(arguments: &str, cluster: &Path) -> (i32, Value) {
    let mut command = tokio::process::Command::new(PROGRAM);
    let output = command.args(arguments.split(' ')).arg("--cluster").arg(cluster).arg("--json").output().await.unwrap();
    let document = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.code().unwrap(), document)
}

pub async fn wait_until(description: &str, mut is_done: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}

/// How a session ended: with a reason, or without one.
pub type Closed = Option<CloseReason>;

pub struct Client {
    pub framed: Framed<TlsStream<TcpStream>>,
    pub hints: Vec<String>,
    pub received_keys: Vec<String>,
    pub restart_count: usize,
    /// Sent again in a restarted session, as a device does.
    unanswered_request: Option<Request>,
    backlog: Vec<Message>,
}

impl Client {
    /// Starts a session of a device that has nothing.
    pub async fn connect(address: &str, credentials: &Credentials) -> Self {
        Self::connect_with_backlog(address, credentials, Vec::new()).await
    }

    /// Sends the requests in `backlog` with the same socket write as `Hello`, as a device does with held actions.
    pub async fn connect_with_backlog(address: &str, credentials: &Credentials, backlog: Vec<Message>) -> Self {
        let connector = Connector::for_node(credentials, Protocol::Sync).unwrap();
        let stream = connector.connect(connect_tcp(address).await.unwrap()).await.unwrap().stream;
        let mut client = Self {
            framed: Framed::new(stream, MAX_MESSAGE_BYTES),
            hints: Vec::new(),
            received_keys: Vec::new(),
            restart_count: 0,
            unanswered_request: None,
            backlog,
        };
        client.start_session().await;
        client
    }

    async fn start_session(&mut self) {
        let hello = Hello::default();
        self.framed.queue(&Message::Hello(hello)).unwrap();
        self.framed.queue(&Message::BacklogEnd).unwrap();
        self.backlog.iter().for_each(|message| self.framed.queue(message).unwrap());
        if let Some(request) = self.unanswered_request.clone() {
            self.framed.queue(&Message::Request { id: 1, request }).unwrap();
        }
        let _ = self.framed.flush().await;
    }

    pub async fn receive(&mut self) -> Result<Message, Closed> {
        let message = tokio::time::timeout(TIMEOUT, self.framed.receive()).await.unwrap().map_err(|_| None)?;
        match &message {
            Message::Close(reason) => return Err(Some(reason.clone())),
            Message::Restart => {
                self.restart_count += 1;
                self.framed.queue(&Message::Restart).unwrap();
                self.start_session().await;
            }
            Message::Response { .. } => self.unanswered_request = None,
            Message::LeaderHint { address } => self.hints.push(address.clone()),
            Message::Log(chunk) => {
                let entries = chunk.records.iter().flat_map(|record| record.iter_entries());
                self.received_keys.extend(entries.map(|(_, entry)| entry.header.key.to_owned()));
            }
            _ => {}
        }
        Ok(message)
    }

    pub async fn wait_for_key(&mut self, key: &str) {
        while !self.received_keys.iter().any(|received| received == key) {
            self.receive().await.unwrap();
        }
    }

    pub async fn wait_for_close(&mut self) -> Closed {
        loop {
            if let Err(closed) = self.receive().await {
                return closed;
            }
        }
    }

    pub async fn send_request(&mut self, request: Request) -> Result<Response, Closed> {
        self.unanswered_request = Some(request.clone());
        let _ = self.framed.send(&Message::Request { id: 1, request }).await;
        loop {
            if let Message::Response { result, .. } = self.receive().await? {
                return Ok(result.unwrap());
            }
        }
    }

    pub async fn put(&mut self, key: &str, value: impl Into<Vec<u8>>) -> Result<(), Closed> {
        let write = PreparedWrite { key: key.to_owned(), value: Some(value.into().into()), basis: Default::default() };
        self.send_request(Request::Write(vec![write])).await.map(drop)
    }

    pub async fn submit_action(&mut self, action: Value) -> Result<ActionStatus, Closed> {
        let request = contract::Request::SubmitAction(serde_json::from_value(action).unwrap());
        match self.send_request(Request::Contract(request)).await? {
            Response::Contract(contract::Response::Status(status)) => Ok(*status),
            other => panic!("unexpected response {other:?}"),
        }
    }
}

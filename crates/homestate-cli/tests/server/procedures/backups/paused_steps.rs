//! A step that is paused at its location, and resumes after later steps have finished, undoes none of them.

use std::{io::Write, os::fd::AsRawFd};

use homestate_server::{admin::COMMAND_HEADER, test_controls::TestControls};
use tokio::task::JoinHandle;

use super::{
    super::commands::{add_tag, connect_http, send_request},
    *,
};

const OWNER_RECORD: &str = "homestate-v2/owners/0000000000000001";

/// Returns an open end of a new FIFO at `path`, which it replaces atomically.
fn create_fifo(path: &Path) -> fs::File {
    let staged_path = path.with_file_name("fifo");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&staged_path).status().unwrap().success());
    let fifo = fs::File::options().read(true).write(true).open(&staged_path).unwrap();
    fs::rename(staged_path, path).unwrap();
    fifo
}

/// A request whose handler waits for the end of an object.
struct PausedRequest {
    fifo: fs::File,
    status: JoinHandle<u16>,
}

impl PausedRequest {
    /// Returns once the handler has read the content of the object at `path`. Other readers are then not paused.
    async fn start(cluster: &Cluster, request: &str, path: &Path) -> Self {
        Self::start_at_node(cluster, 1, request, path).await
    }

    async fn start_at_node(cluster: &Cluster, node: NodeId, request: &str, path: &Path) -> Self {
        let request = add_tag(cluster, node, request).await;
        let (content, staged_path) = (fs::read(path).unwrap(), path.with_file_name("original"));
        let mut fifo = create_fifo(path);
        fifo.write_all(&content).unwrap();
        let stream = connect_http(cluster, node).await;
        let status = tokio::spawn(async move { send_request(stream, &request).await.0 });
        wait_until("the handler has read the object", async || {
            assert!(!status.is_finished(), "the request ended before it read {path:?}");
            let mut unread_count: libc::c_int = 0;
            // SAFETY: `fifo` is open, and `FIONREAD` writes one `c_int`.
            assert_eq!(unsafe { libc::ioctl(fifo.as_raw_fd(), libc::FIONREAD, &mut unread_count) }, 0);
            unread_count == 0
        })
        .await;
        fs::write(&staged_path, content).and_then(|()| fs::rename(staged_path, path)).unwrap();
        Self { fifo, status }
    }

    async fn resume(self) -> u16 {
        drop(self.fifo);
        self.status.await.unwrap()
    }
}

/// Returns a request whose copies are one command.
async fn build_command(cluster: &Cluster, path: &str, body: Value) -> String {
    let (token, body) = (fs::read_to_string(cluster.get_path().join("admin.token")).unwrap(), body.to_string());
    let token = token.trim();
    let map_version = cluster.admin.get_cluster_status().await.unwrap().map_version.unwrap();
    format!(
        "POST /v1/admin/{path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\
         {COMMAND_HEADER}: {map_version}/7\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Makes `node` the only voter of the metadata group and of shard 0.
async fn recreate_groups(cluster: &Cluster, node: NodeId) {
    for shard in [u32::MAX, 0] {
        let (path, body) = ("/v1/admin/node/recreate-group", json!({"shard": shard}));
        let recreate = async || cluster.admin.call_node::<Value>(node, Method::POST, path, &body).await.is_ok();
        wait_until("the node has recreated the group", recreate).await;
    }
    wait_until("the shard has a leader", async || cluster.read_metric(node, "restoring_shards").await == 1).await;
}

async fn read_archive_status(cluster: &Cluster) -> Value {
    expect_success("cluster show-archive", cluster.get_path()).await
}

/// Pauses one copy of `request`, and lets another copy and then the command `arguments` finish.
async fn assert_late_copy_keeps_archive(cluster: &Cluster, location: &Location, request: &str, arguments: &str) {
    let late_copy = PausedRequest::start(cluster, request, &location.path.join(OWNER_RECORD)).await;
    assert_eq!(send_request(connect_http(cluster, 2).await, &add_tag(cluster, 2, request).await).await.0, 200);
    expect_success(&format!("{arguments} {}", location.option), cluster.get_path()).await;
    let expected = read_archive_status(cluster).await;
    late_copy.resume().await;
    assert_eq!(read_archive_status(cluster).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_start_of_a_restore_does_not_replace_its_finished_archive() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    let request =
        build_command(&cluster, "restores/start", json!({"location": location.path, "take_over": true})).await;
    assert_late_copy_keeps_archive(&cluster, &location, &request, "cluster restore").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_move_does_not_replace_its_running_archive() {
    let (cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    first.back_up(&cluster).await;
    second.back_up(&cluster).await;
    let request =
        build_command(&cluster, "backups/start", json!({"location": second.path, "move_archive": true})).await;
    assert_late_copy_keeps_archive(&cluster, &second, &request, "cluster backup").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_recovery_of_the_settings_does_not_undo_resume_outbox() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    location.back_up(&cluster).await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    let settings_path = list_files(&location.path.join("homestate-v2/settings")).into_iter().max().unwrap();
    let request = build_command(
        &cluster,
        "restores/metadata",
        json!({"location": location.path, "run_id": 1, "allow_gaps": false}),
    )
    .await;
    let recovery = PausedRequest::start(&cluster, &request, &settings_path).await;
    expect_success("cluster resume-outbox", cluster.get_path()).await;
    assert_eq!(recovery.resume().await, 200);
    assert!(!cluster.admin.get_cluster_status().await.unwrap().outbox_paused);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn segment_of_a_deposed_leader_does_not_hide_a_write_from_an_export() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let (household, other_household) = (cluster.create_household().await, cluster.create_household().await);
    put_rule(&cluster, 1, household, "earlier").await;
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, other_household, "earlier").await;
    // Only active devices write while the archive is stalled.
    let roots = [(); 2].map(|()| TempDir::new().unwrap());
    let device = join_device(&cluster.admin, household, roots[0].path()).await;
    let other_device = join_device(&cluster.admin, other_household, roots[1].path()).await;
    let write_item = async |device: &homestate::Device, value: &str| {
        device.put("note", value).unwrap();
        wait_until("the device has synchronized", async || device.sync().await.is_ok()).await;
    };
    tokio::join!(write_item(&device, "earlier"), write_item(&other_device, "earlier"));
    let written_at = std::time::Instant::now();
    wait_until("the followers know that the activations are archived", async || {
        let lag_ms = sum_metric(&cluster, &[1, 2, 3], "archive_lag_milliseconds").await;
        written_at.elapsed() > Duration::from_millis(3_000 + lag_ms)
    })
    .await;
    let root = location.path.join("homestate-v2");
    let count_registrations = || list_files(&root.join("shards/0/streams")).len();

    // From now on, each new leader's writer waits for this object after its registration.
    let (claim_path, registration_count) = (root.join("shards/0/generations/0000000000000001"), count_registrations());
    let fifo = create_fifo(&claim_path);
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    wait_until("the leader has registered", async || count_registrations() > registration_count).await;
    let (deposed, follower) = cluster.find_leader_and_follower(household).await;
    write_item(&other_device, "unarchived").await;
    let others: Vec<_> = (1..=3).filter(|node| *node != deposed).collect();
    let isolation = TestControls { blocked_peers: others.clone(), ..Default::default() };
    cluster.admin.set_test_controls(deposed, &isolation).await.unwrap();
    wait_until("another node leads", async || sum_metric(&cluster, &others, "led_shards").await == 1).await;
    write_item(&device, "later").await;
    let time_ms = jiff::Timestamp::now().as_millisecond() + 500;
    others.iter().for_each(|node| cluster.processes.kill_node(*node).unwrap());
    wait_until("that time has passed", async || jiff::Timestamp::now().as_millisecond() > time_ms + 500).await;

    let count_segments = || list_files(&root.join("streams")).len();
    let segment_count = count_segments();
    fs::remove_file(claim_path).unwrap();
    drop(fifo);
    wait_until("the deposed leader has written a segment", async || count_segments() > segment_count).await;
    others.iter().for_each(|node| cluster.processes.start_node(*node).unwrap());
    cluster.admin.set_test_controls(deposed, &TestControls::default()).await.unwrap();
    put_rule(&cluster, follower, other_household, "archived").await;
    expect_refusal(&format!("household export --household {household} --at {time_ms}"), cluster.get_path(), "exact")
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_only_voter_does_not_fence_the_group_of_a_repeated_restore() {
    let mut cluster = Cluster::start_with(|options| {
        (options.nodes, options.shard_count) = (ClusterOptions::for_loopback(6, None).unwrap().nodes, Some(1));
    })
    .await;
    let (household, location) = (cluster.create_household().await, Location::create());
    location.back_up(&cluster).await;
    let (mut holders, mut spares) = (Vec::new(), Vec::new());
    for node in 1..=6 {
        let replicas = cluster.admin.get_node_status(node).await.unwrap().replicas;
        if replicas.iter().any(|replica| replica.shard == 0) { &mut holders } else { &mut spares }.push(node);
    }
    let survivor = holders.pop().unwrap();
    holders.iter().for_each(|node| cluster.processes.kill_node(*node).unwrap());
    // The metadata group continues on the spares.
    let restore_without_survivor = async |arguments: &str| {
        cluster.processes.signal_node(survivor, libc::SIGSTOP).unwrap();
        wait_for_success(&cluster, arguments).await;
        cluster.processes.signal_node(survivor, libc::SIGCONT).unwrap();
    };
    restore_without_survivor(&format!("cluster restore --shard {}", u32::MAX)).await;
    wait_until("the survivor leads the shard", async || {
        let (path, body) = ("/v1/admin/node/recreate-group", json!({"shard": 0}));
        cluster.admin.call_node::<Value>(survivor, Method::POST, path, &body).await.is_ok()
    })
    .await;
    wait_until("the shard has a leader", async || cluster.read_metric(survivor, "restoring_shards").await == 1).await;
    let request = build_command(&cluster, "shards/0/recover", json!({"run_id": 1})).await;
    let summary_path = list_files(&location.path.join("homestate-v2/backups")).remove(0);
    let recovery = PausedRequest::start_at_node(&cluster, survivor, &request, &summary_path).await;
    // This delays the news of its removal.
    let isolation = TestControls { blocked_peers: spares.clone(), ..Default::default() };
    cluster.admin.set_test_controls(survivor, &isolation).await.unwrap();
    let list_claims = || list_files(&location.path.join("homestate-v2/shards/0/generations"));
    while !location.path.join("homestate-v2/shards/0/generations").exists() {
        restore_without_survivor("cluster restore --stalled-shards").await;
    }
    let claims = list_claims();
    recovery.resume().await;
    wait_until("the paused step has ended", async || {
        assert_eq!(list_claims(), claims);
        read_log(&cluster, survivor).contains("not claiming a generation")
    })
    .await;
    put_rule(&cluster, spares[0], household, "archived").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_only_voter_of_the_metadata_group_does_not_fence_a_repeated_restore() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let isolation = TestControls { blocked_peers: vec![2, 3], ..Default::default() };
    cluster.admin.set_test_controls(1, &isolation).await.unwrap();
    cluster.processes.kill_node(3).unwrap();
    recreate_groups(&cluster, 1).await;
    let request = build_command(&cluster, "shards/0/recover", json!({"run_id": 1})).await;
    let summary_path = list_files(&location.path.join("homestate-v2/backups")).remove(0);
    let recovery = PausedRequest::start(&cluster, &request, &summary_path).await;
    cluster.processes.signal_node(1, libc::SIGSTOP).unwrap();
    wait_for_success(&cluster, "cluster restore --stalled-shards").await;
    let list_claims = || list_files(&location.path.join("homestate-v2/shards/0/generations"));
    let claims = list_claims();
    cluster.processes.signal_node(1, libc::SIGCONT).unwrap();
    recovery.resume().await;
    wait_until("the paused step has ended", async || {
        assert_eq!(list_claims(), claims);
        read_log(&cluster, 1).contains("its client no longer polls")
    })
    .await;
    put_rule(&cluster, 2, household, "archived").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_recreation_does_not_replace_the_group_of_a_repeated_restore() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    erase_disks(&mut cluster, &[1, 2]);
    wait_until("node 1 has the cluster map", async || {
        let archive = cluster.admin.call_node::<Value>(1, Method::GET, "/v1/admin/archive", &()).await;
        archive.is_ok_and(|archive| archive["location"].is_string())
    })
    .await;
    // A node without a replica waits 4 s for the metadata group, after it has found the shard stalled.
    let (path, body) = ("/v1/admin/node/recreate-group", json!({"shard": 0}));
    let client = cluster.admin.clone();
    // Its connection stays open, as if the client's close were lost.
    let mut recreation = Box::pin(client.call_node::<Value>(1, Method::POST, path, &body));
    assert!(tokio::time::timeout(Duration::from_millis(1_500), &mut recreation).await.is_err());
    cluster.processes.signal_node(1, libc::SIGSTOP).unwrap();
    wait_for_success(&cluster, "cluster restore --stalled-shards").await;
    put_rule(&cluster, 3, household, "kept").await;
    cluster.processes.signal_node(1, libc::SIGCONT).unwrap();
    let health = cluster.processes.wait_until_healthy().await;
    assert!(!read_log(&cluster, 1).contains("recreating the group"));
    health.unwrap();
    assert_eq!(cluster.list_keys(1, household).await.unwrap(), ["rule"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_that_hangs_at_the_archive_ends_with_its_stop() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    (2..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    recreate_groups(&cluster, 1).await;
    let request = build_command(&cluster, "shards/0/recover", json!({"run_id": 1})).await;
    let settings_path = list_files(&archive.path.join("homestate-v2/settings")).into_iter().max().unwrap();
    let _recovery = PausedRequest::start(&cluster, &request, &settings_path).await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    let arguments = format!("cluster restore --stalled-shards {}", second.option);
    tokio::join!(expect_success(&arguments, cluster.get_path()), put_rule(&cluster, 1, household, "served"));
}

//! The commands for an incident, and clients that use up the node's descriptors.

use homestate_server::admin::{ClusterStatus, Method};

use super::{load::Load, *};
use crate::effects::join_device;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn incident_commands_may_be_repeated_beside_a_dead_node() {
    let cluster = start_with_dead_node(3, 1).await;
    let (load, directory, root) = (Load::start(&cluster.admin).await, cluster.get_path(), tempfile::tempdir().unwrap());
    for (commands, expected) in [(["revoke-escrow", "pause-outbox"], true), (["resume-escrow", "resume-outbox"], false)]
    {
        for command in commands {
            run_interrupted(&format!("cluster {command}"), directory).await;
        }
        for node in [2, 3] {
            let status: ClusterStatus =
                cluster.admin.call_node(node, Method::GET, "/v1/admin/cluster", &()).await.unwrap();
            assert_eq!([status.escrow_revoked, status.outbox_paused], [expected; 2]);
        }
    }
    let created = run_interrupted("household create --name home --external-id customer-1", directory).await;
    let household = created["household"].as_str().unwrap().parse().unwrap();
    let device = join_device(&cluster.admin, household, root.path()).await;
    run_interrupted(&format!("household remove-device --household {household} {}", device.get_device_id()), directory)
        .await;
    assert!(device.sync().await.unwrap_err().to_string().contains("removed"));
    run_interrupted(&format!("household delete --household {household} --yes"), directory).await;
    assert_eq!(cluster.run_command(&format!("household inspect --household {household}")).await.0, 1);
    load.finish(&cluster.admin).await;
}

#[tokio::test]
async fn interrupted_creation_without_an_external_id_is_resumed() {
    let cluster = Cluster::start().await;
    // A commit takes this long, so the command is killed after it has sent the creation and before the answer.
    let slow_disk = homestate_server::test_controls::TestControls { sync_delay_ms: 1500, ..Default::default() };
    let read_pending_id = || {
        let paths = std::fs::read_dir(cluster.get_path()).unwrap().map(|entry| entry.unwrap().path());
        let mut pending = paths.filter(|path| path.extension().is_some_and(|extension| extension == "pending"));
        serde_json::from_slice::<Value>(&std::fs::read(pending.next()?).ok()?).ok()
    };
    let set_controls = async |controls| {
        for node in 1..=3 {
            cluster.admin.set_test_controls(node, controls).await.unwrap();
        }
    };
    set_controls(&slow_disk).await;
    let mut command = tokio::process::Command::new(PROGRAM);
    let mut child =
        command.args(["household", "create", "--name", "home", "--cluster"]).arg(cluster.get_path()).spawn().unwrap();
    wait_until("the id is chosen", async || read_pending_id().is_some()).await;
    child.kill().await.unwrap();
    let (expected, no_faults) = (read_pending_id().unwrap(), Default::default());
    set_controls(&no_faults).await;
    let create = async || expect_success("household create --name home", cluster.get_path()).await["household"].take();
    assert_eq!(create().await, expected);
    assert_ne!(create().await, expected);
}

/// Opens `socket_count` connections to `address` in a child process, so that they use no descriptor of the tests that run
/// in parallel. They close when the result is dropped.
async fn open_idle_sockets(address: &str, socket_count: usize) -> tokio::process::Child {
    let (path, descriptor_end) = (format!("/dev/tcp/{}", address.replace(':', "/")), 100 + socket_count);
    let script = format!(
        "ulimit -n {descriptor_end} || exit
        for ((descriptor = 100; descriptor < {descriptor_end}; descriptor++)); do
            eval \"exec $descriptor<>{path}\" || exit
        done
        echo; read"
    );
    let mut command = tokio::process::Command::new("bash");
    command.args(["-c", &script]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().unwrap();
    tokio::io::AsyncReadExt::read_u8(child.stdout.as_mut().unwrap()).await.expect("every socket is connected");
    child
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_cannot_use_up_the_descriptors_of_the_log() {
    const DESCRIPTOR_LIMIT: usize = 512;
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::create(root.path(), ClusterOptions::for_loopback(1, None).unwrap()).unwrap();
    let mut command = tokio::process::Command::new("/bin/sh");
    command.args(["-c", &format!("ulimit -n {DESCRIPTOR_LIMIT}; exec \"$@\""), "sh"]);
    command.args(directory.build_command(Path::new(PROGRAM), 1)).stderr(Stdio::null()).kill_on_drop(true);
    let (server, admin) = (command.spawn().unwrap(), directory.build_admin_client().unwrap());
    admin.wait_until_healthy(load::TIME_LIMIT).await.unwrap();
    let (load, node) = (Load::start(&admin).await, &directory.get_nodes()[0]);

    let creation = homestate_server::admin::CreateHousehold { name: "idle".to_owned(), ..Default::default() };
    let authority = homestate_server::credentials::ClusterSecrets::load(root.path()).unwrap().authority;
    let principal = homestate::Principal {
        device: homestate::DeviceId(1),
        member: "gisela".to_owned(),
        role: homestate::Role::Owner,
    };
    let (mut sessions, mut sockets) = (Vec::new(), Vec::new());
    loop {
        let connections = admin.get_node_status(1).await.unwrap().connections;
        if connections.count == connections.max_count {
            break;
        }
        assert!(sessions.len() < DESCRIPTOR_LIMIT, "{connections:?}");
        // A session of the same device would displace the earlier ones.
        let household = admin.create_household(&creation).await.unwrap();
        let identity = homestate_net::DeviceIdentity { household, principal: principal.clone() };
        let credentials = authority.issue_device_credentials(&identity, 1 << 34).unwrap();
        let mut session = crate::fixture::Client::connect(&node.device_address, &credentials).await;
        match session.receive().await {
            Ok(_) => sessions.push(session),
            // A hedge of the load has taken the last slot.
            Err(reason) => assert!(matches!(reason, Some(homestate::CloseReason::Overloaded { .. })), "{reason:?}"),
        }
    }
    for address in [&node.device_address, &node.http_address] {
        sockets.push(open_idle_sockets(address, DESCRIPTOR_LIMIT).await);
    }
    load.wait_for_progress().await;
    if cfg!(target_os = "linux") {
        let open_count = std::fs::read_dir(format!("/proc/{}/fd", server.id().unwrap())).unwrap().count();
        assert!(open_count <= DESCRIPTOR_LIMIT - 64, "{open_count} descriptors are open");
    }
    drop((sessions, sockets));
    load.finish(&admin).await;
}

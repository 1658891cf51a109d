//! Address lists, `cloud set`, load balancers, proxies and `last_error`.

use std::{
    io::Write,
    net::{TcpListener, TcpStream},
};

use homestate_server::launcher::ClusterOptions;
use serde_json::{Value, json};

use super::{
    list_node_addresses,
    proxy::{Behavior, Proxy},
};
use crate::support::*;

fn list_cloud_addresses(device: &Device) -> Vec<String> {
    let mut addresses: Vec<String> =
        serde_json::from_value(device.call(&["cloud", "show"])["addresses"].take()).unwrap();
    addresses.sort();
    addresses
}

#[test]
fn devices_find_a_cloud_whose_nodes_were_all_replaced() {
    let mut fixture = Fixture::start();
    let [hub, phone, watch] = fixture.join_owners(["hub", "phone", "watch"]);
    let daemon = hub.start_daemon(&["--listen", "127.0.0.1:0"]);
    let mut new_nodes = Vec::new();
    for node in 1..=3 {
        let added = fixture.run_admin_command(&["cluster", "add-node"]);
        let command: Vec<String> = serde_json::from_value(added["command"].clone()).unwrap();
        let mut process = std::process::Command::new(&command[0]);
        new_nodes.push(Process(process.args(&command[1..]).stderr(std::process::Stdio::null()).spawn().unwrap()));
        // The hub's session learns the address without reconnecting.
        wait_until("the hub knows the new node", || {
            list_cloud_addresses(&hub).iter().any(|known| added["address"] == **known)
        });
        fixture.run_admin_command(&["cluster", "remove-node", "--node", &node.to_string()]);
        fixture.cluster.kill_node(node).unwrap();
    }
    hub.call(&["put", "moved", "yes"]);
    hub.call(&["sync"]);

    for device in [&phone, &watch] {
        device.run(&["sync", "--timeout", "1"]).expect_error("cloud set");
        assert!(device.call(&["status"])["last_error"].as_str().unwrap().contains("cloud set"));
    }
    phone.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    watch.call(&[
        "cloud",
        "set",
        &list_cloud_addresses(&hub)
            .into_iter()
            .find(|address| !list_node_addresses(&fixture).contains(address))
            .unwrap(),
    ]);
    for device in [&phone, &watch] {
        device.call(&["sync"]);
        assert_eq!(
            (device.get_values("moved"), &device.call(&["status"])["last_error"]),
            (vec!["yes".into()], &Value::Null)
        );
    }
}

#[test]
fn cloud_set_rejects_a_bad_address_and_passes_one_that_never_answers() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let original = list_cloud_addresses(&phone);
    phone.run(&["cloud", "set", &original[0], "no-port"]).expect_error("\"no-port\" is not HOST:PORT");
    assert_eq!(list_cloud_addresses(&phone), original);

    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent.local_addr().unwrap().to_string();
    assert_eq!(phone.call(&["cloud", "set", &silent_address]), json!({ "addresses": [silent_address] }));
    phone.run(&["sync", "--timeout", "1"]).expect_error(&format!("no answer from {silent_address}"));
    let _daemon = phone.start_daemon(&[]);
    assert!(phone.call(&["status"])["last_error"].as_str().unwrap().contains(&silent_address));
    phone.call(&["cloud", "set", &silent_address, &original[0]]);
    wait_until("the daemon has connected", || phone.call(&["status"])["last_error"].is_null());
}

#[test]
fn behind_a_load_balancer_a_device_sends_its_name_and_learns_no_node_address() {
    let balancer = Proxy::start(Behavior::default());
    let public_address = balancer.address.replace("127.0.0.1", "localhost");
    let options = ClusterOptions {
        public_addresses: vec![public_address.clone()],
        ..ClusterOptions::for_loopback(3, None).unwrap()
    };
    let mut fixture = Fixture::start_with(options, |_| {});
    fixture.household = fixture.create_household();
    balancer.set_behavior(Behavior { targets: list_node_addresses(&fixture), ..Behavior::default() });
    let [phone] = fixture.join_owners(["phone"]);
    sync_devices(&[&phone; 3]);
    assert_eq!(list_cloud_addresses(&phone), [public_address]);
    let hellos = balancer.take_traffic().first_segments;
    assert!(hellos.len() >= 5 && hellos.iter().all(|hello| hello.windows(9).any(|bytes| bytes == b"localhost")));
}

#[test]
fn http_proxy_carries_the_cloud_connections_and_not_those_to_peers() {
    let (fixture, proxy) = (Fixture::start(), Proxy::start(Behavior::default()));
    let ([hub], phone) = (fixture.join_owners(["hub"]), fixture.get_device("phone"));
    let run_with_proxy = |url: &str, arguments: &[&str]| {
        let mut command = phone.build_command(PROGRAM);
        command.env("HOMESTATE_PROXY", url).args(arguments).arg("--json");
        run_process(command, b"")
    };
    let (url, invite) =
        (format!("http://gisela:p%40ss@{}", proxy.address), fixture.create_invite(&fixture.household, "owner"));
    for arguments in [&["join", "--name", "phone", &invite][..], &["sync"]] {
        run_with_proxy(&url, arguments).expect_json(0);
        let requests = proxy.take_traffic().connect_requests;
        assert!(
            !requests.is_empty() && requests.iter().all(|request| request.contains("Basic Z2lzZWxhOnBAc3M=")),
            "{requests:?}"
        );
    }
    let daemon = hub.start_daemon(&["--listen", "127.0.0.1:0"]);
    run_with_proxy(&url, &["sync", "--peer", daemon.get_field("listen_address")]).expect_json(0);
    assert_eq!(proxy.take_traffic().connection_count, 0);

    let refused = run_with_proxy("ftp://gisela:secret@127.0.0.1:1", &["sync", "--timeout", "1"]);
    refused.expect_error("HOMESTATE_PROXY is invalid");
    assert!(!refused.stderr.contains("secret"));
}

#[test]
fn stopping_node_fails_its_health_check_and_keeps_serving_until_a_second_signal() {
    let options = ClusterOptions::for_loopback(1, None).unwrap();
    let mut fixture = Fixture::start_with(options, |cluster| {
        let path = cluster.get_config_path(1);
        std::fs::write(&path, format!("shutdown_delay_ms = 600000\n{}", std::fs::read_to_string(&path).unwrap()))
            .unwrap();
    });
    fixture.household = fixture.create_household();
    let [phone] = fixture.join_owners(["phone"]);
    let http_address = fixture.cluster.get_directory().get_nodes()[0].http_address.clone();
    let request_health = || {
        let mut stream = TcpStream::connect(&http_address).unwrap();
        stream.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    assert!(request_health().contains(" 200 "));
    fixture.cluster.signal_node(1, libc::SIGTERM).unwrap();
    wait_until("the health check fails", || request_health().contains(" 503 "));
    phone.call(&["put", "seat", "aisle"]);
    phone.call(&["sync"]);
    fixture.cluster.signal_node(1, libc::SIGTERM).unwrap();
    wait_until("the node has stopped", || !fixture.cluster.reap_exited().unwrap().is_empty());
}

#[test]
fn device_is_given_the_public_address_of_its_leader_and_drops_it_if_it_is_unreachable() {
    let balancer = Proxy::start(Behavior::default());
    // The balancer does not listen on these loopback addresses.
    let template = balancer.address.replace("127.0.0.1", "127.0.1.{node}");
    let public_addresses = vec![balancer.address.clone(), template.clone()];
    let mut fixture = Fixture::start_with(
        ClusterOptions { public_addresses, ..ClusterOptions::for_loopback(3, None).unwrap() },
        |_| {},
    );
    fixture.household = fixture.create_household();
    balancer.set_behavior(Behavior { targets: list_node_addresses(&fixture), ..Behavior::default() });
    let phone = fixture.join_household(&fixture.household, "phone", "owner");
    let first_address = phone.call(&["cloud", "show"])["addresses"][0].take();
    assert!((1..=3).any(|node| first_address == template.replace("{node}", &node.to_string())), "{first_address}");

    // The sessions go to each node in turn, and those that do not lead repeat the hint.
    for _ in 0..6 {
        phone.call(&["sync"]);
        assert!(!list_cloud_addresses(&phone).iter().any(|address| first_address == **address));
    }
}

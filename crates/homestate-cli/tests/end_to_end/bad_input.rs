//! Bad input gets an error that names the cause, loses nothing and crashes nothing.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use homestate_net::{Connector, Credentials, DeviceKey, Invite, Protocol, connect_tcp, enrollment};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

#[test]
fn invalid_values_and_documents_change_nothing() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.run_with_input(&["put", "large", "--file", "-"], vec![b'x'; (1 << 20) + 1]).expect_error("1048576");
    laptop.run(&["put", &"k".repeat(1025), "value"]).expect_error("1024");
    laptop.run(&["put", "a\tb", "value"]).expect_error("control character");
    laptop.run(&["put", "key", "value", "--replaces", "r1truncated"]).expect_error("token");
    laptop
        .run_with_input(&["import", "-"], "{\"key\": \"a\", \"value\": \"1\"}\n\n{\"key\": \"b\"")
        .expect_error("line 3");
    laptop.run_with_input(&["import", "-"], b"\n{\"key\": \"\xfc\"}").expect_error("line 2");
    laptop.run_with_input(&["action", "submit", "-"], "{\"kind\": ").expect_error("line 1");
    laptop.submit_action(&json!({ "kind": "pay" }), &[]).expect_error("request_id");
    laptop.submit_action(&json!({ "request_id": "1", "kind": "pay", "raeds": [] }), &[]).expect_error("raeds");
    let negative = json!({ "request_id": "1", "kind": "pay", "spend": { "budget": "weekly", "amount": -1 } });
    laptop.submit_action(&negative, &[]).expect_error("spend.amount");
    laptop
        .run_with_input(&["policy", "set", "-"], r#"{"kinds": {"pay": {"consistency": "lax"}}}"#)
        .expect_error("kinds.pay");
    laptop.run(&["action", "status", "1"]).expect_error("not found");
    laptop.run(&["budget", "show", "absent"]).expect_error("absent");
    assert_eq!(laptop.run(&["budget", "split", "weekly", "laptop"]).exit_code, Some(2));
    assert_eq!(laptop.call(&["list"])["items"], json!([]));
    assert_eq!(laptop.call(&["action", "list"])["actions"], json!([]));
}

#[test]
fn invite_works_once_and_a_store_joins_once() {
    let fixture = Fixture::start();
    let (first, second) = (fixture.get_device("first"), fixture.get_device("second"));
    let invite = fixture.create_invite(&fixture.household, "owner");
    first.run(&["status"]).expect_error("join");
    first.run(&["join", "--name=first", &invite[..invite.len() - 5]]).expect_error("invite");
    first.call(&["join", "--name=first", &invite]);
    second.run(&["join", "--name=second", &invite]).expect_error("already been used");

    let unused = fixture.create_invite(&fixture.household, "owner");
    first.run(&["join", "--name=again", &unused]).expect_error("already");
    second.call(&["join", "--name=second", &unused]);
}

#[test]
fn peer_of_another_household_is_refused() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.call(&["put", "private", "value"]);
    let daemon = hub.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    let neighbor = fixture.join_household(&fixture.create_household(), "neighbor", "owner");
    neighbor.run(&["sync", "--peer", daemon.get_field("listen_address")]).expect_error("another household");
    assert_eq!(neighbor.call(&["list"])["items"], json!([]));
    assert_eq!(hub.get_values("private"), ["value"]);
}

#[test]
fn second_process_on_one_store_is_refused() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let action = json!({ "request_id": "1", "kind": "probe", "executor": "device" });
    let nested = laptop.submit_action(&action, &["--exec", &format!("'{PROGRAM}' put nested value")]);
    assert!(nested.expect_json(0)["outcome"] == "unknown" && nested.stderr.contains("another process"), "{nested:?}");

    let _daemon = laptop.start_daemon(&[]);
    laptop.run(&["serve"]).expect_error("already");
    assert_eq!(laptop.call(&["list"])["items"], json!([]));
}

#[test]
fn failed_disk_write_saves_nothing_and_keeps_earlier_writes() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "earlier", "kept"]);
    let value: Vec<u8> = (0..1 << 20).map(|_| rand::random()).collect();
    let mut command = laptop.build_command("/bin/sh");
    command.args(["-c", "ulimit -f 512; exec \"$0\" put large --file -", PROGRAM]);
    run_process(command, &value).expect_error("disk");
    assert_eq!(laptop.get_values("large"), [""; 0]);
    assert_eq!(laptop.get_values("earlier"), ["kept"]);
    assert_eq!(laptop.call(&["sync"])["sent_writes"], 1);
}

/// Enrolls through the protocol, so that the test holds a device's key.
async fn enroll_client(invite: Invite) -> Credentials {
    let private_key = DeviceKey::generate().unwrap();
    let request = enrollment::Request::Enroll {
        is_leaf: false,
        household: invite.household,
        secret: invite.secret,
        device_name: "client".to_owned(),
        signing_request: private_key.build_signing_request().unwrap(),
    };
    let connector = Connector::for_enrollment(&invite.trust_root).unwrap();
    let stream = connect_tcp(&invite.addresses[0]).await.unwrap();
    let issued = enrollment::send_request(&connector, stream, &request).await.unwrap().unwrap();
    Credentials { trust_root: invite.trust_root, certificate: issued.certificate, private_key }
}

#[test]
fn malformed_frames_close_only_their_connection() {
    let mut fixture = Fixture::start();
    let invite: Invite = fixture.create_invite(&fixture.household, "member").parse().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connector = Connector::for_node(&runtime.block_on(enroll_client(invite)), Protocol::Sync).unwrap();
    for node in fixture.cluster.get_directory().get_nodes() {
        let mut plain = TcpStream::connect(&node.device_address).unwrap();
        plain.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        let _ = plain.read_to_end(&mut Vec::new());
        for frame in [&[0xff, 0xff, 0xff, 0xff][..], &[3, 0, 0, 0, 0xff, 0xff, 0xff], &[0, 0, 0, 0]] {
            runtime.block_on(async {
                let stream = connect_tcp(&node.device_address).await.unwrap();
                let mut stream = connector.connect(stream).await.unwrap().stream;
                stream.write_all(frame).await.unwrap();
                let closed = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await.is_ok();
                assert!(closed, "the node kept the connection after frame {frame:?}");
            });
        }
    }
    fixture.wait_until_healthy();
    let [laptop] = fixture.join_owners(["laptop"]);
    assert_eq!(laptop.call(&["device", "list"])["devices"].as_array().unwrap().len(), 2);
}

//! Files and paths as editors, other systems and configurations supply them.

use std::fs;

use serde_json::json;

use crate::{http::HttpClient, support::*};

fn encode_utf_16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn tokens_and_configurations_work_with_a_byte_order_mark_and_crlf() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    drop(hub.start_daemon(&[]));
    let (config, secret) = ("cluster/nodes/1/node.toml", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");
    fs::write(fixture.get_path("cluster/nodes/1/secret"), secret).unwrap();
    let webhook = "\n[webhooks.book]\nurl = \"http://127.0.0.1:1/\"\nsecret_file = \"secret\"\n";
    fs::write(fixture.get_path(config), fs::read_to_string(fixture.get_path(config)).unwrap() + webhook).unwrap();
    let paths =
        ["cluster/admin.token", "hub/http-token", config, "cluster/nodes/1/secret"].map(|name| fixture.get_path(name));
    let texts = paths.each_ref().map(|path| fs::read_to_string(path).unwrap());
    for encode in [encode_utf_16, |text: &str| format!("\u{feff}{text}").into_bytes()] {
        for (path, text) in paths.iter().zip(&texts) {
            fs::write(path, encode(&format!("{text}\n").replace('\n', "\r\n"))).unwrap();
        }
        fixture.create_household();
        hub.call(&["server", "--config", config, "--check"]);
        let daemon = hub.start_daemon(&[]);
        assert_eq!(daemon.get_field("token"), texts[1]);
    }
}

#[test]
fn a_tilde_is_the_home_directory_and_an_empty_path_is_refused() {
    let fixture = Fixture::start();
    let run_at_home = |arguments: &[&str]| {
        let mut command = fixture.get_device("unused").build_command(PROGRAM);
        command.env("HOME", fixture.get_path("home")).args(arguments).arg("--json");
        run_process(command, b"")
    };
    let invite = fixture.create_invite(&fixture.household, "owner");
    run_at_home(&["join", "--dir=~/store", "--guard-directory=~/guard", "--name=laptop", &invite]).expect_json(0);
    run_at_home(&["budget", "list", "--dir=~/store"]).expect_json(0);
    assert_eq!(["home/store", "home/guard", "~"].map(|name| fixture.get_path(name).exists()), [true, true, false]);
    assert_eq!(run_at_home(&["status", "--dir= "]).exit_code, Some(2));

    let text = fs::read_to_string(fixture.get_path("cluster/nodes/1/node.toml")).unwrap();
    let check_directory = |value: &str| {
        let lines = text.lines().filter(|line| !line.starts_with("data_directory")).collect::<Vec<_>>().join("\n");
        fs::write(fixture.get_path("node.toml"), format!("data_directory = {value:?}\n{lines}")).unwrap();
        run_at_home(&["server", "--config=node.toml", "--check"])
    };
    check_directory("").expect_error("data_directory");
    assert_eq!(check_directory("~/data").expect_json(0)["data_directory"], json!(fixture.get_path("home/data")));
}

#[test]
fn the_daemon_imports_utf_16() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let daemon = hub.start_daemon(&["--offline"]);
    let client = HttpClient::for_daemon(&daemon);
    for (operation, key) in [("import", "imported"), ("put", "put")] {
        let body = encode_utf_16(&format!("{}\r\n", json!({ "key": key, "value": "café" })));
        assert_eq!(client.send_request("POST", operation, body).status(), 200);
        assert_eq!(hub.get_values(key), ["café"]);
    }
}

#[test]
fn a_tilde_in_xdg_state_home_is_the_home_directory() {
    let fixture = Fixture::start();
    let mut command = fixture.get_device("laptop").build_command(PROGRAM);
    command.args(["join", "--name=laptop", &fixture.create_invite(&fixture.household, "owner")]);
    command.env("HOME", fixture.get_path("home")).env("XDG_STATE_HOME", "~/state");
    assert_eq!(run_process(command, b"").exit_code, Some(0));
    assert!(fixture.get_path("home/state/homestate/guards").exists() && !fixture.get_path("~").exists());
}

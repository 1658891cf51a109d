//! An MCP client that writes its own lines, for what the SDK cannot send.

use std::{
    io::{BufRead, BufReader, Write},
    process::{ChildStdout, Stdio},
};

use serde_json::{Value, json};

use crate::support::*;

pub struct RawAgent {
    process: Process,
    output: BufReader<ChildStdout>,
}

impl RawAgent {
    pub fn connect(device: &Device, handler: &str) -> Self {
        let mut command = device.build_command(PROGRAM);
        command.args(["mcp", "--exec", handler]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process(command.spawn().unwrap());
        let mut agent = Self { output: BufReader::new(process.0.stdout.take().unwrap()), process };
        let client = json!({ "name": "test", "version": "1" });
        let parameters = json!({ "protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client });
        agent.send_line(json!({ "jsonrpc": "2.0", "id": 0, "method": "initialize", "params": parameters }).to_string());
        agent.read_line();
        agent.send_line(r#"{"jsonrpc": "2.0", "method": "notifications/initialized"}"#);
        agent
    }

    fn send_line(&mut self, line: impl AsRef<[u8]>) {
        self.process.0.stdin.as_mut().unwrap().write_all(&[line.as_ref(), b"\n"].concat()).unwrap();
    }

    fn read_line(&mut self) -> String {
        (&mut self.output).lines().next().unwrap().unwrap()
    }

    fn read_message(&mut self) -> Value {
        serde_json::from_str(&self.read_line()).unwrap()
    }

    fn send_call(&mut self, id: u32, name: &str, arguments: &str) {
        let parameters = format!(r#"{{"name": "{name}", "arguments": {arguments}}}"#);
        self.send_line(format!(r#"{{"jsonrpc": "2.0", "method": "tools/call", "params": {parameters}, "id": {id}}}"#));
    }

    /// Returns the response's line.
    pub fn call_tool(&mut self, name: &str, arguments: &str) -> String {
        self.send_call(1, name, arguments);
        self.read_line()
    }
}

#[test]
fn malformed_request_gets_an_error_with_its_id() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let mut agent = RawAgent::connect(&laptop, "true");
    agent.send_call(7, "remember", r#"{"key": "note", "value": "\ud83d"}"#);
    let response = agent.read_message();
    assert_eq!((&response["id"], &response["result"]["isError"]), (&json!(7), &json!(true)));
    let cases: [(&[u8], Value); 4] = [
        (br#"{"jsonrpc": "2.0", "method": "tools/call", "params": {"name": "\ud83d"}, "id": "a"}"#, json!("a")),
        (b"{\"jsonrpc\": \"2.0\", \"method\": \"ping\", \"params\": {\"a\": \"\xf0\x9f\"}, \"id\": 8}", json!(8)),
        (b"{", Value::Null),
        (br#"[{"jsonrpc": "2.0", "method": "ping", "id": 9}]"#, Value::Null),
    ];
    for (line, expected_id) in cases {
        agent.send_line(line);
        let response = agent.read_message();
        assert!(response["id"] == expected_id && response["error"]["message"].is_string(), "{response}");
    }
    assert!(agent.call_tool("recall", r#"{"key": "note"}"#).contains(r#""versions":[]"#));
}

#[test]
fn cancelled_request_that_is_queued_does_not_run() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let mut agent = RawAgent::connect(&laptop, "cat >> effects.jsonl; until [ -e release ]; do sleep 0.02; done");
    let build_action = |request_id| json!({ "request_id": request_id, "kind": "call" }).to_string();
    agent.send_call(1, "submit_action", &build_action("running"));
    wait_until("the first effect runs", || fixture.get_path("effects.jsonl").exists());
    agent.send_call(2, "submit_action", &build_action("cancelled"));
    agent.send_line(r#"{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 2}}"#);
    agent.send_line(r#"{"jsonrpc": "2.0", "method": "ping", "id": 3}"#);
    assert_eq!(agent.read_message()["id"], 3);
    agent.send_call(4, "submit_action", &build_action("later"));
    std::fs::write(fixture.get_path("release"), "").unwrap();
    while agent.read_message()["id"] != 4 {}
    assert_eq!(fixture.read_effects(), ["running", "later"]);
    assert_eq!(laptop.call(&["action", "list"])["actions"].as_array().unwrap().len(), 2);
}

#[test]
fn recall_that_is_cancelled_while_it_runs_renews_nothing() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let signal_daemon = |signal| assert_eq!(unsafe { libc::kill(daemon.get_pid() as i32, signal) }, 0);
    let mut agent = RawAgent::connect(&laptop, "true");
    let ping = |agent: &mut RawAgent| {
        agent.send_line(r#"{"jsonrpc": "2.0", "method": "ping", "id": 3}"#);
        while agent.read_message()["id"] != 3 {}
    };
    agent.call_tool("recall", r#"{"key": "seat"}"#);
    laptop.call(&["put", "seat", "unseen"]);
    signal_daemon(libc::SIGSTOP);
    assert!(unsafe { libc::waitpid(daemon.get_pid() as i32, &mut 0, libc::WUNTRACED) } > 0);
    agent.send_call(2, "recall", r#"{"key": "seat"}"#);
    (0..20).for_each(|_| ping(&mut agent));
    agent.send_line(r#"{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 2}}"#);
    ping(&mut agent);
    signal_daemon(libc::SIGCONT);
    agent.send_call(4, "remember", r#"{"key": "seat", "value": "planned"}"#);
    while agent.read_message()["id"] != 4 {}
    assert_eq!(laptop.get_values("seat"), ["planned", "unseen"]);
}

#[test]
fn a_started_action_is_finished_after_the_input_closes() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    // The SDK waits 5 s for a running call.
    let mut agent = RawAgent::connect(&laptop, "cat >> effects.jsonl; sleep 8; exit 10");
    agent.send_call(1, "submit_action", r#"{"request_id": "trip", "kind": "book"}"#);
    wait_until("the effect runs", || fixture.get_path("effects.jsonl").exists());
    drop(agent.process.0.stdin.take());
    assert!(agent.process.0.wait().unwrap().success());
    assert_eq!(laptop.call(&["action", "status", "trip"])["outcome"], "failed");
}

#[test]
fn an_error_does_not_show_the_action_of_another_device() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    phone.submit_action(&json!({ "request_id": "trip", "kind": "book" }), &[]).expect_json(0);
    sync_devices(&[&laptop]);
    let response =
        RawAgent::connect(&laptop, "true").call_tool("submit_action", r#"{"request_id": "trip", "kind": ""}"#);
    assert!(response.contains("kind must be") && !response.contains("committed"), "{response}");
}

#[test]
fn a_call_uses_no_recall_that_was_unanswered_when_it_arrived() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&[]);
    let signal_daemon = |signal| assert_eq!(unsafe { libc::kill(daemon.get_pid() as i32, signal) }, 0);
    for (key, recall_index) in [("seat", 0), ("meal", 1), ("hotel", 2)] {
        let mut agent = RawAgent::connect(&laptop, "true");
        agent.call_tool("recall", &json!({ "key": key }).to_string());
        laptop.call(&["put", key, "unseen"]);
        let mut calls = vec![
            (2, "submit_action", json!({ "request_id": key, "kind": "book" })),
            (3, "remember", json!({ "key": key, "value": "draft" })),
            (4, "remember", json!({ "key": key, "value": "planned" })),
        ];
        calls.insert(recall_index, (5, "recall", json!({ "key": key })));
        signal_daemon(libc::SIGSTOP);
        assert!(unsafe { libc::waitpid(daemon.get_pid() as i32, &mut 0, libc::WUNTRACED) } > 0);
        for (id, name, arguments) in &calls {
            agent.send_call(*id, name, &arguments.to_string());
            agent.send_line(r#"{"jsonrpc": "2.0", "method": "ping", "id": 6}"#);
            assert_eq!(agent.read_message()["id"], 6);
        }
        signal_daemon(libc::SIGCONT);
        let mut responses = [(); 4].map(|()| agent.read_message());
        responses.sort_by_key(|response| response["id"].as_u64());
        assert_eq!(responses[0]["result"]["structuredContent"]["reason"], "stale_read");
        assert_eq!(responses[3]["result"]["structuredContent"]["conflict"], true);
        assert_eq!(laptop.get_values(key), ["planned", "unseen"]);
    }
}

#[test]
fn recall_that_is_cancelled_after_its_response_was_written_renews_nothing() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for (key, has_earlier_recall) in [("seat", true), ("meal", false)] {
        let (mut agent, arguments) = (RawAgent::connect(&laptop, "true"), json!({ "key": key }).to_string());
        if has_earlier_recall {
            agent.call_tool("recall", &arguments);
            laptop.call(&["put", key, "unseen"]);
        }
        agent.send_call(2, "recall", &arguments);
        agent.read_line();
        agent.send_line(r#"{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 2}}"#);
        // The client may have used the response nevertheless, so the read still makes an action stale.
        if !has_earlier_recall {
            laptop.call(&["put", key, "unseen"]);
        }
        let response = agent.call_tool("submit_action", &json!({ "request_id": key, "kind": "book" }).to_string());
        assert!(response.contains("stale_read"), "{response}");
    }
}

#[test]
fn a_call_uses_no_recall_whose_response_is_partly_written() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let _daemon = laptop.start_daemon(&[]);
    let mut agent = RawAgent::connect(&laptop, "true");
    agent.call_tool("recall", r#"{"key": "seat"}"#);
    // The response has the value twice, which exceeds the capacity of the pipe and of the reader.
    #[cfg(target_os = "linux")]
    assert!(unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(agent.output.get_ref()), libc::F_SETPIPE_SZ, 1) } > 0);
    laptop.call(&["put", "seat", &"x".repeat(47_000)]);
    agent.send_call(2, "recall", r#"{"key": "seat"}"#);
    agent.output.fill_buf().unwrap();
    agent.send_call(3, "submit_action", r#"{"request_id": "early", "kind": "book"}"#);
    let get_exit_code = || laptop.run(&["action", "status", "early"]).exit_code;
    wait_until("the action is decided", || matches!(get_exit_code(), Some(0 | 4)));
    assert_eq!(agent.read_message()["id"], 2);
    assert_eq!(agent.read_message()["result"]["structuredContent"]["reason"], "stale_read");
    let response = agent.call_tool("submit_action", r#"{"request_id": "late", "kind": "book"}"#);
    assert!(response.contains("committed"), "{response}");
}

#[test]
fn an_identical_retry_gets_its_decision_after_a_change_of_the_policy() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let mut agent = RawAgent::connect(&laptop, RECORDING_HANDLER);
    let action = r#"{"request_id": "trip", "kind": "book", "writes": [{"key": "trip/1", "value": "booked"}]}"#;
    let mut submit_action = || {
        agent.send_call(1, "submit_action", action);
        agent.read_message()["result"]["structuredContent"].take()
    };
    assert_eq!(submit_action()["outcome"], "succeeded");
    for policy in [
        json!({ "kinds": { "book": { "executor": "device" } } }),
        json!({ "kinds": { "book": {} }, "writers": { "trip/": { "roles": ["owner"] } } }),
    ] {
        laptop.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
        let status = submit_action();
        assert_eq!(status["outcome"], "succeeded", "{policy}: {status}");
    }
    assert_eq!(fixture.read_effects(), ["trip"]);
    let response = agent.call_tool("submit_action", r#"{"request_id": "trip", "kind": "call"}"#);
    assert!(response.contains("succeeded") && !response.contains("; use a new request_id"), "{response}");
}

#[test]
fn a_recall_that_is_delivered_after_an_own_write_keeps_that_write() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let _daemon = laptop.start_daemon(&[]);
    for (key, arguments) in [("seat", r#"{"key": "seat"}"#), ("meal/1", r#"{"prefix": "meal/"}"#)] {
        let mut agent = RawAgent::connect(&laptop, "true");
        #[cfg(target_os = "linux")]
        assert!(
            unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(agent.output.get_ref()), libc::F_SETPIPE_SZ, 1) } > 0
        );
        laptop.call(&["put", key, &"x".repeat(47_000)]);
        agent.send_call(2, "recall", arguments);
        agent.output.fill_buf().unwrap();
        agent.send_call(3, "remember", &json!({ "key": key, "value": "second", "overwrite": true }).to_string());
        wait_until("the write is stored", || laptop.get_values(key).iter().any(|value| value == "second"));
        assert_eq!([(); 2].map(|()| agent.read_message()["id"].take()), [2, 3]);
        agent.call_tool("remember", &json!({ "key": key, "value": "third" }).to_string());
        assert_eq!(laptop.get_values(key), ["third"]);
        let response = agent.call_tool("submit_action", &json!({ "request_id": key, "kind": "book" }).to_string());
        assert!(response.contains("committed"), "{response}");
    }
}

#[test]
fn a_page_that_was_fetched_before_an_own_write_keeps_that_write() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for key in ["note/1", "note/2"] {
        laptop.call(&["put", key, &"x".repeat(30_000)]);
    }
    let mut agent = RawAgent::connect(&laptop, "true");
    agent.call_tool("recall", r#"{"key": "note/2"}"#);
    agent.send_call(2, "recall", r#"{"prefix": "note/"}"#);
    let page = agent.read_message()["result"]["structuredContent"]["next_page"].take();
    agent.call_tool("remember", r#"{"key": "note/2", "value": "second"}"#);
    let response = agent.call_tool("recall", &json!({ "prefix": "note/", "page": page }).to_string());
    assert!(response.contains("note/2") && !response.contains("next_page"));
    let response = agent.call_tool("submit_action", r#"{"request_id": "trip", "kind": "book"}"#);
    assert!(response.contains("committed"), "{response}");
    agent.call_tool("remember", r#"{"key": "note/2", "value": "third"}"#);
    assert_eq!(laptop.get_values("note/2"), ["third"]);
}

#[test]
fn parallel_actions_are_all_stopped_by_the_deletion_of_a_recalled_scope() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&[]);
    let signal_daemon = |signal| assert_eq!(unsafe { libc::kill(daemon.get_pid() as i32, signal) }, 0);
    let mut agent = RawAgent::connect(&laptop, "true");
    laptop.call(&["scope", "create", "trip"]);
    agent.call_tool("recall", r#"{"scope": "trip", "key": "plan"}"#);
    laptop.call(&["scope", "delete", "trip"]);
    // No call is answered before both have arrived.
    signal_daemon(libc::SIGSTOP);
    assert!(unsafe { libc::waitpid(daemon.get_pid() as i32, &mut 0, libc::WUNTRACED) } > 0);
    agent.send_call(2, "submit_action", r#"{"request_id": "flight", "kind": "book"}"#);
    agent.send_call(3, "submit_action", r#"{"request_id": "hotel", "kind": "book"}"#);
    agent.send_line(r#"{"jsonrpc": "2.0", "method": "ping", "id": 4}"#);
    assert_eq!(agent.read_message()["id"], 4);
    signal_daemon(libc::SIGCONT);
    for line in [agent.read_line(), agent.read_line()] {
        assert!(line.contains("were deleted"), "{line}");
    }
    assert!(agent.call_tool("submit_action", r#"{"request_id": "hotel", "kind": "book"}"#).contains("committed"));
}

//! Lists, conflicts, imports and exports that take several pages or chunks.

use std::{io::Read, process::Stdio};

use serde_json::{Value, json};

use crate::{http::HttpClient, service_api, support::*};

/// Three pages by their values, written in another order than their keys'.
const ITEM_COUNT: usize = 2500;

fn build_key(index: usize) -> String {
    format!("item/{index:04}")
}

fn build_lines(value: &str) -> String {
    let build_line = |index| json!({ "key": build_key(index * 997 % ITEM_COUNT), "value": value }).to_string() + "\n";
    (0..ITEM_COUNT).map(build_line).collect()
}

fn list_keys(page: &Value) -> Vec<String> {
    page["items"].as_array().unwrap().iter().map(|item| item["key"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn commands_stream_every_item_with_and_without_a_daemon() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    let _daemon = phone.start_daemon(&[]);
    // A character straddles the input's chunks.
    let lines = build_lines(&"€".repeat(1300));
    let expected_keys: Vec<_> = (0..ITEM_COUNT).map(build_key).collect();
    for device in [&phone, &laptop] {
        device
            .run_with_input(&["import", "-"], [lines.as_bytes(), b"\xff"].concat())
            .expect_error("line 2501 is not valid");
        device.run_with_input(&["import", "-"], format!("{lines}{{")).expect_error("line 2501");
        assert_eq!(list_keys(&device.call(&["list"])), [""; 0]);
        device.run_with_input(&["import", "-"], &lines).expect_json(0);
        let list = device.call(&["list", "item/"]);
        assert!(list_keys(&list) == expected_keys && list["token"].is_string());
        let mut sorted_lines: Vec<_> = lines.lines().collect();
        sorted_lines.sort_unstable();
        assert!(device.run(&["export"]).stdout.lines().eq(sorted_lines));
    }
    sync_devices(&[&laptop, &phone, &laptop]);
    for device in [&phone, &laptop] {
        assert!(list_keys(&device.call(&["conflicts"])) == expected_keys);
    }
}

#[test]
fn unread_output_blocks_no_write() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.run_with_input(&["import", "-"], build_lines(&"x".repeat(10_000))).expect_json(0);
    let count_lines_around_put = |command: &str, key: &str| {
        let mut process = Process(laptop.build_command(PROGRAM).arg(command).stdout(Stdio::piped()).spawn().unwrap());
        let (mut stdout, mut text) = (process.0.stdout.take().unwrap(), String::new());
        stdout.read_exact(&mut [0]).unwrap();
        laptop.call(&["put", key, "value"]);
        stdout.read_to_string(&mut text).unwrap();
        assert!(process.0.wait().unwrap().success());
        text.lines().count()
    };
    assert_eq!(count_lines_around_put("list", "first"), ITEM_COUNT);
    let _daemon = laptop.start_daemon(&["--offline"]);
    assert_eq!(count_lines_around_put("export", "last"), ITEM_COUNT + 1, "an export is one snapshot");
}

#[test]
fn stalled_transfers_take_little_of_a_daemons_memory() {
    const CLIENT_COUNT: usize = 16;
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let lines = build_lines(&"x".repeat(4_000));
    laptop.run_with_input(&["import", "-"], &lines).expect_json(0);
    let daemon = laptop.start_daemon(&["--offline"]);
    let read_resident_mib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", daemon.get_pid())).unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB")).unwrap();
        size.trim().parse::<u64>().unwrap() >> 10
    };
    let send_request = |target: &str, declared_bytes: usize, body: &str| {
        let (address, token) = (daemon.get_field("http_address"), daemon.get_field("token"));
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        let head = format!("{target} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n");
        let request = format!("{head}Content-Length: {declared_bytes}\r\n\r\n{body}");
        std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
        stream
    };
    let initial_mib = read_resident_mib();
    let _imports = [(); 3 * CLIENT_COUNT].map(|()| send_request("POST /v1/import", lines.len(), &lines[..4_000_000]));
    let mut exports = [(); CLIENT_COUNT].map(|()| send_request("GET /v1/export", 0, ""));
    exports.iter_mut().for_each(|stream| stream.read_exact(&mut [0]).unwrap());
    let growth_mib = read_resident_mib().saturating_sub(initial_mib);
    assert!(growth_mib < 128, "{growth_mib} MiB");
}

#[test]
fn pages_show_writes_between_them_and_a_cursor_fits_only_its_operation() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    for device in [&laptop, &phone] {
        device.run_with_input(&["import", "-"], build_lines("old")).expect_json(0);
    }
    sync_devices(&[&phone, &laptop]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let client = HttpClient::for_daemon(&daemon);
    let read_page = |name, previous: &Value| client.post(name, json!({ "limit": 1, "page": previous["next_page"] }));
    let first = read_page("list", &Value::Null);
    let second = read_page("list", &first);
    let third = read_page("list", &second);
    assert_eq!(list_keys(&read_page("list", &first)), [build_key(1)], "a page can be read again");
    client.post("delete", json!({ "key": build_key(2), "replaces": third["items"][0]["token"] }));
    assert_eq!(list_keys(&read_page("list", &second)), [build_key(3)]);

    let conflicts = client.post("conflicts", json!({}));
    assert!(list_keys(&conflicts).len() == 1000 && conflicts["token"].is_null());
    assert_eq!(list_keys(&read_page("conflicts", &conflicts)), [build_key(1001)]);
    assert_eq!(client.fetch("POST", "list", json!({ "page": conflicts["next_page"] })).0, 400);
    assert_eq!(client.fetch("POST", "conflicts", json!({ "page": first["next_page"] })).0, 400);
}

/// Returns the keys of each page of changes after `cursor`, and the last cursor.
fn read_change_pages(client: &HttpClient, cursor: &Value) -> (Vec<Vec<String>>, Value) {
    let (mut pages, mut page) = (Vec::new(), json!({ "cursor": cursor, "has_more": true }));
    while page["has_more"] == true {
        page = client.post("changes", json!({ "prefix": "item/", "after": page["cursor"], "limit": 700 }));
        pages.push(list_keys(&page));
    }
    (pages, page["cursor"].take())
}

#[test]
fn pages_of_changes_deliver_each_key_of_the_log_and_of_the_unsynced_writes() {
    // The second size ends a page by its bytes.
    for (value_bytes, page_count) in [(10, 4), (8192, 5)] {
        let fixture = Fixture::start();
        let [laptop] = fixture.join_owners(["laptop"]);
        let cloud = service_api::build_client(&fixture, 0, &fixture.household);
        let cursor = cloud.post("changes", json!({ "prefix": "item/" }))["cursor"].take();
        let lines = build_lines(&"x".repeat(value_bytes));
        let (synced, unsynced) = lines.split_at(lines.len() / 2);
        laptop.run_with_input(&["import", "-"], synced).expect_json(0);
        laptop.call(&["sync"]);
        laptop.call(&["put", "elsewhere", "value"]);
        laptop.run_with_input(&["import", "-"], unsynced).expect_json(0);
        let check_pages = |client: &HttpClient| {
            let (pages, last_cursor) = read_change_pages(client, &cursor);
            assert_eq!(pages.len(), page_count);
            assert!(pages.iter().all(|keys| keys.is_sorted()));
            let mut keys = pages.concat();
            keys.sort_unstable();
            assert!(keys.into_iter().eq((0..ITEM_COUNT).map(build_key)));
            assert_eq!(read_change_pages(client, &last_cursor).0, [[""; 0]]);
        };
        let daemon = laptop.start_daemon(&["--offline"]);
        check_pages(&HttpClient::for_daemon(&daemon));
        assert_eq!(HttpClient::for_daemon(&daemon).post("unsynced", json!({}))["item_count"], ITEM_COUNT / 2 + 1);
        drop(daemon);
        laptop.call(&["sync"]);
        check_pages(&cloud);
    }
}

#[test]
fn a_node_scans_a_long_log_for_a_narrow_prefix_in_several_pages() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let cloud = service_api::build_client(&fixture, 0, &fixture.household);
    let cursor = cloud.post("changes", json!({ "prefix": "item/" }))["cursor"].take();
    let build_line = |index: usize| {
        let value: String = (0..500).map(|_| format!("{:016x}", rand::random::<u64>())).collect();
        json!({ "key": format!("other/{index}"), "value": value }).to_string() + "\n"
    };
    laptop.run_with_input(&["import", "-"], (0..ITEM_COUNT).map(build_line).collect::<String>()).expect_json(0);
    laptop.call(&["put", "item/last", "value"]);
    laptop.call(&["sync"]);
    let (pages, _) = read_change_pages(&cloud, &cursor);
    assert!(pages.len() > 1 && pages.concat() == ["item/last"], "{pages:?}");
}

#[test]
fn an_unread_export_blocks_neither_compact_nor_verify_and_is_no_read() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.run_with_input(&["import", "-"], build_lines(&"x".repeat(10_000))).expect_json(0);
    let daemon = laptop.start_daemon(&["--offline"]);
    let client = HttpClient::for_daemon(&daemon).with_header("homestate-caller", "planner");
    let expected_text = laptop.run(&["export"]).stdout;
    let mut export = client.send_request("GET", "export", String::new()).into_body().into_reader();
    client.post("compact", json!({}));
    client.post("verify", json!({}));
    let mut text = String::new();
    export.read_to_string(&mut text).unwrap();
    assert!(text == expected_text, "the export has {} of {} bytes", text.len(), expected_text.len());

    for (key, is_export_read, expected) in [("seat", false, &["planned", "unseen"][..]), ("meal", true, &["planned"])] {
        laptop.call(&["put", key, "unseen"]);
        let mut export = client.send_request("GET", "export", String::new()).into_body().into_reader();
        client.post("compact", json!({}));
        if is_export_read {
            std::io::copy(&mut export, &mut std::io::sink()).unwrap();
        }
        client.post("put", json!({ "key": key, "value": "planned" }));
        assert_eq!(laptop.get_values(key), expected);
    }
}

#[test]
fn a_cursor_between_pages_is_short_after_offline_writes_of_many_processes() {
    const KEY_COUNT: usize = 200;
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let token = laptop.read_token("list", "item/");
    let expected_keys: Vec<String> = (0..KEY_COUNT).map(build_key).collect();
    expected_keys.iter().for_each(|key| drop(laptop.call(&["put", key, "value"])));
    // Returns the keys of up to `page_count` pages, and the last cursor.
    let read_pages = |mut cursor: Value, page_count: usize| {
        let (daemon, mut keys) = (laptop.start_daemon(&["--offline"]), Vec::new());
        for _ in 0..page_count {
            let request = json!({ "prefix": "item/", "after": cursor, "limit": 10 });
            let mut page = HttpClient::for_daemon(&daemon).post("changes", request);
            cursor = page["cursor"].take();
            assert!(page["reset"] == false && cursor.as_str().unwrap().len() < 1500, "{cursor}: {page}");
            keys.extend(page["items"].as_array().unwrap().iter().map(|item| item["key"].as_str().unwrap().to_owned()));
        }
        (keys, cursor)
    };
    let (first_keys, cursor) = read_pages(token.into(), 15);
    assert_eq!([first_keys, read_pages(cursor.clone(), 5).0].concat(), expected_keys);

    laptop.call(&["sync"]);
    let later_keys = read_pages(cursor, 20).0;
    assert!(later_keys.ends_with(&expected_keys[150..]), "{later_keys:?}");
}

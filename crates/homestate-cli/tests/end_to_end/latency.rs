//! Measures each operation through each interface, on a small store and on one of 50 MB:
//! `cargo test --release -p homestate-cli --test end_to_end latency -- --ignored --nocapture`.
//!
//! A time includes the client's work of encoding the request and parsing the response.

use std::{sync::Arc, time::Instant};

use homestate::{Options, action::MemoryGuard};
use serde_json::{Value, json};

use crate::{http::HttpClient, mcp::Agent, service_api, support::*};

const VALUE_BYTES: usize = 250;
const LISTED_ITEMS: usize = 20;

struct Workload {
    item_count: usize,
}

fn format_key(index: usize) -> String {
    format!("item/{:05}/{:02}", index / LISTED_ITEMS, index % LISTED_ITEMS)
}

fn generate_value() -> String {
    (0..VALUE_BYTES).map(|_| rand::random_range('a'..='h')).collect()
}

/// Returns the median and the 99th percentile in microseconds, as a table cell.
fn measure_calls<T>(count: usize, mut prepare: impl FnMut() -> T, mut call: impl FnMut(T)) -> String {
    let time_call = |_| {
        let (input, started_at) = (prepare(), Instant::now());
        call(input);
        started_at.elapsed().as_micros()
    };
    let mut durations: Vec<u128> = (0..count).map(time_call).collect();
    durations.sort_unstable();
    format!("{} / {}", durations[count / 2], durations[count * 99 / 100])
}

impl Workload {
    /// Prints one row. `get` returns the token of its read, and `list` the number of items.
    fn print_row(
        &self,
        interface: &str,
        count: usize,
        put: impl Fn(String, String),
        get: impl Fn(&str) -> Value,
        list: impl Fn(&str) -> usize,
        submit: impl Fn(Value) -> Value,
    ) {
        let draw_key = || format_key(rand::random_range(0..self.item_count));
        let build_action = || {
            let reads = Vec::from_iter(Some(get(&draw_key())).filter(Value::is_string));
            json!({ "request_id": rand::random::<u64>().to_string(), "kind": "gated", "reads": reads })
        };
        // The actions come first, so that an MCP session has few reads to attach.
        let gated = measure_calls(count.min(200), build_action, |action| assert_eq!(submit(action), "committed"));
        let put =
            measure_calls(count, || (format!("new/{}", draw_key()), generate_value()), |(key, value)| put(key, value));
        let get = measure_calls(count, draw_key, |key| drop(get(&key)));
        let list = measure_calls(count, draw_key, |key| assert_eq!(list(&key[..key.len() - 2]), LISTED_ITEMS));
        println!("| {interface} | {put} | {get} | {list} | {gated} |");
    }

    fn measure_library(&self, device: &Device) {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let _context = runtime.enter();
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let device = homestate::Device::open(&device.directory, options).unwrap();
        device.start_background_sync();
        let run_action = |action| device.run_action(serde_json::from_value(action).unwrap(), TIMEOUT);
        self.print_row(
            "Rust library",
            2_000,
            |key, value| _ = device.put(&key, value).unwrap(),
            |key| json!(device.get(key).unwrap().token),
            |prefix| device.list(prefix).unwrap().items.len(),
            |action| json!(runtime.block_on(run_action(action)).unwrap().state),
        );
        runtime.block_on(device.close());
    }

    fn measure_http(&self, interface: &str, client: &HttpClient) {
        self.print_row(
            interface,
            2_000,
            |key, value| drop(client.post("put", json!({ "key": key, "value": value }))),
            |key| client.post("get", json!({ "key": key }))["token"].take(),
            |prefix| count_items(client.post("list", json!({ "prefix": prefix }))),
            |action| client.post("action/submit", json!({ "action": action }))["state"].take(),
        );
    }

    fn measure_mcp(&self, interface: &str, agent: &Agent) {
        self.print_row(
            interface,
            300,
            |key, value| drop(agent.call_tool("remember", json!({ "key": key, "value": value }))),
            |key| agent.call_tool("recall", json!({ "key": key }))["token"].take(),
            |prefix| count_items(agent.call_tool("recall", json!({ "prefix": prefix }))),
            |action| agent.call_tool("submit_action", action)["state"].take(),
        );
    }

    fn measure_commands(&self, interface: &str, device: &Device) {
        self.print_row(
            interface,
            100,
            |key, value| drop(device.call(&["put", &key, &value])),
            |key| device.read_token("get", key).into(),
            |prefix| count_items(device.call(&["list", prefix])),
            |action| device.submit_action(&action, &[]).expect_json(0)["state"].take(),
        );
    }
}

fn count_items(page: Value) -> usize {
    page["items"].as_array().unwrap().len()
}

#[test]
#[ignore = "a measurement"]
fn measure_latency_of_each_interface() {
    for item_count in [1_000, 200_000] {
        let (fixture, workload) = (Fixture::start(), Workload { item_count });
        let [laptop] = fixture.join_owners(["laptop"]);
        let lines = (0..item_count)
            .map(|index| format!("{}\n", json!({ "key": format_key(index), "value": generate_value() })));
        laptop.run_with_input(&["import", "-"], lines.collect::<String>()).expect_json(0);
        laptop.call(&["sync"]);
        println!(
            "\n{item_count} items; median / p99 in us\n| Interface | put | get | list of {LISTED_ITEMS} | gated action |"
        );
        workload.measure_library(&laptop);
        workload.measure_commands("Command", &laptop);
        workload.measure_mcp("MCP", &Agent::connect(&laptop));
        let daemon = laptop.start_daemon(&[]);
        workload.measure_http("HTTP, daemon", &HttpClient::for_daemon(&daemon));
        workload.measure_commands("Command, daemon", &laptop);
        workload.measure_mcp("MCP, daemon", &Agent::connect(&laptop));
        drop(daemon);
        workload.measure_http("HTTP, cloud node", &service_api::build_client(&fixture, 0, &fixture.household));
    }
}

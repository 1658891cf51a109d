//! One JSON input gives one result in every interface. The bindings' own tests have the same inputs.

use std::{collections::BTreeMap, fs, sync::mpsc};

use axum::{Router, routing::post};
use homestate_server::{
    config::{Config, WebhookConfig},
    launcher::ClusterOptions,
};
use serde_json::json;

use crate::{http::HttpClient, mcp::RawAgent, service_api::build_client, support::*};

const LONE_SURROGATES: [&str; 2] = [r#""\ud83d""#, r#"{"a": ["\udc00"]}"#];

/// Sends JSON text, and returns the response if it is no error.
type Call<'a> = Box<dyn FnMut(&str) -> Option<String> + 'a>;

fn list_valid_inputs() -> Vec<String> {
    let texts = ["94.95886283158103", "18446744073709551617", "[7, 30]", r#"{"b": 1.50, "a": "\u00e9"}"#];
    texts.map(String::from).into_iter().chain(["[".repeat(125) + &"]".repeat(125)]).collect()
}

fn call_command<'a>(device: &'a Device, arguments: &'a [&str]) -> Call<'a> {
    Box::new(|text| {
        Some(device.run_with_input(arguments, text)).filter(|run| run.exit_code == Some(0)).map(|run| run.stdout)
    })
}

/// `template` has `{}` where the text goes.
fn call_http<'a>(client: &'a HttpClient, path: &'a str, template: &'a str) -> Call<'a> {
    Box::new(|text| {
        let response = client.send_request("POST", path, template.replace("{}", text));
        assert!([200, 400].contains(&response.status().as_u16()));
        response.status().is_success().then(|| response.into_body().read_to_string().unwrap())
    })
}

fn call_tool<'a>(device: &Device, name: &'a str) -> Call<'a> {
    let mut agent = RawAgent::connect(device, RECORDING_HANDLER);
    Box::new(move |text| Some(agent.call_tool(name, text)).filter(|line| line.contains(r#""isError":false"#)))
}

/// Starts a cluster whose webhook target reports each body.
fn start_with_webhook() -> (Fixture, mpsc::Receiver<String>) {
    let (sender, bodies) = mpsc::channel();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    listener.set_nonblocking(true).unwrap();
    let router = Router::new().route("/", post(async move |body: String| drop(sender.send(body))));
    let serve = async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
    std::thread::spawn(|| tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve));
    let mut fixture = Fixture::start_with(ClusterOptions::for_loopback(3, None).unwrap(), |directory| {
        for path in (1..=3).map(|node| directory.get_config_path(node)) {
            let (url, secret_file) = (url.clone(), path.with_file_name("webhook-secret"));
            fs::write(&secret_file, "whsec_dGVzdC1vbmx5LXdlYmhvb2stc2VjcmV0").unwrap();
            let target = WebhookConfig { url, secret_file, idempotency_window_s: None, timeout_s: 60, ca_file: None };
            let webhooks = BTreeMap::from([("*".to_owned(), target)]);
            Config { webhooks, ..Config::load(&path).unwrap() }.save(&path).unwrap();
        }
    });
    fixture.household = fixture.create_household();
    (fixture, bodies)
}

#[test]
fn values_payloads_and_results_keep_their_text() {
    let (fixture, webhook_bodies) = start_with_webhook();
    let [laptop, hub] = fixture.join_owners(["laptop", "hub"]);
    let daemon_process = hub.start_daemon(&["--exec", RECORDING_HANDLER]);
    let (daemon, cloud) = (HttpClient::for_daemon(&daemon_process), build_client(&fixture, 0, &fixture.household));
    let submit = ["action", "submit", "-", "--exec", RECORDING_HANDLER];
    let mut writers = [
        ("import", call_command(&laptop, &["import", "-"])),
        ("daemon-put", call_http(&daemon, "put", "{}")),
        ("daemon-write", call_http(&daemon, "write", r#"{"writes": [{}]}"#)),
        ("cloud-put", call_http(&cloud, "put", "{}")),
        ("mcp-remember", call_tool(&laptop, "remember")),
    ];
    let mut submitters = [
        ("cli", "device", call_command(&laptop, &submit)),
        ("cli-daemon", "device", call_command(&hub, &submit)),
        ("cli-webhook", "cloud", call_command(&laptop, &submit)),
        ("daemon", "device", call_http(&daemon, "action/submit", r#"{"action": {}}"#)),
        ("cloud", "cloud", call_http(&cloud, "action/submit", r#"{"action": {}}"#)),
        ("mcp", "device", call_tool(&laptop, "submit_action")),
        ("mcp-daemon", "device", call_tool(&hub, "submit_action")),
    ];
    let mut expected_lines = Vec::new();
    for (index, text) in list_valid_inputs().iter().map(String::as_str).chain(LONE_SURROGATES).enumerate() {
        let is_valid = !LONE_SURROGATES.contains(&text);
        let mut build_write = |name: &str| {
            let key = format!("{name}/{index}");
            expected_lines.extend(is_valid.then(|| json!({ "key": key, "value": text }).to_string()));
            format!(r#"{{"key": "{key}", "value": {text}}}"#)
        };
        for (name, write) in &mut writers {
            assert_eq!(write(&build_write(name)).is_some(), is_valid, "{name}: {text}");
        }
        for (name, executor, submit) in &mut submitters {
            let fields = format!(r#""executor": "{executor}", "payload": {text}, "writes": [{}]"#, build_write(name));
            let response = submit(&format!(r#"{{"request_id": "{name}-{index}", "kind": "echo", {fields}}}"#));
            assert_eq!(response.is_some(), is_valid, "{name}: {text}");
            if is_valid {
                let effect = match *executor {
                    "cloud" => webhook_bodies.recv_timeout(TIMEOUT).unwrap(),
                    _ => fs::read_to_string(fixture.get_path("effects.jsonl")).unwrap().lines().last().unwrap().into(),
                };
                assert!(
                    effect.contains(&format!("{name}-{index}")) && effect.contains(&format!(r#""payload":{text}"#)),
                    "{name}: {effect}"
                );
            }
        }

        let request_id = format!("reported-{index}");
        laptop.submit_action(&json!({ "request_id": request_id, "kind": "note" }), &[]).expect_json(0);
        let report = laptop.run(&["action", "report", &request_id, "--outcome=succeeded", "--result", text]);
        assert_eq!(report.exit_code == Some(0), is_valid, "{report:?}");
        if is_valid {
            hub.call(&["sync"]);
            for response in [
                Some(report.stdout),
                call_command(&hub, &["action", "list"])(""),
                call_http(&daemon, "action/list", "")(""),
                call_http(&cloud, "action/list", "")(""),
                call_tool(&laptop, "get_action_status")(&json!({ "request_id": request_id }).to_string()),
            ] {
                assert!(response.as_ref().unwrap().contains(&format!(r#""result":{text}"#)), "{response:?}");
            }
        }
    }
    sync_devices(&[&hub, &laptop]);
    let mut export = laptop.build_command(PROGRAM);
    export.arg("export");
    expected_lines.sort();
    assert_eq!(run_process(export, b"").stdout.lines().collect::<Vec<_>>(), expected_lines);
}

#[test]
fn household_create_reads_a_policy_as_policy_set_does() {
    let fixture = Fixture::start();
    let arguments = ["household", "create", "--cluster=cluster", "--name=test", "--policy=-"];
    let create_household = |policy| fixture.get_device("operator").run_with_input(&arguments, policy);
    create_household(r#"{"kinds": {"pay": {"grant": "grant/pay"}, "pay": {}}}"#).expect_error("listed twice");
    create_household("\u{feff}{\"kinds\": {}}\r\n").expect_json(0);
}

//! A blocking client of the HTTP API, and the checks that the daemon and a cloud node both pass.

use std::{
    io::{BufRead, BufReader},
    sync::LazyLock,
};

use serde_json::{Value, json};

use crate::support::{Daemon, TIMEOUT};

/// Keeps connections open between requests.
static AGENT: LazyLock<ureq::Agent> = LazyLock::new(|| {
    ureq::Agent::config_builder()
        .http_status_as_error(false)
        .proxy(None)
        .timeout_recv_response(Some(TIMEOUT))
        .timeout_recv_body(Some(TIMEOUT))
        .build()
        .new_agent()
});

pub struct HttpClient {
    pub base_url: String,
    pub headers: Vec<(&'static str, String)>,
}

pub struct Event {
    pub name: String,
    pub id: String,
    pub data: Value,
}

pub struct EventStream(Box<dyn BufRead>);

impl HttpClient {
    pub fn new(base_url: String, token: &str) -> Self {
        Self { base_url, headers: vec![("authorization", format!("Bearer {token}"))] }
    }

    pub fn for_daemon(daemon: &Daemon) -> Self {
        Self::new(format!("http://{}/v1", daemon.get_field("http_address")), daemon.get_field("token"))
    }

    pub fn with_header(&self, name: &'static str, value: &str) -> Self {
        let others = self.headers.iter().filter(|(other, _)| *other != name).cloned();
        Self { base_url: self.base_url.clone(), headers: others.chain([(name, value.to_owned())]).collect() }
    }

    pub fn send_request(
        &self,
        method: &str,
        path: &str,
        body: impl ureq::AsSendBody,
    ) -> ureq::http::Response<ureq::Body> {
        let request = ureq::http::Request::builder().method(method).uri(format!("{}/{path}", self.base_url));
        let request = self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        AGENT.run(request.body(body).unwrap()).unwrap()
    }

    /// Returns the status and the JSON body.
    pub fn fetch(&self, method: &str, path: &str, body: Value) -> (u16, Value) {
        let response = self.send_request(method, path, if body.is_null() { String::new() } else { body.to_string() });
        (response.status().as_u16(), serde_json::from_slice(&response.into_body().read_to_vec().unwrap()).unwrap())
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Value {
        let (status, document) = self.fetch("POST", path, body);
        assert_eq!(status, 200, "{path}: {document}");
        document
    }

    pub fn open_stream(&self, path: &str) -> EventStream {
        let response = self.send_request("GET", path, String::new());
        assert_eq!((response.status().as_u16(), response.headers()["x-accel-buffering"].as_bytes()), (200, &b"no"[..]));
        EventStream(Box::new(BufReader::new(response.into_body().into_reader())))
    }
}

impl EventStream {
    /// Skips events until one has the name `expected`.
    pub fn read_event(&mut self, expected: &str) -> Event {
        let mut event = Event { name: String::new(), id: String::new(), data: Value::Null };
        for line in (&mut self.0).lines() {
            match line.unwrap().split_once(": ") {
                Some(("event", name)) => event.name = name.to_owned(),
                Some(("id", id)) => event.id = id.to_owned(),
                Some(("data", data)) => event.data = serde_json::from_str(data).unwrap(),
                None if event.name == expected => return event,
                _ => {}
            }
        }
        panic!("the stream ended before a {expected} event");
    }
}

fn collect_keys(page: &Value) -> Vec<&str> {
    page["items"].as_array().unwrap().iter().map(|item| item["key"].as_str().unwrap()).collect()
}

pub fn check_paged_list(client: &HttpClient) {
    client.post("write", json!({ "writes": (["p/a", "p/b", "p/c"].map(|key| json!({ "key": key, "value": key }))) }));
    let (status, first) = client.fetch("GET", "list?prefix=p%2F&limit=2", Value::Null);
    assert_eq!((status, collect_keys(&first), &first["token"]), (200, vec!["p/a", "p/b"], &Value::Null));
    client.post("put", json!({ "key": "p/a", "value": "changed between two pages", "overwrite": true }));
    let last = client.post("list", json!({ "prefix": "p/", "limit": 2, "page": first["next_page"] }));
    assert_eq!((collect_keys(&last), &last["next_page"]), (vec!["p/c"], &Value::Null));
    let action = json!({ "request_id": "paged", "kind": "plan", "reads": [last["token"]] });
    assert_eq!(client.post("action/submit", json!({ "action": action }))["changed_keys"], json!(["p/a"]));

    client.post("action/submit", json!({ "action": { "request_id": "second", "kind": "plan" } }));
    let first_actions = client.post("action/list", json!({ "limit": 1 }));
    let last_actions = client.post("action/list", json!({ "limit": 1, "page": first_actions["next_page"] }));
    assert_eq!(
        (&last_actions["actions"][0]["request_id"], &last_actions["next_page"]),
        (&json!("paged"), &Value::Null)
    );

    client.post("delete", json!({ "key": "p/b", "overwrite": true }));
    let first = client.post("changes", json!({ "prefix": "p/", "after": last["token"], "limit": 1 }));
    let second = client.post("changes", json!({ "prefix": "p/", "after": first["cursor"], "limit": 1 }));
    assert_eq!(
        (collect_keys(&first), &first["has_more"], collect_keys(&second)),
        (vec!["p/a"], &json!(true), vec!["p/b"])
    );
    assert_eq!(client.post("changes", json!({ "prefix": "p/", "after": second["cursor"] }))["items"], json!([]));
}

pub fn check_change_stream(client: &HttpClient) {
    let mut stream = client.open_stream("changes/stream?prefix=s/");
    client.post("put", json!({ "key": "elsewhere", "value": "0" }));
    client.post("put", json!({ "key": "s/live", "value": "1" }));
    assert_eq!(stream.read_event("item").data["key"], "s/live");
    let cursor = stream.read_event("checkpoint").id;
    drop(stream);
    client.post("put", json!({ "key": "s/missed", "value": "2" }));
    let mut resumed = client.with_header("last-event-id", &cursor).open_stream("changes/stream?prefix=s/");
    assert_eq!(resumed.read_event("item").data["key"], "s/missed");
}

pub fn check_errors(client: &HttpClient) {
    let get_status = |client: &HttpClient, method, path, body| {
        let (status, document) = client.fetch(method, path, body);
        assert!(document["error"].is_string(), "{document}");
        status
    };
    assert_eq!(get_status(&client.with_header("authorization", "Bearer wrong"), "GET", "get?key=a", Value::Null), 401);
    assert_eq!(get_status(client, "POST", "put", json!({ "key": "a" })), 400);
    assert_eq!(get_status(client, "POST", "put", json!({ "key": "\0policy", "value": "" })), 400);
    assert_eq!(get_status(client, "POST", "list", json!({ "prefix": "\0" })), 400);
    assert_eq!(get_status(client, "GET", "put?key=a&value=b", Value::Null), 405);
    for (path, expected) in [("get", "GET, POST"), ("put", "POST"), ("changes/stream", "GET")] {
        let response = client.send_request("PUT", path, String::new());
        assert_eq!((response.status().as_u16(), response.headers()["allow"].to_str().unwrap()), (405, expected));
    }
    let lowercase = client.with_header("authorization", &client.headers[0].1.replace("Bearer", "bearer"));
    assert_eq!(lowercase.fetch("GET", "get?key=a", Value::Null).0, 200);
    for path in ["get?key=caf%E9", "get?key=off/50%de", "list?prefix=%FF", "changes/stream?prefix=%C3", "g%E9t?key=a"] {
        assert_eq!(get_status(client, "GET", path, Value::Null), 400, "{path}");
    }
    assert_eq!(get_status(client, "GET", "absent", Value::Null), 404);
    assert_eq!(get_status(client, "GET", "action/status?request_id=absent", Value::Null), 404);
}

#[test]
fn import_and_export_reject_parameters() {
    let fixture = crate::support::Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let daemon = hub.start_daemon(&["--offline"]);
    let client = HttpClient::for_daemon(&daemon);
    assert_eq!(client.send_request("GET", "export?prefix=public/", String::new()).status(), 400);
    assert_eq!(client.fetch("POST", "import?dry_run=true", json!({ "key": "diary", "value": "secret" })).0, 400);
    assert_eq!(hub.run(&["export"]).stdout, "");
}

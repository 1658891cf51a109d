//! An HTTP write that names no read does not supersede another writer's version.

mod clients;
mod properties;
mod read_only;
mod unread_versions;

use serde_json::json;

use crate::{http::HttpClient, support::*};

/// `deliver` makes the writes of `phone` visible to `client`.
fn check_overwrites(client: &HttpClient, phone: &Device, deliver: impl Fn()) {
    let put_on_phone = |key| {
        phone.call(&["sync"]);
        phone.call(&["put", key, "phone"]);
        phone.call(&["sync"]);
        deliver();
    };
    let get_versions = |key| client.post("get", json!({ "key": key }))["versions"].take();
    put_on_phone("seat");
    let item = client.post("get", json!({ "key": "seat" }));
    for (operation, body) in [
        ("put", json!({ "key": "seat", "value": "client" })),
        ("put", json!({ "key": "seat", "value": "client", "request_id": "first" })),
        ("delete", json!({ "key": "seat" })),
        ("write", json!({ "writes": [{ "key": "meal", "value": "client" }, { "key": "seat", "deleted": true }] })),
    ] {
        let (status, error) = client.fetch("POST", operation, body);
        assert_eq!((status, &error["code"], &error["item"]["versions"]), (409, &json!("conflict"), &item["versions"]));
    }
    assert_eq!((get_versions("seat"), get_versions("meal")), (item["versions"].clone(), json!([])));

    let (_, error) = client.fetch("POST", "delete", json!({ "key": "seat" }));
    client.post("put", json!({ "key": "seat", "value": "informed", "replaces": error["item"]["token"] }));
    let own_write = json!({ "key": "seat", "value": "own", "request_id": "first" });
    let written = client.post("put", own_write.clone());
    deliver();
    put_on_phone("seat");
    assert_eq!(client.post("put", own_write), written);
    assert_eq!(get_versions("seat")[0]["value"], "phone");

    for (operation, body) in [
        ("put", json!({ "key": "seat", "value": "client", "overwrite": true })),
        ("write", json!({ "writes": [{ "key": "seat", "value": "client" }], "overwrite": true })),
        ("write", json!({ "writes": [{ "key": "seat", "value": "client", "overwrite": true }] })),
    ] {
        client.post(operation, body);
        let versions = get_versions("seat");
        assert_eq!((&versions[0]["value"], versions.as_array().unwrap().len()), (&json!("client"), 1));
        deliver();
        put_on_phone("seat");
    }

    let build_submission = |request_id: &str, reads| {
        let writes = json!([{ "key": "seat", "value": request_id }]);
        json!({ "action": { "request_id": request_id, "kind": "plan", "reads": reads, "writes": writes } })
    };
    let (status, error) = client.fetch("POST", "action/submit", build_submission("unread", json!([])));
    assert_eq!((status, &error["item"]["versions"]), (409, &get_versions("seat")), "{error}");
    assert_eq!(client.fetch("POST", "action/status", json!({ "request_id": "unread" })).0, 404);
    let informed = build_submission("informed", json!([error["item"]["token"]]));
    let (own, mut forced) = (build_submission("own", json!([])), build_submission("unread", json!([])));
    for submission in [informed, own.clone()] {
        assert_eq!(client.post("action/submit", submission)["state"], "committed");
    }
    put_on_phone("seat");
    assert_eq!(client.post("action/submit", own)["state"], "committed");
    assert_eq!(get_versions("seat")[0]["value"], "phone");
    forced["overwrite"] = true.into();
    client.post("action/submit", forced);
    assert_eq!(get_versions("seat")[0]["value"], "unread");

    put_on_phone("seat");
    let writes = json!([{ "key": "seat", "value": "reported" }]);
    let mut report = json!({ "request_id": "own", "report": { "outcome": "succeeded", "writes": writes } });
    let (status, error) = client.fetch("POST", "action/report", report.clone());
    assert_eq!((status, &error["item"]["versions"]), (409, &get_versions("seat")), "{error}");
    let retry = report.clone();
    report["overwrite"] = true.into();
    client.post("action/report", report);
    assert_eq!(get_versions("seat")[0]["value"], "reported");
    put_on_phone("seat");
    client.post("action/report", retry);
    assert_eq!(get_versions("seat")[0]["value"], "phone");

    client.post("delete", json!({ "key": "seat", "overwrite": true }));
    assert_eq!(get_versions("seat"), json!([]));
}

#[test]
fn the_daemon_refuses_an_unread_overwrite_and_the_put_command_does_not() {
    let fixture = Fixture::start();
    let [phone, hub] = fixture.join_owners(["phone", "hub"]);
    let daemon = hub.start_daemon(&[]);
    check_overwrites(&HttpClient::for_daemon(&daemon).with_header("homestate-session", "app"), &phone, || {
        sync_devices(&[&hub])
    });
    phone.call(&["put", "note", "phone"]);
    sync_devices(&[&phone, &hub]);
    hub.call(&["put", "note", "hub"]);
    assert_eq!(hub.get_values("note"), ["hub"]);
}

#[test]
fn the_daemon_refuses_an_import_that_overwrites_and_the_import_command_does_not() {
    let fixture = Fixture::start();
    let [phone, hub] = fixture.join_owners(["phone", "hub"]);
    ["seat", "meal"].into_iter().for_each(|key| _ = phone.call(&["put", key, "phone"]));
    sync_devices(&[&phone, &hub]);
    let daemon = hub.start_daemon(&[]);
    let (client, line) = (HttpClient::for_daemon(&daemon), json!({ "key": "seat", "value": "client" }));
    let (status, error) = client.fetch("POST", "import", line.clone());
    assert_eq!((status, &error["item"]["versions"][0]["value"]), (409, &json!("phone")), "{error}");
    assert_eq!(hub.get_values("seat"), ["phone"]);
    client.post("import?overwrite=true", line.clone());
    assert_eq!(client.fetch("POST", "import", line).0, 409);
    hub.run_with_input(&["import", "-"], r#"{"key": "meal", "value": "command"}"#).expect_json(0);
    assert_eq!([hub.get_values("seat"), hub.get_values("meal")], [["client"], ["command"]]);
}

#[test]
fn the_cloud_refuses_an_unread_overwrite() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    check_overwrites(&crate::service_api::build_client(&fixture, 0, &fixture.household), &phone, || {});
}

#[test]
fn an_anonymous_client_replaces_no_value_of_its_daemon_without_a_token_or_overwrite() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    let daemon = hub.start_daemon(&["--offline"]);
    let client = HttpClient::for_daemon(&daemon);
    let build_put = |key: &str, value: &str| json!({ "key": key, "value": value });
    hub.call(&["put", "command", "other"]);
    client.with_header("homestate-caller", "planner").post("put", build_put("caller", "other"));
    let action = json!({ "request_id": "timer", "kind": "set_timer", "writes": [build_put("action", "other")] });
    hub.submit_action(&action, &["--offline"]).expect_json(0);
    for key in ["command", "caller", "action"] {
        let (status, error) = client.fetch("POST", "put", build_put(key, "first"));
        assert_eq!((status, hub.get_values(key).concat()), (409, "other".to_owned()), "{key}");
        client.post("put", json!({ "key": key, "value": "first", "replaces": error["item"]["token"] }));
        let (status, error) = client.fetch("POST", "put", build_put(key, "second"));
        assert!(status == 409 && error["error"].as_str().unwrap().contains("Homestate-Caller"), "{error}");
        assert_eq!(hub.get_values(key), ["first"]);
        client.post("put", json!({ "key": key, "value": "second", "overwrite": true }));
        assert_eq!(hub.get_values(key), ["second"]);
    }
}

#[test]
fn a_forbidden_write_is_refused_as_forbidden_and_not_as_an_overwrite() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let hub = fixture.join_household(&fixture.household, "hub", "member");
    let policy = json!({ "kinds": { "*": {} }, "writers": { "rule/": { "roles": ["owner"] } } });
    phone.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    phone.call(&["put", "rule/seat", "owner"]);
    sync_devices(&[&phone, &hub]);
    let daemon = hub.start_daemon(&[]);
    for client in [HttpClient::for_daemon(&daemon), crate::service_api::build_client(&fixture, 0, &fixture.household)] {
        let write = json!({ "key": "rule/seat", "value": "member" });
        assert_eq!(client.fetch("POST", "put", write.clone()).0, 403);
        let action = json!({ "request_id": "seat", "kind": "plan", "writes": [write] });
        assert_eq!(client.post("action/submit", json!({ "action": action }))["state"], "refused");
    }
}

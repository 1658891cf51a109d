//! An HTTP write that names no read does not supersede another writer's version.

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
    client.post("delete", json!({ "key": "seat", "overwrite": true }));
    assert_eq!(get_versions("seat"), json!([]));
}

#[test]
fn the_daemon_refuses_an_unread_overwrite_and_the_put_command_does_not() {
    let fixture = Fixture::start();
    let [phone, hub] = fixture.join_owners(["phone", "hub"]);
    let daemon = hub.start_daemon(&[]);
    check_overwrites(&HttpClient::for_daemon(&daemon), &phone, || sync_devices(&[&hub]));
    phone.call(&["put", "note", "phone"]);
    sync_devices(&[&phone, &hub]);
    hub.call(&["put", "note", "hub"]);
    assert_eq!(hub.get_values("note"), ["hub"]);
}

#[test]
fn the_cloud_refuses_an_unread_overwrite() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    check_overwrites(&crate::service_api::build_client(&fixture, 0, &fixture.household), &phone, || {});
}

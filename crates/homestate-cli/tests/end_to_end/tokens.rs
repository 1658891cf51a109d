//! A token is valid only in its household, and only for the items that its read returned.

use homestate::ReadToken;
use serde_json::{Value, json};

use crate::{service_api::build_client, support::*};

fn build_action(request_id: &str, token: &str) -> Value {
    let spend = json!({ "budget": "weekly", "amount": 1 });
    json!({ "request_id": request_id, "kind": "book_flight", "spend": spend, "reads": [token] })
}

fn convert_to_version_1(token: &str) -> String {
    let mut token: ReadToken = token.parse().unwrap();
    token.point.origin = None;
    token.to_string()
}

#[test]
fn a_token_of_another_household_neither_commits_nor_overwrites() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let neighbour = fixture.join_household(&fixture.create_household(), "neighbour", "owner");
    for device in [&phone, &neighbour] {
        device.set_up_contracts();
        device.call(&["put", "rule/seat", &device.id]);
        device.call(&["sync"]);
    }
    let client = build_client(&fixture, 0, &fixture.household);
    for token in [neighbour.read_token("list", "rule/"), neighbour.read_token("get", "rule/seat")] {
        phone.submit_action(&build_action("foreign", &token), &[]).expect_error("not of household");
        phone.run(&["put", "rule/seat", "other", "--replaces", &token]).expect_error("not of household");
        for (operation, request) in [
            ("action/submit", json!({ "action": build_action("foreign", &token) })),
            ("put", json!({ "key": "rule/seat", "value": "other", "replaces": token })),
            ("changes", json!({ "prefix": "rule/", "after": token })),
        ] {
            assert_eq!(client.fetch("POST", operation, request).0, 400, "{operation}");
        }
    }
    phone.call(&["sync"]);
    assert_eq!(phone.get_values("rule/seat"), [phone.id.as_str()]);
    let own_action = json!({ "action": build_action("own", &phone.read_token("list", "rule/")) });
    assert_eq!(client.post("action/submit", own_action)["state"], "committed");
}

#[test]
fn a_token_without_items_satisfies_no_required_read_and_replaces_nothing() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    for key in ["rule/a", "rule/b"] {
        phone.call(&["put", key, "1"]);
    }
    phone.call(&["sync"]);
    let client = build_client(&fixture, 0, &fixture.household);
    let cursor = client.post("changes", json!({ "prefix": "rule/" }))["cursor"].take();
    let page = client.post("list", json!({ "prefix": "rule/", "limit": 1 }))["next_page"].take();
    let conflicts = phone.call(&["conflicts"])["token"].take();
    for (index, text) in [cursor, page, conflicts].iter().enumerate() {
        let token = text.as_str().unwrap().split('.').next().unwrap();
        let action = build_action(&format!("trip-{index}"), token);
        assert_eq!(phone.submit_action(&action, &[]).expect_json(4)["reason"], "missing_read");
        assert_eq!(client.post("action/submit", json!({ "action": action }))["reason"], "missing_read");
        phone.run(&["put", "rule/b", "2", "--replaces", token]).expect_error("did not return");
    }
}

#[test]
fn a_version_1_token_is_accepted_only_on_a_device() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    phone.call(&["sync"]);
    let token = convert_to_version_1(&phone.read_token("list", "rule/"));
    assert!(token.starts_with("r1") && token.parse::<ReadToken>().unwrap().to_string() == token);
    let (client, action) = (build_client(&fixture, 0, &fixture.household), build_action("trip", &token));
    assert_eq!(client.post("action/submit", json!({ "action": action }))["reason"], "stale_read");
    assert_eq!(client.post("changes", json!({ "prefix": "rule/", "after": token }))["reset"], true);
    assert_eq!(client.fetch("POST", "put", json!({ "key": "rule/a", "value": "1", "replaces": token })).0, 400);
    phone.submit_action(&action, &[]).expect_json(0);
    phone.call(&["put", "rule/a", "1", "--replaces", &token]);
}

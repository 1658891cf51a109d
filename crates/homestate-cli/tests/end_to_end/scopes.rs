//! Scopes through each interface. The owners are the member `gisela`, and the others `jonas`.

use serde_json::{Value, json};

use crate::{approvals, http::HttpClient, mcp::Agent, service_api::build_client, support::*};

const HELD: i32 = 3;
const REFUSED: i32 = 4;
pub const GIFTS: &str = "--scope=gifts";

/// Returns two devices in the audience of the private scope `gifts`, and one outside it.
pub fn join_family(fixture: &Fixture) -> [Device; 3] {
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    let outsider = fixture.join_household(&fixture.household, "outsider", "member");
    laptop.call(&["scope", "create", "gifts", "--member=gisela"]);
    sync_devices(&[&phone, &outsider]);
    [laptop, phone, outsider]
}

fn list_field(entries: &Value, field: &str) -> Vec<String> {
    Vec::from_iter(entries.as_array().unwrap().iter().map(|entry| entry[field].as_str().unwrap().to_owned()))
}

pub fn get_value(device: &Device, scope: &str, key: &str) -> Value {
    device.call(&["get", key, scope])["versions"][0]["value"].take()
}

#[test]
fn only_the_audience_reads_a_scope_and_the_default_scope_is_unchanged() {
    let fixture = Fixture::start();
    let [laptop, phone, outsider] = join_family(&fixture);
    outsider.call(&["scope", "create", "shopping"]);
    laptop.call(&["sync"]);
    laptop.call(&["put", "idea/a", "default"]);
    let token = laptop.read_token("list", "");
    laptop.call(&["put", "idea/a", "scarf", GIFTS]);
    laptop.call(&["put", "idea/a", "milk", "--scope=shopping"]);
    sync_devices(&[&laptop, &phone, &outsider]);

    assert_eq!(get_value(&phone, GIFTS, "idea/a"), "scarf");
    assert_eq!(get_value(&outsider, "--scope=shopping", "idea/a"), "milk");
    for arguments in
        [&["get", "idea/a"][..], &["list"], &["put", "a", "b"], &["delete", "a"], &["conflicts"], &["export"]]
    {
        outsider.run(&[arguments, &[GIFTS]].concat()).expect_error("not in the audience");
        phone.run(&[arguments, &["--scope=unknown"]].concat()).expect_error("unknown");
    }
    for device in [&laptop, &outsider] {
        assert_eq!(list_field(&device.call(&["list"])["items"], "key"), ["idea/a"]);
        assert_eq!(device.run(&["export"]).stdout, "{\"key\":\"idea/a\",\"value\":\"default\"}\n");
    }
    laptop.submit_action(&json!({ "request_id": "read-all", "kind": "any", "reads": [token] }), &[]).expect_json(0);
    let service = build_client(&fixture, 0, &fixture.household);
    assert_eq!(list_field(&service.post("list", json!({}))["items"], "key"), ["idea/a"]);

    let expected = json!([
        { "name": "gifts", "members": ["gisela"], "private": true, "subscribed": true, "readable": false },
        { "name": "shopping", "members": [], "private": false, "subscribed": true, "readable": true },
    ]);
    assert_eq!(outsider.call(&["scope", "list"])["scopes"], expected);
    assert_eq!(phone.call(&["scope", "create", "gifts", "--member=gisela"])["readable"], true);
    outsider.run(&["scope", "create", "gifts", "--member=jonas"]).expect_error("another audience");
    laptop.run(&["scope", "create", "typo", "--member=gisella"]).expect_error("has no device");
    laptop.run(&["scope", "create", "a,b"]).expect_error("scope name");
    assert_eq!(laptop.call(&["scope", "create", "diary", "--member=jonas"])["readable"], false);
}

#[test]
fn private_items_have_ordered_pages_conflicts_transfers_and_limits() {
    let fixture = Fixture::start();
    let [laptop, phone, _] = join_family(&fixture);
    let keys = Vec::from_iter((0..25).map(|index| format!("idea/{index:02}")));
    let lines: String = keys.iter().map(|key| format!("{}\n", json!({ "key": key, "value": key }))).collect();
    laptop.run_with_input(&["import", "-", GIFTS], &lines).expect_json(0);
    let export = laptop.run(&["export", GIFTS]).stdout;
    assert_eq!(export, lines.replace('{', "{\"scope\":\"gifts\","));
    let refusal = laptop.run_with_input(&["import", "-"], &export);
    assert!(refusal.stderr.contains("line 1: the item is of scope \"gifts\""), "{}", refusal.stderr);
    assert_eq!(laptop.run(&["export"]).stdout, "");
    phone.call(&["put", "idea/07", "concurrent", GIFTS]);
    sync_devices(&[&laptop, &phone, &laptop]);

    let daemon = laptop.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let (mut listed, mut page) = (Vec::new(), Value::Null);
    while listed.is_empty() || !page.is_null() {
        let mut response =
            client.post("list", json!({ "scope": "gifts", "prefix": "idea/", "limit": 10, "page": page }));
        listed.extend(list_field(&response["items"], "key"));
        page = response["next_page"].take();
    }
    assert_eq!(listed, keys);
    let conflict = laptop.call(&["conflicts", GIFTS])["items"][0].take();
    assert_eq!((&conflict["key"], &laptop.call(&["conflicts"])["items"]), (&json!("idea/07"), &json!([])));
    let export = laptop.run(&["export", GIFTS]).stdout;
    laptop.run_with_input(&["import", "-", GIFTS], &export).expect_json(0);
    let conflict = laptop.call(&["get", "idea/07", GIFTS]);
    assert_eq!(conflict["versions"].as_array().unwrap().len(), 2, "an import repeats no version");

    let cursor = client.post("changes", json!({ "scope": "gifts" }))["cursor"].take();
    laptop.call(&["put", "idea/07", "resolved", GIFTS, "--replaces", conflict["token"].as_str().unwrap()]);
    laptop.call(&["put", "idea/07", "default"]);
    let changes = client.post("changes", json!({ "scope": "gifts", "after": cursor }))["items"].take();
    assert_eq!(list_field(&changes, "key"), ["idea/07"]);
    assert_eq!(list_field(&changes[0]["versions"], "value"), ["resolved"]);
    let (status, refusal) =
        client.fetch("POST", "put", json!({ "scope": "gifts", "key": "idea/07", "value": "blind" }));
    assert_eq!((status, &refusal["item"]["versions"][0]["value"]), (409, &json!("resolved")));
    assert!(refusal["error"].as_str().unwrap().contains("key \"idea/07\""), "{refusal}");
    let put = json!({ "scope": "gifts", "key": "once", "value": "x".repeat(1 << 20), "request_id": "once" });
    assert_eq!(client.post("put", put.clone()), client.post("put", put));

    laptop.run(&["list", "idea", GIFTS]).expect_error("end in");
    laptop.run(&["put", &"k".repeat(257), "value", GIFTS]).expect_error("256 bytes");
    laptop.run(&["put", &["k"; 9].join("/"), "value", GIFTS]).expect_error("9 segments");
    laptop.call(&["put", &vec!["k".repeat(31); 8].join("/"), "value", GIFTS]);
    laptop.run(&["put", "\u{1}0000000000000000/key", "value"]).expect_error("control character");
}

#[test]
fn private_action_is_decided_run_and_settled_and_is_hidden_from_others() {
    let fixture = Fixture::start();
    let [laptop, phone, outsider] = join_family(&fixture);
    laptop.call(&["budget", "set", "weekly", "--limit=1000", "--currency=EUR", "--period=week", "--escrow=0"]);
    let build_order = |request_id: &str| {
        json!({
            "request_id": request_id, "kind": "order", "scope": "gifts", "executor": "device", "payload": { "item": "scarf" },
            "reads": [laptop.call(&["list", "idea/", GIFTS])["token"]], "writes": [{ "key": "order/scarf", "value": "sent" }],
            "idempotency_key": "birthday", "spend": { "budget": "weekly", "amount": 300 },
        })
    };
    let (exec, stale) = (["--exec", RECORDING_HANDLER], build_order("stale"));
    phone.call(&["put", "idea/hat", "red", GIFTS]);
    phone.call(&["sync"]);
    assert_eq!(laptop.submit_action(&stale, &exec).expect_json(REFUSED)["changed_keys"], json!(["idea/hat"]));

    let order = build_order("scarf");
    let status = laptop.submit_action(&order, &exec).expect_json(0);
    assert_eq!([&status["request_id"], &status["scope"], &status["outcome"]], ["scarf", "gifts", "succeeded"]);
    assert_eq!(laptop.submit_action(&order, &exec).expect_json(0), status);
    let effect: Value = serde_json::from_slice(&std::fs::read(fixture.get_path("effects.jsonl")).unwrap()).unwrap();
    assert_eq!(
        [&effect["request_id"], &effect["payload"]["item"], &effect["idempotency_key"]],
        ["scarf", "scarf", "birthday"]
    );
    laptop.submit_action(&json!({ "request_id": "scarf", "kind": "order" }), &[]).expect_error("other content");
    let next = json!({ "request_id": "next", "kind": "note", "depends_on": ["scarf"] });
    laptop.submit_action(&next, &[]).expect_json(0);

    let repeated = json!({ "request_id": "repeated", "kind": "order", "idempotency_key": "birthday" });
    let duplicate = outsider.submit_action(&repeated, &[]).expect_json(REFUSED);
    assert_eq!(duplicate["reason"], "duplicate");
    assert!(duplicate["detail"].as_str().unwrap().contains("\"(private)\""), "{duplicate}");
    assert_eq!(list_field(&outsider.call(&["action", "list"])["actions"], "request_id"), ["repeated", "next"]);
    outsider.run(&["action", "status", "scarf"]).expect_error("no action");
    outsider.submit_action(&order, &[]).expect_error("not in the audience");

    phone.call(&["sync"]);
    assert_eq!(get_value(&phone, GIFTS, "order/scarf"), "sent");
    let report = ["action", "report", "scarf", "--outcome=succeeded", "--charged=250", r#"--result={"parcel":7}"#];
    assert_eq!(phone.call(&report)["result"], json!({ "parcel": 7 }));
    assert_eq!(laptop.call(&["action", "refund", "scarf", "--refund-id=late", "--amount=50"])["charged"], 200);
    assert_eq!(phone.call(&["action", "status", "scarf", "--device=laptop"])["scope"], "gifts");
    let held = json!({ "request_id": "held", "kind": "order", "scope": "gifts" });
    laptop.submit_action(&held, &["--offline"]).expect_json(HELD);
    laptop
        .submit_action(&json!({ "request_id": "held", "kind": "order" }), &["--offline"])
        .expect_error("other content");
    assert_eq!(laptop.run(&["action", "cancel", "held"]).expect_json(REFUSED)["reason"], "cancelled");

    let daemon = laptop.start_daemon(&[]);
    let (client, mut listed, mut page) = (HttpClient::for_daemon(&daemon), Vec::new(), Value::Null);
    while listed.is_empty() || !page.is_null() {
        let mut response = client.post("action/list", json!({ "limit": 1, "page": page }));
        listed.extend(list_field(&response["actions"], "request_id"));
        page = response["next_page"].take();
    }
    listed.sort();
    assert_eq!(listed, ["held", "next", "repeated", "scarf", "stale"]);
}

#[test]
fn approver_must_be_in_the_audience_and_a_group_has_one_scope() {
    let fixture = Fixture::start();
    let [parent, teenager] = approvals::join_family(&fixture);
    teenager.call(&["scope", "create", "diary", "--member=jonas"]);
    teenager.call(&["scope", "create", "both", "--member=jonas", "--member=gisela"]);
    let build_order = |request_id, scope| {
        let mut order = approvals::build_order(request_id);
        (order["scope"], order["writes"]) = (json!(scope), json!([{ "key": request_id, "value": "ordered" }]));
        order
    };
    let exec = ["--exec", RECORDING_HANDLER];
    assert_eq!(teenager.submit_action(&build_order("hidden", "diary"), &exec).expect_json(REFUSED)["reason"], "policy");
    assert_eq!(
        teenager.submit_action(&build_order("shown", "both"), &exec).expect_json(HELD)["reason"],
        "needs_approval"
    );
    let next = json!({ "request_id": "next", "kind": "step", "scope": "both", "depends_on": ["shown"] });
    assert_eq!(
        teenager.submit_action(&next, &[]).expect_json(HELD)["detail"],
        r#"waiting for these actions to succeed: ["shown"]"#
    );
    let approval = parent.call(&["action", "approve", "shown"])["approval"].take();
    assert_eq!(
        [&approval["scope"], &approval["payload"]["item"], &approval["writes"][0]["key"]],
        ["both", "headphones", "shown"]
    );
    teenager.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(fixture.read_effects(), ["shown"]);

    let submit_group = |scopes: [&str; 2]| {
        let actions = [0, 1]
            .map(|index| json!({ "request_id": format!("step-{index}"), "kind": "step", "scope": scopes[index] }));
        teenager.run_with_input(
            &["action", "submit-group", "-"],
            json!({ "group_id": "trip", "actions": actions }).to_string(),
        )
    };
    submit_group(["diary", "both"]).expect_error("several scopes");
    let group = submit_group(["diary", "diary"]).expect_json(0);
    assert_eq!(
        (&group["group_id"], list_field(&group["actions"], "request_id")),
        (&json!("trip"), vec!["step-0".into(), "step-1".into()])
    );
}

#[test]
fn cloud_service_reads_only_the_scopes_that_admit_it() {
    let fixture = Fixture::start();
    let [laptop, ..] = join_family(&fixture);
    let service = build_client(&fixture, 1, &fixture.household);
    laptop.call(&["scope", "create", "shopping"]);
    assert_eq!(
        service.post("scope/create", json!({ "name": "health", "members": ["gisela", "cloud"] }))["private"],
        true
    );
    laptop.call(&["sync"]);
    let feed = HttpClient {
        base_url: service.base_url.split("/households").next().unwrap().to_owned(),
        headers: service.headers.clone(),
    };
    let cursor = feed.post("events", json!({}))["cursor"].take();
    for scope in ["gifts", "shopping"] {
        let action =
            json!({ "request_id": scope, "kind": "note", "scope": scope, "writes": [{ "key": "a", "value": "b" }] });
        laptop.submit_action(&action, &[]).expect_json(0);
        for (operation, body) in [
            ("get", json!({ "scope": scope, "key": "a" })),
            ("list", json!({ "scope": scope })),
            ("changes", json!({ "scope": scope })),
            ("put", json!({ "scope": scope, "key": "a", "value": "b" })),
            ("action/submit", json!({ "action": action })),
        ] {
            assert_eq!(service.fetch("POST", operation, body).0, 403, "{operation} in {scope}");
        }
        assert_eq!(service.fetch("POST", "action/status", json!({ "request_id": scope })).0, 404);
        let webhook =
            json!({ "request_id": format!("{scope}-webhook"), "kind": "note", "scope": scope, "executor": "cloud" });
        assert_eq!(laptop.submit_action(&webhook, &[]).expect_json(REFUSED)["reason"], "policy");
    }
    laptop.submit_action(&json!({ "request_id": "pills", "kind": "note", "scope": "health" }), &[]).expect_json(0);
    let events = feed.post("events", json!({ "after": cursor, "wait_s": 60 }))["events"].take();
    assert_eq!(
        (list_field(&events, "type"), list_field(&events, "request_id")),
        (vec!["action.decided".into()], vec!["pills".into()])
    );

    service.post("put", json!({ "scope": "health", "key": "dose/morning", "value": "1" }));
    let token = service.post("list", json!({ "scope": "health", "prefix": "dose/" }))["token"].take();
    let action = json!({
        "request_id": "refill", "kind": "note", "scope": "health", "reads": [token], "writes": [{ "key": "dose/evening", "value": "2" }],
    });
    for _ in 0..2 {
        let status = service.post("action/submit", json!({ "action": action }));
        assert_eq!([&status["request_id"], &status["state"], &status["scope"]], ["refill", "committed", "health"]);
    }
    assert_eq!(
        service.fetch("POST", "action/submit", json!({ "action": { "request_id": "refill", "kind": "note" } })).0,
        400
    );
    let report = json!({ "request_id": "refill", "report": { "outcome": "succeeded", "result": [1] } });
    assert_eq!(service.post("action/report", report)["result"], json!([1]));
    let mut listed = list_field(&service.post("action/list", json!({}))["actions"], "request_id");
    listed.sort();
    assert_eq!(listed, ["pills", "refill"]);
    laptop.call(&["sync"]);
    assert_eq!(list_field(&laptop.call(&["list", "--scope=health"])["items"], "key"), ["dose/evening", "dose/morning"]);
    assert_eq!(laptop.call(&["action", "status", "refill"])["result"], json!([1]));
}

#[test]
fn model_uses_only_the_scopes_of_its_server() {
    let fixture = Fixture::start();
    let [laptop, phone, _] = join_family(&fixture);
    laptop.call(&["scope", "create", "diary", "--member=gisela"]);
    laptop
        .submit_action(&json!({ "request_id": "entry", "kind": "note", "scope": "diary" }), &["--offline"])
        .expect_json(HELD);
    let agent = Agent::connect_with(&laptop, &["--scopes=gifts"]);
    assert_eq!(list_field(&agent.call_tool("list_scopes", json!({}))["scopes"], "name"), ["gifts"]);
    for (tool, arguments) in [
        ("recall", json!({ "scope": "diary", "prefix": "" })),
        ("remember", json!({ "scope": "diary", "key": "a", "value": "b" })),
        ("list_conflicts", json!({ "scope": "diary" })),
        ("submit_action", json!({ "scope": "diary", "request_id": "new", "kind": "note" })),
        ("get_action_status", json!({ "request_id": "entry" })),
        ("cancel_action", json!({ "request_id": "entry" })),
    ] {
        assert!(agent.call_tool(tool, arguments)["error"].as_str().unwrap().contains("--scopes"), "{tool}");
    }
    laptop.run(&["action", "status", "entry"]).expect_json(HELD);

    let recall = json!({ "scope": "gifts", "prefix": "idea/" });
    agent.call_tool("recall", recall.clone());
    // A read of the whole default scope replaces no read of another.
    agent.call_tool("recall", json!({ "prefix": "" }));
    for value in ["scarf", "gloves"] {
        agent.call_tool("remember", json!({ "scope": "gifts", "key": "idea/a", "value": value }));
    }
    let build_order = |request_id| json!({ "scope": "gifts", "request_id": request_id, "kind": "order", "writes": [{ "key": "idea/a", "value": request_id }] });
    assert_eq!(agent.call_tool("submit_action", build_order("first"))["state"], "committed");
    phone.call(&["put", "idea/b", "hat", GIFTS]);
    phone.call(&["sync"]);
    let refused = agent.call_tool("submit_action", build_order("stale"));
    assert_eq!((&refused["changed_keys"], &refused["recall"]), (&json!(["idea/b"]), &json!([recall])));
    assert_eq!(list_field(&agent.call_tool("recall", recall)["items"], "key"), ["idea/a", "idea/b"]);
    assert_eq!(agent.call_tool("submit_action", build_order("second"))["state"], "committed");
    assert_eq!(get_value(&laptop, GIFTS, "idea/a"), "second");
}

#[test]
fn status_shows_a_model_no_key_and_no_request_id_of_another_scope() {
    let fixture = Fixture::start();
    let [laptop, ..] = join_family(&fixture);
    let reads = [laptop.call(&["list", GIFTS])["token"].take(), laptop.call(&["list"])["token"].take()];
    laptop.call(&["put", "secret-key", "scarf", GIFTS]);
    laptop.call(&["put", "plain", "milk"]);
    let stale = json!({ "request_id": "stale", "kind": "note", "reads": reads });
    let status = laptop.submit_action(&stale, &[]).expect_json(REFUSED);
    assert_eq!(
        (&status["changed_keys"], &status["changed_key_scopes"]),
        (&json!(["secret-key", "plain"]), &json!(["gifts", null]))
    );
    let first = json!({ "request_id": "secret-id", "kind": "note", "scope": "gifts", "idempotency_key": "once" });
    laptop.submit_action(&first, &[]).expect_json(0);
    let repeated = json!({ "request_id": "repeated", "kind": "note", "idempotency_key": "once" });
    laptop.submit_action(&repeated, &[]).expect_json(REFUSED);

    let agent = Agent::connect_with(&laptop, &["--scopes=other"]);
    let [stale, repeated] = ["stale", "repeated"]
        .map(|request_id| agent.call_tool("get_action_status", json!({ "request_id": request_id })));
    assert_eq!((&stale["changed_keys"], &repeated["reason"]), (&json!(["plain"]), &json!("duplicate")));
    assert!(!format!("{stale} {repeated}").contains("secret"), "{stale} {repeated}");
    for request_id in ["stale", "repeated"] {
        let action = json!({ "request_id": request_id, "kind": "note" });
        let group = json!({ "group_id": "group", "actions": [action] });
        for (tool, arguments) in [("submit_action", &action), ("explain_action", &action), ("submit_group", &group)] {
            let result = agent.call_tool(tool, arguments.clone()).to_string();
            assert!(!result.contains("secret"), "{tool}: {result}");
        }
    }
}

//! The console says only what is true, and offers only what can succeed.

use serde_json::json;

use super::browser::Browser;
use crate::support::*;

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_of_a_leaf_says_what_it_stores_and_shows_its_items() {
    let fixture = Fixture::start();
    let leaf = fixture.get_device("leaf");
    let invite = fixture.create_invite(&fixture.household, "owner");
    leaf.call(&["join", "--name=leaf", "--prefixes=rule/,timer/", &invite]);
    leaf.call(&["sync"]);
    leaf.call(&["put", "rule/seat", "aisle"]);
    leaf.call(&["put", "timer/tea", "five minutes"]);
    let _daemon = leaf.start_daemon(&[]);
    let browser = Browser::open_console(&leaf);
    browser.wait_for_text("subscription", "only the keys under rule/, the keys under timer/");
    ["actions", "conflicts"].iter().for_each(|id| browser.wait_for_text(id, "among what this device stores"));
    browser.click_element("//a[. = 'Memory']");
    browser.wait_for_text("items", "aisle");
    browser.click_element("//button[. = 'timer/']");
    browser.wait_for_text("items", "five minutes");
    for (query, expected) in [("coffee", "Nothing matches"), ("tea", "five minutes")] {
        browser.type_text("//input[@name = 'memoryQuery']", query);
        browser.wait_for_text("items", expected);
    }
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_all_that_an_approval_releases_and_the_real_charge() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let phone = fixture.join_household(&fixture.household, "phone", "member");
    laptop.set_up_contracts();
    let policy = json!({ "kinds": { "game": { "approval": { "roles": ["owner"] } }, "chair": {} } });
    laptop.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    phone.call(&["sync"]);
    let build_action = |kind: &str, amount: u64| {
        let spend = json!({ "budget": "weekly", "amount": amount });
        json!({ "request_id": kind, "kind": kind, "spend": spend, "payload": Vec::from_iter(0..40) })
    };
    let group = json!({ "group_id": "cart", "actions": [build_action("game", 3000), build_action("chair", 9000)] });
    let daemons = [phone.start_daemon(&[]), laptop.start_daemon(&[])];
    let client = crate::http::HttpClient::for_daemon(&daemons[0]);
    client.post("action/submit-group", json!({ "group": group, "timeout_s": 0.1 }));
    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("approvals", "for €120.00 in all: game (€30.00), chair (€90.00)");
    let is_clipped =
        "[...document.querySelectorAll('#approvals pre')].map((pre) => pre.scrollHeight > pre.clientHeight)";
    assert_eq!(browser.evaluate(is_clipped), json!([false]));

    browser.click_element("//button[. = 'Approve']");
    browser.click_element("//a[. = 'History']");
    browser.wait_for_text("action-history", "any effect may still have to run");
    laptop.call(&["action", "report", "chair", "--outcome=succeeded", "--charged=4000"]);
    browser.wait_for_text("action-history", "€40.00 charged, €90.00 declared");
    laptop.call(&["action", "refund", "chair", "--refund-id=all", "--amount=4000"]);
    browser.wait_for_text("action-history", "€0.00 charged, €90.00 declared");
    browser.click_element("//article[.//h3 = 'chair']//summary");
    browser.wait_for_text("action-history", "only on the device that submitted it");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_explains_an_allowance_and_ends_it() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    laptop.run_with_input(&["policy", "set", "-"], r#"{"kinds": {"gift": {}}}"#).expect_json(0);
    let _daemon = laptop.start_daemon(&[]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//summary[. = 'Set an allowance']");
    browser.type_text("//input[@name = 'allowanceAmount']", "20");
    browser.click_element("//button[. = 'Set it']");
    browser.wait_for_text("error", "select a member");
    browser.click_element("//option[. = 'gisela']");
    browser.wait_for_text("budgets", "nothing else of weekly");
    browser.click_element("//button[. = 'Set it']");
    let spend = |request_id: &str, exit_code| {
        let action =
            json!({ "request_id": request_id, "kind": "gift", "spend": { "budget": "weekly", "amount": 5000 } });
        laptop.submit_action(&action, &[]).expect_json(exit_code);
    };
    browser.wait_for_text("budgets", "End it");
    spend("during", 4);
    browser.click_element("//button[. = 'End it']");
    browser.wait_for_text("budgets", "€0.00 per week");
    spend("after", 0);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_names_the_searched_scope_and_offers_a_member_no_forbidden_change() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.run_with_input(&["policy", "set", "-"], r#"{"writers": {"rule/": {"roles": ["owner"]}}}"#).expect_json(0);
    laptop.call(&["scope", "create", "trip"]);
    laptop.call(&["put", "rule/seat", "aisle"]);
    laptop.call(&["put", "grant/pay", "yes"]);
    let phone = fixture.join_household(&fixture.household, "phone", "member");
    sync_devices(&[&laptop, &phone]);
    let _daemon = phone.start_daemon(&[]);
    let browser = Browser::open_console(&phone);
    browser.click_element("//a[. = 'Memory']");
    for (prefix, expected) in [("rule/", json!([])), ("grant/", json!(["Delete", "Erase all of these"]))] {
        browser.type_text("//input[@name = 'memoryPrefix']", prefix);
        let buttons = "[...document.querySelectorAll('#items button')].map((button) => button.textContent)";
        wait_until(prefix, || browser.count_elements("article") == 1 && browser.evaluate(buttons) == expected);
    }
    browser.type_text("//input[@name = 'memoryQuery']", "rome");
    browser.wait_for_text("items", "Nothing matches in the items for everyone");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_explains_an_allowance_above_its_parent_and_refuses_a_change_offline() {
    let mut fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let _daemon = laptop.start_daemon(&[]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//summary[. = 'Set an allowance']");
    browser.type_text("//input[@name = 'allowanceAmount']", "5000");
    browser.click_element("//option[. = 'gisela']");
    browser.wait_for_text("budgets", "nothing else of weekly");
    browser.click_element("//button[. = 'Set it']");
    browser.wait_for_text("budgets", "of weekly is free, which limits this budget too");
    let node_ids = Vec::from_iter(fixture.cluster.get_directory().get_nodes().iter().map(|node| node.id));
    node_ids.into_iter().for_each(|id| fixture.cluster.kill_node(id).unwrap());
    wait_until("the page shows the cause", || browser.count_elements("#connection .warning + .muted") == 1);
    browser.click_element("//button[. = 'End it']");
    browser.wait_for_text("error", "this device is offline");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_of_a_removed_device_promises_no_decision() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    let action = json!({ "request_id": "order", "kind": "order", "executor": "none", "fresh_from": [laptop.id] });
    phone.call(&["sync"]);
    phone.submit_action(&action, &["--timeout=2"]).expect_json(3);
    phone.call(&["sync"]);
    fixture.run_admin_command(&[
        "household",
        "remove-device",
        "--household",
        &fixture.household,
        &phone.id.to_string(),
    ]);
    let _daemon = phone.start_daemon(&[]);
    let browser = Browser::open_console(&phone);
    browser.wait_for_text("connection", "on this device");
    browser.wait_for_text("actions", "gets no decision");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_says_that_an_audit_omits_the_read_of_a_private_scope() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let outsider = fixture.join_household(&fixture.household, "outsider", "member");
    laptop.call(&["scope", "create", "gifts", "--member=gisela"]);
    let token = laptop.call(&["get", "idea", "--scope=gifts"])["token"].take();
    laptop.submit_action(&json!({ "request_id": "order", "kind": "order", "reads": [token] }), &[]).expect_json(0);
    sync_devices(&[&laptop, &outsider]);
    let _daemon = outsider.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&outsider);
    browser.click_element("//a[. = 'History']");
    browser.click_element("//article[.//h3 = 'order']//summary");
    browser.wait_for_text("action-history", "Reads that are not shown");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_has_no_link_between_a_killed_daemon_and_the_next() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    // SAFETY: `kill` has no memory effects.
    assert_eq!(unsafe { libc::kill(daemon.get_pid() as libc::pid_t, libc::SIGKILL) }, 0);
    drop(daemon);
    assert_eq!(laptop.run(&["console"]).exit_code, Some(1));
    let _daemon = laptop.start_daemon(&["--offline"]);
    wait_until("the command prints the link", || laptop.run(&["console"]).exit_code == Some(0));
    Browser::open_console(&laptop).wait_for_text("conflicts", "No conflicts");
}

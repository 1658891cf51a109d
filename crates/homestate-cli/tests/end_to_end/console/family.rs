//! What a parent does in the console: understand and settle actions, set allowances, and correct items.

use serde_json::json;

use super::browser::Browser;
use crate::support::*;

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_explains_refusals_and_holds_and_audits_a_booking() {
    let fixture = Fixture::start();
    let [laptop, watch] = fixture.join_owners(["laptop", "watch"]);
    let phone = fixture.join_household(&fixture.household, "phone", "member");
    laptop.set_up_contracts();
    let policy = json!({ "kinds": { "book_flight": { "budget": "weekly", "max_amount": 20_000 } } });
    laptop.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    laptop.call(&["put", "rule/seat", "Aisle seats only"]);
    let _daemon = laptop.start_daemon(&["--exec", RECORDING_HANDLER]);
    let mut booking = laptop.plan_booking("morning");
    booking["payload"] = json!({ "flight": "XY456" });
    assert_eq!(laptop.submit_action(&booking, &[]).expect_json(0)["outcome"], "succeeded");
    let red_eye = laptop.plan_booking("red-eye");
    sync_devices(&[&phone]);
    phone.call(&["put", "rule/no-red-eye", "No flights after midnight"]);
    sync_devices(&[&phone, &laptop]);
    laptop.submit_action(&red_eye, &[]).expect_json(4);
    let mut expensive = build_booking("first-class");
    expensive["spend"]["amount"] = 90_050.into();
    laptop.submit_action(&expensive, &[]).expect_json(4);
    let mut waiting = build_booking("waiting");
    waiting["fresh_from"] = json!([watch.id]);
    laptop.submit_action(&waiting, &[]).expect_json(3);

    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("household", "test");
    for expected in [
        "No flights after midnight",
        "Changed by jonas on phone",
        "red-eye · from gisela on laptop · €100.00",
        "900.50, and the most for one is €200.00",
        "synchronize: watch",
    ] {
        browser.wait_for_text("actions", expected);
    }
    browser.check_layout("refusals", 360);
    browser.click_element("//button[. = 'Cancel']");
    browser.click_element("//article[contains(., 'It was cancelled')]//button[. = 'Dismiss']");
    wait_until("the cancellation is dismissed", || browser.count_elements("#actions article") == 2);

    browser.click_element("//a[. = 'History']");
    browser.wait_for_text("action-history", "It was cancelled");
    browser.type_text("//input[@name = 'historyText']", "MORNING");
    wait_until("one action matches", || browser.count_elements("article") == 1);
    browser.click_element("//summary");
    for expected in ["Aisle seats only", "XY456", "It costs at most €200.00", "gisela on laptop"] {
        browser.wait_for_text("action-history", expected);
    }
    browser.check_layout("audit", 360);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_lets_only_an_owner_or_the_submitter_settle_and_shows_a_pending_credit() {
    let fixture = Fixture::start();
    let [laptop, tablet] = fixture.join_owners(["laptop", "tablet"]);
    let phone = fixture.join_household(&fixture.household, "phone", "member");
    laptop.set_up_contracts();
    laptop.call(&["budget", "split", "weekly", "tablet=3000"]);
    sync_devices(&[&tablet]);
    let spend = json!({ "budget": "weekly", "amount": 1250 });
    let purchase = json!({ "request_id": "milk", "kind": "buy_groceries", "spend": spend, "executor": "device" });
    assert_eq!(tablet.submit_action(&purchase, &["--exec=exit 1"]).expect_json(0)["outcome"], "unknown");
    sync_devices(&[&tablet, &laptop, &phone]);
    let _daemons = [phone.start_daemon(&[]), tablet.start_daemon(&[])];
    let browser = Browser::open_console(&phone);
    browser.wait_for_text("actions", "can settle it");
    assert_eq!(browser.count_elements("button"), 0);
    let browser = Browser::open_console(&tablet);
    browser.wait_for_text("actions", "It did not happen");
    laptop.call(&["device", "remove", &tablet.id]);
    wait_until("the removed device has no button", || browser.count_elements("button") == 0);

    let daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//button[. = 'It did not happen']");
    browser.wait_for_text("budgets", "Up to €12.50 comes back");
    drop(daemon);
    sync_devices(&[&laptop]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("budgets", "€0.00 spent");
    assert_eq!(browser.count_elements("#budgets .warning"), 0);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_pages_and_filters_conflicts_and_shows_a_trailing_space() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    for (device, value) in [(&phone, "aisle"), (&laptop, "aisle ")] {
        let lines =
            (0..2001).map(|index| json!({ "key": format!("seat/{index:04}"), "value": value }).to_string() + "\n");
        device.run_with_input(&["import", "-"], lines.collect::<String>()).expect_json(0);
    }
    sync_devices(&[&phone, &laptop]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("conflicts", "1 to 10 of 2,001");
    browser.wait_for_text("conflicts", "From character 6, where versions differ: (space)");
    for expected in ["seat/0019", "seat/0029", "seat/0039"] {
        browser.click_element("//button[. = 'Next']");
        browser.wait_for_text("conflicts", expected);
    }
    browser.type_text("//input[@name = 'conflictText']", "seat/2000");
    browser.click_element("//article[.//code = 'seat/2000']//div[pre[contains(., '(end)')]]/button");
    browser.wait_for_text("conflicts", "No conflict matches");
    assert_eq!(laptop.get_values("seat/2000"), ["aisle"]);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_browses_searches_and_corrects_items() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let lines = (0..30).map(|index| json!({ "key": format!("note/{index:02}"), "value": "text" }).to_string() + "\n");
    laptop.run_with_input(&["import", "-"], lines.collect::<String>()).expect_json(0);
    laptop.call(&["put", "profile/food", "allergic to peanuts\r\n"]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//a[. = 'Memory']");
    browser.click_element("//button[. = 'Next']");
    browser.wait_for_text("items", "note/29");
    browser.type_text("//input[@name = 'memoryQuery']", "allergic");
    wait_until("one item matches", || browser.count_elements("article") == 1);
    browser.click_element("//button[. = 'Edit']");
    browser.type_text("//textarea", "allergic to fish\n");
    browser.check_layout("memory", 360);
    laptop.call(&["put", "profile/food", "allergic to milk"]);
    browser.click_element("//button[. = 'Save']");
    browser.click_element("//div[pre[contains(., 'fish')]]/button");
    wait_until("the conflict is resolved", || laptop.get_values("profile/food") == ["allergic to fish\r\n"]);

    browser.click_element("//button[. = 'Add']");
    browser.type_text("//input[@name = 'key']", "note/00");
    browser.type_text("//textarea", "007");
    browser.click_element("//button[. = 'Save']");
    browser.wait_for_text("error", "already exists");
    browser.type_text("//input[@name = 'key']", "agent");
    browser.click_element("//button[. = 'Save']");
    wait_until("the item is added", || laptop.get_values("agent") == ["007"]);
    browser.wait_for_text("items", "Add");
    browser.click_element("//button[. = 'Delete']");
    browser.session.post("alert/accept", json!({}));
    browser.wait_for_text("items", "Nothing matches");
    assert_eq!([laptop.get_values("profile/food"), laptop.get_values("note/00")], [vec![], vec!["text"]]);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_adds_an_item_to_the_scope_that_it_shows() {
    let fixture = Fixture::start();
    let [laptop, _phone, _outsider] = crate::scopes::join_family(&fixture);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    let markup = "<img src=x><b>scarf</b> &amp;";
    browser.click_element("//a[. = 'Memory']");
    browser.click_element("//button[. = 'Add']");
    browser.click_element("//option[. = 'gifts']");
    browser.type_text("//input[@name = 'key']", "<i>idea");
    browser.type_text("//textarea", markup);
    browser.click_element("//button[. = 'Save']");
    browser.wait_for_text("items", markup);
    assert!(laptop.get_values("<i>idea").is_empty());
    assert_eq!(laptop.call(&["get", "<i>idea", crate::scopes::GIFTS])["versions"][0]["value"], markup);
    assert_eq!(browser.count_elements("#items img, #items b, #items i"), 0);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_sets_and_changes_an_allowance() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    fixture.join_household(&fixture.household, "phone", "member");
    laptop.set_up_contracts();
    let _daemon = laptop.start_daemon(&[]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//summary[. = 'Set an allowance']");
    browser.click_element("//option[. = 'jonas']");
    for (amount, label, id, expected) in [
        ("1,000", "Set it", "error", "is not an amount"),
        ("12,5", "Set it", "budgets", "€12.50 per week"),
        ("20", "Change it", "budgets", "€20.00 per week"),
    ] {
        browser.type_text("//input[@name = 'allowanceAmount']", amount);
        browser.click_element(&format!("//button[. = '{label}']"));
        browser.wait_for_text(id, expected);
    }
    let allowance = laptop.call(&["budget", "show", "jonas-weekly"]);
    assert_eq!([&allowance["member"], &allowance["parent"]], ["jonas", "weekly"]);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_erases_only_after_the_name_is_typed() {
    let fixture = Fixture::start();
    let [laptop, phone, outsider] = crate::scopes::join_family(&fixture);
    ["health/1", "home/1"].into_iter().for_each(|key| drop(laptop.call(&["put", key, "text"])));
    let _daemon = laptop.start_daemon(&[]);
    let browser = Browser::open_console(&laptop);
    let confirm_erasure = |label: &str, name: &str| {
        browser.click_element(&format!("//button[. = '{label}']"));
        browser.session.post("alert/text", json!({ "text": name }));
        browser.session.post("alert/accept", json!({}));
    };
    browser.click_element("//summary[. = 'Remove a member']");
    confirm_erasure("Remove jonas", "jonas");
    browser.wait_for_text("devices", "removed");
    outsider.run(&["sync"]).expect_error("removed");

    browser.click_element("//a[. = 'Memory']");
    browser.click_element("//option[. = 'gifts']");
    confirm_erasure("Delete this scope", "gifts");
    wait_until("the scope is deleted", || browser.count_elements("select") == 0);
    browser.type_text("//input[@name = 'memoryPrefix']", "health/");
    wait_until("one item matches", || browser.count_elements("article") == 1);
    confirm_erasure("Erase all of these", "home/");
    browser.wait_for_text("error", "nothing was changed");
    assert_eq!(laptop.get_values("health/1"), ["text"]);
    confirm_erasure("Erase all of these", "health/");
    browser.wait_for_text("items", "Nothing matches");
    phone.call(&["sync"]);
    assert_eq!([phone.get_values("health/1"), phone.get_values("home/1")], [vec![], vec!["text"]]);
}

/// `click_element` repeats a click that a render has dropped, so no other test notices a needlessly disabled button.
#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_disables_no_button_that_a_render_leaves_in_place() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "note/a", "first value"]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//a[. = 'Memory']");
    browser.wait_for_text("items", "first value");
    let button = "document.querySelector('#items button[data-subject]')";
    wait_until("the button is enabled", || {
        browser.evaluate(&format!("{button}.hasAttribute('aria-disabled')")) == false
    });
    browser.evaluate(&format!(
        "(window.button = {button}, window.changeCount = 0,
            new MutationObserver(() => changeCount++).observe(button, {{ attributeFilter: ['aria-disabled'] }}), 0)"
    ));
    laptop.call(&["put", "note/b", "second value"]);
    browser.wait_for_text("items", "second value");
    assert_eq!(browser.evaluate("[button.isConnected, changeCount]"), json!([true, 0]));
}

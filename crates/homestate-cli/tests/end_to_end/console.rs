//! The household console in headless Chromium, through WebDriver.
//!
//! It needs `chromedriver` on `PATH`: `cargo test -p homestate-cli console -- --ignored`. With
//! `SCREENSHOT_DIRECTORY` set, it saves a screenshot at each width.

mod browser;
mod controls;
mod family;
mod statements;

use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::json;

use self::browser::Browser;
use crate::support::*;

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_the_household_live_and_resolves_with_a_click() {
    let fixture = Fixture::start();
    let [phone, laptop, watch] = fixture.join_owners(["phone", "laptop", "watch"]);
    laptop.set_up_contracts();
    laptop.call(&["budget", "split", "weekly", "watch=5000", "laptop=3000"]);
    let red_eye = laptop.plan_booking("red-eye-to-lisbon");
    laptop.submit_action(&laptop.plan_booking("train-to-basel"), &["--exec=exit 1"]).expect_json(0);
    phone.call(&["put", "rule/no-red-eye", "No red-eye flights"]);
    phone.call(&["put", "plan/friday", "Dinner with Anna at 19:00"]);
    laptop.call(&["put", "plan/friday", "Concert at the town hall, 20:00"]);
    sync_devices(&[&phone, &watch, &laptop]);
    laptop.submit_action(&red_eye, &["--exec=true"]).expect_json(4);
    laptop.submit_action(&laptop.plan_booking("morning-to-lisbon"), &["--offline", "--exec=true"]).expect_json(3);
    laptop.call(&["put", "list/shopping", "Oat milk, lemons, batteries"]);
    let _daemon = laptop.start_daemon(&["--offline", "--exec=true"]);

    let browser = Browser::start();
    let url = laptop.call(&["console"])["url"].as_str().unwrap().to_owned();
    browser.session.post("url", json!({ "url": url.split('#').next() }));
    browser.wait_for_text("error", "homestate console");
    browser.session.post("url", json!({ "url": url }));
    for (id, expected) in [
        ("connection", "Offline"),
        ("conflicts", "Dinner with Anna"),
        ("actions", "changed after it was planned"),
        ("actions", "waits for the cloud"),
        ("actions", "is not known"),
        ("budgets", "100.00 spent"),
        ("budgets", "80.00 escrowed"),
        ("devices", "synced "),
        ("unsynced", "Oat milk"),
    ] {
        browser.wait_for_text(id, expected);
    }
    assert_eq!(browser.evaluate("location.hash"), "");
    browser.check_layout("console-phone", 360);
    browser.check_layout("console", 1_100);

    let markup = "<img src=x onerror=\"document.title='ran'\"><b>bold</b>";
    laptop.call(&["put", markup, &format!("{markup}{}", "x".repeat(500))]);
    browser.wait_for_text("unsynced", markup);
    assert_eq!(
        browser.evaluate("[document.title, document.querySelectorAll('img, #unsynced b').length]"),
        json!(["homestate", 0])
    );
    browser.check_layout("console-markup", 360);

    browser.click_element("//div[pre[contains(., 'Dinner')]]/button");
    browser.wait_for_text("conflicts", "No conflicts");
    assert_eq!(laptop.get_values("plan/friday"), ["Dinner with Anna at 19:00"]);
    browser.click_element("//button[. = 'Cancel']");
    browser.wait_for_text("actions", "It was cancelled");
    browser.click_element("//button[. = 'It happened']");
    wait_until("the outcome is reported", || {
        laptop.call(&["action", "status", "train-to-basel"])["outcome"] == "succeeded"
    });
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_ignores_a_click_on_what_has_just_moved_or_changed() {
    let fixture = Fixture::start();
    let [phone, laptop, watch] = fixture.join_owners(["phone", "laptop", "watch"]);
    for (device, value) in [(&phone, "phone"), (&laptop, "laptop"), (&watch, "watch")] {
        ["a", "b"].into_iter().for_each(|key| drop(device.call(&["put", key, &format!("{value} {key}")])));
    }
    sync_devices(&[&phone, &laptop]);
    let _daemon = laptop.start_daemon(&[]);
    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("conflicts", "phone b");

    browser.click_after_change(
        "['watch a', 'watch b'].every((text) => document.body.innerText.includes(text))",
        "Keep this",
    );
    sync_devices(&[&watch]);
    browser.wait_for_scripted_click();

    browser.click_after_change("!document.getElementById('conflicts').innerText.includes('phone a')", "Keep this");
    browser.click_element("//div[pre[. = 'watch a']]/button");
    browser.wait_for_scripted_click();
    browser.click_element("//div[pre[. = 'laptop b']]/button");
    browser.wait_for_text("conflicts", "No conflicts");
    assert_eq!([laptop.get_values("a"), laptop.get_values("b")], [["watch a"], ["laptop b"]]);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_a_lost_cancellation_unsent_spends_and_iso_exponents() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.set_up_contracts();
    for currency in ["HUF", "IQD", "JPY"] {
        laptop.call(&[
            "budget",
            "set",
            &currency.to_lowercase(),
            "--limit=123456",
            "--currency",
            currency,
            "--period=week",
        ]);
    }
    laptop.call(&["budget", "split", "weekly", "laptop=3000"]);
    sync_devices(&[&laptop]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    for expected in ["1,234.56 per week", "123.456 per week", "123,456 per week"] {
        browser.wait_for_text("budgets", expected);
    }

    browser.wait_for_text("unsynced", "Everything saved here is in the cloud");
    let purchase =
        json!({ "request_id": "milk", "kind": "buy_groceries", "spend": { "budget": "weekly", "amount": 5 } });
    laptop.submit_action(&purchase, &["--offline"]).expect_json(0);
    browser.wait_for_text("unsynced", "Changes not yet in the cloud");

    drop((browser, daemon));
    let _daemon = laptop.start_daemon(&[]);
    let browser = Browser::open_console(&laptop);
    let mut booking = laptop.plan_booking("flight");
    (booking["executor"], booking["fresh_from"]) = ("none".into(), json!([phone.call(&["status"])["device"]]));
    laptop.submit_action(&booking, &[]).expect_json(3);
    browser.wait_for_text("actions", "Held");
    // The page shows the action as held for as long as its refreshes are blocked.
    browser.evaluate(
        "(window.originalFetch = fetch.bind(window), window.isReleased = new Promise((resolve) => (window.release = resolve)),
          window.fetch = async (url, options) => {
              if (url.endsWith('cancel')) release(); else await isReleased;
              return originalFetch(url, options);
          }, 0)",
    );
    sync_devices(&[&phone, &laptop]);
    browser.click_element("//button[. = 'Cancel']");
    browser.wait_for_text("actions", "The cancellation came too late");
    browser.session.post("refresh", json!({}));
    browser.click_element("//button[. = 'Dismiss']");
    browser.wait_for_text("actions", "Nothing is held");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_runs_a_click_while_another_is_unanswered() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    for kind in ["first", "second"] {
        laptop.submit_action(&json!({ "request_id": kind, "kind": kind }), &[]).expect_json(3);
    }
    let browser = Browser::open_console(&laptop);
    browser.evaluate(
        "(window.originalFetch = fetch.bind(window), window.fetch = (url, options) =>
            options.body?.includes('first') ? new Promise(() => {}) : originalFetch(url, options), 0)",
    );
    browser.click_element("//article[.//h3 = 'first']//button");
    browser.click_element("//article[.//h3 = 'second']//button");
    browser.wait_for_text("actions", "It was cancelled");
    wait_until("one button is busy", || browser.evaluate("document.querySelectorAll('[aria-busy=true]').length") == 1);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_is_live_in_eight_tabs() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    for index in 1..8 {
        let tab = browser.session.post("window/new", json!({ "type": "tab" }));
        browser.session.post("window", json!({ "handle": tab["value"]["handle"] }));
        browser.session.post("url", json!({ "url": laptop.call(&["console"])["url"] }));
        laptop.call(&["put", "note", &format!("tab {index}")]);
        browser.wait_for_text("unsynced", &format!("tab {index}"));
    }
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_does_not_show_connected_while_the_daemon_is_paused_or_stopped() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&[]);
    let signal_daemon = |signal| assert_eq!(unsafe { libc::kill(daemon.get_pid() as i32, signal) }, 0);
    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("connection", "Connected");
    signal_daemon(libc::SIGSTOP);
    browser.wait_for_text("connection", "Not up to date");
    signal_daemon(libc::SIGCONT);
    browser.wait_for_text("connection", "Connected");
    drop(daemon);
    browser.wait_for_text("connection", "Not up to date");
    browser.wait_for_text("error", "homestate console");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_a_refusal_on_a_scrolled_page_and_where_long_values_differ() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    for (device, ending) in [(&phone, "aisle"), (&laptop, "window")] {
        let value = "x ".repeat(6_000) + ending;
        let keys = (0..9).map(|index| format!("rule/{index}")).chain(["seat".to_owned()]);
        let lines = keys.map(|key| json!({ "key": key, "value": value }).to_string() + "\n");
        device.run_with_input(&["import", "-"], lines.collect::<String>()).expect_json(0);
    }
    laptop.run_with_input(&["policy", "set", "-"], r#"{"writers": {"rule/": {"roles": ["owner"]}}}"#).expect_json(0);
    let tablet = fixture.join_household(&fixture.household, "tablet", "member");
    sync_devices(&[&phone, &laptop, &tablet]);
    let _daemon = tablet.start_daemon(&[]);
    let browser = Browser::open_console(&tablet);
    browser.wait_for_text("conflicts", "Only owners may change this");
    assert_eq!(browser.count_elements("#conflicts button"), 2);
    // The page has not seen the stricter policy when the click arrives.
    browser.evaluate(
        "(window.originalFetch = fetch.bind(window), window.fetch = async (url, options) =>
            url.endsWith('policy/show') ? new Response('{\"kinds\": {}, \"writers\": {\"rule/\": {}}}') : originalFetch(url, options), 0)",
    );
    browser.wait_for_text("conflicts", "Nobody may change this");
    laptop.run_with_input(&["policy", "set", "-"], r#"{"writers": {"seat": {"roles": ["owner"]}}}"#).expect_json(0);
    tablet.call(&["sync"]);
    browser.click_element("//article[.//code = 'seat']//button");
    browser.wait_for_text("error", "as a writer");
    assert_eq!(
        browser.evaluate("scrollY > 0 && document.getElementById('error').getBoundingClientRect().top >= 0"),
        true
    );
    ["aisle", "window"].into_iter().for_each(|ending| browser.wait_for_text("conflicts", ending));

    laptop.call(&["device", "remove", &tablet.id]);
    wait_until("the removed device has no button", || browser.evaluate("document.querySelector('button')").is_null());
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_where_binary_values_differ_and_lists_an_offline_refusal_first() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    for (device, value) in [(&phone, [0xff, 0xa1]), (&laptop, [0xff, 0xb2])] {
        let line = json!({ "key": "photo", "value_base64": STANDARD.encode(value) });
        device.run_with_input(&["import", "-"], line.to_string()).expect_json(0);
    }
    sync_devices(&[&phone, &laptop]);
    let mut booking = laptop.plan_booking("by-gate");
    (booking["executor"], booking["spend"]["amount"]) = ("none".into(), 200_000.into());
    assert!(laptop.submit_action(&booking, &[]).expect_json(4)["decided_at_ms"].is_number());
    sync_devices(&[&laptop]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let mut booking = build_booking("by-device");
    booking["on_unavailable"] = "refuse".into();
    laptop.submit_action(&booking, &["--offline"]).expect_json(4);

    let browser = Browser::open_console(&laptop);
    ["differ: a1", "differ: b2"].into_iter().for_each(|excerpt| browser.wait_for_text("conflicts", excerpt));
    browser.wait_for_text("actions", "by-gate");
    let first_row = browser.evaluate("document.querySelector('#actions article').innerText");
    assert!(first_row.as_str().unwrap().contains("by-device"), "{first_row}");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_says_that_a_contested_action_ran_only_if_it_succeeded() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("actions", "Nothing is held");
    for (outcome, expected) in [
        (Some("succeeded"), "It ran"),
        (Some("not_run"), "It never started"),
        (Some("failed"), "It did not take effect"),
        (None, "It was committed"),
    ] {
        let action = json!({ "state": "committed", "contested": true, "outcome": outcome });
        let text = browser.evaluate(&format!(
            "import(new URL('format.js', document.querySelector('script[src]').src))
                .then((module) => module.describeAction({action}).text)"
        ));
        assert!(text.as_str().unwrap().starts_with(expected), "{outcome:?}: {text}");
    }
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_an_approvals_content_and_answers_it() {
    let fixture = Fixture::start();
    let [parent, teenager] = crate::approvals::join_family(&fixture);
    let _daemon = parent.start_daemon(&[]);
    let browser = Browser::open_console(&parent);
    for (request_id, label, exit_code) in [("first", "Approve", 0), ("second", "Deny", 4)] {
        browser.wait_for_text("approvals", "Nothing waits");
        let order = crate::approvals::build_order(request_id)
            .to_string()
            .replace("\"item\"", "\"ean\":18446744073709551617,\"item\":\"{television\",\"item\"");
        teenager.run_with_input(&["action", "submit", "-"], order).expect_json(3);
        for text in
            ["{television", "item (repeated", "headphones", "18446744073709551617", "90.00", "jonas on teenager"]
        {
            browser.wait_for_text("approvals", text);
        }
        browser.check_layout("approval", 360);
        browser.click_element(&format!("//button[.='{label}']"));
        browser.wait_for_text("approvals", "Nothing waits");
        teenager.call(&["sync"]);
        teenager.run(&["action", "status", request_id]).expect_json(exit_code);
    }
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_a_private_scope_only_to_its_audience() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    let outsider = fixture.join_household(&fixture.household, "outsider", "member");
    laptop.call(&["scope", "create", "gifts", "--member=gisela"]);
    phone.call(&["sync"]);
    laptop.call(&["put", "idea", "scarf", "--scope=gifts"]);
    phone.call(&["put", "idea", "gloves", "--scope=gifts"]);
    let action = json!({ "request_id": "surprise", "kind": "order", "scope": "gifts", "executor": "cloud" });
    laptop.submit_action(&action, &[]).expect_json(4);
    sync_devices(&[&laptop, &phone, &laptop, &outsider]);
    let _daemons = [&laptop, &outsider].map(|device| device.start_daemon(&["--offline"]));

    let browser = Browser::open_console(&laptop);
    browser.wait_for_text("actions", "surprise · in scope gifts");
    browser.wait_for_text("conflicts", "idea in scope gifts");
    browser.click_element("//div[pre='gloves']/button");
    browser.wait_for_text("conflicts", "No conflicts.");
    browser.wait_for_text("unsynced", "gloves");
    let browser = Browser::open_console(&outsider);
    browser.wait_for_text("conflicts", "No conflicts.");
    browser.wait_for_text("actions", "Nothing is held");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_of_a_leaf_offers_no_erasure_of_what_it_cannot_show() {
    let fixture = Fixture::start();
    let leaf = fixture.get_device("leaf");
    leaf.call(&["join", "--name=leaf", "--prefixes=rule/", &fixture.create_invite(&fixture.household, "owner")]);
    leaf.call(&["sync"]);
    leaf.call(&["put", "rule/seat", "aisle"]);
    let _daemon = leaf.start_daemon(&[]);
    let browser = Browser::open_console(&leaf);
    browser.click_element("//a[. = 'Memory']");
    let has_offer = || browser.evaluate("document.body.innerText.includes('Erase all of these')");
    browser.type_text("//input[@name = 'memoryPrefix']", "rule");
    browser.wait_for_text("items", "\"rule\" is not wholly within");
    assert_eq!(has_offer(), false);
    browser.type_text("//input[@name = 'memoryPrefix']", "rule/");
    browser.wait_for_text("items", "aisle");
    assert_eq!(has_offer(), true);
}

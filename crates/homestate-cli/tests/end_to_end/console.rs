//! The household console in headless Chromium, through WebDriver.
//!
//! It needs `chromedriver` on `PATH`: `cargo test -p homestate-cli console -- --ignored`. With
//! `SCREENSHOT_DIRECTORY` set, it saves a screenshot at each width.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use base64::{Engine, engine::general_purpose::STANDARD};
use homestate_server::launcher::ClusterOptions;
use serde_json::{Value, json};

use crate::{http::HttpClient, support::*};

struct Browser {
    session: HttpClient,
    _driver: Process,
}

impl Browser {
    fn start() -> Self {
        // With `--port=0`, chromedriver can choose a port that it then fails to bind. A node's ports are reserved.
        let address = ClusterOptions::for_loopback(1, None).unwrap().nodes.remove(0).device_address;
        let port = address.rsplit(':').next().unwrap();
        let mut driver =
            Process(Command::new("chromedriver").arg(format!("--port={port}")).stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(driver.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        lines.find(|line| line.contains("started successfully")).unwrap();
        let mut arguments = vec!["--headless", "--disable-background-networking", "--disable-component-update"];
        // SAFETY: `geteuid` has no preconditions.
        arguments.extend((unsafe { libc::geteuid() } == 0).then_some("--no-sandbox"));
        let client = HttpClient { base_url: format!("http://127.0.0.1:{port}"), headers: Vec::new() };
        let capabilities = json!({ "alwaysMatch": { "goog:chromeOptions": { "args": arguments } } });
        let created = client.post("session", json!({ "capabilities": capabilities }));
        let base_url = format!("{}/session/{}", client.base_url, created["value"]["sessionId"].as_str().unwrap());
        Self { session: HttpClient { base_url, ..client }, _driver: driver }
    }

    fn evaluate(&self, expression: &str) -> Value {
        self.session.post("execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))["value"]
            .take()
    }

    #[track_caller]
    fn wait_for_text(&self, id: &str, expected: &str) {
        wait_until(&format!("#{id} shows {expected:?}"), || {
            self.evaluate(&format!("document.getElementById('{id}')?.innerText ?? ''"))
                .as_str()
                .unwrap()
                .contains(expected)
        });
    }

    fn open_console(device: &Device) -> Self {
        let browser = Self::start();
        browser.session.post("url", json!({ "url": device.call(&["console"])["url"] }));
        browser
    }

    /// Clicks the first button that is labelled `label` as soon as a change of the page makes `condition` true, once.
    /// That is sooner than a person could read the change.
    fn click_after_change(&self, condition: &str, label: &str) {
        self.evaluate(&format!(
            "new MutationObserver((_, observer) => {{
                if (!({condition})) return;
                observer.disconnect();
                [...document.querySelectorAll('button')].find((button) => button.innerText === '{label}').click();
                document.title = 'clicked';
            }}).observe(document.body, {{ childList: true, characterData: true, subtree: true }})"
        ));
    }

    fn wait_for_scripted_click(&self) {
        wait_until("the script has clicked", || self.evaluate("document.title") == "clicked");
        self.evaluate("document.title = 'homestate'");
    }

    fn click_element(&self, xpath: &str) {
        let is_enabled = format!(
            "document.evaluate({:?}, document).booleanValue",
            format!("boolean(({xpath})[1][not(@aria-disabled)])")
        );
        wait_until("the button is enabled", || self.evaluate(&is_enabled) == true);
        let found = self.session.post("element", json!({ "using": "xpath", "value": xpath }));
        let element = found["value"].as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.session.post(&format!("element/{element}/click"), json!({}));
    }

    fn check_layout(&self, name: &str, width: u64) {
        let resize = |height| {
            let metrics = json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
            self.session
                .post("goog/cdp/execute", json!({ "cmd": "Emulation.setDeviceMetricsOverride", "params": metrics }));
        };
        resize(json!(4_000));
        resize(self.evaluate("document.body.offsetHeight + 1"));
        assert!(self.evaluate("document.documentElement.scrollWidth").as_u64().unwrap() <= width);
        if let Some(directory) = std::env::var_os("SCREENSHOT_DIRECTORY") {
            wait_until("the buttons are enabled", || {
                self.evaluate("document.querySelector('[aria-disabled]')").is_null()
            });
            let (_, screenshot) = self.session.fetch("GET", "screenshot", Value::Null);
            let image = STANDARD.decode(screenshot["value"].as_str().unwrap()).unwrap();
            std::fs::write(Path::new(&directory).join(format!("{name}.png")), image).unwrap();
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let (base_url, session_id) = self.session.base_url.rsplit_once('/').unwrap();
        HttpClient { base_url: base_url.to_owned(), headers: Vec::new() }.fetch("DELETE", session_id, Value::Null);
    }
}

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
        let lines = (0..10).map(|index| json!({ "key": format!("rule/{index}"), "value": value }).to_string() + "\n");
        device.run_with_input(&["import", "-"], lines.collect::<String>()).expect_json(0);
    }
    laptop.run_with_input(&["policy", "set", "-"], r#"{"writers": {"rule/": {"roles": ["owner"]}}}"#).expect_json(0);
    let tablet = fixture.join_household(&fixture.household, "tablet", "member");
    sync_devices(&[&phone, &laptop, &tablet]);
    let _daemon = tablet.start_daemon(&[]);
    let browser = Browser::open_console(&tablet);
    browser.click_element("//article[.//code = 'rule/9']//button");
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
            .replace("\"item\"", "\"ean\":18446744073709551617,\"item\"");
        teenager.run_with_input(&["action", "submit", "-"], order).expect_json(3);
        for text in ["headphones", "18446744073709551617", "90.00", "jonas on teenager"] {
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

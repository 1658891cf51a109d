//! A WebDriver session of headless Chromium.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use base64::{Engine, engine::general_purpose::STANDARD};
use homestate_server::launcher::ClusterOptions;
use serde_json::{Value, json};

use crate::{http::HttpClient, support::*};

pub struct Browser {
    pub session: HttpClient,
    _driver: Process,
}

impl Browser {
    pub fn start() -> Self {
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

    pub fn evaluate(&self, expression: &str) -> Value {
        self.session.post("execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))["value"]
            .take()
    }

    #[track_caller]
    pub fn wait_for_text(&self, id: &str, expected: &str) {
        wait_until(&format!("#{id} shows {expected:?}"), || {
            self.evaluate(&format!("document.getElementById('{id}')?.innerText ?? ''"))
                .as_str()
                .unwrap()
                .contains(expected)
        });
    }

    pub fn open_console(device: &Device) -> Self {
        let browser = Self::start();
        browser.session.post("url", json!({ "url": device.call(&["console"])["url"] }));
        browser
    }

    /// Clicks the first button that is labelled `label` as soon as a change of the page makes `condition` true, once.
    /// That is sooner than a person could read the change.
    pub fn click_after_change(&self, condition: &str, label: &str) {
        self.evaluate(&format!(
            "new MutationObserver((_, observer) => {{
                if (!({condition})) return;
                observer.disconnect();
                [...document.querySelectorAll('button')].find((button) => button.innerText === '{label}').click();
                document.title = 'clicked';
            }}).observe(document.body, {{ childList: true, characterData: true, subtree: true }})"
        ));
    }

    pub fn wait_for_scripted_click(&self) {
        wait_until("the script has clicked", || self.evaluate("document.title") == "clicked");
        self.evaluate("document.title = 'homestate'");
    }

    pub fn click_element(&self, xpath: &str) {
        let is_enabled = format!(
            "document.evaluate({:?}, document).booleanValue",
            format!("boolean(({xpath})[1][not(@aria-disabled)])")
        );
        wait_until("the button is enabled", || self.evaluate(&is_enabled) == true);
        // A render can disable a moved button again before the click arrives. A user then clicks once more.
        self.evaluate(
            "addEventListener('click', ({ target }) => {
                const button = target.closest('[aria-disabled]');
                if (!button) return;
                new MutationObserver((_, observer) => {
                    if (button.hasAttribute('aria-disabled')) return;
                    observer.disconnect();
                    button.click();
                }).observe(button, { attributes: true });
            }, { capture: true, once: true })",
        );
        self.session.post(&format!("element/{}/click", self.find_element(xpath)), json!({}));
    }

    fn find_element(&self, xpath: &str) -> String {
        let is_present = format!("document.evaluate({:?}, document).booleanValue", format!("boolean({xpath})"));
        wait_until(&format!("{xpath} is present"), || self.evaluate(&is_present) == true);
        let found = self.session.post("element", json!({ "using": "xpath", "value": xpath }));
        found["value"].as_object().unwrap().values().next().unwrap().as_str().unwrap().to_owned()
    }

    /// Replaces the text of a field, through the keyboard.
    pub fn type_text(&self, xpath: &str, text: &str) {
        let keys = format!("\u{e009}a\u{e000}\u{e003}{text}");
        self.session.post(&format!("element/{}/value", self.find_element(xpath)), json!({ "text": keys }));
    }

    pub fn count_elements(&self, selector: &str) -> Value {
        self.evaluate(&format!("document.querySelectorAll({selector:?}).length"))
    }

    pub fn check_layout(&self, name: &str, width: u64) {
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

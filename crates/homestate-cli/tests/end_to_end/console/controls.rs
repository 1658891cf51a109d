//! The console's controls show what they have done.

use serde_json::json;

use super::browser::Browser;
use crate::support::*;

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_all_of_a_long_hit_and_confirms_its_correction() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "diary", &format!("{}peanuts", "שלום ".repeat(500))]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//a[. = 'Memory']");
    browser.type_text("//input[@name = 'memoryQuery']", "peanuts");
    browser.click_element("//button[. = 'Show all']");
    browser.wait_for_text("items", "שלום peanuts");
    assert_eq!(browser.evaluate("getComputedStyle(document.querySelector('#items pre')).unicodeBidi"), "plaintext");
    browser.click_element("//button[. = 'Edit']");
    browser.type_text("//textarea", "almonds");
    browser.click_element("//button[. = 'Save']");
    ["Nothing matches", "Saved diary"].iter().for_each(|text| browser.wait_for_text("items", text));
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_submits_an_allowance_with_enter_and_dismisses_its_error() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let _daemon = laptop.start_daemon(&[]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//summary[. = 'Set an allowance']");
    // The key is ignored while the button is new.
    wait_until("Enter submits the form", || {
        browser.type_text("//input[@name = 'allowanceAmount']", "20\u{e007}");
        browser.evaluate("document.getElementById('error').innerText.includes('select a member')") == true
    });
    browser.click_element("//p[@id = 'error']/input[@value = 'Dismiss']");
    wait_until("the error is hidden", || browser.evaluate("document.getElementById('error').hidden") == true);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_shows_the_next_page_from_its_start() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    for (device, value) in [(&phone, "aisle"), (&laptop, "window")] {
        let lines =
            (0..30).map(|index| json!({ "key": format!("seat/{index:02}"), "value": value }).to_string() + "\n");
        device.run_with_input(&["import", "-"], lines.collect::<String>()).expect_json(0);
    }
    sync_devices(&[&phone, &laptop]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//button[. = 'Next']");
    browser.wait_for_text("conflicts", "11 to 20");
    assert_eq!(browser.evaluate("document.querySelector('#conflicts article').getBoundingClientRect().top >= 0"), true);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn console_offers_to_erase_only_a_whole_segment_of_a_private_scope() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["scope", "create", "gifts", "--member=gisela"]);
    laptop.call(&["put", "idea/kim", "scarf", "--scope=gifts"]);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let browser = Browser::open_console(&laptop);
    browser.click_element("//a[. = 'Memory']");
    browser.click_element("//option[. = 'gifts']");
    browser.type_text("//input[@name = 'memoryPrefix']", "idea/");
    browser.wait_for_text("items", "Erase all of these");
    browser.type_text("//input[@name = 'memoryPrefix']", "idea");
    browser.wait_for_text("items", "private scope");
    assert_eq!(browser.evaluate("document.body.innerText.includes('Erase all of these')"), false);
}

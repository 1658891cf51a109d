//! Exports of scopes, by the operator and by devices.

use std::time::{SystemTime, UNIX_EPOCH};

use crate::{
    restore::run_backup_command,
    scopes::{GIFTS, get_value, join_family},
    support::*,
};

const SHOPPING: &str = "--scope=shopping";

#[test]
fn operator_exports_each_scope_and_only_the_audience_imports_a_private_one() {
    let fixture = Fixture::start();
    let [laptop, phone, outsider] = join_family(&fixture);
    run_backup_command(&fixture, "backup");
    laptop.call(&["scope", "create", "shopping"]);
    laptop.call(&["put", "plain", "default"]);
    laptop.call(&["put", "secret/idea", "secret scarf", GIFTS]);
    laptop.call(&["put", "list", "milk", SHOPPING]);
    laptop.call(&["sync"]);
    // The export's time must separate two commits by the nodes' clocks.
    let read_clock_ms = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis();
    let time_ms = read_clock_ms() + 1_000;
    wait_until("the export's time has passed", || read_clock_ms() > time_ms + 1_000);
    laptop.call(&["scope", "create", "later"]);
    for (scope, key) in [(GIFTS, "secret/idea"), (GIFTS, "secret/later"), (SHOPPING, "list"), (SHOPPING, "later")] {
        laptop.call(&["put", key, "mistake", scope]);
    }
    sync_devices(&[&laptop, &phone, &outsider]);

    let (operator, time) = (fixture.get_device("operator"), format!("--at={time_ms}"));
    let command = ["household", "export", "--cluster=cluster", "--household", &fixture.household, &time];
    let export = |options: &[&str]| operator.run(&[&command, options].concat());
    let default = export(&[]);
    assert!(default.stdout.lines().count() == 1 && default.stderr.contains(r#"["gifts", "shopping"]"#), "{default:?}");
    export(&["--scope=later"]).expect_error("did not exist");
    let [gifts, shopping] = [GIFTS, SHOPPING].map(|scope| export(&[scope, "--with-deletions"]).stdout);
    assert!(gifts.lines().count() == 2 && !gifts.contains("secret"), "{gifts}");

    outsider.run_with_input(&["import", "-", GIFTS], &gifts).expect_error("not in the audience");
    phone.run_with_input(&["import", "-"], &gifts).expect_error("every member reads the default scope");
    phone.run_with_input(&["import", "-", SHOPPING], &gifts).expect_error("another scope");
    for (scope, lines, key, expected) in
        [(GIFTS, gifts, "secret/idea", "secret scarf"), (SHOPPING, shopping, "list", "milk")]
    {
        phone.run_with_input(&["import", "-", scope], lines).expect_json(0);
        assert_eq!(get_value(&phone, scope, key), expected);
        assert_eq!(phone.call(&["list", scope])["items"].as_array().unwrap().len(), 1);
    }
}

#[test]
fn device_export_names_the_omitted_scopes_and_outlasts_a_removal() {
    let fixture = Fixture::start();
    let [laptop, phone, outsider] = join_family(&fixture);
    phone.call(&["put", "idea", "unsent", GIFTS]);
    laptop.call(&["device", "remove", &phone.id]);
    phone.run(&["sync"]).expect_error("removed");
    assert_eq!(phone.run(&["export", GIFTS]).stdout, "{\"scope\":\"gifts\",\"key\":\"idea\",\"value\":\"unsent\"}\n");

    let _daemon = laptop.start_daemon(&[]);
    for device in [&phone, &laptop] {
        let export = device.run(&["export"]);
        assert!(export.exit_code == Some(0) && export.stderr.contains(r#"--scope: ["gifts"]"#), "{export:?}");
        assert!(!device.run(&["export", GIFTS]).stderr.contains("--scope"));
    }
    assert!(!outsider.run(&["export"]).stderr.contains("--scope"));
}

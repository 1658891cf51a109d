//! Every stored ledger keeps `spent` and its shares. The expected values are what the releases themselves show.

use serde_json::Value;

use super::*;

/// The week in which every fixture was written.
const STORED_PERIOD_START_MS: u64 = 1_799_020_800_000;

/// Returns the shares above 0.
fn list_shares(budget: &Value) -> Vec<u64> {
    let shares = budget["shares"].as_array().unwrap().iter().map(|share| share["share"].as_u64().unwrap());
    shares.filter(|share| *share > 0).collect()
}

#[test]
fn device_store_keeps_spent_and_the_shares() {
    let fixture = start_stored_node();
    for (name, spent, shares) in [
        ("0.1.0", 10_000, vec![]),
        ("0.1.0-actions", 60, vec![]),
        ("0.2.0", 10_000, vec![]),
        ("0.3.0", 10_000 + UNSENT_AMOUNT, vec![SHARE_AMOUNT - UNSENT_AMOUNT]),
        ("0.4.0", 10_000 + UNSENT_AMOUNT, vec![SHARE_AMOUNT - UNSENT_AMOUNT]),
    ] {
        let device = fixture.get_device(name);
        let stored = get_fixture_directory(name).join("test-only-device");
        copy_directory(&stored, &device.directory);
        if RELEASES[1..].contains(&name) {
            fs::copy(stored.join("store.lock"), device.directory.join("store.lock")).unwrap();
        }
        let budget = device.call(&["budget", "show", "weekly"]);
        assert_eq!(budget["period_start_ms"], STORED_PERIOD_START_MS, "{name}");
        assert_eq!((&budget["spent"], list_shares(&budget)), (&json!(spent), shares), "{name}");
    }
}

#[test]
fn node_and_backup_keep_spent_and_the_shares() {
    for (release, is_backup) in RELEASES.into_iter().flat_map(|release| [(release, false), (release, true)]) {
        let fixtures = get_fixture_directory(release);
        let fixture = if is_backup { start_node(&fixtures, None) } else { start_release_node(release) };
        if is_backup {
            copy_directory(&fixtures.join("backup"), &fixture.get_path("backup"));
            restore_with_new_lineage(&fixture, "backup");
        }
        let budget = join_new_device(&fixture).call(&["budget", "show", "weekly"]);
        // The node's clock may have begun a later week.
        let spent = if budget["period_start_ms"] == STORED_PERIOD_START_MS { 10_000 } else { 0 };
        let shares = Vec::from_iter(RELEASES_WITH_SHARE.contains(&release).then_some(SHARE_AMOUNT));
        assert_eq!((&budget["spent"], list_shares(&budget)), (&json!(spent), shares), "{release}, {is_backup}");
    }
}

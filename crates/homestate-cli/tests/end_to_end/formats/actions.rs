//! The actions of a 0.1.0 store keep their states, and a retry of each is its own duplicate.

use serde_json::json;

use super::*;

#[test]
fn action_that_is_retried_across_the_upgrade_is_its_own_duplicate() {
    let (fixture, stored) = (start_stored_node(), get_fixture_directory("0.1.0-actions"));
    let laptop = fixture.get_device("laptop");
    copy_directory(&stored.join("test-only-device"), &laptop.directory);
    let actions = fs::read_to_string(stored.join("actions.jsonl")).unwrap();
    let expected = [
        (0, json!(["refunded", null, "succeeded", 60])),
        (4, json!(["refused", "missing_spend", null, null])),
        (3, json!(["sent", "fresh_from", null, null])),
        (3, json!(["cancelling", "cancelling", null, null])),
        (0, json!(["local", null, null, null])),
        (3, json!(["unsent", "needs_gate", null, null])),
        (0, json!(["interrupted", null, "unknown", null])),
    ];
    assert_eq!(actions.lines().count(), expected.len());
    let submit = |action: &str| {
        laptop.run_with_input(&["action", "submit", "-", "--offline", "--exec", RECORDING_HANDLER], action)
    };
    for (action, (exit_code, expected)) in actions.lines().zip(expected) {
        let status = submit(action).expect_json(exit_code);
        assert_eq!(json!(["request_id", "reason", "outcome", "charged"].map(|field| &status[field])), expected);
        submit(&action.replacen(r#""kind":""#, r#""kind":"other-"#, 1)).expect_error("other content");
    }
    assert_eq!((laptop.call(&["status"])["held_actions"].take(), fixture.read_effects().len()), (json!(3), 0));
}

#[test]
fn gate_decides_the_held_action_of_a_version_1_store_by_its_reads() {
    for is_rule_changed in [false, true] {
        let fixture = start_stored_node();
        let (laptop, reader) = (copy_stored_device(&fixture), join_new_device(&fixture));
        if is_rule_changed {
            reader.call(&["put", "rule/red-eye", "never"]);
            reader.call(&["sync"]);
        }
        let address = fixture.cluster.get_directory().get_nodes()[0].device_address.clone();
        fixture.runtime.block_on(session::sync_device(&laptop.directory, address));
        reader.call(&["sync"]);
        let (exit_code, expected) = match is_rule_changed {
            true => (4, json!(["stale_read", ["rule/red-eye"], null])),
            false => (0, json!([null, [], 10_000])),
        };
        for device in [&laptop, &reader] {
            let status = device.run(&["action", "status", "held"]).expect_json(exit_code);
            assert_eq!(json!(["reason", "changed_keys", "charged"].map(|field| &status[field])), expected);
        }
        assert_eq!(reader.get_values("trip/held").len(), usize::from(!is_rule_changed));
    }
}

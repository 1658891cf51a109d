//! Killing nodes loses no confirmed write or decision.

use crate::support::*;

#[test]
fn killing_any_one_node_loses_nothing() {
    let mut fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    for node in 1..=3 {
        laptop.call(&["put", &format!("before/{node}"), "confirmed"]);
        laptop.call(&["sync"]);
        fixture.cluster.kill_node(node).unwrap();
        let action = laptop.plan_booking(&node.to_string());
        laptop.submit_action(&action, &["--exec", RECORDING_HANDLER, "--timeout=120"]).expect_json(0);
        let witness = fixture.join_household(&fixture.household, &format!("witness-{node}"), "member");
        witness.call(&["sync"]);
        for prefix in ["before/", "trip/"] {
            assert_eq!(witness.call(&["list", prefix])["items"].as_array().unwrap().len(), node as usize);
        }
        fixture.cluster.start_node(node).unwrap();
        fixture.wait_until_healthy();
    }
    assert_eq!(fixture.read_effects(), ["1", "2", "3"]);
}

#[test]
fn killing_all_nodes_loses_nothing_and_devices_work_meanwhile() {
    let mut fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.set_up_contracts();
    laptop.call(&["put", "note", "confirmed"]);
    let mut first = laptop.plan_booking("first");
    first["idempotency_key"] = "outbound".into();
    laptop.submit_action(&first, &["--exec", RECORDING_HANDLER]).expect_json(0);
    for node in 1..=3 {
        fixture.cluster.kill_node(node).unwrap();
    }

    phone.call(&["put", "offline", "saved"]);
    assert_eq!(phone.run(&["sync", "--timeout=1"]).exit_code, Some(1));
    let mut second = phone.plan_booking("second");
    second["idempotency_key"] = "outbound".into();
    phone.submit_action(&second, &["--exec", RECORDING_HANDLER, "--timeout=1"]).expect_json(3);

    for node in 1..=3 {
        fixture.cluster.start_node(node).unwrap();
    }
    fixture.wait_until_healthy();
    phone.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(phone.run(&["action", "status", "second"]).expect_json(4)["reason"], "duplicate");
    assert_eq!(phone.get_values("note"), ["confirmed"]);
    assert_eq!(phone.call(&["budget", "show", "weekly"])["spent"], 10_000);
    laptop.call(&["sync"]);
    assert_eq!(laptop.get_values("offline"), ["saved"]);
    assert_eq!(fixture.read_effects(), ["first"]);
}

//! What a delete leaves behind: a tombstone for a device that was away, and no value for a new one.

use crate::support::*;

#[test]
fn a_bulk_delete_flags_nothing_on_a_device_that_was_away() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.set_up_contracts();
    sync_devices(&[&laptop, &phone]);
    phone.call(&["put", "seat", "aisle"]);
    phone.submit_action(&phone.plan_booking("trip"), &["--offline", "--exec", RECORDING_HANDLER]).expect_json(3);
    // Each sync lets the leader index the deletes so far, and purge what it no longer keeps.
    for keys in [0..100_000, 100_000..200_000] {
        let deletes: String = keys.map(|key| format!("{{\"key\": \"note/{key}\", \"deleted\": true}}\n")).collect();
        laptop.run_with_input(&["import", "-"], deletes).expect_json(0);
        laptop.call(&["sync"]);
    }
    let has_index = |node| {
        let households =
            std::fs::read_dir(fixture.cluster.get_directory().get_data_directory(node).join("storage/households"));
        let mut files = households.unwrap().flat_map(|household| std::fs::read_dir(household.unwrap().path()).unwrap());
        files.any(|file| file.unwrap().path().extension().is_some_and(|extension| extension == "manifest"))
    };
    wait_until("every node has indexed the deletes", || (1..=3).all(has_index));
    laptop.call(&["put", "note/last", "1"]);
    laptop.call(&["sync"]);
    phone.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(phone.get_values("seat"), ["aisle"]);
    assert_eq!(phone.call(&["action", "status", "trip"])["outcome"], "succeeded");
}

#[test]
fn a_device_that_joins_after_a_delete_does_not_receive_the_value() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    for command in [&["put", "diary", "Zq7#kW2@xV9!"][..], &["sync"], &["delete", "diary"], &["sync"]] {
        laptop.call(command);
    }
    let tablet = fixture.join_household(&fixture.household, "tablet", "member");
    tablet.call(&["sync"]);
    let has_value = |device: &Device| {
        let files = std::fs::read_dir(&device.directory).unwrap().map(|entry| std::fs::read(entry.unwrap().path()));
        files.map(Result::unwrap).any(|bytes| bytes.windows(12).any(|window| window == b"Zq7#kW2@xV9!"))
    };
    assert_eq!([&laptop, &tablet].map(has_value), [true, false]);
}

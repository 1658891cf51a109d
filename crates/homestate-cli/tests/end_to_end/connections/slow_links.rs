//! Transfers through a proxy that is slow or cuts each connection.

use std::time::{Duration, Instant};

use homestate::{RandomSource, SeededRandom};

use super::{
    list_node_addresses,
    proxy::{Behavior, Proxy},
};
use crate::support::*;

/// Saves a value that does not compress.
fn put_random_value(device: &Device, key: &str, byte_count: usize) {
    let random = SeededRandom::new(byte_count as u64);
    let value: Vec<u8> =
        std::iter::repeat_with(|| random.generate_u64().to_le_bytes()).flatten().take(byte_count).collect();
    device.run_with_input(&["put", key, "--file", "-"], value).expect_json(0);
}

#[track_caller]
fn assert_same_value(devices: [&Device; 2], key: &str) {
    let [expected, actual] = devices.map(|device| device.call(&["get", key])["versions"][0]["value_base64"].take());
    assert!(expected.is_string() && expected == actual, "the devices differ in {key}");
}

#[test]
fn largest_value_crosses_connections_that_are_cut_after_100_kb_and_little_is_sent_twice() {
    const VALUE_BYTES: usize = 1 << 20;
    let fixture = Fixture::start();
    let [laptop, watch, phone] = fixture.join_owners(["laptop", "watch", "phone"]);
    // Each connection is to the next node, so two in three are relayed.
    let targets = list_node_addresses(&fixture);
    let proxy = Proxy::start(Behavior { targets, max_connection_bytes: Some(100_000), ..Behavior::default() });
    put_random_value(&laptop, "photo", VALUE_BYTES);
    for (direction, device) in [&laptop, &watch].into_iter().enumerate() {
        device.call(&["cloud", "set", &proxy.address]);
        device.call(&["sync", "--timeout", "120"]);
        let traffic = proxy.take_traffic();
        assert!(
            traffic.connection_count > 10 && traffic.byte_counts[direction] < VALUE_BYTES * 3 / 2,
            "{:?}",
            traffic.byte_counts
        );
    }
    assert_same_value([&laptop, &watch], "photo");

    // Each `sync --peer` is a new process with one connection.
    let hub = watch.start_daemon(&["--offline", "--listen", "127.0.0.1:0"]);
    let targets = vec![hub.get_field("listen_address").to_owned()];
    proxy.set_behavior(Behavior { targets, max_connection_bytes: Some(100_000), ..Behavior::default() });
    put_random_value(&phone, "scan", VALUE_BYTES - 1);
    assert!((0..40).any(|_| phone.run(&["sync", "--peer", &proxy.address]).exit_code == Some(0)));
    assert_same_value([&laptop, &phone], "photo");
    assert_same_value([&phone, &watch], "scan");
}

#[test]
fn upload_resumes_if_its_first_batch_ends_each_connection_before_the_welcome() {
    let fixture = Fixture::start();
    let [laptop, watch] = fixture.join_owners(["laptop", "watch"]);
    let (targets, reply_delay) = (list_node_addresses(&fixture), Some(Duration::from_millis(100)));
    let proxy =
        Proxy::start(Behavior { targets, max_connection_bytes: Some(100_000), reply_delay, ..Behavior::default() });
    put_random_value(&laptop, "photo", 250_000);
    laptop.call(&["cloud", "set", &proxy.address]);
    laptop.call(&["sync", "--timeout", "60"]);
    watch.call(&["sync"]);
    assert_same_value([&laptop, &watch], "photo");
}

#[test]
fn sync_with_a_timeout_decides_actions_first_and_reports_what_remains() {
    let fixture = Fixture::start();
    let [laptop, watch] = fixture.join_owners(["laptop", "watch"]);
    watch.set_up_contracts();
    let mut action = watch.plan_booking("trip");
    action.as_object_mut().unwrap().remove("executor");
    watch.submit_action(&action, &["--offline"]).expect_json(3);
    put_random_value(&laptop, "photo", 1 << 20);
    laptop.call(&["sync"]);

    // The download would take over four minutes.
    let behavior = Behavior { targets: list_node_addresses(&fixture), ..Behavior::default() };
    let proxy = Proxy::start(Behavior { bytes_per_second: Some(4_000.0), ..behavior.clone() });
    watch.call(&["cloud", "set", &proxy.address]);
    wait_until("the action is decided", || {
        let result = watch.run(&["sync", "--timeout", "4"]);
        result.expect_error("remaining");
        let report = result.expect_json(1);
        assert_eq!(report["complete"], false);
        report["remaining"]["held_actions"] == 0 && report["remaining"]["unreceived_writes"].as_u64() > Some(0)
    });
    assert_eq!(watch.call(&["action", "status", "trip"])["state"], "committed");
    proxy.set_behavior(behavior);
    let report = watch.call(&["sync"]);
    assert_eq!((&report["complete"], &report["remaining"]["unreceived_writes"]), (&true.into(), &0.into()));
    assert_same_value([&laptop, &watch], "photo");
}

#[test]
fn action_submit_returns_its_decision_while_a_download_fills_the_link() {
    let fixture = Fixture::start();
    let [laptop, watch] = fixture.join_owners(["laptop", "watch"]);
    watch.set_up_contracts();
    let mut action = watch.plan_booking("trip");
    action.as_object_mut().unwrap().remove("executor");
    put_random_value(&laptop, "photo", 1 << 20);
    laptop.call(&["sync"]);

    // The proxy adds no delay, so the link looks fast. The download would take over four minutes.
    let targets = list_node_addresses(&fixture);
    let proxy = Proxy::start(Behavior { targets, bytes_per_second: Some(4_000.0), ..Behavior::default() });
    watch.call(&["cloud", "set", &proxy.address]);
    let _daemon = watch.start_daemon(&[]);
    let mut received_bytes = 0;
    wait_until("the download has started", || {
        received_bytes += proxy.take_traffic().byte_counts[1];
        received_bytes > 8_000
    });
    assert_eq!(watch.submit_action(&action, &["--timeout", "100"]).expect_json(0)["state"], "committed");
    assert!(proxy.take_traffic().byte_counts[1] < 300_000);
}

#[test]
fn action_submit_returns_its_decision_before_the_import_that_it_has_overtaken() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let mut action = laptop.plan_booking("trip");
    action.as_object_mut().unwrap().retain(|field, _| field != "executor" && field != "writes");

    // The upload takes over a minute.
    let targets = list_node_addresses(&fixture);
    let proxy = Proxy::start(Behavior { targets, bytes_per_second: Some(20_000.0), ..Behavior::default() });
    laptop.call(&["cloud", "set", &proxy.address]);
    let _daemon = laptop.start_daemon(&[]);
    laptop.call(&["sync"]);
    (0..30).for_each(|index| put_random_value(&laptop, &format!("photo/{index}"), 50_000 + index));
    assert_eq!(laptop.submit_action(&action, &["--timeout", "200"]).expect_json(0)["state"], "committed");
    assert!(laptop.call(&["status"])["unsynced_writes"].as_u64() > Some(0));
}

#[test]
#[ignore = "a measurement"]
fn measure_slow_transfers() {
    let fixture = Fixture::start();
    let cases = [(32, 150_000), (64, 300_000), (256, 1_000_000), (2_000, 1 << 20)];
    std::thread::scope(|scope| {
        for (kbit_s, byte_count) in cases {
            let household = fixture.create_household();
            let devices = ["sender", "receiver"]
                .map(|name| fixture.join_household(&household, &format!("{name}-{kbit_s}"), "owner"));
            let (bytes_per_second, targets) = (kbit_s as f64 * 125.0, list_node_addresses(&fixture));
            scope.spawn(move || {
                sync_devices(&devices.each_ref());
                put_random_value(&devices[0], "value", byte_count);
                let proxy = Proxy::start(Behavior { targets, bytes_per_second: Some(bytes_per_second), ..Behavior::default() });
                for (direction, device) in devices.iter().enumerate() {
                    device.call(&["cloud", "set", &proxy.address]);
                    let start = Instant::now();
                    device.call(&["sync", "--timeout", "300"]);
                    let (time_s, traffic) = (start.elapsed().as_secs_f64(), proxy.take_traffic());
                    println!(
                        "{} {byte_count} bytes at {kbit_s} kbit/s: {time_s:.1} s, time {:.3} and bytes {:.3} of the minimum, {} connections",
                        ["up", "down"][direction],
                        time_s * bytes_per_second / byte_count as f64,
                        traffic.byte_counts[direction] as f64 / byte_count as f64,
                        traffic.connection_count
                    );
                }
            });
        }
    });
}

//! Measures what a leaf stores and moves in a large household, at 3 Mbit/s without a delay.

use std::time::Instant;

use homestate::{RandomSource, SeededRandom};
use serde_json::json;

use super::{
    list_node_addresses,
    proxy::{Behavior, Proxy},
};
use crate::{
    leaves::{join_leaf, start_archive},
    support::*,
};

const VALUE_BYTES: usize = 240;
/// One item in this many is subscribed.
const SUBSCRIBED_INTERVAL: usize = 250;

/// Imports hexadecimal values, which compress to a half. Returns the size of the subscribed keys and values.
fn import_items(device: &Device, seed: u64, indexes: impl Iterator<Item = usize>) -> usize {
    let (random, mut lines, mut subscribed_bytes) = (SeededRandom::new(seed), String::new(), 0);
    for index in indexes {
        let is_subscribed = index % SUBSCRIBED_INTERVAL == 0;
        let key = format!("{}/{index:06}", if is_subscribed { "rule" } else { "memo" });
        let value = String::from_iter((0..VALUE_BYTES / 16).map(|_| format!("{:016x}", random.generate_u64())));
        subscribed_bytes += usize::from(is_subscribed) * (key.len() + value.len());
        lines += &format!("{}\n", json!({ "key": key, "value": value }));
    }
    device.run_with_input(&["import", "-"], lines).expect_json(0);
    subscribed_bytes
}

#[test]
#[ignore = "a measurement"]
fn measure_leaf() {
    let fixture = Fixture::start();
    start_archive(&fixture);
    let [phone] = fixture.join_owners(["phone"]);
    let subscribed_bytes: usize =
        (0..200).map(|part| import_items(&phone, part as u64, part * 1000..(part + 1) * 1000)).sum();
    phone.call(&["sync", "--timeout=300"]);
    let targets = list_node_addresses(&fixture);
    let proxy = Proxy::start(Behavior { targets, bytes_per_second: Some(375_000.0), ..Behavior::default() });
    let measure_sync = |description: &str, watch: &Device, changed_bytes: usize| {
        let start = Instant::now();
        let report = watch.call(&["sync"]);
        let (time_s, traffic) = (start.elapsed().as_secs_f64(), proxy.take_traffic());
        let stored_bytes = &watch.call(&["status"])["stored_bytes"];
        println!(
            "{description}: {changed_bytes} subscribed bytes, {time_s:.2} s, {:?} bytes with TLS, {report}, {stored_bytes} \
             stored",
            traffic.byte_counts
        );
    };
    let watches = ["first", "second", "third"].map(|name| {
        let watch = join_leaf(&fixture, name, &["--prefixes=rule/"]);
        watch.call(&["cloud", "set", &proxy.address]);
        measure_sync("join", &watch, subscribed_bytes);
        watch
    });
    measure_sync("no change", &watches[2], 0);
    // Each of 90 processes overwrites one subscribed item and 19 others.
    let list_indexes = |part: usize| part * 2000..part * 2000 + 20;
    let changed_bytes = (0..90).map(|part| import_items(&phone, 1000 + part as u64, list_indexes(part))).sum();
    phone.call(&["sync"]);
    watches.iter().for_each(|watch| measure_sync("three days", watch, changed_bytes));
    assert_eq!(watches[0].call(&["list", "rule/"])["items"].as_array().unwrap().len(), 800);
}

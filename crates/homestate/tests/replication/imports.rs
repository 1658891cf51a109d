//! An import replicates in as few transactions as the size limit allows.

use homestate::{Store, Write};
use homestate_core::{limits::MAX_VALUE_BYTES, log::LogSource};
use serde_json::json;

use crate::{
    network::Network,
    scenarios::{LAPTOP, PHONE},
};

/// Imports `lines` on the laptop. Returns the reported number of transactions, and the keys of each on the phone.
fn replicate_import(lines: impl Iterator<Item = serde_json::Value>) -> (u64, Vec<Vec<String>>) {
    let mut network = Network::new(3);
    let input: String = lines.map(|line| format!("{line}\n")).collect();
    let summary = network.stores[LAPTOP].import_as(None, input.as_bytes()).unwrap();
    assert_eq!(summary.write_count, input.lines().count() as u64);
    [LAPTOP, PHONE].into_iter().for_each(|index| network.sync_cloud(index));
    (summary.transaction_count, list_user_transactions(&network.stores[PHONE]))
}

fn list_user_transactions(store: &Store) -> Vec<Vec<String>> {
    let records = store.read(|transaction| Ok(transaction.read_records(0, usize::MAX)?)).unwrap();
    let headers =
        Vec::from_iter(records.iter().flat_map(|record| record.batch.iter_entries()).map(|entry| entry.header));
    let transactions = headers.split_inclusive(|header| header.ends_transaction).map(|headers| {
        Vec::from_iter(
            headers.iter().filter(|header| !header.key.starts_with('\0')).map(|header| header.key.to_owned()),
        )
    });
    transactions.filter(|keys| !keys.is_empty()).collect()
}

#[test]
fn import_within_the_limit_is_one_transaction() {
    let lines = (0..900).map(|index| json!({ "key": format!("bulk/{index}"), "value": "v".repeat(1000) }));
    let (transaction_count, transactions) = replicate_import(lines);
    assert_eq!((transaction_count, Vec::from_iter(transactions.iter().map(Vec::len))), (1, vec![900]));
}

#[test]
fn larger_import_reports_its_transactions_and_keeps_a_conflict_in_one() {
    let keys = ["a", "b", "c", "d", "e", "f", "seat", "seat", "seat", "z"];
    let lines = keys.iter().enumerate().map(|(index, key)| {
        json!({ "key": key, "value": index.to_string().repeat(MAX_VALUE_BYTES), "conflict": *key == "seat" })
    });
    let (transaction_count, transactions) = replicate_import(lines);
    assert_eq!(transaction_count, 2);
    assert_eq!(transactions, [&keys[..6], &keys[6..]]);
}

#[test]
fn several_calls_cannot_exceed_the_limit_of_their_transaction() {
    let network = Network::new(1);
    let result = network.stores[0].write(|transaction| {
        (0..9).try_for_each(|index| {
            transaction.add_writes(&[Write::put(index.to_string(), vec![0; MAX_VALUE_BYTES])]).map(drop)
        })
    });
    assert!(result.unwrap_err().to_string().contains("transaction"));
    assert!(network.stores[0].list("").unwrap().items.is_empty());
}

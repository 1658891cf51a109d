//! A page of a change feed reads only a part of a large record.

mod support;

use std::ops::ControlFlow;

use homestate_core::{Knowledge, item::Item, log::LogSource, memory_log::MemoryLog};
use homestate_storage::Storage;
use support::*;

const PAGE_KEY_COUNT: usize = 700;

fn read_page(log: &mut dyn LogSource, seen: &Knowledge) -> (Vec<Item>, Option<Knowledge>) {
    let mut keys = Vec::new();
    let resumption = log.scan_unseen_keys(seen, "", PAGE_KEY_COUNT, &mut |key| {
        if keys.len() == PAGE_KEY_COUNT {
            return ControlFlow::Break(());
        }
        keys.push(key.to_owned());
        ControlFlow::Continue(())
    });
    (log.fetch_keys(&keys).unwrap(), resumption.unwrap())
}

#[test]
fn pages_read_parts_of_large_transactions_and_match_the_reference() {
    let directory = tempfile::tempdir().unwrap();
    let (storage, mut log) = (Storage::open(directory.path(), build_manual_options()).unwrap(), MemoryLog::default());
    // The last transaction overwrites every other key of the second.
    for (entry_index, (end, step)) in (1..).zip([(3, 1), (9000, 1), (9000, 2)]) {
        let build_write = |index: usize| Write {
            ends_transaction: index + step >= end,
            ..Write::put(format!("key/{index}"), format!("value {index} of {entry_index}"))
        };
        let append = build_append(&mut log, 1, &[(0..end).step_by(step).map(build_write).collect()]);
        log.apply(&append).unwrap();
        assert!(storage.apply(SHARD, entry_index, HOUSEHOLD, append).unwrap());
    }
    storage.checkpoint().unwrap();
    let (household, mut next) = (storage.get_household(HOUSEHOLD).unwrap(), Some(Knowledge::default()));
    while let Some(seen) = next {
        let mut reader = household.lock_for_query().unwrap();
        let page = read_page(&mut reader, &seen);
        assert_eq!(page, read_page(&mut log, &seen));
        let records = reader.read_record_parts(seen.cursor.position, 1).unwrap();
        assert!(records[0].batch.get_write_count() <= PAGE_KEY_COUNT, "at {:?}", seen.cursor);
        next = page.1;
    }
}

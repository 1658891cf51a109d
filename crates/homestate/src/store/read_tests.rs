//! The splitting of hot records, the read-ahead, the choice of a connection and the size of the WAL.

use std::{ops::Range, sync::Arc};

use homestate_core::{
    ActorId, Cursor, EpochId, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    knowledge::Epoch,
    log::{LogSource, Replica},
    record::{Positions, Record},
    wire::LogChunk,
};

use super::{Store, database};
use crate::{DeviceId, Options, PageRequest, Principal, Role, action::MemoryGuard};

const ITEM_COUNT: u64 = 5000;

/// The keys' order is unrelated to that of the positions.
fn format_key(position: u64) -> String {
    format!("item/{:04}", position * 997 % ITEM_COUNT)
}

fn format_value(key: &str) -> String {
    key.repeat(30)
}

/// Appends one put for each of `positions`, as a single transaction.
fn append_items(store: &Store, positions: Range<u64>) {
    let mut builder = BatchBuilder::default();
    for position in positions.clone() {
        let header = WriteHeader {
            version: Version { actor: ActorId(1), sequence: position },
            device: DeviceId(2),
            operation: Operation::Put,
            key: &format_key(position),
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: position as i64,
            ends_transaction: false,
        };
        builder.push(&header, format_value(header.key).as_bytes());
    }
    let (batch, epoch) = (builder.finish(), Epoch { id: EpochId(1), first_position: 1 });
    let (after, assignments, required_head, required_writes) = Default::default();
    let through = Cursor { epoch: epoch.id, position: positions.end - 1 };
    let records =
        vec![Record { positions: Positions::new_contiguous(positions.start, batch.get_write_count()), batch }];
    let chunk = LogChunk {
        after,
        through,
        epochs: vec![epoch],
        records,
        assignments,
        required_head,
        required_writes,
        actors: Vec::new(),
    };
    store.write(|transaction| Ok(transaction.apply_chunk(&chunk)?)).unwrap();
}

fn create_store() -> (Store, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
    // Without a cache, each get reads its record.
    let options = Options { guard: Arc::new(MemoryGuard::default()), cache_kib: 0, ..Options::default() };
    let store = Store::create(directory.path(), principal, &options).unwrap();
    append_items(&store, 1..ITEM_COUNT + 1);
    (store, directory)
}

fn count_records(store: &Store) -> u64 {
    store.read(|transaction| database::query_count(transaction.connection, "SELECT count(*) FROM records")).unwrap()
}

#[test]
fn only_a_record_that_is_read_often_is_split_and_its_writes_stay_one_transaction() {
    let (store, _directory) = create_store();
    let read_log = || store.read(|transaction| Ok(transaction.read_records(0, usize::MAX)?)).unwrap();
    let (initial_count, initial_log, initial_items) =
        (count_records(&store), read_log(), store.list("").unwrap().items);
    let read_and_maintain = |positions: Range<u64>| {
        positions.for_each(|position| drop(store.get(&format_key(position)).unwrap()));
        while store.run_maintenance_step() {}
    };
    read_and_maintain(1000..1004);
    assert_eq!(count_records(&store), initial_count);
    read_and_maintain(1000..1020);
    assert!((5..20).contains(&(count_records(&store) - initial_count)));
    assert!(read_log() == initial_log && store.list("").unwrap().items == initial_items);
}

#[test]
fn pages_that_were_read_ahead_show_later_writes() {
    let (store, _directory) = create_store();
    let (mut request, mut expected_index) = (PageRequest { after_key: None, limit: Some(500) }, 0);
    let mut was_read_ahead = false;
    loop {
        let page = store.list_page("item/", &request).unwrap();
        for item in &page.items {
            assert_eq!(item.key, format!("item/{expected_index:04}"));
            let is_edited = expected_index > 0 && expected_index % 500 == 0;
            let expected_value = if is_edited { "edited".to_owned() } else { format_value(&item.key) };
            assert!(item.iter_values().eq([&expected_value]) && *item == store.get(&item.key).unwrap().item);
            expected_index += 1;
        }
        // That is the position of the last key.
        was_read_ahead |= store.read_ahead.lock().find_version(667).is_some();
        let Some(after_key) = page.next_after_key else { break };
        request.after_key = Some(after_key);
        store.put(&format!("item/{expected_index:04}"), "edited").unwrap();
    }
    assert!(was_read_ahead && expected_index == ITEM_COUNT);
    assert!(store.read_ahead.lock().find_version(667).is_none(), "the last page releases the buffer");
}

#[test]
fn a_long_listing_blocks_neither_a_write_nor_a_get() {
    let (store, _directory) = create_store();
    let use_store = || (store.put("item/new", "value").unwrap(), store.get("item/new").unwrap());
    let list = store.read_prefix("item/", |transaction| {
        assert!(!store.writer.is_locked() && !store.reader.is_locked());
        std::thread::scope(|scope| scope.spawn(use_store).join().unwrap());
        transaction.get("item/new")
    });
    assert!(list.unwrap().item.is_absent(), "the listing is one snapshot");
}

#[test]
fn commits_without_maintenance_keep_the_wal_bounded() {
    let (store, directory) = create_store();
    let get_wal_bytes = || directory.path().join(super::files::WAL_FILE).metadata().unwrap().len();
    let write = crate::Write::put("large", vec![1; 1 << 20]);
    for _ in 0..40 {
        store
            .write_without_maintenance(|transaction| transaction.save_transaction(std::slice::from_ref(&write)))
            .unwrap();
        assert!(get_wal_bytes() < 20 << 20);
    }
    while store.run_maintenance_step() {}
    assert!(get_wal_bytes() < 1 << 20);
}

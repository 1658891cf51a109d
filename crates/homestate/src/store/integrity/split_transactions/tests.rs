use std::{collections::BTreeSet, sync::Arc};

use homestate_core::{
    ActorId, Version,
    batch::{Operation, WriteHeader},
};

use crate::{
    DeviceId, Error, Options, Principal, Role, Store, Write,
    action::MemoryGuard,
    store::{
        database::query_count,
        files::DATABASE_FILE,
        integrity::{arrivals, former_log, page::PAGE_BYTES, replay::scan_transactions, spare::SPARE_FILE},
        pending, revocations,
    },
};

/// The actor and the sequence of each write of a merged transaction.
const MERGED_WRITES: [(u64, u64); 5] = [(1, 1), (2, 1), (3, 1), (1, 2), (2, 2)];

fn build_options() -> Options {
    Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() }
}

fn build_principal() -> Principal {
    Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner }
}

fn build_value(key: &str) -> String {
    format!("the value of {key}")
}

/// Iterates over the highest positioned sequences of the three actors.
fn iter_positioned_sequences() -> impl Iterator<Item = [u64; 3]> {
    (0..18).map(|case| [case % 3, case / 3 % 3, case / 9])
}

/// Returns a store as release 0.2.0 leaves it, with an own write after the merged transaction, and its pending keys.
fn create_split_store(positioned_sequences: [u64; 3]) -> (Store, BTreeSet<String>) {
    let store = Store::create_in_memory(build_principal(), &build_options()).unwrap();
    let mut keys = BTreeSet::from(["own".to_owned()]);
    let result = store.write(|transaction| {
        for (index, (actor, sequence)) in MERGED_WRITES.into_iter().enumerate() {
            let key = format!("merged/{index}");
            let header = WriteHeader {
                version: Version { actor: ActorId(actor), sequence },
                device: DeviceId(2),
                operation: Operation::Put,
                key: &key,
                supersedes: Default::default(),
                read_position: 0,
                timestamp_ms: 0,
                ends_transaction: index + 1 == MERGED_WRITES.len(),
            };
            transaction.add_pending_write(&header, build_value(&key).as_bytes())?;
            keys.extend((sequence > positioned_sequences[actor as usize - 1]).then_some(key));
        }
        for (actor, sequence) in (1..).zip(positioned_sequences).filter(|(_, sequence)| *sequence > 0) {
            let connection = transaction.connection;
            connection.execute("DELETE FROM pending WHERE actor = ? AND sequence <= ?", [actor, sequence])?;
            connection.execute("INSERT INTO actors VALUES (?, 2, ?, 0)", [actor, sequence])?;
            transaction.state.unpositioned.retain(|last| last != Version { actor: ActorId(actor), sequence });
        }
        Ok(())
    });
    result.and_then(|()| store.put("own", build_value("own"))).unwrap();
    (store, keys)
}

fn list_intact_keys(rebuilt: &Store) -> BTreeSet<String> {
    let mut keys = BTreeSet::new();
    let result = rebuilt.read(|transaction| {
        scan_transactions(transaction.connection, |rows, is_intact| {
            keys.extend(rows.iter().filter(|_| is_intact).map(|row| row.decode_header().unwrap().key.to_owned()));
            Ok(())
        })
    });
    result.unwrap();
    keys
}

fn find_value(bytes: &[u8], key: &str) -> usize {
    let value = build_value(key);
    bytes.windows(value.len()).position(|window| window == value.as_bytes()).unwrap()
}

#[test]
fn a_split_transaction_survives_damage_to_any_other_two_pages() {
    for sequences in iter_positioned_sequences() {
        let (store, keys) = create_split_store(sequences);
        let page_count = store.read(|transaction| query_count(transaction.connection, "PRAGMA page_count")).unwrap();
        // Without the first page, the tables of a migrated store cannot be found.
        let pairs = (1..page_count as usize).flat_map(|last| (1..=last).map(move |first| [first, last]));
        for page_indexes in pairs.chain([[0, 0]]) {
            let rebuilt = store.salvage_to_memory(&build_options(), |bytes| {
                let pending_index = find_value(bytes, "own") / PAGE_BYTES;
                for index in page_indexes.into_iter().filter(|index| *index != pending_index) {
                    bytes[index * PAGE_BYTES..][..PAGE_BYTES].fill(0);
                }
            });
            assert_eq!(list_intact_keys(&rebuilt.unwrap()), keys, "{sequences:?}, page indexes {page_indexes:?}");
        }
    }
}

#[test]
fn intact_writes_of_a_doubtful_transaction_are_exported_and_discarded_only_with_accept_loss() {
    let (directory, options) = (tempfile::tempdir().unwrap(), build_options());
    let store = Store::create(directory.path(), build_principal(), &options).unwrap();
    store.save_transaction(&["first", "second", "third"].map(|key| Write::put(key, build_value(key)))).unwrap();
    // Release 0.2.0 stored no revocations.
    store.write(|transaction| transaction.delete_document(revocations::DOCUMENT_NAME)).unwrap();
    drop(store);
    std::fs::remove_file(directory.path().join(SPARE_FILE)).unwrap();
    let path = directory.path().join(DATABASE_FILE);
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = find_value(&bytes, "second");
    bytes[offset..][..8].fill(0);
    bytes[PAGE_BYTES * 2..][..PAGE_BYTES].fill(0);
    std::fs::write(path, bytes).unwrap();

    let store = Store::open(&directory, &options).unwrap();
    for _ in 0..2 {
        assert!(matches!(store.finish_repair(true, &mut None), Err(Error::LossNotAccepted(_))));
        let mut export = Vec::new();
        assert!(store.export(&mut export).unwrap_err().to_string().ends_with("lacks 1 damaged writes"));
        let export = String::from_utf8(export).unwrap();
        assert_eq!(["first", "second", "third"].map(|key| export.contains(&build_value(key))), [true, false, true]);
    }
    store.set_accept_loss(true);
    assert!(store.finish_repair(true, &mut None).unwrap());
    assert_eq!((store.list("").unwrap().items, store.get_losses().unwrap().write_count), (Vec::new(), 3));
}

#[test]
fn a_split_transaction_with_a_destroyed_write_is_not_intact() {
    for sequences in iter_positioned_sequences() {
        let (store, keys) = create_split_store(sequences);
        for key in keys.iter().filter(|key| *key != "own") {
            let (mut page_index, mut page_count) = (0, 1);
            while page_index < page_count {
                let rebuilt = store.salvage_to_memory(&build_options(), |bytes| {
                    page_count = bytes.len() / PAGE_BYTES;
                    let offset = find_value(bytes, key);
                    bytes[offset] ^= 0xff;
                    if offset / PAGE_BYTES != page_index {
                        bytes[page_index * PAGE_BYTES..][..PAGE_BYTES].fill(0);
                    }
                });
                let intact_keys = list_intact_keys(&rebuilt.unwrap());
                assert!(intact_keys.iter().all(|key| key == "own"), "{sequences:?}, {key}, page index {page_index}");
                page_index += 1;
            }
        }
    }
}

#[test]
fn a_repair_that_an_earlier_release_began_keeps_a_split_transaction() {
    let (store, keys) = create_split_store([0, 2, 0]);
    let rebuilt = store.salvage_to_memory(&build_options(), |_| ()).unwrap();
    let result = rebuilt.write_without_maintenance(|transaction| {
        // The rebuild of release 0.2.0 keeps the ids, and writes neither document.
        let mut ids = [1, 3, 4, 5].into_iter();
        pending::scan_salvaged(transaction.connection, |mut row| {
            row.id = ids.next().unwrap();
            row.insert_salvaged(transaction.connection)
        })?;
        former_log::delete_documents(transaction.connection)?;
        transaction.delete_document(arrivals::DOCUMENT_NAME)
    });
    result.unwrap();
    assert_eq!(list_intact_keys(&rebuilt), BTreeSet::new());
    assert!(rebuilt.finish_repair(true, &mut None).unwrap());
    assert_eq!(BTreeSet::from_iter(rebuilt.list("").unwrap().items.into_iter().map(|item| item.key)), keys);
}

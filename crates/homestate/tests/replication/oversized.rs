//! Nothing that a log or a stored prefix holds makes a sender build a batch that its receiver refuses.

use homestate::{
    DeviceId, Store, Write,
    core::{
        ActorId, EpochId, Version,
        batch::{BatchBuilder, Operation, WriteHeader},
        log::LogSource,
        record::{Append, Positions, Record},
        view::ItemView,
    },
};

use crate::{network::Network, resumption::generate_value};

const ITEM_COUNT: usize = 40;
const SYSTEM_KEY: &str = "\0held/large";
const SYSTEM_VALUE_BYTES: usize = 17 << 20;

/// Returns two synchronized stores and a new one. The cloud then has one transaction of 57 MB that none of them has.
fn build_network_with_oversized_record() -> Network {
    let mut network = Network::new(3);
    (0..2).for_each(|index| network.sync_cloud(index));
    let items = (0..ITEM_COUNT).map(|index| (format!("item/{index:02}"), vec![index as u8; 1_000_000]));
    let mut builder = BatchBuilder::default();
    for (sequence, (key, value)) in (1..).zip(items.chain([(SYSTEM_KEY.to_owned(), vec![7; SYSTEM_VALUE_BYTES])])) {
        let header = WriteHeader {
            version: Version { actor: ActorId(99), sequence },
            device: DeviceId::CLOUD,
            operation: Operation::Put,
            key: &key,
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: false,
        };
        builder.push(&header, &value);
    }
    let positions = Positions::new_contiguous(network.log.get_head().unwrap().position + 1, ITEM_COUNT + 1);
    let records = vec![Record { positions, batch: builder.finish() }];
    assert!(network.log.apply(&Append { epoch: EpochId(999), records }).unwrap());
    network.restart_cloud(None);
    network
}

fn assert_has_oversized_record(store: &Store) {
    for index in 0..ITEM_COUNT {
        let item = store.get(&format!("item/{index:02}")).unwrap().item;
        assert!(item.iter_values().eq([&vec![index as u8; 1_000_000]]), "item {index}");
    }
    let item = store.read(|transaction| Ok(transaction.get_item(SYSTEM_KEY)?)).unwrap();
    assert!(item.iter_values().eq([&vec![7; SYSTEM_VALUE_BYTES]]));
}

#[test]
fn oversized_record_reaches_devices_and_their_peers_as_one_transaction() {
    let mut network = build_network_with_oversized_record();
    let connection = network.connect(1, None);
    while network.run_step(connection, 0, 1).unwrap() | network.run_step(connection, 1, 1).unwrap() {
        let [first, last] = ["item/00", "item/39"].map(|key| network.stores[1].get(key).unwrap().item.is_absent());
        assert_eq!(first, last, "a part of the transaction is visible");
    }
    network.try_sync(0, Some(1)).unwrap();
    network.sync_cloud(2);
    for store in &network.stores {
        store.compact().unwrap();
        assert_has_oversized_record(store);
    }
}

#[test]
fn oversized_record_that_a_restore_lost_is_uploaded_again() {
    let mut network = build_network_with_oversized_record();
    network.sync_cloud(1);
    network.restart_cloud(Some(Network::new(0).log));
    [1, 2].into_iter().for_each(|index| network.sync_cloud(index));
    assert_has_oversized_record(&network.stores[2]);
}

#[test]
fn peer_catches_up_from_a_store_whose_compaction_dropped_the_last_write_of_each_transaction() {
    let mut network = Network::new(2);
    for index in 0..200 {
        let writes = [Write::put(format!("memory/{index}"), vec![1; 100_000]), Write::put("count", index.to_string())];
        network.stores[1].save_transaction(&writes).unwrap();
        network.sync_cloud(1);
    }
    network.stores[1].compact().unwrap();
    network.try_sync(0, Some(1)).unwrap();
    assert!((0..200).all(|index| !network.stores[0].get(&format!("memory/{index}")).unwrap().item.is_absent()));
}

#[test]
fn obsolete_prefix_of_an_upload_does_not_block_a_large_backlog() {
    let mut network = Network::new(2);
    (0..600)
        .for_each(|index| _ = network.stores[1].put(&format!("small/{index}"), generate_value(index, 100)).unwrap());
    let connection = network.connect(1, None);
    network.connections[connection].remaining_bytes[0] = 20_000;
    while network.run_step(connection, 0, usize::MAX).unwrap() | network.run_step(connection, 1, usize::MAX).unwrap() {}
    network.disconnect(connection);
    network.try_sync(0, Some(1)).unwrap();
    network.sync_cloud(0);
    assert!(!network.log.get_item("\0partial").unwrap().is_absent());

    (0..1000).for_each(|index| _ = network.stores[1].put(&format!("large/{index}"), vec![1; 20_000]).unwrap());
    network.sync_cloud(1);
    assert!(!network.log.get_item("large/999").unwrap().is_absent());
    assert!(network.log.get_item("\0partial").unwrap().is_absent());
}

//! Nothing that a log or a stored prefix holds makes a sender build a batch that its receiver refuses.

use homestate::{DeviceId, Store, Write};
use homestate_core::{
    ActorId, EpochId, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    contract::{ACTION_PREFIX, ActionId, ActionRecord, Cause, Decision, Reason, write_record},
    item::{CausalContext, PreparedWrite},
    knowledge::VersionVector,
    limits::MAX_MESSAGE_BYTES,
    log::{LogSource, Replica},
    record::{Append, Positions, Record},
    view::{ItemView, Transaction},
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

/// An earlier release saved the reports of all commits that a cloud restore had lost as one transaction.
#[test]
fn pending_transaction_of_several_actions_above_the_message_limit_is_uploaded_action_by_action() {
    let mut network = Network::new(3);
    network.sync_all();
    let ids = [0, 1, 2, 3, 4, 5].map(|index| ActionId::new(&index.to_string(), DeviceId(2)));
    let decision = Decision::Refused(Cause::new(Reason::Cancelled, ""));
    let (content_hash, kind) = Default::default();
    let record =
        ActionRecord { content_hash, kind, position: 0, decided_at_ms: None, decision, details: Default::default() };
    let saved = network.stores[1].write(|transaction| {
        for id in &ids {
            write_record(transaction, id, &record)?;
            let (key, value) = (id.build_key("\0reported/"), Some(vec![1; 7_000_000].into()));
            transaction.write(PreparedWrite { key, value, basis: CausalContext::default() })?;
        }
        Ok(())
    });
    saved.unwrap();
    let batches = network.stores[1].write(|transaction| {
        let (mut excluded, mut batches) = (VersionVector::default(), Vec::new());
        while let Some(batch) = transaction.read_unpositioned(&excluded, 1)? {
            excluded.extend(batch.versions.iter_last_versions());
            batches.push(batch);
        }
        Ok(batches)
    });
    let mut write_count = 0;
    for batch in batches.unwrap() {
        assert!(batch.get_encoded_bytes() < MAX_MESSAGE_BYTES, "a batch has {} bytes", batch.get_encoded_bytes());
        assert!(batch.iter_entries().next().unwrap().header.key.starts_with(ACTION_PREFIX));
        write_count += batch.get_write_count();
    }
    assert_eq!(write_count, 2 * ids.len());
}

//! A device's metadata over a year, with the write mix of the server's `year` benchmark.
//!
//! Metadata is every byte of the database file except the stored user values and one copy of each
//! live key. It includes the index, tombstones, the actor table and unused space in pages.

use std::path::Path;

use homestate::{
    Store,
    core::{batch::BatchBuilder, log::Replica},
};
use homestate_net::CertificateAuthority;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    ITEM_COUNT, Result, create_device,
    generator::{LogGenerator, format_key},
};

const LAUNCHES_PER_DAY: usize = 50;
const WRITES_PER_LAUNCH: usize = 30;
const ACTIONS_PER_DAY: usize = 10;
const ACTION_RECORD_BYTES: usize = 100;

struct ItemClass {
    key_indexes: Vec<usize>,
    write_share: f64,
    /// Of the class's writes, this share inserts and an equal share deletes.
    insert_share: f64,
}

fn print_row(store: &Store, day: usize) -> Result {
    let (file_bytes, value_bytes): (usize, usize) = store.read(|transaction| {
        let sql = "SELECT (SELECT sum(length(value_column)) FROM records), page_count * page_size
                   FROM pragma_page_count, pragma_page_size";
        Ok(transaction.get_connection().query_row(sql, [], |row| Ok((row.get(1)?, row.get(0)?)))?)
    })?;
    let items = store.list("")?.items;
    let key_bytes: usize = items.iter().map(|item| item.key.len()).sum();
    let state_bytes =
        key_bytes + items.iter().flat_map(|item| item.iter_values()).map(|value| value.len()).sum::<usize>();
    let metadata_bytes = file_bytes - value_bytes - key_bytes + day * ACTIONS_PER_DAY * ACTION_RECORD_BYTES;
    let metadata_percent = 100.0 * metadata_bytes as f64 / state_bytes as f64;
    println!("{day},{state_bytes},{},{metadata_percent:.1}", store.get_stored_bytes());
    Ok(())
}

/// Each launch is a new actor. The cloud purges no tombstone in the first year.
pub fn simulate_year(directory: &Path) -> Result {
    let device = create_device(&CertificateAuthority::generate()?, directory, 1)?;
    let (mut generator, mut random) = (LogGenerator::new(), StdRng::seed_from_u64(2));
    generator.append_writes(&device, ITEM_COUNT, 1.0)?;
    let mut classes = [(0..2000, 0.05, 0.02), (2000..5000, 0.8, 0.1), (5000..ITEM_COUNT, 0.15, 0.08)].map(
        |(range, write_share, insert_share)| ItemClass { key_indexes: range.collect(), write_share, insert_share },
    );
    println!("day,state_bytes,stored_bytes,metadata_percent");
    for day in 0..=365 {
        if day % 5 == 0 {
            print_row(&device, day)?;
        }
        for launch in 0..LAUNCHES_PER_DAY {
            generator.start_actor();
            let mut builder = BatchBuilder::default();
            for _ in 0..WRITES_PER_LAUNCH {
                let class_index = *[0, 1, 2].choose_weighted(&mut random, |&index| classes[index].write_share)?;
                let ItemClass { key_indexes, insert_share, .. } = &mut classes[class_index];
                let (choice, item_index) = (random.random::<f64>(), random.random_range(0..key_indexes.len()));
                let (key_index, value) = if choice < *insert_share {
                    key_indexes.push(generator.draw_key_index(1.0));
                    (key_indexes[key_indexes.len() - 1], Some(generator.draw_value()))
                } else if choice < 2.0 * *insert_share {
                    (key_indexes.swap_remove(item_index), None)
                } else {
                    (key_indexes[item_index], Some(generator.draw_value()))
                };
                generator.push_write(&mut builder, key_index, &format_key(key_index), value.as_deref());
            }
            if launch < ACTIONS_PER_DAY {
                let key = format!("\0action/{:032x}\u{1}{:016x}", random.random::<u128>(), 1);
                let (key_index, value) = (generator.draw_key_index(1.0), random.random::<[u8; ACTION_RECORD_BYTES]>());
                generator.push_write(&mut builder, key_index, &key, Some(&value));
            }
            let chunk = generator.finish_chunk(builder);
            device.write(|transaction| Ok(transaction.apply_chunk(&chunk)?))?;
        }
    }
    Ok(())
}

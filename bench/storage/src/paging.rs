//! Lists every item of one cold household whose keys were written in random order, as the HTTP API fetches them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use homestate_core::view::ItemView;
use homestate_storage::{HouseholdHandle, Storage, StorageOptions};

use crate::{
    engines::{Engine, build_household_id},
    measure::evict_page_cache,
    workload::{Generator, ItemClass},
};

const ITEM_COUNT: usize = 110_000;
const UPLOAD_WRITE_COUNT: usize = 1000;
const FETCH_COUNT: usize = 256;

pub fn run_benchmark() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut storage =
        Storage::open(directory.path(), StorageOptions { checkpoint_interval: None, ..StorageOptions::default() })?;
    let (mut generator, mut class) = (Generator::new(0), ItemClass::new("memory", 360, 0.42, 1.0, 0.0));
    while class.items.len() < ITEM_COUNT {
        (0..UPLOAD_WRITE_COUNT).for_each(|_| generator.push_insert(&mut class));
        Engine::apply(&mut storage, 0, generator.finish_append())?;
        storage.settle()?;
    }
    evict_page_cache(directory.path())?;
    let household = storage.get_household(build_household_id(0)).context("the household is missing")?;
    std::thread::scope(|scope| {
        let pager = scope.spawn(|| list_all_items(&household));
        let mut max_gate_duration = Duration::ZERO;
        household.lock()?.get_item("\0policy")?;
        while !pager.is_finished() {
            std::thread::sleep(Duration::from_millis(1));
            let start = Instant::now();
            household.lock()?.get_item("\0policy")?;
            max_gate_duration = max_gate_duration.max(start.elapsed());
        }
        println!("the longest concurrent lookup of a system key took {max_gate_duration:.2?}");
        pager.join().expect("the pager does not panic")
    })
}

fn list_all_items(household: &HouseholdHandle) -> Result<()> {
    let (start, mut last_key, mut item_count, mut max_duration) = (Instant::now(), None, 0, Duration::ZERO);
    loop {
        let fetch_start = Instant::now();
        let mut items = household.lock_for_query()?.list_items("", last_key.as_deref(), FETCH_COUNT)?;
        max_duration = max_duration.max(fetch_start.elapsed());
        item_count += items.len();
        let Some(item) = items.pop() else { break };
        last_key = Some(item.key);
    }
    ensure!(item_count == ITEM_COUNT, "listed {item_count} items, expected {ITEM_COUNT}");
    println!("{item_count} items in {:.2?}; the longest fetch took {max_duration:.2?}", start.elapsed());
    Ok(())
}

//! The storage operations of a gate commit, in a household whose tail fills with tiny records.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use homestate_core::{batch::Operation, log::HouseholdLog, token::SelectorSet};
use rand::Rng;

use crate::{
    engines::{Engine, build_household_id, open_storage},
    measure::{add_cpu_time, evict_page_cache},
    workload::{Generator, ItemClass},
};

const COMMIT_COUNT: u32 = 100_000;
const COMMITS_PER_CHECKPOINT: u32 = 3000;
const COLD_SAMPLE_COUNT: u32 = 20;

fn run_lookups(log: &mut dyn HouseholdLog, action_key: &str, selectors: &SelectorSet<'_>) -> Result<()> {
    for (key, is_absent) in
        [(action_key, true), ("\0purge", true), ("\0barriers", true), ("\0policy", false), ("\0budget/weekly", false)]
    {
        ensure!(log.get_item(key)?.is_absent() == is_absent, "wrong answer for {key:?}");
    }
    ensure!(log.list_items("\0device/", None, 100)?.len() == 5);
    let after = log.get_head()?.position - 20;
    Ok(log.scan_changes(after, selectors, &mut |_, _, _| ())?)
}

pub fn run_benchmark() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut storage = open_storage(directory.path())?;
    let (mut generator, mut class) = (Generator::new(1), ItemClass::new("memory", 246, 0.42, 1.0, 0.0));
    let value = generator.generate_value(80, 1.0);
    for key in (0..5).map(|number| format!("\0device/{number}")).chain(["\0policy".to_owned()]) {
        generator.push_write(Operation::Put, &key, None, &value);
    }
    let mut budget_version = generator.push_write(Operation::Put, "\0budget/weekly", None, &value);
    for _ in 0..20 {
        (0..1000).for_each(|_| generator.push_insert(&mut class));
        Engine::apply(&mut storage, 1, generator.finish_append())?;
    }
    storage.settle()?;
    let keys: Vec<_> = (1..=8).map(|number| class.format_key(number)).collect();
    let selectors = SelectorSet { keys: keys.iter().map(String::as_bytes).collect(), prefixes: vec![] };

    let [mut lookup_time, mut apply_time, mut deferred_time] = [Duration::ZERO; 3];
    for commit_index in 0..COMMIT_COUNT {
        let action_key = format!("\0action/{:032x}", generator.rng.random::<u128>());
        generator.push_write(Operation::Put, &action_key, None, &value);
        budget_version = generator.push_write(Operation::Put, "\0budget/weekly", Some(budget_version), &value);
        let (append, start) = (generator.finish_append(), Instant::now());
        let household = storage.get_household(build_household_id(1)).context("the household is missing")?;
        run_lookups(&mut household.lock()?, &action_key, &selectors)?;
        let lookup_end = Instant::now();
        Engine::apply(&mut storage, 1, append)?;
        (lookup_time, apply_time) = (lookup_time + (lookup_end - start), apply_time + lookup_end.elapsed());
        if commit_index % COMMITS_PER_CHECKPOINT == 500 {
            add_cpu_time(&mut deferred_time, || storage.settle())?;
        }
    }
    let [lookup_time, apply_time, deferred_time] =
        [lookup_time, apply_time, deferred_time].map(|time| time / COMMIT_COUNT);
    println!(
        "per commit: 6 lookups and a scan {lookup_time:.2?}, apply {apply_time:.2?}, deferred work {deferred_time:.2?}"
    );

    storage.settle()?;
    let [mut cold_time, mut cold_cpu_time] = [Duration::ZERO; 2];
    for _ in 0..COLD_SAMPLE_COUNT {
        drop(storage);
        storage = open_storage(directory.path())?;
        evict_page_cache(directory.path())?;
        let household = storage.get_household(build_household_id(1)).context("the household is missing")?;
        let start = Instant::now();
        add_cpu_time(&mut cold_cpu_time, || run_lookups(&mut household.lock()?, "\0action/8", &selectors))?;
        cold_time += start.elapsed();
    }
    println!(
        "cold, with 499 records in the tail: {:.2?}, CPU {:.2?}",
        cold_time / COLD_SAMPLE_COUNT,
        cold_cpu_time / COLD_SAMPLE_COUNT
    );
    Ok(())
}

//! The deterministic simulator: households on a Raft cluster, with their devices, under seeded faults.
//!
//! It runs the production Raft node, household host, authority, device store and exchange. The network, disks and clocks are
//! simulated, and so are the drivers that join these parts. A seed fails if the history checker has a finding, if
//! Raft violates a safety property, if any code panics, or if progress stops after the faults have ended.

mod archive;
mod audits;
mod cloud;
mod cluster;
mod contracts;
mod damage;
mod damaged_writes;
mod destroyed_actions;
mod device;
mod erasure;
mod family;
mod faults;
mod feed;
mod guard;
mod history;
mod holds;
mod host;
mod household;
mod kinds;
mod leaves;
mod links;
mod lost_logs;
mod network;
mod operator;
mod outbox;
mod outcomes;
mod policies;
mod procedures;
mod reference;
mod register;
mod repair_restarts;
mod requests;
mod restores;
mod scenario;
mod scopes;
mod service;
mod socket;
mod storage;
mod stream;
mod surviving_writes;
mod time_lag;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    num::{NonZeroU64, NonZeroUsize},
    panic,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use rand::{SeedableRng as _, rngs::SmallRng, seq::IndexedRandom};
use serde::Serialize;

pub use self::{kinds::Kind, scopes::Leak};

/// The summary describes the violations of this many seeds, lowest first.
const MAX_LISTED_FAILURE_COUNT: usize = 100;
/// One seed in this many also runs the scenario of the links, which simulates minutes.
const LINK_SEED_INTERVAL: u64 = 16;
/// One seed in this many also runs the scenario of changing contracts.
const CONTRACT_SEED_INTERVAL: u64 = 8;
/// One seed in this many runs a second time: with [`Kind::Policy`] if `all_features` is set, or else with [`Kind::Scopes`].
const SECOND_RUN_INTERVAL: u64 = 16;

#[derive(clap::Args)]
pub struct Command {
    /// The first seed.
    #[arg(long)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    count: u64,
    /// The number of threads, which does not affect the result. The default is one per core.
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
    #[command(flatten)]
    options: Options,
}

#[derive(Clone, Default, clap::Args)]
pub struct Options {
    /// Prints each fault and history event to stderr.
    #[arg(long)]
    pub trace: bool,
    /// The optional parts that every seed has, in place of those that it would draw.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    pub kinds: Option<Vec<Kind>>,
    /// The optional parts that every seed has in addition.
    #[arg(long, value_delimiter = ',', conflicts_with = "links")]
    pub add_kinds: Vec<Kind>,
    /// Each seed also draws from `leaves`, `family`, `scopes`, `erasure`, `ledger` and `archive-gap`, and some lower the sizes
    /// of rounds and batches. One in 16 runs a second time with `policy`.
    #[arg(long, conflicts_with_all = ["kinds", "links"])]
    pub all_features: bool,
    /// Runs only the scenario of slow links and changed addresses, for every seed.
    #[arg(long, conflicts_with = "kinds")]
    pub links: bool,
    /// Runs only the scenario of policies, roles and reads that change during an action, for every seed.
    #[arg(long, conflicts_with_all = ["kinds", "add_kinds", "all_features", "links"])]
    pub contracts: bool,
    /// Lowers the size at which a round of the authority is full, so that its steps continue in later rounds.
    #[arg(long, conflicts_with = "links")]
    pub max_round_bytes: Option<NonZeroU64>,
    /// Lowers the size at which a device's batch is full, and with it that of the writes in the end of a catch-up.
    #[arg(long, conflicts_with = "links")]
    pub max_batch_bytes: Option<NonZeroUsize>,
    /// Lowers the limit of a Raft entry. A larger proposal of a household is a violation.
    #[arg(long, conflicts_with = "links")]
    pub max_entry_bytes: Option<usize>,
    /// For the tests of the kind `scopes`.
    #[arg(skip)]
    pub leak: Option<Leak>,
}

fn choose<T: Copy>(random: &mut SmallRng, values: &[T]) -> T {
    *values.choose(random).expect("not empty")
}

/// How often each kind of event occurred.
type Counts = BTreeMap<String, u64>;

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub seed_count: u64,
    /// The number of seeds that failed.
    pub violation_count: u64,
    /// Covers every Raft packet's time, endpoints and length, every device message and every history event.
    #[serde(serialize_with = "serialize_hash")]
    pub trace_hash: u64,
    pub failed_seeds: BTreeSet<u64>,
    /// The first violation of each of the lowest failed seeds.
    pub failures: BTreeMap<u64, String>,
    pub counts: Counts,
}

fn serialize_hash<S: serde::Serializer>(hash: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{hash:016x}"))
}

impl Summary {
    /// The result does not depend on the order of the calls.
    fn add_seed(&mut self, seed: u64, result: Result<(u64, Counts), String>) {
        let mut hasher = DefaultHasher::new();
        (seed, result.as_ref().map(|(trace_hash, _)| trace_hash)).hash(&mut hasher);
        self.trace_hash = self.trace_hash.wrapping_add(hasher.finish());
        self.seed_count += 1;
        match result {
            Ok((_, counts)) => {
                counts.into_iter().for_each(|(name, count)| *self.counts.entry(name).or_default() += count)
            }
            Err(violation) => {
                self.violation_count += 1;
                self.failed_seeds.insert(seed);
                self.failures.insert(seed, violation);
                if self.failures.len() > MAX_LISTED_FAILURE_COUNT {
                    self.failures.pop_last();
                }
            }
        }
    }
}

fn run_scenarios(seed: u64, options: &Options) -> Result<(u64, Counts)> {
    if options.links {
        return links::run_scenario(seed, options);
    }
    if options.contracts {
        return contracts::run_scenario(seed, options);
    }
    let (mut trace_hash, mut counts) = scenario::run_scenario(seed, options)?;
    if seed % CONTRACT_SEED_INTERVAL == 1 && options.kinds.is_none() {
        let (contract_hash, contract_counts) =
            contracts::run_scenario(seed, options).context("in the scenario of --contracts")?;
        trace_hash ^= contract_hash;
        counts.extend(contract_counts);
    }
    if seed.is_multiple_of(LINK_SEED_INTERVAL) && options.kinds.is_none() {
        let (link_hash, link_counts) = links::run_scenario(seed, options).context("in the scenario of --links")?;
        trace_hash ^= link_hash;
        link_counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    if seed % SECOND_RUN_INTERVAL == SECOND_RUN_INTERVAL / 2 && options.kinds.is_none() && options.add_kinds.is_empty()
    {
        let (options, description) = if options.all_features {
            let kinds = Some(kinds::Kinds::draw(&mut SmallRng::seed_from_u64(seed)).list_with_policy());
            (Options { kinds, all_features: false, ..options.clone() }, "in the run with the kind policy")
        } else {
            (Options { add_kinds: vec![Kind::Scopes], ..options.clone() }, "with --add-kinds scopes")
        };
        let (second_hash, second_counts) = scenario::run_scenario(seed, &options).context(description)?;
        trace_hash ^= second_hash;
        second_counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    if options.kinds.is_none() {
        let (register_hash, register_counts) =
            register::run_scenario(seed, options).context("in the archive's commands")?;
        trace_hash ^= register_hash;
        counts.extend(register_counts);
    }
    Ok((trace_hash, counts))
}

fn run_seed(seed: u64, options: &Options) -> Result<(u64, Counts), String> {
    match panic::catch_unwind(|| run_scenarios(seed, options)) {
        Ok(result) => result.map_err(|error| format!("{error:#}")),
        Err(payload) => {
            let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            Err(format!("panic: {}", message.and_then(|text| text.lines().next()).unwrap_or_default()))
        }
    }
}

/// Runs `count` seeds from `first_seed`.
pub fn run_seeds(first_seed: u64, count: u64, thread_count: usize, options: &Options) -> Summary {
    let (next_offset, summary) = (AtomicU64::new(0), Mutex::new(Summary::default()));
    let run_thread = || {
        let offsets = std::iter::repeat_with(|| next_offset.fetch_add(1, Ordering::Relaxed));
        for seed in offsets.take_while(|offset| *offset < count).map(|offset| first_seed + offset) {
            let result = run_seed(seed, options);
            summary.lock().add_seed(seed, result);
        }
    };
    thread::scope(|scope| (0..count.min(thread_count as u64)).for_each(|_| _ = scope.spawn(run_thread)));
    summary.into_inner()
}

impl Command {
    pub fn execute(&self, is_json: bool) -> Result<ExitCode> {
        self.seed.checked_add(self.count - 1).context("--seed plus --count exceeds the range of seeds")?;
        let thread_count = self.thread_count.or(thread::available_parallelism().ok()).map_or(1, usize::from);
        if self.options.trace {
            tracing_subscriber::fmt().without_time().with_ansi(false).with_writer(std::io::stderr).init();
        }
        let summary =
            run_seeds(self.seed, self.count, if self.options.trace { 1 } else { thread_count }, &self.options);
        if is_json {
            println!("{}", serde_json::to_string(&summary)?);
        } else {
            summary.counts.iter().for_each(|(name, count)| println!("{name:<40}{count:>12}"));
            summary.failures.iter().for_each(|(seed, violation)| println!("seed {seed}: {violation}"));
            let Summary { seed_count, violation_count, trace_hash, .. } = summary;
            println!("{seed_count} seeds, {violation_count} with a violation, trace hash {trace_hash:016x}");
        }
        Ok(if summary.violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

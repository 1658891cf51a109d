//! Compares the demand-weighted split with an equal split, on real stores and a real authority.
//!
//! Five devices alternate between online and offline spells with a mean of one day. The household
//! makes 2.4 purchases a day. Both splits see the same events.
//!
//! `cargo run --release -p homestate --example escrow_split`

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/actions/world.rs"]
mod world;

use homestate::action::{Action, ActionState, OnUnavailable};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use self::world::{DAY_MS, World, build_purchase};

/// The weights were tuned on the seeds below this.
const FIRST_SEED: u64 = 1000;
const HOUSEHOLD_COUNT: u64 = 100;
const DEVICE_COUNT: usize = 5;
const DAY_COUNT: i64 = 56;
const PURCHASES_PER_DAY: f64 = 2.4;
const WEEKLY_LIMIT: u64 = 80_000;

#[derive(Clone, Copy)]
struct Demand {
    name: &'static str,
    /// The device of rank r makes purchases in proportion to r to the power of minus this.
    zipf_exponent: f64,
    /// The ranks are drawn again after this many days.
    shuffle_interval_days: i64,
}

#[derive(Default)]
struct Totals {
    offline_count: u64,
    denied_count: u64,
    /// The sum, over events, of the shares that offline devices hold.
    stranded_sum: u64,
    event_count: u64,
}

fn draw_amount(random: &mut StdRng) -> u64 {
    let normal =
        (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt() * (std::f64::consts::TAU * random.random::<f64>()).cos();
    ((500.0 * (0.8 * normal).exp()) as u64).clamp(1, 6000)
}

fn simulate_household(seed: u64, demand: Demand, cap: u64, is_equal: bool, totals: &mut Totals) {
    let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::create_with_devices(DEVICE_COUNT));
    world.set_budget(WEEKLY_LIMIT, cap);
    if is_equal {
        world.split_budget([cap / DEVICE_COUNT as u64; DEVICE_COUNT]);
    }
    (0..DEVICE_COUNT).for_each(|index| world.connect(index));
    let mut is_online = [true; DEVICE_COUNT];
    let mut weights: [f64; DEVICE_COUNT] = std::array::from_fn(|rank| (rank as f64 + 1.0).powf(-demand.zipf_exponent));
    let events_per_day = PURCHASES_PER_DAY + DEVICE_COUNT as f64;
    let (mut elapsed_ms, mut next_shuffle_ms) = (0, 0);
    while elapsed_ms < DAY_COUNT * DAY_MS {
        if elapsed_ms >= next_shuffle_ms {
            weights.shuffle(&mut random);
            next_shuffle_ms += demand.shuffle_interval_days * DAY_MS;
        }
        let delay_ms = (-(1.0 - random.random::<f64>()).ln() / events_per_day * DAY_MS as f64) as i64;
        world.advance_time(delay_ms);
        elapsed_ms += delay_ms;
        totals.event_count += 1;
        totals.stranded_sum +=
            (0..DEVICE_COUNT).filter(|&index| !is_online[index]).map(|index| world.get_share(index)).sum::<u64>();
        if random.random_bool(PURCHASES_PER_DAY / events_per_day) {
            let index = random.sample(rand::distr::weighted::WeightedIndex::new(weights).unwrap());
            let purchase = build_purchase(&totals.event_count.to_string(), draw_amount(&mut random));
            let status = world.submit(index, Action { on_unavailable: OnUnavailable::Refuse, ..purchase });
            totals.offline_count += u64::from(!is_online[index]);
            totals.denied_count += u64::from(!is_online[index] && status.state != ActionState::Committed);
        } else {
            let index = random.random_range(0..DEVICE_COUNT);
            is_online[index] = !is_online[index];
            if is_online[index] { world.connect(index) } else { world.disconnect(index) }
        }
    }
}

fn simulate_fleet(demand: Demand, cap: u64, is_equal: bool) -> Totals {
    let mut totals = Totals::default();
    (FIRST_SEED..FIRST_SEED + HOUSEHOLD_COUNT)
        .for_each(|seed| simulate_household(seed, demand, cap, is_equal, &mut totals));
    totals
}

fn main() {
    let demands = [
        Demand { name: "uneven (Zipf 2)", zipf_exponent: 2.0, shuffle_interval_days: DAY_COUNT },
        Demand { name: "uneven (Zipf 1)", zipf_exponent: 1.0, shuffle_interval_days: DAY_COUNT },
        Demand { name: "Zipf 2, shuffled every 14 days", zipf_exponent: 2.0, shuffle_interval_days: 14 },
        Demand { name: "even", zipf_exponent: 0.0, shuffle_interval_days: DAY_COUNT },
    ];
    println!(
        "| Demand | Cap | Offline spends | Denied, equal | Denied, weighted | Stranded, equal | Stranded, weighted |"
    );
    println!("|---|---|---|---|---|---|---|");
    for demand in demands {
        let results = std::thread::scope(|scope| {
            let runs = [6_000, 12_000, 24_000].map(|cap| {
                (cap, [true, false].map(|is_equal| scope.spawn(move || simulate_fleet(demand, cap, is_equal))))
            });
            runs.map(|(cap, threads)| (cap, threads.map(|thread| thread.join().unwrap())))
        });
        for (cap, totals) in results {
            let denied = totals.each_ref().map(|run| 100.0 * run.denied_count as f64 / run.offline_count as f64);
            let stranded = totals.each_ref().map(|run| run.stranded_sum / run.event_count);
            println!(
                "| {} | {cap} | {} | {:.1}% | {:.1}% | {} | {} |",
                demand.name, totals[0].offline_count, denied[0], denied[1], stranded[0], stranded[1]
            );
        }
    }
}

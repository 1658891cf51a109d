//! Seeded random streams and the distributions of the workload format.

use rand::{Rng as _, SeedableRng};
use rand_distr::{Distribution, Exp1, StandardNormal, Zipf};

use super::workload::LogNormal;

pub type Rng = rand_pcg::Pcg64Mcg;

/// The SplitMix64 finalizer.
pub fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Returns the stream for one `purpose` and `index`, independent of every other stream of `seed`.
pub fn derive_rng(seed: u64, purpose: &str, index: u64) -> Rng {
    let state = purpose.bytes().fold(mix_bits(seed), |state, byte| mix_bits(state ^ u64::from(byte)));
    Rng::seed_from_u64(mix_bits(state.wrapping_add(index)))
}

pub fn draw_uniform(rng: &mut Rng, [low, high]: [f64; 2]) -> f64 {
    low + (high - low) * rng.random::<f64>()
}

pub fn draw_normal(rng: &mut Rng, sigma: f64) -> f64 {
    sigma * rng.sample::<f64, _>(StandardNormal)
}

pub fn draw_exponential(rng: &mut Rng, mean: f64) -> f64 {
    mean * rng.sample::<f64, _>(Exp1)
}

/// Draws from an exponential distribution whose mean is a fifth of the window, truncated to it.
pub fn draw_truncated_exponential(rng: &mut Rng, [low, high]: [f64; 2]) -> f64 {
    let probability = rng.random::<f64>() * (1.0 - (-5.0f64).exp());
    low - (high - low) / 5.0 * (1.0 - probability).ln()
}

/// Returns a rank in `0..count`, where rank 0 is the most popular. `count` must not be 0.
pub fn draw_zipf_rank(rng: &mut Rng, count: usize, exponent: f64) -> usize {
    let zipf = Zipf::new(count as f64, exponent).expect("count is at least 1 and the exponent was validated");
    (zipf.sample(rng) as usize).clamp(1, count) - 1
}

/// Returns an index with probability proportional to its weight, or `None` if all weights are 0.
pub fn draw_weighted_index(rng: &mut Rng, weights: impl Iterator<Item = f64> + Clone) -> Option<usize> {
    let mut remainder = rng.random::<f64>() * weights.clone().sum::<f64>();
    let mut selected = None;
    for (index, weight) in weights.enumerate().filter(|&(_, weight)| weight > 0.0) {
        selected = Some(index);
        remainder -= weight;
        if remainder < 0.0 {
            break;
        }
    }
    selected
}

/// Draws `count` shares that sum to 1 from a flat Dirichlet distribution.
pub fn draw_flat_dirichlet(rng: &mut Rng, count: usize) -> Vec<f64> {
    let draws: Vec<f64> = (0..count).map(|_| draw_exponential(rng, 1.0)).collect();
    let sum: f64 = draws.iter().sum();
    draws.into_iter().map(|draw| draw / sum).collect()
}

/// Draws the arrival times of a Poisson process in `[start_s, end_s)`.
pub fn draw_arrivals(rng: &mut Rng, rate_per_s: f64, [start_s, end_s]: [f64; 2]) -> Vec<f64> {
    if rate_per_s <= 0.0 {
        return Vec::new();
    }
    std::iter::successors(Some(start_s), |time_s| Some(time_s + draw_exponential(rng, 1.0 / rate_per_s)))
        .skip(1)
        .take_while(|&time_s| time_s < end_s)
        .collect()
}

impl LogNormal {
    pub fn draw(&self, rng: &mut Rng) -> usize {
        (self.median * draw_normal(rng, self.sigma).exp()).round().min(self.max) as usize
    }

    /// Ignores the effect of `max` on the tail.
    pub fn estimate_mean(&self) -> f64 {
        (self.median * (self.sigma * self.sigma / 2.0).exp()).min(self.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn poisson_arrivals_have_the_requested_rate() {
        let arrivals = draw_arrivals(&mut derive_rng(1, "test", 0), 10.0, [-500.0, 500.0]);
        assert!((9700..10300).contains(&arrivals.len()) && arrivals.is_sorted());
    }

    #[test]
    fn zipf_exponent_sets_the_share_of_the_first_rank() {
        let rng = &mut derive_rng(1, "test", 0);
        let mut count_first = |exponent| (0..10_000).filter(|_| draw_zipf_rank(rng, 100, exponent) == 0).count();
        assert!((60..140).contains(&count_first(0.0)));
        assert!((1800..2050).contains(&count_first(1.0)), "1 / H(100) is 0.193");
    }

    #[test]
    fn truncated_exponential_stays_in_its_window() {
        let rng = &mut derive_rng(1, "test", 0);
        let draws: Vec<f64> = (0..10_000).map(|_| draw_truncated_exponential(rng, [20.0, 80.0])).collect();
        assert!(draws.iter().all(|draw| (20.0..=80.0).contains(draw)));
        assert!((31.0..32.2).contains(&(draws.iter().sum::<f64>() / 10_000.0)));
    }
}

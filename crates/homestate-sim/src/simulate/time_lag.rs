//! How early an action may expire. The gate dates it by shard time, so it expires early only if that time was behind
//! and has caught up since.

#[derive(Clone, Copy, Default)]
pub struct TimeLag {
    /// The most that a leader's time has been behind the true time.
    highest_ms: Option<i64>,
    /// The largest decrease from one lag to a later one.
    recovered_ms: i64,
}

impl TimeLag {
    /// The leaders' times are now between `lowest_ms` and `highest_ms` behind.
    pub fn record_lags(&mut self, lowest_ms: i64, highest_ms: i64) {
        let peak_ms = highest_ms.max(self.highest_ms.unwrap_or(highest_ms));
        *self = Self { highest_ms: Some(peak_ms), recovered_ms: self.recovered_ms.max(peak_ms - lowest_ms.max(0)) };
    }

    pub fn get_allowed_earliness_ms(self) -> i64 {
        self.recovered_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lag_that_has_decreased_allows_an_early_expiry() {
        let compute_earliness_ms = |lags_ms: &[i64]| {
            let mut lag = TimeLag::default();
            lags_ms.iter().for_each(|&lag_ms| lag.record_lags(lag_ms, lag_ms));
            lag.get_allowed_earliness_ms()
        };
        assert_eq!(compute_earliness_ms(&[500, 500]), 0);
        assert_eq!(compute_earliness_ms(&[0, 500]), 0);
        assert_eq!(compute_earliness_ms(&[500, 484, 490]), 16);
        assert_eq!(compute_earliness_ms(&[0, -500]), 0);
    }
}

//! The servers' zones and regions, and the round trip of each pair.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::Servers;

/// Replaces `servers.round_trip_ms` for some pairs. The last entry that matches a pair applies.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundTrip {
    /// Each is a region or a zone.
    pub between: [String; 2],
    pub round_trip_ms: f64,
}

fn is_in_domain(zone: &str, domain: &str) -> bool {
    zone == domain || zone.split_once('/').is_some_and(|(region, _)| region == domain)
}

impl Servers {
    /// Returns `None` if the workload leaves the zones to the launcher.
    pub fn get_zone(&self, index: usize) -> Option<&str> {
        Some(&self.zones[index.checked_rem(self.zones.len())?])
    }

    pub fn get_round_trip_ms(&self, left_index: usize, right_index: usize) -> f64 {
        let is_in = |index, domain: &String| self.get_zone(index).is_some_and(|zone| is_in_domain(zone, domain));
        let matches = |RoundTrip { between: [first, second], .. }: &&RoundTrip| {
            is_in(left_index, first) && is_in(right_index, second)
                || is_in(left_index, second) && is_in(right_index, first)
        };
        self.round_trips.iter().rfind(matches).map_or(self.round_trip_ms, |entry| entry.round_trip_ms)
    }

    pub(super) fn validate_topology(&self) -> Result<()> {
        for RoundTrip { between, round_trip_ms } in &self.round_trips {
            ensure!(
                (0.0..f64::INFINITY).contains(round_trip_ms),
                "round_trips has {round_trip_ms} ms, expected at least 0"
            );
            for domain in between {
                let is_known = self.zones.iter().any(|zone| is_in_domain(zone, domain));
                ensure!(is_known, "round_trips names {domain:?}, which is no region or zone of servers.zones");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::fleet::workload::{Workload, tests::STORM};

    #[test]
    fn last_matching_round_trip_applies_in_both_directions() {
        let topology = r#"[servers]
            zones = ["eu/a", "eu/b", "us/a"]
            round_trips = [{ between = ["eu", "us"], round_trip_ms = 80 }, { between = ["us", "eu/b"], round_trip_ms = 90 }]"#;
        let servers = Workload::parse(&STORM.replace("[servers]", topology)).unwrap().servers;
        let round_trips_ms =
            [(0, 1), (2, 0), (3, 5), (1, 2)].map(|(left, right)| servers.get_round_trip_ms(left, right));
        assert_eq!(round_trips_ms, [servers.round_trip_ms, 80.0, 80.0, 90.0]);
        let error = Workload::parse(&STORM.replace("[servers]", &topology.replace("\"us\"", "\"ap\""))).unwrap_err();
        assert!(format!("{error:#}").contains("\"ap\""), "{error:#}");
    }
}

//! Each second's counters of machines and processes, from `/proc` and the servers' metrics.

use std::{collections::BTreeMap, fs};

use serde::{Deserialize, Serialize};

use super::schedule::Timeline;

/// `USER_HZ`, which is part of Linux's interface.
const TICKS_PER_S: f64 = 100.0;
/// The columns of the first line of `/proc/stat`.
const MACHINE_STATES: [&str; 8] =
    ["user_s", "nice_s", "system_s", "idle_s", "iowait_s", "irq_s", "softirq_s", "steal_s"];
/// Without the prefix `homestate_`.
const SERVER_METRICS: [&str; 21] = [
    "handshake_wait_seconds_total",
    "bulk_wait_seconds_total",
    "round_seconds_sum",
    "round_seconds_count",
    "handshakes_total",
    "handshake_failures_total",
    "sessions_total",
    "proxied_sessions_total",
    "restarted_sessions_total",
    "dead_sessions_total",
    "overload_refusals_total",
    "evicted_connections_total",
    "session_received_bytes_total",
    "session_sent_bytes_total",
    "connections",
    "proxied_connections",
    "led_shards",
    "leaderless_replicas",
    "witnesses",
    "bulk_waiters",
    "wal_sync_milliseconds",
];

pub type Readings = Vec<(&'static str, f64)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Machine,
    Server(usize),
    Worker(usize),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub machine: String,
    pub source: Source,
    /// By name, pairs of a time and a value. A counter starts from 0 again when its process restarts.
    pub series: BTreeMap<String, Vec<[f64; 2]>>,
}

impl Usage {
    /// Reads the values once a second, from 0 s to `end_s`.
    pub async fn record(
        machine: &str,
        source: Source,
        timeline: Timeline,
        end_s: f64,
        read: impl AsyncFn() -> Readings,
    ) -> Self {
        let mut series = BTreeMap::<String, Vec<_>>::new();
        for second in 0..=end_s as u32 {
            timeline.sleep_until(second.into()).await;
            let time_s = timeline.get_time_s();
            for (name, value) in read().await {
                series.entry(name.to_owned()).or_default().push([time_s, value]);
            }
        }
        Self { machine: machine.to_owned(), source, series }
    }

    /// Returns by how much a counter grew in `window`, with linear interpolation between readings.
    pub fn compute_increase(&self, name: &str, [start_s, end_s]: [f64; 2]) -> f64 {
        let compute_part = |&[[from_s, before], [to_s, after]]: &[[f64; 2]; 2]| {
            let increase = if after < before { after } else { after - before };
            let overlap_s = to_s.min(end_s) - from_s.max(start_s);
            if overlap_s > 0.0 { increase * overlap_s / (to_s - from_s) } else { 0.0 }
        };
        self.series.get(name).map_or(0.0, |points| points.array_windows().map(compute_part).sum())
    }

    pub fn compute_cpu_s(&self, window: [f64; 2]) -> f64 {
        self.compute_increase("user_s", window) + self.compute_increase("system_s", window)
    }

    /// Returns the last reading of a gauge at or before `time_s`.
    pub fn get_value(&self, name: &str, time_s: f64) -> f64 {
        let points = self.series.get(name).map_or(&[][..], Vec::as_slice);
        points.iter().take_while(|point| point[0] <= time_s).last().map_or(0.0, |point| point[1])
    }
}

fn read_text(path: &str) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

fn parse_numbers(line: &str) -> Vec<f64> {
    line.split_whitespace().map(|word| word.parse().unwrap_or(0.0)).collect()
}

pub fn read_machine() -> Readings {
    let ticks = parse_numbers(read_text("/proc/stat").lines().next().unwrap_or_default());
    let seconds = ticks.into_iter().skip(1).map(|count| count / TICKS_PER_S);
    let mut readings: Readings = MACHINE_STATES.into_iter().zip(seconds).collect();
    // A tunnel's traffic passes two interfaces, and a partition's two block devices, so each is the busiest one's.
    let find_maximum = |path, column| {
        let text = read_text(path).replace(':', " ");
        text.lines().filter_map(|line| parse_numbers(line).get(column).copied()).fold(0.0, f64::max)
    };
    readings.extend([
        ("sent_bytes", find_maximum("/proc/net/dev", 9)),
        ("sent_packets", find_maximum("/proc/net/dev", 10)),
        ("disk_written_bytes", 512.0 * find_maximum("/proc/diskstats", 9)),
        ("disk_busy_s", find_maximum("/proc/diskstats", 12) / 1e3),
    ]);
    readings
}

pub fn read_process(pid: u32) -> Readings {
    // The program's name, which precedes the parenthesis, may contain spaces.
    let fields = parse_numbers(read_text(&format!("/proc/{pid}/stat")).rsplit(')').next().unwrap_or_default());
    let seconds = fields.into_iter().skip(11).map(|count| count / TICKS_PER_S);
    ["user_s", "system_s"].into_iter().zip(seconds).collect()
}

/// Selects from the text of a server's `/metrics`.
pub fn parse_metrics(text: &str) -> Readings {
    let parse_line = |line: &str| {
        let (name, value) = line.strip_prefix("homestate_")?.split_once(' ')?;
        Some((SERVER_METRICS.into_iter().find(|known| *known == name)?, value.parse().ok()?))
    };
    text.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_increase_spans_a_restart_and_interpolates_at_the_bounds() {
        let points = vec![[0.0, 100.0], [1.0, 110.0], [2.0, 4.0], [4.0, 24.0]];
        let usage = Usage { machine: String::new(), source: Source::Machine, series: [("a".into(), points)].into() };
        assert_eq!(usage.compute_increase("a", [0.5, 3.0]), 5.0 + 4.0 + 10.0);
        assert_eq!(usage.get_value("a", 3.0), 4.0);
    }

    #[test]
    fn only_listed_metrics_are_parsed() {
        let text = "# HELP homestate_sessions x\nhomestate_sessions_total 7\nhomestate_replicas 3\n";
        assert_eq!(parse_metrics(text), [("sessions_total", 7.0)]);
    }
}

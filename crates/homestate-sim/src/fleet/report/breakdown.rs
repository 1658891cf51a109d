//! Where a run's time went: its limits, the phases of its reconnects, its machines' time, and its slowest reconnects.

use std::{collections::BTreeMap, fmt::Write as _};

use super::{
    statistics::{get_percentile, sort_values},
    text::{Table, format_number},
};
use crate::fleet::{
    measure::{PHASES, ReconnectTrace},
    results::RunResult,
    usage::{Source, Usage},
    workload::{Metric, Workload},
};

/// The least CPU times, from the roofline in `journal/reconnect-cost.md`.
const HANDSHAKE_CPU_S: f64 = 0.3e-3;
/// Encryption and a socket's copy.
const TRANSFER_CPU_S_PER_BYTE: f64 = 0.67e-9;
const VALIDATION_CPU_S_PER_BYTE: f64 = 0.8e-9;
/// The WAL and the household's file on one replica.
const STORAGE_CPU_S_PER_BYTE: f64 = 2e-9;
const INTERVAL_COUNT: u32 = 27;
const PERCENTS: [f64; 3] = [50.0, 90.0, 100.0];
/// A reconnect with this much time in failed attempts has had one.
const MIN_FAILURE_S: f64 = 0.1;

struct Breakdown<'a> {
    workload: &'a Workload,
    result: &'a RunResult,
    /// In order of their excess.
    traces: Vec<&'a ReconnectTrace>,
    /// By server index.
    server_machines: BTreeMap<usize, &'a str>,
    /// From the first link's return until 90% of the reconnects have ended.
    window: [f64; 2],
}

/// Returns each table with its title, or none for a run without reconnects.
pub fn build_tables(workload: &Workload, result: &RunResult) -> Vec<(&'static str, Table)> {
    let is_selected = |trace: &&ReconnectTrace| trace.is_light == workload.light_devices.is_some();
    let mut traces: Vec<_> = result.traces.iter().filter(is_selected).collect();
    traces.sort_by(|left, right| left.get_excess_s().total_cmp(&right.get_excess_s()));
    let Some(end_s) = get_percentile(&sort_values(traces.iter().map(|trace| trace.get_end_s())), 90.0) else {
        return Vec::new();
    };
    let start_s = traces.iter().map(|trace| f64::from(trace.start_s)).fold(f64::INFINITY, f64::min);
    let server_machines = result.usages.iter().filter_map(|usage| match usage.source {
        Source::Server(index) => Some((index, usage.machine.as_str())),
        _ => None,
    });
    let window = [start_s, end_s.min(workload.run.measured_duration_s)];
    let breakdown = Breakdown { workload, result, traces, server_machines: server_machines.collect(), window };
    vec![
        ("Elapsed time and limits, from the first link's return", breakdown.build_limits_table()),
        ("When each phase of the reconnects had ended, s", breakdown.build_progress_table()),
        ("The phases of one reconnect", breakdown.build_phases_table()),
        ("The machines' time until 90% had ended, % of their cores", breakdown.build_machines_table()),
        ("The servers until 90% had ended, per ended reconnect", breakdown.build_servers_table()),
        ("The slowest reconnects", breakdown.build_tail_table()),
        ("By time", breakdown.build_timeline_table()),
    ]
}

fn build_row(name: impl ToString, numbers: impl IntoIterator<Item = f64>) -> Vec<String> {
    [name.to_string()].into_iter().chain(numbers.into_iter().map(format_number)).collect()
}

fn build_table(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Table {
    [header.iter().map(ToString::to_string).collect()].into_iter().chain(rows).collect()
}

fn compute_percentiles<const N: usize>(values: impl IntoIterator<Item = f64>, percents: [f64; N]) -> [f64; N] {
    let values = sort_values(values);
    percents.map(|percent| get_percentile(&values, percent).unwrap_or(f64::NAN))
}

fn compute_mean(traces: &[&ReconnectTrace], get_value: impl Fn(&ReconnectTrace) -> f64) -> f64 {
    traces.iter().map(|trace| get_value(trace)).sum::<f64>() / traces.len() as f64
}

fn sum_increases(usages: &[&Usage], names: &[&str], window: [f64; 2]) -> f64 {
    usages.iter().flat_map(|usage| names.iter().map(move |name| usage.compute_increase(name, window))).sum()
}

impl<'a> Breakdown<'a> {
    fn get_machine(&self, trace: &ReconnectTrace) -> &'a str {
        trace.server_index.and_then(|index| self.server_machines.get(&index)).unwrap_or(&"-")
    }

    fn has_servers(&self, machine: &str) -> bool {
        self.server_machines.values().any(|name| *name == machine)
    }

    /// Every process records its machine, of which this returns one copy.
    fn list_usages(&self, is_selected: impl Fn(&Usage) -> bool) -> Vec<&'a Usage> {
        let usages = self.result.usages.iter().filter(|usage| is_selected(usage));
        BTreeMap::from_iter(usages.map(|usage| ((&usage.machine, usage.source), usage))).into_values().collect()
    }

    fn list_servers(&self) -> Vec<&'a Usage> {
        self.list_usages(|usage| matches!(usage.source, Source::Server(_)))
    }

    fn list_machines(&self, has_servers: bool) -> Vec<&'a Usage> {
        self.list_usages(|usage| usage.source == Source::Machine && self.has_servers(&usage.machine) == has_servers)
    }

    /// Returns the given slowest share of the reconnects.
    fn get_slowest(&self, share: f64) -> &[&'a ReconnectTrace] {
        &self.traces[self.traces.len() - (self.traces.len() as f64 * share).ceil() as usize..]
    }

    fn count_ended(&self, [start_s, end_s]: [f64; 2]) -> f64 {
        self.result.traces.iter().filter(|trace| start_s < trace.get_end_s() && trace.get_end_s() <= end_s).count()
            as f64
    }

    fn build_limits_table(&self) -> Table {
        let (servers, traces) = (&self.workload.servers, &self.result.traces);
        let shared_core_count = servers.shared_core_count.map(|count| count * self.list_machines(true).len());
        let core_count = shared_core_count.unwrap_or(servers.count * servers.cores_each) as f64;
        let replica_count = servers.replication_factor as f64;
        let estimate_cpu_s = |trace: &ReconnectTrace| {
            let [upload, download] = trace.byte_counts.map(f64::from);
            HANDSHAKE_CPU_S
                + TRANSFER_CPU_S_PER_BYTE * (download + upload * (2.0 * replica_count - 1.0))
                + upload * (VALIDATION_CPU_S_PER_BYTE + replica_count * STORAGE_CPU_S_PER_BYTE)
        };
        let find_last_s =
            |get_time_s: fn(&ReconnectTrace) -> f64| traces.iter().map(get_time_s).fold(0.0, f64::max) - self.window[0];
        let measured_cpu_s = sum_increases(&self.list_servers(), &["user_s", "system_s"], self.window)
            * (traces.len() as f64 / self.count_ended(self.window));
        let rows = [
            ("until the last reconnect had ended", find_last_s(ReconnectTrace::get_end_s)),
            (
                "limit: the last link's return, 4 round trips and its bytes",
                find_last_s(|trace| (trace.start_s + trace.minimum_s).into()),
            ),
            (
                "limit: TLS, copies and writes of the required bytes, on all server cores",
                traces.iter().map(estimate_cpu_s).sum::<f64>() / core_count,
            ),
            ("the servers' measured CPU time, on all server cores", measured_cpu_s / core_count),
        ];
        build_table(&["time", "s"], rows.map(|(name, time_s)| build_row(name, [time_s])))
    }

    /// A machine has ended a phase when the last device that it serves has.
    fn build_progress_table(&self) -> Table {
        let describe = |name: &str, get_time_s: &dyn Fn(&ReconnectTrace) -> f32| {
            let times_s = || self.traces.iter().map(|trace| f64::from(get_time_s(trace)) - self.window[0]);
            let mut machines = BTreeMap::<_, f64>::new();
            for (trace, time_s) in self.traces.iter().zip(times_s()) {
                machines.entry(self.get_machine(trace)).and_modify(|last| *last = last.max(time_s)).or_insert(time_s);
            }
            build_row(
                name,
                [compute_percentiles(times_s(), PERCENTS), compute_percentiles(machines.into_values(), PERCENTS)]
                    .concat(),
            )
        };
        let phases = PHASES.iter().enumerate().map(|(index, name)| describe(name, &|trace| trace.ends_s[index]));
        build_table(
            &["phase", "devices 50%", "90%", "last", "machines 50%", "90%", "last"],
            [describe("link returned", &|trace| trace.start_s)].into_iter().chain(phases),
        )
    }

    fn build_phases_table(&self) -> Table {
        let describe = |name: &str, get_duration_s: &dyn Fn(&ReconnectTrace) -> f64| {
            let get_duration_ms = |trace: &ReconnectTrace| get_duration_s(trace) * 1e3;
            let durations_ms = self.traces.iter().map(|trace| get_duration_ms(trace));
            let means_ms = [1.0, 0.01].map(|share| compute_mean(self.get_slowest(share), get_duration_ms));
            build_row(name, compute_percentiles(durations_ms, [50.0, 90.0, 99.0, 100.0]).into_iter().chain(means_ms))
        };
        let phases =
            PHASES.iter().enumerate().map(|(index, name)| describe(name, &|trace| trace.get_duration_s(index)));
        let totals = [
            describe("all", &|trace| trace.get_end_s() - f64::from(trace.start_s)),
            describe("the link's minimum", &|trace| trace.minimum_s.into()),
        ];
        build_table(&["ms", "p50", "p90", "p99", "max", "mean", "mean of the slowest 1%"], phases.chain(totals))
    }

    /// Returns the CPU seconds of `machines`: in programs, interrupts, disk waits, stolen and idle.
    fn split_machine_time(machines: &[&Usage], window: [f64; 2]) -> [f64; 5] {
        [&["user_s", "nice_s", "system_s"][..], &["irq_s", "softirq_s"], &["iowait_s"], &["steal_s"], &["idle_s"]]
            .map(|names| sum_increases(machines, names, window))
    }

    fn compute_busy_percent(machines: &[&Usage], window: [f64; 2]) -> f64 {
        let times_s = Self::split_machine_time(machines, window);
        100.0 * (times_s[0] + times_s[1] + times_s[3]) / times_s.iter().sum::<f64>()
    }

    fn build_machines_table(&self) -> Table {
        let describe = |name: String, machines: &[&Usage]| {
            let is_included = |usage: &Usage| machines.iter().any(|machine| machine.machine == usage.machine);
            let processes = self.list_usages(|usage| usage.source != Source::Machine && is_included(usage));
            let [user_s, system_s] = ["user_s", "system_s"].map(|name| sum_increases(&processes, &[name], self.window));
            let times_s = Self::split_machine_time(machines, self.window);
            let shares = [user_s, system_s, times_s[0] - user_s - system_s].into_iter().chain(times_s[1..].to_vec());
            let machine_s = (self.window[1] - self.window[0]) * machines.len() as f64;
            let rates =
                [("sent_bytes", 1e6), ("sent_packets", 1e3), ("disk_written_bytes", 1e6), ("disk_busy_s", 0.01)]
                    .map(|(name, unit)| sum_increases(machines, &[name], self.window) / machine_s / unit);
            build_row(name, shares.map(|time_s| 100.0 * time_s / times_s.iter().sum::<f64>()).chain(rates))
        };
        let mut rows = Vec::new();
        for (role, machines) in [("servers", self.list_machines(true)), ("devices", self.list_machines(false))] {
            let get_load = |machine: &Usage| Self::compute_busy_percent(&[machine], self.window);
            let Some(busiest) = machines.iter().max_by(|left, right| get_load(left).total_cmp(&get_load(right))) else {
                continue;
            };
            rows.push(describe(format!("{} with {role}", machines.len()), &machines));
            rows.extend(
                (machines.len() > 1).then(|| describe(format!("the busiest, {}", busiest.machine), &[busiest])),
            );
        }
        let header = "machines,user,kernel,other programs,interrupts,disk wait,stolen,idle,sent MB/s,k packets/s,written MB/s,disk busy %";
        build_table(&Vec::from_iter(header.split(',')), rows)
    }

    fn build_servers_table(&self) -> Table {
        let (servers, count) = (self.list_servers(), self.count_ended(self.window));
        let rows = [
            ("user CPU, ms", "user_s", 1e3),
            ("kernel CPU, ms", "system_s", 1e3),
            ("waiting for admission before TLS, ms", "handshake_wait_seconds_total", 1e3),
            ("waiting for admission of bulk work, ms", "bulk_wait_seconds_total", 1e3),
            ("waiting for a quorum's disks, ms", "round_seconds_sum", 1e3),
            ("Raft rounds", "round_seconds_count", 1.0),
            ("handshakes", "handshakes_total", 1.0),
            ("failed or shed handshakes", "handshake_failures_total", 1.0),
            ("relayed sessions", "proxied_sessions_total", 1.0),
            ("refused sessions", "overload_refusals_total", 1.0),
            ("evicted connections", "evicted_connections_total", 1.0),
            ("received KB", "session_received_bytes_total", 1e-3),
            ("sent KB", "session_sent_bytes_total", 1e-3),
        ];
        let describe =
            |(label, name, factor)| build_row(label, [factor * sum_increases(&servers, &[name], self.window) / count]);
        build_table(&["measure", "value"], rows.map(describe))
    }

    fn build_tail_table(&self) -> Table {
        let describe = |(name, share)| {
            let traces = self.get_slowest(share);
            let mut machines = BTreeMap::<_, usize>::new();
            traces.iter().for_each(|trace| *machines.entry(self.get_machine(trace)).or_default() += 1);
            let (machine, count) = machines.into_iter().max_by_key(|(_, count)| *count).unwrap_or_default();
            let [first_s, last_s] = compute_percentiles(traces.iter().map(|trace| trace.start_s.into()), [10.0, 90.0]);
            let numbers = [
                traces[0].get_excess_s() * 1e3,
                first_s,
                last_s,
                compute_mean(traces, |trace| 100.0 * f64::from(trace.get_duration_s(0) >= MIN_FAILURE_S)),
                compute_mean(traces, |trace| 100.0 * f64::from(trace.is_relayed)),
                compute_mean(traces, |trace| trace.byte_counts.map(f64::from).iter().sum::<f64>() / 1e3),
                100.0 * count as f64 / traces.len() as f64,
            ];
            [build_row(name, numbers), vec![machine.to_owned()]].concat()
        };
        let header = "slowest,least excess ms,10% began by s,90%,failed attempt %,relayed %,required KB,% on one machine,machine";
        let shares = [("100%", 1.0), ("10%", 0.1), ("1%", 0.01), ("0.1%", 0.001), ("0.01%", 0.0001)];
        build_table(&Vec::from_iter(header.split(',')), shares.map(describe))
    }

    fn build_timeline_table(&self) -> Table {
        let interval_s = (self.workload.run.measured_duration_s / f64::from(INTERVAL_COUNT)).ceil();
        let gate_samples =
            Vec::from_iter(self.result.samples.iter().filter(|sample| sample.metric == Metric::GateExcessMs));
        let (machines, servers) = ([true, false].map(|kind| self.list_machines(kind)), self.list_servers());
        let describe = |start_s: f64| {
            let (window, range) = ([start_s, start_s + interval_s], start_s..start_s + interval_s);
            let begun = Vec::from_iter(self.result.traces.iter().filter(|trace| range.contains(&trace.start_s.into())));
            let gate_ms = gate_samples.iter().filter(|sample| range.contains(&sample.start_s));
            let count_connections = |machine: &&Usage| {
                let servers = servers.iter().filter(|server| server.machine == machine.machine);
                servers.map(|server| server.get_value("connections", window[1])).sum::<f64>()
            };
            let numbers = [
                &[begun.len() as f64 / interval_s, self.count_ended(window) / interval_s][..],
                &compute_percentiles(begun.iter().map(|trace| trace.get_excess_s() * 1e3), [50.0, 99.0]),
                &compute_percentiles(gate_ms.map(|sample| sample.get_value()), [50.0, 99.0, 100.0]),
                &machines.each_ref().map(|machines| Self::compute_busy_percent(machines, window)),
                &[machines[0].iter().map(count_connections).fold(0.0, f64::max)],
            ];
            build_row(start_s, numbers.concat().into_iter().map(f64::round))
        };
        let header = "from s,begun/s,ended/s,excess p50 ms,p99,gate p50 ms,p99,max,servers busy %,devices busy %,most connections";
        let starts = (0..INTERVAL_COUNT).map(|index| f64::from(index) * interval_s);
        let rows = starts.take_while(|&start_s| start_s < self.workload.run.measured_duration_s).map(describe);
        build_table(&Vec::from_iter(header.split(',')), rows)
    }
}

pub fn format_traces(traces: &[ReconnectTrace]) -> String {
    let mut csv = format!("start_s,server,is_relayed,upload_bytes,download_bytes,minimum_ms,{}\n", PHASES.join(","));
    for trace in traces {
        let (server, [upload, download]) = (trace.server_index.map(|index| index.to_string()), trace.byte_counts);
        let (start_s, is_relayed, minimum_ms) = (trace.start_s, trace.is_relayed, trace.minimum_s * 1e3);
        let _ =
            write!(csv, "{start_s:.3},{},{is_relayed},{upload},{download},{minimum_ms:.0}", server.unwrap_or_default());
        (0..PHASES.len()).for_each(|index| _ = write!(csv, ",{:.0}", trace.get_duration_s(index) * 1e3));
        csv.push('\n');
    }
    csv
}

pub fn format_usages(usages: &[Usage]) -> String {
    let mut csv = "machine,source,name,time_s,value\n".to_owned();
    for ((machine, source), usage) in
        BTreeMap::from_iter(usages.iter().map(|usage| ((&usage.machine, usage.source), usage)))
    {
        for (name, points) in &usage.series {
            points
                .iter()
                .for_each(|[time_s, value]| _ = writeln!(csv, "{machine},{source:?},{name},{time_s:.2},{value:.2}"));
        }
    }
    csv
}

//! The terminal summary of a report, and the tables that it shares with the HTML page.

use std::fmt;

use super::{Report, list_pass_fields, statistics::CriterionResult};
use crate::fleet::workload::{Metric, format_name};

const PRINTED_MESSAGE_COUNT: usize = 8;

/// Rows of cells; the first row is the header.
pub type Table = Vec<Vec<String>>;

pub fn format_number(value: f64) -> String {
    let decimal_count = if value.fract() == 0.0 || value.abs() >= 100.0 { 0 } else { 2 };
    format!("{value:.decimal_count$}")
}

fn describe_criterion(result: &CriterionResult) -> Vec<String> {
    let criterion = &result.criterion;
    let mut words = vec![format_name(&criterion.metric), criterion.statistic.into()];
    words.extend(criterion.cohorts.iter().flatten().cloned());
    words.extend(criterion.device_kinds.iter().flatten().map(format_name));
    words.extend(criterion.window_s.map(|[low, high]| format!("[{low}, {high}]")));
    let bounds = [criterion.min.map(|min| format!(">= {min}")), criterion.max.map(|max| format!("<= {max}"))];
    let verdict = match result.invalid_because {
        Some(reason) => format!("MISSED ({reason})"),
        None => if result.met { "met" } else { "MISSED" }.to_owned(),
    };
    let value = result.value.map_or("-".to_owned(), format_number);
    vec![words.join(" "), value, bounds.into_iter().flatten().collect::<Vec<_>>().join(" "), verdict]
}

impl Report {
    pub(super) fn build_criteria_table(&self) -> Table {
        let header = ["criterion", "value", "target", "result"].map(String::from).to_vec();
        [header].into_iter().chain(self.criteria.iter().map(describe_criterion)).collect()
    }

    pub(super) fn build_metrics_table(&self) -> Table {
        let mut table = vec![["metric", "samples", "p50", "p90", "p99", "max", "total"].map(String::from).to_vec()];
        let production_metrics = self.production_metrics.iter().map(|summary| (summary, " (production)"));
        for (summary, suffix) in self.metrics.iter().map(|summary| (summary, "")).chain(production_metrics) {
            let values = &summary.values;
            let numbers = [summary.sample_count as f64, values.p50, values.p90, values.p99, values.max, summary.total];
            table.push([format_name(&summary.metric) + suffix].into_iter().chain(numbers.map(format_number)).collect());
        }
        table
    }

    pub(super) fn build_waves_table(&self) -> Table {
        let header = ["cohort", "reconnects", "offered/s", "completed/s", "server CPU ms", "p99 ms"];
        let mut table = vec![header.map(String::from).to_vec()];
        for wave in &self.waves {
            let (count, cpu_ms) = (wave.reconnect_count as f64, wave.server_cpu_ms_per_reconnect);
            let numbers = [count, wave.offered_per_s, wave.completed_per_s, cpu_ms, wave.excess_ms.p99];
            table.push([wave.cohort.clone()].into_iter().chain(numbers.map(format_number)).collect());
        }
        table
    }

    /// Returns each kind of message with its label.
    pub(super) fn list_messages(&self) -> [(&'static str, &[String]); 5] {
        [
            ("NOT ENFORCED", &self.unenforced_fields),
            ("note", &self.notes),
            ("unsupported", &self.unsupported),
            ("finding", &self.findings),
            ("error", &self.errors),
        ]
    }
}

fn write_table(formatter: &mut fmt::Formatter<'_>, table: &Table) -> fmt::Result {
    let get_width = |column: usize| table.iter().map(|row| row[column].len()).max().unwrap_or(0);
    for row in table {
        write!(formatter, "{:<1$}", row[0], get_width(0))?;
        row.iter()
            .enumerate()
            .skip(1)
            .try_for_each(|(column, cell)| write!(formatter, "  {cell:>0$}", get_width(column)))?;
        writeln!(formatter)?;
    }
    Ok(())
}

fn join_pairs<Name: fmt::Display>(pairs: impl IntoIterator<Item = (Name, f64)>) -> String {
    pairs.into_iter().map(|(name, value)| format!("{name}={}", format_number(value))).collect::<Vec<_>>().join(" ")
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}: {} households, {} devices", self.workload, self.household_count, self.device_count)?;
        writeln!(
            formatter,
            "phases (s): {}",
            join_pairs(self.phase_durations_s.iter().map(|(name, &duration_s)| (name, duration_s)))
        )?;
        let counts = self.counts.iter().filter(|(name, _)| !name.starts_with("checked."));
        writeln!(formatter, "counts: {}", join_pairs(counts.map(|(name, &count)| (name, count as f64))))?;
        for (title, table) in &self.breakdown {
            writeln!(formatter, "\n{title}")?;
            write_table(formatter, table)?;
        }
        writeln!(formatter)?;
        write_table(formatter, &self.build_metrics_table())?;
        if !self.waves.is_empty() {
            write_table(formatter, &self.build_waves_table())?;
        }
        for (label, messages) in self.list_messages() {
            messages
                .iter()
                .take(PRINTED_MESSAGE_COUNT)
                .try_for_each(|message| writeln!(formatter, "{label}: {message}"))?;
        }
        write_table(formatter, &self.build_criteria_table())?;
        writeln!(
            formatter,
            "{}: {}",
            if self.passed { "PASS" } else { "FAIL" },
            join_pairs(list_pass_fields(&self.pass))
        )?;
        writeln!(
            formatter,
            "load generator lag p99: {:.2} ms; device CPU: {:.1} s; memory per device: {} KB",
            self.load_generator_lag_p99_ms,
            self.device_cpu_s,
            self.resident_bytes_per_device / 1000
        )?;
        write!(
            formatter,
            "server peak RSS: {} MB; server CPU: {:.2} s",
            self.server_peak_resident_bytes / 1_000_000,
            self.server_cpu_s
        )?;
        match self.metrics.iter().find(|summary| summary.metric == Metric::ServerCpuMsPerReconnect) {
            Some(summary) => write!(formatter, ", {:.3} ms per reconnect", summary.total),
            None => Ok(()),
        }
    }
}

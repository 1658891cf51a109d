//! Turns the merged results of a run into `report.json`, `report.html`, three CSV files and a summary.

mod breakdown;
mod chart;
mod html;
mod statistics;
mod text;

use std::{collections::BTreeMap, fmt::Write as _, fs, path::Path};

use anyhow::{Context, Result};
use serde::Serialize;
use statistics::{CriterionResult, MetricSummary, Wave};

use super::{
    measure::Sample,
    results::{FaultRecord, RunResult, ServerBytes},
    workload::{Metric, PassLimits, Workload, format_name},
};

const FORMAT_VERSION: u32 = 1;
/// A higher 99th percentile of the load generator's lag invalidates the latency results.
const MAX_LAG_MS: f64 = 10.0;

#[derive(Debug, Serialize)]
pub struct Report {
    format_version: u32,
    workload: String,
    household_count: usize,
    device_count: usize,
    /// Every `pass` limit holds, no phase failed and nothing is unsupported.
    pub passed: bool,
    pass: PassLimits,
    criteria: Vec<CriterionResult>,
    unsupported: Vec<String>,
    unenforced_fields: Vec<String>,
    load_generator_lag_p99_ms: f64,
    latency_results_valid: bool,
    server_cpu_s: f64,
    server_peak_resident_bytes: u64,
    device_cpu_s: f64,
    /// The workers' peak resident memory, without the stores, divided by the device count.
    resident_bytes_per_device: u64,
    metrics: Vec<MetricSummary>,
    /// The latencies of the production devices alone, if there are light ones too.
    production_metrics: Vec<MetricSummary>,
    waves: Vec<Wave>,
    /// Tables with their titles.
    breakdown: Vec<(&'static str, text::Table)>,
    counts: BTreeMap<String, u64>,
    faults: Vec<FaultRecord>,
    phase_durations_s: BTreeMap<String, f64>,
    errors: Vec<String>,
    findings: Vec<String>,
    notes: Vec<String>,
}

/// Returns each field's name and value.
fn list_pass_fields(pass: &PassLimits) -> [(&'static str, f64); 6] {
    [
        ("promise_violation_count", pass.promise_violation_count as f64),
        ("unjustified_refusal_count", pass.unjustified_refusal_count as f64),
        ("undecided_action_count", pass.undecided_action_count as f64),
        ("divergent_replica_count", pass.divergent_replica_count as f64),
        ("unscheduled_exit_count", pass.unscheduled_exit_count as f64),
        ("peak_storage_gb", pass.peak_storage_gb),
    ]
}

/// Merges the result files of `output_directory` and writes the reports there.
pub fn write_reports(workload: &Workload, output_directory: &Path) -> Result<Report> {
    let mut result = RunResult::load_all(output_directory)?;
    append_server_samples(&mut result);
    let report = build_report(workload, &result);
    for (name, content) in [
        ("report.json", serde_json::to_string_pretty(&report)?),
        ("report.html", html::render_page(workload, &report, &result)),
        ("samples.csv", format_samples(workload, &result.samples)),
        ("reconnects.csv", breakdown::format_traces(&result.traces)),
        ("usage.csv", breakdown::format_usages(&result.usages)),
    ] {
        let path = output_directory.join(name);
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report)
}

/// Adds the samples whose numerator comes from the servers and whose denominator from the workers.
fn append_server_samples(result: &mut RunResult) {
    if !result.servers.is_empty() && result.offline_device_count > 0 {
        let cpu_ms = result.servers.iter().map(|server| server.cpu_s * 1e3).sum();
        result.samples.push(Sample::new(
            Metric::ServerCpuMsPerReconnect,
            0.0,
            cpu_ms,
            result.offline_device_count as f64,
        ));
    }
    for stored in &result.server_stored_bytes {
        let is_matching =
            |logical: &&ServerBytes| (logical.server_index, logical.time_s) == (stored.server_index, stored.time_s);
        let logical_bytes: f64 =
            result.server_logical_bytes.iter().filter(is_matching).map(|logical| logical.byte_count).sum();
        if logical_bytes > 0.0 {
            result.samples.push(Sample::new(
                Metric::StorageAmplification,
                stored.time_s,
                stored.byte_count,
                logical_bytes,
            ));
        }
    }
}

/// On several machines, each process reports its own duration of a phase.
fn find_longest_phases(result: &RunResult) -> BTreeMap<String, f64> {
    let mut durations_s = BTreeMap::new();
    for (name, duration_s) in &result.phase_durations_s {
        let longest_s = durations_s.entry(name.clone()).or_default();
        *longest_s = duration_s.max(*longest_s);
    }
    durations_s
}

fn build_report(workload: &Workload, result: &RunResult) -> Report {
    let lags_ms = statistics::sort_values(result.lags_ms.iter().map(|&lag_ms| f64::from(lag_ms)));
    let lag_p99_ms = statistics::get_percentile(&lags_ms, 99.0).unwrap_or(0.0);
    let latency_results_valid = lag_p99_ms <= MAX_LAG_MS;
    let mut errors = result.errors.clone();
    if result.verified_household_count != workload.count_households() {
        errors.push(format!(
            "{} of {} households were verified",
            result.verified_household_count,
            workload.count_households()
        ));
    }
    let are_limits_met = list_pass_fields(&result.pass)
        .iter()
        .zip(list_pass_fields(&workload.pass))
        .all(|(measured, limit)| measured.1 <= limit.1);
    let evaluate =
        |criterion| statistics::evaluate_criterion(workload, criterion, &result.samples, latency_results_valid);
    let is_production_latency =
        |sample: &&Sample| workload.light_devices.is_some() && !sample.is_light && sample.metric.is_latency();
    Report {
        format_version: FORMAT_VERSION,
        workload: workload.name.clone(),
        household_count: workload.count_households(),
        device_count: workload.count_devices(),
        passed: are_limits_met && errors.is_empty() && result.unsupported.is_empty(),
        pass: result.pass.clone(),
        criteria: workload.criteria.iter().map(evaluate).collect(),
        unsupported: result.unsupported.clone(),
        unenforced_fields: result.unenforced_fields.clone(),
        load_generator_lag_p99_ms: lag_p99_ms,
        latency_results_valid,
        server_cpu_s: result.servers.iter().map(|server| server.cpu_s).sum(),
        server_peak_resident_bytes: result.servers.iter().map(|server| server.peak_resident_bytes).max().unwrap_or(0),
        device_cpu_s: result.device_cpu_s,
        resident_bytes_per_device: result.device_resident_bytes / workload.count_devices().max(1) as u64,
        metrics: statistics::summarize_metrics(&result.samples),
        production_metrics: statistics::summarize_metrics(result.samples.iter().filter(is_production_latency)),
        waves: statistics::summarize_waves(workload, result),
        breakdown: breakdown::build_tables(workload, result),
        counts: result.counts.clone(),
        faults: result.faults.clone(),
        phase_durations_s: find_longest_phases(result),
        errors,
        findings: result.findings.clone(),
        notes: result.notes.clone(),
    }
}

fn format_samples(workload: &Workload, samples: &[Sample]) -> String {
    let mut csv = "metric,cohort,household,device_kind,start_s,value,denominator,raw_ms,is_light\n".to_owned();
    for sample in samples {
        let _ = writeln!(
            csv,
            "{},{},{},{},{:.4},{:.4},{:.0},{},{}",
            format_name(&sample.metric),
            sample.cohort_index.map_or("", |index| &workload.cohorts[index].name),
            sample.household_index.map(|index| index.to_string()).unwrap_or_default(),
            format_name(&sample.device_kind),
            sample.start_s,
            sample.get_value(),
            sample.denominator,
            sample.raw_ms.map(|raw_ms| format!("{raw_ms:.3}")).unwrap_or_default(),
            sample.is_light,
        );
    }
    csv
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::workload::tests::STORM;

    #[test]
    fn a_run_passes_only_if_complete_within_limits_and_supported() {
        let workload = Workload::parse(STORM).unwrap();
        let complete = RunResult { verified_household_count: 4000, ..RunResult::default() };
        assert!(build_report(&workload, &complete).passed);
        for failed in [
            RunResult { verified_household_count: 3999, ..complete.clone() },
            RunResult { unsupported: vec!["feature".into()], ..complete.clone() },
            RunResult { errors: vec!["timeout".into()], ..complete.clone() },
            RunResult { pass: PassLimits { undecided_action_count: 1, ..PassLimits::default() }, ..complete.clone() },
        ] {
            assert!(!build_report(&workload, &failed).passed);
        }
    }
}

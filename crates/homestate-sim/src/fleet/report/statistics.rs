//! Statistics over samples, and the evaluation of criteria.

use serde::Serialize;

use crate::fleet::{
    measure::{AFTER_VERIFICATION_S, Sample},
    results::RunResult,
    usage::Source,
    workload::{Cohort, Criterion, Metric, Statistic, Workload},
};

/// JSON has no infinity, so an infinite `value` is written as `null`, like a missing one.
#[derive(Debug, Serialize)]
pub struct CriterionResult {
    #[serde(flatten)]
    pub criterion: Criterion,
    pub value: Option<f64>,
    pub met: bool,
    pub sample_count: usize,
    /// Why the criterion is not met although `value` is not out of bounds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub invalid_because: Option<&'static str>,
}

#[derive(Debug, Serialize)]
pub struct Distribution {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Debug, Serialize)]
pub struct MetricSummary {
    pub metric: Metric,
    pub sample_count: usize,
    pub incomplete_count: usize,
    pub total: f64,
    #[serde(flatten)]
    pub values: Distribution,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub raw_ms: Option<Distribution>,
}

/// The reconnects of one cohort.
#[derive(Debug, Serialize)]
pub struct Wave {
    pub cohort: String,
    pub reconnect_count: usize,
    /// The rates are those of the reconnects from the 10th to the 90th percentile of their starts, and of their ends.
    pub offered_per_s: f64,
    pub completed_per_s: f64,
    /// Of all servers between those two ends, whatever they worked on.
    pub server_cpu_ms_per_reconnect: f64,
    pub excess_ms: Distribution,
}

pub fn summarize_waves(workload: &Workload, RunResult { samples, usages, .. }: &RunResult) -> Vec<Wave> {
    let summarize = |(index, cohort): (usize, &Cohort)| {
        let is_selected =
            |sample: &&Sample| sample.metric == Metric::ReconnectExcessMs && sample.cohort_index == Some(index);
        let reconnects: Vec<&Sample> = samples.iter().filter(is_selected).collect();
        let find_interval = |get_time_s: fn(&Sample) -> f64| {
            let times = sort_values(reconnects.iter().map(|sample| get_time_s(sample)));
            Some([get_percentile(&times, 10.0)?, get_percentile(&times, 90.0)?])
        };
        let starts = find_interval(|sample| sample.start_s)?;
        let ends = find_interval(|sample| sample.start_s + sample.raw_ms.unwrap_or(0.0) / 1e3)?;
        let servers = usages.iter().filter(|usage| matches!(usage.source, Source::Server(_)));
        let is_recorded = ends[1] <= workload.run.measured_duration_s;
        let cpu_s = if is_recorded { servers.map(|server| server.compute_cpu_s(ends)).sum() } else { f64::NAN };
        let count = 0.8 * reconnects.len() as f64;
        Some(Wave {
            cohort: cohort.name.clone(),
            reconnect_count: reconnects.len(),
            offered_per_s: count / (starts[1] - starts[0]),
            completed_per_s: count / (ends[1] - ends[0]),
            server_cpu_ms_per_reconnect: cpu_s * 1e3 / count,
            excess_ms: compute_distribution(reconnects.iter().map(|sample| sample.get_value()))?,
        })
    };
    workload.cohorts.iter().enumerate().filter_map(summarize).collect()
}

pub fn sort_values(values: impl IntoIterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_unstable_by(f64::total_cmp);
    values
}

/// Uses the nearest-rank method.
pub fn get_percentile(sorted_values: &[f64], percent: f64) -> Option<f64> {
    let rank = (percent / 100.0 * sorted_values.len() as f64 - 1e-9).ceil() as usize;
    sorted_values.get(rank.saturating_sub(1)).copied()
}

fn compute_distribution(values: impl IntoIterator<Item = f64>) -> Option<Distribution> {
    let values = sort_values(values);
    let get = |percent| get_percentile(&values, percent);
    Some(Distribution { p50: get(50.0)?, p90: get(90.0)?, p99: get(99.0)?, max: get(100.0)? })
}

fn compute_statistic(samples: &[&Sample], statistic: Statistic) -> Option<f64> {
    let percent = match statistic {
        Statistic::Percentile(percent) => percent,
        Statistic::Min => 0.0,
        Statistic::Max => 100.0,
        Statistic::Total => {
            let denominator: f64 = samples.iter().map(|sample| sample.denominator).sum();
            return (denominator > 0.0)
                .then(|| samples.iter().map(|sample| sample.numerator).sum::<f64>() / denominator);
        }
    };
    get_percentile(&sort_values(samples.iter().map(|sample| sample.get_value())), percent)
}

pub fn summarize_metrics<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Vec<MetricSummary> {
    let mut sorted: Vec<&Sample> = samples.into_iter().collect();
    sorted.sort_by_key(|sample| sample.metric);
    let summarize = |samples: &[&Sample]| {
        Some(MetricSummary {
            metric: samples[0].metric,
            sample_count: samples.len(),
            incomplete_count: samples.iter().filter(|sample| sample.numerator.is_infinite()).count(),
            total: compute_statistic(samples, Statistic::Total)?,
            values: compute_distribution(samples.iter().map(|sample| sample.get_value()))?,
            raw_ms: compute_distribution(samples.iter().filter_map(|sample| sample.raw_ms)),
        })
    };
    sorted.chunk_by(|left, right| left.metric == right.metric).filter_map(summarize).collect()
}

/// A criterion with a cohort or device filter selects no sample of the servers' storage.
fn is_sample_selected(workload: &Workload, criterion: &Criterion, sample: &Sample) -> bool {
    let is_global = matches!(sample.metric, Metric::ServerCpuMsPerReconnect | Metric::ReplicaRepairS);
    let cohort = sample.cohort_index.map(|index| &workload.cohorts[index].name);
    let is_cohort_selected =
        criterion.cohorts.as_ref().is_none_or(|names| cohort.map_or(is_global, |name| names.contains(name)));
    let is_kind_selected = criterion.device_kinds.as_ref().is_none_or(|kinds| {
        sample.device_kind.map_or(sample.metric != Metric::StorageAmplification, |kind| kinds.contains(&kind))
    });
    let is_in_window = match criterion.window_s {
        Some([low, high]) => (low..=high).contains(&sample.start_s),
        None => sample.metric != Metric::StorageAmplification || sample.start_s == AFTER_VERIFICATION_S,
    };
    sample.metric == criterion.metric && is_cohort_selected && is_kind_selected && is_in_window
}

pub fn evaluate_criterion(
    workload: &Workload,
    criterion: &Criterion,
    samples: &[Sample],
    are_latencies_valid: bool,
) -> CriterionResult {
    let selected: Vec<&Sample> =
        samples.iter().filter(|sample| is_sample_selected(workload, criterion, sample)).collect();
    let value = compute_statistic(&selected, criterion.statistic);
    let is_within_bounds = value.is_some_and(|value| {
        criterion.min.is_none_or(|min| value >= min) && criterion.max.is_none_or(|max| value <= max)
    });
    let invalid_because = if value.is_none() {
        Some("no samples")
    } else {
        (criterion.metric.is_latency() && !are_latencies_valid).then_some("load generator lag")
    };
    let met = is_within_bounds && invalid_because.is_none();
    CriterionResult { criterion: criterion.clone(), value, met, sample_count: selected.len(), invalid_because }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::workload::tests::STORM;

    /// Evaluates storm.toml's p99 of the online cohort's gate latency in [5, 20], at most 10.
    fn evaluate_gate(samples: &[(usize, f64, f64)], are_latencies_valid: bool) -> (Option<f64>, bool) {
        let workload = Workload::parse(STORM).unwrap();
        let create_sample = |&(cohort_index, start_s, value): &(usize, f64, f64)| Sample {
            cohort_index: Some(cohort_index),
            ..Sample::new(Metric::GateExcessMs, start_s, value, 1.0)
        };
        let samples: Vec<Sample> = samples.iter().map(create_sample).collect();
        let result = evaluate_criterion(&workload, &workload.criteria[2], &samples, are_latencies_valid);
        (result.value, result.met)
    }

    #[test]
    fn filters_select_by_cohort_and_start_time() {
        assert_eq!(evaluate_gate(&[(2, 6.0, 3.0), (0, 6.0, 99.0), (2, 21.0, 99.0)], true), (Some(3.0), true));
    }

    #[test]
    fn missing_incomplete_and_lagged_samples_never_meet_a_criterion() {
        assert_eq!(evaluate_gate(&[], true), (None, false));
        assert_eq!(evaluate_gate(&[(2, 6.0, 1.0), (2, 6.0, f64::INFINITY)], true), (Some(f64::INFINITY), false));
        assert_eq!(evaluate_gate(&[(2, 6.0, 1.0)], false), (Some(1.0), false));
    }

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let values = sort_values((1..=200).map(f64::from));
        assert_eq!(
            [0.0, 50.0, 99.0, 100.0].map(|percent| get_percentile(&values, percent).unwrap()),
            [1.0, 100.0, 198.0, 200.0]
        );
    }
}

//! Collects the measurements of all runs, and prints them as a Markdown table.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::System;

/// One run's metric names and values.
pub type Measurements = Vec<(&'static str, f64)>;

/// Per metric and system: the value of each run.
#[derive(Default, Serialize)]
pub struct Report(BTreeMap<&'static str, BTreeMap<System, Vec<f64>>>);

impl Report {
    pub fn add_run(&mut self, system: System, measurements: Measurements) {
        for (metric, value) in measurements {
            self.0.entry(metric).or_default().entry(system).or_default().push(value);
        }
    }
}

/// Returns the nearest-rank percentile. `values` must not be empty.
pub fn compute_percentile(values: &[f64], percent: f64) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted[((percent / 100.0 * sorted.len() as f64).ceil() as usize).clamp(1, sorted.len()) - 1]
}

fn format_value(value: f64) -> String {
    format!("{value:.*}", if value < 100.0 { 2 } else { 0 })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "| Metric | System | Median | Runs | Ratio to homestate |\n|---|---|---|---|---|")?;
        for (metric, systems) in &self.0 {
            let reference = systems.get(&System::Homestate).map(|values| compute_percentile(values, 50.0));
            for (system, values) in systems {
                let median = compute_percentile(values, 50.0);
                let runs: Vec<_> = values.iter().copied().map(format_value).collect();
                let ratio = reference.map(|reference| format_value(median / reference)).unwrap_or_default();
                write!(
                    formatter,
                    "\n| `{metric}` | {system:?} | {} | {} | {ratio} |",
                    format_value(median),
                    runs.join(", ")
                )?;
            }
        }
        Ok(())
    }
}

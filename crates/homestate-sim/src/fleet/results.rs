//! The files in which workers and server hosts leave their measurements for the report.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    measure::{ReconnectTrace, Sample},
    usage::Usage,
    workload::{FaultKind, PassLimits},
};

const FORMAT_VERSION: u8 = 2;
const EXTENSION: &str = "result";
const MAX_MESSAGE_COUNT: usize = 50;
/// Of messages that differ only in their numbers, so that a frequent kind hides no rare one.
const MAX_SIMILAR_MESSAGE_COUNT: usize = 3;

/// The measurements of one process, or the sum of several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunResult {
    pub pass: PassLimits,
    pub samples: Vec<Sample>,
    pub traces: Vec<ReconnectTrace>,
    pub usages: Vec<Usage>,
    /// How late each scheduled operation of the measured phase began.
    pub lags_ms: Vec<f32>,
    /// Operations and decisions by kind.
    pub counts: BTreeMap<String, u64>,
    pub verified_household_count: usize,
    /// The devices that were offline at 0 s.
    pub offline_device_count: usize,
    /// From 0 s to the end of the drain.
    pub device_cpu_s: f64,
    /// The sum of the workers' peaks until the end of the drain.
    pub device_resident_bytes: u64,
    pub servers: Vec<ServerResult>,
    pub faults: Vec<FaultRecord>,
    /// The denominators of the servers' storage amplification, which only workers know.
    pub server_logical_bytes: Vec<ServerBytes>,
    pub server_stored_bytes: Vec<ServerBytes>,
    pub phase_durations_s: Vec<(String, f64)>,
    /// The checker's descriptions of what it counted in `pass`.
    pub findings: Vec<String>,
    /// Timeouts and failures. Any of them fails the run.
    pub errors: Vec<String>,
    pub unsupported: Vec<String>,
    /// The workload's resource limits that did not bind the servers.
    pub unenforced_fields: Vec<String>,
    /// Ways in which the machine differed from the workload's description.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerResult {
    pub index: usize,
    /// From 0 s until deferred work had stopped after the drain.
    pub cpu_s: f64,
    pub peak_resident_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultRecord {
    pub kind: FaultKind,
    pub start_s: f64,
    pub end_s: f64,
    pub servers: Vec<usize>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ServerBytes {
    pub server_index: usize,
    pub time_s: f64,
    pub byte_count: f64,
}

impl RunResult {
    pub fn add_count(&mut self, name: &str, count: u64) {
        match self.counts.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.counts.insert(name.to_owned(), count)),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.pass.promise_violation_count += other.pass.promise_violation_count;
        self.pass.unjustified_refusal_count += other.pass.unjustified_refusal_count;
        self.pass.undecided_action_count += other.pass.undecided_action_count;
        self.pass.divergent_replica_count += other.pass.divergent_replica_count;
        self.pass.unscheduled_exit_count += other.pass.unscheduled_exit_count;
        // A sum of peaks is an upper bound on the peak of the sum.
        self.pass.peak_storage_gb += other.pass.peak_storage_gb;
        self.samples.extend(other.samples);
        self.traces.extend(other.traces);
        self.usages.extend(other.usages);
        self.lags_ms.extend(other.lags_ms);
        other.counts.iter().for_each(|(name, &count)| self.add_count(name, count));
        self.verified_household_count += other.verified_household_count;
        self.offline_device_count += other.offline_device_count;
        self.device_cpu_s += other.device_cpu_s;
        self.device_resident_bytes += other.device_resident_bytes;
        self.servers.extend(other.servers);
        self.faults.extend(other.faults);
        self.server_logical_bytes.extend(other.server_logical_bytes);
        self.server_stored_bytes.extend(other.server_stored_bytes);
        self.phase_durations_s.extend(other.phase_durations_s);
        merge_messages(&mut self.findings, other.findings);
        merge_messages(&mut self.errors, other.errors);
        merge_messages(&mut self.unsupported, other.unsupported);
        merge_messages(&mut self.unenforced_fields, other.unenforced_fields);
        merge_messages(&mut self.notes, other.notes);
    }

    pub fn save(&self, output_directory: &Path, name: &str) -> Result<()> {
        let path = output_directory.join(name).with_extension(EXTENSION);
        fs::write(&path, postcard::to_extend(self, vec![FORMAT_VERSION])?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Merges every result file of `output_directory`.
    pub fn load_all(output_directory: &Path) -> Result<Self> {
        let entries =
            fs::read_dir(output_directory).with_context(|| format!("cannot read {}", output_directory.display()))?;
        let mut paths: Vec<_> =
            entries.flatten().map(|entry| entry.path()).filter(|path| is_result_file(path)).collect();
        paths.sort();
        let mut merged = Self::default();
        for path in paths {
            let bytes = fs::read(&path)?;
            ensure!(
                bytes.first() == Some(&FORMAT_VERSION),
                "{} does not have format version {FORMAT_VERSION}",
                path.display()
            );
            merged.merge(postcard::from_bytes(&bytes[1..]).with_context(|| format!("{} is invalid", path.display()))?);
        }
        Ok(merged)
    }
}

pub fn is_result_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}

fn merge_messages(messages: &mut Vec<String>, others: Vec<String>) {
    let list_words = |message: &str| {
        let words = message.split(' ').filter(|word| !word.contains(|character: char| character.is_ascii_digit()));
        String::from_iter(words)
    };
    for message in others {
        let words = list_words(&message);
        if messages.len() < MAX_MESSAGE_COUNT
            && !messages.contains(&message)
            && messages.iter().filter(|known| list_words(known) == words).count() < MAX_SIMILAR_MESSAGE_COUNT
        {
            messages.push(message);
        }
    }
}

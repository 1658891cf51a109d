//! The TOML workload format. Unknown fields are errors; `validate` checks ranges and references.

mod criterion;
mod script;
mod topology;
mod validate;

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result};
pub use criterion::{Criterion, Metric, Statistic};
use homestate_server::config::AdmissionConfig;
pub use script::*;
use serde::{Deserialize, Serialize};

/// Probabilities by class name.
pub type Mix = BTreeMap<String, f64>;

/// The length of every generated key.
pub const KEY_BYTES: usize = 32;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    #[serde(default)]
    pub description: String,
    pub seed: u64,
    pub totals: Option<Totals>,
    pub run: Run,
    pub servers: Servers,
    pub multi_machine: Option<MultiMachine>,
    pub links: Option<Links>,
    pub load_balancer: Option<LoadBalancer>,
    pub light_devices: Option<LightDevices>,
    #[serde(default)]
    pub clocks: Clocks,
    pub budget: Option<Budget>,
    #[serde(default)]
    pub conflicts: Conflicts,
    pub item_classes: Vec<ItemClass>,
    #[serde(default)]
    pub action_classes: Vec<ActionClass>,
    pub cohorts: Vec<Cohort>,
    #[serde(default)]
    pub offline: Vec<Offline>,
    #[serde(default)]
    pub events: Vec<Event>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    pub pass: PassLimits,
    #[serde(default)]
    pub criteria: Vec<Criterion>,
}

/// Values that the workload's author derived from the other fields. They do not affect a run.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Totals {
    pub household_count: f64,
    pub device_count: f64,
    pub history_write_count: f64,
    pub uncompacted_gb: f64,
    pub wall_time_limit_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    #[serde(default)]
    pub history_days: f64,
    #[serde(default)]
    pub history_sync_interval_hours: f64,
    #[serde(default)]
    pub cold_start: bool,
    /// The servers finish their deferred work after each interval of the history, as they would in real time.
    #[serde(default)]
    pub settles_history: bool,
    pub setup_timeout_s: f64,
    pub measured_duration_s: f64,
    pub drain_timeout_s: f64,
    pub verify_timeout_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Servers {
    pub count: usize,
    pub cores_each: usize,
    pub memory_gib_each: f64,
    pub replication_factor: usize,
    #[serde(default)]
    pub round_trip_ms: f64,
    /// Each is `ZONE` or `REGION/ZONE`. The servers take them in turn. The default is three zones.
    #[serde(default)]
    pub zones: Vec<String>,
    #[serde(default)]
    pub round_trips: Vec<topology::RoundTrip>,
    /// The servers of each machine run on the same this many cores, each with `cores_each` threads.
    pub shared_core_count: Option<usize>,
    /// The `admission` table of each server's configuration.
    #[serde(default)]
    pub admission: AdmissionConfig,
}

/// Most households get devices that have a model instead of a store.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LightDevices {
    /// The share of each cohort's households that keep production devices, rounded up.
    pub production_share: f64,
    /// The share of light devices that are in the foreground, and so get heartbeats.
    #[serde(default)]
    pub foreground_share: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MultiMachine {
    pub scale_factor: f64,
    #[serde(default)]
    pub minimum_preload_mb: f64,
    pub server_count: usize,
    pub cores_each: usize,
    pub memory_gib_each: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceKind {
    Hub,
    Laptop,
    Phone,
    Watch,
}

/// A link that is not listed is not emulated.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Links {
    pub hub: Option<LinkProfile>,
    pub laptop: Option<LinkProfile>,
    pub phone: Option<LinkProfile>,
    pub watch: Option<LinkProfile>,
    pub peer: Option<LinkProfile>,
}

/// Devices reach the servers only through one public address, which picks a server at random.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadBalancer {
    /// Each server also has a public name of its own.
    pub routes_by_name: bool,
    /// Further public addresses, which never answer.
    pub unresponsive_address_count: u8,
    /// From then on the initial address never answers. A server that restarts in the measured phase publishes the new one.
    pub moved_at_s: Option<f64>,
}

/// The default has no delay, no loss and, since a rate of 0 means no limit, no transfer time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkProfile {
    pub round_trip_ms: f64,
    pub download_mbit_s: f64,
    pub upload_mbit_s: f64,
    pub loss_share: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clocks {
    pub device_offset_sigma_s: f64,
    pub device_drift_ppm: f64,
    pub outlier_share: f64,
    pub outlier_offset_s: [f64; 2],
    pub server_offset_ms: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    pub budget_count: usize,
    pub weekly_cents: u64,
    #[serde(default)]
    pub escrow_share: f64,
    #[serde(default)]
    pub rollover_at_s: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Conflicts {
    pub resolve_share: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogNormal {
    pub median: f64,
    #[serde(default)]
    pub sigma: f64,
    pub max: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ItemClass {
    pub name: String,
    pub value_bytes: LogNormal,
    pub compression_ratio: f64,
    #[serde(default)]
    pub key_zipf_exponent: f64,
    #[serde(default)]
    pub insert_share: f64,
    #[serde(default)]
    pub delete_share: f64,
    pub rewritten_byte_share: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Authority {
    Fresh,
    Escrow,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ActionClass {
    pub name: String,
    pub authority: Authority,
    #[serde(default)]
    pub read_count: LogNormal,
    #[serde(default)]
    pub read_mix: Mix,
    #[serde(default)]
    pub planning_ms: [f64; 2],
    pub amount_cents: Option<LogNormal>,
    #[serde(default)]
    pub absent_read_share: f64,
    #[serde(default)]
    pub prefix_read_share: f64,
    #[serde(default)]
    pub writes_read_item: bool,
    #[serde(default)]
    pub retry_limit: u32,
    #[serde(default)]
    pub duplicate_share: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cohort {
    pub name: String,
    pub household_count: usize,
    pub devices: BTreeMap<DeviceKind, usize>,
    pub item_counts: BTreeMap<String, usize>,
    /// Derived from `item_counts` by the workload's author; it does not affect a run.
    pub preload_mb: f64,
    pub rate_sigma: f64,
    pub device_weights: BTreeMap<DeviceKind, f64>,
    pub write_mix: Mix,
    pub history_writes_per_day: f64,
    pub writes_per_minute: f64,
    pub action_mix: Mix,
    pub history_actions_per_day: f64,
    pub actions_per_minute: f64,
    /// The kinds of device that are leaves, each with the item classes that it subscribes to.
    pub leaves: BTreeMap<DeviceKind, Vec<String>>,
    pub private_scope_count: usize,
    /// Preloaded into each private scope.
    pub private_item_count: u32,
}

impl Cohort {
    /// Returns how much of the household's work one device of `kind` originates.
    pub fn get_weight(&self, kind: DeviceKind) -> f64 {
        self.device_weights.get(&kind).copied().unwrap_or(f64::from(self.device_weights.is_empty()))
    }
}

/// The maximum of each field in a workload, and its measured value in a report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PassLimits {
    pub promise_violation_count: u64,
    pub unjustified_refusal_count: u64,
    pub undecided_action_count: u64,
    pub divergent_replica_count: u64,
    pub unscheduled_exit_count: u64,
    pub peak_storage_gb: f64,
}

/// Returns whether an optional filter selects `value`. An omitted filter selects everything.
pub fn is_selected<T: PartialEq>(filter: &Option<Vec<T>>, value: &T) -> bool {
    filter.as_ref().is_none_or(|values| values.contains(value))
}

/// Returns the name that a workload file uses for a unit variant such as a metric or a fault kind.
pub fn format_name(variant: &impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|name| name.as_str().map(str::to_owned)).unwrap_or_default()
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid workload {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        validate::validate_workload(&workload)?;
        Ok(workload)
    }

    /// Multiplies every household count by `factor`. A cohort that has households keeps at least one.
    pub fn scale_households(&mut self, factor: f64) {
        for cohort in self.cohorts.iter_mut().filter(|cohort| cohort.household_count > 0) {
            cohort.household_count = ((cohort.household_count as f64 * factor).round() as usize).max(1);
        }
    }

    /// Replaces the single-machine sizes by those of the `multi_machine` table.
    pub fn apply_multi_machine(&mut self) -> Result<()> {
        let sizes = self.multi_machine.clone().context("the workload has no multi_machine table")?;
        self.scale_households(sizes.scale_factor);
        self.servers.count = sizes.server_count;
        self.servers.shared_core_count = None;
        self.servers.cores_each = sizes.cores_each;
        self.servers.memory_gib_each = sizes.memory_gib_each;
        self.pass.peak_storage_gb = f64::INFINITY;
        let item_bytes = |name: &str| {
            let class = self.item_classes.iter().find(|class| class.name == name);
            class.map(|class| KEY_BYTES as f64 + class.value_bytes.estimate_mean())
        };
        for cohort in &mut self.cohorts {
            let class_bytes =
                cohort.item_counts.iter().filter_map(|(name, &count)| Some(item_bytes(name)? * count as f64));
            let missing_bytes = sizes.minimum_preload_mb * 1e6 - class_bytes.sum::<f64>();
            if missing_bytes > 0.0 {
                let memory_bytes = item_bytes("memory").context("minimum_preload_mb needs a `memory` item class")?;
                *cohort.item_counts.entry("memory".into()).or_default() +=
                    (missing_bytes / memory_bytes).ceil() as usize;
            }
        }
        Ok(())
    }

    pub fn count_households(&self) -> usize {
        self.cohorts.iter().map(|cohort| cohort.household_count).sum()
    }

    pub fn count_devices(&self) -> usize {
        self.cohorts.iter().map(|cohort| cohort.household_count * cohort.devices.values().sum::<usize>()).sum()
    }

    /// Estimates the storage of all devices from the preload and a fixed size for each store.
    pub fn estimate_device_bytes(&self) -> f64 {
        let estimate_cohort = |cohort: &Cohort| {
            let store_bytes = 500e3 + 600.0 * cohort.item_counts.values().sum::<usize>() as f64;
            store_bytes * (cohort.household_count * cohort.devices.values().sum::<usize>()) as f64
        };
        let production_share = self.light_devices.as_ref().map_or(1.0, |light| light.production_share);
        self.cohorts.iter().map(estimate_cohort).sum::<f64>() * production_share
    }

    pub fn measures_escrow(&self) -> bool {
        self.criteria
            .iter()
            .any(|criterion| matches!(criterion.metric, Metric::EscrowCoverage | Metric::EscrowUpdateExcessMs))
    }

    pub fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind)
    }

    /// The drain ends every fault.
    pub fn get_fault_end_s(&self, fault: &Fault) -> f64 {
        (fault.at_s + fault.duration_s).min(self.run.measured_duration_s)
    }

    /// Returns the intervals in which a fault stops every server.
    pub fn list_cloud_outages(&self) -> Vec<[f64; 2]> {
        let stops_all = |fault: &&Fault| match &fault.servers {
            _ if !fault.kind.stops_process() || fault.at_s >= self.run.measured_duration_s => false,
            Some(ServerSelection::Indexes(indexes)) => (0..self.servers.count).all(|index| indexes.contains(&index)),
            Some(ServerSelection::Group(group)) => *group == ServerGroup::All,
            None => true,
        };
        self.faults.iter().filter(stops_all).map(|fault| [fault.at_s, self.get_fault_end_s(fault)]).collect()
    }

    pub fn find_item_class(&self, name: &str) -> Option<usize> {
        self.item_classes.iter().position(|class| class.name == name)
    }

    pub fn get_cloud_link(&self, kind: DeviceKind) -> LinkProfile {
        let select = |links: &Links| match kind {
            DeviceKind::Hub => links.hub,
            DeviceKind::Laptop => links.laptop,
            DeviceKind::Phone => links.phone,
            DeviceKind::Watch => links.watch,
        };
        self.links.as_ref().and_then(select).unwrap_or_default()
    }

    pub fn get_peer_link(&self) -> LinkProfile {
        self.links.as_ref().and_then(|links| links.peer).unwrap_or_default()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub const STORM: &str = include_str!("../../../../../workloads/storm.toml");

    #[test]
    fn parses_every_workload_of_the_repository() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let paths: Vec<_> = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
        assert!(paths.len() >= 4);
        for path in paths {
            assert!(Workload::load(&path).unwrap().count_devices() > 0);
        }
    }

    #[test]
    fn rejects_invalid_fields_by_name() {
        for (original, replacement, expected) in [
            ("cold_start", "warm_start", "warm_start"),
            ("resolve_share = 0.5", "resolve_share = 1.5", "resolve_share"),
            ("cohorts = [\"online\"]", "cohorts = [\"missing\"]", "missing"),
            ("rule = 0.015", "rules = 0.015", "rules"),
            ("\"p99\"", "\"median\"", "median"),
            ("[20, 80]", "[80, 20]", "reconnect_window_s"),
        ] {
            let error = format!("{:#}", Workload::parse(&STORM.replace(original, replacement)).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn multi_machine_scales_households_and_adds_memory_items() {
        let table = "[multi_machine]\nscale_factor = 2\nminimum_preload_mb = 1\nserver_count = 9\ncores_each = 4\nmemory_gib_each = 8";
        let mut workload = Workload::parse(&format!("{STORM}\n{table}")).unwrap();
        workload.apply_multi_machine().unwrap();
        assert_eq!((workload.count_households(), workload.servers.count), (8000, 9));
        assert!((2400..2800).contains(&workload.cohorts[0].item_counts["memory"]));
    }
}

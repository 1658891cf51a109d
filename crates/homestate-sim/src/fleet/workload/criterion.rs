//! Performance targets: a bound on one statistic of one metric.

use serde::{Deserialize, Serialize};

use super::DeviceKind;

/// `docs/fleet-runner.md` defines the variants that have no comment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    ReconnectExcessMs,
    HeldDecisionExcessMs,
    /// `reconnect_excess_ms` for an added device, from the end of its enrollment.
    BootstrapExcessMs,
    GateExcessMs,
    PropagationExcessMs,
    EscrowUpdateExcessMs,
    /// The online devices' shares, divided by the smaller of their unspent targets and the escrow that is neither spent
    /// nor reserved for unreachable devices.
    EscrowCoverage,
    UploadAmplification,
    DownloadAmplification,
    /// Allocated bytes divided by current keys and values, unsent writes, held actions and 1 MB per household.
    StorageAmplification,
    /// From the start of an empty server until the cluster is healthy.
    ReplicaRepairS,
    /// From the restart of all servers until each online device has caught up.
    ServiceRecoveryS,
    /// The share of first reconnects that are unfinished when the measured phase ends.
    ReconnectIncompleteShare,
    /// Bytes in both directions for a reconnect with no required bytes.
    EmptySessionBytes,
    ServerCpuMsPerReconnect,
}

impl Metric {
    pub fn is_latency(self) -> bool {
        self <= Self::EscrowUpdateExcessMs
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Statistic {
    /// In [0, 100].
    Percentile(f64),
    Min,
    Max,
    /// The sum of the numerators divided by the sum of the denominators.
    Total,
}

impl TryFrom<String> for Statistic {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        match (name.as_str(), name.strip_prefix('p').and_then(|digits| digits.parse().ok())) {
            ("min", _) => Ok(Self::Min),
            ("max", _) => Ok(Self::Max),
            ("total", _) => Ok(Self::Total),
            ("p999", _) => Ok(Self::Percentile(99.9)),
            (_, Some(percent)) if (0.0..=100.0).contains(&percent) => Ok(Self::Percentile(percent)),
            _ => Err(format!("unknown statistic `{name}`: expected a percentile such as p99, min, max or total")),
        }
    }
}

impl From<Statistic> for String {
    fn from(statistic: Statistic) -> Self {
        match statistic {
            Statistic::Percentile(percent) => format!("p{percent}"),
            Statistic::Min => "min".into(),
            Statistic::Max => "max".into(),
            Statistic::Total => "total".into(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Criterion {
    pub metric: Metric,
    pub statistic: Statistic,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cohorts: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device_kinds: Option<Vec<DeviceKind>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub window_s: Option<[f64; 2]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<f64>,
}

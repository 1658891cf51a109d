//! Performance targets: a bound on one statistic of one metric.

use serde::{Deserialize, Serialize};

use super::DeviceKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    ReconnectExcessMs,
    HeldDecisionExcessMs,
    BootstrapExcessMs,
    GateExcessMs,
    PropagationExcessMs,
    EscrowUpdateExcessMs,
    EscrowCoverage,
    UploadAmplification,
    DownloadAmplification,
    StorageAmplification,
    ReplicaRepairS,
    ServiceRecoveryS,
    ReconnectIncompleteShare,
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

//! The tables that script what happens during a run: outages, events and faults.

use serde::{Deserialize, Serialize};

use super::DeviceKind;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    #[default]
    Uniform,
    Exponential,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerSync {
    #[default]
    None,
    Hub,
    Phone,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offline {
    pub cohorts: Option<Vec<String>>,
    pub device_kinds: Option<Vec<DeviceKind>>,
    #[serde(default = "get_full_share")]
    pub household_share: f64,
    #[serde(default)]
    pub offline_days: [f64; 2],
    /// Empty if the link returns in the drain.
    #[serde(default)]
    pub reconnect_window_s: Vec<f64>,
    #[serde(default)]
    pub arrival: Arrival,
    pub household_spread_s: Option<f64>,
    #[serde(default)]
    pub peer_sync: PeerSync,
    pub cycle: Option<Cycle>,
    #[serde(default)]
    pub silent_disconnect_share: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cycle {
    pub online_s: Uniform,
    pub offline_s: Uniform,
}

/// A constant or a uniform range.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(untagged)]
pub enum Uniform {
    Constant(f64),
    Range([f64; 2]),
}

impl Uniform {
    pub fn get_range(self) -> [f64; 2] {
        match self {
            Self::Constant(value) => [value, value],
            Self::Range(range) => range,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    AddDevice,
    ReplaceDevice,
    BulkWrite,
    BulkDelete,
    ResplitEscrow,
    RevokeEscrow,
    StepClock,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub kind: EventKind,
    pub at_s: Option<f64>,
    pub at_day: Option<f64>,
    #[serde(default)]
    pub duration_s: f64,
    #[serde(default)]
    pub repeat_days: f64,
    pub cohorts: Option<Vec<String>>,
    #[serde(default = "get_full_share")]
    pub household_share: f64,
    pub device_kinds: Option<Vec<DeviceKind>>,
    #[serde(default)]
    pub item_count: usize,
    pub item_class: Option<String>,
    pub offset_s: Option<Uniform>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    KillServer,
    PowerLossServer,
    ReplaceServer,
    PauseServer,
    PartitionServers,
    /// Adds `delay_ms` to the server's `links`.
    SlowServer,
    /// Loses `loss_share` of the packets on its `links`.
    LossyServer,
    /// Drops one `direction` of its `links`.
    CutServer,
    SlowDisk,
    DropReplies,
    PowerLossDevice,
}

impl FaultKind {
    pub fn impairs_network(self) -> bool {
        matches!(self, Self::SlowServer | Self::LossyServer | Self::CutServer)
    }
}

/// What a `cut_server` fault drops, as seen from the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CutDirection {
    Inbound,
    Outbound,
}

/// The links of a server that a network fault affects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultLinks {
    #[default]
    All,
    Devices,
    Servers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerGroup {
    All,
    Busiest,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "a list of server indexes, \"all\" or \"busiest\"")]
pub enum ServerSelection {
    Group(ServerGroup),
    Indexes(Vec<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceFilter {
    Offline,
    Synchronizing,
    Bootstrapping,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub at_s: f64,
    #[serde(default)]
    pub duration_s: f64,
    pub servers: Option<ServerSelection>,
    #[serde(default)]
    pub sync_delay_ms: f64,
    #[serde(default)]
    pub reply_share: f64,
    #[serde(default)]
    pub device_share: f64,
    pub device_filter: Option<DeviceFilter>,
    #[serde(default)]
    pub delay_ms: f64,
    #[serde(default)]
    pub loss_share: f64,
    pub direction: Option<CutDirection>,
    #[serde(default)]
    pub links: FaultLinks,
}

fn get_full_share() -> f64 {
    1.0
}

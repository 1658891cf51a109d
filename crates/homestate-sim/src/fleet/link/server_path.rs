//! The faults of the network between one server and the devices.

use std::time::{Duration, Instant};

use rand::Rng as _;

use super::{Direction, PACKET_BYTES};
use crate::fleet::{
    household::Context,
    random::Rng,
    schedule::Timeline,
    workload::{CutDirection, Fault, FaultKind, FaultLinks, ServerSelection, Workload},
};

/// What a lost packet costs: the least retransmission timeout of Linux, as between servers.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);

/// The default has no fault.
#[derive(Default)]
pub struct ServerPath {
    /// Each with its start and end.
    faults: Vec<(Fault, [Instant; 2])>,
}

impl ServerPath {
    /// There is no fault during setup.
    pub fn for_address(context: &Context, address: &str) -> Self {
        let index = context.server_addresses.iter().position(|known| known == address);
        let path =
            context.timeline.get().zip(index).map(|(timeline, index)| Self::new(&context.workload, timeline, index));
        path.unwrap_or_default()
    }

    pub fn new(workload: &Workload, timeline: &Timeline, server_index: usize) -> Self {
        let is_selected = |fault: &&Fault| {
            let is_excluded =
                matches!(&fault.servers, Some(ServerSelection::Indexes(indexes)) if !indexes.contains(&server_index));
            fault.kind.impairs_network() && fault.links != FaultLinks::Servers && !is_excluded
        };
        let add_times = |fault: &Fault| {
            (fault.clone(), [fault.at_s, workload.get_fault_end_s(fault)].map(|time_s| timeline.get_instant(time_s)))
        };
        Self { faults: workload.faults.iter().filter(is_selected).map(add_times).collect() }
    }

    /// Returns when `byte_count` bytes arrive that a working path would deliver at `arrival`.
    pub fn delay_arrival(&self, direction: Direction, byte_count: usize, arrival: Instant, rng: &mut Rng) -> Instant {
        let is_outbound = direction == Direction::Download;
        self.faults.iter().fold(arrival, |arrival, (fault, [start, end])| match fault.kind {
            _ if !(*start..*end).contains(&arrival) => arrival,
            FaultKind::SlowServer if is_outbound => arrival + Duration::from_secs_f64(fault.delay_ms / 1e3),
            FaultKind::LossyServer
                if is_outbound && (0..byte_count.div_ceil(PACKET_BYTES)).any(|_| rng.random_bool(fault.loss_share)) =>
            {
                arrival + RETRANSMISSION_DELAY
            }
            // The sender retransmits until the cut ends.
            FaultKind::CutServer if is_outbound == (fault.direction == Some(CutDirection::Outbound)) => *end,
            _ => arrival,
        })
    }
}

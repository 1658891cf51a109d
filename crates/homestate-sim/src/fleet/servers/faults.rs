//! The scripted faults of servers. A server's state follows from the set of its active faults, so
//! faults may overlap.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use homestate_powerloss::{DiscardSummary, TrackedDirectory};
use homestate_server::config::NodeAddresses;
use homestate_server::test_controls::TestControls;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{POLL_INTERVAL, Server, Servers};
use crate::fleet::{
    link::dialer::{INITIAL_HOST, MOVED_HOST},
    measure::Sample,
    results::FaultRecord,
    schedule::Timeline,
    workload::{CutDirection, Fault, FaultKind, FaultLinks, Metric, ServerGroup, ServerSelection, Workload},
};

/// The busiest server is chosen this long before its fault. A paused one does not answer in time.
const SELECTION_LEAD_S: f64 = 0.2;

/// Records a server's unsynced writes, if the workload cuts the power of servers.
#[derive(Default)]
pub struct PowerState(Mutex<Option<TrackedDirectory>>);

impl PowerState {
    pub fn track_writes(&self, workload: &Workload, data_directory: &Path) -> Result<()> {
        if workload.has_fault(FaultKind::PowerLossServer) {
            let mut tracked = self.0.lock();
            tracked.take();
            *tracked = Some(TrackedDirectory::start(data_directory)?);
        }
        Ok(())
    }

    fn discard_unsynced_writes(&self) -> Result<DiscardSummary> {
        Ok(self.0.lock().as_ref().context("the server's writes are not tracked")?.discard_unsynced_writes()?)
    }
}

impl FaultKind {
    pub fn stops_process(self) -> bool {
        matches!(self, Self::KillServer | Self::PowerLossServer | Self::ReplaceServer)
    }
}

impl Servers<'_> {
    pub(super) async fn run_faults(&self, timeline: Timeline) -> Result<()> {
        if self.workload.load_balancer.as_ref().is_some_and(|balancer| balancer.moved_at_s.is_some()) {
            for path in self.cluster.get_nodes().iter().map(|node| self.cluster.get_config_path(node.id)) {
                fs::write(&path, fs::read_to_string(&path)?.replace(INITIAL_HOST, MOVED_HOST))?;
            }
        }
        let faults = self
            .workload
            .faults
            .iter()
            .enumerate()
            .filter(|(_, fault)| fault.at_s < self.workload.run.measured_duration_s);
        try_join_all(faults.map(|(index, fault)| self.run_fault(index, fault, timeline))).await.map(drop)
    }

    async fn run_fault(&self, fault_index: usize, fault: &Fault, timeline: Timeline) -> Result<()> {
        let end_s = self.workload.get_fault_end_s(fault);
        timeline.sleep_until(fault.at_s - SELECTION_LEAD_S).await;
        let indexes = self.select_servers(fault).await;
        let targets = || self.servers.iter().filter(|server| indexes.contains(&server.index));
        if fault.kind.stops_process() {
            // A process counts only its own decisions.
            for (server, count) in
                targets().zip(join_all(targets().map(|server| self.count_gate_decisions(server.index))).await)
            {
                count.into_iter().for_each(|count| *server.earlier_decision_count.lock() = count);
            }
        }
        if targets().next().is_some() || fault.kind == FaultKind::PowerLossDevice {
            self.result.lock().faults.push(FaultRecord {
                kind: fault.kind,
                start_s: fault.at_s,
                end_s,
                servers: indexes.clone(),
            });
        }
        timeline.sleep_until(fault.at_s).await;
        try_join_all(targets().map(|server| self.begin_fault(server, fault_index))).await?;
        timeline.sleep_until(end_s).await;
        try_join_all(targets().map(|server| self.end_fault(server, fault_index))).await?;
        if fault.kind == FaultKind::ReplaceServer {
            join_all(targets().map(|server| self.measure_repair(server, timeline))).await;
        }
        Ok(())
    }

    async fn select_servers(&self, fault: &Fault) -> Vec<usize> {
        let nodes = self.cluster.get_nodes();
        match &fault.servers {
            _ if fault.kind == FaultKind::PowerLossDevice => Vec::new(),
            Some(ServerSelection::Indexes(indexes)) => indexes.clone(),
            Some(ServerSelection::Group(ServerGroup::All)) | None => (0..nodes.len()).collect(),
            Some(ServerSelection::Group(ServerGroup::Busiest)) => {
                let counts = join_all((0..nodes.len()).map(|index| self.count_gate_decisions(index))).await;
                (0..nodes.len()).rev().max_by_key(|&index| counts[index]).into_iter().collect()
            }
        }
    }

    /// Returns `None` for a server that does not answer.
    async fn count_gate_decisions(&self, index: usize) -> Option<u64> {
        let request = self.admin.get_node_status(self.cluster.get_nodes()[index].id);
        let status = timeout(Duration::from_secs_f64(SELECTION_LEAD_S), request).await.ok()?.ok()?;
        let local_server = self.servers.iter().find(|server| server.index == index);
        Some(status.gate_decision_count + local_server.map_or(0, |server| *server.earlier_decision_count.lock()))
    }

    async fn begin_fault(&self, server: &Server, fault_index: usize) -> Result<()> {
        let kind = self.workload.faults[fault_index].kind;
        server.active_faults.lock().push(fault_index);
        if kind.stops_process() {
            server.process.stop(libc::SIGKILL).await?;
        }
        match kind {
            FaultKind::KillServer | FaultKind::PowerLossDevice => Ok(()),
            FaultKind::PowerLossServer => {
                let summary = server.power.discard_unsynced_writes()?;
                let mut result = self.result.lock();
                result.add_count("power_loss.server_intercepted_calls", summary.intercepted_count);
                result.add_count("power_loss.server_discarded_bytes", summary.discarded_bytes);
                Ok(())
            }
            FaultKind::ReplaceServer => {
                fs::remove_dir_all(&server.data_directory)?;
                fs::create_dir(&server.data_directory)?;
                server.power.track_writes(self.workload, &server.data_directory)
            }
            FaultKind::PauseServer => server.process.send_signal(libc::SIGSTOP),
            FaultKind::PartitionServers
            | FaultKind::SlowServer
            | FaultKind::LossyServer
            | FaultKind::CutServer
            | FaultKind::SlowDisk
            | FaultKind::DropReplies => self.send_controls(server).await,
        }
    }

    async fn end_fault(&self, server: &Server, fault_index: usize) -> Result<()> {
        server.active_faults.lock().retain(|&index| index != fault_index);
        let active_kinds: Vec<FaultKind> = self.list_active_faults(server).iter().map(|fault| fault.kind).collect();
        if active_kinds.iter().any(|kind| kind.stops_process()) {
            return Ok(());
        }
        self.start_server(server)?;
        server.process.send_signal(if active_kinds.contains(&FaultKind::PauseServer) {
            libc::SIGSTOP
        } else {
            libc::SIGCONT
        })?;
        if self.workload.faults[fault_index].kind.stops_process() { Ok(()) } else { self.send_controls(server).await }
    }

    fn list_active_faults(&self, server: &Server) -> Vec<&Fault> {
        server.active_faults.lock().iter().map(|&index| &self.workload.faults[index]).collect()
    }

    pub(super) fn build_controls(&self, server: &Server) -> TestControls {
        let delay_link = |(index, node): (usize, &NodeAddresses)| {
            (node.id, (self.workload.servers.get_round_trip_ms(server.index, index) * 1e3 / 2.0) as u64)
        };
        let mut controls = TestControls {
            clock_offset_ms: (*self.clock_offset_s.lock() * 1e3 + server.clock_skew_ms) as i64,
            confirms_clock: true,
            link_delays_us: self.cluster.get_nodes().iter().enumerate().map(delay_link).collect(),
            ..TestControls::default()
        };
        for fault in self.list_active_faults(server) {
            match fault.kind {
                kind if kind.impairs_network() && fault.links == FaultLinks::Devices => {}
                FaultKind::SlowServer => controls.peer_delay_us += (fault.delay_ms * 1e3) as u64,
                FaultKind::LossyServer => controls.peer_loss_share = controls.peer_loss_share.max(fault.loss_share),
                FaultKind::CutServer if fault.direction == Some(CutDirection::Outbound) => controls.drops_sent = true,
                FaultKind::CutServer => controls.drops_received = true,
                FaultKind::SlowDisk => controls.sync_delay_ms += fault.sync_delay_ms.ceil() as u64,
                FaultKind::DropReplies => controls.drop_reply_share = controls.drop_reply_share.max(fault.reply_share),
                FaultKind::PartitionServers => {
                    // The servers of one list still reach each other.
                    let is_on_same_side = |index| {
                        index == server.index
                            || matches!(&fault.servers, Some(ServerSelection::Indexes(side)) if side.contains(&index))
                    };
                    let nodes = self.cluster.get_nodes().iter().enumerate();
                    controls
                        .blocked_peers
                        .extend(nodes.filter(|&(index, _)| !is_on_same_side(index)).map(|(_, node)| node.id));
                }
                _ => {}
            }
        }
        controls
    }

    /// Retries while the server starts. A stopped or paused one gets its controls when its fault ends.
    pub(super) async fn send_controls(&self, server: &Server) -> Result<()> {
        let deadline = tokio::time::Instant::now() + super::HEALTH_TIMEOUT;
        while !self
            .list_active_faults(server)
            .iter()
            .any(|fault| fault.kind.stops_process() || fault.kind == FaultKind::PauseServer)
        {
            match self.admin.set_test_controls(server.id, &self.build_controls(server)).await {
                Err(_) if tokio::time::Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return Ok(result?),
            }
        }
        Ok(())
    }

    /// Measures from now until the empty server is a caught-up voter of each of its shards.
    async fn measure_repair(&self, server: &Server, timeline: Timeline) {
        let start_s = timeline.get_time_s();
        let poll = async {
            loop {
                sleep(4 * POLL_INTERVAL).await;
                let Ok(node) = self.admin.get_node_status(server.id).await else { continue };
                let has_recovered = !node.replicas.is_empty()
                    && node.replicas.iter().all(|replica| replica.voters.contains(&server.id));
                if has_recovered && self.admin.get_cluster_status().await.is_ok_and(|status| status.healthy) {
                    return timeline.get_time_s() - start_s;
                }
            }
        };
        let run = &self.workload.run;
        let repair_s = tokio::select! {
            repair_s = poll => repair_s,
            () = timeline.sleep_until(run.measured_duration_s + run.drain_timeout_s) => f64::INFINITY,
        };
        self.result.lock().samples.push(Sample::new(Metric::ReplicaRepairS, start_s, repair_s, 1.0));
    }
}

//! Finds a leader that takes part in consensus, and to whose device port this node cannot connect.
//!
//! A probe is a TCP connection alone, which the kernel accepts however busy the node is.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use homestate_consensus::Consensus;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::CONNECT_TIMEOUT;
use crate::{Node, NodeId};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive failures after which the port is reported as closed.
const MIN_FAILURE_COUNT: u32 = 3;
/// If this many other nodes cannot be reached either, the fault is taken for this node's own.
const MAX_CONTROL_COUNT: usize = 4;

/// The nodes that are being probed.
#[derive(Clone, Default)]
pub(super) struct PortProbes(Arc<Mutex<BTreeSet<NodeId>>>);

impl PortProbes {
    /// Probes `peer` until its port accepts a connection, unless that is in progress.
    pub fn start_probe(&self, node: &Node, peer: NodeId) {
        if self.0.lock().insert(peer) {
            let (probes, consensus, own_id) = (self.clone(), node.consensus.clone(), node.get_id());
            node.runtime.spawn(async move {
                // An error means that this node has stopped.
                let _ = run_probe(&consensus, own_id, peer).await;
                sleep(PROBE_INTERVAL).await;
                probes.0.lock().remove(&peer);
            });
        }
    }
}

async fn run_probe(consensus: &Consensus, own_id: NodeId, peer: NodeId) -> homestate_consensus::Result<()> {
    let (mut failure_count, mut is_reported) = (0, false);
    while consensus.get_cluster_map().get_node(peer).is_some() && !can_connect(consensus, peer).await {
        failure_count += 1;
        if failure_count >= MIN_FAILURE_COUNT && !is_reported && can_connect_to_others(consensus, [own_id, peer]).await
        {
            tracing::warn!(peer, "cannot connect to the device_address of a node; asking it to hand over its shards");
            consensus.report_port(peer, true).await?;
            is_reported = true;
        }
        sleep(PROBE_INTERVAL).await;
    }
    if is_reported { consensus.report_port(peer, false).await } else { Ok(()) }
}

async fn can_connect(consensus: &Consensus, peer: NodeId) -> bool {
    let Some(address) = consensus.get_cluster_map().get_node(peer).map(|info| info.address.clone()) else {
        return false;
    };
    matches!(timeout(CONNECT_TIMEOUT, homestate_net::connect_tcp(&address)).await, Ok(Ok(_)))
}

async fn can_connect_to_others(consensus: &Consensus, excluded: [NodeId; 2]) -> bool {
    let map = consensus.get_cluster_map();
    let others = map.nodes.keys().filter(|node| !excluded.contains(node)).take(MAX_CONTROL_COUNT);
    futures::future::join_all(others.map(|node| can_connect(consensus, *node))).await.contains(&true)
}

//! The operator's fleet-wide settings. They are records of the cluster map, which every node holds.

use std::{sync::Arc, time::Duration};

use homestate_consensus::{Clock, ClusterChange, NodeStatus, SystemClock};
use homestate_core::{escrow::Directive, system};

use crate::{Node, NodeError, NodeResult, household::Command};

const DIRECTIVE_RECORD: &str = "directive";
const OUTBOX_PAUSED_RECORD: &str = "outbox_paused";
/// The records that a backup holds. The others describe the nodes, or are credentials.
pub(crate) const BACKED_UP_RECORDS: [&str; 2] = [DIRECTIVE_RECORD, OUTBOX_PAUSED_RECORD];
const PROPAGATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A changed directive reaches one active household per two worker threads in this time. With its
/// devices' releases a household costs about 1.5 ms of CPU, so this uses about a third of the node.
const PUSH_INTERVAL: Duration = Duration::from_millis(2);

impl Node {
    pub(crate) fn get_directive(&self) -> Option<Directive> {
        self.get_setting(DIRECTIVE_RECORD)
    }

    pub(crate) async fn set_escrow_revoked(&self, is_escrow_revoked: bool) -> NodeResult<()> {
        // The clock keeps generations growing in a cluster that was restored from a backup.
        let previous = self.get_directive().unwrap_or_default();
        let generation = SystemClock.get_wall_time_ms().max(previous.generation + 1);
        self.set_setting(DIRECTIVE_RECORD, &Directive { generation, is_escrow_revoked }).await
    }

    /// Also true while this node's webhook targets are not the cluster's, so that it neither sends nor ends an effect.
    pub fn is_outbox_paused(&self) -> bool {
        self.is_outbox_paused_by_operator() || self.has_different_settings()
    }

    pub(crate) fn is_outbox_paused_by_operator(&self) -> bool {
        self.get_setting(OUTBOX_PAUSED_RECORD).unwrap_or(false)
    }

    pub(crate) async fn set_outbox_paused(&self, is_paused: bool) -> NodeResult<()> {
        self.set_setting(OUTBOX_PAUSED_RECORD, &is_paused).await
    }

    pub(crate) fn get_setting<T: system::SystemValue>(&self, key: &str) -> Option<T> {
        let value = system::decode_value(self.consensus.get_cluster_map().records.get(key)?);
        value.inspect_err(|error| tracing::error!(key, %error, "cannot decode a cluster setting")).ok()
    }

    pub(crate) async fn set_setting(&self, key: &str, value: &impl system::SystemValue) -> NodeResult<()> {
        let change = ClusterChange::SetRecord { key: key.to_owned(), value: Some(system::encode_value(value)?.into()) };
        self.change_cluster(change).await
    }

    /// Returns when `change` is committed and every node that is up has it.
    pub(crate) async fn change_cluster(&self, change: ClusterChange) -> NodeResult<()> {
        let version = self.consensus.change_cluster(change).await?.version;
        let propagation = async {
            let is_behind = |node: &NodeStatus| node.up && node.map_version < version;
            while self.consensus.get_cluster_status().await?.nodes.iter().any(is_behind) {
                tokio::time::sleep(PROPAGATION_POLL_INTERVAL).await;
            }
            Ok(())
        };
        let result = tokio::time::timeout(PROPAGATION_TIMEOUT, propagation).await;
        result.map_err(|_| NodeError::from_unavailable("the change is committed, and has not reached every node"))?
    }

    /// Makes every active household check the directive and the clock, at a bounded rate.
    pub(crate) async fn reevaluate_households(&self) {
        self.notify_households(|| Command::Reevaluate).await;
    }

    /// Sends a command to every active household, at a bounded rate.
    pub(crate) async fn notify_households(&self, build_command: impl Fn() -> Command) {
        let batch_size = tokio::runtime::Handle::current().metrics().num_workers().div_ceil(2);
        let mut ticks = tokio::time::interval(PUSH_INTERVAL);
        // A tick is late when the runtime is busy with requests, so the push slows and never catches up.
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        for households in self.households.list_active().chunks(batch_size) {
            ticks.tick().await;
            households.iter().for_each(|household| self.households.notify_active(*household, build_command()));
        }
    }
}

/// Pushes each new directive to the active households. The others apply it when they next start.
pub(crate) async fn push_directives(node: Arc<Node>) {
    let (mut maps, mut directive) = (node.consensus.watch_cluster_map(), node.get_directive());
    while maps.changed().await.is_ok() {
        if std::mem::replace(&mut directive, node.get_directive()) != directive {
            node.reevaluate_households().await;
        }
    }
}

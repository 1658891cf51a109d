//! The operator's fleet-wide settings. They are records of the cluster map, which every node holds.

use std::{sync::Arc, time::Duration};

use homestate_consensus::{Clock, ClusterChange, SystemClock};
use homestate_core::{escrow::Directive, system};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Node, NodeResult};

const DIRECTIVE_RECORD: &str = "directive";
const OUTBOX_PAUSED_RECORD: &str = "outbox_paused";
/// A changed directive reaches this many active households of a node in each [`PUSH_INTERVAL`].
const PUSH_BATCH_SIZE: usize = 20;
const PUSH_INTERVAL: Duration = Duration::from_millis(20);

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

    pub fn is_outbox_paused(&self) -> bool {
        self.get_setting(OUTBOX_PAUSED_RECORD).unwrap_or(false)
    }

    pub(crate) async fn set_outbox_paused(&self, is_paused: bool) -> NodeResult<()> {
        self.set_setting(OUTBOX_PAUSED_RECORD, &is_paused).await
    }

    fn get_setting<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        let value = system::decode_value(self.consensus.get_cluster_map().records.get(key)?);
        value.inspect_err(|error| tracing::error!(key, %error, "cannot decode a cluster setting")).ok()
    }

    async fn set_setting(&self, key: &str, value: &impl Serialize) -> NodeResult<()> {
        let change = ClusterChange::SetRecord { key: key.to_owned(), value: Some(system::encode_value(value)?.into()) };
        Ok(self.consensus.change_cluster(change).await.map(drop)?)
    }

    /// Makes every active household check the directive and the clock, at a bounded rate.
    pub(crate) async fn reevaluate_households(&self) {
        for households in self.households.list_active().chunks(PUSH_BATCH_SIZE) {
            households.iter().for_each(|household| self.households.request_evaluation(*household));
            tokio::time::sleep(PUSH_INTERVAL).await;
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

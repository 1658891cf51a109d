//! The gate benchmark on PostgreSQL: one connection per client and one round trip per action.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use super::{Statements, start_preloaded};
use crate::Environment;
use crate::gate::{self, AMOUNT};
use crate::report::Measurements;

struct GateClient {
    client: Client,
    statements: Statements,
    household: i32,
    keys: Arc<[String]>,
    commit_count: i64,
}

impl gate::Client for GateClient {
    async fn commit_action(&mut self, key_indexes: &[usize]) -> Result<()> {
        let reads = key_indexes.iter().map(|&index| (self.keys[index].as_bytes(), index as i64)).unzip();
        let decision =
            self.statements.submit_action(&self.client, self.household, self.commit_count, reads, AMOUNT).await?;
        ensure!(decision == "committed", "an action with current reads was decided as {decision}");
        self.commit_count += 1;
        Ok(())
    }
}

pub async fn run_gate(environment: &Environment) -> Result<Measurements> {
    let client_count = environment.arguments.client_count;
    let cluster = start_preloaded(environment, client_count, environment.arguments.gate_item_count).await?;
    let keys: Arc<[String]> =
        (0..environment.arguments.gate_item_count as u32).map(|index| environment.work.format_key(index)).collect();
    let mut clients = Vec::new();
    for household in 0..client_count as i32 {
        let client = cluster.connect(0).await?;
        let statements = Statements::prepare(&client).await?;
        clients.push(GateClient { client, statements, household, keys: keys.clone(), commit_count: 0 });
    }
    let measurements = gate::measure_commits(environment, &cluster, &mut clients).await?;

    for GateClient { client, statements, household, commit_count, .. } in &clients {
        let stale_read = (vec![keys[0].as_bytes()], vec![-1]);
        let decision = statements.submit_action(client, *household, *commit_count, stale_read, AMOUNT).await?;
        ensure!(decision == "stale_read", "an action with a stale read was decided as {decision}");
        for monitor in cluster.get_monitors() {
            let spent: i64 =
                monitor.query_one("SELECT spent FROM households WHERE id = $1", &[household]).await?.get(0);
            ensure!(
                spent == commit_count * AMOUNT as i64,
                "household {household} spent {spent} in {commit_count} commits"
            );
        }
    }
    Ok(measurements)
}

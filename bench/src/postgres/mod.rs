//! PostgreSQL as the cloud: a log table, a version table and a stored procedure as the gate.

mod cluster;
mod gate;
mod reconnect;

pub use gate::run_gate;
pub use reconnect::run_reconnects;

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;
use tokio_postgres::{Client, GenericClient, Statement};

use crate::Environment;
use crate::gate::BUDGET_LIMIT;
use crate::work::{Put, VersionId, Work};
use cluster::Cluster;

const PRELOAD_BATCH_SIZE: usize = 1_000;
const PRELOAD_CONNECTION_COUNT: usize = 8;
const PRELOAD_DEVICE: i32 = -1;

/// The arguments of `append_batch`.
struct Batch {
    payload: Vec<u8>,
    keys: Vec<Vec<u8>>,
    new_versions: Vec<VersionId>,
    replaced_versions: Vec<Option<VersionId>>,
}

impl Batch {
    /// The device compresses the puts, and sorts and merges their keys, which saves server CPU.
    fn encode(work: &Work, puts: &[Put]) -> Result<Self> {
        let mut rows = Vec::new();
        let mut changes = BTreeMap::new();
        for put in puts {
            let key = work.format_key(put.key_index).into_bytes();
            changes.entry(key.clone()).or_insert((put.version, put.replaces)).0 = put.version;
            rows.push((key, put.version, put.replaces, &put.value[..]));
        }
        let payload = zstd::bulk::compress(&postcard::to_stdvec(&rows)?, 3)?;
        let (keys, (new_versions, replaced_versions)) = changes.into_iter().unzip();
        Ok(Self { payload, keys, new_versions, replaced_versions })
    }
}

/// The prepared statements of one connection.
struct Statements {
    append: Statement,
    submit: Statement,
    download: Statement,
}

impl Statements {
    async fn prepare(client: &Client) -> Result<Self> {
        let download = "SELECT position, payload FROM log WHERE household = $1 AND position > $2 AND device <> $3 ORDER BY position";
        Ok(Self {
            append: client.prepare("SELECT append_batch($1, $2, $3, $4, $5, $6)").await?,
            submit: client.prepare("SELECT submit_action($1, $2, $3, $4, $5)").await?,
            download: client.prepare(download).await?,
        })
    }

    /// Returns the batch's position.
    async fn append_batch(
        &self,
        client: &impl GenericClient,
        household: i32,
        device: i32,
        batch: &Batch,
    ) -> Result<i64> {
        let Batch { payload, keys, new_versions, replaced_versions } = batch;
        Ok(client
            .query_one(&self.append, &[&household, &device, payload, keys, new_versions, replaced_versions])
            .await?
            .get(0))
    }

    /// Returns the decision.
    async fn submit_action(
        &self,
        client: &impl GenericClient,
        household: i32,
        request_id: i64,
        reads: (Vec<&[u8]>, Vec<VersionId>),
        amount: u64,
    ) -> Result<String> {
        Ok(client
            .query_one(&self.submit, &[&household, &request_id, &reads.0, &reads.1, &(amount as i64)])
            .await?
            .get(0))
    }
}

/// Starts a cold three-server cluster that holds the preloaded households.
async fn start_preloaded(environment: &Environment, household_count: usize, item_count: usize) -> Result<Cluster<'_>> {
    let mut cluster = Cluster::start_primary(environment).await?;
    let load_share = async |first_household: usize| {
        let client = cluster.connect(0).await?;
        let statements = Statements::prepare(&client).await?;
        client.batch_execute("SET synchronous_commit = off").await?;
        for household in (first_household..household_count).step_by(PRELOAD_CONNECTION_COUNT) {
            let insert = "INSERT INTO households (id, budget_limit) VALUES ($1, $2)";
            client.execute(insert, &[&(household as i32), &(BUDGET_LIMIT as i64)]).await?;
            for puts in environment.work.generate_preload(household, item_count).chunks(PRELOAD_BATCH_SIZE) {
                statements
                    .append_batch(&client, household as i32, PRELOAD_DEVICE, &Batch::encode(&environment.work, puts)?)
                    .await?;
            }
        }
        anyhow::Ok(())
    };
    try_join_all((0..PRELOAD_CONNECTION_COUNT).map(&load_share)).await?;
    cluster.restart_with_standbys().await?;
    Ok(cluster)
}

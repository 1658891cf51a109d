//! The reconnect benchmark on PostgreSQL, over a pool of connections that are already open.
//!
//! A reconnect uploads the backlog and decides the held actions in one transaction, then downloads
//! the other devices' batches. One more download after the storm stands in for live push.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use homestate_check::history::hash_value;
use rayon::prelude::*;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep_until};
use tokio_postgres::Client;

use super::{Batch, PRELOAD_BATCH_SIZE, Statements, start_preloaded};
use crate::Environment;
use crate::gate::Servers;
use crate::report::Measurements;
use crate::work::{Backlog, Model, VersionId, Work};

const POOL_SIZE: usize = 8;
/// The default of both `autovacuum_vacuum_scale_factor` and `autovacuum_vacuum_insert_scale_factor`.
const AUTOVACUUM_SCALE_FACTOR: f64 = 0.2;

struct Pool {
    permits: Semaphore,
    idle: Mutex<Vec<(Client, Statements)>>,
}

impl Pool {
    async fn run_with_connection<T>(&self, run: impl AsyncFnOnce(&mut Client, &Statements) -> Result<T>) -> Result<T> {
        let _permit = self.permits.acquire().await?;
        let (mut client, statements) = self.idle.lock().await.pop().context("the pool has no idle connection")?;
        let result = run(&mut client, &statements).await;
        self.idle.lock().await.push((client, statements));
        result
    }
}

struct Device {
    household: i32,
    index: i32,
    backlog: Backlog,
    batch: Batch,
    /// The position of the device's own batch.
    position: i64,
    /// The last position that it downloaded.
    cursor: i64,
    downloaded_hashes: Vec<u64>,
    decisions: Vec<String>,
}

impl Device {
    async fn reconnect(&mut self, work: &Work, client: &mut Client, statements: &Statements) -> Result<()> {
        let transaction = client.transaction().await?;
        self.position = statements.append_batch(&transaction, self.household, self.index, &self.batch).await?;
        let decide_action = async |index: usize| {
            let reads = &self.backlog.actions[index];
            let keys: Vec<_> = reads.iter().map(|(key_index, _)| work.format_key(*key_index)).collect();
            let reads =
                (keys.iter().map(String::as_bytes).collect(), reads.iter().map(|(_, version)| *version).collect());
            statements
                .submit_action(&transaction, self.household, i64::from(self.index) << 32 | index as i64, reads, 0)
                .await
        };
        self.decisions = try_join_all((0..self.backlog.actions.len()).map(&decide_action)).await?;
        transaction.commit().await?;
        self.download(client, statements).await
    }

    async fn download(&mut self, client: &Client, statements: &Statements) -> Result<()> {
        for row in client.query(&statements.download, &[&self.household, &self.cursor, &self.index]).await? {
            self.cursor = row.get(0);
            self.downloaded_hashes.push(hash_value(row.get(1)));
        }
        Ok(())
    }
}

fn generate_devices(work: &Work, household: usize) -> Result<Vec<Device>> {
    let create_device = |(index, backlog): (usize, Backlog)| {
        Ok(Device {
            household: household as i32,
            index: index as i32,
            batch: Batch::encode(work, &backlog.puts)?,
            backlog,
            position: 0,
            cursor: work.item_count.div_ceil(PRELOAD_BATCH_SIZE) as i64,
            downloaded_hashes: Vec::new(),
            decisions: Vec::new(),
        })
    };
    work.generate_backlogs(household).into_iter().enumerate().map(create_device).collect()
}

pub async fn run_reconnects(environment: &Environment) -> Result<Measurements> {
    let work = &environment.work;
    let mut households: Vec<_> = (0..work.household_count)
        .into_par_iter()
        .map(|household| generate_devices(work, household))
        .collect::<Result<_>>()?;
    let cluster = start_preloaded(environment, work.household_count, work.item_count).await?;
    let pool = Pool { permits: Semaphore::new(POOL_SIZE), idle: Mutex::default() };
    for _ in 0..POOL_SIZE {
        let client = cluster.connect(0).await?;
        let statements = Statements::prepare(&client).await?;
        pool.idle.lock().await.push((client, statements));
    }

    let start_cpu_s = cluster.read_replayed_cpu_s().await?;
    let (start, pool) = (Instant::now(), &pool);
    let reconnects = households.iter_mut().flatten().map(|device| async move {
        sleep_until(start + Duration::from_secs_f64(device.backlog.reconnect_s)).await;
        pool.run_with_connection(async |client, statements| device.reconnect(work, client, statements).await).await
    });
    let reconnect_count = try_join_all(reconnects).await?.len() as f64;
    for device in households.iter_mut().flatten() {
        pool.run_with_connection(async |client, statements| device.download(client, statements).await).await?;
    }
    let replayed_cpu_s = cluster.read_replayed_cpu_s().await? - start_cpu_s;
    let cpu_s = cluster.read_settled_cpu_s().await? - start_cpu_s;

    cluster.connect(0).await?.batch_execute("VACUUM").await?;
    let vacuum_cpu_s = cluster.read_settled_cpu_s().await? - start_cpu_s - cpu_s;
    // Autovacuum would run only once the inserts or the updates reach a share of the rows.
    let puts = || households.iter().flatten().flat_map(|device| &device.backlog.puts);
    let update_count = puts().filter(|put| put.replaces.is_some()).count();
    let threshold = AUTOVACUUM_SCALE_FACTOR * (work.household_count * work.item_count) as f64;
    let vacuum_share = (update_count.max(puts().count() - update_count) as f64 / threshold).min(1.0);

    for devices in &mut households {
        verify_household(work, devices, cluster.get_monitors()).await?;
    }
    Ok(vec![
        ("server_cpu_ms_per_reconnect", (cpu_s + vacuum_share * vacuum_cpu_s) * 1e3 / reconnect_count),
        ("server_cpu_ms_per_reconnect_without_vacuum", cpu_s * 1e3 / reconnect_count),
        ("server_cpu_ms_per_reconnect_without_checkpoint", replayed_cpu_s * 1e3 / reconnect_count),
    ])
}

/// Compares the downloads, the decisions and each server's version table with the model.
async fn verify_household(work: &Work, devices: &mut [Device], servers: &[Client]) -> Result<()> {
    devices.sort_by_key(|device| device.position);
    let household = devices[0].household;
    let mut model = Model::default();
    for device in devices.iter() {
        let others = devices.iter().filter(|other| other.index != device.index);
        let has_all_batches =
            others.map(|other| hash_value(&other.batch.payload)).eq(device.downloaded_hashes.iter().copied());
        ensure!(has_all_batches, "device {} of household {household} did not download the other batches", device.index);
        model.apply_puts(&device.backlog.puts, work.item_count);
        for (reads, decision) in device.backlog.actions.iter().zip(&device.decisions) {
            let expected = if model.is_current(reads) { "committed" } else { "stale_read" };
            ensure!(decision == expected, "household {household} decided an action as {decision}, expected {expected}");
        }
    }
    let expected: HashMap<Vec<u8>, Vec<VersionId>> =
        model.0.into_iter().map(|(key_index, live)| (work.format_key(key_index).into_bytes(), live)).collect();
    let query = "SELECT key, live FROM versions WHERE household = $1 AND live[1] >= $2";
    let verify_server = async |server: &Client| {
        let rows = server.query(query, &[&household, &(work.item_count as i64)]).await?;
        let stored: HashMap<_, _> = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
        ensure!(stored == expected, "the version table of household {household} differs from the model");
        Ok(())
    };
    try_join_all(servers.iter().map(&verify_server)).await.map(drop)
}

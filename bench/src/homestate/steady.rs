//! The steady state: small live writes, each pushed to the four other devices of its household.
//!
//! The devices have no store. Each checks that it gets every write of the others once, with its value, and that its own
//! are acknowledged.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use homestate_core::batch::{BatchBuilder, Operation, WriteHeader};
use homestate_core::wire::{Hello, LogChunk, Message, Writes};
use homestate_core::{ActorId, Cursor, DeviceId, Principal, Role, Version};
use homestate_net::{CertificateAuthority, DeviceIdentity};
use homestate_server::admin::CreateHousehold;
use homestate_server::credentials::ClusterSecrets;
use homestate_sim::fleet::random::{derive_rng, draw_arrivals};
use rand::Rng;
use tokio::time::{Instant, sleep_until, timeout};

use super::cluster::{Cluster, SETUP_CONCURRENCY, STATE_TIMEOUT};
use super::thin_client::{Connection, open_session};
use crate::Environment;
use crate::gate::{Servers, split_rate};
use crate::report::{Measurements, compute_percentile};

const DEVICE_COUNT: u64 = 5;
const WRITES_PER_HOUSEHOLD_WEEK: f64 = 7.0 * 1_500.0;

/// Its sequence is its rank among the writes of its device, from 1.
struct PlannedWrite {
    delay: Duration,
    key: String,
    value: Bytes,
}

/// The writes of each device of a household. A device's id and actor are its index plus 1.
type Plan = Vec<Vec<PlannedWrite>>;

fn plan_writes(environment: &Environment, household_index: usize, rate: f64) -> Plan {
    let (work, duration_s) = (&environment.work, environment.arguments.steady_duration_s);
    let rng = &mut derive_rng(work.workload.seed, "steady", household_index as u64);
    let mut plan: Plan = (0..DEVICE_COUNT).map(|_| Vec::new()).collect();
    for (key_index, time_s) in (0..).zip(draw_arrivals(rng, rate, [0.0, duration_s])) {
        let (key, value) = (work.format_key(key_index), work.values.generate_value(rng));
        let write = PlannedWrite { delay: Duration::from_secs_f64(time_s), key, value };
        plan[rng.random_range(0..DEVICE_COUNT) as usize].push(write);
    }
    plan
}

struct ThinDevice {
    id: DeviceId,
    connection: Connection,
    plan: Arc<Plan>,
    cursor: Cursor,
    /// For each device, the last sequence that this one has received. Its own is the last that was acknowledged.
    sequences: [u64; DEVICE_COUNT as usize],
    propagation_times_ms: Vec<f64>,
}

impl ThinDevice {
    async fn send_write(&mut self, sequence: u64, write: &PlannedWrite) -> Result<()> {
        let header = WriteHeader {
            version: Version { actor: ActorId(self.id.0), sequence },
            device: self.id,
            operation: Operation::Put,
            key: &write.key,
            supersedes: Default::default(),
            read_position: self.cursor.position,
            timestamp_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64,
            ends_transaction: true,
        };
        let mut builder = BatchBuilder::default();
        builder.push(&header, &write.value);
        Ok(self.connection.send(&Message::Writes(Writes { batch: builder.finish(), cursor: self.cursor })).await?)
    }

    fn check_chunk(&mut self, chunk: &LogChunk, start_time: Instant) -> Result<()> {
        self.cursor = chunk.through;
        for record in chunk.records.iter().filter(|record| !record.batch.keys.has_system_key()) {
            record.batch.visit_writes(|entry, value| {
                let (version, index) = (entry.header.version, entry.header.version.actor.0 as usize - 1);
                let expected = self.plan[index].get(self.sequences[index] as usize);
                let expected = expected.filter(|write| write.key == entry.header.key && write.value == value);
                let write =
                    expected.with_context(|| format!("device {} has got a wrong write {version:?}", self.id))?;
                self.sequences[index] += 1;
                self.propagation_times_ms.push((start_time + write.delay).elapsed().as_secs_f64() * 1e3);
                anyhow::Ok(())
            })?;
        }
        Ok(())
    }

    /// Returns once every write of the household has arrived or is acknowledged, and each ping is answered.
    async fn exchange_writes(mut self, start_time: Instant, ping_times_s: Vec<f64>) -> Result<Self> {
        let (mut ping_count, mut pong_count) = (0, 0);
        let (plan, index, mut sent_count) = (self.plan.clone(), self.id.0 as usize - 1, 0);
        while pong_count < ping_times_s.len()
            || plan.iter().zip(self.sequences).any(|(writes, sequence)| sequence < writes.len() as u64)
        {
            let ping_delay = ping_times_s.get(ping_count).map(|time_s| Duration::from_secs_f64(*time_s));
            let next = plan[index].get(sent_count);
            tokio::select! {
                () = sleep_until(start_time + next.map_or(Duration::ZERO, |write| write.delay)), if next.is_some() => {
                    sent_count += 1;
                    self.send_write(sent_count as u64, &plan[index][sent_count - 1]).await?;
                }
                () = sleep_until(start_time + ping_delay.unwrap_or_default()), if ping_delay.is_some() => {
                    ping_count += 1;
                    self.connection.send(&Message::Ping { id: ping_count as u64 }).await?;
                }
                message = self.connection.receive() => match message? {
                    Message::Log(chunk) => self.check_chunk(&chunk, start_time)?,
                    Message::Pong { .. } => pong_count += 1,
                    Message::Seen(seen) => {
                        self.sequences[index] = self.sequences[index].max(seen.get_sequence(ActorId(self.id.0)));
                    }
                    message @ (Message::Close(_) | Message::Restart) => bail!("the session ended with {message:?}"),
                    _ => {}
                }
            }
        }
        Ok(self)
    }
}

async fn create_household(cluster: &Cluster, authority: &CertificateAuthority, plan: Plan) -> Result<Vec<ThinDevice>> {
    let request = CreateHousehold { name: "steady".into(), ..CreateHousehold::default() };
    let (household, plan) = (cluster.admin.create_household(&request).await?, Arc::new(plan));
    let address = &cluster.directory.get_nodes()[0].device_address;
    let mut devices = Vec::new();
    for id in (1..=DEVICE_COUNT).map(DeviceId) {
        let principal = Principal { device: id, member: "owner".into(), role: Role::Owner };
        let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as i64;
        let credentials = authority.issue_device_credentials(&DeviceIdentity { household, principal }, now_s)?;
        let connection = open_session(&credentials, address, &Hello::default()).await?;
        let (cursor, sequences, propagation_times_ms) = Default::default();
        devices.push(ThinDevice { id, connection, plan: plan.clone(), cursor, sequences, propagation_times_ms });
    }
    Ok(devices)
}

pub async fn run_steady_state(environment: &Environment) -> Result<Measurements> {
    let (arguments, data_directory) = (&environment.arguments, environment.create_data_directory()?);
    let cluster = Cluster::start(environment, &data_directory.path().join("cluster")).await?;
    let authority = ClusterSecrets::load(cluster.directory.get_path())?.authority;
    let rates = split_rate(arguments.steady_rate, arguments.steady_household_count);
    let plans: Vec<_> = rates.iter().enumerate().map(|(index, rate)| plan_writes(environment, index, *rate)).collect();
    let write_count: usize = plans.iter().flatten().map(Vec::len).sum();
    ensure!(write_count > 0, "no write is due within --steady-duration-s");
    let creations = stream::iter(plans).map(|plan| create_household(&cluster, &authority, plan));
    let devices: Vec<_> = creations.buffered(SETUP_CONCURRENCY).try_concat().await?;

    let (start_cpu_s, start_bytes) = (cluster.read_settled_cpu_s().await?, cluster.read_written_bytes()?);
    let (start_time, duration) = (Instant::now(), Duration::from_secs_f64(arguments.steady_duration_s));
    eprintln!("measuring the steady state for {duration:?}");
    let ping_rate = arguments.steady_ping_rate / devices.len() as f64;
    let rng = &mut derive_rng(environment.work.workload.seed, "pings", 0);
    let tasks = try_join_all(devices.into_iter().map(|device| {
        let ping_times_s = draw_arrivals(rng, ping_rate, [0.0, arguments.steady_duration_s]);
        tokio::spawn(device.exchange_writes(start_time, ping_times_s))
    }));
    let devices = timeout(duration + STATE_TIMEOUT, tasks).await.context("a write has not reached every device")??;
    let devices = devices.into_iter().collect::<Result<Vec<_>>>()?;
    let cpu_s = cluster.read_settled_cpu_s().await? - start_cpu_s;
    let byte_count = cluster.read_written_bytes()? - start_bytes;
    cluster.stop().await?;

    let week_count = write_count as f64 / WRITES_PER_HOUSEHOLD_WEEK;
    let times_ms: Vec<_> = devices.into_iter().flat_map(|device| device.propagation_times_ms).collect();
    Ok(vec![
        ("steady_cpu_s_per_household_week", cpu_s / week_count),
        ("steady_mb_written_per_household_week", byte_count as f64 / 1e6 / week_count),
        ("steady_propagation_p50_ms", compute_percentile(&times_ms, 50.0)),
        ("steady_propagation_p99_ms", compute_percentile(&times_ms, 99.0)),
    ])
}

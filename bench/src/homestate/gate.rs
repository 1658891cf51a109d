//! The gate benchmark on homestate nodes, with one device of the real library per client.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use homestate::action::{Action, ActionState, ActionStatus, MemoryGuard, Reason, Spend};
use homestate::{Device, Options, ReadToken, Role, Write};
use homestate_server::admin::{AdminClient, CreateHousehold, InitialBudget};
use tokio::runtime::{self, Handle};
use tokio::sync::oneshot;

use super::cluster::{Cluster, SETUP_CONCURRENCY, STATE_TIMEOUT};
use super::thin_client::ThinClient;
use crate::Environment;
use crate::gate::{self, AMOUNT, BUDGET_LIMIT};
use crate::report::Measurements;

const BUDGET_NAME: &str = "monthly";

fn build_action(request_id: &str, reads: Vec<ReadToken>) -> Action {
    let spend = Some(Spend { budget: BUDGET_NAME.into(), amount: AMOUNT });
    Action { reads, spend, ..Action::new(request_id, "booking") }
}

/// A real device shares its runtime with no other. The lock of one blocking pool would limit 64 to 8,500 actions a second.
struct DeviceRuntime {
    handle: Handle,
    /// Dropping it ends the runtime's thread.
    _stop: oneshot::Sender<()>,
}

impl DeviceRuntime {
    fn start() -> Result<Self> {
        let (runtime, (stop, stopped)) =
            (runtime::Builder::new_current_thread().enable_all().build()?, oneshot::channel());
        let handle = runtime.handle().clone();
        std::thread::Builder::new().spawn(move || runtime.block_on(stopped))?;
        Ok(Self { handle, _stop: stop })
    }
}

struct GateClient {
    device: Device,
    runtime: DeviceRuntime,
    keys: Vec<String>,
    commit_count: u64,
}

impl GateClient {
    async fn create(environment: &Environment, admin: &AdminClient, directory: &Path, index: usize) -> Result<Self> {
        let budget = InitialBudget {
            name: BUDGET_NAME.into(),
            limit: BUDGET_LIMIT,
            currency: "EUR".into(),
            period: "month".into(),
            escrow: 0,
        };
        let request =
            CreateHousehold { name: format!("gate-{index}"), budgets: vec![budget], ..CreateHousehold::default() };
        let invite = admin.create_invite(admin.create_household(&request).await?, "owner", Role::Owner).await?;
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let device = Device::join(directory.join(index.to_string()), "client", &invite, options).await?;
        let work = &environment.work;
        let writes: Vec<_> = work
            .generate_preload(index, environment.arguments.gate_item_count)
            .into_iter()
            .map(|put| Write::put(work.format_key(put.key_index), put.value))
            .collect();
        device.save_transaction(&writes)?;
        let runtime = DeviceRuntime::start()?;
        {
            let _context = runtime.handle.enter();
            device.start_background_sync();
        }
        device.sync().await?;
        Ok(Self { device, runtime, keys: writes.into_iter().map(|write| write.key).collect(), commit_count: 0 })
    }

    fn read_tokens(&self, key_indexes: &[usize]) -> Result<Vec<ReadToken>> {
        key_indexes.iter().map(|&index| Ok(self.device.get(&self.keys[index])?.token)).collect()
    }

    async fn run_action(&self, reads: Vec<ReadToken>) -> Result<ActionStatus> {
        let request_id = self.commit_count.to_string();
        self.device.submit_action(build_action(&request_id, reads))?;
        Ok(tokio::time::timeout(STATE_TIMEOUT, self.device.wait_for_decision(&request_id)).await??)
    }

    /// Checks that a stale read is refused and that the budget was debited once per commit.
    async fn verify_state(self) -> Result<()> {
        self.device.start_background_sync();
        self.device.sync().await?;
        let reads = self.read_tokens(&[0])?;
        self.device.put(&self.keys[0], "changed")?;
        let status = self.run_action(reads).await?;
        ensure!(status.reason == Some(Reason::StaleRead), "an action with a stale read was decided as {status:?}");
        self.device.sync().await?;
        let (spent, commit_count) = (self.device.get_budget(BUDGET_NAME)?.spent, self.commit_count);
        ensure!(spent == commit_count * AMOUNT, "a household spent {spent} in {commit_count} commits");
        self.device.close().await;
        Ok(())
    }
}

impl gate::Client for GateClient {
    async fn commit_action(&mut self, key_indexes: &[usize]) -> Result<()> {
        let status = self.run_action(self.read_tokens(key_indexes)?).await?;
        ensure!(status.state == ActionState::Committed, "an action with current reads was decided as {status:?}");
        self.commit_count += 1;
        Ok(())
    }

    fn get_runtime(&self) -> Handle {
        self.runtime.handle.clone()
    }
}

/// Thin clients commit in place of the devices, which catch up when they are verified.
async fn measure_thin_clients(
    environment: &Environment,
    cluster: &Cluster,
    clients: &mut [GateClient],
    delay: Duration,
) -> Result<Measurements> {
    clients.iter().for_each(|client| client.device.stop_background_sync());
    let action = build_action("template", Vec::new());
    // One at a time: each reads its store first, and a connection that waits for the others' reads would time out.
    let mut thin_clients = Vec::new();
    for client in clients.iter() {
        let connection = ThinClient::connect(&client.device, &client.keys, &action, delay);
        thin_clients.push(connection.await.context("cannot connect a thin client")?);
    }
    let measurements = gate::measure_commits(environment, cluster, &mut thin_clients).await?;
    for (client, thin_client) in clients.iter_mut().zip(thin_clients) {
        client.commit_count = thin_client.commit_count;
    }
    Ok(measurements)
}

pub async fn run_gate(environment: &Environment) -> Result<Measurements> {
    let data_directory = environment.create_data_directory()?;
    // Device stores are memory-backed, so that they do not compete for the servers' disk.
    let device_directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let cluster = Cluster::start(environment, &data_directory.path().join("cluster")).await?;
    let create_client = |index| GateClient::create(environment, &cluster.admin, device_directory.path(), index);
    let creations = stream::iter(0..environment.arguments.client_count).map(create_client);
    let mut clients: Vec<_> = creations.buffered(SETUP_CONCURRENCY).try_collect().await?;
    let measurements = match environment.arguments.thin_clients.map(Duration::from_millis) {
        Some(delay) => measure_thin_clients(environment, &cluster, &mut clients, delay).await?,
        None => gate::measure_commits(environment, &cluster, &mut clients).await?,
    };
    let verifications = stream::iter(clients).map(|client| tokio::spawn(client.verify_state()));
    verifications.buffer_unordered(SETUP_CONCURRENCY).map(|result| result?).try_collect::<()>().await?;
    cluster.stop().await?;
    Ok(measurements)
}

//! The setup of a light household: enrollment, the preload and the history.
//!
//! Devices synchronize with the cloud only when an outage begins and at 0 s, and act only while they are offline.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use homestate::{
    ConnectionPhase, HouseholdId, Role,
    connection_policy::{AddressBook, Route},
};
use homestate_core::{ActorId, DeviceId, id::HolderId};
use homestate_net::{
    Connector, Credentials, DeviceKey, Invite,
    enrollment::{self, Refusal, derive_device_id},
};
use homestate_server::launcher::SHARDS_PER_NODE;
use parking_lot::Mutex;
use rand::Rng as _;
use serde::{Deserialize, Serialize};

use super::{LightDevice, LightHousehold, POLL_INTERVAL, State, connection::Goal, model::Model};
use crate::fleet::{
    household::{Context, Step, build_request, draw_action_class, format_household_name, plan_steps},
    link::Link,
    measure::DeviceLog,
    plan::{DAY_S, HouseholdPlan, plan_sync_times},
    random::{Rng, derive_rng},
    setup_cache::SetupEntry,
};

const MAX_ENROLLMENT_ATTEMPT_COUNT: usize = 100;
const TOPOLOGY_TIMEOUT: Duration = Duration::from_secs(45);
const TOPOLOGY_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Where each shard is, so that no request of setup or verification is forwarded or sent in vain.
pub struct Topology {
    /// By shard, the indexes of the servers that store its households, the leader first.
    pub(super) shards: Vec<Vec<usize>>,
}

/// A household at the end of its setup.
#[derive(Serialize, Deserialize)]
struct SavedLightHousehold {
    model: Model,
    enrollments: Vec<Enrollment>,
}

#[derive(Serialize, Deserialize)]
struct Enrollment {
    credentials: Credentials,
    addresses: Vec<String>,
    leader_address: Option<String>,
}

impl Topology {
    /// Asks each node and not for the cluster's status, which every worker would make all nodes collect.
    pub async fn wait_for_leaders(context: &Context) -> Result<Self> {
        let start_time = Instant::now();
        while start_time.elapsed() < TOPOLOGY_TIMEOUT {
            match Self::fetch(context).await {
                Ok(topology) => return Ok(topology),
                Err(_) => tokio::time::sleep(TOPOLOGY_RETRY_DELAY).await,
            }
        }
        Self::fetch(context).await
    }

    async fn fetch(context: &Context) -> Result<Self> {
        let shard_count = SHARDS_PER_NODE * context.node_ids.len() as u32;
        let statuses = try_join_all(context.node_ids.iter().map(|&node| context.admin.get_node_status(node))).await?;
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for (index, status) in statuses.iter().enumerate() {
            for replica in status.replicas.iter().filter(|replica| !replica.is_witness) {
                replicas
                    .entry(replica.shard)
                    .or_default()
                    .push((replica.leader != Some(context.node_ids[index]), index));
            }
        }
        let list_servers = |shard| {
            let mut servers = replicas.remove(&shard).with_context(|| format!("shard {shard} has no replica"))?;
            servers.sort_unstable();
            ensure!(!servers[0].0, "shard {shard} has no leader");
            Ok(servers.into_iter().map(|(_, index)| index).collect())
        };
        Ok(Self { shards: (0..shard_count).map(list_servers).collect::<Result<_>>()? })
    }
}

async fn enroll_device(
    context: &Context,
    address: &str,
    index: usize,
    invite: Invite,
) -> Result<(DeviceId, Enrollment)> {
    let household = invite.household;
    let private_key = DeviceKey::generate()?;
    let signing_request = private_key.build_signing_request()?;
    let (id, device_name) = (derive_device_id(&signing_request)?, format!("device-{index}"));
    let request =
        enrollment::Request::Enroll { household, secret: invite.secret, device_name, signing_request, is_leaf: false };
    let (connector, link) = (Connector::for_enrollment(&invite.trust_root)?, Link::new(derive_rng(0, "enrollment", 0)));
    for attempt in 1.. {
        let response = match link.connect_light(address, context).await {
            Ok(stream) => enrollment::send_request(&connector, stream, &request).await,
            Err(error) => Err(error.into()),
        };
        match response {
            Err(_) | Ok(Err(Refusal::Unavailable(_))) if attempt < MAX_ENROLLMENT_ATTEMPT_COUNT => {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            response => {
                let enrollment::Issued { certificate, trust_root, addresses, leader_address, .. } = response??;
                let credentials = Credentials { trust_root, certificate, private_key };
                return Ok((id, Enrollment { credentials, addresses, leader_address }));
            }
        }
    }
    unreachable!("the last attempt returns")
}

impl LightHousehold {
    /// Creates the household in the cloud, enrolls its devices and generates its history.
    pub async fn create(context: Arc<Context>, topology: Arc<Topology>, plan: HouseholdPlan) -> Result<Arc<Self>> {
        let (workload, index) = (&context.workload, plan.index);
        let mut rng = derive_rng(workload.seed, "light household", index as u64);
        let id = HouseholdId { shard: rng.random_range(0..topology.shards.len() as u32), suffix: rng.random() };
        let leader_index = topology.shards[id.shard as usize][0];
        let (admin, address) = (&context.node_admins[leader_index], &context.server_addresses[leader_index]);
        let mut request = build_request(workload, index);
        request.external_id = None;
        request.budgets.iter_mut().for_each(|budget| budget.escrow = 0);
        admin.create_household_with_id(id, &request).await.context("cannot create a light household")?;
        let mut enrollments = Vec::new();
        for index in 0..plan.devices.len() {
            let invite = admin.create_invite(id, "owner", Role::Owner).await?.parse()?;
            enrollments.push(enroll_device(&context, address, index, invite));
        }
        let enrolled = try_join_all(enrollments).await;
        let (actors, enrollments): (Vec<_>, _) = enrolled
            .with_context(|| format!("enrollment in light household {id}"))?
            .into_iter()
            .map(|(device, enrollment)| ((device, ActorId(rng.random())), enrollment))
            .unzip();
        let saved = SavedLightHousehold { model: Model::new(workload, id, &actors), enrollments };
        let household = Self::new(context, plan, saved);
        household.generate_history(&mut rng).await.with_context(|| format!("light household {id}"))?;
        Ok(household)
    }

    pub fn save(&self, entry: &SetupEntry) -> Result<()> {
        let save_device = |device: &LightDevice| {
            let book = &device.route.lock().book;
            let (addresses, leader_address) = (book.list_addresses(0), book.preferred.clone());
            Enrollment { credentials: device.credentials.clone(), addresses, leader_address }
        };
        let (model, enrollments) = (self.state.lock().model.clone(), self.devices.iter().map(save_device).collect());
        entry.write_state(&format_household_name(self.plan.index), &SavedLightHousehold { model, enrollments })
    }

    pub fn restore(context: Arc<Context>, plan: HouseholdPlan, entry: &SetupEntry) -> Result<Arc<Self>> {
        let saved = entry.read_state(&format_household_name(plan.index))?;
        Ok(Self::new(context, plan, saved))
    }

    fn new(context: Arc<Context>, plan: HouseholdPlan, saved: SavedLightHousehold) -> Arc<Self> {
        let workload = &context.workload;
        let mut rng = derive_rng(workload.seed, "light devices", plan.index as u64);
        let foreground_share = workload.light_devices.as_ref().map_or(0.0, |light| light.foreground_share);
        let create_device = |(index, enrollment): (usize, Enrollment)| LightDevice {
            index,
            credentials: enrollment.credentials,
            holder: HolderId(rng.random()),
            is_foreground: rng.random_bool(foreground_share),
            link: Link::new(derive_rng(rng.random(), "link", 0)),
            route: Mutex::new(Route::new(AddressBook::new(enrollment.addresses, enrollment.leader_address))),
            changed: Default::default(),
            is_probe_due: Default::default(),
            has_synchronized: Default::default(),
        };
        let devices = saved.enrollments.into_iter().enumerate().map(create_device).collect();
        let state = State {
            model: saved.model,
            rng,
            logs: plan
                .devices
                .iter()
                .map(|device| DeviceLog::new(device.kind, workload.get_cloud_link(device.kind)))
                .collect(),
            progress: vec![(ConnectionPhase::Offline, Default::default(), Default::default()); plan.devices.len()],
            saves: Vec::new(),
        };
        Arc::new(Self { context, plan, devices, state: Mutex::new(state), shutdown: Default::default() })
    }

    async fn generate_history(self: &Arc<Self>, rng: &mut Rng) -> Result<()> {
        let (workload, cohort) = (&self.context.workload, self.get_cohort());
        let start_s = -workload.run.history_days * DAY_S;
        for (name, &item_count) in &cohort.item_counts {
            let class_index = workload.find_item_class(name).context("item_counts was validated")?;
            let model = &mut self.state.lock().model;
            (0..item_count).for_each(|_| _ = model.insert_item(self.get_content(), 0, class_index, start_s));
        }
        self.sync_devices(&self.devices.iter().collect::<Vec<_>>()).await?;

        let outage_starts = self.plan.devices.iter().filter_map(|device| Some(device.outages.first()?.start_s));
        let cloud_times: Vec<f64> = outage_starts.filter(|&time_s| time_s > start_s).chain([0.0]).collect();
        let mut sync_times = [cloud_times.clone(), plan_sync_times(workload)].concat();
        sync_times.sort_by(f64::total_cmp);
        sync_times.dedup();
        let rates_per_s = [cohort.history_writes_per_day / DAY_S, cohort.history_actions_per_day / DAY_S];
        let mut steps = plan_steps(&self.plan, rng, [start_s, 0.0], rates_per_s).into_iter().peekable();
        for sync_s in sync_times {
            while let Some((time_s, step)) = steps.next_if(|&(time_s, _)| time_s < sync_s) {
                self.run_history_step(rng, time_s, step)?;
            }
            let (reachable, offline): (Vec<_>, Vec<_>) = self.devices.iter().partition(|device| {
                let plan = &self.plan.devices[device.index];
                !plan.is_offline_at(sync_s) || plan.outages[0].start_s == sync_s
            });
            // The second pass delivers what later devices gave their peer.
            for device in offline.iter().chain(&offline) {
                let peer_kind = self.plan.devices[device.index].peer_kind;
                if let Some(peer_index) = self.plan.devices.iter().position(|peer| Some(peer.kind) == peer_kind) {
                    self.state.lock().model.exchange_writes(device.index, peer_index);
                }
            }
            if cloud_times.contains(&sync_s) {
                self.sync_devices(&reachable).await?;
            }
        }
        self.state.lock().model.writes.shrink_to_fit();
        Ok(())
    }

    fn run_history_step(&self, rng: &mut Rng, time_s: f64, step: Step) -> Result<()> {
        let (workload, cohort, model) = (&self.context.workload, self.get_cohort(), &mut self.state.lock().model);
        let Some(device_index) = self.draw_device(rng) else { return Ok(()) };
        if matches!(step, Step::Write) {
            model.generate_write(self.get_content(), rng, &cohort.write_mix, device_index, time_s);
        } else if [time_s, 0.0].into_iter().all(|time_s| self.plan.devices[device_index].is_offline_at(time_s))
            && let Some(class_index) = draw_action_class(workload, cohort, rng)
        {
            let mut replica = self.open_replica(model, device_index);
            let planned = replica.plan_action(rng, class_index, workload.action_classes[class_index].retry_limit);
            replica.submit_action(planned, time_s)?;
        }
        Ok(())
    }

    /// Synchronizes the devices that have pending writes, and then those that lack one of them.
    async fn sync_devices(self: &Arc<Self>, devices: &[&LightDevice]) -> Result<()> {
        for is_upload_pass in [true, false] {
            let is_due = |device: &&&LightDevice| {
                let model = &self.state.lock().model;
                let own = &model.devices[device.index];
                match is_upload_pass {
                    true => own.visible != own.positioned,
                    false => {
                        let mut others = devices.iter().map(|other| &model.devices[other.index]);
                        own.head.position == 0 || others.any(|other| other.visible != own.visible)
                    }
                }
            };
            let due: Vec<_> = devices.iter().filter(is_due).collect();
            try_join_all(
                due.into_iter().map(|device| self.run_connections(device, Goal::Synchronize)).collect::<Vec<_>>(),
            )
            .await?;
        }
        Ok(())
    }
}

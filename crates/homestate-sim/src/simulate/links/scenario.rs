//! One seed: a hub stays online, the other devices return with their backlogs, and then act behind a large push.

use anyhow::{Result, ensure};
use homestate::{
    Store,
    action::{Action, ActionState, Executor},
};
use rand::{Rng as _, RngCore as _, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;

use super::{
    Environment,
    channel::{DOWN, Profile, UP},
    client::Client,
    directory::Directory,
};
use crate::simulate::{Counts, Options, choose, cloud::Cloud, history::History, household::Household, kinds::Kinds};

pub const STEP_MS: u64 = 25;
const SETUP_TIMEOUT_MS: u64 = 120_000;
/// The required bytes of a write beyond its value: its key and its version, and an actor's entry in the manifest.
const WRITE_BYTES: u64 = 16;
const ACTOR_BYTES: u64 = 40;
/// Of a read in a request, and of a held action's record or decision in the log.
const READ_BYTES: u64 = 40;
const RECORD_BYTES: u64 = 200;
/// The hub has the link that never limits the others.
const HUB: usize = 0;

/// What the devices have to exchange.
#[derive(Default)]
struct Load {
    /// By device.
    upload_bytes: Vec<u64>,
    /// By device: the actors of its own writes, which the log returns to it with their positions.
    actor_bytes: Vec<u64>,
    item_count: usize,
    /// With the index of the submitter.
    request_ids: Vec<(usize, String)>,
}

struct Scenario {
    random: SmallRng,
    cloud: Cloud,
    household: homestate::HouseholdId,
    history: History,
    directory: Directory,
    origin: Instant,
    clients: Vec<Client>,
    /// The first ones of `clients`.
    online_count: usize,
    load: Load,
}

/// Returns the trace hash and the counts, or the first violation.
pub fn run_scenario(seed: u64, options: &Options) -> Result<(u64, Counts)> {
    let mut scenario = Scenario::set_up(seed, options)?;
    scenario.run_return()?;
    scenario.run_push()?;
    let expected_items = scenario.clients[HUB].device.store.list("")?.items;
    for (index, client) in scenario.clients.iter().enumerate() {
        let items = client.device.store.list("")?.items;
        let is_same = |(item, expected): (&homestate::Item, &homestate::Item)| {
            item.key == expected.key && item.iter_values().eq(expected.iter_values())
        };
        ensure!(items.iter().zip(&expected_items).all(is_same), "device {index} differs from the hub");
    }
    scenario.history.check()
}

fn is_decided(store: &Store, request_id: &str) -> Result<bool> {
    Ok(store.get_action_status(request_id)?.state != ActionState::Held)
}

impl Scenario {
    fn set_up(seed: u64, options: &Options) -> Result<Self> {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut cloud = Cloud::new(random.random(), &Kinds::default());
        let id = cloud.list_households()[0];
        let mut household = Household::new(id, random.random(), Kinds::default(), false);
        household.request_creation(&mut cloud)?;
        let is_answered = |household: &mut Household, _: &mut Cloud| Ok(!household.has_requests());
        let run_until = |household: &mut Household,
                         cloud: &mut Cloud,
                         condition: fn(&mut Household, &mut Cloud) -> Result<bool>| {
            while !condition(household, cloud)? {
                ensure!(cloud.now_ms < SETUP_TIMEOUT_MS, "timed out in the setup of the links");
                cloud.run_step(STEP_MS)?;
                household.run_step(cloud, STEP_MS)?;
            }
            Ok(())
        };
        run_until(&mut household, &mut cloud, is_answered)?;
        household.request_devices(&mut cloud);
        run_until(&mut household, &mut cloud, is_answered)?;
        run_until(&mut household, &mut cloud, Household::poll_full_sync)?;
        household.close_connections(|_| true);

        let (history, mut directory) = (History::new(options.trace.then_some(0)), Directory::default());
        directory.publish_addresses(cloud.now_ms, &mut random);
        let create_client = |(index, device)| {
            let profile = if index == HUB { Profile::FAST } else { Profile::draw(&mut random) };
            history.log(format_args!("device {index} has {profile:?}"));
            Client::new(device, profile, directory.list.addresses.clone(), random.random())
        };
        let clients: Vec<Client> = household.devices.into_iter().enumerate().map(create_client).collect();
        let load =
            Load { upload_bytes: vec![0; clients.len()], actor_bytes: vec![0; clients.len()], ..Load::default() };
        Ok(Self {
            random,
            cloud,
            household: id,
            history,
            directory,
            origin: Instant::now(),
            clients,
            online_count: 1,
            load,
        })
    }

    fn run_step(&mut self) -> Result<()> {
        self.cloud.run_step(STEP_MS)?;
        self.history.advance_to(self.cloud.now_ms);
        self.clients.iter().for_each(|client| client.device.clock.advance(STEP_MS));
        let (cloud, history, directory) = (&mut self.cloud, &mut self.history, &self.directory);
        let mut environment = Environment { cloud, household: self.household, directory, history, origin: self.origin };
        self.clients[..self.online_count].iter_mut().try_for_each(|client| client.run_step(&mut environment))
    }

    fn run_for(&mut self, duration_ms: u64) -> Result<()> {
        (0..duration_ms / STEP_MS).try_for_each(|_| self.run_step())
    }

    /// Runs until `condition` holds for each of `deadlines_ms`, whose indexes are those of the devices.
    fn run_until(
        &mut self,
        goal: &str,
        deadlines_ms: Vec<u64>,
        condition: impl Fn(&Self, usize) -> Result<bool>,
    ) -> Result<()> {
        let (start_ms, mut pending) = (self.cloud.now_ms, Vec::from_iter(deadlines_ms.into_iter().enumerate()));
        while !pending.is_empty() {
            self.run_for(4 * STEP_MS)?;
            for (index, deadline_ms) in std::mem::take(&mut pending) {
                if condition(self, index)? {
                    self.history.log(format_args!(
                        "device {index} has {goal}, {} ms before its limit",
                        deadline_ms as i64 - self.cloud.now_ms as i64
                    ));
                    continue;
                }
                let (profile, elapsed_ms) = (self.clients[index].profile, self.cloud.now_ms - start_ms);
                ensure!(
                    self.cloud.now_ms < deadline_ms,
                    "device {index} lacks {goal} after {elapsed_ms} ms, on {profile:?}"
                );
                pending.push((index, deadline_ms));
            }
        }
        Ok(())
    }

    /// Saves a value that does not compress.
    fn put_value(&mut self, index: usize, byte_count: usize) -> Result<()> {
        let (device, mut value) = (&mut self.clients[index].device, vec![0; byte_count]);
        self.random.fill_bytes(&mut value);
        device.store.put(&format!("note/{}", self.load.item_count), value)?;
        (device.revision, self.load.item_count) = (device.revision + 1, self.load.item_count + 1);
        self.load.upload_bytes[index] += byte_count as u64 + WRITE_BYTES;
        Ok(())
    }

    fn submit_action(&mut self, index: usize, read_count: u64) -> Result<()> {
        let (device, request_id) = (&mut self.clients[index].device, self.load.request_ids.len().to_string());
        let read_item = |_| Ok(device.store.get(&format!("rule/{:032x}", self.random.random::<u128>()))?.token);
        let reads = (0..read_count).map(read_item).collect::<Result<_>>()?;
        device.store.submit_action(Action { reads, executor: Executor::None, ..Action::new(&request_id, "book") })?;
        device.revision += 1;
        self.clients[index].record_action();
        self.load.upload_bytes[index] += read_count * READ_BYTES + RECORD_BYTES;
        self.load.request_ids.push((index, request_id));
        Ok(())
    }

    fn save_backlog(&mut self, index: usize) -> Result<()> {
        match self.random.random_range(0..4) {
            0 => self.put_value(index, 50_000)?,
            1 => (0..60).try_for_each(|_| self.put_value(index, 500))?,
            // Each process writes under a new actor.
            2 => {
                for _ in 0..150 {
                    self.clients[index].device.restart(self.random.random())?;
                    self.put_value(index, 100)?;
                    self.load.upload_bytes[index] += ACTOR_BYTES;
                    self.load.actor_bytes[index] += ACTOR_BYTES;
                }
            }
            _ => self.submit_action(index, 800)?,
        }
        if self.random.random() { self.submit_action(index, 1) } else { Ok(()) }
    }

    fn has_decisions(&self, index: usize) -> Result<bool> {
        let mut own_ids = self.load.request_ids.iter().filter(|(submitter, _)| *submitter == index);
        own_ids.try_fold(true, |has_all, (_, id)| Ok(has_all && is_decided(&self.clients[index].device.store, id)?))
    }

    fn has_uploaded(&self, index: usize) -> Result<bool> {
        Ok(self.clients[index].device.store.get_status()?.unsynced_writes == 0 && self.has_decisions(index)?)
    }

    fn has_all_items(&self, index: usize) -> Result<bool> {
        let get_position = |index: usize| anyhow::Ok(self.clients[index].device.store.get_status()?.position);
        Ok(get_position(index)? >= get_position(HUB)?
            && self.clients[index].device.store.list("")?.items.len() == self.load.item_count)
    }

    fn get_required_bytes(&self, index: usize) -> [u64; 2] {
        let upload_bytes = self.load.upload_bytes[index];
        [upload_bytes, self.load.upload_bytes.iter().sum::<u64>() - upload_bytes + self.load.actor_bytes[index]]
    }

    fn compute_deadline_ms(&self, client: &Client, byte_counts: [u64; 2], unresponsive_count: u64) -> u64 {
        let unresponsive_count = unresponsive_count.max(client.count_undetected_addresses(&self.directory));
        self.cloud.now_ms + client.profile.compute_time_limit_ms(byte_counts, unresponsive_count)
    }

    /// Returns each device's deadline for the required bytes in `directions`, from now on.
    fn compute_deadlines_ms(&self, directions: &[usize], unresponsive_count: u64) -> Vec<u64> {
        let compute_deadline_ms = |(index, client): (usize, &Client)| {
            let required_bytes = self.get_required_bytes(index);
            let byte_counts =
                [UP, DOWN].map(|direction| if directions.contains(&direction) { required_bytes[direction] } else { 0 });
            self.compute_deadline_ms(client, byte_counts, unresponsive_count)
        };
        self.clients.iter().enumerate().map(compute_deadline_ms).collect()
    }

    /// Returns each device's deadline for a download that it does not know of yet.
    fn compute_push_deadlines_ms(&self, unresponsive_count: u64) -> Vec<u64> {
        let add_idle_ms = |(deadline_ms, client): (u64, &Client)| {
            deadline_ms + client.profile.compute_idle_limit_ms(client.empty_session_count)
        };
        self.compute_deadlines_ms(&[DOWN], unresponsive_count).into_iter().zip(&self.clients).map(add_idle_ms).collect()
    }

    /// The devices return, perhaps after every address that they know has been retired.
    fn run_return(&mut self) -> Result<()> {
        self.put_value(HUB, 30_000)?;
        (1..self.clients.len()).try_for_each(|index| self.save_backlog(index))?;
        let unresponsive_count = self.directory.count_unresponsive(&self.directory.list.addresses);
        let deadline_ms = self.compute_deadlines_ms(&[UP], unresponsive_count)[HUB];
        self.run_until("its upload confirmed", vec![deadline_ms], Self::has_uploaded)?;
        let start_ms = self.cloud.now_ms;
        if self.random.random() {
            self.move_cloud()?;
        }
        self.online_count = self.clients.len();

        // An acknowledgement may wait behind the download.
        let unresponsive_count = self.directory.count_unresponsive(&self.directory.list.addresses);
        let deadlines_ms = self.compute_deadlines_ms(&[UP, DOWN], unresponsive_count + 1);
        self.run_until("its backlog confirmed and decided", deadlines_ms, Self::has_uploaded)?;
        self.run_until("the others' backlogs", self.compute_push_deadlines_ms(0), Self::has_all_items)?;
        self.check_traffic(start_ms)
    }

    /// The hub learns the new addresses from its session, and the others from the hub or from their users.
    fn move_cloud(&mut self) -> Result<()> {
        self.history.count_event("link.changed_addresses");
        self.directory.publish_addresses(self.cloud.now_ms, &mut self.random);
        self.run_for(500)?;
        self.directory.retire_addresses(&mut self.random);
        self.online_count = self.clients.len();
        let duration_ms = choose(&mut self.random, &[500, 15_000]);
        self.run_for(duration_ms)?;
        let list = self.clients[HUB].route.book.get_newest_list().clone();
        for client in &mut self.clients[1..] {
            match self.random.random_bool(0.7) {
                true => client.receive_peer_addresses(list.clone()),
                false => client.set_addresses(self.directory.list.addresses.clone()),
            }
        }
        Ok(())
    }

    /// The hub writes one large value or a stream of small ones, and each other device submits an action meanwhile.
    fn run_push(&mut self) -> Result<()> {
        self.load.upload_bytes.fill(0);
        self.load.actor_bytes.fill(0);
        let start_ms = self.cloud.now_ms;
        self.clients.iter_mut().for_each(|client| client.reset_counts(start_ms));
        let (value_count, value_bytes) = choose(&mut self.random, &[(1, 80_000), (80, 1_000)]);
        for _ in 0..value_count {
            self.put_value(HUB, value_bytes)?;
            self.run_step()?;
        }
        self.run_for(1_000)?;
        (1..self.clients.len()).try_for_each(|index| self.submit_action(index, 1))?;
        let compute_deadline_ms = |client: &Client| match client.profile.session_ms {
            None => self.cloud.now_ms + client.profile.compute_decision_limit_ms(),
            Some(_) => self.compute_deadline_ms(client, [0; 2], 1),
        };
        self.run_until("its decision", self.clients.iter().map(compute_deadline_ms).collect(), Self::has_decisions)?;
        self.run_until("the push", self.compute_push_deadlines_ms(1), Self::has_all_items)?;
        self.check_traffic(start_ms)
    }

    fn check_traffic(&mut self, start_ms: u64) -> Result<()> {
        for (index, client) in self.clients.iter().enumerate().skip(1) {
            let (Client { profile, handshake_count, .. }, duration_ms) = (client, self.cloud.now_ms - start_ms);
            ensure!(
                *handshake_count <= profile.compute_handshake_limit(duration_ms),
                "device {index} opened {handshake_count} connections in {duration_ms} ms, on {profile:?}"
            );
            let (byte_counts, required_bytes) = (client.count_bytes(self.cloud.now_ms), self.get_required_bytes(index));
            let limits =
                [UP, DOWN].map(|direction| profile.compute_byte_limit(direction, required_bytes, *handshake_count));
            let description = format!(
                "device {index} sent and received {byte_counts:?} bytes of at most {limits:?}, for {required_bytes:?} in {handshake_count} connections on {profile:?}"
            );
            ensure!(byte_counts[UP] <= limits[UP] && byte_counts[DOWN] <= limits[DOWN], description);
            self.history.log(format_args!("{description}"));
            self.history.count_event("checked.link_bounds");
        }
        Ok(())
    }
}

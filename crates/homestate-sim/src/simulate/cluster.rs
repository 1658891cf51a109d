//! One Raft cluster, with the households' logs and hosts on its nodes.
//!
//! A node that believes that it leads a shard serves its households, even if it has been deposed. A paused node keeps
//! its hosts, and resumes with them.

use std::{cell::RefCell, collections::BTreeMap};

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use homestate_consensus::{NodeId, ShardId, simulation::World};
use homestate_core::{
    EpochId, HouseholdId, Position, Principal, memory_log::MemoryLog, request::Request, restore::ArchiveProgress,
};
use homestate_server::state_machine::Entry;
use rand::{Rng as _, seq::IndexedRandom};

use super::{
    host::{Caller, HostDriver, HostSettings, HostState, SimulatedIo},
    socket::Socket,
};

/// The households' logs after some entries of each shard.
#[derive(Clone)]
pub struct Logs {
    pub households: BTreeMap<HouseholdId, MemoryLog>,
    pub applied_counts: BTreeMap<ShardId, usize>,
}

impl Logs {
    pub fn new(households: BTreeMap<HouseholdId, MemoryLog>) -> Self {
        Self { applied_counts: households.keys().map(|household| (household.shard, 0)).collect(), households }
    }

    /// Applies the new part of `payloads`, which are the shard's entries from the first.
    pub fn apply_entries(&mut self, shard: ShardId, payloads: &[Bytes]) -> Result<()> {
        let applied_count = self.applied_counts.insert(shard, payloads.len()).unwrap_or(0);
        for payload in payloads[applied_count..].iter().filter(|payload| !payload.is_empty()) {
            match Entry::decode(payload).map_err(|error| anyhow!(error))? {
                Entry::Append { household, append } => self.get_log(household).apply(&append)?,
                entry => bail!("no simulated code proposes {entry:?}"),
            };
        }
        Ok(())
    }

    pub fn get_log(&mut self, household: HouseholdId) -> &mut MemoryLog {
        self.households.get_mut(&household).expect("every household has a log")
    }
}

struct Server {
    logs: Logs,
    /// By shard that the node leads: the term, and the epoch of the hosts that start in it.
    led_shards: BTreeMap<ShardId, (u64, EpochId)>,
    hosts: BTreeMap<HouseholdId, HostDriver>,
}

pub struct Cluster {
    pub world: World,
    /// The number of restores before this cluster was created.
    pub generation: u64,
    /// The wall time at the world's time 0.
    origin_ms: i64,
    /// What every disk holds before the first entry.
    pub initial_logs: Logs,
    /// What the archive has acknowledged, if there is one.
    pub archived_positions: Option<BTreeMap<HouseholdId, Position>>,
    servers: BTreeMap<NodeId, Server>,
    pub started_host_count: u64,
}

pub fn draw_epoch(world: &mut World) -> EpochId {
    EpochId(world.random.random::<u64>() | 1)
}

impl Cluster {
    pub fn new(world: World, generation: u64, origin_ms: i64, initial_logs: Logs) -> Self {
        Self {
            world,
            generation,
            origin_ms,
            initial_logs,
            archived_positions: None,
            servers: BTreeMap::new(),
            started_host_count: 0,
        }
    }

    /// Brings the node's log to its state machine's applied index, which a crash may have lowered.
    pub fn get_log(&mut self, node: NodeId, household: HouseholdId) -> Result<&mut MemoryLog> {
        let shard = household.shard;
        let logs = &mut get_server(&mut self.servers, &self.initial_logs, node).logs;
        let state_machine = &self.world.machines[&node].disk.state_machine;
        let applied_count = state_machine.get_applied_index(shard) as usize;
        if applied_count < logs.applied_counts[&shard] {
            let initial_logs = self.initial_logs.households.iter().filter(|(id, _)| id.shard == shard);
            logs.households.extend(initial_logs.map(|(id, log)| (*id, log.clone())));
            logs.applied_counts.insert(shard, 0);
        }
        if applied_count > logs.applied_counts[&shard] {
            logs.apply_entries(shard, &state_machine.get_payloads(shard))?;
        }
        Ok(logs.get_log(household))
    }

    fn get_archive_progress(&self, household: HouseholdId) -> ArchiveProgress {
        let position =
            self.archived_positions.as_ref().map(|positions| positions.get(&household).copied().unwrap_or(0));
        position.map_or(ArchiveProgress::Disabled, ArchiveProgress::Through)
    }

    /// Lists the nodes that serve `shard`, paused and deposed ones included.
    pub fn list_serving_nodes(&self, shard: ShardId) -> Vec<NodeId> {
        self.servers
            .iter()
            .filter(|(_, server)| server.led_shards.contains_key(&shard))
            .map(|(node, _)| *node)
            .collect()
    }

    /// Runs `operation` on the slot of the household's host on `node`.
    fn with_host<T>(
        &mut self,
        settings: &HostSettings,
        (node, household): (NodeId, HouseholdId),
        operation: impl FnOnce(&mut Option<HostDriver>, &SimulatedIo<'_>, &mut World) -> T,
    ) -> Result<T> {
        self.get_log(node, household)?;
        let shard_time_ms = self.world.get_cluster_time_ms(node).map(|time_ms| self.origin_ms + time_ms as i64);
        let archive_progress = self.get_archive_progress(household);
        let Server { logs, hosts, .. } = self.servers.get_mut(&node).expect("created above");
        let io = SimulatedIo { settings, log: RefCell::new(logs.get_log(household)), shard_time_ms, archive_progress };
        let mut slot = hosts.remove(&household);
        let result = operation(&mut slot, &io, &mut self.world);
        hosts.extend(slot.map(|host| (household, host)));
        Ok(result)
    }

    /// Runs `operation` on the household's host on a random serving node, and starts that host if necessary.
    fn with_any_host<T>(
        &mut self,
        settings: &HostSettings,
        household: HouseholdId,
        operation: impl FnOnce(&mut HostDriver, &SimulatedIo<'_>, &mut World) -> T,
    ) -> Result<Option<(NodeId, T)>> {
        let Some(&node) = self.list_serving_nodes(household.shard).choose(&mut self.world.random) else {
            return Ok(None);
        };
        let (term, epoch) = self.servers[&node].led_shards[&household.shard];
        self.started_host_count += u64::from(!self.servers[&node].hosts.contains_key(&household));
        self.with_host(settings, (node, household), |slot, io, world| {
            Some((
                node,
                operation(slot.get_or_insert_with(|| HostDriver::new(household, node, term, epoch)), io, world),
            ))
        })
    }

    /// Returns `None` if no node serves the household.
    pub fn open_session(
        &mut self,
        settings: &HostSettings,
        household: HouseholdId,
        principal: Principal,
    ) -> Result<Option<Socket>> {
        let generation = self.generation;
        let opened = self.with_any_host(settings, household, |host, io, world| {
            host.open_session(io, world, generation, principal)
        })?;
        Ok(opened.map(|(_, socket)| socket))
    }

    /// Returns `None` if no node serves the household.
    pub fn submit_call(
        &mut self,
        settings: &HostSettings,
        household: HouseholdId,
        principal: Principal,
        request: Request,
    ) -> Result<Option<(NodeId, Caller)>> {
        self.with_any_host(settings, household, |host, io, world| {
            host.submit_call(io, world.now_ms, principal, request)
        })
    }

    pub fn request_reevaluation(&mut self) {
        self.servers
            .values_mut()
            .flat_map(|server| server.hosts.values_mut())
            .for_each(HostDriver::request_reevaluation);
    }

    fn stop_hosts(
        &mut self,
        settings: &HostSettings,
        node: NodeId,
        is_stopped: impl Fn(&HouseholdId) -> bool,
    ) -> Result<()> {
        for household in self.servers[&node].hosts.keys().copied().filter(is_stopped).collect::<Vec<_>>() {
            self.with_host(settings, (node, household), |slot, io, _| slot.take().expect("listed above").stop(io))?;
        }
        Ok(())
    }

    /// Ends every session and call.
    pub fn stop(mut self, settings: &HostSettings) -> Result<()> {
        self.servers
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .try_for_each(|node| self.stop_hosts(settings, node, |_| true))
    }

    /// Follows the nodes' changes of leadership, and runs the hosts that are due.
    pub fn run_step(&mut self, settings: &HostSettings) -> Result<()> {
        for node in self.world.list_nodes() {
            if !self.world.is_paused(node) {
                self.update_led_shards(settings, node)?;
                self.run_hosts(settings, node)?;
            }
        }
        Ok(())
    }

    fn update_led_shards(&mut self, settings: &HostSettings, node: NodeId) -> Result<()> {
        for shard in self.initial_logs.applied_counts.keys().copied().collect::<Vec<_>>() {
            let term = self.world.get_hint(node, shard).filter(|leader| leader.node == node).map(|leader| leader.term);
            if term == self.servers.get(&node).and_then(|server| server.led_shards.get(&shard)).map(|(term, _)| *term) {
                continue;
            }
            let led_shards = &mut get_server(&mut self.servers, &self.initial_logs, node).led_shards;
            led_shards.remove(&shard);
            led_shards.extend(term.map(|term| (shard, (term, draw_epoch(&mut self.world)))));
            self.stop_hosts(settings, node, |household| household.shard == shard)?;
        }
        Ok(())
    }

    fn run_hosts(&mut self, settings: &HostSettings, node: NodeId) -> Result<()> {
        let hosts = self.servers.get(&node).into_iter().flat_map(|server| &server.hosts);
        let due: Vec<_> = hosts
            .filter(|(id, host)| host.is_due(&self.world, self.get_archive_progress(**id)))
            .map(|(household, _)| *household)
            .collect();
        for household in due {
            let run_steps = |slot: &mut Option<HostDriver>, io: &SimulatedIo<'_>, world: &mut World| {
                slot.as_mut().expect("listed above").run_steps(io, world)
            };
            let state = self.with_host(settings, (node, household), run_steps)??;
            if state == HostState::Failed {
                let led_shards = &mut self.servers.get_mut(&node).expect("it has a host").led_shards;
                led_shards.entry(household.shard).and_modify(|(_, epoch)| *epoch = draw_epoch(&mut self.world));
            }
            if state != HostState::Active {
                self.stop_hosts(settings, node, |id| *id == household)?;
            }
        }
        Ok(())
    }
}

fn get_server<'a>(servers: &'a mut BTreeMap<NodeId, Server>, initial_logs: &Logs, node: NodeId) -> &'a mut Server {
    servers.entry(node).or_insert_with(|| Server {
        logs: initial_logs.clone(),
        led_shards: BTreeMap::new(),
        hosts: BTreeMap::new(),
    })
}

//! One Raft cluster, with the households' hosts on its nodes.
//!
//! A node that believes that it leads a shard serves its households, even if it has been deposed. A paused node keeps
//! its hosts, and resumes with them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use homestate_consensus::{NodeId, Priority, ShardId, node::Request as RaftRequest, simulation::World};
use homestate_core::{
    EpochId, HouseholdId, Position, Principal, log::HouseholdLog, request::Request, restore::ArchiveProgress,
    wire::CloseReason,
};
use homestate_server::state_machine::Entry;
use rand::{Rng as _, seq::IndexedRandom};

use super::{
    feed::FeedConsumer,
    host::{Caller, HostDriver, HostSettings, HostState, SimulatedIo},
    reference::Reference,
    socket::Socket,
    storage::{get_storage, with_log},
};

#[derive(Default)]
struct Server {
    /// By shard that the node leads: the term, and the epoch of the hosts that start in it.
    led_shards: BTreeMap<ShardId, (u64, EpochId)>,
    hosts: BTreeMap<HouseholdId, HostDriver>,
}

pub struct Cluster {
    pub world: World,
    /// The number of restores before this cluster was created.
    pub generation: u64,
    pub reference: Reference,
    /// The node whose files were damaged. No other may report damage.
    pub damaged_node: Option<NodeId>,
    /// The nodes that the operator has removed and switched off.
    pub retired_nodes: Vec<NodeId>,
    /// What the archive has acknowledged, if there is one.
    pub archived_positions: Option<BTreeMap<HouseholdId, Position>>,
    servers: BTreeMap<NodeId, Server>,
    pub started_host_count: u64,
    pub feed: FeedConsumer,
}

pub fn draw_epoch(world: &mut World) -> EpochId {
    EpochId(world.random.random::<u64>() | 1)
}

impl Cluster {
    pub fn new(world: World, generation: u64, households: &[HouseholdId]) -> Self {
        Self {
            world,
            generation,
            reference: Reference::new(households),
            damaged_node: None,
            retired_nodes: Vec::new(),
            archived_positions: None,
            servers: BTreeMap::new(),
            started_host_count: 0,
            feed: FeedConsumer::default(),
        }
    }

    pub fn has_busy_host(&self, household: HouseholdId) -> bool {
        self.servers.values().filter_map(|server| server.hosts.get(&household)).any(HostDriver::is_busy)
    }

    /// Commits the logs of `source` to a settled cluster that serves nothing yet.
    pub fn load_logs(&mut self, source: Reference) -> Result<()> {
        for (household, log) in source.households {
            let appends = log.appends.into_iter().map(|append| Entry::Append { household, append });
            for entry in appends.chain(log.is_deleted.then_some(Entry::DeleteHousehold { household })) {
                let (shard, leader, data) = (household.shard, self.world.get_leader(household.shard), entry.encode());
                self.world.call(
                    leader.node,
                    RaftRequest::Propose { shard, term: leader.term, data, priority: Priority::Bulk },
                )?;
            }
        }
        self.update_reference()
    }

    pub fn update_reference(&mut self) -> Result<()> {
        self.world.checker.logs.iter().try_for_each(|(shard, payloads)| self.reference.apply_entries(*shard, payloads))
    }

    /// Returns `None` if the node is stopped, or if its copy is damaged or cannot be opened.
    pub fn read_log<T>(
        &self,
        node: NodeId,
        household: HouseholdId,
        read: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>,
    ) -> Result<Option<T>> {
        let result = get_storage(&self.world, node).map(|storage| with_log(Some(&storage), household, read));
        Ok(result.filter(|result| result.is_ok() || !self.may_be_unreadable(node)).transpose()?)
    }

    pub fn get_archive_progress(&self, household: HouseholdId) -> ArchiveProgress {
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
    ) -> T {
        let shard_time_ms = self.world.get_cluster_time_ms(node).map(|time_ms| time_ms as i64);
        let (storage, archive_progress) = (get_storage(&self.world, node), self.get_archive_progress(household));
        let io = SimulatedIo { settings, household, storage, shard_time_ms, archive_progress };
        let hosts = &mut self.servers.entry(node).or_default().hosts;
        let mut slot = hosts.remove(&household);
        let result = operation(&mut slot, &io, &mut self.world);
        hosts.extend(slot.map(|host| (household, host)));
        result
    }

    /// Runs `operation` on the household's host on a random serving node, and starts that host if necessary.
    fn with_any_host<T>(
        &mut self,
        settings: &HostSettings,
        household: HouseholdId,
        operation: impl FnOnce(&mut HostDriver, &SimulatedIo<'_>, &mut World) -> T,
    ) -> Option<(NodeId, T)> {
        let node = *self.list_serving_nodes(household.shard).choose(&mut self.world.random)?;
        if self.is_deleted(node, household) {
            return None;
        }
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
    ) -> Option<Socket> {
        let generation = self.generation;
        let opened = self
            .with_any_host(settings, household, |host, io, world| host.open_session(io, world, generation, principal));
        let is_deleted =
            || self.list_serving_nodes(household.shard).iter().any(|node| self.is_deleted(*node, household));
        let refusal = || is_deleted().then(|| Socket::create_refused(generation, CloseReason::HouseholdDeleted));
        opened.map(|(_, socket)| socket).or_else(refusal)
    }

    /// Returns `None` if no node serves the household.
    pub fn submit_call(
        &mut self,
        settings: &HostSettings,
        household: HouseholdId,
        principal: Principal,
        request: Request,
    ) -> Option<(NodeId, Caller)> {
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

    fn stop_hosts(&mut self, settings: &HostSettings, node: NodeId, is_stopped: impl Fn(&HouseholdId) -> bool) {
        for household in self.servers[&node].hosts.keys().copied().filter(is_stopped).collect::<Vec<_>>() {
            self.with_host(settings, (node, household), |slot, io, _| slot.take().expect("listed above").stop(io));
        }
    }

    /// Ends every session and call.
    pub fn stop(mut self, settings: &HostSettings) {
        for node in self.servers.keys().copied().collect::<Vec<_>>() {
            self.stop_hosts(settings, node, |_| true);
        }
    }

    /// Follows the nodes' changes of leadership, and runs the hosts that are due.
    pub fn run_step(&mut self, settings: &HostSettings) -> Result<()> {
        for node in self.world.list_nodes() {
            if !self.world.is_paused(node) {
                self.update_led_shards(settings, node);
                self.follow_deletions(settings, node)?;
                self.run_hosts(settings, node)?;
            }
        }
        self.poll_feed()?;
        self.run_background_work()
    }

    fn is_deleted(&self, node: NodeId, household: HouseholdId) -> bool {
        get_storage(&self.world, node).is_some_and(|storage| storage.is_deleted(household))
    }

    /// Stops the hosts of deleted households. A replica that has applied a deletion must show it, whatever its faults.
    fn follow_deletions(&mut self, settings: &HostSettings, node: NodeId) -> Result<()> {
        let deleted = self.reference.households.iter().filter(|(_, log)| log.is_deleted);
        for household in deleted.map(|(household, _)| *household).collect::<Vec<_>>() {
            let applied_index =
                self.world.get_state_machine(node).map(|state| state.get_applied_index(household.shard));
            let is_current = applied_index >= Some(self.reference.applied_counts[&household.shard] as u64);
            let is_deleted = self.is_deleted(node, household);
            ensure!(is_deleted || !is_current, "node {node} lacks the deletion of household {household}");
            if is_deleted && self.servers.contains_key(&node) {
                self.stop_hosts(settings, node, |id| *id == household);
            }
        }
        Ok(())
    }

    fn update_led_shards(&mut self, settings: &HostSettings, node: NodeId) {
        for shard in self.reference.applied_counts.keys().copied().collect::<Vec<_>>() {
            let term = self.world.get_hint(node, shard).filter(|leader| leader.node == node).map(|leader| leader.term);
            if term == self.servers.get(&node).and_then(|server| server.led_shards.get(&shard)).map(|(term, _)| *term) {
                continue;
            }
            let led_shards = &mut self.servers.entry(node).or_default().led_shards;
            led_shards.remove(&shard);
            led_shards.extend(term.map(|term| (shard, (term, draw_epoch(&mut self.world)))));
            self.stop_hosts(settings, node, |household| household.shard == shard);
        }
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
            let state = self.with_host(settings, (node, household), run_steps)?;
            if let HostState::Unreadable(error) = &state {
                ensure!(self.may_be_unreadable(node), "household {household} on node {node}: {error}");
            }
            if matches!(state, HostState::Failed | HostState::Unreadable(_)) {
                let led_shards = &mut self.servers.get_mut(&node).expect("it has a host").led_shards;
                led_shards.entry(household.shard).and_modify(|(_, epoch)| *epoch = draw_epoch(&mut self.world));
            }
            if state != HostState::Active {
                self.stop_hosts(settings, node, |id| *id == household);
            }
        }
        Ok(())
    }
}

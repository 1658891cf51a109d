//! The servers: an authority on each node that believes it leads the household's shard.
//!
//! This follows the server's household driver. A round is proposed or confirmed in the authority's term, and any
//! failure drops the authority with its sessions. A paused node keeps its authority, and resumes with it.
//!
//! A restore from backup starts a new *generation*: every node's log becomes the backup, and the Raft entries of
//! earlier generations are ignored, as if the cluster had been created again.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result};
use homestate_consensus::{
    NodeId, Priority, ShardId,
    node::{Request as RaftRequest, RequestId},
    simulation::World,
};
use homestate_core::{
    EpochId, Principal,
    authority::{Authority, Round, SessionId, prepare_restore_hold},
    contract::{Outbox, get_outbox},
    memory_log::MemoryLog,
    record::Append,
    wire::Message,
};
use rand::Rng as _;

use super::history::History;

pub const SHARD: ShardId = 0;
/// Monday, 2027-01-04, 12:00 UTC. Simulated wall clocks count from here.
pub const ORIGIN_MS: i64 = 1_799_064_000_000;

struct Driver {
    term: u64,
    /// Also identifies this driver.
    epoch: EpochId,
    authority: Authority,
    round: Option<RequestId>,
}

struct Server {
    /// The household's log after `applied_count` Raft entries.
    log: MemoryLog,
    applied_count: usize,
    driver: Option<Driver>,
}

#[derive(Clone, Copy, Debug)]
pub struct CloudSession {
    node: NodeId,
    epoch: EpochId,
    id: SessionId,
}

pub struct Cloud {
    pub world: World,
    /// The log at the start of the generation. It carries the seed's log settings.
    initial_log: MemoryLog,
    generation: u32,
    servers: BTreeMap<NodeId, Server>,
    last_session_id: SessionId,
}

impl Cloud {
    pub fn new(world: World, initial_log: MemoryLog) -> Self {
        Self { world, initial_log, generation: 0, servers: BTreeMap::new(), last_session_id: 0 }
    }

    /// Brings the node's log to its state machine's applied index, which a crash may have lowered.
    pub fn get_log(&mut self, node: NodeId) -> Result<&mut MemoryLog> {
        let create_server = || Server { log: self.initial_log.clone(), applied_count: 0, driver: None };
        let server = self.servers.entry(node).or_insert_with(create_server);
        let state_machine = &self.world.machines[&node].disk.state_machine;
        let applied_count = state_machine.get_applied_index(SHARD) as usize;
        if applied_count < server.applied_count {
            *server = create_server();
        }
        if applied_count > server.applied_count {
            for payload in
                state_machine.get_payloads(SHARD)[server.applied_count..].iter().filter(|data| !data.is_empty())
            {
                let (generation, append): (u32, Append) = postcard::from_bytes(payload)?;
                if generation == self.generation {
                    server.log.apply(&append)?;
                }
            }
            server.applied_count = applied_count;
        }
        Ok(&mut server.log)
    }

    /// Returns `None` unless a leader has applied every committed entry.
    pub fn take_backup(&mut self) -> Result<Option<MemoryLog>> {
        let committed_count = self.world.checker.logs[&SHARD].len() as u64;
        let is_current =
            |node: &NodeId| self.world.machines[node].disk.state_machine.get_applied_index(SHARD) == committed_count;
        let node = self.world.list_leaders(SHARD).iter().map(|leader| leader.node).find(is_current);
        node.map(|node| self.get_log(node).cloned()).transpose()
    }

    /// Ends every session. `now_ms` is the wall time.
    pub fn restore_backup(&mut self, mut backup: MemoryLog, now_ms: i64) -> Result<()> {
        let epoch = EpochId(self.world.random.random::<u64>() | 1);
        let hold = prepare_restore_hold(&mut backup, epoch, now_ms)?;
        backup.apply(&hold.context("the restore hold wrote nothing")?)?;
        (self.initial_log, self.generation) = (backup, self.generation + 1);
        self.servers.clear();
        Ok(())
    }

    pub fn get_retained_tombstone_count(&self) -> Option<usize> {
        self.initial_log.retained_tombstone_count
    }

    pub fn was_restored(&self) -> bool {
        self.generation > 0
    }

    /// Returns the effects that any authority shows as pending.
    pub fn list_pending_effects(&mut self) -> Result<Outbox> {
        let mut pending = Outbox::new();
        for server in self.servers.values_mut().filter(|server| server.driver.is_some()) {
            pending.extend(get_outbox(&mut server.log)?);
        }
        Ok(pending)
    }

    /// Starts and drops authorities, and advances their rounds.
    pub fn run_step(&mut self, history: &mut History) -> Result<()> {
        for node in self.world.list_nodes() {
            if self.world.is_paused(node) {
                continue;
            }
            let term = self.world.get_hint(node, SHARD).filter(|leader| leader.node == node).map(|leader| leader.term);
            if let Some(server) = self.servers.get_mut(&node) {
                server.driver.take_if(|driver| Some(driver.term) != term);
            }
            if let Some(term) = term {
                self.run_driver(node, term, history).with_context(|| format!("the authority on node {node}"))?;
            }
        }
        Ok(())
    }

    fn run_driver(&mut self, node: NodeId, term: u64, history: &mut History) -> Result<()> {
        self.get_log(node)?;
        let (world, Server { log, driver: slot, .. }) =
            (&mut self.world, self.servers.get_mut(&node).expect("created above"));
        let driver = slot.get_or_insert_with(|| {
            history.count_event("cloud.authority_started");
            let epoch = EpochId(world.random.random::<u64>() | 1);
            Driver { term, epoch, authority: Authority::new(epoch), round: None }
        });
        if let Some(result) = driver.round.and_then(|request_id| world.replies.remove(&request_id)) {
            if result.is_err() {
                *slot = None;
                return Ok(());
            }
            driver.round = None;
            driver.authority.finish_round(log)?;
            // The replies leave before the next round starts.
            return Ok(());
        }
        let Some(time_ms) = world.get_median_time_ms(node, SHARD) else { return Ok(()) };
        let request = match driver.authority.prepare_round(log, ORIGIN_MS + time_ms as i64)? {
            None => return Ok(()),
            Some(Round::Barrier) => RaftRequest::ReadBarrier { shard: SHARD, term },
            Some(Round::Append(append)) => {
                let priority = if world.random.random_bool(0.3) { Priority::Bulk } else { Priority::Interactive };
                let data = postcard::to_stdvec(&(self.generation, append))?.into();
                RaftRequest::Propose { shard: SHARD, term, data, priority }
            }
        };
        driver.round = Some(world.submit_request(node, request));
        Ok(())
    }

    /// Connects to any node that has an authority, which may be a deposed leader.
    pub fn open_session(&mut self, principal: Principal) -> Option<CloudSession> {
        let mut drivers: Vec<_> =
            self.servers.iter_mut().filter_map(|(node, server)| Some((*node, server.driver.as_mut()?))).collect();
        let index = (!drivers.is_empty()).then(|| self.world.random.random_range(0..drivers.len()))?;
        let (node, driver) = drivers.swap_remove(index);
        self.last_session_id += 1;
        driver.authority.open_session(self.last_session_id, principal);
        Some(CloudSession { node, epoch: driver.epoch, id: self.last_session_id })
    }

    fn find_session(&mut self, session: CloudSession) -> Option<(&mut Authority, &mut MemoryLog)> {
        let Server { log, driver, .. } = self.servers.get_mut(&session.node)?;
        Some((&mut driver.as_mut().filter(|driver| driver.epoch == session.epoch)?.authority, log))
    }

    pub fn is_session_open(&mut self, session: CloudSession) -> bool {
        self.find_session(session).is_some()
    }

    pub fn close_session(&mut self, session: CloudSession) {
        if let Some((authority, _)) = self.find_session(session) {
            authority.close_session(session.id);
        }
    }

    pub fn send_message(&mut self, session: CloudSession, message: Message) {
        if let Some((authority, _)) = self.find_session(session) {
            authority.receive(session.id, message);
        }
    }

    pub fn poll_message(&mut self, session: CloudSession) -> Result<Option<Message>> {
        let is_paused = self.world.is_paused(session.node);
        let Some((authority, log)) = self.find_session(session).filter(|_| !is_paused) else { return Ok(None) };
        Ok(authority.poll_message(log, session.id)?)
    }
}

//! The active households of the shards that this node leads.
//!
//! A household is active while it has a session, a request or a watcher. It then has one task, the
//! driver, which runs its [`host`] with its authority and all its sockets. A gate request therefore takes two
//! polls, one when it arrives and one when it has committed, and an idle connection takes none.

mod driver;
mod heartbeat_slots;
pub mod host;
mod node_io;
mod query_locks;
pub(crate) mod wakeups;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use homestate_consensus::ShardId;
use homestate_core::{
    EpochId, HouseholdId, Position, Principal,
    request::{Request, Response},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{
    mpsc::{self, error::TrySendError},
    oneshot, watch,
};

use self::driver::Driver;
use crate::{Node, NodeResult, connection::Connection};

/// A changed directive reaches one active household per two worker threads in this time. With its
/// devices' releases a household costs about 1.5 ms of CPU, so this uses about a third of the node.
const PUSH_INTERVAL: Duration = Duration::from_millis(2);
const MAX_QUEUED_COMMANDS: usize = 1024;
/// A device restarts its session within about 1 s of a leader change.
const RECONNECT_TIMEOUT_MS: u64 = 2000;

#[allow(clippy::large_enum_variant, reason = "a command is always boxed, which keeps an empty queue small")]
pub(crate) enum Command {
    OpenSession {
        principal: Principal,
        connection: Box<Connection>,
    },
    Submit {
        principal: Principal,
        request: Request,
        reply: oneshot::Sender<NodeResult<Response>>,
    },
    Watch {
        reply: oneshot::Sender<watch::Receiver<Position>>,
    },
    /// The clock or the fleet-wide directive has changed.
    Reevaluate,
    /// The addresses that devices are given have changed.
    SendAddresses,
}

/// Each variant returns the command.
pub(crate) enum SendError {
    NotLeader(Box<Command>),
    Overloaded(Box<Command>),
}

struct LedShard {
    term: u64,
    /// When the first command of `term` arrived.
    start_time: Instant,
    /// Shared by the drivers that start in this term, and replaced when one fails.
    epoch: EpochId,
    /// Dropping a sender stops its driver.
    drivers: FxHashMap<HouseholdId, mpsc::Sender<Box<Command>>>,
}

#[derive(Default)]
pub(crate) struct Households {
    shards: Mutex<FxHashMap<ShardId, LedShard>>,
    heartbeat_slots: heartbeat_slots::HeartbeatSlots,
    pub query_locks: query_locks::QueryLocks,
    pub wakeups: wakeups::Wakeups,
}

impl Households {
    /// Delivers `command` to the household's driver, and starts one if there is none.
    pub fn send_command(
        &self,
        node: &Arc<Node>,
        household: HouseholdId,
        command: Box<Command>,
    ) -> Result<(), SendError> {
        let mut shards = self.shards.lock();
        let Some(term) = node.get_led_term(household.shard) else { return Err(SendError::NotLeader(command)) };
        let start_term =
            || LedShard { term, start_time: Instant::now(), epoch: draw_epoch(), drivers: FxHashMap::default() };
        let shard = shards.entry(household.shard).or_insert_with(start_term);
        if shard.term != term {
            *shard = start_term();
        }
        let command = match shard.drivers.get(&household) {
            None => command,
            Some(sender) => match sender.try_send(command) {
                Ok(()) => return Ok(()),
                Err(TrySendError::Full(command)) => return Err(SendError::Overloaded(command)),
                Err(TrySendError::Closed(command)) => {
                    // The driver failed, possibly with a round in flight under the current epoch.
                    shard.epoch = draw_epoch();
                    command
                }
            },
        };
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_COMMANDS);
        let _ = sender.try_send(command);
        shard.drivers.insert(household, sender);
        let reconnect_timeout_ms = RECONNECT_TIMEOUT_MS.saturating_sub(shard.start_time.elapsed().as_millis() as u64);
        let driver = Driver::new(node.clone(), household, term, shard.epoch, reconnect_timeout_ms, receiver);
        drop(shards);
        node.executor.spawn(driver.run()).detach();
        Ok(())
    }

    /// Stops the drivers of every shard that the node no longer leads in the same term.
    pub fn retain_shards(&self, led_shards: &watch::Receiver<BTreeMap<ShardId, u64>>) {
        let mut shards = self.shards.lock();
        let led_shards = led_shards.borrow().clone();
        let lost: Vec<_> = shards.extract_if(|id, shard| led_shards.get(id) != Some(&shard.term)).collect();
        drop(shards);
        drop(lost);
    }

    /// Stops the household's driver, which closes its sessions.
    pub fn stop_driver(&self, household: HouseholdId) {
        if let Some(shard) = self.shards.lock().get_mut(&household.shard) {
            shard.drivers.remove(&household);
            shard.epoch = draw_epoch();
        }
    }

    /// Does nothing if the household is not active or its queue is full.
    pub fn notify_active(&self, household: HouseholdId, command: Command) {
        let shards = self.shards.lock();
        if let Some(sender) = shards.get(&household.shard).and_then(|shard| shard.drivers.get(&household)) {
            let _ = sender.try_send(Box::new(command));
        }
    }

    /// Makes every active household check the directive and the clock, at a bounded rate.
    pub async fn reevaluate_households(&self) {
        self.notify_households(|| Command::Reevaluate).await;
    }

    /// Sends a command to every active household, at a bounded rate.
    pub async fn notify_households(&self, build_command: impl Fn() -> Command) {
        let batch_size = tokio::runtime::Handle::current().metrics().num_workers().div_ceil(2);
        let mut ticks = tokio::time::interval(PUSH_INTERVAL);
        // A tick is late when the runtime is busy with requests, so the push slows and never catches up.
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        for households in self.list_active().chunks(batch_size) {
            ticks.tick().await;
            households.iter().for_each(|household| self.notify_active(*household, build_command()));
        }
    }

    pub fn list_active(&self) -> Vec<HouseholdId> {
        self.shards.lock().values().flat_map(|shard| shard.drivers.keys().copied()).collect()
    }

    pub fn count_active(&self) -> usize {
        self.shards.lock().values().map(|shard| shard.drivers.len()).sum()
    }

    /// Removes an idle driver, unless a command has arrived. Commands are sent under the same lock.
    fn retire_driver(&self, household: HouseholdId, commands: &mpsc::Receiver<Box<Command>>) -> bool {
        let mut shards = self.shards.lock();
        if !commands.is_empty() {
            return false;
        }
        if let (Some(shard), false) = (shards.get_mut(&household.shard), commands.is_closed()) {
            shard.drivers.remove(&household);
        }
        true
    }

    /// Removes a driver that has failed, unless it was already replaced.
    fn remove_failed_driver(&self, household: HouseholdId, commands: &mpsc::Receiver<Box<Command>>) {
        if let (Some(shard), false) = (self.shards.lock().get_mut(&household.shard), commands.is_closed()) {
            shard.drivers.remove(&household);
            shard.epoch = draw_epoch();
        }
    }
}

fn draw_epoch() -> EpochId {
    EpochId(rand::random_range(1..=u64::MAX))
}

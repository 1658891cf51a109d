//! The threads for transfers: one for each shard that has one open, so that no transfer waits for another's disk I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use tokio::sync::mpsc::UnboundedSender;

use super::event_loop::Event;
use crate::{
    ShardId, StateMachine,
    node::{Task, TaskRunner},
};

/// Dropping this waits for the threads.
pub(super) struct ShardWorkers {
    state_machine: Arc<dyn StateMachine>,
    events: UnboundedSender<Event>,
    /// The shards that have an open transfer, each with the ids of those.
    queues: BTreeMap<ShardId, (mpsc::Sender<Task>, BTreeSet<u64>)>,
    /// The last thread of each shard. The next one joins it first, which keeps the shard's tasks in order.
    threads: BTreeMap<ShardId, JoinHandle<()>>,
}

/// Stops the node if its thread panics.
struct PanicGuard(UnboundedSender<Event>);

impl Drop for PanicGuard {
    fn drop(&mut self) {
        if thread::panicking() {
            let _ = self.0.send(Event::Stop);
        }
    }
}

impl ShardWorkers {
    pub fn new(state_machine: Arc<dyn StateMachine>, events: UnboundedSender<Event>) -> Self {
        Self { state_machine, events, queues: BTreeMap::new(), threads: BTreeMap::new() }
    }

    pub fn submit_task(&mut self, task: Task) {
        let transfer_id = task.get_transfer_id();
        let mut open_shards =
            self.queues.iter().filter(|(_, (_, ids))| transfer_id.is_some_and(|id| ids.contains(&id)));
        // A transfer of the metadata group has no state, and only its closing is a task.
        let Some(shard) = task.get_shard().or_else(|| Some(*open_shards.next()?.0)) else { return };
        if !self.queues.contains_key(&shard) {
            match self.spawn_thread(shard) {
                Ok(sender) => self.queues.insert(shard, (sender, BTreeSet::new())),
                Err(error) => {
                    tracing::error!(shard, %error, "cannot start a thread for the shard's transfers");
                    return drop(self.events.send(Event::Stop));
                }
            };
        }
        let (sender, transfer_ids) = self.queues.get_mut(&shard).expect("inserted above");
        match task {
            Task::CloseTransfer { transfer_id } => _ = transfer_ids.remove(&transfer_id),
            _ => transfer_ids.extend(transfer_id),
        }
        let _ = sender.send(task);
        if transfer_ids.is_empty() {
            self.queues.remove(&shard);
        }
    }

    fn spawn_thread(&mut self, shard: ShardId) -> std::io::Result<mpsc::Sender<Task>> {
        self.threads.retain(|_, thread| !thread.is_finished());
        let (sender, tasks) = mpsc::channel();
        let (state_machine, guard) = (self.state_machine.clone(), PanicGuard(self.events.clone()));
        let previous_thread = self.threads.remove(&shard);
        let thread = thread::Builder::new().name("raft-snapshot".to_owned()).spawn(move || {
            let (guard, mut runner) = (guard, TaskRunner::default());
            // A panic has already been reported, and is stopping the node.
            if previous_thread.is_some_and(|thread| thread.join().is_err()) {
                return;
            }
            for result in tasks.iter().filter_map(|task| runner.run_task(task, &*state_machine)) {
                let _ = guard.0.send(Event::TaskCompleted(result));
            }
        })?;
        self.threads.insert(shard, thread);
        Ok(sender)
    }
}

impl Drop for ShardWorkers {
    fn drop(&mut self) {
        self.queues.clear();
        std::mem::take(&mut self.threads).into_values().for_each(|thread| _ = thread.join());
    }
}

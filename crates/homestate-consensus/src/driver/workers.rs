//! The two threads that make blocking calls to the state machine.

use std::{
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use tokio::sync::mpsc::UnboundedSender;

use super::event_loop::Event;
use crate::{
    Error, Result, StateMachine,
    node::{Task, TaskRunner},
};

/// The channels need no bound: the node has one checkpoint and one task per transfer outstanding.
/// Dropping this waits for the threads.
pub(super) struct Workers {
    checkpoints: mpsc::Sender<Task>,
    tasks: mpsc::Sender<Task>,
    /// Last, so that the channels close first.
    _threads: [Worker; 2],
}

struct Worker(Option<JoinHandle<()>>);

impl Drop for Worker {
    fn drop(&mut self) {
        // A panic has already been reported, and has stopped the node.
        let _ = self.0.take().map(JoinHandle::join);
    }
}

/// Stops the node when a worker exits, which is early only after a panic or a fatal error.
pub(super) struct ExitGuard(pub UnboundedSender<Event>);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        let _ = self.0.send(Event::Stop);
    }
}

fn spawn_worker<T: Send + 'static>(
    name: &str,
    events: &UnboundedSender<Event>,
    run: impl FnOnce(mpsc::Receiver<T>, &UnboundedSender<Event>) + Send + 'static,
) -> Result<(mpsc::Sender<T>, Worker)> {
    let (sender, receiver) = mpsc::channel();
    let guard = ExitGuard(events.clone());
    let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
        let guard = guard;
        run(receiver, &guard.0);
    });
    let thread = thread.map_err(|error| Error::InvalidConfig(format!("cannot start thread {name}: {error}")))?;
    Ok((sender, Worker(Some(thread))))
}

impl Workers {
    pub fn start(state_machine: &Arc<dyn StateMachine>, events: &UnboundedSender<Event>) -> Result<Self> {
        let spawn_task_worker = |name| {
            let state_machine = state_machine.clone();
            spawn_worker(name, events, move |tasks, events| {
                let mut runner = TaskRunner::default();
                for result in tasks.iter().filter_map(|task| runner.run_task(task, &*state_machine)) {
                    let _ = events.send(Event::TaskCompleted(result));
                }
            })
        };
        let checkpoints = spawn_task_worker("raft-checkpoint")?;
        let tasks = spawn_task_worker("raft-snapshot")?;
        Ok(Self { checkpoints: checkpoints.0, tasks: tasks.0, _threads: [checkpoints.1, tasks.1] })
    }

    pub fn submit_task(&self, task: Task) {
        let _ = if task == Task::Checkpoint { self.checkpoints.send(task) } else { self.tasks.send(task) };
    }
}

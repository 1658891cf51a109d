//! The executor of a node's data path: device connections, households, Raft and peer connections.
//!
//! A wakeup of another thread costs more than most steps of a commit. So one thread polls the sockets and runs all
//! tasks, and a task that wakes another only appends to a queue. Further threads join in four cases, and each leaves
//! as soon as it finds nothing to do:
//!
//! | Case | Detected by |
//! |---|---|
//! | Many tasks are queued | The thread that takes a task |
//! | The queue has not been empty for milliseconds | The thread that takes a task |
//! | A task waits for the disk | [`run_blocking`] |
//! | A task computes for milliseconds | The monitor thread |
//!
//! Sockets and timers are Tokio's. A single-threaded runtime serves as the *reactor*, which any idle thread polls.
//! A task must not call `tokio::spawn` unless it has entered another runtime: the new task would delay the reactor.
//! `schedule` has the policy, and `threads` carries it out. See `journal/threads.md`.

mod alarm;
mod schedule;
#[cfg(test)]
mod tests;
mod threads;

use std::{
    future::poll_fn,
    io,
    num::NonZeroUsize,
    sync::Arc,
    task::{Poll, Waker},
    time::{Duration, Instant},
};

pub use async_task::Task;
use async_task::{Builder, ScheduleInfo, WithInfo};
use tokio::runtime::{EnterGuard, Handle, RuntimeFlavor};

use crate::{
    schedule::Queue,
    threads::{IS_BULK_YIELD, Shared},
};

/// A cloneable handle. The threads run until the process exits.
#[derive(Clone)]
pub struct Executor(Arc<Shared>);

impl Executor {
    /// At most `max_thread_count` threads take tasks at once. Each thread first calls `on_thread_start`.
    pub fn start(max_thread_count: NonZeroUsize, on_thread_start: fn()) -> io::Result<Self> {
        Shared::start(max_thread_count.get(), on_thread_start).map(Self)
    }

    /// Dropping the result cancels the task, unless it is detached. A panic ends only that task.
    pub fn spawn<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        self.spawn_in(Queue::Live, future)
    }

    /// As [`spawn`](Self::spawn), ahead of the other tasks. For a few tasks with short steps.
    pub fn spawn_critical<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        self.spawn_in(Queue::Critical, future)
    }

    /// As [`spawn`](Self::spawn), for a task that collects the output of many others. It lets a short queue drain
    /// first, so that it handles its inputs in batches, and it overtakes a long one.
    pub fn spawn_collector<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        self.spawn_in(Queue::Collector, future)
    }

    fn spawn_in<T: Send + 'static>(&self, queue: Queue, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let shared = self.0.clone();
        let schedule = move |runnable, info: ScheduleInfo| {
            // A task that woke itself is scheduled by the thread that polled it, directly after the poll.
            let is_bulk = info.woken_while_running && IS_BULK_YIELD.get();
            shared.push_task(if is_bulk { Queue::Bulk } else { queue }, runnable);
        };
        let (runnable, task) = Builder::new().propagate_panic(true).spawn(|()| future, WithInfo(schedule));
        runnable.schedule();
        task
    }

    /// Until the guard is dropped, the calling thread registers new sockets and timers with this executor.
    pub fn enter(&self) -> EnterGuard<'_> {
        self.0.reactor.enter()
    }

    /// Lets a collector wait for `delay` behind the other tasks, and a busy thread poll the sockets that seldom.
    pub fn set_batch_delay(&self, delay: Duration) {
        self.0.set_batch_delay(delay);
    }

    /// Until the given time, a thread that is out of tasks sleeps for up to 2 ms between polls of the sockets, so that
    /// inputs share wakeups. The last poll is at that time, and the waker is woken after the tasks that it finds.
    /// If another thread is already waiting for the sockets, that may be late. `None` ends the pause.
    pub fn set_pause(&self, pause: Option<(Instant, Waker)>) {
        self.0.set_pause(pause);
    }
}

/// Lets the sockets be polled and all other tasks run, before the calling task continues with a long step.
pub async fn yield_before_bulk_step() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        IS_BULK_YIELD.set(true);
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Runs `operation`, which may block, on the calling thread, while another thread takes over the other tasks of its
/// executor or of its multi-threaded Tokio runtime. Calls may nest.
pub fn run_blocking<T>(operation: impl FnOnce() -> T) -> T {
    threads::detach_current_thread();
    match Handle::try_current().map(|handle| handle.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(operation),
        _ => operation(),
    }
}

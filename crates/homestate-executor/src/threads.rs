//! The threads that carry out the [`Schedule`], and the monitor that replaces stalled ones.

use std::{
    cell::{Cell, OnceCell},
    future::poll_fn,
    io,
    sync::Arc,
    task::{Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use async_task::Runnable;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::{self, Runtime};

use crate::{
    alarm::Alarm,
    schedule::{Action, Membership, Queue, STALL_TIMEOUT, Schedule},
};

/// Bounds the threads that wait for the disk. Past it, tasks wait for one of them.
const MAX_THREAD_COUNT: usize = 512;
/// After this many short waits the alarm stays enabled during a wait. That saves two system calls each time, and an
/// expiry in a long wait costs as much as ten.
const MIN_SHORT_WAIT_COUNT: u32 = 64;
const PARKED_THREAD_LIFETIME: Duration = Duration::from_secs(10);

thread_local! {
    static EXECUTOR: OnceCell<Arc<Shared>> = const { OnceCell::new() };
    /// `Active` only during the poll of a task.
    static MEMBERSHIP: Cell<Membership> = const { Cell::new(Membership::Detached) };
    /// The task that is being polled has asked for the bulk queue.
    pub(crate) static IS_BULK_YIELD: Cell<bool> = const { Cell::new(false) };
}

struct State {
    schedule: Schedule<Runnable>,
    /// Present while a thread waits in the reactor.
    reactor_waker: Option<Waker>,
    /// Woken at the end of the schedule's pause.
    pause_waker: Option<Waker>,
    /// When the alarm was last enabled, unless it has been disabled since.
    alarm_start_time: Option<Instant>,
    /// The consecutive waits in the reactor that were too short for the alarm to expire.
    short_wait_count: u32,
    thread_count: usize,
    /// A thread was woken or started, and has not joined yet.
    is_thread_starting: bool,
}

pub(crate) struct Shared {
    pub reactor: Runtime,
    state: Mutex<State>,
    parked_threads: Condvar,
    /// Wakes the monitor. It is enabled while tasks run, and a thread that progresses postpones it.
    alarm: Alarm,
    on_thread_start: fn(),
}

impl Shared {
    pub fn start(max_active_count: usize, on_thread_start: fn()) -> io::Result<Arc<Self>> {
        let schedule = Schedule::new(max_active_count, Instant::now());
        let shared = Arc::new(Self {
            reactor: runtime::Builder::new_current_thread().enable_all().build()?,
            state: Mutex::new(State {
                schedule,
                reactor_waker: None,
                pause_waker: None,
                alarm_start_time: Some(Instant::now()),
                short_wait_count: 0,
                thread_count: 0,
                is_thread_starting: false,
            }),
            parked_threads: Condvar::new(),
            alarm: Alarm::new(2 * STALL_TIMEOUT)?,
            on_thread_start,
        });
        shared.spawn_thread("monitor", Self::run_monitor)?;
        shared.alarm.set_enabled(true);
        shared.add_thread(&mut shared.state.lock());
        Ok(shared)
    }

    fn spawn_thread(self: &Arc<Self>, name: &str, run: fn(&Arc<Self>)) -> io::Result<()> {
        let shared = self.clone();
        let run_thread = move || {
            (shared.on_thread_start)();
            run(&shared);
        };
        thread::Builder::new().name(name.to_owned()).spawn(run_thread).map(drop)
    }

    pub fn set_batch_delay(&self, delay: Duration) {
        self.state.lock().schedule.batch_delay = delay;
    }

    pub fn set_pause(&self, pause: Option<(Instant, Waker)>) {
        let (end_time, waker) = pause.unzip();
        let mut state = self.state.lock();
        state.schedule.pause_end_time = end_time;
        let previous_waker = std::mem::replace(&mut state.pause_waker, waker);
        // Dropping the last waker of a task schedules it, which takes the lock.
        drop((state, previous_waker));
    }

    fn release_reactor(state: &mut MutexGuard<'_, State>) {
        if state.schedule.release_reactor(Instant::now())
            && let Some(waker) = state.pause_waker.take()
        {
            MutexGuard::unlocked(state, || waker.wake());
        }
    }

    pub fn push_task(&self, queue: Queue, task: Runnable) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.schedule.push_task(queue, task, now);
        let waker = state.reactor_waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Wakes a parked thread or starts one. After a failure, the monitor calls it again.
    fn add_thread(self: &Arc<Self>, state: &mut State) {
        if state.is_thread_starting {
            return;
        }
        state.is_thread_starting = self.parked_threads.notify_one();
        if !state.is_thread_starting && state.thread_count < MAX_THREAD_COUNT {
            match self.spawn_thread("executor", Self::run_thread) {
                Ok(()) => (state.thread_count, state.is_thread_starting) = (state.thread_count + 1, true),
                Err(error) => tracing::warn!(%error, state.thread_count, "cannot start another executor thread"),
            }
        }
    }

    fn run_thread(self: &Arc<Self>) {
        EXECUTOR.with(|executor| _ = executor.set(self.clone()));
        let mut state = self.state.lock();
        loop {
            state.is_thread_starting = false;
            self.run_until_idle(&mut state);
            if self.parked_threads.wait_for(&mut state, PARKED_THREAD_LIFETIME).timed_out() {
                state.thread_count -= 1;
                return;
            }
        }
    }

    fn run_until_idle(self: &Arc<Self>, state: &mut MutexGuard<'_, State>) {
        let mut joined = state.schedule.join();
        while let Some(membership) = joined {
            let now = Instant::now();
            match state.schedule.select_action(now) {
                Action::Run { task, needs_thread } => {
                    if state.alarm_start_time.is_none_or(|start_time| now >= start_time + STALL_TIMEOUT) {
                        state.alarm_start_time = Some(now);
                        self.alarm.set_enabled(true);
                    }
                    if needs_thread {
                        self.add_thread(state);
                    }
                    let membership = MutexGuard::unlocked(state, || self.run_task(task, membership));
                    if !state.schedule.is_active(membership) {
                        state.schedule.detach(membership);
                        joined = state.schedule.join();
                        // With one stalled thread fewer, the queued tasks may run again.
                        let has_task = state.schedule.has_task();
                        state.reactor_waker.take_if(|_| has_task).into_iter().for_each(Waker::wake);
                    }
                }
                Action::PollReactor { delay } => {
                    MutexGuard::unlocked(state, || {
                        thread::sleep(delay);
                        // Tokio polls its sockets and timers before it resumes a future that has yielded.
                        self.reactor.block_on(tokio::task::yield_now());
                    });
                    Self::release_reactor(state);
                }
                Action::WaitInReactor => {
                    if state.short_wait_count < MIN_SHORT_WAIT_COUNT {
                        self.disable_alarm(state);
                    }
                    MutexGuard::unlocked(state, || self.reactor.block_on(self.wait_for_task()));
                    let is_short = now.elapsed() <= STALL_TIMEOUT;
                    state.short_wait_count = if is_short { state.short_wait_count.saturating_add(1) } else { 0 };
                    Self::release_reactor(state);
                }
                Action::Park => return,
            }
        }
    }

    fn disable_alarm(&self, state: &mut State) {
        if state.alarm_start_time.take().is_some() {
            self.alarm.set_enabled(false);
        }
    }

    /// Returns the thread's membership after the poll.
    fn run_task(&self, task: Runnable, membership: Membership) -> Membership {
        MEMBERSHIP.set(membership);
        IS_BULK_YIELD.set(false);
        // The handle's `block_on` leaves the reactor free, and gives the task Tokio's cooperative budget.
        self.reactor.handle().block_on(async { task.run() });
        MEMBERSHIP.replace(Membership::Detached)
    }

    async fn wait_for_task(&self) {
        poll_fn(|context| {
            let mut state = self.state.lock();
            state.reactor_waker = (!state.schedule.has_task()).then(|| context.waker().clone());
            if state.reactor_waker.is_some() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    fn run_monitor(self: &Arc<Self>) {
        loop {
            self.alarm.wait_for_expiry();
            let mut state = self.state.lock();
            if state.schedule.detect_stall(Instant::now()) {
                self.add_thread(&mut state);
            } else if state.reactor_waker.is_some() {
                self.disable_alarm(&mut state);
            }
        }
    }
}

/// For the rest of the current task's poll, the executor does not count on this thread.
pub(crate) fn detach_current_thread() {
    let membership = MEMBERSHIP.replace(Membership::Detached);
    if membership != Membership::Detached {
        let shared = EXECUTOR.with(|executor| executor.get().cloned()).expect("only executor threads are active");
        let mut state = shared.state.lock();
        if state.schedule.detach(membership) || state.schedule.has_task() {
            shared.add_thread(&mut state);
        }
    }
}

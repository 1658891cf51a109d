//! Decides what a thread does next and when another one joins, without threads or a clock.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A busy thread polls the sockets this often, and a collector waits at most this long for other tasks.
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// A bulk step follows the live tasks that were queued up to this much later.
const BULK_DELAY: Duration = Duration::from_millis(2);
/// Another thread joins at once if this many live tasks are queued for each active one. They take about twenty times as
/// long as its wakeup.
const MAX_TASKS_PER_THREAD: usize = 16;
/// Another thread also joins once none has run out of tasks for this long. The time that a task has been queued would not do,
/// because admission control keeps the queue short under any load.
const MAX_BUSY_PERIOD: Duration = Duration::from_millis(2);
/// With more active threads a collector waits for no other task. Only one thread can run it, so it limits them all.
const MAX_BATCHING_THREAD_COUNT: usize = 2;
/// During a pause, an idle thread still polls the sockets this often.
const MAX_SLEEP: Duration = Duration::from_millis(2);
/// The threads are stalled if none has taken a task or polled the sockets for this long.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Queue {
    Critical,
    Collector,
    Live,
    Bulk,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action<T> {
    /// `needs_thread`: wake another thread first.
    Run { task: T, needs_thread: bool },
    /// Sleep for `delay`, poll the reactor without waiting, and call [`Schedule::release_reactor`].
    PollReactor { delay: Duration },
    /// Poll the reactor until [`Schedule::has_task`], and call [`Schedule::release_reactor`].
    WaitInReactor,
    /// Another thread has the reactor. This one is no longer active.
    Park,
}

/// The state of a thread that has joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Membership {
    /// It is stalled if the schedule has a later generation.
    Active {
        generation: u64,
    },
    Detached,
}

pub(crate) struct Schedule<T> {
    /// Indexed by [`Queue`]. Each task is queued at most once, with the time of that.
    queues: [VecDeque<(T, Instant)>; 4],
    /// Replaces [`POLL_INTERVAL`] if it is longer.
    pub batch_delay: Duration,
    /// Until then an idle thread sleeps, and no socket wakes it.
    pub pause_end_time: Option<Instant>,
    max_active_count: usize,
    /// The threads that run a task or have the reactor, and are neither stalled nor detached.
    active_count: usize,
    /// Above `max_active_count`, no live or bulk task starts, which bounds the threads and memory of long tasks.
    stalled_count: usize,
    generation: u64,
    is_reactor_taken: bool,
    /// No task has started since the last poll of the reactor.
    is_poll_current: bool,
    poll_time: Instant,
    progress_time: Instant,
    /// The first selection of a task since a thread last found none.
    busy_start_time: Option<Instant>,
}

impl<T> Schedule<T> {
    pub fn new(max_active_count: usize, now: Instant) -> Self {
        Self {
            queues: Default::default(),
            batch_delay: Duration::ZERO,
            pause_end_time: None,
            max_active_count,
            active_count: 0,
            stalled_count: 0,
            generation: 0,
            is_reactor_taken: false,
            is_poll_current: false,
            poll_time: now,
            progress_time: now,
            busy_start_time: None,
        }
    }

    pub fn push_task(&mut self, queue: Queue, task: T, now: Instant) {
        self.queues[queue as usize].push_back((task, now));
    }

    /// Returns the time at which the first task of `queue` was queued, if that task may run.
    fn get_queue_time(&self, queue: Queue) -> Option<Instant> {
        let may_run =
            matches!(queue, Queue::Critical | Queue::Collector) || self.stalled_count <= self.max_active_count;
        self.queues[queue as usize].front().filter(|_| may_run).map(|(_, time)| *time)
    }

    pub fn has_task(&self) -> bool {
        let queues = [Queue::Critical, Queue::Collector, Queue::Live, Queue::Bulk];
        queues.into_iter().any(|queue| self.get_queue_time(queue).is_some())
    }

    fn select_queue(&self, now: Instant) -> Option<Queue> {
        let live_time = self.get_queue_time(Queue::Live);
        let collector_time = self.get_queue_time(Queue::Collector);
        let is_bulk_due = |time| live_time.is_none_or(|live_time| live_time > time + BULK_DELAY);
        let is_parallel = self.active_count > MAX_BATCHING_THREAD_COUNT;
        if collector_time.is_some_and(|time| is_parallel || now >= time + POLL_INTERVAL.max(self.batch_delay)) {
            Some(Queue::Collector)
        } else if self.get_queue_time(Queue::Critical).is_some() {
            Some(Queue::Critical)
        } else if collector_time.is_some() && live_time.is_none() {
            Some(Queue::Collector)
        } else if self.get_queue_time(Queue::Bulk).is_some_and(is_bulk_due) {
            Some(Queue::Bulk)
        } else {
            live_time.map(|_| Queue::Live)
        }
    }

    /// Called by an active thread.
    pub fn select_action(&mut self, now: Instant) -> Action<T> {
        self.progress_time = now;
        let queue = self.select_queue(now);
        self.busy_start_time = queue.map(|_| self.busy_start_time.unwrap_or(now));
        let is_poll_due = match queue {
            None => true,
            Some(Queue::Bulk) => !self.is_poll_current,
            Some(_) => !self.is_poll_current && now >= self.poll_time + POLL_INTERVAL.max(self.batch_delay),
        };
        if is_poll_due && !std::mem::replace(&mut self.is_reactor_taken, true) {
            return match (queue, self.pause_end_time) {
                (Some(_), _) => Action::PollReactor { delay: Duration::ZERO },
                (None, None) => Action::WaitInReactor,
                (None, Some(end_time)) => {
                    let remaining = end_time.saturating_duration_since(now);
                    let sleep_count = remaining.as_nanos().div_ceil(MAX_SLEEP.as_nanos()).max(1);
                    Action::PollReactor { delay: remaining / sleep_count as u32 }
                }
            };
        }
        let Some((task, _)) = queue.and_then(|queue| self.queues[queue as usize].pop_front()) else {
            self.active_count -= 1;
            return Action::Park;
        };
        self.is_poll_current = false;
        let is_behind = self.busy_start_time.is_some_and(|time| now >= time + MAX_BUSY_PERIOD) && self.has_task();
        let has_backlog = self.queues[Queue::Live as usize].len() >= MAX_TASKS_PER_THREAD * self.active_count;
        Action::Run { task, needs_thread: (is_behind || has_backlog) && self.active_count < self.max_active_count }
    }

    /// Returns whether the pause has ended.
    pub fn release_reactor(&mut self, now: Instant) -> bool {
        assert!(std::mem::take(&mut self.is_reactor_taken), "the reactor was released twice");
        (self.poll_time, self.progress_time, self.is_poll_current) = (now, now, true);
        self.pause_end_time.take_if(|end_time| *end_time <= now).is_some()
    }

    /// Makes a new, parked or detached thread active, unless there are enough.
    pub fn join(&mut self) -> Option<Membership> {
        (self.active_count < self.max_active_count).then(|| {
            self.active_count += 1;
            Membership::Active { generation: self.generation }
        })
    }

    pub fn is_active(&self, membership: Membership) -> bool {
        membership == Membership::Active { generation: self.generation }
    }

    /// Stops counting a thread, whose membership becomes `Detached`. Returns whether another thread must replace it.
    pub fn detach(&mut self, membership: Membership) -> bool {
        if self.is_active(membership) {
            self.active_count -= 1;
        } else if membership != Membership::Detached {
            self.stalled_count -= 1;
        }
        self.active_count == 0
    }

    /// Marks the active threads as stalled if all are in long tasks. Returns whether another thread must join.
    pub fn detect_stall(&mut self, now: Instant) -> bool {
        let is_stalled = !self.is_reactor_taken && now >= self.progress_time + STALL_TIMEOUT;
        if is_stalled {
            self.stalled_count += std::mem::take(&mut self.active_count);
            self.generation += 1;
        }
        is_stalled
    }
}

#[cfg(test)]
mod tests {
    use super::{Action::*, Queue::*, *};

    const POLL: Action<Queue> = PollReactor { delay: Duration::ZERO };

    fn run(task: Queue) -> Action<Queue> {
        Run { task, needs_thread: false }
    }

    /// Returns a schedule with one active thread. Each task is its queue's name.
    fn build_schedule(max_active_count: usize, queues: &[Queue], now: Instant) -> (Schedule<Queue>, Membership) {
        let mut schedule = Schedule::new(max_active_count, now);
        queues.iter().for_each(|queue| schedule.push_task(*queue, *queue, now));
        let membership = schedule.join().unwrap();
        (schedule, membership)
    }

    fn assert_actions(schedule: &mut Schedule<Queue>, now: Instant, expected: &[Action<Queue>]) {
        for expected in expected {
            assert_eq!(schedule.select_action(now), *expected);
            if matches!(expected, PollReactor { .. }) {
                schedule.release_reactor(now);
            }
        }
    }

    #[test]
    fn queues_run_in_priority_order_and_a_poll_precedes_each_bulk_step() {
        let now = Instant::now();
        let (mut schedule, _) = build_schedule(1, &[Bulk, Bulk, Collector, Live, Critical], now);
        let expected = [run(Critical), run(Live), run(Collector), POLL, run(Bulk), POLL, run(Bulk), WaitInReactor];
        assert_actions(&mut schedule, now, &expected);
    }

    #[test]
    fn live_tasks_starve_neither_the_sockets_nor_the_other_queues() {
        let start = Instant::now();
        let (mut schedule, _) = build_schedule(1, &[Bulk, Collector, Live], start);
        let now = start + 2 * BULK_DELAY;
        schedule.push_task(Live, Live, now);
        assert_actions(&mut schedule, now, &[POLL, run(Collector), run(Live), POLL, run(Bulk), run(Live)]);
    }

    #[test]
    fn critical_tasks_do_not_starve_a_collector() {
        let start = Instant::now();
        let (mut schedule, _) = build_schedule(1, &[Critical, Critical, Collector], start);
        assert_actions(&mut schedule, start, &[run(Critical)]);
        assert_actions(&mut schedule, start + POLL_INTERVAL, &[POLL, run(Collector), run(Critical)]);
    }

    #[test]
    fn second_thread_joins_only_after_a_busy_period_and_then_parks() {
        let start = Instant::now();
        let (mut schedule, _) = build_schedule(2, &[Live], start);
        assert_actions(&mut schedule, start, &[run(Live)]);
        let now = start + MAX_BUSY_PERIOD;
        (0..3).for_each(|_| schedule.push_task(Live, Live, now));
        assert_actions(&mut schedule, now, &[POLL, Run { task: Live, needs_thread: true }]);
        assert!(schedule.join().is_some() && schedule.join().is_none());
        assert_actions(&mut schedule, now, &[run(Live), run(Live), WaitInReactor, Park]);
        let now = now + 10 * STALL_TIMEOUT;
        assert!(!schedule.detect_stall(now), "a thread that waits in the reactor is not stalled");
        schedule.release_reactor(now);
        (0..2).for_each(|_| schedule.push_task(Live, Live, now));
        assert_actions(&mut schedule, now, &[run(Live)]);
    }

    #[test]
    fn threads_join_in_proportion_to_the_backlog_and_then_run_a_collector_first() {
        let now = Instant::now();
        let (mut schedule, _) = build_schedule(8, &[Live; 2 * MAX_TASKS_PER_THREAD + 2], now);
        schedule.push_task(Collector, Collector, now);
        for _ in 0..2 {
            assert_actions(&mut schedule, now, &[Run { task: Live, needs_thread: true }]);
            assert!(schedule.join().is_some());
        }
        assert_actions(&mut schedule, now, &[run(Collector), run(Live)]);
    }

    #[test]
    fn pause_is_slept_in_equal_parts_and_ends_with_a_poll() {
        let start = Instant::now();
        let (mut schedule, _) = build_schedule(1, &[Live], start);
        let delay = MAX_SLEEP * 3 / 4;
        schedule.pause_end_time = Some(start + 2 * delay);
        assert_actions(&mut schedule, start, &[run(Live)]);
        for (now, has_ended) in [(start, false), (start + delay, true)] {
            assert_eq!(schedule.select_action(now), PollReactor { delay });
            assert_eq!(schedule.release_reactor(now + delay), has_ended);
        }
        assert_actions(&mut schedule, start + 2 * delay, &[WaitInReactor]);
    }

    #[test]
    fn live_tasks_wait_while_too_many_threads_are_stalled() {
        let mut now = Instant::now();
        let (mut schedule, first) = build_schedule(1, &[Live; 3], now);
        assert_actions(&mut schedule, now, &[run(Live)]);
        for expected in [run(Live), run(Critical)] {
            assert!(!schedule.detect_stall(now));
            now += STALL_TIMEOUT;
            assert!(schedule.detect_stall(now) && schedule.join().is_some());
            if expected == run(Critical) {
                schedule.push_task(Critical, Critical, now);
            }
            assert_actions(&mut schedule, now, &[POLL, expected]);
        }
        assert!(!schedule.has_task());
        assert!(!schedule.is_active(first) && !schedule.detach(first));
        assert_actions(&mut schedule, now, &[run(Live)]);
    }
}

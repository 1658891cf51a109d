//! A timer with the operating system's resolution.
//!
//! Tokio rounds deadlines up to a millisecond, which would add up to 2 ms to an emulated round trip
//! whose excess is compared with a 10 ms target. Here one task per process waits for a `timerfd`, so
//! a deadline wakes only the runtime thread that serves it.

use std::{
    collections::BTreeMap,
    os::fd::{AsFd, OwnedFd},
    pin::Pin,
    sync::LazyLock,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};
use tokio::io::{Interest, unix::AsyncFd};

/// The least time between two expirations. In a storm each then serves several deadlines.
const MIN_WAKEUP_INTERVAL: Duration = Duration::from_micros(200);

struct Queue {
    wakers: BTreeMap<(Instant, u64), Waker>,
    next_id: u64,
    /// When [`TIMER`] expires, if it is armed.
    expiration: Option<Instant>,
    has_driver: bool,
}

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { wakers: BTreeMap::new(), next_id: 0, expiration: None, has_driver: false });
static TIMER: LazyLock<OwnedFd> = LazyLock::new(|| {
    timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC).expect("cannot create a timerfd")
});

impl Queue {
    fn arm_timer(&mut self, expiration: Instant) {
        // A delay of 0 would disarm the timer.
        let delay = expiration.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = delay.try_into().expect("the difference of two instants fits a timespec");
        timerfd_settime(&*TIMER, TimerfdTimerFlags::empty(), &Itimerspec { it_interval: Default::default(), it_value })
            .expect("cannot arm the timerfd");
        self.expiration = Some(expiration);
    }

    /// Removes the wakers that are due, and arms the timer for the others.
    fn take_due_wakers(&mut self) -> Vec<Waker> {
        let now = Instant::now();
        let due_wakers = self.wakers.extract_if(..=(now, u64::MAX), |_, _| true).map(|(_, waker)| waker).collect();
        match self.wakers.first_key_value() {
            Some((&(deadline, _), _)) => self.arm_timer(deadline.max(now + MIN_WAKEUP_INTERVAL)),
            None => self.expiration = None,
        }
        due_wakers
    }
}

/// Completes at or after its deadline, never before.
#[derive(Debug)]
pub struct Sleep {
    deadline: Instant,
    id: Option<u64>,
}

pub fn sleep_until(deadline: Instant) -> Sleep {
    Sleep { deadline, id: None }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if Instant::now() >= self.deadline {
            return Poll::Ready(());
        }
        let mut queue = QUEUE.lock();
        queue.next_id += 1;
        let key = (self.deadline, *self.id.get_or_insert(queue.next_id));
        if queue.expiration.is_none_or(|expiration| self.deadline + MIN_WAKEUP_INTERVAL < expiration) {
            queue.arm_timer(self.deadline);
        }
        let previous_waker = queue.wakers.insert(key, context.waker().clone());
        let had_driver = std::mem::replace(&mut queue.has_driver, true);
        drop(queue);
        drop(previous_waker);
        if !had_driver {
            tokio::spawn(Driver.run());
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        // The waker is dropped after the lock is released.
        let _waker = self.id.and_then(|id| QUEUE.lock().wakers.remove(&(self.deadline, id)));
    }
}

/// Wakes the sleeps of every runtime in the process.
struct Driver;

impl Driver {
    async fn run(self) {
        // SAFETY: the descriptor is static, so it is never closed.
        let timer = unsafe { AsyncFd::register_with_interest(TIMER.as_fd(), Interest::READABLE) }
            .expect("cannot register the timerfd");
        // Arming the timer resets its count, so it is never read.
        while let Ok(mut readiness) = timer.readable().await {
            readiness.clear_ready();
            let due_wakers = QUEUE.lock().take_due_wakers();
            due_wakers.into_iter().for_each(Waker::wake);
        }
    }
}

impl Drop for Driver {
    /// Its runtime has ended. A sleep of another runtime starts the next driver.
    fn drop(&mut self) {
        let mut queue = QUEUE.lock();
        (queue.has_driver, queue.expiration) = (false, None);
        let wakers = std::mem::take(&mut queue.wakers);
        drop(queue);
        wakers.into_values().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn an_earlier_deadline_interrupts_the_wait_for_a_later_one() {
        let deadline = Instant::now() + Duration::from_millis(20);
        tokio::select! {
            biased;
            () = sleep_until(deadline + Duration::from_secs(3600)) => unreachable!(),
            () = sleep_until(deadline) => assert!(Instant::now() >= deadline),
        }
    }
}

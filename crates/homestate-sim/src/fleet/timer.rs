//! A timer with the operating system's resolution.
//!
//! Tokio rounds deadlines up to a millisecond, which would add up to 2 ms to an emulated round trip
//! whose excess is compared with a 10 ms target. One thread per process serves this timer instead.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::Once,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// The least time between two wakeups of the thread. In a storm each then serves several deadlines.
const MIN_WAKEUP_INTERVAL: Duration = Duration::from_micros(200);

struct Queue {
    wakers: BTreeMap<(Instant, u64), Waker>,
    next_id: u64,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue { wakers: BTreeMap::new(), next_id: 0 });
static FIRST_DEADLINE_CHANGED: Condvar = Condvar::new();
static THREAD: Once = Once::new();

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
        THREAD.call_once(|| {
            std::thread::Builder::new().name("timer".into()).spawn(run_timer).expect("cannot start the timer thread");
        });
        let mut queue = QUEUE.lock();
        queue.next_id += 1;
        let key = (self.deadline, *self.id.get_or_insert(queue.next_id));
        if queue.wakers.first_key_value().is_none_or(|(first, _)| key < *first) {
            FIRST_DEADLINE_CHANGED.notify_one();
        }
        let previous_waker = queue.wakers.insert(key, context.waker().clone());
        drop(queue);
        drop(previous_waker);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        // The waker is dropped after the lock is released.
        let _waker = self.id.and_then(|id| QUEUE.lock().wakers.remove(&(self.deadline, id)));
    }
}

fn run_timer() {
    let (mut due_wakers, mut earliest_wakeup) = (Vec::new(), Instant::now());
    let mut queue = QUEUE.lock();
    loop {
        let now = Instant::now();
        while let Some(entry) = queue.wakers.first_entry().filter(|entry| entry.key().0 <= now) {
            due_wakers.push(entry.remove());
        }
        if !due_wakers.is_empty() {
            MutexGuard::unlocked(&mut queue, || due_wakers.drain(..).for_each(Waker::wake));
            earliest_wakeup = now + MIN_WAKEUP_INTERVAL;
        }
        if let Some((&(deadline, _), _)) = queue.wakers.first_key_value() {
            FIRST_DEADLINE_CHANGED.wait_until(&mut queue, deadline.max(earliest_wakeup));
        } else {
            FIRST_DEADLINE_CHANGED.wait(&mut queue);
        }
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

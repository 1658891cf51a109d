//! Stops the node when one of its own tasks panics, because nothing else would do that task's work.

use std::{panic::AssertUnwindSafe, time::Duration};

use futures::FutureExt;
use tokio_util::sync::CancellationToken;

const THREAD_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Supervisor {
    panic: CancellationToken,
}

impl Supervisor {
    /// Returns `task`, which now reports its panic. It may end or be dropped.
    pub(crate) fn supervise_task<F: Future<Output = ()>>(&self, task: F) -> impl Future<Output = ()> + use<F> {
        let panic = self.panic.clone();
        AssertUnwindSafe(task).catch_unwind().map(move |result| result.unwrap_or_else(|_| panic.cancel()))
    }

    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.supervise_task(task));
    }

    pub(crate) fn supervise_threads(&self, has_panicked: impl Fn() -> bool + Send + 'static) {
        let panic = self.panic.clone();
        self.spawn_task(async move {
            while !has_panicked() {
                tokio::time::sleep(THREAD_POLL_INTERVAL).await;
            }
            panic.cancel();
        });
    }

    pub(crate) async fn wait_for_panic(&self) {
        self.panic.cancelled().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_panic_of_a_task_or_thread_is_reported() {
        let supervisor = Supervisor::default();
        supervisor.supervise_task(async {}).await;
        drop(supervisor.supervise_task(std::future::pending()));
        assert!(supervisor.wait_for_panic().now_or_never().is_none());
        supervisor.spawn_task(async { panic!("injected") });
        supervisor.wait_for_panic().await;

        let (supervisor, thread) = (Supervisor::default(), std::thread::spawn(|| panic!("injected")));
        supervisor.supervise_threads(move || thread.is_finished());
        supervisor.wait_for_panic().await;
    }
}

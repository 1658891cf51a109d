//! Tasks on the caller's Tokio runtime, and blocking work on its pool.

use std::time::Duration;

use tokio::task::{JoinError, JoinHandle};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

/// The tasks of one device.
#[derive(Default)]
pub struct Tasks(TaskTracker);

impl Tasks {
    /// Reports whether this thread may call the other methods.
    pub fn can_spawn() -> bool {
        tokio::runtime::Handle::try_current().is_ok()
    }

    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.0.spawn(task)
    }

    /// Starts `task`, which runs without being polled, and ends if the result is dropped.
    pub fn spawn_attached<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        join_task(AbortOnDropHandle::new(self.0.spawn(task)))
    }

    /// Starts `work`, which runs to its end even if the result is dropped.
    pub fn spawn_blocking<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        join_task(self.0.spawn_blocking(work))
    }

    /// Returns when no task is running.
    pub async fn join_all(&self) {
        self.0.close();
        self.0.wait().await;
    }
}

/// Runs `work` where it may block, outside any device's [`Tasks`].
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

pub fn sleep_blocking(duration: Duration) {
    std::thread::sleep(duration);
}

async fn join_task<T>(handle: impl Future<Output = Result<T, JoinError>>) -> T {
    if let Ok(result) = handle.await.map_err(|error| error.try_into_panic().map(std::panic::resume_unwind)) {
        return result;
    }
    // The runtime is shutting down, and is about to drop this future.
    std::future::pending().await
}

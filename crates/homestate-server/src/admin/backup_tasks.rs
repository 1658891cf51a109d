//! The backup and restore steps that are running on this node.

use std::{
    any::Any,
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use axum::Json;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    task::AbortHandle,
    time::{Instant, sleep_until, timeout},
};

use super::{BackupProgress, ClientLease};
use crate::{NodeError, NodeResult};

/// A request answers "not done" after this long, well within a client's timeout.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A task that no client has asked about for this long is dropped, with its result.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(120);
/// The steps that one node runs at once. It bounds the disk, network and memory that backups take from serving.
pub const MAX_RUNNING_STEP_COUNT: usize = 4;
const MAX_TASK_COUNT: usize = 1024;

/// The tasks with one name have one result type.
type TaskResult = NodeResult<Arc<dyn Any + Send + Sync>>;

struct Task {
    result: Shared<BoxFuture<'static, TaskResult>>,
    abort_handle: AbortHandle,
    poll_time: Instant,
    lease: ClientLease,
}

impl Drop for Task {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

pub(crate) struct BackupTasks {
    tasks: Arc<Mutex<HashMap<String, Task>>>,
    permits: Arc<Semaphore>,
}

impl Default for BackupTasks {
    fn default() -> Self {
        Self { tasks: Arc::default(), permits: Arc::new(Semaphore::new(MAX_RUNNING_STEP_COUNT)) }
    }
}

impl BackupTasks {
    pub fn has_running_task(&self) -> bool {
        self.permits.available_permits() < MAX_RUNNING_STEP_COUNT
    }

    /// As [`Self::poll_task`], with the result in the form that a client polls.
    pub async fn poll_progress(
        &self,
        name: String,
        step: impl Future<Output = NodeResult<BackupProgress>> + Send + 'static,
    ) -> NodeResult<Json<BackupProgress>> {
        let progress = self.poll_task(name, step).await?.map(|progress| BackupProgress { done: true, ..progress });
        Ok(Json(progress.unwrap_or_default()))
    }

    /// Starts `step` unless a task called `name` exists, and waits briefly for that task. `None` means not done.
    pub async fn poll_task<T: Any + Clone + Send + Sync>(
        &self,
        name: String,
        step: impl Future<Output = NodeResult<T>> + Send + 'static,
    ) -> NodeResult<Option<T>> {
        let step = step.map(|result| result.map(|value| Arc::new(value) as Arc<dyn Any + Send + Sync>));
        let result = {
            let mut tasks = self.tasks.lock();
            if tasks.len() >= MAX_TASK_COUNT && !tasks.contains_key(&name) {
                return Err(NodeError::from_unavailable(format!("{MAX_TASK_COUNT} backup steps are queued")));
            }
            let task = tasks.entry(name.clone()).or_insert_with(|| {
                tokio::spawn(drop_when_abandoned(Arc::downgrade(&self.tasks), name.clone()));
                self.spawn_task(step)
            });
            task.poll_time = Instant::now();
            task.lease.renew_from(&ClientLease::get_current());
            task.result.clone()
        };
        let Ok(result) = timeout(POLL_TIMEOUT, result).await else { return Ok(None) };
        self.tasks.lock().remove(&name);
        Ok(result?.downcast().ok().map(Arc::unwrap_or_clone))
    }

    /// Returns once the tasks whose names start with `prefix` have ended.
    pub async fn cancel_tasks(&self, prefix: &str) {
        let mut results = Vec::new();
        results.extend(
            self.tasks.lock().extract_if(|name, _| name.starts_with(prefix)).map(|(_, task)| task.result.clone()),
        );
        futures::future::join_all(results).await;
    }

    fn spawn_task(&self, step: impl Future<Output = TaskResult> + Send + 'static) -> Task {
        let (permits, lease) = (self.permits.clone(), ClientLease::get_current());
        let step = lease.clone().run_future(step.boxed());
        let handle = tokio::spawn(async move {
            let _permit = permits.acquire().await;
            step.await
        });
        let abort_handle = handle.abort_handle();
        let result = handle.map(|result| result.map_err(NodeError::from_unavailable)?).boxed().shared();
        Task { result, abort_handle, poll_time: Instant::now(), lease }
    }
}

/// Ends once `tasks` has no task called `name`.
async fn drop_when_abandoned(tasks: Weak<Mutex<HashMap<String, Task>>>, name: String) {
    let mut deadline = Instant::now() + ABANDON_TIMEOUT;
    loop {
        sleep_until(deadline).await;
        let Some(tasks) = tasks.upgrade() else { return };
        let mut tasks = tasks.lock();
        let Some(task) = tasks.get(&name) else { return };
        deadline = task.poll_time + ABANDON_TIMEOUT;
        if deadline <= Instant::now() {
            return drop(tasks.remove(&name));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn result_of_an_abandoned_task_is_dropped_without_a_further_request() {
        let (tasks, value) = (BackupTasks::default(), Arc::new(()));
        let reference = Arc::downgrade(&value);
        let step = sleep(2 * POLL_TIMEOUT).map(|()| Ok(value));
        assert_eq!(tasks.poll_task("export".to_owned(), step).await.unwrap(), None);
        sleep(ABANDON_TIMEOUT / 2).await;
        assert!(reference.upgrade().is_some());
        sleep(ABANDON_TIMEOUT).await;
        assert!(reference.upgrade().is_none());
    }
}

//! The backup and restore steps that are running on this node.

use std::{any::Any, collections::HashMap, sync::Arc, time::Duration};

use axum::Json;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    task::AbortHandle,
    time::{Instant, timeout},
};

use super::{BackupProgress, ClientLease};
use crate::{NodeError, NodeResult};

/// A request answers "not done" after this long, well within a client's timeout.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A task that no client has asked about for this long is dropped by the next request.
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
    tasks: Mutex<HashMap<String, Task>>,
    permits: Arc<Semaphore>,
}

impl Default for BackupTasks {
    fn default() -> Self {
        Self { tasks: Mutex::default(), permits: Arc::new(Semaphore::new(MAX_RUNNING_STEP_COUNT)) }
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
            tasks.retain(|_, task| task.poll_time.elapsed() < ABANDON_TIMEOUT);
            if tasks.len() >= MAX_TASK_COUNT && !tasks.contains_key(&name) {
                return Err(NodeError::from_unavailable(format!("{MAX_TASK_COUNT} backup steps are queued")));
            }
            let task = tasks.entry(name.clone()).or_insert_with(|| self.spawn_task(step));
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

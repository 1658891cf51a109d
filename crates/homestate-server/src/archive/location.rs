//! Opens backup locations, and ends the work on a directory that hangs, as a hard mount of a dead server does.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use homestate_backup::Repository;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{NodeError, NodeResult};

/// As for a request to S3.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// Below the timeout of a client's attempt, which the client would otherwise extend for a store that is only slow.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct LocationLock {
    lock: Arc<tokio::sync::Mutex<()>>,
    /// The start of the operation that holds `lock`.
    started_at: Mutex<Option<Instant>>,
}

pub(crate) async fn open_repository(location: &str) -> NodeResult<Repository> {
    let environment =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let (location, environment) = (location.to_owned(), environment.collect::<Vec<_>>());
    Ok(run_exclusively(location.clone(), SILENCE_TIMEOUT, move || Repository::open(&location, environment)).await??)
}

/// As [`open_repository`], for a client that waits. If S3 is silent, the error is transient, so it tries another node.
pub(crate) async fn open_responsive_repository(location: &str) -> NodeResult<Repository> {
    let repository = open_repository(location).await?;
    if !location.starts_with('/') {
        check_responsive(&repository, FIRST_REQUEST_TIMEOUT).await?;
    }
    Ok(repository)
}

/// Reports whether `location`, which `repository` has opened, is another name of `other`, or the same one.
pub(crate) async fn is_same_location(repository: &Repository, location: &str, other: &str) -> bool {
    let comparison = async {
        NodeResult::Ok(open_repository(other).await?.resolve_home().await? == repository.resolve_home().await?)
    };
    // A location that is silent for this long is not the one that has just been opened.
    location == other || timeout(PROBE_INTERVAL * 3, comparison).await == Ok(Ok(true))
}

async fn check_responsive(repository: &Repository, limit: Duration) -> NodeResult<()> {
    let build_timeout = |_| NodeError::Unavailable(format!("the backup location did not answer in {limit:?}"));
    // An error is an answer too, which the caller's own request reports.
    timeout(limit, repository.is_archive_stopped(0)).await.map(drop).map_err(build_timeout)
}

/// Runs `step`, and drops it once `location` is a directory that hangs. That releases its shard and its permit.
pub(crate) async fn watch_location<T>(
    location: Option<String>,
    step: impl Future<Output = NodeResult<T>>,
) -> NodeResult<T> {
    let Some(directory) = location.filter(|location| location.starts_with('/')) else { return step.await };
    run_while_responsive(directory, SILENCE_TIMEOUT, step).await
}

async fn run_while_responsive<T>(
    directory: String,
    silence_timeout: Duration,
    step: impl Future<Output = NodeResult<T>>,
) -> NodeResult<T> {
    let probes = async {
        loop {
            sleep(PROBE_INTERVAL).await;
            let path = directory.clone();
            // An error is an answer too, which the step handles.
            run_exclusively(directory.clone(), silence_timeout, move || drop(std::fs::read_dir(path))).await?;
        }
    };
    tokio::select! {
        result = step => result,
        result = probes => result,
    }
}

/// Runs one `operation` at a time for each `location`. It cannot be cancelled, so a hung mount would otherwise take a
/// thread for each call. Fails once it, or the one that is running, has taken `silence_timeout`.
async fn run_exclusively<T: Send + 'static>(
    location: String,
    silence_timeout: Duration,
    operation: impl FnOnce() -> T + Send + 'static,
) -> NodeResult<T> {
    static LOCKS: Mutex<BTreeMap<String, Arc<LocationLock>>> = Mutex::new(BTreeMap::new());
    LOCKS.lock().retain(|_, lock| Arc::strong_count(lock) > 1);
    let state = LOCKS.lock().entry(location.clone()).or_default().clone();
    let deadline = state.started_at.lock().unwrap_or_else(Instant::now) + silence_timeout;
    let call = async {
        let guard = state.lock.clone().lock_owned().await;
        *state.started_at.lock() = Some(Instant::now());
        tokio::task::spawn_blocking(move || {
            let result = operation();
            *state.started_at.lock() = None;
            drop(guard);
            result
        })
        .await
    };
    let build_timeout =
        |_| NodeError::from_storage(format!("the backup location {location} did not answer in {silence_timeout:?}"));
    timeout_at(deadline, call).await.map_err(build_timeout)?.map_err(NodeError::from_unavailable)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn cancelled_calls_for_a_hung_location_leave_threads_for_another() {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().max_blocking_threads(2).build().unwrap();
        let mount = Arc::new(Mutex::new(()));
        let _hang = mount.lock();
        runtime.block_on(async {
            for mount in vec![mount.clone(); 8] {
                assert!(
                    run_exclusively("/hung".to_owned(), SILENCE_TIMEOUT, move || drop(mount.lock()))
                        .now_or_never()
                        .is_none()
                );
            }
            let other = run_exclusively("/other".to_owned(), SILENCE_TIMEOUT, || ());
            tokio::time::timeout(Duration::from_secs(60), other).await.unwrap().unwrap();
        });
    }

    #[tokio::test]
    async fn step_is_dropped_once_its_directory_hangs() {
        let (directory, (release, hang)) = ("/hung-during-a-step".to_owned(), std::sync::mpsc::channel::<()>());
        assert!(run_exclusively(directory.clone(), SILENCE_TIMEOUT, move || hang.recv()).now_or_never().is_none());
        let shard_lock = tokio::sync::Mutex::new(());
        let step = async {
            let _guard = shard_lock.lock().await;
            std::future::pending::<NodeResult<()>>().await
        };
        let error = run_while_responsive(directory, Duration::from_millis(10), step).await.unwrap_err();
        assert!(error.to_string().contains("did not answer"), "{error}");
        assert!(shard_lock.try_lock().is_ok());
        drop(release);
    }
}

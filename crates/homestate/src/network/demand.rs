//! What keeps the cloud connection open, and the calls that wait on it.
//!
//! The connection's task runs exactly while background sync is on or a [`ConnectionGuard`] exists.

use std::{sync::Arc, time::Duration};

use homestate_core::{
    self as core,
    request::{Request, Response},
};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio_util::sync::CancellationToken;

use super::{ConnectionPhase, Context, SyncReport, cloud};
use crate::{Error, Result};

/// A caller that waits for a complete exchange, and for the answer to its request if it has one.
#[derive(Debug)]
pub(super) struct Call {
    pub request: Option<Request>,
    /// The id of the request in the current session.
    pub request_id: Option<u64>,
    pub response: Option<core::Result<Response>>,
    pub report: SyncReport,
    pub reply: oneshot::Sender<Result<(SyncReport, Option<Response>)>>,
}

impl Call {
    /// An answered request has taken effect, so it succeeds even if the exchange then fails.
    pub fn finish(self, result: Result<()>) {
        let result = match self.response {
            Some(response) => response.map(Some).map_err(Error::from),
            None => result.map(|()| None),
        };
        // The caller may have timed out.
        let _ = self.reply.send(result.map(|response| (self.report, response)));
    }
}

#[derive(Debug, Default)]
struct DemandState {
    guard_count: usize,
    is_background: bool,
    /// Ends the task that serves the present demand.
    cancellation: Option<CancellationToken>,
    new_calls: Vec<Call>,
}

#[derive(Debug, Default)]
pub(super) struct Demand {
    state: Mutex<DemandState>,
    pub call_added: Notify,
    /// Held by the running task, so that its successor starts only after it has ended.
    task_lock: tokio::sync::Mutex<()>,
}

impl Demand {
    /// Returns the new calls, unless the task that `cancellation` belongs to is ending.
    pub fn take_calls(&self, cancellation: &CancellationToken) -> Vec<Call> {
        let mut state = self.state.lock();
        if cancellation.is_cancelled() { Vec::new() } else { std::mem::take(&mut state.new_calls) }
    }

    fn release(&self, update: impl FnOnce(&mut DemandState)) {
        let mut state = self.state.lock();
        update(&mut state);
        if state.guard_count == 0 && !state.is_background {
            state.new_calls.clear();
            state.cancellation.take().inspect(|cancellation| cancellation.cancel());
        }
    }
}

fn acquire(context: &Arc<Context>, update: impl FnOnce(&mut DemandState)) {
    let mut state = context.demand.state.lock();
    update(&mut state);
    if state.cancellation.is_none() {
        let cancellation = state.cancellation.insert(context.shutdown.child_token()).clone();
        context.tasks.spawn(run_task(context.clone(), cancellation));
    }
}

async fn run_task(context: Arc<Context>, cancellation: CancellationToken) {
    let _exclusive = context.demand.task_lock.lock().await;
    tokio::select! {
        biased;
        () = cancellation.cancelled() => {}
        never = cloud::stay_connected(&context, &cancellation) => match never {},
    }
    // A step of the cancelled connection may still be running, and must not overlap the next one's.
    drop(context.step_lock.lock().await);
    context.update_sync_state(|state| {
        state.address = None;
        if state.phase != ConnectionPhase::Removed {
            state.phase = ConnectionPhase::Offline;
        }
    });
}

/// Keeps the device connected to the cloud. It does not keep the store open.
#[must_use = "dropping the guard releases the connection"]
#[derive(Debug)]
pub struct ConnectionGuard(Arc<Demand>);

impl ConnectionGuard {
    pub(crate) fn new(context: &Arc<Context>) -> Self {
        acquire(context, |state| state.guard_count += 1);
        Self(context.demand.clone())
    }
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.0.release(|state| state.guard_count -= 1);
    }
}

pub(crate) fn set_background_sync(context: &Arc<Context>, is_enabled: bool) {
    if is_enabled {
        acquire(context, |state| state.is_background = true);
    } else {
        context.demand.release(|state| state.is_background = false);
    }
}

pub(crate) async fn sync_cloud(context: &Arc<Context>, timeout: Duration) -> Result<SyncReport> {
    Ok(run_call(context, "sync", None, timeout).await?.0)
}

pub(crate) async fn send_request(context: &Arc<Context>, request: Request) -> Result<Response> {
    let (_, response) = run_call(context, "the request", Some(request), context.options.request_timeout).await?;
    response.ok_or_else(|| core::Error::Protocol("the cloud did not answer the request".to_owned()).into())
}

async fn run_call(
    context: &Arc<Context>,
    operation: &'static str,
    request: Option<Request>,
    timeout: Duration,
) -> Result<(SyncReport, Option<Response>)> {
    let (reply, receiver) = oneshot::channel();
    acquire(context, |state| {
        state.guard_count += 1;
        state.new_calls.push(Call { request, request_id: None, response: None, report: SyncReport::default(), reply });
    });
    let _guard = ConnectionGuard(context.demand.clone());
    context.demand.call_added.notify_one();
    match context.shutdown.run_until_cancelled(tokio::time::timeout(timeout, receiver)).await {
        Some(Ok(Ok(result))) => result,
        None | Some(Ok(Err(_))) => Err(Error::DeviceClosed),
        Some(Err(_)) => {
            let cause = context.sync_state.borrow().last_error.clone();
            Err(Error::from_timeout(
                operation,
                timeout,
                cause.unwrap_or_else(|| "the cloud has not finished answering".to_owned()),
            ))
        }
    }
}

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

use super::{ConnectionPhase, Context, SyncReport, cloud, timed_sync::CallProgress, transport::CLOUD_ADVICE};
use crate::{Error, Result};

/// A caller that waits for a complete exchange, and for the answer to its request if it has one.
#[derive(Debug)]
pub(super) struct Call {
    pub request: Option<Request>,
    /// The id of the request in the current session.
    pub request_id: Option<u64>,
    /// An earlier session has had the request.
    pub is_resent: bool,
    pub response: Option<core::Result<Response>>,
    /// The sync that follows the request has completed before the response.
    pub is_synchronized: bool,
    /// Shared with the caller, which reads it even after a timeout.
    pub progress: Arc<Mutex<CallProgress>>,
    pub reply: oneshot::Sender<Result<Option<Response>>>,
}

impl Call {
    pub fn add_report(&self, report: SyncReport) {
        let mut progress = self.progress.lock();
        progress.report = progress.report.combine(report, u64::saturating_add);
    }

    /// Call it when a session has taken the request under `request_id`.
    pub fn record_submission(&mut self, request_id: Option<u64>) {
        self.is_resent |= std::mem::replace(&mut self.request_id, request_id).is_some();
    }

    pub fn record_response(&mut self, result: core::Result<Response>) {
        let result = if self.is_resent { result.map_err(core::recovery::convert_repetition_error) } else { result };
        (self.request, self.response) = (None, Some(result));
    }

    /// An answered request has taken effect, so it succeeds even if the exchange then fails.
    pub fn finish(self, result: Result<()>) {
        let result = match self.response {
            Some(response) => response.map(Some).map_err(Error::from),
            None => result.map(|()| None),
        };
        // The caller may have timed out.
        let _ = self.reply.send(result);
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
    while cancellation.run_until_cancelled(context.wait_for_suspension(false)).await.is_some() {
        let connection = async { Ok(Box::pin(cloud::stay_connected(&context, &cancellation)).await) };
        tokio::select! {
            biased;
            () = cancellation.cancelled() => {}
            _ = context.run_unless_suspended(connection) => {}
        }
        // A step of the ended connection may still be running, and must not overlap the next one's.
        drop(context.step_lock.lock().await);
        set_offline(&context);
    }
}

fn set_offline(context: &Context) {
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

pub(super) async fn sync_cloud(context: &Arc<Context>, timeout: Duration) -> Result<CallProgress> {
    Ok(run_call(context, None, timeout).await?.0)
}

pub(crate) async fn send_request(context: &Arc<Context>, request: Request) -> Result<Response> {
    let timeout = context.options.request_timeout;
    let (progress, response) = run_call(context, Some(request), timeout).await?;
    response.ok_or_else(|| match progress.incomplete_cause {
        Some(cause) => Error::from_timeout("the request", timeout, cause),
        None => core::Error::Protocol("the cloud did not answer the request".to_owned()).into(),
    })
}

/// A timeout is reported in [`CallProgress::incomplete_cause`].
async fn run_call(
    context: &Arc<Context>,
    request: Option<Request>,
    timeout: Duration,
) -> Result<(CallProgress, Option<Response>)> {
    let ((reply, receiver), progress) = (oneshot::channel(), Arc::<Mutex<CallProgress>>::default());
    acquire(context, |state| {
        state.guard_count += 1;
        // A stored error is from an earlier connection.
        if state.cancellation.is_none() {
            context.update_sync_state(|state| state.last_error = None);
        }
        state.new_calls.push(Call {
            request,
            request_id: None,
            is_resent: false,
            response: None,
            is_synchronized: false,
            progress: progress.clone(),
            reply,
        });
    });
    let _guard = ConnectionGuard(context.demand.clone());
    context.demand.call_added.notify_one();
    let reply = async { Ok(context.shutdown.run_until_cancelled(tokio::time::timeout(timeout, receiver)).await) };
    let result = match context.run_unless_suspended(reply).await? {
        Some(Ok(Ok(result))) => result,
        // A suspension drops the calls, and may have ended before this task sees it.
        Some(Ok(Err(_))) if !context.shutdown.is_cancelled() => return Err(Error::Suspended),
        None | Some(Ok(Err(_))) => return Err(Error::ClosedDuringCall),
        Some(Err(_)) => {
            record_timeout(context, &mut progress.lock());
            Ok(None)
        }
    };
    // The process may end with this call.
    context.save_changes().await;
    result.map(|response| (progress.lock().clone(), response))
}

fn record_timeout(context: &Context, progress: &mut CallProgress) {
    let addresses = context.routing.lock().route.book.list_addresses(0).join(", ");
    context.update_sync_state(|state| {
        progress.incomplete_cause = Some(if state.is_awaiting_archive {
            "the cloud has yet to archive this store's activation, a removal or a leaf's download; its object store may \
             be down".to_owned()
        } else if state.is_connected() {
            progress.target_position = Some(state.target_position);
            "the cloud has not finished answering".to_owned()
        } else {
            state.last_error.get_or_insert_with(|| format!("no answer from {addresses}; {CLOUD_ADVICE}")).clone()
        });
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restore_hold_denies_only_a_request_that_no_earlier_session_had() {
        let hold_error = core::Error::PermissionDenied("until the hold after a cloud restore ends, no".to_owned());
        let other_error = core::Error::PermissionDenied("only an owner may".to_owned());
        for (session_count, error, is_denied) in
            [(1, &hold_error, true), (2, &hold_error, false), (2, &other_error, true)]
        {
            let mut call = Call {
                request: None,
                request_id: None,
                is_resent: false,
                response: None,
                is_synchronized: false,
                progress: Arc::default(),
                reply: oneshot::channel().0,
            };
            (0..session_count).for_each(|_| call.record_submission(Some(1)));
            call.record_response(Err(error.clone()));
            match call.response {
                Some(Err(core::Error::PermissionDenied(_))) => assert!(is_denied),
                response => assert!(!is_denied && matches!(response, Some(Err(core::Error::Unavailable(_))))),
            }
        }
    }
}

//! Runs the cloud connection while a caller, a guard or background sync needs it.

use std::{sync::Arc, time::Duration};

use homestate_core::request::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::DropGuard;

use super::{
    Context, SyncReport, build_timeout_error,
    supervisor::{Call, Supervisor},
};
use crate::Result;

/// Bounds the calls that the supervisor has not taken. Further callers wait.
const MAX_QUEUED_CALLS: usize = 64;

#[derive(Default)]
struct Holders {
    guard_count: usize,
    is_background_sync: bool,
    /// Stops the supervisor when dropped.
    supervisor: Option<DropGuard>,
}

pub(super) struct Demand {
    holders: Mutex<Holders>,
    call_sender: mpsc::Sender<Call>,
    /// Locked by the running supervisor, so that a new one starts only after the last has ended.
    call_receiver: Arc<tokio::sync::Mutex<mpsc::Receiver<Call>>>,
}

impl Default for Demand {
    fn default() -> Self {
        let (call_sender, call_receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        Self { holders: Mutex::default(), call_sender, call_receiver: Arc::new(call_receiver.into()) }
    }
}

impl Demand {
    pub fn requeue_call(&self, call: Call) {
        // If the queue is full, dropping the call fails it.
        drop(self.call_sender.try_send(call));
    }
}

fn update_holders(context: &Arc<Context>, update: impl FnOnce(&mut Holders)) {
    let mut holders = context.demand.holders.lock();
    update(&mut holders);
    if holders.guard_count == 0 && !holders.is_background_sync {
        holders.supervisor = None;
    } else if holders.supervisor.is_none() {
        let stop = context.shutdown.child_token();
        holders.supervisor = Some(stop.clone().drop_guard());
        let (owned_context, calls) = (context.clone(), context.demand.call_receiver.clone());
        context.tasks.spawn(async move { Supervisor::new(owned_context, calls.lock_owned().await, stop).run().await });
    }
}

pub(crate) fn set_background_sync(context: &Arc<Context>, is_enabled: bool) {
    update_holders(context, |holders| holders.is_background_sync = is_enabled);
}

/// Keeps the device connected to the cloud until it is dropped.
pub struct ConnectionGuard(Arc<Context>);

impl ConnectionGuard {
    pub(crate) fn new(context: &Arc<Context>) -> Self {
        update_holders(context, |holders| holders.guard_count += 1);
        Self(context.clone())
    }
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        update_holders(&self.0, |holders| holders.guard_count -= 1);
    }
}

pub(crate) async fn sync_cloud(context: &Arc<Context>, timeout: Duration) -> Result<SyncReport> {
    let initial_traffic = *context.cloud_traffic.lock();
    run_connected(context, "sync", timeout, send_call(context, Call::Sync)).await?;
    Ok(context.cloud_traffic.lock().combine(initial_traffic, u64::saturating_sub))
}

pub(crate) async fn send_request(context: &Arc<Context>, request: Request) -> Result<Response> {
    run_connected(context, "the request", context.options.request_timeout, async {
        let response = send_call(context, |reply| Call::Request(Box::new(request), reply)).await?;
        send_call(context, Call::Sync).await?;
        Ok(response)
    })
    .await
}

async fn run_connected<T>(
    context: &Arc<Context>,
    operation: &'static str,
    timeout: Duration,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let _guard = ConnectionGuard::new(context);
    let result = tokio::time::timeout(timeout, work).await;
    result.map_err(|_| build_timeout_error(operation, timeout, context.sync_state.borrow().last_error.clone()))?
}

async fn send_call<T>(context: &Context, build_call: impl FnOnce(oneshot::Sender<Result<T>>) -> Call) -> Result<T> {
    let (reply, receiver) = oneshot::channel();
    let exchange_call = async {
        context.demand.call_sender.send(build_call(reply)).await.ok()?;
        receiver.await.ok()
    };
    let result = context.shutdown.run_until_cancelled(exchange_call).await.flatten();
    result.ok_or_else(|| crate::Error::from_invalid_input("the device was closed"))?
}

//! The drivers that run an [`Exchange`](crate::Exchange) over TLS, on the caller's tokio runtime.
//!
//! Each connection is one task, and store work runs on the blocking pool, so a device owns no thread.

#[allow(missing_docs, reason = "only the simulator uses it")]
mod addresses;
mod application_state;
#[allow(missing_docs, reason = "only the simulator uses it")]
mod backoff;
mod cloud;
#[allow(missing_docs, reason = "only the simulator uses it")]
mod congestion;
mod connect;
#[allow(missing_docs, reason = "only the simulator uses it")]
mod connection;
mod demand;
mod discovery;
mod enrollment;
mod handshake_progress;
mod inbox;
mod link;
#[allow(missing_docs, reason = "only the simulator uses it")]
mod liveness;
mod peer;
mod persistence;
mod priority;
#[allow(missing_docs, reason = "only the simulator uses it")]
mod route;
mod routing;
mod standby;
mod state;
mod suspension;
mod timed_sync;
mod transport;

use std::sync::Arc;

use homestate_core::HouseholdId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::{
    application_state::ApplicationState,
    demand::ConnectionGuard,
    discovery::DiscoveryOptions,
    peer::PeerListener,
    state::{ConnectionPhase, SyncReport, SyncState},
    timed_sync::{RemainingWork, SyncOutcome},
    transport::{BoxedStream, ByteStream, Dialer, FastOpenDialer},
};
pub(crate) use self::{
    demand::{send_request, set_background_sync},
    enrollment::{Enrollment, build_credentials_error, enroll},
    transport::ProxyRefusal,
};
pub(crate) use crate::platform::run_blocking;
pub use crate::platform::{ProxyDialer, TcpDialer};
use crate::{Options, Result, Store, platform::Tasks};

/// The decisions of a connection to the cloud, without I/O, for the simulator.
#[doc(hidden)]
pub mod connection_policy {
    pub use homestate_net::Priority;

    pub use super::{
        addresses::AddressBook,
        backoff::{Backoff, SessionResult},
        connection::{Connection, Input},
        handshake_progress::HandshakeProgress,
        liveness::{IdleMode, Liveness, TimeoutAction},
        priority::URGENT_DURATION,
        route::{DialPlan, Route},
    };
}

/// What a device's handles and tasks share.
pub(crate) struct Context {
    pub store: Store,
    pub options: Options,
    pub household: HouseholdId,
    pub sync_state: watch::Sender<SyncState>,
    pub network_changes: watch::Sender<()>,
    application_state: watch::Sender<ApplicationState>,
    pub shutdown: CancellationToken,
    pub tasks: Tasks,
    /// When the message that the cloud's slow download is in is expected to be complete.
    pub download_end_time: Mutex<Option<tokio::time::Instant>>,
    enrollment: Mutex<Enrollment>,
    connector: connect::CachedConnector,
    routing: Mutex<routing::Routing>,
    unsaved_changes: persistence::UnsavedChanges,
    demand: Arc<demand::Demand>,
    suspension: suspension::Suspension,
    /// Held by each running step, so that sessions wait for their turn without occupying a thread.
    step_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Context {
    pub fn new(store: Store, options: Options) -> Result<Self> {
        let enrollment = Enrollment::load(&store)?;
        let (unsaved_changes, sync_state) = persistence::UnsavedChanges::load(&store)?;
        Ok(Self {
            household: enrollment.parse_identity()?.household,
            routing: Mutex::new(routing::Routing::load(&store, &enrollment.addresses)?),
            enrollment: Mutex::new(enrollment),
            download_end_time: Mutex::default(),
            connector: Default::default(),
            unsaved_changes,
            store,
            options,
            sync_state: watch::Sender::new(sync_state),
            network_changes: watch::Sender::default(),
            application_state: watch::Sender::default(),
            shutdown: CancellationToken::new(),
            tasks: Tasks::default(),
            demand: Arc::default(),
            suspension: Default::default(),
            step_lock: Arc::default(),
        })
    }

    /// Runs `task` until it ends, the returned token is cancelled or the device closes.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> CancellationToken {
        let cancellation = self.shutdown.child_token();
        self.tasks.spawn(cancellation.clone().run_until_cancelled_owned(task));
        cancellation
    }

    /// Starts `work` on the blocking pool. It runs to its end even if the future is dropped.
    pub fn spawn_blocking<T: Send + 'static, F: FnOnce(&Self) -> T + Send + 'static>(
        self: &Arc<Self>,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let context = self.clone();
        self.tasks.spawn_blocking(move || work(&context))
    }

    fn update_sync_state(&self, update: impl FnOnce(&mut SyncState)) {
        self.sync_state.send_if_modified(|state| {
            let previous = state.clone();
            update(state);
            *state != previous
        });
    }
}

/// Ends a background activity when dropped.
#[must_use = "dropping the guard ends the activity"]
#[derive(Debug)]
pub struct TaskGuard {
    _cancellation: tokio_util::sync::DropGuard,
}

impl From<CancellationToken> for TaskGuard {
    fn from(cancellation: CancellationToken) -> Self {
        Self { _cancellation: cancellation.drop_guard() }
    }
}

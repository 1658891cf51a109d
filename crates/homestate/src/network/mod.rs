//! The connections of a device. Each drives one [`crate::Exchange`] over mutual TLS.
//!
//! | Module | Job |
//! |---|---|
//! | [`connection`] | moves messages between a stream and an exchange |
//! | [`routing`] | chooses a node, and races attempts past a silent one |
//! | [`supervisor`] | keeps one cloud connection: backoff, hedging, callers' requests |
//! | [`demand`] | runs the supervisor while something needs the cloud |
//! | [`peer`] | device-to-device sessions |
//! | [`enrollment`] | joining, and certificate renewal |

mod connection;
mod demand;
mod dialer;
mod enrollment;
mod peer;
mod routing;
mod state;
mod supervisor;

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use homestate_core::HouseholdId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub use self::{
    demand::ConnectionGuard,
    dialer::{BoxedStream, ByteStream, Dialer, TcpDialer},
    peer::{PeerListener, TaskGuard},
    state::{ConnectionPhase, SyncReport, SyncState},
};
pub(crate) use self::{
    demand::{send_request, set_background_sync, sync_cloud},
    enrollment::{Enrollment, enroll},
};
use crate::{Error, Options, Result, Store};

/// Assumed until the first connection has been timed.
const INITIAL_ROUND_TRIP_US: u64 = 50_000;

/// What the handles and the tasks of one device share.
pub(crate) struct Context {
    pub store: Store,
    pub options: Options,
    pub household: HouseholdId,
    pub shutdown: CancellationToken,
    pub tasks: TaskTracker,
    pub network_changes: watch::Sender<()>,
    pub sync_state: watch::Sender<SyncState>,
    enrollment: Mutex<Enrollment>,
    demand: demand::Demand,
    /// The duration of the last successful dial to the cloud.
    round_trip_us: AtomicU64,
    /// The traffic of all cloud connections so far.
    cloud_traffic: Mutex<SyncReport>,
}

impl Context {
    pub fn new(store: Store, options: Options) -> Result<Self> {
        let enrollment = Enrollment::load(&store)?;
        Ok(Self {
            household: enrollment.parse_identity()?.household,
            store,
            options,
            shutdown: CancellationToken::new(),
            tasks: TaskTracker::new(),
            network_changes: watch::Sender::new(()),
            sync_state: watch::Sender::default(),
            enrollment: Mutex::new(enrollment),
            demand: demand::Demand::default(),
            round_trip_us: AtomicU64::new(INITIAL_ROUND_TRIP_US),
            cloud_traffic: Mutex::default(),
        })
    }

    /// Runs `work` on the blocking pool. [`crate::Device::close`] waits for it.
    async fn run_on_store<T: Send + 'static>(self: &Arc<Self>, work: impl FnOnce(&Store) -> T + Send + 'static) -> T {
        let (task_token, context) = (self.tasks.token(), self.clone());
        run_blocking(move || {
            let result = work(&context.store);
            drop((context, task_token));
            result
        })
        .await
    }

    /// Returns a random duration in `[0, limit)`.
    fn draw_delay(&self, limit: Duration) -> Duration {
        limit.mul_f64((self.options.random.generate_u64() >> 11) as f64 / (1u64 << 53) as f64)
    }

    /// Returns the jittered delay after `failure_count` consecutive failures.
    fn draw_backoff(&self, failure_count: u32) -> Duration {
        let limit = (Duration::from_millis(20) * 2u32.pow(failure_count.min(20))).min(self.options.max_backoff);
        limit / 4 + self.draw_delay(limit * 3 / 4)
    }
}

pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) => match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and drops the calling task next.
            Err(_) => std::future::pending().await,
        },
    }
}

fn convert_error(address: &str, error: impl Into<homestate_net::Error>) -> Error {
    use homestate_net::Error as Net;
    let (address, error) = (address.to_owned(), error.into());
    let cause = error.to_string();
    match error {
        Net::CertificateExpired => Error::CertificateExpired { address },
        Net::ProtocolMismatch | Net::UntrustedCertificate(_) | Net::CertificateRejected(_) => {
            Error::Untrusted { address, cause }
        }
        _ => Error::Connection { address, cause },
    }
}

fn build_timeout_error(operation: &'static str, timeout: Duration, cause: Option<String>) -> Error {
    let cause = cause.unwrap_or_else(|| "the other side has not answered".to_owned());
    Error::Timeout { operation, timeout_ms: timeout.as_millis() as u64, cause }
}

//! Synchronization, and the addresses of the cloud.

use std::time::{Duration, Instant};

use homestate::Device;
use homestate_core::membership::sync_time;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::{Empty, Error, ErrorCode, LocalBackend, Result, convert_timeout, local::ExecuteOnDevice};

pub const DEFAULT_SYNC_TIMEOUT_S: f64 = 60.0;
/// For a sync whose failure does not fail its operation.
pub(super) const OPTIONAL_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SyncReport {
    pub sent_writes: u64,
    pub received_writes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub complete: bool,
    /// Why the exchange is not complete.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    pub remaining: RemainingWork,
    /// What this sync could not bring back when it repaired a damaged store.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost: Option<crate::Losses>,
}

/// What a later sync has to do.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RemainingWork {
    pub unsynced_writes: u64,
    pub held_actions: u64,
    /// At most this many writes of the other side's log are missing. Null if it did not answer.
    pub unreceived_writes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Synchronize {
    /// The `host:port` of a device of this household. The cloud is then not contacted.
    pub peer: Option<String>,
    /// By default 60.
    pub timeout_s: Option<f64>,
    /// At the timeout, return the report with `complete: false` instead of an error.
    #[serde(default)]
    pub allow_incomplete: bool,
    /// Let the repair of a damaged store discard unsent writes that may be intact, such as those on an unreadable page.
    /// Also send an interrupted escrow spend while the rollback guard is missing.
    #[serde(default)]
    pub accept_loss: bool,
}

/// Ends the consent to a loss with the sync that gave it.
struct AcceptedLoss<'a>(&'a Device);

impl<'a> AcceptedLoss<'a> {
    fn begin(device: &'a Device) -> Self {
        device.set_accept_loss(true);
        Self(device)
    }
}

impl Drop for AcceptedLoss<'_> {
    fn drop(&mut self) {
        self.0.set_accept_loss(false);
    }
}

impl ExecuteOnDevice for Synchronize {
    async fn execute(self, backend: &LocalBackend) -> Result<SyncReport> {
        let device = backend.get_device();
        let timeout = convert_timeout(self.timeout_s.unwrap_or(DEFAULT_SYNC_TIMEOUT_S))?;
        let _accepted_loss = (self.accept_loss && !device.accepts_loss()).then(|| AcceptedLoss::begin(device));
        let earlier_losses = device.get_losses().unwrap_or_default();
        let initial_position = device.read(|transaction| Ok(transaction.get_received_position())).unwrap_or(0);
        let (start, mut may_retry) = (Instant::now(), true);
        let outcome = loop {
            let remaining_time = timeout.saturating_sub(start.elapsed());
            let outcome = match &self.peer {
                Some(address) => device.sync_peer_for(address, remaining_time).await,
                None => sync_cloud(backend.require_cloud()?, remaining_time).await,
            };
            // The reads after the exchange may be the first to find damage, which the next session repairs.
            if !matches!(outcome, Err(homestate::Error::Damaged(_))) || !std::mem::take(&mut may_retry) {
                break outcome;
            }
        };
        let outcome = outcome.map_err(|error| describe_sync_failure(device, error, initial_position))?;
        let homestate::SyncReport { sent_writes, received_writes, sent_bytes, received_bytes } = outcome.report;
        let homestate::RemainingWork { unsynced_writes, held_actions, unreceived_writes } = outcome.remaining;
        let lost = device.get_losses().ok().filter(|losses| !losses.is_empty() && *losses != earlier_losses);
        let error = match outcome.require_complete(timeout) {
            Err(error) if !self.allow_incomplete => return Err(error.into()),
            result => result.err().map(|error| error.to_string()),
        };
        let (complete, remaining) =
            (error.is_none(), RemainingWork { unsynced_writes, held_actions, unreceived_writes });
        Ok(SyncReport { sent_writes, received_writes, sent_bytes, received_bytes, complete, error, remaining, lost })
    }
}

/// Adds to a full disk's error what the sync has saved since `initial_position`.
fn describe_sync_failure(device: &Device, error: homestate::Error, initial_position: u64) -> Error {
    let (homestate::Error::DiskFull, Ok(status)) = (&error, device.get_status()) else {
        return error.into();
    };
    let saved_count = status.staged_position.unwrap_or(status.position).saturating_sub(initial_position);
    let message = format!(
        "the disk is full; this sync saved {saved_count} entries of the log, and the next one continues after \
             them; {} writes are not confirmed by the cloud",
        status.unsynced_writes
    );
    Error::new(ErrorCode::Internal, message)
}

async fn sync_cloud(device: &Device, timeout: Duration) -> homestate::Result<homestate::SyncOutcome> {
    let start = Instant::now();
    // The sync starts the connection, so that its report counts every write.
    let (outcome, _connection) = tokio::join!(biased; device.sync_for(timeout), async { device.hold_connection() });
    let outcome = outcome?;
    if outcome.is_complete() && record_sync_time(device)? {
        // A later sync sends the record if this one cannot.
        let _ = device.sync_for(timeout.saturating_sub(start.elapsed()).min(OPTIONAL_SYNC_TIMEOUT)).await;
    }
    Ok(outcome)
}

/// Returns whether the time was due and is now written.
pub fn record_sync_time(device: &Device) -> homestate::Result<bool> {
    let (id, now_ms) = (device.get_device_id(), device.get_clock().get_wall_time_ms());
    block_in_place(|| device.write(|transaction| Ok(sync_time::record_sync_time(transaction, id, now_ms)?)))
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CloudAddresses {
    /// Where the device looks for its cloud.
    pub addresses: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowCloud {}

impl ExecuteOnDevice for ShowCloud {
    async fn execute(self, backend: &LocalBackend) -> Result<CloudAddresses> {
        Ok(CloudAddresses { addresses: backend.get_device().list_cloud_addresses() })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetCloud {
    /// Each is `host:port`.
    pub addresses: Vec<String>,
}

impl ExecuteOnDevice for SetCloud {
    async fn execute(self, backend: &LocalBackend) -> Result<CloudAddresses> {
        block_in_place(|| backend.get_device().set_cloud_addresses(self.addresses))?;
        ShowCloud {}.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetApplicationState {
    /// `foreground` finds a failed node within 4 s. `background` saves the battery, and may take half an hour.
    #[schemars(with = "String", extend("enum" = ["foreground", "background"]))]
    pub state: homestate::ApplicationState,
}

impl ExecuteOnDevice for SetApplicationState {
    async fn execute(self, backend: &LocalBackend) -> Result<Empty> {
        backend.get_device().set_application_state(self.state);
        Ok(Empty {})
    }
}

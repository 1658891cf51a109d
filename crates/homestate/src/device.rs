//! A store together with its identity and its connections.

use std::{ops::Deref, path::Path, sync::Arc};

use homestate_core::{
    DeviceId, HouseholdId,
    membership::{self, DeviceRecord},
    request::{Request, Response},
};
use homestate_net::{Credentials, Invite};
use tokio::sync::watch;

use crate::{
    ConnectionGuard, Error, Options, Result, Store, SyncReport, SyncState,
    network::{self, Context, Enrollment},
};

/// A handle to an open device. Clones share it, and it dereferences to its [`Store`] for local calls.
///
/// The methods that connect need a tokio runtime. Dropping the last handle ends all connections;
/// [`Device::close`] also waits until the store is released.
#[derive(Clone)]
pub struct Device {
    pub(crate) context: Arc<Context>,
    has_approver_rights: bool,
    _shutdown: Arc<tokio_util::sync::DropGuard>,
}

impl Deref for Device {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.context.store
    }
}

impl Device {
    /// Redeems `invite` and creates the device's store in `directory`. It does not sync.
    ///
    /// After any failure or interruption, call it again with the same arguments: the result is one device.
    pub async fn join(directory: impl AsRef<Path>, name: &str, invite: &str, options: Options) -> Result<Self> {
        let invite: Invite = invite.parse().map_err(|error| Error::from_invalid_input(format!("{error}")))?;
        crate::join::join_household(directory.as_ref(), name, &invite, options).await
    }

    /// Creates the store of a device that already has its credentials. `addresses` name cloud nodes.
    pub fn create(
        directory: impl AsRef<Path>,
        credentials: Credentials,
        addresses: Vec<String>,
        options: Options,
    ) -> Result<Self> {
        let store = Enrollment { credentials, addresses }.create_store(directory.as_ref(), None, &options)?;
        Self::from_store(store, options)
    }

    /// Opens the device in `directory`, without connecting.
    pub fn open(directory: impl AsRef<Path>, options: Options) -> Result<Self> {
        Self::from_store(Store::open(directory, &options)?, options)
    }

    pub(crate) fn from_store(store: Store, options: Options) -> Result<Self> {
        let context = Arc::new(Context::new(store, options)?);
        Ok(Self { _shutdown: Arc::new(context.shutdown.clone().drop_guard()), has_approver_rights: true, context })
    }

    /// Ends all connections, waits for their tasks and completes a due compaction. The store is released with the last handle.
    pub async fn close(self) {
        self.context.shutdown.cancel();
        self.context.tasks.join_all().await;
        network::run_blocking(move || {
            // A cancelled step may have outlived its link.
            self.refuse_unsent_actions();
            self.finish_maintenance()
        })
        .await;
    }

    /// Returns the id that the cloud assigned at enrollment.
    pub fn get_device_id(&self) -> DeviceId {
        self.get_principal().device
    }

    /// Returns the household that this device has joined.
    pub fn get_household_id(&self) -> HouseholdId {
        self.context.household
    }

    /// Exchanges history with the cloud and gets the held actions decided, within
    /// [`Options::request_timeout`]. It uses the background connection if there is one.
    pub async fn sync(&self) -> Result<SyncReport> {
        self.sync_with_timeout(self.context.options.request_timeout).await
    }

    /// Sends `request` to the household's authority after all saved writes, and returns once the
    /// store shows its result. It is sent again if the connection breaks, so it must be idempotent.
    pub async fn send_request(&self, request: Request) -> Result<Response> {
        let request = if self.has_approver_rights { request } else { request.drop_approver_rights() };
        network::send_request(&self.context, request).await
    }

    /// Returns a handle whose changes of the policy, the budgets and the members, and whose refunds, the cloud refuses while its
    /// policy has an approval rule.
    #[doc(hidden)]
    pub fn drop_approver_rights(&self) -> Self {
        Self { has_approver_rights: false, ..self.clone() }
    }

    /// Stays connected to the cloud, reconnecting as needed, until [`Self::stop_background_sync`].
    pub fn start_background_sync(&self) {
        network::set_background_sync(&self.context, true);
    }

    /// Undoes [`Self::start_background_sync`].
    pub fn stop_background_sync(&self) {
        network::set_background_sync(&self.context, false);
    }

    /// Stays connected to the cloud until the guard is dropped.
    pub fn hold_connection(&self) -> ConnectionGuard {
        ConnectionGuard::new(&self.context)
    }

    /// Tells the device that a network link has come up: it retries now instead of after its
    /// backoff, and probes the connections that it has.
    pub fn notify_network_available(&self) {
        self.context.network_changes.send_replace(());
    }

    /// Returns the current state of the cloud connection.
    pub fn get_sync_state(&self) -> SyncState {
        self.context.sync_state.borrow().clone()
    }

    /// Returns a receiver of the connection's phase and of the progress of a catch-up.
    pub fn watch_sync_state(&self) -> watch::Receiver<SyncState> {
        self.context.sync_state.subscribe()
    }

    /// Returns the household's devices, removed ones included, as this replica knows them.
    pub fn list_devices(&self) -> Result<Vec<DeviceRecord>> {
        self.read(|transaction| Ok(membership::list_devices(transaction)?))
    }

    /// Removes `device` from the household. Online, and for owners only.
    pub async fn remove_device(&self, device: DeviceId) -> Result<()> {
        match self.send_request(Request::Membership(membership::Request::RemoveDevice { device })).await {
            Err(Error::Closed(crate::CloseReason::DeviceRemoved)) if device == self.get_device_id() => Ok(()),
            result => result.map(drop),
        }
    }
}

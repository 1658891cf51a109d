//! The handle that calls share, and the order in which it is closed.

use std::ops::Deref;

use parking_lot::Mutex;
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

pub(crate) struct SharedHandle {
    /// `None` once the last effect has ended.
    device: Mutex<Option<homestate::Device>>,
    calls: TaskTracker,
    /// Ends the calls that wait.
    pub shutdown: CancellationToken,
}

/// Keeps [`SharedHandle::close`] from returning.
pub(crate) struct CallHandle {
    device: homestate::Device,
    /// Is dropped after `device`.
    _token: TaskTrackerToken,
}

impl Deref for CallHandle {
    type Target = homestate::Device;

    fn deref(&self) -> &Self::Target {
        &self.device
    }
}

impl SharedHandle {
    pub fn new(device: homestate::Device) -> Self {
        Self { device: Mutex::new(Some(device)), calls: TaskTracker::new(), shutdown: CancellationToken::new() }
    }

    pub fn begin_call(&self) -> homestate::Result<CallHandle> {
        let _token = self.calls.token();
        let device = self.device.lock().clone().ok_or(homestate::Error::DeviceClosed)?;
        Ok(CallHandle { device, _token })
    }

    /// Returns when the store is released. Calls work until the running handlers have returned.
    pub async fn close(&self) {
        let Some(device) = self.device.lock().clone() else { return };
        device.stop_effects().await;
        *self.device.lock() = None;
        self.shutdown.cancel();
        device.clone().close().await;
        self.calls.close();
        self.calls.wait().await;
    }
}

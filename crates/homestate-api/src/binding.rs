//! What the language bindings share: the opening of a device, the handle of its calls, and the order of its closing.

use std::{
    fs::File,
    io::{BufRead, BufReader, Cursor},
    ops::Deref,
    path::PathBuf,
    sync::Arc,
};

use homestate::{Device, Options, action::FileGuard};
use parking_lot::Mutex;
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

use crate::{Error, LocalBackend, Result, input};

fn expand_path(path: &str) -> Result<PathBuf> {
    input::expand_path(path.as_ref(), ".".as_ref()).map_err(Error::invalid_input)
}

/// Returns a store's directory, and the options that put its rollback guard in `guard_directory`.
pub fn resolve_directories(directory: &str, guard_directory: Option<String>) -> Result<(PathBuf, Options)> {
    let mut options = Options::default();
    if let Some(guard_directory) = guard_directory {
        options.guard = Arc::new(FileGuard::new(expand_path(&guard_directory)?));
    }
    Ok((expand_path(directory)?, options))
}

/// Opens a JSON Lines file in UTF-8 or UTF-16 for an import.
pub fn open_lines(path: &str) -> Result<Box<dyn BufRead>> {
    let map_error = |error| Error::invalid_input(format!("cannot read {path}: {error}"));
    let mut file = BufReader::new(File::open(expand_path(path)?).map_err(map_error)?);
    // Only a file with a byte-order mark of UTF-16 is decoded in memory.
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = file.fill_buf().map_err(map_error)? {
        return Ok(Box::new(Cursor::new(input::decode_text(file).map_err(map_error)?)));
    }
    Ok(Box::new(file))
}

pub struct SharedHandle {
    /// `None` once the last effect has ended.
    backend: Mutex<Option<LocalBackend>>,
    calls: TaskTracker,
    /// Ends the calls that wait.
    pub shutdown: CancellationToken,
}

/// Keeps [`SharedHandle::close`] from returning.
pub struct CallHandle {
    backend: LocalBackend,
    /// Is dropped after `backend`.
    _token: TaskTrackerToken,
}

impl Deref for CallHandle {
    type Target = Device;

    fn deref(&self) -> &Self::Target {
        self.backend.get_device()
    }
}

impl CallHandle {
    pub fn get_backend(&self) -> &LocalBackend {
        &self.backend
    }
}

impl SharedHandle {
    pub fn new(device: Device) -> Self {
        Self {
            backend: Mutex::new(Some(LocalBackend::for_binding(device))),
            calls: TaskTracker::new(),
            shutdown: CancellationToken::new(),
        }
    }

    pub fn begin_call(&self) -> homestate::Result<CallHandle> {
        let _token = self.calls.token();
        let backend = self.backend.lock().clone().ok_or(homestate::Error::DeviceClosed)?;
        Ok(CallHandle { backend, _token })
    }

    /// Returns when the store is released. Calls work until the running handlers have returned.
    pub async fn close(&self) {
        let Some(device) = self.backend.lock().as_ref().map(|backend| backend.get_device().clone()) else { return };
        device.stop_effects().await;
        *self.backend.lock() = None;
        self.shutdown.cancel();
        device.clone().close().await;
        self.calls.close();
        self.calls.wait().await;
    }
}

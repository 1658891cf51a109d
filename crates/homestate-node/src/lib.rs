//! The Node.js addon. It passes the JSON of the [operations](homestate_api), so a new operation needs no change here.
//!
//! `sdk/typescript/src/addon.ts` declares its types. The message of each error is the JSON of an error of the HTTP API.

mod device;
mod error;

use std::{
    fs::{File, TryLockError},
    io::ErrorKind,
    path::PathBuf,
};

use homestate::{Clock, SystemClock};
use homestate_api::{Availability, http};
use napi_derive::{module_init, napi};

pub use self::device::{Device, EffectStream};

#[module_init]
fn start_runtime() {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).thread_name("homestate").enable_all().build();
    napi::bindgen_prelude::create_custom_tokio_runtime(runtime.expect("cannot start the runtime"));
}

/// Reads the clock of an effect's `deadline_uptime_ms`.
#[napi]
pub fn get_uptime_ms() -> f64 {
    SystemClock.get_boot_time().uptime_ms as f64
}

/// Reports whether a process has an exclusive lock on the file `path`. Node.js has no such call.
#[napi]
pub fn is_file_locked(path: String) -> bool {
    File::open(path).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// The lock of a running effect handler.
#[napi]
pub struct HandlerLock {
    lock: Option<homestate::action::HandlerLock>,
    directory: PathBuf,
    request_id: String,
}

#[napi]
impl HandlerLock {
    #[napi]
    pub fn release(&mut self) {
        // A child process that has not executed its program yet shares the descriptor.
        let _ = self.lock.take().map(|lock| lock.get_file().unlock());
        homestate::action::HandlerLock::revoke(&self.directory, &self.request_id);
    }
}

/// Returns `None` if the store in `directory` lacks the file of the effect `request_id`.
#[napi]
pub fn acquire_handler_lock(directory: String, request_id: String) -> napi::Result<Option<HandlerLock>> {
    let directory = PathBuf::from(directory);
    match homestate::action::HandlerLock::acquire_existing(&directory, &request_id) {
        Ok(lock) => Ok(Some(HandlerLock { lock: Some(lock), directory, request_id })),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// The package's build generates its types from these documents.
#[napi]
pub fn build_openapi_document(is_cloud: bool) -> String {
    http::build_openapi_document(if is_cloud { Availability::DeviceAndCloud } else { Availability::Device }).to_string()
}

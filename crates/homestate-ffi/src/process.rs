//! The runtime that all devices of a process share. A forked child has none of its threads, and starts another.

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::error::{HomestateError, Result};

#[derive(Clone, Copy)]
pub(crate) struct Process {
    id: u32,
    pub runtime: &'static Runtime,
}

static PROCESS: Mutex<Option<Process>> = Mutex::new(None);

impl Process {
    pub fn get_current() -> Result<Self> {
        let mut process = PROCESS.lock();
        if let Some(process) = process.filter(Self::is_current) {
            return Ok(process);
        }
        let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("homestate").enable_all().build();
        let runtime =
            runtime.map_err(|error| HomestateError::Internal(format!("cannot start the runtime: {error}")))?;
        Ok(*process.insert(Self { id: std::process::id(), runtime: Box::leak(Box::new(runtime)) }))
    }

    pub fn is_current(&self) -> bool {
        self.id == std::process::id()
    }

    pub fn require_current(&self) -> Result<()> {
        if self.is_current() {
            return Ok(());
        }
        Err(HomestateError::InvalidInput(format!(
            "the device was opened by process {} and cannot be used in a forked child; open it after the fork",
            self.id
        )))
    }
}

//! The I/O around a `Node`.

mod config;
mod handle;

pub use config::{Clock, Config, FaultInjection, SystemClock};
pub use handle::Consensus;

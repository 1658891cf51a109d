//! A second scenario: devices return over slow and unreliable links, to a cloud whose addresses may have changed.
//!
//! The devices run the production address book, dial plan, backoff, liveness and congestion detector. Each must converge
//! within the time and the bytes that [`bounds`] computes from its link alone.

mod bounds;
mod channel;
mod client;
mod directory;
mod scenario;
mod session;

use std::{fmt, hash::Hasher as _, time::Duration};

use homestate_core::{
    HouseholdId,
    wire::{ManifestMessage, Message},
};
use tokio::time::Instant;

use self::directory::Directory;
pub use self::scenario::run_scenario;
use super::{cloud::Cloud, device::SimulatedDevice, history::History};

/// Formats the size of a message and the start of its fields.
struct MessageSummary<'a>(&'a Message);

impl fmt::Display for MessageSummary<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let byte_count = postcard::experimental::serialized_size(self.0).map_err(|_| fmt::Error)?;
        write!(formatter, "{byte_count} bytes: {:.500}", format!("{:?}", self.0))
    }
}

/// What the devices' connections share.
struct Environment<'a> {
    cloud: &'a mut Cloud,
    household: HouseholdId,
    directory: &'a Directory,
    history: &'a mut History,
    /// Stands for the simulated time 0. Only differences from it are used.
    origin: Instant,
}

impl Environment<'_> {
    fn get_instant(&self) -> Instant {
        self.origin + Duration::from_millis(self.cloud.now_ms)
    }

    /// Traces a message that `device` sends or receives.
    fn log_message(&self, device: &SimulatedDevice, verb: &str, message: &Message) {
        let device = device.store.get_principal().device;
        self.history.log(format_args!("{device:?} {verb} {}", MessageSummary(message)));
    }

    /// Records a message that a device sends.
    fn record_message(&mut self, message: &Message) {
        self.history.trace.write_u64(self.cloud.now_ms);
        self.history.trace.write_usize(message.get_bulk_bytes());
        if let Message::Manifest(ManifestMessage::Reference { .. }) = message {
            self.history.count_event("link.manifest");
        }
    }
}

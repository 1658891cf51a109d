//! What a [`Host`](super::Host) needs from its driver. No method blocks on the network or on another thread.

use homestate_core::{
    DeviceId,
    escrow::Directive,
    log::HouseholdLog,
    record::Append,
    request::Response,
    restore::ArchiveProgress,
    wire::{CloseReason, Message},
};

use super::Limits;
use crate::NodeResult;

/// How a session ends.
#[derive(Debug)]
pub enum Ending {
    /// The connection is lost, or a test control drops it.
    Reset,
    Close(CloseReason),
    /// The device does not answer. Its socket is closed at once, also on a relaying node.
    Abort,
    /// The connection stays open, and the device starts a session with the next leader on it.
    Restart,
}

/// The state of a connection's output.
pub trait OutputBuffer {
    /// Returns the bytes that are queued and that the socket has not accepted.
    fn get_queued_bytes(&self) -> usize;

    /// Returns those of them that are in memory.
    fn get_resident_bytes(&self) -> usize {
        self.get_queued_bytes()
    }

    /// Moves the queued bytes out of memory, if the driver has room for them elsewhere.
    fn spool_output(&mut self) {}

    fn is_flushed(&self) -> bool;
}

/// The driver runs another step when a connection that had no input or no room becomes ready.
pub trait HostIo {
    type Connection: OutputBuffer;
    /// The recipient of the response to a request that has no session.
    type Caller;
    /// Counts bytes against the node's limit until it is dropped.
    type Charge;

    fn get_limits(&self) -> &Limits;

    /// Fails if the node no longer leads the shard.
    fn get_shard_time_ms(&self) -> NodeResult<i64>;

    /// Reports whether a later [`Self::get_shard_time_ms`] may lack the duration of a stop of all nodes.
    fn is_clock_unconfirmed(&self) -> bool {
        false
    }

    /// Returns the fleet-wide directive.
    fn get_directive(&self) -> Option<Directive>;

    fn get_archive_progress(&self) -> ArchiveProgress;

    /// Returns how long a store stays active without a session.
    fn get_store_idle_timeout_ms(&self) -> u64;

    /// Returns how much more the household may add, if a replica's disk is nearly full.
    fn get_disk_allowance(&self) -> Option<u64> {
        None
    }

    /// Returns the size of the next step of an erasure, if a replica's disk is nearly full.
    fn get_erasure_allowance(&self) -> Option<u64> {
        None
    }

    /// Reports whether the household has a log on this node.
    fn has_log(&self) -> bool;

    /// Runs `operation` on the household's committed log, which is empty if the household does not exist.
    fn with_log<T>(&self, operation: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>) -> NodeResult<T>;

    /// Called with each append before it is proposed.
    fn observe_append(&self, append: &Append);

    /// Returns the next message and its encoded length, or `None` if no whole frame has arrived.
    fn receive_message(&self, connection: &mut Self::Connection) -> Result<Option<(Message, usize)>, Ending>;

    fn queue_message(&self, connection: &mut Self::Connection, message: Message) -> Result<(), Ending>;

    /// Writes as much of the queued output as the socket accepts.
    fn flush_output(&self, connection: &mut Self::Connection) -> Result<(), Ending>;

    fn end_session(&self, device: DeviceId, connection: Self::Connection, ending: Ending);

    fn answer_call(&self, caller: Self::Caller, result: NodeResult<Response>);

    /// Counts an upload that is complete and not yet committed. A connection counts its own buffers.
    fn charge_upload(&self, byte_count: usize) -> Self::Charge;

    /// Reports whether the next frame is large, and uploads have filled the node's limit. Room causes no step.
    fn is_upload_blocked(&self, _connection: &mut Self::Connection) -> bool {
        false
    }

    /// Reports whether the node keeps its remaining memory for the sessions whose input a round can take.
    fn is_memory_scarce(&self) -> bool {
        false
    }

    /// Reports whether the next frame is known to exceed `max_bytes`. It is false if [`Self::receive_message`] would fail.
    fn exceeds_frame_length(&self, _connection: &mut Self::Connection, _max_bytes: usize) -> bool {
        false
    }

    /// Returns the reason to refuse a new session that needs bulk work, if the node is overloaded without its `connection`
    /// and the `upload_bytes` that it has been charged.
    fn check_overload(&self, connection: &Self::Connection, upload_bytes: usize) -> Option<CloseReason>;

    /// Reports whether any household waits for a permit that has not been granted.
    fn has_permit_waiters(&self) -> bool;
}

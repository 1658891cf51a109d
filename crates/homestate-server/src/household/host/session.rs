//! One device's connection at the leader: its bounded input and its output.

use homestate_authority::{Authority, SessionId};
use homestate_core::{
    DeviceId, Position,
    log::HouseholdLog,
    wire::{CloseReason, Message},
};

use super::{Ending, HostIo, Limits, OutputBuffer, presence::Presence};
use crate::admission::Class;

/// What a frame costs beyond its length, so that tiny frames are bounded by count.
const FRAME_OVERHEAD_BYTES: usize = 128;
const SHORT_CATCH_UP_FACTOR: u64 = 4;
/// Replies go first, but a device whose replies fill its link still gets a part of the log after this many.
pub(super) const MAX_REPLIES_AHEAD_OF_LOG: usize = 64;

pub(super) struct Session<Connection, Charge> {
    pub id: SessionId,
    pub device: DeviceId,
    pub connection: Connection,
    pub ending: Option<Ending>,
    /// The log may hold something that the device has not been sent.
    pub is_log_pending: bool,
    /// The session has had a permit or has caught up, so overload delays it and never closes it.
    pub is_admitted: bool,
    /// The time of the last keepalive.
    pub keepalive_ms: Option<u64>,
    pub presence: Presence,
    /// The device has asked for [`Message::Heartbeat`].
    pub has_heartbeats: bool,
    pub is_welcomed: bool,
    /// Until the first reply, the session ticket and the addresses wait, to share its write.
    has_reply: bool,
    /// The messages that were queued since the last part of the log.
    reply_count: usize,
    /// The input so far, until the backlog is confirmed.
    backlog_bytes: Option<usize>,
    /// The last read stopped at a large frame for which the node has no room.
    pub is_upload_blocked: bool,
    /// The last read stopped because the session waits for the archive. Its activation causes a step.
    is_waiting_input_blocked: bool,
    /// A large frame that waits for a permit, with its length. Nothing further is read meanwhile.
    held_upload: Option<Box<(Message, usize, Charge)>>,
    /// The large frame in the authority's inbox.
    queued_upload: Option<Charge>,
    inbox_bytes: usize,
}

impl<Connection: OutputBuffer, Charge> Session<Connection, Charge> {
    pub fn new(id: SessionId, device: DeviceId, connection: Connection) -> Self {
        Self {
            id,
            device,
            connection,
            ending: None,
            is_log_pending: false,
            is_admitted: false,
            keepalive_ms: None,
            presence: Presence::Active,
            has_heartbeats: false,
            is_welcomed: false,
            has_reply: false,
            reply_count: 0,
            backlog_bytes: Some(0),
            is_upload_blocked: false,
            is_waiting_input_blocked: false,
            held_upload: None,
            queued_upload: None,
            inbox_bytes: 0,
        }
    }

    /// Passes frames to the authority until the socket is empty or a bound is reached.
    pub fn read_messages(
        &mut self,
        io: &impl HostIo<Connection = Connection, Charge = Charge>,
        authority: &mut Authority,
        has_permit: bool,
    ) {
        let limits = io.get_limits();
        (self.is_upload_blocked, self.is_waiting_input_blocked) = (false, false);
        while self.ending.is_none()
            && !self.is_input_paused(limits)
            && self.connection.get_queued_bytes() < limits.max_session_output_bytes
        {
            if let Some(backlog_bytes) = self.backlog_bytes
                && io.is_memory_scarce()
                && authority.is_withheld(self.id, io.get_archive_progress())
                && io.exceeds_frame_length(
                    &mut self.connection,
                    limits.max_live_backlog_bytes.saturating_sub(backlog_bytes),
                )
            {
                return self.is_waiting_input_blocked = true;
            }
            if io.is_upload_blocked(&mut self.connection) {
                return self.is_upload_blocked = true;
            }
            let (message, byte_count) = match io.receive_message(&mut self.connection) {
                Ok(Some(received)) => received,
                Ok(None) => return,
                Err(ending) => return self.ending = Some(ending),
            };
            self.presence = Presence::Active;
            if let Message::SetHeartbeats { is_enabled } = message {
                self.has_heartbeats = is_enabled;
                continue;
            }
            self.backlog_bytes = self.backlog_bytes.map(|backlog_bytes| backlog_bytes.saturating_add(byte_count));
            let is_bulk_backlog = self.backlog_bytes > Some(limits.max_live_backlog_bytes);
            if byte_count > limits.max_live_bytes || (!has_permit && is_bulk_backlog) {
                self.held_upload = Some(Box::new((message, byte_count, io.charge_upload(byte_count))));
            } else {
                self.inbox_bytes += byte_count + FRAME_OVERHEAD_BYTES;
                authority.receive(self.id, message);
            }
        }
    }

    /// Returns the reason to refuse the session's bulk work, if it is new and the node is overloaded.
    pub fn check_overload(&self, io: &impl HostIo<Connection = Connection>) -> Option<CloseReason> {
        let upload_bytes = self.held_upload.as_deref().map_or(0, |(_, byte_count, _)| *byte_count);
        (!self.is_admitted).then(|| io.check_overload(&self.connection, upload_bytes)).flatten()
    }

    pub fn has_upload(&self) -> bool {
        self.ending.is_none() && self.held_upload.is_some() && self.queued_upload.is_none()
    }

    /// Reports whether the input is not read until the node has processed what it has.
    pub fn is_input_paused(&self, limits: &Limits) -> bool {
        self.is_upload_blocked
            || self.is_waiting_input_blocked
            || self.held_upload.is_some()
            || self.inbox_bytes >= limits.max_inbox_bytes
    }

    pub fn may_wait_for_permit(&self) -> bool {
        self.held_upload.is_some() || self.is_log_due()
    }

    fn is_log_due(&self) -> bool {
        self.is_log_pending && (self.connection.is_flushed() || self.reply_count >= MAX_REPLIES_AHEAD_OF_LOG)
    }

    /// Passes the held frame to the authority.
    pub fn admit_upload(&mut self, authority: &mut Authority) {
        assert!(self.has_upload(), "session {} has no upload to admit", self.id);
        let (message, _, charge) = *self.held_upload.take().expect("asserted above");
        authority.receive(self.id, message);
        (self.queued_upload, self.is_admitted) = (Some(charge), true);
    }

    /// Reopens the input once a round has taken the whole inbox.
    pub fn release_inbox(&mut self, authority: &Authority) {
        if authority.get_queued_count(self.id) == 0 {
            (self.inbox_bytes, self.queued_upload) = (0, None);
        }
    }

    /// Returns how many writes the device lacks, if its socket has room for the next of them.
    fn get_download_lag(&self, authority: &Authority, head: Position) -> Option<u64> {
        let is_ready = self.is_log_due() && self.ending.is_none();
        Some(head.saturating_sub(is_ready.then(|| authority.get_download_position(self.id))??))
    }

    pub fn has_live_push(&self, limits: &Limits, authority: &Authority, head: Position) -> bool {
        self.get_download_lag(authority, head).is_some_and(|lag| lag <= limits.max_live_write_count)
    }

    /// Reports whether a few replies are queued, and a download of a few times a live push would follow them.
    pub fn has_short_catch_up(&self, limits: &Limits, authority: &Authority, head: Position) -> bool {
        let is_short = |position| {
            (1..=SHORT_CATCH_UP_FACTOR * limits.max_live_write_count).contains(&head.saturating_sub(position))
        };
        self.is_log_pending
            && self.ending.is_none()
            && (1..=limits.max_live_bytes).contains(&self.connection.get_queued_bytes())
            && authority.get_download_position(self.id).is_some_and(is_short)
    }

    /// Returns the class of the permit that the next part of the download needs, if any.
    pub fn get_download_class(&self, limits: &Limits, authority: &Authority, head: Position) -> Option<Class> {
        let lag = self.get_download_lag(authority, head).filter(|lag| *lag > limits.max_live_write_count)?;
        Some(if lag <= limits.max_small_catch_up_write_count { Class::SmallCatchUp } else { Class::Download })
    }

    pub fn queue_message(&mut self, io: &impl HostIo<Connection = Connection>, message: Message) {
        match message {
            _ if self.ending.is_some() => return,
            Message::Close(reason) => return self.ending = Some(Ending::Close(reason)),
            Message::Welcome(_) => self.is_welcomed = true,
            Message::BacklogConfirmed { .. } => self.backlog_bytes = None,
            _ => {}
        }
        self.reply_count = self.reply_count.saturating_add(1);
        (self.ending, self.has_reply) = (io.queue_message(&mut self.connection, message).err(), true);
    }

    /// Queues the next chunks, until they are no longer small or the device has everything.
    pub fn queue_log(
        &mut self,
        io: &impl HostIo<Connection = Connection>,
        authority: &mut Authority,
        log: &mut dyn HouseholdLog,
    ) -> homestate_core::Result<()> {
        self.queue_chunks(io, authority, log, io.get_limits().max_live_bytes)
    }

    /// Queues the next chunks, until the output exceeds `max_bytes` or the device has everything.
    pub fn queue_chunks(
        &mut self,
        io: &impl HostIo<Connection = Connection>,
        authority: &mut Authority,
        log: &mut dyn HouseholdLog,
        max_bytes: usize,
    ) -> homestate_core::Result<()> {
        while self.ending.is_none() {
            let Some(message) = authority.poll_message(log, self.id)? else {
                (self.is_log_pending, self.is_admitted) = (false, true);
                break;
            };
            self.queue_message(io, message);
            if self.connection.get_queued_bytes() > max_bytes {
                break;
            }
        }
        self.reply_count = 0;
        Ok(())
    }

    /// Writes what is queued. Returns whether this call emptied the queue.
    pub fn flush_output(&mut self, io: &impl HostIo<Connection = Connection, Charge = Charge>) -> bool {
        if self.connection.is_flushed() || self.ending.is_some() || !self.has_reply {
            return false;
        }
        self.ending = io.flush_output(&mut self.connection).err();
        self.connection.is_flushed()
    }
}

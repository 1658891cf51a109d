//! One device's connection at the leader: its bounded input and its output.

use std::task::{Context, Poll};

use homestate_core::{
    DeviceId, Error, Position,
    authority::{Authority, SessionId},
    wire::{CloseReason, Message},
};
use tokio::time::Instant;

use crate::{
    Node,
    admission::{Charge, Class},
    connection::Connection,
};

/// A larger frame needs a permit.
pub(super) const MAX_LIVE_BYTES: usize = 16 << 10;
/// Past this much input, a backlog's small frames need a permit too, because in a storm they and the
/// held actions among them are much of the work. An online device that fails over sends less.
const MAX_LIVE_BACKLOG_BYTES: usize = 4 << 10;
/// Bounds the small frames of one session that wait for a round.
const MAX_INBOX_BYTES: usize = 32 << 10;
/// What a frame costs beyond its length, so that tiny frames are bounded by count.
const FRAME_OVERHEAD_BYTES: usize = 128;
/// A device that does not read its replies is not read either.
const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// A download of at most this many writes is a live push.
const MAX_LIVE_WRITES: u64 = 64;
const MAX_SMALL_CATCH_UP_WRITES: u64 = 1024;

pub(super) enum Ending {
    /// The connection is lost, or a test control drops it.
    Reset,
    Close(CloseReason),
}

pub(super) struct Session {
    pub id: SessionId,
    pub device: DeviceId,
    pub connection: Box<Connection>,
    pub ending: Option<Ending>,
    /// The log may hold something that the device has not been sent.
    pub is_log_pending: bool,
    /// The session has had a permit or has caught up, so overload delays it and never closes it.
    pub is_admitted: bool,
    pub keepalive_time: Option<Instant>,
    /// The input so far, until the backlog is confirmed.
    backlog_bytes: Option<usize>,
    /// A large frame that waits for a permit. Nothing further is read meanwhile.
    held_upload: Option<Box<(Message, Charge)>>,
    /// The large frame in the authority's inbox.
    queued_upload: Option<Charge>,
    inbox_bytes: usize,
    output_charge: Option<Charge>,
}

impl Session {
    pub fn new(id: SessionId, device: DeviceId, connection: Box<Connection>) -> Self {
        Self {
            id,
            device,
            connection,
            ending: None,
            is_log_pending: false,
            is_admitted: false,
            keepalive_time: None,
            backlog_bytes: Some(0),
            held_upload: None,
            queued_upload: None,
            inbox_bytes: 0,
            output_charge: None,
        }
    }

    /// Passes frames to the authority until the socket is empty or a bound is reached.
    pub fn read_messages(
        &mut self,
        context: &mut Context<'_>,
        node: &Node,
        authority: &mut Authority,
        has_permit: bool,
    ) {
        while self.ending.is_none()
            && self.held_upload.is_none()
            && self.inbox_bytes < MAX_INBOX_BYTES
            && self.connection.framed.queued_bytes() < MAX_OUTPUT_BYTES
        {
            let Poll::Ready(frame) = self.connection.framed.poll_receive_frame(context) else { return };
            let (byte_count, message) =
                match frame.and_then(|frame| Ok((frame.len(), homestate_net::decode_frame(&frame)?))) {
                    Ok(decoded) => decoded,
                    Err(error) => return self.fail(error),
                };
            node.metrics.received_bytes.inc_by(byte_count as u64);
            self.backlog_bytes = self.backlog_bytes.map(|backlog_bytes| backlog_bytes.saturating_add(byte_count));
            if byte_count > MAX_LIVE_BYTES || (!has_permit && self.backlog_bytes > Some(MAX_LIVE_BACKLOG_BYTES)) {
                self.held_upload = Some(Box::new((message, node.admission.charge_bytes(byte_count))));
            } else {
                self.inbox_bytes += byte_count + FRAME_OVERHEAD_BYTES;
                authority.receive(self.id, message);
            }
        }
    }

    pub fn has_upload(&self) -> bool {
        self.ending.is_none() && self.held_upload.is_some() && self.queued_upload.is_none()
    }

    pub fn may_wait_for_permit(&self) -> bool {
        self.held_upload.is_some() || (self.is_log_pending && self.connection.framed.is_flushed())
    }

    /// Passes the held frame to the authority.
    pub fn admit_upload(&mut self, authority: &mut Authority) {
        if let Some((message, charge)) = self.held_upload.take().map(|held| *held) {
            authority.receive(self.id, message);
            (self.queued_upload, self.is_admitted) = (Some(charge), true);
        }
    }

    /// Reopens the input once a round has taken the whole inbox.
    pub fn release_inbox(&mut self, authority: &Authority) {
        if authority.get_queued_count(self.id) == 0 {
            (self.inbox_bytes, self.queued_upload) = (0, None);
        }
    }

    /// Returns how many writes the device lacks, if its socket has room for the next of them.
    fn get_download_lag(&self, authority: &Authority, head: Position) -> Option<u64> {
        let is_ready = self.is_log_pending && self.ending.is_none() && self.connection.framed.is_flushed();
        Some(head.saturating_sub(is_ready.then(|| authority.get_download_position(self.id))??))
    }

    pub fn has_live_push(&self, authority: &Authority, head: Position) -> bool {
        self.get_download_lag(authority, head).is_some_and(|lag| lag <= MAX_LIVE_WRITES)
    }

    /// Returns the class of the permit that the next part of the download needs, if any.
    pub fn get_download_class(&self, authority: &Authority, head: Position) -> Option<Class> {
        let lag = self.get_download_lag(authority, head).filter(|lag| *lag > MAX_LIVE_WRITES)?;
        Some(if lag <= MAX_SMALL_CATCH_UP_WRITES { Class::SmallCatchUp } else { Class::Download })
    }

    pub fn queue_message(&mut self, node: &Node, message: Message) {
        match message {
            _ if self.ending.is_some() => return,
            Message::Close(reason) => return self.ending = Some(Ending::Close(reason)),
            Message::BacklogConfirmed { .. } => self.backlog_bytes = None,
            Message::Response { ref result, .. } => {
                node.metrics.count_response(result);
                if node.is_reply_dropped() {
                    return self.ending = Some(Ending::Reset);
                }
            }
            _ => {}
        }
        let previous_bytes = self.connection.framed.queued_bytes();
        match self.connection.framed.queue(&message) {
            Ok(()) => {
                node.metrics.sent_bytes.inc_by((self.connection.framed.queued_bytes() - previous_bytes) as u64);
            }
            Err(error) => self.fail(error),
        }
    }

    /// Writes what is queued. Returns whether this call emptied the queue.
    pub fn flush_output(&mut self, context: &mut Context<'_>, node: &Node) -> bool {
        let framed = &mut self.connection.framed;
        if framed.is_flushed() || self.ending.is_some() {
            return false;
        }
        // Taken first, because the TLS layer buffers what the socket does not accept.
        let byte_count = framed.queued_bytes();
        match framed.poll_flush(context) {
            Poll::Ready(Ok(())) => self.output_charge = None,
            Poll::Ready(Err(error)) => self.fail(error),
            Poll::Pending if self.output_charge.is_none() && byte_count > MAX_LIVE_BYTES => {
                self.output_charge = Some(node.admission.charge_bytes(byte_count));
            }
            Poll::Pending => {}
        }
        self.connection.framed.is_flushed()
    }

    fn fail(&mut self, error: homestate_net::Error) {
        use homestate_net::Error::{FrameTooLarge, MalformedFrame};
        self.ending = Some(match error {
            FrameTooLarge { .. } | MalformedFrame(_) => {
                Ending::Close(CloseReason::Failed(Error::Malformed(error.to_string())))
            }
            _ => Ending::Reset,
        });
    }
}

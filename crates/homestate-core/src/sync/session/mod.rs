//! A device's end of one sync connection.
//!
//! The driver calls [`Session::receive`] for each message, makes the replica durable, and then
//! calls [`Session::poll_event`] and, while the socket has room, [`Session::poll_message`]. It
//! polls again after every other change to the replica. Any error ends the session.
//!
//! [`Channel`] has what both kinds of session share. [`CloudSession`] adds requests and restores, and [`PeerSession`] the
//! sending of this replica's log.

mod channel;
mod cloud;
mod leaf_link;
mod peer;

use self::{channel::Channel, cloud::CloudSession, peer::PeerSession};
use super::{
    SendDeadline, SubmissionBound,
    manifest::{ManifestSender, PeerManifest},
    queued::Queued,
    shared_backlog::PAUSE_PING_ID,
    uploader::MAX_BATCH_RAW_BYTES,
};
use crate::{
    DeviceId, Knowledge, Position, Result,
    id::HolderId,
    leaf::{LeafMode, LeafRequest},
    log::Replica,
    model,
    request::{Request, Response},
    restore,
    wire::{
        CatchUpEnd, CloseReason, Hello, Message, RequiredPart, Writes,
        packing::{is_link_slow, unpack_message},
        resumption::Part,
    },
};

const PEER_BACKLOG_CONFIRMATION: Message = Message::BacklogConfirmed { head: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionKind {
    Cloud,
    Peer,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The other side accepted the session. Its log ends at `head`.
    Welcomed {
        head: Position,
    },
    /// The other side has every write that this replica held at the start, and this replica shows
    /// everything that the other side held then. From the cloud this is confirmed by a quorum.
    Synchronized,
    Response {
        id: u64,
        result: Result<Response>,
    },
    /// This replica shows what the other side held when it received [`Session::send_ping`].
    Pong {
        id: u64,
    },
    /// The cloud was restored, and the replica was rewound to `fork`.
    Rewound {
        fork: Position,
    },
    LeaderHint {
        address: String,
    },
    Closed(CloseReason),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// User writes only: system items are not counted.
    pub sent_writes: u64,
    pub received_writes: u64,
    /// One of the two sides durably has something that it lacked before the session.
    pub has_made_progress: bool,
}

/// A change to the state that [`Session::resume_interrupted`] needs.
#[derive(Debug)]
pub struct Progress {
    /// A slow transfer is unfinished. If not, the stored parts are obsolete.
    pub is_interrupted: bool,
    /// To append to the stored parts. One at offset 0 replaces them.
    pub part: Option<Part>,
}

/// What is fixed from `Hello` on.
#[derive(Clone, Copy, Debug)]
pub struct SessionConfig {
    /// It affects only pacing and compression.
    pub round_trip_ms: u64,
    /// Bounds a batch, and with it the writes in the end of a catch-up. It is at most the default.
    pub max_batch_raw_bytes: usize,
    /// See [`Hello::is_paced`].
    pub is_paced: bool,
    /// The id under which the cloud activates the store.
    pub holder: Option<HolderId>,
}

impl Default for SessionConfig {
    fn default() -> Self {
        Self { round_trip_ms: 0, max_batch_raw_bytes: MAX_BATCH_RAW_BYTES, is_paced: false, holder: None }
    }
}

#[derive(Debug)]
enum Side {
    Cloud(Box<CloudSession>),
    Peer(Box<PeerSession>),
}

#[derive(Debug)]
pub struct Session {
    channel: Channel,
    side: Side,
}

impl Session {
    pub fn for_cloud() -> Self {
        Self { channel: Channel::new(SessionKind::Cloud), side: Side::Cloud(Box::default()) }
    }

    pub fn for_peer(peer: DeviceId) -> Self {
        Self { channel: Channel::new(SessionKind::Peer), side: Side::Peer(Box::new(PeerSession::new(peer))) }
    }

    /// Call it before the first poll.
    pub fn configure(&mut self, config: SessionConfig) {
        assert!(self.channel.upload_state.is_none(), "the session has already sent its Hello");
        let max_batch_raw_bytes = config.max_batch_raw_bytes.min(MAX_BATCH_RAW_BYTES);
        self.channel.config = SessionConfig { max_batch_raw_bytes, ..config };
        self.channel.fragment_receiver.is_paced = config.is_paced;
    }

    /// Sets the reading of a monotonic clock. It affects only pacing.
    pub fn set_time_ms(&mut self, now_ms: u64) {
        self.channel.now_ms = now_ms;
    }

    /// Continues the slow transfer of an earlier session with the same counterpart. Call it before the first poll.
    pub fn resume_interrupted(&mut self, parts: Vec<Part>) {
        self.channel.fragment_receiver.restore(parts);
        (self.channel.is_transfer_slow, self.channel.is_stored_as_interrupted) = (true, true);
    }

    /// Passes the last values of [`Self::take_own_manifest`] and, with the same peer, of [`Self::take_peer_manifest`].
    /// Call it before the first poll.
    pub fn restore_manifests(&mut self, own_manifest: Vec<u8>, peer_manifest: Vec<u8>) {
        self.channel.own_manifest = ManifestSender::restore(own_manifest);
        if let Side::Peer(peer) = &mut self.side {
            peer.manifest = PeerManifest::restore(peer_manifest);
        }
    }

    /// Returns what to store for this peer, together with the messages received since the last call.
    pub fn take_peer_manifest(&mut self) -> Option<&[u8]> {
        match &mut self.side {
            Side::Cloud(_) => None,
            Side::Peer(peer) => peer.manifest.take_change(),
        }
    }

    /// Returns what to store, for the sessions with every counterpart, before the polled messages are sent.
    pub fn take_own_manifest(&mut self) -> Option<&[u8]> {
        self.channel.own_manifest.take_change()
    }

    /// Returns what to store together with the messages received since the last call.
    pub fn take_progress(&mut self) -> Option<Progress> {
        let part = self.channel.fragment_receiver.take_unstored_part();
        self.channel.is_transfer_slow = self.channel.fragment_receiver.has_stored_parts()
            || (self.channel.is_transfer_slow && self.is_awaiting_reply());
        let is_interrupted = self.channel.is_transfer_slow;
        let was_interrupted = std::mem::replace(&mut self.channel.is_stored_as_interrupted, is_interrupted);
        (part.is_some() || is_interrupted != was_interrupted).then_some(Progress { is_interrupted, part })
    }

    /// Queues `request` behind every write that the replica holds, and returns its id. Requests
    /// queued before the first poll are answered ahead of the download.
    pub fn send_request(&mut self, request: Request) -> u64 {
        self.channel.queue_request(|id| Message::Request { id, request })
    }

    fn get_cloud(&mut self) -> &mut CloudSession {
        match &mut self.side {
            Side::Cloud(cloud) => cloud,
            Side::Peer(_) => panic!("only a cloud session carries submissions"),
        }
    }

    /// As [`Self::send_request`], for a [`model::Request::Submit`] whose age ends at `uptime_ms`. With `clock_reader`
    /// it first reads the authority's clock in the name of that holder, and no later delay extends its expiry.
    /// `bound` then bounds its time of submission by that clock.
    pub fn send_submission(
        &mut self,
        request: Request,
        uptime_ms: u64,
        clock_reader: Option<HolderId>,
        bound: Option<SubmissionBound>,
    ) -> u64 {
        let id = self.send_request(request);
        self.get_cloud().submission_ages.add_submission(id, uptime_ms, clock_reader, bound);
        id
    }

    /// Until `deadline`, keeps the queued submission `id` from leaving behind unconfirmed bytes, so that it can still be
    /// withdrawn. Call it before the next poll.
    pub fn set_send_deadline(&mut self, id: u64, deadline: SendDeadline) {
        self.get_cloud().send_deadlines.insert(id, deadline);
    }

    /// Lets the queued submission `id` leave ahead of writes that wait for the link, once the backlog has left and none
    /// of them touches its reads or its grant. Its decision must depend on no other pending write.
    pub fn allow_overtaking(&mut self, id: u64) {
        let queued = self.channel.queued_requests.iter_mut().rfind(|queued| queued.get_request_id() == Some(id));
        queued.into_iter().for_each(Queued::allow_overtaking);
    }

    /// Returns the deadlines of the submissions that were polled since the last call. Their releases must be durable
    /// before they are sent.
    pub fn take_released_deadlines(&mut self) -> Vec<SendDeadline> {
        match &mut self.side {
            Side::Cloud(cloud) => std::mem::take(&mut cloud.released_deadlines),
            Side::Peer(_) => Vec::new(),
        }
    }

    /// Sends `request` in place of the submission `id`, unless that has left.
    pub fn replace_queued_request(&mut self, id: u64, request: Request) {
        if self.channel.replace_queued_request(id, request) {
            self.get_cloud().send_deadlines.remove(&id);
        }
    }

    /// Returns the lowest id of a request that has yet to leave. Requests leave in the order of their ids.
    pub fn get_first_queued_id(&self) -> Option<u64> {
        self.channel.queued_requests.iter().find_map(Queued::get_request_id)
    }

    /// Queues a ping behind every write that the replica holds, and returns its id. So its
    /// [`Event::Pong`] shows a complete exchange.
    pub fn send_ping(&mut self) -> u64 {
        self.channel.queue_request(|id| Message::Ping { id })
    }

    /// Reports whether a peer's backlog has ended since the last poll, so that the replica has all that the peer held.
    pub fn is_backlog_confirmation_due(&self) -> bool {
        self.channel.control_messages.contains(&PEER_BACKLOG_CONFIRMATION)
    }

    /// Moves a due confirmation behind every write that the replica holds at the next poll. The peer is not synchronized
    /// until it has them.
    pub fn defer_backlog_confirmation(&mut self) {
        if self.is_backlog_confirmation_due() {
            self.channel.control_messages.retain(|message| *message != PEER_BACKLOG_CONFIRMATION);
            self.channel.queued_requests.push_back(Queued::new(PEER_BACKLOG_CONFIRMATION));
        }
    }

    /// Returns how much of the log the other side has reported as archived. Only a household with a leaf does.
    pub fn get_archived_position(&self) -> Option<Position> {
        self.channel.archived_position
    }

    pub fn get_statistics(&self) -> Statistics {
        self.channel.statistics
    }

    /// Reports whether the other side owes an answer, so that silence means a failure.
    pub fn is_awaiting_reply(&self) -> bool {
        self.channel.open_backlog_count > 0
            || !self.channel.unanswered.is_empty()
            || !self.channel.deferred_events.is_empty()
            || self.channel.has_unacknowledged_writes()
    }

    /// Reports whether an [`Event::Pong`] has followed every write and request of the session.
    pub fn is_confirmed_by_pong(&self) -> bool {
        self.channel.is_ping_last && !self.is_awaiting_reply()
    }

    /// If someone waits for the answer to a request, returns the unacknowledged bytes of the upload that precedes it.
    pub fn find_awaited_request(&self) -> Option<usize> {
        let is_awaited = |message: &Message| match message {
            // Every session starts with one.
            Message::Request { request: Request::Contract(model::Request::Settle { wait_ids, .. }), .. } => {
                !wait_ids.is_empty()
            }
            other => matches!(other, Message::Request { .. }),
        };
        let upload_bytes = || {
            self.channel
                .upload_state
                .as_ref()
                .map_or(0, |upload_state| upload_state.uploader.count_unacknowledged_bytes())
        };
        self.channel.unanswered.values().any(is_awaited).then(upload_bytes)
    }

    /// Reports whether the last poll has left writes that wait for the link, and so would a new request.
    pub fn has_unsent_writes(&self, replica: &mut (impl Replica + ?Sized)) -> Result<bool> {
        let Some(channel::UploadState { uploader, is_upload_exhausted, .. }) = &self.channel.upload_state else {
            return Ok(false);
        };
        Ok(uploader.is_congested(self.channel.now_ms)
            || (!is_upload_exhausted
                && !uploader.can_widen_window()
                && !uploader.get_delivered().contains_all(&replica.get_knowledge()?.unpositioned)))
    }

    /// Completes a `Welcome` that is relative to the manifest, for a driver that inspects it before [`Self::receive`].
    /// Returns `None` for a message that it has consumed.
    pub fn expand_message(&mut self, message: Message) -> Option<Message> {
        self.channel.own_manifest.receive(message)
    }

    pub fn has_unacknowledged_writes(&self) -> bool {
        self.channel.has_unacknowledged_writes()
    }

    pub fn poll_event(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<Option<Event>> {
        // A peer need not send the part of the log that it received from this replica.
        let limit = match self.side {
            // The sync is not complete before the subscription has taken effect.
            Side::Cloud(_) if replica.get_leaf_request()?.is_some_and(|leaf| leaf.mode != LeafMode::Following) => 0,
            Side::Cloud(_) => self.channel.log_receiver.shared_position,
            Side::Peer(_) => Position::MAX,
        };
        self.channel.poll_event(replica, limit)
    }

    pub fn poll_message(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<Option<Message>> {
        self.prepare_replica(replica)?;
        let message = match (self.channel.poll_control_message(), &mut self.side) {
            (Output::Exhausted, Side::Cloud(cloud)) => cloud.poll_message(&mut self.channel, replica)?,
            (Output::Exhausted, Side::Peer(peer)) => peer.poll_message(&mut self.channel, replica)?,
            (output, _) => output,
        };
        let message = match message {
            Output::Message(message) => Some(message),
            Output::Blocked => None,
            // The answer may lead to the request that the partial message is a prefix of.
            Output::Exhausted if self.find_awaited_request().is_some() => None,
            Output::Exhausted => self.channel.remote_partial.poll_discard(),
        };
        let Some(message) = message else { return Ok(None) };
        self.channel.statistics.sent_writes += count_user_writes(&message);
        self.channel.is_ping_last = match message {
            Message::Ping { id } => id != PAUSE_PING_ID,
            Message::Hello(_) | Message::Writes(_) | Message::Request { .. } | Message::Fragment(_) => false,
            _ => self.channel.is_ping_last,
        };
        // The uplink to the cloud is slower than the downlink, so packing pays at half the round trip.
        let factor = if matches!(self.side, Side::Cloud(_)) { 2 } else { 1 };
        let is_slow = is_link_slow(self.channel.config.round_trip_ms.saturating_mul(factor));
        self.channel.remote_partial.prepare_message(message, is_slow).map(Some)
    }

    /// Reports whether `message` is a decision, a confirmation or a rewind from a cluster that a restore has replaced.
    /// Since `Hello`, another session may have reported to the restored one.
    pub fn is_fenced(&mut self, replica: &mut (impl Replica + ?Sized), message: &Message) -> Result<bool> {
        match &mut self.side {
            Side::Cloud(cloud) => cloud.is_fenced(replica, message),
            Side::Peer(_) => Ok(false),
        }
    }

    pub fn receive(&mut self, replica: &mut (impl Replica + ?Sized), message: Message) -> Result<()> {
        self.prepare_replica(replica)?;
        let Some(message) = self.expand_message(message) else { return Ok(()) };
        self.channel.record_progress(&message);
        let message = self.channel.fragment_receiver.receive(message, self.channel.now_ms)?;
        let Some(message) = message.map(unpack_message).transpose()? else { return Ok(()) };
        if self.is_fenced(replica, &message)? {
            self.channel.events.push_back(Event::Closed(CloseReason::StaleGeneration));
            return Ok(());
        }
        self.channel.statistics.received_writes += count_user_writes(&message);
        match &mut self.side {
            Side::Cloud(cloud) => cloud.receive(&mut self.channel, replica, message),
            Side::Peer(peer) => peer.receive(&mut self.channel, replica, message),
        }
    }

    /// Starts the session of a replica that will be empty at the next call, and returns its first messages.
    pub fn start_without_replica(&mut self, leaf: Option<LeafRequest>) -> Result<Vec<Message>> {
        self.queue_hello(Hello { leaf: leaf.map(Box::new), ..Hello::default() })?;
        Ok(self.channel.control_messages.drain(..).collect())
    }

    /// Checks that `replica` can still take part, and queues its `Hello` if that is due.
    fn prepare_replica(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<()> {
        if let Side::Peer(peer) = &mut self.side {
            peer.check_lineage(replica)?;
        }
        let leaf = replica.get_leaf_request()?;
        let is_diverged = leaf.as_ref().is_some_and(|leaf| leaf.mode == LeafMode::Diverged);
        if is_diverged && matches!(self.side, Side::Peer(_)) {
            return Err(super::log_receiver::build_divergence_error());
        }
        if let Some(state) = &self.channel.upload_state {
            return match state.leaf_revision == leaf.map(|leaf| leaf.revision) {
                true => Ok(()),
                false => Err(super::build_resubscription_error()),
            };
        }
        self.queue_hello(Hello {
            knowledge: if is_diverged { Knowledge::default() } else { replica.get_knowledge()? },
            leaf: leaf.map(Box::new),
            staged: replica.get_staged()?,
            staged_required_writes: replica.get_staged_required_writes()?,
            reupload: replica.get_reupload_actors()?,
            restore_id: restore::get_restore_id(replica)?,
            ..Hello::default()
        })?;
        if is_diverged {
            let parts = replica.build_leaf_report(self.channel.config.max_batch_raw_bytes)?;
            self.channel.control_messages.extend(parts.into_iter().map(|part| Message::LeafReport(Box::new(part))));
        }
        Ok(())
    }

    /// `replica_fields` has the fields that describe the replica.
    fn queue_hello(&mut self, replica_fields: Hello) -> Result<()> {
        let Channel { next_id, now_ms, config, .. } = self.channel;
        // A diverged leaf announces no request.
        let is_diverged = replica_fields.leaf.as_ref().is_some_and(|leaf| leaf.mode == LeafMode::Diverged);
        let next_id = if is_diverged { 0 } else { next_id };
        let request_count = match &mut self.side {
            Side::Cloud(cloud) => cloud.submission_ages.record_hello(next_id, now_ms, config.round_trip_ms),
            Side::Peer(_) => 0,
        };
        self.channel.queue_hello(Hello { request_count, ..replica_fields })
    }
}

/// The result of a poll of one source of messages.
#[expect(clippy::large_enum_variant, reason = "it is only a return value")]
enum Output {
    Message(Message),
    /// No later source may send either.
    Blocked,
    Exhausted,
}

fn count_user_writes(message: &Message) -> u64 {
    match message {
        Message::Log(chunk) => chunk.records.iter().map(|record| record.batch.count_user_writes() as u64).sum(),
        Message::Writes(Writes { batch, .. })
        | Message::RequiredPart(RequiredPart { batch: Some(batch), .. })
        | Message::CatchUpEnd(CatchUpEnd { writes: Some(batch), .. }) => batch.count_user_writes() as u64,
        _ => 0,
    }
}

//! A device's end of one sync connection.
//!
//! The driver calls [`Session::receive`] for each message, makes the replica durable, and then
//! calls [`Session::poll_event`] and, while the socket has room, [`Session::poll_message`]. It
//! polls again after every other change to the replica. Any error ends the session.

use std::collections::{BTreeMap, VecDeque};

use super::{
    LogSender, SendDeadline,
    fragments::FragmentReceiver,
    log_receiver::{LogReceiver, build_divergence_error},
    manifest::{ManifestContext, ManifestSender, PeerManifest},
    queued::Queued,
    send_deadline::ReleaseWindow,
    submission_age::{SubmissionAges, SubmissionBound},
    uploader::{MAX_BATCH_RAW_BYTES, Upload, Uploader},
};
use crate::{
    Cursor, DeviceId, Error, Position, Result, Version,
    batch::Batch,
    id::HolderId,
    knowledge::{EpochHistory, VersionVector},
    log::Replica,
    membership::precedes_enrollment,
    model,
    request::{Request, Response},
    restore::{self, Generation},
    wire::{
        CatchUpEnd, CloseReason, Fragment, FragmentKind, Hello, ManifestMessage, Message, RequiredPart, Welcome,
        Writes,
        packing::{is_link_slow, unpack_message},
        resumption::{Part, RemotePartial},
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

/// The state from `Hello` on. A rewind starts it again.
#[derive(Debug)]
struct UploadState {
    backlog: VersionVector,
    uploader: Uploader,
    is_backlog_end_sent: bool,
    /// The uploader had nothing to send at its last poll, or nothing that precedes a waiting request.
    is_upload_exhausted: bool,
}

#[derive(Debug)]
pub struct Session {
    kind: SessionKind,
    peer: Option<DeviceId>,
    holder: Option<HolderId>,
    /// Present once the cloud has answered `Hello`.
    cloud_generation: Option<Generation>,
    is_welcomed: bool,
    upload_state: Option<UploadState>,
    /// Present once a peer has sent its `Hello`.
    log_sender: Option<LogSender>,
    log_receiver: LogReceiver,
    /// In a peer session, the replica's head at the last call.
    checked_head: Cursor,
    control_messages: VecDeque<Message>,
    fragment_receiver: FragmentReceiver,
    remote_partial: RemotePartial,
    own_manifest: ManifestSender,
    peer_manifest: PeerManifest,
    /// A slow transfer of this session or the previous one is unfinished. Nothing is then sent ahead of `Welcome`.
    is_transfer_slow: bool,
    /// The value of [`Progress::is_interrupted`] that the driver has stored.
    is_stored_as_interrupted: bool,
    queued_requests: VecDeque<Queued>,
    /// Kept for sending again after a rewind, since the authority ignores a diverged session.
    unanswered: BTreeMap<u64, Message>,
    submission_ages: SubmissionAges,
    /// By the id of each queued submission that has one.
    send_deadlines: BTreeMap<u64, SendDeadline>,
    release_window: ReleaseWindow,
    /// See [`Self::take_released_deadlines`].
    released_deadlines: Vec<SendDeadline>,
    events: VecDeque<Event>,
    /// Events that wait for the replica's head to reach a position.
    deferred_events: Vec<(Position, Event)>,
    /// A peer session is synchronized once both backlogs are complete.
    open_backlog_count: u8,
    next_id: u64,
    round_trip_ms: u64,
    max_batch_raw_bytes: usize,
    now_ms: u64,
    statistics: Statistics,
}

impl Session {
    pub fn for_peer(peer: DeviceId) -> Self {
        Self { peer: Some(peer), ..Self::new(SessionKind::Peer) }
    }

    pub fn new(kind: SessionKind) -> Self {
        Self {
            kind,
            peer: None,
            holder: None,
            cloud_generation: None,
            is_welcomed: false,
            upload_state: None,
            log_sender: None,
            log_receiver: LogReceiver::default(),
            checked_head: Cursor::default(),
            control_messages: VecDeque::new(),
            fragment_receiver: FragmentReceiver::default(),
            remote_partial: RemotePartial::Unknown,
            own_manifest: ManifestSender::default(),
            peer_manifest: PeerManifest::default(),
            is_transfer_slow: false,
            is_stored_as_interrupted: false,
            queued_requests: VecDeque::new(),
            unanswered: BTreeMap::new(),
            submission_ages: SubmissionAges::default(),
            send_deadlines: BTreeMap::new(),
            release_window: ReleaseWindow::default(),
            released_deadlines: Vec::new(),
            events: VecDeque::new(),
            deferred_events: Vec::new(),
            open_backlog_count: if kind == SessionKind::Peer { 2 } else { 1 },
            next_id: 0,
            round_trip_ms: 0,
            max_batch_raw_bytes: MAX_BATCH_RAW_BYTES,
            now_ms: 0,
            statistics: Statistics::default(),
        }
    }

    /// Sets the link's round trip, before the first poll. It affects only pacing and compression.
    pub fn set_round_trip_ms(&mut self, round_trip_ms: u64) {
        self.round_trip_ms = round_trip_ms;
    }

    /// Lowers the size of a batch, and with it that of the writes in the end of a catch-up. Call it before the first poll.
    pub fn limit_batch_raw_bytes(&mut self, byte_count: usize) {
        self.max_batch_raw_bytes = byte_count.min(MAX_BATCH_RAW_BYTES);
    }

    /// Sets [`Hello::is_paced`], before the first poll of a cloud session.
    pub fn pace_download(&mut self) {
        self.fragment_receiver.is_paced = true;
    }

    /// Sets the id under which the cloud activates the store, before the first poll.
    pub fn set_holder(&mut self, holder: Option<HolderId>) {
        self.holder = holder;
    }

    /// Sets the reading of a monotonic clock. It affects only pacing.
    pub fn set_time_ms(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    /// Continues the slow transfer of an earlier session with the same counterpart. Call it before the first poll.
    pub fn resume_interrupted(&mut self, parts: Vec<Part>) {
        self.fragment_receiver.restore(parts);
        (self.is_transfer_slow, self.is_stored_as_interrupted) = (true, true);
    }

    /// Passes the last values of [`Self::take_own_manifest`] and, with the same peer, of [`Self::take_peer_manifest`].
    /// Call it before the first poll.
    pub fn restore_manifests(&mut self, own_manifest: Vec<u8>, peer_manifest: Vec<u8>) {
        self.own_manifest = ManifestSender::restore(own_manifest);
        self.peer_manifest = PeerManifest::restore(peer_manifest);
    }

    /// Returns what to store, for the sessions with every counterpart, before the polled messages are sent.
    pub fn take_own_manifest(&mut self) -> Option<&[u8]> {
        self.own_manifest.take_change()
    }

    /// Returns what to store for this peer, together with the messages received since the last call.
    pub fn take_peer_manifest(&mut self) -> Option<&[u8]> {
        self.peer_manifest.take_change()
    }

    /// Returns what to store together with the messages received since the last call.
    pub fn take_progress(&mut self) -> Option<Progress> {
        let part = self.fragment_receiver.take_unstored_part();
        self.is_transfer_slow =
            self.fragment_receiver.has_stored_parts() || (self.is_transfer_slow && self.is_awaiting_reply());
        let is_interrupted = self.is_transfer_slow;
        let was_interrupted = std::mem::replace(&mut self.is_stored_as_interrupted, is_interrupted);
        (part.is_some() || is_interrupted != was_interrupted).then_some(Progress { is_interrupted, part })
    }

    /// Queues `request` behind every write that the replica holds, and returns its id. Requests
    /// queued before the first poll are answered ahead of the download.
    pub fn send_request(&mut self, request: Request) -> u64 {
        self.queue_request(|id| Message::Request { id, request })
    }

    /// As [`Self::send_request`], for a [`contract::Request::Submit`] whose age ends at `uptime_ms`. With `clock_reader`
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
        self.submission_ages.add_submission(id, uptime_ms, clock_reader, bound);
        id
    }

    /// Until `deadline`, keeps the queued submission `id` from leaving behind unconfirmed bytes, so that it can still be
    /// withdrawn. Call it before the next poll.
    pub fn set_send_deadline(&mut self, id: u64, deadline: SendDeadline) {
        self.send_deadlines.insert(id, deadline);
    }

    /// Returns the deadlines of the submissions that were polled since the last call. Their releases must be durable
    /// before they are sent.
    pub fn take_released_deadlines(&mut self) -> Vec<SendDeadline> {
        std::mem::take(&mut self.released_deadlines)
    }

    /// Returns the lowest id of a request that has yet to leave. Requests leave in the order of their ids.
    pub fn get_first_queued_id(&self) -> Option<u64> {
        self.queued_requests.iter().find_map(Queued::get_request_id)
    }

    /// Sends `request` in place of the request `id`, unless that has left.
    pub fn replace_queued_request(&mut self, id: u64, request: Request) {
        if let Some(queued) = self.queued_requests.iter_mut().find(|queued| queued.get_request_id() == Some(id)) {
            queued.message = Message::Request { id, request };
            self.unanswered.insert(id, queued.message.clone());
            self.send_deadlines.remove(&id);
        }
    }

    /// Queues a ping behind every write that the replica holds, and returns its id. So its
    /// [`Event::Pong`] shows a complete exchange.
    pub fn send_ping(&mut self) -> u64 {
        self.queue_request(|id| Message::Ping { id })
    }

    /// Reports whether a peer's backlog has ended since the last poll, so that the replica has all that the peer held.
    pub fn is_backlog_confirmation_due(&self) -> bool {
        self.control_messages.contains(&PEER_BACKLOG_CONFIRMATION)
    }

    /// Moves a due confirmation behind every write that the replica holds at the next poll. The peer is not synchronized
    /// until it has them.
    pub fn defer_backlog_confirmation(&mut self) {
        if self.is_backlog_confirmation_due() {
            self.control_messages.retain(|message| *message != PEER_BACKLOG_CONFIRMATION);
            self.queued_requests.push_back(Queued::new(PEER_BACKLOG_CONFIRMATION));
        }
    }

    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }

    /// Reports whether the other side owes an answer, so that silence means a failure.
    pub fn is_awaiting_reply(&self) -> bool {
        self.open_backlog_count > 0
            || !self.unanswered.is_empty()
            || !self.deferred_events.is_empty()
            || self.has_unacknowledged_writes()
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
        let upload_bytes =
            || self.upload_state.as_ref().map_or(0, |upload_state| upload_state.uploader.count_unacknowledged_bytes());
        self.unanswered.values().any(is_awaited).then(upload_bytes)
    }

    /// Reports whether the last poll has left writes that wait for the link, and so would a new request.
    pub fn has_unsent_writes(&self, replica: &mut (impl Replica + ?Sized)) -> Result<bool> {
        let Some(UploadState { uploader, is_upload_exhausted, .. }) = &self.upload_state else { return Ok(false) };
        Ok(uploader.is_congested(self.now_ms)
            || (!is_upload_exhausted && !uploader.get_delivered().contains_all(&replica.get_knowledge()?.unpositioned)))
    }

    pub fn has_unacknowledged_writes(&self) -> bool {
        self.upload_state.as_ref().is_some_and(|upload_state| upload_state.uploader.has_unacknowledged())
    }

    pub fn poll_event(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<Option<Event>> {
        if self.events.is_empty() && !self.deferred_events.is_empty() {
            // A peer need not send the part of the log that it received from this replica.
            let limit = if self.kind == SessionKind::Cloud { self.log_receiver.shared_position } else { Position::MAX };
            let head = replica.get_head()?.position.min(limit);
            let reached = self.deferred_events.extract_if(.., |(position, _)| *position <= head);
            self.events.extend(reached.map(|(_, event)| event));
        }
        Ok(self.events.pop_front())
    }

    pub fn poll_message(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<Option<Message>> {
        self.check_lineage(replica)?;
        let Some(message) = self.build_next_message(replica)? else { return Ok(None) };
        self.statistics.sent_writes += count_user_writes(&message);
        // The uplink to the cloud is slower than the downlink, so packing pays at half the round trip.
        let round_trip_ms =
            if self.kind == SessionKind::Cloud { self.round_trip_ms.saturating_mul(2) } else { self.round_trip_ms };
        self.remote_partial.prepare_message(message, is_link_slow(round_trip_ms)).map(Some)
    }

    /// Ends a peer session if another session has rewound the replica. Until its reupload has ended,
    /// neither its log nor its pending writes are causally closed.
    fn check_lineage(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<()> {
        if self.kind == SessionKind::Peer {
            if !replica.contains_cursor(self.checked_head)? || replica.get_reupload_actors()?.is_some() {
                return Err(build_divergence_error());
            }
            self.checked_head = replica.get_head()?;
        }
        Ok(())
    }

    /// Reports whether `message` is a decision, a confirmation or a rewind from a cluster that a restore has replaced.
    /// Since `Hello`, another session may have reported to the restored one.
    pub fn is_fenced(&mut self, replica: &mut (impl Replica + ?Sized), message: &Message) -> Result<bool> {
        match message {
            _ if self.kind == SessionKind::Peer => return Ok(false),
            Message::Welcome(Welcome { generation, .. }) | Message::Diverged { generation, .. } => {
                self.cloud_generation = Some(*generation);
            }
            Message::Response { .. }
            | Message::Seen(_)
            | Message::BacklogConfirmed { .. }
            | Message::Pong { .. }
            | Message::OutOfBandLedgers(_) => {}
            _ => return Ok(false),
        }
        let Some(cloud_generation) = self.cloud_generation else { return Ok(false) };
        Ok(restore::get_restore_id(replica)?.generation > cloud_generation)
    }

    fn build_next_message(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<Option<Message>> {
        if self.upload_state.is_none() {
            self.start_exchange(replica)?;
        }
        let upload_state = self.upload_state.as_mut().expect("started above");
        let message = self.control_messages.pop_front().or_else(|| self.fragment_receiver.poll_acknowledgement());
        if message.is_some() || self.own_manifest.is_incomplete() {
            return Ok(message.or_else(|| self.own_manifest.poll_part()));
        }
        if self.is_transfer_slow && self.kind == SessionKind::Cloud && !upload_state.uploader.is_welcomed() {
            return Ok(None);
        }
        let partial = self.remote_partial.get_resumable();
        // Writes without a position depend on the log, so a peer gets the log first.
        if self.kind == SessionKind::Peer {
            let Some(log_sender) = &mut self.log_sender else { return Ok(None) };
            if let Some(message) = log_sender.poll_message(replica, partial)? {
                if let Message::CatchUpEnd(CatchUpEnd { writes: Some(batch), .. }) = &message {
                    log_sender.add_held(batch.versions.iter_last_versions());
                    upload_state.uploader.record_sent(batch, self.now_ms);
                }
                if let Message::CatchUpEnd(_) = &message {
                    upload_state.uploader.add_delivered(log_sender.get_held());
                }
                return Ok(Some(message));
            }
            if log_sender.get_part_sender().is_some() {
                return Ok(None);
            }
        }
        // The queued requests share one wait for the link. During a steady upload each would otherwise need its own.
        if !self.send_deadlines.is_empty()
            && self.queued_requests.front().is_some_and(|queued| !queued.has_preceding_writes())
        {
            let pending = replica.get_knowledge()?.unpositioned;
            self.queued_requests.iter_mut().for_each(|queued| queued.init_preceding_writes(&pending));
        }
        let preceding_writes = match self.queued_requests.front_mut() {
            _ if !upload_state.is_backlog_end_sent => Some(&upload_state.backlog),
            Some(queued) => Some(queued.update_preceding_writes(replica, upload_state.uploader.get_delivered())?),
            None => None,
        };
        if !preceding_writes.is_some_and(|writes| upload_state.uploader.get_delivered().contains_all(writes)) {
            let upload = upload_state.uploader.poll_upload(replica, partial, self.now_ms)?;
            upload_state.is_upload_exhausted = matches!(upload, Upload::Exhausted);
            match upload {
                Upload::Message(message) => {
                    if let (Some(log_sender), Message::Writes(writes)) = (&mut self.log_sender, &*message) {
                        log_sender.add_held(writes.batch.versions.iter_last_versions());
                    }
                    return Ok(Some(*message));
                }
                Upload::WindowFull => return Ok(None),
                // The preceding writes that were not sent have received their positions.
                Upload::Exhausted => {}
            }
        }
        if !std::mem::replace(&mut upload_state.is_backlog_end_sent, true) {
            return Ok(Some(Message::BacklogEnd));
        }
        if let Some(Queued { message: Message::Request { id, .. }, .. }) = self.queued_requests.front()
            && let Some(holder) = self.submission_ages.get_clock_reader(*id)
        {
            // A reading behind the backlog would be repeated.
            if self.open_backlog_count > 0 && self.has_unacknowledged_writes() {
                return Ok(None);
            }
            let request = self.submission_ages.poll_clock_request(self.next_id + 1, holder, self.now_ms);
            self.next_id += u64::from(request.is_some());
            return Ok(request.map(|request| Message::Request { id: self.next_id, request }));
        }
        if !self.apply_send_deadline() {
            return Ok(None);
        }
        match self.queued_requests.pop_front() {
            // The answer may lead to the request that the partial message is a prefix of.
            None if self.find_awaited_request().is_some() => Ok(None),
            None => Ok(self.remote_partial.poll_discard()),
            Some(queued) => Ok(Some(self.finalize_request(queued.message))),
        }
    }

    /// Returns whether the first queued request may leave. A lookup replaces a withdrawn submission, because `Hello` may
    /// have announced a request.
    fn apply_send_deadline(&mut self) -> bool {
        let Some(Queued { message: Message::Request { id, request }, .. }) = self.queued_requests.front() else {
            return true;
        };
        let (Some(deadline), Request::Contract(model::Request::Submit { submission, .. })) =
            (self.send_deadlines.get(id), request)
        else {
            return true;
        };
        // Before `Welcome`, the node may be unable to reach the gate.
        if deadline.get_pending_uptime_ms() > Some(self.now_ms)
            && (!self.is_welcomed || self.count_unconfirmed_bytes(*id) as u64 > self.release_window.get_max_bytes(*id))
        {
            // Later writes wait for this request, and not for the link.
            self.upload_state.iter_mut().for_each(|upload_state| upload_state.is_upload_exhausted = true);
            return false;
        }
        if deadline.release_submission() {
            self.released_deadlines.extend(self.send_deadlines.remove(id));
            self.release_window.record_release(*id, self.now_ms, self.count_unconfirmed_bytes(id + 1) as u64);
        } else {
            let (request_id, content_hash) = (submission.request_id.clone(), submission.content_hash);
            let lookup = model::Request::FindSubmission { request_id, content_hash };
            self.replace_queued_request(*id, Request::Contract(lookup));
        }
        true
    }

    /// Returns the size of the unacknowledged writes and of the unanswered requests below `first_queued_id`.
    fn count_unconfirmed_bytes(&self, first_queued_id: u64) -> usize {
        let upload_bytes =
            self.upload_state.iter().map(|upload_state| upload_state.uploader.count_unacknowledged_bytes());
        self.unanswered
            .range(..first_queued_id)
            .map(|(_, message)| count_encoded_bytes(message))
            .chain(upload_bytes)
            .sum()
    }

    fn finalize_request(&self, message: Message) -> Message {
        match message {
            Message::Request { id, request: Request::Contract(mut request) } => {
                self.submission_ages.update_request(id, &mut request, self.now_ms);
                Message::Request { id, request: Request::Contract(request) }
            }
            other => other,
        }
    }

    /// Completes a `Welcome` that is relative to the manifest, for a driver that inspects it before [`Self::receive`].
    /// Returns `None` for a message that it has consumed.
    pub fn expand_message(&mut self, message: Message) -> Option<Message> {
        self.own_manifest.receive(message)
    }

    pub fn receive(&mut self, replica: &mut (impl Replica + ?Sized), message: Message) -> Result<()> {
        self.check_lineage(replica)?;
        if self.upload_state.is_none() {
            self.start_exchange(replica)?;
        }
        let Some(message) = self.expand_message(message) else { return Ok(()) };
        self.record_progress(&message);
        let message = self.fragment_receiver.receive(message, self.now_ms)?;
        let Some(message) = message.map(unpack_message).transpose()? else { return Ok(()) };
        if self.is_fenced(replica, &message)? {
            self.events.push_back(Event::Closed(CloseReason::StaleGeneration));
            return Ok(());
        }
        self.statistics.received_writes += count_user_writes(&message);
        let is_peer = self.kind == SessionKind::Peer;
        match message {
            message @ (Message::Hello(_) | Message::Manifest(_)) if is_peer => {
                let (reply, hello) = self.peer_manifest.receive(message)?;
                reply.into_iter().for_each(|reply| self.queue_control_message(reply));
                hello.map_or(Ok(()), |(hello, manifest)| self.receive_hello(replica, &hello, manifest))?;
            }
            Message::Welcome(Welcome { head, seen, partial, .. }) => {
                self.is_welcomed = true;
                if !is_peer {
                    self.remote_partial.accept_description(partial);
                    self.is_transfer_slow |= partial.is_some();
                }
                self.acknowledge(seen.iter());
                self.upload_state.iter_mut().for_each(|upload_state| upload_state.uploader.record_welcome());
                self.events.push_back(Event::Welcomed { head });
            }
            Message::Diverged { head, epochs, .. } if !is_peer => self.rewind(replica, head, &epochs)?,
            Message::Log(chunk) => {
                self.log_receiver.receive_chunk(replica, &chunk)?;
                self.advance_log_sender(chunk.through.position);
            }
            Message::CatchUpEnd(end) => {
                let part_writes = self.log_receiver.parts.take_expected(replica, end.head)?;
                self.log_receiver.receive_catch_up_end(replica, &end, !part_writes.is_empty())?;
                if !part_writes.is_empty() {
                    self.confirm_versions(part_writes);
                }
                if !end.required_writes.is_empty() {
                    replica.record_required_closure(&end.required_writes)?;
                }
                self.advance_log_sender(end.head.position);
                end.writes.iter().for_each(|batch| self.confirm_writes(batch));
            }
            Message::Writes(writes) if is_peer => self.receive_writes(replica, &writes)?,
            Message::RequiredPart(part) if is_peer => {
                self.control_messages.extend(self.log_receiver.parts.receive_part(replica, &part)?);
            }
            Message::Staged(staged) if is_peer => {
                if let Some(parts) = self.log_sender.as_mut().and_then(LogSender::get_part_sender) {
                    parts.record_reply(staged);
                }
            }
            Message::Seen(seen) => self.acknowledge(seen.iter()),
            Message::OutOfBandLedgers(ledgers) if !is_peer => replica.add_out_of_band_ledgers(ledgers),
            Message::Staged(staged) => self.acknowledge(staged.iter()),
            Message::AwaitingArchive if !is_peer => {}
            Message::FrameProgress => self.is_transfer_slow = true,
            // The driver handles them, because they concern no replica.
            Message::Addresses(_) => {}
            Message::BacklogEnd if is_peer => {
                self.control_messages.push_back(PEER_BACKLOG_CONFIRMATION);
                self.close_backlog(0);
            }
            Message::BacklogConfirmed { head } => self.close_backlog(head),
            Message::Response { id, result } if !is_peer => {
                self.unanswered.remove(&id);
                self.release_window.record_response(id, self.now_ms, self.round_trip_ms, self.next_id);
                self.submission_ages.record_response(id, &result, self.now_ms);
                self.events.push_back(Event::Response { id, result });
            }
            Message::Ping { id } if is_peer => {
                // `head` covers only the log, so the pong must follow the writes that have no position.
                let message = Message::Pong { id, head: replica.get_head()?.position };
                self.queued_requests.push_back(Queued::new(message));
            }
            // The authority asks only whether the device responds.
            Message::Ping { id } => self.control_messages.push_back(Message::Pong { id, head: 0 }),
            Message::Pong { id, head } => {
                self.unanswered.remove(&id);
                self.deferred_events.push((head, Event::Pong { id }));
            }
            Message::LeaderHint { address } if !is_peer => self.events.push_back(Event::LeaderHint { address }),
            Message::Close(reason) => self.events.push_back(Event::Closed(reason)),
            _ => return Err(Error::Protocol(format!("unexpected message in a {:?} session", self.kind))),
        }
        Ok(())
    }

    fn record_progress(&mut self, message: &Message) {
        self.statistics.has_made_progress |= match message {
            Message::Fragment(Fragment { kind: FragmentKind::Preview, bytes, .. }) => {
                if self.kind == SessionKind::Peer {
                    self.queue_control_message(Message::FrameProgress);
                }
                self.is_transfer_slow |= !bytes.is_empty();
                !bytes.is_empty()
            }
            Message::Seen(versions) | Message::Staged(versions) => !versions.is_empty(),
            Message::Writes(writes) => !writes.batch.versions.get_actors().is_empty(),
            Message::Fragment(_)
            | Message::FrameProgress
            | Message::Manifest(ManifestMessage::Part(_))
            | Message::Log(_)
            | Message::CatchUpEnd(CatchUpEnd { writes: Some(_), .. })
            | Message::RequiredPart(RequiredPart { batch: Some(_), .. })
            | Message::Packed(_) => true,
            _ => false,
        };
    }

    fn queue_control_message(&mut self, message: Message) {
        if self.control_messages.back() != Some(&message) {
            self.control_messages.push_back(message);
        }
    }

    fn queue_request(&mut self, build_message: impl FnOnce(u64) -> Message) -> u64 {
        self.next_id += 1;
        let message = build_message(self.next_id);
        self.unanswered.insert(self.next_id, message.clone());
        self.queued_requests.push_back(Queued::new(message));
        self.next_id
    }

    /// Starts the session of a replica that will be empty at the next call, and returns its first messages.
    pub fn start_without_replica(&mut self) -> Result<Vec<Message>> {
        self.queue_hello(Hello::default())?;
        Ok(self.control_messages.drain(..).collect())
    }

    fn start_exchange(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<()> {
        self.queue_hello(Hello {
            knowledge: replica.get_knowledge()?,
            staged: replica.get_staged()?,
            staged_required_writes: replica.get_staged_required_writes()?,
            reupload: replica.get_reupload_actors()?,
            restore_id: restore::get_restore_id(replica)?,
            ..Hello::default()
        })
    }

    /// `replica_fields` has the fields that describe the replica.
    fn queue_hello(&mut self, replica_fields: Hello) -> Result<()> {
        let clock_request_count = self.submission_ages.record_hello(self.next_id, self.now_ms, self.round_trip_ms);
        let hello = Hello {
            partial: self.fragment_receiver.describe_partial(),
            request_count: self.unanswered.values().filter(|message| matches!(message, Message::Request { .. })).count()
                as u32
                + clock_request_count,
            round_trip_ms: self.round_trip_ms.try_into().unwrap_or(u32::MAX),
            is_paced: self.fragment_receiver.is_paced,
            holder: self.holder,
            ..replica_fields
        };
        self.log_receiver = LogReceiver::new(self.kind, hello.staged);
        self.log_receiver.record_shared(hello.knowledge.cursor);
        self.upload_state = Some(UploadState {
            backlog: hello.knowledge.unpositioned.clone(),
            uploader: Uploader::new(self.kind, &hello, self.max_batch_raw_bytes),
            is_backlog_end_sent: false,
            is_upload_exhausted: false,
        });
        self.own_manifest
            .abridge_hello(hello)?
            .into_iter()
            .rev()
            .for_each(|message| self.control_messages.push_front(message));
        Ok(())
    }

    fn receive_hello(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        hello: &Hello,
        manifest: Option<ManifestContext>,
    ) -> Result<()> {
        let (head, cursor) = (replica.get_head()?.position, hello.knowledge.cursor);
        if cursor.position <= head && !replica.contains_cursor(cursor)? {
            return Err(build_divergence_error());
        }
        let seen = super::get_seen(replica, &hello.knowledge.unpositioned)?;
        let welcome = Welcome { head, seen, ..Welcome::default() };
        self.control_messages.extend(ManifestContext::abridge_reply(manifest.as_ref(), Message::Welcome(welcome)));
        let is_new = self.peer.map_or(Ok(false), |peer| precedes_enrollment(replica, peer, cursor.position))?;
        let log_sender = self.log_sender.insert(LogSender::new(replica, hello, is_new)?);
        log_sender.max_batch_raw_bytes = self.max_batch_raw_bytes;
        if log_sender.needs_pinned_end(hello) {
            let mut pinned = replica.read_catch_up_ends()?;
            if log_sender.pin_end(replica, hello, &mut pinned)? {
                replica.write_catch_up_ends(&pinned)?;
            }
        }
        self.remote_partial = RemotePartial::new(hello.partial);
        self.acknowledge(hello.knowledge.unpositioned.iter());
        Ok(())
    }

    fn receive_writes(&mut self, replica: &mut (impl Replica + ?Sized), writes: &Writes) -> Result<()> {
        if !replica.contains_cursor(writes.cursor)? {
            return Err(build_divergence_error());
        }
        replica.apply_unpositioned(&writes.batch)?;
        self.confirm_writes(&writes.batch);
        Ok(())
    }

    fn confirm_writes(&mut self, batch: &Batch) {
        self.confirm_versions(batch.versions.iter_last_versions().collect());
    }

    fn confirm_versions(&mut self, last_versions: VersionVector) {
        self.acknowledge(last_versions.iter());
        self.control_messages.push_back(Message::Seen(last_versions));
    }

    fn rewind(&mut self, replica: &mut (impl Replica + ?Sized), head: Position, epochs: &EpochHistory) -> Result<()> {
        let limit = head.min(replica.get_head()?.position);
        let fork = replica.get_epochs()?.find_fork(epochs, limit);
        replica.rewind(fork)?;
        self.events.push_back(Event::Rewound { fork });
        self.queued_requests = self.unanswered.values().cloned().map(Queued::new).collect();
        self.upload_state = None;
        Ok(())
    }

    /// Records that the other side durably has `versions`.
    fn acknowledge(&mut self, versions: impl Iterator<Item = Version> + Clone) {
        self.upload_state
            .iter_mut()
            .for_each(|upload_state| upload_state.uploader.acknowledge(versions.clone(), self.now_ms));
        self.log_sender.iter_mut().for_each(|log_sender| log_sender.add_held(versions.clone()));
    }

    /// Keeps a peer's own log from being sent back to it.
    fn advance_log_sender(&mut self, position: Position) {
        self.log_sender.iter_mut().for_each(|log_sender| log_sender.advance(position));
    }

    fn close_backlog(&mut self, head: Position) {
        if self.open_backlog_count == 1 {
            self.deferred_events.push((head, Event::Synchronized));
        }
        self.open_backlog_count = self.open_backlog_count.saturating_sub(1);
    }
}

fn count_encoded_bytes(message: &Message) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).unwrap_or(0)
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

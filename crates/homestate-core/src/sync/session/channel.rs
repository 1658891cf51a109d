//! The part of a session that is the same with the cloud and with a peer: the upload, the download and the queues.

use std::collections::{BTreeMap, VecDeque};

use super::{Event, Output, SessionConfig, SessionKind, Statistics};
use crate::{
    Error, Position, Result, Version,
    knowledge::VersionVector,
    leaf::{LeafMode, LeafRequest},
    log::Replica,
    request::Request,
    restore::LeafReportPart,
    sync::{
        fragments::FragmentReceiver,
        log_receiver::LogReceiver,
        manifest::ManifestSender,
        queued::Queued,
        shared_backlog::{PAUSE_PING_ID, SharedBacklog},
        uploader::{Upload, Uploader},
    },
    wire::{
        CatchUpEnd, Fragment, FragmentKind, Hello, ManifestMessage, Message, RequiredPart, Welcome,
        resumption::RemotePartial,
    },
};

/// The state from `Hello` on. A rewind starts it again.
#[derive(Debug)]
pub(super) struct UploadState {
    pub backlog: VersionVector,
    pub uploader: Uploader,
    pub is_backlog_end_sent: bool,
    /// The uploader had nothing to send at its last poll, or nothing that precedes a waiting request.
    pub is_upload_exhausted: bool,
    /// The [`LeafRequest::revision`] in `Hello`.
    pub leaf_revision: Option<u64>,
    /// `Hello` had [`LeafMode::Diverged`], and no pending write. The backlog is what is pending after the reload.
    awaits_reload: bool,
    /// The cloud has yet to answer that `Hello` with the part of the leaf's report that it has.
    pub awaits_report_progress: bool,
}

#[derive(Debug)]
pub(super) struct Channel {
    kind: SessionKind,
    pub config: SessionConfig,
    /// `None` while a `Hello` is due.
    pub upload_state: Option<UploadState>,
    pub log_receiver: LogReceiver,
    /// They overtake the upload.
    pub control_messages: VecDeque<Message>,
    /// Each follows the writes that the replica held when it was queued.
    pub queued_requests: VecDeque<Queued>,
    /// Kept for sending again after a rewind, since the authority ignores a diverged session.
    pub unanswered: BTreeMap<u64, Message>,
    /// The id of the last request.
    pub next_id: u64,
    /// A queued ping has left, and no write or request since.
    pub is_ping_last: bool,
    pub fragment_receiver: FragmentReceiver,
    pub remote_partial: RemotePartial,
    pub own_manifest: ManifestSender,
    /// A slow transfer of this session or the previous one is unfinished. Nothing is then sent ahead of `Welcome`.
    pub is_transfer_slow: bool,
    /// The value of [`super::Progress::is_interrupted`] that the driver has stored.
    pub is_stored_as_interrupted: bool,
    pub events: VecDeque<Event>,
    /// Events that wait for the replica's head to reach a position.
    pub deferred_events: Vec<(Position, Event)>,
    /// A peer session is synchronized once both backlogs are complete.
    pub open_backlog_count: u8,
    pub now_ms: u64,
    pub statistics: Statistics,
    /// From the other side's last [`Message::Archived`].
    pub archived_position: Option<Position>,
}

impl Channel {
    pub fn new(kind: SessionKind) -> Self {
        Self {
            kind,
            config: SessionConfig::default(),
            upload_state: None,
            log_receiver: LogReceiver::default(),
            control_messages: VecDeque::new(),
            queued_requests: VecDeque::new(),
            unanswered: BTreeMap::new(),
            next_id: 0,
            is_ping_last: false,
            fragment_receiver: FragmentReceiver::default(),
            remote_partial: RemotePartial::Unknown,
            own_manifest: ManifestSender::default(),
            is_transfer_slow: false,
            is_stored_as_interrupted: false,
            events: VecDeque::new(),
            deferred_events: Vec::new(),
            open_backlog_count: if kind == SessionKind::Peer { 2 } else { 1 },
            now_ms: 0,
            statistics: Statistics::default(),
            archived_position: None,
        }
    }

    /// Completes `hello`, whose `request_count` has the requests that are not queued here, and starts the upload.
    pub fn queue_hello(&mut self, hello: Hello) -> Result<()> {
        let requests = self.unanswered.values().filter(|message| matches!(message, Message::Request { .. }));
        let awaits_reload = hello.leaf.as_ref().is_some_and(|leaf| leaf.mode == LeafMode::Diverged);
        let hello = Hello {
            partial: self.fragment_receiver.describe_partial(),
            request_count: if awaits_reload { 0 } else { hello.request_count + requests.count() as u32 },
            round_trip_ms: self.config.round_trip_ms.try_into().unwrap_or(u32::MAX),
            is_paced: self.fragment_receiver.is_paced,
            holder: self.config.holder,
            ..hello
        };
        self.log_receiver = LogReceiver::new(self.kind, hello.staged);
        self.log_receiver.record_shared(hello.knowledge.cursor);
        let is_abridged = hello.leaf.as_ref().is_some_and(|leaf| !leaf.needs_all_actors);
        self.log_receiver.announced_writes = is_abridged.then(|| hello.knowledge.unpositioned.clone());
        self.upload_state = Some(UploadState {
            leaf_revision: hello.leaf.as_deref().map(|LeafRequest { revision, .. }| *revision),
            awaits_reload,
            awaits_report_progress: awaits_reload,
            backlog: hello.knowledge.unpositioned.clone(),
            uploader: Uploader::new(self.kind, &hello, self.config.max_batch_raw_bytes),
            is_backlog_end_sent: false,
            is_upload_exhausted: false,
        });
        let messages = self.own_manifest.abridge_hello(hello)?;
        messages.into_iter().rev().for_each(|message| self.control_messages.push_front(message));
        Ok(())
    }

    pub fn get_upload_state(&mut self) -> &mut UploadState {
        self.upload_state.as_mut().expect("every poll and receipt first queues a due Hello")
    }

    pub fn queue_control_message(&mut self, message: Message) {
        if self.control_messages.back() != Some(&message) {
            self.control_messages.push_back(message);
        }
    }

    pub fn queue_request(&mut self, build_message: impl FnOnce(u64) -> Message) -> u64 {
        self.next_id += 1;
        let message = build_message(self.next_id);
        self.unanswered.insert(self.next_id, message.clone());
        self.queued_requests.push_back(Queued::new(message));
        self.next_id
    }

    pub fn has_unacknowledged_writes(&self) -> bool {
        self.upload_state.as_ref().is_some_and(|upload_state| upload_state.uploader.has_unacknowledged())
    }

    /// Returns the size of the unacknowledged writes and of the unanswered requests below `first_queued_id`.
    pub fn count_unconfirmed_bytes(&self, first_queued_id: u64) -> usize {
        let upload_bytes =
            self.upload_state.iter().map(|upload_state| upload_state.uploader.count_unacknowledged_bytes());
        self.unanswered
            .range(..first_queued_id)
            .map(|(_, message)| count_encoded_bytes(message))
            .chain(upload_bytes)
            .sum()
    }

    /// Returns whether the request `id` was still queued.
    pub fn replace_queued_request(&mut self, id: u64, request: Request) -> bool {
        let Some(queued) = self.queued_requests.iter_mut().find(|queued| queued.get_request_id() == Some(id)) else {
            return false;
        };
        queued.replace_message(Message::Request { id, request });
        self.unanswered.insert(id, queued.message.clone());
        true
    }

    /// A deferred event also waits until `limit` reaches its position.
    pub fn poll_event(&mut self, replica: &mut (impl Replica + ?Sized), limit: Position) -> Result<Option<Event>> {
        if self.events.is_empty() && !self.deferred_events.is_empty() {
            let head = replica.get_head()?.position.min(limit);
            let reached = self.deferred_events.extract_if(.., |(position, _)| *position <= head);
            self.events.extend(reached.map(|(_, event)| event));
        }
        Ok(self.events.pop_front())
    }

    /// Releases the parts of a leaf's report that the cloud lacks. It has those that `staged` covers.
    pub fn resume_leaf_report(&mut self, staged: &VersionVector) {
        self.get_upload_state().awaits_report_progress = false;
        let is_staged = |part: &LeafReportPart| matches!(part, LeafReportPart::Writes(batch) if batch.versions.iter_last_versions().all(|last| staged.contains(last)));
        self.control_messages.retain(|message| !matches!(message, Message::LeafReport(part) if is_staged(part)));
    }

    pub fn poll_control_message(&mut self) -> Output {
        if matches!(self.control_messages.front(), Some(Message::LeafReport(_)))
            && self.get_upload_state().awaits_report_progress
        {
            return Output::Blocked;
        }
        match self.control_messages.pop_front().or_else(|| self.fragment_receiver.poll_acknowledgement()) {
            Some(message) => Output::Message(message),
            None if self.own_manifest.is_incomplete() => {
                self.own_manifest.poll_part().map_or(Output::Blocked, Output::Message)
            }
            None => Output::Exhausted,
        }
    }

    /// Returns the writes that precede the end of the backlog or the first queued request, and that end.
    pub fn poll_upload(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<Output> {
        let state = self.upload_state.as_mut().expect("every poll first queues a due Hello");
        if state.awaits_reload {
            if replica.get_leaf_request()?.is_some_and(|request| request.mode == LeafMode::Diverged) {
                return Ok(Output::Blocked);
            }
            (state.backlog, state.awaits_reload) = (replica.get_knowledge()?.unpositioned, false);
        }
        let first_request = self.queued_requests.iter().find(|queued| queued.get_request_id().is_some());
        let is_request_waiting = first_request.is_some_and(|queued| !queued.may_overtake());
        let preceding_writes = match self.queued_requests.front_mut() {
            _ if !state.is_backlog_end_sent => Some(&state.backlog),
            Some(queued) => Some(queued.update_preceding_writes(replica, state.uploader.get_delivered())?),
            None => None,
        };
        if !preceding_writes.is_some_and(|writes| state.uploader.get_delivered().contains_all(writes)) {
            let partial = self.remote_partial.get_resumable();
            let upload = state.uploader.poll_upload(replica, partial, is_request_waiting, self.now_ms)?;
            state.is_upload_exhausted = matches!(upload, Upload::Exhausted);
            match upload {
                Upload::Message(message) => return Ok(Output::Message(*message)),
                Upload::WindowFull => return Ok(Output::Blocked),
                // The preceding writes that were not sent have received their positions.
                Upload::Exhausted => {}
            }
        }
        if std::mem::replace(&mut state.is_backlog_end_sent, true) {
            return Ok(Output::Exhausted);
        }
        state.uploader.finish_backlog(self.now_ms);
        Ok(Output::Message(Message::BacklogEnd))
    }

    /// Moves the first request to the front of the queue if it can leave ahead of the unsent writes, and returns whether so.
    pub fn promote_overtaking_request(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<bool> {
        let Some(state) = self.upload_state.as_ref().filter(|state| state.is_backlog_end_sent) else {
            return Ok(false);
        };
        // The pings before it wait for the writes.
        let index = self.queued_requests.iter().position(|queued| queued.get_request_id().is_some());
        let Some(index) = index else { return Ok(false) };
        let can_overtake = self.queued_requests[index].prepare_overtaking(replica, state.uploader.get_delivered())?;
        if can_overtake {
            self.queued_requests.make_contiguous()[..=index].rotate_right(1);
        }
        Ok(can_overtake)
    }

    pub fn record_progress(&mut self, message: &Message) {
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

    /// Handles a message that needs nothing of the session's kind. Returns the versions that it shows the other side to have.
    pub fn receive(&mut self, replica: &mut (impl Replica + ?Sized), message: Message) -> Result<VersionVector> {
        let mut remote_versions = VersionVector::default();
        match message {
            Message::Welcome(Welcome { head, seen, is_backlog_shared, .. }) => {
                self.acknowledge(seen.iter());
                self.get_upload_state().uploader.record_welcome(is_backlog_shared);
                self.events.push_back(Event::Welcomed { head });
                remote_versions = seen;
            }
            Message::Seen(versions) | Message::Staged(versions) => {
                self.acknowledge(versions.iter());
                remote_versions = versions;
            }
            Message::Log(chunk) => self.log_receiver.receive_chunk(replica, &chunk)?,
            Message::CatchUpEnd(end) => {
                let part_writes = self.log_receiver.parts.take_expected(replica, end.head)?;
                self.log_receiver.receive_catch_up_end(replica, &end, !part_writes.is_empty())?;
                if !end.required_writes.is_empty() {
                    replica.record_required_closure(&end.required_writes)?;
                }
                let end_writes = end.writes.map(|batch| batch.versions.iter_last_versions().collect());
                for versions in (!part_writes.is_empty()).then_some(part_writes).into_iter().chain(end_writes) {
                    remote_versions.extend(versions.iter());
                    self.confirm_versions(versions);
                }
            }
            Message::Archived(cursor) => {
                self.archived_position = Some(cursor.position);
                if replica.contains_cursor(cursor)?
                    && replica.read_archived_cursor()?.is_none_or(|known| known.position < cursor.position)
                {
                    replica.write_archived_cursor(cursor)?;
                }
            }
            Message::AwaitingArchive => {}
            Message::FrameProgress => self.is_transfer_slow = true,
            // The driver handles them, because they concern no replica.
            Message::Addresses(_) => {}
            Message::BacklogConfirmed { head } => {
                let now_ms = self.now_ms;
                self.get_upload_state().uploader.record_backlog_confirmation(now_ms);
                self.close_backlog(head);
            }
            Message::Pong { id: PAUSE_PING_ID, .. } => {
                self.get_upload_state().uploader.get_shared_backlog().into_iter().for_each(SharedBacklog::record_pong);
            }
            Message::Pong { id, head } => {
                self.unanswered.remove(&id);
                self.deferred_events.push((head, Event::Pong { id }));
            }
            Message::Close(reason) => self.events.push_back(Event::Closed(reason)),
            _ => return Err(Error::Protocol(format!("unexpected message in a {:?} session", self.kind))),
        }
        Ok(remote_versions)
    }

    /// Tells the other side that the replica has stored the writes through `last_versions`, which it has sent.
    pub fn confirm_versions(&mut self, last_versions: VersionVector) {
        self.acknowledge(last_versions.iter());
        self.control_messages.push_back(Message::Seen(last_versions));
    }

    /// Records that the other side durably has `versions`.
    pub fn acknowledge(&mut self, versions: impl Iterator<Item = Version> + Clone) {
        let now_ms = self.now_ms;
        self.get_upload_state().uploader.acknowledge(versions, now_ms);
    }

    pub fn close_backlog(&mut self, head: Position) {
        if self.open_backlog_count == 1 {
            self.deferred_events.push((head, Event::Synchronized));
        }
        self.open_backlog_count = self.open_backlog_count.saturating_sub(1);
    }
}

pub(super) fn count_encoded_bytes(message: &Message) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).unwrap_or(0)
}

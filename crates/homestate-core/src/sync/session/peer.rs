//! What only a session between two devices has: each also plays the authority's part, and sends its log.

use std::collections::VecDeque;

use super::{Output, PEER_BACKLOG_CONFIRMATION, channel::Channel, leaf_link::LeafLink};
use crate::{
    Cursor, DeviceId, Error, Position, Result,
    knowledge::VersionVector,
    log::{Enrollment, Replica},
    membership::{get_device, get_device_item, list_devices, precedes_enrollment},
    sync::{
        LogSender, get_seen,
        log_receiver::build_divergence_error,
        manifest::{ManifestContext, PeerManifest},
        queued::Queued,
    },
    wire::{CatchUpEnd, Hello, Message, Welcome, Writes, resumption::RemotePartial},
};

/// Of the messages to a leaf that wait for the archive. One more message may exceed it.
const MAX_DEFERRED_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct PeerSession {
    device: DeviceId,
    /// Present once the peer has sent its `Hello`, unless this replica is a leaf.
    log_sender: Option<LogSender>,
    /// Present in place of `log_sender` if it is.
    leaf_link: Option<LeafLink>,
    /// The cursor in the peer's `Hello`, if the peer is a leaf.
    leaf_cursor: Option<Cursor>,
    /// The next messages to a leaf, and the head at which they were built. They wait until that is archived.
    deferred_messages: VecDeque<Message>,
    deferred_position: Position,
    /// The last [`Message::Archived`] or [`Message::AwaitingArchive`] that was sent.
    archive_notice: Option<Message>,
    /// The replica's head at the last call.
    checked_head: Cursor,
    pub manifest: PeerManifest,
}

impl PeerSession {
    pub fn new(device: DeviceId) -> Self {
        let (log_sender, leaf_link, leaf_cursor, archive_notice) = Default::default();
        Self {
            device,
            log_sender,
            leaf_link,
            leaf_cursor,
            deferred_messages: VecDeque::new(),
            deferred_position: 0,
            archive_notice,
            checked_head: Cursor::default(),
            manifest: PeerManifest::default(),
        }
    }

    /// Ends the session if another has rewound the replica. Until its reupload has ended, neither its log nor its pending
    /// writes are causally closed.
    pub fn check_lineage(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<()> {
        if !replica.contains_cursor(self.checked_head)? || replica.get_reupload_actors()?.is_some() {
            return Err(build_divergence_error());
        }
        self.checked_head = replica.get_head()?;
        Ok(())
    }

    /// A leaf gets only what depends on an archived log, as its own cursor is. The head may never be archived while it is the
    /// head, so the leaf gets the archived prefix, and later the messages that were built at an earlier head.
    pub fn poll_message(&mut self, channel: &mut Channel, replica: &mut (impl Replica + ?Sized)) -> Result<Output> {
        let (Some(leaf_cursor), Some(log_sender)) = (self.leaf_cursor, &mut self.log_sender) else {
            return self.build_message(channel, replica);
        };
        let (head, archived_cursor) = (replica.get_head()?, replica.read_archived_cursor()?.unwrap_or_default());
        let archived_position = archived_cursor.position.max(leaf_cursor.position);
        if self.deferred_messages.is_empty() {
            if head.position <= archived_position {
                return self.build_message(channel, replica);
            }
            let partial = channel.remote_partial.get_resumable();
            if let Some(message) = log_sender.poll_prefix(replica, archived_cursor, partial)? {
                return Ok(Output::Message(message));
            }
            let mut byte_count = 0;
            while byte_count < MAX_DEFERRED_BYTES
                && let Output::Message(message) = self.build_message(channel, replica)?
            {
                byte_count += message.get_bulk_bytes();
                self.deferred_messages.push_back(message);
            }
            self.deferred_position = head.position;
        }
        let message = self.deferred_messages.pop_front_if(|_| self.deferred_position <= archived_position);
        Ok(message
            .map(Output::Message)
            .or_else(|| self.take_archive_notice(Message::AwaitingArchive))
            .unwrap_or(Output::Blocked))
    }

    /// Writes without a position depend on the log, so the log goes first.
    fn build_message(&mut self, channel: &mut Channel, replica: &mut (impl Replica + ?Sized)) -> Result<Output> {
        let log_output = match &mut self.leaf_link {
            Some(link) => link.poll_obstacle(channel, replica)?.unwrap_or(Output::Exhausted),
            None => self.poll_log(channel, replica)?,
        };
        let Output::Exhausted = log_output else { return Ok(log_output) };
        let output = channel.poll_upload(replica)?;
        if let Output::Message(Message::Writes(writes)) = &output {
            self.add_held(&writes.batch.versions.iter_last_versions().collect());
        }
        Ok(match output {
            Output::Exhausted => {
                channel.queued_requests.pop_front().map_or(output, |queued| Output::Message(queued.message))
            }
            output => output,
        })
    }

    /// Returns `notice` unless it was the last one.
    fn take_archive_notice(&mut self, notice: Message) -> Option<Output> {
        (self.archive_notice.replace(notice.clone()).as_ref() != Some(&notice)).then_some(Output::Message(notice))
    }

    fn poll_log(&mut self, channel: &mut Channel, replica: &mut (impl Replica + ?Sized)) -> Result<Output> {
        let Some(log_sender) = &mut self.log_sender else { return Ok(Output::Blocked) };
        let archived_cursor = replica.read_archived_cursor()?;
        if let Some(leaf_cursor) = self.leaf_cursor {
            let head = replica.get_head()?;
            if head.position < leaf_cursor.position || head.position == 0 {
                return Ok(Output::Exhausted);
            }
            log_sender.require_position(head.position);
        }
        if let Some(message) = log_sender.poll_message(replica, channel.remote_partial.get_resumable())? {
            if let Message::CatchUpEnd(CatchUpEnd { writes, .. }) = &message {
                let now_ms = channel.now_ms;
                let uploader = &mut channel.get_upload_state().uploader;
                if let Some(batch) = writes {
                    log_sender.add_held(batch.versions.iter_last_versions());
                    uploader.record_sent(batch, now_ms);
                }
                uploader.add_delivered(log_sender.get_held());
            }
            return Ok(Output::Message(message));
        }
        if log_sender.get_part_sender().is_some() {
            return Ok(Output::Blocked);
        }
        let notice = archived_cursor.filter(|_| self.leaf_cursor.is_none()).map(Message::Archived);
        Ok(notice.and_then(|notice| self.take_archive_notice(notice)).unwrap_or(Output::Exhausted))
    }

    pub fn receive(
        &mut self,
        channel: &mut Channel,
        replica: &mut (impl Replica + ?Sized),
        message: Message,
    ) -> Result<()> {
        let message = match &mut self.leaf_link {
            Some(link) => link.admit_message(replica, message)?,
            None => Some(message),
        };
        let Some(message) = message else { return Ok(()) };
        match message {
            Message::Log(_) | Message::CatchUpEnd(_) if self.leaf_cursor.is_some() => {
                return Err(Error::Protocol("a leaf has sent its log".to_owned()));
            }
            Message::Hello(_) | Message::Manifest(_) => {
                let (reply, hello) = self.manifest.receive(message)?;
                reply.into_iter().for_each(|reply| channel.queue_control_message(reply));
                hello.map_or(Ok(()), |(hello, manifest)| self.receive_hello(channel, replica, &hello, manifest))?;
            }
            Message::Writes(Writes { batch, cursor }) => {
                if !replica.contains_cursor(cursor)? {
                    return Err(build_divergence_error());
                }
                replica.apply_unpositioned(&batch)?;
                let versions = batch.versions.iter_last_versions().collect();
                self.add_held(&versions);
                channel.confirm_versions(versions);
            }
            Message::RequiredPart(part) => {
                channel.control_messages.extend(channel.log_receiver.parts.receive_part(replica, &part)?);
            }
            Message::Staged(staged) => {
                if let Some(parts) = self.log_sender.as_mut().and_then(LogSender::get_part_sender) {
                    parts.record_reply(staged);
                }
            }
            Message::BacklogEnd => {
                channel.control_messages.push_back(PEER_BACKLOG_CONFIRMATION);
                channel.close_backlog(0);
            }
            Message::Ping { id } => {
                // `head` covers only the log, so the pong must follow the writes that have no position.
                let message = Message::Pong { id, head: replica.get_head()?.position };
                channel.queued_requests.push_back(Queued::new(message));
            }
            message => {
                let received_position = match &message {
                    Message::Log(chunk) => Some(chunk.through.position),
                    Message::CatchUpEnd(end) => Some(end.head.position),
                    _ => None,
                };
                self.add_held(&channel.receive(replica, message)?);
                // The peer's own log is not sent back to it.
                if let Some((log_sender, position)) = self.log_sender.as_mut().zip(received_position) {
                    log_sender.advance(position);
                }
            }
        }
        Ok(())
    }

    fn receive_hello(
        &mut self,
        channel: &mut Channel,
        replica: &mut (impl Replica + ?Sized),
        hello: &Hello,
        manifest: Option<ManifestContext>,
    ) -> Result<()> {
        let (head, cursor) = (replica.get_head()?.position, hello.knowledge.cursor);
        if cursor.position <= head && !replica.contains_cursor(cursor)? {
            return Err(build_divergence_error());
        }
        let welcome = Welcome { head, seen: get_seen(replica, &hello.knowledge.unpositioned)?, ..Welcome::default() };
        channel.control_messages.extend(ManifestContext::abridge_reply(manifest.as_ref(), Message::Welcome(welcome)));
        channel.remote_partial = RemotePartial::new(hello.partial);
        channel.acknowledge(hello.knowledge.unpositioned.iter());
        self.leaf_cursor = hello.leaf.as_ref().map(|_| cursor);
        if replica.get_leaf_request()?.is_some() {
            self.leaf_link.insert(LeafLink::default()).remote_position = cursor.position;
            return Ok(());
        }
        let is_new = precedes_enrollment(replica, self.device, cursor.position)?;
        // A device that has its own log from the cloud is still new to the deletes that precede its enrollment.
        if !is_new && cursor.position > 0 {
            let positions =
                get_device_item(replica, self.device)?.versions.into_iter().filter_map(|live| live.position);
            let enrollment = positions.min().zip(get_device(replica, self.device)?);
            let enrollment =
                enrollment.map(|(position, record)| Enrollment { position, time_ms: record.enrolled_at_ms });
            if enrollment.is_some() || (cursor.position > head && !list_devices(replica)?.is_empty()) {
                replica.check_deleted_values(&hello.knowledge.unpositioned, enrollment)?;
            }
        }
        let log_sender = self.log_sender.insert(LogSender::new(replica, hello, is_new)?);
        log_sender.max_batch_raw_bytes = channel.config.max_batch_raw_bytes;
        if log_sender.needs_pinned_end(hello) {
            let mut pinned = replica.read_catch_up_ends()?;
            if log_sender.pin_end(replica, hello, &mut pinned)? {
                replica.write_catch_up_ends(&pinned)?;
            }
        }
        Ok(())
    }

    /// Records that the peer durably has `versions`.
    fn add_held(&mut self, versions: &VersionVector) {
        self.log_sender.iter_mut().for_each(|log_sender| log_sender.add_held(versions.iter()));
    }
}

//! What only a session between two devices has: each also plays the authority's part, and sends its log.

use super::{Output, PEER_BACKLOG_CONFIRMATION, channel::Channel};
use crate::{
    Cursor, DeviceId, Result,
    knowledge::VersionVector,
    log::Replica,
    membership::precedes_enrollment,
    sync::{
        LogSender, get_seen,
        log_receiver::build_divergence_error,
        manifest::{ManifestContext, PeerManifest},
        queued::Queued,
    },
    wire::{CatchUpEnd, Hello, Message, Welcome, Writes, resumption::RemotePartial},
};

#[derive(Debug)]
pub(super) struct PeerSession {
    device: DeviceId,
    /// Present once the peer has sent its `Hello`.
    log_sender: Option<LogSender>,
    /// The replica's head at the last call.
    checked_head: Cursor,
    pub manifest: PeerManifest,
}

impl PeerSession {
    pub fn new(device: DeviceId) -> Self {
        Self { device, log_sender: None, checked_head: Cursor::default(), manifest: PeerManifest::default() }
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

    /// Writes without a position depend on the log, so the log goes first.
    pub fn poll_message(&mut self, channel: &mut Channel, replica: &mut (impl Replica + ?Sized)) -> Result<Output> {
        let Some(log_sender) = &mut self.log_sender else { return Ok(Output::Blocked) };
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
        let output = channel.poll_upload(replica)?;
        if let Output::Message(Message::Writes(writes)) = &output {
            log_sender.add_held(writes.batch.versions.iter_last_versions());
        }
        Ok(match output {
            Output::Exhausted => {
                channel.queued_requests.pop_front().map_or(output, |queued| Output::Message(queued.message))
            }
            output => output,
        })
    }

    pub fn receive(
        &mut self,
        channel: &mut Channel,
        replica: &mut (impl Replica + ?Sized),
        message: Message,
    ) -> Result<()> {
        match message {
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
        let is_new = precedes_enrollment(replica, self.device, cursor.position)?;
        let log_sender = self.log_sender.insert(LogSender::new(replica, hello, is_new)?);
        log_sender.max_batch_raw_bytes = channel.config.max_batch_raw_bytes;
        if log_sender.needs_pinned_end(hello) {
            let mut pinned = replica.read_catch_up_ends()?;
            if log_sender.pin_end(replica, hello, &mut pinned)? {
                replica.write_catch_up_ends(&pinned)?;
            }
        }
        channel.remote_partial = RemotePartial::new(hello.partial);
        channel.acknowledge(hello.knowledge.unpositioned.iter());
        Ok(())
    }

    /// Records that the peer durably has `versions`.
    fn add_held(&mut self, versions: &VersionVector) {
        self.log_sender.iter_mut().for_each(|log_sender| log_sender.add_held(versions.iter()));
    }
}

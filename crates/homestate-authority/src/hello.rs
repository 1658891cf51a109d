//! Opens a session: rebuilds its `Hello` if that refers to a manifest, and answers it.

use homestate_core::{
    Result,
    membership::precedes_enrollment,
    sync::{
        LogSender, get_seen,
        manifest::{ManifestContext, ManifestReceiver},
    },
    wire::{Hello, ManifestMessage, Message, Welcome},
};

use super::{
    download::{Download, pin_catch_up_end},
    recovery::{Upload, is_upload_finished},
    round::Evaluator,
    session::{Phase, Session},
};

/// Keeps [`Message::Diverged`], which cannot be resumed, at about 1 KiB.
const MAX_DIVERGED_EPOCH_COUNT: usize = 64;

impl Evaluator<'_> {
    /// Takes a `Hello` or a message about its manifest.
    pub(super) fn evaluate_opening(&mut self, session: &mut Session, message: Message) -> Result<()> {
        let (device, uploads) = (session.principal.device, &mut self.household.partial_uploads);
        match (&mut session.manifest_receiver, message) {
            (None, Message::Hello(hello)) => {
                uploads.discard_manifest(&mut self.overlay, device)?;
                self.evaluate_hello(session, hello, None)?;
            }
            (None, Message::Manifest(ManifestMessage::Reference { hash, byte_count, matches })) => {
                let stored = uploads.read_manifest(&mut self.overlay, device)?;
                session.manifest_receiver = Some(Box::new(ManifestReceiver::new(hash, byte_count, matches, stored)?));
            }
            (None, _) => {}
            (Some(receiver), message) => {
                // A household that does not exist must not be written to.
                if let Message::Hello(hello) = &message
                    && let Some(reason) = self.find_rejection(device, hello.restore_id.generation)
                {
                    session.close(reason);
                    return Ok(());
                }
                let output = receiver.receive(message)?;
                if let Some(part) = output.part {
                    self.household.partial_uploads.add_manifest_part(&mut self.overlay, device, part)?;
                }
                // It states nothing about the log, so it needs no quorum.
                session.outbox.extend(output.reply.filter(|reply| session.outbox.back() != Some(reply)));
                if let Some((hello, manifest)) = output.hello {
                    session.manifest_receiver = None;
                    self.evaluate_hello(session, hello, Some(&manifest))?;
                }
            }
        }
        Ok(())
    }

    fn evaluate_hello(
        &mut self,
        session: &mut Session,
        hello: Hello,
        manifest: Option<&ManifestContext>,
    ) -> Result<()> {
        let device = session.principal.device;
        if let Some(reason) = self.find_rejection(device, hello.restore_id.generation) {
            session.close(reason);
            return Ok(());
        }
        self.check_replica_kind(device, &hello)?;
        let has_diverged = !self.overlay.log.contains_cursor(hello.knowledge.cursor)?;
        self.detect_rollback(hello.restore_id, has_diverged)?;
        let generation = self.household.recovery.state.id.generation;
        if has_diverged {
            let (head, mut epochs) = (self.overlay.log.get_head()?.position, self.overlay.log.get_epochs()?);
            epochs.retain_recent(hello.knowledge.cursor.position, MAX_DIVERGED_EPOCH_COUNT);
            session.unconfirmed_replies.push(Message::Diverged { generation, head, epochs });
            return Ok(());
        }
        let Some(mut hello) = self.admit_leaf_reload(session, hello)? else { return Ok(()) };
        // A repeated reupload would change the log, so the end of the catch-up could never be resumed.
        let manifest_hash = manifest.map(|manifest| manifest.hash).filter(|_| hello.reupload.is_some());
        if manifest_hash.map_or(Ok(false), |hash| is_upload_finished(&mut self.overlay, device, hash))? {
            hello.reupload = None;
        }
        let is_new = precedes_enrollment(&mut self.overlay, device, hello.knowledge.cursor.position)?;
        let mut log_sender = LogSender::new(self.overlay.log, &hello, is_new)?;
        if hello.reupload.is_none() && self.overlay.log.is_mostly_superseded(log_sender.get_sent_position())? {
            log_sender.omit_superseded(self.overlay.log)?;
        }
        pin_catch_up_end(&mut self.overlay, &mut log_sender, &hello)?;
        let mut download = Download::new(log_sender, &hello, &self.household.recent_writes);
        let mut queue_reply =
            |reply| session.unconfirmed_replies.extend(ManifestContext::abridge_reply(manifest, reply));
        if let Some(actors) = hello.reupload {
            let fork = hello.knowledge.cursor.position;
            let upload = Upload::open(&mut self.overlay, device, hello.restore_id, fork, actors, manifest_hash)?;
            queue_reply(Message::Staged(upload.get_last_versions().clone()));
            if upload.includes_duplicates {
                hello.knowledge.unpositioned = Default::default();
            }
            session.reupload = Some(Box::new(upload));
        }
        let seen = get_seen(&mut self.overlay, &hello.knowledge.unpositioned)?;
        let head = self.overlay.get_head_position();
        let partial = self.household.partial_uploads.describe_partial(&mut self.overlay, device)?;
        if partial.is_some() {
            download.log_sender.record_slow_upload();
        }
        let mut welcome = Welcome { generation, head, seen: seen.clone(), partial, is_backlog_shared: false };
        if self.household.recovery.state.is_held() && !seen.is_empty() {
            queue_reply(Message::Staged(std::mem::take(&mut welcome.seen)));
        }
        queue_reply(Message::Welcome(welcome));
        if hello.leaf.is_none() && self.household.has_leaf() {
            let position = hello.knowledge.cursor.position.min(self.archive_progress.get_position());
            queue_reply(download.report_archived(self.overlay.log, position)?);
        }
        session.phase = if session.reupload.is_some() { Phase::Reporting } else { Phase::ReceivingBacklog };
        session.download = Some(download);
        (session.awaited_request_count, session.hello_time_ms) = (hello.request_count, self.overlay.now_ms);
        (session.unacknowledged, session.acknowledged) = (hello.knowledge.unpositioned, seen);
        Ok(())
    }
}

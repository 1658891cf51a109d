//! The authority's state for one connection.

use std::collections::VecDeque;

use homestate_core::{
    Cursor, Position, Principal, Result,
    batch::Batch,
    contract,
    knowledge::VersionVector,
    request::Request,
    restore::{ArchiveProgress, RestoreId},
    sync::{get_seen, manifest::ManifestReceiver},
    view::ItemView,
    wire::{CloseReason, FragmentKind, Hello, Message},
};

use super::{
    Authority, SessionId, archive::ArchiveWait, download::Download, markers::CopiedVersions, probe::Probe,
    recovery::Upload,
};

/// As many as a device holds actions.
const MAX_POLICY_REFRESHES: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// Before `Hello`. After `Diverged`, everything up to the next `Hello` is dropped.
    AwaitingHello,
    /// A rewound store uploads what a restore has lost, into [`Session::reupload`].
    Reporting,
    ReceivingBacklog,
    Synchronized,
    Closed,
}

impl Phase {
    pub fn is_uploading_backlog(self) -> bool {
        matches!(self, Self::Reporting | Self::ReceivingBacklog)
    }
}

#[derive(Debug)]
pub(super) struct Session {
    pub id: SessionId,
    pub principal: Principal,
    pub phase: Phase,
    pub inbox: VecDeque<Message>,
    /// Replies that wait for the round in flight to commit.
    pub unconfirmed_replies: Vec<Message>,
    pub outbox: VecDeque<Message>,
    /// Present from a reference to a manifest until its `Hello` is rebuilt.
    pub manifest_receiver: Option<Box<ManifestReceiver>>,
    /// The `Hello` of a diverged leaf, until the last part of its report.
    pub deferred_hello: Option<Box<Hello>>,
    /// That report is staged.
    pub has_leaf_report: bool,
    pub download: Option<Download>,
    /// The cursor and the last restore of the last `Hello`, unless its store is rewound.
    pub opening: Option<(Cursor, RestoreId)>,
    /// The requests to answer before the download starts.
    pub awaited_request_count: u32,
    /// When `Hello` was evaluated.
    pub hello_time_ms: i64,
    pub is_downloading: bool,
    /// Present in [`Phase::Reporting`].
    pub reupload: Option<Box<Upload>>,
    /// Writes that the device holds and has not been told that the log has.
    pub unacknowledged: VersionVector,
    /// What the device has been told about the actors in `unacknowledged`.
    pub acknowledged: VersionVector,
    pub archive_wait: ArchiveWait,
    pub probe: Probe,
    pub postponed_requests: VecDeque<super::returning_holder::PostponedRequest>,
    /// The last message was a preview, so the next whole message is the one that it belongs to.
    pub is_previewed: bool,
    /// All but the last fragment of a large submission, which its device may still withdraw.
    pub submission_prefix: Vec<u8>,
    /// For the upload at the front of `inbox`.
    pub copied_versions: CopiedVersions,
    /// The content hashes of the actions that the device repeats after it has received a newer policy.
    pub policy_refreshes: std::collections::BTreeSet<contract::ContentHash>,
}

/// No caller waits for a round of these: the write is saved on its device, and no action depends on it as on a system write.
fn is_user_upload(message: &Message) -> bool {
    matches!(message, Message::Writes(writes) if !writes.batch.keys.has_system_key())
}

impl Authority {
    /// Reports whether the next round may wait some milliseconds, because it has only user writes, pings and reconnects.
    pub fn is_input_deferrable(&self) -> bool {
        let mut sessions = self.sessions.values().filter(|session| !session.inbox.is_empty()).peekable();
        sessions.peek().is_some()
            && sessions.all(|session| {
                let is_deferrable = |message| is_user_upload(message) || matches!(message, &Message::Ping { .. });
                session.principal.has_store()
                    && (session.phase != Phase::Synchronized || session.inbox.iter().all(is_deferrable))
            })
    }

    /// Reports whether a message other than user writes waits for the next round.
    pub fn has_urgent_input(&self) -> bool {
        !self.sessions.values().flat_map(|session| &session.inbox).all(is_user_upload)
    }
}

impl Session {
    pub fn new(id: SessionId, principal: Principal) -> Self {
        Self {
            id,
            principal,
            phase: Phase::AwaitingHello,
            inbox: VecDeque::new(),
            unconfirmed_replies: Vec::new(),
            outbox: VecDeque::new(),
            manifest_receiver: None,
            deferred_hello: None,
            has_leaf_report: false,
            download: None,
            opening: None,
            awaited_request_count: 0,
            hello_time_ms: 0,
            is_downloading: false,
            reupload: None,
            unacknowledged: VersionVector::default(),
            acknowledged: VersionVector::default(),
            archive_wait: ArchiveWait::default(),
            probe: Probe::default(),
            postponed_requests: VecDeque::new(),
            is_previewed: false,
            submission_prefix: Vec::new(),
            copied_versions: CopiedVersions::default(),
            policy_refreshes: Default::default(),
        }
    }

    /// A queue seldom holds a second message, and room for the default four would be a slow, large allocation.
    pub fn push_message(&mut self, message: Message) {
        self.inbox.reserve_exact(usize::from(self.inbox.is_empty()));
        self.inbox.push_back(message);
    }

    /// Allocates as [`Self::push_message`] does.
    pub fn push_reply(&mut self, reply: Message) {
        self.unconfirmed_replies.reserve_exact(usize::from(self.unconfirmed_replies.is_empty()));
        self.unconfirmed_replies.push(reply);
    }

    /// Counts a request that `Hello` announced. Its age ends at `Hello`, so the backlog's upload is added to that.
    pub fn record_request(&mut self, request: &mut Request, now_ms: i64) {
        let Some(remaining_count) = self.awaited_request_count.checked_sub(1) else { return };
        self.awaited_request_count = remaining_count;
        if let Request::Contract(contract::Request::Submit { attempt, .. }) = request {
            attempt.age_ms = attempt.age_ms.saturating_add(now_ms.saturating_sub(self.hello_time_ms).max(0));
        }
    }

    /// Returns whether an action with an outdated executor is answered once with [`contract::Response::Done`].
    /// The device repeats it when it has the log, and so the newer policy, through that position.
    pub fn begin_policy_refresh(&mut self, content_hash: contract::ContentHash) -> bool {
        !self.policy_refreshes.remove(&content_hash)
            && self.policy_refreshes.len() < MAX_POLICY_REFRESHES
            && self.policy_refreshes.insert(content_hash)
    }

    pub fn close(&mut self, reason: CloseReason) {
        (self.phase, self.download, self.deferred_hello) = (Phase::Closed, None, None);
        self.inbox.clear();
        self.push_last_reply(Message::Close(reason));
    }

    pub fn push_last_reply(&mut self, reply: Message) {
        // An owner that removes its own device gets the reply first. A leaf's replies are deferred at the round's end.
        match self.archive_wait.get_last_deferred_position().filter(|_| !self.archive_wait.is_leaf) {
            Some(position) => self.archive_wait.defer_reply(position, reply),
            None => self.unconfirmed_replies.push(reply),
        }
    }

    /// Reports whether the inbox needs no quorum. A device with no backlog sends `BacklogEnd` right
    /// behind `Hello`, so its `Welcome` waits for the round that confirms both.
    pub fn has_at_most_hello(&self) -> bool {
        self.inbox.iter().all(|message| match message {
            Message::Hello(hello) => !hello.knowledge.unpositioned.is_empty(),
            Message::Fragment(fragment) => fragment.kind == FragmentKind::Preview,
            other => matches!(other, Message::FragmentsReceived { .. } | Message::Manifest(_)),
        })
    }

    pub fn has_at_most_welcome(&self) -> bool {
        self.unconfirmed_replies.iter().all(|message| matches!(message, Message::Welcome(_) | Message::Archived(_)))
    }

    /// Keeps a waiting device from timing out. A rewound one would start its reupload again.
    pub fn queue_keepalive(&mut self) {
        let is_reporting_leaf = self.deferred_hello.is_some() || (self.has_leaf_report && self.phase != Phase::Closed);
        if (self.download.is_some() || is_reporting_leaf) && self.outbox.is_empty() {
            self.unconfirmed_replies.push(Message::build_keepalive());
        }
    }

    /// Records that the device holds the writes of `batch`.
    pub fn record_upload(&mut self, batch: &Batch) {
        self.unacknowledged.extend(batch.versions.iter_last_versions());
        if let Some(download) = &mut self.download {
            download.log_sender.add_held(batch.versions.iter_last_versions());
        }
    }

    /// Tells the device about its writes that the round adds, whichever device uploaded them. A household that
    /// `is_held` after a restore does not confirm them.
    pub fn acknowledge_writes(&mut self, view: &mut dyn ItemView, is_held: bool) -> Result<()> {
        self.reupload.iter_mut().try_for_each(|upload| upload.request_skipped_writes(view))?;
        let needs_duplicates = self.reupload.as_ref().is_some_and(|upload| upload.includes_duplicates);
        if self.unacknowledged.is_empty() || self.phase == Phase::Closed || needs_duplicates {
            return Ok(());
        }
        let seen = get_seen(view, &self.unacknowledged)?;
        let changes: VersionVector = seen.iter().filter(|version| !self.acknowledged.contains(*version)).collect();
        if !changes.is_empty() {
            self.unconfirmed_replies.push(if is_held { Message::Staged(changes) } else { Message::Seen(changes) });
        }
        self.unacknowledged.retain(|version| !seen.contains(version));
        self.acknowledged = seen;
        self.acknowledged.retain(|version| self.unacknowledged.get_sequence(version.actor) > 0);
        Ok(())
    }

    /// Releases the replies of the round that has committed, and has ended at `head`.
    pub fn confirm_replies(&mut self, head: Position, progress: ArchiveProgress) {
        self.defer_leaf_replies(head, progress);
        let replies = std::mem::take(&mut self.unconfirmed_replies);
        if self.outbox.is_empty() {
            self.outbox = replies.into()
        } else {
            self.outbox.extend(replies)
        }
        // Most sessions are idle, and then hold no queue.
        if self.inbox.is_empty() {
            self.inbox.shrink_to_fit();
        }
        self.is_downloading = self.awaited_request_count == 0 && self.reupload.is_none() && self.download.is_some();
    }
}

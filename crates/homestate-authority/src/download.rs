//! Sends one session the log, and the ledgers that would otherwise wait behind it.

use homestate_core::{
    Error, Position, Result,
    escrow::BUDGET_PREFIX,
    item::LiveVersion,
    log::HouseholdLog,
    restore::ArchiveProgress,
    sync::{
        LogSender,
        fragments::{FragmentSender, MIN_FRAGMENTED_BYTES, has_low_bandwidth},
    },
    system::{self, SystemKey},
    view::ItemView,
    wire::{CloseReason, Hello, Message, OutOfBandLedger, packing::is_link_slow, resumption::RemotePartial},
};

use super::{
    overlay::Overlay,
    session::{Phase, Session},
};

const CATCH_UP_ENDS_KEY: &str = SystemKey::CatchUpEnds.get_key();
/// Longer than a device needs to connect at 32 kbit/s.
const RECENT_DURATION_MS: i64 = 5_000;

/// Previews are at least 250 ms apart, so one of at most this size shows an uplink of about 256 kbit/s or less.
const MAX_SLOW_PREVIEW_BYTES: usize = 8 << 10;
/// The decisions behind a shorter upload would often wait for the download's first window.
const MIN_LONG_UPLOAD_BYTES: usize = 16 << 10;

/// Separates the writes that arrived while a slow device was connecting from those that it missed while offline.
#[derive(Debug)]
pub(super) struct RecentWrites {
    /// The head before every round of the last [`RECENT_DURATION_MS`].
    start_position: Position,
    /// The next value of `start_position`, and when it was the head.
    next_start: (Position, i64),
}

impl RecentWrites {
    pub fn new(head: Position, now_ms: i64) -> Self {
        Self { start_position: head, next_start: (head, now_ms) }
    }

    pub fn begin_round(&mut self, head: Position, now_ms: i64) {
        if now_ms.abs_diff(self.next_start.1) >= RECENT_DURATION_MS as u64 {
            *self = Self { start_position: self.next_start.0, next_start: (head, now_ms) };
        }
    }
}

#[derive(Debug)]
pub(super) struct Download {
    pub log_sender: LogSender,
    round_trip_ms: u64,
    /// Present on a link that may have a low bandwidth. The recent writes after it count as a push.
    push_position: Option<Position>,
    remote_partial: RemotePartial,
    /// Present in a paced session, and on a slow link once the session has caught up. Any other catch-up has no window,
    /// which would cost it round trips.
    fragment_sender: Option<Box<FragmentSender>>,
    /// The session evaluates no more input, and closes at the end of the download.
    is_final: bool,
    /// The reason, until it is sent.
    close_reason: Option<Box<CloseReason>>,
    archive_role: ArchiveRole,
    /// The download has a message to send once the archive reaches this position.
    pub awaited_position: Option<Position>,
}

#[derive(Debug)]
enum ArchiveRole {
    /// In a household with a leaf, the store is told how much of its log is archived, so that it can serve the leaf.
    Full {
        reported_position: Position,
        /// The head at the device's last ping. A `sync` ends with one, and then waits until that much is archived.
        pinged_position: Position,
    },
    /// The next message waits until the archive has the position on which it depends.
    Leaf { deferred: Option<Box<(Position, Message)>> },
}

impl Download {
    pub fn new(log_sender: LogSender, hello: &Hello, recent: &RecentWrites) -> Self {
        let remote_partial = RemotePartial::new(hello.partial);
        Self {
            log_sender,
            round_trip_ms: hello.round_trip_ms.into(),
            push_position: has_low_bandwidth(hello).then_some(recent.start_position),
            remote_partial,
            fragment_sender: hello.is_paced.then(|| Box::new(FragmentSender::new(hello.round_trip_ms.into(), true))),
            is_final: false,
            close_reason: None,
            archive_role: match hello.leaf {
                Some(_) => ArchiveRole::Leaf { deferred: None },
                None => ArchiveRole::Full { reported_position: 0, pinged_position: 0 },
            },
            awaited_position: None,
        }
    }

    pub fn is_final(&self) -> bool {
        self.is_final
    }

    /// Returns the message that tells a full replica that `position` is archived.
    pub fn report_archived(&mut self, log: &mut dyn HouseholdLog, position: Position) -> Result<Message> {
        if let ArchiveRole::Full { reported_position, .. } = &mut self.archive_role {
            *reported_position = position;
        }
        Ok(Message::Archived(log.get_epochs()?.get_cursor(position)))
    }

    pub fn record_ping(&mut self, head: Position) {
        if let ArchiveRole::Full { pinged_position, .. } = &mut self.archive_role {
            *pinged_position = head;
        }
    }

    /// Reports whether the device waits for the message behind [`Self::awaited_position`].
    pub fn is_archive_wait_urgent(&self, progress: ArchiveProgress) -> bool {
        self.awaited_position.is_some()
            && match self.archive_role {
                ArchiveRole::Full { pinged_position, .. } => pinged_position > progress.get_position(),
                ArchiveRole::Leaf { .. } => true,
            }
    }

    pub fn poll_message(
        &mut self,
        log: &mut dyn HouseholdLog,
        now_ms: i64,
        progress: ArchiveProgress,
        has_leaf: bool,
    ) -> Result<Option<Message>> {
        let is_slow = is_link_slow(self.round_trip_ms) || self.fragment_sender.is_some();
        if is_slow
            && self.fragment_sender.is_none()
            && self.log_sender.is_caught_up(self.push_position.unwrap_or(Position::MAX))
        {
            self.fragment_sender = Some(Box::new(FragmentSender::new(self.round_trip_ms, false)));
        }
        let mut poll_log = || {
            let deferred = match &mut self.archive_role {
                ArchiveRole::Leaf { deferred } => deferred.take(),
                ArchiveRole::Full { .. } => None,
            };
            let (position, message) = match deferred {
                Some(deferred) => *deferred,
                None => match self.log_sender.poll_message(log, self.remote_partial.get_resumable())? {
                    Some(message) => {
                        (get_basis_position(&message), self.remote_partial.prepare_message(message, is_slow)?)
                    }
                    None => return Ok(self.remote_partial.poll_discard()),
                },
            };
            match &mut self.archive_role {
                ArchiveRole::Leaf { deferred } if position > progress.get_position() => {
                    (*deferred, self.awaited_position) = (Some(Box::new((position, message))), Some(position));
                    Ok(None)
                }
                _ => Ok(Some(message)),
            }
        };
        let message = match &mut self.fragment_sender {
            Some(fragment_sender) => fragment_sender.poll_message(now_ms, poll_log)?,
            None => poll_log()?,
        };
        let is_complete = message.is_none() && self.fragment_sender.as_ref().is_none_or(|sender| sender.is_idle());
        let is_complete = is_complete && !matches!(self.archive_role, ArchiveRole::Leaf { deferred: Some(_) });
        if let ArchiveRole::Full { reported_position, .. } = self.archive_role
            && is_complete
            && has_leaf
        {
            let sent_position = self.log_sender.get_sent_position();
            let position = sent_position.min(progress.get_position());
            self.awaited_position = (position < sent_position).then_some(sent_position);
            if position > reported_position {
                return self.report_archived(log, position).map(Some);
            }
        }
        Ok(message.or(self.close_reason.take_if(|_| is_complete).map(|reason| Message::Close(*reason))))
    }

    pub fn acknowledge_fragments(&mut self, fragment_count: u32, now_ms: i64) {
        self.fragment_sender.iter_mut().for_each(|sender| sender.acknowledge(fragment_count, now_ms));
    }

    /// Reports whether the round's writes will wait for the window.
    fn is_round_delayed(&self, committed_head: Position, upload_bytes: usize) -> bool {
        let has_backlog = self.log_sender.get_sent_position() < committed_head || upload_bytes >= MIN_FRAGMENTED_BYTES;
        self.fragment_sender.as_ref().is_some_and(|sender| has_backlog || !sender.is_idle())
    }
}

/// Returns the end of the log on which a part of a download depends.
fn get_basis_position(message: &Message) -> Position {
    match message {
        Message::Log(chunk) => chunk.required_head.unwrap_or(chunk.through).position,
        Message::CatchUpEnd(end) => end.head.position,
        _ => 0,
    }
}

/// Lets a device resume the end of its catch-up on any leader. Other sessions cost no lookup.
pub(super) fn pin_catch_up_end(overlay: &mut Overlay<'_>, log_sender: &mut LogSender, hello: &Hello) -> Result<()> {
    if log_sender.needs_pinned_end(hello) {
        let mut pinned = system::read_first_value(overlay, CATCH_UP_ENDS_KEY)?.unwrap_or_default();
        if log_sender.pin_end(overlay.log, hello, &mut pinned)? {
            overlay.replace_authority_only_item(CATCH_UP_ENDS_KEY, Some(system::encode_value(&pinned)?))?;
        }
    }
    Ok(())
}

impl Session {
    /// Puts a download that waits for requests behind a slow upload under the window, because the device's next request
    /// would wait behind all of it. Behind a long upload it starts at once, since the downlink would be idle.
    pub fn record_preview(&mut self, offset: usize, byte_count: usize) {
        self.download.iter_mut().for_each(|download| download.log_sender.record_slow_upload());
        if self.awaited_request_count > 0
            && byte_count <= MAX_SLOW_PREVIEW_BYTES
            && let Some(download) = self.download.as_mut().filter(|download| download.push_position.is_some())
        {
            let create_sender = || Box::new(FragmentSender::new(download.round_trip_ms, false));
            download.fragment_sender.get_or_insert_with(create_sender);
            if offset >= MIN_LONG_UPLOAD_BYTES {
                self.awaited_request_count = 0;
            }
        }
    }

    /// Drops the rest of the device's backlog and its requests. It still gets the log, and then `error`.
    pub fn refuse_upload(&mut self, error: Error) {
        (self.phase, self.awaited_request_count) = (Phase::ReceivingBacklog, 0);
        let download = self.download.as_mut().expect("an upload follows Hello");
        (download.is_final, download.close_reason) = (true, Some(Box::new(CloseReason::Failed(error))));
    }
}

/// Sends the ledgers that the round has changed to each session that will receive the round late. A
/// held spend waits for a recall, so one slow link would otherwise delay another device's decision.
pub(super) fn queue_out_of_band_ledgers(
    overlay: &mut Overlay<'_>,
    sessions: &mut [&mut Session],
    upload_bytes: usize,
) -> Result<()> {
    let committed_head = overlay.log.get_head()?.position;
    let is_delayed = |session: &Session| {
        session.download.as_ref().is_some_and(|download| download.is_round_delayed(committed_head, upload_bytes))
    };
    if !sessions.iter().any(|session| is_delayed(session)) || !overlay.has_system_writes() {
        return Ok(());
    }
    let mut ledgers = Vec::new();
    for item in overlay.list_items(BUDGET_PREFIX, None, usize::MAX)? {
        if let [LiveVersion { position: Some(position), value: Some(value), .. }] = &item.versions[..]
            && *position > committed_head
        {
            ledgers.push(OutOfBandLedger { position: *position, value: value.clone(), key: item.key });
        }
    }
    for session in sessions.iter_mut().filter(|session| !ledgers.is_empty() && is_delayed(session)) {
        session.unconfirmed_replies.push(Message::OutOfBandLedgers(ledgers.clone()));
    }
    Ok(())
}

//! What waits for the archive: the sessions of stores that are not active, and the replies that must outlive a restore.

use homestate_core::{
    DeviceId, Position, Result,
    escrow::BUDGET_PREFIX,
    restore::{
        ACTIVATIONS_KEY, Activation, Activations, ArchiveProgress, Generation, Observation, REPLACED_STORES_KEY,
        ReplacedStores, StoreId, read_activations,
    },
    system,
    token::SelectorSet,
    wire::{CloseReason, Hello, KEEPALIVE_INTERVAL_MS, Message},
};

use super::{
    Authority,
    overlay::Overlay,
    round::Evaluator,
    session::{Phase, Session},
};

/// One session's standing with the archive.
#[derive(Debug, Default)]
pub(super) struct ArchiveWait {
    /// A leaf is never active. It gets every reply and every part of the log only once that is archived.
    pub is_leaf: bool,
    /// From `Hello`, as soon as that is queued. `None` for a leaf.
    identity: Option<(StoreId, Generation)>,
    /// `None` until a round with an archive has looked the store up.
    activation: Option<Activation>,
    /// In position order. Each is released once its position is archived.
    deferred_replies: Vec<(Position, Message)>,
    keepalive_at_ms: i64,
    /// The activations were updated after the session's backlog had ended.
    has_recorded_handshake: bool,
}

impl ArchiveWait {
    pub fn record_hello(&mut self, device: DeviceId, hello: &Hello) {
        self.is_leaf |= hello.leaf.is_some();
        if !self.is_leaf {
            self.identity.get_or_insert((StoreId { device, holder: hello.holder }, hello.restore_id.generation));
        }
    }

    pub fn defer_reply(&mut self, position: Position, reply: Message) {
        self.deferred_replies.push((position, reply));
    }

    pub fn get_last_deferred_position(&self) -> Option<Position> {
        self.deferred_replies.last().map(|(position, _)| *position)
    }
}

impl Session {
    /// Reports whether the session's store is not active. It then gets no evaluation, no reply and no log.
    pub fn is_withheld(&self, progress: ArchiveProgress) -> bool {
        progress != ArchiveProgress::Disabled
            && self.get_store().is_some()
            && self.archive_wait.activation != Some(Activation::Archived)
    }

    /// Defers a leaf's replies of the round that ended at `head` until that is archived. A full replica gets them at once.
    pub fn defer_leaf_replies(&mut self, head: Position, progress: ArchiveProgress) {
        if !self.archive_wait.is_leaf {
            if self.unconfirmed_replies.iter().any(|reply| matches!(reply, Message::Pong { .. })) {
                self.download.iter_mut().for_each(|download| download.record_ping(head));
            }
            return;
        }
        // A probe states nothing about the log, and measures the link.
        let states_log = |reply: &Message| !matches!(reply, Message::Ping { .. }) && !reply.is_keepalive();
        if let Some(download) = self.download.as_mut().filter(|_| self.unconfirmed_replies.iter().any(states_log)) {
            download.log_sender.require_position(head);
        }
        let deferred = &mut self.archive_wait.deferred_replies;
        if head > progress.get_position() || !deferred.is_empty() {
            deferred
                .extend(self.unconfirmed_replies.extract_if(.., |reply| states_log(reply)).map(|reply| (head, reply)));
        }
    }

    /// Reports whether a round would change the activation of the session's store.
    pub fn is_activation_due(&self, progress: ArchiveProgress) -> bool {
        self.is_withheld(progress)
            && self.get_activation_position().is_none_or(|position| position <= progress.get_position())
    }

    fn get_store(&self) -> Option<StoreId> {
        self.archive_wait.identity.filter(|_| self.phase != Phase::Closed).map(|(store, _)| store)
    }

    fn get_activation_position(&self) -> Option<Position> {
        match self.archive_wait.activation {
            Some(Activation::Logged(position)) if self.phase != Phase::Closed => Some(position),
            _ => None,
        }
    }

    fn get_awaited_position(&self, progress: ArchiveProgress) -> Option<Position> {
        let reply_position = self.archive_wait.deferred_replies.first().map(|(position, _)| *position);
        let positions = self.get_activation_position().filter(|_| self.is_withheld(progress)).into_iter();
        positions.chain(reply_position).chain(self.get_download_wait().filter(|_| self.archive_wait.is_leaf)).min()
    }

    fn get_download_wait(&self) -> Option<Position> {
        self.download.as_ref()?.awaited_position
    }

    /// Returns when a device that waits for the archive is next told so.
    pub fn get_keepalive_deadline_ms(&self, progress: ArchiveProgress) -> Option<i64> {
        let is_waiting = self.principal.has_store()
            && self.get_awaited_position(progress).is_some_and(|position| position > progress.get_position());
        is_waiting.then_some(self.archive_wait.keepalive_at_ms)
    }

    /// Reports whether [`Self::release_archive_output`] has anything to do.
    pub fn has_archive_output(&self, progress: ArchiveProgress, now_ms: i64) -> bool {
        self.archive_wait.deferred_replies.first().is_some_and(|(position, _)| *position <= progress.get_position())
            || self.get_download_wait().is_some_and(|position| position <= progress.get_position())
            || self.get_keepalive_deadline_ms(progress).is_some_and(|deadline_ms| deadline_ms <= now_ms)
    }

    /// No round may be in flight, so that a quorum has confirmed every deferred reply.
    pub fn release_archive_output(&mut self, progress: ArchiveProgress, now_ms: i64) {
        let deferred = &mut self.archive_wait.deferred_replies;
        let archived = deferred.extract_if(.., |(position, _)| *position <= progress.get_position());
        self.outbox.extend(archived.map(|(_, reply)| reply));
        if let Some(download) = &mut self.download {
            download.awaited_position.take_if(|position| *position <= progress.get_position());
        }
        if self.get_keepalive_deadline_ms(progress).is_some_and(|deadline_ms| deadline_ms <= now_ms) {
            self.archive_wait.keepalive_at_ms = now_ms.saturating_add_unsigned(KEEPALIVE_INTERVAL_MS);
            if self.outbox.front() != Some(&Message::AwaitingArchive) {
                self.outbox.push_front(Message::AwaitingArchive);
            }
        }
    }

    pub fn pop_reply(&mut self, progress: ArchiveProgress) -> Option<Message> {
        let is_withheld = self.is_withheld(progress);
        let reply = self.outbox.pop_front_if(|reply| !is_withheld || matches!(reply, Message::AwaitingArchive));
        if self.outbox.is_empty() {
            self.outbox.shrink_to_fit();
        }
        reply
    }
}

impl Authority {
    /// The driver calls this before each round, and when the archive reaches [`Self::get_awaited_archive_position`].
    /// Afterwards [`Self::has_work`] may hold.
    pub fn set_archive_progress(&mut self, progress: ArchiveProgress) {
        self.archive_progress = progress;
    }

    /// Reports whether the session's store is not known to be active, so that no round takes its input.
    pub fn is_withheld(&self, id: super::SessionId, progress: ArchiveProgress) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.is_withheld(progress))
    }

    /// Returns the lowest position for whose archiving a session, a reply or a grant waits.
    pub fn get_awaited_archive_position(&self) -> Option<Position> {
        let sessions = self.sessions.values().filter_map(|session| session.get_awaited_position(self.archive_progress));
        let downloads = self.sessions.values().filter_map(|session| session.get_download_wait());
        sessions.chain(downloads).chain(self.get_pending_grant_position()).min()
    }

    /// Returns `false` if only full replicas wait, to learn how much of their log they may pass to a leaf. That happens
    /// after every write of a household with a leaf, and is not worth a flush of its own.
    pub fn is_archive_wait_urgent(&self) -> bool {
        let is_urgent = |session: &Session| {
            session.get_awaited_position(self.archive_progress).is_some()
                || session
                    .download
                    .as_ref()
                    .is_some_and(|download| download.is_archive_wait_urgent(self.archive_progress))
        };
        self.get_pending_grant_position().is_some() || self.sessions.values().map(Box::as_ref).any(is_urgent)
    }

    fn get_pending_grant_position(&self) -> Option<Position> {
        self.household.as_ref()?.pending_grant_position
    }

    pub(super) fn has_archived_grant(&self) -> bool {
        self.get_pending_grant_position().is_some_and(|position| position <= self.archive_progress.get_position())
    }

    /// Replaces [`homestate_core::restore::DEFAULT_STORE_IDLE_TIMEOUT_MS`].
    pub fn set_store_idle_timeout_ms(&mut self, timeout_ms: u64) {
        self.store_idle_timeout_ms = timeout_ms;
    }
}

/// Reports whether the round may have changed a pending grant.
pub(super) fn has_ledger_writes(overlay: &Overlay<'_>) -> bool {
    let mut is_found = false;
    if overlay.has_system_writes() {
        overlay
            .visit_headers(&SelectorSet { prefixes: vec![BUDGET_PREFIX], ..Default::default() }, |_| is_found = true);
    }
    is_found
}

/// Deactivates the predecessors of each store that becomes active, and closes their sessions. Returns whether any exists.
fn replace_stores(
    overlay: &mut Overlay<'_>,
    activations: &mut Activations,
    sessions: &mut [&mut Session],
    archived_position: Position,
) -> Result<bool> {
    let is_due = |store: &StoreId| matches!(activations.get_activation(*store), Some(Activation::Logged(position)) if position <= archived_position);
    let stores = Vec::from_iter(sessions.iter().filter_map(|session| session.get_store()).filter(is_due));
    if stores.is_empty() {
        return Ok(false);
    }
    let mut replaced: ReplacedStores = system::read_first_value(overlay, REPLACED_STORES_KEY)?.unwrap_or_default();
    let predecessors =
        Vec::from_iter(stores.into_iter().flat_map(|store| activations.remove_predecessors(store, &mut replaced)));
    if predecessors.is_empty() {
        return Ok(false);
    }
    for session in
        sessions.iter_mut().filter(|session| session.get_store().is_some_and(|store| predecessors.contains(&store)))
    {
        session.close(CloseReason::Unavailable);
    }
    overlay.replace_authority_only_item(REPLACED_STORES_KEY, Some(system::encode_value(&replaced)?)).map(|()| true)
}

impl Evaluator<'_> {
    /// Logs the activations of the sessions' stores and the deactivations that are due. Without an archive it does
    /// nothing.
    pub fn update_activations(&mut self, sessions: &mut [&mut Session], idle_timeout_ms: u64) -> Result<()> {
        let ArchiveProgress::Through(archived_position) = self.archive_progress else { return Ok(()) };
        let archive_progress = self.archive_progress;
        for session in sessions.iter_mut().filter(|session| session.is_withheld(archive_progress)) {
            let (store, generation) = session.archive_wait.identity.expect("a withheld session has sent Hello");
            match self.find_rejection(store.device, generation) {
                Some(CloseReason::DeviceRemoved) => self.close_removed_session(session)?,
                rejection => rejection.into_iter().for_each(|reason| session.close(reason)),
            }
        }
        let household = &mut *self.household;
        let activations = match &mut household.activations {
            Some(activations) => activations,
            unloaded => unloaded.insert(read_activations(&mut self.overlay)?),
        };
        let has_replaced = !household.recovery.state.is_held()
            && replace_stores(&mut self.overlay, activations, sessions, archived_position)?;
        let connected_stores: Vec<StoreId> = sessions.iter().filter_map(|session| session.get_store()).collect();
        let (position, now_ms) = (self.overlay.get_head_position() + 1, self.overlay.now_ms);
        let mut has_activity = self.overlay.get_write_count() > 0;
        for session in sessions.iter_mut().filter(|session| session.is_connected() && session.get_store().is_some()) {
            has_activity |= !std::mem::replace(&mut session.archive_wait.has_recorded_handshake, true);
        }
        let observation = Observation {
            connected_stores: &connected_stores,
            position,
            archived_position,
            now_ms,
            idle_timeout_ms,
            has_activity,
        };
        let is_abandoned = |store: StoreId| {
            household.recovery.state.is_overridden(store)
                || household.marker_rules.removed_devices.contains(&store.device)
        };
        if activations.update(&observation, is_abandoned) || has_replaced {
            self.overlay.replace_authority_only_item(ACTIVATIONS_KEY, Some(system::encode_value(activations)?))?;
            assert_eq!(self.overlay.get_head_position(), position, "the activations take one position");
        }
        for session in sessions {
            session.archive_wait.activation = session.get_store().and_then(|store| activations.get_activation(store));
        }
        Ok(())
    }
}

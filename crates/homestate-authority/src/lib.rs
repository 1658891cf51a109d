//! The authority of one household: its sequencer and the entry to its commit gate, without I/O.
//!
//! It runs on the leader of the household's shard, in rounds, one at a time:
//!
//! 1. [`Authority::receive`] queues the sessions' messages.
//! 2. [`Authority::prepare_round`] evaluates them serially and returns a [`Round`].
//! 3. The driver commits the round through a quorum, in the term in which it created the
//!    authority, and makes an append visible in the log.
//! 4. [`Authority::finish_round`] releases the replies.
//! 5. The driver calls [`Authority::poll_message`] for each session whose socket has room.
//!
//! So every reply but a lone `Welcome` is confirmed by a quorum. If any step fails, the driver drops the authority and
//! ends its sessions. The log must not change during a call.

mod approver_rights;
mod archive;
mod changes;
mod contested;
mod continuation;
pub mod dispatcher;
mod download;
mod downtime;
mod erasure;
mod held;
mod hello;
mod household;
mod ingest;
mod item_cache;
mod key_index;
mod leaves;
mod maintenance;
mod marker_origins;
mod markers;
mod members;
mod overlay;
mod partial_uploads;
mod probe;
mod quota_enforcer;
mod record_index;
mod recovery;
mod request_ids;
mod returning_holder;
mod reverted_reports;
mod round;
mod scopes;
mod session;
mod shared_backlogs;
mod shared_scan;
mod summary_scheduler;

use std::collections::BTreeMap;

use bytes::Bytes;
use homestate_core::{
    Cursor, DeviceId, EpochId, Error, Position, Principal, Result, Role, Version, contract, escrow,
    log::HouseholdLog,
    record::Append,
    restore::{ArchiveProgress, DEFAULT_STORE_IDLE_TIMEOUT_MS},
    view::ItemView,
    wire::Message,
};
use rustc_hash::FxHashMap;

use self::{
    erasure::ErasurePacing,
    household::Household,
    item_cache::ItemCache,
    overlay::Overlay,
    quota_enforcer::QuotaEnforcer,
    recovery::HouseholdMode,
    round::Evaluator,
    session::{Phase, Session},
};
pub use self::{
    overlay::DEFAULT_MAX_ROUND_BYTES, quota_enforcer::SYSTEM_ALLOWANCE_BYTES, recovery::begin_generation,
    summary_scheduler::DEFAULT_SUMMARY_AGE_MS,
};

/// Chosen by the driver, and unique within an authority.
pub type SessionId = u64;

#[derive(Clone, Debug, PartialEq)]
pub enum Round {
    /// Propose this entry.
    Append(Append),
    /// Nothing changed: confirm the leadership with a quorum read.
    Barrier,
}

#[derive(Debug)]
pub struct Authority {
    epoch: EpochId,
    /// Boxed because each `BTreeMap` node allocates 11 value slots.
    sessions: BTreeMap<SessionId, Box<Session>>,
    /// Loaded by the first round.
    household: Option<Household>,
    item_cache: ItemCache,
    /// See [`Self::take_uploaded_system_values`].
    uploaded_system_values: FxHashMap<Version, Bytes>,
    is_evaluation_requested: bool,
    /// The head that the log has once the round in flight has committed.
    expected_head: Option<Cursor>,
    /// Between rounds: the end of the log for which `household` is valid.
    last_head: Cursor,
    /// The time of the last round. It affects only pacing.
    now_ms: i64,
    is_clock_unconfirmed: bool,
    archive_progress: ArchiveProgress,
    store_idle_timeout_ms: u64,
    reconnect_timeout_ms: u64,
    summary_age_ms: i64,
    max_round_bytes: u64,
    key_seed: Option<[u8; 32]>,
    /// Quota usage at the start of the round.
    quota_enforcer: QuotaEnforcer,
    erasure_pacing: ErasurePacing,
}

impl Authority {
    /// `epoch` is random and not 0. It may be reused for the household while the process leads the
    /// shard in the same term and no round has failed, which keeps the epoch history short.
    pub fn new(epoch: EpochId) -> Self {
        Self {
            epoch,
            sessions: BTreeMap::new(),
            household: None,
            item_cache: ItemCache::default(),
            uploaded_system_values: FxHashMap::default(),
            is_evaluation_requested: false,
            expected_head: None,
            last_head: Cursor::default(),
            now_ms: 0,
            is_clock_unconfirmed: false,
            archive_progress: ArchiveProgress::Disabled,
            store_idle_timeout_ms: DEFAULT_STORE_IDLE_TIMEOUT_MS,
            reconnect_timeout_ms: 0,
            summary_age_ms: DEFAULT_SUMMARY_AGE_MS,
            key_seed: None,
            max_round_bytes: DEFAULT_MAX_ROUND_BYTES,
            quota_enforcer: QuotaEnforcer::default(),
            erasure_pacing: ErasurePacing::default(),
        }
    }

    /// Sets the secret random bytes from which the keys of new private scopes derive. Without them it creates none.
    pub fn set_key_seed(&mut self, seed: [u8; 32]) {
        self.key_seed = Some(seed);
    }

    /// Sets how long after the first round a spend waits for disconnected holders, if another epoch ends the log.
    pub fn set_reconnect_timeout_ms(&mut self, timeout_ms: u64) {
        self.reconnect_timeout_ms = timeout_ms;
    }

    /// Sets the size, at least 1, from which on a round takes no further step.
    pub fn set_max_round_bytes(&mut self, byte_count: u64) {
        self.max_round_bytes = byte_count;
    }

    /// A principal without a store may send `Request` and `Ping` without `Hello`.
    pub fn open_session(&mut self, id: SessionId, principal: Principal) {
        self.sessions.insert(id, Box::new(Session::new(id, principal)));
    }

    pub fn close_session(&mut self, id: SessionId) {
        let session = self.sessions.remove(&id);
        if let Some(household) = &mut self.household {
            self.is_evaluation_requested |=
                session.as_deref().is_some_and(|session| household.held.awaits_session(session));
            household.held.handle_disconnect(id);
            session.iter().for_each(|session| household.partial_uploads.record_session_end(session.principal.device));
        }
    }

    /// Queues `message` for a later round. The driver bounds what it queues.
    pub fn receive(&mut self, id: SessionId, message: Message) {
        if let Some(session) = self.sessions.get_mut(&id).filter(|session| session.phase != Phase::Closed) {
            self.is_evaluation_requested |= session.probe.record_message(&message);
            match &message {
                Message::Hello(hello) => {
                    session.archive_wait.record_hello(session.principal.device, hello);
                    session.opening = hello.reupload.is_none().then_some((hello.knowledge.cursor, hello.restore_id));
                    session.probe.set_round_trip_ms(hello.round_trip_ms);
                }
                Message::Pong { id, .. } if *id != returning_holder::PING_ID => return,
                _ => {}
            }
            session.push_message(message);
        }
    }

    /// Returns how many of the session's messages no round has taken yet.
    pub fn get_queued_count(&self, id: SessionId) -> usize {
        self.sessions.get(&id).map_or(0, |session| session.inbox.len())
    }

    /// Makes the next round raise [`contract::Event::Timer`].
    pub fn request_evaluation(&mut self) {
        self.is_evaluation_requested = true;
    }

    /// Returns the time at which a round is needed even without a message.
    pub fn get_deadline_ms(&self) -> Option<i64> {
        let keepalives =
            self.sessions.values().filter_map(|session| session.get_keepalive_deadline_ms(self.archive_progress));
        let round_ms = self.get_erasure_deadline_ms().or(self.household.as_ref()?.get_deadline_ms());
        keepalives.chain(self.get_probe_deadline_ms()).chain(round_ms).min()
    }

    /// Reports whether [`Self::prepare_round`] would return a round or release replies.
    pub fn has_work(&self, now_ms: i64) -> bool {
        self.expected_head.is_none()
            && (self.needs_round(now_ms)
                || (self.is_summary_due() && !self.is_erasing())
                || self.get_probe_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= now_ms)
                || self.sessions.values().any(|session| session.has_archive_output(self.archive_progress, now_ms)))
    }

    fn needs_round(&self, now_ms: i64) -> bool {
        let has_input = |session: &Session| match session.is_withheld(self.archive_progress) {
            true => session.is_activation_due(self.archive_progress),
            false => !session.inbox.is_empty(),
        };
        if self.is_erasing() && !self.is_merging() {
            return self.erasure_pacing.is_step_due(now_ms);
        }
        self.is_merging()
            || self.is_timer_due(now_ms)
            || self.sessions.values().map(Box::as_ref).any(has_input)
            || self
                .household
                .as_ref()
                .is_some_and(|household| household.has_unfinished_step || household.partial_uploads.needs_round())
    }

    /// Reports whether every queued message is an upload of system writes alone.
    pub fn has_only_system_uploads(&self) -> bool {
        let mut messages = self.sessions.values().flat_map(|session| &session.inbox);
        messages.all(|message| matches!(message, Message::Writes(writes) if writes.batch.count_user_writes() == 0))
    }

    /// Evaluates the queued messages. Returns `None` if there is no work, a round is in flight, or
    /// the replies needed no quorum and can be polled now.
    pub fn prepare_round(&mut self, log: &mut dyn HouseholdLog, now_ms: i64) -> Result<Option<Round>> {
        if self.expected_head.is_some() {
            return Ok(None);
        }
        // The entry of an authority that failed in this term can commit between two rounds.
        let head = log.get_head()?;
        if head != self.last_head && self.household.as_ref().is_some_and(|household| !household.was_log_empty) {
            return Err(Error::LeaderChanged(format!(
                "the log ends at {head:?}, but the last round ended at {:?}",
                self.last_head
            )));
        }
        self.last_head = head;
        let progress = self.archive_progress;
        self.sessions.values_mut().for_each(|session| session.release_archive_output(progress, now_ms));
        self.advance_probes(now_ms);
        let is_summary_due = self.is_summary_due() && !self.is_erasing();
        if !self.needs_round(now_ms) || (is_summary_due && self.is_summary_urgent()) {
            return if is_summary_due { self.prepare_summary_round(log, now_ms).map(Some) } else { Ok(None) };
        }
        self.now_ms = now_ms;
        let mut overlay = Overlay::new(log, self.epoch, now_ms)?;
        overlay.max_round_bytes = self.max_round_bytes;
        overlay.set_item_cache(std::mem::take(&mut self.item_cache));
        if self.household.as_ref().is_none_or(|household| household.was_log_empty) {
            let household = self.household.insert(Household::load(&mut overlay)?);
            if self.reconnect_timeout_ms > 0
                && !household.was_log_empty
                && overlay.get_knowledge()?.cursor.epoch != self.epoch
            {
                household.reconnect_deadline_ms = now_ms.saturating_add_unsigned(self.reconnect_timeout_ms);
            }
            self.quota_enforcer.forget_usage();
        }
        let household = self.household.as_mut().expect("loaded above");
        household.is_clock_unconfirmed = self.is_clock_unconfirmed;
        match household.recovery.get_mode() {
            HouseholdMode::Merging => return self.prepare_merge_round(overlay).map(Some),
            _ if household.erasure.has_jobs => return self.prepare_erasure_round(overlay).map(Some),
            // A reported policy or removal may forbid a delete of the hold, and the recheck flags only live writes.
            HouseholdMode::AwaitingReports => {}
            HouseholdMode::Serving => {
                let rules = &mut household.marker_rules;
                rules.purge_horizon = maintenance::purge_tombstones(&mut overlay, rules.purge_horizon)?;
            }
        }
        self.evaluate_sessions(overlay, now_ms)
    }

    /// Fills a round with the due steps and the sessions' messages.
    fn evaluate_sessions<'a>(&'a mut self, overlay: Overlay<'a>, now_ms: i64) -> Result<Option<Round>> {
        let is_timer_due = self.is_timer_due(now_ms) && overlay.get_head_position() > 0;
        self.is_evaluation_requested = false;
        let has_only_hellos = self.sessions.values().all(|session| session.has_at_most_hello());
        let (connected_devices, progress) = (self.list_connected_devices(), self.archive_progress);
        let household = self.household.as_mut().expect("the round has loaded it");
        household.recent_writes.begin_round(self.last_head.position, now_ms);
        let mut evaluator = Evaluator::new(overlay, household, connected_devices, self.archive_progress);
        (evaluator.quota_enforcer, evaluator.key_seed) = (self.quota_enforcer, self.key_seed);
        evaluator.continue_unfinished_steps()?;
        if is_timer_due {
            evaluator.handle_event(&Principal::for_cloud(Role::Owner), contract::Event::Timer)?;
        }
        // Gate requests and live writes go before bulk uploads, which may fill the round.
        let mut sessions: Vec<_> = self.sessions.values_mut().map(Box::as_mut).collect();
        sessions.sort_by_cached_key(|session| session.inbox.iter().map(Message::get_bulk_bytes).sum::<usize>());
        evaluator.update_activations(&mut sessions, self.store_idle_timeout_ms)?;
        let takes_input = !std::mem::take(&mut evaluator.household.held.needs_own_round);
        let has_input = |session: &Session| takes_input && !session.inbox.is_empty() && !session.is_withheld(progress);
        for session in sessions.iter_mut().filter(|session| has_input(session)) {
            evaluator.evaluate_inbox(session)?;
            evaluator.household.watches.is_current &= session.principal.has_store();
        }
        evaluator.resume_held_actions(&mut sessions, is_timer_due)?;
        evaluator.mark_contested_actions()?;
        evaluator.clean_up_watches()?;
        sessions.iter_mut().try_for_each(|session| evaluator.close_removed_session(session))?;
        // A removal or an override in this round deactivates stores.
        evaluator.update_activations(&mut sessions, self.store_idle_timeout_ms)?;
        evaluator.check_staged_reports()?;

        let Evaluator { mut overlay, household, mut quota_enforcer, upload_bytes, decision_write_count, .. } =
            evaluator;
        household.partial_uploads.update_items(
            &mut overlay,
            &mut quota_enforcer,
            &household.marker_rules.removed_devices,
        )?;
        shared_backlogs::announce_shared_backlogs(&mut sessions);
        download::queue_out_of_band_ledgers(&mut overlay, &mut sessions, upload_bytes)?;
        for session in sessions {
            session.acknowledge_writes(&mut overlay, household.recovery.state.is_held())?;
        }
        if is_timer_due || (progress != ArchiveProgress::Disabled && archive::has_ledger_writes(&overlay)) {
            household.pending_grant_position = escrow::find_pending_grant(&mut overlay, progress.get_position())?;
        }
        // A decision can only postpone the deadline, and a timer that is early does no harm.
        if is_timer_due || (overlay.get_write_count() > decision_write_count && overlay.has_system_writes()) {
            household.deadline_ms = contract::get_next_deadline_ms(&mut overlay)?;
        }
        household.erasure.finish_round(&mut overlay, household.recovery.state.is_held())?;
        household.record_unfinished_step(&mut overlay)?;
        household.summary_scheduler.record_head(&mut overlay, self.summary_age_ms)?;
        quota_enforcer.record_round(&overlay);
        household.summary_scheduler.check_receipts(&mut overlay, &quota_enforcer)?;
        (self.quota_enforcer, self.item_cache) = (quota_enforcer, overlay.take_item_cache()?);
        self.uploaded_system_values = std::mem::take(&mut overlay.system_values);
        let (expected_head, append) = (overlay.get_knowledge()?.cursor, overlay.finish());
        // A `Welcome` states only committed facts, which hold even if this leader has been deposed.
        if append.is_none()
            && has_only_hellos
            && takes_input
            && self.sessions.values().all(|session| session.has_at_most_welcome())
        {
            self.sessions.values_mut().for_each(|session| session.confirm_replies(expected_head.position, progress));
            return Ok(None);
        }
        self.expected_head = Some(expected_head);
        Ok(Some(append.map_or(Round::Barrier, Round::Append)))
    }

    /// Returns the values of the system writes that the round just prepared has ingested, so that a reader of its append
    /// need not decompress the uploads again.
    pub fn take_uploaded_system_values(&mut self) -> FxHashMap<Version, Bytes> {
        std::mem::take(&mut self.uploaded_system_values)
    }

    /// Releases the replies of the round in flight. Fails if `log` does not end where the round
    /// expected, which means that another leader's entry came first.
    pub fn finish_round(&mut self, log: &mut dyn HouseholdLog) -> Result<()> {
        let (expected_head, head) = (self.expected_head.take(), log.get_head()?);
        if expected_head != Some(head) {
            return Err(Error::LeaderChanged(format!(
                "the log ends at {head:?}, but the round expected {expected_head:?}"
            )));
        }
        self.last_head = head;
        self.sessions.values_mut().for_each(|session| session.confirm_replies(head.position, self.archive_progress));
        Ok(())
    }

    /// As [`Self::poll_message`], but only replies, which admission control never delays.
    pub fn poll_reply(&mut self, id: SessionId) -> Option<Message> {
        self.sessions.get_mut(&id)?.pop_reply(self.archive_progress)
    }

    /// Returns the position through which the session has the log, once its download has started.
    pub fn get_download_position(&self, id: SessionId) -> Option<Position> {
        let session = self
            .sessions
            .get(&id)
            .filter(|session| session.is_downloading && !session.is_withheld(self.archive_progress))?;
        session.download.as_ref().map(|download| download.log_sender.get_sent_position())
    }

    /// Returns the session's next message: replies first, then the log that it lacks. After
    /// [`Message::Close`] the driver closes the connection.
    pub fn poll_message(&mut self, log: &mut dyn HouseholdLog, id: SessionId) -> Result<Option<Message>> {
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(None) };
        if let Some(message) = session.pop_reply(self.archive_progress) {
            return Ok(Some(message));
        }
        let is_downloading = session.is_downloading && !session.is_withheld(self.archive_progress);
        let (Some(download), Some(household), true) = (&mut session.download, &self.household, is_downloading) else {
            return Ok(None);
        };
        // The repair horizon is above the head until the last round of a reupload has committed.
        let recovery = &household.recovery;
        if recovery.get_mode() == HouseholdMode::Merging || log.get_head()?.position < recovery.repair_horizon {
            return Ok(None);
        }
        let erasure = &household.erasure;
        if erasure.has_jobs || (erasure.horizon > 0 && log.get_head()?.position < erasure.horizon) {
            return Ok(None);
        }
        if download.log_sender.get_sent_position() < recovery.repair_horizon {
            download.log_sender.start_staging();
        }
        if download.log_sender.get_sent_position() < erasure.horizon {
            download.log_sender.omit_erased(log, erasure.horizon)?;
        }
        let message = download.poll_message(log, self.now_ms, self.archive_progress, household.has_leaf())?;
        session.probe.record_download(message.as_ref().map_or(0, Message::get_bulk_bytes), self.now_ms);
        Ok(message)
    }

    fn is_merging(&self) -> bool {
        self.household.as_ref().is_some_and(|household| household.recovery.get_mode() == HouseholdMode::Merging)
    }

    fn is_timer_due(&self, now_ms: i64) -> bool {
        let deadline_ms = self.household.as_ref().and_then(Household::get_deadline_ms);
        self.is_evaluation_requested
            || self.has_archived_grant()
            || deadline_ms.is_some_and(|deadline_ms| deadline_ms <= now_ms)
    }

    fn list_connected_devices(&self) -> Vec<DeviceId> {
        let sessions = self.sessions.values().filter(|session| session.is_connected());
        let mut devices: Vec<_> = sessions.map(|session| session.principal.device).collect();
        devices.sort_unstable();
        devices.dedup();
        devices
    }
}

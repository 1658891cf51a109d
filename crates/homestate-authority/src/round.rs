//! Evaluates the messages of one round against the log and the round's own writes.

use homestate_core::{
    DeviceId, Error, Principal, Result, contract, enrollment, escrow,
    item::PreparedWrite,
    membership,
    quota::{self, Limit},
    request::{Context, Request, Response},
    restore::ArchiveProgress,
    sync::check_sequences,
    view::ItemView,
    wire::{CloseReason, Message, Writes, packing::unpack_message},
};

use super::{
    Household,
    approver_rights::check_protected_request,
    download::Download,
    ingest,
    overlay::Overlay,
    quota_enforcer::{QuotaEnforcer, Restriction},
    recovery::HouseholdMode,
    session::{Phase, Session},
    shared_scan::SharedScan,
};

/// Upload bytes per round. It bounds the queueing latency of gate requests.
const MAX_ROUND_UPLOAD_BYTES: usize = 128 << 10;

/// A round takes no further request of a session once it has unpacked this much of that session's reads.
const MAX_SESSION_READ_BYTES: usize = 128 << 10;

pub(super) struct Evaluator<'a> {
    pub overlay: Overlay<'a>,
    pub household: &'a mut Household,
    pub connected_devices: Vec<DeviceId>,
    pub archive_progress: ArchiveProgress,
    pub upload_bytes: usize,
    pub quota_enforcer: QuotaEnforcer,
    /// See [`crate::Authority::set_key_seed`].
    pub key_seed: Option<[u8; 32]>,
    /// The writes of the requests that decided an action.
    pub decision_write_count: u64,
    /// An upload was absorbed without grants, so the shares must be rebalanced after the session's requests.
    has_postponed_grants: bool,
}

impl<'a> Evaluator<'a> {
    pub fn new(
        overlay: Overlay<'a>,
        household: &'a mut Household,
        connected_devices: Vec<DeviceId>,
        archive_progress: ArchiveProgress,
    ) -> Self {
        Self {
            overlay,
            household,
            connected_devices,
            archive_progress,
            upload_bytes: 0,
            quota_enforcer: QuotaEnforcer::default(),
            key_seed: None,
            decision_write_count: 0,
            has_postponed_grants: false,
        }
    }

    /// Evaluates the session's messages in order, as far as the round has room. Only a storage
    /// failure is an error; any other failure closes the session.
    pub fn evaluate_inbox(&mut self, session: &mut Session) -> Result<()> {
        let (mut has_seen_request, mut read_bytes) = (false, 0);
        while let Some(message) = self.take_message(session, read_bytes)? {
            if self.household.marker_rules.removed_devices.contains(&session.principal.device) {
                break;
            }
            read_bytes += message.get_request().map_or(0, |(_, byte_count)| byte_count);
            if matches!(message, Message::Request { .. }) && !std::mem::replace(&mut has_seen_request, true) {
                let messages = std::iter::once(&message).chain(&session.inbox);
                self.overlay.shared_scan = SharedScan::run(&mut self.overlay, messages)?;
            }
            match self.evaluate_message(session, message) {
                Err(error @ Error::Storage(_)) => return Err(error),
                Err(error) => session.close(CloseReason::Failed(error)),
                Ok(()) => {}
            }
        }
        self.household.held.record_upload_progress(session, self.overlay.now_ms);
        if std::mem::take(&mut self.has_postponed_grants) {
            match self.run_step(&session.principal, |context| escrow::reconcile_ledgers(context, None)) {
                Err(error @ Error::Storage(_)) => return Err(error),
                Err(error) => session.close(CloseReason::Failed(error)),
                Ok(()) => {}
            }
        }
        Ok(())
    }

    /// Returns the session's next message if the round has room for it. The round has unpacked `read_bytes` of its reads.
    fn take_message(&mut self, session: &mut Session, read_bytes: usize) -> Result<Option<Message>> {
        if self.household.recovery.get_mode() == HouseholdMode::Merging {
            return Ok(None);
        }
        if let Some((Request::Contract(request), _)) = session.inbox.front().and_then(Message::get_request) {
            self.log_deferred_requests_before(request)?;
        }
        Ok(session.inbox.pop_front_if(|message| match message {
            _ if !self.overlay.has_capacity() => false,
            _ if message.get_request().is_some() => read_bytes < MAX_SESSION_READ_BYTES,
            Message::Writes(_) | Message::Packed(_) | Message::LeafReport(_) => {
                self.upload_bytes < MAX_ROUND_UPLOAD_BYTES
            }
            _ => true,
        }))
    }

    pub fn handle_event(&mut self, principal: &Principal, event: contract::Event) -> Result<()> {
        self.run_step(principal, |context| contract::handle_event(context, event))
    }

    fn evaluate_message(&mut self, session: &mut Session, message: Message) -> Result<()> {
        if session.download.as_ref().is_some_and(Download::is_final)
            && !matches!(message, Message::FragmentsReceived { .. })
        {
            return Ok(());
        }
        let message = match session.phase {
            Phase::AwaitingHello => Some(message),
            _ => self.household.partial_uploads.receive(&mut self.overlay, session, message)?,
        };
        let Some(message) = message else { return Ok(()) };
        match (session.phase, unpack_message(message)?) {
            (Phase::AwaitingHello, message @ (Message::Hello(_) | Message::Manifest(_))) => {
                self.evaluate_opening(session, message)?
            }
            (Phase::AwaitingHello, Message::LeafReport(part)) if session.deferred_hello.is_some() => {
                self.stage_leaf_report(session, *part)?
            }
            (Phase::AwaitingHello, _) if session.principal.has_store() => {}
            (Phase::Reporting, Message::Writes(writes)) => self.store_reported_writes(session, writes)?,
            (Phase::Reporting, Message::BacklogEnd) => self.finish_report(session)?,
            (Phase::ReceivingBacklog | Phase::Synchronized, Message::Writes(writes)) => {
                self.evaluate_writes(session, writes)?;
            }
            (Phase::ReceivingBacklog, Message::BacklogEnd) => self.evaluate_backlog_end(session)?,
            (Phase::AwaitingHello | Phase::Synchronized, Message::Request { id, request }) => {
                if session.must_postpone(&mut self.overlay, &request)? {
                    session.postpone_request(id, request, self.overlay.now_ms)?;
                } else {
                    self.answer_request(session, id, request)?;
                }
            }
            (_, pong @ Message::Pong { .. }) => self.answer_postponed_request(session, pong)?,
            (_, Message::FragmentsReceived { fragment_count }) => {
                let now_ms = self.overlay.now_ms;
                session.download.iter_mut().for_each(|download| download.acknowledge_fragments(fragment_count, now_ms));
            }
            (_, Message::Ping { id }) => {
                self.report_quota_usage(session)?;
                session.unconfirmed_replies.push(Message::Pong { id, head: self.overlay.get_head_position() });
            }
            (phase, _) => return Err(Error::Protocol(format!("unexpected message in phase {phase:?}"))),
        }
        Ok(())
    }

    /// `pong` stays at the front of the inbox until the last request, so that a full round leaves the rest to the next.
    fn answer_postponed_request(&mut self, session: &mut Session, pong: Message) -> Result<()> {
        let Some((id, request)) = session.take_postponed_request(self.overlay.now_ms) else { return Ok(()) };
        if !session.postponed_requests.is_empty() {
            session.inbox.push_front(pong);
        }
        if let Request::Contract(request) = &request {
            self.log_deferred_requests_before(request)?;
        }
        self.answer_request(session, id, request)
    }

    fn answer_request(&mut self, session: &mut Session, id: u64, mut request: Request) -> Result<()> {
        let mut permission = Ok(());
        if let Request::WithoutApproverRights(protected) = request {
            permission = check_protected_request(&mut self.overlay, session.principal.device, &protected);
            request = protected.into();
        }
        let requires_archive_acknowledgement = request.requires_archive_acknowledgement();
        session.record_request(&mut request, self.overlay.now_ms);
        let result = match permission.and_then(|()| self.evaluate_request(session, id, request)).transpose() {
            None => return Ok(()),
            Some(Err(error @ Error::Storage(_))) => return Err(error),
            Some(result) => result,
        };
        let head = self.overlay.get_head_position();
        if requires_archive_acknowledgement && result.is_ok() && head > self.archive_progress.get_position() {
            session.archive_wait.defer_reply(head, Message::Response { id, result });
        } else {
            session.push_reply(Message::Response { id, result });
        }
        Ok(())
    }

    fn evaluate_writes(&mut self, session: &mut Session, Writes { cursor, batch }: Writes) -> Result<()> {
        // A peer may have given the device a log from before a restore. The next `Hello` rewinds it.
        if !self.overlay.contains_cursor(cursor)? {
            session.close(CloseReason::Unavailable);
            return Ok(());
        }
        if let Some(error) = self.find_upload_refusal(&batch)? {
            if self.upload_bytes == 0 {
                session.refuse_upload(error);
            } else {
                // The next round sees what this one's uploads have deleted.
                session.inbox.push_front(Message::Writes(Writes { cursor, batch }));
                self.upload_bytes = self.upload_bytes.max(MAX_ROUND_UPLOAD_BYTES);
            }
            return Ok(());
        }
        self.upload_bytes += batch.get_encoded_bytes();
        check_sequences(&mut self.overlay, &batch)?;
        let ledger_effects = self.list_ledger_effects(&batch)?;
        session.record_upload(&batch);
        let (rules, copied_versions) = (&self.household.marker_rules, &mut session.copied_versions);
        let Some(system_keys) = ingest::ingest_batch(&mut self.overlay, rules, batch.clone(), copied_versions)? else {
            session.inbox.push_front(Message::Writes(Writes { cursor, batch }));
            session.queue_keepalive();
            return Ok(());
        };
        if system_keys.is_empty() {
            return Ok(());
        }
        self.charge_lost_commits(&session.principal, &ledger_effects)?;
        // A release that precedes a spend is for that spend, so it must not be granted again first.
        let postpones_grants =
            session.inbox.front().is_some_and(is_spend) && system_keys.iter().any(|key| escrow::is_escrow_key(key));
        self.has_postponed_grants |= postpones_grants;
        self.run_step(&session.principal, |context| {
            if postpones_grants {
                context.connected_devices = &[];
            }
            contract::handle_event(context, contract::Event::SystemWrites(system_keys))
        })
    }

    fn evaluate_backlog_end(&mut self, session: &mut Session) -> Result<()> {
        self.add_unlisted_device(&session.principal)?;
        session.phase = Phase::Synchronized;
        let device = session.principal.device;
        if device != DeviceId::CLOUD && !self.connected_devices.contains(&device) {
            self.connected_devices.push(device);
        }
        self.report_quota_usage(session)?;
        session.unconfirmed_replies.push(Message::BacklogConfirmed { head: self.overlay.get_head_position() });
        Ok(())
    }

    /// Returns `None` if a later round answers the request.
    fn evaluate_request(&mut self, session: &mut Session, id: u64, request: Request) -> Result<Option<Response>> {
        self.check_time_dependency(session, id, &request)?;
        if let Request::Contract(contract::Request::Submit { submission, followers, .. }) = &request
            && contract::has_outdated_executor(&mut self.overlay, session.principal.device, submission, followers)?
            && session.begin_policy_refresh(submission.content_hash)
        {
            let (position, now_ms) = (self.overlay.get_head_position(), self.get_time_ms());
            return Ok(Some(Response::Contract(contract::Response::Done { position, now_ms })));
        }
        let principal = &session.principal;
        self.check_hold(principal, &request)?;
        if principal.is_signed_in() {
            self.run_step(principal, |context| {
                membership::sign_in::record_principal(context.transaction, principal, context.now_ms)
            })?;
        }
        let response = match request {
            Request::Membership(request) => {
                // Each invite can become a device's record, which stays after its removal.
                let restriction = match request {
                    membership::Request::CreateInvite { .. } if principal.device != DeviceId::CLOUD => {
                        Restriction::Puts(Limit::NewPut)
                    }
                    membership::Request::CreateHousehold { .. } => Restriction::NewHousehold,
                    _ => Restriction::None,
                };
                if request == membership::Request::CheckCreation {
                    self.quota_enforcer.check_creation()?;
                }
                let enrolled_device = match request {
                    membership::Request::Enroll { device, .. } => Some(device),
                    _ => None,
                };
                let removed_device = match request {
                    membership::Request::RemoveDevice { device } => Some(device),
                    _ => None,
                };
                let handle = |context: &mut Context<'_>| enrollment::handle_request(context, request);
                let response = self.run_restricted_step(principal, restriction, handle)?;
                // A repeated join need not make a leaf again.
                enrolled_device.map_or(Ok(()), |device| self.set_leaf(device, false))?;
                self.record_removals(removed_device.as_slice())?;
                Ok(Response::Membership(response))
            }
            _ if self.overlay.get_head_position() == 0 => Err(Error::NotFound("the household".to_owned())),
            Request::Restore(request) => self.evaluate_restore_request(principal, request).map(|()| Response::Done),
            Request::Change(change, request) if request.is_owner_change() => {
                return self.evaluate_change(session, id, Some(change), *request);
            }
            Request::Change(..) => Err(Error::Protocol("only a change of the policy or a budget has an id".to_owned())),
            Request::Contract(request) if request.is_owner_change() => {
                return self.evaluate_change(session, id, None, request);
            }
            Request::Contract(request @ contract::Request::Settle { .. }) => {
                let response = self.evaluate_contract_request(session, id, request)?;
                return Ok(response.map(|response| self.omit_lagging_time(response)));
            }
            Request::Contract(request) => return self.evaluate_contract_request(session, id, request),
            Request::Write(writes) => self.save_writes(principal, None, writes),
            Request::WriteOnce(id, writes) => self.save_writes(principal, Some(id), writes),
            Request::Scope(request) => self.evaluate_scope_request(principal, request).map(Response::Scope),
            Request::Erasure(request) => self.evaluate_erasure_request(principal, request).map(Response::Erasure),
            Request::WithoutApproverRights(_) => unreachable!("answer_request unwraps it"),
            Request::Compare(page) => page.compare(&mut self.overlay).map(Response::Compared),
            Request::RecordToken(times) => self
                .run_step(principal, |context| {
                    membership::sign_in::record_token(context.transaction, principal, times, context.now_ms)
                })
                .map(|()| Response::Done),
            Request::DeclareLeaf(device) if principal.device == DeviceId::CLOUD => {
                self.set_leaf(device, true).map(|()| Response::Done)
            }
            Request::DeclareLeaf(_) => Err(Error::PermissionDenied("only the server may declare a leaf".to_owned())),
            Request::SetQuota { quota_bytes } => {
                self.quota_enforcer.forget_usage();
                self.run_step(principal, |context| {
                    quota::set_quota(context.transaction, principal, context.now_ms, quota_bytes)
                })
                .map(|()| Response::Done)
            }
        };
        response.map(Some)
    }

    fn save_writes(
        &mut self,
        principal: &Principal,
        id: Option<contract::WriteId>,
        writes: Vec<PreparedWrite>,
    ) -> Result<Response> {
        let save = |context: &mut Context<'_>| contract::save_writes(context, id, writes);
        self.run_restricted_step(principal, Restriction::Puts(Limit::NewPut), save).map(Response::Written)
    }

    pub fn run_step<T>(
        &mut self,
        principal: &Principal,
        step: impl FnOnce(&mut Context<'_>) -> Result<T>,
    ) -> Result<T> {
        self.run_restricted_step(principal, Restriction::None, step)
    }

    fn get_time_ms(&self) -> i64 {
        self.overlay.now_ms.max(self.household.recovery.state.start_time_ms)
    }

    /// Fails if the writes of `step` do not fit. So a retry of what is already stored is still answered.
    pub fn run_restricted_step<T>(
        &mut self,
        principal: &Principal,
        restriction: Restriction,
        step: impl FnOnce(&mut Context<'_>) -> Result<T>,
    ) -> Result<T> {
        self.overlay.purge_horizon = self.household.marker_rules.purge_horizon;
        let (now_ms, reconnect_deadline_ms) = (self.get_time_ms(), self.household.reconnect_deadline_ms);
        let connected_devices = &self.connected_devices[..];
        let archived_position = self.archive_progress.get_position();
        let (quota_enforcer, start_position) = (&mut self.quota_enforcer, self.overlay.get_head_position());
        self.overlay.run_transaction(principal.device, |transaction| {
            let output = step(&mut Context {
                transaction,
                principal,
                now_ms,
                connected_devices,
                reconnect_deadline_ms,
                is_clock_unconfirmed: self.household.is_clock_unconfirmed,
                archived_position,
            })?;
            quota_enforcer.check_request(transaction, start_position, restriction).map(|()| output)
        })
    }
}

fn is_spend(message: &Message) -> bool {
    matches!(message.get_request(), Some((Request::Contract(contract::Request::Submit { submission, followers, .. }), _))
        if followers.iter().chain([&**submission]).any(|submission| submission.spend.is_some()))
}

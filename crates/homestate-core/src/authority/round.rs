//! Evaluates the messages of one round against the log and the round's own writes.

use super::{
    Household, ingest, maintenance,
    overlay::Overlay,
    session::{Phase, Session},
    shared_scan::SharedScan,
};
use crate::{
    DeviceId, Error, Position, Principal, Result,
    batch::Batch,
    contract, limits, membership,
    request::{Context, Request, Response},
    sync::{LogSender, check_sequences, get_seen, packing::unpack_message},
    system::{self, PURGE_HORIZON_KEY},
    view::ItemView,
    wire::{CloseReason, Hello, Message, Welcome, Writes},
};

/// A round takes no further upload once it holds this much, which bounds the wait of a gate entry.
const MAX_ROUND_UPLOAD_BYTES: usize = 128 << 10;
/// A rewound device's upload is appended in one round with its repair if it is at most this large.
const MAX_RECOVERY_UPLOAD_BYTES: usize = 12 << 20;

pub(super) struct Evaluator<'a> {
    pub overlay: Overlay<'a>,
    pub household: &'a mut Household,
    pub connected_devices: Vec<DeviceId>,
    pub upload_bytes: usize,
}

impl Evaluator<'_> {
    /// Evaluates the session's messages in order, as far as the round has room. Only a storage
    /// failure is an error; any other failure closes the session.
    pub fn evaluate_inbox(&mut self, session: &mut Session) -> Result<()> {
        let mut has_seen_request = false;
        while let Some(message) = session.inbox.pop_front_if(|message| match message {
            Message::Writes(_) | Message::Packed(_) => self.upload_bytes < MAX_ROUND_UPLOAD_BYTES,
            Message::BacklogEnd => session.recovery.is_none() || self.upload_bytes == 0,
            _ => true,
        }) {
            if self.household.marker_rules.removed_devices.contains(&session.principal.device) {
                return Ok(());
            }
            if matches!(message, Message::Request { .. }) && !std::mem::replace(&mut has_seen_request, true) {
                let messages = std::iter::once(&message).chain(&session.inbox);
                self.overlay.shared_scan = SharedScan::run(self.overlay.log, messages)?;
            }
            match self.evaluate_message(session, message) {
                Err(error @ Error::Storage(_)) => return Err(error),
                Err(error) => session.close(CloseReason::Failed(error)),
                Ok(()) => {}
            }
        }
        Ok(())
    }

    pub fn handle_event(&mut self, principal: &Principal, event: contract::Event) -> Result<()> {
        self.run_step(principal, |context| contract::handle_event(context, event))
    }

    fn evaluate_message(&mut self, session: &mut Session, message: Message) -> Result<()> {
        let is_cloud = session.principal.device == DeviceId::CLOUD;
        match (session.phase, unpack_message(message)?) {
            (Phase::AwaitingHello, Message::Hello(hello)) => self.evaluate_hello(session, hello)?,
            (Phase::AwaitingHello, _) if !is_cloud => {}
            (Phase::ReceivingBacklog | Phase::Synchronized, Message::Writes(writes)) => {
                self.evaluate_writes(session, writes)?;
            }
            (Phase::ReceivingBacklog, Message::BacklogEnd) => self.evaluate_backlog_end(session)?,
            (Phase::AwaitingHello | Phase::Synchronized, Message::Request { id, request }) => {
                let result = self.evaluate_request(&session.principal, request);
                if let Err(error @ Error::Storage(_)) = result {
                    return Err(error);
                }
                session.awaited_request_count = session.awaited_request_count.saturating_sub(1);
                session.unconfirmed_replies.push(Message::Response { id, result });
            }
            (_, Message::Ping { id }) => {
                session.unconfirmed_replies.push(Message::Pong { id, head: self.overlay.get_head_position() });
            }
            (phase, _) => return Err(Error::Protocol(format!("unexpected message in phase {phase:?}"))),
        }
        Ok(())
    }

    fn evaluate_hello(&mut self, session: &mut Session, hello: Hello) -> Result<()> {
        let head = self.overlay.get_head_position();
        if head == 0 {
            session.close(CloseReason::UnknownHousehold);
            return Ok(());
        }
        if !self.overlay.log.contains_cursor(hello.knowledge.cursor)? {
            let (head, epochs) = (self.overlay.log.get_head()?.position, self.overlay.log.get_epochs()?);
            session.unconfirmed_replies.push(Message::Diverged { head, epochs });
            return self.handle_event(&session.principal, contract::Event::Diverged);
        }
        let mut log_sender = LogSender::new(self.overlay.log, &hello)?;
        if hello.recovery.is_none() && self.overlay.log.is_mostly_superseded(log_sender.get_sent_position())? {
            log_sender.omit_superseded(self.overlay.log)?;
        }
        let seen = get_seen(&mut self.overlay, &hello.knowledge.unpositioned)?;
        session.unconfirmed_replies.push(Message::Welcome(Welcome { head, seen: seen.clone() }));
        session.phase = Phase::ReceivingBacklog;
        session.log_sender = Some(log_sender);
        session.awaited_request_count = hello.request_count;
        (session.recovery, session.is_link_slow) = (hello.recovery, hello.is_link_slow);
        (session.unacknowledged, session.acknowledged) = (hello.knowledge.unpositioned, seen);
        Ok(())
    }

    fn evaluate_writes(&mut self, session: &mut Session, Writes { cursor, batch }: Writes) -> Result<()> {
        if !self.overlay.contains_cursor(cursor)? {
            // A peer gave the device a log from before a restore. The next `Hello` rewinds it.
            session.close(CloseReason::Unavailable);
            return Ok(());
        }
        if session.recovery.is_none() {
            check_sequences(&mut self.overlay, &batch)?;
            return self.append_writes(session, batch, None);
        }
        // The device may have compacted these writes, so no prefix of them is causally closed.
        session.recovery_batches.push(batch);
        session.fork = cursor.position;
        if session.recovery_batches.iter().map(Batch::get_encoded_bytes).sum::<usize>() > MAX_RECOVERY_UPLOAD_BYTES {
            self.append_recovery_batches(session)?;
        }
        Ok(())
    }

    /// The read positions of these writes may belong to the lost log. Of this log they saw only the
    /// part through the fork, and a purge horizon among them is in the lost log's positions too.
    fn append_recovery_batches(&mut self, session: &mut Session) -> Result<()> {
        let has_purged_since_fork = session.fork < self.household.marker_rules.purge_horizon;
        let initial_purge_item = self.overlay.get_item(PURGE_HORIZON_KEY)?;
        for batch in std::mem::take(&mut session.recovery_batches) {
            let mut rules = self.household.marker_rules.clone();
            if has_purged_since_fork {
                rules.purge_horizon = Position::MAX;
            }
            self.append_writes(session, batch, Some(&rules))?;
        }
        if self.overlay.get_item(PURGE_HORIZON_KEY)? != initial_purge_item {
            let head = self.overlay.get_head_position();
            self.overlay
                .run_transaction(DeviceId::CLOUD, |overlay| system::write_value(overlay, PURGE_HORIZON_KEY, &head))?;
            self.household.marker_rules.purge_horizon = head;
        }
        Ok(())
    }

    fn append_writes(
        &mut self,
        session: &mut Session,
        batch: Batch,
        rules: Option<&ingest::MarkerRules>,
    ) -> Result<()> {
        session.unacknowledged.extend(batch.versions.iter_last_versions());
        session.log_sender.iter_mut().for_each(|log_sender| log_sender.add_held(batch.versions.iter_last_versions()));
        self.upload_bytes += batch.get_encoded_bytes();
        let system_keys =
            ingest::ingest_batch(&mut self.overlay, rules.unwrap_or(&self.household.marker_rules), batch)?;
        if system_keys.is_empty() {
            return Ok(());
        }
        if session.recovery.is_some() {
            *self.household = Household::load(&mut self.overlay)?;
        }
        self.handle_event(&session.principal, contract::Event::SystemWrites(system_keys))
    }

    fn evaluate_backlog_end(&mut self, session: &mut Session) -> Result<()> {
        if session.recovery.is_some() {
            self.append_recovery_batches(session)?;
        }
        if let Some(actors) = session.recovery.take() {
            let may_have_lost_deletes = session.fork < self.household.marker_rules.purge_horizon;
            self.household.repair_horizon = maintenance::repair_log(&mut self.overlay, &actors, may_have_lost_deletes)?;
        }
        session.phase = Phase::Synchronized;
        let device = session.principal.device;
        if device != DeviceId::CLOUD && !self.connected_devices.contains(&device) {
            self.connected_devices.push(device);
        }
        session.unconfirmed_replies.push(Message::BacklogConfirmed { head: self.overlay.get_head_position() });
        Ok(())
    }

    fn evaluate_request(&mut self, principal: &Principal, request: Request) -> Result<Response> {
        match request {
            Request::Membership(request) => {
                let response = self.run_step(principal, |context| membership::handle_request(context, request))?;
                self.household.marker_rules.removed_devices = membership::list_removed_devices(&mut self.overlay)?;
                Ok(Response::Membership(response))
            }
            _ if self.overlay.get_head_position() == 0 => Err(Error::NotFound("the household".to_owned())),
            Request::Contract(request) => {
                self.run_step(principal, |context| contract::handle_request(context, request)).map(Response::Contract)
            }
            Request::Write(writes) => self.run_step(principal, |context| {
                limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
                contract::check_write_permission(context.transaction, principal, &writes)?;
                let versions = writes.into_iter().map(|write| context.transaction.write(write));
                versions.collect::<Result<_>>().map(Response::Written)
            }),
        }
    }

    fn run_step<T>(&mut self, principal: &Principal, step: impl FnOnce(&mut Context<'_>) -> Result<T>) -> Result<T> {
        self.overlay.purge_horizon = self.household.marker_rules.purge_horizon;
        let (now_ms, connected_devices) = (self.overlay.now_ms, &self.connected_devices[..]);
        self.overlay.run_transaction(principal.device, |transaction| {
            step(&mut Context { transaction, principal, now_ms, connected_devices })
        })
    }
}

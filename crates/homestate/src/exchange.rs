//! One connection's logic without I/O: the core's sync session, the store and the held actions.
//!
//! A driver calls [`Exchange::run_step`] with the messages that have arrived, and again after each
//! commit to the store. A step is one store transaction, so any number of messages costs one disk
//! sync, and nothing that it returns is visible to the other side before it is durable.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    self as core, DeviceId, Position,
    membership,
    request::{Request, Response},
    sync::{self, Session, SessionKind, Statistics},
    wire::{CloseReason, Message},
};

use crate::{
    BootTime, Error, Result, Store, StoreTransaction,
    action::{self, CloudHooks},
};

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The other side accepted the session. Its log ends at `head`.
    Welcomed { head: Position },
    /// Each side has what the other held at the start.
    Synchronized,
    /// Every earlier [`Exchange::request_sync`] is complete.
    SyncCompleted,
    /// Answers [`Exchange::send_request`].
    Response { id: u64, result: core::Result<Response> },
    /// The cloud was restored, and the writes after `fork` upload again.
    Rewound { fork: Position },
    LeaderHint { address: String },
}

/// The result of one step.
#[derive(Debug, Default)]
pub struct Step {
    /// To send, in order.
    pub messages: Vec<Message>,
    pub events: Vec<Event>,
    /// The step stopped at its output limit. Run another once the messages are sent.
    pub has_more: bool,
    /// The end of the store's visible or staged log.
    pub position: Position,
    /// Ends the session, after the messages and events.
    pub error: Option<Error>,
}

#[derive(Debug)]
enum Counterpart {
    /// A hedged connection that has not replaced the active one. Only that one carries actions.
    StandbyCloud,
    Cloud(Option<CloudHooks>),
    Peer(DeviceId),
}

#[derive(Debug)]
pub struct Exchange {
    session: Session,
    counterpart: Counterpart,
    /// When `Hello` was built.
    started_at: Option<BootTime>,
    is_synchronized: bool,
    caller_request_ids: BTreeSet<u64>,
    /// When each unanswered ping was queued.
    ping_times: BTreeMap<u64, BootTime>,
    is_sync_requested: bool,
    /// The ping whose answer the requested sync waits for.
    sync_ping_id: Option<u64>,
    needs_sync_ping: bool,
    needs_probe: bool,
}

impl Exchange {
    /// A store has at most one such exchange at a time.
    pub fn for_cloud() -> Self {
        Self::new(SessionKind::Cloud, Counterpart::Cloud(None))
    }

    /// A second connection to the cloud. See [`Self::activate`].
    pub fn for_standby_cloud() -> Self {
        Self::new(SessionKind::Cloud, Counterpart::StandbyCloud)
    }

    /// `peer` is the authenticated device at the other end.
    pub fn for_peer(peer: DeviceId) -> Self {
        Self::new(SessionKind::Peer, Counterpart::Peer(peer))
    }

    fn new(kind: SessionKind, counterpart: Counterpart) -> Self {
        Self {
            session: Session::new(kind),
            counterpart,
            started_at: None,
            is_synchronized: false,
            caller_request_ids: BTreeSet::new(),
            ping_times: BTreeMap::new(),
            is_sync_requested: false,
            sync_ping_id: None,
            needs_sync_ping: false,
            needs_probe: false,
        }
    }

    /// Makes a standby exchange carry the store's actions. The previous one must have been dropped.
    pub fn activate(&mut self) {
        if matches!(self.counterpart, Counterpart::StandbyCloud) {
            self.counterpart = Counterpart::Cloud(None);
        }
    }

    /// Queues `request` behind every saved write, and returns the id of its [`Event::Response`].
    pub fn send_request(&mut self, request: Request) -> u64 {
        let id = self.session.send_request(request);
        self.caller_request_ids.insert(id);
        id
    }

    /// Asks for [`Event::SyncCompleted`] once each side has what the other holds now, and every held
    /// action has had its answer.
    pub fn request_sync(&mut self) {
        self.is_sync_requested = true;
        self.needs_sync_ping |= self.started_at.is_some() || !self.caller_request_ids.is_empty();
    }

    /// Queues a ping, whose answer shows that the connection works.
    pub fn send_probe(&mut self) {
        self.needs_probe = true;
    }

    /// Reports whether the other side owes an answer, so that silence means a failure.
    pub fn is_awaiting_reply(&self) -> bool {
        self.session.is_awaiting_reply()
    }

    pub fn get_statistics(&self) -> Statistics {
        self.session.get_statistics()
    }

    /// Returns the uptime at which a step is due even without input.
    pub fn get_deadline_ms(&self, store: &Store) -> Option<u64> {
        self.get_hooks()?.get_deadline_ms(store)
    }

    /// Applies `incoming` durably, and returns what to send, up to about `max_output_bytes`.
    /// The caller runs [`Store::run_maintenance_step`] when it is idle.
    pub fn run_step(&mut self, store: &Store, incoming: Vec<Message>, max_output_bytes: usize) -> Step {
        let mut step = Step::default();
        let committed = store.write_without_maintenance(|transaction| {
            // The messages before a bad one are kept. The store refuses to commit half of one.
            step.error = self.process_step(transaction, incoming, max_output_bytes, &mut step).err();
            Ok(())
        });
        match committed {
            Ok(()) => step,
            Err(error) => Step { error: step.error.or(Some(error)), ..Step::default() },
        }
    }

    fn process_step(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        incoming: Vec<Message>,
        max_output_bytes: usize,
        step: &mut Step,
    ) -> Result<()> {
        let now = transaction.get_store().get_clock().get_boot_time();
        let initial_version = transaction.get_last_local_version();
        self.started_at.get_or_insert(now);
        if let Counterpart::Cloud(hooks @ None) = &mut self.counterpart {
            *hooks = Some(CloudHooks::new(transaction)?);
        }
        self.check_peer(transaction, step)?;
        if !incoming.is_empty() {
            let result = incoming.into_iter().try_for_each(|message| self.receive_message(transaction, message));
            let changes = transaction.take_system_changes();
            let hook_result = action::handle_received(transaction, &changes);
            result.and(hook_result)?;
            self.check_peer(transaction, step)?;
        }
        step.position = transaction.get_received_position();
        while let Some(event) = self.session.poll_event(transaction)? {
            self.handle_event(transaction, event, step)?;
        }
        if let Counterpart::Cloud(Some(hooks)) = &mut self.counterpart {
            hooks.poll_requests(transaction, &mut |request| {
                self.needs_sync_ping = true;
                self.session.send_request(request)
            })?;
        }
        self.needs_sync_ping |= transaction.get_last_local_version() != initial_version;
        self.advance_sync(transaction.get_store(), now, step);

        let mut output_bytes = 0;
        while output_bytes < max_output_bytes {
            let Some(message) = self.session.poll_message(transaction)? else { return Ok(()) };
            output_bytes += message.get_bulk_bytes() + size_of::<Message>();
            step.messages.push(message);
        }
        step.has_more = true;
        Ok(())
    }

    fn receive_message(&mut self, transaction: &mut StoreTransaction<'_>, message: Message) -> Result<()> {
        match (&self.counterpart, &message) {
            (Counterpart::Peer(_), _) => {}
            // A restored cloud may have lost what an earlier session acknowledged.
            (_, Message::Welcome(welcome)) => transaction.reset_acknowledgements(&welcome.seen),
            (_, Message::Seen(seen)) => transaction.record_acknowledgement(seen),
            _ => {}
        }
        Ok(self.session.receive(transaction, message)?)
    }

    fn check_peer(&self, transaction: &mut StoreTransaction<'_>, step: &mut Step) -> Result<()> {
        if let Counterpart::Peer(peer) = self.counterpart
            && membership::get_device(transaction, peer)?.is_some_and(|record| record.is_removed())
        {
            step.messages.push(Message::Close(CloseReason::DeviceRemoved));
            return Err(core::Error::PermissionDenied(format!("peer {peer} was removed from the household")).into());
        }
        Ok(())
    }

    fn handle_event(&mut self, transaction: &mut StoreTransaction<'_>, event: sync::Event, step: &mut Step) -> Result<()> {
        let hooks = match &mut self.counterpart {
            Counterpart::Cloud(hooks) => hooks.as_mut(),
            _ => None,
        };
        let mut confirmed_at = None;
        match event {
            sync::Event::Welcomed { head } => step.events.push(Event::Welcomed { head }),
            sync::Event::Rewound { fork } => step.events.push(Event::Rewound { fork }),
            sync::Event::LeaderHint { address } => step.events.push(Event::LeaderHint { address }),
            sync::Event::Synchronized => {
                (self.is_synchronized, confirmed_at) = (true, self.started_at);
                step.events.push(Event::Synchronized);
            }
            sync::Event::Pong { id } => {
                confirmed_at = self.ping_times.remove(&id);
                self.sync_ping_id.take_if(|sync_ping_id| *sync_ping_id == id);
            }
            sync::Event::Response { id, result } if self.caller_request_ids.remove(&id) => {
                step.events.push(Event::Response { id, result });
            }
            sync::Event::Response { id, result } => {
                return hooks.map_or(Ok(()), |hooks| hooks.handle_response(transaction, id, result));
            }
            sync::Event::Closed(reason) => {
                if let (Some(hooks), CloseReason::DeviceRemoved) = (hooks, &reason) {
                    hooks.handle_removal(transaction)?;
                }
                return Err(reason.into());
            }
        }
        hooks.zip(confirmed_at).map_or(Ok(()), |(hooks, sent_at)| hooks.handle_confirmation(transaction, sent_at))
    }

    /// A requested sync ends with a ping behind the last request or write that the actions made.
    fn advance_sync(&mut self, store: &Store, now: BootTime, step: &mut Step) {
        let needs_sync_ping = std::mem::take(&mut self.needs_sync_ping) && self.is_sync_requested;
        if std::mem::take(&mut self.needs_probe) || needs_sync_ping {
            let id = self.session.send_ping();
            self.ping_times.insert(id, now);
            self.sync_ping_id = needs_sync_ping.then_some(id).or(self.sync_ping_id);
        }
        let is_idle = self.get_hooks().is_none_or(|hooks| hooks.is_idle(store));
        if self.is_sync_requested && self.is_synchronized && self.sync_ping_id.is_none() && is_idle {
            self.is_sync_requested = false;
            step.events.push(Event::SyncCompleted);
        }
    }

    fn get_hooks(&self) -> Option<&CloudHooks> {
        match &self.counterpart {
            Counterpart::Cloud(hooks) => hooks.as_ref(),
            _ => None,
        }
    }
}

//! The part of a connection that repairs a damaged store.
//!
//! A rebuilt store shows nothing until it has downloaded its log, so the rebuild waits until the other side has shown that
//! it can deliver that. The session sends the `Hello` of an empty store, and continues as the rebuilt store's.
//!
//! A peer's log may be of another lineage, so a peer gets that `Hello` only after it has sent its own. Unless that shows
//! the store's epoch, an empty `Writes` at the store's cursor goes first. The peer refuses it if it lacks that cursor, so
//! its `Welcome` proves that it has the log.

use homestate_core::{
    Cursor, Knowledge,
    batch::BatchBuilder,
    knowledge::VersionVector,
    log::LogSource,
    sync::{Session, SessionKind},
    wire::{CloseReason, Message, Writes},
};

use super::{Event, Step};
use crate::{
    Error, Result, Store,
    store::{revocations::read_revocations, rewind::is_reuploading},
};

#[derive(Debug)]
pub(super) struct RepairSession {
    kind: SessionKind,
    /// How often the store had been rebuilt at the first step, or after this session's rebuild.
    pub rebuild_count: u64,
    /// Present while the store's rebuild waits for the other side's answer.
    handshake: Option<Box<RebuildHandshake>>,
    /// Present while salvaged writes may wait. See [`Store::finish_repair`].
    awaited_knowledge: Option<Knowledge>,
}

#[derive(Debug, Default)]
struct RebuildHandshake {
    /// They are applied after the rebuild.
    received: Vec<Message>,
    /// The store's cursor and `Hello`, until a peer's `Hello` arrives.
    deferred_hello: Option<(Cursor, Vec<Message>)>,
    /// The peer has been sent the store's cursor.
    awaits_peer_welcome: bool,
    /// The cloud has a later generation than the store has seen.
    is_cloud_restored: bool,
}

impl RebuildHandshake {
    /// Returns whether the cloud has accepted `store`.
    fn check_cloud(&mut self, store: &Store) -> Result<bool> {
        for message in &self.received {
            if let Message::Welcome(welcome) = message {
                let revocations = store.read(|transaction| read_revocations(transaction)).unwrap_or_default();
                let seen_generation = revocations.unwrap_or_default().restore_id.generation;
                self.is_cloud_restored = welcome.generation > seen_generation;
                let is_replaced = welcome.generation < seen_generation;
                return if is_replaced { Err(CloseReason::StaleGeneration.into()) } else { Ok(true) };
            }
        }
        Ok(false)
    }

    /// Returns whether the peer has shown that it has the log of `store`.
    fn check_peer_log(&mut self, store: &Store, step: &mut Step) -> Result<bool> {
        if self.awaits_peer_welcome {
            return Ok(self.received.iter().any(|message| matches!(message, Message::Welcome(_))));
        }
        if self.received.iter().any(|message| matches!(message, Message::Hello(hello) if hello.leaf.is_some())) {
            return Err(Error::Damaged("this peer is a leaf; sync with the cloud or another peer".to_owned()));
        }
        let peer_cursor = self.received.iter().find_map(|message| match message {
            Message::Hello(hello) => Some(hello.knowledge.cursor),
            // The peer needs a rebuild too, and has deferred its `Hello`.
            Message::Seen(_) if self.deferred_hello.is_some() => Some(Cursor::default()),
            _ => None,
        });
        let Some(peer_cursor) = peer_cursor else { return Ok(false) };
        let head = self.deferred_hello.iter().fold(store.get_confirmed_head(), |head, (own, _)| head.max(own.position));
        // A store under repair shows nothing, and can combine the downloads of several sessions.
        if !store.is_repairing() && peer_cursor.position < head {
            let cause = "this peer lacks a part of its log; sync with the cloud or another peer";
            return Err(Error::Damaged(cause.to_owned()));
        }
        if let Some((cursor, hello)) = self.deferred_hello.take() {
            self.awaits_peer_welcome = peer_cursor.epoch != cursor.epoch;
            if self.awaits_peer_welcome {
                step.messages.push(Message::Writes(Writes { batch: BatchBuilder::default().finish(), cursor }));
            }
            step.messages.extend(hello);
        }
        Ok(!self.awaits_peer_welcome)
    }
}

impl RepairSession {
    pub fn new(kind: SessionKind) -> Self {
        Self { kind, rebuild_count: 0, handshake: None, awaited_knowledge: None }
    }

    pub fn is_awaiting_handshake(&self) -> bool {
        self.handshake.is_some()
    }

    /// Sends the first messages of `session` for a store that needs a rebuild.
    pub fn begin_handshake(&mut self, store: &Store, session: &mut Session, step: &mut Step) -> Result<()> {
        let (hello, mut handshake) =
            (session.start_without_replica(store.build_rebuild_request())?, RebuildHandshake::default());
        if self.kind == SessionKind::Peer
            && !store.is_repairing()
            && let Ok((cursor, is_reuploading)) =
                store.read(|transaction| Ok((transaction.get_head()?, is_reuploading(transaction))))
            && cursor.position > 0
        {
            if is_reuploading {
                return Err(Error::Damaged("a restored cloud lacks a part of its log; sync with the cloud".to_owned()));
            }
            step.messages.push(Message::Seen(VersionVector::default()));
            handshake.deferred_hello = Some((cursor, hello));
        } else {
            step.messages.extend(hello);
        }
        self.handshake = Some(Box::new(handshake));
        Ok(())
    }

    /// Rebuilds the store once the other side has shown that it can deliver the log. Returns the messages to apply, or
    /// `None` while the rebuild waits.
    pub fn advance_handshake(
        &mut self,
        store: &Store,
        incoming: Vec<Message>,
        step: &mut Step,
    ) -> Result<Option<Vec<Message>>> {
        let Some(mut handshake) = self.handshake.take() else { return Ok(Some(incoming)) };
        for message in incoming {
            match message {
                Message::LeaderHint { address } if self.kind == SessionKind::Cloud => {
                    step.events.push(Event::LeaderHint { address })
                }
                Message::Close(reason) => return Err(self.record_refusal(store, reason)),
                message => handshake.received.push(message),
            }
        }
        let is_accepted = match self.kind {
            SessionKind::Cloud => handshake.check_cloud(store)?,
            SessionKind::Peer => handshake.check_peer_log(store, step)?,
        };
        if !is_accepted {
            self.handshake = Some(handshake);
            return Ok(None);
        }
        self.rebuild_count = store.rebuild_files(self.rebuild_count, handshake.is_cloud_restored)?;
        Ok(Some(handshake.received))
    }

    pub fn has_waiting_writes(&self) -> bool {
        self.awaited_knowledge.is_some()
    }

    /// Saves the salvaged writes whose dependencies have arrived. Returns whether the store has changed.
    pub fn finish_repair(&mut self, store: &Store) -> Result<bool> {
        store.finish_repair(self.kind == SessionKind::Cloud, &mut self.awaited_knowledge)
    }

    fn record_refusal(&self, store: &Store, reason: CloseReason) -> Error {
        if self.kind == SessionKind::Cloud {
            if let Err(error) = store.record_close_reason(reason.clone()) {
                tracing::warn!(%error, "the cloud's refusal was not stored");
            }
        } else if reason == CloseReason::DeviceRemoved {
            store.record_peer_refusal();
        }
        reason.into()
    }
}

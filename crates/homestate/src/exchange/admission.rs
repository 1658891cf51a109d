//! The start of a session of a store that needs a rebuild.
//!
//! A rebuilt store shows nothing until it has downloaded its log, so the rebuild waits until the other side has shown that
//! it can deliver that. The session sends the `Hello` of an empty store, and continues as the rebuilt store's.
//!
//! A peer's log may be of another lineage, so a peer gets that `Hello` only after it has sent its own. Unless that shows
//! the store's epoch, an empty `Writes` at the store's cursor goes first. The peer refuses it if it lacks that cursor, so
//! its `Welcome` proves that it has the log.

use homestate_core::{
    Cursor,
    batch::BatchBuilder,
    knowledge::VersionVector,
    log::LogSource,
    wire::{CloseReason, Message, Writes},
};

use super::{Event, Exchange, Step};
use crate::{BootTime, Error, Result, Store};

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// They are applied after the rebuild.
    received: Vec<Message>,
    /// The store's cursor and `Hello`, until a peer's `Hello` arrives.
    deferred_hello: Option<(Cursor, Vec<Message>)>,
    /// The peer has been sent the store's cursor.
    awaits_peer_welcome: bool,
    /// The cloud has a later generation than the store has seen.
    is_cloud_restored: bool,
}

impl Admission {
    /// Returns whether the peer has shown that it has the log of `store`.
    fn check_peer_log(&mut self, store: &Store, step: &mut Step) -> Result<bool> {
        if self.awaits_peer_welcome {
            return Ok(self.received.iter().any(|message| matches!(message, Message::Welcome(_))));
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

impl Exchange {
    /// Repairs the damage that `store` has found. Returns the messages to apply, or `None` while its rebuild waits.
    pub(super) fn repair_store(
        &mut self,
        store: &Store,
        now: BootTime,
        incoming: Vec<Message>,
        step: &mut Step,
    ) -> Result<Option<Vec<Message>>> {
        if self.admission.is_none() {
            if !store.has_found_damage() {
                return Ok(Some(incoming));
            }
            // The check may fail on the damage. It is repeated after the rebuild.
            if let Err(error @ Error::Core(_)) = store.read(|transaction| self.check_peer(transaction, step)) {
                return Err(error);
            }
            if !store.correct_pages()? {
                return Ok(Some(incoming));
            }
            if self.started_at.is_some() {
                return Err(Error::from_corruption("it needs a rebuild"));
            }
            self.start_session(store, now);
            // The stored parts of an interrupted transfer belong to the log that the rebuild discards.
            self.is_restored = true;
            self.admission = Some(Box::new(self.start_admission(store, step)?));
        }
        let mut admission = self.admission.take().unwrap_or_default();
        for message in incoming {
            match message {
                Message::LeaderHint { address } if self.is_cloud() => step.events.push(Event::LeaderHint { address }),
                Message::Close(reason) => return Err(self.record_refusal(store, reason)),
                message => admission.received.push(message),
            }
        }
        if !self.check_admission(store, &mut admission, step)? {
            self.admission = Some(admission);
            return Ok(None);
        }
        self.rebuild_count = store.rebuild_files(self.rebuild_count, admission.is_cloud_restored)?;
        Ok(Some(admission.received))
    }

    fn start_admission(&mut self, store: &Store, step: &mut Step) -> Result<Admission> {
        let hello = self.session.start_without_replica()?;
        if !self.is_cloud()
            && !store.is_repairing()
            && let Ok((cursor, is_reuploading)) =
                store.read(|transaction| Ok((transaction.get_head()?, transaction.is_reuploading())))
            && cursor.position > 0
        {
            if is_reuploading {
                return Err(Error::Damaged("a restored cloud lacks a part of its log; sync with the cloud".to_owned()));
            }
            step.messages.push(Message::Seen(VersionVector::default()));
            return Ok(Admission { deferred_hello: Some((cursor, hello)), ..Admission::default() });
        }
        step.messages.extend(hello);
        Ok(Admission::default())
    }

    fn record_refusal(&self, store: &Store, reason: CloseReason) -> Error {
        if self.is_cloud() {
            if let Err(error) = store.record_close_reason(reason.clone()) {
                tracing::warn!(%error, "the cloud's refusal was not stored");
            }
        } else if reason == CloseReason::DeviceRemoved {
            store.record_peer_refusal();
        }
        reason.into()
    }

    /// Returns whether the other side has shown that it accepts the store and can deliver its log.
    fn check_admission(&self, store: &Store, admission: &mut Admission, step: &mut Step) -> Result<bool> {
        if !self.is_cloud() {
            return admission.check_peer_log(store, step);
        }
        for message in &admission.received {
            if let Message::Welcome(welcome) = message {
                let revocations = store.read(|transaction| transaction.read_revocations()).unwrap_or_default();
                let seen_generation = revocations.unwrap_or_default().restore_id.generation;
                admission.is_cloud_restored = welcome.generation > seen_generation;
                let is_replaced = welcome.generation < seen_generation;
                return if is_replaced { Err(CloseReason::StaleGeneration.into()) } else { Ok(true) };
            }
        }
        Ok(false)
    }
}

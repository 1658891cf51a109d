//! The start of a session of a store that needs a rebuild.
//!
//! A rebuilt store shows nothing until it has downloaded its log, so the rebuild waits until the other side has shown that
//! it can deliver that. The session sends the `Hello` of an empty store, and continues as the rebuilt store's.

use homestate_core::wire::{CloseReason, Message};

use super::{Event, Exchange, Step};
use crate::{BootTime, Error, Result, Store};

impl Exchange {
    /// Repairs the damage that `store` has found. Returns the messages to apply, or `None` while its rebuild waits.
    pub(super) fn repair_store(
        &mut self,
        store: &Store,
        now: BootTime,
        incoming: Vec<Message>,
        step: &mut Step,
    ) -> Result<Option<Vec<Message>>> {
        if self.messages_before_rebuild.is_none() {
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
            step.messages.extend(self.session.start_without_replica()?);
        }
        let mut received = self.messages_before_rebuild.take().unwrap_or_default();
        for message in incoming {
            match message {
                Message::LeaderHint { address } if self.is_cloud() => step.events.push(Event::LeaderHint { address }),
                Message::Close(reason) => return Err(self.record_refusal(store, reason)),
                message => received.push(message),
            }
        }
        if !self.check_admission(store, &received)? {
            self.messages_before_rebuild = Some(received);
            return Ok(None);
        }
        self.rebuild_count = store.rebuild_files(self.rebuild_count)?;
        Ok(Some(received))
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

    /// Returns whether `received` shows that the other side accepts the store and can deliver its log.
    fn check_admission(&self, store: &Store, received: &[Message]) -> Result<bool> {
        for message in received {
            match message {
                Message::Welcome(welcome) if self.is_cloud() => {
                    let revocations = store.read(|transaction| transaction.read_revocations()).unwrap_or_default();
                    let is_replaced = welcome.generation < revocations.unwrap_or_default().restore_id.generation;
                    return if is_replaced { Err(CloseReason::StaleGeneration.into()) } else { Ok(true) };
                }
                Message::Hello(hello) if !self.is_cloud() => {
                    // A store under repair shows nothing, and can combine the downloads of several sessions.
                    if !store.is_repairing() && hello.knowledge.cursor.position < store.get_confirmed_head() {
                        let cause = "this peer lacks a part of its log; sync with the cloud or another peer";
                        return Err(Error::Damaged(cause.to_owned()));
                    }
                    return Ok(true);
                }
                _ => {}
            }
        }
        Ok(false)
    }
}

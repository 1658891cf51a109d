//! Stores the gate's reply and the log that follows it in the transaction of the actions' step, which saves a commit.

use homestate_core::{
    Position,
    sync::{Event, Session},
    wire::Message,
};

use super::{ConnectionState, Counterpart, Exchange, Input, MAX_INLINE_LOG_BYTES, Step};
use crate::{
    Result, Store, StoreTransaction,
    action::{ActionSession, PollInput},
};

struct LiveReplies<'a, 'b> {
    exchange: &'a mut Exchange,
    input: &'a mut Input<'b>,
    step: &'a mut Step,
    /// The result of [`Exchange::store_input`].
    stored: &'a mut Option<(Position, Option<u64>)>,
}

impl PollInput for LiveReplies<'_, '_> {
    fn store_messages(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        actions: &mut ActionSession,
    ) -> Result<Option<u64>> {
        let (_, download_count) = *self.stored.insert(self.exchange.store_input(transaction, self.input, self.step)?);
        self.input.events.retain(|event| {
            let is_reply = matches!(event, Event::Response { id, .. } if actions.has_request(*id));
            if is_reply {
                actions.handle_event(transaction.get_store(), event);
            }
            !is_reply
        });
        Ok(download_count)
    }

    fn get_session(&mut self) -> Option<&mut Session> {
        self.input.result.is_ok().then_some(&mut self.exchange.session)
    }
}

impl Exchange {
    /// As [`Self::store_input`], in one commit with a poll of the actions, which takes their replies from the events.
    /// Returns `None` and leaves `input` unless it is a few replies and a short live push, and the actions can run.
    pub(super) fn store_with_actions(
        &mut self,
        store: &Store,
        input: &mut Input<'_>,
        step: &mut Step,
    ) -> Result<Option<(Position, Option<u64>)>> {
        let (messages, is_reply) = (&input.incoming, |message: &Message| matches!(message, Message::Response { .. }));
        let is_live = self.state == ConnectionState::Synchronized
            && !store.is_repairing()
            && !self.repair.has_waiting_writes()
            && messages.iter().any(is_reply)
            && messages.iter().all(|message| {
                is_reply(message) || matches!(message, Message::Log(chunk) if chunk.required_head.is_none())
            })
            && messages.iter().map(Message::get_bulk_bytes).sum::<usize>() <= MAX_INLINE_LOG_BYTES
            && input.following_messages.size_hint().1 == Some(0);
        let Counterpart::Cloud(actions) = &mut self.counterpart else { return Ok(None) };
        let Some(mut actions) = actions.take_if(|_| is_live) else { return Ok(None) };
        let mut stored = None;
        let result = actions.poll(store, LiveReplies { exchange: self, input, step, stored: &mut stored });
        self.counterpart = Counterpart::Cloud(Some(actions));
        result.map(|()| stored)
    }
}

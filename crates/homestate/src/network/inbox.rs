//! The messages that a link has received and no step has applied.
//!
//! A step reads most of the key index, whatever the number of its writes. So on a link that is faster
//! than the store, a running step takes further log chunks from here. It then covers several times
//! as many writes as the messages that are in memory at once.

use std::{
    collections::VecDeque,
    task::Waker,
    time::{Duration, Instant},
};

use homestate_core::{Position, wire::Message};
use parking_lot::{Condvar, Mutex};

/// A log chunk of the full size fills it.
const CAPACITY_BYTES: usize = 192 << 10;
/// Bound what a running step takes, and so the time for which it blocks local writes.
const MAX_FOLLOWING_BYTES: usize = 3 << 20;
const MAX_FOLLOWING_DURATION: Duration = Duration::from_millis(20);
const MESSAGE_TIMEOUT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Inbox {
    queue: Mutex<Queue>,
    message_added: Condvar,
}

#[derive(Default)]
struct Queue {
    /// With their sizes.
    messages: VecDeque<(Message, usize)>,
    byte_count: usize,
    /// The task that stopped reading because the inbox was full.
    reader: Option<Waker>,
    /// From the last `Welcome`.
    remote_head: Position,
    /// The last bulk message was a log chunk that reached `remote_head`, so no other is likely to follow at once.
    is_caught_up: bool,
}

impl Queue {
    fn is_awaiting_message(&self) -> bool {
        self.messages.is_empty() && !self.is_caught_up
    }
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.queue.lock().messages.is_empty()
    }

    /// If there is no room, `reader` is woken when a running step makes some.
    pub fn has_room(&self, reader: &Waker) -> bool {
        let mut queue = self.queue.lock();
        queue.reader = (queue.byte_count >= CAPACITY_BYTES).then(|| reader.clone());
        queue.reader.is_none()
    }

    pub fn push_message(&self, message: Message, frame_bytes: usize) {
        let (mut queue, byte_count) = (self.queue.lock(), frame_bytes + size_of::<Message>());
        match &message {
            Message::Welcome(welcome) => (queue.remote_head, queue.is_caught_up) = (welcome.head, false),
            Message::Log(chunk) => queue.is_caught_up = chunk.through.position >= queue.remote_head,
            other => queue.is_caught_up &= other.get_bulk_bytes() == 0,
        }
        queue.byte_count += byte_count;
        queue.messages.push_back((message, byte_count));
        self.message_added.notify_one();
    }

    pub fn find_message(&self, is_match: impl Fn(&Message) -> bool) -> Option<Message> {
        self.queue.lock().messages.iter().map(|(message, _)| message).find(|message| is_match(message)).cloned()
    }

    /// Removes all messages. Also returns whether they filled the inbox.
    pub fn take_messages(&self) -> (Vec<Message>, bool) {
        let mut queue = self.queue.lock();
        let (messages, byte_count) = (std::mem::take(&mut queue.messages), std::mem::take(&mut queue.byte_count));
        queue.reader = None;
        (messages.into_iter().map(|(message, _)| message).collect(), byte_count >= CAPACITY_BYTES)
    }

    /// Removes the messages that arrive without a pause, until a response, which must not wait for
    /// those after it. The iterator blocks, unless the log has arrived to its end.
    pub fn take_following_messages(&self) -> impl Iterator<Item = Message> {
        let (mut taken_bytes, deadline) = (0, Instant::now() + MAX_FOLLOWING_DURATION);
        std::iter::from_fn(move || {
            let mut queue = (taken_bytes < MAX_FOLLOWING_BYTES).then(|| self.queue.lock())?;
            let deadline = deadline.min(Instant::now() + MESSAGE_TIMEOUT);
            self.message_added.wait_while_until(&mut queue, |queue| queue.is_awaiting_message(), deadline);
            let (message, byte_count) =
                queue.messages.pop_front_if(|(message, _)| !matches!(message, Message::Response { .. }))?;
            (queue.byte_count, taken_bytes) = (queue.byte_count - byte_count, taken_bytes + byte_count);
            queue.reader.take().into_iter().for_each(Waker::wake);
            Some(message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_takes_messages_until_a_response_a_pause_or_its_limit() {
        let inbox = Inbox::default();
        let response = Message::Response { id: 1, result: Err(homestate_core::Error::NotFound(String::new())) };
        for message in [Message::BacklogEnd, response.clone(), Message::BacklogEnd] {
            inbox.push_message(message, CAPACITY_BYTES);
        }
        assert!(!inbox.has_room(Waker::noop()));
        assert_eq!(inbox.take_following_messages().count(), 1);
        assert_eq!(inbox.take_messages(), (vec![response, Message::BacklogEnd], true));
        assert_eq!(inbox.take_following_messages().count(), 0);

        (0..4).for_each(|_| inbox.push_message(Message::BacklogEnd, MAX_FOLLOWING_BYTES / 3));
        assert_eq!(inbox.take_following_messages().count(), 3);
        assert!(!inbox.is_empty());
    }

    #[test]
    fn a_step_waits_for_no_chunk_after_the_head() {
        let inbox = Inbox::default();
        let welcome = Message::Welcome(homestate_core::wire::Welcome { head: 9, ..Default::default() });
        let build_chunk = |position| {
            let (after, epochs, records, assignments, required_head, required_writes) = Default::default();
            let through = homestate_core::Cursor { position, ..after };
            Message::Log(homestate_core::wire::LogChunk {
                actors: Vec::new(),
                through,
                after,
                epochs,
                records,
                assignments,
                required_head,
                required_writes,
            })
        };
        let messages = [welcome.clone(), build_chunk(8), build_chunk(9), Message::BacklogEnd, welcome];
        let is_awaiting = messages.map(|message| {
            inbox.push_message(message, 0);
            inbox.take_messages();
            inbox.queue.lock().is_awaiting_message()
        });
        assert_eq!(is_awaiting, [true, true, false, false, true]);
    }
}

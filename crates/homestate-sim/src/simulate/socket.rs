//! The server's end of a device's connection. As a real socket, it wakes its host only after an operation that would block.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    rc::Rc,
};

use homestate_core::wire::{CloseReason, Message};
use homestate_server::household::host::{Ending, OutputBuffer};

/// Set when a host needs a step.
pub type Waker = Rc<Cell<bool>>;

#[derive(Default)]
struct State {
    input: VecDeque<Message>,
    /// Queued by the host, with their lengths.
    output: VecDeque<(Message, usize)>,
    output_bytes: usize,
    /// Accepted from the host, and not yet on the network.
    accepted: VecDeque<Message>,
    max_accepted_count: usize,
    awaits_input: bool,
    awaits_room: bool,
    is_closed_by_device: bool,
    is_closed_by_server: bool,
    /// Set once the host has read a part of an upload.
    has_read_fragment: Rc<Cell<bool>>,
    /// The same flags of the device's other sessions that the host has had together with this one.
    concurrent_flags: Vec<Rc<Cell<bool>>>,
    /// Shard time has stepped past the lifetime of a partial upload.
    has_expired_upload: bool,
}

/// Clones share the connection.
#[derive(Clone)]
pub struct Socket {
    state: Rc<RefCell<State>>,
    waker: Waker,
    /// The number of restores before its cluster was created.
    pub generation: u64,
}

fn measure_message(message: &Message) -> usize {
    postcard::experimental::serialized_size(message).expect("a message is serializable")
}

impl OutputBuffer for Socket {
    fn get_queued_bytes(&self) -> usize {
        self.state.borrow().output_bytes
    }

    fn is_flushed(&self) -> bool {
        self.state.borrow().output.is_empty()
    }
}

impl Socket {
    pub fn new(waker: Waker, generation: u64, max_accepted_count: usize) -> Self {
        Self { state: Rc::new(RefCell::new(State { max_accepted_count, ..State::default() })), waker, generation }
    }

    /// Returns a connection that the server closes for `reason` at once.
    pub fn create_refused(generation: u64, reason: CloseReason) -> Self {
        let socket = Self::new(Waker::default(), generation, 1);
        socket.end_session(Ending::Close(reason));
        socket
    }

    /// Notes that one host has both sessions of one device. Returns false if it has closed this one.
    pub fn record_overlap(&self, other: &Self) -> bool {
        let (mut own, mut other) = (self.state.borrow_mut(), other.state.borrow_mut());
        if !own.is_closed_by_server {
            own.concurrent_flags.push(other.has_read_fragment.clone());
            other.concurrent_flags.push(own.has_read_fragment.clone());
        }
        !own.is_closed_by_server
    }

    pub fn record_upload_expiry(&self) {
        self.state.borrow_mut().has_expired_upload = true;
    }

    /// Reports whether the partial upload that the host described to this session can have been replaced or discarded.
    pub fn may_have_lost_upload(&self) -> bool {
        let state = self.state.borrow();
        state.has_expired_upload || state.concurrent_flags.iter().any(|has_read_fragment| has_read_fragment.get())
    }

    fn wake_if(&self, is_awaited: &mut bool) {
        self.waker.set(self.waker.get() | std::mem::take(is_awaited));
    }

    /// Called by the network.
    pub fn deliver_message(&self, message: Message) {
        let mut state = self.state.borrow_mut();
        state.input.push_back(message);
        self.wake_if(&mut state.awaits_input);
    }

    /// Called by the network.
    pub fn take_message(&self) -> Option<Message> {
        let mut state = self.state.borrow_mut();
        let message = state.accepted.pop_front()?;
        self.wake_if(&mut state.awaits_room);
        Some(message)
    }

    /// Called by the network, if the device's closure reaches the server.
    pub fn close(&self) {
        let mut state = self.state.borrow_mut();
        state.is_closed_by_device = true;
        self.wake_if(&mut state.awaits_input);
        self.wake_if(&mut state.awaits_room);
    }

    /// Reports whether the server may still send a message.
    pub fn is_open(&self) -> bool {
        let state = self.state.borrow();
        !state.is_closed_by_server || !state.accepted.is_empty()
    }

    pub fn receive_message(&self) -> Result<Option<(Message, usize)>, Ending> {
        let mut state = self.state.borrow_mut();
        let Some(message) = state.input.pop_front() else {
            state.awaits_input = true;
            return if state.is_closed_by_device { Err(Ending::Reset) } else { Ok(None) };
        };
        state.has_read_fragment.update(|has_read| has_read || matches!(message, Message::Fragment(_)));
        let byte_count = measure_message(&message);
        Ok(Some((message, byte_count)))
    }

    pub fn queue_message(&self, message: Message) {
        let (mut state, byte_count) = (self.state.borrow_mut(), measure_message(&message));
        state.output_bytes += byte_count;
        state.output.push_back((message, byte_count));
    }

    pub fn flush_output(&self) -> Result<(), Ending> {
        let state = &mut *self.state.borrow_mut();
        if state.is_closed_by_device {
            return Err(Ending::Reset);
        }
        while state.accepted.len() < state.max_accepted_count
            && let Some((message, byte_count)) = state.output.pop_front()
        {
            state.output_bytes -= byte_count;
            state.accepted.push_back(message);
        }
        state.awaits_room = !state.output.is_empty();
        Ok(())
    }

    /// The device opens a new connection where a real one would restart its session on this one.
    pub fn end_session(&self, ending: Ending) {
        let state = &mut *self.state.borrow_mut();
        state.is_closed_by_server = true;
        if !matches!(ending, Ending::Reset) {
            state.accepted.extend(state.output.drain(..).map(|(message, _)| message));
        }
        if let Ending::Close(reason) = ending {
            state.accepted.push_back(Message::Close(reason));
        }
    }
}

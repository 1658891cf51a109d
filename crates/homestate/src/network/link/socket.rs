//! Writes a link's queued frames, and reads frames into its inbox.

use std::task::{self, Poll};

use homestate_core::wire::Message;
use homestate_net::decode_frame;
use tokio::time::Instant;

use super::{Link, StepDue};
use crate::{
    Error,
    network::{connection::Input, transport::translate_error},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriteState {
    Flushed,
    Blocked,
    /// The input is still read, because it may have the reason for the close.
    Failed,
}

/// Nothing is read unless it is `Open`. Another state is reported after the messages that preceded it.
#[derive(Debug)]
pub(super) enum ReadState {
    Open,
    RestartRequested,
    Failed(Error),
}

impl ReadState {
    pub fn take_error(&mut self) -> Option<Error> {
        match std::mem::replace(self, Self::Open) {
            Self::Failed(error) => return Some(error),
            other => *self = other,
        }
        None
    }
}

impl Link {
    /// Writes and reads as far as the socket allows.
    pub(super) fn poll_socket(&mut self, task_context: &mut task::Context<'_>) {
        self.poll_output(task_context);
        let (initial_bytes, mut frame_count, mut heartbeat_count) = (self.framed.get_ref().get_received_bytes(), 0, 0);
        while matches!(self.read_state, ReadState::Open) && self.inbox.has_room(task_context.waker()) {
            let Poll::Ready(frame) = self.framed.poll_receive_frame(task_context) else { break };
            frame_count += 1;
            match frame.and_then(|frame| Ok((decode_frame(&frame)?, frame.len()))) {
                Ok((message, frame_bytes)) => {
                    heartbeat_count += usize::from(self.receive_message(message, frame_bytes))
                }
                Err(error) => self.read_state = ReadState::Failed(translate_error(&self.address, error)),
            }
        }
        // A heartbeat does not show that the node receives anything.
        let has_only_heartbeats = heartbeat_count > 0 && heartbeat_count == frame_count;
        if self.framed.get_ref().get_received_bytes() != initial_bytes && !has_only_heartbeats {
            if self.connection.liveness.has_hedged() {
                // After the step, the caller cancels its hedge.
                self.step_due = StepDue::Now;
            }
            self.connection.liveness.record_input(Instant::now());
            self.input_count += 1;
        }
    }

    fn poll_output(&mut self, task_context: &mut task::Context<'_>) {
        if self.write_state == WriteState::Failed {
            return;
        }
        let initial_bytes = self.framed.sent_bytes();
        let result = self.framed.poll_flush(task_context);
        if self.write_state == WriteState::Blocked && self.framed.sent_bytes() != initial_bytes {
            self.connection.liveness.record_output(Instant::now());
        }
        self.write_state = match result {
            Poll::Ready(Ok(())) => WriteState::Flushed,
            Poll::Ready(Err(_)) => WriteState::Failed,
            Poll::Pending => WriteState::Blocked,
        };
    }

    /// Returns whether `message` is a heartbeat.
    fn receive_message(&mut self, message: Message, frame_bytes: usize) -> bool {
        let is_cloud = self.connection.is_cloud();
        if is_cloud && matches!(message, Message::AwaitingArchive | Message::Welcome(_) | Message::Response { .. }) {
            self.set_archive_wait(matches!(message, Message::AwaitingArchive));
        }
        let input =
            self.connection.receive_message(message, frame_bytes, self.framed.get_missing_bytes(), Instant::now());
        if is_cloud {
            *self.context.download_end_time.lock() = self.connection.congestion.estimate_download_end();
        }
        match input {
            Input::Heartbeat => return true,
            Input::Keepalive => {}
            Input::Restart => self.read_state = ReadState::RestartRequested,
            Input::Addresses(list) if is_cloud => self.context.update_route(|route| route.accept_from_cloud(list)),
            Input::Addresses(list) => self.context.update_route(|route| route.book.accept_from_peer(list)),
            Input::Message(message) => self.inbox.push_message(message, frame_bytes),
        }
        false
    }

    fn set_archive_wait(&self, is_waiting: bool) {
        if self.context.sync_state.borrow().is_awaiting_archive != is_waiting {
            self.context.update_sync_state(|state| state.is_awaiting_archive = is_waiting);
        }
    }
}

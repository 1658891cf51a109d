//! One direction of a connection: encoded messages in order, with random delays and a limited bandwidth.

use std::{collections::VecDeque, hash::Hasher as _};

use anyhow::Result;
use homestate_core::{
    contract,
    request::Request,
    wire::{
        Fragment, FragmentKind, Message,
        resumption::{MIN_PREVIEWED_BYTES, build_preview},
    },
};

use rand::Rng as _;

use super::network::StepContext;

struct Frame {
    bytes: Vec<u8>,
    /// When its first and its last byte arrive.
    arrival_ms: [u64; 2],
    previewed_bytes: usize,
}

#[derive(Default)]
pub struct Stream {
    frames: VecDeque<Frame>,
}

impl Stream {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn send_message(&mut self, message: &Message, context: &mut StepContext<'_>) -> Result<()> {
        let bytes = postcard::to_stdvec(message)?;
        context.history.trace.write(&bytes);
        if let Some((Request::Contract(contract::Request::Submit { submission, attempt, .. }), _)) =
            message.get_request()
        {
            let is_overtaking = attempt.overtaking_cursor.is_some();
            context.history.outcomes.record_send(submission, is_overtaking)?;
            if is_overtaking {
                context.history.count_event("message.overtaking_submission");
            }
        }
        match message {
            Message::Packed(_) => context.history.count_event("message.packed"),
            Message::Staged(_) => context.history.count_event("message.staged"),
            Message::Fragment(Fragment { kind: FragmentKind::Remainder { .. }, .. }) => {
                context.history.count_event("message.remainder");
            }
            Message::Fragment(_) => context.history.count_event("message.fragment"),
            Message::RequiredPart(_) => context.history.count_event("message.required_part"),
            Message::Welcome(welcome) if welcome.is_backlog_shared => {
                context.history.count_event("message.shared_backlog")
            }
            Message::Pong { id: 0, head: 1.. } => context.history.count_event("message.upload_pause"),
            Message::FrameProgress => context.history.count_event("message.frame_progress"),
            Message::OutOfBandLedgers(_) => context.history.count_event("message.out_of_band_ledgers"),
            _ => {}
        }
        let previous_ms = self.frames.back().map_or(0, |frame| frame.arrival_ms[1]);
        let start_ms = previous_ms.max(context.now_ms + context.random.random_range(0..=context.max_delay_ms));
        let end_ms = start_ms + context.link_bytes_per_ms.map_or(0, |rate| bytes.len() as u64 / rate);
        self.frames.push_back(Frame { bytes, arrival_ms: [start_ms, end_ms], previewed_bytes: 0 });
        Ok(())
    }

    /// Returns the whole frames that have arrived, and a preview of the next. Unlike a real one, it has no delay.
    pub fn receive_messages(&mut self, now_ms: u64) -> Result<Vec<Message>> {
        let frames = std::iter::from_fn(|| self.frames.pop_front_if(|frame| frame.arrival_ms[1] <= now_ms));
        let mut messages = frames.map(|frame| postcard::from_bytes(&frame.bytes)).collect::<Result<Vec<_>, _>>()?;
        if let Some(Frame { bytes, arrival_ms: [start_ms, end_ms], previewed_bytes }) = self.frames.front_mut()
            && bytes.len() >= MIN_PREVIEWED_BYTES
            && now_ms > *start_ms
        {
            let byte_count = bytes.len() * (now_ms - *start_ms) as usize / (*end_ms - *start_ms) as usize;
            if let Some(preview) = build_preview(&bytes[..byte_count], *previewed_bytes) {
                messages.push(preview);
                *previewed_bytes = byte_count;
            }
        }
        Ok(messages)
    }
}

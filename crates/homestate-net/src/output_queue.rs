//! The unsent frames of a connection.
//!
//! A batch goes to several devices and an entry to several followers, so a large payload is queued
//! by reference. Everything else is encoded once, into one buffer. An empty queue holds no memory.

use std::{collections::VecDeque, io::IoSlice};

use bytes::{Buf, Bytes};
use postcard::ser_flavors::Flavor;
use serde::Serialize;

use crate::{Error, Result, encoding::append_bytes, input_buffer::HEADER_BYTES, shared_bytes};

/// A shorter payload is cheaper to copy than to track.
const MIN_SHARED_BYTES: usize = 4 << 10;
/// Holds a reply and the live push that follows it.
const INITIAL_CAPACITY_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct OutputQueue {
    copied: Vec<u8>,
    /// How much of `copied` has been sent.
    copied_offset: usize,
    /// Each payload with the offset in `copied` at which it belongs. None is empty.
    shared: VecDeque<(usize, Bytes)>,
    shared_bytes: usize,
}

impl OutputQueue {
    /// Queues `message` as a frame, or nothing if that fails or its body exceeds `limit`.
    pub fn push_message<T: Serialize + ?Sized>(&mut self, message: &T, limit: usize) -> Result<()> {
        self.push_frame(limit, |queue| postcard::serialize_with_flavor(message, queue))
    }

    /// As [`Self::push_message`], for a body that is already encoded.
    pub fn push_body(&mut self, body: &Bytes, limit: usize) -> Result<()> {
        self.push_frame(limit, |mut queue| shared_bytes::with_source(body, |bytes| queue.try_extend(bytes)))
    }

    fn push_frame(&mut self, limit: usize, push_body: impl FnOnce(&mut Self) -> postcard::Result<()>) -> Result<()> {
        self.discard_sent_bytes();
        let (start, shared_count, shared_bytes) = (self.copied.len(), self.shared.len(), self.shared_bytes);
        self.copied.reserve(INITIAL_CAPACITY_BYTES.saturating_sub(start));
        self.copied.extend_from_slice(&[0; HEADER_BYTES]);
        let initial_bytes = self.remaining();
        let error = match (push_body(self), self.remaining() - initial_bytes) {
            (Err(error), _) => Error::MalformedFrame(error.to_string()),
            (Ok(()), byte_count) if byte_count > limit => Error::FrameTooLarge { byte_count, limit },
            (Ok(()), byte_count) => {
                self.copied[start..][..HEADER_BYTES].copy_from_slice(&(byte_count as u32).to_le_bytes());
                return Ok(());
            }
        };
        self.copied.truncate(start);
        self.shared.truncate(shared_count);
        self.shared_bytes = shared_bytes;
        Err(error)
    }

    /// Keeps a queue that is never empty within twice its unsent bytes.
    fn discard_sent_bytes(&mut self) {
        if self.copied_offset > self.copied.len() / 2 {
            let byte_count = std::mem::take(&mut self.copied_offset);
            self.copied.drain(..byte_count);
            self.shared.iter_mut().for_each(|(offset, _)| *offset -= byte_count);
        }
    }

    pub fn iter_chunks(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = self.copied_offset;
        let payloads = self.shared.iter().map(|(offset, payload)| (*offset, &payload[..]));
        let pairs = payloads.chain([(self.copied.len(), &[][..])]);
        let chunks =
            pairs.flat_map(move |(end, payload)| [&self.copied[std::mem::replace(&mut start, end)..end], payload]);
        chunks.filter(|chunk| !chunk.is_empty())
    }

    #[cfg(test)]
    pub fn get_capacity(&self) -> usize {
        self.shared.capacity() + self.copied.capacity()
    }
}

impl Flavor for &mut OutputQueue {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.copied.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match (bytes.len() >= MIN_SHARED_BYTES).then(|| shared_bytes::share_field(bytes)).flatten() {
            Some(payload) => {
                self.shared_bytes += payload.len();
                self.shared.push_back((self.copied.len(), payload));
            }
            None => append_bytes(&mut self.copied, bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

impl Buf for OutputQueue {
    fn remaining(&self) -> usize {
        self.copied.len() - self.copied_offset + self.shared_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.iter_chunks().next().unwrap_or_default()
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        slices.iter_mut().zip(self.iter_chunks()).map(|(slice, chunk)| *slice = IoSlice::new(chunk)).count()
    }

    fn advance(&mut self, mut byte_count: usize) {
        if byte_count == self.remaining() {
            return *self = Self::default();
        }
        while let Some((offset, payload)) = self.shared.front_mut()
            && byte_count > *offset - self.copied_offset
        {
            byte_count -= *offset - std::mem::replace(&mut self.copied_offset, *offset);
            let sent_bytes = byte_count.min(payload.len());
            payload.advance(sent_bytes);
            (byte_count, self.shared_bytes) = (byte_count - sent_bytes, self.shared_bytes - sent_bytes);
            self.shared.pop_front_if(|(_, payload)| payload.is_empty());
        }
        self.copied_offset += byte_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize)]
    struct Field(#[serde(with = "shared_bytes")] Bytes);

    fn build_fields() -> ([Field; 5], Vec<u8>) {
        let fields = [10, 50_000, 0, 4_096, 7].map(|length| Field(vec![length as u8; length].into()));
        let body = postcard::to_stdvec(&fields).unwrap();
        (fields, [&(body.len() as u32).to_le_bytes(), &body[..]].concat())
    }

    #[test]
    fn large_fields_are_not_copied_and_an_empty_queue_holds_no_memory() {
        let (fields, expected) = build_fields();
        for step_bytes in [1, 14, 5_000, expected.len()] {
            let mut queue = OutputQueue::default();
            queue.push_message(&fields, 1 << 20).unwrap();
            let is_shared =
                |field: &Field| queue.shared.iter().any(|(_, payload)| payload.as_ptr() == field.0.as_ptr());
            assert_eq!(fields.each_ref().map(is_shared), [false, true, false, true, false]);
            let mut actual = Vec::new();
            while queue.has_remaining() {
                actual.extend(queue.copy_to_bytes(step_bytes.min(queue.remaining())));
            }
            assert_eq!(actual, expected);
            assert_eq!(queue.get_capacity(), 0);
        }
    }

    #[test]
    fn a_queue_that_is_never_empty_stays_small_and_omits_a_frame_above_the_limit() {
        let ((fields, frame), mut queue, mut actual) = (build_fields(), OutputQueue::default(), Vec::new());
        for index in 0..1_000 {
            queue.push_message(&fields, 1 << 20).unwrap();
            assert!(matches!(queue.push_message(&fields, 50_000), Err(Error::FrameTooLarge { limit: 50_000, .. })));
            actual.extend(queue.copy_to_bytes(queue.remaining() - 1 - index * 31));
        }
        assert!(queue.get_capacity() < 2 * INITIAL_CAPACITY_BYTES);
        actual.extend(queue.copy_to_bytes(queue.remaining()));
        assert!(actual == frame.repeat(1_000));
    }
}

//! The unsent bytes of a connection.
//!
//! A batch goes to several devices and an entry to several followers, so a large payload is queued
//! by reference. Everything else is copied. An empty queue holds no memory.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
};

use bytes::{Buf, Bytes, BytesMut};

use crate::shared_bytes;

/// A shorter payload is cheaper to copy than to track.
const MIN_SHARED_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct OutputQueue {
    /// None is empty.
    segments: VecDeque<Bytes>,
    /// Follows `segments`.
    tail: BytesMut,
    segment_bytes: usize,
}

impl OutputQueue {
    pub fn push_bytes(&mut self, bytes: Bytes) {
        if bytes.len() < MIN_SHARED_BYTES {
            return self.tail.extend_from_slice(&bytes);
        }
        self.segment_bytes += self.tail.len() + bytes.len();
        self.segments.extend([self.tail.split().freeze(), bytes].into_iter().filter(|segment| !segment.is_empty()));
    }

    #[cfg(test)]
    pub fn get_capacity(&self) -> usize {
        self.segments.capacity() + self.tail.capacity()
    }
}

impl io::Write for OutputQueue {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match (bytes.len() >= MIN_SHARED_BYTES).then(|| shared_bytes::share_field(bytes)).flatten() {
            Some(shared) => self.push_bytes(shared),
            None => self.tail.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Buf for OutputQueue {
    fn remaining(&self) -> usize {
        self.segment_bytes + self.tail.len()
    }

    fn chunk(&self) -> &[u8] {
        self.segments.front().map_or(&self.tail, |segment| segment)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let chunks = self.segments.iter().map(|segment| &segment[..]).chain([&self.tail[..]]);
        let pairs = slices.iter_mut().zip(chunks.filter(|chunk| !chunk.is_empty()));
        pairs.map(|(slice, chunk)| std::mem::replace(slice, IoSlice::new(chunk))).count()
    }

    fn advance(&mut self, mut byte_count: usize) {
        if byte_count == self.remaining() {
            return *self = Self::default();
        }
        self.segment_bytes = self.segment_bytes.saturating_sub(byte_count);
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.len() <= byte_count) {
            byte_count -= segment.len();
        }
        match self.segments.front_mut() {
            Some(segment) => segment.advance(byte_count),
            None => self.tail.advance(byte_count),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::*;

    #[derive(Serialize)]
    struct Field(#[serde(with = "shared_bytes")] Bytes);

    #[test]
    fn large_fields_are_not_copied_and_an_empty_queue_holds_no_memory() {
        let fields = [10, 50_000, 0, 4_096, 7].map(|length| Field(vec![length as u8; length].into()));
        let expected = postcard::to_stdvec(&fields).unwrap();
        for step_bytes in [1, 14, 5_000, expected.len()] {
            let mut queue = postcard::to_io(&fields, OutputQueue::default()).unwrap();
            let is_shared = |field: &Field| queue.segments.iter().any(|segment| segment.as_ptr() == field.0.as_ptr());
            assert_eq!(fields.each_ref().map(is_shared), [false, true, false, true, false]);
            let mut actual = Vec::new();
            while queue.has_remaining() {
                actual.extend(queue.copy_to_bytes(step_bytes.min(queue.remaining())));
            }
            assert_eq!(actual, expected);
            assert_eq!((queue.segments.capacity(), queue.tail.capacity()), (0, 0));
        }
    }
}

//! The received bytes of a connection that no returned frame holds yet.
//!
//! A frame's bytes are copied once, into an allocation of the size that its header states. The batch in it then goes to
//! the Raft log, the store and other connections by reference. An empty buffer holds no memory.

use bytes::{Buf, Bytes, BytesMut};

pub(crate) const HEADER_BYTES: usize = 4;
/// The most that is allocated on the strength of a length header alone.
const MAX_RESERVE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct InputBuffer {
    /// Starts at a frame's header.
    current: BytesMut,
    /// What arrived with the end of a frame that took several reads. `current` is then exactly that frame.
    following: BytesMut,
}

/// Returns the length of the frame that starts `bytes`, with its header, once that is complete.
fn parse_frame_length(bytes: &[u8]) -> Option<usize> {
    Some((u32::from_le_bytes(*bytes.first_chunk()?) as usize).saturating_add(HEADER_BYTES))
}

/// Copies `bytes`, which start at a frame's header, into a buffer that has room for the rest of their last frame.
fn allocate_frames(bytes: &[u8]) -> BytesMut {
    let mut end = 0;
    while let Some(length) = bytes.get(end..).and_then(parse_frame_length) {
        end = end.saturating_add(length);
    }
    let mut buffer = BytesMut::with_capacity(end.clamp(bytes.len(), bytes.len() + MAX_RESERVE_BYTES));
    buffer.extend_from_slice(bytes);
    buffer
}

impl InputBuffer {
    /// Returns the stated length of the next frame's body, and what has arrived from that body on.
    pub fn get_next_body(&self) -> Option<(usize, &[u8])> {
        let (header, body) = self.current.split_first_chunk()?;
        Some((u32::from_le_bytes(*header) as usize, body))
    }

    /// Returns how many bytes the next frame still lacks, or 0 if its length has not arrived.
    pub fn get_missing_bytes(&self) -> usize {
        self.get_next_body().map_or(0, |(body_bytes, body)| body_bytes.saturating_sub(body.len()))
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.current.len() + self.following.len()
    }

    /// Call it only when [`Self::take_body`] returns `None`.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        if self.current.is_empty() {
            return self.current = allocate_frames(bytes);
        }
        let (header, bytes) = bytes.split_at(HEADER_BYTES.saturating_sub(self.current.len()).min(bytes.len()));
        self.current.extend_from_slice(header);
        let missing_bytes = self.get_missing_bytes();
        let (body, following) = bytes.split_at(missing_bytes.min(bytes.len()));
        if self.current.capacity() - self.current.len() < body.len() {
            self.current.reserve(missing_bytes.min(MAX_RESERVE_BYTES));
        }
        self.current.extend_from_slice(body);
        self.following = allocate_frames(following);
    }

    /// Removes the next frame if it is complete, and returns its body.
    pub fn take_body(&mut self) -> Option<Bytes> {
        let (body_bytes, _) = self.get_next_body().filter(|(body_bytes, body)| body.len() >= *body_bytes)?;
        self.current.advance(HEADER_BYTES);
        let body = if self.current.len() == body_bytes {
            std::mem::replace(&mut self.current, std::mem::take(&mut self.following))
        } else {
            self.current.split_to(body_bytes)
        };
        Some(body.freeze())
    }

    pub fn into_bytes(mut self) -> Bytes {
        self.current.unsplit(self.following);
        self.current.freeze()
    }

    #[cfg(test)]
    pub fn get_capacity(&self) -> usize {
        self.current.capacity() + self.following.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_returned_whatever_the_reads_and_a_header_reserves_a_bounded_amount() {
        let bodies = [0, 3, 70_000, 0, 1, 3 << 20, 9].map(|length| vec![length as u8; length]);
        let stream = bodies.each_ref().map(|body| [&(body.len() as u32).to_le_bytes(), &body[..]].concat()).concat();
        for read_bytes in [1, 2, 5, 11, 4_096, 70_017, stream.len()] {
            let (mut buffer, mut actual) = (InputBuffer::default(), Vec::new());
            for bytes in stream.chunks(read_bytes) {
                buffer.push_bytes(bytes);
                actual.extend(std::iter::from_fn(|| buffer.take_body()));
            }
            assert!(actual == bodies && buffer.get_capacity() == 0, "read_bytes {read_bytes}");
        }
        let mut buffer = InputBuffer::default();
        buffer.push_bytes(&[255; 10]);
        assert!(buffer.get_capacity() <= 10 + MAX_RESERVE_BYTES);
    }
}

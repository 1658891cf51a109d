//! A reusable buffer that the disk can read without a copy through the page cache.

use std::ops::{Deref, DerefMut};

/// Direct I/O needs its address, offset and length to be multiples of this.
pub const PAGE_BYTES: usize = 4 << 10;
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// Bytes that start at a multiple of [`PAGE_BYTES`] in memory.
#[derive(Default)]
pub struct AlignedBuffer {
    /// Padding up to `start`, and then the contents.
    storage: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// `write` may only add bytes to the vector, whose existing bytes are not the buffer's contents alone.
    pub fn append(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let capacity = self.storage.capacity();
        write(&mut self.storage);
        if self.storage.capacity() != capacity {
            self.reallocate();
        }
    }

    /// New bytes are zero.
    pub fn resize(&mut self, length: usize) {
        let end = self.start + length;
        self.append(|storage| storage.resize(end, 0));
    }

    /// Keeps only the bytes from `offset` on, and frees the memory of an unusually large write.
    pub fn remove_prefix(&mut self, offset: usize) {
        let is_oversized = self.len() > MAX_RETAINED_BYTES;
        self.storage.drain(self.start..self.start + offset);
        if is_oversized {
            self.reallocate();
        }
    }

    fn reallocate(&mut self) {
        let mut storage = Vec::<u8>::with_capacity(self.len() + self.len() / 2 + 2 * PAGE_BYTES);
        let start = storage.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        storage.resize(start, 0);
        storage.extend_from_slice(self);
        *self = Self { storage, start };
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contents_stay_aligned_while_the_buffer_grows_and_shrinks() {
        let (mut buffer, mut expected) = (AlignedBuffer::default(), Vec::new());
        for (byte, length) in (1..).zip([1, 5_000, 128 << 10, MAX_RETAINED_BYTES + 1, 3]) {
            buffer.append(|output| output.extend(vec![byte; length]));
            expected.extend(vec![byte; length]);
            let removed_bytes = expected.len().saturating_sub(100);
            assert!(*buffer == *expected && buffer.as_ptr().addr().is_multiple_of(PAGE_BYTES));
            buffer.remove_prefix(removed_bytes);
            expected.drain(..removed_bytes);
        }
        assert!(buffer.storage.capacity() < 128 << 10);
    }
}

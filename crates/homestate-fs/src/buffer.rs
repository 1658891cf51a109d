//! A reusable buffer that the disk can read without a copy through the page cache.

use std::ops::{Deref, DerefMut};

/// Direct I/O needs its address, offset and length to be multiples of this.
pub const PAGE_BYTES: usize = 4 << 10;
const MAX_RETAINED_BYTES: usize = 4 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Bytes that start at a multiple of [`PAGE_BYTES`] in memory.
#[derive(Default)]
pub struct AlignedBuffer {
    /// Padding up to `start`, and then the contents.
    storage: Vec<u8>,
    start: usize,
    uses_huge_pages: bool,
}

impl AlignedBuffer {
    /// For a buffer that serves many large writes. A direct write pins each page, and gives the disk one segment for each.
    pub fn with_huge_pages() -> Self {
        let mut buffer = Self { uses_huge_pages: true, ..Self::default() };
        // A hypervisor may take milliseconds to supply the page, which no write should wait for.
        buffer.resize(1);
        buffer.resize(0);
        buffer
    }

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
        let capacity = self.len() + self.len() / 2 + PAGE_BYTES;
        let mut storage = match self.uses_huge_pages {
            true => allocate_huge_pages(capacity),
            false => allocate_pages(capacity),
        };
        let start = storage.len();
        storage.extend_from_slice(self);
        (self.storage, self.start) = (storage, start);
    }
}

/// Returns a vector that ends at a page boundary, and has room for `capacity` more bytes.
fn allocate_pages(capacity: usize) -> Vec<u8> {
    let mut storage = Vec::<u8>::with_capacity(capacity + PAGE_BYTES);
    storage.resize(storage.as_ptr().addr().wrapping_neg() % PAGE_BYTES, 0);
    storage
}

/// As [`allocate_pages`]. The padding is zeroed by the allocator, which need not touch it.
fn allocate_huge_pages(capacity: usize) -> Vec<u8> {
    let capacity = capacity.next_multiple_of(HUGE_PAGE_BYTES);
    let mut storage = vec![0_u8; capacity + HUGE_PAGE_BYTES];
    let start = storage.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
    #[cfg(target_os = "linux")]
    // SAFETY: the range is within `storage`, and the advice does not change its contents. A failure costs only speed.
    unsafe {
        libc::madvise(storage[start..].as_mut_ptr().cast(), capacity, libc::MADV_HUGEPAGE);
    }
    storage.truncate(start);
    storage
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
        [AlignedBuffer::default(), AlignedBuffer::with_huge_pages()].into_iter().for_each(check_alignment);
    }

    fn check_alignment(mut buffer: AlignedBuffer) {
        let mut expected = Vec::new();
        for (byte, length) in (1..).zip([1, 5_000, 128 << 10, MAX_RETAINED_BYTES + 1, 3]) {
            buffer.append(|output| output.extend(vec![byte; length]));
            expected.extend(vec![byte; length]);
            let removed_bytes = expected.len().saturating_sub(100);
            assert!(*buffer == *expected && buffer.as_ptr().addr().is_multiple_of(PAGE_BYTES));
            buffer.remove_prefix(removed_bytes);
            expected.drain(..removed_bytes);
        }
        assert!(buffer.storage.capacity() < if buffer.uses_huge_pages { 3 * HUGE_PAGE_BYTES } else { 128 << 10 });
    }
}

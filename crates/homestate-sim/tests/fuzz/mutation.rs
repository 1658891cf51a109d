//! The heap cap, and random edits of encoded documents.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use proptest::{collection::vec, prelude::*, sample::Index};
use serde::{Serialize, de::DeserializeOwned};

/// Each concurrent test may hold one batch's decompressed values.
pub const MAX_HEAP_BYTES: usize = 96 << 20;

/// Fails an allocation beyond the cap, which aborts the test process.
struct CappedAllocator(AtomicUsize);

// SAFETY: every call is passed to `System` unchanged, or fails with a null pointer.
unsafe impl GlobalAlloc for CappedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if self.0.fetch_add(layout.size(), Relaxed).saturating_add(layout.size()) > MAX_HEAP_BYTES {
            return std::ptr::null_mut();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        self.0.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CappedAllocator = CappedAllocator(AtomicUsize::new(0));

/// An offset, a byte, and how many times it is inserted. A count of 0 overwrites.
pub type Edit = (Index, u8, usize);

pub fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    vec((any::<Index>(), prop_oneof![any::<u8>(), Just(0xff)], prop_oneof![3 => Just(0), 1 => 1..9usize]), 1..4)
}

pub fn apply_edits(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    for &(index, byte, count) in edits {
        let offset = index.index(bytes.len());
        bytes.splice(offset..offset + usize::from(count == 0), vec![byte; count.max(1)]);
    }
    bytes
}

/// Returns the edited message, unless the frame decoder rejects it.
pub fn mutate_frame<T: Serialize + DeserializeOwned>(message: &T, edits: &[Edit]) -> Option<T> {
    homestate_net::decode_frame(&Bytes::from(apply_edits(postcard::to_stdvec(message).unwrap(), edits))).ok()
}

pub fn build_config(min_case_count: u32) -> ProptestConfig {
    let config = ProptestConfig::default();
    ProptestConfig { cases: config.cases.max(min_case_count), failure_persistence: None, ..config }
}

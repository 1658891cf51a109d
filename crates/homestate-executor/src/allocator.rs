//! Keeps the small blocks that an executor's thread has freed for its next allocations.
//!
//! A cycle allocates the same few blocks for each of its commits, and then frees them all. glibc keeps seven of each size
//! for a thread, so most came from its sorted bins, whose neighbors are not in the processor's cache. Only an environment
//! variable raises that count, and other allocators handle a reconnect's large buffers worse. See `journal/gate-time.md`.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr::{self, null_mut},
};

/// A class has the usable size of a chunk of glibc, so rounding up to it wastes nothing.
const MIN_BLOCK_BYTES: usize = 24;
const CLASS_STEP_BYTES: usize = 16;
const CLASS_COUNT: usize = 96;
/// `malloc` gives at least this alignment.
const ALIGNMENT: usize = align_of::<u64>();
/// Of one class in one thread.
const MAX_LIST_BYTES: usize = 16 << 10;

/// Free blocks of one class. Each starts with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    /// How many more blocks it takes. It is 0 in a thread without a [`ThreadCache`].
    free_count: Cell<usize>,
}

thread_local! {
    /// It has no destructor, so it is usable while a thread exits, and its first use does not allocate.
    static FREE_LISTS: [FreeList; CLASS_COUNT] =
        const { [const { FreeList { head: Cell::new(null_mut()), free_count: Cell::new(0) } }; CLASS_COUNT] };
}

impl FreeList {
    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        let block = Some(self.head.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push_block` has written the address, and the list has owned the block since.
        self.head.set(unsafe { block.cast::<*mut u8>().read() });
        self.free_count.set(self.free_count.get() + 1);
        Some(block)
    }

    /// Returns whether the list has taken `block`.
    ///
    /// # Safety
    /// `block` is unused, and [`System`] has allocated it with the layout of this list's class.
    #[inline]
    unsafe fn push_block(&self, block: *mut u8) -> bool {
        let Some(free_count) = self.free_count.get().checked_sub(1) else { return false };
        self.free_count.set(free_count);
        unsafe { block.cast::<*mut u8>().write(self.head.replace(block)) };
        true
    }
}

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = layout.size().saturating_sub(MIN_BLOCK_BYTES).div_ceil(CLASS_STEP_BYTES);
    (class < CLASS_COUNT && layout.align() <= ALIGNMENT).then_some(class)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    Layout::from_size_align(MIN_BLOCK_BYTES + class * CLASS_STEP_BYTES, ALIGNMENT).expect("the size is small")
}

/// Returns the layout with which [`System`] allocates a block of `layout`, in any thread.
#[inline]
fn get_system_layout(layout: Layout) -> Layout {
    find_class(layout).map_or(layout, get_class_layout)
}

/// The system's allocator with a cache in each thread of an [`Executor`](crate::Executor). A program that runs a node
/// makes it the `#[global_allocator]`.
pub struct CachingAllocator;

// SAFETY: every block is from `System` with `get_system_layout`, which is at least as large and as aligned as requested,
// and returns to it with the same layout. In between, a freed block belongs to one list of one thread.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let cached = find_class(layout).and_then(|class| FREE_LISTS.with(|lists| lists[class].pop_block()));
        cached.unwrap_or_else(|| unsafe { System.alloc(get_system_layout(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !find_class(layout).is_some_and(|class| FREE_LISTS.with(|lists| unsafe { lists[class].push_block(block) })) {
            unsafe { System.dealloc(block, get_system_layout(layout)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc_zeroed(get_system_layout(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_class(layout), find_class(new_layout)) {
                (None, None) => System.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Enables the calling thread's cache until it is dropped. A thread has at most one.
pub(crate) struct ThreadCache(());

impl ThreadCache {
    pub fn enable() -> Self {
        FREE_LISTS.with(|lists| {
            for (class, list) in lists.iter().enumerate() {
                list.free_count.set(MAX_LIST_BYTES / get_class_layout(class).size());
            }
        });
        Self(())
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        FREE_LISTS.with(|lists| {
            for (class, list) in lists.iter().enumerate() {
                while let Some(block) = list.pop_block() {
                    // SAFETY: that is the condition of `push_block`.
                    unsafe { System.dealloc(block, get_class_layout(class)) };
                }
                list.free_count.set(0);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_cached_blocks() -> usize {
        let count_blocks = |list: &FreeList| {
            // SAFETY: as in `pop_block`.
            let read_next = |block: &*mut u8| (!block.is_null()).then(|| unsafe { block.cast::<*mut u8>().read() });
            std::iter::successors(Some(list.head.get()), read_next).count() - 1
        };
        FREE_LISTS.with(|lists| lists.iter().map(count_blocks).sum())
    }

    #[test]
    fn blocks_keep_their_bytes_and_alignment_through_every_size() {
        let _cache = ThreadCache::enable();
        for alignment in [1, 8, 64] {
            let sizes = (1..2 * CLASS_COUNT * CLASS_STEP_BYTES).step_by(7);
            let mut layout = Layout::from_size_align(1, alignment).unwrap();
            // SAFETY: each access is within `layout`, which is that of `block`.
            unsafe {
                let mut block = CachingAllocator.alloc_zeroed(layout);
                let mut expected = 0;
                for size in sizes.clone().chain(sizes.rev()) {
                    block = CachingAllocator.realloc(block, layout, size);
                    let bytes = std::slice::from_raw_parts(block, size.min(layout.size()));
                    assert!(bytes.iter().all(|byte| *byte == expected) && block.addr().is_multiple_of(alignment));
                    (layout, expected) = (Layout::from_size_align(size, alignment).unwrap(), size as u8);
                    block.write_bytes(expected, size);
                }
                CachingAllocator.dealloc(block, layout);
            }
        }
    }

    #[test]
    fn a_thread_keeps_a_bounded_number_of_blocks_while_its_cache_is_enabled() {
        let layout = get_class_layout(3);
        // SAFETY: each block is freed once, with its layout.
        let allocate_and_free = |count| unsafe {
            let blocks = Vec::from_iter((0..count).map(|_| CachingAllocator.alloc(layout)));
            assert_eq!(std::collections::BTreeSet::from_iter(&blocks).len(), count);
            blocks.into_iter().for_each(|block| CachingAllocator.dealloc(block, layout));
            count_cached_blocks()
        };
        assert_eq!(allocate_and_free(10), 0);
        let cache = ThreadCache::enable();
        assert_eq!([10, 5, 1000].map(allocate_and_free), [10, 10, MAX_LIST_BYTES / layout.size()]);
        drop(cache);
        assert_eq!(allocate_and_free(10), 0);
    }
}

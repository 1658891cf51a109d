//! The compressed form of some bytes, shared by the clones of their owner. It is no part of the owner's value.

use std::{
    fmt,
    hash::{Hash, Hasher},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;

use super::compress_frame;

/// Fewer bytes are never compressed alone.
const MIN_CACHED_BYTES: usize = 1000;

#[derive(Clone, Default)]
pub(super) struct FrameCache(Option<Arc<OnceLock<Option<Bytes>>>>);

impl FrameCache {
    pub fn enable(&mut self, byte_count: usize) {
        if byte_count >= MIN_CACHED_BYTES {
            self.0.get_or_insert_default();
        }
    }

    /// Every call passes the same `bytes`.
    pub fn get_or_compress(&self, bytes: &[u8]) -> Option<Bytes> {
        let compress = || compress_frame(bytes).map(|frame| frame.into_boxed_slice().into());
        self.0.as_ref().map_or_else(compress, |frame| frame.get_or_init(compress).clone())
    }
}

impl PartialEq for FrameCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for FrameCache {}

impl Hash for FrameCache {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for FrameCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FrameCache")
    }
}

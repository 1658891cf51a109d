//! The value column: the concatenated values of a batch, compressed together.

use std::{cell::Cell, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe,
};

use super::build_error;
use crate::{Result, limits::MAX_BATCH_VALUE_BYTES};

const COMPRESSION_LEVEL: i32 = 1;
/// Below this size compression saves less than it costs.
const MIN_COMPRESSED_INPUT_BYTES: usize = 1024;
/// A larger scratch buffer is freed after use.
const MAX_SCRATCH_BYTES: usize = 1 << 20;

// A zstd context takes longer to create than a small batch takes to code, so each thread keeps one.
thread_local! {
    static COMPRESSOR: Cell<Option<Compressor<'static>>> = const { Cell::new(None) };
    static DECOMPRESSOR: Cell<Option<Decompressor<'static>>> = const { Cell::new(None) };
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueColumn {
    raw_length: u32,
    /// One or more zstd frames, or the values themselves if its length equals `raw_length`.
    #[serde(with = "crate::shared_bytes")]
    bytes: Bytes,
}

/// Returns one zstd frame, which may be longer than `bytes`.
pub(crate) fn compress_frame(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut compressor = COMPRESSOR.take().or_else(|| Compressor::new(COMPRESSION_LEVEL).ok())?;
    let frame = compressor.compress(bytes).ok()?;
    COMPRESSOR.set(Some(compressor));
    Some(frame)
}

impl ValueColumn {
    pub(crate) fn compress(values: Vec<u8>) -> Self {
        Self::compress_frames(values, &[])
    }

    pub(super) fn from_uncompressed(values: Vec<u8>) -> Self {
        let raw_length = u32::try_from(values.len()).expect("a batch holds less than 4 GiB of values");
        Self { raw_length, bytes: values.into_boxed_slice().into() }
    }

    /// Starts another frame at each of the increasing offsets `frame_starts`.
    pub(super) fn compress_frames(values: Vec<u8>, frame_starts: &[usize]) -> Self {
        let raw_length = u32::try_from(values.len()).expect("a batch holds less than 4 GiB of values");
        let compress = || {
            let (mut compressed, mut start) = (Vec::new(), 0);
            for &end in frame_starts.iter().chain([&values.len()]) {
                let frame = compress_frame(&values[std::mem::replace(&mut start, end)..end])?;
                if compressed.is_empty() { compressed = frame } else { compressed.extend(frame) }
            }
            (compressed.len() < values.len()).then_some(compressed)
        };
        let compressed = (values.len() >= MIN_COMPRESSED_INPUT_BYTES).then(compress).flatten();
        Self { raw_length, bytes: compressed.unwrap_or(values).into_boxed_slice().into() }
    }

    /// Returns each frame as a column, or `None` if there are fewer than two or one cannot stand alone.
    pub(super) fn split_frames(&self) -> Option<Vec<Self>> {
        let (mut remaining, mut frames) = (self.is_compressed().then(|| self.bytes.clone())?, Vec::new());
        while !remaining.is_empty() {
            let raw_length = zstd_safe::get_frame_content_size(&remaining).ok()??.try_into().ok()?;
            let length = zstd_safe::find_frame_compressed_size(&remaining).ok()?;
            frames.push(Some(Self { raw_length, bytes: remaining.split_to(length) }).filter(Self::is_compressed)?);
        }
        (frames.len() > 1).then_some(frames)
    }

    /// Returns a function from a range of the decompressed values to a part of the column that holds it, and that
    /// part's offset. The part is one frame, or else the whole column.
    pub fn build_frame_selector(&self) -> impl Fn(Range<usize>) -> (usize, Self) {
        let mut end = 0;
        let frames = self.split_frames().into_iter().flatten().map(|frame| {
            let start = end;
            end += frame.raw_length as usize;
            (start..end, frame)
        });
        let frames: Vec<_> = frames.collect();
        move |range| match frames.get(frames.partition_point(|(bounds, _)| bounds.end < range.end)) {
            Some((bounds, frame)) if bounds.start <= range.start => (bounds.start, frame.clone()),
            _ => (0, self.clone()),
        }
    }

    /// Fails if a receiver refuses to decompress the column.
    pub fn validate_length(&self) -> Result<()> {
        if self.is_compressed() && self.raw_length as usize > MAX_BATCH_VALUE_BYTES {
            return Err(build_error(&format!("{} bytes of values exceed {MAX_BATCH_VALUE_BYTES}", self.raw_length)));
        }
        Ok(())
    }

    /// Returns a function from a range to its values, which keeps one decompressed frame. Like
    /// [`Self::with_stored_values`], it accepts any length.
    pub(crate) fn build_stored_reader(&self) -> impl FnMut(Range<usize>) -> Result<Bytes> {
        let (select_frame, mut offset, mut values) = (self.build_frame_selector(), 0, Bytes::new());
        move |range| {
            if range.start < offset || range.end > offset + values.len() {
                let (frame_offset, frame) = select_frame(range.clone());
                (offset, values) = (frame_offset, frame.decompress_stored()?);
            }
            if range.end > offset + values.len() {
                return Err(build_error("a value is truncated"));
            }
            Ok(values.slice(range.start - offset..range.end - offset))
        }
    }

    /// Rebuilds a column from [`Self::get_raw_length`] and [`Self::get_stored_bytes`].
    pub fn from_parts(raw_length: u32, stored_bytes: Bytes) -> Self {
        Self { raw_length, bytes: stored_bytes }
    }

    pub fn get_raw_length(&self) -> u32 {
        self.raw_length
    }

    pub fn get_stored_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_encoded_bytes(&self) -> usize {
        4 + self.bytes.len()
    }

    pub fn decompress(&self) -> Result<Bytes> {
        self.validate_length().and_then(|()| self.decompress_stored())
    }

    fn decompress_stored(&self) -> Result<Bytes> {
        if !self.is_compressed() {
            return Ok(self.bytes.clone());
        }
        let mut values = Vec::new();
        self.decompress_into(&mut values)?;
        Ok(values.into())
    }

    /// Calls `read` with the decompressed values, without allocating.
    pub fn with_decompressed<T>(&self, read: impl FnOnce(&[u8]) -> T) -> Result<T> {
        self.validate_length().and_then(|()| self.with_stored_values(read))
    }

    /// As [`Self::with_decompressed`], for a column of any length. It must come from the replica's own log.
    pub fn with_stored_values<T>(&self, read: impl FnOnce(&[u8]) -> T) -> Result<T> {
        if !self.is_compressed() {
            return Ok(read(&self.bytes));
        }
        let mut values = SCRATCH.take();
        let result = self.decompress_into(&mut values).map(|()| read(&values));
        if values.capacity() <= MAX_SCRATCH_BYTES {
            SCRATCH.set(values);
        }
        result
    }

    fn is_compressed(&self) -> bool {
        self.bytes.len() != self.raw_length as usize
    }

    fn decompress_into(&self, values: &mut Vec<u8>) -> Result<()> {
        let raw_length = self.raw_length as usize;
        values.clear();
        values.reserve_exact(raw_length);
        let mut decompressor = DECOMPRESSOR.take().unwrap_or_default();
        let result = decompressor.decompress_to_buffer(&self.bytes, values);
        DECOMPRESSOR.set(Some(decompressor));
        match result {
            Ok(length) if length == raw_length => Ok(()),
            Ok(length) => Err(build_error(&format!("values have {length} bytes, expected {raw_length}"))),
            Err(error) => Err(build_error(&format!("values do not decompress: {error}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selected_frame_holds_the_range() {
        let values: Vec<u8> = (0..6_000).map(|index| (index / 100) as u8).collect();
        let column = ValueColumn::compress_frames(values.clone(), &[2_000, 4_000]);
        for (range, expected) in
            [(0..10, 0..2_000), (2_000..4_000, 2_000..4_000), (5_999..6_000, 4_000..6_000), (1_999..2_001, 0..6_000)]
        {
            let (offset, frame) = column.build_frame_selector()(range);
            assert_eq!((offset, &frame.decompress().unwrap()[..]), (expected.start, &values[expected]));
        }
    }
}

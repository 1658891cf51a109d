//! What an open store has written to its WAL or recovered from it.
//!
//! A page gets its own checksum only when the VFS writes it to the database file. If another SQLite client
//! checkpoints the WAL of a killed process, its pages arrive there without one. A digest of exactly those pages, in the
//! witness, tells them from damage. Release 0.2.0 seals them, so its checkpoint is recognized by [`PageHashes`].

use std::collections::BTreeMap;

use super::page::{self, Condition, Page};

/// The [content hash](page::compute_content_hash) of each page that a checkpoint copies, by its number.
pub(super) type PageHashes = BTreeMap<u32, u64>;

#[derive(Clone, Copy, Default)]
struct FrameSummary {
    page_number: u32,
    /// The size of the database if the frame ends a transaction.
    page_count: u32,
    /// Of the whole page. `None` until its first read, and after a failed write.
    checksum: Option<u64>,
    content_hash: u64,
    is_unsealed: bool,
}

#[derive(Default)]
pub(super) struct WalFrames(Vec<FrameSummary>);

impl FrameSummary {
    fn set_page(&mut self, page: Option<&Page>) {
        self.checksum = page.map(|page| page::compute_checksum(page, 0));
        self.content_hash = page.map_or(0, |page| page::compute_content_hash(*page));
        self.is_unsealed = page.is_some_and(|page| !page::has_own_crc(page));
    }

    fn compute_digest(&self) -> u64 {
        let checksum = self.checksum.filter(|_| self.is_unsealed);
        checksum.map_or(0, |checksum| page::compute_checksum(&checksum.to_le_bytes(), self.page_number))
    }
}

/// Returns 0 for a page that is sealed.
pub(super) fn compute_page_digest(page: &Page, page_number: u32) -> u64 {
    let mut summary = FrameSummary { page_number, ..FrameSummary::default() };
    summary.set_page(Some(page));
    summary.compute_digest()
}

impl WalFrames {
    fn get_frame(&mut self, index: usize) -> &mut FrameSummary {
        self.0.resize(self.0.len().max(index + 1), FrameSummary::default());
        &mut self.0[index]
    }

    pub fn record_header(&mut self, index: usize, header: &[u8]) {
        let frame = self.get_frame(index);
        (frame.page_number, frame.page_count) = (page::read_u32(header, 0), page::read_u32(header, 4));
    }

    /// `page` is `None` after a failed write.
    pub fn record_page(&mut self, index: usize, page: Option<&Page>) {
        self.get_frame(index).set_page(page);
    }

    /// `bytes` are a page, alone or after its header. The first read of a frame from an earlier process is SQLite's
    /// recovery, which reads both and checks them.
    pub fn check_page(&mut self, index: usize, bytes: &mut [u8]) -> Condition {
        let (header, page) = bytes.split_last_chunk_mut().expect("`bytes` end with a page");
        if let Some(expected) = self.get_frame(index).checksum {
            return page::check_bytes(page, 0, expected);
        }
        if !header.is_empty() {
            self.record_header(index, header);
        }
        self.record_page(index, Some(page));
        Condition::Intact
    }

    /// Returns the combined digest and the hashes of the pages that a checkpoint of the first `frame_count` frames copies.
    pub fn summarize_pages(&self, frame_count: usize) -> (u64, PageHashes) {
        let frames = self.0.get(..frame_count).unwrap_or_default();
        let page_count = frames.last().map_or(0, |frame| frame.page_count);
        let copied_frames = frames.iter().filter(|frame| frame.page_number <= page_count);
        let last_frames: BTreeMap<_, _> = copied_frames.map(|frame| (frame.page_number, frame)).collect();
        let digest = last_frames.values().fold(0, |combined, frame| combined ^ frame.compute_digest());
        (digest, last_frames.into_iter().map(|(page_number, frame)| (page_number, frame.content_hash)).collect())
    }
}

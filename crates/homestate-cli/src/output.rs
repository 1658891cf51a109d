//! The result of a command: text for people, one JSON object for scripts, and an exit code.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use homestate_core::token::ReadToken;
use serde::Serialize;

use crate::daemon::ShownReads;

#[derive(Default)]
pub struct Output {
    json: Option<String>,
    text: String,
    pub exit_code: u8,
    /// The store's directory, and the reads that the output shows.
    reads: Option<(PathBuf, Vec<ReadToken>)>,
    /// It is a listing without entries.
    pub is_empty_listing: bool,
}

impl Output {
    pub fn new(value: &impl Serialize, text: impl Into<String>) -> Self {
        let json = serde_json::to_string(value).expect("command results have only string keys");
        Self { json: Some(json), text: text.into(), ..Self::default() }
    }

    /// `tokens` count for the later commands of the store in `directory` once this is printed.
    pub fn with_reads(self, directory: &Path, tokens: Vec<ReadToken>) -> Self {
        Self { reads: Some((directory.to_owned(), tokens)), ..self }
    }

    pub fn print(&self, is_json: bool) -> io::Result<()> {
        let reads = self
            .reads
            .as_ref()
            .map(|(directory, tokens)| PendingReads::begin(directory, tokens, self.is_empty_listing))
            .transpose()?;
        match if is_json { self.json.as_deref().unwrap_or("") } else { self.text.trim_end_matches('\n') } {
            "" => {}
            content => writeln!(io::stdout().lock(), "{content}")?,
        }
        reads.into_iter().for_each(PendingReads::record);
        Ok(())
    }
}

/// The reads of an output that is not printed whole yet. Its reader may run a write after any line.
pub struct PendingReads<'a> {
    directory: &'a Path,
    reads: ShownReads,
}

impl<'a> PendingReads<'a> {
    /// Call it before the first byte is printed, and print nothing if it fails. See [`homestate::Caller::begin_reads`].
    pub fn begin(directory: &'a Path, tokens: &[ReadToken], is_empty: bool) -> io::Result<Self> {
        let reads = ShownReads { tokens: tokens.to_vec(), is_empty, is_printed: false };
        reads.record(directory).map(|()| Self { directory, reads })
    }

    /// Call it after the last byte is printed.
    pub fn record(self) {
        record_printed_reads(self.directory, self.reads.tokens, self.reads.is_empty);
    }
}

/// Call it after the last byte of reads that were begun.
pub fn record_printed_reads(directory: &Path, tokens: Vec<ReadToken>, is_empty: bool) {
    if (ShownReads { tokens, is_empty, is_printed: true }).record(directory).is_err() {
        tracing::warn!("this read is not remembered, so pass its token to a write with --replaces");
    }
}

/// Escapes the control characters of stored text, so that it cannot drive the terminal.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\n' | '\t' => escaped.push(character),
            _ if character.is_control() => escaped.extend(character.escape_default()),
            _ => escaped.push(character),
        }
    }
    escaped
}

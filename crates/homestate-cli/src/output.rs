//! The result of a command: text for people, one JSON object for scripts, and an exit code.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use homestate::Caller;
use homestate_core::token::ReadToken;
use serde::Serialize;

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
            .map(|(directory, tokens)| PendingReads::begin(directory, tokens, self.is_empty_listing));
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
    caller: Caller,
    tokens: &'a [ReadToken],
    is_empty: bool,
}

impl<'a> PendingReads<'a> {
    /// Call it before the first byte is printed. See [`Caller::begin_reads`].
    pub fn begin(directory: &Path, tokens: &'a [ReadToken], is_empty: bool) -> Self {
        let caller = Caller::for_commands(directory);
        caller.begin_reads(tokens, is_empty);
        Self { caller, tokens, is_empty }
    }

    /// Call it after the last byte is printed.
    pub fn record(self) {
        self.caller.record_shown_reads(self.tokens, self.is_empty);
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

//! The result of a command: text for people, one JSON object for scripts, and an exit code.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use homestate::Caller;
use homestate_core::token::{Coverage, ReadToken, Selector};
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
        let result = match if is_json { self.json.as_deref().unwrap_or("") } else { self.text.trim_end_matches('\n') } {
            "" => Ok(()),
            content => writeln!(io::stdout().lock(), "{content}"),
        };
        self.reads
            .iter()
            .for_each(|(directory, tokens)| record_reads(directory, tokens, result.is_ok(), self.is_empty_listing));
        result
    }
}

/// Unless `is_printed`, a listing counts only as begun, because its reader may have had a part of it.
pub fn record_reads(directory: &Path, tokens: &[ReadToken], is_printed: bool, is_empty: bool) {
    let convert = |token: &ReadToken| match token.read.selector {
        _ if is_printed => Some(token.clone()),
        Selector::Prefix(_) => Some(token.clone().with_coverage(Coverage::NoItems)),
        Selector::Key { .. } => None,
    };
    Caller::for_commands(directory).record_shown_reads(&Vec::from_iter(tokens.iter().filter_map(convert)), is_empty);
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

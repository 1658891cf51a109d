//! The result of a command: text for people, one JSON object for scripts, and an exit code.

use std::io::{self, Write};

use serde::Serialize;

#[derive(Default)]
pub struct Output {
    json: Option<String>,
    text: String,
    pub exit_code: u8,
}

impl Output {
    pub fn new(value: &impl Serialize, text: impl Into<String>) -> Self {
        let json = serde_json::to_string(value).expect("command results have only string keys");
        Self { json: Some(json), text: text.into(), exit_code: 0 }
    }

    pub fn print(&self, is_json: bool) -> io::Result<()> {
        match if is_json { self.json.as_deref().unwrap_or("") } else { self.text.trim_end_matches('\n') } {
            "" => Ok(()),
            content => writeln!(io::stdout().lock(), "{content}"),
        }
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

//! One progress line on standard error, shown only on a terminal and only for a slow command.

use std::{
    io::{IsTerminal, Write, stderr},
    time::{Duration, Instant},
};

use crate::logging::LogWriter;

pub const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// Erases its line when dropped.
pub struct ProgressLine {
    updated_at: Instant,
    is_visible: bool,
}

impl ProgressLine {
    pub fn start() -> Self {
        Self { updated_at: Instant::now(), is_visible: false }
    }

    pub fn is_enabled(&self) -> bool {
        stderr().is_terminal()
    }

    pub fn update(&mut self, text: &str) {
        if self.updated_at.elapsed() >= UPDATE_INTERVAL && self.is_enabled() {
            let _ = LogWriter.write(format!("\r\x1b[K{text}").as_bytes());
            (self.updated_at, self.is_visible) = (Instant::now(), true);
        }
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        if self.is_visible {
            let _ = LogWriter.write(b"\r\x1b[K");
        }
    }
}

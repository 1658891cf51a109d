//! The phases of a reconnect, which add up to its duration.

use serde::{Deserialize, Serialize};

/// The last three run concurrently, so each counts only the time after the earlier ones have ended.
pub const PHASES: [&str; 7] =
    ["failed attempts", "TCP", "admission and TLS", "hello", "upload", "decisions", "download"];

/// A connection that a light device has established.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLog {
    /// When its dial began, and when TCP and TLS were established.
    pub times_s: [f64; 3],
    pub server_index: Option<usize>,
    /// When a node first relayed one of its sessions.
    pub relayed_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReconnectTrace {
    pub is_light: bool,
    pub start_s: f32,
    /// When each of `PHASES` ended. A production device's dials are not observed, and count as its hello.
    pub ends_s: [f32; PHASES.len()],
    /// What the link and the script need.
    pub minimum_s: f32,
    /// The required bytes, by `Direction`.
    pub byte_counts: [u32; 2],
    /// Of the last connection.
    pub server_index: Option<usize>,
    pub is_relayed: bool,
}

impl ReconnectTrace {
    pub fn get_end_s(&self) -> f64 {
        self.ends_s[PHASES.len() - 1].into()
    }

    pub fn get_excess_s(&self) -> f64 {
        self.get_end_s() - f64::from(self.start_s + self.minimum_s)
    }

    /// A phase that never began has no duration.
    pub fn get_duration_s(&self, phase_index: usize) -> f64 {
        let start_s = phase_index.checked_sub(1).map_or(self.start_s, |index| self.ends_s[index]);
        if start_s.is_finite() { (self.ends_s[phase_index] - start_s).into() } else { 0.0 }
    }
}

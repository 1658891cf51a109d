//! Files, locks and clocks on Linux, Android and Apple's systems.

pub mod clock;
pub mod files;
pub mod lock_file;

//! The error type of the core. Refusals of actions are typed outcomes, not errors.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The caller's input is invalid or past a limit. Nothing was changed.
    #[error("{0}")]
    InvalidInput(String),
    /// The principal may not make this request. Nothing was changed.
    #[error("permission denied: {0}")]
    PermissionDenied(String),
    /// The request names something that does not exist.
    #[error("not found: {0}")]
    NotFound(String),
    /// Received or stored bytes do not decode.
    #[error("malformed data: {0}")]
    Malformed(String),
    /// The other side sent a well-formed message that the protocol does not allow.
    #[error("protocol violation: {0}")]
    Protocol(String),
    /// The store behind a trait failed.
    #[error("storage failure: {0}")]
    Storage(String),
    /// The next leader has appended to the log. It is a normal end of an authority, and the outcome
    /// of its last round is not reported.
    #[error("the household's leader has changed: {0}")]
    LeaderChanged(String),
    /// A device's stored bytes fail their checks.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// A device's transaction failed for lack of space.
    #[error("the disk is full; the last change was not saved, and every earlier one is kept")]
    DiskFull,
    /// The household may not grow by this much, because of its quota or the cloud's disks.
    #[error("{0}")]
    QuotaExceeded(String),
    /// The request cannot be answered yet. Nothing was changed. The sync protocol lacks it, so no device receives it.
    #[error("{0}")]
    Unavailable(String),
    /// See [`crate::item::OnUnread::Refuse`]. `key` is in its stored form. Nothing was changed, and no device receives it.
    #[error(
        "key {key:?} has another writer's version; pass the token of a read in `replaces` or in an action's `reads`, or set \
         `overwrite`"
    )]
    UnreadVersion { key: String },
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}

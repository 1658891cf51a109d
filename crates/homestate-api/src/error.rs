//! The error of every operation. A refused or held action is a result, not an error.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidInput,
    Unauthenticated,
    PermissionDenied,
    NotFound,
    /// The current state does not allow the operation.
    Conflict,
    /// The household's storage quota or the cloud's disks have no room. Nothing was changed.
    QuotaExceeded,
    /// The cloud or a peer could not be reached in time. The request may be retried.
    Unavailable,
    Internal,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize, JsonSchema)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    /// The cause, for people.
    #[serde(rename = "error")]
    pub message: String,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }

    pub fn invalid_input(message: impl ToString) -> Self {
        Self::new(ErrorCode::InvalidInput, message)
    }
}

impl From<homestate_core::Error> for Error {
    fn from(error: homestate_core::Error) -> Self {
        let code = match error {
            homestate_core::Error::InvalidInput(_) => ErrorCode::InvalidInput,
            homestate_core::Error::PermissionDenied(_) => ErrorCode::PermissionDenied,
            homestate_core::Error::NotFound(_) => ErrorCode::NotFound,
            homestate_core::Error::QuotaExceeded(_) => ErrorCode::QuotaExceeded,
            homestate_core::Error::Unavailable(_) => ErrorCode::Unavailable,
            _ => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

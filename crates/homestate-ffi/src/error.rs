//! The errors that foreign callers can tell apart. A held or refused action is not an error.

use homestate::Error;
use homestate_api::ErrorCode;

pub type Result<T, E = HomestateError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum HomestateError {
    #[error("{0}")]
    InvalidInput(String),
    #[error("{0}")]
    PermissionDenied(String),
    #[error("{0}")]
    NotFound(String),
    /// The cloud or the peer was not reached in time. The call may be repeated.
    #[error("{0}")]
    Unavailable(String),
    /// Another process or handle has the store open.
    #[error("{0}")]
    Locked(String),
    /// A storage failure, such as a full disk.
    #[error("{0}")]
    Internal(String),
    /// The household's storage quota has no room: a write was not saved, or saved writes wait on this device.
    #[error("{0}")]
    QuotaExceeded(String),
    /// The current state does not allow the operation. Nothing was changed.
    #[error("{0}")]
    Conflict(String),
}

impl From<homestate_api::Error> for HomestateError {
    fn from(error: homestate_api::Error) -> Self {
        let variant = match error.code {
            ErrorCode::InvalidInput => Self::InvalidInput,
            ErrorCode::Unauthenticated | ErrorCode::PermissionDenied => Self::PermissionDenied,
            ErrorCode::NotFound => Self::NotFound,
            ErrorCode::Conflict => Self::Conflict,
            ErrorCode::QuotaExceeded => Self::QuotaExceeded,
            ErrorCode::Unavailable => Self::Unavailable,
            ErrorCode::Internal => Self::Internal,
        };
        variant(error.message)
    }
}

impl From<Error> for HomestateError {
    fn from(error: Error) -> Self {
        match error {
            Error::AlreadyJoined { .. } | Error::DeviceClosed => Self::InvalidInput(error.to_string()),
            Error::NotJoined { .. } => Self::NotFound(error.to_string()),
            Error::Locked { .. } => Self::Locked(error.to_string()),
            error => homestate_api::Error::from(error).into(),
        }
    }
}

impl From<homestate_core::Error> for HomestateError {
    fn from(error: homestate_core::Error) -> Self {
        Error::Core(error).into()
    }
}

impl From<serde_json::Error> for HomestateError {
    fn from(error: serde_json::Error) -> Self {
        Self::InvalidInput(format!("invalid JSON: {error}"))
    }
}

//! The errors that foreign callers can tell apart. A held or refused action is not an error.

use homestate::{CloseReason, Error};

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
}

impl From<Error> for HomestateError {
    fn from(error: Error) -> Self {
        use homestate_core::Error as Core;
        let variant = match error {
            Error::Core(Core::InvalidInput(_)) | Error::AlreadyJoined { .. } | Error::DeviceClosed => {
                Self::InvalidInput
            }
            Error::Core(Core::PermissionDenied(_))
            | Error::Untrusted { .. }
            | Error::Closed(CloseReason::DeviceRemoved | CloseReason::HouseholdDeleted) => Self::PermissionDenied,
            Error::Core(Core::QuotaExceeded(_)) | Error::Closed(CloseReason::Failed(Core::QuotaExceeded(_))) => {
                Self::QuotaExceeded
            }
            Error::Core(Core::NotFound(_)) | Error::NotJoined { .. } => Self::NotFound,
            Error::Connection { .. } | Error::Closed(_) | Error::Timeout { .. } | Error::CertificateExpired => {
                Self::Unavailable
            }
            Error::Locked { .. } => Self::Locked,
            _ => Self::Internal,
        };
        variant(error.to_string())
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

//! The error type of the device library. Refusals of actions are typed outcomes, not errors.

use std::{io, path::PathBuf};

use homestate_core::wire::CloseReason;

const CORRUPTION_SUFFIX: &str = "; a sync repairs it";

/// The result of this library's calls.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. A refused action is a status, and not an error.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Invalid input, a denied permission, malformed data or a protocol violation.
    #[error(transparent)]
    Core(homestate_core::Error),
    /// Stored bytes fail their checks. The next sync repairs the store.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// A repair would discard writes that may be intact, or a sync would send a spend that a missing rollback guard may
    /// lack. See [`crate::Options::accept_loss`].
    #[error("{0}")]
    LossNotAccepted(String),
    /// The directory has no store.
    #[error("{} holds no device; join a household first", .directory.display())]
    NotJoined {
        /// The store's directory.
        directory: PathBuf,
    },
    /// A join was given the directory of an existing store.
    #[error("{} already holds a device", .directory.display())]
    AlreadyJoined {
        /// The store's directory.
        directory: PathBuf,
    },
    /// A store has one open handle at a time.
    #[error("the store in {} is locked: another process or handle has it open", .directory.display())]
    Locked {
        /// The store's directory.
        directory: PathBuf,
    },
    /// A report of `failed` or `not_run` was refused, because the effect may still happen.
    #[error("{request_id:?} has a pending effect: its handler is running; report after it has ended")]
    HandlerRunning {
        /// The action's request id.
        request_id: String,
    },
    /// The store is from a later release.
    #[error("the store has format version {found}, but this release reads version {supported}; it was not changed")]
    UnsupportedFormat {
        /// The store's version.
        found: u32,
        /// This release's version.
        supported: u32,
    },
    /// The store's volume has no room for the change.
    #[error("{}", homestate_core::Error::DiskFull)]
    DiskFull,
    /// SQLite has failed.
    #[error("store failure: {0}")]
    Database(rusqlite::Error),
    /// A file operation has failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The connection could not be made, or it broke.
    #[error("connection to {address} failed: {cause}")]
    Connection {
        /// The other side's host and port.
        address: String,
        /// A description for people.
        cause: String,
    },
    /// The other side failed authentication, or refused this device's credentials or protocol version.
    #[error("{address} refused the connection or is not trusted: {cause}")]
    Untrusted {
        /// The other side's host and port.
        address: String,
        /// A description for people.
        cause: String,
    },
    /// The next connection renews the certificate.
    #[error("the device's certificate has expired and must be renewed")]
    CertificateExpired,
    /// The call followed the closing of the device.
    #[error("the device was closed")]
    DeviceClosed,
    /// The closing of the device interrupted a call that needs the cloud.
    #[error("the device was closed during the call, which may still take effect")]
    ClosedDuringCall,
    /// The call needs the store or a connection, which [`crate::Device::suspend`] has released.
    #[error("the device is suspended; resume it first")]
    Suspended,
    /// The other side ended the session.
    #[error(transparent)]
    Closed(CloseReason),
    /// The operation may still take effect.
    #[error("{operation} timed out after {timeout_ms} ms: {cause}")]
    Timeout {
        /// What timed out.
        operation: &'static str,
        /// How long it waited.
        timeout_ms: u64,
        /// A description for people.
        cause: String,
    },
}

impl From<CloseReason> for Error {
    /// Only the actions of the ended session distinguish the two kinds of unavailability.
    fn from(reason: CloseReason) -> Self {
        Self::Closed(if reason == CloseReason::NotEvaluated { CloseReason::Unavailable } else { reason })
    }
}

impl Error {
    /// Reports whether the same network operation may succeed if it is retried.
    pub fn is_transient(&self) -> bool {
        use homestate_core::Error as Core;
        match self {
            Self::Connection { .. } | Self::Timeout { .. } | Self::CertificateExpired => true,
            // The next session starts with a repair.
            Self::Damaged(_) => true,
            // Two sessions that stage a catch-up at once end one of them with a protocol error.
            Self::Core(Core::Protocol(_)) | Self::Closed(CloseReason::Failed(Core::Protocol(_) | Core::Storage(_))) => {
                true
            }
            // A household is unknown while its cloud is being restored.
            Self::Closed(reason) => {
                !matches!(reason, CloseReason::DeviceRemoved | CloseReason::HouseholdDeleted | CloseReason::Failed(_))
            }
            _ => false,
        }
    }

    /// Copies the error for another caller. A source that cannot be cloned becomes its message.
    pub(crate) fn duplicate(&self) -> Self {
        match self {
            Self::Core(error) => Self::Core(error.clone()),
            Self::Closed(reason) => Self::Closed(reason.clone()),
            Self::Untrusted { address, cause } => Self::Untrusted { address: address.clone(), cause: cause.clone() },
            Self::Damaged(cause) => Self::Damaged(cause.clone()),
            Self::LossNotAccepted(cause) => Self::LossNotAccepted(cause.clone()),
            Self::DiskFull => Self::DiskFull,
            Self::Suspended => Self::Suspended,
            other => homestate_core::Error::Storage(other.to_string()).into(),
        }
    }

    pub(crate) fn from_timeout(operation: &'static str, timeout: std::time::Duration, cause: String) -> Self {
        Self::Timeout { operation, timeout_ms: timeout.as_millis() as u64, cause }
    }

    pub(crate) fn from_invalid_input(cause: impl Into<String>) -> Self {
        homestate_core::Error::InvalidInput(cause.into()).into()
    }

    pub(crate) fn from_corruption(cause: impl std::fmt::Display) -> Self {
        Self::Damaged(format!("{cause}{CORRUPTION_SUFFIX}"))
    }

    /// Reports whether [`Self::from_corruption`] has built it.
    pub(crate) fn is_corruption(&self) -> bool {
        matches!(self, Self::Damaged(cause) if cause.ends_with(CORRUPTION_SUFFIX))
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::DiskFull) => Self::DiskFull,
            Some(rusqlite::ErrorCode::DatabaseCorrupt | rusqlite::ErrorCode::NotADatabase) => {
                Self::from_corruption(error)
            }
            _ if error.sqlite_extended_error_code() == Some(rusqlite::ffi::SQLITE_IOERR_DATA) => {
                Self::from_corruption("a page fails its checksum")
            }
            _ => Self::Database(error),
        }
    }
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Self {
        Self::Core(error.into())
    }
}

impl From<homestate_core::Error> for Error {
    fn from(error: homestate_core::Error) -> Self {
        match error {
            homestate_core::Error::Damaged(cause) => Self::Damaged(cause),
            homestate_core::Error::DiskFull => Self::DiskFull,
            other => Self::Core(other),
        }
    }
}

impl From<Error> for homestate_core::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Core(error) => error,
            Error::Damaged(cause) => Self::Damaged(cause),
            Error::DiskFull => Self::DiskFull,
            other => Self::Storage(other.to_string()),
        }
    }
}

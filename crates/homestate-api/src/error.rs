//! The error of every operation. A refused or held action is a result, not an error.

use homestate_core::{
    scope::{ScopeId, Scopes},
    view::ItemView,
};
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

#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize, JsonSchema)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    /// The cause, for people.
    #[serde(rename = "error")]
    pub message: String,
    /// The current item, if a write was refused because it would have superseded another writer's version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub item: Option<Box<crate::Item>>,
    /// The stored key of that write, until [`Self::add_unread_item`].
    #[serde(skip)]
    pub unread_key: Option<String>,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), item: None, unread_key: None }
    }

    /// Sets [`Self::item`] from `view`, if a write was refused because of an unread version.
    pub fn add_unread_item(&mut self, view: &mut dyn ItemView) -> Result<()> {
        let Some(key) = self.unread_key.take() else { return Ok(()) };
        let (item, point, scopes) = (view.get_item(&key)?, view.get_read_point()?, Scopes::load(view)?);
        let scope = scopes.find_scope(ScopeId::from_key(&key));
        self.item = scope.and_then(|scope| crate::Item::decode(scope, item, point)).map(Into::into);
        Ok(())
    }

    /// Reports whether the message may quote a stored key or request id, which [`Self::decode`] replaces.
    pub fn has_stored_form(&self) -> bool {
        homestate_core::scope::has_stored_form(&self.message)
    }

    pub fn decode(self, scopes: &Scopes) -> Self {
        Self { message: scopes.decode_message(&self.message), ..self }
    }

    pub fn invalid_input(message: impl ToString) -> Self {
        Self::new(ErrorCode::InvalidInput, message)
    }
}

impl From<homestate_core::Error> for Error {
    fn from(error: homestate_core::Error) -> Self {
        let code = match error {
            homestate_core::Error::UnreadVersion { ref key } => {
                return Self { unread_key: Some(key.clone()), ..Self::new(ErrorCode::Conflict, &error) };
            }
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

impl From<homestate::Error> for Error {
    fn from(error: homestate::Error) -> Self {
        use homestate::{CloseReason, Error as DeviceError};
        let code = match error {
            DeviceError::Core(error) => return error.into(),
            DeviceError::Closed(CloseReason::Failed(homestate_core::Error::QuotaExceeded(_))) => {
                ErrorCode::QuotaExceeded
            }
            DeviceError::HandlerRunning { .. } => ErrorCode::Conflict,
            DeviceError::Untrusted { .. }
            | DeviceError::Closed(CloseReason::DeviceRemoved | CloseReason::HouseholdDeleted) => {
                ErrorCode::PermissionDenied
            }
            DeviceError::Connection { .. }
            | DeviceError::Closed(_)
            | DeviceError::Timeout { .. }
            | DeviceError::Suspended
            | DeviceError::ClosedDuringCall
            | DeviceError::CertificateExpired => ErrorCode::Unavailable,
            _ => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

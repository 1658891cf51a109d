//! The errors of a request to a node, and their HTTP form.

use axum::{
    Json,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use homestate_core::Error;
use serde::{Deserialize, Serialize};

pub type NodeResult<T> = Result<T, NodeError>;

#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
pub enum NodeError {
    /// The request may or may not have taken effect. Retry it, on any node.
    #[error("unavailable: {0}")]
    Unavailable(String),
    #[error("the request needs the header `Authorization: Bearer <token>` with this API's token")]
    Unauthenticated,
    /// The cluster's state does not allow the operation now.
    #[error("{0}")]
    Conflict(String),
    #[error(transparent)]
    Core(Error),
    #[error("the JWT is refused: {0}")]
    InvalidToken(String),
}

impl NodeError {
    pub fn from_unavailable(cause: impl std::fmt::Display) -> Self {
        Self::Unavailable(cause.to_string())
    }

    pub fn from_invalid_input(cause: impl std::fmt::Display) -> Self {
        Error::InvalidInput(cause.to_string()).into()
    }

    pub fn from_storage(cause: impl std::fmt::Display) -> Self {
        Error::Storage(format!("{cause:#}")).into()
    }

    /// For an answer of the wrong variant, which only a node of another release could send.
    pub fn from_unexpected(response: impl std::fmt::Debug) -> Self {
        Error::Malformed(format!("unexpected response {response:?}")).into()
    }

    pub fn get_status_code(&self) -> StatusCode {
        match self {
            Self::Unavailable(_) | Self::Core(Error::Unavailable(_)) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Unauthenticated | Self::InvalidToken(_) => StatusCode::UNAUTHORIZED,
            Self::Conflict(_) => StatusCode::CONFLICT,
            Self::Core(Error::NotFound(_)) => StatusCode::NOT_FOUND,
            Self::Core(Error::PermissionDenied(_)) => StatusCode::FORBIDDEN,
            Self::Core(Error::InvalidInput(_) | Error::Protocol(_)) => StatusCode::BAD_REQUEST,
            Self::Core(Error::QuotaExceeded(_)) => StatusCode::INSUFFICIENT_STORAGE,
            Self::Core(_) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl From<Error> for NodeError {
    fn from(error: Error) -> Self {
        match error {
            Error::LeaderChanged(_) => Self::from_unavailable(error),
            _ => Self::Core(error),
        }
    }
}

impl From<homestate_consensus::Error> for NodeError {
    fn from(error: homestate_consensus::Error) -> Self {
        match error {
            homestate_consensus::Error::InvalidChange(_) => Self::Conflict(error.to_string()),
            _ => Self::from_unavailable(error),
        }
    }
}

impl From<homestate_storage::StorageError> for NodeError {
    fn from(error: homestate_storage::StorageError) -> Self {
        match error {
            // The replica has moved, or was replaced.
            homestate_storage::StorageError::HouseholdRemoved(_) => Self::from_unavailable(error),
            _ => Self::Core(error.into()),
        }
    }
}

impl IntoResponse for NodeError {
    fn into_response(self) -> Response {
        let (status, body) = (self.get_status_code(), Json(homestate_api::Error::from(self.clone())));
        match self {
            Self::Unavailable(_) => (status, [(header::RETRY_AFTER, "1")], body).into_response(),
            Self::Unauthenticated | Self::InvalidToken(_) => {
                (status, [(header::WWW_AUTHENTICATE, "Bearer")], body).into_response()
            }
            _ => (status, body).into_response(),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn backup_step_that_a_shutdown_has_cancelled_may_be_repeated() {
        let (runtime, directory) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
        let repository = homestate_backup::Repository::open(directory.path().to_str().unwrap(), []).unwrap();
        let handle = runtime.handle().clone();
        drop(runtime);
        let _context = handle.enter();
        let error = NodeError::from(repository.list_backup_ids().now_or_never().unwrap().unwrap_err());
        assert_eq!(error.get_status_code(), StatusCode::SERVICE_UNAVAILABLE, "{error}");
    }
}

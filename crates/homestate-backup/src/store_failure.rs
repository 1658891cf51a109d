//! Classifies the failures of an S3 store. `object_store` has the status and the error code only in its message.

use object_store::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoreFailure {
    /// The object is not as a conditional write expects.
    Conflict,
    /// The bucket has reached its quota, which a prune may end.
    Full,
    /// The store limits the rate of requests, such as the writes of one key.
    Throttled,
    /// The store refuses a header of the request.
    Unsupported,
    Other,
}

impl StoreFailure {
    pub fn classify(error: &Error) -> Self {
        if matches!(error, Error::Precondition { .. } | Error::AlreadyExists { .. } | Error::NotFound { .. }) {
            return Self::Conflict;
        }
        let message = error.to_string();
        let has_any = |parts: &[&str]| parts.iter().any(|part| message.contains(part));
        match () {
            () if has_any(&["507 Insufficient Storage", "QuotaExceeded", "StorageFull"]) => Self::Full,
            () if has_any(&["429 Too Many Requests"]) => Self::Throttled,
            () if has_any(&["400 Bad Request", "501 Not Implemented"]) => Self::Unsupported,
            () => Self::Other,
        }
    }
}

//! Converts errors to exceptions.

use homestate::Error as DeviceError;
use homestate_api::{Error, ErrorCode};
use serde_json::json;

pub(crate) fn convert_error(error: Error) -> napi::Error {
    napi::Error::from_reason(json!(error).to_string())
}

pub(crate) fn convert_device_error(error: DeviceError) -> napi::Error {
    match error {
        DeviceError::Locked { .. } => {
            napi::Error::from_reason(json!({ "code": "locked", "error": error.to_string() }).to_string())
        }
        DeviceError::AlreadyJoined { .. } | DeviceError::DeviceClosed => convert_error(Error::invalid_input(error)),
        DeviceError::NotJoined { .. } => convert_error(Error::new(ErrorCode::NotFound, error)),
        error => convert_error(error.into()),
    }
}

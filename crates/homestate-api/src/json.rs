//! The one parser of JSON that users supply. Its errors name the field, the line and the column.

use serde::de::DeserializeOwned;

use crate::{Error, Result};

pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    serde_json::from_slice(bytes).map_err(|error| {
        // Tracking the path allocates for every field, so only a failed parse is repeated with it.
        let tracked = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(bytes));
        match tracked {
            Err(tracked) if error.is_data() && tracked.path().iter().next().is_some() => Error::invalid_input(tracked),
            _ => Error::invalid_input(error),
        }
    })
}

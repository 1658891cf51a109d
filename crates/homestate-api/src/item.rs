//! The JSON form of items, and the requests that write them.

use std::collections::HashSet;

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use homestate_core::{
    DeviceId, Version,
    contract::{JsonText, WriteId},
    item::{self, LiveVersion},
    limits,
    token::{ReadPoint, ReadToken},
};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{Error, Result};

pub(crate) fn is_false(value: &bool) -> bool {
    !value
}

/// Reads a write's `value` as an action's writes and an import do: a string is its content, and other JSON is its text.
pub fn deserialize_value<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    let value = JsonText::deserialize(deserializer)?.into_item_value().map_err(de::Error::custom)?;
    value.map(|bytes| String::from_utf8(bytes.into())).transpose().map_err(de::Error::custom)
}

/// All live versions of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Item {
    pub key: String,
    /// Concurrent writes left more than one version. No version is the winner.
    pub conflict: bool,
    /// Empty if the key is absent.
    pub versions: Vec<ItemVersion>,
    /// What this read saw. Pass it in an action's `reads`, or as a write's `replaces`.
    pub token: ReadToken,
}

impl Item {
    pub fn new(item: item::Item, point: ReadPoint) -> Self {
        let token = ReadToken::for_item(&item, point);
        let versions = if item.is_absent() { Vec::new() } else { item.versions.iter().map(Into::into).collect() };
        Self { conflict: item.is_conflict(), key: item.key, versions, token }
    }
}

/// A put, with `value` or `value_base64`, or a delete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ItemVersion {
    pub version: Version,
    pub device: DeviceId,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
    /// Replaces `value` if the value is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value_base64: Option<String>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub deleted: bool,
    /// The write has reached the cloud. Otherwise it is saved only on devices.
    pub synced: bool,
    /// The writer's wall clock, for display only.
    pub timestamp_ms: i64,
}

impl From<&LiveVersion> for ItemVersion {
    fn from(live: &LiveVersion) -> Self {
        let (value, value_base64) = live.value.as_deref().map(encode_value).unwrap_or_default();
        Self {
            version: live.version,
            device: live.device,
            value,
            value_base64,
            deleted: live.value.is_none(),
            synced: live.position.is_some(),
            timestamp_ms: live.timestamp_ms,
        }
    }
}

/// Returns the fields `value` and `value_base64`.
pub fn encode_value(bytes: &[u8]) -> (Option<String>, Option<String>) {
    match std::str::from_utf8(bytes) {
        Ok(text) => (Some(text.to_owned()), None),
        Err(_) => (None, Some(STANDARD.encode(bytes))),
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Put {
    pub key: String,
    /// A string is stored as its content, and any other JSON as its text.
    #[serde(default, deserialize_with = "deserialize_value")]
    #[schemars(with = "Option<JsonText>")]
    pub value: Option<String>,
    /// Replaces `value` for binary data.
    pub value_base64: Option<String>,
    /// The token of a read of this key. The write supersedes exactly what that read saw.
    pub replaces: Option<ReadToken>,
    /// A retry with the same id stores nothing and returns the same result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Delete {
    pub key: String,
    /// The token of a read of this key. The delete supersedes exactly what that read saw.
    pub replaces: Option<ReadToken>,
    /// A retry with the same id stores nothing and returns the same result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}

/// One write of a transaction. It has exactly one of `value`, `value_base64` and `deleted`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ItemWrite {
    pub key: String,
    /// A string is stored as its content, and any other JSON as its text.
    #[serde(default, deserialize_with = "deserialize_value", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<JsonText>")]
    pub value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value_base64: Option<String>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub deleted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<ReadToken>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Write {
    pub writes: Vec<ItemWrite>,
    /// A retry with the same id stores nothing and returns the same result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Written {
    pub version: Version,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WrittenTransaction {
    /// In the order of the writes.
    pub versions: Vec<Version>,
}

/// An [`ItemWrite`] that is within the limits.
#[derive(Clone, Debug, Serialize)]
pub struct DecodedWrite {
    pub key: String,
    /// `None` for a delete.
    pub value: Option<Bytes>,
    pub replaces: Option<ReadToken>,
}

impl ItemWrite {
    fn decode(self) -> Result<DecodedWrite> {
        let Self { key, value, value_base64, deleted, replaces } = self;
        let build_error = |cause: &str| Error::invalid_input(format!("the write of key {key:?} {cause}"));
        let value: Option<Bytes> = match (value, value_base64, deleted) {
            (Some(text), None, false) => Some(text.into()),
            (None, Some(encoded), false) => {
                let decoded = STANDARD.decode(encoded);
                Some(decoded.map_err(|error| build_error(&format!("has an invalid value_base64: {error}")))?.into())
            }
            (None, None, true) => None,
            (None, None, false) => return Err(build_error("has no value")),
            _ => return Err(build_error("has more than one of value, value_base64 and deleted")),
        };
        Ok(DecodedWrite { key, value, replaces })
    }
}

impl Write {
    pub fn decode(self) -> Result<(Option<WriteId>, Vec<DecodedWrite>)> {
        let writes = self.writes.into_iter().map(ItemWrite::decode).collect::<Result<Vec<_>>>()?;
        limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
        let mut keys = HashSet::new();
        if let Some(write) = writes.iter().find(|write| !keys.insert(&write.key)) {
            return Err(Error::invalid_input(format!("the transaction writes key {:?} twice", write.key)));
        }
        Ok((self.request_id.map(|request_id| WriteId::new(request_id, &writes)).transpose()?, writes))
    }
}

impl From<Put> for Write {
    fn from(Put { key, value, value_base64, replaces, request_id }: Put) -> Self {
        Self { writes: vec![ItemWrite { key, value, value_base64, replaces, deleted: false }], request_id }
    }
}

impl From<Delete> for Write {
    fn from(Delete { key, replaces, request_id }: Delete) -> Self {
        Self { writes: vec![ItemWrite { key, deleted: true, replaces, ..ItemWrite::default() }], request_id }
    }
}

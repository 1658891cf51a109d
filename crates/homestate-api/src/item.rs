//! The JSON form of items.

use base64::{Engine, engine::general_purpose::STANDARD};
use homestate::ScopedItem;
use homestate_core::{
    DeviceId, Version,
    contract::JsonText,
    item::{self, LiveVersion},
    scope::{DecodedItem, Scope},
    token::{ReadPoint, ReadToken},
};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, de};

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

    /// As [`Self::new`], for the stored form of an item of `scope`. Returns `None` if its key fails authentication.
    pub fn decode(scope: Scope, item: item::Item, point: ReadPoint) -> Option<Self> {
        if scope.get_id().is_none() {
            return Some(Self::new(item, point));
        }
        let token = ReadToken::for_item(&item, point);
        let DecodedItem { item, unreadable_versions } = scope.decode_item(item)?;
        Some(ScopedItem { item, unreadable_versions, token }.into())
    }
}

impl From<ScopedItem> for Item {
    fn from(ScopedItem { item, unreadable_versions, token }: ScopedItem) -> Self {
        let mut item = Self { token: token.clone(), ..Self::new(item, token.point) };
        for version in item.versions.iter_mut().filter(|version| unreadable_versions.contains(&version.version)) {
            (version.value, version.unreadable) = (None, true);
        }
        item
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
    /// A put in a private scope whose value fails authentication. It has no `value`.
    #[serde(default, skip_serializing_if = "is_false")]
    pub unreadable: bool,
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
            unreadable: false,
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

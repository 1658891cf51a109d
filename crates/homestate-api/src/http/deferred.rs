//! JSON whose largest items have their values loaded one at a time, as the client takes them.

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use homestate_core::limits::MAX_VALUE_BYTES;

use super::MemoryReservation;
use crate::{DeferredValues, Item, ItemVersion, Result, encode_value};

/// The JSON escape of a control character has six bytes.
const MAX_ENCODED_VALUE_BYTES: usize = 6 * MAX_VALUE_BYTES;

pub(super) fn encode_json(data: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(data).expect("API types have only string keys").into()
}

/// Returns `text`, which has the JSON of `items` in their order, with the deferred `values` inserted.
/// Shrinks `reservation` to what the stream has in memory at one time.
pub(super) fn insert_values(
    mut text: Bytes,
    items: Vec<Item>,
    mut values: DeferredValues,
    reservation: &MemoryReservation,
) -> BoxStream<'static, Result<Bytes>> {
    // A chunk has one value, and a copy of the part of `text` before it.
    let max_chunk_bytes = if values.is_empty() { 0 } else { text.len() + MAX_ENCODED_VALUE_BYTES };
    reservation.shrink_to(text.len() + max_chunk_bytes);
    let mut parts = Vec::with_capacity(values.len());
    for version in items.into_iter().flat_map(|item| item.versions) {
        let Some(load) = values.remove(&version.version) else { continue };
        // No string contains the placeholder, because its quotes would be escaped there.
        let placeholder = encode_json(&version);
        let offset = text.windows(placeholder.len()).position(|window| window == placeholder);
        let preceding = text.split_to(offset.expect("text has each version of items"));
        text = text.slice(placeholder.len()..);
        parts.push((preceding, version, load));
    }
    let parts = stream::iter(parts).then(|(preceding, version, load)| async move {
        let (value, value_base64) = encode_value(&load.await?);
        Ok([preceding, encode_json(&ItemVersion { value, value_base64, ..version })].concat().into())
    });
    parts.chain(stream::iter([Ok(text)])).boxed()
}

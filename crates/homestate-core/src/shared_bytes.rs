//! Serializes and deserializes large byte fields without a copy.
//!
//! A batch passes through a socket, the Raft log and the store. Copying it at each step costs more
//! in page faults than in `memcpy`. `serde` passes no context to a field, so the buffer is in a
//! thread-local for the duration of [`with_source`].

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer};

/// A slice keeps its whole buffer alive, so a field of less than this fraction of it is copied.
const MIN_SHARED_FRACTION: usize = 8;

thread_local! {
    static SOURCE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Calls `decode` with the contents of `source`, which fields that use [`deserialize`] may share.
pub fn with_source<T>(source: &Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    let outer_source = SOURCE.replace(source.clone());
    let result = decode(source);
    SOURCE.set(outer_source);
    result
}

/// Returns `field` as a slice of the current source, if it is a large part of that.
pub fn share_field(field: &[u8]) -> Option<Bytes> {
    SOURCE.with_borrow(|source| {
        let is_shared =
            source.as_ptr_range().contains(&field.as_ptr()) && field.len() >= source.len() / MIN_SHARED_FRACTION;
        is_shared.then(|| source.slice_ref(field))
    })
}

/// For `#[serde(with)]`. The field is the source meanwhile, so the output may call [`share_field`].
pub fn serialize<S: Serializer>(field: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    with_source(field, |bytes| serializer.serialize_bytes(bytes))
}

/// For `#[serde(with)]` in binary formats. Outside [`with_source`] it copies.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let field = <&[u8]>::deserialize(deserializer)?;
    Ok(share_field(field).unwrap_or_else(|| Bytes::copy_from_slice(field)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    struct Field(#[serde(deserialize_with = "deserialize")] Bytes);

    #[test]
    fn only_large_fields_of_the_current_source_are_shared() {
        let fields = (Bytes::from(vec![1; 1000]), Bytes::from(vec![2; 10]));
        let source = Bytes::from(postcard::to_stdvec(&fields).unwrap());
        let decode = |bytes: &[u8]| {
            let (Field(large), Field(small)) = postcard::from_bytes(bytes).unwrap();
            assert_eq!((&large, &small), (&fields.0, &fields.1));
            [large, small].map(|field| source.as_ptr_range().contains(&field.as_ptr()))
        };
        assert_eq!(with_source(&source, decode), [true, false]);
        assert_eq!(decode(&source), [false, false]);
    }
}

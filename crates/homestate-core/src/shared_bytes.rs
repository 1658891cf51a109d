//! Deserializes large byte fields as slices of the buffer that is being decoded, without a copy.
//!
//! A batch passes through a socket, the Raft log and the store. Copying it at each step costs more
//! in page faults than in `memcpy`. `serde` passes no context to a field, so the buffer is in a
//! thread-local for the duration of [`with_source`].

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer};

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

/// For `#[serde(deserialize_with)]` in binary formats. Outside [`with_source`] it copies.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let field = <&[u8]>::deserialize(deserializer)?;
    Ok(SOURCE.with_borrow(|source| {
        let is_shared =
            source.as_ptr_range().contains(&field.as_ptr()) && field.len() >= source.len() / MIN_SHARED_FRACTION;
        if is_shared { source.slice_ref(field) } else { Bytes::copy_from_slice(field) }
    }))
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

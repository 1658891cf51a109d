//! Appends `postcard` documents to a buffer.
//!
//! Most fields are integers of a few bytes, and the library's own outputs call `memcpy` for each.

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Error, Result};

/// Longer slices are copied with `memcpy`.
const MAX_INLINE_BYTES: usize = 4;

/// Deserializes a field that only JSON has. Only an interface sets it, and `skip_serializing_if` omits its default.
pub(crate) fn deserialize_json_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if deserializer.is_human_readable() { T::deserialize(deserializer) } else { Ok(T::default()) }
}

/// As [`Vec::extend_from_slice`], for slices that are mostly short.
#[inline]
pub fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    if bytes.len() <= MAX_INLINE_BYTES {
        bytes.iter().for_each(|byte| output.push(*byte));
    } else {
        output.extend_from_slice(bytes);
    }
}

/// After an error, `output` may hold a part of the document.
pub fn append_document(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) -> postcard::Result<()> {
    postcard::serialize_with_flavor(value, Output(output))
}

struct Output<'a>(&'a mut Vec<u8>);

impl Flavor for Output<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        append_bytes(self.0, bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encode_positions(positions: &roaring::RoaringTreemap) -> Bytes {
    let mut positions = positions.clone();
    positions.optimize();
    let mut bytes = Vec::with_capacity(positions.serialized_size());
    positions.serialize_into(&mut bytes).expect("writing to a vector cannot fail");
    bytes.into()
}

pub fn decode_positions(bytes: &[u8]) -> Result<roaring::RoaringTreemap> {
    roaring::RoaringTreemap::deserialize_from(bytes)
        .map_err(|error| Error::Malformed(format!("invalid position bitmap: {error}")))
}

//! Optional compression of index blocks and key columns.
//!
//! Only the periodic erase job compresses them: by then they are cold, and it rewrites them anyway.
//! The first byte of the stored form says which encoding follows.

use std::cell::Cell;

use bytes::Bytes;
use homestate_core::batch::varint;
use zstd::bulk::{Compressor, Decompressor};

use super::{
    append_serialized,
    table::{join_columns, split_columns},
};

const PLAIN_TAG: u8 = 0;
const ZSTD_TAG: u8 = 1;
const TABLE_TAG: u8 = 2;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: Cell<Option<Compressor<'static>>> = const { Cell::new(None) };
    static DECOMPRESSOR: Cell<Option<Decompressor<'static>>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Disabled,
    Enabled,
    /// For a [table](super::table)'s block. Its lengths, keys and values each get an entropy code of their own.
    TableColumns,
}

impl Compression {
    /// Appends the stored form of the bytes that `write` appends.
    pub fn encode(self, output: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = output.len();
        output.push(PLAIN_TAG);
        write(output);
        let plain = &output[start + 1..];
        if let Some(columns) = (self == Self::TableColumns).then(|| split_columns(plain)).flatten() {
            output.truncate(start);
            output.push(TABLE_TAG);
            append_serialized(output, &columns.map(encode_column));
        } else if let Some(compressed) = (self == Self::Enabled).then(|| compress(plain)).flatten() {
            let plain_length = plain.len() as u64;
            output.truncate(start);
            output.push(ZSTD_TAG);
            varint::write_unsigned(output, plain_length);
            output.extend(compressed);
        }
    }
}

fn encode_column(column: Vec<u8>) -> Bytes {
    let mut stored = Vec::with_capacity(column.len() + 1);
    Compression::Enabled.encode(&mut stored, |output| output.extend(column));
    stored.into()
}

fn compress(plain: &[u8]) -> Option<Vec<u8>> {
    let mut compressor = COMPRESSOR.take().or_else(|| Compressor::new(ZSTD_LEVEL).ok())?;
    let compressed = compressor.compress(plain).ok();
    COMPRESSOR.set(Some(compressor));
    compressed.filter(|compressed| compressed.len() < plain.len() - plain.len() / 8)
}

pub fn is_compressed(stored: &[u8]) -> bool {
    stored.first() == Some(&ZSTD_TAG)
}

/// Returns the bytes that [`Compression::encode`] stored. The caller has verified their checksum.
pub fn decode_stored(stored: &Bytes) -> Option<Bytes> {
    let Some((&tag, mut body)) = stored.split_first() else { return Some(Bytes::new()) };
    match tag {
        PLAIN_TAG => Some(stored.slice(1..)),
        ZSTD_TAG => {
            let plain_length = varint::read_length(&mut body)?;
            let mut decompressor = DECOMPRESSOR.take().unwrap_or_default();
            let plain = decompressor.decompress(body, plain_length).ok();
            DECOMPRESSOR.set(Some(decompressor));
            plain.map(Bytes::from)
        }
        TABLE_TAG => {
            let columns: [&[u8]; 3] = postcard::from_bytes(body).ok()?;
            let [lengths, suffixes, values] = columns.map(|column| decode_stored(&stored.slice_ref(column)));
            join_columns([&lengths?, &suffixes?, &values?]).map(Bytes::from)
        }
        _ => None,
    }
}

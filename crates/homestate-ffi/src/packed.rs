//! Reads whose result is MessagePack, and transactions in that form, for the Python package.
//!
//! UniFFI's generated Python decodes a record field by field in the interpreter, and `msgpack` decodes
//! it in C (see `journal/interfaces.md`). A record is an array of the fields of its type in [`crate::item`].

use std::fmt::{Display, Write};

use homestate::{Item, ItemPage, PageRequest, ReadToken};
use rmp::{
    decode,
    encode::{self, ByteBuf},
};
use uniffi::{Lower, MetadataBuffer, RustBuffer, TypeId};

use crate::{Device, HomestateError, error::Result};

const LENGTH_BYTES: usize = size_of::<i32>();
/// An estimate of an item's packed size without its key and values.
const ITEM_OVERHEAD_BYTES: usize = 192;

/// Foreign code sees a `Vec<u8>`. UniFFI copies one of those byte by byte, so this is built in its encoding: a big-endian
/// length, then the bytes.
pub struct PackedRecord(Vec<u8>);

// SAFETY: `Packer::finish` produces the encoding of the type that `TYPE_ID_META` declares.
unsafe impl<Tag> Lower<Tag> for PackedRecord {
    type FfiType = RustBuffer;

    fn lower(record: Self) -> RustBuffer {
        RustBuffer::from_vec(record.0)
    }

    fn write(record: Self, buffer: &mut Vec<u8>) {
        buffer.extend(record.0);
    }
}

impl<Tag> TypeId<Tag> for PackedRecord {
    const TYPE_ID_META: MetadataBuffer = <Vec<u8> as TypeId<Tag>>::TYPE_ID_META;
}

uniffi::derive_ffi_traits!(impl<Tag> LowerReturn<Tag> for PackedRecord);

/// Writes straight from the store's items. Its buffer cannot fail, so the encoder's results are dropped.
struct Packer {
    buffer: ByteBuf,
    text: String,
}

impl Packer {
    fn for_items(items: &[Item]) -> Self {
        let count_bytes = |item: &Item| {
            ITEM_OVERHEAD_BYTES + 2 * item.key.len() + item.iter_values().map(|value| value.len()).sum::<usize>()
        };
        let mut bytes = Vec::with_capacity(ITEM_OVERHEAD_BYTES + items.iter().map(count_bytes).sum::<usize>());
        bytes.resize(LENGTH_BYTES, 0);
        Self { buffer: bytes.into(), text: String::with_capacity(ITEM_OVERHEAD_BYTES) }
    }

    fn write_text(&mut self, value: impl Display) {
        self.text.clear();
        _ = write!(self.text, "{value}");
        _ = encode::write_str(&mut self.buffer, &self.text);
    }

    fn write_item(&mut self, item: &Item, token: &ReadToken) {
        _ = encode::write_array_len(&mut self.buffer, 4);
        _ = encode::write_str(&mut self.buffer, &item.key);
        _ = encode::write_bool(&mut self.buffer, item.is_conflict());
        _ = encode::write_array_len(&mut self.buffer, item.versions.len() as u32);
        for live in &item.versions {
            _ = encode::write_array_len(&mut self.buffer, 5);
            self.write_text(live.version);
            self.write_text(live.device);
            match &live.value {
                Some(value) => _ = encode::write_bin(&mut self.buffer, value),
                None => _ = encode::write_nil(&mut self.buffer),
            }
            _ = encode::write_bool(&mut self.buffer, live.position.is_some());
            _ = encode::write_sint(&mut self.buffer, live.timestamp_ms);
        }
        self.write_text(token);
    }

    fn finish(self) -> Result<PackedRecord> {
        let mut bytes = self.buffer.into_vec();
        let length = i32::try_from(bytes.len() - LENGTH_BYTES)
            .map_err(|_| HomestateError::InvalidInput("the result exceeds 2 GiB; read it in pages".to_owned()))?;
        bytes[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        Ok(PackedRecord(bytes))
    }
}

fn pack_page(page: &ItemPage) -> Result<PackedRecord> {
    let mut packer = Packer::for_items(&page.items);
    _ = encode::write_array_len(&mut packer.buffer, 2);
    _ = encode::write_array_len(&mut packer.buffer, page.items.len() as u32);
    page.items.iter().for_each(|item| packer.write_item(item, &page.get_item_token(item)));
    packer.write_text(&page.token);
    packer.finish()
}

/// Returns a string or a byte array from the start of `input`, or `Some(None)` for nil.
fn unpack_bytes<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    let length = match rmp::Marker::from_u8(*input.first()?) {
        rmp::Marker::Null => return decode::read_nil(input).ok().map(|()| None),
        rmp::Marker::Bin8 | rmp::Marker::Bin16 | rmp::Marker::Bin32 => decode::read_bin_len(input).ok()?,
        _ => decode::read_str_len(input).ok()?,
    };
    input.split_off(..length as usize).map(Some)
}

/// `input` is an array of [`crate::Write`] records.
fn unpack_writes(mut input: &[u8]) -> Option<Vec<crate::Write>> {
    let write_count = decode::read_array_len(&mut input).ok()?;
    let unpack_write = |_| {
        decode::read_array_len(&mut input).ok().filter(|field_count| *field_count == 3)?;
        let mut unpack_field = || unpack_bytes(&mut input).map(|bytes| bytes.map(<[u8]>::to_vec));
        let (key, value, replaces) = (unpack_field()??, unpack_field()?, unpack_field()?);
        let replaces = replaces.map(String::from_utf8).transpose().ok()?;
        Some(crate::Write { key: String::from_utf8(key).ok()?, value, replaces })
    };
    (0..write_count).map(unpack_write).collect()
}

/// The reads of a call whose result may never reach the application, because that has cancelled it.
#[derive(uniffi::Object)]
pub struct DeferredReads(parking_lot::Mutex<homestate::DeferredReads>);

#[uniffi::export]
impl DeferredReads {
    /// Call it when the application receives the result.
    pub fn record_reads(&self) {
        std::mem::take(&mut *self.0.lock()).record();
    }
}

/// Until `end_deferred_reads`, no read of this thread counts for a write without a token.
#[uniffi::export]
pub fn begin_deferred_reads() {
    homestate::DeferredReads::begin();
}

#[uniffi::export]
pub fn end_deferred_reads() -> Option<std::sync::Arc<DeferredReads>> {
    Some(homestate::DeferredReads::end())
        .filter(|reads| !reads.is_empty())
        .map(|reads| DeferredReads(reads.into()).into())
}

/// A page whose items count as read only once they are passed to `record_page_read`.
#[derive(uniffi::Object)]
pub struct PrefetchedPage {
    request: PageRequest,
    page: ItemPage,
}

#[uniffi::export]
impl PrefetchedPage {
    pub fn pack_items(&self) -> Result<PackedRecord> {
        pack_page(&self.page)
    }
}

#[uniffi::export]
impl Device {
    /// `get_item` as MessagePack.
    pub fn get_packed_item(&self, key: String) -> Result<PackedRecord> {
        let read = self.get_handle()?.get(&key)?;
        let mut packer = Packer::for_items(std::slice::from_ref(&read.item));
        packer.write_item(&read.item, &read.token);
        packer.finish()
    }

    /// `save_transaction` for MessagePack. It returns no versions.
    pub fn save_packed_transaction(&self, packed_writes: Vec<u8>) -> Result<()> {
        let build_error = || HomestateError::InvalidInput("a write is not a key, a value and a read token".to_owned());
        let writes = unpack_writes(&packed_writes).ok_or_else(build_error)?;
        let writes = writes.into_iter().map(crate::Write::convert).collect::<Result<Vec<_>>>()?;
        Ok(self.get_handle()?.save_transaction(&writes).map(drop)?)
    }

    /// `list_items` as MessagePack.
    pub fn list_packed_items(&self, prefix: String) -> Result<PackedRecord> {
        pack_page(&self.get_handle()?.list(&prefix)?)
    }

    /// As `list_item_page` or `list_conflict_page`, for an iterator.
    pub fn prefetch_page(
        &self,
        prefix: String,
        after_key: Option<String>,
        limit: u32,
        only_conflicts: bool,
    ) -> Result<PrefetchedPage> {
        let request = PageRequest { after_key, limit: Some(limit as usize) };
        Ok(PrefetchedPage { page: self.get_handle()?.prefetch_page(&prefix, &request, only_conflicts)?, request })
    }

    /// Call it for each consumed item in order. An `item_index` after the last item records the whole page.
    pub fn record_page_read(&self, prefetched: &PrefetchedPage, item_index: u32) -> Result<()> {
        let item_index = Some(item_index as usize).filter(|index| *index < prefetched.page.items.len());
        self.get_handle().map(|device| device.record_page_read(&prefetched.request, &prefetched.page, item_index))
    }

    /// `list_conflicts` as MessagePack.
    pub fn list_packed_conflicts(&self) -> Result<PackedRecord> {
        pack_page(&self.get_handle()?.list_conflicts("", &PageRequest::default())?)
    }
}

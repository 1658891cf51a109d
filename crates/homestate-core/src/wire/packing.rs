//! Compresses the key columns of a bulk message, or the reads of an action, for a slow link.
//!
//! Key columns are stored uncompressed, so that the gate can scan them and a node can forward them
//! as they are. On a slow link their transfer takes far longer than compressing them does.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::resumption::Extent;
use crate::{
    Error, Result,
    batch::{KeyColumn, ValueColumn, compress_frame},
    limits::MAX_BATCH_VALUE_BYTES,
    model,
    request::Request,
    token::ReadSet,
    wire::{LogChunk, Message, Writes},
};

/// Fewer key bytes than this do not repay a compression frame.
const MIN_PACKED_BYTES: usize = 1024;
/// A smaller key column compresses much better together with its neighbours.
const MIN_SEPARATE_FRAME_BYTES: usize = 8 << 10;
/// Smaller read sets stay as they are, so that the gate can share one scan among them.
const MIN_PACKED_READ_BYTES: usize = 4096;
/// Bounds the memory to which one small frame expands.
const MAX_PACKED_READ_BYTES: usize = 1 << 20;
/// A link with a longer round trip is taken to be slow, as cellular and Bluetooth links are.
const MAX_FAST_ROUND_TRIP_MS: u64 = 20;

pub fn is_link_slow(round_trip_ms: u64) -> bool {
    round_trip_ms > MAX_FAST_ROUND_TRIP_MS
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Bulk {
    Log(LogChunk),
    Writes(Writes),
    /// A submission without its reads.
    Request {
        request: Request,
        id: u64,
    },
}

/// A `Log` or `Writes` whose key rows were moved into one compressed column, or a `Request` whose reads were.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packed {
    /// First, so that it can be read from a prefix.
    extent: Extent,
    row_lengths: Vec<u32>,
    rows: ValueColumn,
    bulk: Bulk,
}

impl Bulk {
    fn list_key_columns(&mut self) -> Vec<&mut KeyColumn> {
        match self {
            Self::Log(chunk) => chunk.records.iter_mut().map(|record| &mut record.batch.keys).collect(),
            Self::Writes(writes) => vec![&mut writes.batch.keys],
            Self::Request { .. } => Vec::new(),
        }
    }

    fn into_message(self) -> Message {
        match self {
            Self::Log(chunk) => Message::Log(chunk),
            Self::Writes(writes) => Message::Writes(writes),
            Self::Request { request, id } => Message::Request { request, id },
        }
    }
}

/// Returns `message` as [`Message::Packed`] if that is worthwhile, and otherwise unchanged.
pub(crate) fn pack_message(message: Message) -> Message {
    let (extent, mut bulk) = match message {
        Message::Log(chunk) => (Extent::Log { through: chunk.through }, Bulk::Log(chunk)),
        Message::Writes(writes) => {
            (Extent::Writes { write_count: writes.batch.get_write_count() as u32 }, Bulk::Writes(writes))
        }
        Message::Request { request, id } => return pack_request(request, id),
        other => return other,
    };
    let columns = bulk.list_key_columns();
    let byte_count: usize = columns.iter().map(|column| column.get_encoded_bytes()).sum();
    if !(MIN_PACKED_BYTES..=MAX_BATCH_VALUE_BYTES).contains(&byte_count) {
        return bulk.into_message();
    }
    let rows = compress_columns(&columns);
    let row_lengths = columns.into_iter().map(|column| column.replace_rows(Bytes::new()).len() as u32).collect();
    Message::Packed(Box::new(Packed { extent, bulk, row_lengths, rows }))
}

/// A large column is a zstd frame of its own, so it is compressed once for all the chunks that have its record.
fn compress_columns(columns: &[&mut KeyColumn]) -> ValueColumn {
    let join_rows =
        |columns: &[&mut KeyColumn]| Vec::from_iter(columns.iter().map(|column| &column.get_rows()[..])).concat();
    let is_small = |column: &KeyColumn| column.get_rows().len() < MIN_SEPARATE_FRAME_BYTES;
    let frames = columns.chunk_by(|left, right| is_small(left) && is_small(right)).map(|group| match group {
        [column] => column.compress_rows(),
        _ => compress_frame(&join_rows(group)).map(Bytes::from),
    });
    let raw_length: usize = columns.iter().map(|column| column.get_rows().len()).sum();
    let stored_bytes = match frames.collect::<Option<Vec<_>>>() {
        Some(frames) if frames.iter().map(Bytes::len).sum::<usize>() < raw_length => frames.concat(),
        _ => join_rows(columns),
    };
    ValueColumn::from_parts(raw_length as u32, stored_bytes.into())
}

fn get_reads(request: &mut Request) -> Option<&mut ReadSet> {
    match request {
        Request::Contract(model::Request::Submit { submission, .. }) => Some(&mut submission.reads),
        _ => None,
    }
}

/// The rest of the request differs between sessions, so compressing it would prevent a resumption.
fn pack_request(mut request: Request, id: u64) -> Message {
    if let Some(reads) = get_reads(&mut request)
        && let Ok(encoded) = postcard::to_stdvec(reads)
        && (MIN_PACKED_READ_BYTES..=MAX_PACKED_READ_BYTES).contains(&encoded.len())
    {
        reads.groups.clear();
        let (rows, bulk) = (ValueColumn::compress(encoded), Bulk::Request { request, id });
        return Message::Packed(Box::new(Packed { extent: Extent::Fixed, row_lengths: Vec::new(), rows, bulk }));
    }
    Message::Request { request, id }
}

/// Reverses [`pack_message`]. The batches are validated later, as any others.
pub fn unpack_message(message: Message) -> Result<Message> {
    let Message::Packed(packed) = message else { return Ok(message) };
    let Packed { mut bulk, row_lengths, rows, .. } = *packed;
    if let Bulk::Request { request, .. } = &mut bulk {
        let reads = get_reads(request).filter(|_| rows.get_raw_length() as usize <= MAX_PACKED_READ_BYTES);
        let reads = reads.ok_or_else(|| Error::Malformed("the packed reads do not match their request".to_owned()))?;
        *reads = rows.with_decompressed(|encoded| postcard::from_bytes(encoded))??;
        return Ok(bulk.into_message());
    }
    let (mut rows, columns) = (rows.decompress()?, bulk.list_key_columns());
    let byte_count: u64 = row_lengths.iter().copied().map(u64::from).sum();
    if row_lengths.len() != columns.len() || byte_count != rows.len() as u64 {
        return Err(Error::Malformed("the packed keys do not match their message".to_owned()));
    }
    for (column, length) in columns.into_iter().zip(row_lengths) {
        column.replace_rows(rows.split_to(length as usize));
    }
    Ok(bulk.into_message())
}

impl Packed {
    /// Returns the request without its reads, and their size before compression.
    pub fn get_request(&self) -> Option<(&Request, usize)> {
        let Bulk::Request { request, .. } = &self.bulk else { return None };
        Some((request, self.rows.get_raw_length() as usize))
    }

    pub fn get_bulk_bytes(&self) -> usize {
        self.rows.get_encoded_bytes()
            + match &self.bulk {
                Bulk::Log(chunk) => chunk.get_encoded_bytes(),
                Bulk::Writes(writes) => writes.batch.get_encoded_bytes(),
                Bulk::Request { .. } => 0,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ActorId, Cursor, DeviceId, Version,
        batch::{BatchBuilder, Operation, WriteHeader},
        record::{Positions, Record},
    };

    fn build_upload(write_count: u64) -> Message {
        let mut builder = BatchBuilder::default();
        for sequence in 1..=write_count {
            let header = WriteHeader {
                version: Version { actor: ActorId(1), sequence },
                device: DeviceId(1),
                operation: Operation::Delete,
                key: &format!("memory/conversation/{sequence}"),
                supersedes: Default::default(),
                read_position: 0,
                timestamp_ms: 0,
                ends_transaction: true,
            };
            builder.push(&header, &[]);
        }
        Message::Writes(Writes { cursor: Cursor::default(), batch: builder.finish() })
    }

    #[test]
    fn large_message_shrinks_and_round_trips_and_a_small_one_is_unchanged() {
        let (small, large) = (build_upload(3), build_upload(500));
        assert_eq!(pack_message(small.clone()), small);
        let packed = pack_message(large.clone());
        assert!(packed.get_bulk_bytes() < large.get_bulk_bytes() / 2);
        assert_eq!(unpack_message(packed), Ok(large));
    }

    #[test]
    fn chunk_packs_to_the_same_bytes_whether_or_not_its_large_columns_were_compressed_before() {
        let build_record = |write_count| {
            let Message::Writes(Writes { batch, .. }) = build_upload(write_count) else { unreachable!() };
            Record { positions: Positions::new_contiguous(1, write_count as usize), batch }
        };
        let mut chunk = LogChunk {
            after: Cursor::default(),
            through: Cursor::default(),
            required_head: None,
            required_writes: Default::default(),
            epochs: Vec::new(),
            records: [3, 5, 500, 2, 700].map(build_record).into(),
            assignments: Vec::new(),
            actors: Vec::new(),
        };
        let expected = pack_message(Message::Log(chunk.clone()));
        chunk.records.iter_mut().for_each(|record| record.batch.keys.share_compressed_rows());
        for _ in 0..2 {
            assert_eq!(pack_message(Message::Log(chunk.clone())), expected);
        }
        let keys = &chunk.records[2].batch.keys;
        assert_eq!(keys.compress_rows().unwrap().as_ptr(), keys.clone().compress_rows().unwrap().as_ptr());
        assert_eq!(unpack_message(expected), Ok(Message::Log(chunk)));
    }

    #[test]
    fn wrong_row_length_is_malformed() {
        let Message::Packed(mut packed) = pack_message(build_upload(500)) else { panic!("not packed") };
        packed.row_lengths[0] += 1;
        assert!(matches!(unpack_message(Message::Packed(packed)), Err(Error::Malformed(_))));
    }

    #[test]
    fn packed_reads_of_a_request_that_has_none_are_malformed() {
        let bulk = Bulk::Request { request: Request::Write(Vec::new()), id: 1 };
        let rows = ValueColumn::compress(postcard::to_stdvec(&ReadSet::default()).unwrap());
        let packed = Packed { extent: Extent::Fixed, row_lengths: Vec::new(), rows, bulk };
        assert!(matches!(unpack_message(Message::Packed(packed.into())), Err(Error::Malformed(_))));
    }
}

//! The actor table of a run, at about 10 bytes an actor. It is never compacted, and grows with every launch that writes.
//!
//! Consecutive actors form a group, which is one table entry under the last of them. Its value lists the group's devices,
//! and then bit-packs each actor's distance to the next, its device's index, its sequence and its position. An entry of
//! format version 1 has one actor, and no tag after its key.

use homestate_core::{ActorId, DeviceId, log::ActorEntry};

use crate::{
    Result,
    format::{
        append_serialized,
        compression::Compression,
        file::{Block, FileId, FileSet, FileWriter},
        manifest::{Run, TableKind},
        table::{BlockCaching, TableCursor, TableWriter},
    },
};

/// Of every group but the last.
pub const GROUP_LENGTH: usize = 128;
const GROUP_TAG: u8 = 2;
const FIELD_COUNT: usize = 4;

/// `entries` are in actor order.
pub fn write_actor_table(output: &mut FileWriter, entries: &[ActorEntry], block_bytes: usize) -> Result<Option<Block>> {
    let mut table = TableWriter::new(block_bytes, Compression::Disabled);
    for group in entries.chunks(GROUP_LENGTH) {
        let key = [&group[group.len() - 1].actor.0.to_be_bytes()[..], &[GROUP_TAG]].concat();
        table.push(output, &key, &encode_group(group))?;
    }
    table.finish(output)
}

fn encode_group(group: &[ActorEntry]) -> Vec<u8> {
    let mut devices: Vec<_> = group.iter().map(|entry| entry.device).collect();
    devices.sort_unstable();
    devices.dedup();
    let (mut rows, mut next_actor) = (Vec::new(), group[group.len() - 1].actor);
    for entry in group.iter().rev() {
        let distance = std::mem::replace(&mut next_actor, entry.actor).0 - entry.actor.0;
        rows.push([
            distance,
            devices.partition_point(|device| *device < entry.device) as u64,
            entry.sequence,
            entry.position,
        ]);
    }
    let widths: [u8; FIELD_COUNT] = std::array::from_fn(|field| {
        (u64::BITS - rows.iter().fold(0, |bits, row| bits | row[field]).leading_zeros()) as u8
    });
    let (mut output, mut bits, mut bit_count) = (Vec::new(), 0u128, 0);
    append_serialized(&mut output, &(rows.len(), &devices, widths));
    for (value, width) in rows.iter().flat_map(|row| row.iter().zip(widths)) {
        (bits, bit_count) = (bits | u128::from(*value) << bit_count, bit_count + usize::from(width));
        output.extend(&bits.to_le_bytes()[..bit_count / 8]);
        (bits, bit_count) = (bits >> (bit_count / 8 * 8), bit_count % 8);
    }
    output.push(bits as u8);
    output
}

/// Returns the entries in actor order.
fn decode_group(key: &[u8], value: &[u8]) -> Option<Vec<ActorEntry>> {
    let (last_actor, tag) = key.split_first_chunk()?;
    let mut actor = ActorId(u64::from_be_bytes(*last_actor));
    if tag.is_empty() {
        let (device, sequence, position) = postcard::from_bytes(value).ok()?;
        return Some(vec![ActorEntry { actor, device, sequence, position }]);
    }
    let ((row_count, devices, widths), mut input): ((usize, Vec<DeviceId>, [u8; FIELD_COUNT]), _) =
        postcard::take_from_bytes(value).ok()?;
    (tag == [GROUP_TAG] && row_count <= GROUP_LENGTH && widths.iter().all(|width| *width <= 64)).then_some(())?;
    let (mut entries, mut bits, mut bit_count) = (Vec::with_capacity(row_count), 0u128, 0);
    for _ in 0..row_count {
        let mut row = [0; FIELD_COUNT];
        for (field, width) in row.iter_mut().zip(widths) {
            while bit_count < width {
                (bits, bit_count) = (bits | u128::from(*input.split_off_first()?) << bit_count, bit_count + 8);
            }
            (*field, bits, bit_count) = ((bits & ((1 << width) - 1)) as u64, bits >> width, bit_count - width);
        }
        let [distance, device_index, sequence, position] = row;
        actor.0 = actor.0.checked_sub(distance)?;
        entries.push(ActorEntry { actor, device: *devices.get(device_index as usize)?, sequence, position });
    }
    entries.reverse();
    Some(entries)
}

/// The actor table of one run.
#[derive(Clone, Copy)]
pub struct ActorTable {
    file: FileId,
    root: Block,
}

impl ActorTable {
    /// Returns `None` if the table is empty.
    pub fn for_run(run: &Run) -> Option<Self> {
        Some(Self { file: run.file.id, root: run.tables[TableKind::Actors as usize]? })
    }

    /// Returns the group that has `actor`, if any group does.
    pub fn read_group(self, files: &mut FileSet, actor: ActorId) -> Result<Vec<ActorEntry>> {
        let mut cursor = TableCursor::open(files, self.file, self.root, BlockCaching::Enabled)?;
        cursor.seek(files, &actor.0.to_be_bytes())?;
        self.decode_current(files, &cursor)
    }

    /// Appends every entry to `entries`.
    pub fn read_entries(self, files: &mut FileSet, entries: &mut Vec<ActorEntry>) -> Result<()> {
        let mut cursor = TableCursor::open(files, self.file, self.root, BlockCaching::Disabled)?;
        cursor.seek(files, &[])?;
        while cursor.get_key().is_some() {
            entries.extend(self.decode_current(files, &cursor)?);
            cursor.advance(files)?;
        }
        Ok(())
    }

    fn decode_current(self, files: &FileSet, cursor: &TableCursor) -> Result<Vec<ActorEntry>> {
        let Some(key) = cursor.get_key() else { return Ok(Vec::new()) };
        decode_group(key, cursor.get_value())
            .ok_or_else(|| files.build_corrupt(self.file, "an actor entry does not decode"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_keeps_fields_of_every_width() {
        for values in [&[0][..], &[0, u64::MAX], &[1, 2, 3, 1 << 33, (1 << 63) + 5]] {
            let build_entry = |value: &u64| ActorEntry {
                actor: ActorId(*value),
                device: DeviceId(value % 3),
                sequence: *value,
                position: !value,
            };
            let group: Vec<_> = values.iter().map(build_entry).collect();
            let key = [&values[values.len() - 1].to_be_bytes()[..], &[GROUP_TAG]].concat();
            assert_eq!(decode_group(&key, &encode_group(&group)), Some(group));
        }
    }
}

//! Encodes a list of summaries so that it compresses.
//!
//! The fields that differ in every summary move to a column of their own. What remains has a few distinct rows in a
//! household, each of which then costs about two bytes.

use super::Summary;
use crate::{
    Error, Result,
    batch::{ValueColumn, varint},
    model::charge::Funding,
    model::content_hash::SHORT_HASH_BYTES,
};

/// Moves a field into the column or out of it. `None` if the column ends early.
trait Column {
    fn move_bytes(&mut self, field: &mut [u8]) -> Option<()>;

    fn move_unsigned(&mut self, field: &mut u64) -> Option<()>;

    fn move_signed(&mut self, field: &mut i64) -> Option<()> {
        let mut bits = field.cast_unsigned();
        self.move_unsigned(&mut bits).map(|()| *field = bits.cast_signed())
    }
}

impl Column for Vec<u8> {
    fn move_bytes(&mut self, field: &mut [u8]) -> Option<()> {
        self.extend(field.iter_mut().map(std::mem::take));
        Some(())
    }

    fn move_unsigned(&mut self, field: &mut u64) -> Option<()> {
        varint::write_unsigned(self, std::mem::take(field));
        Some(())
    }
}

impl Column for &[u8] {
    fn move_bytes(&mut self, field: &mut [u8]) -> Option<()> {
        self.split_off(..field.len()).map(|bytes| field.copy_from_slice(bytes))
    }

    fn move_unsigned(&mut self, field: &mut u64) -> Option<()> {
        varint::read_unsigned(self).map(|value| *field = value)
    }
}

fn move_fields(summary: &mut Summary, column: &mut impl Column) -> Option<()> {
    match summary {
        Summary::IdempotencyKey(action) => column.move_bytes(&mut action.request_hash),
        Summary::Receipt { content_hash, last, .. } => {
            column.move_bytes(&mut content_hash[..SHORT_HASH_BYTES])?;
            column.move_unsigned(&mut last.sequence)
        }
        Summary::Action { record, .. } => {
            column.move_bytes(&mut record.content_hash[..SHORT_HASH_BYTES])?;
            column.move_unsigned(&mut record.position)?;
            record.decided_at_ms.iter_mut().try_for_each(|time_ms| column.move_signed(time_ms))?;
            let Some(commit) = record.get_commit_mut() else { return Some(()) };
            commit.writes.iter_mut().try_for_each(|(last, _)| column.move_unsigned(&mut last.sequence))?;
            let Some(charge) = &mut commit.charge else { return Some(()) };
            column.move_unsigned(&mut charge.spend.amount)?;
            match &mut charge.funding {
                Funding::Gate { time_ms } => column.move_signed(time_ms),
                Funding::Share { spent, .. } => column.move_unsigned(spent),
            }
        }
    }
}

/// Returns the rows, and the column of their fields.
pub(super) fn encode_summaries(mut summaries: Vec<Summary>) -> Result<(ValueColumn, Vec<u8>)> {
    let mut fields = Vec::new();
    summaries.iter_mut().for_each(|summary| _ = move_fields(summary, &mut fields));
    Ok((ValueColumn::compress(postcard::to_stdvec(&summaries)?), fields))
}

pub(super) fn decode_summaries(rows: &ValueColumn, mut fields: &[u8]) -> Result<Vec<Summary>> {
    let mut summaries: Vec<Summary> = rows.with_decompressed(|bytes| postcard::from_bytes(bytes))??;
    let result = summaries.iter_mut().try_for_each(|summary| move_fields(summary, &mut fields));
    result.map(|()| summaries).ok_or_else(|| Error::Malformed("the fields of a node's summaries end early".to_owned()))
}

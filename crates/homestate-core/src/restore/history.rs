//! The superseded writes that a copy of a held log needs, because a reported policy or removal may bring them back.

use roaring::RoaringTreemap;
use rustc_hash::FxHashSet;

use super::get_confirmation_limit;
use crate::{
    Position, Result,
    batch::{Operation, WriteHeader},
    contract::ACTION_PREFIX,
    log::LogSource,
    record::Record,
    system::is_system_key,
};

const READ_BYTES: usize = 1 << 20;

/// Returns the live positions and, during a hold, those that its writes have superseded. A write that is not live is
/// listed only with one that supersedes it, so a log of these writes has the same items.
pub fn list_retained_positions(log: &mut dyn LogSource) -> Result<RoaringTreemap> {
    let mut positions = log.get_live_positions()?;
    let Some(start_position) = get_confirmation_limit(log)? else { return Ok(positions) };
    let (mut writes, mut superseded) = (Vec::new(), FxHashSet::default());
    visit_revertible_writes(log, start_position, Position::MAX, |position, header| {
        writes.push((position, header.version, header.operation, header.supersedes));
    })?;
    for (position, version, operation, supersedes) in writes.into_iter().rev() {
        if superseded.remove(&version) || operation == Operation::Retire || positions.contains(position) {
            positions.insert(position);
            superseded.extend(supersedes);
        }
    }
    if !superseded.is_empty() {
        visit_revertible_writes(log, 0, start_position, |position, header| {
            positions.extend(superseded.contains(&header.version).then_some(position));
        })?;
    }
    Ok(positions)
}

/// Visits the writes of user items and of action records in `(after, through]`.
fn visit_revertible_writes(
    log: &mut dyn LogSource,
    mut after: Position,
    through: Position,
    mut visit: impl FnMut(Position, WriteHeader<'_>),
) -> Result<()> {
    while after < through {
        let records = log.read_records(after, READ_BYTES)?;
        for (position, entry) in records.iter().flat_map(Record::iter_entries) {
            let key = entry.header.key;
            if position > after && position <= through && (!is_system_key(key) || key.starts_with(ACTION_PREFIX)) {
                visit(position, entry.header);
            }
        }
        after = records.last().map_or(through, |record| record.positions.get_last());
    }
    Ok(())
}

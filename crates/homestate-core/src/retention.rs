//! The superseded writes that a copy of a held log needs, because a reported policy or removal may bring them back.

use roaring::RoaringTreemap;
use rustc_hash::FxHashSet;

use crate::{
    DeviceId, Position, Result,
    batch::{Entry, Operation},
    item::Item,
    record::Record,
    restore::RestoreState,
    system,
};

const READ_BYTES: usize = 1 << 20;

/// A write that is not live, and that a held log must keep.
pub struct RetainedWrite {
    pub position: Position,
    pub key_bytes: usize,
    pub value_bytes: usize,
}

/// Returns the writes that those of a hold have superseded, if `restore_item` shows one. Each is listed only with one that
/// supersedes it, so a log of these and the live writes has the same items. `read_records` is as
/// [`crate::log::LogSource::read_records`].
pub fn list_retained_writes<E>(
    restore_item: &Item,
    live_positions: &RoaringTreemap,
    mut read_records: impl FnMut(Position, usize) -> Result<Vec<Record>, E>,
) -> Result<Vec<RetainedWrite>, E> {
    let state = system::decode_item(restore_item, RestoreState::merge).ok().flatten().filter(RestoreState::is_held);
    let Some(RestoreState { start_position, .. }) = state else { return Ok(Vec::new()) };
    let describe_write = |position, entry: &Entry<'_>| RetainedWrite {
        position,
        key_bytes: entry.header.key.len(),
        value_bytes: entry.value_range.len(),
    };
    let (mut writes, mut superseded, mut retained) = (Vec::new(), FxHashSet::default(), Vec::new());
    visit_shared_writes(&mut read_records, start_position, Position::MAX, |position, entry| {
        let write = describe_write(position, &entry);
        writes.push((write, entry.header.version, entry.header.operation, entry.header.supersedes));
    })?;
    for (write, version, operation, supersedes) in writes.into_iter().rev() {
        let is_live = live_positions.contains(write.position);
        if superseded.remove(&version) || operation == Operation::Retire || is_live {
            retained.extend((!is_live).then_some(write));
            superseded.extend(supersedes);
        }
    }
    if !superseded.is_empty() {
        visit_shared_writes(&mut read_records, 0, start_position, |position, entry| {
            retained.extend(superseded.contains(&entry.header.version).then(|| describe_write(position, &entry)));
        })?;
    }
    Ok(retained)
}

/// Visits the writes in `(after, through]`, except those of the authority's private items.
fn visit_shared_writes<E>(
    read_records: &mut impl FnMut(Position, usize) -> Result<Vec<Record>, E>,
    mut after: Position,
    through: Position,
    mut visit: impl FnMut(Position, Entry<'_>),
) -> Result<(), E> {
    while after < through {
        let records = read_records(after, READ_BYTES)?;
        for (position, entry) in records.iter().flat_map(Record::iter_entries) {
            if position > after && position <= through && entry.header.device != DeviceId::PRIVATE {
                visit(position, entry);
            }
        }
        after = records.last().map_or(through, |record| record.positions.get_last());
    }
    Ok(())
}

//! Turns index rows into items, by reading their writes from the log and the pending table.

use std::ops::ControlFlow;

use bytes::Bytes;
use homestate_core::{
    ActorId, DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
    item::{Item, LiveVersion},
};

use super::{
    StoreTransaction,
    index::{self, IndexRow, KeyRange, RowFilter},
    pending,
    read_ahead::{PageRows, update_read_ahead},
    records,
};
use crate::{Error, Result};

/// Stands for the delete marker that the authority will place before a put from below the purge horizon.
pub(super) const LOCAL_DELETE_MARKER: LiveVersion = LiveVersion {
    version: Version { actor: ActorId(0), sequence: 0 },
    device: DeviceId::CLOUD,
    value: None,
    position: None,
    read_position: 0,
    timestamp_ms: 0,
};

pub(super) fn build_live_version(header: &WriteHeader<'_>, value: &[u8], position: Option<Position>) -> LiveVersion {
    LiveVersion {
        version: header.version,
        device: header.device,
        value: (header.operation == Operation::Put).then(|| Bytes::copy_from_slice(value)),
        position,
        read_position: header.read_position,
        timestamp_ms: header.timestamp_ms,
    }
}

/// Returns the first `limit` items under `prefix` and after `after_key` that are not absent, or fewer once their
/// values reach `max_value_bytes`. Also returns whether no item follows them.
pub(super) fn find_items(
    transaction: &mut StoreTransaction<'_>,
    prefix: &str,
    after_key: Option<&str>,
    limit: usize,
    max_value_bytes: usize,
    filter: RowFilter,
) -> Result<(Vec<Item>, bool)> {
    if transaction.former_items.is_some() {
        // The row that follows a full page shows that there is another page.
        let (mut row_count, mut value_bytes, mut is_exhausted) = (0, 0, true);
        let mut rows = transaction.list_former_rows((prefix, after_key), filter, |row| {
            is_exhausted = row_count < limit && value_bytes < max_value_bytes;
            (row_count, value_bytes) =
                (row_count + 1, value_bytes + row.count_value_bytes(transaction.state.head.position));
            !is_exhausted
        })?;
        rows.pop_if(|_| !is_exhausted);
        return Ok((transaction.load_former_items(rows)?, is_exhausted));
    }
    transaction.flush_index()?;
    let (mut rows, mut value_bytes, mut is_exhausted) = (Vec::new(), 0, true);
    index::scan_rows(transaction.connection, &KeyRange::for_prefix(prefix, after_key), filter, |key, row, _| {
        if row.is_absent(&transaction.state) {
            return ControlFlow::Continue(());
        }
        if rows.len() >= limit || value_bytes >= max_value_bytes {
            is_exhausted = false;
            return ControlFlow::Break(());
        }
        value_bytes += row.count_value_bytes(transaction.state.head.position);
        rows.push((key.to_owned(), row));
        ControlFlow::Continue(())
    })?;
    update_read_ahead(transaction, &PageRows { prefix, after_key, filter, rows: &rows, is_last: is_exhausted })?;
    let items = load_items(transaction, rows)?;
    transaction.read_ahead.iter_mut().filter(|_| is_exhausted).for_each(|buffer| *buffer = Default::default());
    Ok((items, is_exhausted))
}

/// Reports whether the index has more than `key_count` keys under `prefix`, tombstones included.
pub(super) fn has_more_keys(transaction: &mut StoreTransaction<'_>, prefix: &str, key_count: usize) -> Result<bool> {
    transaction.flush_index()?;
    Ok(index::count_keys(transaction.connection, &KeyRange::for_prefix(prefix, None), key_count + 1)? > key_count)
}

/// Returns one item for each row.
pub(super) fn load_items(transaction: &mut StoreTransaction<'_>, rows: Vec<(String, IndexRow)>) -> Result<Vec<Item>> {
    if transaction.former_items.is_some() {
        return transaction.load_former_items(rows);
    }
    let mut items = Vec::with_capacity(rows.len());
    let mut log_reads: Vec<(Position, usize)> = Vec::new();
    for (key, row) in rows {
        let mut versions = Vec::with_capacity(row.entries.len());
        versions.extend(row.needs_delete_marker(&transaction.state).then_some(LOCAL_DELETE_MARKER));
        for entry in row.iter_visible(transaction.state.head.position) {
            let Some(position) = entry.get_position() else {
                versions.push(load_pending_version(transaction, entry.version)?);
                continue;
            };
            match transaction.read_ahead.as_ref().and_then(|buffer| buffer.find_version(position)) {
                Some(live) => versions.push(live),
                None => log_reads.push((position, items.len())),
            }
        }
        items.push(Item { key, versions });
    }
    log_reads.sort_unstable();
    let positions: Vec<Position> = log_reads.iter().map(|&(position, _)| position).collect();
    let count_use = |record| transaction.store.count_record_use(record);
    records::read_writes(transaction.connection, &positions, count_use, |index, header, value| {
        let (position, item_index) = log_reads[index];
        items[item_index].versions.push(build_live_version(header, value, Some(position)));
    })?;
    Ok(items.into_iter().map(|item| Item::new(item.key, item.versions)).collect())
}

fn load_pending_version(transaction: &StoreTransaction<'_>, version: Version) -> Result<LiveVersion> {
    pending::read_write(transaction.connection, version, |header, value| build_live_version(&header, value, None))?
        .ok_or_else(|| Error::from_corruption(format!("the pending write {version} is missing")))
}

//! The items of a rebuilt store whose repair cannot end: its device was removed, its household was deleted, or it
//! [awaits consent](super::accepted_loss).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use homestate_core::{
    Position, Version,
    batch::{Operation, WriteHeader},
    erasure,
    item::{Item, LiveVersion},
    knowledge::VersionVector,
    log::LogSource,
    scope::{SCOPE_PREFIX, ScopeId, ScopeRecord},
    system,
    wire::CloseReason,
};
use rusqlite::Connection;

use super::{
    accepted_loss::has_doubtful_transaction,
    completion::{predict_losses, update_document},
    former_log::{self, FormerLog},
    later_erasures::LaterErasures,
    replay::scan_transactions,
    salvage::{self, Salvage},
};
use crate::{
    Result, Store, StoreTransaction,
    scopes::keys,
    store::{
        kept_writes::{KeptWriter, PAGE_ITEM_COUNT},
        loader::build_live_version,
        pending::PendingRow,
    },
};

/// It is `true` for a removal. The end of the repair deletes it with the former log.
const REFUSAL_DOCUMENT: &str = "repair/log/refusal";

pub(in crate::store) struct SalvagedItems {
    /// Sorted by key.
    pub items: Vec<Item>,
    /// The writes that are known to be missing from `items`.
    pub damaged_write_count: u64,
    /// More may be missing.
    pub is_incomplete: bool,
}

impl Store {
    /// Stores the refusal if `reason` leaves a store under repair without a download.
    pub(crate) fn record_repair_refusal(&self, reason: &CloseReason) {
        if self.is_repairing()
            && matches!(reason, CloseReason::DeviceRemoved | CloseReason::HouseholdDeleted)
            && let Err(error) = self.write_without_maintenance(|transaction| {
                update_document(transaction, REFUSAL_DOCUMENT, &(*reason == CloseReason::DeviceRemoved))
            })
        {
            tracing::warn!(%error, "the refusal of the repair was not stored");
        }
    }
}

/// Call it when the cloud has accepted the store, because a restore may have undone a refusal. A removal ends only if the
/// session `is_synchronized`, since the cloud also welcomes a removed device for its report.
pub(crate) fn clear_refusal(transaction: &StoreTransaction<'_>, is_synchronized: bool) -> Result<()> {
    match transaction.read_document::<bool>(REFUSAL_DOCUMENT)? {
        Some(is_removal) if is_synchronized || !is_removal => transaction.delete_document(REFUSAL_DOCUMENT),
        _ => Ok(()),
    }
}

/// Reports whether the last sync during this repair has reported the device's removal or the household's deletion.
pub(super) fn has_refusal(transaction: &StoreTransaction<'_>) -> Result<bool> {
    Ok(transaction.read_document::<bool>(REFUSAL_DOCUMENT)?.is_some())
}

pub(crate) fn is_repair_refused(transaction: &StoreTransaction<'_>) -> Result<bool> {
    Ok(transaction.state.is_repairing && (has_doubtful_transaction(transaction)? || has_refusal(transaction)?))
}

/// Returns the intact records of scopes in the former log, unsorted.
pub(crate) fn list_salvaged_scopes(transaction: &StoreTransaction<'_>) -> Result<Vec<ScopeRecord>> {
    let mut records = Vec::new();
    former_log::visit_writes(transaction.connection, |_, header, value| {
        if header.operation == Operation::Put && header.key.starts_with(SCOPE_PREFIX) {
            records.push(system::decode_value(value)?);
        }
        Ok(())
    })?;
    Ok(records)
}

/// Keeps this device's salvaged puts that a deleted scope never had. The rebuilt log lacks the record of that scope, so no
/// catch-up does. Call it before the replay deletes the salvaged rows.
pub(super) fn keep_salvaged_writes(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    let deleted = erasure::list_deleted_scopes(transaction)?;
    if deleted.is_empty() {
        return Ok(());
    }
    let actors = transaction.get_actor_changes(0)?;
    let positioned =
        VersionVector::from_iter(actors.iter().map(|entry| Version { actor: entry.actor, sequence: entry.sequence }));
    let (device, mut items) = (transaction.store.get_principal().device, BTreeMap::<_, BTreeMap<_, Vec<_>>>::new());
    scan_transactions(transaction.connection, |rows, is_intact| {
        for row in rows.iter().filter(|_| is_intact) {
            let header = row.decode_header()?;
            let id = ScopeId::from_key(header.key);
            let Some(scope) = deleted.iter().find(|scope| Some(scope.id) == id) else { continue };
            let versions = items.entry(scope.id).or_default().entry(header.key.to_owned()).or_default();
            versions.retain(|live: &LiveVersion| !header.supersedes.contains(&live.version));
            if (header.device, header.operation) == (device, Operation::Put)
                && (scope.is_late_write(header.version) || !positioned.contains(header.version))
            {
                versions.push(build_live_version(&header, &row.value, None));
            }
        }
        Ok(())
    })?;
    if items.is_empty() {
        return Ok(());
    }
    for record in [list_salvaged_scopes(transaction)?, keys::list_records(transaction)?].concat() {
        let Some(items) = items.remove(&record.id) else { continue };
        let Some(mut writer) = KeptWriter::open(transaction, &record)? else { continue };
        let mut items = items.into_iter().map(|(key, versions)| Item::new(key, versions)).peekable();
        while items.peek().is_some() {
            writer.write_page(transaction, items.by_ref().take(PAGE_ITEM_COUNT))?;
        }
        writer.write_summary(transaction)?;
    }
    Ok(())
}

/// Returns `None` unless the store is under a repair that was refused.
pub(in crate::store) fn read_salvaged_items(transaction: &mut StoreTransaction<'_>) -> Result<Option<SalvagedItems>> {
    if !is_repair_refused(transaction)? {
        return Ok(None);
    }
    let is_doubtful = has_doubtful_transaction(transaction)?;
    let log: FormerLog = transaction.read_document(former_log::DOCUMENT_NAME)?.unwrap_or_default();
    let salvage: Salvage = transaction.read_document(salvage::DOCUMENT_NAME)?.unwrap_or_default();
    let head = salvage.head.unwrap_or(Position::MAX);
    let rows = log.read_index(transaction.connection, head)?;
    let (erasures, mut superseded) = (LaterErasures::load(transaction, &rows)?, BTreeSet::new());
    visit_intact_writes(transaction.connection, is_doubtful, |_, header, _| {
        superseded.extend(header.supersedes.iter().copied())
    })?;
    let user_rows = rows.iter().filter(|(key, _)| !system::is_system_key(key));
    let entries = user_rows.flat_map(|(key, row)| row.iter_visible(head).map(move |entry| (key, entry)));
    let entries = entries.filter(|(key, entry)| !erasures.contains(key, entry.version, entry.get_position()));
    let indexed = BTreeSet::from_iter(entries.map(|(_, entry)| entry.version));
    let mut missing = &indexed - &superseded;
    let mut items = BTreeMap::<String, BTreeMap<Version, LiveVersion>>::new();
    visit_intact_writes(transaction.connection, is_doubtful, |position, header, value| {
        let &WriteHeader { version, device, operation, key, read_position, timestamp_ms, .. } = header;
        if operation == Operation::Retire
            || system::is_system_key(key)
            || superseded.contains(&version)
            || erasures.contains(key, version, position)
        {
            return;
        }
        // Only the index shows that no compacted or damaged write has superseded a confirmed one.
        if position.is_none() || indexed.contains(&version) {
            missing.remove(&version);
            let value = (operation == Operation::Put).then(|| Bytes::copy_from_slice(value));
            let live = LiveVersion { version, device, value, position, read_position, timestamp_ms };
            items.entry(key.to_owned()).or_default().insert(version, live);
        } else if operation == Operation::Put && !log.has_all_blocks && !rows.contains_key(key) {
            missing.insert(version);
        }
    })?;
    let losses = predict_losses(transaction.connection, transaction.store.get_principal().device)?;
    losses.writes.iter().for_each(|write| _ = missing.remove(&write.version));
    let mut exported_loss_count = 0;
    scan_transactions(transaction.connection, |rows, is_intact| {
        let is_lost = |row: &&PendingRow<'_>| is_doubtful && !is_intact && !salvage.confirmed.contains(row.version);
        exported_loss_count += rows.iter().filter(is_lost).count() as u64;
        Ok(())
    })?;
    let items = items.into_iter().map(|(key, versions)| Item::new(key, versions.into_values().collect()));
    Ok(Some(SalvagedItems {
        items: items.filter(|item| !item.is_absent()).collect(),
        damaged_write_count: losses.write_count.saturating_sub(exported_loss_count) + missing.len() as u64,
        is_incomplete: losses.is_incomplete || !log.has_all_blocks,
    }))
}

/// Calls `visit` with the writes of the former log and their positions, and then with those of the intact pending transactions.
/// With `includes_partial`, a transaction that has a gap counts too.
fn visit_intact_writes(
    connection: &Connection,
    includes_partial: bool,
    mut visit: impl FnMut(Option<Position>, &WriteHeader<'_>, &[u8]),
) -> Result<()> {
    former_log::visit_writes(connection, |position, header, value| {
        visit(Some(position), header, value);
        Ok(())
    })?;
    scan_transactions(connection, |rows, is_intact| {
        for row in rows.iter().filter(|_| is_intact || includes_partial) {
            visit(None, &row.decode_header()?, &row.value);
        }
        Ok(())
    })
}

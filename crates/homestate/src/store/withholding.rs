//! Keeps from a new replica the values that pending writes supersede.
//!
//! A value may be withheld only if the write that supersedes it becomes visible in the same step. Those writes are
//! the receiver's *required writes*. They end its catch-up, as one transaction. Until they have positions its log is
//! not self-contained, so it serves that log only as a staged catch-up that ends with them too.
//!
//! A replica that gets such a transaction by relay lacks only values of pending puts. Its log is self-contained until
//! one of those puts has a position.
//!
//! A pending put is withheld only if its own device supersedes it, with no lesser rights. The authority may find any other
//! write unauthorized, and then keeps the put's value, which it must be able to get from any replica. So a new
//! replica is refused while a pending delete has removed such a value.

use std::{collections::BTreeMap, ops::ControlFlow};

use homestate_core as core;
use homestate_core::{
    ActorId, DeviceId, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    delegation::{Delegation, DelegationScope},
    knowledge::VersionVector,
    limits::{MAX_TRANSACTION_BYTES, WRITE_OVERHEAD_BYTES},
    log::{Enrollment, Replica, RequiredBatch, Withholding},
    system::is_system_key,
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{
    StoreTransaction,
    index::{self, KeyRange, RowFilter},
    pending,
    required_parts::{apply_required_parts, delete_required_parts},
};
use crate::{Result, store::integrity::completion::update_document};

const DOCUMENT_NAME: &str = "required-writes";
/// Holds [`RelayState`]. Without it, the log needs every visible required write.
const RELAY_DOCUMENT: &str = "required-relays";
/// Holds required writes that depend on no other pending write. Any other may depend on all that arrived before it.
const CLOSURE_DOCUMENT: &str = "required-closure";

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct RequiredWrites {
    /// They supersede values that the visible log or the pending writes lack. Each is pending.
    pub visible: VersionVector,
    /// They supersede values that the staged catch-up lacks.
    pub staged: VersionVector,
}

/// The sequence of each actor's first put that arrived without its value.
pub(super) type ElidedPuts = BTreeMap<ActorId, u64>;

/// What has arrived by relay while the store has had visible required writes.
#[derive(Serialize, Deserialize)]
struct RelayState {
    /// The visible required writes before those relays, and those of later catch-ups. The log needs no other until one
    /// of `elided_puts` has a position.
    earlier_required: VersionVector,
    elided_puts: ElidedPuts,
}

/// The first pending writes in the order of their arrival, which depend on no later one.
#[derive(Default)]
struct PendingPrefix {
    write_count: usize,
    /// The size without the withheld values.
    raw_bytes: usize,
    /// The device, the rights and the value length of each put that is not withheld.
    puts: FxHashMap<Version, (DeviceId, Option<Delegation>, usize)>,
    scope: DelegationScope,
    /// Each withheld write, pending or not, with the number of writes through the one that supersedes it.
    withheld: FxHashMap<Version, usize>,
    /// The writes that have replaced a put which cannot be withheld, and their successors.
    successors: FxHashSet<Version>,
}

impl PendingPrefix {
    fn push_write(&mut self, header: &WriteHeader<'_>, value_bytes: usize) {
        self.write_count += 1;
        self.raw_bytes += header.key.len() + value_bytes + WRITE_OVERHEAD_BYTES * (1 + header.supersedes.len());
        let delegation = self.scope.visit_write(header);
        if is_system_key(header.key) {
            return;
        }
        for version in &header.supersedes {
            if self.puts.get(version).is_none_or(|(device, replaced, _)| {
                *device == header.device && Delegation::includes_rights(delegation.as_ref(), replaced.as_ref())
            }) {
                self.raw_bytes -= self.puts.remove(version).map_or(0, |(.., value_bytes)| value_bytes);
                self.withheld.entry(*version).or_insert(self.write_count);
            }
        }
        if header.supersedes.iter().any(|version| self.puts.contains_key(version) || self.successors.contains(version))
        {
            self.successors.insert(header.version);
        }
        if header.operation == Operation::Put {
            self.puts.insert(header.version, (header.device, delegation, value_bytes));
        }
    }

    /// Reports whether the pushed write `header` has deleted a value that cannot be withheld.
    fn has_deleted_value(&self, header: &WriteHeader<'_>) -> bool {
        header.operation == Operation::Delete && self.successors.contains(&header.version)
    }

    fn is_full(&self) -> bool {
        self.write_count * WRITE_OVERHEAD_BYTES > MAX_TRANSACTION_BYTES
    }
}

pub(super) fn read_required_writes(transaction: &StoreTransaction<'_>) -> Result<RequiredWrites> {
    Ok(transaction.read_document(DOCUMENT_NAME)?.unwrap_or_default())
}

/// Applies `change`, and forgets the visible writes that have positions and the staged ones of an ended catch-up.
pub(super) fn update_required_writes(
    transaction: &mut StoreTransaction<'_>,
    change: impl FnOnce(&mut RequiredWrites),
) -> Result<()> {
    let mut required = read_required_writes(transaction)?;
    let was_empty = required.visible.is_empty() && required.staged.is_empty();
    change(&mut required);
    required.visible = select_unpositioned(transaction, required.visible.iter())?;
    if required.visible.is_empty() && !was_empty {
        transaction.delete_document(RELAY_DOCUMENT)?;
        transaction.delete_document(CLOSURE_DOCUMENT)?;
    }
    required.staged.retain(|_| transaction.state.staged.is_some());
    match (required.visible.is_empty() && required.staged.is_empty(), was_empty) {
        (true, true) => Ok(()),
        (true, false) => transaction.delete_document(DOCUMENT_NAME),
        (false, _) => transaction.write_document(DOCUMENT_NAME, &required),
    }
}

/// Makes `required` part of the visible required writes. Fails if this store lacks one of them.
fn add_required_writes(transaction: &mut StoreTransaction<'_>, required: &VersionVector) -> Result<()> {
    for version in required.iter() {
        if transaction.get_highest_sequence(version.actor)? < version.sequence {
            return Err(core::Error::Protocol(format!("the catch-up requires {version}, and ends without it")).into());
        }
    }
    update_required_writes(transaction, |stored| stored.visible.extend(required.iter()))
}

/// Stores the `writes` that end a catch-up, whose log needs `required`.
pub(super) fn add_catch_up_writes(
    transaction: &mut StoreTransaction<'_>,
    has_parts: bool,
    writes: Option<&Batch>,
    required: &VersionVector,
) -> Result<()> {
    // Read first, because `apply_unpositioned` records `writes` as relayed.
    let relays = transaction.read_document::<RelayState>(RELAY_DOCUMENT)?;
    if has_parts {
        apply_required_parts(transaction)?;
    }
    delete_required_parts(transaction)?;
    writes.into_iter().try_for_each(|batch| transaction.apply_unpositioned(batch))?;
    match relays {
        _ if required.is_empty() => {}
        Some(mut relays) => {
            relays.earlier_required.extend(required.iter());
            transaction.write_document(RELAY_DOCUMENT, &relays)?;
        }
        None => transaction.delete_document(RELAY_DOCUMENT)?,
    }
    add_required_writes(transaction, required)
}

/// As [`add_required_writes`], for relayed writes that supersede the pending `elided_puts`.
pub(super) fn add_relayed_required_writes(
    transaction: &mut StoreTransaction<'_>,
    required: &VersionVector,
    mut elided_puts: ElidedPuts,
) -> Result<()> {
    let earlier = match transaction.read_document(RELAY_DOCUMENT)? {
        Some(earlier) => earlier,
        None => {
            RelayState { earlier_required: read_required_writes(transaction)?.visible, elided_puts: ElidedPuts::new() }
        }
    };
    add_required_writes(transaction, required)?;
    elided_puts.extend(earlier.elided_puts);
    transaction.write_document(RELAY_DOCUMENT, &RelayState { elided_puts, ..earlier })
}

/// `required` depends on no other pending write.
pub(super) fn extend_required_closure(transaction: &mut StoreTransaction<'_>, required: &VersionVector) -> Result<()> {
    if read_required_writes(transaction)?.visible.is_empty() {
        return Ok(());
    }
    let mut closure: VersionVector = transaction.read_document(CLOSURE_DOCUMENT)?.unwrap_or_default();
    closure.extend(required.iter());
    update_document(transaction, CLOSURE_DOCUMENT, &closure)
}

/// Returns the visible required writes that are pending. A repair may have lost some.
pub(super) fn read_pending_required_writes(transaction: &StoreTransaction<'_>) -> Result<VersionVector> {
    Ok(select_pending(transaction, &read_required_writes(transaction)?.visible))
}

fn select_pending(transaction: &StoreTransaction<'_>, required: &VersionVector) -> VersionVector {
    let limit_version = |Version { actor, sequence }| Version {
        actor,
        sequence: sequence.min(transaction.state.unpositioned.get_sequence(actor)),
    };
    required.iter().map(limit_version).filter(|held| held.sequence > 0).collect()
}

/// As [`read_pending_required_writes`], without the relayed ones that supersede only pending puts.
pub(super) fn read_log_required_writes(transaction: &StoreTransaction<'_>) -> Result<VersionVector> {
    if let Some(RelayState { earlier_required, elided_puts }) = transaction.read_document(RELAY_DOCUMENT)? {
        let versions = elided_puts.iter().map(|(&actor, &sequence)| Version { actor, sequence });
        if select_unpositioned(transaction, versions)?.iter().count() == elided_puts.len() {
            return Ok(select_pending(transaction, &select_unpositioned(transaction, earlier_required.iter())?));
        }
    }
    read_pending_required_writes(transaction)
}

fn select_unpositioned(
    transaction: &StoreTransaction<'_>,
    versions: impl Iterator<Item = Version>,
) -> Result<VersionVector> {
    let mut unpositioned = VersionVector::default();
    for version in versions {
        if transaction.state.actors.read_sequence(transaction.connection, version.actor)? < version.sequence {
            unpositioned.insert(version);
        }
    }
    Ok(unpositioned)
}

fn scan_pending(
    transaction: &StoreTransaction<'_>,
    visit: impl FnMut(WriteHeader<'_>, &[u8]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    pending::scan_writes(transaction.connection, &transaction.state.unpositioned, &VersionVector::default(), visit)
}

/// Fails if a receiver that needs no catch-up and has the writes `held` would get a value that was deleted before its
/// `enrollment`. That is `None` if this log lacks it.
pub(super) fn check_deleted_values(
    transaction: &mut StoreTransaction<'_>,
    held: &VersionVector,
    enrollment: Option<Enrollment>,
) -> Result<()> {
    transaction.end_local_transaction()?;
    let (mut prefix, mut has_deleted_value, mut has_shared_write) = (PendingPrefix::default(), false, false);
    // Either test alone would refuse too much: a device's log may be old, and its clock may be slow.
    let precedes_enrollment = |header: &WriteHeader<'_>| {
        enrollment.is_none_or(|later| header.read_position < later.position && header.timestamp_ms <= later.time_ms)
    };
    scan_pending(transaction, |header, value| {
        prefix.push_write(&header, value.len());
        has_deleted_value |= prefix.has_deleted_value(&header) && precedes_enrollment(&header);
        has_shared_write = held.contains(header.version);
        Ok(if has_shared_write || prefix.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    if has_deleted_value && !has_shared_write { Err(Withholding::build_refusal().into()) } else { Ok(()) }
}

/// Selects the shortest prefix of the pending writes that withholds all that one transaction can.
pub(super) fn select_withheld(transaction: &mut StoreTransaction<'_>, held: &VersionVector) -> Result<Withholding> {
    transaction.end_local_transaction()?;
    transaction.flush_index()?;
    let (mut prefix, mut withholding) = (PendingPrefix::default(), Withholding::default());
    let (mut later_versions, mut selected_count, mut has_new_withheld) = (VersionVector::default(), 0, false);
    let (mut has_deleted_value, mut has_shared_write) = (false, false);
    scan_pending(transaction, |header, value| {
        let withheld_count = prefix.withheld.len();
        prefix.push_write(&header, value.len());
        has_deleted_value |= prefix.has_deleted_value(&header);
        has_shared_write |= held.contains(header.version);
        later_versions.insert(header.version);
        has_new_withheld |= prefix.withheld.len() > withheld_count && !held.contains(header.version);
        if header.ends_transaction && has_new_withheld && prefix.raw_bytes <= MAX_TRANSACTION_BYTES {
            withholding.required_writes.extend(std::mem::take(&mut later_versions).iter());
            (selected_count, has_new_withheld) = (prefix.write_count, false);
        }
        Ok(if prefix.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    // A receiver that has one of the pending writes has synchronized with a peer before, and so is not new.
    if has_deleted_value && !has_shared_write {
        return Err(Withholding::build_refusal().into());
    }
    if selected_count > 0 {
        let is_withheld = |version| prefix.withheld.get(&version).is_some_and(|count| *count <= selected_count);
        index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
            let puts = row.entries.iter().filter(|entry| entry.value_bytes.is_some() && is_withheld(entry.version));
            withholding.positions.extend(puts.filter_map(|entry| entry.get_position()));
            ControlFlow::Continue(())
        })?;
    }
    Ok(withholding)
}

/// Returns the pending writes among `required`, and those on which they may depend, in whole transactions.
fn select_dependencies(transaction: &StoreTransaction<'_>, required: &VersionVector) -> Result<VersionVector> {
    let closure: VersionVector = transaction.read_document(CLOSURE_DOCUMENT)?.unwrap_or_default();
    let [mut scanned, mut selected, mut open_transaction] = [(); 3].map(|()| VersionVector::default());
    let mut is_needed = false;
    scan_pending(transaction, |header, _| {
        open_transaction.insert(header.version);
        is_needed |= required.contains(header.version) || closure.contains(header.version);
        if !header.ends_transaction {
            return Ok(ControlFlow::Continue(()));
        }
        scanned.extend(open_transaction.iter());
        if std::mem::take(&mut is_needed) {
            selected.extend(if closure.contains_all(&open_transaction) {
                open_transaction.iter()
            } else {
                scanned.iter()
            });
        }
        open_transaction = VersionVector::default();
        Ok(if scanned.contains_all(required) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    if is_needed {
        selected.extend(scanned.iter().chain(open_transaction.iter()));
    }
    Ok(selected)
}

/// Adds their dependencies to `required`, and returns those that are pending and not in `held` as one transaction.
pub(super) fn read_required_batch(
    transaction: &mut StoreTransaction<'_>,
    required: &mut VersionVector,
    held: &VersionVector,
    max_raw_bytes: usize,
) -> Result<RequiredBatch> {
    transaction.end_local_transaction()?;
    let unpositioned = select_unpositioned(transaction, required.iter())?;
    if unpositioned.is_empty() {
        return Ok(RequiredBatch::Whole(None));
    }
    let selected = select_dependencies(transaction, &unpositioned)?;
    required.extend(selected.iter());
    let scan_selected = |visit: &mut dyn FnMut(WriteHeader<'_>, &[u8]) -> ControlFlow<()>| {
        let mut remaining_count = selected.iter().count();
        scan_pending(transaction, |header, value| {
            remaining_count -= usize::from(selected.get_sequence(header.version.actor) == header.version.sequence);
            let is_stopped = selected.contains(header.version) && visit(header, value).is_break();
            Ok(if is_stopped || remaining_count == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })
    };
    let (mut prefix, mut builder) = (PendingPrefix::default(), BatchBuilder::default());
    scan_selected(&mut |header, value| {
        prefix.push_write(&header, value.len());
        ControlFlow::Continue(())
    })?;
    let is_oversized = |builder: &BatchBuilder| prefix.raw_bytes.min(builder.get_raw_bytes()) > max_raw_bytes;
    scan_selected(&mut |header, value| {
        if !held.contains(header.version) {
            let is_withheld = header.operation == Operation::Put && prefix.withheld.contains_key(&header.version);
            let (operation, value) = if is_withheld { (Operation::Retire, &[][..]) } else { (header.operation, value) };
            builder.push(&WriteHeader { operation, ends_transaction: false, ..header }, value);
        }
        if is_oversized(&builder) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    if is_oversized(&builder) {
        return Ok(RequiredBatch::Oversized);
    }
    Ok(RequiredBatch::Whole((!builder.is_empty()).then(|| builder.finish())))
}

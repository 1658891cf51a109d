//! Gives the authority what it needs to treat a repaired store's report as that of an intact store.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    Position, Version, contract,
    item::LiveVersion,
    log::{ActorEntry, LogSource},
    membership,
    restore::{FormerKnowledge, may_be_copy_version},
    view::ItemView,
};

use super::{
    former_log::{self, FormerLog},
    lost_log::LostLog,
    salvage::Salvage,
};
use crate::{
    Result, StoreTransaction,
    store::{pending, rewind::add_rewound_actors},
};

/// Call it before the rewind to `fork`.
pub(super) fn read_former_knowledge(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    salvage: &Salvage,
    lost: &LostLog,
    fork: Position,
) -> Result<FormerKnowledge> {
    let entries = transaction.get_actor_changes(fork)?.into_iter();
    let sequences: BTreeMap<_, _> = entries
        .map(|ActorEntry { actor, sequence, .. }| Version { actor, sequence })
        .filter(|last| !log.positioned.contains(*last) && !may_be_copy_version(*last))
        .map(|last| (last.actor, log.positioned.get_sequence(last.actor)))
        .collect();
    let mut unpositioned = salvage.pending.clone();
    pending::scan_salvaged(transaction.connection, |row| {
        unpositioned.insert(row.version);
        Ok(())
    })?;
    unpositioned.retain(|last| sequences.contains_key(&last.actor));
    let mut replaced_puts = BTreeMap::<_, BTreeSet<u64>>::new();
    lost.replaced_puts.iter().for_each(|put| _ = replaced_puts.entry(put.actor).or_default().insert(put.sequence));
    let has_all_replaced_puts = !lost.has_unknown_damage && !log.may_lack_rewound_writes();
    Ok(FormerKnowledge {
        restore_id: log.restore_id,
        sequences,
        unpositioned,
        replaced_puts,
        has_all_replaced_puts,
        superseded_writes: lost.replaced_predecessors.iter().copied().filter(|_| !has_all_replaced_puts).collect(),
    })
}

/// Returns the intact lost puts that a possibly forbidden write has replaced, and that have no value carrier yet. The
/// restored log counts such a put as seen, and lacks its value if an upload has omitted or skipped it.
pub(super) fn list_carried_puts(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    replaced_puts: &BTreeSet<Version>,
    fork: Position,
) -> Result<BTreeSet<Version>> {
    let mut puts = BTreeSet::new();
    if replaced_puts.is_empty() {
        return Ok(puts);
    }
    let (policies, removed_devices) =
        (contract::list_policies(transaction)?, membership::list_removed_devices(transaction)?);
    former_log::visit_puts(transaction.connection, fork, |header, value| {
        if !replaced_puts.contains(&header.version) {
            return Ok(());
        }
        let versions = transaction.get_item(header.key)?.versions;
        let is_restricted = policies.iter().any(|policy| policy.may_forbid_write(header.key));
        let may_be_forbidden = |live: &LiveVersion| {
            !log.positioned.contains(live.version) && (is_restricted || removed_devices.contains(&live.device))
        };
        if versions.iter().any(may_be_forbidden)
            && versions.iter().all(|live| live.value.as_deref() != Some(value))
            && transaction.get_highest_sequence(header.build_value_carrier().version.actor)? == 0
        {
            puts.insert(header.version);
        }
        Ok(())
    })?;
    Ok(puts)
}

/// Adds a value carrier for each of `puts`. Call it once the lost writes are pending.
pub(super) fn add_value_carriers(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    lost: &LostLog,
) -> Result<()> {
    let position = transaction.state.head.position;
    let (mut puts, mut entries) = (list_carried_puts(transaction, log, &lost.replaced_puts, position)?, Vec::new());
    if puts.is_empty() {
        return Ok(());
    }
    former_log::visit_puts(transaction.connection, position, |header, value| {
        if puts.remove(&header.version) {
            let carrier = header.build_value_carrier();
            let Version { actor, sequence } = carrier.version;
            entries.push(ActorEntry { actor, device: header.device, sequence, position });
            transaction.insert_pending_write(None, &carrier, value)?;
        }
        Ok(())
    })?;
    add_rewound_actors(transaction, entries.into_iter())
}

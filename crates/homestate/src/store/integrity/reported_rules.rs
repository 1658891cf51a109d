//! Lets the authority apply the policy and the removals of a repaired store's former log to the writes since a restore.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position, Principal, Role, Version,
    batch::{Operation, WriteHeader},
    contract::{self, POLICY_KEY},
    item::{Item, LiveVersion},
    log::{ActorEntry, LogSource},
    membership,
    restore::{self, FormerKnowledge, get_relinked_copy_version, may_be_copy_version},
    system::is_system_key,
    view::ItemView,
};

use super::former_log::{self, FormerLog};
use crate::{Result, StoreTransaction};

impl StoreTransaction<'_> {
    /// Call it before the rewind to `fork`.
    pub(super) fn read_former_knowledge(&mut self, log: &FormerLog, fork: Position) -> Result<FormerKnowledge> {
        let entries = self.get_actor_changes(fork)?.into_iter();
        let sequences = entries
            .map(|ActorEntry { actor, sequence, .. }| Version { actor, sequence })
            .filter(|last| !log.positioned.contains(*last) && !may_be_copy_version(*last))
            .map(|last| (last.actor, log.positioned.get_sequence(last.actor)));
        Ok(FormerKnowledge { restore_id: log.restore_id, sequences: sequences.collect() })
    }

    /// Call it once the lost writes are pending. It adds nothing if no rule can forbid a write, unless `may_lack_marker`.
    pub(super) fn report_former_rules(
        &mut self,
        log: &FormerLog,
        knowledge: &FormerKnowledge,
        may_lack_marker: bool,
    ) -> Result<()> {
        let has_rule = self.get_item(POLICY_KEY)?.versions.iter().any(|live| live.position.is_none())
            || !membership::list_removed_devices(self)?.is_empty();
        let has_unchecked_writes = has_rule && !knowledge.sequences.is_empty();
        if has_unchecked_writes {
            self.copy_replaced_values(log)?;
        }
        if has_unchecked_writes || may_lack_marker { Ok(knowledge.save(self)?) } else { Ok(()) }
    }

    /// Copies the lost puts that only forbidden writes have replaced. The restored log counts them as seen, and lacks
    /// the value of one that an upload has omitted or skipped.
    fn copy_replaced_values(&mut self, log: &FormerLog) -> Result<()> {
        let is_former = |item: Item| item.versions.iter().all(|live| log.positioned.contains(live.version));
        // A policy that is reported after the hold applies only to later writes.
        let has_policy = restore::get_awaited_devices(self)?.is_some() && is_former(self.get_item(POLICY_KEY)?);
        let policy = Some(contract::get_policy(self)?).filter(|_| has_policy);
        let (mut principals, mut removed_devices) = (vec![Principal::for_cloud(Role::Member)], BTreeSet::new());
        for record in membership::list_devices(self)? {
            principals.push(record.get_principal());
            if record.is_removed() && is_former(membership::get_device_item(self, record.device)?) {
                removed_devices.insert(record.device);
            }
        }
        let is_forbidden = |key: &str, live: &LiveVersion| {
            let principal = principals.iter().find(|principal| principal.device == live.device);
            let violation =
                policy.as_ref().and_then(|policy| policy.find_write_violation(principal?, key, live.value.is_none()));
            !log.positioned.contains(live.version) && (violation.is_some() || removed_devices.contains(&live.device))
        };
        let (rows, fork, mut copies) =
            (log.read_index(self.connection, Position::MAX)?, self.state.head.position, Vec::new());
        former_log::visit_writes(self.connection, |position, header: &WriteHeader<'_>, value: &[u8]| {
            let is_live =
                rows.get(header.key).is_some_and(|row| row.entries.iter().any(|entry| entry.version == header.version));
            if position <= fork || !is_live || header.operation != Operation::Put || is_system_key(header.key) {
                return Ok(());
            }
            let (versions, version) =
                (self.get_item(header.key)?.versions, get_relinked_copy_version(header, &[header.version]));
            // A version of the cloud may be a marker.
            let is_replacement = |live: &LiveVersion| {
                live.value.as_deref() != Some(value)
                    && (live.device == DeviceId::CLOUD || is_forbidden(header.key, live))
            };
            if versions.iter().any(|live| is_forbidden(header.key, live))
                && versions.iter().all(is_replacement)
                && self.get_highest_sequence(version.actor)? == 0
            {
                let supersedes = [header.version].into_iter().collect();
                self.insert_pending_write(
                    None,
                    &WriteHeader { version, supersedes, ends_transaction: true, ..*header },
                    value,
                )?;
                copies.push(ActorEntry {
                    actor: version.actor,
                    device: header.device,
                    sequence: version.sequence,
                    position: fork,
                });
            }
            Ok(())
        })?;
        if copies.is_empty() { Ok(()) } else { self.add_rewound_actors(copies.into_iter()) }
    }
}

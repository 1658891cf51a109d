//! The archive of a cluster's committed entries. An upload takes time, and the object store may be unavailable.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use homestate_consensus::ShardId;
use homestate_core::{
    DeviceId, HouseholdId, Position,
    contract::{self, ActionId},
    escrow::{self, Account},
    log::LogSource,
    membership,
    memory_log::MemoryLog,
    restore::{self, StoreId},
};
use rand::Rng as _;

use super::{cluster::Cluster, reference::Reference};

struct Upload {
    start_ms: u64,
    end_ms: u64,
    entry_counts: BTreeMap<ShardId, usize>,
}

pub struct Archive {
    pub logs: Reference,
    /// The archive holds exactly the entries that were committed at this time.
    pub time_ms: u64,
    /// The cluster was restored, and none of its uploads has ended. `logs` are still an earlier cluster's.
    pub is_from_earlier_cluster: bool,
    upload: Option<Upload>,
    max_upload_duration_ms: u64,
    pub is_available: bool,
    /// The `logs` and the `time_ms` to which [`Self::lose_uploads`] returns.
    checkpoint: Option<(Reference, u64)>,
    /// The `logs` before each gap.
    former_logs: Vec<Reference>,
    /// By generation, the `logs` at that cluster's replacement. It does not learn that a gap has lost its uploads.
    replaced_logs: BTreeMap<u64, Reference>,
}

impl Archive {
    pub fn new(logs: Reference, time_ms: u64, max_upload_duration_ms: u64) -> Self {
        Self {
            logs,
            time_ms,
            is_from_earlier_cluster: false,
            upload: None,
            max_upload_duration_ms,
            is_available: true,
            checkpoint: None,
            former_logs: Vec::new(),
            replaced_logs: BTreeMap::new(),
        }
    }

    pub fn save_checkpoint(&mut self) {
        self.checkpoint = (!self.is_from_earlier_cluster).then(|| (self.logs.clone(), self.time_ms));
    }

    /// Returns to the checkpoint, if there is one. A restore must follow.
    pub fn lose_uploads(&mut self) -> bool {
        let Some((logs, time_ms)) = self.checkpoint.take() else { return false };
        self.former_logs.push(std::mem::replace(&mut self.logs, logs));
        self.time_ms = time_ms;
        true
    }

    /// Lists what the archive has, and what it had before each gap.
    pub fn iter_logs(&mut self) -> impl Iterator<Item = &mut Reference> {
        std::iter::once(&mut self.logs).chain(&mut self.former_logs)
    }

    /// Starts the archive of a restored cluster. The previous cluster's upload fails. `has_gap` follows [`Self::lose_uploads`].
    pub fn begin_generation(&mut self, replaced_generation: u64, has_gap: bool) {
        let logs = self.former_logs.last().filter(|_| has_gap).unwrap_or(&self.logs);
        self.replaced_logs.insert(replaced_generation, logs.clone());
        (self.is_from_earlier_cluster, self.upload) = (true, None);
    }

    /// Only an active store receives a `position` of the current cluster that is not archived.
    pub fn check_download(&mut self, household: HouseholdId, store: StoreId, position: Position) -> Result<()> {
        let log = self.logs.get_log(household);
        ensure!(
            !self.is_from_earlier_cluster && position <= log.get_head()?.position
                || restore::list_active_stores(log)?.contains(&store),
            "{store:?} received the unarchived position {position}, and the archive lacks its activation"
        );
        Ok(())
    }

    /// The current cluster's `log` lets no holder spend a grant that the archive lacks. After a gap, a report brings back
    /// grants that were archived once.
    pub fn check_grants(&mut self, household: HouseholdId, log: &mut MemoryLog) -> Result<()> {
        let budget_count = escrow::list_ledgers(self.logs.get_log(household))?.len();
        for (index, ledger) in escrow::list_ledgers(log)?.into_iter().enumerate().take(budget_count) {
            for Account { holder, granted, pending_grant, .. } in ledger.accounts {
                let (spendable, mut granted) = (granted - pending_grant.amount, 0);
                for archived_log in self.iter_logs().map(|logs| logs.get_log(household)) {
                    if let Some(archived) = escrow::list_ledgers(archived_log)?.get(index) {
                        let account = escrow::find_account(archived_log, archived, holder)?;
                        granted = granted.max(account.map_or(0, |own| own.granted));
                    }
                }
                ensure!(
                    spendable <= granted,
                    "{holder:?} may spend grants of {spendable}, and the archive has {granted}"
                );
            }
        }
        Ok(())
    }

    /// Returns what the cluster of `generation` may take as archived.
    fn get_archived_log(&mut self, household: HouseholdId, generation: u64) -> &mut MemoryLog {
        self.replaced_logs.get_mut(&generation).unwrap_or(&mut self.logs).get_log(household)
    }

    /// Checks a webhook that the cluster of `generation` sends.
    pub fn check_webhook(&mut self, household: HouseholdId, action: &ActionId, generation: u64) -> Result<()> {
        let record = contract::get_record(self.get_archived_log(household, generation), action)?;
        let is_archived = record.is_some_and(|record| record.get_commit().is_some());
        ensure!(is_archived, "the webhook of {action:?} was sent, and the archive lacks its commit");
        Ok(())
    }

    /// Checks an enrollment or a removal that the cluster of `generation` has answered with success.
    pub fn check_membership(
        &mut self,
        household: HouseholdId,
        device: DeviceId,
        is_removal: bool,
        generation: u64,
    ) -> Result<()> {
        let record = membership::get_device(self.get_archived_log(household, generation), device)?;
        let is_archived = record.is_some_and(|record| record.is_removed() || !is_removal);
        ensure!(
            is_archived,
            "a change of device {device} succeeded, and the archive lacks it; is_removal is {is_removal}"
        );
        Ok(())
    }

    pub fn run_step(&mut self, cluster: &mut Cluster, now_ms: u64) -> Result<()> {
        let world = &mut cluster.world;
        if let Some(upload) = self.upload.take_if(|upload| upload.end_ms <= now_ms && self.is_available) {
            if std::mem::take(&mut self.is_from_earlier_cluster) {
                self.logs = Reference::new(&Vec::from_iter(self.logs.households.keys().copied()));
            }
            for (shard, count) in upload.entry_counts.iter().filter(|(_, count)| **count > 0) {
                self.logs.apply_entries(*shard, &world.checker.logs[shard][..*count])?;
            }
            self.time_ms = upload.start_ms;
            for (household, log) in &mut self.logs.households {
                cluster.archived_positions.get_or_insert_default().insert(*household, log.log.get_head()?.position);
            }
        }
        if self.upload.is_none() {
            let count_entries = |shard: &ShardId| (*shard, world.checker.logs.get(shard).map_or(0, Vec::len));
            let entry_counts = self.logs.applied_counts.keys().map(count_entries).collect();
            let end_ms = now_ms + world.random.random_range(0..=self.max_upload_duration_ms);
            self.upload = Some(Upload { start_ms: now_ms, end_ms, entry_counts });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_cluster_relies_only_on_what_was_archived_before_its_replacement() {
        let household = "0-0000000000000001".parse().unwrap();
        let mut archive = Archive::new(Reference::new(&[household]), 0, 0);
        let upload_put = |archive: &mut Archive, key: &str| {
            archive.logs.households.get_mut(&household).unwrap().append_put(key, b"value");
        };
        upload_put(&mut archive, "kept");
        archive.save_checkpoint();
        upload_put(&mut archive, "lost");
        assert!(archive.lose_uploads());
        archive.begin_generation(0, true);
        upload_put(&mut archive, "second");
        archive.begin_generation(1, false);
        upload_put(&mut archive, "third");
        let keys = [0, 1, 2].map(|generation| {
            Vec::from_iter(archive.get_archived_log(household, generation).iter_items().map(|item| item.key)).join(" ")
        });
        assert_eq!(keys, ["kept lost", "kept second", "kept second third"]);
    }
}

//! Compares every replica of a light household with the model, and computes the household's samples.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use homestate_core::Version;
use homestate_server::admin::ReplicaDigest;

use super::{
    LightHousehold, State, Topology,
    model::{Model, WriteIndex},
};
use crate::fleet::{
    household::{build_samples, fetch_replicas},
    measure::{ActionLog, DeviceLog, HouseholdLog, LedgerWrite, READ_BYTES},
    results::RunResult,
    workload::{Authority, Workload},
};

impl Model {
    /// Returns the puts that no write supersedes.
    fn list_expected_puts(&self) -> Vec<WriteIndex> {
        let mut is_live: Vec<bool> = self.writes.iter().map(|write| write.is_put()).collect();
        self.writes.iter().flat_map(|write| &write.supersedes).for_each(|&index| is_live[index as usize] = false);
        (0..self.writes.len() as WriteIndex).filter(|&index| is_live[index as usize]).collect()
    }

    pub(super) fn record_divergence(&mut self, message: String) {
        self.result.pass.divergent_replica_count += 1;
        self.add_finding(message);
    }

    /// Compares the live puts of each device and of each of the servers' `replicas` with the expected ones.
    pub(super) fn check_replicas(&mut self, workload: &Workload, replicas: &[(usize, ReplicaDigest)]) {
        let expected = self.list_expected_puts();
        for index in 0..self.devices.len() {
            let is_live = &self.devices[index].is_live;
            let puts = (0..self.writes.len()).filter(|&index| is_live[index] && self.writes[index].is_put());
            if !puts.eq(expected.iter().map(|&index| index as usize)) {
                self.record_divergence(format!("device {index} does not show the {} expected values", expected.len()));
            }
        }
        let describe_put = |&index: &WriteIndex| {
            let write = self.get_write(index);
            (self.get_version(index), self.format_key(workload, write.key_index), write.value_bytes, write.crc32)
        };
        let mut expected: Vec<(Version, String, u32, u32)> = expected.iter().map(describe_put).collect();
        expected.sort_unstable();
        for (server_index, digest) in replicas {
            let versions = digest.items.iter().flat_map(|item| item.versions.iter().map(move |live| (&item.key, live)));
            let mut puts: Vec<_> = versions
                .filter_map(|(key, live)| live.value.map(|value| (live.version, key, value.byte_count, value.crc32)))
                .collect();
            puts.sort_unstable();
            let (count, expected_count) = (puts.len(), expected.len());
            if !puts.into_iter().eq(expected.iter().map(|(version, key, bytes, crc32)| (*version, key, *bytes, *crc32)))
            {
                self.record_divergence(format!(
                    "the {count} values of server {server_index} are not the {expected_count} expected ones"
                ));
            }
        }
        self.result.add_count("light.checked_replicas", (self.devices.len() + replicas.len()) as u64);
    }

    /// Returns the writes and the actions in the form from which the metrics are computed.
    fn build_log(&self, workload: &Workload) -> HouseholdLog {
        let mut log = HouseholdLog::default();
        for (index, write) in self.writes.iter().enumerate() {
            let class = &workload.item_classes[usize::from(self.keys[write.key_index as usize].class_index)];
            let entry = LedgerWrite {
                version: self.get_version(index as WriteIndex),
                key_index: write.key_index,
                value_bytes: write.value_bytes,
                compression_ratio: class.compression_ratio as f32,
            };
            let supersedes: Vec<_> = write.supersedes.iter().map(|&other| self.get_version(other)).collect();
            log.ledger.record_write(entry, &supersedes);
        }
        log.actions.extend(self.actions.iter().map(|action| ActionLog {
            device_index: action.plan.device_index,
            is_gate_sample: workload.action_classes[action.plan.class_index].authority == Authority::Fresh,
            submitted_s: action.submitted_s,
            decided_s: action.decided_s.unwrap_or(f64::INFINITY),
            upload_bytes: (action.plan.key_indexes.len() + usize::from(action.plan.reads_rules)) as f64 * READ_BYTES,
        }));
        log
    }
}

impl LightHousehold {
    /// If the servers do not answer, the household counts as unverified, but still has its samples.
    pub async fn verify(self: Arc<Self>, topology: Option<Arc<Topology>>) -> Result<RunResult> {
        self.shutdown.cancel();
        let (workload, id) = (&self.context.workload, self.state.lock().model.household);
        let fetched = match topology {
            Some(topology) => fetch_replicas(&self.context, id, &topology.shards[id.shard as usize]).await,
            None => Err(anyhow!("the replicas' servers are unknown")),
        };
        let (replicas, is_fetched) = (fetched.as_deref().unwrap_or_default(), fetched.is_ok());

        let State { model, logs, saves, .. } = &mut *self.state.lock();
        for _ in (replicas.len()..workload.servers.replication_factor).filter(|_| is_fetched) {
            model.record_divergence(format!("only {} servers have a replica", replicas.len()));
        }
        model.check_replicas(workload, replicas);
        model.check_decisions(workload);
        let mut result = std::mem::take(&mut *model.result);
        result.add_count("writes", model.writes.len() as u64);
        result.add_count("light.devices", self.devices.len() as u64);
        let log = HouseholdLog {
            devices: logs.iter_mut().map(|log| std::mem::replace(log, DeviceLog::new(log.kind, log.link))).collect(),
            saves: std::mem::take(saves),
            ..model.build_log(workload)
        };
        let links = self.devices.iter().map(|device| &*device.link);
        let server_indexes: Vec<usize> = replicas.iter().map(|(index, _)| *index).collect();
        build_samples(&self.context, &self.plan, log, links, &server_indexes, &mut result)?;
        if let Err(error) = fetched {
            result.errors.push(format!("verification of a light household: {error:#}"));
            result.verified_household_count = 0;
        }
        Ok(result)
    }
}

//! Verification: records the final state of every replica, runs the checker on the household's
//! history, and computes its samples.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use futures::future::{join_all, try_join_all};
use homestate::HouseholdId;
use homestate_check::history::{self, Replica, read_clock_ns};
use homestate_server::admin::{ItemDigest, ReplicaDigest};

use super::{
    Context, Household,
    device::FleetDevice,
    items::{combine_value_digest, convert_item, convert_version},
};
use crate::fleet::{
    link::Link,
    measure::{AFTER_VERIFICATION_S, HouseholdLog, ReconnectTrace, Sample},
    plan::HouseholdPlan,
    results::{RunResult, ServerBytes},
    schedule::list_gauge_times,
    workload::{Metric, format_name},
};

const FINAL_SYNC_TIMEOUT: Duration = Duration::from_secs(10);
/// A follower applies a committed entry shortly after the leader does.
const REPLICA_ATTEMPT_COUNT: u32 = 6;
const REPLICA_RETRY_DELAY: Duration = Duration::from_millis(50);

fn convert_digest(item: ItemDigest) -> history::Item {
    let convert = |live: &homestate_server::admin::VersionDigest| {
        (convert_version(live.version), live.value.map(|value| combine_value_digest(value.byte_count, value.crc32)))
    };
    history::Item {
        conflict: item.versions.len() > 1,
        versions: item.versions.iter().map(convert).collect(),
        key: item.key,
    }
}

impl Household {
    pub async fn verify(self: Arc<Self>) -> Result<RunResult> {
        let devices = self.list_devices();
        // A device that cannot synchronize is still compared, and then counts as divergent.
        for outcome in join_all(devices.iter().map(|device| self.run_final_sync(device))).await {
            self.record_outcome(outcome);
        }
        let server_indexes = self.record_server_states().await.with_context(|| self.get_name())?;
        let household = self.clone();
        tokio::task::spawn_blocking(move || household.record_device_states()).await??;
        try_join_all(devices.iter().map(|device| device.destroy())).await?;
        tokio::task::spawn_blocking(move || self.build_result(&server_indexes)).await?
    }

    async fn run_final_sync(&self, device: &FleetDevice) -> Result<()> {
        tokio::time::timeout(FINAL_SYNC_TIMEOUT, self.sync_with_cloud(device)).await.with_context(|| {
            let state = device.get_handle().map(|handle| handle.get_sync_state());
            format!("the final sync of device {} timed out in state {state:?}", device.index)
        })?
    }

    /// Returns the indexes of the servers that have a replica.
    async fn record_server_states(&self) -> Result<Vec<usize>> {
        let expected_count = self.get_workload().servers.replication_factor;
        let replicas = fetch_replicas(&self.context, self.id, &Vec::from_iter(0..self.context.node_ids.len())).await?;
        if replicas.len() < expected_count {
            let result = &mut self.state.lock().result;
            result.pass.divergent_replica_count += (expected_count - replicas.len()) as u64;
            result.findings.push(format!(
                "{}: {} of {expected_count} servers have a replica",
                self.get_name(),
                replicas.len()
            ));
        }
        let record_state = |(index, digest): (usize, ReplicaDigest)| {
            self.history.record_final_state(
                read_clock_ns(),
                Replica::Server(index as u32),
                digest.items.into_iter().map(convert_digest).collect(),
            );
            index
        };
        Ok(replicas.into_iter().map(record_state).collect())
    }

    fn record_device_states(&self) -> Result<()> {
        for device in self.list_devices() {
            if let Some(subscription) = self.build_subscription(device.plan.kind) {
                self.record_leaf_state(&device, subscription)?;
                continue;
            }
            let items = device.require_handle()?.list("")?.items.iter().map(convert_item).collect();
            self.history.record_final_state(read_clock_ns(), device.get_replica(), items);
        }
        self.log_storage(AFTER_VERIFICATION_S);
        Ok(())
    }

    fn build_result(&self, server_indexes: &[usize]) -> Result<RunResult> {
        self.history.flush()?;
        let report = homestate_check::check_file(&self.get_history_path())?;
        let devices = self.devices.read().clone();
        let state = &mut *self.state.lock();
        let (log, mut result) = (std::mem::take(&mut state.log), std::mem::take(&mut state.result));
        result.pass.promise_violation_count += report.promise_violation_count;
        result.pass.unjustified_refusal_count += report.unjustified_refusal_count;
        result.pass.undecided_action_count += report.undecided_action_count;
        result.pass.divergent_replica_count += report.divergent_replica_count;
        for (category, count) in &report.counts_by_category {
            result.add_count(&format!("findings.{}", format_name(category)), *count);
        }
        let findings = report.findings.iter().take(3);
        result.findings.extend(
            findings.map(|finding| {
                format!("{}: {}: {}", finding.household, format_name(&finding.category), finding.message)
            }),
        );
        for (name, count) in serde_json::to_value(&report.coverage)?.as_object().into_iter().flatten() {
            result.add_count(&format!("checked.{name}"), count.as_u64().unwrap_or(0));
        }

        let links = devices.iter().map(|device| &*device.link);
        build_samples(&self.context, &self.plan, log, links, server_indexes, &mut result)?;
        Ok(result)
    }
}

/// Returns the replicas that the servers of `server_indexes` have, each with its server's index.
pub async fn fetch_replicas(
    context: &Context,
    id: HouseholdId,
    server_indexes: &[usize],
) -> Result<Vec<(usize, ReplicaDigest)>> {
    let mut replicas = Vec::<(usize, ReplicaDigest)>::new();
    for attempt in 0..REPLICA_ATTEMPT_COUNT {
        tokio::time::sleep(REPLICA_RETRY_DELAY * ((1 << attempt) - 1)).await;
        let requests =
            server_indexes.iter().map(|&index| context.admin.get_replica_digest(context.node_ids[index], id));
        let digests = try_join_all(requests).await?;
        replicas = server_indexes.iter().zip(digests).filter_map(|(&index, digest)| Some((index, digest?))).collect();
        if replicas.len() >= context.workload.servers.replication_factor
            && replicas.iter().all(|(_, digest)| digest.head == replicas[0].1.head)
        {
            break;
        }
    }
    Ok(replicas)
}

/// Completes the `result` of a verified household. `links` are by device index, and `server_indexes` have a replica.
pub fn build_samples<'a>(
    context: &Context,
    plan: &HouseholdPlan,
    mut log: HouseholdLog,
    links: impl Iterator<Item = &'a Link>,
    server_indexes: &[usize],
    result: &mut RunResult,
) -> Result<()> {
    let (workload, timeline) = (&context.workload, context.timeline.get().context("the measured phase did not run")?);
    for (link, device_log) in links.zip(&mut log.devices) {
        result.add_count("connections", link.take_connection_count());
        let stalls = link.get_loss_stalls().into_iter();
        device_log.loss_stalls = stalls.map(|stall| stall.map(|instant| timeline.convert_instant(instant))).collect();
    }
    let label_sample = |sample| Sample {
        cohort_index: Some(plan.cohort_index),
        household_index: Some(plan.index),
        is_light: plan.is_light,
        ..sample
    };
    let (samples, traces) = log.compute_samples(workload);
    result.samples = samples.into_iter().map(label_sample).collect();
    result.traces = traces.into_iter().map(|trace| ReconnectTrace { is_light: plan.is_light, ..trace }).collect();
    for time_s in list_gauge_times(workload, Metric::StorageAmplification).into_iter().chain([AFTER_VERIFICATION_S]) {
        let byte_count = log.compute_cloud_logical_bytes(time_s);
        let entries = server_indexes.iter().map(|&server_index| ServerBytes { server_index, time_s, byte_count });
        result.server_logical_bytes.extend(entries);
    }
    result.verified_household_count = 1;
    Ok(())
}

//! Keeps the node's writer, and the sessions of the shards that it leads, in line with the cluster's setting.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use homestate_consensus::{Priority, ShardId};
use homestate_storage::{ShardChange, ShardPhase};
use tokio::{task::JoinSet, time::Instant};

use super::{
    ArchivePhase, ArchiveSetting, NodeShard,
    awaited_restore::replicate_restore_marker,
    deactivation::deactivate_idle_stores,
    encode_cluster_state,
    host::{confirm_register, poll_register},
    is_shard_archived,
    lease::renew_leases,
    lineage::{LINEAGE_RECORD, Lineage, abandon_effects, has_lineage_record, sweep_shard},
    list_unconfirmed_shards, open_repository,
    setting::{get_archive_phase, get_cluster_id},
    stop_marks::write_pending_stop_marks,
    writer::run_writer,
};
use crate::{Node, NodeResult, state_machine::Entry};

/// A change that failed is tried again after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// An archive's first backup counts as interrupted once this node has had no backup step for this long.
const FIRST_BACKUP_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

const PING_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A running cluster answers a ping within this time, even across a leader change.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn supervise_archive(node: Arc<Node>) {
    let (mut maps, mut led_shards) = (node.consensus.watch_cluster_map(), node.consensus.watch_led_shards());
    // The tasks of a set end when it is dropped.
    let (mut writer, mut starter, mut writer_setting, mut last_setting) = (JoinSet::new(), JoinSet::new(), None, None);
    let mut marker = JoinSet::new();
    marker.spawn(node.supervisor.supervise_task(write_pending_stop_marks(node.clone())));
    marker.spawn(node.supervisor.supervise_task(replicate_restore_marker(node.clone())));
    let (mut backup_active_at, mut term_starts) = (Instant::now(), HashMap::new());
    let identify = |setting: &Option<ArchiveSetting>| setting.clone().map(|setting| (setting.id, setting.location));
    loop {
        let setting = node.get_archive_setting();
        let active = setting.clone().filter(|setting| setting.phase.is_archiving());
        if identify(&writer_setting) != identify(&active) || writer.try_join_next().is_some() {
            if let Some(previous) = std::mem::replace(&mut writer_setting, active.clone()) {
                record_coverage(&node, previous, &term_starts);
            }
            writer.shutdown().await;
            starter.shutdown().await;
            backup_active_at = Instant::now();
            if let Some(setting) = &active {
                writer.spawn(node.supervisor.supervise_task(renew_leases(node.clone(), setting.clone())));
                writer.spawn(node.supervisor.supervise_task(run_writer(node.clone(), setting.clone())));
                writer.spawn(node.supervisor.supervise_task(archive_settings(node.clone(), setting.location.clone())));
                writer.spawn(node.supervisor.supervise_task(poll_register(node.clone(), setting.clone())));
                writer.spawn(node.supervisor.supervise_task(answer_pings(node.clone(), setting.location.clone())));
                writer.spawn(node.supervisor.supervise_task(deactivate_idle_stores(node.clone())));
            }
        }
        if std::mem::replace(&mut last_setting, setting.clone()) != setting {
            match &setting {
                Some(setting) if setting.phase == ArchivePhase::Replaced => {
                    tracing::error!(
                        location = setting.location,
                        "a restore has replaced this cluster; its webhooks wait for good"
                    );
                }
                Some(ArchiveSetting { id, location, phase }) => {
                    tracing::info!(id, location, ?phase, "the archive's setting")
                }
                None => {}
            }
            node.archive.progress.send_replace(());
        }
        if node.backup_tasks.has_running_task() {
            backup_active_at = Instant::now();
        }
        let starts_sessions = active.as_ref().is_some_and(|setting| {
            setting.phase == ArchivePhase::Running
                || setting.phase != ArchivePhase::Restoring && backup_active_at.elapsed() >= FIRST_BACKUP_IDLE_TIMEOUT
        });
        let mut unarchived_shards = Vec::new();
        let led = led_shards.borrow_and_update().clone();
        term_starts.retain(|(shard, term), _| led.get(shard) == Some(term));
        for (&shard, &term) in &led {
            term_starts.entry((shard, term)).or_insert_with(Instant::now);
        }
        for (shard, term) in led {
            if !node.has_active_archive() && node.storage.has_deleted_logs(shard) {
                let entry = Entry::ChangeShard(ShardChange::DISCARD_DELETED_LOGS).encode();
                let _ = node.consensus.propose(shard, term, entry, Priority::Interactive).await;
                node.archive.progress.send_replace(());
            }
            match sweep_shard(&node, shard).await.and(end_outdated_session(&node, shard).await) {
                Ok(()) => {
                    unarchived_shards.extend((starts_sessions && needs_first_backup(&node, shard)).then_some(shard))
                }
                Err(error) => tracing::debug!(shard, %error, "cannot end the shard's archive session; retrying"),
            }
        }
        while starter.try_join_next().is_some() {}
        if let Some(setting) = active.filter(|_| !unarchived_shards.is_empty() && starter.is_empty()) {
            starter.spawn(node.supervisor.supervise_task(start_sessions(node.clone(), setting, unarchived_shards)));
        }
        tokio::select! {
            result = maps.changed() => if result.is_err() { return },
            result = led_shards.changed() => if result.is_err() { return },
            () = tokio::time::sleep(RETRY_INTERVAL), if setting.is_some() || has_lineage_record(&node) => {}
            () = node.archive.deletion_wait.notified(), if writer_setting.is_none() => {}
        }
    }
}

/// Ends the session of `shard` if its archive was stopped, abandoned or moved.
pub(crate) async fn end_outdated_session(node: &Arc<Node>, shard: ShardId) -> NodeResult<()> {
    let get_session = || node.storage.get_shard_status(shard).session;
    let (Some(session), Some(setting)) = (get_session(), node.get_archive_setting()) else { return Ok(()) };
    if session.archive_id >= setting.id + u64::from(setting.phase == ArchivePhase::Stopped) {
        return Ok(());
    }
    let term = node.require_led_term(shard)?;
    if session.archive_id
        <= node.settings.get_setting::<Lineage>(LINEAGE_RECORD).unwrap_or_default().abandoned_archive_id
    {
        abandon_effects(node, shard, || get_session() == Some(session)).await?;
    }
    let entry = Entry::ChangeShard(ShardChange::StopArchive(session)).encode();
    node.consensus.propose(shard, term, entry, Priority::Interactive).await?;
    node.archive.progress.send_replace(());
    Ok(())
}

/// Tells the location of an archive that ends how far this node's writer has got, so that earlier exports succeed.
/// That covers only the shards that it has led since before its last flush. `term_starts` has each shard and term.
fn record_coverage(
    node: &Arc<Node>,
    ArchiveSetting { id, location, .. }: ArchiveSetting,
    term_starts: &HashMap<(ShardId, u64), Instant>,
) {
    let current_at = *node.archive.current_at.lock();
    let (Some(now_ms), Some(current_at)) = (node.consensus.get_cluster_time_ms(), current_at) else { return };
    let until_ms = now_ms.saturating_sub(current_at.elapsed().as_millis() as u64 + 1);
    let covered =
        term_starts.iter().filter(|((shard, _), start)| **start <= current_at && is_shard_archived(node, *shard));
    let (terms, node): (BTreeMap<_, _>, _) = (covered.map(|(key, _)| *key).collect(), node.clone());
    tokio::spawn(async move {
        let unconfirmed_shards = list_unconfirmed_shards(&node, terms.clone()).await;
        let shards = terms.into_keys().filter(|shard| !unconfirmed_shards.contains(shard)).collect();
        NodeResult::Ok(
            homestate_backup::write_coverage(&open_repository(&location).await?, id, shards, until_ms).await?,
        )
    });
}

/// Stores the fleet-wide settings whenever they change, while this node leads shard 0.
async fn archive_settings(node: Arc<Node>, location: String) {
    let (mut maps, mut stored_state) = (node.consensus.watch_cluster_map(), None);
    // Opening it reads the system's root certificates.
    let repository = &tokio::sync::OnceCell::new();
    loop {
        let is_running = get_archive_phase(&node).is_some_and(|phase| phase.is_archiving() && !phase.is_restoring());
        let (previous_state, node, location) = (stored_state.take(), &node, &location);
        let store = async move {
            let (version, state) = encode_cluster_state(node).await?;
            if previous_state.as_ref() != Some(&state) {
                let cluster = get_cluster_id(node).await?;
                let repository = repository.get_or_try_init(|| open_repository(location)).await?;
                repository.write_cluster_state(cluster, version, state.clone()).await?;
            }
            NodeResult::Ok(state)
        };
        // The writer reports an unreachable store.
        let is_leader = node.get_led_term(0).is_some() && node.check_serving(0).is_ok();
        stored_state = if is_running && is_leader { store.await.ok() } else { None };
        let _ = tokio::time::timeout(RETRY_INTERVAL, maps.changed()).await;
    }
}

/// Shows a restore that this cluster is running, while this node leads shard 0.
async fn answer_pings(node: Arc<Node>, location: String) {
    let mut repository = None;
    loop {
        tokio::time::sleep(PING_POLL_INTERVAL).await;
        if node.get_led_term(0).is_none() {
            continue;
        }
        if repository.is_none() {
            repository = open_repository(&location).await.ok();
        }
        if let (Some(repository), Ok(cluster)) = (&repository, get_cluster_id(&node).await) {
            // The writer reports an unreachable store.
            let _ = repository.answer_ping(cluster).await;
        }
    }
}

fn needs_first_backup(node: &Node, shard: ShardId) -> bool {
    node.storage.get_shard_status(shard).phase == ShardPhase::Serving && !is_shard_archived(node, shard)
}

/// Backs up the shards that were added later, or that the archive's first backup did not finish.
async fn start_sessions(node: Arc<Node>, setting: ArchiveSetting, shards: Vec<ShardId>) {
    for shard in shards {
        let start = async {
            let (repository, target) =
                (open_repository(&setting.location).await?, NodeShard::acquire(&node, shard).await?);
            if needs_first_backup(&node, shard) {
                confirm_register(&node, &repository, &setting).await?;
                homestate_backup::back_up_shard(&repository, &target, 0, Some(setting.id), false).await?;
            }
            NodeResult::Ok(())
        };
        if let Err(error) = start.await {
            tracing::warn!(shard, %error, "cannot start the shard's archive");
        }
    }
}

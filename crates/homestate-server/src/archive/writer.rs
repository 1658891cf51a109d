//! The task that writes this node's stream, and replicates how far it has got.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use homestate_backup::{Collector, Flush, FlushSchedule, StreamWriter, WriteOutcome};
use homestate_consensus::{Priority, ShardId};
use homestate_storage::{ArchiveSession, ArchivedSet, ShardChange};
use tokio::time::{Instant, sleep_until};

use super::{ArchiveSetting, open_repository};
use crate::{Node, NodeError, NodeResult, state_machine::Entry};

/// A new leader archives again what was archived within this time.
const REPLICATION_INTERVAL: Duration = Duration::from_millis(900);
/// A rollback of the location is noticed within this time.
const AUDIT_INTERVAL: Duration = Duration::from_secs(5);

struct Writer {
    node: Arc<Node>,
    setting: ArchiveSetting,
    stream: Option<StreamWriter>,
    collector: Collector,
    /// The segment whose write may have succeeded, and the time before which it has every commit, if there is one.
    pending: Option<(Flush, Option<Instant>)>,
    unreplicated: HashMap<(ShardId, ArchiveSession), ArchivedSet>,
    next_audit_at: Instant,
}

pub(super) async fn run_writer(node: Arc<Node>, setting: ArchiveSetting) {
    let (archive, origin) = (&node.archive, Instant::now());
    (*archive.current_at.lock(), *archive.commit_times.lock()) = (Some(origin), Some(Default::default()));
    let (stream, collector, pending, unreplicated) = Default::default();
    let mut writer =
        Writer { node: node.clone(), setting, stream, collector, pending, unreplicated, next_audit_at: origin };
    let (mut schedule, mut replicated_at, mut is_failing) = (FlushSchedule::default(), origin, false);
    let get_time_ms = || origin.elapsed().as_millis() as u64;
    loop {
        let flush_time_ms = schedule.get_flush_time_ms(archive.is_flush_requested.load(Relaxed));
        tokio::select! {
            () = sleep_until(origin + Duration::from_millis(flush_time_ms)) => {}
            () = archive.flush_request.notified() => continue,
        }
        let start_ms = get_time_ms();
        let result = writer.flush_logs().await;
        match &result {
            Ok(()) => schedule.record_success(start_ms),
            Err(_) => schedule.record_failure(get_time_ms()),
        }
        match (std::mem::replace(&mut is_failing, result.is_err()), result) {
            (false, Err(error)) => tracing::error!(%error, "cannot write the archive; retrying"),
            (true, Ok(())) => tracing::info!("the archive is being written again"),
            _ => {}
        }
        if replicated_at.elapsed() >= REPLICATION_INTERVAL {
            writer.replicate_progress();
            replicated_at = Instant::now();
        }
    }
}

impl Writer {
    async fn flush_logs(&mut self) -> NodeResult<()> {
        if self.pending.is_none() {
            self.pending = Some(self.collect_flush().await?);
        }
        let (flush, _) = self.pending.as_mut().expect("set above");
        let outcome = match &mut self.stream {
            Some(stream) if !flush.bytes.is_empty() => stream.write_segment(flush).await?,
            _ => WriteOutcome::Written,
        };
        let ((flush, current_at), archive) = (self.pending.take().expect("set above"), &self.node.archive);
        if outcome == WriteOutcome::Fenced || flush.is_full {
            archive.request_flush();
        }
        if outcome == WriteOutcome::Fenced {
            self.collector = Collector::default();
            return Ok(());
        }
        for (shard, session, archived) in flush.archived {
            self.node.storage.record_archive_progress(shard, session, &archived);
            let unreplicated = self.unreplicated.entry((shard, session)).or_default();
            // An earlier position may be of a household that is now deleted, and must not apply to its successor.
            if archived.deletion_index > 0 {
                *unreplicated = archived;
            } else {
                unreplicated.positions.extend(archived.positions);
                unreplicated.stream_lengths = archived.stream_lengths;
            }
        }
        if current_at.is_some() {
            *archive.current_at.lock() = current_at;
        }
        // A waiter that this flush does not satisfy requests the next one.
        if !flush.bytes.is_empty() {
            archive.progress.send_replace(());
        }
        if let Some(stream) = self.stream.as_mut().filter(|_| Instant::now() >= self.next_audit_at) {
            if stream.repair_witnesses(&self.node.storage).await? {
                let location = &self.setting.location;
                tracing::error!(location, "the archive has lost objects; run `cluster backup` to make it restorable");
            }
            self.next_audit_at = Instant::now() + AUDIT_INTERVAL;
        }
        Ok(())
    }

    async fn collect_flush(&mut self) -> NodeResult<(Flush, Option<Instant>)> {
        let (node, started_at) = (self.node.clone(), Instant::now());
        node.archive.is_flush_requested.store(false, Relaxed);
        let led = node.consensus.watch_led_shards().borrow().clone();
        let sessions = led.keys().filter_map(|shard| Some((*shard, node.storage.get_shard_status(*shard).session?)));
        let sessions: Vec<_> = sessions.filter(|(_, session)| session.archive_id == self.setting.id).collect();
        if let Some(table) = node.archive.commit_times.lock().as_mut() {
            table.retain(|household, times| {
                let archived_position = node.storage.get_archive_progress(*household).get_position();
                led.contains_key(&household.shard) && times.last().is_some_and(|(head, _)| *head > archived_position)
            });
        }
        if sessions.is_empty() {
            return Ok((Flush::default(), Some(started_at)));
        }
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => self.stream.insert(StreamWriter::new(open_repository(&self.setting.location).await?)),
        };
        let joined = stream.join_shards(&node.storage, &sessions).await?;
        let fenced_count = (sessions.len() - joined.len()) as u64;
        node.archive.fenced_shard_count.store(fenced_count, Relaxed);
        let mut collector = std::mem::take(&mut self.collector);
        let collection = tokio::task::spawn_blocking(move || {
            let get_time_ms = || node.consensus.get_cluster_time_ms().unwrap_or(u64::MAX);
            let take_commit_times = |household, head| node.archive.take_commit_times(household, head);
            (collector.collect_flush(&node.storage, &joined, get_time_ms, take_commit_times), collector)
        });
        let flush;
        (flush, self.collector) = collection.await.map_err(NodeError::from_unavailable)?;
        let is_complete = fenced_count == 0 && !flush.is_full && !flush.has_read_failure;
        Ok((flush, is_complete.then_some(started_at)))
    }

    /// The positions are lower bounds, so an entry that fails is not repeated.
    fn replicate_progress(&mut self) {
        for ((shard, session), archived) in self.unreplicated.drain() {
            let Some(term) = self.node.get_led_term(shard) else { continue };
            let entry = Entry::ChangeShard(ShardChange::RecordProgress(session, archived)).encode();
            let consensus = self.node.consensus.clone();
            tokio::spawn(async move { consensus.propose(shard, term, entry, Priority::Interactive).await });
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let archive = &self.node.archive;
        (*archive.current_at.lock(), *archive.commit_times.lock()) = (None, None);
        archive.fenced_shard_count.store(0, Relaxed);
    }
}

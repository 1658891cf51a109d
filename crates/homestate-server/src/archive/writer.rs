//! The task that writes this node's stream, and replicates how far it has got.
//!
//! A segment counts as archived after two writes: its own, and the stream's length. The second overlaps the next segment.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use homestate_backup::{Collector, Flush, FlushSchedule, StreamWriter, WriteOutcome};
use homestate_consensus::{Priority, ShardId};
use homestate_storage::{ArchiveSession, ArchivedSet, ShardChange};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::{
    ArchiveSetting,
    commit_times::{get_archive_time_ms, take_commit_times},
    host::confirm_register,
    list_unconfirmed_shards, open_repository,
};
use crate::{Node, NodeError, NodeResult, state_machine::Entry};

/// A new leader archives again what a busy node archived within this time. Each replication costs every shard a Raft
/// entry, so an idle node alone replicates sooner.
const REPLICATION_INTERVAL: Duration = Duration::from_secs(10);
/// A rollback of the location is noticed within this time and two flushes.
const AUDIT_INTERVAL: Duration = Duration::from_secs(3);

type Task<T> = AbortOnDropHandle<NodeResult<T>>;

/// A segment whose write may have succeeded.
struct PendingSegment {
    flush: Flush,
    /// The time before which it has every commit, if there is one.
    current_at: Option<Instant>,
    /// `None` until it is written. An empty one never is.
    outcome: Option<WriteOutcome>,
}

/// A segment that is written, and counts as archived once the stream's length is.
struct WrittenSegment {
    archived: Vec<(ShardId, ArchiveSession, ArchivedSet)>,
    current_at: Option<Instant>,
}

struct Writer {
    node: Arc<Node>,
    setting: ArchiveSetting,
    stream: Option<StreamWriter>,
    collector: Collector,
    pending: Option<PendingSegment>,
    /// The last segment, with the task that records its length and then its progress, unless that has failed.
    confirmation: Option<(Arc<WrittenSegment>, Option<Task<()>>)>,
    /// Its result is whether the location still has the stream's witnesses.
    audit: Option<Task<bool>>,
    unreplicated: HashMap<(ShardId, ArchiveSession), ArchivedSet>,
    next_replication_at: Instant,
    next_audit_at: Instant,
    /// The register has shown that the archive is this cluster's. From then on, a restore meets the stream's fence.
    is_registered: bool,
}

pub(super) async fn run_writer(node: Arc<Node>, setting: ArchiveSetting) {
    let (archive, origin) = (&node.archive, Instant::now());
    (*archive.current_at.lock(), *archive.commit_times.lock()) = (Some(origin), Some(Default::default()));
    let mut writer = Writer {
        node: node.clone(),
        setting,
        stream: None,
        collector: Collector::default(),
        pending: None,
        confirmation: None,
        audit: None,
        unreplicated: HashMap::new(),
        next_replication_at: origin,
        next_audit_at: origin,
        is_registered: false,
    };
    let (mut schedule, mut is_failing) = (FlushSchedule::default(), false);
    let get_time_ms = || origin.elapsed().as_millis() as u64;
    loop {
        let is_urgent = archive.is_flush_requested.load(Relaxed);
        let flush_time_ms = schedule.get_flush_time_ms(is_urgent);
        tokio::select! {
            () = sleep_until(origin + Duration::from_millis(flush_time_ms)) => {}
            () = archive.flush_request.notified() => continue,
        }
        let start_ms = get_time_ms();
        archive.flush_started_at.lock().get_or_insert_with(Instant::now);
        let result = writer.flush_logs().await;
        match &result {
            Ok(()) => {
                *archive.flush_started_at.lock() = None;
                schedule.record_success(start_ms);
            }
            Err(_) => schedule.record_failure(get_time_ms()),
        }
        match (std::mem::replace(&mut is_failing, result.is_err()), result) {
            (false, Err(error)) => tracing::error!(%error, "cannot write the archive; retrying"),
            (true, Ok(())) => tracing::info!("the archive is being written again"),
            _ => {}
        }
        let is_idle = !is_urgent && writer.confirmation.is_none();
        if is_idle || is_failing || Instant::now() >= writer.next_replication_at {
            writer.replicate_progress();
        }
    }
}

impl Writer {
    /// After an error, the next call continues with the step that failed.
    async fn flush_logs(&mut self) -> NodeResult<()> {
        if self.pending.is_none() {
            let (flush, current_at) = self.collect_flush().await?;
            self.pending = Some(PendingSegment { flush, current_at, outcome: None });
        }
        let pending = self.pending.as_mut().expect("set above");
        if let (Some(stream), None) = (&mut self.stream, pending.outcome)
            && !pending.flush.bytes.is_empty()
        {
            pending.outcome = Some(stream.write_segment(&mut pending.flush).await?);
        }
        self.finish_confirmation().await?;
        let PendingSegment { flush, current_at, outcome } = self.pending.take().expect("set above");
        if outcome == Some(WriteOutcome::Fenced) || flush.is_full {
            self.node.archive.request_flush();
        }
        match outcome {
            None => self.node.archive.record_current_time(current_at),
            Some(WriteOutcome::Fenced) => self.collector = Collector::default(),
            Some(WriteOutcome::Written) => {
                let segment = Arc::new(WrittenSegment { archived: flush.archived, current_at });
                let has_deletion = segment.archived.iter().any(|(_, _, archived)| archived.deletion_index > 0);
                self.confirmation = Some((segment.clone(), Some(self.spawn_confirmation(segment))));
                if has_deletion {
                    self.finish_confirmation().await?;
                }
            }
        }
        self.audit_location(outcome.is_some()).await
    }

    fn spawn_confirmation(&self, segment: Arc<WrittenSegment>) -> Task<()> {
        let (node, length_write) = (self.node.clone(), self.stream.as_ref().expect("it wrote").record_length());
        AbortOnDropHandle::new(tokio::spawn(async move {
            length_write.await.inspect_err(|_| node.archive.request_flush())?;
            for (shard, session, archived) in &segment.archived {
                node.storage.record_archive_progress(*shard, *session, archived);
            }
            node.archive.record_current_time(segment.current_at);
            node.archive.progress.send_replace(());
            Ok(())
        }))
    }

    /// Waits until the last written segment counts as archived.
    async fn finish_confirmation(&mut self) -> NodeResult<()> {
        let Some((segment, task)) = &mut self.confirmation else { return Ok(()) };
        let (segment, task) = (segment.clone(), task.take());
        let task = task.unwrap_or_else(|| self.spawn_confirmation(segment.clone()));
        task.await.map_err(NodeError::from_unavailable)??;
        self.confirmation = None;
        for (shard, session, archived) in &segment.archived {
            let unreplicated = self.unreplicated.entry((*shard, *session)).or_default();
            // An earlier position may be of a household that is now deleted, and must not apply to its successor.
            if archived.deletion_index > 0 {
                *unreplicated = archived.clone();
                self.next_replication_at = Instant::now();
            } else {
                unreplicated.positions.extend(&archived.positions);
                unreplicated.stream_lengths = archived.stream_lengths.clone();
            }
        }
        Ok(())
    }

    /// The reads run in a task, so that they delay no segment. `has_new_segment`: the length may lack the last one.
    async fn audit_location(&mut self, has_new_segment: bool) -> NodeResult<()> {
        if let Some(audit) = self.audit.take_if(|audit| audit.is_finished())
            && !audit.await.map_err(NodeError::from_unavailable)??
        {
            // The location may have been emptied, or be another cluster's by now.
            self.is_registered = false;
            self.finish_confirmation().await?;
            self.require_register().await?;
            if self.stream.as_mut().expect("it was audited").repair_witnesses(&self.node.storage).await? {
                let location = &self.setting.location;
                tracing::error!(location, "the archive has lost objects; run `cluster backup` to make it restorable");
            }
        }
        if let Some(stream) =
            self.stream.as_mut().filter(|_| self.audit.is_none() && Instant::now() >= self.next_audit_at)
        {
            let check = stream.check_witnesses(has_new_segment.into());
            self.audit = Some(AbortOnDropHandle::new(tokio::spawn(async move { Ok(check.await?) })));
            self.next_audit_at = Instant::now() + AUDIT_INTERVAL;
            // An idle node would otherwise confirm one more write, at any time after a restore has replaced it.
            if !has_new_segment {
                stream.pass_fence().await?;
            }
        }
        Ok(())
    }

    async fn require_register(&mut self) -> NodeResult<()> {
        if !self.is_registered {
            confirm_register(&self.node, &open_repository(&self.setting.location).await?, &self.setting).await?;
            self.is_registered = true;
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
                led.contains_key(&household.shard) && times.get_last_head() > Some(archived_position)
            });
        }
        if self.stream.as_ref().is_some_and(|stream| stream.has_new_member(&sessions)) {
            self.finish_confirmation().await?;
        }
        if sessions.is_empty() {
            self.collector = Collector::default();
            return Ok((Flush::default(), Some(started_at)));
        }
        self.require_register().await?;
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => self.stream.insert(StreamWriter::new(open_repository(&self.setting.location).await?)),
        };
        let joined = stream.join_shards(&node.storage, &sessions).await?;
        *node.archive.fenced_shards.lock() = stream.list_fenced(&sessions);
        let has_every_shard = joined.len() == sessions.len();
        let mut collector = std::mem::take(&mut self.collector);
        let collection = tokio::task::spawn_blocking(move || {
            let get_time_ms = || get_archive_time_ms(&node);
            let take_commit_times = |household, head| take_commit_times(&node, household, head);
            (collector.collect_flush(&node.storage, &joined, get_time_ms, take_commit_times), collector)
        });
        let mut flush;
        (flush, self.collector) = collection.await.map_err(NodeError::from_unavailable)?;
        let sections = flush.archived.iter().map(|(shard, ..)| (*shard, led[shard]));
        let unconfirmed_shards = list_unconfirmed_shards(&self.node, sections.collect()).await;
        if !unconfirmed_shards.is_empty() {
            flush.remove_times(&unconfirmed_shards).inspect_err(|_| self.collector = Collector::default())?;
        }
        let is_complete = has_every_shard && !flush.is_full && !flush.has_read_failure;
        Ok((flush, is_complete.then_some(started_at)))
    }

    /// The positions are lower bounds, so an entry that fails is not repeated. Its deletions are archived again.
    fn replicate_progress(&mut self) {
        self.next_replication_at = Instant::now() + REPLICATION_INTERVAL;
        for ((shard, session), archived) in self.unreplicated.drain() {
            let Some(term) = self.node.get_led_term(shard) else { continue };
            let entry = Entry::ChangeShard(ShardChange::RecordProgress(session, archived)).encode();
            let node = self.node.clone();
            tokio::spawn(async move {
                let _ = node.consensus.propose(shard, term, entry, Priority::Interactive).await;
                node.archive.progress.send_replace(());
            });
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let archive = &self.node.archive;
        (*archive.current_at.lock(), *archive.commit_times.lock()) = (None, None);
        archive.fenced_shards.lock().clear();
        *archive.flush_started_at.lock() = None;
    }
}

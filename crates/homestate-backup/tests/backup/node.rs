//! A shard's leader without Raft or a network: storage, its reference log, and a stream.

use std::{
    path::Path,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use homestate_authority::{Authority, Round};
use homestate_backup::*;
use homestate_core::{
    DeviceId, EpochId, HouseholdId, Position, Principal, Role,
    contract::{self, Action, ActionState},
    membership,
    memory_log::MemoryLog,
    record::Append,
    request::{Request, Response},
    wire::Message,
};
use homestate_storage::{RestoreStep, ShardChange, Storage};
use tempfile::TempDir;

use crate::support::*;

pub const SHARD_COUNT: u32 = SHARD + 1;
pub const ARCHIVE_ID: u64 = 1;

/// Every reading is later than the previous one.
pub fn read_clock_ms() -> u64 {
    static TIME_MS: AtomicU64 = AtomicU64::new(1_900_000_000_000);
    TIME_MS.fetch_add(1, Relaxed)
}

pub fn open_directory(directory: &TempDir) -> Repository {
    Repository::open(directory.path().to_str().unwrap(), []).unwrap()
}

pub struct Node {
    directory: TempDir,
    pub cluster: ClusterId,
    pub archive_id: u64,
    pub clock_offset_ms: u64,
    pub repository: Repository,
    pub storage: Storage,
    /// The reference for `HOUSEHOLD`.
    pub expected: MemoryLog,
    /// A restore fails when this reaches 0.
    pub remaining_entry_count: AtomicUsize,
    /// The next confirmation of the leadership waits at this barrier twice.
    pub pause: std::sync::Mutex<Option<std::sync::Arc<tokio::sync::Barrier>>>,
    /// It is applied after the next backup's uploads, before that takes its time.
    pub late_append: std::sync::Mutex<Option<Append>>,
    pub late_time_ms: AtomicU64,
    /// The append that began the household's generation.
    beginning: std::sync::Mutex<Option<Append>>,
    /// Each head that this leader committed, with its time, after the head at which it started.
    pub commit_times: Vec<(Position, u64)>,
    pub stream: tokio::sync::Mutex<(StreamWriter, Collector)>,
}

impl LedShard for Node {
    fn get_shard(&self) -> u32 {
        SHARD
    }

    fn get_cluster_id(&self) -> ClusterId {
        self.cluster
    }

    fn get_storage(&self) -> &Storage {
        &self.storage
    }

    fn get_spool_directory(&self) -> &Path {
        self.directory.path()
    }

    fn get_time_ms(&self) -> Result<i64> {
        Ok((read_clock_ms() + self.clock_offset_ms) as i64)
    }

    fn is_clock_unconfirmed(&self) -> bool {
        if let Some(append) = self.late_append.lock().unwrap().take() {
            self.late_time_ms.store(read_clock_ms(), Relaxed);
            assert!(self.storage.apply(SHARD, self.get_next_index(), HOUSEHOLD, append).unwrap());
        }
        false
    }

    async fn confirm_leadership(&self) -> Result<()> {
        let pause = self.pause.lock().unwrap().take();
        if let Some(barrier) = pause {
            barrier.wait().await;
            barrier.wait().await;
        }
        Ok(())
    }

    async fn commit_entry(&self, entry: ShardEntry) -> Result<()> {
        if self.remaining_entry_count.fetch_sub(1, Relaxed) == 0 {
            return Err(self.build_interruption("the leader changed"));
        }
        let index = self.get_next_index();
        match entry {
            ShardEntry::Change(change) => self.storage.apply_shard_change(SHARD, index, change),
            ShardEntry::Append(household, append) => {
                *self.beginning.lock().unwrap() = Some(append.clone());
                assert!(self.storage.apply(SHARD, index, household, append).unwrap());
            }
            ShardEntry::Restore(entries) => {
                for steps in entries.chunk_by(|left, right| left.0 == right.0) {
                    let ((household, first), (_, last)) = (&steps[0], &steps[steps.len() - 1]);
                    assert!(first.step == RestoreStep::Replace || self.storage.get_household(*household).is_none());
                    if let RestoreStep::Publish { append, .. } = &last.step {
                        *self.beginning.lock().unwrap() = append.clone();
                    }
                }
                assert!(self.storage.apply_restores(SHARD, index, entries));
            }
        }
        Ok(self.storage.run_maintenance()?)
    }

    async fn wait_until_archived(&self, household: HouseholdId, position: Position) -> Result<()> {
        while self.storage.get_archive_progress(household).get_position() < position
            || self.storage.is_deletion_unarchived(household)
        {
            self.flush_logs(true).await;
        }
        Ok(())
    }
}

impl Node {
    /// Returns an empty node of a new cluster.
    pub fn new(repository: &Repository) -> Self {
        let directory = TempDir::new().unwrap();
        let storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
        storage.advance(SHARD, 1);
        let (cluster, remaining_entry_count) = (rand::random(), usize::MAX.into());
        let (expected, pause, late_append, late_time_ms, beginning, clock_offset_ms) = Default::default();
        let (stream, repository) =
            ((StreamWriter::new(repository.clone()), Collector::default()).into(), repository.clone());
        Self {
            directory,
            cluster,
            archive_id: ARCHIVE_ID,
            clock_offset_ms,
            repository,
            storage,
            expected,
            remaining_entry_count,
            pause,
            late_append,
            late_time_ms,
            beginning,
            commit_times: Vec::new(),
            stream,
        }
    }

    /// Returns a node whose household has one enrolled device.
    pub fn with_household(repository: &Repository) -> Self {
        use membership::Request::{CreateHousehold, CreateInvite, Enroll};
        let (mut node, name, secret_hash) = (Self::new(repository), || "name".to_owned(), [1; 32]);
        for request in [
            CreateHousehold { name: name(), external_id: None, time_zone: "UTC".to_owned(), setup: vec![] },
            CreateInvite { secret_hash, member: name(), role: Role::Owner, lifetime_ms: 1000 },
            Enroll { secret_hash, device: DeviceId(5), name: name(), key_hash: [2; 32] },
        ] {
            node.submit_request(Request::Membership(request));
        }
        node
    }

    pub fn get_next_index(&self) -> u64 {
        self.storage.get_applied_index(SHARD) + 1
    }

    pub fn apply_append(&mut self, append: Append) {
        let after = append.records[0].positions.get_first() - 1;
        if self.commit_times.last().is_none_or(|(head, _)| *head != after) {
            self.commit_times.push((after, UNKNOWN_TIME_MS));
        }
        self.commit_times.push((append.records.last().unwrap().positions.get_last(), read_clock_ms()));
        assert!(self.expected.apply(&append).unwrap());
        assert!(self.storage.apply(SHARD, self.get_next_index(), HOUSEHOLD, append).unwrap());
        self.storage.run_maintenance().unwrap();
    }

    pub fn submit_request(&mut self, request: Request) -> Response {
        let mut authority = Authority::new(EpochId(rand::random()));
        authority.open_session(1, Principal::for_cloud(Role::Owner));
        authority.receive(1, Message::Request { id: 1, request });
        if let Some(Round::Append(append)) = authority.prepare_round(&mut self.expected, 0).unwrap() {
            self.apply_append(append);
        }
        authority.finish_round(&mut self.expected).unwrap();
        let Some(Message::Response { result, .. }) = authority.poll_reply(1) else { panic!("no response") };
        result.unwrap()
    }

    pub fn submit_action(&mut self, request_id: &str) -> ActionState {
        let action: Action =
            serde_json::from_value(serde_json::json!({"request_id": request_id, "kind": "test"})).unwrap();
        match self.submit_request(Request::Contract(contract::Request::SubmitAction(action))) {
            Response::Contract(contract::Response::Status(status)) => status.state,
            other => panic!("unexpected response {other:?}"),
        }
    }

    /// Overwrites or deletes the keys in `numbers`, as one new actor.
    pub fn write_items(&mut self, numbers: std::ops::Range<u64>, value_bytes: usize) {
        let actor = self.get_next_index();
        let writes = numbers.map(|number| match (number + actor) % 5 {
            0 => Write { actor, ..Write::delete(format!("a/{number}")) },
            _ => Write { actor, ..Write::put(format!("a/{number}"), generate_bytes(actor + number, value_bytes)) },
        });
        let batches: Vec<_> = writes.collect::<Vec<_>>().chunks(20).map(<[_]>::to_vec).collect();
        let append = build_append(&mut self.expected, actor, &batches);
        self.apply_append(append);
    }

    pub fn compact_household(&self) {
        self.storage.compact_household(&self.storage.get_household(HOUSEHOLD).unwrap()).unwrap();
    }

    /// Writes one segment, and returns whether the shard was in it. Without `is_acknowledged`, the node forgets that.
    pub async fn flush_logs(&self, is_acknowledged: bool) -> bool {
        let (writer, collector) = &mut *self.stream.lock().await;
        let sessions = Vec::from_iter(self.storage.get_shard_status(SHARD).session.map(|session| (SHARD, session)));
        let joined = writer.join_shards(&self.storage, &sessions).await.unwrap();
        let mut flush =
            collector.collect_flush(&self.storage, &joined, read_clock_ms, |_, _| self.commit_times.clone());
        assert!(flush.bytes.len() < 10 << 20 && !flush.has_read_failure, "{} bytes", flush.bytes.len());
        if flush.bytes.is_empty() || writer.write_segment(&mut flush).await.unwrap() == WriteOutcome::Fenced {
            *collector = Collector::default();
            return false;
        }
        writer.record_length().await.unwrap();
        for (shard, session, archived) in flush.archived.iter().filter(|_| is_acknowledged) {
            self.storage.record_archive_progress(*shard, *session, archived);
            if archived.deletion_index > 0 {
                let change = ShardChange::RecordProgress(*session, archived.clone());
                self.storage.apply_shard_change(*shard, self.get_next_index(), change);
            }
        }
        true
    }

    pub async fn archive_logs(&self) {
        let head = self.storage.get_household(HOUSEHOLD).map_or(0, |household| household.get_head().position);
        self.wait_until_archived(HOUSEHOLD, head).await.unwrap();
    }

    /// Acts as a restart or a new leader does.
    pub fn replace_stream(&mut self) {
        self.commit_times.clear();
        *self.stream.get_mut() = (StreamWriter::new(self.repository.clone()), Collector::default());
    }

    /// Returns the backup's id and the uploaded bytes.
    pub async fn try_back_up(&self) -> Result<(BackupId, u64)> {
        self.repository.acquire_ownership(self.cluster).await?;
        let id = self.repository.allocate_backup_id(read_clock_ms()).await?;
        let uploaded_bytes = back_up_shard(&self.repository, self, id, Some(self.archive_id), false).await?;
        let summary = self.repository.complete_backup(self.cluster, id, SHARD_COUNT, Bytes::new()).await?;
        assert_eq!(summary.missed_shards, Vec::from_iter(0..SHARD));
        assert_eq!(summary.household_count, self.storage.list_households(SHARD).len() as u64);
        Ok((id, uploaded_bytes))
    }

    pub async fn back_up(&self) -> (BackupId, u64) {
        self.try_back_up().await.unwrap()
    }

    pub async fn prune_backups(&self, keep_count: usize) -> u64 {
        prune_backups(&self.repository, self.cluster, keep_count, BackupId::MAX).await.unwrap()
    }

    pub async fn verify_backup(&self) -> Result<VerifyReport> {
        verify_shard(&self.repository, SHARD, None, None, self.directory.path()).await
    }

    pub async fn verify_against_replica(&self) -> Result<VerifyReport> {
        verify_shard(&self.repository, SHARD, None, Some(&self.storage), self.directory.path()).await
    }

    pub async fn try_restore(&self, options: ReplayOptions) -> Result<RestoreReport> {
        self.try_restore_as(SourceKind::Archive, options).await
    }

    pub async fn try_restore_as(&self, kind: SourceKind, options: ReplayOptions) -> Result<RestoreReport> {
        self.repository.take_ownership(self.cluster, self.repository.read_owner().await?).await?;
        let report = restore_shard(&self.repository, self, kind, options).await?;
        back_up_shard(&self.repository, self, 0, Some(self.archive_id), false).await?;
        finish_restore(self).await.map(|()| report)
    }

    /// Restores the shard to the archive's end, and checks that the result is `original`.
    pub async fn restore(self, original: &MemoryLog) -> Self {
        let report = self.try_restore(ReplayOptions::default()).await.unwrap();
        assert_eq!(report, RestoreReport { restored_count: 1, ..RestoreReport::default() });
        self.check_restored(original)
    }

    /// Returns the position after which a restore began the household's generation.
    pub fn get_restored_head(&self) -> Option<Position> {
        self.beginning.lock().unwrap().as_ref().map(|append| append.records[0].positions.get_first() - 1)
    }

    /// Checks, after a restart, that the household is `original` followed by the beginning of a generation.
    pub fn check_restored(mut self, original: &MemoryLog) -> Self {
        self.expected = original.clone();
        assert!(self.expected.apply(self.beginning.lock().unwrap().as_ref().unwrap()).unwrap());
        self.storage.checkpoint().unwrap();
        drop(self.storage);
        self.storage = Storage::open(self.directory.path(), build_tiny_options()).unwrap();
        let keys: Vec<_> = self.expected.iter_items().map(|item| item.key).collect();
        let household = self.storage.get_household(HOUSEHOLD).unwrap();
        assert_logs_match(&mut household.lock().unwrap(), &mut self.expected, &keys);
        assert_eq!(self.storage.get_stored_bytes(), get_household_file_bytes(self.directory.path()));
        self
    }
}

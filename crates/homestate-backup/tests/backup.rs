//! Backs up a changing shard, restores it elsewhere, and compares it with the reference log.

#[path = "../../homestate-storage/tests/support/mod.rs"]
mod support;

use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use homestate_backup::{BackupError, BackupId, Repository, RestoreReport, RestoreTarget};
use homestate_core::{
    DeviceId, EpochId, HouseholdId, Principal, Role,
    authority::{Authority, Round},
    contract::{self, Action, ActionState},
    log::{HouseholdLog, LogSource},
    membership,
    memory_log::MemoryLog,
    record::Append,
    request::{Request, Response},
    wire::Message,
};
use homestate_storage::{RestoreEntry, RestoreStep, Storage, StorageError};
use support::*;
use tempfile::TempDir;

const SHARD_COUNT: u32 = SHARD + 1;

struct Node {
    directory: TempDir,
    storage: Storage,
    /// The reference for `HOUSEHOLD`.
    expected: MemoryLog,
    /// A restore fails when this reaches 0.
    remaining_entry_count: AtomicUsize,
    hold: std::sync::Mutex<Option<Append>>,
}

impl RestoreTarget for Node {
    fn get_storage(&self) -> &Storage {
        &self.storage
    }

    fn get_time_ms(&self) -> Option<i64> {
        Some(0)
    }

    async fn commit_entry(&self, household: HouseholdId, entry: RestoreEntry) -> Result<(), String> {
        if self.remaining_entry_count.fetch_sub(1, Relaxed) == 0 {
            return Err("the leader changed".to_owned());
        }
        assert!(self.storage.get_household(household).is_none());
        if let RestoreStep::Publish { append, .. } = &entry.step {
            *self.hold.lock().unwrap() = append.clone();
        }
        assert!(self.storage.apply_restore(self.get_next_index(), household, entry).unwrap());
        self.storage.run_maintenance().map_err(|error| error.to_string())
    }
}

impl Node {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
        (0..SHARD_COUNT).for_each(|shard| storage.advance(shard, 1));
        let (expected, hold) = Default::default();
        Self { directory, storage, expected, remaining_entry_count: usize::MAX.into(), hold }
    }

    /// Returns a node whose household has one enrolled device.
    fn with_household() -> Self {
        use membership::Request::{CreateHousehold, CreateInvite, Enroll};
        let (mut node, name, secret_hash) = (Self::new(), || "name".to_owned(), [1; 32]);
        for request in [
            CreateHousehold { name: name(), external_id: None, time_zone: "UTC".to_owned(), setup: vec![] },
            CreateInvite { secret_hash, member: name(), role: Role::Owner, lifetime_ms: 1000 },
            Enroll { secret_hash, device: DeviceId(5), name: name(), key_hash: [2; 32] },
        ] {
            node.submit_request(Request::Membership(request));
        }
        node
    }

    fn get_next_index(&self) -> u64 {
        self.storage.get_applied_index(SHARD) + 1
    }

    fn apply_append(&mut self, append: Append) {
        assert!(self.expected.apply(&append).unwrap());
        assert!(self.storage.apply(SHARD, self.get_next_index(), HOUSEHOLD, append).unwrap());
        self.storage.run_maintenance().unwrap();
    }

    fn submit_request(&mut self, request: Request) -> Response {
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

    fn submit_action(&mut self, request_id: &str) -> ActionState {
        let action: Action =
            serde_json::from_value(serde_json::json!({"request_id": request_id, "kind": "test"})).unwrap();
        match self.submit_request(Request::Contract(contract::Request::SubmitAction(action))) {
            Response::Contract(contract::Response::Status(status)) => status.state,
            other => panic!("unexpected response {other:?}"),
        }
    }

    /// Overwrites or deletes the keys in `numbers`, as one new actor.
    fn write_items(&mut self, numbers: std::ops::Range<u64>, value_bytes: usize) {
        let actor = self.get_next_index();
        let writes = numbers.map(|number| match (number + actor) % 5 {
            0 => Write { actor, ..Write::delete(format!("a/{number}")) },
            _ => Write { actor, ..Write::put(format!("a/{number}"), generate_bytes(actor + number, value_bytes)) },
        });
        let batches: Vec<_> = writes.collect::<Vec<_>>().chunks(20).map(<[_]>::to_vec).collect();
        let append = build_append(&mut self.expected, actor, &batches);
        self.apply_append(append);
    }

    async fn back_up(&self, repository: &Repository) -> (BackupId, u64) {
        let (id, mut uploaded_bytes) = (repository.allocate_backup_id(1000).await.unwrap(), 0);
        for shard in 0..SHARD_COUNT {
            uploaded_bytes += repository.back_up_shard(&self.storage, shard, id).await.unwrap().uploaded_bytes;
        }
        assert_eq!(repository.complete_backup(id, SHARD_COUNT, Bytes::new()).await.unwrap().household_count, 1);
        (id, uploaded_bytes)
    }

    /// Restores the backup `id` and checks that the result is `original` followed by the hold.
    async fn restore(mut self, repository: &Repository, id: BackupId, original: &MemoryLog) -> Self {
        let report = repository.restore_shard(&self, SHARD, id, None).await.unwrap();
        assert_eq!(report, RestoreReport { restored_count: 1, existing_count: 0 });
        self.expected = original.clone();
        assert!(self.expected.apply(self.hold.lock().unwrap().as_ref().unwrap()).unwrap());
        drop(self.storage);
        self.storage = Storage::open(self.directory.path(), build_tiny_options()).unwrap();
        let keys: Vec<_> = self.expected.iter_items().map(|item| item.key).collect();
        let household = self.storage.get_household(HOUSEHOLD).unwrap();
        assert_logs_match(&mut household.lock().unwrap(), &mut self.expected, &keys);
        assert_eq!(self.storage.get_stored_bytes(), get_household_file_bytes(self.directory.path()));
        self
    }
}

fn open_directory(directory: &TempDir) -> Repository {
    Repository::open(directory.path().to_str().unwrap(), []).unwrap()
}

async fn check_incremental_backups(repository: Repository) {
    let mut node = Node::with_household();
    node.write_items(0..600, 10_000);
    let (first_id, full_bytes) = node.back_up(&repository).await;
    let first_log = node.expected.clone();
    assert!(full_bytes > 4_800_000);

    // The deletes' targets, and some of the deletes themselves, are compacted between the backups.
    (0..4).for_each(|_| node.write_items(0..30, 1000));
    node.storage.compact_household(&node.storage.get_household(HOUSEHOLD).unwrap()).unwrap();
    let (second_id, increment_bytes) = node.back_up(&repository).await;
    assert!(increment_bytes < 100_000, "the increment has {increment_bytes} bytes");
    let (third_id, unchanged_bytes) = node.back_up(&repository).await;
    assert!(unchanged_bytes < 1000, "an unchanged shard took {unchanged_bytes} bytes");
    assert_eq!(repository.list_backup_ids().await.unwrap(), [first_id, second_id, third_id]);

    let mut forked = Node::new().restore(&repository, first_id, &first_log).await;
    assert!(repository.prune_backups(1).await.unwrap() > 0);
    assert!(matches!(repository.read_summary(Some(first_id)).await, Err(BackupError::NotFound(_))));
    Node::new().restore(&repository, third_id, &node.expected).await;

    // The newest backup is not a prefix of this node's log, so it cannot be extended.
    forked.write_items(0..200, 10);
    forked.submit_request(Request::Contract(contract::Request::OverrideRestoreHold));
    let (forked_id, _) = forked.back_up(&repository).await;
    repository.prune_backups(1).await.unwrap();
    Node::new().restore(&repository, forked_id, &forked.expected).await;
}

#[tokio::test]
async fn backups_to_a_directory_are_incremental() {
    check_incremental_backups(open_directory(&TempDir::new().unwrap())).await;
}

#[tokio::test]
#[ignore = "needs an S3 server: run scripts/test-s3-backup"]
async fn backups_to_s3_are_incremental() {
    let location = std::env::var("HOMESTATE_TEST_S3_LOCATION").unwrap();
    check_incremental_backups(Repository::open(&location, std::env::vars()).unwrap()).await;
}

#[tokio::test]
async fn a_restored_household_is_held_and_rejects_lost_cursors() {
    let (directory, mut node) = (TempDir::new().unwrap(), Node::with_household());
    let repository = open_directory(&directory);
    assert_eq!(node.submit_action("before"), ActionState::Committed);
    let ((id, _), original) = (node.back_up(&repository).await, node.expected.clone());
    assert_eq!(node.submit_action("lost"), ActionState::Committed);

    let mut restored = Node::new().restore(&repository, id, &original).await;
    assert_eq!(restored.submit_action("lost"), ActionState::Held);
    let household = restored.storage.get_household(HOUSEHOLD).unwrap();
    let log: &mut dyn HouseholdLog = &mut household.lock().unwrap();
    assert!(!log.contains_cursor(node.expected.get_head().unwrap()).unwrap());
    assert!(log.contains_cursor(original.clone().get_head().unwrap()).unwrap());
}

#[tokio::test]
async fn an_interrupted_restore_stays_hidden_and_can_be_repeated() {
    let (directory, mut node) = (TempDir::new().unwrap(), Node::with_household());
    let repository = open_directory(&directory);
    node.write_items(0..80, 10_000);
    let (id, _) = node.back_up(&repository).await;
    let target = Node::new();
    for entry_count in 0..5 {
        target.remaining_entry_count.store(entry_count, Relaxed);
        let result = repository.restore_shard(&target, SHARD, id, None).await;
        assert!(matches!(result, Err(BackupError::Interrupted { .. })));
        assert_eq!(target.storage.list_households(SHARD), []);
    }
    let target = target.restore(&repository, id, &node.expected).await;
    let report = repository.restore_shard(&target, SHARD, id, None).await.unwrap();
    assert_eq!(report, RestoreReport { restored_count: 0, existing_count: 1 });
    let late_entry = RestoreEntry { attempt: 1, step: RestoreStep::Begin };
    assert!(!target.storage.apply_restore(target.get_next_index(), HOUSEHOLD, late_entry).unwrap());
}

#[tokio::test]
async fn an_incomplete_or_damaged_backup_is_refused() {
    let (directory, node) = (TempDir::new().unwrap(), Node::with_household());
    let repository = open_directory(&directory);
    repository.back_up_shard(&node.storage, SHARD, 1).await.unwrap();
    assert!(repository.complete_backup(1, SHARD_COUNT, Bytes::new()).await.is_err());
    assert!(matches!(repository.read_summary(None).await, Err(BackupError::NotFound(None))));

    let (id, _) = node.back_up(&repository).await;
    let late_result = repository.back_up_shard(&node.storage, SHARD, id).await;
    assert!(matches!(late_result, Err(BackupError::Superseded { .. })));
    repository.prune_backups(1).await.unwrap();
    let paths = list_files(&directory.path().join("data"));
    assert_eq!(paths.len(), 2);
    for path in paths {
        let original = fs::read(&path).unwrap();
        fs::write(&path, &original[..original.len() - 1]).unwrap();
        let target = Node::new();
        let result = repository.restore_shard(&target, SHARD, id, None).await;
        assert!(matches!(result, Err(BackupError::Storage(StorageError::Corrupt { .. }))));
        assert!(target.storage.get_household(HOUSEHOLD).is_none());
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn an_invalid_location_is_refused() {
    let directory = TempDir::new().unwrap();
    for location in ["relative", "s3://bucket/without-credentials", directory.path().join("missing").to_str().unwrap()]
    {
        assert!(matches!(Repository::open(location, []), Err(BackupError::InvalidLocation { .. })), "{location}");
    }
}

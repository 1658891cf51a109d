//! A damaged store keeps its intact items readable while no repair is possible.

use std::{fs, sync::Arc};

use homestate_core::wire::{CloseReason, Hello, Message, Welcome};
use tempfile::TempDir;

use crate::{
    DeviceId, Error, Options, Principal, Role, Store,
    action::MemoryGuard,
    exchange::Exchange,
    store::files::{DATABASE_FILE, TEMPORARY_FILE},
};

/// Returns a store in which `note` is damaged and `rule` is intact.
fn create_damaged_store() -> (TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
    let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
    let store = Store::create(directory.path(), principal, &options).unwrap();
    let note =
        Vec::from_iter((0..5000u64).flat_map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()).to_le_bytes()));
    store.put("note", note.clone()).unwrap();
    store.put("rule", "saved").unwrap();
    drop(store);
    let path = directory.path().join(DATABASE_FILE);
    let mut content = fs::read(&path).unwrap();
    let offset = content.windows(16).position(|bytes| bytes == &note[20_000..20_016]).unwrap();
    content[offset..][..16].fill(0);
    fs::write(path, content).unwrap();
    let store = Store::open(&directory, &options).unwrap();
    assert!(matches!(store.get("note"), Err(Error::Damaged(_))));
    (directory, store)
}

fn assert_rule_is_readable(store: &Store) {
    assert_eq!(store.list("rule").unwrap().items.len(), 1);
}

#[test]
fn an_unanswered_or_refused_session_causes_no_rebuild() {
    for reason in [CloseReason::DeviceRemoved, CloseReason::HouseholdDeleted, CloseReason::Unavailable] {
        for mut exchange in [Exchange::for_cloud(), Exchange::for_standby_cloud(), Exchange::for_peer(DeviceId(2))] {
            let (_directory, store) = create_damaged_store();
            let step = exchange.run_step(&store, Vec::new(), usize::MAX);
            assert_rule_is_readable(&store);
            assert!(matches!(step.messages[..], [Message::Hello(_)]) && step.error.is_none());
            let step = exchange.run_step(&store, vec![Message::Close(reason.clone())], usize::MAX);
            assert!(matches!(&step.error, Some(Error::Closed(actual)) if *actual == reason), "{step:?}");
            assert_rule_is_readable(&store);
        }
    }
}

#[test]
fn a_failed_rebuild_leaves_intact_items_readable() {
    let (directory, store) = create_damaged_store();
    let run_accepted_session = |mut exchange: Exchange, answer: Message| {
        let step = exchange.run_step(&store, Vec::new(), usize::MAX);
        step.error.or_else(|| exchange.run_step(&store, vec![answer], usize::MAX).error)
    };
    let temporary_path = directory.path().join(TEMPORARY_FILE);
    fs::create_dir(&temporary_path).unwrap();
    assert!(run_accepted_session(Exchange::for_cloud(), Message::Welcome(Welcome::default())).is_some());
    assert_rule_is_readable(&store);
    fs::remove_dir(temporary_path).unwrap();
    assert!(run_accepted_session(Exchange::for_peer(DeviceId(2)), Message::Hello(Hello::default())).is_none());
    assert!(store.is_repairing());
}

#[test]
fn a_rebuilt_store_exports_its_intact_items_once_its_repair_is_refused() {
    for reason in [CloseReason::DeviceRemoved, CloseReason::HouseholdDeleted, CloseReason::Unavailable] {
        let (_directory, store) = create_damaged_store();
        store.put("rule", "changed").unwrap();
        store.rebuild_files(0, false).unwrap();
        let (mut exchange, mut output) = (Exchange::for_cloud(), Vec::new());
        exchange.run_step(&store, Vec::new(), usize::MAX);
        exchange.run_step(&store, vec![Message::Close(reason.clone())], usize::MAX);
        let error = store.export(&mut output).unwrap_err().to_string();
        if reason == CloseReason::Unavailable {
            assert!(output.is_empty());
        } else {
            assert_eq!(String::from_utf8(output).unwrap(), "{\"key\":\"rule\",\"value\":\"changed\"}\n");
            assert!(error.contains("lacks 1 damaged"), "{error}");
        }
    }
}

/// Windows does not let the test rename an open database.
#[cfg(unix)]
#[test]
fn a_store_that_a_failed_rebuild_left_closed_opens_again() {
    let (directory, store) = create_damaged_store();
    assert!(store.correct_pages().unwrap());
    // The open descriptors still work, but the rebuild and each new open fail.
    let (path, moved_path) = (directory.path().join(DATABASE_FILE), directory.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();
    store.rebuild_files(0, false).unwrap_err();
    store.get("rule").unwrap_err();
    fs::remove_dir(&path).unwrap();
    fs::rename(moved_path, path).unwrap();
    assert_rule_is_readable(&store);
    store.put("later", "saved").unwrap();
    store.rebuild_files(store.get_rebuild_count(), false).unwrap();
    assert!(store.is_repairing());
}

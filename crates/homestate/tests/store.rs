//! The local store: its calls, its limits and its files.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::Arc,
};

use homestate::{
    DeviceId, Error, FORMAT_VERSION, Options, PageRequest, Principal, Role, Store, Write, action::MemoryGuard, core,
};
use tempfile::TempDir;

const CHILD_DIRECTORY_VARIABLE: &str = "HOMESTATE_TEST_CHILD_DIRECTORY";

fn build_options() -> Options {
    Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() }
}

fn create_store() -> (Store, TempDir) {
    let (directory, principal) =
        (tempfile::tempdir().unwrap(), Principal { device: DeviceId(1), member: "gisela".into(), role: Role::Owner });
    (Store::create(directory.path(), principal, &build_options()).unwrap(), directory)
}

fn list_keys(store: &Store) -> Vec<String> {
    store.list("").unwrap().items.into_iter().map(|item| item.key).collect()
}

#[test]
fn pages_cover_a_prefix_in_key_order_without_deleted_items() {
    let (store, _directory) = create_store();
    let writes = ["a/3", "a/1", "a", "a/é", "a/2", "b/1", "a0"].map(|key| Write::put(key, ""));
    store.save_transaction(&writes).unwrap();
    store.delete("a/2").unwrap();
    let (mut request, mut pages) = (PageRequest { after_key: None, limit: Some(2) }, Vec::new());
    while pages.is_empty() || request.after_key.is_some() {
        let page = store.list_page("a/", &request).unwrap();
        request.after_key = page.next_after_key;
        pages.push(page.items.into_iter().map(|item| item.key).collect::<Vec<_>>());
    }
    assert_eq!(pages, [vec!["a/1", "a/3"], vec!["a/é"]]);
    assert!(store.get("a/2").unwrap().item.versions.is_empty());
}

#[test]
fn a_write_supersedes_what_its_caller_read_and_not_what_came_since() {
    let (store, _directory) = create_store();
    store.put("seat", "aisle").unwrap();
    let (key_token, prefix_token) = (store.get("seat").unwrap().token, store.list("se").unwrap().token);
    store.put("seat", "window").unwrap();
    for (token, expected_count) in [(key_token, 2), (prefix_token, 3)] {
        store.save_write(Write::put("seat", "middle").with_replaces(token)).unwrap();
        assert_eq!(store.get("seat").unwrap().item.versions.len(), expected_count);
    }
    assert!(store.list("").unwrap().token.read.is_flagged);
    store.save_write(Write::delete("seat").with_replaces(store.list("").unwrap().token)).unwrap();
    assert_eq!(store.get_status().unwrap().conflict_count, 0);
}

#[test]
fn an_invalid_transaction_or_import_saves_nothing() {
    let (store, _directory) = create_store();
    let large_value = vec![0; 1 << 20];
    let invalid_suffixes = [
        vec![Write::put("", "1")],
        vec![Write::put("\0policy", "1")],
        vec![Write::put("k".repeat(1025), "1")],
        vec![Write::put("large", vec![0; (1 << 20) + 1])],
        (0..8).map(|index| Write::put(index.to_string(), large_value.clone())).collect(),
        vec![Write::put("other", "1").with_replaces(store.get("key").unwrap().token)],
    ];
    for suffix in invalid_suffixes {
        let result = store.save_transaction(&[vec![Write::put("valid", "1")], suffix].concat());
        assert!(matches!(result, Err(Error::Core(core::Error::InvalidInput(_)))), "{result:?}");
    }
    let error = store.import(&b"{\"key\":\"a\",\"value\":\"1\"}\n{\"key\":\"b\"}\n"[..]).unwrap_err();
    assert!(error.to_string().starts_with("line 2"), "{error}");
    assert!(list_keys(&store).is_empty());
    assert_eq!(store.put("valid", "1").unwrap().sequence, 1);
}

#[test]
fn export_and_import_keep_binary_values_and_conflicts() {
    let ((source, _source_directory), (target, _target_directory)) = (create_store(), create_store());
    let absent = source.get("conflict").unwrap().token;
    source.save_transaction(&[Write::put("binary", vec![0xff, 0]), Write::put("conflict", "a\n")]).unwrap();
    source.save_write(Write::delete("conflict").with_replaces(absent)).unwrap();
    let mut exported = Vec::new();
    assert_eq!(source.export(&mut exported).unwrap(), 3);
    assert_eq!(target.import(&exported[..]).unwrap(), 3);
    let list_values = |store: &Store| {
        let versions = store.list("").unwrap().items.into_iter().flat_map(|item| item.versions);
        versions.map(|live| live.value).collect::<Vec<_>>()
    };
    assert_eq!(list_values(&target), list_values(&source));
    assert!(target.get("conflict").unwrap().item.is_conflict());
}

#[test]
fn import_keeps_the_text_of_a_json_value_and_reads_an_array_of_lines() {
    let (store, _directory) = create_store();
    let document = r#"{"tracking": 9400111899223197428490, "price": 1.10}"#;
    store.import(format!(r#"{{"key": "parcel", "value": {document}}}"#).as_bytes()).unwrap();
    assert!(store.get("parcel").unwrap().item.iter_values().eq([document]));
    assert_eq!(store.import(&b"[\n{\"key\": \"a\", \"value\": \"1\"}\n]"[..]).unwrap(), 1);
    assert!(store.get("a").unwrap().item.iter_values().eq(["1"]));
}

#[test]
fn changes_resume_after_a_restart_which_takes_a_new_actor() {
    let (store, directory) = create_store();
    let first_version = store.put("rule/a", "1").unwrap();
    let token = store.list("rule/").unwrap().token.to_string();
    store.save_transaction(&[Write::put("other", "1"), Write::delete("rule/a")]).unwrap();
    drop(store);
    let store = Store::open(&directory, &build_options()).unwrap();
    assert_ne!(store.put("rule/b", "1").unwrap().actor, first_version.actor);
    let page = store.read_changes(&token.parse().unwrap(), 10).unwrap();
    let changes: Vec<_> = page.changes.iter().map(|change| (change.key.as_str(), change.is_delete)).collect();
    assert_eq!(changes, [("rule/a", true), ("rule/b", false)]);
    assert!(store.read_changes(&page.token, 10).unwrap().changes.is_empty());
}

#[test]
fn a_read_does_not_wait_for_a_write_transaction_or_see_it() {
    let (store, _directory) = create_store();
    store.put("committed", "1").unwrap();
    let keys = store.write(|transaction| {
        transaction.save_transaction(&[Write::put("uncommitted", "1")])?;
        Ok(std::thread::scope(|scope| scope.spawn(|| list_keys(&store)).join().unwrap()))
    });
    assert_eq!(keys.unwrap(), ["committed"]);
}

#[test]
fn what_a_failed_or_panicking_transaction_read_of_its_own_writes_is_forgotten() {
    let (store, _directory) = create_store();
    store.put("seat", "aisle").unwrap();
    let expected = store.get("seat").unwrap();
    for panics in [false, true] {
        let write = std::panic::AssertUnwindSafe(|| {
            store.write(|transaction| {
                transaction.save_transaction(&[Write::put("seat", "window")])?;
                transaction.get("seat")?;
                assert!(!panics, "the application panics");
                transaction.get("")
            })
        });
        assert!(!matches!(std::panic::catch_unwind(write), Ok(Ok(_))));
        assert_eq!(store.get("seat").unwrap(), expected);
    }
    assert_eq!(store.put("seat", "middle").unwrap().sequence, 1);
    assert_ne!(store.get("seat").unwrap(), expected);
}

#[test]
fn the_versions_of_a_rolled_back_transaction_are_never_used_again() {
    let (store, _directory) = create_store();
    store.put("note", "first").unwrap();
    let mut exposed = None;
    let result = store.write(|transaction| {
        exposed =
            Some((transaction.save_transaction(&[Write::put("seat", "aisle")])?[0], transaction.get("seat")?.token));
        transaction.get("")
    });
    let (version, token) = exposed.filter(|_| result.is_err()).unwrap();
    assert_ne!(store.put("note", "second").unwrap(), version);
    assert!(store.save_write(Write::put("seat", "window").with_replaces(token)).is_err());
    store.put("seat", "middle").unwrap();
}

#[test]
fn a_full_disk_fails_writes_and_leaves_reads_working() {
    let (store, _directory) = create_store();
    let limit_pages = |page_count: u32| {
        store
            .write(|transaction| Ok(transaction.get_connection().pragma_update(None, "max_page_count", page_count)?))
            .unwrap()
    };
    store.put("before", "1").unwrap();
    limit_pages(1);
    assert!(matches!(store.put("large", vec![1; 500_000]), Err(Error::DiskFull)));
    assert_eq!(list_keys(&store), ["before"]);
    limit_pages(1_000_000);
    assert_eq!(store.put("large", vec![1; 500_000]).unwrap().sequence, 2);
}

#[test]
fn a_write_that_changes_only_the_schema_is_durable() {
    let (store, directory) = create_store();
    store.write(|transaction| Ok(transaction.get_connection().execute_batch("CREATE TABLE notes (text)")?)).unwrap();
    drop(store);
    let store = Store::open(&directory, &build_options()).unwrap();
    assert!(store.read(|transaction| Ok(transaction.get_connection().table_exists(None, "notes")?)).unwrap());
}

#[test]
fn a_newer_format_is_refused_and_left_unchanged() {
    let (store, directory) = create_store();
    store
        .write(|transaction| {
            Ok(transaction.get_connection().pragma_update(None, "user_version", FORMAT_VERSION + 1)?)
        })
        .unwrap();
    drop(store);
    let read_file = || fs::read(directory.path().join("store.sqlite")).unwrap();
    let bytes = read_file();
    let result = Store::open(&directory, &build_options());
    assert!(matches!(result, Err(Error::UnsupportedFormat { found, .. }) if found == FORMAT_VERSION + 1));
    assert!(read_file() == bytes);
}

/// The test runs itself as the other process, which writes until it is killed.
#[test]
fn a_second_process_is_refused_and_sigkill_frees_the_lock_and_loses_no_saved_write() {
    if let Some(directory) = std::env::var_os(CHILD_DIRECTORY_VARIABLE) {
        let store = Store::open(directory, &build_options()).unwrap();
        for index in 0..100_000 {
            store.save_transaction(&["a", "b"].map(|prefix| Write::put(format!("{prefix}/{index}"), "1"))).unwrap();
            println!("saved");
        }
        return;
    }
    let (store, directory) = create_store();
    assert!(matches!(Store::open(&directory, &build_options()), Err(Error::Locked { .. })));
    drop(store);
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["a_second_process", "--nocapture"]).env(CHILD_DIRECTORY_VARIABLE, directory.path());
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut saved_lines =
        BufReader::new(child.stdout.take().unwrap()).lines().filter(|line| line.as_ref().unwrap().ends_with("saved"));
    assert_eq!(saved_lines.by_ref().take(100).count(), 100);
    assert!(matches!(Store::open(&directory, &build_options()), Err(Error::Locked { .. })));
    child.kill().unwrap();
    child.wait().unwrap();

    let store = Store::open(&directory, &build_options()).unwrap();
    let [a_count, b_count] = ["a/", "b/"].map(|prefix| store.list(prefix).unwrap().items.len());
    assert!(a_count == b_count && a_count >= 100 + saved_lines.count());
}

#[test]
fn changes_are_reset_if_the_store_lacks_a_write_that_the_token_covers() {
    let (store, directory) = create_store();
    let backup = tempfile::tempdir().unwrap();
    drop(store);
    for entry in fs::read_dir(&directory).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        fs::copy(entry.path(), backup.path().join(entry.file_name())).unwrap();
    }
    let store = Store::open(&directory, &build_options()).unwrap();
    store.put("rule", "unsynced").unwrap();
    let token = store.get_change_token("").unwrap();
    assert!(Store::open(&backup, &build_options()).unwrap().read_changes(&token, 10).unwrap().is_reset);
}

#[test]
fn import_skips_a_byte_order_mark() {
    let (store, _directory) = create_store();
    assert_eq!(store.import("\u{feff}{\"key\": \"a\", \"value\": \"1\"}".as_bytes()).unwrap(), 1);
}

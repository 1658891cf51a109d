//! Each test runs itself again in a child process that has the library preloaded.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs::{self, File, OpenOptions};
use std::io::{IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use homestate_powerloss::{TrackedDirectory, install_library};

const DIRECTORY_VARIABLE: &str = "POWERLOSS_TEST_DIRECTORY";

fn run_child(root: &Path) -> ExitStatus {
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("LD_PRELOAD", install_library(root).unwrap())
        .env(DIRECTORY_VARIABLE, root.join("store"))
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("running 1 test"), "{output:?}");
    println!("{stdout}{}", String::from_utf8_lossy(&output.stderr));
    output.status
}

/// Runs `test` under the library, with a tracked working directory.
fn run_preloaded(test: fn(&TrackedDirectory)) {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) else {
        return assert!(run_child(tempfile::tempdir().unwrap().path()).success());
    };
    let tracked = TrackedDirectory::start(Path::new(&directory)).unwrap();
    std::env::set_current_dir(directory).unwrap();
    test(&tracked);
}

fn sync_path(path: impl AsRef<Path>) {
    File::open(path).unwrap().sync_all().unwrap();
}

fn write_synced(path: &str, contents: &str) {
    fs::write(path, contents).unwrap();
    sync_path(path);
}

fn read_file(path: impl AsRef<Path>) -> Option<String> {
    fs::read_to_string(path).ok()
}

#[test]
fn killed_process_loses_its_unsynced_bytes() {
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        let mut file = File::create(PathBuf::from(directory).join("log")).unwrap();
        file.write_all(b"synced").unwrap();
        file.sync_data().unwrap();
        file.write_all(b" unsynced").unwrap();
        // SAFETY: raising a signal has no memory safety requirements.
        unsafe { libc::raise(libc::SIGKILL) };
    }
    let root = tempfile::tempdir().unwrap();
    let tracked = TrackedDirectory::start(&root.path().join("store")).unwrap();
    assert_eq!(run_child(root.path()).signal(), Some(libc::SIGKILL));
    assert_eq!(read_file(root.path().join("store/log")).unwrap(), "synced unsynced");
    assert_eq!(tracked.discard_unsynced_writes().unwrap().discarded_bytes, 9);
    assert_eq!(read_file(root.path().join("store/log")).unwrap(), "synced");
}

#[test]
fn every_kind_of_content_change_is_reverted() {
    run_preloaded(|tracked| {
        let changes: [fn(&mut File); 8] = [
            |file| file.write_all(b"overwritten and extended").unwrap(),
            |file| file.write_all_at(b"xy", 3).unwrap(),
            |file| assert_eq!(file.write_vectored(&[IoSlice::new(b"x"), IoSlice::new(b"y")]).unwrap(), 2),
            |file| file.set_len(2).unwrap(),
            // SAFETY: the descriptor is open.
            |file| assert_eq!(unsafe { libc::fallocate(file.as_raw_fd(), 0, 0, 4096) }, 0),
            |_| OpenOptions::new().append(true).open("file").unwrap().write_all(b"appended").unwrap(),
            |_| fs::write("file", "truncated at open").unwrap(),
            |_| assert_eq!(fs::copy("source", "file").unwrap(), 6),
        ];
        write_synced("source", "copied");
        write_synced("file", "abc\0\0\0");
        let apply_change = |change: fn(&mut File)| change(&mut OpenOptions::new().write(true).open("file").unwrap());
        for (index, change) in changes.into_iter().enumerate() {
            apply_change(change);
            assert_ne!(read_file("file").unwrap(), "abc\0\0\0", "change {index}");
            tracked.discard_unsynced_writes().unwrap();
            assert_eq!(read_file("file").unwrap(), "abc\0\0\0", "change {index}");
        }
        changes.into_iter().for_each(apply_change);
        tracked.discard_unsynced_writes().unwrap();
        assert_eq!(read_file("file").unwrap(), "abc\0\0\0");
    });
}

#[test]
fn new_entries_need_a_sync() {
    run_preloaded(|tracked| {
        fs::write("entry-synced", "contents").unwrap();
        sync_path(".");
        fs::write("unsynced", "contents").unwrap();
        fs::create_dir_all("kept/nested").unwrap();
        write_synced("kept/nested/file", "contents");
        fs::create_dir("lost").unwrap();
        fs::write("lost/file", "contents").unwrap();
        assert_eq!(tracked.discard_unsynced_writes().unwrap().reverted_entry_count, 3);
        assert_eq!(read_file("entry-synced").unwrap(), "");
        assert_eq!(read_file("kept/nested/file").unwrap(), "contents");
        assert!(!Path::new("unsynced").exists() && !Path::new("lost").exists());
    });
}

#[test]
fn atomic_replacement_needs_both_syncs() {
    run_preloaded(|tracked| {
        for (syncs_file, syncs_directory, expected) in
            [(true, true, "new"), (true, false, "old"), (false, true, ""), (false, false, "old")]
        {
            write_synced("manifest", "old");
            let staged = format!("staged-{syncs_file}-{syncs_directory}");
            fs::write(&staged, "new").unwrap();
            if syncs_file {
                sync_path(&staged);
            }
            fs::rename(&staged, "manifest").unwrap();
            if syncs_directory {
                sync_path(".");
            }
            tracked.discard_unsynced_writes().unwrap();
            assert_eq!(read_file("manifest").unwrap(), expected, "{syncs_file} {syncs_directory}");
        }
    });
}

#[test]
fn unlinked_file_returns_unless_its_directory_was_synced() {
    run_preloaded(|tracked| {
        write_synced("first", "1");
        write_synced("second", "2");
        fs::remove_file("first").unwrap();
        sync_path(".");
        fs::write("second", "unsynced").unwrap();
        fs::remove_file("second").unwrap();
        tracked.discard_unsynced_writes().unwrap();
        assert_eq!([read_file("first"), read_file("second")], [None, Some("2".into())]);
    });
}

#[test]
fn changes_under_a_renamed_directory_are_reverted() {
    run_preloaded(|tracked| {
        fs::create_dir("staged").unwrap();
        write_synced("staged/synced", "contents");
        fs::write("staged/unsynced", "contents").unwrap();
        fs::rename("staged", "installed").unwrap();
        sync_path(".");
        tracked.discard_unsynced_writes().unwrap();
        assert_eq!([read_file("installed/synced"), read_file("installed/unsynced")], [Some("contents".into()), None]);
    });
}

#[test]
fn syncfs_covers_every_earlier_change() {
    run_preloaded(|tracked| {
        fs::write("before", "contents").unwrap();
        let directory = File::open(".").unwrap();
        // SAFETY: the descriptor is open.
        assert_eq!(unsafe { libc::syncfs(directory.as_raw_fd()) }, 0);
        fs::write("after", "contents").unwrap();
        tracked.discard_unsynced_writes().unwrap();
        assert_eq!([read_file("before"), read_file("after")], [Some("contents".into()), None]);
    });
}

#[test]
fn cut_power_affects_only_its_directory() {
    run_preloaded(|tracked| {
        let _neighbor = TrackedDirectory::start(Path::new("../neighbor")).unwrap();
        write_synced("file", "old");
        let mut file = OpenOptions::new().write(true).open("file").unwrap();
        file.write_all(b"new").unwrap();
        tracked.cut_power().unwrap();
        for result in [file.write_all(b"x"), file.sync_all(), fs::remove_file("file"), fs::write("other", "")] {
            assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EIO));
        }
        fs::write("../neighbor/file", "unsynced").unwrap();
        drop(file);
        tracked.discard_unsynced_writes().unwrap();
        assert_eq!([read_file("file").unwrap(), read_file("../neighbor/file").unwrap()], ["old", "unsynced"]);
        write_synced("file", "power is restored");
    });
}

#[test]
fn sqlite_keeps_exactly_its_synced_transactions() {
    run_preloaded(|tracked| {
        let open_database = || rusqlite::Connection::open("store.sqlite").unwrap();
        let database = open_database();
        let statements = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
            CREATE TABLE items (name); INSERT INTO items VALUES ('synced');
            PRAGMA synchronous = OFF; INSERT INTO items VALUES ('unsynced');";
        database.execute_batch(statements).unwrap();
        tracked.cut_power().unwrap();
        assert!(database.execute("INSERT INTO items VALUES ('powered off')", []).is_err());
        drop(database);
        assert!(tracked.discard_unsynced_writes().unwrap().discarded_bytes > 0);
        let names = open_database().query_row("SELECT group_concat(name) FROM items", [], |row| row.get(0));
        assert_eq!(names, Ok("synced".to_owned()));
    });
}

//! The files through which other processes find a store's daemon.
//!
//! The daemon holds an exclusive lock on `daemon.json` while it runs, so a file that a crash left
//! behind is recognized, and the token is never sent to a port that another process now owns.
//!
//! Each file is written over a temporary one that has its disk block already, so a daemon starts on a full disk.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{ErrorKind, Write},
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Above the size of each file.
const RESERVED_BYTES: usize = 512;
const ENDPOINT_FILE: &str = "daemon.json";
/// Kept across restarts, so that applications need to read it only once.
pub const TOKEN_FILE: &str = "http-token";
/// Is accepted wherever [`TOKEN_FILE`] is, and also approves. So it is not in [`ENDPOINT_FILE`], which applications read.
pub const APPROVAL_TOKEN_FILE: &str = "approval-token";
const RELEASE: &str = env!("CARGO_PKG_VERSION");

#[derive(Serialize, Deserialize)]
pub struct Endpoint {
    pub pid: u32,
    pub http_address: SocketAddr,
    /// Serves the same API without a limit on connections, for the effect handlers that other clients wait for.
    pub handler_address: Option<SocketAddr>,
    /// Where peers connect, if the daemon accepts them.
    pub listen_address: Option<SocketAddr>,
    pub token: String,
}

#[derive(Serialize, Deserialize)]
struct EndpointFile<T> {
    #[serde(flatten)]
    endpoint: T,
    /// Releases before 0.4.0 write none.
    release: Option<String>,
}

/// Removes the endpoint file when dropped.
pub struct Publication {
    path: PathBuf,
    _locked_file: File,
}

impl Endpoint {
    /// Returns the endpoint of the running daemon, if there is one. Fails for a daemon of another release, which may
    /// apply a request and then answer in a form that this release cannot read.
    pub fn find(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(ENDPOINT_FILE);
        let read = || -> Result<Option<EndpointFile<Self>>> {
            let file = match File::open(&path) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    return Ok(None);
                }
                result => result?,
            };
            match file.try_lock_shared() {
                Ok(()) => Ok(None),
                Err(TryLockError::WouldBlock) => Ok(Some(serde_json::from_str(&std::io::read_to_string(file)?)?)),
                Err(TryLockError::Error(error)) => Err(error.into()),
            }
        };
        let file = read().with_context(|| format!("cannot read {}", path.display()))?;
        let Some(EndpointFile { endpoint, release }) = file else { return Ok(None) };
        ensure!(
            release.as_deref() == Some(RELEASE),
            "this program is release {RELEASE}, and the daemon of {} runs {}; stop process {}, and start the daemon \
             again with this program",
            directory.display(),
            release.as_deref().unwrap_or("an earlier one"),
            endpoint.pid
        );
        Ok(Some(endpoint))
    }

    /// Replaces `token` by the one that may approve.
    pub fn with_approval_token(self, directory: &Path) -> Result<Self> {
        Ok(Self { token: homestate_api::input::read_token_file(&directory.join(APPROVAL_TOKEN_FILE))?, ..self })
    }

    /// The caller has the store open, which excludes other daemons.
    pub fn publish(&self, directory: &Path) -> Result<Publication> {
        let path = directory.join(ENDPOINT_FILE);
        withdraw_file(&path);
        let contents = serde_json::to_string(&EndpointFile { endpoint: self, release: Some(RELEASE.to_owned()) })?;
        Ok(Publication { _locked_file: write_locked_file(&path, &contents)?, path })
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        withdraw_file(&self.path);
    }
}

/// Removes `path` if it exists, and keeps its disk block for the next write.
fn withdraw_file(path: &Path) {
    let _ = fs::rename(path, get_temporary_path(path));
}

fn get_temporary_path(path: &Path) -> PathBuf {
    path.with_extension("tmp")
}

fn open_temporary_file(path: &Path) -> std::io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(get_temporary_path(path))
}

/// Allocates the files that a daemon will write, if the disk has room. The caller has the store open.
pub fn reserve_files(directory: &Path) {
    let has_bytes = |path: &Path| path.metadata().is_ok_and(|metadata| metadata.len() > 0);
    for path in [ENDPOINT_FILE, TOKEN_FILE, APPROVAL_TOKEN_FILE].map(|name| directory.join(name)) {
        if !has_bytes(&get_temporary_path(&path)) && !has_bytes(&path) {
            let _ = open_temporary_file(&path).and_then(|mut file| file.write_all(&[b' '; RESERVED_BYTES]));
        }
    }
}

pub fn get_token_path(directory: &Path) -> PathBuf {
    directory.join(TOKEN_FILE)
}

pub fn load_or_create_token(directory: &Path, file_name: &str) -> Result<String> {
    let path = directory.join(file_name);
    match homestate_api::input::read_token_file(&path) {
        Ok(token) if !token.is_empty() => Ok(token),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => {
            let token = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
            write_locked_file(&path, &token)?;
            Ok(token)
        }
    }
}

/// Replaces `path` atomically with a file that is locked and that only its owner can read.
fn write_locked_file(path: &Path, contents: &str) -> Result<File> {
    let write = || -> std::io::Result<File> {
        let mut file = open_temporary_file(path)?;
        file.write_all(contents.as_bytes())?;
        file.set_len(contents.len() as u64)?;
        file.sync_all()?;
        file.lock()?;
        fs::rename(get_temporary_path(path), path)?;
        Ok(file)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn daemon_of_another_release_is_refused_only_while_it_runs() {
        let directory = tempfile::tempdir().unwrap();
        for (field, expected) in [("", "an earlier one"), (r#", "release": "9.0.0""#, "9.0.0")] {
            let contents = format!(r#"{{"pid": 7, "http_address": "127.0.0.1:1", "token": "token"{field}}}"#);
            let file = write_locked_file(&directory.path().join(ENDPOINT_FILE), &contents).unwrap();
            let error = Endpoint::find(directory.path()).err().expect("the daemon is refused").to_string();
            assert!(error.contains(&format!("runs {expected}; stop process 7")), "{error}");
            // A concurrent test's fork may share the descriptor, so closing it would not release the lock.
            file.unlock().unwrap();
            assert!(Endpoint::find(directory.path()).unwrap().is_none());
        }
    }
}

//! Decodes the undo log that `intercept.c` writes.
//!
//! A record is six native-endian `u64` (kind, inode, three fields, payload length) and a payload.
//! The log does not outlive a run, and its writer is embedded in this crate, so it has no version.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

const HEADER_BYTES: usize = 48;

pub type Inode = u64;

/// A directory entry. Unlike a path, it stays valid when an ancestor is renamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry<'a> {
    pub parent: Inode,
    pub name: &'a OsStr,
}

#[derive(Debug)]
pub enum Change<'a> {
    /// The file had `size` bytes, and the `length` bytes at `offset` were `bytes`, then zeros.
    Overwrite {
        size: u64,
        offset: u64,
        length: u64,
        bytes: &'a [u8],
    },
    /// The inode's changes before log offset `covered_length` are durable.
    Sync {
        covered_length: u64,
    },
    /// All changes before log offset `covered_length` are durable.
    SyncAll {
        covered_length: u64,
    },
    Create(Entry<'a>),
    RemoveFile(Entry<'a>),
    RemoveDirectory,
    Rename {
        source: Entry<'a>,
        target: Entry<'a>,
        replaced: Option<Inode>,
    },
}

#[derive(Debug)]
pub struct Record<'a> {
    pub log_offset: u64,
    pub inode: Inode,
    pub change: Change<'a>,
}

/// Decodes `log`. A partial last record belongs to a call that SIGKILL interrupted, and is ignored.
pub fn decode_records(log: &[u8]) -> io::Result<Vec<Record<'_>>> {
    let mut records = Vec::new();
    let mut remainder = log;
    while let Some((header, rest)) = remainder.split_first_chunk::<HEADER_BYTES>() {
        let log_offset = (log.len() - remainder.len()) as u64;
        let [kind, inode, first, second, third, payload_bytes] =
            std::array::from_fn(|index| u64::from_ne_bytes(header.as_chunks().0[index]));
        let Some((payload, rest)) = rest.split_at_checked(payload_bytes as usize) else { break };
        let build_entry = |parent, name| Entry { parent, name: OsStr::from_bytes(name) };
        let mut names = payload.split(|&byte| byte == b'/');
        let change = match (kind, names.next(), names.next()) {
            (1, ..) => Change::Overwrite { size: first, offset: second, length: third, bytes: payload },
            (2, ..) => Change::Sync { covered_length: first },
            (3, ..) => Change::SyncAll { covered_length: first },
            (4, ..) => Change::Create(build_entry(first, payload)),
            (5, ..) if second == 0 => Change::RemoveFile(build_entry(first, payload)),
            (5, ..) => Change::RemoveDirectory,
            (6, Some(source), Some(target)) => Change::Rename {
                source: build_entry(first, source),
                target: build_entry(second, target),
                replaced: (third != 0).then_some(third),
            },
            _ => return Err(io::Error::other(format!("invalid undo record of kind {kind} at offset {log_offset}"))),
        };
        records.push(Record { log_offset, inode, change });
        remainder = rest;
    }
    Ok(records)
}

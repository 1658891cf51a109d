//! The process's file descriptor limit and table.

use std::{
    fs::File,
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
};

use crate::config::Config;

/// For the WAL, snapshots, checkpoints and other nodes. Under a low limit it is a quarter of the limit.
const MAX_INTERNAL_DESCRIPTORS: usize = 4096;
/// Takes 2 MB of kernel memory.
const MAX_RESERVED_DESCRIPTORS: u64 = 1 << 18;

/// Raises the soft limit, which is usually 1,024, to the hard limit and returns it.
///
/// It also grows the descriptor table now. Linux doubles it on demand, and in a process with several
/// threads each doubling blocks every `open` and `accept` for an RCU grace period.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let (limit, file) = (rlimit::increase_nofile_limit(u64::MAX)?, File::open("/dev/null")?);
    let last_descriptor = limit.min(MAX_RESERVED_DESCRIPTORS) as libc::c_int - 1;
    // SAFETY: `file` is open, and nothing else owns its duplicate.
    unsafe {
        match libc::fcntl(file.as_raw_fd(), libc::F_DUPFD_CLOEXEC, last_descriptor) {
            -1 => return Err(io::Error::last_os_error()),
            duplicate => drop(OwnedFd::from_raw_fd(duplicate)),
        }
    }
    Ok(limit)
}

/// Lowers the limits in `config` until connections and read caches together leave the node the descriptors that it
/// needs to write its log.
pub(crate) fn fit_descriptor_limit(config: &mut Config, limit: usize) {
    let (admission, storage) = (&mut config.admission, &mut config.storage);
    let mut remaining = limit - (limit / 4).min(MAX_INTERNAL_DESCRIPTORS);
    // An HTTP request may open a file, or cause a connection to another node.
    let shares = [
        (&mut storage.max_open_files, 1, limit / 8),
        (&mut admission.max_handshake_count, 1, limit / 8),
        (&mut admission.max_http_connection_count, 2, limit / 8),
        (&mut admission.max_webhook_connection_count, 1, limit / 8),
        (&mut admission.max_connection_count, 1, limit),
    ];
    for (count, descriptors_each, max_descriptors) in shares {
        *count = (*count).min(max_descriptors.min(remaining) / descriptors_each).max(1);
        remaining = remaining.saturating_sub(*count * descriptors_each);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::launcher::{ClusterDirectory, ClusterOptions};

    #[test]
    fn connections_and_caches_leave_a_reserve_under_every_limit() {
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::create(root.path(), ClusterOptions::for_loopback(1, None).unwrap()).unwrap();
        let defaults = Config::load(&directory.get_config_path(1)).unwrap();
        for limit in [256, 1024, 4096, 20_000, 1 << 20] {
            let mut config = defaults.clone();
            fit_descriptor_limit(&mut config, limit);
            let counts = &config.admission;
            let total = config.storage.max_open_files
                + counts.max_connection_count
                + counts.max_handshake_count
                + 2 * counts.max_http_connection_count
                + counts.max_webhook_connection_count;
            assert!(limit - total >= (limit / 4).min(4096) && counts.max_connection_count >= limit / 5, "{counts:?}");
            assert_eq!(config == defaults, limit == 1 << 20);
        }
    }

    #[test]
    fn the_descriptor_table_covers_the_limit() {
        let limit = raise_descriptor_limit().unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let table_size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(table_size.trim().parse::<u64>().unwrap() >= limit.min(MAX_RESERVED_DESCRIPTORS));
    }
}

//! Everything that the library needs from an operating system. A port implements these items, and a test keeps such calls out of
//! the other modules, which otherwise use only the portable parts of `std`, and Tokio's timers and channels.
//!
//! | Module | Provides | For |
//! |---|---|---|
//! | `unix` | Files, locks and clocks | Linux, Android and Apple's systems |
//! | `windows` | The same | Windows |
//! | `native` | The wall clock, tasks on Tokio's threads, and TCP | Any system that has threads and sockets |

mod native;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(not(any(unix, windows)))]
compile_error!("homestate has files, locks and clocks only for Unix and Windows; see src/platform");

pub use self::native::transport::{ProxyDialer, TcpDialer};
pub(crate) use self::native::{clock::*, rename::rename_file, tasks::*, transport::Listener};
#[cfg(unix)]
pub(crate) use self::unix::{clock::*, files::*, lock_file::LockFile};
#[cfg(windows)]
pub(crate) use self::windows::{clock::*, files::*, lock_file::LockFile};

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    const PLATFORM_NAMES: [&str; 14] = [
        "os::windows",
        "windows_sys",
        "os::unix",
        "os::fd",
        "rustix",
        "libc::",
        "target_os",
        "SystemTime::now",
        "thread::",
        "tokio::net",
        "TcpListener",
        "tokio::spawn",
        "task::spawn",
        "TaskTracker",
    ];

    fn check_directory(directory: &Path) -> usize {
        let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let check_path = |path: &Path| {
            if path.is_dir() {
                return check_directory(path);
            }
            let source = fs::read_to_string(path).unwrap();
            // The module of the tests ends a file.
            let code = source.split("\nmod tests {").next().unwrap().lines();
            for line in code.filter(|line| !line.starts_with("#[cfg(all(test")) {
                let name = PLATFORM_NAMES.iter().find(|name| line.contains(*name));
                assert_eq!(name, None, "{}: {line}", path.display());
            }
            1
        };
        let is_exempt = |path: &Path| path.ends_with("platform") || path.to_string_lossy().ends_with("tests.rs");
        paths.filter(|path| !is_exempt(path)).map(|path| check_path(&path)).sum()
    }

    #[test]
    fn no_other_module_calls_the_operating_system() {
        assert!(check_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src")) > 100);
    }
}

//! Operating system facilities: CPU affinity, CPU time, memory limits and the page cache.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tokio::net::{TcpSocket, TcpStream};

fn check_status(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns the cores that this process may run on.
pub fn list_allowed_cores() -> io::Result<Vec<usize>> {
    // SAFETY: all-zero is a valid cpu_set_t, and every index is below CPU_SETSIZE.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        check_status(libc::sched_getaffinity(0, size_of_val(&set), &mut set))?;
        Ok((0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &set)).collect())
    }
}

fn build_core_set(cores: &[usize]) -> libc::cpu_set_t {
    // SAFETY: all-zero is a valid cpu_set_t, and the indexes come from `list_allowed_cores`.
    unsafe {
        let mut set = std::mem::zeroed();
        cores.iter().for_each(|&core| libc::CPU_SET(core, &mut set));
        set
    }
}

/// Restricts the calling thread, and the threads that it starts, to `cores`.
pub fn restrict_cores(cores: &[usize]) -> io::Result<()> {
    let set = build_core_set(cores);
    // SAFETY: `set` is a live local variable.
    check_status(unsafe { libc::sched_setaffinity(0, size_of_val(&set), &set) })
}

/// Makes the child run on `cores`, join `cgroup`, and receive SIGKILL if the runner dies.
pub fn confine_child(
    command: &mut tokio::process::Command,
    cores: &[usize],
    cgroup: Option<&MemoryCgroup>,
) -> Result<()> {
    let set = build_core_set(cores);
    let process_list = cgroup.map(MemoryCgroup::open_process_list).transpose()?;
    // SAFETY: the closure makes only system calls, which are safe between fork and exec.
    unsafe {
        command.pre_exec(move || {
            check_status(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))?;
            check_status(libc::sched_setaffinity(0, size_of_val(&set), &set))?;
            process_list.as_ref().map_or(Ok(()), |mut file| io::Write::write_all(&mut file, b"0"))
        });
    }
    command.kill_on_drop(true);
    Ok(())
}

/// Lets the calling thread run only on a core that no thread of normal priority needs.
pub fn set_idle_priority() -> io::Result<()> {
    // SAFETY: all-zero is a valid sched_param, and the one that SCHED_IDLE requires.
    check_status(unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) })
}

/// Opens a TCP connection from the local address `source`, which has its own ephemeral ports for each destination.
pub async fn connect_from(source: IpAddr, destination: SocketAddr) -> io::Result<TcpStream> {
    let (socket, value) = (if source.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?, 1 as libc::c_int);
    let (pointer, length) = (std::ptr::from_ref(&value).cast(), size_of_val(&value) as libc::socklen_t);
    // Without this option, `bind` would reserve a port against every other connection of the machine.
    // SAFETY: the descriptor is open, and `pointer` refers to a live local variable of `length` bytes.
    check_status(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, pointer, length)
    })?;
    socket.set_nodelay(true)?;
    socket.bind(SocketAddr::new(source, 0))?;
    socket.connect(destination).await
}

pub fn send_signal(pid: u32, signal: libc::c_int) -> io::Result<()> {
    // SAFETY: kill has no memory preconditions.
    check_status(unsafe { libc::kill(pid as libc::pid_t, signal) })
}

/// Returns the user and system time of all threads that the process has had. It works until the
/// process is reaped.
pub fn read_cpu_time_s(pid: u32) -> Option<f64> {
    let mut clock = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: both pointers refer to live local variables.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then_some(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

/// Returns the time for which a hypervisor has kept this machine's cores waiting, summed over the cores.
pub fn read_steal_time_s() -> Option<f64> {
    let tick_count: f64 = fs::read_to_string("/proc/stat").ok()?.split_whitespace().nth(8)?.parse().ok()?;
    // SAFETY: sysconf has no memory preconditions.
    Some(tick_count / unsafe { libc::sysconf(libc::_SC_CLK_TCK) } as f64)
}

pub fn read_peak_resident_bytes(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
    Some(kibibytes.parse::<u64>().ok()? * 1024)
}

/// Returns the free bytes of the file system that holds `path`.
pub fn read_available_bytes(path: &Path) -> io::Result<u64> {
    let directory = fs::File::open(path)?;
    // SAFETY: all-zero is a valid statvfs, and the descriptor is open.
    unsafe {
        let mut statistics: libc::statvfs = std::mem::zeroed();
        check_status(libc::fstatvfs(directory.as_raw_fd(), &mut statistics))?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }
}

/// Reports whether `path` is on a tmpfs, where no call waits for a disk.
pub fn is_memory_backed(path: &Path) -> io::Result<bool> {
    let directory = fs::File::open(path)?;
    // SAFETY: all-zero is a valid statfs, and the descriptor is open.
    unsafe {
        let mut statistics: libc::statfs = std::mem::zeroed();
        check_status(libc::fstatfs(directory.as_raw_fd(), &mut statistics))?;
        Ok(statistics.f_type == libc::TMPFS_MAGIC)
    }
}

/// Skips files that disappear during the traversal, and the undo logs with which the runner emulates a power loss.
fn visit_files(directory: &Path, visit: &mut impl FnMut(&fs::DirEntry)) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if !entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            visit(&entry);
        } else if entry.path().extension().is_none_or(|extension| extension != "undo") {
            visit_files(&entry.path(), visit);
        }
    }
}

/// Returns the bytes that the file system has allocated to the files under `directory`.
pub fn measure_directory_bytes(directory: &Path) -> u64 {
    let mut byte_count = 0;
    visit_files(directory, &mut |entry| byte_count += entry.metadata().map_or(0, |metadata| metadata.blocks() * 512));
    byte_count
}

/// Writes back the files under `directory` and removes them from the page cache.
pub fn evict_directory(directory: &Path) -> io::Result<()> {
    let handle = fs::File::open(directory)?;
    // SAFETY: the descriptor is open.
    check_status(unsafe { libc::syncfs(handle.as_raw_fd()) })?;
    visit_files(directory, &mut |entry| {
        if let Ok(file) = fs::File::open(entry.path()) {
            // SAFETY: the descriptor is open.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
    });
    Ok(())
}

/// A cgroup that limits memory, page cache included. It is removed on drop.
pub struct MemoryCgroup(PathBuf);

impl MemoryCgroup {
    /// `parent` is a directory of a version 1 memory hierarchy, or a version 2 cgroup whose
    /// `cgroup.subtree_control` enables the memory controller.
    pub fn create(parent: &Path, name: &str, limit_bytes: u64) -> Result<Self> {
        let path = parent.join(name);
        fs::create_dir(&path).with_context(|| format!("cannot create the cgroup {}", path.display()))?;
        let cgroup = Self(path);
        ensure!(cgroup.set_limit(limit_bytes)?, "{} has no memory controller for its children", parent.display());
        Ok(cgroup)
    }

    /// Returns whether the cgroup has the memory controller. The limit of either version excludes swap,
    /// whose own file exists only if the kernel accounts for it.
    fn set_limit(&self, limit_bytes: u64) -> Result<bool> {
        let settings = [
            ("memory.max", limit_bytes),
            ("memory.swap.max", 0),
            ("memory.limit_in_bytes", limit_bytes),
            // Memory plus swap, which must not be below the previous limit.
            ("memory.memsw.limit_in_bytes", limit_bytes),
        ];
        let mut has_controller = false;
        for (path, value) in settings.map(|(name, value)| (self.0.join(name), value)) {
            if path.exists() {
                fs::write(&path, value.to_string()).with_context(|| format!("cannot write {}", path.display()))?;
                has_controller = true;
            }
        }
        Ok(has_controller)
    }

    fn open_process_list(&self) -> Result<fs::File> {
        let path = self.0.join("cgroup.procs");
        fs::OpenOptions::new().write(true).open(&path).with_context(|| format!("cannot open {}", path.display()))
    }
}

impl Drop for MemoryCgroup {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_without_a_memory_controller_is_rejected_and_left_empty() {
        let parent = tempfile::tempdir().unwrap();
        let error = MemoryCgroup::create(parent.path(), "server", 1 << 30).err().unwrap();
        assert!(error.to_string().contains("no memory controller"));
        assert_eq!(fs::read_dir(parent.path()).unwrap().count(), 0);
    }

    #[test]
    fn stored_bytes_exclude_the_undo_log_of_a_tracked_directory() {
        let parent = tempfile::tempdir().unwrap();
        let store = parent.path().join("store");
        fs::create_dir(&store).unwrap();
        fs::write(store.join("data"), [1; 8192]).unwrap();
        let _tracked = homestate_powerloss::TrackedDirectory::start(&store).unwrap();
        let mut entries = fs::read_dir(parent.path()).unwrap().map(|entry| entry.unwrap().path());
        fs::write(entries.find(|path| *path != store).unwrap().join("log"), [1; 65536]).unwrap();
        assert_eq!(measure_directory_bytes(parent.path()), measure_directory_bytes(&store));
        assert!(measure_directory_bytes(&store) >= 8192);
    }

    #[test]
    fn the_limit_covers_swap_in_either_cgroup_version() {
        for (names, expected) in [
            (["memory.max", "memory.swap.max"], ["4096", "0"]),
            (["memory.limit_in_bytes", "memory.memsw.limit_in_bytes"], ["4096", "4096"]),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let paths = names.map(|name| directory.path().join(name));
            paths.iter().for_each(|path| fs::write(path, "max").unwrap());
            assert!(MemoryCgroup(directory.path().to_owned()).set_limit(4096).unwrap());
            assert_eq!(paths.map(|path| fs::read_to_string(path).unwrap()), expected);
        }
    }

    #[tokio::test]
    async fn a_confined_child_runs_on_its_cores_only() {
        let core = *list_allowed_cores().unwrap().last().unwrap();
        let mut command = tokio::process::Command::new("grep");
        confine_child(command.args(["Cpus_allowed_list", "/proc/self/status"]), &[core], None).unwrap();
        let output = String::from_utf8(command.output().await.unwrap().stdout).unwrap();
        assert_eq!(output.split_whitespace().last().unwrap(), core.to_string());
    }
}

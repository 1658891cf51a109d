//! A file whose advisory lock ends with the process that took it.
//!
//! The lock belongs to the open file description, which a forked child shares. So a fork handler replaces the child's
//! descriptors. A POSIX record lock would exclude no earlier release, and would end when any descriptor of the file closes.

use std::{
    cell::Cell,
    fs::{File, OpenOptions, TryLockError},
    io,
    ops::Deref,
    os::fd::{AsRawFd, RawFd},
    path::Path,
    sync::{LazyLock, Mutex, MutexGuard, PoisonError},
};

use rustix::{
    fs::{FlockOperation, flock},
    io::{Errno, retry_on_intr},
};

type DescriptorsGuard = MutexGuard<'static, Vec<RawFd>>;

/// Of every [`LockFile`] that this process has opened.
static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

/// The error number of the fork handlers' registration.
// SAFETY: the handlers do not unwind, and the child's handler makes only async-signal-safe calls.
static REGISTRATION_STATUS: LazyLock<i32> =
    LazyLock::new(|| unsafe { libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(detach_child)) });

thread_local! {
    /// Present while this thread forks.
    static FORK_GUARD: Cell<Option<DescriptorsGuard>> = const { Cell::new(None) };
}

fn lock_descriptors() -> DescriptorsGuard {
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn prepare_fork() {
    let _ = FORK_GUARD.try_with(|guard| guard.set(Some(lock_descriptors())));
}

extern "C" fn resume_parent() {
    drop(FORK_GUARD.try_with(Cell::take));
}

/// Each descriptor stays open for the [`LockFile`] that owns it, and fails every write.
extern "C" fn detach_child() {
    let Ok(Some(mut descriptors)) = FORK_GUARD.try_with(Cell::take) else { return };
    for descriptor in descriptors.drain(..) {
        // SAFETY: the child has no other thread, and `descriptor` is open until its owner removes it from the list.
        unsafe {
            let placeholder = libc::open(c"/dev/null".as_ptr(), libc::O_RDONLY);
            if placeholder >= 0 {
                libc::dup2(placeholder, descriptor);
                libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
                libc::close(placeholder);
            }
        }
    }
}

pub(crate) struct LockFile(File);

impl LockFile {
    /// Opens `path` without locking it.
    pub fn open(path: &Path, options: &OpenOptions) -> io::Result<Self> {
        if *REGISTRATION_STATUS != 0 {
            return Err(io::Error::from_raw_os_error(*REGISTRATION_STATUS));
        }
        let mut descriptors = lock_descriptors();
        let file = options.open(path)?;
        descriptors.push(file.as_raw_fd());
        Ok(Self(file))
    }

    /// Opens the lock of the existing directory at `path`, without locking it.
    pub fn open_directory(path: &Path) -> io::Result<Self> {
        Self::open(path, File::options().read(true))
    }

    /// Replaces [`File::lock`], which is unsupported on Android.
    pub fn lock(&self) -> io::Result<()> {
        Ok(retry_on_intr(|| flock(&self.0, FlockOperation::LockExclusive))?)
    }

    /// Replaces [`File::try_lock`], which is unsupported on Android.
    pub fn try_lock(&self) -> Result<(), TryLockError> {
        flock(&self.0, FlockOperation::NonBlockingLockExclusive).map_err(|error| match error {
            Errno::WOULDBLOCK => TryLockError::WouldBlock,
            _ => TryLockError::Error(error.into()),
        })
    }

    /// Replaces [`File::unlock`], which is unsupported on Android.
    pub fn unlock(&self) -> io::Result<()> {
        Ok(flock(&self.0, FlockOperation::Unlock)?)
    }
}

impl Deref for LockFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for LockFile {
    fn drop(&mut self) {
        // `posix_spawn` runs no fork handler, so its child shares the descriptor until its exec.
        let _ = self.unlock();
        lock_descriptors().retain(|descriptor| *descriptor != self.0.as_raw_fd());
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Read, os::unix::net::UnixStream};

    use super::*;

    #[test]
    fn a_forked_child_does_not_keep_the_lock_of_its_killed_parent() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let lock_file = LockFile::open(file.path(), File::options().read(true)).unwrap();
        lock_file.lock().unwrap();
        let (mut receiver, sender) = UnixStream::pair().unwrap();
        // SAFETY: the child makes only async-signal-safe calls until it is killed.
        let child_pid = unsafe {
            let pid = libc::fork();
            if pid == 0 {
                libc::write(sender.as_raw_fd(), [0u8].as_ptr().cast(), 1);
                libc::sleep(600);
                libc::_exit(0);
            }
            pid
        };
        assert!(child_pid > 0);
        receiver.read_exact(&mut [0]).unwrap();
        let was_locked = file.as_file().try_lock().is_err();

        // A killed process closes its descriptor without unlocking it.
        let placeholder = File::open("/dev/null").unwrap();
        // SAFETY: both descriptors are open, and stay so.
        unsafe { libc::dup2(placeholder.as_raw_fd(), lock_file.as_raw_fd()) };
        let result = file.as_file().try_lock();
        // SAFETY: `child_pid` is this test's child, which nothing else waits for.
        unsafe {
            libc::kill(child_pid, libc::SIGKILL);
            libc::waitpid(child_pid, std::ptr::null_mut(), 0);
        }
        assert!(was_locked);
        result.unwrap();
    }
}

//! The process that keeps a handler's streams and timeout working, whatever happens to the handler's parent.
//!
//! A handler is a child of the process that runs its effect, which needs the exit code. The supervisor is another
//! child. It writes the handler's input, copies its output to the log, kills it at the timeout, and holds its
//! [`HandlerLock`] until it has ended. Each of the two has its own session, so that a terminal's signals reach
//! neither, and a prompt on `/dev/tty` fails at once.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufRead, PipeReader, Read, Write},
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
        unix::process::CommandExt,
    },
    path::PathBuf,
    process::Command,
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use homestate::action::HandlerLock;
use libc::pid_t;
use tokio::{io::AsyncWriteExt, net::unix::pipe, process::Child};
use tokio_util::task::TaskTracker;

use crate::{input::parse_seconds, logging::LogWriter};

/// The first argument of a supervisor.
pub const SUPERVISOR_COMMAND: &str = "supervise-handler";
/// A process that a handler has left in the background keeps its supervisor running.
const EXIT_TIMEOUT: Duration = Duration::from_millis(500);
const OUTPUT_CHUNK_BYTES: usize = 8 << 10;

/// The supervisors whose handlers have ended.
static ENDING_SUPERVISORS: LazyLock<TaskTracker> = LazyLock::new(TaskTracker::new);

/// Standard input has the handler's input as one line, and then its process id. Standard output is the handler's input.
#[derive(clap::Parser)]
pub struct SupervisorArgs {
    #[arg(value_parser = parse_seconds)]
    timeout: Duration,
    /// The read end of the handler's output
    output_descriptor: RawFd,
    lock_path: PathBuf,
}

/// The parent's handle. Dropping it states that the handler has ended, or has not started.
pub struct Supervisor {
    /// Is taken by `drop`. A Tokio child would occupy a descriptor.
    process: Option<std::process::Child>,
    /// The lock that `drop` releases at once, ahead of the supervisor.
    lock_path: Option<PathBuf>,
}

impl Supervisor {
    /// If the group of the exited handler `pid` still has a process, keeps the lock until the handler's output is closed.
    pub fn keep_lock_for_group(&mut self, pid: pid_t) {
        // SAFETY: `killpg` has no memory effects.
        self.lock_path.take_if(|_| unsafe { libc::killpg(pid, 0) } == 0);
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let _ = self.lock_path.take().map(fs::remove_file);
        let (Some(mut process), start) = (self.process.take(), Instant::now()) else { return };
        ENDING_SUPERVISORS.spawn(async move {
            while matches!(process.try_wait(), Ok(None)) {
                tokio::time::sleep(get_poll_interval(start)).await;
            }
        });
    }
}

fn get_poll_interval(start: Instant) -> Duration {
    (start.elapsed() / 8).clamp(Duration::from_millis(1), Duration::from_millis(100))
}

/// Lets the handlers' output precede a command's result.
pub async fn wait_for_supervisors() {
    ENDING_SUPERVISORS.close();
    let _ = tokio::time::timeout(EXIT_TIMEOUT, ENDING_SUPERVISORS.wait()).await;
}

fn check_result(result: impl Into<i64>) -> io::Result<()> {
    if result.into() < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Starts the supervisor and then `handler`, which gets `input_line`. After an error, `handler` has not run.
pub async fn spawn_supervised(
    mut handler: Command,
    input_line: &[u8],
    timeout: Duration,
    lock: HandlerLock,
) -> io::Result<(Child, Supervisor)> {
    let mut supervisor = Supervisor { process: None, lock_path: Some(lock.get_path().to_owned()) };
    let ((input_reader, input_writer), (output_reader, output_writer)) = (io::pipe()?, io::pipe()?);
    let (control_reader, control_writer) = io::pipe()?;
    // On Linux this path stays valid after an upgrade has replaced the file.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let (mut command, inherited) = (Command::new(program), [output_reader.as_raw_fd(), lock.get_file().as_raw_fd()]);
    command.arg0("homestate").args([
        SUPERVISOR_COMMAND,
        "--",
        &timeout.as_secs_f64().to_string(),
        &inherited[0].to_string(),
    ]);
    command.arg(std::path::absolute(lock.get_path())?).stdin(control_reader).stdout(input_writer);
    // SAFETY: the closure makes only async-signal-safe calls, on descriptors that outlive the spawn.
    unsafe {
        command.pre_exec(move || {
            for number in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM, libc::SIGXFSZ] {
                libc::signal(number, libc::SIG_IGN);
            }
            inherited.iter().try_for_each(|descriptor| check_result(libc::fcntl(*descriptor, libc::F_SETFD, 0)))?;
            check_result(libc::setsid())
        });
    }
    supervisor.process = Some(command.spawn()?);
    drop((command, output_reader, lock));

    let mut control_writer = pipe::Sender::from_owned_fd(control_writer.into())?;
    control_writer.write_all(input_line).await?;
    let control_writer = File::from(control_writer.into_blocking_fd()?);
    handler.stdin(input_reader).stdout(output_writer.try_clone()?).stderr(output_writer);
    // SAFETY: the closure makes only async-signal-safe calls.
    unsafe {
        // The child announces itself, so that it is supervised even if the parent is killed during the spawn.
        handler.pre_exec(move || {
            check_result(libc::setsid())?;
            // A descendant that daemonizes then becomes the handler's child, where `kill_handler` finds it.
            #[cfg(target_os = "linux")]
            libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1 as libc::c_ulong);
            (&control_writer).write_all(&libc::getpid().to_ne_bytes())
        });
    }
    Ok((tokio::process::Command::from(handler).spawn()?, supervisor))
}

/// Kills the process group of the handler `pid`, and the groups of its session's members and their descendants that
/// `/proc` shows. `timeout`, `setsid` and a shell with job control create such groups.
pub fn kill_handler(pid: pid_t) {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    // SAFETY: `getsid` has no memory effects.
    let mut members: Vec<pid_t> = processes.filter(|member| unsafe { libc::getsid(*member) } == pid).collect();
    let mut groups = BTreeSet::from([pid]);
    // A kill gives a process's children another parent, so they are listed first.
    while let Some(member) = members.pop() {
        // SAFETY: as above, and for `getpgid` too.
        unsafe {
            groups.insert(libc::getpgid(member));
            members.extend(list_children(member).filter(|child| libc::getsid(*child) != pid));
        }
    }
    // SAFETY: `killpg` has no memory effects.
    groups.range(2..).for_each(|group| _ = unsafe { libc::killpg(*group, libc::SIGKILL) });
}

fn list_children(pid: pid_t) -> impl Iterator<Item = pid_t> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    lists.flat_map(|list| list.split_whitespace().filter_map(|child| child.parse().ok()).collect::<Vec<_>>())
}

fn is_running(pid: pid_t) -> bool {
    let is_zombie = |status: String| status.contains("\nState:\tZ");
    // SAFETY: `getsid` has no memory effects.
    let exists = unsafe { libc::getsid(pid) } == pid;
    exists && !fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(is_zombie)
}

fn copy_output(mut output: PipeReader) -> io::Result<()> {
    let mut chunk = [0; OUTPUT_CHUNK_BYTES];
    loop {
        match output.read(&mut chunk)? {
            0 => return Ok(()),
            byte_count => LogWriter.write_all(&chunk[..byte_count])?,
        }
    }
}

pub fn run_supervisor(SupervisorArgs { timeout, output_descriptor, lock_path }: SupervisorArgs) -> io::Result<()> {
    // SAFETY: the parent has passed both descriptors, and this command prints no result.
    let [input, output] = [libc::STDOUT_FILENO, output_descriptor].map(|raw| unsafe { OwnedFd::from_raw_fd(raw) });
    let (mut control, mut input_line, mut pid) = (io::stdin().lock(), Vec::new(), [0; size_of::<pid_t>()]);
    control.read_until(b'\n', &mut input_line)?;
    if control.read_exact(&mut pid).is_err() {
        // The handler has not started.
        return Ok(());
    }
    let (pid, start) = (pid_t::from_ne_bytes(pid), Instant::now());
    // A handler need not read its input.
    let input_writer = thread::Builder::new().spawn(move || File::from(input).write_all(&input_line));
    let output_copier = thread::Builder::new().spawn(|| copy_output(output.into()));
    let timeout = if input_writer.is_ok() && output_copier.is_ok() { timeout } else { Duration::ZERO };
    while is_running(pid) {
        if start.elapsed() >= timeout {
            kill_handler(pid);
        }
        thread::sleep(get_poll_interval(start));
    }
    // A process that the handler has left in the background may still perform the effect.
    let result = output_copier.and_then(|copier| copier.join().expect("the copy does not panic"));
    let _ = fs::remove_file(lock_path);
    result
}

//! The log on standard error. A thread writes it from a bounded queue, so that no work waits for the log's reader.

use std::{
    io::{self, IsTerminal, Write},
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder};
use tracing_subscriber::EnvFilter;

const MAX_QUEUED_LINES: usize = 4096;
/// A process exits without the rest of its log once the reader has taken nothing for this long.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Is created by the first line, because most commands log nothing.
static QUEUE: OnceLock<NonBlocking> = OnceLock::new();
static SUBMITTED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Includes the lines whose write has failed.
static WRITTEN_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Queues each write as one line, or drops it if the queue is full.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let queue = QUEUE.get_or_init(|| {
            let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(MAX_QUEUED_LINES);
            let (queue, guard) = builder.thread_name("log").finish(StandardError::default());
            // The guard's `drop` prints to standard output if the reader is stalled. `flush_log` replaces it.
            std::mem::forget(guard);
            queue
        });
        SUBMITTED_LINE_COUNT.fetch_add(1, SeqCst);
        queue.clone().write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The queue's output. It reports the dropped lines whenever it has caught up.
#[derive(Default)]
struct StandardError {
    reported_line_count: usize,
}

impl Write for StandardError {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // A closed pipe or a full disk loses the line.
        let _ = io::stderr().write_all(line);
        if count_queued_lines() <= 1 {
            let total_count = count_dropped_lines();
            let dropped_line_count = total_count - std::mem::replace(&mut self.reported_line_count, total_count);
            if dropped_line_count > 0 {
                tracing::warn!(dropped_line_count, "the reader of standard error was too slow for the log");
            }
        }
        WRITTEN_LINE_COUNT.fetch_add(1, SeqCst);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn count_dropped_lines() -> usize {
    QUEUE.get().map_or(0, |queue| queue.error_counter().dropped_lines())
}

fn count_queued_lines() -> usize {
    let finished_count = WRITTEN_LINE_COUNT.load(SeqCst) + count_dropped_lines();
    SUBMITTED_LINE_COUNT.load(SeqCst).saturating_sub(finished_count)
}

/// Replaces `eprintln!`, which waits for the reader, and panics if there is none.
pub fn print_line(text: impl std::fmt::Display) {
    let _ = LogWriter.write(format!("{text}\n").as_bytes());
}

/// Returns when the lines that are queued now are written, or after [`FLUSH_TIMEOUT`] without progress.
pub fn flush_log() {
    let (mut written_count, mut deadline) = (WRITTEN_LINE_COUNT.load(SeqCst), Instant::now() + FLUSH_TIMEOUT);
    let max_written_count = written_count + MAX_QUEUED_LINES + 2;
    while count_queued_lines() > 0 && written_count < max_written_count && Instant::now() < deadline {
        std::thread::sleep(FLUSH_POLL_INTERVAL);
        if std::mem::replace(&mut written_count, WRITTEN_LINE_COUNT.load(SeqCst)) != written_count {
            deadline = Instant::now() + FLUSH_TIMEOUT;
        }
    }
}

/// A node logs more than the other commands, and as JSON lines unless stderr is a terminal.
pub fn init_logging(is_server: bool) {
    let default_filter = if is_server { "warn,homestate=info" } else { "warn" };
    let filter = EnvFilter::try_from_env("HOMESTATE_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    let builder =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(|| LogWriter);
    let is_terminal = io::stderr().is_terminal();
    if is_server && !is_terminal {
        builder.json().flatten_event(true).init();
    } else {
        builder.with_ansi(is_terminal).init();
    }
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        let name = thread.name().unwrap_or("<unnamed>");
        print_line(format_args!("thread '{name}' {panic}\n{backtrace}"));
        flush_log();
    }));
}

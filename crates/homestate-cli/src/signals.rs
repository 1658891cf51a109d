//! The signals that stop a process: SIGINT, SIGTERM, and SIGHUP unless it is ignored, as under `nohup`.

use std::{
    io,
    sync::{LazyLock, Once},
    time::Duration,
};

use futures::future::select_all;
use libc::c_int;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

use crate::logging::{flush_log, print_line};

/// An exit that is deferred for less than this prints nothing.
const NOTICE_DELAY: Duration = Duration::from_millis(200);

static STOP_REQUEST: LazyLock<CancellationToken> = LazyLock::new(CancellationToken::new);
static DEFERRALS: LazyLock<TaskTracker> = LazyLock::new(TaskTracker::new);

fn is_ignored(number: c_int) -> bool {
    // SAFETY: zero is a valid `sigaction`, and with a null second argument the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(number, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Installs the handlers now. The future returns the number of the first signal.
pub fn listen_for_stop_signal() -> io::Result<impl Future<Output = c_int>> {
    let numbers = [libc::SIGINT, libc::SIGTERM].into_iter().chain((!is_ignored(libc::SIGHUP)).then_some(libc::SIGHUP));
    let listen = |number| {
        let mut signals = signal(SignalKind::from_raw(number))?;
        Ok(Box::pin(async move { signals.recv().await.map_or(number, |()| number) }))
    };
    let listeners = numbers.map(listen).collect::<io::Result<Vec<_>>>()?;
    Ok(async { select_all(listeners).await.0 })
}

/// While one exists, the first stop signal does not end the process, so that running effects get their outcomes.
pub struct ExitDeferral {
    _token: TaskTrackerToken,
}

impl ExitDeferral {
    pub fn begin() -> io::Result<Self> {
        static LISTENER: Once = Once::new();
        let (deferral, first_signal) = (Self { _token: DEFERRALS.token() }, listen_for_stop_signal()?);
        LISTENER.call_once(|| drop(tokio::spawn(exit_after_deferrals(first_signal))));
        Ok(deferral)
    }

    /// Returns `None` at the first stop signal.
    pub async fn run_until_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        STOP_REQUEST.run_until_cancelled(work).await
    }

    /// Returns `result` of [`Self::run_until_stopped`], unless a signal has arrived. The process then exits.
    pub async fn end<T>(self, result: Option<T>) -> T {
        drop(self);
        match result {
            Some(result) if !STOP_REQUEST.is_cancelled() => result,
            _ => std::future::pending().await,
        }
    }
}

/// Ends the process by the signal itself, so that a shell script which runs it stops too.
async fn exit_after_deferrals(first_signal: impl Future<Output = c_int>) -> io::Result<()> {
    let number = first_signal.await;
    let second_signal = listen_for_stop_signal()?;
    STOP_REQUEST.cancel();
    DEFERRALS.close();
    let wait_for_deferrals = async {
        if tokio::time::timeout(NOTICE_DELAY, DEFERRALS.wait()).await.is_err() {
            print_line("Waiting for the running effect handlers. After a second signal their outcome is unknown.");
            DEFERRALS.wait().await;
        }
    };
    tokio::select! {
        () = wait_for_deferrals => {}
        _ = second_signal => {}
    }
    flush_log();
    // SAFETY: neither call has memory effects.
    unsafe {
        libc::signal(number, libc::SIG_DFL);
        libc::raise(number);
    }
    // The kernel discards the signal for the first process of a container.
    std::process::exit(128 + number)
}

//! The executor on real threads. A lost wakeup or a missing replacement thread fails a test with `TIMEOUT`.

use std::{num::NonZeroUsize, sync::mpsc, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    sync::oneshot,
};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn start_executor(max_thread_count: usize) -> Executor {
    Executor::start(NonZeroUsize::new(max_thread_count).unwrap(), || ()).unwrap()
}

async fn join_task<T>(task: Task<T>) -> T {
    tokio::time::timeout(TIMEOUT, task).await.unwrap()
}

#[tokio::test]
async fn sockets_make_progress_with_any_thread_count_and_pauses() {
    for (max_thread_count, pause_us) in [(1, 0), (4, 0), (1, 300), (4, 300)] {
        let executor = start_executor(max_thread_count);
        let pause = Duration::from_micros(pause_us);
        executor.set_batch_delay(pause);
        let handle = executor.clone();
        let _pauses = executor.spawn_collector(poll_fn(move |context| {
            handle.set_pause((pause_us > 0).then(|| (Instant::now() + pause, context.waker().clone())));
            Poll::<()>::Pending
        }));
        let exchange_bytes = async |mut stream: UnixStream| {
            for byte in 0..100 {
                stream.write_u8(byte).await.unwrap();
                match byte % 10 {
                    0 => yield_before_bulk_step().await,
                    1 => run_blocking(|| run_blocking(std::thread::yield_now)),
                    _ => {}
                }
                assert_eq!(stream.read_u8().await.unwrap(), byte);
            }
        };
        let spawn_pair = |_| {
            let _guard = executor.enter();
            let (left, right) = UnixStream::pair().unwrap();
            [executor.spawn(exchange_bytes(left)), executor.spawn_critical(exchange_bytes(right))]
        };
        for task in (0..20).flat_map(spawn_pair).collect::<Vec<_>>() {
            join_task(task).await;
        }
    }
}

/// Starts `task_count` tasks that block until a later task, which needs a timer, releases them.
async fn assert_blocked_tasks_are_released(task_count: usize, is_declared: bool, is_critical: bool) {
    let executor = start_executor(1);
    let (mut senders, mut tasks) = (Vec::new(), Vec::new());
    for _ in 0..task_count {
        let ((sender, receiver), (started, is_started)) = (mpsc::channel(), oneshot::channel());
        let block = move || started.send(()).map(|()| receiver.recv_timeout(TIMEOUT));
        tasks.push(executor.spawn(async move { if is_declared { run_blocking(block) } else { block() } }));
        tokio::time::timeout(TIMEOUT, is_started).await.unwrap().unwrap();
        senders.push(sender);
    }
    let release = async move {
        tokio::time::sleep(Duration::from_millis(1)).await;
        senders.iter().for_each(|sender| sender.send(()).unwrap());
    };
    join_task(if is_critical { executor.spawn_critical(release) } else { executor.spawn(release) }).await;
    for task in tasks {
        assert_eq!(join_task(task).await, Ok(Ok(())));
    }
    join_task(executor.spawn(async {})).await;
}

#[tokio::test]
async fn other_tasks_run_during_declared_waits() {
    assert_blocked_tasks_are_released(20, true, false).await;
}

#[tokio::test]
async fn other_tasks_run_during_a_long_poll() {
    assert_blocked_tasks_are_released(1, false, false).await;
}

#[tokio::test]
async fn critical_tasks_run_when_long_polls_are_at_their_limit() {
    assert_blocked_tasks_are_released(2, false, true).await;
}

#[tokio::test]
async fn panic_ends_only_its_task() {
    let executor = start_executor(1);
    let (sender, receiver) = oneshot::channel::<()>();
    let fail = async move {
        let _sender = sender;
        panic!("expected");
    };
    executor.spawn::<()>(fail).detach();
    assert!(join_task(executor.spawn(receiver)).await.is_err());
}

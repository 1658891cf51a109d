//! Measures what each way to show that a node is alive costs it. Run it as those in `measurements.rs`.

use std::time::Duration;

use futures::{StreamExt, stream};
use homestate_core::wire::{HEARTBEAT_INTERVAL_MS, Message};
use tokio::time::{Instant, interval_at, sleep};

use crate::{
    fixture::{Client, Cluster},
    measurements::{connect_household, read_usage},
};

const DURATION: Duration = Duration::from_secs(16);
const INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    Silence,
    /// One device of each household gets them.
    HubHeartbeats,
    Heartbeats,
    /// The node reads a frame and writes one, with no quorum.
    UnconfirmedPings,
    ConfirmedPings,
}

async fn run_client(mut client: Client, design: Design, is_hub: bool) -> Client {
    let is_enabled =
        matches!(design, Design::Heartbeats | Design::UnconfirmedPings) || (design == Design::HubHeartbeats && is_hub);
    let mut ticks = interval_at(Instant::now() + INTERVAL.mul_f64(rand::random()), INTERVAL);
    ticks.tick().await;
    client.framed.send(&Message::SetHeartbeats { is_enabled }).await.unwrap();
    let exchange = async {
        loop {
            let message = tokio::select! {
                result = client.receive() => result.map(|_| None).unwrap(),
                _ = ticks.tick() => match design {
                    Design::UnconfirmedPings => Some(Message::SetHeartbeats { is_enabled }),
                    Design::ConfirmedPings => Some(Message::Ping { id: 1 }),
                    _ => None,
                },
            };
            if let Some(message) = message {
                client.framed.send(&message).await.unwrap();
            }
        }
    };
    let _ = tokio::time::timeout(DURATION + 2 * INTERVAL, exchange).await;
    client
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn measure_liveness_designs() {
    use Design::*;
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let cluster = Cluster::start().await;
    let households = stream::iter(0..3000).map(|_| connect_household(&cluster, 5));
    let mut clients = households.buffer_unordered(32).concat().await;
    for design in [Silence, HubHeartbeats, Heartbeats, UnconfirmedPings, ConfirmedPings].repeat(2) {
        let spawn_client = |(index, client)| tokio::spawn(run_client(client, design, index % 5 == 0));
        let tasks: Vec<_> = clients.into_iter().enumerate().map(spawn_client).collect();
        sleep(2 * INTERVAL).await;
        let initial_s = read_usage(&cluster).cpu_seconds;
        sleep(DURATION).await;
        let cores = (read_usage(&cluster).cpu_seconds - initial_s) / DURATION.as_secs_f64();
        println!("{design:?}: {cores:.3} cores for {} connections", tasks.len());
        clients = futures::future::try_join_all(tasks).await.unwrap();
    }
}

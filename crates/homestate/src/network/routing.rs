//! Chooses the nodes to try, and races attempts so that a silent node costs one short delay.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use homestate_net::{Connector, Protocol};
use tokio::time::Instant;

use super::{Context, build_timeout_error, connection::Connection, convert_error};
use crate::{Exchange, Result, exchange::Event};

/// The time that a healthy node may take to answer, beyond the link's round trips.
pub(super) const SERVER_REPLY_ALLOWANCE: Duration = Duration::from_millis(150);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the nodes of one race. The caller backs off before the next.
const MAX_ATTEMPT_COUNT: usize = 4;

impl Context {
    pub(super) fn get_round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_us.load(Ordering::Relaxed))
    }

    /// Returns the known leader and then the other nodes in random order, with `suspect` last.
    pub(super) fn list_candidates(&self, suspect: Option<&str>) -> Vec<String> {
        let enrollment = self.enrollment.lock();
        let leader = enrollment.leader_address.as_ref();
        let mut addresses: Vec<_> =
            enrollment.addresses.iter().filter(|address| Some(*address) != leader).chain(leader).cloned().collect();
        addresses.sort_by_cached_key(|address| {
            (Some(address.as_str()) == suspect, Some(address) != leader, self.options.random.generate_u64())
        });
        addresses
    }
}

/// Returns the first successful `attempt`. The next address is tried when one fails, or after
/// `stagger` while the earlier attempts continue. If all fail, it returns the last error.
pub(super) async fn race_attempts<T, F: Future<Output = Result<T>>>(
    addresses: Vec<String>,
    stagger: Duration,
    attempt: impl Fn(String) -> F,
) -> Result<T> {
    let mut addresses = addresses.into_iter().take(MAX_ATTEMPT_COUNT);
    let mut attempts = FuturesUnordered::new();
    let mut last_error = build_timeout_error("connecting", ATTEMPT_TIMEOUT, None);
    loop {
        attempts.extend(addresses.next().map(|address| tokio::time::timeout(ATTEMPT_TIMEOUT, attempt(address))));
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Ok(Ok(value))) => return Ok(value),
                Some(Ok(Err(error))) => last_error = error,
                Some(Err(_elapsed)) => {}
                None => return Err(last_error),
            },
            () = tokio::time::sleep(stagger), if addresses.len() > 0 => {}
        }
    }
}

/// Completes a TLS handshake with one of `addresses`.
pub(super) async fn connect_cloud(
    context: &Arc<Context>,
    addresses: Vec<String>,
    exchange: Exchange,
) -> Result<Connection> {
    let connector = Connector::for_node(&context.enrollment.lock().credentials, Protocol::Sync);
    let connector = &connector.map_err(|error| convert_error("the cloud", error))?;
    let stagger = context.get_round_trip() * 3 + SERVER_REPLY_ALLOWANCE;
    let (address, stream) = race_attempts(addresses, stagger, |address| async move {
        let started_at = Instant::now();
        let stream = context.options.dialer.dial(&address).await.map_err(|error| convert_error(&address, error))?;
        context.round_trip_us.store(started_at.elapsed().as_micros() as u64, Ordering::Relaxed);
        let connected = connector.connect(stream).await.map_err(|error| convert_error(&address, error))?;
        Ok((address, connected.stream))
    })
    .await?;
    Ok(Connection::new(context.clone(), address, stream, exchange))
}

/// Opens a second session beside the active one, and returns it once a quorum has confirmed it.
pub(super) async fn connect_standby(context: Arc<Context>, addresses: Vec<String>) -> Result<Connection> {
    let mut connection = connect_cloud(&context, addresses, Exchange::for_standby_cloud()).await?;
    let wait_for_welcome = async {
        loop {
            connection.run_step().await?;
            if connection.events.iter().any(|event| matches!(event, Event::Welcomed { .. })) {
                return Ok::<_, crate::Error>(());
            }
            connection.wait_for_input().await;
        }
    };
    let timeout = context.get_round_trip() * 4 + Duration::from_secs(2);
    tokio::time::timeout(timeout, wait_for_welcome)
        .await
        .map_err(|_| build_timeout_error("opening a second session", timeout, None))??;
    Ok(connection)
}

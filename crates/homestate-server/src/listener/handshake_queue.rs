//! Keeps the devices of an overloaded node waiting before TLS, in the order of their arrival.
//!
//! A device that waits costs one byte every few seconds, and a device that is shed costs a connection for each retry. The order
//! also lets a household's devices share their rounds, and starves none. So a waiter beyond its class's share of
//! `max_handshake_count` borrows the connection slot that it is about to need. Only without a free slot is a new connection
//! shed. See `journal/handshake-backpressure.md`.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use homestate_net::{ACKNOWLEDGEMENT_INTERVAL, ClientHello, MAX_QUEUE_TIME, Priority, Protocol};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};

use crate::{
    admission::{Admission, Class, Permit},
    connection_table::{ConnectionTable, Slot},
};

/// A larger `ClientHello` borrows no slot, so that a waiter needs less memory than the connection that it becomes.
const MAX_BORROWER_BYTES: usize = 4 << 10;

/// What accounts for a waiter's descriptor.
enum Reservation<'a> {
    Handshake { permit: OwnedSemaphorePermit, _share: SemaphorePermit<'a> },
    Connection(Slot),
}

pub(super) struct HandshakeQueue {
    admission: Arc<Admission>,
    connections: Arc<ConnectionTable>,
    /// One permit for each connection that has no slot in `connections`.
    pub handshakes: Arc<Semaphore>,
    /// The waiters that may keep a permit of `handshakes`: urgent, foreground and background. An eighth remains, because
    /// a device in the listen queue gets no sign of life, and dials a node that would only relay its session.
    shares: [Semaphore; 3],
}

impl HandshakeQueue {
    pub fn new(admission: Arc<Admission>, connections: Arc<ConnectionTable>, max_handshake_count: usize) -> Self {
        let shares = [3, 3, 1].map(|eighth_count| Semaphore::new((max_handshake_count / 8 * eighth_count).max(1)));
        Self { admission, connections, handshakes: Arc::new(Semaphore::new(max_handshake_count)), shares }
    }

    /// Waits for the permit of the handshake's first step, and returns it with one of [`Self::handshakes`]. Returns `None` if
    /// the connection is shed or has failed.
    pub async fn wait_for_turn<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        hello: &mut ClientHello<S>,
        permit: OwnedSemaphorePermit,
        wait_for_disconnect: impl AsyncFn(&S),
    ) -> Option<(Permit, OwnedSemaphorePermit)> {
        // Only a device's session is acknowledged, so the others would time out in a long queue.
        let is_unacknowledged = hello.offers_protocol(Protocol::Proxy) || hello.offers_protocol(Protocol::Enroll);
        let (class, share) = match if is_unacknowledged { Priority::Urgent } else { hello.get_priority() } {
            Priority::Urgent => (Class::UrgentHandshake, &self.shares[0]),
            Priority::Foreground => (Class::HandshakeStart, &self.shares[1]),
            Priority::Background => (Class::BackgroundHandshake, &self.shares[2]),
        };
        let reservation = match share.try_acquire() {
            Ok(_share) => Some(Reservation::Handshake { permit, _share }),
            Err(_) if hello.get_buffered_bytes() > MAX_BORROWER_BYTES => None,
            Err(_) => self.connections.lend_slot().map(Reservation::Connection).inspect(|_| drop(permit)),
        };
        if reservation.is_none() || self.admission.is_handshake_delayed() {
            hello.acknowledge().await.ok()?;
        }
        let (mut reservation, deadline) = (reservation?, Instant::now() + MAX_QUEUE_TIME);
        let mut turn = pin!(self.admission.acquire_permit(class));
        loop {
            let grant_count = self.admission.get_grant_count();
            let eviction = poll_fn(|context| match &mut reservation {
                Reservation::Handshake { .. } => Poll::Pending,
                Reservation::Connection(slot) => slot.poll_eviction(context),
            });
            tokio::select! {
                biased;
                () = wait_for_disconnect(hello.get_stream()) => return None,
                () = eviction => return None,
                turn = &mut turn => return match reservation {
                    Reservation::Handshake { permit, .. } => turn.zip(Some(permit)),
                    Reservation::Connection(_slot) => turn.zip(self.handshakes.clone().try_acquire_owned().ok()),
                },
                () = sleep(ACKNOWLEDGEMENT_INTERVAL) => {}
            }
            // A node that serves nothing must not keep the device from the other nodes.
            if Instant::now() >= deadline || self.admission.get_grant_count() == grant_count {
                return None;
            }
            hello.acknowledge().await.ok()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, time::Duration};

    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
    use homestate_net::{CertificateAuthority, Connector};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;
    use crate::config::AdmissionConfig;

    const MAX_HANDSHAKE_COUNT: usize = 8;

    /// Its only admission permit is taken until the returned one is dropped.
    async fn build_queue(max_connection_count: usize) -> (HandshakeQueue, Option<Permit>) {
        let admission = Admission::new(AdmissionConfig::default(), 1);
        let permit = admission.acquire_permit(Class::Download).await;
        (HandshakeQueue::new(admission, ConnectionTable::new(max_connection_count), MAX_HANDSHAKE_COUNT), permit)
    }

    /// Returns the client's end, and the wait of its hello, which has started.
    async fn start_waiter(
        queue: &HandshakeQueue,
        protocol: Protocol,
    ) -> (DuplexStream, impl Future<Output = Option<Permit>> + Unpin) {
        let credentials = CertificateAuthority::generate().unwrap().issue_node_credentials(1, &[]).unwrap();
        let started = Connector::for_node(&credentials, protocol).unwrap().start_handshake().unwrap();
        let (mut client, server) = tokio::io::duplex(4096);
        client.write_all(started.get_client_hello()).await.unwrap();
        let mut hello = ClientHello::read(server).await.unwrap();
        let permit = queue.handshakes.clone().try_acquire_owned().expect("the listener must keep accepting");
        let wait = async move { Some(queue.wait_for_turn(&mut hello, permit, async |_| pending().await).await?.0) };
        let mut wait = Box::pin(futures::future::maybe_done(wait));
        let _ = futures::poll!(&mut wait);
        let result = async move {
            wait.as_mut().await;
            wait.as_mut().take_output().unwrap()
        };
        (client, Box::pin(result))
    }

    #[tokio::test(start_paused = true)]
    async fn waiters_borrow_free_slots_and_are_served_in_order_after_a_relaying_node() {
        let (queue, permit) = build_queue(32).await;
        let (mut clients, waits) = (Vec::new(), FuturesUnordered::new());
        for (index, protocol) in [vec![Protocol::Sync; 34], vec![Protocol::Proxy]].concat().into_iter().enumerate() {
            let (client, wait) = start_waiter(&queue, protocol).await;
            clients.push(client);
            waits.push(wait.map(move |permit| (index, permit.is_some())));
        }
        assert_eq!(queue.connections.get_status().count, 30);
        drop(permit);
        let expected = Vec::from_iter([(33, false), (34, true)].into_iter().chain((0..33).map(|index| (index, true))));
        assert_eq!(waits.collect::<Vec<_>>().await, expected);
        assert_eq!(clients[33].read_u8().await.unwrap(), 22, "the shed device must take the node for busy");
        assert_eq!(
            (queue.connections.get_status().count, queue.handshakes.available_permits()),
            (0, MAX_HANDSHAKE_COUNT)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn an_authenticated_connection_evicts_a_waiter() {
        let (queue, _permit) = build_queue(2).await;
        let mut waiters = Vec::new();
        for _ in 0..4 {
            waiters.push(start_waiter(&queue, Protocol::Sync).await);
        }
        let admit_connection =
            || queue.connections.admit_connection(queue.handshakes.clone().try_acquire_owned().unwrap());
        let _slots = [(); 2].map(|()| admit_connection().ok().unwrap());
        assert!(matches!(futures::poll!(&mut waiters[3].1), Poll::Ready(None)));
        assert!(futures::poll!(&mut waiters[2].1).is_pending());
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_gets_bytes_while_the_node_serves_others_and_is_shed_at_the_time_limit() {
        for (is_serving, expected_time, expected_bytes) in
            [(false, ACKNOWLEDGEMENT_INTERVAL, 0), (true, MAX_QUEUE_TIME, 14)]
        {
            let ((queue, mut permit), start_time) = (build_queue(2).await, Instant::now());
            let (mut client, wait) = start_waiter(&queue, Protocol::Sync).await;
            let serve_others = async {
                loop {
                    sleep(Duration::from_secs(3)).await;
                    // The end of a handshake goes first, except in a reversed grant, which a download takes.
                    let classes = [Class::HandshakeEnd, Class::Download];
                    let [first, second] = classes.map(|class| Box::pin(queue.admission.acquire_permit(class)));
                    drop(permit.take());
                    permit = futures::future::select(first, second).await.factor_first().0;
                }
            };
            let turn = tokio::select! { turn = wait => turn, turn = serve_others, if is_serving => turn };
            assert_eq!((turn.is_some(), start_time.elapsed()), (false, expected_time));
            assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap(), expected_bytes);
        }
    }
}

//! The connection to the cloud: connecting, running the session, and retrying.

mod full_disk;

use std::{convert::Infallible, sync::Arc};

use futures::StreamExt;
use homestate_net::Priority;
use tokio::{
    sync::watch,
    time::{Duration, Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use self::full_disk::DiskState;
use super::{
    ApplicationState, ConnectionPhase, Context,
    application_state::draw_background_interval,
    backoff::{Backoff, get_retry_after},
    connect::connect_any_node,
    demand::Call,
    enrollment::renew_certificate,
    link::{Link, Work},
    priority::PriorityTracker,
    route::OVERLOAD_SHED_COUNT,
    standby::Standbys,
    transport::describe_cloud_error,
};
use crate::{CloseReason, Error, Result, exchange::Event};

/// An error is stored after this many failures in a row, so that a failover costs no write.
const STORED_ERROR_FAILURE_COUNT: u32 = 8;

struct Driver<'a> {
    context: &'a Arc<Context>,
    cancellation: &'a CancellationToken,
    calls: Vec<Call>,
    backoff: Backoff,
    network_changes: watch::Receiver<()>,
    application_states: watch::Receiver<ApplicationState>,
    priority: PriorityTracker,
    /// When the last round of dials started.
    dial_time: Instant,
    /// The current session has caught up.
    is_synchronized: bool,
    /// The handshakes that nodes have shed since the last connection.
    shed_count: u32,
    /// The failures since the device last caught up.
    failure_count: u32,
}

enum SessionEnd {
    Replaced(Box<Link>),
    Restart,
    /// A reply waits behind the download.
    Congested,
}

pub(super) async fn stay_connected(context: &Arc<Context>, cancellation: &CancellationToken) -> Infallible {
    let (backoff, network_changes) = (Backoff::new(context.options.max_backoff), context.network_changes.subscribe());
    let mut driver = Driver {
        context,
        cancellation,
        calls: Vec::new(),
        backoff,
        network_changes,
        application_states: context.application_state.subscribe(),
        priority: PriorityTracker::default(),
        dial_time: Instant::now(),
        is_synchronized: false,
        shed_count: 0,
        failure_count: 0,
    };
    context.update_sync_state(|state| state.phase = ConnectionPhase::Connecting);
    loop {
        let Err(mut error) = driver.run_connection().await;
        if matches!(error, Error::CertificateExpired) {
            error = renew_certificate(context).await.err().unwrap_or(error);
        }
        let idle_delay = driver.draw_idle_delay(&error);
        driver.wait_after_failure(error, Duration::MAX, idle_delay).await;
    }
}

impl Driver<'_> {
    async fn run_connection(&mut self) -> Result<Infallible> {
        self.renew_certificate_if_due().await;
        let mut link = self.connect().await?;
        loop {
            let result = self.run_session(&mut link).await;
            if result.is_err() {
                link.store_unanswered_upload().await;
            }
            let was_synchronized = std::mem::take(&mut self.is_synchronized);
            self.backoff.record_session(link.get_result(), was_synchronized);
            if was_synchronized {
                self.priority.record_caught_up();
            }
            if let Ok(SessionEnd::Replaced(mut replacement)) = result {
                self.context.routing.lock().route.record_failed_session(&link.address);
                replacement.connection.liveness.inherit_delays(&link.connection.liveness, Instant::now());
                link = *replacement;
                link.modify_exchange().activate();
                continue;
            }
            if let Ok(SessionEnd::Congested) = result {
                // Closing first frees the link for the handshake.
                drop(link);
                link = self.connect().await?;
                link.connection.pace_download();
                continue;
            }
            if was_synchronized {
                self.priority.enter_background(self.context);
            }
            if let Err(error) = result {
                self.context.routing.lock().route.record_failed_session(&link.address);
                return Err(error);
            }
            if link.connection.liveness.is_transfer_slow {
                // The next session would wait behind this one's buffered bytes.
                return Err(CloseReason::Unavailable.into());
            }
            // The backoff ends a loop of restarts.
            let max_delay = if was_synchronized && self.backoff.is_initial() { Duration::ZERO } else { Duration::MAX };
            let idle_delay = self.backoff.draw_background_delay(&*self.context.options.random);
            self.wait_after_failure(CloseReason::Unavailable.into(), max_delay, idle_delay).await;
            link.restart_session()?;
        }
    }

    async fn renew_certificate_if_due(&mut self) {
        let now_s = self.context.options.clock.get_wall_time_ms() / 1000;
        let is_due = self.context.enrollment.lock().credentials.is_renewal_due(now_s);
        if is_due && !self.context.routing.lock().has_attempted_renewal {
            let result = renew_certificate(self.context).await;
            self.context.routing.lock().has_attempted_renewal = true;
            if let Err(error) = result {
                tracing::debug!(%error, "early certificate renewal failed");
            }
        }
    }

    /// Starts again whenever the network or the priority changes.
    async fn connect(&mut self) -> Result<Link> {
        self.network_changes.mark_unchanged();
        self.dial_time = Instant::now();
        let result = loop {
            let priority = self.priority.get_priority();
            tokio::select! {
                result = connect_any_node(self.context, priority) => break result,
                () = self.priority.wait_for_promotion() => {}
                () = self.context.demand.call_added.notified(), if priority == Priority::Background => {
                    self.take_calls();
                }
                _ = self.network_changes.changed() => {
                    self.priority.enter_foreground();
                    self.backoff.reset();
                }
            }
        };
        self.shed_count = result.as_ref().err().map_or(0, |failure| self.shed_count + failure.shed_count);
        if self.shed_count >= OVERLOAD_SHED_COUNT {
            self.shed_count = 0;
            self.backoff.record_overload();
        }
        result.map_err(|failure| failure.error)
    }

    async fn run_session(&mut self, link: &mut Link) -> Result<SessionEnd> {
        self.calls.retain(|call| !call.reply.is_closed());
        self.submit_calls(link, 0);
        self.context.update_sync_state(|state| state.address = Some(link.address.clone()));
        let mut standbys = Standbys::new(self.context, &link.address);
        link.set_application_state(*self.application_states.borrow_and_update());
        loop {
            (link.connection.liveness.priority, standbys.is_synchronized) =
                (self.priority.get_priority(), self.is_synchronized);
            // A move costs a handshake, which is an hour of a background connection's packets.
            let move_time = standbys.move_time.filter(|_| !self.is_in_background());
            tokio::select! {
                biased;
                () = self.priority.wait_for_promotion() => {}
                () = self.context.demand.call_added.notified() => self.submit_calls(link, self.calls.len()),
                Some(result) = standbys.attempts.next() => match result {
                    Ok(_) if standbys.is_needless(link) => {}
                    Ok(replacement) => return Ok(SessionEnd::Replaced(Box::new(replacement))),
                    Err(error) => standbys.handle_failure(&error, link),
                },
                work = link.wait_for_work() => match work? {
                    Work::Hedge => standbys.start_hedge(link),
                    Work::Restart => return Ok(SessionEnd::Restart),
                    Work::Pace => return Ok(SessionEnd::Congested),
                    Work::Step => {
                        let events = link.run_step().await;
                        self.handle_events(link, events, &mut standbys);
                        standbys.cancel_if_needless(link);
                    }
                },
                () = sleep_until(move_time.unwrap_or_else(Instant::now)), if move_time.is_some() => {
                    standbys.start_move(link);
                }
                _ = self.application_states.changed() => {
                    link.set_application_state(*self.application_states.borrow());
                    if !self.is_in_background() {
                        link.modify_exchange().send_probe();
                    }
                }
                // The connection may belong to the previous network.
                _ = self.network_changes.changed() => {
                    self.priority.enter_foreground();
                    link.connection.liveness.priority = Priority::Foreground;
                    link.modify_exchange().send_probe();
                    standbys.start_attempt(link.address.clone(), link, false);
                }
            }
        }
    }

    /// Takes the new calls, and returns whether there was one.
    fn take_calls(&mut self) -> bool {
        let initial_count = self.calls.len();
        self.calls.extend(self.context.demand.take_calls(self.cancellation));
        if !self.calls.is_empty() {
            self.priority.enter_foreground();
        }
        self.calls.len() > initial_count
    }

    /// Takes the new calls, and submits all from `first_index` on.
    fn submit_calls(&mut self, link: &mut Link, first_index: usize) {
        self.take_calls();
        for call in &mut self.calls[first_index..] {
            let exchange = link.modify_exchange();
            call.record_submission(call.request.clone().map(|request| exchange.send_request(request)));
            exchange.request_sync();
        }
    }

    fn handle_events(&mut self, link: &mut Link, events: Vec<Event>, standbys: &mut Standbys<'_>) {
        let report = link.take_report();
        self.calls.iter_mut().for_each(|call| call.add_report(report));
        self.context.update_sync_state(|state| state.position = link.position);
        for event in events {
            match event {
                Event::Welcomed { head } => {
                    self.calls.iter().for_each(|call| call.progress.lock().target_position = Some(head));
                    self.context
                        .update_route(|route| route.record_welcome(&link.address, standbys.leader_hint.as_deref()));
                    self.context.update_sync_state(|state| {
                        (state.phase, state.target_position) = (ConnectionPhase::Syncing, head);
                    });
                }
                Event::Synchronized => {
                    self.priority.enter_foreground();
                    (self.is_synchronized, self.failure_count) = (true, 0);
                    self.context
                        .update_sync_state(|state| (state.phase, state.last_error) = (ConnectionPhase::Synced, None));
                    drop(self.context.save_changes());
                }
                Event::SyncCompleted => {
                    // The reply to a removal may still wait for the archive.
                    self.calls.extract_if(.., |call| call.request.is_none()).for_each(|call| call.finish(Ok(())));
                    self.calls.iter_mut().for_each(|call| call.is_synchronized = true);
                }
                Event::Response { id, result } => {
                    if let Some(call) = self.calls.iter_mut().find(|call| call.request_id == Some(id)) {
                        call.record_response(result);
                    }
                    let is_complete = |call: &mut Call| call.is_synchronized && call.response.is_some();
                    self.calls.extract_if(.., is_complete).for_each(|call| call.finish(Ok(())));
                }
                Event::Rewound { fork } => tracing::warn!(fork, "the cloud was restored; uploading what it lost"),
                Event::LeaderHint { address } => standbys.schedule_move(address, link),
            }
        }
    }

    fn is_in_background(&self) -> bool {
        *self.application_states.borrow() == ApplicationState::Background
    }

    /// Returns how much longer than its backoff a device with nothing to send waits for a new connection.
    fn draw_idle_delay(&mut self, error: &Error) -> Duration {
        let random = &*self.context.options.random;
        let is_in_background = self.is_in_background();
        if is_in_background {
            self.priority.enter_background(self.context);
        }
        if let Error::Closed(CloseReason::Evicted { retry_after_ms }) = error {
            return Duration::from_millis(*retry_after_ms);
        }
        let delay = self.backoff.draw_background_delay(random);
        match is_in_background {
            // A load balancer that closes idle connections would otherwise cause a handshake each time.
            true => delay.max(draw_background_interval(random).saturating_sub(self.dial_time.elapsed())),
            false => delay,
        }
    }

    /// Waits for at most `max_backoff` of the backoff, and for `idle_delay` more while there is nothing to send.
    async fn wait_after_failure(&mut self, error: Error, max_backoff: Duration, idle_delay: Duration) {
        tracing::debug!(%error, "the cloud connection failed");
        let is_removed = matches!(error, Error::Closed(CloseReason::DeviceRemoved));
        self.context.update_sync_state(|state| {
            state.phase = if is_removed { ConnectionPhase::Removed } else { ConnectionPhase::Connecting };
            state.is_awaiting_archive = false;
            (state.address, state.last_error) = (None, Some(describe_cloud_error(&error)));
        });
        self.failure_count += 1;
        if self.failure_count == STORED_ERROR_FAILURE_COUNT || !error.is_transient() {
            drop(self.context.save_changes());
        }
        self.take_calls();
        self.calls.retain(|call| !call.reply.is_closed());
        if !error.is_transient() {
            self.calls.drain(..).for_each(|call| call.finish(Err(error.duplicate())));
        }
        let random = &*self.context.options.random;
        let delay = self.backoff.take_delay(&error, random).min(max_backoff);
        let (mut retry_time, disk_deadline) = (Instant::now() + delay, Instant::now() + full_disk::MAX_WAIT);
        let context = self.context;
        let store = &context.store;
        let full_state = matches!(error, Error::DiskFull).then(|| DiskState::read(store)).flatten();
        let is_disk_still_full = || {
            Instant::now() < disk_deadline
                && full_state
                    .as_ref()
                    .is_some_and(|full| DiskState::read(store).is_some_and(|current| !full.allows_retry(&current)))
        };
        let mut action_changes = self.context.store.watch_actions();
        let mut address_lists = self.context.routing.lock().shared_list.subscribe();
        let retry_after = get_retry_after(&error);
        if !retry_after.is_zero() {
            sleep(retry_after).await;
        }
        loop {
            let is_background = self.priority.get_priority() == Priority::Background;
            tokio::select! {
                () = sleep_until(if is_background { retry_time + idle_delay } else { retry_time }) => {
                    if !is_disk_still_full() {
                        return;
                    }
                    retry_time = Instant::now() + self.context.options.max_backoff;
                }
                () = self.priority.wait_for_promotion() => {}
                // A new action gets one attempt at once, and the backoff then continues.
                _ = action_changes.changed(), if !is_background => return,
                _ = self.network_changes.changed() => break,
                _ = self.application_states.changed() => if !self.is_in_background() { break },
                _ = address_lists.changed() => break,
                () = self.context.demand.call_added.notified() => if self.take_calls() { break },
            }
        }
        self.priority.enter_foreground();
        self.backoff.reset();
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures::future::BoxFuture;
    use homestate_net::{CertificateAuthority, ClientHello, DeviceIdentity};
    use tokio::{
        io::{AsyncWriteExt, DuplexStream},
        sync::mpsc,
    };

    use super::*;
    use crate::{
        BoxedStream, Device, DeviceId, Dialer, HouseholdId, Options, Principal, Role,
        action::{Action, MemoryGuard},
    };

    struct RefusingDialer(mpsc::UnboundedSender<Instant>);

    impl Dialer for RefusingDialer {
        fn dial<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
            let _ = self.0.send(Instant::now());
            Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
        }
    }

    /// Each node sends `answer` and then stays silent.
    struct StallingDialer {
        answer: &'static [u8],
        connections: mpsc::UnboundedSender<(Instant, DuplexStream)>,
    }

    impl Dialer for StallingDialer {
        fn dial<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
            Box::pin(async {
                let (device_end, mut node_end) = tokio::io::duplex(4096);
                node_end.write_all(self.answer).await?;
                let _ = self.connections.send((Instant::now(), node_end));
                Ok(Box::new(device_end) as BoxedStream)
            })
        }
    }

    fn start_device(dialer: Arc<dyn Dialer>, addresses: &[&str]) -> (Device, tempfile::TempDir) {
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let identity = DeviceIdentity { household: HouseholdId { shard: 0, suffix: 1 }, principal };
        let credentials =
            CertificateAuthority::generate().unwrap().issue_device_credentials(&identity, 1 << 34).unwrap();
        let (directory, addresses) =
            (tempfile::tempdir().unwrap(), addresses.iter().map(ToString::to_string).collect());
        let options = Options { dialer, guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let device = Device::create(directory.path(), credentials, addresses, options).unwrap();
        device.start_background_sync();
        (device, directory)
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_node_is_hedged_soon_and_a_busy_one_late() {
        for (answer, expected_delay_s) in [(&[][..], 0), (&[22], 5)] {
            let (connections, mut receiver) = mpsc::unbounded_channel();
            let _device = start_device(Arc::new(StallingDialer { answer, connections }), &["node:1", "node:2"]);
            let (first, second) = (receiver.recv().await.unwrap(), receiver.recv().await.unwrap());
            assert_eq!((second.0 - first.0).as_secs(), expected_delay_s);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_device_stays_in_the_queue_of_a_node_that_keeps_sending_bytes() {
        let (connections, mut receiver) = mpsc::unbounded_channel();
        let _device = start_device(Arc::new(StallingDialer { answer: &[], connections }), &["node:1", "node:2"]);
        let (start_time, stream) = receiver.recv().await.unwrap();
        let mut hello = ClientHello::read(stream).await.unwrap();
        for _ in 0..10 {
            hello.acknowledge().await.unwrap();
            sleep(homestate_net::ACKNOWLEDGEMENT_INTERVAL).await;
        }
        assert_eq!((receiver.recv().await.unwrap().0 - start_time).as_secs(), 9 * 4 + 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_dial_is_urgent_only_soon_after_an_idle_device_gets_work() {
        let (connections, mut receiver) = mpsc::unbounded_channel();
        let (device, _directory) = start_device(Arc::new(StallingDialer { answer: &[], connections }), &["node:1"]);
        device.set_application_state(ApplicationState::Background);
        let mut read_priority = async |delay_s| {
            sleep(Duration::from_secs(delay_s)).await;
            while receiver.try_recv().is_ok() {}
            ClientHello::read(receiver.recv().await.unwrap().1).await.unwrap().get_priority()
        };
        assert_eq!(read_priority(60).await, Priority::Background);
        sleep(Duration::from_secs(60)).await;
        device.put("key", "value").unwrap();
        assert_eq!(read_priority(0).await, Priority::Urgent);
        assert_eq!(read_priority(600).await, Priority::Foreground);
    }

    #[tokio::test(start_paused = true)]
    async fn in_the_background_only_work_or_the_foreground_causes_an_early_dial() {
        let (sender, mut dial_times) = mpsc::unbounded_channel();
        let (device, _directory) = start_device(Arc::new(RefusingDialer(sender)), &["node:1"]);
        device.set_application_state(ApplicationState::Background);
        let (first, second) = (dial_times.recv().await.unwrap(), dial_times.recv().await.unwrap());
        assert!((21 * 60..=28 * 60 + 1).contains(&(second - first).as_secs()), "{:?}", second - first);
        for is_write in [false, true] {
            sleep(Duration::from_secs(60)).await;
            while dial_times.try_recv().is_ok() {}
            let start = Instant::now();
            match is_write {
                false => device.set_application_state(ApplicationState::Foreground),
                true => _ = device.put("key", "value").unwrap(),
            }
            assert!(dial_times.recv().await.unwrap() - start < Duration::from_secs(1));
            device.set_application_state(ApplicationState::Background);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_action_ends_the_backoff() {
        let (sender, mut dial_times) = mpsc::unbounded_channel();
        let (device, _directory) = start_device(Arc::new(RefusingDialer(sender)), &["node:1"]);
        for _ in 0..30 {
            dial_times.recv().await;
        }
        let submission_time = Instant::now();
        device.submit_action(Action::new("trip", "book")).unwrap();
        // The clock is simulated. The backoff alone would take at least 7.5 s.
        assert!(dial_times.recv().await.unwrap() - submission_time < Duration::from_secs(1));
    }
}

//! One authenticated stream and the exchange that runs on it.
//!
//! The owner alternates [`Connection::run_step`], which must run to completion, and
//! [`Connection::wait_for_input`], which is cancel safe. A step takes every message that has
//! arrived, so a burst costs one disk sync.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use homestate_core::{Position, limits::MAX_MESSAGE_BYTES, wire::Message};
use homestate_net::{Framed, TlsStream};
use tokio::{sync::watch, time::Instant};

use super::{BoxedStream, Context, SyncReport, convert_error};
use crate::{Error, Exchange, Result, exchange::Event};

/// Bounds the received bytes of one step, and so its memory and the wait of a local write.
const MAX_STEP_INPUT_BYTES: u64 = 1 << 20;
const MAX_QUEUED_OUTPUT_BYTES: usize = 256 << 10;
/// Maintenance waits for an idle moment, but at most for this many received bytes.
const MAX_UNMAINTAINED_BYTES: u64 = 2 << 20;
/// A silent connection that owes a reply is closed after this time, plus its upload time.
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// The slowest upload that is not taken for silence.
const MIN_UPLOAD_BYTES_PER_S: f64 = 50_000.0;

pub(super) struct Connection {
    pub address: String,
    pub position: Position,
    /// Events that the owner has not handled yet.
    pub events: Vec<Event>,
    context: Arc<Context>,
    framed: Framed<TlsStream<BoxedStream>>,
    /// Taken while a step runs.
    exchange: Option<Box<Exchange>>,
    incoming: Vec<Message>,
    /// Reported once the messages that arrived before it are applied.
    stream_error: Option<Error>,
    has_more_output: bool,
    commits: watch::Receiver<u64>,
    action_changes: watch::Receiver<()>,
    /// When bytes last arrived or, if later, when a reply became due.
    silent_since: Instant,
    observed_received_bytes: u64,
    /// The size of the uploads since the last acknowledgement that left nothing outstanding.
    outstanding_bytes: usize,
    maintained_received_bytes: u64,
    is_maintenance_due: bool,
    reported_traffic: SyncReport,
}

impl Connection {
    pub fn new(context: Arc<Context>, address: String, stream: TlsStream<BoxedStream>, exchange: Exchange) -> Self {
        Self {
            address,
            position: 0,
            events: Vec::new(),
            framed: Framed::new(stream, MAX_MESSAGE_BYTES),
            exchange: Some(Box::new(exchange)),
            incoming: Vec::new(),
            stream_error: None,
            has_more_output: false,
            commits: context.store.watch_commits(),
            action_changes: context.store.watch_actions(),
            silent_since: Instant::now(),
            observed_received_bytes: 0,
            outstanding_bytes: 0,
            maintained_received_bytes: 0,
            is_maintenance_due: false,
            reported_traffic: SyncReport::default(),
            context,
        }
    }

    pub fn get_exchange(&mut self) -> &mut Exchange {
        self.exchange.as_mut().expect("a step is never cancelled on a connection that is used again")
    }

    /// Returns the traffic since the last call.
    pub fn take_traffic(&mut self) -> SyncReport {
        let statistics = self.get_exchange().get_statistics();
        let traffic = SyncReport {
            sent_writes: statistics.sent_writes,
            received_writes: statistics.received_writes,
            sent_bytes: self.framed.sent_bytes(),
            received_bytes: self.framed.received_bytes(),
        };
        traffic.combine(std::mem::replace(&mut self.reported_traffic, traffic), u64::saturating_sub)
    }

    /// Returns when the other side will have owed a reply for `timeout` without sending a byte, or
    /// `None` if it owes none. The time that the outstanding uploads may take is added.
    pub fn get_silence_deadline(&mut self, timeout: Duration) -> Option<Instant> {
        self.observe_received_bytes();
        let upload_time = Duration::from_secs_f64(self.outstanding_bytes as f64 / MIN_UPLOAD_BYTES_PER_S);
        self.get_exchange().is_awaiting_reply().then(|| self.silent_since + timeout + upload_time)
    }

    /// Applies the received messages and queues the output. Events are added even if it fails.
    pub async fn run_step(&mut self) -> Result<()> {
        self.receive_available();
        self.commits.mark_unchanged();
        self.action_changes.mark_unchanged();
        let mut exchange = self.exchange.take().expect("only one step runs at a time");
        let (incoming, was_awaiting_reply) = (std::mem::take(&mut self.incoming), exchange.is_awaiting_reply());
        let has_input = !incoming.is_empty();
        let max_output_bytes = MAX_QUEUED_OUTPUT_BYTES.saturating_sub(self.framed.queued_bytes());
        let (exchange, step) = self
            .context
            .run_on_store(move |store| {
                let step = exchange.run_step(store, incoming, max_output_bytes);
                (exchange, step)
            })
            .await;
        // The time that this device spent in the step is not the other side's silence.
        if has_input || (exchange.is_awaiting_reply() && !was_awaiting_reply) {
            self.silent_since = Instant::now();
        }
        self.outstanding_bytes = if exchange.has_unacknowledged_writes() {
            self.outstanding_bytes + step.messages.iter().map(Message::get_bulk_bytes).sum::<usize>()
        } else {
            0
        };
        self.exchange = Some(exchange);
        (self.position, self.has_more_output) = (step.position, step.has_more);
        self.is_maintenance_due |= has_input;
        self.events.extend(step.events);
        for message in &step.messages {
            self.framed.queue(message).map_err(|error| convert_error(&self.address, error))?;
        }
        // A write error surfaces again in `wait_for_input`, after any reason that the other side sent.
        let _ = self.framed.flush().now_or_never();
        step.error.or(self.stream_error.take()).map_or(Ok(()), Err)
    }

    /// Runs a bounded part of the store's maintenance if it is due and delays no reply.
    pub async fn run_maintenance(&mut self) {
        let unmaintained_bytes = self.framed.received_bytes() - self.maintained_received_bytes;
        let is_idle = !self.get_exchange().is_awaiting_reply();
        if self.is_maintenance_due && (is_idle || unmaintained_bytes > MAX_UNMAINTAINED_BYTES) {
            self.maintained_received_bytes = self.framed.received_bytes();
            self.is_maintenance_due = self.context.run_on_store(|store| store.run_maintenance_step()).await;
        }
    }

    /// Sends the queued output, and returns when a step is due.
    pub async fn wait_for_input(&mut self) {
        loop {
            if self.has_more_output && self.framed.queued_bytes() < MAX_QUEUED_OUTPUT_BYTES {
                return;
            }
            let dead_at = self.get_silence_deadline(DEAD_CONNECTION_TIMEOUT);
            let wake_at = dead_at.unwrap_or(self.silent_since + self.context.options.keepalive_interval);
            if wake_at <= Instant::now() {
                match dead_at {
                    Some(_) => self.record_error(std::io::Error::from(std::io::ErrorKind::TimedOut).into()),
                    None => self.get_exchange().send_probe(),
                }
                return;
            }
            let action_delay = self.get_action_delay();
            tokio::select! {
                biased;
                result = self.framed.receive_or_flush() => match result {
                    Ok(None) => continue,
                    Ok(Some(message)) => self.incoming.push(message),
                    Err(error) => self.record_error(error),
                },
                _ = self.commits.changed() => {}
                _ = self.action_changes.changed() => {}
                () = tokio::time::sleep(action_delay.unwrap_or_default()), if action_delay.is_some() => {}
                () = tokio::time::sleep_until(wake_at) => continue,
            }
            return;
        }
    }

    /// Sends the queued output and closes the stream.
    pub async fn shut_down(mut self) -> Result<()> {
        self.framed.shutdown().await.map_err(|error| convert_error(&self.address, error))
    }

    fn get_action_delay(&self) -> Option<Duration> {
        let store = &self.context.store;
        let deadline_ms = self.exchange.as_ref()?.get_deadline_ms(store)?;
        Some(Duration::from_millis(deadline_ms.saturating_sub(store.get_clock().get_boot_time().uptime_ms)))
    }

    fn receive_available(&mut self) {
        let limit = self.framed.received_bytes() + MAX_STEP_INPUT_BYTES;
        while self.stream_error.is_none() && self.framed.received_bytes() < limit {
            match self.framed.receive().now_or_never() {
                Some(Ok(message)) => self.incoming.push(message),
                Some(Err(error)) => self.record_error(error),
                None => break,
            }
        }
    }

    fn record_error(&mut self, error: homestate_net::Error) {
        self.stream_error = Some(convert_error(&self.address, error));
    }

    fn observe_received_bytes(&mut self) {
        if self.framed.received_bytes() != self.observed_received_bytes {
            (self.observed_received_bytes, self.silent_since) = (self.framed.received_bytes(), Instant::now());
        }
    }
}

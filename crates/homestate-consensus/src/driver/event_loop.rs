//! The task that feeds events to the node in batches, and carries out its outputs.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::Poll,
    time::{Duration, Instant, SystemTime},
};

use homestate_executor::{Executor, run_blocking};
use homestate_fs::Location;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{mpsc, oneshot},
    time::{MissedTickBehavior, Sleep},
};

use super::{
    Config,
    apply::Applier,
    batching::{BatchCycle, Urgency, Wait},
    shared::Shared,
    transport::Transport,
    wal::{DEFAULT_SEGMENT_BYTES, Wal},
    workers::Workers,
};
use crate::{
    Error, NodeId, Priority, Result, ShardId, StateMachine,
    node::{Node, NodeConfig, Output, Packet, PeerIdentity, Reply, Request, RequestId, TaskResult},
};

/// Received packets that wait for the node. When it is full, the sockets are not read.
const PACKET_QUEUE_LENGTH: usize = 64;
const MAX_BATCH_EVENT_COUNT: usize = 1_024;
/// The households may delay this task by this fraction of a cycle.
const COLLECTOR_DELAY_DIVISOR: u32 = 4;

pub(super) enum Event {
    Request(Request, oneshot::Sender<Result<Reply>>),
    DeferrableRequest(Request, oneshot::Sender<Result<Reply>>),
    /// The function reports whether the request has expired.
    ExpiringRequest(Request, Box<dyn Fn() -> bool + Send>, oneshot::Sender<Result<Reply>>),
    Packet(NodeId, Packet),
    PartialPacket(NodeId),
    Disconnected(NodeId),
    Refusal(NodeId, PeerIdentity),
    WriteCompleted,
    TaskCompleted(TaskResult),
    Stop,
}

struct EventLoop {
    node: Node,
    shared: Arc<Shared>,
    state_machine: Arc<dyn StateMachine>,
    executor: Executor,
    transport: Transport,
    applier: Applier,
    cycle: BatchCycle,
    /// The proposals and barriers that wait for the next cycle.
    collected: Vec<(Request, oneshot::Sender<Result<Reply>>)>,
    /// The entries of the next outputs are those of a cycle that had no urgent request.
    are_entries_deferrable: bool,
    /// Before `workers`, so that a worker which is retrying sees the channel close.
    events: mpsc::UnboundedReceiver<Event>,
    /// Each with the shard of a proposal or a barrier.
    replies: FxHashMap<RequestId, (Option<ShardId>, oneshot::Sender<Result<Reply>>)>,
    next_request_id: RequestId,
    is_superseded: bool,
    workers: Workers,
}

/// Reports the stop even after a panic.
struct StopGuard(Arc<Shared>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.mark_stopped();
    }
}

pub(super) fn start(
    config: Config,
    state_machine: Arc<dyn StateMachine>,
) -> Result<(Arc<Shared>, mpsc::UnboundedSender<Event>)> {
    config.options.validate()?;
    let (wal, stored) = Wal::open(&Location::from_system_path(&config.wal_directory), DEFAULT_SEGMENT_BYTES)?;
    let mut owners = stored.replicas.values().map(|replica| replica.record.replica.get_node());
    if let Some(owner) = owners.find(|owner| *owner != config.node) {
        let directory = config.wal_directory.display();
        return Err(Error::InvalidConfig(format!("{directory} belongs to node {owner}, not to node {}", config.node)));
    }
    let initial_map = Arc::new(config.initial_map.clone());
    let shared = Arc::new(Shared::new(&config, stored.map.clone().unwrap_or(initial_map.clone())));
    let (packet_sender, packets) = mpsc::channel(PACKET_QUEUE_LENGTH);
    let transport = Transport::new(shared.clone(), &config.credentials, config.executor.clone(), packet_sender)?;
    let tick_interval = Duration::from_millis(config.options.tick_interval_ms);
    let cycle = BatchCycle::new(Duration::from_micros(config.options.max_batch_delay_us), Instant::now());
    let node_config = NodeConfig {
        node: config.node,
        generation: config.generation,
        seed: rand::random(),
        options: config.options,
        initial_map,
        log_reader: wal.get_reader(),
    };
    let node = Node::new(node_config, stored, &*state_machine, shared.get_time())?;

    let convert_error = |error: std::io::Error| Error::Transport(error.to_string());
    config.listener.set_nonblocking(true).map_err(convert_error)?;
    let _reactor = config.executor.enter();
    let listener = tokio::net::TcpListener::from_std(config.listener).map_err(convert_error)?;
    let (sender, events) = mpsc::unbounded_channel();
    let event_loop = EventLoop {
        workers: Workers::start(wal, &state_machine, &shared, &sender)?,
        applier: Applier::new(state_machine.clone(), config.executor.clone(), sender.clone()),
        node,
        shared: shared.clone(),
        state_machine,
        executor: config.executor.clone(),
        transport,
        cycle,
        collected: Vec::new(),
        are_entries_deferrable: false,
        events,
        replies: FxHashMap::default(),
        next_request_id: 0,
        is_superseded: false,
    };
    let guard = StopGuard(shared.clone());
    let listening = event_loop.transport.start_listening(listener);
    let run = async move {
        let _guard = guard;
        // These are dropped before the guard, even in a panic.
        let (mut event_loop, listening) = (event_loop, listening);
        event_loop.run(packets, tick_interval).await;
        listening.cancel().await;
        event_loop.executor.set_batch_delay(Duration::ZERO);
        event_loop.executor.set_pause(None);
        run_blocking(|| drop(event_loop));
    };
    config.executor.spawn_collector(run).detach();
    Ok((shared, sender))
}

fn read_wall_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Resolves at the end of `wait`, or never if there is none.
async fn wait_in_cycle(wait: Option<Wait>, executor: &Executor, mut timer: Pin<&mut Sleep>) {
    let Some(Wait { deadline, may_pause }) = wait else { return std::future::pending().await };
    // Tokio's timers round up to milliseconds, so this one serves only if there is no pause.
    if timer.deadline() != deadline.into() {
        timer.as_mut().reset(deadline.into());
    }
    poll_fn(|context| {
        let is_due = Instant::now() >= deadline || timer.as_mut().poll(context).is_ready();
        executor.set_pause((may_pause && !is_due).then(|| (deadline, context.waker().clone())));
        if is_due { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

impl EventLoop {
    async fn run(&mut self, mut packets: mpsc::Receiver<Event>, tick_interval: Duration) {
        // Ticks are aligned to the system clock, so that heartbeats from all peers arrive together and share wakeups.
        let phase_ns = read_wall_time().as_nanos() % tick_interval.as_nanos();
        let first_tick = Instant::now() + tick_interval - Duration::from_nanos(phase_ns as u64);
        let mut ticks = tokio::time::interval_at(first_tick.into(), tick_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut timer = pin!(tokio::time::sleep_until(first_tick.into()));
        let mut now = Instant::now();
        loop {
            self.handle_outputs();
            if self.is_superseded {
                return;
            }
            let wait = self.cycle.get_wait(now, !self.replies.is_empty(), self.node.has_pending_write());
            let mut is_tick = false;
            let mut next = tokio::select! {
                biased;
                _ = ticks.tick() => { is_tick = true; None }
                event = self.events.recv() => Some(event.unwrap_or(Event::Stop)),
                event = packets.recv() => Some(event.unwrap_or(Event::Stop)),
                () = wait_in_cycle(wait, &self.executor, timer.as_mut()) => None,
            };
            now = Instant::now();
            let time = self.shared.get_time();
            self.node.set_time(time);
            for _ in 0..MAX_BATCH_EVENT_COUNT {
                let event = next.take().or_else(|| packets.try_recv().or_else(|_| self.events.try_recv()).ok());
                match event {
                    Some(Event::Stop) => return,
                    Some(event) => self.handle_event(event, now),
                    None => break,
                }
            }
            if is_tick {
                self.executor.set_batch_delay(self.cycle.update_length(now) / COLLECTOR_DELAY_DIVISOR);
                self.node.tick(&*self.state_machine);
                self.transport.close_idle_connections(time.monotonic_ms);
            }
            if let Some(urgency) = self.cycle.advance(now, read_wall_time) {
                self.are_entries_deferrable = urgency == Urgency::Deferrable && !self.collected.is_empty();
                let mut collected = std::mem::take(&mut self.collected);
                collected.drain(..).for_each(|(request, reply)| self.submit_request(request, reply));
                self.collected = collected;
            }
            self.node.set_write_deferred(self.cycle.is_write_deferred(now));
            if !self.events.is_empty() {
                // The socket tasks share this thread, and must run between batches.
                self.handle_outputs();
                tokio::task::yield_now().await;
            }
        }
    }

    fn submit_request(&mut self, request: Request, reply: oneshot::Sender<Result<Reply>>) {
        self.next_request_id += 1;
        let shard = match request {
            Request::Propose { shard, .. } | Request::ReadBarrier { shard, .. } => Some(shard),
            _ => None,
        };
        self.replies.insert(self.next_request_id, (shard, reply));
        self.node.submit_request(self.next_request_id, request);
    }

    fn send_reply(&mut self, request_id: RequestId, mut result: Result<Reply>) {
        match self.replies.remove(&request_id) {
            Some((Some(shard), sender)) => self.applier.queue_reply(shard, sender, result),
            Some((None, sender)) => {
                let failed_shards = self.applier.run_all_steps();
                // The reply must not claim an entry that was not applied.
                if let (Ok(Reply::Done), Some(&shard)) = (&result, failed_shards.first()) {
                    result = Err(Error::OutcomeUnknown { shard });
                }
                let _ = sender.send(result);
            }
            None => {}
        }
    }

    fn handle_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Request(request @ Request::Propose { priority: Priority::Deferrable, .. }, reply)
            | Event::DeferrableRequest(request, reply) => self.collected.push((request, reply)),
            Event::Request(request @ (Request::Propose { .. } | Request::ReadBarrier { .. }), reply) => {
                self.cycle.record_urgent_request();
                self.collected.push((request, reply));
            }
            Event::ExpiringRequest(_, has_expired, reply) if has_expired() => {
                tracing::warn!("dropping a request that has expired");
                let _ = reply.send(Err(Error::Timeout("this node to run the request".to_owned())));
            }
            Event::Request(request, reply) | Event::ExpiringRequest(request, _, reply) => {
                self.submit_request(request, reply)
            }
            Event::Packet(from, packet) => {
                // The packet's clocks are compared with this time. After a pause of the process within a batch, the
                // batch's time would precede the packet, and cluster time would step ahead by that pause.
                self.node.set_time(self.shared.get_time());
                if packet.get_payload_bytes() > 0 {
                    self.cycle.record_append(from, packet.header.is_deferrable, now);
                }
                self.node.receive_packet(from, packet);
            }
            Event::PartialPacket(from) => self.node.handle_partial_packet(from),
            Event::Disconnected(from) => self.node.handle_disconnect(from),
            Event::Refusal(from, identity) => self.node.handle_refusal(from, &identity),
            Event::WriteCompleted => self.node.complete_write(),
            Event::TaskCompleted(result) => self.node.complete_task(result),
            Event::Stop => {}
        }
    }

    fn handle_outputs(&mut self) {
        let used_time_ms = self.shared.get_used_time_ms();
        let time = self.shared.get_time();
        let now_ms = time.monotonic_ms;
        self.node.set_time(time);
        used_time_ms.into_iter().for_each(|time_ms| self.node.report_used_time(time_ms));
        let is_deferrable = std::mem::take(&mut self.are_entries_deferrable);
        for output in self.node.flush() {
            match output {
                _ if self.is_superseded => return,
                Output::Stop(reason) => {
                    tracing::error!("{reason}");
                    self.is_superseded = true;
                }
                Output::Send { to, lane, mut packet } => {
                    packet.header.is_deferrable = is_deferrable;
                    self.transport.send_packet(to, lane, packet, now_ms);
                }
                Output::Reconnect(node) => self.transport.reconnect(node),
                Output::Write(operations) => {
                    self.cycle.record_write();
                    let _ = self.workers.writes.send(operations);
                }
                Output::Apply { shard, entries } => {
                    self.cycle.count_entries(entries.len());
                    self.applier.queue_entries(shard, entries);
                }
                Output::Task(task) => {
                    self.applier.run_all_steps();
                    self.workers.submit_task(task);
                }
                Output::Reply { request_id, result } => self.send_reply(request_id, result),
                Output::LeaderChanged { shard, leader } => {
                    let has_failed = self.applier.run_all_steps().contains(&shard);
                    self.shared.set_leader(shard, leader.filter(|_| !has_failed));
                }
                Output::MapChanged(map) => {
                    self.applier.run_all_steps();
                    self.shared.filter.lock().set_map(&map);
                    self.transport.update_addresses(&map);
                    self.shared.set_map(map);
                }
                Output::ClockChanged(clock) => self.shared.set_cluster_clock(clock),
            }
        }
        self.applier.start_steps();
        let failed_shards = self.applier.take_failed_shards();
        if !failed_shards.is_empty() {
            failed_shards.into_iter().for_each(|shard| self.node.report_apply_failure(shard));
            self.handle_outputs();
        }
    }
}

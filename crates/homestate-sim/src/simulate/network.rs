//! Device connections, to the cloud and to peers.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context as _, Result, ensure};
use homestate::{DeviceId, Exchange, exchange::Event};
use homestate_check::history::{Operation, Replica, SyncDirection};
use homestate_core::{
    HouseholdId,
    escrow::HolderId,
    log::Withholding,
    request::{Request, Response},
    restore::StoreId,
    wire::{CloseReason, Message},
};
use rand::{Rng as _, rngs::SmallRng, seq::IndexedRandom};

use super::{
    archive::Archive,
    device::SimulatedDevice,
    history::History,
    leaves::{check_leaf_cursor, classify_leaf_error},
    socket::Socket,
    stream::Stream,
};

/// A device abandons a connection that owes it a reply for this long.
const REPLY_TIMEOUT_MS: u64 = 3_000;

pub struct StepContext<'a> {
    pub now_ms: u64,
    pub max_delay_ms: u64,
    pub link_bytes_per_ms: Option<u64>,
    pub max_batch_bytes: usize,
    pub has_had_disk_shortage: bool,
    /// Of the current cluster.
    pub generation: u64,
    pub household: HouseholdId,
    pub archive: Option<&'a mut Archive>,
    pub random: &'a mut SmallRng,
    pub history: &'a mut History,
}

fn is_lost_catch_up(error: &homestate::Error) -> bool {
    let text = error.to_string();
    error.is_transient()
        && ["another sender took over", "a chunk starts after"].iter().any(|cause| text.contains(cause))
}

fn is_removal(error: &homestate::Error) -> bool {
    matches!(
        error,
        homestate::Error::Closed(CloseReason::DeviceRemoved)
            | homestate::Error::Core(homestate_core::Error::PermissionDenied(_))
    )
}

fn is_divergence(error: &homestate::Error) -> bool {
    matches!(error, homestate::Error::Closed(CloseReason::Unavailable))
        || error.is_transient() && error.to_string().contains("the cloud was restored")
}

/// A device's end of a connection.
struct Endpoint {
    device: usize,
    exchange: Exchange,
    /// The device at the other end, or the cloud.
    remote_id: DeviceId,
    is_remote_leaf: bool,
    incoming: Stream,
    /// The device's revision at the last step, or `None` if a step is due anyway.
    revision: Option<u64>,
    opened_ms: u64,
    /// See [`Socket::may_have_lost_upload`].
    may_have_lost_upload: bool,
    /// When the requested sync began.
    sync_start_ns: Option<u64>,
    /// The last time at which a message arrived or no reply was owed.
    progress_ms: u64,
    /// The other end is a cluster that a restore has replaced.
    is_old_cluster: bool,
    /// From this session's `Hello`.
    holder: Option<HolderId>,
    /// Of the cluster at the other end.
    generation: u64,
    /// By the exchange's request id.
    responses: BTreeMap<u64, homestate_core::Result<Response>>,
}

impl Endpoint {
    fn new(device: usize, remote_id: DeviceId, round_trip: Duration, now_ms: u64) -> Self {
        let exchange = if remote_id == DeviceId::CLOUD { Exchange::for_cloud() } else { Exchange::for_peer(remote_id) };
        Self {
            device,
            exchange: exchange.with_round_trip(round_trip),
            remote_id,
            is_remote_leaf: false,
            incoming: Stream::default(),
            revision: None,
            opened_ms: now_ms,
            may_have_lost_upload: false,
            sync_start_ns: None,
            progress_ms: now_ms,
            is_old_cluster: false,
            holder: None,
            generation: 0,
            responses: BTreeMap::new(),
        }
    }

    /// What an old cluster holds says nothing about the cloud.
    fn record_sync(&mut self, device: &mut SimulatedDevice, peer: Replica, history: &mut History) {
        if let Some(start_ns) = self.sync_start_ns.take().filter(|_| !self.is_old_cluster) {
            device.has_synchronized |= peer == Replica::Cloud;
            // A leaf gives a peer only its pending writes.
            let direction = match (device.store.is_leaf() && peer != Replica::Cloud, self.is_remote_leaf) {
                (false, false) => SyncDirection::Both,
                (true, false) => SyncDirection::Download,
                (false, true) => SyncDirection::Upload,
                (true, true) => return,
            };
            history.record_since(start_ns, Operation::Sync { device: device.history_index, peer, direction });
            history.count_event(if peer == Replica::Cloud { "sync.cloud" } else { "sync.peer" });
        }
    }

    /// Returns whether the session is still open.
    fn run_step(
        &mut self,
        device: &mut SimulatedDevice,
        peer: Replica,
        outgoing: &mut Stream,
        context: &mut StepContext<'_>,
    ) -> Result<bool> {
        let mut messages = self.incoming.receive_messages(context.now_ms)?;
        if messages.extract_if(.., |message| matches!(message, Message::EraseStore)).count() > 0 {
            super::erasure::check_store_erasure(device, context)?;
        }
        if !messages.is_empty() || !self.exchange.is_awaiting_reply() {
            self.progress_ms = context.now_ms;
        }
        let uptime_ms = device.store.get_clock().get_boot_time().uptime_ms;
        let is_due = self.exchange.get_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= uptime_ms);
        if messages.is_empty() && !is_due && self.revision == Some(device.revision) {
            return Ok(true);
        }
        device.revision += u64::from(!messages.is_empty() || is_due);
        if peer != Replica::Cloud {
            device.last_peer_step_ms = context.now_ms;
        }
        let max_output_bytes = *[1, usize::MAX].choose(context.random).expect("not empty");
        let is_download = peer == Replica::Cloud && !self.is_old_cluster && !device.store.is_repairing();
        let archive = context.archive.as_mut().filter(|_| is_download && !messages.is_empty());
        let previous_position = archive.as_ref().map(|_| device.get_position()).transpose()?;
        let is_fenced =
            self.is_old_cluster && !device.store.is_repairing() && device.get_generation()? > self.generation;
        device.session_generation = device.session_generation.max(self.generation);
        self.exchange.limit_batch_raw_bytes(context.max_batch_bytes);
        context.history.scopes.record_messages(&device.store, &messages)?;
        let step = self.exchange.run_step(&device.store, messages, max_output_bytes);
        context.history.scopes.record_messages(&device.store, &step.messages)?;
        let is_answer = |event: &Event| matches!(event, Event::Rewound { .. } | Event::Response { .. });
        ensure!(
            !is_fenced || !step.events.iter().any(is_answer),
            "device {} accepted an answer of the replaced generation {}",
            device.history_index,
            self.generation
        );
        if let Some((archive, previous_position)) = archive.zip(previous_position)
            && !device.store.is_repairing()
            && let position = device.get_position()?
            && position > previous_position
        {
            device.last_download = (context.generation, position);
            if !context.history.outcomes.removed_devices.contains(&device.get_id()) {
                archive.check_download(
                    context.household,
                    StoreId { device: device.get_id(), holder: self.holder },
                    position,
                )?;
            }
        }
        if let Some(archive) = context.archive.as_mut().filter(|_| device.store.is_leaf()) {
            check_leaf_cursor(&device.store, context.household, archive)?;
        }
        self.revision = (!step.has_more).then_some(device.revision);
        for message in &step.messages {
            if let Message::Hello(hello) = message {
                self.holder = hello.holder;
            }
        }
        step.messages.iter().try_for_each(|message| outgoing.send_message(message, context))?;
        for event in step.events {
            match event {
                // `Device::sync` fails if the repair still waits.
                Event::SyncCompleted if device.store.is_repairing() => self.exchange.request_sync(),
                Event::SyncCompleted => {
                    if peer == Replica::Cloud && device.store.get_restore_hold()?.is_none() {
                        device.unheld_sync_ms = device.unheld_sync_ms.max(Some(self.opened_ms));
                        let (ids, outcomes) =
                            (std::mem::take(&mut device.unwatched_actions), &mut context.history.outcomes);
                        device.store.read(|view| Ok(outcomes.record_resumed_watches(view, ids)?))?;
                    }
                    self.record_sync(device, peer, context.history)
                }
                Event::Rewound { .. } => context.history.count_event("sync.rewound"),
                Event::Response { id, result } => drop(self.responses.insert(id, result)),
                _ => {}
            }
        }
        device.record_decisions(context.history)?;
        let involves_removed_device =
            [device.get_id(), self.remote_id].iter().any(|id| context.history.outcomes.removed_devices.contains(id));
        match step.error {
            None => Ok(true),
            Some(ref error) if let Some(event_name) = classify_leaf_error(error) => {
                context.history.count_event(event_name);
                Ok(false)
            }
            // A store stages one catch-up at a time. The session that loses it ends, and the device reconnects.
            Some(error) if device.last_peer_step_ms >= self.opened_ms && is_lost_catch_up(&error) => {
                context.history.count_event("sync.catch_up_taken_over");
                Ok(false)
            }
            Some(error) if involves_removed_device && is_removal(&error) => {
                context.history.count_event("sync.removed_device_refused");
                Ok(false)
            }
            // A repair that finds the cloud restored starts its sessions again.
            Some(homestate::Error::Damaged(cause))
                if context.generation > 0 && device.store.is_repairing() && cause.contains("has yet to upload") =>
            {
                context.history.count_event("sync.repair_reupload");
                device.repair_restarts.record_restart(&device.store, context.generation, context.now_ms).map(|()| false)
            }
            Some(homestate::Error::Damaged(cause))
                if device.repair_restarts.has_restart_since(self.opened_ms)
                    && cause.contains("rebuilt during this session") =>
            {
                Ok(false)
            }
            Some(homestate::Error::Closed(CloseReason::Overloaded { .. })) => {
                context.history.count_event("sync.refused_for_overload");
                Ok(false)
            }
            Some(error)
                if context.has_had_disk_shortage && error.to_string().contains("the cloud is short of disk space") =>
            {
                context.history.count_event("sync.refused_for_disk_space");
                Ok(false)
            }
            Some(homestate::Error::Closed(CloseReason::StaleGeneration)) if self.is_old_cluster => {
                context.history.count_event("sync.old_cluster_rejected");
                Ok(false)
            }
            Some(homestate::Error::Closed(CloseReason::HouseholdDeleted)) => {
                context.history.count_event("sync.deleted_household_refused");
                device.has_seen_deletion = true;
                Ok(false)
            }
            // The sessions of a copy count against the same limit.
            Some(homestate::Error::Closed(CloseReason::Unavailable)) if device.has_copy => Ok(false),
            // A session that the device has left may still deliver the message that its next one resumes.
            // An erasure discards the partial messages too.
            Some(error @ homestate::Error::Closed(_))
                if (self.may_have_lost_upload || context.history.erasures.has_request())
                    && error.to_string().contains("another session replaced") =>
            {
                context.history.count_event("sync.partial_upload_replaced");
                Ok(false)
            }
            Some(error) if error.to_string().contains(&Withholding::build_refusal().to_string()) => {
                context.history.count_event("sync.new_device_refused");
                Ok(false)
            }
            Some(error) if context.generation > 0 && is_divergence(&error) => {
                context.history.count_event("sync.diverged");
                Ok(false)
            }
            Some(error) => Err(error).with_context(|| format!("device {} with {peer:?}", device.history_index)),
        }
    }
}

enum Remote {
    Cloud { socket: Socket, incoming: Stream },
    Peer(Box<Endpoint>),
}

pub struct Connection {
    local: Endpoint,
    remote: Remote,
    has_requested_sync: bool,
    /// The exchange's id of each request, by the caller's key.
    request_ids: BTreeMap<u64, u64>,
}

impl Connection {
    /// `round_trip` is what the device believes. It selects the messages for a slow link.
    pub fn to_cloud(device: usize, socket: Socket, round_trip: Duration, now_ms: u64) -> Self {
        let remote = Remote::Cloud { socket, incoming: Stream::default() };
        Self {
            local: Endpoint::new(device, DeviceId::CLOUD, round_trip, now_ms),
            remote,
            has_requested_sync: false,
            request_ids: BTreeMap::new(),
        }
    }

    pub fn to_peer(device: usize, peer: usize, devices: &[SimulatedDevice], now_ms: u64) -> Self {
        let create_endpoint = |own: usize, other: usize| {
            let endpoint = Endpoint::new(own, devices[other].store.get_principal().device, Duration::ZERO, now_ms);
            Endpoint { is_remote_leaf: devices[other].store.is_leaf(), ..endpoint }
        };
        Self {
            local: create_endpoint(device, peer),
            remote: Remote::Peer(Box::new(create_endpoint(peer, device))),
            has_requested_sync: false,
            request_ids: BTreeMap::new(),
        }
    }

    pub fn involves_device(&self, device: usize) -> bool {
        self.local.device == device || matches!(&self.remote, Remote::Peer(peer) if peer.device == device)
    }

    /// Returns `None` for a connection between peers.
    pub fn get_socket(&self) -> Option<&Socket> {
        match &self.remote {
            Remote::Cloud { socket, .. } => Some(socket),
            Remote::Peer(_) => None,
        }
    }

    /// Sends `request` unless the one with `key` is outstanding, and returns its result once that has arrived.
    pub fn poll_request(&mut self, key: u64, request: &Request) -> Option<homestate_core::Result<Response>> {
        let id = *self.request_ids.entry(key).or_insert_with(|| {
            self.local.revision = None;
            self.local.exchange.send_request(request.clone())
        });
        self.local.responses.remove(&id).inspect(|_| _ = self.request_ids.remove(&key))
    }

    pub fn request_sync(&mut self, history: &mut History) {
        if self.local.sync_start_ns.is_none() {
            (self.local.sync_start_ns, self.local.revision) = (Some(history.read_clock_ns()), None);
            self.local.exchange.request_sync();
            self.has_requested_sync = true;
        }
    }

    /// Whether a sync was requested, and the latest one is complete.
    pub fn has_completed_sync(&self) -> bool {
        self.has_requested_sync && self.local.sync_start_ns.is_none()
    }

    /// Returns whether the connection is still open.
    pub fn run_step(&mut self, devices: &mut [SimulatedDevice], context: &mut StepContext<'_>) -> Result<bool> {
        let local = &mut self.local;
        match &mut self.remote {
            Remote::Cloud { socket, incoming } => {
                local.generation = socket.generation;
                local.is_old_cluster = socket.generation < context.generation;
                local.may_have_lost_upload = socket.may_have_lost_upload();
                incoming
                    .receive_messages(context.now_ms)?
                    .into_iter()
                    .for_each(|message| socket.deliver_message(message));
                // A download that is read a little at a time can be overtaken by appends and compaction.
                for _ in 0..context.random.random_range(1..8) {
                    let Some(message) = socket.take_message() else { break };
                    local.incoming.send_message(&message, context)?;
                }
                let is_open = local.run_step(&mut devices[local.device], Replica::Cloud, incoming, context)?
                    && (socket.is_open() || !local.incoming.is_empty());
                Ok(is_open && context.now_ms - local.progress_ms < REPLY_TIMEOUT_MS)
            }
            Remote::Peer(peer) => {
                let replicas = [local.device, peer.device].map(|index| devices[index].get_replica());
                Ok(local.run_step(&mut devices[local.device], replicas[1], &mut peer.incoming, context)?
                    && peer.run_step(&mut devices[peer.device], replicas[0], &mut local.incoming, context)?)
            }
        }
    }
}

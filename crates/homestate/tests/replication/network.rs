//! Stores and an authority, joined by connections whose messages the test delivers one at a time.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use homestate::{
    DeviceId, Error, Exchange, Options, Principal, Role, SeededRandom, Store,
    action::{MemoryGuard, RollbackGuard},
    exchange::Event,
};
use homestate_authority::{Authority, Round};
use homestate_core::system::is_reupload_running;
use homestate_core::{
    EpochId,
    batch::Operation,
    escrow::HolderId,
    membership,
    memory_log::MemoryLog,
    request::Request,
    restore,
    wire::{
        Fragment, FragmentKind, Message,
        resumption::{MIN_PREVIEWED_BYTES, build_preview},
    },
};

const OVERRIDE_SESSION: u64 = u64::MAX;
const NOW_MS: i64 = 1_800_000_000_000;

/// One end of a connection. The cloud's end has no store and no exchange.
struct Endpoint {
    replica: Option<(usize, Exchange)>,
    inbox: VecDeque<Message>,
}

pub struct Connection {
    session: u64,
    endpoints: [Endpoint; 2],
    pub is_synchronized: bool,
    /// What each side may still send. The receiver gets a preview of the frame that is cut off.
    pub remaining_bytes: [usize; 2],
}

/// How often the rare paths ran.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub staged_chunk_count: u64,
    pub catch_up_end_count: u64,
    pub peer_catch_up_count: u64,
    pub resumed_catch_up_count: u64,
    pub assignment_count: u64,
    pub fragment_count: u64,
    pub keepalive_count: u64,
    pub elided_value_count: usize,
    pub required_batch_count: u64,
    pub rewind_count: u64,
    pub interrupted_reupload_count: u64,
    /// The rounds of reuploads outside a restore hold.
    pub unheld_reupload_count: u64,
    pub delivered_bytes: u64,
    /// Every byte that has crossed a connection.
    pub frame_bytes: usize,
    pub remainder_count: u64,
    pub max_append_bytes: usize,
}

pub struct Network {
    /// The operator overrides each restore hold as soon as it begins.
    pub overrides_holds: bool,
    pub log: MemoryLog,
    pub stores: Vec<Store>,
    pub connections: Vec<Connection>,
    pub coverage: Coverage,
    /// The last preview of a frame that is cut off goes to `withheld_preview`, as if the link had become silent.
    pub withholds_last_preview: bool,
    pub withheld_preview: Option<Message>,
    pub paces_downloads: bool,
    /// The guard with which each store was created.
    guards: Vec<Arc<dyn RollbackGuard>>,
    authority: Authority,
    last_id: u64,
}

pub fn build_principal(index: usize) -> Principal {
    Principal { device: DeviceId(index as u64 + 1), member: "gisela".to_owned(), role: Role::Owner }
}

impl Network {
    pub fn new(store_count: usize) -> Self {
        let (log, stores, connections, coverage, withholds_last_preview, withheld_preview) = Default::default();
        let authority = Authority::new(EpochId(1));
        let mut network = Self {
            overrides_holds: false,
            log,
            stores,
            connections,
            coverage,
            withholds_last_preview,
            withheld_preview,
            paces_downloads: false,
            guards: Vec::new(),
            authority,
            last_id: 1,
        };
        let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
        let request = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: Vec::new() };
        network.authority.open_session(0, Principal::for_cloud(Role::Owner));
        network.authority.receive(0, Message::Request { id: 0, request: Request::Membership(request) });
        network.run_rounds();
        network.authority.close_session(0);
        for index in 0..store_count {
            let options = network.build_options();
            network.guards.push(options.guard.clone());
            network.stores.push(Store::create_in_memory(build_principal(index), &options).unwrap());
        }
        network
    }

    /// Lists each store's device in the household, so that a repair knows which devices it can ask.
    pub fn enroll_devices(&mut self) {
        self.authority.open_session(0, Principal::for_cloud(Role::Owner));
        for Principal { device, member, role } in (0..self.stores.len()).map(build_principal) {
            let (secret_hash, name) = ([device.0 as u8; 32], device.to_string());
            for request in [
                membership::Request::CreateInvite { secret_hash, member, role, lifetime_ms: 1 },
                membership::Request::Enroll { secret_hash, device, name, key_hash: secret_hash },
            ] {
                self.authority.receive(0, Message::Request { id: 0, request: Request::Membership(request) });
            }
        }
        self.run_rounds();
        self.authority.close_session(0);
    }

    pub fn remove_device(&mut self, index: usize) {
        let request = Request::Membership(membership::Request::RemoveDevice { device: build_principal(index).device });
        self.authority.open_session(0, Principal::for_cloud(Role::Owner));
        self.authority.receive(0, Message::Request { id: 0, request });
        self.run_rounds();
        self.authority.close_session(0);
    }

    /// Reports each store to a restore that awaits it, as the action coordinator does after a sync. Returns whether any was due.
    pub fn send_due_reports(&mut self) -> bool {
        let (holder, mut has_reported) = (HolderId(1), false);
        for index in 0..self.stores.len() {
            let device = self.stores[index].get_principal().device;
            let Some(id) = restore::find_due_report(&mut self.log, device, holder).unwrap() else { continue };
            let connection_index = self.connect(index, None);
            self.run_until_idle(connection_index).unwrap();
            let (_, exchange) = self.connections[connection_index].endpoints[0].replica.as_mut().unwrap();
            exchange.send_request(Request::Restore(restore::Request::Report { id, holder }));
            self.run_until_idle(connection_index).unwrap();
            has_reported = true;
        }
        has_reported
    }

    fn generate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn build_options(&mut self) -> Options {
        let random = Arc::new(SeededRandom::new(self.generate_id()));
        // The tests' checks read through the same handles, and must not change what a write supersedes.
        Options { random, guard: Arc::new(MemoryGuard::default()), max_remembered_reads: 0, ..Options::default() }
    }

    /// As [`Self::build_options`], with the guard of the store `index`.
    pub fn build_guarded_options(&mut self, index: usize) -> Options {
        Options { guard: self.guards[index].clone(), ..self.build_options() }
    }

    /// Returns a copy that keeps the store's holder, as a backup does that is restored beside its guard.
    pub fn back_up_store(&mut self, index: usize) -> Store {
        let options = self.build_guarded_options(index);
        self.stores[index].copy_to_memory(&options).unwrap()
    }

    pub fn copy_store(&mut self, index: usize) -> Store {
        let options = self.build_options();
        self.stores[index].copy_to_memory(&options).unwrap()
    }

    /// Ends the replica's connections and gives it `store`, as a restart or a restore does.
    pub fn replace_store(&mut self, index: usize, store: Store) {
        self.disconnect_matching(|replicas| replicas.contains(&Some(index)));
        self.stores[index] = store;
    }

    /// Starts a new leader, on `backup` if there is one.
    pub fn restart_cloud(&mut self, backup: Option<MemoryLog>) {
        self.disconnect_matching(|replicas| replicas.contains(&None));
        self.authority = Authority::new(EpochId(self.generate_id()));
        self.log = backup.unwrap_or_else(|| std::mem::take(&mut self.log));
        self.coverage.interrupted_reupload_count += u64::from(is_reupload_running(&mut self.log).unwrap());
    }

    /// Connects a replica to a peer, or to the cloud in place of its previous connection there.
    pub fn connect(&mut self, index: usize, peer: Option<usize>) -> usize {
        self.disconnect_matching(|replicas| replicas == [Some(index), peer]);
        let session = self.generate_id();
        let build_exchange = |other: usize| Exchange::for_peer(self.stores[other].get_principal().device);
        let replicas = match peer {
            Some(peer) => [Some((index, build_exchange(peer))), Some((peer, build_exchange(index)))],
            None => {
                self.authority.open_session(session, self.stores[index].get_principal().clone());
                // All replicas but one are on a slow link, with packed keys and fragments.
                let round_trip = Duration::from_millis(if index == 1 { 0 } else { 100 });
                let mut exchange = Exchange::for_cloud().with_round_trip(round_trip);
                if self.paces_downloads {
                    exchange.pace_download();
                }
                [Some((index, exchange)), None]
            }
        };
        let endpoints = replicas.map(|replica| Endpoint { replica, inbox: VecDeque::new() });
        self.connections.push(Connection {
            session,
            endpoints,
            is_synchronized: false,
            remaining_bytes: [usize::MAX; 2],
        });
        self.connections.len() - 1
    }

    pub fn disconnect(&mut self, connection_index: usize) {
        self.authority.close_session(self.connections.remove(connection_index).session);
    }

    /// Ends a `connection` that only its remote end still had open, after that has received `last_preview`.
    pub fn time_out(&mut self, mut connection: Connection, last_preview: Message) {
        connection.endpoints[1].inbox.push_back(last_preview);
        self.connections.push(connection);
        let connection_index = self.connections.len() - 1;
        self.run_step(connection_index, 1, usize::MAX).unwrap();
        self.disconnect(connection_index);
    }

    pub fn disconnect_matching(&mut self, is_match: impl Fn([Option<usize>; 2]) -> bool) {
        for index in (0..self.connections.len()).rev() {
            if is_match(self.get_replicas(index)) {
                self.disconnect(index);
            }
        }
    }

    pub fn get_replicas(&self, connection_index: usize) -> [Option<usize>; 2] {
        self.connections[connection_index].endpoints.each_ref().map(|endpoint| Some(endpoint.replica.as_ref()?.0))
    }

    /// Returns whether any round ran. It stops after each round of a reupload, so that the test can
    /// interleave other operations.
    pub fn run_rounds(&mut self) -> bool {
        let mut round_count = 0;
        while let Some(round) = self.authority.prepare_round(&mut self.log, NOW_MS).unwrap() {
            round_count += 1;
            assert!(round_count < 1000, "the authority never becomes idle");
            if let Round::Append(append) = round {
                self.coverage.max_append_bytes = self.coverage.max_append_bytes.max(append.get_encoded_bytes());
                assert!(self.log.apply(&append).unwrap());
            }
            self.authority.finish_round(&mut self.log).unwrap();
            let is_held = restore::get_awaited_devices(&mut self.log).unwrap().is_some();
            if self.overrides_holds && is_held {
                self.authority.open_session(OVERRIDE_SESSION, Principal::for_cloud(Role::Owner));
                let request = Request::Restore(restore::Request::OverrideHold);
                self.authority.receive(OVERRIDE_SESSION, Message::Request { id: 0, request });
            }
            if is_reupload_running(&mut self.log).unwrap() {
                self.coverage.unheld_reupload_count += u64::from(!is_held);
                break;
            }
        }
        round_count > 0
    }

    /// Gives one end up to `message_count` messages, and lets it send one. Returns whether
    /// anything happened. An error closes the connection.
    pub fn run_step(&mut self, connection_index: usize, side: usize, message_count: usize) -> Result<bool, Error> {
        let connection = &mut self.connections[connection_index];
        let (session, endpoint) = (connection.session, &mut connection.endpoints[side]);
        let incoming: Vec<Message> = endpoint.inbox.drain(..message_count.min(endpoint.inbox.len())).collect();
        let mut has_progress = !incoming.is_empty();
        let outgoing = if let Some((index, exchange)) = &mut endpoint.replica {
            let step = exchange.run_step(&self.stores[*index], incoming, 1);
            connection.is_synchronized |= side == 0 && step.events.contains(&Event::Synchronized);
            self.coverage.rewind_count +=
                step.events.iter().filter(|event| matches!(event, Event::Rewound { .. })).count() as u64;
            if let Some(error) = step.error {
                self.disconnect(connection_index);
                return Err(error);
            }
            step.messages
        } else {
            incoming.into_iter().for_each(|message| self.authority.receive(session, message));
            has_progress |= self.run_rounds();
            self.authority.poll_message(&mut self.log, session).unwrap().into_iter().collect()
        };
        let is_peer = self.get_replicas(connection_index)[1].is_some();
        outgoing.iter().for_each(|message| self.coverage.record_message(message, is_peer));
        let has_moved = has_progress || !outgoing.is_empty();
        let Connection { endpoints, remaining_bytes, .. } = &mut self.connections[connection_index];
        for message in outgoing {
            let frame = postcard::to_stdvec(&message).unwrap();
            let byte_count = frame.len().min(remaining_bytes[side]);
            remaining_bytes[side] -= byte_count;
            self.coverage.frame_bytes += byte_count;
            let inbox = &mut endpoints[1 - side].inbox;
            // A large frame is slow, so a preview precedes it.
            let previewed_bytes = if frame.len() >= 8 * MIN_PREVIEWED_BYTES { byte_count / 2 } else { 0 };
            // A prefix that ends within the frame's header yields none.
            let first_preview = build_preview(&frame[..previewed_bytes], 0);
            let previewed_bytes = if first_preview.is_some() { previewed_bytes } else { 0 };
            inbox.extend(first_preview);
            if byte_count == frame.len() {
                inbox.push_back(message);
            } else if frame.len() >= MIN_PREVIEWED_BYTES {
                let preview = build_preview(&frame[..byte_count], previewed_bytes);
                if self.withholds_last_preview { self.withheld_preview = preview } else { inbox.extend(preview) }
            }
        }
        Ok(has_moved)
    }

    fn run_until_idle(&mut self, connection_index: usize) -> Result<(), Error> {
        let (replicas, mut step_count) = (self.get_replicas(connection_index), 0);
        while self.run_step(connection_index, 0, usize::MAX)? | self.run_step(connection_index, 1, usize::MAX)? {
            step_count += 1;
            assert!(step_count < 5000, "the session of replicas {replicas:?} never becomes idle");
        }
        Ok(())
    }

    /// Runs a new connection until it is idle, and closes it.
    pub fn try_sync(&mut self, index: usize, peer: Option<usize>) -> Result<(), Error> {
        let connection_index = self.connect(index, peer);
        self.run_until_idle(connection_index)?;
        assert!(
            self.connections[connection_index].is_synchronized,
            "the session of replica {index} with {peer:?} stalled"
        );
        self.disconnect(connection_index);
        Ok(())
    }

    pub fn sync_cloud(&mut self, index: usize) {
        self.try_sync(index, None).unwrap();
    }

    /// Syncs every replica with the cloud until none changes the log.
    pub fn sync_all(&mut self) {
        self.disconnect_matching(|_| true);
        for _ in 0..3 {
            (0..self.stores.len()).for_each(|index| self.sync_cloud(index));
        }
    }
}

impl Coverage {
    fn record_message(&mut self, message: &Message, is_peer: bool) {
        self.delivered_bytes += message.get_bulk_bytes() as u64;
        match message {
            Message::Log(chunk) => {
                self.staged_chunk_count += u64::from(chunk.required_head.is_some());
                self.assignment_count += chunk.assignments.len() as u64;
            }
            Message::Seen(seen) => self.keepalive_count += u64::from(seen.is_empty()),
            Message::Writes(writes) => {
                let entries = writes.batch.iter_entries();
                self.elided_value_count += entries.filter(|entry| entry.header.operation == Operation::Retire).count();
            }
            Message::Fragment(Fragment { kind: FragmentKind::Windowed { .. }, .. }) => self.fragment_count += 1,
            Message::Fragment(Fragment { kind: FragmentKind::Remainder { .. }, .. }) => self.remainder_count += 1,
            Message::CatchUpEnd(end) => {
                self.required_batch_count += u64::from(end.writes.is_some());
                self.catch_up_end_count += 1;
                self.peer_catch_up_count += u64::from(is_peer);
            }
            Message::Hello(hello) => self.resumed_catch_up_count += u64::from(hello.staged.is_some()),
            _ => {}
        }
    }
}

//! A [`World`] whose cloud has a continuous archive, which advances only when a test says so.

use std::ops::{Deref, DerefMut};

use homestate::{
    CloseReason, DeviceId, Exchange, Principal, Role,
    action::{Action, Executor},
    exchange::Event,
};
use homestate_authority::{Authority, begin_generation};
use homestate_core::{
    self as core, EpochId, membership,
    memory_log::MemoryLog,
    request::{Request, Response},
    restore::{self, ArchiveProgress, Generation, RestoreSource},
    wire::Message,
};

use crate::world::*;

/// Sessions of the operator whose replies may wait for the archive.
const FIRST_CALL_ID: u64 = 1 << 32;

pub struct ArchivedWorld {
    world: World,
    archive: MemoryLog,
    generation: u64,
    call_count: u64,
}

/// A cluster that a restore has replaced. It still runs, and its archive no longer advances.
pub struct OldCluster {
    log: MemoryLog,
    authority: Authority,
}

impl Deref for ArchivedWorld {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for ArchivedWorld {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

/// An action with a device effect. All such actions have one idempotency key.
pub fn build_payment(request_id: &str) -> Action {
    Action { idempotency_key: Some("invoice".into()), executor: Executor::Device, ..Action::new(request_id, "book") }
}

pub fn build_removal(index: usize) -> Request {
    Request::Membership(membership::Request::RemoveDevice { device: get_device_id(index) })
}

impl ArchivedWorld {
    /// The laptop and the phone are owners, and both are active.
    pub fn create() -> Self {
        Self::new(World::create_with_devices(2))
    }

    /// Starts the archive, and activates every device of `world`.
    pub fn new(world: World) -> Self {
        let mut world = Self { archive: world.log.clone(), world, generation: 0, call_count: 0 };
        world.advance_archive();
        (0..world.devices.len()).for_each(|index| world.activate(index));
        world
    }

    /// Archives the whole log, and delivers what waited for it.
    pub fn advance_archive(&mut self) {
        self.archive = self.log.clone();
        let head = self.get_head();
        self.authority.set_archive_progress(ArchiveProgress::Through(head));
        self.deliver_messages();
    }

    /// Synchronizes a store that is not active, with an archive that keeps up.
    pub fn activate(&mut self, index: usize) {
        self.connect(index);
        self.advance_archive();
        self.disconnect(index);
        self.advance_archive();
    }

    /// Restores the archive's end in the next generation.
    pub fn restore(&mut self) -> OldCluster {
        (0..self.devices.len()).for_each(|index| self.disconnect(index));
        let mut old_cluster = OldCluster { log: self.archive.clone(), authority: Authority::new(EpochId(1)) };
        self.switch_cluster(&mut old_cluster);
        self.generation += 1;
        let (generation, epoch) = (Generation(self.generation), EpochId(self.generation << 40));
        let mut log = self.archive.clone();
        let append = begin_generation(&mut log, generation, RestoreSource::ArchiveEnd, epoch, self.now_ms);
        assert!(log.apply(&append.unwrap().unwrap()).unwrap());
        let archived_head = self.get_head();
        self.restore_cloud(log);
        self.authority.set_archive_progress(ArchiveProgress::Through(archived_head));
        old_cluster
    }

    /// Exchanges the cluster that the devices reach with `other`.
    pub fn switch_cluster(&mut self, other: &mut OldCluster) {
        std::mem::swap(&mut self.world.log, &mut other.log);
        std::mem::swap(&mut self.world.authority, &mut other.authority);
    }

    /// Returns the indices of the devices that the hold awaits.
    pub fn list_awaited(&mut self) -> Vec<usize> {
        let devices = restore::get_awaited_devices(&mut self.log).unwrap().unwrap_or_default();
        devices.into_iter().map(|DeviceId(id)| id as usize - 1).collect()
    }

    /// Sends a request of the operator, and returns the id with which to call [`Self::poll_call`].
    pub fn start_call(&mut self, request: Request) -> u64 {
        self.call_count += 1;
        let id = FIRST_CALL_ID + self.call_count;
        self.authority.open_session(id, Principal::for_cloud(Role::Owner));
        self.authority.receive(id, Message::Request { id, request });
        self.run_rounds();
        id
    }

    pub fn poll_call(&mut self, id: u64) -> Option<core::Result<Response>> {
        self.run_rounds();
        match self.authority.poll_reply(id)? {
            Message::Response { result, .. } => Some(result),
            other => panic!("the authority answered a call with {other:?}"),
        }
    }

    /// Sends `request` in a new session of the device. Returns its response, if one arrives before the session ends or
    /// stalls, and why the cloud closed the session.
    pub fn send_from_device(
        &mut self,
        index: usize,
        request: Request,
    ) -> (Option<core::Result<Response>>, Option<CloseReason>) {
        self.call_count += 1;
        let (session, mut exchange) = (FIRST_CALL_ID + self.call_count, Exchange::for_cloud());
        let principal = self.get_store(index).get_principal().clone();
        self.authority.open_session(session, principal);
        exchange.send_request(request);
        let (mut incoming, mut response) = (Vec::new(), None);
        let close_reason = loop {
            let step = exchange.run_step(self.get_store(index), incoming, usize::MAX);
            for event in step.events {
                if let Event::Response { result, .. } = event {
                    response = Some(result);
                }
            }
            match step.error {
                Some(homestate::Error::Closed(reason)) => break Some(reason),
                error => assert!(error.is_none(), "{error:?}"),
            }
            step.messages.into_iter().for_each(|message| self.authority.receive(session, message));
            self.run_rounds();
            let World { authority, log, .. } = &mut self.world;
            incoming = std::iter::from_fn(|| authority.poll_message(log, session).unwrap()).collect();
            if incoming.is_empty() {
                break None;
            }
        };
        self.authority.close_session(session);
        (response, close_reason)
    }
}

use std::{cell::RefCell, collections::VecDeque};

use homestate_core::{
    ActorId, Cursor, DeviceId, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    escrow::Directive,
    log::HouseholdLog,
    membership,
    memory_log::MemoryLog,
    record::Append,
    request::Response,
    restore::ArchiveProgress,
    view::ItemView,
    wire::{Hello, Writes},
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::NodeResult;

/// It discards its output, so it acknowledges no fragment.
struct TestConnection {
    input: VecDeque<Message>,
    queued_bytes: usize,
}

impl OutputBuffer for TestConnection {
    fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    fn is_flushed(&self) -> bool {
        self.queued_bytes == 0
    }
}

#[derive(Default)]
struct TestIo {
    log: RefCell<MemoryLog>,
    proposed: RefCell<Option<Append>>,
}

impl HostIo for TestIo {
    type Connection = TestConnection;
    type Caller = ();
    type Charge = ();

    fn get_limits(&self) -> &Limits {
        &Limits::PRODUCTION
    }

    fn get_shard_time_ms(&self) -> NodeResult<i64> {
        Ok(0)
    }

    fn get_directive(&self) -> Option<Directive> {
        None
    }

    fn get_archive_progress(&self) -> ArchiveProgress {
        ArchiveProgress::Disabled
    }

    fn get_store_idle_timeout_ms(&self) -> u64 {
        1_000
    }

    fn has_log(&self) -> bool {
        true
    }

    fn with_log<T>(&self, operation: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>) -> NodeResult<T> {
        Ok(operation(&mut *self.log.borrow_mut())?)
    }

    fn observe_append(&self, append: &Append) {
        self.proposed.replace(Some(append.clone()));
    }

    fn receive_message(&self, connection: &mut TestConnection) -> Result<Option<(Message, usize)>, Ending> {
        Ok(connection.input.pop_front().map(|message| {
            let byte_count = postcard::to_stdvec(&message).unwrap().len();
            (message, byte_count)
        }))
    }

    fn queue_message(&self, connection: &mut TestConnection, message: Message) -> Result<(), Ending> {
        connection.queued_bytes += postcard::to_stdvec(&message).unwrap().len();
        Ok(())
    }

    fn flush_output(&self, connection: &mut TestConnection) -> Result<(), Ending> {
        connection.queued_bytes = 0;
        Ok(())
    }

    fn end_session(&self, device: DeviceId, _: TestConnection, ending: Ending) {
        panic!("the session of device {device} ended with {ending:?}");
    }

    fn answer_call(&self, (): (), result: NodeResult<Response>) {
        result.unwrap();
    }

    fn charge_bytes(&self, _: usize) {}

    fn check_overload(&self) -> Option<CloseReason> {
        None
    }

    fn has_permit_waiters(&self) -> bool {
        false
    }
}

struct TestDriver {
    io: TestIo,
    host: Host<TestConnection, (), ()>,
}

impl TestDriver {
    fn submit_call(&mut self, request: Request) {
        self.host.submit_call(&self.io, 0, Principal::for_cloud(Role::Owner), request, ());
    }

    /// Runs `round_count` rounds without a pause between them. Each permit is granted during the round that follows its request.
    fn run_rounds(&mut self, round_count: usize) {
        for _ in 0..round_count {
            self.submit_call(Request::Contract(contract::Request::GetOutbox));
            if let Some(append) = self.io.proposed.take() {
                assert!(self.io.log.borrow_mut().apply(&append).unwrap());
            }
            let round_result = self.host.is_round_in_flight().then_some(Ok(()));
            self.host.run_step(&self.io, Input { round_result, ..Input::default() }).unwrap();
            if self.host.keepalive_start_ms.is_some() {
                self.host.run_step(&self.io, Input { has_permit: true, ..Input::default() }).unwrap();
            }
        }
    }

    /// Enrolls the device `id`, which uploads `write_count` values of 1,000 incompressible bytes.
    fn connect_device(&mut self, id: u64, write_count: u64) {
        let (device, secret_hash, member, role) = (DeviceId(id), [id as u8; 32], "gisela".to_owned(), Role::Owner);
        let invite = membership::Request::CreateInvite { secret_hash, member: member.clone(), role, lifetime_ms: 9 };
        let enrollment =
            membership::Request::Enroll { secret_hash, device, name: id.to_string(), key_hash: secret_hash };
        [invite, enrollment].into_iter().for_each(|request| self.submit_call(Request::Membership(request)));
        self.run_rounds(2);
        let (mut builder, mut random, mut value) = (BatchBuilder::default(), StdRng::seed_from_u64(id), [0; 1000]);
        for sequence in 1..=write_count {
            random.fill(&mut value[..]);
            let header = WriteHeader {
                version: Version { actor: ActorId(id), sequence },
                device,
                operation: Operation::Put,
                key: &format!("{id}/{sequence}"),
                supersedes: Default::default(),
                read_position: 0,
                timestamp_ms: 0,
                ends_transaction: true,
            };
            builder.push(&header, &value);
        }
        let hello = Message::Hello(Hello { is_paced: true, ..Hello::default() });
        let writes = Message::Writes(Writes { cursor: Cursor::default(), batch: builder.finish() });
        let connection = TestConnection { input: [hello, writes, Message::BacklogEnd].into(), queued_bytes: 0 };
        self.host.open_session(&self.io, 0, Principal { device, member, role }, connection);
    }
}

#[test]
fn download_with_a_full_window_does_not_starve_an_upload_under_continuous_rounds() {
    let mut driver = TestDriver { io: TestIo::default(), host: Host::new(HouseholdId::default(), EpochId(77)) };
    let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
    let creation = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: vec![] };
    driver.submit_call(Request::Membership(creation));
    // The second upload fills the first device's window, and the third leaves it more than a live push behind.
    for id in 1..=4 {
        driver.connect_device(id, 100);
        driver.run_rounds(20);
        assert!(!driver.io.log.borrow_mut().get_item(&format!("{id}/100")).unwrap().is_absent(), "device {id}");
    }
}

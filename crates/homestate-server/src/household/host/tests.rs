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

/// It acknowledges no fragment.
#[derive(Default)]
struct TestConnection {
    input: VecDeque<Message>,
    queued_bytes: usize,
    ping_count: usize,
    heartbeat_count: usize,
    log_count: usize,
    /// No flush empties the queue.
    is_congested: bool,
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
    endings: RefCell<Vec<Ending>>,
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
        connection.ping_count += usize::from(matches!(message, Message::Ping { .. }));
        connection.heartbeat_count += usize::from(message == Message::Heartbeat);
        connection.log_count += usize::from(matches!(message, Message::Log(_)));
        connection.queued_bytes += postcard::to_stdvec(&message).unwrap().len();
        Ok(())
    }

    fn flush_output(&self, connection: &mut TestConnection) -> Result<(), Ending> {
        connection.queued_bytes = usize::from(connection.is_congested);
        Ok(())
    }

    fn end_session(&self, _: DeviceId, _: TestConnection, ending: Ending) {
        self.endings.borrow_mut().push(ending);
    }

    fn answer_call(&self, (): (), result: NodeResult<Response>) {
        result.unwrap();
    }

    fn charge_upload(&self, _: usize) {}

    fn check_overload(&self, _: &TestConnection, _: usize) -> Option<CloseReason> {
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
    fn create_household() -> Self {
        let mut driver = Self { io: TestIo::default(), host: Host::new(HouseholdId::default(), EpochId(77)) };
        let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
        let creation = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: vec![] };
        driver.submit_call(Request::Membership(creation));
        driver
    }

    /// Runs the steps that the host asks for in `times_ms`, and one at its start.
    fn run_timers(&mut self, times_ms: std::ops::Range<u64>) {
        let mut wake_ms = Some(times_ms.start);
        while let Some(now_ms) = wake_ms.filter(|wake_ms| times_ms.contains(wake_ms)) {
            wake_ms = self.host.run_step(&self.io, Input { now_ms, ..Input::default() }).unwrap().wake_ms;
        }
    }

    fn open_second_session(&mut self, id: u64) {
        let input = [Message::Hello(Hello::default()), Message::BacklogEnd].into();
        let principal = Principal { device: DeviceId(id), member: "gisela".to_owned(), role: Role::Owner };
        self.host.open_session(&self.io, 0, principal, TestConnection { input, ..TestConnection::default() });
        self.run_rounds(3);
    }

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
        let connection = TestConnection { input: [hello, writes, Message::BacklogEnd].into(), ..Default::default() };
        self.host.open_session(&self.io, 0, Principal { device, member, role }, connection);
    }
}

#[test]
fn download_with_a_full_window_does_not_starve_an_upload_under_continuous_rounds() {
    let mut driver = TestDriver::create_household();
    // The second upload fills the first device's window, and the third leaves it more than a live push behind.
    for id in 1..=4 {
        driver.connect_device(id, 100);
        driver.run_rounds(20);
        assert!(!driver.io.log.borrow_mut().get_item(&format!("{id}/100")).unwrap().is_absent(), "device {id}");
    }
    assert!(driver.io.endings.borrow().is_empty());
}

#[test]
fn a_new_session_ends_only_the_older_ones_of_its_device_that_do_not_answer() {
    let mut driver = TestDriver::create_household();
    [1, 2].into_iter().for_each(|id| driver.connect_device(id, 1));
    driver.run_rounds(3);
    (0..2).for_each(|_| driver.open_second_session(1));
    let ids: Vec<_> = driver.host.sessions.iter().map(|session| session.id).collect();
    assert_eq!(Vec::from_iter(driver.host.sessions.iter().map(|session| session.connection.ping_count)), [1, 0, 1, 0]);
    driver.host.sessions[0].connection.input.push_back(Message::Pong { id: 0, head: 0 });
    driver.run_timers(0..Limits::PRODUCTION.displacement_timeout_ms);
    assert!(driver.io.endings.borrow().is_empty());
    driver.run_timers(Limits::PRODUCTION.displacement_timeout_ms..3_600_000);
    assert_eq!(Vec::from_iter(driver.host.sessions.iter().map(|session| session.id)), [ids[0], ids[1], ids[3]]);
    assert!(matches!(driver.io.endings.borrow()[..], [Ending::Abort]));
}

#[test]
fn a_cancelled_hedge_does_not_end_the_session_whose_ping_waits_behind_a_download() {
    let mut driver = TestDriver::create_household();
    driver.connect_device(1, 1);
    driver.run_rounds(3);
    let active_id = driver.host.sessions[0].id;
    driver.open_second_session(1);
    driver.host.sessions.iter_mut().find(|session| session.id != active_id).unwrap().ending = Some(Ending::Reset);
    driver.run_timers(0..3_600_000);
    assert_eq!(Vec::from_iter(driver.host.sessions.iter().map(|session| session.id)), [active_id]);
    assert!(matches!(driver.io.endings.borrow()[..], [Ending::Reset]));
}

#[test]
fn a_fifth_session_of_a_device_closes_its_oldest_at_once() {
    let mut driver = TestDriver::create_household();
    driver.connect_device(1, 1);
    driver.run_rounds(3);
    let oldest_id = driver.host.sessions[0].id;
    (0..4).for_each(|_| driver.open_second_session(1));
    assert!(driver.host.sessions.iter().all(|session| session.id != oldest_id));
    assert!(matches!(driver.io.endings.borrow()[..], [Ending::Close(CloseReason::Unavailable)]));
}

#[test]
fn heartbeats_go_only_to_sessions_that_ask_and_silence_suspends_them_without_ending_the_session() {
    let mut driver = TestDriver::create_household();
    [1, 2].into_iter().for_each(|id| driver.connect_device(id, 1));
    driver.run_rounds(3);
    driver.host.sessions[0].connection.input.push_back(Message::SetHeartbeats { is_enabled: true });
    driver.run_timers(0..60_001);
    let list_counts = |driver: &TestDriver| {
        let connections = driver.host.sessions.iter().map(|session| &session.connection);
        Vec::from_iter(connections.map(|connection| (connection.heartbeat_count, connection.ping_count)))
    };
    assert_eq!(list_counts(&driver), [(30, 0), (0, 0)]);
    // A device sends nothing during a download, however long that takes.
    driver.run_timers(60_001..3_600_000);
    assert_eq!(list_counts(&driver), [(32, 0), (0, 0)]);
    assert!(driver.io.endings.borrow().is_empty());
    driver.host.sessions[0].connection.input.push_back(Message::Ping { id: 1 });
    driver.host.run_step(&driver.io, Input { now_ms: 3_600_000, ..Input::default() }).unwrap();
    assert_eq!(list_counts(&driver), [(33, 0), (0, 0)]);
}

#[test]
fn replies_that_fill_the_link_do_not_starve_the_download() {
    let mut driver = TestDriver::create_household();
    driver.connect_device(1, 0);
    driver.run_rounds(5);
    let connection = &mut driver.host.sessions[0].connection;
    (connection.is_congested, connection.queued_bytes, connection.log_count) = (true, 1, 0);
    driver.submit_call(Request::Contract(contract::Request::SetPolicy(Default::default())));
    for id in 0..2 * session::MAX_REPLIES_AHEAD_OF_LOG as u64 {
        let request = Request::Contract(contract::Request::ListApprovals { after: None });
        driver.host.sessions[0].connection.input.push_back(Message::Request { id, request });
        driver.run_rounds(1);
    }
    assert_eq!(driver.host.sessions[0].connection.log_count, 1);
}

#[test]
fn only_a_short_catch_up_shares_the_write_of_the_first_reply() {
    for (write_count, is_shared) in [(100, true), (300, false)] {
        let mut driver = TestDriver::create_household();
        driver.connect_device(1, write_count);
        driver.run_rounds(3);
        let input = [Message::Hello(Hello::default()), Message::BacklogEnd].into();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        driver.host.open_session(&driver.io, 0, principal, TestConnection { input, ..TestConnection::default() });
        for _ in 0..3 {
            let round_result = driver.host.is_round_in_flight().then_some(Ok(()));
            driver.host.run_step(&driver.io, Input { round_result, ..Input::default() }).unwrap();
        }
        let connection = &driver.host.sessions.last().unwrap().connection;
        assert_eq!((connection.log_count > 0, connection.is_flushed()), (is_shared, true), "{write_count} writes");
    }
}

#[test]
fn round_of_a_ping_is_deferrable_until_a_request_waits_behind_it() {
    let mut driver = TestDriver::create_household();
    driver.connect_device(1, 1);
    driver.run_rounds(5);
    let mut run_step = |message: Option<Message>, round_result| {
        driver.host.sessions[0].connection.input.extend(message);
        let step = driver.host.run_step(&driver.io, Input { round_result, ..Input::default() }).unwrap();
        let barrier = step.proposal.map(|proposal| matches!(proposal, Proposal::ReadBarrier { is_deferrable: true }));
        (barrier, step.expedites_proposal)
    };
    let request = Message::Request { id: 1, request: Request::Contract(contract::Request::GetOutbox) };
    assert_eq!(run_step(None, Some(Ok(()))), (None, false));
    assert_eq!(run_step(Some(Message::Ping { id: 1 }), None), (Some(true), false));
    assert_eq!(run_step(None, None), (None, false));
    assert_eq!(run_step(Some(request), None), (None, true));
    assert_eq!(run_step(None, None), (None, false));
    assert_eq!(run_step(None, Some(Ok(()))), (Some(false), false));
}

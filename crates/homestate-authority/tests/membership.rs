//! Membership requests, evaluated by an authority on an in-memory log.

use homestate_authority::{Authority, Round};
use homestate_core::{
    DeviceId, EpochId, Error, HouseholdId, Principal, Result, Role,
    limits::MAX_DEVICES_PER_HOUSEHOLD,
    membership::{self, Request, Response},
    memory_log::MemoryLog,
    request,
    wire::Message,
};

const LIFETIME_MS: i64 = 1000;

#[derive(Default)]
struct Household {
    log: MemoryLog,
    now_ms: i64,
}

impl Household {
    fn create() -> Self {
        let mut household = Self::default();
        household.submit(build_creation("first")).unwrap();
        household
    }

    fn submit(&mut self, request: Request) -> Result<Response> {
        self.submit_as(Role::Owner, request)
    }

    fn submit_as(&mut self, role: Role, request: Request) -> Result<Response> {
        let mut authority = Authority::new(EpochId(1));
        authority.open_session(1, Principal::for_cloud(role));
        authority.receive(1, Message::Request { id: 1, request: request::Request::Membership(request) });
        if let Some(Round::Append(append)) = authority.prepare_round(&mut self.log, self.now_ms)? {
            assert!(self.log.apply(&append)?);
        }
        authority.finish_round(&mut self.log)?;
        match authority.poll_reply(1) {
            Some(Message::Response { result: Ok(request::Response::Membership(response)), .. }) => Ok(response),
            Some(Message::Response { result: Err(error), .. }) => Err(error),
            other => panic!("unexpected reply {other:?}"),
        }
    }

    fn create_invite(&mut self, secret: u8) {
        self.submit(build_invite(secret)).unwrap();
    }

    fn enroll(&mut self, secret: u8, key: u8) -> Result<Response> {
        let (device, name) = (DeviceId(key.into()), "phone".to_owned());
        self.submit(Request::Enroll { secret_hash: [secret; 32], device, name, key_hash: [key; 32] })
    }
}

fn build_creation(name: &str) -> Request {
    Request::CreateHousehold { name: name.to_owned(), external_id: None, time_zone: "UTC".to_owned(), setup: vec![] }
}

fn build_invite(secret: u8) -> Request {
    let member = "gisela".to_owned();
    Request::CreateInvite { secret_hash: [secret; 32], member, role: Role::Member, lifetime_ms: LIFETIME_MS }
}

#[test]
fn repeated_creation_keeps_the_first_record() {
    let response = Household::create().submit(build_creation("second")).unwrap();
    assert!(matches!(response, Response::Household { record, is_new: false } if record.name == "first"));
}

#[test]
fn invite_enrolls_one_key_and_tolerates_a_retry() {
    let mut household = Household::create();
    household.create_invite(1);
    let response = household.enroll(1, 7).unwrap();
    assert!(matches!(&response, Response::Device(record) if record.role == Role::Member && record.member == "gisela"));
    assert_eq!(household.enroll(1, 7).unwrap(), response);
    assert!(household.enroll(1, 8).unwrap_err().to_string().contains("already been used"));
    assert!(household.enroll(2, 8).unwrap_err().to_string().contains("unknown"));
    assert_eq!(membership::list_devices(&mut household.log).unwrap().len(), 1);
}

#[test]
fn expired_invite_is_refused_and_later_deleted() {
    let mut household = Household::create();
    household.create_invite(1);
    household.now_ms += LIFETIME_MS;
    assert!(household.enroll(1, 7).unwrap_err().to_string().contains("expired"));
    household.create_invite(2);
    assert_eq!(membership::list_invites(&mut household.log).unwrap().len(), 1);
}

#[test]
fn device_limit_counts_only_devices_that_are_not_removed() {
    let mut household = Household::create();
    let extra = MAX_DEVICES_PER_HOUSEHOLD as u8 + 1;
    for number in 1..=extra {
        household.create_invite(number);
        assert_eq!(household.enroll(number, number).is_ok(), number < extra);
    }
    household.submit(Request::RemoveDevice { device: DeviceId(1) }).unwrap();
    assert_eq!(membership::list_removed_devices(&mut household.log).unwrap(), [DeviceId(1)]);
    household.enroll(extra, extra).unwrap();
    assert!(matches!(household.enroll(1, 1), Err(Error::PermissionDenied(_))));
}

#[test]
fn member_cannot_change_membership() {
    let mut household = Household::create();
    for request in [build_invite(1), Request::RemoveDevice { device: DeviceId(1) }] {
        assert!(matches!(household.submit_as(Role::Member, request), Err(Error::PermissionDenied(_))));
    }
}

#[test]
fn invite_needs_an_existing_household() {
    assert!(matches!(Household::default().submit(build_invite(1)), Err(Error::NotFound(_))));
}

#[test]
fn external_id_names_the_first_candidate_until_it_is_released() {
    let mut directory = Household::default();
    let [first, second] = [1, 2].map(|suffix| HouseholdId { shard: 3, suffix });
    let reserve = |candidate| Request::ReserveExternalId { external_id: "customer-1".to_owned(), candidate };
    let release = |household| Request::ReleaseExternalId { external_id: "customer-1".to_owned(), household };
    assert_eq!(directory.submit(reserve(first)).unwrap(), Response::HouseholdId(first));
    directory.submit(release(second)).unwrap();
    assert_eq!(directory.submit(reserve(second)).unwrap(), Response::HouseholdId(first));
    directory.submit(release(first)).unwrap();
    assert_eq!(directory.submit(reserve(second)).unwrap(), Response::HouseholdId(second));
}

#[test]
fn request_without_a_store_is_not_deferred() {
    let member =
        Principal { device: DeviceId::for_sign_in("jonas", 0), member: "jonas".to_owned(), role: Role::Member };
    for principal in [Principal::for_cloud(Role::Member), member] {
        let mut authority = Authority::new(EpochId(1));
        authority.open_session(1, principal);
        authority.receive(1, Message::Request { id: 1, request: request::Request::Membership(build_invite(1)) });
        assert!(!authority.is_input_deferrable());
    }
}

//! An authority with its log and named devices, which prints the replies that a script can observe.

use homestate_authority::{Authority, Round, SessionId};
use homestate_core::{
    ActorId, DeviceId, EpochId, Knowledge, Principal, Result, Role, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    contract::{self, Action, ActionStatus, Policy},
    escrow::{self, BudgetDefinition, PeriodLength},
    log::LogSource,
    membership,
    memory_log::MemoryLog,
    request::{Request, Response},
    token::ReadToken,
    view::ItemView,
    wire::{Hello, Message, Writes},
};

const OPERATOR: SessionId = 0;
/// A Monday at noon.
const START_TIME_MS: i64 = 1_799_064_000_000;

/// Its index plus 1 is its device id, its actor and its session.
struct Device {
    name: String,
    role: Role,
    last_upload: Option<Writes>,
    write_count: u64,
    reads: Vec<ReadToken>,
}

pub struct Household {
    authority: Authority,
    pub log: MemoryLog,
    devices: Vec<Device>,
    now_ms: i64,
    leader_count: u64,
    pub output: String,
}

impl Household {
    pub fn create() -> Result<Self> {
        let (log, devices, output) = Default::default();
        let authority = Authority::new(EpochId(1));
        let mut household = Self { authority, log, devices, now_ms: START_TIME_MS, leader_count: 0, output };
        household.change_leader();
        let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
        let request = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: Vec::new() };
        household.send_request(OPERATOR, Request::Membership(request))?;
        Ok(household)
    }

    fn find_id(&self, name: &str) -> u64 {
        let index = self.devices.iter().position(|device| device.name == name);
        index.unwrap_or_else(|| panic!("the script has not enrolled {name}")) as u64 + 1
    }

    fn get_device(&mut self, id: u64) -> &mut Device {
        &mut self.devices[id as usize - 1]
    }

    fn get_name(&self, id: u64) -> &str {
        id.checked_sub(1).and_then(|index| self.devices.get(index as usize)).map_or("cloud", |device| &device.name)
    }

    pub fn change_leader(&mut self) {
        self.leader_count += 1;
        // The authority derives its actors from the epoch, and they must differ from those of the devices.
        self.authority = Authority::new(EpochId(self.leader_count << 48));
        self.authority.open_session(OPERATOR, Principal::for_cloud(Role::Owner));
    }

    pub fn advance_time(&mut self, duration_ms: i64) -> Result<()> {
        self.now_ms += duration_ms;
        self.run_rounds()
    }

    pub fn enroll_device(&mut self, name: &str, is_member: bool) -> Result<()> {
        let role = if is_member { Role::Member } else { Role::Owner };
        self.devices.push(Device { name: name.to_owned(), role, last_upload: None, write_count: 0, reads: Vec::new() });
        let (device, name) = (DeviceId(self.find_id(name)), name.to_owned());
        let secret_hash = [device.0 as u8; 32];
        for request in [
            membership::Request::CreateInvite { secret_hash, member: name.clone(), role, lifetime_ms: 1000 },
            membership::Request::Enroll { secret_hash, device, name: name.clone(), key_hash: secret_hash },
        ] {
            self.send_request(OPERATOR, Request::Membership(request))?;
        }
        self.connect_device(&name)
    }

    pub fn remove_device(&mut self, name: &str) -> Result<()> {
        let device = DeviceId(self.find_id(name));
        self.send_request(OPERATOR, Request::Membership(membership::Request::RemoveDevice { device }))
    }

    pub fn connect_device(&mut self, name: &str) -> Result<()> {
        let id = self.find_id(name);
        let principal = Principal { device: DeviceId(id), member: name.to_owned(), role: self.get_device(id).role };
        self.authority.open_session(id, principal);
        self.authority.receive(id, Message::Hello(Hello::default()));
        self.authority.receive(id, Message::BacklogEnd);
        self.run_rounds()
    }

    pub fn disconnect_device(&mut self, name: &str) {
        self.authority.close_session(self.find_id(name));
    }

    pub fn set_policy(&mut self, policy: Policy) -> Result<()> {
        self.send_request(OPERATOR, Request::Contract(contract::Request::SetPolicy(policy)))
    }

    pub fn set_budget(&mut self, name: &str, limit: u64) -> Result<()> {
        let definition = BudgetDefinition { limit, currency: "EUR".to_owned(), period: PeriodLength::Week, escrow: 0 };
        self.send_request(
            OPERATOR,
            Request::Contract(contract::Request::SetBudget { name: name.to_owned(), definition }),
        )
    }

    pub fn upload_write(&mut self, name: &str, key: &str, value: Option<&str>, is_concurrent: bool) -> Result<()> {
        let (id, cursor) = (self.find_id(name), self.log.get_head()?);
        let supersedes = if is_concurrent { Vec::new() } else { self.log.get_item(key)?.get_version_ids() };
        let device = self.get_device(id);
        device.write_count += 1;
        let header = WriteHeader {
            version: Version { actor: ActorId(id), sequence: device.write_count },
            device: DeviceId(id),
            operation: if value.is_some() { Operation::Put } else { Operation::Delete },
            key,
            supersedes: supersedes.into(),
            read_position: cursor.position,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        let mut builder = BatchBuilder::default();
        builder.push(&header, value.unwrap_or_default().as_bytes());
        device.last_upload = Some(Writes { batch: builder.finish(), cursor });
        self.relay_last_write(name, name)
    }

    pub fn relay_last_write(&mut self, name: &str, relay: &str) -> Result<()> {
        let writes = self.get_device(self.find_id(name)).last_upload.clone().expect("the device has written");
        self.authority.receive(self.find_id(relay), Message::Writes(writes));
        self.run_rounds()
    }

    pub fn read_prefix(&mut self, name: &str, prefix: &str) -> Result<()> {
        let knowledge = Knowledge { cursor: self.log.get_head()?, ..Knowledge::default() };
        self.get_device(self.find_id(name)).reads = vec![ReadToken::for_prefix(prefix, false, knowledge)];
        Ok(())
    }

    pub fn submit_action(&mut self, name: &str, action: Action) -> Result<()> {
        let id = self.find_id(name);
        let action = Action { reads: self.get_device(id).reads.clone(), ..action };
        self.send_request(id, Request::Contract(contract::Request::SubmitAction(action)))
    }

    pub fn request_status(&mut self, name: &str, request_id: &str) -> Result<()> {
        let request = contract::Request::GetStatus { request_id: request_id.to_owned() };
        self.send_request(self.find_id(name), Request::Contract(request))
    }

    pub fn print_item(&mut self, key: &str) -> Result<()> {
        let versions = self.log.get_item(key)?.versions.into_iter().map(|live| {
            let value = live.value.as_deref().map_or("deleted".into(), String::from_utf8_lossy);
            format!("{value} ({})", self.get_name(live.device.0))
        });
        let mut versions = Vec::from_iter(versions);
        versions.sort();
        self.output += &format!("{key} = [{}]\n", versions.join(", "));
        Ok(())
    }

    pub fn print_budget(&mut self, name: &str) -> Result<()> {
        let statuses = escrow::list_budget_statuses(&mut self.log, None)?;
        let status = statuses.iter().find(|status| status.name == name).expect("the script has set the budget");
        self.output += &format!("{name}: {} of {} spent\n", status.spent, status.limit);
        Ok(())
    }

    fn send_request(&mut self, session: SessionId, request: Request) -> Result<()> {
        self.authority.receive(session, Message::Request { id: 1, request });
        self.run_rounds()
    }

    /// Commits every due round, and prints the statuses, errors and closures that the sessions receive.
    fn run_rounds(&mut self) -> Result<()> {
        while let Some(round) = self.authority.prepare_round(&mut self.log, self.now_ms)? {
            if let Round::Append(append) = round {
                assert!(self.log.apply(&append)?);
            }
            self.authority.finish_round(&mut self.log)?;
        }
        for session in 0..=self.devices.len() as SessionId {
            while let Some(message) = self.authority.poll_message(&mut self.log, session)? {
                let text = match message {
                    Message::Response {
                        result: Ok(Response::Contract(contract::Response::Status(status))), ..
                    } => describe_status(&status),
                    Message::Response { result: Err(error), .. } => format!("error: {error}"),
                    Message::Close(reason) => format!("closed: {reason:?}"),
                    _ => continue,
                };
                self.output += &format!("{} <- {text}\n", self.get_name(session));
            }
        }
        Ok(())
    }
}

fn describe_status(status: &ActionStatus) -> String {
    let mut text = format!("{} {:?}", status.request_id, status.state);
    text.extend(status.reason.map(|reason| format!(" reason={reason:?}")));
    text.extend((!status.changed_keys.is_empty()).then(|| format!(" changed_keys={:?}", status.changed_keys)));
    text
}

//! An authority whose rounds commit at once.

use homestate_authority::{Authority, Round, SessionId};
use homestate_core::{
    DeviceId, EpochId, Principal, Role, membership, memory_log::MemoryLog, request::Request, wire::Message,
};

pub struct Cloud {
    pub log: MemoryLog,
    authority: Authority,
    last_session: SessionId,
}

pub fn build_principal(device: u64) -> Principal {
    Principal { device: DeviceId(device), member: "member".to_owned(), role: Role::Member }
}

impl Cloud {
    /// Creates an empty household.
    pub fn new() -> Self {
        let mut cloud = Self { log: MemoryLog::default(), authority: Authority::new(EpochId(7)), last_session: 0 };
        let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
        let creation = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: Vec::new() };
        let session = cloud.open_session(Principal::for_cloud(Role::Owner));
        cloud.exchange_messages(session, vec![Message::Request { id: 1, request: Request::Membership(creation) }]);
        cloud
    }

    pub fn open_session(&mut self, principal: Principal) -> SessionId {
        self.last_session += 1;
        self.authority.open_session(self.last_session, principal);
        self.last_session
    }

    /// Returns everything that the authority sends to `session` after receiving `messages`.
    pub fn exchange_messages(&mut self, session: SessionId, messages: Vec<Message>) -> Vec<Message> {
        let Self { log, authority, .. } = self;
        messages.into_iter().for_each(|message| authority.receive(session, message));
        while let Some(round) = authority.prepare_round(log, 0).expect("bad input closes only its session") {
            if let Round::Append(append) = round {
                assert_eq!(log.apply(&append), Ok(true), "the authority appended a batch that a replica rejects");
            }
            authority.finish_round(log).unwrap();
        }
        std::iter::from_fn(|| authority.poll_message(log, session).unwrap()).collect()
    }
}

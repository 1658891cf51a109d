//! The authority commits only what a Raft entry can hold and a device can decode.

use bytes::Bytes;
use homestate_core::{
    batch::Batch,
    contract::{self, Action, ActionState, ActionWrite, Attempt, Executor, Policy, Reason},
    limits::MAX_BATCH_VALUE_BYTES,
    record::Append,
};

use super::*;

const MAX_ENTRY_BYTES: usize = 32 << 20;
const VALUE_BYTES: usize = 1_000_000;

pub fn assert_within_limits(append: &Append) {
    assert!(append.get_encoded_bytes() < MAX_ENTRY_BYTES, "the entry has {} bytes", append.get_encoded_bytes());
    for record in &append.records {
        let value_bytes = record.batch.values.get_raw_length() as usize;
        assert!(value_bytes <= MAX_BATCH_VALUE_BYTES, "a record has {value_bytes} bytes of values");
    }
}

/// Returns [`VALUE_BYTES`] that do not compress.
fn generate_value(seed: usize) -> Bytes {
    let (mut state, mut value) = (seed as u64 + 1, Vec::with_capacity(VALUE_BYTES));
    while value.len() < VALUE_BYTES {
        state = state.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23) ^ value.len() as u64;
        value.extend_from_slice(&state.to_le_bytes());
    }
    value.into()
}

fn build_batch(device: u64, writes: impl IntoIterator<Item = (String, Option<Bytes>, Vec<Version>)>) -> Batch {
    let mut builder = BatchBuilder::default();
    for (sequence, (key, value, supersedes)) in (1..).zip(writes) {
        let header = WriteHeader {
            version: Version { actor: ActorId(device), sequence },
            device: DeviceId(device),
            operation: if value.is_some() { Operation::Put } else { Operation::Delete },
            key: &key,
            supersedes: supersedes.into(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: false,
        };
        builder.push(&header, &value.unwrap_or_default());
    }
    builder.finish()
}

fn build_write_request(indexes: std::ops::Range<usize>) -> Message {
    let build_write = |index| PreparedWrite {
        key: format!("photo/{index}"),
        value: Some(generate_value(index)),
        basis: CausalContext::default(),
    };
    Message::Request { id: indexes.start as u64, request: Request::Write(indexes.map(build_write).collect()) }
}

impl Cloud {
    fn send_contract_request(&mut self, session: SessionId, request: contract::Request) -> Result<()> {
        let replies =
            self.exchange_messages(session, [Message::Request { id: 1, request: Request::Contract(request) }]);
        let Some(Message::Response { result, .. }) = replies.into_iter().next() else { panic!("no response") };
        result.map(drop)
    }

    fn allow_all_kinds(&mut self) {
        let policy = Policy { kinds: [("*".to_owned(), Default::default())].into(), ..Policy::default() };
        self.send_contract_request(OPERATOR, contract::Request::SetPolicy(policy)).unwrap();
    }

    /// Stores `item_count` large items, removes the laptop, and returns its one transaction that deletes them all.
    fn prepare_unauthorized_deletes(&mut self, item_count: usize) -> Message {
        (0..item_count).for_each(|index| _ = self.exchange_messages(OPERATOR, [build_write_request(index..index + 1)]));
        self.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
        let items = self.log.list_items("photo/", None, usize::MAX).unwrap();
        let batch = build_batch(LAPTOP, items.iter().map(|item| (item.key.clone(), None, item.get_version_ids())));
        Message::Writes(Writes { cursor: Cursor::default(), batch })
    }

    fn assert_deletes_are_flagged(&mut self, item_count: usize) {
        for index in 0..item_count {
            let item = self.log.get_item(&format!("photo/{index}")).unwrap();
            assert!(item.is_conflict() && item.iter_values().eq([&generate_value(index)]), "photo/{index}");
        }
    }

    fn get_action_state(&mut self, request_id: &str, device: DeviceId) -> ActionState {
        contract::get_action_status(&mut self.log, request_id, device).unwrap().state
    }
}

#[test]
fn markers_of_one_transaction_may_exceed_an_entry() {
    let mut cloud = Cloud::new();
    let upload = cloud.prepare_unauthorized_deletes(35);
    cloud.exchange_messages(PHONE, [upload]);
    cloud.assert_deletes_are_flagged(35);
}

#[test]
fn each_new_leader_continues_the_markers_and_no_delete_precedes_the_last() {
    let mut cloud = Cloud::new();
    let upload = cloud.prepare_unauthorized_deletes(18);
    let mut leader_count = 0;
    while cloud.log.get_highest_sequence(ActorId(LAPTOP)).unwrap() == 0 {
        leader_count += 1;
        assert!(leader_count <= 18, "a leader added no marker");
        cloud.authority = Authority::new(EpochId(100 + leader_count));
        cloud.open_session(PHONE);
        cloud.authority.receive(PHONE, build_hello(Knowledge::default()));
        cloud.authority.receive(PHONE, upload.clone());
        let Some(Round::Append(append)) = cloud.authority.prepare_round(&mut cloud.log, 0).unwrap() else { panic!() };
        assert_within_limits(&append);
        assert!(cloud.log.apply(&append).unwrap());
    }
    assert!(leader_count > 1);
    cloud.assert_deletes_are_flagged(18);
}

#[test]
fn marker_follows_the_transaction_of_the_value_that_it_copies() {
    let mut cloud = Cloud::new();
    cloud.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
    let (head, put) = (cloud.log.get_head().unwrap().position, build_put(PHONE, 2, "rule"));
    cloud.upload(PHONE, &[build_put(PHONE, 1, "dependency"), put, build_successor(LAPTOP, 1, put, None)]);
    let records = cloud.log.read_records(head, usize::MAX).unwrap();
    let entries = records.iter().flat_map(|record| record.batch.iter_entries());
    let devices: Vec<_> = entries.map(|entry| entry.header.device).collect();
    assert_eq!(devices, [DeviceId(PHONE), DeviceId(PHONE), DeviceId::CLOUD, DeviceId(LAPTOP)]);
}

#[test]
fn marker_is_part_of_a_merged_transaction_that_has_the_value_that_it_copies() {
    let mut cloud = Cloud::new();
    cloud.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
    let (head, put) = (cloud.log.get_head().unwrap().position, build_put(PHONE, 2, "rule"));
    let upload = build_upload(&[build_put(PHONE, 1, "dependency"), put, build_successor(LAPTOP, 1, put, None)]);
    let (Message::Writes(Writes { cursor, batch }), mut builder) = (upload, BatchBuilder::default()) else { panic!() };
    let merged = batch.visit_writes(|entry, value| {
        builder.push(&WriteHeader { ends_transaction: false, ..entry.header }, value);
        Ok::<_, homestate_core::Error>(())
    });
    merged.unwrap();
    cloud.exchange_messages(PHONE, [Message::Writes(Writes { cursor, batch: builder.finish() })]);
    let records = cloud.log.read_records(head, usize::MAX).unwrap();
    let entries = records.iter().flat_map(|record| record.batch.iter_entries());
    let boundaries: Vec<_> = entries.map(|entry| entry.header.ends_transaction).collect();
    assert_eq!(boundaries, [false, false, false, true]);
    let item = cloud.log.get_item("rule").unwrap();
    assert!(item.is_conflict() && item.iter_values().eq(["value"]));
}

#[test]
fn concurrent_requests_may_exceed_an_entry() {
    let mut cloud = Cloud::new();
    let replies = cloud.exchange_messages(OPERATOR, (0..5).map(|group| build_write_request(7 * group..7 * group + 7)));
    assert_eq!(replies.iter().filter(|reply| matches!(reply, Message::Response { result: Ok(_), .. })).count(), 5);
}

#[test]
fn held_actions_that_become_due_together_may_exceed_an_entry() {
    let mut cloud = Cloud::new();
    cloud.allow_all_kinds();
    for group in 0..5 {
        let build_write = |index| ActionWrite { key: format!("photo/{index}"), value: Some(generate_value(index)) };
        let action = Action {
            writes: (7 * group..7 * group + 7).map(build_write).collect(),
            fresh_from: vec![DeviceId(PHONE)],
            executor: Executor::None,
            ..Action::new(group.to_string(), "store_photos")
        };
        cloud.send_contract_request(OPERATOR, contract::Request::SubmitAction(action)).unwrap();
        assert_eq!(cloud.get_action_state(&group.to_string(), DeviceId::CLOUD), ActionState::Held);
    }
    let wait_ids = contract::list_sync_wait_ids(&mut cloud.log, DeviceId(PHONE)).unwrap();
    let holder = homestate_core::escrow::HolderId(PHONE);
    cloud.send_contract_request(PHONE, contract::Request::Settle { holder, wait_ids }).unwrap();
    for group in 0..5 {
        assert_eq!(cloud.get_action_state(&group.to_string(), DeviceId::CLOUD), ActionState::Committed);
    }
}

#[test]
fn removal_of_a_device_that_fills_the_hold_index_fits_a_batch() {
    let mut cloud = Cloud::new();
    cloud.allow_all_kinds();
    let request_ids: Vec<_> = (0..contract::MAX_HELD_ACTIONS).map(|index| format!("{index:0256}")).collect();
    for request_id in &request_ids {
        let (fresh_from, executor) = (vec![DeviceId(PHONE)], Executor::None);
        let action = Action { fresh_from, executor, ..Action::new(request_id, "k".repeat(256)) };
        let submission = action.prepare(&mut cloud.log, DeviceId(LAPTOP)).unwrap();
        let request = contract::Request::Submit {
            submission: Box::new(submission),
            followers: Vec::new(),
            attempt: Attempt::default(),
        };
        cloud.send_contract_request(LAPTOP, request).unwrap();
    }
    cloud.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
    assert!(request_ids.iter().all(|id| cloud.get_action_state(id, DeviceId(LAPTOP)) == ActionState::Refused));
}

#[test]
fn action_that_exceeds_a_batch_is_an_error_and_is_refused_if_a_device_has_saved_it() {
    let mut cloud = Cloud::new();
    cloud.allow_all_kinds();
    let knowledge = cloud.log.get_knowledge().unwrap();
    let build_token = |index| ReadToken::for_item(&Item::new(format!("{index:k<1000}"), Vec::new()), knowledge.clone());
    let build_write = |index| ActionWrite { key: format!("photo/{index}"), value: Some(vec![0; 1_040_000].into()) };
    let mut action = Action {
        reads: (0..7_600).map(build_token).collect(),
        executor: Executor::Cloud,
        payload: Some(serde_json::from_str(&format!("\"{}\"", "p".repeat(1_000_000))).unwrap()),
        ..Action::new("large", "archive")
    };
    let mut submission = action.prepare(&mut cloud.log, DeviceId(LAPTOP)).unwrap();
    action.writes = (0..8).map(build_write).collect();
    let prepare_write = |ActionWrite { key, value }| PreparedWrite { key, value, basis: CausalContext::default() };
    submission.writes = action.writes.iter().cloned().map(prepare_write).collect();

    let error = cloud.send_contract_request(OPERATOR, contract::Request::SubmitAction(action)).unwrap_err();
    assert!(matches!(&error, Error::InvalidInput(cause) if cause.contains("the limit is 15728640 bytes")), "{error}");
    cloud
        .send_contract_request(
            LAPTOP,
            contract::Request::Submit {
                submission: Box::new(submission),
                followers: Vec::new(),
                attempt: Attempt::default(),
            },
        )
        .unwrap();
    let status = contract::get_action_status(&mut cloud.log, "large", DeviceId(LAPTOP)).unwrap();
    assert_eq!((status.state, status.reason), (ActionState::Refused, Some(Reason::Policy)));
}

#[test]
fn new_leader_continues_to_mark_the_actions_that_one_write_contests() {
    let mut cloud = Cloud::new();
    cloud.allow_all_kinds();
    let reads = vec![ReadToken::for_item(&Item::new("rule", Vec::new()), cloud.log.get_knowledge().unwrap())];
    let report = serde_json::json!({"outcome": "succeeded", "result": "r".repeat(16_000)}).to_string();
    let request_ids: Vec<_> = (0..1_100).map(|index| format!("action-{index}")).collect();
    for request_id in request_ids.iter().cloned() {
        let action = Action { reads: reads.clone(), executor: Executor::None, ..Action::new(&request_id, "book") };
        cloud.send_contract_request(OPERATOR, contract::Request::SubmitAction(action)).unwrap();
        let report = serde_json::from_str(&report).unwrap();
        cloud
            .send_contract_request(
                OPERATOR,
                contract::Request::Report { request_id, report, on_unread: Default::default() },
            )
            .unwrap();
    }
    cloud.authority.receive(PHONE, build_upload(&[build_put(PHONE, 1, "rule")]));
    let Some(Round::Append(append)) = cloud.authority.prepare_round(&mut cloud.log, 0).unwrap() else { panic!() };
    assert_within_limits(&append);
    assert!(cloud.log.apply(&append).unwrap());

    cloud.authority = Authority::new(EpochId(78));
    cloud.connect(LAPTOP, Knowledge::default());
    for request_id in &request_ids {
        assert!(contract::get_action_status(&mut cloud.log, request_id, DeviceId::CLOUD).unwrap().contested);
    }
}

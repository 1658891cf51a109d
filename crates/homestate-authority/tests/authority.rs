//! The authority's handling of sessions, driven message by message over an in-memory log.

mod size_limits;

use homestate_authority::{Authority, Round, SessionId};
use homestate_core::{
    ActorId, Cursor, DeviceId, EpochId, Error, Knowledge, Principal, Result, Role, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    erasure::{self, Erasure},
    item::{CausalContext, Item, PreparedWrite},
    log::LogSource,
    membership,
    memory_log::MemoryLog,
    record::{Append, Positions, Record},
    request::{Request, Response},
    system::{encode_value, is_system_key},
    token::{ReadSet, ReadToken, SelectorSet},
    view::ItemView,
    wire::{CloseReason, Hello, Message, Writes},
};

const OPERATOR: SessionId = 0;
const LAPTOP: u64 = 1;
const PHONE: u64 = 2;

struct Cloud {
    authority: Authority,
    log: MemoryLog,
}

/// A write by the device whose id, actor and session are all `device`. `None` deletes.
#[derive(Clone, Copy)]
struct Write {
    version: Version,
    key: &'static str,
    value: Option<&'static str>,
    supersedes: Option<Version>,
}

fn build_put(device: u64, sequence: u64, key: &'static str) -> Write {
    Write { version: Version { actor: ActorId(device), sequence }, key, value: Some("value"), supersedes: None }
}

fn build_successor(device: u64, sequence: u64, previous: Write, value: Option<&'static str>) -> Write {
    Write { value, supersedes: Some(previous.version), ..build_put(device, sequence, previous.key) }
}

fn build_upload(writes: &[Write]) -> Message {
    let mut builder = BatchBuilder::default();
    for write in writes {
        let header = WriteHeader {
            version: write.version,
            device: DeviceId(write.version.actor.0),
            operation: if write.value.is_some() { Operation::Put } else { Operation::Delete },
            key: write.key,
            supersedes: write.supersedes.into_iter().collect(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        builder.push(&header, write.value.unwrap_or_default().as_bytes());
    }
    Message::Writes(Writes { cursor: Cursor::default(), batch: builder.finish() })
}

fn build_hello(knowledge: Knowledge) -> Message {
    Message::Hello(Hello { knowledge, ..Hello::default() })
}

impl Cloud {
    /// Creates a household whose laptop and phone are enrolled and connected.
    fn new() -> Self {
        let mut cloud = Self { authority: Authority::new(EpochId(77)), log: MemoryLog::default() };
        cloud.authority.open_session(OPERATOR, Principal::for_cloud(Role::Owner));
        let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
        cloud.change_membership(membership::Request::CreateHousehold {
            name,
            external_id: None,
            time_zone,
            setup: vec![],
        });
        for device in [LAPTOP, PHONE] {
            let (secret_hash, member) = ([device as u8; 32], "gisela".to_owned());
            cloud.change_membership(membership::Request::CreateInvite {
                secret_hash,
                member,
                role: Role::Owner,
                lifetime_ms: 9,
            });
            let (name, key_hash) = (device.to_string(), secret_hash);
            cloud.change_membership(membership::Request::Enroll {
                secret_hash,
                device: DeviceId(device),
                name,
                key_hash,
            });
            cloud.connect(device, Knowledge::default());
        }
        cloud
    }

    fn change_membership(&mut self, request: membership::Request) {
        let replies =
            self.exchange_messages(OPERATOR, [Message::Request { id: 1, request: Request::Membership(request) }]);
        assert!(matches!(replies[..], [Message::Response { result: Ok(_), .. }]), "{replies:?}");
    }

    fn open_session(&mut self, device: u64) {
        let principal = Principal { device: DeviceId(device), member: "gisela".to_owned(), role: Role::Owner };
        self.authority.open_session(device, principal);
    }

    fn connect(&mut self, device: u64, knowledge: Knowledge) -> Vec<Message> {
        self.open_session(device);
        self.exchange_messages(device, [build_hello(knowledge), Message::BacklogEnd])
    }

    fn upload(&mut self, device: u64, writes: &[Write]) -> Vec<Message> {
        self.exchange_messages(device, [build_upload(writes)])
    }

    fn exchange_messages(&mut self, session: SessionId, messages: impl IntoIterator<Item = Message>) -> Vec<Message> {
        messages.into_iter().for_each(|message| self.authority.receive(session, message));
        while let Some(round) = self.authority.prepare_round(&mut self.log, 0).unwrap() {
            if let Round::Append(append) = round {
                size_limits::assert_within_limits(&append);
                assert!(self.log.apply(&append).unwrap());
            }
            self.authority.finish_round(&mut self.log).unwrap();
        }
        self.poll_messages(session)
    }

    fn poll_messages(&mut self, session: SessionId) -> Vec<Message> {
        std::iter::from_fn(|| self.authority.poll_message(&mut self.log, session).unwrap()).collect()
    }

    fn find_stale_keys(&mut self, token: ReadToken) -> Vec<String> {
        ReadSet::from_tokens(&mut self.log, &[token]).unwrap().find_stale_keys(&mut self.log).unwrap()
    }
}

#[test]
fn no_reply_leaves_before_its_round_commits() {
    let mut cloud = Cloud::new();
    cloud.poll_messages(LAPTOP);
    cloud.authority.receive(LAPTOP, build_upload(&[build_put(LAPTOP, 1, "a")]));
    assert!(matches!(cloud.authority.prepare_round(&mut cloud.log, 0), Ok(Some(Round::Append(_)))));
    assert_eq!(cloud.poll_messages(LAPTOP), []);
    assert!(cloud.authority.finish_round(&mut cloud.log).is_err(), "the append was never applied");
    assert_eq!(cloud.poll_messages(LAPTOP), []);
}

#[test]
fn uploader_receives_positions_and_other_devices_receive_content() {
    let mut cloud = Cloud::new();
    cloud.poll_messages(LAPTOP);
    let write = build_put(LAPTOP, 1, "a");
    let [Message::Seen(seen), Message::Log(own)] = &cloud.upload(LAPTOP, &[write])[..] else { panic!() };
    assert!(seen.contains(write.version));
    assert_eq!((own.records.len(), own.assignments.len()), (0, 1));
    let [Message::Log(other)] = &cloud.poll_messages(PHONE)[..] else { panic!() };
    assert_eq!((other.records.len(), other.assignments.len()), (1, 0));
}

#[test]
fn relayed_duplicate_is_recognized_after_compaction() {
    let mut cloud = Cloud::new();
    let first = build_put(LAPTOP, 1, "a");
    let second = build_successor(LAPTOP, 2, first, Some("second"));
    cloud.upload(LAPTOP, &[first, second]);
    cloud.log.compact().unwrap();
    let head = cloud.log.get_head().unwrap().position;
    cloud.upload(PHONE, &[first, build_put(PHONE, 1, "b")]);
    assert_eq!(cloud.log.get_head().unwrap().position, head + 1);
    assert_eq!(cloud.log.get_item("a").unwrap().get_version_ids(), [second.version]);
}

#[test]
fn upload_with_a_missing_predecessor_closes_only_its_session() {
    let mut cloud = Cloud::new();
    let replies = cloud.upload(LAPTOP, &[build_put(LAPTOP, 2, "a")]);
    assert!(matches!(replies[..], [Message::Close(CloseReason::Failed(Error::Protocol(_)))]), "{replies:?}");
    cloud.upload(PHONE, &[build_put(PHONE, 1, "b")]);
    assert!(cloud.log.get_item("a").unwrap().is_absent() && !cloud.log.get_item("b").unwrap().is_absent());
}

#[test]
fn prefix_read_is_stale_for_an_unseen_write_and_not_for_the_readers_own() {
    let mut cloud = Cloud::new();
    let own_write = build_put(LAPTOP, 1, "rule/aisle");
    let knowledge =
        Knowledge { cursor: cloud.log.get_head().unwrap(), unpositioned: [own_write.version].into_iter().collect() };
    cloud.upload(PHONE, &[build_put(PHONE, 1, "rule/no-red-eye")]);
    cloud.upload(LAPTOP, &[own_write]);
    assert_eq!(cloud.find_stale_keys(ReadToken::for_prefix("rule/", false, knowledge.clone())), ["rule/no-red-eye"]);
    assert!(cloud.find_stale_keys(ReadToken::for_prefix("rule/a", false, knowledge)).is_empty());
}

#[test]
fn purge_flags_an_old_put_and_invalidates_only_the_reads_that_it_hides() {
    let mut cloud = Cloud::new();
    let (deleted, retained) = (build_put(PHONE, 1, "deleted"), build_put(PHONE, 2, "retained"));
    cloud.upload(PHONE, &[deleted, retained]);
    let knowledge = cloud.log.get_knowledge().unwrap();
    let [deleted_token, retained_token] = [deleted, retained]
        .map(|write| ReadToken::for_item(&cloud.log.get_item(write.key).unwrap(), knowledge.clone()));
    cloud.upload(PHONE, &[build_successor(PHONE, 3, deleted, None)]);
    cloud.log.retained_tombstone_count = Some(0);
    cloud.exchange_messages(PHONE, [Message::Ping { id: 1 }]);
    cloud.log.compact().unwrap();
    assert_eq!(cloud.log.get_item("deleted").unwrap().versions, []);

    assert_eq!(cloud.find_stale_keys(deleted_token), ["deleted"]);
    assert!(cloud.find_stale_keys(retained_token).is_empty());
    assert_eq!(cloud.find_stale_keys(ReadToken::for_prefix("d", false, knowledge)), ["d"]);

    let overwrites =
        [(1, deleted), (2, retained)].map(|(sequence, old)| build_successor(LAPTOP, sequence, old, Some("new")));
    cloud.upload(LAPTOP, &overwrites);
    assert!(cloud.log.get_item("deleted").unwrap().is_conflict());
    assert!(!cloud.log.get_item("retained").unwrap().is_conflict());
}

#[test]
fn put_of_the_cloud_service_from_below_the_purge_horizon_is_flagged() {
    let mut cloud = Cloud::new();
    let deleted = build_put(PHONE, 1, "deleted");
    cloud.upload(PHONE, &[deleted]);
    let basis =
        CausalContext { supersedes: vec![deleted.version], read_position: cloud.log.get_head().unwrap().position };
    cloud.upload(PHONE, &[build_successor(PHONE, 2, deleted, None)]);
    cloud.log.retained_tombstone_count = Some(0);
    cloud.exchange_messages(PHONE, [Message::Ping { id: 1 }]);
    assert_eq!(cloud.log.get_item("deleted").unwrap().versions, []);

    let write = PreparedWrite { key: "deleted".into(), value: Some("new".into()), basis };
    cloud.exchange_messages(OPERATOR, [Message::Request { id: 2, request: Request::Write(vec![write]) }]);
    assert!(cloud.log.get_item("deleted").unwrap().is_conflict());
}

#[test]
fn removed_device_is_disconnected_and_its_relayed_delete_is_flagged() {
    let mut cloud = Cloud::new();
    let rule = build_put(PHONE, 1, "rule");
    cloud.upload(PHONE, &[rule]);
    cloud.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
    assert_eq!(cloud.poll_messages(LAPTOP), [Message::EraseStore, Message::Close(CloseReason::DeviceRemoved)]);
    assert_eq!(
        cloud.connect(LAPTOP, Knowledge::default()),
        [Message::EraseStore, Message::Close(CloseReason::DeviceRemoved)]
    );
    cloud.upload(PHONE, &[build_successor(LAPTOP, 1, rule, None)]);
    let item = cloud.log.get_item("rule").unwrap();
    assert!(item.is_conflict() && item.iter_values().eq(["value"]), "{item:?}");
}

#[test]
fn write_of_the_cloud_service_without_a_read_supersedes_its_own_version_and_no_marker() {
    let mut cloud = Cloud::new();
    let rule = build_put(PHONE, 1, "rule");
    cloud.upload(PHONE, &[rule]);
    cloud.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
    cloud.upload(PHONE, &[build_successor(LAPTOP, 1, rule, Some("unauthorized"))]);
    for (epoch, value) in [(78, "first"), (79, "second")] {
        cloud.authority = Authority::new(EpochId(epoch));
        cloud.authority.open_session(OPERATOR, Principal::for_cloud(Role::Owner));
        let item = cloud.log.get_item("rule").unwrap();
        let basis = cloud.log.get_caller_basis(&item, DeviceId::CLOUD).unwrap().basis;
        let write = PreparedWrite { key: item.key, value: Some(value.into()), basis };
        cloud.exchange_messages(OPERATOR, [Message::Request { id: 1, request: Request::Write(vec![write]) }]);
        let mut values: Vec<_> = cloud.log.get_item("rule").unwrap().iter_values().cloned().collect();
        values.sort();
        assert_eq!(values, [value, "unauthorized", "value"]);
    }
}

#[test]
fn removing_a_device_discards_its_unfinished_reupload() {
    let mut cloud = Cloud::new();
    let Message::Hello(hello) = build_hello(Knowledge::default()) else { unreachable!() };
    cloud.open_session(LAPTOP);
    let hello = Message::Hello(Hello { reupload: Some(Vec::new()), ..hello });
    cloud.exchange_messages(LAPTOP, [hello, build_upload(&[build_put(LAPTOP, 2, "a")])]);
    assert!(!cloud.log.list_items("\0upload/", None, 1).unwrap().is_empty());
    cloud.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
    assert!(cloud.log.list_items("\0upload/", None, 1).unwrap().is_empty());
    assert!(cloud.log.get_item("a").unwrap().is_absent());
}

#[test]
fn cursor_of_another_log_is_answered_with_the_epochs() {
    let mut cloud = Cloud::new();
    let cursor = Cursor { epoch: EpochId(78), position: 2 };
    let replies = cloud.connect(LAPTOP, Knowledge { cursor, ..Knowledge::default() });
    assert!(matches!(replies[..], [Message::Diverged { .. }]), "{replies:?}");
}

#[test]
fn catch_up_from_behind_the_horizon_is_staged() {
    let mut cloud = Cloud::new();
    let knowledge = cloud.log.get_knowledge().unwrap();
    let first = build_put(PHONE, 1, "a");
    cloud.upload(PHONE, &[first, build_successor(PHONE, 2, first, None)]);
    cloud.log.compact().unwrap();
    let replies = cloud.connect(LAPTOP, knowledge);
    let [_, _, Message::Log(chunk), Message::CatchUpEnd(end)] = &replies[..] else { panic!("{replies:?}") };
    assert_eq!(chunk.required_head, Some(end.head));
    assert!(end.actors.iter().any(|entry| (entry.actor, entry.sequence) == (ActorId(PHONE), 2)));
}

#[test]
fn empty_reconnect_takes_one_round_and_under_100_bytes() {
    let mut cloud = Cloud::new();
    let knowledge = cloud.log.get_knowledge().unwrap();
    let mut messages = vec![build_hello(knowledge), Message::BacklogEnd];
    cloud.open_session(LAPTOP);
    messages.iter().for_each(|message| cloud.authority.receive(LAPTOP, message.clone()));
    assert_eq!(cloud.authority.prepare_round(&mut cloud.log, 0), Ok(Some(Round::Barrier)));
    cloud.authority.finish_round(&mut cloud.log).unwrap();
    messages.extend(cloud.poll_messages(LAPTOP));
    assert!(matches!(messages[2..], [Message::Welcome(_), Message::BacklogConfirmed { .. }]), "{messages:?}");
    assert!(postcard::to_stdvec(&messages).unwrap().len() < 100);
}

#[test]
fn round_that_the_next_leader_has_appended_to_reports_a_leader_change_and_sends_no_reply() {
    let mut cloud = Cloud::new();
    cloud.authority.receive(LAPTOP, build_upload(&[build_put(LAPTOP, 1, "first")]));
    let Some(Round::Append(append)) = cloud.authority.prepare_round(&mut cloud.log, 0).unwrap() else { panic!() };
    assert!(cloud.log.apply(&append).unwrap());
    let mut successor = Cloud { authority: Authority::new(EpochId(78)), log: cloud.log };
    successor.connect(PHONE, Knowledge::default());
    successor.upload(PHONE, &[build_put(PHONE, 1, "second")]);
    assert!(matches!(cloud.authority.finish_round(&mut successor.log), Err(Error::LeaderChanged(_))));
    assert_eq!(cloud.authority.poll_reply(LAPTOP), None);
}

#[test]
fn removal_that_a_failed_authority_proposed_is_not_missed_between_the_rounds_of_its_successor() {
    let mut cloud = Cloud::new();
    let request = Request::Membership(membership::Request::RemoveDevice { device: DeviceId(PHONE) });
    cloud.authority.receive(OPERATOR, Message::Request { id: 1, request });
    let Some(Round::Append(append)) = cloud.authority.prepare_round(&mut cloud.log, 0).unwrap() else { panic!() };
    cloud.authority = Authority::new(EpochId(78));
    cloud.connect(LAPTOP, Knowledge::default());
    assert!(cloud.log.apply(&append).unwrap());
    cloud.open_session(PHONE);
    cloud.authority.receive(PHONE, build_hello(Knowledge::default()));
    let round = cloud.authority.prepare_round(&mut cloud.log, 0);
    let result = round.and_then(|round| round.map(|_| cloud.authority.finish_round(&mut cloud.log)).transpose());
    assert_eq!(cloud.authority.poll_reply(PHONE), None);
    assert!(matches!(result, Err(Error::LeaderChanged(_))), "{result:?}");
}

/// Fails every lookup of a user item, which on a node decompresses values, and counts the scans.
struct ScanOnlyView(MemoryLog, usize);

impl ItemView for ScanOnlyView {
    fn get_knowledge(&mut self) -> Result<Knowledge> {
        self.0.get_knowledge()
    }

    fn contains_cursor(&mut self, cursor: Cursor) -> Result<bool> {
        self.0.contains_cursor(cursor)
    }

    fn get_highest_sequence(&mut self, actor: ActorId) -> Result<u64> {
        self.0.get_highest_sequence(actor)
    }

    fn get_item(&mut self, key: &str) -> Result<Item> {
        assert!(is_system_key(key), "unexpected lookup of {key:?}");
        self.0.get_item(key)
    }

    fn list_items(&mut self, prefix: &str, _: Option<&str>, _: usize) -> Result<Vec<Item>> {
        panic!("unexpected listing of {prefix:?}")
    }

    fn scan_changes(
        &mut self,
        after: u64,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<u64>),
    ) -> Result<()> {
        self.1 += 1;
        self.0.scan_changes(after, selectors, visit)
    }
}

#[test]
fn reads_of_different_points_share_one_scan() {
    let (mut cloud, keys) = (Cloud::new(), ["a", "a/1", "a/2", "ab", "b"]);
    cloud.upload(PHONE, &Vec::from_iter((1..).zip(keys).map(|(sequence, key)| build_put(PHONE, sequence, key))));
    let items = keys.map(|key| cloud.log.get_item(key).unwrap());
    let mut cursors = vec![cloud.log.get_knowledge().unwrap().cursor];
    let written_keys = ["a/1", "b", "a", "a/1", "ab", "a/2"];
    for (sequence, key) in (1..).zip(written_keys) {
        cloud.upload(LAPTOP, &[build_put(LAPTOP, sequence, key)]);
        cursors.push(cloud.log.get_knowledge().unwrap().cursor);
    }
    // Each read with its expected stale keys.
    let mut reads = Vec::<(_, Vec<&str>)>::new();
    for (positioned_count, cursor) in cursors.into_iter().enumerate() {
        for seen_count in positioned_count..=written_keys.len() {
            let version = Version { actor: ActorId(LAPTOP), sequence: seen_count as u64 };
            let unpositioned = (seen_count > positioned_count).then_some(version).into_iter().collect();
            let (knowledge, unseen) = (Knowledge { cursor, unpositioned }, written_keys[seen_count..].iter().copied());
            for item in &items {
                let expected = unseen.clone().filter(|key| *key == item.key).collect();
                reads.push((ReadToken::for_item(item, knowledge.clone()), expected));
            }
            for prefix in ["", "a", "a/", "a/1", "b"] {
                let expected = unseen.clone().filter(|key| key.starts_with(prefix)).collect();
                reads.push((ReadToken::for_prefix(prefix, false, knowledge.clone()), expected));
            }
        }
    }
    let mut view = ScanOnlyView(cloud.log, 0);
    for case in 0..reads.len().pow(2) {
        let selected = [case, case / reads.len(), case / 13].map(|index| &reads[index % reads.len()]);
        let expected = std::collections::BTreeSet::from_iter(selected.iter().flat_map(|(_, keys)| keys).copied());
        let read_set = ReadSet::from_tokens(&mut view, &selected.map(|(token, _)| token.clone())).unwrap();
        assert_eq!(read_set.find_stale_keys(&mut view).unwrap(), Vec::from_iter(expected), "{read_set:?}");
        assert!(std::mem::take(&mut view.1) <= 1, "several scans for {read_set:?}");
    }
}

#[test]
fn reads_of_present_keys_are_checked_without_a_lookup() {
    let mut cloud = Cloud::new();
    let writes = [build_put(PHONE, 1, "changed"), build_put(PHONE, 2, "unchanged")];
    cloud.upload(PHONE, &writes);
    let knowledge = cloud.log.get_knowledge().unwrap();
    let tokens = writes.map(|write| ReadToken::for_item(&cloud.log.get_item(write.key).unwrap(), knowledge.clone()));
    cloud.upload(PHONE, &[build_successor(PHONE, 3, writes[0], Some("new"))]);
    let reads = ReadSet::from_tokens(&mut cloud.log, &tokens).unwrap();
    assert_eq!(reads.find_stale_keys(&mut ScanOnlyView(cloud.log, 0)).unwrap(), ["changed"]);
}

#[test]
fn upload_past_twice_the_quota_is_accepted_only_with_deletes_that_make_room() {
    let mut cloud = Cloud::new();
    let set_quota = || Message::Request { id: 1, request: Request::SetQuota { quota_bytes: 1 << 20 } };
    let replies = cloud.exchange_messages(PHONE, [set_quota()]);
    assert!(matches!(replies[0], Message::Response { result: Err(Error::PermissionDenied(_)), .. }), "{replies:?}");
    cloud.exchange_messages(OPERATOR, [set_quota()]);
    let value = Some(&*"x".repeat(900_000).leak());
    let [a, b, c, d, e] = [(1, "a"), (2, "b"), (4, "c"), (6, "d"), (7, "e")]
        .map(|(sequence, key)| Write { value, ..build_put(LAPTOP, sequence, key) });
    cloud.upload(LAPTOP, &[a, b]);
    // The delete is in an earlier batch of the same round, and then in the same batch.
    cloud.exchange_messages(LAPTOP, [build_upload(&[build_successor(LAPTOP, 3, a, None)]), build_upload(&[c])]);
    cloud.upload(LAPTOP, &[build_successor(LAPTOP, 5, b, None), d]);
    cloud.upload(PHONE, &[c, build_put(PHONE, 1, "relayed with a duplicate")]);

    let replies = cloud.exchange_messages(LAPTOP, [build_upload(&[e]), Message::Ping { id: 2 }]);
    let [Message::Log(_), Message::Close(CloseReason::Failed(Error::QuotaExceeded(_)))] = replies[..] else {
        panic!("{replies:?}")
    };
    let keys: Vec<_> = cloud.log.list_items("", None, 9).unwrap().into_iter().map(|item| item.key).collect();
    assert_eq!(keys, ["c", "d", "relayed with a duplicate"]);
}

#[test]
fn equal_value_of_the_cloud_service_does_not_replace_a_marker() {
    let mut cloud = Cloud::new();
    let put_from_service = |cloud: &mut Cloud, value: &'static str, basis| {
        let write = PreparedWrite { key: "rule".into(), value: Some(value.into()), basis };
        cloud.exchange_messages(OPERATOR, [Message::Request { id: 1, request: Request::Write(vec![write]) }]);
    };
    let rule = build_put(PHONE, 1, "rule");
    cloud.upload(PHONE, &[rule]);
    cloud.change_membership(membership::Request::RemoveDevice { device: DeviceId(LAPTOP) });
    put_from_service(&mut cloud, "value", Default::default());
    cloud.upload(PHONE, &[build_successor(LAPTOP, 1, rule, Some("unauthorized"))]);
    let item = cloud.log.get_item("rule").unwrap();
    let basis = cloud.log.get_caller_basis(&item, DeviceId::CLOUD).unwrap().basis;
    put_from_service(&mut cloud, "second", basis);
    let mut values: Vec<_> = cloud.log.get_item("rule").unwrap().iter_values().cloned().collect();
    values.sort();
    assert_eq!(values, ["second", "unauthorized", "value"]);
}

#[test]
fn values_of_a_round_are_compressed_from_1536_bytes() {
    for (value_bytes, expects_compression) in [(1535, false), (1536, true)] {
        let mut cloud = Cloud::new();
        let value = Some(vec![b'x'; value_bytes].into());
        let write = PreparedWrite { key: "note".into(), value, basis: Default::default() };
        cloud.authority.receive(OPERATOR, Message::Request { id: 1, request: Request::Write(vec![write]) });
        let Ok(Some(Round::Append(append))) = cloud.authority.prepare_round(&mut cloud.log, 0) else {
            panic!("a put of {value_bytes} bytes produced no append")
        };
        let values = &append.records[0].batch.values;
        assert_eq!(values.get_raw_length() as usize, value_bytes);
        assert_eq!(values.get_stored_bytes().len() < value_bytes, expects_compression);
    }
}

impl Cloud {
    fn request_erasure(&mut self, id: u64, prefix: &str) -> erasure::Response {
        let request = Request::Erasure(erasure::Request::Erase { id, prefix: prefix.to_owned() });
        let replies = self.exchange_messages(OPERATOR, [Message::Request { id: 1, request }]);
        match &replies[..] {
            [Message::Response { result: Ok(Response::Erasure(response)), .. }] => response.clone(),
            _ => panic!("expected one response to erasure {id}, received {replies:?}"),
        }
    }

    /// Appends the horizon and the record of erasure `id` without its retirements, as the report of a damaged store may.
    fn append_erasure_record(&mut self, id: u64, prefix: &str) {
        let (salt, mut builder) = (7_u64, BatchBuilder::default());
        let items = [
            (format!("{}{id:016x}", erasure::RECORD_PREFIX), encode_value(&Erasure::new(salt, prefix))),
            (erasure::HORIZON_KEY.to_owned(), encode_value(&salt)),
        ];
        for (sequence, (key, value)) in (1..).zip(items) {
            let header = WriteHeader {
                version: Version { actor: ActorId::for_authority(EpochId(76), DeviceId::CLOUD), sequence },
                device: DeviceId::CLOUD,
                operation: Operation::Put,
                key: &key,
                supersedes: Default::default(),
                read_position: 0,
                timestamp_ms: 0,
                ends_transaction: true,
            };
            builder.push(&header, &value.unwrap());
        }
        let (head, batch) = (self.log.get_head().unwrap(), builder.finish());
        let positions = Positions::new_contiguous(head.position + 1, batch.get_write_count());
        assert!(self.log.apply(&Append { epoch: EpochId(77), records: vec![Record { positions, batch }] }).unwrap());
        self.replace_authority(EpochId(78));
    }

    fn replace_authority(&mut self, epoch: EpochId) {
        self.authority = Authority::new(epoch);
        self.authority.open_session(OPERATOR, Principal::for_cloud(Role::Owner));
    }
}

#[test]
fn repeated_erasure_retires_the_versions_that_its_reported_record_left_live() {
    let mut cloud = Cloud::new();
    cloud.upload(PHONE, &[build_put(PHONE, 1, "health/pulse"), build_put(PHONE, 2, "rule")]);
    cloud.append_erasure_record(5, "health/");
    assert_eq!(cloud.request_erasure(5, "health/"), erasure::Response::Running);
    assert_eq!(cloud.request_erasure(5, "health/"), erasure::Response::Erased);
    assert_eq!(cloud.log.get_item("health/pulse").unwrap().versions, []);
    assert!(!cloud.log.get_item("rule").unwrap().is_absent());
}

#[test]
fn repeated_erasure_keeps_a_concurrent_put_also_after_a_leader_change() {
    let mut cloud = Cloud::new();
    cloud.upload(PHONE, &[build_put(PHONE, 1, "health/pulse")]);
    assert_eq!(cloud.request_erasure(5, "health/"), erasure::Response::Running);
    cloud.upload(LAPTOP, &[build_put(LAPTOP, 1, "health/weight")]);
    assert_eq!(cloud.request_erasure(5, "health/"), erasure::Response::Erased);
    cloud.replace_authority(EpochId(78));
    assert_eq!(cloud.request_erasure(5, "health/"), erasure::Response::Erased);
    assert_eq!(cloud.log.get_item("health/pulse").unwrap().versions, []);
    let item = cloud.log.get_item("health/weight").unwrap();
    assert!(item.is_conflict() && item.iter_values().eq(["value"]), "{item:?}");
}

#[test]
fn no_household_is_created_without_disk_space_or_inodes_and_a_retry_is_answered() {
    use homestate_authority::SYSTEM_ALLOWANCE_BYTES;
    let mut cloud = Cloud { authority: Authority::new(EpochId(77)), log: MemoryLog::default() };
    cloud.authority.open_session(OPERATOR, Principal::for_cloud(Role::Owner));
    let mut create_household = |shard_allowance_bytes: u64| {
        cloud.authority.set_disk_allowance(Some(shard_allowance_bytes + SYSTEM_ALLOWANCE_BYTES));
        let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
        let request = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: vec![] };
        match cloud
            .exchange_messages(OPERATOR, [Message::Request { id: 1, request: Request::Membership(request) }])
            .pop()
        {
            Some(Message::Response { result: Ok(_), .. }) => true,
            Some(Message::Response { result: Err(Error::QuotaExceeded(_)), .. }) => false,
            reply => panic!("{reply:?}"),
        }
    };
    assert_eq!([0, 1000, 0].map(&mut create_household), [false, true, true]);
}

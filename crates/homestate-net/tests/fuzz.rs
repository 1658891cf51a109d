//! Mutation fuzzing of every parser of outside bytes, under a cap on the process's heap.
//!
//! Mutated frames go on to a real authority, so that batches are validated and applied too.
//! `PROPTEST_CASES=1000000` runs more than the default.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use bytes::Bytes;
use homestate_core::{
    ActorId, Cursor, DeviceId, EpochId, HouseholdId, Knowledge, Principal, Role, Version,
    authority::{Authority, Round},
    batch::{Batch, BatchBuilder, Operation, ValueColumn, WriteHeader},
    contract::{self, Action},
    log::LogSource,
    membership,
    memory_log::MemoryLog,
    request::Request,
    token::ReadToken,
    view::ItemView,
    wire::{CloseReason, Hello, Message, RecoveryActor, Writes, encode_positions},
};
use homestate_net::{CertificateAuthority, Invite, InviteSecret, decode_frame};
use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
};

/// Each concurrent test may hold one batch's decompressed values.
const MAX_HEAP_BYTES: usize = 96 << 20;

/// Fails an allocation beyond the cap, which aborts the test process.
struct CappedAllocator(AtomicUsize);

// SAFETY: every call is passed to `System` unchanged, or fails with a null pointer.
unsafe impl GlobalAlloc for CappedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if self.0.fetch_add(layout.size(), Relaxed).saturating_add(layout.size()) > MAX_HEAP_BYTES {
            return std::ptr::null_mut();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        self.0.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CappedAllocator = CappedAllocator(AtomicUsize::new(0));

/// An offset, a byte, and how many times it is inserted. A count of 0 overwrites.
type Edit = (Index, u8, usize);

fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    vec((any::<Index>(), prop_oneof![any::<u8>(), Just(0xff)], prop_oneof![3 => Just(0), 1 => 1..9usize]), 1..4)
}

fn apply_edits(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    for &(index, byte, count) in edits {
        let offset = index.index(bytes.len());
        bytes.splice(offset..offset + usize::from(count == 0), vec![byte; count.max(1)]);
    }
    bytes
}

/// Edits the document inside a token or an invite and repairs its checksum, to get past that check.
fn edit_text(text: &str, prefix: &str, edits: &[Edit]) -> String {
    let mut bytes = URL_SAFE_NO_PAD.decode(text.strip_prefix(prefix).unwrap()).unwrap();
    bytes.truncate(bytes.len() - 4);
    let mut bytes = apply_edits(bytes, edits);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
}

fn build_batch() -> Batch {
    let mut builder = BatchBuilder::default();
    for sequence in 1..=6 {
        let version = |sequence| Version { actor: ActorId(5), sequence };
        let header = WriteHeader {
            version: version(sequence),
            device: DeviceId(1),
            operation: Operation::Put,
            key: ["a", "b/c"][sequence as usize % 2],
            supersedes: (sequence > 2).then(|| version(sequence - 2)).into_iter().collect(),
            read_position: sequence,
            timestamp_ms: 1,
            ends_transaction: sequence % 3 == 0,
        };
        builder.push(&header, &[sequence as u8; 300]);
    }
    builder.finish()
}

fn build_session(batch: Batch) -> Vec<Message> {
    let knowledge = Knowledge { unpositioned: batch.versions.iter_last_versions().collect(), ..Knowledge::default() };
    let hello = Hello { knowledge, staged: None, request_count: 0, round_trip_ms: 50, recovery: None };
    vec![Message::Hello(hello), Message::Writes(Writes { cursor: Cursor::default(), batch }), Message::BacklogEnd]
}

/// A rewound device uploads the batch, and then submits an action with a read, a write and a payload.
fn build_recovery_session() -> Vec<Message> {
    let mut messages = build_session(build_batch());
    let (mut log, _) = run_session(messages.clone());
    let Message::Hello(hello) = &mut messages[0] else { unreachable!() };
    let (actor, device, live_sequences) = (ActorId(5), DeviceId(1), encode_positions(&(5..=6).collect()));
    hello.recovery = Some(vec![RecoveryActor { actor, device, sequence: 6, positioned_sequence: 4, live_sequences }]);
    let token = ReadToken::for_item(&log.get_item("a").unwrap(), hello.knowledge.clone());
    let action = serde_json::json!({
        "request_id": "trip", "kind": "book", "reads": [token], "writes": [{"key": "a", "value": "booked"}],
        "idempotency_key": "trip", "expires_in_s": 60, "executor": "cloud", "payload": {"flight": 1},
    });
    let submission = serde_json::from_value::<Action>(action).unwrap().prepare(&mut log, device).unwrap();
    let request = Request::Contract(contract::Request::Submit { submission, attempt: Default::default() });
    messages.push(Message::Request { id: 1, request });
    messages
}

/// Mutates one frame. A failure closes the session, and never stops the authority.
fn check_mutated_session(mut messages: Vec<Message>, index: usize, edits: &[Edit]) -> Result<(), TestCaseError> {
    let frame = Bytes::from(apply_edits(postcard::to_stdvec(&messages[index])?, edits));
    if let Ok(message) = decode_frame(&frame) {
        messages[index] = message;
        let (mut log, _) = run_session(messages);
        for record in log.read_records(0, usize::MAX)? {
            prop_assert_eq!(record.batch.validate(), Ok(()));
        }
    }
    Ok(())
}

/// Runs `messages` as a device's session with a new household, and returns the log and the replies.
fn run_session(messages: Vec<Message>) -> (MemoryLog, Vec<Message>) {
    let (mut authority, mut log) = (Authority::new(EpochId(7)), MemoryLog::default());
    let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
    let creation = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: Vec::new() };
    let device = Principal { device: DeviceId(1), member: "member".to_owned(), role: Role::Member };
    let sessions = [
        (Principal::for_cloud(Role::Owner), vec![Message::Request { id: 1, request: Request::Membership(creation) }]),
        (device, messages),
    ];
    for (id, (principal, messages)) in (0..).zip(sessions) {
        authority.open_session(id, principal);
        messages.into_iter().for_each(|message| authority.receive(id, message));
        while let Some(round) = authority.prepare_round(&mut log, 0).expect("bad input closes only its session") {
            if let Round::Append(append) = round {
                assert_eq!(log.apply(&append), Ok(true), "the authority appended a batch that a replica rejects");
            }
            authority.finish_round(&mut log).unwrap();
        }
    }
    let replies = std::iter::from_fn(|| authority.poll_message(&mut log, 1).unwrap()).collect();
    (log, replies)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(10_000), ..ProptestConfig::default() })]

    #[test]
    fn mutated_frame_never_leaves_an_unreadable_log(index in 0..2usize, edits in generate_edits()) {
        check_mutated_session(build_session(build_batch()), index, &edits)?;
    }

    #[test]
    fn mutated_recovery_or_action_never_leaves_an_unreadable_log(index in select(&[0, 1, 3][..]), edits in generate_edits()) {
        check_mutated_session(build_recovery_session(), index, &edits)?;
    }

    #[test]
    fn mutated_token_is_rejected_or_round_trips(edits in generate_edits()) {
        let (mut log, _) = run_session(build_session(build_batch()));
        let text = ReadToken::for_item(&log.get_item("a")?, log.get_knowledge()?).to_string();
        if let Ok(token) = edit_text(&text, "r1", &edits).parse::<ReadToken>() {
            prop_assert_eq!(token.to_string().parse::<ReadToken>()?, token);
        }
    }

    #[test]
    fn mutated_invite_is_rejected_or_round_trips(edits in generate_edits()) {
        static TEXT: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
            let trust_root = CertificateAuthority::generate().unwrap().trust_root().clone();
            let addresses = vec!["127.0.0.1:7000".to_owned()];
            Invite { addresses, trust_root, household: HouseholdId::default(), secret: InviteSecret::generate() }.to_string()
        });
        if let Ok(invite) = edit_text(&TEXT, "homestate1_", &edits).parse::<Invite>() {
            prop_assert_eq!(invite.to_string().parse::<Invite>()?, invite);
        }
    }
}

#[test]
fn decompression_bomb_closes_the_session_and_the_valid_upload_does_not() {
    let (mut log, _) = run_session(build_session(build_batch()));
    assert!(!log.get_item("a").unwrap().is_absent());
    let bomb_bytes = 4 * MAX_HEAP_BYTES as u32;
    let zeros = std::io::Read::take(std::io::repeat(0), bomb_bytes.into());
    let bomb = Bytes::from(zstd::encode_all(zeros, 1).unwrap());
    for declared_bytes in [1800, bomb_bytes] {
        let batch = Batch { values: ValueColumn::from_parts(declared_bytes, bomb.clone()), ..build_batch() };
        let (mut log, replies) = run_session(build_session(batch));
        assert!(matches!(replies.last(), Some(Message::Close(CloseReason::Failed(_)))), "{replies:?}");
        assert!(log.get_item("a").unwrap().is_absent());
    }
}

#[test]
fn unmutated_recovery_session_commits_its_action() {
    let (mut log, replies) = run_session(build_recovery_session());
    assert!(log.get_item("a").unwrap().iter_values().eq([b"booked".as_slice()]), "{replies:?}");
}

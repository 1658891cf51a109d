//! What a server receives. Mutated frames go on to a real authority, which validates and applies their batches.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use bytes::Bytes;
use homestate_core::{
    ActorId, Cursor, DeviceId, HouseholdId, Knowledge, Version,
    batch::{Batch, BatchBuilder, Operation, ValueColumn, WriteHeader},
    contract::{self, Action},
    encoding::encode_positions,
    log::LogSource,
    memory_log::MemoryLog,
    request::Request,
    token::ReadToken,
    view::ItemView,
    wire::{CloseReason, Hello, Message, ReuploadActor, Writes},
};
use homestate_net::{CertificateAuthority, Invite, InviteSecret};
use proptest::{prelude::*, sample::select};

use crate::{
    cloud::{Cloud, build_principal},
    mutation::{Edit, MAX_HEAP_BYTES, apply_edits, build_config, generate_edits, mutate_frame},
};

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
    let hello = Hello { knowledge, round_trip_ms: 50, ..Hello::default() };
    vec![Message::Hello(hello), Message::Writes(Writes { cursor: Cursor::default(), batch }), Message::BacklogEnd]
}

/// A rewound device uploads the batch, and then submits an action with a read, a write and a payload.
fn build_reupload_session() -> Vec<Message> {
    let mut messages = build_session(build_batch());
    let (mut log, _) = run_session(messages.clone());
    let Message::Hello(hello) = &mut messages[0] else { unreachable!() };
    let (actor, device, live_sequences) = (ActorId(5), DeviceId(1), encode_positions(&(5..=6).collect()));
    hello.reupload = Some(vec![ReuploadActor { actor, device, sequence: 6, positioned_sequence: 4, live_sequences }]);
    let token = ReadToken::for_item(&log.get_item("a").unwrap(), hello.knowledge.clone());
    let action = serde_json::json!({
        "request_id": "trip", "kind": "book", "reads": [token], "writes": [{"key": "a", "value": "booked"}],
        "idempotency_key": "trip", "expires_in_s": 60, "executor": "cloud", "payload": {"flight": 1},
    });
    let submission = serde_json::from_value::<Action>(action).unwrap().prepare(&mut log, device).unwrap();
    let request = Request::Contract(contract::Request::Submit {
        submission: Box::new(submission),
        followers: Vec::new(),
        attempt: Default::default(),
    });
    messages.push(Message::Request { id: 1, request });
    messages
}

/// Mutates one frame. A failure closes the session, and never stops the authority.
pub fn check_mutated_session(mut messages: Vec<Message>, index: usize, edits: &[Edit]) -> Result<(), TestCaseError> {
    if let Some(message) = mutate_frame(&messages[index], edits) {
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
    let mut cloud = Cloud::new();
    let session = cloud.open_session(build_principal(1));
    let replies = cloud.exchange_messages(session, messages);
    (cloud.log, replies)
}

proptest! {
    #![proptest_config(build_config(10_000))]

    #[test]
    fn mutated_frame_never_leaves_an_unreadable_log(index in 0..2usize, edits in generate_edits()) {
        check_mutated_session(build_session(build_batch()), index, &edits)?;
    }

    #[test]
    fn mutated_reupload_or_action_never_leaves_an_unreadable_log(index in select(&[0, 1, 3][..]), edits in generate_edits()) {
        check_mutated_session(build_reupload_session(), index, &edits)?;
    }

    #[test]
    fn mutated_token_is_rejected_or_round_trips(edits in generate_edits()) {
        let (mut log, _) = run_session(build_session(build_batch()));
        let text = ReadToken::for_item(&log.get_item("a")?, log.get_knowledge()?).to_string();
        if let Ok(token) = edit_text(&text, "r2", &edits).parse::<ReadToken>() {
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
fn unmutated_reupload_session_commits_its_action() {
    let (mut log, replies) = run_session(build_reupload_session());
    assert!(log.get_item("a").unwrap().iter_values().eq([b"booked".as_slice()]), "{replies:?}");
}

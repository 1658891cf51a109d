//! Round trips of the binary formats, and their behavior on damaged input.

use bytes::Bytes;
use homestate_core::{
    ActorId, Cursor, DeviceId, EpochId, Error, Knowledge, Version,
    batch::{Batch, BatchBuilder, Operation, ValueColumn, WriteHeader, find_entries},
    encoding::decode_positions,
    knowledge::{Epoch, EpochHistory},
    limits::{self, MAX_BATCH_VALUE_BYTES},
    record::{Positions, Record},
    token::{ReadToken, SelectorSet},
    wire::Message,
};
use proptest::{collection::vec, prelude::*, sample::Index};

#[derive(Clone, Debug)]
struct GeneratedWrite {
    version: Version,
    operation: Operation,
    key: String,
    value: Vec<u8>,
    supersedes: Vec<Version>,
    read_position: u64,
    timestamp_ms: i64,
}

impl GeneratedWrite {
    fn get_header(&self) -> WriteHeader<'_> {
        WriteHeader {
            version: self.version,
            device: DeviceId(self.version.actor.0 % 2),
            operation: self.operation,
            key: &self.key,
            supersedes: self.supersedes.as_slice().into(),
            read_position: self.read_position,
            timestamp_ms: self.timestamp_ms,
            ends_transaction: true,
        }
    }
}

fn generate_writes() -> impl Strategy<Value = Vec<GeneratedWrite>> {
    let version = any::<(u64, u64)>().prop_map(|(actor, sequence)| Version { actor: ActorId(actor), sequence });
    let operation = prop_oneof![Just(Operation::Put), Just(Operation::Delete), Just(Operation::Retire)];
    let write = (0..4usize, 1..3u64, operation, "\0?[a-cé/]{1,6}", vec(0..4u8, 0..200), vec(version, 0..4));
    vec((write, any::<(u64, i64)>()), 1..40).prop_map(|rows| {
        let mut sequences = [0; 4];
        let writes = rows.into_iter().map(|((actor, step, operation, key, value, supersedes), (position, time))| {
            sequences[actor] += step;
            GeneratedWrite {
                version: Version { actor: ActorId(actor as u64), sequence: sequences[actor] },
                operation,
                key,
                value: if operation == Operation::Put { value } else { Vec::new() },
                supersedes,
                read_position: position,
                timestamp_ms: time,
            }
        });
        writes.collect()
    })
}

fn build_record(writes: &[GeneratedWrite]) -> Record {
    let mut builder = BatchBuilder::default();
    writes.iter().for_each(|write| builder.push(&write.get_header(), &write.value));
    Record { positions: Positions::new_contiguous(7, writes.len()), batch: builder.finish() }
}

proptest! {
    #[test]
    fn batch_round_trips(writes in generate_writes()) {
        let batch: Batch = postcard::from_bytes(&postcard::to_stdvec(&build_record(&writes).batch)?)?;
        let mut visited_count = 0;
        batch.visit_writes(|entry, value| {
            assert_eq!((entry.header, value), (writes[entry.index].get_header(), &writes[entry.index].value[..]));
            visited_count += 1;
            Ok::<_, Error>(())
        })?;
        prop_assert_eq!(visited_count, writes.len());
    }

    #[test]
    fn key_search_finds_exactly_the_matching_writes(writes in generate_writes(), index in any::<Index>()) {
        let (batch, key) = (build_record(&writes).batch, &index.get(&writes).key);
        let found = find_entries(&batch.versions, &batch.keys, |other| other == key.as_bytes());
        let expected = writes.iter().filter(|write| write.key == *key).map(GeneratedWrite::get_header);
        prop_assert!(batch.keys.may_contain(key));
        prop_assert!(found.map(|entry| entry.header).eq(expected));
    }

    #[test]
    fn filtered_record_retains_positions(writes in generate_writes(), divisor in 1..4u64) {
        let record = build_record(&writes);
        let filtered = record.filter(|position, _| position % divisor == 0)?;
        let actual = filtered.iter().flat_map(Record::iter_entries).map(|(position, entry)| (position, entry.header));
        let expected = (7..).zip(writes.iter().map(GeneratedWrite::get_header));
        prop_assert!(actual.eq(expected.filter(|(position, _)| position % divisor == 0)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn damaged_record_is_rejected_or_consistent(writes in generate_writes(), edits in vec(any::<(Index, u8)>(), 1..4)) {
        let mut bytes = postcard::to_stdvec(&build_record(&writes))?;
        edits.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
        if let Ok(record) = postcard::from_bytes::<Record>(&bytes)
            && record.visit_writes(|_, _, _| Ok::<_, Error>(())).is_ok()
        {
            prop_assert_eq!(record.iter_entries().count(), record.batch.get_write_count());
            let copy = record.filter(|_, _| true)?.expect("a valid record is not empty");
            prop_assert!(copy.positions.iter().eq(record.positions.iter()));
            let selectors = SelectorSet { prefixes: vec![""], ..SelectorSet::default() };
            record.scan_changes(0, &selectors, &mut |key, _, _| assert!(!key.starts_with('\0')));
        }
    }

    #[test]
    fn arbitrary_bytes_decode_to_at_most_a_proportional_size(bytes in vec(any::<u8>(), 0..64)) {
        if let Ok(message) = postcard::from_bytes::<Message>(&bytes) {
            prop_assert!(postcard::to_stdvec(&message)?.len() <= bytes.len());
        }
        if let Ok(positions) = decode_positions(&bytes) {
            prop_assert!(positions.serialized_size() <= 2 * bytes.len());
        }
    }

    #[test]
    fn token_with_a_changed_character_is_rejected(index in any::<Index>(), character in "[A-Za-z0-9]") {
        let knowledge = Knowledge { cursor: Cursor { epoch: EpochId(9), position: 41 }, ..Knowledge::default() };
        let token = ReadToken::for_prefix("rule/", false, knowledge);
        let (text, mut changed) = (token.to_string(), token.to_string());
        let offset = index.index(text.len());
        changed.replace_range(offset..=offset, &character);
        prop_assert_eq!(changed.parse::<ReadToken>().ok(), (changed == text).then_some(token));
    }
}

#[test]
fn decompression_stops_at_the_declared_length_and_the_limit() {
    let bomb = Bytes::from(zstd::bulk::compress(&vec![0; 4 * MAX_BATCH_VALUE_BYTES], 1).unwrap());
    let understated = ValueColumn::from_parts(1 << 20, bomb.clone()).decompress().unwrap_err();
    assert!(understated.to_string().contains("do not decompress"), "{understated}");
    let oversized = ValueColumn::from_parts(4 * MAX_BATCH_VALUE_BYTES as u32, bomb).decompress().unwrap_err();
    assert!(oversized.to_string().contains("exceed"), "{oversized}");
}

#[test]
fn record_above_the_batch_limit_is_rejected_if_its_columns_disagree() {
    let (mut builder, value) = (BatchBuilder::default(), vec![0; MAX_BATCH_VALUE_BYTES + 1]);
    let header = WriteHeader {
        version: Version { actor: ActorId(1), sequence: 1 },
        device: DeviceId(1),
        operation: Operation::Put,
        key: "key",
        supersedes: Default::default(),
        read_position: 0,
        timestamp_ms: 0,
        ends_transaction: true,
    };
    builder.push(&header, &value);
    let mut record = Record { positions: Positions::new_contiguous(1, 1), batch: builder.finish() };
    assert_eq!(record.visit_writes(|_, _, _| Ok::<_, Error>(())), Ok(()));
    record.batch.keys = BatchBuilder::default().finish().keys;
    assert!(matches!(record.visit_writes(|_, _, _| Ok::<_, Error>(())), Err(Error::Malformed(_))));
}

#[test]
fn limits_are_inclusive_and_errors_name_the_cause() {
    let (key, value) = ("k".repeat(limits::MAX_KEY_BYTES), vec![0; limits::MAX_VALUE_BYTES + 1]);
    let validate = |key: &str, value: &[u8], count| limits::validate_transaction(vec![(key, Some(value)); count]);
    assert_eq!(validate(&key, &value[1..], 7), Ok(()));
    for (result, cause) in [
        (validate(&format!("{key}k"), b"", 1), "key is 1025 bytes"),
        (validate("", b"", 1), "key is empty"),
        (validate("\0policy", b"", 1), "control character"),
        (validate("k", &value, 1), "value is 1048577 bytes"),
        (validate("k", &value[1..], 8), "transaction is"),
    ] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn epoch_histories_fork_where_either_starts_an_epoch_of_its_own() {
    let build_history = |epochs: &[(u64, u64)]| {
        let mut history = EpochHistory::default();
        epochs.iter().for_each(|&(id, first_position)| history.push(Epoch { id: EpochId(id), first_position }));
        history
    };
    let original = build_history(&[(1, 1), (2, 10)]);
    assert_eq!(original.get_cursor(9).epoch, EpochId(1));
    assert_eq!(original.find_fork(&build_history(&[(1, 1), (3, 6)]), 20), 5);
    assert_eq!(original.find_fork(&build_history(&[(1, 1), (2, 10), (3, 14)]), 20), 13);
    assert_eq!(original.find_fork(&build_history(&[(1, 1)]), 4), 4);
    assert_eq!(original.find_fork(&build_history(&[(4, 1)]), 20), 0);
}

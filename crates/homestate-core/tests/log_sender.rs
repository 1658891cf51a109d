//! A download that continues after a compaction.

use homestate_core::{
    ActorId, DeviceId, EpochId, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    log::LogSource,
    memory_log::MemoryLog,
    record::{Append, Positions, Record},
    sync::LogSender,
    wire::{Hello, Message, resumption::PartialMessage},
};

fn append_write(log: &mut MemoryLog, key: &str, operation: Operation, supersedes: &[u64]) {
    let position = log.get_head().unwrap().position + 1;
    let build_version = |sequence| Version { actor: ActorId(1), sequence };
    let header = WriteHeader {
        version: build_version(position),
        device: DeviceId(1),
        operation,
        key,
        supersedes: supersedes.iter().copied().map(build_version).collect(),
        read_position: 0,
        timestamp_ms: 0,
        ends_transaction: true,
    };
    // zstd cannot compress these bytes.
    let value = (0..256u64).flat_map(|index| (index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes());
    let mut builder = BatchBuilder::default();
    builder.push(&header, &Vec::from_iter(value.filter(|_| operation == Operation::Put)));
    let record = Record { positions: Positions::from_sorted(&[position]).unwrap(), batch: builder.finish() };
    assert!(log.apply(&Append { epoch: EpochId(1), records: vec![record] }).unwrap());
}

fn build_first_chunk(log: &mut MemoryLog, partial: Option<PartialMessage>) -> Message {
    let mut sender = LogSender::new(log, &Hello { partial, ..Hello::default() }, false).unwrap();
    sender.poll_message(log, partial.as_ref()).unwrap().unwrap()
}

#[test]
fn interrupted_chunk_is_built_again_after_a_compaction_has_dropped_its_last_record() {
    for has_later_record in [false, true] {
        let mut log = MemoryLog::default();
        append_write(&mut log, "kept", Operation::Put, &[]);
        append_write(&mut log, "purged", Operation::Delete, &[]);
        append_write(&mut log, "purged", Operation::Retire, &[2]);
        let frame = postcard::to_stdvec(&build_first_chunk(&mut log, None)).unwrap();
        let partial = PartialMessage::describe(&frame[..frame.len() / 2]).unwrap();
        if has_later_record {
            append_write(&mut log, "later", Operation::Put, &[]);
            log.max_read_bytes = Some(1);
        }
        log.compact().unwrap();
        let resumed = postcard::to_stdvec(&build_first_chunk(&mut log, Some(partial))).unwrap();
        assert_eq!(PartialMessage::describe(&resumed[..frame.len() / 2]), Some(partial), "{has_later_record}");
    }
}

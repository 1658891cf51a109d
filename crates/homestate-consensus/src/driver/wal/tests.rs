//! The WAL against its in-memory model, with segments of 16 KiB.

use std::{collections::BTreeSet, fs, path::Path};

use homestate_fs::{MemoryFileSystem, SystemFileSystem};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;

use super::{model::MemoryWal, *};
use crate::{
    ReplicaId,
    node::{Membership, ReplicaRecord, Tombstone},
};

const SEGMENT_BYTES: u64 = 16 << 10;
const SLACK_BYTES: u64 = SLACK_SEGMENT_COUNT * SEGMENT_BYTES;

fn open_wal(directory: &Path) -> Result<(Wal, StoredState)> {
    Wal::open(&Location::from_system_path(directory), SEGMENT_BYTES)
}

fn get_file_path(directory: &Path, file: FileId) -> Location {
    replay::get_file_path(&Location::from_system_path(directory), file)
}

fn list_files(directory: &Path) -> io::Result<Vec<FileId>> {
    replay::list_files(&Location::from_system_path(directory))
}

fn build_membership() -> Membership {
    let voters = vec![ReplicaId::new(1, 0)];
    Membership {
        version: 0,
        position: LogPosition::default(),
        voters,
        learners: vec![],
        previous_voters: vec![],
        leaving_voter: None,
        witnesses: vec![],
    }
}

fn build_update(shard: ShardId, truncated_index: u64, first_index: u64, payloads: Vec<Bytes>) -> WalOperation {
    let record = ReplicaRecord {
        replica: ReplicaId::new(1, 0),
        term: 1,
        vote: 0,
        commit_index: truncated_index,
        truncated: LogPosition { term: 1, index: truncated_index },
        membership: build_membership(),
    };
    let build_entry = |(data, index)| LogEntry { position: LogPosition { term: 1, index }, is_membership: false, data };
    WalOperation::Update {
        shard,
        is_reset: false,
        record,
        entries: payloads.into_iter().zip(first_index..).map(build_entry).collect(),
    }
}

/// Shard 0 is written rarely and never truncated, so its entries are relocated.
fn generate_operation(random: &mut SmallRng, model: &StoredState) -> WalOperation {
    let shard = if random.random_bool(0.01) { 0 } else { random.random_range(1..4) };
    let replica = model.replicas.get(&shard);
    let first = replica.map_or(0, |replica| replica.record.truncated.index);
    let last = first + replica.map_or(0, |replica| replica.entries.len() as u64);
    let payloads = (0..3).map(|_| Bytes::from(vec![random.random(); random.random_range(0..1_500)])).collect();
    match random.random_range(if shard == 0 { 0..10 } else { 0..20 }) {
        0 => build_update(shard, first, random.random_range(first..=last) + 1, payloads),
        10..17 => build_update(shard, random.random_range(first..=last), 0, vec![]),
        17 => WalOperation::Remove {
            shard,
            tombstone: Tombstone {
                term: last,
                commit_position: LogPosition::default(),
                membership: build_membership(),
            },
        },
        19 if last.is_multiple_of(5) => WalOperation::SetTime(random.random()),
        18 => {
            let mut operation = build_update(shard, random.random_range(0..100), 0, vec![]);
            if let WalOperation::Update { is_reset, .. } = &mut operation {
                *is_reset = true;
            }
            operation
        }
        number => match build_update(shard, first, last + 1, payloads) {
            WalOperation::Update { entries, .. } if replica.is_some() && number % 2 == 1 => {
                WalOperation::Append { shard, commit_index: last, entries }
            }
            update => update,
        },
    }
}

fn measure_directory_bytes(directory: &Path) -> u64 {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn replay_matches_the_model_and_space_is_bounded() {
    check_replay_and_space(SystemFileSystem::default());
}

#[test]
fn replay_matches_the_model_where_direct_writes_are_refused() {
    check_replay_and_space(SystemFileSystem::without_direct_io());
}

fn check_replay_and_space(file_system: SystemFileSystem) {
    let (directory, model, mut random) = (TempDir::new().unwrap(), MemoryWal::default(), SmallRng::seed_from_u64(1));
    let location = Location::new(Arc::new(file_system), directory.path());
    for _ in 0..30 {
        let (mut wal, stored) = Wal::open(&location, SEGMENT_BYTES).unwrap();
        assert_eq!(stored, model.load_state());
        for _ in 0..random.random_range(0..150) {
            let operation = generate_operation(&mut random, &model.load_state());
            wal.write_operations(std::slice::from_ref(&operation)).unwrap();
            wal.reclaim_space(true).unwrap();
            model.apply_operation(operation);
        }
        let mut live_bytes = 0;
        for (shard, replica) in model.load_state().replicas {
            for (summary, index) in replica.entries.iter().zip(replica.record.truncated.index + 1..) {
                assert_eq!(wal.get_reader().read_payload(shard, index), model.read_payload(shard, index));
                live_bytes += u64::from(summary.length);
            }
        }
        assert!(measure_directory_bytes(directory.path()) < 3 * live_bytes + 3 * SLACK_BYTES);
    }
}

/// Writes one entry per frame. Each is 5,000 bytes of its index, so 4 fill a segment.
fn write_entries(directory: &Path, indexes: std::ops::RangeInclusive<u64>) -> Wal {
    let (mut wal, _) = open_wal(directory).unwrap();
    for index in indexes {
        wal.write_operations(&[build_update(0, 0, index, vec![vec![index as u8; 5_000].into()])]).unwrap();
    }
    wal
}

fn damage_file(directory: &Path, file: FileId, offset: u64) {
    get_file_path(directory, file).open_file(OpenMode::Write).unwrap().write_all_at(b"damage", offset).unwrap();
}

fn count_entries(directory: &Path) -> Option<usize> {
    open_wal(directory).unwrap().1.replicas.get(&0).map(|replica| replica.entries.len())
}

#[test]
fn torn_last_frame_is_dropped() {
    for (entry_count, offset) in [(5, 100), (6, 6_000)] {
        let directory = TempDir::new().unwrap();
        drop(write_entries(directory.path(), 1..=entry_count));
        damage_file(directory.path(), 1, offset);
        assert_eq!(count_entries(directory.path()), Some(entry_count as usize - 1));
        drop(write_entries(directory.path(), entry_count..=12));
        assert_eq!(count_entries(directory.path()), Some(12));
    }
}

#[test]
fn damage_before_the_end_fails_the_read_and_quarantines_the_wal() {
    for (file, offset, index) in [(0, 100, 1), (1, 100, 5), (1, 6_000, 6)] {
        let directory = TempDir::new().unwrap();
        let wal = write_entries(directory.path(), 1..=10);
        damage_file(directory.path(), file, offset);
        assert!(wal.get_reader().read_payload(0, index).unwrap_err().to_string().contains("checksum"));
        drop(wal);
        assert_eq!(count_entries(directory.path()), None);
        assert_eq!(list_files(&directory.path().join("corrupt")).unwrap().len(), 3);
    }
}

#[test]
fn failed_write_can_be_retried() {
    let directory = TempDir::new().unwrap();
    let mut wal = write_entries(directory.path(), 1..=2);
    let read_only = get_file_path(directory.path(), 0).open_file(OpenMode::Read).unwrap();
    let writable = std::mem::replace(&mut wal.active.as_mut().unwrap().0, read_only);
    let operations = [build_update(0, 0, 3, vec!["third".into()])];
    assert!(wal.write_operations(&operations).is_err());
    wal.active.as_mut().unwrap().0 = writable;
    wal.write_operations(&operations).unwrap();
    drop(wal);
    assert_eq!(count_entries(directory.path()), Some(3));
}

#[test]
fn truncated_log_shrinks_to_three_files() {
    let directory = TempDir::new().unwrap();
    let mut wal = write_entries(directory.path(), 1..=101);
    wal.write_operations(&[build_update(0, 101, 0, vec![])]).unwrap();
    (0..30).for_each(|_| wal.reclaim_space(true).unwrap());
    assert_eq!(list_files(directory.path()).unwrap().len(), 3);
}

#[test]
fn small_writes_rarely_extend_the_file_and_are_all_replayed() {
    let directory = TempDir::new().unwrap();
    let (mut wal, _) = Wal::open(&Location::from_system_path(directory.path()), DEFAULT_SEGMENT_BYTES).unwrap();
    let write_and_measure = |index| {
        write_entry(&mut wal, index).unwrap();
        measure_directory_bytes(directory.path())
    };
    let lengths: BTreeSet<_> = (1..=60).map(write_and_measure).collect();
    assert_eq!(lengths.len(), 3, "{lengths:?}");
    drop(wal);
    assert_eq!(count_entries(directory.path()), Some(60));
}

#[test]
fn spare_files_take_a_burst_without_growing_and_are_deleted_when_no_longer_needed() {
    let directory = TempDir::new().unwrap();
    let (mut wal, _) = open_wal(directory.path()).unwrap();
    let set_spare_bytes = |wal: &mut Wal, byte_count| {
        wal.set_spare_bytes(byte_count);
        while wal.has_work() {
            wal.reclaim_space(true).unwrap();
        }
        list_files(directory.path()).unwrap().len()
    };
    assert_eq!(set_spare_bytes(&mut wal, 6 * SEGMENT_BYTES), 6);
    let spare_bytes = measure_directory_bytes(directory.path());
    (1..=3).for_each(|index| write_entry(&mut wal, index).unwrap());
    assert_eq!(set_spare_bytes(&mut wal, 6 * SEGMENT_BYTES), 6);
    assert_eq!(measure_directory_bytes(directory.path()), spare_bytes);
    assert_eq!(set_spare_bytes(&mut wal, 0), 3);
    drop(wal);
    assert_eq!(count_entries(directory.path()), Some(3));
}

#[test]
fn idle_wal_keeps_room_for_deletions_on_a_disk_that_another_program_fills() {
    for initial_count in 1..80 {
        let file_system = MemoryFileSystem::default();
        let (mut wal, _) = Wal::open(&file_system.get_location("/wal"), SEGMENT_BYTES).unwrap();
        let mut append = |index| wal.write_operations(&[build_update(0, 0, index, vec![vec![1; 400].into()])]);
        (1..=initial_count).for_each(|index| append(index).unwrap());
        wal.set_spare_bytes(0);
        while wal.has_work() {
            wal.reclaim_space(true).unwrap();
        }
        file_system.set_full(true);
        let mut append = |index| wal.write_operations(&[build_update(0, 0, index, vec![vec![1; 400].into()])]);
        (1..=7).for_each(|offset| append(initial_count + offset).unwrap());
        drop(wal);
        let (_, stored) = Wal::open(&file_system.get_location("/wal"), SEGMENT_BYTES).unwrap();
        assert_eq!(stored.replicas[&0].entries.len() as u64, initial_count + 7);
    }
}

#[test]
fn entries_in_a_spare_file_survive_a_power_loss() {
    let counts = count_entries_after_power_loss(|file_system| {
        let (mut wal, _) = Wal::open(&file_system.get_location("/wal"), SEGMENT_BYTES).unwrap();
        wal.set_spare_bytes(2 * SEGMENT_BYTES);
        (0..6).for_each(|_| wal.reclaim_space(true).unwrap());
        (1..=3).for_each(|index| write_entry(&mut wal, index).unwrap());
        file_system
    });
    assert_eq!(counts, [Some(3)].into());
}

#[test]
fn second_process_and_newer_format_are_refused() {
    let directory = TempDir::new().unwrap();
    let get_error = || open_wal(directory.path()).err().unwrap().to_string();
    let wal = write_entries(directory.path(), 1..=1);
    assert!(get_error().contains("another process"));
    drop(wal);
    fs::write(directory.path().join("format"), "homestate-wal 5\n").unwrap();
    assert!(get_error().contains("homestate-wal 5"));
    assert_eq!(list_files(directory.path()).unwrap(), [0]);
}

#[test]
fn garbage_in_the_format_file_loses_no_entry() {
    for garbage in [&b"\xff\xfe\x00"[..], &[b'x'; 5_000], b"homestate-wal x\n", b"homestate-wal 3\nmore"] {
        let directory = TempDir::new().unwrap();
        drop(write_entries(directory.path(), 1..=3));
        fs::write(directory.path().join("format"), garbage).unwrap();
        let (_wal, stored) = open_wal(directory.path()).unwrap();
        assert_eq!(stored.replicas[&0].entries.len(), 3);
        assert_eq!(fs::read(directory.path().join("format")).unwrap(), b"homestate-wal 4\n");
    }
}

fn parse_hexadecimal(text: &str) -> Vec<u8> {
    (0..text.len()).step_by(2).map(|offset| u8::from_str_radix(&text[offset..offset + 2], 16).unwrap()).collect()
}

#[test]
fn records_of_formats_1_and_2_are_decoded() {
    let header = "210e1e311a000000090000000000000005000000000000000400000000000000";
    let data = parse_hexadecimal(&format!("{header}0007000101000201020000000101000001070103000003616263"));
    let (header, body) = frame::decode_frame(&data).unwrap();
    assert_eq!((header.segment_id, header.number, header.oldest_number), (9, 5, 4));
    let mut index = super::index::Index::default();
    index.apply_frame(0, 0, body).unwrap();
    // The tombstone of shard 8 in term 5, with a membership at position (4, 9).
    index.apply_frame(0, 0, &parse_hexadecimal("02080502040901010000")).unwrap();
    let stored = index.build_stored_state().unwrap();
    let WalOperation::Update { record, .. } = build_update(7, 2, 3, vec!["abc".into()]) else { unreachable!() };
    assert_eq!((&stored.replicas[&7].record, stored.replicas[&7].entries.len()), (&record, 1));
    let position = LogPosition { term: 4, index: 9 };
    let membership = Membership { version: 2, position, ..build_membership() };
    assert_eq!(stored.tombstones[&8], Tombstone { term: 5, commit_position: position, membership });
}

#[test]
fn format_3_is_read() {
    let mut index = super::index::Index::default();
    // Shard 7 has the witness 5. The tombstone of shard 8 has the commit position (4, 10), and the witness 6.
    for body in ["06070001010002010200000001010000010501070103000003616263", "070805040a020409010100000106"] {
        index.apply_frame(0, 0, &parse_hexadecimal(body)).unwrap();
    }
    let stored = index.build_stored_state().unwrap();
    let WalOperation::Update { mut record, .. } = build_update(7, 2, 3, vec!["abc".into()]) else { unreachable!() };
    record.membership.witnesses = vec![ReplicaId(5)];
    assert_eq!((&stored.replicas[&7].record, stored.replicas[&7].entries.len()), (&record, 1));
    let [position, commit_position] = [9, 10].map(|index| LogPosition { term: 4, index });
    let membership = Membership { version: 2, position, witnesses: vec![ReplicaId(6)], ..build_membership() };
    assert_eq!(stored.tombstones[&8], Tombstone { term: 5, commit_position, membership });
}

#[test]
fn format_4_is_stable() {
    let mut body = Vec::new();
    frame::encode_operation(&build_update(7, 2, 3, vec!["abc".into()]), &mut body);
    assert_eq!(body, parse_hexadecimal("08070001010002010200000001010000000001070103000003616263"));
    let mut data = vec![0; frame::HEADER_BYTES];
    data.extend(parse_hexadecimal("0007000101000201020000000101000001070103000003616263"));
    frame::write_header(frame::FrameHeader { segment_id: 9, number: 5, oldest_number: 4 }, &mut data);
    let header = parse_hexadecimal("210e1e311a000000090000000000000005000000000000000400000000000000");
    assert_eq!(data[..frame::HEADER_BYTES], header);
}

#[test]
fn erasure_removes_truncated_entries_from_every_file_and_keeps_the_live_ones() {
    let directory = TempDir::new().unwrap();
    let mut wal = write_entries(directory.path(), 1..=30);
    wal.write_operations(&[build_update(0, 22, 0, vec![])]).unwrap();
    (0..30).for_each(|_| wal.reclaim_space(true).unwrap());
    let list_stored_entries = || {
        let files = list_files(directory.path()).unwrap();
        let contents: Vec<_> =
            files.iter().map(|file| get_file_path(directory.path(), *file).read_file().unwrap()).collect();
        let is_stored = |index: &u8| contents.iter().any(|bytes| bytes.windows(64).any(|run| run == [*index; 64]));
        (1..=30).filter(is_stored).collect::<Vec<u8>>()
    };
    assert!(list_stored_entries().contains(&22));
    wal.start_erasure().unwrap();
    while wal.has_work() {
        wal.reclaim_space(true).unwrap();
    }
    assert_eq!(list_stored_entries(), Vec::from_iter(23..=30));
    drop(wal);
    let (wal, stored) = open_wal(directory.path()).unwrap();
    assert_eq!(stored.replicas[&0].entries.len(), 8);
    assert_eq!(wal.get_reader().read_payload(0, 23).unwrap(), vec![23; 5_000]);
}

/// Returns the entry count after each of many power losses that follow `run`.
fn count_entries_after_power_loss(run: impl Fn(MemoryFileSystem) -> MemoryFileSystem) -> BTreeSet<Option<usize>> {
    let count_entries = |seed| {
        let file_system = run(MemoryFileSystem::default().copy_after_kill(seed)).copy_after_power_loss(seed);
        let (_, stored) = Wal::open(&file_system.get_location("/wal"), SEGMENT_BYTES).unwrap();
        stored.replicas.get(&0).map(|replica| replica.entries.len())
    };
    (0..40).map(count_entries).collect()
}

fn write_entry(wal: &mut Wal, index: u64) -> Result<()> {
    wal.write_operations(&[build_update(0, 0, index, vec![vec![index as u8; 5_000].into()])])
}

#[test]
fn frame_whose_sync_failed_is_durable_once_the_next_process_has_replayed_it() {
    let counts = count_entries_after_power_loss(|file_system| {
        let (mut wal, _) = Wal::open(&file_system.get_location("/wal"), SEGMENT_BYTES).unwrap();
        write_entry(&mut wal, 1).unwrap();
        file_system.fail_sync_after(0);
        write_entry(&mut wal, 2).unwrap_err();
        let file_system = file_system.copy_after_kill(0);
        let (mut wal, _) = Wal::open(&file_system.get_location("/wal"), SEGMENT_BYTES).unwrap();
        write_entry(&mut wal, 3).unwrap();
        file_system
    });
    assert_eq!(counts, [Some(3)].into());
}

#[test]
fn read_errors_that_end_lose_no_entry_and_an_unreadable_file_is_an_error() {
    for failure_count in [1, 2, 5, u32::MAX] {
        let file_system = MemoryFileSystem::default();
        let directory = file_system.get_location("/wal");
        let (mut wal, _) = Wal::open(&directory, SEGMENT_BYTES).unwrap();
        (1..=2).for_each(|index| write_entry(&mut wal, index).unwrap());
        drop(wal);
        file_system.fail_reads(&replay::get_file_path(&directory, 0), failure_count).unwrap();
        let entry_count =
            Wal::open(&directory, SEGMENT_BYTES).ok().map(|(_, stored)| stored.replicas[&0].entries.len());
        assert_eq!(entry_count, (failure_count != u32::MAX).then_some(2), "failure_count: {failure_count}");
    }
}

#[test]
fn unreadable_sector_reads_as_zeros() {
    let mut data = vec![9; 10_000];
    let read = |sector: &mut [u8], offset| {
        sector.fill(1);
        if offset == 4096 { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) }
    };
    replay::read_sectors(&mut data, read).unwrap();
    assert_eq!(data, [vec![1; 4096], vec![0; 4096], vec![1; 1808]].concat());
}

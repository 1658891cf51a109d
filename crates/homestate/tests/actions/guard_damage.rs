//! A guard file that is damaged, truncated or missing, with a current or a restored store.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use homestate::{
    Options, Store,
    action::{FileGuard, RollbackGuard, UnavailableGuard},
};
use homestate_core::escrow;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::world::*;

/// The distance between the four records of a guard file.
const RECORD_STRIDE: usize = 256 << 10;
/// Covers each record of this test.
const RECORD_BYTES: usize = 160;

/// Returns a store with a share of 400 and a guard file in `directory`, its options, and the directory of that file.
fn create_store_with_guard_file(directory: &Path) -> (Store, Options, PathBuf) {
    let mut world = World::create_with_shares([0, 0, 400]);
    let holder =
        escrow::list_ledgers(&mut world.log).unwrap()[0].get_active_account(get_device_id(WATCH)).unwrap().holder;
    let guard = FileGuard::new(directory);
    guard.store_state(holder, None, &world.devices[WATCH].guard.load_state(holder, None).unwrap().unwrap()).unwrap();
    let options = Options { guard: Arc::new(guard), ..Options::default() };
    (world.take_backup(WATCH).copy_to_memory(&options).unwrap(), options, directory.join(format!("{holder}.d")))
}

/// Each write renames the file.
fn find_guard_file(holder_directory: &Path) -> PathBuf {
    // A number sorts before the name of a lock.
    fs::read_dir(holder_directory).unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
}

#[test]
fn write_that_is_torn_in_both_copies_keeps_the_share() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, options, holder_directory) = create_store_with_guard_file(directory.path());
    for (request_id, expected_share) in [("milk", 300), ("bread", 200), ("tea", 100)] {
        let previous = fs::read(find_guard_file(&holder_directory)).unwrap();
        assert_committed(&store.submit_action(build_purchase(request_id, 100)).unwrap());
        let path = find_guard_file(&holder_directory);
        let (file, written) = (fs::File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
        let get_header = |bytes: &[u8], offset: usize| bytes.get(offset..offset + 8).map(<[u8]>::to_vec);
        let mut offsets: Vec<_> = (0..4).map(|index| index * RECORD_STRIDE).collect();
        offsets.retain(|&offset| get_header(&previous, offset) != get_header(&written, offset));
        assert_eq!(offsets.len(), 2);
        offsets.into_iter().for_each(|offset| crate::overwrite_bytes(&file, &[0xff; 2], offset as u64 + 9));
        store = store.copy_to_memory(&options).unwrap();
        let (share, problem) =
            (store.get_budget(BUDGET).unwrap().local_share, store.get_guard_status().unwrap().problem);
        assert_eq!((share, problem), (expected_share, None));
    }
}

#[test]
fn damaged_guard_never_lets_a_share_be_spent_twice() {
    let directory = tempfile::tempdir().unwrap();
    let (store, options, holder_directory) = create_store_with_guard_file(directory.path());
    let take_backup = |store: &Store| {
        store.copy_to_memory(&Options { guard: Arc::new(UnavailableGuard), ..Options::default() }).unwrap()
    };
    let mut backups = vec![take_backup(&store)];
    for request_id in ["milk", "bread"] {
        assert_committed(&store.submit_action(build_purchase(request_id, 100)).unwrap());
        backups.push(take_backup(&store));
    }
    let intact = fs::read(find_guard_file(&holder_directory)).unwrap();
    let hidden_directory = holder_directory.with_extension("hidden");

    let mut lost_count = 0;
    for seed in 0..1000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut bytes = intact.clone();
        let draw_offset = |random: &mut StdRng| {
            (random.random_range(0..4) * RECORD_STRIDE + random.random_range(0..RECORD_BYTES)).min(intact.len() - 1)
        };
        let flip_count = [1, 1, 6, 12, 0][seed as usize % 5];
        (0..flip_count).for_each(|_| bytes[draw_offset(&mut random)] ^= 1 << random.random_range(0..8));
        let length = if flip_count == 0 { draw_offset(&mut random) } else { bytes.len() };
        let file = fs::File::create(find_guard_file(&holder_directory)).unwrap();
        for offset in (0..4).map(|index| index * RECORD_STRIDE) {
            crate::overwrite_bytes(&file, &bytes[offset..bytes.len().min(offset + RECORD_BYTES)], offset as u64);
        }
        file.set_len(length as u64).unwrap();
        if seed % 100 == 4 {
            fs::rename(&holder_directory, &hidden_directory).unwrap();
        }

        let backup_index = random.random_range(0..backups.len());
        let store = backups[backup_index].copy_to_memory(&options).unwrap();
        let (share, problem) =
            (store.get_budget(BUDGET).unwrap().local_share, store.get_guard_status().unwrap().problem);
        if seed % 100 == 4 {
            fs::rename(&hidden_directory, &holder_directory).unwrap();
        }
        let is_current = backup_index == backups.len() - 1;
        match (share, &problem) {
            (200, None) if is_current => {}
            (0, Some(_)) if !is_current => {}
            (0, Some(problem)) if flip_count != 1 && (problem.contains("damaged") || problem.contains("missing")) => {
                lost_count += 1
            }
            _ => panic!("seed {seed}: backup {backup_index} has the share {share} and the problem {problem:?}"),
        }
    }
    assert!(lost_count > 0);
}

#[test]
fn two_open_copies_with_one_guard_spend_the_share_once() {
    for is_concurrent in [false].into_iter().chain([true; 20]) {
        let directory = tempfile::tempdir().unwrap();
        let (store, options, _) = create_store_with_guard_file(directory.path());
        let copy = store.copy_to_memory(&options).unwrap();
        let stores = [(store, "milk"), (copy, "bread")];
        stores.iter().for_each(|(store, _)| assert_eq!(store.get_budget(BUDGET).unwrap().local_share, 400));
        let barrier = &std::sync::Barrier::new(if is_concurrent { 2 } else { 1 });
        std::thread::scope(|scope| {
            for (store, request_id) in &stores {
                let thread = scope.spawn(move || {
                    barrier.wait();
                    drop(store.submit_action(build_purchase(request_id, 400)));
                });
                if !is_concurrent {
                    thread.join().unwrap();
                }
            }
        });
        let mut statuses =
            stores.map(|(store, request_id)| store.submit_action(build_purchase(request_id, 400)).unwrap());
        statuses.sort_by_key(|status| status.reason.is_some());
        assert_committed(&statuses[0]);
        assert_held(&statuses[1], homestate_core::contract::Reason::StoreRestored);
    }
}

#[test]
fn open_store_does_not_create_its_missing_guard_again() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _, path) = create_store_with_guard_file(directory.path());
    assert_eq!(store.get_budget(BUDGET).unwrap().local_share, 400);
    fs::rename(&path, path.with_extension("hidden")).unwrap();
    store.transfer_share(BUDGET, get_device_id(PHONE), 400).unwrap_err();
    fs::rename(path.with_extension("hidden"), &path).unwrap();
    assert_eq!(store.get_budget(BUDGET).unwrap().local_share, 400);
}

//! Damage to a store's files ends in the right answer or in an error that names it, and a sync repairs it.

mod commits;
mod dependencies;
mod outdated_pages;
mod peer_lineage;
mod restored_cloud;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use homestate::{Error, Losses, Options, Repair, Store, Version, Write};
use homestate_core::{log::Replica, memory_log::MemoryLog};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    network::{Network, build_principal},
    restores::run_exchange,
    scenarios::{HUB, LAPTOP, PHONE, generate_value, read_values},
};

const DATABASE: &str = "store.sqlite";
const WAL: &str = "store.sqlite-wal";

type Items = BTreeMap<String, Vec<Vec<u8>>>;
type Files = BTreeMap<String, Vec<u8>>;

fn read_items(store: &Store) -> Result<Items, Error> {
    let items = store.list("")?.items.into_iter();
    Ok(items.map(|item| (item.key.clone(), item.iter_values().map(|value| value.to_vec()).collect())).collect())
}

fn read_files(directory: &Path) -> Files {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())).collect()
}

fn write_files(files: &Files) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.path().join(name), bytes).unwrap());
    directory
}

fn build_options(network: &mut Network) -> Options {
    Options { sync_to_disk: false, ..network.build_options() }
}

/// Overwrites the first `text` in the files.
fn overwrite_text(files: &mut Files, text: &str) {
    let find_text = |bytes: &[u8]| bytes.windows(text.len()).rposition(|window| window == text.as_bytes());
    let (bytes, offset) =
        files.values_mut().rev().find_map(|bytes| find_text(bytes).map(|offset| (bytes, offset))).unwrap();
    bytes[offset..offset + text.len()].fill(b'#');
}

/// A laptop with synchronized and unsent writes.
struct Scenario {
    log: MemoryLog,
    /// As a kill leaves them, with the last commits in the WAL, and as a close does.
    files: [Files; 2],
    items: Items,
    /// The keys of each unsent write, with its transaction's number.
    unsent: BTreeMap<Version, (String, usize)>,
}

impl Scenario {
    fn build() -> Self {
        let (mut network, mut random) = (Network::new(2), StdRng::seed_from_u64(0));
        let (directory, options) = (tempfile::tempdir().unwrap(), build_options(&mut network));
        network.replace_store(LAPTOP, Store::create(directory.path(), build_principal(LAPTOP), &options).unwrap());
        for index in 0..120 {
            network.stores[index % 2].put(&format!("synced/{index}"), generate_value(&mut random, 100)).unwrap();
        }
        network.sync_all();
        let mut unsent = BTreeMap::new();
        for number in 0..30 {
            if number == 0 || number == 20 {
                network.stores[LAPTOP].compact().unwrap();
            }
            let value_bytes = if number % 10 == 4 { 9000 } else { 150 };
            let keys: Vec<String> = (0..1 + number % 3 / 2).map(|index| format!("unsent/{number}/{index}")).collect();
            let writes: Vec<Write> =
                keys.iter().map(|key| Write::put(key, generate_value(&mut random, value_bytes))).collect();
            let versions = network.stores[LAPTOP].save_transaction(&writes).unwrap();
            unsent.extend(versions.into_iter().zip(keys.into_iter().map(|key| (key, number))));
        }
        let (items, killed_files) = (read_items(&network.stores[LAPTOP]).unwrap(), read_files(directory.path()));
        network.stores.clear();
        let files = [killed_files, read_files(directory.path())];
        assert!(files[0][WAL].len() > 100_000 && !files[1].contains_key(WAL));
        Self { log: network.log, files, items, unsent }
    }

    fn open_network(&self, directory: &Path) -> Network {
        open_network(&self.log, directory)
    }

    /// Opens `files`, syncs, and checks every answer. Returns the repair that `verify` named, and the losses.
    fn check_files(&self, files: &Files, verifies_first: bool) -> (Option<Repair>, Losses) {
        let directory = write_files(files);
        let mut network = self.open_network(directory.path());
        let answer = read_items(&network.stores[LAPTOP]);
        let predicted = verifies_first.then(|| network.stores[LAPTOP].verify().unwrap());
        match answer {
            Ok(items) => assert!(items == self.items),
            Err(Error::Damaged(_)) => {
                assert!(predicted.as_ref().is_none_or(|predicted| predicted.repair == Some(Repair::Download)))
            }
            Err(error) => panic!("{error}"),
        }
        sync_with_retry(&mut network);
        if !verifies_first && network.stores[LAPTOP].verify().unwrap().repair.is_some() {
            sync_with_retry(&mut network);
        }
        let verification = network.stores[LAPTOP].verify().unwrap();
        assert_eq!((verification.repair, verification.damaged_pages), (None, 0));
        let mut expected = self.items.clone();
        for write in &verification.lost.writes {
            let (key, _) = &self.unsent[&write.version];
            assert!(write.key.as_ref().is_none_or(|reported| reported == key));
            assert!(predicted.as_ref().is_none_or(|predicted| predicted.lost.writes.contains(write)));
            expected.remove(key);
        }
        network.sync_cloud(PHONE);
        for store in &network.stores {
            assert!(read_items(store).unwrap() == expected, "{verification:?}");
        }
        (predicted.and_then(|predicted| predicted.repair), verification.lost)
    }

    fn count_transactions(&self, losses: &Losses) -> usize {
        losses.writes.iter().map(|write| self.unsent[&write.version].1).collect::<BTreeSet<_>>().len()
    }
}

/// Opens the laptop's store in `directory`, beside a cloud that has `log`.
fn open_network(log: &MemoryLog, directory: &Path) -> Network {
    let mut network = Network::new(2);
    // The random source must not repeat the actors and epochs in `log`.
    (0..100).for_each(|_| drop(network.build_options()));
    network.restart_cloud(Some(log.clone()));
    let store = Store::open(directory, &build_options(&mut network)).unwrap();
    network.replace_store(LAPTOP, store);
    network
}

/// A session that finds damage ends, and the next one repairs it.
fn sync_with_retry(network: &mut Network) {
    if let Err(error) = network.try_sync(LAPTOP, None) {
        assert!(matches!(error, Error::Damaged(_)), "{error}");
        network.sync_cloud(LAPTOP);
    }
}

/// Runs `check` on a copy of the files for each seed. `HOMESTATE_DAMAGE_SEEDS` multiplies their number.
fn run_seeds(seed_count: u64, mut check: impl FnMut(&Scenario, &mut StdRng, u64, Files)) {
    let factor = std::env::var("HOMESTATE_DAMAGE_SEEDS").map_or(1, |factor| factor.parse().unwrap());
    let scenario = Scenario::build();
    for seed in 0..seed_count * factor {
        println!("seed {seed}");
        check(&scenario, &mut StdRng::seed_from_u64(seed), seed, scenario.files[seed as usize % 2].clone());
    }
}

fn flip_bit(bytes: &mut [u8], random: &mut StdRng) {
    bytes[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
}

#[test]
fn a_flipped_bit_in_the_database_loses_nothing() {
    let mut repair_count = 0;
    run_seeds(1000, |scenario, random, seed, mut files| {
        // Half of the flips are in the first bytes of a page, where its structure is.
        let database = files.get_mut(DATABASE).unwrap();
        let start = random.random_range(0..database.len() / 4096) * 4096;
        flip_bit(&mut database[start..start + if seed % 4 < 2 { 112 } else { 4096 }], random);
        let (repair, losses) = scenario.check_files(&files, true);
        assert!(losses.is_empty() && repair != Some(Repair::Download), "{repair:?}: {losses}");
        // A flip may go unreported only in a page that the WAL or the open has replaced.
        if repair.is_none() {
            let directory = write_files(&files);
            scenario.open_network(directory.path()).stores[LAPTOP].verify().unwrap();
            let page = start..start + 4096;
            assert!(read_files(directory.path())[DATABASE].get(page.clone()) != files[DATABASE].get(page));
        }
        repair_count += u32::from(repair.is_some());
    });
    assert!(repair_count >= 700, "{repair_count}");
}

#[test]
fn a_flipped_bit_in_the_wal_loses_at_most_one_transaction() {
    let mut repair_count = 0;
    run_seeds(600, |scenario, random, seed, _| {
        let mut files = scenario.files[0].clone();
        let wal = files.get_mut(WAL).unwrap();
        let frame_start = 32 + random.random_range(0..wal.len() / 4120) * 4120;
        let range = match seed % 8 {
            0 => 0..32,
            1 | 2 => frame_start..frame_start + 24,
            3 => wal.len() - 4 * 4120..wal.len(),
            _ => 0..wal.len(),
        };
        flip_bit(&mut wal[range], random);
        let (repair, losses) = scenario.check_files(&files, true);
        assert!(scenario.count_transactions(&losses) <= 1, "{losses}");
        repair_count += u32::from(repair.is_some());
    });
    assert!(repair_count >= 500, "{repair_count}");
}

#[test]
fn overwritten_truncated_and_missing_files_are_repaired_and_their_losses_reported() {
    let mut loss_counts = BTreeSet::new();
    run_seeds(1000, |scenario, random, seed, mut files| {
        let name = match random.random_range(0..8) {
            0 => "store.lock",
            1 => "store.identity",
            2..5 if files.contains_key(WAL) => WAL,
            _ => DATABASE,
        };
        let bytes = files.get_mut(name).unwrap();
        let start = random.random_range(0..bytes.len());
        let end = bytes.len().min(start + [2, 16, 512, 4096, 20_000][random.random_range(0..5)]);
        match random.random_range(0..10) {
            0 => drop(files.remove(name)),
            1 => bytes.clear(),
            2 | 3 => bytes.truncate(start),
            4..7 => bytes[start..end].fill(0),
            _ => random.fill(&mut bytes[start..end]),
        }
        loss_counts.insert(scenario.check_files(&files, seed % 4 < 2).1.write_count);
    });
    assert!(loss_counts.len() > 10 && loss_counts.contains(&0), "{loss_counts:?}");
}

#[test]
fn a_damaged_wal_is_detected_without_the_witness() {
    let scenario = Scenario::build();
    let mut files = scenario.files[0].clone();
    files.remove("store.lock");
    files.get_mut(WAL).unwrap()[5000] ^= 1;
    assert_eq!(scenario.check_files(&files, true), (Some(Repair::Download), Losses::default()));
}

#[test]
fn damage_to_the_wal_of_an_open_store_does_not_reach_the_database() {
    let scenario = Scenario::build();
    for seed in 0..40 {
        let directory = write_files(&scenario.files[0]);
        let mut network = scenario.open_network(directory.path());
        let (path, mut random) = (directory.path().join(WAL), StdRng::seed_from_u64(seed));
        network.stores[LAPTOP].put("synced/0", &scenario.items["synced/0"][0]).unwrap();
        let mut wal = fs::read(&path).unwrap();
        let start = wal.len() - random.random_range(1..=4) * 4120 + 24;
        flip_bit(&mut wal[start..start + 4096], &mut random);
        fs::write(&path, wal).unwrap();
        network.stores[LAPTOP].compact().unwrap();
        network.sync_all();
        assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, None);
        assert!(network.stores.iter().all(|store| read_items(store).unwrap() == scenario.items));
    }
}

/// Windows does not let the test remove an open database.
#[cfg(unix)]
#[test]
fn a_database_that_is_removed_while_open_is_damage_and_its_unsent_writes_are_uploaded() {
    let scenario = Scenario::build();
    let directory = write_files(&scenario.files[0]);
    let mut network = scenario.open_network(directory.path());
    fs::remove_file(directory.path().join(DATABASE)).unwrap();
    let export = network.stores[LAPTOP].export(std::io::sink());
    assert!(matches!(export, Err(Error::Damaged(_))), "{export:?}");
    network.sync_cloud(LAPTOP);
    network.sync_cloud(PHONE);
    assert!(read_items(&network.stores[PHONE]).unwrap() == scenario.items);
}

#[test]
fn a_database_that_is_emptied_while_open_is_damage_and_keeps_its_wal() {
    let scenario = Scenario::build();
    let directory = write_files(&scenario.files[0]);
    let mut network = scenario.open_network(directory.path());
    network.stores[LAPTOP].compact().unwrap();
    network.sync_cloud(LAPTOP);
    network.stores[LAPTOP].put("late", "unsent").unwrap();
    fs::write(directory.path().join(DATABASE), "").unwrap();
    let export = network.stores[LAPTOP].export(std::io::sink());
    assert!(matches!(export, Err(Error::Damaged(_))), "{export:?}");
    assert!(directory.path().join(WAL).exists());
    sync_with_retry(&mut network);
    assert_eq!(read_values(&network.stores[LAPTOP], "late"), ["unsent"]);
}

#[test]
fn a_peer_that_lacks_a_part_of_the_log_causes_no_rebuild() {
    let scenario = Scenario::build();
    let mut files = scenario.files[1].clone();
    let value = &scenario.items["unsent/4/0"][0][4000..4016];
    let database = files.get_mut(DATABASE).unwrap();
    let offset = database.windows(value.len()).position(|window| window == value).unwrap();
    database[offset..][..value.len()].fill(0);
    let directory = write_files(&files);
    let mut network = scenario.open_network(directory.path());
    assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, Some(Repair::Download));
    assert!(matches!(network.try_sync(LAPTOP, Some(PHONE)), Err(Error::Damaged(_))));
    assert_eq!(network.stores[LAPTOP].list("synced/").unwrap().items.len(), 120);
    network.sync_cloud(PHONE);
    network.try_sync(LAPTOP, Some(PHONE)).unwrap();
    assert_eq!(network.stores[LAPTOP].get_losses().unwrap().write_count, 1);
}

/// Replaces the replica `index` with one whose copy of `text` is overwritten.
fn damage_text(network: &mut Network, index: usize, text: &str) {
    let options = network.build_guarded_options(index);
    let damage = |bytes: &mut Vec<u8>| {
        let mut files = Files::from([(DATABASE.to_owned(), std::mem::take(bytes))]);
        overwrite_text(&mut files, text);
        *bytes = files.remove(DATABASE).unwrap();
    };
    let store = network.stores[index].salvage_to_memory(&options, damage).unwrap();
    network.replace_store(index, store);
}

#[test]
fn a_repair_keeps_the_rest_of_a_merged_transaction_of_which_some_writes_have_positions() {
    // The authors in the order of their writes. The last one overwrites its value, so that a new peer gets one transaction.
    for authors in [&[PHONE, LAPTOP][..], &[LAPTOP, PHONE, LAPTOP], &[LAPTOP, PHONE]] {
        let mut network = Network::new(3);
        let mut phone_copy = None;
        for (index, &author) in authors.iter().enumerate() {
            let values = if index + 1 == authors.len() { &["old", "new"][..] } else { &["new"] };
            let store =
                if author == PHONE { phone_copy.insert(network.copy_store(PHONE)) } else { &network.stores[author] };
            values.iter().for_each(|value| _ = store.put(&format!("item/{index}"), *value).unwrap());
            if author == PHONE {
                // One way, so that the phone later uploads only its own writes.
                let batch =
                    store.write(|transaction| Ok(transaction.read_unpositioned(&Default::default(), usize::MAX)?));
                let batch = batch.unwrap().unwrap();
                network.stores[LAPTOP].write(|transaction| Ok(transaction.apply_unpositioned(&batch)?)).unwrap();
            }
        }
        network.try_sync(HUB, Some(LAPTOP)).unwrap();
        network.replace_store(PHONE, phone_copy.unwrap());
        network.sync_cloud(PHONE);
        network.try_sync(HUB, Some(PHONE)).unwrap();
        network.stores[HUB].put("own", "value").unwrap();
        let (expected, options) = (read_items(&network.stores[HUB]).unwrap(), network.build_options());
        network.replace_store(HUB, network.stores[HUB].salvage_to_memory(&options, |_| {}).unwrap());
        (0..2).for_each(|_| network.sync_cloud(HUB));
        assert_eq!(network.stores[HUB].verify().unwrap(), Default::default(), "{authors:?}");
        assert_eq!(read_items(&network.stores[HUB]).unwrap(), expected, "{authors:?}");
    }
}

#[test]
fn a_damaged_write_comes_back_from_a_peer_and_a_relayed_one_from_its_author() {
    let mut network = Network::new(3);
    network.sync_all();
    let values = [("first", "one"), ("limit", "max=1000"), ("last", "three")];
    for (key, value) in values {
        network.stores[LAPTOP].put(key, value).unwrap();
    }
    for peer in [PHONE, HUB] {
        network.try_sync(LAPTOP, Some(peer)).unwrap();
    }
    for index in [LAPTOP, HUB] {
        damage_text(&mut network, index, "max=1000");
        assert!(matches!(network.stores[index].get("limit"), Err(Error::Damaged(_))));
    }
    network.sync_cloud(HUB);
    network.try_sync(LAPTOP, Some(PHONE)).unwrap();
    assert_eq!(network.stores[LAPTOP].verify().unwrap(), Default::default());
    network.sync_all();
    for store in &network.stores {
        values.iter().for_each(|(key, value)| assert_eq!(read_values(store, key), [*value]));
    }
}

#[test]
fn a_write_that_supersedes_a_lost_relayed_one_leaves_all_replicas_equal() {
    // The write waits for the lost one's author. If that has lost it too, only the hub delivers it, and late.
    for (is_lost_by_author, expected) in [(false, vec!["max=2000"]), (true, vec!["max=1000", "max=2000"])] {
        let mut network = Network::new(3);
        network.enroll_devices();
        network.sync_all();
        let phone_backup = network.back_up_store(PHONE);
        let versions = [("limit", "max=1000"), ("seat", "aisle")]
            .map(|(key, value)| network.stores[PHONE].put(key, value).unwrap());
        [LAPTOP, HUB].into_iter().for_each(|peer| network.try_sync(PHONE, Some(peer)).unwrap());
        let token = network.stores[LAPTOP].get("limit").unwrap().token;
        network.stores[LAPTOP].save_write(Write::put("limit", "max=2000").with_replaces(token)).unwrap();
        damage_text(&mut network, LAPTOP, "max=1000");
        if is_lost_by_author {
            network.sync_cloud(LAPTOP);
            network.replace_store(PHONE, phone_backup);
            network.stores[PHONE].put("note", "after the restore").unwrap();
            network.sync_cloud(PHONE);
        }
        network.sync_cloud(LAPTOP);
        assert_eq!(network.stores[LAPTOP].is_repairing(), !is_lost_by_author);
        let lost = network.stores[LAPTOP].verify().unwrap().lost.writes;
        assert_eq!(lost.iter().map(|write| write.version).collect::<Vec<_>>(), versions);
        network.try_sync(HUB, Some(LAPTOP)).unwrap();
        network.sync_all();
        for store in &network.stores {
            let mut values = read_values(store, "limit");
            values.sort();
            assert_eq!([values, read_values(store, "seat")], [expected.clone(), vec!["aisle"]]);
        }
    }
}

#[test]
fn writes_after_a_lost_one_still_supersede_each_other() {
    let mut network = Network::new(2);
    let lost_version = network.stores[LAPTOP].put("limit", "max=1000").unwrap();
    for value in ["aisle", "window"] {
        network.stores[LAPTOP].put("seat", value).unwrap();
    }
    damage_text(&mut network, LAPTOP, "max=1000");
    network.sync_all();
    let lost = network.stores[LAPTOP].get_losses().unwrap();
    assert_eq!(
        lost.to_string(),
        format!("1 unsent writes and 0 local records\n  write {lost_version} of key \"limit\"")
    );
    assert_eq!(
        [read_values(&network.stores[PHONE], "seat"), read_values(&network.stores[PHONE], "limit")],
        [vec!["window"], vec![]]
    );
}

#[test]
fn repair_from_a_restored_cloud_reports_that_confirmed_writes_are_lost() {
    let mut network = Network::new(1);
    network.sync_all();
    let backup = network.log.clone();
    network.stores[LAPTOP].put("limit", "max=1000").unwrap();
    network.sync_all();
    damage_text(&mut network, LAPTOP, "max=1000");
    network.restart_cloud(Some(backup));
    network.sync_all();
    assert!(read_values(&network.stores[LAPTOP], "limit").is_empty());
    assert!(network.stores[LAPTOP].get_losses().unwrap().is_incomplete);
}

#[test]
fn store_that_is_damaged_during_its_upload_to_a_restored_cloud_syncs_again() {
    let mut network = Network::new(2);
    network.sync_all();
    let backup = network.log.clone();
    network.stores[LAPTOP].save_transaction(&["a", "b", "c"].map(|key| Write::put(key, "first"))).unwrap();
    network.stores[LAPTOP].put("b", "max=1000").unwrap();
    network.sync_cloud(LAPTOP);
    network.restart_cloud(Some(backup));
    let connection = network.connect(LAPTOP, None);
    while network.stores[LAPTOP].get_status().unwrap().unsynced_writes == 0 {
        run_exchange(&mut network, connection);
    }
    network.disconnect(connection);
    damage_text(&mut network, LAPTOP, "max=1000");
    restored_cloud::repair_laptop(&mut network);
    network.sync_all();
    let lost = network.stores[LAPTOP].get_losses().unwrap().writes;
    for key in ["a", "b", "c"] {
        let is_reported = lost.iter().any(|write| write.key.as_deref() == Some(key));
        assert_eq!(read_values(&network.stores[PHONE], key).is_empty(), is_reported, "{key}: {lost:?}");
    }
}

//! A peer starts a rebuild only if its log contains that of the damaged store.

use super::*;

/// Returns a directory with the laptop's store, which needs a rebuild.
fn write_damaged_files(scenario: &Scenario) -> tempfile::TempDir {
    let mut files = scenario.files[1].clone();
    let value = &scenario.items["unsent/4/0"][0][4000..4016];
    let database = files.get_mut(DATABASE).unwrap();
    let offset = database.windows(value.len()).position(|window| window == value).unwrap();
    database[offset..][..value.len()].fill(0);
    write_files(&files)
}

#[test]
fn a_peer_with_a_longer_log_of_another_lineage_causes_no_rebuild() {
    check_refused_peer(false);
}

#[test]
fn a_peer_causes_no_rebuild_of_a_rewound_store() {
    check_refused_peer(true);
}

fn check_refused_peer(is_rewound: bool) {
    let mut network = Network::new(2);
    let (directory, options) = (tempfile::tempdir().unwrap(), build_options(&mut network));
    network.replace_store(LAPTOP, Store::create(directory.path(), build_principal(LAPTOP), &options).unwrap());
    let backup = network.log.clone();
    network.stores[LAPTOP].put("confirmed", "text").unwrap();
    network.sync_cloud(LAPTOP);
    network.stores[LAPTOP].put("unsent", format!("{0}damaged-text{0}", "x".repeat(9000))).unwrap();
    if is_rewound {
        network.restart_cloud(Some(backup.clone()));
        let connection_index = network.connect(LAPTOP, None);
        for side in [0, 1].into_iter().cycle().take(20) {
            if network.coverage.rewind_count == 0 {
                network.run_step(connection_index, side, usize::MAX).unwrap();
            }
        }
        assert_eq!(network.coverage.rewind_count, 1);
    }
    network.stores.clear();
    let mut files = read_files(directory.path());
    overwrite_text(&mut files, "damaged-text");

    let directory = write_files(&files);
    let mut network = open_network(&backup, directory.path());
    (0..20).for_each(|index| _ = network.stores[PHONE].put(&format!("later/{index}"), "text").unwrap());
    network.sync_cloud(PHONE);
    assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, Some(Repair::Download));
    for (index, peer) in [(LAPTOP, PHONE), (PHONE, LAPTOP)] {
        let result = network.try_sync(index, Some(peer));
        assert_eq!(network.stores[LAPTOP].list("confirmed").unwrap().items.len(), 1);
        assert!(result.unwrap_err().to_string().contains("with the cloud"));
    }
    sync_with_retry(&mut network);
    network.sync_all();
    assert_eq!(network.stores[PHONE].list("confirmed").unwrap().items.len(), 1);
}

#[test]
fn a_peer_with_a_later_epoch_of_the_same_log_repairs_the_store() {
    let scenario = Scenario::build();
    for (index, peer) in [(LAPTOP, PHONE), (PHONE, LAPTOP)] {
        let directory = write_damaged_files(&scenario);
        let mut network = scenario.open_network(directory.path());
        // The copy has a new actor.
        let phone = network.copy_store(PHONE);
        network.replace_store(PHONE, phone);
        network.stores[PHONE].put("synced/later", "text").unwrap();
        network.sync_cloud(PHONE);
        assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, Some(Repair::Download));
        network.try_sync(index, Some(peer)).unwrap();
        assert_eq!(network.stores[LAPTOP].list("synced/").unwrap().items.len(), 121);
    }
}

#[test]
fn a_peer_has_the_salvaged_writes_when_the_repairing_session_is_synchronized() {
    let scenario = Scenario::build();
    for has_later_epoch in [true, false] {
        let directory = write_damaged_files(&scenario);
        let mut network = scenario.open_network(directory.path());
        let phone = network.copy_store(PHONE);
        network.replace_store(PHONE, phone);
        if has_later_epoch {
            network.stores[PHONE].put("synced/later", "text").unwrap();
        }
        network.sync_cloud(PHONE);
        assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, Some(Repair::Download));
        let connection_index = network.connect(PHONE, Some(LAPTOP));
        while !network.connections[connection_index].is_synchronized {
            let progress = [1, 0].map(|side| network.run_step(connection_index, side, usize::MAX).unwrap());
            assert!(progress.contains(&true), "the session stalled");
        }
        assert_eq!(network.stores[PHONE].list("unsent/0/").unwrap().items.len(), 1, "later epoch: {has_later_epoch}");
        assert!(read_items(&network.stores[PHONE]).unwrap() == read_items(&network.stores[LAPTOP]).unwrap());
    }
}

#[test]
fn two_stores_that_need_a_rebuild_end_their_session() {
    let scenario = Scenario::build();
    let directories = [(); 2].map(|()| write_damaged_files(&scenario));
    let mut network = scenario.open_network(directories[0].path());
    let store = Store::open(directories[1].path(), &build_options(&mut network)).unwrap();
    network.replace_store(PHONE, store);
    network.stores.iter().for_each(|store| assert_eq!(store.verify().unwrap().repair, Some(Repair::Download)));
    assert!(matches!(network.try_sync(LAPTOP, Some(PHONE)), Err(Error::Damaged(_))));
    network.stores.iter().for_each(|store| assert_eq!(store.list("synced/").unwrap().items.len(), 120));
}

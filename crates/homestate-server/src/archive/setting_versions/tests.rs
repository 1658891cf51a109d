use homestate_consensus::{ClusterChange, CommandId, simulation::build_node_info};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const KEYS: [&str; 3] = [SIGN_IN_RECORD, PROVISIONING_TOKEN_FILE, SEALED_DIRECTORY_RECORD];

fn build_map() -> ClusterMap {
    let mut map = ClusterMap::new((1..=3).map(build_node_info).collect(), 1, 3).unwrap();
    map.create_lineage(1);
    ClusterMap { version: 1, ..map }
}

fn commit_change(map: &mut ClusterMap, change: ClusterChange) {
    let command = CommandId { id: rand::random(), map_version: map.version };
    map.apply_change(&ClusterChange::Command(command, change.into())).unwrap();
    map.version += 1;
}

fn set_value(map: &mut ClusterMap, key: &str, value: u8) {
    commit_change(map, ClusterChange::SetRecord { key: key.to_owned(), value: Some(vec![value]) });
}

fn get_value(records: &Records, key: &str) -> u8 {
    records.get(key).map_or(0, |value| value[0])
}

fn merge_into(map: &mut ClusterMap, (version, records): &(u64, Records)) {
    let changes = merge_settings(map, *version, records).unwrap();
    if !changes.is_empty() {
        commit_change(map, ClusterChange::SetRecords(changes));
    }
    assert_eq!(merge_settings(map, *version, records).unwrap(), [], "a repeated merge must change nothing");
}

/// Each command sets a higher value. A command counts as confirmed once the archive has it.
#[test]
fn no_order_of_changes_outages_backups_and_restores_reverts_a_confirmed_setting() {
    for seed in 0..3_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut map, mut is_recovered) = (build_map(), true);
        let mut archive = export_settings(&map).unwrap();
        let (mut lagging_map, mut passive_backup) = (map.clone(), archive.clone());
        let (mut confirmed, mut commanded) = (Records::new(), Records::new());
        for step in 1..=60 {
            match random.random_range(0..12) {
                0..4 => {
                    let key = KEYS[random.random_range(0..KEYS.len())];
                    set_value(&mut map, key, step);
                    commanded.insert(key.to_owned(), vec![step]);
                }
                4..7 => {
                    if !std::mem::replace(&mut is_recovered, true) {
                        merge_into(&mut map, &archive);
                    }
                    let state = export_settings(&map).unwrap();
                    assert!(state.0 >= archive.0, "seed {seed}: the state's version has decreased");
                    for key in KEYS {
                        let value = get_value(&state.1, key);
                        assert!(value >= get_value(&confirmed, key), "seed {seed}: {key} was reverted");
                        assert!(!commanded.contains_key(key) || value == get_value(&commanded, key), "seed {seed}");
                        // A value that survived without a confirmation is no later than one that has had it.
                        if commanded.contains_key(key) {
                            confirmed.insert(key.to_owned(), vec![value]);
                        }
                    }
                    archive = state;
                }
                7 => lagging_map = map.clone(),
                8 if is_recovered => passive_backup = export_settings(&map).unwrap(),
                9 => {
                    (map, is_recovered) = (lagging_map.clone(), false);
                    map.add_incarnation(random.random(), 1);
                    // The survivor has the new map, and the other disks are lost.
                    lagging_map = map.clone();
                    commanded.clear();
                }
                10 => {
                    (map, lagging_map, is_recovered) = (build_map(), build_map(), false);
                    // The restored cluster cannot use another cluster's passive location.
                    passive_backup = archive.clone();
                    commanded.clear();
                }
                _ => merge_into(&mut map, &passive_backup),
            }
        }
    }
}

#[test]
fn state_of_an_earlier_release_replaces_only_what_precedes_it() {
    let mut map = build_map();
    map.records.insert(KEYS[0].to_owned(), vec![1]);
    set_value(&mut map, KEYS[1], 1);
    let stored = Records::from_iter(KEYS.map(|key| (key.to_owned(), vec![2])));
    for (state_version, expected) in [(1, [1, 1, 2]), (map.version + 1, [2, 2, 2])] {
        let mut survivor = map.clone();
        survivor.add_incarnation(1, 1);
        merge_into(&mut survivor, &(state_version, stored.clone()));
        assert_eq!(KEYS.map(|key| get_value(&survivor.records, key)), expected);
    }
}
